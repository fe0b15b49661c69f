"""One move of each panel, for all the operations that stream an array in the same way.

Three quantiles of one array then transpose it once, and so does a median of its distances from its
median. Only routes change: every kernel is given the panels that its rule asked for.
"""

from collections.abc import Container, Sequence
from dataclasses import replace
from functools import lru_cache

from skerry.driver.passes.terms import NARROW, Term
from skerry.layout import Dim, Spec
from skerry.plan.exchange import Exchange, Source
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute

_DEEPEST = 16  # steps of a formula


def share(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    exchanges = {x: x.step for x in terms if type(x.step) is Exchange and len(x.operands) == 1}
    panels = {x: step for x, step in exchanges.items() if step.panel}
    firsts, is_changed = dict[object, dict[Term, Term]](), False
    for term, step in panels.items():
        (source,), alike = term.operands, firsts.setdefault((step.sources, term.spec.layout), {})
        if not step.moved:
            continue
        if source in alike:
            is_changed |= _read_beside(term, alike[source], policy)
        elif all(x in panels for x in source.readers) and (array := _beneath(source, alike)):
            # The formula would be stored for its panels, so the array's are kept in its stead.
            made = _on_panel(source, array, alike[array], policy)
            term.become(made.step, made.operands, policy.small)
            term.call, is_changed = made.call, True
        else:
            alike[source] = term
    return is_changed


def _read_beside(panel: Term, first: Term, policy: Policy) -> bool:
    """A reader goes early, while the first panel is there, if its result is small to keep."""
    for x in panel.readers:
        is_small = len(x.results) == 1 and NARROW * x.nbytes <= panel.nbytes
        if type(x.step) is not Compute or x.step.may_raise or not is_small:
            return False
        if set(x.operands) != {panel}:
            return False
    for x in panel.readers:
        x.become(x.step, [first] * len(x.operands), policy.small)
        x.position = first.position
    return True


def _beneath(formula: Term, arrays: Container[Term]) -> Term | None:
    """Which of `arrays` an elementwise formula is of, if all its other operands are small."""
    term = formula
    for _ in range(_DEEPEST):
        if not term.is_pointwise or term.step.may_raise or term.is_output or term.rematerialised:
            return None
        large = {x for x in term.operands if not term.dwarfs(x)}
        if len(large) != 1 or any(x.spec.layout.partial for x in term.operands):
            return None
        if (term := large.pop()).spec.layout is not formula.spec.layout:
            return None
        if term in arrays:
            return term if term.nbytes <= formula.nbytes else None
    return None


def _on_panel(term: Term, array: Term, panel: Term, policy: Policy) -> Term:
    if term is array:
        return panel
    assert type(panel.step) is Exchange
    operands = []
    for x in term.operands:
        if not term.dwarfs(x):
            x = _on_panel(x, array, panel, policy)
        elif move := _panel_of(x.spec, panel.step):
            x = Term(move, [x], term.call, policy.small)
        operands.append(x)
    step = term.step.resized(Spec(panel.spec.layout, term.spec.dtype), [x.spec for x in operands])
    assert step
    return Term(step, operands, term.call, policy.small)


@lru_cache(maxsize=256)
def _panel_of(x: Spec, step: Exchange) -> Exchange | None:
    """The same panel of an operand that broadcasts, unless it has no dimensions to be cut."""
    ((old, maps),), first = step.sources, len(step.results[0].shape) - len(x.shape)
    is_full = [dim is old.dims[d] for d, dim in enumerate(x.layout.dims, first)]
    sides = list(zip(is_full, step.results[0].layout.dims[first:], maps[first:]))
    layout = x.layout.with_dims(new if own else Dim.whole(1) for own, new, _ in sides)
    source = Source(x.layout, tuple(mapping if own else None for own, _, mapping in sides))
    moved = replace(step, sources=(source,), results=(Spec(layout, x.dtype),))
    return moved if any(is_full) else None
