"""Many files as one array, such as a file for each month."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Sequence

import numpy as np

from skerry.io.formats.base import File, Key


class Joined(File):
    """`files` end to end along `axis`. Each of its parts lies within one of theirs."""

    def __init__(self, files: Sequence[File], axis: int) -> None:
        self.files, self.axis, first = files, axis, files[0]
        self.starts = list(itertools.accumulate((f.shape[axis] for f in files), initial=0))
        self.name = f"{first.name}, or one of the {len(files) - 1} files joined to it,"
        self.shape, self.dtype = _with(first.shape, axis, self.starts[-1]), first.dtype
        self.grain = first.grain
        self._thickness = math.gcd(*self.starts, *(f.part_shape[axis] for f in files))

    @staticmethod
    def can_join(files: Sequence[File], axis: int) -> bool:
        """Whether their chunks make one regular grid."""
        kinds = {(f.dtype, f.grain, _with(f.part_shape, axis, 0)) for f in files}
        whole = all(f.shape[axis] % f.grain[axis] == 0 for f in files[:-1])
        return len(kinds) == 1 and whole and all(math.prod(f.shape) for f in files)

    @property
    def part_shape(self) -> tuple[int, ...]:
        return _with(self.files[0].part_shape, self.axis, self._thickness)

    def stamps_from(self, stamps: Sequence[np.ndarray]) -> np.ndarray:
        """The stamps of its parts, from those of each file's."""
        axis, found = self.axis, []
        for file, own in zip(self.files, stamps, strict=True):
            starts = np.arange(0, file.shape[axis], self._thickness)
            found.append(own.take(starts // file.part_shape[axis], axis))
        return np.concatenate(found, axis)

    def stamp(self, part: tuple[int, ...]) -> int:
        position = part[self.axis] * self._thickness
        index = bisect_right(self.starts, position) - 1
        file = self.files[index]
        own = (position - self.starts[index]) // file.part_shape[self.axis]
        return file.stamp(_with(part, self.axis, own))

    def read(self, key: Key) -> np.ndarray:
        side, blocks = key[self.axis], []
        position = side.start
        while position < side.stop:
            index = bisect_right(self.starts, position) - 1
            file, start = self.files[index], self.starts[index]
            own = range(position - start, min(side.stop - start, file.shape[self.axis]), side.step)
            cut = slice(own.start, own.stop, own.step)
            try:
                blocks.append(
                    file.decoded(file.read((*key[: self.axis], cut, *key[self.axis + 1 :])))
                )
            finally:
                file.close()  # there may be more files than a process can have open
            position += len(own) * side.step
        return blocks[0] if len(blocks) == 1 else np.concatenate(blocks, self.axis)


def _with(shape: tuple[int, ...], axis: int, size: int) -> tuple[int, ...]:
    return (*shape[:axis], size, *shape[axis + 1 :])
