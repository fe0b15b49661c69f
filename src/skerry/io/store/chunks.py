"""A worker's part in a save or a load: its own chunks, a few at a time."""

import errno
import itertools
import socket
import threading
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import Cancelled, MeshError, StoreError
from skerry.io.store.balancing import Balancer
from skerry.io.store.disks.direct import is_worth_caching
from skerry.io.store.disks.hedged_client import hedged_client_for
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.format import frames
from skerry.io.store.format.codec import Encoder
from skerry.io.store.format.grids import PEERS, STREAMS, Pace, Slab, edges, pace_for
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.reading import Disks, Piece, Reader, Source, Unanswered
from skerry.io.store.writing import FileWriter, Job
from skerry.layout import Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.layout.tiles import Box, extent, inside, intersect, relative
from skerry.net import rooms, values
from skerry.plan.steps import acting
from skerry.system.threads import in_parallel
from skerry.units import MiB
from skerry.worker import lazy, memory
from skerry.worker.chunked import Chunked
from skerry.worker.context import Slot, Worker
from skerry.worker.spill import failure_of, pages_of, spill
from skerry.worker.tree import Tree

_GOLDEN = 0.618  # Any few of its multiples in a row have fractions that are far apart.
_SMALL_FILE, _SMALL_STREAMS = 1 * MiB, 6


class Target(NamedTuple):
    """One array of a staged write."""

    saved: Saved
    layout: Layout  # in which each shard is whole files
    metadata: Mapping[str, str]  # for a disk that was not planned for, and so lacks its folder
    appends: bool = True  # whether the store takes a file a piece at a time


@values.record
class Written(NamedTuple):
    """One rank's reply. Each dict is by the array's folder."""

    files: dict[str, dict[Index, tuple[int, str, tuple[str, ...]]]]  # size, checksum and homes
    moved: dict[str, dict[Index, list[str]]]  # the disks of files that are not on their homes
    strays: dict[str, list[tuple[str, str]]]  # disks, and the files that they may be left with
    failures: list[tuple[str, OSError]]  # each with its disk


def scratch_for(saved: Saved, layout: Layout) -> int:
    """What a save needs."""
    return STREAMS * _for_a_stream(saved, pace_for(layout.largest * saved.itemsize))


def _for_a_stream(saved: Saved, pace: Pace) -> int:
    """It may have left one request behind."""
    least = Encoder.least_room(saved)
    piece = min(max(pace.piece, least), least * saved.chunks_in_file)
    return 2 * piece + (1 + bool(saved.codec)) * saved.grain_bytes


def _afforded(pace: Pace, nbytes: int) -> Pace:
    """`nbytes` is what each stream takes."""
    return pace._replace(streams=STREAMS + memory.spare_for(nbytes, pace.streams - STREAMS))


