"""xarray's writers, made to leave no file that opens as if it were whole when they fail.

xarray writes all of a file's metadata before it asks the chunk manager to store any data, and does
not tell the manager which arrays are new. So the writers are wrapped, for our arrays only.
"""

import contextlib
import inspect
import os
from functools import partial
from typing import Any

import xarray

from skerry.api.adapters.dry_writing import unless_looking
from skerry.api.adapters.wrapping import Function, array_in, wraps
from skerry.api.files import refuse_to_clear_a_source
from skerry.driver import interrupts
from skerry.io.formats import groups, replacing, zarrs

_WRITERS = "xarray.backends.writers"
# A Ctrl-C that lands as xarray lets go of a NetCDF lock leaves it held, and closing then hangs.
_past_locks = partial(interrupts.held_back, only_in="xarray/backends/")


def _by_name(function: Function, *args: Any, **kwargs: Any) -> dict[str, Any]:
    """A call's arguments with their defaults, as keywords that would make the same call."""
    bound = inspect.signature(function).bind(*args, **kwargs)
    bound.apply_defaults()
    extra = bound.arguments.pop("kwargs", {})
    return bound.arguments | extra


def _nodes_of(data: Any) -> Any:
    return data.subtree if isinstance(data, xarray.DataTree) else [data]


def _arrays_of(data: Any) -> list[Any]:
    held = (array_in([x]) for node in _nodes_of(data) for x in node.variables.values())
    return [x for x in held if x is not None]


def _shared_in(data: Any) -> set[str]:
    """The variables that other jobs may be writing too: coordinates, and such as their bounds."""
    return {
        name
        for node in _nodes_of(data)
        for name, x in node.variables.items()
        if name in node.coords or array_in([x]) is None
    }


@wraps(f"{_WRITERS}:to_zarr", f"{_WRITERS}:_datatree_to_zarr", always=True)
@unless_looking
def _to_zarr(original: Function, data: Any, /, *args: Any, **kwargs: Any) -> Any:
    """A template, made with `compute=False`, is meant to open before it has been filled."""
    if not (arrays := _arrays_of(data)):
        return original(data, *args, **kwargs)
    from zarr.api.asynchronous import make_store_path

    from skerry.io.formats.metadata_last import MetadataLast

    call = _by_name(original, data, *args, **kwargs)
    if call["mode"] == "r+" or (call["mode"] is None and call["region"] is not None):
        return original(**call)  # which changes no metadata
    where = call["store"]
    if isinstance(where, (str, os.PathLike)):
        where = xarray.backends.common._normalize_path(where)
    place = zarrs.sync(make_store_path(where, storage_options=call["storage_options"]))
    if not zarrs.is_shared(place.store):
        return original(**call)
    target = place / (call["group"] or "")
    if call["mode"] == "w":
        refuse_to_clear_a_source(arrays, target)
    if not call["compute"]:
        return original(**call)
    store, call = MetadataLast(place.store, _shared_in(data)), call | {"storage_options": None}
    if call["mode"] == "w" and not replacing.is_vacant(target):
        return _replace_zarr(original, call, store, place, target)
    with store.abandoned_on_error():
        result = original(
            **call | {"store": type(place)(store, place.path) if place.path else store}
        )
        with interrupts.held_back():
            store.commit()
    return result


def _replace_zarr(original: Function, call: Any, store: Any, root: Any, target: Any) -> Any:
    """xarray would begin by deleting `target`, so it is given an empty draft in its place."""
    import zarr

    parents = groups.above(target.store, target.path, None)
    call["zarr_format"] = groups.format_within(parents, call["zarr_format"])
    store.hide(target.path)
    with replacing.draft_for(target) as draft, store.abandoned_on_error():
        elsewhere = {"store": type(draft)(store, draft.path), "group": None, "consolidated": False}
        result = original(**call | elsewhere | {"mode": "w-"})
        store.commit(draft.path)
        version = zarr.Group.open(draft, zarr_format=None).metadata.zarr_format
    with interrupts.held_back():
        replacing.swap_in(draft, target, parents)
        groups.make_parents(target, version)
        if call["consolidated"] is not False:
            zarr.consolidate_metadata(root, zarr_format=version)
    return result and type(result)(zarr.Group.open(target, version), close_store_on_close=False)


@wraps(f"{_WRITERS}:to_netcdf", f"{_WRITERS}:_datatree_to_netcdf", always=True)
@unless_looking
def _to_netcdf(original: Function, data: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not _arrays_of(data):
        return original(data, *args, **kwargs)
    call = _by_name(original, data, *args, **kwargs)
    name = "filepath" if "filepath" in call else "path_or_file"
    if not call["compute"] or call.get("multifile"):
        return original(**call)
    with replacing.draft_of_file(call[name], copy=call["mode"] == "a") as draft, _past_locks():
        return original(**call | {name: draft})


@wraps(f"{_WRITERS}:save_mfdataset")
@unless_looking
def _save_many(original: Function, datasets: Any, paths: Any, *args: Any, **kwargs: Any) -> Any:
    call = _by_name(original, datasets, paths, *args, **kwargs)
    if not call["compute"]:
        return original(**call)
    with contextlib.ExitStack() as stack, _past_locks():
        drafts = {
            path: stack.enter_context(replacing.draft_of_file(path, copy=call["mode"] == "a"))
            for path in dict.fromkeys(paths)
        }
        return original(**call | {"paths": [drafts[path] for path in paths]})
