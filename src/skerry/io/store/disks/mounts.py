"""Which mount each folder store was on when this person last used it, and what it had then.

Where a mount is missing, an old copy of the store or another store may be in its place. Only a note
on another file system can tell. Each is a small file at home.
"""

import contextlib
import errno
import hashlib
import itertools
import json
import os
import random
import shutil
import socket
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from skerry.errors import StoreError
from skerry.io.store.disks.stalls import unless_hung
from skerry.system.linux import birth_of, has_lasting_inodes, mount_of

LATEST = "latest"  # the note of the last change to any name
_TABLE = Path("/etc/fstab")
_CLEARED = 2  # old notes are looked at for each new one


class Sighting(NamedTuple):
    """Which folder a machine has found at a path. A copy differs in nothing else."""

    host: str
    folder: str
    drive: str  # the folder at the top of its mount
    depth: int  # how many mounts there are at that point, one over another

    @classmethod
    def of(cls, root: str) -> "Sighting":
        point = _mount_point(root)
        return cls(socket.gethostname(), fingerprint(root), fingerprint(point), _depth(point))

    def is_apart_from(self, other: "Sighting") -> bool:
        """A restore changes only the folder, and a container's view only the mount."""
        return self.folder != other.folder and self.drive != other.drive


def fingerprint(folder: str) -> str:
    """No copy has it, and it outlasts a restart. A device's number, which XFS gives as its own,
    does not."""
    status, number = os.stat(folder), os.statvfs(folder).f_fsid
    if not has_lasting_inodes(folder):
        return " ".join(_mount(folder))
    return f"{number * (number != status.st_dev):x}-{status.st_ino:x}-{birth_of(folder):x}"


def is_a_mount(folder: str) -> bool:
    return _mount_point(folder) == os.path.realpath(folder)


def guard(folder: str) -> Callable[[], None]:
    """What raises while a mount is missing that the folder is on now, or was on at an earlier call.
    Another may take its place."""
    tops: dict[str, Sighting] = {}  # by mount point
    latest = None

    def note() -> None:
        now = Sighting.of(point := _mount_point(folder))
        if now.depth > tops.setdefault(point, now).depth:
            tops[point] = now

    def check() -> None:
        nonlocal latest
        for point, top in list(tops.items()):
            is_same = os.path.exists(point) and fingerprint(point) == top.drive
            if not is_same and _depth(point) < top.depth:
                raise OSError(errno.ENODEV, f"{point} is no longer mounted")
        with contextlib.suppress(OSError):  # The request will say what is wrong with the folder.
            if (mount := mount_of(Path(folder))) != latest:
                note()
                latest = mount

    note()
    return check


def _is_uncovered(root: str, noted: list[Any]) -> bool:
    """Whether another drive has come to light at the same point, since this machine last looked."""
    now = Sighting.of(root)
    latest = {x[0]: Sighting(*x) for x in noted}.get(now.host, now)
    return now.is_apart_from(latest) and now.depth < latest.depth


def check(root: str, identity: str, how_to_begin: str, host: str = "") -> None:
    """Raise if a mount has come or gone, and the store with it. `identity` is "" if none is there.
    A store that was deleted is on the same mount. One that was moved whole is the same, but so is
    a copy that was left under its mount point.

    `host` is for a folder of one machine's own, as machines may share their home.
    """
    for path in _names_of(root):
        try:
            _, known, *noted = json.loads((note := _note_for(host + path)).read_text())
        except (OSError, ValueError):
            continue
        before, inode, now = noted[:2], noted[2:3], _mount(root)
        # A container or a file server may reach the very same folder by another mount.
        is_a_copy = known == identity and inode and inode != [os.stat(root).st_ino]
        is_beneath = is_a_copy and Path(now[0]) in Path(before[0]).parents
        is_in_place = (known, before[:1]) == (identity, now[:1])
        if is_beneath or (is_in_place and _is_uncovered(root, noted[3:])):
            raise StoreError(
                f"{path} was last used on a mount at {before[0]}, which is missing. What is there "
                f"now is a copy, and may be out of date. Mount it. If you have moved it on "
                f"purpose, delete {note}"
            )
        if known != identity and before != now[: len(before)]:
            raise StoreError(
                f"the store that you last used at {path} was on the file system at "
                f"{', of type '.join(before)}, but that path is now on the one at "
                f"{', of type '.join(now)}, which has {'another' if identity else 'none'}. A "
                f"mount is missing, or hides your saves. If this is the right place, {how_to_begin}"
            )


