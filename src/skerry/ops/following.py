"""Taking a small operand, such as weights or a mean, back to where a moved array lay."""

import itertools
import math
from functools import lru_cache

import numpy as np

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.overlap import can_overlap
from skerry.layout.reshaping import merge
from skerry.ops.indexing import Take
from skerry.ops.origins import Origin, spans
from skerry.ops.segments import inverse, listed, relabel
from skerry.plan import Plan
from skerry.plan.exchange import Exchange, Source
from skerry.plan.steps import Compute
from skerry.plan.views import Broadcast

_SMALL = 3  # each worker may hold this fraction of a shard of it
_LONGEST_INDEX = 2**18  # it travels inside the instruction
_ONE = Dim.whole(1)


@lru_cache(maxsize=256)
def at_origin(x: Spec, layout: Layout, origin: Origin, source: int, floor: int) -> Plan | None:
    """From an operand that broadcasts to `layout`, to one that broadcasts to a source of the move
    that made that layout. None if it would be large."""
    plan, (old, maps), moved = Plan("follow", [x]), origin.sources[source], origin.moved
    own = (_ONE,) * (len(layout.dims) - len(x.shape)) + x.layout.dims
    split, merged = list[Dim](), list[Dim]()
    for span in spans(layout, origin.target):
        # It is broadcast along the outer dimensions of each merged one, and repeated for the inner.
        stop = max((k + 1 for k in span if own[k] is not _ONE), default=span.start)
        stop = stop if len(merged) in moved or stop == span.start else span.stop
        split += (layout.dims[k] if k < stop else _ONE for k in span)
        merged.append(merge(split[span.start :]))
    slot, wanted, back, indices = 0, list(merged), list[DimMap | None]([None] * len(merged)), {}
    for d in (d for d in moved if merged[d] is not _ONE):
        wanted[d], width = old.dims[d], origin.target.shape[d] // merged[d].size
        if width > 1 and not maps[d] and wanted[d].plain and wanted[d].size <= _LONGEST_INDEX:
            wanted[d], back[d], indices[d] = _repeating(wanted[d], width)
        elif width > 1 or ((mapping := maps[d]) and not _takes_each_once(mapping, old.shape[d])):
            return None
        elif mapping:
            back[d] = inverse(mapping)
    result = Spec(layout.with_dims(wanted), x.dtype)
    largest = max(result.layout.largest, layout.with_dims(merged).largest)
    if _SMALL * largest > layout.largest or not all(map(can_overlap, merged, wanted, back)):
        return None
    if tuple(split) != own:
        slot = plan.add(Compute(Broadcast(), (Spec(layout.with_dims(split), x.dtype),)), slot)
    slot = relabel(plan, slot, merged)
    if wanted != merged or any(back):
        step = Exchange((Source(plan.specs[slot].layout, tuple(back)),), (result,), floor)
        slot = plan.add(step, slot)
    for d, index in indices.items():
        result = Spec(result.layout.with_dim(d, old.dims[d]), x.dtype)
        slot = plan.add(Compute(Take((d,), d), (result,)), slot, listed(plan, index, old.dims[d]))
    return plan.returning(slot)


def _repeating(dim: Dim, width: int) -> tuple[Dim, DimMap, np.ndarray]:
    """If each row of a table serves `width` indices of `dim`: a dimension of the rows that each
    part needs, the map that fills it, and each index's row within its part."""
    parts = list(itertools.pairwise(dim.cuts))
    runs = [range(a // width, math.ceil(b / width) * (a < b)) for a, b in parts]
    ends = list(itertools.accumulate(map(len, runs), initial=0))
    index = np.concatenate([np.arange(a, b) // width - a // width for a, b in parts])
    return Dim.cut(dim.axes, ends), DimMap(zip(runs, map(range, ends, ends[1:]))), index


def _takes_each_once(mapping: DimMap, size: int) -> bool:
    end = 0
    for _, run in inverse(mapping).segments:
        if run != range(end, end := end + len(run)):
            return False
    return end == size
