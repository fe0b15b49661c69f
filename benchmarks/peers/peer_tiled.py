"""The job tiled by hand with Numba. A whole run comes first, untimed, and compiles it."""

import numpy as np
import scipy.linalg  # Its BLAS must be loaded before it can be limited.
from common import check, inputs, timed
from threadpoolctl import threadpool_limits

import reanalysis_tiled  # `common` has put it on the path

DEFAULTS = {}


def main(args):
    state = {name: np.array(value) for name, value in inputs(args.size, args.cycles).items()}
    with threadpool_limits(1, "blas"):
        reanalysis_tiled.run(**state)
        with timed():
            results = reanalysis_tiled.run(**state)
    check(results, args)
