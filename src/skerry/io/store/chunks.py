"""A worker's part in a save or a load: its own chunks, a few at a time."""

import contextlib
import errno
import itertools
import math
import socket
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import Cancelled, DiskAwayError, MeshError, StoreError
from skerry.io.store.disks.courier import HEDGES, Courier, courier_for
from skerry.io.store.disks.disk import may_pass
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.format.codec import Codec
from skerry.io.store.format.grids import Slab, edges
from skerry.io.store.format.manifest import Index, Saved, checksum_of
from skerry.io.store.protocol.voter import is_blank
from skerry.layout import Layout
from skerry.layout.tiles import Box, extent, inside, intersect, relative
from skerry.net import values
from skerry.system.threads import in_parallel
from skerry.worker import lazy, memory
from skerry.worker.chunked import Chunked
from skerry.worker.context import Slot, Worker
from skerry.worker.spill import failure_of, pages_of, spill
from skerry.worker.tree import Tree

THREADS = 2  # chunks that one worker has in hand, so that it works while a disk does
READ_BUFFERS = THREADS + HEDGES  # of a chunk's size
BUFFERS = READ_BUFFERS + 2  # for a save


class Disks(NamedTuple):
    addresses: tuple[DiskAddress, ...]
    own: Mapping[int, str]  # the disk of each rank's machine, if it has one
    operation: str = ""  # tells one save or load from the next
    absent: frozenset[str] = frozenset()  # these did not answer the driver
    crowd: int = 0  # the workers who may all call one disk at once
    patience: float = 0.0  # seconds for which a save waits for a disk, if it has none to spare
    identity: str = ""  # the store's, if every worker is to find it in the folder or bucket first


class Source(NamedTuple):
    """All that any worker needs to read one saved array, for as long as its version is there."""

    saved: Saved
    disks: Disks
    ticket: str = ""  # see `Version`
    chunks: Mapping[Index, bytes] | None = None  # those of a small array, which the driver has read


class Target(NamedTuple):
    """One array of a draft."""

    saved: Saved
    layout: Layout  # in which each shard is one block
    metadata: Mapping[str, str]  # for a disk that was not planned for, and so lacks its folder


@values.record
class Written(NamedTuple):
    """One rank's reply. Each dict is by the array's folder."""

    checksums: dict[str, dict[Index, str]]
    moved: dict[str, dict[Index, list[str]]]  # the disks of chunks that are not on their homes
    strays: dict[str, dict[Index, list[str]]]  # disks that may hold a part of a chunk
    failures: list[tuple[str, OSError]]  # each with its disk


class Unanswered(DiskAwayError):
    """No disk answered at all, so it is no use asking them why."""


def write(
    worker: Worker,
    shards: list[Any],
    disks: Disks,
    targets: Sequence[Target],
    slab: Slab | None = None,
) -> None:
    """Write and sync this rank's block of each array, or the `slab` of it that the shard holds,
    and reply with what was `Written`."""

    def put(task: tuple[Target, Codec, lazy.Local, Box, Index]) -> None:
        target, codec, shard, box, index = task
        saved = target.saved
        place = intersect(saved.box(index), box) or ()
        with computing:  # a lazy shard is not made for two threads
            data = codec.encode(lazy.read(shard, relative(place, box)))
        written.checksums[saved.folder][index] = checksum_of(data)
        send(target, index, data)
        worker.board[Slot.FILED] += math.prod(extent(place)) * shard.dtype.itemsize

    def find_store(shared: Sequence[DiskAddress]) -> None:
        for address in shared:
            error = OSError(
                errno.ENODEV,
                f"a worker on {socket.gethostname()} does not see this store at {address.where}. "
                f"Give the mesh a store that all its machines share",
            )
            try:
                if courier.links[address.name].call("seat")["roster"][0] == disks.identity:
                    return
            except OSError as failure:
                error = failure
        written.failures.append((shared[-1].name, error))
        raise StoreError

    def look() -> None:
        if worker.is_cancelled():
            raise Cancelled

    def send(target: Target, index: Index, data: memoryview) -> None:
        saved = target.saved
        homes = saved.homes[saved.block_of(index)]

        def request(disk: str) -> None:
            if disk not in homes and (disk, saved.folder) not in begun:
                courier.links[disk].call("begin", target.metadata)
                begun.add((disk, saved.folder))
            courier.links[disk].call("put", saved.key(index), data)

        order = saved.preference(index, courier.links)
        done, errors, overdue = courier.race(
            order, request, len(homes), disks.operation, check=look
        )
        for error in errors.values():
            if not isinstance(error, OSError):
                raise error
        # A missing folder means that the draft has been cleared away, so it is no use going on.
        if len(done) < len(homes) or FileNotFoundError in map(type, errors.values()):
            written.failures.extend((d, e) for d, e in errors.items() if isinstance(e, OSError))
            raise StoreError
        if done.keys() != set(homes):
            written.moved[saved.folder][index] = list(done)
        if errors or overdue:
            written.strays[saved.folder][index] = [*errors, *overdue]

    own = disks.own.get(worker.rank)
    courier = courier_for(disks.addresses, own, "put", disks.crowd, disks.patience)
    written = Written(defaultdict(dict), defaultdict(dict), defaultdict(dict), [])
    tasks, computing, begun = [], threading.Lock(), set[tuple[str, str]]()
    for shard, target in zip(shards, targets, strict=True):
        if target.layout.is_first_copy(worker.rank):
            box, codec = target.layout.box(worker.rank), Codec(target.saved)
            box = slab.of(box) if slab else box
            tasks += [(target, codec, shard, box, index) for index in target.saved.indices(box)]
    try:
        with worker.timing(Slot.WROTE):
            if disks.identity and not any(address.server for address in disks.addresses):
                _for_each(worker, find_store, [disks.addresses])
            _for_each(worker, put, tasks)
    except OSError:
        if not written.failures:
            raise
    checksums, moved, strays, failures = written
    worker.reply = Written(dict(checksums), dict(moved), dict(strays), failures)


