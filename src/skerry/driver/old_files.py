"""Refusing Python's own removals and overwrites in a dry run that has no sandbox.

A job often clears its last output first, and a dry run would then stop before it made another.
Python's audit events do not show what compiled libraries do, which is why such a dry run must be
asked for. Nor do they show what another program does, so none may be started.
"""

import os
from pathlib import PurePath
from typing import Any

from skerry.booting import is_python_command
from skerry.errors import PlanError

# For each audit event, which of its arguments are a path that it changes and that path's folder.
_CHANGES: dict[str, tuple[int, int | None]] = {
    "open": (0, None),
    "os.link": (1, 3),
    "os.mkdir": (0, 2),
    "os.remove": (0, 1),
    "os.rename": (1, 3),
    "os.rmdir": (0, 1),
    "os.symlink": (1, 2),
    "os.truncate": (0, None),
    "shutil.rmtree": (0, 1),
}
_STARTS = "subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"
# These only describe the machine. Python and the listed packages run them, often as they import.
_QUERIES = ["ldconfig", "-p"], ["uname"], ["file", "-b"], ["fc-list"], ["lscpu"], ["nproc"]
EVENTS = frozenset((*_CHANGES, *_STARTS))


class OldFileError(PlanError, PermissionError):
    """Packages that keep a cache, as Python does of bytecode, carry on after a PermissionError."""


class OldFiles:
    """Every file is old, but for those that the dry run has made."""

    def __init__(self) -> None:
        self.made: dict[str, object] = {}  # by path or URL, with any object that the name is of

    def is_own(self, path: str) -> bool:
        return path in self.made or any(str(x) in self.made for x in PurePath(path).parents)

    def audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in _STARTS:
            if event != "os.system" and _is_harmless(list(arguments[1])):
                return
            raise OldFileError(
                f"this would really run {arguments[0]!r} during a dry run, which could change any "
                f"file. Do it before or after the block. To plan a job that does it, use "
                f"sk.explain(job)"
            )
        only_adds = event in ("os.link", "os.mkdir", "os.symlink")
        if event == "open":
            name, _, flags = arguments
            if isinstance(name, int) or not flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC):
                return
            only_adds = flags & os.O_EXCL or (flags & os.O_APPEND and not flags & os.O_TRUNC)
        name, folder = (None if k is None else arguments[k] for k in _CHANGES[event])
        path = _resolved(name, folder)
        if event in ("open", "os.truncate"):
            if os.path.exists(path) and not (os.path.isfile(path) and os.path.getsize(path)):
                return  # A device or an empty file has nothing to lose.
            path = os.path.realpath(path)
        if event == "os.rename":  # After an OSError, `shutil.move` would begin to copy it.
            self._check(_resolved(arguments[0], arguments[2]), PlanError)
        if not os.path.lexists(path):
            self.made[path] = None
        elif not only_adds:
            self._check(path, OldFileError)

    def _check(self, path: str, error: type[PlanError]) -> None:
        if os.path.lexists(path) and not self.is_own(path):
            raise error(
                f"this would really change {path} during a dry run. If you mean to, do it before "
                f"or after the block. To plan a job that does it, use sk.explain(job)"
            )


def _is_harmless(words: list[Any]) -> bool:
    """Whether it is a query, or a helper of our own such as the reader of NetCDF files."""
    short = [*map(os.path.basename, words[:1]), *words[1:]]
    return is_python_command(words) or any(short[: len(x)] == x for x in _QUERIES)


def _resolved(name: Any, folder: int | None) -> str:
    """An absolute path with no link among its folders. Either argument may be a descriptor."""
    if isinstance(name, int):
        return f"/proc/self/fd/{name}"
    start = "" if folder is None or folder < 0 else f"/proc/self/fd/{folder}"
    head, tail = os.path.split(os.path.join(start, os.fsdecode(name)))
    return os.path.normpath(os.path.join(os.path.realpath(head), tail))
