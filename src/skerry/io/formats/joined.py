"""Many files as one array, such as a file for each month, each perhaps cut to a region."""

import functools
import itertools
import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.io.formats.base import File, Key, oriented, span
from skerry.layout import chunks
from skerry.units import MiB

_COARSER, _SMALL = 4, 16 * MiB  # how much larger than the files' chunks those of their join may be
_DEEPEST = 8  # joins within joins. A loop that appends would otherwise nest them without end


class Cut(File):
    """A window of a file. `kept` says which of the file's dimensions each of its own is, or has
    None for a new one. The file's other dimensions have one position in the window."""

    def __init__(self, file: File, window: Sequence[range], kept: Sequence[int | None]) -> None:
        self.file, self.window, self.kept = file, window, kept
        self.name, self.dtype, self.locations = file.name, file.dtype, file.locations
        self.shape = tuple(1 if d is None else len(window[d]) for d in kept)
        self.grain, self._part_shape = self._of_window(file.grain), self._of_window(file.part_shape)
        self.depth = file.depth

    def _of_window(self, sides: Sequence[int]) -> tuple[int, ...]:
        """A chunk that the window cuts short must still be decoded whole."""
        return tuple(
            1 if d is None else chunks.side_of(chunks.edges(self.window[d], sides[d]), sides[d])
            for d in self.kept
        )

    @property
    def part_shape(self) -> tuple[int, ...]:
        return self._part_shape

    def _inner(self, key: Key) -> list[range]:
        sides = dict(zip(self.kept, key, strict=True))
        return [positions[sides.get(d, slice(None))] for d, positions in enumerate(self.window)]

    def read_ahead(self, key: Key) -> None:
        self.file.read_ahead(tuple(map(span, self._inner(key))))

    def read(self, key: Key) -> np.ndarray:
        window = self._inner(key)
        block = self.file.decoded(self.file.read(tuple(map(span, window))))
        return self._arranged(oriented(block, window))

    def stamp(self, part: tuple[int, ...]) -> int:
        firsts = (chunks.start_of(k, side) for k, side in zip(part, self.part_shape, strict=True))
        index = dict(zip(self.kept, firsts, strict=True))
        positions = (side[index.get(d, 0)] for d, side in enumerate(self.window))
        return self.file.stamp(tuple(map(chunks.number_of, positions, self.file.part_shape)))

    def stamps_from(self, stamps: np.ndarray) -> np.ndarray:
        """The stamps of its parts, from those of the file's."""
        parts = map(chunks.touched, self.window, self.file.part_shape)
        return self._arranged(oriented(np.asarray(stamps[np.ix_(*parts)]), self.window))

    def _arranged(self, block: np.ndarray) -> np.ndarray:
        order = [d for d in self.kept if d is not None]
        shape = [1 if d is None else block.shape[d] for d in self.kept]
        return np.moveaxis(block, order, range(len(order))).reshape(shape)

    def close(self) -> None:
        self.file.close()


class Joined(File):
    """`files` end to end along `axis`, where their chunks start afresh with each file. Across it,
    a chunk of the join ends only where those of all the files do, so that none is decoded twice.
    Each of its parts lies within one of theirs."""

    def __init__(self, files: Sequence[File], axis: int) -> None:
        self.files, self.axis, first = files, axis, files[0]
        self.starts = list(itertools.accumulate((f.shape[axis] for f in files), initial=0))
        self.name = f"{first.name}, or one of the {len(files) - 1} files joined to it,"
        self.shape = (*first.shape[:axis], self.starts[-1], *first.shape[axis + 1 :])
        self.dtype = np.result_type(*{file.dtype for file in files})
        self.grain = self._merged([file.grain for file in files], np.intersect1d)
        self._part_shape = self._merged([file.part_shape for file in files], np.union1d)
        self.locations = tuple(location for file in files for location in file.locations)
        self.depth = 1 + max(file.depth for file in files)
        self._open: File | None = None  # only one, as there may be more than a process can open

    def _merged(self, shapes: list[tuple[int, ...]], across: Any) -> tuple[int, ...]:
        merged = []
        for d, sides in enumerate(zip(*shapes, strict=True)):
            if d == self.axis:
                pieces = zip(self.starts, self.files, sides)
                firsts = [at + chunks.edges(range(f.shape[d]), side)[:-1] for at, f, side in pieces]
                bounds = np.concatenate([*firsts, [self.shape[d]]])
            else:
                every = (chunks.edges(range(self.shape[d]), side) for side in set(sides))
                bounds = functools.reduce(across, every)
            merged.append(chunks.side_of(bounds, max(map(int, sides))))
        return tuple(merged)

    @property
    def is_worthwhile(self) -> bool:
        """Files of maps, joined to files of time series, would have to be read nearly whole."""
        largest = max(math.prod(file.grain) for file in self.files)
        most = max(_COARSER * largest, _SMALL // self.dtype.itemsize)
        return math.prod(self.grain) <= most and self.depth <= _DEEPEST

    @property
    def part_shape(self) -> tuple[int, ...]:
        return self._part_shape

    def stamps_from(self, stamps: Sequence[np.ndarray]) -> np.ndarray:
        """The stamps of its parts, from those of each file's."""
        firsts = [chunks.edges(range(n), side)[:-1] for n, side in zip(self.shape, self.part_shape)]
        taken = []
        for file, of_file in zip(self.files, stamps, strict=True):
            parts = list(map(chunks.number_of, firsts, file.part_shape))
            parts[self.axis] = np.arange(of_file.shape[self.axis])
            taken.append(of_file[np.ix_(*parts)])
        return np.concatenate(taken, self.axis)

    def stamp(self, part: tuple[int, ...]) -> int:
        corner = list(map(chunks.start_of, part, self.part_shape))
        index = bisect_right(self.starts, corner[self.axis]) - 1
        corner[self.axis] -= self.starts[index]
        file = self.files[index]
        return file.stamp(tuple(map(chunks.number_of, corner, file.part_shape)))

    def read(self, key: Key) -> np.ndarray:
        blocks = []
        for file, inner in self._pieces(key):
            if file is not self._open:
                self.close()
                self._open = file
            blocks.append(file.decoded(file.read(inner)))
        if len(blocks) == 1:
            return blocks[0].astype(self.dtype, copy=False)
        return np.concatenate(blocks, self.axis, dtype=self.dtype)

    def read_ahead(self, key: Key) -> None:
        for file, inner in self._pieces(key):
            file.read_ahead(inner)

    def _pieces(self, key: Key) -> Iterator[tuple[File, Key]]:
        side = key[self.axis]
        position = side.start
        while position < side.stop:
            index = bisect_right(self.starts, position) - 1
            file, start = self.files[index], self.starts[index]
            inner = range(
                position - start, min(side.stop - start, file.shape[self.axis]), side.step
            )
            yield file, (*key[: self.axis], span(inner), *key[self.axis + 1 :])
            position += len(inner) * side.step

    def close(self) -> None:
        if self._open:
            self._open.close()
            self._open = None
