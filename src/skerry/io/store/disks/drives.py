"""One disk that is made of folders on several drives."""

import contextlib
import itertools
import os
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from pathlib import Path

from skerry.io.store.disks.mounts import fingerprint, guard
from skerry.io.store.disks.spreading import Spread
from skerry.io.store.disks.volume import Bytes, Folder
from skerry.io.store.format.keys import VERSION
from skerry.system import beneath

_OTHERS, _MEMBERSHIP = "folders", "records/roster"
_OWNER = "of "  # begins the lines of `_OTHERS` that say which folder the list was written in
_MARKED = ".marked"  # has a further folder's own path, once its disk's list has had a fingerprint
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


class Folders(Spread):
    """A folder that may list others, such as one on each of a machine's drives.

    A copy of the first, such as a restored backup, has the original's list, and must not use it.
    A further one may be given to another disk, so it has an empty list that names its first.
    """

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        super().__init__(root, is_private)
        self._name: Bytes = b""  # as in `NODE_FILE`, if this is its server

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
        former = set(map(self._former_path, given)).difference(given, map(str, away))
        moved = list(filter(is_blank, former))
        kept = [
            x
            for x in dict.fromkeys([*(listed if is_ours else map(str, away)), *given])
            if x not in gone and x not in moved
        ]
        signature = f"{_OWNER}{self._root}"
        # All name it as it is given now, since a link by which it once was may be removed.
        if kept != listed or ((kept or owner) and (owner, mark) != (str(self._root), own_mark)):
            self._write_list(kept)
        for part in (Folder(x, self._is_private) for x in kept if os.path.realpath(x) in locked):
            self._sign(part, signature)
        return gone

    def _former_path(self, path: str) -> str:
        """Return the path at which this disk last used a further folder, if that is known."""
        with contextlib.suppress(OSError):
            if self._is_at(_owner_of(part := Folder(path, self._is_private))):
                return os.fsdecode(part.read(_MARKED))
        return ""

    def _sign(self, part: Folder, signature: str) -> None:
        try:
            if _owner_of(part) != str(self._root):
                part.replace(_OTHERS, os.fsencode(signature))
            if self._former_path(str(part._root)) != str(part._root):
                part.replace(_MARKED, os.fsencode(part._root))
        except OSError:  # A drive that is full or has failed must not stop the server.
            if self._is_anothers(part):
                raise

    def renew_own_files(self, older_than: float) -> None:
        """They are written once, so a purge of old files would take them before any save."""
        if not self._is_private:
            return
        parts = [part for part in self._parts("versions") if self._of(part).can_write]
        for part, name in itertools.product(parts, (NODE_FILE, _OTHERS, _MARKED)):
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

    def replace(self, key: str, data: Bytes) -> None:
        if key == _MEMBERSHIP and self._is_private and not (self._root / key).exists():
            self._restore_own_files()
        super().replace(key, data)

    def watch(self, need_mount: Callable[[], object], grace: float) -> None:
        """Keep checking each drive. `need_mount` raises if the first is no longer mounted."""

        def is_there(part: Folder) -> bool:
            need_mount()
            return not is_blank(part._root) if part is self._all[0] else self._is_usable(part)

        with contextlib.suppress(OSError):  # Every request for a chunk will fail in the same way.
            for part in self._all:
                self._of(part).watch(part, partial(is_there, part), grace)

    def troubles(self) -> dict[str, int]:
        """What the disk's voter state says of its drives, which is nothing if all are sound."""
        conditions, away = list(map(self._of, self._all)), len(self.away())
        found = {
            "lacks_a_drive": bool(away) or any(x.is_sick for x in conditions),
            "faults": away + sum(x.faults for x in conditions),
            "has_unwritable_drive": not all(x.can_write for x in conditions[1:]),
            "unfit": not self._of(self).can_vote,
        }
        return {name: value for name, value in found.items() if value}

    def _is_usable(self, part: Folder) -> bool:
        return _is_there(part) and not self._is_anothers(part)

    def away(self) -> list[Path]:
        """The further folders whose drives have failed, or are not mounted."""
        return [part._root for part in self._all[1:] if not self._shows(_is_there, part)]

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
        text = os.fsencode("\n".join([*others, *own]))
        self._using_ballast(partial(self.replace, _OTHERS, text))  # A full disk needs a drive most.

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


def _is_original(mark: str | None, own_mark: str, listed: Sequence[str]) -> bool:
    """A list that an earlier release wrote is believed until its disk has been upgraded."""
    if mark is None:
        return not any(os.path.exists(f"{x}/{_MARKED}") for x in listed)
    return mark == own_mark


def is_blank(folder: str | Path) -> bool:
    """Whether no server has used it. So it looks where a drive is not mounted."""
    names = NODE_FILE, _OTHERS, "versions", "records"
    return not any(os.path.lexists(os.path.join(folder, name)) for name in names)


def _is_there(part: Folder) -> bool:
    return not (is_blank(part._root) or part._has_failed())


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
