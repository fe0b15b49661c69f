"""Putting units in order: operands first, and otherwise as the program finished with them.

A stage that could write over an input lets that input's other readers go first, if they leave less
in memory than it saves. And small work that a read does not need may follow that read.
"""

from collections.abc import Iterator, Sequence

from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.terms import NARROW, Term
from skerry.plan.steps import Download


def order(units: Sequence[Unit]) -> list[Unit]:
    return _ordered(sorted(units, key=lambda unit: max(x.index for x in unit.roots)))


def depth_first(units: Sequence[Unit]) -> list[Unit]:
    """Each final result is finished before the next is begun. A dataset's variables then take
    turns in memory, where the program took each step for all of them."""
    read = {x for unit in units for x in unit.inputs}
    return _ordered(sorted(units, key=lambda unit: not read.isdisjoint(unit.results)))


def answer_first(units: Sequence[Unit], large: int) -> list[Unit]:
    """Move a final read ahead of the small units that it does not need, and that follow the last
    one of at least `large` bytes. Workers run those while the script has its answer."""
    largest = max((unit.largest for unit in units), default=0)
    if largest < large or not isinstance(units[-1].members[-1].step, Download):
        return list(units)
    start = max(k for k, unit in enumerate(units) if NARROW * unit.largest > largest) + 1
    needed, inputs = {units[-1]}, set(units[-1].inputs)
    for unit in reversed(units[start:]):
        if not (unit.results and inputs.isdisjoint(unit.results)):
            needed.add(unit)
            inputs.update(unit.inputs)
    return [*units[:start], *sorted(units[start:], key=lambda unit: unit not in needed)]


def _ordered(units: Sequence[Unit]) -> list[Unit]:
    makers = {x: unit for unit in units for x in unit.results}
    before = {unit: [makers[x] for x in unit.inputs if x in makers] for unit in units}
    ordered = _operands_first(units, before)
    readers: dict[Term, list[Unit]] = {}
    for unit in ordered:
        for x in unit.inputs:
            readers.setdefault(x, []).append(unit)
    places, is_changed = {unit: k for k, unit in enumerate(ordered)}, False
    for unit in ordered:
        for x in sorted(unit.overwritable, key=lambda x: x.index):
            later = [other for other in readers[x] if places[other] > places[unit]]
            if later and not x.is_output and _can_go_first(later, unit, before, places, x.nbytes):
                before[unit], is_changed = before[unit] + later, True
    return _operands_first(ordered, before) if is_changed else ordered


def _can_go_first(
    later: list[Unit],
    unit: Unit,
    before: dict[Unit, list[Unit]],
    places: dict[Unit, int],
    saving: int,
) -> bool:
    reached, left = set(later), list(later)
    while left:
        if (other := left.pop()) is unit:
            return False
        saving -= sum(x.nbytes for x in other.results) * (places[other] > places[unit])
        if saving <= 0:
            return False
        left += (new := [x for x in before[other] if x not in reached])
        reached.update(new)
    return True


def _operands_first(units: Sequence[Unit], before: dict[Unit, list[Unit]]) -> list[Unit]:
    places, done = {unit: k for k, unit in enumerate(units)}, dict[Unit, None]()

    def visit(unit: Unit) -> tuple[Unit, Iterator[Unit]]:
        return unit, iter(sorted(before[unit], key=places.__getitem__))

    for first in units:
        stack = [visit(first)] if first not in done else []
        while stack:
            assert len(stack) <= len(units), "some stages wait for each other"
            if waiting := next((x for x in stack[-1][1] if x not in done), None):
                stack.append(visit(waiting))
            else:
                done[stack.pop()[0]] = None
    return list(done)
