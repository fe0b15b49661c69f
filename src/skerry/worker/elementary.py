"""Formulas for the functions of floats that NumPy works out one element at a time.

Each gives its values, and perhaps also marks the elements that are beyond its range. NumPy's own
function does those. See journal/formulas.md.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from typing import Any

import numpy as np

from skerry.worker.loops import formulas
from skerry.worker.loops.formulas import tidied

_HALF_PI = Fraction("3.141592653589793238462643383279502884197169399375105820974944592") / 2
_LARGEST_ANGLE = 2.0**27
_ROUNDER = 1.5 * 2.0**52  # adding it leaves the nearest integer in a double's lowest bits
# Taylor's coefficients, from the second on. Within an eighth of a turn, the rest are below 3e-18.
_SINE = [(-1) ** k / math.factorial(2 * k + 1) for k in range(1, 9)]
_COSINE = [(-1) ** k / math.factorial(2 * k) for k in range(1, 9)]


def _in_pieces(number: Fraction) -> list[float]:
    """Doubles that add up to a number below 2. All but the last have at most 26 bits, so that
    their products with an integer below 2**27 are exact."""
    pieces = []
    for bits in (25, 51, 77, 103):
        pieces.append(math.floor(number * 2**bits) / 2**bits)
        number -= Fraction(pieces[-1])
    return [*pieces, float(number)]


_QUARTER_TURN = _in_pieces(_HALF_PI)


def _sinusoid(name: str, x: Any) -> tuple[Any, Any]:
    rounded = x * (2 / math.pi) + _ROUNDER
    quarters, rest = rounded - _ROUNDER, x
    for piece in _QUARTER_TURN:
        rest = rest - quarters * piece
    square, quadrant = rest * rest, rounded.view("L") + int(name == "cos")
    sine = np.where(square == 0, rest, rest + rest * _series(_SINE, square))  # which keeps -0.0
    value = np.where(quadrant & 1 == 0, sine, 1 + _series(_COSINE, square))
    return tidied(np.where(quadrant & 2 == 0, value, -value)), abs(x) > _LARGEST_ANGLE


def _series(coefficients: Sequence[float], x: Any) -> Any:
    """The polynomial with no constant term, by Horner's rule."""
    total = x * coefficients[-1]
    for coefficient in coefficients[-2::-1]:
        total = (total + coefficient) * x
    return total


def _hypotenuse(name: str, a: Any, b: Any) -> tuple[Any, ...]:
    wide_a, wide_b = a.astype("d"), b.astype("d")
    value = tidied(np.sqrt(wide_a * wide_a + wide_b * wide_b).astype(a.dtype))
    if a.dtype == "f":  # whose squares always fit in doubles
        is_infinite = (np.isinf(a) & _is_quiet(b)) | (np.isinf(b) & _is_quiet(a))
        return (np.where(is_infinite, np.inf, value),)
    is_tiny = (value < 2.0**-480) & ((a != 0) | (b != 0))
    return value, is_tiny | (abs(a) > 2.0**500) | (abs(b) > 2.0**500)


def _is_quiet(singles: Any) -> Any:
    """False for a signalling NaN, which the C library lets prevail over an infinity."""
    return ~np.isnan(singles) | (singles.view("I") & 0x400000 != 0)


def _division(name: str, a: Any, b: Any) -> tuple[Any, Any]:
    """NumPy's results exactly. A short quotient's product with each half of `b` is not rounded."""
    above, below = abs(a).astype("d"), abs(b).astype("d")
    times, high = np.floor(above / below), (below.view("l") & -(2**27)).view("d")
    left = above - times * high - times * (below - high)
    is_known = (times < 2.0 ** (26 if a.dtype == "d" else 20)) & (left >= 0)
    times, left = times.astype(a.dtype), left.astype(a.dtype)
    is_negative = a.view(f"i{a.dtype.itemsize}") < 0
    differ = is_negative ^ (b < 0)
    if name == "fmod":
        value = np.where(is_negative, -left, left)
    elif name == "remainder":
        value = np.where(differ & (left != 0), abs(b) - left, left)
        value = np.where(b < 0, -value, value)
    else:
        value = np.where(differ, -np.where(left != 0, times + 1, times), times)
    return tidied(value), ~(is_known | np.isnan(a))


def _angle(name: str, x: Any) -> tuple[Any]:
    half_turn, degrees = x.dtype.type(math.pi), x.dtype.type(180)
    gives_radians = name in ("deg2rad", "radians")
    return (tidied(x * (half_turn / degrees if gives_radians else degrees / half_turn)),)


# Each one's formula, and the dtypes that it is for. NumPy has vectors for the sines of singles.
FORMULAS: dict[Any, tuple[Any, str]] = {
    **dict.fromkeys((np.sin, np.cos), (_sinusoid, "d")),
    np.hypot: (_hypotenuse, "fd"),
    **dict.fromkeys((np.fmod, np.remainder, np.floor_divide), (_division, "fd")),
    **dict.fromkeys((np.deg2rad, np.radians, np.rad2deg, np.degrees), (_angle, "fd")),
}
# Those that mark nothing can be steps of a fused loop.
FUSED = {"hypot": "f", **dict.fromkeys(("deg2rad", "radians", "rad2deg", "degrees"), "fd")}


def step(name: str, *operands: Any) -> Any:
    """One of the `FUSED`, on arrays or on vectors."""
    return FORMULAS[getattr(np, name)][0](name, *operands)[0]


def apply(ufunc: np.ufunc, *operands: Any, out: np.ndarray | None = None) -> np.ndarray:
    """One of the `FORMULAS`, of scalars and at least one flat array."""
    formula, dtypes = FORMULAS[ufunc]
    dtype = ufunc(*(x[:0] if isinstance(x, np.ndarray) else x for x in operands)).dtype
    if dtype.char not in dtypes:
        return ufunc(*operands, out=out)
    given = [np.asarray(x, dtype) for x in operands]
    if out is not None:  # the operands may be read again
        given = [x.copy() if np.may_share_memory(x, out) else x for x in given]
    values, *marks = formulas.evaluate(formula, *given, options=(ufunc.__name__,), out=out)
    if marks and marks[0].any():
        beyond = np.flatnonzero(marks[0])
        values[beyond] = tidied(ufunc(*(x[beyond] if x.ndim else x for x in given)))
    return values
