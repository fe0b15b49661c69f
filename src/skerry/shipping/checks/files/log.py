"""What one block of a function has found in the file system, and what it has changed there."""

import contextlib
import functools
import os
import re
import stat
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from skerry.shipping.pickling.owners import is_installed
from skerry.system.file_calls import Use
from skerry.system.linux import birth_of

# A state is a path, what was asked about it, and the answer's version, which is 0 if it is absent.
State = tuple[str, str, int]
EXISTENCE, CONTENTS, ENTRIES = "existence", "contents", "entries"
# The function's own change took a path's ctime from after the first number to the second. The third
# is the ctime of whatever it has left of the old contents, or 0.
Change = tuple[int, int, int]
NEVER = 2**62  # as a time

# A few small files are known by their bytes, so that to write the same again is no change.
_LARGEST_CHECKSUMMED, _MOST_CHECKSUMMED = 2**22, 64
_MOST_LINKS, _MOST_LEFT = 40, 4096
_SYSTEMS = "/proc/", "/sys/", "/etc/"
_KINDS = stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK
# Python's and Numba's compiled code, and SQLite's index of its log, which even readers write to.
_DERIVED = re.compile(r"/__pycache__|/__init__\.|\.pyc$|\.nb[ic](\.tmp\.\w+)?$|-shm$")


class Entries(NamedTuple):
    """A folder as a block found it, just before changing it. This goes to the driver at once."""

    application: int
    folder: bytes
    since: int  # its ctime
    names: list[int]  # the checksum of each


@dataclass
class Log:
    """It is of one block, or of all those that have been added."""

    since: dict[State, int] = field(default_factory=dict)  # the ctime from which each has held
    needed: set[State] = field(default_factory=set)  # those that a result may depend on
    changes: dict[str, list[Change]] = field(default_factory=dict)
    # For each block that had a file open to update but made no call to write it, as with a map: its
    # ctime at first and at last, and the time of the opening.
    held: dict[str, list[tuple[int, int, int]]] = field(default_factory=dict)
    has_connected: bool = False
    is_blind: bool = False  # The kernel has hidden some of what was done.

    def note(self, state: State, since: int) -> None:
        self.since[state] = min(since, self.since.get(state, NEVER))

    def add(self, other: "Log") -> None:
        for state, since in other.since.items():
            self.note(state, since)
        self.needed |= other.needed
        for path, changes in other.changes.items():
            self.changes.setdefault(path, []).extend(changes)
        for path, held in other.held.items():
            self.held.setdefault(path, []).extend(held)
        self.has_connected |= other.has_connected
        self.is_blind |= other.is_blind

    def observe_again(self, states: Iterable[State]) -> None:
        """Add the files' present versions, as one can change while it is open or mapped."""
        for path in {path for path, asked, version in states if asked == CONTENTS and version}:
            state, since = observe(path, CONTENTS, status_of(path))
            self.note(state, since)
            self.needed.add(state)


def status_of(path: str) -> os.stat_result | None:
    try:
        return os.lstat(path)
    except OSError:
        return None


def ctime_of(path: str) -> int:
    return status.st_ctime_ns if (status := status_of(path)) else 0


def observe(path: str, asked: str, status: os.stat_result | None) -> tuple[State, int]:
    """Return a path's state, and the ctime from which that has held, which nobody can set back."""
    if not status:
        return (path, asked, 0), ctime_of(os.path.dirname(path)) or NEVER
    since = status.st_ctime_ns
    if not stat.S_ISDIR(status.st_mode):
        file_version = status.st_ino, status.st_size, status.st_mtime_ns, since
        if stat.S_ISLNK(status.st_mode):
            return (path, asked, _version_of_link(path)), since
        if asked == CONTENTS and stat.S_ISREG(status.st_mode):
            return (path, asked, _version_of_file(path, *file_version)), since
        return (path, asked, 1 + status.st_size), since
    if asked == ENTRIES:
        return (path, asked, _version_of_folder(path, status.st_ino, since)), since
    # A change of entries sets both times, and a move only one. A move changes the folder above too.
    moved = _birth_of(path, status.st_ino, since) if since == status.st_mtime_ns else since
    return (path, EXISTENCE, 1 + status.st_ino), moved


