"""Bringing reductions of one large array next to each other, so that workers read it once."""

from collections.abc import Iterator

from skerry.driver.stream.outbox import Pending
from skerry.plan.steps import Compute


def gathered(pending: list[Pending]) -> tuple[list[Pending], int]:
    """The same instructions reordered, and the bytes of results that now exist sooner.

    Values never change, so any order in which operands come first gives the same bits.
    """
    made = {name: k for k, p in enumerate(pending) for name in range(p[2], p[2] + p[0].outputs)}
    formulas = {p[2]: k for k, p in enumerate(pending) if type(p[0]) is Compute and p[0].lazy}

    def cone(name: int, before: int) -> Iterator[tuple[int, int | None]]:
        """What a value is worked out from: each formula with its place, each leaf with None."""
        is_leaf = name not in formulas or formulas[name] < made[name] < before
        yield name, None if is_leaf else formulas[name]
        for operand in () if is_leaf else pending[formulas[name]][1]:
            yield from cone(operand, before)

    leaders: dict[tuple[object, int], int] = {}  # by a layout, and a leaf that is read in it
    after: dict[int, int] = {}  # the places of instructions that move, and of their leaders
    sooner: dict[int, int] = {}
    for place, (step, operands, *_) in enumerate(pending):
        if step.sweep is None:
            continue
        parts = dict(cone(operands[0], place))
        leaves = [name for name, own in parts.items() if own is None]
        ready = max(made.get(name, -1) for name in leaves)
        leader = max(leaders.get((step.sweep, name), -1) for name in leaves)
        if leader <= ready:
            leaders.update({(step.sweep, name): place for name in leaves})
            continue
        for own in (*parts.values(), place):
            if own is not None and after.get(own, own) > leader:
                after[own] = leader
        sooner[leader] = sooner.get(leader, 0) + sum(step.holds)
    order = sorted(range(len(pending)), key=lambda k: (after.get(k, k), k))
    return [pending[k] for k in order], sum(sooner.values())
