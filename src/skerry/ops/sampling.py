"""Random numbers as functions of a key and an element's position, so that no cut can change them.

Each element has 64 random `bits`. A distribution that needs more uses them to seed its own stream.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.ops.creation import Positions, grid

# The increment and the two multipliers of SplitMix64 (Steele, Lea and Flood, 2014).
_GOLDEN, _FIRST, _SECOND = 0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
_WORD = 2**64
_TINY = 2.0**-1000
_MOST = 2.0**63 - 1024  # the largest float that is an int64


def bits_at(positions: Positions, strides: tuple[int, ...], key: tuple[int, int]) -> Any:
    state = np.full(1, key[0], np.uint64)
    for index, stride in zip(grid(positions), strides, strict=True):
        state = state + index.astype(np.uint64) * (stride * _GOLDEN % _WORD)
    return _mixed(state, key[1]).reshape([len(side) for side in positions])


def _mixed(state: np.ndarray, salt: int = 0) -> np.ndarray:
    """The salt goes in half way, so that one key's stream is not another's, shifted."""
    spare = state >> 30
    state ^= spare
    state *= _FIRST
    if salt:
        state ^= salt
    state ^= np.right_shift(state, 27, out=spare)
    state *= _SECOND
    state ^= np.right_shift(state, 31, out=spare)
    return state


def _next(bits: np.ndarray, k: int = 1) -> np.ndarray:
    return _mixed(bits + k * _GOLDEN % _WORD)


def _flat(sampler: Callable[..., np.ndarray]) -> Callable[..., np.ndarray]:
    """Give a sampler's operands one dimension and one length."""

    @functools.wraps(sampler)
    def flattened(*operands: Any) -> np.ndarray:
        arrays = np.broadcast_arrays(*operands)
        return sampler(*(x.ravel() for x in arrays)).reshape(arrays[0].shape)

    return flattened


def uniform(bits: np.ndarray) -> np.ndarray:
    """From 0 to just under 1."""
    return (bits >> 11).view(np.int64) * 2.0**-53


def uniform_single(bits: np.ndarray) -> np.ndarray:
    return (bits >> 40).astype(np.float32) * np.float32(2.0**-24)


def exponential(bits: np.ndarray) -> np.ndarray:
    return np.abs(np.log(1 - uniform(bits)))


@_flat
def normal(bits: np.ndarray) -> np.ndarray:
    """By the ziggurat method. All but one in a hundred fall where they are accepted at once."""
    layer = (bits & 255).view(np.int64)
    across = (bits.view(np.int64) >> 11) * 2.0**-52  # from -1 to 1
    deviates = across * _EDGES.take(layer)
    (doubtful,) = np.nonzero(np.abs(across) >= _INNER.take(layer))
    if doubtful.size:
        deviates[doubtful] = _beyond(bits[doubtful], layer[doubtful], deviates[doubtful])
    return deviates


def _beyond(bits: np.ndarray, layer: np.ndarray, x: np.ndarray) -> np.ndarray:
    height = _HEIGHTS[layer] + uniform(_next(bits)) * (_HEIGHTS[layer + 1] - _HEIGHTS[layer])
    (again,) = np.nonzero((height >= np.exp(-0.5 * x * x)) & (layer > 0))
    (tail,) = np.nonzero(layer == 0)
    while tail.size:
        bits[tail] = fresh = _next(bits[tail], 2)
        further = exponential(fresh) / _EDGES[1]
        x[tail] = np.copysign(_EDGES[1] + further, x[tail])
        tail = tail[2 * exponential(_next(fresh)) <= further**2]
    if again.size:  # a fresh normal deviate by any method will do, and Box and Muller's ends here
        radius = np.sqrt(2 * exponential(_next(bits[again], 2)))
        x[again] = radius * np.cos(2 * np.pi * uniform(_next(bits[again], 3)))
    return x


def _ziggurat(edge: float = 3.6541528853610088, area: float = 4.92867323399e-3) -> np.ndarray:
    """The widths of 256 layers of equal area that cover the bell curve."""
    edges = [area / math.exp(-0.5 * edge**2), edge]
    for _ in range(254):
        edges.append(math.sqrt(-2 * math.log(area / edges[-1] + math.exp(-0.5 * edges[-1] ** 2))))
    return np.array([*edges, 0.0])


