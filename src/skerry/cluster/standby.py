"""A worker's part in failover: as one that may be replaced, a survivor, or a replacement."""

import contextlib
import threading
from collections.abc import Callable, Collection

from skerry.cluster.messages import Failed, Fenced, Handover, Promote, Work
from skerry.net.channel import Channel
from skerry.net.logged import LoggedTransport
from skerry.net.transport import Endpoint, LinkBroke
from skerry.net.wire import frame
from skerry.system.threads import in_background
from skerry.worker.context import Worker
from skerry.worker.repeating import BLANK, Note, Repeater


class Standby:
    """`aside` is a second link to the agent, to which a thread attends while batches run."""

    def __init__(
        self,
        worker: Worker,
        transport: LoggedTransport,
        generation: int,
        aside: Channel,
        report: Callable[[LinkBroke], Failed],
    ) -> None:
        self._worker, self._transport, self._generation = worker, transport, generation
        self._aside, self._report, self._lock = aside, report, threading.Lock()
        self._repeater = Repeater(worker, transport)
        transport.sockets.on_break = self._report_break
        in_background(self._attend)

    def hear(self, order: Promote | Handover) -> None:
        """These come between batches, so that no later one can begin before they are known."""
        if isinstance(order, Promote):
            self._transport.promote(order.workers)
            return
        rank = self._worker.rank
        self._repeater.heard = {k: choice for sender, k, choice in order.choices if sender == rank}
        self._transport.owe([(peer, x) for sender, peer, x in order.tallies if sender == rank])

    def begin(self, work: Work) -> None:
        self._worker.repeater = self._repeater if work.epoch else None
        self._transport.begin_batch(work.number, work.epoch)
        self._repeater.begin(
            None if work.notes is None else work.notes.get(self._worker.rank, BLANK)
        )

    def end(self, held: Collection[int]) -> dict[int, Note]:
        """Given the names of the values that are left, it gives the notes for `Done`."""
        note = self._repeater.end(held) if self._worker.repeater else BLANK
        return {} if note == BLANK else {self._worker.rank: note}

    def _attend(self) -> None:
        with contextlib.suppress(OSError):  # The agent has ended, and so will this worker.
            while True:
                for order in self._aside.receive(Promote):
                    promoted = max(x.generation for x in order.workers.values())
                    taken = self._transport.promote(order.workers)
                    self._tell(Fenced(promoted, self._worker.rank, self._generation, *taken))

    def _report_break(self, peer: Endpoint, error: LinkBroke) -> bool:
        if may_wait := self._transport.has_log:
            self._tell(self._report(error)._replace(about=(peer.machine, peer.generation)))
        return may_wait

    def _tell(self, message: Fenced | Failed) -> None:
        with self._lock:
            self._aside.send(frame(message))
