"""Saves and loads, as instructions. The driver handles manifests, and the workers all the data."""

import contextlib
import itertools
import math
import time
import warnings
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from skerry.driver import operations, progress
from skerry.driver.program import Program
from skerry.driver.recovery.record import Fetch, Source
from skerry.driver.recovery.supervisor import Supervisor
from skerry.driver.value import Value
from skerry.errors import StoreError
from skerry.io.store import chunks
from skerry.io.store.catalog import Catalog, Interrupted, Version, nonce
from skerry.io.store.disks.keys import key_of
from skerry.io.store.format.grids import Grid, grid_for, reading_layout, trade
from skerry.io.store.format.manifest import Saved
from skerry.io.store.places import Store
from skerry.layout import Layout, Spec
from skerry.plan.movement import resolved, route
from skerry.plan.plans import Plan
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker.shards import CHECK

MODULES = (
    "skerry.io.store.chunks",
    "skerry.io.store.format.zarr3",
)  # too slow to import in each worker
_ATTEMPTS = 3
_RESTARTS = 20  # of a load whose version is saved over while it is read
_BATCH = 8 * MiB  # on one worker

# Finding the disks is slow while one is silent, so a replay does it once.
_answering: weakref.WeakKeyDictionary[Program, chunks.Disks] = weakref.WeakKeyDictionary()


@dataclass(eq=False)
class Save(Task):
    """It has no results, so a replay leaves it out."""

    reads_lazy = True


@dataclass(eq=False)
class Load(Task):
    """It names one immutable version, so it gives the same bits whenever it is run, or fails."""


def save(program: Program, name: str, values: Mapping[str | None, Value]) -> None:
    from skerry.io.store.format import zarr3

    key_of(name)
    for label, value in values.items():
        zarr3.member_name(label)
        if value.dtype.char in "gG":
            raise TypeError(f"Zarr has no {value.dtype}; cast the array to save it")
    if program.keeper is None:
        for labels in _batches(values):
            program.emit(*_aligned([values[label] for label in labels]))
        return
    store = store_of(program)
    if store.has_one_disk:
        store.has_one_disk = False
        warnings.warn(
            "this store is one folder, so it has only one copy of each saved array and will not "
            "survive the loss of its disk. Use several machines or S3, or, if the folder is on "
            "a file system that keeps its own copies, pass store='file:///path'",
            stacklevel=4,
        )

    def attempt() -> list[Fetch]:
        version, current = _commit(program, name, values)
        store.publish(name, current)
        return [partial(_fetch, version, label, x.layout) for label, x in values.items()]

    program.keeper.saving(name, list(values.values()), attempt)


def shelve(new_name: Callable[[], str], value: Value) -> Source:
    """Save a checkpoint, under a name of its own."""
    name, store = new_name(), store_of(value.program)

    def discard() -> None:
        with store.catalog() as catalog:
            catalog.remove(name)

    version, _ = _commit(value.program, name, {None: value})
    return Source(partial(_fetch, version, None, value.layout), discard=discard)


def _commit(
    program: Program, name: str, values: Mapping[str | None, Value]
) -> tuple[Version, str | None]:
    """The version that was written, and the folder of the one that is now current."""
    for _ in range(_ATTEMPTS - 1):
        with contextlib.suppress(Interrupted):
            return _attempt(program, name, values)
    return _attempt(program, name, values)


def _attempt(
    program: Program, name: str, values: Mapping[str | None, Value]
) -> tuple[Version, str | None]:
    from skerry.io.store.format import zarr3

    store = store_of(program)
    with _catalog(program) as catalog:
        with catalog.saving(name) as draft:
            version, disks = draft.version, _disks(program, catalog)
            homes = _homes(program, draft.disks, disks.own, store.copies)
            for label, value in values.items():
                folder = f"{version.folder}/{zarr3.member_name(label)}"
                version.arrays[label] = _describe(folder, _reduced(value), homes)
            draft.begin(zarr3.metadata_files(name, version.folder, version.arrays.values()))
            with progress.job(f"saving {name}", sum(x.spec.nbytes for x in values.values())) as job:
                for labels in _batches(values):
                    job.stage(sum(values[label].spec.nbytes for label in labels))
                    step, blocks = _aligned([values[label] for label in labels])
                    arrays = [(version.arrays[label], x.layout) for label, x in zip(labels, blocks)]
                    replies = program.ask(step, blocks, (disks, arrays)).values()
                    if failures := [failure for reply in replies for failure in reply.failures]:
                        raise draft.failure(failures)
                    for label, (saved, _) in zip(labels, arrays):
                        own = (reply.checksums[saved.folder].items() for reply in replies)
                        version.arrays[label] = saved.marked(dict(itertools.chain(*own)))
                    del blocks
        return version, catalog.current.get(name)


def load(
    program: Program, name: str, choose: Callable[[str | None, Saved], Layout]
) -> dict[str | None, Value]:
    if program.keeper is None:
        return _load(program, name, choose)[1]
    version, found = program.keeper.restartable(partial(_load, program, name, choose))
    for label, value in found.items():
        program.keeper.loaded(name, value, partial(_fetch, version, label, value.layout))
    return found


def _load(
    program: Program, name: str, choose: Callable[[str | None, Saved], Layout]
) -> tuple[Version, dict[str | None, Value]]:
    with _catalog(program) as catalog:
        version = catalog.find(name)
        for _ in range(_RESTARTS):
            try:
                read = partial(_restore, program, disks=_disks(program, catalog))
                found = {label: read(x, choose(label, x)) for label, x in version.arrays.items()}
                if program.session:
                    nbytes = sum(x.spec.nbytes for x in found.values())
                    with progress.job(f"loading {name}", nbytes):
                        program.ask(CHECK, list(found.values()))
                return version, found
            except chunks.Unanswered:
                raise
            except StoreError:
                found, tried, version = {}, version, catalog.find(name)
                if version.folder == tried.folder:  # else it was replaced while we read it
                    raise
    raise StoreError(
        f"cannot load {name!r}: it was saved over {_RESTARTS} times while it was being read; "
        f"save it less often, or under a new name each time"
    )


