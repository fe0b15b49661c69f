"""`x * y + z` with one rounding, for NumPy and for processors that have no such instruction.

These are formulas, so they take arrays or a loop's `Vector`s. The method is Boldo and Melquiond's:
the product and the sum are taken exactly, and their errors are added with rounding to odd, which a
last rounding cannot turn into a wrong one. See journal/fused-products.md.
"""

from typing import Any

import numpy as np

_HUGE, _TINY = 2.0**900, 2.0**-900  # products between these are exact as two doubles
_DOWN, _UP = 2.0**-200, 2.0**400  # what the others are scaled by
_SLIGHT = 2.0**-700  # nothing beside a huge product, and everything beside a tiny one
_HALF_STEP = 2.0**-675  # between subnormal numbers, when they are scaled up
_MODERATE = 2.0**400


def multiply_add(x: Any, y: Any, z: Any) -> Any:
    """Return the bits of the processor's instruction for any operands, but for those of a NaN."""
    if x.dtype == np.float32:  # a double holds the product exactly
        return _sum_to_odd(x.astype("d") * y.astype("d"), z.astype("d")).astype("f")
    is_first, product = abs(x) > abs(y), x * y
    large, small = np.where(is_first, x, y), np.where(is_first, y, x)
    is_huge, is_tiny = abs(product) > _HUGE, abs(product) < _TINY
    is_wide = abs(large) > _HUGE  # it could not be split, so the other factor takes some of it
    large = np.where(is_huge | is_wide, large * _DOWN, large)
    small = np.where(is_wide & ~is_huge, small / _DOWN, np.where(is_tiny, small * _UP, small))
    scaled = np.where(is_tiny, z * _UP, np.where(is_huge & (abs(z) > _SLIGHT), z * _DOWN, z))
    total, error = _exact_sum(*_two_terms(large, small, scaled))
    # A subnormal result is rounded again as it is scaled back, so a tie must follow the error.
    lost = total - total / _UP * _UP
    is_off = (abs(lost) == _HALF_STEP) & (error != 0) & ((error > 0) == (lost > 0))
    subnormal = np.where(is_off, total + lost, total) / _UP
    total = np.where(is_tiny, subnormal, np.where(is_huge, total / _DOWN, total))
    # For all else, rounding the product first changes only an overflow or the sign of a zero.
    plain = np.where((z == 0) & (small != 0), product, product + z)
    plain = np.where(np.isinf(z) & np.isfinite(x) & np.isfinite(y), z, plain)
    size, is_slight = abs(large * small), is_tiny & (abs(z) > _SLIGHT)
    return np.where((size >= _TINY) & (size <= _HUGE) & np.isfinite(z) & ~is_slight, total, plain)


def is_moderate(x: np.ndarray) -> bool:
    """Whether these are doubles that `multiply_add_moderate` may take as factors."""
    size = abs(x)
    return x.dtype == float and not ((size > _MODERATE) | (size < 1 / _MODERATE) & (x != 0)).any()


def multiply_add_moderate(x: Any, y: Any, z: Any) -> Any:
    """`multiply_add` in a third of the time, for a `z` that is a sum of such products from 0.0."""
    return np.add(*_two_terms(x, y, z))


def _two_terms(x: Any, y: Any, z: Any) -> tuple[Any, Any]:
    """Return two doubles whose sum rounds as `x * y + z` does."""
    (a, b), (c, d), product = _halves(x), _halves(y), x * y
    total, error = _exact_sum(product, z)
    return total, _sum_to_odd(error, a * c - product + a * d + b * c + b * d)


def _halves(x: Any) -> tuple[Any, Any]:
    """Split a double into two of 26 bits, whose products are exact."""
    wide = x * (2.0**27 + 1)
    high = wide - (wide - x)
    return high, x - high


def _exact_sum(a: Any, b: Any) -> tuple[Any, Any]:
    """Return the rounded sum and its error."""
    total = a + b
    part = total - a
    return total, (a - (total - part)) + (b - part)


def _sum_to_odd(a: Any, b: Any) -> Any:
    """Return the sum if it is exact, and otherwise that neighbour of it whose last bit is 1."""
    total, error = _exact_sum(a, b)
    bits = total.view("l")
    towards_zero = bits + ((bits ^ error.view("l")) >> 63)
    return np.where(abs(error) > 0, (towards_zero | 1).view("d"), total)
