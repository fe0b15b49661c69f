"""A gridded field between its nodes, at scattered points that the script holds.

Only the corners of each point's cell are fetched. They are weighed and added in the order of
SciPy's `interpn`, which gives its bits.
"""

import functools
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.integrations.wrapping import sk

METHODS = "linear", "nearest"


def is_grid(nodes: Any) -> bool:
    """Whether they rise or fall throughout."""
    steps = np.diff(nodes) if np.ndim(nodes) == 1 else np.empty(0)
    return bool(steps.size and ((steps > 0).all() or (steps < 0).all()))


@operation
def interpolated(
    x: Array,
    axis: int,
    grid: Sequence[np.ndarray],
    points: Sequence[np.ndarray],
    method: str,
    fill: Any,
    dtype: np.dtype,
) -> Array:
    """The grid's dimensions begin at `axis`, and those of the points take their place. What lies
    outside it is `fill`, or is extrapolated if that is None."""
    shape = np.broadcast_shapes(*(at.shape for at in points))
    points = [np.broadcast_to(at, shape).ravel() for at in points]
    cells = [_cells(nodes, at, method) for nodes, at in zip(grid, points, strict=True)]
    corners = list(itertools.product(*cells))
    key = [np.stack([corner[d][0] for corner in corners]) for d in range(len(grid))]
    before, column = (slice(None),) * axis, (len(points[0]), *[1] * (x.ndim - axis - len(grid)))
    values: Any = x[(*before, *key)]
    if method == "nearest":
        total = values.squeeze(axis)
    else:
        factors = [[weight for _, weight in corner] for corner in corners]
        # SciPy multiplies them together first, except in its loop for one map of doubles.
        if not (x.ndim == len(grid) == 2 and x.dtype in (float, complex)):
            factors = [[functools.reduce(np.multiply, own)] for own in factors]
        for weights in zip(*factors, strict=True):
            values = values * np.stack(weights).reshape(len(corners), *column)
        total = sum(values[(*before, k)] for k in range(len(corners)))
    outside = [(at < nodes.min()) | (at > nodes.max()) for nodes, at in zip(grid, points)]
    result = sk.astype(total, dtype)
    for lost, value in (outside if fill is not None else [], fill), (np.isnan(points), np.nan):
        if np.any(lost):
            result = sk.where(np.any(lost, 0).reshape(column), dtype.type(value), result)
    return result.reshape(*x.shape[:axis], *shape, *x.shape[axis + len(grid) :])


def _cells(nodes: np.ndarray, at: np.ndarray, method: str) -> list[tuple[np.ndarray, np.ndarray]]:
    """For each side of the points' cells along one dimension, its indices and its weights."""
    falls, last = nodes[0] > nodes[-1], len(nodes) - 1
    rising = nodes[::-1] if falls else nodes
    below = (np.searchsorted(rising, at, "right") - 1).clip(0, last - 1)
    share = (at - rising[below]) / (rising[below + 1] - rising[below])
    sides = [(below, 1 - share), (below + 1, share)]
    if method == "nearest":
        sides = [(below + ~(share <= 0.5), share)]
    return [(last - index if falls else index, weight) for index, weight in sides]
