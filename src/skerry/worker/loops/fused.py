"""The pass for a fused expression. All that lies between its leaves and results is in registers."""

from typing import NamedTuple

import numpy as np

from skerry.worker import elementary
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import Vector
from skerry.worker.loops.ir import Line
from skerry.worker.loops.nest import Loops, Region, Seam, Stream

_STRIP_VECTORS, _SHORT_BODY = 4, 32
REACH = 7  # of a neighbour, in elements: it must be less than a vector's
_HAS_MASKS = 64  # processors with vectors of so many bytes have quick masks too


class Neighbour(NamedTuple):
    """A leaf that mostly lies so many elements along the row from another, as a stencil's do."""

    leaf: int
    centre: int
    distance: int


class _Row(NamedTuple):
    """Where the seams lie in the rows of a region, counting from the start of each row."""

    length: str
    first: str  # from here to `last`, no leaf is across a seam
    last: str
    columns: dict[Seam, str]

    @classmethod
    def of(cls, w: Writer, nest: Loops, region: Region) -> "_Row":
        first, last, columns = "0", region.lengths[-1], {}
        for seam, k in nest.beyond.items():
            columns[seam] = column = w.integer(
                "sub", region.streams[k].entry.seam, region.starts[-1]
            )
            if seam.is_start:
                first = w.integer("smax", first, column)
            else:
                last = w.integer("smin", last, column)
        return cls(region.lengths[-1], first, w.integer("smax", last, 0), columns)


