"""Interleaving a tile's passes, so that what one makes is used while it is in the first cache.

In a *sweep*, each pass has one loop cut into windows, and the passes take a window each in turn. A
pass *lags* by as much as its reads and writes demand, which is worked out from their addresses. A
buffer that no other call touches is then *folded* onto the few rows that are live at once:

- Passes that read at the same index need no lag, and their buffer is a *strip* of one window.
- Passes that read at shifted rows, as chained stencils do, run some rows apart, through a *ring*.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from skerry.units import KiB
from skerry.worker.stages.calls import has_elements
from skerry.worker.stages.passes import Loop, Map, Pass
from skerry.worker.stages.patches import Patch

WINDOW_BYTES = 16 * KiB  # of each operand: several must fit the first cache together
LEAST_STRIP = 32  # elements, which is a few vectors
_WHOLE_ROWS = 2  # a window of whole rows is so many times as large: fewer calls are worth more
_RINGS_BYTES, _FEWEST_ROWS = 512 * KiB, 2  # all of a sweep's rings should fit the second cache
_REGIONS_A_CALL, _LINE = 16, 64
_FAT = 2  # a loop of which one index has this many windows' bytes is swept only as a last resort


class Track(NamedTuple):
    """A pass, its loops, and which of them is swept."""

    call: Pass
    loops: list[Loop]
    swept: int | None = None
    lag: int = 0

    @property
    def loop(self) -> Loop:
        return self.loops[self.swept or 0]

    @property
    def has_strips(self) -> bool:
        """Whether it is swept along its rows."""
        return self.swept == len(self.loops) - 1

    @property
    def starts(self) -> list[Any]:
        """Of each loop, in each tile."""
        return [loop.span(self.call.spans)[0] for loop in self.loops]

    def start(self, patch: Patch) -> Any:
        """The bytes from an operand's index 0 to the first in each tile."""
        return sum(start * loop.stride(patch) for start, loop in zip(self.starts, self.loops))

    @property
    def row_bytes(self) -> int:
        """How much of an operand one index of the swept loop has."""
        others = [x for x in self.loops if x is not self.loop]
        sizes = (
            dtype.itemsize * math.prod(x.longest for x in others if x.stride(patches[0]))
            for patches, dtype in zip(self.call.operands, self.call.dtypes)
            if self.loop.stride(patches[0])
        )
        return max(sizes, default=1)


class Access(NamedTuple):
    """Counting both from the start of the tile, a pass's index i reaches row i + d of a block."""

    track: int
    patch: Patch
    least: int  # of d, in any tile
    most: int
    shift: int | None  # d as counted from index 0, if that is the same in every tile
    plane: Any = 0  # in each tile, the period of the block in which its index 0 would lie


class Fold(NamedTuple):
    writer: int
    rows: int  # a power of two
    pitch: int
    is_strip: bool  # nothing in it lives from one step to the next
    nbytes: int  # all that it now needs
    accesses: dict[tuple[int, Patch], Access]  # by track
    period: int  # between its planes, if it has several
    spared: int  # of each of those, which are moved up to meet

    def stride(self, loop: Loop, patch: Patch) -> int:
        return loop.stride(patch) - self.spared * _planes(loop, patch, self.period)


@dataclass
class Sweep:
    tracks: list[Track]
    step: int = 0
    steps: int = 1
    folds: dict[int, Fold] = field(default_factory=dict)  # by block


