"""One disk that is made of folders on several drives."""

import contextlib
import itertools
import os
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from skerry.io.store.disks.mounts import fingerprint, guard
from skerry.io.store.disks.volume import Append, Bytes, Folder
from skerry.io.store.format.keys import VERSION, staged_write_of
from skerry.system import beneath
from skerry.units import GiB

_AMPLE = 16 * GiB  # of room, for all the files that one drive may be given at once
_OTHERS, _MEMBERSHIP = "folders", "records/roster"
_OWNER = "of "  # begins the lines of `_OTHERS` that say which folder the list was written in
_MARKED = ".marked"  # is in a further folder once its disk's list has had a fingerprint
_RECENT = 1.0  # seconds for which a list of the drives serves the pieces of a file
NODE_FILE = ".node"  # is locked by the folder's server. In a first folder it holds the disk's name


class _Further(Folder):
    """It counts as failed while its mount is missing, since an old copy may lie under that."""

    def __init__(self, root: str, is_private: bool) -> None:
        super().__init__(root, is_private)
        self._need_mount: Callable[[], object] = bool
        with contextlib.suppress(OSError):  # A drive that has failed must not stop the rest.
            self._need_mount = guard(root)

    def _has_failed(self) -> bool:
        try:
            self._need_mount()
        except OSError:
            return True
        return super()._has_failed()


