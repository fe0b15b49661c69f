"""The CF conventions for packed data: a fill value, a scale and an offset."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.formats.base import Decoder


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
    named = (attributes.get(name) for name in ("_FillValue", "missing_value"))
    fills = [fill for own in named if own is not None for fill in np.ravel(own)]
    fills = [fill.astype(stored) if stored.kind == "f" else fill for fill in fills]
    if stored.kind == "i" and str(attributes.get("_Unsigned")).lower() == "true":
        stored = np.dtype(f"u{stored.itemsize}")
        decoders, fills = [Cast(stored)], [fill.astype(stored) for fill in fills]
    factor, offset = (_scalar(attributes.get(name)) for name in ("scale_factor", "add_offset"))
    if not fills and factor is None and offset is None:
        return stored, decoders
    dtype = _unpacked_dtype(stored, factor, offset)
    return dtype, [*decoders, Cast(dtype), Mask.of(fills, dtype), Scale(factor, offset)]


def _scalar(attribute: Any) -> Any:
    return None if attribute is None else np.ravel(attribute)[0]


def _unpacked_dtype(stored: np.dtype, factor: Any, offset: Any) -> np.dtype:
    """The same as xarray's: single precision only where that loses nothing worth having."""
    if factor is None and offset is None:
        return np.result_type(stored, np.float32)
    single = factor is not None and factor.dtype == np.float32
    if offset is not None:
        wide_integers = stored.kind != "f" and stored.itemsize == 4
        single = single and offset.dtype == np.float32 and not wide_integers
    return np.dtype(np.float32 if single else np.float64)
