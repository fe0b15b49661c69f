"""Joining a stencil's regions along its rows, so that a halo is blended in as a row's ends load.

Each column of a halo would otherwise be a region of its own, taken an element at a time. In a
joined region a leaf has one patch for the middle, and may have another beyond a `Seam` at each end.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from skerry.worker.loops.nest import Seam

_WIDEST = 24  # columns of a cell that is taken in. Ends are masked, so a wider one is quicker alone

Sides = tuple[tuple[int, int], ...]


class Cell(NamedTuple):
    """A region, as a compiled loop takes it."""

    sides: Sides  # along each loop
    holders: Sequence[int]  # which of each operand's patches holds it
    beyond: dict[Seam, tuple[int, int]]  # the patch across each seam, and the seam's column


def joined(cells: list[Cell], walks: str) -> list[Cell]:
    """Return fewer cells that cover the same elements, with the largest first."""
    bands: dict[Sides, list[Cell]] = {}
    for cell in sorted(cells, key=lambda cell: cell.sides[-1]):
        bands.setdefault(cell.sides[:-1], []).append(cell)
    cells = [cell for band in bands.values() for cell in _joined_band(band, walks)]
    return sorted(cells, key=lambda cell: -math.prod(b - a for a, b in cell.sides))


def _joined_band(band: list[Cell], walks: str) -> list[Cell]:
    """Join narrow cells to each side of the widest, until a leaf would need a second seam there."""
    widths = [cell.sides[-1][1] - cell.sides[-1][0] for cell in band]
    if max(widths) == 1:  # `walks` says nothing of its strides
        return band
    widest, beyond, ends = widths.index(max(widths)), dict[Seam, tuple[int, int]](), []
    for step in (-1, 1):
        end = widest
        while 0 <= end + step < len(band) and widths[end + step] <= _WIDEST:
            column = band[end].sides[-1][step > 0]
            pairs = enumerate(zip(band[end].holders, band[end + step].holders))
            seams = {Seam(k, step < 0): (new, column) for k, (old, new) in pairs if old != new}
            if any(seam in beyond or walks[seam.leaf] != "u" for seam in seams):
                break
            beyond, end = beyond | seams, end + step
        ends.append(end)
    (first, last), (sides, holders, _) = ends, band[widest]
    row = band[first].sides[-1][0], band[last].sides[-1][1]
    return [Cell((*sides[:-1], row), holders, beyond), *band[:first], *band[last + 1 :]]
