"""What a function may depend on without referring to it."""

import contextlib
import ctypes
import decimal
import functools
import itertools
import os
import re
import sys
import tempfile
import time
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from skerry.shipping import current_folder
from skerry.shipping.current_folder import OpenFolder
from skerry.shipping.environment.option_table import is_secret
from skerry.shipping.pickling.owners import is_installed
from skerry.system import rights

NOWHERE = "/proc"  # it holds nobody's files, and none can be made in it
_BOOT_PATH, _BOOT_VARIABLES = tuple(sys.path), dict(os.environ)
_STANDARD_LIBRARY = re.compile(r".*/lib(64)?/python3\.?\d+t?(\.zip|/lib-dynload)?")
# The launcher sets these, as they decide a worker's role, its bits and its share of the machine.
_PINNED = re.compile(
    r"(OMP|OPENBLAS|MKL)_NUM_THREADS|OPENBLAS_CORETYPE|NPY_DISABLE_CPU_FEATURES|GLIBC_TUNABLES"
    r"|MALLOC_.*|PYTHONHASHSEED|SKERRY_.*"
)
# These describe a machine, its software or its place in a job.
_MACHINES_OWN = re.compile(
    r"(SLURMD?(?!_ARRAY)|SRUN|RAY|PMIX?|OMPI|UCX|XDG|CONDA)_.*|PYTHON.*|PATH|VIRTUAL_ENV"
    r"|SSH_(AUTH_.*|AGENT_.*|ASKPASS.*|CLIENT|CONNECTION|ORIGINAL_COMMAND|TTY|TUNNEL|USER_AUTH)"
    r"|LD_(LIBRARY_PATH.*|RUN_PATH|PRELOAD|AUDIT|BIND_NO[WT]|DEBUG.*|PROFILE.*)"
    r"|HOST(NAME)?|TE?MP(DIR)?|DISPLAY|CUDA_VISIBLE_DEVICES"
)
# OpenMP, MPI and readline note in these what they have found or done in one process.
_OF_A_RUNTIME = re.compile(r"_|(KMP|OMPI|OPAL|PMIX?|PRTE|UCX|FI|HWLOC|I_MPI|PSM\d?)_|LINES|COLUMNS")
_libc = ctypes.CDLL(None)
_ever_set = set(_BOOT_VARIABLES)


class Surroundings(NamedTuple):
    folder: str
    path: tuple[str, ...]
    argv: tuple[str, ...]
    variables: dict[str, str | None]  # of the environment. None is for one that has been removed
    fallbacks: dict[str, str]  # named ones that may be a machine's own, for a worker that has none
    unlisted: dict[str, str]  # those that only C and other programs see, as after `os.putenv`
    zone: str | None  # the machine's time zone
    decimals: decimal.Context
    umask: int
    tempdir: Any  # `tempfile`'s, if the script has chosen it
    open_folders: tuple[OpenFolder, ...]

    @classmethod
    def of_driver(cls, words: Collection[str]) -> "Surroundings":
        """`words` are those in the strings of the function's code."""
        folder = os.readlink("/proc/self/cwd")  # unlike `getcwd`, it works in a deleted folder
        path, open_folders = import_path(), current_folder.open_folders()
        argv, decimals = tuple(sys.argv), decimal.getcontext()
        return cls(
            folder,
            path,
            argv,
            _variables(words),
            _fallbacks(words),
            _unlisted(),
            _machines_zone(),
            decimals,
            rights.umask(),
            _tempdir(),
            open_folders,
        )

    def are_in_place(self) -> bool:
        """On the driver: whether the process still has these."""
        now = self.of_driver(self.variables)
        shared = "folder", "argv", "unlisted", "umask", "tempdir"
        are_set = all(os.environ.get(name) == x for name, x in self.variables.items())
        return are_set and all(getattr(now, name) == getattr(self, name) for name in shared)

    def enter(self, undo: contextlib.ExitStack) -> None:
        """The folder and the path stay until the worker calls another function."""
        use_path(self.path, self.open_folders)
        if not _is_in(self.folder):  # Each call with a name would wait for the watcher.
            os.chdir(self.folder if os.access(self.folder, os.X_OK) else NOWHERE)
        undo.callback(setattr, sys, "argv", sys.argv)
        sys.argv = list(self.argv)
        is_elsewhere = self.zone != _machines_zone() and not self.variables.get("TZ")
        variables = self.variables | {"TZ": self.zone} if is_elsewhere else self.variables
        changes = {name: x for name, x in variables.items() if os.environ.get(name) != x}
        for name, x in self.fallbacks.items():
            if name not in os.environ and (os.path.exists(x) or not os.path.isabs(x)):
                changes[name] = x
        if (home := changes.get("HOME")) and not os.path.isdir(home):  # Caches are kept there.
            del changes["HOME"]
        undo.callback(_set_variables, {name: os.environ.get(name) for name in changes})
        _set_variables(changes)
        undo.callback(_set_unlisted, {name: os.environ.get(name) for name in self.unlisted})
        _set_unlisted(self.unlisted)
        undo.callback(os.umask, os.umask(self.umask))
        if self.tempdir and _is_writable_folder(self.tempdir):  # Another machine may lack it.
            undo.callback(setattr, tempfile, "tempdir", tempfile.tempdir)
            tempfile.tempdir = self.tempdir
        undo.enter_context(decimal.localcontext(self.decimals))


