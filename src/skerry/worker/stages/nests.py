"""A lowered stage as a loop nest: the order of its calls, and the place of each buffer.

The plain nest takes one call after another, on NumPy. The compiled nest sweeps the same passes.
They give the same bits, and a tile leaves nothing in scratch, so either can take any tile.
"""

import ctypes
import itertools
import math
import operator
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple, cast

import numpy as np

from skerry.units import KiB
from skerry.worker import memory
from skerry.worker.loops import cache
from skerry.worker.loops.nest import Entry, Header, Loops, Seam, Tiles
from skerry.worker.stages import sweeps
from skerry.worker.stages.calls import Frames, KernelCall, has_elements
from skerry.worker.stages.lowering import Lowered
from skerry.worker.stages.passes import Map, Pass, Product
from skerry.worker.stages.patches import Patch
from skerry.worker.stages.seams import Cell
from skerry.worker.stages.sweeps import Sweep, Track

_FRAMES = 512  # tiles whose frames are worked out together
_FEW_WORDS = 4096  # a nest keeps all of its frames if they are no larger
_LINE = 64  # bytes
_AHEAD = 2 * KiB  # how far along its rows a pass prefetches, unless it is swept
_CACHED = 512 * KiB  # an array no larger than this is not worth prefetching
_NEAR = 64 * KiB  # nor is an operand this close to one that is prefetched
_MOST_PREFETCHES = 3  # operands of other passes that a product prefetches
_ROWS_AHEAD = 2  # a stencil prefetches so many rows further, since it reads those rows too


class Interpreted(NamedTuple):
    call: Pass
    box: slice  # of the frame


Call = KernelCall | Interpreted | bytes  # the last is a table for `Tiles`


@lru_cache(maxsize=16)
def _frames(frames: Frames, block: int) -> np.ndarray:
    return frames.rows(block * _FRAMES, min(math.prod(frames.grid), (block + 1) * _FRAMES))


