"""Moving a box of an array to and from byte planes, each of which has one byte of every element."""

import contextlib
import math
from array import array
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.addresses import address
from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer
from skerry.worker.loops.formulas import block_starts

_SIZES = 1, 2, 4, 8, 16  # of an element
_LANES = 32  # elements that are moved at a time
_OUTER = 3  # loops around a row's
_LINE, _AHEAD = 64, 2**11  # bytes of a cache's line, and that are being prefetched


def move(x: np.ndarray, planes: list[int], shape: tuple[int, ...], back: bool = False) -> bool:
    """Copy byte `k` of each element to the address `planes[k]`, or `back` from there. Return False
    if no loop is ready for that.

    Each address is in a plane of this `shape`, where a box like `x` must fit.
    """
    call = _call_for(x.itemsize, x.shape, x.strides, shape, back)
    if loop := call and cache.find(call[0]):
        loop(call[1], 0, array("Q", [address(x), *planes]).tobytes(), 0)
    return bool(loop)


@lru_cache(maxsize=64)
def strides_of(shape: tuple[int, ...]) -> list[int]:
    """Return a plane's."""
    return [math.prod(shape[d + 1 :]) for d in range(len(shape))]


def can_join(size: int) -> bool:
    """Return whether the loop that joins elements of this size is ready, and ask for it if not."""
    return size in _SIZES and cache.find(Splitting(size, True)) is not None


@lru_cache(maxsize=256)
def _call_for(
    size: int, shape: tuple[int, ...], ours: tuple[int, ...], plane: tuple[int, ...], back: bool
) -> tuple["Splitting", bytes] | None:
    loops, row = [x for x in zip(shape, ours, strides_of(plane), strict=True) if x[0] != 1], 1
    while loops and loops[-1][1:] == (row * size, row):
        row *= loops.pop()[0]
    if size not in _SIZES or row < _LANES or len(loops) > _OUTER:
        return None
    is_short = loops and row * size < _AHEAD  # The processor's own prefetcher needs long rows.
    ahead = -(-_AHEAD // (row * size)) * loops[-1][1] if is_short else _AHEAD
    table = np.append(np.array([(1, 0, 0)] * (_OUTER - len(loops)) + loops, np.int64), (row, ahead))
    return Splitting(size, back), table.tobytes()


class Splitting(NamedTuple):
    """Its table has each outer loop's length, and its strides in the array and in the planes. Then
    come a row's length, and how many bytes ahead the array is fetched. A row's last vector overlaps
    the one before."""

    size: int
    back: bool

    def assembly(self) -> str:
        w = Writer(_LANES)
        *words, length, ahead = w.words("%table", 3 * _OUTER + 2)
        (place, *planes), position = block_starts(w, 1 + self.size), "0"
        with contextlib.ExitStack() as loops:
            for count, stride, step in zip(words[::3], words[1::3], words[2::3]):
                index = loops.enter_context(w.loop(0, count))
                place = w.offset(place, index, stride)
                position = w.integer("add", position, w.integer("mul", index, step))
            index = loops.enter_context(w.loop(0, length, _LANES))
            index = w.integer("smin", index, w.integer("sub", length, _LANES))
            place, position = w.offset(place, index, self.size), w.integer("add", position, index)
            for line in range(0, _LANES * self.size, _LINE):
                w.prefetch(w.offset(w.offset(place, ahead), line))
            elements = [w.offset(place, k, _LANES) for k in range(self.size)]
            ends = elements, [w.offset(plane, position) for plane in planes]
            sources, results = ends[::-1] if self.back else ends
            vectors = [w.load(source, "B", None) for source in sources]
            for _ in range(self.size.bit_length() - 1):
                vectors = (_zipped if self.back else _unzipped)(w, vectors)
            for vector, result in zip(vectors, results):
                w.store(vector, result, "B", None)
        return w.text()


def _unzipped(w: Writer, vectors: list[str]) -> list[str]:
    """Return the even bytes of all the vectors, and then the odd ones."""
    pairs = list(zip(vectors[::2], vectors[1::2]))
    return [_picked(w, a, b, [*range(odd, 2 * _LANES, 2)]) for odd in (0, 1) for a, b in pairs]


def _zipped(w: Writer, vectors: list[str]) -> list[str]:
    """Undo `_unzipped`."""
    picks = [k + side for k in range(_LANES) for side in (0, _LANES)]
    pairs = zip(vectors, vectors[len(vectors) // 2 :])
    return [_picked(w, a, b, half) for a, b in pairs for half in (picks[:_LANES], picks[_LANES:])]


def _picked(w: Writer, a: str, b: str, picks: list[int]) -> str:
    kind, lanes = w.vector("B"), ", ".join(f"i32 {k}" for k in picks)
    return w.let(f"shufflevector {kind} {a}, {kind} {b}, {w.vector('i')} <{lanes}>")
