"""Sending independent small collectives together.

Each is put off, along with the small steps that follow from it, until a large step needs one of
them. All that are ready by then leave as one bundle. Large steps keep their order, so no large
value lives any longer than it did.

Between machines, one that needs nothing but what the workers hold leaves with the first bundle. It
would otherwise bring a later one forward, at which ranks with work left would have to wait.
"""

from collections.abc import Sequence
from functools import lru_cache

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.terms import Kind, Term
from skerry.plan.bundles import Bundle, Part, as_part
from skerry.plan.steps import Task

_MOST_WAITING = 64  # units
_MOST_BYTES = 4  # that all of those may take, in the smallest buffers
_MOST_EARLY = 2  # of those, by the collectives that leave early
_LONGEST_EARLY = 8  # units that may be brought forward with one

_bundle = lru_cache(maxsize=1024)(Bundle)  # Workers know a step again by its identity.


class Bundled(Unit):
    """Its one member stands for the collectives, which are its roots."""

    def __init__(self, parts: dict[Unit, Part]) -> None:
        terms = [unit.members[-1] for unit in parts]
        operands = [x for term in terms for x in term.operands]
        whole = Term(_bundle(tuple(parts.values())), operands, terms[-1].call, 0)
        super().__init__([whole], (x for unit in parts for x in unit.inputs), terms)
        self.lazy = {x: own for unit in parts for x, own in unit.lazy.items()}

    @property
    def computed(self) -> list[Term]:
        return [*self.roots, *super().computed[1:]]


def rerouted(units: Sequence[Unit], batch: Batch) -> list[Unit]:
    """The same order, for when memory is short. Each collective still takes its best route."""
    return [_alone(unit, _part(unit, batch)) for unit in units]


def bundled(units: Sequence[Unit], batch: Batch) -> list[Unit]:
    queue, floor = _Queue(), batch.policy.floor
    for unit in units if batch.is_one_machine else _ready_first(units, batch):
        part = _part(unit, batch)
        if (part or queue.holds_up(unit)) and _may_wait(unit, part, batch):
            queue.add(unit, part)
            while len(queue.waiting) > _MOST_WAITING or queue.nbytes > _MOST_BYTES * floor:
                queue.advance()
        else:
            while queue.holds_up(unit) or (queue.waiting and _has_effects(unit)):
                queue.advance()
            queue.done.append(_alone(unit, part))
    while queue.waiting:
        queue.advance()
    return queue.done


def _ready_first(units: Sequence[Unit], batch: Batch) -> list[Unit]:
    """Put first the small collectives that no other precedes, with the small steps before them."""
    recipes: dict[Term, dict[Unit, None]] = {}  # of small values that are made from held ones
    first, room = dict[Unit, None](), _MOST_EARLY * batch.policy.floor
    for unit in units:
        if _has_effects(unit):
            break
        made, part = [x for x in unit.inputs if x.kind is not Kind.HELD], _part(unit, batch)
        if not (all(x in recipes for x in made) and _may_wait(unit, part, batch)):
            continue
        recipe = {x: None for term in made for x in recipes[term]} | {unit: None}
        if not (part or any(x.step.moved or x.step.is_file for x in unit.members)):
            recipes |= dict.fromkeys(unit.results, recipe) if len(recipe) < _LONGEST_EARLY else {}
        elif part and (nbytes := sum(_nbytes(x, None) for x in recipe) + part.scratch) <= room:
            first, room = first | recipe, room - nbytes
    return sorted(units, key=lambda unit: unit not in first)


class _Queue:
    def __init__(self) -> None:
        self.done: list[Unit] = []
        self.waiting: dict[Unit, Part | None] = {}  # only the collectives among them are ready
        self.nbytes = 0
        self._awaited: set[Term] = set()

    def holds_up(self, unit: Unit) -> bool:
        return not self._awaited.isdisjoint(unit.inputs)

    def add(self, unit: Unit, part: Part | None) -> None:
        self.waiting[unit] = part
        self.nbytes += _nbytes(unit, part)
        self._awaited.update(unit.results)

    def advance(self) -> None:
        """Send the collectives that are ready, and run the local steps that then are."""
        ready = {x: part for x, part in self.waiting.items() if part and not self.holds_up(x)}
        self.done.append(Bundled(ready) if len(ready) > 1 else _alone(*next(iter(ready.items()))))
        for unit in ready:
            self._remove(unit)
        for unit, part in list(self.waiting.items()):
            if not (part or self.holds_up(unit)):
                self.done.append(unit)
                self._remove(unit)

    def _remove(self, unit: Unit) -> None:
        self.nbytes -= _nbytes(unit, self.waiting.pop(unit))
        self._awaited.difference_update(unit.results)


def _part(unit: Unit, batch: Batch) -> Part | None:
    """A source that is computed as it is sent goes in slabs, which are not small."""
    if unit.is_stage or any(x.kind is not Kind.VIEW or not x.operands for x in unit.computed[1:]):
        return None
    return as_part(unit.members[-1].step, batch.policy)


def _alone(unit: Unit, part: Part | None) -> Unit:
    return Bundled({unit: part}) if part and part.is_rerouted else unit


def _may_wait(unit: Unit, part: Part | None, batch: Batch) -> bool:
    """An operand on disk may turn out to be damaged, which must not spoil the other results."""
    if unit.lazy or _has_effects(unit) or any(x.step.foreign for x in unit.members):
        return False
    if any(x.kind is Kind.HELD and x.call in batch.on_disk for x in unit.inputs):
        return False
    sizes = (spec.shard_bytes for x in (*unit.inputs, *unit.members) for spec in x.results)
    return max(sizes) <= batch.policy.floor and not (part and part.in_rounds)


def _has_effects(unit: Unit) -> bool:
    step = unit.members[-1].step
    return isinstance(step, Task) or not step.results


def _nbytes(unit: Unit, part: Part | None) -> int:
    return sum(x.nbytes for x in (*unit.inputs, *unit.results)) + (part.scratch if part else 0)
