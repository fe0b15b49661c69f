"""What workers read from: a file as it was when it was opened, a window of one, or many joined."""

import contextlib
import copy
import functools
import itertools
import math
import pickle
from abc import ABC, abstractmethod
from bisect import bisect_right
from collections.abc import Iterator, Sequence

import numpy as np

from skerry.errors import DamagedFileError, StoreError
from skerry.io.formats.base import File, Key, absolute, opening, oriented, span
from skerry.io.formats.reading import packing, working_folder
from skerry.io.formats.versions import EMPTY, STALE, UNDATED, UNKNOWN, NoVersion, Told, agree
from skerry.layout import chunks
from skerry.layout.chunks import Window
from skerry.shipping import current_folder
from skerry.system import nfs
from skerry.units import MiB
from skerry.worker.chunked import blocks

_COARSER, _SMALL = 4, 16 * MiB  # how much larger than the files' chunks those of their join may be
_DEEPEST = 8  # joins within joins. A loop that appends would otherwise nest them without end


class Archive(ABC):
    """Its elements are decoded, and reading them raises if they may have changed."""

    shape: tuple[int, ...]
    dtype: np.dtype
    grain: tuple[int, ...]  # the shape of the least that can be decoded; a side may be `Uneven`
    locations: tuple[str, ...]  # see `File`
    hidden = 1  # how many times that much is decoded, if a chunked dimension has been dropped
    depth = 0  # of joins within it
    more_copies: int  # see `File`
    is_listed = True  # If not, only what `listed` gives can be read.

    @abstractmethod
    def read(self, key: Key, out: np.ndarray | None = None) -> np.ndarray:
        """It may decode them into `out`, and return that."""

    def read_ahead(self, key: Key) -> None:  # noqa: B027
        """See `File`."""

    def close(self) -> None:  # noqa: B027
        """See `File`."""

    @abstractmethod
    def verify(self, window: Window) -> None:
        """Raise `StoreError` if any of these elements may have changed."""

    @property
    def is_taken_on_trust(self) -> bool:
        """Whether `verify` has no version to compare, and so may pass though the file has gone."""
        return False

    @property
    def piece(self) -> int:
        """The elements that are decoded at once, however few are wanted."""
        return self.hidden * math.prod(self.grain)

    def narrowed(self, window: Window) -> "Archive":
        """One that is cheaper to send, and from which only `window` may be read."""
        return self

    def listed(self, window: Window) -> "Archive":
        """Return one that is `narrowed` to a window, and has the versions of all the parts there.
        That may take requests to the storage."""
        return self


