"""What the workers would do for `to_netcdf`, for a dry run. They each write whole chunks."""

import contextlib
import io
import os
import posixpath
from collections.abc import Iterator
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import xarray
from xarray.backends import H5NetCDFStore, NetCDF4DataStore
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK
from xarray.backends.writers import get_default_netcdf_write_engine
from xarray.conventions import encode_cf_variable

from skerry.api.array import Array
from skerry.api.files import write_by_workers
from skerry.driver import dry_run
from skerry.integrations.wrapping import array_in
from skerry.io.formats.netcdf import contents
from skerry.io.formats.netcdf.extents import Extent
from skerry.io.formats.reading.timeouts import unless_silent
from skerry.io.formats.writing.targets import NetcdfTarget
from skerry.units import MiB

_ROUNDING = "least_significant_digit", "significant_digits"  # The library must do that itself.
# For each dry run, the chunks of the variables that it would have written, by file and path.
_planned = WeakKeyDictionary[Any, dict[tuple[str, str], tuple[int, ...]]]()


def plan_workers_part(call: dict[str, Any]) -> list[Any]:
    """It returns the arrays that are left, which would go through the driver."""
    path, left = call.get("filepath") or call["path_or_file"], []
    engine = call["engine"] or get_default_netcdf_write_engine(path, call["format"])
    for group, name, variable, unlimited in _variables_in(call):
        if engine == "scipy" or not isinstance(x := variable.data, Array) or x.nbytes < MiB:
            left.append(array_in([variable]))
            continue
        x = (variable := encode_cf_variable(variable, name=name)).data
        if engine == "netcdf4" and any(variable.encoding.get(key) is not None for key in _ROUNDING):
            left.append(x)
            continue
        is_classic = "NETCDF3" in (format := str(call["format"]).upper())
        is_narrowed = (is_classic or "CLASSIC" in format) and x.dtype.kind in "iu"
        is_rare = variable.encoding.get("compression") not in (None, "zlib", "gzip")
        # The real writer decides these by the file that the library has made.
        if is_narrowed or is_rare or x.dtype.metadata or (is_classic and unlimited):
            x._program.ledger.bounds += 1
            left.append(x)
        target = NetcdfTarget(path, 0, Extent(0, 0, x.dtype), x.shape)
        if not is_classic:
            place = posixpath.join("/", group, str(name))
            old = _old_chunks(x, path, place) if call["mode"] == "a" else None
            chunks = _chunks_of(variable, unlimited, engine) if old is None else old
            _planned.setdefault(x._program, {})[os.path.realpath(path), place] = chunks
            target.grain = chunks or target.grain
        with dry_run.part_of_a_write():
            write_by_workers(x, target, tuple(map(range, x.shape)))
    return left


def _variables_in(call: dict[str, Any]) -> Iterator[tuple[str, Any, Any, set[Any]]]:
    """Each of ours, with the group, encoding and unlimited dimensions that it is to have."""
    data, encodings, dims = next(iter(call.values())), call["encoding"], call["unlimited_dims"]
    nodes = [(data, encodings, dims)]
    if isinstance(data, xarray.DataTree):
        nodes = [(x, (encodings or {}).get(x.path), (dims or {}).get(x.path)) for x in data.subtree]
    for node, encoding, given in nodes:
        given = node.encoding.get("unlimited_dims") if given is None else given
        group = node.path if isinstance(node, xarray.DataTree) else call["group"] or ""
        for name, variable in node.variables.items():
            if array_in([variable]) is not None:
                own = variable.copy(deep=False)
                own.encoding = (encoding or {}).get(name, variable.encoding)
                yield group, name, own, {given} if isinstance(given, str) else set(given or ())


def _old_chunks(x: Array, path: Any, place: str) -> tuple[int, ...] | None:
    """A variable that is written over keeps its chunks. This dry run may have planned it too."""
    if (planned := _planned.get(x._program, {}).get((os.path.realpath(path), place))) is not None:
        return planned
    read = partial(contents.chunks_of, os.path.expanduser(path), place)
    return unless_silent(path, read, lambda: None)


def _chunks_of(variable: Any, unlimited: set[Any], engine: str) -> tuple[int, ...]:
    """The library may choose them, so the variable is defined in a file in memory."""
    variable = variable.copy(deep=False)
    variable.attrs = {}
    with _in_memory(engine) as store:
        store.set_dimensions({"v": variable}, unlimited := unlimited & set(variable.dims))
        stored = store.prepare_variable("v", variable, unlimited_dims=unlimited)[0].get_array()
        chunks = stored.chunks if engine == "h5netcdf" else stored.chunking()
    return () if chunks in (None, "contiguous") else tuple(chunks)


@contextlib.contextmanager
def _in_memory(engine: str) -> Iterator[Any]:
    if engine == "h5netcdf":
        with H5NetCDFStore.open(io.BytesIO(), "w", invalid_netcdf=True) as store:
            yield store
        return
    import netCDF4

    name: Any = None  # The file is only in memory.
    with NETCDF4_PYTHON_LOCK, netCDF4.Dataset(name, "w", memory=1, auto_complex=True) as file:
        yield NetCDF4DataStore(file, mode="w", lock=False)
