"""Promise 5 for operations that are built from several others, on real memory."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import pytest
from footprint import Footprint, shard_bytes

import skerry as sk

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
    stencil(sk.ones((9, 9)))  # the workers import this module, which is no array's memory
    with Footprint(roomy) as cost:
        result = OPERATIONS.get(name, stencil)(x)
        roomy._program.store_all()
    assert cost.added < shard_bytes(result) + 0.75 * shard_bytes(x)
    expected = OPERATIONS.get(name, mean_of_three)(data)
    assert abs(result.to_numpy() - expected).max() <= (1e-14 if name == "cov" else 0)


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
