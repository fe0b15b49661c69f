"""Having the kernel hold a thread's system calls until another thread or process answers them."""

import contextlib
import ctypes
import errno
import fcntl
import gc
import os
import platform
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
    code: int  # -1 if it is another processor's
    arguments: list[int]


# The kernel's name for the architecture, and the number of `seccomp`.
_MACHINE = {"x86_64": (0xC000003E, 317), "aarch64": (0xC00000B7, 277)}.get(platform.machine())
_LOAD, _IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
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

    Until it has been sent, a call by any thread that has the interpreter's lock would never return.
    """
    flags = _NEW_LISTENER | _AT_FULL_SPEED | _IN_ALL_THREADS * in_all_threads
    flags |= _IGNORES_SIGNALS * _has_flags(flags | _IGNORES_SIGNALS)
    with contextlib.ExitStack() as stack:
        stack.callback(sys.setswitchinterval, interval := sys.getswitchinterval())
        stack.callback(gc.enable if gc.isenabled() else gc.disable)
        gc.disable()
        sys.setswitchinterval(1000)
        time.sleep(interval)  # A thread that is waiting for the lock still has the old interval.
        stack.callback(os.close, listener := _install(held, _NOTIFY, flags))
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


def _install(held: Sequence[int], for_other_processors: int, flags: int) -> int:
    if _MACHINE is None:
        raise OSError(errno.ENOSYS, f"no system call can be held on {platform.machine()}")
    architecture, seccomp = _MACHINE
    steps = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, architecture)]
    steps += (_RETURN, 0, 0, for_other_processors), (_LOAD, 0, 0, 0)
    for number in held:
        steps += (_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, _NOTIFY)
    steps.append((_RETURN, 0, 0, _ALLOW))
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
    """It and `let_through` raise `FileNotFoundError` if the call has been taken back."""
    fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
    number, thread, _, code, architecture, _, *arguments = _NOTICE.unpack(notice)
    is_native = _MACHINE and architecture == _MACHINE[0]
    return Notice(number, thread, code if is_native else -1, arguments)


def let_through(listener: int, notice: Notice) -> None:
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(notice.number, 0, 0, _CONTINUE))
