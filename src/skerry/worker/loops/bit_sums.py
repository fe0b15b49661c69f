"""A sum of an array's bits that is the same in any order, by which damage is noticed.

Each word is scrambled first, or two changes to the same bit of different words could cancel.
"""

import contextlib
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.layout.tiles import tiles
from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import NO_FRAME, block_starts

_ODD = np.uint32(0x9E3779B1)  # so that multiplying by it loses no bit
_SHIFT = 15
_WORD = 4  # bytes


def total(x: np.ndarray) -> int:
    """For an array of under 2**32 words."""
    call, found = _call_for(x.itemsize, x.shape, x.strides), np.zeros(1, np.uint64)
    if call and cache.run(*call, NO_FRAME, x, found):
        return int(found[0])
    for box in tiles(x.shape):
        words = np.ascontiguousarray(x[box]).reshape(-1).view(f"u{min(_WORD, x.itemsize)}") * _ODD
        words ^= words >> _SHIFT
        words *= _ODD
        found += words.sum(dtype=np.uint64)
    return int(found[0])


@lru_cache(maxsize=256)
def _call_for(
    size: int, shape: tuple[int, ...], strides: tuple[int, ...]
) -> tuple["Summing", bytes] | None:
    if size % _WORD:
        return None
    loops = sorted((x for x in zip(shape, strides, strict=True) if x[0] != 1), key=lambda x: -x[1])
    while loops and loops[-1][1] == size:
        size *= loops.pop()[0]
    return Summing(len(loops)), np.array([*loops, (size // _WORD, _WORD)], np.int64).tobytes()


class Summing(NamedTuple):
    """Its table has each loop's length and stride. The last goes along a row of words."""

    outer: int  # loops

    def assembly(self) -> str:
        w = Writer(register_bytes() // _WORD)
        *table, length = w.words("%table", 2 * self.outer + 1)
        (place, result), narrow, wide = block_starts(w, 2), w.vector("I"), w.vector("L")
        odd, sums = f"splat (i32 {_ODD.view(np.int32)})", [wide, "zeroinitializer"]
        with contextlib.ExitStack() as loops:
            for count, stride in zip(table[::2], table[1::2]):
                place = w.offset(place, loops.enter_context(w.loop(0, count, 1, [sums])), stride)
            for ((index, mask),) in w.row(length, carried=[sums]):
                x = w.let(f"mul {narrow} {w.load(w.offset(place, index, _WORD), 'I', mask)}, {odd}")
                x = w.let(f"xor {narrow} {x}, {w.let(f'lshr {narrow} {x}, splat (i32 {_SHIFT})')}")
                x = w.let(f"zext {narrow} {w.let(f'mul {narrow} {x}, {odd}')} to {wide}")
                sums[1] = w.let(f"add {wide} {sums[1]}, {x}")
        found = w.call(f"llvm.vector.reduce.add.{w.suffix('L')}", "i64", (wide, sums[1]))
        w.do(f"store i64 {found}, ptr {result}")
        return w.text()
