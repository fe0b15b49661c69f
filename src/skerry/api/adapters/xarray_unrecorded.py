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

from skerry.api.adapters import xarray_layers as layers
from skerry.io.formats import sandbox, versions, zarrs
from skerry.ops.shipping import current_folder


@dataclass
class Group:
    """A group of a file or store. `taken` has the positions used along each axis of its arrays."""

    backends: dict[str, Any] = field(default_factory=dict)
    taken: dict[tuple[str, int], np.ndarray] = field(default_factory=dict)

    @property
    def backend(self) -> Any:
        return next(iter(self.backends.values()))


class _Stored(NamedTuple):
    """What a group has now, as plain data that the reader process can send."""

    attributes: dict[Any, Any]  # of each variable, and of the group under None
    selected: dict[str, Any]  # dimensions and undecoded elements, at the positions that were taken
    labels: list[str]  # its own coordinates for the dimensions of the arrays that were taken


def group_and_name(backend: Any) -> tuple[str, str]:
    is_zarrs = layers.is_zarrs(backend)
    return posixpath.split(layers.place_of(backend) if is_zarrs else layers.path_within(backend))


def without_proof(groups: Iterable[Group], holders: Sequence[Any], is_whole: bool) -> list[Group]:
    """`holders` are the datasets that came from them, with no selection if `is_whole`."""
    groups, holders = list(groups), holders or [Dataset()]
    if all(_is_local(x) and _is_old(x) for x in groups):
        return []
    wanted = {name for ds in holders for name, x in ds.variables.items() if x._in_memory}
    with warnings.catch_warnings(action="ignore"), contextlib.suppress(Exception):
        # A successor may be half written, or impossible to decode as the dataset was.
        stored = [_stored(x, wanted) for x in groups]
        if any(_holds(ds, stored, is_whole) for ds in holders):
            return []
        pairs = zip(groups, stored, strict=True)
        groups = [x for x, now in pairs if not any(_holds(ds, [now], is_whole) for ds in holders)]
    return [x for x in groups if not _is_old(x)]


def _is_local(group: Group) -> bool:
    """The age of any other takes more requests than a comparison does."""
    backend = group.backend
    return not layers.is_zarrs(backend) or bool(zarrs.local_root(backend.get_array().store))


def _is_old(group: Group) -> bool:
    if not layers.is_zarrs(group.backend):
        path = layers.path_behind(group.backend)
        return bool(path and versions.is_older_than_process(path))
    arrays = [x.get_array() for x in group.backends.values()]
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
        return all(zarrs.ask_together(zarrs.Stamps(owners[0].store).is_older_than_process, keys))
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


def _stored(group: Group, wanted: set[Any]) -> _Stored:
    """A path is opened by the reader process, since HDF5 here would answer from its cache."""
    if layers.is_zarrs(backend := group.backend):
        return _read(_zarr_stores(backend), group.taken, wanted)
    store = backend.datastore
    asked = current_folder.pickled(store), group_and_name(backend)[0], group.taken, wanted
    if isinstance(layers.opened_by(store), str):
        return _Stored(*sandbox.call(_read_file_in, os.getcwd(), *asked))
    return _read_file(*asked)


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
        x = variables[name]
        values = Variable(x.dims, x.values).isel(positions, missing_dims="ignore").values
        selected[name] = x.dims, values.tolist() if values.dtype.kind in "OT" else values
    described = {name: dict(x.attrs) for name, x in variables.items()} | {None: dict(attributes)}
    return _Stored(described, selected, list(positions.keys() & own.keys()))


def _holds(ds: Any, sources: list[_Stored], is_whole: bool) -> bool:
    """Whether all that a dataset has in memory is what these sources have, end to end."""
    for name, held in {**ds.variables, None: ds}.items():
        found = [x.attributes[name] for x in sources if name in x.attributes]
        if found and not any(_has_attributes(held, x) for x in found):
            return False
    for name in {name for x in sources for name in x.selected}:
        parts = [(x.selected[name], x.attributes[name]) for x in sources if name in x.selected]
        if name in ds.variables:
            if ds.variables[name]._in_memory and not _is_made_of(ds.variables[name], parts):
                return False
        # A coordinate may have been renamed. If it is gone, it may first have been selected by.
        elif not is_whole and any(name in x.labels for x in sources):
            indexes = (ds.variables[other] for other in ds.xindexes)
            if not any(_is_made_of(index, parts) for index in indexes):
                return False
    return True


def _has_attributes(held: Any, stored: Mapping[str, Any]) -> bool:
    """A script may have added or dropped some, but a lazy variable keeps its packing."""

    def text(value: Any) -> str:
        return json.dumps(value, sort_keys=True, default=lambda x: repr(np.asarray(x).tolist()))

    if isinstance(held, Variable) and layers.is_known(backend := layers.backend_of(held)):
        if layers.is_zarrs(backend):
            return True  # Its metadata is kept as it was read, and is checked as any record is.
        if stored.keys() & {"scale_factor", "add_offset"} - {*held.attrs, *held.encoding}:
            return False
    shared = held.attrs.keys() & stored.keys()
    return all(text(held.attrs[key]) == text(stored[key]) for key in shared)


def _is_made_of(held: Variable, parts: list[tuple[Any, Mapping[str, Any]]]) -> bool:
    whole = Variable("n", np.ravel(held.values))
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
