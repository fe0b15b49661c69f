"""xarray's writers, made to leave no file that opens as if it were whole when they fail.

xarray writes all of a file's metadata before it asks the chunk manager to store any data, and does
not tell the manager which arrays are new. So the writers are wrapped, for our arrays only.
"""

import collections
import contextlib
import json
import os
import sys
from collections.abc import Collection, Iterator
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np
import xarray
from xarray.backends.common import BackendArray, _normalize_path
from xarray.backends.writers import get_default_netcdf_write_engine
from xarray.backends.zarr import _choose_default_mode
from xarray.namedarray.pycompat import is_chunked_array

from skerry.api.files import (
    outlast,
    refuse_a_template_over_a_source,
    refuse_to_clear_a_source,
    template_over_a_source,
)
from skerry.api.wrappers import is_dasks
from skerry.driver.data import sinks
from skerry.integrations.wrapping import Function, array_in, by_name, wraps
from skerry.integrations.writing import as_deferred_task, is_writing, writing_from
from skerry.integrations.xarray import meanings
from skerry.integrations.xarray.dry_writing import arrays_of, unless_dry_run
from skerry.integrations.xarray.encoding import checked, checked_for_encoding
from skerry.integrations.xarray.layers import innermost, path_behind
from skerry.integrations.xarray.pending_fills import close_writers
from skerry.integrations.xarray.without_dask import even_without_dask
from skerry.io.formats import sliced, versions
from skerry.io.formats.base import location_of_file
from skerry.io.formats.netcdf import openers
from skerry.io.formats.netcdf import staged_writes as file_staged_writes
from skerry.io.formats.publishing import publish_steps
from skerry.io.formats.zarr import filters, groups, stores
from skerry.io.store import kinds
from skerry.shipping.checks.files import trials
from skerry.system import signals
from skerry.units import KiB, MiB

_WRITERS = "xarray.backends.writers"
_HEADER = 16 * KiB  # for each variable. With a few attributes, one takes about 1 KiB.
_FINISHED = SimpleNamespace(sync=lambda compute: None, close=lambda: None)  # a writer, or a store


def _nodes_of(data: Any) -> Any:
    return data.subtree if isinstance(data, xarray.DataTree) else [data]


def _variables_of(datasets: Any) -> list[Any]:
    nodes = (node for data in datasets for node in _nodes_of(data))
    return [x for node in nodes for x in getattr(node, "variables", {}).values()]


def _readers_of(variable: Any) -> Iterator[Any]:
    """The arrays of xarray's backends, or of zarr's, through which it, or Dask, has yet to read."""
    layers = sliced.objects_in(variable._data) if is_dasks(variable._data) else [variable._data]
    zarrs = getattr(sys.modules.get("zarr"), "Array", BackendArray)
    for layer in map(innermost, layers):
        if isinstance(layer, (BackendArray, zarrs)):
            yield layer


def _locks_of(datasets: Any) -> Iterator[Any]:
    for variable in _variables_of(datasets):
        for reader in _readers_of(variable):
            lock = getattr(getattr(reader, "datastore", reader), "lock", None)
            yield from getattr(lock, "locks", [lock])


def _sources_of(variable: Any) -> Iterator[str]:
    """The locations of the files and arrays that its readers have."""
    for reader in _readers_of(variable):
        if isinstance(reader, BackendArray) and (path := path_behind(reader)):
            yield location_of_file(path)
        elif place := getattr(getattr(reader, "_array", reader), "store_path", None):
            yield stores.location(place)


def _spare_sources(datasets: Any, *locations: str) -> None:
    """For templates that will take these places. Of the variables that are not on a mesh and come
    from there, those that have no chunks are read now."""
    for variable in _variables_of(datasets) if locations else ():
        if source := next((x for x in _sources_of(variable) if x.startswith(locations)), None):
            if is_dasks(variable._data):
                raise template_over_a_source(source)
            variable.load()


