"""Saves and loads, as instructions. The driver handles manifests, and the workers all the data."""

import math
import secrets
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from functools import partial

import numpy as np

from skerry.driver import operations
from skerry.driver.program import Program
from skerry.driver.recovery.record import Fetch, Source
from skerry.driver.value import Value
from skerry.errors import StoreError
from skerry.layout import Layout, Spec
from skerry.plan.movement import resolved, route
from skerry.plan.plans import Plan
from skerry.plan.steps import Task
from skerry.store import chunks
from skerry.store.catalog import Draft, Version
from skerry.store.disks.keys import key_of
from skerry.store.format.grids import Grid, grid_for, reading_layout
from skerry.store.format.manifest import Saved
from skerry.store.places import Store
from skerry.worker.shards import CHECK

CHECKPOINTS = "skerry-checkpoints"


@dataclass(eq=False)
class Save(Task):
    """It has no results, so a replay leaves it out."""

    reads_lazy = True


@dataclass(eq=False)
class Load(Task):
    """It names one immutable version, so it gives the same bits whenever it is run, or fails."""


def save(program: Program, name: str, values: Mapping[str | None, Value]) -> None:
    from skerry.store.format import zarr3

    key_of(name)
    for label, value in values.items():
        zarr3.member_name(label)
        if value.dtype.char in "gG":
            raise TypeError(f"Zarr has no {value.dtype}; cast the array to save it")
    if program.keeper is None:
        for value in values.values():
            _write(program, value, None)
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
        return [_fetcher(version.arrays[label], x.layout) for label, x in values.items()]

    program.keeper.saving(name, list(values.values()), attempt)


def shelve(value: Value) -> Source:
    """Save a checkpoint, under a name of its own."""
    name, store = f"{CHECKPOINTS}/{date.today()}-{secrets.token_hex(8)}", store_of(value.program)

    def discard() -> None:
        with store.catalog() as catalog:
            catalog.remove(name)

    version, _ = _commit(value.program, name, {None: value})
    return Source(_fetcher(version.arrays[None], value.layout), discard=discard)


def _commit(
    program: Program, name: str, values: Mapping[str | None, Value]
) -> tuple[Version, str | None]:
    """The version that was written, and the folder of the one that is now current."""
    from skerry.store.format import zarr3

    store = store_of(program)
    with store.catalog() as catalog:
        with catalog.saving(name) as draft:
            version, disks = draft.version, _disks(program, store)
            homes = _homes(program, draft.disks, disks.own, store.copies)
            for label, value in values.items():
                folder = f"{version.folder}/{zarr3.member_name(label)}"
                version.arrays[label] = _describe(folder, _reduced(value), homes)
            draft.begin(zarr3.metadata_files(name, version.folder, version.arrays.values()))
            for label, value in values.items():
                _write(program, value, (draft, version.arrays[label], disks))
        return version, catalog.current.get(name)


def load(
    program: Program, name: str, choose: Callable[[str | None, Saved], Layout]
) -> dict[str | None, Value]:
    if program.keeper is None:
        return _load(program, name, choose)[1]
    version, found = program.keeper.restartable(partial(_load, program, name, choose))
    for label, value in found.items():
        program.keeper.loaded(name, value, _fetcher(version.arrays[label], value.layout))
    return found


def _load(
    program: Program, name: str, choose: Callable[[str | None, Saved], Layout]
) -> tuple[Version, dict[str | None, Value]]:
    store = store_of(program)
    with store.catalog() as catalog:
        version = catalog.find(name)
        while True:
            try:
                found = {k: restore(program, x, choose(k, x)) for k, x in version.arrays.items()}
                if program.session:
                    program.ask(CHECK, list(found.values()))
                return version, found
            except StoreError:
                found, tried, version = {}, version, catalog.find(name)
                if version.folder == tried.folder:  # else it was replaced while we read it
                    raise


def restore(program: Program, saved: Saved, layout: Layout) -> Value:
    """One saved array in exactly this layout. If it has gone, the value carries a `StoreError`."""
    stage = Spec(reading_layout(layout, saved.chunk), np.dtype(saved.dtype))
    disks = _disks(program, store_of(program))
    read = partial(chunks.read, saved=saved, layout=stage.layout, disks=disks)
    scratch = chunks.THREADS * saved.file_size
    plan = Plan("load", [])
    slot = plan.add(Load(read, (stage,), scratch=scratch, may_fault=True))
    for step in route(stage, layout, program.policy, in_place=False):
        slot = plan.add(step, slot, spends=True)
    return program.run(plan.returning(slot), [])[0]


def _fetcher(saved: Saved, layout: Layout) -> Fetch:
    return partial(restore, saved=saved, layout=layout)


def store_of(program: Program) -> Store:
    store: Store | None = program.owner._store
    if store is None:
        raise StoreError("this mesh has no store; open it as sk.Mesh(shape, store=folder_or_url)")
    return store


def _reduced(value: Value) -> Spec:
    layout = resolved(value.spec, value.program.policy) if value.layout.partial else value.layout
    return Spec(layout, value.dtype)


def _write(program: Program, value: Value, to: tuple[Draft, Saved, chunks.Disks] | None) -> None:
    """Reduce `value` as a read would, move what crosses the grid's lines, and write it."""
    grid = grid_for(_reduced(value))
    value = operations.align(operations.resolve(value), grid.layout)
    scratch = chunks.BUFFERS * math.prod(grid.chunk) * value.dtype.itemsize
    step = Save(chunks.write, scratch=scratch, replies=True)
    if to is None:
        program.emit(step, [value])
        return
    draft, saved, disks = to
    if failures := program.ask(step, [value], (disks, [(saved, grid.layout)])):
        raise draft.failure("".join(f"\n  {why}" for why in sorted(set(failures.values()))[:8]))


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


def _disks(program: Program, store: Store) -> chunks.Disks:
    own = {w.rank: disk for w in program.owner.workers if (disk := store.disk_of(w.machine))}
    return chunks.Disks(tuple(store.addresses()), own)
