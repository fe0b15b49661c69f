"""The tasks of Dask's operands run once, and as a client would run them."""

import contextlib
import os
import warnings

import dask
import dask.array as da
import distributed
import numpy as np
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


@case("wrong")
def dask_arrays_in_a_list_share_their_tasks():
    """P1."""
    draw = dask.delayed(lambda: np.random.default_rng().random(4))()
    noise = da.from_delayed(draw, (4,), float)
    pair = [noise, -noise]
    with sk.Mesh(2):
        assert_array_equal(sk.asarray(pair if TRIGGER else da.stack(pair)).sum(0), 0)


@case("promise", seconds=90)
def sparse_weights_that_dask_holds_are_not_sized_as_if_dense():
    """P177."""
    import sparse

    weights = xr.DataArray(sparse.eye(n := 200_000), dims=("old", "new"))
    if TRIGGER:
        weights = weights.chunk(chunked_array_type="dask")
    with sk.Mesh(2):
        maps = xr.DataArray(sk.ones((2, n)), dims=("time", "old"))
        assert float(xr.dot(maps, weights, dim="old").sum()) == 2 * n


def _client():
    how = {"n_workers": 1, "threads_per_worker": 2, "dashboard_address": None}
    return distributed.Client(host="127.0.0.1", **how)


@case("wrong")
def dask_operand_has_the_settings_of_its_clients_workers():
    """P1."""
    with sk.Mesh(2), _client() as client:
        client.run(lambda: os.environ.update(SCALE="3"))
        obs = da.ones(4).map_blocks(lambda x: x * float(os.environ.get("SCALE", "1")), dtype=float)
        assert_array_equal(sk.ones(4) + (obs if TRIGGER else obs.compute()), 4)


@case("promise")
def dask_operand_may_take_a_scattered_argument():
    """P41."""
    with sk.Mesh(2), _client() as client:
        obs = da.ones(4).map_blocks(np.multiply, client.scatter(np.full(4, 3.0)), dtype=float)
        assert_array_equal(sk.ones(4) + (obs if TRIGGER else obs.compute()), 4)


@case("wrong")
def dask_operand_that_reads_a_mesh_scalar_runs_each_task_once():
    """P1."""
    records = iter(np.arange(4.0).reshape(2, 2))
    first = da.from_delayed(dask.delayed(lambda: next(records))(), (2,), float)
    with sk.Mesh(2):
        bias = sk.ones(3).sum() if TRIGGER else 3
        obs = first.map_blocks(lambda x: x + float(bias), meta=np.ones(0))
        with contextlib.suppress(*[RuntimeError] * TRIGGER):
            assert_array_equal(sk.zeros(2) + obs, [3, 4])
        assert_array_equal(next(records), [2, 3])


@case("wrong")
def operand_from_a_replaced_store_is_refused_under_a_client():
    def publish(value, scale):
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -999}
        data = xr.Dataset({"sst": ("x", np.full(6, value))})
        data.to_zarr("obs.zarr", mode="w", encoding={"sst": packing})

    with sk.Mesh(1), _client(), contextlib.suppress(sk.StoreError):
        publish(10.0, 0.01)
        obs = xr.open_zarr("obs.zarr").sst.data
        publish(20.0, 0.1)
        assert_array_equal(sk.zeros(6) + obs, 10)


if __name__ == "__main__":
    main()
