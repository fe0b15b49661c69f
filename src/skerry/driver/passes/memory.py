"""Ordering a batch's instructions, and the one account of the memory that they take.

Last uses are found here, and they alone say who owns a buffer: an operand is donated to the last
instruction that reads it, which may then write over it or release it as it is sent. Sizes are those
of each value's largest shard, so no worker holds more.
"""

import heapq
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes import spilling, tiling
from skerry.driver.passes.cones import Cones
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.terms import Batch, Kind, Pick, Term
from skerry.plan.stages import Member, Patches, Sink, Stage
from skerry.plan.steps import Step

_stage = lru_cache(maxsize=1024)(Stage)  # workers know a stage again by its identity


class Order(NamedTuple):
    """One instruction, with slots where it will have names."""

    step: Step
    calls: tuple[int, ...]  # whose arguments and line each member has
    operands: tuple[int, ...]
    results: tuple[int, ...]
    donated: tuple[int, ...]  # places among the operands
    drops: tuple[int, ...]
    level: int  # the bytes that a worker holds while it runs, less what it held before the batch


class Schedule(NamedTuple):
    orders: list[Order]
    slots: int
    held: list[tuple[int, int]]  # the calls that the workers held before, and their slots
    kept: list[tuple[int, int]]  # those that they will hold as well
    spent: list[int]  # those that they will hold no longer
    passed: list[int]  # live calls that are computed, and not kept
    foreign: list[tuple[int, int]]  # results of users' functions
    unread: list[int]  # live calls that are left until their files are read
    leftovers: tuple[int, ...]  # slots that nothing reads
    peak: int
    fullest: tuple[int, ...]  # the call at the peak, and then those that are in memory there
    spilled: frozenset[int]  # slots that go to disk: beforehand if they are held, or as results
    written: int  # the bytes of those, on all workers
    disk: int  # the most that they add to one worker's disk
    crowded: frozenset[int] = frozenset()  # calls that, without spill, are there when it is full


def arrange(batch: Batch, calls: Sequence[Term], units: list[Unit], cones: Cones) -> Schedule:
    units, on_disk = _sorted(units), {calls[k] for k in batch.on_disk}
    found, excess, lives = _arranged(batch, calls, units, cones, on_disk)
    if batch.limit is None:
        return found
    crowded = frozenset(x.call for x in spilling.crowded(excess, lives))
    # What is spilled changes what can be written over, so the count is made again.
    while more := set(spilling.choose(excess, lives, batch.limit)):
        on_disk.update(more, *(x.results for x in units if not more.isdisjoint(x.results)))
        found, excess, lives = _arranged(batch, calls, units, cones, on_disk)
    return found._replace(crowded=crowded)


