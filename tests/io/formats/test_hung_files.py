"""One file stops answering in the middle of a write, while its folder goes on."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr.storage._local
from xarray.backends.netCDF4_ import NetCDF4ArrayWrapper

import skerry as sk
from skerry.io.formats.publishing import publish_steps


def ocean():
    return xr.Dataset({"sst": ("x", sk.ones(4))}, {"x": np.arange(4)})


@pytest.mark.measured
@pytest.mark.parametrize(
    ("method", "owner", "call"),
    [
        ("to_netcdf", shutil, "copyfile"),
        ("to_netcdf", xr.backends.CachingFileManager, "_acquire_with_cache_info"),
        ("to_netcdf", NetCDF4ArrayWrapper, "__setitem__"),
        ("to_netcdf", xr.backends.CachingFileManager, "close"),
        ("to_zarr", zarr.storage._local, "_put"),
        ("to_zarr", os, "fsync"),
    ],
)
def test_a_write_that_hangs_at_one_file_raises_and_is_never_published(
    mesh, tmp_path, monkeypatch, method, owner, call
):
    def hang(*arguments, **options):
        if deferred_task := publish_steps._current.get():
            deferred_tasks.append(deferred_task)
            monkeypatch.setattr(publish_steps, "PATIENCE", 0.5)
            thaw.wait()
        return real(*arguments, **options)

    write = getattr(xr.Dataset, method)
    write(old := xr.Dataset({"ice": ("y", np.zeros(2))}), path := tmp_path / "ocean")
    real, thaw, deferred_tasks = getattr(owner, call), threading.Event(), []
    monkeypatch.setattr(owner, call, hang)
    with ThreadPoolExecutor() as pool:
        try:
            with pytest.raises(sk.StoreError, match=r"a file .* has not answered .* given up"):
                pool.submit(write, ocean(), path, mode="a").result(30)
        finally:
            thaw.set()
    deferred_tasks[0].outlast()
    with xr.open_dataset(path, engine="zarr" if method == "to_zarr" else None) as found:
        xr.testing.assert_identical(found, old)


@pytest.mark.measured
def test_a_file_may_take_as_long_to_sync_as_a_slow_upload_would(mesh, tmp_path, monkeypatch):
    def upload(descriptor):
        if os.path.isfile(descriptor):
            with monkeypatch.context() as patch:
                patch.setattr(publish_steps, "PATIENCE", 0.5)
                time.sleep(3)

    monkeypatch.setattr(publish_steps, "_SLOWEST", 10)
    monkeypatch.setattr(os, "fsync", upload)
    ocean().to_netcdf(tmp_path / "ocean.nc")
    assert xr.load_dataset(tmp_path / "ocean.nc").sst.sum() == 4
