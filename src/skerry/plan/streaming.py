"""Running an operation a panel at a time, when its moved operands would not fit whole.

Streaming a reduced label of a product is SUMMA. Streaming a mapped one keeps a sort or a sum of
differently placed arrays within the memory bound. A panel takes the same fraction of every part
of the label, so that all workers send and compute in every panel.
"""

import itertools
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.layout import Dim, DimMap, Spec
from skerry.layout.defaults import scattered, spread_over
from skerry.layout.folding import must_fold
from skerry.layout.overlap import can_overlap
from skerry.plan.choices import Choice, label_sizes
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.movement import copied_axes, route
from skerry.plan.operation import Label, Labels, Operation
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Allocate, Compute
from skerry.plan.views import Transpose

_FINE = 16  # panels of a large operand, so that one fits in memory even if the operand is on disk
_MOST_RUNS = 2**15  # in all panels together

_Panel = dict[Label | None, tuple[Dim, DimMap]]  # each label that is cut, and the map that fills it


class Stream(NamedTuple):
    label: Label
    dim: Dim  # how the kernel wants the label cut
    panels: int
    sliced: tuple[int, ...]  # operands that are moved a panel at a time
    results: tuple[Spec, ...]
    inner: "Stream | None" = None  # of a reduced label, within each of these panels


