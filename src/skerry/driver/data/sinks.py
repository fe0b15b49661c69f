"""Writing values into Zarr arrays, with exactly one writer for each chunk file."""

import contextlib
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import cloudpickle

from skerry.driver import operations
from skerry.driver.graph import Node, Value, ancestors
from skerry.errors import PlanError, StoreError
from skerry.io.formats import replacing, writers, zarrs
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
    locations = [zarrs.location(job.target.store_path) for job in jobs]
    for location in locations:
        refuse_if_saved(location)
    if in_place := any(is_read_from(job.value, locations) for job in jobs):
        jobs = tuple(job._replace(value=operations.resolve(job.value)) for job in jobs)
        confirm(*(job.value for job in jobs))  # before any of their sources is overwritten
    if len(set(locations)) < len(jobs):  # two regions of one array may share a chunk
        groups = [[job] for job in jobs]
    else:
        groups = [list(jobs)] if in_place else _sharing_files(jobs)
    for group in groups:
        try:
            _write(group)
        except PlanError:
            if len(group) == 1 or in_place:
                raise
            for job in group:
                _write([job])


def refuse_if_saved(location: str) -> None:
    if "/.skerry/" in location:
        raise ValueError(f"{location} belongs to an array that sk.save wrote, which never changes")


def is_read_from(value: Value, locations: Sequence[str]) -> bool:
    """Whether making `value` may yet take reading a Zarr array within any of these folders."""
    needed = ancestors([value.node], lambda x: x.name is not None and not x.rereadable)
    sources = (source for x in needed for source in getattr(x.step, "locations", ()))
    return any(source.startswith(tuple(locations)) for source in sources)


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
    scratch, in_order, probe = 0, True, replacing.temporary_name("probe")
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
        array = cloudpickle.dumps(zarrs.portable(target))
        targets.append(writers.Target(value.spec, array, region, probe))
    replies = bool(program.session)
    step = Write(writers.write_shards, (), 0, scratch, True, replies, in_order=in_order)
    if not program.session:
        return program.tell(step, values, tuple(targets))
    with contextlib.ExitStack() as stack:
        for job in jobs:
            stack.enter_context(replacing.marked(job.target.store_path / probe))
        finished = program.ask(step, values, tuple(targets))
    if len(finished) < math.prod(program.mesh):
        raise StoreError("not every worker finished writing, which is a bug in Skerry")
    return None


def confirm(*values: Value) -> None:
    """Work `values` out, and raise any error that they carry."""
    program = values[0].program
    program.compute(values)
    if program.session:
        program.ask(CHECK, values)
