"""Saves and loads, as instructions. The driver handles manifests, and the workers all the data."""

import contextlib
import math
import time
import warnings
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from skerry.cluster.session import Session
from skerry.driver import dry_run, operations
from skerry.driver.data import labelled
from skerry.driver.data.labelled import Description
from skerry.driver.display import progress
from skerry.driver.program import residency
from skerry.driver.program.graph import Node, Value, ancestors
from skerry.driver.program.lineage import Source
from skerry.driver.program.program import Program
from skerry.errors import NotSavedError, PlanError, StoreError
from skerry.io.store import chunks, reading
from skerry.io.store.format import cuts
from skerry.io.store.format.grids import Slab, grid_for, pace_for, reading_layout, slabs, trade
from skerry.io.store.format.keys import split_version
from skerry.io.store.format.labels import Labels
from skerry.io.store.format.manifest import Saved
from skerry.io.store.knowledge import Call
from skerry.io.store.locations import Machines, Store
from skerry.io.store.pins import Pin
from skerry.io.store.saving import Order, batches, check_names
from skerry.io.store.versions import Label, Version
from skerry.layout import Layout, Spec
from skerry.layout.chunks import decoded_in
from skerry.layout.tiles import extent, intersect
from skerry.ops import placing
from skerry.plan.movement import resolved
from skerry.plan.steps import Reading, Task
from skerry.system.watchdog import TICK
from skerry.units import MiB
from skerry.worker.chunked import Read
from skerry.worker.shards import CHECK

Choose = Callable[[Label, tuple[int, ...], np.dtype], Layout]  # where a saved array is to lie
Times = Mapping[Label, np.dtype]  # of the values that are the ticks of dates or durations

WORTH_MOVING = 512 * MiB  # of a shard, which takes about as long to fetch as workers do to start
_MOST_BLOCKS = 256  # that a shard may span, and still be worth finding a home for
_MOVED_AT_ONCE = 16 * MiB  # a shard up to this size is not worth cutting into slabs
_UNPINNED_SHARE = 0.25  # of a worker's free memory, which a load with no pin may fill at once
# What a dry run has pretended to save, so that it can go on to plan the load.
_Saves = dict[str, tuple[dict[Label, Spec], Description | None]]  # by name
_imagined = weakref.WeakKeyDictionary[object, dict[object, _Saves]]()
_begun = weakref.WeakKeyDictionary[object, set[str]]()  # the stores that it has pretended to begin


@dataclass(eq=False)
class Save(Task):
    reading = Reading.BOXES


@dataclass(eq=False)
class Load(Task):
    """It names one immutable version, so it gives the same bits whenever it is run, or fails."""

    decoded: int = 0

    stays_loaded = True


@dataclass(eq=False)
class LoadByChunks(Read):
    """The same elements, for a selection of them or for an array that is too large to keep."""

    at_once: Load | None = None

    stays_loaded = True


@dataclass(eq=False, kw_only=True)
class _Stored(Source):
    place: tuple[Version, Label, Layout]  # with the layout in which the shards are its boxes
    starts: np.ndarray | None = None  # see `Reread`


def save(
    program: Program,
    name: str,
    values: Mapping[Label, Value],
    times: Times,
    call: Call | None,
    copies: int | None = None,
    description: Description | None = None,
) -> Version | None:
    """It returns the version that it has committed, unless it is a dry run."""
    specs = {label: _reduced(value) for label, value in values.items()}
    check_names(name, specs)
    if copies is not None and program.owner._store:
        store_of(program).checked_copies(copies)
    dry_run.check_write(program)
    if program.checkpoints is None:
        program.flush()  # as a real save does
        for labels in batches(specs):
            for slab in _slabs(batch := [values[label] for label in labels]):
                program.tell(*_aligned(batch, slab))
        _imagined_by(program)[name] = _with_times(specs, times), description and description.copy()
        dry_run.end_write(program)
        return None
    store = store_of(program)
    store.need_begun()  # before anything is computed for it
    if store.has_one_disk:
        store.has_one_disk = False
        warnings.warn(
            "this store is one folder, so it has only one copy of each saved array and will not "
            "survive the loss of its disk. Use several machines or S3, or, if the folder is on "
            "a file system that keeps its own copies, pass store='file:///path'",
            stacklevel=6,
        )

    commit_ids, committed = list[str](), list[Version]()

    def attempt(pinned: bool) -> list[Source]:
        version = _commit(program, name, values, commit_ids, call, times, copies, description)
        committed.append(version)
        pin = pin_if_current(program, version) if pinned else None
        places = ((version, label, x.layout) for label, x in values.items())
        return [stored(*x, pin, name) for x in places]

    program.checkpoints.saving(name, list(values.values()), attempt)
    program.checkpoints.note_replaced(store.pins.replaced())
    return committed[-1]


