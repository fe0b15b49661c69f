"""xarray on our arrays against xarray on NumPy, with nothing gathered on the way."""

import subprocess
import sys

import iris_sample_data
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import skerry as sk
from tests.support.logged_store import LoggedStore

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Consolidated")
SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}


@pytest.fixture(scope="module")
def plain() -> xr.Dataset:
    rng, dims = np.random.default_rng(3), ("time", "lat", "lon")
    sst = 15 + 5 * rng.normal(size=(50, 7, 12))
    sst[rng.random(sst.shape) < 0.1] = sst[:, 2, 3] = np.nan
    time = pd.date_range("2001-01-01", periods=50, freq="17D")
    return xr.Dataset(
        {"sst": (dims, sst), "wind": (dims, rng.random(sst.shape, "f4"))},
        {
            "time": time,
            "lat": np.linspace(-60, 60, 7),
            "lon": np.arange(12) * 30.0,
            "issued": ("time", time + pd.Timedelta("1D")),
        },
    ).assign(depth=(dims[1:], rng.integers(0, 9, (7, 12))))


@pytest.fixture(scope="module")
def path(plain, tmp_path_factory):
    path = tmp_path_factory.mktemp("xarray") / "in.zarr"
    plain.to_zarr(path, encoding={"sst": {"chunks": (4, 7, 12)}, "wind": {"chunks": (20, 3, 5)}})
    return path


def by_month(x):
    return x.groupby("time.month")


def track(values):
    return xr.DataArray(values, dims="point")


def weights(ds):
    return np.cos(np.deg2rad(ds.lat))


def detrended(lines):
    return lines - np.nanmean(lines, -1, keepdims=True)


def on_lines(function, x, **options):
    return xr.apply_ufunc(function, x, input_core_dims=[["time"]], dask="parallelized", **options)


