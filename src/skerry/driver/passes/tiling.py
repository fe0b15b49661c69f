"""How a stage should be cut into tiles, what that would cost, and what it could be written over."""

import itertools
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

from skerry.driver.passes import intervals
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.intervals import Box, Loop, Price, elements
from skerry.driver.passes.terms import NARROW, Kind, Term
from skerry.layout.chunks import edges
from skerry.ops.blockwise import Blockwise
from skerry.ops.indexing import Take
from skerry.ops.segments import SegmentReduce
from skerry.plan.kernel import Pointwise
from skerry.plan.maps import Along, Regrouped
from skerry.plan.steps import Compute, Reading
from skerry.units import KiB
from skerry.worker.chunked import Read, Trail

# Costs are in bytes of traffic to main memory, or in as much other work as takes the same time.
_STEP, _COSTLY_STEP, _FILE = 0.25, 8.0, 64.0  # for each element
_KERNEL_CALL, _LOOP_CALL = 32 * KiB, 4 * KiB  # for each tile
_CARRY = 1.5  # for each byte of a reduction's result that is carried from one tile to the next

_ROWS = 32  # a tile is at most this many runs of memory, so that each is long
_LARGEST = 8  # unless that would make it more than this many times the usual size
_SEGMENTED = 8  # times the usual size, in a stage that reduces segments...
_ROOMY = 8 * KiB  # ...if the limit has so many bytes for each element of a usual tile
_CALLED = 16  # bytes of a tile that NumPy is called on, for each element of a usual one...
_SHORT = 24  # ...in a stage of at most so many members. The buffers of more would leave the cache
_MARGIN_SHARE = 8  # a tile is this many times as long as its margins, even if it outgrows the cache
_FEWEST_TILES = 16  # but not if that would leave fewer than this many in a shard
_MOST_REPEATS = 8  # of a tile's work, in its margins, for the sake of a reader's small blocks
_MOST_CALLS = 8  # of a user's function on one block, beyond which it counts as repeated
_CROWDING = 8  # a file's chunks crowd the memory if they take this fraction of the limit
_MOST_KNOWN = 256  # tilings that are remembered
_MOST_BUFFERS = 8  # that are thought to be in use at once


class Tiling(NamedTuple):
    extents: tuple[int, ...]
    loops: dict[Term, tuple[int | None, ...]]  # of each sink
    cost: float
    scratch: int
    is_free: bool  # any other extents would do
    in_order: bool  # it reads each file in order
    # For each stored sink, the inputs that it could be written over, each with the bytes of the
    # tiles that would have to wait until the input beneath them had been read.
    aliases: dict[Term, dict[Term, int]]
    decoded: int  # bytes of files, on one worker
    buffers: dict[Term, int]  # the scratch that members take: for a tile, or for a file's chunks
    repeated: dict[Term, float]  # users' functions, with how often each block of theirs is computed
    trails: dict[Term, Trail]  # of the files whose chunks are let go along a second dimension

    def renamed(self, new: Callable[[Any], Any]) -> "Tiling":
        """With terms replaced by their places in a stage, or the reverse."""

        def keyed(old: dict[Term, Any]) -> dict[Term, Any]:
            return {new(x): value for x, value in old.items()}

        aliases = {new(x): keyed(rings) for x, rings in self.aliases.items()}
        names = "loops", "buffers", "repeated", "trails"
        fields: dict[str, Any] = {name: keyed(getattr(self, name)) for name in names}
        return self._replace(aliases=aliases, **fields)

    def outermost(self, sink: Term) -> int:
        """The dimension along which the tiles go slowest."""
        sides = enumerate(zip(self.loops[sink], sink.spec.layout.dims))
        cut = [(k, d) for d, (k, dim) in sides if k is not None and self.extents[k] < dim.longest]
        return min(cut, default=(0, 0))[1]

    def repeats(self, sink: Term, block: Sequence[int]) -> float:
        """How often each tile is computed for a reader of such blocks, of which it keeps none."""
        sides = zip(sink.spec.layout.dims, self.loops[sink], block, strict=True)
        extents = ((dim.longest if k is None else self.extents[k], n) for dim, k, n in sides)
        return math.prod(max(1, extent / max(1, n)) for extent, n in extents)


_known: dict[object, Tiling] = {}


