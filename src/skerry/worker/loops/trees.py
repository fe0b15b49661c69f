"""Pairwise reduction: the one order in which a shard's floats are summed or multiplied.

Along an axis, term 2k is combined with term 2k + 1, and then their results likewise, until one is
left. A term with no partner passes up as it is. So the order depends on the terms' indices alone,
any aligned run of a power of two terms can be reduced on its own, and the error grows with the
logarithm of their number.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, element, register_bytes
from skerry.worker.memory import address

_RADIX = 8  # a pass of the compiled loop does three levels of the tree
_MOST_PASSES = 21


def reduce_axis(combine: np.ufunc, x: np.ndarray, axis: int, out: np.ndarray, zero: float) -> None:
    """Reduce an axis that is not empty into `out`, which has length 1 there.

    `zero` is added to a sum. Either sign changes nothing else, but 0.0 turns -0.0 into 0.0.
    """
    if combine is np.add and x.dtype.char in "fd":
        if (
            found := _call_for(x.shape, x.strides, out.strides, axis, x.dtype.char, repr(zero))
        ) is None:
            dense = np.empty(out.shape, out.dtype)
            reduce_axis(combine, np.ascontiguousarray(x), axis, dense, zero)
            out[...] = dense
            return
        request, table, room = found
        if loop := cache.find(request):
            scratch = np.empty(room, x.dtype)
            loop(table, address(x), address(out), address(scratch))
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
        if total.dtype.kind in "fc":
            tidy(total)
        return total


def combined(combine: np.ufunc, a: np.ndarray, b: np.ndarray, out: np.ndarray) -> np.ndarray:
    """NumPy's complex product may or may not use fused arithmetic, so it is written out."""
    if combine is np.multiply and out.dtype.kind == "c":
        out.real, out.imag = a.real * b.real - a.imag * b.imag, a.real * b.imag + a.imag * b.real
        return out
    return combine(a, b, out=out)


def tidy(x: np.ndarray) -> None:
    """Make every NaN the usual one. Which of two NaNs survives is up to the loop that adds them."""
    for part in (x.real, x.imag) if x.dtype.kind == "c" else (x,):
        np.copyto(part, np.nan, where=np.isnan(part))


