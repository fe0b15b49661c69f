"""Spreading a disk's files over its drives, and going round those that fail."""

import abc
import contextlib
import itertools
import os
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any, TypeVar

from skerry.io.store.disks.conditions import FAULTS, Condition
from skerry.io.store.disks.volume import Append, Bytes, Folder
from skerry.io.store.format.keys import staged_write_of
from skerry.units import GiB

_T = TypeVar("_T")

UNCOUNTED = -1  # stands for the size of a file whose copy does not count
UNLISTED = "?"  # is such a file, in a listing that lacks some drive's
_AMPLE = 16 * GiB  # of room, for all the files that one drive may be given at once
_RECENT = 1.0  # seconds for which a list of the drives serves the pieces of a file


class Spread(Folder, abc.ABC):
    """The records stay on the first drive. A version has its folders on all, and each file on any
    one."""

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        super().__init__(root, is_private)
        # Each process begins its turns at another drive.
        self._credits = defaultdict[Folder, float](lambda: random.random() / 2)
        self._choosing = threading.Lock()
        self._conditions = defaultdict[Path, Condition](Condition)
        self._recent: tuple[float, list[Folder]] = 0.0, []  # and until when

    @cached_property
    @abc.abstractmethod
    def _all(self) -> list[Folder]:
        """The folder on each drive, beginning with the first."""

    @abc.abstractmethod
    def _is_usable(self, part: Folder) -> bool:
        """Whether a further folder is there, and is still this disk's."""

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        return self._from_any(self._parts(key), Folder.read, key, into)

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        parts = self._recent_parts(key) if is_direct else self._parts(key)
        return self._from_any(parts, Folder.read_part, key, start, length, is_direct, into)

    def age(self, key: str) -> float:
        return self._from_any(self._parts(key), Folder.age, key)

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """A file stays on the drive that it begins on, so its first piece is read back too. Only
        once it is whole and has been read back does it replace any copy on another drive."""

        def begin(part: Folder) -> tuple[Folder, str]:
            token = Folder.append(part, key, where, data)
            try:
                self._of(part).read_back(part, staged_write * (not where.is_last))
            except OSError:
                with contextlib.suppress(OSError):  # The next piece must not find it here.
                    Folder.remove(part, staged_write)
                raise
            return part, token

        staged_write = staged_write_of(key, where.nonce)
        is_inner = where.start and not where.is_last
        parts = self._fit(self._recent_parts(key) if is_inner else self._parts(key), key)
        if where.start:
            parts_with_it = (x for x in parts[1:] if os.path.exists(x._root / staged_write))
            own = next(parts_with_it, parts[0])
            with self._of(own).writing(own, key * where.is_last):
                token = Folder.append(own, key, where, data)
        else:
            own, token = self._on_one(parts, begin, key, len(data), has_more=not where.is_last)
        for part in parts if where.is_last else ():
            if part is not own and os.path.exists(part._root / key):
                with _despite_faults(), self._of(part).writing(part):
                    Folder.remove(part, key)
        return token

    def create(self, key: str, data: Bytes) -> None:
        def write(part: Folder) -> None:
            try:
                Folder.create(part, key, data)
            except OSError:
                if len(parts) > 1:  # What is left of it must not hide the next drive's copy.
                    with contextlib.suppress(OSError):
                        Folder.remove(part, key)
                raise

        self._on_one(parts := self._fit(self._parts(key), key), write, key, len(data))

    def create_all(self, blobs: Mapping[str, Bytes]) -> None:
        try:
            if not any(x.faults or x.reads_back for x in map(self._of, self._all)):
                return super().create_all(blobs)
        except OSError as error:
            if error.errno not in FAULTS or len(self._all) == 1:
                raise
        for key, data in blobs.items():  # Singly, each is checked, and can go round a bad drive.
            self.make_folder(key.rpartition("/")[0], syncs=False)
            self.create(key, data)
        return None

    def replace(self, key: str, data: Bytes) -> None:
        parts = self._fit(self._parts(key), key)
        holders = [part for part in parts if os.path.exists(part._root / key)]
        errors = self._on_each(holders, lambda part, _: Folder.replace(part, key, data), key, key)
        others = [part for part in parts if part not in holders]
        for error in errors:
            if error.errno not in FAULTS or (len(errors) == len(holders) and not others):
                raise error
        if len(errors) == len(holders):
            self._on_one(others, lambda part: Folder.replace(part, key, data), key, len(data))

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        with self._of(self).writing(self), super().locked():
            yield

    def _part_for(self, key: str, size: int) -> Folder:
        return self._choose(_with_folder(self._fit(self._parts(key), key), key), size)

    def make_folder(self, key: str, syncs: bool = True) -> None:
        parts = self._fit(self._parts(key), f"{key}/")
        self._on_any(parts, partial(Folder.make_folder, syncs=syncs), key)

    def sync_folder(self, *keys: str) -> None:
        """A drive that is left out here is left out of `synced_names` too."""
        parts, held = self._parts(keys[0]), defaultdict[Folder, list[str]](list)
        for key in keys:
            fit = self._fit(parts, f"{key}/")
            for part in [x for x in fit if os.path.exists(x._root / key)] or fit[:1]:
                held[part].append(key)
        for part, own in held.items():
            with self._of(part).writing(part):
                Folder.sync_folder(part, *own)

    def synced_names(self, key: str) -> list[str]:
        """Those of the files that `sync_folder` has made safe."""
        parts = self._fit(self._parts(key), f"{key}/")
        return [name for x in parts for name in self._of(x).read(Folder.names, x, key)]

    def sizes(self, key: str) -> dict[str, int]:
        listings, found = self._list(parts := self._parts(key), Folder.sizes, key), dict[str, int]()
        for part, sizes in reversed(listings.items()):
            if self._of(part).faults and key.startswith("versions/"):
                bad = [name for name in sizes if not self._of(part).counts(f"{key}/{name}")]
                sizes |= {name: found.get(name, UNCOUNTED) for name in bad}
            found |= sizes
        return found | ({UNLISTED: UNCOUNTED} if len(listings) < len(parts) else {})

    def names(self, key: str) -> list[str]:
        listings = self._list(self._parts(key), Folder.names, key)
        return [name for names in listings.values() for name in names]

    def remove(self, key: str) -> None:
        """A sick drive keeps a file that was found bad, until its whole version goes."""
        parts, is_one_file = self._parts(key), key.count("/") > 2
        self._on_any(self._fit(parts, key) if is_one_file else parts, Folder.remove, key)

    def room(self) -> float:
        parts = self._fit(self._parts("versions"), "versions")
        return sum({part._nearest().stat().st_dev: Folder.room(part) for part in parts}.values())

    def _of(self, part: Folder) -> Condition:
        return self._conditions[part._root]

    def _parts(self, key: str) -> list[Folder]:
        """The drives that may have a key. The soundest come first."""
        first, *others = self._all if key.startswith("versions") else [self]
        parts = [first, *(x for x in others if self._shows(self._is_usable, x))]
        if others:
            parts.sort(key=lambda x: (not self._of(x).counts(key), not self._of(x).can_write))
            self._recent = time.monotonic() + _RECENT, parts
        return parts

    def _shows(self, is_so: Callable[[Folder], bool], part: Folder) -> bool:
        with _despite_faults():
            return self._of(part).unless_hung(is_so, part)
        return False

    def _fit(self, parts: list[Folder], key: str) -> list[Folder]:
        """Those that may be given a file of a version. Raises if there is none.

        One whose writes have failed is tried if there is no other, since it may have recovered.
        """
        if not key.startswith("versions"):
            return parts
        refusals = [self._of(part).refusal(key) for part in parts]
        if refusals[0] and all(refusals):
            raise refusals[0]
        parts = [part for part, refusal in zip(parts, refusals) if not refusal]
        return [part for part in parts if self._of(part).can_write] or parts

    def _recent_parts(self, key: str) -> list[Folder]:
        """For a piece in the middle of a file, which costs less to move than drives do to check."""
        until, parts = self._recent
        return parts if time.monotonic() < until else self._parts(key)

    def uncache(self, key: str) -> None:
        for part in self._parts(key):
            with _despite_faults():
                self._of(part).unless_hung(Folder.uncache, part, key)

    def _choose(self, parts: list[Folder], size: int, has_more: bool = False) -> Folder:
        """In turns that go by their room, so that the drives work at once and fill up together."""
        if len(parts) == 1:
            return parts[0]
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

    def _on_one(
        self,
        parts: list[Folder],
        write: Callable[[Folder], _T],
        key: str,
        size: int,
        has_more: bool = False,
    ) -> _T:
        """Write a new file on the drive whose turn it is, or on another if that one fails."""
        parts = _with_folder(parts, key)
        while True:
            part = self._choose(parts, size, has_more)
            try:
                with self._of(part).writing(part, key * (not has_more)):
                    return write(part)
            except OSError as error:
                if not (parts := [x for x in parts if x is not part]) or error.errno not in FAULTS:
                    raise

    def _on_each(
        self, parts: list[Folder], action: Callable[[Folder, str], None], key: str, file: str = ""
    ) -> list[OSError]:
        """`file` is the key of the one that this writes, if any."""
        errors = []
        for part in parts:
            try:
                with self._of(part).writing(part, file):
                    action(part, key)
            except OSError as error:
                errors.append(error)
        return errors

    def _on_any(self, parts: list[Folder], action: Callable[[Folder, str], None], key: str) -> None:
        """One drive that is full or has failed must not stop the rest."""
        if len(errors := self._on_each(parts, action, key)) == len(parts):
            raise errors[0]

    def _list(
        self, parts: list[Folder], action: Callable[[Folder, str], _T], key: str
    ) -> dict[Folder, _T]:
        """The listings of the drives that give one. Raises if none does."""
        listings = dict[Folder, _T]()
        for part in parts:
            try:
                listings[part] = self._of(part).read(action, part, key)
            except OSError as error:
                if error.errno not in FAULTS or (part is parts[-1] and not listings):
                    raise
        return listings

    def _from_any(
        self, parts: Sequence[Folder], action: Callable[..., _T], key: str, *arguments: Any
    ) -> _T:
        """A file is called missing only if no drive has failed."""
        try:
            return self._of(parts[0]).read(action, parts[0], key, *arguments)
        except OSError as error:
            is_missing = isinstance(error, FileNotFoundError)
            if len(parts) == 1 or not (is_missing or error.errno in FAULTS):
                raise
            if not is_missing:
                with contextlib.suppress(FileNotFoundError):
                    return self._from_any(parts[1:], action, key, *arguments)
                raise
        return self._from_any(parts[1:], action, key, *arguments)


def _with_folder(parts: list[Folder], key: str) -> list[Folder]:
    """The drives that have the folder in which a key lies, or else the first."""
    if len(parts) == 1:
        return parts
    return [part for part in parts if os.path.isdir((part._root / key).parent)] or parts[:1]


@contextlib.contextmanager
def _despite_faults() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in FAULTS:
            raise
