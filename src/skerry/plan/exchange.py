"""The steps that move elements between workers: the one exchange, and two over a fixed tree."""

import copy
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.folding import FAN_IN, relatives
from skerry.layout.layout import parts_by_rank
from skerry.layout.overlap import can_overlap, overlap, positions_of_cuts, tally
from skerry.plan.costs import Load
from skerry.plan.maps import IndexingMap, rearranging
from skerry.plan.rounds import FEW_PEERS, Rounds, by_source, in_phases
from skerry.plan.steps import Compute, Reading, Step
from skerry.units import KiB, MiB

Maps = tuple[DimMap | None, ...]  # one for each dimension; None leaves it as it is

_BUFFERS_PER_SHARD = 16
_LARGEST_BUFFER = 64 * MiB
_CHUNK, _FEWEST_CHUNKS = 1 * MiB, 3  # for one peer, and in one round. A socket holds 4 MiB
_MOST_PATCHES = 8
_PAGE = 4 * KiB
_MANY_SOURCES = 8  # for each round. With fewer, whole sources would fill the rounds unevenly


def maps_along(layout: Layout, axis: int, runs: Iterable[tuple[range, range]]) -> Maps:
    """Maps that send the indices of one dimension as `runs` say, and leave the others alone."""
    return tuple(DimMap(runs) if d == axis else None for d in range(len(layout.dims)))


