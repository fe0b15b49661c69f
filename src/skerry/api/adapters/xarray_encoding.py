"""xarray casts a variable to the type that stores it, which wraps whatever does not fit.

Our arrays are checked as they are written, in the same pass. See journal/bug-encoding-wraps.md.
"""

from typing import Any

import numpy as np

from skerry.api.array import Array, by_element
from skerry.api.calls import operation
from skerry.api.chunks import labels_of, set_labels
from skerry.io.formats.narrowing import RangeCheck, may_wrap


def checked(data: Any, stored: Any, label: str, **options: bool) -> Any:
    """The same numbers, which raise when they are computed if the type `stored` cannot hold them.
    `options` are those of `RangeCheck`."""
    if not (isinstance(data, (Array, np.ndarray)) and may_wrap(data.dtype, stored)):
        return data
    check = RangeCheck(stored, label, **options)
    return _lazily(data, check) if isinstance(data, Array) else check(data)


def checked_for_encoding(variable: Any, name: object) -> Any:
    """For a variable that has been packed, and is next to be masked, rounded and cast."""
    encoding = variable.encoding
    if not may_wrap(variable.dtype, stored := np.dtype(encoding.get("dtype"))):
        return variable
    has_fill = any(encoding.get(x) is not None for x in ("_FillValue", "missing_value"))
    sign = str(variable.attrs.get("_Unsigned", has_fill and encoding.get("_Unsigned")))
    stored = np.dtype({"true": "u", "false": "i"}.get(sign, stored.kind) + str(stored.itemsize))
    label = f"a variable over {variable.dims}" if name is None else repr(name)  # Zarr's have none.
    data = checked(variable.data, stored, label, is_rounded=True, has_fill_value=has_fill)
    return variable.copy(deep=False, data=data)


@operation
def _lazily(x: Array, check: RangeCheck) -> Array:
    return set_labels(by_element(check, x), labels_of(x))
