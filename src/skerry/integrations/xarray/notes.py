"""What a copy of one of xarray's datasets knows of its opening, once it has been pickled.

A note rides on an object that xarray pickles anyway. It holds none of our own types, so the pickle
still loads where Skerry is not installed.
"""

import contextlib
from collections import UserString
from typing import Any

from xarray.backends import CachingFileManager
from xarray.backends.file_manager import REF_COUNTS

_NAME = "_skerry_note"
_unpickled = set[Any]()  # the identities of xarray's managers of files that others have opened


def make(contents: bytes, handle: Any) -> UserString:
    """A manager pickles only a few fields. So its note is a text that equals its identity."""
    note = UserString(handle._manager_id if isinstance(handle, CachingFileManager) else "")
    vars(note).update(contents=contents, looks=[])
    return note


def leave(note: UserString, handle: Any) -> None:
    if not isinstance(handle, CachingFileManager):
        with contextlib.suppress(TypeError):  # It has only slots.
            vars(handle)[_NAME] = note
    elif type(handle._manager_id) is str:
        handle._manager_id = note


def found_on(handle: Any) -> Any:
    """Return its note, which has the `contents` and a list of later `looks`, or None."""
    is_manager = isinstance(handle, CachingFileManager)
    note = handle._manager_id if is_manager else getattr(handle, "__dict__", {}).get(_NAME)
    return note if type(note) is UserString else None


def record_unpickling(manager: Any) -> None:
    """A copy whose original is alive here was opened by this process."""
    if found_on(manager) is None and REF_COUNTS.get(manager._key) == 1:
        _unpickled.add(manager._manager_id)


def is_from_elsewhere(handle: Any) -> bool:
    """Whether it came by a pickle with no note, and so may be older than this process."""
    return isinstance(handle, CachingFileManager) and handle._manager_id in _unpickled
