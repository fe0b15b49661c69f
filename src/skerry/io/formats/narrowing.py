"""Storing numbers in a narrower type, without the silent losses of NumPy's casts."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

_NAT = np.iinfo(np.int64).min  # as xarray encodes it


def may_wrap(dtype: Any, stored: Any) -> bool:
    """Whether `stored` cannot hold every number of `dtype`, even roughly."""
    are_numbers = all(getattr(x, "kind", "O") in "biufc" for x in (dtype, stored))
    return are_numbers and not np.can_cast(dtype, stored)


def check_fits(values: Any, stored: Any, label: str) -> None:
    """For an assignment, which may drop fractions but must not wrap."""
    if may_wrap(getattr(values, "dtype", None), stored):
        for piece in pieces_of(values):
            is_cut = piece.dtype.kind == "f" and stored.kind in "iu"
            RangeCheck(stored, label, is_rounded=True)(np.trunc(piece) if is_cut else piece)


def pieces_of(values: Any) -> Iterator[Any]:
    """All of them, a few at a time, so that a check takes little memory."""
    return np.nditer(values, ["external_loop", "buffered", "zerosize_ok"], buffersize=2**14)


@dataclass(frozen=True)
class RangeCheck:
    """An elementwise function that gives its operand back, or raises if a cast would lose it."""

    stored: np.dtype
    label: str  # for the variable, in an error
    is_rounded: bool = False  # Otherwise a fraction would be cut off.
    is_masked: bool = False  # A fill value is to take the place of NaN and NaT.
    # Each stored number that is read back as a gap, with the operand that is meant as one.
    gaps: tuple[tuple[int, float], ...] = ()
    __name__ = "check_range"

    def __call__(self, x: Any) -> np.ndarray:
        for lost in self._lost(x := np.array(x)):
            raise ValueError(
                f"{self.label} is stored as {self.stored.name}, which cannot hold its encoded "
                f"value {lost}. With encoding=, give it a wider dtype, coarser units or "
                f"packing, or an unused _FillValue for gaps. A variable that is already stored "
                f'keeps its dtype, so to widen that, write it anew with mode="w"'
            )
        return x

    def _lost(self, x: np.ndarray) -> Iterator[object]:
        if x.dtype.kind == "c" and self.stored.kind != "c":
            yield from x[(x.imag != 0) & ~np.isnan(x.real)]
            x = x.real
        if self.stored.kind in "fc":
            with np.errstate(all="ignore"):
                overflowed = x[np.isinf(x.astype(self.stored))]
            yield from overflowed[np.isfinite(overflowed)]
            return
        is_float, is_flag = x.dtype.kind == "f", self.stored.kind == "b"
        if self.is_masked:
            x = x[~np.isnan(x) if is_float else x != _NAT]
        whole = np.rint(x) if is_float else x
        least, most = (0, 1) if is_flag else (np.iinfo(self.stored).min, np.iinfo(self.stored).max)
        extremes = (whole.min().item(), whole.max().item()) if whole.size else ()
        yield from (k for k in extremes if not least <= k <= most)  # Python is exact here.
        if is_flag or not self.is_rounded:
            yield from x[x != whole]
        for fill, meant in self.gaps:
            if (x[whole == fill] != meant).any():
                yield f"{fill}, as that is its fill value"
