"""From a stage's members to the calls that one tile takes, on one rank."""

import math
from collections.abc import Sequence

import numpy as np

from skerry.plan.kernel import Pointwise, Shape, Strided, broadcast_labels
from skerry.plan.stages import Patches, Stage, is_view
from skerry.plan.steps import Compute
from skerry.plan.views import Reshape
from skerry.worker import pieces
from skerry.worker.loops.ir import Expression, Line
from skerry.worker.stages import calls, patches, writeback
from skerry.worker.stages.boxes import Boxes, Span, Spans, local_pieces
from skerry.worker.stages.calls import Frames, KernelCall, LoopCall
from skerry.worker.stages.patches import Block, Patch

# The blocks of memory are these three, then the inputs, and then the results.
SCRATCH, CONSTANTS, DELAYED, FIRST_INPUT = range(4)
CONSTANT_BYTES = 32  # the widest dtype's

_MOST_PATCHES = 128  # a view of more is copied, so that views of it stay simple
_LINE = 64  # bytes
_MOST_LINES, _MOST_STREAMS = 512, 24  # in one loop; more take long to compile, or to prefetch


class _Loop:
    """Elementwise members that need the same boxes, and are waiting for more to join them."""

    def __init__(self, shape: Shape, spans: Spans) -> None:
        self.shape, self.spans, self.expression = shape, spans, Expression()
        self.lines: dict[int, int] = {}  # by slot, for its members and its leaves
        self.members: list[int] = []
        self.leaves: list[list[Patch]] = []
        self.streams = 0

    def leaf(self, found: list[Patch], dtype: str) -> int:
        self.leaves.append(found)
        return self.expression.leaf(len(self.leaves) - 1, dtype)


