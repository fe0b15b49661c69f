"""The CF conventions for packed data: a fill value, a scale and an offset."""

import contextlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.io.formats.base import Decoder

ATTRIBUTES = "_FillValue", "missing_value", "_Unsigned", "scale_factor", "add_offset"


@dataclass(frozen=True)
class Cast:
    dtype: np.dtype

    def __call__(self, data: np.ndarray) -> np.ndarray:
        return data.astype(self.dtype, copy=False)


@dataclass(frozen=True)
class Mask:
    fills: tuple[Any, ...]
    replacement: Any

    @classmethod
    def of(cls, fills: Iterable[Any], dtype: np.dtype, replacement: Any = np.nan) -> "Mask":
        """A fill that no element of `dtype` can equal, as NaN cannot, costs nothing."""
        with np.errstate(all="ignore"):
            cast = [(np.asarray(fill).astype(dtype)[()], fill) for fill in fills]
            return cls(tuple({own for own, fill in cast if own == fill}), replacement)

    def __call__(self, data: np.ndarray) -> np.ndarray:
        for fill in self.fills:
            np.copyto(data, self.replacement, "unsafe", where=data == fill)
        return data


@dataclass(frozen=True)
class Scale:
    factor: Any
    offset: Any

    def __call__(self, data: np.ndarray) -> np.ndarray:
        if self.factor is not None:
            data *= self.factor
        if self.offset is not None:
            data += self.offset
        return data


def unpacking(stored: np.dtype, attributes: Mapping[str, Any]) -> tuple[np.dtype, list[Decoder]]:
    """The dtype of a variable's physical values, and how to get them. Missing ones become NaN."""
    if stored.kind not in "iuf":
        return stored, []
    stored = stored.newbyteorder("=")
    decoders: list[Decoder] = []
    fills = [*_numbers(attributes, "_FillValue"), *_numbers(attributes, "missing_value")]
    fills = [fill.astype(stored) if stored.kind == "f" else fill for fill in fills]
    kind = {"true": "u", "false": "i"}.get(str(attributes.get("_Unsigned")).lower(), stored.kind)
    if stored.kind not in ("f", kind):
        meant = np.dtype(f"{kind}{stored.itemsize}")
        fills = [x.astype(stored).astype(meant) if _holds(stored, x) else x for x in fills]
        stored, decoders = meant, [Cast(meant)]
    factor, offset = (_scalar(attributes, name) for name in ("scale_factor", "add_offset"))
    if not fills and factor is None and offset is None:
        return stored, decoders
    dtype = _unpacked_dtype(stored, factor, offset)
    wide = np.result_type(stored, dtype)  # in `dtype`, a fill may be rounded and so be missed
    masking: list[Decoder] = [Cast(wide), Mask.of(fills, wide)]
    return dtype, [*decoders, *masking, Cast(dtype), Scale(factor, offset)]


def _holds(integers: np.dtype, number: Any) -> bool:
    limits = np.iinfo(integers)
    return bool(limits.min <= number <= limits.max and number == int(number))


def _numbers(attributes: Mapping[str, Any], name: str) -> np.ndarray:
    """Some writers give a number as text."""
    given = attributes.get(name)
    with contextlib.suppress(ValueError):
        found = np.ravel([] if given is None else given)
        if found.dtype.kind in "biufSU":
            return found.astype(float) if found.dtype.kind in "bSU" else found
    raise ValueError(f"its {name} is {given!r:.60}, and not a number; try decode=False")


def _scalar(attributes: Mapping[str, Any], name: str) -> Any:
    if attributes.get(name) is None:
        return None
    if len(found := _numbers(attributes, name)) != 1:
        raise ValueError(f"its {name} has {len(found)} numbers, and not one; try decode=False")
    return found[0]


def _unpacked_dtype(stored: np.dtype, factor: Any, offset: Any) -> np.dtype:
    """The same as xarray's: single precision only where that loses nothing worth having."""
    if factor is None and offset is None:
        return np.result_type(stored, np.float32)
    single = factor is not None and factor.dtype == np.float32
    if offset is not None:
        wide_integers = stored.kind != "f" and stored.itemsize == 4
        single = single and offset.dtype == np.float32 and not wide_integers
    return np.dtype(np.float32 if single else np.float64)
