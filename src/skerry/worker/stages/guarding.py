"""Noticing damage to a result on disk, and to any operand beneath it, while a stage writes it."""

import numpy as np

from skerry.layout.tiles import inside, tiles
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Spans


class Guard:
    """For a result of which each element is written once, in the `cells` or just after them.

    A run is checked before its first cell, and gets its checksum after its last. Damage may
    come between those, so the bits that the cells replace and write are added up as well.
    """

    def __init__(self, out: np.ndarray, cells: Spans, is_over: bool) -> None:
        self.out, self._cells, self._is_over = out, cells, is_over
        self._checked, self._left = set[int](), out.size
        self._unread = self._written = 0
        for box in tiles(out.shape) if is_over else ():
            self._unread += spill.sum_of_bits(part := inside(out, box))
            spill.check_before_writing(part, set())

    def cell(self, index: tuple[np.intp, ...]) -> np.ndarray:
        """What the tile at this place in the grid writes."""

        def own(column: np.ndarray) -> int:
            return int(column[tuple(k % n for k, n in zip(index, column.shape, strict=True))])

        ends = ((own(x.first), own(x.length)) for x in self._cells)
        return inside(self.out, tuple(slice(first, first + length) for first, length in ends))

    def before(self, cell: np.ndarray) -> None:
        if self._is_over:
            spill.check_before_writing(cell, self._checked)
            self._unread -= spill.sum_of_bits(cell)

    def after(self, cell: np.ndarray) -> None:
        spill.finish(cell)
        self._left -= cell.size
        self._written += spill.sum_of_bits(cell)

    def end(self) -> None:
        if not self._left:
            found = spill.sum_of_bits(self.out)
            if self._unread or found != self._written:
                raise spill.damaged("its elements are not those that were written")
