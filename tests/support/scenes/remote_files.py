"""Web servers, buckets and other programs, for the cases on other people's files."""

import numpy as np

SKERRY = {"chunked_array_type": "skerry"}

DIMS = ("time", "x")


def noise(*shape):
    return np.random.default_rng(0).random(shape)
