"""The fastest schedule that fits in memory.

Stages are written over their operands whatever the limit, so the first schedule mostly fits. If it
does not, its live ranges say what must be given up. The steps of that are few and fixed.
"""

import math
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass

import numpy as np

from skerry.driver.passes import decoding
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.liveness import LiveRange, Schedule
from skerry.driver.passes.panels import columns, stretches
from skerry.driver.passes.schedule import schedule
from skerry.driver.passes.spilling import SLACK
from skerry.driver.passes.terms import NARROW
from skerry.io.formats.writing.writers import Write
from skerry.layout import Spec
from skerry.plan.stages import Stage
from skerry.units import MiB

FEW_PASSES = 1.5  # over its files, which a batch may take without panels being tried
_MANY_PASSES = 3.5  # more than one statistic takes
_FEW_CALLS = 256
_HARDLY_MORE = 1.1  # since all of a stage's results go to disk together
_RELIEFS = 2  # computing a value again keeps its operands alive, so once may not be enough
_LEANEST = 1 * MiB  # under this limit, nothing large is stored that could be computed again
# A schedule with panels has hundreds of instructions, and each takes as long to plan as this takes
# to read. So beyond the first few, no more time goes to planning than it could save.
_PLANNING_PRICE, _FEW_INSTRUCTIONS = 1 * MiB, 512

Planned = tuple[Batch, Schedule]


@dataclass
class _Effort:
    """What the search for one batch's schedule has cost, and the most that it could still save."""

    instructions: int = 0  # in all the schedules that were tried beyond the plain ones
    traffic: float = math.inf  # of the best schedule so far that fits or spills

    @property
    def is_spent(self) -> bool:
        return _PLANNING_PRICE * (self.instructions - _FEW_INSTRUCTIONS) > self.traffic

    def planned(self, batch: Batch) -> Planned:
        self.instructions += len((planned := schedule(batch)).instructions)
        return batch, planned


def fit(
    batch: Batch, room: int, rereadable: Collection[int], effort: _Effort | None = None
) -> Planned:
    """A schedule that adds no more than `room`, or failing that the one to spill or to refuse."""
    effort = effort or _Effort()
    best = _fit(batch, room, rereadable, effort)
    if best[1].steps_on_disk and best[1].peak <= room:
        return best  # Any other way would only leave this turn's work to the next.

    def is_wanted(passes: float) -> bool:
        return not effort.is_spent and (best[1].passes > passes or not _is_in_memory(best, room))

    if best[1].passes > _MANY_PASSES and batch.fuse and not effort.is_spent:
        together = effort.planned(best[0]._replace(gathers_passes=True, spills=False))
        best = _best([best, together], room) if together[1].peak <= room else best
    if is_wanted(FEW_PASSES) and columns.are_possible(batch):
        best = _best([best, _fit(batch._replace(in_panels=True), room, rereadable, effort)], room)
    if is_wanted(math.inf) and stretches.are_possible(way := batch._replace(in_stretches=True)):
        best = _best([best, _fit(way, room, rereadable, effort)], room)
    way = batch._replace(in_panels=True, across_chunks=True)
    if is_wanted(_MANY_PASSES) and columns.are_possible(way):
        # Each panel decodes every chunk, so it must beat a spill, even one that does not yet fit.
        most, across = effort.traffic, effort.planned(way._replace(wide=True))
        if across[1].traffic < most and across[1].peak > room:
            across = _fit(way, room, rereadable, effort)
        best = _best([best, across], room) if across[1].traffic < most else best
    if best[0].spills and _can_be_repeated(batch):
        in_memory = fit_without_spill(batch, room, rereadable, effort)
        is_better = in_memory[1].peak <= room and in_memory[1].traffic <= best[1].traffic
        return in_memory if is_better else best
    return best


def streamed(batch: Batch, planned: Schedule, plan: Callable[[Batch], Schedule]) -> Planned:
    """For a schedule that fits. A write of what comes from large files takes them as a stream, if
    that decodes no more, as fresh memory costs more than tiles do. Files that have been read before
    are kept as usual, and so is what a user's function makes."""
    if not planned.passes or planned.peak <= batch.policy.large:
        return batch, planned
    steps = [call.step for call in batch.calls if not isinstance(call.step, Spec)]
    is_first = not any(call.seen for call in batch.calls) and not any(x.foreign for x in steps)
    is_write = Write in map(type, steps) and batch.fuse and not batch.everything
    if not (is_first and is_write):
        return batch, planned
    lean = plan(streaming := batch._replace(streams=True))
    is_better = lean.peak < planned.peak and _decoded(lean) <= _HARDLY_MORE * _decoded(planned)
    return (streaming, lean) if is_better else (batch, planned)


