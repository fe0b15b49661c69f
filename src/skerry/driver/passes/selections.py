"""Narrowing each step to the indices that are needed of it, so that a selection reaches its file.

A stage computes only the boxes that it needs, but a collective takes whole shards, and so does any
value that is stored. One row of a mean over a split dimension would then read the whole file. Here
bounds inference goes through every step that has a map, and each is done on its region alone.
"""

import math
from collections.abc import Sequence

from skerry.driver.passes import regions
from skerry.driver.passes.regions import Region
from skerry.driver.passes.terms import Term
from skerry.plan.exchange import Exchange
from skerry.plan.policy import Policy
from skerry.plan.steps import checksummed

_WORTHWHILE = 2  # a step is narrowed if it then has at most this fraction of its elements


def push_down(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    narrowable = _narrowable(terms, policy)
    if not narrowable:
        return False
    held, asked = _infer(terms, narrowable)
    narrow: dict[tuple[Term, Region], Term] = {}

    def shown(term: Term, region: Region) -> Term:
        """A term's elements in `region`, which lie within what is computed of it."""
        computed = held.get(term) or regions.own_region(term.spec)
        source = narrow.get((term, computed), term)
        if region != computed and (term, region) not in narrow:
            view = regions.between(term.spec, computed, region, policy.floor, False)
            narrow[term, region] = Term(view, [source], term.call, policy.small)
        return narrow.get((term, region), source)

    for term in terms:
        if term not in held and held.keys().isdisjoint(term.operands):
            continue
        if term not in asked:
            continue
        if term.step.produces and not term.step.uniform:  # its elements go by their positions
            own = regions.own_region(term.spec)
            view = regions.between(term.spec, own, held[term], policy.floor, False)
            narrow[term, held[term]] = Term(view, [term], term.call, policy.small)
            continue
        step, region = term.step, held.get(term) or regions.own_region(term.spec)
        pairs = list(zip(term.operands, asked[term], strict=True))
        if type(step) is Exchange:
            count = len(step.sources)
            sources = tuple(
                None if needed is None else held.get(x) or regions.own_region(x.spec)
                for x, needed in pairs[:count]
            )
            operands = [shown(x, own) for (x, _), own in zip(pairs, sources) if own is not None]
            operands += [shown(term.operands[-1], region)] if step.onto else []
            if set(sources) == {None}:  # an assignment, of which nothing is selected
                narrow[term, region] = operands[-1]
                continue
            step = regions.restricted_exchange(step, region, sources, False)
        else:
            given = tuple((x.spec, needed or ()) for x, needed in pairs)
            operands = [shown(x, needed or ()) for x, needed in pairs]
            step = checksummed(regions.restricted(step, region, given) or step)
        if term in held:
            narrow[term, region] = Term(step, operands, term.call, policy.small)
        else:
            term.become(step, operands, policy.small)
    return bool(held)


def _narrowable(terms: Sequence[Term], policy: Policy) -> set[Term]:
    """The steps that come from files, or are large, and have something beneath them that a stage
    could not narrow by itself. Only a step on a file is let off the errors that it might raise."""
    if not any(x.step.is_file or x.nbytes > policy.large for x in terms):
        return set()
    if not any(x.exchange and min(x.map.shares) * _WORTHWHILE <= 1 for x in terms):
        return set()
    from_files, blocked = set[Term](), set[Term]()
    for term in terms:
        if term.step.is_file or not from_files.isdisjoint(term.operands):
            from_files.add(term)
        is_large = any(x.nbytes > policy.large for x in (term, *term.operands))
        is_blocked = not term.is_staged or not blocked.isdisjoint(term.operands)
        if term in from_files or (is_large and is_blocked and not term.step.may_raise):
            blocked.add(term)
    # What lies beneath a narrowed step is narrowed too, or it would be stored to be read in part.
    for term in reversed(terms):
        if term in blocked:
            blocked.update(x for x in term.operands if not x.step.may_raise)
    return {x for x in blocked if _can_be_narrowed(x)}


def _can_be_narrowed(term: Term) -> bool:
    return not (term.is_output or term.digested) and bool(term.indexing)


def _infer(
    terms: Sequence[Term], narrowable: set[Term]
) -> tuple[dict[Term, Region], dict[Term, list[Region | None]]]:
    """The region of each term that is narrowed, and what each term asks of its operands. None
    stands for a source of which an exchange needs nothing."""
    needs: dict[Term, Region] = {
        x: regions.own_region(x.spec) for x in terms if x.is_output and x.results
    }
    held: dict[Term, Region] = {}
    asked: dict[Term, list[Region | None]] = {}
    reached = {term for term in terms if term.is_output}
    # Whole panels wait for their array, since together they mostly take too much to be looked into.
    panels: dict[Term, list[Term]] = {}

    def ask(term: Term, narrowable: set[Term]) -> None:
        asked[term] = _asked(term, held.get(term), narrowable)
        for operand, needed in zip(term.operands, asked[term], strict=True):
            if needed is not None:
                reached.add(operand)
                earlier = needs.get(operand, needed)
                needs[operand] = regions.Narrowing().union(operand.spec, earlier, needed)

    for term in reversed(terms):
        waiting = panels.get(term, [])
        taken = sum(step.results[0].layout.size for step in {x.step for x in waiting})
        for x in waiting:
            is_little = taken * _WORTHWHILE <= term.spec.layout.size
            ask(x, narrowable if is_little and x.exchange and x.exchange.reads_boxes else set())
        if term not in reached:
            continue
        if term in narrowable:
            region = regions.computable(term.map, needs[term])
            size = regions.resized(term.spec, region).layout.size
            if 0 < size * _WORTHWHILE <= term.spec.layout.size:
                held[term] = region
        is_panel = type(term.step) is Exchange and term.step.panel and len(term.operands) == 1
        if is_panel and term not in held:
            panels.setdefault(term.operands[0], []).append(term)
        else:
            ask(term, narrowable)
    return held, asked


def _asked(term: Term, region: Region | None, narrowable: set[Term]) -> list[Region | None]:
    is_selecting = type(term.step) is Exchange and not narrowable.isdisjoint(term.operands)
    # One that gives as much as its only operand has is taken to need all of that.
    most = term.operands[0].spec.layout.size if len(set(term.operands)) == 1 else math.inf
    if region is None and not (is_selecting and 0 < term.spec.layout.size < most):
        return [regions.own_region(x.spec) for x in term.operands]
    indexing = term.map
    box = regions.with_terms(indexing, region or regions.own_region(term.spec))
    return [
        None if region and term.exchange and not regions.resized(x.spec, needed).nbytes else needed
        for x, needed in zip(term.operands, indexing.pull(box, regions.Narrowing()))
    ]
