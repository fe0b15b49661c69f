"""What one drive has lately shown that it can do, as far as its server has seen.

A drive is *sick* while it cannot be listed, while many of its files cannot be read, or while a call
to it gets nowhere. Its copies then do not count, and it is given no more, but they are still read.
One that only refuses writes keeps its copies. See journal/sick-drives.md.
"""

import contextlib
import errno
import logging
import mmap
import os
import random
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, TypeVar

from skerry.io.store.disks import direct, warm
from skerry.io.store.disks.stalls import HUNG_AFTER, unless_hung, watched_by
from skerry.io.store.disks.volume import Folder
from skerry.io.store.format.keys import STAGED_WRITE, VERSION
from skerry.io.store.format.shards import PAGE
from skerry.system import beneath
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Watchdog

_T = TypeVar("_T")
_log = logging.getLogger("skerry")

# The errors that are a drive's own. To be full is none, nor is it to be short of descriptors.
FAULTS = {errno.EIO, errno.EROFS, errno.EACCES, errno.EPERM, errno.EBUSY, errno.ENODEV, errno.ENXIO}
FAULTS |= {errno.EBADMSG, errno.EUCLEAN, errno.ENOTCONN, errno.ESHUTDOWN, errno.EREMOTEIO}
CHECKED = ".skerry-checked"  # is rewritten, to see that the drive can be
_RECORDS = "records"
_OWN = _RECORDS, CHECKED  # the keys, beside those of versions, whose failures are remembered
_READ_EVERY, _WRITE_EVERY = 2.0, 10.0  # seconds
_MANY_BAD = 16  # files or folders. Fewer are bad sectors, and only their own copies do not count.
_SAMPLES = 64  # files that are tried once one has failed
_BRIEFLY = 3.0  # seconds for which a request waits for a drive that is known to hang