def choose(
    members: Sequence[Term], sinks: Sequence[Term], stored: Collection[Term], batch: Batch
) -> Tiling:
    """The blocks of a long loop are alike, so each is given the tiling that the first one got."""
    places = {x: k for k, x in enumerate(members)}
    operands = tuple([places.setdefault(x, len(places)) for term in members for x in term.operands])
    terms, ends = list(places), (tuple(map(places.get, own)) for own in (sinks, stored))
    steps = tuple([(x.step, x.kind, x.patches) for x in members])
    inputs = tuple([(x.spec, x.step.borrows) for x in terms[len(members) :]])
    key = steps, operands, inputs, *ends, batch.policy.tile, batch.limit, batch.spills_functions
    if not (tiling := _known.get(key)):  # another mesh's thread may clear them at any moment
        if len(_known) >= _MOST_KNOWN:
            _known.clear()
        tiling = _Nest(members, sinks, stored, batch).tiling(None).renamed(places.__getitem__)
        _known[key] = tiling
    return tiling.renamed(terms.__getitem__)


def choose_lazy(members: Sequence[Term], reader: Term, batch: Batch) -> Tiling:
    """For a value that a whole step reads as it is computed. No tile is larger than its blocks."""
    term = members[-1]
    nest, block = _Nest(members, [term], [], batch), (1,) * len(term.spec.shape)
    if reader.step.blocks:
        nest.cap(term, block := reader.step.blocks[reader.operands.index(term)])
    is_in_order = reader.step.reading is Reading.IN_ORDER
    return nest.tiling(nest.leads(term, block) if is_in_order else {})


