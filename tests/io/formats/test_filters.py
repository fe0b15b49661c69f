"""No way of writing a Zarr array lets its type or its filters spoil a value in silence."""

import dask.array
import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr.codecs.numcodecs
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.integrations.writing import store

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore:invalid value")


def refused():
    return pytest.raises(ValueError, match="cannot hold")


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("holder", [sk.asarray, np.asarray, dask.array.asarray])
@pytest.mark.parametrize(
    ("given", "lost"),
    [({"dtype": "i8", "astype": "i1"}, [400, 0]), ({"dtype": "f8"}, [np.nan, 1])],
)
def test_differences_are_stored_only_if_they_add_up(mesh, tmp_path, version, holder, given, lost):
    def data(values):
        own = holder(np.array(values, given["dtype"]))
        return xr.Dataset({"ours": ("x", sk.ones(len(values))), "v": ("x", own)})

    codec = (numcodecs if version == 2 else zarr.codecs.numcodecs).Delta(**given)
    how = {"v": {"filters": [codec], "chunks": (8,)}}  # The step down to its padding does not fit.
    data([0, 100, 200, 300]).to_zarr(path := tmp_path / "a.zarr", zarr_format=version, encoding=how)
    with refused():
        data(lost).to_zarr(path, append_dim="x")
    data([400, 500]).to_zarr(path, append_dim="x")
    assert_array_equal(xr.load_dataset(path).v, np.arange(6) * 100)


@pytest.fixture(params=["folder", "memory", "icechunk"])
def place(request, tmp_path):
    if request.param != "icechunk":
        return tmp_path / "a" if request.param == "folder" else {}
    icechunk = pytest.importorskip("icechunk")
    storage = icechunk.local_filesystem_storage(str(tmp_path))
    return icechunk.Repository.create(storage).writable_session("main").store


def test_a_region_does_not_shift_the_rest_of_its_chunk(mesh, place):
    codec = zarr.codecs.numcodecs.Delta(dtype="i8", astype="i1")
    target = zarr.create_array(place, data=np.arange(4) * 100, filters=[codec])
    with refused():
        store(sk.asarray([0, 1]), target, regions=(slice(2),))


def test_packing_is_checked_in_every_kind_of_store(mesh, place):
    codec = zarr.codecs.numcodecs.FixedScaleOffset(offset=0, scale=100, dtype="f8", astype="i2")
    target = zarr.create_array(place, data=np.ones(4), filters=[codec])
    with refused():
        store(sk.full(4, 400.0), target)
    assert_array_equal(target[:], 1)


@pytest.mark.parametrize(
    "codecs",
    [
        [numcodecs.Quantize(1, "f8", "f2")],
        [numcodecs.FixedScaleOffset(0, 10, "f8", "i2")],
        [numcodecs.FixedScaleOffset(0, 10, "f8", "i4"), numcodecs.Delta("i4", "i1")],
    ],
)
def test_a_new_arrays_filters_are_checked_too(mesh, tmp_path, codecs):
    sk.to_zarr(sk.asarray([1, 1.03]), tmp_path / "a", filters=codecs, zarr_format=2)
    with refused():
        sk.to_zarr(sk.asarray([1, 1e5]), tmp_path / "b", filters=codecs, zarr_format=2)


def test_store_wraps_nothing(mesh, place):
    target = zarr.create_array(place, shape=(4,), dtype="i2")
    store(sk.full(4, 3.5), target)
    with refused():
        store(sk.full(4, 40000), target)
    assert_array_equal(target[:], 3)


def test_nor_does_it_in_hdf5_or_netcdf(mesh, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as one, netCDF4.Dataset(tmp_path / "a.nc", "w") as other:
        other.createDimension("x", 4)
        for target in one.create_dataset("v", (4,), "i2"), other.createVariable("v", "i2", "x"):
            with refused():
                store(sk.full(4, 40000), target)
        target.scale_factor = 10.0  # netCDF4 now packs what it is given.
        store(sk.full(4, 40000), target)
        assert_array_equal(target[:], 40000)
