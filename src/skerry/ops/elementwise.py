"""Elementwise operations, and the elementwise functions that are not plain ufuncs."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout.tiles import TILE
from skerry.plan.kernel import Kernel, Wanted
from skerry.plan.operation import Operands, Operation, broadcast_labels, common_shape, rule
from skerry.plan.policy import Policy
from skerry.worker.functions import Function, call, is_exact
from skerry.worker.fused.formula import Formula
from skerry.worker.lazy import Lazy, Local


@rule
def elementwise(
    operands: Operands, policy: Policy, function: Function, order: tuple[int, ...], dtype: np.dtype
) -> Operation:
    """Every elementwise function, operator and cast."""
    shape = common_shape(function.__name__, *(x.shape for x in operands))
    inputs = tuple(broadcast_labels(x.shape, shape) for x in operands)
    kernel = Elementwise(
        function, order, dtype, is_exact(function, [dtype, *(x.dtype for x in operands)])
    )
    # Only NumPy's own functions may match an entry in the table of partials.
    name = function.__name__
    name = name if getattr(np, name, None) is function else f"{name}()"
    outputs, scalars = (tuple(range(len(shape))),), len(order) - len(operands)
    return Operation(name, inputs, outputs, (Wanted(shape, dtype),), kernel, scalars=scalars)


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


@dataclass(frozen=True)
class Bits:
    """The same bits, as another dtype. A boolean stays 0 or 1, which compiled loops rely on."""

    dtype: np.dtype
    __name__ = "view"

    def __call__(self, x: np.ndarray) -> np.ndarray:
        return x != 0 if self.dtype.kind == "b" else x.view(self.dtype).copy()


@dataclass(frozen=True)
class Output:
    """One result of a ufunc that has several."""

    ufunc: np.ufunc
    index: int

    @property
    def __name__(self) -> str:
        return self.ufunc.__name__

    def __call__(self, *operands: Any) -> Any:
        return self.ufunc(*operands)[self.index]


@dataclass(frozen=True)
class Bound:
    """A NumPy function whose operands after the first are passed by these `keywords`."""

    function: Function
    keywords: tuple[str, ...]

    @property
    def __name__(self) -> str:
        return self.function.__name__

    def __call__(self, x: Any, *others: Any) -> Any:
        return self.function(x, **dict(zip(self.keywords, others, strict=True)))


@dataclass(frozen=True)
class WithPart:
    """Complex numbers with their "real" or "imag" part replaced."""

    name: str
    __name__ = "with_part"

    def __call__(self, whole: np.ndarray, part: np.ndarray) -> np.ndarray:
        whole = whole.copy()
        setattr(whole, self.name, part)
        return whole


@dataclass(frozen=True)
class Unless:
    """Passes its first operand through, unless its second is true anywhere."""

    error: type[Exception]
    message: str
    __name__ = "unless"

    def __call__(self, x: np.ndarray, wrong: np.ndarray) -> np.ndarray:
        if np.any(wrong):
            raise self.error(self.message)
        return np.array(x)
