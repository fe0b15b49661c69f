"""Merging groups into stages. Each joins those that it shares an array or a file with, while that
is quicker, and takes no more memory."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property

from skerry.driver.passes import tiling
from skerry.driver.passes.batch import Batch, Pick
from skerry.driver.passes.roots import Group, Groups
from skerry.driver.passes.spilling import SLACK
from skerry.driver.passes.terms import NARROW, Kind, Term

_MOST_MEMBERS = 1000  # planning a stage takes time that grows with the square of this
_LONG = 100  # members
_MOST_TRIES = 4  # stages that one group is tried with in vain
_MOST_WAITING = 3  # temporaries that a merged stage may keep waiting, before it or after it
_SCRATCH = 256  # bytes of scratch that merging may bring, for each element of a usual tile
_CACHED = 16  # bytes of scratch that stay in a core's cache, for each element of a usual tile


class Unit:
    """What becomes one instruction: a stage, or a whole step with its lazy operands."""

    tiling: tiling.Tiling
    sinks: list[Term]

    def __init__(self, members: list[Term], inputs: Iterable[Term], roots: list[Term]) -> None:
        self.members, self.inputs, self.roots = members, list(dict.fromkeys(inputs)), roots
        self.results = roots  # those that it stores
        self.lazy: dict[Term, tuple[Group, tiling.Tiling]] = {}

    @property
    def is_stage(self) -> bool:
        return self.members[-1].is_staged

    @cached_property
    def largest(self) -> int:
        return max(x.nbytes for x in (*self.inputs, *self.members))

    @property
    def computed(self) -> list[Term]:
        """Its members, and those of its lazy operands."""
        return [*self.members, *(x for group, _ in self.lazy.values() for x in group.members)]

    @property
    def overwritable(self) -> set[Term]:
        """The inputs that a result could be written over, were this the last to read them."""
        aliases = self.tiling.aliases.values() if self.is_stage else ()
        return {x for inputs in aliases for x in inputs if not (x.live and x.kind is Kind.HELD)}


def fuse(terms: Sequence[Term], groups: Groups, batch: Batch) -> list[Unit]:
    return _Fusion(terms, groups, batch).units()


class _Fusion:
    def __init__(self, terms: Sequence[Term], groups: Groups, batch: Batch) -> None:
        self._groups, self._batch = groups, batch
        self._inputs: dict[Term, list[Term]] = {}  # of each root and each whole step
        self._readers: dict[Term, list[Term]] = {}  # of each value, those among the same
        self._decoders: dict[Term, list[Term]] = {}  # of each file, the roots that read it unstored
        self._makers: dict[Term, Unit] = {}
        self._queues: dict[Unit, list[Unit]] = {}  # for each long stage, those waiting to join it
        self._heads: dict[Term, Unit] = {}  # the reverse, by their roots
        self._passes = _passes_before(terms) if batch.gathers_passes else {}
        for term in terms:
            if term in groups.stored:
                members, self._inputs[term] = groups.stored[term]
                for file in (x for x in members if x.step.is_file):
                    self._decoders.setdefault(file, []).append(term)
            elif term.kind is Kind.WHOLE and type(term.step) is not Pick:
                read = (groups.lazy[x].inputs if x in groups.lazy else [x] for x in term.operands)
                self._inputs[term] = [x for inputs in read for x in inputs]
            for x in self._inputs.get(term, ()):
                self._readers.setdefault(x, []).append(term)

    def units(self) -> list[Unit]:
        for term, inputs in self._inputs.items():
            if term.is_staged:
                self._add_stage(term)
                continue
            picks = [x for x in term.readers if type(x.step) is Pick]
            unit = Unit([term], inputs, picks or [term])
            for x in term.operands:
                if lazy := self._groups.lazy.get(x):
                    unit.lazy[x] = lazy, tiling.choose_lazy(lazy.members, term, self._batch)
            self._makers.update(dict.fromkeys([term, *picks], unit))
        for head in list(self._queues):
            self._admit(head)
        return list(dict.fromkeys(self._makers.values()))

    def _add_stage(self, root: Term) -> None:
        """Each merge tiles the whole stage again. So those who would join a long one queue up, and
        try together once they would make it half as long again."""
        unit = self._makers[root] = self._alone(root)
        near = self._neighbours(unit, unit.inputs) if self._batch.fuse else ()
        heads = (self._heads.get(x.roots[0], x) for x in near if x is not unit)
        head = next((x for x in heads if len(x.members) > _LONG), None)
        if head is None:
            return self._join_neighbours(root)
        self._heads[root] = head
        (queue := self._queues.setdefault(head, [])).append(unit)
        if 2 * sum(len(x.members) for x in queue) > len(head.members):
            self._admit(head)

    def _admit(self, head: Unit) -> None:
        roots = [x.roots[0] for x in self._queues.pop(head)]
        for root in roots:
            del self._heads[root]
        parts = dict.fromkeys(self._makers[x] for x in (head.roots[0], *roots))
        if merged := self._merged(*parts):
            self._makers.update(dict.fromkeys(merged.roots, merged))
        for root in roots[-1:] if merged else roots:
            self._join_neighbours(root)

    def _join_neighbours(self, root: Term) -> None:
        unit, inputs = self._makers[root], self._inputs[root]
        # A long stage tries all its neighbours at once, for the same reason.
        near = set(self._neighbours(unit, inputs)) if len(unit.members) > _LONG else set()
        parts = sorted(near | {unit}, key=lambda x: x.roots[0].index)
        if len(parts) > _MOST_TRIES and self._batch.fuse and (merged := self._merged(*parts)):
            self._makers.update(dict.fromkeys(merged.roots, unit := merged))
        refused: set[Unit] = set()
        while self._batch.fuse and len(refused) < _MOST_TRIES:
            others = (x for x in self._neighbours(unit, inputs) if x not in (unit, *refused))
            if (other := next(others, None)) is None:
                break
            if merged := self._merged(other, unit):
                self._makers.update(dict.fromkeys(merged.roots, unit := merged))
            else:
                refused.add(other)

    def _alone(self, root: Term) -> Unit:
        return self._stage(self._groups.stored[root].members, self._inputs[root], [root])

    def _stage(self, members: list[Term], given: Iterable[Term], roots: list[Term]) -> Unit:
        inside, is_root = set(members), set(roots)
        unit = Unit(members, (x for x in given if x not in inside), roots)
        # What a user's function made is stored if it can be, so that a replay can be checked.
        unit.results = [
            x
            for x in roots
            if x.is_output
            or (x.step.foreign and not x.rematerialised)
            or not is_root.issuperset(self._readers.get(x, ()))
        ]
        unit.sinks = unit.results + [x for x in roots if x.step.may_raise and x not in unit.results]
        unit.tiling = tiling.choose(members, unit.sinks, unit.results, self._batch)
        return unit

    def _merged(self, *parts: Unit) -> Unit | None:
        members = sorted({x for unit in parts for x in unit.members}, key=lambda x: x.index)
        if len({x.panel for x in members if x.panel}) > 1:
            return None
        if len(members) > _MOST_MEMBERS or self._meet_through_another(parts):
            return None
        if self._waiting(*parts) > max(*map(self._waiting, parts), _MOST_WAITING):
            return None
        inputs = (x for unit in parts for x in unit.inputs)
        whole = self._stage(members, inputs, [x for unit in parts for x in unit.roots])
        tiles, apart = whole.tiling, [unit.tiling for unit in parts]
        spared = sum(map(_stored_of_files, parts)) - _stored_of_files(whole)
        gain = sum(x.cost for x in apart) - tiles.cost
        if tiles.scratch > _CACHED * self._batch.policy.tile >= sum(x.scratch for x in apart):
            gain -= self._read_again(parts[-1], whole)
        is_quicker = tiles.in_order and gain > 0
        has_room = tiles.scratch <= self._room(whole, [x.scratch for x in apart], spared)
        is_lean = has_room and not (_loses_alias(parts, whole) or _piles_up(parts, whole))
        return whole if is_quicker and is_lean else None

    def _read_again(self, unit: Unit, whole: Unit) -> int:
        """The bytes that a merge spares a unit from reading, but that a later reader of its result
        reads anyway. It could join that one instead, so they are no reason to outgrow the cache."""
        later = {y for x in unit.roots for y in self._readers.get(x, ()) if y not in self._makers}
        read = {x for y in later if y.is_staged for x in self._inputs[y]}
        return sum(x.nbytes for x in read.intersection(unit.inputs, whole.results))

    def _waiting(self, *units: Unit) -> int:
        """How many large temporaries these take from other units. All that come from one unit
        count as one, unless they must wait there for those of another."""
        given = {x for unit in units for x in _temporaries(unit, unit.inputs)}
        makers = [y for x in given if (y := self._makers.get(x)) and y not in units]
        return len(makers) if len(set(makers)) > 1 else len(set(makers))

    def _room(self, whole: Unit, apart: list[int], spared: int) -> int:
        """The scratch that a merged stage may have, if it has `spared` the storing of so many
        bytes. No spill could make up for too much."""
        batch, usual = self._batch, _SCRATCH * self._batch.policy.tile
        results = sum(x.nbytes for x in whole.results if not whole.tiling.aliases[x])
        most = (
            batch.limit + SLACK if batch.may_spill else 0 if batch.lean else batch.limit - results
        )
        return max(*apart, min(sum(apart) + spared, most), usual)

    def _neighbours(self, unit: Unit, given: list[Term]) -> Iterator[Unit]:
        """The stages that read its files, and then those that read or make its large inputs. The
        largest inputs come first, and for each the latest stage."""
        given = given + unit.inputs
        largest = max((x.nbytes for x in given), default=0)
        large = sorted((x for x in given if NARROW * x.nbytes > largest), key=lambda x: -x.nbytes)
        near = [self._decoders[x][::-1] for x in unit.members if x.step.is_file]
        if passes := self._passes:
            own = max(passes[x] for x in unit.roots)
            near = [[x for x in roots if passes[x] == own] for roots in near]
        for roots in (*near, *([*self._readers[x][::-1], x] for x in large)):
            made = (self._makers[x] for x in roots if x in self._makers)
            yield from (other for other in made if other.is_stage)

    def _meet_through_another(self, parts: Sequence[Unit]) -> bool:
        """It looks forward, since units are made in order and few come after these."""
        seen, left = set(parts), [x for unit in parts for x in self._followers(unit)]
        while left:
            if (unit := left.pop()) not in seen:
                seen.add(unit)
                if not (after := self._followers(unit)).isdisjoint(parts):
                    return True
                left += after
        return False

    def _followers(self, unit: Unit) -> set[Unit]:
        readers = (y for x in unit.roots for y in self._readers.get(x, ()))
        return {self._makers[x] for x in readers if x in self._makers}


def _passes_before(terms: Sequence[Term]) -> dict[Term, int]:
    """Return how many long reductions, one after another, each term has to wait for."""
    counts: dict[Term, int] = {}
    for term in terms:
        counts[term] = max((counts[x] + x.is_long_reduction for x in term.operands), default=0)
    return counts


def _stored_of_files(unit: Unit) -> int:
    """The bytes of other people's files that it holds whole."""
    return sum(x.nbytes for x in unit.results if x.step.is_file and not x.step.stays_loaded)


