"""The calls that can be compiled: a fused expression, the reduction of an axis, and a product.

Each is a loop nest over a box of its domain, in which every operand is a list of patches. Each can
also run on NumPy, with the same bits.
"""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Hashable, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.reductions import Reduce
from skerry.ops.thin_products import ShortProduct
from skerry.plan.kernel import Shape, ShapeDtype
from skerry.worker.functions import COMPILED
from skerry.worker.loops import products, reductions
from skerry.worker.loops.cache import Request
from skerry.worker.loops.fused import REACH, FusedLoop, Neighbour
from skerry.worker.loops.ir import Line, alone, interpret
from skerry.worker.loops.nest import Loops
from skerry.worker.spill import spill
from skerry.worker.stages.boxes import Span, Spans
from skerry.worker.stages.calls import Operand
from skerry.worker.stages.patches import Patch, strided
from skerry.worker.stages.seams import Cell, Sides, joined
from skerry.worker.stages.writeback import Read

MOST_REGIONS = 256
_SHORT_ROW = 4  # elements. With fewer, it is quicker to gather along another dimension
LONG_STENCIL = 64  # one that has a few vectors between its ends
_LONG_ROW = 128  # one of which the ends cost little

Region = tuple[Sides, Sequence[int]]  # its box, and which of each operand's patches holds it


class Loop(NamedTuple):
    """Goes through neighbouring dimensions as through one. A domain of one element has none."""

    dims: tuple[int, ...]
    inner: int  # the elements within one index of the first
    longest: int  # in any tile

    def side(self, box: Sides) -> tuple[int, int]:
        start, stop = box[self.dims[0]] if self.dims else (0, 1)
        return start * self.inner, stop * self.inner

    def span(self, spans: Spans) -> tuple[Any, Any]:
        """Its start and its stop, for each tile."""
        if not self.dims:
            return 0, 1
        span = spans[self.dims[0]]
        return span.first * self.inner, (span.first + span.length) * self.inner

    def stride(self, patch: Patch) -> int:
        return patch.strides[self.dims[-1]] if self.dims else 0


