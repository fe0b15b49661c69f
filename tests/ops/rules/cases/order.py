"""Sorting, distinct values, look-ups, quantiles and histograms."""

from functools import partial

import numpy as np

from skerry.tools.checking import checker

Case = partial(checker.Case, costly=True)

M, V, T = (4, 6), (24,), (2, 6, 4)
REAL = ("f8", "i1")


def unique(xp, x):
    # Which zero stands for both is not defined.
    found = xp.unique(x + 0, return_index=True, return_inverse=True, return_counts=True)
    return (*found, *xp.unique_counts(x + 0))


def search(xp, x, y):
    table = xp.sort(x)
    return xp.searchsorted(table, y), xp.searchsorted(table, y, side="right")


def interp(xp, x, y):
    return xp.interp(y, xp.cumsum(xp.abs(x)) - 3, x, left=9)


def histograms(xp, x, y):
    edges = [-2, -1.5, 0, 0, 2]
    plain, weighted = xp.histogram(x, 4, (-1, 2)), xp.histogram(x, edges, weights=y)
    return (*plain, *weighted, *xp.histogram2d(x.ravel(), y.ravel(), (3, 2)))


CASES = [
    Case(
        "sort a line",
        lambda xp, x: (xp.sort(x, stable=True), xp.argsort(x, stable=True)),
        [V],
        exact=True,
    ),
    Case("sort everything", lambda xp, x: xp.argsort(x, axis=None, stable=True), [T], ["f4"]),
    Case("sort all values", lambda xp, x: xp.sort(x, axis=None, stable=True), [T], ["i1", "f8"]),
    Case("scan everything", lambda xp, x: (xp.cumsum(x), np.maximum.accumulate(x.ravel())), [M]),
    Case("scan of merged axes", lambda xp, x: xp.cumsum(x.reshape(2, -1), axis=1), [T]),
    Case("unique", unique, [M], REAL),
    Case("searchsorted", search, [(12,), M]),
    Case("isin", lambda xp, x, y: xp.isin(x, y), [M, (6,)], REAL),
    Case("digitize", lambda xp, x: xp.digitize(x, [1, 0, -1.5], right=True), [M], REAL),
    Case("interp", interp, [(12,), M], ["f8"], edges=False),
    Case("median", lambda xp, x: (xp.median(x), xp.nanmedian(x, axis=0)), [M], ["f4", "i1"]),
    Case("quantile", lambda xp, x: xp.nanquantile(x, [0, 0.3], (0, 2), keepdims=True), [T], ["f8"]),
    Case("histograms", histograms, [M, M], REAL, edges=False),
    Case("bincount", lambda xp, x, y: xp.bincount(x + 4, y), [V, V], ["i1"], edges=False),
]
