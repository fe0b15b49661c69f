import numpy as np

from skerry.api.calls import operation, value_of
from skerry.api.functions.statistics import latest
from skerry.driver import operations
from skerry.layout import Layout
from skerry.ops import placing
from skerry.tools.checking.checker import Case

M, V, T = (4, 6), (6,), (2, 6, 4)
NUMBERS = ("f8", "i1")


def assign(key):
    def case(xp, x, y=3):
        x[key] = y
        return x

    return case


def through_views(xp, x, y):
    row, flipped = x[1], x[::-1].T
    x[1:3] += y
    row[::2] = 1
    flipped[0] = flipped[1]
    return x, row, flipped


def filled_forward(xp, x):
    x = xp.where(x > 0, x, np.nan)
    if xp is not np:
        return latest(x.redistribute([xp.Shard(1)] * len(x.placements)), 1)  # so that it carries
    return np.take_along_axis(x, np.maximum.accumulate((x > 0) * np.arange(x.shape[1]), 1), 1)


def overlapping(xp, x):
    x[1:] = x[:-1]
    x[:, ::-1] = x
    return x


def everywhere(xp, x):
    return x if xp is np else x.redistribute([xp.Replicate()] * len(x.placements))


def slab(xp, x):
    """Only a save or a write of a large array uses this rule, so it is applied directly."""

    @operation
    def columns(x):
        mesh = (value := value_of(x)).layout.mesh
        rows = Layout.of(mesh, x.shape, [xp.Shard(0)] * len(mesh))
        runs = (range(x.shape[1])[1:4],)
        (part,) = operations.apply(
            placing.slab_alignment, [operations.resolve(value)], rows, 1, runs
        )
        return xp.Array(part)

    return x[:, 1:4] if xp is np else columns(x)


def definite(xp, x):
    return x @ x.mT + 30 * xp.eye(x.shape[-2])


def rebuilt(xp, x):
    values, vectors = xp.linalg.eigh(definite(xp, x))
    return (vectors * values[..., None, :]) @ vectors.mT / 100


