"""Finding where elements are, or would be."""

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish, value_of
from skerry.api.indexing.advanced import positions
from skerry.api.indexing.basic import select
from skerry.driver import operations
from skerry.driver.value import Value


@operation
def nonzero(x: Array, /) -> tuple[Array, ...]:
    if not (mask := _truth(x)).shape:
        raise ValueError("Calling nonzero on 0d arrays is not allowed; reshape it first")
    table = Array(positions(mask, flat=False))
    return tuple(table[:, d] for d in range(table.shape[1]))  # views, as NumPy's are


@operation
def flatnonzero(x: Array, /) -> Array:
    found = positions(_truth(x), flat=True)
    return Array(operations.reshape(found, found.shape[:1]))


@operation
def argwhere(x: Array, /) -> Array:
    mask = _truth(x)
    found = positions(mask, flat=False)
    return Array(select(np.s_[:, : len(mask.shape)], found.shape).take(found))


def _truth(x: Array) -> Value:
    return operations.cast(value_of(x), np.dtype(bool))


publish(globals())
