"""The kinds of call in xskillscore's documentation."""

import numpy as np
import scipy.stats
import xskillscore as xs

from tests.compat.support import check, examples, field

ERRORS = [
    "rmse",
    "mse",
    "mae",
    "me",
    "mape",
    "smape",
    "r2",
    "pearson_r",
    "pearson_r_p_value",
    "spearman_r",
    "linslope",
]
MORE = "median_absolute_error effective_sample_size pearson_r_eff_p_value spearman_r_p_value"
EDGES = np.array([-9, -0.5, 0.5, 9])


def mean(f):
    return f.mean("member")


def chance(f):
    return (f > 0).mean("member")


def contingency(o, f):
    table = xs.Contingency(o, mean(f), EDGES, EDGES, dim=["time", "lat"])
    scores = ["accuracy", "heidke_score", "peirce_score", "gerrity_score"]
    two = xs.Contingency(o, mean(f), EDGES[[0, 1, 3]], EDGES[[0, 1, 3]], dim="time")
    return table.table, [getattr(table, name)() for name in scores], two.hit_rate()


def seeded(function, *args, **options):
    np.random.seed(0)
    return function(*args, **options)


@examples(
    {
        "correlation": lambda o, f: (
            xs.pearson_r(o, mean(f), "time"),
            xs.crps_ensemble(o, f, dim="time"),
        ),
        "errors": lambda o, f: [
            getattr(xs, name)(o, mean(f), dim="time") for name in ERRORS + MORE.split()
        ],
        "weighted": lambda o, f: [
            getattr(xs, name)(
                o.where(o < 1),
                mean(f),
                dim=["lat", "lon"],
                skipna=True,
                weights=np.cos(o.lat / 60) + 0 * o.lon,
            )
            for name in ERRORS
        ],
        "accessor": lambda o, f: o.to_dataset().assign(f=mean(f)).xs.rmse("v", "f", dim="time"),
        "Gaussian": lambda o, f: xs.crps_gaussian(o, mean(f), f.std("member"), dim="time"),
        "quadrature": lambda o, f: xs.crps_quadrature(o[:2, :2, :2], scipy.stats.norm, dim="time"),
        "Brier": lambda o, f: (
            xs.brier_score(o > 0, chance(f), dim="time"),
            xs.brier_score(o > 0, f > 0, dim="time", fair=True),
            xs.threshold_brier_score(o, f, [0.1, 0.5], dim="time"),
        ),
        "RPS": lambda o, f: xs.rps(o, f, EDGES[1:3], dim="time"),
        "ranks": lambda o, f: xs.rank_histogram(o, f, dim=["time", "lat"]),
        "discrimination": lambda o, f: xs.discrimination(o > 0, chance(f), dim="time"),
        "reliability": lambda o, f: xs.reliability(o > 0, chance(f), dim=["time", "lat"]),
        "ROC": lambda o, f: xs.roc(o > 0, chance(f), np.linspace(0, 1, 5), dim="time"),
        "contingency": contingency,
        "comparison": lambda o, f: (
            xs.sign_test(f[0], f[1], o, time_dim="time", metric="mae")[:2],
            xs.halfwidth_ci_test(
                f[0].drop_vars("member"), f[1].drop_vars("member"), o, "mae", dim=[]
            ),
        ),
        "resampling": lambda o, f: (
            seeded(xs.resample_iterations, f, 3, "member"),
            seeded(xs.resample_iterations_idx, f, 3, "member"),
        ),
    }
)
def test_xskillscore(mesh, downloads, example):
    def inputs(on):
        o = field(time=20, lat=6, lon=8)
        return on(o, lat=5), on(field(1, member=5, time=20, lat=6, lon=8) + o, lat=5)

    check(lambda on: example(*inputs(on)), downloads, most=8)  # the edges of bins become labels


def test_tied_ranks_are_spread_evenly(mesh):
    forecasts = (0 * field(member=3, time=4000)).chunk(chunked_array_type="skerry")
    counts = seeded(xs.rank_histogram, forecasts.mean("member"), forecasts).values
    np.testing.assert_allclose(counts, 1000, rtol=0.15)
