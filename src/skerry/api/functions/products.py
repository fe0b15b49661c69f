"""Matrix and tensor products, `einsum` and diagonals. Products are one rule, with other labels."""

import itertools
import math
import operator
import string
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from skerry.api import chunks, memory_order
from skerry.api.arguments import DType
from skerry.api.array import Array, as_array, with_chunks
from skerry.api.calls import operation, operation_with, publish
from skerry.api.functions.creation import eye, index_along
from skerry.api.functions.elementwise import isfinite, isinf, where
from skerry.api.functions.manipulation import moveaxis, permute_dims, stack, with_ndim
from skerry.api.functions.padding import pad
from skerry.api.handle import View
from skerry.driver import operations
from skerry.driver.program.graph import Value
from skerry.layout import Shard
from skerry.ops import products
from skerry.plan.operation import Labels

_Labels = tuple[str, ...]
_LETTERS = string.ascii_uppercase + string.ascii_lowercase
_MANY_MAPS = 64
_DETOUR = 4  # to avoid a move, einsum takes a step whose result is up to so many times larger


@operation_with(order=memory_order.c_unless_batched)
def matmul(x1: Array, x2: Array, /) -> Array:
    a, b = as_array(x1), as_array(x2)
    if not a.shape or not b.shape:
        raise ValueError("matmul needs operands of at least one dimension; use * for a scalar")
    left, right = ("i", "k")[-a.ndim :], ("k", "j")[: b.ndim]
    batches = [_batch(x.ndim - 2) for x in (a, b)]
    output = (*max(batches, key=len), *left[:-1], *right[1:])
    return labelled_product(a, b, batches[0] + left, batches[1] + right, output)


@operation_with(order=memory_order.c_unless_batched)
def tensordot(x1: Array, x2: Array, /, axes: int | Sequence[Any] = 2) -> Array:
    a, b = as_array(x1), as_array(x2)
    pairs = axes if isinstance(axes, Sequence) else (range(-axes, 0), range(axes))
    ours, theirs = (normalize_axis_tuple(p, x.ndim) for p, x in zip(pairs, (a, b), strict=True))
    if len(ours) != len(theirs):
        raise ValueError(f"tensordot needs as many axes of each operand; got {ours} and {theirs}")
    left = tuple(f"a{d}" for d in range(a.ndim))
    right = tuple(left[ours[theirs.index(d)]] if d in theirs else f"b{d}" for d in range(b.ndim))
    kept = tuple(x for x in left + right if (x in left) != (x in right))
    return labelled_product(a, b, left, right, kept)._as_scalar(False)  # unlike dot's, in NumPy


@operation
def vecdot(x1: Array, x2: Array, /, *, axis: int = -1) -> Array:
    a, b = as_array(x1).conj(), as_array(x2)
    batches = [_batch(x.ndim - 1) for x in (a, b)]
    places = [normalize_axis_index(axis, x.ndim) for x in (a, b)]
    left, right = ((*batch[:d], "k", *batch[d:]) for batch, d in zip(batches, places, strict=True))
    return labelled_product(a, b, left, right, max(batches, key=len))


def _batch(count: int) -> Labels:
    """Labels for leading dimensions, which broadcasting aligns at the right."""
    return tuple(f"b{d}" for d in range(count, 0, -1))


def labelled_product(x1: Array, x2: Array, left: Labels, right: Labels, output: Labels) -> Array:
    a, ours = _weights_in_maps(x1, left, output, x2.size)
    b, theirs = _weights_in_maps(x2, right, output, x1.size)
    dtype = np.result_type(a.dtype, b.dtype)
    if dtype == np.float16:  # half-precision terms would lose too much between blocks
        a = operations.cast(a, np.dtype(np.float32))
    turned = a.is_transposed, b.is_transposed
    (result,) = operations.apply(products.product, [a, b], ours, theirs, output, turned)
    return with_chunks(operations.cast(result, dtype), (x1, x2), (left, right), output)


def _weights_in_maps(x: Array, labels: Labels, output: Labels, other: int) -> tuple[Value, Labels]:
    """Small weights for every map of a long series are copied so that each set of them is one map.
    Masks of regions come with the regions last, and would be read with a stride."""
    has_maps = sum(label not in output for label in labels) > 1 and labels[-1] in output
    if not has_maps or x.size * _MANY_MAPS > other:
        return x._get(), labels
    order = sorted(range(x.ndim), key=lambda d: labels[d] not in output)
    return operations.copy(permute_dims(x, order)._get()), tuple(labels[d] for d in order)


