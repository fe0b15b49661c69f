"""Data types and constants, which are NumPy's own, and what other libraries may ask of them."""

import builtins
from typing import Any

import numpy as np
from numpy import (
    bool,
    bool_,
    broadcast_shapes,
    cdouble,
    complex64,
    complex128,
    complexfloating,
    csingle,
    double,
    dtype,
    e,
    errstate,
    euler_gamma,
    float16,
    float32,
    float64,
    floating,
    half,
    inexact,
    inf,
    int8,
    int16,
    int32,
    int64,
    int_,
    intc,
    integer,
    intp,
    isdtype,
    issubdtype,
    longdouble,
    nan,
    ndindex,
    newaxis,
    number,
    pi,
    promote_types,
    s_,
    signedinteger,
    single,
    uint8,
    uint16,
    uint32,
    uint64,
    uintp,
    unsignedinteger,
)

from skerry.api.array import Array
from skerry.driver.mesh import Mesh, default_mesh

_NUMPY = np.__array_namespace_info__()


def _dtype_of(x: Any) -> Any:
    return x.dtype if isinstance(x, Array) else x


def can_cast(from_: Any, to: Any, /, casting: Any = "safe") -> builtins.bool:
    return np.can_cast(_dtype_of(from_), to, casting)


def finfo(type: Any, /) -> np.finfo[Any]:
    return np.finfo(_dtype_of(type))


def iinfo(type: Any, /) -> np.iinfo[Any]:
    return np.iinfo(_dtype_of(type))


def result_type(*arrays_and_dtypes: Any) -> np.dtype:
    """The dtype that `numpy.result_type` gives for these arrays, dtypes and scalars."""
    return np.result_type(*map(_dtype_of, arrays_and_dtypes))


class NamespaceInfo:
    """A device is a mesh. Every mesh has NumPy's dtypes."""

    def capabilities(self) -> dict[str, Any]:
        return {"boolean indexing": True, "data-dependent shapes": True, "max dimensions": 32}

    def default_device(self) -> Mesh:
        return default_mesh()

    def devices(self) -> list[Mesh]:
        return [default_mesh()]

    def default_dtypes(self, *, device: Mesh | None = None) -> Any:
        return _NUMPY.default_dtypes()

    def dtypes(self, *, device: Mesh | None = None, kind: Any = None) -> Any:
        return _NUMPY.dtypes(kind=kind)


def __array_namespace_info__() -> NamespaceInfo:
    """The Array API's account of capabilities, devices and dtypes."""
    return NamespaceInfo()


# All that has one of NumPy's names. Assigning `__all__` by name would hide them from type checkers.
globals()["__all__"] = [name for name in np.__all__ if name[0] != "_" and name in globals()]
