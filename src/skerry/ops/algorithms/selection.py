"""Finding the k-th smallest of all the members' elements, without moving any of them."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Layout
from skerry.layout.tiles import TILE, tiles
from skerry.ops.algorithms.group import Group
from skerry.ops.ordering.quantiles import Quantiles
from skerry.worker import memory
from skerry.worker.context import Worker

_FEW_RANGES = 8  # up to this many, comparing a tile with each beats sorting it
_FEW_ELEMENTS = 2**12  # up to this many, sharing them beats the rounds of `select`


def select(group: Group, run: np.ndarray, targets: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The element at each target place in the merged order, and how many of `run` come before it.

    Each member's `run` is sorted. Equal elements are ordered by member and then by position, so
    every place is exact however many are equal. It is a quickselect for all targets at once.
    """
    count = len(targets)
    total = group.all_reduce(np.array([len(run)]), np.add)[0]
    values, cuts = np.zeros(count, run.dtype), np.full(count, len(run))
    low, high, below, above = (np.full(count, n) for n in (0, len(run), 0, total))
    offer = np.dtype([("draw", "f8"), ("member", "i8"), ("position", "i8"), ("value", run.dtype)])
    rng, left = np.random.default_rng(group.own), np.flatnonzero(targets < total)
    for step in itertools.count(1):
        if not len(left):
            break
        # Aiming is quickest if the runs are alike, and chance guards against the other cases.
        width, aim = (high - low)[left], (targets - below + 0.5)[left] / (above - below)[left]
        offers, some = np.zeros(len(left), offer), width > 0
        share = aim if step % 3 else rng.random(len(left))
        offers["position"] = low[left] + np.minimum((share * width).astype(np.int64), width - 1)
        offers["value"][some], offers["member"] = run[offers["position"][some]], group.own
        offers["draw"] = np.where(some, rng.exponential(size=len(left)) / width.clip(1), np.inf)
        pivot = group.all_reduce(offers, lambda a, b: np.where(b["draw"] < a["draw"], b, a))

        value, mine = pivot["value"].copy(), pivot["member"] == group.own
        before = np.where(
            pivot["member"] < group.own, run.searchsorted(value), run.searchsorted(value, "right")
        )
        before[mine] = pivot["position"][mine]
        place = group.all_reduce(before, np.add)
        values[left], cuts[left] = value, before
        early, late = place < targets[left], place > targets[left]
        low[left[early]], below[left[early]] = (before + mine)[early], place[early] + 1
        high[left[late]], above[left[late]] = before[late], place[late]
        left = left[early | late]
    return values, cuts


@dataclass(frozen=True)
class LongQuantiles:
    """Quantiles of lines that are too long to bring whole, in two passes over each.

    A sample cuts the values into ranges, and the first pass counts them. The second keeps only
    the few ranges in which a quantile lies, and `select` finishes among those.
    """

    quantiles: Quantiles
    layout: Layout

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        own, axes = self.quantiles, self.quantiles.axes
        group = Group(worker, tuple(a for d in axes for a in self.layout.dims[d].axes))
        length = math.prod(self.layout.shape[d] for d in axes)
        lines = np.moveaxis(shards[0], axes, range(-len(axes), 0))
        out = memory.empty((len(own.q), *lines.shape[: lines.ndim - len(axes)]), own.dtype)
        for index in np.ndindex(out.shape[1:]):
            out[(slice(None), *index)] = self._of_line(group, lines[index], length)
        return [out]

    def _of_line(self, group: Group, line: np.ndarray, length: int) -> np.ndarray:
        own = self.quantiles
        size = min(line.size, -(-max(4096, 32 * group.size) * line.size // length))
        drawn = np.random.default_rng(group.own).integers(max(1, line.size), size=size)
        sample = group.concatenate(line.flat[drawn])
        marks = np.unique(sample[~np.isnan(sample)])
        # Elements before each mark and up to it, and last of all, those that are not NaN.
        counts = np.zeros(2 * len(marks) + 1, np.int64)
        for tile in map(_sorted, _tiles(line)):
            counts[:-1:2] += tile.searchsorted(marks)
            counts[1::2] += tile.searchsorted(marks, "right")
            counts[-1] += len(tile) - (np.isnan(tile).sum() if np.isnan(tile[-1]) else 0)
        counts = group.all_reduce(counts, np.add)
        if counts[-1] < (1 if own.skip_nan else length):
            return np.full(len(own.q), np.nan)

        *neighbours, weight = own.neighbours(counts[-1:])
        targets = np.concatenate(neighbours)
        slot, found = counts.searchsorted(targets, "right"), np.empty(len(targets), line.dtype)
        on_mark = slot % 2 == 1
        found[on_mark] = marks[slot[on_mark] // 2]
        slots, which = np.unique(slot[~on_mark], return_inverse=True)
        if len(slots):
            sizes = np.diff(counts, prepend=0)[slots]
            pieces = [x for tile in _tiles(line) for x in _between(tile, marks, slots // 2)]
            kept = memory.meter.count(np.concatenate([np.empty(0, line.dtype), *pieces]))
            places = targets[~on_mark] + (np.cumsum(sizes) - counts[slots])[which]
            if sizes.sum() <= _FEW_ELEMENTS:
                found[~on_mark] = np.sort(group.concatenate(kept))[places]
            else:
                kept.sort()
                found[~on_mark] = select(group, kept, places)[0]
        return own.between(found[: len(own.q)], found[len(own.q) :], weight)


def _tiles(line: np.ndarray) -> Iterator[np.ndarray]:
    line = line.transpose(np.argsort(np.abs(line.strides))[::-1])  # any order will do
    return (line[box].reshape(-1) for box in tiles(line.shape, 2 * TILE))


def _sorted(tile: np.ndarray) -> np.ndarray:
    return np.sort(tile, stable=tile.itemsize == 1)


def _between(tile: np.ndarray, marks: np.ndarray, ranges: np.ndarray) -> list[np.ndarray]:
    """The elements strictly between marks k - 1 and k, for each k of `ranges`."""
    if len(ranges) <= _FEW_RANGES and ranges[0] > 0 and ranges[-1] < len(marks):
        valid = tile[~np.isnan(tile)] if tile.dtype.kind == "c" else tile
        return [valid[(marks[k - 1] < valid) & (valid < marks[k])] for k in ranges]
    tile = _sorted(tile)
    starts = np.append(0, tile.searchsorted(marks, "right"))[ranges]
    stops = np.append(tile.searchsorted(marks), len(tile) - np.isnan(tile).sum())[ranges]
    return [np.concatenate([tile[start:stop] for start, stop in zip(starts, stops)])]
