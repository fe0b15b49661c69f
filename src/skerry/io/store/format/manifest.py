"""One saved array: its chunks, and the disks that they were written to."""

import contextlib
import hashlib
import itertools
import math
import operator
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from skerry.io.store.format.shards import CHECKSUM, File

Index = tuple[int, ...]  # of a file, in the grid
_Size = Annotated[int, Meta(ge=0, le=2**62)]
_Shape = Annotated[tuple[_Size, ...], Meta(max_length=64)]
_Sides = Annotated[tuple[Annotated[int, Meta(ge=1, le=2**62)], ...], Meta(max_length=64)]
_Factor = tuple[tuple[_Size, ...], tuple[_Size, ...]]  # its mesh axes, and its cuts
_Cuts = tuple[_Sides, tuple[tuple[_Factor, ...], ...]]

BLOSC = "lz4", 5, 1  # as saves use it: the compressor, its level, and the shuffle of bytes
_CUTS = "\tcuts "  # begins no disk's name
_MARKS = 2**19  # digits for one array, beyond which each file's mark is shortened


class Saved(NamedTuple):
    """A file is the unit of placing and repair, and is what Zarr's grid calls a chunk. The inner
    chunks in it are the unit of reading and checking. A *block* is a box of files with one set of
    homes."""

    folder: str  # its version's folder, then its own
    shape: _Shape
    dtype: str
    itemsize: _Size
    chunk: _Sides  # of a file
    block: _Sides  # in files
    homes: tuple[tuple[str, ...], ...]  # where the save put each block, in C order
    # The start of each file's checksum, in C order. A sound file in the wrong place fails it.
    marks: str = ""
    # The mesh's shape and each dimension's factors, if the array was not cut evenly.
    cuts: _Cuts | None = None
    # Earlier releases wrote none of these. Each of their files is one bare chunk.
    inner: _Sides | None = None
    codec: tuple[str, int, int] | None = None
    sizes: tuple[_Size, ...] = ()  # of the files, in C order
    times: str | None = None  # as "datetime64[s]", if the elements are the ticks of that dtype

    def with_recorded_cuts(self) -> "Saved":
        """Format 1 has the cuts after the first block's homes. Senseless ones are left out."""
        if not (self.homes and self.homes[0] and self.homes[0][-1].startswith(_CUTS)):
            return self
        (*first, text), cuts = self.homes[0], None
        with contextlib.suppress(msgspec.MsgspecError, ValueError):
            cuts = msgspec.json.decode(text.removeprefix(_CUTS), type=_Cuts)
        return self._replace(homes=(tuple(first), *self.homes[1:]), cuts=cuts)

    def marked(self, files: Mapping[Index, tuple[int, str, tuple[str, ...]]]) -> "Saved":
        """Return the array as it was written. `files` has each one's size, checksum and homes."""
        digits, listed = _digits_for(len(files)), [files[index] for index in self.indices()]
        marks = "".join(checksum[:digits] for _, checksum, _ in listed)
        # Only a file that is a block by itself can have been given other homes.
        homes = tuple(x[2] for x in listed) if len(listed) == len(self.homes) else self.homes
        return self._replace(marks=marks, sizes=tuple(x[0] for x in listed), homes=homes)

    def held_by(self, holders: Mapping[Index, Sequence[str]]) -> "Saved":
        """Return the array with each file's homes among its holders. Repair trusts a home that is
        restarting to have the file, so one that a save went around must not stay on record."""
        if len(holders) != len(self.homes):
            return self
        homes = (
            tuple(sorted(holders[index], key=lambda x: (*planned, x).index(x))[: len(planned)])
            for index, planned in zip(self.indices(), self.homes, strict=True)
        )
        return self._replace(homes=tuple(homes))

    def with_blank_marks(self) -> "Saved":
        """At least as long as it will be, once it has been `marked`."""
        count, size = math.prod(self.grid), 2 * self.file_bytes + 100
        return self._replace(marks="0" * count * _digits_for(count), sizes=(size,) * count)

    def mark(self, index: Index) -> str:
        number, digits = _number(index, self.grid), len(self.marks) // math.prod(self.grid)
        return self.marks[number * digits : (number + 1) * digits]

    def file(self, index: Index) -> File:
        if self.inner is None:
            return File(self.key(index), self.file_bytes + CHECKSUM, self.mark(index))
        size = self.sizes[_number(index, self.grid)]
        return File(self.key(index), size, self.mark(index), self.chunks_in_file)

    @property
    def grid(self) -> tuple[int, ...]:
        return tuple(-(-size // side) for size, side in zip(self.shape, self.chunk))

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.itemsize

    @property
    def file_bytes(self) -> int:
        """Of one file's elements."""
        return math.prod(self.chunk) * self.itemsize

    @property
    def grain(self) -> tuple[int, ...]:
        """The shape of the least that can be read."""
        return self.chunk if self.inner is None else self.inner

    @property
    def grain_bytes(self) -> int:
        return math.prod(self.grain) * self.itemsize

    @property
    def chunks_in_file(self) -> int:
        return math.prod(self.chunk) // math.prod(self.grain)

    def chunks_of(
        self, index: Index, box: Sequence[slice] | None = None
    ) -> Iterator[tuple[int, tuple[slice, ...]]]:
        """The number and place of each inner chunk of a file, or of those that a box touches."""
        numbers, places, step = [], [], self.chunks_in_file
        for own, wanted, side in zip(whole := self.box(index), box or whole, self.grain):
            step //= (own.stop - own.start) // side
            first = max(own.start, wanted.start // side * side)
            starts = range(first, min(own.stop, wanted.stop), side)
            numbers.append([(start - own.start) // side * step for start in starts])
            places.append([slice(start, start + side) for start in starts])
        return zip(map(sum, itertools.product(*numbers)), itertools.product(*places))

    def indices(self, box: Sequence[slice] | None = None) -> Iterator[Index]:
        """The files that a box of the array touches."""
        sides = [slice(0, size) for size in self.shape] if box is None else box
        if any(side.start >= side.stop for side in sides):
            return iter(())  # `product` would first list each of the other sides
        return itertools.product(
            *(range(s.start // n, -(-s.stop // n)) for s, n in zip(sides, self.chunk))
        )

    def box(self, index: Index) -> tuple[slice, ...]:
        """A file's place. At the array's edge it reaches beyond, as Zarr's chunks do."""
        return tuple(slice(k * side, (k + 1) * side) for k, side in zip(index, self.chunk))

    def key(self, index: Index) -> str:
        return f"{self.folder}/{file_name(index)}"

    def index_of(self, name: str) -> Index | None:
        """Which of its files has this name, if any has."""
        index = tuple(int(k) for k in name.split(".")[1:] if k.isdecimal())
        fits = len(index) == len(self.shape) and all(map(operator.lt, index, self.grid))
        return index if fits and name == file_name(index) else None

    def block_of(self, index: Index) -> int:
        number = 0
        for k, count, side in zip(index, self.grid, self.block):
            number = number * -(-count // side) + k // side
        return number

    def count(self, box: Sequence[slice]) -> int:
        """How many files a box touches, if it is not empty."""
        return math.prod(-(-s.stop // n) - s.start // n for s, n in zip(box, self.chunk))

    def preference(
        self,
        index: Index,
        disks: Collection[str],
        groups: Sequence[Collection[str]] = (),
        homes: Sequence[str] = (),
    ) -> Iterator[str]:
        """Where a file's copies belong, best first. Writers, repair and readers agree on it
        without a word, so a copy that repair makes needs no record."""
        homes, key = homes or self.homes[self.block_of(index)], self.key(index)
        yield from (home for home in homes if home in disks)
        near = {disk for group in groups if any(x in group for x in homes) for disk in group}
        yield from sorted(
            (disk for disk in disks if disk not in homes),
            key=lambda disk: (disk not in near, hashlib.sha1(f"{key} {disk}".encode()).digest()),
        )


def _digits_for(chunks: int) -> int:
    return min(2 * CHECKSUM, max(2, _MARKS // max(1, chunks)))


def _number(index: Index, grid: Sequence[int]) -> int:
    number = 0
    for k, count in zip(index, grid):
        number = number * count + k
    return number


def file_name(index: Index) -> str:
    return ".".join(["c", *map(str, index)])
