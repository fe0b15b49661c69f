"""From a stage's members to the calls that one tile takes, on one rank."""

import itertools
import math
from functools import reduce
from typing import cast

import numpy as np

from skerry.ops.blockwise import Blockwise
from skerry.ops.reductions import Reduce
from skerry.ops.thin_products import ShortProduct
from skerry.plan.kernel import Pointwise, Shape, Strided, Typed, broadcast_labels
from skerry.plan.stages import Patches, Stage, is_view
from skerry.plan.steps import Compute, Generate
from skerry.plan.views import Reshape, Transpose
from skerry.units import MiB
from skerry.worker.loops import reductions
from skerry.worker.loops.ir import Expression
from skerry.worker.stages import calls, inlining, passes, patches, slices, writeback
from skerry.worker.stages.boxes import Boxes, Spans
from skerry.worker.stages.calls import Frames, KernelCall
from skerry.worker.stages.passes import Pass
from skerry.worker.stages.patches import Block, Patch
from skerry.worker.stages.reducing import Reducing, Totals, as_sum
from skerry.worker.stages.slices import Domain
from skerry.worker.stages.storage import FIRST_INPUT, Groups, Storage
from skerry.worker.stages.views import Piece, halo_pieces, local_pieces

_STATELESS = Pointwise, Reduce, ShortProduct, Blockwise
_BLOCKWISE_BYTES = 2 * MiB  # a block of its operand, and one of its result
_RUNS_A_PART = 8
_MOST_PATCHES = 128  # a view of more is copied, so that views of it stay simple
_MOST_LINES, _MOST_STREAMS = 512, 24  # in one loop; more take long to compile, or to prefetch


class _Loop:
    """Elementwise members that need the same boxes, and are waiting for more to join them."""

    def __init__(self, shape: Shape, spans: Spans) -> None:
        self.shape, self.spans, self.expression = shape, spans, Expression()
        # For its members and its leaves, by their slots and the slices that they are read through.
        self.lines: dict[tuple[int, tuple[Piece, ...]], int] = {}
        self.members: list[int] = []
        self.leaves: list[list[Patch]] = []
        self.streams: dict[tuple[object, ...], int] = {}  # the lines of the leaves that are arrays
        self.edges: list[set[int]] = [set() for _ in shape]  # of its regions

    def leaf(self, view: list[Patch], dtype: str) -> int:
        self.leaves.append(view)
        return self.expression.leaf(len(self.leaves) - 1, dtype)

    def stream(self, view: list[Patch], dtype: str) -> int:
        if (key := (dtype, *view)) not in self.streams:
            self.streams[key], self.edges = self.leaf(view, dtype), self.edges_with(view)
        return self.streams[key]

    def centre(self) -> Patch | None:
        """If it is a stencil along its rows, the leaf that it reads around."""
        dtypes = [np.dtype(x.dtype) for x in self.expression.lines if x.name == "leaf"]
        largest = [
            max(view, key=lambda x: math.prod(b - a for a, b in x.box)) for view in self.leaves
        ]
        row = passes.Loop((len(self.shape) - 1,), 1, self.spans[-1].longest if self.shape else 0)
        found = passes.neighbours(row, largest, dtypes)
        return largest[found[0].centre] if found else None

    def edges_with(self, view: list[Patch]) -> list[set[int]]:
        return [ends.union(*[patch.box[d] for patch in view]) for d, ends in enumerate(self.edges)]


