"""Any NumPy function that needs some dimensions whole and treats the rest as a batch."""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Any

from skerry.layout.tiles import TILE, Box, tiles
from skerry.plan.kernel import Kernel, Wanted
from skerry.worker import memory
from skerry.worker.lazy import Local, read_contiguous

Labels = tuple[Hashable, ...]


@dataclass(frozen=True)
class WithOptions:
    """Like `functools.partial`, but equal to another like it, so that plans are found again."""

    function: Callable[..., Any]
    options: tuple[tuple[str, Hashable], ...]

    def __call__(self, *operands: Any) -> Any:
        return self.function(*operands, **dict(self.options))


@dataclass(frozen=True)
class Blockwise(Kernel):
    """Calls `function` on a few of the batch at a time. Dimensions labelled None are whole."""

    function: Callable[..., Any] | None  # None: it is the instruction's argument
    inputs: tuple[Labels, ...]
    outputs: tuple[Labels, ...]

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        function: Any = self.function or shards.pop()
        outs = [memory.empty(*result) for result in wanted]
        arrays = list(zip((*self.inputs, *self.outputs), (*shards, *outs), strict=True))
        batch, core = {}, 1
        for labels, array in arrays:
            sizes = list(zip(labels, array.shape, strict=True))
            batch.update({label: size for label, size in sizes if label is not None})
            if any(label is not None for label in labels):  # a shared table is not cut up
                core = max(core, math.prod(size for label, size in sizes if label is None))
        for box in tiles(list(batch.values()), max(1, 4 * TILE // core)):
            sides = dict(zip(batch, box, strict=True))
            boxes = [_select(sides, labels, array.shape) for labels, array in arrays]
            results = function(*map(read_contiguous, shards, boxes))
            results = results if isinstance(results, tuple) else (results,)
            for out, place, result in zip(outs, boxes[len(shards) :], results, strict=True):
                if (got := getattr(result, "shape", ())) != out[place].shape:
                    raise ValueError(f"the function returned shape {got}, not {out[place].shape}")
                out[place] = result
        return outs


def _select(sides: dict[Hashable, slice], labels: Labels, shape: tuple[int, ...]) -> Box:
    return tuple(sides.get(label, slice(0, n)) for label, n in zip(labels, shape, strict=True))