def _is_in(folder: str) -> bool:
    with contextlib.suppress(OSError):  # The current one may have been deleted.
        return os.getcwd() == folder
    return False


@functools.cache
def _machines_zone() -> str | None:
    """As `TZ` would give it. A copy of a zone's file has no name, but ends with its rule."""
    if not (file := Path("/etc/localtime")).exists():
        return "UTC"
    name = str(file.resolve()).partition("/zoneinfo/")[2]
    return name or b"".join(file.read_bytes().splitlines()[-1:]).decode(errors="ignore") or None


def _tempdir() -> Any:
    """`tempfile` also notes there the machine's own folder, of which a worker keeps its own."""
    usual = [*filter(None, map(_BOOT_VARIABLES.get, ("TMPDIR", "TEMP", "TMP"))), "/tmp", "/var/tmp"]
    own = next((os.path.normpath(x) for x in usual if _is_writable_folder(x)), None)
    return None if tempfile.tempdir == own else tempfile.tempdir


def _is_writable_folder(path: Any) -> bool:
    return os.path.isdir(path) and os.access(path, os.W_OK | os.X_OK)


def note_variables() -> None:
    """Workers that start now inherit these, so they must be told if any is later removed."""
    _ever_set.update(os.environ)


def _variables(words: Collection[str]) -> dict[str, str | None]:
    """All of the script's, whenever they were set, since a cluster's workers inherit none. A
    machine's own and credentials go only if the script has set them, or for credentials, if the
    code names them."""
    note_variables()
    variables = {}
    for name in sorted(x for x in _ever_set if not _PINNED.fullmatch(x)):
        value = os.environ.get(name)
        is_as_at_boot = value is not None and value == _BOOT_VARIABLES.get(name)
        is_withheld = is_secret(name, value) and name not in words
        if not (is_as_at_boot and (is_withheld or _MACHINES_OWN.fullmatch(name))):
            variables[name] = value
    return variables


def _fallbacks(words: Collection[str]) -> dict[str, str]:
    """Their names do not tell: `TEMP` may be a folder, or a temperature."""
    own = (x for x in sorted(os.environ) if _MACHINES_OWN.fullmatch(x) or _PINNED.fullmatch(x))
    return {name: os.environ[name] for name in own if name in words}


def _unlisted() -> dict[str, str]:
    """`os.environ` is only Python's copy of the environment."""
    table: Any = ctypes.POINTER(ctypes.c_char_p).in_dll(_libc, "environ")
    # It is read in one step, as another thread's change could move it.
    entries = list(itertools.takewhile(bool, table)) if table else []
    listed = set(map(b"=".join, os.environb.items()))
    variables = dict(os.fsdecode(x).partition("=")[::2] for x in entries if x not in listed)
    differing = (x for x in variables if x and variables[x] != os.environ.get(x))
    own = _PINNED.fullmatch, _MACHINES_OWN.fullmatch, _OF_A_RUNTIME.match
    return {x: variables[x] for x in differing if not any(matches(x) for matches in own)}


def _set_unlisted(variables: Mapping[str, str | None]) -> None:
    for name, value in variables.items():
        os.unsetenv(name) if value is None else os.putenv(name, value)


def _set_variables(variables: Mapping[str, str | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()


def import_path() -> tuple[str, ...]:
    """The driver's, as it is now. A worker goes to other folders."""
    folder = os.readlink("/proc/self/cwd")
    return tuple(os.path.normpath(os.path.join(folder, entry)) for entry in sys.path)


def use_path(drivers: tuple[str, ...], open_folders: tuple[OpenFolder, ...]) -> None:
    current_folder.guard(open_folders, drivers)
    sys.path[:] = _merged_path(tuple(drivers))


@functools.lru_cache(maxsize=16)
def _merged_path(drivers: tuple[str, ...]) -> tuple[str, ...]:
    """The driver's order is kept. A worker may have another Python, so its own standard library
    and its own packages come just before the driver's."""
    path, own = list(drivers), [entry for entry in _BOOT_PATH if entry not in drivers]
    is_standard = _STANDARD_LIBRARY.fullmatch
    packages = (k for k, x in enumerate(path) if is_installed(x + os.sep) and not is_standard(x))
    place = next(packages, len(path))
    path[place:place] = [entry for entry in own if not is_standard(entry)]
    place = next((k for k, entry in enumerate(path) if is_standard(entry)), place)
    path[place:place] = filter(is_standard, own)
    return tuple(dict.fromkeys(path))
