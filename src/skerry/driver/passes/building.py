"""From calls to terms. Common subexpressions are eliminated on the way."""

from collections import Counter
from functools import lru_cache

from skerry.driver.passes.batch import Batch, Pick
from skerry.driver.passes.terms import Term
from skerry.layout import Dim, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.kernel import Pointwise
from skerry.plan.steps import Compute, Step
from skerry.plan.views import Reshape, Transpose

_ONE_PANEL = 3  # calls, from the move of one operand's panel to the next operand's


def build(batch: Batch) -> list[Term]:
    """The term of each call. Calls that repeat one another have the same."""
    terms: list[Term] = []
    known: dict[object, Term] = {}
    cores: dict[Term, Term] = {}  # see `_key_without_ones`
    small, picks = batch.policy.small, Counter(k for call in batch.calls for k in call.operands)
    for number, call in enumerate(batch.calls):
        step, operands, origin = call.step, [terms[k] for k in call.operands], number
        is_only_pick = type(step) is Pick and picks[call.operands[0]] == 1 and batch.fuse
        if is_only_pick and (single := _only_result(operands[0].step, step)):
            step, origin, operands = single, operands[0].call, operands[0].operands
        elif operands and (undone := _undone(step, operands[0])):
            step, operands = unchanged(undone.spec), [undone]
        # Work that is done once is also kept for longer, which a lean schedule cannot afford.
        is_shared = batch.fuse and not batch.lean
        key = _key(step, operands, batch.calls[origin].arguments, cores) if is_shared else None
        live, required = call.live and number not in batch.unkept, number in batch.required
        term = _clone(known, key, number)
        if term and not isinstance(step, Spec) and term.spec != step.results[0]:
            step, operands, term = *_but_for_keepdims(step, operands, term), None
        if term is None or ((live or required) and (term.live or term.required)):
            term = Term(step, operands, origin, small)  # each live value has memory of its own
            if key is not None:
                known.setdefault(key, term)
                _note_core(term, cores)
        term.live, term.required = term.live | live, term.required | required
        term.seen, term.digested = term.seen | call.seen, term.digested | call.digested
        term.transient = call.transient if live else term.transient
        term.rematerialised |= number in batch.rematerialised
        terms.append(term)
    return terms


def _clone(known: dict[object, Term], key: object, number: int) -> Term | None:
    """Another operation's panel will not do, as it would have to be kept until now."""
    if (term := known.get(key)) and _is_panel(term.step) and number - term.call > _ONE_PANEL:
        del known[key]
    return known.get(key)


def _but_for_keepdims(step: Step, operands: list[Term], clone: Term) -> tuple[Step, list[Term]]:
    """A step that has been done with another shape of result need only be relabelled."""
    (spec,) = step.results
    is_same = clone.spec.dtype == spec.dtype and clone.spec.layout.size > 1
    return (relabelled(spec), [clone]) if is_same else (step, operands)


def _undone(step: Step | Spec, view: Term) -> Term | None:
    """The array that a step gives back, if it only reverses a reshape or a transpose."""
    if type(step) is not Compute or type(view.step) is not Compute or not view.step.view:
        return None
    first, second = view.step.kernel, step.kernel
    if type(first) is Transpose and type(second) is Transpose:
        is_reversed = [first.order[d] for d in second.order] == sorted(first.order)
    else:
        is_reversed = type(first) is type(second) is Reshape
    return view.operands[0] if is_reversed and view.operands[0].spec == step.results[0] else None


def _is_panel(step: Step | Spec) -> bool:
    return type(step) is Exchange and step.panel


def _key(
    step: Step | Spec, operands: list[Term], arguments: int, cores: dict[Term, Term]
) -> object:
    if isinstance(step, Spec) or not (step.shareable or _is_panel(step)):
        return None
    if operands and operands[0] in cores and (key := _key_without_ones(step, operands, cores)):
        return key, arguments
    if type(step) is Compute and type(step.kernel) is Transpose:
        return step.kernel, *step.results, *operands
    if type(step) is Compute and step.kernel.reduces and len(operands) == 1:
        return step.kernel, *operands
    return step, *operands, arguments


def _note_core(term: Term, cores: dict[Term, Term]) -> None:
    """Totals, and what is made of them, are known by the first term that has their elements."""
    if len(term.results) != 1 or not term.operands:
        return
    if (x := term.operands[0]) in cores:
        is_reshape = type(term.step) is Compute and type(term.step.kernel) is Reshape
        is_same = is_reshape and _without_ones(x.spec) == _without_ones(term.spec)
        if term.spec.layout.size == x.spec.layout.size:
            cores[term] = cores[x] if is_same else term
    elif term.spec.layout.partial:
        cores[term] = term


def _key_without_ones(step: Step, operands: list[Term], cores: dict[Term, Term]) -> object:
    """Equal for the steps that finish a mean with `keepdims` and without, as `std` and the program
    may each do. None for other steps."""
    if type(step) is Exchange and step.shareable and len(operands) == 1:
        what: object = None if any(step.sources[0].maps) else step.in_place
    elif type(step) is Compute and isinstance(step.kernel, Pointwise):
        is_alike = all(x in cores and x.spec.shape == step.results[0].shape for x in operands)
        what = step.kernel if is_alike else None
    else:
        return None
    spec = _without_ones(step.results[0])
    return None if what is None else (what, spec, *map(cores.get, operands))


@lru_cache(maxsize=1024)
def _without_ones(x: Spec) -> Spec:
    return Spec(x.layout.with_dims(d for d in x.layout.dims if d is not Dim.whole(1)), x.dtype)


@lru_cache(maxsize=1024)
def relabelled(spec: Spec) -> Compute:
    return Compute(Reshape(), (spec,))


@lru_cache(maxsize=1024)
def unchanged(spec: Spec) -> Compute:
    return Compute(Transpose(tuple(range(len(spec.shape)))), (spec,))


@lru_cache(maxsize=1024)
def _only_result(step: Step, pick: Pick) -> Compute | None:
    kernel = step.kernel.giving(pick.index) if type(step) is Compute else None
    return Compute(kernel, pick.results, step.checksummed) if kernel else None
