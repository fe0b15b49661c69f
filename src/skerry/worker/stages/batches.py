"""Taking a stage's tiles in batches, whose spilled operands and results pass through buffers.

The runs of each file that a batch uses are read, its tiles run on them as on any array in memory,
and the runs that hold their cells are written. A result that takes an operand's file shares its
buffer, just as it would share its memory.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.plan.stages import Stage
from skerry.units import GiB, MiB
from skerry.worker import spill_buffers
from skerry.worker.shields import RUN
from skerry.worker.spill import failure_of, pages_of, spill
from skerry.worker.spill_buffers import SpillBuffer, can_be_buffered
from skerry.worker.stages.boxes import stopping_point
from skerry.worker.stages.forms import Form
from skerry.worker.stages.patches import Block, covering, dense_strides
from skerry.worker.stages.storage import FIRST_INPUT
from skerry.worker.stages.writeback import Read

_SMALLEST, _LARGEST = 2 * MiB, 64 * MiB  # bytes in a batch. A small one stays in the cache
_WASTE = 1.08  # a batch is the smallest that reads no more than so many times the least
_MOST_PASSES = 6  # over its files. Tiles that would take more are too scattered for whole runs
_MOST_STRETCHES = 2**18  # of memory, in the tiles of a batch. Their runs are found all at once
_MOVES_A_READ = 5  # A run that stays for the next batch is moved, which is so many times quicker.
_MOST_KNOWN = 1 * GiB  # of files, whose batches are remembered
_NO_RUNS = np.empty(0, np.int64)


class _Access:
    """The stretches of a block of memory that each tile reads or writes through one patch."""

    def __init__(self, read: Read, grid: tuple[int, ...]) -> None:
        (box, _, self._offset, strides), spans, self._itemsize = read
        # For each dimension, the densest first: its stride, and each tile's start and length.
        self._sides: list[tuple[int, np.ndarray, np.ndarray]] = []
        for span, (a, b), stride in zip(spans, box, strides, strict=True):
            start = np.clip(span.start, a, b)
            self._sides.append((stride, start, np.maximum(np.minimum(span.stop, b) - start, 0)))
        self._sides.sort(key=lambda side: abs(side[0]))
        # Dimensions that leave no gap of a run are within a stretch. The others repeat it.
        self._reach, self._within, self.stretches = self._itemsize, 0, 1
        for stride, _, lengths in self._sides:
            if abs(stride) <= self._reach + RUN:
                self._reach += abs(stride) * max(0, int(lengths.max()) - 1)
                self._within += 1
            else:
                self.stretches *= int(lengths.max())
        self.largest = self.stretches * max(self._reach, RUN)  # bytes for one tile
        elements = math.prod(lengths for *_, lengths in self._sides)
        self.busiest = int(np.broadcast_to(elements, grid).argmax())  # a tile that has about that

    def runs(self, own: Callable[[np.ndarray], Any]) -> np.ndarray:
        """Rows of the first run of each stretch and the one after its last. `own` takes some
        tiles' numbers from an array over the grid, as a column, or as one if they are all alike."""
        starts: Any = self._offset
        reach: Any = self._itemsize
        is_busy: Any = True
        repeats = []
        for d, (stride, start, lengths) in enumerate(self._sides):
            last = own(lengths) - 1
            is_busy &= last >= 0
            starts += (own(start) + last * (stride < 0)) * stride
            if d < self._within:
                reach += abs(stride) * last
            else:
                repeats.append((abs(stride), last))
        if not np.any(is_busy):
            return np.empty((2, 0), np.int64)
        starts, reach, is_busy = (np.reshape(x, (-1, 1)) for x in (starts, reach, is_busy))
        for stride, last in repeats:
            steps = stride * np.minimum(np.arange(np.max(last) + 1), np.reshape(last, (-1, 1)))
            starts = starts[:, :, None] + steps[:, None, :]
            starts = starts.reshape(len(starts), -1)
        ends = np.array(
            np.broadcast_arrays(starts // RUN, (starts + reach - 1) // RUN + 1, is_busy)
        )
        return ends[:2, ends[2] > 0]


class _Runs(NamedTuple):
    used: np.ndarray
    written: np.ndarray


class _Traffic:
    """Which runs of its files a form's tiles use. A file has the number of its first block."""

    def __init__(self, stage: Stage, form: Form, files: frozenset[int]) -> None:
        lowered, self._grid = form.lowered, form.grid
        self.files = {k: k for k in files}  # of each block
        self.files |= {result: k for k, result in lowered.aliases.items() if k in files}
        self._reads, self._writes = (defaultdict[int, list[_Access]](list) for _ in range(2))
        reads = {read for call in lowered.calls for read in call.reads}
        if tile := lowered.tile:
            reads.add(Read(tile.patch, tile.spans, tile.dtype.itemsize))
        for read in (x for x in reads if x.patch.block.number in self.files):
            stopping_point()
            self._reads[self.files[read.patch.block.number]].append(_Access(read, form.grid))
        for place, cells in lowered.written_once().items():
            block = FIRST_INPUT + len(stage.inputs) + place
            shape, size = form.shapes[stage.sinks[place].slot], stage.results[place].dtype.itemsize
            if block in self.files:
                (patch,) = covering(shape, Block(block), 0, dense_strides(shape, size))
                self._writes[self.files[block]] = [_Access(Read(patch, cells, size), form.grid)]
        self._nbytes = sum(lowered.storage.arrays[k] + RUN for k in files)
        self._known: dict[range, dict[int, _Runs]] = {}
        self._sizes: dict[int, tuple[int, int] | None] = {}

    def runs(self, tiles: range) -> dict[int, _Runs]:
        """Of each file. A loop asks for the same batches on every turn."""
        if tiles not in self._known:
            if self._nbytes > _MOST_KNOWN or len(self._known) > _MOST_KNOWN // _SMALLEST:
                self._known.clear()
            self._known[tiles] = self._runs(tiles)
        return self._known[tiles]

    def _runs(self, tiles: range) -> dict[int, _Runs]:
        index, found = np.unravel_index(np.arange(tiles.start, tiles.stop), self._grid or 1), {}

        @cache
        def places(shape: tuple[int, ...]) -> np.ndarray:
            return np.ravel_multi_index(index, shape, "wrap")

        def own(column: np.ndarray) -> Any:
            return column.item() if column.size == 1 else column.take(places(column.shape))

        for file in set(self.files.values()):
            read, written = ([x.runs(own) for x in y[file]] for y in (self._reads, self._writes))
            found[file] = _Runs(_covered(read + written), _covered(written))
        return found

    def batch_size(self, room: int) -> tuple[int, int] | None:
        """The tiles in a batch, and the period with which batches begin afresh. None if one tile
        needs more `room` than there is, or if the files would be read too often."""
        if room not in self._sizes:
            self._sizes[room] = self._best_size(room)
        return self._sizes[room]

    def _price(self, batch: range, size: int, period: int) -> tuple[int, int]:
        """The bytes that a batch holds, and what it costs to hold them, in bytes that are read."""
        nbytes = _nbytes(runs := self._runs(batch))
        before = self._runs(_batch_of(batch.start - 1, size, period)) if batch.start else {}
        kept = RUN * sum(len(np.intersect1d(x.used, runs[k].used, True)) for k, x in before.items())
        return nbytes, nbytes - kept + kept // _MOVES_A_READ

    def _best_size(self, room: int) -> tuple[int, int] | None:
        groups = [x for x in (*self._reads.values(), *self._writes.values()) if x]
        every, count = [x for group in groups for x in group], math.prod(self._grid)
        if any(x.largest > room for x in every):
            return None
        samples = {max(group, key=lambda x: x.largest).busiest for group in groups}
        stretches, tried = sum(x.stretches for x in every), []
        for size, period in _sizes(self._grid):
            stopping_point()
            busy = {_batch_of(tile, size, period) for tile in samples}
            usual = {_batch_of(count * k // 7, size, period) for k in (2, 3, 5)}
            prices = {batch: self._price(batch, size, period) for batch in busy | usual}
            if (nbytes := max(held for held, _ in prices.values())) > room:
                break
            cost = count * sum(prices[x][1] for x in usual) // sum(map(len, usual))
            tried.append((cost, nbytes, (size, period)))
            if 2 * size * stretches > _MOST_STRETCHES:
                break
        if not tried or (least := min(tried)[0]) > _MOST_PASSES * self._nbytes:
            return None
        good = [x for x in tried if x[0] <= _WASTE * least]
        return next((x for x in good if x[1] >= _SMALLEST), good[-1])[2]


_traffic = lru_cache(maxsize=32)(_Traffic)


class Batches:
    """The buffers for one run of a stage."""

    def __init__(
        self,
        stage: Stage,
        form: Form,
        traffic: _Traffic,
        buffers: dict[int, SpillBuffer],
        room: int,
    ) -> None:
        self.form, self._traffic, self._buffers, self._room = form, traffic, buffers, room
        # The slot of each block that is an array.
        self._slots = [-1, *range(len(stage.inputs)), *(sink.slot for sink in stage.sinks)]
        self._first_result = FIRST_INPUT + len(stage.inputs)

    def open(self, blocks: list[Any]) -> list[np.ndarray]:
        """Take those of the stage's blocks that are on disk, and return them."""
        self._blocks = list(blocks)
        self._buffers = {k: x for k, x in self._buffers.items() if can_be_buffered(blocks[k])}
        self._files = {k: x for k, x in self._traffic.files.items() if x in self._buffers}
        for file, buffer in self._buffers.items():
            buffer.open(blocks[file], is_new=file >= self._first_result)
        for block in (k for k in self._files if k >= self._first_result):
            spill.sealed(blocks[block])
        spill.unmap()
        return [blocks[k] for k in self._files]

    def cut(self, tiles: range) -> Iterator[range]:
        size, start = self._traffic.batch_size(self._room), tiles.start
        assert size
        while start < tiles.stop:
            batch = range(start, min(tiles.stop, _batch_of(start, *size).stop))
            # The size was chosen from a few batches, and others may need more.
            while len(batch) > 1 and _nbytes(self._traffic.runs(batch)) > self._room:
                batch = batch[: len(batch) // 2]
            yield batch
            start = batch.stop

    def hold(self, batch: range) -> dict[int, np.ndarray]:
        """Read what these tiles use, and return what stands in for each block."""
        runs = self._traffic.runs(batch)
        for file, buffer in self._buffers.items():
            buffer.hold(*runs[file])
        held = {block: self._buffers[file].bytes.view() for block, file in self._files.items()}
        for block, view in held.items():
            view.flags.writeable = self._blocks[block].flags.writeable
        return held

    def copy(self, values: np.ndarray, cell: np.ndarray) -> bool:
        """Write one cell of a result by itself. Returns False if that result has no buffer."""
        for file, buffer in self._buffers.items():
            if pages_of(self._blocks[file]) is pages_of(cell):
                buffer.hold(runs := buffer.runs_of([cell]), runs)
                buffer.shown(cell)[...] = values
                return True
        return False

    def flush(self) -> None:
        for buffer in self._buffers.values():
            buffer.flush()

    def errors(self) -> dict[int, Exception]:
        """By slot, for the arrays that are damaged or could not be written."""
        found = ((self._slots[k], self._buffers[x].error) for k, x in self._files.items())
        return {slot: error for slot, error in found if error}


def plan(stage: Stage, form: Form, shards: list[Any], spilled: Sequence[int]) -> Batches | None:
    """Batches for a stage, if all that it has on disk can pass through buffers. `spilled` has the
    bytes of each result that may be made there. Totals are left out, as they are written often."""
    on_disk = [k for k, x in enumerate(shards) if pages_of(x) and x.size and not failure_of(x)]
    once = {place for place, cells in form.lowered.written_once().items() if cells}
    sizes = {FIRST_INPUT + k: shards[k].nbytes for k in on_disk}
    for place, (nbytes, given) in enumerate(zip(spilled, stage.over)):
        if given in on_disk and place not in once:
            return None
        if given is None and nbytes and place in once:
            sizes[FIRST_INPUT + len(shards) + place] = nbytes
    if not (sizes and all(can_be_buffered(shards[k]) for k in on_disk)):
        return None
    in_memory = (
        spec.shard_bytes
        for spec, given, nbytes in zip(stage.results, stage.over, spilled)
        if given is None and not nbytes
    )
    # A buffer keeps some pages beyond its batch. Rounding leaves a loop's turns the same batches.
    room = spill.room_for_buffers(stage.scratch + sum(in_memory)) * 2 // 3
    room = min(_LARGEST, room - room % _SMALLEST)
    traffic = _traffic(stage, form, frozenset(sizes))
    buffers = traffic.batch_size(room) and spill_buffers.reserved(sizes)
    return Batches(stage, form, traffic, buffers, room) if buffers else None


def _sizes(grid: Sequence[int]) -> Iterator[tuple[int, int]]:
    """Ever larger boxes of tiles that follow one another, each with the tiles in its loop."""
    inner = 1
    for length in reversed(grid):
        turns = 1
        while turns < length:
            parts = -(-length // turns)
            yield inner * -(-length // parts), inner * length
            turns *= 2
        inner *= length
    yield inner, inner


def _batch_of(tile: int, size: int, period: int) -> range:
    start = tile - tile % period % size
    return range(start, min(start + size, tile - tile % period + period))


def _nbytes(runs: dict[int, _Runs]) -> int:
    return RUN * sum(len(x.used) for x in runs.values())


def _covered(stretches: list[np.ndarray]) -> np.ndarray:
    """The runs in any of these stretches, in order."""
    if not (stretches and (ends := np.concatenate(stretches, axis=1)).size):
        return _NO_RUNS
    firsts, stops = ends[:, ends[0].argsort()]
    firsts[1:] = np.maximum(firsts[1:], np.maximum.accumulate(stops)[:-1])
    counts = np.maximum(stops - firsts, 0)
    return np.repeat(firsts - (counts.cumsum() - counts), counts) + np.arange(counts.sum())
