"""The loop for a fused expression: nested, with the innermost on whole vectors.

An array is cut into *regions*, in each of which every operand is one strided block. So a halo or
the seam of a roll is read where it lies. The loop is given three things:

- The table, the same for every tile. It has the number of regions, and the column of the frame at
  which the tile's box starts. Then each region has its box, and an entry for each leaf and result.
- The tile's frame, a row of numbers. A box is the start and the stop of each dimension.
- The addresses of the blocks of memory in use.

An entry is a block's number, a column of the frame and an offset, whose sum is the address that
index (0, 0, ...) would have; and then the bytes from one index to the next in each dimension.
"""

import contextlib
from typing import NamedTuple

import numpy as np

from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.ir import Line


class FusedLoop(NamedTuple):
    lines: tuple[Line, ...]
    results: tuple[int, ...]  # the lines that are stored
    # How each leaf, and then each result, goes along a row: by "u"nit steps, by "z"ero, by any
    # ("g"ather), or it is "c"onstant.
    walks: str
    ndim: int

    def assembly(self) -> str:
        ndim = self.ndim
        widest = max(np.dtype(line.dtype).itemsize for line in self.lines)
        w = Writer(min(32, register_bytes() // widest))
        count, column = w.words("%table", 2)
        tile = w.words(w.offset("%a", column, 8), 2 * ndim)
        width = 2 * ndim + len(self.walks) * (ndim + 3)
        with contextlib.ExitStack() as nest:
            region = nest.enter_context(w.loop(0, count))
            words = w.words(w.offset(w.offset("%table", 16), region, 8 * width), width)
            bounds = [
                w.integer("smin" if k % 2 else "smax", a, words[k]) for k, a in enumerate(tile)
            ]
            entries = [words[k : k + ndim + 3] for k in range(2 * ndim, width, ndim + 3)]
            starts = []
            for block, shift, offset, *_ in entries:
                base = w.integer("add", w.word("%b", block), w.word("%a", shift))
                starts.append(w.let(f"inttoptr i64 {w.integer('add', base, offset)} to ptr"))
            constants = {
                line.operands[0]: w.splat_at(starts[line.operands[0]], line.dtype)
                for line in self.lines
                if line.name == "leaf" and self.walks[line.operands[0]] == "c"
            }
            # A tile that misses the region along its rows must not pay for the outer loops.
            start, stop = bounds[-2:]
            missed = w.let(f"icmp sge i64 {start}, {stop}")
            for d in range(ndim - 1):
                last = w.let(f"select i1 {missed}, i64 {bounds[2 * d]}, i64 {bounds[2 * d + 1]}")
                index = nest.enter_context(w.loop(bounds[2 * d], last))
                starts = [w.offset(s, index, entry[3 + d]) for s, entry in zip(starts, entries)]
            # Whole vectors first, then one masked vector for what is left of the row.
            left = w.integer("and", w.integer("sub", stop, start), w.lanes - 1)
            middle = w.integer("smax", start, w.integer("sub", stop, left))
            strides = [entry[-1] for entry in entries]
            with w.loop(start, middle, w.lanes) as index:
                self._body(w, index, None, starts, strides, constants)
            with w.loop(middle, stop, w.lanes) as index:
                self._body(w, index, w.first_lanes(left), starts, strides, constants)
        return w.text()

    def _body(
        self,
        w: Writer,
        index: str,
        mask: str | None,
        starts: list[str],
        strides: list[str],
        constants: dict[int, str],
    ) -> None:
        """All loads come before all stores, so a result may be written over a leaf."""

        def where(k: int, dtype: str) -> tuple[str, str, str | None, str | None]:
            stride = strides[k] if self.walks[k] == "g" else None
            return (
                w.offset(starts[k], index, stride or np.dtype(dtype).itemsize),
                dtype,
                mask,
                stride,
            )

        values: list[str] = []
        for name, dtype, operands in self.lines:
            if name != "leaf":
                given = self.lines[operands[-1]].dtype
                values.append(w.step(name, given, dtype, *(values[k] for k in operands)))
            elif self.walks[k := operands[0]] in "cz":
                values.append(constants.get(k) or w.splat_at(starts[k], dtype))
            else:
                values.append(w.load(*where(k, dtype)))
        for k, line in enumerate(self.results, len(self.walks) - len(self.results)):
            w.store(values[line], *where(k, self.lines[line].dtype))
