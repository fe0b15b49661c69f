"""Awkward data, awkward layouts, and the comparison with NumPy."""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.driver.mesh import Mesh
from skerry.layout import MONOIDS, Dim, Layout, Partial, Replicate, Shard, Spec
from skerry.layout.layout import parts_by_rank
from skerry.plan.plans import Plan
from skerry.plan.steps import Task

EDGES = [np.nan, np.inf, -np.inf, 0.0, -0.0]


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
    plain: list[Any] = [Replicate(), *map(Shard, range(ndim))]
    yield from itertools.product(plain, repeat=len(mesh))
    for name, monoid in MONOIDS.items():
        if np.dtype(dtype).kind in monoid.kinds:
            for placements in itertools.product([Partial(name), *plain], repeat=len(mesh)):
                if Partial(name) in placements:
                    yield placements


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
def place(mesh: Mesh, terms: np.ndarray, layout: Layout) -> Array:
    """An array laid out just so, without using the library's own movement.

    `terms` has one more dimension in front, with an entry for each term of a partial.
    """
    plan = Plan("place", ())
    step = Task(partial(_take_own, terms, layout), (Spec(layout, terms.dtype),))
    return Array(mesh._program.run(plan.returning(plan.add(step)), ())[0])


def _take_own(terms: np.ndarray, layout: Layout, worker: Any, _: object) -> list[np.ndarray]:
    data = terms[parts_by_rank(layout.mesh, layout.partial)[worker.rank], ...]
    for d, dim in enumerate(layout.dims):
        positions = dim.positions(layout.part(d, worker.rank), slice(None))
        data = np.take(data, np.asarray(positions, np.intp), d)
    return [np.array(data, order="C")]


def _random_layout(
    rng: np.random.Generator, mesh: Mesh, shape: Sequence[int], placements: Any
) -> tuple[Layout, int]:
    """One with those placements, and its number of partial terms."""
    layout = Layout.of(mesh.shape, shape, placements)
    count = math.prod(mesh.shape[axis] for axis in layout.partial)
    return ragged(rng, layout) if rng.random() < 0.6 else layout, count


def random_array(
    rng: np.random.Generator,
    mesh: Mesh,
    shape: Sequence[int],
    dtype: Any,
    placements: Any,
    edges: bool = True,
) -> tuple[Array, np.ndarray]:
    """An array with those placements, whose partial terms are all different, and its value."""
    layout, count = _random_layout(rng, mesh, shape, placements)
    terms = sample(rng, (count, *shape), dtype, edges)
    combine = MONOIDS[layout.monoid or "sum"].combine
    with np.errstate(all="ignore"):
        total = combine.reduce(terms, dtype=dtype) if count > 1 else terms[0]
    return place(mesh, terms, layout), np.array(total)


def scattered_array(
    rng: np.random.Generator, mesh: Mesh, data: np.ndarray, placements: Any
) -> Array:
    """Exactly `data`, with those placements. Of a partial, each element is in a random term."""
    layout, count = _random_layout(rng, mesh, data.shape, placements)
    if not layout.monoid:
        return place(mesh, data[None], layout)
    holder = rng.integers(count, size=data.shape)
    identity = np.asarray(MONOIDS[layout.monoid].identity(data.dtype), data.dtype)
    terms = [np.where(holder == k, data, identity) for k in range(count)]
    return place(mesh, np.stack(terms), layout)


@operation
def shards_of(x: Array) -> dict[int, np.ndarray]:
    """Every rank's own shard."""
    return x._program.ask(Task(_reply, replies=True), [x._get()])


def _reply(worker: Any, shards: list[np.ndarray]) -> None:
    worker.reply = np.array(shards[0])


def require(condition: bool, complaint: str) -> None:
    """Like `assert`, but `python -O` does not remove it."""
    if not condition:
        raise AssertionError(complaint)


def assert_matches(got: Any, want: Any, *, exact: bool = False, signed_zeros: bool = True) -> None:
    """Shapes and dtypes must be NumPy's. `exact` asks for its bits too, NaN payloads aside."""
    if isinstance(want, (tuple, list)):
        for ours, theirs in zip(got, want, strict=True):
            assert_matches(ours, theirs, exact=exact, signed_zeros=signed_zeros)
        return
    want = np.asarray(want)
    require(
        (got.shape, got.dtype) == (want.shape, want.dtype),
        f"the result is {got.dtype}{list(got.shape)}, and should be {want.dtype}{list(want.shape)}",
    )
    got = got.to_numpy()
    if want.dtype.kind in "fc" and not exact:
        eps = 200 * float(np.finfo(want.dtype).eps)
        np.testing.assert_allclose(got, want, rtol=eps, atol=eps)
        return
    np.testing.assert_array_equal(got, want)
    if want.dtype.kind == "f" and signed_zeros:
        np.testing.assert_array_equal(*(np.signbit(x) | np.isnan(x) for x in (got, want)))
