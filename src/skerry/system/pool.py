"""A pool of threads that a process does not wait for as it ends, as it does for Python's own."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from skerry.system.threads import in_background


class Pool:
    """Calls start in order. A thread ends as soon as none is waiting, so it needs no closing."""

    def __init__(self, threads: int) -> None:
        self._spare, self._lock = threads, threading.Lock()
        self._waiting = deque[tuple[Future[Any], Callable[..., Any], tuple[Any, ...]]]()

    def submit(self, function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        future = Future[Any]()
        with self._lock:
            self._waiting.append((future, function, arguments))
            if self._spare:
                in_background(self._work)
                self._spare -= 1
        return future

    def _work(self) -> None:
        while True:
            with self._lock:
                if not self._waiting:
                    self._spare += 1
                    return
                call = self._waiting.popleft()
            _run(*call)
            del call


def _run(future: Future[Any], function: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)