def _temporaries(unit: Unit, values: list[Term]) -> list[Term]:
    """Those of a unit's inputs or results that are large, and will not outlive the batch."""
    return [x for x in values if NARROW * x.nbytes > unit.largest and not x.is_output]


def _piles_up(parts: Sequence[Unit], whole: Unit) -> bool:
    """Whether it would store too many temporaries at once, or hold panels together that were cut
    to take turns. A pass over a file is worth that."""
    made, *apart = (len(_temporaries(unit, unit.results)) for unit in (whole, *parts))
    panels, *own = (sum(map(_is_moved_panel, unit.inputs)) for unit in (whole, *parts))
    is_more = made > max(*apart, _MOST_WAITING) or panels > max(own)
    return is_more and not any(x.step.is_file for x in whole.members)


def _is_moved_panel(term: Term) -> bool:
    return bool(term.exchange and term.exchange.panel and term.exchange.moved)


def _loses_alias(parts: Sequence[Unit], whole: Unit) -> bool:
    """Whether a result that could have been written over an input would now need new memory."""
    before = {x for unit in parts for x in unit.overwritable}
    lost = before.intersection(whole.inputs) - whole.overwritable
    homeless = {x.spec.layout.in_effect for x in whole.results if not whole.tiling.aliases[x]}
    largest = max(x.nbytes for x in whole.inputs) if lost else 0
    return any(x.spec.layout.in_effect in homeless and NARROW * x.nbytes > largest for x in lost)