class Watched(Archive):
    """One file, with the versions that its parts had when it was opened.

    Raises `NoVersion` if they have none, unless the user has said that it is `unchanging`. If it
    `may_list_late`, those of a large file are left for `listed` to find.
    """

    def __init__(self, file: File, unchanging: bool = False, may_list_late: bool = False) -> None:
        with opening(file.name):
            file.check()
        if not (file.can_be_sent or (file.stays_on_driver and unchanging)):
            raise NoVersion(f"{file.name} can be read only by this process")
        self.shape, self.dtype, self.grain = file.shape, file.dtype, file.grain
        self.locations, self._part_shape = file.locations, file.part_shape
        self.more_copies = file.more_copies
        self._paths = [str(absolute(x)) for x in file.paths]
        self._is_checked = file.is_checked = file.is_local or not unchanging
        self._tells_absence = self._is_checked and file.may_lack_parts
        self._listing = (
            file.late_listing(unchanging) if self._is_checked and may_list_late else None
        )
        self.is_listed = not self._listing
        is_surveyed = self._is_checked and self.is_listed
        self._file_versions = file.survey() if is_surveyed else np.zeros((), np.uint32)
        if not file.can_be_sent:
            self.file = file
        try:
            self._pickled = current_folder.pickled(file)
        except Exception:
            if not file.stays_on_driver:
                raise
            self.file = file
        self._parts = list(map(np.arange, self._file_versions.shape))  # to which those belong
        self._folder = working_folder.current() if file.is_relative else None

    @functools.cached_property
    def file(self) -> File:
        """A worker unpickles only those of many joined files that it comes to."""
        for path in self._paths:  # Or it could read an old file, and then see the new version.
            nfs.revalidate(path)
        file: File = pickle.loads(self._pickled)
        return file

    def narrowed(self, window: Window) -> Archive:
        if not self._is_checked or self._file_versions.size == 1:
            return self
        narrow = copy.copy(self)
        narrow._parts = list(map(chunks.touched, window, self._part_shape))
        narrow._file_versions = np.asarray(self._file_versions[np.ix_(*narrow._parts)])
        return narrow

    def listed(self, window: Window) -> Archive:
        if not self._listing:
            return self
        own = copy.copy(self)
        own._listing, own.is_listed = None, True
        own._parts = list(map(chunks.touched, window, self._part_shape))
        own._file_versions = self._listing.file_versions(own._parts)
        return own

    def read(self, key: Key, out: np.ndarray | None = None) -> np.ndarray:
        with self._in_its_folder():
            return self._read(key, out)

    def _in_its_folder(self) -> contextlib.AbstractContextManager[None]:
        return working_folder.visiting(self._folder) if self._folder else contextlib.nullcontext()

    def _read(self, key: Key, out: np.ndarray | None) -> np.ndarray:
        file, window = self.file, _window_of(key)
        try:
            block = out if out is not None and file.read_into(key, out) else file.read(key)
            block = packing.decoded(block, file.decoders, out)
        except (MemoryError, StoreError):
            raise
        except Exception as error:
            self.verify(window)
            where = ", ".join(f"{side.start}:{side.stop}" for side in key)
            # Decoders raise these two. Any other error may be the storage's, and may pass.
            kind = DamagedFileError if isinstance(error, ValueError | RuntimeError) else StoreError
            raise kind(f"{file.name}[{where}] cannot be read: {error!r}") from None
        self.verify(window)  # afterwards, so that a change during the read is seen too
        return block

    @property
    def is_taken_on_trust(self) -> bool:
        return not (self._tells_absence or self._file_versions.any())

    def verify(self, window: Window) -> None:
        if not self._is_checked:
            if file := vars(self).get("file"):
                with self._in_its_folder():
                    file.check_is_there()
            return
        file, touched = self.file, list(map(chunks.touched, window, self._part_shape))
        places = (own.searchsorted(x).tolist() for own, x in zip(self._parts, touched, strict=True))
        parts = itertools.product(*(numbers.tolist() for numbers in touched))
        for part, place in zip(parts, itertools.product(*places), strict=True):
            if (expected := self._file_versions[place]) == STALE:
                raise StoreError(f"{file.name} has changed since it was opened; open it again")
            if expected == UNDATED:
                raise StoreError(
                    f"{file.name} may have changed since it was opened. It could not be listed "
                    f"then, and nothing shows that its chunk {part} is as it was, present or "
                    f"absent. If the array does not change, open it with unchanging=True"
                )
            with self._in_its_folder():
                found = file.file_version(part)
                if found != expected and isinstance(found, Told):  # It may go by another mark.
                    found = asked if agree(found, asked := file.file_version(part)) else found
            if UNKNOWN in (found, expected):
                raise StoreError(f"{file.name} cannot be read: its server forbids its file {part}")
            if found != expected:
                what = "has changed since it was opened" if found else "is gone, in whole or part,"
                raise StoreError(f"{file.name} {what} as this worker sees it; open it again")
            if found == EMPTY:  # zarr would take an empty shard for an absent one
                raise DamagedFileError(f"{file.name} cannot be read: its file {part} is cut short")

    def read_ahead(self, key: Key) -> None:
        if not self._folder:  # or the fetch would outlast the visit to that folder
            self.file.read_ahead(key)

    def close(self) -> None:
        if file := vars(self).pop("file", None):
            file.close()


class Unreadable(Archive):
    """It stands for an archive whose versions could not be found, and says why to each read."""

    def __init__(self, like: Archive, reason: str) -> None:
        self.shape, self.dtype, self.grain = like.shape, like.dtype, like.grain
        self._reason = reason

    def verify(self, window: Window) -> None:
        raise StoreError(self._reason)

    def read(self, key: Key, out: np.ndarray | None = None) -> np.ndarray:
        raise StoreError(self._reason)


class Cut(Archive):
    """A window of an archive. `kept` says which of that one's dimensions each of its own is, or has
    None for a new one. The other dimensions have one position in the window."""

    def __init__(self, whole: Archive, window: Sequence[range], kept: Sequence[int | None]) -> None:
        self._whole, self._window, self._kept = whole.narrowed(tuple(window)), window, kept
        self.dtype, self.locations, self.depth = whole.dtype, whole.locations, whole.depth
        self.more_copies, self.is_listed = whole.more_copies, whole.is_listed
        # A chunk that the window cuts short must still be decoded whole.
        sides = [chunks.side_of(chunks.edges(*side), side[1]) for side in zip(window, whole.grain)]
        self.shape = tuple(1 if d is None else len(window[d]) for d in kept)
        self.grain = tuple(1 if d is None else sides[d] for d in kept)
        self.hidden = whole.hidden * math.prod(sides) // math.prod(self.grain)

    def _inner(self, key: Key) -> list[range]:
        sides = dict(zip(self._kept, key, strict=True))
        return [positions[sides.get(d, slice(None))] for d, positions in enumerate(self._window)]

    @property
    def piece(self) -> int:
        return min(super().piece, self._whole.piece)

    def listed(self, window: Window) -> Archive:
        own, inner = copy.copy(self), self._inner(tuple(map(span, window)))
        own._whole, own.is_listed = self._whole.listed(tuple(inner)), True
        return own

    @property
    def is_taken_on_trust(self) -> bool:
        return self._whole.is_taken_on_trust

    def verify(self, window: Window) -> None:
        self._whole.verify(tuple(self._inner(tuple(map(span, window)))))

    def read_ahead(self, key: Key) -> None:
        self._whole.read_ahead(tuple(map(span, self._inner(key))))

    def read(self, key: Key, out: np.ndarray | None = None) -> np.ndarray:
        window = self._inner(key)
        block = oriented(self._whole.read(tuple(map(span, window))), window)
        order = [d for d in self._kept if d is not None]
        shape = [1 if d is None else block.shape[d] for d in self._kept]
        return np.moveaxis(block, order, range(len(order))).reshape(shape)

    def close(self) -> None:
        self._whole.close()


