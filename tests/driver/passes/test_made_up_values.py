"""Programs in which a stage once read memory that it had not been given."""

import numpy as np
import pytest
import zarr

import skerry as sk
from tests.support.stores import begun

OCEAN = np.random.default_rng(0).integers(1, 99, (2, 50, 180, 360)).astype(float)


@pytest.fixture(scope="module")
def square():
    """It has the default thresholds, at which shards have several tiles."""
    with sk.Mesh((2, 2)) as mesh:
        yield mesh


@pytest.mark.parametrize(
    "program",
    [
        lambda x: np.concatenate([x[0, ..., -1:], 2 * x[0]], axis=-1),
        lambda x: np.diff(x[0], axis=-1, prepend=x[0, ..., -1:] - 360),
        lambda x: np.concatenate([2 * x[0, :, -1:], x[0, :, :-1]], axis=1),
    ],
)
def test_a_halo_is_not_taken_through_a_split_dimension_of_length_one(square, program):
    np.testing.assert_array_equal(program(sk.asarray(OCEAN)).to_numpy(), program(OCEAN))


def test_a_cyclic_row_on_a_split_first_axis(square):
    a = np.random.default_rng(0).random((40, 3, 9000))
    x = sk.asarray(a, placements=(sk.Shard(0), sk.Shard(0)))
    got = np.concatenate([2 * x[-1:, 0], x[:-1, 0]]).to_numpy()
    np.testing.assert_array_equal(got, np.concatenate([2 * a[-1:, 0], a[:-1, 0]]))


@pytest.mark.parametrize(
    "view", [lambda i: i.T, lambda i: i[:, :70], lambda i: np.broadcast_to(i[0], (150, 150))]
)
def test_an_index_may_be_a_view(square, view):
    table = np.arange(200_000.0)
    index = np.random.default_rng(0).permutation(200_000)[: 150**2].reshape(150, 150)

    def program(table, index):
        picked = table[view(index)]
        np.add.at(table, view(index), picked)
        return picked, table

    ours = program(sk.asarray(table), sk.asarray(index))
    for got, want in zip(ours, program(table, index), strict=True):
        np.testing.assert_array_equal(got.to_numpy(), want)


def test_a_later_write_to_a_loaded_index_spares_an_earlier_assignment(tmp_path):
    def program(x, index):
        x[index] = 7
        index //= 2
        int(np.sort(index)[5])
        return x

    n = 2_000_000
    index = np.random.default_rng(0).permutation(n)
    zarr.create_array(tmp_path / "ones", data=np.ones(n, int), chunks=(n // 40,))
    with sk.Mesh(2, memory_limit="22 MiB", store=begun(f"file://{tmp_path}/store")):
        sk.save(sk.asarray(index), "index")
        got = program(sk.open_zarr(tmp_path / "ones"), sk.load("index")).to_numpy()
    np.testing.assert_array_equal(got, program(np.ones(n, int), index))


def test_a_nan_has_one_sign_however_little_is_read(square, tmp_path):
    zarr.create_array(tmp_path / "inf", data=np.full((600, 700), np.inf), chunks=(50, 700))

    def signs(is_read_first):
        with square.as_default():
            x = sk.open_zarr(tmp_path / "inf")
        anomaly = x - x.max(1, keepdims=True)
        if is_read_first:
            anomaly.to_numpy()
        return np.copysign(1, anomaly[3, :5]).to_numpy()

    np.testing.assert_array_equal(signs(False), signs(True))
