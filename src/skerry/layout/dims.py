"""One dimension of an array, and how it is cut into parts."""

import itertools
import math
import operator
from collections.abc import Iterable
from functools import cached_property, lru_cache
from typing import NamedTuple, Self

import numpy as np

from skerry.layout.interned import Interned


class Factor(NamedTuple):
    """`size` indices, of which part k owns `cuts[k]:cuts[k + 1]`.

    A worker's part is its coordinates on the mesh `axes`, read as one number, outermost first.
    """

    size: int
    axes: tuple[int, ...]
    cuts: tuple[int, ...]

    @property
    def parts(self) -> int:
        return len(self.cuts) - 1


class Dim(Interned):
    """A dimension: usually one factor, in which case it is *plain* and each part is an interval.

    A dimension made by merging split ones keeps them as factors, so merging moves nothing.
    """

    factors: tuple[Factor, ...]

    def __new__(cls, factors: Iterable[Factor]) -> Self:
        joined: list[Factor] = []
        for factor in factors:
            while joined and (both := _join(joined[-1], factor)):
                factor = both
                joined.pop()
            joined.append(factor)
        return cls._intern(factors=tuple(joined) or (Factor(1, (), (0, 1)),))

    @classmethod
    @lru_cache(maxsize=1024)
    def whole(cls, size: int) -> Self:
        return cls.cut((), (0, size))

    @classmethod
    def cut(cls, axes: Iterable[int], cuts: Iterable[int]) -> Self:
        cuts = tuple(cuts)
        if cuts[-1] < 0:  # the last check, before a bad length could reach the workers
            raise ValueError("negative dimensions are not allowed")
        return cls([Factor(cuts[-1], tuple(axes), cuts)])

    @classmethod
    def balanced(cls, size: int, axes: Iterable[int], mesh: tuple[int, ...]) -> Self:
        """Even parts. Those of nested axes refine the parts of the outer axis alone."""
        axes = tuple(axes)
        parts = math.prod(mesh[axis] for axis in axes)
        return cls.cut(axes, (k * size // parts for k in range(parts + 1)))

    @cached_property
    def size(self) -> int:
        return math.prod(factor.size for factor in self.factors)

    @cached_property
    def axes(self) -> tuple[int, ...]:
        return tuple(axis for factor in self.factors for axis in factor.axes)

    @cached_property
    def plain(self) -> bool:
        return len(self.factors) == 1

    @property
    def cuts(self) -> tuple[int, ...]:
        (only,) = self.factors
        return only.cuts

    @cached_property
    def cut_array(self) -> np.ndarray:
        return np.array(self.cuts, np.int64)

    @cached_property
    def spans(self) -> tuple[tuple[tuple[int, int], ...], ...]:
        """For each part, the interval that it owns of each factor."""
        return tuple(itertools.product(*(itertools.pairwise(f.cuts) for f in self.factors)))

    @cached_property
    def lengths(self) -> tuple[int, ...]:
        if self.plain:
            return tuple(map(operator.sub, self.cuts[1:], self.cuts))
        return tuple(math.prod(stop - start for start, stop in span) for span in self.spans)

    @cached_property
    def longest(self) -> int:
        return max(self.lengths)

    @property
    def parts(self) -> int:
        return len(self.lengths)

    def positions(self, part: int, local: slice) -> range | np.ndarray:
        """The global indices of a stretch of one part: a range, if the dimension is plain."""
        span = self.spans[part]
        if self.plain:
            return range(*span[0])[local]
        rest = np.arange(*local.indices(self.lengths[part]))
        indices, stride = np.zeros_like(rest), 1
        for factor, (start, stop) in zip(self.factors[::-1], span[::-1], strict=True):
            rest, digit = np.divmod(rest, max(stop - start, 1))
            indices += (digit + start) * stride
            stride *= factor.size
        return indices

    def __repr__(self) -> str:
        return "*".join(
            f"{f.size}" + (f"/{','.join(map(str, f.axes))}" if f.axes else "") for f in self.factors
        )


def _join(outer: Factor, inner: Factor) -> Factor | None:
    """The two as one factor, if each part of their product is an interval."""
    if inner.parts > 1 and outer.size > 1 and inner.size > 1:
        return None
    counts = (
        (b - a) * (d - c)
        for a, b in itertools.pairwise(outer.cuts)
        for c, d in itertools.pairwise(inner.cuts)
    )
    cuts = tuple(itertools.accumulate(counts, initial=0))
    return Factor(outer.size * inner.size, outer.axes + inner.axes, cuts)
