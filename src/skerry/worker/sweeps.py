"""Reductions of large shards that follow one another share one pass over memory."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from skerry.layout import Layout
from skerry.ops.reductions import Reduce, Reduction, sweep
from skerry.plan.kernel import Wanted
from skerry.plan.steps import Compute, Step
from skerry.worker.lazy import Local, readers


class Member(NamedTuple):
    reduction: Reduction
    name: int
    sequence: int
    site: int


class Sweep:
    """Holds reductions back until an instruction comes that might need them done."""

    def __init__(self, rank: int) -> None:
        self._rank = rank
        self.members: list[Member] = []
        self._layout: Layout | None = None

    def can_wait(self, step: Step, operands: tuple[int, ...]) -> bool:
        harmless = step.sweep is self._layout or (type(step) is Compute and step.lazy)
        return harmless and not any(member.name in operands for member in self.members)

    def add(self, step: Step, shard: Local, name: int, sequence: int, site: int) -> np.ndarray:
        """The result, which is not yet filled."""
        assert isinstance(step, Compute) and isinstance(step.kernel, Reduce)
        ((layout, dtype),), self._layout = step.results, step.sweep
        reduction = Reduction(step.kernel, shard, Wanted(layout.local_shape(self._rank), dtype))
        self.members.append(Member(reduction, name, sequence, site))
        return reduction.result

    def finish(self) -> Iterator[tuple[Member, Exception]]:
        """Fill the results, and give those that the data made fail."""
        groups, self.members = [self.members], []
        while groups:
            group = groups.pop()
            try:
                sweep([member.reduction for member in group])
            except MemoryError:
                raise
            except Exception as error:
                if len(group) > 1:  # find out whose fault it was
                    groups += [[member] for member in group]
                else:
                    group[0].reduction.result[...] = 0
                    yield group[0], error
        readers.clear()
