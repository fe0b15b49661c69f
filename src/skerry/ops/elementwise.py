"""The elementwise kernel: it works at once on a small shard, and leaves a formula for a large."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.layout.tiles import TILE
from skerry.ops.functions import Bound, Function, Output, call
from skerry.plan.kernel import Kernel, Wanted
from skerry.worker.fused.formula import Formula
from skerry.worker.lazy import Lazy, Local


@dataclass(frozen=True)
class Elementwise(Kernel):
    """Its operands arrive arrays first, then scalars; `order` puts them back in place."""

    function: Function
    order: tuple[int, ...]
    dtype: np.dtype
    exact: bool
    lazy = in_order = True

    @property
    def costly(self) -> bool:
        return not (self.exact or self.function in (np.maximum, np.minimum))

    @property
    def may_raise(self) -> bool:
        """Of NumPy's own functions, only an integer's negative power does."""
        own = self.function.function if isinstance(self.function, Bound) else self.function
        own = own.ufunc if isinstance(own, Output) else own
        known = self.exact or getattr(np, getattr(own, "__name__", ""), None) is own
        return not known or (own is np.power and self.dtype.kind in "iu")

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        shape, dtype = wanted[0]
        operands = [shards[index] for index in self.order]
        if math.prod(shape) > TILE:
            return [Formula(self.function, operands, shape, dtype, self.exact)]
        operands = [x.store() if isinstance(x, Lazy) else x for x in operands]
        return [np.asarray(call(self.function, operands, shape, self.exact), order="C")]