@acting
def write(
    worker: Worker,
    shards: list[Any],
    disks: Disks,
    targets: Sequence[Target],
    slab: Slab | None = None,
) -> None:
    """Write and sync this rank's block of each array, or the `slab` of it that the shard holds,
    and reply with what was `Written`.

    A successor adds to the staged write that its rank's earlier worker began, and that one may yet
    wake. It can then spoil nothing, as it has the same bytes, and gives a file its name only when
    whole.
    """

    def put(task: tuple[Job, Balancer]) -> None:
        job, balancer = task
        with balancer.next_file() as (index, homes):
            if not (file := FileWriter(job, index, homes)).write():
                written.failures.extend(file.errors.items())
                raise StoreError
        written.files[folder := job.saved.folder][index] = file.size, file.mark, homes
        written.strays[folder] += file.strays + balancer.strays(index, file.holders)
        if set(file.holders) != set(homes):
            written.moved[folder][index] = file.holders

    def sizes(folder: str, disk: str) -> Any:
        if disk in placed.absent:
            raise TimeoutError("it does not answer")
        group = next((x for x in disks.groups if disk in x), hedged_client.links)
        return hedged_client.ask(disk, group, "sizes", folder)

    def read(number: int, box: Box, place: Box) -> np.ndarray:
        with computing:  # a lazy shard is not made for two threads
            chunk = lazy.read(lent[number], relative(place, box))
            worker.board[Slot.FILED] += chunk.nbytes
            worker.board[Slot.PROGRESS] += 1
        return chunk

    def prepare(target: Target, disk: str) -> None:
        if (disk, target.saved.folder) not in begun:
            hedged_client.links[disk].call("begin", target.metadata)
            begun.add((disk, target.saved.folder))

    def find_store(shared: Sequence[DiskAddress]) -> None:
        for address in shared:
            error = OSError(
                errno.ENODEV,
                f"a worker on {socket.gethostname()} does not see this store at {address.where}. "
                f"Give the mesh a store that all its machines share",
            )
            try:
                if hedged_client.links[address.name].call("seat")["roster"][0] == disks.identity:
                    return
            except OSError as failure:
                error = failure
        written.failures.append((shared[-1].name, error))
        raise StoreError

    def poll() -> None:
        if worker.is_cancelled() or written.failures or ended.is_set():
            raise Cancelled

    if worker.deferred_error:  # which is the reply
        return
    if worker.repeater and worker.repeater.may_clash:  # The save then takes a fresh staged write.
        worker.reply = Written({}, {}, {}, [(f"rank {worker.rank}", OSError("it was replaced"))])
        return
    own = (placed := _as_placed(disks, worker)).own.get(worker.rank)
    pace = max(pace_for(x.layout.largest * x.saved.itemsize) for x in targets)
    purpose = "long put" if pace.streams > PEERS else "put"
    hedged_client = hedged_client_for(disks.addresses, own, purpose, disks.crowd, disks.patience)
    written = Written(defaultdict(dict), defaultdict(dict), defaultdict(list), [])
    computing, begun = threading.Lock(), set[tuple[str, str]]()
    cores, ended = threading.Semaphore(worker.cores), threading.Event()
    streams, piece = _afforded(pace, max(_for_a_stream(x.saved, pace) for x in targets))
    lent, tasks, small = list(shards), list[tuple[Job, Balancer]](), list[tuple[Job, Balancer]]()
    for number, target in enumerate(targets):
        if target.layout.is_first_copy(worker.rank):
            box, saved = target.layout.box(worker.rank), target.saved
            box = slab.of(box) if slab else box
            most = piece if target.appends else Encoder.least_room(saved) * saved.chunks_in_file
            is_cached = is_worth_caching(target.layout.largest * saved.itemsize, worker.cores)
            how = hedged_client, disks.operation, Pace(streams, most), is_cached, cores, poll
            listing = partial(sizes, saved.folder)
            job = Job(saved, partial(read, number, box), partial(prepare, target), listing, *how)
            job = job._replace(is_atomic=bool(worker.repeater), former=disks.own.get(worker.rank))
            job = job._replace(kept=worker.repeater.kept_copies if worker.repeater else None)
            job = job._replace(groups=disks.groups, racks=disks.racks, absent=placed.absent)
            is_small = len(targets) > 1 and saved.file_bytes <= _SMALL_FILE
            files = list(saved.indices(box))
            balancer = Balancer(saved, files, listing, job.kept is not None)
            (small if is_small else tasks).extend([(job, balancer)] * len(files))
    # A small file is mostly a wait for its sync, so those have streams of their own.
    more = memory.spare_for(4 * _SMALL_FILE, min(len(small), _SMALL_STREAMS))
    lanes = (
        [(tasks, streams), (small, more)] if tasks and more else [(small + tasks, streams + more)]
    )
    try:
        with worker.timing(Slot.WROTE), memory.recycling():
            if disks.identity and not any(address.server for address in disks.addresses):
                _for_each(worker, find_store, ([disks.addresses], 1))
            _for_each(worker, put, *lanes)
    except OSError:
        if not written.failures:
            raise
    finally:
        ended.set()  # An error in the data does not wait for the other files.
        lent.clear()  # A request to a lost disk, or its error, would keep a whole shard alive.
        rooms.release()
    found, moved, strays, failures = written
    worker.reply = Written(dict(found), dict(moved), dict(strays), failures)


