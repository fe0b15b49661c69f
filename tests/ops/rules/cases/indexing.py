"""Integer arrays, masks and repeats."""

import numpy as np

from skerry.tools.checking.checker import Case

M, V, T = (4, 6), (12,), (3, 6, 4)
SOME = ("f8", "i1")
MASK = np.arange(24).reshape(M) % 5 < 2


def index(xp, x, size):
    """Indices from either end, made from `x` so that they lie as it does."""
    return xp.astype(x, xp.int64) % (2 * size) - size


def read(*keys):
    return lambda xp, x: tuple(x[key] for key in keys)


def write(key):
    def case(xp, x, y=7):
        x[key(xp, x, y) if callable(key) else key] = y
        return x

    return case


def write_selected(xp, x, y):
    x[y > 0] = x[y > 0][::-1]
    return x


def write_selected_rows(xp, x, y):
    x[1:, y > 0] += x[:-1, y > 0]
    return x


def at(ufunc):
    def case(xp, x, y):
        ufunc.at(x, index(xp, y, x.shape[0]), y[(..., *[None] * (x.ndim - 1))])
        return x

    return case


def put_along(xp, x, y):
    xp.put_along_axis(x, index(xp, y, 6), y, 1)
    return x


def moved(name, function, shapes, dtypes=SOME):
    return Case(name, function, shapes, dtypes, exact=True, costly=True)


CASES = [
    moved("known indices", read([0, 1, 1, 3], [3, -4, 2], np.s_[:, [1, 4]], [], np.array(2)), [M]),
    moved("known pairs", read(([0, 3], [[1], [5]]), MASK, np.s_[::-1, MASK[0]], True), [M]),
    moved("indices apart", read(np.s_[[0, 2], 1:, [1, 3]], np.s_[1, :, None, [0, 0, 3]]), [T]),
    moved("indices together", read(np.s_[:, [[5], [0]], [1, 3]], np.s_[..., 2, [3, 1]]), [T]),
    moved("index", lambda xp, x, y: x[index(xp, y, 12)], [V, M], ["i1"]),
    moved("index columns", lambda xp, x, y: x[:, index(xp, y, 6)], [M, (4,)], ["i1"]),
    moved("points", lambda xp, x, y: x[index(xp, y, 3), :, index(xp, -y, 4)], [T, V], ["i1"]),
    moved("take", lambda xp, x, y: xp.take(x, y, mode="wrap"), [M, (5,)], ["i1"]),
    moved(
        "take along",
        lambda xp, x, y: xp.take_along_axis(x, index(xp, y, 4), axis=0),
        [M, (3, 6)],
        ["i1"],
    ),
    moved("mask", lambda xp, x, y: x[y > 0], [T, T]),
    moved("mask rows", lambda xp, x, y: (x[:, y], x[1, y], x[[1], y]), [T, (6, 4)], ["?"]),
    moved("scalar mask", lambda xp, x, y: x[y], [V, ()], ["?"]),
    moved("mask of nothing", lambda xp, x: x[x > 0], [(3, 0)]),
    moved("nonzero", lambda xp, x: (*xp.where(x), xp.flatnonzero(x), xp.argwhere(x)), [T], ["?"]),
    moved("assign at known indices", write(np.s_[1:, [4, 0, 4, -1]]), [M, (3, 4)]),
    moved("assign at indices", write(lambda xp, x, y: index(xp, y, 6)), [(6,), M], ["i1"]),
    moved("assign a scalar at pairs", write(([0, 3, 3], [[1], [5]])), [M]),
    moved("assign a scalar by mask", write(lambda xp, x, y: x > 0), [M]),
    moved("assign a row by mask", write(lambda xp, x, y: x[:, 0] > 0), [M, (6,)]),
    moved("assign by known mask", write(MASK), [M, (10,)]),
    moved("assign by mask", write_selected, [M, M]),
    moved("assign rows by mask", write_selected_rows, [M, (6,)], ["i1"]),
    moved("put along", put_along, [M, (4, 8)], ["i1"]),
    moved("add at", at(np.add), [(6,), M], ["i1"]),
    moved("maximum at rows", at(np.maximum), [M, V], ["i1"]),
    moved("subtract at", at(np.subtract), [(6,), V], ["i1"]),
    moved("repeat", lambda xp, x: (xp.repeat(x, 2), xp.repeat(x, [0, 9, 1, 2], axis=0)), [M]),
    moved("repeat by counts", lambda xp, x, y: xp.repeat(x, y % 4, axis=1), [M, (6,)], ["i1"]),
    moved("tile", lambda xp, x: (xp.tile(x, 3), xp.tile(x, (2, 2, 1)), xp.tile(x, 0)), [M]),
]
