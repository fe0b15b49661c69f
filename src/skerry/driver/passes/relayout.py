"""Computing a formula where it is wanted, in place of moving its result there.

A rule sees one operation, so `x - (a * t + b)` may move `x` to where the broadcast happens to lie,
and the write that follows moves it back. Elementwise work gives the same bits on any worker. So if
the formula's operands are small or narrower, or have just come from the wanted layout, it is done
there. So is a product of low rank.
"""

from collections.abc import Sequence

from skerry.driver.passes.halos import is_thin
from skerry.driver.passes.terms import Term
from skerry.layout import Dim, Layout, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.maps import WHOLE, Along, IndexingMap
from skerry.plan.movement import route
from skerry.plan.policy import Policy

_SAVING = 2  # the formula is moved only if that divides the bytes that are sent by this
_DEEPEST = 32  # steps
_SHORT_LINE = 64


def avoid_moves(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    is_changed = False
    for term in terms:
        if is_thin(term):  # one deep halo serves many such moves
            continue
        if not _is_move(term) or term.nbytes <= policy.floor or not _is_formula(term.operands[0]):
            continue
        (formula,), relayout = term.operands, _Relayout(term.spec, policy)
        is_rebuilt = relayout.needs(formula, term.spec.layout) is not None
        if is_rebuilt and _SAVING * relayout.price(formula, term.spec.layout) <= term.step.moved:
            made = relayout.rebuilt(formula, term.spec.layout)
            term.become(made.step, made.operands, policy.small)
            term.call, is_changed = made.call, True
    return is_changed


def _is_move(term: Term) -> bool:
    """Whether it only changes the layout of one array, which is not partial."""
    step = term.step
    if type(step) is not Exchange or not step.moved or step.onto or len(step.sources) > 1:
        return False
    layouts = step.sources[0].layout, term.spec.layout
    return not any(step.sources[0].maps) and all(x.plain and not x.partial for x in layouts)


def _is_formula(term: Term) -> bool:
    """Whether any worker could compute any element of it, and nothing else needs it where it is."""
    step = term.step
    if not term.is_staged or term.is_output or step.may_raise or term.exchange:
        return False
    is_local = term.map.is_local_in_space or _needs_short_lines(term.map)
    return (step.uniform or not step.produces) and is_local and not term.spec.layout.partial


def _needs_short_lines(indexing: IndexingMap) -> bool:
    """Whether each element needs at most a short line of each operand, as a thin product's does."""
    return not (indexing.reduced or indexing.whole) and all(
        (not dim.axes and dim.size <= _SHORT_LINE)
        if relation == WHOLE
        else relation == Along(relation.dims[:1])
        for x in indexing.operands
        for dim, relation in zip(*x)
    )


class _Relayout:
    def __init__(self, target: Spec, policy: Policy) -> None:
        self._largest, self._nbytes, self._policy = (
            target.layout.largest,
            target.shard_bytes,
            policy,
        )
        self._prices: dict[tuple[Term, Layout], float] = {}
        self._rebuilt: dict[tuple[Term, Layout], Term] = {}

    def price(self, term: Term, layout: Layout, depth: int = 0) -> float:
        """The bytes that must be sent to have a term in a layout."""
        if (term, layout) not in self._prices:
            self._prices[term, layout] = self._price(term, layout, depth)
        return self._prices[term, layout]

    def _price(self, term: Term, layout: Layout, depth: int) -> float:
        if before_moves(term, layout).spec.layout is layout:
            return 0
        if depth > _DEEPEST:
            return float("inf")
        if (needs := self.needs(term, layout)) is not None:
            return sum(self.price(x, own, depth + 1) for x, own in needs)
        # What is moved is stored, so it must be small beside the formula, or of a narrower dtype.
        is_narrow = 2 * layout.largest * term.spec.dtype.itemsize <= self._nbytes
        is_small = (
            is_narrow or 4 * layout.largest <= self._largest
        ) and not term.spec.layout.partial
        steps = route(before_moves(term, layout).spec, layout, self._policy) if is_small else None
        return float("inf") if steps is None else sum(step.moved for step in steps)

    def rebuilt(self, term: Term, layout: Layout) -> Term:
        if term.spec.layout is layout or (term, layout) in self._rebuilt:
            return self._rebuilt.get((term, layout), term)
        made, small = before_moves(term, layout), self._policy.small
        if made.spec.layout is not layout and (needs := self.needs(term, layout)) is not None:
            operands = [self.rebuilt(x, own) for x, own in needs]
            step = term.step.resized(Spec(layout, term.spec.dtype), [x.spec for x in operands])
            assert step
            made = Term(step, operands, term.call, small)
            made.rematerialised = term.rematerialised
        for step in route(made.spec, layout, self._policy):
            made = Term(step, [made], term.call, small)
        self._rebuilt[term, layout] = made
        return made

    def needs(self, term: Term, layout: Layout) -> list[tuple[Term, Layout]] | None:
        """Where its operands would have to lie, if it is to be computed anew."""
        if 4 * layout.largest <= self._largest or not _is_formula(term):
            return None
        if any(layout.dims[d].axes for d in term.map.whole):
            return None
        needs = []
        for x, (dims, relations) in zip(term.operands, term.map.operands, strict=True):
            if not all(type(relation) is Along for relation in relations):
                return None
            wanted = (
                layout.dims[relation.dims[0]] if relation.dims else Dim.whole(dim.size)
                for dim, relation in zip(dims, relations)
            )
            needs.append((x, Layout(layout.mesh, wanted)))
        return needs


def before_moves(term: Term, layout: Layout) -> Term:
    """The term before any moves, or the last on the way that has this layout."""
    while _is_move(term) and term.spec.layout is not layout:
        (term,) = term.operands
    return term
