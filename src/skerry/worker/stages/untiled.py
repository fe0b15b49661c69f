"""Running a small stage one member after another, on whole shards.

Lowering a member takes as long as NumPy does over a few hundred thousand elements. So a small stage
is lowered only when it comes a second time, which is never if its shapes keep changing. The
members' own kernels do the work, so the bits are those of `fuse=False`.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.tiles import inside
from skerry.plan.kernel import Shape, ShapeDtype, TileFunction
from skerry.plan.stages import Patches, Stage, is_view
from skerry.plan.steps import Compute
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.stages.boxes import Shapes
from skerry.worker.stages.slices import is_fused
from skerry.worker.stages.views import halo_pieces, local_pieces

MOST_TILES = 16
_LARGEST = MiB  # NumPy gets larger temporaries from the system, which clears them first
_MOST_HELD = 4 * MiB  # besides the scratch that the driver has allowed for


class Untiled:
    def __init__(self, stage: Stage, rank: int) -> None:
        self._stage, self._rank, self._shapes = stage, rank, Shapes(stage, rank)
        members = list(enumerate(stage.members, len(stage.inputs)))
        last_use = {operand: slot for slot, (_, operands) in members for operand in operands}
        for slot in (*range(len(stage.inputs)), *(sink.slot for sink in stage.sinks)):
            last_use.pop(slot, None)
        self._dead = {slot: {k for k in x if last_use.get(k) == slot} for slot, (_, x) in members}

    @property
    def suits(self) -> bool:
        stage, specs, held, most = self._stage, self._shapes.specs, 0, 0
        # A view of a large input costs nothing, but any other member reads all of its operands.
        read = [k for step, operands in stage.members if not is_view(step) for k in operands]
        for slot, dead in self._dead.items():
            most = max(most, held := held + specs[slot].shard_bytes)
            held -= sum(specs[k].shard_bytes for k in dead)
        return (
            not any(step.is_file or step.foreign for step, _ in stage.members)
            and all(specs[k].shard_bytes < _LARGEST for k in (*self._dead, *read))
            and most <= stage.scratch + _MOST_HELD
            and math.prod(self._shapes.count_tiles(stage.extents)) <= MOST_TILES
        )

    def run(
        self,
        shards: list[np.ndarray],
        arguments: Sequence[Any],
        tile_function: Callable[[int, Sequence[Shape]], TileFunction],
    ) -> list[np.ndarray]:
        """The results, in memory of their own. No input is changed."""
        stage, values = self._stage, dict(enumerate(shards))
        for member, (step, operands) in enumerate(stage.members):
            slot, given = len(shards) + member, [values[k] for k in operands]
            wanted = ShapeDtype(self._shapes.shapes[slot], step.results[0].dtype)
            if 0 in wanted.shape:
                values[slot] = np.empty(*wanted)
            elif type(step) is Patches:
                values[slot] = self._patched(step, given, wanted)
            elif type(step) is Compute and (step.view or is_fused(step)):
                (values[slot],) = step.kernel([*given, *arguments[member]], [wanted])  # type: ignore[assignment]
            else:
                values[slot] = memory.poisoned(np.empty(*wanted))
                bounds = [end for length in self._shapes.domain(slot) for end in (0, length)]
                fill = tile_function(member, self._shapes.shapes)
                fill(bounds, [*given, *arguments[member]], values[slot])
            for dead in self._dead[slot]:
                del values[dead]
        return [np.require(values[slot], None, "O") for slot, _ in stage.sinks[: len(stage.over)]]

    def _patched(self, step: Patches, operands: list[np.ndarray], wanted: ShapeDtype) -> np.ndarray:
        parts = []
        for operand, sides in local_pieces(step.exchange, self._rank):
            shown = tuple(slice(x.start, x.stop if x.stop >= 0 else None, x.step) for _, x in sides)
            box = tuple(slice(start, start + len(x)) for start, x in sides)
            parts.append((box, inside(operands[operand], shown)))
        for piece, place in halo_pieces(step.exchange, self._rank):
            parts.append((piece.target.box or (), operands[-1][place].reshape(piece.target.shape)))
        if parts and parts[-1][1].shape == wanted.shape:
            return parts[-1][1]
        out = memory.poisoned(np.empty(*wanted))
        for box, part in parts:
            out[box] = part
        return out
