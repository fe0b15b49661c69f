"""Files that are opened as copies of one like them must be just as xarray would have them."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_equal
from xarray.backends import NetCDF4DataStore

import skerry as sk
from skerry.integrations.xarray import alike

COUNT = alike.FEWEST
JOIN = {"combine": "nested", "concat_dim": "time", "data_vars": "minimal", "coords": "minimal"}
JOIN |= {"compat": "override", "join": "override"}
pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")


def write(path, k, change=None, form="NETCDF4"):
    def add(name, dtype, dims, elements, **attributes):
        x = file.createVariable(name, dtype, dims, fill_value=attributes.pop("fill", None))
        x[...] = elements
        x.setncatts(attributes)

    with netCDF4.Dataset(path, "w", format=form) as file:
        for name, size in {"time": None, "x": 3, "two": 2, "chars": 2}.items():
            file.createDimension(name, size)
        file.setncatts({"history": f"run {k}", "day": np.int16(k)})
        add("time", "f8", ["time"], [0, 1], units=f"days since {2000 + k}-01-01", bounds="ends")
        add("ends", "f8", ["time", "two"], [[0, 1], [1, 2]])
        add("x", "f4", ["x"], [1, 2, 3], units="m")
        add("depth", "f4", [], k // 2, positive="down")
        add("level", "i4", [], 7)
        add("stamp", "S1", ["time", "chars"], [["a", str(k)]] * 2)
        add("sst", "i2", ["time", "x"], [[k, -9, 2]] * 2, fill=-9, scale_factor=0.5, range=[k, 9])
        add("ice", "f4", ["time", "x"], np.full((2, 3), k), coordinates="depth", units="K")
        if change and k % 3 == 1:
            change(file)
    return path


@pytest.fixture
def by_xarray(monkeypatch):
    """The files that xarray has opened."""
    paths, original = [], NetCDF4DataStore.open

    def noting(path, **options):
        paths.append(path)
        return original(path, **options)

    monkeypatch.setattr(NetCDF4DataStore, "open", noting)
    return paths


def each_of(paths, manager, **options):
    parts = []

    def keep(dataset):
        parts.append(dataset)
        return dataset[["ice"]].drop_vars("time", errors="ignore")

    options = JOIN | options | {"chunked_array_type": manager, "preprocess": keep}
    with xr.open_mfdataset(paths, **options) as whole:
        return [(x.chunksizes["x"], x.compute()) for x in (*parts, whole)]


def check(paths, by_xarray, kinds, **options):
    ours = each_of(paths, "skerry", **options)
    assert len(by_xarray) == kinds
    for (chunks, got), (wanted, plain) in zip(ours, each_of(paths, "dask", **options), strict=True):
        xr.testing.assert_identical(got, plain)
        assert (chunks, got.encoding) == (wanted, plain.encoding)
        assert list(got.variables) == list(plain.variables)
        for name, x in plain.variables.items():
            assert_equal(got[name].encoding, x.encoding)
            assert (got[name].dtype, repr(got[name].attrs)) == (x.dtype, repr(x.attrs))


@pytest.mark.parametrize(
    ("form", "options"),
    [
        ("NETCDF4", {}),
        ("NETCDF3_CLASSIC", {}),
        ("NETCDF4", {"decode_cf": False}),
        ("NETCDF4", {"decode_times": False, "chunks": {"x": 2}}),
        ("NETCDF4", {"decode_coords": "all", "mask_and_scale": {"sst": False}}),
        ("NETCDF4", {"decode_times": xr.coders.CFDatetimeCoder(use_cftime=True)}),
        ("NETCDF4", {"drop_variables": ["ends", "sst"], "concat_characters": False}),
    ],
)
def test_xarray_opens_only_the_first(mesh, tmp_path, by_xarray, form, options):
    paths = [write(tmp_path / f"{k}.nc", k, form=form) for k in range(COUNT)]
    check(paths, by_xarray, 1, **options)


def test_bounds_follow_dates_that_were_dropped(mesh, tmp_path, by_xarray):
    paths = [write(tmp_path / f"{k}.nc", k) for k in range(COUNT)]
    check(paths, by_xarray, COUNT, drop_variables="time")


CHANGES = {
    "packing": (2, lambda file: file["sst"].setncattr("scale_factor", 0.25)),
    "packing's type": (2, lambda file: file["sst"].setncattr("scale_factor", np.float32(0.5))),
    "gaps": (2, lambda file: file["ice"].setncattr("missing_value", np.float32(4))),
    "calendar": (2, lambda file: file["time"].setncattr("calendar", "noleap")),
    "length": (2, lambda file: [file[x].__setitem__(2, 5) for x in ("time", "ends")]),
    "coordinates": (2, lambda file: file["ice"].setncattr("coordinates", "level")),
    "another variable": (2, lambda file: file.createVariable("new", "f4", ["x"])),
    "grid": (1, lambda file: file["x"].__setitem__(0, -1)),
    "hours": (1, lambda file: file["time"].setncattr("units", "hours since 1990-01-1")),
    "far dates": (4, lambda file: file["time"].setncattr("units", "days since 3000-01-01")),
}


@pytest.mark.parametrize("name", CHANGES)
def test_files_that_differ(mesh, tmp_path, by_xarray, name):
    kinds, change = CHANGES[name]
    check([write(tmp_path / f"{k}.nc", k, change) for k in range(COUNT)], by_xarray, kinds)


def test_preprocess_may_write_to_each_and_open_it_again(mesh, tmp_path):
    def change(dataset):
        dataset.level.values += 1
        dataset.ice.attrs["units"] += "!"
        again = {"chunks": {}, "chunked_array_type": "skerry", "decode_times": False}
        with xr.open_dataset(dataset.encoding["source"], **again) as raw:
            seen.append((int(dataset.level), dataset.ice.units, raw.time.dtype))
        return dataset

    seen, paths = [], [write(tmp_path / f"{k}.nc", k) for k in range(COUNT)]
    xr.open_mfdataset(paths, chunked_array_type="skerry", preprocess=change, **JOIN).close()
    assert seen == [(8, "K!", "f8")] * COUNT


def test_opening_reads_no_value_and_can_be_planned(mesh, tmp_path):
    def ice():
        with xr.open_mfdataset(paths, chunked_array_type="skerry", **JOIN) as opened:
            return opened.ice.data

    paths, before = [write(tmp_path / f"{k}.nc", k) for k in range(COUNT)], mesh.stats().bytes_read
    opened = ice()
    assert mesh.stats().bytes_read == before
    with sk.Mesh(mesh.shape, dry_run=True, sandbox=False):
        assert ice().chunks == opened.chunks


def test_each_is_watched(mesh, tmp_path):
    paths = [write(tmp_path / f"{k}.nc", k) for k in range(COUNT)]
    with xr.open_mfdataset(paths, chunked_array_type="skerry", **JOIN) as opened:
        write(tmp_path / "new", 99).replace(paths[5])
        assert_equal(opened.ice[8].values, 4)
        with pytest.raises(sk.StoreError, match=r"5\.nc:ice has changed since it was opened"):
            opened.ice[10].compute()


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_one_that_was_cut_short_is_refused_or_left_out(mesh, tmp_path, form):
    paths = [write(tmp_path / f"{k}.nc", k, form=form) for k in range(COUNT)]
    paths[5].write_bytes(paths[5].read_bytes()[:-9])
    with pytest.raises(OSError, match=r"5\.nc"):
        xr.open_mfdataset(paths, chunked_array_type="skerry", **JOIN)
    with xr.open_mfdataset(paths, chunked_array_type="skerry", errors="ignore", **JOIN) as opened:
        assert_equal(opened.ice[::2, 0].values, [0, 1, 2, 3, 4, 6, 7])
