"""Every function that may be given other blocks than `chunks` shows has NumPy's values on them."""

import functools
import importlib

import gcm_filters
import numpy as np
import pytest
import xarray as xr
import xrft
import xskillscore as xs
from xclim import atmos, ensembles
from xclim.compute import fire, run_length
from xclim.core.utils import lazy_indexing

from skerry.api import black_boxes, line_functions
from tests.compat.support import field
from tests.compat.test_xclim import weather
from tests.compat.test_xskillscore import ERRORS, MORE

ALONG = [(home, x) for home, own in line_functions.ALONG_AN_AXIS.items() for x in own.split()]
OPTIONS = {"percentile": {"q": 30}, "quantile": {"q": 0.3}, "move_exp": {"alpha": 0.3}}
OPTIONS |= {"gaussian": {"sigma": 2}, "uniform": {"size": 3}}


@pytest.fixture
def listed(mesh, monkeypatch):
    """Has every block count as large, and gathers the entries that the calls have matched."""
    entries, real = set(), line_functions.entry_of

    def entry_of(func, table):
        entries.add(entry := real(func, table))
        return entry

    monkeypatch.setattr(line_functions, "entry_of", entry_of)
    monkeypatch.setattr(black_boxes, "_are_large_and_unchosen", lambda *_: True)
    return entries


def check(example):
    expected = example(lambda x, **_: x)
    found = example(lambda x, **_: x.chunk(time=-1, chunked_array_type="skerry"))
    for ours, theirs in zip(found, expected, strict=True):
        assert ours.dtype == theirs.dtype
        np.testing.assert_allclose(ours.transpose(*theirs.dims), theirs, rtol=1e-6, atol=1e-9)


@pytest.mark.parametrize(("home", "name"), ALONG)
def test_a_function_along_an_axis(listed, home, name):
    function = getattr(importlib.import_module(home), name)
    options = {"axis": -1, **next((x for key, x in OPTIONS.items() if key in name), {})}
    fields = [field(k, time=12, lat=4, lon=6) for k in range(1 + ("nanco" in name))]
    if name != "detrend":  # It refuses a gap.
        fields[0][3, 1, 2] = np.nan
    line = np.shape(function(*(x.values[:, 0, 0] for x in fields), **options))
    how = {"input_core_dims": [["time"]] * len(fields), "output_core_dims": [["new"] * len(line)]}
    how |= {
        "dask": "parallelized",
        "dask_gufunc_kwargs": {"output_sizes": dict(zip(["new"], line))},
    }
    check(lambda on: [xr.apply_ufunc(function, *map(on, fields), kwargs=options, **how)])
    assert (home, name) in listed


@pytest.mark.parametrize(
    ("function", "options"),
    [
        (np.mean, {}),
        (np.mean, {"axis": 0}),
        (np.mean, {"axis": (-2, -1)}),
        (np.sort, {"axis": None}),
        (np.mean, {"axis": -1, "where": np.ones((4, 1), bool)}),
        (functools.partial(np.sort, axis=-1), {"axis": -2}),
        (functools.wraps(np.sort)(lambda x: x - x.mean()), {}),
    ],
)
def test_it_may_not_be_cut_along_another_axis_or_in_a_users_wrapper(function, options):
    assert not line_functions.treats_lines_alone(function, options, 1)


def scores(on):
    o, f = on(field(time=12, lat=4, lon=6)), on(field(1, time=12, lat=4, lon=6, member=5))
    named = [getattr(xs, name)(o, f.mean("member"), dim="time") for name in ERRORS + MORE.split()]
    return [
        *named,
        xs.spearman_r_eff_p_value(o, f.mean("member"), dim="time"),
        xs.crps_ensemble(o, f, dim="time"),
        xs.threshold_brier_score(o, f, 0.5, dim="time"),
        xs.rank_histogram(o, f, random_for_tied=False),
    ]


def spectra(on):
    maps = on(field(time=6, lat=16, lon=16).assign_coords(lat=np.arange(16), lon=np.arange(16)))
    vectors = on(field(time=6, lat=4, part=3))
    return [
        xrft.isotropic_power_spectrum(maps, dim=["lat", "lon"]),
        xr.cross(vectors, vectors[::-1].drop_vars("time"), dim="part"),
    ]


def filters(on):
    u, v = (on(field(k, time=6, lat=8, lon=8)) for k in range(2))
    scale = {"filter_scale": 3, "dx_min": 1}
    grid = gcm_filters.GridType.VECTOR_C_GRID
    ones = dict.fromkeys(gcm_filters.required_grid_vars(grid), field(lat=8, lon=8) * 0 + 1)
    return [
        gcm_filters.Filter(**scale).apply(u, ["lat", "lon"]),
        *gcm_filters.Filter(**scale, grid_type=grid, grid_vars=ones).apply_to_vector(
            u, v, ["lat", "lon"]
        ),
    ]


def climate(on):
    ds = weather(on)
    wet, first = ds.pr.sum("time").assign_attrs(units="mm/yr"), ds.tas.argmax("time")
    hours = on(280 + 4 * field(freq="h", time=96, lat=3, lon=4)).assign_attrs(ds.tas.attrs)
    members = ensembles.create_ensemble([ds[["tas"]] + k for k in range(3)])
    return [
        fire.griffiths_drought_factor(ds.pr, ds.pr),
        fire.keetch_byram_drought_index(ds.pr, ds.tasmax, wet),
        fire.drought_code(ds.tas, ds.pr, ds.lat),
        importlib.import_module("xclim.compute").chill_portions(hours, freq="D"),
        run_length.rle(ds.tas > 280),
        lazy_indexing(ds.tas, first, "time"),
        *atmos.growing_season_start(ds=ds).values(),
        *ensembles.ensemble_percentiles(members).values(),
    ]


EXAMPLES = {
    "scores": (scores, ("xskillscore", "properscoring")),
    "spectra": (spectra, ("xrft", "xarray")),
    "filters": (filters, ("gcm_filters",)),
    "climate": (climate, ("xclim",)),
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_the_functions_that_a_package_applies(listed, name):
    example, packages = EXAMPLES[name]
    check(example)
    table = line_functions.IN_PACKAGES.items()
    wanted = {(home, x) for home, own in table if home.startswith(packages) for x in own.split()}
    assert wanted - listed == set()


def test_every_package_in_the_list_has_an_example():
    packages = sum((packages for _, packages in EXAMPLES.values()), ())
    assert [home for home in line_functions.IN_PACKAGES if not home.startswith(packages)] == []
