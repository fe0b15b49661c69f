"""The system calls that reach outside a process, and what each is about to use."""

import contextlib
import ctypes
import os
import platform
import re
import socket
import sys
from collections.abc import Iterator
from enum import Enum, auto

from skerry.system.beneath import closing
from skerry.system.seccomp import Notice


class Use(Enum):
    TEST = auto()  # whether a file exists, and what kind it is
    OPEN = auto()
    ADD = auto()  # opened only to be written, and not anew, as a log is
    CHANGE = auto()
    CONNECT = auto()
    START = auto()  # a process or a thread


# A use, and for each name the places among the arguments of its folder's descriptor and of itself.
_Call = tuple[Use, tuple[tuple[int | None, int], ...]]
_AT, _PLAIN = ((0, 1),), ((None, 0),)
# The calls' numbers on x86-64 and on 64-bit ARM, which lacks the older ones.
_TABLE: list[tuple[tuple[int, ...], tuple[int, ...], _Call]] = [
    ((257, 437), (56, 437), (Use.OPEN, _AT)),  # openat, openat2
    ((2, 80), (49,), (Use.OPEN, _PLAIN)),  # open, chdir
    # stat, readlink and access
    ((262, 267, 269, 332, 439), (48, 78, 79, 291, 439), (Use.TEST, _AT)),
    ((4, 6, 21, 89), (), (Use.TEST, _PLAIN)),
    # mkdirat, mknodat, unlinkat, fchmodat, utimensat
    ((258, 259, 263, 268, 280), (33, 34, 35, 53, 88), (Use.CHANGE, _AT)),
    # truncate, mkdir, rmdir, creat, unlink, chmod
    ((76, 83, 84, 85, 87, 90), (45,), (Use.CHANGE, _PLAIN)),
    ((264, 265, 316), (37, 38, 276), (Use.CHANGE, ((0, 1), (2, 3)))),  # renameat, linkat
    ((82, 86), (), (Use.CHANGE, ((None, 0), (None, 1)))),  # rename, link
    ((266,), (36,), (Use.CHANGE, ((1, 2),))),  # symlinkat
    ((88,), (), (Use.CHANGE, ((None, 1),))),  # symlink
    ((191, 192), (8, 9), (Use.TEST, _PLAIN)),  # getxattr
    ((42,), (203,), (Use.CONNECT, ())),
    ((56, 57, 58, 435), (220, 435), (Use.START, ())),  # clone, fork, vfork, clone3
]
_IS_ARM = platform.machine() != "x86_64"
CALLS = {code: call for x86, arm, call in _TABLE for code in (arm if _IS_ARM else x86)}
_AT_FDCWD, _LONGEST_PATH, _CLONE_THREAD = -100, 4096, 0x10000
_OPENAT, _CLONE, _CLONE3 = *((56, 220) if _IS_ARM else (257, 56)), 435
_OF_THE_CALLER = re.compile(r"^/proc/(thread-)?self(?=/)|^/dev(?=/fd/)")


def uses_in(notice: Notice) -> Iterator[tuple[Use, str]]:
    """Yield what a held call is about to do, with a file's absolute path or else a description.

    Raises `PermissionError` if the kernel hides the caller's memory.
    """
    _, thread, code, arguments = notice
    use, names = CALLS[code]
    if use is Use.CONNECT:
        yield from ((use, x) for x in _server_at(_memory(thread, arguments[1])))
    elif use is Use.START:
        flags = _number(_memory(thread, arguments[0])[:8]) if code == _CLONE3 else arguments[0]
        if not (code in (_CLONE, _CLONE3) and flags & _CLONE_THREAD):
            yield use, "another process"
    elif code == _OPENAT and arguments[2] & os.O_TMPFILE == os.O_TMPFILE:  # It has no name.
        return
    elif code == _OPENAT and arguments[2] & (os.O_ACCMODE | os.O_TRUNC | os.O_EXCL) == os.O_WRONLY:
        use = Use.ADD
    for folder, name in names:
        # With no name, the call asks about a file that is open already.
        if path := os.fsdecode(_memory(thread, arguments[name]).partition(b"\0")[0]):
            number = _AT_FDCWD if folder is None else ctypes.c_int(arguments[folder]).value
            yield use, _absolute(path, number, thread, follows=use is not Use.TEST)


def _absolute(path: str, folder: int, thread: int, follows: bool) -> str:
    """Only the links of /proc are followed, and those before a `..`."""
    if not path.startswith("/"):
        link = "cwd" if folder == _AT_FDCWD else f"fd/{folder}"
        path = os.path.join(os.readlink(f"/proc/{thread}/{link}"), path)
    path = _OF_THE_CALLER.sub(f"/proc/{thread}", "/" + path.lstrip("/"))
    if path.startswith("/proc/") and follows:
        return os.path.realpath(path)
    above, name = os.path.split(path)
    is_indirect = path.startswith("/proc/") or "/../" in path
    return os.path.normpath(os.path.join(os.path.realpath(above), name) if is_indirect else path)


def _server_at(address: bytes) -> Iterator[str]:
    family, port = _number(address[:2]), int.from_bytes(address[2:4])
    if family == socket.AF_UNIX:
        yield os.fsdecode(address[2:].partition(b"\0")[0]) or "a local server"
    elif family in (socket.AF_INET, socket.AF_INET6):
        host = address[4:8] if family == socket.AF_INET else address[8:24]
        yield f"the server at {socket.inet_ntop(family, host)}:{port}"


def _number(data: bytes) -> int:
    return int.from_bytes(data, sys.byteorder)


def _memory(thread: int, address: int) -> bytes:
    with closing(os.open(f"/proc/{thread}/mem", os.O_RDONLY)) as memory:
        with contextlib.suppress(OSError, OverflowError):  # The call itself is about to fail.
            return os.pread(memory, _LONGEST_PATH, address)
        return b""
