"""Sending the next rounds of an exchange while this one is still being waited for.

What is sent ahead lies in the kernel's buffers. So the links stay busy while a worker packs and
unpacks a round, and whoever was held up by a lost packet or a slow peer soon catches up.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable

import numpy as np

from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.plan.rounds import Rounds
from skerry.worker.context import Worker
from skerry.worker.copying import contiguous

AHEAD = 2  # rounds


def make_links(worker: Worker, rounds: Rounds) -> None:
    """Call the peers of later phases, since nothing can be offered without a link. Handshakes take
    memory, so only those of one phase are made at a time."""
    phases = rounds.phase_by_peer(worker.mesh, worker.rank)
    strangers = [list[int]() for _ in range(rounds.phases)]
    for peer in peers(worker.mesh, rounds.axes, worker.rank):
        strangers[phases[peer]] += [peer] * (peer != worker.rank)
    for some in strangers:
        sends, receives = ([(peer, np.zeros(1)) for peer in some] for _ in range(2))
        with worker.uncounted():
            worker.transfer(sends, receives)


class Outbox:
    """The messages to one peer in some `rounds`. `views` gives those of a round, unpacked."""

    def __init__(
        self,
        worker: Worker,
        peer: int,
        rounds: range,
        views: Callable[[int], Iterable[np.ndarray]],
        pack: Callable[[np.ndarray], np.ndarray] = contiguous,
    ) -> None:
        self._worker, self._peer, self._views, self._pack = worker, peer, views, pack
        self._rounds = rounds  # that have not all gone
        self._gone = 0  # messages of the first of them
        self._left: deque[np.ndarray] | None = None  # and its others
        self._waits = False  # for that round, since its messages were refused and then dropped

    def due(self, index: int, ready: float = math.inf) -> list[Message]:
        """Offer all that can go without waiting, and return what is left for this round's transfer.
        Only the views of so many rounds are `ready` to be read."""
        stop = 0 if self._waits else min(ready, index + AHEAD + 1)
        while self._rounds and self._rounds[0] < stop and self._offer():
            self._next_round()
        if index not in self._rounds[:1]:
            if self._left and self._rounds.step > 1:  # Buffers are for the present phase's peers.
                self._left, self._waits = None, True
            return []
        sends = [(self._peer, self._pack(view)) for view in self._unsent()]
        self._next_round()
        return sends

    def _offer(self) -> bool:
        """Return whether all of the first round has gone."""
        left = self._unsent()
        while left:
            if self._rounds.step == 1:  # A message that is refused is then not packed again.
                left[0] = self._pack(left[0])
            if not self._worker.offer(self._peer, left[0]):
                return False
            left.popleft()
            self._gone += 1
        return True

    def _unsent(self) -> deque[np.ndarray]:
        if self._left is None:
            self._left = deque([*self._views(self._rounds[0])][self._gone :])
        return self._left

    def _next_round(self) -> None:
        self._rounds, self._gone, self._left, self._waits = self._rounds[1:], 0, None, False
