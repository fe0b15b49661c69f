"""A local file that another engine of xarray's opens is read at once, unless it is vouched for."""

import os
import threading

import netCDF4
import numpy as np
import pytest
import rioxarray
import xarray as xr
from numpy.testing import assert_array_equal
from xarray.core import indexing

import skerry as sk
from skerry.driver.data import transfers

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}
SHAPE = 40, 256, 512


def opened(path, lock=None, **options):
    """Each map is filled with the number of the process that read it."""

    class Maps(xr.backends.BackendArray):
        shape, dtype, held = SHAPE, np.dtype("f8"), lock

        def __getitem__(self, key):
            return np.broadcast_to(float(os.getpid()), SHAPE)[key.tuple]

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset({"v": (list("tyx"), indexing.LazilyIndexedArray(Maps()))})

    path.write_text("maps")
    return xr.open_dataset(path, engine=Engine, **options).v


@pytest.mark.parametrize("is_chunked_later", [False, True])
def test_workers_read_only_the_used_maps_if_it_is_unchanging(mesh, tmp_path, is_chunked_later):
    v = opened(tmp_path / "a.grib", unchanging=True, **({} if is_chunked_later else SKERRY))
    v = v.chunk(**SKERRY) if is_chunked_later else v
    before = mesh.stats().bytes_read
    assert float(v[7].max()) != os.getpid()
    assert 0 < mesh.stats().bytes_read - before <= v.nbytes // 4


def test_any_other_is_read_on_its_line(mesh, tmp_path):
    v = opened(tmp_path / "a.grib", **SKERRY)
    (tmp_path / "a.grib").unlink()
    assert isinstance(v.data, sk.Array) and v.min() == v.max() == os.getpid()


def test_or_is_refused_if_it_is_too_large(mesh, tmp_path, monkeypatch):
    monkeypatch.setattr(transfers, "_driver_room", lambda: 2**20)
    with pytest.raises(sk.PlanError, match="unchanging=True"):
        opened(tmp_path / "a.grib", **SKERRY)


def test_a_named_file_that_changes_before_it_is_chunked_raises(mesh, tmp_path):
    v = opened(tmp_path / "a.grib")
    (tmp_path / "a.grib").write_text("other maps")
    with pytest.raises(sk.StoreError, match="since it was opened"):
        v.chunk(**SKERRY)


def test_an_array_that_cannot_be_pickled_is_read_at_once(mesh, tmp_path):
    assert float(opened(tmp_path / "a.grib", threading.Lock(), **SKERRY).max()) == os.getpid()


def described(folder, **options):
    """A control file names those that have the values. Each is kept open, and may be absent."""

    class Days(xr.backends.BackendArray):
        shape, dtype = (3, 512, 1024), np.dtype("f8")

        def __init__(self):
            names = (str(folder / f"{day}.nc") for day in range(3))
            self.files = {
                x: xr.backends.CachingFileManager(netCDF4.Dataset, x, mode="r") for x in names
            }

        def __getitem__(self, key):
            def value(name):
                return float(self.files[name].acquire().value) if os.path.exists(name) else 0.0

            names = np.array(list(self.files))[key.tuple[0]]
            values = np.vectorize(value)(names)[..., None, None]
            return np.broadcast_to(values, names.shape + self.shape[1:])[..., *key.tuple[1:]]

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset({"v": (list("tyx"), indexing.LazilyIndexedArray(Days()))})

    return xr.open_dataset(folder / "a.ctl", engine=Engine, **options).v


def write_day(path, value):
    xr.Dataset(attrs={"value": value}).to_netcdf(f"{path}.new")
    os.replace(f"{path}.new", path)


@pytest.mark.parametrize("is_chunked_later", [False, True])
@pytest.mark.parametrize("change", ["replaced", "deleted", "added", "another"])
def test_a_change_to_an_engines_other_files_does_no_harm(mesh, tmp_path, change, is_chunked_later):
    (tmp_path / "a.ctl").write_text("three days")
    write_day(tmp_path / "0.nc", 1), write_day(tmp_path / "1.nc", 2)
    v = described(tmp_path).chunk(**SKERRY) if is_chunked_later else described(tmp_path, **SKERRY)
    assert v[0].max() == 1
    if change == "deleted":
        os.remove(tmp_path / "1.nc")
    else:
        write_day(tmp_path / {"replaced": "1.nc", "added": "2.nc"}.get(change, "out.nc"), 7)
    assert_array_equal(v.max(["y", "x"]), [1, 2, 0])
    now = {"replaced": [1, 7, 0], "deleted": [1, 0, 0], "added": [1, 2, 7]}.get(change, [1, 2, 0])
    assert_array_equal(described(tmp_path, **SKERRY).max(["y", "x"]), now)


def write_raster(path, value):
    coords = {"band": [1], "y": 50 - np.arange(64.0), "x": np.arange(96.0)}
    depth = xr.DataArray(value + np.arange(64 * 96.0).reshape(1, 64, 96), coords)
    depth.rio.write_crs(4326).rio.to_raster(path, tiled=True)
    return depth.values


WAYS = {
    "chunks": lambda path: rioxarray.open_rasterio(path, chunks=True),
    "later": lambda path: rioxarray.open_rasterio(path).chunk(y=16),
    "bands": lambda path: rioxarray.open_rasterio(path, chunks=16, band_as_variable=True).band_1,
    "engine": lambda path: xr.open_dataarray(path, engine="rasterio", chunks={}),
}


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("name", ["a.tif", "mosaic.vrt"])
def test_a_raster_keeps_the_values_of_its_opening(mesh, tmp_path, way, name):
    import rasterio.shutil

    values = write_raster(tmp_path / "a.tif", 0)
    rasterio.shutil.copy(tmp_path / "a.tif", tmp_path / "mosaic.vrt", driver="VRT")
    with xr.set_options(chunk_manager="skerry"):
        used, unread = WAYS[way](tmp_path / name), WAYS[way](tmp_path / name)
        assert isinstance(used.data, sk.Array)
        assert_array_equal(used.squeeze(), values[0])
        later = write_raster(tmp_path / "a.tif", 1)
        assert_array_equal(unread.squeeze(), values[0])
        assert_array_equal(WAYS[way](tmp_path / name).squeeze(), later[0])
