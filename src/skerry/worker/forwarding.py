"""One rank's part in passing parcels along a grid's axes; see `plan.forwarding`.

A parcel's *place* is its index in `Forwarding.parcels`: at first its receiver, and in the end its
sender. Those whose place is level with this rank on a hop's axis stay where they are.
"""

import itertools
import math
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from skerry.net.transport import Message
from skerry.plan.exchange import Exchange
from skerry.plan.forwarding import Forwarding
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.exchange import Exchanger
from skerry.worker.spill import spill

Parcels = dict[int, np.ndarray]  # by place
_Lot = tuple[int, list[int], list[int]]  # a peer, and the places and sizes of its parcels


class Hop(NamedTuple):
    sent: list[_Lot]
    received: list[_Lot]

    @classmethod
    def between(cls, before: np.ndarray, after: np.ndarray, axis: int, rank: int) -> "Hop":
        """Given the sizes that the rank holds on either side of it."""
        return cls(list(_lots(before, axis, rank)), list(_lots(after, axis, rank)))

    def cross(
        self, parcels: Parcels, dtype: np.dtype
    ) -> Generator[tuple[Sequence[Message], Sequence[Message]], None, None]:
        lots = rooms({peer: sum(sizes) for peer, _, sizes in self.sent}, dtype)
        for peer, places, _ in self.sent:
            np.concatenate([*map(parcels.pop, places)], axis=None, out=lots[peer])
        parcels.update({k: x.flatten() for k, x in parcels.items()})  # which frees where they lay
        arrivals = rooms({peer: sum(sizes) for peer, _, sizes in self.received}, dtype)
        yield list(lots.items()), list(arrivals.items())
        for peer, places, sizes in self.received:
            parcels.update(zip(places, _split(arrivals[peer], sizes), strict=True))


def hops(forwarding: Forwarding, rank: int) -> list[Hop]:
    """Those of an exchange that goes all at once."""
    axes = forwarding.hops
    held = [forwarding.parcels(rank, axes[:k]) for k in range(len(axes) + 1)]
    return [Hop.between(held[k], held[k + 1], axis, rank) for k, axis in enumerate(axes)]


def in_memory(shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    """It never spills. If it can, it takes the pages that a source or a hop has just freed."""
    allocate = np.empty if spill.is_taking else memory.empty
    return memory.usage.count(allocate(shape, dtype))


def rooms(sizes: dict[int, int], dtype: np.dtype) -> dict[int, np.ndarray]:
    room = in_memory((sum(sizes.values()),), dtype)
    return dict(zip(sizes, _split(room, sizes.values()), strict=True))


def joined(parts: list[np.ndarray]) -> np.ndarray:
    return parts[0] if len(parts) == 1 else np.concatenate(parts, axis=None)


class ForwardingExchanger(Exchanger):
    """For an exchange of several rounds. It bounds its buffers and releases its source as any does,
    but each of its transfers is forwarded."""

    def __init__(self, step: Exchange, forwarding: Forwarding, worker: Worker) -> None:
        super().__init__(step, _Forwarder(worker, forwarding, step.results[0].dtype))
        self._sends_ahead = False


class _Forwarder(Worker):
    """Stands in for a worker. Every rank must make each transfer, even if it has no messages."""

    def __init__(self, worker: Worker, forwarding: Forwarding, dtype: np.dtype) -> None:
        super().__init__(worker.rank, worker.mesh, worker.board)
        self._forward = partial(forward, worker, worker.transfer, worker.rank, dtype)
        self._forwarding = forwarding

    def transfer(self, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        self._forward(self._forwarding.grid, self._forwarding.hops, sends, receives)


def forward(
    worker: Worker,
    transfer: Callable[[Sequence[Message], Sequence[Message]], None],
    rank: int,
    dtype: np.dtype,
    grid: tuple[int, ...],
    axes: Sequence[int],
    sends: Sequence[Message],
    receives: Sequence[Message],
) -> None:
    """Deliver messages by hops along these `axes` of a grid, whose ranks `transfer` addresses.

    Only a parcel's two ends know how large it is, so the others are told first.
    """

    def sizes_of(messages: Sequence[Message]) -> np.ndarray:
        sizes = np.zeros(grid, np.int64)
        for peer, data in messages:
            sizes.flat[peer] += data.size
        return sizes

    def sizes_after(before: np.ndarray, axis: int) -> np.ndarray:
        told = np.ascontiguousarray(np.moveaxis(before, axis, 0))
        heard, line = told.copy(), list(_line(grid, axis, rank))
        with worker.uncounted():
            transfer(*([(peer, x[k]) for k, peer in line] for x in (told, heard)))
        return np.moveaxis(heard, 0, axis)

    by_peer: dict[int, list[np.ndarray]] = {}
    for peer, data in sends:
        by_peer.setdefault(peer, []).append(data.ravel())
    parcels, before = {peer: joined(own) for peer, own in by_peer.items()}, sizes_of(sends)
    for axis in axes:
        after = sizes_of(receives) if axis == axes[-1] else sizes_after(before, axis)
        for messages in Hop.between(before, after, axis, rank).cross(parcels, dtype):
            transfer(*messages)
        before, messages = after, ((), ())
    for peer, into in receives:
        parcel = parcels[peer]
        into.reshape(-1)[:], parcels[peer] = parcel[: into.size], parcel[into.size :]


def _line(grid: tuple[int, ...], axis: int, rank: int) -> Iterator[tuple[int, int]]:
    """The others along an axis, with their coordinates, starting just after this rank."""
    stride = math.prod(grid[axis + 1 :])
    own = rank // stride % grid[axis]
    return ((k, rank + (k - own) * stride) for k in (*range(own + 1, grid[axis]), *range(own)))


def _lots(sizes: np.ndarray, axis: int, rank: int) -> Iterator[_Lot]:
    places = np.flatnonzero(sizes)
    ways = np.unravel_index(places, sizes.shape)[axis]
    found: dict[int, tuple[list[int], list[int]]] = {}
    for k, place, size in zip(ways.tolist(), places.tolist(), sizes.flat[places].tolist()):
        own_places, own_sizes = found.setdefault(k, ([], []))
        own_places.append(place)
        own_sizes.append(size)
    return ((peer, *found[k]) for k, peer in _line(sizes.shape, axis, rank) if k in found)


def _split(data: np.ndarray, sizes: Iterable[int]) -> list[np.ndarray]:
    return [data[a:b] for a, b in itertools.pairwise(itertools.accumulate(sizes, initial=0))]
