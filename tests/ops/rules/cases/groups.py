"""Reductions by group, and a rule of a user's."""

import numpy as np

from skerry import register_rule
from skerry.api.functions.reducing import reduce_by_group, sum_and_count_by_group
from skerry.layout import MONOIDS
from skerry.tools.checking.checker import Case

MONTHS = np.array([-1, 0, 0, 0, 1, 1, -1, 1, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 6, 7, 7, 7, 8, -1])


def grouped(xp, monoid, x, codes, count, axis):
    if xp is not np:
        return reduce_by_group(monoid, x, codes, count, axis)
    combine, identity, _ = MONOIDS[monoid]
    x = np.moveaxis(x, range(axis, axis + codes.ndim), range(codes.ndim))
    start = identity(x.dtype) if combine.identity is None else combine.identity
    groups = [combine.reduce(x[codes == k], 0, x.dtype, initial=start) for k in range(count)]
    return np.stack(groups, axis)


@register_rule("ik,jk->ij", reduce="sum")
def cityblock(x, y):
    return abs(x[:, None] - y).sum(axis=-1)


def counted(codes, count):
    def case(xp, x):
        if xp is not np:
            return sum_and_count_by_group(x, codes, count, 0)
        terms = np.where(np.isnan(x), 0, x), (~np.isnan(x)).astype(np.intp)
        return [grouped(np, "sum", own, codes, count, 0) for own in terms]

    return case


def distances(xp, x, y):
    return (cityblock.kernel if xp is np else cityblock)(x, y)


CASES = [
    Case("cityblock", distances, [(4, 6), (5, 6)], ["f8"]),
    Case("resample", lambda xp, x: grouped(xp, "sum", x, MONTHS, 10, 0), [(24, 2)]),
    Case("monthly means", counted(MONTHS, 10), [(24, 2)], ["f8"]),
    Case("seasonal means", counted(MONTHS % 4, 4), [(24, 3)], ["f4"]),
    Case("climatology", lambda xp, x: grouped(xp, "max", x, MONTHS % 3, 3, 1), [(2, 24)]),
    Case(
        "groups on the mesh",
        lambda xp, x, y: grouped(xp, "sum", x, y % 6 - 1, 5, 1),
        [(2, 4, 3), (4, 3)],
        ["i1"],
        edges=False,
    ),
]
