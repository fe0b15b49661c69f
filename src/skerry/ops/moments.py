"""A variance in one pass, for singles, whose squares are exact in double precision."""

from typing import Any

import numpy as np

SHORT_RUN = 32  # squares, whose sum drifts too little to hide a spread


def are_single(*dtypes: np.dtype) -> bool:
    return all(dtype.kind == "f" and dtype.itemsize <= 4 for dtype in dtypes)


def halves(squares: Any) -> tuple[Any, Any]:
    """The leading 24 bits of each square of a single, and the rest, by Veltkamp's splitting. Where
    the terms are nearly equal, half a billion of either add up exactly, in any order."""
    magnified = squares * (2.0**29 + 1)
    high = magnified - (magnified - squares)
    return high, squares - high


def scatter_from_sums(total: Any, squares: Any, count: Any, run: Any = 0) -> Any:
    """The sum of the squared distances from the mean, given double sums of the terms and of their
    squares, as our arrays or NumPy's. The difference cancels, but it loses less than adding the
    singles as they are would. The sums were pairwise, or took a `run` of terms in turn."""
    scatter, mean = squares - total * total / count, total / count
    # A constant's mean is exact, and what is left of its scatter is only the sums' roundings.
    noise = (run / 2 + 8) * 2.0**-53 * squares
    is_constant = (scatter <= noise) & (mean == mean.astype(np.float32))
    return np.where(is_constant | (scatter < 0), 0, scatter)
