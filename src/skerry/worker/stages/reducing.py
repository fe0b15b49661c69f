"""A reduction as passes, one for each axis, the last first.

If the tiles cut a reduced axis, each leaves a partial total in a shared array, and the kernel
reduces that once they have all run. So no tile depends on another, and none needs Python.
"""

import dataclasses
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import MONOIDS
from skerry.ops.reductions import Reduce
from skerry.plan.kernel import Shape, ShapeDtype
from skerry.plan.stages import Stage
from skerry.units import MiB
from skerry.worker.stages.boxes import Span, Spans
from skerry.worker.stages.passes import Reduction
from skerry.worker.stages.patches import Patch
from skerry.worker.stages.storage import Storage

_MOST_PARTIALS = 2 * MiB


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

    def __init__(self, kernel: Reduce, shape: Shape, spans: Spans, dtype: np.dtype, parts: int):
        self._kernel, self._shape, self._spans, self._dtype = kernel, shape, spans, dtype
        self._is_ordered = _is_ordered(kernel, dtype)
        self.cut = [d for d in sorted(kernel.axes) if spans[d].longest < shape[d]]
        # The axes that the passes reduce, and the shape of the partial totals.
        self._axes = [d for d in sorted(kernel.axes, reverse=True) if spans[d].longest > 1]
        self._lengths = [1 if d in kernel.axes else n for d, n in enumerate(shape)]
        if self.cut and self._is_ordered:
            # Only a power of two terms is a branch of the tree. Earlier axes wait for the rest.
            last, extent = self.cut[-1], spans[self.cut[-1]].longest
            extent = 1 if extent & (extent - 1) else extent
            self._axes = [d for d in self._axes if d > last or (d == last and extent > 1)]
            self._lengths[: last + 1] = *shape[:last], -(-shape[last] // extent)
        elif self.cut:
            self._lengths[self.cut[0]] = parts
        elif not self._axes:
            self._axes = [kernel.axes[0]]

    @property
    def is_possible(self) -> bool:
        nbytes = math.prod(self._lengths) * self._dtype.itemsize
        return bool(self._axes) and not (self.cut and nbytes > _MOST_PARTIALS)

    def partials(self, storage: Storage, part: Any, add_column: Any) -> tuple[Patch, Patch]:
        """The shared array, and where each tile writes in it. `part` is that of each tile."""
        (whole,) = storage.shared_array(tuple(self._lengths), self._dtype)
        strides, d = list(whole.strides), self.cut[-1 if self._is_ordered else 0]
        if not self._is_ordered:
            shift, strides = part * strides[d], _without(strides, self._kernel.axes)
        else:
            branch = self._spans[d].first // self._spans[d].longest
            shift, strides = branch * strides[d] * (d in self._axes), _without(strides, self._axes)
        return whole, Patch((), whole.block._replace(shift=add_column(shift)), 0, tuple(strides))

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
            (totals,) = storage.buffer(lengths, self._dtype, after) if left else [out]
            box, strides = tuple((0, n) for n in shape), _without(totals.strides, axes)
            operands = [terms, totals._replace(box=box, strides=tuple(strides))]
            kernel = dataclasses.replace(self._kernel, axes=tuple(axes))
            adds = bool(self.cut) and not (left or self._is_ordered)
            passes.append(Reduction(kernel, shape, spans, operands, (given, self._dtype), adds))
            shape, spans, terms, given = lengths, after, totals, self._dtype
        return passes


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
