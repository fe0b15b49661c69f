"""Householder's reductions of a dealt matrix: to a triangle, to two diagonals, or to three.

A reflection is `I - scale * outer(v, v.conj())`, with LAPACK's signs. Its vector begins with a 1,
and is left in place of the column that it cleared. The matrix's largest entry must be near 1.
"""

import math
from typing import NamedTuple

import numpy as np

from skerry.ops.cyclic import Dealt, Side
from skerry.ops.dense_blocks import subtract_product
from skerry.ops.tall import joined
from skerry.worker.copying import assign

LAG = 32  # columns whose updates are put off, so that they make one product
_STRIP = 2**18  # elements that are read twice while they are in the cache
_SQUARABLE, _VANISHING = 1e-140, 1e-290  # lengths whose squares, and which themselves, lose digits


class Reflections(NamedTuple):
    """Their product, Q. The vector in column k of `a` begins at row `k + offset`."""

    a: Dealt
    scales: np.ndarray
    offset: int = 0

    def multiply(self, x: Dealt, is_diagonal: bool = False) -> None:
        """Turn `x` into Q @ x. Its rows are dealt as those of `a` are."""
        for start, stop in reversed(self.a.steps(len(self.scales))):
            first = x.columns.before(start) if is_diagonal else 0
            self.apply(start, stop, x.local[:, first:], inverse=False)

    def apply(self, start: int, stop: int, x: np.ndarray, inverse: bool) -> None:
        """One block of them."""
        a, rows = self.a, self.a.rows
        a.stop_if_cancelled()
        top = rows.between(start + self.offset, stop + self.offset)
        vectors = np.array(a.panel(slice(top.start, None), start, stop))
        is_above = rows.mine[top, None] < np.arange(start, stop) + self.offset
        vectors[: len(is_above)][is_above] = 0
        _reflect(rows, vectors, self.scales[start:stop], x[top.start :], inverse)


def triangulate(a: Dealt, short: Side) -> tuple[Reflections, Dealt]:
    """Q, and R with `short` for its rows."""
    rows, columns, count = a.rows, a.columns, min(a.height, a.columns.length)
    scales, diagonal = found = np.zeros((2, count), a.local.dtype)
    q = Reflections(a, scales)
    for start, stop in a.steps(count):
        if columns.owner(start) == columns.member:
            part = a.local[rows.before(start) :, columns.between(start, stop)]
            assign(panel := np.empty(part.shape[::-1], part.dtype), part.T)
            corner = np.zeros_like(part[: stop - start])
            _clear_panel(rows, panel.T, corner, start, found[:, start:stop])
            assign(part, panel.T)
            part[: len(corner)] += corner
            del panel
        found[:, start:stop] = columns.broadcast(found[:, start:stop], columns.owner(start))
        q.apply(start, stop, a.local[:, columns.before(stop) :], inverse=True)
    r = a.diagonal_matrix(short, columns, diagonal)
    for k, row in enumerate(short.mine[: short.before(count)]):
        right = slice(columns.before(row + 1), None)
        r.local[k, right] = a.local[k, right]
    return q, r


def bidiagonalise(a: Dealt) -> tuple[Reflections, np.ndarray, np.ndarray, Reflections]:
    """Q, the two diagonals of a real B, and P, for which the square `a` is Q @ B @ P.T."""
    n, turned = a.height, a.transposed()
    down, across = np.zeros((2, 2, n), a.local.dtype)
    for start in range(0, n, LAG):
        lagging = _Lagging.begun(a)
        mirrored = _Lagging(turned, lagging.right, lagging.left)
        for k, j in enumerate(range(start, min(start + LAG, n))):
            down[:, j] = lagging.clear(j, j, 2 * k)
            if j + 1 < n:
                across[:, j] = mirrored.clear(j + 1, j, 2 * k + 1)
        rows, columns = (slice(side.before(start + LAG), None) for side in (a.rows, a.columns))
        subtract_product(a.local[rows, columns], lagging.left[:, rows].T, lagging.right[:, columns])
    return Reflections(a, down[0]), down[1].real, across[1].real, Reflections(turned, across[0], 1)