class _Factor(NamedTuple):
    array: Array
    labels: _Labels


@operation_with(order=lambda result, *_, **__: result.ndim > 1)
def einsum(
    *operands: Any, dtype: DType = None, optimize: Any = False, casting: Any = "safe"
) -> Array:
    """Contracts two operands at a time, least made and moved first, whatever `optimize` says.

    Without `optimize`, a sum of floats that is taken before the last product makes it wait, to see
    if the result has an infinity where NumPy's would have NaN. A weighted sum waits only for its
    weights, if they are finite.
    """
    subscripts, arrays = _subscripts(operands)
    inputs, output = parsed(subscripts, [x.ndim for x in arrays])
    dtype = np.dtype(np.result_type(*arrays) if dtype is None else dtype)
    if not all(np.can_cast(x.dtype, dtype, casting) for x in arrays):
        raise TypeError(f"einsum cannot cast its operands to {dtype} by the rule {casting!r}")
    arrays = [x if np.can_cast(x.dtype, dtype) else x.astype(dtype) for x in arrays]
    factors = [_without_repeats(x, labels) for x, labels in zip(arrays, inputs, strict=True)]
    sizes: dict[str, int] = {}
    for x, labels in factors:
        for label, size in zip(labels, x.shape, strict=True):
            (sizes[label],) = np.broadcast_shapes(sizes.get(label, 1), size)
    factors = [_without_broadcasts(factor, sizes) for factor in factors]
    # As in NumPy, a product of several halves must not overflow on its way.
    work = np.dtype(np.float32) if dtype == np.float16 and len(factors) > 1 else dtype
    product, sums_early = _sum_of_products(factors, output, sizes, work)
    may_differ = sums_early and not optimize and dtype.kind == "f"
    if may_differ and not _has_finite_weights(factors, output) and _has_infinities(product):
        product = where(_is_undefined(factors, output, sizes), np.nan, product)
        product = product if product.ndim else product[()]
    return product.astype(dtype, copy=False)


def _sum_of_products(
    factors: list[_Factor], output: _Labels, sizes: dict[str, int], dtype: np.dtype
) -> tuple[Array, bool]:
    """The result, and whether any sum was taken before the last product."""

    def needed(*skipped: int) -> set[str]:
        return set(output).union(*(f.labels for i, f in enumerate(factors) if i not in skipped))

    def cost(pair: tuple[int, int]) -> tuple[int, int]:
        labels = {*factors[pair[0]].labels, *factors[pair[1]].labels}
        kept = labels & needed(*pair)
        made = math.prod(sizes[x] for x in kept)
        larger, own = max((factors[k] for k in pair), key=lambda factor: factor.array.size)
        # A sum over a split dimension moves its terms, or else the larger operand.
        axes = zip(larger.mesh.shape, larger.placements, strict=True)
        split = (n for n, x in axes if isinstance(x, Shard) and own[x.dim] not in kept)
        moved = min(made * (math.prod(split) - 1), larger.size)
        return made + min(moved, _DETOUR * made), math.prod(sizes[x] for x in labels)

    labels_at_first, sums_early = needed(), False
    factors = [_summed(factor, needed(i), dtype) for i, factor in enumerate(factors)]
    while len(factors) > 1:
        sums_early = needed() != labels_at_first
        i, j = min(itertools.combinations(range(len(factors)), 2), key=cost)
        factors[i] = _contracted(factors[i], factors[j], needed(i, j), dtype)
        del factors[j]
    ((product, labels),) = factors
    order = [labels.index(x) for x in output]
    return product if labels == output else permute_dims(product, order), sums_early


def _has_finite_weights(factors: list[_Factor], output: _Labels) -> bool:
    """Whether the only early sum is of the larger of two factors, and the other has no infinity.
    The result is then NumPy's, and nothing need wait for the larger, which may be a whole file."""
    if len(factors) != 2:
        return False
    weights, values = sorted(factors, key=lambda factor: factor.array.size)
    return set(weights.labels) <= {*values.labels, *output} and not _has_infinities(weights.array)


def _has_infinities(x: Array) -> bool:
    """A dry run takes it to have none."""
    verdict = isinf(x).any()
    if x.mesh.dry_run:
        verdict.persist()  # the batch ends here in a real run, which reads it
        return False
    return bool(verdict)


