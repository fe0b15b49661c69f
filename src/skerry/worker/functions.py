"""The one way to call an elementwise function, so that fusion never changes its bits."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.worker import elementary

Function = Callable[..., Any]

FLOATS, _INTEGERS = "fd", "bhilBHIL"
_NUMBERS = FLOATS + _INTEGERS
COMPILED = _NUMBERS + "?"

# Functions whose every bit IEEE 754 or two's complement fixes, and the dtypes to compile them for.
SIMPLE: dict[Any, str] = {
    **dict.fromkeys((np.add, np.subtract, np.multiply, np.square), _NUMBERS),
    **dict.fromkeys((np.negative, np.absolute, np.maximum, np.minimum), _NUMBERS),
    **dict.fromkeys((np.divide, np.sqrt, np.isnan, np.isinf, np.isfinite), FLOATS),
    **dict.fromkeys((np.floor, np.ceil, np.trunc, np.rint), FLOATS),
    **dict.fromkeys((np.left_shift, np.right_shift), _INTEGERS),
    **dict.fromkeys((np.equal, np.not_equal), COMPILED),
    **dict.fromkeys((np.less, np.less_equal, np.greater, np.greater_equal), _NUMBERS),
    **dict.fromkeys((np.bitwise_and, np.bitwise_or, np.bitwise_xor, np.invert), _INTEGERS + "?"),
    **dict.fromkeys((np.logical_and, np.logical_or, np.logical_xor, np.logical_not), COMPILED),
}
# On real numbers no choice of NumPy's loops can change these. Its loops differ on max(0.0, -0.0).
_EXACT = {*SIMPLE, np.where} - {np.maximum, np.minimum}
# For these kinds of result, NumPy's vector and scalar loops differ on which of two NaNs they keep.
_NANS_OF_EITHER_SIGN: dict[Any, str] = {
    **dict.fromkeys((np.add, np.subtract, np.multiply, np.divide, np.square), "c"),
    **dict.fromkeys((np.fmax, np.fmin), "fc"),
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
    plain = getattr(function, "func", function)
    if type(plain) is np.ufunc and plain in elementary.FORMULAS:
        return elementary.apply(plain, *flat, **getattr(function, "keywords", {})).reshape(shape)
    result = function(*flat)
    kinds = _NANS_OF_EITHER_SIGN.get(plain) if type(plain) is np.ufunc else None
    if kinds and result.dtype.kind in kinds:
        for part in (result.real, result.imag) if result.dtype.kind == "c" else (result,):
            np.copyto(part, np.nan, where=np.isnan(part))
    if plain in (np.fmax, np.fmin) and result.dtype.kind == "f":
        # Of two zeros, NumPy's vector loop takes one and its scalar loop the other.
        np.copyto(result, flat[1], where=flat[0] == flat[1], casting="unsafe")
    return np.reshape(result, shape)