def read_box(worker: Worker, source: Source, box: Box, out: np.ndarray) -> int:
    """Fill `out` with a box of a saved array, and return how many bytes that took decoding.

    It involves no other rank and not the driver. It raises `StoreError` if a chunk has no sound
    copy, and `out` is then only partly filled.
    """
    return _scatter(worker, source, box, [(box, out)])


class Unloaded(Chunked):
    """A shard of a saved array."""

    def __init__(self, worker: Worker, source: Source, box: Box, flow: int) -> None:
        window = tuple(range(side.start, side.stop) for side in box)
        super().__init__(window, source.saved.chunk, np.dtype(source.saved.dtype), flow)
        self._worker, self._source, self._box = worker, source, box

    def _decode(self, box: Box, out: np.ndarray) -> None:
        place = tuple(slice(a.start + b.start, a.start + b.stop) for a, b in zip(self._box, box))
        self._worker.bytes_read += read_box(self._worker, self._source, place, out)


def stream(
    worker: Worker, _: list[Any], flow: int, source: Source, layout: Layout
) -> list[lazy.Local]:
    return [Unloaded(worker, source, layout.box(worker.rank), flow)]


def read(
    worker: Worker, _: list[Any], source: Source, stage: Layout, layout: Layout
) -> list[np.ndarray]:
    """This rank's shard in `layout`. It reads its box of `stage`, which has the same placements
    and nearly the same cuts, and trades the thin edges with its neighbours."""
    rank, dtype, failure = worker.rank, np.dtype(source.saved.dtype), None
    mine = layout.box(rank)
    out = memory.empty(extent(mine), dtype)
    spare, lacking = (
        {peer: (box, memory.empty(extent(box), dtype)) for peer, box in edges(a, b, rank).items()}
        for a, b in ((stage, layout), (layout, stage))
    )
    sums = list[int]()  # of the bits that are written to `out`, if it is on disk

    def note(target: np.ndarray, part: np.ndarray) -> None:
        if target is out and pages_of(out) and not failure_of(out):
            sums.append(spill.sum_of_bits(part))

    try:
        worker.bytes_read += _scatter(
            worker, source, stage.box(rank), [(mine, out), *spare.values()], note
        )
    except StoreError as error:
        failure = type(error), str(error)  # the other ranks must not be left waiting
    worker.transfer(*([(peer, x) for peer, (_, x) in side.items()] for side in (spare, lacking)))
    # If each rank had to find a silent store for itself, on another array, their waits would add.
    tree = Tree(worker, tuple(range(len(worker.mesh))), np.logical_or, to_all=True)
    with worker.uncounted():
        if tree.run([np.array([bool(failure and failure[0] is Unanswered)])], ())[0].any():
            _courier(source.disks, rank).give_up(_backlog(worker))
    if failure:
        raise failure[0](failure[1])
    for box, edge in lacking.values():
        out[relative(box, mine)] = edge
        note(out, edge)
    if sums and not worker.has_abandoned:
        spill.seal_now(out)
        spill.check_sum(out, sum(sums))
    return [out]


def carried(source: Source, check: Callable[[], object]) -> Source:
    """The source with its chunks in it, so that a thousand ranks need not ask one disk for them."""
    reader, indices = _Reader(source, _courier(source.disks, None)), list(source.saved.indices())

    def get(index: Index) -> bytes:
        with reader.sound_copy(index) as (data, _):
            return bytes(data)

    found = in_parallel(get, indices, waiting=check)
    if any(isinstance(data, OSError) for data in found):
        return source  # the workers will meet the error, and say what it is
    return source._replace(chunks=dict(zip(indices, found)))