_EDGES = _ziggurat()
_INNER, _HEIGHTS = _EDGES[1:] / _EDGES[:-1], np.exp(-0.5 * _EDGES**2)


@_flat
def up_to(bits: np.ndarray, most: np.ndarray) -> np.ndarray:
    """From 0 to `most`, both unsigned, with none favoured."""
    count = np.maximum(most + 1, 1)
    deviates = np.where(most == _WORD - 1, bits, bits % count)
    (unfair,) = np.nonzero(bits - deviates > ~most)  # from the last, incomplete run of `count`
    if unfair.size:
        deviates[unfair] = up_to(_next(bits[unfair]), most[unfair])
    return deviates


@_flat
def gamma(bits: np.ndarray, shape: np.ndarray) -> np.ndarray:
    """By Marsaglia and Tsang's method."""
    small = shape < 1
    d = shape + small - 1 / 3
    x = normal(_next(bits))
    v = (1 + x / np.sqrt(9 * d)) ** 3
    deviates = d * v
    log_chance = x * x / 2 + d * (1 - v + np.log(v))
    (again,) = np.nonzero((v <= 0) | (-exponential(_next(bits, 2)) >= log_chance))
    if again.size:
        deviates[again] = gamma(_next(bits[again], 3), (shape + small)[again])
    if small.any():
        deviates[small] *= uniform(_next(bits[small], 4)) ** (1 / shape[small])
    return deviates


def log_gamma(bits: np.ndarray, shape: np.ndarray, unit: Any, k: int = 1) -> np.ndarray:
    """The logarithm of a gamma deviate, times the `unit` that keeps it from overflowing."""
    boosted = np.log(gamma(_next(bits, k), shape + 1))
    return boosted * unit - exponential(_next(bits, k + 2)) / (shape / unit)


def unit_for(largest: Any) -> Any:
    """For `log_gamma`, given the largest of the shapes whose deviates are to be compared."""
    return np.where(largest < _TINY, _TINY, 1.0)