class FusedLoop(NamedTuple):
    """Its operands are its leaves, its results, and then any seams."""

    nest: Loops
    lines: tuple[Line, ...]
    results: tuple[int, ...]  # the lines that are stored
    neighbours: tuple[Neighbour, ...] = ()

    def assembly(self) -> str:
        nest, widest = self.nest, max(np.dtype(line.dtype).itemsize for line in self.lines)
        w = Writer(min(32, register_bytes() // widest))
        is_stencil = nest.seams or (self.neighbours and register_bytes() == _HAS_MASKS)
        with nest.regions(w) as region:
            constants = splats(w, nest, self.lines, region.streams, "c")
            row = _Row.of(w, nest, region) if is_stencil else None
            with nest.outer_loops(w, region, 1) as streams:
                known = constants | splats(w, nest, self.lines, streams, "z")
                if row:
                    self._stencil_row(w, streams, row, known)
                else:
                    self._row(w, streams, region.lengths[-1], known)
        return w.text()

    def _row(self, w: Writer, streams: list[Stream], length: str, known: dict[int, str]) -> None:
        # A strip is only a few vectors wide, so going round a loop would be much of a short body.
        is_unrolled = self.nest.swept == self.nest.depth - 1 and len(self.lines) <= _SHORT_BODY
        start: str | int = 0
        for vectors in (_STRIP_VECTORS, 1) if is_unrolled else (1,):
            stop = w.integer("and", length, -vectors * w.lanes)
            with w.loop(start, stop, vectors * w.lanes) as index:
                for k in range(0, vectors * w.lanes, w.lanes):
                    self._body(w, streams, w.integer("add", index, k), None, known)
            start = stop
        if register_bytes() == _HAS_MASKS:
            with w.loop(stop, length, w.lanes) as index:
                self._body(w, streams, index, w.first_lanes(w.integer("sub", length, index)), known)
        else:  # a masked store would cost as much as a few elements taken one by one
            w.lanes = 1
            with w.loop(stop, length) as index:
                self._body(w, streams, index, None, {})

    def _stencil_row(
        self, w: Writer, streams: list[Stream], row: _Row, known: dict[int, str]
    ) -> None:
        """The middle of a row has whole vectors and no seam, and its ends are masked. A vector that
        spans two lines is slow to load, so the middle starts where the first centre is aligned."""
        centre = self.neighbours[0].centre
        address = w.let(f"ptrtoint ptr {self._at(w, streams[centre], centre, row.first)} to i64")
        short = w.integer("sub", 0, w.integer("udiv", address, self._itemsize(centre)))
        start = w.integer("add", row.first, w.integer("and", short, w.lanes - 1))
        start = w.integer("smin", start, row.last)
        whole = w.integer("and", w.integer("sub", row.last, start), -w.lanes)
        stop, done = w.integer("add", start, whole), [["i64", start]]
        for seam, k in self.nest.beyond.items() if self.nest.fetched else ():
            place = self._at(w, streams[k], seam.leaf, row.columns[seam])
            w.prefetch(w.offset(place, streams[k].entry.ahead), self.nest.is_near)
        self._end(w, streams, ("0", start), row, True, known)
        with w.only_if(self._has_middle(w, streams, start, stop), done):
            self._middle(w, streams, start, stop, known)
            done[0][1] = stop
        self._end(w, streams, (done[0][1], row.length), row, False, known)

    def _end(
        self,
        w: Writer,
        streams: list[Stream],
        span: tuple[str, str],
        row: _Row,
        is_start: bool,
        known: dict[int, str],
    ) -> None:
        """Take the start or the end of a row, blending each leaf from both sides of its seam."""
        with w.loop(*span, w.lanes) as index:
            lanes, values = w.indices(index), dict(known)
            mask = w.step("less", "l", "?", lanes, w.splat(span[1], "i64"))
            for seam in (x for x in self.nest.seams if x.is_start == is_start):
                leaf, other, dtype = seam.leaf, self.nest.beyond[seam], self._dtype(seam.leaf)
                column = w.splat(row.columns[seam], "i64")
                sides = [w.step(x, "l", "?", lanes, column) for x in ("less", "greater_equal")]
                parts = [
                    w.load(
                        self._at(w, streams[k], leaf, index),
                        dtype,
                        w.step("logical_and", "?", "?", mask, side),
                    )
                    for k, side in zip((other, leaf) if is_start else (leaf, other), sides)
                ]
                values[leaf] = w.step("where", dtype, dtype, sides[0], *parts)
            self._body(w, streams, index, mask, values)

    @property
    def _shuffled(self) -> list[Neighbour]:
        """The neighbours that are shuffled out of their centre's last two vectors, the furthest
        last. Those ahead are loaded, since the centre's next vector may lie beyond the row."""
        behind = (x for x in self.neighbours if x.distance < 0 and register_bytes() == _HAS_MASKS)
        return sorted(behind, key=lambda x: -x.distance)

    def _has_middle(self, w: Writer, streams: list[Stream], start: str, stop: str) -> str:
        """Whether a row has a middle. All of one whose neighbours lie elsewhere is masked."""
        has = w.let(f"icmp slt i64 {start}, {stop}")
        for leaf, centre, distance in self._shuffled:
            place = self._at(w, streams[centre], centre, distance)
            has = w.let(f"and i1 {has}, {w.let(f'icmp eq ptr {place}, {streams[leaf].start}')}")
        return has

    def _middle(
        self, w: Writer, streams: list[Stream], start: str, stop: str, known: dict[int, str]
    ) -> None:
        def load(k: int, index: str) -> str:
            place, _ = self.nest.place(w, streams, k, index, self._dtype(k))
            return w.load(place, self._dtype(k), None)

        before = {}  # for each centre, as much of its last vector as the furthest neighbour has
        for leaf, centre, distance in self._shuffled:
            dtype = self._dtype(centre)
            before[centre] = [
                w.vector(dtype),
                w.window(dtype, "poison", load(leaf, start), -distance),
            ]
        with w.loop(start, stop, w.lanes, list(before.values())) as index:
            values = known | {centre: load(centre, index) for centre in before}
            for leaf, centre, distance in self._shuffled:
                self.nest.place(w, streams, leaf, index, self._dtype(leaf))  # which may prefetch
                pair = before[centre][1], values[centre]
                values[leaf] = w.window(self._dtype(leaf), *pair, distance % w.lanes)
            self._body(w, streams, index, None, values)
            for centre, vector in before.items():
                vector[1] = values[centre]

    def _dtype(self, operand: int) -> str:
        leaves = [line.dtype for line in self.lines if line.name == "leaf"]
        return [*leaves, *(self.lines[k].dtype for k in self.results)][operand]

    def _itemsize(self, operand: int) -> int:
        return np.dtype(self._dtype(operand)).itemsize

    def _at(self, w: Writer, stream: Stream, leaf: int, index: str | int) -> str:
        """The address of an element of a row that holds this leaf, and goes by unit steps."""
        return w.offset(stream.start, index, self._itemsize(leaf))

    def _body(
        self, w: Writer, streams: list[Stream], index: str, mask: str | None, known: dict[int, str]
    ) -> None:
        """All loads come before all stores, so a result may be written over a leaf."""
        values = evaluate(w, self.nest, self.lines, streams, index, mask, known)
        for k, line in enumerate(self.results, sum(x.name == "leaf" for x in self.lines)):
            place, stride = self.nest.place(w, streams, k, index, self.lines[line].dtype)
            w.store(values[line], place, self.lines[line].dtype, mask, stride)


def splats(
    w: Writer, nest: Loops, lines: tuple[Line, ...], streams: list[Stream], walk: str
) -> dict[int, str]:
    """The values of the leaves that have this walk, which must be one that stands still."""
    leaves = ((x.operands[0], x.dtype) for x in lines if x.name == "leaf")
    return {k: w.splat_at(streams[k].start, dtype) for k, dtype in leaves if nest.walks[k] == walk}


def evaluate(
    w: Writer,
    nest: Loops,
    lines: tuple[Line, ...],
    streams: list[Stream],
    index: str,
    mask: str | None,
    known: dict[int, str],
) -> list[str]:
    """A vector of each line. The leaves that are not `known` are loaded."""
    values: list[str] = []
    for name, dtype, operands in lines:
        if name in elementary.FUSED:
            vectors = (Vector(w, values[k], dtype) for k in operands)
            values.append(elementary.step(name, *vectors).name)
        elif name != "leaf":
            given = lines[operands[-1]].dtype
            values.append(w.step(name, given, dtype, *(values[k] for k in operands)))
        elif operands[0] in known:
            values.append(known[operands[0]])
        else:
            place, stride = nest.place(w, streams, operands[0], index, dtype)
            values.append(w.load(place, dtype, mask, stride))
    return values
