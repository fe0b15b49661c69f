"""Every pass in turn. A batch that has been seen before gets the same schedule at once."""

from collections.abc import Callable, Sequence
from contextvars import ContextVar
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes import (
    building,
    bundling,
    composition,
    fusion,
    halos,
    hoisting,
    lags,
    ordering,
    outputs,
    relayout,
    rematerialisation,
    roots,
    selections,
    spilling,
    suffixes,
    thick_moves,
)
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.liveness import Account, Schedule
from skerry.driver.passes.panels import columns, copying, sharing, stretches, undoing
from skerry.driver.passes.terms import Kind, Term, in_order
from skerry.errors import Cancelled

MOST_CALLS = 16_384  # in the batches that are remembered, which bounds the driver's memory
_OVERHEAD = 32  # calls that each counts for beyond its own, which bounds the time to count them
_WORTH_ANSWERING = 16  # in the smallest buffers. Beside less, what could follow a read is too short

known: dict[Batch, Schedule] = {}  # the most recently used is last
# Each is shown the name of every pass and what it made: terms, units or a schedule.
observers: list[Callable[[str, Batch, Sequence[Term] | Sequence[Unit] | Schedule], None]] = []
# Whether nobody waits for this thread's schedule any more.
is_abandoned: ContextVar[Callable[[], bool]] = ContextVar("is_abandoned", default=bool)


class _Fused(NamedTuple):
    calls: list[Term]
    units: list[Unit]
    cheap: set[Term]


def schedule(batch: Batch) -> Schedule:
    if (planned := known.pop(batch, None)) is None:
        _remember(batch, planned := _planned(batch))
    known[batch] = planned
    return planned


def _remember(batch: Batch, planned: Schedule) -> None:
    excess = sum(len(other.calls) + _OVERHEAD for other in [*known, batch]) - MOST_CALLS
    for oldest in list(known):
        if excess > 0:
            excess -= len(oldest.calls) + _OVERHEAD
            known.pop(oldest, None)
    known[batch] = planned


def _planned(batch: Batch) -> Schedule:
    calls, units, cheap = _fused(batch._replace(spills=False, reordered=False, on_disk=frozenset()))
    on_disk = {calls[k] for k in batch.on_disk}
    # Putting collectives off takes a little memory, so it is the first thing to be given up.
    may_bundle = batch.fuse and not (batch.reordered or batch.spills)
    if may_bundle and batch.is_one_machine:  # Between machines, more rounds would cost more.
        units = ordering.answer_first(units, _WORTH_ANSWERING * batch.policy.floor)
    fused, units = units, (bundling.bundled if may_bundle else bundling.rerouted)(units, batch)
    _show("bundling", batch, units)
    account = Account(batch, calls, units, on_disk)
    if batch.reordered:
        deep = bundling.rerouted(ordering.depth_first(fused), batch)
        other = Account(batch, calls, deep, on_disk)
        if max(other.heights, default=0) < max(account.heights, default=0):
            account, units = other, deep
    if batch.spills:
        room = batch.limit - sum(x.nbytes for x in account.lives if x.kind is Kind.HELD)
        # What is spilled changes what can be written over, so the count is made again.
        while more := set(
            spilling.choose([x - room for x in account.heights], account.lives, batch.limit)
            or account.beside_unread(room)
        ):
            on_disk.update(more, *(x.results for x in units if not more.isdisjoint(x.results)))
            account = Account(batch, calls, units, on_disk)
    planned = account.schedule(cheap)
    _show("liveness", batch, planned)
    return planned


def forget_stages() -> None:
    """They are of use only while one batch is being fitted, and are far larger than schedules."""
    _fused.cache_clear()


# Spilling changes no stage, so it starts from those of the schedule that did not fit.
@lru_cache(maxsize=3)
def _fused(batch: Batch) -> _Fused:
    policy, calls = batch.policy, building.build(batch)

    def after(name: str, kept: Sequence[Term]) -> list[Term]:
        _show(name, batch, terms := in_order(kept))
        return terms

    choose = columns.choose if batch.in_panels else batch.in_stretches and stretches.choose
    undone = undoing.undo_rules_panels(calls, batch) if choose else {}
    terms = after("building", calls)
    rematerialisation.mark(terms, batch)
    wanted = outputs.choose(batch, terms)
    terms = after("outputs", wanted)
    terms = _with_fewer_moves(terms, wanted, batch) if batch.fuse else terms
    if choose:
        if undoing.redo(undone, divisions := choose(terms, batch), policy.small):
            rematerialisation.mark(terms := after("redoing", wanted), batch)
            divisions = choose(terms, batch)
        copying.divide(terms, divisions, policy)
        rematerialisation.mark(terms := after("panels", wanted), batch)
    if selections.push_down(terms, policy):
        rematerialisation.mark(terms := after("selections", wanted), batch)
    if batch.fuse and composition.compose(terms, policy):
        terms = after("composition", wanted)
    if batch.fuse:
        halos.deepen(terms, policy)
        terms = after("halos", wanted)
    cheap = set[Term]()
    if batch.fuse and not batch.lean and (moves := thick_moves.find(terms, policy)):
        cheap = rematerialisation.recomputable(terms, batch)  # as views, should memory be short
        thick_moves.run_alone(moves, policy)
        terms = after("thick moves", wanted)
    halos.split_off(terms, policy)
    rematerialisation.finish_reductions(terms, policy.small)
    terms = after("views", wanted)
    units = ordering.order(fusion.fuse(terms, roots.group(terms, batch), batch))
    rematerialisation.checksum_repeats(x for unit in units for x in unit.computed)
    _show("fusion", batch, units)
    return _Fused(calls, units, cheap | rematerialisation.recomputable(terms, batch))


def _with_fewer_moves(terms: list[Term], wanted: list[Term], batch: Batch) -> list[Term]:
    def after(name: str) -> list[Term]:
        _show(name, batch, edited := in_order(wanted))
        rematerialisation.mark(edited, batch)
        return edited

    while hoisting.reduce_first(terms, wanted, batch):
        terms = after("hoisting")
    if suffixes.scan_in_place(terms, batch.policy):
        terms = after("suffixes")
    if not batch.lean and sharing.share(terms, batch.policy):
        terms = after("sharing")
    if not batch.lean and lags.move_once(terms, batch.policy):
        terms = after("lags")
    return after("relayout") if relayout.avoid_moves(terms, batch.policy) else terms


def _show(name: str, batch: Batch, made: Sequence[Term] | Sequence[Unit] | Schedule) -> None:
    if is_abandoned.get()():
        raise Cancelled
    for observer in observers:
        observer(name, batch, made)