OPERATIONS = {
    "arithmetic": lambda ds: np.sqrt(ds.sst**2 + ds.wind) / (1 + ds.depth) - ds.lat,
    "dataset arithmetic": lambda ds: ds * 2 - ds.mean("lon"),
    "where": lambda ds: xr.where(ds.sst > 15, ds.sst, ds.wind).where(ds.depth > 2).fillna(0),
    "clip and round": lambda ds: ds.sst.clip(10, 20).round(1).astype("f4"),
    "full_like": lambda ds: xr.full_like(ds.sst, 2) + xr.zeros_like(ds.wind),
    "isin": lambda ds: ds.depth.isin([1, 2]),
    "sel": lambda ds: ds.sel(time="2002", lat=slice(-30, 50)).isel(lon=slice(None, None, -2)),
    "nearest": lambda ds: ds.sst.sel(lat=[33, -8, 33], lon=100, method="nearest"),
    "boolean": lambda ds: ds.sst.sel(time=ds.time.dt.season == "DJF"),
    "track": lambda ds: ds.sst.isel(lat=track([0, 5, 5]), lon=track([11, 2, 7])),
    "track in time": lambda ds: ds.sst.isel(time=track([9, 2]), lon=track([11, 2])),
    "reindex": lambda ds: ds.sst.reindex(lon=[-30.0, 0, 60]),
    "sortby": lambda ds: ds.sst.sortby("lat", ascending=False),
    "transpose and stack": lambda ds: ds.sst.T.stack(cell=("lat", "lon")).unstack(),
    "concat": lambda ds: xr.concat([ds.sst[:9], ds.sst[30:]], "time"),
    "chunk": lambda ds: ds.chunk(time=-1).unify_chunks().sst.chunk(lat=2).persist(),
    **{
        name: lambda ds, name=name: getattr(ds, name)("time")
        for name in ("sum", "mean", "std", "var", "min", "max", "count", "median", "cumsum")
    },
    "all dimensions": lambda ds: ds.sst.mean() + ds.sst.max(skipna=False).isnull(),
    "min_count": lambda ds: ds.sst.sum("time", min_count=45) + ds.wind.prod("time"),
    "argmax": lambda ds: ds.wind.argmax("time"),
    "idxmax": lambda ds: ds.sst.idxmax("lon"),
    "quantile": lambda ds: ds.sst.quantile([0.1, 0.9], "time"),
    "quantile of two dimensions": lambda ds: ds.wind.quantile(0.3, ["lat", "lon"], skipna=False),
    "climatology": lambda ds: by_month(ds).mean(),
    "anomaly": lambda ds: by_month(ds.sst) - by_month(ds.sst).mean(),
    "dataset anomaly": lambda ds: by_month(ds) - by_month(ds).mean(),
    "groupby std": lambda ds: ds.sst.groupby("time.season").std(),
    "groupby quantile": lambda ds: ds.sst.groupby("time.year").quantile(0.9),
    "groupby first": lambda ds: ds.sst.groupby("time.year").first(),
    "groupby map": lambda ds: ds.sst.groupby("time.season").map(lambda x: x - x.mean("time")),
    "groupby bins": lambda ds: ds.sst.groupby_bins("lat", [-90, -10, 10, 90]).sum(),
    "groupby regions": lambda ds: ds.sst.groupby((ds.lat + ds.lon > 99).rename("east")).mean(),
    "resample": lambda ds: ds.sst.resample(time="QS").mean(),
    "resample with gaps": lambda ds: ds.sst[:6].resample(time="10D").max(),
    "rolling": lambda ds: ds.sst.rolling(time=5, center=True, min_periods=2).mean(),
    "rolling std": lambda ds: ds.sst.rolling(time=4).std(),
    "rolling in two": lambda ds: ds.sst.rolling(lat=2, lon=3, min_periods=1).max(),
    "weighted": lambda ds: ds.sst.weighted(weights(ds)).mean(("lat", "lon")),
    "weighted by ours": lambda ds: ds.sst.weighted(ds.depth).std("lon"),
    "coarsen": lambda ds: ds.sst.coarsen(lon=3, time=4, boundary="trim").mean(),
    "coarsen padded": lambda ds: ds.sst.coarsen(lat=2, boundary="pad").sum(),
    "shift, roll, diff": lambda ds: ds.sst.shift(time=2).roll(lon=5).diff("lat"),
    "calculus": lambda ds: ds.wind.differentiate("lon").integrate("lat"),
    "dot": lambda ds: xr.dot(ds.wind, ds.wind, dim="time"),
    "corr": lambda ds: xr.corr(ds.sst, ds.wind, "time"),
    "ffill": lambda ds: (ds.sst.ffill("time", 1) if ds.sst.chunks else _filled(ds.sst)),
    "interp beside gaps": lambda ds: (
        ds.wind.astype(float).isel(time=0, lat=0).where(ds.lon != ds.lon[1]).interp(lon=ds.lon)
    ),
    "interp": lambda ds: ds.wind.astype(float).interp(lat=[-5.0, 12.0], lon=[45.0]),
    "interp in time": lambda ds: ds.sst[:4].resample(time="10D").interpolate(),
    "polyfit": lambda ds: ds.sst.polyfit("lon", 2).polyfit_coefficients,
    "numpy's reductions": lambda ds: np.sum(ds.wind) + np.max(ds.sst) * np.any(ds.depth),
    "apply_ufunc": lambda ds: on_lines(detrended, ds.sst, output_core_dims=[["time"]]),
    "apply_ufunc, vectorized": lambda ds: on_lines(np.ptp, ds.wind, vectorize=True),
    "apply_ufunc, allowed": lambda ds: xr.apply_ufunc(np.hypot, ds.sst, ds.wind, dask="allowed"),
}  # fmt: skip


def _filled(x):
    return x.fillna(x.shift(time=1))


@pytest.mark.parametrize("name", OPERATIONS)
def test_an_operation_matches_numpy_and_gathers_nothing(mesh, plain, path, downloads, name):
    found = OPERATIONS[name](xr.open_zarr(path, **SKERRY))
    assert max(downloads, default=0) <= 1
    for variable in found.values() if isinstance(found, xr.Dataset) else [found]:
        assert isinstance(variable.data, sk.Array)
    with xr.set_options(use_flox=False):
        expected = OPERATIONS[name](plain)
    xr.testing.assert_allclose(found.compute(), expected, rtol=2e-5, atol=1e-6)
    if isinstance(found, xr.DataArray):
        assert found.dtype == expected.dtype


def test_the_time_of_the_maximum_is_a_label_on_the_driver(mesh, plain, path, downloads):
    found = xr.open_zarr(path, **SKERRY).wind.idxmax("time")
    xr.testing.assert_equal(found.compute(), plain.wind.idxmax("time"))
    assert max(downloads) == found.size


def test_booleans_with_gaps_are_floats(mesh, plain, path, downloads):
    """xarray makes objects of NumPy's."""

    def gappy(x):
        warm = x > 0.5
        return warm.where(x.lat > 0), warm.shift(time=1), warm.reindex(lon=[-30.0, 0])

    found = gappy(xr.open_zarr(path, **SKERRY).wind)
    assert not downloads
    for ours, theirs in zip(found, gappy(plain.wind), strict=True):
        xr.testing.assert_identical(ours.compute(), theirs.astype(float))


