"""Testing MPI's own link to a rank that is computing, which no kernel answers for.

A rank that waits sends an empty message to those it waits for, and any rank takes such messages
whenever it has a turn. Silence alone proves nothing, since one long call may hold the GIL. So each
rank also reports its turns, and the driver blames only a silence that outlasts many of them.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

# Told at each turn of the oldest call that has had no echo: to whom, and its number, or else 0.
OnTurn = Callable[[int, int], None]


class Pings:
    """`comm` is for this alone, as a transfer receives any tag. The caller holds MPI's lock."""

    def __init__(self, comm: Any, places: Sequence[int], on_turn: OnTurn) -> None:
        self._comm, self._places, self._on_turn = comm, places, on_turn
        self._listening = comm.Irecv(bytearray())
        self._calls: dict[int, tuple[int, Any]] = {}  # by peer, the oldest first
        self._count = 0

    def call(self, peers: Iterable[int]) -> None:
        """The send is synchronous, so its receipt is the echo."""
        for peer in peers:
            if peer not in self._calls:
                self._count += 1
                self._calls[peer] = self._count, self._comm.Issend(b"", self._places[peer])

    def take_turn(self) -> None:
        while self._listening.Test():
            self._listening = self._comm.Irecv(bytearray())
        for peer, (number, request) in list(self._calls.items()):
            if not request.Test():
                self._on_turn(peer, number)
                return
            del self._calls[peer]
        self._on_turn(0, 0)