def keep_lower(a: Dealt) -> None:
    """Clear all that is not read of a Hermitian matrix."""
    for k, row in enumerate(a.rows.mine):
        a.local[k, a.columns.before(row + 1) :] = 0
    a.local[a.crossings] = a.local[a.crossings].real


def tridiagonalise(a: Dealt) -> tuple[Reflections, np.ndarray, np.ndarray]:
    """Q, and two diagonals of a real T, for which a Hermitian matrix is Q @ T @ Q*.

    `a` is its lower triangle. With the diagonal halved, the matrix is `a` plus its adjoint.
    """
    n, (down, across) = a.height, a.crossings
    a.local[down, across] /= 2
    found, places = np.zeros((2, n), a.local.dtype), a.rows.mine[down]
    for start in range(0, n - 1, LAG):
        lagging, strips = _Lagging.begun(a), _strips(a, start)
        for k, j in enumerate(range(start, min(start + LAG, n - 1))):
            found[:, j] = lagging.clear_both_ways(j, 2 * k, strips)
        _, left, right = lagging
        halves = a.local[down, across].real - (left[:, down] * right[:, across]).sum(0).real / 2
        first = a.columns.before(start + LAG)
        for top, bottom, last in _strips(a, start + LAG):
            strip, edge = a.local[top:bottom], a.columns.before(a.rows.mine[top])
            subtract_product(strip[:, first:last], left[:, top:bottom].T, right[:, first:last])
            strip[:, edge:last][a.rows.mine[top:bottom, None] < a.columns.mine[edge:last]] = 0
        a.local[down, across] = halves
    diagonal = np.zeros(n)
    diagonal[places] = 2 * a.local[down, across].real
    return Reflections(a, found[0], 1), a.everyone.all_reduce(diagonal, np.add), found[1].real


