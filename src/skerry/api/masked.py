"""Arithmetic with a masked array that has nothing masked, as netCDF4 gives for most variables.

It counts as a plain array, unless NumPy would mask some of the result. That depends on the
elements, so such a division or power is waited for.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.wrappers import unmasked
from skerry.driver.data import transfers

# These mask a division by zero.
DIVISIONS = np.divide, np.floor_divide, np.remainder, np.fmod


def plain(x: Any) -> Any:
    """An operand, for a result that has no mask in NumPy either."""
    return np.asarray(unmasked(x)) if isinstance(x, np.ma.MaskedArray) else x


def check_finite(a: Any, b: Any, result: Array) -> None:
    """Raise if NumPy's `/`, `//` or `**` would have masked some of `result`."""
    if any(map(np.ma.isMaskedArray, (a, b))):
        _refuse_any(~np.isfinite(result))


def check_ufunc(ufunc: np.ufunc | None, operands: Sequence[Any]) -> None:
    """Raise if NumPy's ufunc would mask some of a new result."""
    if ufunc in DIVISIONS and any(map(np.ma.isMaskedArray, operands)):
        divisor = operands[1] if isinstance(operands[1], Array) else np.asarray(operands[1])
        _refuse_any(~divisor.astype(bool))


@operation
def _refuse_any(masked: Any) -> None:
    found = masked.any()
    if transfers.read_or_assume(found._get(), False) if isinstance(found, Array) else found:
        raise TypeError(
            "NumPy would mask the results that are undefined or infinite, as an operand is a "
            "masked array, and a mask would be lost on the mesh; pass data.filled() instead"
        )
