"""One saved array: its chunks, and the disks that they were written to."""

import contextlib
import hashlib
import itertools
import math
import operator
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

Index = tuple[int, ...]  # of a chunk, in the grid
_Size = Annotated[int, Meta(ge=0, le=2**62)]
_Shape = Annotated[tuple[_Size, ...], Meta(max_length=64)]
_Sides = Annotated[tuple[Annotated[int, Meta(ge=1, le=2**62)], ...], Meta(max_length=64)]
_Factor = tuple[tuple[_Size, ...], tuple[_Size, ...]]  # its mesh axes, and its cuts
_Cuts = tuple[_Sides, tuple[tuple[_Factor, ...], ...]]

CHECKSUM = 4  # bytes after each chunk
_CUTS = "\tcuts "  # begins no disk's name
_MARKS = 2**19  # digits for one array, beyond which each chunk's mark is shortened


class Saved(NamedTuple):
    """A *block* is the box of whole chunks that one worker wrote."""

    folder: str  # its version's folder, then its own
    shape: _Shape
    dtype: str
    itemsize: _Size
    chunk: _Sides
    block: _Sides  # in chunks
    homes: tuple[tuple[str, ...], ...]  # where each block was meant to go, in C order
    # The start of each chunk's checksum, in C order. A sound chunk in the wrong place fails it.
    marks: str = ""
    # The mesh's shape and each dimension's factors, if the array was not cut evenly.
    cuts: _Cuts | None = None

    def with_recorded_cuts(self) -> "Saved":
        """Format 1 has the cuts after the first block's homes. Senseless ones are left out."""
        if not (self.homes and self.homes[0] and self.homes[0][-1].startswith(_CUTS)):
            return self
        (*first, text), cuts = self.homes[0], None
        with contextlib.suppress(msgspec.MsgspecError, ValueError):
            cuts = msgspec.json.decode(text.removeprefix(_CUTS), type=_Cuts)
        return self._replace(homes=(tuple(first), *self.homes[1:]), cuts=cuts)

    def marked(self, checksums: Mapping[Index, str]) -> "Saved":
        digits = _digits_for(len(checksums))
        return self._replace(marks="".join(checksums[index][:digits] for index in self.indices()))

    def with_blank_marks(self) -> "Saved":
        """As long as it will be, once it has been `marked`."""
        count = math.prod(self.grid)
        return self._replace(marks="0" * count * _digits_for(count))

    def mark(self, index: Index) -> str:
        number, digits = 0, len(self.marks) // math.prod(self.grid)
        for k, count in zip(index, self.grid):
            number = number * count + k
        return self.marks[number * digits : (number + 1) * digits]

    @property
    def grid(self) -> tuple[int, ...]:
        return tuple(-(-size // side) for size, side in zip(self.shape, self.chunk))

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.itemsize

    @property
    def file_size(self) -> int:
        return math.prod(self.chunk) * self.itemsize + CHECKSUM

    def indices(self, box: Sequence[slice] | None = None) -> Iterator[Index]:
        """The chunks that a box of the array touches."""
        sides = [slice(0, size) for size in self.shape] if box is None else box
        if any(side.start >= side.stop for side in sides):
            return iter(())  # `product` would first list each of the other sides
        return itertools.product(
            *(range(s.start // n, -(-s.stop // n)) for s, n in zip(sides, self.chunk))
        )

    def box(self, index: Index) -> tuple[slice, ...]:
        """A chunk's place. At the array's edge it reaches beyond, as Zarr's chunks do."""
        return tuple(slice(k * side, (k + 1) * side) for k, side in zip(index, self.chunk))

    def key(self, index: Index) -> str:
        return f"{self.folder}/{file_name(index)}"

    def index_of(self, name: str) -> Index | None:
        """Which chunk a file is, if it is one."""
        index = tuple(int(k) for k in name.split(".")[1:] if k.isdecimal())
        fits = len(index) == len(self.shape) and all(map(operator.lt, index, self.grid))
        return index if fits and name == file_name(index) else None

    def block_of(self, index: Index) -> int:
        number = 0
        for k, count, side in zip(index, self.grid, self.block):
            number = number * -(-count // side) + k // side
        return number

    def count(self, box: Sequence[slice]) -> int:
        """How many chunks a box touches, if it is not empty."""
        return math.prod(-(-s.stop // n) - s.start // n for s, n in zip(box, self.chunk))

    def preference(self, index: Index, disks: Collection[str]) -> Iterator[str]:
        """Where a chunk's copies belong, best first. Writers, repair and readers agree on it
        without a word, so a chunk that went around a slow or full home needs no record of that."""
        homes, key = self.homes[self.block_of(index)], self.key(index)
        yield from (home for home in homes if home in disks)
        others = (disk for disk in disks if disk not in homes)
        yield from sorted(others, key=lambda disk: hashlib.sha1(f"{key} {disk}".encode()).digest())


def _digits_for(chunks: int) -> int:
    return min(2 * CHECKSUM, max(2, _MARKS // max(1, chunks)))


def checksum_of(encoded: Any) -> str:
    return bytes(encoded[-CHECKSUM:]).hex()


def file_name(index: Index) -> str:
    return ".".join(["c", *map(str, index)])
