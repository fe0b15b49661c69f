"""Running a move so that it frees its source, where reading it as a view would hold too much.

A view of an exchange keeps its source whole, and a halo beside it. That suits a thin halo, and a
reader that reduces it. But if the halo is thick and an array of that size is stored next, the
worker would hold all three. So the exchange runs by itself, and releases its source as it is sent.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

from skerry.driver.passes.halos import is_thin
from skerry.driver.passes.terms import Kind, Term
from skerry.layout import Spec
from skerry.plan.exchange import Exchange
from skerry.plan.policy import Policy
from skerry.plan.stages import CombiningExchange
from skerry.plan.steps import Compute, Reading
from skerry.plan.views import Transpose

# Workers know a step again by its identity.
_combining = lru_cache(maxsize=256)(CombiningExchange)


def find(terms: Sequence[Term], policy: Policy) -> list[Term]:
    """The exchanges that move much of a large array, on its way to being stored."""
    return [
        term
        for term in terms
        if type(step := term.step) is Exchange
        and step.moved
        and (term.kind is Kind.VIEW or _combiner(term))
        and not (step.onto or step.panel or is_thin(term))
        # A combined move spares a whole shard, where any other spares about half of one.
        and policy.is_worth_releasing(term.nbytes * (2 if _combiner(term) else 1))
        and not any(x.base.rematerialised for x in term.operands)
        and _is_stored_next(_combiner(term) or term, all(map(_dies, term.operands)))
    ]


def run_alone(moves: Sequence[Term], policy: Policy) -> None:
    """Edit the terms in place. They must be put in order again afterwards."""
    for move, reader in [(move, _combiner(move)) for move in moves]:
        assert move.exchange
        if reader and type(reader.step) is Compute:
            place = reader.operands.index(move)
            array, sent = _transposed(move.operands[0])
            _, beside = _transposed(reader.operands[1 - place])
            step = _combining(move.exchange, reader.step, place, sent, beside)
            reader.become(step, [array], 0)
        else:
            move.become(_copying(move.exchange), move.operands, policy.small)
            for after in [*move.readers] if len(move.readers) == 1 and not move.is_output else ():
                if type(after.step) is Compute and after.is_output and len(after.operands) == 1:
                    freeing = _releasing(after.step, move.spec)
                    if freeing is not after.step:
                        after.become(freeing, after.operands, policy.small)


@lru_cache(maxsize=256)
def _releasing(step: Compute, operand: Spec) -> Compute:
    """A stage would free a moved array too, but no plan can count on when it would."""
    kernel = None if step.foreign else step.kernel.replacing(0, [operand], step.results)
    return replace(step, kernel=kernel) if kernel and kernel.releases else step


@lru_cache(maxsize=256)
def _copying(step: Exchange) -> Exchange:
    return replace(step, in_place=False)


def _combiner(move: Term) -> Term | None:
    """The one reader of a move, if that sets it beside its own source, as in `x + x.T`."""
    if len(move.readers) != 1 or len(move.operands) != 1 or move.is_output:
        return None
    (reader,), (source,) = move.readers, move.operands
    others = [x for x in reader.operands if x is not move]
    if not (reader.is_pointwise and len(reader.operands) == 2 and len(others) == 1):
        return None
    layout = reader.spec.layout
    is_alike = move.spec.layout is layout and others[0].spec.layout is layout
    is_plain = not (layout.partial or source.spec.layout.partial)
    is_safe = not (reader.step.may_raise or reader.step.foreign or move.rematerialised)
    is_own = _transposed(others[0])[0] is _transposed(source)[0]
    return reader if is_alike and is_plain and is_safe and is_own else None


def _transposed(term: Term) -> tuple[Term, tuple[int, ...]]:
    """The array of which a term is a transpose, and the order of its dimensions."""
    order = tuple(range(len(term.spec.shape)))
    while type(step := term.step) is Compute and type(kernel := step.kernel) is Transpose:
        term, order = term.operands[0], tuple(kernel.order[d] for d in order)
    return term, order


def _dies(source: Term) -> bool:
    """Whether nothing else needs its memory."""
    if source.live or source.is_output or len(source.readers) > 1:
        return False
    return source.base is source or _dies(source.operands[0])


def _is_stored_next(term: Term, is_source_freed: bool) -> bool:
    """Whether it leads straight to an array of about its size that must be stored. If its source
    stays, it must be all that this array is made from, or several copies might wait for one."""
    nbytes = term.nbytes
    while not term.rematerialised and 2 * term.nbytes >= nbytes:
        if term.is_output:
            return True
        if len(term.readers) != 1:
            return False
        (reader,) = term.readers
        if not reader.is_staged:
            frees = type(reader.step) is Compute and reader.step.kernel.releases
            return frees or (reader.step.reading is Reading.SHARDS and not reader.exchange)
        if not (is_source_freed or all(x is term or term.dwarfs(x) for x in reader.operands)):
            return False
        term = reader
    return False
