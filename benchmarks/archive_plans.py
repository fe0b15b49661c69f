"""What dry runs plan to decode, spill and move for everyday analyses of archives of real size.

    python benchmarks/archive_plans.py [NAME ...]

The archives are empty Zarr stores, and the mesh is 4x4 under 4 GiB a worker. Each result is written
to Zarr. Sizes are in archives, and each analysis says how many its nature needs decoded.
"""

import logging
import sys
import tempfile
import warnings

import flox.xarray  # noqa: F401
import numpy as np
import xarray as xr
import zarr

import skerry as sk

ANALYSES = {}
LEVELS = np.arange(100, 1001, 25, dtype="f4")


def grid(ny, nx):
    return {"lat": np.linspace(-89.5, 89.5, ny), "lon": np.arange(nx) * 360 / nx}


def times(count, freq="D"):
    return {"time": xr.date_range("2001", periods=count, freq=freq)}


# Variables, coordinates and chunks: a year of hourly ERA5, and daily maps in two kinds of chunks.
ARCHIVES = {
    "air": ("uvwt", times(8760, "h") | {"level": LEVELS} | grid(721, 1440), (1, 37, 721, 1440)),
    "sst": (["sst"], times(3652) | grid(3600, 7200), (5, 1200, 2400)),
    "daily": (["sst"], times(14600) | {"zlev": [0.0]} | grid(3600, 7200), (1, 1, 3600, 7200)),
}


def analysis(archive, reads):
    return lambda function: ANALYSES.setdefault(function.__name__, (function, archive, reads))


def coslat(x):
    return np.cos(np.deg2rad(x.lat))


@analysis("sst", 2)
def daily_anomaly(ds):
    d = ds.sst.groupby("time.dayofyear")
    return (d - d.mean()).drop_vars("dayofyear")


@analysis("sst", 1.5)
def nino34(ds):
    box = ds.sst.sel(lat=slice(-5, 5), lon=slice(190, 240))
    m = box.groupby("time.month")
    i = (
        (m - m.mean())
        .weighted(coslat(box))
        .mean(("lat", "lon"))
        .rolling(time=150, center=True)
        .mean()
    )
    return (i / i.std()).drop_vars("month")


@analysis("sst", 1)
def annual_max_5day(ds):
    return ds.sst.rolling(time=5).mean().resample(time="YS").max()


@analysis("sst", 1)
def seasonal_weighted(ds):
    w = ds.time.dt.days_in_month
    w = w.groupby("time.season") / w.groupby("time.season").sum()
    return (ds.sst * w).groupby("time.season").sum("time").drop_vars("season")


@analysis("sst", 1)
def coarsened(ds):
    return ds.sst.coarsen(time=4, lat=4, lon=4, boundary="trim").mean()


@analysis("sst", 1)
def day_of_maximum(ds):
    return ds.sst.fillna(-99).argmax("time").astype("f4")


@analysis("sst", 1)
def fronts(ds):
    return (
        np.hypot(ds.sst.differentiate("lat"), ds.sst.differentiate("lon"))
        .astype("f4")
        .resample(time="MS")
        .mean()
    )


@analysis("sst", 1)
def hovmoeller(ds):
    return (
        ds.sst.sel(lat=slice(-60, 60)).weighted(coslat(ds)).mean("lat").resample(time="7D").mean()
    )


@analysis("sst", 1.2)
def composite(ds):
    i = ds.sst.sel(lat=slice(-5, 5), lon=slice(190, 240)).mean(("lat", "lon"))
    return ds.sst.where(i > i.mean()).mean("time") - ds.sst.where(i < i.mean()).mean("time")


@analysis("sst", 1)
def trend_map(ds):
    x = ds.sst.assign_coords(time=np.arange(ds.sizes["time"]) / 365.25)
    return x.polyfit("time", 1).polyfit_coefficients.sel(degree=1, drop=True)


@analysis("sst", 1)
def degree_heating_weeks(ds):
    hot = (ds.sst - 26).clip(min=0)
    return (hot.where(hot >= 1, 0).rolling(time=84).sum() / 7).astype("f4")


@analysis("sst", 1)
def monthly_variability(ds):
    return ds.sst.resample(time="MS").std().groupby("time.month").mean()


@analysis("sst", 1)
def zonal_bins(ds):
    return (
        ds.sst.groupby_bins("lat", np.arange(-90, 91, 10)).mean().mean("lon").drop_vars("lat_bins")
    )


