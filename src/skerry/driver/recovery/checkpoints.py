"""Copying values out of the workers, so that the instructions that made them can be forgotten.

A value is copied as its shards laid end to end. That keeps what a save would not: the terms of a
partial, and the exact cuts. Both decide the bits of whatever is computed next.
"""

import itertools
import math
from collections.abc import Callable, Container, Iterable
from functools import lru_cache, partial

from skerry.driver.data import transfers
from skerry.driver.program import Program
from skerry.driver.recovery.aside import Aside
from skerry.driver.recovery.record import MOST_BYTES, Fetch, Record, Source
from skerry.driver.value import Value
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
    program: Aside, record: Record, names: Iterable[int], shelve: Shelve | None, budget: float
) -> dict[int, Exception]:
    """Copy what can be, smallest first, up to `budget` bytes in all. Returns what failed."""
    specs = {name: _flat(record.live[name]) for name in names}
    if _room(record, specs) < _ROOM // 2:
        record.compact()
    room = _room(record, specs)
    errors: dict[int, Exception] = {}
    for name, flat in sorted(specs.items(), key=lambda item: item[1].nbytes):
        keep = _on_driver if flat.nbytes <= min(_SMALL, room) else shelve
        if keep is None or (budget := budget - flat.nbytes) < 0:
            break
        spec = record.live[name]
        try:
            source = keep(program.emit(_flatten(flat), [program.borrow(name, spec)])[0])
        except MeshError:
            raise
        except Exception as error:  # a full disk, or an error in the data that it must still carry
            errors[name] = error.with_traceback(None)
            continue
        source.fetch = partial(_restore, source.fetch, spec)
        record.cut(name, source)
        room -= source.nbytes
    return errors


def _room(record: Record, replaced: Container[int]) -> int:
    others = (own for name, own in record.sources.items() if name not in replaced)
    return _ROOM - sum(x.nbytes for own in others for x in own if x.nbytes <= _SMALL)


def _on_driver(value: Value) -> Source:
    data = transfers.download(value)
    return Source(partial(transfers.upload, data=data, layout=value.layout), data.nbytes)


def _restore(fetch: Fetch, spec: Spec, program: Program) -> Value:
    return program.emit(Task(shards.unflattened, (spec,)), [fetch(program)], (spec.layout,))[0]


@lru_cache(maxsize=1024)
def _flatten(flat: Spec) -> Task:
    return Task(shards.flattened, (flat,))


@lru_cache(maxsize=1024)
def _flat(spec: Spec) -> Spec:
    layout = spec.layout
    axes = tuple(axis for axis in range(len(layout.mesh)) if axis not in layout.replicas)
    holders = {part: rank for rank, part in enumerate(parts_by_rank(layout.mesh, axes).tolist())}
    sizes = (math.prod(layout.local_shape(holders[part])) for part in range(len(holders)))
    cuts = itertools.accumulate(sizes, initial=0)
    return Spec(Layout(layout.mesh, [Dim.cut(axes, cuts)]), spec.dtype)
