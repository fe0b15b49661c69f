"""Seeing that workers agree on a user's function, whose replicated result is too large to compare.

The driver collects the digests of the blocks that have been rechecked, before anyone sees a result.
If the same operands gave two results, all that has been computed from that application is spoilt.
"""

from collections import deque
from collections.abc import Iterable, Mapping
from typing import Any

from skerry.plan.steps import Task
from skerry.worker.context import Worker

_MOST_REPORTED = 256
_blocks: deque[tuple[bytes, bytes, bytes]] = deque(maxlen=_MOST_REPORTED)
_running: set[bytes] = set()  # the applications that the current instruction has run
_replied: set[bytes] = set()  # those behind the latest read
_disputed: set[bytes] = set()


def disagreement() -> RuntimeError:
    return RuntimeError(
        "a function gave different results on two workers for the same data, so the copies of its "
        "result would differ. Make it deterministic, and pass it any seeds that it needs"
    )


def note_block(application: bytes, operands: bytes, results: bytes) -> None:
    """It is given their digests."""
    if application in _disputed:
        raise disagreement()
    _blocks.append((application, operands, results))
    _running.add(application)


class Origins(dict[int, frozenset[bytes]]):
    """By the name of a value, the rechecked applications that it was computed from."""

    def of(self, operands: Iterable[int]) -> frozenset[bytes]:
        return frozenset[bytes]().union(*(self.get(name, ()) for name in operands))

    def disputed(self, operands: Iterable[int]) -> list[int]:
        return [name for name in operands if not _disputed.isdisjoint(self.get(name, ()))]

    def note(self, results: Iterable[int], inherited: frozenset[bytes], replies: bool) -> None:
        if inherited or _running:
            self.update(dict.fromkeys(results, origins := inherited | _running))
            if replies:
                _replied.clear()
                _replied.update(origins)
            _running.clear()


def _report(worker: Worker, shards: list[Any]) -> None:
    worker.reply = list(_blocks), list(_replied)
    _replied.clear()


def _dispute(worker: Worker, shards: list[Any], *applications: bytes) -> None:
    _disputed.update(applications)


REPORT = Task(_report, replies=True, alone=True)
DISPUTE = Task(_dispute, replies=True, alone=True)


def disputed_in(reports: Mapping[int, Any]) -> tuple[set[bytes], bool]:
    """On the driver: the applications, and whether what has just been read came from one."""
    first: dict[tuple[bytes, bytes], bytes] = {}
    blocks = (block for own, _ in reports.values() for block in own)
    disputed = {x[0] for x in blocks if first.setdefault((x[0], x[1]), x[2]) != x[2]}
    return disputed, any(disputed.intersection(replied) for _, replied in reports.values())
