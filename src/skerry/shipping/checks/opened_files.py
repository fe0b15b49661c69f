"""The files that a function has read, and their versions.

A worker takes a file's version as the function opens it, which shows a change in the middle of a
computation. A result that is not stored is computed by each read, so the driver also compares
versions from one read to the next. What cannot be named, or has no version that the driver can see,
is *unversioned*: only one read may depend on it.

What the function itself writes is no input. Python reports its own writes. Nobody reports those of
C or another program, so such a file counts as *scratch* only if a single worker has opened it, and
every version that it met had come about during one of its own blocks. Unless that started a
program, it must have written as many bytes as the file has, and the kernel must not have said that
another process made a version.
"""

import contextlib
import functools
import linecache
import os
import pickle
import sys
import threading
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from skerry.io.formats.versions import of_path
from skerry.net import values
from skerry.shipping.importing import is_importing
from skerry.shipping.pickling.owners import attributes_of, is_installed, users_modules
from skerry.system.nfs import is_looking
from skerry.system.opens import Trace, count_of_calls, traced
from skerry.system.own_changes import OwnChanges
from skerry.units import MiB

Blocks = Sequence[np.ndarray]
Paths = dict[str, bool]  # whether each is an input: some block has read it without writing it

# A few small files are known by their contents too, so that to write the same again is no change.
_LARGEST_CHECKSUMMED, _MOST_CHECKSUMMED = MiB, 64
_PATIENCE = 10.0  # seconds that a traced block may take, beyond twice its own time
# The kernel's own files always change, and code is compiled at any time.
_NOT_DATA, _COMPILED = ("/proc/", "/sys/"), (".pyc", ".nbi", ".nbc", "__pycache__")
_LISTINGS, _CHANGES = ("os.listdir", "os.scandir"), ("os.rename", "os.remove", "os.mkdir")
_STARTS = "subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"
_EVENTS = frozenset(("open", "os.symlink", "socket.connect", *_LISTINGS, *_CHANGES, *_STARTS))
_WRITES = os.O_WRONLY | os.O_APPEND | os.O_TRUNC
_CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE


@values.record
class Inputs(NamedTuple):
    """What a function has read on one worker, beside its operands."""

    paths: Paths
    present: list[str]  # the inputs that are files or folders there
    has_unnamed: bool  # It may have read more, as through another program or from a server.
    written: dict[str, int]  # what the function itself has changed, and when it last did
    made: dict[str, tuple[int, int]]  # what may be scratch, with its `_Stamp` at the end
    found: dict[str, int]  # what cannot be, and when the last version that Python opened was made
    updated: list[str]  # what it has read and then written, as a cache that others add to as well
    versions: dict[str, int]  # of inputs, as they were first opened
    outdated: list[str]  # what has changed since then, or has come into a folder that was listed
    reopened: list[str]  # the inputs that have been opened in two versions


class _Stamp(NamedTuple):
    inode: int = 0
    changed: int = 0  # Unlike the time of modification, no program can set this back.

    @classmethod
    def of(cls, path: str) -> "_Stamp":
        with contextlib.suppress(OSError):
            return cls((status := os.stat(path)).st_ino, status.st_ctime_ns)
        return cls()

    def is_since(self, since: int) -> bool:
        return since <= self.changed <= time.time_ns()


class _Version(NamedTuple):
    mark: int  # 0 if there is no such file of data
    checksum: int | None = None
    entries: frozenset[str] = frozenset()  # of a folder

    @classmethod
    def of(cls, path: str, by_contents: bool = False) -> "_Version":
        with contextlib.suppress(OSError):
            if os.path.isdir(path):
                names = sorted(x for x in os.listdir(path) if not x.endswith(_COMPILED))
                return cls(1 + zlib.crc32(ascii(names).encode()), entries=frozenset(names))
            if os.path.isfile(path):
                is_small = by_contents and os.path.getsize(path) <= _LARGEST_CHECKSUMMED
                return cls(of_path(path), zlib.crc32(Path(path).read_bytes()) if is_small else None)
        return cls(0)

    def holds_for(self, path: str) -> bool:
        return self.of(path).mark == self.mark or (
            self.checksum is not None and self.of(path, True).checksum == self.checksum
        )

    def come_or_gone(self, folder: str) -> list[str]:
        return [os.path.join(folder, x) for x in sorted(self.of(folder).entries ^ self.entries)]