class Condition:
    """Until `watch` is called, the drive passes for sound and nothing is noted."""

    def __init__(self) -> None:
        self._grace = self._patience = 0.0
        self._calls, self._hung = set[Watchdog](), set[Watchdog]()
        self._stuck = set[object]()  # the kinds of call that were given up, and have not ended
        self._bad: dict[str, Callable[[], object]] = {}  # each key, with the read that failed
        self._write_error: OSError | None = None
        self._fit_at = time.monotonic()  # when it was last seen to be able to vote
        self._is_suspect = False  # Something has failed since the last check.
        self._is_unproven = False  # No new file has been read back since the bad ones went.

    @property
    def is_sick(self) -> bool:
        is_whole = "versions" in self._bad or CHECKED in self._bad
        return bool(self._hung) or is_whole or len(self._bad) >= _MANY_BAD

    @property
    def can_vote(self) -> bool:
        """A drive that fails has as long to recover as a machine that is away."""
        is_excused = time.monotonic() <= self._fit_at + self._grace
        return not self._hung and (is_excused or not self._is_failing)

    @property
    def _is_failing(self) -> bool:
        return bool(self._write_error) or _RECORDS in self._bad

    @property
    def can_write(self) -> bool:
        return not (self._hung or self._write_error)

    @property
    def faults(self) -> int:
        """A number that changes when other copies than before have stopped counting."""
        return _MANY_BAD if self.is_sick else len(self._bad)

    @property
    def reads_back(self) -> bool:
        """Whether new files are checked. To be rid of its bad ones shows nothing of a drive."""
        return bool(self._bad) or self._is_unproven

    def counts(self, key: str) -> bool:
        """Whether a copy here counts."""
        return not (self.is_sick or key in self._bad)

    def refusal(self, key: str) -> OSError | None:
        """Return why the drive is to be given no file of this key, if it is not."""
        if self._hung:
            return _hangs()
        if self._bad and (self.is_sick or any(key.startswith(f"{x}/") for x in self._bad.copy())):
            return OSError(errno.EIO, "its drive cannot be read")
        return None

    def read(self, action: Callable[..., _T], drive: Folder, key: str, *arguments: Any) -> _T:
        """List or read, and remember a failure. A last argument, which is room, is not kept."""
        if not self._patience:
            return action(drive, key, *arguments)
        is_of_versions = key.startswith("versions")
        try:
            if is_of_versions:
                return self.unless_hung(action, drive, key, *arguments)
            with self._watching():
                return action(drive, key, *arguments)
        except OSError as error:
            if error.errno in FAULTS - {errno.EBUSY} and (is_of_versions or key in _OWN):
                self._is_suspect |= key not in self._bad
                self._is_unproven = True
                if len(self._bad) < _SAMPLES or "/" not in key:
                    again = (*arguments[:-1], None) if arguments else ()
                    self._bad[key] = partial(_read_uncached, action, drive, key, *again)
            raise

    def unless_hung(self, action: Callable[..., _T], *arguments: Any) -> _T:
        """A drive that hangs in one way may work in others, but must not hold up its whole disk."""

        def call() -> _T:
            try:
                return action(*arguments)
            finally:
                ended.append(True)
                self._stuck.discard(action)

        if not self._hung:
            with self._watching():
                return action(*arguments)
        if action not in self._stuck:
            ended = list[bool]()
            with contextlib.suppress(TimeoutError):
                return unless_hung(call, is_one_of_many=True, after=_BRIEFLY)
            self._stuck.add(action)
            if ended:
                self._stuck.discard(action)
        raise _hangs()

    @contextlib.contextmanager
    def writing(self, drive: Folder, key: str = "") -> Iterator[None]:
        """While any file cannot be read, each one that is written must show that it can be."""
        if self._hung:
            raise _hangs()
        try:
            with self._watching():
                yield
                if key in self._bad and not self._has_healed(key):
                    raise OSError(errno.EIO, "its drive cannot read what it has written")
                self.read_back(drive, key)
        except OSError as error:
            self._is_suspect |= error.errno in FAULTS
            raise

    def read_back(self, drive: Folder, key: str) -> None:
        """Raise if the drive is in doubt, and cannot read this new file of a version."""
        if self.reads_back and key.startswith("versions/"):
            with contextlib.suppress(FileNotFoundError):
                self.read(_read_a_page, drive, key, 0.0, None)
                self._is_unproven = bool(self._bad)

    @contextlib.contextmanager
    def _watching(self) -> Iterator[None]:
        self._calls.add(watchdog := Watchdog(self._patience))
        try:
            with watched_by(watchdog):
                yield
        finally:
            self._calls.discard(watchdog)
            self._hung.discard(watchdog)

    def watch(self, drive: Folder, is_there: Callable[[], bool], grace: float) -> None:
        """Check the drive for as long as this process lives. A call may pause for `grace`."""
        self._grace, self._patience = grace, max(grace, HUNG_AFTER)
        in_background(self._keep_checking, drive, is_there)
        in_background(self._keep_time, drive)

    def _keep_time(self, drive: Folder) -> None:
        """The thread that checks may itself hang."""
        said = None
        while True:
            time.sleep(TICK)
            self._hung = {call for call in self._calls.copy() if call.expired()}
            if not self._is_failing:
                self._fit_at = time.monotonic()
            if (trouble := self.refusal("") or self._write_error) and str(trouble) != said:
                _log.warning("skerry: the drive of %s is failing: %s", drive._root, trouble)
            said = trouble and str(trouble)

    def _keep_checking(self, drive: Folder, is_there: Callable[[], bool]) -> None:
        written = time.monotonic()
        while True:
            with contextlib.suppress(OSError), self._watching():
                if is_there():
                    self._check_reads(drive)
                    is_due = self._write_error or time.monotonic() > written + _WRITE_EVERY
                    if self._is_suspect or is_due:
                        self._is_suspect, written = False, time.monotonic()
                        self._check_writes(drive)
            time.sleep(_READ_EVERY)

    def _check_reads(self, drive: Folder) -> None:
        for key in random.sample(keys := list(self._bad), len(keys)):
            if not self._has_healed(key):
                break
        with contextlib.suppress(OSError):
            self.read(_list_a_little, drive, _RECORDS)
        with contextlib.suppress(OSError):
            versions = list(filter(VERSION.fullmatch, self.read(Folder.names, drive, "versions")))
            for _ in range(_SAMPLES if versions else 0):
                with contextlib.suppress(OSError):
                    if self._read_a_chunk(drive, random.choice(versions)) and not self._is_suspect:
                        return

    def _has_healed(self, key: str) -> bool:
        """Read again what had failed. It may also have gone."""
        try:
            self._bad.get(key, bool)()
        except OSError as error:
            if not isinstance(error, FileNotFoundError):
                return False
        self._bad.pop(key, None)
        return True

    def _read_a_chunk(self, drive: Folder, version: str) -> bool:
        """Read a page of any one. Returns False if the folder that was tried has none."""
        key = f"versions/{version}"
        for _ in "array", "file":
            names = self.read(Folder.names, drive, key)
            if not (names := [x for x in names if not x.endswith(("zarr.json", STAGED_WRITE))]):
                return False
            key += f"/{random.choice(names)}"
        self.read(_read_a_page, drive, key, random.random(), None)
        return True

    def _check_writes(self, drive: Folder) -> None:
        """The file is written in place, so that a backup never sees it vanish."""
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        try:
            with drive._place(CHECKED) as place, beneath.opened(*place, flags, 0o600) as fd:
                os.write(fd, b"\n")
                os.fsync(fd)
        except OSError as error:
            self._write_error = OSError(*error.args) if error.errno in FAULTS else None
        else:
            self._write_error = None
            self.read(_read_a_page, drive, CHECKED, 0.0, None)


def _hangs() -> OSError:
    """It is no timeout, since the rest of the disk is not to be taken for silent."""
    return OSError(errno.EBUSY, "its drive hangs")


def _read_uncached(action: Callable[..., object], drive: Folder, key: str, *arguments: Any) -> None:
    Folder.uncache(drive, key)
    action(drive, key, *arguments)


def _list_a_little(drive: Folder, key: str) -> None:
    with drive._opened(key) as folder, os.scandir(folder) as entries:
        next(entries, None)


def _read_a_page(drive: Folder, key: str, where: float, _into: None = None) -> None:
    """From the drive, and not from the cache. `where` is a fraction of the file's length."""
    with drive._opened(key, os.O_RDONLY) as fd:
        file, start = warm.OpenFile(fd), int(where * os.fstat(fd).st_size) // PAGE * PAGE
        direct.read(file, start, memoryview(mmap.mmap(-1, PAGE)), clone=file)
