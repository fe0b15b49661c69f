"""The spectrum of a real tridiagonal or bidiagonal matrix, by divide and conquer.

Two halves that have been solved differ from the whole by a term of rank one; see `secular`. Every
worker knows the band, the values and the two ends of every vector, with the same bits, so all make
the same choices. Each holds a few places of all the vectors, which therefore never move.
"""

import contextlib
import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.cyclic import Dealt
from skerry.ops.secular import EPSILON, Secular
from skerry.worker import memory

_NEGLIGIBLE = 2 * EPSILON  # beside the largest entry of the two halves


class Vectors:
    """Some places of each vector, in its row of `local`. They are the columns of a matrix that is
    to be dealt like `a`, whose rows on one row of the grid are shared out along that."""

    def __init__(self, a: Dealt, left: bool = False) -> None:
        self.a, self.left = a, left
        self._shares = np.array_split(np.arange(len(a.rows.mine)), a.columns.size)
        self.places = a.rows.mine[self._shares[a.columns.member]]
        self.local = memory.empty((a.height, len(self.places)), np.dtype(np.float64))
        self.local[...] = 0
        self.local[self.places, np.arange(len(self.places))] = 1

    def set(self, start: int, rows: np.ndarray) -> None:
        own = slice(*self.places.searchsorted([start, start + len(rows)]))
        self.local[start : start + len(rows), own] = rows[:, self.places[own] - start]

    def combine(self, chosen: np.ndarray, secular: Secular, cuts: Sequence[int]) -> None:
        """Most of the chosen vectors are zero in one of the two halves that `cuts` bound."""
        start, middle, stop = self.places.searchsorted(cuts)
        halves = []
        for own in slice(start, middle), slice(middle, stop):
            used = np.flatnonzero(self.local[cuts[0] : cuts[2], own].any(1).take(chosen - cuts[0]))
            halves += [(own, used, self.local[chosen[used], own])] if len(used) else []
        for (some,) in tiles(chosen.shape, 2 * self.a.block):
            if halves and self.a.is_wanted():
                weights = secular.vectors(some, self.left)
                for own, used, old in halves:
                    self.local[chosen[some], own] = weights.take(used, 1) @ old

    def dealt(self, order: np.ndarray) -> Dealt:
        """The matrix whose column k is vector `order[k]`."""
        columns, out = self.a.columns, memory.empty(self.a.local.shape, self.a.local.dtype)
        for k in range(0, len(columns.dealt[0]), self.a.block):
            wanted = [order[held[k : k + self.a.block]] for held in columns.dealt]
            count = len(wanted[columns.member])
            parts = [np.empty((count, len(share))) for share in self._shares]
            columns.transfer([*enumerate(self.local[x] for x in wanted)], [*enumerate(parts)])
            out[:, k : k + count] = np.hstack(parts).T
        return Dealt(self.a.worker, self.a.rows, columns, out)