def stored(
    version: Version,
    label: Label,
    layout: Layout,
    pin: Pin | None,
    name: str | None = None,
    starts: np.ndarray | None = None,
) -> Source:
    fetch = partial(_fetch, version, label, layout, pin=pin, starts=starts)
    return _Stored(fetch, name=name, pin=pin, place=(version, label, layout), starts=starts)


def hold(program: Program, version: Version, pin: Pin | None) -> None:
    """Keep a version until this epoch ends, since a replacement would read it again."""
    session = _session(program)
    if session and (history := session.coordinator.history) and version.folder not in history.pins:
        history.pins[version.folder] = pin or pin_if_current(program, version)


def pin_if_current(program: Program, version: Version) -> Pin | None:
    """Another driver may have replaced it already, and then the lineage must be kept instead."""
    try:
        pin = store_of(program).pin(version.name, _check(program))
    except StoreError:  # the save is committed, whatever has become of the store since
        return None
    return pin if pin.is_held and pin.version.folder == version.folder else None


class Reread(NamedTuple):
    """Where each rank, alone, can read its shard of a value from the store."""

    version: Version
    label: Label
    saved_as: Layout
    pin: Pin | None  # which lasts for as long as anything refers to it
    # If the saved array is several flat ones that were joined: where each of this one's parts is.
    starts: np.ndarray | None = None

    def task(self, spec: Spec, program: Program) -> Task:
        version, label, saved_as, _, starts = self
        source = store_of(program).source(version, label, _machines(program), _check(program))
        read = partial(
            chunks.read_alone, source=source, saved_as=saved_as, spec=spec, starts=starts
        )
        scratch = reading.scratch_for(source.saved, pace_for(spec.shard_bytes))
        return Task(read, (spec,), scratch=scratch)


def reread(node: Node) -> Reread | None:
    sound = (x for x in node.sources if isinstance(x, _Stored) and not x.is_doubted)
    places = [Reread(*x.place, None if x.discard else x.pin, x.starts) for x in sound]
    if isinstance(load := node.renew, _Renewal):
        places.append(Reread(load.pin.version, load.label, node.spec.layout, load.pin))
    return next((place for place in places if place.saved_as.plain), None)


def has_room(program: Program, nbytes: int) -> bool:
    with contextlib.suppress(StoreError), store_of(program).catalog(_check(program)) as catalog:
        room: float = sum(catalog.disk_pool.ask(catalog.answering(), "room").values())
        return room >= catalog.copies * nbytes
    return False


def _commit(
    program: Program,
    name: str,
    values: Mapping[Label, Value],
    commit_ids: list[str] | None = None,
    call: Call | None = None,
    times: Times | None = None,
    copies: int | None = None,
    description: Description | None = None,
) -> Version:
    def write(labels: list[Label], order: Order) -> Iterator[chunks.Written]:
        job.stage(sum(values[label].spec.nbytes for label in labels))
        for slab in _slabs(batch := [values[label] for label in labels]):
            yield from (replies := program.ask(*_aligned(batch, slab), (*order, slab)).values())
            if any(reply.failures for reply in replies):
                return

    specs = _with_times({label: _reduced(value) for label, value in values.items()}, times or {})
    with progress.job(f"saving {name}", sum(x.spec.nbytes for x in values.values())) as job:
        store, check = store_of(program), _check(program)
        how = (
            _machines(program),
            write,
            check,
            [] if commit_ids is None else commit_ids,
            call,
            copies,
        )
        labels = description.labels if description else None
        save = partial(store.save, name, specs, *how, labels, partial(_machines, program))
        try:
            return save()
        except StoreError as error:
            if "No space" not in str(error) or not _drop_logs(program):
                raise
        return save()