class _Rows:
    """A block, as the rows in which its writer fills it. A row may be strided, with a `period`."""

    def __init__(self, writer: int, track: Track, patch: Patch) -> None:
        self.writer, self.shift, self.pitch = writer, patch.block.shift, track.loop.stride(patch)
        strides = [loop.stride(patch) for loop in track.loops if loop.longest > 1]
        self.period = math.gcd(*(stride for stride in strides if stride > self.pitch))
        steps = ((x.longest - 1) * _planes(x, patch, self.period) for x in track.loops)
        self.planes = 1 + sum(steps)
        self.first, self.origin = track.starts[track.swept or 0], patch.offset + track.start(patch)

    def locate(self, number: int, track: Track, patch: Patch, itemsize: int) -> Access | None:
        """None unless each index of the swept loop keeps to one row, and the next to the next."""
        if patch.block.shift != self.shift or self.pitch <= 0:
            return None
        address: Any = patch.offset - self.origin
        is_live, low, high, plane = has_elements(track.call.spans), 0, itemsize, 0
        for loop in track.loops:
            (first, last), (a, b) = loop.span(track.call.spans), loop.side(patch.box)
            start, stride = np.maximum(first, a), loop.stride(patch)
            count = np.minimum(last, b) - start
            address, is_live = address + start * stride, is_live & (count > 0)
            plane = plane - start * _planes(loop, patch, self.period)
            if loop is track.loop:
                begin, skipped, length = start, start - first, count
            elif loop.longest > 1 and (stride % self.period if self.period else stride):
                reach = (count - 1) * stride
                low, high = (low, high + reach) if stride > 0 else (low + reach, high)
        row, within = np.divmod(address % self.period if self.period else address, self.pitch)
        fits = (within + low >= 0) & (within + high <= self.pitch)
        fits = fits & ((length == 1) | (track.loop.stride(patch) == self.pitch))
        fits = fits & ((row + length) * self.pitch <= self.period if self.period else True)
        is_live, fits, ahead, shifts = np.broadcast_arrays(
            is_live > 0, fits, row - skipped, row + self.first - begin
        )
        if not fits[is_live].all():
            return None
        ahead, shifts = ahead[is_live], shifts[is_live]
        if not ahead.size:
            return Access(number, patch, 0, 0, 0)
        shift = int(shifts[0]) if (shifts == shifts[0]).all() else None
        plane = plane + address // self.period if self.period else 0
        return Access(number, patch, int(ahead.min()), int(ahead.max()), shift, plane)


