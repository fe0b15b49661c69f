"""Data between the driver and the workers: `asarray` one way, and `to_numpy` the other."""

import _thread
import contextlib
import itertools
import math
import os
import pickle
import re
import threading
import warnings
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from skerry.cluster.local import machine_memory
from skerry.cluster.session import Payload
from skerry.driver import hooks, operations
from skerry.driver.data import scalars
from skerry.driver.display import progress
from skerry.driver.program import sites
from skerry.driver.program.deferred import Formula
from skerry.driver.program.graph import Value, ancestors
from skerry.driver.program.program import Program
from skerry.errors import Cancelled, DiskAwayError, MeshError, PlanError, UpperBoundWarning
from skerry.layout import Layout, Spec
from skerry.layout.tiles import Box, extent, inside, intersect, relative, tiles
from skerry.net.mailbox import Mailbox
from skerry.ops import indexing, placing, points, views
from skerry.ops.creation import in_runs, pick, stretches
from skerry.ops.placing import layout_for
from skerry.plan.engine import plan_for
from skerry.plan.kernel import ShapeDtype
from skerry.plan.movement import room_for
from skerry.plan.operation import Rule
from skerry.plan.steps import Download, Step, Upload
from skerry.system.linux import ProcessTree
from skerry.units import KiB, MiB, format_bytes
from skerry.worker.shards import CHECK

_UPLOAD = Upload()
_INLINE = 16 * KiB  # arrays up to this size travel inside their instruction
_IN_FLIGHT = 64 * MiB
_CARRIED = 8 * MiB  # at a time, from one mesh to another
_UNCHECKED = 8 * MiB  # To find the room for a smaller read would take longer than the read.
_COPIERS = 4  # threads
_Turn = list[tuple[list[int], Box, np.ndarray]]  # a tile for each shard, and the ranks that hold it
_WIDE_ROW, _MOST_ROWS = 512 * KiB, 1024
_FEW_RUNS = 8


def upload(program: Program, data: np.ndarray, layout: Layout) -> Value:
    spec = Spec(layout.with_partial(()), operations.checked_dtype(data.dtype))
    if data.nbytes <= _INLINE:
        value = operations.generate(program, spec, pick, data.astype(spec.dtype))
        if program.has_deferred and not data.ndim:  # xarray gives `where` its constants so
            value.deferred = Formula(pickle.dumps(np.array(data, spec.dtype)))
    elif program.checkpoints:
        value = program.checkpoints.uploading(data, partial(_filled, spec))
    else:
        value = _filled(spec, data, program)
    return operations.redistribute(value, layout)


def as_runs(program: Program, line: np.ndarray) -> Value | None:
    """Have the workers make a long line of integers, if it is a few runs of equal ones. An upload
    would end the batch, and a loop of statistics would then plan all its earlier turns again."""
    starts = np.flatnonzero(np.append(True, line[1:] != line[:-1]))
    if not starts.nbytes <= _INLINE < line.nbytes:
        return None
    dtype = operations.checked_dtype(line.dtype)
    spec = Spec(layout_for(program.mesh, program.policy, line.shape, dtype, None), dtype)
    return operations.generate(program, spec, in_runs, starts, line[starts].astype(dtype))


