"""Where an array goes when nobody has said."""

import itertools
import math
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache

from skerry.layout.dims import Dim
from skerry.layout.layout import Layout

_ALIKE = 1.3  # few shapes have sides in just this ratio, so few are near the change


def are_alike(a: float, b: float) -> bool:
    return _ALIKE * min(a, b) >= max(a, b)


def spread(mesh: tuple[int, ...], axes: Iterable[int], sizes: Sequence[float]) -> dict[int, int]:
    """Give each of `axes` one of `sizes` to split, always the longest that is left.

    Shards come out near to cubes, which keeps them even and their halos small. Sizes that are alike
    count as equal, and go to the axes in order, so that shapes which are alike lie alike. If there
    are too many, several axes take the last, so that a stack of maps lies as one map does.
    """
    left, chosen, leader = list(sizes), dict[int, int](), math.inf
    for d in sorted(range(len(left)), key=lambda d: -left[d]):
        left[d] = leader = leader if are_alike(leader, left[d]) else left[d]
    order = sorted(axes, key=lambda axis: -mesh[axis]) if left else []
    long = [axis for axis in order if mesh[axis] > 1]
    for k, axis in enumerate(order):
        longest = [d for d, size in enumerate(left) if size == max(left)]
        longest = [d for d in longest if d not in chosen.values()] or longest
        if len(long) > 1:
            longest = longest[-len(long[k:]) :]
        earlier = sum(other < axis for other in long[k:])
        chosen[axis] = index = longest[min(earlier, len(longest) - 1)]
        left[index] /= mesh[axis]
    return chosen


def spread_dims(mesh: tuple[int, ...], axes: Iterable[int], shape: Sequence[int]) -> list[Dim]:
    chosen = spread(mesh, axes, shape)
    return [
        Dim.balanced(size, sorted(axis for axis in chosen if chosen[axis] == d), mesh)
        for d, size in enumerate(shape)
    ]


@lru_cache(maxsize=1024)
def default_layout(
    mesh: tuple[int, ...], shape: tuple[int, ...], itemsize: int, shard_above: int
) -> Layout:
    whole = Layout.replicated(mesh, shape)
    if whole.size * itemsize <= shard_above:
        return whole
    return Layout(mesh, spread_dims(mesh, range(len(mesh)), shape))


def spread_over(layout: Layout, dims: Sequence[int], axes: Iterable[int]) -> Layout:
    """`layout` with `dims` cut further, by mesh axes that it does not use."""
    chosen = spread(layout.mesh, axes, [layout.dims[d].longest for d in dims])
    for axis, d in sorted(chosen.items()):
        layout = layout.with_dim(dims[d], nested(layout.dims[dims[d]], axis, layout.mesh[axis]))
    return layout


def with_whole(layout: Layout, whole: Collection[int]) -> Layout | None:
    """`layout` with these dimensions whole, if the others can take their axes about as evenly."""
    axes = [axis for d in whole for axis in layout.dims[d].axes]
    dims = (Dim.whole(dim.size) if d in whole else dim for d, dim in enumerate(layout.dims))
    others = [d for d in range(len(layout.dims)) if d not in whole]
    new = spread_over(layout.with_dims(dims), others, axes)
    return new if axes and 2 * new.largest <= 3 * layout.largest else None


def scattered(layout: Layout, axes: Collection[int]) -> Layout:
    """`layout` with its partial `axes` splitting each shard further: a reduce-scatter's result."""
    reduced = layout.with_partial(set(layout.partial) - set(axes))
    return spread_over(reduced, range(len(layout.dims)), axes)


def nested(dim: Dim, axis: int, ways: int) -> Dim:
    """`dim` with each part cut into `ways` more, along its longest factor."""
    factors = list(dim.factors)
    index = max(range(len(factors)), key=lambda f: factors[f].size / factors[f].parts)
    size, axes, cuts = factors[index]
    pairs = itertools.pairwise(cuts)
    finer = [start + k * (stop - start) // ways for start, stop in pairs for k in range(ways)]
    factors[index] = factors[index]._replace(axes=(*axes, axis), cuts=(*finer, size))
    return Dim(factors)
