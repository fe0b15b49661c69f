"""A shard that is still in storage, from which only the chunks that are asked for are decoded."""

import itertools
import math
from abc import abstractmethod
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Spec
from skerry.layout.chunks import Window, decoded_in, edges
from skerry.layout.tiles import Box, extent, inside, intersect, relative, tiles, whole
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.copying import assign
from skerry.worker.lazy import Lazy
from skerry.worker.spill import failure_of, pages_of, spill

BLOCK = 2 * MiB  # small chunks are taken this many bytes at a time
_SLAB = 16 * MiB  # of chunks, which a worker may as well hold at a time


class Trail(NamedTuple):
    """Within one index of their flow, reads go forward along a second dimension. So the chunks of
    a whole state of a model, which may have gigabytes, need not be held together."""

    dim: int
    length: int  # no read starts more than this far before the end of an earlier one


@dataclass(eq=False)
class Read(Task):
    """Its function gives a `Chunked` shard of a `window` of some stored array."""

    may_defer_error: bool = True
    alone: bool = True
    window: Window = ()
    grain: tuple[int, ...] = ()
    hidden: int = 1  # see `Archive`
    locations: tuple[str, ...] = ()  # see `File`; a writer must not overwrite these unawares
    placed: int = 0  # of its scratch, the bytes that are part of its result if that is stored

    produces = is_file = costly = True

    def __post_init__(self) -> None:
        (spec,) = self.results
        self.decoded = self.hidden * decoded_in(self.window, self.grain, spec.layout)
        self.decoded *= spec.dtype.itemsize
        slabs = [
            spec.shard_bytes * min(1, side / max(1, dim.longest))
            for side, dim in zip(self.grain, spec.layout.dims, strict=True)
        ]
        # Most steps go along the first dimension, but a time series' chunks may span all of it.
        if slabs and slabs[0] > max(_SLAB, 4 * min(slabs)):
            self.flow = slabs.index(min(slabs))

    def part(self, result: Spec, window: Window) -> "Read":
        """Return a read of part of this one's window, which takes the same arguments."""
        part = replace(self, results=(result,), window=window)
        part.function = partial(_read_part, self.function, result, window, part.flow)
        return part

    def trailed_by(self, trail: "Trail") -> "Read":
        """Return the same read, for a stage that lets its chunks go as `trail` says."""
        return replace(self, function=partial(_read_with_trail, self.function, trail))

    def scratch_when_spilled(self, limit: int) -> int:
        return self.scratch - self.placed

    def decoded_for(self, box: Sequence[slice]) -> int:
        count = decoded_in(tuple(p[side] for p, side in zip(self.window, box)), self.grain)
        return count * self.hidden * self.results[0].dtype.itemsize


def _read_part(read: Callable[..., Any], spec: Spec, window: Window, flow: int, *given: Any) -> Any:
    worker, shards, _, file, _, _ = given
    return read(worker, shards, spec, file, window, flow)


def _read_with_trail(read: Callable[..., Any], trail: Trail, *given: Any) -> Any:
    return [_Trailed(read(*given)[0], trail)]


def blocks(window: Window, grain: Sequence[int], itemsize: int) -> Iterator[Box]:
    """Boxes of whole chunks that cover `window`, in C order."""
    sides, room = [], BLOCK // (math.prod(grain) * itemsize)
    for positions, size in zip(window[::-1], grain[::-1], strict=True):
        bounds = edges(positions, size).tolist()
        # Between listed positions there may be chunks that must not be read.
        group = max(1, min(room, len(bounds) - 1)) if isinstance(positions, range) else 1
        cuts = [*bounds[:-1:group], bounds[-1]]
        sides.append(list(itertools.starmap(slice, itertools.pairwise(cuts))))
        room //= group
    return itertools.product(*sides[::-1])


def _within(outer: Sequence[slice], box: Box) -> Box:
    return tuple(slice(c.start + s.start, c.start + s.stop) for c, s in zip(outer, box))


