"""Products with a sparse matrix, of SciPy's or of the `sparse` package, as in regridding.

The matrix is a constant that every worker gets. Each worker multiplies its own part of the array,
which has the contracted dimensions whole.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import wrappers
from skerry.api.array import Array
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.creation import asarray
from skerry.api.functions.manipulation import broadcast_to, moveaxis
from skerry.api.functions.products import dot, einsum, matmul, parsed, tensordot
from skerry.api.ufuncs import array_ufunc

_Term = tuple[str, ...]  # an operand's subscripts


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
    # Each matrix is taken by the operands that it meets. It is never made dense, since a missing
    # entry skips a NaN, such as land, and a zero would not.
    dense.sort(key=lambda pair: -pair[1].size)
    while matrices:
        (theirs, matrix), *matrices = matrices
        meeting = [k for k, (term, _) in enumerate(dense) if set(term) & set(theirs)] or [0]
        others = [pair for k, pair in enumerate(dense) if k not in meeting]
        later = set(output).union(*(term for term, _ in others + matrices))
        ours, x = dense[meeting[0]]
        if len(meeting) > 1 or len(set(ours)) < len(ours):
            letters = dict.fromkeys(letter for k in meeting for letter in dense[k][0])
            ours = tuple(letter for letter in letters if letter in later or letter in theirs)
            x = _dense_einsum([dense[k] for k in meeting], ours, **options)
        dense = [_times_matrix(ours, asarray(x), theirs, matrix, later), *others]
    return _dense_einsum(dense, output, **options)


def _dense_einsum(pairs: Sequence[tuple[_Term, Any]], output: _Term, **options: Any) -> Array:
    number = sorted({letter for term, _ in pairs for letter in term}).index
    listed = (item for term, x in pairs for item in (x, list(map(number, term))))
    return einsum(*listed, list(map(number, output)), **options)


def _times_matrix(
    ours: _Term, x: Array, theirs: _Term, matrix: Any, later: set[str]
) -> tuple[_Term, Array]:
    """The product, summed over the matrix's subscripts that are not needed `later`. One that both
    have and that is needed, such as a depth with weights of its own, makes it block-diagonal."""
    entries = _entries_of(matrix)
    places, sizes = dict(zip(theirs, entries.coords)), dict(zip(theirs, entries.shape))
    if any(sizes[letter] != size for letter, size in zip(theirs, entries.shape)):
        raise ValueError(f"the lengths for a repeated subscript differ: {entries.shape}")
    on_diagonals = np.all([places[k] == own for k, own in zip(theirs, entries.coords)], axis=0)
    lengths = dict(zip(ours, x.shape, strict=True))
    for letter in lengths.keys() & sizes.keys():
        if sizes[letter] == 1 != lengths[letter]:
            del sizes[letter]  # it broadcasts
        elif lengths[letter] == 1:
            lengths[letter] = sizes[letter]
    if tuple(lengths.values()) != x.shape:
        x = broadcast_to(x, tuple(lengths.values()))
    shared, kept = [k for k in ours if k in sizes], [k for k in sizes if k in later]
    coords = [places[letter][on_diagonals] for letter in shared + kept]
    blocks = _Entries(entries.data[on_diagonals], coords, tuple(sizes[k] for k in shared + kept))
    product = _contracted(x, blocks, list(map(ours.index, shared)), range(len(shared)))
    return (*(letter for letter in ours if letter not in shared), *kept), product


class _Entries(NamedTuple):
    """A sparse array, as its values and their coordinates along each dimension."""

    data: np.ndarray
    coords: Sequence[np.ndarray]
    shape: tuple[int, ...]


def _entries_of(matrix: Any) -> _Entries:
    if getattr(matrix, "fill_value", 0) != 0:
        raise ValueError("a sparse operand's fill_value must be zero")
    listed = matrix.asformat("coo")
    return _Entries(listed.data, listed.coords, matrix.shape)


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


def _contracted(x: Any, matrix: _Entries, ours: Sequence[int], theirs: Sequence[int]) -> Array:
    """As `tensordot(x, matrix, (ours, theirs))`."""
    import scipy.sparse

    inner = tuple(matrix.shape[d] for d in theirs)
    if inner != tuple(x.shape[d] for d in ours):
        raise ValueError(f"shapes {x.shape} and {matrix.shape} do not match where they are summed")
    kept = [d for d in range(len(matrix.shape)) if d not in theirs]
    outer = tuple(matrix.shape[d] for d in kept)

    def flat(dims: Sequence[int], shape: tuple[int, ...]) -> Any:
        places = [matrix.coords[d] for d in dims]
        return np.ravel_multi_index(places, shape) if dims else np.zeros(len(matrix.data), int)

    dtype = np.result_type(x.dtype, matrix.data.dtype)
    rows = scipy.sparse.csr_array(
        (matrix.data.astype(dtype), (flat(kept, outer), flat(theirs, inner))),
        (math.prod(outer), math.prod(inner)),
    )
    sizes = {f"n{k}": n for k, n in enumerate(outer)}
    signature = f"({','.join(f'k{d}' for d in ours)})->({','.join(sizes)})"
    x = moveaxis(asarray(x), ours, range(-len(ours), 0))
    product = _Product(rows, len(ours), outer)
    return apply_gufunc(
        product, signature, x, output_dtypes=dtype, output_sizes=sizes, is_ours=True
    )


def _tensordot(a: Any, b: Any, /, axes: Any = 2) -> Array:
    left, right = axes if np.iterable(axes) else (range(-axes, 0), range(axes))
    left, right = normalize_axis_tuple(left, a.ndim), normalize_axis_tuple(right, b.ndim)
    if wrappers.is_sparse(type(b)):
        return _contracted(a, _entries_of(b), left, right)
    kept = a.ndim - len(left)
    return moveaxis(_contracted(b, _entries_of(a), right, left), range(-kept, 0), range(kept))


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
