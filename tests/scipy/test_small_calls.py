"""What SciPy did by reading a small array still works once its names come to us."""

import pickle

import numpy as np
import pytest
from scipy import interpolate, ndimage, signal, special, stats
from scipy.sparse import csc_array, linalg

import skerry as sk
from tests.scipy.comparing import field, same

X, T = field(12, 5), np.arange(12.0)
A = csc_array(np.diag(T + 1))


def lenient(made):
    made.bounds_error = False
    return made([-1, 2.5])


def preconditioned(x):
    inverse = linalg.LinearOperator(A.shape, linalg.spilu(A).solve)
    return linalg.gmres(A, x[:, 0], M=inverse)[0]


READ = [
    lambda x: interpolate.CubicSpline(T, x).c,
    lambda x: interpolate.CubicSpline(T, x, bc_type=((1, X[0]), (2, X[1])))(3.5),
    lambda x: interpolate.interp1d(T, x, axis=0, bounds_error=False, fill_value=(x[0], x[1]))(-1),
    lambda x: interpolate.splev([1.5], interpolate.make_interp_spline(T, x[:, 0])),
    lambda x: pickle.loads(pickle.dumps(interpolate.CubicSpline(T, x[:, 0] - 0.5))).roots(),
    lambda x: ndimage.binary_dilation(x > 1, iterations=-1, mask=x > 0.4),
    lambda x: ndimage.mean(x * 1j),
    lambda x: signal.fftconvolve(x[:, :1], X[:3], "same", axes=0),
    lambda x: signal.welch(x, detrend=lambda s: s - s.mean(), nperseg=8, axis=0)[1],
    lambda x: special.factorial((x * 9).astype(int), exact=True),
    lambda x: stats.chisquare(x, ddof=X[0]).pvalue,
    lambda x: stats.kstest(x[:, 0], stats.norm(x.mean(), x.std()).cdf).pvalue,
    lambda x: stats.norm.cdf(x[:0]),
    lambda x: stats.poisson_binom.pmf(3, x[:, 0] / 2),
    lambda x: stats.ttest_1samp([x[0, 0], x[1, 0], x[2, 0]], 0).pvalue,
    lambda x: stats.ttest_ind(x[:, 0], np.ma.masked_greater(X[:, 1], 0.7)).pvalue,
    preconditioned,
]
SPREAD = [
    lambda x: interpolate.CubicSpline(T, x[[*range(11), 0]], bc_type="periodic")([3.5, 40]),
    lambda x: lenient(interpolate.interp1d(T, x, axis=0)),
    lambda x: signal.convolve2d(x, X[:4, :3], "same", "circular"),
    lambda x: stats.kstest(x, "logistic", args=(x.mean(), x.std())).pvalue,
    lambda x: stats.tmean(x + 10, (10.2, 11), axis=0),
    lambda x: stats.tstd(x * np.arange(5), (2, None), axis=0),
    lambda x: stats.tmax((x * np.arange(5) * -9).astype(int), -20, axis=0),
]


@pytest.mark.parametrize("number", range(len(READ)))
def test_what_cannot_be_spread_is_read(mesh, compat, number):
    found, right = np.asarray(READ[number](sk.asarray(X))), np.asarray(READ[number](X))
    np.testing.assert_allclose(found, right, strict=True)


@pytest.mark.parametrize("number", range(len(SPREAD)))
def test_what_stays_on_the_mesh(mesh, compat, number):
    same(SPREAD[number](sk.asarray(X)), SPREAD[number](X))
