"""Strings and cftime's dates as arrays of numbers, in the forms that the CF conventions give."""

import sys
from typing import Any, NamedTuple

import numpy as np

from skerry.api.datasets.attributes import name_of

_UNITS = "microseconds since 1970-01-01"  # unless a form gives others
_CALENDAR = "calendar", "has_year_zero"  # what cftime must be told of one


class Encoded(NamedTuple):
    numbers: np.ndarray
    attributes: dict[str, str]  # by which other programs decode them
    form: dict[str, Any]  # the same for `decoded`


class Altered(ValueError):
    """Some elements would not come back from their encoding as they were."""


def encoded(values: np.ndarray) -> Encoded:
    """Encode strings or dates, and check that they decode alike. Raises `Altered` if they do not,
    and `TypeError` for any other elements."""
    remedy = "Convert it to numbers, or drop it"
    try:
        result = _encoded(values)
        found = decoded(result.numbers, result.form)
    except (OverflowError, ValueError) as error:
        raise Altered(f"it cannot be encoded ({error}). {remedy}") from None
    if np.any(wrong := found != values):
        raise Altered(f"{values[wrong][0]!r} would be loaded as {found[wrong][0]!r}. {remedy}")
    return result


def _encoded(values: np.ndarray) -> Encoded:
    kinds = set(map(type, values.flat)) if values.dtype.kind in "OT" else {values.dtype.type}
    if values.dtype.kind == "S":
        return Encoded(_characters(values), {}, {"text": values.dtype.str})
    if all(issubclass(kind, str) for kind in kinds):
        if values.dtype.kind != "U" and any(x.endswith("\0") for x in values.flat):
            raise TypeError("a string ends in a null character. Strip those first")
        utf8 = np.array([x.encode() for x in values.flat], "S").reshape(values.shape)
        form = {"text": name_of(values.dtype)}
        return Encoded(_characters(utf8), {"_Encoding": "utf-8"}, form)
    cftime = sys.modules.get("cftime")
    if cftime and all(issubclass(kind, cftime.datetime) for kind in kinds):
        calendars = {(x.calendar, x.has_year_zero) for x in values.flat}
        if len(calendars) == 1 and (calendar := dict(zip(_CALENDAR, calendars.pop())))["calendar"]:
            return _dates(values, calendar)
    raise TypeError(
        f"it holds {' and '.join(sorted(kind.__name__ for kind in kinds))}, and a save takes "
        f"numbers, strings, or dates of one calendar. Convert it with astype(), or drop it"
    )


def decoded(numbers: np.ndarray, form: dict[str, Any]) -> np.ndarray:
    """Return the values that were given to `encoded`."""
    if "text" not in form:
        import cftime

        dates, form = np.empty(numbers.shape, object), {"units": _UNITS, **form}
        # cftime takes the differences of the counts in int64, which holds those of one sign.
        for side in filter(np.any, (numbers < 0, numbers >= 0)):
            dates[side] = cftime.num2date(numbers[side], **form)
        return dates
    text, dtype = numbers.view(f"S{numbers.shape[-1]}")[..., 0], np.dtype(form["text"])
    if dtype.kind == "S":
        return text
    return np.array([x.decode() for x in text.flat], dtype).reshape(text.shape)


def _dates(values: np.ndarray, form: dict[str, Any]) -> Encoded:
    """xarray decodes the counts as doubles, which hold every microsecond for only 285 years. So
    dates that need it are counted from the middle of their own years."""
    import cftime

    def counted(units: str = _UNITS, **calendar: Any) -> np.ndarray:
        return np.asarray(cftime.date2num(values.ravel(), units, **calendar), np.int64)

    if np.any((counts := counted(**form)).astype(float).astype(np.int64) != counts):
        years = [x.year for x in values.flat]
        middle = min(max((min(years) + max(years)) // 2, 1), 9999)  # as every reader can parse
        counts = counted(**(form := form | {"units": f"microseconds since {middle:04}-01-01"}))
    attributes = {"units": form.get("units", _UNITS), "calendar": form["calendar"]}
    return Encoded(counts.reshape(values.shape), attributes, form)


def _characters(strings: np.ndarray) -> np.ndarray:
    return np.ascontiguousarray(strings[..., np.newaxis]).view(np.uint8)
