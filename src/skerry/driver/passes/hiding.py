"""Choosing the halos that stages trade, a slab at a time, while their tiles run."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache

import numpy as np

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.terms import NARROW, Term
from skerry.layout import Spec
from skerry.layout.layout import parts_by_rank
from skerry.ops.thin_products import ShortProduct
from skerry.plan.exchange import Exchange
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Halo, Stage, is_view
from skerry.plan.steps import Step
from skerry.worker.stages.boxes import Boxes

_MOST_SLABS = 64
_FEW_SLABS = 8  # With fewer along the outermost loop, the next is cut too.
_FEWEST_SLABS = 4  # The first cannot be hidden, so a halo must be worth this many.
# Within a machine there is no wait to hide, and a thread only gets in the tiles' way. So slabs
# serve only to keep a large halo's buffers small. See journal/hiding-the-driver.md.
_FEWEST_NEARBY = 16
_PASS, _COSTLY = 4, 8  # simple steps that take as long as a pass over memory, and as a costly step


def choose(
    units: Sequence[Unit], batch: Batch, staged: Callable[[Unit], Stage]
) -> dict[Term, dict[Unit, Slabs]]:
    """Such a halo is large, and only stages read it. Whichever of those runs first fetches it."""
    readers: dict[Term, list[Unit]] = {}
    least = (_FEWEST_NEARBY if batch.is_one_machine else _FEWEST_SLABS) * batch.policy.floor
    for unit in units:
        for x in unit.inputs:
            if type(x.step) is Halo and x.nbytes >= least:
                readers.setdefault(x, []).append(unit)
    chosen = {}
    for halo, own in readers.items():
        assert type(halo.step) is Halo
        if halo.is_output or not all(unit.is_stage for unit in own):
            continue
        has_sources, found = all(x in unit.inputs for unit in own for x in halo.operands), {}
        for unit in own:
            sources = tuple(map(unit.inputs.index, halo.operands)) if has_sources else ()
            if slabs := _fetched(
                staged(unit), halo.step.exchange, sources, unit.inputs.index(halo)
            ):
                found[unit] = slabs
        if len(found) == len(own):
            chosen[halo] = found
    return chosen


@lru_cache(maxsize=256)
def _fetched(
    stage: Stage, exchange: Exchange, sources: tuple[int, ...], place: int
) -> Slabs | None:
    members = enumerate(stage.members, len(stage.inputs))
    view = next(slot for slot, member in members if place in member.operands)
    return _cut(Slabs(exchange, sources, place, ()), stage, view)


@lru_cache(maxsize=256)
def ahead(maker: Stage, result: int, reader: Stage, slabs: Slabs) -> Slabs | None:
    """The part of a halo that can leave while a stage makes its source. It is what the `reader`
    needs first, and the two stages share the traffic as they do the work."""
    d = slabs.rows[0][0]
    dim, is_busy = slabs.exchange.results[0].layout.dims[d], maker.fetches or maker.released
    if is_busy or any(x.step.foreign for x in maker.members) or d not in slabs.spanned or dim.axes:
        return None
    rows = min(dim.size - 1, round(dim.size * _work(maker) / (_work(maker) + _work(reader))))
    first = Slabs(slabs.exchange, (result,), len(maker.inputs), (), (d, range(rows)))
    return _cut(first, maker, maker.sinks[result].slot) if rows > 0 else None


def _work(stage: Stage) -> int:
    """About how long it takes, in simple steps on one element."""
    specs = stage.specs
    return _PASS * max(x.layout.largest for x in specs[: len(stage.inputs) + 1]) + sum(
        _work_of(step, tuple(specs[k] for k in operands))
        for step, operands in stage.members
        if not is_view(step)
    )


def _work_of(step: Step, operands: tuple[Spec, ...]) -> int:
    if isinstance(kernel := getattr(step, "kernel", None), ShortProduct):  # a step for each term
        lengths = (dim.longest for x in operands for dim in x.layout.dims)
        return math.prod(dict(zip(kernel.left + kernel.right, lengths, strict=True)).values())
    largest = max(x.layout.largest for x in (*step.results, *operands))
    return (_COSTLY if step.costly else 1) * largest


def _cut(slabs: Slabs, stage: Stage, slot: int) -> Slabs | None:
    """In the order in which the tiles go through a member. None if the buffers would be large."""
    exchange = slabs.exchange
    count = min(_MOST_SLABS, exchange.most_received // exchange.floor)
    for d, extent in _outermost_first(stage, slot):
        length, made = max(x.layout.dims[d].longest for x in exchange.sources), len(slabs.indices)
        if d not in dict(slabs.rows) and made < min(_FEW_SLABS, count // 2):
            rows = extent * -(-length * made // (count * extent))
            slabs = replace(slabs, rows=(*slabs.rows, (d, rows)))
    most = max(exchange.scratch, exchange.results[0].shard_bytes // NARROW)
    return slabs if len(slabs.indices) > 1 and slabs.buffer + slabs.copied <= most else None


def _outermost_first(stage: Stage, slot: int) -> Iterator[tuple[int, int]]:
    """The member's dimension along which each loop moves, and how far it moves in a turn."""
    layout = stage.specs[slot].layout
    lengths = (np.array(x.lengths)[parts_by_rank(layout.mesh, x.axes)] for x in layout.dims)
    boxes = Boxes(stage, int(np.argmax(math.prod(lengths))), stage.extents)
    for loop in range(len(boxes.grid)):
        for d, span in enumerate(boxes.needed.get(slot, ())):
            if span.first.shape[loop] > 1:
                yield d, max(1, int(abs(np.diff(span.first, axis=loop)).min()))
                break
