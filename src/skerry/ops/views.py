"""Operations that only move elements about: transposes, broadcasts, reshapes and index maps."""

import itertools
from collections.abc import Sequence

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.overlap import within
from skerry.layout.reshaping import reshaping
from skerry.plan import Operands, Operation, Plan, PlanBuilder, Policy, common_shape, rule, views
from skerry.plan.exchange import Maps, maps_along
from skerry.plan.kernel import ShapeDtype, broadcast_labels
from skerry.plan.remapping import Remapping, index_map, remapped
from skerry.plan.steps import Compute

# A range of each dimension, and which dimensions are kept, in what order. None is a new one.
Arrangement = tuple[tuple[range, ...], tuple[int | None, ...]]

_MOST_CARRIES = 3  # between the factors that a roll shifts. Each doubles its boxes


@rule
def transpose(operands: Operands, policy: Policy, order: tuple[int, ...]) -> Operation:
    """permute_dims, moveaxis, `.T` and `.mT`."""
    ((x, dtype),) = operands
    result = ShapeDtype(tuple(x.shape[d] for d in order), dtype)
    labels = tuple(range(len(order)))
    return Operation("transpose", (labels,), (order,), (result,), views.Transpose(order))


@rule
def rearrange(operands: Operands, policy: Policy, kept: tuple[int | None, ...]) -> Operation:
    """squeeze and expand_dims: the result has the `kept` dimensions, and a new 1 for each None."""
    ((x, dtype),) = operands
    labels = tuple(d if d in kept else None for d in range(len(x.shape)))
    result = ShapeDtype(tuple(1 if d is None else x.shape[d] for d in kept), dtype)
    return Operation("rearrange", (labels,), (kept,), (result,), views.Reshape())


@rule
def broadcast(operands: Operands, policy: Policy, shape: tuple[int, ...]) -> Operation:
    """broadcast_to and broadcast_arrays."""
    ((x, dtype),) = operands
    if common_shape("broadcast_to", x.shape, shape) != shape:
        raise ValueError(f"cannot broadcast shape {x.shape} to the smaller shape {shape}")
    inputs, outputs = (broadcast_labels(x.shape, shape),), (tuple(range(len(shape))),)
    return Operation("rearrange", inputs, outputs, (ShapeDtype(shape, dtype),), views.Broadcast())


@rule
def reshape(operands: Operands, policy: Policy, shape: tuple[int, ...]) -> Plan:
    """reshape and ravel. A merged dimension remembers its factors, so most move nothing."""
    plan, ((layout, dtype),) = PlanBuilder("reshape", operands, policy), operands

    def relabel(slot: int, new: Layout) -> int:
        return plan.compute(views.Reshape(), [slot], Spec(new, dtype))

    if layout.size < 2:
        slot = plan.align(0, layout.with_dims(map(Dim.whole, layout.shape)))
        return plan.returning(relabel(slot, layout.with_dims(map(Dim.whole, shape))))
    merged, ready, result = reshaping(layout, shape)
    slot = 0 if merged is ready else plan.align(relabel(0, merged), ready)
    return plan.returning(relabel(slot, result))


@rule
def arrangement(
    operands: Operands, policy: Policy, key: tuple[range, ...], kept: tuple[int | None, ...]
) -> Plan:
    """A slice, and then its `kept` dimensions in any order, with a new 1 for each None."""
    plan, slot, dims = PlanBuilder("arrangement", operands, policy), 0, range(len(key))
    if key != tuple(map(range, operands[0].shape)):
        slot = plan.apply(slicing, [slot], key)
    order = [d for d in kept if d is not None]
    if order != sorted(order):
        order += [d for d in dims if d not in order]
        slot = plan.apply(transpose, [slot], tuple(order))
        kept = tuple(None if d is None else order.index(d) for d in kept)
    if kept != tuple(dims):
        slot = plan.apply(rearrange, [slot], kept)
    return plan.returning(slot)


