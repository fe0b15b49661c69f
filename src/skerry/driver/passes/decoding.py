"""The bytes of files that the workers will decode for a stage, as a dry run counts them."""

import itertools
import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Any

from skerry.layout import chunks
from skerry.layout.tiles import Box, extent, intersect
from skerry.plan.exchange import Exchange
from skerry.plan.stages import Halo, Stage
from skerry.plan.steps import Reading, Step
from skerry.worker import chunked, pieces
from skerry.worker.stages.boxes import Boxes

_MOST_PASSES = 256  # beyond which only those of the leading dimensions are counted, to save time


def decoded_by(stage: Stage, reader: Step, place: int, is_sample: bool = False) -> int:
    """If it is lazy, it is the operand at that `place` of the `reader`. A sample is of one rank."""
    edges = getattr(reader, "exchange", reader) if reader.reading is Reading.EDGES else None
    block = _block_of_a_pass(stage, reader.blocks[place]) if reader.blocks else None
    ranks = range(math.prod(stage.specs[-1].layout.mesh))
    ranks = ranks[len(ranks) // 2 :][:1] if is_sample else ranks
    return _decoded_by(stage, edges, place, type(reader) is Halo, block, ranks)


def _block_of_a_pass(stage: Stage, chunk: tuple[int, ...]) -> tuple[int, ...] | None:
    """How much of a lazy stage a writer of such chunks takes in each pass over its files, or None
    if it takes all. It goes in C order, but the files may run along a later dimension."""
    (layout, dtype), loops = stage.results[0], stage.sinks[0].loops
    lengths = [dim.longest for dim in layout.dims]
    cut = [(k, d) for d, k in enumerate(loops) if k is not None and stage.extents[k] < lengths[d]]
    files = [x.step for x in stage.members if x.step.is_file and x.step.grain]
    depths = [n for x in files if (n := x.grain[x.flow]) < x.results[0].layout.dims[x.flow].longest]
    if not (cut and depths and chunk and all(chunk)):
        return None
    _, d = min(cut)
    block = list(extent(next(chunked.blocks(tuple(map(range, lengths)), chunk, dtype.itemsize))))
    if block[:d] == lengths[:d]:
        return None
    # The chunks of a file are held while the writer stays within their depth.
    stays, block[d] = block[d] <= max(depths), lengths[d]
    is_fine = math.prod(-(-n // side) for n, side in zip(lengths, block)) > _MOST_PASSES
    return (*block[:d], *(lengths if stays or is_fine else block)[d:])


@lru_cache(maxsize=64)
def _decoded_by(
    stage: Stage,
    edges: Exchange | None,
    place: int,
    is_halo: bool,
    block: tuple[int, ...] | None,
    ranks: range,
) -> int:
    """A lazy stage of which an exchange takes only `edges` computes only the tiles around those.
    One that is read a `block` at a time decodes its files anew for each."""
    total, specs = 0, stage.specs
    for rank in ranks:
        windows = [None] if edges is None else _taken(edges, place, rank, is_halo)
        if block:
            cuts = zip(stage.results[0].layout.local_shape(rank), block, strict=True)
            ends = ([(a, min(a + side, n)) for a in range(0, n, side)] for n, side in cuts)
            windows = list(itertools.product(*ends))
        boxes = Boxes(
            stage, rank, stage.extents if edges or block else [2**60] * len(stage.extents)
        )
        for slot, (step, _) in enumerate(stage.members, len(stage.inputs)):
            if step.decoded:
                shard = specs[slot].layout.box(rank)
                hulls = filter(None, (boxes.hull(slot, window) for window in windows))
                reads = (
                    [slice(x.start + a, x.start + b) for x, (a, b) in zip(shard, hull)]
                    for hull in hulls
                )
                total += _in_turn(step, reads) if edges else sum(map(step.decoded_for, reads))
    return total


def _in_turn(file: Step, reads: Iterable[Sequence[slice]]) -> int:
    """A worker keeps each chunk until a read has passed it along the file's flow."""
    total, held, d = 0.0, list[Box](), file.flow
    bounds = list(map(chunks.edges, file.window, file.grain))
    for read in reads:
        own = tuple(
            slice(int(x.searchsorted(side.start, "right")) - 1, int(x.searchsorted(side.stop)))
            for x, side in zip(bounds, read, strict=True)
        )
        shared = (math.prod(extent(both)) for x in held if (both := intersect(x, own)))
        total += file.decoded_for(read) * (1 - max(shared, default=0) / math.prod(extent(own)))
        last = slice(own[d].stop - 1, own[d].stop)
        held = [*(x for x in held if x[d].stop >= last.stop), (*own[:d], last, *own[d + 1 :])]
    return round(total)


def _taken(exchange: Exchange, place: int, rank: int, is_halo: bool) -> list[Any]:
    """The boxes that an exchange reads of one source on one rank, round by round."""
    sources, target, count = exchange.sources, exchange.results[0].layout, exchange.rounds.slices
    windows = [x.window for x in pieces.outgoing(sources, target, rank) if x.operand == place]
    local = (x for x in pieces.incoming(sources, target, rank) if x.peer == rank and not is_halo)
    windows += [x.source for x in local if x.operand == place]
    order = exchange.order or range(len(target.dims))
    turned = [pieces.Window([x.sides[d] for d in order]) for x in windows]
    turns = itertools.product(range(count), turned)
    parts = (x.part(box) for k, x in turns for box in pieces.chunk(x.shape, k, count))
    ends = ([(start, start + step * (n - 1)) for start, (step,), (n,) in x.sides] for x in parts)
    return [[(min(x), max(x) + 1) for _, x in sorted(zip(order, box))] for box in ends]