def _coordinates_in(data: Any) -> set[str]:
    """With their bounds, which xarray opens as data."""
    coords = [pair for node in _nodes_of(data) for pair in node.coords.variables.items()]
    bounds = (x.attrs.get(key) for _, x in coords for key in ("bounds", "climatology"))
    return {name for name, _ in coords} | {name for name in bounds if isinstance(name, str)}


def _shared_in(data: Any) -> set[str]:
    """The variables that other jobs may be writing too: coordinates, and such as their bounds."""
    return {
        name
        for node in _nodes_of(data)
        for name, x in node.variables.items()
        if name in node.coords or array_in([x]) is None
    }


@wraps(f"{_WRITERS}:to_zarr", f"{_WRITERS}:_datatree_to_zarr", always=True)
@even_without_dask
@unless_dry_run
@signals.held_back_at_locks()
def _to_zarr(original: Function, data: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not (arrays := arrays_of(data)):
        return original(data, *args, **kwargs)
    with writing_from({x._program for x in arrays}):
        return _write_zarr(original, by_name(original, data, *args, **kwargs), data, arrays)


def _write_zarr(original: Function, call: dict[str, Any], data: Any, arrays: list[Any]) -> Any:
    from zarr.api.asynchronous import make_store_path

    mode = _choose_default_mode(
        mode=call["mode"], append_dim=call["append_dim"], region=call["region"]
    )
    where = call["store"]
    if isinstance(where, (str, os.PathLike)):
        where = _normalize_path(where)
    publish_steps.check_answers(_folder_of(where))
    how: Any = mode if mode == "r+" and isinstance(where, str) else None  # which makes no folder
    place = stores.sync(make_store_path(where, mode=how, storage_options=call["storage_options"]))
    if not stores.is_shared(place.store):
        return original(**call)
    stores.refuse_cached_target(place.store)
    return _write_at(place, mode, original, call, data, arrays)


def _write_at(
    place: Any, mode: str, original: Function, call: dict[str, Any], data: Any, arrays: list[Any]
) -> Any:
    """A template, made with `compute=False`, is meant to open before it has been filled."""
    from skerry.io.formats.zarr.publish import receipts, replacing, transaction

    target = place / (call["group"] or "")
    sinks.refuse_if_saved(location := stores.location(target))
    replacing.recover(target)
    run = next((job.claim.run for x in arrays if (job := x._program.job)), None)
    store = transaction.MetadataLast(place.store, () if mode == "w-" else _shared_in(data), run)
    store.is_template, call["storage_options"] = not call["compute"], None
    store.coordinates = _coordinates_in(data)
    if mode == "w":
        refuse_to_clear_a_source(arrays, target)
        _refuse_to_clear_saves(target)
        if not call["compute"] and not replacing.is_vacant(target):
            refuse_a_template_over_a_source(arrays, location)
            _spare_sources([data], location)
        return _replace_zarr(original, call, store, place, target, arrays)
    transaction.refuse_if_half_replaced(store.tree, target.path)
    if run and mode == "w-" and receipts.has_only_unfinished_writes(store.tree, target.path):
        store.vacant = target.path
    if target.path and groups.group_at(target) is None:
        call["zarr_format"] = groups.format_within(groups.above(target), call["zarr_format"])
    with store.abandoned_on_error():
        result = original(
            **call | {"store": type(place)(store, place.path) if place.path else store}
        )
        for overwritten in [] if call["compute"] else store.overwritten():
            refuse_a_template_over_a_source(arrays, overwritten)
            _spare_sources([data], overwritten)
        # Dask's variables are filled after ours, and would read our new values.
        _spare_sources([data], *(stores.location(x.store_path) for x, _ in store.unfilled))
        outlast(arrays, *store.changed())
        store.commit()
    return result


def _refuse_to_clear_saves(target: Any) -> None:
    """A mesh's `store` is easily taken for the argument of `to_zarr` that has the same name."""
    from skerry.io.formats.zarr.publish import trees

    if _holds_saves(trees.tree_of(target.store), target.path):
        raise ValueError(
            f'{target} holds arrays that sk.save wrote, and mode="w" would delete them all; write '
            f"to another place"
        )


def _is_a_disk(name: str) -> bool:
    return name == kinds.INSIDE or bool(kinds.STAND_IN.fullmatch(name))


def _holds_saves(tree: Any, folder: str) -> bool:
    """At any depth, but not among an array's chunks, nor beyond a link, which alone would go."""
    from skerry.io.formats.zarr.publish.tree import is_ours, join

    names, root = tree.names(folder), stores.local_root(tree.store)
    if "records" in names and stores.sync(tree.store.exists(join(folder, "records/roster"))):
        return True
    with contextlib.suppress(ValueError, TypeError, OSError):  # Damaged metadata may be replaced.
        own = tree.read(join(folder, "zarr.json")) if "zarr.json" in names else None
        if ".zarray" in names or "shape" in json.loads(own or "{}"):
            names = list(filter(_is_a_disk, names))
    for name in set(names) - set(stores.METADATA):
        is_link = root and os.path.islink(os.path.join(root, folder, name))
        with contextlib.suppress(PermissionError):
            if (_is_a_disk(name) or not (is_link or is_ours(name))) and _holds_saves(
                tree, join(folder, name)
            ):
                return True
    return False


def _folder_of(store: Any) -> str | None:
    from zarr.storage import StorePath

    if not isinstance(store, str):
        return stores.local_root(store.store if isinstance(store, StorePath) else store)
    return path if file_staged_writes.is_local(path := store.removeprefix("file://")) else None


def _replace_zarr(
    original: Function, call: Any, store: Any, root: Any, target: Any, arrays: list[Any]
) -> Any:
    """xarray would begin by deleting `target`, so it is given an empty staged write in its
    place."""
    import zarr

    from skerry.io.formats.zarr.publish import replacing, transaction

    call["zarr_format"] = groups.format_within(groups.above(target), call["zarr_format"])
    parents = groups.above(target) + [x for x in groups.outside(target.store) if _may_write(x)]
    consolidates, is_root = call["consolidated"] is not False, target.path == root.path

    def finish() -> None:
        transaction.make_parents(target, version)
        if consolidates and not is_root:
            transaction.consolidate(root, target, version)
        store.note_template()

    meshes = {x.mesh for x in arrays}
    with replacing.staged_write_for(target, parents, meshes) as new, store.abandoned_on_error():
        store.write_within(new.staged_write.path)
        staged_write = type(target)(store, new.staged_write.path)
        elsewhere = {"store": staged_write, "group": None, "consolidated": False, "mode": "w-"}
        result = original(**call | elsewhere)
        version = zarr.Group.open(staged_write, zarr_format=None).metadata.zarr_format
        if consolidates and is_root:
            zarr.consolidate_metadata(staged_write, zarr_format=version)
        store.commit(staged_write.path)
        outlast(arrays, stores.location(target))
        new.swap_in(lambda: None, finish)
    if not call["compute"]:
        return result
    return type(result)(zarr.Group.open(target, version), close_store_on_close=False)


def _may_write(group: Any) -> bool:
    from skerry.io.formats.zarr.publish import trees

    if stores.local_root(group.store):
        return os.access(stores.location(group), os.W_OK)
    with contextlib.suppress(PermissionError), trees.tree_of(group.store).claimed(group.path):
        return True
    return False


class _StagingWriter:
    """xarray's own writer puts a NumPy variable in its place at once. This gives it a staged
    write."""

    def __init__(self, writer: Any) -> None:
        self._writer = writer

    def add(self, source: Any, target: Any, region: Any = None) -> Any:
        sides = zip(target.shape, region or [slice(None)] * target.ndim, strict=True)
        attempt, ranges = target.store, tuple(range(size)[side] for size, side in sides)
        if array_in([source]) is not None:  # `write_into` stages it, as it comes to write
            attempt.unfilled += [(target, ranges)] * attempt.is_template
        elif is_chunked_array(source) and attempt.is_template:
            target, attempt.awaits_dask = attempt.settled(target), True
        else:
            staged = attempt.stage(target, ranges)
            return attempt.tree.attend(partial(self._writer.add, source, staged, region))
        return self._writer.add(source, target, region)


def staging_writer(group: Any, region: dict[str, slice] | None, writer: Any) -> Any:
    """The writer to use for the variables that xarray puts in this region of a Zarr `group`."""
    if not getattr(group.store, "is_holding", False):
        return writer
    group.store.rely_on_labels(group, region or {})
    return _StagingWriter(writer)


@wraps("xarray.backends.common:ArrayWriter.add", always=True)
def _add(original: Function, self: Any, source: Any, target: Any, *args: Any, **kwargs: Any) -> Any:
    """It writes a NumPy variable at once. No signal lands on a deferred task's thread, to stop
    that."""
    publish_steps.check_is_wanted()
    # A variable that is already stored keeps its type.
    if publish_steps.is_under_way() and hasattr(target, "variable_name"):
        source = checked(source, target.dtype, repr(target.variable_name))
    if is_writing.get() and array_in([source]) is None and filters.has_filters(target):
        target = filters.Guarded(target)
    with publish_steps.moving(getattr(source, "nbytes", 0)):
        return original(self, source, target, *args, **kwargs)


@wraps("xarray.coding.variables:CFScaleOffsetCoder.encode", always=True)
def _encode(original: Function, self: Any, variable: Any, name: Any = None) -> Any:
    """It comes before every cast of a variable to the dtype of its encoding."""
    packed = original(self, variable, name)
    if is_writing.get() or array_in([variable]) is not None:
        return checked_for_encoding(packed, name, variable.encoding)
    return packed


@wraps(*(f"xarray.coding.times:CF{x}Coder.encode" for x in ("Datetime", "Timedelta")), always=True)
def _encode_times(original: Function, self: Any, variable: Any, name: Any = None) -> Any:
    """It would cast each of Dask's blocks to the stored integers, before they could be checked."""
    stored = variable.encoding.get("dtype")
    is_lazy = is_writing.get() and is_dasks(variable._data) and variable.dtype.kind in "mMO"
    if not (is_lazy and np.dtype(stored).kind in "iu"):
        return original(self, variable, name)
    (wide := variable.copy(deep=False)).encoding["dtype"] = np.dtype(np.int64)
    (encoded := original(self, wide, name)).encoding["dtype"] = stored
    return encoded


@wraps("xarray.backends.netcdf3:encode_nc3_variable", always=True)
def _for_netcdf_3(original: Function, var: Any, *args: Any, **kwargs: Any) -> Any:
    """A negative number that stands for an unsigned one would mean another in fewer bits."""
    is_unsigned = var.dtype == "i8" and str(var.attrs.get("_Unsigned")) == "true"
    if is_unsigned and (is_writing.get() or array_in([var]) is not None):
        data = checked(var.data.astype("u8"), np.dtype("i4"), f"a variable over {var.dims}")
        var = var.to_base_variable().copy(deep=False, data=data)
    return original(var, *args, **kwargs)


@wraps("xarray.backends.common:AbstractWritableDataStore.set_variables", always=True)
def _set_in_netcdf(original: Function, self: Any, variables: Any, *args: Any, **kwargs: Any) -> Any:
    if not is_writing.get() and array_in(variables.values()) is None:
        return original(self, variables, *args, **kwargs)
    with meanings.kept_in_netcdf(self, variables) as given:
        return original(self, given, *args, **kwargs)


@wraps("xarray.backends.file_manager:CachingFileManager.__init__", always=True)
def _manage(original: Function, manager: Any, /, *args: Any, **kwargs: Any) -> Any:
    """It opens its file by name, and again whenever it has been closed or sent to Dask."""
    if len(args) == 2:  # an opener and a path
        args = openers.guarded(args[0], args[1], kwargs.get("mode")), args[1]
        is_original = kwargs.get("manager_id") is None  # Copies share the original's open file.
        if is_original and isinstance(args[0], openers.Opener) and args[0].staged_write:
            args[0].staged_write.closers.append(manager.close)
        if (
            is_original
            and isinstance(args[1], str)
            and (staged_write := file_staged_writes.staged_writes.get(args[1]))
        ):
            staged_write.watch(manager)
        if is_original and kwargs.get("share"):  # xarray would share by the name alone.
            kwargs["manager_id"] = f"shared {versions.of_path(args[1])}"
    return original(manager, *args, **kwargs)


@wraps(f"{_WRITERS}:to_netcdf", f"{_WRITERS}:_datatree_to_netcdf", always=True)
@even_without_dask
@unless_dry_run
def _to_netcdf(original: Function, data: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not (arrays := arrays_of(data)):
        trials.before_writing(args[0] if args else kwargs.get("path_or_file"))
        return original(data, *args, **kwargs)
    call = by_name(original, data, *args, **kwargs)
    name = "filepath" if "filepath" in call else "path_or_file"
    original = partial(_write_if_there_is_room, original, data, name)
    if (
        not file_staged_writes.is_local(call[name])
        or call[name] in file_staged_writes.staged_writes
    ):
        return original(**call)
    path = call[name] = _normalize_path(call[name])
    # `_save_many` could not stage this file. Our caller would fill it only after `write` had ended.
    if is_filled_early := call["compute"] and call.get("multifile"):
        call["multifile"] = False

    def write() -> Any:
        if not call["compute"]:
            _check_templates(arrays, [data], [path], call["mode"])
            if is_copy := _adds_to_a_file(call["mode"]):
                close_writers(path)
            with (
                openers.guarding([path]),
                file_staged_writes.template_at(path, is_copy) as staged_write,
            ):
                made = original(**call | {name: staged_write})
                return (_Delayed(*made),) * 2 if call.get("multifile") else made
        with _staged_write_of(path, call["mode"], [data]) as staged_write:
            return original(**call | {name: staged_write})

    made = as_deferred_task(path, arrays, write, _locks_of([data]))
    return (_FINISHED, _FINISHED) if is_filled_early else made


def _write_if_there_is_room(original: Function, data: Any, name: str, /, **call: Any) -> Any:
    """h5py crashes if the disk fills under it, so it must have room for a header and for the
    variables that it writes itself. The workers write our large ones."""
    staged_write = (
        file_staged_writes.staged_writes.get(call[name]) if isinstance(call[name], str) else None
    )
    engine = call["engine"] or (
        staged_write and get_default_netcdf_write_engine(staged_write.final, None)
    )
    if staged_write and engine == "h5netcdf":
        variables = _variables_of([data])
        sizes = (min(x.nbytes, MiB) if is_chunked_array(x._data) else x.nbytes for x in variables)
        staged_write.check_room(MiB + _HEADER * len(variables) + sum(sizes))
    return original(**call)


def _check_templates(arrays: list[Any], datasets: Any, paths: list[str], mode: str) -> None:
    """One file may be the source of another."""
    old = filter(os.path.exists, map(file_staged_writes.destination_of, paths))
    for location in (locations := list(map(location_of_file, old))):
        refuse_a_template_over_a_source(arrays, location)
    _spare_sources(datasets, *() if _adds_to_a_file(mode) else locations)


def _adds_to_a_file(mode: str) -> bool:
    """Only "w" replaces a file. Any other mode must see the old one, to add to it or to refuse."""
    return mode not in ("w", "ws")


@contextlib.contextmanager
def _staged_write_of(path: Any, mode: str, datasets: Any) -> Iterator[Any]:
    """What cannot have a staged write, such as a file that is read-only, is opened where it
    lies."""
    has_dasks = any(is_dasks(x._data) for x in _variables_of(datasets))
    path = _normalize_path(path)
    with (
        openers.guarding([path] if file_staged_writes.is_local(path) else []),
        file_staged_writes.staged_write_of_file(
            path, _adds_to_a_file(mode), has_dasks
        ) as staged_write,
    ):
        yield staged_write
        if file_staged_writes.is_local(path):
            outlast(arrays_of(list(datasets)), location_of_file(path))


class _Delayed:
    """It stands for the writer and the store of one template of a `save_mfdataset`, which would
    use those after their staged write had gone."""

    def __init__(self, writer: Any, store: Any) -> None:
        self._write, self.close = writer.sync(compute=False), store.close

    def sync(self, compute: bool = False) -> Any:
        return self._write


@contextlib.contextmanager
def _staged_writes_of(paths: Any, mode: str, datasets: Any) -> Iterator[list[Any]]:
    """No file is replaced until all are whole. One that is named twice has one staged write."""
    names = [
        os.path.realpath(_normalize_path(x)) if file_staged_writes.is_local(x) else x for x in paths
    ]
    with contextlib.ExitStack() as stack:
        staged_writes = {
            name: stack.enter_context(_staged_write_of(path, mode, datasets))
            for name, path in dict(zip(names, paths, strict=True)).items()
        }
        given = [staged_writes[name] for name in names]
        if (shared := _shared_staged_write(given)) is not None and not _adds_to_a_file(mode):
            raise _named_twice(names[shared])
        yield given


def _named_twice(name: str) -> ValueError:
    return ValueError(
        f"{name} is named twice, so one dataset would replace the other; give each a path of its "
        f'own, or pass mode="a"'
    )


def _shared_staged_write(staged_writes: list[Any]) -> int | None:
    """The position of one that several datasets are to be written to."""
    counts = collections.Counter(staged_writes)
    return next(
        (
            k
            for k, x in enumerate(staged_writes)
            if counts[x] > 1 and x in file_staged_writes.staged_writes
        ),
        None,
    )


def _saves_ours(args: Any, kwargs: Any) -> bool:
    """The datasets may be in any collection, such as a dict's values."""
    datasets = args[0] if args else kwargs.get("datasets")
    return isinstance(datasets, Collection) and array_in(datasets) is not None


@wraps(f"{_WRITERS}:save_mfdataset", applies=_saves_ours)
@even_without_dask
@unless_dry_run
def _save_many(original: Function, datasets: Any, paths: Any, *args: Any, **kwargs: Any) -> Any:
    call = by_name(original, datasets, paths, *args, **kwargs)
    arrays = [x for data in datasets if isinstance(data, xarray.Dataset) for x in arrays_of(data)]
    if not call["compute"]:
        local = [_normalize_path(path) for path in paths if file_staged_writes.is_local(path)]
        for name, count in collections.Counter(map(os.path.realpath, local)).items():
            if count > 1 and not _adds_to_a_file(call["mode"]):
                raise _named_twice(name)
        _check_templates(arrays, datasets, local, call["mode"])
        with openers.guarding(local), file_staged_writes.templates_together():
            return original(**call)

    def write() -> Any:
        with _staged_writes_of(paths, call["mode"], datasets) as staged_writes:
            if _shared_staged_write(staged_writes) is None:
                return original(**call | {"paths": staged_writes})
            # xarray would open a file once for each dataset, and define all before it fills any.
            # In NetCDF 3 a new variable moves the others, unknown to the earlier handles.
            groups = [None] * len(staged_writes) if call["groups"] is None else call["groups"]
            for data, staged_write, group in zip(datasets, staged_writes, groups, strict=True):
                original(**call | {"datasets": [data], "paths": [staged_write], "groups": [group]})
            return None

    return as_deferred_task(next(iter(paths), None), arrays, write, _locks_of(datasets))
