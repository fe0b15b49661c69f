"""Values that can be made in any layout, or in part, as cheaply as they can be made whole.

A window of a file is one. Slicing it gives another, spread evenly over the mesh, where slicing any
other array would leave the elements where they lie. That is a choice of placements, so it is made
at the call, and not by a pass.
"""

from collections.abc import Sequence

from skerry.driver.graph import Value
from skerry.layout import Layout
from skerry.layout.chunks import Positions

Kept = tuple[int | None, ...]  # for each dimension, which it was before; None for a new one


class Deferred:
    """Each method gives None if it has nothing better than the usual rule."""

    def attached(self, value: Value) -> Value:
        """A handle of its own, so that this may keep `value` without making a cycle."""
        found = Value(value.program, value.node)
        found.deferred, value.program.has_deferred = self, True
        return found

    def selected(self, key: Sequence[Positions]) -> Value | None:
        """These positions of each dimension."""
        return None

    def arranged(self, kept: Kept) -> Value | None:
        """The dimensions reordered, and those of length 1 added or dropped."""
        return None

    def joined(self, others: Sequence["Deferred | None"], axis: int) -> Value | None:
        """It and `others`, concatenated."""
        return None

    def placed(self, layout: Layout) -> Value | None:
        """The same elements in another layout."""
        return None


def detached(value: Value) -> Value:
    """For an operation that needs all of a value and also its edges. A slice of this is taken from
    what is read anyway, where a slice of a file would decode its chunks again."""
    return Value(value.program, value.node)


def side_by_side(operands: list[Value]) -> list[Value]:
    """An elementwise function's operands, with those that can lie anywhere beside the others."""
    found = list(operands)
    for index, x in enumerate(found):
        others = (y.layout for y in found if y.shape == x.shape and y.layout is not x.layout)
        if x.deferred and (layout := next(others, None)):
            found[index] = x.deferred.placed(layout) or x
    return found
