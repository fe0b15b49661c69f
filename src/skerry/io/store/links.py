"""The link by which other programs open a name's current version in a plain folder.

No load relies on it. It is moved under the lock of the records, so it never goes back, and before
the version that it led to is removed, so it never leads to a part of one.
"""

import contextlib
import logging
import os
from functools import partial

from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.volume import FULL, Folder, atomically
from skerry.io.store.format.keys import VERSION, checked, key_of, version_folder
from skerry.io.store.format.labels import MOST_ATTRIBUTES
from skerry.io.store.format.schema import name_in_header
from skerry.io.store.kinds import INSIDE
from skerry.io.store.protocol.records import NOTHING

_LONGEST_HEADER = 2**16 + MOST_ATTRIBUTES  # bytes of a version's own metadata
_log = logging.getLogger("skerry")


def shown(root: str, name: str) -> str | None:
    """The version that a name's link leads to."""
    with contextlib.suppress(OSError, ValueError):
        return os.path.basename(os.readlink(f"{root}/{name}"))
    return None


def publish(root: str, name: str, expected: str | None) -> None:
    """Unless it leads to the version that is `expected`, make it say what the record does now.

    Raises `OSError` if it is left on an earlier version, or is missing for want of room. It may
    also be missing because something else has its name, or the file system has no links.
    """

    def move(staged_write: str) -> None:
        record = (StoredDocuments(disk).get(key) or {}).get("record") or NOTHING
        folder = version_folder(key, record["version"])
        target = None if record["arrays"] is None else checked(VERSION, folder)
        Folder(root).link(name, target, f"{INSIDE}/versions", f"{INSIDE}/{staged_write}")

    if shown(root, name) == expected and expected:
        return
    disk, key = Folder(f"{root}/{INSIDE}"), key_of(name)
    try:
        _set_copy_aside(Folder(root), name)
        if disk.names("records"):  # Taking the lock must not make a store that has gone.
            atomically(disk, partial(disk.write_in_turn, move))
    except OSError as error:
        left = shown(root, name) or ""
        if expected and left < expected and (left.startswith(key) or error.errno in FULL):
            raise


def _set_copy_aside(root: Folder, name: str) -> None:
    """`scp -r` turns a name's link into a folder, which would show that day's version for ever."""
    with contextlib.suppress(OSError, ValueError):  # no link is followed
        header = root.read(f"{name}/zarr.json", memoryview(bytearray(_LONGEST_HEADER)))
        if name_in_header(header) == name:
            _log.warning(
                "skerry: in this store, %r was a copy of a saved version, where a link belongs. It "
                "is now called %r, and may be deleted",
                name,
                root.set_aside(name),
            )
