"""A stage, lowered for one size of tile, and the choice between its plain and its compiled nest."""

import itertools
import math
import time
from functools import cached_property, lru_cache

from skerry.plan.stages import Patches, Stage
from skerry.units import MiB
from skerry.worker.context import Worker
from skerry.worker.loops import cache
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Boxes, Shapes, stopping_point
from skerry.worker.stages.lowering import Lowered, lower, overlapping
from skerry.worker.stages.nests import CompiledNest, Nest
from skerry.worker.stages.passes import Pass

# What a step costs on NumPy, roughly, in seconds: for each call, and for each element.
_CALL, _ELEMENT = 1.5e-6, 5e-10
# On so many elements NumPy is so many times slower, since its temporaries are fresh pages.
_LARGE_TILE, _CLEARING = 2**17, 4
WORTH_COMPILING = 2e-3  # once NumPy would have spent this long on a stage, in all of its runs
_WORTH_WAITING = 5e-3  # if NumPy would take this long over one run
WORTH_SWEEPING = 5e-3  # the same, for each of its calls: planning a sweep takes a tenth of this
_COMPILING, _READING = 0.015, 0.002  # a loop
_CROWDED = 2  # NumPy is so many times slower when all of a machine's cores are at it
_LONGEST_WAIT, _POLL = 5.0, 1e-3
WORTH_A_THREAD = 2**19  # elements of the largest member
_ELEMENTS_A_CALL = 2**22  # after so many, a worker looks for a cancellation
# Beyond the scratch that the driver has allowed for, threads may use this or a share of a shard.
_SPARE, _SPARE_SHARE, _LEAST_SCRATCH = 4 * MiB, 32, MiB // 2
_PARTS_A_THREAD = 16, 4  # the most that cost nothing, so that a fast thread can help a slow one
WIDE_TILES = 16  # for each core, at the least

_boxes = lru_cache(maxsize=2)(Boxes)  # `wide` infers those that a form then needs