class Pass(ABC):
    """Its last `outputs` operands are written, and each of those is one patch."""

    inner_loops = 1  # that its compiled code goes through in an order of its own
    outputs = 1
    terms: tuple[int, ...] = ()  # the dimensions that it reduces, which must make one loop
    has_lanes = False  # see `Reduction`
    is_pointwise = False  # it reads all that an element needs before it writes that element
    weight = 1  # calls of NumPy's for each region

    def __init__(
        self, shape: Shape, spans: Spans, operands: list[list[Patch]], dtypes: Sequence[Any]
    ) -> None:
        self.shape, self.spans, self.operands = shape, spans, operands
        self.dtypes = list(map(np.dtype, dtypes))
        self.compiles = all(dtype.char in COMPILED for dtype in self.dtypes)
        self.writes = [patch for (patch,) in operands[-self.outputs :]]
        self._loops: dict[int | None, list[Loop]] = {}

    @cached_property
    def regions(self) -> list[Region]:
        """The largest comes first, so that it is the one to bring the data into the cache."""
        if all(len(patches) == 1 for patches in self.operands):
            return [(self.writes[0].box, [0] * len(self.operands))]
        edges = _edges([patch for patches in self.operands for patch in patches])
        holders = np.zeros((len(self.operands), *(len(ends) - 1 for ends in edges)), int)
        for k, patches in enumerate(self.operands):
            for number, patch in enumerate(patches[1:], 1):
                cells = (slice(*map(ends.index, side)) for ends, side in zip(edges, patch.box))
                holders[k, ...][tuple(cells)] = number
        boxes = itertools.product(*map(itertools.pairwise, edges))
        regions = zip(boxes, holders.reshape(len(self.operands), -1).T.tolist())
        return sorted(regions, key=lambda region: -math.prod([b - a for a, b in region[0]]))

    @cached_property
    def used(self) -> list[list[Patch]]:
        """Of each operand, the patches that others do not wholly hide."""
        holders = zip(*(numbers for _, numbers in self.regions))
        return [[x[k] for k in set(numbers)] for x, numbers in zip(self.operands, holders)]

    @cached_property
    def reads(self) -> set[Read]:
        inputs = zip(self.used[: -self.outputs], self.dtypes)
        return {Read(patch, self.spans, dtype.itemsize) for used, dtype in inputs for patch in used}

    def main(self, operand: int) -> Patch:
        """The patch of an operand in the first region."""
        return self.operands[operand][self.regions[0][1][operand]]

    def loops(self, apart: int | None = None) -> list[Loop]:
        """Outermost first. The dimension `apart` is not merged with any other."""
        if apart not in self._loops:
            loops = self._merged(apart)
            self._loops[apart] = self._ordered(loops) if loops else [Loop((), 1, 1)]
        return self._loops[apart]

    def walks(self, row: Loop) -> str:
        """See `Loops`. A patch that is one element wide may have any stride."""
        walks = ""
        for k, (used, dtype) in enumerate(zip(self.used, self.dtypes)):
            is_read = k < len(self.used) - self.outputs
            steps = {row.stride(x) for x in used if row.side(x.box)[1] - row.side(x.box)[0] > 1}
            if is_read and not any(any(patch.strides) for patch in used):
                walks += "c"
            else:
                walks += (
                    "u" if steps <= {dtype.itemsize} else "z" if steps == {0} and is_read else "g"
                )
        return walks

    def cells(self, loops: list[Loop], swept: int | None) -> list[Cell]:
        """The regions, as its compiled code takes them."""
        cells = [Cell(tuple(x.side(box) for x in loops), held, {}) for box, held in self.regions]
        return joined(cells, self.walks(loops[-1])) if self.stencil(loops, swept) else cells

    def stencil(self, loops: list[Loop], swept: int | None) -> tuple[Neighbour, ...]:
        """Its neighbours, if its compiled code takes whole rows of a stencil."""
        return ()

    def through_numpy(self, tile: Sequence[int], row: Sequence[int], memory: Sequence[Any]) -> None:
        """`tile` has the start and the stop of each of its spans."""
        for box, holders in self.regions:
            starts = [max(start, a) for start, (a, _) in zip(tile[::2], box)]
            shape = [min(stop, b) - start for start, stop, (_, b) in zip(starts, tile[1::2], box)]
            if min(shape, default=1) > 0:
                arrays = []
                for patches, k, dtype in zip(self.operands, holders, self.dtypes):
                    _, (number, shift), offset, strides = patches[k]
                    offset += row[shift] + sum([a * step for a, step in zip(starts, strides)])
                    lengths = [n if step else 1 for n, step in zip(shape, strides)]
                    arrays.append(np.ndarray(lengths, dtype, memory[number], offset, strides))
                if spill.mapped:
                    arrays[: -self.outputs] = map(spill.gathered, arrays[: -self.outputs])
                self._apply(arrays, shape)

    @abstractmethod
    def request(self, nest: Loops, loops: list[Loop]) -> Request: ...

    @abstractmethod
    def _ordered(self, loops: list[Loop]) -> list[Loop]:
        """As its compiled code wants them."""

    @abstractmethod
    def _apply(self, arrays: list[np.ndarray], shape: list[int]) -> None:
        """The arrays have length 1 where they are broadcast."""

    def _merged(self, apart: int | None) -> list[Loop]:
        loops: list[Loop] = []
        for d in reversed(range(len(self.shape))):
            longest = self.spans[d].longest
            if self.shape[d] == 1 and d not in self.terms:
                continue
            if loops and apart not in (d, loops[0].dims[0]):
                dims, inner = loops[0].dims, loops[0].inner * self.shape[loops[0].dims[0]]
                is_alike = (d in self.terms) == (dims[0] in self.terms)
                if is_alike and self._follows(d, loops[0], inner):
                    loops[0] = Loop((d, *dims), inner, longest * inner)
                    continue
            loops.insert(0, Loop((d,), 1, longest))
        return loops

    def _follows(self, d: int, loop: Loop, inner: int) -> bool:
        """Whether one index of `d` starts where the loop ends, in every tile and operand."""
        whole, outer = (0, self.shape[loop.dims[0]]), loop.dims[0]
        return all(
            patch.box[outer] == whole and patch.strides[d] == loop.stride(patch) * inner
            for patches in self.operands
            for patch in patches
        ) and bool((self.spans[outer].length == whole[1]).all())