@dataclass
class _Block:
    """What one call of the function has done."""

    versions: dict[str, _Version]  # They are shared by all of an application's blocks.
    own_changes: OwnChanges  # So are these.
    since: int
    earlier_changes: int  # the count of `own_changes` by then
    opened: dict[str, int] = field(default_factory=dict)  # with the flags of all its opens
    stamps: dict[str, _Stamp] = field(default_factory=dict)  # at the first open that found each
    reopened: set[str] = field(default_factory=set)  # in another version
    updated: set[str] = field(default_factory=set)  # read, and then written
    by_others: set[str] = field(default_factory=set)  # that another process has changed
    links: set[str] = field(default_factory=set)  # the symbolic ones that it has made
    has_connected: bool = False
    has_started: bool = False  # another process
    written: int = 0  # bytes, by its own thread

    def may_have_made(self, path: str) -> bool:
        size = 0
        with contextlib.suppress(OSError):  # It may have holes.
            size = min((status := os.stat(path)).st_size, 512 * status.st_blocks)
        return self.has_started or (self.written >= max(1, size) and path not in self.by_others)

    def may_have_edited(self, path: str) -> bool:
        is_late = path not in self.stamps  # Only a trace showed it, after the block's own writes.
        return self.has_started or is_late or not self.own_changes.only_others_write(path)

    def note_with_target(self, path: Path, flags: int, follows: bool) -> None:
        """A link of its own may have another name in each block, so what it leads to counts too."""
        self.note(str(path), flags)
        way, rest = (path, "") if follows else (path.parent, path.name)
        if self.links and not self.links.isdisjoint(_way_to(str(way))):
            self.note(str(Path(os.path.realpath(way), rest)), flags)

    def note(self, path: str, flags: int) -> None:
        was_read = not self.opened.get(path, _WRITES) & _WRITES
        if flags & _WRITES and was_read and self.versions.get(path, _Version(0)).mark:
            self.updated.add(path)
        self.opened[path] = flags = flags | self.opened.get(path, 0)
        if flags & _WRITES or not _may_be_data(path):
            return
        if (stamp := _Stamp.of(path)).changed or flags & os.O_CREAT:
            self.stamps.setdefault(path, stamp)
        only_reads = not flags & os.O_RDWR
        may_be_own = (not only_reads or stamp.is_since(self.since)) and os.path.isfile(path)
        if (
            may_be_own
            and not self.has_started
            and self.own_changes.is_anothers(path, stamp, self.earlier_changes, only_reads)
        ):
            self.by_others.add(path)
        if path not in self.versions:
            self.versions[path] = _Version.of(path, len(self.versions) < _MOST_CHECKSUMMED)
        elif path not in self.reopened and not self.versions[path].holds_for(path):
            self.reopened.add(path)


_running: dict[int, _Block] = {}  # by thread