class Joined(Archive):
    """`files` end to end along `axis`, where their chunks start afresh with each file. Across it,
    a chunk of the join ends only where those of all the files do, so that none is decoded twice."""

    def __init__(self, files: Sequence[Archive], axis: int) -> None:
        self._files, self._axis, first = files, axis, files[0]
        self._starts = list(itertools.accumulate((f.shape[axis] for f in files), initial=0))
        self.shape = (*first.shape[:axis], self._starts[-1], *first.shape[axis + 1 :])
        self.dtype = np.result_type(*{file.dtype for file in files})
        self.grain = tuple(map(self._side, range(len(self.shape))))
        self.locations = tuple(location for file in files for location in file.locations)
        self.hidden = max(file.hidden for file in files)
        self.more_copies = max(file.more_copies for file in files)
        self.depth = 1 + max(file.depth for file in files)
        self.is_listed = all(file.is_listed for file in files)
        self._open = first  # only one, as there may be more than a process can open

    def _side(self, d: int) -> int:
        sides = [file.grain[d] for file in self._files]
        if d == self._axis:
            pieces = zip(self._starts, self._files, sides)
            firsts = [at + chunks.edges(range(f.shape[d]), side)[:-1] for at, f, side in pieces]
            bounds = np.concatenate([*firsts, [self.shape[d]]])
            decoded = np.repeat(list(map(int, sides)), list(map(len, firsts)))
            return chunks.side_of(bounds, max(map(int, sides)), decoded)
        every = (chunks.edges(range(self.shape[d]), side) for side in set(sides))
        return chunks.side_of(functools.reduce(np.intersect1d, every), max(map(int, sides)))

    @property
    def is_worthwhile(self) -> bool:
        """Files of maps, joined to files of time series, would have to be read nearly whole."""
        largest = max(math.prod(file.grain) for file in self._files)
        most = max(_COARSER * largest, _SMALL // self.dtype.itemsize)
        return math.prod(self.grain) <= most and self.depth <= _DEEPEST

    @property
    def piece(self) -> int:
        return max(file.piece for file in self._files)

    def read(self, key: Key, out: np.ndarray | None = None) -> np.ndarray:
        """It goes by each file's own chunks, which may be much smaller than those of the join."""
        out = np.empty(list(map(len, _window_of(key))), self.dtype) if out is None else out
        rest = out
        for index, inner in self._pieces(key):
            if (file := self._files[index]) is not self._open:
                self.close()
                self._open = file
            window = _window_of(inner)
            into, rest = np.split(rest, [len(window[self._axis])], self._axis)
            for box in blocks(window, file.grain, self.dtype.itemsize):
                own = tuple(span(p[side]) for p, side in zip(window, box))
                if (block := file.read(own, place := into[box])) is not place:
                    place[...] = block
        return out

    def listed(self, window: Window) -> Archive:
        pieces, own = self._pieces(tuple(map(span, window))), copy.copy(self)
        wanted = {k: self._files[k].listed(_window_of(inner)) for k, inner in pieces}
        own._files = [
            wanted.get(k) or Unreadable(x, "it was not listed") for k, x in enumerate(self._files)
        ]
        own._open, own.is_listed = own._files[0], True
        return own

    @property
    def is_taken_on_trust(self) -> bool:
        return any(file.is_taken_on_trust for file in self._files)

    def verify(self, window: Window) -> None:
        for index, inner in self._pieces(tuple(map(span, window))):
            self._files[index].verify(_window_of(inner))

    def read_ahead(self, key: Key) -> None:
        for index, inner in self._pieces(key):
            self._files[index].read_ahead(inner)

    def _pieces(self, key: Key) -> Iterator[tuple[int, Key]]:
        """Yield the index of each file that has some of `key`, and the key within it."""
        axis, side = self._axis, key[self._axis]
        position = side.start
        while position < side.stop:
            index = bisect_right(self._starts, position) - 1
            file, start = self._files[index], self._starts[index]
            inner = range(position - start, min(side.stop - start, file.shape[axis]), side.step)
            yield index, (*key[:axis], span(inner), *key[axis + 1 :])
            position += len(inner) * side.step

    def close(self) -> None:
        self._open.close()


def _window_of(key: Key) -> tuple[range, ...]:
    return tuple(range(side.start, side.stop, side.step) for side in key)
