"""Which paths are the installed packages' or the system's own, and so are no function's input."""

import contextlib
import functools
import importlib.util
import os
import re
import sys
import tempfile
from collections.abc import Iterable
from pathlib import PurePath
from typing import NamedTuple, Self

from skerry.shipping.environment.surroundings import NOWHERE
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.owners import installed_in, is_installed, package_of

_OF_A_PREFIX = "bin", "etc", "include", "lib", "lib32", "lib64", "libexec", "sbin", "share", "ssl"
_OF_THE_SYSTEM = "/dev", "/proc", "/sys", "/var/cache/fontconfig", "/var/db", "/var/lib/sss"
_SERVICES = "nscd", "systemd"  # which tell of accounts and hosts
# Each variable's default, and the packages that keep their own caches or settings there by name.
_HOMES = {
    "XDG_CACHE_HOME": (
        ".cache",
        "fontconfig ipython matplotlib metpy numba pint regionmask skerry",
    ),
    "XDG_CONFIG_HOME": (".config", "dask fontconfig fsspec ipython matplotlib skerry zarr"),
    "XDG_DATA_HOME": (".local/share", "cartopy proj"),
}
_VARIABLES = """
    CARTOPY_DATA_DIR FONTCONFIG_PATH GDAL_DATA GDAL_DRIVER_PATH HDF5_PLUGIN_PATH PROJ_DATA PROJ_LIB
    PYTHONTZPATH TZDIR UDUNITS2_XML_PATH
    """.split()  # noqa: SIM905
# These are often set to /tmp or a scratch folder, so only some entries there are the packages' own.
_CACHE_VARIABLES = "MPLCONFIGDIR", "NUMBA_CACHE_DIR"
_IN_A_CACHE = re.compile(r".*_[0-9a-f]{40}|fontlist-v.*|stylelib|tex\.cache")
# Compiled code, sources such as `<string>`, locks, GDAL's names for arrays in memory, and the
# settings that packages look for in the current and home folders.
_BY_NAME = re.compile(
    r"/__pycache__(/|$)|/<[^/]*>$|^/dev/shm/sem\.|/MEM:::DATAPOINTER=[^/]*$|/<VRTDataset "
    r"|/(\.numba_config\.yaml|\.ncrc|\.daprc|\.dodsrc|matplotlibrc|\.gdal|\.gdal/gdalrc)$"
)


class Places(NamedTuple):
    """Those of one function."""

    folders: tuple[str, ...]  # all in which is the packages' own
    import_path: tuple[str, ...]
    # Its own source, which has been sent or imported. That is read to show a line or date a cache.
    sources: tuple[str, ...]
    usual: tuple[str, ...]  # folders that anyone may take to exist
    caches: tuple[str, ...]  # folders that packages may make, and share with the user

    @classmethod
    def here(cls, sources: Iterable[str] = (), declared: Declared = Declared()) -> Self:  # noqa: B008
        """With the function's folder, import path and environment in place."""
        home = os.path.expanduser("~")
        homes = [os.environ.get(k) or os.path.join(home, x) for k, (x, _) in _HOMES.items()]
        named = (x for k in _VARIABLES for x in os.environ.get(k, "").split(os.pathsep))
        folders = *_fixed_folders(), *filter(os.path.isabs, named), *_by_package(*homes)
        if not os.access(home, os.W_OK):  # PROJ then looks for its grids here.
            folders += ("/tmp/proj",)
        path = tuple(filter(os.path.isabs, sys.path))
        usual = [home, tempfile.gettempdir()]
        with contextlib.suppress(OSError):  # It may have been deleted.
            usual.append(os.getcwd())
            sources = list(map(os.path.abspath, sources))
        return cls(folders, path, (*sources, *_locations(declared)), tuple(usual), _caches())

    def include(self, path: str, is_a_test: bool = False) -> bool:
        """`path` is absolute and normal. A test asks only whether it exists, and what it is."""
        if is_installed(f"{path}/") or _BY_NAME.search(path) or path in self.sources:
            return True
        if any(map(_IN_A_CACHE.fullmatch, _entries(path, self.caches))):
            return True
        if NOWHERE in self.usual and _is_within(path, (NOWHERE,)):  # It may be meant as relative.
            return is_a_test if path == NOWHERE else os.path.exists("/".join(path.split("/")[:3]))
        if _is_within(path, self.folders):
            return not path.startswith("/dev/shm/")
        if _is_within(path, self.sources) and (path.endswith(".py") or os.path.isdir(path)):
            return is_a_test or path.endswith(".py")
        for entry in (x for x in self.import_path if path.startswith(f"{x}/")):
            first = path[len(entry) + 1 :].partition("/")[0]
            if first.endswith((".dist-info", ".egg-info")) or first in installed_in(entry):
                return True
        # A traceback looks for the source of compiled code, and NumPy for a library.
        return is_a_test and (path in _with_parents(self) or path.endswith((".pyx", ".so")))


def _caches() -> tuple[str, ...]:
    named = [x for x in map(os.environ.get, _CACHE_VARIABLES) if x and os.path.isabs(x)]
    return (*map(os.path.normpath, named), *map(os.path.realpath, named))


def _entries(path: str, folders: tuple[str, ...]) -> Iterable[str]:
    """For each of the folders that has the path within it, the name that leads there."""
    return (path[len(x) + 1 :].partition("/")[0] for x in folders if path.startswith(f"{x}/"))


def _is_within(path: str, folders: tuple[str, ...]) -> bool:
    return f"{path}/".startswith(_as_prefixes(folders))


@functools.lru_cache(maxsize=16)
def _as_prefixes(folders: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(f"{os.path.normpath(x)}/" for x in folders)


@functools.lru_cache(maxsize=16)
def _with_parents(places: Places) -> frozenset[str]:
    paths = (PurePath(x) for group in places for x in group)
    return frozenset(str(x) for path in paths for x in (path, *path.parents))


@functools.cache
def _fixed_folders() -> tuple[str, ...]:
    prefixes = "/", "/usr", "/usr/local", sys.prefix, sys.base_prefix
    folders = [os.path.join(x, name) for x in prefixes for name in _OF_A_PREFIX]
    folders += (f"{run}/{x}" for run in ("/run", "/var/run") for x in _SERVICES)
    folders += (*_OF_THE_SYSTEM, str(PurePath(__file__).parents[3]))
    return tuple(dict.fromkeys([*folders, *map(os.path.realpath, folders)]))


@functools.lru_cache(maxsize=16)
def _by_package(*homes: str) -> tuple[str, ...]:
    return tuple(
        os.path.join(spelling, name)
        for home, (_, names) in zip(homes, _HOMES.values(), strict=True)
        for spelling in dict.fromkeys([home, os.path.realpath(home)])
        for name in names.split()
    )


def _locations(declared: Declared) -> Iterable[str]:
    for package in set(map(package_of, declared.modules)):
        with contextlib.suppress(ImportError, ValueError):
            if spec := importlib.util.find_spec(package):
                yield from spec.submodule_search_locations or filter(None, [spec.origin])
