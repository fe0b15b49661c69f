"""What users see of a layout: one placement for each mesh axis."""

import operator
from dataclasses import dataclass

from skerry.layout.monoids import MONOIDS


@dataclass(frozen=True)
class Shard:
    """The workers along this mesh axis each hold one part of the array's dimension `dim`."""

    dim: int

    def __post_init__(self) -> None:
        object.__setattr__(self, "dim", operator.index(self.dim))

    def __repr__(self) -> str:
        return f"Shard({self.dim})"


@dataclass(frozen=True)
class Replicate:
    """The workers along this mesh axis hold equal copies."""


@dataclass(frozen=True)
class Partial:
    """The workers along this mesh axis hold terms that `op` has yet to combine."""

    op: str = "sum"

    def __post_init__(self) -> None:
        if self.op not in MONOIDS:
            raise ValueError(f"Partial({self.op!r}) is not known; use one of {', '.join(MONOIDS)}")

    def __repr__(self) -> str:
        return f"Partial({self.op!r})"


Placement = Shard | Replicate | Partial