def buffer_for(shard: int) -> int:
    """The bytes that a round may take, beside a large shard."""
    return min(shard // _BUFFERS_PER_SHARD, _LARGEST_BUFFER)


class Offset(tuple[int, ...]):
    """As the arguments of an exchange, it has workers run that as if it had been `shifted`."""


class Source(NamedTuple):
    layout: Layout
    maps: Maps

    @classmethod
    def all_of(cls, layout: Layout) -> "Source":
        return cls(layout, (None,) * len(layout.dims))

    def tied(self, target: Layout) -> tuple[int, ...]:
        """Mesh axes that nothing crosses, since each side has its own copy or its own term."""
        return (*self.layout.replicas, *(a for a in self.layout.partial if a in target.partial))

    def folded(self, target: Layout) -> tuple[int, ...]:
        """Mesh axes whose terms are combined on arrival; see `layout.folding`."""
        return tuple(a for a in self.layout.partial if a not in target.partial)

    def embedded(self, target: Layout) -> tuple[int, ...]:
        """Newly partial axes: coordinate 0 gets the value, and the rest the identity."""
        return tuple(a for a in target.partial if a not in self.layout.partial)


@dataclass(eq=False)
class Exchange(Step):
    """Each worker receives exactly the pieces of its result that it lacks.

    A worker finishes one of the `rounds` before it starts the next. That bounds the buffers, and
    lets a source be released as fast as the result grows.
    """

    sources: tuple[Source, ...]
    results: tuple[Spec, ...]
    floor: int
    onto: bool = False  # the pieces are written over one more operand, the last
    in_place: bool = False  # pieces that stay on their worker need not be copied
    panel: bool = False  # its source outlives it, so rounds need only bound the buffers

    may_forget = trims = True
    lazy = False  # its result is several boxes of the sources, and perhaps a halo
    is_mostly_local = False  # so a stage can read it as a view
    patches: tuple[int, ...] = ()  # about how many boxes of each source that view has on one worker
    order: tuple[int, ...] = ()  # of the dimensions, as rounds go through a piece; by default C's
    # If it has been `shifted`: from which exchange, and how far.
    template: "Exchange | None" = field(default=None, init=False)
    offset: tuple[int, ...] = field(default=(), init=False)
    # If it puts the last of a rule's panels in place: the one step that they stand for, and the
    # operands that it would take.
    unpanelled: "tuple[Compute, tuple[Spec, ...]] | None" = field(default=None, init=False)

    def __post_init__(self) -> None:
        ((target, dtype),) = self.results
        self.shareable = not (self.onto or self.panel)
        counts = sum(_counts(source, target) for source in self.sources) * dtype.itemsize
        received, kept, sent = np.asarray(counts)
        self.moved, self.most_received = int(received.sum()), int(received.max())
        self.senders = int(np.count_nonzero(sent))
        shard = max(target.largest, *(s.layout.largest for s in self.sources)) * dtype.itemsize
        if self.in_place and self._is_boxes():
            self._see_as_view()
        largest = max(s.layout.size for s in self.sources)
        is_narrow = not self.onto and 4 * target.size <= largest
        self.is_selection = is_narrow and len(self.sources) == 1 and not self.panel
        if is_narrow and self.reads_boxes:
            self.reading = Reading.EDGES
        if self.lazy:
            self.holds = (self.most_received,)
        volume = int((received + sent + (0 if self.lazy or self.view else kept)).max())
        if self.panel and self._lands_in_place():
            volume = int(sent.max())
        buffer = max(2 * self.floor, buffer_for(shard))
        slices = max(1, -(-volume // buffer))
        self.rounds, self.scratch = Rounds(slices), -(-volume // slices)
        may_phase = slices > 1 or math.prod(target.mesh) > FEW_PEERS
        if may_phase and self.sources == (Source.all_of(whole := self.sources[0].layout),):
            phased = in_phases(whole, target, dtype.itemsize, buffer)
            self.rounds, self.scratch = phased or (self.rounds, self.scratch)
        # How far the result may run ahead of the release of its sources.
        self._lag = self.results[0].shard_bytes // min(slices, 4) + 2 * self.floor
        if 1 < slices <= len(self.sources) // _MANY_SOURCES and self._is_end_to_end():
            each = (_counts(source, target) * dtype.itemsize for source in self.sources)
            whole_sources = by_source(each, self.scratch, self._lag)
            self.rounds, self.scratch = whole_sources or (self.rounds, self.scratch)

    def _see_as_view(self) -> None:
        ((target, dtype),) = self.results
        self.patches = tuple(  # a halo's map has a segment for each worker, who sees its own
            math.prod(min(2, len(m.segments)) for m in source.maps if m) for source in self.sources
        )
        patches, whole = sum(self.patches), self.sources[0].layout if self.onto else target
        mostly_here = 2 * self.most_received <= whole.largest * dtype.itemsize
        self.is_mostly_local = mostly_here and 0 < patches <= _MOST_PATCHES
        self.view = not (self.moved or self.onto) and patches == 1
        self.lazy = self.is_mostly_local and not (self.view or self.onto)

    @cached_property
    def _busiest(self) -> list[int]:
        traffic = sum(_traffic(x, self.results[0].layout) for x in self.sources)
        return list(np.max(traffic, axis=(1, 2)).tolist())

    @property
    def most_peers(self) -> int:
        return self._busiest[1]

    @cached_property
    def load(self) -> Load:
        ((target, dtype),), (elements, peers) = self.results, self._busiest
        # Messages to more peers than that are either long, or forwarded along the mesh's axes.
        messages = min(peers, sum(target.mesh)) * self.rounds.slices
        return Load(elements * dtype.itemsize, messages, self.rounds.total)

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap:
        new = self.results[0].layout.dims
        read = [rearranging(new, layout.dims, maps) for layout, maps in self.sources]
        return IndexingMap(new, (*read, *[rearranging(new, new)] * self.onto))

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step:
        """Only dimensions that it does not map may have changed."""
        sources = (old._replace(layout=new.layout) for old, new in zip(self.sources, operands))
        return replace(self, sources=tuple(sources), results=(result,))

    def along(self, dim: int) -> "Exchange":
        """The same, with rounds that go along this dimension of each piece, which must be a box."""
        clone, others = copy.copy(self), range(len(self.results[0].shape))
        clone.order = (dim, *(d for d in others if d != dim))
        return clone

    def for_sockets(self) -> "Exchange":
        """The same, in rounds so short that sockets hold the next few, and keep the links busy.
        Within a machine that would only add waits; see journal/all-to-all-in-phases.md."""
        slices = self.most_received // (_CHUNK * max(self.most_peers, _FEWEST_CHUNKS))
        if self.rounds.phases > 1 or len(self.sources) > 1 or slices <= self.rounds.slices:
            return self
        finer = copy.copy(self)
        finer.rounds = self.rounds._replace(slices=slices)
        return finer

    def shifted(self, offset: tuple[int, ...]) -> "Exchange":
        """The same slice or assignment, with its window further along within the same shards."""
        clone = object.__new__(Exchange)
        vars(clone).update(vars(self), template=self, offset=offset)
        del clone.sources  # They are seldom needed, so they are worked out on demand.
        return clone

    def _on_demand(self, name: str) -> tuple[Source, ...]:
        if name != "sources" or not self.template:
            raise AttributeError(name)
        ((layout, maps),) = self.template.sources
        moved = (m.shifted(k, self.onto) if m and k else m for m, k in zip(maps, self.offset))
        self.sources = (Source(layout, tuple(moved)),)
        return self.sources

    if not TYPE_CHECKING:  # or it would pass every misspelt attribute
        __getattr__ = _on_demand

    def __getstate__(self) -> dict[str, object]:
        """Neither a worker nor a key for resuming is told how it came to be planned."""
        state = {"sources": self.sources} | vars(self)
        return {k: x for k, x in state.items() if k not in ("template", "offset", "unpanelled")}

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        if self.onto:
            return donated.get(len(self.sources), 0) * (operands[-1] == self.results[0])
        return max(0, min(self.results[0].shard_bytes, sum(donated.values())) - self._lag)

    @property
    def panel_dim(self) -> int | None:
        """For a panel, the dimension of which it takes only a stretch."""
        return next((d for d, m in enumerate(self.sources[0].maps) if m and self.panel), None)

    @property
    def reads_boxes(self) -> bool:
        """Whether every piece is a box of its source, with no gaps."""
        return self._is_boxes() and all(m.reads_boxes for x in self.sources for m in x.maps if m)

    def _lands_in_place(self) -> bool:
        """Whether every piece is whole rows of the result, and so needs no buffer on arrival."""
        target = self.results[0].layout
        return all(
            layout.dims[1:] == target.dims[1:] and not any(maps[1:]) and not layout.partial
            for layout, maps in self.sources
        )

    def _is_end_to_end(self) -> bool:
        """Whether the sources follow each other along so few rows of a shard's memory that the
        pages which a round leaves half full hardly count."""
        mapped = max((d for x in self.sources for d, m in enumerate(x.maps) if m), default=0)
        rows = math.prod(dim.longest for dim in self.results[0].layout.dims[:mapped])
        return (rows - 1) * 2 * _PAGE <= self.floor and self._is_boxes()

    def _is_boxes(self) -> bool:
        """Whether the result is simply boxes of the sources, side by side."""
        target = self.results[0].layout
        return all(
            layout.partial == target.partial
            and all(m.fills_boxes for m in maps if m)
            and all(
                (old is new and not m) or (old.plain and new.plain)
                for old, new, m in zip(layout.dims, target.dims, maps, strict=True)
            )
            for layout, maps in self.sources
        )

    @property
    def name(self) -> str:
        target, (layout, _) = self.results[0].layout, self.sources[0]
        if not self.moved:
            return "local"
        if self.sources[0].folded(target):
            return "reduce-scatter"
        if set(target.replicas) > set(layout.replicas):
            return "all-gather"
        return "halo" if self.lazy and not self.panel else "all-to-all"


@dataclass(eq=False)
class AllReduce(Step):
    """Combine tiny terms up a fixed tree over the mesh `axes`, and pass the total back down."""

    axes: tuple[int, ...]
    monoid: str
    results: tuple[Spec, ...]
    to_all: bool = True  # else only the first copy is right, which is all that a read takes
    name, shareable, trims = "all-reduce", True, True

    def __post_init__(self) -> None:
        (total,) = self.results
        ways = total.layout.ways(self.axes)
        self.moved = (1 + self.to_all) * (ways - 1) * total.all_bytes // ways
        self.load = _tree_load(total, self.axes)
        self.scratch = total.shard_bytes * min(ways - 1, FAN_IN)

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap:
        dims = self.results[0].layout.dims
        return IndexingMap(dims, (rearranging(dims, dims),))

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step:
        return replace(self, results=(result,))


@dataclass(eq=False)
class TreeGather(Step):
    """A small all-gather over the mesh `axes`, by the same tree, so that few links are made."""

    axes: tuple[int, ...]
    source: Layout
    results: tuple[Spec, ...]
    name, shareable, trims = "all-gather", True, True

    def __post_init__(self) -> None:
        (whole,) = self.results
        ways = whole.layout.ways(self.axes)
        self.moved = 2 * (ways - 1) * whole.all_bytes // ways
        self.load, self.scratch = _tree_load(whole, self.axes), (1 + FAN_IN) * whole.shard_bytes

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap:
        new = self.results[0].layout.dims
        return IndexingMap(new, (rearranging(new, self.source.dims),))

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step:
        return replace(self, source=operands[0].layout, results=(result,))


def _tree_load(x: Spec, axes: tuple[int, ...]) -> Load:
    """Its hops are short, and often shared with other trees, so they count as one round."""
    children = sum(map(len, relatives([x.layout.mesh[axis] for axis in axes], 0)[1]))
    return Load(children * x.shard_bytes, children, 1)


def _traffic(source: Source, target: Layout) -> np.ndarray:
    """Elements and then peers, received and then sent, for each rank. Every copy counts."""
    mesh, tied = target.mesh, source.tied(target)
    counts = np.ones((3, 2, math.prod(mesh)), np.int64)
    for old, new, mapping in zip(source.layout.dims, target.dims, source.maps, strict=True):
        counts *= _dim_traffic(mesh, old, new, mapping, tuple(a for a in new.axes if a in tied))
    wanted, kept, given = counts
    counts[:2] *= parts_by_rank(mesh, source.embedded(target)) == 0
    wanted *= target.ways(source.folded(target))
    given *= target.ways(a for a in target.replicas if a not in tied)
    return np.stack([wanted - kept, given - kept], 1)


@lru_cache(maxsize=512)
def _dim_traffic(
    mesh: tuple[int, ...], old: Dim, new: Dim, mapping: DimMap | None, tied: tuple[int, ...]
) -> np.ndarray:
    """Like `_dim_counts`, in indices and in parts. A rank gives only to the parts that have its own
    coordinates on the `tied` axes. Of a factored dimension, each is taken to get an equal share."""
    wanted, kept, given = _dim_counts(mesh, old, new, mapping)
    groups, ways = parts_by_rank(mesh, tied), math.prod(mesh[axis] for axis in tied)
    if old is new and not mapping:
        givers = takers = kept > 0
    elif old.plain and new.plain:
        (i, j, n), ours = tally(old, new, mapping), parts_by_rank(mesh, old.axes) * ways + groups
        theirs, group_of = parts_by_rank(mesh, new.axes), np.zeros(new.parts, np.int64)
        group_of[theirs] = groups
        given = _totals(i * ways + group_of[j], n, old.parts * ways)[ours]
        i, j = np.divmod(np.unique(i * new.parts + j), new.parts)
        givers = np.bincount(j, minlength=new.parts)[theirs]
        takers = np.bincount(i * ways + group_of[j], minlength=old.parts * ways)[ours]
    else:
        given = np.maximum(kept, -(-given // ways))
        givers, takers = np.minimum(wanted, old.parts), np.minimum(given, new.parts // ways)
    return np.array([(wanted, givers), (kept, kept > 0), (given, takers)])


def _totals(keys: np.ndarray, counts: np.ndarray, length: int) -> np.ndarray:
    np.add.at(totals := np.zeros(length, np.int64), keys, counts)
    return totals


def _counts(source: Source, target: Layout) -> np.ndarray:
    """For each rank: elements received, elements kept, and at most how many distinct ones sent.
    Where a run lies in an unsplit dimension changes none, so a join's sources share them."""
    sides = zip(source.layout.dims, target.dims, source.maps, strict=True)
    maps = tuple(m if not m or a.axes or b.axes else _at_start(m) for a, b, m in sides)
    return _counts_of(source._replace(maps=maps), target)


def _at_start(mapping: DimMap) -> DimMap:
    return _first(len(mapping.segments[0].target)) if len(mapping.segments) == 1 else mapping


@lru_cache(maxsize=256)
def _first(count: int) -> DimMap:
    return DimMap([(range(count), range(count))])


@lru_cache(maxsize=16)
def _counts_of(source: Source, target: Layout) -> np.ndarray:
    mesh = target.mesh
    counts = np.ones((3, math.prod(mesh)), np.int64)
    for old, new, mapping in zip(source.layout.dims, target.dims, source.maps, strict=True):
        counts *= _dim_counts(mesh, old, new, mapping)
    wanted, kept, offered = counts
    counts[:2] *= parts_by_rank(mesh, source.embedded(target)) == 0
    wanted *= target.ways(source.folded(target))
    wanted -= kept
    if set(target.replicas) <= set(source.layout.replicas):
        offered -= kept
    offered *= wanted.any()
    return counts


@lru_cache(maxsize=2048)
def _dim_counts(mesh: tuple[int, ...], old: Dim, new: Dim, mapping: DimMap | None) -> np.ndarray:
    """Along one dimension, for each rank: indices wanted, already held, and held for anyone."""
    ours, theirs = (parts_by_rank(mesh, dim.axes) for dim in (old, new))
    if old is new and not mapping:
        return np.broadcast_to(np.array(old.lengths)[ours], (3, len(ours)))
    if old.plain and new.plain and (along := positions_of_cuts(old, new, mapping)):
        (a, b), (c, d) = ((x[own], x[1:][own]) for x, own in zip(along, (ours, theirs)))
        return np.array([d - c, np.maximum(0, np.minimum(b, d) - np.maximum(a, c)), b - a])
    if old.plain and new.plain:
        i, j, n = tally(old, new, mapping)
        order = np.argsort(keys := i * new.parts + j)
        before, own = np.cumsum(np.append(0, n[order])), ours * new.parts + theirs
        start, stop = before[keys[order].searchsorted([own, own + 1])]
        wanted, held = _totals(j, n, new.parts), _totals(i, n, old.parts)
        return np.array([wanted[theirs], stop - start, held[ours]])
    assert can_overlap(old, new, mapping), (old, new)

    def shared(source: Dim, i: int, target: Dim, j: int) -> int:
        return sum(math.prod(run.shape) for run in overlap(source, i, target, j, mapping))

    pairs = list(zip(ours.tolist(), theirs.tolist()))
    kept = {(i, j): shared(old, i, new, j) for i, j in set(pairs)}
    asked, offered = list(new.lengths), list(old.lengths)
    if mapping is not None:
        all_old, all_new = Dim.whole(old.size), Dim.whole(new.size)
        if old.plain:
            offered = [shared(old, i, all_new, 0) for i in range(old.parts)]
        else:  # then the map has unit steps
            ends = np.array([(x.start, x.stop) for x, _ in mapping.segments], np.int64).ravel()
            before = _held_before(old, ends)
            offered = (before[:, 1::2] - before[:, ::2]).sum(1).tolist()
        asked = [shared(all_old, 0, new, j) for j in range(new.parts)]
    return np.array([(asked[j], kept[i, j], offered[i]) for i, j in pairs]).T


def _held_before(dim: Dim, indices: np.ndarray) -> np.ndarray:
    """For each part of a factored dimension, how many of its elements come before each index."""
    counts, length, rest = np.zeros((dim.parts, len(indices)), np.int64), 1, indices
    for k, factor in reversed(list(enumerate(dim.factors))):
        start, stop = np.array(dim.spans)[:, k].T[..., None]
        rest, digit = np.divmod(rest, factor.size) if k else (rest, rest)
        counts *= (start <= digit) & (digit < stop)
        counts += (np.clip(digit, start, stop) - start) * length
        length = length * (stop - start)
    return counts
