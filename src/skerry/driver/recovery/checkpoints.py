"""Copying values out of the workers, so that the steps that made them can be forgotten.

A value is copied as its shards laid end to end. That keeps what a save would not: the terms of a
partial, and the exact cuts. Both decide the bits of whatever is computed next.
"""

import itertools
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import lru_cache, partial
from typing import cast

import numpy as np

from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.lineage import MOST_BYTES, Fetch, Lineage, Source
from skerry.driver.program.program import Program
from skerry.errors import MeshError
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Label
from skerry.layout import Dim, Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.ops.creation import pick
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker import shards

WriteCheckpoint = Callable[
    [Program, Mapping[Label, Value]], list[Source]
]  # puts values in the store

_SMALL = 4 * MiB  # a value up to this size is copied to the driver, while that has room
_ROOM = MOST_BYTES // 4
_AT_ONCE = 512  # values, in one question to the workers, or in one save
_ALONE = 0.25  # of a checkpoint. A larger array is saved alone, so that it can be removed alone


def checkpoint(
    program: Program,
    lineage: Lineage,
    nodes: Collection[Node],
    write_checkpoint: WriteCheckpoint | None,
    budget: float,
    use: Callable[[Node, Source], None] | None = None,
    leeway: int = 1,
) -> dict[Node, Exception]:
    """Copy what can be, smallest first, up to `budget` bytes in all. Returns what failed. Each copy
    takes the place of its node's lineage, unless it is given to `use`. The driver takes values of
    up to `leeway` times the usual size."""
    values = sorted(
        (Value(program, node) for node in nodes), key=lambda x: flat_spec(x.spec).nbytes
    )
    largest, replaced = leeway * _SMALL, {x for node in nodes for x in node.sources}
    room = _ROOM - sum(x.nbytes for x in {*lineage.sources} - replaced if x.nbytes <= largest)
    errors, unsaved = dict[Node, Exception](), list[Value]()

    def copy(lot: list[Value], to: Callable[[list[Value]], list[Source]]) -> None:
        try:
            sources = to(lot)
        except MeshError:
            raise
        except Exception as error:  # a full disk, or an error in the data that it must still carry
            if isinstance(error.__context__, NoQuorum):  # Each other save would wait as long.
                errors.update((x.node, error.with_traceback(None)) for x in lot + unsaved)
                unsaved.clear()
                return
            if len(lot) == 1:
                errors[lot[0].node] = error.with_traceback(None)
                return
        else:
            copies = {x.node: source for x, source in zip(lot, sources, strict=True)}
            if use:
                for node, source in copies.items():
                    use(node, source)
            else:
                lineage.give_up({node: [source] for node, source in copies.items()})
            return
        copy(lot[::2], to)
        copy(lot[1::2], to)

    lots, size, large = list[list[Value]](), math.inf, list[Value]()
    for value in values:
        nbytes = flat_spec(value.spec).nbytes
        is_on_driver = nbytes <= min(largest, max(0, room))
        if not (is_on_driver or write_checkpoint) or (budget := budget - nbytes) < 0:
            break
        if not is_on_driver:
            large.append(value)
            continue
        if (size := size + nbytes) > _SMALL or len(lots[-1]) == _AT_ONCE:
            lots.append([])
            size = nbytes
        lots[-1].append(value)
        room -= nbytes
    for lot in lots:
        copy(lot, _copied)
    unsaved, least = large, _ALONE * sum(flat_spec(x.spec).nbytes for x in large)
    while unsaved:
        count = sum(flat_spec(x.spec).nbytes < least for x in unsaved[:_AT_ONCE]) or 1
        lot, unsaved = unsaved[:count], unsaved[count:]
        copy(lot, partial(_written_to_store, cast(WriteCheckpoint, write_checkpoint)))
    return errors


def is_small(spec: Spec) -> bool:
    """Whether a checkpoint of it can do without a store."""
    return flat_spec(spec).nbytes <= _SMALL


