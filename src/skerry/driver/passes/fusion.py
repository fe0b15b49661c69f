"""Merging cones into stages. Each joins those that it shares arrays with, while that is cheaper."""

from collections.abc import Iterable, Iterator, Sequence

from skerry.driver.passes import tiling
from skerry.driver.passes.cones import Cones
from skerry.driver.passes.terms import NARROW, Batch, Kind, Pick, Term

_MOST_MEMBERS = 1000  # planning a stage takes time that grows with the square of this
_MOST_TRIES = 4  # stages that one cone is tried with
_SCRATCH = 256  # bytes of scratch that merging may bring, for each element of a usual tile


class Unit:
    """What becomes one instruction: a stage, or a whole step with its lazy operands."""

    tiling: tiling.Tiling
    sinks: list[Term]
    lenders: list[Term]  # whose memory its inputs borrow

    def __init__(self, members: list[Term], inputs: Iterable[Term], anchors: list[Term]) -> None:
        self.members, self.inputs, self.anchors = members, list(dict.fromkeys(inputs)), anchors
        self.results = anchors  # those that it stores

    @property
    def is_stage(self) -> bool:
        return self.members[-1].is_staged


def fuse(terms: Sequence[Term], cones: Cones, batch: Batch) -> list[Unit]:
    readers: dict[Term, set[Term]] = {}  # of each value, the anchors and whole steps
    inputs: dict[Term, list[Term]] = {}
    for term in terms:
        if term in cones.stored:
            inputs[term] = cones.stored[term].inputs
        elif term.kind is Kind.WHOLE and type(term.step) is not Pick:
            own = (cones.lazy[x].inputs if x in cones.lazy else [x] for x in term.operands)
            inputs[term] = [x for each in own for x in each]
        for x in inputs.get(term, ()):
            readers.setdefault(x, set()).add(term)

    def stage(members: list[Term], given: Iterable[Term], anchors: list[Term]) -> Unit:
        inside, own = set(members), set(anchors)
        unit = Unit(members, (x for x in given if x not in inside), anchors)
        unit.results = [
            x for x in anchors if x.goal or x.step.foreign or not readers.get(x, own) <= own
        ]
        unit.sinks = unit.results + [
            x for x in anchors if x.step.may_raise and x not in unit.results
        ]
        unit.tiling = tiling.choose(members, unit.sinks, unit.results, batch.policy, batch.roomy)
        return unit

    makers: dict[Term, Unit] = {}
    for term, given in inputs.items():
        if not term.is_staged:
            picks = [x for x in term.readers if type(x.step) is Pick]
            unit = Unit([term], given, picks or [term])
            makers.update(dict.fromkeys([term, *picks], unit))
            continue
        unit = makers[term] = stage(cones.stored[term].members, given, [term])
        tried = {unit}
        while batch.fuse and len(tried) <= _MOST_TRIES:
            near = (x for x in _neighbours(given + unit.inputs, readers, makers) if x not in tried)
            if (other := next(near, None)) is None:
                break
            tried.add(other)
            members = sorted({*other.members, *unit.members}, key=lambda x: x.index)
            if len(members) > _MOST_MEMBERS or not _can_merge(unit, other, makers):
                continue
            both = stage(members, other.inputs + unit.inputs, other.anchors + unit.anchors)
            a, b, merged = unit.tiling, other.tiling, both.tiling
            room = max(a.scratch + b.scratch, _SCRATCH * batch.policy.tile)
            if merged.in_order and merged.cost < a.cost + b.cost and merged.scratch <= room:
                tried.remove(other)
                tried.add(unit := both)
                makers.update(dict.fromkeys(both.anchors, both))
    return list(dict.fromkeys(makers.values()))


def _neighbours(
    given: list[Term], readers: dict[Term, set[Term]], makers: dict[Term, Unit]
) -> Iterator[Unit]:
    """The stages that read or make a cone's large inputs: largest, and then latest, first."""
    largest = max((x.nbytes for x in given), default=0)
    for x in sorted((x for x in given if NARROW * x.nbytes > largest), key=lambda x: -x.nbytes):
        others = sorted(readers[x], key=lambda y: -y.index)
        yield from (makers[y] for y in (*others, x) if y in makers and makers[y].is_stage)


def _can_merge(a: Unit, b: Unit, makers: dict[Term, Unit]) -> bool:
    """Not if one needs the other by way of a third."""
    seen = {a, b}
    left = [makers[x] for x in (*a.inputs, *b.inputs) if x in makers and makers[x] not in seen]
    while left:
        if (unit := left.pop()) not in seen:
            seen.add(unit)
            before = [makers[x] for x in unit.inputs if x in makers]
            if a in before or b in before:
                return False
            left += before
    return True
