"""What the functions of `linalg` share."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.linalg import LinAlgError

from skerry.api import catching
from skerry.api.array import Array, batch_result
from skerry.api.calls import value_of
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.errors import PlanError
from skerry.ops import blockwise, tall
from skerry.ops.blockwise import WithOptions
from skerry.plan.kernel import ShapeDtype
from skerry.units import format_bytes

# The copies of its largest matrix that NumPy and LAPACK make for each function, as measured.
_COPIES: dict[Any, int] = {
    **{np.linalg.eig: 7, np.linalg.eigh: 5, np.linalg.qr: 4, np.linalg.solve: 5, np.linalg.svd: 8},
    **{np.linalg.inv: 4, np.linalg.cholesky: 3, np.linalg.det: 2, np.linalg.slogdet: 2},
    **{np.linalg.eigvals: 2, np.linalg.eigvalsh: 2, np.linalg.svdvals: 2, np.linalg.cond: 4},
}
_NEVER_RAISING = np.linalg.det, np.linalg.slogdet, np.linalg.qr
_GUARDED: dict[Any, Callable[..., Any]] = {np.linalg.svd: tall.svd}
# Scripts call these to learn whether a matrix is regular, or positive definite.
_USUAL_TESTS = np.linalg.inv, np.linalg.solve, np.linalg.cholesky


def sides(x: Array) -> tuple[int, int]:
    shape = x.shape if isinstance(x, Array) else np.shape(x)
    if len(shape) < 2:
        raise LinAlgError(
            f"{len(shape)}-dimensional array given. Array must be at least two-dimensional"
        )
    return shape[-2], shape[-1]


def side(x: Array) -> int:
    m, n = sides(x)
    if m != n:
        raise LinAlgError(f"Last 2 dimensions of the array must be square; got {m} by {n}")
    return n


def inexact(x: Array) -> Array:
    """Of a dtype that LAPACK has. It raises for any other, as NumPy does."""
    return x.astype(np.linalg.inv(np.ones((1, 1), x.dtype)).dtype, copy=False)


def adjoint(x: Array) -> Array:
    return x.mT.conj()


def waited_for(result: Array) -> Array:
    """Scripts catch `LinAlgError` around the call, and may never read a result that would raise."""
    transfers.raise_errors_of([result._get()])
    return result


def each(
    function: Callable[..., Any],
    matrices: Sequence[Array],
    shapes: Sequence[tuple[int, ...]],
    dtype: np.dtype | None = None,
    is_tried: bool = False,
    **options: Any,
) -> list[Array]:
    """Apply a NumPy function to each matrix of a batch. `shapes` are its results' for one.

    `dtype` is for a function whose results' dtype depends on the data. If it `is_tried`, or the
    script would catch its error, it is first run only to see whether it raises.
    """
    values = [value_of(x) for x in matrices]
    itemsize = 16 if any(x.dtype.kind == "c" for x in values) else 8  # NumPy works in doubles
    workspace = itemsize * _COPIES[function]
    kernel = WithOptions(_GUARDED.get(function, function), tuple(options.items()), workspace)
    sample = kernel(*(np.ones((1, 1), x.dtype) for x in values))
    samples = sample if isinstance(sample, tuple) else (sample,)
    dtypes = (x.dtype if dtype is None else dtype for x in samples)
    results = tuple(ShapeDtype(*pair) for pair in zip(shapes, dtypes, strict=True))
    params = function.__name__, kernel, (2,) * len(values), results
    if not is_tried and function not in _NEVER_RAISING:
        is_tried = catching.is_caught(LinAlgError, is_usual_test=function in _USUAL_TESTS)
    try:
        if is_tried:
            catching.raise_now(Array(operations.apply(blockwise.batched, values, *params)[0]))
        made = operations.apply(blockwise.batched, values, *params)
    except PlanError as error:
        (m, n), least = values[0].shape[-2:], format_bytes(values[0].program.policy.large)
        advice = f"Two or more workers share a single matrix of over {least}"
        if function in (np.linalg.eig, np.linalg.eigvals):
            advice = "If it is Hermitian use eigh, or for a few modes skerry.scipy's eigs"
        elif len(values[0].shape) > 2:
            advice += ", so give such matrices one at a time"
        raise PlanError(
            f"{function.__name__} needs each {m} by {n} matrix, and its results, whole on one "
            f"worker. {advice}. {error}"
        ) from None
    cores = (2,) * len(values)
    return [batch_result(x, matrices, cores, len(shape)) for x, shape in zip(made, shapes)]
