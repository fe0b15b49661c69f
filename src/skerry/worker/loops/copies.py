"""Loops that only move bits: transposing, packing by a mask, and copying runs."""

import contextlib
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import NO_FRAME, block_starts

_UNSIGNED = {1: "B", 2: "H", 4: "I", 8: "L"}
_SQUARE = 16  # elements along each side of what is transposed in registers, at most
_STRIP = 256  # of each row of the source, that are read before the next rows are


def transpose(into: np.ndarray, data: np.ndarray) -> bool:
    """`into[...] = data`, if the two are dense along different dimensions and a loop is ready."""
    call = _call_for(data.itemsize, data.shape, data.strides, into.strides)
    return call is not None and cache.run(*call, NO_FRAME, data, into)


@lru_cache(maxsize=256)
def _call_for(
    size: int, shape: tuple[int, ...], given: tuple[int, ...], wanted: tuple[int, ...]
) -> tuple["Transposing", bytes] | None:
    loops = [loop for loop in zip(shape, given, wanted, strict=True) if loop[0] != 1]
    columns, rows = ([x for x in loops if x[k] == size and x[0] >= _SQUARE] for k in (1, 2))
    if size not in _UNSIGNED or not (len(rows) == len(columns) == 1 and rows != columns):
        return None
    outer = sorted((x for x in loops if x not in rows + columns), key=lambda x: -abs(x[1]))
    return Transposing(size, len(outer)), np.array([*outer, *rows, *columns], np.int64).tobytes()


class Transposing(NamedTuple):
    """Its table has each loop's length, and its strides in the source and the result. The last two
    go through the source's rows and its columns. The last square of each overlaps the one before.
    """

    size: int
    outer: int  # loops

    def assembly(self) -> str:
        w, dtype = Writer(min(_SQUARE, register_bytes() // self.size)), _UNSIGNED[self.size]
        *words, height, down, _, width, _, across = w.words("%table", 3 * self.outer + 6)
        source, result = block_starts(w, 2)
        with contextlib.ExitStack() as loops:
            for length, *strides in zip(words[::3], words[1::3], words[2::3]):
                index = loops.enter_context(w.loop(0, length))
                source, result = map(w.offset, (source, result), [index] * 2, strides)
            start = loops.enter_context(w.loop(0, width, _STRIP))
            stop = w.integer("smin", w.integer("add", start, _STRIP), width)
            top = loops.enter_context(w.loop(0, height, w.lanes))
            left = loops.enter_context(w.loop(start, stop, w.lanes))
            top = w.integer("smin", top, w.integer("sub", height, w.lanes))
            left = w.integer("smin", left, w.integer("sub", width, w.lanes))
            source = w.offset(w.offset(source, top, down), left, self.size)
            result = w.offset(w.offset(result, left, across), top, self.size)
            rows = [w.load(w.offset(source, k, down), dtype, None) for k in range(w.lanes)]
            for k, column in enumerate(_turned(w, dtype, rows)):
                w.prefetch(w.offset(source, k + w.lanes, down))
                w.store(column, w.offset(result, k, across), dtype, None)
        return w.text()


def _turned(w: Writer, dtype: str, rows: list[str]) -> list[str]:
    """Interleaving the upper rows with the lower ones, once for each bit of their number."""
    kind, half = w.vector(dtype), w.lanes // 2

    def interleaved(a: str, b: str, first: int) -> str:
        picks = ", ".join(f"i32 {k}, i32 {k + w.lanes}" for k in range(first, first + half))
        return w.let(f"shufflevector {kind} {a}, {kind} {b}, {w.vector('i')} <{picks}>")

    for _ in range(half.bit_length()):
        rows = [interleaved(a, b, first) for a, b in zip(rows, rows[half:]) for first in (0, half)]
    return rows


def pack(x: np.ndarray, mask: np.ndarray, packed: np.ndarray, back: bool = False) -> None:
    """`packed[...] = x[mask]`, or the other way. All are contiguous, and their sizes agree."""
    loop, spare = Packing(x.itemsize, back), np.empty(1, x.dtype)
    if cache.run(loop, np.int64(x.size).tobytes(), NO_FRAME, x, mask, packed, spare):
        return
    if back:
        x[mask] = packed
    else:
        packed[...] = x[mask]


class Packing(NamedTuple):
    """It has no branch to mispredict. An element that is not wanted is copied all the same: to a
    spare place, or on the way back to itself."""

    size: int
    back: bool

    def assembly(self) -> str:
        w, kind = Writer(1), f"i{8 * self.size}"
        (x, mask), (*_, first, spare) = block_starts(w, 2), w.words("%b", 4)
        with w.loop(0, w.word("%table", 0), carried=[cursor := ["i64", first]]) as index:
            flag = w.let(f"icmp ne i8 {w.let(f'load i8, ptr {w.offset(mask, index)}')}, 0")
            wanted, place = w.let(f"zext i1 {flag} to i64"), w.offset(x, index, self.size)
            other = w.let(f"ptrtoint ptr {place} to i64") if self.back else spare
            chosen = w.let(f"select i1 {flag}, i64 {cursor[1]}, i64 {other}, !unpredictable !{{}}")
            source, result = (place, w.let(f"inttoptr i64 {chosen} to ptr"))[:: (-1) ** self.back]
            value = w.let(f"load {kind}, ptr {source}, align 1")
            w.do(f"store {kind} {value}, ptr {result}, align 1")
            cursor[1] = w.integer("add", cursor[1], w.integer("mul", wanted, self.size))
        return w.text()


def join_runs(x: np.ndarray, runs: np.ndarray, joined: np.ndarray, back: bool = False) -> None:
    """Copy runs of the rows of `x` end to end, or the other way. Each run is a start and a length.
    The runs are within bounds, and they and `joined` are contiguous."""
    row, unit = x[:1].nbytes, min(8, x.itemsize)
    table = np.array([len(runs), row // unit], np.int64).tobytes()
    is_plain = x.flags.c_contiguous and x.dtype == joined.dtype
    if is_plain and cache.run(Joining(unit, back), table, NO_FRAME, x, runs, joined):
        return
    starts, lengths = runs.T
    rows = np.repeat(starts + lengths - lengths.cumsum(), lengths) + np.arange(len(joined))
    if back:
        x[rows] = joined
    else:
        joined[...] = x[rows]


class Joining(NamedTuple):
    """Its table has the number of runs, and how many units of its `size` a row has."""

    size: int
    back: bool

    def assembly(self) -> str:
        w, dtype = Writer(min(_SQUARE, register_bytes() // self.size)), _UNSIGNED[self.size]
        (count, width), (x, runs, joined) = w.words("%table", 2), block_starts(w, 3)
        with w.loop(0, count, carried=[cursor := ["ptr", joined]]) as run:
            start, length = (
                w.integer("mul", n, width) for n in w.words(w.offset(runs, run, 16), 2)
            )
            ends = (w.offset(x, start, self.size), cursor[1])[:: (-1) ** self.back]
            for ((index, mask),) in w.row(length):
                source, result = (w.offset(end, index, self.size) for end in ends)
                w.store(w.load(source, dtype, mask), result, dtype, mask)
            cursor[1] = w.offset(cursor[1], length, self.size)
        return w.text()
