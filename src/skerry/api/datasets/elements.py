"""Strings and cftime's dates as arrays of numbers, in the forms that the CF conventions give."""

import sys
from typing import Any, NamedTuple

import numpy as np

_UNITS = "microseconds since 1970-01-01"
_CALENDAR = "calendar", "has_year_zero"  # what cftime must be told of one


class Encoded(NamedTuple):
    numbers: np.ndarray
    attributes: dict[str, str]  # by which other programs decode them
    form: dict[str, Any]  # the same for `decoded`


def encoded(values: np.ndarray) -> Encoded:
    """Encode strings or dates. Raises `TypeError` for any other elements."""
    kinds = set(map(type, values.flat)) if values.dtype.kind in "OT" else {values.dtype.type}
    if values.dtype.kind == "S":
        return Encoded(_characters(values), {}, {"text": values.dtype.str})
    if all(issubclass(kind, str) for kind in kinds):
        if values.dtype.kind != "U" and any(x.endswith("\0") for x in values.flat):
            raise TypeError("a string ends in a null character. Strip those first")
        utf8 = np.array([x.encode() for x in values.flat], "S").reshape(values.shape)
        form = {"text": "T" if values.dtype.kind == "T" else values.dtype.str}
        return Encoded(_characters(utf8), {"_Encoding": "utf-8"}, form)
    cftime = sys.modules.get("cftime")
    if cftime and all(issubclass(kind, cftime.datetime) for kind in kinds):
        calendars = {(x.calendar, x.has_year_zero) for x in values.flat}
        if len(calendars) == 1 and (calendar := dict(zip(_CALENDAR, calendars.pop())))["calendar"]:
            counts = np.asarray(cftime.date2num(values.ravel(), _UNITS, **calendar), np.int64)
            attributes = {"units": _UNITS, "calendar": calendar["calendar"]}
            return Encoded(counts.reshape(values.shape), attributes, calendar)
    raise TypeError(
        f"it holds {' and '.join(sorted(kind.__name__ for kind in kinds))}, and a save takes "
        f"numbers, strings, or dates of one calendar. Convert it with astype(), or drop it"
    )


def decoded(numbers: np.ndarray, form: dict[str, Any]) -> np.ndarray:
    """Return the values that were given to `encoded`."""
    if "text" not in form:
        import cftime

        return np.asarray(cftime.num2date(numbers.ravel(), _UNITS, **form)).reshape(numbers.shape)
    text, dtype = numbers.view(f"S{numbers.shape[-1]}")[..., 0], np.dtype(form["text"])
    if dtype.kind == "S":
        return text
    return np.array([x.decode() for x in text.flat], dtype).reshape(text.shape)


def _characters(strings: np.ndarray) -> np.ndarray:
    return np.ascontiguousarray(strings[..., np.newaxis]).view(np.uint8)
