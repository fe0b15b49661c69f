"""xarray's writers within a dry run or an explanation.

xarray opens, clears and writes its target before any of our code sees an array. So it is never
given the real target, and none of the protocol for real writes runs.
"""

import functools
import inspect
import os
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import xarray

from skerry.api.adapters.wrapping import Function, array_in
from skerry.api.adapters.writing import postponed
from skerry.api.files import are_read_from, check_write, refuse_to_clear_a_source
from skerry.driver import look_remote, looks
from skerry.errors import PlanError
from skerry.io.formats import zarrs

_TOO_LATE = "this comes from a dry run that has ended, so nothing would be written, or read"


def unless_looking(wrapper: Function) -> Function:
    """For the wrapper of each of xarray's writers, which then runs only for real writes."""

    @functools.wraps(wrapper)
    def guarded(original: Function, /, *args: Any, **kwargs: Any) -> Any:
        try:
            bound = inspect.signature(original).bind(*args, **kwargs)
        except TypeError:
            return original(*args, **kwargs)  # which says what is wrong with the call
        bound.apply_defaults()
        extra = bound.arguments.pop("kwargs", {})
        call = bound.arguments | extra
        arrays = _arrays_of(next(iter(call.values())))
        for x in {x.mesh: x for x in arrays}.values():
            check_write(x)
        look = looks.here()
        # A daemon that a dry run's block has left behind may write NumPy's data.
        if not (look and (arrays or look.explains or looks.binding())):
            return wrapper(original, *args, **kwargs)
        if arrays:
            looks.check_is_open(look)
        if "datasets" in call:  # `save_mfdataset` passes each one on to `to_netcdf`
            return original(**call)
        write = _to_zarr if "store" in call else _to_netcdf
        return write(look, original, call, arrays)

    return guarded


def _arrays_of(data: Any) -> list[Any]:
    if not isinstance(data, (list, tuple)):
        data = data.subtree if isinstance(data, xarray.DataTree) else [data]
    held = (array_in([x]) for node in data for x in getattr(node, "variables", {}).values())
    return [x for x in held if x is not None]


def plan_reading(arrays: list[Any]) -> None:
    """For a write that cannot be planned, so that the plan ends as it does at a read."""
    for x in arrays:
        x[(*[slice(1)] * x.ndim, ...)].to_numpy()


def _begin_pretending(look: looks.Look, arrays: list[Any], place: Any) -> None:
    """NumPy's data may be the job's template, but in a block also a table of the sizes tried."""
    looks.check_is_open(look)
    look.files.begin_pretending()
    if not arrays:
        look.files.warn(place)


def _claim(look: looks.Look, name: str, is_vacant: bool, store: Any = None) -> bool:
    """Whether a place is the look's own, since it was vacant when the look first came to it.

    The `store` is kept, as some are named by their `id`.
    """
    if is_vacant:
        look.made[name] = store
    return is_vacant or (name in look.made and (look.is_open or look.is_inherited))


def _may_write_file(look: looks.Look, path: Any, mode: str) -> bool:
    """An empty one, such as `tempfile` makes, has nothing to lose."""
    path = os.path.expanduser(path)
    is_vacant = not os.path.lexists(path) or (os.path.isfile(path) and not os.path.getsize(path))
    return _claim(look, os.path.realpath(path), is_vacant) and (is_vacant or mode in ("a", "r+"))


def _may_write_store(look: looks.Look, call: Any, place: Any, store: Any) -> bool:
    """A look may add to its own. It clears nothing, as a real job may have come there since."""
    from zarr.storage import MemoryStore, ZipStore

    if isinstance(archive := call["store"], ZipStore):  # Merely opening one may empty it.
        return _may_write_file(look, archive.path, "a" if archive._is_open else "w")
    if isinstance(given := call["store"], Mapping) and isinstance(place.store, MemoryStore):
        return _claim(look, f"mapping {id(given)}", not given, given) and (
            not given or call["mode"] != "w"
        )
    is_own = _claim(look, zarrs.location(place), not store.has_any(place.path), store)
    return is_own and not (
        call["mode"] == "w" and store.has_any((place / (call["group"] or "")).path)
    )


def _check_is_planned(look: looks.Look) -> None:
    """A delayed write may be asked for after the look, when it must not pretend."""
    if not look.is_open:
        raise PlanError(_TOO_LATE)


def _to_zarr(look: looks.Look, original: Function, call: Any, arrays: list[Any]) -> Any:
    from skerry.io.formats.imagined import Imagined, read_only_place

    place = read_only_place(call["store"], call["storage_options"])
    root = zarrs.location(type(place)(place.store))
    store = look.files.written.get(root) or Imagined(place.store)
    # The script may go on to read a new store of its own data, and that destroys nothing.
    path = zarrs.location(place).rstrip("/")
    if is_removed := look.files.restore(path):
        zarrs.sync(store.delete_dir(place.path))
    is_planned = arrays or look.made_up or root in look.files.written or is_removed
    if not is_planned and _may_write_store(look, call, place, store):
        with look_remote.allowed():
            return original(**call)
    _begin_pretending(look, arrays, place)
    if arrays and path in look.files.made and not are_read_from(arrays, f"{path}/"):
        look.files.note_template(path)  # It was the job's template.
    look.files.written[root], store.check = store, functools.partial(_check_is_planned, look)
    store.lacks_values |= bool(arrays)
    if call["mode"] == "w":
        refuse_to_clear_a_source(arrays, place / (call["group"] or ""))
    target = type(place)(store, place.path) if place.path else store
    return original(**call | {"store": target, "storage_options": None})


def _copy_for_input(look: looks.Look, path: str, call: Any) -> str | None:
    """A job that makes its own input again must then find the new one."""
    if look.made_up or call.get("multifile") or not call["compute"]:
        return None
    return look.files.copy_to_write(path, next(iter(call.values())).nbytes, call["mode"])


def _to_netcdf(look: looks.Look, original: Function, call: Any, arrays: list[Any]) -> Any:
    """How NetCDF is written depends on the file, so a plan ends here as it does at a read."""
    path = call[keyword := "filepath" if "filepath" in call else "path_or_file"]
    is_named = isinstance(path, (str, os.PathLike))  # or else the job has opened it itself
    if path is None or not (arrays or look.made_up or is_named or look.explains):
        return original(**call)
    real = os.path.realpath(os.path.expanduser(path)) if is_named else ""
    if is_named and not (arrays or look.made_up) and _may_write_file(look, path, call["mode"]):
        end_change = look.files.begin_change(real)  # A C library writes it, unseen.
        try:
            return original(**call)
        finally:
            end_change()
    _begin_pretending(look, arrays, real or path)
    if is_named and not arrays and (copy := _copy_for_input(look, real, call)):
        return original(**call | {keyword: copy})
    look.files.restore(real)
    look.files.imagine(real)
    if arrays and real in look.files.made and not are_read_from(arrays, f"{real}/"):
        look.files.note_template(real)

    def fill() -> None:
        """A delayed write may be asked for after the look, when it must not pretend."""
        if not (looks.here() and look.is_open):
            raise PlanError(_TOO_LATE)
        plan_reading(arrays)

    if call["compute"]:
        plan_reading(arrays)
    later = None if call["compute"] else postponed(fill)
    if call.get("multifile"):  # xarray wants a writer and a store
        store = SimpleNamespace(sync=lambda: None, close=lambda: None)
        return SimpleNamespace(sync=lambda compute: later), store
    return later