def test_assigning_at_a_time_of_each_places_own(mesh, plain, path, downloads):
    found, expected = xr.open_zarr(path, **SKERRY).wind, plain.wind.copy()
    for x in (found, expected):
        x[{"time": x.argmax("time")}] = -x.max("time")
        x[{"lon": track([0, 3]), "lat": track([1, 1])}] = 7
    assert max(downloads, default=0) <= 1
    xr.testing.assert_equal(found.compute(), expected)


def test_equal_coordinates_are_compared_on_the_mesh(mesh, path, downloads):
    a, b = (xr.open_zarr(path, **SKERRY).set_coords("depth") for _ in range(2))
    assert isinstance(xr.merge([a.sst, b.wind], compat="no_conflicts").depth.data, sk.Array)
    assert "depth" in (a.sst + b.wind).coords and max(downloads) == 1
    assert "depth" not in (a.sst + b.wind.assign_coords(depth=b.depth + 1)).coords


def test_a_climatology_held_in_numpy(mesh, plain, path):
    found = by_month(xr.open_zarr(path, **SKERRY).sst) - by_month(plain.sst).mean()
    assert isinstance(found.data, sk.Array)
    xr.testing.assert_allclose(found.compute(), by_month(plain.sst) - by_month(plain.sst).mean())


