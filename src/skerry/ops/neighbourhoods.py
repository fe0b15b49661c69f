"""A filter's blocks and their halos, brought together by one exchange and with no padded copy."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from skerry.layout import Dim, DimMap, Spec
from skerry.ops.windows import Overlapped, over_halos, trimmed, with_halo
from skerry.plan import Operands, Plan, PlanBuilder, Policy, resolved, rule
from skerry.plan.exchange import Exchange, Source
from skerry.plan.maps import Along, IndexingMap, Operand


@rule
def neighbourhood(operands: Operands, policy: Policy, kernel: Overlapped, dtype: np.dtype) -> Plan:
    """ndimage's filters. The result lies as the operand does, unless halos would rival shards."""
    plan, reach = PlanBuilder("filter", operands, policy), tuple(map(sum, kernel.depths))
    filtered = [d for d, extra in enumerate(reach) if extra]
    own = resolved(operands[0], policy).made_plain(range(len(reach)))
    padded = own.with_dims(
        Dim.cut(dim.axes, (*dim.cuts[:-1], dim.size + extra)) for dim, extra in zip(own.dims, reach)
    )
    layout = trimmed(Spec(padded, operands[0].dtype), reach, policy)
    wide, slots = with_halo(layout, reach), []
    sides = zip(layout.dims, kernel.depths, kernel.ends, strict=True)
    maps = tuple(_with_neighbours(*side) if any(side[1]) else None for side in sides)
    for slot, x in enumerate(operands):
        ready = resolved(x, policy).made_plain(range(len(reach))) if filtered else wide
        step = Exchange((Source(ready, maps),), (Spec(wide, x.dtype),), policy.floor, in_place=True)
        slot = plan.align(slot, ready)
        slots.append(plan.add(step, slot) if filtered else slot)
    return over_halos(plan, kernel, slots, Spec(layout, dtype))


def _with_neighbours(dim: Dim, depth: tuple[int, int], end: int) -> DimMap:
    """Beyond an `end` the kernel reads nothing, so any elements will do that are close at hand."""
    (before, after), runs = depth, list[range]()
    for start, stop in itertools.pairwise(dim.cuts):
        if start < stop:
            low, high = start - before, stop + after
            inside = range(max(0, low), min(dim.size, high))
            front, back = (range(-low), range(dim.size - (high - dim.size), dim.size))
            if not end:
                front, back = range(low, 0), range(dim.size, high)
            runs += [*_wrapped(front, dim.size), inside, *_wrapped(back, dim.size)]
    places = itertools.pairwise(itertools.accumulate(map(len, runs), initial=0))
    return DimMap(zip(runs, itertools.starmap(range, places), strict=True))


def _wrapped(indices: range, size: int) -> Iterator[range]:
    """The same indices, modulo `size`."""
    while indices:
        first = indices[0] % size
        yield (run := range(first, min(size, first + len(indices))))
        indices = indices[len(run) :]


@dataclass(frozen=True)
class Filtered(Overlapped):
    """A stencil whose bits at each place depend on its neighbours alone, so that it can be fused
    with other steps, and streamed."""

    def indexing(self, operands: Sequence[Spec], result: Spec) -> IndexingMap:
        count = len(self.depths)
        reach = tuple(Along((d,), sum(depth)) for d, depth in enumerate(self.depths))
        arrays = (Operand(x.layout.dims, reach) for x in operands[:-count])
        places = (Operand(x.layout.dims, (Along((d,)),)) for d, x in enumerate(operands[-count:]))
        return IndexingMap(result.layout.dims, (*arrays, *places))
