"""How an exchange is cut into rounds, which bound its buffers and pace its source's release."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from skerry.layout import Layout
from skerry.layout.layout import parts_by_rank
from skerry.units import KiB

_MESSAGE = 512 * KiB  # longer ones cost no less for each byte
_STRETCH = 128 * KiB  # long enough that the pages at its two ends hardly count
FEW_PEERS = 170  # the links to more than these take much of the bound's floor
_CROWDED_SHARE = 16  # then buffers shrink with the shard, to this fraction
_LEAST_BUFFER = 64 * KiB  # A shard that would have less goes in one round, and not in crumbs.
_MOST_SWAPS = 16  # phases of `in_pairs`


class Rounds(NamedTuple):
    """Every piece is cut into `slices` equal chunks, and each slice is traded in `phases`.

    The ranks along the mesh `axes` form blocks, and a block trades with one other in each phase.
    So messages need not shrink as the mesh grows, and few links are busy at once.
    """

    slices: int
    phases: int = 1
    axes: tuple[int, ...] = ()
    block: int = 1  # ranks
    is_crowded: bool = False  # what a worker keeps for each peer adds up to much of its shard
    by_source: tuple[int, ...] = ()  # If given, the phase in which each source goes, whole.

    @property
    def total(self) -> int:
        return self.slices * self.phases

    def phase_by_peer(self, mesh: tuple[int, ...], rank: int) -> list[int]:
        blocks = parts_by_rank(mesh, self.axes) // self.block
        return list(((blocks + blocks[rank]) % self.phases).tolist())


def in_phases(old: Layout, new: Layout, itemsize: int, buffer: int) -> tuple[Rounds, int] | None:
    """The rounds of an even all-to-all of short pieces, and the most that one sends and receives.

    None for any other move: its phases could be lopsided, or its messages are long already.
    """
    if not (old.plain and new.plain) or (old.replicas, old.partial) != (new.replicas, new.partial):
        return None
    dims = list(zip(old.dims, new.dims, strict=True))
    axes = tuple(sorted(axis for a, b in dims if a is not b for axis in a.axes))
    ranks = old.ways(axes)
    piece = math.prod(min(a.longest, b.longest) for a, b in dims)
    if 8 * piece * ranks > 9 * max(old.largest, new.largest):
        return None
    piece *= itemsize
    if is_crowded := ranks > FEW_PEERS and piece * ranks < _CROWDED_SHARE * buffer:
        if piece * ranks // _CROWDED_SHARE < _LEAST_BUFFER <= buffer:
            return None
        buffer = max(1, piece * ranks // _CROWDED_SHARE)
    for slices in range(max(1, -(-piece // _MESSAGE)), 2 * piece * ranks // buffer):
        chunk = -(-piece // slices)
        if block := min(buffer // (2 * chunk), ranks):
            lines = (old.ways(axes[k:]) for k in range(len(axes) + 1))
            block -= block % next(line for line in lines if line <= block)  # whole rows of the mesh
            phases = -(-ranks // block)
            # A page that two phases share is held twice over, but only until the slice ends.
            stretch = min(_stretch(a, b, axes, block) for a, b in ((old, new), (new, old)))
            # More slices of such short pieces would leave a page of the result half full for each.
            turns = slices * (phases if is_crowded else 1)
            if block < ranks and stretch * itemsize * turns >= _STRETCH:
                return Rounds(slices, phases, axes, block, is_crowded), 2 * chunk * block
    return None


def by_source(sources: Iterable[np.ndarray], buffer: int, lag: int) -> tuple[Rounds, int] | None:
    """Likewise, for many small sources, which slices would cut into crumbs. Each is given as the
    bytes that every rank receives, keeps and sends of it.

    None if a round would overflow, or the result would outrun the release of the sources by `lag`.
    """
    phases: list[int] = []
    totals: dict[int, np.ndarray] = {}
    before = np.zeros((), np.int64)
    for counts in sources:
        volume = counts.sum(0)
        phases.append(phase := int(np.where(volume, before, 0).max()) // buffer)
        totals[phase], before = totals.get(phase, 0) + counts, before + volume
    received, kept, sent = np.stack([totals[phase] for phase in sorted(totals)], 1)
    most, ahead = int((received + kept + sent).max()), (received - sent).cumsum(0) + kept + sent
    if 4 * most > 5 * buffer or ahead.max() > lag:
        return None
    return Rounds(1, max(phases) + 1, by_source=tuple(phases)), most


def in_pairs(old: Layout, new: Layout, itemsize: int, buffer: int) -> tuple[Rounds, int] | None:
    """Likewise, for a move from rows to columns in which mirrored blocks are swapped in turn."""
    changed = [(a, b) for a, b in zip(old.dims, new.dims, strict=True) if a is not b]
    if len(changed) != 2 or not (old.plain and new.plain) or old.replicas != new.replicas:
        return None
    axes = changed[0][0].axes or changed[0][1].axes
    if sorted((a.axes, b.axes) for a, b in changed) != [((), axes), (axes, ())]:
        return None
    ranks = old.ways(axes)
    block = -(-ranks // _MOST_SWAPS)
    piece = math.prod(min(a.longest, b.longest) for a, b in zip(old.dims, new.dims))
    slices = max(1, -(-(volume := 2 * block * piece * itemsize) // buffer))
    return Rounds(slices, -(-ranks // block), axes, block), -(-volume // slices)


def _stretch(held: Layout, other: Layout, axes: tuple[int, ...], block: int) -> int:
    """About how many elements in a row of a shard are traded with one block of ranks."""
    length = 1
    for ours, theirs in zip(held.dims[::-1], other.dims[::-1], strict=True):
        length *= min(ours.longest, theirs.longest)
        if ours is not theirs and ours.parts > 1 < theirs.parts:
            return length
        for axis in () if ours is theirs else theirs.axes[::-1]:
            within = block // held.ways(a for a in axes if a > axis)
            if within < held.mesh[axis]:
                return length * max(1, within)
            length *= held.mesh[axis]
    return length