def _restore(program: Program, saved: Saved, layout: Layout, disks: chunks.Disks) -> Value:
    """One saved array in exactly this layout. If it has gone, the value carries a `StoreError`."""
    stage, dtype = reading_layout(layout, saved.chunk), np.dtype(saved.dtype)
    edges = trade(stage, layout)  # which saves a copy of the whole shard
    result, (buffered, moved) = Spec(layout if edges else stage, dtype), edges or (0, 0)
    read = partial(chunks.read, saved=saved, stage=stage, layout=result.layout, disks=disks)
    scratch = chunks.THREADS * saved.file_size + buffered * dtype.itemsize
    plan = Plan("load", [])
    slot = plan.add(Load(read, (result,), moved * dtype.itemsize, scratch, may_fault=True))
    for step in route(result, layout, program.policy, in_place=False):
        slot = plan.add(step, slot, spends=True)
    return program.run(plan.returning(slot), [])[0]


def _fetch(version: Version, label: str | None, layout: Layout, program: Program) -> Value:
    """An array of a version that was loaded or saved earlier, for a recovery."""
    give_up, gone = time.monotonic() + store_of(program).rejoining, False
    while True:
        try:
            if program not in _answering:
                with _catalog(program) as catalog:
                    _answering[program] = _disks(program, catalog)
            value = _restore(program, version.arrays[label], layout, _answering[program])
            program.ask(CHECK, [value])
            return value
        except StoreError:
            _answering.pop(program, None)
            with contextlib.suppress(StoreError), _catalog(program) as catalog:
                gone = version.folder not in [found.folder for found in catalog.versions()]
            if gone or time.monotonic() > give_up:
                raise
        time.sleep(1)


def store_of(program: Program) -> Store:
    store = program.owner._store
    if store is None:
        raise StoreError("this mesh has no store; open it as sk.Mesh(shape, store=folder_or_url)")
    return store


def _catalog(program: Program) -> contextlib.AbstractContextManager[Catalog]:
    """The news that the mesh has failed must not wait for a slow store."""

    def check() -> None:
        session = program.session
        if session:  # a supervisor's own check would wait for a recovery instead of raising
            (session.current if isinstance(session, Supervisor) else session).check()

    return store_of(program).catalog(check)


def _reduced(value: Value) -> Spec:
    layout = resolved(value.spec, value.program.policy) if value.layout.partial else value.layout
    return Spec(layout, value.dtype)


def _batches(values: Mapping[str | None, Value]) -> Iterator[list[str | None]]:
    """Small arrays are written together, so that their syncs overlap. Large ones go alone."""
    batch: list[str | None] = []
    total = 0
    for label, value in values.items():
        nbytes = Spec(grid_for(_reduced(value)).layout, value.dtype).shard_bytes
        if batch and total + nbytes > _BATCH:
            yield batch
            batch, total = [], 0
        batch.append(label)
        total += nbytes
    if batch:
        yield batch


def _aligned(values: Sequence[Value]) -> tuple[Save, list[Value]]:
    """Reduce each value as a read would, and move what crosses its grid's lines."""
    grids = [grid_for(_reduced(value)) for value in values]
    blocks = [
        operations.align(operations.resolve(x), grid.layout) for x, grid in zip(values, grids)
    ]
    chunk = max(math.prod(grid.chunk) * x.dtype.itemsize for x, grid in zip(values, grids))
    return Save(chunks.write, scratch=chunks.BUFFERS * chunk, replies=True), blocks


def _describe(folder: str, spec: Spec, homes: Sequence[tuple[str, ...]]) -> Saved:
    grid: Grid = grid_for(spec)
    dtype = spec.dtype
    saved = Saved(folder, spec.shape, dtype.name, dtype.itemsize, grid.chunk, grid.block, ())
    blocks: dict[int, tuple[str, ...]] = {}
    for rank, own in enumerate(homes):
        if (first := next(saved.indices(grid.layout.box(rank)), None)) is not None:
            blocks.setdefault(saved.block_of(first), own)
    return saved._replace(homes=tuple(blocks[block] for block in range(len(blocks))))


def _homes(
    program: Program, disks: Sequence[str], own: Mapping[int, str], copies: int
) -> list[tuple[str, ...]]:
    """For each rank, its own machine's disk, and another that differs from its neighbours'."""
    found, places, count = [], {disk: k for k, disk in enumerate(disks)}, len(disks)
    for rank in range(math.prod(program.mesh)):
        first = places.get(own.get(rank, ""), rank % count)
        second = (first + 1 + rank % max(1, count - 1)) % count
        found.append((disks[first], disks[second])[:copies])
    return found


def _disks(program: Program, catalog: Catalog) -> chunks.Disks:
    """Those that answer, so that no worker waits for one that is known to be away."""
    store, seats = store_of(program), catalog.answering()
    # The program's own workers, which during a recovery are not yet the mesh's.
    hosts = program.session.hosts if program.session else ()
    places = ((rank, e.name or e.machine) for host in hosts for rank, e in host.workers.items())
    own = {rank: disk for rank, machine in places if (disk := store.disk_of(machine))}
    return chunks.Disks(tuple(catalog.fleet.addresses[disk] for disk in seats), own, nonce())
