"""Fitting and evaluating polynomials, highest power first."""

from typing import Any

import numpy as np

from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import operation, publish
from skerry.api.functions.creation import zeros_like
from skerry.api.functions.reducing import squared
from skerry.api.linalg.norms import vector_norm
from skerry.api.linalg.solving import cut_off, inv, least_squares, shortened
from skerry.ops.placing import spreading


@operation
def polyval(p: Any, x: Any, /) -> Array:
    x = as_array(x)
    total = zeros_like(x)
    for coefficient in p if isinstance(p, Array) else np.asarray(p):
        total = total * x + coefficient
    return total


@operation
def roots(p: Any, /) -> Array:
    """The coefficients are read, since they decide how many roots there are, and their dtype."""
    return as_array(np.roots(np.asarray(p)))


@operation
def vander(x: Array, /, N: int | None = None, increasing: bool = False) -> Array:
    x = as_array(x)
    if x.ndim != 1:
        raise ValueError("x must be a one-dimensional array or sequence.")
    powers = np.arange(len(x) if N is None else N)
    return x[:, None] ** (powers if increasing else powers[::-1])


@operation
def polyfit(
    x: Array,
    y: Array,
    /,
    deg: int,
    rcond: float | None = None,
    full: bool = False,
    w: Any = None,
    cov: bool | str = False,
) -> Array | Any:
    """Many columns of `y` are fitted by products, so `y` stays where it is."""
    x, y = as_array(x), as_array(y)
    if deg < 0:
        raise ValueError("expected deg >= 0")
    if x.ndim != 1 or y.ndim not in (1, 2) or len(x) != len(y) or not len(x):
        raise TypeError(
            f"expected x of shape (n,) and y of (n,) or (n, k); got {x.shape}, {y.shape}"
        )
    columns = y[:, None] if y.ndim == 1 else y
    w = None if w is None else as_array(w)[:, None]

    def weighted(rows: Array) -> Array:
        return rows if w is None else rows.astype(np.result_type(rows.dtype, float), copy=False) * w

    powers = np.arange(int(deg), -1.0, -1)
    design = weighted(x[:, None] ** powers)
    terms, right = shortened(design, weighted(columns))
    scale = vector_norm(terms, axis=0)
    eps = np.finfo(np.result_type(x.dtype, 0.0)).eps
    rcond = float(len(x) * eps) if rcond is None else rcond
    if len(terms) == len(x):  # `y` may be far larger than `terms`, so it is not weighted itself
        solution, singular = least_squares(terms / scale, columns, cut_off(rcond), w)
    else:
        solution, singular = least_squares(terms / scale, right, cut_off(rcond))
    coefficients = solution / scale[:, None] if y.ndim == 2 else solution[:, 0] / scale
    if not (full or cov):
        return coefficients
    curve = zeros_like(columns, coefficients.dtype)  # a formula, where a product would be stored
    beside = by_rule(spreading, [x[:, None], curve])
    for coefficient in coefficients:
        curve = curve * beside + coefficient
    residuals = squared(weighted(curve - columns)).sum(0)
    if full:  # as in NumPy, the shape of the residuals depends on the rank, so this waits
        rank = (singular > cut_off(rcond) * singular[0]).sum(dtype=np.int32)
        if len(x) > deg + 1 and x.mesh.dry_run:
            rank.persist()  # the batch ends here in a real run, which reads it
        exact = len(x) <= deg + 1 or (not x.mesh.dry_run and int(rank) <= deg)
        return coefficients, residuals[:0] if exact else residuals, rank, singular, rcond
    if cov != "unscaled" and len(x) <= deg + 1:
        raise ValueError("the number of data points must exceed order to scale the covariance")
    # NumPy takes no conjugate here, so a complex design's triangle cannot stand in for it.
    scaled = (design if design.dtype.kind == "c" else terms) / scale
    base = inv(scaled.T @ scaled) / (scale[:, None] * scale)
    spread = 1 if cov == "unscaled" else residuals / (len(x) - deg - 1)
    return coefficients, (base if y.ndim == 1 else base[..., None]) * spread


@operation
def polyder(p: Array, /, m: int = 1) -> Array:
    if m < 0:
        raise ValueError("Order of derivative must be positive (see polyint)")
    p = as_array(p)
    for _ in range(m):
        p = p[:-1] * np.arange(len(p) - 1, 0, -1)
    return p


publish(globals())
