"""`c += a @ b` by NumPy's own BLAS. NumPy has no way to ask it for the `+=`."""

import ctypes
from functools import cache
from importlib import import_module
from typing import Any

import numpy as np

_ROW_MAJOR, _PLAIN, _TRANSPOSED = 101, 111, 112
_ROUTINES = {
    np.dtype(np.float32): ("sgemm", ctypes.c_float),
    np.dtype(np.float64): ("dgemm", ctypes.c_double),
}


@cache
def _gemm(dtype: np.dtype) -> Any:
    """Only names that state the width of their integers are trusted."""
    if dtype not in _ROUTINES:
        return None
    name, real = _ROUTINES[dtype]
    library = ctypes.CDLL(import_module("numpy._core._multiarray_umath").__file__)
    for symbol in (f"scipy_cblas_{name}64_", f"cblas_{name}64_"):
        if routine := getattr(library, symbol, None):
            index, matrix = ctypes.c_int64, (ctypes.c_void_p, ctypes.c_int64)
            routine.argtypes = (*[ctypes.c_int] * 3, *[index] * 3, real, *matrix * 2, real, *matrix)
            routine.restype = None
            return routine
    return None


def has_gemm(dtype: np.dtype) -> bool:
    return _gemm(dtype) is not None


def gemm(a: np.ndarray, b: np.ndarray, c: np.ndarray, *, add: bool, scale: float = 1) -> None:
    """Set `c` to the scaled product, or add that to it. Blocks of matrices are used in place."""
    if not _has_rows(c):
        dense = np.array(c, order="C")
        gemm(a, b, dense, add=add, scale=scale)
        c[...] = dense
        return
    (a_order, a), (b_order, b) = (_prepared(x, c.dtype) for x in (a, b))
    inner = a.shape[a_order == _PLAIN]
    terms = scale, *_where(a), *_where(b), add, *_where(c)
    _gemm(c.dtype)(_ROW_MAJOR, a_order, b_order, *c.shape, inner, *terms)


def _prepared(x: np.ndarray, dtype: np.dtype) -> tuple[int, np.ndarray]:
    order = _TRANSPOSED if abs(x.strides[0]) < abs(x.strides[1]) else _PLAIN
    x = x.T if order == _TRANSPOSED else x
    return order, x if x.dtype == dtype and _has_rows(x) else np.array(x, dtype, order="C")


def _has_rows(x: np.ndarray) -> bool:
    down, across = x.strides
    return x.flags.aligned and across == x.itemsize and down >= x.shape[1] * across


def _where(x: np.ndarray) -> tuple[int, int]:
    return x.ctypes.data, x.strides[0] // x.itemsize