class Lowered:
    """The tiles are taken in `parts`, which threads may run at once if it `is_parallel`. `delayed`
    are the results that must wait elsewhere until the input beneath them has been read. The
    `buffered` ones wait there too, and it is the caller who copies each tile's cell to its place.
    """

    def __init__(
        self,
        stage: Stage,
        rank: int,
        boxes: Boxes,
        parts: int,
        delayed: set[int],
        buffered: frozenset[int],
    ) -> None:
        self._stage, self._rank, self._boxes = stage, rank, boxes
        self._delayed, self._buffered = delayed | buffered, buffered
        self.buffered_cells: dict[int, calls.Operand] = {}  # where they wait, by results' slots
        self.frames, self.parts, first = Frames(boxes.grid), _parts(boxes, parts), len(stage.inputs)
        self.is_parallel = all(_is_cut_by_every_loop(boxes, x) for x in boxes.cells.values())
        self.storage, self.temporaries = Storage(self.frames), 0  # bytes that a kernel may take
        self.calls: list[KernelCall | Pass] = []
        self.totals: list[Totals] = []
        self._finishing: list[passes.Reduction] = []  # last, so as not to part the others' sweep
        self.last_copies: list[tuple[Patch, Patch, np.dtype]] = []  # from and to, after all tiles
        self._copied: dict[int, Spans] = {}  # what each tile copies out of a result's ring
        self._totalled: set[int] = set()  # results to which several tiles add
        self.tile: calls.Operand | None = None  # of a lazy result
        self._open: dict[tuple[Shape, Spans], _Loop] = {}
        self._waiting: dict[int, _Loop] = {}
        self._readers: dict[int, set[int]] = {slot: set() for slot in range(len(boxes.specs))}
        for slot, member in enumerate(stage.members, first):
            for operand in member.operands:
                self._readers[operand].add(slot)
        self._moved, self._passed_on = slices.move_up(stage, rank, boxes, self._readers)
        stored = [] if stage.lazy else [sink.slot for sink in stage.sinks[: len(stage.results)]]
        self._views = {k: self.storage.array(*self._kind(k)) for k in range(first)}
        self._outs = {slot: self.storage.array(*self._kind(slot)) for slot in stored}
        self._over = {slot: k for slot, k in zip(stored, stage.over) if k is not None}
        # The blocks of inputs that results take, and those results' blocks.
        self.aliases = {
            FIRST_INPUT + k: FIRST_INPUT + first + stored.index(slot)
            for slot, k in self._over.items()
        }
        self._targets: dict[int, list[Patch]] = {}  # where a tile puts its share of each result
        for slot in range(first, len(boxes.specs)):
            if slot in boxes.needed and 0 not in boxes.shapes[slot]:
                self._add(slot)
            else:
                self._views[slot] = []
        for loop in list(self._open.values()):
            self._close(loop)
        self.calls += self._finishing
        self._store_results()
        if stage.lazy:
            slot = stage.sinks[0].slot
            self.view = self._views[slot]
            if self.calls or self.storage.buffers:
                self.tile = self._operand(slot, self._cells(slot))
        taken = filter(None, (self.tile, *self.buffered_cells.values()))
        self.taken = {
            x.patch.block.number for x in taken
        }  # by a reader or a guard, after the calls
        private = self.storage.buffers.keys() - self.taken
        self.calls = inlining.inlined(self.calls, private, self.aliases)

    def written_once(self) -> dict[int, Spans]:
        """By their places, the results of which each tile writes a box that no other writes."""
        sinks = () if self._stage.lazy else self._stage.sinks[: len(self._stage.results)]
        slots = [sink.slot for sink in sinks]
        return {
            place: self._copied.get(slot) or self._cells(slot)
            for place, slot in enumerate(slots)
            if slot not in self._totalled and slots.count(slot) == 1
            if slot in self._copied or _is_cut_by_every_loop(self._boxes, self._cells(slot))
        }

    def hazards(self) -> set[int]:
        """The results that are written while the input beneath them has yet to be read."""
        slots = set()
        for slot, given in self._over.items():
            beneath, written = FIRST_INPUT + given, None
            for call in self.calls:
                reads = [patch for patch, *_ in call.reads if patch.block.number == beneath]
                out = next(
                    (x for x in call.writes if x.block.number == self.aliases[beneath]), None
                )
                if out and isinstance(call, Pass) and call.is_pointwise:
                    reads = [patch for patch in reads if not _is_same_place(patch, out)]
                if (written := written or out) and reads:
                    slots.add(slot)
        return slots

    def _target(self, slot: int) -> list[Patch]:
        if slot not in self._targets:
            place = *self._kind(slot), self._cells(slot)
            if slot not in self._delayed:
                self._targets[slot] = self._outs[slot]
            elif slot not in self._over or _keeps_to_its_cell(self._boxes, slot, self._over[slot]):
                self._targets[slot] = self.storage.buffer(*place)
            else:
                self._targets[slot] = self.storage.ring(*place)
        return self._targets[slot]

    def _store_results(self) -> None:
        for slot, out in self._outs.items():
            if (view := self._views[slot]) and view is not self._target(slot):
                if slot in self._over and slot not in self._delayed:
                    view = _changed(view, out[0], FIRST_INPUT + self._over[slot])
                self._copy(view, self._target(slot), slot, self._cells(slot))
        for slot in sorted(self._delayed & self._targets.keys()):
            if self._targets[slot][0].block.number in self.storage.buffers:
                self._copy_out(self._targets[slot], slot, self._cells(slot))
            else:
                self._write_back(slot)

    def _copy_out(self, view: list[Patch], slot: int, cells: Spans) -> None:
        if view and slot in self._buffered:
            dtype = self._kind(slot)[1]
            self.buffered_cells[slot] = calls.operand(self.frames, view[0], dtype, cells)
        else:
            self._copy(view, self._outs[slot], slot, cells)

    def _write_back(self, slot: int) -> None:
        """Give each tile's cell its slot in the ring, and end each tile with a copy out of it."""
        (ring,), (out,), cells = self._targets[slot], self._outs[slot], self._cells(slot)
        (shape, dtype), beneath = self._kind(slot), FIRST_INPUT + self._over[slot]
        reads = {x for call in self.calls for x in call.reads if x.patch.block.number == beneath}
        delay = writeback.Delay(self._boxes.grid, self.parts, shape, dtype.itemsize, cells, reads)
        number, size = ring.block.number, self.storage.shared[ring.block.number]
        shift = size * delay.slot - sum(x.first * step for x, step in zip(cells, ring.strides))
        self.frames.columns[ring.block.shift] = shift
        self.storage.shared[number] *= delay.slots
        source = ring._replace(block=Block(number, self.frames.add(delay.of_copied(shift))))
        self._copied[slot] = delay.copied_cells()
        self._copy_out([source] if cells else [], slot, self._copied[slot])
        for tile, box in delay.left():
            held = Patch(box, Block(number), int(np.ravel(shift)[tile]), ring.strides)
            self.last_copies.append((held, out._replace(box=box), dtype))

    def _add(self, slot: int) -> None:
        step, _ = self._stage.members[slot - len(self._stage.inputs)]
        if slot in self._passed_on or slices.is_fused(step):
            self._join_loop(slot)
        elif is_view(step):
            self._views[slot] = self._view(slot)
            where = self._boxes.shapes[slot], self._boxes.needed[slot]
            patches.check_covered(self._views[slot], *where, step.name)
            if len(self._views[slot]) > _MOST_PATCHES and slot not in self._boxes.cells:
                self._views[slot] = self._flattened(slot, self._boxes.needed[slot])
        elif not self._add_reduction(slot):
            self._add_kernel(slot)

    def _add_kernel(self, slot: int) -> None:
        boxes, number = self._boxes, slot - len(self._stage.inputs)
        step, operands = self._stage.members[number]
        kernel = step.kernel if type(step) is Compute else None
        blocks = [self._operand(k, spans) for k, spans in zip(operands, boxes.asked[slot])]
        turned = type(kernel) is ShortProduct and self._turned_room(slot)
        self._views[slot] = turned or self._room_for(slot)
        result = self._operand(slot, boxes.needed[slot])
        if type(kernel) is ShortProduct:
            shapes = [boxes.shapes[k] for k in (*operands, slot)]
            if product := passes.product(kernel, shapes, [*blocks, result]):
                self.calls.append(product)
                return
        domain = (*boxes.needed[slot], *boxes.reduced[slot])
        # An empty reduction still has a result.
        busy = calls.has_elements(tuple(s for s, n in zip(domain, boxes.domain(slot)) if n))
        ends = [end for span in domain for end in (span.first, span.first + span.length)]
        column = self.frames.add(busy, *ends) + 1
        self.calls.append(KernelCall(number, slice(column, column + len(ends)), blocks, result))
        # Other kernels may keep state from tile to tile, or use what belongs to the main thread.
        is_plain = type(step) is Generate or (isinstance(kernel, _STATELESS) and not step.scratch)
        lengths = boxes.domain(slot)[len(boxes.shapes[slot]) :]
        is_carried = any(x.longest < n for x, n in zip(boxes.reduced[slot], lengths))
        self.temporaries = _BLOCKWISE_BYTES if type(kernel) is Blockwise else self.temporaries
        self.is_parallel &= is_plain and not (step.foreign or is_carried)

    def _add_reduction(self, slot: int) -> bool:
        """A `Reduce`, or a sum with a few sets of weights. False if it needs its kernel."""
        boxes, dtype = self._boxes, self._kind(slot)[1]
        step, operands = self._stage.members[slot - len(self._stage.inputs)]
        shapes, dtypes = [boxes.shapes[k] for k in operands], [self._kind(k)[1] for k in operands]
        if not (form := as_sum(step, shapes, boxes.shapes[slot])):
            return False
        kernel, shape, spans = form.kernel, form.of(shapes), form.of(boxes.asked[slot])
        if 0 in shape or not all(reductions.compiles(kernel.monoid, x, dtype) for x in dtypes):
            return False
        reducing = Reducing(kernel, shape, spans, dtype, len(self.parts))
        if slot not in self._over:  # or its cells would be written before the last tile had run
            reducing = reducing.folded(boxes.grid, len(self.parts))
        is_once = slot in self._outs and _is_cut_by_every_loop(boxes, boxes.cells[slot])
        if not reducing.is_possible or (reducing.cut and not is_once):
            return False
        factors = [
            patches.strided(self._single(k, asked), dims, shape)
            for k, asked, dims in zip(operands, boxes.asked[slot], form.operands)
        ]
        given, (terms,) = dtypes[0], factors[0]
        if len(factors) > 1:
            given, terms = dtype, self._products(_Loop(shape, spans), factors, dtypes, dtype)
        self._views[slot] = [] if reducing.cut else self._room_for(slot)
        lengths = tuple(1 if d in kernel.axes else n for d, n in enumerate(shape))
        (out,) = patches.strided(self._views[slot] or self._outs[slot], form.result, lengths)
        if reducing.cut:
            out = self._partial_totals(reducing, out)
            self._totalled.add(slot)
        self.calls += reducing.passes(self.storage, terms, given, out)
        return True

    def _partial_totals(self, reducing: Reducing, out: Patch) -> Patch:
        """Where each tile leaves its share of `out`."""
        grid = self._boxes.grid
        part = np.repeat(range(len(self.parts)), list(map(len, self.parts))).reshape(grid)
        if reducing.slots and any(tiles.start % reducing.run_length(grid) for tiles in self.parts):
            self.is_parallel, part = False, 0 * part
        partials, share = reducing.partials(self.storage, part, self.frames.add)
        if reducing.slots:
            self._finishing += reducing.finishing(self.storage, partials, out, grid)
        else:
            self.totals.append(Totals(reducing.kernel, partials, out, reducing.dtype))
        return share

    def _products(
        self, loop: _Loop, factors: list[list[Patch]], given: list[np.dtype], dtype: np.dtype
    ) -> Patch:
        leaves = [loop.leaf(view, own.char) for view, own in zip(factors, given)]
        line = loop.expression.apply(Typed("multiply", (dtype.char,) * 2), leaves, dtype.char)
        room, lines = self.storage.buffer(loop.shape, dtype, loop.spans), loop.expression.lines
        self.calls.append(
            passes.Map(tuple(lines), (line,), loop.shape, loop.spans, [*factors, room])
        )
        return room[0]

    def _view(self, slot: int) -> list[Patch]:
        number, boxes = slot - len(self._stage.inputs), self._boxes
        (step, operands), shape = self._stage.members[number], boxes.shapes[slot]
        if type(step) is Patches:
            local = local_pieces(step.exchange, self._rank)
            view = [p for x in local for p in patches.placed(self._of(operands[x.operand]), x)]
            return view + self._halo(step, operands[-1])
        if type(step) is not Compute:
            return self.storage.constant(number, None, step.results[0].dtype, shape)
        (operand,), (asked,) = operands, boxes.asked[slot]
        old, new = boxes.specs[operand].shape, boxes.specs[slot].shape
        if isinstance(step.kernel, Strided):
            sources = step.kernel.sources(old, new)
            overlaps = any(sources.count(d) > 1 for d in sources if d is not None)
            view = self._single(operand, asked) if overlaps else self._of(operand)
            return patches.strided(view, sources, shape)
        how = Reshape.groups(old, new), boxes.shapes[operand], shape
        relabelled = patches.reshaped(self._of(operand), *how)
        return relabelled or patches.reshaped(self._flattened(operand, asked, how[0]), *how) or []

    def _halo(self, step: Patches, slot: int) -> list[Patch]:
        itemsize, view = step.results[0].dtype.itemsize, []
        for piece, place in halo_pieces(step.exchange, self._rank):
            box = tuple((start, start + n) for start, _, (n,) in piece.target.sides)
            strides = patches.dense_strides(piece.target.shape, itemsize)
            origin = place.start * itemsize - sum(a * step for (a, _), step in zip(box, strides))
            view.append(Patch(box, Block(FIRST_INPUT + slot), origin, tuple(strides)))
        return view

    def _join_loop(self, slot: int) -> None:
        number, domain = slot - len(self._stage.inputs), self._domain(slot)
        step, operands = self._stage.members[number]
        operands = (self._passed_on[slot],) if slot in self._passed_on else operands
        # An operand that has been moved is in this domain already.
        keys = [(k, () if k in self._moved else domain.slices) for k in operands]
        for operand in (k for k, through in keys if through):
            self._of(operand)  # which may end the loop that this member would have joined
        loop = self._open.get(domain[:2])
        if loop and (len(loop.expression.lines) > _MOST_LINES or len(loop.streams) > _MOST_STREAMS):
            self._close(loop)
        loop = self._open.setdefault(domain[:2], _Loop(*domain[:2]))
        for key in keys:
            if key not in loop.lines:
                loop.lines[key] = self._leaf(loop, slot, *key)
        if slot in self._passed_on:
            line = loop.lines[keys[0]]
        else:
            kernel = cast(Pointwise, cast(Compute, step).kernel)
            assert kernel.typed
            given = [
                loop.lines[keys[k]]
                if k >= 0
                else loop.leaf(self.storage.constant(number, k, np.dtype(dtype), loop.shape), dtype)
                for k, dtype in zip(kernel.order, kernel.typed.operands, strict=True)
            ]
            line = loop.expression.apply(kernel.typed, given, step.results[0].dtype.char)
        loop.lines[slot, ()], self._waiting[slot] = line, loop
        loop.members.append(slot)

    def _leaf(self, loop: _Loop, reader: int, slot: int, through: tuple[Piece, ...]) -> int:
        boxes, dtype = self._boxes, self._boxes.specs[slot].dtype
        old, new = boxes.specs[slot].shape, boxes.specs[reader].shape

        def in_loop(view: list[Patch]) -> list[Patch]:
            if slot in self._moved:
                return view
            labels = broadcast_labels(old, new)
            sources = [labels.index(d) if d in labels else None for d in range(len(new))]
            return reduce(
                patches.placed, through, patches.strided(view, sources, boxes.shapes[reader])
            )

        view = in_loop(self._of(slot))
        if math.prod(len(x) - 1 for x in loop.edges_with(view)) > passes.MOST_REGIONS:
            view = in_loop(self._single(slot, boxes.needed[slot]))
        return loop.stream(view or self.storage.constant(-1, None, dtype, loop.shape), dtype.char)

    def _close(self, loop: _Loop) -> None:
        del self._open[loop.shape, loop.spans]
        inside, results, outs = set(loop.members), [], []
        for slot in loop.members:
            del self._waiting[slot]
            if slot in self._boxes.cells or not self._readers[slot] <= inside:
                results.append(loop.expression.tidy(loop.lines[slot, ()]))
                self._views[slot] = self._room_for(slot, loop.centre())
                outs.append(self._views[slot])
        if results:
            lines, operands = tuple(loop.expression.lines), [*loop.leaves, *outs]
            self.calls.append(passes.Map(lines, tuple(results), loop.shape, loop.spans, operands))

    def _copy(self, view: list[Patch], into: list[Patch], slot: int, spans: Spans) -> None:
        if view:
            shape, dtype = self._kind(slot)
            self.calls.append(passes.Copy(shape, spans, view, into, dtype))

    def _of(self, slot: int) -> list[Patch]:
        if loop := self._waiting.get(slot):
            self._close(loop)
        return self._views[slot]

    def _single(self, slot: int, spans: Spans) -> list[Patch]:
        view = self._of(slot)
        return view if len(view) == 1 else self._flattened(slot, spans)

    def _operand(self, slot: int, spans: Spans) -> calls.Operand:
        (patch,) = self._single(slot, spans)
        return calls.operand(self.frames, patch, self._boxes.specs[slot].dtype, spans)

    def _flattened(self, slot: int, spans: Spans, groups: Groups = ()) -> list[Patch]:
        view, room = self._of(slot), self.storage.buffer(*self._kind(slot), spans, groups)
        self._copy(view, room, slot, spans)
        return room

    def _room_for(self, slot: int, centre: Patch | None = None) -> list[Patch]:
        """A stencil gives the `centre` that it reads around."""
        shape, needed, _ = self._domain(slot)
        if slot in self._outs and self._cells(slot) == needed:
            return self._target(slot)
        if centre and self._is_stencil_read(slot):
            return self.storage.aligned_buffer(shape, self._kind(slot)[1], needed, centre)
        return self.storage.buffer(shape, self._boxes.specs[slot].dtype, needed)

    def _is_stencil_read(self, slot: int) -> bool:
        """Other readers, such as a reshape, may need its rows to lie end to end."""
        steps = (self._stage.members[k - len(self._stage.inputs)].step for k in self._readers[slot])
        return any(type(step) is Patches for step in steps)

    def _turned_room(self, slot: int) -> list[Patch]:
        """A product can be made in any order, so it takes that of a transpose that reads it."""
        boxes, (reader, *others) = self._boxes, self._readers[slot] or [slot]
        kernel = getattr(self._stage.members[reader - len(self._stage.inputs)].step, "kernel", None)
        if others or slot in boxes.cells or type(kernel) is not Transpose:
            return []
        shape, dtype = self._kind(slot)
        spans = tuple(boxes.needed[slot][d] for d in kernel.order)
        room = self.storage.buffer(boxes.shapes[reader], dtype, spans)
        return patches.strided(room, list(map(kernel.order.index, range(len(shape)))), shape)

    def _domain(self, slot: int) -> Domain:
        return self._moved.get(slot) or Domain(self._boxes.shapes[slot], self._boxes.needed[slot])

    def _kind(self, slot: int) -> tuple[Shape, np.dtype]:
        return self._boxes.shapes[slot], self._boxes.specs[slot].dtype

    def _cells(self, slot: int) -> Spans:
        return self._boxes.cells[slot][: len(self._boxes.shapes[slot])]


