"""xarray casts a variable to the type that stores it, which wraps whatever does not fit.

Our arrays are checked as they are written, in the same pass. See journal/bugs/encoding-wraps.md.
"""

from typing import Any

import numpy as np

from skerry.api.array import Array, by_element
from skerry.api.calls import operation
from skerry.api.chunks import labels_of, set_labels
from skerry.io.formats.writing.narrowing import RangeCheck, may_wrap


def checked(data: Any, stored: Any, label: str, **options: Any) -> Any:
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
    fills = [x for key in ("_FillValue", "missing_value") if (x := encoding.get(key)) is not None]
    sign = str(variable.attrs.get("_Unsigned", fills and encoding.get("_Unsigned")))
    stored = np.dtype({"true": "u", "false": "i"}.get(sign, stored.kind) + str(stored.itemsize))
    label = f"a variable over {variable.dims}" if name is None else repr(name)  # Zarr's have none.
    gaps = _gaps(np.ravel(fills[0])[0], stored, variable.attrs) if fills else {}
    data = checked(variable.data, stored, label, is_rounded=True, **gaps)
    return variable.copy(deep=False, data=data)


def _gaps(fill: Any, stored: np.dtype, packing: dict[str, Any]) -> dict[str, Any]:
    """A value that was equal to the fill value before it was packed is meant as a gap."""
    with np.errstate(all="ignore"):
        marker = (float(fill) - packing.get("add_offset", 0)) / packing.get("scale_factor", 1)
        return {"fill_value": int(fill.astype("i8").astype(stored)), "marker": np.ravel(marker)[0]}


def narrowed_if_exact(counts: Any, dtype: Any) -> Any:
    """Encoded times that do not fit, such as NaT, stay wide until they are masked or refused."""
    if counts.dtype == dtype or counts.mesh.dry_run:
        return counts
    return counts.astype(dtype) if (counts.astype(dtype) == counts).all() else counts


@operation
def _lazily(x: Array, check: RangeCheck) -> Array:
    return set_labels(by_element(check, x), labels_of(x))
