"""Having the kernel hold a thread's system calls until another thread or process answers them."""

import ctypes
import errno
import fcntl
import platform
import struct
from collections.abc import Sequence
from typing import NamedTuple

from skerry.system import syscalls


class Notice(NamedTuple):
    """A call that is being held."""

    number: int
    thread: int
    code: int
    arguments: list[int]


# The kernel's name for the architecture, and the number of `seccomp`.
_MACHINE = {"x86_64": (0xC000003E, 317), "aarch64": (0xC00000B7, 277)}.get(platform.machine())
_LOAD, _IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_ALLOW, _NOTIFY, _SKIP, _FAIL = 0x7FFF0000, 0x7FC00000, 0x50000, 0x50000 | errno.EROFS
_SET_NO_NEW_PRIVS, _SET_MODE_FILTER, _NEW_LISTENER = 38, 1, 8
_RECEIVE, _SEND, _ADD_DESCRIPTOR, _CONTINUE = 0xC0502100, 0xC0182101, 0x40182103, 1
_NOTICE, _ANSWER = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_libc = ctypes.CDLL(None)


def hold(held: Sequence[int], skipped: Sequence[int] = ()) -> int:
    """For good, in this thread and all that it starts. Notices come on the descriptor that is
    returned. Once that is closed, the calls fail."""
    if _MACHINE is None:
        raise OSError(errno.ENOSYS, f"no system call can be held on {platform.machine()}")
    architecture, seccomp = _MACHINE
    steps = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, architecture), (_RETURN, 0, 0, _FAIL)]
    steps.append((_LOAD, 0, 0, 0))
    for outcome, numbers in (_NOTIFY, held), (_SKIP, skipped):
        for number in numbers:
            steps += (_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, outcome)
    steps.append((_RETURN, 0, 0, _ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in steps))
    _libc.prctl(_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    return syscalls.call(seccomp, _SET_MODE_FILTER, _NEW_LISTENER, program)


def receive(listener: int) -> Notice:
    """It and the answers raise `FileNotFoundError` if the call has been taken back."""
    fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
    number, thread, _, code, _, _, *arguments = _NOTICE.unpack(notice)
    return Notice(number, thread, code, arguments)


def let_through(listener: int, notice: Notice) -> None:
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, 0, 0, _CONTINUE))


def fail(listener: int, notice: Notice, error: int) -> None:
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, 0, -error, 0))


def give_descriptor(listener: int, notice: Notice, descriptor: int) -> None:
    request = bytearray(struct.pack("Q4I", notice.number, 0, descriptor, 0, 0))
    theirs = fcntl.ioctl(listener, _ADD_DESCRIPTOR, request)
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, theirs, 0, 0))
