"""Having the kernel hold a thread's system calls until another thread or process answers them."""

import contextlib
import ctypes
import errno
import fcntl
import gc
import os
import platform
import re
import socket
import struct
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path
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
_LOAD, _IF_EQUAL, _IF_ABOVE, _IF_AT_LEAST, _RETURN = 0x20, 0x15, 0x25, 0x35, 0x06
_C_LIBRARY = re.compile(r"^(\w+)-(\w+) ..x.*/(?:libc|libpthread|ld-musl)[.-][^/\n]*$", re.MULTILINE)
_ALLOW, _NOTIFY, _FAIL = 0x7FFF0000, 0x7FC00000, 0x50000 | errno.EROFS
_GET_SECCOMP, _SET_NO_NEW_PRIVS, _SET_MODE_FILTER, _NEW_LISTENER = 21, 38, 1, 8
_IN_ALL_THREADS, _AT_FULL_SPEED = 1 | 16, 4  # From Linux 5.7. The second lets them speculate.
_IGNORES_SIGNALS = 32  # once a call has been received. From Linux 5.19.
_RECEIVE, _SEND, _SET_FLAGS, _CONTINUE = 0xC0502100, 0xC0182101, 0x40082104, 1
_NOTICE, _ANSWER = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_libc = ctypes.PyDLL(None, use_errno=True)  # Its calls keep the interpreter's lock.


def hold(held: Sequence[int]) -> int:
    """For good, in this thread and all that it starts. Notices come on the descriptor that is
    returned. Once that is closed, the calls fail."""
    return _install(held, _FAIL, _NEW_LISTENER)


def hold_for_another(held: Sequence[int], link: socket.socket, in_all_threads: bool) -> None:
    """Do as `hold` does, and send the descriptor to the process that will answer.

    Only the calls that come from this process's own copy of the C library are held. A filter passes
    to every program, and a shell takes a file for absent if a signal interrupts a held test for it.

    Until it has been sent, a call by any thread that has the interpreter's lock would never return.
    """
    flags = _NEW_LISTENER | _AT_FULL_SPEED | _IN_ALL_THREADS * in_all_threads
    flags |= _IGNORES_SIGNALS * _has_flags(flags | _IGNORES_SIGNALS)
    maps = os.fsdecode(Path("/proc/self/maps").read_bytes())
    callers = [range(int(a, 16), int(b, 16)) for a, b in _C_LIBRARY.findall(maps)]
    with contextlib.ExitStack() as stack:
        stack.callback(sys.setswitchinterval, interval := sys.getswitchinterval())
        stack.callback(gc.enable if gc.isenabled() else gc.disable)
        gc.disable()
        sys.setswitchinterval(1000)
        time.sleep(interval)  # A thread that is waiting for the lock still has the old interval.
        stack.callback(os.close, listener := _install(held, _ALLOW, flags, callers))
        rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", listener)
        link.sendmsg([b"."], [rights])


def are_threads_alike() -> bool:
    """Whether all have the same filters. If not, they cannot be given one more together."""
    filters = set[tuple[str, ...]]()
    for status in Path("/proc/self/task").glob("*/status"):
        with contextlib.suppress(OSError):
            lines = status.read_text(errors="replace").splitlines()
            filters.add(tuple(x for x in lines if x.startswith("Seccomp")))
    return len(filters) == 1


def can_hold() -> bool:
    """It takes Linux 5.7, and no other listener, such as a container's."""
    if not _has_flags(_NEW_LISTENER | _IN_ALL_THREADS):
        return False
    if not _libc.prctl(_GET_SECCOMP):
        return True
    listeners: list[int] = []

    def attempt() -> None:
        with contextlib.suppress(OSError):
            listeners.append(_install((), _ALLOW, _NEW_LISTENER))
            os.close(listeners[0])

    (thread := threading.Thread(target=attempt)).start()
    thread.join()
    return bool(listeners)


def _has_flags(flags: int) -> bool:
    """The kernel checks them before it finds that there is no filter."""
    try:
        syscalls.call(_MACHINE[1] if _MACHINE else -1, _SET_MODE_FILTER, flags, 0)
    except OSError as error:
        return error.errno == errno.EFAULT
    return False


def _install(
    held: Sequence[int], for_other_processors: int, flags: int, callers: Sequence[range] = ()
) -> int:
    """If `callers` has any addresses, only the calls that are made from those are held."""
    if _MACHINE is None:
        raise OSError(errno.ENOSYS, f"no system call can be held on {platform.machine()}")
    architecture, seccomp = _MACHINE
    steps = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, architecture)]
    steps += (_RETURN, 0, 0, for_other_processors), (_LOAD, 0, 0, 0)
    steps += ((_IF_EQUAL, len(held) - k, 0, number) for k, number in enumerate(held))
    steps.append((_RETURN, 0, 0, _ALLOW))
    for span in callers:  # A filter compares 32 bits at a time.
        for high in range(span[0] >> 32, (span[-1] >> 32) + 1):
            first, last = max(0, span[0] - (high << 32)), min(2**32 - 1, span[-1] - (high << 32))
            steps += (_LOAD, 0, 0, 12), (_IF_EQUAL, 0, 4, high), (_LOAD, 0, 0, 8)
            steps += (_IF_AT_LEAST, 0, 2, first), (_IF_ABOVE, 1, 0, last), (_RETURN, 0, 0, _NOTIFY)
    steps.append((_RETURN, 0, 0, _ALLOW if callers else _NOTIFY))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in steps))
    _libc.prctl(_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    listener: int = _libc.syscall(*map(ctypes.c_long, (seccomp, _SET_MODE_FILTER, flags)), program)
    if listener < 0:
        raise OSError(error := ctypes.get_errno(), os.strerror(error))
    return listener


def answer_on_the_callers_core(listener: int) -> None:
    """From Linux 6.6. The caller is waiting, so its core is free."""
    with contextlib.suppress(OSError):
        fcntl.ioctl(listener, _SET_FLAGS, 1)


def receive(listener: int) -> Notice:
    """It and the answers raise `FileNotFoundError` if the call has been taken back."""
    fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
    number, thread, _, code, _, _, *arguments = _NOTICE.unpack(notice)
    return Notice(number, thread, code, arguments)


def let_through(listener: int, notice: Notice) -> None:
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, 0, 0, _CONTINUE))


def deny(listener: int, notice: Notice, error: int) -> None:
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, 0, -error, 0))
