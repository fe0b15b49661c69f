"""Opening a file that is being written, for xarray, which may do that many times and anywhere.

A library that is given a name follows whatever link a colleague has put there by then. So it is
given a descriptor's path instead, once we have seen that the name still leads to the same file.
"""

import contextlib
import errno
import functools
import os
import stat
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, NamedTuple

from skerry.errors import StoreError
from skerry.io.formats.netcdf import staged_writes
from skerry.io.formats.publishing import folders
from skerry.system import rights
from skerry.system.beneath import closing

# The paths that are being written, and where each led when it was checked.
_destinations = ContextVar[dict[str, str]]("destinations")


@contextlib.contextmanager
def guarding(paths: list[str]) -> Iterator[None]:
    """For a block in which xarray opens the files at `paths`, to write them where they lie."""
    new = {
        x: staged_writes.destination_of(x) for x in paths if x not in staged_writes.staged_writes
    }
    token = _destinations.set(_destinations.get({}) | new)
    try:
        yield
    finally:
        _destinations.reset(token)


def guarded(opener: Callable[..., Any], path: Any, mode: Any) -> Callable[..., Any]:
    """What to call in place of a library's `opener`. It is that itself, unless the file is ours."""
    if not (isinstance(path, str) and isinstance(mode, str)) or mode == "r":
        return opener
    if isinstance(opener, (Opener, _Mended)):  # A copy of a manager is being unpickled.
        return opener
    staged_write = staged_writes.staged_writes.get(path)
    if staged_write and (
        path == staged_write.shared_path or "scipy" in opener.__module__
    ):  # for its scalars
        return Opener(opener, path)
    final = _destinations.get({}).get(path)
    return Opener(opener, final) if final else _Mended(opener) if staged_write else opener


@dataclass(frozen=True)
class _Mended:
    """A library's opener, whose files can be given up on a full disk without a crash."""

    opener: Any

    def __call__(self, path: str, mode: str, **options: Any) -> Any:
        is_class = isinstance(opener := self.opener, type)
        if is_class and opener.__module__.startswith("netCDF4"):
            opener = _closed_once(opener)
        return with_scalars_first(opener(path, mode=mode, **options))


@functools.cache
def _closed_once(kind: Any) -> type:
    """The C library frees a NetCDF 3 file that it fails to close, and netCDF4 would try again."""

    def close(self: Any) -> Any:
        try:
            return kind.close(self)
        except Exception:
            if self.data_model.startswith("NETCDF3"):  # Any other is really still open.
                kind._isopen.__set__(self, 0)
            raise

    return type(kind.__name__, (kind,), {"close": close, "__slots__": ()})


class _Identity(NamedTuple):
    mount: tuple[bytes, int]  # a kernel, and the device that it calls the file system
    inode: int
    owner: int

    def is_of(self, file: os.stat_result) -> bool:
        """Some file systems number their files afresh on each mount. There, it is enough that the
        file is not another person's."""
        if file.st_ino == self.inode or self.mount == (folders._kernel(), file.st_dev):
            return file.st_ino == self.inode
        return file.st_uid == self.owner or not rights.is_anothers(file)


class Opener:
    """It is pickled to Dask's workers, with the identity of the file that it first opened."""

    def __init__(self, opener: Callable[..., Any], final: str) -> None:
        self._opener, self._final, self._token = opener, final, os.urandom(16)
        self._identity: _Identity | None = None
        self._moved: str | None = None

    def __eq__(self, other: object) -> bool:
        """xarray's cache of open files must take a copy for the original."""
        return isinstance(other, Opener) and self._token == other._token

    def __hash__(self) -> int:
        return hash(self._token)

    @property
    def staged_write(self) -> staged_writes.StagedWrite | None:
        """The one that it opens, while this process is writing that."""
        return staged_writes.staged_writes.get(self._final)

    def move_to(self, staged_write: staged_writes.StagedWrite) -> None:
        """From now on it opens this copy of its file, whatever path xarray gives."""
        self._final = self._moved = staged_write.shared_path
        self._identity = None
        self._note(os.lstat(staged_write.own_path))

    def __call__(self, path: str, mode: str, **options: Any) -> Any:
        path = self._moved or path
        if staged_write := staged_writes.staged_writes.get(
            path
        ):  # This process has its folder open.
            opened = _Mended(self._opener)(staged_write.own_path, mode, **options)
            self._note(os.lstat(staged_write.own_path))
            return opened
        # Another machine may have other links on the way, and so is not held to ours.
        above, name = os.path.split(
            staged_writes.destination_of(path) if self._identity else self._final
        )
        with closing(folders.reach_folder(above)) as parent:
            if not self._identity and self._makes_a_file(mode) and _make(parent, name):
                mode = "w"  # A library cannot add to an empty file.
            try:
                file = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)
            except FileNotFoundError:
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path) from None
        with closing(file):
            status = os.fstat(file)
            if stat.S_ISLNK(status.st_mode) or not self._note(status).is_of(status):
                raise StoreError(f"{path} was replaced by another program meanwhile; write it anew")
            fd_path = f"/proc/self/fd/{file}"
            try:
                return _Mended(self._opener)(fd_path, mode, **options)
            except OSError as error:
                error.filename = error.filename and path
                raise

    def _note(self, file: os.stat_result) -> _Identity:
        if self._identity is None:
            self._identity = _Identity((folders._kernel(), file.st_dev), file.st_ino, file.st_uid)
        return self._identity

    def _makes_a_file(self, mode: str) -> bool:
        """Whether the library would, if there were none."""
        library = self._opener.__module__
        return not (
            ("scipy" in library and mode != "w") or ("h5netcdf" in library and mode == "r+")
        )


def with_scalars_first(file: Any) -> Any:
    """SciPy lays variables out in the order of their shapes, which puts a scalar after the first
    record, over the second. This mends that in an open file of SciPy's, and ignores any other."""
    if any(kind.__name__ == "netcdf_file" for kind in type(file).__mro__):
        variables = _ScalarsFirst()
        for name, variable in file.variables.items():
            variables[name] = variable
        vars(file)["variables"] = variables  # To assign would add a global attribute.
    return file


class _ScalarsFirst(dict[str, Any]):
    def __setitem__(self, name: str, variable: Any) -> None:
        if not variable.dimensions:  # SciPy uses a scalar's `_shape` only to sort it.
            vars(variable)["_shape"] = (1,)
        super().__setitem__(name, variable)


def _make(parent: int, name: str) -> bool:
    """An empty file. Returns whether the name was free."""
    try:
        os.close(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=parent))
    except FileExistsError:
        return False
    return True
