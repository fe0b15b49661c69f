"""Matrix products with few terms, in an order that no choice of blocks can change.

Each element is its products, added one by one from zero by fused multiply-add. BLAS makes no such
promise: its last bits depend on where in a block an element falls, so a stage could not cut its
result freely.
"""

import itertools
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.layout.tiles import tiles
from skerry.worker.loops import cache, fma
from skerry.worker.loops.codegen import Writer, has_fma, register_bytes
from skerry.worker.loops.formulas import Vector
from skerry.worker.loops.fused import evaluate, splats
from skerry.worker.loops.ir import Line, alone
from skerry.worker.loops.nest import Loops, Stream, plain_table
from skerry.worker.loops.trees import tidy

# The block of the result that stays in registers. Processors with wider ones have twice as many.
_ROWS, _VECTORS = (5, 4, 6, 3, 2, 1), {32: 2, 64: 4}
_CLONE_CALLS, _CLONE_ELEMENT = 4e-5, 1e-8  # seconds that NumPy takes for each term
_PIECE = 2**13  # elements that it takes at once, so that its many temporaries stay small


def multiply(a: np.ndarray, b: np.ndarray, out: np.ndarray) -> None:
    """`out[...] = a @ b`, for stacks of one shape and one real dtype."""
    b = b if b.strides[-1] == b.itemsize else np.ascontiguousarray(b)
    into = out if out.strides[-1] == out.itemsize else np.empty(out.shape, out.dtype)
    terms = a.shape[-1]
    call = _call_for(out.shape, terms, out.dtype.char, a.strides, b.strides, into.strides)
    # NumPy is very slow at this, so the loop is awaited for as long as NumPy would take.
    cache.wait(call[0], terms * (_CLONE_CALLS + _CLONE_ELEMENT * out.size))
    if not (terms and cache.run(*call, a, b, into)):
        for *batch, rows, columns in tiles(out.shape, _PIECE):
            left, right = a[(*batch, rows)], b[(*batch, slice(None), columns)]
            into[(*batch, rows, columns)] = _through_numpy(left, right)
    if into is not out:
        out[...] = into


