"""Keeping a worker from running what a colleague has left in the script's current folder.

A notebook has that folder on its import path, wherever it goes. But it has long had NumPy, and it
never imports much of what a worker needs. So a worker takes another account's module from there
only if the script has, or if the user's own code asks for it and the script would find it there.
"""

import contextlib
import os
import pickle
import sys
from importlib import machinery
from types import FrameType
from typing import Any, NamedTuple

import cloudpickle

from skerry.shipping.pickling.owners import attributes_of, is_installed, package_of

_LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)
_HOOKS = "skerry.shipping.importing", "skerry.shipping.checks.files.watcher"
_IMPORTING = __name__, *_HOOKS, "pkgutil", "runpy"
_guarded: set[str] = set()


class OpenFolder(NamedTuple):
    """The current folder or one above, if others may write there, and the path does not name it."""

    path: str
    account: int  # the script's
    from_there: tuple[str, ...]  # the packages that the script has imported
    from_elsewhere: tuple[str, ...]


def open_folders() -> tuple[OpenFolder, ...]:
    """On the driver. An entry such as `..` follows the script too, and so chooses no folder."""
    with contextlib.suppress(OSError):
        moving = {os.path.abspath(x) for x in sys.path if _is_nameless(x)}
        named = {os.path.normpath(x) for x in sys.path if os.path.isabs(x)}
        return tuple(filter(None, map(_open_folder, sorted(moving - named))))
    return ()  # The current folder has been deleted.


def _is_nameless(entry: str) -> bool:
    return not os.path.isabs(entry) and {*os.path.normpath(entry).split(os.sep)} <= {".", ".."}


def _open_folder(folder: str) -> OpenFolder | None:
    try:
        status = os.stat(folder)
    except OSError:
        return None
    if not status.st_mode & 0o022 and status.st_uid in (0, os.geteuid()):
        return None
    packages = sorted(x for x in list(sys.modules) if "." not in x)
    there = [x for x in packages if folder in _folders_of(x)]
    return OpenFolder(folder, os.geteuid(), (*there,), (*(x for x in packages if x not in there),))


def _folders_of(package: str) -> set[str]:
    attributes = attributes_of(package)
    places = attributes.get("__path__") or [attributes.get("__file__")]
    return {os.path.dirname(os.path.normpath(x)) for x in places if isinstance(x, str)}


def guard(folders: tuple[OpenFolder, ...], path: tuple[str, ...]) -> None:
    """Before `path` is used. Another thread may be importing, so an earlier folder stays guarded
    until it is on the path by name."""
    for trusted in _guarded.intersection(path) - {x.path for x in folders}:
        _guarded.remove(trusted)
        sys.path_importer_cache.pop(trusted, None)
    for folder in folders:
        _guarded.add(folder.path)
        sys.path_importer_cache[folder.path] = _Finder(folder)


def pickled(x: Any) -> bytes:
    """For what goes to workers with no function, such as a store. The script may have imported its
    class from the current folder since they were last told of that."""
    blob: bytes = cloudpickle.dumps(x)
    for folder in open_folders():
        if named := tuple(x for x in folder.from_there if x.encode() in blob):
            blob = pickle.dumps(_Vouched(folder.path, named, blob))
    return blob


class _Vouched(NamedTuple):
    """It is unpickled as its `blob` is."""

    folder: str
    packages: tuple[str, ...]  # that the script has imported from there
    blob: bytes

    def __reduce__(self) -> Any:
        return _loaded, tuple(self)


def _loaded(folder: str, packages: tuple[str, ...], blob: bytes) -> Any:
    if isinstance(finder := sys.path_importer_cache.get(folder), _Finder):
        finder.from_there.update(packages)
    return pickle.loads(blob)


def trusted_path() -> list[str]:
    """For a process that needs none of the user's modules."""
    untrusted = {*_guarded, *(x.path for x in open_folders())}
    return [x for x in map(os.path.abspath, sys.path) if x not in untrusted]


class _Finder(machinery.FileFinder):
    def __init__(self, folder: OpenFolder) -> None:
        super().__init__(folder.path, *_LOADERS)
        self._folder, self.from_there = folder, set(folder.from_there)

    def find_spec(self, name: str, target: Any = None) -> machinery.ModuleSpec | None:
        if not (spec := super().find_spec(name, target)) or name in self.from_there:
            return spec
        files = filter(None, [spec.origin, *(spec.submodule_search_locations or ())])
        if {os.lstat(x).st_uid for x in files} <= {0, self._folder.account}:
            return spec
        is_wanted = name not in self._folder.from_elsewhere and _is_users_import(sys._getframe())
        return spec if is_wanted else None


def _is_users_import(frame: FrameType | None) -> bool:
    while frame:
        module = frame.f_globals.get("__name__")
        if module not in _IMPORTING and "importlib" not in package_of(module):
            is_ours = package_of(module) in {"skerry", *sys.stdlib_module_names}
            return not (is_ours or is_installed(frame.f_code.co_filename))
        frame = frame.f_back
    return False