def _is_undefined(factors: list[_Factor], output: _Labels, sizes: dict[str, int]) -> Array:
    """Where the terms, if each were multiplied out, would have zero times infinity or infinities of
    both signs. Elsewhere, the signs of the infinite terms add up to plus or minus their number."""

    def total(function: Callable[[Array], Array]) -> Array:
        terms = [_Factor(function(x).astype(np.int64), labels) for x, labels in factors]
        return _sum_of_products(terms, output, sizes, np.dtype(np.int64))[0]

    def signs(x: Array) -> Array:
        return (x > 0).astype(np.int8) - (x < 0)

    count = total(lambda x: x == x) - total(isfinite)
    return abs(total(signs) - total(lambda x: signs(x) * isfinite(x))) != count


@operation
def dot(a: Any, b: Any, /) -> Array:
    a, b = as_array(a), as_array(b)
    return _dotted(a, b, (-1, max(b.ndim - 2, 0))) if a.ndim and b.ndim else a * b


@operation
def inner(a: Any, b: Any, /) -> Array:
    a, b = as_array(a), as_array(b)
    return _dotted(a, b, (-1, -1)) if a.ndim and b.ndim else a * b


@operation
def vdot(a: Any, b: Any, /) -> Array:
    a, b = as_array(a), as_array(b)
    if a.shape != b.shape:
        a, b = a.reshape(-1), b.reshape(-1)
    return _dotted(a.conj(), b, a.ndim)


@operation
def outer(a: Any, b: Any, /) -> Array:
    return as_array(a).reshape(-1, 1) * as_array(b).reshape(-1)


@operation
def kron(a: Any, b: Any, /) -> Array:
    a, b = as_array(a), as_array(b)
    ndim = max(a.ndim, b.ndim)
    a, b = with_ndim(a, ndim), with_ndim(b, ndim)
    products = a[(slice(None), None) * ndim] * b[(None, slice(None)) * ndim]
    return products.reshape([m * n for m, n in zip(a.shape, b.shape, strict=True)])


@operation_with(order=lambda result, *_, axis=-1: True if (axis + 1) % result.ndim else None)
def cross(a: Any, b: Any, /, *, axis: int = -1) -> Array:
    u, v = (moveaxis(as_array(x), axis, 0) for x in (a, b))
    if len(u) != 3 or len(v) != 3:
        raise ValueError(f"cross needs vectors of length 3; got {len(u)} and {len(v)}")
    return stack([u[i] * v[j] - u[j] * v[i] for i, j in ((1, 2), (2, 0), (0, 1))], axis=axis)


def _subscripts(operands: Sequence[Any]) -> tuple[str, list[Array]]:
    if operands and isinstance(operands[0], str):
        return operands[0].replace(" ", ""), [as_array(x) for x in operands[1:]]

    def spelled(labels: Sequence[Any]) -> str:
        return "".join("..." if x is Ellipsis else _LETTERS[x] for x in labels)

    output = f"->{spelled(operands[-1])}" if len(operands) % 2 else ""
    return ",".join(map(spelled, operands[1::2])) + output, list(map(as_array, operands[:-1:2]))


def parsed(subscripts: str, ndims: list[int]) -> tuple[list[_Labels], _Labels]:
    """Dimensions under an ellipsis are labelled by their distance from its right end."""

    def labelled(term: str, spare: int) -> _Labels:
        head, dots, tail = term.partition("...")
        if spare < 0 or (spare and not dots) or set(head + tail) - set(_LETTERS):
            raise ValueError(f"the subscripts {term!r} do not fit operands of {ndims} dimensions")
        return (*head, *map(str, range(spare, 0, -1)), *tail)

    given, arrow, asked = subscripts.partition("->")
    terms = given.split(",")
    if len(terms) != len(ndims):
        raise ValueError(f"{subscripts!r} names {len(terms)} operands, and {len(ndims)} were given")
    spares = [ndim - len(term.replace("...", "")) for term, ndim in zip(terms, ndims)]
    inputs = list(itertools.starmap(labelled, zip(terms, spares, strict=True)))
    counts = Counter(itertools.chain(*inputs))
    if not arrow:
        asked = "..." + "".join(x for x in _LETTERS if counts[x] == 1)
    output = labelled(asked, max(spares))
    if len(set(output)) < len(output) or not set(output) <= set(counts):
        raise ValueError(f"each output subscript of {subscripts!r} must be in an input, and once")
    return inputs, output


