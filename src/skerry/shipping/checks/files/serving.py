"""The watcher's own process, which notes each held call of a worker's and then lets it through."""

import contextlib
import functools
import itertools
import mmap
import os
import pickle
import select
import signal
import socket
import time
from enum import IntEnum

from skerry.shipping.checks.files.log import Block, Entries, checksum_of, ctime_of, forget_checksums
from skerry.system import file_calls, seccomp
from skerry.system.file_calls import Use

BOARD_SIZE = 2**16  # bytes
_MOST_ENTRIES = 10_000


class Slot(IntEnum):
    """Of the memory that it shares with its worker, so that most blocks cost no message."""

    APPLICATION = 0  # whose block is running, plus one
    HAS_NEWS = 1
    LISTS_CODE = 2  # the thread that is about to list a folder for Python's imports
    CALLS = 3  # of the function, which a block may call for each of its lines
    END_OF_OURS = 4
    OURS = 5  # From here on are the worker's own threads, which serve no function.


def main() -> None:
    if os.fork():  # It becomes the agent's child, so a function that waits for its own can return.
        os._exit(0)
    for number in signal.SIGINT, signal.SIGTERM:  # The worker must be the one to report these.
        signal.signal(number, signal.SIG_IGN)
    os.chdir("/")
    link = socket.socket(fileno=0)
    with contextlib.suppress(ConnectionError, ValueError):  # The worker has ended.
        memory, _, agent = socket.recv_fds(link, 1, 3)[1]
        board = memoryview(mmap.mmap(memory, BOARD_SIZE)).cast("q")
        link.sendall(b".")
        (listener,) = socket.recv_fds(link, 1, 1)[1]
        _Server(listener, board, socket.socket(fileno=agent)).serve(link)


@functools.lru_cache(maxsize=1024)
def _first_change_by(application: int) -> int:
    return time.time_ns()


class _Server:
    def __init__(self, listener: int, board: memoryview, agent: socket.socket) -> None:
        self._listener, self._board, self._agent = listener, board, agent
        self._block, self._application = Block(self._report), 0
        self._listing_code, self._calls = set[int](), 0  # The first are threads.

    def serve(self, link: socket.socket) -> None:
        seccomp.answer_on_the_callers_core(self._listener)
        poller = select.poll()
        for descriptor in self._listener, link.fileno():
            poller.register(descriptor, select.POLLIN)
        while True:
            for descriptor, events in poller.poll():
                if descriptor == self._listener and events & select.POLLIN:
                    self._answer()
                elif descriptor == self._listener or not link.recv(1):
                    return
                else:
                    ended, self._block = self._block, Block(self._report)
                    self._board[Slot.HAS_NEWS] = 0
                    link.sendall(pickle.dumps(ended.end()))

    def _answer(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # The call was taken back.
            notice, board = seccomp.receive(self._listener), self._board
            application = board[Slot.APPLICATION]
            if application and notice.thread not in board[Slot.OURS : board[Slot.END_OF_OURS]]:
                if application != self._application:
                    self._application = application
                    forget_checksums()
                if board[Slot.CALLS] != self._calls:
                    self._calls = board[Slot.CALLS]
                    self._block.end_call()
                board[Slot.HAS_NEWS] = 1
                try:
                    self._note(notice)
                except PermissionError:
                    self._block.note_blindness()
                except OSError:  # The caller has gone, or its call is about to fail.
                    pass
            seccomp.let_through(self._listener, notice)

    def _report(self, folder: str) -> None:
        """Tell the driver what a folder has, before a function first changes it. Only its ctime
        dates an absence, and the log that explains the next one would be lost with the worker."""
        from skerry.net.wire import frame

        if (since := ctime_of(folder)) < _first_change_by(application := self._application - 1):
            with contextlib.suppress(OSError), os.scandir(folder) as entries:
                names = [checksum_of(x.name) for x in itertools.islice(entries, _MOST_ENTRIES)]
                if len(names) < _MOST_ENTRIES and ctime_of(folder) == since:
                    self._agent.sendall(
                        frame(Entries(application, os.fsencode(folder), since, names))
                    )

    def _note(self, notice: seccomp.Notice) -> None:
        thread = notice.thread
        for use, path, follows in file_calls.uses_in(notice):
            if use is Use.OPEN:
                self._listing_code.discard(thread)
                if self._board[Slot.LISTS_CODE] == thread:
                    self._board[Slot.LISTS_CODE] = 0
                    self._listing_code.add(thread)
            is_code = use is Use.LIST and thread in self._listing_code
            has_name = path.startswith("/") and not path.endswith(" (deleted)/")
            if use is Use.CONNECT or (has_name and not is_code):
                self._block.note(use, path, follows, thread)
