"""Giving back the pages of a stage's inputs as its tiles finish with them.

A stage that rearranges an array cannot write over it. So its results take pages only as they are
written, and its tiles run in rounds, after each of which the pages that no later tile reads go.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.layout.overlap import flat_boxes
from skerry.layout.tiles import inside
from skerry.plan.kernel import Shape
from skerry.plan.stages import Member, Stage
from skerry.plan.steps import Compute
from skerry.plan.views import Reshape, Transpose
from skerry.worker import memory
from skerry.worker.functions import Cast
from skerry.worker.release import Release, huge_page_overshoot, in_c_order
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.forms import Form
from skerry.worker.stages.patches import dense_strides
from skerry.worker.stages.storage import FIRST_INPUT

_ROUNDS = 32

Ends = tuple[tuple[int, int], ...]  # the start and the stop of a box in each dimension


def only_reorders(stage: Stage) -> bool:
    """Whether its one result is its one input, transposed and reshaped."""

    def reorders(slot: int, member: Member) -> bool:
        kernel = member.step.kernel if type(member.step) is Compute else None
        is_copy = getattr(kernel, "function", None) == Cast(stage.inputs[0].dtype)
        return member.operands == (slot,) and (is_copy or type(kernel) in (Transpose, Reshape))

    is_chain = len(stage.inputs) == 1 and [x.slot for x in stage.sinks] == [len(stage.members)]
    return is_chain and all(itertools.starmap(reorders, enumerate(stage.members)))


def reordered(stage: Stage, shard: np.ndarray, rank: int) -> np.ndarray:
    """The result of such a stage, from a donated input. Its tiles would follow the result's rows,
    and each might read a little of every page, where `in_c_order` can choose its own way."""
    for step, _ in stage.members:
        kernel = step.kernel if type(step) is Compute else None
        if type(kernel) is Transpose:
            shard = shard.transpose(kernel.order)
        elif type(kernel) is Reshape:
            shard = shard if shard.flags.c_contiguous else in_c_order(shard)
            shard = shard.reshape(step.results[0].layout.local_shape(rank))
    return shard if shard.flags.c_contiguous else in_c_order(shard)


def in_rounds(
    form: Form,
    parts: Sequence[range],
    blocks: list[Any],
    released: Sequence[int],
    growing: dict[int, np.ndarray],
) -> Iterator[list[range]]:
    """Each round's tiles of each part. They must all have run before the next round is asked for.

    `released` has the places of inputs, and `growing` the untouched results, by their places.
    """
    rounds = [
        [x[len(x) * k // _ROUNDS : len(x) * (k + 1) // _ROUNDS] for x in parts]
        for k in range(_ROUNDS)
    ]
    rounds = [tiles for tiles in rounds if any(tiles)]
    releases = [
        Release(blocks[number], [_views_read(form, tiles, blocks, number) for tiles in rounds])
        for number in (FIRST_INPUT + place for place in released)
    ]
    for place, cells in form.lowered.written_once().items():
        if (out := growing.get(place)) is not None and out.size:
            boxes = _hulls(form.grid, rounds[0], cells, tuple((0, n) for n in out.shape))
            first = [inside(out, tuple(slice(*ends) for ends in box)) for box in boxes]
            if huge_page_overshoot(first) > out.nbytes // 5:
                memory.use_small_pages(out)
    for index, tiles in enumerate(rounds):
        yield tiles
        for out in growing.values():
            before, after = (out.nbytes * k // len(rounds) for k in (index, index + 1))
            memory.usage.adjust(out, after - before)
        for release in releases:
            release.after_round(index)


def _views_read(
    form: Form, tiles: Sequence[range], blocks: list[Any], number: int
) -> Iterator[np.ndarray]:
    """Views that hold all that these tiles read of one block."""
    reads = {x for call in form.lowered.calls for x in call.reads if x.patch.block.number == number}
    for patch, spans, itemsize in reads:
        for box in _hulls(form.grid, tiles, spans, patch.box):
            yield patch._replace(box=box).array(blocks, np.dtype((np.void, itemsize)))


def _hulls(grid: Shape, tiles: Sequence[range], spans: Spans, within: Ends) -> Iterator[Ends]:
    """A few boxes that hold all that the spans of these tiles have in common with a box."""
    clipped = [
        (
            np.broadcast_to(np.maximum(x.start, a), grid),
            np.broadcast_to(np.minimum(x.stop, b), grid),
        )
        for x, (a, b) in zip(spans, within, strict=True)
    ]
    for run in filter(None, tiles):
        for cells in flat_boxes(run.start, run.stop, dense_strides(grid, 1)) if grid else [()]:
            key = (*(slice(*ends) for ends in cells), None)
            sides = [(start[key], stop[key]) for start, stop in clipped]
            reading = np.asarray(math.prod(start < stop for start, stop in sides), bool)
            if reading.any():
                yield tuple((int(a[reading].min()), int(b[reading].max())) for a, b in sides)
