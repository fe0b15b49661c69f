"""Views as addresses. A view of any depth is a few strided boxes of blocks of memory."""

import itertools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.layout.overlap import flat_boxes, within
from skerry.plan.kernel import Shape
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.views import Piece


class Block(NamedTuple):
    number: int  # among the stage's blocks of memory
    shift: int = 0  # the column of a tile's frame that is added to its address; 0 holds zeros


class Patch(NamedTuple):
    """Index i of `box` is at `offset + sum(i * strides)`. Later patches lie over earlier ones."""

    box: tuple[tuple[int, int], ...]
    block: Block
    offset: int
    strides: tuple[int, ...]

    def array(self, memory: Sequence[np.ndarray], dtype: np.dtype) -> np.ndarray:
        """Its elements, if its block has no shift."""
        offset = self.offset + sum([a * step for (a, _), step in zip(self.box, self.strides)])
        shape = [b - a for a, b in self.box]
        return np.ndarray(shape, dtype, memory[self.block.number], offset, self.strides)


def check_covered(patches: Sequence[Patch], shape: Shape, spans: Spans, name: str) -> None:
    """Raise if some tile needs an element that no patch holds: it would read stale memory."""
    if patches and all(side == (0, n) for side, n in zip(patches[0].box, shape)):
        return
    hull = [(int(span.start.min()), int(span.stop.max())) for span in spans]
    holes = [hull] if all(a < b for a, b in hull) else []
    for patch in patches:
        holes = [rest for hole in holes for rest in _without(hole, patch.box)]
    for hole in holes:
        meets = ((span.start < b) & (a < span.stop) for span, (a, b) in zip(spans, hole))
        if np.any(math.prod(meets)):
            raise RuntimeError(
                f"a stage needs the box {hole} of {name}, which its operands do not hold. This is "
                f"a bug in Skerry: please report it. Meanwhile, open the mesh with fuse=False"
            )


def _without(box: list[tuple[int, int]], cut: Sequence[tuple[int, int]]) -> list[list[Any]]:
    """Boxes that make up what is left of `box`."""
    common = [(max(a, c), min(b, d)) for (a, b), (c, d) in zip(box, cut)]
    if any(a >= b for a, b in common):
        return [box]
    return [
        [*common[:d], rest, *box[d + 1 :]]
        for d, ((a, b), (c, e)) in enumerate(zip(box, common))
        for rest in ((a, c), (e, b))
        if rest[0] < rest[1]
    ]


def covering(shape: Shape, block: Block, offset: int, strides: Sequence[int]) -> list[Patch]:
    return [Patch(tuple((0, n) for n in shape), block, offset, tuple(strides))]


def dense_strides(shape: Sequence[int], itemsize: int) -> list[int]:
    return [itemsize * math.prod(shape[d + 1 :]) for d in range(len(shape))]


def placed(patches: Sequence[Patch], piece: Piece) -> list[Patch]:
    view = []
    for box, block, offset, strides in patches:
        sides, steps = [], []
        for (start, shown), held, stride in zip(piece.sides, box, strides, strict=True):
            inside = within(shown, *held)
            sides.append((start + inside.start, start + inside.stop))
            steps.append(shown.step * stride)
            offset += (shown.start - start * shown.step) * stride
        if all(a < b for a, b in sides):
            view.append(Patch(tuple(sides), block, offset, tuple(steps)))
    return view


def strided(patches: Sequence[Patch], sources: Sequence[int | None], shape: Shape) -> list[Patch]:
    """If two dimensions step along the same one, as a window's do, there must be one patch."""
    alone = [None if sources.count(d) > 1 else d for d in sources]
    return [
        Patch(
            tuple((0, n) if d is None else box[d] for d, n in zip(alone, shape, strict=True)),
            block,
            offset,
            tuple(0 if d is None else strides[d] for d in sources),
        )
        for box, block, offset, strides in patches
    ]


def reshaped(
    patches: Sequence[Patch], groups: Sequence[tuple[list[int], list[int]]], old: Shape, new: Shape
) -> list[Patch] | None:
    """None if strides cannot express it. A stretch of a dimension that is split becomes boxes."""
    view, grouped = [], [d for _, after in groups for d in after]
    for box, block, offset, strides in patches:
        choices, steps = [], [0] * len(new)
        for before, after in groups:
            first, *inner = long = [d for d in before if old[d] > 1] or before[:1]
            unit, counts = strides[long[-1]], dense_strides([new[d] for d in after], 1)
            nested = dense_strides([old[d] for d in long], unit)
            if any(box[d] != (0, old[d]) for d in inner) or nested != [strides[d] for d in long]:
                return None
            row = math.prod(old[d] for d in inner)
            choices.append(flat_boxes(box[first][0] * row, box[first][1] * row, counts))
            for d, count in zip(after, counts):
                steps[d] = count * unit
        for choice in itertools.product(*choices):
            sides = dict(zip(grouped, itertools.chain(*choice)))
            part = tuple(sides.get(d, (0, n)) for d, n in enumerate(new))
            view.append(Patch(part, block, offset, tuple(steps)))
    return view