class Opener:
    """One application's files, on a worker. Python reports those that it opens, in every block.

    Only a trace shows those that are opened in C, and it computes the block again. So a block is
    spared it if it reads nothing, or just as often as one whose trace showed only Python's files.
    """

    def __init__(self) -> None:
        self._paths: Paths = {}
        self._versions: dict[str, _Version] = {}
        self._written, self._updated, self._reopened = dict[str, int](), set[str](), set[str]()
        self._made: dict[str, _Stamp] = {}  # as a block has left each
        self._unsure: dict[str, int] = {}  # found, unless another thread proves to write them
        self._found, self._inodes = dict[str, int](), dict[str, int]()
        self._has_unnamed, self._own_changes = False, OwnChanges()
        self._in_python = set[tuple[int, int, bool]]()  # files, reads, and if another thread read

    def inputs(self) -> Inputs:
        seen = {path: x for path, x in self._versions.items() if self._paths.get(path)}
        outdated = [path for path, x in seen.items() if not x.holds_for(path)]
        for folder in list(filter(os.path.isdir, outdated)):
            outdated += seen[folder].come_or_gone(folder)
        unproven = (  # The function's own touch does not make its cache another's.
            (path, 0 if self._own_changes.has_touched(path) else when)
            for path, when in self._unsure.items()
            if path not in self._own_changes.rewritten
        )
        return Inputs(
            self._paths,
            [path for path, x in seen.items() if x.mark],
            self._has_unnamed,
            self._written,
            {path: _Stamp.of(path)[:] for path in self._made},
            dict(sorted([*self._found.items(), *unproven])),
            sorted(self._updated),
            {path: x.checksum or x.mark for path, x in seen.items()},
            outdated,
            sorted(self._reopened),
        )

    def call(self, function: Callable[..., Blocks], operands: Blocks, may_trace: bool) -> Blocks:
        _add_hook()
        if "memory_map" in attributes_of("pyarrow"):
            _have_arrow_report_maps()
        since, began = time.clock_gettime_ns(_CLOCK_OF_FILES), time.monotonic()
        by_all = count_of_calls("self").reads if may_trace else 0
        before = count_of_calls("thread-self")
        block = _Block(self._versions, self._own_changes, since, self._own_changes.count())
        _running[threading.get_ident()] = block
        try:
            results = function(*operands)
        finally:
            _running.pop(threading.get_ident(), None)
        if not (may_trace or block.opened):
            return results
        after = count_of_calls("thread-self")
        by_us, by_all = after.reads - before.reads, count_of_calls("self").reads - by_all
        counts = len(block.opened), max(0, by_us - 1), by_all > by_us + 2
        self._has_unnamed |= block.has_connected
        block.written = after.written - before.written
        if may_trace and any(counts[1:]) and not (counts in self._in_python or self._has_unnamed):
            again = functools.partial(_repeats_afresh, function, operands, results)
            trace = traced(again, _PATIENCE + 2 * (time.monotonic() - began))
            trace = trace or Trace({}, not counts[1])
            self._has_unnamed |= not trace.is_whole
            in_c = filter(os.path.isfile, trace.opened.keys() - block.opened.keys())
            if not any(map(_is_data, in_c)):
                self._in_python.add(counts)
            stamps = block.stamps.copy()  # It is too late to take more.
            for path, flags in trace.opened.items():
                if not os.path.isdir(path):  # Imports list folders too.
                    block.note(path, flags)
            block.stamps = stamps
        self._take(block)
        return results

    def _take(self, block: _Block) -> None:
        self._updated |= block.updated
        for path, flags in block.opened.copy().items():
            if not _is_data(path):
                continue
            met = block.stamps.get(path, left := _Stamp.of(path))
            # SQLite and `np.memmap` ask to write whether they will or not, but replace no file.
            is_same_file = self._inodes.setdefault(path, met.inode or left.inode) == left.inode
            has_changed = left.is_since(block.since) and left != block.stamps.get(path)
            is_edited = flags & os.O_RDWR and is_same_file and has_changed
            if is_written := flags & _WRITES or (is_edited and block.may_have_edited(path)):
                is_done = flags & _WRITES and os.path.isfile(path)  # Edits may go on unseen.
                self._written[path] = left.changed if is_done else sys.maxsize
            elif met.is_since(block.since) and block.may_have_made(path):
                self._made[path] = left
            elif self._made.get(path) != met:
                is_watched = path in self._own_changes and path not in block.by_others
                found = self._unsure if is_watched and met.is_since(block.since) else self._found
                found[path] = met.changed if path in block.stamps else 0
                if found is self._unsure:
                    self._made[path] = met
            if path in block.reopened:
                self._reopened.add(path)
            self._paths[path] = self._paths.get(path) or not is_written


