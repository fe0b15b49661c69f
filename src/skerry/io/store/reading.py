"""Reading the chunks that a box needs from whichever copies are sound and quick."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, TypeVar

from skerry.errors import DiskAwayError, StoreError
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.disks.disk import may_pass
from skerry.io.store.disks.hedged_client import HedgedClient, hedged_client_for
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.format import codec, shards
from skerry.io.store.format.frames import Decoded
from skerry.io.store.format.grids import PEERS, STREAMS, Pace, pace_for
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.format.shards import Bytes, Entry
from skerry.io.store.protocol.voter import is_blank
from skerry.layout.tiles import Box
from skerry.net import rooms

_T = TypeVar("_T")
_REMEMBERED = 16  # files, whose indices a reader keeps for its next box


class Disks(NamedTuple):
    addresses: tuple[DiskAddress, ...]
    own: Mapping[int, str]  # the disk of each rank's machine, if it has one
    operation: str = ""  # tells one save or load from the next
    absent: frozenset[str] = frozenset()  # these did not answer the driver
    crowd: int = 0  # the workers who may all call one disk at once
    patience: float = 0.0  # seconds for which a save waits for a disk, if it has none to spare
    identity: str = ""  # the store's, if every worker is to find it in the folder or bucket first
    groups: tuple[tuple[str, ...], ...] = ()  # within which a file's copies are kept
    racks: Mapping[str, int] = {}  # see `Site.lost_together`

    def hedged_client(self, rank: int | None) -> HedgedClient:
        """The one that reads."""
        own = None if rank is None else self.own.get(rank)
        return hedged_client_for(self.addresses, own, "get", self.crowd)


class Source(NamedTuple):
    """All that any worker needs to read one saved array, for as long as its version is there."""

    saved: Saved
    disks: Disks
    ticket: str = ""  # see `Version`
    chunks: Mapping[Index, bytes] | None = None  # a small array's files, which the driver has read


class Unanswered(DiskAwayError):
    """No disk answered at all, so it is no use asking them why."""


@dataclass
class _Known:
    """What a reader has learnt of one file."""

    entries: Sequence[Entry | None] = ()
    lacking: set[str] = field(default_factory=set)  # disks without a sound copy
    found: str = ""  # a disk that has one, and is not among its homes
    mended: set[str] = field(default_factory=set)


class Piece(NamedTuple):
    """Chunks that one request fetches."""

    file: Index
    places: dict[int, Box]  # in the array, by each chunk's number in its file
    known: _Known


class Reader:
    """Any number of threads may use it.

    Args:
        size: The bytes of the shard that it reads for, to which its buffers are suited.
        cores: How many threads decode at a time. More would only fight over Python's lock.
        is_shared: Other workers will read the same chunks, so the page cache is of use.
    """

    def __init__(
        self,
        source: Source,
        rank: int | None = None,
        size: int = 0,
        cores: int = 1,
        is_shared: bool = False,
    ) -> None:
        self._source, self.saved, self._rank = source, source.saved, rank
        self.pace, self._is_shared = pace_for(size), is_shared
        self.operation, self._turns = source.disks.operation, itertools.count(rank or 0)
        self._known: dict[Index, _Known] = {}
        self.for_a_stream, self.hedges = _for_a_stream(self.saved, self.pace), STREAMS
        self._cores = threading.Semaphore(cores)
        self._is_small = _largest_file(self.saved) <= self.pace.piece or self.saved.inner is None

    def pieces(self, index: Index, box: Box) -> list[Piece]:
        """What a box needs of one file. That of a large one takes reading its index."""
        saved, places = self.saved, dict(self.saved.chunks_of(index, box))
        if self._source.chunks or (self._is_small and 2 * len(places) > saved.chunks_in_file):
            return [Piece(index, places, _Known())]
        if (known := self._known.get(index)) is None:
            self._read_index(index, known := _Known())
            self._known = dict([*self._known.items(), (index, known)][-_REMEMBERED:])
        numbers = {_entry(known.entries, number): number for number in places}
        return [
            Piece(index, {numbers[x]: places[numbers[x]] for x in run}, known)
            for run in shards.runs(numbers, self.pace.piece)
        ]

    def is_near(self, piece: Piece) -> bool:
        """Whether this machine's own disk has it, as far as is known."""
        own = self._source.disks.own.get(-1 if self._rank is None else self._rank)
        homes = self.saved.homes[self.saved.block_of(piece.file)]
        return own in (*homes, piece.known.found) and own not in piece.known.lacking

    def read(self, piece: Piece, use: Callable[[Box, Decoded], None]) -> None:
        """`use` is given each chunk's place, and its elements for as long as that call lasts."""
        _, payloads = self._fetch(piece)
        with self._cores:
            spare = rooms.take(self.saved.grain_bytes) if self.saved.codec else None
            for place, payload in zip(piece.places.values(), payloads, strict=True):
                try:
                    chunk = codec.decode(self.saved, payload, spare)
                except ValueError as error:
                    key = self.saved.key(piece.file)
                    raise StoreError(f"a chunk in {key} makes no sense: {error}") from None
                use(place, chunk)

    def whole_file(self, index: Index) -> bytes:
        """Only for a small one."""
        everything = tuple(slice(0, size) for size in self.saved.shape)
        return bytes(
            self._fetch(Piece(index, dict(self.saved.chunks_of(index, everything)), _Known()))[0]
        )

    def _read_index(self, index: Index, known: _Known) -> None:
        def request(link: Any) -> None:
            tail = link.call("get", key, self._source.ticket, -size, size)
            known.entries = shards.entries_in(tail, count, self.saved.mark(index))

        key, count = self.saved.key(index), self.saved.chunks_in_file
        size = shards.tail_size(count)
        self._ask(index, known, request)

    def _fetch(self, piece: Piece) -> tuple[Bytes, list[Bytes]]:
        """What was read, and the chunks in it, which have passed their checksums."""
        saved, (index, places, known) = self.saved, piece
        key, ticket, count = saved.key(index), self._source.ticket, saved.chunks_in_file

        def checked(data: Bytes, entries: Sequence[Entry | None], start: int) -> list[Bytes]:
            wanted = [_entry(entries, number) for number in places]
            return [shards.payload(data[a - start : b - start], crc) for a, b, crc in wanted]

        def in_whole(data: Bytes) -> tuple[Bytes, list[Bytes]]:
            data, mark = memoryview(data), saved.mark(index)
            if saved.inner is None:
                return data, [shards.bare_payload(data, saved.file(index).size, mark)]
            known.entries = shards.entries_in(data[-shards.tail_size(count) :], count, mark)
            return data, checked(data, known.entries, 0)

        def get_whole(link: Any) -> tuple[Bytes, list[Bytes]]:
            room = partial(rooms.take, _largest_file(saved) + 1)
            return in_whole(link.call("get", key, ticket, into=room))

        def get_run(link: Any) -> tuple[Bytes, list[Bytes]]:
            first, last = (_entry(known.entries, k) for k in (min(places), max(places)))
            size = shards.paged(last.stop) - first.start
            where, length = (first.start, size, not self._is_shared), max(size, self.pace.piece)
            # Rooms of one length are easier to reuse.
            data = link.call("get", key, ticket, *where, into=lambda: rooms.take(length)[:size])
            return memoryview(data), checked(memoryview(data), known.entries, first.start)

        if self._source.chunks:
            return in_whole(self._source.chunks[index])
        return self._ask(index, known, get_run if known.entries else get_whole)

    def _ask(self, index: Index, known: _Known, request: Callable[[Any], _T]) -> _T:
        hedged_client = self._source.disks.hedged_client(self._rank)
        try:
            return self._race(hedged_client, index, known, request)
        except StoreError as error:
            if isinstance(error, Unanswered) or not hedged_client.own:
                raise
            # After a recovery this rank may be elsewhere, and the folder here another disk's.
            return self._race(self._source.disks.hedged_client(None), index, known, request)

    def _race(
        self, hedged_client: HedgedClient, index: Index, known: _Known, request: Callable[[Any], _T]
    ) -> _T:
        found, errors, _ = hedged_client.race(
            self._order(hedged_client, index, known),
            lambda disk: request(hedged_client.links[disk]),
            *(1, self.operation, self._source.disks.absent | known.lacking),
            hedges=self.hedges,
            spare=max(1, len(self.saved.homes[0]) - 1),
        )
        damaged = [disk for disk, error in errors.items() if isinstance(error, ValueError)]
        known.lacking.update(damaged, (x for x in errors if type(errors[x]) is FileNotFoundError))
        for disk, result in found.items():
            if disk not in self.saved.homes[self.saved.block_of(index)]:
                known.found = disk
            for other in damaged:
                self._mend(hedged_client, index, known, disk, other)
            value: _T = result
            return value
        raise _failure(self.saved.key(index), errors, hedged_client)

    def _order(self, hedged_client: HedgedClient, index: Index, known: _Known) -> Iterator[str]:
        """This machine's disk comes first. Otherwise the writer's disk has all of a block's files
        and each of its peers only some, so it is asked first only as often as each of them."""
        rest = self.saved.preference(index, hedged_client.links, self._source.disks.groups)
        homes = self.saved.homes[self.saved.block_of(index)]
        best = list(itertools.islice(rest, max(2, len(homes))))
        if len(best) > 1 and next(self._turns) % (PEERS + 1):
            best.reverse()
        best = list(dict.fromkeys([*best, *[known.found] * (known.found in hedged_client.links)]))
        best.sort(
            key=lambda x: (
                x in known.lacking,
                x not in (*homes, known.found),
                x != hedged_client.own,
            )
        )
        yield from best
        yield from (disk for disk in rest if disk not in best)

    def _mend(
        self, hedged_client: HedgedClient, index: Index, known: _Known, sound: str, damaged: str
    ) -> None:
        """A damaged copy that is met on the way is written again."""
        if damaged not in known.mended:
            known.mended.add(damaged)
            sources = [hedged_client.links[disk].call for disk in (sound, damaged)]
            with contextlib.suppress(OSError):
                file = self.saved.file(index)
                copy_file(file, sources, sources[1], self._source.ticket, self.pace.piece)


