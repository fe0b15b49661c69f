"""Taking a stage's tiles in turn: all of them to store its results, or some for a reader."""

import itertools
import math
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.errors import MeshError
from skerry.layout.tiles import Box, extent, inside, intersect, relative, sides
from skerry.plan.kernel import ShapeDtype, TileFunction
from skerry.plan.stages import Stage
from skerry.plan.steps import Compute, Generate, Step
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import Lazy, Local, Patchwork
from skerry.worker.loops import cache
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Boxes
from skerry.worker.stages.calls import KernelCall, LoopCall
from skerry.worker.stages.lowering import CONSTANT_BYTES, Lowered, lower

Handler = Callable[[list[Any], Any], Sequence[Local]]

_FRAMES = 512  # tiles whose frames are worked out together
_SMALL_RING = 4 * MiB


class _Form:
    """A stage, lowered for one size of tile."""

    def __init__(self, stage: Stage, rank: int, extents: tuple[int, ...]) -> None:
        boxes = Boxes(stage, rank, extents)
        self.extents, self.grid, self.shapes = extents, boxes.grid, boxes.shapes
        self.count = math.prod(self.grid)
        self.lowered: Lowered = lower(stage, rank, boxes)
        self.loops: dict[LoopCall, cache.Loop] = {}


# A loop's stages are used again and again, but a long program must not fill a worker with them.
_form = lru_cache(maxsize=256)(_Form)


@lru_cache(maxsize=16)
def _frames(form: _Form, block: int) -> np.ndarray:
    return form.lowered.frames.rows(block * _FRAMES, min(form.count, (block + 1) * _FRAMES))


class StageRunner:
    """What depends on the stage alone is worked out once, so only a loop's first turn pays."""

    def __init__(
        self, stage: Stage, worker: Worker, prepare: Callable[[Step, Worker], Handler]
    ) -> None:
        self.stage, self.worker = stage, worker
        self.wanted = [
            ShapeDtype(x.layout.local_shape(worker.rank), x.dtype) for x in stage.results
        ]
        self.producers = {
            k: prepare(step, worker) for k, (step, _) in enumerate(stage.members) if step.produces
        }

    def form(self, extents: tuple[int, ...]) -> _Form:
        return _form(self.stage, self.worker.rank, extents)

    def store(
        self, shards: list[np.ndarray], arguments: Sequence[Any]
    ) -> tuple[list[np.ndarray], dict[int, Exception]]:
        """The results, and the error of each member that raised. Its elements are then zeros."""
        form = self.form(self.stage.extents)
        outs = [
            memory.empty(*wanted) if given is None else np.ndarray(*wanted, shards[given])
            for wanted, given in zip(self.wanted, self.stage.over, strict=True)
        ]
        run = _Run(self, form, [*shards, *outs], arguments)
        for start in range(0, form.count if form.lowered.calls else 0, _FRAMES):
            run.tiles(start, min(start + _FRAMES, form.count))
            self.worker.note_work()
        for held, place, dtype in form.lowered.last_copies:
            into = place.array(run.memory[place.block.number], dtype)
            into[...] = held.array(run.memory[held.block.number], dtype)
        return outs, run.errors

    def defer(self, shards: list[np.ndarray], arguments: Sequence[Any]) -> Local:
        """The one result, as a view of the operands if it can be."""
        (shape, dtype), form = self.wanted[0], self.form(self.stage.extents)
        if form.lowered.calls:
            return _Streamed(self, shards, arguments)
        blocks, found = _Run(self, form, shards, arguments).memory, []
        for patch in form.lowered.view:
            place = tuple(itertools.starmap(slice, patch.box))
            found.append((place, patch.array(blocks[patch.block.number], dtype)))
        if len(found) > 1:
            return Patchwork(shape, dtype, found)
        return found[0][1] if found else np.empty(shape, dtype)

    def ancestors(self, result: int) -> set[int]:
        """The slots that a result is computed from."""
        found, first = {self.stage.sinks[result].slot}, len(self.stage.inputs)
        for slot in reversed(range(first, first + len(self.stage.members))):
            if slot in found:
                found.update(self.stage.members[slot - first].operands)
        return found


