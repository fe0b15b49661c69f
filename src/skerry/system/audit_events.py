"""Python's audit events that change a file or start a program."""

import os
from typing import Any

from skerry.booting import is_python_command

# For each event, which of its arguments are a path that it changes and that path's folder.
CHANGES: dict[str, tuple[int, int | None]] = {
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
STARTS = "subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"
EVENTS = frozenset((*CHANGES, *STARTS))
# These only describe the machine. Python and the listed packages run them, often as they import.
_QUERIES = ["ldconfig", "-p"], ["uname"], ["file", "-b"], ["fc-list"], ["lscpu"], ["nproc"]


def is_harmless(event: str, arguments: tuple[Any, ...]) -> bool:
    """Whether it only reads a file, or runs a query or a helper of our own."""
    if event == "open":
        name, _, flags = arguments
        return isinstance(name, int) or not flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC)
    if event not in STARTS or event == "os.system":
        return False
    words = list(arguments[1])
    short = [*map(os.path.basename, words[:1]), *words[1:]]
    return is_python_command(words) or any(short[: len(x)] == x for x in _QUERIES)


def changed_by(event: str, arguments: tuple[Any, ...]) -> str:
    name, folder = (None if k is None else arguments[k] for k in CHANGES[event])
    return resolved(name, folder)


def resolved(name: Any, folder: int | None) -> str:
    """An absolute path with no link among its folders. Either argument may be a descriptor."""
    if isinstance(name, int):
        return f"/proc/self/fd/{name}"
    start = "" if folder is None or folder < 0 else f"/proc/self/fd/{folder}"
    head, tail = os.path.split(os.path.join(start, os.fsdecode(name)))
    return os.path.normpath(os.path.join(os.path.realpath(head), tail))
