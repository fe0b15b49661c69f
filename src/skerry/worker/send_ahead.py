"""Sending the next rounds of an exchange while this one is still being waited for.

Among hundreds of links some packet is lost in every round, and all would wait for it to be sent
again. What is sent ahead lies in the kernel's buffers, so whoever was held up soon catches up.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterator

import numpy as np

from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.plan.rounds import Rounds
from skerry.worker.context import Worker
from skerry.worker.copying import contiguous

AHEAD = 2  # rounds. There must be more phases, so that no peer has two rounds in flight

Messages = Callable[[int], Iterator[tuple[int, list[np.ndarray]]]]  # a round's, for each peer


class SendAhead:
    def __init__(self, worker: Worker, rounds: Rounds) -> None:
        self._worker, self._rounds = worker, rounds.total
        phases = rounds.phase_by_peer(worker.mesh, worker.rank)
        self._strangers = [list[int]() for _ in range(rounds.phases)]
        for peer in peers(worker.mesh, rounds.axes, worker.rank):
            self._strangers[phases[peer]] += [peer] * (peer != worker.rank)
        self.gone = Counter[int]()  # by peer: how many of its next messages need not be sent again

    def before_round(self, index: int, messages: Messages) -> None:
        self._make_links()
        for later in range(index + AHEAD if index else 0, min(index + AHEAD + 1, self._rounds)):
            for peer, parts in messages(later):
                for part in parts:
                    if not self._worker.offer(peer, part):
                        break
                    self.gone[peer] += 1

    def _make_links(self) -> None:
        """Nothing can be offered to a peer that has never been called. Handshakes take memory, so
        only those of one phase are made at a time."""
        phases, self._strangers = self._strangers, []
        for strangers in phases:
            sends, receives = ([(peer, np.zeros(1)) for peer in strangers] for _ in range(2))
            with self._worker.uncounted():
                self._worker.transfer(sends, receives)


class Outbox:
    """For a peer that is sent something in every round. Its link never runs dry between two."""

    def __init__(self, worker: Worker, peer: int, views: list[tuple[int, np.ndarray]]) -> None:
        """Each comes with its round, and is packed only when it is the next to go."""
        self._worker, self._peer, self._views = worker, peer, deque(views)
        self._refused: np.ndarray | None = None  # the first of them, packed

    def due(self, index: int, ready: int) -> list[Message]:
        """What is left for a round's transfer, once all that can go without waiting has gone. Only
        the views of so many rounds are `ready` to be read."""
        views, sends = self._views, []
        while views and views[0][0] < min(ready, index + AHEAD + 1) and self._refused is None:
            if self._worker.offer(self._peer, data := contiguous(views[0][1])):
                views.popleft()
            else:
                self._refused = data
        while views and views[0][0] == index:
            data = contiguous(views[0][1]) if self._refused is None else self._refused
            sends.append((self._peer, data))
            views.popleft()
            self._refused = None
        return sends