def _scatter(
    worker: Worker,
    source: Source,
    wanted: Box,
    targets: Sequence[tuple[Box, np.ndarray]],
    note: Callable[[np.ndarray, np.ndarray], None] = lambda *_: None,
) -> int:
    """Read the chunks that `wanted` touches, into each target that they overlap. `note` is
    given each target with each part that goes into it."""

    def get(index: Index) -> None:
        place = saved.box(index)
        spill.trim(is_running=True)
        with reader.sound_copy(index) as (_, chunk):
            for box, array in targets:
                if (both := intersect(place, box)) is not None:
                    note(array, part := inside(chunk, relative(both, place)))
                    inside(array, relative(both, box))[...] = part
        worker.board[Slot.FILED] += math.prod(saved.chunk) * saved.itemsize

    saved, indices = source.saved, list(source.saved.indices(wanted))
    try:
        disks = source.disks._replace(operation=_backlog(worker))
        reader = _Reader(source._replace(disks=disks), _courier(disks, worker.rank))
        with worker.timing(Slot.READ):
            _for_each(worker, get, indices)
    except (StoreError, MeshError, MemoryError):
        raise
    except Exception as error:
        raise StoreError(f"rank {worker.rank} could not read its chunks: {error!r}") from None
    return len(indices) * math.prod(saved.chunk) * saved.itemsize


def _backlog(worker: Worker) -> str:
    """All the loads that a worker has before it are one operation, so that they wait for a silent
    disk only once. One that comes after a rest asks again."""
    return f"backlog {worker.rests}"


def _courier(disks: Disks, rank: int | None) -> Courier:
    own = None if rank is None else disks.own.get(rank)
    return courier_for(disks.addresses, own, "get", disks.crowd)


class _Reader:
    def __init__(self, source: Source, courier: Courier) -> None:
        self._source, self._courier, self._codec = source, courier, Codec(source.saved)
        self._rooms = deque[memoryview]()  # a fresh one for each chunk costs as much as the copy

    @contextlib.contextmanager
    def sound_copy(self, index: Index) -> Iterator[tuple[Any, np.ndarray]]:
        """A chunk that has passed its checksum, as it is stored and as an array."""
        if self._source.chunks:
            yield (data := self._source.chunks[index]), self._codec.decode(data)
            return
        try:
            room, data, chunk = self._fetch(self._courier, index)
        except StoreError as error:
            if isinstance(error, Unanswered) or not self._courier.own:
                raise
            # After a recovery this rank may be elsewhere, and the folder here another disk's.
            room, data, chunk = self._fetch(_courier(self._source.disks, None), index)
        yield data, chunk
        self._rooms.append(room)

    def _fetch(self, courier: Courier, index: Index) -> tuple[memoryview, Any, np.ndarray]:
        """Damaged copies that are met on the way are written again."""
        saved, disks, ticket, _ = self._source
        key = saved.key(index)

        def request(disk: str) -> tuple[memoryview, Any, np.ndarray]:
            try:
                room = self._rooms.pop()
            except IndexError:
                room = np.empty(saved.file_size + 1, np.uint8).data
            data = courier.links[disk].call("get", key, ticket, into=room)
            chunk = self._codec.decode(data)
            if not checksum_of(data).startswith(saved.mark(index)):
                raise ValueError("it is another chunk")
            return room, data, chunk

        rest = saved.preference(index, courier.links)
        homes = sorted(itertools.islice(rest, 2), key=lambda disk: disk != courier.own)
        order = itertools.chain(homes, rest)
        found, errors, _ = courier.race(order, request, 1, disks.operation, disks.absent)
        damaged = [disk for disk, error in errors.items() if isinstance(error, ValueError)]
        for room, data, chunk in found.values():
            for disk in damaged:
                with contextlib.suppress(OSError):
                    courier.links[disk].call("repair", key, data)
            return room, data, chunk
        lines = "".join(
            f"\n  {disk}: {'the copy is damaged' if disk in damaged else errors[disk]}"
            for disk in sorted(errors, key=lambda d: isinstance(errors[d], FileNotFoundError))[:8]
        )
        if all(isinstance(x, (TimeoutError, ConnectionError)) for x in errors.values()):
            raise Unanswered(f"the store has stopped answering{lines}")
        if any(map(may_pass, errors.values())):
            raise DiskAwayError(
                f"no sound copy of chunk {key} can be read for now, as a disk that may have one is "
                f"failing{lines}"
            )
        if all(map(_is_blank, courier.links.values())):
            raise DiskAwayError(f"the store is not there; it may have been unmounted{lines}")
        raise StoreError(
            f"no sound copy of chunk {key} is left: its version has been replaced or removed, or "
            f"more than one disk is lost{lines}"
        )


def _is_blank(disk: Any) -> bool:
    with contextlib.suppress(OSError):
        return is_blank(disk.call("seat"))
    return False


def _for_each(worker: Worker, function: Callable[[Any], None], tasks: Sequence[Any]) -> None:
    """The first failure ends it. Waiting counts as progress, as a disk has a limit of its own."""
    failures: list[OSError] = []

    def attempt(task: Any) -> None:
        try:
            if not (failures or worker.is_cancelled()):
                function(task)
        except OSError as error:
            failures.append(error)
        except Cancelled:
            pass
        advance()

    def advance() -> None:
        worker.board[Slot.PROGRESS] += 1

    in_parallel(attempt, tasks, THREADS, advance)
    worker.cancellation_point()
    if failures:
        raise failures[0]
