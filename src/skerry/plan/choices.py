"""Every way to lay one operation on a mesh. A choice gives each mesh axis one job."""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from skerry.layout import Dim, Layout, Shard, Spec
from skerry.layout.defaults import are_alike, default_layout, spread
from skerry.plan.kernel import ShapeDtype
from skerry.plan.operation import Label, Labels, Operation
from skerry.plan.partials import may_stay_partial
from skerry.plan.policy import Policy

_MOST_ASSIGNMENTS = 1024  # beyond this, as on a mesh of many axes, only the likely ones are tried
_balanced = lru_cache(maxsize=1024)(Dim.balanced)


class Through(NamedTuple):
    """The job of letting these operands stay partial."""

    operands: tuple[int, ...]


Job = Label | Through | None  # split a label, pass a partial through, or replicate
Jobs = tuple[Job, ...]


class Choice:
    """`dims` has how each label is split. Most are dropped before their layouts are made."""

    def __init__(
        self, operation: Operation, operands: Sequence[Spec], jobs: Jobs, dims: dict[Label, Dim]
    ) -> None:
        self._operation, self._operands, self._dims = operation, operands, dims
        self._mesh = operands[0].layout.mesh
        self._passing = {axis: x.operands for axis, x in enumerate(jobs) if isinstance(x, Through)}
        self._reducing = [
            a for label in operation.reduced if label in dims for a in dims[label].axes
        ]
        self.monoids = {operands[passed[0]].layout.monoid for passed in self._passing.values()}
        self.monoids |= {operation.monoid} if self._reducing else set()

    @cached_property
    def needs(self) -> tuple[Spec, ...]:
        """How the kernel wants its operands."""
        return tuple(
            self._spec(labels, x, [axis for axis, passed in self._passing.items() if i in passed])
            for i, (labels, x) in enumerate(
                zip(self._operation.inputs, self._operands, strict=True)
            )
        )

    @cached_property
    def gives(self) -> tuple[Spec, ...]:
        """How its results then lie."""
        results = zip(self._operation.outputs, self._operation.results, strict=True)
        return tuple(self._spec(*result, [*self._passing, *self._reducing]) for result in results)

    @property
    def least_moved(self) -> int:
        """No worker can keep more of an operand than fits both its old shard and its new one."""
        total, ranks = 0, math.prod(self._mesh)
        for labels, (layout, dtype) in zip(self._operation.inputs, self._operands):
            needed, kept = ranks * layout.size, ranks
            for label, old in zip(labels, layout.dims):
                new = self._dims.get(label) or Dim.whole(old.size)
                needed, kept = needed // new.parts, kept * min(old.longest, new.longest)
            total += max(0, needed - kept) * dtype.itemsize
        return total

    def _spec(self, labels: Labels, x: Spec | ShapeDtype, partial: list[int]) -> Spec:
        sides = zip(labels, x.shape, strict=True)
        dims = [self._dims.get(label) or Dim.whole(size) for label, size in sides]
        return Spec(Layout(self._mesh, dims, partial, next(iter(self.monoids), None)), x.dtype)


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
            existing = [dim for theirs, dim in held if theirs == label and sorted(dim.axes) == axes]
            even = _balanced(sizes[label], tuple(axes), mesh)
            options[label] = list(dict.fromkeys([*existing, even]))
        for dims in itertools.product(*options.values()):
            choice = Choice(operation, operands, jobs, dict(zip(options, dims, strict=True)))
            if len(choice.monoids) <= 1:  # different ones do not commute
                yield choice


def _precedence(x: Spec, policy: Policy) -> tuple[int, bool]:
    """Larger operands lead. Of large equals, one that was moved for some work does, as in
    `x - smoothed(x)`, since the next operation probably wants it there."""
    return -x.layout.size, x.nbytes > policy.large and not _was_moved(x)


def _was_moved(x: Spec) -> bool:
    """Whether it lies as a new array would, once that was transposed or had dimensions made whole.
    One that was only put elsewhere is the odd one out, and should not draw the others to it."""
    layout = x.layout
    usual = default_layout(layout.mesh, x.shape, x.dtype.itemsize, 0)
    sizes = {axis: dim.size for dim in layout.dims for axis in dim.axes}
    return layout is not usual and all(
        not ours.axes or are_alike(sizes.get(axis, dim.size), dim.size)
        for ours, dim in zip(layout.dims, usual.dims, strict=True)
        for axis in dim.axes
    )


def _assignments(
    operation: Operation, operands: Sequence[Spec], order: list[int], sizes: dict[Label, int]
) -> Iterator[Jobs]:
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
        likely.append(tuple(next((job for job in row if job is not None), None) for row in jobs))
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
