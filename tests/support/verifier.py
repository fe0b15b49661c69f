"""What must hold after every pass. The tests have `verify` shown all that the passes make."""

from collections.abc import Sequence
from functools import lru_cache

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.liveness import Schedule
from skerry.driver.passes.terms import Kind, Term
from skerry.plan.exchange import Exchange
from skerry.plan.maps import Along
from skerry.plan.stages import Stage


def verify(name: str, batch: Batch, made: Sequence[Term] | Sequence[Unit] | Schedule) -> None:
    """Raises `AssertionError`, naming the pass."""
    try:
        if isinstance(made, Schedule):
            _verify_schedule(batch, made)
        elif made and isinstance(made[0], Unit):
            _verify_units([unit for unit in made if isinstance(unit, Unit)])
        else:
            for term in made:
                assert isinstance(term, Term)
                try:
                    _verify_term(term)
                except AssertionError as error:
                    raise AssertionError(f"%{term.index} = {term.step.title}: {error}") from error
    except AssertionError as error:
        raise AssertionError(f"after the pass {name!r}: {error}") from error


def _verify_term(term: Term) -> None:
    assert all(x.index < term.index for x in term.operands), "it precedes an operand"
    if exchange := term.exchange:
        layouts = [x.spec.layout for x in term.operands[: len(exchange.sources)]]
        assert layouts == [x.layout for x in exchange.sources], "it has other sources"
        _verify_exchange(exchange)
    indexing = term.indexing if term.kind is not Kind.HELD else None
    if indexing is None:
        assert not term.is_staged, "it is staged, and has no map"
        return
    assert indexing.domain[: indexing.ndim] == term.spec.layout.dims, "it has another's map"
    for x, (dims, relations) in zip(term.operands, indexing.operands, strict=True):
        assert x.spec.layout.dims == dims, "its map is for another operand"
        for old, relation in zip(dims, relations, strict=True):
            if type(relation) is Along and len(relation.dims) == 1 and not relation.extra:
                new = indexing.domain[relation.dims[0]]
                assert old.lengths == new.lengths, "it is not cut as its operand is"


@lru_cache(maxsize=1024)  # Most are the same after every pass.
def _verify_exchange(exchange: Exchange) -> None:
    """Every index that it reads exists, and unless it is an assignment, all are written."""
    target, written = exchange.results[0].layout, 0
    for layout, maps in exchange.sources:
        count = 1
        for old, new, mapping in zip(layout.shape, target.shape, maps, strict=True):
            assert mapping or old == new, "it changes a length that it does not map"
            for source, place in mapping.segments if mapping else ():
                assert 0 <= source[0] < old and 0 <= source[-1] < old, "it reads outside"
                assert 0 <= place[0] <= place[-1] < new, "it writes outside"
            count *= sum(len(run.target) for run in mapping.segments) if mapping else new
        written += count
    assert exchange.onto or written == target.size, "it leaves elements unwritten"


def _verify_units(units: Sequence[Unit]) -> None:
    made: set[Term] = set()
    for unit in units:
        what = f"the unit of %{unit.members[-1].index}"
        assert all(x in made or x.kind is Kind.HELD for x in unit.inputs), f"{what} comes too soon"
        groups = [lazy.members for lazy, _ in unit.lazy.values()]
        known = {*unit.inputs, *unit.members, *(x for members in groups for x in members)}
        read = (x for members in (unit.members, *groups) for term in members for x in term.operands)
        assert known.issuperset(read), f"{what} reads what it is not given"
        assert made.isdisjoint(unit.results), f"{what} stores a value for the second time"
        made.update(unit.results)


def _verify_schedule(batch: Batch, schedule: Schedule) -> None:
    present, kept = {slot for _, slot in schedule.held}, {slot for _, slot in schedule.kept}
    kept |= {slot for call, slot in schedule.held if call not in schedule.spent}
    for number, (step, _, operands, results, donated, drops, _) in enumerate(schedule.instructions):
        what = f"instruction {number} ({step.title})"
        assert present.issuperset(operands), f"{what} reads a value that is not there"
        assert {operands[k] for k in donated} <= set(drops), f"{what} is given what lives on"
        assert kept.isdisjoint(drops), f"{what} drops a value that is to be kept"
        if type(step) is Stage:
            over = [k for k in step.over if k is not None]
            spent = sorted([*over, *step.released])
            assert spent == sorted(set(donated)), f"{what} writes over what it does not own"
        present = present.difference(drops).union(results)
    assert present - set(schedule.leftovers) == kept, "a value is lost, or is never dropped"
    stored = {call for call, _ in schedule.kept} | {call for call, _ in schedule.held}
    for k in batch.required:
        results_of = getattr(batch.calls[k].step, "results", ())
        assert k in stored or len(results_of) != 1, f"call {k} is required, and is not kept"