def overlapping(stage: Stage, boxes: Boxes) -> set[int]:
    """The results that are written over an input of which tiles read each other's cells."""
    return {
        slot
        for (slot, _), given in zip(stage.sinks, stage.over)
        if given is not None and not _keeps_to_its_cell(boxes, slot, given)
    }


def lower(stage: Stage, rank: int, boxes: Boxes, parts: int, buffered: frozenset[int]) -> Lowered:
    delayed = overlapping(stage, boxes)
    while True:
        lowered = Lowered(stage, rank, boxes, parts, delayed, buffered)
        if not (hazards := lowered.hazards() - delayed):
            return lowered
        delayed |= hazards


def _parts(boxes: Boxes, count: int) -> list[range]:
    """If they can be about equal even so, they leave the runs of the innermost loop whole."""
    tiles, long = math.prod(boxes.grid), [n for n in boxes.grid if n > 1]
    run = long[-1] if long and tiles // long[-1] >= _RUNS_A_PART * count else 1
    starts = [k * (tiles // run) // count * run for k in range(count + 1)]
    return list(itertools.starmap(range, itertools.pairwise(starts)))


def _keeps_to_its_cell(boxes: Boxes, slot: int, given: int) -> bool:
    """Whether each tile writes a box of its own, and reads no other part of the input beneath."""
    cells = boxes.cells[slot][: len(boxes.shapes[slot])]
    return (
        _is_cut_by_every_loop(boxes, cells)
        and boxes.shapes[slot] == boxes.shapes[given]
        and all(
            ((cell.start <= read.start) & (read.stop <= cell.stop) | (read.length == 0)).all()
            for read, cell in zip(boxes.needed.get(given, ()), cells)
        )
    )


def _is_cut_by_every_loop(boxes: Boxes, spans: Spans) -> bool:
    """Otherwise several tiles have the same box."""
    shapes = [span.start.shape for span in spans]
    return all(n == 1 or any(x[k] == n for x in shapes) for k, n in enumerate(boxes.grid))


def _changed(view: list[Patch], out: Patch, beneath: int) -> list[Patch]:
    """Leave out what is in its place already, as all but the window of an assignment is."""
    while view and view[0].block.number == beneath and _is_same_place(view[0], out):
        view = view[1:]
    return view


def _is_same_place(a: Patch, b: Patch) -> bool:
    steps = zip(a.strides, b.strides, b.box, strict=True)
    return a.offset == b.offset and all(x == y or stop == 1 for x, y, (_, stop) in steps)
