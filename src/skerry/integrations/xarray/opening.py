"""Wrappers of xarray's openers, which note a file's version before xarray describes it.

A dataset that is not opened for a mesh may be chunked for one later. So every opening is recorded,
but only those for a mesh are checked, or changed in any way.
"""

import contextlib
import itertools
import os
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from functools import partial
from typing import Any

from xarray import DataArray, Dataset, DataTree
from xarray.backends import BackendArray, list_engines
from xarray.backends.common import BACKEND_ENTRYPOINTS, _find_absolute_paths
from xarray.core.options import OPTIONS

from skerry.api.array import Array
from skerry.api.chunks import is_chosen, labels_of
from skerry.booting import no_collections
from skerry.driver import current, foreign, hooks
from skerry.driver.program import sites
from skerry.errors import MeshError
from skerry.integrations.wrapping import Function, holds_a_lock, wraps
from skerry.integrations.xarray import alike, layers, notes, records
from skerry.integrations.xarray.on_driver import keep_scalars, with_scalars_kept
from skerry.io.formats import versions
from skerry.io.formats.netcdf import reader as netcdf
from skerry.io.formats.reading import web
from skerry.io.formats.reading.timeouts import unless_silent
from skerry.io.formats.zarr import listing
from skerry.layout.lengths import Unchosen
from skerry.system import nfs
from skerry.system.threads import attended

_BACKENDS = "xarray.backends"
_openings = itertools.count()  # for a mesh
_vouched: ContextVar[bool] = ContextVar("vouched", default=False)
# The call that first loads Skerry begins before its wrapper is on. This gathers what it uses.
_unwrapped: ContextVar[records.Scope | None] = ContextVar("unwrapped", default=None)
# During an opening, this raises if the mesh that the file is for has failed.
_look: ContextVar[foreign.Poll | None] = ContextVar("look", default=None)
_is_remote = ContextVar("is_remote", default=False)  # whether what a mesh is opening may be


def is_for_a_mesh(options: Mapping[str, Any]) -> bool:
    """Whether a call of xarray's with these keywords chunks by our manager."""
    manager = options.get("chunked_array_type") or OPTIONS["chunk_manager"]
    return manager == "skerry" or getattr(manager, "array_cls", None) is Array


def is_unchanging(options: Mapping[str, Any]) -> bool:
    return bool((options.get("from_array_kwargs") or {}).get("unchanging"))


def keep_asked_chunks(group: Any, chunks: Any) -> None:
    """Mark as chosen each dimension for which the user has given a length, or -1. xarray does not
    tell the chunk manager whether a length is the user's or the file's."""
    asked = chunks if isinstance(chunks, Mapping) else dict.fromkeys(group.dims, chunks)
    given = {d for d, n in asked.items() if n is not None and not isinstance(n, (str, Unchosen))}
    for variable in group.variables.values():
        if isinstance(x := variable._data, Array):
            sides = enumerate(zip(variable.dims, labels_of(x), strict=True))
            if axes := [k for k, (d, own) in sides if d in given and not is_chosen(own)]:
                variable._data = x.rechunk({k: tuple(x.chunks[k]) for k in axes})


def _watched(opener: Callable[[], Any], options: Mapping[str, Any], source: Any = None) -> Any:
    """Open files for a mesh, whose failure is raised even if they never answer.

    Off the main thread that takes a helper, which can be left behind. The user's code may rely on
    its thread's state and locks, so a helper gets only one file, whose path or store is `source`.
    """
    given, is_left_behind = options.get("from_array_kwargs") or {}, False
    mesh: Any = given.get("mesh") or given.get("device") or current.innermost() or current.newest()
    if not any(mesh is x for x in current.all_open()) or (_look.get() and foreign.listen()):
        return opener()

    def poll() -> None:
        """An opening that was left behind must stop, even if the mesh has recovered since."""
        if is_left_behind:
            raise MeshError("this opening has been given up")
        mesh._program.raise_if_failed()

    with hooks.setting(_look, poll):
        if foreign.listen():
            return foreign.watched(opener, poll)
        is_named = _suits_any_thread(source) and _is_plain(options)
        may_move = is_named and not holds_a_lock(mesh._program.lock)
        if not (may_move and _is_for_xarrays_backend(source, options.get("engine"), poll)):
            return opener()
        try:
            return attended(sites.from_this_line(opener), poll)
        except BaseException:
            is_left_behind = True
            raise


