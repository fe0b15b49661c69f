"""Choosing the values that go to disk, from how full each instruction leaves a worker."""

from collections.abc import Mapping, Sequence

import numpy as np

from skerry.driver.passes.terms import Term
from skerry.units import MiB

SLACK = 24 * MiB  # by which buffers may pass a small limit, once all else is on disk
NEGLIGIBLE = 1024  # a value this many times smaller than the limit is never worth a file


def choose(excess: Sequence[int], lives: Mapping[Term, slice], limit: int) -> list[Term]:
    """`excess` is by how much each instruction is over the limit, and `lives` has those during
    which each value is in memory. The best to spill relieves the most for each byte written."""
    over, chosen = np.array(excess, np.int64), []
    left = {x: life for x, life in lives.items() if x.nbytes * NEGLIGIBLE > limit}

    def relief(x: Term) -> tuple[float, int]:
        return float(over[left[x]].clip(0, x.nbytes).sum()) / x.nbytes, x.nbytes

    def spill(x: Term) -> None:
        over[left.pop(x)] -= x.nbytes
        chosen.append(x)

    for x in [x for x in left if x.nbytes > limit]:
        spill(x)
    while len(over) and over[worst := int(over.argmax())] > 0:
        present = [x for x, life in left.items() if life.start <= worst < life.stop]
        # Small values always look best, and all of them together may be too little.
        ample = [x for x in present if 8 * x.nbytes >= over[worst]]
        if present:
            spill(max(ample, key=relief) if ample else max(present, key=lambda x: x.nbytes))
        else:
            over[worst] = 0
    return chosen