def _through_numpy(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Return the bits of the compiled pass."""
    is_moderate = fma.is_moderate(a) and fma.is_moderate(b)
    step = fma.multiply_add_moderate if is_moderate else fma.multiply_add
    total = np.zeros((*a.shape[:-1], b.shape[-1]), a.dtype)
    with np.errstate(all="ignore"):
        for k in range(a.shape[-1]):
            total = step(a[..., k, None], b[..., k, None, :], total)
    tidy(total)
    return total


def rows_at_once(rows: int) -> int:
    """The height of block that wastes least. Fewer than four rows would wait for their loads."""
    return min(_ROWS, key=lambda height: -(-rows // height) * max(height, 3.5))


def only_total(dtype: str) -> tuple[Line, ...]:
    """Return the formula that stores a product as it is."""
    return (*alone(dtype), Line("tidy", dtype, (0,)))


class Product(NamedTuple):
    """Its last loops are the rows, the terms and the columns. Its first operand is the same in
    every column, and its second in every row. The columns of that and of the result are dense.

    It stores the last of its `lines`. Their leaf 0 is the total, and their others are the operands
    between the factors and the result. Any after the result are shaped like the second, and are
    only prefetched: a little with each term, so that the memory works while the arithmetic does.
    """

    nest: Loops
    lines: tuple[Line, ...]
    height: int  # of a block

    @property
    def dtype(self) -> str:
        return self.lines[-1].dtype

    @property
    def _result(self) -> int:
        return 1 + sum(line.name == "leaf" for line in self.lines)

    def assembly(self) -> str:
        nest, size = self.nest, np.dtype(self.dtype).itemsize
        w = Writer(register_bytes() // size)
        with nest.regions(w) as region, nest.outer_loops(w, region, 3) as streams:
            (a, b, *_), (rows, terms, columns) = streams, region.lengths[-3:]
            fetched = [streams[k] for k in nest.fetched if k == 1 or k > self._result]
            last = w.integer("sub", rows, 1)
            blocks = w.integer("add", w.integer("udiv", last, self.height), 1)
            for across in w.row(columns, _VECTORS[register_bytes()] if has_fma() else 1):
                first, masks = w.integer("mul", across[0][0], size), [mask for _, mask in across]
                # Each block fetches its share of the width that all of them go through.
                share = w.integer("udiv", len(across) * register_bytes(), blocks)
                with w.loop(0, blocks) as block:
                    # Past the last row, that row is done again, which is simpler than skipping it.
                    top = w.integer("mul", block, self.height)
                    down = [w.integer("add", top, k) for k in range(self.height)]
                    down = [w.integer("smin", row, last) for row in down]
                    lefts = [w.offset(a.start, row, a.strides[-3]) for row in down]
                    own = w.integer("add", first, w.integer("mul", block, share))
                    ahead = [_moved(w, x, w.integer("add", own, x.entry.ahead)) for x in fetched]
                    walked = [_moved(w, b, first), *ahead]
                    totals = self._block(w, lefts, a.strides[-2], walked, terms, masks)
                    self._store(w, streams, dict(zip(down, totals)), across)
        return w.text()

    def _store(
        self,
        w: Writer,
        streams: list[Stream],
        totals: dict[str, list[str]],
        across: list[tuple[str, str | None]],
    ) -> None:
        """Finish and store a block, given the `totals` of each of its rows."""
        nest, lines, dtype = self.nest, self.lines, self.dtype
        for row, values in totals.items():
            there = [_moved(w, x, w.integer("mul", row, x.strides[-3])) for x in streams]
            known = splats(w, nest, lines, there, "c") | splats(w, nest, lines, there, "z")
            for total, (index, mask) in zip(values, across):
                value = evaluate(w, nest, lines, there, index, mask, known | {0: total})[-1]
                w.store(value, nest.place(w, there, self._result, index, dtype)[0], dtype, mask)

    def _block(
        self,
        w: Writer,
        lefts: list[str],
        step: str,
        streams: list[Stream],
        terms: str,
        masks: list[str | None],
    ) -> list[list[str]]:
        """The totals of each row. The first stream is multiplied, and the rest are fetched."""
        dtype = self.dtype
        totals = [[[w.vector(dtype), "zeroinitializer"] for _ in masks] for _ in lefts]
        offset, cursors = ["i64", "0"], [["ptr", x.start] for x in streams]
        with w.loop(0, terms, carried=[*itertools.chain(*totals), offset, *cursors]):
            right, *ahead = (start for _, start in cursors)
            for place in ahead:
                w.prefetch(place)
            ys = [
                w.load(w.offset(right, k, register_bytes()), dtype, mask)
                for k, mask in enumerate(masks)
            ]
            for left, row in zip(lefts, totals):
                x = w.splat_at(w.offset(left, offset[1]), dtype)
                for total, y in zip(row, ys):
                    total[1] = _multiply_add(w, dtype, x, y, total[1])
            offset[1] = w.integer("add", offset[1], step)
            for cursor, stream in zip(cursors, streams):
                cursor[1] = w.offset(cursor[1], stream.strides[-2])
        return [[value for _, value in row] for row in totals]


def _multiply_add(w: Writer, dtype: str, *operands: str) -> str:
    if not has_fma():
        return fma.multiply_add(*(Vector(w, x, dtype) for x in operands)).name
    kind = w.vector(dtype)
    return w.call(f"llvm.fma.{w.suffix(dtype)}", kind, *((kind, x) for x in operands))


def _moved(w: Writer, stream: Stream, nbytes: str) -> Stream:
    return stream._replace(start=w.offset(stream.start, nbytes))


@lru_cache(maxsize=64)
def _call_for(
    shape: tuple[int, ...], terms: int, dtype: str, *strides: tuple[int, ...]
) -> tuple[Product, bytes, np.ndarray]:
    a, b, out = strides
    steps = (*a, 0), (*b[:-2], 0, *b[-2:]), (*out[:-1], 0, out[-1])
    table, frame = plain_table((*shape[:-1], terms, shape[-1]), *steps)
    request = Product(Loops("zuu", len(shape) + 1), only_total(dtype), rows_at_once(shape[-2]))
    return request, table, frame
