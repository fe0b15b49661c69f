"""xarray's writers within a dry run or an explanation.

xarray opens, clears and writes its target before any of our code sees an array. So it is given
the real target only where nothing can be lost, and none of the protocol for real writes runs.
"""

import functools
import os
from collections.abc import Mapping
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import xarray

from skerry.api.files import check_write, refuse_to_clear_a_source
from skerry.api.forms import output
from skerry.driver import dry_run
from skerry.errors import PlanError
from skerry.integrations.wrapping import Function, array_in, by_name, sk
from skerry.integrations.writing import check_can_postpone, postponed
from skerry.integrations.xarray import dry_netcdf
from skerry.io.formats.zarr import stores

_TOO_LATE = "this comes from a dry run that has ended, so nothing would be written, or read"


def unless_dry_run(wrapper: Function) -> Function:
    """For the wrapper of each of xarray's writers, which then runs only for real writes."""

    @functools.wraps(wrapper)
    def guarded(original: Function, /, *args: Any, **kwargs: Any) -> Any:
        try:
            call = by_name(original, *args, **kwargs)
        except TypeError:
            return original(*args, **kwargs)  # which says what is wrong with the call
        arrays = arrays_of(next(iter(call.values())))
        if arrays and not call["compute"]:  # before a template takes an old file's place
            check_can_postpone()
        for x in {x.mesh: x for x in arrays}.values():
            check_write(x)
        if not (scope := dry_run.here() or (dry_run.around_thread() if arrays else None)):
            if isinstance(path := call.get("filepath", call.get("path_or_file")), (str, Path)):
                dry_run.check_overwrite(os.path.expanduser(path))  # in a thread of the block's
            return wrapper(original, *args, **kwargs)
        if "datasets" in call:  # `save_mfdataset` passes each one on to `to_netcdf`
            return original(**call)
        write = _to_zarr if "store" in call else _to_netcdf
        return write(scope, original, call, arrays)

    return guarded


def arrays_of(data: Any) -> list[Any]:
    """Our arrays in a dataset, a tree, or a list of datasets."""
    if not isinstance(data, (list, tuple)):
        data = data.subtree if isinstance(data, xarray.DataTree) else [data]
    held = (array_in([x]) for node in data for x in getattr(node, "variables", {}).values())
    return [x for x in held if x is not None]


def _count_pass(arrays: list[Any]) -> None:
    for mesh in dict.fromkeys(x.mesh for x in arrays):
        output(*(getattr(x, "ticks", x) for x in arrays if x.mesh is mesh))


def plan_reading(arrays: list[Any]) -> None:
    """Count a write whose file the job could not go on to open, and end the plan as at a read."""
    _count_pass(arrays)
    if arrays:
        sk.zeros(()).to_numpy()


def _is_private(scope: dry_run.Scope, path: str) -> bool:
    """Whether the sandbox keeps the changes there to itself."""
    return any(map(Path(os.path.realpath(path)).is_relative_to, scope.private_folders or ()))


def _claim(scope: dry_run.Scope, name: str, is_vacant: bool, store: Any = None) -> bool:
    """Whether data that is not ours may really be written to a place, as a job's own input is.

    It may if the place was vacant when the dry run first came to it. The `store` is kept, as some
    are named by their `id`.
    """
    if is_vacant:
        scope.files.made[name] = store
    return scope.private_folders is None and scope.files.is_own(name)


def _may_write_file(scope: dry_run.Scope, name: Any) -> bool:
    """An empty one, such as `tempfile` makes, has nothing to lose."""
    path = os.path.realpath(os.path.expanduser(name))
    is_vacant = not os.path.lexists(path) or (os.path.isfile(path) and not os.path.getsize(path))
    return _is_private(scope, path) or _claim(scope, path, is_vacant)


def _may_write_store(scope: dry_run.Scope, given: Any, place: Any, store: Any) -> bool:
    from zarr.storage import MemoryStore, ZipStore

    if isinstance(given, ZipStore):  # Merely opening one may empty it.
        return _may_write_file(scope, given.path)
    if isinstance(place.store, MemoryStore):
        if scope.private_folders is not None:
            return True
        if isinstance(given, Mapping):
            return _claim(scope, f"mapping {id(given)}", not given, given)
    return _claim(scope, stores.location(place).rstrip("/"), not store.has_any(place.path), store)


def _check_is_open(scope: dry_run.Scope) -> None:
    """A delayed write may be asked for after the dry run, when it must not seem to succeed."""
    if not scope.is_open:
        raise PlanError(_TOO_LATE)


def _to_zarr(scope: dry_run.Scope, original: Function, call: Any, arrays: list[Any]) -> Any:
    from skerry.io.formats.zarr.overlay_store import Imagined, read_only_place

    place = read_only_place(call["store"], call["storage_options"])
    root, folder = stores.location(type(place)(place.store)), stores.local_root(place.store)
    store = scope.stores.get(root) or Imagined(place.store)
    # In a private folder the metadata is really written, so the job can open or rename the store.
    is_real = folder is not None and _is_private(scope, folder)
    if not (arrays or root in scope.stores) and (
        is_real or _may_write_store(scope, call["store"], place, store)
    ):
        return original(**call)
    if call["mode"] == "w":
        refuse_to_clear_a_source(arrays, place / (call["group"] or ""))
    if not is_real:
        scope.stores[root], store.check = store, functools.partial(_check_is_open, scope)
        target = type(place)(store, place.path) if place.path else store
        call |= {"store": target, "storage_options": None}
    with dry_run.one_write():
        return original(**call)


def _to_netcdf(scope: dry_run.Scope, original: Function, call: Any, arrays: list[Any]) -> Any:
    path = call["filepath" if "filepath" in call else "path_or_file"]
    is_named = isinstance(path, (str, os.PathLike))  # or else the job has opened it itself
    if path is None or not (arrays or (is_named and not _may_write_file(scope, path))):
        return original(**call)

    def fill() -> None:
        _check_is_open(scope)
        _count_pass(dry_netcdf.plan_workers_part(call) if is_named and arrays else arrays)
        if scope.explains and arrays:  # The job could not go on to open the file.
            sk.zeros(()).to_numpy()

    if call["compute"]:
        fill()
    dry_run.end_write()
    if is_named and _is_private(scope, path := os.path.expanduser(path)):
        Path(path).touch()  # The job may go on to rename it.
    later = None if call["compute"] else postponed(fill)
    if call.get("multifile"):  # xarray wants a writer and a store
        store = SimpleNamespace(sync=lambda: None, close=lambda: None)
        return SimpleNamespace(sync=lambda compute: later), store
    return later