def _strips(a: Dealt, start: int) -> list[tuple[int, int, int]]:
    """This worker's rows from `start` on, a few at a time: the first, and where they and their
    columns in the lower triangle stop."""
    mine, first, found = a.rows.mine, a.columns.before(start), []
    top = a.rows.before(start)
    while top < len(mine):
        width = a.columns.before(mine[top]) - first + math.isqrt(_STRIP)
        bottom = min(len(mine), top + max(LAG, _STRIP // width // LAG * LAG))
        found.append((top, bottom, a.columns.before(mine[bottom - 1] + 1)))
        top = bottom
    return found


class _Lagging(NamedTuple):
    """The matrix `a - left.T @ right`. A method's `k` says how many of their rows are filled."""

    a: Dealt
    left: np.ndarray
    right: np.ndarray

    @classmethod
    def begun(cls, a: Dealt) -> "_Lagging":
        a.stop_if_cancelled()
        return cls(a, *(np.zeros((2 * LAG, n), a.local.dtype) for n in a.local.shape))

    def clear(self, row: int, column: int, k: int) -> np.ndarray:
        """Reflect a column onto one row. Returns the scale, and the entry that is left."""
        (a, left, right), (found, v) = self, self._reflector(row, column, k)
        top, first, adjoint = a.rows.before(row), a.columns.before(column + 1), v.conj()
        term = adjoint @ a.local[top:, first:] - left[:k, top:] @ adjoint @ right[:k, first:]
        left[k, top:], right[k, first:] = v, found[0].conj() * a.rows.all_reduce(term, np.add)
        return found

    def clear_both_ways(self, j: int, k: int, strips: list[tuple[int, int, int]]) -> np.ndarray:
        """The same below the diagonal of a Hermitian matrix, and to the right of it."""
        (a, left, right), (found, v) = self, self._reflector(j + 1, j, k)
        top, first, (down, across) = a.rows.before(j + 1), a.columns.before(j + 1), a.crossings

        def for_columns(x: np.ndarray, term: complex = 0) -> tuple[np.ndarray, complex]:
            """A vector that is dealt as the rows are, and a sum that shares its messages."""
            turned = np.zeros(right.shape[1] + 1, x.dtype)
            turned[across], turned[-1] = x[down], term
            turned[first:] = a.rows.all_reduce(turned[first:], np.add)
            return turned[:-1], turned[-1]

        left[k, top:] = v
        v, w, mirrored = left[k], left[k + 1], np.zeros_like(right[k])
        adjoint, (turned_v, _) = v.conj(), for_columns(v)
        for start, stop, last in strips[:: -1 if j % 2 else 1]:  # the latest are still in the cache
            rows = slice(max(start, top), stop)
            strip = a.local[rows, first:last]
            w[rows] = strip @ turned_v[first:last]
            mirrored[first:last] += adjoint[rows] @ strip
        mirrored[first:] = a.rows.all_reduce(mirrored[first:], np.add)
        w[down] += mirrored[across].conj()
        w[top:] -= right[:k, first:] @ turned_v[first:] @ left[:k, top:]
        w[top:] = found[0] * a.columns.all_reduce(w[top:], np.add)
        turned_w, overlap = for_columns(w, np.vdot(w, v))
        excess = found[0] * overlap / 2
        w -= excess * v
        right[k], right[k + 1] = (turned_w - excess * turned_v).conj(), turned_v.conj()
        return found

    def _reflector(self, row: int, column: int, k: int) -> tuple[np.ndarray, np.ndarray]:
        a, left, right = self
        top, own, root = a.rows.before(row), a.columns.before(column), a.columns.owner(column)
        both = np.empty(2 + len(a.local) - top, a.local.dtype)
        if root == a.columns.member:
            both[2:] = a.local[top:, own] - right[:k, own] @ left[:k, top:]
            both[:2] = _make_reflector(a.rows, both[2:], row)
            a.local[top:, own] = both[2:]
        both = a.columns.broadcast(both, root)
        return both[:2], both[2:]


def _make_reflector(rows: Side, x: np.ndarray, start: int) -> tuple[complex, float]:
    """Turn a column's rows from `start` on into the vector that reflects them onto the first.
    Returns its scale, and the real entry that would be left there."""
    heads = int(rows.owner(start) == rows.member)
    rest, first = rows.all_reduce(np.array([_length(x[heads:]), x[:heads].sum()]), _with_hypot)
    entry = -math.copysign(math.hypot(rest.real, first.real, first.imag), first.real)
    if not (rest or first.imag) or abs(entry) < _VANISHING:
        x[:heads] = 1
        return 0, first.real
    x /= first - entry
    x[:heads] = 1
    return (entry - first) / entry, entry


def _length(x: np.ndarray) -> float:
    if (length := math.sqrt(np.vdot(x, x).real)) < _SQUARABLE:
        x = x * 2.0**600
        return math.sqrt(np.vdot(x, x).real) / 2.0**600
    return length


def _with_hypot(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return np.array([math.hypot(a[0].real, b[0].real), a[1] + b[1]])


def _clear_panel(
    rows: Side, panel: np.ndarray, corner: np.ndarray, start: int, found: np.ndarray
) -> None:
    """Turn a panel into its vectors, by halves. What R has above the diagonal goes to `corner`,
    and the scales and the diagonal to `found`."""
    if not (half := panel.shape[1] // 2):
        found[:, 0] = _make_reflector(rows, panel[:, 0], start)
        return
    left, right = panel[:, :half], panel[:, half:]
    done = rows.before(start + half) - rows.before(start)
    _clear_panel(rows, left, corner[:, :half], start, found[:, :half])
    _reflect(rows, left, found[0, :half], right, inverse=True)
    corner[:done, half:], right[:done] = right[:done], 0
    _clear_panel(rows, right[done:], corner[done:, half:], start + half, found[:, half:])


def _reflect(
    rows: Side, vectors: np.ndarray, scales: np.ndarray, x: np.ndarray, inverse: bool
) -> None:
    if x.shape[1]:
        adjoint, count = vectors.conj().T, len(scales)
        products = rows.all_reduce(np.hstack([adjoint @ vectors, adjoint @ x]), np.add)
        t = joined(products[:, :count], scales)
        subtract_product(x, vectors, (t.conj().T if inverse else t) @ products[:, count:])
