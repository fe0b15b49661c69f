"""Making a schedule fit in memory, by giving up what costs least to do without."""

from collections.abc import Container, Iterator

from skerry.driver.passes.memory import Schedule
from skerry.driver.passes.schedule import schedule
from skerry.driver.passes.terms import Batch
from skerry.layout import Spec

_MOST_TRIES = 96  # schedules for one batch
_LARGEST = 6  # values that are considered at a time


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
    if best.peak > room:  # then only what must be done is tried
        optional = frozenset(k for k in _live(batch) if not isinstance(batch.calls[k].step, Spec))
        needed = _ancestors(batch)
        if not optional - needed <= batch.unkept:
            return fit(batch._replace(unkept=batch.unkept | (optional - needed)), room, rereadable)
    return batch, best


def _sacrifices(batch: Batch, found: Schedule, rereadable: Container[int]) -> Iterator[Batch]:
    def size(k: int) -> int:
        step = batch.calls[k].step
        return (
            step.shard_bytes if isinstance(step, Spec) else sum(x.shard_bytes for x in step.results)
        )

    def without(*calls: int) -> Batch:
        return batch._replace(unkept=batch.unkept.union(calls))

    present = sorted(set(found.fullest), key=size, reverse=True)
    live, pending = _live(batch), [k for k in present if not isinstance(batch.calls[k].step, Spec)]
    yield from (without(k) for k in present if k in live and k in rereadable)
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


def _live(batch: Batch) -> set[int]:
    """The calls that are kept only because the program may want them later."""
    return {k for k, call in enumerate(batch.calls) if call.live} - batch.unkept - batch.required


def _ancestors(batch: Batch) -> set[int]:
    found = set(batch.required)
    for k in reversed(range(len(batch.calls))):
        if k in found:
            found.update(batch.calls[k].operands)
    return found
