"""A checksum for each cell of a function's result, filed under a hash of that cell's operands.

The cells lie on a grid that depends only on the result's shape and layout, and only whole cells are
ever computed; see `plan.kernel.checksum_grid`. So any two computations of an element meet under the
same key, on whichever worker they run and however a read cuts its tiles.
"""

import math
import zlib
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import google_crc32c
import numpy as np

Labels = Sequence[Hashable]  # one for each dimension. None is for one that is never cut
Labelled = tuple[np.ndarray, Labels]
Grid = Mapping[Hashable, int]  # a cell's length along each label. Along any other it is whole

_MIXER = np.uint64(0x9E3779B97F4A7C15)


def of_cells(
    operands: Sequence[Labelled], result: Labelled, number: int, grid: Grid
) -> tuple[np.ndarray, np.ndarray]:
    """The keys and the checksums for one block of the function's result of this `number`."""
    checksums = _hashed(google_crc32c.value, _cells(*result, grid))
    # An operand that is never cut is the same for every cell, and may be a large table.
    operands = [x for x in operands if any(label is not None for label in x[1])]
    shapes = [list(map(grid.get, labels, x.shape)) for x, labels in operands]
    keys = np.full(checksums.shape, zlib.crc32(repr((number, shapes)).encode()), np.uint64)
    for operand in operands:
        cells = _cells(*operand, grid)
        # Two CRCs make 64 bits. With 32, some of a million keys would be equal by chance.
        both = _hashed(google_crc32c.value, cells) << np.uint64(32) | _hashed(zlib.crc32, cells)
        keys = keys * _MIXER + both
    return keys.ravel(), checksums.astype(np.uint32).ravel()


def _cells(block: np.ndarray, labels: Labels, grid: Grid) -> np.ndarray:
    """The bytes of each cell, after a dimension of length 1 and one for each label of the grid."""
    cut = [label for label in grid if label in labels]
    block = np.moveaxis(block, [labels.index(label) for label in cut], range(len(cut)))
    counts = {label: -(-n // grid[label]) for label, n in zip(cut, block.shape)}
    missing = [(0, -n % grid[label]) for label, n in zip(cut, block.shape)]
    if any(n for _, n in missing):  # Repeated operands give repeated results, as zeros would not.
        block = np.pad(block, missing + [(0, 0)] * (block.ndim - len(cut)), "edge")
    split = [n for label in cut for n in (counts[label], grid[label])]
    block = block.reshape(*split, math.prod(block.shape[len(cut) :]))
    block = np.ascontiguousarray(np.moveaxis(block, range(0, len(split), 2), range(len(cut))))
    shape = [counts.get(label, 1) for label in grid]
    return block.reshape(-1).view(np.uint8).reshape(1, *shape, block.nbytes // math.prod(shape))


def _hashed(crc: Callable[[Any], int], cells: np.ndarray) -> np.ndarray:
    rows = cells.reshape(math.prod(cells.shape[:-1]), cells.shape[-1])
    return np.fromiter(map(crc, rows), np.uint64, len(rows)).reshape(cells.shape[:-1])


def distinct(parts: Sequence[tuple[np.ndarray, np.ndarray]]) -> tuple[np.ndarray, np.ndarray]:
    """Keys and checksums, in the order of the keys. A key is repeated only if its checksums
    differ."""
    keys, checksums = map(np.concatenate, zip(*parts, strict=True))
    order = np.argsort(keys, kind="stable")
    keys, checksums = keys[order], checksums[order]
    is_new = np.ones(len(keys), bool)
    is_new[1:] = (keys[1:] != keys[:-1]) | (checksums[1:] != checksums[:-1])
    return keys[is_new], checksums[is_new]


class Table:
    """On the driver, all the checksums of one application of a function."""

    def __init__(self) -> None:
        self._known = np.empty(0, np.uint64), np.empty(0, np.uint32)

    def admit(self, parts: Sequence[tuple[np.ndarray, np.ndarray]]) -> bool:
        """Add these, unless any contradicts another. Says whether they were added."""
        keys, checksums = distinct([self._known, distinct(parts)])
        if (keys[1:] == keys[:-1]).any():
            return False
        self._known = keys, checksums
        return True
