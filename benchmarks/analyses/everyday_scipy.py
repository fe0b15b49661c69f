"""`skerry.scipy` beside SciPy alone and beside Dask's threads, on the cores that this process has.

    python benchmarks/analyses/everyday_scipy.py [--days 365] [--side 240] [NAME ...]

The three take turns, three times each on new data, and every answer is checked against SciPy's.
The data is in each one's memory beforehand, and so is the result afterwards.
"""

import argparse
import os
import time
import warnings

import dask.array
import numpy as np
import scipy.sparse
import xarray as xr
from scipy import interpolate, ndimage, signal, stats
from scipy.sparse import linalg

import skerry as sk

SOS = signal.butter(4, 1 / 30, fs=1, output="sos")


def series(function, **new):
    """Dask's way along time, which it must first bring whole."""

    def with_dask(x):
        lines = x.rechunk((-1, -(-x.shape[1] // 12), -1))
        return lines.map_blocks(function, dtype=float, **new)

    return function, with_dask


def halo(function, depth, **options):
    return function, lambda x: x.map_overlap(function, depth=depth, boundary="none", **options)


def difference(x):
    gappy, half = np.where(x < 0.02, np.nan, x), len(x) // 2
    return stats.ttest_ind(gappy[:half], gappy[half:], nan_policy="omit").pvalue


def levels(x):
    return interpolate.CubicSpline(np.arange(len(x)), x)(np.linspace(0, len(x) - 1, 33))


def track(x):
    grid = {name: np.arange(n) for name, n in zip("tyx", x.shape)}
    rng = np.random.default_rng(0)
    at = {k: xr.DataArray(rng.uniform(0, v[-1], 100_000), dims="p") for k, v in grid.items()}
    return xr.DataArray(x, grid).interp(at).data


def diffusion(x):
    n, row = min(x.size, 10**6), x.shape[-1]
    offsets = [-row, -1, 0, 1, row]
    laplacian = scipy.sparse.diags_array([-1, -1, 4.1, -1, -1], offsets=offsets, shape=(n, n))
    return laplacian.tocsr(), x.reshape(-1)[:n].copy()


def smoother(laplacian, x):
    for _ in range(100):
        x = x - 0.1 * (laplacian @ x)
    return x


def gamma(x):
    return stats.gamma.cdf(x, 2.5)


# For each: the call, and Dask's form of it if it has one.
JOBS = {
    "detrend": series(lambda x: signal.detrend(x, axis=0)),
    "sosfiltfilt": series(lambda x: signal.sosfiltfilt(SOS, x, axis=0)),
    "welch": series(lambda x: signal.welch(x, nperseg=32, axis=0)[1]),
    "pearsonr": series(lambda x: stats.pearsonr(x[1:], x[:-1]).pvalue, drop_axis=0),
    "ttest_ind, gaps": series(lambda x: difference(x[:, :, :24]), drop_axis=0),
    "CubicSpline": series(levels),
    "gamma.cdf": (gamma, lambda x: x.map_blocks(gamma, dtype=float)),
    "gaussian_filter": halo(lambda x: ndimage.gaussian_filter(x, (0, 3, 3)), (0, 12, 12)),
    "gaussian_filter, 3-D": halo(lambda x: ndimage.gaussian_filter(x, 2), 8),
    "uniform_filter": halo(lambda x: ndimage.uniform_filter(x, (1, 9, 9)), (0, 4, 4)),
    "median_filter": halo(lambda x: ndimage.median_filter(x, (1, 3, 3)), (0, 1, 1)),
    "label": (lambda x: ndimage.label(x > 0.75)[0], None),
    "sum_labels": (lambda x: ndimage.sum_labels(x, (x * 999).astype(int), range(999)), None),
    "interp at points": (track, track),
    "100 of A @ x": (smoother, None),
    "cg": (lambda a, b: linalg.cg(a, b, rtol=1e-10)[0], None),
}


def timed(function, operands, finish):
    start = time.perf_counter()
    result = finish(function(*operands))
    took = time.perf_counter() - start
    return took, result.to_numpy() if isinstance(result, sk.Array) else np.asarray(result)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(JOBS))
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--side", type=int, default=240)
    options, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    shape = options.days, options.side, options.side * 3 // 2
    sk.compat.enable()
    with sk.Mesh(cores) as mesh, warnings.catch_warnings(action="ignore"):
        for name in options.names:
            (function, with_dask), seconds = JOBS[name], {"SciPy": [], "Dask": [], "Skerry": []}
            for seed in range(4):  # The first is for imports.
                x = np.random.default_rng(seed).random(shape)
                *matrix, x = diffusion(x) if name in ("100 of A @ x", "cg") else [x]
                took, right = timed(function, [*matrix, x], np.asarray)
                seconds["SciPy"].append(took)
                ways = {"Skerry": (function, sk.asarray(x), lambda y: mesh.wait() or y)}
                if with_dask:
                    chunked = dask.array.from_array(x, (-(-len(x) // 12), -1, -1)).persist()
                    ways["Dask"] = with_dask, chunked, lambda y: y.persist(num_workers=cores)
                for way, (call, operand, finish) in ways.items():
                    mesh.wait()
                    took, found = timed(call, [*matrix, operand], finish)
                    np.testing.assert_allclose(found, right, 1e-6, 1e-9)
                    seconds[way].append(took)
            spans = (f"{k} {min(v[1:]):.3f}-{max(v[1:]):.3f}" for k, v in seconds.items() if v)
            print(f"{name:22}", *spans, sep="  ", flush=True)


if __name__ == "__main__":
    main()
