"""What every readable array looks like."""

import contextlib
import math
import os
import time
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io import nfs
from skerry.layout.chunks import Positions
from skerry.linux import has_lasting_inodes

Key = tuple[slice, ...]  # every step is positive
Decoder = Callable[[np.ndarray], np.ndarray]
# The shape and attributes of each array in a group, by its name. The group's own name is empty.
Outline = dict[Any, tuple[tuple[int, ...], Mapping[str, Any]]]

EMPTY = 1  # the stamp of a part that is there, but has no bytes
ANYWHERE = "?"  # the location of data that another library reads, from files unknown to us
REPLACED = "{} has been replaced since it was opened; open it again"
_MOST_PARTS = 2**26  # the driver keeps a stamp for each
_LONGEST_ADVISED = 2**26  # bytes
_RUN = 2**13  # elements that are worth one read of a file that has no chunks
_COARSE_CLOCK = 5  # Linux's CLOCK_REALTIME_COARSE, from which files get their times
_SECOND, _JIFFIES = 10**9, 2 * 10**7  # The second is the most by which that clock lags.
# What fsspec's file systems call a file's version. The last three are zip's, FTP's and WebHDFS's.
_MARKS = "ETag", "etag", "e_tag", "mtime", "Last-Modified", "CRC", "modify", "modificationTime"
_has_inodes: dict[int, bool] = {}  # by device


class File(ABC):
    """One array in storage. It is pickled to the workers, so it holds nothing open until read.

    It is kept in *parts*, such as Zarr's chunk files. Each has a *stamp*, a number that changes
    when the part does, and is 0 if the part is absent.
    """

    name: str
    shape: tuple[int, ...]
    dtype: np.dtype  # once decoded
    grain: tuple[int, ...]  # the shape of the least that can be decoded
    decoders: Sequence[Decoder] = ()
    locations: tuple[str, ...] = ()  # of the arrays or files that it reads; see `zarrs.location`
    path: str | None = None  # of the one local file that holds all of it, if there is one
    is_relative = False  # it may name a file by a path that depends on the working folder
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
    def stamp(self, part: tuple[int, ...]) -> int: ...

    def survey(self) -> np.ndarray:
        """Every part's stamp."""
        return np.full((1,) * len(self.shape), self.stamp((0,) * len(self.shape)), np.uint32)

    def check_is_current(self) -> None:  # noqa: B027
        """Raise `StoreError` if what is stored now has to be decoded in another way."""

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


def stamp_of(size: int | None, mark: object) -> int:
    return EMPTY if size == 0 else max(EMPTY + 1, zlib.crc32(repr((size, mark)).encode()))


def stamp_of_path(path: str, revalidated: set[str] | None = None) -> int:
    try:
        status = nfs.stat(path, revalidated)
    except FileNotFoundError:
        return 0
    _let_tick_pass(status.st_ctime_ns)
    if status.st_dev not in _has_inodes:
        _has_inodes[status.st_dev] = has_lasting_inodes(path)
    # Programs that unpack archives set the time of modification, but cannot set that of change. Two
    # files that were made within one tick have the same times, and may take each other's place.
    inode = status.st_ino * _has_inodes[status.st_dev]
    return stamp_of(status.st_size, (status.st_mtime_ns, status.st_ctime_ns, inode))


def stamp_of_entry(entry: Mapping[str, Any]) -> int:
    """Of what a file system of fsspec's says about a file."""
    marks = map(entry.get, _MARKS)
    return stamp_of(entry["size"], str(next(filter(None, marks), None)).strip('"'))


def _let_tick_pass(changed: int) -> None:
    """Until the file system's clock has moved on, a further change would leave the same times.

    Some, such as Lustre, count in whole seconds. A time far ahead is from a clock that is wrong.
    """
    tick = 1 if changed % _SECOND else _SECOND
    while 0 < (left := changed + tick - time.clock_gettime_ns(_COARSE_CLOCK)) <= tick + _JIFFIES:
        time.sleep(max(left / _SECOND, 0.001))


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