class Lowered:
    """`delayed` are the results that must wait elsewhere until the input beneath has been read."""

    def __init__(self, stage: Stage, rank: int, boxes: Boxes, delayed: set[int]) -> None:
        self._stage, self._rank, self._boxes, over = stage, rank, boxes, stage.over
        self.frames = Frames(boxes.grid)
        self.calls: list[KernelCall | LoopCall] = []
        self.constants: list[tuple[int, int | None, np.dtype]] = []  # member, argument and dtype
        self._sizes: dict[Block, int] = {}
        self._open: dict[tuple[Shape, Spans], _Loop] = {}
        self._waiting: dict[int, _Loop] = {}
        first = len(stage.inputs)
        self._views = {k: self._stored(k, FIRST_INPUT + k) for k in range(first)}
        self._readers: dict[int, set[int]] = {slot: set() for slot in range(len(boxes.specs))}
        for slot, member in enumerate(stage.members, first):
            for operand in member.operands:
                self._readers[operand].add(slot)
        stored = [] if stage.lazy else [sink.slot for sink in stage.sinks[: len(stage.results)]]
        outs = {slot: self._stored(slot, FIRST_INPUT + k) for k, slot in enumerate(stored, first)}
        rings = {k: self._ring(stored[k]) for k in sorted(delayed)}
        targets = outs | {stored[k]: ring for k, ring in rings.items()}
        self._direct = {
            slot: targets[slot] for slot in stored if self._own(slot) == boxes.needed[slot]
        }
        for slot in range(first, len(boxes.specs)):
            if slot in boxes.needed and 0 not in boxes.shapes[slot]:
                self._add(slot)
            else:
                self._views[slot] = []
        for loop in list(self._open.values()):
            self._close(loop)

        for k, slot in enumerate(stored):
            if (view := self._views[slot]) is not targets[slot]:
                view = view if k in delayed else self._changed(view, outs[slot], over[k])
                self._copy(view, targets[slot], slot)
        self.delayed_bytes = 0
        self.last_copies: list[tuple[Patch, Patch, np.dtype]] = []  # from and to, after all tiles
        for k, (ring,) in rings.items():
            self._write_back(k, ring, outs[stored[k]])
        if stage.lazy:
            slot = stage.sinks[0].slot
            self.view = self._views[slot]
            if self.calls:
                self.tile = self._operand(slot, self._own(slot))
        self.scratch = self._place_scratch()

    def hazards(self) -> set[int]:
        """The results that are written while the input beneath them has yet to be read."""
        found = set()
        for k, given in enumerate(self._stage.over):
            out = Block(FIRST_INPUT + len(self._stage.inputs) + k)
            written = None
            for call in self.calls if given is not None else ():
                reads = [p for p, *_ in call.reads if p.block.number == FIRST_INPUT + (given or 0)]
                if own := next((p for p in call.writes if p.block == out), None):
                    in_step = isinstance(call, LoopCall) and call.is_disjoint
                    reads = [p for p in reads if not (in_step and _is_same_place(p, own))]
                written = written or own
                if written and reads:
                    found.add(k)
        return found

    def _ring(self, slot: int) -> list[Patch]:
        shape, itemsize = self._boxes.shapes[slot], self._boxes.specs[slot].dtype.itemsize
        strides = _tile_strides(shape, [span.longest for span in self._own(slot)], itemsize)
        return patches.covering(shape, Block(DELAYED, self.frames.add(0)), 0, strides)

    def _write_back(self, result: int, ring: Patch, out: list[Patch]) -> None:
        """Give each tile's cell its slot in the ring, and end each tile with a copy out of it."""
        boxes, slot = self._boxes, self._stage.sinks[result].slot
        given, cells, dtype = self._stage.over[result], self._own(slot), boxes.specs[slot].dtype
        assert given is not None
        if _keeps_to_its_cell(boxes, slot, given):
            delay = writeback.at_once(boxes.grid)
        else:
            beneath = FIRST_INPUT + given
            reads = {
                x for call in self.calls for x in call.reads if x.patch.block.number == beneath
            }
            delay = writeback.delay(boxes.grid, boxes.shapes[slot], dtype.itemsize, cells, reads)
        size = -(-math.prod(span.longest for span in cells) * dtype.itemsize // _LINE) * _LINE
        shift = self.delayed_bytes + size * delay.slot.reshape(boxes.grid)
        shift = shift - sum(span.first * step for span, step in zip(cells, ring.strides))
        self.frames.columns[ring.block.shift] = shift
        self.delayed_bytes += size * delay.slots

        def by_tile(column: np.ndarray) -> np.ndarray:
            return np.broadcast_to(column, boxes.grid).ravel()

        def of_copied(column: np.ndarray) -> np.ndarray:
            return by_tile(column)[delay.copied].reshape(boxes.grid)

        is_due = delay.copied.reshape(boxes.grid) >= 0
        spans = tuple(Span(of_copied(span.start), of_copied(span.stop) * is_due) for span in cells)
        source = ring._replace(block=Block(DELAYED, self.frames.add(of_copied(shift))))
        if cells:
            self._copy([source], out, slot, spans)
        ends = [(by_tile(span.start), by_tile(span.stop)) for span in cells]
        # A single number has no side that could be empty, so it is always copied at the end.
        for tile in delay.left if cells else [0]:
            box = tuple((int(start[tile]), int(stop[tile])) for start, stop in ends)
            held = Patch(box, Block(DELAYED), int(np.ravel(shift)[tile]), ring.strides)
            self.last_copies.append((held, out[0]._replace(box=box), dtype))

    def _add(self, slot: int) -> None:
        number = slot - len(self._stage.inputs)
        step, operands = self._stage.members[number]
        if is_view(step):
            self._views[slot] = self._view(slot)
            patches.check_covered(self._views[slot], self._boxes.needed[slot], step.name)
            if len(self._views[slot]) > _MOST_PATCHES and slot not in self._boxes.own:
                self._views[slot] = self._flattened(slot, self._boxes.needed[slot])
        elif type(step) is Compute and isinstance(step.kernel, Pointwise) and step.kernel.typed:
            self._join_loop(slot, step.kernel, operands)
        else:
            boxes = self._boxes
            blocks = [self._operand(k, spans) for k, spans in zip(operands, boxes.asked[slot])]
            self._views[slot] = self._room_for(slot)
            domain = (*boxes.needed[slot], *boxes.reduced[slot])
            # An empty reduction still has a result.
            busy = calls.has_elements(tuple(s for s, n in zip(domain, boxes.domain(slot)) if n))
            ends = [end for span in domain for end in (span.first, span.first + span.length)]
            column = self.frames.add(busy, *ends) + 1
            result = self._operand(slot, boxes.needed[slot])
            self.calls.append(KernelCall(number, slice(column, column + len(ends)), blocks, result))

    def _view(self, slot: int) -> list[Patch]:
        number, boxes = slot - len(self._stage.inputs), self._boxes
        (step, operands), shape = self._stage.members[number], boxes.shapes[slot]
        if type(step) is Patches:
            own = local_pieces(step, self._rank)
            found = [p for x in own for p in patches.placed(self._of(operands[x.operand]), x)]
            return found + (self._halo(step, operands[-1]) if step.exchange.moved else [])
        if type(step) is not Compute:
            return self._constant(number, None, step.results[0].dtype, shape)
        (operand,), (asked,) = operands, boxes.asked[slot]
        old, new = boxes.specs[operand].shape, boxes.specs[slot].shape
        if isinstance(step.kernel, Strided):
            sources = step.kernel.sources(old, new)
            overlaps = any(sources.count(d) > 1 for d in sources if d is not None)
            found = self._single(operand, asked) if overlaps else self._of(operand)
            return patches.strided(found, sources, shape)
        how = Reshape.groups(old, new), boxes.shapes[operand], shape
        relabelled = patches.reshaped(self._of(operand), *how)
        return relabelled or patches.reshaped(self._flattened(operand, asked, how[0]), *how) or []

    def _halo(self, step: Patches, slot: int) -> list[Patch]:
        (layout, dtype), found, offset = step.results[0], [], 0
        for piece in pieces.incoming(step.exchange.sources, layout, self._rank):
            if piece.peer != self._rank:
                box = tuple((start, start + n) for start, _, (n,) in piece.target.sides)
                strides = patches.dense_strides(piece.target.shape, dtype.itemsize)
                origin = offset - sum(start * step for (start, _), step in zip(box, strides))
                found.append(Patch(box, Block(FIRST_INPUT + slot), origin, tuple(strides)))
                offset += piece.target.size * dtype.itemsize
        return found

    def _join_loop(self, slot: int, kernel: Pointwise, operands: tuple[int, ...]) -> None:
        boxes, number = self._boxes, slot - len(self._stage.inputs)
        key = shape, _ = boxes.shapes[slot], boxes.needed[slot]
        loop = self._open.get(key)
        if loop and (len(loop.expression.lines) > _MOST_LINES or loop.streams > _MOST_STREAMS):
            self._close(loop)
        loop = self._open.setdefault(key, _Loop(*key))
        for operand in operands:
            if operand not in loop.lines:
                old, new = boxes.specs[operand].shape, boxes.specs[slot].shape
                labels = broadcast_labels(old, new)
                sources = [labels.index(d) if d in labels else None for d in range(len(new))]
                found = patches.strided(self._of(operand), sources, shape)
                if calls.count_regions([*loop.leaves, found]) > calls.MOST_REGIONS:
                    found = patches.strided(
                        self._single(operand, boxes.needed[operand]), sources, shape
                    )
                found = found or self._constant(-1, None, boxes.specs[operand].dtype, shape)
                loop.lines[operand] = loop.leaf(found, boxes.specs[operand].dtype.char)
                loop.streams += 1
        assert kernel.typed
        given = [
            loop.lines[operands[k]]
            if k >= 0
            else loop.leaf(self._constant(number, k, np.dtype(dtype), shape), dtype)
            for k, dtype in zip(kernel.order, kernel.typed.operands, strict=True)
        ]
        loop.lines[slot] = loop.expression.apply(kernel.typed, given, boxes.specs[slot].dtype.char)
        loop.members.append(slot)
        self._waiting[slot] = loop

    def _close(self, loop: _Loop) -> None:
        del self._open[loop.shape, loop.spans]
        inside, results, outs = set(loop.members), [], []
        for slot in loop.members:
            del self._waiting[slot]
            if slot in self._boxes.own or not self._readers[slot] <= inside:
                results.append(loop.expression.tidy(loop.lines[slot]))
                self._views[slot] = self._room_for(slot)
                outs.append(self._views[slot])
        if results:
            lines, regions = tuple(loop.expression.lines), calls.regions_of([*loop.leaves, *outs])
            call = LoopCall(self.frames, lines, tuple(results), regions, loop.shape, loop.spans)
            self.calls.append(call)

    def _copy(
        self, found: list[Patch], into: list[Patch], slot: int, spans: Spans | None = None
    ) -> None:
        if found:
            dtype = self._boxes.specs[slot].dtype
            lines = (Line("leaf", dtype.char, (0,)),)
            regions = [(patch.box, [patch, *into]) for patch in found]
            where = self._boxes.shapes[slot], self._own(slot) if spans is None else spans
            self.calls.append(
                LoopCall(self.frames, lines, (0,), regions, *where, is_disjoint=False)
            )

    def _changed(self, found: list[Patch], out: list[Patch], given: int | None) -> list[Patch]:
        """Leave out what is in its place already, as all but the window of an assignment is."""
        while given is not None and found and found[0].block.number == FIRST_INPUT + given:
            if not _is_same_place(found[0], out[0]):
                break
            found = found[1:]
        return found

    def _of(self, slot: int) -> list[Patch]:
        if loop := self._waiting.get(slot):
            self._close(loop)
        return self._views[slot]

    def _single(self, slot: int, spans: Spans) -> list[Patch]:
        found = self._of(slot)
        return found if len(found) == 1 else self._flattened(slot, spans)

    def _operand(self, slot: int, spans: Spans) -> calls.Operand:
        (patch,) = self._single(slot, spans)
        return calls.operand(self.frames, patch, self._boxes.specs[slot].dtype, spans)

    def _flattened(
        self, slot: int, spans: Spans, groups: Sequence[tuple[list[int], list[int]]] = ()
    ) -> list[Patch]:
        found, room = self._of(slot), self._scratch(slot, spans, groups)
        self._copy(found, room, slot, spans)
        return room

    def _room_for(self, slot: int) -> list[Patch]:
        return self._direct.get(slot) or self._scratch(slot, self._boxes.needed[slot])

    def _scratch(
        self, slot: int, spans: Spans, groups: Sequence[tuple[list[int], list[int]]] = ()
    ) -> list[Patch]:
        """Room for the largest tile, in which `groups` of dimensions can each be read as one."""
        shape, itemsize = self._boxes.shapes[slot], self._boxes.specs[slot].dtype.itemsize
        lengths = [span.longest for span in spans]
        for group, _ in groups:
            for d in [d for d in group if any(lengths[e] > 1 for e in group if e < d)]:
                lengths[d] = shape[d]
        strides = _tile_strides(shape, lengths, itemsize)
        shift = -sum(span.first * step for span, step in zip(spans, strides))
        block = Block(SCRATCH, self.frames.add(shift))
        self._sizes[block] = -(-math.prod(lengths) * itemsize // _LINE) * _LINE
        return patches.covering(shape, block, 0, strides)

    def _place_scratch(self) -> int:
        """Blocks take the places of those that no later call reads, which are still in cache."""
        last = {
            p.block: k
            for k, call in enumerate(self.calls)
            for p in (*(read.patch for read in call.reads), *call.writes)
        }
        if self._stage.lazy and self.calls:
            last[self.tile.patch.block] = len(self.calls)
        taken: dict[Block, tuple[int, int]] = {}
        total = 0
        for k, call in enumerate(self.calls):
            for block in (p.block for p in call.writes if p.block in self._sizes):
                start = 0
                for begin, end in sorted(taken.values()):
                    start = end if begin < start + self._sizes[block] else start
                taken[block] = start, start + self._sizes[block]
                total = max(total, taken[block][1])
                self.frames.columns[block.shift] = self.frames.columns[block.shift] + start
            taken = {block: place for block, place in taken.items() if last[block] > k}
        # A block that nothing writes is only read where its elements are not wanted.
        return max([total, *self._sizes.values()])

    def _stored(self, slot: int, number: int) -> list[Patch]:
        shape, dtype = self._boxes.shapes[slot], self._boxes.specs[slot].dtype
        strides = patches.dense_strides(shape, dtype.itemsize)
        return [] if 0 in shape else patches.covering(shape, Block(number), 0, strides)

    def _constant(
        self, member: int, argument: int | None, dtype: np.dtype, shape: Shape
    ) -> list[Patch]:
        offset = CONSTANT_BYTES * len(self.constants)
        self.constants.append((member, argument, dtype))
        return patches.covering(shape, Block(CONSTANTS), offset, [0] * len(shape))

    def _own(self, slot: int) -> Spans:
        return self._boxes.own[slot][: len(self._boxes.shapes[slot])]


def lower(stage: Stage, rank: int, boxes: Boxes) -> Lowered:
    in_place = {
        k: (sink.slot, given)
        for k, (sink, given) in enumerate(zip(stage.sinks, stage.over))
        if given is not None and 0 not in boxes.shapes[sink.slot]
    }
    delayed = {k for k, pair in in_place.items() if not _keeps_to_its_cell(boxes, *pair)}
    while hazards := (lowered := Lowered(stage, rank, boxes, delayed)).hazards() - delayed:
        delayed |= hazards
    return lowered


def _keeps_to_its_cell(boxes: Boxes, slot: int, given: int) -> bool:
    """Whether each tile writes a box of its own, and reads no other part of the input beneath."""
    cells = boxes.own[slot][: len(boxes.shapes[slot])]
    cut = np.broadcast_shapes((1,) * len(boxes.grid), *(span.start.shape for span in cells))
    return (cut, boxes.shapes[slot]) == (boxes.grid, boxes.shapes[given]) and all(
        ((cell.start <= read.start) & (read.stop <= cell.stop) | (read.length == 0)).all()
        for read, cell in zip(boxes.needed.get(given, ()), cells)
    )


def _tile_strides(shape: Shape, lengths: Sequence[int], itemsize: int) -> list[int]:
    strides = patches.dense_strides(tuple(lengths), itemsize)
    # A side of length 1 may have any stride. That of the whole shard lets it be merged.
    for d in reversed(range(len(shape) - 1)):
        if lengths[d] == 1:
            strides[d] = strides[d + 1] * shape[d + 1]
    return strides


def _is_same_place(a: Patch, b: Patch) -> bool:
    steps = zip(a.strides, b.strides, b.box, strict=True)
    return a.offset == b.offset and all(x == y or stop == 1 for x, y, (_, stop) in steps)
