"""Matrix and tensor products. All are one rule, with different labels."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from skerry.api.array import Array
from skerry.api.calls import operation, publish, value_of
from skerry.driver import operations
from skerry.driver.value import Value
from skerry.ops import products
from skerry.plan.operation import Labels


@operation
def matmul(x1: Array, x2: Array, /) -> Array:
    a, b = value_of(x1), value_of(x2)
    if not a.shape or not b.shape:
        raise ValueError("matmul needs operands of at least one dimension; use * for a scalar")
    left, right = ("i", "k")[-len(a.shape) :], ("k", "j")[: len(b.shape)]
    batches = [_batch(len(x.shape) - 2) for x in (a, b)]
    output = (*max(batches, key=len), *left[:-1], *right[1:])
    return labelled_product(a, b, batches[0] + left, batches[1] + right, output)


@operation
def tensordot(x1: Array, x2: Array, /, axes: int | Sequence[Any] = 2) -> Array:
    a, b = value_of(x1), value_of(x2)
    pairs = axes if isinstance(axes, Sequence) else (range(-axes, 0), range(axes))
    own, theirs = (
        normalize_axis_tuple(p, len(x.shape)) for p, x in zip(pairs, (a, b), strict=True)
    )
    if len(own) != len(theirs):
        raise ValueError(f"tensordot needs as many axes of each operand; got {own} and {theirs}")
    left = tuple(f"a{d}" for d in range(len(a.shape)))
    right = tuple(
        left[own[theirs.index(d)]] if d in theirs else f"b{d}" for d in range(len(b.shape))
    )
    kept = tuple(x for x in left + right if (x in left) != (x in right))
    return labelled_product(a, b, left, right, kept)._as_scalar(False)  # unlike dot's, in NumPy


@operation
def vecdot(x1: Array, x2: Array, /, *, axis: int = -1) -> Array:
    a, b = value_of(x1), value_of(x2)
    if a.dtype.kind == "c":
        a = operations.elementwise(np.conj, [a])
    batches = [_batch(len(x.shape) - 1) for x in (a, b)]
    places = [normalize_axis_index(axis, len(x.shape)) for x in (a, b)]
    left, right = ((*own[:d], "k", *own[d:]) for own, d in zip(batches, places, strict=True))
    return labelled_product(a, b, left, right, max(batches, key=len))


def _batch(count: int) -> Labels:
    """Labels for leading dimensions, which broadcasting aligns at the right."""
    return tuple(f"b{d}" for d in range(count, 0, -1))


def labelled_product(a: Value, b: Value, left: Labels, right: Labels, output: Labels) -> Array:
    dtype = np.result_type(a.dtype, b.dtype)
    if dtype == np.float16:  # half-precision terms would lose too much between blocks
        a = operations.cast(a, np.dtype(np.float32))
    (result,) = operations.apply(products.product, [a, b], left, right, output)
    return Array(operations.cast(result, dtype))


publish(globals(), but=["labelled_product"])
