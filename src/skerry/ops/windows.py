"""Sliding windows and stencils. Their kernels read a shard followed by its halo."""

import itertools
import math
from abc import abstractmethod
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.defaults import spread, with_whole
from skerry.layout.tiles import TILE, Box, extent, tiles
from skerry.ops.creation import own_positions
from skerry.ops.filling import Filling
from skerry.ops.moments import are_single, scatter_from_sums
from skerry.ops.views import arrangement, composed, sliced
from skerry.plan import Operands, Plan, PlanBuilder, Policy, resolved, rule
from skerry.plan.exchange import Exchange, Source
from skerry.plan.kernel import Footprint, Shape, ShapeDtype, Strided
from skerry.plan.steps import Generate
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.lazy import Local, read, read_contiguous, stored
from skerry.worker.loops import trees
from skerry.worker.spill import spill

Windows = tuple[tuple[int, int], ...]  # each window's axis and length

_PASSES = 4  # about how many passes a rolling kernel makes over its source
_FEW_OFFSETS = 16  # of a window, which a variance may as well visit one by one
_CELL = 4  # a block's side is at least this many times its halo, so that little work is repeated
_OVERLAPPED = 8 * TILE  # elements that a user's function is given, if its halo is shallow
_FEW_TILES = 8 * MiB  # of workspace, which any kernel may take without saying so
_SHARE = 16  # a workspace of under this fraction of a shard is no reason to repeat more work


def reach_of(windows: Windows, ndim: int) -> tuple[int, ...]:
    """For each dimension, how many more elements are read than there are results."""
    return tuple(sum(length - 1 for axis, length in windows if axis == d) for d in range(ndim))


class Windowed(NamedTuple):
    """Sliding windows, then a range of each of their dimensions, arranged as `kept` says."""

    windows: Windows
    ranges: tuple[range, ...]
    kept: tuple[int | None, ...]

    @classmethod
    def of(cls, shape: tuple[int, ...], windows: Windows) -> "Windowed":
        places = (n - extra for n, extra in zip(shape, reach_of(windows, len(shape)), strict=True))
        ranges = tuple(map(range, (*places, *(length for _, length in windows))))
        return cls(windows, ranges, tuple(range(len(ranges))))

    def then(self, key: tuple[range, ...], kept: tuple[int | None, ...]) -> "Windowed | None":
        """After one more slice and arrangement, unless that is empty."""
        if not all(key):
            return None
        return Windowed(self.windows, *composed((self.ranges, self.kept), (key, kept)))

    def rolled(self, axes: tuple[int, ...]) -> "Rolled | None":
        """How to reduce `axes` by a rolling kernel, if they include every window's."""
        ndim = len(self.ranges) - len(self.windows)
        places, spans = self.ranges[:ndim], self.ranges[ndim:]
        reduced = tuple(k for k, d in enumerate(self.kept) if d is not None and d >= ndim)
        if not reduced or not set(reduced) <= set(axes) or not all(self.ranges):
            return None
        if any(len(span) > 1 and abs(span.step) > 1 for span in spans):
            return None
        windows = tuple((axis, len(span)) for (axis, _), span in zip(self.windows, spans))
        before, after, skipped = list(places), [range(len(r)) for r in places], 1
        for d, extra in enumerate(reach_of(windows, ndim)):
            chosen, (low, high) = places[d], sorted((places[d][0], places[d][-1]))
            shift = sum(min(s[0], s[-1]) for (a, _), s in zip(self.windows, spans) if a == d)
            if extra:
                before[d] = range(low + shift, high + shift + extra + 1)
                after[d] = range(chosen.start - low, chosen.stop - low, chosen.step)
                skipped *= abs(chosen.step) if len(chosen) > 1 else 1
            else:
                before[d] = range(chosen.start + shift, chosen.stop + shift, chosen.step)
        if skipped > 1 and _PASSES * skipped > math.prod(map(len, spans)):
            return None  # these windows hardly overlap, so it is quicker to read each
        kept = tuple(d for k, d in enumerate(self.kept) if k not in reduced)
        return Rolled(tuple(before), windows, tuple(after), kept, reduced)


class Rolled(NamedTuple):
    """Slice the source by `before`, reduce its `windows`, and arrange by `after` and `kept`."""

    before: tuple[range, ...]
    windows: Windows
    after: tuple[range, ...]
    kept: tuple[int | None, ...]
    axes: tuple[int, ...]  # those of the view that this reduces


