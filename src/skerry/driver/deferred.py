"""Values that exist only on the driver until an instruction needs them, and streams.

A *stream* is a lazy value that `flows`: it is cheap to read only in C order, as a file is.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import TYPE_CHECKING

from skerry.driver.value import Value
from skerry.layout import Layout, Spec
from skerry.layout.chunks import Positions
from skerry.plan.steps import Step

if TYPE_CHECKING:
    from skerry.driver.program import Program

Kept = tuple[int | None, ...]  # for each dimension, which it was before; None for a new one


class Deferred(ABC):
    @abstractmethod
    def get(self, reader: Step) -> Value:
        """A value with the same spec that the workers have, for `reader` to read."""

    def value(self, program: "Program", spec: Spec) -> Value:
        """The stand-in for it. No instruction ever names that."""
        found = Value(program, -1, spec, 0)
        found.deferred, program.has_deferred = self, True
        return found

    def selected(self, key: Sequence[Positions]) -> Value | None:
        """These positions of each dimension, if they can be deferred as well."""
        return None

    def arranged(self, kept: Kept) -> Value | None:
        """The dimensions reordered, and those of length 1 added or dropped, likewise."""
        return None

    def joined(self, others: Sequence["Deferred | None"], axis: int) -> Value | None:
        """It and `others`, concatenated, likewise."""
        return None

    def placed(self, layout: Layout) -> Value | None:
        """The same elements in another layout, if that costs next to nothing."""
        return None


def flows(step: Step, operands: Sequence[Value]) -> bool:
    return step.flows or any(x.flows for x in operands)


def ready(operands: Sequence[Value], step: Step) -> list[Value]:
    """The values that the workers are to give to `step`."""
    found = [x.deferred.get(step) if x.deferred else x for x in operands]
    for operand in found:
        if operand.flows and not step.in_order:
            operand.program.store(operand)
    return found


def side_by_side(operands: list[Value]) -> list[Value]:
    """An elementwise function's operands, with those that can lie anywhere beside the others."""
    found = list(operands)
    for index, x in enumerate(found):
        others = (y.layout for y in found if y.shape == x.shape and y.layout is not x.layout)
        if x.deferred and (layout := next(others, None)):
            found[index] = x.deferred.placed(layout) or x
    return found