def read_box(worker: Worker, source: Source, box: Box, out: np.ndarray) -> int:
    """Fill `out` with a box of a saved array, and return how many bytes that took decoding.

    It involves no other rank and not the driver. It raises `StoreError` if a chunk has no sound
    copy, and `out` is then only partly filled.
    """
    return _scatter(
        worker, Reader(source, worker.rank, out.nbytes, worker.cores), box, [(box, out)]
    )


def read_alone(
    worker: Worker, _: list[Any], source: Source, saved_as: Layout, spec: Spec, starts: Any
) -> list[np.ndarray]:
    """Read this rank's shard of `spec`, which is its box of `saved_as` in another shape. If that is
    flat, its parts may have other `starts` in the saved array."""
    out = memory.empty(spec.layout.local_shape(worker.rank), spec.dtype)
    words = out.reshape(-1).view(source.saved.dtype)  # as which long doubles are checkpointed
    box, reader = saved_as.box(worker.rank), _reader(worker, source, saved_as)
    if starts is not None:
        start = int(starts[parts_by_rank(worker.mesh, saved_as.dims[0].axes)[worker.rank]])
        box = (slice(start, start + words.size),)
    sums = list[int]()  # of the bits that are written to `out`, if it is on disk

    def note(_: np.ndarray, part: np.ndarray) -> None:
        if pages_of(out) and not failure_of(out):
            sums.append(spill.sum_of_bits(part))

    _scatter(worker, reader, box, [(box, words.reshape(extent(box)))], note)
    rooms.release()
    _seal(worker, out, sums)
    return [out]


class Unloaded(Chunked):
    """A shard of a saved array."""

    def __init__(self, worker: Worker, source: Source, layout: Layout, flow: int) -> None:
        self._worker, self._box = worker, layout.box(worker.rank)
        window = tuple(range(side.start, side.stop) for side in self._box)
        super().__init__(window, source.saved.grain, np.dtype(source.saved.dtype), flow)
        self._reader = _reader(worker, source, layout)

    def _decode(self, box: Box, out: np.ndarray) -> None:
        place = tuple(slice(a.start + b.start, a.start + b.stop) for a, b in zip(self._box, box))
        self._worker.bytes_read += _scatter(self._worker, self._reader, place, [(place, out)])


def stream(
    worker: Worker, _: list[Any], flow: int, source: Source, layout: Layout
) -> list[lazy.Local]:
    return [Unloaded(worker, source, layout, flow)]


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
        reader, targets = _reader(worker, source, stage), [(mine, out), *spare.values()]
        worker.bytes_read += _scatter(worker, reader, stage.box(rank), targets, note)
    except StoreError as error:
        failure = type(error), str(error)  # the other ranks must not be left waiting
    rooms.release()
    worker.transfer(*([(peer, x) for peer, (_, x) in side.items()] for side in (spare, lacking)))
    # If each rank had to find a silent store for itself, on another array, their waits would add.
    is_silent = bool(failure and failure[0] is Unanswered)
    if not all(min(dim.lengths) for dim in stage.dims):  # Otherwise all have asked it just now.
        tree = Tree(worker, tuple(range(len(worker.mesh))), np.logical_or, to_all=True)
        with worker.uncounted():
            is_silent = bool(tree.run([np.array([is_silent])], ())[0].any())
    if is_silent:
        _as_placed(source.disks, worker).hedged_client(rank).give_up(_backlog(worker))
    if failure:
        raise failure[0](failure[1])
    for box, edge in lacking.values():
        out[relative(box, mine)] = edge
        note(out, edge)
    _seal(worker, out, sums)
    return [out]


def _seal(worker: Worker, out: np.ndarray, sums: list[int]) -> None:
    if sums and not worker.has_abandoned:
        spill.seal_now(out)
        spill.check_sum(out, sum(sums))


def carried(source: Source, check: Callable[[], object]) -> Source:
    """The source with its chunks in it, so that a thousand ranks need not ask one disk for them."""
    reader, indices = Reader(source), list(source.saved.indices())
    found = in_parallel(reader.whole_file, indices, waiting=check)
    if any(isinstance(data, OSError) for data in found):
        return source  # the workers will meet the error, and say what it is
    return source._replace(chunks=dict(zip(indices, found)))


