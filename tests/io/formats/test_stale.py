"""A read gives what was opened, or raises, whatever has happened to the file or the folder."""

import contextlib
import os

import numpy as np
import psutil
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk

SKERRY = {"chunked_array_type": "skerry"}


def packed(value, scale):
    ds = xr.Dataset({"sst": (("t", "x"), np.full((4, 5), value))})
    ds.sst.encoding = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
    return ds


@pytest.mark.parametrize("is_opened_again", [False, True])
def test_a_replaced_netcdf_file_is_noticed_as_it_is_chunked(mesh, tmp_path, is_opened_again):
    path = tmp_path / "ocean.nc"
    packed(10.0, 0.5).to_netcdf(path)
    packed(20.0, 0.25).to_netcdf(tmp_path / "newer.nc")
    with xr.open_dataset(path) as old:
        assert old.chunk(**SKERRY).sst.mean() == 10
        os.replace(tmp_path / "newer.nc", path)
        with xr.open_dataset(path) as new:
            assert new.chunk(**SKERRY).sst.mean() == 20
            if not is_opened_again:
                new.close()
            with pytest.raises(sk.StoreError, match="replaced since it was opened"):
                old.chunk(**SKERRY)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.filterwarnings("ignore:Consolidated")
def test_so_is_a_zarr_store_which_may_grow_all_the_same(mesh, tmp_path, version):
    packed(10.0, 0.5).to_zarr(tmp_path, zarr_format=version)
    old, array = xr.open_zarr(tmp_path, chunks=None), zarr.open_array(tmp_path / "sst")
    packed(10.0, 0.5).to_zarr(tmp_path, append_dim="t")
    assert old.chunk(**SKERRY).sst.mean() == sk.open_zarr(array).mean() == 10
    packed(20.0, 0.25).to_zarr(tmp_path, mode="w", zarr_format=version)
    for use in (lambda: old.chunk(**SKERRY), lambda: sk.open_zarr(array)):
        with pytest.raises(sk.StoreError, match="replaced since it was opened"):
            use()


def test_a_store_with_a_relative_path_is_read_where_it_was_opened(mesh, tmp_path, monkeypatch):
    arrays = []
    for run in range(2):
        zarr.create_array(tmp_path / f"{run}/x", data=np.full(8, run + 1), chunks=(4,))
        monkeypatch.chdir(tmp_path / str(run))
        store = zarr.storage.WrapperStore(zarr.storage.LocalStore("x", read_only=True))
        arrays.append(sk.open_zarr(store))
    assert_array_equal(10 * arrays[0] + arrays[1], 12)


def test_a_file_that_was_read_in_chunks_is_not_left_locked(mesh, tmp_path):
    ds, path = packed(10.0, 0.5), tmp_path / "ocean.nc"
    ds.sst.encoding["chunksizes"] = 2, 5
    ds.to_netcdf(path)
    assert sk.open_netcdf(path, "sst").mean() == 10
    mesh.wait()
    ds.to_netcdf(path, mode="a")


def test_a_stopped_reader_of_netcdf_is_noticed_as_a_stuck_worker_is(tmp_path):
    ds, path = packed(10.0, 0.5), tmp_path / "ocean.nc"
    ds.to_netcdf(path, encoding={"sst": {"chunksizes": (2, 5)}})
    with sk.Mesh(1, deadline=5) as mesh:
        assert sk.open_netcdf(path, "sst").mean() == 10
        (reader,) = psutil.Process(mesh.workers[0].pid).children()
        reader.suspend()
        try:
            with pytest.raises(sk.MeshError, match="neither computed nor done I/O"):
                float(sk.open_netcdf(path, "sst").mean())
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                reader.kill()


def test_names_that_stay_on_the_driver_can_be_assigned_to(mesh, tmp_path):
    packed(10.0, 0.5).assign(name=("t", list("abcd"))).to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc", chunks={}, **SKERRY) as ds:
        ds["name"][1] = "z"
        assert list(ds["name"].values) == list("azcd")


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("way", ["copied over", "closed first", "moved aside"])
def test_no_way_of_replacing_a_file_gives_new_numbers_the_old_scale(mesh, tmp_path, engine, way):
    path, newer = tmp_path / "ocean.nc", tmp_path / "newer.nc"
    packed(10.0, 0.5).to_netcdf(path, engine=engine)
    packed(20.0, 0.25).to_netcdf(newer, engine=engine)
    with contextlib.ExitStack() as files:
        old = files.enter_context(xr.open_dataset(path, engine=engine))
        if way == "copied over":
            path.write_bytes(newer.read_bytes())
        else:
            old.close() if way == "closed first" else path.rename(tmp_path / "older.nc")
            newer.replace(path)
            files.enter_context(xr.open_dataset(path, engine=engine))
        with pytest.raises(sk.StoreError, match="replaced since it was opened"):
            old.isel(t=[0, 2]).chunk(**SKERRY)


def test_a_scale_that_the_user_has_corrected_is_no_sign_of_that(mesh, tmp_path):
    packed(10.0, 0.5).to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc", decode_cf=False) as raw:
        assert raw.chunk(**SKERRY).sst.mean() == 20
        raw.sst.attrs["scale_factor"] = 2.0
        assert xr.decode_cf(raw).chunk(**SKERRY).sst.mean() == 40
