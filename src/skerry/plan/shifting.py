"""One plan for all the windows of an array that differ only in where they lie within a shard.

A loop over rows takes a new slice at each turn. But so long as a slice stays within one part of a
dimension, where it lies changes neither its layout nor who sends what to whom. So the window at the
start of that part is planned, and its exchange is then the *template* for all the others.
"""

from bisect import bisect_right
from functools import lru_cache

from skerry.layout import Dim
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Exchange
from skerry.plan.operation import Operands, Rule
from skerry.plan.plans import Call, Plan
from skerry.plan.policy import Policy


@lru_cache(maxsize=16384)
def plan_for_window(rule: Rule, operands: Operands, policy: Policy, key: tuple[range, ...]) -> Plan:
    """As `plan_for`, for a rule whose last step reads or writes `key` of its last operand."""
    layout = operands[-1].layout
    offset = tuple(map(_offset, layout.dims, key)) if layout.plain and not layout.partial else ()
    if not any(offset):
        return plan_for(rule, operands, policy, key)
    first = tuple([range(x.start - k, x.stop - k, x.step) for x, k in zip(key, offset)])
    template = plan_for(rule, operands, policy, first)
    plan, (step, slots) = template.fork(), template.calls[-1]
    assert type(step) is Exchange
    plan.calls[-1], plan.least_memory = Call(step.shifted(offset), slots), template.least_memory
    return plan


def _offset(dim: Dim, chosen: range) -> int:
    """How far some indices are from the start of their part, or 0 if they are in several."""
    if not chosen:
        return 0
    low, high = sorted((chosen[0], chosen[-1]))
    stop = bisect_right(cuts := dim.cuts, low)
    return low - cuts[stop - 1] if high < cuts[stop] else 0
