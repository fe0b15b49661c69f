"""Sending the next rounds of an exchange while this one is still being waited for.

Among hundreds of links some packet is lost in every round, and all would wait for it to be sent
again. What is sent ahead lies in the kernel's buffers, so whoever was held up soon catches up.
"""

from collections import Counter
from collections.abc import Callable, Iterator

import numpy as np

from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.plan.rounds import Rounds
from skerry.worker.context import Worker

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

    def __init__(self, worker: Worker, peer: int, messages: Iterator[tuple[int, np.ndarray]]):
        """Each message comes with its round, and is packed only when it is the next."""
        self._worker, self._peer, self._messages = worker, peer, messages
        self._next, self._is_full = next(messages, None), False

    def due(self, index: int) -> list[Message]:
        """What is left for this round's transfer, once all that can go without waiting has gone."""
        while self._next and self._next[0] <= index + AHEAD and not self._is_full:
            if self._worker.offer(self._peer, self._next[1]):
                self._next = next(self._messages, None)
            else:
                self._is_full = True
        sends = []
        while self._next and self._next[0] == index:
            sends.append((self._peer, self._next[1]))
            self._next, self._is_full = next(self._messages, None), False
        return sends
