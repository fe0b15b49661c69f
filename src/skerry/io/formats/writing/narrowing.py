"""Storing numbers in an integer type, without the silent wrapping of NumPy's casts."""

from dataclasses import dataclass
from typing import Any

import numpy as np

_NAT = np.iinfo(np.int64).min  # as xarray encodes it


def may_wrap(dtype: Any, stored: Any) -> bool:
    """Whether `stored` is an integer type that cannot hold every number of `dtype`."""
    kinds = [getattr(x, "kind", "O") for x in (dtype, stored)]
    return kinds[0] in "iuf" and kinds[1] in "iu" and not np.can_cast(dtype, stored)


@dataclass(frozen=True)
class RangeCheck:
    """An elementwise function that gives its operand back, or raises if a cast would lose it."""

    stored: np.dtype
    label: str  # for the variable, in an error
    is_rounded: bool = False  # Otherwise a fraction would be cut off.
    fill_value: int | None = None  # It takes the place of NaN and NaT, and is read back as a gap.
    marker: float = np.nan  # This operand is meant as a gap, so it may become the fill value.
    __name__ = "check_range"

    def __call__(self, x: Any) -> np.ndarray:
        values, limits = (x := np.array(x)), np.iinfo(self.stored)
        is_float = x.dtype.kind == "f"
        if self.fill_value is not None:
            values = x[~np.isnan(x) if is_float else x != _NAT]
        whole = np.rint(values) if is_float else values
        extremes = (whole.min().item(), whole.max().item()) if whole.size else ()
        lost = [k for k in extremes if not limits.min <= k <= limits.max]  # Python is exact here.
        if not self.is_rounded:
            lost += values[values != whole][:1].tolist()
        if self.fill_value is not None and (values[whole == self.fill_value] != self.marker).any():
            lost.append(f"{self.fill_value}, as that is its fill value")
        if lost:
            raise ValueError(
                f"{self.label} is stored as {self.stored.name}, which cannot hold its encoded "
                f"value {lost[0]}. With encoding=, give it a wider dtype, coarser units or "
                f"packing, or an unused _FillValue for gaps. A variable that is already stored "
                f'keeps its dtype, so to widen that, write it anew with mode="w"'
            )
        return x
