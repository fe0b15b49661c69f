"""Composing the maps of slices with that of the exchange which reads them.

`concat([x[n:], x[:n]])` is then one exchange of `x`, which can release `x` as it is sent. As two
views of one array, neither half could be given up while the other was still being read.
"""

import dataclasses
import itertools
from collections.abc import Sequence
from functools import lru_cache

from skerry.driver.passes.building import unchanged
from skerry.driver.passes.terms import Kind, Term
from skerry.layout import DimMap
from skerry.layout.overlap import within
from skerry.plan.exchange import Exchange, Source
from skerry.plan.policy import Policy


def compose(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    is_changed = False
    for term in terms:
        step = term.step
        if value := _just_assigned(term):
            term.become(unchanged(term.spec), [value], policy.small)
            is_changed = True
        if term.kind is not Kind.WHOLE or type(step) is not Exchange or step.onto or value:
            continue
        slices = tuple(x.exchange if x.kind is Kind.VIEW else None for x in term.operands)
        bases = [x.operands[0] if own else x for x, own in zip(term.operands, slices)]
        is_one_array = len(bases) > 1 and len(set(bases)) == 1
        if is_one_array and (composed := _composed(step, slices)):
            term.become(composed, bases[:1], policy.small)
            is_changed = True
    return is_changed


def _just_assigned(term: Term) -> Term | None:
    """The value that was assigned to the very window that `term` selects."""
    is_slice = term.is_selection and len(term.operands) == 1
    if not (term.exchange and is_slice and term.operands[0].is_assignment):
        return None
    assignment, (value, *_) = term.operands[0].exchange, term.operands[0].operands
    assert assignment
    read, written = (x.sources[0].maps for x in (term.exchange, assignment))
    is_same = len(assignment.sources) == 1 and value.spec == term.spec
    return value if is_same and all(map(_are_inverse, read, written)) else None


def _are_inverse(a: DimMap | None, b: DimMap | None) -> bool:
    return a is b is None or bool(a and b and [x[::-1] for x in a.segments] == list(b.segments))


@lru_cache(maxsize=256)
def _composed(step: Exchange, slices: tuple[Exchange | None, ...]) -> Exchange | None:
    """None unless all the pieces are cut from the array along just one dimension."""
    if any(x and (len(x.sources) > 1 or x.onto or x.moved) for x in slices):
        return None
    inner = [
        x.sources[0] if x else Source.all_of(own.layout) for x, own in zip(slices, step.sources)
    ]
    mapped = {d for _, maps in (*inner, *step.sources) for d, mapping in enumerate(maps) if mapping}
    layout, target = inner[0].layout, step.results[0].layout
    if len(mapped) != 1 or not (layout.plain and target.plain) or layout.partial:
        return None
    (d,), segments = mapped, []
    for (_, first), (between, second) in zip(inner, step.sources):
        if not (outer := second[d]):
            return None
        whole = range(between.shape[d])
        pairs = itertools.product((first[d] or DimMap([(whole, whole)])).segments, outer.segments)
        for (source, middle), (taken, place) in pairs:
            if inside := within(taken, middle.start, middle.stop):
                cut = slice(inside.start, inside.stop)
                run = taken[cut]
                start, stride = source[run[0] - middle.start], source.step * run.step
                segments.append((range(start, start + stride * len(run), stride), place[cut]))
    mapping = DimMap(sorted(segments, key=lambda segment: segment[1].start))
    maps = tuple(mapping if k == d else None for k in range(len(layout.dims)))
    return dataclasses.replace(step, sources=(Source(layout, maps),))
