"""The socket transport, made to outlive a peer: sender-based message logging.

All that goes to another machine is logged first, and all that comes from one is tallied. While
either end of a link is a replacement that is still repeating batches, nothing is sent on it. Each
end takes its messages from the other's log instead. Both change back at the same batch.
"""

import threading
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np

from skerry.errors import MeshError
from skerry.net import feeds, seal
from skerry.net.message_log import MessageLog, Tally
from skerry.net.sockets import SocketTransport
from skerry.net.transport import Endpoint, Message, OnWait, Peers, Tag
from skerry.system.log_file import LogFile
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK
from skerry.units import MiB

Choice = tuple[int, int, bytes]  # a rank, an instruction's sequence, and what it chose there

IN_FLIGHT = 64  # more batches than can be unfinished
# Logging takes about a second for 1.5 GB. So a worker logs only this much, and so much more for
# each second of its work. A job that does little but move its arrays then goes without.
_ALLOWANCE, _RATE = 256 * MiB, 45e6


class LoggedTransport:
    """Logs and tallies begin afresh with each *epoch*. In epoch 0 there are none.

    `worked` gives the seconds for which this worker has had something to do.
    """

    def __init__(
        self,
        connect: Callable[[Callable[[seal.Opened], object]], SocketTransport],
        peers: Peers,
        on_wait: OnWait,
        new_file: Callable[[], LogFile],
        worked: Callable[[], float],
    ) -> None:
        self._endpoints = list(peers.endpoints)
        self._peers = peers._replace(endpoints=self._endpoints)
        self._on_wait, self._new_file = on_wait, new_file
        self._worked, self._logged = worked, 0  # bytes, in all epochs
        self._news = threading.Condition(threading.Lock())
        self._batch = self._epoch = 0
        self._newest = 0  # of the epochs
        self._repeated = max(x.repeats for x in peers.endpoints)  # by any replacement
        self.log: MessageLog | None = None
        self._why_dropped = ""
        self._tallies = defaultdict[int, Tally](Tally)
        self._feeds: dict[int, feeds.Feed] = {}
        self._owed: dict[int, list[Tally]] = {}
        self.hears_choices = False  # in the running transfer
        self._choices = deque[tuple[int, Choice]]()  # that peers have made, each with its batch
        self.sockets = connect(self._admit)

    @property
    def is_repeating(self) -> bool:
        """Whether an earlier worker of this rank may have begun the running batch."""
        return self._batch <= self._endpoints[self._peers.rank].repeats

    @property
    def has_log(self) -> bool:
        """One that has given way, or has failed a read, is dropped only at the next message."""
        return bool((log := self.log) and log.file.is_readable)

    @property
    def why_no_log(self) -> str:
        """Where this epoch's log was and why it has been lost, or "" if it has not."""
        if self.has_log:
            return ""
        return _explained(log.file.error, log) if (log := self.log) else self._why_dropped

    def begin_batch(self, number: int, epoch: int) -> None:
        self._batch = number
        if epoch != self._epoch:
            with self._news:
                self._drop_log()
                self._tallies.clear()
                self._epoch, self._newest = epoch, max(epoch, self._newest)
                try:
                    self.log = MessageLog(self._new_file()) if epoch else None
                except OSError as error:  # There is no disk for it.
                    self.log, self._why_dropped = None, _explained(error, None)
        while self._choices and self._choices[0][0] < number - IN_FLIGHT:
            self._choices.popleft()

    def end_batch(self) -> None:
        for peer in [x for x in self._feeds if not self._is_fed(x, self._batch + 1)]:
            self._feeds.pop(peer).close()
        if self._owed and self._batch >= self._endpoints[self._peers.rank].repeats:
            raise MeshError(f"the lost worker had sent rank {min(self._owed)} more than this one")

    def promote(self, endpoints: Mapping[int, Endpoint]) -> tuple[dict[int, Tally], list[Choice]]:
        """Take nothing more from these ranks' earlier workers, and give what has been taken. Any
        thread may call it, and more than once."""
        with self._news:
            ours = self._endpoints
            newer = {k: x for k, x in endpoints.items() if x.supersedes(ours[k])}
            for rank, endpoint in newer.items():
                ours[rank] = endpoint
            self._repeated = max(x.repeats for x in ours)
            self.sockets.replace(newer)
            tallies = {rank: self._tallies[rank] for rank in endpoints if rank in self._tallies}
            return tallies, [choice for _, choice in self._choices.copy() if choice[0] in endpoints]

    def owe(self, tallies: Sequence[tuple[int, Tally]]) -> None:
        """These peers have had so much from this rank. It must send the same, as its earlier worker
        may have sent blanks for values that it failed to compute, and nobody else knows of that."""
        for peer, tally in sorted(tallies, reverse=True):
            self._owed.setdefault(peer, []).append(tally)
        for peer in list(self._owed):
            self._compare(peer)

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        if not self._epoch:
            self.sockets.note_replacements()
            return self.sockets.transfer(tag, sends, receives)
        for peer, data in sends:
            self._keep(peer, tag, data)
        direct = sends, receives
        with self._news:
            self.sockets.note_replacements()
            if self._batch <= self._repeated:
                direct = self._unfed(sends), self._unfed(receives)
                for peer in (x for x, _ in receives if self._is_fed(x, self._batch)):
                    self._feed(peer).call_ahead()
        self.sockets.transfer(tag, *direct)
        for peer, into in receives:
            if not self._peers.is_near(peer):
                self._take(peer, tag, into.reshape(-1, copy=False).view(np.uint8))

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        with self._news:
            self.sockets.note_replacements()
            if self._is_fed(peer, self._batch):
                return False
        if has_gone := self.sockets.offer(tag, peer, data):
            self._keep(peer, tag, data)
        return has_gone

    def _is_fed(self, peer: int, batch: int) -> bool:
        if batch > self._repeated or self._peers.is_near(peer):
            return False
        return batch <= max(self._endpoints[x].repeats for x in (peer, self._peers.rank))

    def _unfed(self, messages: Sequence[Message]) -> Sequence[Message]:
        return [x for x in messages if not self._is_fed(x[0], self._batch)]

    def _take(self, peer: int, tag: Tag, into: np.ndarray) -> None:
        """A message counts only if its sender still has the rank as it is tallied."""
        while True:
            sender, before = self._endpoints[peer], self._tallies.get(peer, Tally())
            if not self._is_fed(peer, self._batch):
                after, is_fed = before.after(into), False
            else:
                after, is_fed = self._feed(peer).receive(tag, into, before), True
            with self._news:
                if sender is self._endpoints[peer] and is_fed == self._is_fed(peer, self._batch):
                    self._tallies[peer] = after
                    if self.hears_choices:
                        self._choices.append((self._batch, (peer, tag.sequence, into.tobytes())))
                    return
            self._feed(peer).close()

    def _feed(self, peer: int) -> feeds.Feed:
        if peer not in self._feeds:
            on_wait = partial(self._on_wait, peer)
            self._feeds[peer] = feeds.Feed(self._peers, peer, self._epoch, on_wait)
        return self._feeds[peer]

    def _keep(self, peer: int, tag: Tag, data: np.ndarray) -> None:
        if self._peers.is_near(peer):
            return
        try:
            if self.log:
                beyond = self._logged + data.nbytes - _ALLOWANCE
                if beyond > 0 and self._batch > self._repeated and beyond > _RATE * self._worked():
                    raise OSError("the job moves so much data that logging it would cost too much")
                self._logged += 0 if self.is_repeating else data.nbytes
                self.log.append(peer, tag, np.ascontiguousarray(data).reshape(-1).view(np.uint8))
        except OSError as error:  # That costs replacements, and never the job.
            with self._news:
                self._why_dropped = _explained(error, self.log)
                self._drop_log()
        with self._news:
            self._news.notify_all()
        if peer in self._owed:
            self._compare(peer)

    def _compare(self, peer: int) -> None:
        if not (log := self.log) and self._epoch:
            raise MeshError("a replacement has not been able to keep its messages")
        owed = self._owed[peer]
        while log and owed and owed[-1].messages <= log.count(peer):
            if (tally := owed.pop()) != log.tally(peer, tally.messages):
                raise MeshError(f"the lost worker had sent rank {peer} other values than this one")
        if not owed:
            del self._owed[peer]

    def _drop_log(self) -> None:
        if self.log:
            self.log.file.close()
        self.log = None
        self._news.notify_all()

    def _admit(self, opened: seal.Opened) -> None:
        in_background(feeds.serve, opened, self._peers, self._await_message)

    def _await_message(
        self, epoch: int, peer: int, number: int, poll: Callable[[], None]
    ) -> MessageLog | None:
        with self._news:
            while True:
                log = self.log if epoch == self._epoch and self.has_log else None
                if log.count(peer) > number if log else epoch <= self._newest:
                    return log
                if not self._news.wait(TICK):
                    poll()


def _explained(error: OSError | None, log: MessageLog | None) -> str:
    text = f" in {log.file.folder}: {error}" if log else f": {error}"
    return text.encode(errors="backslashreplace").decode()  # A folder's name need not be UTF-8.
