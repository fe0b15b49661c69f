"""Fitting a straight line to every series of an array that has gaps, without moving the series.

Each series has a design matrix of its own: the rows at which it has a value. Its normal equations
are a few sums along the series, so one pass over maps gives them all. Their rounding would be
magnified by the square of the problem's condition. So times are counted in whole steps, whose
squares add up exactly, and only what is left over of each step is rounded.
"""

from typing import Any

import numpy as np

from skerry.api import namespace
from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.functions.reducing import is_split, reduced_once

sk: Any = namespace

_MOST_STEPS = 2**17  # the sum of whose squares is still exact
_WORST_CONDITION = 1e6  # beyond it, NumPy may take two neighbouring rows for one


def suits(design: np.ndarray, x: Array) -> bool:
    """Whether the series are split among workers, and any two rows fix a line well."""
    is_line = design.shape[1] == 2 and np.ptp(design[:, 1]) == 0
    if not (is_line and x.ndim > 1 and x.dtype.kind == "f" and is_split(x, 0)):
        return False
    closest = np.diff(np.sort(design[:, 0])).min()
    is_even = np.ptp(design[:, 0]) <= _MOST_STEPS * closest
    return bool(is_even and np.linalg.cond(design) < _WORST_CONDITION)


def _in_steps(times: np.ndarray) -> tuple[float, float, np.ndarray, np.ndarray]:
    """A middle time, a step, and each time's distance from the middle in whole steps and a rest."""
    ordered = np.sort(times)
    span, centre = ordered[-1] - ordered[0], ordered[len(times) // 2]
    unit = span / np.rint(span / np.diff(ordered).min())
    steps = (times - centre) / unit
    rest = steps - (whole := np.rint(steps))
    is_only_rounding = abs(rest).max() * unit <= 4 * np.spacing(abs(times).max())
    return centre, unit, whole, 0 * rest if is_only_rounding else rest


@operation
def fit_with_gaps(design: np.ndarray, x: Array) -> tuple[Array, Array]:
    """The coefficients and the residuals that `np.linalg.lstsq` gives for each series along the
    first dimension, less its NaNs. The design's second column is constant."""
    level, present = design[0, 1], x == x
    centre, unit, whole, rest = _in_steps(design[:, 0])
    ones, is_even = np.ones_like(whole), not rest.any()

    def sums(rows: list[np.ndarray], terms: Array) -> Array:
        return reduced_once(sk.tensordot(sk.asarray(np.stack(rows), device=x.mesh), terms, 1))

    more = [] if is_even else [rest, rest * (2 * whole + rest)]
    count, sum_w, sum_ww, *others = sums([ones, whole, whole**2, *more], present)
    sum_rest, sum_rest_of_squares = others or (0, 0)
    # Sums of values are scaled so as not to overflow. Powers of two change none of their digits.
    per_row, per_span = (2.0 ** -int(n).bit_length() for n in (len(whole), 4 * np.ptp(whole)))
    per_both = per_row * per_span
    sum_x, sum_tx = sums([ones * per_row, (whole + rest) * per_both], sk.where(present, x, 0))
    # Each series' times are measured from the whole step that is nearest to their mean.
    near, mean_x = sk.rint(sum_w / count), sum_x / (count * per_row)
    sum_t = sum_w - count * near + sum_rest
    sum_tt = (
        sum_ww - near * (2 * sum_w - count * near) + (sum_rest_of_squares - 2 * near * sum_rest)
    )
    covariance = sum_tx - near * per_span * sum_x - sum_t * per_both * mean_x
    per_step = covariance / ((sum_tt - sum_t * sum_t / count) * per_both)
    place = (near + sum_t / count) * unit + centre
    # Of the lines through a single value, NumPy gives the one with the smallest coefficients.
    is_single, least = count == 1, mean_x / (place**2 + level**2)
    slope = sk.where(is_single, least * place, per_step / unit)
    intercept = sk.where(is_single, least * level, (mean_x - slope * place) / level)
    curve = sk.tensordot(
        sk.asarray(design, device=x.mesh), terms := sk.stack([slope, intercept]), 1
    )
    residuals = sk.where(present, (x - curve) ** 2, 0).sum(axis=0)
    return terms, sk.where(count > 2, residuals, np.nan)
