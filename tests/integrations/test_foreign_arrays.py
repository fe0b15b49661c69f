"""Other libraries' arrays are read while the mesh is free, however they are given."""

from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import distributed
import h5py
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk

VALUES = np.arange(6.0)
USES = [
    "sk.asarray(other)",
    "sk.array(other, 'f4')",
    "sk.asarray([other, other])",
    "sk.asarray([x, other])",
    "sk.add(x, other)",
    "sk.matmul(x, other)",
    "sk.where(x > 2, x, other)",
    "sk.concat([x, other])",
    "sk.clip(x, max=other)",
    "sk.average(x, weights=other)",
    "sk.full(6, other)",
    "x.__setitem__(..., other) or x",
    "sk.apply_gufunc(lambda a, b: a + b, '(),()->()', x, other, output_dtypes=float)",
    "sk.map_overlap(lambda a, b: a + b, x, other, depth=1, dtype=float)",
    "sk.apply_along_axis(np.cumsum, 0, other)",
]


class Foreign:
    shape, dtype, ndim = VALUES.shape, VALUES.dtype, 1
    dims = ()  # as h5py's datasets have, though they are not xarray's

    def __init__(self, mesh):
        self.lock, self.were_locked = mesh._program.lock, []

    def __array__(self, dtype=None, copy=None):
        return self[...].astype(dtype)

    def __getitem__(self, key):
        with ThreadPoolExecutor(1) as pool:
            self.were_locked.append(not pool.submit(self.can_take_the_lock).result())
        return VALUES[key]

    def can_take_the_lock(self):
        return self.lock.acquire(timeout=5) and not self.lock.release()


@pytest.mark.parametrize("kind", ["bare", "dask", "xarray"])
@pytest.mark.parametrize("use", USES)
def test_another_thread_can_use_the_mesh_while_an_operand_is_read(mesh, use, kind):
    other = source = Foreign(mesh)
    if kind != "bare":
        other = da.from_array(source, -1, name=False, meta=np.empty(0))
        other = xr.Variable("x", other) if kind == "xarray" else other
    found, expected = (
        eval(use, globals(), {"x": sk.arange(6.0), "other": y}) for y in (other, VALUES)
    )
    assert source.were_locked and not any(source.were_locked)
    np.testing.assert_array_equal(np.asarray(found), expected.to_numpy(), strict=True)


@pytest.mark.parametrize("move", [sk.asarray, sk.array])
def test_a_moved_dask_array_keeps_its_chunks(mesh, move):
    assert move(da.arange(6, chunks=4), "f4").chunks == ((4, 2),)


def test_hdf5_converts_a_dataset_to_the_dtype_that_is_asked_for(mesh, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        counts = file.create_dataset("counts", data=[1, 300])
        assert sk.asarray(counts, "i1").tolist() == np.asarray(counts, "i1").tolist() == [1, 127]


@pytest.mark.parametrize(
    "write",
    [
        "sk.add(x, 1, out=stored)",
        "sk.clip(x, 0, 1, stored)",
        "sk.cumsum(x, out=stored)",
        "sk.copyto(stored, x)",
        "sk.putmask(stored, x > 0, x)",
    ],
)
def test_a_write_to_a_foreign_array_is_not_lost_in_a_copy(mesh, write):
    with pytest.raises(ValueError, match="read-only"):
        eval(write, globals(), {"x": sk.ones(6), "stored": zarr.zeros(6)})


def client():
    """Its worker has a process of its own, or later tests would take this one for a worker."""
    where = {"host": "127.0.0.1", "scheduler_port": 0, "dashboard_address": None}
    return distributed.Client(n_workers=1, threads_per_worker=1, **where)


@pytest.mark.long
def test_a_client_is_not_given_an_operand_that_reads_a_file(mesh, tmp_path):
    xr.Dataset({"v": ("x", VALUES)}).to_zarr(tmp_path, consolidated=False)
    ours = xr.DataArray(sk.ones(6), dims="x")
    with client():
        obs = xr.open_zarr(tmp_path, consolidated=False).v
        for use in (
            lambda: ours + obs,
            lambda: ours.data + da.from_zarr(tmp_path, "v"),
            lambda: xr.apply_ufunc(np.add, ours, obs, dask="parallelized"),
        ):
            with pytest.raises(sk.StoreError, match=r"Dask Client .* sk\.asarray"):
                use()
        for moved in sk.asarray(obs.data), sk.asarray(obs), obs.chunk(chunked_array_type="skerry"):
            np.testing.assert_array_equal(ours + moved, VALUES + 1)
        np.testing.assert_array_equal(ours + da.ones(6), 2)


@pytest.mark.long
def test_files_that_a_client_opens_follow_the_scripts_chunk_manager(mesh, tmp_path):
    for k in range(2):
        xr.Dataset({"v": ("x", VALUES + k)}, {"x": 6 * k + VALUES}).to_netcdf(tmp_path / f"{k}.nc")
    with (
        client(),
        xr.set_options(chunk_manager="skerry"),
        xr.open_mfdataset(str(tmp_path / "*.nc"), parallel=True) as data,
    ):
        assert isinstance(data.v.data, sk.Array) and data.v.sum() == 36