def scratch_for(saved: Saved, pace: Pace) -> int:
    """What a reader needs."""
    return STREAMS * _for_a_stream(saved, pace)


def _for_a_stream(saved: Saved, pace: Pace) -> int:
    """It may have left one request behind."""
    piece = min(max(pace.piece, codec.largest_chunk(saved)), _largest_file(saved))
    return 2 * piece + saved.grain_bytes * bool(saved.codec)


def _largest_file(saved: Saved) -> int:
    if saved.inner is None:
        return saved.grain_bytes + shards.CHECKSUM
    count = saved.chunks_in_file
    return count * codec.largest_chunk(saved) + shards.paged(shards.tail_size(count))


def _entry(entries: Sequence[Entry | None], number: int) -> Entry:
    if (entry := entries[number]) is None:
        raise ValueError("its index lacks a chunk")
    return entry


def _failure(key: str, errors: Mapping[str, Exception], hedged_client: HedgedClient) -> StoreError:
    lines = "".join(
        f"\n  {disk}: {'the copy is damaged' if isinstance(error, ValueError) else error}"
        for disk, error in sorted(errors.items(), key=lambda x: type(x[1]) is FileNotFoundError)[:8]
    )
    if all(isinstance(x, (TimeoutError, ConnectionError)) for x in errors.values()):
        return Unanswered(f"the store has stopped answering{lines}")
    if any(str(x).endswith("is not allowed to do that") for x in errors.values()):
        return DiskAwayError(  # The same array can be read once the name is shared again.
            f"chunk {key} cannot be read, since its owner has stopped sharing that name with you. "
            f"Ask them to share it again{lines}"
        )
    if any(map(may_pass, errors.values())):
        return DiskAwayError(
            f"no sound copy of chunk {key} can be read for now, as a disk that may have one is "
            f"failing{lines}"
        )
    if all(map(_is_blank, hedged_client.links.values())):
        return DiskAwayError(f"the store is not there; it may have been unmounted{lines}")
    return StoreError(
        f"no sound copy of chunk {key} is left: its version has been replaced or removed, or "
        f"too many disks are lost{lines}"
    )


def _is_blank(disk: Any) -> bool:
    with contextlib.suppress(OSError):
        return is_blank(disk.call("seat"))
    return False
