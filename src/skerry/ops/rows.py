"""Reading and writing rows that other workers hold. All of advanced indexing comes down to these.

A *pairing* matches rows of one array, *here*, with rows of another, *there*. A task's operands are
the array here, the array there, and then the pairing's own; a result is left out.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Protocol

import numpy as np

from skerry.layout import Dim, Factor, Layout, Spec
from skerry.layout.tiles import TILE, Box, extent, inside, tiles
from skerry.ops.group import Group
from skerry.ops.lookups import combine_at
from skerry.ops.routing import BUFFERS, ITEM, Batch, Wave, batch_size, budget, numbers, rounds
from skerry.plan import Policy
from skerry.units import KiB
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import read, writable
from skerry.worker.loops.copies import take
from skerry.worker.spill import pages_of, spill

_PAGES_IN_ROW = 4  # the pages at a row's ends are shared, and cannot be freed with it
_SLABS = 4
_OWN_MESSAGE = 64 * KiB  # a row of this size is worth a message of its own
_LEAST_ROW = 16  # elements. Each slab routes the rows again, which would dwarf moving shorter ones


class Pairing(Protocol):
    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        """Batches of at most `limit` pairs, in the order of the rows here."""


@dataclass(frozen=True)
class ByIndex:
    """Its operands, one for each dimension there, broadcast to the rows here and are in bounds."""

    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        indices, start = np.broadcast_arrays(*shards), 0
        for box in tiles(indices[0].shape, limit):
            rows = [_from_front(read(x, box), dim.size) for x, dim in zip(indices, there)]
            for k, dim in enumerate(there):
                rows[k] = clipped(rows[k], dim.size) if pages_of(shards[k]) else rows[k]
            yield Batch(slice(start, start := start + len(rows[0])), *locate(there, rows))


def _from_front(index: np.ndarray, size: int) -> np.ndarray:
    index = index.astype(np.intp, copy=False).reshape(-1)
    return np.where(index < 0, index + size, index) if index.min() < 0 else index


def clipped(index: np.ndarray, size: int) -> np.ndarray:
    """For one that a disk may have damaged. The step must go on, as other ranks are waiting."""
    within = index.clip(0, max(0, size - 1))
    if (within != index).any():
        spill.error = spill.error or spill.damaged("an index is out of bounds")
    return within


@dataclass(frozen=True)
class Side:
    layout: Layout
    dims: tuple[int, ...]  # those that number its rows

    @property
    def axes(self) -> tuple[int, ...]:
        return tuple(axis for d in self.dims for axis in self.layout.dims[d].axes)

    @property
    def count(self) -> int:
        """The most rows that a worker has."""
        return math.prod(self.layout.dims[d].longest for d in self.dims)

    def renumbered(self, place: int, dims: Sequence[Dim]) -> "Side":
        """An array with the same rows, numbered instead by `dims`, which come at `place`."""
        rest = [dim for d, dim in enumerate(self.layout.dims) if d not in self.dims]
        layout = Layout(self.layout.mesh, [*rest[:place], *dims, *rest[place:]])
        return Side(layout, tuple(range(place, place + len(dims))))


@dataclass(frozen=True)
class Route:
    """The two sides' rows have the same shape, and are cut in the same way."""

    here: Side
    there: Side
    pairing: Pairing
    itemsize: int
    limit: int  # rows in a batch
    width: int  # elements of each row that travel at once
    local: bool = False  # every row is known to be paired with one on the same worker
    leading: int = 0  # so many first dimensions of both sides go a slab at a time

    def costs(self, paired: Side, label: int = 8) -> dict[str, Any]:
        """Its task's, if every row of `paired` crosses, and each piece of a row has a `label` of so
        many bytes. The result may run one slab ahead of the release of its source."""
        here, there, layout = self.here, self.there, paired.layout
        row = layout.largest // max(1, paired.count)
        pieces = 1 if row <= self.width else 3 * row // self.width
        moved = math.prod(layout.mesh) * paired.count * (row * self.itemsize + pieces * label)
        batch = min(self.limit, max(here.count, there.count) * layout.ways(there.axes))
        scratch = batch * (ITEM + BUFFERS * self.width * self.itemsize)
        slab = max(here.layout.largest, there.layout.largest) * self.itemsize // _SLABS
        lag = slab if self.leading else None
        return {"moved": 0 if self.local else moved, "scratch": scratch, "lag": lag}

    def slabs(self, source: np.ndarray, out: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Matching parts of the two sides. A donated source is freed behind them.

        Workers that exchange rows have the same leading dimensions, and so the same slabs.
        """
        shape = source.shape[: self.leading]
        releaser = memory.Releaser(source, [out]) if self.frees_slabs(source) else None
        for box in tiles(shape, max(1, math.prod(shape) // _SLABS)):
            yield inside(source, box), inside(out, box)
            if releaser:
                releaser.advance(source[box].size)

    def frees_slabs(self, source: np.ndarray) -> bool:
        return bool(self.leading) and can_free(source)

    def rounds(
        self, worker: Worker, shards: Sequence[Any], merge: bool = False
    ) -> Iterator[tuple[Batch, list[Wave]]]:
        dims = [self.there.layout.dims[d] for d in self.there.dims]
        batches = self.pairing(shards, dims, self.limit)
        if self.local:
            batches = (batch._replace(owner=None) for batch in batches)
        group = Group(worker, () if self.local else self.there.axes)
        with memory.recycling():  # long rows make buffers that the system would clear each time
            yield from rounds(group, batches, self.limit, np.dtype(np.intp), merge)


def route_for(
    here: Side,
    there: Side,
    pairing: Pairing,
    dtype: np.dtype,
    policy: Policy,
    local: bool = False,
    source: Side | None = None,
) -> Route:
    """A route whose batches fit the memory bound.

    If one side is the `source` of the other, which is new, the route may go in slabs.
    """
    nbytes = budget(policy, Spec(here.layout, dtype), Spec(there.layout, dtype))
    rest = {d: dim.longest for d, dim in enumerate(there.layout.dims) if d not in there.dims}
    # A row that is scattered through memory goes a little at a time, beside many others.
    together = math.prod(length for d, length in rest.items() if d > max(there.dims))
    row, leading = math.prod(rest.values()), min(here.dims + there.dims)
    width = min(row, max(together, 64), nbytes // (3 * BUFFERS * dtype.itemsize))
    in_slabs = (
        source is not None
        and policy.is_worth_releasing(source.layout.largest * dtype.itemsize)
        and math.prod(dim.longest for dim in source.layout.dims[:leading]) >= _SLABS
        and row >= _LEAST_ROW
    )
    width = max(1, min(width, row // _SLABS) if in_slabs else width)
    limit = batch_size(nbytes, width * dtype.itemsize, here.layout.ways(there.axes))
    local = local or not there.axes
    return Route(here, there, pairing, dtype.itemsize, limit, width, local, leading * in_slabs)


def can_free(shard: np.ndarray) -> bool:
    return memory.is_donated(shard) and shard.flags.c_contiguous and shard.size > 0


def one_split(layout: Layout, dims: Sequence[int]) -> Layout:
    """`layout` with all the axes of `dims` on the first of them that is long enough."""
    split = [layout.dims[d] for d in dims if layout.dims[d].axes]
    axes = sorted(axis for dim in split for axis in dim.axes)
    if not axes:
        return layout
    chosen = max(dims, key=lambda d: min(layout.shape[d], 8 * layout.ways(axes)))
    if split == [layout.dims[chosen]] and split[0].plain:
        return layout
    return layout.with_dims(
        Dim.balanced(dim.size, axes if d == chosen else (), layout.mesh) if d in dims else dim
        for d, dim in enumerate(layout.dims)
    )


def one_sender(side: Side) -> Side:
    """All of its rows on one of the workers that share them, who then sends them in order."""
    layout, (first, *_) = side.layout, side.dims
    cuts = 0, *[layout.shape[first]] * layout.ways(side.axes)
    rest = (Dim.whole(layout.shape[d]) for d in side.dims[1:])
    return side.renumbered(first, [Dim.cut(sorted(side.axes), cuts), *rest])


@dataclass(frozen=True)
class Pull:
    """`here[...] = there[...]`: integer indexing, and assignment through a mask."""

    route: Route
    fresh: bool  # the array here is new, and every row of it is paired
    once: bool = False  # no row there is wanted twice, so a donated one is freed once it is sent
    may_forget = trims = True

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        route, frees = self.route, self.once and _has_long_rows(shards[0])
        source, *operands = shards[not self.fresh :]
        if self.fresh:
            allocate = memory.untouched if frees or route.frees_slabs(source) else memory.empty
            out = allocate(route.here.layout.local_shape(worker.rank), source.dtype)
        else:
            out = writable(shards[0])
        for slab, into in route.slabs(source, out):
            spill.trim()
            is_paged = spill.is_crowding(slab) or spill.is_crowding(into)
            if not (frees or is_paged) and self._is_one_call(slab, operands):
                self._take(worker, slab, operands[0], into)
            else:
                self._fetch(worker, slab, operands, into, frees)
        return [out]

    def _fetch(
        self, worker: Worker, source: np.ndarray, operands: Any, out: np.ndarray, frees: bool
    ) -> None:
        route = self.route
        here, there = Rows(out, route.here.dims), Rows(source, route.there.dims)
        for batch, waves in route.rounds(worker, operands, merge=True):
            sent: list[np.ndarray] = []
            for box in tiles(here.shape, route.width):
                if math.prod(extent(box)) * out.itemsize >= _OWN_MESSAGE:
                    sent = _fetch_singly(here, there, batch, waves, box)
                    continue
                fetched, sent = np.empty((len(batch.there), *extent(box)), out.dtype), []
                for wave in waves:
                    wave.back(there.get(rows := wave.forward(batch.there), box), fetched)
                    sent += [rows] * frees
                values = fetched if batch.copies is None else fetched[batch.copies]
                here.set(batch.here, box, values)
            if frees:
                memory.usage.adjust(out, len(batch.there) * (size := source[0].nbytes))
                for row in np.concatenate(sent).tolist():
                    start = memory.address(source) + row * size
                    memory.give_back(source, start, start + size)

    def _is_one_call(self, source: np.ndarray, operands: list[np.ndarray]) -> bool:
        """Whether NumPy's `take` can do it all, with no large copy of either operand."""
        route, index = self.route, operands[0]
        return (
            route.local
            and self.fresh
            and isinstance(route.pairing, ByIndex)
            and len(operands) == 1
            and not pages_of(index)  # If it were damaged, wrapping it could take for ever.
            and route.here.dims == tuple(range(d := route.there.dims[0], d + index.ndim))
            and source.flags.c_contiguous
            and (index.size <= TILE or (index.dtype == np.intp and index.flags.c_contiguous))
        )

    def _take(self, worker: Worker, source: np.ndarray, index: np.ndarray, out: np.ndarray) -> None:
        layout, (d,) = self.route.there.layout, self.route.there.dims
        index = index.astype(np.intp, copy=False)
        if layout.dims[d].parts > 1:
            index = index - layout.dims[d].cuts[layout.part(d, worker.rank)]
        if out.size:
            source.take(index, d, out, mode="wrap")  # the default mode buffers `out`


def _fetch_singly(
    here: "Rows", there: "Rows", batch: Batch, waves: list[Wave], box: Box
) -> list[np.ndarray]:
    """Long rows go straight from one shard into the other. Gives those that were asked for here."""
    places = here.views(numbers(batch.here), box)
    entries = range(len(places)) if batch.copies is None else batch.copies.tolist()
    rooms = dict(zip(entries, places)).values()
    fetched = [x if x.flags.c_contiguous else np.empty(x.shape, x.dtype) for x in rooms]
    asked = []
    for wave in waves:
        asked.append(wave.forward(batch.there))
        answers = [np.ascontiguousarray(x, here.dtype) for x in there.views(asked[-1], box)]
        wave.back_singly(answers, fetched)
    for entry, place in zip(entries, places):
        if fetched[entry] is not place:
            place[...] = fetched[entry]
    return asked


@dataclass(frozen=True)
class Push:
    """`there[...] = here[...]`: selecting by a mask, repeating, and assignment by integers.

    Where rows meet, `combine` joins them. Without it, if `ordered`, the last one here wins: no
    dimension of the rows here may be split but one, which must be plain.
    """

    route: Route
    combine: np.ufunc | None = None
    ordered: bool = False
    may_forget = trims = True

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        side, out = self.route.here, writable(shards[1])
        here = Rows(np.broadcast_to(shards[0], side.layout.local_shape(worker.rank)), side.dims)
        for _ in self.send(worker, here.get, shards[2:], out):
            pass
        return [out]

    def send(self, worker: Worker, get: Any, operands: Any, out: np.ndarray) -> Iterator[Batch]:
        """Each batch, once it has gone. `get(rows, box)` gives a box of some rows here."""
        route = self.route
        there = Rows(out, route.there.dims)
        turns = Turns(route.here, worker.rank, there.count) if self.ordered else None
        for batch, waves in route.rounds(worker, operands):
            for box in tiles(there.shape, route.width):
                values = get(batch.here, box)
                for wave in waves:
                    rows, arrived = wave.forward(batch.there), wave.forward(values)
                    if self.combine:
                        there.combine(self.combine, rows, box, arrived)
                    elif turns:
                        theirs = wave.forward(turns.of(batch.here))
                        for _, stretch in wave.coming:
                            wins = turns.claim(rows[stretch], theirs[stretch])
                            there.set(rows[stretch][wins], box, arrived[stretch][wins])
                    else:
                        there.set(rows, box, arrived)
            yield batch


class Turns:
    """Lets the last of several writes to a row win, in whatever order they arrive.

    A *turn* is a stretch of rows that one worker holds and sends in order. Turns are numbered in
    the whole array's order, and are few, so remembering each row's latest costs about a byte.
    """

    def __init__(self, side: Side, rank: int, rows: int) -> None:
        layout = side.layout
        split = max(side.dims, key=lambda d: layout.dims[d].parts)
        self._parts, self._part = layout.dims[split].parts, layout.part(split, rank)
        self._length = math.prod(layout.local_shape(rank)[d] for d in side.dims if d >= split)
        count = self._parts * math.prod(layout.shape[d] for d in side.dims if d < split)
        self._latest = Rows(memory.zeros((rows,), np.min_scalar_type(count)), (0,))

    def of(self, rows: np.ndarray | slice) -> np.ndarray:
        turns = numbers(rows) // max(1, self._length) * self._parts + self._part
        return turns.astype(self._latest.dtype)

    def claim(self, rows: np.ndarray, turns: np.ndarray) -> np.ndarray:
        """Which of one worker's writes are the latest so far."""
        wins = turns >= self._latest.get(rows, ())
        self._latest.set(rows[wins], (), turns[wins])
        return wins


class Rows:
    """The dimensions `dims` number the rows, in C order. The others are each row's `shape`."""

    def __init__(self, shard: np.ndarray, dims: Sequence[int]) -> None:
        array = np.moveaxis(shard, dims, range(len(dims)))
        self._lead, self.shape = array.shape[: len(dims)], array.shape[len(dims) :]
        self.count, self.dtype = math.prod(self._lead), shard.dtype
        try:
            self._array = array.reshape((self.count, *self.shape), copy=False)
            self._lead = (self.count,)
        except ValueError:
            self._array = array

    def get(self, rows: np.ndarray | slice, box: Box) -> np.ndarray:
        if spill.is_crowding(self._array):
            out = np.empty((len(numbers(rows)), *extent(box)), self._array.dtype)
            for part, key in self._parts(rows, box):
                out[part] = self._array[key]
            return out
        simple = len(self._lead) == 1 and extent(box) == self.shape
        if simple and self._array.flags.c_contiguous and not isinstance(rows, slice):
            return take(self._array, rows)
        return self._array[self._key(rows, box)]

    def views(self, rows: np.ndarray, box: Box) -> list[np.ndarray]:
        return [self._array[(*place, *box)] for place in zip(*unravel(rows, self._lead))]

    def set(self, rows: np.ndarray | slice, box: Box, values: np.ndarray) -> None:
        for part, key in self._parts(rows, box):
            self._array[key] = values[part]

    def combine(self, ufunc: np.ufunc, rows: np.ndarray, box: Box, values: np.ndarray) -> None:
        for part, key in self._parts(rows, box):
            self._combine(ufunc, rows[part], key, box, values[part])

    def _parts(self, rows: np.ndarray | slice, box: Box) -> Iterator[tuple[Any, tuple[Any, ...]]]:
        """Some of the rows at a time if the shard is on disk, each time with their key."""
        if not spill.is_crowding(self._array):
            yield slice(None), self._key(rows, box)
            return
        points = unravel(numbers(rows), self._lead)
        for part in spill.scattered(self._array, points, box):
            yield part, (*(index[part] for index in points), *box)

    def _combine(
        self, ufunc: np.ufunc, rows: np.ndarray, key: Any, box: Box, values: np.ndarray
    ) -> None:
        width = math.prod(values.shape[1:])
        if width >= 512:
            for *place, row in zip(*key[: len(self._lead)], values):
                into = self._array[(*place, *box)]
                ufunc(into, row, out=into)
        elif self._array.flags.c_contiguous and extent(box) == self.shape:
            places = rows if width == 1 else rows[:, None] * width + np.arange(width)
            combine_at(ufunc, self._array.reshape(-1), places.reshape(-1), values.reshape(-1))
        else:
            ufunc.at(self._array, key, values)

    def _key(self, rows: np.ndarray | slice, box: Box) -> tuple[Any, ...]:
        if len(self._lead) == 1:
            return (rows, *box)
        return (*unravel(numbers(rows), self._lead), *box)


def unravel(flat: np.ndarray, shape: Sequence[int]) -> list[np.ndarray]:
    """Like NumPy's, which is several times slower than dividing by a scalar."""
    digits = []
    for size in shape[:0:-1]:
        rest = flat // max(size, 1)
        digits.append(flat - rest * size)
        flat = rest
    return [flat, *digits[::-1]]


def locate(dims: Sequence[Dim], indices: Sequence[np.ndarray]) -> tuple[Any, np.ndarray]:
    """Each row's owner (None if nothing is split), and its number among the owner's rows."""
    owner: Any = None
    row: Any = None
    for dim, index in zip(dims, indices, strict=True):
        digits = unravel(index, [factor.size for factor in dim.factors])
        for factor, digit in zip(dim.factors, digits, strict=True):
            if factor.parts == 1:
                row = digit if row is None else row * factor.size + digit
                continue
            cuts, even = _cuts(factor)
            if even:
                part = (digit * factor.parts + (factor.parts - 1)) // max(factor.size, 1)
            else:
                part = np.searchsorted(cuts, digit, "right") - 1
            digit = digit - cuts.take(part)
            row = digit if row is None else row * np.diff(cuts).take(part) + digit
            owner = part if owner is None else owner * factor.parts + part
    return owner, row


@lru_cache(maxsize=256)
def _cuts(factor: Factor) -> tuple[np.ndarray, bool]:
    even = all(cut == k * factor.size // factor.parts for k, cut in enumerate(factor.cuts))
    return np.array(factor.cuts), even


def _has_long_rows(shard: np.ndarray) -> bool:
    """Whether it has been donated, and freeing a row would free most of that row's memory."""
    return can_free(shard) and shard[0].nbytes >= _PAGES_IN_ROW * memory.PAGE