def _scratch(of_workers: Sequence[Inputs]) -> set[str]:
    """Machines may each have a file of their own under one name."""
    made = Counter(x for own in of_workers for x in own.made.items())
    shared = (path for (path, _), workers in made.items() if workers > 1)
    return {path for path, _ in made}.difference(shared, *(own.found for own in of_workers))


def _last_written_by_it(of_workers: Sequence[Inputs]) -> set[str]:
    """What the function has written, but for a cache that it has since met in a later version."""
    written = dict(sorted(x for own in of_workers for x in own.written.items()))
    found = (x for own in of_workers for x in own.found.items())
    return written.keys() - {path for path, when in found if when > written.get(path, when)}


def in_two_versions(of_workers: Sequence[Inputs]) -> str | None:
    """A file that has changed in the middle of one computation, and not by the function's doing.
    Machines may each have a copy of their own, so versions alone do not show that."""
    written = _last_written_by_it(of_workers) | _scratch(of_workers)
    outdated = {path for own in of_workers for path in own.outdated} - written
    # A folder's other entries, such as the job's own output, do not matter.
    folders = set(map(os.path.dirname, outdated | written))
    seen: dict[str, int] = {}
    for own in of_workers:
        if changed := set(own.reopened) - written - folders:
            return min(changed)
    for own in of_workers if outdated else ():
        for path in own.versions.keys() - written - folders:
            version = own.versions[path]
            has_come = any(x in outdated and os.path.dirname(x) in outdated for x in _way_to(path))
            if has_come or (path in outdated and seen.setdefault(path, version) != version):
                return path
    return None


class OpenedFiles:
    """One application's files, on the driver. Versions are noted after one read and compared before
    the next. So whatever the function itself does to a file is no change."""

    def __init__(self) -> None:
        self._inputs, self._written, self._changed = set[str](), set[str](), set[str]()
        self._updated, self._reported = set[str](), set[str]()  # as written, by Python
        self._scratch, self._found = set[str](), set[str]()
        self._outdated = set[str]()  # before they could be noted
        self._versions: dict[str, _Version] = {}
        self._has_unversioned = False

    def compare(self) -> None:
        """As a read begins. To come or to go is a change too, as a function may do without."""
        self._changed = {x for x, then in self._versions.items() if not then.holds_for(x)}

    def changed(self, of_workers: Sequence[Inputs], is_stored: bool) -> str | None:
        """As it ends: an input that it may have met in another version than an earlier read did."""
        for own in of_workers:
            self._inputs.update(filter(own.paths.get, own.paths))
            self._reported.update(own.written)
            self._found.update(own.found)
            self._updated.update(own.updated)
        self._scratch = (self._scratch | _scratch(of_workers)) - self._found
        written = self._reported | self._scratch
        self._written = written.union(map(os.path.dirname, written))
        self._inputs -= self._updated
        others = (self._inputs & self._versions.keys()) - self._written
        meanwhile = {x for x in others if not self._versions[x].holds_for(x)}
        changed = (self._changed & self._inputs) | meanwhile | self._outdated
        folders = set(filter(os.path.isdir, changed & self._inputs))
        reached = {x for path in self._inputs - folders for x in _way_to(path)} if changed else ()
        for folder in folders:
            if not (is_stored or folder in reached):
                return folder  # The names themselves are its data.
            changed.update(self._versions[folder].come_or_gone(folder))
        return min((changed - folders).intersection(reached), default=None)

    def note(self, of_workers: Sequence[Inputs]) -> None:
        """After `changed` has found nothing."""
        paths = dict.fromkeys([*self._versions, *(x for own in of_workers for x in own.paths)])
        for number, path in enumerate(sorted(paths, key=is_installed)):
            if path in self._written or path not in self._versions:
                self._versions[path] = _Version.of(path, number < _MOST_CHECKSUMMED)
        for own in of_workers:
            self._outdated |= set(own.outdated) - self._written
            is_unseen = not all(self._versions[x].mark for x in set(own.present) - self._written)
            self._has_unversioned |= own.has_unnamed or is_unseen

    def may_mix(self, of_workers: Iterable[Inputs]) -> bool:
        """Whether these may hold a later state of something unversioned that was read before."""
        return self._has_unversioned and any(x.has_unnamed or x.present for x in of_workers)


