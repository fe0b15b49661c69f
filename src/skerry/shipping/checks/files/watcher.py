"""A worker's link to its *watcher*, the process that hears of each call that uses a file's name.

It cannot be a thread, since C code opens files while it holds the interpreter's lock. A worker
starts it for its first user's function, and then neither outlives the other.
"""

import contextlib
import fcntl
import mmap
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Sequence
from typing import Any

from skerry.booting import python_command
from skerry.shipping.checks.files import serving
from skerry.shipping.checks.files.log import Log
from skerry.shipping.checks.files.serving import BOARD_SIZE, Slot
from skerry.shipping.importing import is_importing
from skerry.system import file_calls, seccomp, syscalls, threads

_STARTS = frozenset(("subprocess.Popen", "os.system", "os.posix_spawn", "os.fork", "os.forkpty"))
compiled: set[str] = set()  # the files whose text a function has run, as `runpy` does


class Watcher:
    """A worker's link to its watcher."""

    def __init__(self, in_all_threads: bool) -> None:
        """Raises `OSError` if the kernel does not allow it."""
        self._has_started, self._lock = False, threading.Lock()
        with open(syscalls.memfd_create("watcher"), "r+b") as memory:
            memory.truncate(BOARD_SIZE)
            self._board = memoryview(mmap.mmap(memory.fileno(), BOARD_SIZE)).cast("q")
            self._link, theirs = socket.socketpair()
            (ours, lifeline), command = os.pipe(), python_command(serving.__name__)
            with theirs, open(lifeline, "wb"):
                subprocess.run(command, stdin=theirs.fileno(), check=False)
                socket.send_fds(self._link, [b"."], [memory.fileno(), lifeline, *_to_agent])
        if not self._link.recv(1):
            raise OSError("the watcher of a function's files could not start")
        self._replies = self._link.makefile("rb")
        seccomp.hold_for_another(list(file_calls.CALLS), self._link, in_all_threads)
        # Without the watcher every open would fail, and a function might go on with a default.
        fcntl.fcntl(ours, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(ours, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC)
        sys.addaudithook(self._on_event)
        threads.on_start.append(self._pass_over)

    def begin(self, application: int) -> None:
        self._board[Slot.END_OF_OURS], self._board[Slot.LISTS_CODE] = Slot.OURS, 0
        for thread in threading.enumerate():
            is_ours = thread.name.startswith("skerry") or thread is threading.main_thread()
            if is_ours and thread.native_id and thread is not threading.current_thread():
                self._pass_over(thread.native_id)
        self._board[Slot.APPLICATION] = application + 1

    def end(self) -> Log:
        """Return the log of the block that has just run."""
        self._board[Slot.APPLICATION] = 0
        if not self._board[Slot.HAS_NEWS]:
            return Log()
        self._link.sendall(b".")
        log: Log = pickle.load(self._replies)
        log.is_blind &= self._has_started  # The worker has programs of its own too.
        return log

    @property
    def calls(self) -> memoryview:
        return self._board[Slot.CALLS :]

    def _pass_over(self, thread: int) -> None:
        """Leave a thread of the worker's own out of the running block's log."""
        with self._lock:
            if Slot.OURS <= (end := self._board[Slot.END_OF_OURS]) < len(self._board):
                self._board[end], self._board[Slot.END_OF_OURS] = thread, end + 1

    def _on_event(self, event: str, arguments: Sequence[Any]) -> None:
        if event in ("os.listdir", "os.scandir"):
            # Only Python's search for modules and their metadata passes these very objects.
            finder = sys.path_importer_cache.get(str(folder := arguments[0]))
            searched = *sys.path, getattr(finder, "path", "")
            is_search = event == "os.listdir" and any(folder is x for x in searched)
            is_code = is_search or is_importing()  # MetPy's import lists the current folder.
            self._board[Slot.LISTS_CODE] = threading.get_native_id() * is_code
        elif event == "compile" and self._board[Slot.APPLICATION]:
            compiled.add(str(arguments[1]))
        elif event in _STARTS and not threading.current_thread().name.startswith("skerry"):
            self._has_started |= bool(self._board[Slot.APPLICATION])


_started: list[Watcher | None] = []
_to_agent: list[int] = []


def prepare(to_agent: socket.socket) -> bool:
    """Return whether this new worker can have a watcher, which may use its link during a block.

    A local mesh gives MPI's threads a filter of their own, so that no other can be given to all.
    The watcher then starts now, while this is the only thread that a function could use.
    """
    _to_agent[:] = [to_agent.fileno()]
    if not seccomp.can_hold():
        _started.append(None)
        return False
    return seccomp.are_threads_alike() or bool(current(in_all_threads=False))


def current(in_all_threads: bool = True) -> Watcher | None:
    """Return this worker's watcher, which is started if need be, or None if it can have none."""
    if not _started:
        _started.append(None)
        with contextlib.suppress(OSError):
            _started[0] = Watcher(in_all_threads)
    return _started[0]


def count_of_calls() -> memoryview:
    """Return a view whose first number is to be changed before each call of a user's function."""
    return _started[0].calls if _started and _started[0] else memoryview(bytearray(8)).cast("q")
