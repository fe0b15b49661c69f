"""The files that a function has read, and their versions.

A result that is not stored is computed by each read, so two reads of other elements could come
from two versions of a file. Workers note the names, and the driver the versions. What cannot be
named, or has no version that the driver can see, is *unversioned*: only one read may depend on it.
"""

import contextlib
import functools
import math
import os
import pickle
import stat
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from skerry.net import values
from skerry.shipping.checks.first_calls import FirstCalls
from skerry.shipping.pickling.owners import is_users
from skerry.system.opens import Trace, count_of_reads, traced
from skerry.units import MiB

Blocks = Sequence[np.ndarray]
Paths = dict[str, bool]  # each is only read, or not. One that is written is a log or a cache

_LARGEST_CHECKSUMMED = MiB  # A larger file is known by its size and its time.
_PATIENCE = 10.0  # seconds that a traced block may take, beyond twice its own time
# The kernel's own files always change. Code is compared as it is sent, and is compiled at any time.
_NOT_DATA, _CODE = ("/proc/", "/sys/"), (".py", ".pyc", ".nbi", ".nbc")
_SERVER = ""  # in place of a path
_EVENTS = "open", "os.rename", "os.listdir", "os.scandir", "socket.connect"
_WRITES = os.O_WRONLY | os.O_APPEND | os.O_TRUNC
_CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE
_running: dict[int, dict[str, int]] = {}  # the flags of what each thread's block has opened


@values.record
class Inputs(NamedTuple):
    """What a function has read on one worker, beside its operands."""

    paths: Paths
    present: list[str]  # those of them that are files of data there
    has_unnamed: bool  # It may have read more, as through another program or from a server.
    has_kept: bool = False  # It may have read more once only, which `Opener.kept` can tell.


class Opener:
    """One application's files, on a worker. Python reports those that it opens, in every block.

    Only a trace shows those that are opened in C, and it computes the block again. So a block is
    spared it if it reads nothing, or just as often as one whose trace showed only Python's files.
    """

    def __init__(self, scratch: Callable[[], str | None]) -> None:
        self._paths: Paths = {}
        self._has_unnamed, self._first_calls = False, FirstCalls(scratch)
        self._in_python = set[tuple[int, int, bool]]()  # files, reads, and if another thread read

    def inputs(self) -> Inputs:
        has_kept = bool(self._first_calls.count)
        return Inputs(self._paths, _present(self._paths), self._has_unnamed, has_kept)

    def kept(self) -> Inputs:
        """What the blocks that read otherwise when traced would read in a new process."""
        paths: Paths = {}
        traces = self._first_calls.traces() if self._first_calls.count else []
        for trace in traces:
            _merge(paths, {x: not flags & _WRITES for x, flags in trace.opened.items()})
        return Inputs(paths, _present(paths), not all(x.is_whole for x in traces))

    def call(self, function: Callable[..., Blocks], operands: Blocks) -> Blocks:
        _add_hook()
        opened, modules = dict[str, int](), len(sys.modules)
        since, began = time.clock_gettime_ns(_CLOCK_OF_FILES), time.monotonic()
        by_all, by_us = count_of_reads("self"), count_of_reads("thread-self")
        _running[threading.get_ident()] = opened
        try:
            results = function(*operands)
        finally:
            _running.pop(threading.get_ident(), None)
        by_us, by_all = count_of_reads("thread-self") - by_us, count_of_reads("self") - by_all
        counts, opened = (len(opened), max(0, by_us - 1), by_all > by_us + 2), opened.copy()
        self._has_unnamed |= opened.pop(_SERVER, None) is not None
        if any(counts[1:]) and counts not in self._in_python and not self._has_unnamed:
            again = functools.partial(_repeats_afresh, function, operands, results)
            seconds = _PATIENCE + 2 * (time.monotonic() - began)
            trace = traced(again, seconds) or Trace({}, bool(opened) or not counts[1], counts[1])
            self._has_unnamed |= not trace.is_whole
            if trace.is_whole and trace.reads != counts[1]:
                imported = [x for x in list(sys.modules)[modules:] if not is_users(x)]
                self._first_calls.add(again, seconds, imported)
            elif not any(map(_is_data, trace.opened.keys() - opened.keys())):
                self._in_python.add(counts)
            opened |= {path: flags | opened.get(path, 0) for path, flags in trace.opened.items()}
        _merge(self._paths, {x: _was_only_read(x, flags, since) for x, flags in opened.items()})
        return results


