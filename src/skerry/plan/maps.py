"""Indexing maps: which box of each operand a box of a step's result needs.

Every step that can be computed in part has one map, with a relation for each dimension of each
operand. Bounds inference is the walk from a box of a result back to boxes of its operands, and
`IndexingMap.pull` is its one step. What a side of a box is depends on who asks: an interval for
each tile on a worker, a function of the loops when tiles are chosen, or a set of indices when a
pass rewrites the graph. Each of those is an `Arithmetic`, and none knows what kinds of step exist.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, Protocol, TypeVar

from skerry.layout import Dim, DimMap
from skerry.layout.tiles import LONGEST_LINE

Side = TypeVar("Side")

_FEWEST_TILES = 16


class Along(NamedTuple):
    """The operand's index is the sum of the indices along `dims`, plus anything up to `extra`.

    With one dimension and no extra, the two are cut alike. With none, all of it is needed.
    """

    dims: tuple[int, ...] = ()
    extra: int = 0

    def __str__(self) -> str:
        extra = f"+0..{self.extra}" * bool(self.extra)
        return "+".join(f"d{d}" for d in self.dims) + extra if self.dims else ":"


class Moved(NamedTuple):
    """The elements go where `mapping` says, or keep their indices, and may change their worker."""

    dims: tuple[int]
    mapping: DimMap | None

    def __str__(self) -> str:
        return f"moved(d{self.dims[0]})"


class Regrouped(NamedTuple):
    """The operand's dimensions `before` hold the same elements as `dims`, in the same order."""

    dims: tuple[int, ...]
    before: tuple[int, ...]

    def __str__(self) -> str:
        return f"regrouped({' '.join(f'd{d}' for d in self.dims)})"


Relation = Along | Moved | Regrouped
WHOLE = Along()


class Operand(NamedTuple):
    dims: tuple[Dim, ...]
    relations: tuple[Relation, ...]


class Segments(NamedTuple):
    """Index i along `dim` of a reduction's result takes just the terms from `starts[i]` on."""

    dim: int
    starts: tuple[int, ...]


class Arithmetic(Protocol[Side]):
    """What each relation does to one kind of side. `old` is the operand's dimension."""

    def whole(self, old: Dim) -> Side: ...
    def summed(self, sides: list[Side], extra: int, new: list[Dim], old: Dim) -> Side: ...
    def moved(self, side: Side, mapping: DimMap | None, new: Dim, old: Dim) -> Side: ...
    def regrouped(self, sides: list[Side], new: list[Dim], old: list[Dim]) -> list[Side]: ...


@dataclass(frozen=True, eq=False)
class IndexingMap:
    """It is a promise that any box of the result, computed alone from the boxes that the map names,
    has the bits that it has in the whole.

    The `domain` is the result's dimensions, and then those that the step reduces. A reduced one
    can be taken a stretch at a time too, but only in order, and to its end.
    """

    domain: tuple[Dim, ...]
    operands: tuple[Operand, ...]
    whole: tuple[int, ...] = ()  # dimensions of the result that cannot be cut
    reduced: int = 0  # how many of the domain's dimensions are reduced
    segments: Segments | None = None  # tiles take that dimension whole, but a selection need not
    # Along each dimension, a part is cut only at multiples of this from its start.
    grid: tuple[int, ...] = ()

    @property
    def ndim(self) -> int:
        return len(self.domain) - self.reduced

    def pull(self, box: Sequence[Side], arithmetic: Arithmetic[Side]) -> list[tuple[Side, ...]]:
        """The box of each operand that a box of the domain needs."""
        box = tuple(box)
        return [
            box if is_same else self._pull(operand, box, arithmetic)
            for operand, is_same in zip(self.operands, self._identities)
        ]

    def _pull(
        self, operand: Operand, box: tuple[Side, ...], arithmetic: Arithmetic[Side]
    ) -> tuple[Side, ...]:
        needed: dict[int, Side] = {}
        for d, (old, relation) in enumerate(zip(*operand, strict=True)):
            if d in needed:
                continue
            sides, new = [box[k] for k in relation.dims], [self.domain[k] for k in relation.dims]
            if isinstance(relation, Regrouped):
                group = [operand.dims[k] for k in relation.before]
                needed.update(zip(relation.before, arithmetic.regrouped(sides, new, group)))
            elif isinstance(relation, Moved):
                needed[d] = arithmetic.moved(sides[0], relation.mapping, new[0], old)
            elif len(sides) > 1 or relation.extra:
                needed[d] = arithmetic.summed(sides, relation.extra, new, old)
            else:
                needed[d] = sides[0] if sides else arithmetic.whole(old)
        return tuple([needed[d] for d in range(len(operand.dims))])

    @cached_property
    def _identities(self) -> tuple[bool, ...]:
        identity = identity_relations(len(self.domain))
        return tuple([x.relations == identity for x in self.operands])

    @cached_property
    def shifts(self) -> bool:
        """Whether an element may come from another index than its own, as in a stencil."""
        return any(
            type(relation) is not Along or len(relation.dims) > 1 or relation.extra
            for x in self.operands
            for relation in x.relations
        )

    @cached_property
    def is_local_in_space(self) -> bool:
        """Whether each element needs only single elements, and no line or window of them."""
        return not (self.reduced or any(self.domain[d].size > 1 for d in self.whole)) and all(
            isinstance(relation, Moved)
            or (type(relation) is Along and len(relation.dims) == 1 and not relation.extra)
            or dim.size == 1
            for x in self.operands
            for dim, relation in zip(*x)
        )

    @cached_property
    def has_small_tiles(self) -> bool:
        """Whether the least tile is small, or at any rate small beside a shard."""
        arrays = [(self.domain[: self.ndim], [d in self.whole for d in range(self.ndim)])]
        arrays += [(x.dims, [relation == WHOLE for relation in x.relations]) for x in self.operands]
        shard = max(math.prod(dim.longest for dim in dims) for dims, _ in arrays)
        least = [
            math.prod(dim.longest for dim, is_whole in zip(dims, wholes) if is_whole)
            for k, (dims, wholes) in enumerate(arrays)
            if not (all(wholes) and (k or self.reduced))  # a table or a total, which tiles share
        ]
        is_cut = len(self.whole) < len(self.domain)
        return is_cut and max(least, default=0) <= max(LONGEST_LINE, shard // _FEWEST_TILES)

    @cached_property
    def shares(self) -> tuple[float, ...]:
        """For each operand, what fraction of it the whole result needs."""
        return tuple(
            math.prod(
                min(1, sum(len(run.source) for run in relation.mapping.segments) / max(1, dim.size))
                for dim, relation in zip(*x)
                if isinstance(relation, Moved) and relation.mapping
            )
            for x in self.operands
        )

    def __str__(self) -> str:
        names = [":" if d in self.whole else f"d{d}" for d in range(self.ndim)]
        operands = (f"({', '.join(map(str, x.relations))})" for x in self.operands)
        return f"({', '.join(names)}) <- {', '.join(operands)}"


def identity_relations(ndim: int) -> tuple[Relation, ...]:
    return tuple([Along((d,)) for d in range(ndim)])


def rearranging(
    new: tuple[Dim, ...], old: tuple[Dim, ...], mappings: Sequence[DimMap | None] = ()
) -> Operand:
    """An operand whose elements are only moved: along each dimension, as a mapping says."""
    relations = (
        Along((d,)) if before is after and mapping is None else Moved((d,), mapping)
        for d, (before, after, mapping) in enumerate(zip(old, new, mappings or [None] * len(new)))
    )
    return Operand(old, tuple(relations))
