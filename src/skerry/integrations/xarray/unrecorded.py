"""Sources that xarray opened before our wrappers were on, so that nothing recorded what it read.

Such a source is used only with a proof that it is as it was described. Either its metadata and
coordinates are older than this process, or they are what the dataset holds.
"""

import contextlib
import copy
import json
import os
import pickle
import posixpath
import warnings
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from xarray import Dataset, Variable, coders, conventions
from xarray.backends import ZarrStore

from skerry.integrations.xarray import layers, notes
from skerry.io.formats import versions
from skerry.io.formats.base import opening
from skerry.io.formats.netcdf import reader as netcdf
from skerry.io.formats.reading import reader_process
from skerry.io.formats.zarr import stores as zarrs
from skerry.shipping import current_folder


@dataclass
class Group:
    """A group of a file or store, with the lazy arrays that are used of it."""

    arrays: dict[str, Any] = field(default_factory=dict)
    taken: list[tuple[str, Any, Any]] = field(default_factory=list)  # see `Scope.take`

    @property
    def backend(self) -> Any:
        return layers.innermost(next(iter(self.arrays.values())))

    def positions(self, most: int) -> dict[tuple[str, int], np.ndarray]:
        """The first `most` that are used along each axis of each array. Dask reads in any order."""
        found: dict[tuple[str, int], np.ndarray] = {}
        for name, data, key in self.taken:
            if key is None:
                sides = [np.arange(min(size, most)) for size in data.shape]
                sides = layers.positions_in_backend(data, sides)
            else:
                sides = [
                    np.array(range(size)[x][:most], int)
                    if isinstance(x, slice)
                    else layers.positions_of(size, x)
                    for size, x in zip(layers.innermost(data).shape, key.tuple, strict=True)
                ]
            for axis, more in enumerate(sides):
                both = np.append(found.get((name, axis), more), more)
                found[name, axis] = (pd.unique(both) if key is None else np.unique(both))[:most]
        return found


class _Stored(NamedTuple):
    """What a group has now, as plain data that the reader process can send."""

    attributes: dict[Any, Any]  # of each variable, and of the group under None
    forms: dict[str, tuple[tuple[int, ...], str]]  # each variable's shape and type
    selected: dict[str, Any]  # dimensions and undecoded elements, at the positions that were taken
    labels: list[str]  # its own coordinates for the dimensions of the arrays that were taken
    raw: Sequence[str] = ()  # the NetCDF variables that xarray did not unpack as it opened them


def group_and_name(backend: Any) -> tuple[str, str]:
    if not layers.is_known(backend):
        return "", ""
    is_zarrs = layers.is_zarrs(backend)
    return posixpath.split(layers.place_of(backend) if is_zarrs else layers.path_within(backend))


def without_proof(groups: Iterable[Group], holders: Sequence[Any], is_whole: bool) -> list[Group]:
    """`holders` are the datasets that came from them, with no selection if `is_whole`."""
    groups, holders = list(groups), holders or [Dataset()]
    foreign = [x for x in groups if not layers.is_known(x.backend)]
    if foreign and not _name_old_files(holders):
        return foreign
    groups = [x for x in groups if layers.is_known(x.backend)]
    if all(_is_local(x) and _is_old(x) for x in groups):
        return []
    held = held_by(holders)
    wanted, most = {name for name, _ in held}, 1 + max((x.size for _, x in held), default=0)
    with warnings.catch_warnings(action="ignore"), contextlib.suppress(Exception):
        # A replacement may be half written, or impossible to decode as the dataset was.
        stored = [_stored(x, wanted, most) for x in groups]
        if any(_holds(ds, stored, is_whole) for ds in holders):
            return []
        pairs = zip(groups, stored, strict=True)
        groups = [x for x, now in pairs if not any(_holds(ds, [now], is_whole) for ds in holders)]
    return [x for x in groups if not _is_old(x)]


def check_decoding(group: Group) -> None:
    """Raise if a NetCDF file's variables are now packed otherwise."""
    if layers.is_known(group.backend) and not layers.is_zarrs(group.backend) and not _is_old(group):
        with opening(layers.name_of(group.backend)):
            _stored(group, set(), 1)


def _name_old_files(holders: Sequence[Any]) -> bool:
    """Of another engine's source we know only the file that xarray names in an encoding."""
    owners = (x for ds in holders for x in (ds, *ds.variables.values()))
    paths = [layers.local_file(x.encoding["source"]) for x in owners if "source" in x.encoding]
    return bool(paths) and all(path and versions.is_older_than_process(path) for path in paths)


