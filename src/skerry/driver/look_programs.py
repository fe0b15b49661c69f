"""What the programs that a look starts, such as `rm` or `cdo`, may do to local files.

They are started by threads that have a seccomp filter, which they inherit. The kernel then holds
each of their calls that would change a file until the look's record has been asked. That takes
Linux 5.9, and elsewhere they run unwatched.
"""

import contextlib
import errno
import functools
import os
import re
import select
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any

from skerry.driver.look_files import WRITING, Files
from skerry.errors import PlanError
from skerry.ops.shipping import rehearsals

_PATIENCE = 100  # milliseconds
# Older kernels cannot hand over a file, nor say when a filter's last process has ended.
_IS_POSSIBLE = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (5, 9)


class Launcher:
    """It starts one look's programs. Its threads last as long as the look, since a program may end
    with the thread that started it."""

    def __init__(self, files: Files) -> None:
        self._files, self._pid, self._has_ended = files, os.getpid(), False
        self._watchers: list[threading.Thread] = []
        self._starts: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        self._idle, self._lock = threading.Semaphore(0), threading.RLock()

    def run(self, start: Callable[[], Any]) -> Any:
        if not _IS_POSSIBLE or self._pid != os.getpid():
            return start()
        with self._lock:
            if is_open := not self._has_ended:
                if not self._idle.acquire(blocking=False):  # `os.system` keeps its thread.
                    self._add_thread()
                self._starts.put((start, started := Future[Any]()))
        return started.result() if is_open else start()

    def end(self) -> None:
        if self._pid == os.getpid():
            with self._lock:
                self._has_ended = True
            for _ in self._watchers:
                self._starts.put(None)
            for watcher in self._watchers:
                watcher.join()

    def _add_thread(self) -> None:
        listener, name = Future[int](), "skerry-look"
        threading.Thread(None, self._serve, name, [listener], daemon=True).start()
        (watcher := threading.Thread(None, self._watch, name, [listener], daemon=True)).start()
        self._watchers.append(watcher)

    def _serve(self, listener: Future[int]) -> None:
        listener.set_result(rehearsals.hold_changes(WRITING))
        while task := self._starts.get():
            start, started = task
            try:
                finish = functools.partial(started.set_result, start())
            except BaseException as error:
                finish = functools.partial(started.set_exception, error)
            self._idle.release()
            finish()
            del task, start, started, finish  # A `Popen` must end when its owner drops it.

    def _watch(self, installed: Future[int]) -> None:
        if (listener := installed.result()) < 0:
            return
        poller, was_over = select.poll(), False
        poller.register(listener, select.POLLIN)
        try:
            while not was_over:
                was_over = self._has_ended
                for _, events in poller.poll(_PATIENCE):
                    if not events & select.POLLIN:
                        return
                    rehearsals.answer_change(listener, self._judge)
            # Such calls fail once nobody listens, and a daemon may outlive this process.
            with contextlib.suppress(OSError):
                command = [sys.executable, "-I", "-S", "-c", rehearsals.LET_ALL_PASS]
                nowhere = subprocess.DEVNULL
                subprocess.run(command, stdin=listener, stdout=nowhere, stderr=nowhere, cwd="/")
        finally:
            os.close(listener)

    def _judge(self, act: str, paths: list[str], flags: int) -> str | bool:
        try:
            return self._has_ended or self._files.for_program(act, paths, flags)
        except PlanError:
            self._files.warn(paths[0])
            raise OSError(errno.EROFS, "refused") from None
