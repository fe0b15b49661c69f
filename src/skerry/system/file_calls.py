"""The system calls that use a file's name, and what each does to that file."""

import contextlib
import ctypes
import os
import platform
import socket
import struct
import sys
from collections.abc import Iterator
from enum import Enum, auto

from skerry.system.beneath import closing
from skerry.system.seccomp import Notice


class Use(Enum):
    TEST = auto()  # whether it exists, and what kind it is
    READ = auto()
    LIST = auto()
    OPEN = auto()  # It is one of the others, by its flags.
    UPDATE = auto()  # opened for reading and writing, which shows neither
    TOUCH = auto()  # Its times, mode or number of links change.
    EDIT = auto()  # Some of its bytes may remain.
    REPLACE = auto()  # or remove
    MAKE = auto()  # unless it exists
    CONNECT = auto()


# Each use has the places among the arguments of its folder's descriptor and its name, if it has
# those, and whether a link at the end is followed.
_Uses = tuple[tuple[Use, int | None, int | None, bool], ...]
_RENAME_AT: _Uses = (Use.READ, 0, 1, False), (Use.REPLACE, 0, 1, False), (Use.REPLACE, 2, 3, False)
_RENAME: _Uses = tuple((use, None, (name or 0) // 2, False) for use, _, name, _ in _RENAME_AT)
# The calls' numbers on x86-64 and on 64-bit ARM, which lacks the older ones.
_TABLE: list[tuple[tuple[int, ...], tuple[int, ...], _Uses]] = [
    ((257, 437), (56, 437), ((Use.OPEN, 0, 1, True),)),  # openat, openat2
    ((2,), (), ((Use.OPEN, None, 0, True),)),  # open
    ((262, 269, 332, 439), (48, 79, 291, 439), ((Use.TEST, 0, 1, True),)),  # stat and access
    ((4, 6, 21), (), ((Use.TEST, None, 0, True),)),  # stat, lstat, access
    ((267,), (78,), ((Use.TEST, 0, 1, False),)),  # readlinkat
    ((89,), (), ((Use.TEST, None, 0, False),)),  # readlink
    ((59,), (221,), ((Use.READ, None, 0, True),)),  # execve
    ((78, 217), (61,), ((Use.LIST, 0, None, True),)),  # getdents
    ((268, 280), (53, 88), ((Use.TOUCH, 0, 1, True),)),  # fchmodat, utimensat
    ((90,), (), ((Use.TOUCH, None, 0, True),)),  # chmod
    ((18,), (68,), ((Use.EDIT, 0, None, True),)),  # pwrite, as SQLite and HDF5 use
    ((76,), (45,), ((Use.EDIT, None, 0, True),)),  # truncate
    ((85,), (), ((Use.REPLACE, None, 0, True),)),  # creat
    ((263,), (35,), ((Use.REPLACE, 0, 1, False),)),  # unlinkat
    ((84, 87), (), ((Use.REPLACE, None, 0, False),)),  # rmdir, unlink
    ((264, 316), (38, 276), _RENAME_AT),
    ((82,), (), _RENAME),
    ((258, 259), (33, 34), ((Use.MAKE, 0, 1, False),)),  # mkdirat, mknodat
    ((83,), (), ((Use.MAKE, None, 0, False),)),  # mkdir
    ((266,), (36,), ((Use.MAKE, 1, 2, False),)),  # symlinkat
    ((88,), (), ((Use.MAKE, None, 1, False),)),  # symlink
    ((265,), (37,), ((Use.READ, 0, 1, True), (Use.MAKE, 2, 3, False))),  # linkat
    ((86,), (), ((Use.READ, None, 0, True), (Use.MAKE, None, 1, False))),  # link
    ((42,), (203,), ((Use.CONNECT, None, 1, False),)),
]
_IS_ARM = platform.machine() != "x86_64"
CALLS = {code: uses for x86, arm, uses in _TABLE for code in (arm if _IS_ARM else x86)}
_AT_FDCWD, _LONGEST_PATH, _OPENAT2 = -100, 4096, 437
_SYSTEMS_SOCKETS = b"/run/", b"/var/", b"/dev/"  # as for accounts and logs


def uses_in(notice: Notice) -> Iterator[tuple[Use, str, bool]]:
    """Yield what a held call is about to do, to which absolute path, and if it follows a link.

    Raises `PermissionError` if the kernel hides the caller's memory, as Yama does a program's.
    """
    _, thread, code, arguments = notice
    if code not in CALLS:
        raise PermissionError("it is a program for another processor")
    for use, folder, name, follows in CALLS[code]:
        data = b"" if name is None else _memory(thread, arguments[name])
        if use is Use.CONNECT:
            family = int.from_bytes(data[:2], sys.byteorder)
            is_unix = family == socket.AF_UNIX and not data[2:].startswith(_SYSTEMS_SOCKETS)
            if is_unix or family in (socket.AF_INET, socket.AF_INET6):
                yield use, "", False
            return
        path = os.fsdecode(data.partition(b"\0")[0])
        if name is not None and not path:  # It asks about a file that is open already.
            return
        if not path.startswith("/"):
            number = _AT_FDCWD if folder is None else ctypes.c_int(arguments[folder]).value
            link = "cwd" if number == _AT_FDCWD else f"fd/{number}"
            path = os.path.join(os.readlink(f"/proc/{thread}/{link}"), path)
        if use is Use.OPEN and name is not None:
            flags = arguments[name + 1]
            if code == _OPENAT2:
                (flags,) = struct.unpack_from("Q", _memory(thread, flags).ljust(8))
            yield from ((x, path, not flags & os.O_NOFOLLOW) for x in _uses_of_opening(flags))
        else:
            yield use, path, follows


def _uses_of_opening(flags: int) -> list[Use]:
    if flags & (os.O_DIRECTORY | os.O_PATH):
        return [Use.OPEN]
    if flags & os.O_TRUNC:
        return [Use.REPLACE]
    uses = [Use.MAKE] if flags & os.O_CREAT else []
    if flags & os.O_EXCL and uses:
        return uses
    if flags & (os.O_WRONLY | os.O_APPEND):
        uses.append(Use.EDIT)
    if not flags & os.O_WRONLY:
        uses.append(Use.UPDATE if flags & os.O_RDWR else Use.READ)
    return uses


def _memory(thread: int, address: int) -> bytes:
    with closing(os.open(f"/proc/{thread}/mem", os.O_RDONLY)) as memory:
        with contextlib.suppress(OSError, OverflowError):  # The call itself is about to fail.
            return os.pread(memory, _LONGEST_PATH, address)
        return b""
