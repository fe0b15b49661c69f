"""The workers that share some split dimensions, and the small messages by which they agree."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.folding import relatives
from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.plan.bundles import Relay
from skerry.worker.context import Worker
from skerry.worker.forwarding import forward

_FAN_IN = 8
_UNEVEN = 1.25  # times the largest share, that may pass through a member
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

    def should_forward(self, relay: Relay, sizes: np.ndarray) -> bool:
        """Whether to `forward` an all-to-all, given the bytes for each member in each round. It is
        worth it if some member has many peers, and none would have to pass on too much."""
        if not relay.grid:
            return False
        is_crowded = np.count_nonzero(sizes.any(1)) > relay.most_peers + 1
        own, count = np.unravel_index(self.member, relay.grid), len(relay.grid)
        sizes = sizes.reshape(*relay.grid, -1)
        # What each member holds once the last few axes have been crossed.
        held = np.zeros((count + 1, *sizes.shape), np.int64)
        for left in range(count + 1):
            held[left][own[:left]] = sizes.sum(tuple(range(left)))
        total = self.all_reduce(np.append(held, is_crowded), np.add)
        share, *passing = total[:-1].reshape(count + 1, -1).max(1)
        return bool(total[-1] and max(passing) <= max(_UNEVEN * share, relay.room))

    def forward(
        self, relay: Relay, dtype: np.dtype, sends: Sequence[Message], receives: Sequence[Message]
    ) -> None:
        """Like `transfer`, but along one axis of a grid at a time, the last first."""
        filled = ([x for x in messages if x[1].size] for messages in (sends, receives))
        axes = range(len(relay.grid))[::-1]
        forward(self._worker, self.transfer, self.member, dtype, relay.grid, axes, *filled)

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
