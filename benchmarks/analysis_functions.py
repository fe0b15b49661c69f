"""Rolling statistics, a tall SVD and random numbers, each beside the plain NumPy way to do it.

One worker against one process, so that the figures compare methods. Every answer is checked.
"""

import os
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk


def windows(x):
    return sliding_window_view(x, 30, axis=0)


def svd(x):
    return abs(np.linalg.svd(x, full_matrices=False).U[:, 0])


JOBS = {
    "rolling mean": ((730, 5000), lambda x: windows(x).mean(-1)),
    "rolling nanmean": ((730, 5000), lambda x: np.nanmean(windows(x), -1)),
    "rolling nanstd": ((730, 5000), lambda x: np.nanstd(windows(x), -1)),
    "nanmean": ((730, 30000), lambda x: np.nanmean(x, 0)),
    "svd 100": ((100_000, 100), svd),
    "svd 500": ((24_000, 500), svd),
}


def timed(function, *operands):
    start = time.perf_counter()
    found = function(*operands)
    if isinstance(found, sk.Array):
        found.mesh.wait()
    return time.perf_counter() - start, found


def main():
    rng = np.random.default_rng()
    with sk.Mesh(1) as mesh:
        for name, (shape, function) in JOBS.items():
            data = rng.random(shape)
            if "nan" in name:
                data[data < 0.2] = np.nan
            x = sk.asarray(data)
            mesh.wait()
            (theirs, want), (ours, got) = timed(function, data), timed(function, x)
            np.testing.assert_allclose(got.to_numpy(), want, rtol=1e-9)
            print(f"{name}: NumPy {theirs:.3f} s, Skerry {ours:.3f} s")
        for name in ("random", "standard_normal"):
            theirs, ours = (
                timed(getattr(own, name), (4000, 5000))[0] for own in (rng, sk.random.default_rng())
            )
            print(f"{name}: NumPy {theirs:.3f} s, Skerry {ours:.3f} s")


if __name__ == "__main__":
    main()