def upload_by_tiles(
    program: Program, read: Callable[[Box], np.ndarray], dtype: np.dtype, layout: Layout
) -> Value:
    """Like `upload`, for another mesh's array. `read` gives a box of that."""
    spec = Spec(layout.with_partial(()), dtype)
    if program.session and spec.nbytes <= _CARRIED:
        return upload(program, read(tuple(slice(0, size) for size in spec.shape)), layout)
    failures: list[MeshError] = []

    def fill() -> Value:
        (value,) = program.emit(room_for(spec, program.policy))
        program.compute([value])
        holders = _holders(spec.layout)
        for box in tiles(spec.shape, _CARRIED // dtype.itemsize) if program.session else ():
            try:
                tile = read(box)
            except MeshError as error:  # It must not be taken for a failure of this mesh.
                program.raise_if_failed()
                failures.append(error)
                raise _SourceFailed from None
            payloads: list[Payload] = [
                (ranks, (relative(part, own), np.ascontiguousarray(tile[relative(part, box)])))
                for own, ranks in holders
                if (part := intersect(own, box))
            ]
            program.wait()  # The workers took in the last tile while this one was being read.
            program.tell(_UPLOAD, [value], payloads=payloads)
        return value

    with contextlib.suppress(_SourceFailed):
        value = program.checkpoints.receiving(fill) if program.checkpoints else fill()
        return operations.redistribute(value, layout)
    raise failures.pop()


class _SourceFailed(Exception):
    pass


def computed(value: Value) -> Value:
    """Reduced, and stored unless it is a view."""
    value = operations.resolve(value)
    if value.node.name is None and not (value.node.step.view or value.node.is_passed):
        value.program.compute([value])
    return value


def apply_to_data(rule: Rule, operands: Sequence[Value | np.ndarray], *params: Hashable) -> Value:
    """Like `operations.apply`, but each NumPy operand is uploaded where the plan wants it."""
    program = operations.program_of([x for x in operands if isinstance(x, Value)])
    plan = plan_for(rule, specs_of(operands), program.policy, *params)
    if on_plan := hooks.on_plan.get():
        on_plan(plan, ())
    values = [
        x if isinstance(x, Value) else upload(program, x, spec.layout)
        for x, spec in zip(operands, plan.specs)
    ]
    return program.run(plan, values)[0]


def specs_of(operands: Sequence[Value | np.ndarray]) -> tuple[Spec | ShapeDtype, ...]:
    return tuple(x.spec if isinstance(x, Value) else ShapeDtype(x.shape, x.dtype) for x in operands)


def take(
    x: Value, dims: tuple[int, ...], indices: Sequence[Value | np.ndarray], place: int
) -> Value:
    """See `indexing.gather`. An index from NumPy has been checked, and counts from the front."""
    if (runs := _few_runs(x, dims, indices)) and place == dims[0]:
        return operations.copy(operations.apply(views.picking, [x], place, runs)[0])
    known = [index for index in indices if isinstance(index, np.ndarray)]
    if len(known) == len(indices) and points.are_few(x.spec, dims, known, x.program.policy):
        places, layout, which = points.by_owner(x.spec, dims, known)
        operands = [x, upload(x.program, places, layout)]
        (picked,) = operations.apply(points.points, operands, dims, place)
        return take(picked, (place,), [which], place)
    cuts = indexing.ascending_cuts(x.spec, dims, indices)
    once = indexing.is_permutation(x.spec, dims, indices)
    return apply_to_data(indexing.gather, [x, *indices], dims, place, cuts, once)


def take_stretches(x: Value, axis: int, starts: np.ndarray, lengths: np.ndarray) -> Value:
    """`take`, by an index that is too long for the driver, and so is made by the workers. It has
    the same plan. Stretches that run past the end of the axis repeat its last element."""
    program, dim, stops = x.program, x.layout.dims[axis], lengths.cumsum()
    ends = np.minimum(starts + lengths, dim.size)
    repeats = starts + lengths - ends
    if not dim.axes and repeats.sum() + np.count_nonzero(starts[1:] != ends[:-1]) < _FEW_RUNS:
        runs: list[range] = []
        for start, end, more in zip(starts.tolist(), ends.tolist(), repeats.tolist(), strict=True):
            start = runs.pop().start if runs and runs[-1].stop == start else start
            runs += [range(start, end), *[range(end - 1, end)] * more]
        return operations.copy(operations.apply(views.picking, [x], axis, tuple(runs))[0])
    cuts = None
    if dim.plain and dim.axes and (ends[:-1] - 1 <= starts[1:]).all():
        before = (
            stops[-1] if c == dim.size else (c - starts).clip(0, lengths).sum() for c in dim.cuts
        )
        cuts = indexing.cuts_if_even(dim, list(map(int, before)))
    wanted = ShapeDtype((int(stops[-1]),), np.min_scalar_type(-dim.size - 1))
    plan = plan_for(indexing.gather, (x.spec, wanted), program.policy, (axis,), axis, cuts, False)
    if on_plan := hooks.on_plan.get():
        on_plan(plan, ())
    table = stops, starts - (stops - lengths), dim.size - 1
    return program.run(plan, [x, operations.generate(program, plan.specs[1], stretches, *table)])[0]


def _shuffles_wide_rows(x: Value, dims: tuple[int, ...], index: np.ndarray) -> bool:
    """An exchange copies each row once, where routing copies it three times. But it must be planned
    for these very rows, sends every repeat, and cannot free a source as a permutation sends it."""
    dim = x.layout.dims[dims[0]]
    is_wide = x.spec.shard_bytes >= _WIDE_ROW * dim.longest and len(index) <= _MOST_ROWS
    is_shuffled = dim.plain and dim.parts > 1 and bool((index[1:] < index[:-1]).any())
    is_varied = is_wide and is_shuffled and 2 * len(np.unique(index)) > len(index)
    return is_varied and not indexing.is_permutation(x.spec, dims, [index])


def _few_runs(
    x: Value, dims: tuple[int, ...], indices: Sequence[Value | np.ndarray]
) -> tuple[range, ...]:
    """An index of a few stretches is as good as slices, which a selection can be taken through."""
    index, dim = indices[0], x.layout.dims[dims[0]]
    if (
        len(indices) > 1
        or not isinstance(index, np.ndarray)
        or index.ndim != 1
        or not x.spec.nbytes
    ):
        return ()
    starts = np.flatnonzero(np.diff(index) != 1) + 1
    is_few = len(starts) < _FEW_RUNS and not (dim.axes and 4 * index.size > dim.size)
    if not (index.size and (is_few or _shuffles_wide_rows(x, dims, index))):
        return ()
    return tuple(range(run[0], run[-1] + 1) for run in np.split(index, starts))


def raise_errors_of(values: Sequence[Value], check: Step = CHECK) -> None:
    """Wait for some values, and raise now any error that reading them would."""
    program = operations.program_of(values)
    if program.job:
        program.job.raise_errors_of(values)
    else:
        (program.ask if program.session else program.tell)(check, values)


def read_size(value: Value, bound: Any, beside: Value | None = None) -> Any:
    """Wait for numbers that a shape depends on. A dry run takes their `bound`, and says so.

    `beside` is another result of the same step. One that its batch does not keep cannot be spilled.
    """
    program = value.program
    if beside is not None and not beside.node.is_passed:
        program.compute([beside, value])
    if program.session is not None:
        return download(value)
    raise_errors_of([value])  # so that its batch ends where the real one will
    program.ledger.bounds += 1
    warnings.warn(
        f"a shape depends on the data, so this dry run goes on with an upper bound, at "
        f"{sites.describe(program.site)}",
        UpperBoundWarning,
        stacklevel=1,
    )
    return np.broadcast_to(bound, value.shape)


def read_or_assume(value: Value, assumed: Any, is_bound: bool = False) -> np.ndarray:
    """Wait for a few numbers. A dry run counts the read, and goes on with those that are `assumed`.
    If they choose the costlier of two ways, then what follows `is_bound`."""
    if (program := value.program).session is not None:
        return download(value)
    if value.layout.partial or not value.layout.plain:
        (value,) = operations.apply(placing.readable, [value])
    raise_errors_of([value])  # so that its batch ends where the real one will
    program.ledger.bounds += is_bound
    return np.broadcast_to(np.asarray(assumed, value.dtype), value.shape)


def download(value: Value) -> np.ndarray:
    job = value.program.job
    return job.read(value, _past_a_full_disk) if job else _past_a_full_disk(value)


def _past_a_full_disk(value: Value) -> np.ndarray:
    """What found no room to spill is computed once more, since that may have been long ago."""
    program, cancellations = value.program, value.program.cancellations
    try:
        return _from_workers(value)
    except DiskAwayError as error:
        # Restartable work holds half-made values, which cannot be computed again.
        if not error.is_of_spill or getattr(program.session, "is_in_restartable", True):
            raise
    program.cancel()  # The workers are idle, and only drop what has this error.
    program.finish_cancelling()
    if program.cancellations > cancellations:
        raise Cancelled
    return _from_workers(value)


def _from_workers(value: Value) -> np.ndarray:
    if (known := scalars.recall(value)) is not None:
        return known
    _check_room(value, value.spec.nbytes)
    whole = np.empty(value.shape, value.dtype)
    if value.layout.partial or not value.layout.plain:
        (value,) = operations.apply(placing.readable, [value])
    step, layout = _download(value.spec), value.layout
    out = whole.reshape(value.shape)
    program, index, missing = value.program, 0, out.size
    # The workers fill one mailbox while the other is being emptied.
    mailboxes = _mailboxes(value)
    copying = _Copying([])

    def read_next() -> int:
        nonlocal index, mailboxes, copying
        agents, mailbox = program.session and program.session.agents, mailboxes[index % 2]
        replies = program.ask(step, [value], (index, mailbox and mailbox.slot(0)))
        if mailbox and program.session and program.session.agents is not agents:
            mailboxes = _mailboxes(value)  # a worker that was replaced might still write there
            return 0
        index, copies = index + 1, []
        if missing and not replies:
            raise MeshError("no worker sent the rest of this array, which is a bug in Skerry")
        for rank, (box, tile) in replies.items():
            if tile is None and mailbox:
                tile = mailbox.array(rank, extent(box), out.dtype)
            copies.append((inside(inside(out, layout.box(rank)), box), tile))
        copying.wait()
        copying = _Copying(copies)
        return sum(tile.size for _, tile in copies)

    missing -= read_next()  # which first waits for the value to be computed
    if missing:
        value = _stored_for_tiles(value)
        with progress.job("reading", missing * out.itemsize) as job:
            while missing:
                missing -= (count := read_next())
                job.stage(count * out.itemsize)
                if index == 2:  # By now the workers hold all that they will.
                    _check_room(value, missing * out.itemsize)
    copying.wait()
    return whole


def _check_room(value: Value, nbytes: int) -> None:
    """Raise unless the driver has room for the `nbytes` of a value that have yet to be read."""
    if nbytes > _UNCHECKED and nbytes > (room := _driver_room()):
        raise PlanError(
            f"reading {value.spec} needs {format_bytes(value.spec.nbytes)} "
            f"({value.spec.nbytes} bytes) on the driver, whose limit is {format_bytes(room)}, most "
            f"of its free memory. A slice or a reduction of up to that size would fit; or save it"
        )


def _stored_for_tiles(value: Value) -> Value:
    """Otherwise it would be made again for every tile, unless it only shows what is stored."""
    if value.node.name is None and not value.node.step.view:
        value.program.compute([value])
        return value
    shown = ancestors([value.node], lambda x: x.name is not None or not x.step.view)
    if any(x.name is None and not x.step.view for x in shown):
        # A copy is freed when the read ends. With no room for one, the read is only slow.
        with contextlib.suppress(PlanError), value.program.aside():
            value.program.compute([own := operations.align(operations.copy(value), value.layout)])
            return own
    return value


def pieces_of(value: Value) -> Iterator[tuple[int, np.ndarray]]:
    """A stored value of one dimension, a tile at a time, and where each begins. A tile lasts only
    until the next is asked for. It must be within `restartable`, so that no worker is replaced."""
    step, missing, turns = _download(value.spec), value.layout.size, itertools.count()
    mailbox = _mailboxes(value)[0]
    with progress.job("keeping a copy", value.spec.nbytes) as job:
        while missing:
            replies = value.program.ask(step, [value], (next(turns), mailbox and mailbox.slot(0)))
            if not replies:
                raise MeshError("no worker sent the rest of this array, which is a bug in Skerry")
            for rank, (box, tile) in replies.items():
                if tile is None and mailbox:
                    tile = mailbox.array(rank, extent(box), value.dtype)
                yield value.layout.box(rank)[0].start + box[0].start, tile
                missing -= tile.size
                job.stage(tile.nbytes)


def uploader(spec: Spec) -> Callable[[np.ndarray, Program], Value]:
    """What uploads data for a recovery, and so keeps no further copy of it."""
    return partial(_filled, spec)


def _filled(spec: Spec, data: np.ndarray, program: Program) -> Value:
    (value,) = program.emit(room_for(spec, program.policy))
    program.compute([value])
    if program.session:
        _fill(value, data)
    return value


def _holders(layout: Layout) -> list[tuple[Box, list[int]]]:
    """Each different shard's box, and the ranks that hold it."""
    holders: dict[tuple[tuple[int, int], ...], list[int]] = {}
    for rank in range(math.prod(layout.mesh)):
        holders.setdefault(tuple((s.start, s.stop) for s in layout.box(rank)), []).append(rank)
    return [(layout.box(ranks[0]), ranks) for ranks in holders.values()]


def _fill(value: Value, data: np.ndarray) -> None:
    limit = _tile_size(value.spec)
    shards = [(ranks, data[box]) for box, ranks in _holders(value.layout)]
    queues = [(ranks, shard, tiles(shard.shape, limit)) for ranks, shard in shards]
    mailboxes = _mailboxes(value)

    def take_turn(mailbox: Mailbox | None) -> tuple[_Turn, _Copying]:
        turn = [
            (ranks, box, shard[box])
            for ranks, shard, boxes in queues
            for box in itertools.islice(boxes, 1)
        ]
        copies = [(mailbox.array(r[0], x.shape, value.dtype), x) for r, _, x in turn if mailbox]
        return turn, _Copying(copies)

    def send(turn: _Turn, mailbox: Mailbox | None) -> bool:
        payloads: list[Payload] = [
            (ranks, (box, mailbox.slot(ranks[0]) if mailbox else np.ascontiguousarray(tile)))
            for ranks, box, tile in turn
        ]
        value.program.tell(_UPLOAD, [value], payloads=payloads)
        was_read = value.program.wait()
        return not mailbox or all(was_read.get(r) is True for ranks, _ in payloads for r in ranks)

    # The workers empty one mailbox while the other is being filled.
    turn, copying = take_turn(mailboxes[0])
    while turn:
        copying.wait()
        following, copying = take_turn(mailboxes[1])
        if not send(turn, mailboxes[0]):
            mailboxes = [None, None]
            send(turn, None)
        turn, mailboxes = following, mailboxes[::-1]


class _Copying:
    """Copies tiles on a few threads, or at once if they are small.

    It waits on plain locks, since Ctrl-C can leave one of `threading`'s conditions held for good.
    """

    def __init__(self, copies: Sequence[tuple[np.ndarray, np.ndarray]]) -> None:
        self._copies, self._running = iter(copies), list[threading.Lock]()
        self._error: Exception | None = None
        nbytes = sum(into.nbytes for into, _ in copies)
        for _ in range(min(len(copies), nbytes // MiB, _COPIERS)):
            (running := threading.Lock()).acquire()
            with contextlib.suppress(RuntimeError):  # no more threads are allowed
                _thread.start_new_thread(self._help, (running,))
                self._running.append(running)

    def wait(self) -> None:
        self._copy()
        while self._running:
            self._running.pop().acquire()
        if self._error:
            raise self._error

    def _help(self, running: threading.Lock) -> None:
        try:
            self._copy()
        except Exception as error:
            self._error = error
        running.release()

    def _copy(self) -> None:
        for into, tile in self._copies:  # each goes to the one thread that takes it
            into[...] = tile


def _mailboxes(value: Value) -> list[Mailbox | None]:
    """Two, each with a slot for each rank, unless the array is too small to gain by them. A mesh
    that can have replacements does without: they could not read one again, and a worker that has
    been replaced could still write to it."""
    spec, supervisor = value.spec, value.program.owner._supervisor
    with contextlib.suppress(OSError):
        if spec.nbytes > MiB and not (supervisor and supervisor.newest.keeps_logs):
            slots, slot_bytes = math.prod(spec.layout.mesh), _tile_size(spec) * spec.dtype.itemsize
            return [Mailbox(slots, slot_bytes), Mailbox(slots, slot_bytes)]
    return [None, None]


def _tile_size(spec: Spec) -> int:
    shards = math.prod(dim.parts for dim in spec.layout.dims)
    nbytes = min(max(MiB, spec.shard_bytes // 32), _IN_FLIGHT // max(shards, 8))
    return nbytes // spec.dtype.itemsize


@lru_cache(maxsize=1024)
def _download(spec: Spec) -> Download:
    return Download(spec, _tile_size(spec))


def _driver_room() -> int:
    """Most of the memory that the driver could still take. Under Slurm or in a container it has a
    limit below its machine's, which it shares with any local workers."""
    machine, limit = _memory_in("/proc/meminfo"), machine_memory()
    room = machine["MemAvailable"]
    if limit < machine["MemTotal"]:
        family = os.getpid(), *ProcessTree().descendants(os.getpid())
        held = [_memory_in(f"/proc/{pid}/status") for pid in family]
        shared = max(x["RssShmem"] for x in held)  # It is mostly the same pages in each.
        room = min(room, limit - shared - sum(x["RssAnon"] for x in held))
    return int(0.8 * max(0, room))


def _memory_in(path: str) -> Counter[str]:
    """The sizes in a file of /proc, in bytes. A process that has ended has none."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        sizes = re.findall(rb"(?m)^(\w+):\s+(\d+) kB$", Path(path).read_bytes())
        return Counter({name.decode(): int(size) * KiB for name, size in sizes})
    return Counter()
