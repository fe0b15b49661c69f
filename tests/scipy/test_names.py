"""SciPy's own names after `sk.compat.enable()`, and what the functions cost at real size."""

import pickle
import subprocess
import sys

import numpy as np
import pytest
import scipy.sparse.linalg
import xarray as xr
from scipy import interpolate, linalg, ndimage, signal, stats

import skerry as sk
from tests.scipy.comparing import field, same

SOS, KNOTS = signal.butter(4, 0.1, output="sos"), np.arange(20.0)
CALLS = [
    lambda x: signal.detrend(x, axis=0),
    lambda x: ndimage.gaussian_filter(x, 1),
    lambda x: stats.pearsonr(x, x[:, :1] ** 2),
    lambda x: stats.t.sf(x, 3),
    lambda x: stats.norm(x).interval(0.9),
    lambda x: interpolate.interp1d(KNOTS, x, axis=0)([1.5]),
    lambda x: interpolate.CubicSpline(KNOTS, x).derivative()([1.5]),
    lambda x: interpolate.CubicSpline(KNOTS, KNOTS**2)(x),
    lambda x: interpolate.make_interp_spline(KNOTS, x)(2.5),
    lambda x: linalg.svdvals(x),
    lambda x: scipy.sparse.linalg.lsqr(x, x[:, 0] ** 2, iter_lim=3),
]


@pytest.mark.parametrize("number", range(len(CALLS)))
def test_scipys_own_names(mesh, compat, number):
    x = field(20, 7)
    same(CALLS[number](sk.asarray(x)), CALLS[number](x))


def test_objects_stay_scipys_and_everything_is_put_back(mesh):
    before, x = (signal.welch, interpolate.CubicSpline.__init__), sk.asarray(field(20, 7))
    sk.compat.enable()
    try:
        spline = interpolate.CubicSpline(KNOTS, x)
        assert isinstance(spline, interpolate.CubicSpline) and spline.axis == 0
        assert pickle.loads(pickle.dumps(signal.welch)) is signal.welch
        same(signal.detrend(xr.DataArray(x)), signal.detrend(x.to_numpy()))
        mine = sk.apply_gufunc(lambda x: stats.norm.cdf(signal.detrend(x)), "(n)->(n)", x)
        same(mine, stats.norm.cdf(signal.detrend(x.to_numpy())))
    finally:
        sk.compat.disable()
    assert (signal.welch, interpolate.CubicSpline.__init__) == before
    assert type(ndimage.laplace(x)) is np.ndarray


SCRIPT = """
import os, sys
os.environ["SCIPY_ARRAY_API"] = "1"
import skerry as sk
sk.compat.enable()
assert "scipy" not in sys.modules
from skerry.scipy import special as ours
from skerry.scipy.signal import detrend
from scipy import signal, special, stats
with sk.Mesh((4, 4), dry_run=True, sandbox=False):
    x = sk.ones((10**8, 10))
    for result in detrend(x), signal.detrend(x), special.erf(x), ours.ndtr(x), stats.zscore(x):
        assert isinstance(result, sk.Array) and result.shape == x.shape
    import xarray
    assert special.erf(xarray.DataArray(x)).dims == ours.erf(xarray.DataArray(x)).dims
"""


def test_any_order_of_imports_and_lines_that_only_the_array_api_can_take():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)


RECORD = 14600, 3600, 7200
# Each call, and the most that it may move, as a share of the 3 TB.
LARGE = [
    (lambda x: signal.sosfiltfilt(SOS, signal.detrend(x, axis=0), axis=0), 1),
    (lambda x: signal.csd(x, x[:, :1, :1], axis=0)[1], 1.01),
    (lambda x: stats.ttest_ind(x[:7300], x[7300:], nan_policy="omit").pvalue, 1.01),
    (lambda x: stats.gamma.cdf(x, 2), 0),
    (lambda x: interpolate.CubicSpline(np.arange(14600), x)(np.arange(100.0)), 1),
    (lambda x: ndimage.gaussian_filter(x, (0, 3, 3), mode="wrap"), 0.1),
    (lambda x: ndimage.binary_opening(x > 0.5), 0.01),
    (lambda x: ndimage.label(x > 0.5)[0], 0.2),
]


@pytest.mark.filterwarnings("ignore::skerry.UpperBoundWarning")
@pytest.mark.parametrize("number", range(len(LARGE)))
def test_three_terabytes_are_planned(compat, tmp_path, number):
    call, share = LARGE[number]
    with sk.Mesh(
        (16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB", past_writes=True
    ) as mesh:
        sk.to_zarr(call(sk.random.default_rng(0).random(RECORD)), tmp_path / "result.zarr")
        assert mesh.stats().bytes_moved <= share * 8 * np.prod(RECORD)
