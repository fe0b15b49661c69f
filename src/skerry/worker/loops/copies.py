"""Loops that only move bits: transposing, packing by a mask, copying runs, and taking rows."""

import contextlib
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import NO_FRAME, block_starts

_UNSIGNED = {1: "B", 2: "H", 4: "I", 8: "L"}
_SQUARE = 16  # elements along each side of what is transposed in registers, at most
_NARROW = 4  # NumPy is quicker at pulling fewer columns apart
_STRIP = 256  # of each row, that are taken before the next rows are
_FEWEST_TAKEN, _TAKEN_AHEAD = 2**12, 64  # indices that are worth a loop, and are being prefetched
_LINE, _AHEAD = 64, 2**12  # bytes of a cache's line, and that are being prefetched


def transpose(into: np.ndarray, data: np.ndarray) -> bool:
    """`into[...] = data`, if the two are dense along different dimensions and a loop is ready."""
    call = _call_for(data.itemsize, data.shape, data.strides, into.strides)
    return call is not None and cache.run(*call, NO_FRAME, data, into)


@lru_cache(maxsize=256)
def _call_for(
    size: int, shape: tuple[int, ...], given: tuple[int, ...], wanted: tuple[int, ...]
) -> tuple["Transposing", bytes] | None:
    loops = _merged(sorted(zip(shape, given, wanted, strict=True), key=lambda x: -abs(x[1])))
    columns, rows = ([x for x in loops if x[k] == size] for k in (1, 2))
    if size not in _UNSIGNED or 0 in shape or not len(rows) == len(columns) == 1 or rows == columns:
        return None
    if columns[0][0] < _NARROW <= rows[0][0]:
        return None
    outer = [x for x in loops if x not in rows + columns]
    far = int(abs(columns[0][2]) > abs(rows[0][1]))
    slow, fast = (rows + columns)[:: (-1) ** far]
    side = 1 << min(_SQUARE, slow[0], fast[0]).bit_length() - 1
    ahead = max(side, _AHEAD // max(_LINE, size * min(fast[0], _STRIP))) * slow[1 + far]
    table = np.append(np.array([*outer, slow, fast], np.int64), ahead)
    return Transposing(size, len(outer), side, far), table.tobytes()


def _merged(loops: list[tuple[int, int, int]]) -> list[tuple[int, int, int]]:
    """Each is a length and two strides. One that only carries on the next becomes part of it."""
    merged: list[tuple[int, int, int]] = []
    for length, a, b in (x for x in loops if x[0] != 1):
        carries_on = merged and merged[-1][1:] == (length * a, length * b)
        merged.append((length * merged.pop()[0] if carries_on else length, a, b))
    return merged


class Transposing(NamedTuple):
    """Its table has each loop's length, and its strides in the source and the result. The last two
    go through the rows of the `far` array and along them, and then comes how many bytes ahead that
    array is fetched. The last square of each loop overlaps the one before."""

    size: int
    outer: int  # loops
    side: int  # of a square, at most
    far: int  # 0 if the source's rows lie further apart, and 1 if the result's do

    def assembly(self) -> str:
        w, dtype = Writer(min(self.side, register_bytes() // self.size)), _UNSIGNED[self.size]
        *words, ahead = w.words("%table", 3 * self.outer + 7)
        *outer, (height, *slow), (width, *fast) = zip(words[::3], words[1::3], words[2::3])
        down, across = (fast[0], slow[1]) if self.far else (slow[0], fast[1])
        places = block_starts(w, 2)

        def advance(index: str, strides: list[str]) -> None:
            places[:] = map(w.offset, places, [index] * 2, strides)

        with contextlib.ExitStack() as loops:
            for length, *strides in outer:
                advance(loops.enter_context(w.loop(0, length)), strides)
            start = loops.enter_context(w.loop(0, width, _STRIP))
            stop = w.integer("smin", w.integer("add", start, _STRIP), width)
            top = loops.enter_context(w.loop(0, height, w.lanes))
            advance(w.integer("smin", top, w.integer("sub", height, w.lanes)), slow)
            left = loops.enter_context(w.loop(start, stop, w.lanes))
            advance(w.integer("smin", left, w.integer("sub", width, w.lanes)), fast)
            (source, result), later = places, w.offset(places[self.far], ahead)
            rows = [w.load(w.offset(source, k, down), dtype, None) for k in range(w.lanes)]
            for k, column in enumerate(_turned(w, dtype, rows)):
                w.prefetch(w.offset(later, k, slow[self.far]))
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


def take(x: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """`x.take(rows, 0)`, of a contiguous array, for rows that are counted from its front."""
    if len(rows) >= _FEWEST_TAKEN and (size := x[:1].nbytes) in (1, 2, 4, 8, 16):
        out, rows = np.empty((len(rows), *x.shape[1:]), x.dtype), np.ascontiguousarray(rows, "i8")
        table = np.array([len(rows), len(x) - 1], np.int64).tobytes()
        if cache.run(Taking(size), table, NO_FRAME, rows, x, out):
            return out
    return x.take(rows, 0)


class Taking(NamedTuple):
    """Its table has the number of indices, and the last row. No index can lead past that."""

    size: int  # bytes of a row

    def assembly(self) -> str:
        w, kind = Writer(1), f"i{8 * self.size}"
        (count, last), (rows, x, out) = w.words("%table", 2), block_starts(w, 3)
        with w.loop(0, count) as number:
            later = w.integer("add", number, _TAKEN_AHEAD)
            later = w.integer("smin", later, w.integer("sub", count, 1))
            w.prefetch(w.offset(x, w.word(rows, later), self.size))
            row = w.integer("smax", w.integer("smin", w.word(rows, number), last), 0)
            value = w.let(f"load {kind}, ptr {w.offset(x, row, self.size)}, align 1")
            w.do(f"store {kind} {value}, ptr {w.offset(out, number, self.size)}, align 1")
        return w.text()
