"""`redistribute(donate=True)`: counting a source as freed while it is being sent."""

import sys

from skerry.driver import operations
from skerry.driver.value import Value
from skerry.layout import Layout
from skerry.ops import placing


def donate(value: Value, layout: Layout) -> Value:
    """Move a value that its array is giving up. The caller has it under one name only."""
    program = value.program
    program.store(value)
    # Its array's reference, the caller's, this frame's, and the count's own.
    alone = sys.getrefcount(value) <= 4
    for index in range(len(value.pins) if alone else 0):
        if sys.getrefcount(value.pins[index]) <= 2:  # only this view keeps that memory alive
            value.holds, value.pins[index].holds = value.holds + value.pins[index].holds, 0
    holds = value.holds
    try:
        return operations.apply(placing.redistribution, [value], layout, alone)[0]
    except BaseException:  # the plan is taken back
        program.ledger.held += holds - value.holds
        value.holds = holds
        raise