@analysis("sst", 1)
def winter_means(ds):
    return ds.sst.sel(time=ds.time.dt.season == "DJF").groupby("time.year").mean()


@analysis("sst", 1)
def skill(ds):
    f, o = ds.sst.shift(time=10), ds.sst
    return xr.Dataset(
        {
            "rmse": np.sqrt(((f - o) ** 2).weighted(coslat(ds)).mean(("lat", "lon"))),
            "bias": (f - o).mean("time"),
        }
    )


@analysis("sst", 1)
def growing_sum(ds):
    return ((ds.sst.fillna(15) - 15).cumsum("time") / 3652).astype("f4")


@analysis("sst", 1)
def rolling_std(ds):
    return ds.sst.rolling(time=30, center=True, min_periods=15).std().isel(time=slice(15, -15))


@analysis("air", 0.5)
def wind_speed_diurnal(ds):
    return np.hypot(ds.u, ds.v).sel(level=850).groupby("time.hour").mean()


@analysis("air", 0.75)
def column_flux(ds):
    return xr.Dataset(
        {"a": (ds.u * ds.t).integrate("level"), "b": (ds.v * ds.t).integrate("level")}
    ).astype("f4")


@analysis("air", 1)
def eddy_energy(ds):
    e = ds[["u", "v"]] - ds[["u", "v"]].mean("time")
    return (0.5 * (e.u**2 + e.v**2)).mean(("time", "lon"))


@analysis("air", 0.25)
def daily_range(ds):
    d = ds.t.resample(time="D")
    return d.max() - d.min()


@analysis("air", 0.25)
def recentred(ds):
    return (
        ds.t.assign_coords(lon=(ds.lon + 180) % 360 - 180)
        .sortby("lon")
        .sel(lon=slice(-60, 60))
        .isel(lat=slice(None, None, -1))
    )


@analysis("air", 0.25)
def jet_latitude(ds):
    return ds.u.sel(level=250).mean("lon").idxmax("lat")


