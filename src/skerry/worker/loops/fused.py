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
        leaves = {line.operands[0]: line.dtype for line in self.lines if line.name == "leaf"}
        # A strip is only a few vectors wide, so going round a loop would be much of a short body.
        is_unrolled = nest.swept == nest.depth - 1 and len(self.lines) <= _SHORT_BODY

        def splats(streams: list[Stream], walk: str) -> dict[int, str]:
            alike = [k for k in leaves if nest.walks[k] == walk]
            return {k: w.splat_at(streams[k].start, leaves[k]) for k in alike}

        with nest.regions(w) as region:
            constants = splats(region.streams, "c")
            with nest.outer_loops(w, region, 1) as streams:
                known, length = constants | splats(streams, "z"), region.lengths[-1]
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
        values: list[str] = []
        for name, dtype, operands in self.lines:
            if name != "leaf":
                given = self.lines[operands[-1]].dtype
                values.append(w.step(name, given, dtype, *(values[k] for k in operands)))
            elif operands[0] in known:
                values.append(known[operands[0]])
            else:
                place, stride = self.nest.place(w, streams, operands[0], index, dtype)
                values.append(w.load(place, dtype, mask, stride))
        for k, line in enumerate(self.results, len(streams) - len(self.results)):
            place, stride = self.nest.place(w, streams, k, index, self.lines[line].dtype)
            w.store(values[line], place, self.lines[line].dtype, mask, stride)
