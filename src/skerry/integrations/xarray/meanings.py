"""A variable that is already stored keeps attributes, which may give new numbers another meaning.

xarray does not compare them with those by which it has encoded the numbers.
See journal/bugs/an-appended-noon-is-not-stored-as-another-day.md.
"""

import contextlib
import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from xarray import Variable
from xarray.coding.times import _cleanup_netcdf_time_units
from xarray.coding.variables import _is_time_like
from xarray.conventions import _update_bounds_attributes

from skerry.integrations.wrapping import mesh_of
from skerry.integrations.xarray.encoding import fill_values

_Attributes = Mapping[Any, Any]
_UNPACKED = {"scale_factor": 1, "add_offset": 0}
_CALENDARS = {"365_day": "noleap", "366_day": "all_leap", "gregorian": "standard"}  # synonyms
_REFORM = 1582  # the last year in which the standard calendar differs from the proleptic one


def check_zarr(store: Any, variables: Mapping[Any, Variable]) -> None:
    """For encoded variables that xarray is about to write. An old array keeps all attributes."""
    arrays = dict(store.arrays())
    stored = {name: dict(array.attrs) for name, array in arrays.items()}
    _compare(_attributes_of(variables), stored)
    for name in filter(stored.__contains__, variables):
        _check_sign(name, variables[name], stored[name], arrays[name].dtype)


@contextlib.contextmanager
def kept_in_netcdf(store: Any, variables: Mapping[Any, Variable]) -> Iterator[dict[Any, Variable]]:
    """For a block that writes encoded variables to a staged write, and is given them in the stored
    order of dimensions. An old variable keeps its fill value, and whatever is not given anew."""
    old, given = store.get_variables(), dict(variables)
    for name in (again := [name for name in given if name in old]):
        if (dims := old[name].dims) != given[name].dims and set(dims) == set(given[name].dims):
            given[name] = given[name].transpose(*dims)
    meant = _inherited(_attributes_of(old)) | _inherited(_attributes_of(given))
    yield given
    if again:
        stored = _attributes_of(store.get_variables())
        _compare({name: meant[name] for name in old}, stored)
        for name in again:
            _check_gaps(name, given[name], stored[name])
            _check_sign(name, given[name], stored[name], old[name].dtype)
            _check_kinds(name, given[name], stored[name], old[name].encoding.get("dtype"))


def _attributes_of(variables: Mapping[Any, Variable]) -> dict[Any, _Attributes]:
    """Text that has been encoded for NetCDF 3 is bytes."""

    def decoded(value: Any) -> Any:
        return value.decode(errors="replace") if isinstance(value, bytes) else value

    return {name: {k: decoded(v) for k, v in x.attrs.items()} for name, x in variables.items()}


def _inherited(attributes: Mapping[Any, _Attributes]) -> dict[Any, _Attributes]:
    """The bounds of times have those times' units, unless they have their own."""
    variables: Any = {name: Variable((), 0, own) for name, own in attributes.items()}
    _update_bounds_attributes(variables)
    return _attributes_of(variables)


def _compare(meant: Mapping[Any, _Attributes], stored: Mapping[Any, _Attributes]) -> None:
    stored = _inherited(stored)
    for name, own in _inherited(meant).items():
        for key in _differences(own, stored[name]) if name in stored else ():
            raise _misread(name, key, own.get(key), stored[name].get(key))


def _differences(meant: _Attributes, stored: _Attributes) -> Iterator[str]:
    for key, usual in _UNPACKED.items():
        a, b = (np.ravel(x.get(key, usual)) for x in (meant, stored))
        if not np.array_equal(a, b):
            yield key
    ours, theirs = _units_of_time(meant), _units_of_time(stored)
    is_time = "since" in ours or str(meant.get("dtype")).startswith("timedelta")
    if ours != theirs and (is_time or (ours and theirs)):
        yield "units"
    if "since" in ours and _calendar(meant) != _calendar(stored):
        yield "calendar"


def _calendar(attributes: _Attributes) -> str:
    name = str(attributes.get("calendar", "standard")).lower()
    year = re.search(r"since\s*(\d{1,4})", str(attributes.get("units")))
    if name == "proleptic_gregorian" and year and int(year[1]) > _REFORM:
        return "standard"
    return _CALENDARS.get(name, name)


def _units_of_time(attributes: _Attributes) -> str:
    """In one spelling, or empty if they are of something else."""
    kind = _is_time_like(units := str(attributes.get("units")))
    return _cleanup_netcdf_time_units(units) if kind == "datetime" else units * bool(kind)


def _check_gaps(name: object, variable: Variable, stored: _Attributes) -> None:
    """It takes another pass over the values, but only if the fill values differ."""
    known = fill_values(stored)
    for fill in fill_values(variable.attrs):
        if fill == fill and fill not in known and _any(variable.data == fill):
            raise _misread(name, "_FillValue", fill, next(iter(known), None))


def _check_sign(name: object, variable: Variable, stored: _Attributes, old: np.dtype) -> None:
    """Likewise. Integers without their highest bit are the same, signed or not."""
    dtype, marks = variable.dtype, [x.get("_Unsigned") for x in (variable.attrs, stored)]
    kinds = {"true": "u", b"true": "u", "false": "i", b"false": "i"}
    differs = dtype.kind in "iu" and len({kinds.get(x or "", dtype.kind) for x in marks}) > 1
    is_marked = dtype.kind in "iu" and kinds.get(marks[0] or "", dtype.kind) != dtype.kind
    is_resized = is_marked and (old.kind not in "iu" or old.itemsize != dtype.itemsize)
    if (differs or is_resized) and _any(variable.data.astype(f"i{dtype.itemsize}") < 0):
        raise (
            _misread(name, "_Unsigned", *marks) if differs else _misread(name, "dtype", dtype, old)
        )


def _check_kinds(name: object, variable: Variable, stored: _Attributes, dtype: Any) -> None:
    """Integers may stand for truth values, or for the names in an enumeration."""
    is_flag = stored.get("dtype") == "bool" != _attributes_of({name: variable})[name].get("dtype")
    if is_flag and _any((variable.data != 0) & (variable.data != 1)):
        raise _misread(name, "dtype", variable.dtype, "bool")
    given = variable.dtype.metadata, getattr(dtype, "metadata", None)
    ours, theirs = ((x or {}).get("enum") for x in given)
    if ours and theirs and not ours.items() <= theirs.items():
        raise _misread(name, "enum", ours, theirs)


def _any(flags: Any) -> bool:
    return not ((mesh := mesh_of(flags)) and mesh.dry_run) and bool(flags.any())


def _misread(name: object, key: str, meant: object, stored: object) -> ValueError:
    return ValueError(
        f"{name!r} would be read back wrongly: its numbers need {key} = {meant}, but would be "
        f"stored with {stored}. In NetCDF, give encoding= what the file has, for times too if this "
        f'is their bounds. Or write it all anew with mode="w", in units that are fine enough for '
        f"what you will append"
    )