@analysis("air", 0.25)
def zonal_spectrum(ds):
    p = xr.apply_ufunc(
        lambda a: abs(np.fft.rfft(a)) ** 2,
        ds.u,
        input_core_dims=[["lon"]],
        output_core_dims=[["k"]],
        dask="parallelized",
        output_dtypes=["f4"],
        dask_gufunc_kwargs={"output_sizes": {"k": ds.sizes["lon"] // 2 + 1}},
    )
    return p.mean("time")


@analysis("daily", 1)
def global_mean_series(ds):
    return ds.sst.weighted(coslat(ds)).mean(("lat", "lon", "zlev"))


@analysis("daily", 2)
def netcdf_anomaly(ds):
    m = ds.sst.groupby("time.month")
    return (m - m.mean()).drop_vars("month")


@analysis("air", 1)
def all_std(ds):
    return ds.std("time")


@analysis("sst", 1)
def sst_histogram(ds):
    h, _ = np.histogram(ds.sst.data, bins=np.linspace(-5, 35, 41))
    return xr.DataArray(h, dims="bin").astype("f4")


@analysis("sst", 1)
def hot_days(ds):
    return (ds.sst > 25).groupby("time.year").sum().astype("f4")


@analysis("sst", 1)
def filled(ds):
    return ds.sst.where(ds.sst < 27).ffill("time", limit=5)


@analysis("sst", 1)
def to_monthly_interp(ds):
    return ds.sst.interp(time=xr.date_range("2001-01-15T12", periods=119, freq="30D"))


@analysis("sst", 1)
def seasonal_median(ds):
    return ds.sst.resample(time="MS").median()


@analysis("sst", 1)
def daily_quantile_series(ds):
    return ds.sst.quantile([0.1, 0.9], ("lat", "lon")).drop_vars("quantile")


@analysis("sst", 1)
def first_hot_day(ds):
    return (ds.sst > 25).resample(time="YS").map(lambda x: x.argmax("time")).astype("f4")


@analysis("sst", 1)
def each_year(ds):
    return xr.concat([ds.sst.sel(time=str(y)).mean("time") for y in range(2001, 2011)], "year")


@analysis("sst", 1)
def smoothed_maps(ds):
    return ds.sst.rolling(lat=5, lon=5, center=True, min_periods=1).mean()


@analysis("sst", 1)
def tendency(ds):
    return ds.sst.differentiate("time", datetime_unit="D").astype("f4")


@analysis("sst", 1)
def harmonic(ds):
    t = np.arange(ds.sizes["time"]) * 2 * np.pi / 365.25
    return xr.dot(
        ds.sst.fillna(0),
        xr.DataArray(
            np.stack([f(k * t) for k in (1, 2, 3) for f in (np.sin, np.cos)]), dims=("h", "time")
        ),
        dim="time",
    )


@analysis("sst", 2)
def skewness(ds):
    a = ds.sst - ds.sst.mean("time")
    return (a**3).mean("time") / a.std("time") ** 3


@analysis("sst", 2)
def anomaly_series(ds):
    m = ds.sst.groupby("time.month")
    c = ds.sst.sel(time=slice("2001", "2005")).groupby("time.month").mean()
    return (m - c).weighted(coslat(ds)).mean(("lat", "lon")).drop_vars("month")


@analysis("sst", 1)
def box_dropped(ds):
    return ds.sst.where((abs(ds.lat) < 20) & (ds.lon > 100), drop=True).mean("time")


@analysis("sst", 1)
def lon_periodic(ds):
    return ds.sst.roll(lon=ds.sizes["lon"] // 2, roll_coords=True).transpose("time", "lon", "lat")


@analysis("sst", 1)
def weekly_groups(ds):
    return ds.sst.groupby(ds.time.dt.isocalendar().week.astype(int)).max()


@analysis("sst", 1)
def quadratic_fit(ds):
    return (
        ds.sst.assign_coords(time=np.arange(ds.sizes["time"]) / 365.25)
        .polyfit("time", 2)
        .polyfit_coefficients
    )


@analysis("air", 0.25)
def to_levels(ds):
    return ds.t.interp(level=[225.0, 550, 775]).astype("f4")


@analysis("air", 0.25)
def hourly(ds):
    return ds.t.sel(level=500).resample(time="3h").interpolate("linear").astype("f4")


@analysis("air", 0.25)
def thickness(ds):
    return (ds.t * np.log(ds.level)).cumsum("level").astype("f4")


@analysis("air", 0.5)
def covariance(ds):
    return xr.cov(ds.v, ds.t, "lon").mean("time")


@analysis("air", 1)
def as_array(ds):
    return ds.to_dataarray().weighted(coslat(ds)).mean(("lat", "lon")).drop_vars("variable")


@analysis("air", 1)
def coarse_air(ds):
    return ds.coarsen(lat=2, lon=2, boundary="pad").mean()


@analysis("air", 0.25)
def storm_track(ds):
    v = ds.v.sel(level=300)
    return ((v - v.rolling(time=24, center=True).mean()) ** 2).mean("time")


@analysis("air", 0.25)
def diurnal_anomaly(ds):
    d = ds.t.resample(time="D")
    return (ds.t - d.mean().reindex(time=ds.time, method="ffill")).groupby("time.hour").mean()


def planned(name, folder):
    function, archive, reads = ANALYSES[name]
    with sk.Mesh(
        (4, 4), memory_limit="4 GiB", dry_run=True, sandbox=False, past_writes=True
    ) as mesh:
        ds = xr.open_zarr(f"{folder}/{archive}", consolidated=False, chunked_array_type="skerry")
        size, result = ds.nbytes, function(ds.drop_encoding())
        result = result.to_dataset(name="out") if isinstance(result, xr.DataArray) else result
        result.to_zarr(f"{folder}/out", mode="w", consolidated=False)
        del ds, result
        stats = mesh.stats()
    read, spilled, moved = (
        x / size for x in (stats.bytes_read, stats.bytes_spilled, stats.bytes_moved)
    )
    return f"decodes {read:.2f} (needs {reads:g}), spills {spilled:.2f}, moves {moved:.2f}"


def main(names):
    warnings.simplefilter("ignore")
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as folder:
        for archive, (variables, coords, chunks) in ARCHIVES.items():
            xr.Dataset(coords=coords).to_zarr(path := f"{folder}/{archive}", consolidated=False)
            options = {"chunks": chunks, "dimension_names": tuple(coords), "fill_value": np.nan}
            for name in variables:
                shape = tuple(map(len, coords.values()))
                zarr.create_array(path, name=name, shape=shape, dtype="f4", **options)
        for name in names or ANALYSES:
            print(f"{name:22}{planned(name, folder)}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
