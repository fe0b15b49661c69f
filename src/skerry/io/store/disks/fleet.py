"""All of a store's disks, asked at once."""

import itertools
import queue
import threading
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.protocol.terms import Procedure
from skerry.net.watchdog import Ticker

_T = TypeVar("_T")
_THREADS = 128  # they only wait, and a thousand disks should not take many turns

Call = tuple[Any, ...]  # a disk's name, a method, and its arguments


class Fleet:
    """It lasts for one operation, in which a disk that falls silent is not waited for again."""

    def __init__(
        self,
        addresses: Iterable[DiskAddress],
        own: str | None = None,
        silent: set[str] | None = None,  # shared with the operation's earlier fleets
        check: Callable[[], object] = lambda: None,  # may raise, to end a wait for `each`
    ) -> None:
        self.addresses = {address.name: address for address in addresses}
        self.errors: dict[str, OSError] = {}  # each disk's latest
        self._own, self.check = own, check
        self._open: dict[str, Any] = {}
        self.silent = set[str]() if silent is None else silent

    def call(self, disk: str, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        if disk not in self.addresses:
            raise ConnectionError("it is not among the machines")
        if disk in self.silent:
            raise TimeoutError("it does not answer")
        try:
            if disk not in self._open:
                self._open.setdefault(disk, self.addresses[disk].open(own=disk == self._own))
            return self._open[disk].call(method, *arguments, into=into)
        except OSError as error:
            self.errors[disk] = error.with_traceback(None)
            if isinstance(error, TimeoutError):
                self.silent.add(disk)
            raise

    def each(self, calls: Sequence[Call]) -> list[Any]:
        """The result of each call, or its `OSError`."""
        return in_parallel(lambda call: self.call(*call), calls, waiting=self.check)

    def ask(self, disks: Sequence[str], method: str, *arguments: Any) -> dict[str, Any]:
        """The answers of those that did as they were asked."""
        results = self.each([(disk, method, *arguments) for disk in disks])
        return {d: result for d, result in zip(disks, results) if not isinstance(result, OSError)}

    def run(self, procedure: Procedure[_T]) -> _T:
        try:
            disks, method, arguments = next(procedure)
            while True:
                disks, method, arguments = procedure.send(self.ask(disks, method, *arguments))
        except StopIteration as end:
            result: _T = end.value
            return result

    def troubles(self) -> str:
        return "".join(f"\n  {disk}: {error}" for disk, error in sorted(self.errors.items())[:8])

    def close(self) -> None:
        for disk in list(self._open.values()):
            disk.close()


def attended(call: Callable[[], _T], look: Callable[[], object], every: int) -> _T:
    """Make a call, and `look` every few seconds until it ends. If that raises, leave it behind."""
    seconds = itertools.count(1)
    (result,) = in_parallel(lambda _: call(), [0], 1, lambda: next(seconds) % every or look())
    if isinstance(result, OSError):
        raise result
    return result


def in_parallel(
    function: Callable[[Any], Any],
    items: Iterable[Any],
    threads: int = _THREADS,
    waiting: Callable[[], object] = lambda: None,
) -> list[Any]:
    """Each item's result or `OSError`. `waiting` is called every second, and may raise.

    The threads are daemons, so that a stuck disk cannot keep a process from ending.
    """
    todo = deque(enumerate(items))
    results: list[Any] = [None] * len(todo)
    done: queue.SimpleQueue[tuple[int, Any]] = queue.SimpleQueue()

    def work() -> None:
        while True:
            try:
                index, item = todo.popleft()
            except IndexError:
                return
            try:
                done.put((index, function(item)))
            except Exception as error:
                done.put((index, error))

    for _ in range(min(threads, len(results))):
        threading.Thread(target=work, name="skerry-store", daemon=True).start()
    try:
        left, ticker = len(results), Ticker()
        while left:
            if ticker.tick():  # though results keep coming, as they may for minutes
                waiting()
            try:
                index, result = done.get(timeout=ticker.remaining())
            except queue.Empty:
                continue
            if isinstance(result, Exception) and not isinstance(result, OSError):
                raise result
            results[index], left = result, left - 1
    finally:
        todo.clear()
    return results