def _suits_any_thread(source: Any) -> bool:
    """Zarr reads its stores on a thread of its own in any case."""
    if isinstance(source, (str, os.PathLike)):
        return _is_plain(source)
    if isinstance(source, Mapping) and _package_of(type(source)) == "fsspec":
        return _package_of(type(vars(source).get("fs"))) in ("fsspec", "gcsfs", "s3fs")
    return _package_of(type(source)) in ("icechunk", "zarr")


def _is_plain(value: Any) -> bool:
    """Whether it is known to bring no code or lock of the user's."""
    if (kind := type(value)) in (dict, list, tuple, set, frozenset):
        return all(map(_is_plain, value.items() if kind is dict else value))
    is_scalar = value is None or kind in (str, bytes, bool, int, float)
    return is_scalar or _package_of(kind) in ("numpy", "pathlib", "skerry", "xarray")


def _package_of(kind: type) -> str:
    return kind.__module__.partition(".")[0]


def _is_for_xarrays_backend(path: Any, engine: str | None, poll: foreign.Poll) -> bool:
    """With no `engine`, xarray asks each backend in turn, which may read the file."""
    if engine is not None:
        _, kind = BACKEND_ENTRYPOINTS.get(str(engine), (None, object))
        return _package_of(kind) == "xarray"
    backends = list_engines().values()
    first = list(itertools.takewhile(lambda x: _package_of(type(x)) == "xarray", backends))

    def is_taken() -> bool:
        with contextlib.suppress(Exception):  # xarray will say so in its own words.
            return any(x.guess_can_open(path) for x in first)
        return False

    return len(first) == len(backends) or attended(is_taken, poll)


def _check_mesh() -> None:
    if poll := _look.get():
        poll()


