"""NumPy's other ways to make an array: copies, grids of indices, joins and tapers."""

import functools
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.extras.shaping import atleast_1d
from skerry.api.placing import Placements
from skerry.api.standard.creation import asarray, generated
from skerry.api.standard.manipulation import concat, perhaps_copied, stack
from skerry.api.standard.ranges import arange, linspace, meshgrid
from skerry.driver.mesh import Mesh
from skerry.kernels.generated import generators

_DType = DTypeLike | None


@operation
def array(
    obj: Any,
    /,
    dtype: _DType = None,
    *,
    copy: Any = True,
    order: str = "K",
    ndmin: int = 0,
    **place: Any,
) -> Array:
    found = asarray(obj, dtype, copy=copy, **place)
    found = found.astype(found.dtype, order, copy=False)
    return found[(*[None] * (ndmin - found.ndim), ...)] if ndmin > found.ndim else found


asanyarray = asarray


@operation
def ascontiguousarray(a: Any, /, dtype: _DType = None) -> Array:
    found = array(a, dtype, copy=None, ndmin=1)
    if found._root_is_permuted():
        return perhaps_copied(found)
    return found if found._mimic().flags.c_contiguous else found.copy()


@operation
def indices(dimensions: Sequence[int], dtype: _DType = int, sparse: bool = False) -> Any:
    lines = [arange(size).astype(dtype, copy=False) for size in dimensions]
    grids = meshgrid(*lines, indexing="ij", sparse=sparse)
    return grids if sparse else stack(grids)


def fromfunction(
    function: Callable[..., Any], shape: Sequence[int], *, dtype: _DType = float, **kwargs: Any
) -> Any:
    return function(*meshgrid(*(arange(n).astype(dtype) for n in shape), indexing="ij"), **kwargs)


@operation
def tri(
    N: int,
    M: int | None = None,
    k: int = 0,
    dtype: _DType = float,
    *,
    device: Mesh | None = None,
    placements: Placements = None,
) -> Array:
    shape, k = (operator.index(N), operator.index(N if M is None else M)), operator.index(k)
    return generated(shape, np.dtype(dtype), device, placements, generators.band, -np.inf, k)


@operation
def tril_indices(n: int, k: int = 0, m: int | None = None) -> Any:
    return tri(n, m, k, bool).nonzero()


@operation
def triu_indices(n: int, k: int = 0, m: int | None = None) -> Any:
    return (~tri(n, m, k - 1, bool)).nonzero()


@operation
def diag_indices(n: int, ndim: int = 2) -> tuple[Array, ...]:
    return (arange(n),) * ndim


@operation
def tril_indices_from(arr: Array, k: int = 0) -> Any:
    rows, columns = arr.shape
    return tril_indices(rows, k, columns)


@operation
def triu_indices_from(arr: Array, k: int = 0) -> Any:
    rows, columns = arr.shape
    return triu_indices(rows, k, columns)


@operation
def diag_indices_from(arr: Array) -> tuple[Array, ...]:
    if arr.ndim < 2 or len(set(arr.shape)) > 1:
        raise ValueError(f"this needs 2 or more dimensions of one length; got shape {arr.shape}")
    return diag_indices(len(arr), arr.ndim)


def _small(function: Callable[..., Any]) -> Callable[..., Array]:
    """A line that is too short to be worth sharing out, so NumPy makes it on the driver."""

    @functools.wraps(function, assigned=("__name__", "__qualname__"), updated=())
    def made(
        *args: Any, device: Mesh | None = None, placements: Placements = None, **kwargs: Any
    ) -> Array:
        found = function(*map(_number, args), **{key: _number(x) for key, x in kwargs.items()})
        return asarray(found, device=device, placements=placements)

    return operation(made)


def _number(x: Any) -> Any:
    if isinstance(x, Array) and x.ndim:
        raise TypeError(f"on a mesh, this takes numbers; got an array of shape {x.shape}")
    return x.to_numpy()[()] if isinstance(x, Array) else x


bartlett, blackman, kaiser = _small(np.bartlett), _small(np.blackman), _small(np.kaiser)
hamming, hanning, geomspace = _small(np.hamming), _small(np.hanning), _small(np.geomspace)


class _Indexer:
    """As with NumPy's `r_` and `mgrid`, a slice is a range, and an imaginary step is a count."""

    def __init__(self, combine: Callable[[list[Any]], Any]) -> None:
        self._combine = combine

    def __getitem__(self, key: Any) -> Any:
        return _indexed(self._combine, key if isinstance(key, tuple) else (key,))


@operation
def _indexed(combine: Callable[[list[Array]], Any], items: tuple[Any, ...]) -> Any:
    if any(isinstance(x, str) for x in items):
        raise TypeError("on a mesh there are no string directives; use concatenate")
    items = tuple(_range(x) if isinstance(x, slice) else x for x in items)
    dtype = np.result_type(*(x if np.isscalar(x) else as_array(x).dtype for x in items))
    return combine([asarray(x, dtype) for x in items])


def _range(ends: slice) -> Array:
    start, step = ends.start or 0, 1 if ends.step is None else ends.step
    if isinstance(step, complex):
        return linspace(start, ends.stop, int(abs(step)))
    return arange(start, ends.stop, step)


def _grid(lines: list[Array], sparse: bool) -> Any:
    grids = meshgrid(*lines, indexing="ij", sparse=sparse)
    return lines[0] if len(lines) == 1 else grids if sparse else stack(grids)


r_ = _Indexer(lambda parts: concat([atleast_1d(x) for x in parts]))
c_ = _Indexer(lambda parts: concat([x if x.ndim > 1 else x.reshape(-1, 1) for x in parts], -1))
mgrid, ogrid = (_Indexer(functools.partial(_grid, sparse=sparse)) for sparse in (False, True))

publish(globals(), also=["asanyarray"])
