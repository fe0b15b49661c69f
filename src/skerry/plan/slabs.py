"""Cutting halos into slabs, so that a stage can begin on the first while the others travel."""

import itertools
import math
from dataclasses import dataclass
from functools import cached_property

from skerry.plan.exchange import Exchange


@dataclass(frozen=True)
class Slabs:
    """One halo that a stage fetches for itself. Both ends cut a piece by its place in the sender's
    shard, so they need only these figures to agree."""

    exchange: Exchange
    sources: tuple[int, ...]  # places among the stage's inputs
    place: int  # of the halo
    rows: tuple[tuple[int, int], ...]  # each dimension that is cut, and a slab's length along it

    @cached_property
    def grid(self) -> tuple[int, ...]:
        layouts = [source.layout for source in self.exchange.sources]
        return tuple(-(-max(x.dims[d].longest for x in layouts) // n) for d, n in self.rows)

    @property
    def indices(self) -> list[tuple[int, ...]]:
        return list(itertools.product(*map(range, self.grid)))

    @property
    def buffer(self) -> int:
        """The most bytes that one slab sends and receives. Pieces that are thin along a dimension
        all lie in its first slab, so only a dimension that every piece spans is a saving."""
        exchange, new = self.exchange, self.exchange.results[0].layout.dims
        shares = (
            min(1, n / min(filter(None, new[d].lengths)))
            for d, n in self.rows
            if all(x.layout.dims[d] is new[d] and not x.maps[d] for x in exchange.sources)
        )
        return math.ceil(exchange.scratch * exchange.rounds.total * math.prod(shares))
