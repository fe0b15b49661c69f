"""Choosing the halos that a stage fetches for itself, a slab at a time, while its tiles run."""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache

import numpy as np

from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.terms import NARROW, Term
from skerry.layout.layout import parts_by_rank
from skerry.plan.policy import Policy
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Halo, Stage
from skerry.worker.stages.boxes import Boxes

_MOST_SLABS = 64
_FEW_SLABS = 8  # With fewer along the outermost loop, the next is cut too.
_FEWEST_SLABS = 4  # The first cannot be hidden, so a halo must be worth this many.


def choose(
    units: Sequence[Unit], policy: Policy, staged: Callable[[Unit], Stage]
) -> dict[Term, Slabs]:
    """Such a halo is large, has one reader, and comes from arrays that the reader has too."""
    readers = Counter(x for unit in units for x in unit.inputs)
    chosen: dict[Term, Slabs] = {}
    for unit in (x for x in units if x.is_stage):
        for place, halo in enumerate(unit.inputs):
            if type(halo.step) is not Halo or readers[halo] > 1 or halo.is_output:
                continue
            count = min(_MOST_SLABS, halo.nbytes // policy.floor)
            if count >= _FEWEST_SLABS and all(x in unit.inputs for x in halo.operands):
                sources = tuple(map(unit.inputs.index, halo.operands))
                if slabs := _slabs(staged(unit), halo.step, sources, place, count):
                    chosen[halo] = slabs
    return chosen


@lru_cache(maxsize=256)
def _slabs(
    stage: Stage, halo: Halo, sources: tuple[int, ...], place: int, count: int
) -> Slabs | None:
    """About `count` of them, in the order of the tiles. None if their buffers would be large."""
    exchange, rows = halo.exchange, dict[int, int]()
    for d, extent in _outermost_first(stage, halo, place):
        length = max(source.layout.dims[d].longest for source in exchange.sources)
        made = math.prod(Slabs(exchange, sources, place, tuple(rows.items())).grid)
        if d not in rows and made < min(_FEW_SLABS, count // 2):
            rows[d] = max(1, extent * -(-length * made // (count * extent)))
    slabs = Slabs(exchange, sources, place, tuple(rows.items()))
    most = max(exchange.scratch, exchange.results[0].shard_bytes // NARROW)
    return slabs if math.prod(slabs.grid) > 1 and slabs.buffer <= most else None


def _outermost_first(stage: Stage, halo: Halo, place: int) -> Iterator[tuple[int, int]]:
    """The halo's dimension along which each loop moves, and how far it moves in a turn."""
    layout, members = halo.exchange.results[0].layout, enumerate(stage.members, len(stage.inputs))
    lengths = (np.array(x.lengths)[parts_by_rank(layout.mesh, x.axes)] for x in layout.dims)
    boxes = Boxes(stage, int(np.argmax(math.prod(lengths))), stage.extents)
    view = next(slot for slot, member in members if place in member.operands)
    for loop in range(len(boxes.grid)):
        for d, span in enumerate(boxes.needed.get(view, ())):
            if span.first.shape[loop] > 1:
                yield d, max(1, int(abs(np.diff(span.first, axis=loop)).min()))
                break
