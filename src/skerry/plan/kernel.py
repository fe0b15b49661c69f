"""What every kernel looks like."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Sequence
from typing import TYPE_CHECKING, Any, ClassVar, NamedTuple

import numpy as np

from skerry.layout import Dim, Spec
from skerry.plan.maps import WHOLE, Along, IndexingMap, Operand

if TYPE_CHECKING:
    from skerry.worker.lazy import Local

Shape = tuple[int, ...]

# A checksum and its key take 12 bytes, on the worker until they are reported, then on the driver.
_MOST_CELLS, _MOST_CELLS_OF_A_SHARD = 2**21, 2**18

# Fills its last argument, a box of the result, from the operands' blocks and the call's scalars.
# Its first is the start and the stop of that box in each dimension, and then in each reduced one.
TileFunction = Callable[[Sequence[int], list[Any], np.ndarray], None]


class ShapeDtype(NamedTuple):
    """One result, as this worker is to hold it."""

    shape: Shape
    dtype: np.dtype


class Footprint(NamedTuple):
    """Which box of each operand a box of the result needs, as a label for each dimension.

    Dimensions with one label are cut alike, and those labelled None are never cut. It is a promise
    that any such box of the result, computed alone, has the bits that it has in the whole.
    """

    inputs: tuple[tuple[Hashable, ...], ...]
    output: tuple[Hashable, ...]
    reach: tuple[tuple[Hashable, int], ...] = ()  # labels of which operands need so many more

    def indexing(self, operands: Sequence[Spec], result: Spec, reduces: bool) -> IndexingMap:
        """If the kernel `reduces`, the labels that its result lacks join the map's domain."""
        places = {label: d for d, label in enumerate(self.output) if label is not None}
        domain, reach = list(result.layout.dims), dict(self.reach)
        for labels, x in zip(self.inputs, operands) if reduces else ():
            for label, dim in zip(labels, x.layout.dims, strict=True):
                if label is not None and label not in places:
                    places[label] = len(domain)
                    domain.append(dim)

        def relation(label: Hashable, dim: Dim) -> Along:
            # A dimension of length 1 broadcasts even to one that is split, and so mostly empty.
            if label not in places or (
                dim.size == 1 and not dim.axes and domain[places[label]].axes
            ):
                return WHOLE
            return Along((places[label],), reach.get(label, 0))

        read = (
            Operand(x.layout.dims, tuple(map(relation, labels, x.layout.dims)))
            for labels, x in zip(self.inputs, operands, strict=True)
        )
        whole = tuple(d for d, label in enumerate(self.output) if label is None)
        return IndexingMap(tuple(domain), tuple(read), whole, len(domain) - len(self.output))


class Typed(NamedTuple):
    """An elementwise step that a compiled loop can do."""

    name: str
    operands: tuple[str, ...]  # the dtypes that they must be cast to


