"""Which files a call opens, in any language. A copy of the process makes it, and the kernel tells.

The copy can change no file and no name, start no program and connect to nothing.
"""

import contextlib
import ctypes
import errno
import os
import platform
import select
import signal
import socket
import stat
import threading
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

from skerry.system import seccomp
from skerry.system.linux import end_with_parent


class _Syscalls(NamedTuple):
    openat: int
    open: tuple[int, ...]
    unfollowed: tuple[int, ...]  # connect, execve, execveat and openat2
    # creat, truncate, those that change a name, and getppid, by which Numba refuses a copy
    skipped: tuple[int, ...]


class Trace(NamedTuple):
    opened: dict[str, int]  # each path, with the flags of all its opens
    is_whole: bool  # The call returned True, and had asked for no program or server.


_SYSCALLS = {
    "x86_64": _Syscalls(
        *(257, (2,), (42, 59, 322, 437)),
        (76, *range(82, 89), 110, 258, *range(263, 267), 316),
    ),
    "aarch64": _Syscalls(56, (), (203, 221, 281, 437), (*range(34, 39), 45, 173, 276)),
}.get(platform.machine())
_AT_FDCWD, _LONGEST_PATH = -100, 4096


class Counts(NamedTuple):
    written: int  # bytes
    reads: int


def count_of_calls(whose: Literal["self", "thread-self"]) -> Counts:
    """Of `read`, `write` and their like, by this process or thread. Asking is one more read."""
    with contextlib.suppress(OSError, TypeError):
        descriptor = os.open(f"/proc/{whose}/io", os.O_RDONLY)
        try:
            return Counts(*map(int, os.read(descriptor, 512).split()[3:6:2]))
        finally:
            os.close(descriptor)
    return Counts(0, 0)


def traced(call: Callable[[], bool], seconds: float) -> Trace | None:
    """None if the kernel will not tell.
    The copy lacks our other threads and may wait for one, so it is given only so many `seconds`."""
    opened: dict[str, int] = {}
    if _SYSCALLS is None:
        return None
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        ours, theirs = map(stack.enter_context, socket.socketpair())
        with warnings.catch_warnings(action="ignore"):  # about forking with threads
            child = os.fork()
        if not child:
            try:
                end_with_parent()
                _share_no_file(but=theirs.fileno())
                socket.send_fds(theirs, [b"."], [listener := _hold_opens(_SYSCALLS)])
                os.close(listener)  # or a program that the call starts would wait on it for ever
                # OpenMP's threads are gone, and it makes new ones only for a new thread.
                (thread := threading.Thread(target=lambda: call() and theirs.send(b"."))).start()
                thread.join()
            finally:
                os._exit(0)
        stack.callback(os.waitpid, child, 0)
        stack.callback(os.kill, child, signal.SIGKILL)
        theirs.close()
        (poller := select.poll()).register(ours, select.POLLIN)  # It closes as the copy ends.
        if not await_copy(poller, seconds):
            return Trace(opened, False)
        if not (descriptors := socket.recv_fds(ours, 1, 1)[1]):
            return None
        stack.callback(os.close, listener := descriptors[0])
        poller.register(listener, select.POLLIN)
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0 and (ready := await_copy(poller, left)):
            if ready != [(listener, select.POLLIN)]:
                return Trace(opened, bool(ours.recv(1)))
            with contextlib.suppress(FileNotFoundError):  # The call was taken back.
                path, flags = _answer(listener, _SYSCALLS)
                opened[path] = flags | opened.get(path, 0)
    return Trace(opened, False)


def await_copy(poller: "select.poll", seconds: float) -> list[tuple[int, int]]:
    """The only part of a trace that an exception may break into."""
    return poller.poll(1000 * seconds)


def _share_no_file(but: int) -> None:
    """A file's position would be shared, so it is opened again, to read. The rest lead nowhere."""
    nowhere = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {nowhere, but}:
        own = nowhere
        with contextlib.suppress(OSError):
            if stat.S_ISREG(os.fstat(descriptor).st_mode):
                own = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(own, descriptor)


def _hold_opens(calls: _Syscalls) -> int:
    """Make each open wait for an answer, on the descriptor that is returned."""
    return seccomp.hold((calls.openat, *calls.open, *calls.unfollowed), calls.skipped)


def _answer(listener: int, calls: _Syscalls) -> tuple[str, int]:
    _, thread, code, arguments = notice = seccomp.receive(listener)
    if code in calls.unfollowed:  # It fails when the listener closes.
        raise OSError("the trace cannot follow this call")
    folder, address, flags = (arguments if code == calls.openat else [_AT_FDCWD, *arguments])[:3]
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        name = os.fsdecode(os.pread(memory.fileno(), _LONGEST_PATH, address).partition(b"\0")[0])
    if not os.path.isabs(name):
        folder = ctypes.c_int(folder).value
        link = "cwd" if folder == _AT_FDCWD else f"fd/{folder}"
        name = os.path.join(os.readlink(f"/proc/{thread}/{link}"), name)
    if not flags & (os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC):
        seccomp.let_through(listener, notice)
    elif flags & os.O_WRONLY:  # A log leads nowhere, and the call goes on.
        with open(os.devnull, "wb") as nowhere:
            seccomp.give_descriptor(listener, notice, nowhere.fileno())
    else:
        seccomp.fail(listener, notice, errno.EROFS)
    return str(Path(name)), flags
