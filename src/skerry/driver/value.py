"""The driver's handle on one immutable distributed value."""

import weakref
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.layout import Layout, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.steps import Step
from skerry.units import KiB

if TYPE_CHECKING:
    from skerry.driver.deferred import Deferred
    from skerry.driver.program import Program


class Value:
    """When the last reference to it goes, the workers are told to drop their shards."""

    pins: tuple["Value", ...] = ()  # values whose memory this one keeps alive
    dense = True  # its shards are contiguous
    permuted = False  # NumPy's array in its place might not be in C order
    repeats = False  # it is sliding windows, or a view or formula of them: never meant to be stored
    deferred: "Deferred | None" = None  # set if it exists only on the driver
    _users: tuple[weakref.ref[Any], ...] = ()  # the arrays that have been given it

    # For a value that is not stored, what `fusion` goes by.
    lazy = 0  # how many steps it takes to work out
    computes = False  # it is a formula, and not only a patchwork of stored values
    patched = False  # it is such a patchwork
    costly = False  # its arithmetic takes longer than reading it from memory would
    urgent = False  # working it out may raise, and the error must name the right line
    flows = False  # it is cheap to read only in C order
    public = False  # it has been handed to the user
    reads = 0
    first_reader: object = None
    last_reader: object = None

    def __init__(self, program: "Program", id: int, spec: Spec, holds: int) -> None:
        self.program, self.id, self.spec = program, id, spec
        self.holds = holds  # bytes on one worker, as the ledger has them

    def __del__(self) -> None:
        self.program.dropped.append((self.id, self.holds))

    def derive(self, step: Step, operands: Sequence["Value"]) -> None:
        """Note what this result of `step` inherits from its operands."""
        if step.lazy:
            self.pins, self.lazy = tuple(operands), 1
            self.computes, self.costly, self.urgent = step.reads_lazy, step.costly, step.urgent
            self.flows, self.patched = step.flows, type(step) is Exchange
            for operand in operands:
                self.repeats |= operand.repeats
                if operand.lazy:
                    self.lazy += operand.lazy
                    self.costly |= operand.costly
                    self.urgent |= operand.urgent
                    self.flows |= operand.flows
                    if self.patched:  # it keeps these even if the operand is stored
                        self.pins += operand.pins
        elif step.view and not self.holds:
            self.pins = tuple(x for v in operands for x in (v.pins if not v.holds else (v,)))
            self.dense = step.keeps_dense and operands[0].dense
            self.repeats = operands[0].repeats
        self.permuted = step.permutes or (
            any(x.permuted for x in operands) and not self._c_order_wins(operands)
        )

    def _c_order_wins(self, operands: Sequence["Value"]) -> bool:
        """It does in NumPy if operands differ, unless the result overwrites a large temporary."""
        orders = {x.permuted for x in operands if x.shape == self.shape}
        return False in orders and (True not in orders or self.spec.nbytes < 256 * KiB)

    @property
    def in_use(self) -> bool:
        """Whether the user still has it, rather than only values made from it."""
        return any((x := ref()) is not None and x._value is self for ref in self._users)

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
