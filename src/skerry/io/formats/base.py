"""What every readable array looks like."""

import contextlib
import itertools
import math
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.layout.chunks import Positions
from skerry.layout.tiles import Box, intersect

Part = tuple[int, ...]
Key = tuple[slice, ...]  # every step is positive
Decoder = Callable[[np.ndarray], np.ndarray]

ANYWHERE = "?"  # the location of data that another library reads, from files unknown to us
_MOST_PARTS = 2**26  # the driver keeps a file version for each
_LONGEST_ADVISED = 2**26  # bytes
_RUN = 2**13  # elements that are worth one read of a file that has no chunks


class Run(NamedTuple):
    """One run of a job with `resume=`, as its writes know it."""

    mark: str  # the job's identity, a space, and a text that sorts after those of earlier runs
    is_rerun: bool  # An earlier run did not finish.


class Listing(ABC):
    """The versions of a file's parts, of which each is found when a read first needs it."""

    @abstractmethod
    def file_versions(self, parts: Sequence[np.ndarray]) -> np.ndarray:
        """Return the versions that these parts had at the opening, or else `STALE` or `UNDATED`.
        They are given by their indices along each dimension."""


class File(ABC):
    """One array in storage. It is pickled to the workers, so it holds nothing open until read.

    It is kept in *parts*, such as Zarr's chunk files. `file_version` gives the version of each (see
    `versions`), or raises `NoVersion`.
    """

    name: str
    shape: tuple[int, ...]
    dtype: np.dtype  # once decoded
    grain: tuple[int, ...]  # the shape of the least that can be decoded
    decoders: Sequence[Decoder] = ()
    more_copies = 0  # of a chunk that its reader holds, beside the stored and the decoded one
    locations: tuple[str, ...] = ()  # of the arrays or files that it reads; see `zarrs.location`
    paths: tuple[str, ...] = ()  # of the local files that it reads, unless each part has its own
    is_relative = False  # it may name a file by a path that depends on the working folder
    is_local = False  # Its version costs no request, so it is checked even if it is `unchanging`.
    is_checked = True  # If not, a read need not ask for the version of what it has fetched.
    may_lack_parts = False  # If so, a version of 0 is that of an absent part, and is compared too.
    is_inspected = False  # If so, `check` and `survey` ask nothing more of the storage.
    can_be_sent = True  # If not, a copy of it would not read the same, so it is read at once.
    stays_on_driver = False  # so it is no matter if it cannot be pickled

    @property
    def part_shape(self) -> tuple[int, ...]:
        return tuple(max(1, size) for size in self.shape)

    def check(self) -> None:
        """Raises if the metadata cannot be true, or would take all the driver's memory."""
        if min((*self.shape, *self.grain), default=0) < 0:
            raise ValueError(f"its shape, {self.shape}, or that of its chunks is negative")
        if 0 in self.grain or 0 in self.part_shape:
            raise ValueError("its chunks are empty")
        parts, chunks = (
            [max(1, -(-size // side)) for size, side in zip(self.shape, sides, strict=True)]
            for sides in (self.part_shape, self.grain)
        )
        elements = max(math.prod(self.shape), math.prod(self.part_shape), math.prod(self.grain))
        if max([math.prod(parts), *chunks]) > _MOST_PARTS or elements >= 2**58:
            raise ValueError(f"a shape of {self.shape} in chunks of {self.grain} is too much")

    @abstractmethod
    def read(self, key: Key) -> np.ndarray:
        """The stored elements, in an array that the caller may write to."""

    def read_into(self, key: Key, out: np.ndarray) -> bool:
        """Whether it could decode them straight into `out`."""
        return False

    def read_ahead(self, key: Key) -> None:  # noqa: B027
        """Start fetching the stored bytes of these elements, which will soon be read."""

    @abstractmethod
    def file_version(self, part: tuple[int, ...]) -> int: ...

    def survey(self) -> np.ndarray:
        """Every part's file version."""
        return np.full((1,) * len(self.shape), self.file_version((0,) * len(self.shape)), np.uint32)

    def late_listing(self, unchanging: bool) -> Listing | None:
        """Return what takes the place of `survey`, if that would be too much for an opening."""
        return None

    def check_is_current(self) -> None:  # noqa: B027
        """Raise `StoreError` if what is stored now has to be decoded in another way."""

    def check_is_there(self) -> None:  # noqa: B027
        """For a read that is not checked. Raise if what it took for absent was out of its sight."""

    def close(self) -> None:  # noqa: B027
        """Let go of whatever reading has opened."""


class NoSuchVariable(KeyError):
    pass


@contextlib.contextmanager
def opening(name: object) -> Iterator[None]:
    """Other libraries raise anything at all for a damaged file."""
    try:
        yield
    except (FileNotFoundError, PermissionError, ImportError, NoSuchVariable, StoreError):
        raise
    except Exception as error:
        raise StoreError(f"{name} cannot be opened: {type(error).__name__}: {error}") from error


def span(positions: Positions) -> slice:
    """The slice to read for some positions."""
    low, high = sorted((positions[0], positions[-1]))
    return slice(low, high + 1, abs(positions.step) if isinstance(positions, range) else 1)


def oriented(block: np.ndarray, window: Sequence[Positions]) -> np.ndarray:
    """The elements of a window, given those of its `span` along each dimension."""
    for d, positions in enumerate(window):
        if not isinstance(positions, range):
            block = block.take(np.subtract(positions, positions[0]), d)
        elif positions.step < 0:
            block = np.flip(block, d)
    return block


def chunks_in(key: Key, grain: Part) -> Iterator[tuple[Part, Box, Box]]:
    """Each chunk that a box touches: its index, its own box, and what the two have in common."""
    ranges = (range(s.start // n, -(-s.stop // n)) for s, n in zip(key, grain, strict=True))
    for part in itertools.product(*ranges):
        box = tuple(slice(k * n, (k + 1) * n) for k, n in zip(part, grain, strict=True))
        yield part, box, intersect(box, key) or ()


def pieces_of(key: Key, grain: Part) -> Iterator[tuple[Part, Key, Box]]:
    """Each chunk that has some of these elements: its index, which of its own elements they are,
    and where they go in the result. There must be at least one dimension."""
    sides = []
    for side, size in zip(key, grain, strict=True):
        pieces, position, done = [], side.start, 0
        while position < side.stop:
            index, start = divmod(position, size)
            stop = min(size, side.stop - index * size)
            count = len(range(start, stop, side.step))
            pieces.append((index, slice(start, stop, side.step), slice(done, done + count)))
            position, done = position + count * side.step, done + count
        sides.append(pieces)
    return (tuple(zip(*piece)) for piece in itertools.product(*sides))


def padded(block: np.ndarray, grain: Part, fill: object) -> np.ndarray:
    """A whole chunk, from the part of it that lies within its array."""
    if block.shape == grain:
        return block
    chunk = np.full(grain, fill, block.dtype)
    chunk[tuple(map(slice, block.shape))] = block
    return chunk


def absolute(where: str) -> Path:
    path = Path(where).absolute()
    if ".." in path.parts:  # after a link, that is not the folder that the text suggests
        last = len(path.parts) - path.parts[::-1].index("..")
        path = Path(os.path.realpath(Path(*path.parts[:last])), *path.parts[last:])
    return path


def location_of_file(path: str) -> str:
    """It has the form of `zarrs.location`."""
    return os.path.join(os.path.realpath(path), "")


def advise_reading(path: str) -> None:
    """Have the system start reading a file into its cache, unless that is too much to guess at."""
    with contextlib.suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            if os.fstat(descriptor).st_size <= _LONGEST_ADVISED:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
        finally:
            os.close(descriptor)


def contiguous_grain(shape: Sequence[int]) -> tuple[int, ...]:
    """For an array stored in C order, where only the length of each read matters."""
    return tuple(
        max(1, min(size, _RUN // max(1, math.prod(shape[d + 1 :])))) for d, size in enumerate(shape)
    )