class Form:
    def __init__(
        self,
        stage: Stage,
        rank: int,
        extents: tuple[int, ...],
        cores: int,
        buffered: frozenset[int],
    ) -> None:
        boxes = _boxes(stage, rank, extents)
        self.extents, self.grid, self.shapes = extents, boxes.grid, boxes.shapes
        self.count = math.prod(self.grid)
        tile = self.tile = _elements_in_a_tile(stage, boxes)
        self.tiles_a_call = max(1, _ELEMENTS_A_CALL // max(1, tile))
        spare = self._spare = max(_SPARE, max(x.shard_bytes for x in stage.specs) // _SPARE_SHARE)
        fitting = 1 + spare // _LEAST_SCRATCH
        parts = max(1, min(cores, self.count, fitting, self.count * tile // WORTH_A_THREAD))
        stopping_point()
        self.lowered = lower(stage, rank, boxes, parts, buffered)
        # Cells that two parts use wait until both have ended, and might be most of the result.
        if parts > 1 and sum(self.lowered.storage.shared.values()) > stage.scratch + spare:
            self.lowered = lower(stage, rank, boxes, 1, buffered)
        self._threads = len(self.lowered.parts)
        for ratio in _PARTS_A_THREAD if self._threads > 1 and self.lowered.is_parallel else ():
            stopping_point()
            count = ratio * self._threads
            if count > min(self.count, self.count * tile // WORTH_A_THREAD):
                continue
            if _is_as_good(finer := lower(stage, rank, boxes, count, buffered), self.lowered):
                self.lowered = finer
                break
        self._allowed = stage.scratch + _SPARE
        each = _ELEMENT * (_CLEARING if tile >= _LARGE_TILE else 1)
        self._seconds = self.count * sum(
            call.weight
            * (_CALL * len(call.regions) + each * math.prod(x.longest for x in call.spans))
            for call in self.lowered.calls
            if isinstance(call, Pass) and call.compiles
        )
        self._spent, self._has_waited = 0.0, False
        self._linked: CompiledNest | None = None

    def nest(self, worker: Worker) -> Nest:
        """The best that is ready for the next run. A better one is made once the runs repay it."""
        self._spent += self._seconds
        if self._seconds and self._spent >= WORTH_COMPILING:
            wanted = self._link(self._spent)
            if not (self._linked or self._has_waited) and self._seconds >= _WORTH_WAITING:
                self._wait(wanted, worker)
                self._link(self._spent)
                self._has_waited = True
        return self._linked or self._plain

    def ask(self) -> None:
        if not self._linked and self._seconds >= _WORTH_WAITING:
            self._link(self._spent + self._seconds)

    def _link(self, spent: float) -> CompiledNest:
        is_swept = spent >= WORTH_SWEEPING * len(self.lowered.calls)
        wanted = self._swept if is_swept else self._unswept
        if wanted is not self._linked and wanted.link():
            self._linked = wanted
        return wanted

    def _wait(self, wanted: CompiledNest, worker: Worker) -> None:
        """If compiling would take longer than NumPy, wait only as if the code were on disk."""
        coming = set(filter(cache.is_coming, wanted.requests))
        is_worth_it = self._seconds > _COMPILING * cache.longest_queue(coming)
        patience = _CROWDED * self._seconds if is_worth_it else _READING * len(coming)
        give_up = time.monotonic() + min(patience, _LONGEST_WAIT)
        while (coming := set(filter(cache.is_coming, coming))) and time.monotonic() < give_up:
            worker.cancellation_point()
            worker.note_work()
            time.sleep(_POLL)

    def shares(self, nest: Nest) -> list[range]:
        """The tiles that each thread begins with: whole parts, among as many as have room."""
        parts = self.lowered.parts
        count = min(
            self._threads, 1 + self._spare // max(1, nest.scratch + self.lowered.temporaries)
        )
        # Each thread would keep pages of a spilled array in memory.
        count = count if self.lowered.is_parallel and not spill.mapped else 1
        starts = [parts[k * len(parts) // count].start for k in range(count)]
        return list(itertools.starmap(range, itertools.pairwise([*starts, self.count])))

    @cached_property
    def _plain(self) -> Nest:
        return Nest(self.lowered)

    @cached_property
    def _unswept(self) -> CompiledNest:
        return CompiledNest(self.lowered, is_swept=False)

    @cached_property
    def _swept(self) -> CompiledNest:
        nest = CompiledNest(self.lowered, is_swept=True)
        fits = nest.scratch <= self._allowed or nest.scratch <= self._plain.scratch
        return nest if fits else self._unswept


def _elements_in_a_tile(stage: Stage, boxes: Boxes) -> int:
    """Of its largest member. A halo's box is all of it, of which a tile reads only a little."""
    halos = {operands[-1] for step, operands in stage.members if type(step) is Patches}
    needed = (spans for slot, spans in boxes.needed.items() if slot not in halos)
    return max(math.prod([span.longest for span in spans]) for spans in needed)


def _is_as_good(finer: Lowered, coarse: Lowered) -> bool:
    """Each part has its own totals, and its own ring of cells that wait."""
    ours, theirs = (sum(x.storage.shared.values()) for x in (finer, coarse))
    is_alike = list(map(_kind, finer.calls)) == list(map(_kind, coarse.calls))
    is_alike &= bool(finer.last_copies) == bool(coarse.last_copies)
    return finer.is_parallel and is_alike and ours <= theirs + _LEAST_SCRATCH


def _kind(call: object) -> tuple[type, bool]:
    return type(call), isinstance(call, Pass) and call.has_lanes


class WideForm(Form):
    """Its tiles would be too large for NumPy, so it runs only once it has been compiled and swept.
    All that it then needs is a few rows of each."""

    def fits(self, stage: Stage) -> bool:
        is_native = all(isinstance(x, Pass) and x.compiles for x in self.lowered.calls)
        is_large = self._seconds >= WORTH_SWEEPING * len(self.lowered.calls)
        if not (is_native and is_large) or self.lowered.last_copies:
            return False
        return self._swept.scratch + sum(self.lowered.storage.shared.values()) <= stage.scratch

    def is_ready(self, worker: Worker) -> bool:
        if not (self._link(self._seconds) is self._linked or self._has_waited):
            self._wait(self._swept, worker)
            self._link(self._seconds)
            self._has_waited = True
        return self._linked is self._swept


# A loop's stages are used again and again, but a long program must not fill a worker with them.
form = lru_cache(maxsize=256)(Form)


@lru_cache(maxsize=256)
def wide(stage: Stage, rank: int, extents: tuple[int, ...], cores: int) -> WideForm | None:
    """Tiles that read their neighbours' cells must wait in a ring, and be copied over the input.
    With the innermost loop uncut they may have no neighbours, and so be written in place."""
    if not extents or stage.released or all(given is None for given in stage.over):
        return None
    if any(step.is_file or step.foreign for step, _ in stage.members):
        return None
    *outer, turns = Shapes(stage, rank).count_tiles(extents)
    if turns == 1 or math.prod(outer) < WIDE_TILES * cores:
        return None
    whole = (*extents[:-1], extents[-1] * turns)
    if not overlapping(stage, _boxes(stage, rank, extents)):
        return None
    if overlapping(stage, _boxes(stage, rank, whole)):
        return None
    candidate = WideForm(stage, rank, whole, cores, frozenset())
    return candidate if candidate.tile <= _ELEMENTS_A_CALL and candidate.fits(stage) else None


def is_large(stage: Stage) -> bool:
    """Whether it might be worth waiting for, as far as can be told without lowering it."""
    largest = max(x.shard_bytes // x.dtype.itemsize for x in stage.specs if x.dtype.itemsize)
    return _ELEMENT * largest * len(stage.members) >= _WORTH_WAITING
