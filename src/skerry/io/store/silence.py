"""What the workers know of silent disks, from one array of a load to the next."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from skerry.worker.context import Worker
from skerry.worker.tree import Tree


class Silence:
    """Workers wait for one another between arrays. If each had to find a silent disk for itself,
    their waits would add up."""

    def __init__(self) -> None:
        self.met = set[str]()  # these are not asked again
        self.heard_of = set[str]()  # these are asked last, as only another's link may be cut

    def share(self, worker: Worker, disks: Sequence[str], failed: bool) -> None:
        """Every rank calls this after each array."""
        tree = Tree(worker, tuple(range(len(worker.mesh))), np.logical_or, to_all=True)
        own = np.array([failed, *(disk in self.met for disk in disks)])
        with worker.uncounted():
            is_lost, *silent = tree.run([own], ())[0].tolist()
        self.heard_of = {disk for disk, flag in zip(disks, silent, strict=True) if flag}
        if is_lost:  # so no answer is worth waiting for
            self.met |= self.heard_of


@lru_cache(maxsize=1)
def during(operation: str) -> Silence:
    return Silence()