def _without_repeats(x: Array, labels: _Labels) -> _Factor:
    for i, j in itertools.combinations(range(len(labels)), 2):
        if labels[i] == labels[j]:
            if x.shape[i] != x.shape[j]:
                raise ValueError(f"the lengths for subscript {labels[i]!r} differ: {x.shape}")
            rest = (*labels[:i], *labels[i + 1 : j], *labels[j + 1 :], labels[i])
            return _without_repeats(diagonal(x, 0, i, j), rest)
    return _Factor(x, labels)


def _without_broadcasts(factor: _Factor, sizes: dict[str, int]) -> _Factor:
    x, labels = factor
    gone = [d for d, label in enumerate(labels) if x.shape[d] != sizes[label]]
    kept = tuple(label for d, label in enumerate(labels) if d not in gone)
    return _Factor(x.squeeze(gone), kept) if gone else factor


def _summed(factor: _Factor, needed: set[str], dtype: np.dtype) -> _Factor:
    x, labels = factor
    axes = [d for d, label in enumerate(labels) if label not in needed]
    return _Factor(x.sum(axes, dtype), tuple(x for x in labels if x in needed)) if axes else factor


def _contracted(a: _Factor, b: _Factor, needed: set[str], dtype: np.dtype) -> _Factor:
    a, b = sorted((a, b), key=lambda factor: -factor.array.size)
    labels = tuple(dict.fromkeys(a.labels + b.labels))
    shared = set(a.labels) & set(b.labels)
    x = a.array.astype(dtype, copy=False)
    if shared - needed and (labels != a.labels or not shared & needed):
        output = tuple(label for label in labels if label in needed)
        return _Factor(labelled_product(x, b.array, a.labels, b.labels, output), output)
    # These would be matrices of one row and column, for which multiplying and summing is faster.
    y = b.array
    if b.labels != labels[len(labels) - y.ndim :]:
        y = permute_dims(y, [b.labels.index(label) for label in labels if label in b.labels])
        y = y[(*(slice(None) if label in b.labels else None for label in labels), ...)]
    if len(labels) > x.ndim:
        x = a.array[(..., *(None,) * (len(labels) - x.ndim))].astype(dtype, copy=False)
    return _summed(_Factor(x * y, labels), needed, dtype)


def _dotted(a: Array, b: Array, axes: int | tuple[int, int]) -> Array:
    """Like `tensordot`, but a result with no dimensions is a scalar."""
    result = tensordot(a, b, axes)
    return result if result.ndim else result[()]


@operation
def diagonal(x: Array, /, offset: int = 0, axis1: int = 0, axis2: int = 1) -> Array:
    """A read-only view, as in NumPy."""
    x, offset = as_array(x), operator.index(offset)
    if x.ndim < 2:
        raise ValueError("diag requires an array of at least two dimensions")
    axes = normalize_axis_tuple((axis1, axis2), x.ndim)

    def take(whole: Value) -> Value:
        corner = moveaxis(Array(whole), axes, (-2, -1))[..., max(-offset, 0) :, max(offset, 0) :]
        side = min(corner.shape[-2:])
        square = corner[..., :side, :side]
        indices = [index_along(square, d)._get() for d in (-2, -1)]
        # It only moves elements. Left partial, it would be added to others in another order.
        return operations.resolve(operations.apply(products.diagonal, [square._get(), *indices])[0])

    view = View(("diagonal", offset, axes), take, None, lambda a: a.diagonal(offset, *axes))
    others = (label for d, label in enumerate(chunks.labels_of(x)) if d not in axes)
    return chunks.set_labels(x._view(view._replace(permutes=x.ndim > 2)), [*others, None])


@operation
def trace(
    x: Array, /, offset: int = 0, axis1: int = 0, axis2: int = 1, dtype: DType = None
) -> Array:
    dtype = None if dtype is None else np.dtype(dtype).newbyteorder("=")
    return diagonal(x, offset, axis1, axis2).sum(-1, dtype)


@operation
def diag(v: Array, /, k: int = 0) -> Array:
    v, k = as_array(v), operator.index(k)
    if v.ndim not in (1, 2):
        raise ValueError("Input must be 1- or 2-d.")
    if v.ndim == 2:
        return diagonal(v, k)
    columns = pad(v, (max(k, 0), max(-k, 0)))
    return where(eye(len(columns), k=k, dtype=bool), columns, np.zeros((), v.dtype))


@operation
def diagflat(v: Array, /, k: int = 0) -> Array:
    return diag(as_array(v).reshape(-1), k)


def identity(n: int, dtype: DType = None, **place: Any) -> Array:
    return eye(n, dtype=dtype, **place)


publish(globals(), but=["labelled_product", "parsed"])
