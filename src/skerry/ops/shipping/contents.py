"""What a package's object holds apart from its attributes, as a named tuple holds its items."""

import array
import collections
import functools
import operator
from collections.abc import Callable, Iterable
from types import MappingProxyType
from typing import Any

import numpy as np

from skerry.ops.shipping.fingerprints import SCALARS
from skerry.ops.shipping.owners import package_of

# The built-in types that cannot be changed, and how to read one without a subclass's own code.
_READERS: dict[Any, Callable[[Any], Any]] = {
    tuple: lambda x: tuple.__getitem__(x, slice(None)),
    frozenset: frozenset,
    int: int.__int__,
    float: float.__float__,
    complex: complex.__complex__,
    str: str.__str__,
    bytes: bytes.__bytes__,
}
_OTHER_DATA = (
    *(list, set, bytearray, array.array, np.ndarray, np.poly1d, MappingProxyType),
    *(collections.deque, collections.UserDict, collections.UserList),
    *(functools.partial, operator.itemgetter, operator.attrgetter),
)
_OF_DATA = "numpy.polynomial.", "pandas.", "time.", "urllib.parse.", "xarray."


def _base_of(kind: type) -> Any:
    return next((x for x in _READERS if issubclass(kind, x) and kind is not x), None)


def of(x: Any, name: Any) -> dict[Any, Any] | None:
    """The items of a subclass of `tuple`, by their fields if it has any. A subclass of another type
    that cannot be changed has one value, which gets the `name`. psutil's describe the machine."""
    if not (base := _base_of(type(x))) or package_of(type(x).__module__) == "psutil":
        return None
    value, fields = _READERS[base](x), getattr(type(x), "_fields", None)
    if base is not tuple:
        return {name: value}
    is_named = type(fields) is tuple and len(fields) == len(value)
    return dict(zip(fields, value, strict=True) if is_named else enumerate(value))  # type: ignore[arg-type]


def rebuilt(kind: type, items: Iterable[Any]) -> Any:
    """The reverse of `of`. It has no attributes yet."""
    base = _base_of(kind)
    return base.__new__(kind, items) if base is tuple else base.__new__(kind, *items)


def are_unseen(x: Any) -> bool:
    """Whether it is data that a worker cannot compare with its own part by part."""
    if (kind := type(x)) in (set, frozenset):
        return not all(type(item) in SCALARS for item in x.copy())
    is_data = issubclass(kind, _OTHER_DATA) or f"{kind.__module__}.".startswith(_OF_DATA)
    is_quantity = package_of(kind.__module__) == "pint" and kind.__name__ in ("Quantity", "Unit")
    return (is_data or is_quantity) and kind not in (list, np.ndarray)
