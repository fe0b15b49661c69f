"""What the programs that a look starts, such as `rm` or `cdo`, may do to local files.

They are started by threads that have a seccomp filter, which they inherit. The kernel then holds
each of their calls that would change a file until the look's record has been asked. That takes
Linux 5.9, and elsewhere they run unwatched.
"""

import contextlib
import errno
import functools
import multiprocessing.util
import os
import pickle
import re
import select
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from skerry.driver.look_files import WRITING, Files
from skerry.errors import PlanError
from skerry.ops.shipping import rehearsals

_PATIENCE = 100  # milliseconds
# Older kernels cannot hand over a file, nor say when a filter's last process has ended.
_IS_POSSIBLE = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (5, 9)
_SUCCESSOR = """
import os, pickle, sys
sys.path[:], *arguments = pickle.load(sys.stdin.buffer)
if not os.fork():
    os.setsid()
    from skerry.driver.look_programs import judge_the_rest
    judge_the_rest(*arguments)
"""


class Launcher:
    """It starts one look's programs. Its threads last as long as those do, since a program may end
    with the thread that started it."""

    def __init__(self, files: Files, is_inherited: bool = False) -> None:
        self._files, self._pid, self._has_ended = files, 0, False
        if not is_inherited:
            self._begin()

    def _begin(self) -> None:
        self._watchers: list[threading.Thread] = []
        self._starts: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        self._idle, self._lock = threading.Semaphore(0), threading.RLock()
        self._pid = os.getpid()

    def run(self, start: Callable[[], Any]) -> Any:
        if not _IS_POSSIBLE:
            return start()
        if self._pid != os.getpid():  # A child process does not see the look end.
            self._begin()
            multiprocessing.util.Finalize(None, self.end, exitpriority=0)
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
        with contextlib.suppress(OSError):
            while Path("/proc/thread-self/children").read_bytes():
                time.sleep(1)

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
                    rehearsals.answer_change(listener, functools.partial(_judge, self._files))
            # Such calls fail once nobody listens, and a program may outlive this process.
            with contextlib.suppress(OSError):
                paths = [os.path.abspath(path) for path in sys.path]
                subprocess.run(
                    [sys.executable, "-I", "-c", _SUCCESSOR],
                    input=pickle.dumps((paths, listener, os.getsid(0), self._files.for_later())),
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    pass_fds=[listener],
                    cwd="/",
                )
        finally:
            os.close(listener)


def _judge(files: Files, thread: int, act: str, paths: list[str], flags: int) -> str | bool:
    try:
        return files.for_program(act, paths, flags)
    except PlanError:
        files.warn(paths[0])
        raise OSError(errno.EROFS, "refused") from None


def judge_the_rest(listener: int, session: int, record: dict[str, Any]) -> None:
    """Once the look has ended, a daemon may be serving real jobs. A program that has not left our
    session is taken to be finishing the look's work, and may change only files of its own."""
    vars(files := Files(True)).update(record)

    def judge(thread: int, *call: Any) -> str | bool:
        return os.getsid(thread) != session or _judge(files, thread, *call)

    (poller := select.poll()).register(listener, select.POLLIN)
    while poller.poll()[0][1] & select.POLLIN:
        rehearsals.answer_change(listener, judge)
