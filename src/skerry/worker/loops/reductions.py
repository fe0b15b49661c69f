"""The pass that reduces one axis of an expression, in the order of `trees`.

A group of terms is computed and combined in registers. Its total goes on a stack with one place for
each level of the tree, which is merged as a binary counter is incremented. A missing partner is the
identity, which changes no bit.
"""

import struct
from collections.abc import Collection
from functools import partial, reduce
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import MONOIDS
from skerry.worker.functions import COMPILED
from skerry.worker.loops.codegen import NAN, Writer, element, register_bytes
from skerry.worker.loops.fused import evaluate, splats
from skerry.worker.loops.ir import Line
from skerry.worker.loops.nest import Loops, Stream

_RADIX = 8  # vectors that are combined in registers
_BODY = 96  # steps, beyond which it takes fewer at a time: long code is slow to compile
LANES_BYTES = 64
_LEVELS = 48
_BLOCK = 2048  # bytes of a row of totals, so that the stack stays in the first cache


def compiles(monoid: str, given: np.dtype, result: np.dtype) -> bool:
    is_undefined = given.kind == "f" and result.kind in "iu"  # see `ir.typed`
    is_known = monoid in MONOIDS and result.kind in MONOIDS[monoid].kinds
    return is_known and given.char in COMPILED and result.char in COMPILED and not is_undefined


class Groups(NamedTuple):
    """How the terms are taken. An axis does not pay for terms that are not there."""

    size: int  # a power of two
    is_single: bool = False  # the last group is the only one
    least: int = 0  # terms in the last group
    most: int = 0


def groups(counts: Collection[int], lines: tuple[Line, ...], along: bool) -> Groups:
    """For tiles that have these numbers of terms."""
    if along:
        return Groups(min(32 * _RADIX, 1 << max(1, max(counts) - 1).bit_length()))
    size = _at_once(lines, _RADIX)
    lasts = [(count - 1) % size + 1 for count in counts]
    return Groups(size, max(counts) <= size, min(lasts), max(lasts))