def checksum_of(name: str) -> int:
    return zlib.crc32(os.fsencode(name))


def version_of_names(names: Iterable[str]) -> int:
    return 1 + zlib.crc32(ascii(sorted(x for x in names if x != "__pycache__")).encode())


_checksummed: set[str] = set()
_left: dict[str, int] = {}  # the ctime of each file that a block of this worker has written anew


@functools.lru_cache(maxsize=4096)
def _version_of_file(path: str, inode: int, size: int, *times: int) -> int:
    has_turn = path in _checksummed or len(_checksummed) < _MOST_CHECKSUMMED
    if size <= _LARGEST_CHECKSUMMED and has_turn:
        _checksummed.add(path)
        with contextlib.suppress(OSError), open(path, "rb") as file:
            return (1 + size << 32) + zlib.crc32(file.read(size))
    return hash((inode, size, *times)) or 1


def _version_of_link(path: str) -> int:
    with contextlib.suppress(OSError):
        return version_of_names([os.readlink(path)])
    return 1


@functools.lru_cache(maxsize=4096)
def _version_of_folder(path: str, *file_version: int) -> int:
    with contextlib.suppress(OSError):
        return version_of_names(os.listdir(path))
    return 1


@functools.lru_cache(maxsize=4096)
def _birth_of(path: str, *file_version: int) -> int:
    return birth_of(path)


def forget_checksums() -> None:
    """Give the next function's files their turn."""
    _checksummed.clear()
    _version_of_file.cache_clear()


def _folders_above(paths: Iterable[str]) -> set[str]:
    found = set[str]()
    for path in paths:
        while (path := os.path.dirname(path)) not in found:
            found.add(path)
    return found


def _way_to(path: str, follows: bool, thread: int) -> Iterator[tuple[str, os.stat_result | None]]:
    """Yield each folder and link that the kernel is about to pass, and then where it will end."""
    left, found, links = _names_from_last(path), "/", 0
    while left:
        above, found = found, os.path.normpath(os.path.join(found, left.pop()))
        if found in ("/proc/self", "/proc/thread-self"):
            found = f"/proc/{thread}"
        yield found, (status := status_of(found))
        if not status or links > _MOST_LINKS:
            return
        if stat.S_ISLNK(status.st_mode) and (left or follows):
            target, links = os.readlink(found), links + 1
            if found.startswith("/proc/") and target.endswith(" (deleted)"):
                return
            left += _names_from_last(target)
            found = "/" if target.startswith("/") else above


def _names_from_last(path: str) -> list[str]:
    return [x for x in reversed(path.split("/")) if x not in ("", ".")] or ["."]


