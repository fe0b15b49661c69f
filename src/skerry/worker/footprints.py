"""Which parts of its operands an instruction is about to read on this rank, and in what manner.

Only spill asks. It checks those parts for damage, so that a small read of a large array is quick,
and it maps pages to suit the manner. To say "all of it, in any order" is always safe.
"""

import itertools
import math
from collections.abc import Collection
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.layout.tiles import extent, inside, tiles
from skerry.plan.exchange import Exchange, Offset
from skerry.plan.stages import Halo, Stage
from skerry.plan.steps import Download, Step, Upload
from skerry.units import MiB
from skerry.worker import pieces
from skerry.worker.context import Worker
from skerry.worker.lazy import Lazy, Local
from skerry.worker.spill import is_strided, pages_of
from skerry.worker.stages.boxes import Boxes

_LARGE_TILE = 8 * MiB  # a kernel cuts one like this up again, in whatever way suits it


class _Footprint(NamedTuple):
    places: Collection[int]  # of the operands for which it is known
    windows: list[tuple[int, pieces.Window]]  # what is read, each with its operand's place
    is_strided: bool


def parts_read(
    worker: Worker, step: Step, arguments: Any, place: int, shard: np.ndarray
) -> list[np.ndarray]:
    """Views of `shard`, which is the operand at `place`."""
    if type(step) is Download:
        boxes = itertools.islice(tiles(shard.shape, step.tile), arguments[0], arguments[0] + 1)
        return [inside(shard, box) for box in boxes]
    if type(step) is Upload:  # it keeps the rest of their first and last runs
        return [inside(shard, box) for box, _ in worker.payloads]
    if (footprint := _footprint(step, worker.rank)) and place in footprint.places:
        windows = [window for operand, window in footprint.windows if operand == place]
        if type(step) is Exchange and type(arguments) is Offset and not step.onto:
            windows = [window.shifted(arguments) for window in windows]
        return [window.of(shard) for window in windows]
    return [shard]


def may_stride(worker: Worker, step: Step, shards: list[Local]) -> bool:
    """Whether it may take a little from each of many rows, of an operand or of a result."""
    if any(isinstance(x, Lazy) or (pages_of(x) and not x.flags.c_contiguous) for x in shards):
        return True  # its boxes say nothing of how it lies
    footprint = _footprint(step, worker.rank)
    return footprint.is_strided if footprint else type(step) not in (Download, Upload)


@lru_cache(maxsize=256)
def _footprint(step: Step, rank: int) -> _Footprint | None:
    if type(step) is Stage:
        return _of_stage(step, rank)
    if type(step) is Halo:
        return _of_exchange(step.exchange, rank, is_halo=True)
    return _of_exchange(step, rank, is_halo=False) if type(step) is Exchange else None


def _of_stage(stage: Stage, rank: int) -> _Footprint:
    """Of each input it reads at most the one box that holds those of all its tiles."""
    boxes, windows, strided = Boxes(stage, rank, stage.extents), [], False
    for slot in {*range(len(stage.inputs)), *(x.slot for x in stage.sinks)} & boxes.needed.keys():
        spans, itemsize = boxes.needed[slot], boxes.specs[slot].dtype.itemsize
        tile = [span.longest for span in spans]
        strided |= is_strided(tile, boxes.shapes[slot], itemsize)
        strided |= math.prod(tile) * itemsize > _LARGE_TILE
        hull = [range(span.start.min(), span.stop.max()) for span in spans]
        if all(hull):
            windows.append((slot, pieces.Window([(x.start, (1,), (len(x),)) for x in hull])))
    return _Footprint({*boxes.needed}, windows, strided)


def _of_exchange(step: Exchange, rank: int, is_halo: bool) -> _Footprint:
    ((layout, dtype),), shapes = step.results, [x.layout.local_shape(rank) for x in step.sources]
    sent = pieces.outgoing(step.sources, layout, rank) if step.moved else []
    received = [] if is_halo else pieces.incoming(step.sources, layout, rank)
    windows = [(x.operand, x.window) for x in sent]
    windows += [(x.operand, x.source) for x in received if x.peer == rank]
    touched = [(window, shapes[operand]) for operand, window in windows]
    touched += [(x.target, layout.local_shape(rank)) for x in received]
    strided = any(
        window.box is None
        or is_strided((*extent(box), *window.shape[len(box) :]), shape, dtype.itemsize)
        for window, shape in touched
        for box in pieces.chunk(window.shape, 0, step.rounds.slices)
    )
    return _Footprint(range(len(step.sources)), windows, strided)