def _is_local(group: Group) -> bool:
    """The age of any other takes more requests than a comparison does."""
    backend = group.backend
    return not layers.is_zarrs(backend) or bool(zarrs.local_root(backend.get_array().store))


def _is_old(group: Group) -> bool:
    if not layers.is_zarrs(group.backend):
        path = layers.path_behind(group.backend)
        is_ours = not notes.is_from_elsewhere(layers.handle_of(group.backend))
        return bool(path and is_ours and versions.is_older_than_process(path))
    arrays = [layers.innermost(x).get_array() for x in group.arrays.values()]
    for array in arrays:
        zarrs.check_cached_labels(array)
    dimensions = {name for x in arrays for name in zarrs.dimensions_of(x)}
    with warnings.catch_warnings(action="ignore"), contextlib.suppress(Exception):
        owners = [x.zarr_group for x in _zarr_stores(group.backend)]
        labels = [x[name] for x in owners for name in dimensions if name in x]
        nodes = *owners, *arrays, *labels
        keys = {posixpath.join(x.path, name) for x in nodes for name in zarrs.METADATA}
        for x in labels:
            parts = map(x.metadata.encode_chunk_key, np.ndindex(x.cdata_shape))
            keys |= {posixpath.join(x.path, part) for part in parts}
        return all(
            zarrs.ask_together(zarrs.FileVersions(owners[0].store).is_older_than_process, keys)
        )
    return False


def _lineage(group: str) -> list[str]:
    """A group, and then those above it, from which it may inherit coordinates."""
    return ["/".join(x.parts) for x in (PurePosixPath(group), *PurePosixPath(group).parents)]


def _zarr_stores(backend: Any) -> list[Any]:
    array = zarrs.Stored(backend.get_array().store).array(backend.get_array())
    version = array.metadata.zarr_format
    return [
        ZarrStore.open_group(array.store, "r", group=x, zarr_format=version, consolidated=None)
        for x in _lineage(group_and_name(backend)[0])
    ]


def _stored(group: Group, wanted: set[Any], most: int) -> _Stored:
    """A path is opened by the reader process, since HDF5 here would answer from its cache."""
    if layers.is_zarrs(backend := group.backend):
        return _read(_zarr_stores(backend), group.positions(most), wanted)
    store = backend.datastore
    asked = current_folder.pickled(store), group_and_name(backend)[0], group.positions(most), wanted
    if isinstance(layers.opened_by(store), str):
        now = _Stored(*reader_process.call(_read_file_in, os.getcwd(), *asked))
    else:
        now = _read_file(*asked)
    for name, data in group.arrays.items():
        opened, (shape, dtype) = layers.innermost(data), now.forms[name]
        is_alike = opened.dtype.kind not in "iuf" or (
            opened.dtype.name == dtype and layers.decodes_by(data, now.attributes[name])
        )
        if not is_alike or netcdf.has_shrunk(opened.shape, shape):
            raise versions.Changed(versions.REPLACED.format(layers.name_of(backend)))
    return now._replace(raw=[name for name, x in group.arrays.items() if not layers.unpacks(x)])


def _read_file_in(folder: str, *asked: Any) -> tuple[Any, ...]:
    with contextlib.chdir(folder), warnings.catch_warnings(action="ignore"):
        return tuple(_read_file(*asked))


def _read_file(pickled: bytes, group: str, taken: Any, wanted: set[Any]) -> _Stored:
    store, stores = pickle.loads(pickled), []
    store._manager._mode = "r"
    for path in _lineage(group):
        stores.append(own := copy.copy(store))
        if hasattr(own, "_group"):
            own._group = path or None
    with contextlib.closing(store):
        return _read(stores, taken, wanted)


def _read(stores: list[Any], taken: Mapping[Any, np.ndarray], wanted: set[Any]) -> _Stored:
    (own, attributes), *above = (x.load() for x in stores)
    variables = {k: x for found, _ in above[::-1] for k, x in found.items() if x.dims == (k,)}
    variables |= own
    positions: dict[str, np.ndarray] = {}
    for (name, axis), more in taken.items():
        dimension = variables[name].dims[axis]
        positions[dimension] = pd.unique(np.append(positions.get(dimension, more), more))
    selected = {}
    for name in variables.keys() & (wanted | positions.keys()):
        x = variables[name].to_base_variable()
        values = x.isel(positions, missing_dims="ignore").values
        selected[name] = x.dims, values.tolist() if values.dtype.kind in "OT" else values
    described = {name: dict(x.attrs) for name, x in variables.items()} | {None: dict(attributes)}
    forms = {name: (x.shape, x.dtype.name) for name, x in own.items()}
    return _Stored(described, forms, selected, list(positions.keys() & own.keys()))


