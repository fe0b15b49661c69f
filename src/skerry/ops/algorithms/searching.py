"""Looking values up in sorted tables that are too large to copy to every worker."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Dim
from skerry.layout.tiles import tiles
from skerry.ops.algorithms.group import Group
from skerry.ops.algorithms.routing import Batch, rounds
from skerry.ops.ordering.lookups import Lookup
from skerry.worker import memory
from skerry.worker.context import Worker


@dataclass(frozen=True)
class Search:
    """Each value goes to the part of the tables that would hold it, and the answer comes back."""

    lookup: Lookup
    dim: Dim  # of the tables. It is plain, and not empty.
    dtype: np.dtype
    limit: int

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        group, x = Group(worker, self.dim.axes), shards[-1]
        tables = [np.ascontiguousarray(table) for table in shards[:-1]]
        holders = np.flatnonzero(self.dim.lengths)
        lasts = [group.concatenate(table[-1:]) for table in tables]
        before = [last[holders < group.own][-1:] for last in lasts]

        def batches() -> Iterator[Batch]:
            start = 0
            for box in tiles(x.shape, self.limit):
                values = x[box].reshape(-1)
                part = lasts[0][:-1].searchsorted(values, self.lookup.side)
                yield Batch(slice(start, start := start + len(values)), holders[part], values)

        out = memory.empty(x.shape, self.dtype)
        for batch, waves in rounds(group, batches(), self.limit, x.dtype):
            found = np.empty(len(batch.there), self.dtype)
            for wave in waves:
                asked = wave.forward(batch.there)
                if len(asked):
                    asked = self.lookup.in_part(self.dim.cuts[group.own], before, *tables, asked)
                wave.back(asked if len(asked) else found[:0], found)
            out.reshape(-1)[batch.here] = found
        return [out]