@wraps(
    f"{_BACKENDS}.zarr:_get_open_params",
    f"{_BACKENDS}.zarr:ZarrStore._fetch_members",
    *(f"{_BACKENDS}.zarr:ZarrArrayWrapper.{x}" for x in ("_getitem", "_oindex", "_vindex")),
    applies=lambda *_: _is_remote.get(),
)
def _ask_zarr(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Only these parts of an opening have a limit. Others may wait for a mesh to start."""
    call = partial(original, *args, **kwargs)
    return unless_silent("the Zarr store", call, _check_mesh)


@wraps(f"{_BACKENDS}.zarr:open_zarr", applies=lambda _, kwargs: "unchanging" in kwargs)
def _open_zarr(original: Function, /, *args: Any, unchanging: bool, **kwargs: Any) -> Any:
    """It calls `open_dataset`, but passes on no keyword that it does not know."""
    with hooks.setting(_vouched, unchanging):
        return original(*args, **kwargs)


@wraps(*(f"{_BACKENDS}.api:open_{x}" for x in ("dataset", "datatree", "groups")), always=True)
def _open(original: Function, filename_or_obj: Any, *args: Any, **kwargs: Any) -> Any:
    unchanging = bool(kwargs.pop("unchanging", _vouched.get())) or is_unchanging(kwargs)
    call = partial(original, filename_or_obj, *args, **kwargs)

    def for_a_mesh() -> Any:
        is_path = isinstance(filename_or_obj, os.PathLike)  # Its class may be the user's.
        source = os.fspath(filename_or_obj) if is_path else filename_or_obj
        is_remote = not isinstance(source, str) or "://" in source
        note = partial(_noted, source, tries_coordinates=True)
        scope = records.Scope(unchanging, True, unless_silent("the file", note, _check_mesh))
        _check_mesh()
        with contextlib.ExitStack() as on_error:
            with scope.checked(), web.heard(filename_or_obj), hooks.setting(_is_remote, is_remote):
                for group in _groups_of(opened := call()):
                    on_error.callback(group.close)
                    keep_scalars(group)
                    keep_asked_chunks(group, kwargs["chunks"])
            on_error.pop_all()
        return opened

    if kwargs.get("chunks") is not None and is_for_a_mesh(kwargs):
        steadily, many = partial(versions.until_steady, for_a_mesh), alike.current.get()
        opener = partial(_watched, steadily, kwargs, filename_or_obj)
        # In its first opening xarray imports Dask, Pint and the like, and makes little garbage.
        with no_collections() if next(_openings) == 0 else contextlib.nullcontext():
            return many.open(filename_or_obj, kwargs, opener) if many else opener()
    return recorded(call, filename_or_obj, unchanging)


def checked(call: Callable[[], Any], source: Any, unchanging: bool) -> Any:
    """Make a call of another library's that opens `source` and chunks it for a mesh."""

    def attempt() -> Any:
        noted = unless_silent("the file", partial(_noted, source), lambda: None)
        with records.Scope(unchanging, True, noted).checked():
            return call()

    return versions.until_steady(attempt)


def recorded(call: Callable[[], Any], source: Any, unchanging: bool) -> Any:
    """Make a call that opens `source`, and note what it has described, for a later check."""
    scope = records.Scope(unchanging, True, _noted(source))
    with hooks.setting(records.current, scope):
        opened = call()
    variables = (x for group in _groups_of(opened) for x in group.variables.values())
    backends = [x for x in map(layers.backend_of, variables) if isinstance(x, BackendArray)]
    for backend in backends:
        if not layers.is_known(backend):
            scope.describe_foreign(backend, _is_relative(source))
    for group in _groups_of(opened):
        records.note_labels(group)
    records.leave_notes(backends)
    return opened


def _is_relative(source: Any) -> bool:
    if not isinstance(source, (str, os.PathLike)):
        return False
    name = os.path.expanduser(os.fsdecode(source))
    return not os.path.isabs(name) and "://" not in name


@wraps(f"{_BACKENDS}.api:open_mfdataset", applies=lambda _, kwargs: is_for_a_mesh(kwargs))
def _open_many(original: Function, paths: Any, *args: Any, **kwargs: Any) -> Any:
    kwargs["chunked_array_type"] = "skerry"  # A Dask client's workers lack xarray's options.

    def opener() -> Any:
        if isinstance(paths, (str, os.PathLike)) and "://" in os.fspath(paths):
            return original(paths, *args, **kwargs)
        find, poll = partial(_find_absolute_paths, paths, **kwargs), _look.get()
        may_move = type(paths) is str and not foreign.listen()
        names = _names_in(found := attended(find, poll) if poll and may_move else find())
        is_worthwhile = len(names) >= alike.FEWEST and not kwargs.get("parallel")
        with hooks.setting(alike.current, alike.Opening(names) if is_worthwhile else None):
            return original(found, *args, **kwargs)

    return _watched(opener, kwargs)


def _names_in(paths: Any) -> list[str]:
    if isinstance(paths, list):
        return [name for inner in paths for name in _names_in(inner)]
    return [paths] if isinstance(paths, str) and os.path.isabs(paths) else []


def _noted(source: Any, tries_coordinates: bool = False) -> dict[str, int]:
    """The version that xarray is about to describe, by its path, if it is a local file's. Its own
    engines drop "link/.." from a path, and others may not, so there can be two."""
    if not isinstance(source, (str, os.PathLike)):
        return {}
    noted, name = {}, os.path.expanduser(os.fsdecode(source))
    with contextlib.suppress(ValueError, RecursionError):  # The text need not be a path.
        nfs.revalidate(name)  # A folder of Zarr's needs this too.
    for path in filter(None, dict.fromkeys(map(layers.local_file, (name, os.path.normpath(name))))):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # xarray will say so itself.
            version = versions.of_path(path)
            if tries_coordinates:
                netcdf.rehearse_coordinates(path)
            if not versions.may_be_cached(path, version):
                noted[path] = version
    return noted


def _groups_of(opened: Any) -> list[Any]:
    if isinstance(opened, list):
        return [group for x in opened for group in _groups_of(x)]
    if isinstance(opened, DataArray):
        return [opened.to_dataset(name="<values>")]
    if isinstance(opened, DataTree):
        return list(opened.subtree)
    return [opened] if isinstance(opened, Dataset) else list(opened.values())


@wraps(f"{_BACKENDS}.common:AbstractDataStore.load", always=True)
def _describe(original: Function, self: Any) -> Any:
    _check_mesh()  # xarray takes no lock for this, so a thread that was left behind must not do it.
    variables, attributes = original(self)
    if scope := records.current.get():
        scope.describe(self, variables, attributes)
    return variables, attributes


@wraps(f"{_BACKENDS}.file_manager:CachingFileManager.__setstate__", always=True)
def _unpickle(original: Function, self: Any, state: Any) -> None:
    original(self, state)
    notes.record_unpickling(self)


@wraps(
    f"{_BACKENDS}.zarr:ZarrArrayWrapper.__getitem__",
    f"{_BACKENDS}.netCDF4_:NetCDF4ArrayWrapper.__getitem__",
    f"{_BACKENDS}.h5netcdf_:H5NetCDFArrayWrapper.__getitem__",
    f"{_BACKENDS}.scipy_:ScipyArrayWrapper.__getitem__",
    always=True,
)
def _read(original: Function, self: Any, key: Any) -> Any:
    elements = layers.reported_read(self, key, partial(original, self))
    if not records.current.get():
        records.note_look(self, key, elements)
    return elements


@wraps(
    "xarray:Dataset._replace",
    "xarray.core.datatree:DatasetView._replace",
    applies=lambda *_: _unwrapped.get() is not None,
)
def _end_call(original: Function, self: Any, *args: Any, **kwargs: Any) -> Any:
    """xarray calls this once it has chunked the variables of a dataset, or of a tree's node."""
    scope = _unwrapped.get()
    assert scope
    _unwrapped.set(None)
    chunked = original(self, *args, **kwargs)
    if not (scope.is_opening or scope.uses):
        return chunked
    scope.holders = [self]
    with scope.checked():
        if scope.is_opening:  # On a worker of Dask's, its variables have not reached a mesh yet.
            records.use_all(self)
        return with_scalars_kept(chunked)


def notice_call(is_opening: bool) -> None:
    """xarray is chunking a dataset for a mesh. A call that no wrapper saw is checked as it ends."""
    if not records.current.get():
        _unwrapped.set(scope := _unwrapped.get() or records.Scope(is_wrapped=False))
        scope.is_opening |= is_opening


@contextlib.contextmanager
def chunking(unchanging: bool) -> Iterator[None]:
    """For a block that puts one variable on a mesh. An error ends any opening around it."""
    call = _unwrapped.get()
    _unwrapped.set(None)
    is_first = call and not (call.uses or call.is_opening)
    if call:
        call.unchanging = unchanging
    with contextlib.ExitStack() as stack:
        if call and call.is_opening:  # so `_end_call` is sure to come
            stack.enter_context(listing.gathering(call.listings))
        with hooks.setting(records.current, call) if call else records.checking(unchanging):
            yield
    if call and is_first:  # It may be a bare variable, with no dataset to end the call.
        call.check_decoding()
    _unwrapped.set(call)
