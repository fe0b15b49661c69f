"""Writing values into Zarr arrays, with exactly one writer for each chunk file."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import cloudpickle

from skerry.driver import operations
from skerry.driver.graph import Node, Value, ancestors
from skerry.errors import PlanError
from skerry.io.formats import blocks, zarrs
from skerry.layout import Spec, chunks
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker.chunked import BLOCK
from skerry.worker.shards import CHECK

_CHUNK = 8 * MiB


class Job(NamedTuple):
    """`target[region] = value`, for a Zarr array."""

    value: Value
    target: Any
    region: tuple[range, ...]


@dataclass(eq=False)
class Write(Task):
    in_order: bool = False
    reads_lazy = True


def default_chunks(spec: Spec) -> tuple[int, ...]:
    """Chunks that workers can mostly write from where the elements already lie."""
    layout = spec.layout.with_partial(())
    if spec.nbytes <= MiB:
        return tuple(max(1, size) for size in spec.shape)
    return chunks.fitting_chunks(layout, _CHUNK // spec.dtype.itemsize)


def write(*jobs: Job) -> None:
    """It returns once all is written. In a dry run it only plans. Values that come from the same
    files are written together, so that they share a pass, if there is room for that."""
    for group in _sharing_files(jobs):
        try:
            _write(group)
        except PlanError:
            if len(group) == 1:
                raise
            for job in group:
                _write([job])


def unread_files(value: Value) -> set[Node]:
    pending = ancestors([value.node], lambda x: x.name is not None)
    return {x for x in pending if x.step.is_file and x.name is None}


def _sharing_files(jobs: Sequence[Job]) -> list[list[Job]]:
    groups: list[tuple[set[Node], list[Job]]] = []
    for job in jobs:
        files, own = unread_files(job.value), [job]
        for group in [group for group in groups if not files.isdisjoint(group[0])]:
            groups = [other for other in groups if other is not group]
            files, own = files | group[0], group[1] + own
        groups.append((files, own))
    return [own for _, own in groups]


def _write(jobs: Sequence[Job]) -> None:
    program, values, targets = jobs[0].value.program, [], []
    scratch, in_order = 0, True
    for given, target, region in jobs:
        value, grain = operations.resolve(given), target.shards or target.chunks
        layout = value.layout
        if not layout.plain or chunks.visits(layout, region, grain) > 1:
            layout = chunks.owned(layout.rebalanced(), region, grain)
            value = operations.align(value, layout)
        block = max(math.prod(grain) * value.dtype.itemsize, min(BLOCK, value.spec.shard_bytes))
        rows = all(side >= dim.longest for side, dim in zip(grain[1:], layout.dims[1:]))
        scratch = max(scratch, 2 * block) + block
        in_order &= rows or grain[0] == 1 or given.spec.shard_bytes <= BLOCK
        values.append(value)
        targets.append((value.spec, cloudpickle.dumps(zarrs.portable(target)), region))
    replies = bool(program.session)
    step = Write(blocks.write_shards, (), 0, scratch, True, replies, alone=True, in_order=in_order)
    (program.ask if program.session else program.tell)(step, values, tuple(targets))


def confirm(value: Value) -> None:
    """Work `value` out, and raise any error that it carries."""
    program = value.program
    program.compute([value])
    if program.session:
        program.ask(CHECK, [value])
