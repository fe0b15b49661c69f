"""One large square matrix, which all the workers factorise together."""

from typing import Any

import numpy as np

from skerry.api.array import Array, as_array
from skerry.api.calls import operation
from skerry.api.functions.manipulation import moveaxis
from skerry.api.linalg.matrices import inexact
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.ops import dense
from skerry.plan.operation import Rule


def is_shared(x: Any) -> bool:
    x = as_array(x)
    return dense.is_shared(x._spec, x._program.policy) and x.shape[0] == x.shape[1]


def cholesky(x: Array, upper: bool) -> Array:
    if upper:
        return Array(cholesky(x.mT, False).mT._get())
    return _unless_it_fails(dense.square_cholesky, [x])


@operation
def solve(a: Array, b: Array, lower: bool | None = None, unit: bool = False) -> Array:
    """`b` is a vector, a matrix or a stack. If `lower` is given, `a` is taken to be triangular."""
    a, b = as_array(a), as_array(b)
    if b.ndim == 2:
        return _unless_it_fails(dense.square_solve, [a, b], lower, unit)
    if b.ndim == 1:
        return solve(a, b[:, None], lower, unit)[:, 0]
    b = moveaxis(b, -2, 0)
    return moveaxis(solve(a, b.reshape(len(b), -1), lower, unit).reshape(b.shape), 0, -2)


def slogdet(x: Array) -> list[Array]:
    x = inexact(x)
    sign, log = map(Array, operations.apply(dense.square_slogdet, [x._get()]))
    return [sign.astype(x.dtype, copy=False), log.astype(np.finfo(x.dtype).dtype, copy=False)]


def det(x: Array) -> Array:
    x = inexact(x)
    sign, log = map(Array, operations.apply(dense.square_slogdet, [x._get()]))
    return (sign * np.exp(log)).astype(x.dtype, copy=False)


def _unless_it_fails(rule: Rule, operands: list[Array], *params: Any) -> Array:
    result, check = operations.apply(rule, [inexact(x)._get() for x in operands], *params)
    transfers.raise_errors_of([result, check])
    return Array(result)
