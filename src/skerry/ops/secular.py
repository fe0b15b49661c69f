"""The eigenvalues and eigenvectors of a diagonal matrix plus `outer(z, z)`.

The eigenvalues are the roots of the secular equation, `1 + sum(z**2 / (poles - x)) = 0`: one above
each pole. A root is held as an offset from its nearer pole, so that its distance from every pole is
known to full precision. The vectors come from the `z` for which the roots that were found are
exact, and so are orthogonal however close those are (Gu and Eisenstat, 1995).
"""

from collections.abc import Callable

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.group import Group

EPSILON = float(np.finfo(np.float64).eps)
_AT_ONCE = 2**17  # distances from roots to poles
_TRUSTED = 12  # steps of interpolation, after which every other step halves the bracket
_MOST_STEPS = _TRUSTED + 2 * 64


class Secular:
    """The poles are `diagonal`, or its squares. They must rise strictly, and no `z` may be zero.

    The members of the group share the work, and all get the same bits.
    """

    def __init__(self, group: Group, diagonal: np.ndarray, z: np.ndarray, squared: bool) -> None:
        self._group, self._diagonal, self._squared = group, diagonal, squared
        origins, self._offsets = self.for_each(lambda some: self._roots(some, z * z), 2).T
        self._origins = diagonal[origins.astype(np.intp)]
        self._z = np.copysign(self.for_each(self._exact_z, 1)[:, 0], z)

    @property
    def values(self) -> np.ndarray:
        """The roots, or their square roots if the poles are squares."""
        if self._squared:
            return np.sqrt(self._origins**2 + self._offsets)
        return self._origins + self._offsets

    def vectors(self, some: np.ndarray | slice, left: bool = False) -> np.ndarray:
        """As rows. With squared poles, they are the right singular vectors of the diagonal matrix
        whose first row is replaced by `z`, which also has `left` ones."""
        rows = self._gaps(self._origins[some, None], self._diagonal)
        rows -= self._offsets[some, None]
        np.divide(self._z, rows, out=rows)
        if left:
            rows *= self._diagonal
            rows[:, 0] = -1
        rows *= 1 / np.sqrt(np.vecdot(rows, rows))[:, None]
        return rows

    def for_each(self, function: Callable[[np.ndarray], np.ndarray], width: int) -> np.ndarray:
        """A short row for each root, from a function of some roots' numbers."""
        count, group = len(self._diagonal), self._group
        own = np.arange(*(count * k // group.size for k in (group.member, group.member + 1)))
        found = np.zeros((count, width))
        for (part,) in tiles(own.shape, max(16, _AT_ONCE // count)) if len(own) else ():
            found[own[part]] = function(own[part])
        return group.all_reduce(found, np.add)

    def _gaps(self, start: np.ndarray, end: np.ndarray) -> np.ndarray:
        gaps = end - start
        if self._squared:
            gaps *= end + start
        return gaps

    def _roots(self, some: np.ndarray, weights: np.ndarray) -> np.ndarray:
        """The number of each one's nearer pole, and its offset from that."""
        diagonal, is_last = self._diagonal, some == len(weights) - 1
        other = self._gaps(diagonal[some], diagonal[np.where(is_last, some - 1, some + 1)])
        reach = np.where(is_last, 2 * weights.sum(), other / 2)
        halfway = 1 + 1 / (self._gaps(diagonal[some, None], diagonal) - reach[:, None]) @ weights
        origins = some + ((halfway < 0) & ~is_last)
        signs = np.where(origins == some, 1.0, -1.0)  # mirrored, so that each root is positive
        poles = self._gaps(diagonal[origins, None], diagonal)
        poles *= signs[:, None]
        return np.stack([origins, signs * _first_roots(signs, poles, weights, other, reach)], 1)

    def _exact_z(self, some: np.ndarray) -> np.ndarray:
        own = self._diagonal[some, None]
        to_roots, to_poles = self._gaps(own, self._origins), self._gaps(own, self._diagonal)
        to_poles[np.arange(len(some)), some] = 1
        to_roots += self._offsets
        to_roots /= to_poles
        return np.sqrt(to_roots.prod(1, keepdims=True))


def _first_roots(
    constants: np.ndarray,
    poles: np.ndarray,
    weights: np.ndarray,
    other: np.ndarray,
    high: np.ndarray,
) -> np.ndarray:
    """For each row, the root of `constant + sum(weights / (poles - x))` between its pole at zero
    and `high`. Each step solves a model that has only that pole and the `other`."""
    roots, rows, x = np.empty(len(high)), np.arange(len(high)), high
    own, low = weights[(poles == 0).argmax(1)], np.zeros(len(x))
    last, is_lumped = np.full(len(x), np.inf), np.ones(len(x), bool)
    room = np.empty((2, *poles.shape))
    for step in range(_MOST_STEPS):
        terms = room[:, : len(x)]
        np.divide(1, np.subtract(poles, x[:, None], out=terms[1]), out=terms[1])
        terms[1] -= np.minimum(terms[1], 0, out=terms[0])
        below, above = terms @ weights
        value, size = constants + below + above, 1 - below + above
        low = np.where(value < 0, x, np.maximum(low, own / size / 2))
        high, roots[rows] = np.where(value < 0, high, x), x
        is_open = (abs(value) > 2 * EPSILON * size) & (high - low > 2 * EPSILON * high)
        if not is_open.any():
            break
        # The pole at zero stands for all on its side, or for itself alone. Either can be slow.
        is_lumped ^= (value * last > 0) & (10 * abs(value) > abs(last))
        slopes = np.square(terms, out=terms) @ weights
        near = np.where(is_lumped, slopes[0], own / x**2)
        far = slopes[1] + np.maximum(0, slopes[0] - near)
        guess = _root_of_model(x, value, near, far, other)
        is_good = (low < guess) & (guess < high) & (step < _TRUSTED or step % 2 == 0)
        x, last = np.where(is_good, guess, np.sqrt(low * high)), value
        if not is_open.all():
            state = rows, x, low, high, last, is_lumped, own, other, constants, poles
            rows, x, low, high, last, is_lumped, own, other, constants, poles = (
                each[is_open] for each in state
            )
    return roots


def _root_of_model(
    x: np.ndarray, value: np.ndarray, near: np.ndarray, far: np.ndarray, other: np.ndarray
) -> np.ndarray:
    """Of `c - p / t + q / (other - t)`, which has this value at `x`, and its terms these slopes."""
    p, q, c = near * x**2, far * (other - x) ** 2, value + near * x - far * (other - x)
    b, root = c * other + p + q, np.sqrt((c * other - p + q) ** 2 + 4 * p * q)
    half = (b + np.copysign(root, b)) / 2
    return np.where((other > 0) == (half > 0), p * other / half, half / c)
