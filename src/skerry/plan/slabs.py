"""Cutting halos into slabs, so that a stage can work on one while the others travel."""

import itertools
import math
from dataclasses import dataclass
from functools import cached_property

from skerry.plan.exchange import Exchange


@dataclass(frozen=True)
class Slabs:
    """One halo that a stage trades as it runs. Both ends cut a piece by its place in the sender's
    shard, so they need only these figures to agree."""

    exchange: Exchange
    # Their places among the stage's inputs, or among its results if it sends ahead. If it has none,
    # they are views or are never stored, and the halo's own instruction copies their edges.
    sources: tuple[int, ...]
    place: int  # of the halo, among the instruction's operands
    rows: tuple[tuple[int, int], ...]  # each dimension that is cut, and a slab's length along it
    only: tuple[int, range] | None = None  # a dimension of `spanned`, and the part of it to trade

    @cached_property
    def grid(self) -> tuple[int, ...]:
        layouts = [source.layout for source in self.exchange.sources]
        return tuple(-(-max(x.dims[d].longest for x in layouts) // n) for d, n in self.rows)

    @property
    def indices(self) -> list[tuple[int, ...]]:
        return list(itertools.product(*map(range, self.grid)))

    @cached_property
    def spanned(self) -> list[int]:
        """The dimensions along which every piece is as long as its shard."""
        sources, new = self.exchange.sources, self.exchange.results[0].layout.dims
        return [
            d
            for d, dim in enumerate(new)
            if all(x.layout.dims[d] is dim and not x.maps[d] for x in sources)
        ]

    @property
    def copied(self) -> int:
        """The most bytes of edges that wait for the stage."""
        return 0 if self.sources else self.exchange.scratch * self.exchange.rounds.total

    @property
    def buffer(self) -> int:
        """The most bytes that one slab sends and receives. Pieces that are thin along a dimension
        all lie in its first slab, so only to cut one that is `spanned` is a saving."""
        exchange, new = self.exchange, self.exchange.results[0].layout.dims
        cut = ((n, min(filter(None, new[d].lengths))) for d, n in self.rows if d in self.spanned)
        share = math.prod(min(1, n / shortest) for n, shortest in cut)
        return math.ceil(exchange.scratch * exchange.rounds.total * share)