CASES = [
    Case("plus one", lambda xp, x: x + 1, [M]),
    Case("times infinity", lambda xp, x: x * np.inf, [V], ["f8"]),
    Case("times three", lambda xp, x: x * 3, [V]),
    Case("negative", lambda xp, x: -x, [M]),
    Case("widen", lambda xp, x: xp.astype(x, xp.float64), [V]),
    Case("zero-dimensional", lambda xp, x, y: x + y, [(), V]),
    Case("add", lambda xp, x, y: x + y, [M, M]),
    Case("subtract", lambda xp, x, y: x - y, [M, (4, 1)], NUMBERS),
    Case("multiply", lambda xp, x, y: x * y, [(4, 1), V]),
    Case("maximum", lambda xp, x, y: xp.maximum(x, y), [V, V]),
    Case("minimum", lambda xp, x, y: xp.minimum(x, y), [V, V]),
    Case("logical", lambda xp, x, y: (xp.logical_or(x, y), xp.logical_and(x, y)), [V, V], ["?"]),
    Case("where", lambda xp, x, y: xp.where(x > 0, x, y), [M, V]),
    Case("divmod", lambda xp, x, y: divmod(x, y), [V, V], NUMBERS),
    *(
        Case(f"{name} over {axis}", lambda xp, x, f=name, a=axis: getattr(xp, f)(x, axis=a), [M])
        for name in ("sum", "prod", "max", "min", "any", "all", "mean", "var", "argmax", "argmin")
        for axis in (None, 1)
    ),
    Case("wrapping sum", lambda xp, x: xp.sum(x, (0, 2), x.dtype, keepdims=True), [T]),
    Case("std", lambda xp, x: xp.std(x, axis=0, correction=1), [M], ["f4", "c16"]),
    Case("sum of nothing", lambda xp, x: (xp.sum(x, 0), xp.max(x, 1)), [(0, 3)]),
    Case("cumulative sum", lambda xp, x: xp.cumulative_sum(x, axis=1), [M]),
    Case("cumulative prod", lambda xp, x: xp.cumulative_prod(x, include_initial=True), [V]),
    Case("filled forward", filled_forward, [(2, 48)], ["f8"]),
    Case("matmul", lambda xp, x, y: x @ y, [M, (6, 8)]),
    Case("short matmul", lambda xp, x, y: x @ y, [(2, 3), (3, 256)], ["f8"], costly=True),
    Case("padded matmul", lambda xp, x, y: x @ y, [(256, 3), (3, 5)], ["f8"], costly=True),
    Case("weighted sums", lambda xp, x, y: x @ y, [(66, 48), (48, 2)], ["f8"], costly=True),
    Case("gram", lambda xp, x: x.T @ x, [(12, 2)]),
    Case("outer matmul", lambda xp, x, y: x @ y, [(12, 2), (2, 12)], ["f8"]),
    Case("batched matmul", lambda xp, x, y: x @ y, [T, (1, 4, 3)], ["f8"]),
    Case("matrix by vector", lambda xp, x, y: x @ y, [M, V]),
    Case("tensordot", lambda xp, x, y: xp.tensordot(x, y, ((2, 1), (0, 1))), [T, M], ["i1"]),
    Case("vecdot", lambda xp, x, y: xp.vecdot(x, y), [M, V], ["c16", "i1"]),
    Case("transpose", lambda xp, x: xp.permute_dims(x, (2, 0, 1)), [T]),
    Case("squeeze", lambda xp, x: xp.expand_dims(xp.squeeze(x, 1), 0), [(4, 1, 3)]),
    Case("broadcast", lambda xp, x: xp.broadcast_to(x, (2, 4, 5)), [(4, 1)]),
    *(
        Case(f"reshape to {shape}", lambda xp, x, s=shape: xp.reshape(x, s), [T])
        for shape in [(-1,), (12, 4), (2, 24), (3, 16), (4, 1, 6, 2), (1, 48, 1), (8, 3, 2)]
    ),
    Case("reshape of ones", lambda xp, x: (x.reshape(6), x[:, :1].reshape(())), [(1, 6, 1)]),
    Case("reshape of nothing", lambda xp, x: x.reshape(2, 0, 5), [(3, 0)]),
    Case("slices", lambda xp, x: (x[1:], x[::-1, 1::2], x[3:1, 5:0:-3], x[2], x[-1, 4]), [M]),
    Case("long slices", lambda xp, x: (x[5:17], x[1::5], x[::-2], x[7]), [(24,)]),
    Case("assign", assign(np.s_[1:3, ::-2]), [M, (2, 3)]),
    Case("assign long", assign(np.s_[3:21]), [(24,), (18,)], ["i1"]),
    Case("assign all", assign(...), [(12, 2), (12, 2)], ["i1"]),
    Case("assign a row", assign(np.s_[2]), [M, V]),
    Case("assign broadcast", assign(np.s_[:, None, 1:]), [M, (5,)]),
    Case("assign a scalar", assign(np.s_[1::2, 2]), [M]),
    Case("write through views", through_views, [M, V], NUMBERS),
    Case("overlapping assignment", overlapping, [M]),
    Case("roll", lambda xp, x: (xp.roll(x, (1, -2), (0, 1)), xp.roll(x, 5)), [M]),
    Case("redistribute", everywhere, [M]),
    Case("slab", slab, [M]),
    Case("flip", lambda xp, x: xp.flip(x), [M]),
    Case("concat", lambda xp, x, y: xp.concat([x, y, x[:0], x]), [M, (1, 6)]),
    Case("stack", lambda xp, x, y: xp.stack([x, y], axis=1), [V, V]),
    Case("sort", lambda xp, x: (xp.sort(x, axis=0), xp.argsort(x, stable=True)), [M]),
    Case("triangles", lambda xp, x: (xp.tril(x, 1), xp.triu(x)), [M]),
    Case("eigh", rebuilt, [(4, 3, 3)], ["f8"], edges=False),
    Case(
        "solve",
        lambda xp, x, y: xp.linalg.solve(definite(xp, x), y),
        [(3, 3), (2, 3, 2)],
        ["f8"],
        edges=False,
    ),
]
