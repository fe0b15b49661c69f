"""A shard seen as numbered rows, and which member holds the row at some global indices."""

import math
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.layout import Dim, Factor
from skerry.layout.tiles import Box, extent
from skerry.ops.ordering.lookups import combine_at


class Rows:
    """The dimensions `dims` number the rows, in C order. The others are each row's `shape`."""

    def __init__(self, shard: np.ndarray, dims: Sequence[int]) -> None:
        array = np.moveaxis(shard, dims, range(len(dims)))
        self._lead, self.shape = array.shape[: len(dims)], array.shape[len(dims) :]
        self.count, self.dtype = math.prod(self._lead), shard.dtype
        try:
            self._array = array.reshape((self.count, *self.shape), copy=False)
            self._lead = (self.count,)
        except ValueError:
            self._array = array

    def get(self, rows: np.ndarray | slice, box: Box) -> np.ndarray:
        simple = len(self._lead) == 1 and extent(box) == self.shape
        if simple and self._array.flags.c_contiguous and not isinstance(rows, slice):
            return self._array.take(rows, 0)
        return self._array[self._key(rows, box)]

    def set(self, rows: np.ndarray | slice, box: Box, values: np.ndarray) -> None:
        self._array[self._key(rows, box)] = values

    def combine(self, ufunc: np.ufunc, rows: np.ndarray, box: Box, values: np.ndarray) -> None:
        key, width = self._key(rows, box), math.prod(values.shape[1:])
        if width >= 512:
            for *place, row in zip(*key[: len(self._lead)], values):
                into = self._array[(*place, *box)]
                ufunc(into, row, out=into)
        elif self._array.flags.c_contiguous and extent(box) == self.shape:
            places = rows if width == 1 else rows[:, None] * width + np.arange(width)
            combine_at(ufunc, self._array.reshape(-1), places.reshape(-1), values.reshape(-1))
        else:
            ufunc.at(self._array, key, values)

    def _key(self, rows: np.ndarray | slice, box: Box) -> tuple[Any, ...]:
        if len(self._lead) == 1:
            return (rows, *box)
        return (*unravel(numbers(rows), self._lead), *box)


def numbers(rows: np.ndarray | slice) -> np.ndarray:
    return np.arange(rows.start, rows.stop) if isinstance(rows, slice) else rows


def unravel(flat: np.ndarray, shape: Sequence[int]) -> list[np.ndarray]:
    """Like NumPy's, which is several times slower than dividing by a scalar."""
    digits = []
    for size in shape[:0:-1]:
        rest = flat // max(size, 1)
        digits.append(flat - rest * size)
        flat = rest
    return [flat, *digits[::-1]]


def locate(dims: Sequence[Dim], indices: Sequence[np.ndarray]) -> tuple[Any, np.ndarray]:
    """Each row's owner (None if nothing is split), and its number among the owner's rows."""
    owner: Any = None
    row: Any = None
    for dim, index in zip(dims, indices, strict=True):
        digits = unravel(index, [factor.size for factor in dim.factors])
        for factor, digit in zip(dim.factors, digits, strict=True):
            if factor.parts == 1:
                row = digit if row is None else row * factor.size + digit
                continue
            cuts, even = _cuts(factor)
            if even:
                part = (digit * factor.parts + (factor.parts - 1)) // max(factor.size, 1)
            else:
                part = np.searchsorted(cuts, digit, "right") - 1
            digit = digit - cuts.take(part)
            row = digit if row is None else row * np.diff(cuts).take(part) + digit
            owner = part if owner is None else owner * factor.parts + part
    return owner, row


@lru_cache(maxsize=256)
def _cuts(factor: Factor) -> tuple[np.ndarray, bool]:
    even = all(cut == k * factor.size // factor.parts for k, cut in enumerate(factor.cuts))
    return np.array(factor.cuts), even