class Map(Pass):
    """A fused expression. Its operands are its leaves and then its results."""

    is_pointwise = True

    def __init__(
        self,
        lines: tuple[Line, ...],
        results: tuple[int, ...],
        shape: Shape,
        spans: Spans,
        operands: list[list[Patch]],
    ) -> None:
        self.lines, self.results = lines, results
        self.outputs, self.weight = len(results), len(lines)
        leaves = [line.dtype for line in lines if line.name == "leaf"]
        super().__init__(shape, spans, operands, [*leaves, *(lines[k].dtype for k in results)])

    def request(self, nest: Loops, loops: list[Loop]) -> Request:
        return FusedLoop(nest, self.lines, self.results, self.stencil(loops, nest.swept))

    def stencil(self, loops: list[Loop], swept: int | None) -> tuple[Neighbour, ...]:
        if swept == len(loops) - 1 or not (found := self.neighbours(loops[-1])):
            return ()
        walks = self.walks(loops[-1])
        return tuple(x for x in found if walks[x.leaf] == walks[x.centre] == "u")

    def neighbours(self, row: Loop) -> tuple[Neighbour, ...]:
        leaves = map(self.main, range(len(self.operands) - self.outputs))
        return neighbours(row, list(leaves), self.dtypes)

    def _ordered(self, loops: list[Loop]) -> list[Loop]:
        def length(loop: Loop) -> int:
            widest = max(b - a for a, b in (loop.side(box) for box, _ in self.regions))
            return min(widest, loop.longest, _SHORT_ROW)

        return _with_last(loops, max(reversed(loops), key=length))

    def _apply(self, arrays: list[np.ndarray], shape: list[int]) -> None:
        values = interpret(self.lines, arrays, self.results)
        if len(values) > 1:  # one may be a leaf, which another is about to be written over
            values = [x if x.base is None else x.copy() for x in values]
        for out, value in zip(arrays[-len(values) :], values):
            out[...] = value


class Copy(Map):
    """Each patch is a region, and later ones are written over earlier ones."""

    is_pointwise = False

    def __init__(
        self, shape: Shape, spans: Spans, source: list[Patch], into: list[Patch], dtype: np.dtype
    ) -> None:
        # Only bits are moved, so a few loops serve most dtypes.
        dtype = np.dtype(f"u{dtype.itemsize}") if dtype.itemsize <= 8 else dtype
        super().__init__(alone(dtype.char), (0,), shape, spans, [source, into])
        self.dtypes = [dtype, dtype]
        self.regions = [(patch.box, (k, 0)) for k, patch in enumerate(source)]