@rule
def window_view(
    operands: Operands, policy: Policy, windowed: Windowed, placed: Layout | None = None
) -> Plan:
    """sliding_window_view: a strided view of each shard and its halo.

    Only halos move, unless the source is first to be `placed`.
    """
    plan, windows = PlanBuilder("windows", operands, policy), windowed.windows
    x = plan.specs[slot := plan.align(0, placed) if placed else 0]
    layout = trimmed(x, reach_of(windows, len(x.shape)), policy)
    dims = (*layout.dims, *(Dim.whole(length) for _, length in windows))
    slot, result = _with_neighbours(plan, slot, layout), Spec(layout.with_dims(dims), x.dtype)
    slot = plan.compute(WindowView(windows), [slot], result)
    plan.asked = True  # the view is larger than any array, and takes no memory
    return plan.returning(plan.apply(arrangement, [slot], windowed.ranges, windowed.kept))


@rule
def window_reduction(
    operands: Operands, policy: Policy, kernel: "OverWindows", dtype: np.dtype
) -> Plan:
    """A reduction of every sliding window, straight from the array that they are windows of."""
    plan, (x,) = PlanBuilder("rolling", operands, policy), operands
    layout = trimmed(x, reach := reach_of(kernel.windows, len(x.shape)), policy)
    slot, result = _with_neighbours(plan, 0, layout), Spec(layout, dtype)
    for cell in (_CELL, 2, 1):
        nbytes = _largest_block(layout, reach, TILE, cell) * kernel.workspace(dtype)
        if nbytes <= max(_FEW_TILES, result.shard_bytes // _SHARE):
            break
    kernel = replace(kernel, cell=cell, scratch=max(0, nbytes - _FEW_TILES))
    return plan.returning(plan.compute(kernel, [slot], result))


@rule
def stencil(operands: Operands, policy: Policy, kernel: "Overlapped", dtype: np.dtype) -> Plan:
    """map_overlap: a user's function, on blocks of padded operands and their halos."""
    plan = PlanBuilder("stencil", operands, policy)
    layout = trimmed(operands[0], tuple(map(sum, kernel.depths)), policy)
    slots = [_with_neighbours(plan, slot, layout) for slot in range(len(operands))]
    return over_halos(plan, kernel, slots, Spec(layout, dtype))


def over_halos(plan: PlanBuilder, kernel: "Overlapped", slots: list[int], result: Spec) -> Plan:
    """Finish a stencil's plan, given each operand with its halos."""
    (layout, dtype), reach = result, tuple(map(sum, kernel.depths))
    # Each operand's block is gathered, and the function is given a copy of that.
    copies = 2 * sum(plan.specs[slot].dtype.itemsize for slot in slots) + dtype.itemsize
    nbytes = copies * _largest_block(layout, reach, _OVERLAPPED, _CELL)
    kernel = replace(kernel, scratch=max(0, nbytes - _FEW_TILES))
    for dim in layout.dims:
        index = Spec(Layout(layout.mesh, [dim]), np.dtype(np.intp))
        slots.append(plan.add(Generate(own_positions, (index,))))
    return plan.returning(plan.compute(kernel, slots, result))


@dataclass(frozen=True)
class WindowView(Strided):
    windows: Windows

    def sources(self, operand: Shape, result: Shape) -> tuple[int | None, ...]:
        return (*range(len(operand)), *(axis for axis, _ in self.windows))

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        if 0 in wanted[0].shape:
            return [np.empty(*wanted[0])]
        x = stored(shards[0])
        strides = (*x.strides, *(x.strides[axis] for axis, _ in self.windows))
        # Unlike `as_strided`, this keeps the buffer as its base, by which memory is counted.
        buffer = memory.owner(x)
        start = memory.address(x) - memory.address(buffer)
        view = np.ndarray(wanted[0].shape, x.dtype, buffer, start, strides)
        view.flags.writeable = False
        return [view]


@dataclass(frozen=True)
class OverWindows(Filling):
    """One result for each window, whose bits depend on that window's elements alone."""

    windows: Windows
    cell: int = field(default=_CELL, kw_only=True)  # see `_blocks`
    scratch: int = field(default=0, kw_only=True)
    may_raise = False

    @abstractmethod
    def workspace(self, dtype: np.dtype) -> int:
        """The bytes that `_of` takes for each element of its block, as measured."""

    @abstractmethod
    def _of(self, block: np.ndarray) -> Any:
        """The results for all the windows that lie within a contiguous block."""

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint:
        labels = tuple(range(len(result)))
        return Footprint((labels,), labels, tuple(enumerate(reach_of(self.windows, len(result)))))

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        for box, wider in _blocks(out.shape, reach_of(self.windows, out.ndim), TILE, self.cell):
            given = np.asarray(read_contiguous(operands[0], wider), out.dtype)
            block = np.asarray(self._of(given), out.dtype)
            trees.tidy(block := block.copy() if np.may_share_memory(block, given) else block)
            del given
            for part in spill.parts(into := out[box]):
                into[part] = block[part]
            del block  # which the next one would otherwise join


@dataclass(frozen=True)
class Rolling(OverWindows):
    """Reduces every window, in about log2(length) passes over each block."""

    combine: np.ufunc

    def workspace(self, dtype: np.dtype) -> int:
        return (4 + (self.combine in (np.fmin, np.fmax))) * dtype.itemsize

    def _of(self, block: np.ndarray) -> Any:
        # Of two zeros, these take one in NumPy's vector loop and the other in its scalar loop.
        # Adding nothing makes every zero positive.
        terms = block + False if self.combine in (np.fmin, np.fmax) else block
        return _rolled(self.combine, terms, self.windows)


@dataclass(frozen=True)
class RollingMoment(OverWindows):
    """Each window's mean or, given `ddof`, its variance about that mean. For real numbers."""

    skip_nan: bool
    ddof: float | None = None

    def workspace(self, dtype: np.dtype) -> int:
        if self.ddof is not None and are_single(dtype):  # whose sums are in double precision
            return 56
        return 4 * dtype.itemsize + self.skip_nan * (dtype.itemsize + 2)

    def _of(self, block: np.ndarray) -> Any:
        terms, count = block, math.prod(length for _, length in self.windows)
        if holes := self.skip_nan and (missing := np.isnan(block)).any():
            terms = np.where(missing, 0, block)
            count = _rolled(np.add, (~missing).astype(np.min_scalar_type(count)), self.windows)
        if self.ddof is None:
            return self._mean(terms, count)
        if are_single(block.dtype) and math.prod(n for _, n in self.windows) > _FEW_OFFSETS:
            wide = terms.astype(np.float64)
            total, squares = (_rolled(np.add, x, self.windows) for x in (wide, wide * wide))
            scatter = scatter_from_sums(total, squares, np.asarray(count, np.float64))
        else:
            scatter = self._scatter(block, self._mean(terms, count), holes)
        freedom = np.asarray(count, scatter.dtype) - self.ddof
        return scatter / np.where(freedom > 0, freedom, np.nan if self.skip_nan else 0)

    def _mean(self, terms: np.ndarray, count: Any) -> Any:
        return np.divide(_rolled(np.add, terms, self.windows), count, dtype=terms.dtype)

    def _scatter(self, block: np.ndarray, mean: np.ndarray, holes: Any) -> Any:
        total, gap = mean - mean, np.empty_like(mean)  # NaN where the mean is not finite
        axes, lengths = zip(*self.windows, strict=True)
        view = np.lib.stride_tricks.sliding_window_view(block, lengths, axes)
        for offset in np.ndindex(*lengths):
            np.square(np.subtract(view[(..., *offset)], mean, out=gap), out=gap)
            total += np.fmax(gap, 0, out=gap) if holes else gap
        return total


@dataclass(frozen=True)
class Overlapped(Filling):
    """Calls its argument on blocks with `depths` more on each side, and keeps each one's middle."""

    depths: tuple[tuple[int, int], ...]
    # For each dimension: 0 if the operands are padded; else its length, where the blocks stop.
    ends: tuple[int, ...]
    scratch: int = 0
    foreign = True

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        function: Any = operands.pop()
        arrays, positions = operands[: -out.ndim], operands[-out.ndim :]
        for box, wider in _blocks(out.shape, tuple(map(sum, self.depths)), _OVERLAPPED, _CELL):
            given, middle = [], []
            sides = zip(box, wider, self.depths, self.ends, positions, strict=True)
            for side, wide, (before, after), end, index in sides:
                places = (slice(side.start, side.start + 1), slice(side.stop - 1, side.stop))
                first, last = (int(read(index, (place,))[0]) for place in places)
                front = max(0, before - first) if end else 0
                back = max(0, last + 1 + after - end) if end else 0
                given.append(slice(wide.start + front, wide.stop - back))
                middle.append(slice(before - front, before - front + side.stop - side.start))
            blocks = [read_contiguous(x, tuple(given)) for x in arrays]
            (result,) = function(*blocks)
            if result.shape != (shape := blocks[0].shape):
                raise ValueError(f"the function returned shape {result.shape}, not {shape}")
            for part in spill.parts(into := out[box]):
                into[part] = result[tuple(middle)][part]
            del blocks, result  # which the next block's would otherwise join


def _rolled(combine: np.ufunc, x: np.ndarray, windows: Windows) -> Any:
    """Spans of 1, 2, 4, ... elements are made from each other, and joined as the length's bits
    say. So a window's result depends on its own elements alone, wherever the cuts fall."""
    for axis, length in windows:
        x = np.moveaxis(x, axis, 0)
        count, total, done, span = len(x) - length + 1, None, 0, 1
        while span <= length:
            if length & span:
                part = x[done : done + count]
                total = part if total is None else combine(total, part)
                done += span
            if 2 * span <= length:
                x = combine(x[:-span], x[span:])
            span *= 2
        x = np.moveaxis(np.asarray(total), 0, axis)
    return x


def _blocks(
    shape: tuple[int, ...], reach: tuple[int, ...], limit: int, cell: int
) -> Iterator[tuple[Box, Box]]:
    """Boxes of the result, and what each reads. A box has about `limit` elements, or more if its
    sides would not be `cell` times as long as their halos."""
    least = [min(n, max(1, cell * extra)) for n, extra in zip(shape, reach, strict=True)]
    if not math.prod(shape):
        return
    # The cell of 1 is for saving memory, so its sides may be shorter than that, and never longer.
    coarse = [(n + (unit - 1) * (cell == 1)) // unit for n, unit in zip(shape, least, strict=True)]
    in_a_row = 16 if not reach[-1] and cell > 1 else 1
    for cells in tiles(coarse, max(in_a_row, limit // math.prod(least))):
        ends = zip(cells, shape, coarse, strict=True)
        box = tuple(slice(c.start * n // count, c.stop * n // count) for c, n, count in ends)
        yield box, tuple(slice(side.start, side.stop + n) for side, n in zip(box, reach))


def _largest_block(results: Layout, reach: tuple[int, ...], limit: int, cell: int) -> int:
    """About the most elements that one of `_blocks` reads, on any worker."""
    shapes = itertools.product(
        *({min(filter(None, x.lengths), default=0), x.longest} for x in results.dims)
    )
    first = (x for shape in shapes for x in itertools.islice(_blocks(shape, reach, limit, cell), 2))
    return max((math.prod(extent(wider)) for _, wider in first), default=0)


def trimmed(source: Spec, reach: tuple[int, ...], policy: Policy) -> Layout:
    """Where results lie, if each reads its own element and the next `reach` of each dimension.

    They stay with their first elements, unless the halos would rival the shards.
    """
    layout = resolved(source, policy)
    shape = [n - extra for n, extra in zip(layout.shape, reach, strict=True)]
    staying = sliced(layout, tuple(map(range, shape))).layouts[0]
    largest = with_halo(staying, reach).largest
    if 2 * largest <= 3 * layout.largest or largest * source.dtype.itemsize <= policy.floor:
        return staying
    axes = [axis for dim in staying.dims for axis in dim.axes]
    chosen = spread(layout.mesh, axes, [n / (1 + 4 * extra) for n, extra in zip(shape, reach)])
    moving = layout.with_dims(
        Dim.balanced(n, sorted(axis for axis in chosen if chosen[axis] == d), layout.mesh)
        for d, n in enumerate(shape)
    )
    return moving if 5 * with_halo(moving, reach).largest < 4 * largest else staying


def without_halos(source: Spec, view: Spec, windowed: Windowed, policy: Policy) -> Layout | None:
    """Another even layout for the source of large windows, with whole lines along their axes."""
    if view.nbytes <= max(policy.large, source.nbytes) or source.layout.partial:
        return None
    old, along = source.layout, {axis for axis, _ in windowed.windows}
    if not any(old.dims[d].axes for d in along):
        return None
    cropped = {d for d, n in enumerate(old.shape) if windowed.ranges[d] != range(n)}
    return with_whole(old, along | cropped) or with_whole(old, along)


def _with_neighbours(plan: PlanBuilder, slot: int, results: Layout) -> int:
    """All that each worker's `results` read, as one array in which neighbouring shards overlap."""
    source = plan.specs[slot]
    reach = tuple(n - m for n, m in zip(source.shape, results.shape, strict=True))
    target = with_halo(results, reach)
    maps = tuple(map(_halo_map, results.dims, target.dims, reach))
    if not any(maps):
        return plan.align(slot, target)
    layout = resolved(source, plan.policy)
    changed = [d for d, dim in enumerate(layout.dims) if maps[d] or dim is not target.dims[d]]
    ready = layout.made_plain(changed)
    sources, spec = (Source(ready, maps),), Spec(target, source.dtype)
    step = Exchange(sources, (spec,), plan.policy.floor, in_place=True)
    return plan.add(step, plan.align(slot, ready))


def with_halo(results: Layout, reach: tuple[int, ...]) -> Layout:
    return results.with_dims(
        Dim.cut(dim.axes, itertools.accumulate((n and n + extra for n in dim.lengths), initial=0))
        if extra
        else dim
        for dim, extra in zip(results.dims, reach, strict=True)
    )


def _halo_map(dim: Dim, wide: Dim, extra: int) -> DimMap | None:
    """Each part of `wide` starts where that of `dim` does."""
    if not extra or dim.parts == 1:
        return None
    places = map(range, wide.cuts, wide.cuts[1:])
    return DimMap((range(start, start + len(x)), x) for start, x in zip(dim.cuts, places))
