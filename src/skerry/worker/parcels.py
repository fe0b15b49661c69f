"""A small exchange, in which all that one rank has for another is one flat parcel."""

import itertools
import math
from collections.abc import Generator, Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import MONOIDS
from skerry.net.transport import Message
from skerry.plan.exchange import Exchange
from skerry.plan.forwarding import Forwarding
from skerry.worker import memory, pieces
from skerry.worker.lockstep import Rounds
from skerry.worker.loops import trees

Parcels = dict[int, np.ndarray]
_Lot = tuple[int, list[int], list[int]]  # a peer, and the places and sizes of its parcels


class _Hop(NamedTuple):
    sent: list[_Lot]
    received: list[_Lot]


class SmallExchange:
    def __init__(self, step: Exchange, forwarding: Forwarding | None, rank: int) -> None:
        self._step, self._rank = step, rank
        ((layout, self._dtype),) = step.results
        self._shape = layout.local_shape(rank)
        self._incoming = pieces.incoming(step.sources, layout, rank)
        ways = [layout.mesh[axis] for axis in step.sources[0].folded(layout)]
        self._foldings = pieces.foldings(self._incoming, ways) if ways else []
        self._sizes: dict[int, int] = {}  # of the parcel from each other rank
        for piece in (x for x in self._incoming if x.peer != rank):
            self._sizes[piece.peer] = self._sizes.get(piece.peer, 0) + piece.target.size
        # Ranks that get the same pieces share a parcel.
        self._outgoing: dict[tuple[int, ...], list[pieces.Window]] = {}
        for operand, window, peers in pieces.outgoing(step.sources, layout, rank):
            self._outgoing.setdefault((operand, *peers), []).append(window)
        self._hops = list(_hops(forwarding, rank)) if forwarding else []

    def rounds(self, shards: list[Any]) -> Rounds:
        parcels = self._wrapped(shards)
        for hop in self._hops:
            yield from self._forward(hop, parcels)
        if not self._hops:
            sends, parcels = (
                list(parcels.items()),
                self._rooms([*self._sizes], self._sizes.values()),
            )
            yield sends, list(parcels.items())
        return self._unwrapped(parcels, shards)

    def _wrapped(self, shards: list[Any]) -> Parcels:
        by_peer: dict[int, list[np.ndarray]] = {}
        for (operand, *peers), windows in self._outgoing.items():
            parcel = _joined([window.of(shards[operand]).ravel() for window in windows])
            for peer in peers:
                by_peer.setdefault(peer, []).append(parcel)
        return {peer: _joined(own) for peer, own in by_peer.items()}

    def _forward(
        self, hop: _Hop, parcels: Parcels
    ) -> Generator[tuple[Sequence[Message], Sequence[Message]], None, None]:
        sends = [(peer, np.concatenate([*map(parcels.pop, own)])) for peer, own, _ in hop.sent]
        parcels.update({k: x.copy() for k, x in parcels.items()})  # so the last hop's room is freed
        rooms = self._rooms([x[0] for x in hop.received], [sum(x[2]) for x in hop.received])
        yield sends, list(rooms.items())
        for peer, places, sizes in hop.received:
            parcels.update(zip(places, _split(rooms[peer], sizes), strict=True))

    def _rooms(self, peers: list[int], sizes: Any) -> Parcels:
        room = memory.usage.count(np.empty(sum(sizes), self._dtype))
        return dict(zip(peers, _split(room, sizes), strict=True))

    def _unwrapped(self, parcels: Parcels, shards: list[Any]) -> np.ndarray:
        out, terms = memory.poisoned(np.empty(self._shape, self._dtype)), []
        for operand, peer, source, target, term in self._incoming:
            into = target.of(out)
            if peer == self._rank:
                data = source.of(shards[operand])
                data = data.copy() if term else data
            else:
                parcel = parcels[peer]
                data, parcels[peer] = parcel[: into.size].reshape(into.shape), parcel[into.size :]
            if not term:
                into[...] = data
            terms.append(data if term else into)
        for parent, child in self._foldings:
            combine = MONOIDS[str(self._step.sources[0].layout.monoid)].combine
            trees.fold(combine, terms[parent], np.asarray(terms[child], order="C"))
        return out


@lru_cache(maxsize=8)
def forwarded(step: Exchange, forwarding: Forwarding, rank: int) -> SmallExchange:
    """Only the last few are kept, as each may list a piece for every rank."""
    exchange = SmallExchange(step, forwarding, rank)
    pieces.forget()
    return exchange


def _hops(forwarding: Forwarding, rank: int) -> Iterator[_Hop]:
    """A parcel's place is its index in `Forwarding.parcels`: at first its receiver, and in the end
    its sender. Those whose place is level with this rank on a hop's axis stay where they are."""
    grid, axes = forwarding.grid, forwarding.hops
    places = np.arange(math.prod(grid)).reshape(grid)
    held = [forwarding.parcels(rank, axes[:k]) for k in range(len(axes) + 1)]

    def lots(sizes: np.ndarray, axis: int) -> Iterator[_Lot]:
        own = int(np.unravel_index(rank, grid)[axis])
        for k in (*range(own + 1, grid[axis]), *range(own)):
            here, there = sizes.take(k, axis), places.take(k, axis)
            if here.any():
                peer = rank + (k - own) * math.prod(grid[axis + 1 :])
                yield peer, there[here > 0].tolist(), here[here > 0].tolist()

    for axis, (before, after) in zip(axes, itertools.pairwise(held), strict=True):
        yield _Hop(list(lots(before, axis)), list(lots(after, axis)))


def _joined(parcels: list[np.ndarray]) -> np.ndarray:
    return parcels[0] if len(parcels) == 1 else np.concatenate(parcels)


def _split(data: np.ndarray, sizes: Any) -> list[np.ndarray]:
    return [data[a:b] for a, b in itertools.pairwise(itertools.accumulate(sizes, initial=0))]
