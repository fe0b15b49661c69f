"""Finding where elements are, or would be."""

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish, value_of
from skerry.api.indexing.basic import select
from skerry.driver import operations
from skerry.driver.routed import counts
from skerry.driver.value import Value


@operation
def nonzero(x: Array, /) -> tuple[Array, ...]:
    if not (mask := _truth(x)).shape:
        raise ValueError("Calling nonzero on 0d arrays is not allowed; reshape it first")
    table = Array(counts.positions(mask, flat=False))
    return tuple(table[:, d] for d in range(table.shape[1]))  # views, as NumPy's are


@operation
def flatnonzero(x: Array, /) -> Array:
    mask = _truth(x)
    found = counts.positions(operations.reshape(mask, mask.shape or (1,)), flat=True)
    return Array(operations.reshape(found, found.shape[:1]))


@operation
def argwhere(x: Array, /) -> Array:
    mask = _truth(x)
    found = counts.positions(operations.reshape(mask, mask.shape or (1,)), flat=False)
    found.permuted = True  # NumPy's is a transpose
    return Array(select(np.s_[:, : len(mask.shape)], found.shape).take(found))


def _truth(x: Array) -> Value:
    return operations.cast(value_of(x), np.dtype(bool))


publish(globals())