class Reduction(Pass):
    """Reduces as much of its axes as the tile has. Its terms are the last of the `lines`, and its
    operands are their leaves and then the totals.

    If it `adds`, its output has a total already, which must not depend on the order of its terms.
    If it `has_lanes`, several such totals lie side by side, and its terms can be swept.
    """

    def __init__(
        self,
        kernel: Reduce,
        shape: Shape,
        spans: Spans,
        operands: list[Patch],
        lines: tuple[Line, ...],
        dtype: np.dtype,
        adds: bool,
        has_lanes: bool = False,
    ) -> None:
        self._kernel, self.terms, self.lines, self._adds = kernel, kernel.axes, lines, adds
        leaves = [line.dtype for line in lines if line.name == "leaf"]
        super().__init__(shape, spans, [[patch] for patch in operands], [*leaves, dtype])
        self.weight, steps = 3 + len(lines), zip(operands[:-1], self.dtypes)
        is_dense = any(x.strides[self.terms[-1]] == own.itemsize for x, own in steps)
        rest = [span.longest for d, span in enumerate(spans) if d not in self.terms]
        count = math.prod(spans[d].longest for d in self.terms)
        self._along = (is_dense and count > 1) or max(rest, default=1) <= 1
        self.inner_loops = 1 if self._along else 2
        self.has_lanes = has_lanes and self._along

    def of(self, lines: tuple[Line, ...], leaves: list[Patch]) -> "Reduction | None":
        """The same, but computing its terms. None if its loops would then be worse."""
        operands, dtype = [*leaves, *self.writes], self.dtypes[-1]
        other = Reduction(
            self._kernel, self.shape, self.spans, operands, lines, dtype, self._adds, self.has_lanes
        )
        if other._along != self._along or all(x.dims != self.terms for x in other._merged(None)):
            return None
        row = other.loops()[-1]
        is_long = row.longest >= min(_LONG_ROW, self.loops()[-1].longest)
        return other if is_long and "g" not in other.walks(row)[:-1] else None

    def request(self, nest: Loops, loops: list[Loop]) -> Request:
        zero, monoid = "-0.0" if self._kernel.neutral else "0.0", self._kernel.monoid
        counts = np.ravel(math.prod(self.spans[d].length for d in self.terms)).tolist()
        lines = self.lines[: -1 if self.lines[-1].name == "tidy" else None]  # totals are tidied
        groups = reductions.groups(set(counts) - {0} or {1}, lines, self._along)
        if not self._along:
            level = (k for k, (x,) in enumerate(self.operands) if not loops[-2].stride(x))
            nest = nest._replace(level=tuple(level))
        return reductions.Reduction(
            nest,
            monoid,
            lines,
            self.dtypes[-1].char,
            zero,
            self._along,
            groups,
            self._adds,
            self.has_lanes and nest.swept == nest.depth - 1,
        )

    def _ordered(self, loops: list[Loop]) -> list[Loop]:
        (terms,) = (loop for loop in loops if loop.dims == self.terms)
        if self._along:
            return _with_last(loops, terms)

        def merit(loop: Loop) -> tuple[int, bool]:
            leaves = zip(self.operands[:-1], self.dtypes)
            is_dense = any(loop.stride(x) == dtype.itemsize for (x,), dtype in leaves)
            return min(loop.longest, 2) + (loop.longest >= _SHORT_ROW), is_dense

        return _with_last(loops, terms, max((x for x in loops[::-1] if x != terms), key=merit))

    def _apply(self, arrays: list[np.ndarray], shape: list[int]) -> None:
        (terms,), out = interpret(self.lines, arrays, (len(self.lines) - 1,)), arrays[-1]
        add = self._kernel.tiled([tuple(shape)], ShapeDtype(out.shape, out.dtype))
        first = int(self._adds)  # the kernel goes on from `out` unless it has the first term
        ends = [end for d in self.terms for end in (first, first + shape[d])]
        add(ends, [np.broadcast_to(terms, shape)], out)


