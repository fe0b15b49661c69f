"""The register of rules, and the offer that most of them make: an operation with labels."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar

import numpy as np

from skerry.layout import Spec
from skerry.plan.kernel import Kernel, ShapeDtype

Label = Hashable
Labels = tuple[Label, ...]

Operands = tuple[Spec, ...]


@dataclass(frozen=True, eq=False)
class Operation:
    """One label for each dimension of each operand and result.

    A label that is in the results is *mapped*: it may be split, and splits them too. One that is
    not is *reduced* by `monoid`: splitting it leaves a partial. A dimension labelled None is
    *needed whole*, as is one of length 1 that broadcasts.
    """

    name: str
    inputs: tuple[Labels, ...]
    outputs: tuple[Labels, ...]
    results: tuple[ShapeDtype, ...]
    kernel: Kernel
    monoid: str | None = None
    scalars: int = 0  # how many more operands come with each call
    reduced_at_once: bool = False  # so a partial result is a temporary, and had better be small
    any_grid: bool = False  # it is a matrix product, whose kernel runs alone; see `grids`

    @cached_property
    def mapped(self) -> Labels:
        return tuple(label for label in self.outputs[0] if label is not None)

    @cached_property
    def reduced(self) -> Labels:
        seen = dict.fromkeys(label for labels in self.inputs for label in labels)
        return tuple(label for label in seen if label is not None and label not in self.mapped)

    def __str__(self) -> str:
        def side(arrays: tuple[Labels, ...]) -> str:
            return ", ".join(
                "(" + " ".join("*" if x is None else str(x) for x in labels) + ")"
                for labels in arrays
            )

        ending = f" by {self.monoid}" if self.reduced else ""
        return f"{side(self.inputs)} -> {side(self.outputs)}{ending}"


# `rule(operands, policy, *params)` is pure, and its parameters are hashable. It returns
# `plans.Offers`, or raises what NumPy would for bad arguments.
Rule = Callable[..., Any]
_R = TypeVar("_R", bound=Rule)

RULES: dict[str, Rule] = {}


def rule(function: _R) -> _R:
    """Register a rule. The rule checker fails until one of its cases uses it."""
    RULES[function.__name__] = function
    return function


def broadcast_shapes(*shapes: Any) -> tuple[int, ...]:
    """NumPy's function takes up to 32 dimensions, though its arrays may have 64."""
    try:
        return np.broadcast_shapes(*shapes)
    except RuntimeError:
        front, back = zip(*((x[:-32], x[-32:]) for x in shapes))
        return np.broadcast_shapes(*front) + np.broadcast_shapes(*back)


def common_shape(name: str, *shapes: tuple[int, ...]) -> tuple[int, ...]:
    try:
        return broadcast_shapes(*shapes)
    except ValueError:
        raise ValueError(
            f"{name}: shapes {' and '.join(map(str, shapes))} could not be broadcast together; "
            f"counting from the right, their lengths must be equal or 1"
        ) from None