def _arranged(
    batch: Batch, calls: Sequence[Term], units: list[Unit], cones: Cones, on_disk: set[Term]
) -> tuple[Schedule, list[int], dict[Term, slice]]:
    """Also gives what `spilling` asks for, if the batch has a limit."""
    stored = {x for unit in units for x in unit.results}
    kept, staying = _kept(batch, calls, stored)
    lenders = {x: unit.inputs for unit in units for x in unit.results if x.step.borrows}
    for unit in units:
        unit.lenders = [y for x in unit.inputs for y in lenders.get(x, ())]
    last = {x: unit for unit in units for x in (*unit.inputs, *unit.lenders)}
    slots: dict[object, int] = {}

    def slot(key: object) -> int:
        return slots.setdefault(key, len(slots))

    orders: list[Order] = []
    present = {x for x in last if x.kind is Kind.HELD}
    moved = [x for x in present if x in on_disk and x.call not in batch.on_disk]
    spilled, written = set(map(slot, moved)), sum(x.spec.all_bytes for x in moved)
    disk = most_disk = sum(x.nbytes for x in moved)
    level, unread = -disk, list[int]()
    peak, fullest, heights = level, tuple[int, ...](), list[int]()
    for unit in units:
        spills = not on_disk.isdisjoint(unit.results)
        ending = dict.fromkeys(unit.inputs + unit.lenders)
        dying = [x for x in ending if last[x] is unit and x not in staying]
        free = [
            x
            for x in dying
            if x.nbytes and x not in unit.lenders and not unit.members[-1].step.borrows
            if (x in on_disk) == spills
        ]
        drops, unread = [*unread, *map(slot, dying)], []
        term, scratch = unit.members[-1], 0
        if unit.is_stage and len(unit.members) + (not term.step.produces) > 1:
            over = _written_over(unit, free)
            step: Step = _staged(unit.members, unit.inputs, unit.sinks, unit.tiling, over)
            operands, results = list(map(slot, unit.inputs)), list(map(slot, unit.results))
            donated = [k for k in over if k is not None]
            taken = sum(x.nbytes for x, k in zip(unit.results, over) if k is None)
            origins = tuple(x.call for x in unit.members)
        else:
            step, operands, donated, origins = term.step, [], [], (term.call,)
            reads = [cones.lazy[x].inputs if x in cones.lazy else [x] for x in term.operands]
            uses = Counter(x for own in reads for x in own)
            for place, (x, own) in enumerate(zip(term.operands, reads, strict=True)):
                base = x.base if x in cones.lazy else x
                if own == [base] and base in free and uses[base] == 1:
                    donated.append(place)
                if x in cones.lazy:
                    members, given = cones.lazy[x]
                    how = tiling.choose(members, [x], [], batch.policy)
                    lazy = _staged(members, given, [x], how, (None,), lazy=True)
                    own_calls, result = tuple(y.call for y in members), slot((term, place))
                    orders.append(
                        Order(lazy, own_calls, tuple(map(slot, given)), (result,), (), (), level)
                    )
                    drops.append(result)
                    scratch += lazy.scratch
                operands.append(slot((term, place) if x in cones.lazy else x))
            picks = {x.step.index: x for x in unit.results if type(x.step) is Pick}
            several = range(len(step.results) if len(step.results) > 1 else 0)
            results = [slot(picks.get(k, (term, "result", k))) for k in several]
            results += [slot(term)] if len(step.results) == 1 else []
            unread += [results[k] for k in several if k not in picks]
            freed = {k: reads[k][0].nbytes for k in donated}
            taken = 0 if step.borrows else sum(x.shard_bytes for x in step.results)
            taken -= step.reuses(
                [None if x in cones.lazy else x.spec for x in term.operands], freed
            )
        if spills:
            spilled.update(results)
            written += sum(x.all_bytes for x in step.results)
            most_disk, taken = max(most_disk, disk + sum(x.shard_bytes for x in step.results)), 0
        heights.append(height := level + taken + step.scratch + scratch)
        orders.append(
            Order(
                step, origins, tuple(operands), tuple(results), tuple(donated), tuple(drops), height
            )
        )
        present.update(unit.results)
        if height > peak or not fullest:
            peak, fullest = max(height, peak), (term.call, *sorted(x.call for x in present))
        unused = [x for x in unit.results if x not in last and x not in staying and x.results]
        unread += map(slot, unused)
        present.difference_update(dying + unused)
        for sign, own in ((1, unit.results), (-1, dying + unused)):
            level += sign * sum(x.nbytes for x in own if x not in on_disk)
            disk += sign * sum(x.nbytes for x in own if x in on_disk)

    held = [(x.call, slot(x)) for x in last if x.kind is Kind.HELD]
    spent = [x.call for x in last if x.kind is Kind.HELD and x not in staying]
    computed = {x for unit in units for x in unit.members}
    computed.update(x for cone in cones.lazy.values() for x in cone.members)
    passed = [
        k for k, x in enumerate(calls) if batch.calls[k].live and x in computed and k not in kept
    ]
    foreign = [
        (x.call, slot(x))
        for unit in units
        if any(y.step.foreign for y in unit.members)
        for x in unit.results
        if x.step.foreign or type(x.step) is Pick
    ]
    now = [(k, slot(calls[k])) for k in kept]
    waiting = [k for k, x in enumerate(calls) if x.is_unread and k not in kept]
    found = Schedule(
        *(orders, len(slots), held, now, spent, passed, foreign, waiting, tuple(unread)),
        *(peak, fullest, frozenset(spilled), written, most_disk),
    )
    if batch.limit is None:
        return found, [], {}
    before = [x for x in last if x.kind is Kind.HELD and x.call not in batch.on_disk]
    room, places = batch.limit - sum(x.nbytes for x in before), dict(zip(units, range(len(units))))
    firsts = dict.fromkeys(before, 0) | {x: places[unit] for unit in units for x in unit.results}
    lives = {
        x: slice(first, len(units) if x in staying else places.get(last.get(x), first) + 1)  # type: ignore[arg-type]
        for x, first in firsts.items()
        if x not in on_disk
    }
    return found, [height - room for height in heights], lives


