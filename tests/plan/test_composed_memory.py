"""Promise 5 for operations that are built from several others, on real memory."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import pytest
from footprint import Footprint, shard_bytes

import skerry as sk

pytestmark = pytest.mark.measured

SHAPE = (300_000, 30)  # 72 MB, so that it is never put whole on a worker

OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "pad": lambda x: np.pad(x, 2, "wrap"),
    "diff": lambda x: np.diff(x, 3, 0, prepend=0),
    "cov": lambda x: np.cov(x, rowvar=False),
}


def mean_of_three(block: np.ndarray) -> np.ndarray:
    return (np.roll(block, 1, 0) + block + np.roll(block, -1, 0)) / 3


LONG = [pytest.param(name, marks=pytest.mark.long) for name in ("pad", "diff")]


@pytest.mark.parametrize("name", [*LONG, "cov", "map_overlap"])
def test_it_stores_no_whole_temporary(roomy: sk.Mesh, name: str) -> None:
    data = np.random.default_rng(3).random(SHAPE)
    x = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))
    stencil = partial(sk.map_overlap, mean_of_three, depth=(1, 0), boundary="wrap")
    stencil(sk.ones((9, 9))).to_numpy()  # workers import this module, which is no array's memory
    with Footprint(roomy) as cost:
        result = OPERATIONS.get(name, stencil)(x)
    assert cost.added < shard_bytes(result) + 0.75 * shard_bytes(x)
    expected = OPERATIONS.get(name, mean_of_three)(data)
    assert abs(result.to_numpy() - expected).max() <= (1e-14 if name == "cov" else 0)


SERIES = (10_000_000,)
# A call, its operands' shapes, and the shards that it may add beyond its results.
STATISTICS: dict[str, tuple[Callable[..., Any], list[tuple[int, ...]], float]] = {
    "polyfit": (lambda x, y: np.polyfit(x, y, 1), [SERIES] * 2, 0.7),
    "weighted polyfit": (lambda x, y, w: np.polyfit(x, y, 2, w=w, cov=True), [SERIES] * 3, 0.9),
    "polyfit of a field": (
        lambda t, y: np.polyfit(t, y, 2, cov=True),
        [(500,), (500, 20_000)],
        0.5,
    ),
    "cov": (np.cov, [(1500, 8000)], 1),
    "square corrcoef": (np.corrcoef, [(3200, 3200)], 1.5),
    "lstsq": (lambda a, b: np.linalg.lstsq(a, b)[:2], [SHAPE, SHAPE[:1]], 0.5),
    "pinv": (np.linalg.pinv, [SHAPE], 0.5),
}


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=[pytest.mark.long] * (name != "polyfit")) for name in STATISTICS],
)
def test_fits_and_covariances_store_no_copy_of_the_data(roomy: sk.Mesh, name: str) -> None:
    call, shapes, shards = STATISTICS[name]
    data = list(map(np.random.default_rng(4).random, shapes))
    operands = list(map(sk.asarray, data))
    np.linalg.svdvals(sk.ones((9000, 40))).to_numpy()  # LAPACK's own pages are no array's memory
    with Footprint(roomy) as cost:
        found = call(*operands)
    expected = call(*data)
    found, expected = (x if isinstance(x, tuple) else (x,) for x in (found, expected))
    shard = max(map(shard_bytes, [*operands, *found]))
    assert cost.added < sum(map(shard_bytes, found)) + shards * shard
    for ours, theirs in zip(found, expected, strict=True):
        assert abs(ours.to_numpy() - theirs).max() <= 1e-10 * abs(theirs).max()


@pytest.mark.parametrize("how", ["apply_gufunc", "map_overlap"])
def test_functions_are_forgotten_once_they_have_run(roomy: sk.Mesh, how: str) -> None:
    x, table = sk.zeros(8), np.zeros(2**17)

    def looked_up(block: np.ndarray) -> Any:
        return block + table[0]

    with Footprint(roomy) as cost:
        for k in range(24):
            table[0] = k
            if how == "apply_gufunc":
                found = sk.apply_gufunc(looked_up, "()->()", x)
            else:
                found = sk.map_overlap(looked_up, x, depth=0)
            assert float(found.max()) == k
    assert cost.kept < 8 * table.nbytes


ORDER = np.random.default_rng(6).permutation(4000)
MOVES: dict[str, Callable[[Any], Any]] = {
    "columns": lambda x: x[:, ORDER],
    "chosen columns": lambda x: x[:, x[0] > 0.05],
    "nearly all": lambda x: x[x > 0.05],
    "chosen rows": lambda x: x[x[:, 0] > 0.05],
}


@pytest.mark.parametrize("name", MOVES)
def test_picking_elements_frees_a_source_that_is_dropped(roomy: sk.Mesh, name: str) -> None:
    data = np.random.default_rng(5).random((4000, 4000))
    held = [sk.asarray(data, placements=(sk.Shard(0), sk.Shard(1)))]
    shard, expected = shard_bytes(held[0]), MOVES[name](data)
    np.testing.assert_array_equal(MOVES[name](held[0]).to_numpy(), expected)
    np.testing.assert_array_equal(held[0].to_numpy(), data)  # one that is kept is unharmed
    with Footprint(roomy) as cost:
        result = MOVES[name](held.pop())
    assert cost.added < 0.8 * shard
    np.testing.assert_array_equal(result.to_numpy(), expected)
