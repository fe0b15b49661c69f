"""Making a schedule fit in memory, by giving up what costs least to do without."""

from collections.abc import Container, Iterator
from functools import partial

from skerry.driver.passes.memory import Schedule
from skerry.driver.passes.schedule import schedule
from skerry.driver.passes.terms import NARROW, Batch
from skerry.layout import Spec
from skerry.plan.stages import is_streamed
from skerry.units import MiB

_MOST_TRIES = 96  # schedules for one batch
_LARGEST = 6  # values that are considered at a time
_FEW_STEPS = 24  # a value that takes no more is computed again sooner than spilled
SLACK = 24 * MiB  # by which buffers may pass a small limit, once all else is on disk


def spill(batch: Batch, rereadable: Container[int]) -> tuple[Batch, Schedule]:
    """A schedule for a batch that has a limit. It writes to disk only what it cannot do without,
    and could not cheaply read or compute again."""
    best, cheap = schedule(batch), _cheap(batch)
    size = partial(_size, batch)
    for _ in range(_LARGEST):
        crowded = sorted(best.crowded, key=size, reverse=True)
        live = _live(batch) & {k for k in crowded if k in cheap or k in rereadable}
        again = [k for k in crowded if k in cheap and k not in batch.recomputed][:_LARGEST]
        others = [batch._replace(unkept=batch.unkept | live)] * bool(live) + [
            batch._replace(unkept=batch.unkept | live & own, recomputed=batch.recomputed | own)
            for own in ({k for k in again if 2 * size(k) > size(again[0])}, set(again[:1]))
            if own
        ]
        others = [batch._replace(roomy=True)] * (not batch.roomy) + others
        better = (x for x in others if best.written and _cost(schedule(x)) < _cost(best))
        if (other := next(better, None)) is None:
            break
        batch, best = other, schedule(other)
    return batch, best


def _cost(found: Schedule) -> int:
    """What is spilled is written and read back, and each takes about as long as decoding it."""
    return 2 * found.written + sum(order.step.decoded for order in found.orders)


def only_required(batch: Batch) -> Batch:
    optional = {k for k in _live(batch) if not isinstance(batch.calls[k].step, Spec)}
    return batch._replace(unkept=batch.unkept | (optional - _ancestors(batch)))


def fit(batch: Batch, room: int, rereadable: Container[int]) -> tuple[Batch, Schedule]:
    """A schedule that adds no more than `room`, or failing that the nearest that was found."""
    best, tries = schedule(batch), 0
    while best.peak > room and tries < _MOST_TRIES:
        level = None  # no lower, but it may leave only one of two equal peaks
        for other in _sacrifices(batch, best, rereadable):
            tries += 1
            found = schedule(other)
            if found.peak < best.peak:
                level = other, found
                break
            if found.peak == best.peak and found.fullest != best.fullest:
                level = level or (other, found)
        if level is None:
            break
        batch, best = level
    if best.peak > room and (least := only_required(batch)) != batch:
        return fit(least, room, rereadable)
    return batch, best


def _sacrifices(batch: Batch, found: Schedule, rereadable: Container[int]) -> Iterator[Batch]:
    def without(*calls: int) -> Batch:
        return batch._replace(unkept=batch.unkept.union(calls))

    present = sorted(set(found.fullest), key=partial(_size, batch), reverse=True)
    live, pending = _live(batch), [k for k in present if not isinstance(batch.calls[k].step, Spec)]
    yield from (without(k) for k in present if k in live and k in rereadable)
    if not batch.roomy:
        yield batch._replace(roomy=True)
    kept = [k for k in pending if k in live][:_LARGEST]
    yield from map(without, kept)
    for k in [k for k in pending if k not in batch.recomputed][:_LARGEST]:
        yield without(*live & {k})._replace(recomputed=batch.recomputed | {k})
    if batch.shares:
        yield batch._replace(shares=False)
    # Whatever the fullest step is only for must wait.
    spoiled = {found.fullest[0]}
    for k, call in enumerate(batch.calls):
        if not spoiled.isdisjoint(call.operands):
            spoiled.add(k)
    if spoiled.isdisjoint(batch.required) and spoiled & live:
        yield without(*spoiled & live)


def _results(batch: Batch, k: int) -> tuple[Spec, ...]:
    step = batch.calls[k].step
    return (step,) if isinstance(step, Spec) else step.results


def _size(batch: Batch, k: int) -> int:
    return sum(x.shard_bytes for x in _results(batch, k))


def _cheap(batch: Batch) -> set[int]:
    """The pending calls that a few streamed steps make from files, from stored values, and from
    much smaller ones."""
    steps: dict[int, int] = {}
    for k, (step, operands, *_) in enumerate(batch.calls):
        if isinstance(step, Spec):
            steps[k] = 0
        elif is_streamed(step, tuple(x for j in operands for x in _results(batch, j))):
            large = {j for j in operands if NARROW * _size(batch, j) > _size(batch, k)}
            steps[k] = 1 + sum(steps.get(j, _FEW_STEPS) for j in large)
    return {k for k, count in steps.items() if 0 < count <= _FEW_STEPS}


def _live(batch: Batch) -> set[int]:
    """The calls that are kept only because the program may want them later."""
    return {k for k, call in enumerate(batch.calls) if call.live} - batch.unkept - batch.required


def _ancestors(batch: Batch) -> set[int]:
    found = set(batch.required)
    for k in reversed(range(len(batch.calls))):
        if k in found:
            found.update(batch.calls[k].operands)
    return found
