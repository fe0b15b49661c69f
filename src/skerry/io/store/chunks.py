"""A worker's part in a save or a load: its own chunks, a few at a time."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import MeshError, StoreError
from skerry.io.store import silence
from skerry.io.store.disks.fleet import Fleet, in_parallel
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.format.grids import edges
from skerry.io.store.format.manifest import Index, Saved, checksum_of
from skerry.layout import Layout
from skerry.layout.tiles import extent, inside, intersect, relative, whole
from skerry.worker import lazy, memory
from skerry.worker.context import Slot, Worker

THREADS = 2  # chunks that one worker has in hand, so that it works while a disk does
BUFFERS = THREADS + 2  # of a chunk's size
_LONGEST_WAIT = 150.0  # seconds for one chunk


class Disks(NamedTuple):
    addresses: tuple[DiskAddress, ...]
    own: Mapping[int, str]  # the disk of each rank's machine, if it has one
    operation: str = ""  # tells one load from the next


class Unanswered(StoreError):
    """No disk answered at all, so it is no use asking them why."""


class Written(NamedTuple):
    checksums: dict[str, dict[Index, str]]  # by the array's folder
    failures: list[tuple[str, OSError]]  # each with its disk


def write(
    worker: Worker, shards: list[Any], disks: Disks, arrays: Sequence[tuple[Saved, Layout]]
) -> None:
    """Write and sync this rank's block of each array, and reply with what was `Written`."""
    from skerry.io.store.format.zarr3 import Codec

    def put(task: tuple[Saved, Codec, lazy.Local, tuple[slice, ...], Index]) -> None:
        saved, codec, shard, box, index = task
        place = intersect(saved.box(index), box) or ()
        with computing:  # a lazy shard is not made for two threads
            chunk = lazy.read(shard, relative(place, box))
            if chunk.shape != saved.chunk or not chunk.flags.c_contiguous:
                padded = np.ndarray(saved.chunk, chunk.dtype, room)
                if chunk.shape != saved.chunk:
                    padded[...] = 0
                padded[whole(chunk.shape)], chunk = chunk, padded
            data = codec.encode(chunk)
            del chunk
        checksums[saved.folder][index] = checksum_of(data)
        for home in saved.homes[saved.block_of(index)]:
            fleet.call(home, "put", saved.key(index), data)
        worker.board[Slot.FILED] += math.prod(extent(place)) * shard.dtype.itemsize

    tasks, computing = [], threading.Lock()
    checksums = {saved.folder: dict[Index, str]() for saved, _ in arrays}
    room = np.empty(max(saved.file_size for saved, _ in arrays), np.uint8)
    for shard, (saved, layout) in zip(shards, arrays, strict=True):
        if layout.is_first_copy(worker.rank):
            box, codec = layout.box(worker.rank), Codec(saved)
            tasks += [(saved, codec, shard, box, index) for index in saved.indices(box)]
    with contextlib.closing(Fleet(disks.addresses, disks.own.get(worker.rank))) as fleet:
        try:
            _for_each(worker, put, tasks)
            worker.reply = Written(checksums, [])
        except OSError:
            if not fleet.errors:
                raise
            worker.reply = Written({}, list(fleet.errors.items()))


def read(
    worker: Worker, _: list[Any], saved: Saved, stage: Layout, layout: Layout, disks: Disks
) -> list[np.ndarray]:
    """This rank's shard in `layout`. It reads its box of `stage`, which has the same placements
    and nearly the same cuts, and trades the thin edges with its neighbours."""
    from skerry.io.store.format.zarr3 import Codec

    def get(index: Index) -> None:
        room, place = rooms.room.data, saved.box(index)
        chunk = _sound_copy(fleet, saved, index, own, known.heard_of, codec.decode, room)
        for box, array in targets:
            if (common := intersect(place, box)) is not None:
                inside(array, relative(common, box))[...] = inside(chunk, relative(common, place))
        worker.board[Slot.FILED] += math.prod(extent(place)) * dtype.itemsize

    rank, dtype, codec = worker.rank, np.dtype(saved.dtype), Codec(saved)
    mine, own, rooms = layout.box(rank), disks.own.get(rank), _Rooms(saved.file_size + 1)
    out = memory.empty(extent(mine), dtype)
    spare, lacking = (
        {peer: (box, memory.empty(extent(box), dtype)) for peer, box in edges(a, b, rank).items()}
        for a, b in ((stage, layout), (layout, stage))
    )
    targets, failure = [(mine, out), *spare.values()], None
    known = silence.during(disks.operation) if disks.operation else silence.Silence()
    with contextlib.closing(Fleet(disks.addresses, own, known.met)) as fleet:
        try:
            _for_each(worker, get, list(saved.indices(stage.box(rank))))
        except StoreError as error:
            failure = type(error), str(error)  # the other ranks must not be left waiting
        except (MeshError, MemoryError):
            raise
        except Exception as error:
            failure = StoreError, f"rank {rank} could not read its chunks: {error!r}"
    worker.transfer(*([(peer, x) for peer, (_, x) in side.items()] for side in (spare, lacking)))
    known.share(worker, list(fleet.addresses), failed=bool(failure))
    if failure:
        raise failure[0](failure[1])
    for box, edge in lacking.values():
        out[relative(box, mine)] = edge
    return [out]


class _Rooms(threading.local):
    """A buffer for each thread. A fresh one for each chunk would cost as much as the copy."""

    def __init__(self, nbytes: int) -> None:
        self.room = np.empty(nbytes, np.uint8)


def _sound_copy(
    fleet: Fleet,
    saved: Saved,
    index: Index,
    own: str | None,
    doubted: set[str],
    decode: Callable[[Any], np.ndarray],
    room: memoryview,
) -> np.ndarray:
    """The first copy that passes its checksum. Damaged ones on the way are written again."""
    key, block, damaged = saved.key(index), saved.block_of(index), []
    disks = saved.preference(block, fleet.addresses)
    nearest = sorted(disks[:2], key=lambda disk: disk != own) + disks[2:]
    for disk in sorted(nearest, key=lambda disk: disk in doubted and disk != own):
        try:
            chunk = decode(data := fleet.call(disk, "get", key, into=room))
            if not checksum_of(data).startswith(saved.mark(index)):
                raise ValueError("it is another chunk")
        except OSError:
            continue
        except ValueError:
            damaged.append(disk)
            continue
        for other in damaged:
            with contextlib.suppress(OSError):
                fleet.call(other, "mend", key, data)
        return chunk
    if fleet.silent.issuperset(disks):
        raise Unanswered(f"the store has stopped answering{fleet.troubles()}")
    raise StoreError(
        f"no sound copy of chunk {key} is left: its version has been replaced or removed, or "
        f"more than one disk is lost"
        + "".join(f"\n  {disk}: the copy is damaged" for disk in damaged)
        + fleet.troubles()
    )


def _for_each(worker: Worker, function: Callable[[Any], None], tasks: Sequence[Any]) -> None:
    """Waiting for a disk counts as progress, but not for ever. The first failure ends it."""
    failures: list[OSError] = []
    last = time.monotonic()

    def attempt(task: Any) -> None:
        nonlocal last
        try:
            if not failures:
                function(task)
        except OSError as error:
            failures.append(error)
        last = time.monotonic()
        worker.board[Slot.PROGRESS] += 1

    def waiting() -> None:
        if time.monotonic() - last < _LONGEST_WAIT:
            worker.board[Slot.PROGRESS] += 1

    in_parallel(attempt, tasks, THREADS, waiting)
    if failures:
        raise failures[0]
