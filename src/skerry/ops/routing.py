"""Sending each item to the member that owns it, in bounded memory however skewed the owners are.

Each member takes a batch of its items, and all learn how many they will be sent. If anyone would
be swamped, the batch goes in *waves*, in each of which a member hears from only a few others.
Members with nothing to say to each other exchange no data.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from skerry.layout import Spec
from skerry.ops.group import Group
from skerry.ops.sorting import stable_order
from skerry.plan import Policy
from skerry.units import KiB, MiB
from skerry.worker.spill import spill

ITEM = 64  # bytes of indices, orders and owners that routing one item takes
BUFFERS = 4  # copies of a batch's data that a worker holds at once, when owners are skewed
_SLACK = 2  # a member may be sent this many batches' worth at once


def budget(policy: Policy, *specs: Spec) -> int:
    """The bytes that routing may take. Each batch costs messages, so they should be few. But the
    checked copy of an index may already take half of the one shard that an operation may add."""
    most = max(32 * MiB, 128 * KiB * math.prod(specs[0].layout.mesh))
    return max(2 * policy.floor, min(max(x.shard_bytes for x in specs) // 6, most))


def batch_size(nbytes: int, each: int, members: int) -> int:
    """How many items of `each` bytes to route at once, within a budget and the caches."""
    return max(3, min(nbytes // (ITEM + BUFFERS * each), max(120_000, 1024 * members)))


def room(policy: Policy, *specs: Spec) -> int:
    """The bytes that each worker may spend on a copy of a small operand."""
    share = max(x.nbytes for x in specs) // math.prod(specs[0].layout.mesh)
    return min(policy.large_beside(share), max(4 * policy.floor, share // 2))


class Batch(NamedTuple):
    here: np.ndarray | slice  # where each item is in this member's shard
    owner: np.ndarray | None  # None if all are this member's own
    there: np.ndarray  # what the owner needs to know: a place in its shard, or a key
    copies: np.ndarray | None = None  # if repeats were merged: for each item, its entry in `there`
    spent: Sequence[range] = ()  # stretches here that neither this batch nor a later one needs


class Wave:
    """`going` are stretches of the batch, and `coming` are stretches of what arrives."""

    def __init__(
        self, group: Group, distances: np.ndarray, ends: np.ndarray, incoming: np.ndarray
    ) -> None:
        self._group = group
        takers, givers = ((group.member + way * distances) % group.size for way in (1, -1))
        self.going = _stretches(takers, ends[takers], ends[takers + 1])
        stops = np.cumsum(incoming[givers])
        self.coming = _stretches(givers, stops - incoming[givers], stops)
        self._count = int(stops[-1])

    def forward(self, items: np.ndarray) -> np.ndarray:
        """Send one entry for each item of the batch, and return those that come here."""
        if self._group.size == 1:
            return items
        items = np.ascontiguousarray(items)
        arrived = np.empty((self._count, *items.shape[1:]), items.dtype)
        self._group.transfer(_cut(items, self.going), _cut(arrived, self.coming))
        return arrived

    def back(self, answers: np.ndarray, into: np.ndarray) -> None:
        """Answer each item that came here. `into` has an entry for each item of the batch."""
        answers = np.ascontiguousarray(answers, into.dtype)
        self._group.transfer(_cut(answers, self.coming), _cut(into, self.going))

    def back_singly(self, answers: list[np.ndarray], into: list[np.ndarray]) -> None:
        """The same, with a message for each item, so that large ones need not be put together."""
        self._group.transfer(
            [(member, x) for member, stretch in self.coming for x in answers[stretch]],
            [(member, x) for member, stretch in self.going for x in into[stretch]],
        )


def rounds(
    group: Group, batches: Iterator[Batch], limit: int, dtype: np.dtype, merge: bool = False
) -> Iterator[tuple[Batch, list[Wave]]]:
    """Each batch, in order of owner, and its waves. A member that runs out gets empty batches.

    No batch has more than `limit` items, and `dtype` is that of their `there`. With `merge`,
    once anyone has been swamped, a row that a batch wants many times is asked for only once.
    """
    idle = Batch(slice(0, 0), None, np.empty(0, dtype))
    upcoming, more, swamped = next(batches, idle), True, False
    while more:
        spill.trim()
        batch, ends = _by_owner(_merged(upcoming) if merge and swamped else upcoming, group)
        upcoming = next(batches, idle)
        incoming = group.transpose(np.diff(ends))
        more, distances = wave_distances(group, incoming, upcoming is not idle, limit)
        swamped |= len(distances) > 1
        yield batch, [Wave(group, some, ends, incoming) for some in distances]


def wave_distances(
    group: Group, incoming: np.ndarray, has_more: bool, limit: int
) -> tuple[bool, list[np.ndarray]]:
    """Whether any member has another batch, and how far apart the partners in each wave are."""
    news = np.array([has_more, incoming.sum(), incoming.max()])
    more, busiest, longest = group.all_reduce(news, np.maximum).tolist()
    width = group.size if busiest <= _SLACK * limit else max(1, _SLACK * limit // longest)
    return bool(more), np.split(np.arange(group.size), range(width, group.size, width))


def _by_owner(batch: Batch, group: Group) -> tuple[Batch, np.ndarray]:
    """The batch, stably sorted, and where each member's items begin and end in it."""
    here, owner, there, *_ = batch
    if owner is None:
        return batch, np.where(np.arange(group.size + 1) > group.member, len(there), 0)
    owner = owner.astype(np.min_scalar_type(group.size))  # short keys get a radix sort
    if (owner[1:] < owner[:-1]).any():
        order = np.argsort(owner, stable=True)
        here = order + here.start if isinstance(here, slice) else here.take(order)
        owner, there = owner.take(order), there.take(order)
    ends = np.searchsorted(owner, np.arange(group.size + 1, dtype=owner.dtype))
    return batch._replace(here=here, owner=owner, there=there), ends


def _merged(batch: Batch) -> Batch:
    """The batch in order of owner, with each row there named once."""
    here, owner, there, *_ = batch
    if owner is None:
        return batch
    order = stable_order(keys := owner * (there.max() + 1) + there)
    new = np.diff(keys.take(order), prepend=-1) != 0
    firsts = order[new]
    return Batch(
        numbers(here).take(order), owner.take(firsts), there.take(firsts), new.cumsum() - 1
    )


def _stretches(
    members: np.ndarray, starts: np.ndarray, stops: np.ndarray
) -> list[tuple[int, slice]]:
    table = np.stack([members, starts, stops], 1)[starts < stops]
    return [(member, slice(start, stop)) for member, start, stop in table.tolist()]


def _cut(items: np.ndarray, stretches: list[tuple[int, slice]]) -> list[tuple[int, np.ndarray]]:
    return [(member, items[stretch]) for member, stretch in stretches]


def numbers(rows: np.ndarray | slice) -> np.ndarray:
    return np.arange(rows.start, rows.stop) if isinstance(rows, slice) else rows
