"""A small exchange, in which all that one rank has for another is one flat parcel."""

from collections.abc import Iterator
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.plan.exchange import Exchange
from skerry.plan.forwarding import Forwarding
from skerry.worker import pieces
from skerry.worker.forwarding import Parcels, hops, in_memory, joined, rooms
from skerry.worker.lockstep import Rounds
from skerry.worker.loops import trees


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
        self._hops = hops(forwarding, rank) if forwarding else []

    def rounds(self, shards: list[Any]) -> Rounds:
        """It empties `shards`, so that a source which is dropped goes at the first hop."""
        parcels = self._wrapped(shards)
        own = (x.source.of(shards[x.operand]) for x in self._incoming if x.peer == self._rank)
        kept = [x.copy() if self._hops else x for x in own]
        shards.clear()
        for hop in self._hops:
            yield from hop.cross(parcels, self._dtype)
        if not self._hops:
            sends, parcels = list(parcels.items()), rooms(self._sizes, self._dtype)
            yield sends, list(parcels.items())
        return self._unwrapped(parcels, iter(kept))

    def _wrapped(self, shards: list[Any]) -> Parcels:
        by_peer: dict[int, list[np.ndarray]] = {}
        for (operand, *peers), windows in self._outgoing.items():
            parcel = joined([window.of(shards[operand]) for window in windows])
            parcel = parcel if self._hops else parcel.ravel()  # A hop flattens it as it packs.
            for peer in peers:
                by_peer.setdefault(peer, []).append(parcel)
        return {peer: joined(own) for peer, own in by_peer.items()}

    def _unwrapped(self, parcels: Parcels, kept: Iterator[np.ndarray]) -> np.ndarray:
        out, terms = in_memory(self._shape, self._dtype), []
        for _, peer, _, target, term in self._incoming:
            into = target.of(out)
            if peer == self._rank:
                data = next(kept)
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
