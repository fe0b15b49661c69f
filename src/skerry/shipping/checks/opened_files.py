"""The versions of the files that a function has read in its audit.

A result that is not stored is computed by each read, so two reads of other elements could come
from two versions of a file. Only those that raise Python's audit event are seen.
"""

import contextlib
import functools
import os
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any

from skerry.units import MiB

_LARGEST_CHECKSUMMED = MiB  # A larger file is known by its size and its time.
_opened = ContextVar[dict[str, bool] | None]("opened", default=None)
# Each makes a library report the files that it opens in C, as Python does its own.
reporters: list[Callable[[], None]] = []


class OpenedFiles:
    """Versions are noted after one read and compared before the next. So whatever the function
    itself does to a file, even through another program, is no change."""

    def __init__(self) -> None:
        self._is_only_read: dict[str, bool] = {}  # One that it writes is a log or a cache.
        self._versions: dict[str, tuple[int, int] | None] = {}

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        _add_hook()
        for turn_on in reporters:
            turn_on()
        token = _opened.set(self._is_only_read)
        try:
            yield
        finally:
            _opened.reset(token)
        self._versions = {x: _version(x) for x, is_read in self._is_only_read.items() if is_read}

    def changed(self) -> str | None:
        """A function that still needs a file which has gone will raise by itself."""
        noted = self._versions.items()
        return next((x for x, then in noted if then and _version(x) not in (then, None)), None)


def _version(path: str) -> tuple[int, int] | None:
    """None if it has no size, as a pipe and the kernel's own files have not."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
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
        opened[path] = is_read and opened.get(path, True)
