"""Products with a sparse matrix, of SciPy's or of the `sparse` package, as in regridding.

Each of them is a matrix in compressed rows times the array's last dimension. The matrix is placed
once, to suit the array, which stays where it is.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import wrappers
from skerry.api.array import Array, batch_result
from skerry.api.calls import operation
from skerry.api.functions.creation import asarray
from skerry.api.functions.manipulation import broadcast_to, moveaxis
from skerry.api.functions.products import dot, einsum, matmul, parsed, tensordot
from skerry.api.ufuncs import array_ufunc
from skerry.driver import operations
from skerry.driver.data import matrices
from skerry.driver.data.matrices import Placed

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
    sparse = [pair for pair in pairs if wrappers.is_sparse(type(pair[1]))]
    dense = [pair for pair in pairs if not wrappers.is_sparse(type(pair[1]))]
    # As in NumPy, all are promoted before any are added: a narrower sum could overflow.
    if (dtype := options.get("dtype")) is None:
        dtype = np.result_type(*(x.dtype for x in operands))
    casting = options.get("casting", "safe")
    dense = [(term, x.astype(dtype, casting=casting, copy=False)) for term, x in dense]
    # Each matrix is taken by the operands that it meets. It is never made dense, since a missing
    # entry skips a NaN, such as land, and a zero would not.
    dense.sort(key=lambda pair: -pair[1].size)
    while sparse:
        (theirs, matrix), *sparse = sparse
        meeting = [k for k, (term, _) in enumerate(dense) if set(term) & set(theirs)] or [0]
        others = [pair for k, pair in enumerate(dense) if k not in meeting]
        later = set(output).union(*(term for term, _ in others + sparse))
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
    sizes, lengths = dict(zip(theirs, matrix.shape)), dict(zip(ours, x.shape, strict=True))
    if any(sizes[letter] != size for letter, size in zip(theirs, matrix.shape)):
        raise ValueError(f"the lengths for a repeated subscript differ: {matrix.shape}")
    for letter in lengths.keys() & sizes.keys():
        if sizes[letter] == 1 != lengths[letter]:
            del sizes[letter]  # it broadcasts
        elif lengths[letter] == 1:
            lengths[letter] = sizes[letter]
    if tuple(lengths.values()) != x.shape:
        x = broadcast_to(x, tuple(lengths.values()))
    shared, kept = [k for k in ours if k in sizes], [k for k in sizes if k in later]
    use = Use(*(tuple(map(theirs.index, letters)) for letters in (theirs, shared, kept)))
    product = contracted(x, matrix, tuple(map(ours.index, shared)), use)
    return (*(letter for letter in ours if letter not in shared), *kept), product


class Use(NamedTuple):
    """How a sparse array is seen as a matrix. Each field has some of its dimensions."""

    equal_to: tuple[int, ...]  # for each, the one whose index it must have: a diagonal, or itself
    columns: tuple[int, ...]
    rows: tuple[int, ...]

    def of(self, matrix: Any, dtype: np.dtype) -> Any:
        """In compressed rows."""
        import scipy.sparse

        # From other formats, SciPy would add up repeated entries before it had widened them.
        is_compressed = scipy.sparse.issparse(matrix) and matrix.format in ("bsr", "csc", "csr")
        if is_compressed and self in (PLAIN, TRANSPOSED):
            rows = scipy.sparse.csr_array(matrix if self == PLAIN else matrix.T, dtype=dtype)
            rows.check_format()  # A bad index would crash a worker.
            return rows
        data, coords = _entries(matrix)
        kept = np.all([coords[d] == coords[other] for d, other in enumerate(self.equal_to)], axis=0)

        def flat(dims: tuple[int, ...]) -> Any:
            places, shape = [coords[d][kept] for d in dims], [matrix.shape[d] for d in dims]
            return np.ravel_multi_index(places, shape) if dims else np.zeros(kept.sum(), int)

        shape = tuple(math.prod(matrix.shape[d] for d in x) for x in (self.rows, self.columns))
        entries = data[kept].astype(dtype), (flat(self.rows), flat(self.columns))
        return scipy.sparse.csr_array(entries, shape)


def _entries(matrix: Any) -> tuple[np.ndarray, Any]:
    """The values that are stored, and their coordinates. A stored zero times NaN is NaN."""
    if matrix.format != "dia":
        listed = matrix.asformat("coo")
        return listed.data, listed.coords
    # SciPy drops the zeros of diagonals as it converts them, so it converts their places instead.
    places = np.arange(1, matrix.data.size + 1).reshape(matrix.data.shape)
    listed = type(matrix)((places, matrix.offsets), shape=matrix.shape).tocoo()
    return matrix.data.ravel()[listed.data - 1], listed.coords


PLAIN, TRANSPOSED = Use((0, 1), (1,), (0,)), Use((0, 1), (0,), (1,))


@wrappers.passing_on
@operation
def contracted(
    x: Any, matrix: Any, ours: tuple[int, ...], use: Use, placed: Placed | None = None
) -> Array:
    """Sum over `ours`, and put the rows last. A matrix that is `placed` is not compared."""
    if getattr(matrix, "fill_value", 0) != 0:
        raise ValueError("a sparse operand's fill_value must be zero")
    inner, outer = (tuple(matrix.shape[d] for d in dims) for dims in (use.columns, use.rows))
    if inner != tuple(x.shape[d] for d in ours):
        raise ValueError(f"shapes {x.shape} and {matrix.shape} do not match where they are summed")
    x = asarray(x).astype(np.result_type(x.dtype, matrix.dtype), copy=False)
    x = moveaxis(x, ours, range(-len(ours), 0))
    batch = x.shape[: x.ndim - len(ours)]
    lines = operations.reshape(x._get(), (*batch, math.prod(inner)))
    placed = placed or matrices.placed(matrix)
    product = placed.times(lines, use, math.prod(outer), functools.partial(use.of, matrix))
    return batch_result(operations.reshape(product, batch + outer), [x], [len(ours)], len(outer))


def _tensordot(a: Any, b: Any, /, axes: Any = 2) -> Array:
    left, right = axes if np.iterable(axes) else (range(-axes, 0), range(axes))
    left, right = normalize_axis_tuple(left, a.ndim), normalize_axis_tuple(right, b.ndim)

    def over(matrix: Any, columns: tuple[int, ...]) -> Use:
        dims = tuple(range(matrix.ndim))
        return Use(dims, columns, tuple(d for d in dims if d not in columns))

    if wrappers.is_sparse(type(b)):
        return contracted(a, b, left, over(b, right))
    kept = a.ndim - len(left)
    return moveaxis(contracted(b, a, right, over(a, left)), range(-kept, 0), range(kept))


def _dot(a: Any, b: Any, /) -> Array:
    return _tensordot(a, b, (-1, max(0, b.ndim - 2)))


def _matmul(a: Any, b: Any, /) -> Array:
    if 0 < a.ndim <= 2 and 0 < b.ndim <= 2:
        return _dot(a, b)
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