def composed(first: Arrangement, second: Arrangement) -> Arrangement:
    """The two as one. The second must not be empty."""
    ranges, (key, kept) = list(first[0]), second
    for d, chosen in zip(first[1], key, strict=True):
        if d is not None:
            start, step = ranges[d][chosen[0]], ranges[d].step * chosen.step
            ranges[d] = range(start, start + step * len(chosen), step)
    return tuple(ranges), tuple(None if d is None else first[1][d] for d in kept)


@index_map
def slicing(operands: Sequence[Spec], key: tuple[range, ...]) -> Remapping:
    """Slices and flip. A forward slice only recomputes the cuts."""
    return sliced(operands[0].layout, key)


@rule
def repetition(
    operands: Operands, policy: Policy, axis: int, counts: tuple[int, ...]
) -> list[Plan]:
    """Each row along an axis, so many times, beside where it lies. It is only views: each row is
    broadcast to the largest count, and its first few copies are kept."""
    plan, dtype, most = PlanBuilder("repetition", operands, policy), operands[0].dtype, max(counts)
    x = plan.layout(slot := plan.resolve(0)).made_plain([axis])
    even = Dim.balanced(len(counts), x.dims[axis].axes, x.mesh)
    dim = even if 2 * x.dims[axis].longest > 3 * even.longest else x.dims[axis]
    slot = plan.align(slot, x := x.with_dim(axis, dim))
    for kernel, n in (views.Reshape(), 1), (views.Broadcast(), most):
        dims = (*x.dims[: axis + 1], Dim.whole(n), *x.dims[axis + 1 :])
        slot = plan.compute(kernel, [slot], Spec(x.with_dims(dims), dtype))
    padded = x.with_dim(axis, Dim.cut(dim.axes, (most * cut for cut in dim.cuts)))
    slot = plan.compute(views.Reshape(), [slot], Spec(padded, dtype))
    ends = list(itertools.accumulate(counts, initial=0))
    kept = (range(k * most, k * most + n) for k, n in enumerate(counts))
    maps = maps_along(padded, axis, zip(kept, map(range, ends, ends[1:])))
    result = x.with_dim(axis, Dim.cut(dim.axes, (ends[cut] for cut in dim.cuts)))
    return remapped(plan, [slot], lambda _: Remapping((maps,), (result,)))


def sliced(x: Layout, key: tuple[range, ...]) -> Remapping:
    maps, dims = [], []
    for dim, chosen in zip(x.dims, key, strict=True):
        same = chosen == range(dim.size)
        maps.append(None if same else DimMap([(chosen, range(len(chosen)))]))
        if same:
            dims.append(dim)
        elif dim.plain and (chosen.step > 0 or len(chosen) < 2):
            dims.append(Dim.cut(dim.axes, (len(within(chosen, 0, cut)) for cut in dim.cuts)))
        else:
            dims.append(Dim.balanced(len(chosen), dim.axes, x.mesh))
    return Remapping((tuple(maps),), (x.with_dims(dims),))


@index_map
def picking(operands: Sequence[Spec], axis: int, runs: tuple[range, ...]) -> Remapping:
    """take, by an index that is a few stretches of one dimension, or some wide rows."""
    ((x, _),) = operands
    ends = list(itertools.accumulate(map(len, runs), initial=0))
    maps = maps_along(x, axis, zip(runs, map(range, ends, ends[1:])))
    dim = Dim.balanced(ends[-1], (old := x.dims[axis]).axes, x.mesh)
    if old.plain and all(a[-1] <= b[0] for a, b in itertools.pairwise(runs)):
        dim = Dim.cut(old.axes, (sum(len(within(run, 0, cut)) for run in runs) for cut in old.cuts))
    return Remapping((maps,), (x.with_dim(axis, dim),))


@index_map
def fetching(
    operands: Sequence[Spec], layout: Layout, axis: int, rows: tuple[int, ...]
) -> Remapping:
    """`table[codes]`: some `rows` of a table along one axis, for the workers that repeat them."""
    runs = ((range(row, row + 1), range(k, k + 1)) for k, row in enumerate(rows))
    return Remapping((maps_along(layout, axis, runs),), (layout,))