@_flat
def beta(bits: np.ndarray, a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """A ratio of gammas, by their logarithms, since those of small shapes underflow."""
    unit = unit_for(np.maximum(a, b))
    log_odds = (log_gamma(bits, a, unit, 1) - log_gamma(bits, b, unit, 2)) / unit
    # Below that, the quotient would be zero where there are still subnormal numbers.
    return np.where(log_odds < -700, np.exp(log_odds), 1 / (1 + np.exp(-log_odds)))


def correlated(deviates: np.ndarray, root: np.ndarray) -> np.ndarray:
    """`deviates @ root`, added in one order. The bits from BLAS would depend on the block."""
    total = np.zeros(deviates.shape)
    for k in range(root.shape[-2]):
        total += deviates[..., k, None] * root[..., k, :]
    return total


@_flat
def binomial(bits: np.ndarray, n: np.ndarray, p: np.ndarray) -> np.ndarray:
    """The middle one of n uniform deviates is a beta deviate, and settles half of the trials."""
    counts, (left,) = np.zeros(bits.shape, np.int64), np.nonzero(n > 0)
    if left.size:
        bits, n, p = bits[left], n[left], p[left]
        rank = (n + 1) // 2
        middle = beta(_next(bits), rank, n + 1 - rank)
        below = middle < p
        n = np.where(below, n - rank, rank - 1)
        p = np.where(below, (p - middle) / (1 - middle), p / middle)
        counts[left] = below * rank + binomial(_next(bits, 2), n, p)
    return counts


@_flat
def poisson(bits: np.ndarray, mean: np.ndarray) -> np.ndarray:
    """Counts the arrivals before time `mean`, many at a stride while that is far off."""
    counts, (left,) = np.zeros(bits.shape, np.int64), np.nonzero(mean > 0)
    if left.size:
        bits, mean = bits[left], mean[left]
        stride = np.maximum(1, mean * 7 // 8).astype(np.int64)
        time = gamma(_next(bits), stride)
        later = stride + poisson(_next(bits, 2), mean - time)
        earlier = binomial(_next(bits, 2), np.where(time < mean, 0, stride - 1), mean / time)
        counts[left] = np.where(time < mean, later, earlier)
    return counts


@_flat
def hypergeometric(
    bits: np.ndarray, good: np.ndarray, bad: np.ndarray, count: np.ndarray
) -> np.ndarray:
    """A coin sends each item to the front of the queue or the back. Either all of the front is
    drawn or none of the back is, which settles half of the items."""
    counts = np.where(count >= good + bad, good, np.where(bad == 0, count, 0))
    (left,) = np.nonzero((count > 0) & (count < good + bad) & (good > 0) & (bad > 0))
    if left.size:
        bits, good, bad, count = bits[left], good[left], bad[left], count[left]
        front = binomial(_next(bits), good, 0.5), binomial(_next(bits, 2), bad, 0.5)
        drawn = front[0] + front[1] <= count
        rest = (np.where(drawn, whole - part, part) for whole, part in zip((good, bad), front))
        more = hypergeometric(_next(bits, 3), *rest, count - drawn * (front[0] + front[1]))
        counts[left] = drawn * front[0] + more
    return counts


def triangular(bits: np.ndarray, rise: Any, fall: Any, span: Any) -> np.ndarray:
    """From 0 to `span`, with its peak at `rise`."""
    area = uniform(bits) * span
    return np.where(area < rise, np.sqrt(area * rise), span - np.sqrt((span - area) * fall))


@_flat
def wald(bits: np.ndarray, mean: np.ndarray, scale: np.ndarray) -> np.ndarray:
    """By Michael, Schucany and Haas's method. The smaller root is found from the larger, which
    has no cancellation."""
    y = mean * normal(_next(bits)) ** 2 / (2 * scale)
    ratio = 1 + y + np.sqrt(y * (y + 2))
    return np.where(uniform(_next(bits, 2)) * (1 + ratio) < 1, mean * ratio, mean / ratio)


@_flat
def von_mises(bits: np.ndarray, kappa: np.ndarray) -> np.ndarray:
    """About 0, by Best and Fisher's method. A very narrow one is normal to within rounding."""
    k = kappa.clip(1e-30, 1e7)
    tau = 1 + np.sqrt(1 + 4 * k * k)
    rho = 2 * k / (tau + np.sqrt(2 * tau))
    r, turn = (1 + rho * rho) / (2 * rho), 2 * uniform(_next(bits)) - 1
    z = np.cos(np.pi * turn)
    f = (1 + r * z) / (r + z)
    angles, c = np.copysign(np.arccos(f.clip(-1, 1)), turn), k * (r - f)
    (again,) = np.nonzero(np.log(c) + 1 - c < -exponential(_next(bits, 2)))
    if again.size:
        angles[again] = von_mises(_next(bits[again], 3), k[again])
    return np.where(kappa > k, normal(_next(bits, 4)) / np.sqrt(kappa), angles)


def geometric(bits: np.ndarray, p: Any) -> np.ndarray:
    with np.errstate(divide="ignore"):  # p may be 1
        return _trials(bits, -np.log1p(-p))


@_flat
def log_series(bits: np.ndarray, p: np.ndarray) -> np.ndarray:
    """A geometric deviate whose own chance of success is (1 - p) to a uniform power."""
    return _trials(_next(bits), -np.log(-np.expm1(uniform(_next(bits, 2)) * np.log1p(-p))))


@_flat
def zipf(bits: np.ndarray, a: np.ndarray) -> np.ndarray:
    """By Devroye's rejection from a Pareto distribution, cut off at the largest integer."""
    power = (a - 1).clip(None, 1000)
    x = np.floor((1 + uniform(_next(bits)) * np.expm1(-power * np.log(_MOST))) ** (-1 / power))
    x = x.clip(1, _MOST)
    ratio = np.expm1(-power * np.log(2)) / (x * np.expm1(-power * np.log1p(1 / x)))
    deviates, (again,) = x.astype(np.int64), np.nonzero(uniform(_next(bits, 2)) > ratio)
    if again.size:
        deviates[again] = zipf(_next(bits[again], 3), a[again])
    return deviates


def _trials(bits: np.ndarray, rate: Any) -> np.ndarray:
    """How many it takes to succeed, if each fails with probability exp(-rate)."""
    return np.ceil(exponential(bits) / rate).clip(1, _MOST).astype(np.int64)
