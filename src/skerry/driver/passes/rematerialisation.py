"""Marking the values that each reader is to compute for itself, so that they are never stored.

A value that is larger than the limit could only be stored on disk, and reading a file again costs
less than that. But a loop's arrays must not be computed from its very start on every turn, so a
value whose recipe has grown long is spilled after all, and later recipes start from it. In a
time-stepping loop the place for that is the end of a turn's stencils, which several passes read.
The loop's next state is spilled too.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.building import unchanged
from skerry.driver.passes.terms import NARROW, Kind, Term, last_collectives
from skerry.plan.steps import Reading, checksummed

LONGEST_RECIPE = 64  # steps
_LONGEST_STENCIL = 16  # that each of several passes may compute for itself


def mark(terms: Sequence[Term], batch: Batch) -> None:
    is_tight = batch.lean or batch.rematerialised or batch.in_panels or batch.streams
    if not (is_tight or any(x.nbytes > batch.limit for x in terms)):
        return
    cheap, free = recomputable(terms, batch), _from_what_stays(terms) if batch.lean else set()
    free |= _straight_from_files(terms, batch.policy.large) if batch.streams else set()
    for term in terms:
        is_given_up = term.rematerialised or term.call in batch.rematerialised
        is_wanted = is_given_up or term.nbytes > _most_stored(term, batch) or term in free
        term.rematerialised = is_wanted and term in cheap and batch.fuse
        if term.rematerialised:
            term.step = checksummed(term.step)


def _most_stored(term: Term, batch: Batch) -> int:
    """A panel of the files takes most of the memory, and all else can be computed from that."""
    return batch.limit // 8 if batch.in_panels and not term.base.step.is_file else batch.limit


def finish_reductions(terms: Sequence[Term], small: int) -> None:
    """A stage carries the reduction that it ends with from tile to tile, so none of it could be
    read until the last. Behind a view, each tile has to finish its own part."""
    for reader in (x for x in terms if not x.is_staged):
        for k, x in enumerate(reader.operands):
            if x.rematerialised and x.is_reduction:
                view = reader.operands[k] = Term(unchanged(x.spec), [x], x.call, small)
                view.rematerialised = True


def checksum_repeats(members: Iterable[Term]) -> None:
    """A user's function that is a member of two stages runs twice within this one batch."""
    for term, count in Counter(x for x in members if x.step.foreign).items():
        if count > 1:
            term.step = checksummed(term.step)


def recomputable(terms: Sequence[Term], batch: Batch) -> set[Term]:
    recipes: dict[Term, frozenset[Term]] = {}  # the large values from which each is computed
    cheap = {x for x in terms if x.step.stays_loaded and not x.required}
    forks = _forks(terms) if batch.may_spill else ()
    shifted, in_turn = {x for x in terms if x.patches > 1}, set[Term]()
    for term in (x for x in terms if _can_be_repeated(x, batch)):
        recipe = frozenset([term] * batch.may_spill).union(
            *(recipes.get(x, ()) for x in term.operands if not term.dwarfs(x))
        )
        is_stencil = len(recipe) > _LONGEST_STENCIL and not shifted.isdisjoint(recipe)
        if is_stencil or any(x in in_turn and not term.dwarfs(x) for x in term.operands):
            if term in forks:
                continue
            in_turn.add(term)
        if len(recipe) <= LONGEST_RECIPE:
            cheap.add(term)
        if term in cheap or not (term.live or len(term.readers) > 1):
            recipes[term] = recipe
    return cheap - _next_states(terms, cheap, batch.limit) if batch.may_spill else cheap


def _next_states(terms: Sequence[Term], cheap: set[Term], limit: int) -> set[Term]:
    """Mark and return the live values that follow from a stencil, and that alone keep a spilled
    array alive. Each can take that array's room on the disk. Left pending, it would be computed
    again by every pass of the loop's next turn, and for that turn's halos too."""
    bases: dict[Term, frozenset[Term]] = {}  # the spilled arrays from which each is computed
    heirs, stepped, from_files = defaultdict[Term, list[Term]](list), set[Term](), set[Term]()
    for term in (x for x in terms if x.nbytes > limit):
        is_file = term.step.is_file and not term.step.stays_loaded
        if is_file or not from_files.isdisjoint(term.operands):
            from_files.add(term)
        if any(x in stepped or (x.patches > 1 and term.kind is Kind.KERNEL) for x in term.operands):
            stepped.add(term)
        if term in cheap and term.is_staged:
            bases[term] = frozenset[Term]().union(*(bases.get(x, ()) for x in term.operands))
        else:
            bases[term] = frozenset([term])
        for base in bases[term] if term.live and not term.transient else ():
            heirs[base].append(term)
    only = {heir for base, (heir, *others) in heirs.items() if not others and heir is not base}
    states = {x for x in only & stepped - from_files if x.kind is Kind.KERNEL}
    for term in states:
        term.is_next_state = True
    return states


def _can_be_repeated(term: Term, batch: Batch) -> bool:
    """A reduction costs all its terms each time, so it counts only if it is short, takes much room,
    and cannot be spilled. `fitting` then sets that beside the schedule that spills it."""
    if not term.is_staged or term.required or term.digested or term.is_long_reduction:
        return False
    return not (term.is_reduction and (batch.may_spill or NARROW * term.nbytes <= batch.limit))


def _forks(terms: Sequence[Term]) -> set[Term]:
    """The values after which the ways part to ends that a collective keeps apart. An end is a
    reduction or a whole step, so each side of the collective takes a pass of its own."""
    phases, ends, forks = last_collectives(terms), dict[Term, set[Term]](), set[Term]()
    for term in reversed(terms):
        readers = (x for x in term.readers if x.is_staged or x.step.reading is not Reading.EDGES)
        ways = [ends[x] if x.is_staged and not x.is_reduction else {x} for x in readers]
        ends[term] = set[Term]().union(*ways)
        if ends[term] not in ways and len({phases[x] for x in ends[term]}) > 1:
            forks.add(term)
    return forks


def _straight_from_files(terms: Sequence[Term], large: int) -> set[Term]:
    """The large values that a stage could make from files, with nothing stored between."""
    reached = set[Term]()
    for term in (x for x in terms if x.is_staged):
        is_file = term.step.is_file and not term.step.stays_loaded
        if is_file or not reached.isdisjoint(term.operands):
            reached.add(term)
    return {x for x in reached if x.nbytes > large}


def _from_what_stays(terms: Sequence[Term]) -> set[Term]:
    """Computing these again keeps no other large value alive for any longer."""
    free = {x for x in terms if x.kind is Kind.HELD and x.live}
    for term in terms:
        if term.is_staged and all(x in free or term.dwarfs(x) for x in term.operands):
            free.add(term)
    return free
