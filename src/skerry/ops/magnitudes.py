"""Products whose parts would overflow or underflow, though the whole does not.

Factors are multiplied in pairs, and on several workers. One branch can then reach infinity while
another is zero, even among ordinary numbers. So each factor's size is also carried apart.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.reductions import collapsed
from skerry.plan.kernel import Kernel, ShapeDtype
from skerry.worker import memory
from skerry.worker.lazy import Local, read
from skerry.worker.spill import spill

_GRID = 2.0**20  # logarithms that are multiples of its inverse add up exactly
_RUN = 512  # mantissas, whose product cannot underflow
_BEYOND = 2**16  # an exponent that no float has


def can_overflow(monoid: str, dtype: np.dtype) -> bool:
    return monoid == "prod" and dtype.kind in "fc" and np.finfo(dtype).bits <= 64


def log_size(x: np.ndarray) -> np.ndarray:
    """The binary logarithm of the magnitude, as a coarse real part and a fine imaginary one."""
    mantissa, exponent = np.frexp(np.abs(_double(x)))
    log = np.log2(mantissa)
    coarse = np.rint(log * _GRID) / _GRID
    return exponent + coarse + 1j * np.where(np.isfinite(log), log - coarse, 0)


def direction(x: np.ndarray) -> np.ndarray:
    """The factor without its magnitude."""
    if x.dtype.kind == "c":
        return np.where(x == 0, 1, np.sign(_double(x)))
    return np.copysign(1, x.astype(np.float32))


def mended(product: np.ndarray, logs: np.ndarray, turn: np.ndarray, count: Any) -> np.ndarray:
    """The plain `product` of `count` factors, wherever it agrees with the sum of their `log_size`
    and the product of their `direction`. Elsewhere, what those two give."""
    exponent = np.floor(np.where(np.isfinite(logs.real), logs.real, 0))
    size = _scaled(np.exp2(logs.real - exponent + logs.imag), exponent)
    tolerance = np.minimum(4 * (count + 2.0) * float(np.finfo(product.dtype).eps), 1e-3)
    agrees = np.isfinite(size) & (np.abs(product - size * turn) <= tolerance * size)
    # A complex infinity has no one direction.
    is_unknown = ~np.isfinite(size) if product.dtype.kind == "c" else np.isnan(size)
    return np.where(agrees | is_unknown, product, size * turn).astype(product.dtype)


@dataclass(frozen=True)
class ScaledProduct(Kernel):
    """Gives the mantissas and the exponents of a shard's products along `axis`."""

    axis: int
    may_raise = False

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        (x,), (mantissas, exponents) = shards, [memory.empty(*result) for result in wanted]
        for part in spill.parts(mantissas):
            mantissas[part], exponents[part] = 1, 0
        for box in tiles(x.shape) if 0 not in x.shape else ():
            place, (factors, powers) = collapsed(box, (self.axis,)), _split(read(x, box))
            exponents[place] += powers.sum(self.axis, keepdims=True)
            for run in np.split(factors, range(_RUN, factors.shape[self.axis], _RUN), self.axis):
                mantissas[place], more = _split(
                    mantissas[place] * run.prod(self.axis, keepdims=True)
                )
                exponents[place] += more
        return [mantissas, exponents]


def running_products(mantissas: np.ndarray, exponents: np.ndarray, axis: int) -> np.ndarray:
    """The cumulative products of what `ScaledProduct` gives, as ordinary numbers."""
    factors, powers = np.moveaxis(mantissas, axis, 0).copy(), exponents.cumsum(axis)
    gained = np.zeros(factors.shape, np.int64)
    for k in range(1, len(factors)):
        before, row = slice(k - 1, k), slice(k, k + 1)
        factors[row], more = _split(factors[before] * factors[row])
        gained[row] = gained[before] + more
    return _scaled(np.moveaxis(factors, 0, axis), powers + np.moveaxis(gained, 0, axis))


def _double(x: np.ndarray) -> np.ndarray:
    return x.astype(np.promote_types(x.dtype, np.float64), copy=False)


def _split(x: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """As `np.frexp`, for complex numbers too."""
    x = _double(x)
    _, exponent = np.frexp(np.maximum(np.abs(x.real), np.abs(x.imag)))
    return _scaled(x, -exponent), exponent


def _scaled(x: np.ndarray, exponent: np.ndarray) -> np.ndarray:
    """As `np.ldexp`, for complex numbers and any exponents too."""
    exponent = np.clip(exponent, -_BEYOND, _BEYOND).astype(np.int32)
    if x.dtype.kind != "c":
        return np.ldexp(x, exponent)
    out = np.empty_like(x)
    out.real, out.imag = np.ldexp(x.real, exponent), np.ldexp(x.imag, exponent)
    return out
