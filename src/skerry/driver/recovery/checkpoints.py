"""Copying values out of the workers, so that the steps that made them can be forgotten.

A value is copied as its shards laid end to end. That keeps what a save would not: the terms of a
partial, and the exact cuts. Both decide the bits of whatever is computed next.
"""

import itertools
import math
from collections.abc import Callable, Collection
from functools import lru_cache, partial

from skerry.driver.data import transfers
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.program import Program
from skerry.driver.recovery.lineage import MOST_BYTES, Fetch, Lineage, Source
from skerry.errors import MeshError
from skerry.layout import Dim, Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker import shards

Shelve = Callable[[Value], Source]  # puts a value in the store

_SMALL = 4 * MiB  # a value up to this size is copied to the driver, while that has room
_ROOM = MOST_BYTES // 4


def checkpoint(
    program: Program,
    lineage: Lineage,
    nodes: Collection[Node],
    shelve: Shelve | None,
    budget: float,
    use: Callable[[Node, Source], None] | None = None,
) -> dict[Node, Exception]:
    """Copy what can be, smallest first, up to `budget` bytes in all. Returns what failed. Each copy
    takes the place of its node's lineage, unless it is given to `use`."""
    values = sorted((Value(program, node) for node in nodes), key=lambda x: _flat(x.spec).nbytes)
    others = set(lineage.nodes()).difference(nodes)
    room = _ROOM - sum(x.nbytes for node in others for x in node.sources if x.nbytes <= _SMALL)
    errors: dict[Node, Exception] = {}
    for value in values:
        flat = _flat(value.spec)
        keep = _on_driver if flat.nbytes <= min(_SMALL, max(0, room)) else shelve
        if keep is None or (budget := budget - flat.nbytes) < 0:
            break
        try:
            source = keep(program.emit(_flatten(flat), [value])[0])
        except MeshError:
            raise
        except Exception as error:  # a full disk, or an error in the data that it must still carry
            errors[value.node] = error.with_traceback(None)
            continue
        source.fetch = partial(_restore, source.fetch, value.spec)
        (use or lineage.cut)(value.node, source)
        room -= source.nbytes
    return errors


def is_small(spec: Spec) -> bool:
    """Whether a checkpoint of it can do without a store."""
    return _flat(spec).nbytes <= _SMALL


def _on_driver(value: Value) -> Source:
    data = transfers.download(value)
    return Source(partial(transfers.upload, data=data, layout=value.layout), data.nbytes)


def _restore(fetch: Fetch, spec: Spec, program: Program) -> Value:
    step = Task(shards.unflattened, (spec,), overwrites=True)
    return program.emit(step, [fetch(program)], (spec.layout,))[0]


@lru_cache(maxsize=1024)
def _flatten(flat: Spec) -> Task:
    return shards.Flatten(shards.flattened, (flat,))


@lru_cache(maxsize=1024)
def _flat(spec: Spec) -> Spec:
    layout = spec.layout
    axes = tuple(axis for axis in range(len(layout.mesh)) if axis not in layout.replicas)
    holders = {part: rank for rank, part in enumerate(parts_by_rank(layout.mesh, axes).tolist())}
    sizes = (math.prod(layout.local_shape(holders[part])) for part in range(len(holders)))
    cuts = itertools.accumulate(sizes, initial=0)
    return Spec(Layout(layout.mesh, [Dim.cut(axes, cuts)]), spec.dtype)
