"""The kinds of call in xclim's documentation."""

import numpy as np
import pytest
import xarray as xr
import xclim
from xclim import atmos, ensembles
from xclim.compute import fire, run_length, stats
from xclim.core.calendar import percentile_doy

import skerry as sk
from tests.compat.support import check, examples, field


def weather(on):
    noise = field(freq="D", time=3 * 365, lat=3, lon=4)
    tas = 280 - 12 * np.cos(2 * np.pi * noise.time.dt.dayofyear / 365) + 3 * noise
    air = {"units": "K", "standard_name": "air_temperature"}
    rain = {"units": "mm/d", "standard_name": "lwe_precipitation_rate"}
    ds = xr.Dataset({"tas": tas, "tasmin": tas - 5, "tasmax": tas + 5})
    ds = ds.assign({name: x.assign_attrs(air) for name, x in ds.items()}).assign(
        pr=(4 * noise.clip(0)).assign_attrs(rain)
    )
    ds.lat.attrs.update(units="degrees_north", standard_name="latitude")
    return on(ds, lat=2)


def percentile(ds):
    warm = percentile_doy(ds.tasmax.sel(time=slice("2001", "2002")), per=90).sel(percentiles=90)
    return [atmos.tx90p(ds.tasmax, warm, freq="YS", bootstrap=b) for b in (False, True)]


def ensemble(ds):
    members = ensembles.create_ensemble([ds[["tas"]] + k for k in range(3)])
    return ensembles.ensemble_percentiles(members), ensembles.ensemble_mean_std_max_min(members)


def by_blocks(ds):
    with xclim.set_options(resample_map_blocks=True, check_missing="wmo"):
        return atmos.maximum_consecutive_dry_days(ds=ds, freq="MS")


@examples(
    {
        "indicators": lambda ds: (atmos.tg_mean(ds=ds, freq="YS"), atmos.frost_days(ds=ds)),
        "degree days": lambda ds: atmos.growing_degree_days(ds=ds, thresh="10 degC", month=[6, 7]),
        "spells": lambda ds: (
            atmos.heat_wave_frequency(ds=ds, thresh_tasmin="12 degC", thresh_tasmax="22 degC"),
            atmos.maximum_consecutive_dry_days(ds=ds),
            atmos.max_n_day_precipitation_amount(ds=ds, window=5),
        ),
        "seasons": lambda ds: (
            atmos.growing_season_length(ds=ds),
            atmos.last_spring_frost(ds=ds, thresh="0 degC"),
        ),
        "onset dates": lambda ds: (
            run_length.first_run(ds.tas > 290, 3, coord=True),
            run_length.first_run(ds.tas > 290, 3, coord="dayofyear"),
        ),
        "compiled by Numba": lambda ds: fire.griffiths_drought_factor(ds.pr, ds.pr),
        "percentiles": percentile,
        "return levels": lambda ds: stats.frequency_analysis(
            ds.tas, mode="max", t=10, dist="gumbel_r", freq="QS"
        ),
        "ensembles": ensemble,
        "by blocks": by_blocks,
        "calendars": lambda ds: (
            ds.tas.convert_calendar("360_day", align_on="year").resample(time="QS").mean()
        ),
    }
)
def test_xclim(mesh, downloads, example):
    check(lambda on: example(weather(on)), downloads)


def test_daily_percentiles_of_thirty_years_move_no_window(tmp_path):
    with sk.Mesh(
        (16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB", past_writes=True
    ) as mesh:
        x = sk.random.default_rng(0).random((10957, 720, 1440), placements=[sk.Shard(0)] * 2)
        days = {"time": xr.date_range("1990", periods=len(x))}
        sst = xr.DataArray(sk.rechunk(x.persist(), (1, -1, -1)), days, ["time", "lat", "lon"])
        sk.to_zarr(percentile_doy(sst, window=11, per=90).data, tmp_path / "threshold")
        cost = mesh.stats()
    assert cost.bytes_moved < 1.3 * x.nbytes and not cost.bytes_spilled


@pytest.mark.parametrize(
    ("name", "chunks"),
    [
        ("fire_season", {"lat": 2}),  # whose template has floats
        ("growing_season_start", {"time": 30}),
        *(
            pytest.param(name, {"time": 30}, marks=pytest.mark.long)
            for name in ("growing_season_end", "freshet_start", "frost_free_season_start")
        ),
    ],
)
def test_seasons_have_numpys_values_and_dtypes(mesh, downloads, name, chunks):
    def season(on):
        return getattr(atmos, name)(ds=weather(lambda ds, **_: on(ds, **chunks)))

    check(season, downloads, most=8)
