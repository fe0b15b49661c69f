"""Edge values of every dtype, and the rule checker's arrays and comparison."""

from typing import Any

import numpy as np

from skerry.tools.checking.samples import (
    EDGES,
    all_placements,
    assert_matches,
    place,
    random_array,
    sample,
    shards_of,
)

__all__ = ["all_placements", "assert_matches", "place", "random_array", "sample", "shards_of"]

DTYPES = ("?", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "c8", "c16")


def edge_values(dtype: Any, extremes: bool = True) -> np.ndarray:
    """Without `extremes`, short sums and products of the floats are exact."""
    dtype = np.dtype(dtype)
    if dtype.kind == "b":
        return np.array([False, True])
    if dtype.kind in "iu":
        low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
        return np.array([0, 1, 2, 7, high // 2 + 1, high, low, low + 1, -1 if low else 3], dtype)
    info = np.finfo(dtype)
    more = [0.1, info.max, info.min, info.smallest_subnormal] if extremes else []
    reals = np.array([*EDGES, 1, -1, 0.5, -2.5, 3, *more], info.dtype)
    if dtype.kind == "f":
        return reals
    return np.stack([reals, np.roll(reals, 3)], axis=1).view(dtype).ravel()
