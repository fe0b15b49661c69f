"""All of a store's disks, asked at once."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

from skerry.io.store.disks.link import MANY, DiskAddress, Links
from skerry.io.store.disks.stragglers import LAG, USUAL_LAG, StragglerCutoff
from skerry.io.store.format.keys import BUCKETS
from skerry.io.store.protocol import reconfiguration
from skerry.io.store.protocol.terms import Document, Procedure
from skerry.net.connections import address_of, needs_no_look_up
from skerry.system.threads import in_background, in_parallel
from skerry.system.watchdog import TICK

_T = TypeVar("_T")
_View = TypeVar("_View", reconfiguration.View, reconfiguration.View | None)

Call = tuple[Any, ...]  # a disk's name, a method, and its arguments
_VOTES = "reserve", "put_manifest", "accept", "pin"  # writes that not every voter need take
_MOMENT = 2.0  # seconds for a disk that has been silent to show that it is back


class DiskPool:
    """It lasts for one operation. A disk that falls silent is left out of the rest of it, unless
    the operation cannot do without it, and says so by `ask_again`."""

    def __init__(
        self,
        addresses: Iterable[DiskAddress],
        check: Callable[[], object] = bool,
        links: Links | None = None,
    ) -> None:
        self.addresses: dict[str, DiskAddress] = {}
        self.machines: dict[str, str] = {}  # of each disk; one that is left out has its own
        self._kernels: dict[str, str] = {}  # at each address
        self.check = check  # may raise, to end a wait for `each`
        self.errors: dict[str, OSError] = {}  # each disk's latest
        self._open: dict[str, Any] = {}
        self._links, self._owns_links = links or Links(), not links
        self._hurries: dict[str, StragglerCutoff] = {}  # by method
        self.linger = math.inf  # seconds; see `skipping_stragglers`
        self.late = set[str]()  # those of the silent that were only left behind
        # The voters, and how many of them a hurried operation needs if the others lag.
        self.quorum: tuple[Sequence[str], int] = (), 0
        self._lag = 0.0
        self.patience = 0.0
        self.silent = set[str]()
        # Since when, and in which method. A stuck disk may still answer the others.
        self._silences: dict[str, tuple[float, str]] = {}
        self._refusals: dict[str, float] = {}  # since when each server has taken no connection
        self.unlisted: Sequence[str] = ()  # hosts that should have a disk, and have not shown one
        self._surveyed: dict[str, str | None] = {}  # where each disk was at the latest survey
        self.relist(addresses)

    def relist(self, addresses: Iterable[DiskAddress]) -> None:
        """These are the disks now. What is known of one that has moved or gone is forgotten."""
        before, self.addresses = self.addresses, {address.name: address for address in addresses}
        hosts = {x.name: x.server[0] for x in self.addresses.values() if x.server}
        if unknown := {host for host in hosts.values() if not needs_no_look_up(host)}:
            in_parallel(address_of, unknown, len(unknown), self.check)  # DNS may be silent.
        hosts = {disk: address_of(host) for disk, host in hosts.items()}
        # Disks that are all on one computer stand in for machines.
        self.machines = hosts if len(set(hosts.values())) > 1 else {}
        for disk in (x for x in before if before[x] != self.addresses.get(x)):
            self.silent.discard(disk)
            self.errors.pop(disk, None)
            self._open.pop(disk, None)

    def machine_of(self, disk: str) -> str:
        address = self.machines.get(disk, disk)
        return self._kernels.get(address, address)

    def note_kernels(self, voter_states: Mapping[str, Document]) -> None:
        """Containers have addresses of their own, but are lost with the host that they share."""
        kernels = {
            self.machines.get(disk, ""): x["kernel"]
            for disk, x in voter_states.items()
            if "kernel" in x
        }
        if len(set(kernels.values())) > 1:  # Otherwise they stand in for machines.
            self._kernels = self._kernels | kernels

    def count_machines(self, disks: Iterable[str]) -> int:
        """Copies are counted so, since the disks of one machine are lost together."""
        return len({self.machine_of(disk) for disk in disks})

    def pass_over(self, disks: Iterable[str], since: Mapping[str, float] | None = None) -> None:
        """These were silent before this operation began, so it first tries to do without them."""
        for disk in disks:
            self.silent.add(disk)
            self._silences.setdefault(disk, (since[disk] if since else time.monotonic(), "seat"))
            self.errors[disk] = TimeoutError("it does not answer")

    def still_silent(self) -> dict[str, float]:
        """Since when each server has been silent, for the next attempt's `pass_over`."""
        back = self._back(x for x in self.addresses.values() if x.server)
        since = self._silences.copy()
        return {disk: since[disk][0] for disk in (self.silent - back) & since.keys()}

    def try_reading(self) -> None:
        """A bucket that refuses writes is retried until it counts as silent, but may be read."""
        buckets = [x for x in self.addresses.values() if x.where.startswith(BUCKETS)]
        self.silent -= self._back(buckets)

    def _back(self, addresses: Iterable[DiskAddress]) -> set[str]:
        """Those of these disks that have been silent, and now answer a read within a moment."""

        def probe(address: DiskAddress) -> None:
            with contextlib.suppress(OSError), contextlib.closing(address.open()) as link:
                link.call("seat")
                back.add(address.name)

        back, end = set[str](), time.monotonic() + _MOMENT
        for thread in [in_background(probe, x) for x in addresses if x.name in self.silent]:
            thread.join(max(0.0, end - time.monotonic()))
        return back.copy()

    def may_wake(self, patience: float) -> set[str]:
        """The servers that have been silent for less than `patience` seconds."""
        now, since = time.monotonic(), self._silences.copy()
        return {disk for disk in self.silent & since.keys() if now - since[disk][0] < patience}

    def may_restart(self, patience: float) -> bool:
        """Whether a server has been down for less than `patience` seconds."""
        now, since = time.monotonic(), self._refusals.copy()
        return any(now - since[disk] < patience for disk in since.keys() & self.addresses.keys())

    def ask_again(self, patience: float) -> bool:
        """Stop leaving out those that `may_wake`."""
        self.silent -= (disks := self.may_wake(patience))
        return bool(disks)

    def depend_on_all(self, patience: float) -> None:
        """From now on no disk can be spared, so each call waits this long for one that pauses."""
        self.patience, self._open = patience, {}

    def skipping_stragglers(
        self, method: str, is_enough: Callable[[dict[str, Any]], bool]
    ) -> contextlib.AbstractContextManager[StragglerCutoff]:
        """Meanwhile a disk counts as silent if it is `linger` behind enough others' answers."""
        return self._using(method, StragglerCutoff(self.linger, is_enough))

    @contextlib.contextmanager
    def _using(self, method: str, cutoff: StragglerCutoff) -> Iterator[StragglerCutoff]:
        if self.linger < math.inf:
            self._hurries[method] = cutoff
        try:
            yield cutoff
        finally:
            self._hurries.pop(method, None)
            self.late |= cutoff.left

    @contextlib.contextmanager
    def doubting(self, disks: Callable[[], Iterable[str]]) -> Iterator[None]:
        """Ask these disks at each tick meanwhile, so that a silence is known before it matters."""

        def ask() -> None:
            while not ended.wait(TICK):
                in_parallel(lambda disk: self.call(disk, "seat"), disks())

        ended = threading.Event()
        try:
            in_background(ask)
            yield
        finally:
            ended.set()

    def forgive_the_late(self) -> None:
        late, self.late = self.late, set()
        for disk in late:
            self.silent.discard(disk)
            self._silences.pop(disk, None)
            self.errors.pop(disk, None)

    def call(self, disk: str, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        if disk not in self.addresses:
            raise ConnectionError("it is not among the machines")
        if disk in self.silent:
            raise TimeoutError("it does not answer")
        began = time.monotonic()
        try:
            if (link := self._open.get(disk)) is None:
                address = self.addresses[disk]
                link = self._links.to(address, self.patience) if address.server else address.open()
                link = self._open.setdefault(disk, link)
            call = partial(link.call, method, *arguments, into=into)
            result = (
                cutoff.wait_for(disk, call) if (cutoff := self._hurries.get(method)) else call()
            )
        except OSError as error:
            self.errors[disk] = error.with_traceback(None)
            if isinstance(error, TimeoutError):
                self.silent.add(disk)
                if self.addresses[disk].server:  # A folder or a bucket has had all its time.
                    self._silences.setdefault(disk, (began, method))
            elif isinstance(error, ConnectionError) and self.addresses[disk].server:
                self._refusals.setdefault(disk, began)
            raise
        self._refusals.pop(disk, None)
        # No stuck disk holds up the list of disks, so any answer ends a silence that began there.
        if self._silences.get(disk, (0, ""))[1] in (method, "disks"):
            self._silences.pop(disk, None)
        return result

    def each(self, calls: Sequence[Call]) -> list[Any]:
        """The result of each call, or its `OSError`."""
        return in_parallel(lambda call: self.call(*call), calls, waiting=self.check)

    def ask(self, disks: Sequence[str], method: str, *arguments: Any) -> dict[str, Any]:
        """The answers of those that did as they were asked."""
        calls = [(disk, method, *arguments) for disk in disks]
        voters, needed = self.quorum
        if method in _VOTES and self.linger < math.inf and disks == voters and needed < len(voters):
            cutoff = StragglerCutoff(
                max(USUAL_LAG, LAG - self._lag), lambda answers: len(answers) >= needed
            )
            with self._using(method, cutoff):
                results = self.each(calls)
            self._lag += cutoff.lag
        else:
            results = self.each(calls)
        return {d: result for d, result in zip(disks, results) if not isinstance(result, OSError)}

    def ask_many(
        self, method: str, asked: Mapping[str, Sequence[Sequence[Any]]]
    ) -> dict[str, list[Any]]:
        """Each disk's answers to its own list of arguments, with None for any that failed."""

        def ask(disk: str) -> list[Any]:
            answers: list[Any] = []
            while some := asked[disk][len(answers) : len(answers) + MANY]:
                try:
                    answers += self.call(disk, "many", method, some)
                except OSError:
                    answers += [None] * len(some)
            return answers

        return dict(zip(asked, in_parallel(ask, asked, waiting=self.check)))

    def survey(self, procedure: Procedure[_View]) -> _View:
        if view := _run(procedure, self.ask):
            self._surveyed = {
                disk: voter_state.get("at") for disk, voter_state in view.voter_states.items()
            }
        return view

    def run(self, procedure: Procedure[_T]) -> _T:
        return _run(procedure, self._ask_the_surveyed)

    def _ask_the_surveyed(self, disks: Sequence[str], method: str, *arguments: Any) -> Document:
        """A disk that has started since the survey, or been exchanged, is heard after another."""

        def is_known(disk: str) -> bool:
            at = replies[disk].get("at") if isinstance(replies[disk], dict) else None
            return disk in self._surveyed and at in (None, self._surveyed.get(disk))

        replies = self.ask(disks, method, *arguments)
        if not all(map(is_known, replies)):
            self.survey(reconfiguration.survey(sorted({*self._surveyed, *replies})))
        return {disk: replies[disk] for disk in filter(is_known, replies)}

    def troubles(self) -> str:
        return "".join(f"\n  {disk}: {error}" for disk, error in sorted(self.errors.items())[:8])

    def close(self) -> None:
        if self._owns_links:
            self._links.close()
        else:
            self._links.trim()


def _run(procedure: Procedure[_T], ask: Callable[..., dict[str, Any]]) -> _T:
    try:
        disks, method, arguments = next(procedure)
        while True:
            disks, method, arguments = procedure.send(ask(disks, method, *arguments))
    except StopIteration as end:
        result: _T = end.value
        return result