class Product(Pass):
    """Its domain is its result's, and then the terms. See `loops.products`."""

    inner_loops = 3

    def __init__(
        self, shape: Shape, spans: Spans, operands: list[Patch], lines: tuple[Line, ...]
    ) -> None:
        self.terms, self.lines, self.weight = (len(shape) - 1,), lines, 2
        dtype = np.dtype(lines[-1].dtype)
        super().__init__(shape, spans, [[patch] for patch in operands], [dtype] * len(operands))
        (a, b, *_), columns = operands, self.loops()[-1]
        # The factors commute, so either may be the one that changes from column to column.
        if columns.stride(a):
            self.operands[:2] = [b], [a]
            self._loops.clear()
        left, right, *leaves, out = (columns.stride(patch) for (patch,) in self.operands)
        self.compiles = not left and right == out == dtype.itemsize and set(leaves) <= {0, out}
        self.compiles &= columns.longest >= _SHORT_ROW

    def request(self, nest: Loops, loops: list[Loop]) -> Request:
        result = len(self.operands) - 1
        nest = nest._replace(walks=f"zu{nest.walks[2:result]}u{nest.walks[result + 1 :]}")
        return products.Product(nest, self.lines, products.rows_at_once(loops[-3].longest))

    def _ordered(self, loops: list[Loop]) -> list[Loop]:
        *free, terms = loops
        long, nothing = [loop for loop in free if loop.longest > 1], Loop((), 1, 1)
        columns = min(long, key=lambda loop: loop.stride(self.writes[0]), default=nothing)
        rows = [x for x in long if x is not columns and not x.stride(self.operands[1][0])]
        row = max(rows, key=lambda loop: loop.longest, default=nothing)
        return _with_last(loops, row, terms, columns)

    def _apply(self, arrays: list[np.ndarray], shape: list[int]) -> None:
        *batch, rows, terms, columns = (loop.dims for loop in self.loops())

        def stack(x: np.ndarray, *matrix: tuple[int, ...]) -> np.ndarray:
            """A view with a dimension for each of these loops."""
            groups = [*batch, *matrix]
            order = list(itertools.chain(*groups))
            order += [d for d in range(x.ndim) if d not in order]
            x = x.transpose(order).reshape([math.prod(x.shape[d] for d in g) for g in groups])
            whole = tuple(math.prod(shape[d] for d in group) for group in groups)
            return x if x.shape == whole else np.broadcast_to(x, whole)

        a, b, *_, out = arrays
        products.multiply(
            stack(a, rows, terms), stack(b, terms, columns), stack(out, rows, columns)
        )
        if self.lines != products.only_total(out.dtype.char):
            (out[...],) = interpret(self.lines, [out, *arrays[1:]], (len(self.lines) - 1,))


def product(kernel: ShortProduct, shapes: list[Shape], operands: list[Operand]) -> Product | None:
    """Given its factors and its result. None if the kernel must first pack or cast them."""
    labels = kernel.left, kernel.right, kernel.result
    sides: dict[Hashable, set[tuple[int, Span]]] = {}  # the length and the span of each label
    for names, shape, operand in zip(labels, shapes, operands):
        for name, *side in zip(names, shape, operand.spans, strict=True):
            sides.setdefault(name, set()).add(tuple(side))  # type: ignore[arg-type]
    sides.pop(None, None)
    terms, dtypes = [x for x in sides if x not in kernel.result], {x.dtype for x in operands}
    is_real = dtypes in ({np.dtype("f")}, {np.dtype("d")})
    if not is_real or len(terms) != 1 or any(len(alike) > 1 for alike in sides.values()):
        return None
    ((length, span),), views = sides[terms[0]], []
    shape, domain = (*shapes[2], length), (*kernel.result, *terms)
    for names, operand in zip(labels, operands):
        sources = [names.index(x) if x is not None and x in names else None for x in domain]
        views += strided([operand.patch], sources, shape)
    call = Product(shape, (*operands[2].spans, span), views, products.only_total(dtypes.pop().char))
    return call if length and call.compiles else None


def neighbours(row: Loop, leaves: list[Patch], dtypes: list[np.dtype]) -> tuple[Neighbour, ...]:
    """The leaves that are a few elements along a long row from others."""
    alike: dict[Hashable, list[tuple[int, int]]] = {}
    for k, (patch, dtype) in enumerate(zip(leaves, dtypes)):
        if row.longest >= LONG_STENCIL and row.stride(patch) == dtype.itemsize >= 4:
            index, within = divmod(patch.offset, dtype.itemsize)
            alike.setdefault((patch.block, patch.strides, dtype, within), []).append((index, k))
    found = []
    for left in map(sorted, alike.values()):
        while left:
            near = [x for x in left if x[0] <= left[0][0] + REACH]
            (middle, centre), left = near[(len(near) - 1) // 2], left[len(near) :]
            found += [Neighbour(k, centre, x - middle) for x, k in near if x != middle]
    return tuple(found)


def _with_last(loops: list[Loop], *last: Loop) -> list[Loop]:
    """Loops that go round once in each tile come first, where they cost least."""
    return [*sorted((x for x in loops if x not in last), key=lambda x: x.longest > 1), *last]


def _edges(patches: Sequence[Patch]) -> list[list[int]]:
    boxes = {patch.box for patch in patches}
    return [sorted({end for side in sides for end in side}) for sides in zip(*boxes)]
