"""Every way to lay one operation on a mesh. A choice gives each mesh axis one job."""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Dim, Layout, Shard, Spec
from skerry.layout.defaults import default_layout, spread
from skerry.plan.operation import Label, Labels, Operation
from skerry.plan.partials import may_stay_partial
from skerry.plan.policy import Policy

_MOST_ASSIGNMENTS = 1024  # beyond this, as on a mesh of many axes, only the likely ones are tried
_balanced = lru_cache(maxsize=1024)(Dim.balanced)


class Through(NamedTuple):
    """The job of letting these operands stay partial."""

    operands: tuple[int, ...]


Job = Label | Through | None  # split a label, pass a partial through, or replicate


class Choice(NamedTuple):
    needs: tuple[Spec, ...]  # how the kernel wants its operands
    gives: tuple[Spec, ...]  # and how its results then lie


def label_sizes(operation: Operation, operands: Sequence[Spec]) -> dict[Label, int]:
    shapes = [x.shape for x in operands] + [x.shape for x in operation.results]
    labels = itertools.chain(*operation.inputs, *operation.outputs)
    return dict(zip(labels, itertools.chain(*shapes), strict=True))


def choices(operation: Operation, operands: Sequence[Spec], policy: Policy) -> Iterator[Choice]:
    """Those that disturb the operands least come first. The order breaks ties, so it is fixed."""
    mesh, sizes = operands[0].layout.mesh, label_sizes(operation, operands)
    largest_first = sorted(range(len(operands)), key=lambda i: _precedence(operands[i], policy))
    held = [
        (label, dim)
        for i in largest_first
        for label, dim in zip(operation.inputs[i], operands[i].layout.dims, strict=True)
    ]
    seen = set()
    for jobs in _assignments(operation, operands, largest_first, sizes):
        if jobs in seen:
            continue
        seen.add(jobs)
        options: dict[Label, list[Dim]] = {}
        for label in dict.fromkeys(j for j in jobs if j is not None and type(j) is not Through):
            axes = [axis for axis, job in enumerate(jobs) if job == label]
            existing = [dim for own, dim in held if own == label and sorted(dim.axes) == axes]
            even = _balanced(sizes[label], tuple(axes), mesh)
            options[label] = list(dict.fromkeys([*existing, even]))
        for dims in itertools.product(*options.values()):
            if choice := _choice(operation, operands, jobs, dict(zip(options, dims, strict=True))):
                yield choice


def _precedence(x: Spec, policy: Policy) -> tuple[int, bool]:
    """Larger operands lead. Of large equals, one that lies unlike a new array does. It was moved
    there for some work, as in `x - smoothed(x)`, and the next operation probably wants it there."""
    usual = default_layout(x.layout.mesh, x.shape, x.dtype.itemsize, 0)
    return -x.layout.size, x.nbytes > policy.large and x.layout is usual


def _assignments(
    operation: Operation, operands: Sequence[Spec], order: list[int], sizes: dict[Label, int]
) -> Iterator[tuple[Job, ...]]:
    mesh = operands[0].layout.mesh
    axes = range(len(mesh))
    through = [[Through(p) for p in may_stay_partial(operation, operands, axis)] for axis in axes]

    def present(i: int, axis: int) -> Job:
        placement = operands[i].layout.placements[axis]
        if isinstance(placement, Shard):
            return operation.inputs[i][placement.dim]
        return next((job for job in through[axis] if i in job.operands), None)

    likely = []
    for lead in order:
        jobs = ((present(i, axis) for i in (lead, *order)) for axis in axes)
        likely.append(tuple(next((job for job in own if job is not None), None) for own in jobs))
        yield likely[-1]
    chosen = spread(mesh, axes, [sizes[label] for label in operation.mapped])
    yield tuple(operation.mapped[chosen[axis]] if chosen else None for axis in axes)

    labels = (None, *operation.mapped, *operation.reduced)
    everything = [(*through[axis], *labels) for axis in axes]
    if math.prod(map(len, everything)) <= _MOST_ASSIGNMENTS:
        yield from itertools.product(*everything)
    else:
        for seed, label in itertools.product([*likely, (None,) * len(mesh)], labels):
            yield tuple(label if job is None else job for job in seed)


def _choice(
    operation: Operation, operands: Sequence[Spec], jobs: tuple[Job, ...], dims: dict[Label, Dim]
) -> Choice | None:
    mesh = operands[0].layout.mesh
    passing = {axis: job.operands for axis, job in enumerate(jobs) if isinstance(job, Through)}
    reducing = [axis for label in operation.reduced if label in dims for axis in dims[label].axes]
    monoids = {operands[own[0]].layout.monoid for own in passing.values()}
    monoids |= {operation.monoid} if reducing else set()
    if len(monoids) > 1:
        return None
    monoid = monoids.pop() if monoids else None

    def layout(labels: Labels, shape: tuple[int, ...], partial: list[int]) -> Layout:
        own = (dims.get(label) or Dim.whole(n) for label, n in zip(labels, shape, strict=True))
        return Layout(mesh, own, partial, monoid)

    needs = (
        Spec(layout(labels, x.shape, [axis for axis in passing if i in passing[axis]]), x.dtype)
        for i, (labels, x) in enumerate(zip(operation.inputs, operands, strict=True))
    )
    gives = (
        Spec(layout(labels, shape, [*passing, *reducing]), dtype)
        for labels, (shape, dtype) in zip(operation.outputs, operation.results, strict=True)
    )
    return Choice(tuple(needs), tuple(gives))
