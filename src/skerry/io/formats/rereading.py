"""Reading a NetCDF file once more, to compare it with what xarray has read.

It is done in the sandbox, since HDF5 answers from a cache for any file that this process has open.
Two libraries can read one file differently, so it is done by the library that xarray used.
"""

import contextlib
import math
import pickle
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from skerry.io.formats import netcdf, sandbox
from skerry.io.formats.base import Outline
from skerry.net import values

Shapes = Mapping[str, tuple[int, ...]]  # of variables, by their places in the file
_Reader = str | bytes  # a path for NetCDF's own library, or else one of xarray's stores, pickled

_FEW = 2**16  # elements


def reader_like(backend: Any, path: str) -> _Reader:
    """For the file of one of xarray's arrays. The sandbox is spared the import of xarray where it
    can be, and is never given a store that would open to write."""
    manager, is_netcdf4 = (
        backend.datastore._manager,
        type(backend).__name__ == "NetCDF4ArrayWrapper",
    )
    is_plain = is_netcdf4 and not manager._kwargs.get("auto_complex")
    if not is_plain and manager._mode == "r":
        with contextlib.suppress(Exception):
            return pickle.dumps(backend.datastore)
    return path


def elements_now(reader: _Reader, shapes: Shapes) -> dict[str, np.ndarray]:
    """The first elements of each variable that can be read, as they are stored now. The small ones
    are read together, since each opening of a file reads about all of its variables."""
    small = {place: shape for place, shape in shapes.items() if math.prod(shape) <= _FEW}
    large = ({place: shape} for place, shape in shapes.items() if place not in small)
    elements = {}
    for batch in filter(None, (small, *large)):
        with contextlib.suppress(Exception):
            for place, stored in sandbox.call(_first_elements, reader, batch).items():
                dtype = object if isinstance(stored, list) else None
                with contextlib.suppress(ValueError):  # if it has shrunk
                    elements[place] = np.array(stored, dtype).reshape(batch[place])
    return elements


def outlines_now(reader: _Reader, groups: Iterable[str]) -> dict[str, Outline]:
    """That of each group that can be read."""
    with contextlib.suppress(Exception):
        return sandbox.call(_outlines, reader, list(groups))
    return {}


def has_gaps(path: str, place: str) -> bool:
    """Whether a variable in a NetCDF 4 file is never filled, and has parts that are not stored."""
    with contextlib.suppress(Exception):
        return sandbox.call(_has_gaps, path, place)
    return False


def _has_gaps(path: str, place: str) -> bool:
    import h5py

    with h5py.File(path) as file:
        stored = file[place].id
        is_filled = stored.get_create_plist().get_fill_time() != h5py.h5d.FILL_TIME_NEVER
        return not is_filled and stored.get_space_status() != h5py.h5d.SPACE_STATUS_ALLOCATED


def _first_elements(reader: _Reader, shapes: Shapes) -> dict[str, Any]:
    """Strings come as a list, since an answer cannot hold an array of objects."""
    elements = {}
    with _opened(reader) as file:
        for place, shape in shapes.items():
            with contextlib.suppress(Exception):
                stored = file.elements(place, tuple(slice(0, size, 1) for size in shape))
                elements[place] = stored.ravel().tolist() if stored.dtype.hasobject else stored
    return elements


def _outlines(reader: _Reader, groups: list[str]) -> dict[str, Outline]:
    outlines: dict[str, Outline] = {}
    with _opened(reader) as file:
        for group in groups:
            with contextlib.suppress(Exception):
                whole = file.outline(group).items()
                outlines[group] = {name: (shape, _sendable(own)) for name, (shape, own) in whole}
    return outlines


def _sendable(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """HDF5's references, for one, are not plain data."""
    sendable = {}
    for name, value in attributes.items():
        with contextlib.suppress(TypeError, ValueError):
            values.encode(value)
            sendable[name] = value
    return sendable


class _ByLibrary:
    def __init__(self, dataset: Any) -> None:
        self._dataset = dataset
        dataset.set_auto_chartostring(False)

    def elements(self, place: str, key: tuple[slice, ...]) -> np.ndarray:
        return netcdf.elements(self._dataset[place], key)

    def outline(self, group: str) -> Outline:
        node = self._dataset[group] if group else self._dataset
        outline = {name: (x.shape, x.__dict__) for name, x in node.variables.items()}
        return outline | {"": ((), node.__dict__)}


class _ByStore:
    def __init__(self, store: Any) -> None:
        self._store = store

    def elements(self, place: str, key: tuple[slice, ...]) -> np.ndarray:
        self._store._group, _, name = place.rpartition("/")
        variable = self._store.open_store_variable(name, self._store.ds.variables[name])
        return np.asarray(variable[key].data)

    def outline(self, group: str) -> Outline:
        self._store._group = group
        outline = {name: (x.shape, x.attrs) for name, x in self._store.get_variables().items()}
        return outline | {"": ((), self._store.get_attrs())}


@contextlib.contextmanager
def _opened(reader: _Reader) -> Iterator[_ByLibrary | _ByStore]:
    if isinstance(reader, str):
        with netcdf.open_raw(reader) as dataset:
            yield _ByLibrary(dataset)
    else:
        with warnings.catch_warnings(action="ignore"), pickle.loads(reader) as store:
            yield _ByStore(store)
