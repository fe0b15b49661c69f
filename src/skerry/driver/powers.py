"""Small whole powers as products, which join compiled loops. See journal/formulas.md."""

from typing import Any

import numpy as np

from skerry.driver import operations
from skerry.driver.program.graph import Value

_EXPONENTS = 2, 3, 4, 5, 6  # a higher one's roundings could add up to more than the tolerance


def is_product(base: Any, exponent: Any) -> bool:
    is_number = type(exponent) in (int, float) or isinstance(exponent, np.integer | np.floating)
    if not (is_number and isinstance(base, Value) and exponent in _EXPONENTS):
        return False
    dtype = np.result_type(base.dtype, exponent)
    return base.dtype != bool and (dtype.char in "fd" or dtype.kind in "iu")


def product(base: Value, exponent: Any) -> Value:
    """By squaring."""
    base = result = operations.cast(operations.resolve(base), np.result_type(base.dtype, exponent))
    for digit in f"{int(exponent):b}"[1:]:
        result = operations.elementwise(np.square, [result])
        if digit == "1":
            result = operations.elementwise(np.multiply, [result, base])
    return result
