"""Awkward data, awkward layouts, and the comparison with NumPy."""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

import skerry as sk
from skerry.api.calls import operation
from skerry.layout import MONOIDS, Dim, Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.plan.steps import Task

EDGES = [np.nan, np.inf, -np.inf, 0.0, -0.0]
DTYPES = ("?", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "c8", "c16")


def edge_values(dtype: Any, extremes: bool = True) -> np.ndarray:
    """Without `extremes`, short sums and products of the floats are exact."""
    dtype = np.dtype(dtype)
    if dtype.kind == "b":
        return np.array([False, True])
    if dtype.kind in "iu":
        low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
        return np.array([0, 1, 2, 7, high // 2 + 1, high, low, low + 1, -1 if low else 3], dtype)
    info = np.finfo(dtype)
    more = [0.1, info.max, info.min, info.smallest_subnormal] if extremes else []
    reals = np.array([*EDGES, 1, -1, 0.5, -2.5, 3, *more], info.dtype)
    if dtype.kind == "f":
        return reals
    return np.stack([reals, np.roll(reals, 3)], axis=1).view(dtype).ravel()


def sample(rng: np.random.Generator, shape: Sequence[int], dtype: Any, edges: bool = True) -> Any:
    """Floats are small multiples of a half, so that their sums are exact in any order."""
    dtype = np.dtype(dtype)
    if dtype.kind == "b":
        return np.asarray(rng.random(shape) < rng.choice([0.1, 0.5, 0.9]))
    if dtype.kind in "iu":
        info = np.iinfo(dtype)
        low, high = (info.min, info.max) if edges else (max(info.min, -4), 4)
        return np.asarray(rng.integers(low, high, shape, dtype, endpoint=True))
    if dtype.kind == "c":
        parts = [sample(rng, shape, float, edges=False) for _ in range(2)]
        return np.asarray(parts[0] + 1j * parts[1], dtype)
    data = np.asarray(rng.integers(-4, 5, shape) / 2, dtype)
    if edges and rng.random() < 0.7:
        odd = np.asarray(rng.random(shape) < 0.15)
        data[odd] = rng.choice(EDGES, odd.sum())
    return data


def all_placements(mesh: Sequence[int], ndim: int, dtype: Any) -> Iterator[tuple[Any, ...]]:
    plain = [sk.Replicate(), *map(sk.Shard, range(ndim))]
    yield from itertools.product(plain, repeat=len(mesh))
    for name, monoid in MONOIDS.items():
        if np.dtype(dtype).kind in monoid.kinds:
            for found in itertools.product([sk.Partial(name), *plain], repeat=len(mesh)):
                if sk.Partial(name) in found:
                    yield found


def ragged(rng: np.random.Generator, layout: Layout) -> Layout:
    """The same placements with random cuts, nesting orders and factors."""

    def factor(size: int, axes: Sequence[int]) -> Any:
        parts = math.prod(layout.mesh[axis] for axis in axes)
        inner = sorted(rng.integers(0, size, parts - 1, endpoint=True).tolist())
        return Dim.cut(axes, (0, *inner, size)).factors[0]

    dims = []
    for dim in layout.dims:
        axes = rng.permutation(dim.axes).astype(int).tolist()
        divisors = [n for n in range(2, dim.size) if dim.size % n == 0]
        if axes and divisors and rng.random() < 0.4:
            outer, split = int(rng.choice(divisors)), int(rng.integers(len(axes)))
            dims.append(Dim([factor(outer, axes[:split]), factor(dim.size // outer, axes[split:])]))
        else:
            dims.append(Dim([factor(dim.size, axes)]))
    return layout.with_dims(dims)


@operation
def place(mesh: sk.Mesh, terms: np.ndarray, layout: Layout) -> sk.Array:
    """An array laid out just so, without using the library's own movement.

    `terms` has one more dimension in front, with an entry for each term of a partial.
    """
    step = Task(_take_own, (Spec(layout, terms.dtype),))
    return sk.Array(mesh._program.emit(step, (), (terms, layout))[0])


def _take_own(worker: Any, _: object, terms: np.ndarray, layout: Layout) -> list[np.ndarray]:
    data = terms[parts_by_rank(layout.mesh, layout.partial)[worker.rank], ...]
    for d, dim in enumerate(layout.dims):
        own = dim.positions(layout.part(d, worker.rank), slice(None))
        data = np.take(data, np.asarray(own, np.intp), d)
    return [np.array(data, order="C")]


def random_array(
    rng: np.random.Generator,
    mesh: sk.Mesh,
    shape: Sequence[int],
    dtype: Any,
    placements: Any,
    edges: bool = True,
) -> tuple[sk.Array, np.ndarray]:
    """An array with those placements, whose partial terms are all different, and its value."""
    layout = Layout.of(mesh.shape, shape, placements)
    layout = ragged(rng, layout) if rng.random() < 0.6 else layout
    count = math.prod(mesh.shape[axis] for axis in layout.partial)
    terms = sample(rng, (count, *shape), dtype, edges)
    with np.errstate(all="ignore"):
        total = (
            MONOIDS[layout.monoid or "sum"].combine.reduce(terms, dtype=dtype)
            if count > 1
            else terms[0]
        )
    return place(mesh, terms, layout), np.array(total)


@operation
def shards_of(x: sk.Array) -> dict[int, np.ndarray]:
    """Every rank's own shard."""
    return x._program.ask(Task(_reply, replies=True), [x._get()])


def _reply(worker: Any, shards: list[np.ndarray]) -> None:
    worker.reply = np.array(shards[0])


def assert_matches(got: Any, want: Any, *, exact: bool = False, signed_zeros: bool = True) -> None:
    """Shapes and dtypes must be NumPy's. `exact` asks for its bits too, NaN payloads aside."""
    if isinstance(want, (tuple, list)):
        for own, theirs in zip(got, want, strict=True):
            assert_matches(own, theirs, exact=exact, signed_zeros=signed_zeros)
        return
    want = np.asarray(want)
    assert (got.shape, got.dtype) == (want.shape, want.dtype)
    got = got.to_numpy()
    if want.dtype.kind in "fc" and not exact:
        eps = 200 * float(np.finfo(want.dtype).eps)
        np.testing.assert_allclose(got, want, rtol=eps, atol=eps)
        return
    np.testing.assert_array_equal(got, want)
    if want.dtype.kind == "f" and signed_zeros:
        np.testing.assert_array_equal(
            np.signbit(got) | np.isnan(got), np.signbit(want) | np.isnan(want)
        )
