"""Reductions of arrays that have just been moved, and rules that send only some rows."""

import numpy as np

from skerry.api.functions.histograms import counts_in_bins
from skerry.api.functions.taking import take_rows
from skerry.tools.checking.checker import Case
from tests.ops.rules.cases.groups import counted, grouped

SEASONS = np.arange(72) // 9 % 6
SEASONS[[3, 40]] = -1


def groups_of_a_roll(xp, x):
    return grouped(xp, "sum", xp.roll(x, 31, 0), np.arange(72) // 20 % 3, 3, 0)


def repeats(xp, x, table):
    return x - table[np.arange(len(x)) // 20 % len(table)]


def rising_rows(xp, x):
    indices = np.repeat(np.arange(1, 8), [3, 2, 0, 2, 3, 1, 2])
    return x[indices] if xp is np else take_rows(x, indices, 0)


def histograms_of_rows(xp, x):
    edges = np.array([-2, -1.5, 0, 2])
    if xp is np:
        return np.array([np.histogram(row, edges)[0] for row in x])
    return counts_in_bins([x], [edges], None, np.dtype(np.intp), (0,))


CASES = [
    Case("rows that rise and repeat", rising_rows, [(9, 4)]),
    Case("histograms of rows", histograms_of_rows, [(7, 9)], ["f8"], edges=False),
    Case("yearly sums", lambda xp, x: x.reshape(2, 36, 2).sum(1), [(72, 2)]),
    Case("yearly peaks", lambda xp, x: x.reshape(4, 24).max(1, keepdims=True), [(96,)]),
    Case("coarsen", lambda xp, x: x.reshape(2, 18, 2, 12).sum((1, 3)), [(36, 24)], ["f8"]),
    Case("sum of a flip", lambda xp, x: (x[::-1].sum(0), x[::-1].sum(1)), [(36, 4)]),
    Case("sum of a roll", lambda xp, x: xp.roll(x, 19, 0).sum(), [(48, 2)]),
    Case("sum of a concat", lambda xp, x, y: xp.concat([x, y]).sum(0), [(48, 2), (60, 2)]),
    Case("roll of a merged dimension", lambda xp, x: xp.roll(x.reshape(2, -1), 7, 1), [(2, 4, 5)]),
    Case("scan from the end", lambda xp, x: xp.cumsum(x[::-1] * 2, 0)[::-1], [(50, 2)]),
    Case(
        "low rank", lambda xp, c, u, v: c - u @ v, [(66, 65), (66, 2), (2, 65)], ["f8"], costly=True
    ),
    Case("low ranks", lambda xp, u, v: u @ v, [(2, 66, 3), (2, 3, 65)], ["f4"], costly=True),
    Case("few groups each", lambda xp, x: grouped(xp, "sum", x, SEASONS, 8, 0), [(72, 2)]),
    Case("few means each", counted(SEASONS, 8), [(72, 2)], ["f8"]),
    Case("groups of a roll", groups_of_a_roll, [(72, 2)]),
    Case("few rows each", repeats, [(120, 2), (6, 2)], ["f8"]),
]
