"""Moving the elements that a mask selects by runs, with no index for each. See journal/runs.md.

Those of one stretch of a shard are consecutive in the list of all that are selected. So they travel
packed, and only each run's start and length go with them.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim
from skerry.layout.tiles import Box, extent, tiles
from skerry.ops.group import Group
from skerry.ops.routing import Wave, wave_distances
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import read, read_contiguous
from skerry.worker.loops import copies
from skerry.worker.spill import spill


class Piece(NamedTuple):
    """A box of a mask, which is unbroken in C order."""

    box: Box
    rows: range  # its elements' numbers in the shard
    done: int  # how many before those are selected


class Tile(NamedTuple):
    box: Box
    start: int  # its first element's number in the shard
    items: slice  # those that it selects, among its batch's


class Batch(NamedTuple):
    tiles: list[Tile]
    items: range  # among all that this worker selects
    spent: Sequence[range] = ()  # rows that no later batch needs


class Runs:
    """The operands are those of `masks.ByCount`, and `listed` is how the list is cut."""

    def __init__(
        self, worker: Worker, operands: Sequence[Any], pieces: list[Piece], listed: Dim, limit: int
    ) -> None:
        (self._mask, totals, ends), self._pieces, self._limit = operands, pieces, limit
        self._group, self._cuts = Group(worker, listed.axes), np.array(listed.cuts)
        stops = np.cumsum(totals)
        self._firsts, self._shifts = stops - totals, ends - stops
        # Where each member's part of the list begins, among the items here.
        reached = ends.searchsorted(self._cuts[:-1], "right")
        within = np.maximum(0, self._cuts[:-1] - np.append(ends - totals, listed.size)[reached])
        self._owned = np.maximum.accumulate(np.append(0, stops)[reached] + within)

    def push(self, fill: Callable[..., None], out: np.ndarray) -> Iterator[Batch]:
        """Each batch, once it is in `out`. `fill(tile, mask, items)` makes one tile's items."""
        for batch, runs, waves in self._rounds():
            items = np.empty((len(batch.items), *out.shape[1:]), out.dtype)
            for tile, mask in self._masks(batch):
                fill(tile, mask, items[tile.items])
            for of_runs, of_items in waves:
                places, arrived = of_runs.forward(runs), of_items.forward(items)
                if _is_sound(_are_within(places, out)):
                    copies.join_runs(out, places, arrived, back=True)
            yield batch

    def pull(self, source: np.ndarray, out: np.ndarray) -> None:
        """Replace the selected elements of `out` by the list's. `source` is this part of that."""
        for batch, runs, waves in self._rounds():
            items = np.empty(len(batch.items), out.dtype)
            for of_runs, of_items in waves:
                places = of_runs.forward(runs)
                answers = np.empty(places[:, 1].sum(), out.dtype)
                if _is_sound(_are_within(places, source)):
                    copies.join_runs(source, places, answers)
                of_items.back(answers, items)
            for tile, mask in self._masks(batch):
                dense = np.ascontiguousarray(into := out[tile.box])
                copies.pack(dense, mask, items[tile.items], back=True)
                if dense is not into:
                    into[...] = dense

    def _masks(self, batch: Batch) -> Iterator[tuple[Tile, np.ndarray]]:
        for tile in batch.tiles:
            mask = read_contiguous(self._mask, tile.box)
            if _is_sound(np.count_nonzero(mask) == tile.items.stop - tile.items.start):
                yield tile, mask

    def _rounds(self) -> Iterator[tuple[Batch, np.ndarray, list[list[Wave]]]]:
        """Like `routing.rounds`. Each of its waves is a pair: for the runs, and for their items."""
        group, batches, idle = self._group, self._batches(), Batch([], range(0))
        upcoming, more = next(batches, idle), True
        with memory.recycling():
            while more:
                spill.trim()
                batch, upcoming = upcoming, next(batches, idle)
                runs, ends = self._runs(batch.items)
                incoming = group.transpose(np.diff(ends).T.copy()).T
                more, spans = wave_distances(group, incoming[1], upcoming is not idle, self._limit)
                yield (
                    batch,
                    runs,
                    [[Wave(group, d, *x) for x in zip(ends, incoming)] for d in spans],
                )

    def _batches(self) -> Iterator[Batch]:
        """Tiles are pooled, so that a sparse mask takes few rounds."""
        for outer, rows, done in self._pieces:
            pool, start, count = list[Tile](), rows.start, 0
            for inner in tiles(extent(outer), max(1, self._limit // 2)):
                box = tuple(
                    slice(a.start + b.start, a.start + b.stop) for a, b in zip(outer, inner)
                )
                hits = int(np.count_nonzero(read(self._mask, box)))
                if count + hits > self._limit:
                    yield Batch(pool, range(done, done := done + count))
                    pool, count = [], 0
                pool += [Tile(box, start, slice(count, count := count + hits))] * bool(hits)
                start += math.prod(extent(box))
            yield Batch(pool, range(done, done + count), [rows])

    def _runs(self, items: range) -> tuple[np.ndarray, np.ndarray]:
        """Each run's start in its owner's part, and its length. Then where each member's runs
        begin and end among these, and its items among the batch's."""
        bounds = np.append(self._owned.clip(items.start, items.stop), items.stop)
        first, last = self._firsts.searchsorted([items.start, items.stop])
        edges = np.sort(np.append(self._firsts[first:last].clip(items.start, items.stop), bounds))
        edges = edges[np.diff(edges, prepend=-1) > 0]
        starts = edges[:-1]
        owners, stretches = (x.searchsorted(starts, "right") - 1 for x in (bounds, self._firsts))
        places = starts + self._shifts[stretches] - self._cuts[owners]
        ends = np.array([edges.searchsorted(bounds), bounds - items.start])
        return np.stack([places, np.diff(edges)], 1), ends


def _are_within(runs: np.ndarray, part: np.ndarray) -> Any:
    starts, lengths = runs.T
    return ((starts >= 0) & (starts <= len(part) - lengths)).all()


def _is_sound(holds: Any) -> bool:
    """A disk may have damaged the mask or its counts. The step must go on, as others wait."""
    if not holds:
        spill.error = spill.error or spill.damaged("a mask does not match its counts")
    return bool(holds)
