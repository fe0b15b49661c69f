"""Which live values a batch computes: its outputs. The rest stay pending, and keep their operands.

Work starts without being asked for, so the answer is mostly all of them. The exceptions are values
that cost nothing to leave, values too large to keep, and files that nothing has asked to read.
"""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.terms import NARROW, Kind, Term, shares_needed
from skerry.worker.shards import EARLY_CHECK

_PARTLY = 0.5  # a file of which less is needed is not being read through
# Work on unread files waits to share a pass over them, and is planned again with every batch.
# A chain of this many steps is a loop, so it waits no longer. So is a shorter one of many reads.
_LONGEST_WAIT, _MOST_READS = 256, 64
# Steps from a stored array, beyond which a value waits for no check. It may be a loop's state.
_DEEPEST_TEMPORARY = 12


class _Unread(NamedTuple):
    """The files beneath a term."""

    bits: int  # one for each. Sets would take room as the square of a loop's length
    depth: int  # the most steps that lead from one of them

    @property
    def is_loop(self) -> bool:
        return self.depth > _LONGEST_WAIT or min(self.depth, self.bits.bit_count()) > _MOST_READS


def choose(batch: Batch, terms: Sequence[Term]) -> list[Term]:
    """Mark the outputs, and give them."""
    outputs = [term for term in terms if term.required]
    files, pinned = _unread_files(terms), _dead_operands(terms)
    read = _read_through(terms, outputs)
    being_read = sum(files[x].bits for x in read if files[x].depth == 1)
    covered: set[Term] = set()  # elementwise steps on the way to an output of their own size
    temporaries = _temporaries(terms, outputs, batch)
    for term in reversed(terms):
        if term in temporaries and not files[term].bits:
            term.is_deferred = True
        elif term.live and not (term.transient or term.required or term.kind is Kind.HELD):
            is_free = term in covered and not term.seen and len(pinned[term]) <= 1
            is_wanted = _is_wanted(term, batch, files[term], being_read, is_free)
            if is_wanted and (stored := _what_to_store(term)) and not stored.rematerialised:
                stored.is_output = True
                outputs.append(stored)
        term.is_output |= term.required
        if term.is_pointwise and not term.step.may_raise and (term.is_output or term in covered):
            covered.update(
                x for x in term.operands if x.is_pointwise and x.elements == term.elements
            )
    return outputs + _load(terms, outputs)


def _is_wanted(term: Term, batch: Batch, files: _Unread, being_read: int, is_free: bool) -> bool:
    """It `is_free` if it can be computed later at no cost, and with nothing else kept for that."""
    if len(term.results) > 1:  # Only its picks can be stored, so without them it would run in vain.
        return False
    if files.bits and not batch.everything:
        # One pass over a large file need not be followed by another.
        is_worth_room = term.nbytes <= batch.spare and (
            term.seen or term.nbytes <= batch.policy.large
        )
        term.is_deferred = is_worth_room and not _is_file(term)
        is_overdue = term.is_deferred and files.is_loop
        return is_overdue or (is_worth_room and not files.bits & ~being_read)
    if _is_file(term):
        return batch.everything and not files.bits
    return batch.everything or not batch.fuse or not (is_free or term.step.uniform)


def _temporaries(terms: Sequence[Term], required: list[Term], batch: Batch) -> set[Term]:
    """The live values that wait for the next batch, because this one only checks a call for errors.

    Such a check ends a batch halfway through the caller's function, whose variables would each take
    a pass. One waits if the check needs little of it, and each worker can make it from live arrays.
    """
    if not (batch.fuse and any(x.step is EARLY_CHECK for x in required)):
        return set()
    shares = shares_needed(terms, required, lambda term: term.is_staged, at_most=False)
    at_hand = dict[Term, int]()  # each with its depth
    for term in terms:
        step, large = term.step, (x for x in term.operands if not term.dwarfs(x))
        is_plain = term.is_staged and not (step.moved or step.foreign or step.may_raise)
        depth = 1 + max((at_hand.get(x, 0) for x in term.operands), default=0)
        if is_plain and depth <= _DEEPEST_TEMPORARY and all(x.live or x in at_hand for x in large):
            at_hand[term] = depth
    waiting = (x for x in at_hand if x.live and not (x.seen or x.transient))
    large = (x for x in waiting if NARROW * x.nbytes > batch.policy.large)
    return {x for x in large if NARROW * shares.get(x, 0) <= 1}


def _read_through(terms: Sequence[Term], outputs: list[Term]) -> set[Term]:
    """The files, and their rearrangements, of which `outputs` need most."""
    if not any(term.step.is_file or term.step.stays_loaded for term in terms):
        return set()
    shares = shares_needed(terms, outputs, lambda term: term.indexing is not None)
    return {term for term, share in shares.items() if share > _PARTLY and _is_file(term)}


def _load(terms: Sequence[Term], outputs: list[Term]) -> list[Term]:
    """A saved array of which most is needed is loaded at once, and kept if it is live. This gives
    those new outputs."""
    loads = [x for x in terms if _origin(x).step.stays_loaded and not x.rematerialised]
    needed, kept = _read_through(terms, outputs) if loads else (), []
    for term in (x for x in loads if x in needed):
        if term.live and not (term.is_output or term.transient) and term.base is term:
            term.is_output = True
            kept.append(term)
    for term in loads:
        if term.step.at_once and term in needed:
            term.become(term.step.at_once, (), 0)
    return kept


def _what_to_store(term: Term) -> Term | None:
    """As in NumPy, a live view takes no memory of its own."""
    base = term.base
    if base is term:
        return term
    if base.kind is Kind.HELD or base.live or base.step.uniform:
        return None
    source, *others = base.operands if base.exchange else [base]
    if source.elements < base.elements < term.elements and not (others or term.seen):
        # These are windows, whose halos are in vain if their first use needs whole lines.
        return None if source.kind is Kind.HELD or source.live else _what_to_store(source)
    return term if base.dwarfs(term) else base


def _origin(term: Term) -> Term:
    while term.operands and (term.kind is Kind.VIEW or term.exchange):
        term = term.operands[0]
    return term


def _is_file(term: Term) -> bool:
    """Whether it is no more than a file's elements, rearranged."""
    step = _origin(term).step
    return step.is_file or step.stays_loaded


def _unread_files(terms: Sequence[Term]) -> dict[Term, _Unread]:
    """Those beneath each term. Saved arrays do not count, since work on them is started unasked."""
    files: dict[Term, _Unread] = {}
    for place, term in enumerate(terms):
        bits, depth = (term.step.is_file and not term.step.stays_loaded) << place, 0
        for x in term.operands:
            bits, depth = bits | files[x].bits, max(depth, files[x].depth)
        files[term] = _Unread(bits, depth + bool(bits))
    return files


def _dead_operands(terms: Sequence[Term]) -> dict[Term, frozenset[Term]]:
    """The large arrays that only an elementwise term would keep alive, if it were left pending."""
    pinned: dict[Term, frozenset[Term]] = {}
    for term in terms:
        arrays: frozenset[Term] = frozenset()
        for x in term.operands if term.is_pointwise or term.kind is Kind.VIEW else ():
            if x.is_pointwise or x.kind is Kind.VIEW:
                arrays |= pinned[x]
            elif not x.live and not term.dwarfs(x):
                arrays |= {x}
        # Two are enough to settle it, and a long formula must not make this slow.
        pinned[term] = arrays if len(arrays) <= 2 else frozenset(list(arrays)[:2])
    return pinned
