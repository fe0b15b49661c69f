"""Fitting a straight line to every series of an array that has gaps, without moving the series.

Each series has a design matrix of its own: the rows at which it has a value. Its normal equations
are five sums along the series, so one pass over maps gives them all. They square the condition of
the problem, which is harmless only for a line, and only if times are taken from their middle.
"""

from typing import Any

import numpy as np

from skerry.api import namespace
from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.functions.reducing import is_split, reduced_once

sk: Any = namespace

# A series with only two neighbouring values loses about the square of its steps in roundings.
_MOST_STEPS = 2**17
_WORST_CONDITION = 1e6  # beyond it, NumPy may take two neighbouring rows for one


def suits(design: np.ndarray, x: Array) -> bool:
    """Whether the series are split among workers, and any two rows fix a line well."""
    is_line = design.shape[1] == 2 and np.ptp(design[:, 1]) == 0
    if not (is_line and x.ndim > 1 and x.dtype.kind == "f" and is_split(x, 0)):
        return False
    closest = np.diff(np.sort(design[:, 0])).min()
    is_even = np.ptp(design[:, 0]) <= _MOST_STEPS * closest
    return bool(is_even and np.linalg.cond(design) < _WORST_CONDITION)


@operation
def fit_with_gaps(design: np.ndarray, x: Array) -> tuple[Array, Array]:
    """The coefficients and the residuals that `np.linalg.lstsq` gives for each series along the
    first dimension, less its NaNs. The design's second column is constant."""
    centre, level, present = design[:, 0].mean(), design[0, 1], x == x
    steps = design[:, 0] - centre
    powers = sk.asarray(np.stack([np.ones_like(steps), steps, steps**2]), device=x.mesh)
    count, sum_t, sum_tt = reduced_once(sk.tensordot(powers, present, 1))
    sum_x, sum_tx = reduced_once(sk.tensordot(powers[:2], sk.where(present, x, 0), 1))
    mean_t, mean_x = sum_t / count, sum_x / count
    place = mean_t + centre
    # Of the lines through a single value, NumPy gives the one with the smallest coefficients.
    is_single, least = count == 1, mean_x / (place**2 + level**2)
    slope = sk.where(
        is_single, least * place, (sum_tx - sum_t * mean_x) / (sum_tt - sum_t * mean_t)
    )
    intercept = sk.where(is_single, least * level, (mean_x - slope * place) / level)
    curve = sk.tensordot(
        sk.asarray(design, device=x.mesh), terms := sk.stack([slope, intercept]), 1
    )
    residuals = sk.where(present, (x - curve) ** 2, 0).sum(axis=0)
    return terms, sk.where(count > 2, residuals, np.nan)
