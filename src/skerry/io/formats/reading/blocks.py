"""A worker's part in reading: its shard of a file, decoded in blocks of whole chunks."""

import functools
import itertools
import math
import pickle
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.base import Key, oriented, span
from skerry.io.formats.reading.archives import Archive, Unreadable
from skerry.io.formats.reading.timeouts import unless_silent
from skerry.layout import Spec
from skerry.layout.chunks import Window, chunks_in, decoded_in, edges
from skerry.layout.tiles import Box, inside, intersect
from skerry.worker import memory
from skerry.worker.chunked import Chunked, blocks
from skerry.worker.context import Worker
from skerry.worker.lazy import Local
from skerry.worker.spill import spill

_MOST_AHEAD = 32  # chunks


class Unread(Chunked):
    """A shard of a file."""

    def __init__(self, worker: Worker, file: Archive, window: Window, flow: int) -> None:
        super().__init__(window, file.grain, file.dtype.newbyteorder("="), flow)
        self._worker, self._file = worker, file
        self._is_pieced = file.piece < file.hidden * math.prod(file.grain)
        self._coming = _chunks_along(window, file.grain, flow)
        self._lead = 0  # how many more chunks have been taken from that than have been read
        self._announced: list[Key] = []

    def __del__(self) -> None:
        self._file.close()

    def _decode(self, box: Box, out: np.ndarray) -> None:
        window = tuple(p[side] for p, side in zip(self._window, box, strict=True))
        for own in blocks(window, self._grain, self.dtype.itemsize):
            if self._worker.is_cancelled():
                self._worker.cancellation_point()
                break
            spill.trim()
            self._block(tuple(p[s] for p, s in zip(window, own)), inside(out, own))

    def _block(self, window: Window, out: np.ndarray) -> None:
        file, key = self._file, tuple(map(span, window))
        is_plain = all(type(p) is range and p.step == 1 for p in window)
        self._read_ahead(key, chunks_in(window, file.grain))
        block = oriented(file.read(key, out if is_plain else None), window)
        self._worker.bytes_read += decoded_in(window, file.grain) * file.hidden * out.itemsize
        if block is not out:
            out[...] = block

    def _read_ahead(self, key: Key, count: int) -> None:
        """Announce the chunks that reads along the flow will come to after the `count` in `key`.
        If the reads go another way, what was announced stays unread, and so no more is."""
        most = memory.spare_for(math.prod(self._grain) * self.dtype.itemsize, _MOST_AHEAD)
        if all(intersect(chunk, key) for chunk in self._announced[:count]):
            del self._announced[:count]
        else:
            self._announced = [chunk for chunk in self._announced if not intersect(chunk, key)]
        self._lead -= count
        while max(self._lead, len(self._announced)) < most and (chunk := next(self._coming, None)):
            self._lead += 1
            if self._lead > 0:
                self._announced.append(chunk)
                self._file.read_ahead(chunk)


def _chunks_along(window: Window, grain: Sequence[int], flow: int) -> Iterator[Key]:
    """What a window has of each chunk, in C order but with the dimension `flow` outermost."""
    sides = [
        [span(positions[a:b]) for a, b in itertools.pairwise(edges(positions, size).tolist())]
        for positions, size in zip(window, grain, strict=True)
    ]
    for outer in sides[flow] if sides else ():
        yield from itertools.product(*sides[:flow], [outer], *sides[flow + 1 :])


# Stages that are running side by side share their decoded chunks.
_open: weakref.WeakValueDictionary[object, Unread] = weakref.WeakValueDictionary()


class Unlisted:
    """The `file` of a `read_shard` whose versions are found only once it is about to be sent, by
    `settle`. It then pickles as the bytes that it stands for."""

    def __init__(self, file: Archive, window: Window) -> None:
        self._file, self._window = file, window
        self.pickled, self.is_listed, self.name = b"", False, " and ".join(file.locations[:2])

    def __reduce__(self) -> tuple[Any, ...]:
        return bytes, (self.pickled,)

    def listed(self) -> Archive:
        """A failure is left for the reads to raise, so that it harms no other array."""
        try:
            return self._file.listed(self._window)
        except Exception as error:  # Each client has errors of its own.
            return self.unreadable(repr(error))

    def unreadable(self, why: object) -> Archive:
        return Unreadable(self._file, f"the chunks of {self.name} cannot be listed: {why}")


def argument_for(file: Archive, window: Window) -> bytes | Unlisted:
    if file.is_listed:
        return pickle.dumps(file.narrowed(window))
    return Unlisted(file, window) if all(window) else pickle.dumps(Unreadable(file, "it is empty"))


def settle(arguments: Sequence[Any], poll: Callable[[], object] = lambda: None) -> tuple[Any, ...]:
    """Return the arguments of reads as workers get them. `poll` is as for `unless_silent`, whose
    thread costs more than a look at one chunk, and so serves all the reads of a file."""
    by_name: dict[str, list[Unlisted]] = {}
    for x in dict.fromkeys(x for x in arguments if type(x) is Unlisted and not x.is_listed):
        by_name.setdefault(x.name, []).append(x)
    for name, reads in by_name.items():
        try:
            files = unless_silent(name, functools.partial(list, map(Unlisted.listed, reads)), poll)
        except StoreError as error:
            files = [x.unreadable(error) for x in reads]
        for x, file in zip(reads, files, strict=True):
            x.pickled, x.is_listed = pickle.dumps(file), type(file) is not Unreadable
    return tuple(x.pickled if type(x) is Unlisted else x for x in arguments)


def is_unchanged(file: bytes, window: Window) -> bool:
    """Whether the driver sees that a worker could still read it. With no version, it cannot."""
    archive: Archive = pickle.loads(file)
    try:
        archive.verify(window)
    except (OSError, StoreError):
        return False
    finally:
        archive.close()
    return not archive.is_taken_on_trust


def read_shard(
    worker: Worker, _: list[Local], spec: Spec, file: bytes, window: Window, flow: int
) -> list[Local]:
    own = tuple(p[side] for p, side in zip(window, spec.layout.box(worker.rank), strict=True))
    if (shard := _open.get((file, own))) is None:
        shard = _open[file, own] = Unread(worker, pickle.loads(file), own, flow)
    return [shard]
