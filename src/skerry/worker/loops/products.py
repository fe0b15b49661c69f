"""Matrix products with few terms, in an order that no choice of blocks can change.

Each element is its rounded products, added one by one from zero. BLAS makes no such promise: its
last bits depend on where in a block an element falls, so a stage could not cut its result freely.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.trees import places, tidy
from skerry.worker.memory import address

# The block of the result that stays in registers. Processors with wider ones have twice as many.
_ROWS, _VECTORS = 4, {32: 2, 64: 4}


def multiply(a: np.ndarray, b: np.ndarray, out: np.ndarray) -> None:
    """`out[...] = a @ b`, for stacks of one shape and one real dtype."""
    if loop := cache.find(ShortProduct(out.dtype.char)):
        b = b if b.strides[-1] == b.itemsize else np.ascontiguousarray(b)
        into = out if out.strides[-1] == out.itemsize else np.empty(out.shape, out.dtype)
        table = _table(out.shape, a.shape[-1], a.strides, b.strides, into.strides)
        loop(table, address(a), address(b), address(into))
        if into is not out:
            out[...] = into
        return
    total = np.zeros(out.shape, out.dtype)
    for k in range(a.shape[-1]):
        total += a[..., k, None] * b[..., None, k, :]
    tidy(total)
    out[...] = total


class ShortProduct(NamedTuple):
    dtype: str

    def assembly(self) -> str:
        dtype, size = self.dtype, np.dtype(self.dtype).itemsize
        w, vectors = Writer(register_bytes() // size), _VECTORS[register_bytes()]
        stack, rows, terms, columns, a_down, a_across, b_down, out_down = w.words("%table", 8)
        last = w.integer("sub", rows, 1)
        with w.loop(0, stack) as item:
            starts = w.words(w.offset(w.offset("%table", 64), item, 24), 3)
            a, b, out = map(w.offset, ("%a", "%b", "%c"), starts)
            for across in w.row(columns, vectors):
                with w.loop(0, rows, _ROWS) as i:
                    # Past the last row, that row is done again, which is simpler than skipping it.
                    down = [w.integer("smin", w.integer("add", i, k), last) for k in range(_ROWS)]
                    lefts = [w.offset(a, own, a_down) for own in down]
                    totals = [[w.vector(dtype), "zeroinitializer"] for _ in down for _ in across]
                    with w.loop(0, terms, carried=totals) as k:
                        row = w.offset(b, k, b_down)
                        ys = [w.load(w.offset(row, at, size), dtype, mask) for at, mask in across]
                        for r, left in enumerate(lefts):
                            x = w.splat_at(w.offset(left, k, a_across), dtype)
                            for total, y in zip(totals[r * len(across) :], ys):
                                term = w.step("multiply", dtype, dtype, x, y)
                                total[1] = w.step("add", dtype, dtype, total[1], term)
                    for r, own in enumerate(down):
                        row = w.offset(out, own, out_down)
                        for (_, found), (at, mask) in zip(totals[r * len(across) :], across):
                            found = w.step("tidy", dtype, dtype, found)
                            w.store(found, w.offset(row, at, size), dtype, mask)
        return w.text()


@lru_cache(maxsize=64)
def _table(shape: tuple[int, ...], terms: int, *strides: tuple[int, ...]) -> bytes:
    (*stack, rows, columns), (a, b, out) = shape, strides
    starts = places(stack, *(list(own[:-2]) for own in strides))
    head = np.array([len(starts), rows, terms, columns, *a[-2:], b[-2], out[-2]])
    return head.tobytes() + starts.tobytes()
