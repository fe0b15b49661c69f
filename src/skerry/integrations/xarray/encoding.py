"""xarray casts a variable to the type that stores it, which wraps whatever does not fit.

Every variable that we write is checked in the same pass. See journal/bugs/encoding-wraps.md.
"""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from skerry.api.array import Array, by_element
from skerry.api.calls import operation
from skerry.api.chunks import labels_of, set_labels
from skerry.api.wrappers import is_dasks
from skerry.io.formats.narrowing import RangeCheck, may_wrap
from skerry.io.formats.reading.packing import holds


def checked(data: Any, stored: Any, label: str, **options: Any) -> Any:
    """The same numbers, which raise when they are computed if the type `stored` cannot hold them.
    `options` are those of `RangeCheck`."""
    if not may_wrap(getattr(data, "dtype", None), stored):
        return data
    return passed_through(RangeCheck(stored, label, **options), data)


def passed_through(check: Callable[[Any], np.ndarray], data: Any) -> Any:
    if isinstance(data, Array):
        return _lazily(data, check)
    if is_dasks(data):
        return data.map_blocks(check, dtype=data.dtype)
    return check(data) if isinstance(data, np.ndarray) else data


def checked_for_encoding(variable: Any, name: object, packing: Mapping[str, Any]) -> Any:
    """For a variable that has just been packed so, and is next to be masked, rounded and cast."""
    encoding, attrs = variable.encoding, variable.attrs
    if variable.dtype.kind not in "iufc":
        return variable
    if not may_wrap(variable.dtype, stored := np.dtype(encoding.get("dtype", variable.dtype))):
        return variable
    masks, gaps = fill_values(encoding), []
    declared, sign = stored, str(attrs.get("_Unsigned", encoding.get("_Unsigned")))
    if stored.kind in "iu":
        stored = np.dtype({"true": "u", "false": "i"}.get(sign, stored.kind) + str(stored.itemsize))
        # This attribute alone is stored as it is given. All other fill values are cast.
        missing = fill_values({"missing_value": attrs.get("missing_value")})
        fills = masks + fill_values({"_FillValue": attrs.get("_FillValue")})
        fills += [x for x in missing if holds(declared, x) or holds(stored, x)]
        gaps = [_gap(fill, stored, packing) for fill in fills if fill == fill]
    label = f"a variable over {variable.dims}" if name is None else repr(name)  # Zarr's have none.
    options = {"is_rounded": True, "is_masked": np.isfinite(masks).any(), "gaps": tuple(gaps)}
    data = checked(variable.data, stored, label, **options)
    variable = variable.to_base_variable().copy(deep=False, data=data)
    if stored.kind != declared.kind and not masks:  # xarray would leave the attribute out.
        whole = np.rint(data) if data.dtype.kind == "f" else data
        variable.data = whole.astype(stored).astype(declared)
        variable.attrs["_Unsigned"] = sign
        variable.encoding.pop("_Unsigned", None)
    return variable


def fill_values(among: Mapping[str, Any]) -> list[Any]:
    given = (np.ravel(among.get(key, ())) for key in ("_FillValue", "missing_value"))
    return [fill for fills in given if fills.dtype.kind in "biuf" for fill in fills]


def _gap(fill: Any, stored: np.dtype, packing: Mapping[str, Any]) -> tuple[int, float]:
    """A value that was equal to the fill value before it was packed is meant as a gap."""
    with np.errstate(all="ignore"):
        meant = (float(fill) - packing.get("add_offset", 0)) / packing.get("scale_factor", 1)
        return int(fill.astype("i8").astype(stored)), np.ravel(meant)[0]


def narrowed_if_exact(counts: Any, dtype: Any) -> Any:
    """Encoded times that do not fit, such as NaT, stay wide until they are masked or refused."""
    if counts.dtype == dtype or counts.mesh.dry_run:
        return counts
    return counts.astype(dtype) if (counts.astype(dtype) == counts).all() else counts


@operation
def _lazily(x: Array, check: Callable[[Any], np.ndarray]) -> Array:
    return set_labels(by_element(check, x), labels_of(x))
