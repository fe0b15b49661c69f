"""A reduction as passes, one for each axis, the last first.

If the tiles cut a reduced axis, each leaves a partial total in a shared array, and the kernel
reduces that once they have all run. So no tile depends on another, and none needs Python.

The totals of a large result would take too much memory. But if the tiles that share its cells come
in a *run*, the array is folded onto one run, whose last tile finishes those cells.
"""

import dataclasses
import math
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np

from skerry.layout import MONOIDS
from skerry.ops.reductions import Reduce
from skerry.ops.thin_products import TOGETHER, WeightedSums
from skerry.plan.kernel import Shape, ShapeDtype
from skerry.plan.stages import Stage
from skerry.plan.steps import Step
from skerry.units import MiB
from skerry.worker.loops.ir import alone
from skerry.worker.loops.reductions import LANES_BYTES
from skerry.worker.stages.boxes import Span, Spans
from skerry.worker.stages.passes import Reduction
from skerry.worker.stages.patches import Patch, covering
from skerry.worker.stages.storage import Storage

_MOST_PARTIALS = 2 * MiB
_MOST_IN_LANES = MiB // 32  # for each part
FEW_PARTIALS = MiB // 2  # more are folded, if they can be
_Side = TypeVar("_Side")


class Sum(NamedTuple):
    """A member as a reduction of one operand, or of the products of two. For each dimension of the
    terms, `operands` and `result` have their own, if they have one."""

    kernel: Reduce
    operands: list[list[int | None]]
    result: list[int | None]

    def of(self, sides: Sequence[Sequence[_Side]]) -> tuple[_Side, ...]:
        """The lengths or the spans of the terms, from those of the operands."""
        return tuple(
            next(own[d] for own, d in zip(sides, dims) if d is not None)
            for dims in zip(*self.operands)
        )


class Totals(NamedTuple):
    """The partial totals of a result."""

    kernel: Reduce
    partials: Patch
    out: Patch
    dtype: np.dtype

    def start(self, memory: Sequence[np.ndarray]) -> None:
        identity = MONOIDS[self.kernel.monoid].identity(self.dtype)
        self.partials.array(memory, self.dtype)[...] = identity

    def finish(self, memory: Sequence[np.ndarray]) -> None:
        partials, out = self.partials.array(memory, self.dtype), self.out.array(memory, self.dtype)
        ends = [end for d in sorted(self.kernel.axes) for end in (0, partials.shape[d])]
        self.kernel.tiled([partials.shape], ShapeDtype(out.shape, out.dtype))(ends, [partials], out)


