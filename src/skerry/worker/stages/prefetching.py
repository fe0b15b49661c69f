"""Which of a sweep's passes fetch the next window of an operand: those that have work to do
meanwhile. A wrong choice costs only time, since a prefetch changes nothing and never faults."""

import operator
from collections.abc import Iterator
from typing import Any, NamedTuple

from skerry.worker.stages.passes import Map, Product
from skerry.worker.stages.patches import Patch
from skerry.worker.stages.sweeps import Sweep, Track

_BUSY = 8  # lines of a formula


class Errand(NamedTuple):
    """What a pass fetches, as one more operand of its own."""

    track: int
    shift: Any  # for each tile
    offset: int
    strides: list[int]


def errands(sweep: Sweep, reader: Track, patch: Patch) -> Iterator[Errand]:
    """There are none if the reader had best fetch it itself."""
    if not all(x.stride(patch) for x in reader.loops if x.longest > 1):
        return
    ways = _by_product if _has_strips(reader) else _by_formulas
    for number, ahead, strides in ways(sweep, reader, patch):
        helper = sweep.tracks[number]
        ahead += (sweep.step + helper.lag - reader.lag) * reader.loop.stride(patch)
        shift = reader.start(patch) - sum(map(operator.mul, helper.starts, strides))
        yield Errand(number, shift, patch.offset + ahead, strides)


def _by_product(sweep: Sweep, reader: Track, patch: Patch) -> Iterator[tuple[int, int, list[int]]]:
    """The first product whose long factor has strips of the same shape."""
    down = [x for x in reader.loops[:-1] if x.longest > 1]
    for number, track in enumerate(sweep.tracks):
        if type(track.call) is Product and _has_strips(track):
            *outer, terms, columns = track.loops
            size = columns.stride(track.call.writes[0])
            if reader.loop.stride(patch) == size and [x.longest for x in down] == [terms.longest]:
                yield number, 0, [*(0 for _ in outer), down[0].stride(patch), size]
                return


def _by_formulas(sweep: Sweep, reader: Track, patch: Patch) -> Iterator[tuple[int, int, list[int]]]:
    """Each long formula with the same loops takes a share of every row."""
    *outer, row = reader.loops
    helpers = [
        number
        for number, (call, loops, swept, _) in enumerate(sweep.tracks)
        if type(call) is Map and len(call.lines) >= _BUSY and swept == reader.swept
        if [x.dims for x in loops] == [x.dims for x in reader.loops]
    ]
    size, strides = row.stride(patch), [x.stride(patch) for x in outer]
    if helpers and 0 < size <= 8 and [sweep.tracks[k].call for k in helpers] != [reader.call]:
        for k, number in enumerate(helpers):
            yield number, k * row.longest * size // len(helpers), [*strides, -(-size // len(helpers))]


def _has_strips(track: Track) -> bool:
    return track.swept == len(track.loops) - 1
