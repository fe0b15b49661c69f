"""Running several collectives as one: each round has a single transfer for all of them."""

from collections.abc import Generator, Sequence
from typing import Any

import numpy as np

from skerry.net.transport import Message
from skerry.units import KiB
from skerry.worker.context import Worker
from skerry.worker.padding import without_padding

# A collective yields what it sends and receives in each round, and returns its result. It yields
# in rounds that it sits out, too, so that both ends of a message have it in the same one.
Rounds = Generator[tuple[Sequence[Message], Sequence[Message]], None, np.ndarray]

_PACKED = 16 * KiB  # A peer's messages go as one if they have no more than this in all.


def together(worker: Worker, collectives: Sequence[Rounds]) -> list[np.ndarray]:
    results: list[Any] = [None] * len(collectives)
    while any(result is None for result in results):
        sends, receives = list[Message](), list[Message]()
        for k, collective in enumerate(collectives):
            try:
                sent, received = next(collective) if results[k] is None else ((), ())
                sends += sent
                receives += received
            except StopIteration as end:
                results[k] = end.value
        if len(collectives) == 1:
            worker.transfer(sends, receives)
        elif sends or receives:
            _transfer_packed(worker, sends, receives)
        sent = received = ()  # The next round may need their memory.
    return results


def _transfer_packed(worker: Worker, sends: list[Message], receives: list[Message]) -> None:
    outgoing, joined = list[Message](), dict[tuple[int, ...], np.ndarray]()
    for peer, lot in _lots(sends):
        if (key := tuple(map(id, lot))) not in joined:  # A tree's children all get the same.
            parts = (_bytes(without_padding(x)) for x in lot)
            joined[key] = np.concatenate(list(parts)) if len(lot) > 1 else lot[0]
        outgoing.append((peer, joined[key]))
    lots = _lots(receives)
    incoming = [
        (peer, np.empty(sum([x.nbytes for x in lot]), np.uint8) if len(lot) > 1 else lot[0])
        for peer, lot in lots
    ]
    worker.transfer(outgoing, incoming)
    for (_, lot), (_, packed) in zip(lots, incoming, strict=True):
        start = 0
        for into in lot if len(lot) > 1 else ():
            _bytes(into)[:] = packed[start : start + into.nbytes]
            start += into.nbytes


def _lots(messages: list[Message]) -> list[tuple[int, list[np.ndarray]]]:
    """Which travel as one. The sender and the receiver come to the same answer."""
    by_peer: dict[int, list[np.ndarray]] = {}
    for peer, data in messages:
        by_peer.setdefault(peer, []).append(data)
    return [
        (peer, lot)
        for peer, own in by_peer.items()
        for lot in ([own] if sum([x.nbytes for x in own]) <= _PACKED else [[x] for x in own])
    ]


def _bytes(data: np.ndarray) -> np.ndarray:
    return np.frombuffer(data, np.uint8)
