"""A worker that was given up during a write may wake, and write to what it still has open."""

import os

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.api import files

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")
DATA = np.arange(2.0**18).reshape(4, -1)


@pytest.fixture(params=[False, True])
def succeeded(request):
    return request.param


@pytest.fixture
def written_by_workers(monkeypatch, tmp_path, succeeded):
    """Whether a path is one that was there as the workers ended. Meanwhile a replacement may have
    taken over, which `mesh.recoveries` has yet to count."""
    held, replacements, write = [], [], files.sinks.write

    def watched(*jobs):
        receipts = write(*jobs)
        held.extend(os.open(path, os.O_PATH) for path in tmp_path.rglob("*") if _is_data(path))
        replacements.extend([None] * succeeded)
        return receipts

    monkeypatch.setattr(files.sinks, "write", watched)
    monkeypatch.setattr(sk.Mesh, "_turnover", property(lambda _: len(replacements)))
    yield lambda path: any(os.path.samestat(path.stat(), os.fstat(x)) for x in held)
    for descriptor in held:
        os.close(descriptor)


def _is_data(path):
    return path.name == "c" or path.suffix == ".nc"


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT"])
def test_a_netcdf_draft_is_copied(mesh, tmp_path, written_by_workers, succeeded, format):
    data = xr.Dataset({"v": (("t", "x"), sk.asarray(DATA))})
    data.to_netcdf(path := tmp_path / "a.nc", format=format, engine="netcdf4")
    assert written_by_workers(path) != succeeded
    assert_array_equal(xr.load_dataset(path).v, DATA)


def test_an_added_array_gets_new_folders(mesh, tmp_path, written_by_workers, succeeded):
    xr.Dataset().to_zarr(path := tmp_path / "a.zarr")
    xr.Dataset({"v": (("t", "x"), sk.asarray(DATA))}).to_zarr(path, mode="a")
    assert written_by_workers(path / "v/c") != succeeded
    assert_array_equal(xr.load_dataset(path).v, DATA)