def _drop_logs(program: Program) -> bool:
    """They may be on the store's disks. Returns whether there were any."""
    if not (supervisor := program.supervisor) or supervisor.is_replaying:
        return False
    if not supervisor.current.drop_logs():
        return False
    program.ask(CHECK)
    time.sleep(TICK)  # Their files go in the background.
    return True


def _with_times(specs: Mapping[Label, Spec], times: Times) -> dict[Label, Spec]:
    return {label: x._replace(dtype=times.get(label, x.dtype)) for label, x in specs.items()}


def _imagined_by(program: Program) -> _Saves:
    """The meshes of an explained job share those of each store."""
    if program.checkpoints is not None:
        return {}
    store = program.owner._store
    return _imagined.setdefault(dry_run.explanation() or program, {}).setdefault(
        store and store.where, {}
    )


def imagine_begun(scope: dry_run.Scope, store: Store) -> None:
    """Have a dry run's loads find this store empty, if it has yet to be begun."""
    try:
        store.need_begun()
    except StoreError:
        _begun.setdefault(scope, set()).add(store.where)


def load(
    program: Program, name: str, chooser: Callable[[Labels | None], Choose]
) -> tuple[dict[Label, tuple[Value, np.dtype]], Description | None, Callable[[], object]]:
    """The version is found and pinned now. The workers read it in the background, and again
    whenever they have had to drop it. Each value comes with the dtype that it was saved as.

    The function that is returned last gives this mesh leave to replace that version. Call it once
    nothing can keep the arrays from the script.
    """

    def restored(
        sources: Mapping[Label, reading.Source], about: Description | None, pin: Pin | None = None
    ) -> dict[Label, tuple[Value, np.dtype]]:
        rest = {k: x for k, x in sources.items() if not (about and k in about.elements)}
        return _restore_all(program, rest, chooser(about.labels if about else None), pin)

    if imagined := _imagined_by(program).get(name):
        specs, about = imagined
        loaded = restored({k: _imagine(x) for k, x in specs.items()}, about)
        return loaded, about and about.copy(), bool
    store, machines, check = store_of(program), _machines(program), _check(program)

    def find() -> tuple[Pin | None, Version, dict[Label, reading.Source]]:
        if program.checkpoints is None:
            if store.where in _begun.get(dry_run.here() or program, ()):
                raise NotSavedError(f"nothing is saved as {name!r} in this store")
            version = store.find(name, dry_run=True)
            sources = {x: store.source(version, x, machines, check) for x in version.arrays}
            return None, version, sources
        program.owner._cleanup.arm()
        pin = store.pin(name, check)
        program.checkpoints.note_replaced(store.pins.replaced())
        _go_to_chunks(program, pin.version, chooser(pin.version.labels))
        hold(program, pin.version, pin)
        sources = {x: pin.source(x, _machines(program), check) for x in pin.version.arrays}
        return pin, pin.version, sources

    def read() -> tuple[Pin | None, dict[Label, reading.Source], Description | None]:
        pin, version, sources = find()
        return pin, sources, labelled.read(version.labels, sources, check)

    pin, sources, about = program.checkpoints.restartable(read) if program.checkpoints else read()
    loaded = restored(sources, about, pin)
    if pin and not pin.is_held:  # Nothing keeps the version.
        _read_if_roomy(program, [value for value, _ in loaded.values()])
    if not pin:
        return loaded, about, bool
    return loaded, about, partial(store.knowledge.note_version, *split_version(pin.version.folder))


def _read_if_roomy(program: Program, values: Sequence[Value]) -> None:
    """In memory they give way to any later work. On the spill disk they would not."""
    graph, ledger = program.graph, program.ledger
    graph.collect()
    limit = math.inf if ledger.limit is None else residency.usable_limit(graph, ledger)
    if sum(x.spec.shard_bytes for x in values) <= _UNPINNED_SHARE * (limit - graph.nbytes):
        with contextlib.suppress(PlanError):
            program.compute(values, alone=True)
            program.ask(CHECK)


