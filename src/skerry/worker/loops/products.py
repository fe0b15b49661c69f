"""Matrix products with few terms, in an order that no choice of blocks can change.

Each element is its rounded products, added one by one from zero. BLAS makes no such promise: its
last bits depend on where in a block an element falls, so a stage could not cut its result freely.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.nest import Loops, plain_table
from skerry.worker.loops.trees import tidy

# The block of the result that stays in registers. Processors with wider ones have twice as many.
_ROWS, _VECTORS = 4, {32: 2, 64: 4}


def multiply(a: np.ndarray, b: np.ndarray, out: np.ndarray) -> None:
    """`out[...] = a @ b`, for stacks of one shape and one real dtype."""
    b = b if b.strides[-1] == b.itemsize else np.ascontiguousarray(b)
    into = out if out.strides[-1] == out.itemsize else np.empty(out.shape, out.dtype)
    call = _call_for(out.shape, a.shape[-1], out.dtype.char, a.strides, b.strides, into.strides)
    if not (a.shape[-1] and cache.run(*call, a, b, into)):
        add_products(a[..., None], b[..., None, :, :], into[..., None, :], -2)
    if into is not out:
        out[...] = into


def add_products(a: np.ndarray, b: np.ndarray, out: np.ndarray, axis: int) -> None:
    """NumPy's twin of the compiled pass. `out` has length 1 along the axis of the terms."""
    total = np.zeros(out.shape, out.dtype)
    into = np.moveaxis(total, axis, 0)
    for x, y in zip(np.moveaxis(a, axis, 0), np.moveaxis(b, axis, 0), strict=True):
        into += x * y
    tidy(total)
    out[...] = total


class Product(NamedTuple):
    """Its last loops are the rows, the terms and the columns. Its first operand is the same in
    every column, and its second in every row. The columns of that and of the result are dense."""

    nest: Loops
    dtype: str

    def assembly(self) -> str:
        dtype, nest = self.dtype, self.nest
        w = Writer(register_bytes() // np.dtype(dtype).itemsize)
        with nest.regions(w) as region, nest.outer_loops(w, region, 3) as streams:
            (a, b, out), (rows, terms, columns) = streams, region.lengths[-3:]
            last = w.integer("sub", rows, 1)
            for across in w.row(columns, _VECTORS[register_bytes()]):
                with w.loop(0, rows, _ROWS) as i:
                    # Past the last row, that row is done again, which is simpler than skipping it.
                    down = [w.integer("smin", w.integer("add", i, k), last) for k in range(_ROWS)]
                    lefts = [w.offset(a.start, row, a.strides[-3]) for row in down]
                    totals = [[w.vector(dtype), "zeroinitializer"] for _ in down for _ in across]
                    cursors = [["i64", "0"], ["ptr", b.start]]
                    with w.loop(0, terms, carried=totals + cursors):
                        (_, offset), (_, start) = cursors
                        cursors[0][1] = w.integer("add", offset, a.strides[-2])
                        cursors[1][1] = w.offset(start, b.strides[-2])
                        term = [a, b._replace(start=start)]
                        ys = [
                            w.load(nest.place(w, term, 1, at, dtype)[0], dtype, mask)
                            for at, mask in across
                        ]
                        for r, left in enumerate(lefts):
                            x = w.splat_at(w.offset(left, offset), dtype)
                            for total, y in zip(totals[r * len(across) :], ys):
                                product = w.step("multiply", dtype, dtype, x, y)
                                total[1] = w.step("add", dtype, dtype, total[1], product)
                    for r, row in enumerate(down):
                        into = [a, b, out._replace(start=w.offset(out.start, row, out.strides[-3]))]
                        for (_, value), (at, mask) in zip(totals[r * len(across) :], across):
                            place, _ = nest.place(w, into, 2, at, dtype)
                            w.store(w.step("tidy", dtype, dtype, value), place, dtype, mask)
        return w.text()


@lru_cache(maxsize=64)
def _call_for(
    shape: tuple[int, ...], terms: int, dtype: str, *strides: tuple[int, ...]
) -> tuple[Product, bytes, np.ndarray]:
    a, b, out = strides
    steps = (*a, 0), (*b[:-2], 0, *b[-2:]), (*out[:-1], 0, out[-1])
    table, frame = plain_table((*shape[:-1], terms, shape[-1]), *steps)
    return Product(Loops("zuu", len(shape) + 1), dtype), table, frame
