"""Which sorted elements a quantile lies between, for lines of any lengths at once."""

import warnings
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

# Hyndman and Fan's alpha and beta, for the continuous methods.
_PLOTTING = {
    "interpolated_inverted_cdf": (0, 1),
    "hazen": (1 / 2, 1 / 2),
    "weibull": (0, 0),
    "median_unbiased": (1 / 3, 1 / 3),
    "normal_unbiased": (3 / 8, 3 / 8),
}
_ROUNDINGS = {"lower": np.floor, "higher": np.ceil, "nearest": np.rint}
_DISCRETE = {*_ROUNDINGS, "inverted_cdf", "closest_observation"}


@dataclass(frozen=True)
class Quantiles:
    """Of a tile's `axes`, along a new first dimension. `method` is NumPy's, or "median"."""

    q: tuple[float, ...]
    precision: np.dtype  # of places. In float32, 0.7 of 10 is 7, though that 0.7 is a little less
    method: str
    skip_nan: bool
    axes: tuple[int, ...]
    dtype: np.dtype

    def __call__(self, tile: np.ndarray) -> np.ndarray:
        lines = np.moveaxis(tile, self.axes, range(-len(self.axes), 0)).copy()
        batch = lines.shape[: lines.ndim - len(self.axes)]
        lines = lines.reshape(int(np.prod(batch)), -1)
        lines.sort(stable=lines.itemsize == 1)
        (count, length), gaps = lines.shape, np.isnan(lines[:, -1:])
        valid = np.array([[length]])
        if gaps.any():
            valid = np.where(gaps, np.isnan(lines).argmax(1, keepdims=True), length)
        below, above, weight = self.neighbours(valid)
        starts = np.arange(count)[:, None] * length
        found = self.between(lines.take(below + starts), lines.take(above + starts), weight)
        return self.spoiled(found, valid, length).T.reshape(len(self.q), *batch)

    def neighbours(self, valid: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Among so many `valid` elements: two positions for each `q`, and the second's weight."""
        q, method = np.array(self.q, self.precision), self.method
        place, share = ((n.astype(self.precision) * q) for n in (valid - 1, valid))
        if method in _PLOTTING:
            alpha, beta = _PLOTTING[method]
            place = share + (alpha + q * (1 - alpha - beta)) - 1
        elif method in _ROUNDINGS:
            place = _ROUNDINGS[method](place)
        elif method == "midpoint":
            place = (np.floor(place) + np.ceil(place)) / 2
        elif method == "closest_observation":
            place = share - 1 - 0.5
            place = np.ceil(place) + (place % 2 == 0)
        elif method == "inverted_cdf":
            place = np.ceil(share - 1)
        elif method == "averaged_inverted_cdf":
            place = share - 1
        below, last = np.floor(place), np.maximum(valid - 1, 0)
        first, second = (np.clip(below + step, 0, last).astype(np.intp) for step in (0, 1))
        if method == "averaged_inverted_cdf":
            return first, second, np.where(place == below, 0.5, 1)
        return first, second, place - below

    def between(self, low: np.ndarray, high: np.ndarray, weight: np.ndarray) -> np.ndarray:
        if self.method in _DISCRETE:
            return low.astype(self.dtype)
        if low.dtype.kind not in "fc":
            low, high = low.astype(self.dtype), high.astype(self.dtype)
        if self.method == "median":
            middle = np.add(low, high, dtype=np.promote_types(self.dtype, np.float32)) / 2
            return np.where(weight > 0, middle, low).astype(self.dtype)
        gap, rest = high - low, (1 - weight).astype(self.dtype)
        return np.where(weight < 0.5, low + gap * weight.astype(self.dtype), high - gap * rest)

    def spoiled(self, found: np.ndarray, valid: np.ndarray, length: int) -> np.ndarray:
        """NaN wherever a line has too few valid elements."""
        bad = valid < (1 if self.skip_nan else length)
        return np.where(bad, np.nan, found) if bad.any() else found


def of_weighted_lines(
    function: Callable[..., np.ndarray],
    q: np.ndarray,
    cores: int,
    x: np.ndarray,
    weights: np.ndarray,
) -> np.ndarray:
    """One of NumPy's functions, over the last `cores` dimensions. Its results for `q` come last."""
    shape = (*x.shape[: x.ndim - cores], -1)
    lines, weights = (own.reshape(shape) for own in np.broadcast_arrays(x, weights))
    with warnings.catch_warnings(action="ignore"):  # of lines that are all NaN
        found = function(lines, q, -1, method="inverted_cdf", weights=weights)
    return np.moveaxis(found, 0, -1)
