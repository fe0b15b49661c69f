"""Movements that can release their source only once its slices are composed with them."""

import numpy as np
import pytest

import skerry as sk
from tests.driver.passes.support import SHARD, planned, stored


def reversed_in_place(x):
    x[:] = x[::-1]
    return x


def assigned_then_sliced(x):
    """The source is as large as what is wanted of the result, but covers only half of that."""
    source = x[600:] + 1
    np.asarray(source)
    x[: len(source)] = source
    return x[300 : 300 + len(source)]


MOVES = [lambda x: np.concatenate([x[len(x) // 2 :], x[: len(x) // 2]]), reversed_in_place]
STRIDED = [lambda x: np.concatenate([x[::-2], x[-2::-2]])]


@pytest.mark.parametrize("move", MOVES)
def test_a_dropped_source_is_released_as_it_is_sent(dry, move):
    x = move(stored(dry))
    assert planned(dry, x).peak < 0.6 * SHARD


@pytest.mark.parametrize("move", [*MOVES, *STRIDED, assigned_then_sliced])
def test_the_elements_are_numpys(mesh, move):
    data = np.random.default_rng(0).random((1203, 701))
    x = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))
    np.testing.assert_array_equal(move(x).to_numpy(), move(data))


def test_a_level_that_was_just_assigned_is_read_from_its_value(meshes):
    def integrated(xp, rho):
        total = xp.zeros_like(rho)
        for k in range(1, 9):
            total[k] = total[k - 1] + 0.5 * rho[k]
            total[k, ::2] = total[k, ::-2] - total[k - 1, ::2]
        return total

    rho = np.random.default_rng(0).random((9, 301, 207))
    got = integrated(sk, sk.asarray(rho, device=meshes((2, 3))))
    np.testing.assert_array_equal(got.to_numpy(), integrated(np, rho))
