"""The watcher's own process, which lets each held call of a worker's through, or denies it."""

import contextlib
import errno
import mmap
import os
import pickle
import select
import signal
import socket
import time
from enum import IntEnum

from skerry.shipping.checks.files.places import Places
from skerry.system import file_calls, seccomp
from skerry.system.file_calls import Use

_ROOM = 2**20  # bytes, for each of the board's three parts. Only the pages in use take memory.
_DENYING = 2.0  # seconds, after which a function that keeps trying is let through so that it ends


class Slot(IntEnum):
    BLOCK = 0  # the number of the one that is being watched, or 0
    THREAD = 1  # that runs it
    PAUSES = 2  # While there are any, no thread is watched.
    LOANS = 3  # While the worker has any of the libraries' threads, only `THREAD` is watched.
    PLACES = 4  # how often they have been replaced
    TOUCH = 5  # the length of the text that names the block's first
    HAS_PASSED = 6  # It has kept trying, and has been let through.
    END_OF_UNWATCHED = 7
    UNWATCHED = 8  # From here on are threads, such as the worker's own.


class Board:
    """The memory that a worker shares with its watcher, so that no block costs a message."""

    SIZE = 3 * _ROOM

    def __init__(self, descriptor: int) -> None:
        memory = memoryview(mmap.mmap(descriptor, self.SIZE))
        self.slots = memory[:_ROOM].cast("q")
        self.places, self.touch = memory[_ROOM : 2 * _ROOM], memory[2 * _ROOM :]


def main() -> None:
    worker = os.getppid()
    if os.fork():  # It becomes the agent's child, so a function that waits for its own can return.
        os._exit(0)
    for number in signal.SIGINT, signal.SIGTERM:  # The worker must be the one to report these.
        signal.signal(number, signal.SIG_IGN)
    os.chdir("/")
    link = socket.socket(fileno=0)
    with contextlib.suppress(ConnectionError, ValueError):  # The worker has ended.
        memory, _ = socket.recv_fds(link, 1, 2)[1]
        link.sendall(b".")
        (listener,) = socket.recv_fds(link, 1, 1)[1]
        _Server(listener, Board(memory), worker).serve(link)


class _Server:
    def __init__(self, listener: int, board: Board, worker: int) -> None:
        self._listener, self._board, self._worker = listener, board, worker
        self._places, self._places_number = Places.here(), 0
        self._first_touch = 0.0

    def serve(self, link: socket.socket) -> None:
        seccomp.answer_on_the_callers_core(self._listener)
        poller = select.poll()
        for descriptor in self._listener, link.fileno():
            poller.register(descriptor, select.POLLIN)
        while all(x == self._listener and events & select.POLLIN for x, events in poller.poll()):
            with contextlib.suppress(FileNotFoundError):  # The call was taken back.
                notice = seccomp.receive(self._listener)
                # What the board says counts only if this block is still running afterwards.
                block = self._board.slots[Slot.BLOCK]
                if block and self._is_watched(notice.thread) and self._is_denied(notice, block):
                    seccomp.deny(self._listener, notice, errno.EPERM)
                else:
                    seccomp.let_through(self._listener, notice)

    def _is_watched(self, thread: int) -> bool:
        slots = self._board.slots
        if slots[Slot.PAUSES]:
            return False
        if thread in slots[Slot.UNWATCHED : slots[Slot.END_OF_UNWATCHED]]:
            return False
        # A process that the worker has forked was judged as that was done.
        return thread == slots[Slot.THREAD] or (
            not slots[Slot.LOANS] and os.path.exists(f"/proc/{self._worker}/task/{thread}")
        )

    def _is_denied(self, notice: seccomp.Notice, block: int) -> bool:
        """A test and an addition are only noted, so that whoever waits for a file can go on."""
        slots = self._board.slots
        if self._places_number != (number := slots[Slot.PLACES]):
            self._places, self._places_number = pickle.loads(self._board.places), number
        try:
            touches = [
                (use, name)
                for use, name in file_calls.uses_in(notice)
                if not (name.startswith("/") and self._places.include(name, use is Use.TEST))
                and not (use is Use.CHANGE and name in self._places.caches)
            ]
        except PermissionError:
            touches = [(Use.OPEN, "something that the kernel hides")]
        except OSError:  # The caller has gone, or its call is about to fail.
            return False
        if not touches or block != slots[Slot.BLOCK]:
            return False
        use, name = touches[0]
        if not slots[Slot.TOUCH]:
            text, self._first_touch = os.fsencode(name), time.monotonic()
            self._board.touch[: len(text)], slots[Slot.TOUCH] = text, len(text)
        if use in (Use.TEST, Use.ADD):
            return False
        slots[Slot.HAS_PASSED] |= time.monotonic() > self._first_touch + _DENYING
        return not slots[Slot.HAS_PASSED]