def _usual_tile(members: Sequence[Term], batch: Batch) -> int:
    """Larger, if there is room, where each tile takes calls of Python. A segment does not start
    where a tile does, so it takes several. A file's chunks would have to be held."""
    tile, kernels = batch.policy.tile, [getattr(x.step, "kernel", None) for x in members]
    if batch.limit < _ROOMY * tile or any(x.step.is_file for x in members):
        return tile
    if SegmentReduce in map(type, kernels):
        return tile * _SEGMENTED
    is_called = any(
        x.costly if isinstance(x, Pointwise) else type(x) in (Blockwise, Take) for x in kernels
    )
    if not is_called or len(members) > _SHORT or any(x.step.foreign for x in members):
        return tile
    return tile * max(1, _CALLED // max(4, *(x.spec.dtype.itemsize for x in members)))


class _Nest:
    def __init__(
        self,
        members: Sequence[Term],
        sinks: Sequence[Term],
        stored: Collection[Term],
        batch: Batch,
    ) -> None:
        self._members, self._inside, self._stored = members, set(members), stored
        self._tile, self._limit = _usual_tile(members, batch), batch.limit
        self._cells, self._needs = intervals.infer(members, sinks)
        self._files = {x: self._needs[x] for x in members if x.step.is_file and self._needs[x]}
        self._work = self._weighed()
        self._boxes = sorted(self._work, key=elements, reverse=True)
        self._largest = elements(self._boxes[0])
        loops = self._outermost_first()
        exact = [x for x in sinks if x.step.may_raise]
        if any(x.step.checksummed and x.map.grid for x in members):  # Tiles may share its cells.
            exact = [x for x in exact if x.step.foreign and not x.step.checksummed]
        self._price(loops, [self._needs[x] for x in exact])
        self._is_free = all(loop.price is Price.FREE for loop in loops)
        flows = (box[x.step.flow][0].loop for x, box in self._files.items())
        slabs = [loop.root for loop in flows if loop]
        outer = _merged_outside(self._boxes)
        for loop in sorted(loops, key=lambda x: (x not in slabs, x not in outer, x.price)):
            self._cut(loop)
            if loop in slabs:
                self._thin(loop)
        self._spills_functions = batch.spills_functions
        self._cover_blocks(sorted(loops, key=slabs.__contains__), (1, 2, _MOST_CALLS))
        # A lazy stage keeps all its loops, since its reader may want thinner tiles.
        self._loops = [x for x in loops if self._is_free or not stored or x.extent < x.length]
        is_carried = {loop: loop.price is Price.CARRIED and not self._files for loop in loops}
        self._loops.sort(key=lambda loop: (loop not in slabs, is_carried[loop]))

    @property
    def _tiles(self) -> int:
        return math.prod(loop.count for loop in self._loops)

    def cap(self, sink: Term, block: Sequence[int]) -> None:
        for (interval, *_), most in zip(self._cells[sink], block, strict=True):
            loop = interval.loop and interval.loop.root
            if loop and loop.price is not Price.NEVER and loop.extent > most:
                loop.extent = max(most, loop.margin // _MOST_REPEATS)
        self._cover_blocks(self._loops[::-1], [_MOST_CALLS])

    def _cover_blocks(self, loops: list[Loop], calls: Sequence[int]) -> None:
        """A tile calls a user's function on each whole block that it touches. If too many would,
        they grow along these loops in turn, for the fewest `calls` that there is room for."""
        boxes = [self._needs[x] for x in self._members if x.step.foreign]
        if self._spills_functions or max(map(_tiles_sharing, boxes), default=0) <= _MOST_CALLS:
            return
        usual = [loop.extent for loop in loops]
        for most in calls:
            for loop, extent in zip(loops, usual, strict=True):
                loop.extent = extent
            for box, loop in itertools.product(boxes, loops):
                block = min(loop.length, _blocks(box).get(loop, 1))
                while loop.extent < block and _tiles_sharing(box) > most:
                    longest = loop.length if loop.price is Price.CARRIED else block
                    loop.extent = min(2 * loop.extent, longest)
            buffers = (self._tile_bytes(x) for x in self._members if self._is_buffered(x))
            scratch = sum(buffers) + max(x.step.scratch for x in self._members)
            if scratch + sum(map(self._chunks_held, self._files)) <= self._limit:
                return

    def leads(self, sink: Term, block: Sequence[int]) -> dict[Loop, int]:
        """For a reader that takes blocks of a sink in C order. Return its first two loops, if it
        goes along them as the tiles do, with how far a block reaches along each."""
        sides = [(x, n) for (x, *_), n in zip(self._cells[sink], block, strict=True) if x.size > 1]
        leads = {x.loop.root: n for x, n in sides[:2] if x.loop}
        moving = [loop for loop in self._loops if loop.count > 1]
        return leads if list(leads) == moving[:2] else {}

    def _trail(self, file: Term, leads: dict[Loop, int] | None) -> Trail | None:
        """Where each index along a file's flow has chunks of its own, and those crowd the memory,
        the next loop may leave them behind. A lazy stage has the `leads` of its reader."""
        box, step = self._files[file], file.step
        moving = [loop for loop in self._loops if loop.count > 1]
        if type(step) is not Read or _CROWDING * self._chunks_held(file) <= self._limit:
            return None
        if (first := box[step.flow][0]).size > 1:
            is_apart = step.grain[step.flow] == 1 and first.scale == 1 and not first.margin
            if not (is_apart and first.loop and moving[:1] == [first.loop.root]):
                return None
            if leads is not None and leads.get(moving[0], 0) < first.extent:
                return None  # its reader would come back to each tile
            del moving[0]
        for d, (x, *rest) in enumerate(box):
            is_next = x.loop and [x.loop.root] == moving[:1] and x.scale == 1 and not rest
            if is_next and (leads is None or moving[0] in leads):
                return Trail(d, x.extent + (leads[moving[0]] - 1 if leads else 0))
        return None

    def tiling(self, leads: dict[Loop, int] | None) -> Tiling:
        numbers = {loop: k for k, loop in enumerate(self._loops)}
        by_sink = {
            sink: tuple(numbers.get(x.loop.root) if x.loop else None for x, *_ in cell)
            for sink, cell in self._cells.items()
        }
        inputs = [term for term in self._needs if term not in self._inside]
        buffers = {x: self._tile_bytes(x) for x in self._members if self._is_buffered(x)}
        cost, scratch = self._cost(inputs, sorted(buffers.values(), reverse=True))
        trails = {x: trail for x in self._files if (trail := self._trail(x, leads))}
        for file in self._files:
            scratch += (held := self._chunks_held(file, trails.get(file)))
            buffers[file] = max(held, buffers.get(file, 0))
        for sink, loops in by_sink.items():
            carrying, totals = self._carried(sink, loops)
            cost, scratch = cost + carrying, scratch + totals
        in_order = self._tiles == 1 or all(map(self._reads_in_order, self._files))
        aliases = {
            sink: {x: ring for x in inputs if (ring := self._ring(x, sink)) is not None}
            for sink in self._stored
        }
        extents = tuple(loop.extent for loop in self._loops)
        decoded = sum(self._chunks(x, {}) * x.spec.dtype.itemsize for x in self._files)
        calls = ((x, _tiles_sharing(self._needs[x])) for x in self._members if x.step.foreign)
        repeated = {x: count for x, count in calls if count > _MOST_CALLS}
        traits = self._is_free, in_order, aliases, decoded, buffers, repeated, trails
        return Tiling(extents, by_sink, cost, scratch, *traits)

    def _outermost_first(self) -> list[Loop]:
        """As the largest member has them. But a transposed operand is read along its own rows, so
        the loop along those goes inside too."""
        every = (x.loop.root for box in self._boxes for side in box for x in side if x.loop)
        loops = list(dict.fromkeys(every))
        if self._stored and any(x.step.transposes for x in self._members):
            large = (box for box in self._needs.values() if box and elements(box) == self._largest)
            along_rows = {x.loop.root for box in large for x in box[-1] if x.loop}
            loops.sort(key=along_rows.__contains__)
        return loops

    def _weighed(self) -> dict[Box, float]:
        """The work for each element of each box. Most members of a large stage need the same."""
        work: dict[Box, float] = {}
        for term in self._members:
            if term.kind is Kind.KERNEL or term in self._cells or self._is_gathered(term):
                step, box = term.step, self._needs[term]
                if term.kind is Kind.KERNEL and term.map.shifts:  # it works on its margins too
                    relations = term.map.operands[0].relations
                    extra = {x.dims[0]: x.extra for x in relations if type(x) is Along and x.dims}
                    box = tuple(intervals.extended(x, extra.get(d, 0)) for d, x in enumerate(box))
                if term.is_reduction:  # its tiles are sized by their terms, and not by its groups
                    box = tuple(() if d in term.map.whole else x for d, x in enumerate(box))
                    box = box if self._files or step.may_raise else _as_its_terms_lie(term, box)
                weight = _COSTLY_STEP if step.costly and not step.is_file else _STEP
                work[box] = work.get(box, 0) + weight
        return work

    def _price(self, loops: list[Loop], exact: Sequence[Box]) -> None:
        """What may raise is `exact`: no element of it is computed twice."""
        for box in self._boxes:
            present = {x.loop.root: x for side in box for x in side if x.loop}
            for loop in loops:
                if loop in present and (margin := present[loop].margin):
                    price = Price.NEVER if box in exact else Price.MARGINS
                    loop.price, loop.margin = max(loop.price, price), max(loop.margin, margin)
                elif loop not in present:
                    loop.price = Price.NEVER

    def _cut(self, loop: Loop) -> None:
        sizes = list(map(elements, self._boxes))
        size, box = max(sizes), self._boxes[sizes.index(max(sizes))]
        has_margins = loop.price is Price.MARGINS
        enough = 2 * _MARGIN_SHARE if has_margins else 3
        sides = [interval for side in box for interval in side]
        place = next((k for k, x in enumerate(sides) if x.loop and x.loop.root is loop), None)
        if loop.price is Price.NEVER or place is None or 2 * size <= enough * self._tile:
            return
        run = abs(sides[place].scale) * math.prod(x.extent for x in sides[place + 1 :])
        usual = loop.length * self._tile / size
        # Long runs of memory may make a tile large, but less so if an outer loop is yet to be cut.
        outer = [x.loop.root for x in sides[:place] if x.loop]
        shrinks = [x.extent / x.margin / _MARGIN_SHARE for x in outer if x.price is Price.MARGINS]
        if not self._files:  # or the totals of a tall matrix would be taken a column at a time
            shrinks += [x.extent / _ROWS / _LARGEST for x in outer if x.price is Price.CARRIED]
        most = _LARGEST * usual * max([1, *shrinks])
        extent = max(usual * (1 + has_margins), min(self._tile / _ROWS / run, most), 1)
        room = loop.length * self._largest / size / _FEWEST_TILES
        extent = max(extent, min(_MARGIN_SHARE * loop.margin, max(2 * loop.margin, room)))
        if loop.price is Price.CARRIED:  # which makes each tile one branch of a sum's tree
            loop.extent = min(loop.length, 2 ** round(math.log2(extent)))
        else:
            loop.extent = -(-loop.length // max(1, round(loop.length / extent)))

    def _thin(self, loop: Loop) -> None:
        """The chunks that a tile touches are held, so long margins must cost time and not room.
        But a tile is thinned only as far as that saves a chunk, and never to a sliver of one."""
        grain = min(x.step.grain[x.step.flow] for x in self._files)
        least, best = sum(map(self._chunks_held, self._files)), loop.extent
        while loop.price is not Price.NEVER and loop.extent > max(1, loop.margin // 2):
            is_small = _ROWS * elements(self._boxes[0]) <= self._tile
            if NARROW * least <= self._limit or (is_small and _ROWS * loop.extent <= grain):
                break
            loop.extent = 1 << (loop.extent - 1).bit_length() - 1
            if (held := sum(map(self._chunks_held, self._files))) < least:
                least, best = held, loop.extent
        loop.extent = best

    def _cost(self, inputs: list[Term], buffers: list[int]) -> tuple[float, int]:
        """The time and the scratch memory, but for carried reductions and files' chunks."""
        needs, members, tiles = self._needs, self._members, self._tiles
        cost = float(sum(term.nbytes for term in self._stored))
        for x in inputs:
            cost += math.prod(i.size for side in needs[x] for i in side) * x.spec.dtype.itemsize
        cost += sum(weight * elements(box) * tiles for box, weight in self._work.items())
        cost += sum(_FILE * self._chunks(x, {}) for x in self._files)
        kernels = sum(term.kind is Kind.KERNEL and not _is_compiled(term) for term in members)
        cost += tiles * (kernels * _KERNEL_CALL + (1 + len(buffers)) * _LOOP_CALL)
        # Beyond the cache, a buffer is written to memory and read back.
        size = max(map(elements, self._boxes))
        cost += tiles * sum(buffers) * min(2, max(0, size / self._tile - 2) / 3)
        return cost, sum(buffers[:_MOST_BUFFERS]) + max(term.step.scratch for term in members)

    def _carried(self, sink: Term, loops: tuple[int | None, ...]) -> tuple[float, int]:
        """What it costs, in time and in memory, to carry a reduction from tile to tile."""
        ndim = len(sink.spec.shape)
        carried = [k for k in loops[ndim:] if k is not None]
        if not carried:
            return 0, 0
        assert type(sink.step) is Compute
        part = elements(self._cells[sink][:ndim]) * sink.spec.dtype.itemsize
        is_spread = any(k is not None and k > min(carried) for k in loops[:ndim])
        terms = math.prod(
            dim.longest for dim in sink.map.operands[min(1, len(sink.operands) - 1)].dims
        )
        stretches = self._loops[min(carried)].count
        copies = sink.step.kernel.totals_held(stretches, terms, sink.spec.dtype)
        return _CARRY * part * self._tiles, (sink.nbytes if is_spread else part) * copies

    def _tile_bytes(self, term: Term) -> int:
        return elements(self._needs[term][: len(term.spec.shape)]) * term.spec.dtype.itemsize

    def _reads_in_order(self, file: Term) -> bool:
        """Whether the outermost loop goes forward through a file, or so little is needed of it that
        all can be held."""
        box, moving = self._files[file], [loop for loop in self._loops if loop.count > 1]
        first = box[file.step.flow][0]
        if first.extent == first.size:
            needed = math.prod(x.size for side in box for x in side)
            return first.size == 1 or NARROW * needed <= file.elements
        return bool(first.loop and first.loop.root is moving[0] and first.scale > 0)

    def _chunks_held(self, file: Term, trail: Trail | None = None) -> int:
        """The bytes of the chunks that one turn of the outermost loop touches, or of those among
        them that lie within a `trail`."""
        flow = file.step.flow
        cut = {flow: self._files[file][flow][0].extent} | dict([trail] if trail else [])
        return self._chunks(file, cut) * file.spec.dtype.itemsize

    def _chunks(self, file: Term, cut: Mapping[int, int]) -> int:
        """The elements of the chunks that are needed, for so many indices of some dimensions."""
        total, sides = 1, zip(self._files[file], file.step.grain, file.spec.layout.dims)
        for d, ((first, *rest), grain, dim) in enumerate(sides):
            size = cut.get(d, first.size) * math.prod(x.size for x in rest)
            count, start = 1 + -(-(size - 1) // grain), first.low[0]
            if (
                d not in cut
                and not (dim.axes or rest)
                and first.scale == 1
                and 0 <= start < dim.size
            ):
                # It is known where the box lies, which for a panel is on the chunks' edges.
                count = len(edges(file.step.window[d][int(start) : int(start) + size], grain)) - 1
            total *= min(dim.longest, count * grain)
        return total

    def _is_gathered(self, view: Term) -> bool:
        """Whether a view is copied for a reader that needs it as one block. Loops do not."""
        return view.kind is Kind.VIEW and any(
            view.patches > 1 and not _is_compiled(x)
            if x.kind is Kind.KERNEL
            else _merges(x) and not _merges(view)
            for x in view.readers
            if x in self._inside
        )

    def _is_buffered(self, term: Term) -> bool:
        if term.kind is not Kind.KERNEL or term in self._stored:
            return self._is_gathered(term)
        return not all(map(_is_compiled, (term, *(x for x in term.readers if x in self._inside))))

    def _ring(self, given: Term, sink: Term) -> int | None:
        """The bytes that wait if a sink is written over an input, or None if most of them would."""
        cell, waiting = self._cells[sink], 0
        lies_alike = given.spec.layout.in_effect is sink.spec.layout.in_effect
        if not lies_alike or given.nbytes != sink.nbytes:
            return None
        places = {side[0].loop.root: d for d, side in enumerate(cell) if side[0].loop}
        for k, loop in enumerate(self._loops):
            if loop.count == 1:
                continue
            if places.get(loop, len(cell)) >= len(sink.spec.shape):
                return None
            read, *more = self._needs[given][places[loop]]
            if more or read.scale != 1 or not read.loop or read.loop.root is not loop:
                return None
            # A tile waits for those that read it later. Within a loop that looks back, that may
            # be by looking ahead along an inner one.
            ends = (*(-low for low in read.low), *(read.high if waiting else ()))
            steps = math.ceil(max([0, *filter(math.isfinite, ends)]) / loop.extent)
            waiting += steps * math.prod(x.count for x in self._loops[k + 1 :])
        shifts = any(
            x.kind is Kind.VIEW or x.is_reduction or not x.is_pointwise for x in self._members
        )
        ring = (waiting + 1 + bool(waiting)) * elements(cell) * sink.spec.dtype.itemsize
        return None if waiting and NARROW * ring > sink.nbytes else ring * shifts


def _blocks(box: Box) -> dict[Loop, int]:
    """How many indices of each loop fall within one block of a user's function."""
    return {
        x.loop.root: round(1 / abs(x.scale)) for side in box for x in side if x.loop and x.scale
    }


def _tiles_sharing(box: Box) -> float:
    """How many tiles need the same block, where a reshape lets them be smaller than it is."""
    loops = ((x.loop.root, abs(x.scale)) for side in box for x in side if x.loop and x.scale)
    return math.prod(min(x.count, max(1, 1 / (x.extent * scale))) for x, scale in loops)


def _is_compiled(term: Term) -> bool:
    step = term.step
    return type(step) is Compute and isinstance(step.kernel, Pointwise) and bool(step.kernel.typed)


def _as_its_terms_lie(reduction: Term, box: Box) -> Box:
    """A reduction's box ends with the dimensions that it reduces, wherever those are in memory."""
    sizes = [x.elements for x in reduction.data]
    relations = reduction.map.operands[sizes.index(max(sizes))].relations
    places = {k: d for d, relation in enumerate(relations) for k in relation.dims}
    return tuple(box[k] for k in sorted(range(len(box)), key=lambda k: places.get(k, -1)))


def _merged_outside(boxes: list[Box]) -> set[Loop]:
    """Of dimensions that a reshape merges, cutting one saves nothing until the outer are cut."""
    roots = ([x.loop.root for x in side if x.loop] for box in boxes for side in box)
    pairs = (pair for side in roots for pair in itertools.combinations(side, 2))
    return {a for a, b in pairs if b.price < a.price < Price.NEVER}


def _merges(view: Term) -> bool:
    """Whether it makes one dimension of several. Workers can split one without a copy."""
    relations = view.map.operands[0].relations if view.regroups else ()
    return any(type(x) is Regrouped and len(x.before) > 1 for x in relations)