@rule
def assignment(operands: Operands, policy: Policy, key: tuple[range, ...]) -> list[Plan]:
    """`target[key] = value`, for a value that broadcasts. The target keeps its layout."""
    plan, value = PlanBuilder("assignment", operands, policy), 0
    target = plan.resolve(1)
    if operands[0].shape != tuple(map(len, key)):
        value = plan.broadcast(value, sliced(plan.layout(target), key).layouts[0])
    return remapped(plan, [value, target], _assigned, key)


def _assigned(operands: Sequence[Spec], key: tuple[range, ...]) -> Remapping:
    _, (target, _) = operands
    maps = tuple(
        None if chosen == range(size) else DimMap([(range(len(chosen)), chosen)])
        for size, chosen in zip(target.shape, key, strict=True)
    )
    return Remapping((maps,), (target,), onto=True)


@rule
def rolling(operands: Operands, policy: Policy, shifts: tuple[int, ...]) -> list[Plan]:
    """roll. The layout stays, so a short shift moves only the boundaries."""
    plan, ((x, dtype),) = PlanBuilder("rolling", operands, policy), operands
    shifted = [d for d, shift in enumerate(shifts) if shift]
    if not 0 < sum(len(x.dims[d].factors) - 1 for d in shifted) <= _MOST_CARRIES:
        maps = tuple(_rolled(n, shift) for n, shift in zip(x.shape, shifts))
        return remapped(plan, [0], lambda _: Remapping((maps,), (x.made_plain(shifted),)))
    # A merged dimension is rolled where it lies, with a dimension for each of its factors.
    sides = [[Dim([f]) for f in dim.factors] if n else [dim] for dim, n in zip(x.dims, shifts)]
    apart = x.with_dims(itertools.chain(*sides))
    ways = (_carried([dim.size for dim in dims], shift) for dims, shift in zip(sides, shifts))
    boxes = tuple(tuple(itertools.chain(*way)) for way in itertools.product(*ways))
    slots = [plan.compute(views.Reshape(), [0], Spec(apart, dtype))] * len(boxes)
    plans = remapped(plan, slots, lambda _: Remapping(boxes, (apart,)))
    merged = Compute(views.Reshape(), operands)
    return [own.returning(own.add(merged, *own.results)) for own in plans]


def _rolled(n: int, shift: int) -> DimMap | None:
    runs = (range(n - shift, n), range(shift)), (range(n - shift), range(shift, n))
    return DimMap(runs) if shift else None


def _carried(sizes: Sequence[int], shift: int) -> list[Maps]:
    """A roll of a number with these digits, as boxes. Where a digit wraps round, one is carried."""
    *outer, n = sizes
    if not outer:
        return [(_rolled(n, shift % n),)]
    carry, own = divmod(shift, n)
    if not (rolled := _rolled(n, own)):
        return [(*maps, None) for maps in _carried(outer, carry)]
    wrapped, rest = rolled.segments
    halves = (wrapped, carry + 1), (rest, carry)
    return [(*maps, DimMap([run])) for run, more in halves for maps in _carried(outer, more)]


@index_map
def concatenation(operands: Sequence[Spec], axis: int) -> Remapping:
    """concat and stack. The result follows the largest operand: cut evenly, or where that is."""
    ends = list(itertools.accumulate((x.shape[axis] for x in operands), initial=0))
    ranks = [(x.layout.size, -len(x.layout.replicas)) for x in operands]
    x = operands[lead := ranks.index(max(ranks))].layout
    places = map(range, ends, ends[1:])
    maps = tuple(maps_along(x, axis, [(range(len(place)), place)]) for place in places)
    dim = x.dims[axis]
    choices = [Dim.balanced(ends[-1], dim.axes, x.mesh)]
    if dim.plain:
        choices.append(Dim.cut(dim.axes, (0, *(c + ends[lead] for c in dim.cuts[1:-1]), ends[-1])))
        if dim is not Dim.balanced(dim.size, dim.axes, x.mesh) and 8 * ends[-1] <= 9 * dim.size:
            choices.reverse()  # it was cut unevenly for a reason, such as a file's chunks
    even = [choice for choice in choices if choice.longest <= 1.5 * min(x.longest for x in choices)]
    return Remapping(maps, tuple(x.with_dim(axis, choice) for choice in dict.fromkeys(even)))
