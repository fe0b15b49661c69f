"""Elements as functions of their global positions, so that no cut can change them."""

from collections.abc import Sequence
from typing import Any

import numpy as np

Positions = Sequence[range | np.ndarray]


def grid(positions: Positions) -> tuple[np.ndarray, ...]:
    """Each dimension's indices, shaped to broadcast against the others'."""
    return np.ix_(*(np.arange(p.start, p.stop) if isinstance(p, range) else p for p in positions))


def constant(positions: Positions, fill: np.ndarray) -> np.ndarray:
    return fill


def progression(positions: Positions, head: np.ndarray) -> Any:
    """As NumPy's arange does it: the first two elements are given, and set the step."""
    (index,) = grid(positions)
    if len(head) < 2 or head.dtype.kind == "b":
        return head[index]
    work = head.astype(np.float32) if head.dtype == np.float16 else head
    found = (work[0] + index.astype(work.dtype) * (work[1] - work[0])).astype(head.dtype)
    found[index < 2] = head[index[index < 2]]
    return found


def evenly_spaced(
    positions: Positions, ends: np.ndarray, num: int, endpoint: bool, floor: bool
) -> Any:
    (index,) = grid(positions)
    (start, stop), gaps, steps = ends, num - endpoint, index.astype(ends.dtype)
    if gaps <= 0:
        found = steps * (stop - start)
    else:  # a step too small to represent is reached in two stages
        step = (stop - start) / gaps
        found = steps * step if step != 0 else steps / gaps * (stop - start)
    found += start
    if endpoint and num > 1:
        found[index == num - 1] = stop
    return np.floor(found) if floor else found


def band(positions: Positions, low: float, high: float) -> Any:
    """Whether each element is on one of the diagonals from `low` to `high`."""
    rows, columns = grid(positions[-2:])
    offset = columns - rows
    return (low <= offset) & (offset <= high)


def flat_index(positions: Positions, strides: tuple[int, ...]) -> Any:
    return sum(index * stride for index, stride in zip(grid(positions), strides) if stride)