class OpenedFiles:
    """The same on the driver. Versions are noted after one read and compared before the next. So
    whatever the function itself does to a file, even through another program, is no change."""

    def __init__(self) -> None:
        self._paths: Paths = {}
        self._versions: dict[str, tuple[int, int] | None] = {}
        self._has_unversioned = False
        self._first_noted = math.inf

    @property
    def are_noted(self) -> bool:
        return self._first_noted < math.inf

    def note(self, of_workers: Sequence[Inputs]) -> None:
        self._first_noted = min(self._first_noted, time.clock_gettime_ns(_CLOCK_OF_FILES))
        for own in of_workers:
            _merge(self._paths, own.paths)
        self._versions = {x: _version(x) for x, is_read in self._paths.items() if is_read}
        unseen = {path for path, version in self._versions.items() if version is None}
        self._has_unversioned |= any(x.has_unnamed or unseen & {*x.present} for x in of_workers)

    def may_mix(self, of_workers: Iterable[Inputs]) -> bool:
        """Whether these may hold a later state of something unversioned that was read before."""
        return self._has_unversioned and any(x.has_unnamed or x.present for x in of_workers)

    def newer_among(self, kept: Iterable[Inputs], of_workers: Iterable[Inputs]) -> str | None:
        """A file of which another worker may have kept an earlier version, that nobody noted."""
        known = self._paths, *(own.paths for own in of_workers)
        written = {path for own in known for path, is_read in own.items() if not is_read}
        paths = (x for own in kept for x in own.present if x not in written)
        return next((x for x in paths if last_change(x) >= self._first_noted), None)

    def changed(self) -> str | None:
        """To come or to go is a change too, as a function may do without a file."""
        return next((x for x, then in self._versions.items() if _version(x) != then), None)


def are_versioned(of_workers: Iterable[Inputs]) -> bool:
    return all(not x.has_unnamed and all(map(_is_data, x.present)) for x in of_workers)


def last_change(path: str) -> float:
    """When the file last changed, or a link or a folder's name on the way to it. If it is absent,
    the latest that it can have gone."""
    try:
        there = next(x for x in (Path(path), *Path(path).parents) if os.path.exists(x))
        way = map(os.lstat, {there, *there.parents, *there.resolve().parents})
        # A new entry gives its folder the same two times, and a new name only the one.
        moved = (x for x in way if stat.S_ISLNK(x.st_mode) or x.st_ctime_ns != x.st_mtime_ns)
        return max(x.st_ctime_ns for x in (os.stat(there), *moved))
    except OSError:
        return math.inf


def _repeats_afresh(function: Callable[..., Blocks], operands: Blocks, results: Blocks) -> bool:
    """A new copy of the function has kept nothing, so it opens what the first read only once."""
    again = pickle.loads(pickle.dumps(function))(*operands)
    return all(np.array_equal(*pair, equal_nan=True) for pair in zip(again, results, strict=True))


def _was_only_read(path: str, flags: int, since: int) -> bool:
    """SQLite and `np.memmap` ask to write whether they will or not, so the file's time must say."""
    if flags & _WRITES:
        return False
    with contextlib.suppress(OSError):
        return not (flags & os.O_RDWR and since <= os.stat(path).st_mtime_ns <= time.time_ns())
    return True


def _merge(paths: Paths, more: Mapping[str, bool]) -> None:
    for path, is_read in more.items():
        paths[path] = is_read and paths.get(path, True)


def _present(paths: Paths) -> list[str]:
    return [path for path, is_read in paths.items() if is_read and _is_data(path)]


def _is_data(path: str) -> bool:
    return not (path.startswith(_NOT_DATA) or path.endswith(_CODE)) and os.path.isfile(path)


def _version(path: str) -> tuple[int, int] | None:
    """None if it is no file of data."""
    with contextlib.suppress(OSError):
        if not _is_data(path):
            return None
        status = os.stat(path)
        if status.st_size > _LARGEST_CHECKSUMMED:
            return status.st_size, status.st_mtime_ns
        return status.st_size, zlib.crc32(Path(path).read_bytes())
    return None


@functools.cache
def _add_hook() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: Sequence[Any]) -> None:
    """A thread that is not one of the worker's own may be working for any running block."""
    if event not in _EVENTS or not (running := _running.copy()):
        return
    if (us := threading.get_ident()) in running:
        running = {us: running[us]}
    elif threading.current_thread().name.startswith("skerry"):
        return
    with contextlib.suppress(TypeError, OSError):  # It may be a descriptor.
        name = None if event == "socket.connect" else arguments[event == "os.rename"]
        path = _SERVER if name is None else str(Path(os.fsdecode(name)).absolute())
        flags = arguments[2] if event == "open" else os.O_WRONLY * (event == "os.rename")
        for opened in running.values():
            opened[path] = flags | opened.get(path, 0)
