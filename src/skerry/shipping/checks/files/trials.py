"""Keeping a trial on made-up data from writing, as that could end up in a cache on disk.

It runs in the script, which must not be given a filter that it could never shed. So it is held by
Python's audit events. Those do not show what C writes, so xarray's NetCDF writer asks for itself,
and the classes by which other packages write are made to ask while a trial lasts.
"""

import contextlib
import functools
import os
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

from skerry.shipping import refusals
from skerry.shipping.checks.files.places import Places
from skerry.shipping.pickling.owners import attributes_of
from skerry.system import audit_events

_tried = ContextVar[str | None]("tried", default=None)
_EVENTS = audit_events.EVENTS | {"sqlite3.connect", "os.fork"}
_undoing = ContextVar[contextlib.ExitStack | None]("undoing", default=None)  # as the trial ends


def _netcdf_target(filename: object = None, mode: str = "r", *_: object, **more: object) -> object:
    is_in_memory = more.get("diskless") or more.get("memory") is not None
    return None if mode in ("r", "rs") or (is_in_memory and not more.get("persist")) else filename


def _hdf5_target(name: object = None, mode: str = "r", *_: object, **more: object) -> object:
    return None if mode in ("r", None) or not more.get("backing_store", True) else name


# By module and class: what it is about to write, given the arguments of its constructor.
_WRITERS: dict[tuple[str, str], Callable[..., object]] = {
    ("netCDF4", "Dataset"): _netcdf_target,
    ("h5py", "File"): _hdf5_target,
    ("pyarrow.parquet", "ParquetWriter"): lambda where=None, *_, **__: where,
}


@contextlib.contextmanager
def of(name: str | None) -> Iterator[None]:
    """For the trial of the function of this name. With None, it is for what is no part of one."""
    _listen()
    token = _tried.set(name)
    with contextlib.ExitStack() as undo:
        try:
            if name:
                undo.callback(_undoing.reset, _undoing.set(undo))
                _guard_writers(undo)
            yield
        finally:
            _tried.reset(token)
    if not name and (outer := _undoing.get()):  # The trial may just have imported a writer.
        _guard_writers(outer)


def _guard_writers(undo: contextlib.ExitStack) -> None:
    for (module, name), target_of in _WRITERS.items():
        writer = attributes_of(module).get(name)
        original = getattr(writer, "__dict__", {}).get("__init__")
        if original and not hasattr(original, "asks_first"):
            with contextlib.suppress(TypeError):  # Some builds' compiled classes cannot be changed.
                type.__setattr__(writer, "__init__", _asking_first(original, target_of))
                undo.callback(setattr, writer, "__init__", original)


def _asking_first(original: Callable[..., None], target_of: Callable[..., object]) -> Any:
    def initialise(self: object, /, *arguments: Any, **keywords: Any) -> None:
        before_writing(target_of(*arguments, **keywords))
        original(self, *arguments, **keywords)

    vars(initialise)["asks_first"] = True
    return initialise


def before_writing(target: object) -> None:
    """Raise if this is a path, and a trial is about to write to it."""
    if isinstance(target, str | os.PathLike):
        _on_event("open", (target, "w", os.O_WRONLY))


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not (name := _tried.get()):
        return
    with of(None):
        if deed := _deed(event, arguments):
            refusals.refuse(
                f"{name} would {deed} while it is tried on made-up data, which could leave that in "
                f"a cache. State its result's dtype, output_dtypes or template, so that it is not "
                f"tried, and open the mesh as sk.Mesh(..., pure=False)"
            )


def _deed(event: str, arguments: tuple[Any, ...]) -> str | None:
    if event == "sqlite3.connect":
        name = os.fsdecode(arguments[0])
        is_harmless = name in ("", ":memory:") or "mode=ro" in name
        return None if is_harmless else f"open the database {name}"
    if event == "os.fork":
        return "start a process"
    if audit_events.is_harmless(event, arguments):
        return None
    if event in audit_events.STARTS:
        return f"run {arguments[0]!r}"
    path = audit_events.changed_by(event, arguments)
    is_there = event in ("os.mkdir", "open") and os.path.isdir(path)  # so it gets no new name
    places = Places.here()
    return None if is_there or path in places.caches or places.include(path) else f"change {path}"