def held_by(holders: Sequence[Any]) -> list[tuple[Any, Variable]]:
    return [(name, x) for ds in holders for name, x in ds.variables.items() if _is_held(x)]


def _is_held(x: Variable) -> bool:
    """A NetCDF file's scalars come by xarray's own handle, which may answer from its cache."""
    backend = layers.backend_of(x)
    return x._in_memory or (
        layers.is_known(backend) and not layers.is_zarrs(backend) and not backend.shape
    )


def _holds(ds: Any, sources: list[_Stored], is_whole: bool) -> bool:
    """Whether all that a dataset has in memory is what these sources have, end to end."""
    for name, held in {**ds.variables, None: ds}.items():
        found = [x.attributes[name] for x in sources if name in x.attributes]
        if found and not any(_has_attributes(held, x) for x in found):
            return False
    if not all(_has_packing(ds.variables.get(k), x.attributes[k]) for x in sources for k in x.raw):
        return False
    for name in {name for x in sources for name in x.selected}:
        parts = [(x.selected[name], x.attributes[name]) for x in sources if name in x.selected]
        if name in ds.variables:
            if _is_held(ds.variables[name]) and not _is_made_of(ds.variables[name], parts):
                return False
        # A coordinate may have been renamed. If it is gone, it may first have been selected by.
        elif not is_whole and any(name in x.labels for x in sources):
            indexes = (ds.variables[other] for other in ds.xindexes)
            if not any(_is_made_of(index, parts) for index in indexes):
                return False
    return True


def _has_attributes(held: Any, stored: Mapping[str, Any]) -> bool:
    """A script may have added or dropped some."""

    def text(value: Any) -> str:
        return json.dumps(value, sort_keys=True, default=lambda x: repr(np.asarray(x).tolist()))

    if isinstance(held, Variable) and layers.is_zarrs(layers.backend_of(held)):
        return True  # Its metadata is kept as it was read, and is checked as any record is.
    shared = held.attrs.keys() & stored.keys()
    return all(text(held.attrs[key]) == text(stored[key]) for key in shared)


def _has_packing(held: Variable | None, stored: Mapping[str, Any]) -> bool:
    """For a variable that either had no packing, or was opened with `mask_and_scale=False`."""

    def numbers(found: Mapping[Any, Any], name: str) -> list[Any]:
        return [x for x in np.ravel(found.get(name, [])).tolist() if x == x and x is not None]

    own = {} if held is None else held.encoding | held.attrs
    names = {"scale_factor", "add_offset"} | (stored.keys() & {"_FillValue", "missing_value"})
    return all(numbers(own, name) == numbers(stored, name) for name in names)


def _is_made_of(held: Variable, parts: list[tuple[Any, Mapping[str, Any]]]) -> bool:
    order = [d for d in parts[0][0][0] if d in held.dims]  # The script may have transposed it.
    whole = Variable("n", np.ravel(held.to_base_variable().transpose(..., *order).values))
    runs = [Variable("n", np.ravel(_decoded_like(held, *part))) for part in parts]
    runs = [run for run in runs if run.size]
    start, unused = 0, set(range(len(runs)))
    while start < whole.size:
        found = [k for k, run in enumerate(runs) if run.equals(whole[start : start + run.size])]
        if not found:
            return False
        start += max(runs[k].size for k in found)
        unused -= set(found)
    return not unused


def _decoded_like(held: Variable, stored: Any, attributes: Mapping[str, Any]) -> np.ndarray:
    """The bounds of times have no units of their own."""
    applied = {key: held.encoding[key] for key in ("units", "calendar") if key in held.encoding}
    applied |= {key: x for key, x in attributes.items() if key not in held.attrs}
    kind, (dims, values) = held.dtype.kind, stored
    values = values if isinstance(values, np.ndarray) else np.array(values, object)
    return conventions.decode_cf_variable(
        "",
        Variable(dims, values, applied),
        stack_char_dim=held.dtype != "S1",
        decode_times=kind in "MO" and coders.CFDatetimeCoder(use_cftime=kind == "O"),
        decode_timedelta=kind == "m",
    ).values
