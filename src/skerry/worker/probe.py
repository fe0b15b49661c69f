"""Timing every machine at the same work, to tell a slow one from one that has more to do."""

import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.plan.steps import Task
from skerry.units import KiB
from skerry.worker.context import Worker

_COMPUTING = 0.25  # seconds: many of the scheduler's turns, so that a shared core shows
_SENDING = 0.12  # seconds, to each of two neighbours
_MESSAGE = 512 * KiB


def _probe(
    worker: Worker, shards: list[Any], machines: Sequence[Sequence[int]], length: float
) -> None:
    """Replies with turns of a loop a second, and bytes a second to each neighbouring machine.

    The machines stand in a ring. A link is as slow as its slower end, so a machine is only slow
    if it is slow with both of its neighbours. Every timing is stretched by `length`.
    """
    own = next(k for k, ranks in enumerate(machines) if worker.rank in ranks)
    place, count = machines[own].index(worker.rank), len(machines)
    processor, links = _turns_a_second(_COMPUTING * length), {}
    if place < min(map(len, machines)):  # as many workers on each, or larger ones would win
        # Edge k joins machines k and k + 1. Even edges go first, and an odd ring's last goes last.
        edges = {own, (own - 1) % count} if count > 2 else {0}
        for edge in sorted(edges, key=lambda k: (k == count - 1, k % 2)):
            other = (edge + 1) % count if edge == own else edge
            with worker.uncounted():
                links[other] = _bytes_a_second(worker, machines[other][place], _SENDING * length)
    worker.reply = processor, links


def _turns_a_second(seconds: float) -> float:
    x = np.linspace(1.0, 2.0, 16384)
    out, turns, began = np.empty_like(x), 0, time.perf_counter()
    while (elapsed := time.perf_counter() - began) < seconds or not turns:
        np.sqrt(np.multiply(x, x, out=out), out=out)
        turns += 1
    return turns / elapsed


def _bytes_a_second(worker: Worker, peer: int, seconds: float) -> float:
    """Each message starts with whether its sender has had enough, so both ends stop together."""
    sent, received = np.zeros(_MESSAGE, np.uint8), np.zeros(_MESSAGE, np.uint8)
    worker.transfer([(peer, sent)], [(peer, received)])  # it waits for the peer, so is not timed
    turns, began = 0, time.perf_counter()
    while not (sent[0] or received[0]):
        sent[0] = time.perf_counter() - began > seconds
        worker.transfer([(peer, sent)], [(peer, received)])
        turns += 1
    return turns * _MESSAGE / (time.perf_counter() - began)


PROBE = Task(_probe, replies=True)
