"""A write never takes h5py's lock while it holds the mesh's. A thread that visits a file holds
h5py's, and may be waiting for the mesh."""

import h5netcdf
import h5py
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.api import files
from skerry.integrations import writing

VALUES = np.arange(8.0)


def by_h5py(x, path):
    with h5py.File(path, "w") as file:
        writing.store(x[::-1], file.create_dataset("v", (8,), "f8"), regions=(np.s_[::-1],))


def by_h5netcdf(x, path):
    with h5netcdf.File(path, "w") as file:
        file.dimensions = {"i": 8}
        writing.store(x, file.create_variable("v", ("i",), "f8"))


def by_xarray(x, path):
    xr.Dataset({"v": ("i", x)}).to_netcdf(path, engine="h5netcdf")


@pytest.mark.parametrize("write", [by_h5py, by_h5netcdf, by_xarray])
def test_another_thread_can_use_the_mesh_between_blocks(mesh, tmp_path, monkeypatch, write):
    assign, was_free, lock = files._assign, [], mesh._program.lock

    def watched(*arguments):
        is_free = not lock._is_owned() and lock.acquire(blocking=False)
        was_free.append(is_free)
        if is_free:
            lock.release()
        assign(*arguments)

    monkeypatch.setattr(files, "_assign", watched)
    monkeypatch.setattr(files, "_THROUGH_DRIVER", 32)
    write(sk.asarray(VALUES) + 1, tmp_path / "a.nc")
    assert was_free == [True, True]
    with h5py.File(tmp_path / "a.nc") as file:
        np.testing.assert_array_equal(file["v"], VALUES + 1)