class Chunked(Lazy):
    """`window` has its positions in the stored array. A decoded chunk is kept until the reads have
    passed it along the dimension `flow`, so reads that go that way decode none twice."""

    _is_pieced = False  # whether each chunk is put together from smaller ones

    def __init__(self, window: Window, grain: Sequence[int], dtype: np.dtype, flow: int) -> None:
        self.shape, self.dtype = tuple(map(len, window)), dtype
        self._window, self._grain, self._flow = window, grain, flow
        self._bounds = [edges(*side).tolist() for side in zip(window, grain, strict=True)]
        self._held: dict[tuple[int, ...], tuple[Box, np.ndarray]] = {}  # each chunk's block
        self._passed: dict[int, int] = {}  # no chunk before this one along a dimension is held
        self._expected: Box = ()

    @abstractmethod
    def _decode(self, box: Box, out: np.ndarray) -> None:
        """Fill `out` with a box of the shard. Every chunk that it touches is decoded whole."""

    def store(self) -> np.ndarray:
        self._held = {}
        return self._decoded(whole(self.shape))

    def _decoded(self, box: Box) -> np.ndarray:
        """On disk, the bits of each block are added up in memory, and again at the end."""
        with spill.unshielded():
            out = memory.empty(extent(box), self.dtype)
        if pages_of(out) is None or failure_of(out):
            if out.size:
                self._decode(box, out)
            return out
        written = 0
        for own in self._buffered_blocks(box):
            self._decode(_within(box, own), part := np.empty(extent(own), self.dtype))
            written += spill.sum_of_bits(part)
            assign(inside(out, own), part)
        spill.seal(out)  # first, so that no damage falls between the check and the checksums
        spill.check_sum(out, written)
        spill.shield(out)
        return out

    def _buffered_blocks(self, box: Box) -> Iterator[Box]:
        """The parts of a box that pass through memory, one at a time, on their way to the disk.

        A chunk's buffer takes over from its compressed bytes. One that is put together from smaller
        pieces has none of those. So it is cut up if memory has no room, though a piece that lies
        across a cut is then decoded twice.
        """
        window, itemsize = tuple(p[side] for p, side in zip(self._window, box)), self.dtype.itemsize
        for block in blocks(window, self._grain, itemsize):
            most = size = math.prod(extent(block))
            if self._is_pieced:
                most = min(size, spill.largest_buffer(2 * size * itemsize) // itemsize)
            yield from (_within(block, part) for part in tiles(extent(block), most))

    def read(self, box: Box) -> np.ndarray:
        if not box or 0 in extent(box):
            return np.empty(extent(box), self.dtype) if box else self.store()
        if len(parts := self._parts(box)) == 1:
            return parts[0][1]
        self.read_into(box, out := np.empty(extent(box), self.dtype))
        return out

    def read_into(self, box: Box, out: np.ndarray) -> None:
        if not (box and out.size):
            return super().read_into(box, out)
        for common, part in self._parts(box):
            out[relative(common, box)] = part
        return None

    def _parts(self, box: Box) -> list[tuple[Box, np.ndarray]]:
        """What each decoded block has of a box."""
        ranges = [
            range(bisect_right(bounds, side.start) - 1, bisect_left(bounds, side.stop))
            for bounds, side in zip(self._bounds, box, strict=True)
        ]
        self.let_go(self._flow, box[self._flow].start)
        wanted = list(itertools.product(*ranges))
        if not all(map(self._held.__contains__, wanted)):
            batch = itertools.product(*self._batch(box, ranges))
            self._fetch([index for index in batch if index not in self._held])
        distinct = {id(held): held for held in map(self._held.__getitem__, wanted)}.values()
        return [(c, block[relative(c, at)]) for at, block in distinct if (c := intersect(at, box))]

    def let_go(self, d: int, index: int) -> None:
        """Drop the chunks that lie wholly before an index of a dimension."""
        if (first := bisect_right(self._bounds[d], index) - 1) != self._passed.get(d):
            self._passed[d] = first
            self._held = {k: held for k, held in self._held.items() if k[d] >= first}

    def expect(self, box: Box) -> None:
        self._expected = box

    def _batch(self, box: Box, ranges: list[range]) -> list[range]:
        """The chunks of a box, and if they are small, the next that are expected along the flow."""
        d, expected = self._flow, self._expected
        if not (expected and expected[d].start <= box[d].start):
            return ranges
        if (*box[:d], expected[d], *box[d + 1 :]) != expected:
            return ranges
        slab = math.prod(map(len, ranges)) // len(ranges[d]) * math.prod(self._grain)
        stop = ranges[d].stop - 1 + BLOCK // (slab * self.dtype.itemsize)
        stop = max(ranges[d].stop, min(stop, bisect_left(self._bounds[d], expected[d].stop)))
        return [*ranges[:d], range(ranges[d].start, stop), *ranges[d + 1 :]]

    def _fetch(self, missing: list[tuple[int, ...]]) -> None:
        if not missing:
            return
        ranges = [range(min(numbers), max(numbers) + 1) for numbers in zip(*missing)]
        if math.prod(map(len, ranges)) > len(missing):
            self._fetch(missing[: len(missing) // 2])
            self._fetch(missing[len(missing) // 2 :])
            return
        cover = [slice(bounds[r.start], bounds[r.stop]) for bounds, r in zip(self._bounds, ranges)]
        window = tuple(p[side] for p, side in zip(self._window, cover))
        for box in blocks(window, self._grain, self.dtype.itemsize):
            held = (place := _within(cover, box)), self._decoded(place)
            spill.settle(held[1])
            sides = (
                range(bisect_left(bounds, side.start), bisect_left(bounds, side.stop))
                for bounds, side in zip(self._bounds, place)
            )
            self._held.update(dict.fromkeys(itertools.product(*sides), held))


class _Trailed(Lazy):
    """One stage's way to read a shard. Another stage may be reading that in another order."""

    def __init__(self, shard: Chunked, trail: Trail) -> None:
        self.shape, self.dtype, self._shard, self._trail = shard.shape, shard.dtype, shard, trail

    def read(self, box: Box) -> np.ndarray:
        self.read_into(box, out := np.empty(extent(box), self.dtype))
        return out

    def read_into(self, box: Box, out: np.ndarray) -> None:
        d, length = self._trail
        if out.size:
            self._shard.let_go(d, min(box[d].start, box[d].stop - length))
            self._shard.read_into(box, out)
