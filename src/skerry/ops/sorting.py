"""Sorting lines that are split, and finding their distinct values.

`select` cuts the merged order exactly into equal *buckets*, several for each member. In each
round every member is sent one bucket, in the senders' order, and sorts it. So the result is even
whatever the data, stable, and built with buffers that are a fraction of a shard.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal

import numpy as np

from skerry.errors import StoreError
from skerry.layout import Dim, Layout, Spec
from skerry.layout.tiles import TILE, tiles
from skerry.net.transport import Message
from skerry.ops import blockwise
from skerry.ops.blockwise import lines_fit
from skerry.ops.conservation import account, accounting, conserving
from skerry.ops.group import Group
from skerry.plan import Offer, Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.bundles import Relay, relay_for
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.copying import assign, copied
from skerry.worker.lazy import read
from skerry.worker.spill import failure_of, pages_of, spill

_INTP = np.dtype(np.intp)
_MOST_STEPS = 3000  # of a quickselect: far more than it takes, unless its runs are damaged
# More rounds take less memory. An argsort's buffers are several times the size of a sort's.
_SORT_ROUNDS, _ARGSORT_ROUNDS = 8, 24
_WORTH_COUNTING = 2**12  # elements
_PIECE = 4 * MiB  # of a spilled line, that is sorted at once
_MOST_PIECES = 64  # the merge takes a turn for each pair. Two pieces fit well within the scratch


@rule
def sort(
    operands: Operands, policy: Policy, axis: int, descending: bool, positions: bool
) -> Iterator[Offer]:
    """sort and argsort: of whole lines if they fit, and otherwise by exact buckets."""
    dtype, size = _INTP if positions else operands[0].dtype, operands[0].shape[axis]
    if lines_fit(operands[0], policy, (axis,)):
        function = Sort(axis, descending, positions)
        yield blockwise.lines(operands, policy, "sort", function, (axis,), axis, size, dtype)
    if not size:
        return
    plan = PlanBuilder("sort by buckets", operands, policy)
    layout = plan.layout(slot := plan.resolve(0))
    dim = layout.dims[axis]
    even = layout.with_dim(axis, Dim.balanced(size, dim.axes, layout.mesh))
    # A merged dimension's parts are not in order, which shows only if equal elements can differ.
    is_ready = dim.plain or (dtype.kind in "biu" and not positions)
    # A slice may lie on a few workers, and to share it out is quicker than for them to sort it.
    is_lopsided = 2 * dim.longest > 3 * even.dims[axis].longest
    is_lopsided &= operands[0].shard_bytes > policy.floor
    slot = slot if is_ready and not is_lopsided else plan.align(slot, even)
    result, itemsize = Spec(even, dtype), operands[0].dtype.itemsize
    sent = itemsize + _INTP.itemsize * positions
    most = _ARGSORT_ROUNDS if positions else _SORT_ROUNDS
    rounds = _rounds(policy, even.dims[axis].longest * sent, most)
    line = dim.longest * (sent + _INTP.itemsize * positions)
    scratch = line // min(3, rounds) + max(0, dim.longest * itemsize - result.shard_bytes)
    relay = relay_for(dim.parts, even.dims[axis].longest * sent, policy)
    moved = (dim.parts > 1) * math.prod(even.mesh) * even.largest * sent * relay.most_hops
    task = SortLines(plan.layout(slot), even, axis, descending, positions, rounds, relay)
    costs = {"moved": moved, "scratch": scratch, "spills_buffers": True}
    yield plan.returning(plan.task(task, [slot], result, **costs))


@rule
def distinct(operands: Operands, policy: Policy) -> Plan:
    """unique and isin: the distinct values at the front of each shard, and how many each has."""
    plan = PlanBuilder("distinct", operands, policy)
    x = plan.specs[slot := plan.resolve(0)]
    mesh, capacity = x.layout.mesh, x.layout.largest
    axes = tuple(sorted(axis for dim in x.layout.dims for axis in dim.axes))
    ways = x.layout.ways(axes)
    padded = Spec(Layout(mesh, [Dim.balanced(ways * capacity, axes, mesh)]), x.dtype)
    counts = Spec(Layout.replicated(mesh, [ways]), _INTP)
    relay = relay_for(ways, x.shard_bytes, policy)
    task = Distinct(axes, capacity, _rounds(policy, x.shard_bytes, _SORT_ROUNDS), relay)
    moved = (ways > 1) * math.prod(mesh) * x.shard_bytes * relay.most_hops
    scratch = x.shard_bytes // min(3, task.rounds)  # the sorted run is given back round by round
    costs = {"moved": moved, "scratch": scratch, "spills_buffers": True}
    first = plan.task(task, [slot], padded, counts, **costs)
    return plan.returning(first, first + 1)


@rule
def front(operands: Operands, policy: Policy, lengths: tuple[int, ...]) -> Plan:
    """The values that `distinct` found, once their counts have been read. It takes their memory."""
    plan, ((layout, dtype),) = PlanBuilder("front", operands, policy), operands
    cut = Dim.cut(layout.dims[0].axes, itertools.accumulate(lengths, initial=0))
    spec = Spec(layout.with_dims([cut]), dtype)
    slot = plan.task(partial(_front, spec.layout), [0], spec, overwrites=True)
    if spec.nbytes <= policy.shard_above:
        slot = plan.align(slot, Layout.replicated(layout.mesh, spec.shape))
    return plan.returning(slot)


def most_distinct(x: Spec, members: int) -> np.ndarray:
    """What a dry run takes the counts from `distinct` to be."""
    most = min(x.layout.size, 2 if x.dtype == bool else 256**x.dtype.itemsize)
    return np.diff([k * most // members for k in range(members + 1)])


def _rounds(policy: Policy, nbytes: int, most: int) -> int:
    return max(1, min(most, nbytes // max(64, policy.floor // 2)))


def _rounds_within_limit(rounds: int, nbytes: int) -> int:
    """A line that is larger than the limit takes as many more rounds. That changes no element."""
    return max(rounds, min(2 * nbytes // _PIECE, rounds * nbytes // (spill.limit or nbytes + 1)))


@dataclass(frozen=True)
class SortLines:
    """The result's dimension is cut evenly, by the same mesh axes as the source's."""

    source: Layout
    result: Layout
    axis: int
    descending: bool
    positions: bool  # argsort
    rounds: int
    relay: Relay
    may_forget = True

    @conserving
    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        dim = self.source.dims[self.axis]
        group, lengths = Group(worker, dim.axes), self.result.dims[self.axis].lengths
        dtype = np.dtype(np.intp) if self.positions else shards[0].dtype
        out = memory.untouched(self.result.local_shape(worker.rank), dtype)
        spare = memory.reused(shards[0], (shards[0].size,), dtype) is not None
        lines, into = (np.moveaxis(x, self.axis, -1) for x in (shards[0], out))
        sent = shards[0].itemsize + _INTP.itemsize * self.positions
        rounds = _rounds_within_limit(self.rounds, max(lengths) * sent)
        for index in np.ndindex(lines.shape[:-1]):
            line = lines[index]
            run = _sorted_run(line, spare and not self.positions, self.descending)
            # If the disk is full, the others are sent the run's zeros.
            line, descending = (run, False) if failure_of(run) else (line, self.descending)
            buckets = Buckets(group, run, lengths, rounds, self.relay)
            if self.positions:
                marks = buckets.marks(run)
                del run
                held = range(*dim.spans[self.source.part(self.axis, worker.rank)][0])
                _send_positions(buckets, line, marks, held, into[index], descending)
            else:
                _send_values(buckets, run, into[index], self.descending)
                del run
        return [out]


def _opposite(x: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    """Keys that ascend where `x` descends. NaN stays last, as in NumPy's descending sort."""
    return (np.negative if x.dtype.kind in "fc" else np.invert)(x, out=out)


