"""The files that a function has read, and their versions.

A result that is not stored is computed by each read, so two reads of other elements could come
from two versions of a file. Workers note the names, and the driver the versions.
"""

import contextlib
import functools
import os
import stat
import sys
import time
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any, TypeVar

from skerry.system.opens import count_of_reads, opened_by
from skerry.units import MiB

_T = TypeVar("_T")
Paths = dict[str, bool]  # each is only read, or not. One that is written is a log or a cache

_LARGEST_CHECKSUMMED = MiB  # A larger file is known by its size and its time.
_PATIENCE = 2.0  # seconds that a traced block may take, beyond twice its own time
# The kernel's own files always change. Code is compared as it is sent, and is compiled at any time.
_NOT_DATA, _CODE = ("/proc/", "/sys/"), (".py", ".pyc", ".nbi", ".nbc")
_opened = ContextVar[Paths | None]("opened", default=None)


class Opener:
    """One application's files, on a worker. Python reports those that it opens, in every block.

    Only a trace shows those that are opened in C, and it computes the block again. So a block is
    spared it if it reads nothing, or just as often as one whose trace showed only Python's files.
    """

    def __init__(self) -> None:
        self.paths: Paths = {}
        self._in_python = {(0, 0)}  # such blocks' numbers of files, and of reads

    def call(self, block: Callable[[], _T]) -> _T:
        _add_hook()
        opened: Paths = {}
        reads, began, token = count_of_reads(), time.monotonic(), _opened.set(opened)
        try:
            results = block()
        finally:
            _opened.reset(token)
        counts = len(opened), max(0, count_of_reads() - reads - 1)
        _merge(self.paths, opened)
        if counts not in self._in_python:
            traced = opened_by(block, _PATIENCE + 2 * (time.monotonic() - began))
            if not any(map(_version, traced.keys() - opened.keys())):
                self._in_python.add(counts)
            _merge(self.paths, traced)
        return results


class OpenedFiles:
    """The same on the driver. Versions are noted after one read and compared before the next. So
    whatever the function itself does to a file, even through another program, is no change."""

    def __init__(self) -> None:
        self._paths: Paths = {}
        self._versions: dict[str, tuple[int, int] | None] = {}

    def note(self, of_workers: Iterable[Paths]) -> None:
        for paths in of_workers:
            _merge(self._paths, paths)
        self._versions = {x: _version(x) for x, is_read in self._paths.items() if is_read}

    def changed(self) -> str | None:
        """A function that still needs a file which has gone will raise by itself."""
        noted = self._versions.items()
        return next((x for x, then in noted if then and _version(x) not in (then, None)), None)


def _merge(paths: Paths, more: Mapping[str, bool]) -> None:
    for path, is_read in more.items():
        paths[path] = is_read and paths.get(path, True)


def _version(path: str) -> tuple[int, int] | None:
    """None if it is no file of data."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        if not stat.S_ISREG(status.st_mode) or path.startswith(_NOT_DATA) or path.endswith(_CODE):
            return None
        if status.st_size > _LARGEST_CHECKSUMMED:
            return status.st_size, status.st_mtime_ns
        if status.st_size:
            return status.st_size, zlib.crc32(Path(path).read_bytes())
    return None


@functools.cache
def _add_hook() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: Sequence[Any]) -> None:
    if event not in ("open", "os.rename") or (opened := _opened.get()) is None:
        return
    with contextlib.suppress(TypeError, OSError):  # It may be a descriptor.
        path = os.path.abspath(os.fsdecode(arguments[event != "open"]))
        is_read = event == "open" and not arguments[2] & (os.O_WRONLY | os.O_RDWR)
        _merge(opened, {path: is_read})
