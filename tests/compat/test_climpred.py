"""The kinds of call in climpred's documentation."""

import climpred
import numpy as np
import pytest
import xarray as xr

from tests.compat.support import check, examples, field


@pytest.fixture(autouse=True)
def offline(monkeypatch):
    """climpred would download a table of standard names, only to set attributes from it."""
    accessor = "cf_xarray.accessor.CFAccessor.add_canonical_attributes"
    monkeypatch.setattr(accessor, lambda self, **options: self._obj)


def years(start, count):
    return xr.date_range(start, periods=count, freq="YS", use_cftime=True)


def ensemble(on, kind):
    space = {"lat": 4, "lon": 6}
    forecasts = field(init=12, lead=3, member=4, **space).to_dataset()
    forecasts = forecasts.assign_coords(
        init=years("1990", 12), lead=("lead", [1, 2, 3], {"units": "years"})
    )
    truth = field(1, time=20, **space).assign_coords(time=years("1988", 20)).to_dataset()
    free = field(2, member=4, time=20, **space).assign_coords(time=truth.time).to_dataset()
    found = kind(on(forecasts, lat=2))
    if kind is climpred.PerfectModelEnsemble:
        return found.add_control(on(truth, lat=2))
    return found.add_observations(on(truth, lat=2)).add_uninitialized(on(free, lat=2))


def verify(e, metric="rmse", comparison="e2o", dim="init", alignment="same_verifs", **options):
    return e.verify(metric=metric, comparison=comparison, dim=dim, alignment=alignment, **options)


def bootstrap(e, **options):
    np.random.seed(0)
    return e.bootstrap(metric="rmse", dim="init", iterations=4, **options)


REFERENCES = ["persistence", "climatology", "uninitialized"]
METRICS = [
    "mse",
    "mae",
    "nmse",
    "msess",
    "pearson_r_p_value",
    "spearman_r",
    "uacc",
    "bias_slope",
    "std_ratio",
]


@examples(
    {
        "skill": lambda e: verify(e, "acc"),
        "references": lambda e: verify(e, reference=REFERENCES),
        "metrics": lambda e: [verify(e, name) for name in METRICS],
        "alignments": lambda e: [verify(e, alignment=a) for a in ("same_inits", "maximize")],
        "probabilistic": lambda e: [
            verify(e, "crps", "m2o", ["member", "init"]),
            verify(e, "crpss", "m2o", ["member", "init"]),
            verify(e, "brier_score", "m2o", ["member", "init"], logical=lambda x: x > 0),
            verify(e, "rps", "m2o", ["member", "init"], category_edges=np.array([-0.5, 0.5])),
        ],
        "bias": lambda e: [
            verify(e.remove_bias(how=how, alignment="same_verifs"))
            for how in ("additive_mean", "multiplicative_std")
        ],
        "smoothing": lambda e: verify(e.smooth({"lead": 2}) - 1),
        "seasonality": lambda e: verify(
            e.remove_seasonality().map(climpred.stats.rm_poly, dim="init", deg=1)
        ),
        "bootstrap": lambda e: bootstrap(
            e, comparison="e2o", alignment="same_verifs", reference=REFERENCES
        ),
    }
)
def test_hindcasts(mesh, downloads, example):
    check(lambda on: example(ensemble(on, climpred.HindcastEnsemble)), downloads)


@examples(
    {
        "skill": lambda e: e.verify(metric="rmse", comparison="m2e", dim=["init", "member"]),
        "comparisons": lambda e: [
            e.verify(metric="acc", comparison=c, dim=["init", "member"], reference="persistence")
            for c in ("m2m", "m2c")
        ],
        "bootstrap": lambda e: bootstrap(e, comparison="e2c"),
    }
)
def test_perfect_models(mesh, downloads, example):
    check(lambda on: example(ensemble(on, climpred.PerfectModelEnsemble)), downloads)
