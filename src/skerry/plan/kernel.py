"""What every kernel looks like."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import TYPE_CHECKING, ClassVar, NamedTuple

import numpy as np

if TYPE_CHECKING:
    from skerry.worker.lazy import Local


class Wanted(NamedTuple):
    """One result, as this worker is to hold it."""

    shape: tuple[int, ...]
    dtype: np.dtype


class Kernel(ABC):
    """Local work. It must be picklable, and must not write to its operands."""

    view: ClassVar[bool] = False  # its result shares its operand's memory
    repeats: ClassVar[bool] = False  # and shows each element many times
    lazy: ClassVar[bool] = False  # its result is lazy, if that is larger than a tile
    in_order: ClassVar[bool] = False  # it goes through its operands once, in C order
    reduces: ClassVar[bool] = False  # it only reduces its operand, so several may share a pass
    accumulates: ClassVar[bool] = False  # it can add to an earlier result, given as a last operand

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
        return True

    @abstractmethod
    def __call__(self, shards: list["Local"], wanted: Sequence[Wanted]) -> Sequence["Local"]: ...