def _at_once(lines: tuple[Line, ...], most: int, times: int = 1) -> int:
    """How many terms, as a power of two, fit in the body of a loop that has each so many times."""
    steps = times * (2 + sum(line.name != "leaf" for line in lines))
    return min(most, 1 << max(1, _BODY // steps).bit_length() - 1)


class Reduction(NamedTuple):
    """Its operands are the leaves of the terms, and the totals. If it goes `along` the terms, they
    are its last loop. Otherwise they are the one before, and each lane has a total of its own."""

    nest: Loops
    monoid: str
    lines: tuple[Line, ...]  # the last is the term
    result: str
    zero: str  # added to a sum of floats. Either sign changes nothing else, but 0.0 hides a -0.0
    along: bool
    groups: Groups
    adds: bool = False  # to the totals that are there, which is only for monoids with no order
    has_lanes: bool = False  # each of those is `LANES_BYTES` of totals, and it may add to any

    def assembly(self) -> str:
        widest = max(np.dtype(x).itemsize for x in (self.result, *(x.dtype for x in self.lines)))
        lanes = min(32, register_bytes() // widest)
        w = Writer(min(lanes, self.groups.size) if self.along else lanes)
        stack = w.let(f"alloca i8, i64 {_LEVELS * _BLOCK}, align 64")
        with self.nest.regions(w) as region:
            tree = _Tree(w, self, stack, splats(w, self.nest, self.lines, region.streams, "c"))
            with self.nest.outer_loops(w, region, 1 if self.along else 2) as streams:
                if self.has_lanes:
                    tree.by_lanes(streams, region.lengths[-1])
                elif self.along:
                    tree.along(streams, region.lengths[-1])
                else:
                    tree.across(streams, *region.lengths[-2:])
        return w.text()


class _Tree:
    def __init__(
        self, w: Writer, request: Reduction, stack: str, constants: dict[int, str]
    ) -> None:
        self._w, self._request, self._stack, self._constants = w, request, stack, constants
        self._dtype = "B" if request.result == "?" else request.result  # vectors of bits are slow
        self._kind = w.vector(self._dtype)
        self._is_ordered = self._dtype in "fd" and request.monoid in ("sum", "prod")
        identity: Any = MONOIDS[request.monoid].identity(np.dtype(request.result))
        if self._dtype in "fd":
            text = "0x" + struct.pack(">d", identity).hex()
        else:
            text = str(np.array(identity, self._dtype).view(self._dtype.lower()))
        self._identity = f"splat ({element(self._dtype)} {text})"

    def across(self, streams: list[Stream], count: str, width: str) -> None:
        w, request, (size, is_single, least, most) = self._w, self._request, self._request.groups
        block, last = _BLOCK // np.dtype(self._dtype).itemsize, w.integer("sub", count, 1)
        whole = w.integer("udiv", last, size)
        with w.loop(0, width, block) as left:
            columns = w.integer("smin", w.integer("sub", width, left), block)
            if not is_single:
                with w.loop(0, whole) as group:
                    terms, levels = self._terms(streams, group, size), self._carries(group)
                    for places in w.row(columns, self._vectors(size)):
                        totals = [self._group(terms, [], left, *place) for place in places]
                        stacks = [self._stack_at(j) for j, _ in places]
                        self._push(self._merged(totals, stacks, levels), stacks, group)
            # A term past the last reads the last again, and then counts for nothing.
            terms, there = self._terms(streams, whole, least), []
            for k in range(least, most):
                number = w.integer("add", w.integer("mul", whole, size), k)
                terms.append(self._down(streams, w.integer("smin", number, last)))
                there.append(w.splat(w.let(f"icmp slt i64 {number}, {count}"), "i1"))
            for ((j, mask),) in w.row(columns):
                total, index = self._group(terms, there, left, j, mask), w.integer("add", left, j)
                if not is_single:
                    (total,) = self._merged([total], [self._stack_at(j)], whole)
                place, stride = request.nest.place(w, streams, len(streams) - 1, index, self._dtype)
                if request.adds:
                    total = self._combined(total, w.load(place, self._dtype, mask, stride))
                w.store(self._finished(total), place, self._dtype, mask, stride)

    def _vectors(self, terms: int) -> int:
        """A strip is only a few vectors wide, so going round a loop would be much of its work."""
        nest = self._request.nest
        return _at_once(self._request.lines, 4, terms) if nest.swept == nest.depth - 1 else 1

    def _terms(self, streams: list[Stream], group: str, count: int) -> list[list[Stream]]:
        """The leaves of each of a group's first terms."""
        terms = [self._down(streams, self._w.integer("mul", group, self._request.groups.size))]
        while len(terms) < count:
            terms.append(self._down(terms[-1], 1))
        return terms

    def _down(self, streams: list[Stream], terms: str | int) -> list[Stream]:
        return [
            x
            if k in self._request.nest.level
            else x._replace(start=self._w.offset(x.start, terms, x.strides[-2]))
            for k, x in enumerate(streams)
        ]

    def _group(
        self, terms: list[list[Stream]], there: list[str], left: str, j: str, mask: str | None
    ) -> str:
        """The total of some terms, of which the last few count only if they are `there`."""
        index, sure = self._w.integer("add", left, j), len(terms) - len(there)
        level = [self._term(streams, index, mask) for streams in terms]
        level[sure:] = map(self._or_identity, there, level[sure:])
        return self._total(level)

    def _stack_at(self, column: str) -> str:
        return self._w.offset(self._stack, column, np.dtype(self._dtype).itemsize)

    def along(self, streams: list[Stream], count: str) -> None:
        """A vector holds the totals of neighbouring runs, which double in length at each level."""
        w = self._w
        most = _at_once(self._request.lines, _RADIX) * w.lanes
        offsets = range(0, min(self._request.groups.size, most), w.lanes)
        span = len(offsets) * w.lanes
        whole = w.integer("udiv", w.integer("sub", count, 1), span)
        with w.loop(0, whole) as group:
            first = w.integer("mul", group, span)
            level = [self._term(streams, w.integer("add", first, k), None) for k in offsets]
            totals = self._merged([self._total(level)], [self._stack], self._carries(group))
            self._push(totals, [self._stack], group)
        level = []
        for k in offsets:
            index = w.integer("add", w.integer("mul", whole, span), k)
            mask = w.first_lanes(w.integer("sub", count, index))
            level.append(self._or_identity(mask, self._term(streams, index, mask)))
        state = [[self._kind, self._total(level)]]
        with w.loop(0, w.integer("sub", 64, w.bits("ctlz", whole)), carried=state) as height:
            waits = w.let(f"trunc i64 {w.integer('lshr', whole, height)} to i1")
            earlier = w.load(w.offset(self._stack, height, _BLOCK), self._dtype, None)
            left = w.let(f"select i1 {waits}, {self._kind} {earlier}, {self._kind} {state[0][1]}")
            right = self._or_identity(w.splat(waits, "i1"), state[0][1])
            state[0][1] = self._joined(left, right)
        total = state[0][1]
        for _ in range(w.lanes.bit_length() - 1):
            total = self._combined(*self._evens_and_odds(total, total))
        if self._request.adds:
            total = self._combined(total, w.splat_at(streams[-1].start, self._dtype))
        first = w.let(f"extractelement {self._kind} {self._finished(total)}, i64 0")
        w.do(f"store {element(self._dtype)} {first}, ptr {streams[-1].start}, align 1")

    def by_lanes(self, streams: list[Stream], count: str) -> None:
        """With no order to keep and the lanes left apart, a short stretch costs little."""
        w = self._w
        total = [self._kind, w.load(streams[-1].start, self._dtype, None)]
        for places in w.row(count, _at_once(self._request.lines, 4), [total]):
            level = [total[1]]
            for index, mask in places:
                term = self._term(streams, index, mask)
                level.append(self._or_identity(mask, term) if mask else term)
            total[1] = self._total(level[::-1])
        w.store(total[1], streams[-1].start, self._dtype, None)

    def _term(self, streams: list[Stream], index: str, mask: str | None) -> str:
        w, (nest, _, lines, result, *_) = self._w, self._request
        known = self._constants | splats(w, nest, lines, streams, "z")
        value = evaluate(w, nest, lines, streams, index, mask, known)[-1]
        for old, new in ((lines[-1].dtype, result), (result, self._dtype)):
            value = value if old == new else w.cast(old, new, value)
        return value

    def _total(self, level: list[str]) -> str:
        if len(level) > 2 and self._dtype in "fd" and not self._is_ordered:
            return self._extreme(level)
        while len(level) > 1:
            level = [*map(self._joined, level[::2], level[1::2]), *level[len(level) & -2 :]]
        return level[0]

    def _extreme(self, terms: list[str]) -> str:
        """As `_combined` would give, but signs and NaNs are seen to once, and not for each pair."""
        w, dtype, is_max = self._w, self._dtype, self._request.monoid == "max"
        word, test = "l" if dtype == "d" else "i", "greater" if is_max else "less"
        best = terms[0]
        for x in terms[1:]:
            best = w.step("where", dtype, dtype, w.step(test, dtype, "?", best, x), best, x)
        # A maximum is negative if all of its terms are, and a minimum if any is.
        bits = (w.let(f"bitcast {self._kind} {x} to {w.vector(word)}") for x in terms)
        sign = reduce(partial(w.step, "bitwise_and" if is_max else "bitwise_or", word, word), bits)
        sign = w.let(f"bitcast {w.vector(word)} {sign} to {self._kind}")
        name = f"llvm.copysign.{w.suffix(dtype)}"
        best = w.call(name, self._kind, (self._kind, best), (self._kind, sign))
        nans = (w.step("isnan", dtype, "?", *terms[k : k + 2]) for k in range(0, len(terms), 2))
        is_nan = reduce(partial(w.step, "logical_or", "?", "?"), nans)
        return w.step("where", dtype, dtype, is_nan, f"splat ({element(dtype)} {NAN})", best)

    def _carries(self, group: str) -> str:
        """The bits that adding one clears, which are the levels that this group completes."""
        w = self._w
        return w.integer("and", group, w.integer("xor", w.integer("add", group, 1), -1))

    def _merged(self, totals: list[str], stacks: list[str], levels: str) -> list[str]:
        """Each total, joined to those at these levels of its stack."""
        w, left, state = self._w, ["i64", levels], [[self._kind, x] for x in totals]
        with w.loop(0, w.bits("ctpop", levels), carried=[left, *state]):
            level = w.bits("cttz", left[1])
            for total, stack in zip(state, stacks):
                earlier = w.load(w.offset(stack, level, _BLOCK), self._dtype, None)
                total[1] = self._joined(earlier, total[1])
            left[1] = w.integer("and", left[1], w.integer("sub", left[1], 1))
        return [total for _, total in state]

    def _push(self, totals: list[str], stacks: list[str], group: str) -> None:
        w = self._w
        level = w.bits("cttz", w.integer("add", group, 1))
        for total, stack in zip(totals, stacks):
            w.store(total, w.offset(stack, level, _BLOCK), self._dtype, None)

    def _joined(self, earlier: str, later: str) -> str:
        if self._request.along and self._is_ordered:
            earlier, later = self._evens_and_odds(earlier, later)
        return self._combined(earlier, later)

    def _evens_and_odds(self, a: str, b: str) -> list[str]:
        w, kind = self._w, self._kind
        picks = (", ".join(f"i32 {k}" for k in range(first, 2 * w.lanes, 2)) for first in (0, 1))
        return [
            w.let(f"shufflevector {kind} {a}, {kind} {b}, {w.vector('i')} <{x}>") for x in picks
        ]

    def _combined(self, a: str, b: str) -> str:
        w, dtype, name = self._w, self._dtype, MONOIDS[self._request.monoid].combine.__name__
        if dtype in "fd" and not self._is_ordered:  # in these a NaN wins, and 0.0 is above -0.0
            return w.call(
                f"llvm.{name}.{w.suffix(dtype)}", self._kind, (self._kind, a), (self._kind, b)
            )
        return w.step(name, dtype, dtype, a, b)

    def _or_identity(self, mask: str, value: str) -> str:
        return self._w.step("where", self._dtype, self._dtype, mask, value, self._identity)

    def _finished(self, total: str) -> str:
        if self._dtype not in "fd":
            return total
        if self._request.monoid == "sum":
            total = self._combined(total, f"splat ({element(self._dtype)} {self._request.zero})")
        return self._w.step("tidy", self._dtype, self._dtype, total)