class Kernel(ABC):
    """Local work. It must be picklable, and may write only to an operand that is writable.

    What it writes to spill is shielded, and waits in memory until it calls `read` or `spill.trim`.
    """

    view: ClassVar[bool] = False  # its result can share its operand's memory
    in_order: ClassVar[bool] = False  # it goes through its operands once, in C order
    accumulates: ClassVar[bool] = False  # it can add to an earlier result, given as a last operand
    moves_any: ClassVar[bool] = False  # and unlike a product, may move its largest operand
    reduces: ClassVar[bool] = False  # it can take a label that its result lacks a tile at a time
    overwrites: ClassVar[bool] = False  # its result can take the place of its first operand
    spills_buffers: ClassVar[bool] = False  # if its results are on disk, so is a large scratch

    # These may depend on a kernel's fields.
    releases = False  # it frees a donated first operand as fast as it fills its results
    scratch = 0  # bytes that it needs while it runs, besides its results and a few tiles
    costly = True  # it takes much longer than reading its result from memory
    may_raise = True  # so it runs just once on every element, and no schedule can hide an error
    foreign = False  # it runs the user's own code, which a replay cannot trust to do the same again

    @abstractmethod
    def __call__(
        self, shards: list["Local"], wanted: Sequence[ShapeDtype]
    ) -> Sequence["Local"]: ...

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint | None:
        """Given whole arrays' shapes. Without one, it runs alone and on whole shards."""
        return None

    def indexing(self, operands: Sequence[Spec], result: Spec) -> IndexingMap | None:
        footprint = self.footprint([x.shape for x in operands], result.shape)
        return footprint and footprint.indexing(operands, result, self.reduces)

    def grid(self, result: Spec) -> Shape:
        """The `checksum_grid` of a user's function that may be given any part of its batch. Any
        other is always given the same blocks, and each of those is a cell."""
        return ()

    def scratch_for(self, results: Sequence[Spec]) -> int:
        """Its `scratch`, if that depends on how its results are split."""
        return self.scratch

    def totals_held(self, stretches: int, terms: int, dtype: np.dtype) -> int:
        """How many copies of its result a reduction holds, if its `terms` come in `stretches`."""
        return 0

    def giving(self, result: int) -> "Kernel | None":
        """A form that has only this one of its results, and so can join a stage."""
        return None

    def replacing(
        self, place: int, operands: Sequence[Spec], results: Sequence[Spec]
    ) -> "Kernel | None":
        """A form whose results take the memory of one operand, if that is given up to it.

        A moved operand always is, so it can then be moved whole, and not a panel at a time.
        """
        return None

    def tiled(self, shapes: Sequence[Shape], wanted: ShapeDtype) -> TileFunction:
        """What a stage calls for each tile of shards of these shapes."""

        def run(_: object, blocks: list[Any], out: np.ndarray) -> None:
            (out[...],) = self(blocks, [ShapeDtype(out.shape, out.dtype)])

        return run


class Pointwise(Kernel):
    """Each element of its result comes from the same element of each operand, broadcast."""

    order: tuple[int, ...]  # the operands arrive arrays first, then scalars; this puts them back
    typed: Typed | None

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint:
        inputs = tuple(broadcast_labels(shape, result) for shape in operands)
        return Footprint(inputs, tuple(range(len(result))))

    def replacing(
        self, place: int, operands: Sequence[Spec], results: Sequence[Spec]
    ) -> Kernel | None:
        return self if lies_over(operands[place], results) else None


class Strided(Kernel):
    """A view in which each dimension steps along one of the operand's, or along none."""

    view = True

    @abstractmethod
    def sources(self, operand: Shape, result: Shape) -> tuple[int | None, ...]: ...

    def indexing(self, operands: Sequence[Spec], result: Spec) -> IndexingMap:
        ((layout, _),), new = operands, result.layout.dims
        sources, relations = self.sources(layout.shape, result.shape), []
        for d, dim in enumerate(layout.dims):
            stepping = tuple(k for k, source in enumerate(sources) if source == d)
            broadcasts = len(stepping) == 1 and dim.size == 1 and dim is not new[stepping[0]]
            relations.append(WHOLE if broadcasts else Along(stepping))
        return IndexingMap(new, (Operand(layout.dims, tuple(relations)),))


def broadcast_labels(shape: Shape, result: Shape) -> tuple[int | None, ...]:
    """Label an operand's dimensions by the result's, aligned at the right."""
    first = len(result) - len(shape)
    return tuple(d if size == result[d] else None for d, size in enumerate(shape, first))


def checksum_grid(result: Spec, labels: Sequence[Hashable]) -> Shape:
    """The lengths of the cells of a result that get a checksum each. Each place of the batch is a
    cell, unless they would be too many. Dimensions that are labelled None are not of the batch."""
    most = min(_MOST_CELLS_OF_A_SHARD, _MOST_CELLS // math.prod(result.layout.mesh))
    sides = zip(labels, result.layout.dims, strict=True)
    lengths = [1 if label is None else max(1, dim.longest) for label, dim in sides]
    grid = [1] * len(lengths)
    for d in reversed(range(len(lengths))):
        count = most // math.prod(lengths[:d])
        grid[d] = -(-lengths[d] // max(1, count))
        if count:
            break
    return tuple(grid)


def lies_over(operand: Spec, results: Sequence[Spec]) -> bool:
    """Whether a stage could write the only result over the operand."""
    return [(x.layout, x.nbytes) for x in results] == [(operand.layout, operand.nbytes)]
