"""Elementwise functions that are not plain ufuncs, and the one way to call any of them."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

Function = Callable[..., Any]

# These are correctly rounded on real numbers, so no choice of loop can change their bits.
_EXACT = {
    *(np.add, np.subtract, np.multiply, np.divide, np.sqrt, np.square, np.negative, np.absolute),
    *(np.equal, np.not_equal, np.less, np.less_equal, np.greater, np.greater_equal),
    *(np.logical_and, np.logical_or, np.logical_xor, np.logical_not, np.isnan, np.isfinite),
    *(np.bitwise_and, np.bitwise_or, np.bitwise_xor, np.invert, np.where),
    *(np.floor, np.ceil, np.trunc, np.rint, np.left_shift, np.right_shift, np.isinf),
}


@dataclass(frozen=True)
class Cast:
    dtype: np.dtype
    __name__ = "astype"

    def __call__(self, x: Any) -> np.ndarray:
        x = np.asarray(x)
        # The driver has already warned, on the user's line, of a lost imaginary part.
        x = x.real if x.dtype.kind == "c" and self.dtype.kind in "iuf" else x
        if x.dtype.kind == "f" and self.dtype == np.uint32:
            # Cast directly, NaN would give one thing in a vector and another alone.
            x = x.astype(np.int64)
        return x.astype(self.dtype)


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


def is_exact(function: Function, dtypes: Sequence[np.dtype]) -> bool:
    return isinstance(function, Cast) or (
        function in _EXACT and all(dtype.kind != "c" for dtype in dtypes)
    )


def call(function: Function, operands: Sequence[Any], shape: tuple[int, ...], exact: bool) -> Any:
    """Apply `function` so that each element's bits depend on nothing but its own operands."""
    if exact:
        return function(*operands)
    flat = [
        np.ascontiguousarray(x if x.shape == shape else np.broadcast_to(x, shape)).reshape(-1)
        if isinstance(x, np.ndarray)
        else x
        for x in operands
    ]
    return np.reshape(function(*flat), shape)