class TreeSum(NamedTuple):
    """Its table has the number of lines, their terms, the bytes between terms and the width of a
    term, and then where each line and its sum start. `%c` is room for the levels between."""

    dtype: str
    zero: str
    wide: bool  # a term is a row of elements. Otherwise terms are single, and side by side

    def assembly(self) -> str:
        size = np.dtype(self.dtype).itemsize
        w = Writer(register_bytes() // size)
        lines, terms, stride, width = w.words("%table", 4)
        passes = w.word("%table", 4)
        row = w.integer("mul", width, size)
        with w.loop(0, lines) as line:
            source, target = w.words(w.offset(w.offset("%table", 40), line, 16), 2)
            state = [["ptr", w.offset("%a", source)], ["i64", terms], ["i64", stride]]
            with w.loop(0, passes, carried=state) as done:
                (_, start), (_, count), (_, apart) = state
                groups = w.integer("udiv", w.integer("add", count, _RADIX - 1), _RADIX)
                last = w.let(f"icmp eq i64 {w.integer('add', done, 1)}, {passes}")
                into = w.let(f"select i1 {last}, ptr {w.offset('%b', target)}, ptr %c")
                if self.wide:
                    self._rows(w, start, count, apart, width, into, row)
                else:
                    self._singles(w, start, count, groups, into)
                state[0][1], state[1][1], state[2][1] = "%c", groups, row
        return w.text()

    def _rows(
        self, w: Writer, start: str, count: str, apart: str, width: str, into: str, row: str
    ) -> None:
        size, nothing = np.dtype(self.dtype).itemsize, f"splat ({element(self.dtype)} -0.0)"
        last = w.integer("sub", count, 1)
        with w.loop(0, count, _RADIX) as first:
            terms = [w.integer("add", first, k) for k in range(_RADIX)]
            # A term past the last reads the last again, and then counts for nothing.
            starts = [w.offset(start, w.integer("smin", k, last), apart) for k in terms]
            there = [w.splat(w.let(f"icmp slt i64 {k}, {count}"), "i1") for k in terms]
            target = w.offset(into, w.integer("udiv", first, _RADIX), row)
            for ((j, mask),) in w.row(width):
                level = [w.load(w.offset(own, j, size), self.dtype, mask) for own in starts]
                level = [
                    w.step("where", self.dtype, self.dtype, present, term, nothing)
                    for present, term in zip(there, level)
                ]
                while len(level) > 1:
                    level = [self._add(w, a, b) for a, b in zip(level[::2], level[1::2])]
                w.store(self._finished(w, level[0]), w.offset(target, j, size), self.dtype, mask)

    def _singles(self, w: Writer, start: str, count: str, groups: str, into: str) -> None:
        size, nothing = np.dtype(self.dtype).itemsize, f"splat ({element(self.dtype)} -0.0)"
        kind, span = w.vector(self.dtype), _RADIX * w.lanes

        def every_other(a: str, b: str, first: int) -> str:
            lanes = ", ".join(f"i32 {k}" for k in range(first, 2 * w.lanes, 2))
            return w.let(f"shufflevector {kind} {a}, {kind} {b}, <{w.lanes} x i32> <{lanes}>")

        whole = w.integer("and", count, -span)
        for first, stop, ragged in ((0, whole, False), (whole, count, True)):
            with w.loop(first, stop, span) as index:
                level = []
                for k in range(_RADIX):
                    at = w.integer("add", index, k * w.lanes)
                    mask = w.first_lanes(w.integer("sub", count, at)) if ragged else None
                    level.append(w.load(w.offset(start, at, size), self.dtype, mask, None, nothing))
                while len(level) > 1:
                    pairs = zip(level[::2], level[1::2])
                    level = [self._add(w, every_other(*p, 0), every_other(*p, 1)) for p in pairs]
                at = w.integer("udiv", index, _RADIX)
                mask = w.first_lanes(w.integer("sub", groups, at)) if ragged else None
                w.store(self._finished(w, level[0]), w.offset(into, at, size), self.dtype, mask)

    def _add(self, w: Writer, a: str, b: str) -> str:
        return w.step("add", self.dtype, self.dtype, a, b)

    def _finished(self, w: Writer, total: str) -> str:
        total = self._add(w, total, f"splat ({element(self.dtype)} {self.zero})")
        return w.step("tidy", self.dtype, self.dtype, total)


@lru_cache(maxsize=64)
def _call_for(
    shape: tuple[int, ...],
    strides: tuple[int, ...],
    out_strides: tuple[int, ...],
    axis: int,
    dtype: str,
    zero: str,
) -> tuple[TreeSum, bytes, int] | None:
    """The loop, its table and the room that it needs. None if no dimension is contiguous."""
    size, width = np.dtype(dtype).itemsize, 1
    outer = [d for d, n in enumerate(shape) if d != axis and n > 1]
    singles = strides[axis] == size and shape[axis] > 1
    while not singles and outer and strides[outer[-1]] == out_strides[outer[-1]] == width * size:
        width *= shape[outer.pop()]
    if width == 1 and not singles and math.prod(shape) > 1:
        return None
    passes = next(k for k in range(1, _MOST_PASSES) if _RADIX**k >= shape[axis])
    starts = places(
        [shape[d] for d in outer], *([s[d] for d in outer] for s in (strides, out_strides))
    )
    head = np.array([len(starts), shape[axis], strides[axis], width, passes])
    room = width * -(-shape[axis] // _RADIX)
    return TreeSum(dtype, zero, not singles), head.tobytes() + starts.tobytes(), room


def places(shape: list[int], *strides: list[int]) -> np.ndarray:
    """For each index of `shape`, in C order, its offset under each of `strides`."""
    indices = np.indices(shape).reshape(len(shape), math.prod(shape))
    return np.ascontiguousarray(indices.T @ np.array(strides, np.int64).reshape(len(strides), -1).T)
