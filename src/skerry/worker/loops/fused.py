"""The pass for a fused expression. All that lies between its leaves and results is in registers."""

from typing import NamedTuple

import numpy as np

from skerry.worker import elementary
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import Vector
from skerry.worker.loops.ir import Line
from skerry.worker.loops.nest import Loops, Stream

_STRIP_VECTORS, _SHORT_BODY = 4, 32
REACH = 7  # of a neighbour, in elements: it must be less than a vector's
_HAS_MASKS = 64  # processors with vectors of so many bytes have quick masks too


class Neighbour(NamedTuple):
    """A leaf that mostly lies so many elements along the row from another, as a stencil's do."""

    leaf: int
    centre: int
    distance: int


class FusedLoop(NamedTuple):
    """Its operands are its leaves and then its results."""

    nest: Loops
    lines: tuple[Line, ...]
    results: tuple[int, ...]  # the lines that are stored
    neighbours: tuple[Neighbour, ...] = ()
    aligned: int = 0  # the operand whose vectors should then lie in whole lines of the cache

    def assembly(self) -> str:
        nest, widest = self.nest, max(np.dtype(line.dtype).itemsize for line in self.lines)
        w = Writer(min(32, register_bytes() // widest))
        is_stencil = bool(self.neighbours) and register_bytes() == _HAS_MASKS
        with nest.regions(w) as region:
            length = region.lengths[-1]
            if is_stencil:
                # Its seams and its halo are regions one element wide, too thin to repay a mask.
                lanes, w.lanes, is_thin = w.lanes, 1, w.let(f"icmp eq i64 {length}, 1")
                with w.only_if(is_thin):
                    constants = splats(w, nest, self.lines, region.streams, "c")
                    with nest.outer_loops(w, region, 1) as streams:
                        self._body(w, streams, "0", None, constants)
                w.lanes = lanes
            with w.only_if(w.let(f"icmp sgt i64 {length}, {int(is_stencil)}")):
                constants = splats(w, nest, self.lines, region.streams, "c")
                with nest.outer_loops(w, region, 1) as streams:
                    known = constants | splats(w, nest, self.lines, streams, "z")
                    (self._stencil_row if is_stencil else self._row)(w, streams, length, known)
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
        self, w: Writer, streams: list[Stream], length: str, known: dict[int, str]
    ) -> None:
        """A wide vector that is not aligned spans two lines, and is slow to load. So the middle of
        the row is aligned, and neighbours are shuffled out of their centre's last three vectors.
        Its ends are masked, and so is all of a row whose neighbours lie elsewhere."""
        size = np.dtype(self._dtype(self.aligned)).itemsize
        address = w.let(f"ptrtoint ptr {streams[self.aligned].start} to i64")
        start = w.integer("and", w.integer("sub", 0, w.integer("udiv", address, size)), w.lanes - 1)
        # The centre is read a vector ahead, which must be within the row too.
        room = w.integer("sub", length, w.integer("add", start, w.lanes))
        whole, skipped = w.integer("and", room, -w.lanes), [["i64", "0"]]
        with (
            w.only_if(w.let(f"icmp sgt i64 {whole}, 0"), skipped),
            w.only_if(self._are_neighbours(w, streams), skipped),
        ):
            self._middle(w, streams, start, w.integer("add", start, whole), known)
            skipped[0][1] = whole
        ((_, middle),) = skipped
        # The vectors of the ends are counted as if the middle were not there.
        head = w.let(f"select i1 {w.let(f'icmp ne i64 {middle}, 0')}, i64 {start}, i64 0")
        first = w.integer(
            "sub", head, w.integer("and", w.integer("add", head, w.lanes - 1), -w.lanes)
        )
        with w.loop(first, w.integer("sub", length, middle), w.lanes) as at:
            is_head = w.let(f"icmp slt i64 {at}, 0")
            index = w.let(f"select i1 {is_head}, i64 0, i64 {w.integer('add', at, middle)}")
            count = w.let(f"select i1 {is_head}, i64 {head}, i64 {w.integer('sub', length, index)}")
            self._body(w, streams, index, w.first_lanes(count), known)

    def _are_neighbours(self, w: Writer, streams: list[Stream]) -> str:
        are = "true"
        for leaf, centre, distance in self.neighbours:
            place = w.offset(streams[centre].start, distance, np.dtype(self._dtype(leaf)).itemsize)
            are = w.let(f"and i1 {are}, {w.let(f'icmp eq ptr {place}, {streams[leaf].start}')}")
        return are

    def _middle(
        self, w: Writer, streams: list[Stream], start: str, stop: str, known: dict[int, str]
    ) -> None:
        def load(k: int, index: str) -> str:
            return w.load(
                self.nest.place(w, streams, k, index, self._dtype(k))[0], self._dtype(k), None
            )

        carried = {}  # for each centre, its vector before this one, and this one
        for leaf, centre, distance in sorted(self.neighbours, key=lambda x: -x.distance):
            dtype, here = self._dtype(centre), load(centre, start)
            # Only as much of the vector before is needed as the furthest neighbour has.
            before = here
            if distance < 0:
                before = w.window(dtype, "poison", load(leaf, start), -distance)
            carried[centre] = [[w.vector(dtype), before], [w.vector(dtype), here]]
        with w.loop(start, stop, w.lanes, [x for pair in carried.values() for x in pair]) as index:
            values = known | {centre: here for centre, (_, (_, here)) in carried.items()}
            after = {centre: load(centre, w.integer("add", index, w.lanes)) for centre in carried}
            for leaf, centre, distance in self.neighbours:
                (_, before), (_, here) = carried[centre]
                self.nest.place(w, streams, leaf, index, self._dtype(leaf))  # which may prefetch
                pair = (before, here) if distance < 0 else (here, after[centre])
                values[leaf] = w.window(self._dtype(leaf), *pair, distance % w.lanes)
            self._body(w, streams, index, None, values)
            for centre, (earlier, this) in carried.items():
                earlier[1], this[1] = this[1], after[centre]

    def _dtype(self, operand: int) -> str:
        leaves = [line.dtype for line in self.lines if line.name == "leaf"]
        return [*leaves, *(self.lines[k].dtype for k in self.results)][operand]

    def _body(
        self, w: Writer, streams: list[Stream], index: str, mask: str | None, known: dict[int, str]
    ) -> None:
        """All loads come before all stores, so a result may be written over a leaf."""
        values = evaluate(w, self.nest, self.lines, streams, index, mask, known)
        for k, line in enumerate(self.results, len(streams) - len(self.results)):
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
