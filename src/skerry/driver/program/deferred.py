"""Values that can be made in any layout, or in part, as cheaply as they can be made whole.

A window of a file is one. Slicing it gives another, spread evenly over the mesh, where slicing any
other array would leave the elements where they lie. That is a choice of placements, so it is made
at the call, and not by a pass.
"""

import copy
import pickle
from collections.abc import Sequence
from typing import Any, Self

from skerry.driver.program.graph import Value
from skerry.layout import Layout
from skerry.layout.chunks import Positions

Kept = tuple[int | None, ...]  # for each dimension, which it was before; None for a new one
# A formula without its files: a function and its operands' forms, a pickled constant, or `FILE`.
Form = tuple[Any, ...] | bytes | None
FILE = None

_LONGEST_FORMULA = 32  # steps. A loop's would grow without end


class Deferred:
    """Each method gives None if it has nothing better than the usual rule."""

    # For a window of a file, or an elementwise formula of some; see `sources.joined`.
    form: Form = FILE
    files: tuple[Any, ...] = ()  # for each `FILE` in the form
    steps = 0
    # Its elements, or some that it is computed from, have been persisted. The files still decide
    # how results lie, so that `persist` changes no bits, but they must not be read for them.
    is_persisted = False

    def persisted(self, value: Value) -> Self:
        """The same, for when the elements are to come from `value`, which has no deferred."""
        own = copy.copy(self)
        own.is_persisted = True
        return own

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

    def placed(self, layout: Layout) -> Value | None:
        """The same elements in another layout."""
        return None


class Formula(Deferred):
    """It is computed as any value is, and only remembers how. It keeps its files open."""

    def __init__(self, form: Form, files: tuple[Any, ...] = (), steps: int = 1) -> None:
        self.form, self.files, self.steps = form, files, steps


def formula_of(function: Any, operands: Sequence[Any], result: Value) -> Formula | None:
    """None unless each operand is a constant, or is files of the result's shape."""
    terms = [x.deferred if type(x) is Value else Formula(pickle.dumps(x)) for x in operands]
    known = [x for x in terms if x and x.steps]
    shapes = {x.shape for x in operands if type(x) is Value and x.deferred and x.deferred.files}
    steps = 1 + sum(x.steps for x in known)
    if len(known) < len(terms) or shapes - {result.shape} or steps > _LONGEST_FORMULA:
        return None
    form, files = (function, *(x.form for x in known)), sum((x.files for x in known), ())
    formula = Formula(form, files, steps)
    formula.is_persisted = any(x.is_persisted and x.files for x in known)
    return formula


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