def _as_placed(disks: Disks, worker: Worker) -> Disks:
    """A successor may be on another machine than the driver thought, whose disk may be lost, with
    others."""
    if worker.disk in (None, former := disks.own.get(worker.rank, "")):
        return disks
    own = {worker.rank: worker.disk} if worker.disk else {}
    return disks._replace(
        own=own, absent=disks.absent | {former, *worker.lost_disks} - {worker.disk}
    )


def _reader(worker: Worker, source: Source, layout: Layout) -> Reader:
    size = layout.largest * source.saved.itemsize
    source = source._replace(disks=_as_placed(source.disks, worker))
    return Reader(
        source, worker.rank, size, worker.cores, is_shared=layout.ways(layout.replicas) > 1
    )


def _scatter(
    worker: Worker,
    reader: Reader,
    wanted: Box,
    targets: Sequence[tuple[Box, np.ndarray]],
    note: Callable[[np.ndarray, np.ndarray], None] = lambda *_: None,
) -> int:
    """Read the chunks that `wanted` touches, into each target that they overlap. `note` is
    given each spilled target with each part that goes into it."""

    def plan(index: Index) -> None:
        pieces = reader.pieces(index, wanted)
        if len(pieces) == 1:
            get(pieces[0])
        else:
            later.append(pieces)

    def place_chunk(place: Box, chunk: frames.Decoded) -> None:
        for box, array in targets:
            if (both := intersect(place, box)) is None:
                continue
            part, out = relative(both, place), inside(array, relative(both, box))
            if pages_of(array):
                note(array, elements := frames.elements(chunk, part))
                out[...] = elements
            else:
                frames.place(chunk, part, out)

    def get(piece: Piece) -> None:
        spill.trim(is_running=True)
        reader.read(piece, place_chunk)
        counts.append(size := len(piece.places) * reader.saved.grain_bytes)
        worker.board[Slot.FILED] += size

    later, counts = list[list[Piece]](), list[int]()
    try:
        reader.operation = _backlog(worker)
        streams = reader.hedges = _afforded(reader.pace, reader.for_a_stream).streams
        with worker.timing(Slot.READ):
            _for_each(worker, plan, (list(reader.saved.indices(wanted)), streams))
            # Many streams hide the links' delays. At the own disk they would queue for the cores,
            # until it seemed slow, and its pieces were fetched from afar.
            far = sum(not reader.is_near(pieces[0]) for pieces in later)
            few = worker.cores + STREAMS + 2 * streams * far // max(1, len(later))
            _for_each(worker, get, (in_turns(later), min(streams, few)))
    except (StoreError, MeshError, MemoryError):
        raise
    except Exception as error:
        raise StoreError(f"rank {worker.rank} could not read its chunks: {error!r}") from None
    return sum(counts)


def in_turns(files: Sequence[list[Piece]]) -> list[Piece]:
    """The files take turns, since each may be on another disk. Each starts at another point, as
    neighbours fill the same huge pages, and two threads that meet at a fresh one both clear it."""
    starts = (int(k * _GOLDEN % 1 * len(pieces)) for k, pieces in enumerate(files))
    turns = itertools.zip_longest(*(x[start:] + x[:start] for x, start in zip(files, starts)))
    return [piece for turn in turns for piece in turn if piece]


def _backlog(worker: Worker) -> str:
    """All the loads that a worker has before it are one operation, so that they wait for a silent
    disk only once. One that comes after a rest asks again."""
    return f"backlog {worker.rests}"


def _for_each(
    worker: Worker, function: Callable[[Any], None], *lanes: tuple[Sequence[Any], int]
) -> None:
    """Each lane is some tasks, and how many threads do them. The first failure ends them all.
    Waiting counts as progress, as a disk has a limit of its own."""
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

    def run(lane: tuple[Sequence[Any], int]) -> None:
        in_parallel(attempt, *lane, advance)

    if len(lanes) > 1:
        in_parallel(run, lanes)
    else:
        run(*lanes)
    try:
        worker.cancellation_point()
        if failures:
            raise failures[0]
    finally:
        failures.clear()  # Their tracebacks lead back here, and to the shard that was being read.
