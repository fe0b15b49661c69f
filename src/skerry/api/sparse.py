"""Products with a sparse matrix, of SciPy's or of the `sparse` package, as in regridding.

The matrix is a constant that every worker gets. Each worker multiplies its own part of the array,
which has the contracted dimensions whole.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import wrappers
from skerry.api.array import Array
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.creation import asarray
from skerry.api.functions.manipulation import moveaxis
from skerry.api.functions.products import dot, einsum, matmul, parsed, tensordot
from skerry.api.ufuncs import array_ufunc

_LARGEST_DENSE = 2**23  # elements


def _taker(function: Callable[..., Any], arguments: Sequence[Any]) -> Callable[..., Any] | None:
    if not any(wrappers.is_sparse(type(x)) for x in arguments):
        return None
    return _PRODUCTS.get(function)


def _einsum(subscripts: Any, *operands: Any, **options: Any) -> Array:
    if not isinstance(subscripts, str):
        raise TypeError("with a sparse operand, einsum needs its subscripts as a string")
    terms, output = parsed(subscripts.replace(" ", ""), [x.ndim for x in operands])
    pairs = list(zip(terms, operands, strict=True))
    matrices = [pair for pair in pairs if wrappers.is_sparse(type(pair[1]))]
    dense = [pair for pair in pairs if not wrappers.is_sparse(type(pair[1]))]
    if (dtype := options.get("dtype")) is not None:  # a narrower product could overflow
        dense = [
            (term, x.astype(dtype, casting=options.get("casting", "safe"))) for term, x in dense
        ]
    # The largest operand takes each matrix in turn. Anything else is left to the dense einsum.
    dense.sort(key=lambda pair: -pair[1].size)
    while matrices:
        (theirs, matrix), *matrices = matrices
        ours, x = dense[0]
        later = set(output).union(*(term for term, _ in dense[1:] + matrices))
        shared = [letter for letter in ours if letter in theirs]
        repeats = len(set(ours)) < len(ours) or len(set(theirs)) < len(theirs)
        if repeats or not shared or set(shared) & later:
            dense.append((theirs, _densified(matrix)))
        else:
            axes = [ours.index(k) for k in shared], [theirs.index(k) for k in shared]
            term = tuple(letter for letter in ours + theirs if letter not in shared)
            dense[0] = term, _contracted(x, matrix, *axes)
    number = sorted(set().union(*terms)).index
    listed = (item for term, x in dense for item in (x, list(map(number, term))))
    return einsum(*listed, list(map(number, output)), **options)


def _densified(matrix: Any) -> np.ndarray:
    if math.prod(matrix.shape) > _LARGEST_DENSE:
        raise TypeError(
            "a large sparse operand must be contracted with one array, over every dimension that "
            "the two share"
        )
    return np.asarray(matrix.todense())


@dataclass
class _Product:
    matrix: Any  # compressed rows, one for each element of the result
    contracted: int  # how many of a block's last dimensions are
    shape: tuple[int, ...]
    __name__ = "sparse product"

    def __call__(self, block: np.ndarray) -> np.ndarray:
        batch = block.shape[: block.ndim - self.contracted]
        lines = block.reshape(math.prod(batch), -1)
        return (self.matrix @ lines.T).T.reshape(batch + self.shape)


def _contracted(x: Any, matrix: Any, ours: Sequence[int], theirs: Sequence[int]) -> Array:
    """As `tensordot(x, matrix, (ours, theirs))`."""
    import scipy.sparse

    if getattr(matrix, "fill_value", 0) != 0:
        raise ValueError("a sparse operand's fill_value must be zero")
    inner = tuple(matrix.shape[d] for d in theirs)
    if inner != tuple(x.shape[d] for d in ours):
        raise ValueError(f"shapes {x.shape} and {matrix.shape} do not match where they are summed")
    kept = [d for d in range(matrix.ndim) if d not in theirs]
    outer, entries = tuple(matrix.shape[d] for d in kept), matrix.asformat("coo")

    def flat(dims: Sequence[int], shape: tuple[int, ...]) -> Any:
        places = [entries.coords[d] for d in dims]
        return np.ravel_multi_index(places, shape) if dims else np.zeros(entries.nnz, int)

    dtype = np.result_type(x.dtype, matrix.dtype)
    rows = scipy.sparse.csr_array(
        (entries.data.astype(dtype), (flat(kept, outer), flat(theirs, inner))),
        (math.prod(outer), math.prod(inner)),
    )
    sizes = {f"n{k}": n for k, n in enumerate(outer)}
    signature = f"({','.join(f'k{d}' for d in ours)})->({','.join(sizes)})"
    x = moveaxis(asarray(x), ours, range(-len(ours), 0))
    product = _Product(rows, len(ours), outer)
    return apply_gufunc(product, signature, x, output_dtypes=dtype, output_sizes=sizes)


def _tensordot(a: Any, b: Any, /, axes: Any = 2) -> Array:
    left, right = axes if np.iterable(axes) else (range(-axes, 0), range(axes))
    left, right = normalize_axis_tuple(left, a.ndim), normalize_axis_tuple(right, b.ndim)
    if wrappers.is_sparse(type(b)):
        return _contracted(a, b, left, right)
    kept = a.ndim - len(left)
    return moveaxis(_contracted(b, a, right, left), range(-kept, 0), range(kept))


def _dot(a: Any, b: Any, /) -> Array:
    return _tensordot(a, b, (-1, max(0, b.ndim - 2)))


def _matmul(a: Any, b: Any, /) -> Array:
    rows, columns = "i" * (a.ndim > 1), "k" * (b.ndim > 1)
    return _einsum(f"...{rows}j,...j{columns}->...{rows}{columns}", a, b)


def _ufunc(ufunc: np.ufunc, method: str, inputs: Any, options: Any) -> Array:
    if ufunc is not np.matmul or method != "__call__" or options:
        raise TypeError(f"{ufunc.__name__} does not take a sparse operand on a mesh")
    return _matmul(*inputs)


_PRODUCTS: dict[Callable[..., Any], Callable[..., Array]] = {
    einsum: _einsum,
    tensordot: _tensordot,
    dot: _dot,
    matmul: _matmul,
    array_ufunc: _ufunc,
}
wrappers.TAKERS.append(_taker)