class Folders(Folder):
    """A folder that may list others, such as one on each of a machine's drives.

    The records stay in the first. A version has its folders in all, and each file in any one.
    A copy of the first, such as a restored backup, has the original's list, and must not use it.
    A further one may be given to another disk, so it has an empty list that names its first.
    """

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        super().__init__(root, is_private)
        # Each process begins its turns at another drive.
        self._credits = defaultdict[Folder, float](lambda: random.random() / 2)
        self._choosing = threading.Lock()
        self._name: Bytes = b""  # as in `NODE_FILE`, if this is its server
        self._recent: tuple[float, list[Folder]] = 0.0, []  # and until when

    def add(
        self, others: Sequence[Path], claim: Callable[[Path], bool], away: Sequence[Path] = ()
    ) -> list[str]:
        """They are remembered, since chunks in a folder that was left out would count as lost.

        Returns the remembered ones that have become other disks', and are now forgotten.

        Args:
            claim: Locks a remembered folder, or returns False if another server has.
            away: Remembered ones that are given too, but are not mounted.
        """
        (owner, listed, mark), given = self._listed(), list(map(str, others))
        own_mark = fingerprint(str(self._root))
        is_ours = self._is_at(owner) and _is_original(mark, own_mark, listed)
        if not is_ours and not (len(given) >= len(listed) and self._is_a_copy(owner, given)):
            self._refuse_doubtful(listed, [*given, *map(str, away)], self._is_at(owner))
        for path in map(os.path.realpath, given):
            part = Folder(path, self._is_private)
            is_listed = path in map(os.path.realpath, listed)
            if not is_listed or (self._is_at(owner) and self._is_named_otherwise(_owner_of(part))):
                self._refuse_in_use(part)
        locked = set(map(os.path.realpath, [str(self._root), *given]))
        gone = []
        for path in itertools.filterfalse(is_blank, listed * is_ours):
            if (real := os.path.realpath(path)) in locked:
                continue
            if self._is_anothers(Folder(path, self._is_private)) or not claim(Path(path)):
                gone.append(path)
            else:
                locked.add(real)
        kept = [
            x
            for x in dict.fromkeys([*(listed if is_ours else map(str, away)), *given])
            if x not in gone
        ]
        signature = f"{_OWNER}{self._root}"
        # All name it as it is given now, since a link by which it once was may be removed.
        if kept != listed or ((kept or owner) and (owner, mark) != (str(self._root), own_mark)):
            self._write_list(kept)
        for part in (Folder(x, self._is_private) for x in kept if os.path.realpath(x) in locked):
            self._sign(part, signature)
        return gone

    def _sign(self, part: Folder, signature: str) -> None:
        try:
            if _owner_of(part) != str(self._root):
                part.replace(_OTHERS, os.fsencode(signature))
            if not os.path.exists(part._root / _MARKED):
                part.replace(_MARKED, b"")
        except OSError:  # A drive that is full or has failed must not stop the server.
            if self._is_anothers(part):
                raise

    def renew_own_files(self, older_than: float) -> None:
        """They are written once, so a purge of old files would take them before any save."""
        if not self._is_private:
            return
        for part, name in itertools.product(self._parts("versions"), (NODE_FILE, _OTHERS, _MARKED)):
            with contextlib.suppress(OSError), part._entry(name) as (root, _):
                if part.age(name) > older_than:
                    os.utime(name, dir_fd=root, follow_symlinks=False)

    def _refuse_in_use(self, part: Folder) -> None:
        """A repair would clear away the chunks of a disk whose server is only stopped."""
        if not (owner := _owner_of(part)) or self._is_at(owner):
            return
        with contextlib.suppress(OSError):
            theirs = map(os.path.realpath, Folders(owner)._listed()[1])
            if str(part._root) in theirs and part.sizes("versions"):
                raise ValueError(
                    f"{part._root} has chunks of the disk in {owner}, which would be cleared away. "
                    f"If that disk no longer needs them, delete {part._root / _OTHERS}"
                )

    def _is_named_otherwise(self, first: str | None) -> bool:
        """Whether that folder is surely another disk's, and not this one or a copy of it."""
        with contextlib.suppress(OSError):
            names = [Folder(x).read(NODE_FILE) for x in (self._root, first or self._root)]
            return all(names) and names[0] != names[1]
        return False

    def _is_anothers(self, part: Folder) -> bool:
        """Whether a listed folder has become part of another disk, whose versions are not ours."""
        if os.path.exists(part._root / "records"):
            return True
        if owner := _owner_of(part):
            return owner != str(self._root) and not self._is_at(owner)
        with contextlib.suppress(OSError):
            return os.lstat(part._root / NODE_FILE).st_size > 0
        return False

    def _is_a_copy(self, owner: str | None, given: Sequence[str]) -> bool:
        """It may instead have been moved, copied alone to a new drive, or listed by an older
        release. One in its original's place must bring copies of the further folders."""
        if self._is_at(owner):
            return all(self._is_at(_owner_of(Folder(path))) for path in given)
        return owner is not None and os.path.exists(os.path.join(owner, _OTHERS))

    def _refuse_doubtful(self, listed: Sequence[str], given: Sequence[str], in_place: bool) -> None:
        named = set(map(os.path.realpath, given))
        for path in listed:
            may_have_chunks = os.path.isdir(f"{path}/versions") or (in_place and is_blank(path))
            if os.path.realpath(path) not in named and may_have_chunks:
                raise ValueError(
                    f"{self._root} lists {path} as a further drive, but may be a copy of the disk "
                    f"that uses it. If it is that disk, give --data {path} too, this once. If it "
                    f"is a copy, delete {self._root / _OTHERS} and give only the copies' folders"
                )

    def _is_at(self, path: str | None) -> bool:
        try:
            return path is not None and self._root.samefile(path)
        except OSError:
            return False

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        return _from_any(self._parts(key), Folder.read, key, into)

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        parts = self._recent_parts(key) if is_direct else self._parts(key)
        return _from_any(parts, Folder.read_part, key, start, length, is_direct, into)

    def age(self, key: str) -> float:
        age: float = _from_any(self._parts(key), Folder.age, key)
        return age

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """A file stays on the drive that it begins on, and replaces any copy on another."""
        parts = self._recent_parts(key) if where.start and not where.is_last else self._parts(key)
        staged_write = staged_write_of(key, where.nonce)
        if where.start:
            own = next(
                (part for part in parts[1:] if (part._root / staged_write).exists()), parts[0]
            )
        else:
            own = self._choose(key, len(data), has_more=not where.is_last)
        token = Folder.append(own, key, where, data)
        for part in parts if where.is_last else ():
            if part is not own and (part._root / key).exists():
                Folder.remove(part, key)
        return token

    def create(self, key: str, data: Bytes) -> None:
        Folder.create(self._choose(key, len(data)), key, data)

    def replace(self, key: str, data: Bytes) -> None:
        holders = [part for part in self._parts(key) if (part._root / key).exists()]
        if key == _MEMBERSHIP and self._is_private and not holders:
            self._restore_own_files()
        for part in holders or [self._choose(key, len(data))]:
            Folder.replace(part, key, data)

    def _part_for(self, key: str, size: int) -> Folder:
        return self._choose(key, size)

    def make_folder(self, key: str, syncs: bool = True) -> None:
        self._on_any(partial(Folder.make_folder, syncs=syncs), key)

    def sync_folder(self, *keys: str) -> None:
        parts, held = self._parts(keys[0]), defaultdict[Folder, list[str]](list)
        for key in keys:
            for part in [x for x in parts if (x._root / key).exists()] or [self]:
                held[part].append(key)
        for part, own in held.items():
            Folder.sync_folder(part, *own)

    def sizes(self, key: str) -> dict[str, int]:
        parts = reversed(self._parts(key))
        return {name: size for part in parts for name, size in Folder.sizes(part, key).items()}

    def names(self, key: str) -> list[str]:
        return [name for part in self._parts(key) for name in Folder.names(part, key)]

    def remove(self, key: str) -> None:
        self._on_any(Folder.remove, key)

    def room(self) -> float:
        parts = self._parts("versions")
        return sum({part._nearest().stat().st_dev: Folder.room(part) for part in parts}.values())

    def _parts(self, key: str) -> list[Folder]:
        first, *others = self._all if key.startswith("versions") else [self]
        parts = [first, *(x for x in others if not (_is_away(x) or self._is_anothers(x)))]
        if others:
            self._recent = time.monotonic() + _RECENT, parts
        return parts

    def _recent_parts(self, key: str) -> list[Folder]:
        """For a piece in the middle of a file, which costs less to move than drives do to check."""
        until, parts = self._recent
        return parts if time.monotonic() < until else self._parts(key)

    def uncache(self, key: str) -> None:
        for part in self._parts(key):
            Folder.uncache(part, key)

    def away(self) -> list[Path]:
        """The further folders whose drives have failed, or are not mounted."""
        return [part._root for part in self._all[1:] if _is_away(part)]

    def note_at_start(self) -> None:
        """A drive may go, or be replaced, before its server's first request."""
        with contextlib.suppress(OSError):  # That request will say what is wrong.
            _ = self._all
            self._name = self.read(NODE_FILE)

    def _restore_own_files(self) -> None:
        """A first folder that was emptied under its server must be the same disk once restarted."""
        if self._name and not os.path.lexists(self._root / NODE_FILE):
            self.replace(NODE_FILE, self._name)
        if self._all[1:] and not os.path.lexists(self._root / _OTHERS):
            self._write_list([str(part._root) for part in self._all[1:]])

    def _write_list(self, others: Sequence[str]) -> None:
        own = f"{_OWNER}{self._root}", _OWNER + fingerprint(str(self._root))
        self.replace(_OTHERS, os.fsencode("\n".join([*others, *own])))

    @cached_property
    def _all(self) -> list[Folder]:
        owner, listed, _ = self._listed()
        others = listed if owner is None or self._is_at(owner) else ()
        further = (_Further(path, self._is_private) for path in others)
        return [Folder(self._root, self._is_private), *further]

    def _listed(self) -> tuple[str | None, list[str], str | None]:
        """The path where the list was written, the further folders, and the first's fingerprint."""
        try:
            with self._opened(".") as root, beneath.opened(root, _OTHERS, os.O_RDONLY) as fd:
                status, author = os.fstat(root), os.fstat(fd).st_uid
                with open(fd, "rb", closefd=False) as file:
                    listed = os.fsdecode(file.read()).splitlines()
        except FileNotFoundError:
            return None, [], None
        if {status.st_uid, author} != {os.geteuid()} or status.st_mode & 0o022:
            raise PermissionError(f"{self._root / _OTHERS} is not believed: others can change it")
        owners = [line.removeprefix(_OWNER) for line in listed if line.startswith(_OWNER)]
        owner, mark, *_ = *owners, None, None
        return owner, [line for line in listed if not line.startswith(_OWNER)], mark

    def _choose(self, key: str, size: int, has_more: bool = False) -> Folder:
        """In turns that go by their room, so that the drives work at once and fill up together."""
        if len(parts := self._parts(key)) == 1:
            return parts[0]
        parts = [part for part in parts if (part._root / key).parent.is_dir()] or parts[:1]
        rooms = [min(room, 2**60) * (room >= size) for room in map(Folder.room, parts)]
        if has_more:  # Its length is not known, nor that of the others that are being written.
            least = min(_AMPLE, max(rooms) / 2)
            rooms = [room * (room >= least) for room in rooms]
        if not any(rooms):
            return parts[0]
        with self._choosing:
            for part, room in zip(parts, rooms):
                self._credits[part] += room / sum(rooms)
            chosen = max(itertools.compress(parts, rooms), key=self._credits.__getitem__)
            self._credits[chosen] -= 1
        return chosen

    def _on_any(self, action: Callable[[Folder, str], None], key: str) -> None:
        """One drive that is full or has failed must not stop the rest."""
        parts, errors = self._parts(key), []
        for part in parts:
            try:
                action(part, key)
            except OSError as error:
                errors.append(error)
        if len(errors) == len(parts):
            raise errors[0]