def _repeats_afresh(function: Callable[..., Blocks], operands: Blocks, results: Blocks) -> bool:
    """A new copy of the function has kept nothing, so it opens what the first read only once."""
    again = pickle.loads(pickle.dumps(function))(*operands)
    return all(np.array_equal(*pair, equal_nan=True) for pair in zip(again, results, strict=True))


def _way_to(path: str) -> list[str]:
    return [path, *map(str, Path(path).parents)]


def _may_be_data(path: str) -> bool:
    is_code = path.endswith(_COMPILED) or (path.endswith(".py") and is_installed(path))
    return not (is_code or path.startswith(_NOT_DATA))


def _is_data(path: str) -> bool:
    """A module's source is compared as it is sent, and is also read to show a warning."""
    if path.endswith(".py") and not is_installed(path):
        modules = (attributes_of(x).get("__file__") for x in users_modules())
        return path not in linecache.cache and path not in modules
    return _may_be_data(path)


@functools.cache
def _add_hook() -> None:
    sys.addaudithook(_on_event)


@functools.cache
def _have_arrow_report_maps() -> None:
    """To map a file in C calls no `read`, so nothing else would show it."""
    arrow: Any = sys.modules["pyarrow"]

    @functools.wraps(original := arrow.lib.memory_map)
    def memory_map(path: Any, mode: str = "r") -> Any:
        sys.audit("open", os.path.expanduser(path), None, os.O_RDWR * (mode not in ("r", "rb")))
        return original(path, mode)

    arrow.memory_map = arrow.lib.memory_map = memory_map


def _on_event(event: str, arguments: Sequence[Any]) -> None:
    """A thread that is not one of the worker's own may be working for any running block."""
    if event not in _EVENTS or is_looking.get() or not (running := _running.copy()):
        return
    if (us := threading.get_ident()) in running:
        running = {us: running[us]}
    elif threading.current_thread().name.startswith("skerry"):
        return
    try:
        is_looking.set(True)  # To take a version opens the file too.
        for block in running.values():
            block.has_connected |= event == "socket.connect"
            block.has_started |= event in _STARTS
            is_a_link = event == "os.symlink"
            for name, flags in _names_in(event, arguments):
                with contextlib.suppress(TypeError, ValueError, OSError):  # It may be a descriptor.
                    path = Path(os.fsdecode(name)).absolute()
                    if is_a_link := is_a_link or str(path) in block.links:  # So is its new name.
                        block.links.add(str(path))
                    if event != "os.symlink":
                        block.note_with_target(path, flags, event == "open")
    finally:
        is_looking.set(False)


def _names_in(event: str, arguments: Sequence[Any]) -> list[tuple[Any, int]]:
    """Each with the flags of an opening that would do as much."""
    if event == "open":
        return [(arguments[0], arguments[2])]
    if event == "os.symlink":
        return [(_within(arguments[2], arguments[1]), os.O_WRONLY)]
    if event in _CHANGES:
        count = 1 + (event == "os.rename")
        return [(_within(*x), os.O_WRONLY) for x in zip(arguments[-count:], arguments)]
    # Python lists the import path for modules and for their metadata.
    is_for_code = event == "os.listdir" and (is_importing() or arguments[0] in sys.path)
    return [(arguments[0] or ".", os.O_RDONLY)] if event in _LISTINGS and not is_for_code else []


def _within(dir_fd: int, name: Any) -> Any:
    if dir_fd < 0:
        return name
    with contextlib.suppress(OSError):  # The call itself is then about to fail.
        return os.path.join(os.readlink(f"/proc/self/fd/{dir_fd}"), os.fsdecode(name))
    return None
