"""Attributes as JSON: exactly, for `load`, and plainly, for other readers of Zarr."""

import base64
import struct
from collections.abc import Mapping
from typing import Any

import numpy as np

_SCALARS = type(None), bool, int, float, str
_SEQUENCES = {"list": list, "tuple": tuple, "set": set}
# An encoding, or a dtype's metadata, may name one of these.
_TYPES = {kind.__name__: kind for kind in (bool, int, float, complex, str, bytes, object)}


def exact(x: Any) -> Any:
    """Return JSON from which `restored` makes `x` again. Raises `TypeError` if there is none."""
    if type(x) in _SCALARS:
        return x
    if type(x) in _SEQUENCES.values():
        return [type(x).__name__, *map(exact, sorted(x, key=repr) if type(x) is set else x)]
    if isinstance(x, Mapping):
        return ["dict", *([exact(key), exact(value)] for key, value in x.items())]
    if type(x) is bytes:
        return ["bytes", _base64(x)]
    if isinstance(x, type) and x in _TYPES.values():
        return ["type", x.__name__]
    if isinstance(x, np.dtype) and x.kind != "V" and np.dtype(name := name_of(x)) == x:
        return ["dtype", name, exact(x.metadata)] if x.metadata else ["dtype", name]
    if (type(x) is np.ndarray or isinstance(x, np.generic)) and not x.dtype.hasobject:
        kind, array = "array" if type(x) is np.ndarray else "scalar", np.asarray(x)
        return [kind, exact(array.dtype), array.shape, _base64(array.tobytes())]
    raise TypeError(f"a save cannot hold {x!r:.60}")


def restored(x: Any) -> Any:
    """Return the value that was given to `exact`."""
    match x:
        case ["list" | "tuple" | "set" as kind, *items]:
            return _SEQUENCES[kind](map(restored, items))
        case ["dict", *items]:
            return {restored(key): restored(value) for key, value in items}
        case ["bytes", text]:
            return base64.b64decode(text)
        case ["dtype", name]:
            return np.dtype(name)
        case ["dtype", name, metadata]:  # which has the names of an enumeration
            return np.dtype(name, metadata=restored(metadata))
        case ["type", name]:
            return _TYPES[name]
        case ["array" | "scalar" as kind, dtype, shape, text]:
            array = np.frombuffer(base64.b64decode(text), restored(dtype)).reshape(shape).copy()
            return array if kind == "array" else array[()]
    return x


def name_of(dtype: np.dtype) -> str:
    """Return the text from which NumPy makes this dtype, but for its metadata."""
    return "T" if dtype.kind == "T" else dtype.str


def for_zarr(attributes: Mapping[Any, Any]) -> dict[str, Any]:
    """Return attributes in the form in which xarray looks for them in Zarr's metadata."""
    return {str(key): _plain(value) for key, value in attributes.items()}


def fill_value_for_zarr(value: Any, dtype: np.dtype) -> Any:
    """Return the attribute `_FillValue`, which has a form of its own for inexact numbers."""
    if dtype.kind not in "fc":
        return _plain(value)
    number = complex(np.asarray(value).item())
    parts = [_base64(struct.pack("<d", part)) for part in (number.real, number.imag)]
    return parts if dtype.kind == "c" else parts[0]


def _plain(x: Any) -> Any:
    if isinstance(x, (np.ndarray, np.generic)):
        x = (x.astype(str) if x.dtype.kind in "mM" else x).tolist()
    if isinstance(x, (list, tuple, set)):
        return list(map(_plain, sorted(x, key=repr) if isinstance(x, set) else x))
    if isinstance(x, Mapping):
        return for_zarr(x)
    if isinstance(x, bytes):
        return x.decode(errors="replace")
    return x if type(x) in _SCALARS else str(x)


def _base64(data: bytes) -> str:
    return base64.b64encode(data).decode()