@pytest.mark.parametrize("flox", ["installed", "absent"])
def test_a_fresh_script_needs_no_options(flox):
    script = f"""
import importlib.machinery, sys
if {flox!r} == "absent":
    find = importlib.machinery.PathFinder.find_spec
    hidden = lambda name, *more: None if name in ("dask", "flox") else find(name, *more)
    importlib.machinery.PathFinder.find_spec = hidden
import skerry as sk
if {flox!r} == "absent":
    import xarray
with sk.Mesh(2, shard_above=0):
    import xarray as xr
    x = xr.DataArray(sk.arange(12.0).reshape(6, 2), {{"k": ("t", [0, 1] * 3)}}, ("t", "y"))
    found = x.groupby("k").mean()
    assert isinstance(found.data, sk.Array) and found.values.tolist() == [[4, 5], [6, 7]]
    assert xr.get_options()["use_flox"] and bool(sys.modules.get("flox")) == ({flox!r} != "absent")
    assert {flox!r} != "absent" or "dask" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_printing_reads_nothing_and_selecting_reads_little(mesh, plain, path, downloads):
    store = LoggedStore(path)
    ds = xr.open_zarr(store, chunked_array_type="skerry")
    for shown in (ds, ds.sst, ds.sst[3:]):
        assert "Shard" in repr(shown) + shown._repr_html_()
    assert not downloads
    xr.testing.assert_equal(ds.sst.isel(time=[0, 9, 10]).compute(), plain.sst[[0, 9, 10]])
    assert sorted(key for key in store.keys("get") if "sst/c" in key) == [
        "sst/c/0/0/0",
        "sst/c/2/0/0",
    ]


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_real_netcdf(mesh, tmp_path, engine):
    path = f"{iris_sample_data.path}/ostia_monthly.nc"
    expected = xr.load_dataset(path)
    if engine == "scipy":
        expected.to_netcdf(path := tmp_path / "classic.nc", engine=engine)
        expected = xr.load_dataset(path, engine=engine)
    with xr.open_dataset(path, engine=engine, **SKERRY, from_array_kwargs={"mesh": mesh}) as ds:
        assert isinstance(ds.surface_temperature.data, sk.Array)
        xr.testing.assert_identical(ds.compute(), expected)
        ds.to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc"), expected)


def test_many_files_are_one_lazy_array(mesh, plain, tmp_path):
    by_step = {"sst": {"chunksizes": (1, 7, 12), "zlib": True, "_FillValue": -9}}
    for year, part in plain[["sst"]].groupby("time.year"):
        part.to_netcdf(tmp_path / f"{year}.nc", encoding=by_step)
    with xr.open_mfdataset(f"{tmp_path}/*.nc", chunked_array_type="skerry") as ds:
        (tmp_path / "2003.nc").unlink()
        xr.testing.assert_equal(ds.sst[40:2:-3].compute(), plain.sst[40:2:-3])
        with pytest.raises(sk.StoreError, match="is gone"):
            ds.sst.compute()


def test_chunking_what_is_already_open_or_in_memory(mesh, plain, path):
    lazy = xr.open_zarr(path, chunks=None)
    for pick in ({"time": slice(3, 30, 2), "lat": 1}, {"lon": [5, 1]}):
        for ds in (plain, lazy):
            found = ds.isel(pick).chunk(chunked_array_type="skerry")
            assert isinstance(found.sst.data, sk.Array)
            xr.testing.assert_identical(found.compute(), plain.isel(pick))


def test_to_zarr_appending_regions_and_packing(mesh, plain, path, tmp_path, downloads):
    ds, out = xr.open_zarr(path, **SKERRY), tmp_path / "out.zarr"
    ds.isel(time=slice(1, 22)).to_zarr(out)
    ds.isel(time=slice(22, None)).to_zarr(out, append_dim="time")
    (ds[["sst"]] * 0).isel(time=slice(5, 9)).drop_vars("issued").to_zarr(out, region="auto")
    packing = {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -9999, "chunks": (7, 3, 3)}
    ds.to_zarr(tmp_path / "packed.zarr", encoding={"sst": packing})
    assert not downloads
    expected = plain.copy(deep=True)
    expected.sst[5:9] *= 0
    xr.testing.assert_identical(xr.open_zarr(out, chunks=None), expected.isel(time=slice(1, None)))
    packed = xr.open_zarr(tmp_path / "packed.zarr", **SKERRY).compute()
    xr.testing.assert_allclose(packed, plain, atol=0.006)


def test_a_large_result_is_written_in_modest_chunks(mesh, tmp_path):
    xr.Dataset({"x": (("t", "y"), sk.ones((4001, 2500)))}).to_zarr(tmp_path / "x")
    written = zarr.open_array(tmp_path / "x/x")
    assert 2**16 <= np.prod(written.chunks) <= 2**20 and written[...].all()


def test_a_store_replaced_since_it_was_opened_is_refused(mesh, plain, tmp_path):
    plain.to_zarr(tmp_path / "x")
    ds = xr.open_zarr(tmp_path / "x", **SKERRY)
    (plain + 1).to_zarr(tmp_path / "x", mode="w")
    with pytest.raises(sk.StoreError, match="has changed"):
        ds.sst.mean().compute()


@pytest.mark.parametrize(
    "key",
    [
        {"lat": [1, 3], "lon": [5, 2]},
        {"time": np.arange(50) % 25 == 0, "lon": np.arange(12) > 9},
        {"time": 3, "lon": np.arange(7)},
        {"time": [4, 1], "lat": 2, "lon": slice(9, 2, -3)},
    ],
)
def test_assigning_by_several_lists_sets_every_combination(mesh, plain, path, key):
    found, expected = xr.open_zarr(path, **SKERRY).wind, plain.wind.copy()
    for x in (found, expected):
        x[key] = -x[key].variable
    xr.testing.assert_equal(found.compute(), expected)


@pytest.mark.parametrize("kind", ["zarr", "netcdf"])
def test_a_delayed_write_happens_when_it_is_computed(mesh, plain, path, tmp_path, kind):
    ds, out = xr.open_zarr(path, **SKERRY)[["wind"]], tmp_path / "out"
    delayed = getattr(ds, f"to_{kind}")(out, compute=False)
    assert not (out / "wind/c").exists()
    ds.wind[0] = 7
    delayed.compute()
    written = xr.load_dataset(out, engine="zarr" if kind == "zarr" else "netcdf4")
    xr.testing.assert_equal(written.wind, plain.wind)


def test_a_region_counted_from_the_end_through_the_driver(mesh):
    store, last = zarr.storage.MemoryStore(), {"t": slice(-2, None)}
    xr.Dataset({"x": ("t", np.zeros(6))}).to_zarr(store, encoding={"x": {"chunks": 2}})
    xr.Dataset({"x": ("t", sk.ones(2))}).to_zarr(store, region=last)
    assert zarr.open_array(store, path="x")[...].tolist() == [0, 0, 0, 0, 1, 1]


@pytest.mark.parametrize(
    "select",
    [
        lambda x: x.isel(time=[0, 1, 13, 14]),
        lambda x: x.isel(time=[13, 2], lat=3),
        lambda x: x.isel(time=slice(12, 16)).transpose("lon", "time", "lat"),
        lambda x: x.isel(time=track([1, 13]), lat=track([0, 6])),
    ],
)
def test_a_selection_from_a_file_raises_once_a_chunk_that_it_uses_has_gone(
    mesh, plain, tmp_path, select
):
    path = tmp_path / "in.zarr"
    plain.to_zarr(path, encoding={"wind": {"chunks": (4, 7, 12)}})
    lazy = select(xr.open_zarr(path, chunks=None)["wind"])
    first, second = (lazy.chunk({}, chunked_array_type="skerry").data for _ in range(2))
    (path / "wind/c/9/0/0").unlink()
    np.testing.assert_array_equal(first.to_numpy(), select(plain["wind"]))
    (path / "wind/c/3/0/0").unlink()
    with pytest.raises(sk.StoreError, match="is gone, in whole or part"):
        second.to_numpy()