class Reducing:
    """`spans` are of the operand, whose shard has this `shape`. The tiles are taken in `parts`."""

    def __init__(
        self,
        kernel: Reduce,
        shape: Shape,
        spans: Spans,
        dtype: np.dtype,
        parts: int,
        is_folded: bool = False,
    ) -> None:
        self.kernel, self._shape, self._spans, self.dtype = kernel, shape, spans, dtype
        # Folded totals cannot be set to the identity beforehand, so each tile has its own.
        self._is_ordered, self.slots = is_folded or _is_ordered(kernel, dtype), parts * is_folded
        self.cut = [d for d in sorted(kernel.axes) if spans[d].longest < shape[d]]
        # The axes that the passes reduce, and the shape of the partial totals.
        self._axes = [d for d in sorted(kernel.axes, reverse=True) if spans[d].longest > 1]
        self._lengths = [1 if d in kernel.axes else n for d, n in enumerate(shape)]
        self._lanes = 1  # totals side by side, where their order is free
        if self.cut and self._is_ordered:
            # Only a power of two terms is a branch of the tree. Earlier axes wait for the rest.
            last, extent = self.cut[-1], spans[self.cut[-1]].longest
            extent = 1 if extent & (extent - 1) else extent
            self._axes = [d for d in self._axes if d > last or (d == last and extent > 1)]
            self._lengths[: last + 1] = *shape[:last], -(-shape[last] // extent)
        else:
            self._axes = self._axes or [kernel.axes[0]]
            for d in self.cut[:1]:
                self._lengths[d] = parts
                totals = math.prod(self._lengths) * LANES_BYTES
                is_few = totals <= min(parts * _MOST_IN_LANES, FEW_PARTIALS)
                if len(shape) - 1 in self._axes and is_few:
                    self._lanes = LANES_BYTES // dtype.itemsize
            self._lengths[-1] *= self._lanes
        self._kept = [d for d in range(len(shape)) if d not in kernel.axes]
        self._held = list(self._lengths)
        for d in self._kept if is_folded else ():
            self._held[d] = spans[d].longest

    @property
    def is_possible(self) -> bool:
        return bool(self._axes) and self._nbytes <= _MOST_PARTIALS

    @property
    def _nbytes(self) -> int:
        return math.prod(self._held) * self.dtype.itemsize * bool(self.cut)

    def folded(self, grid: Shape, parts: int) -> "Reducing":
        """Or itself, if that does as well."""
        if self._nbytes <= FEW_PARTIALS or not self.run_length(grid):
            return self
        other = Reducing(self.kernel, self._shape, self._spans, self.dtype, parts, True)
        return other if other.is_possible else self

    def run_length(self, grid: Shape) -> int:
        """How many tiles in a row share their cells, or 0 if those that do are not in a row."""
        kept, cut = (
            [k for d in dims for k, n in enumerate(self._spans[d].start.shape) if n > 1]
            for dims in (self._kept, self.cut)
        )
        return math.prod(grid[min(cut) :]) if cut and max(kept, default=-1) < min(cut) else 0

    def partials(self, storage: Storage, part: Any, add_column: Any) -> tuple[Patch, Patch]:
        """The shared array, and where each tile writes in it. `part` is that of each tile."""
        (whole,) = storage.shared_array(tuple(self._held), self.dtype)
        strides, d, origin = list(whole.strides), self.cut[-1 if self._is_ordered else 0], 0
        if self.slots:
            origin = part * storage.shared[whole.block.number]
            origin = origin - sum(self._spans[k].first * strides[k] for k in self._kept)
            storage.shared[whole.block.number] *= self.slots
            block = whole.block._replace(shift=add_column(origin))
            (whole,) = covering(tuple(self._lengths), block, 0, strides)
        if not self._is_ordered:
            shift = part * strides[d] * (self._lanes if d == len(strides) - 1 else 1)
            strides = _without(strides, self.kernel.axes)
        else:
            branch = self._spans[d].first // self._spans[d].longest
            shift, strides = branch * strides[d] * (d in self._axes), _without(strides, self._axes)
        block = whole.block._replace(shift=add_column(origin + shift))
        return whole, Patch((), block, 0, tuple(strides))

    def finishing(
        self, storage: Storage, partials: Patch, out: Patch, grid: Shape
    ) -> list[Reduction]:
        """The passes over folded totals. They have elements only in the last tile of each run."""
        run, shape = self.run_length(grid), tuple(self._lengths)
        inner = [n if math.prod(grid[k:]) <= run else 1 for k, n in enumerate(grid)]
        is_last = (np.arange(run) == run - 1).reshape(inner)
        spans = tuple(
            span if d in self._kept else Span(0 * is_last, shape[d] * is_last)
            for d, span in enumerate(self._spans)
        )
        rest = Reducing(self.kernel, shape, spans, self.dtype, 1)
        return rest.passes(storage, partials, self.dtype, out)

    def passes(
        self, storage: Storage, terms: Patch, given: np.dtype, out: Patch
    ) -> list[Reduction]:
        """`out` has the operand's dimensions."""
        shape, spans, passes, left = self._shape, self._spans, [], list(self._axes)
        while left:
            axes = [left.pop(0)]
            # Where the order is free, axes that lie end to end are reduced as one.
            while left and not self._is_ordered and left[0] == axes[0] - 1:
                d = axes[0]
                is_nested = terms.strides[d - 1] == terms.strides[d] * shape[d]
                if not (
                    is_nested
                    and terms.box[d] == (0, shape[d])
                    and (spans[d].length == shape[d]).all()
                ):
                    break
                axes.insert(0, left.pop(0))
            lengths = tuple(1 if d in axes else n for d, n in enumerate(shape))
            # A tile that has none of an axis has no total either.
            after = tuple(
                Span(span.first * 0, np.minimum(span.length, 1)) if d in axes else span
                for d, span in enumerate(spans)
            )
            (totals,) = storage.buffer(lengths, self.dtype, after) if left else [out]
            box, strides = tuple((0, n) for n in shape), _without(totals.strides, axes)
            operands = [terms, totals._replace(box=box, strides=tuple(strides))]
            kernel = dataclasses.replace(self.kernel, axes=tuple(axes))
            adds = bool(self.cut) and not (left or self._is_ordered)
            lines = alone(given.char)
            how = adds, adds and self._lanes > 1
            passes.append(Reduction(kernel, shape, spans, operands, lines, self.dtype, *how))
            shape, spans, terms, given = lengths, after, totals, self.dtype
        return passes


def as_sum(step: Step, operands: Sequence[Shape], result: Shape) -> Sum | None:
    kernel = getattr(step, "kernel", None)
    if type(kernel) is Reduce and kernel.axes:
        dims = range(len(operands[0]))
        kept = [d for d in dims if d not in kernel.axes]
        held = dims if len(result) == len(dims) else kept
        return Sum(kernel, [list(dims)], [held.index(d) if d in kept else None for d in dims])
    if type(kernel) is not WeightedSums or len(operands) != 2:
        return None
    short, long = kernel.sides
    sets = [x for x in short if x is not None and x not in long]
    if math.prod(result[kernel.result.index(x)] for x in sets) > TOGETHER:
        return None
    labels = [*sets, *(x for x in long if x is not None)]
    left, right, out = (
        [names.index(x) if x in names else None for x in labels]
        for names in (kernel.left, kernel.right, kernel.result)
    )
    return Sum(Reduce("sum", tuple(d for d, x in enumerate(out) if x is None)), [left, right], out)


def suited_extents(stage: Stage, rank: int) -> tuple[int, ...]:
    """Where the tiles cut the last axis of a sum, they take a branch: a power of two terms."""
    extents, first = list(stage.extents), len(stage.inputs)
    for slot, loops in () if any(step.is_file for step, _ in stage.members) else stage.sinks:
        step, operands = stage.members[slot - first]
        kernel = getattr(step, "kernel", None)
        if type(kernel) is Reduce and _is_ordered(kernel, step.results[0].dtype):
            shape = stage.specs[operands[0]].layout.local_shape(rank)
            sides = zip(sorted(kernel.axes), loops[len(step.results[0].shape) :])
            for d, k in [(d, k) for d, k in sides if shape[d] > 1][-1:]:
                if k is not None and extents[k] < shape[d]:
                    extents[k] = 1 << extents[k].bit_length() - 1
    return tuple(extents)


def _is_ordered(kernel: Reduce, dtype: np.dtype) -> bool:
    return kernel.monoid in ("sum", "prod") and dtype.kind == "f"


def _without(strides: Sequence[int], axes: Sequence[int]) -> list[int]:
    return [0 if d in axes else stride for d, stride in enumerate(strides)]
