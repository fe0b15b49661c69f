"""Reductions by group, in one pass: climatologies, resampling, and totals by class."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np

from skerry.layout import MONOIDS, Dim, DimMap, Layout, Spec
from skerry.layout.tiles import TILE, Box, extent, tiles
from skerry.ops.creation import Positions, grid
from skerry.ops.lookups import combine_at
from skerry.plan.drafts import Draft
from skerry.plan.exchange import Exchange, Source
from skerry.plan.kernel import Kernel, ShapeDtype
from skerry.plan.operation import Operands, Operation, rule
from skerry.plan.plans import Offer, Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Generate
from skerry.worker import memory
from skerry.worker.lazy import Local, read, stored, writable

_BLOCK = 4096  # terms that are taken one after another. Blocks are then combined pairwise
_TERMS_PER_GROUP = 8  # a block has at least so many, so that its own result costs little
_WIDE = 512  # from this many elements, a row is worth a call of its own


@rule
def group_reduction(
    operands: Operands,
    policy: Policy,
    monoid: str,
    axis: int,
    count: int,
    dtype: np.dtype,
    starts: tuple[int, ...] | None,
    counted: bool = False,
) -> Iterator[Offer]:
    """group-by and resample: where each group starts, or else into a partial.

    The second operand spans dimensions from `axis` on, and numbers each element's group, or is
    negative for none. `count` groups take those dimensions' place. If the driver knows that the
    groups are consecutive stretches of one dimension, it gives each one's start.
    A `counted` sum skips NaN, and has a second result: how many terms each total has.
    """
    x, codes = operands
    ndim, spanned = len(x.shape), len(codes.shape)
    kernel = GroupReduce(monoid, axis, spanned, count, counted)
    dtypes = (dtype, np.dtype(np.intp))[: 1 + counted]
    if starts and (plan := _in_place(operands, policy, kernel, dtypes, starts)):
        yield plan
    labels = tuple(range(ndim))
    output = (*labels[:axis], None, *labels[axis + spanned :])
    shape = tuple(count if d is None else x.shape[d] for d in output)
    inputs, outputs = (labels, labels[axis : axis + spanned]), (output,) * len(dtypes)
    results = tuple(ShapeDtype(shape, own) for own in dtypes)
    yield Operation("group", inputs, outputs, results, kernel, monoid, reduced_at_once=True)


def runs_long(longest: int, count: int) -> bool:
    """Whether a group of `longest` terms among `count` groups could fill an oversized block."""
    return min(longest, _TERMS_PER_GROUP * count) > _BLOCK


def _in_place(
    operands: Operands,
    policy: Policy,
    kernel: "GroupReduce",
    dtypes: Sequence[np.dtype],
    starts: tuple[int, ...],
) -> Plan | None:
    """A group belongs to the part in which it starts. Each later part also reduces the rest of the
    group before its own, and sends that one row back. The operand itself never moves."""
    plan, axis = Draft("groups where they start", operands, policy), kernel.axis
    layout = plan.layout(x := plan.resolve(0))
    rows = layout.dims[axis]
    if not rows.plain or rows.parts == 1:
        return None
    inner = np.searchsorted([0, *starts[1:]], rows.cuts[1:-1]).tolist()
    owned = Dim.cut(rows.axes, (0, *inner, len(starts)))
    if min(owned.lengths) == 0 or owned.longest > rows.longest:
        return None
    met = Dim.cut(rows.axes, (0, *(cut + p for p, cut in enumerate(owned.cuts[1:]))))
    numbers = Spec(Layout(layout.mesh, [met]), np.dtype(np.intp))
    slots = [
        x,
        plan.align(1, Layout(layout.mesh, [rows])),
        plan.add(Generate(GroupNumbers(met.cuts), (numbers,))),
    ]
    local = [Spec(layout.with_dim(axis, met), dtype) for dtype in dtypes]
    first = plan.compute(replace(kernel, numbered=True), slots, *local)

    rests = layout.with_dim(axis, Dim.cut(rows.axes, (*range(rows.parts), rows.parts - 1)))
    back = DimMap((range(cut, cut + 1), range(p, p + 1)) for p, cut in enumerate(met.cuts[1:-1]))
    source = Source(
        local[0].layout, tuple(back if d == axis else None for d in range(len(layout.dims)))
    )
    results = []
    for slot, dtype in enumerate(dtypes, first):
        rest = plan.add(Exchange((source,), (Spec(rests, dtype),), policy.floor), slot)
        result = Spec(layout.with_dim(axis, owned), dtype)
        results.append(plan.compute(JoinGroups(kernel.monoid, axis), [slot, rest], result))
    return plan.returning(*results)


@dataclass(frozen=True)
class GroupNumbers:
    """Generates the groups that each part meets. All but the first repeat the one before them."""

    cuts: tuple[int, ...]

    def __call__(self, positions: Positions) -> np.ndarray:
        (index,) = grid(positions)
        return index - np.searchsorted(self.cuts[1:], index, "right")


@dataclass(frozen=True)
class JoinGroups(Kernel):
    """Drops the row that this part has sent back, and combines its last with any sent to it."""

    monoid: str
    axis: int
    may_raise = False

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        out = memory.empty(*wanted[0])
        own, rest, into = (np.moveaxis(x, self.axis, 0) for x in (*map(stored, shards), out))
        into[...] = own[len(own) - len(into) :]
        if len(rest):
            MONOIDS[self.monoid].combine(into[-1:], rest, out=into[-1:])
        return [out]


@dataclass(frozen=True)
class GroupReduce(Kernel):
    """Each group takes its terms in C order, a block at a time, whatever its rows' width."""

    monoid: str
    axis: int
    spanned: int  # dimensions that the codes have
    count: int
    counted: bool = False
    numbered: bool = False  # a third operand has the numbers of this worker's groups
    in_order = accumulates = moves_any = True

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        x, codes, *rest = shards
        first = int(stored(rest.pop(0))[:1].sum()) if self.numbered else 0
        combine, identity, _ = MONOIDS[self.monoid]
        blocks = list(tiles(codes.shape, max(_BLOCK, _TERMS_PER_GROUP * self.count)))

        def totals(some: Sequence[Box], earlier: Sequence[Local] = ()) -> list[np.ndarray]:
            if len(some) > 1:
                left, right = (
                    totals(some[: len(some) // 2], earlier),
                    totals(some[len(some) // 2 :]),
                )
                return [combine(a, b, out=a) for a, b in zip(left, right, strict=True)]
            outs = list(map(writable, earlier)) or [memory.empty(*own) for own in wanted]
            for out in () if earlier else outs:
                out[...] = identity(out.dtype) if combine.identity is None else combine.identity
            for block in some:
                self._add(outs, x, block, self._checked(read(codes, block)) - first)
            return outs

        try:
            return totals(blocks, rest)
        finally:  # it refers to itself, and would keep the operands until garbage is collected
            totals = None  # type: ignore[assignment]

    def _checked(self, codes: np.ndarray) -> np.ndarray:
        if codes.max() >= self.count:
            raise IndexError(f"group {codes.max()} is out of bounds for {self.count} groups")
        return codes.astype(np.intp)

    def _add(self, outs: list[np.ndarray], x: Local, block: Box, codes: np.ndarray) -> None:
        start, stop = self.axis, self.axis + self.spanned
        for box in tiles((*x.shape[:start], *codes.shape, *x.shape[stop:]), 2 * TILE):
            before, inner, after = box[:start], box[start:stop], box[stop:]
            among = (slice(b.start + s.start, b.start + s.stop) for b, s in zip(block, inner))
            tile = read(x, (*before, *among, *after)).reshape(*extent(before), -1, *extent(after))
            terms = [tile]
            if self.counted:
                valid = tile == tile
                terms = [tile if valid.all() else np.where(valid, tile, 0), valid]
            for out, own in zip(outs, terms, strict=True):
                self._combine(out, own, before, codes[inner].reshape(-1), after)

    def _combine(
        self, out: np.ndarray, tile: np.ndarray, before: Box, codes: np.ndarray, after: Box
    ) -> None:
        """`tile` has a row for each of `codes`. Both ways take each group's rows in order."""
        combine, axis = MONOIDS[self.monoid].combine, self.axis
        if tile.size >= _WIDE * len(codes):
            for row, group in zip(np.moveaxis(tile, axis, 0), codes.tolist(), strict=True):
                if group >= 0:
                    into = out[(*before, group, *after)]
                    combine(into, row, out=into, dtype=out.dtype, casting="unsafe")
            return
        if codes.min() < 0:
            tile, codes = tile.compress(codes >= 0, axis), codes[codes >= 0]
        lines = [np.arange(side.start, side.stop) for side in (*before, *after)]
        indices = np.ix_(*lines[:axis], codes, *lines[axis:])
        places = sum(index * math.prod(out.shape[d + 1 :]) for d, index in enumerate(indices))
        terms = np.ascontiguousarray(tile, out.dtype)
        combine_at(combine, out.reshape(-1), np.reshape(places, -1), terms.reshape(-1))
