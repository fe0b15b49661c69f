"""The one order in which the terms of a partial are combined.

Floats round, so every plan must bracket the terms alike, or `y` and `y.T` would be read with
different last bits. The last mesh axis goes first, as its workers are the likeliest to share a
machine. Along each axis the terms go up a tree, in coordinate order.
"""

import math
from collections.abc import Iterator, Sequence

from skerry.layout.layout import Layout, Spec

FAN_IN = 8


def relatives(
    ways: Sequence[int], term: int, fan_in: int = FAN_IN
) -> tuple[int | None, list[range]]:
    """A term's parent, and its children on each level from the lowest. Terms count in C order."""
    levels: list[range] = []
    for axis in reversed(range(len(ways))):
        stride, line = math.prod(ways[axis + 1 :]), math.prod(ways[axis:])
        place = term % line
        while stride < line:
            if behind := place % (stride * fan_in):
                return term - behind, levels
            levels.append(range(term + stride, term + min(stride * fan_in, line - place), stride))
            stride *= fan_in
    return None, levels


def folds(ways: Sequence[int], term: int = 0) -> Iterator[tuple[int, int]]:
    """The same tree for one who holds all the terms: each parent, and the child to fold into it."""
    for level in relatives(ways, term)[1]:
        for child in level:
            yield from folds(ways, child)
            yield term, child


def must_fold(source: Spec, target: Layout) -> tuple[int, ...]:
    """The partial axes to fold on the way to `target`. For floats, all after the first, too."""
    layout, going = source.layout, list[int]()
    for axis in layout.partial:
        follows = source.dtype.kind in "fc" and any(layout.mesh[a] > 1 for a in going)
        if follows or axis not in target.partial or target.monoid != layout.monoid:
            going.append(axis)
    return tuple(going)
