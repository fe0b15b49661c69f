"""Sharing a stage's tiles among threads that need not be equally fast."""

import contextlib
from collections import deque
from collections.abc import Iterator, Sequence


def dealt(parts: Sequence[range], shares: Sequence[range]) -> list[Iterator[range]]:
    """The parts for each thread: those of its own share, and then the last of whichever has the
    most left. No part depends on another, so who takes which changes no bit."""
    queues = [deque(x for x in parts if x.start in share) for share in shares]

    def hand(own: deque[range]) -> Iterator[range]:
        while any(queues):
            part = None
            with contextlib.suppress(IndexError):  # Another thread has just taken it.
                part = own.popleft() if own else max(queues, key=len).pop()
            if part:
                yield part

    return list(map(hand, queues))
