"""Digests of what is sent to the workers, which are the same in every run of a script.

All of an object's pickle counts, unless a rule here says otherwise. So a field that is added to a
step is covered at once, and one that varies from run to run can only cost time.
"""

import contextlib
import functools
import hashlib
import io
import marshal
import os
import pickle
import pickletools
import platform
import sys
from importlib import import_module
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from skerry.cluster import numerics
from skerry.driver.verdicts import Application
from skerry.io.formats.reading.archives import Watched
from skerry.io.store import reading
from skerry.shipping.capture import Captured
from skerry.shipping.environment import patches
from skerry.shipping.environment.option_table import TABLE
from skerry.shipping.importing import Imports
from skerry.shipping.packages import LISTED
from skerry.shipping.pickling.owners import package_of

LENGTH = 24  # bytes
_CALLED = "flox", "numpy", "pandas", "scipy", "xarray"  # by the functions that are closed
_SNAPSHOT = Imports.__module__.encode()  # Each names this in its first bytes.


class Digest(NamedTuple):
    bits: bytes
    has_file: bool  # with versions


def digest(thing: object) -> Digest | None:
    """None if it refers to anything that could change while its pickle stays the same."""
    hashed = hashlib.sha256()
    pickler = _Pickler(SimpleNamespace(write=hashed.update), 5)
    pickler.fast = True  # A memo would tell equal objects from identical ones.
    try:
        pickler.dump(thing)
    except Exception:
        return None
    return Digest(hashed.digest()[:LENGTH], pickler.has_file)


def joined(*parts: Any) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()[:LENGTH]


def import_lazy_modules() -> None:
    """A function's snapshot has the options of each imported module. NumPy imports some of its own
    at their first use, which comes later in a run that has less to do."""
    for module in (x for x in TABLE if package_of(x) == "numpy"):
        with contextlib.suppress(ImportError):
            import_module(module)


def software(instruction_set: str | None) -> object:
    """What decides a step's bits without being sent. None is this machine's own instruction set."""
    packages = []
    for folder in sys.path:
        with contextlib.suppress(OSError):
            names = os.listdir(folder or ".")
            packages += sorted(x for x in names if x.endswith((".dist-info", ".egg-info")))
    return (
        *(numerics.versions(), sys.version, platform.libc_ver(), packages, numerics.HASH_SEED),
        *(instruction_set or numerics.instruction_sets()[0], numerics.sample()),
        sorted(numerics.tuning().items()),
    )


class _Pickler(pickle.Pickler):
    """What it writes is never loaded, so a rule may give any tuple that tells objects apart."""

    has_file = False

    def reducer_override(self, x: Any) -> Any:
        kind: Any = type(x)
        home = x.__name__ if kind is ModuleType else callable(x) and getattr(x, "__module__", None)
        if package_of(home or kind.__module__) not in LISTED:
            raise pickle.PicklingError("a name says nothing of the user's code behind it")
        if kind is Captured and not x.is_pure:
            raise pickle.PicklingError("nobody can know all that a user's function depends on")
        if kind is Captured and x.kind != "ufunc in C" and patches.are_any_in(_CALLED):
            raise pickle.PicklingError("only the audit can tell whether a patch matters")
        if kind is Captured:
            return _as(kind, x.name, x.kind, *_of_snapshot(io.BytesIO(x.blob)))
        if kind is Application:  # Its number and its share of the audit change no bits.
            return _as(kind, x.function)
        if kind is FunctionType and "<" in x.__qualname__:
            cells = [cell.cell_contents for cell in x.__closure__ or ()]
            return _as(home, marshal.dumps(x.__code__, 2), cells, x.__defaults__, x.__kwdefaults__)
        if kind is reading.Source:  # A version never changes, wherever its disks are.
            return _as(kind, x.saved.folder, x.saved.shape, x.saved.dtype)
        if kind is Watched:
            self.has_file = True
            return _as(kind, vars(x) | {"_pickled": _of_file(x)})
        return _without_cached_properties(x)


def _without_cached_properties(x: Any) -> Any:
    """Reduce an object for pickling, as if none of its cached properties had been asked for.

    Returns `NotImplemented` if its ordinary pickle will do.
    """
    kind: type = type(x)
    if cached := _cached_properties(kind).intersection(getattr(x, "__dict__", ())):
        reduced = x.__reduce_ex__(5)
        if len(reduced) > 2 and type(reduced[2]) is dict:
            state = {name: own for name, own in reduced[2].items() if name not in cached}
            return *reduced[:2], state or None, *reduced[3:]
    return NotImplemented


@functools.cache
def _cached_properties(kind: type) -> frozenset[str]:
    """Return those of our own classes, which follow from their fields."""
    ours = (base for base in kind.__mro__ if base.__module__.startswith("skerry."))
    members = (item for base in ours for item in vars(base).items())
    return frozenset(name for name, x in members if isinstance(x, functools.cached_property))


def _as(*parts: object) -> Any:
    return tuple, (parts,)


def _of_snapshot(blob: io.BytesIO) -> tuple[object, ...]:
    """Which packages are imported by now is a matter of timing, and `software` has their versions.
    So one that has none of its options changed is left out."""
    imports, (surroundings, options) = pickle.load(blob), pickle.load(blob)
    if imports.declared.is_pure:  # A batch system gives each run other variables.
        surroundings = surroundings._replace(argv=(), variables={}, fallbacks={}, unlisted={})
    folders = [x._replace(from_elsewhere=()) for x in surroundings.open_folders]
    return (
        *(imports._replace(versions={}), surroundings._replace(open_folders=folders)),
        *({module: own for module, own in options.items() if own}, _of_pickles(blob.read())),
    )


def _of_pickles(data: bytes) -> object:
    """They may hold another snapshot, as xarray's wrapper holds that of the user's function."""
    if _SNAPSHOT not in data:
        return data
    file, parts = io.BytesIO(data), list[object]()
    while file.tell() < len(data):
        for code, x, _ in pickletools.genops(file):
            if type(x) is bytes and _SNAPSHOT in x[:64]:
                parts.append(_of_snapshot(io.BytesIO(x)))
            elif code.name != "FRAME":
                parts.append((code.code, x))
    return parts


def _of_file(watched: Watched) -> bytes:
    """One that xarray reads may have its versions in another, within it."""
    found, versions = _of_pickled_file(watched._pickled), watched._file_versions
    # In a folder of chunks, a version of 0 says that the chunk is absent.
    is_blank = versions.size > 1 and not versions.any() and pickle.loads(watched._pickled).is_local
    if not found or not (found.has_file or versions.any() or is_blank):
        raise pickle.PicklingError("nothing would tell if this file changed")
    return found.bits


@functools.lru_cache(maxsize=4096)
def _of_pickled_file(pickled: bytes) -> Digest | None:
    return digest(pickle.loads(pickled))