def _is_original(mark: str | None, own_mark: str, listed: Sequence[str]) -> bool:
    """A list that an earlier release wrote is believed until its disk has been upgraded."""
    if mark is None:
        return not any(os.path.exists(f"{x}/{_MARKED}") for x in listed)
    return mark == own_mark


def is_blank(folder: str | Path) -> bool:
    """Whether no server has used it. So it looks where a drive is not mounted."""
    names = NODE_FILE, _OTHERS, "versions", "records"
    return not any(os.path.lexists(os.path.join(folder, name)) for name in names)


def _is_away(part: Folder) -> bool:
    return is_blank(part._root) or part._has_failed()


def _from_any(parts: Sequence[Folder], poll: Callable[..., Any], key: str, *arguments: Any) -> Any:
    for part in parts[:-1]:
        with contextlib.suppress(FileNotFoundError):
            return poll(part, key, *arguments)
    return poll(parts[-1], key, *arguments)


def is_further_drive(path: Path) -> bool:
    """Whether it has a folder of nothing but versions, and no list of folders but the store's."""
    with contextlib.suppress(OSError):
        if all(map(VERSION.fullmatch, os.listdir(path / "versions"))):
            return not os.path.lexists(path / _OTHERS) or bool(_owner_of(Folder(path)))
    return False


def _owner_of(part: Folder) -> str | None:
    """The first folder of the disk that this one belongs to, if it says."""
    with contextlib.suppress(OSError):
        return Folders(part._root, part._is_private)._listed()[0]
    return None