class Block:
    """The log of a block that is running. It tells `before_changing` of each folder."""

    def __init__(self, before_changing: Callable[[str], object] = bool) -> None:
        self._before_changing = before_changing
        self._log, self._read, self._answers = Log(), set[State](), set[State]()
        self._tested, self._updated = dict[str, State](), dict[str, State]()  # the last of each
        self._before: dict[str, tuple[int, int]] = {}  # what it has changed: a `Change` but its end
        self._opened: dict[str, tuple[int, int]] = {}  # to update: the ctime, and the time
        self._replaced, self._polled = set[str](), set[str]()
        self._outputs: set[str] = set()  # what it has changed, or would have made

    def note(self, use: Use, path: str, follows: bool, thread: int) -> None:
        """Note a use that is about to be made."""
        if use is Use.CONNECT:
            self._log.has_connected = True
            return
        if is_installed(path) or _DERIVED.search(path):
            return
        is_change = use in (Use.EDIT, Use.REPLACE, Use.MAKE)
        *way, (path, status) = _way_to(path, follows, thread)
        if not is_change:
            self._note_way(way)
        is_special = status and stat.S_IFMT(status.st_mode) not in _KINDS
        if is_special or f"{path}/".startswith(_SYSTEMS):
            return
        if is_change:
            self._outputs.add(path)
            if not (use is Use.MAKE and status):
                self._change(path, status, is_whole=use is Use.REPLACE or not status)
        elif self._is_its_own(path):
            pass
        elif use is Use.TOUCH:  # The version is not used, but shows later that only a time changed.
            self._observe(path, EXISTENCE, status)
            self._observe(path, CONTENTS, status)
        elif use is Use.UPDATE:
            self._updated[path] = self._observe(path, CONTENTS, status)
            if status:
                self._opened.setdefault(path, (status.st_ctime_ns, time.time_ns()))
        elif use in (Use.TEST, Use.OPEN):
            if path in self._tested:
                self._polled.add(path)
            self._tested[path] = self._observe(path, EXISTENCE, status)
        else:
            self._read.add(self._observe(path, ENTRIES if use is Use.LIST else CONTENTS, status))

    def note_blindness(self) -> None:
        self._log.is_blind = True

    def end_call(self) -> None:
        """A call that waits for a file to come or to go depends only on its last test of that."""
        for path in self._polled:  # The answer may have changed just after it was noted.
            self._tested[path] = self._observe(path, EXISTENCE, status_of(path))
        self._answers.update(self._tested.values())
        self._tested, self._polled = {}, set()

    def end(self) -> Log:
        self.end_call()
        log = self._log
        self._note_changes(log)
        # Libraries look for a file, and even open it, just before they write it.
        log.needed = self._read.union(
            (x for x in self._answers if x[0] not in self._outputs),
            (x for path, x in self._updated.items() if path not in self._replaced),
        )
        # Some read it too, but it may be only the scratch file that an earlier block has left.
        log.needed -= {
            x for x in self._read if x[0] in self._replaced and _left.get(x[0]) == log.since[x]
        }
        if len(_left) > _MOST_LEFT:
            _left.clear()
        _left.update((x, log.changes[x][0][1]) for x in self._replaced & log.changes.keys())
        # It does not matter who has made the folders that only lead to outputs.
        above = _folders_above(self._outputs) | self._outputs
        ways = {x for x in log.needed if x[1] == EXISTENCE and x[0] in above}
        to_inputs = _folders_above(x[0] for x in log.needed - ways)
        log.needed -= {x for x in ways if x[0] not in to_inputs}
        log.observe_again([x for x in log.needed if x[0] not in self._replaced])
        return log

    def _note_changes(self, log: Log) -> None:
        looked_at = {path for path, _, _ in log.since}
        for path, (before, base) in self._before.items():
            status = status_of(path)
            if status and status.st_ctime_ns != before:
                log.changes[path] = [(before, status.st_ctime_ns, base)]
            elif not status and (before or path in looked_at):
                log.changes[path] = [(before, before, 0)]
        for path in self._opened.keys() - self._before.keys():
            log.held[path] = [(self._opened[path][0], ctime_of(path), self._opened[path][1])]

    def _note_way(self, way: Iterable[tuple[str, os.stat_result | None]]) -> None:
        for place, status in way:
            if not (f"{place}/".startswith(_SYSTEMS) or self._is_its_own(place)):
                self._read.add(self._observe(place, CONTENTS, status))

    def _observe(self, path: str, asked: str, status: os.stat_result | None) -> State:
        state, since = observe(path, asked, status)
        if status and state[1] == EXISTENCE and stat.S_ISDIR(status.st_mode):
            if state in self._log.since:
                return state
            since = min(since, ctime_of(os.path.dirname(path)))
        self._log.note(state, since)
        return state

    def _change(self, path: str, status: os.stat_result | None, is_whole: bool) -> None:
        before = self._before.get(path, (status.st_ctime_ns if status else 0, 0))[0]
        self._before[path] = before, 0 if is_whole or path in self._replaced else before
        if is_whole:
            self._replaced.add(path)
            if (folder := os.path.dirname(path)) not in self._before:
                self._before[folder] = (ctime_of(folder),) * 2
                self._before_changing(folder)

    def _is_its_own(self, path: str) -> bool:
        """Whether this block has made it anew, or a folder that it is in."""
        while path and self._replaced and path not in self._replaced:
            path = path.rpartition("/")[0]
        return path in self._replaced
