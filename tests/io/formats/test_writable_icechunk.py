"""An Icechunk store that can be written is read as it was when it was opened."""

import icechunk.xarray
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk

VALUES = np.random.default_rng(0).random((6, 200))


@pytest.fixture(params=["disk", "memory"])
def writable(request, tmp_path):
    on_disk = icechunk.local_filesystem_storage(str(tmp_path))
    made = icechunk.Repository.create(
        on_disk if request.param == "disk" else icechunk.in_memory_storage()
    )
    first, data = made.writable_session("main"), xr.Dataset({"v": (("t", "x"), VALUES)})
    data.to_zarr(first.store, consolidated=False, encoding={"v": {"chunks": (2, 200)}})
    first.commit("The first days")
    return made.writable_session("main")


def test_earlier_changes_are_seen_and_later_ones_are_not(mesh, writable):
    stored = zarr.open_array(writable.store, path="v")
    stored[:] = VALUES + 1
    opened = xr.open_zarr(writable.store, consolidated=False, chunked_array_type="skerry")
    arrays = opened.v.data, sk.open_zarr(writable.store, "v"), sk.open_zarr(stored)
    stored[:] = 0
    for x in arrays:
        np.testing.assert_array_equal(x.to_numpy(), VALUES + 1)


def test_what_is_derived_can_be_written_back(mesh, compat, writable):
    opened = xr.open_zarr(writable.store, consolidated=False, chunked_array_type="skerry")
    icechunk.xarray.to_icechunk(opened.assign(v=opened.v + 1, w=2 * opened.v), writable, mode="a")
    writable.commit("More")
    found = xr.open_zarr(writable.store, consolidated=False, chunks=None)
    np.testing.assert_array_equal([found.v, found.w], [VALUES + 1, 2 * VALUES])
