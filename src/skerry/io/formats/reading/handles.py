"""The files that this process keeps open for reading, and the versions at which it opened them.

HDF5 knows a file by its inode, and answers a new handle from the caches of any older one. So before
a file is opened, every handle of a file that has since changed is closed.
"""

import weakref
from collections.abc import Callable, Iterable
from typing import Any

from skerry.io.formats import versions

_opened_at = weakref.WeakKeyDictionary[Any, dict[str, int]]()


def opened(paths: Iterable[str], opener: Callable[[], Any]) -> Any:
    """What `opener` gives, which reads those files. Its `close` is called once any has changed."""
    noted = {path: versions.of_path(path) for path in paths}
    close_stale()
    _opened_at[handle := opener()] = noted
    return handle


def is_open(handle: Any) -> bool:
    return handle in _opened_at


def close(handle: Any) -> None:
    """The netCDF library reuses its numbers, so to close a handle twice might close another."""
    if is_open(handle) and _opened_at.pop(handle, {}):
        handle.close()


def close_stale() -> None:
    for reference in _opened_at.keyrefs():
        if (handle := reference()) is not None and not _is_current(_opened_at.get(handle, {})):
            close(handle)


def _is_current(noted: dict[str, int]) -> bool:
    try:
        return all(versions.of_path(path) == version for path, version in noted.items())
    except OSError:
        return False
