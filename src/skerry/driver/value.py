"""The driver's handle on one immutable distributed value."""

import weakref
from collections.abc import Sequence
from functools import partial
from operator import attrgetter
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.layout import Layout, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.steps import Step

if TYPE_CHECKING:
    from skerry.driver.deferred import Deferred
    from skerry.driver.program import Program


class Laziness:
    """What `stream.fusion` knows of a value that is not stored. It is forgotten once that is."""

    public = False  # the value has been handed to the user
    reads = 0  # how often it has been worked out since
    first_reader: object = None
    last_reader: object = None

    def __init__(self, step: Step) -> None:
        self.steps = 1  # that it takes to work out
        self.computes = step.reads_lazy  # it is a formula of other values
        self.patched = type(step) is Exchange  # it is a patchwork of them
        self.costly, self.urgent, self.flows = step.costly, step.urgent, step.flows

    def include(self, operand: "Laziness") -> None:
        self.steps += operand.steps
        self.costly |= operand.costly
        self.urgent |= operand.urgent
        self.flows |= operand.flows


class Value:
    """When the last reference to it goes, the workers are told to drop their shards."""

    pins: tuple["Value", ...] = ()  # values whose memory this one keeps alive
    lazy: Laziness | None = None  # set until it is stored
    deferred: "Deferred | None" = None  # set if it exists only on the driver
    dense = True  # its shards are contiguous
    repeats = False  # it is sliding windows, or a view or formula of them: never meant to be stored
    _users: tuple[weakref.ref[Any], ...] = ()  # the arrays that have been given it

    def __init__(self, program: "Program", id: int, spec: Spec, holds: int) -> None:
        self.program, self.id, self.spec = program, id, spec
        self._entry = [id, holds]
        self._drop = partial(program.dropped.append, self._entry)

    # A finaliser that ran any Python could be where Ctrl-C lands, and would swallow it.
    __del__ = property(attrgetter("_drop"))

    @property
    def holds(self) -> int:
        """Bytes on one worker, as the ledger has them."""
        return self._entry[1]

    @holds.setter
    def holds(self, nbytes: int) -> None:
        self._entry[1] = nbytes

    def derive(self, step: Step, operands: Sequence["Value"]) -> None:
        """Note what this result of `step` inherits from its operands."""
        if step.lazy:
            self.pins, self.lazy = tuple(operands), Laziness(step)
            for operand in operands:
                self.repeats |= operand.repeats
                if operand.lazy:
                    self.lazy.include(operand.lazy)
                    if self.lazy.patched:  # it keeps these even if the operand is stored
                        self.pins += operand.pins
        elif step.view and not self.holds:
            self.pins = tuple(x for v in operands for x in (v.pins if not v.holds else (v,)))
            self.dense = step.keeps_dense and operands[0].dense
            self.repeats = step.repeats or operands[0].repeats

    @property
    def in_use(self) -> bool:
        """Whether the user still has it, rather than only values made from it."""
        return any((x := ref()) is not None and x._value is self for ref in self._users)

    @property
    def flows(self) -> bool:
        """Whether it is a stream; see `deferred`."""
        return self.lazy is not None and self.lazy.flows

    def give_to(self, array: object) -> None:
        others = [ref for ref in self._users if ref() is not None] if self._users else ()
        self._users = (*others, weakref.ref(array))

    @property
    def layout(self) -> Layout:
        return self.spec.layout

    @property
    def dtype(self) -> np.dtype:
        return self.spec.dtype

    @property
    def shape(self) -> tuple[int, ...]:
        return self.spec.layout.shape
