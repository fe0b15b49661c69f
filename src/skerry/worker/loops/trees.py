"""Pairwise reduction: the one order in which a shard's floats are summed or multiplied.

Along an axis, term 2k is combined with term 2k + 1, and then their results likewise, until one is
left. A term with no partner passes up as it is. So the order depends on the terms' indices alone,
any aligned run of a power of two terms can be reduced on its own, and the error grows with the
logarithm of their number.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.worker.loops import cache, formulas
from skerry.worker.loops.ir import alone
from skerry.worker.loops.nest import Loops, plain_table
from skerry.worker.loops.reductions import Reduction, groups

_WORTH_A_LOOP = 2**13  # elements


def reduce_axis(combine: np.ufunc, x: np.ndarray, axis: int, out: np.ndarray, zero: float) -> None:
    """Reduce an axis that is not empty into `out`, which has length 1 there.

    `zero` is added to a sum. Either sign changes nothing else, but 0.0 turns -0.0 into 0.0.
    """
    if combine is np.add and x.dtype.char in "FD" and axis < x.ndim - 1 and _are_dense(x, out):
        x, out = x.view(x.real.dtype), out.view(x.real.dtype)  # each part is summed on its own
    if combine is np.add and x.dtype.char in "fd":
        if (
            call := _call_for(x.shape, x.strides, out.strides, axis, x.dtype.char, repr(zero))
        ) is None:
            dense = np.empty(out.shape, out.dtype)
            reduce_axis(combine, np.ascontiguousarray(x), axis, dense, zero)
            out[...] = dense
            return
        if cache.run(*call, x, out):
            return
    terms = np.moveaxis(x, axis, 0)
    while (count := len(terms)) > 1:
        above = np.empty((-(-count // 2), *terms.shape[1:]), x.dtype)
        combined(combine, terms[: count - 1 : 2], terms[1::2], above[: count // 2])
        above[count // 2 :] = terms[count - count % 2 :]
        terms = above
    np.moveaxis(out, axis, 0)[...] = terms
    if combine is np.add:
        out += zero if x.dtype.kind == "f" else complex(zero, zero)
    tidy(out)


def _are_dense(*arrays: np.ndarray) -> bool:
    return all(x.strides[-1] == x.itemsize for x in arrays)


def branches(start: int, stop: int, length: int) -> Iterator[tuple[int, int]]:
    """Some of `length` terms, as the fewest runs that can each be reduced on their own."""
    while start < stop:
        count = start & -start or 1 << length.bit_length()
        while min(start + count, length) > stop:
            count //= 2
        yield start, (start := min(start + count, length))


class Tree:
    """The same order for terms that come a branch at a time. It holds one total for each level."""

    def __init__(self, combine: np.ufunc) -> None:
        self._combine = combine
        self._totals: list[tuple[np.ndarray, int]] = []

    def push(self, total: np.ndarray, terms: int = 1) -> None:
        """`total` is given up to it."""
        while self._totals and self._totals[-1][1] == terms:
            total, terms = combined(self._combine, self._totals.pop()[0], total, total), 2 * terms
        self._totals.append((total, terms))

    def total(self) -> np.ndarray:
        total = self._totals.pop()[0]
        while self._totals:
            combined(self._combine, self._totals.pop()[0], total, total)
        tidy(total)
        return total


def combined(combine: np.ufunc, a: np.ndarray, b: np.ndarray, out: np.ndarray) -> np.ndarray:
    """NumPy's complex product may or may not use fused arithmetic, so it is written out."""
    if combine is np.multiply and out.dtype.kind == "c":
        out.real, out.imag = a.real * b.real - a.imag * b.imag, a.real * b.imag + a.imag * b.real
        return out
    return combine(a, b, out=out)


def fold(combine: np.ufunc, total: np.ndarray, term: np.ndarray) -> None:
    """Combine another shard's term into `total`. Each element's bits depend on its own two
    operands alone, and not on how many others are combined with it."""
    kind = total.dtype.kind
    if kind == "c" and combine is np.multiply:
        tidy(combined(combine, total, term, total))
    elif kind == "c" and combine is np.add:
        fold(combine, total.real, term.real)
        fold(combine, total.imag, term.imag)
    elif kind == "f":
        ties = list(_ties(combine, total, term))
        combine(total, term, out=total)
        for value, places in ties:
            np.copyto(total, value, where=places)
    else:
        combine(total, term, out=total)


def _ties(combine: np.ufunc, a: np.ndarray, b: np.ndarray) -> Iterator[tuple[float, np.ndarray]]:
    """Where NumPy's loops may keep either of two real operands, and the value to give there. A
    single NaN keeps its bits, as it must when it only meets the identity."""
    if (are_nan := np.isnan(b)).any():
        yield np.nan, are_nan & np.isnan(a)
    if combine is np.maximum and (are_zero := b == 0).any():
        yield 0.0, are_zero & (a == 0) & ~(np.signbit(a) & np.signbit(b))
    if combine is np.minimum and (are_zero := b == 0).any():
        yield -0.0, are_zero & (a == 0) & (np.signbit(a) | np.signbit(b))


def tidy(x: np.ndarray) -> None:
    """Make every NaN the usual one. Which of two NaNs survives is up to the loop that adds them."""
    if x.size >= _WORTH_A_LOOP and x.dtype.char in "fdFD" and x.flags.c_contiguous:
        flat = x.reshape(-1).view(x.dtype.char.lower())
        if formulas.if_compiled(_tidied, flat, out=flat):
            return
    for part in (x.real, x.imag) if x.dtype.kind == "c" else (x,) if x.dtype.kind == "f" else ():
        np.copyto(part, np.nan, where=np.isnan(part))


def _tidied(x: Any) -> tuple[Any]:
    return (formulas.tidied(x),)


@lru_cache(maxsize=64)
def _call_for(
    shape: tuple[int, ...],
    strides: tuple[int, ...],
    out_strides: tuple[int, ...],
    axis: int,
    dtype: str,
    zero: str,
) -> tuple[Reduction, bytes, np.ndarray] | None:
    """The loop, its table and its frame. None if no dimension is contiguous."""
    size, width = np.dtype(dtype).itemsize, 1
    outer = [d for d, n in enumerate(shape) if d != axis and n > 1]
    along = strides[axis] == size and shape[axis] > 1
    while not along and outer and strides[outer[-1]] == out_strides[outer[-1]] == width * size:
        width *= shape[outer.pop()]
    if width == 1 and not along and math.prod(shape) > 1:
        return None
    loops = [(shape[d], strides[d], out_strides[d]) for d in (*outer, axis)]
    loops += [] if along else [(width, size, size)]
    lines = alone(dtype)
    terms = groups([shape[axis]], lines, along)
    request = Reduction(Loops("uu", len(loops)), "sum", lines, dtype, zero, along, terms)
    return request, *plain_table(*zip(*loops))
