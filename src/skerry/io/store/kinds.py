"""Which kind of store a folder is. Once anything has been saved there, it keeps its kind.

A plain folder has a folder called `.skerry`, and one of stand-in disks has `machine-<k>` folders.
Whoever makes the stand-ins' folders first makes a *file* called `.skerry`, and removes it
afterwards. A name cannot be both a file and a folder, so only one kind can win.
"""

import contextlib
import glob
import os
import re
import secrets
import shutil
from collections.abc import Collection
from enum import Enum

from skerry.errors import StoreError
from skerry.io.store.disks.drives import NODE_FILE
from skerry.io.store.disks.volume import Folder

INSIDE = ".skerry"  # a plain folder keeps everything here, and links each name to its version
STAND_IN = re.compile(r"machine-\d+")


class Kind(Enum):
    PLAIN = "a plain folder"
    STAND_INS = "a folder of stand-in disks"


def stand_ins(root: str) -> list[str]:
    return list(filter(STAND_IN.fullmatch, os.listdir(root) if os.path.isdir(root) else ()))


def has_been_served(root: str) -> bool:
    """Whether its stand-in disks have been machines' own, where each person has a namespace."""
    return any(os.path.exists(f"{root}/{name}/{NODE_FILE}") for name in stand_ins(root))


def kind_of(root: str) -> Kind | None:
    """None if it has yet to become a store."""
    if _has_records(inside := f"{root}/{INSIDE}") and not os.access(root, os.R_OK):
        return Kind.PLAIN  # Its owner lets others load what they know the name of.
    disks = [f"{root}/{name}" for name in stand_ins(root)]
    if _has_records(inside):
        # A saved name may look like a stand-in disk, but then it links to a version.
        if any(_has_records(x) and not os.path.exists(f"{x}/zarr.json") for x in disks):
            raise StoreError(
                f"{root} holds two stores, and each would hide the other's saves: one in {INSIDE}, "
                f"and one in the machine-<k> folders. Move the machine-<k> folders to a new "
                f"folder, and then both can be opened"
            )
        return Kind.PLAIN
    _refuse_if_set_aside(root)
    if any(map(_has_records, disks)) or os.path.isfile(inside):
        return Kind.STAND_INS
    if os.path.isdir(inside) and (not disks or os.listdir(inside)):
        return Kind.PLAIN
    if not disks and os.path.isfile(f"{root}/records/roster"):
        raise StoreError(
            f"{root} is only a part of a store. Give the folder that it is in, or the address of "
            f"the machines that serve it"
        )
    # Their folders may have been made, and the file removed, since they were listed.
    return Kind.STAND_INS if disks or stand_ins(root) else None


def _refuse_if_set_aside(root: str) -> None:
    """`remove_unused` may have been killed before it could put back a store that had a save."""
    for disk in glob.glob(f"{glob.escape(root)}/{INSIDE}-{'[0-9a-f]' * 8}"):
        with contextlib.suppress(FileNotFoundError):
            if set(os.listdir(f"{disk}/records")) - {"roster"}:
                raise StoreError(
                    f"{disk} has saves, and was being put back when its script ended. Rename it "
                    f"to {root}/{INSIDE}, and move any machine-<k> folders to a new folder"
                )


def check(root: str, kind: Kind) -> bool:
    """Whether the folder is a store of this kind by now. It raises if it has become the other."""
    if (actual := kind_of(root)) not in (kind, None):
        raise StoreError(
            f"since this mesh opened, another has made {root} {actual.value}. Open the mesh "
            f"again, and it will use that store"
        )
    return actual is kind


def make_plain(root: str) -> None:
    inside = f"{root}/{INSIDE}"
    check(root, Kind.PLAIN)
    with contextlib.suppress(NotADirectoryError):
        Folder(inside).make_folder("")
    try:
        check(root, Kind.PLAIN)
    except StoreError:
        with contextlib.suppress(OSError):
            os.rmdir(inside)
        raise


def make_stand_ins(root: str, names: Collection[str]) -> None:
    if check(root, Kind.STAND_INS) and set(names) <= set(stand_ins(root)):
        return
    Folder(root).make_folder("")
    with contextlib.suppress(FileExistsError):
        os.close(os.open(f"{root}/{INSIDE}", os.O_CREAT | os.O_EXCL, 0o600))
    check(root, Kind.STAND_INS)
    for name in names:
        Folder(f"{root}/{name}").make_folder("")
    with contextlib.suppress(OSError):
        os.unlink(f"{root}/{INSIDE}")


def is_unused(root: str) -> bool:
    """Whether the folder is a plain store in which no save has ever been begun."""
    return _is_unused(f"{root}/{INSIDE}")


def remove_unused(root: str, names: Collection[str]) -> None:
    """Remove a plain store if it is unused, and leave folders for stand-in disks of these names.
    Several may try at once."""
    if not _is_unused(inside := f"{root}/{INSIDE}"):
        return
    for name in names:  # first, or a script could find the folder empty and begin a plain store
        Folder(f"{root}/{name}").make_folder("")
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        os.rename(f"{inside}/", aside := f"{inside}-{secrets.token_hex(4)}")
        if _is_unused(aside):
            shutil.rmtree(aside, ignore_errors=True)
        else:  # A save has come in between.
            os.rename(aside, inside)


def _is_unused(disk: str) -> bool:
    with contextlib.suppress(OSError):
        return os.listdir(f"{disk}/records") == ["roster"] and not Folder(disk).names("versions")
    return False


def _has_records(disk: str) -> bool:
    return os.path.isdir(f"{disk}/records")
