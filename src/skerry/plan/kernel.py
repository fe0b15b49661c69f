"""What every kernel looks like."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Sequence
from typing import TYPE_CHECKING, Any, ClassVar, NamedTuple

import numpy as np

from skerry.layout import Spec

if TYPE_CHECKING:
    from skerry.worker.lazy import Local

Shape = tuple[int, ...]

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


class Typed(NamedTuple):
    """An elementwise step that a compiled loop can do."""

    name: str
    operands: tuple[str, ...]  # the dtypes that they must be cast to


class Kernel(ABC):
    """Local work. It must be picklable, and may write only to an operand that is writable."""

    view: ClassVar[bool] = False  # its result can share its operand's memory
    borrows: ClassVar[bool] = False  # its result is its operand itself, and it only checks that
    in_order: ClassVar[bool] = False  # it goes through its operands once, in C order
    accumulates: ClassVar[bool] = False  # it can add to an earlier result, given as a last operand
    moves_any: ClassVar[bool] = False  # and unlike a product, may move its largest operand
    reduces: ClassVar[bool] = False  # it can take a label that its result lacks a tile at a time
    overwrites: ClassVar[bool] = False  # its result can take the place of its first operand

    @property
    def releases(self) -> bool:
        """Whether it frees a donated first operand as fast as it fills its results."""
        return False

    @property
    def scratch(self) -> int:
        """Bytes that it needs while it runs, besides its results and a few tiles."""
        return 0

    @property
    def costly(self) -> bool:
        """Whether it takes much longer than reading its result from memory."""
        return True

    @property
    def may_raise(self) -> bool:
        """If so it is run just once on every element, so that no schedule can hide an error."""
        return True

    @property
    def foreign(self) -> bool:
        """Whether it runs the user's own code, which a replay cannot trust to do the same again."""
        return False

    @abstractmethod
    def __call__(
        self, shards: list["Local"], wanted: Sequence[ShapeDtype]
    ) -> Sequence["Local"]: ...

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint | None:
        """Given whole arrays' shapes. Without one, it runs alone and on whole shards."""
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


def broadcast_labels(shape: Shape, result: Shape) -> tuple[int | None, ...]:
    """Label an operand's dimensions by the result's, aligned at the right."""
    first = len(result) - len(shape)
    return tuple(d if size == result[d] else None for d, size in enumerate(shape, first))


def lies_over(operand: Spec, results: Sequence[Spec]) -> bool:
    """Whether a stage could write the only result over the operand."""
    return [(x.layout, x.nbytes) for x in results] == [(operand.layout, operand.nbytes)]
