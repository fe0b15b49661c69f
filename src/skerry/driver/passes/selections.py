"""Moving a selection beneath the steps that would stop it from reaching a file.

A stage computes only the boxes that it needs, but a collective takes whole shards. So one row of a
mean over a split dimension would read the whole file. Here the reduction, the collective and the
elementwise steps are done on the selection alone. Each element is combined as before, so no bit
changes.
"""

import dataclasses
from collections.abc import Sequence

from skerry.driver.passes.terms import NARROW, Term, in_order, new_term
from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.plan.exchange import AllReduce, Exchange, Source, TreeGather
from skerry.plan.kernel import Pointwise
from skerry.plan.policy import Policy
from skerry.plan.stages import Access, Patches, access
from skerry.plan.steps import Compute, Step

Ranges = tuple[range, ...]

_DEEPEST = 64  # steps that a selection is moved through


def push_down(calls: Sequence[Term], policy: Policy) -> None:
    """Edit the terms in place."""
    if not any(term.step.is_file for term in calls):
        return
    from_files: set[Term] = set()
    depths: dict[Term, int] = {}  # of the last step in the way, for those that have one
    for term in in_order(calls):
        if term.step.is_file or not from_files.isdisjoint(term.operands):
            from_files.add(term)
            below = [depths[x] for x in term.data if x in depths]
            # A reduction that is read in part by its own stage cannot be carried from tile to tile.
            is_in_the_way = not term.is_staged or (term.access and term.access.reduced)
            if _commutes(term) and (below or is_in_the_way):
                depths[term] = 1 + max(below, default=0)
            elif 0 < max(below, default=0) <= _DEEPEST:
                _move_beneath(term, depths, policy)


def _exchange(term: Term) -> Exchange | None:
    step = term.step.exchange if type(term.step) is Patches else term.step
    is_simple = type(step) is Exchange and len(step.sources) == 1 and not (step.onto or step.panel)
    return (
        step if is_simple and isinstance(step, Exchange) and term.results is step.results else None
    )


def _commutes(term: Term) -> bool:
    """Whether it can be done on a box alone."""
    step, exchange = term.step, _exchange(term)
    if not all(x.layout.plain for own in (term, *term.data) for x in own.results):
        return False
    if type(step) is Compute:
        is_known = isinstance(step.kernel, Pointwise) or step.kernel.reduces
        return is_known and not (step.may_raise or step.foreign) and _access(term) is not None
    if exchange:
        return not any(exchange.sources[0].maps) and term.data[0].spec.shape == term.spec.shape
    return type(step) in (AllReduce, TreeGather)


def _move_beneath(selection: Term, depths: dict[Term, int], policy: Policy) -> None:
    if not (step := _exchange(selection)):
        return
    ((layout, maps),), call = step.sources, selection.call
    ends = [[s.source[k] for s in own.segments for k in (0, -1)] if own else [] for own in maps]
    box = tuple(
        range(min(own), max(own) + 1) if own else range(n) for own, n in zip(ends, layout.shape)
    )
    if not selection.spec.layout.size or NARROW * _cut(layout, box).size > layout.size:
        return
    known: dict[tuple[Term, Ranges], Term] = {}

    def narrowed(term: Term, box: Ranges) -> Term:
        shape, spec = term.spec.shape, Spec(_cut(term.spec.layout, box), term.spec.dtype)
        if spec.shape == shape or (term, box) in known:
            return known.get((term, box), term)
        if term in depths:
            operands = list(map(narrowed, term.data, _boxes(term, box)))
            made = _narrowed(_exchange(term) or term.step, spec, operands[0].spec.layout)
            known[term, box] = new_term(made, operands, term.call, policy.small)
        else:
            sides = (
                DimMap([(side, range(len(side)))]) if len(side) < n else None
                for side, n in zip(box, shape, strict=True)
            )
            source = Source(term.spec.layout, tuple(sides))
            view = Exchange((source,), (spec,), policy.floor, in_place=True)
            known[term, box] = new_term(view, [term], call, 0)
        return known[term, box]

    def shifted(own: range, by: int) -> range:
        return range(own.start - by, own.stop - by, own.step)

    operand = narrowed(selection.data[0], box)
    maps = tuple(
        own and DimMap((shifted(s.source, side.start), s.target) for s in own.segments)
        for own, side in zip(maps, box, strict=True)
    )
    rest = dataclasses.replace(step, sources=(Source(operand.spec.layout, maps),))
    selection.become(rest, [operand], policy.small)


def _access(term: Term) -> Access | None:
    return access(term.step, tuple(x.spec for x in term.operands))


def _boxes(term: Term, box: Ranges) -> list[Ranges]:
    """What a box of a term needs of each operand."""
    if type(term.step) is not Compute or not (found := _access(term)):
        return [box]
    return [
        tuple(
            range(n) if d is None or d >= len(box) else box[d] for d, n in zip(dims, x.spec.shape)
        )
        for dims, x in zip(found.operands, term.operands, strict=True)
    ]


def _narrowed(step: Step, result: Spec, operand: Layout) -> Step:
    changes: dict[str, object] = {"results": (result,)}
    if type(step) is Exchange:
        changes["sources"] = (Source.all_of(operand),)
    elif type(step) is TreeGather:
        changes["source"] = operand
    return dataclasses.replace(step, **changes)  # type: ignore[type-var]


def _cut(layout: Layout, box: Ranges) -> Layout:
    """A box of an array, with every element where it was."""
    return layout.with_dims(
        Dim.cut(dim.axes, (min(max(cut - side.start, 0), len(side)) for cut in dim.cuts))
        for dim, side in zip(layout.dims, box, strict=True)
    )
