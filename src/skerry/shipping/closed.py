"""Which functions are *closed*: they read nothing but their operands and their own snapshots.

Some of our own operations go to the workers as a user's function would, and are checked as one. But
they open no file, so their results may be reused by a rerun, and need no copy to be persisted.
"""

import functools
import pickle
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np

from skerry.shipping.pickling.pickler import is_tested_ufunc

# The code of these modules and packages only computes, or calls what it holds.
_COMPUTING = (
    "skerry.integrations.for_flox.",
    "skerry.integrations.xarray.adjustments.",
    "skerry.ops.",
    "skerry.shipping.capture.",
    "xarray.core.missing.",
)
_HOLDERS = functools.partial, tuple, slice, range, complex


def is_closed(function: object) -> bool:
    """Whether it is made only of such code, tested packages' ufuncs, and data."""
    try:
        _Walker(SimpleNamespace(write=id), 5).dump(function)
    except Exception:
        return False
    return True


class _Walker(pickle.Pickler):
    """It raises at anything that it does not know. What it writes is never loaded."""

    def reducer_override(self, x: Any) -> Any:
        kind = x if isinstance(x, type) else type(x)
        is_function = type(x) is FunctionType
        if kind in _HOLDERS:
            return NotImplemented
        is_array = type(x) is np.ndarray and not x.dtype.hasobject
        if is_array or issubclass(kind, (np.generic, np.dtype)) or is_tested_ufunc(x):
            return tuple, ()
        home = x.__globals__.get("__name__") if is_function else kind.__module__
        # A `Captured` holds only bytes, and knows the answer for those.
        if not (f"{home}.".startswith(_COMPUTING) and getattr(x, "is_closed", True)):
            raise pickle.PicklingError(home)
        if is_function:
            cells = [cell.cell_contents for cell in x.__closure__ or ()]
            return tuple, ((cells, x.__defaults__, x.__kwdefaults__),)
        return (tuple, ()) if hasattr(x, "is_closed") else NotImplemented
