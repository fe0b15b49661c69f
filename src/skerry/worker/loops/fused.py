"""The pass for a fused expression. All that lies between its leaves and results is in registers."""

from typing import NamedTuple

import numpy as np

from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.ir import Line
from skerry.worker.loops.nest import Loops, Stream

_STRIP_VECTORS, _SHORT_BODY = 4, 32
_HAS_MASKS = 64  # processors with vectors of so many bytes have quick masks too


class FusedLoop(NamedTuple):
    """Its operands are its leaves and then its results."""

    nest: Loops
    lines: tuple[Line, ...]
    results: tuple[int, ...]  # the lines that are stored

    def assembly(self) -> str:
        nest, widest = self.nest, max(np.dtype(line.dtype).itemsize for line in self.lines)
        w = Writer(min(32, register_bytes() // widest))
        # A strip is only a few vectors wide, so going round a loop would be much of a short body.
        is_unrolled = nest.swept == nest.depth - 1 and len(self.lines) <= _SHORT_BODY

        with nest.regions(w) as region:
            constants = splats(w, nest, self.lines, region.streams, "c")
            with nest.outer_loops(w, region, 1) as streams:
                known = constants | splats(w, nest, self.lines, streams, "z")
                length = region.lengths[-1]
                start: str | int = 0
                for vectors in (_STRIP_VECTORS, 1) if is_unrolled else (1,):
                    stop = w.integer("and", length, -vectors * w.lanes)
                    with w.loop(start, stop, vectors * w.lanes) as index:
                        for k in range(0, vectors * w.lanes, w.lanes):
                            self._body(w, streams, w.integer("add", index, k), None, known)
                    start = stop
                if register_bytes() == _HAS_MASKS:
                    with w.loop(stop, length, w.lanes) as index:
                        mask = w.first_lanes(w.integer("sub", length, index))
                        self._body(w, streams, index, mask, known)
                else:  # a masked store would cost as much as a few elements taken one by one
                    w.lanes = 1
                    with w.loop(stop, length) as index:
                        self._body(w, streams, index, None, {})
        return w.text()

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
        if name != "leaf":
            given = lines[operands[-1]].dtype
            values.append(w.step(name, given, dtype, *(values[k] for k in operands)))
        elif operands[0] in known:
            values.append(known[operands[0]])
        else:
            place, stride = nest.place(w, streams, operands[0], index, dtype)
            values.append(w.load(place, dtype, mask, stride))
    return values