def count_for_store(nodes: Collection[Node]) -> int:
    """About how many of them a checkpoint would save, once the driver has taken the smallest."""
    sizes = np.sort([x.spec.nbytes for x in nodes if x.is_array])
    return int(np.count_nonzero((sizes > _SMALL) | (sizes.cumsum() > _ROOM)))


def _written_to_store(write_checkpoint: WriteCheckpoint, values: list[Value]) -> list[Source]:
    program, labels = values[0].program, map(str, range(len(values))) if values[1:] else [None]
    sources = write_checkpoint(
        program, Flattened(program, {k: x.node for k, x in zip(labels, values)})
    )
    for value, source in zip(values, sources, strict=True):
        source.fetch = partial(restored, source.fetch, value.spec)
    return sources


class Flattened(Mapping[Label, Value]):
    """Values that are flattened as they are asked for. That may take a copy, so none is kept."""

    def __init__(self, program: Program, nodes: dict[Label, Node]) -> None:
        self._program, self._nodes = program, nodes

    def __getitem__(self, label: Label) -> Value:
        return flattened(Value(self._program, self._nodes[label]))

    def __iter__(self) -> Iterator[Label]:
        return iter(self._nodes)

    def __len__(self) -> int:
        return len(self._nodes)


def flattened(value: Value) -> Value:
    flat = flat_spec(value.spec)
    step = _flatten(flat) if flat.dtype == value.dtype else Task(shards.recast, (flat,))
    return value.program.emit(step, [value], () if step.borrows else (flat,))[0]


def on_driver(shards: np.ndarray, spec: Spec) -> Source:
    flat = flat_spec(spec)
    fetch = partial(restored, partial(_uploaded, shards.view(flat.dtype), flat), spec)
    return Source(fetch, shards.nbytes, shards=shards)


def _copied(values: list[Value]) -> list[Source]:
    """One question fetches them all, since a job may keep thousands."""
    replicas = tuple(tuple(x.layout.replicas) for x in values)
    replies = values[0].program.ask(shards.FIRST_COPIES, values, replicas)
    sources = []
    for k, value in enumerate(values):
        pieces = (replies[rank][k] for rank in _holders(value.layout))
        data = np.concatenate([np.frombuffer(x, value.dtype) for x in pieces])
        sources.append(on_driver(data, value.spec))
    return sources


def _uploaded(data: np.ndarray, flat: Spec, program: Program) -> Value:
    if data.nbytes * math.prod(program.mesh) <= _SMALL:  # It is spared a round trip of its own.
        return operations.generate(program, flat, pick, data)
    return transfers.upload(program, data, flat.layout)


def restored(fetch: Fetch, spec: Spec, program: Program) -> Value:
    if flat_spec(spec).dtype != spec.dtype:
        return program.emit(Task(shards.recast, (spec,)), [fetch(program)], (spec,))[0]
    step = Task(shards.unflattened, (spec,), overwrites=True)
    return program.emit(step, [fetch(program)], (spec.layout,))[0]


@lru_cache(maxsize=1024)
def _flatten(flat: Spec) -> Task:
    return shards.Flatten(shards.flattened, (flat,))


@lru_cache(maxsize=1024)
def flat_spec(spec: Spec) -> Spec:
    """Zarr has no long doubles, so those are kept as their words."""
    layout, dtype = spec.layout, np.dtype(np.uint64) if spec.dtype.char in "gG" else spec.dtype
    words = spec.dtype.itemsize // dtype.itemsize
    axes = tuple(axis for axis in range(len(layout.mesh)) if axis not in layout.replicas)
    sizes = (words * math.prod(layout.local_shape(rank)) for rank in _holders(layout))
    cuts = itertools.accumulate(sizes, initial=0)
    return Spec(Layout(layout.mesh, [Dim.cut(axes, cuts)]), dtype)


@lru_cache(maxsize=1024)
def _holders(layout: Layout) -> list[int]:
    """The first rank that has each different shard."""
    return np.flatnonzero(parts_by_rank(layout.mesh, tuple(layout.replicas)) == 0).tolist()