def find_stream(
    operation: Operation,
    operands: Sequence[Spec],
    choice: Choice,
    fold: bool,
    too_large: Collection[int],
    policy: Policy,
) -> Stream | None:
    """The label that fits in the fewest panels. With `fold`, partial results are reduced too.
    The operands that are `too_large` to be whole must be cut, whether or not there is room."""
    results = choice.gives
    if fold:
        results = tuple(x._replace(layout=scattered(x.layout, x.layout.partial)) for x in results)
    may_sum = operation.kernel.accumulates and not fold
    share = 0.5 if may_sum else 0.4
    room = max(share * max(x.shard_bytes for x in (*operands, *results)), 4 * policy.floor)
    found = []
    for label in operation.reduced * may_sum + operation.mapped:
        dim = _dim_of(operation, choice, label)
        sliced, whole, per_panel = _copies(operation, operands, choice, label, policy)
        if label in operation.mapped:
            per_panel += sum(x.shard_bytes for x in choice.gives)
        is_plain = dim.plain and all(x.layout.plain for x in results if fold)
        if is_plain and whole < room and sliced and {*too_large} <= {*sliced}:
            panels = int(per_panel // (room - whole)) + 1
            if panels > 1 and per_panel > policy.large:
                panels = max(panels, min(dim.longest, _finest(operation, choice, label, per_panel)))
            panels = max(panels, 2 if fold or too_large else 1)
            if 1 < panels <= dim.longest:
                found.append(Stream(label, dim, panels, tuple(sliced), results))
    if fold and not found:
        found += _nested(operation, operands, choice, results, too_large, room, policy)
    return min(found, key=lambda stream: stream.panels, default=None)


def _nested(
    operation: Operation,
    operands: Sequence[Spec],
    choice: Choice,
    results: tuple[Spec, ...],
    too_large: Collection[int],
    room: float,
    policy: Policy,
) -> Iterator[Stream]:
    """For a product of which neither the partial nor a moved operand fits. Each panel of the
    partial is summed over panels of a reduced label, so one operand is moved again for each."""
    if operation.kernel.moves_any or not operation.kernel.accumulates:
        return
    panels = max(2, int(sum(x.shard_bytes for x in choice.gives) // room) + 1)
    sizes = label_sizes(operation, operands)  # The longest is cut, as the other side is smaller.
    longest_first = sorted(operation.mapped, key=lambda label: -sizes[label])
    for outer, label in itertools.product(longest_first, operation.reduced):
        across, dim = (_dim_of(operation, choice, x) for x in (outer, label))
        sliced, whole, per_panel = _copies(operation, operands, choice, label, policy)
        cut = {k for k, own in enumerate(operation.inputs) if outer in own or label in own}
        is_plain = across.plain and dim.plain and all(x.layout.plain for x in results)
        if is_plain and whole < room and {*too_large, *cut} <= {*sliced}:
            inner = Stream(label, dim, int(per_panel // (room - whole)) + 1, (*sliced,), results)
            if panels <= across.longest and inner.panels <= dim.longest:
                yield Stream(outer, across, panels, inner.sliced, results, inner)


def _dim_of(operation: Operation, choice: Choice, label: Label) -> Dim:
    arrays = zip((*operation.inputs, *operation.outputs), (*choice.needs, *choice.gives))
    return next(x.layout.dims[own.index(label)] for own, x in arrays if label in own)


def _finest(operation: Operation, choice: Choice, label: Label, per_panel: int) -> int:
    """How many panels a large operand is cut into, if fewer would fit."""
    if label in operation.mapped:
        return _FINE
    if not operation.kernel.moves_any:
        return 1  # a product's bits depend on its panels, and its blocks are best long
    # Each adds to all of a total, which may be on disk, so none is far smaller.
    return min(_FINE, 2 * per_panel // max(1, choice.gives[0].shard_bytes))


def _copies(
    operation: Operation, operands: Sequence[Spec], choice: Choice, label: Label, policy: Policy
) -> tuple[list[int], int, int]:
    """The operands that can be moved in panels, the bytes that moving the other large ones takes,
    and the bytes that the panels share."""
    sliced, whole, per_panel = [], 0, 0
    for index, (x, need) in enumerate(zip(operands, choice.needs, strict=True)):
        copy = max((step.holds[0] for step in route(x, need.layout, policy)), default=0)
        if label in operation.inputs[index] and _is_direct(x, need, policy):
            sliced.append(index)
            per_panel += need.shard_bytes if copy else 0
        elif x.nbytes > policy.large:
            whole += copy
    return sliced, whole, per_panel


def streamed(
    operation: Operation, operands: Sequence[Spec], choice: Choice, stream: Stream, policy: Policy
) -> Plan:
    plan, label = Plan(operation.name, operands), stream.label
    slots = [
        index if index in stream.sliced else plan.chain(route(x, need.layout, policy), index)
        for index, (x, need) in enumerate(zip(operands, choice.needs, strict=True))
    ]

    def moved(panel: _Panel) -> Iterator[int]:
        for slot, labels, need in zip(slots, operation.inputs, choice.needs, strict=True):
            if not panel.keys().isdisjoint(labels):
                wanted, maps = _narrowed(need, labels, panel), _maps(labels, panel)
                turn = len(labels) == 2 and labels[1] in panel.keys() - operation.mapped
                stop = _panel_stop(plan.specs[slot], need, wanted, policy)
                slot = _add_panel(plan, slot, maps, stop, turn and stop == wanted, policy)
                slot = plan.chain(route(stop, wanted.layout, policy), slot)
            yield slot

    def total(gives: tuple[Spec, ...], panels: Iterable[_Panel]) -> range:
        results = range(0)
        for panel in panels:
            step = Compute(operation.kernel, gives, adds=bool(results))
            results = range(first := plan.add(step, *moved(panel), *results), first + len(gives))
        return results

    if label not in operation.mapped:
        return plan.returning(*total(choice.gives, _panels(operation, operands, stream)))
    results = [plan.add(Allocate((x,))) for x in stream.results]
    inner = list(_panels(operation, operands, stream.inner)) if stream.inner else [{}]
    for panel in _panels(operation, operands, stream):
        gives = tuple(_narrowed(x, own, panel) for x, own in zip(choice.gives, operation.outputs))
        made, (dim, gather) = total(gives, (panel | x for x in inner)), panel[label]
        scatter = DimMap((segment.target, segment.source) for segment in gather.segments)
        for index, (x, labels) in enumerate(zip(gives, operation.outputs, strict=True)):
            result, slot = stream.results[index], made[index]
            if len(steps := route(choice.gives[index], result.layout, policy)) > 1:
                folded = {*x.layout.partial} - {*steps[-2].results[0].layout.partial}
                slot = plan.chain(route(x, scattered(x.layout, folded), policy), slot)
            source = Source(plan.specs[slot].layout, _maps(labels, {label: (dim, scatter)}))
            step = Exchange((source,), (result,), policy.floor, onto=True)
            results[index] = plan.add(step, slot, results[index])
    if len(results) == 1 and not (stream.inner or operation.kernel.foreign):
        step.unpanelled = Compute(operation.kernel, choice.gives), tuple(choice.needs)
    return plan.returning(*results)


def _panels(operation: Operation, operands: Sequence[Spec], stream: Stream) -> Iterator[_Panel]:
    label, mapped = stream.label, stream.label in operation.mapped
    ends = zip((*operation.inputs, *operation.outputs), (*operands, *stream.results), strict=True)
    others = [x.layout.dims[labels.index(label)] for labels, x in ends if label in labels]
    # A stride would have a file stored first, so it is only for products.
    may_stride = not (mapped or operation.kernel.moves_any) and all(x.plain for x in others)
    # A group-by's source is mostly a file, of which every worker should decode some for each panel.
    others = others if stream.dim.parts == 1 or operation.kernel.moves_any else []
    for (dim,), gather in panels_of([stream.dim], others, stream.panels, may_stride):
        yield {label: (dim, gather)}


def _panel_stop(x: Spec, need: Spec, wanted: Spec, policy: Policy) -> Spec:
    """If the whole operand would be copied in several steps, so is a panel, once it is spread."""
    if x.layout.partial or len(route(x, need.layout, policy)) < 2:
        return wanted
    axes = copied_axes(x.layout, need.layout)
    return wanted._replace(layout=spread_over(wanted.layout, range(len(x.shape)), axes))


def _add_panel(plan: Plan, slot: int, maps: Maps, wanted: Spec, turn: bool, policy: Policy) -> int:
    """With `turn`, a panel of columns is gathered as rows, so that its pieces arrive in place."""

    def turned(x: Spec) -> Spec:
        return x._replace(layout=x.layout.with_dims(x.layout.dims[::-1]))

    x = plan.specs[slot]
    step = _gather(x, maps, wanted, policy.floor)
    if not turn or step.view or step.lazy:
        return plan.add(step, slot)
    slot = plan.add(Compute(Transpose((1, 0)), (turned(x),)), slot)
    slot = plan.add(_gather(turned(x), maps[::-1], turned(wanted), policy.floor), slot)
    return plan.add(Compute(Transpose((1, 0)), (wanted,)), slot)


@lru_cache(maxsize=4)
def _gather(x: Spec, maps: Maps, wanted: Spec, floor: int) -> Exchange:
    """Both sides of `x @ x.T` get the same step, so each panel is moved once."""
    return Exchange((Source(x.layout, maps),), (wanted,), floor, in_place=True, panel=True)


def _is_direct(x: Spec, need: Spec, policy: Policy) -> bool:
    """Whether an operand can go straight to its panels, and not by way of another layout."""
    dims = zip(x.layout.dims, need.layout.dims, strict=True)
    tiny_partial = x.layout.partial and x.shard_bytes <= policy.tiny
    if tiny_partial or {*must_fold(x, need.layout)} & {*need.layout.partial}:
        return False
    return all(can_overlap(old, new, None) for old, new in dims)


def panels_of(
    dims: Sequence[Dim], others: Sequence[Dim], count: int, may_stride: bool
) -> Iterator[tuple[list[Dim], DimMap]]:
    """Each panel of `dims` as compact dimensions, and the map that fills them. If its runs would be
    very many, and it `may_stride`, it takes indices at even steps instead."""
    ordered = np.unique(np.concatenate([x.cut_array for x in (*dims, *others) if x.plain]))
    starts, lengths = ordered[:-1], np.diff(ordered)
    if may_stride and np.minimum(lengths, count).sum() > _MOST_RUNS:
        for k in range(count):
            compact = [Dim.cut(x.axes, (-((k - x.cut_array) // count)).tolist()) for x in dims]
            yield compact, DimMap([(range(k, dims[0].size, count), range(compact[0].size))])
        return
    places = [ordered.searchsorted(dim.cut_array) for dim in dims]
    # Staggering spreads the remainders of short stretches over the panels.
    stagger = np.arange(len(starts)) % count
    for k in range(count):
        first, last = (starts + (lengths * n + stagger) // count for n in (k, k + 1))
        ends, kept = np.append(0, np.cumsum(last - first)), last > first
        if ends[-1]:
            sides = (x[kept].tolist() for x in (first, last, ends[:-1], ends[1:]))
            gather = DimMap((range(a, b), range(c, d)) for a, b, c, d in zip(*sides))
            yield [Dim.cut(x.axes, ends[at].tolist()) for x, at in zip(dims, places)], gather


def _narrowed(x: Spec, labels: Labels, panel: _Panel) -> Spec:
    dims = (panel[own][0] if own in panel else dim for own, dim in zip(labels, x.layout.dims))
    return Spec(x.layout.with_dims(dims), x.dtype)


def _maps(labels: Labels, panel: _Panel) -> Maps:
    return tuple(panel[own][1] if own in panel else None for own in labels)
