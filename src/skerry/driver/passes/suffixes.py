"""Scanning from the end of a split dimension, as in `cumsum(x[::-1])[::-1]`, with no flips.

A flip turns each part backwards and hands it to the opposite worker, and the flip back undoes both.
So the parts are only turned, and scanned where they are. Their totals go to the opposite workers in
their stead, so every sum has the terms, the order and the bits that it had.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

from skerry.driver.passes.terms import Term
from skerry.layout import Dim, DimMap, Spec
from skerry.ops.reductions import Reduce
from skerry.ops.scans import Scan
from skerry.ops.segments import turned
from skerry.plan.exchange import Exchange, Source, maps_along
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Step

_DEEPEST = 8  # elementwise steps between the flip and the scan


def scan_in_place(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    is_changed = False
    for term in (x for x in terms if x.nbytes > policy.floor):
        if type(term.step) is Compute and type(kernel := term.step.kernel) is Scan:
            is_changed |= _mirror(term, kernel.monoid, kernel.axis, policy)
    return is_changed


def _mirror(scan: Term, monoid: str, axis: int, policy: Policy) -> bool:
    if len(scan.operands) != 2 or len(scan.readers) != 1 or not _is_flip(scan.readers[0], axis):
        return False
    (terms, carry), (back,) = scan.operands, scan.readers
    totals = [x for x in terms.readers if x is not scan]
    sent = [x for own in totals for x in own.readers]
    if len(totals) != 1 or any(x.is_output for x in (scan, terms, carry, *totals)):
        return False
    is_ours = getattr(totals[0].step, "kernel", None) == Reduce(monoid, (axis,), neutral=True)
    is_ours &= carry.readers == [scan] and not totals[0].spec.layout.partial
    if not (is_ours and all(_run_of(x, axis) is not None for x in (carry, *sent))):
        return False

    def new(step: Step | None, operands: list[Term], served: Term) -> Term:
        assert step
        return Term(step, operands, served.call, policy.small)

    def mirrored(term: Term, operands: list[Term]) -> Term:
        specs = [x.spec for x in operands]
        return new(term.step.resized(_mirrored(term.spec, axis), specs), operands, term)

    made: dict[Term, Term | None] = {}

    def before(term: Term, depth: int) -> Term | None:
        if term not in made and _is_flip(term, axis) and not term.is_output:
            step = _turning(term.operands[0].spec, _mirrored(term.spec, axis), axis, True, policy)
            made[term] = new(step, term.operands, term)
        elif term not in made and term.is_pointwise and depth and not term.step.may_raise:
            is_full = [x.spec.layout is term.spec.layout for x in term.operands]
            operands = [before(x, depth - 1) for x in term.operands] if all(is_full) else [None]
            made[term] = None if None in operands else mirrored(term, [x for x in operands if x])
        return made.get(term)

    if not (unflipped := before(terms, _DEEPEST)):
        return False
    own_totals = mirrored(totals[0], [unflipped])
    for x in sent:
        step = _reversed(x.step, own_totals.spec, x.spec, axis, totals[0].spec.shape[axis])
        x.become(step, [own_totals], policy.small)
    step = _reversed(carry.step, carry.operands[0].spec, _mirrored(carry.spec, axis), axis, 0)
    scanned = mirrored(scan, [unflipped, new(step, carry.operands, carry)])
    back.become(_turning(scanned.spec, back.spec, axis, False, policy), [scanned], policy.small)
    return True


def _is_flip(term: Term, axis: int) -> bool:
    """Whether it is all of one array, backwards along one split axis, and no more."""
    step = term.step
    if type(step) is not Exchange or step.onto or not step.moved or len(step.sources) > 1:
        return False
    ((old, maps),), new = step.sources, term.spec.layout
    if old.shape != new.shape or not (old.plain and new.plain) or old.partial:
        return False
    every = range(new.shape[axis])
    return maps == maps_along(new, axis, [(every[::-1], every)])


def _run_of(term: Term, axis: int) -> range | None:
    """The indices along an axis that an exchange takes, if those are one run."""
    step = term.step
    if type(step) is not Exchange or step.onto or len(step.sources) > 1:
        return None
    ((old, maps),) = step.sources
    runs = [range(old.shape[axis])] if not (m := maps[axis]) else [x for x, _ in m.segments]
    return runs[0] if len(runs) == 1 and old.plain and term.spec.layout.plain else None


def _mirrored(x: Spec, axis: int) -> Spec:
    """With the lengths of its parts in the opposite order."""
    dim = x.layout.dims[axis]
    cuts = (dim.size - cut for cut in reversed(dim.cuts))
    return Spec(x.layout.with_dim(axis, Dim.cut(dim.axes, cuts)), x.dtype)


@lru_cache(maxsize=64)
def _turning(x: Spec, result: Spec, axis: int, by_result: bool, policy: Policy) -> Exchange:
    """Turns each part of the result, or else of the operand, backwards."""
    mapping = turned((result if by_result else x).layout.dims[axis])
    source = Source(x.layout, maps_along(x.layout, axis, mapping.segments))
    return Exchange((source,), (result,), policy.floor, in_place=True)


@lru_cache(maxsize=64)
def _reversed(step: Exchange, x: Spec, result: Spec, axis: int, length: int) -> Exchange:
    """The same move, of an operand of this `length` that is backwards; or with 0, to a result
    that is to be."""
    ((_, maps),), places = step.sources, range(result.shape[axis])
    run = mapping.segments[0].source if (mapping := maps[axis]) else places
    run = range(length - 1 - run.start, length - 1 - run.stop, -run.step) if length else run[::-1]
    maps = (*maps[:axis], DimMap([(run, places)]), *maps[axis + 1 :])
    return replace(step, sources=(Source(x.layout, maps),), results=(result,))