class _Builder:
    """A sweep that passes join one by one. `aliases` has the result over each input."""

    def __init__(self, aliases: Mapping[int, int]) -> None:
        self.tracks: list[Track] = []
        self.rows: dict[int, _Rows] = {}
        self.accesses: dict[int, list[Access]] = {}
        self._aliases = aliases

    def join(self, track: Track) -> bool:
        number, rows, lag = len(self.tracks), dict(self.rows), 0
        # Totals in lanes have no rows. Nothing reads them until all of the tiles have run.
        writes = [] if track.call.has_lanes else track.call.writes
        written = {patch.block.number for patch in writes}
        if not written.isdisjoint(rows):
            return False
        rows |= {x.block.number: _Rows(number, track, x) for x in writes}
        accesses = []
        for k, other in enumerate((*self.tracks, track)):
            for used, dtype in zip(other.call.used, other.call.dtypes):
                for patch in used:
                    block = self._aliases.get(patch.block.number, patch.block.number)
                    if block not in (rows if k == number else written):
                        continue
                    if not (access := rows[block].locate(k, other, patch, dtype.itemsize)):
                        return False
                    accesses.append((block, access))
                    if k < number:  # a row is written over only once it has been read
                        lag = max(lag, other.lag - access.least)
                    elif block not in written:  # and is read only once it has been written
                        lag = max(lag, self.tracks[rows[block].writer].lag + access.most)
        for block, access in accesses:
            self.accesses.setdefault(block, []).append(access)
        self.tracks, self.rows = [*self.tracks, track._replace(lag=lag)], rows
        return True

    def finish(self, private: set[int]) -> Sweep:
        """`private` are the buffers that only these passes touch."""
        tracks = self.tracks
        # A call costs more for each of its regions, so it should then have more to do.
        calls = sum(1 + len(x.call.regions) // _REGIONS_A_CALL for x in tracks)
        is_across = any(x.loop is x.loops[-1] for x in tracks)
        window = WINDOW_BYTES * (1 if is_across else _WHOLE_ROWS)
        step = window * calls // max(1, sum(x.row_bytes for x in tracks))
        step = 1 << max(step, LEAST_STRIP if is_across else 1).bit_length() - 1
        if len(tracks) == 1 or step >= max(x.loop.longest for x in tracks):
            return Sweep([Track(x.call, x.call.loops()) for x in tracks])
        while True:
            folds = {k: fold for k in private & self.rows.keys() if (fold := self._fold(k, step))}
            rings = sum(fold.nbytes for fold in folds.values() if not fold.is_strip)
            if is_across or rings <= _RINGS_BYTES or step <= _FEWEST_ROWS:
                break
            step //= 2
        return Sweep(tracks, step, max(-(-(x.loop.longest + x.lag) // step) for x in tracks), folds)

    def _fold(self, block: int, step: int) -> Fold | None:
        rows, accesses = self.rows[block], self.accesses[block]
        writer, users = self.tracks[rows.writer], [self.tracks[x.track] for x in accesses]
        behind = max(user.lag - writer.lag - x.least for user, x in zip(users, accesses))
        count = 1 << (step + behind - 1).bit_length()
        is_strip = not (behind or writer.lag % step or any(x.least or x.most for x in accesses))
        can_wrap = all((x.swept or 0) < len(x.loops) - x.call.inner_loops for x in users)
        if not (is_strip or (can_wrap and all(x.shift is not None for x in accesses))):
            return None
        own = {(x.track, x.patch): x for x in accesses}
        # An odd number of lines apart, planes keep their alignment and share no set of the cache.
        held = min(count, writer.loop.longest) * rows.pitch
        apart = min(rows.period, (-(-held // _LINE) | 1) * _LINE)
        nbytes, spared = (rows.planes - 1) * apart + held, rows.period - apart
        return Fold(rows.writer, count, rows.pitch, is_strip, nbytes, own, rows.period, spared)


def _planes(loop: Loop, patch: Patch, period: int) -> int:
    """How many of a block's periods each turn of a loop passes, within a tile."""
    is_across = period and loop.longest > 1 and not loop.stride(patch) % period
    return loop.stride(patch) // period if is_across else 0


def plan(
    passes: Sequence[Pass], aliases: Mapping[int, int], users: Mapping[int, set[int]], first: int
) -> Iterator[Sweep]:
    """Cut consecutive passes, of which the first is call number `first`, into the longest sweeps.
    `users` has, for each buffer, the numbers of the calls that touch it."""
    start = 0
    while start < len(passes):
        best = _Builder(aliases)
        for track in _tracks(passes[start]) if start + 1 < len(passes) else ():
            builder = _longest_from(track, passes[start + 1 :], aliases)
            best = max(best, builder, key=lambda x: len(x.tracks))
            if start + len(best.tracks) == len(passes):
                break
        if not best.tracks:
            best.tracks = [Track(passes[start], passes[start].loops())]
        inside = set(range(first + start, first + (start := start + len(best.tracks))))
        yield best.finish({block for block, calls in users.items() if calls <= inside})


def _longest_from(first: Track, rest: Sequence[Pass], aliases: Mapping[int, int]) -> _Builder:
    builder, length = _Builder(aliases), first.loop.longest
    if length * first.row_bytes > 2 * WINDOW_BYTES or len(rest) > 1:
        for call in rest if builder.join(first) else ():
            # A pass that shares nothing with the others yet should sweep what they do.
            tracks = sorted(_tracks(call), key=lambda x: abs(x.loop.longest - length))
            if not any(map(builder.join, tracks)):
                break
    return builder


def _tracks(call: Pass) -> list[Track]:
    """The ways to sweep a pass. Outer loops come first, since their rows are runs of memory."""
    merged = call.loops()
    nests = [(merged, merged)]
    for d in (d for loop in merged for d in loop.dims[:-1] if d not in call.terms):
        *outer, row = loops = call.loops(d)
        nests.append((loops, [x for x in outer if x.dims == (d,) and row.longest >= LEAST_STRIP]))
    tracks = [
        Track(call, loops, loops.index(loop))
        for loops, swept in nests
        for loop in swept
        if loop.longest > 1 and (loop.dims != call.terms or call.has_lanes)
    ]
    # Strips of a stencil would need lags, and could not be folded.
    has_lags = type(call) is Map and bool(call.neighbours(merged[-1]))
    return sorted(
        tracks, key=lambda x: x.row_bytes > _FAT * WINDOW_BYTES or (has_lags and x.has_strips)
    )
