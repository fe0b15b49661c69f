"""What NumPy has beyond the standard. These call NumPy's own functions, so they check the
protocols too."""

from functools import partial

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from skerry.tools.checking import checker

Case = partial(checker.Case, costly=True)
M, V, T, L = (4, 6), (6,), (2, 6, 4), (24,)
REAL, NUMBERS = ["f8"], ["f8", "i1"]


def finite(name, function, shapes, dtypes=NUMBERS):
    return Case(name, function, shapes, dtypes, edges=False)


def whole_and_by_row(function):
    return lambda xp, x: (function(x), function(x, axis=1))


def rolling(name, length, axis):
    return lambda xp, x: getattr(np, name)(sliding_window_view(x, length, axis), axis=-1)


def like_windows(xp, x):
    windows = sliding_window_view(x, 2, 0)
    marks = np.ones_like(windows)
    marks[1] = 0
    return marks, np.where(windows > 0, windows, np.zeros_like(windows)).sum(-1)


def centred(lines):
    return lines - lines.mean(-1, keepdims=True), lines.max(-1)


def gufunc(xp, x):
    if xp is np:
        first, second = centred(x.T)
        return first.T, second
    return xp.apply_gufunc(centred, "(n)->(n),()", x, axis=0)


def stencil(x):
    out = x.copy()
    out[1:, :-2] += x[:-1, 2:]
    return out


def overlap(xp, x):
    if xp is np:
        return stencil(x), stencil(np.pad(x, ((0, 0), (0, 2)), "wrap"))[:, :-2]
    depth = [(1, 0), (0, 2)]
    return tuple(xp.map_overlap(stencil, x, depth=depth, boundary=b) for b in (None, {1: "wrap"}))


def masked_ufunc(xp, x, y):
    return np.add(x, y, out=x, where=y > 0), np.multiply(x, y, dtype="f4")


CASES = [
    *(
        Case(name, whole_and_by_row(getattr(np, name)), [M], ["f8", "f4"])
        for name in ("nansum", "nanprod", "nanmax", "nanmin", "nanmean", "nanstd", "nancumsum")
    ),
    Case("nanvar", lambda xp, x: np.nanvar(x, (0, 2), ddof=3, keepdims=True), [T], ["f8", "c16"]),
    Case("nanargmax", lambda xp, x: np.nanargmax(x, 0), [(2, 6)]),
    Case(
        "reductions with where",
        lambda xp, x, y: (
            x.sum(0, where=y > 0),
            x.max(initial=1, where=y > 0),
            x.var(1, where=y > 0),
        ),
        [M, V],
        NUMBERS,
    ),
    Case(
        "windows with whole lines",
        lambda xp, x: sliding_window_view(x, 3, 0)[[3, 0, 2, 1, 0]],
        [(6, 6)],
        exact=True,
    ),
    Case(
        "rows wanted often", lambda xp, x: x[np.arange(8).reshape(4, 2) % 3], [(3, 36)], exact=True
    ),
    Case("windows", lambda xp, x: sliding_window_view(x, (2, 3, 2), (0, 1, 1)), [M], exact=True),
    Case("like windows", like_windows, [M], REAL),
    Case("long windows", rolling("sum", 13, 0), [L]),
    *(
        Case(f"rolling {name}", rolling(name, 3, 1), [T], NUMBERS)
        for name in ("max", "mean", "var", "nanmean", "nanstd", "nanmin", "argmax")
    ),
    Case(
        "all windows",
        lambda xp, x: sliding_window_view(x, (2, 3)).sum((0, 2, 3), keepdims=True),
        [M],
    ),
    *(
        finite(f"pad {mode}", lambda xp, x, m=mode: np.pad(x, ((1, 0), (2, 8)), m), [M])
        for mode in ("constant", "edge", "wrap", "reflect", "symmetric", "mean", "linear_ramp")
    ),
    Case("diagonal", lambda xp, x: (np.diagonal(x, 1, 2, 1), np.diagonal(x, -1)), [T], exact=True),
    Case("diag", lambda xp, x: np.trace(np.diag(x, -1), -1), [V]),
    *(
        finite(
            f"einsum {text}", lambda xp, *xs, t=text: np.einsum(t, *xs), shapes, ["f8", "i1", "?"]
        )
        for text, shapes in {
            "tyx,y->t": [T, V],
            "...a,...a->...": [T, (6, 1)],
            "ij,ji->j": [M, (6, 4)],
            "iij,k": [(3, 3, 2), (2,)],
        }.items()
    ),
    finite("einsum of three", lambda xp, x, y: np.einsum("ij,kj,j->ki", x, x, y), [M, V]),
    Case("diff", lambda xp, x: np.diff(x, 2, prepend=x[:, :1]), [M]),
    finite("gradient", lambda xp, x: np.gradient(x, 2, [0, 1, 3, 4, 8, 9], edge_order=2), [M]),
    finite("trapezoid", lambda xp, x, y: np.trapezoid(x, y), [M, V]),
    finite("convolve", lambda xp, x, y: np.convolve(x, y, "same"), [L, (4,)]),
    finite("average", lambda xp, x, y: np.average(x, 1, abs(y) + 1, returned=True), [T, V]),
    finite("cov", lambda xp, x: (np.cov(x, rowvar=False), np.corrcoef(x + np.eye(4, 6) * 9)), [M]),
    Case("isclose", lambda xp, x, y: np.isclose(x, y, atol=0.5, equal_nan=True), [M, V]),
    Case("ufunc options", masked_ufunc, [M, V], REAL),
    Case("running maximum", lambda xp, x: np.maximum.accumulate(x), [(24, 2)]),
    Case(
        "other ufuncs",
        lambda xp, x: (np.bitwise_xor.reduce(x, None), np.fmin.accumulate(x)),
        [M],
        ["i1"],
    ),
    Case("gufunc", gufunc, [M], REAL),
    Case("along an axis", lambda xp, x: np.apply_along_axis(np.diag, 0, x), [(3, 4)]),
    Case("overlap", overlap, [M], NUMBERS),
]
