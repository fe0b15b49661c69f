"""What a `Patches` view is made of on one rank: boxes of its operands, and boxes of its halo."""

import itertools
from collections.abc import Iterator
from functools import cache, lru_cache
from typing import NamedTuple

from skerry.layout import Dim, DimMap
from skerry.layout.layout import parts_by_rank
from skerry.layout.overlap import overlap
from skerry.plan.exchange import Exchange
from skerry.worker import pieces

Side = tuple[int, range]  # where a box starts in the view, and which indices it shows


class Piece(NamedTuple):
    """A box of the view that comes from one operand."""

    operand: int
    sides: tuple[Side, ...]


@lru_cache(maxsize=1024)
def local_pieces(exchange: Exchange, rank: int) -> list[Piece]:
    """Later pieces lie over earlier ones."""
    layout, local = exchange.results[0].layout, []
    if exchange.onto:
        everything = tuple((0, range(n)) for n in layout.local_shape(rank))
        local.append(Piece(len(exchange.sources), everything))
    for operand, (old, maps) in enumerate(exchange.sources):
        sides = [staying(layout.mesh, rank, *each) for each in zip(old.dims, layout.dims, maps)]
        local += [Piece(operand, box) for box in itertools.product(*sides)]
    return local


def halo_pieces(exchange: Exchange, rank: int) -> Iterator[tuple[pieces.Incoming, slice]]:
    """The pieces that come from other ranks, and where each lies in the halo."""
    start, layout = 0, exchange.results[0].layout
    for piece in pieces.incoming(exchange.sources, layout, rank) if exchange.moved else ():
        if piece.peer != rank:
            yield piece, slice(start, start := start + piece.target.size)


@lru_cache(maxsize=4096)
def staying(
    mesh: tuple[int, ...], rank: int, old: Dim, new: Dim, mapping: DimMap | None
) -> list[Side]:
    """Along one dimension, what a rank both holds and wants."""
    runs = overlap(old, part_of(mesh, old.axes, rank), new, part_of(mesh, new.axes, rank), mapping)
    return [(to, range(start, start + step * n, step)) for (n,), start, (step,), to, _ in runs]


@cache
def part_of(mesh: tuple[int, ...], axes: tuple[int, ...], rank: int) -> int:
    return int(parts_by_rank(mesh, axes)[rank])
