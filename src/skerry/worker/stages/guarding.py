"""Noticing damage to a result on disk, and to any operand beneath it, while a stage writes it.

This is for stages that cannot take `batches`: mostly those whose tiles have a little of each of
thousands of runs, as a sort along the first dimension does.
"""

import numpy as np

from skerry.layout.tiles import inside, tiles
from skerry.units import MiB
from skerry.worker.copying import assign
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.calls import Operand

_AT_ONCE = 1 * MiB  # which stays in the cache from its sum to its checksums


class Guard:
    """For a result of which each element is written once, in the `cells` or just after them.

    A tile leaves its cell in a `buffer`, where its bits are added up before the disk can touch
    them. The result must have that sum once all of its runs have their checksums. So must the
    bits that the cells replace have the sum that they had at the start.
    """

    def __init__(self, out: np.ndarray, cells: Spans, is_over: bool, buffer: Operand) -> None:
        self.out, self._cells, self._is_over, self.buffer = out, cells, is_over, buffer
        self._checked, self._left = set[int](), out.size
        self._unread = self._written = 0
        for box in tiles(out.shape, _AT_ONCE // out.itemsize) if is_over else ():
            self._unread += spill.sum_of_bits(part := inside(out, box))
            spill.check_before_writing(part, set())

    def cell(self, index: tuple[np.intp, ...]) -> np.ndarray:
        """What the tile at this place in the grid writes."""

        def own(column: np.ndarray) -> int:
            return int(column[tuple(k % n for k, n in zip(index, column.shape, strict=True))])

        ends = ((own(x.first), own(x.length)) for x in self._cells)
        return inside(self.out, tuple(slice(first, first + length) for first, length in ends))

    def write(self, cell: np.ndarray, computed: np.ndarray) -> None:
        if not cell.size:
            return
        may_be_same = self.before(cell) == self.count(computed)
        old, new = cell.view(np.uint8), computed.view(np.uint8)  # with a long double's padding
        # An assignment leaves most cells as they are, and the disk need not write those again.
        if not (may_be_same and all(np.array_equal(old[x], new[x]) for x in spill.parts(old))):
            assign(old, new)
        self.after(cell)

    def before(self, cell: np.ndarray) -> int | None:
        """Returns the sum of the bits that are about to be replaced, if any are."""
        if not self._is_over:
            return None
        spill.check_before_writing(cell, self._checked)
        self._unread -= (bits := spill.sum_of_bits(cell))
        return bits

    def count(self, computed: np.ndarray) -> int:
        self._written += (bits := spill.sum_of_bits(computed))
        return bits

    def after(self, cell: np.ndarray) -> None:
        spill.finish(cell)
        self._left -= cell.size

    def end(self) -> None:
        if not self._left:
            spill.seal_now(self.out)
            found = spill.sum_of_bits(self.out)
            if self._unread or found != self._written:
                raise spill.damaged("its elements are not those that were written")
