"""Arrays of `datetime64` and `timedelta64`. The mesh holds their ticks, as `int64`.

So rules, workers and the store never see these dtypes. `times` has the functions that take them.
"""

import datetime
import math
import re
import weakref
from typing import Any, NoReturn

import numpy as np

from skerry.api import lazy
from skerry.api.array import TYPE_NAME, Array, caller
from skerry.api.handle import Handle
from skerry.api.wrappers import unmasked
from skerry.driver import dry_run

_NAMED = re.compile(r"([<=]?[mM]8|datetime64|timedelta64)(\[\w+\])?")
# There is one array of each dtype over the same ticks, so that `x[1:].base is x`.
_over_ticks = weakref.WeakValueDictionary[tuple[int, np.dtype], Array]()


def _of_ticks(name: str) -> property:
    return property(lambda x: getattr(x.ticks, name), lambda x, new: setattr(x.ticks, name, new))


def _in_place(ufunc: np.ufunc) -> Any:
    def in_place(x: Array, other: Any) -> Any:
        if x._is_scalar:
            return ufunc(x, other)
        if hasattr(type(other), "dims") or hasattr(type(other), "axes"):  # xarray's or pandas's
            other = other.data if hasattr(type(other), "dims") else other.to_numpy()
        # While explaining, a copy of a real array is a stand-in, which its dataset must not get.
        is_copied = lazy.shares_no_writes(x) and (x.mesh.dry_run or not dry_run.explanation())
        return ufunc(x, other, out=x.copy() if is_copied else x)

    return in_place


class TimeArray(Array):
    """An array of dates or durations. It has no value of its own, so whatever has not been taught
    about times raises when it asks for one. All else about it is that of its ticks."""

    __slots__ = ("_dtype", "ticks")
    _value = _windows = None

    def __init__(self, ticks: Array, dtype: np.dtype) -> None:
        self.ticks, self._dtype = ticks, dtype

    def to_numpy(self) -> np.ndarray:
        return self.ticks.to_numpy().view(self._dtype)

    @property
    def __pandas_priority__(self) -> float | None:
        """pandas would say that a single time equals none of its own. So it leaves that to us."""
        method = getattr(caller().f_locals.get("method"), "__name__", None)
        return math.inf if not self.ndim and method in ("__eq__", "__ne__") else None

    def _get(self, *_: Any) -> NoReturn:
        raise TypeError(f"this does not take an array of {self._dtype}; use its view('int64')")

    _write = _get  # type: ignore[assignment]
    _spec = property(lambda self: self.ticks._spec._replace(dtype=self._dtype))
    real = property(lambda self: self)
    imag = property(lambda self: np.zeros_like(self))
    __iadd__, __isub__ = _in_place(np.add), _in_place(np.subtract)
    __imul__, __itruediv__ = _in_place(np.multiply), _in_place(np.divide)
    __ifloordiv__, __imod__ = _in_place(np.floor_divide), _in_place(np.remainder)


TimeArray.__name__ = TYPE_NAME  # by which NumPy's `shuffle` is refused
for _name in {*Handle.__slots__, "_labels", "placements"} - {"__weakref__", "_spec", "_value"}:
    setattr(TimeArray, _name, _of_ticks(_name))


def with_dtype(ticks: Array, dtype: np.dtype) -> Array:
    """The array of `dtype` for what the mesh holds of it."""
    if dtype.kind not in "mM":
        return ticks
    return _over_ticks.setdefault((id(ticks), dtype), TimeArray(ticks, dtype))


def ticks_of(x: Any) -> Any:
    """What the mesh holds of an array, ours or NumPy's: `x` itself, unless it is of times."""
    if isinstance(x, TimeArray):
        return x.ticks
    return np.asarray(as_numpys(unmasked(x))).view(np.int64) if time_dtype(x) else x


def in_native_order(x: Any) -> Any:
    """Times keep the byte order that they came in, but their ticks count rightly only in ours."""
    dtype = time_dtype(x)
    return x.astype(dtype.newbyteorder("=")) if dtype and not dtype.isnative else x


def held_as(dtype: np.dtype) -> np.dtype:
    return np.dtype(np.int64) if dtype.kind in "mM" else dtype


def time_dtype(x: Any) -> np.dtype | None:
    """The dtype of an array or scalar of times, or the dtype that `x` names if it is one."""
    if (isinstance(x, str) and _NAMED.fullmatch(x)) or x is np.datetime64 or x is np.timedelta64:
        return np.dtype(x)
    dtype = getattr(as_numpys(x.replace(tzinfo=None) if has_zone(x) else x), "dtype", x)
    return dtype if isinstance(dtype, np.dtype) and dtype.kind in "mM" else None


def has_zone(x: Any) -> bool:
    return isinstance(x, datetime.datetime) and x.tzinfo is not None


def as_numpys(x: Any) -> Any:
    """Python's or pandas' date or duration, as NumPy's. Anything else stays as it is."""
    if not isinstance(x, (datetime.date, datetime.timedelta)):
        return x
    if has_zone(x):
        raise TypeError(
            f"{x} has a time zone, and an array's dates have none; convert it to their zone, and "
            f"then use replace(tzinfo=None)"
        )
    if hasattr(x, "to_numpy"):
        return x.to_numpy()
    return np.datetime64(x) if isinstance(x, datetime.date) else np.timedelta64(x)
