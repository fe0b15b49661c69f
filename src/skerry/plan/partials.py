"""The few operations that may be applied to each term of a partial.

All others have their operands reduced first, so a missing entry costs time and never an answer.
An entry must hold for every value of its dtypes, including the identity that an empty shard
holds. That is why no float is scaled here: terms of either sign times infinity give NaN. Nor is
one subtracted, which would turn the identity, -0.0, into 0.0.
"""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.layout import MONOIDS, Spec
from skerry.plan.operation import Operation


class Linearity(NamedTuple):
    kinds: str  # dtype kinds
    alone: bool = False  # one operand is partial and the rest are not; otherwise all must be


_NUMBERS, _INTEGERS, _ANY = "iufc", "iu", "biufc"

PASSES: dict[tuple[str, str], Linearity] = {
    # Combining partials by their own monoid.
    ("add", "sum"): Linearity(_NUMBERS),
    ("multiply", "prod"): Linearity(_INTEGERS),
    ("maximum", "max"): Linearity(_ANY),
    ("minimum", "min"): Linearity(_ANY),
    ("logical_or", "any"): Linearity("b"),
    ("logical_and", "all"): Linearity("b"),
    # Linear maps, exact because integers wrap.
    ("subtract", "sum"): Linearity(_INTEGERS),
    ("negative", "sum"): Linearity(_INTEGERS),
    ("multiply", "sum"): Linearity(_INTEGERS, alone=True),
    ("product", "sum"): Linearity(_INTEGERS, alone=True),
    # Reducing further by the same monoid, and only rearranging.
    **{(name, name): Linearity(monoid.kinds) for name, monoid in MONOIDS.items()},
    **{(op, name): Linearity(_ANY) for name in MONOIDS for op in ("transpose", "rearrange")},
}


def may_stay_partial(
    operation: Operation, operands: Sequence[Spec], axis: int
) -> list[tuple[int, ...]]:
    """Each set of operands that may stay partial along a mesh axis."""
    dtype, sets = operation.results[0].dtype, list[tuple[int, ...]]()
    for monoid in dict.fromkeys(x.layout.monoid for x in operands if axis in x.layout.partial):
        linearity = PASSES.get((operation.name, str(monoid)))
        if linearity is None or dtype.kind not in linearity.kinds:
            continue
        # Promotion is a hidden cast, which no partial survives.
        able = tuple(
            index
            for index, (layout, given) in enumerate(operands)
            if axis in layout.partial and layout.monoid == monoid and given == dtype
        )
        if linearity.alone:
            sets += [(index,) for index in able]
        elif len(able) == len(operands) + operation.scalars:
            sets.append(able)
    return sets
