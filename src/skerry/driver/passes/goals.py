"""Which live values a batch computes. The rest stay pending, and keep their operands.

Work starts without being asked for, so the answer is mostly all of them. The exceptions are values
that cost nothing to leave, and files that nothing has asked to read.
"""

from collections.abc import Sequence

from skerry.driver.passes.terms import NARROW, Batch, Kind, Term, in_order, shares_needed
from skerry.plan.exchange import Exchange

_PARTLY = 0.5  # a file of which less is needed is not being read through


def choose(batch: Batch, calls: Sequence[Term]) -> list[Term]:
    """Mark the goals, and give them."""
    terms = in_order(calls)
    goals = [term for term in terms if term.required]
    shares = shares_needed(terms, goals)
    files = _unread_files(terms)
    being_read = {term for term in terms if term.step.is_file and shares.get(term, 0) > _PARTLY}
    pinned = _dead_operands(terms)
    covered: set[Term] = set()  # elementwise steps on the way to a goal of their own size

    for term in reversed(terms):
        goal = term if term.required else None
        if term.live and not term.passing and term.kind is not Kind.HELD:
            is_free = term in covered and not term.seen and len(pinned[term]) <= 1
            if files[term] and not batch.everything:
                # One pass over a large file need not be followed by another.
                worth_room = term.nbytes <= batch.spare and (
                    term.seen or term.nbytes <= batch.policy.large
                )
                term.is_unread = worth_room and not _is_file(term)
                goal = goal or (
                    _stand_in(term) if files[term] <= being_read and worth_room else None
                )
            elif batch.everything or not batch.fuse:
                goal = goal or (None if _is_file(term) else _stand_in(term))
            elif not is_free and not term.step.uniform:
                goal = goal or _stand_in(term)
        if goal:
            goal.goal = True
            goals.append(goal)
        if term.is_pointwise and not term.step.may_raise and (term.goal or term in covered):
            covered.update(
                x for x in term.operands if x.is_pointwise and x.elements == term.elements
            )
    return goals


def _stand_in(term: Term) -> Term | None:
    """What to store for a live value. As in NumPy, a view takes no memory of its own."""
    base = term.base
    if base is term:
        return term
    if base.kind is Kind.HELD or base.live or base.step.uniform:
        return None
    return term if NARROW * term.elements <= base.elements else base


def _is_file(term: Term) -> bool:
    """Whether it is no more than a file's elements, rearranged."""
    while term.data and (term.kind is Kind.VIEW or type(term.step) is Exchange):
        term = term.data[0]
    return term.step.is_file


def _unread_files(terms: Sequence[Term]) -> dict[Term, frozenset[Term]]:
    found: dict[Term, frozenset[Term]] = {}
    for term in terms:
        found[term] = frozenset([term] if term.step.is_file else ()).union(
            *(found[operand] for operand in term.operands)
        )
    return found


def _dead_operands(terms: Sequence[Term]) -> dict[Term, frozenset[Term]]:
    """The large arrays that only an elementwise term would keep alive, if it were left pending."""
    found: dict[Term, frozenset[Term]] = {}
    for term in terms:
        own: frozenset[Term] = frozenset()
        for x in term.operands if term.is_pointwise or term.kind is Kind.VIEW else ():
            if x.is_pointwise or x.kind is Kind.VIEW:
                own |= found[x]
            elif not x.live and NARROW * x.elements > term.elements:
                own |= {x}
        # Two are enough to settle it, and a long formula must not make this slow.
        found[term] = own if len(own) <= 2 else frozenset(list(own)[:2])
    return found