def _restore_all(
    program: Program,
    sources: Mapping[Label, reading.Source],
    choose: Choose,
    pin: Pin | None = None,
) -> dict[Label, tuple[Value, np.dtype]]:
    def layout(label: Label, saved: Saved) -> Layout:
        return cuts.restored(saved, choose(label, saved.shape, np.dtype(saved.dtype)))

    return {
        k: (
            _restore(program, k, x, layout(k, x.saved), pin),
            np.dtype(x.saved.times or x.saved.dtype),
        )
        for k, x in sources.items()
    }


def _go_to_chunks(program: Program, version: Version, choose: Choose) -> None:
    """A machine reads its own disk several times as fast as another's, so for a large array it
    pays to start the workers again."""
    label = max(version.arrays, key=lambda label: version.arrays[label].nbytes, default=None)
    saved, size = version.arrays.get(label), math.prod(program.mesh)
    if not (saved and saved.nbytes >= size * WORTH_MOVING and program.supervisor):
        return
    layout, store = choose(label, saved.shape, np.dtype(saved.dtype)), store_of(program)
    ranks = defaultdict[str | None, list[int]](list)
    sides = tuple(side * count for side, count in zip(saved.chunk, saved.block))
    coarse = saved._replace(chunk=sides, block=(1,) * len(sides))  # whose files are the blocks
    for rank in range(size) if layout.plain else ():
        box, held = layout.box(rank), Counter[str]()
        for index in coarse.indices(box) if coarse.count(box) <= _MOST_BLOCKS else ():
            share = math.prod(extent(intersect(coarse.box(index), box) or ()))
            held.update(dict.fromkeys(saved.homes[coarse.block_of(index)], share))
        # On a mesh of another shape a shard spans many disks, and none of them is its home.
        most = max([math.prod(extent(box)) / 4, *held.values()])
        for disk in (x for x in held if held[x] == most):
            ranks[disk].append(rank)
    program.supervisor.move_to(lambda machine: ranks[store.disk_of(machine)])


def _imagine(spec: Spec) -> reading.Source:
    """The chunks that a save would have made, on no disk."""
    saved = grid_for(spec).saved("", spec)._replace(cuts=cuts.of(spec.layout))
    return reading.Source(saved, reading.Disks((), {}))


def _emit(program: Program, step: Load, source: reading.Source) -> list[Value]:
    """The schedule decides whether it is loaded at once, or read as a file is."""
    (spec,), chunk = step.results, source.saved.grain
    if not (spec.shape and spec.layout.plain):
        return program.emit(step)
    function = partial(chunks.stream, source=source, layout=spec.layout)
    scratch = reading.scratch_for(source.saved, pace_for(spec.shard_bytes))
    window = tuple(map(range, spec.shape))
    read = LoadByChunks(function, (spec,), 0, scratch, window=window, grain=chunk, at_once=step)
    read.function = partial(function, flow=read.flow)
    return program.emit(read)


def _restore(
    program: Program, label: Label, source: reading.Source, layout: Layout, pin: Pin | None = None
) -> Value:
    """One saved array in exactly this layout. If it has gone, the value carries a `StoreError`."""
    stage, dtype = reading_layout(layout, source.saved.grain), np.dtype(source.saved.dtype)
    edges = trade(stage, layout)  # which saves a copy of the whole shard
    result, (buffered, moved) = Spec(layout if edges else stage, dtype), edges or (0, 0)
    read = partial(chunks.read, source=source, stage=stage, layout=result.layout)
    pace = pace_for(stage.largest * dtype.itemsize)
    scratch = reading.scratch_for(source.saved, pace) + buffered * dtype.itemsize
    count = decoded_in(tuple(map(range, stage.shape)), source.saved.grain, stage)
    decoded = count * dtype.itemsize
    step = Load(read, (result,), moved * dtype.itemsize, scratch, True, decoded=decoded)
    (value,) = _emit(program, step, source)
    if pin:
        value.node.pin, value.node.renew = pin, _Renewal(value.node.step, pin, label)
    value = operations.redistribute(value, layout)
    value.node.is_loaded = True
    return value


