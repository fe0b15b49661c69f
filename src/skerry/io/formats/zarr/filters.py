"""Some of Zarr's filters store numbers in a narrower type than their array's, and wrap them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.io.formats.writing.narrowing import RangeCheck


@dataclass(frozen=True)
class FilterCheck:
    """An elementwise function that gives its operand back, or raises if a filter would lose it."""

    check: RangeCheck
    offset: float
    scale: float
    __name__ = "check_range"

    def __call__(self, x: Any) -> np.ndarray:
        with np.errstate(all="ignore"):
            self.check((np.asarray(x) - self.offset) * self.scale)
        return np.array(x)


def check_for(target: Any) -> FilterCheck | None:
    """None unless it is a Zarr array with such a filter."""
    for codec in target.filters if hasattr(target, "store_path") else ():
        named = codec.get_config() if target.metadata.zarr_format == 2 else codec.to_dict()
        name, given = named.get("id") or named["name"], named.get("configuration", named)
        is_packed = name.endswith("fixedscaleoffset")
        if stored := given.get("astype" if is_packed else "encode_dtype"):
            check = RangeCheck(np.dtype(stored), f"through {name}, {target.name!r}", is_packed)
            return FilterCheck(check, given.get("offset", 0), given.get("scale", 1))
    return None
