"""All of a store's disks, asked at once."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.protocol.terms import Procedure
from skerry.net.threads import in_parallel

_T = TypeVar("_T")

Call = tuple[Any, ...]  # a disk's name, a method, and its arguments


class Fleet:
    """It lasts for one operation, in which a disk that falls silent is not waited for again."""

    def __init__(
        self, addresses: Iterable[DiskAddress], check: Callable[[], object] = bool
    ) -> None:
        self.addresses: dict[str, DiskAddress] = {}
        self.check = check  # may raise, to end a wait for `each`
        self.errors: dict[str, OSError] = {}  # each disk's latest
        self._open: dict[str, Any] = {}
        self.silent = set[str]()
        self.add(addresses)

    def add(self, addresses: Iterable[DiskAddress]) -> None:
        self.addresses = self.addresses | {address.name: address for address in addresses}

    def call(self, disk: str, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        if disk not in self.addresses:
            raise ConnectionError("it is not among the machines")
        if disk in self.silent:
            raise TimeoutError("it does not answer")
        try:
            if disk not in self._open:
                self._open.setdefault(disk, self.addresses[disk].open())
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
