"""Which mount each folder store was on, when this person last used it.

Where a mount is missing, an old copy of the store or another store may be in its place. Only a note
on another file system can tell. Each is a small file at home.
"""

import contextlib
import errno
import hashlib
import json
import os
import random
import socket
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from skerry.errors import StoreError
from skerry.system.linux import birth_of, has_lasting_inodes, mount_of

_TABLE = Path("/etc/fstab")
_CLEARED = 2  # old notes are looked at for each new one
_MOST_SIGHTINGS = 16  # in one note, and as many more of machines that have seen a change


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


def _has_gone_back(root: str, noted: list[Any], is_a_disk: bool) -> bool:
    """Whether another drive has come to light at the same point, or one that the store had left
    is there again. A disk may be put back, since the others bring it up to date."""
    if not (seen := [Sighting(*x) for x in noted]):
        return False
    now = Sighting.of(root)
    latest = {x.host: x for x in seen}.get(now.host, now)
    is_uncovered = now.is_apart_from(latest) and now.depth < latest.depth
    return is_uncovered or (not is_a_disk and _was_left(now, seen))


def _was_left(now: Sighting, seen: list[Sighting]) -> bool:
    """Only a machine that has been here can tell, as two may know one folder by unlike marks."""
    witnesses, latest = set[str](), now
    for sighting in seen:
        if sighting.host in witnesses:
            latest = sighting
        elif (sighting.folder, sighting.drive) == (now.folder, now.drive):
            witnesses.add(sighting.host)
    return now.is_apart_from(latest)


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
        if is_beneath or (is_in_place and _has_gone_back(root, noted[3:], bool(host))):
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


def _names_of(root: str) -> list[str]:
    """A link may lead to it, as ~/scratch often does, or may itself be on the missing mount."""
    return sorted({root, os.path.realpath(root)})


def _write_note(root: str, identity: str, note: Path) -> None:
    """A home that cannot be written to is no reason to refuse a save."""
    with contextlib.suppress(OSError):
        head, now, seen = [root, identity, *_mount(root)], Sighting.of(root), []
        with contextlib.suppress(OSError, ValueError):
            old = json.loads(note.read_text())
            seen = [Sighting(*x) for x in old[5:] if old[:3] == head[:3]]
        if [x for x in seen if x.host == now.host][-1:] != [now]:
            seen.append(now)
        text = json.dumps([*head, os.stat(root).st_ino, *_trimmed(seen)])
        if note.exists() and note.read_text() == text:
            return
        note.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        others = list(note.parent.iterdir())
        (draft := note.with_suffix(f".{os.urandom(4).hex()}")).write_text(text)
        draft.replace(note)
        for other in random.SystemRandom().sample(others, min(len(others), _CLEARED)):
            _clear_if_deleted(other)


def _trimmed(seen: list[Sighting]) -> list[Sighting]:
    """Machines that have seen only one folder must not crowd out those that saw it move."""
    counts = Counter(x.host for x in seen)
    earlier = [x for x in seen[:-_MOST_SIGHTINGS] if counts[x.host] > 1]
    return earlier[-_MOST_SIGHTINGS:] + seen[-_MOST_SIGHTINGS:]


def _clear_if_deleted(note: Path) -> None:
    with contextlib.suppress(OSError, ValueError):
        root, _, mount, *_ = json.loads(note.read_text())
        # Any other mount is not looked at, as it may be missing, or hung.
        if mount in ("/", "/tmp") and _mount_point(root) == mount and not os.path.exists(root):
            note.unlink()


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
