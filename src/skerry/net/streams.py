"""Spreading large messages to a neighbour over several TCP streams, as networks cap each flow.

Both ends of a link cut each message alike, from the sizes of those before it, so they need agree on
nothing. Only a rank's neighbours on the mesh get more than one stream, so links stay few. See
journal/streams.md.
"""

import math

import numpy as np

from skerry.units import KiB, MiB

STREAMS = 4
_SMALLEST_PART = 128 * KiB
_WORTH_STREAMS = 8 * MiB  # that have gone one way on one stream

# A stream's number, its part of a message, and the message's bytes after that part. Those go in its
# records' headers, so the first stream shows any disagreement about the whole message's size.
Part = tuple[int, np.ndarray, int]


def neighbours(rank: int, mesh: tuple[int, ...]) -> set[int]:
    """Each axis is a ring. Every rank is a neighbour of its neighbours."""
    found = set[int]()
    for axis, length in enumerate(mesh):
        stride = math.prod(mesh[axis + 1 :])
        own = rank // stride % length
        found |= {rank + ((own + step) % length - own) * stride for step in (-1, 1)}
    return found - {rank}


class Flow:
    """The messages that go one way between two neighbours."""

    def __init__(self) -> None:
        self._passed = 0
        self.ahead = 0  # parts of the next message that an offer has sent

    def parts(self, data: np.ndarray) -> list[Part]:
        """Those of the next message that have yet to pass."""
        count = min(STREAMS, len(data) // _SMALLEST_PART)
        if count < 2 or self._passed < _WORTH_STREAMS:
            return [(0, data, 0)]
        cuts = [len(data) * k // count for k in range(count + 1)]
        return [
            (k, data[cuts[k] : cuts[k + 1]], len(data) - cuts[k + 1])
            for k in range(self.ahead, count)
        ]

    def advance(self, size: int) -> None:
        """The next message has passed, or is queued."""
        self._passed, self.ahead = self._passed + size, 0
