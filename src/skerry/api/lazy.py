"""Arrays that xarray has opened or chunked itself, and whatever is computed from them.

Without us these would be Dask's arrays, which have no views. So whatever xarray selects from one is
a copy, and its `x -= 1` makes a new array. Copies are free, as values never change. Code that works
on the array itself, outside xarray, still gets NumPy's views.
"""

import sys
from contextvars import ContextVar
from typing import Any

from skerry.api.chunks import arrays_among
from skerry.api.handle import Handle

# Until some array is lazy, an operation does not look for one.
in_use = False
# The packages whose frames may lie between xarray's and an operation.
_BETWEEN = ("skerry", "numpy", "pint")
keeps_views = ContextVar("keeps_views", default=False)


def marked(x: Any) -> Any:
    """Mark a new array, which nobody else holds yet."""
    global in_use
    in_use = x._is_lazy = True
    return x


def alias(x: Any) -> Any:
    """A view of all of `x`, which shares its writes even if xarray is the caller."""
    token = keeps_views.set(True)
    try:
        return x[...]
    finally:
        keeps_views.reset(token)


def inherit(arguments: tuple[Any, ...], result: Any) -> None:
    """Mark the new results of an operation, if any of its operands is lazy."""
    operands = list(arrays_among(arguments))
    if not any(x._is_lazy for x in operands):
        return
    given = {id(getattr(x, "ticks", x)) for x in operands}
    for x in (getattr(x, "ticks", x) for x in arrays_among([result])):
        if id(x) not in given:
            x._is_lazy = True
            if x._family and shares_no_writes(x):
                x._share_no_writes()


def shares_no_writes(x: Handle) -> bool:
    """Whether it is xarray that has called us with a lazy array."""
    if not x._is_lazy or keeps_views.get():
        return False
    frame, package = sys._getframe(1), "skerry"
    while package in _BETWEEN and frame.f_back:
        frame = frame.f_back
        package = frame.f_globals.get("__name__", "").partition(".")[0]
    return package == "xarray"
