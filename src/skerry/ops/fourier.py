"""The factors that join short Fourier transforms into a long one."""

from typing import Any

import numpy as np

from skerry.ops.creation import Positions, grid


def twiddles(positions: Positions, length: int, sign: int) -> Any:
    """exp(sign 2 pi i j k / length), where j and k are the last two indices."""
    rows, columns = grid(positions[-2:])
    return _turned(rows * columns, length, sign)


def chirp(positions: Positions, length: int, sign: int, period: int) -> Any:
    """exp(sign pi i k**2 / length), where k is the last index's distance from 0 or `period`."""
    (index,) = grid(positions[-1:])
    index = np.minimum(index, period - index)
    # The square may wrap, but so does the multiple taken from it, and their difference is small.
    whole = (index.astype(float) ** 2 // (2 * length)).astype(np.int64)
    return _turned((index * index - whole * (2 * length)) % (2 * length), 2 * length, sign)


def _turned(steps: np.ndarray, length: int, sign: int) -> np.ndarray:
    angle, found = steps * (sign * 2 * np.pi / length), np.empty(steps.shape, complex)
    found.real, found.imag = np.cos(angle), np.sin(angle)
    return found