def _sorted(units: list[Unit]) -> list[Unit]:
    """Operands first, and otherwise in the order in which the program finished with them."""
    makers = {x: unit for unit in units for x in unit.results}
    waits = {unit: {makers[x] for x in unit.inputs if x in makers} for unit in units}
    followers: dict[Unit, list[Unit]] = {unit: [] for unit in units}
    for unit, before in waits.items():
        for other in before:
            followers[other].append(unit)

    def entry(unit: Unit) -> tuple[int, int, Unit]:
        return max(x.index for x in unit.anchors), id(unit), unit

    ready, found = sorted(entry(unit) for unit in units if not waits[unit]), []
    while ready:
        found.append(done := heapq.heappop(ready)[2])
        for unit in followers[done]:
            waits[unit].remove(done)
            if not waits[unit]:
                heapq.heappush(ready, entry(unit))
    assert len(found) == len(units)
    return found


def _kept(batch: Batch, calls: Sequence[Term], stored: set[Term]) -> tuple[list[int], set[Term]]:
    """The calls that are kept for the first time, and every term that outlives the batch. A live
    value that is not stored keeps the nearest that are."""
    kept, staying = [], set[Term]()
    needed = {k for k, call in enumerate(batch.calls) if call.live}
    needed.update(k for k in batch.required if calls[k].results)
    owners = {calls[k]: k for k in sorted(needed - batch.unkept)}
    for k in reversed(range(len(calls))):
        if k in needed:
            term = calls[k]
            is_own = k not in batch.unkept and owners.setdefault(term, k) == k
            if is_own and term.kind is Kind.HELD:
                staying.add(term)
            elif is_own and term in stored and len(term.results) == 1:
                staying.add(term)
                kept.append(k)
            if term not in staying or not is_own or term.step.borrows:
                needed.update(batch.calls[k].operands)
    return kept, staying


def _written_over(unit: Unit, dying: list[Term]) -> tuple[int | None, ...]:
    """An assignment goes over its own target if it can, as then only its window is written."""
    free, chosen = list(dying), {}
    for sink in sorted(unit.results, key=lambda x: type(x.step) is not Patches):
        target = sink
        while type(target.step) is Patches and target in unit.members and target.data:
            target = target.data[-1]
        able = [x for x in unit.tiling.over.get(sink, ()) if x in free]
        if able:
            chosen[sink] = target if target in able else able[0]
            free.remove(chosen[sink])
    return tuple(unit.inputs.index(chosen[x]) if x in chosen else None for x in unit.results)


def _staged(
    members: list[Term],
    inputs: list[Term],
    sinks: list[Term],
    how: tiling.Tiling,
    over: tuple[int | None, ...],
    lazy: bool = False,
) -> Stage:
    slots = {term: k for k, term in enumerate((*inputs, *members))}
    return _stage(
        tuple(x.spec for x in inputs),
        tuple(Member(x.step, tuple(slots[y] for y in x.operands)) for x in members),
        tuple(Sink(slots[x], how.loops[x]) for x in sinks),
        how.extents,
        over,
        how.scratch,
        lazy,
        lazy and how.is_free,
    )
