"""The pass that reduces one axis, in the order of `trees`.

A few terms at a time are combined in registers. Their totals go on a stack with one place for each
level of the tree, which is merged as a binary counter is incremented. A missing partner is the
identity, which changes no bit.
"""

import struct
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import MONOIDS
from skerry.worker.functions import COMPILED
from skerry.worker.loops.codegen import Writer, element, register_bytes
from skerry.worker.loops.nest import Loops, Stream

_RADIX = 8  # vectors that are combined in registers
_LEVELS = 48
_BLOCK = 2048  # bytes of a row of totals, so that the stack stays in the first cache


def compiles(monoid: str, given: np.dtype, result: np.dtype) -> bool:
    is_undefined = given.kind == "f" and result.kind in "iu"  # see `ir.typed`
    is_known = monoid in MONOIDS and result.kind in MONOIDS[monoid].kinds
    return is_known and given.char in COMPILED and result.char in COMPILED and not is_undefined


def few_terms(count: int, along: bool) -> int:
    """A short axis has code of its own, which does not pay for terms that are not there."""
    return min(32 * _RADIX if along else _RADIX, 1 << max(1, count - 1).bit_length())


class Reduction(NamedTuple):
    """Its operands are the terms and the totals. If it goes `along` the terms, they are its last
    loop. Otherwise they are the one before, and each lane of a vector has a total of its own."""

    nest: Loops
    monoid: str
    given: str
    result: str
    zero: str  # added to a sum of floats. Either sign changes nothing else, but 0.0 hides a -0.0
    along: bool
    terms: int  # the most that it need take at a time
    adds: bool = False  # to the totals that are there, which is only for monoids with no order

    def assembly(self) -> str:
        widest = max(np.dtype(self.given).itemsize, np.dtype(self.result).itemsize)
        lanes = min(32, register_bytes() // widest)
        w = Writer(min(lanes, self.terms) if self.along else lanes)
        tree = _Tree(w, self, w.let(f"alloca i8, i64 {_LEVELS * _BLOCK}, align 64"))
        with (
            self.nest.regions(w) as region,
            self.nest.outer_loops(w, region, 1 if self.along else 2) as streams,
        ):
            if self.along:
                tree.along(streams, region.lengths[-1])
            else:
                tree.across(streams, *region.lengths[-2:])
        return w.text()


class _Tree:
    def __init__(self, w: Writer, request: Reduction, stack: str) -> None:
        self._w, self._request, self._stack = w, request, stack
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
        w, radix, terms = self._w, self._request.terms, streams[0]
        size, last = np.dtype(self._dtype).itemsize, w.integer("sub", count, 1)
        with w.loop(0, width, _BLOCK // size) as left, w.loop(0, count, radix) as first:
            group = w.integer("udiv", first, radix)
            is_last = w.let(f"icmp sgt i64 {w.integer('add', first, radix)}, {last}")
            # The last group merges with all that waits, and any other with its own level's.
            levels = w.let(f"select i1 {is_last}, i64 {group}, i64 {self._carries(group)}")
            numbers = [w.integer("add", first, k) for k in range(radix)]
            # A term past the last reads the last again, and then counts for nothing.
            starts = [
                w.offset(terms.start, w.integer("smin", k, last), terms.strides[-2])
                for k in numbers
            ]
            there = [w.splat(w.let(f"icmp slt i64 {k}, {count}"), "i1") for k in numbers[1:]]
            columns = w.integer("smin", w.integer("sub", width, left), _BLOCK // size)
            for ((j, mask),) in w.row(columns):
                index, stack = w.integer("add", left, j), w.offset(self._stack, j, size)
                level = [self._load([terms._replace(start=at)], index, mask) for at in starts]
                level[1:] = map(self._or_identity, there, level[1:])
                total = self._merged(self._total(level), stack, levels)
                self._push(total, stack, group)
                with w.only_if(is_last):
                    place, stride = self._request.nest.place(w, streams, 1, index, self._dtype)
                    if self._request.adds:
                        total = self._combined(total, w.load(place, self._dtype, mask, stride))
                    w.store(self._finished(total), place, self._dtype, mask, stride)

    def along(self, streams: list[Stream], count: str) -> None:
        """A vector holds the totals of neighbouring runs, which double in length at each level."""
        w = self._w
        offsets = range(0, min(self._request.terms, _RADIX * w.lanes), w.lanes)
        span = len(offsets) * w.lanes
        whole = w.integer("udiv", w.integer("sub", count, 1), span)
        with w.loop(0, whole) as group:
            first = w.integer("mul", group, span)
            level = [self._load(streams, w.integer("add", first, k), None) for k in offsets]
            total = self._merged(self._total(level), self._stack, self._carries(group))
            self._push(total, self._stack, group)
        level = []
        for k in offsets:
            index = w.integer("add", w.integer("mul", whole, span), k)
            mask = w.first_lanes(w.integer("sub", count, index))
            level.append(self._or_identity(mask, self._load(streams, index, mask)))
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
            total = self._combined(total, w.splat_at(streams[1].start, self._dtype))
        first = w.let(f"extractelement {self._kind} {self._finished(total)}, i64 0")
        w.do(f"store {element(self._dtype)} {first}, ptr {streams[1].start}, align 1")

    def _load(self, streams: list[Stream], index: str, mask: str | None) -> str:
        w, request = self._w, self._request
        place, stride = request.nest.place(w, streams, 0, index, request.given)
        value = w.load(place, request.given, mask, stride)
        for old, new in ((request.given, request.result), (request.result, self._dtype)):
            value = value if old == new else w.cast(old, new, value)
        return value

    def _total(self, level: list[str]) -> str:
        while len(level) > 1:
            level = list(map(self._joined, level[::2], level[1::2]))
        return level[0]

    def _carries(self, group: str) -> str:
        """The bits that adding one clears, which are the levels that this group completes."""
        w = self._w
        return w.integer("and", group, w.integer("xor", w.integer("add", group, 1), -1))

    def _merged(self, total: str, stack: str, levels: str) -> str:
        w, state = self._w, [[self._kind, total], ["i64", levels]]
        with w.loop(0, w.bits("ctpop", levels), carried=state):
            (_, total), (_, left) = state
            earlier = w.load(w.offset(stack, w.bits("cttz", left), _BLOCK), self._dtype, None)
            state[0][1] = self._joined(earlier, total)
            state[1][1] = w.integer("and", left, w.integer("sub", left, 1))
        return state[0][1]

    def _push(self, total: str, stack: str, group: str) -> None:
        w = self._w
        level = w.bits("cttz", w.integer("add", group, 1))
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