@dataclass
class _Renewal:
    step: Any
    pin: Pin
    label: Label

    def __call__(self, program: Program) -> Any:
        """The same load, with the disks and the ranks where they are now."""
        source = self.pin.source(self.label, _machines(program), _check(program))
        hold(program, self.pin.version, self.pin)

        def renewed(load: Any) -> Any:
            return replace(load, function=partial(load.function, source=source))

        step, at_once = renewed(self.step), self.step.at_once
        return replace(step, at_once=renewed(at_once)) if at_once else step


def _fetch(
    version: Version,
    label: Label,
    layout: Layout,
    program: Program,
    pin: Pin | None = None,
    starts: np.ndarray | None = None,
) -> Value:
    """An array of a version that was loaded or saved earlier, for a recovery."""
    if starts is None:
        source = store_of(program).source(version, label, _machines(program), _check(program))
        value = _restore(program, label, source, layout)
    else:
        spec = Spec(layout, np.dtype(version.arrays[label].dtype))
        task = Reread(version, label, layout, pin, starts).task(spec, program)
        (value,) = program.emit(Load(task.function, (spec,), 0, task.scratch, True, alone=True))
    value.node.is_asked = True  # It carries no pin, so nothing is given up on the strength of it.
    program.ask(CHECK, [value])
    hold(program, version, pin)
    return value


def store_of(program: Program) -> Store:
    store = program.owner._store
    if store is None:
        raise StoreError("this mesh has no store; open it as sk.Mesh(shape, store=folder_or_url)")
    return store


def _check(program: Program) -> Callable[[], None]:
    """The news that the mesh has failed must not wait for a slow store."""

    def check() -> None:
        if session := _session(program):  # A supervisor's own check would wait for a recovery.
            session.check()

    return check


def _session(program: Program) -> Session | None:
    if supervisor := program.supervisor:
        return supervisor.newest if supervisor.is_replaying else supervisor.current
    return session if isinstance(session := program.session, Session) else None


def _reduced(value: Value) -> Spec:
    layout = resolved(value.spec, value.program.policy) if value.layout.partial else value.layout
    return Spec(layout, value.dtype)


def _slabs(values: Sequence[Value]) -> Sequence[Slab | None]:
    """Most of a factored array lies outside its worker's block, so it is moved and written a slab
    at a time. What has yet to be read from a file goes at once, or each slab might read it all."""
    x = values[0]
    if len(values) > 1 or x.layout.plain or x.layout.partial or x.spec.shard_bytes < _MOVED_AT_ONCE:
        return [None]
    nodes = ancestors([x.node], lambda node: node.name is not None)
    is_unread = any(node.name is None and node.step.decoded for node in nodes)
    return [None] if is_unread else slabs(x.spec) or [None]


def _aligned(values: Sequence[Value], slab: Slab | None) -> tuple[Save, list[Value]]:
    """Reduce each value as a read would, and move what crosses its grid's lines."""
    grids = [grid_for(_reduced(value)) for value in values]
    blocks = [
        _slab_of(x, grid.layout, *slab)
        if slab
        else operations.align(operations.resolve(x), grid.layout)
        for x, grid in zip(values, grids)
    ]
    scratch = max(chunks.scratch_for(y.saved("", x.spec), y.layout) for x, y in zip(values, grids))
    step = Save(chunks.write, scratch=scratch, replies=True, may_defer_error=True, alone=True)
    step.blocks = tuple(grid.inner for grid in grids)
    return step, blocks


def _slab_of(x: Value, layout: Layout, axis: int, start: int, stop: int) -> Value:
    runs = tuple(range(*span)[start:stop] for (span,) in layout.dims[axis].spans)
    return operations.apply(placing.slab_alignment, [x], layout, axis, runs)[0]


def _machines(program: Program) -> Machines:
    """Those of the program's own workers, which during a recovery are not yet the mesh's."""
    agents = program.session.agents if program.session else ()
    return {rank: e.name or e.machine for agent in agents for rank, e in agent.workers.items()}