class Band(ABC):
    """`values` come in no order. `vectors` is empty if none are wanted."""

    squared: bool

    def __init__(
        self, a: Dealt, diagonal: np.ndarray, beside: np.ndarray, vectors: Sequence[Vectors]
    ) -> None:
        self.a, self.diagonal, self.beside, self.vectors = a, diagonal, beside, vectors
        self.values, self.ends = np.zeros(len(diagonal)), np.zeros((len(diagonal), 2))
        self.z = np.zeros(len(diagonal))
        self.solve(0, len(diagonal))

    @abstractmethod
    def solve(self, start: int, stop: int) -> None: ...

    def by_lapack(
        self, function: Callable[[], Sequence[np.ndarray]], *shapes: tuple[int, ...]
    ) -> list[np.ndarray]:
        """One worker's answer, for all. A failure leaves NaN among the values."""
        found: Sequence[np.ndarray] = [np.full(shape, np.nan) for shape in shapes]
        with contextlib.suppress(np.linalg.LinAlgError):
            found = function() if self.a.holds(0) else found
        return [self.a.announce(x, 0) for x in found]

    def begin(self, start: int, values: np.ndarray, *rows: np.ndarray) -> None:
        self.values[start : start + len(values)] = values
        self.ends[start : start + len(rows[0])] = rows[0][:, [0, -1]]
        for vectors, own in zip(self.vectors, rows):
            vectors.set(start, own)

    def couple(self, cuts: Sequence[int], first: float, second: float) -> None:
        """The ends at which the halves meet, times these factors, become `z`."""
        start, middle, stop = cuts
        self.z[start:middle] = first * self.ends[start:middle, 1]
        self.z[middle:stop] = second * self.ends[middle:stop, 0]
        self.ends[start:middle, 1] = self.ends[middle:stop, 0] = 0

    def rotate(self, kept: int, freed: int, left_too: bool = True) -> None:
        """Mix two vectors of one value, so that `z` has nothing of the second."""
        length = math.hypot(self.z[kept], self.z[freed])
        cos, sin, self.z[kept] = self.z[kept] / length, self.z[freed] / length, length
        for x in self.ends, *(x.local for x in self.vectors if left_too or not x.left):
            x[kept], x[freed] = cos * x[kept] + sin * x[freed], cos * x[freed] - sin * x[kept]

    def merge(self, coupled: np.ndarray, cuts: Sequence[int], scale: float) -> None:
        """Only the `coupled` vectors change, and of those with one value only the first."""
        coupled = coupled[self.values[coupled].argsort(kind="stable")]
        kept, last = list[int](), -math.inf
        for k, value in zip(coupled.tolist(), (self.values[coupled] / scale).tolist(), strict=True):
            if value - last <= _NEGLIGIBLE:
                self.rotate(kept[-1], k, left_too=len(kept) > 1)  # the first left one is z's row
            else:
                kept.append(k)
                last = value
        if kept:
            chosen, ends = np.array(kept), self.ends[kept]
            poles = self.values[chosen] / scale
            secular = Secular(self.a.everyone, poles, self.z[chosen], self.squared)
            self.values[chosen] = secular.values * scale
            self.ends[chosen] = secular.for_each(lambda some: secular.vectors(some) @ ends, 2)
            for vectors in self.vectors:
                vectors.combine(chosen, secular, cuts)

    def scale(self, start: int, stop: int, *links: float) -> float:
        """A power of two near the largest entry."""
        return 2.0 ** (math.frexp(max(abs(self.values[start:stop]).max(), *map(abs, links)))[1] - 1)


class Tridiagonal(Band):
    """A symmetric one."""

    squared = False

    def solve(self, start: int, stop: int) -> None:
        n, middle = stop - start, (start + stop) // 2
        if n <= self.a.block:
            block = np.diag(self.diagonal[start:stop]) + np.diag(self.beside[start : stop - 1], -1)
            values, columns = self.by_lapack(lambda: np.linalg.eigh(block), (n,), (n, n))
            self.begin(start, values, columns.T)
            return
        link, cuts = self.beside[middle - 1], (start, middle, stop)
        self.diagonal[middle - 1 : middle + 1] -= abs(link)
        self.solve(start, middle)
        self.solve(middle, stop)
        scale = self.scale(start, stop, link)
        root = math.sqrt(abs(link) / scale)
        self.couple(cuts, root, math.copysign(root, link))
        (coupled,) = np.nonzero(abs(self.z[start:stop]) * root > _NEGLIGIBLE)
        self.merge(start + coupled, cuts, scale)


class Bidiagonal(Band):
    """An upper one, whose `vectors` are the right ones and then the left. A stretch of its rows
    reaches one column further, unless it is the last, and so has a right vector with no value."""

    squared = True

    def solve(self, start: int, stop: int) -> None:
        n, middle, end = stop - start, (start + stop) // 2, min(stop + 1, len(self.values))
        if n <= max(2, self.a.block):
            block = np.diag(self.diagonal[start:end]) + np.diag(self.beside[start : end - 1], 1)
            u, values, vh = self.by_lapack(
                lambda: np.linalg.svd(block[:n]), (n, n), (n,), block.shape
            )
            self.begin(start, abs(values), vh, u.T)
            return
        self.solve(start, middle)
        self.solve(middle + 1, stop)
        links, cuts = (self.diagonal[middle], self.beside[middle]), (start, middle + 1, end)
        scale = self.scale(start, stop, *links)
        self.couple(cuts, links[0] / scale, links[1] / scale)
        if not any(links):
            return
        if abs(self.z[middle]) < EPSILON**2:
            self.z[middle] = EPSILON**2
        if end > stop:
            self.rotate(middle, stop, left_too=False)
        coupled = start + np.flatnonzero(abs(self.z[start:stop]) > _NEGLIGIBLE)
        self.merge(np.array([middle, *coupled[coupled != middle]]), cuts, scale)