class _Run:
    """A form, bound to its memory for the length of one instruction."""

    def __init__(
        self, runner: StageRunner, form: _Form, arrays: list[np.ndarray], arguments: Sequence[Any]
    ) -> None:
        self._runner, self._form, self._arguments = runner, form, arguments
        lowered, members = form.lowered, runner.stage.members
        constants = np.zeros(CONSTANT_BYTES * len(lowered.constants) + 1, np.uint8)
        for k, (member, place, dtype) in enumerate(lowered.constants):
            into = np.ndarray((), dtype, constants, k * CONSTANT_BYTES)
            if place is not None:
                into[()] = arguments[member][place]
            elif member >= 0 and isinstance(step := members[member].step, Generate):
                into[()] = step.function([], *arguments[member])
        self._scratch = memory.Scratch(lowered.scratch)
        # A ring of a tile or two is scratch like any other. A larger one is counted as an array is.
        is_large = lowered.delayed_bytes > _SMALL_RING
        ring = (memory.empty if is_large else np.empty)((lowered.delayed_bytes,), np.dtype("B"))
        self.memory = [self._scratch.bytes, constants, memory.poisoned(ring), *arrays]
        self._addresses = np.array([memory.address(block) for block in self.memory], np.uint64)
        self._functions = {
            call.member: self._function(call.member)
            for call in lowered.calls
            if type(call) is KernelCall
        }
        self.errors: dict[int, Exception] = {}

    def tiles(self, start: int, stop: int) -> list[int]:
        """Run tiles whose frames are worked out together. Returns the last one's."""
        frames = _frames(self._form, start // _FRAMES)
        first, step = memory.address(frames), frames.strides[0]
        addresses, blocks, loops = memory.address(self._addresses), self.memory, self._form.loops
        cancellation_point = self._runner.worker.cancellation_point
        for index in range(start % _FRAMES, (stop - 1) % _FRAMES + 1):
            cancellation_point()
            spill.trim()
            row, frame = frames[index].tolist(), first + index * step
            for call in self._form.lowered.calls:
                if isinstance(call, KernelCall):
                    if row[call.bounds.start - 1]:
                        self._kernel(call, row)
                elif loop := loops.get(call):
                    loop(call.table, frame, addresses, 0)
                elif call.compiles and (loop := cache.find(call.request)):
                    loops[call] = loop
                    loop(call.table, frame, addresses, 0)
                else:
                    call.through_numpy(row, blocks)
        return row

    def _kernel(self, call: KernelCall, row: list[int]) -> None:
        member, bounds, operands, result = call
        out = result.array(row, self.memory)
        if member not in self.errors:
            blocks = [x.array(row, self.memory) for x in operands]
            blocks += self._arguments[member]
            try:
                return self._functions[member](row[bounds], blocks, out)
            except (MeshError, MemoryError):
                raise
            except Exception as error:
                self.errors[member] = error.with_traceback(None)
        out[...] = 0

    def _function(self, member: int) -> TileFunction:
        stage, shapes = self._runner.stage, self._form.shapes
        step, operands = stage.members[member]
        if type(step) is Compute:
            wanted = ShapeDtype(shapes[len(stage.inputs) + member], step.results[0].dtype)
            return step.kernel.tiled([shapes[k] for k in operands], wanted)
        producer, opened = self._runner.producers[member], list[Any]()

        def produce(bounds: Sequence[int], blocks: list[Any], out: np.ndarray) -> None:
            if not opened:
                opened.extend(producer(blocks[: len(operands)], tuple(blocks[len(operands) :])))
            out[...] = opened[0].read(tuple(map(slice, bounds[::2], bounds[1::2])))

        return produce


class _Streamed(Lazy):
    """A stage's result, computed a tile at a time as another step reads it."""

    def __init__(
        self, runner: StageRunner, shards: list[np.ndarray], arguments: Sequence[Any]
    ) -> None:
        self.shape, self.dtype = runner.wanted[0]
        self._runner, self._shards, self._arguments = runner, shards, arguments
        self._run: tuple[_Form, _Run] | None = None
        self._last: tuple[int, np.ndarray] | None = None

    def read(self, box: Box) -> np.ndarray:
        out, loops = np.empty(extent(box), self.dtype), self._runner.stage.sinks[0].loops
        if not out.size:
            return out
        form, run = self._run = self._run or self._start(out.shape)
        ranges = [range(1)] * len(form.grid)
        for side, k in zip(box, loops):
            if k is not None:
                ranges[k] = range(side.start // form.extents[k], -(-side.stop // form.extents[k]))
        for index in itertools.product(*ranges):
            number = 0
            for place, count in zip(index, form.grid, strict=True):
                number = number * count + place
            if not self._last or self._last[0] != number:
                row = run.tiles(number, number + 1)
                for error in run.errors.values():
                    raise error
                self._last = number, form.lowered.tile.array(row, run.memory)
            starts = (0 if k is None else index[k] * form.extents[k] for k in loops)
            tile = tuple(slice(a, a + n) for a, n in zip(starts, self._last[1].shape))
            if (common := intersect(tile, box)) is not None:
                inside(out, relative(common, box))[...] = self._last[1][relative(common, tile)]
        return out

    def _start(self, first: tuple[int, ...]) -> tuple[_Form, _Run]:
        """Readers mostly ask for blocks of one shape, so tiles are cut to suit the first."""
        stage, extents = self._runner.stage, self._runner.stage.extents
        if stage.any_tiles:
            suited = list(extents)
            for k, own in zip(stage.sinks[0].loops, sides(first, 2 * math.prod(extents))):
                if k is not None:
                    suited[k] = own[-1].stop - own[-1].start
            extents = tuple(suited)
        form = self._runner.form(extents)
        return form, _Run(self._runner, form, self._shards, self._arguments)
