"""The fastest schedule that fits in memory.

Stages are written over their operands whatever the limit, so the first schedule mostly fits. If it
does not, its live ranges say what must be given up. The steps of that are few and fixed, and the
first and the last do not depend on the room, so more room never makes a batch fail.
"""

from collections.abc import Collection, Iterator

import numpy as np

from skerry.driver.passes import panels
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.liveness import LiveRange, Schedule
from skerry.driver.passes.schedule import schedule
from skerry.driver.passes.spilling import SLACK
from skerry.layout import Spec

FEW_PASSES = 1.5  # over its files, which a batch may take without panels being tried

Planned = tuple[Batch, Schedule]


def fit(batch: Batch, room: int, rereadable: Collection[int]) -> Planned:
    """A schedule that adds no more than `room`, or failing that the one to spill or to refuse."""
    ways = [best := _fit(batch, room, rereadable)]
    is_poor = best[0].spills or best[1].peak > room or best[1].passes > FEW_PASSES
    if is_poor and panels.are_possible(batch):
        ways.append(_fit(batch._replace(in_panels=True), room, rereadable))
    return _best(ways, room)


def _best(ways: list[Planned], room: int) -> Planned:
    """Of those that would be accepted, the one that reads and spills the least."""
    most = room + SLACK * ways[0][0].may_spill
    return min(ways, key=lambda planned: (max(most, planned[1].peak), planned[1].traffic))


def _fit(batch: Batch, room: int, rereadable: Collection[int]) -> Planned:
    tried = []
    for planned in _fastest_first(batch, room, rereadable):
        if planned[1].peak <= room:
            return planned
        tried.append(planned)
    spilling = (x._replace(spills=True) for x, _ in tried[1:][-2:])
    return _best([(x, schedule(x)) for x in spilling] if batch.may_spill else tried, room)


def only_required(batch: Batch) -> Batch:
    """The batch without any live value that its required calls are not computed from."""
    pending = {k for k in _optional(batch) if not isinstance(batch.calls[k].step, Spec)}
    return batch._replace(unkept=batch.unkept | (pending - _ancestors(batch)))


def _fastest_first(batch: Batch, room: int, rereadable: Collection[int]) -> Iterator[Planned]:
    yield batch, schedule(batch)
    batch = batch._replace(reordered=True)
    yield batch, (planned := schedule(batch))
    if loaded := {x.call for x in planned.ranges if x.call in rereadable} & _optional(batch):
        batch = batch._replace(unkept=batch.unkept | loaded)
        yield batch, (planned := schedule(batch))
    if (relieved := _relieved(batch, planned, room)) != batch:
        yield relieved, schedule(relieved)
    if not batch.may_spill:
        lean = only_required(batch)._replace(lean=True)
        yield lean, (planned := schedule(lean))
        if (relieved := _relieved(lean, planned, room)) != lean:
            yield relieved, schedule(relieved)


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

    while excess[worst := int(excess.argmax())] > 0:
        present = [x for x in left if worst in relief(x)]
        if not present:
            excess[worst] = 0
            continue
        left.remove(value := max(present, key=worth))
        excess[relief(value).start : value.stop] -= value.nbytes
        unkept.add(value.call)
        if value.is_cheap:
            again |= _recipe(batch, value.call, {x.call for x in planned.ranges})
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