def _make_opposite(line: np.ndarray) -> None:
    for box in tiles(line.shape):
        spill.trim()
        _opposite(line[box], line[box])


def _sorted_run(line: np.ndarray, is_spare: bool, descending: bool = False) -> np.ndarray:
    """One call of NumPy's would bring all of a spilled line into memory, and on a busy machine the
    pager would be too late. So that is sorted a piece at a time, and merged.

    If the disk is full it gives zeros, which are in order however often they are forgotten.
    """
    if failure_of(run := line if is_spare else memory.empty(line.shape, line.dtype)):
        return run
    if not is_spare:
        assign(run, line)
    if descending:
        _make_opposite(run)
    if not pages_of(run) or run.nbytes <= _PIECE:
        sort_in_place(run)
        return run
    length = max(_PIECE // run.itemsize, len(run) // _MOST_PIECES)
    pieces, samples = [run[box] for box in tiles(run.shape, length)], []
    for piece in pieces:
        spill.trim()
        sort_in_place(piece)
        samples.append(piece[:: 1 + len(piece) // len(pieces)].copy())
    # Regular sampling leaves under two pieces between any two marks, besides the marks' equals.
    marks = sorted_copy(np.concatenate(samples))[:: len(pieces)]
    cuts = [_around(piece, marks) for piece in pieces]
    merged, stop = np.ndarray(run.shape, run.dtype, spill.allocate(run.nbytes)), 0
    for k in () if failure_of(merged) else range(2 * len(marks) + 1):
        start = stop
        for piece, ends in zip(pieces, cuts, strict=True):
            part = read(piece, (slice(ends[k], ends[k + 1]),))
            merged[stop : (stop := stop + len(part))] = part
        if k % 2 == 0:
            sort_in_place(merged[start:stop])
    return merged


def _around(run: np.ndarray, marks: np.ndarray) -> np.ndarray:
    """The ends of the stretches that are before, at and after each mark."""
    spill.trim()
    sides = run.searchsorted(marks, "left"), run.searchsorted(marks, "right")
    # Of several equal marks the first takes all of their equals.
    return np.maximum.accumulate(np.r_[0, np.column_stack(sides).ravel(), len(run)])


@dataclass(frozen=True)
class Distinct:
    """The distinct values that are not NaN, in order, and how many of them each member has.

    They lie at the front of a shard with room for `capacity`, whose other pages cost nothing.
    """

    axes: tuple[int, ...]
    capacity: int
    rounds: int
    relay: Relay
    may_forget = True

    @accounting
    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        (x,), group, count = shards, Group(worker, self.axes), 0
        run, has_clones = memory.untouched((x.size,), x.dtype), False
        # Tile by tile, few distinct values cost little memory.
        for box in () if failure_of(run) else tiles(x.shape, 2 * TILE):
            tile = distinct_numbers(read(x, box))
            run[count : (count := count + len(tile))] = tile
            memory.usage.adjust(run, tile.nbytes)
            has_clones = has_clones or (bool(pages_of(run)) and _has_negative_zero(tile))
        # Of two equal elements that differ, the one that is kept must not depend on spill.
        if pages_of(run) and not has_clones:
            run = _drop_repeats(_sorted_run(run[:count], True))
        else:
            run[:count].sort(kind=sort_kind(run))
            run = _drop_repeats(run[:count])

        total = group.all_reduce(np.array([len(run)]), np.add)[0]
        lengths = np.diff(np.arange(group.size + 1) * total // group.size)
        out = memory.untouched((self.capacity,), x.dtype)
        share = out[: lengths[group.member]]
        rounds = min(self.rounds, 1 + int(total) // group.size // TILE)
        rounds = _rounds_within_limit(rounds, int(lengths.max()) * x.itemsize)
        _send_values(Buckets(group, run, lengths.tolist(), rounds, self.relay), run, share)
        before = group.concatenate(share[-1:])[: np.count_nonzero(lengths[: group.member])]
        kept = _drop_repeats(share, before[-1:])
        _give_back(share[len(kept) :])
        return [out, group.concatenate(np.array([len(kept)]))]


def _has_negative_zero(x: np.ndarray) -> bool:
    parts = (x.real, x.imag) if x.dtype.kind == "c" else [x] * (x.dtype.kind == "f")
    return any(np.signbit(part[part == 0]).any() for part in parts)


def _front(layout: Layout, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    """The part of each shard that `Distinct` filled."""
    return [shards[0][: layout.local_shape(worker.rank)[0]]]


class Buckets:
    """Bucket `member * rounds + round` is the stretch of this member's run between two `cuts`."""

    def __init__(
        self, group: Group, run: np.ndarray, lengths: Sequence[int], rounds: int, relay: Relay
    ) -> None:
        self.group, self.rounds = group, rounds
        starts = (np.cumsum(lengths) - lengths)[:, None]
        targets = starts + np.outer(lengths, np.arange(rounds)) // rounds
        self.cuts = np.append(select(group, run, targets.reshape(-1))[1], len(run))
        sizes = np.diff(self.cuts)
        if group.all_reduce(sizes.min(keepdims=True, initial=self.cuts[0]), np.minimum)[0] < 0:
            raise disorder()
        self._incoming = group.transpose(sizes := sizes.reshape(group.size, rounds))
        widest = max(run.itemsize, _INTP.itemsize)
        self._relay = relay if group.should_forward(relay, sizes * widest) else None

    def marks(self, run: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The value at each cut within the run, and how many equal ones come before the cut."""
        cuts = self.cuts[self.cuts < len(run)]
        return run[cuts], cuts - run.searchsorted(run[cuts])

    def places(self) -> Iterator[tuple[int, slice]]:
        """Each round, and the stretch of this member's result that it fills."""
        ends = [0, *np.cumsum(self._incoming.sum(0)).tolist()]
        return enumerate(itertools.starmap(slice, itertools.pairwise(ends)))

    def going(self, index: int) -> list[slice]:
        cuts = self.cuts[index:]
        return list(map(slice, cuts[:: self.rounds].tolist(), cuts[1 :: self.rounds].tolist()))

    def exchange(self, index: int, get: Callable[[slice], np.ndarray], into: np.ndarray) -> None:
        """One round. Pairs meet in order of distance, so each may pause where it likes."""
        spill.trim()
        group, going = self.group, self.going(index)
        coming = np.split(into, np.cumsum(self._incoming[:-1, index]))
        if self._relay:
            parcels = [(taker, get(stretch)) for taker, stretch in enumerate(going)]
            group.forward(self._relay, into.dtype, parcels, list(enumerate(coming)))
            return
        sends: list[Message] = []
        receives: list[Message] = []
        held = 0
        for distance in range(group.size):
            taker, giver = ((group.member + way * distance) % group.size for way in (1, -1))
            sends.append((taker, get(going[taker])))
            receives.append((giver, coming[giver]))
            held += len(sends[-1][1])
            if held > max(2 * len(into), TILE) or distance == group.size - 1:
                group.transfer(sends, receives)
                sends, receives, held = [], [], 0


def _send_values(
    buckets: Buckets, run: np.ndarray, out: np.ndarray, descending: bool = False
) -> None:
    """The run's pages are handed back as the result's are filled."""
    for index, place in buckets.places():
        bucket = out[place] if out.flags.c_contiguous else np.empty_like(out[place], order="C")
        buckets.exchange(index, run.__getitem__, bucket)
        memory.usage.adjust(out, bucket.nbytes)
        for stretch in buckets.going(index):
            _give_back(run[stretch])
        if buckets.group.size > 1 and not failure_of(bucket):
            sort_in_place(bucket)
        if descending and not failure_of(bucket):
            _make_opposite(bucket)
        out[place] = bucket


def _send_positions(
    buckets: Buckets,
    line: np.ndarray,
    marks: Sequence[np.ndarray],
    held: range,
    out: np.ndarray,
    descending: bool,
) -> None:
    order = _grouped(line, descending, buckets.cuts, *marks)
    for index, place in buckets.places():
        keys, positions = (np.empty(len(out[place]), x.dtype) for x in (line, out))
        buckets.exchange(index, lambda x: _taken(line, order[x]), keys)
        buckets.exchange(index, lambda x: order[x].astype(np.intp) + held.start, positions)
        out[place] = positions.take(stable_order(_opposite(keys, keys) if descending else keys))
        memory.usage.adjust(out, positions.nbytes)
        for stretch in buckets.going(index):
            _give_back(order[stretch])


def _taken(line: np.ndarray, places: np.ndarray) -> np.ndarray:
    """Places that are damaged may be anything. The sum of the result's bits will show that."""
    out, places = np.empty(len(places), line.dtype), np.minimum(places, max(0, len(line) - 1))
    for part in spill.scattered(line, [places]):
        out[part] = line[places[part]]
    return out


def _grouped(
    line: np.ndarray, descending: bool, cuts: np.ndarray, marks: np.ndarray, ties: np.ndarray
) -> np.ndarray:
    """The line's positions, bucket by bucket, with equal elements in their order in the line.

    It goes a tile at a time, because one argsort of the whole line would take two more shards.
    """
    order = memory.empty(line.shape, np.min_scalar_type(len(line)))
    filled = cuts[:-1].copy()
    for (side,) in tiles(line.shape, max(2 * TILE, 4 * len(cuts))):
        tile = np.ascontiguousarray(read(line, (side,)))
        ranking = stable_order(tile := _opposite(tile) if descending else tile)
        tile = tile.take(ranking)
        first = tile.searchsorted(marks)
        taken = np.minimum(ties, tile.searchsorted(marks, "right") - first)
        ties = ties - taken
        ends = np.append(first + taken, np.full(len(cuts) - len(marks), len(tile)))
        sizes = np.diff(ends)
        if ends[0] or (sizes < 0).any() or (filled + sizes > cuts[1:]).any():
            spill.error = spill.error or spill.damaged("a line no longer matches its sorted run")
            break  # The others still await this member's messages.
        places = np.repeat(filled - ends[:-1], sizes) + np.arange(len(tile))
        for part in spill.scattered(order, [places]):
            order[places[part]] = ranking[part] + side.start
        filled += sizes
    return order


def _drop_repeats(run: np.ndarray, before: Any = ()) -> np.ndarray:
    """Move a sorted run's distinct values to its front, leaving out one that came just `before`."""
    count = 0
    for box in tiles(run.shape, 2 * TILE):
        spill.trim()
        tile = run[box]
        new = np.append(not len(before) or before[0] != tile[0], tile[1:] != tile[:-1])
        before, kept = tile[-1:].copy(), tile if new.all() else tile[new]
        account(tile, -1, ~new)
        run[count : (count := count + len(kept))] = kept
    return run[:count]


def _give_back(stretch: np.ndarray) -> None:
    if stretch.nbytes > memory.PAGE:
        memory.give_back(stretch, start := memory.address(stretch), start + stretch.nbytes)


def disorder(sign: str = "a run that was sorted is no longer in order") -> StoreError:
    """Every member must raise it at the same point."""
    error = spill.damaged(sign)
    error.is_agreed = True
    return error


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
    rng, left = np.random.default_rng(group.member), np.flatnonzero(targets < total)
    for step in itertools.count(1):
        if not len(left):
            break
        if step > _MOST_STEPS:
            raise disorder()
        # Aiming is quickest if the runs are alike, and chance guards against the other cases.
        width, aim = (high - low)[left], (targets - below + 0.5)[left] / (above - below)[left]
        offers, some = np.zeros(len(left), offer), width > 0
        share = aim if step % 3 else rng.random(len(left))
        offers["position"] = low[left] + np.minimum((share * width).astype(np.int64), width - 1)
        offers["value"][some], offers["member"] = run[offers["position"][some]], group.member
        offers["draw"] = np.where(some, rng.exponential(size=len(left)) / width.clip(1), np.inf)
        pivot = group.all_reduce(offers, lambda a, b: np.where(b["draw"] < a["draw"], b, a))

        value, mine = pivot["value"].copy(), pivot["member"] == group.member
        comes_later = pivot["member"] < group.member  # than the pivot, among its equals
        before = np.where(comes_later, run.searchsorted(value), run.searchsorted(value, "right"))
        before[mine] = pivot["position"][mine]
        place = group.all_reduce(before, np.add)
        values[left], cuts[left] = value, before
        early, late = place < targets[left], place > targets[left]
        low[left[early]], below[left[early]] = (before + mine)[early], place[early] + 1
        high[left[late]], above[left[late]] = before[late], place[late]
        left = left[early | late]
    return values, cuts


@dataclass(frozen=True)
class Sort:
    axis: int
    descending: bool
    positions: bool  # argsort
    may_raise = False

    @property
    def workspace(self) -> int:
        """Bytes for each element, as measured: `stable_order`'s keys, or a merge sort's buffer."""
        return 33 if self.positions else 8

    def __call__(self, tile: np.ndarray) -> np.ndarray:
        lines = copied(tile.swapaxes(self.axis, -1))
        if self.descending:
            _opposite(lines, lines)
        if self.positions:
            return stable_order(lines).swapaxes(self.axis, -1)
        sort_in_place(lines)
        return (_opposite(lines, lines) if self.descending else lines).swapaxes(self.axis, -1)


def sort_kind(x: np.ndarray) -> Literal["stable"] | None:
    """How NumPy should sort it. Bytes are quickest by radix. Its sort of half precision in AVX-512
    is wrong: in 2.4.6 it may leave elements out of order if many are -inf."""
    return "stable" if x.itemsize == 1 or x.dtype == np.float16 else None


def sorted_copy(x: np.ndarray) -> np.ndarray:
    """All the elements, in one dimension. Zeros of both signs may come in any order."""
    return np.sort(x, None, sort_kind(x))


def distinct_numbers(x: np.ndarray) -> np.ndarray:
    """Like `np.unique`, but without NaN."""
    if counted := counts_from_least(x):
        least, counts = counted
        account(numbers := np.flatnonzero(counts > 0).astype(x.dtype) + least, 1)
        return numbers
    ordered = sorted_copy(x)
    numbers = ordered[~np.isnan(ordered)] if np.isnan(ordered[-1:]).any() else ordered
    account(numbers, 1)
    return _drop_repeats(numbers)


def counts_from_least(x: np.ndarray) -> tuple[Any, np.ndarray] | None:
    """The least of some integers, and how often each from that one up occurs. None unless they are
    many and lie close together, so that this is quicker than sorting them."""
    if x.dtype.kind not in "iu" or x.size < _WORTH_COUNTING:
        return None
    x = x.flatten("K")  # so that what is on disk is read only once
    if int(x.max()) - int(least := x.min()) > x.size:
        return None
    return least, np.bincount(distances(x, least))


def distances(x: np.ndarray, least: Any) -> np.ndarray:
    """`x - least` as indices, though it may overflow the integers' own dtype."""
    return np.subtract(x, least, dtype=np.intp, casting="unsafe")


def sort_in_place(lines: np.ndarray) -> None:
    """Sort a contiguous array's last dimension. The only equal reals that differ are zeros."""
    if lines.dtype.kind == "c" or sort_kind(lines):
        lines.sort(stable=True)
        return
    boxes = list(tiles(lines.shape)) if lines.dtype.kind == "f" else []
    signs = [np.signbit((tile := lines[box])[tile == 0]) for box in boxes]
    lines.sort()
    if any(some.any() for some in signs):
        negative, start = np.concatenate(signs), 0
        for box in boxes:
            count = int(np.count_nonzero(zeros := lines[box] == 0))
            # A damaged run may have gained zeros. The sum of its bits will show that.
            own = np.resize(negative[start : (start := start + count)], count)
            lines[box][zeros] = np.where(own, -0.0, 0.0)


def stable_order(lines: np.ndarray) -> np.ndarray:
    """A stable argsort of the last dimension: sort each key's leading bits, with its position.

    It needs several times the memory of its result, so callers give it a piece at a time.
    """
    length = lines.shape[-1]
    if lines.dtype.kind == "c" or not 2 < lines.itemsize <= 8 or length < 16 or not lines.size:
        return np.argsort(lines, stable=True)
    keys, bits = _unsigned(lines), (length - 1).bit_length()
    lost = max(0, int(keys.max()).bit_length() + bits - 64)
    packed = keys >> lost
    packed <<= bits
    packed |= np.arange(length, dtype=np.uint64)
    packed.sort()
    packed &= (1 << bits) - 1
    order = packed.view(np.int64)
    if lost:  # keys that differ only in the lost bits are out of order, but only among themselves
        keys = keys.take(order) if keys.ndim == 1 else np.take_along_axis(keys, order, -1)
        if (keys[..., 1:] < keys[..., :-1]).any():
            return np.take_along_axis(order, np.argsort(keys, stable=True), -1)
    return order


def _unsigned(values: np.ndarray) -> np.ndarray:
    """Integers from 0 that are in the same order. All NaNs are equal, and so are both zeros."""
    if values.dtype.kind == "f":
        keys = (values + 0).view(f"i{values.itemsize}")
        highest = np.iinfo(keys.dtype).max
        keys ^= (keys >> (8 * values.itemsize - 1)) & highest
        keys[np.isnan(values)] = highest
        values = keys
    return (values - values.min()).view(f"u{values.itemsize}").astype(np.uint64, copy=False)
