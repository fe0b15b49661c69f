"""Promise 5 for the operations whose movement depends on the data, on real memory."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from footprint import Footprint, shard_bytes

import skerry as sk

pytestmark = pytest.mark.measured

N = 9_000_000  # 72 MB, so that it is never put whole on a worker


def assign(x: sk.Array, index: sk.Array) -> sk.Array:
    found = x.copy()
    found[index] = x
    return found


OPERATIONS: dict[str, Callable[[sk.Array, sk.Array], Any]] = {
    "sort": lambda x, _: sk.sort(x),
    "sort backwards": lambda x, _: sk.sort(x, descending=True),
    "argsort": lambda x, _: sk.argsort(x),
    "unique": lambda x, _: sk.unique(x),
    "quantile": lambda x, _: sk.quantile(x, np.linspace(0, 1, 11)),
    "take from one worker": lambda x, index: x[index],
    "assign to one worker": assign,
    "mask": lambda x, index: x[index > 10],
    "searchsorted": lambda x, index: sk.searchsorted(index, index),
    "histogram": lambda x, index: sk.histogram(x, 100, weights=index)[0],
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_it_adds_its_result_and_under_one_shard(roomy: sk.Mesh, name: str) -> None:
    x, index = sk.sin(sk.arange(N)), sk.arange(N) // 4
    assert float(x.max()) < int(index.max())
    with Footprint(roomy) as cost:
        result = OPERATIONS[name](x, index)
    assert cost.added < shard_bytes(result) + shard_bytes(x)


def test_unique_of_a_narrow_type_makes_no_whole_array_of_positions(
    roomy: sk.Mesh, thorough: bool
) -> None:
    data = np.random.default_rng(5).integers(
        50_000, size=(8 if thorough else 2, N // 2), dtype="i4"
    )
    x = sk.asarray(data)
    with Footprint(roomy) as cost:
        values, firsts, counts = (y.to_numpy() for y in sk.unique(x, True, return_counts=True))
    assert (
        cost.added < shard_bytes(x) + 8 * 2**20
    )  # at this size, routing's buffers are at their floor
    expected = np.full(50_000, data.size)
    np.minimum.at(expected, data.ravel(), np.arange(data.size))
    assert (values == np.arange(50_000)).all() and (firsts == expected).all()
    assert (counts == np.bincount(data.ravel())).all()


def test_assignment_by_an_index_that_is_split_both_ways(roomy: sk.Mesh) -> None:
    side = 3000
    data, both = (
        np.random.default_rng(6).integers(side**2, size=(side, side)),
        (sk.Shard(0), sk.Shard(1)),
    )
    index, x = sk.asarray(data, placements=both), sk.zeros(side**2, int)
    values = sk.arange(side**2).reshape(side, side).redistribute(both[::-1])
    with Footprint(roomy) as cost:
        x[index] = values
    assert cost.added < 2 * shard_bytes(x)
    expected = np.zeros(side**2, int)
    expected[data.ravel()] = np.arange(side**2)
    assert (x.to_numpy() == expected).all()


SIDE = 4096
ALONG_THE_SPLIT_AXIS = {
    "sort": lambda xp, x: xp.sort(x, axis=0),
    "argsort": lambda xp, x: xp.argsort(x, axis=0),
    "rfft": lambda xp, x: xp.fft.rfft(x, axis=0),
    "fft": lambda xp, x: xp.fft.fft(x, axis=0),
    "gufunc": lambda xp, x: (
        np.sort(x, 0) if xp is np else sk.apply_gufunc(np.sort, "(n)->(n)", x, axis=0)
    ),
    "permutation": lambda xp, x: x[np.random.default_rng(0).permutation(SIDE)],
}


@pytest.mark.parametrize("name", ALONG_THE_SPLIT_AXIS)
def test_a_result_takes_the_place_of_an_operand_that_is_dropped(roomy: sk.Mesh, name: str) -> None:
    data, function = np.random.default_rng(0).random((SIDE, SIDE)), ALONG_THE_SPLIT_AXIS[name]
    data = data.view(complex) if name == "fft" else data
    x = sk.asarray(data, placements=[sk.Shard(0)] * 2)
    shard = shard_bytes(x)
    with Footprint(roomy) as cost:
        x = function(sk, x)
    assert cost.added < 0.75 * shard
    np.testing.assert_allclose(x.to_numpy(), function(np, data), rtol=0, atol=1e-9)