def _decoded(planned: Schedule) -> int:
    """The bytes of files that one worker decodes, with those that are read only for a halo."""
    total, steps = 0, planned.instructions
    readers = {slot: (x.step, k) for x in steps for k, slot in enumerate(x.operands)}
    for step, _, _, results, *_ in (x for x in steps if x.step.decoded):
        if type(step) is Stage:
            reader, place = readers[results[0]] if step.lazy else (step, 0)
            total += decoding.decoded_by(step, reader, place, is_sample=True)
        else:
            total += step.decoded // math.prod(step.results[0].layout.mesh)
    return total


def fit_without_spill(
    batch: Batch, room: int, rereadable: Collection[int], effort: _Effort | None = None
) -> Planned:
    """The limit decides what is stored and how wide panels are, so the schedule for a smaller one
    may fit where this one's does not. The last that is tried is the same whatever the room."""
    ways, smaller = [], [x for x in (room // 2, room // 4) if x > 0]
    if room // 4 > _LEANEST and not batch.may_spill:  # Only a refusal is worth one more plan.
        smaller.append(_LEANEST)
    for limit in (batch.limit, *smaller):
        ways.append(fit(batch._replace(may_spill=False, limit=limit), room, rereadable, effort))
        is_hopeless = batch.may_spill and any(x.nbytes > batch.limit for x in ways[-1][1].ranges)
        if ways[-1][1].peak <= room or is_hopeless:
            break
    else:  # A write straight from a file has the buffers of both, which may be more than a shard.
        if not batch.may_spill and (taken := _taken_as_computed(batch)):
            ways.append(fit(batch._replace(required=batch.required | taken), room, rereadable))
    return _best(ways, room)


def fit_keeping_nothing(batch: Batch, room: int, rereadable: Collection[int]) -> Planned:
    """The last resort. A live value is made whole if the required calls read it, though they may
    need only a little. Left pending, one that can never fit can still be read a part at a time."""
    pending = {k for k in _optional(batch) if not isinstance(batch.calls[k].step, Spec)}
    pending -= _taken_as_computed(batch)  # which may yet be required
    return fit_without_spill(batch._replace(unkept=batch.unkept | pending), room, rereadable)


def _taken_as_computed(batch: Batch) -> set[int]:
    """The operands, not yet stored, of the required calls that have no results, such as writes."""
    calls = (batch.calls[k] for k in batch.required)
    takers = (x for x in calls if not (isinstance(x.step, Spec) or x.step.results))
    return {k for x in takers for k in x.operands if not isinstance(batch.calls[k].step, Spec)}


def _is_in_memory(planned: Planned, room: int) -> bool:
    return not planned[0].spills and planned[1].peak <= room


def _can_be_repeated(batch: Batch) -> bool:
    """Whether it may leave values pending that it could have spilled. That is done once, and not to
    a long run of calls, or each turn of a loop would compute all the earlier ones again."""
    is_new = not any(call.seen for call in batch.calls)
    return is_new and len(batch.calls) <= _FEW_CALLS and not batch.everything


def _best(ways: list[Planned], room: int) -> Planned:
    """Of those that would be accepted, the one that reads and spills the least."""
    most = room + SLACK * ways[0][0].may_spill
    return min(ways, key=lambda planned: (max(most, planned[1].peak), planned[1].traffic))


def _fit(batch: Batch, room: int, rereadable: Collection[int], effort: _Effort) -> Planned:
    tried = []
    if not (best := _forced_spill(batch, room) if batch.may_spill else None):
        for best in _fastest_first(batch, room, rereadable):
            tried.append(best)
            if best[1].peak <= room:
                break
        else:
            lean = [x for x, _ in tried if x.reordered]  # A spill rules out bundles in any order.
            spilling = (x._replace(spills=True) for x in lean[-1 - _RELIEFS :])
            best = _best([(x, schedule(x)) for x in spilling] if batch.may_spill else tried, room)
    assert best
    if batch.in_panels or batch.in_stretches:
        effort.instructions += sum(len(planned.instructions) for _, planned in tried)
    if batch.may_spill or best[1].peak <= room:
        effort.traffic = min(effort.traffic, best[1].traffic)
    return best


def _forced_spill(batch: Batch, room: int) -> Planned | None:
    """The first schedule with spill, if it spills hardly more than any other would have to. To give
    things up would then be in vain, and would make each turn of a loop a new batch to plan."""
    needed, ranges = _ancestors(batch), schedule(batch).ranges
    large = (x for x in ranges if x.nbytes > batch.limit and not x.is_cheap)
    if not (least := sum(x.nbytes for x in large if x.call in needed)):
        return None
    planned = schedule(batch := batch._replace(reordered=True, spills=True))
    spilled = sum(x.nbytes for x in ranges) - sum(x.nbytes for x in planned.ranges)
    return (batch, planned) if spilled <= _HARDLY_MORE * least and planned.peak <= room else None


def only_required(batch: Batch) -> Batch:
    """The batch without any live value that its required calls are not computed from."""
    pending = {k for k in _optional(batch) if not isinstance(batch.calls[k].step, Spec)}
    return batch._replace(unkept=batch.unkept | (pending - _ancestors(batch)))


def _fastest_first(batch: Batch, room: int, rereadable: Collection[int]) -> Iterator[Planned]:
    yield batch, schedule(batch)
    batch = batch._replace(reordered=True)
    yield batch, (planned := schedule(batch))
    optional = _optional(batch).intersection(rereadable)
    loaded = {x.call: x.nbytes for x in planned.ranges if x.call in optional}
    # The small ones seldom need go too, and each turn of a loop would read its slice of them again.
    largest = max(loaded.values(), default=0)
    small = {k for k in loaded if NARROW * loaded[k] <= largest}
    if large := loaded.keys() - small:
        batch = batch._replace(unkept=batch.unkept | large)
        if not batch.is_one_machine:  # The usual order bundles its collectives.
            yield (usual := batch._replace(reordered=False)), schedule(usual)
        yield batch, (planned := schedule(batch))
    if small:
        if planned.peak - sum(loaded[k] for k in small) > room:  # More must go in any case.
            yield from _reliefs(batch, planned, room)
        batch = batch._replace(unkept=batch.unkept | small)
        yield batch, (planned := schedule(batch))
    yield from _reliefs(batch, planned, room)
    if not batch.may_spill:
        batch = only_required(batch)._replace(lean=True)
        yield batch, (planned := schedule(batch))
        yield from _reliefs(batch, planned, room)


def _reliefs(batch: Batch, planned: Schedule, room: int) -> Iterator[Planned]:
    for _ in range(_RELIEFS):
        if batch != (batch := _relieved(batch, planned, room)):
            yield batch, (planned := schedule(batch))


def _relieved(batch: Batch, planned: Schedule, room: int) -> Batch:
    """Give up the largest values that are in memory at the peak, until there would be room.

    Where there is a disk, only what is cheap to compute again is given up, and the rest is spilled.
    """
    excess, optional = np.array(planned.heights) - room, _optional(batch)
    needed, unkept, again = _ancestors(batch), set[int](), set[int]()
    left = [
        x
        for x in planned.ranges
        if x.call not in batch.required and not isinstance(batch.calls[x.call].step, Spec)
        if x.is_cheap or not batch.may_spill
    ]

    def relief(x: LiveRange) -> range:
        if x.is_cheap or x.call not in needed:
            return range(x.start, x.stop)
        return range(x.last_use + 1, x.stop) if x.call in optional else range(0)

    def worth(x: LiveRange) -> tuple[int, bool, bool, int]:
        """Computing a value again keeps its operands alive, which may undo the gain. A value that
        is only kept for later is seldom the link between two others, so it goes first."""
        return x.nbytes, x.is_cheap, x.call in optional and x.last_use < x.stop - 1, x.call

    stored = {x.call for x in planned.ranges}
    while len(excess) and excess[worst := int(excess.argmax())] > 0:
        present = [x for x in left if worst in relief(x)]
        if not present:
            excess[worst] = 0
            continue
        left.remove(value := max(present, key=worth))
        excess[relief(value).start : value.stop] -= value.nbytes
        unkept.add(value.call)
        if value.is_cheap:
            again |= _recipe(batch, value.call, stored)
        elif value.call not in needed:  # whatever is computed from it must wait too
            unkept |= _descendants(batch, value.call)
    return batch._replace(
        unkept=batch.unkept | (unkept & optional), rematerialised=batch.rematerialised | again
    )


def _optional(batch: Batch) -> set[int]:
    """The calls that are kept only because the program may want them later."""
    return {k for k, call in enumerate(batch.calls) if call.live} - batch.unkept - batch.required


def _ancestors(batch: Batch) -> set[int]:
    reached = set(batch.required)
    for k in reversed(range(len(batch.calls))):
        if k in reached:
            reached.update(batch.calls[k].operands)
    return reached


def _recipe(batch: Batch, last: int, stored: set[int]) -> set[int]:
    """The steps back to other stored values. Unless they are repeated too, one would be stored in
    the place of the last."""
    reached, left = {last}, [last]
    while left:
        left += (new := set(batch.calls[left.pop()].operands) - stored - reached)
        reached |= new
    return reached


def _descendants(batch: Batch, first: int) -> set[int]:
    reached = {first}
    for k in range(first, len(batch.calls)):
        if not reached.isdisjoint(batch.calls[k].operands):
            reached.add(k)
    return reached
