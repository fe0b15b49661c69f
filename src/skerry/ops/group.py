"""The workers that share some split dimensions, and the small messages by which they agree."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.folding import relatives
from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.worker.context import Worker

_FAN_IN = 8
_RADIX = 8  # no member talks to more peers than this in one hop


class Group:
    """Members are numbered by the part that they hold. Every member makes the same calls."""

    def __init__(self, worker: Worker, axes: tuple[int, ...]) -> None:
        self._worker = worker
        ranks = peers(worker.mesh, axes, worker.rank) if axes else [worker.rank]
        self._ranks = ranks
        self.size, self.member = len(ranks), self._ranks.index(worker.rank)

    def transfer(self, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        """Like the worker's, but a message may be empty, or to oneself."""
        kept = ([data for peer, data in side if peer == self.member] for side in (sends, receives))
        for data, into in zip(*kept, strict=True):
            into[...] = data
        self._worker.transfer(self._addressed(sends), self._addressed(receives))

    def all_reduce(self, term: np.ndarray, combine: Callable[[Any, Any], Any]) -> np.ndarray:
        """Combine up a fixed tree, in the members' order, and pass the total back down."""
        total = np.ascontiguousarray(term)
        parent, levels = relatives([self.size], self.member, _FAN_IN)
        with self._worker.uncounted():
            for children in levels:
                terms = [(child, np.empty_like(total)) for child in children]
                self.transfer((), terms)
                for _, other in terms:
                    total = combine(total, other)
            if parent is not None:
                mine, total = total, np.empty_like(total)
                self.transfer([(parent, mine)], [(parent, total)])
            self.transfer([(child, total) for level in reversed(levels) for child in level], ())
        return total

    def concatenate(self, part: np.ndarray) -> np.ndarray:
        """The members' short one-dimensional arrays, end to end."""
        lengths = np.zeros(self.size, np.int64)
        lengths[self.member] = len(part)
        lengths = self.all_reduce(lengths, np.add)
        joined = np.zeros(lengths.sum(), part.dtype)
        joined[lengths[: self.member].sum() :][: len(part)] = part
        return self.all_reduce(joined.view(np.uint8), np.bitwise_or).view(part.dtype)

    def transpose(self, rows: np.ndarray) -> np.ndarray:
        """Row k goes to member k, and row k of the result comes from it.

        Rows hop by one digit of their distance at a time (Bruck's method), so that a thousand
        members need 22 messages each, and no link between every pair.
        """
        size, member, stride = self.size, self.member, 1
        distances = np.arange(size)
        held = rows[(member + distances) % size]
        with self._worker.uncounted():
            while stride < size:
                digits = distances // stride % _RADIX
                hops = [(d * stride, digits == d) for d in range(1, digits.max() + 1)]
                sends = [((member + hop) % size, held[chosen]) for hop, chosen in hops]
                receives = [((member - hop) % size, held[chosen]) for hop, chosen in hops]
                self.transfer(sends, receives)
                for (_, chosen), (_, arrived) in zip(hops, receives, strict=True):
                    held[chosen] = arrived
                stride *= _RADIX
        return held[(member - distances) % size]

    def _addressed(self, messages: Sequence[Message]) -> list[Message]:
        return [(self._ranks[m], data) for m, data in messages if data.size and m != self.member]