def check_mounted(root: str, how_to_begin: str) -> None:
    """Raise if this machine lists a mount above a folder, and has not made it."""
    try:
        lines = [line.split() for line in _TABLE.read_text(errors="replace").splitlines()]
    except OSError:
        return
    for words in (x for x in lines if len(x) > 1 and x[0][0] != "#" and x[1][0] == "/"):
        point = Path(words[1].replace(r"\040", " "))
        is_above = any(Path(name).is_relative_to(point) for name in _names_of(root))
        if is_above and _mount_point(str(point)) != os.path.realpath(point):
            raise StoreError(
                f"there is no store at {root}, and {point} is not mounted, though it is in "
                f"{_TABLE}. Mount it. If this is the right place even so, {how_to_begin}"
            )


def remember(root: str, identity: str, host: str = "") -> None:
    for path in _names_of(root):
        _write_note(path, identity, _note_for(host + path))


def noted_at(root: str, host: str) -> float:
    """When its mount was first noted, or 0."""
    with contextlib.suppress(OSError):
        return _note_for(host + root).stat().st_mtime
    return 0.0


class VersionNotes:
    """The version of each name that this person last saved or loaded in a folder, and on which
    drive. Commit IDs only rise, so another drive that has a lower one has an old copy of the store.
    On the same drive, a lower one is a backup that somebody has restored."""

    def __init__(self, root: str, identity: str) -> None:
        self._identity, self._folders = identity, list(map(_commit_ids_for, _names_of(root)))
        self._drive = os.urandom(8).hex()  # unlike any other, if drives cannot be told apart
        if has_lasting_inodes(root):
            self._drive = f"{fingerprint(_mount_point(root))} {os.path.realpath(root)}"

    def note(self, key: str, commit_id: str, files: Iterable[str]) -> None:
        """Each of the `files` is the key or `LATEST`."""
        text = json.dumps([self._identity, self._drive, key, commit_id])
        with self._at_home():
            for folder, name in itertools.product(self._folders, files):
                unless_hung(partial(_put, folder / name, text))

    def from_other_drives(self, key: str) -> Iterator[tuple[str, str]]:
        """The keys and commit IDs that were noted there for this key, and for the latest save."""
        for folder, name in itertools.product(self._folders, (key, LATEST)):
            with self._at_home():
                identity, drive, *version = json.loads(unless_hung((folder / name).read_text))
                if identity == self._identity and drive != self._drive:
                    yield tuple(version)
            if not self._folders:
                return

    def forget(self) -> None:
        for folder in self._folders:
            shutil.rmtree(folder, ignore_errors=True)

    @contextlib.contextmanager
    def _at_home(self) -> Iterator[None]:
        """A home that is read-only is no reason to refuse. One that hangs is not asked again."""
        try:
            yield
        except (OSError, ValueError) as error:
            self._folders = [] if isinstance(error, TimeoutError) else self._folders


def _commit_ids_for(root: str) -> Path:
    note = _note_for(root)
    return note.parent.with_name("stamps") / note.name


def _names_of(root: str) -> list[str]:
    """A link may lead to it, as ~/scratch often does, or may itself be on the missing mount."""
    return sorted({root, os.path.realpath(root)})


def _write_note(root: str, identity: str, note: Path) -> None:
    """A home that cannot be written to is no reason to refuse a save."""
    with contextlib.suppress(OSError):
        text = json.dumps([root, identity, *_mount(root), os.stat(root).st_ino, Sighting.of(root)])
        if note.exists() and note.read_text() == text:
            return
        _put(note, text)
        others = list(note.parent.iterdir())
        for other in random.SystemRandom().sample(others, min(len(others), _CLEARED)):
            _clear_if_deleted(other)


def _put(note: Path, text: str) -> None:
    note.parent.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    note.parent.mkdir(mode=0o700, exist_ok=True)
    (staged_write := note.with_suffix(f".{os.urandom(4).hex()}")).write_text(text)
    staged_write.replace(note)


def _clear_if_deleted(note: Path) -> None:
    with contextlib.suppress(OSError, ValueError):
        root, _, mount, *_ = json.loads(note.read_text())
        # Any other mount is not looked at, as it may be missing, or hung.
        if mount in ("/", "/tmp") and _mount_point(root) == mount and not os.path.exists(root):
            note.unlink()
            shutil.rmtree(_commit_ids_for(root))


def _note_for(root: str) -> Path:
    home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(home, "skerry/stores", hashlib.sha256(os.fsencode(root)).hexdigest()[:32])


def _mount(root: str) -> list[str]:
    """Its mount point, and the type of what is mounted there."""
    number = str(mount_of(Path(point := _mount_point(root))))
    return [point, next((x[x.index("-") + 1] for x in _mounts() if x[0] == number), "unknown")]


def _depth(point: str) -> int:
    return sum(x[4].replace(r"\040", " ") == point for x in _mounts())


def _mounts() -> list[list[str]]:
    lines = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    return [line.split() for line in lines]


def _mount_point(root: str) -> str:
    path = Path(os.path.realpath(root))
    folders = [x for x in (path, *path.parents) if os.path.exists(x)]
    return str([x for x in folders if mount_of(x) == mount_of(folders[0])][-1])