class Nest:
    """`calls` is what each tile takes, and `offsets` has where each buffer starts in scratch."""

    def __init__(self, lowered: Lowered) -> None:
        self._lowered = lowered
        self.frames = Frames(lowered.frames.grid, lowered.frames.columns)
        self._users: dict[int, set[int]] = {block: set() for block in lowered.storage.buffers}
        for k, call in enumerate(lowered.calls):
            for patch in (*(read.patch for read in call.reads), *call.writes):
                self._users.get(patch.block.number, set()).add(k)
        for block in lowered.taken:
            self._users.get(block, set()).add(len(lowered.calls))
        self._sizes = dict(lowered.storage.buffers)
        self._lives = {k: (min(x), max(x)) for k, x in self._users.items() if x}
        self.calls = self._arranged()
        self.offsets, self.scratch = self._placed()
        count = math.prod(self.frames.grid)
        is_few = count * len(self.frames.columns) <= _FEW_WORDS
        self._few_frames = self.frames.rows(0, count) if is_few else None

    def frames_from(self, tile: int) -> np.ndarray:
        """The frames of this tile and of some that follow it."""
        if self._few_frames is not None:
            return self._few_frames[tile:]
        return _frames(self.frames, tile // _FRAMES)[tile % _FRAMES :]

    def _arranged(self) -> list[Call]:
        return list(map(self._interpreted, self._lowered.calls))

    def _interpreted(self, call: KernelCall | Pass) -> Call:
        if isinstance(call, KernelCall):
            return call
        column = self.frames.box(call.spans)
        return Interpreted(call, slice(column, column + 2 * len(call.spans)))

    def _placed(self) -> tuple[dict[int, int], int]:
        """Buffers take the places of those that no later call reads, which are still in cache."""
        places: dict[int, tuple[int, int]] = {}
        live, phases = list[int](), self._lowered.storage.phases
        for block in sorted(self._lives, key=self._lives.__getitem__):
            live = [other for other in live if self._lives[other][1] >= self._lives[block][0]]
            start, size = 0, -(-(self._sizes[block] + phases.get(block, 0)) // _LINE) * _LINE
            for begin, end in sorted(places[other] for other in live):
                start = end if begin < start + size else start
            places[block] = start, start + size
            live.append(block)
        end = max((stop for _, stop in places.values()), default=0)
        starts = {k: start + phases.get(k, 0) for k, (start, _) in places.items()}
        return dict.fromkeys(self._users, 0) | starts, end


class CompiledNest(Nest):
    """It can be used once `link` has found all of its `requests`."""

    def __init__(self, lowered: Lowered, is_swept: bool) -> None:
        self._is_swept = is_swept
        super().__init__(lowered)

    def _arranged(self) -> list[Call]:
        self.requests: list[cache.Request] = [Tiles()]
        self._tables: list[np.ndarray] = []
        self._programs: dict[int, list[Sweep]] = {}  # by their places among the calls
        calls: list[Call] = []
        lowered, first = self._lowered, 0
        for compiles, run in itertools.groupby(
            lowered.calls, lambda x: isinstance(x, Pass) and x.compiles
        ):
            group = list(run)
            if compiles:
                passes = [call for call in group if isinstance(call, Pass)]
                program = [Sweep([Track(call, call.loops()) for call in passes])]
                if self._is_swept:
                    program = list(sweeps.plan(passes, lowered.aliases, self._users, first))
                self._programs[len(calls)] = program
                calls.append(b"")
                for sweep in program:
                    self._add(sweep, first)
                    first += len(sweep.tracks)
            else:
                calls += map(self._interpreted, group)
                first += len(group)
        return calls

    def link(self) -> bool:
        loops = [cache.find(request) for request in self.requests]
        if not all(loops):
            return False
        codes = (ctypes.cast(loop, ctypes.c_void_p).value for loop in loops[1:])  # type: ignore[arg-type]
        entries = zip(codes, map(memory.address, self._tables))
        for place, program in self._programs.items():
            table = [len(program), len(self.frames.columns)]
            for sweep in program:
                table += sweep.steps, len(sweep.tracks)
                table += itertools.chain(*itertools.islice(entries, len(sweep.tracks)))  # type: ignore[arg-type]
            self.calls[place] = np.array(table, np.uint64).tobytes()
        self.run_tiles = cast(cache.Loop, loops[0])
        return True

    def _add(self, sweep: Sweep, first: int) -> None:
        last = first + len(sweep.tracks) - 1
        for block, (born, dies) in self._lives.items() if sweep.step else ():
            fold = sweep.folds.get(block)
            self._sizes[block] = fold.nbytes if fold else self._sizes[block]
            # Passes that take turns all need their buffers at once, but for strips.
            if born <= last and first <= dies and not (fold and fold.is_strip):
                self._lives[block] = min(born, first), max(dies, last)
        boxes = list(map(self._box, sweep.tracks))
        fetches, prefetches = self._prefetching(sweep)
        for number, track in enumerate(sweep.tracks):
            call, loops, more = track.call, track.loops, prefetches[number]
            cells = call.cells(loops, track.swept)
            seams = tuple(sorted({seam for cell in cells for seam in cell.beyond}))
            patches = [*call.used, *([] for _ in more), *(call.used[x.leaf] for x in seams)]
            folded = tuple(
                k
                for k, used in enumerate(patches)
                if any(x.block.number in sweep.folds for x in used)
            )
            walks = call.walks(loops[-1]).ljust(len(patches), "u")
            fetched = (*fetches[number], *range(len(call.operands), len(walks) - len(seams)))
            # A stencil prefetches into the first cache, unless it does so for an earlier pass.
            is_near = len(loops) > 1 and bool(call.stencil(loops, track.swept))
            is_near = is_near and bool(set(fetches[number]) - set(_broadcast(track)))
            once = next((k for k, x in enumerate(loops) if x.longest > 1), len(loops))
            nest = Loops(
                walks, len(loops), track.swept, folded, fetched, once, seams=seams, is_near=is_near
            )
            self.requests.append(call.request(nest, loops))
            entries = [
                [self._entry(sweep, number, boxes, patch, is_near) for patch in patches]
                for patches in call.operands
            ]
            table = list(Header(len(cells), boxes[number], sweep.step, track.lag))
            for cell in cells:
                table += itertools.chain(*cell.sides, *map(list.__getitem__, entries, cell.holders))
                table += itertools.chain(*more)
                for seam in seams:
                    table += _beyond(
                        cell, seam, entries[seam.leaf], call.dtypes[seam.leaf].itemsize
                    )
            self._tables.append(np.array(table, np.int64))

    def _box(self, track: Track) -> int:
        """The column of the frame at which its loops' bounds start."""
        bounds = [end for loop in track.loops for end in loop.span(track.call.spans)]
        bounds[1] = bounds[1] * has_elements(track.call.spans)
        return self.frames.add(*bounds)

    def _entry(
        self, sweep: Sweep, number: int, boxes: Sequence[int], patch: Patch, is_near: bool
    ) -> list[int]:
        track = sweep.tracks[number]
        rows = sweep.step + track.lag  # to the next window of the pass that is furthest on
        ahead = _AHEAD if track.swept is None else rows * track.loop.stride(patch)
        if is_near and (pitch := track.loops[-2].stride(patch)):
            row = track.loops[-1].longest * abs(track.loops[-1].stride(patch))
            row = min(abs(pitch), row or abs(pitch))  # bytes of it in a tile
            ahead = (_ROWS_AHEAD + -(-_AHEAD // row)) * pitch if row < _NEAR else _AHEAD
        entry = Entry(*patch.block, patch.offset, ahead)
        fold = sweep.folds.get(patch.block.number)
        if not (fold and (access := fold.accesses.get((number, patch)))):
            return [*entry, *(loop.stride(patch) for loop in track.loops)]
        # A strip's rows are counted from this pass's own start, and a ring's from its writer's.
        origin = number if fold.is_strip else fold.writer
        entry = entry._replace(
            row=0 if fold.is_strip else access.shift,
            first=boxes[origin] + 2 * (sweep.tracks[origin].swept or 0),
            turns=-fold.rows,
            back=-fold.pitch,
        )
        if fold.spared:
            shift = self.frames.columns[entry.shift] - fold.spared * access.plane
            entry = entry._replace(shift=self.frames.add(shift))
        return [*entry, *(fold.stride(loop, patch) for loop in track.loops)]

    def _prefetching(self, sweep: Sweep) -> tuple[list[list[int]], list[list[list[int]]]]:
        """For each pass, the operands that it prefetches, and the entries of those that it fetches
        for others. A product has work to do meanwhile, where a light pass would only wait."""
        tracks, fetched = sweep.tracks, list[Patch]()
        own = [self._fetched_by(track, fetched) for track in tracks]
        prefetches: list[list[list[int]]] = [[] for _ in tracks]
        for helper, entries in zip(tracks, prefetches):
            for track, operands in zip(tracks, own) if type(helper.call) is Product else ():
                for k in list(operands) if type(track.call) is not Product else ():
                    patch = track.call.main(k)
                    strides = _strides_as_factor(track, patch, helper)
                    if strides and len(entries) < _MOST_PREFETCHES:
                        operands.remove(k)
                        shift = self.frames.columns[patch.block.shift] + track.start(patch)
                        column = self.frames.add(
                            shift - sum(map(operator.mul, helper.starts, strides))
                        )
                        # A strip that is not aligned reaches into one more line.
                        ahead = (sweep.step + helper.lag - track.lag) * strides[-1] + _LINE
                        entries.append(
                            [*Entry(patch.block.number, column, patch.offset, ahead), *strides]
                        )
        return own, prefetches

    def _fetched_by(self, track: Track, fetched: list[Patch]) -> list[int]:
        """A formula's broadcast operands come from the last cache, and would only hold up those
        from memory. So each is left to a later pass that reads it, and has no others to fetch."""
        call, operands = track.call, range(len(track.call.operands))
        broadcast = _broadcast(track)
        own = [k for k in operands if k not in broadcast and self._fetches(call, k, fetched)]
        others = (k for k in broadcast if track.lag and self._fetches(call, k, fetched))
        return own or list(itertools.islice(others, 1))

    def _fetches(self, call: Pass, k: int, fetched: list[Patch]) -> bool:
        """Whether an operand is the first in its sweep to bring some of a large array."""
        patch, aliases = call.main(k), self._lowered.aliases
        block = aliases.get(patch.block.number, patch.block.number)
        if self._lowered.storage.arrays.get(block, 0) <= _CACHED or call.dtypes[k].itemsize < 4:
            return False
        for other in fetched:
            is_same = aliases.get(other.block.number, other.block.number) == block
            if is_same and abs(other.offset - patch.offset) < _NEAR:
                return False
        fetched.append(patch)
        return True


def _broadcast(track: Track) -> list[int]:
    """Return the operands of a formula over whole rows that it reads again and again."""
    call = track.call
    return [
        k
        for k in (range(len(call.operands)) if type(call) is Map and not track.has_strips else ())
        if any(n > 1 and not step for n, step in zip(call.shape, call.main(k).strides))
    ]


def _beyond(cell: Cell, seam: Seam, entries: list[list[int]], itemsize: int) -> list[int]:
    """The entry and the strides of a leaf's patch across a seam. If a cell has no such seam, it is
    put at the very end of the row."""
    nothing = cell.holders[seam.leaf], cell.sides[-1][not seam.is_start]
    holder, column = cell.beyond.get(seam, nothing)
    words, fields = entries[holder], len(Entry._fields)
    entry, (*outer, along) = Entry(*words[:fields]), words[fields:]
    # A patch that is one element wide may have any stride, and is given that of the others.
    offset = entry.offset + (column - seam.is_start) * (along - itemsize)
    return [*entry._replace(offset=offset, seam=column), *outer, itemsize]


def _strides_as_factor(track: Track, patch: Patch, product: Track) -> list[int] | None:
    """Along each of a product's loops, if an operand's strips are shaped like its long factor's."""
    *outer, terms, columns = product.loops
    down = [x for x in track.loops[:-1] if x.longest > 1 and x.stride(patch)]
    size = columns.stride(product.call.writes[0])
    is_alike = track.loop.stride(patch) == size and [x.longest for x in down] == [terms.longest]
    if not (is_alike and track.has_strips and product.has_strips):
        return None
    return [*(0 for _ in outer), down[0].stride(patch), size]
