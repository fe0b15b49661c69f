"""Merging groups into stages. Each joins those that it shares an array or a file with, while that
is quicker, and takes no more memory."""

from collections.abc import Iterable, Iterator, Sequence

from skerry.driver.passes import tiling
from skerry.driver.passes.batch import Batch, Pick
from skerry.driver.passes.roots import Group, Groups
from skerry.driver.passes.spilling import SLACK
from skerry.driver.passes.terms import NARROW, Kind, Term

_MOST_MEMBERS = 1000  # planning a stage takes time that grows with the square of this
_MOST_TRIES = 4  # stages that one group is tried with in vain
_MOST_WAITING = 3  # temporaries that a merged stage may keep waiting, before it or after it
_SCRATCH = 256  # bytes of scratch that merging may bring, for each element of a usual tile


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
                self._add_stage(term, inputs)
                continue
            picks = [x for x in term.readers if type(x.step) is Pick]
            unit = Unit([term], inputs, picks or [term])
            for x in term.operands:
                if lazy := self._groups.lazy.get(x):
                    unit.lazy[x] = lazy, tiling.choose_lazy(lazy.members, term, self._batch)
            self._makers.update(dict.fromkeys([term, *picks], unit))
        return list(dict.fromkeys(self._makers.values()))

    def _add_stage(self, root: Term, inputs: list[Term]) -> None:
        unit = self._makers[root] = self._stage(self._groups.stored[root].members, inputs, [root])
        refused: set[Unit] = set()
        while self._batch.fuse and len(refused) < _MOST_TRIES:
            others = (
                x for x in self._neighbours(unit, inputs) if x is not unit and x not in refused
            )
            if (other := next(others, None)) is None:
                break
            if merged := self._merged(other, unit):
                self._makers.update(dict.fromkeys(merged.roots, unit := merged))
            else:
                refused.add(other)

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

    def _merged(self, a: Unit, b: Unit) -> Unit | None:
        members = sorted({*a.members, *b.members}, key=lambda x: x.index)
        if len(members) > _MOST_MEMBERS or self._meet_through_another(a, b):
            return None
        if self._waiting(a, b) > max(self._waiting(a), self._waiting(b), _MOST_WAITING):
            return None
        both = self._stage(members, a.inputs + b.inputs, a.roots + b.roots)
        tiles, apart = both.tiling, (a.tiling, b.tiling)
        is_quicker = tiles.in_order and tiles.cost < sum(x.cost for x in apart)
        has_room = tiles.scratch <= self._room(both, [x.scratch for x in apart])
        is_lean = has_room and not (_loses_alias(a, b, both) or _piles_up(a, b, both))
        return both if is_quicker and is_lean else None

    def _waiting(self, *units: Unit) -> int:
        """How many other units make a large temporary for these."""
        makers = (self._makers.get(x) for unit in units for x in _temporaries(unit, unit.inputs))
        return len(set(makers).difference(units, [None]))

    def _room(self, both: Unit, apart: list[int]) -> int:
        """The scratch that a merged stage may have. No spill could make up for too much."""
        batch, usual = self._batch, _SCRATCH * self._batch.policy.tile
        results = sum(x.nbytes for x in both.results if not both.tiling.aliases[x])
        most = (
            batch.limit + SLACK if batch.may_spill else 0 if batch.lean else batch.limit - results
        )
        return max(*apart, min(sum(apart), most), usual)

    def _neighbours(self, unit: Unit, given: list[Term]) -> Iterator[Unit]:
        """The stages that read its files, and then those that read or make its large inputs. The
        largest inputs come first, and for each the latest stage."""
        given = given + unit.inputs
        largest = max((x.nbytes for x in given), default=0)
        large = sorted((x for x in given if NARROW * x.nbytes > largest), key=lambda x: -x.nbytes)
        near = [self._decoders[x][::-1] for x in unit.members if x.step.is_file]
        for roots in (*near, *([*self._readers[x][::-1], x] for x in large)):
            made = (self._makers[x] for x in roots if x in self._makers)
            yield from (other for other in made if other.is_stage)

    def _meet_through_another(self, a: Unit, b: Unit) -> bool:
        makers, seen = self._makers, {a, b}
        left = [makers[x] for x in (*a.inputs, *b.inputs) if x in makers]
        while left:
            if (unit := left.pop()) not in seen:
                seen.add(unit)
                before = [makers[x] for x in unit.inputs if x in makers]
                if a in before or b in before:
                    return True
                left += before
        return False


def _temporaries(unit: Unit, values: list[Term]) -> list[Term]:
    """Those of a unit's inputs or results that are large, and will not outlive the batch."""
    largest = max(x.nbytes for x in (*unit.inputs, *unit.members))
    return [x for x in values if NARROW * x.nbytes > largest and not x.is_output]


def _piles_up(a: Unit, b: Unit, both: Unit) -> bool:
    """Whether it would store too many temporaries at once. A pass over a file is worth that."""
    made = [len(_temporaries(unit, unit.results)) for unit in (a, b, both)]
    return made[2] > max(*made[:2], _MOST_WAITING) and not any(x.step.is_file for x in both.members)


def _loses_alias(a: Unit, b: Unit, both: Unit) -> bool:
    """Whether a result that could have been written over an input would now need new memory."""
    lost = (a.overwritable | b.overwritable).intersection(both.inputs) - both.overwritable
    homeless = {x.spec.layout for x in both.results if not both.tiling.aliases[x]}
    largest = max(x.nbytes for x in both.inputs) if lost else 0
    return any(x.spec.layout in homeless and NARROW * x.nbytes > largest for x in lost)
