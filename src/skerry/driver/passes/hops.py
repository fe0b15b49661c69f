"""Moving a small array among hundreds of workers in two hops, each along some of the mesh's axes.

A worker keeps a link, a cipher and a list of pieces for each of its peers. Beside a small shard,
those of a whole mesh would pass the memory bound. Two hops send up to twice the bytes, to far fewer
peers. This is a pass, and no part of a route, so that it changes no rule's choice and no bit.
"""

import math
from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np

from skerry.driver.passes.relayout import is_move
from skerry.driver.passes.terms import Kind, Term
from skerry.layout import Dim, Layout, Spec
from skerry.plan.exchange import Exchange, Source
from skerry.plan.policy import Policy
from skerry.units import KiB

_FOR_EACH_PEER = 24 * KiB  # as measured, with its share of a round's buffers
_FEW_PEERS = 170  # for which that is within the bound's floor
_SHARE = 4  # peers may take this fraction of a shard
_SAVING = 2  # hops are taken only if they divide the peers by this
_UNEVEN = 1.25  # times the larger end, that the shard may be between the hops


def split(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    is_changed = False
    for term in terms:
        step = term.step
        is_whole_move = type(step) is Exchange and term.kind is Kind.WHOLE and is_move(term)
        if is_whole_move and (hops := _hops(step)):
            between = Term(hops[0], term.operands, term.call, policy.small)
            term.become(hops[1], [between], policy.small)
            is_changed = True
    return is_changed


@lru_cache(maxsize=1024)
def _hops(step: Exchange) -> tuple[Exchange, Exchange] | None:
    ((old, _),), ((new, dtype),) = step.sources, step.results
    largest = max(old.largest, new.largest)
    most = max(_FEW_PEERS, largest * dtype.itemsize // (_SHARE * _FOR_EACH_PEER))
    if math.prod(old.mesh) <= most or (peers := _peers(old, new)) <= most:
        return None
    stops = (x for x in _stops(old, new) if x.largest <= _UNEVEN * largest)
    linked = {x: _peers(old, x) + _peers(x, new) for x in stops}
    if not linked or _SAVING * linked[stop := min(linked, key=linked.__getitem__)] > peers:
        return None
    first = Exchange((Source.all_of(old),), (Spec(stop, dtype),), step.floor)
    return first, Exchange((Source.all_of(stop),), step.results, step.floor)


def _stops(old: Layout, new: Layout) -> Iterator[Layout]:
    """Even layouts that have some mesh axes where `old` has them, and the rest where `new` does."""
    axes = range(len(old.mesh))
    for moved in (x for k in axes[1:] for x in (axes[k:], axes[:k])):
        splits = (
            sorted([*(k for k in a.axes if k not in moved), *(k for k in b.axes if k in moved)])
            for a, b in zip(old.dims, new.dims, strict=True)
        )
        yield Layout(old.mesh, (Dim.balanced(*x, old.mesh) for x in zip(old.shape, splits)))


def _peers(old: Layout, new: Layout) -> int:
    """At most how many ranks one sends to, or receives from."""
    dims = list(zip(old.dims, new.dims, strict=True))
    copies = new.ways(axis for axis in new.replicas if axis not in old.replicas)
    receivers = copies * math.prod(_most_met(a, b) for a, b in dims)
    return max(receivers, math.prod(_most_met(b, a) for a, b in dims))


def _most_met(ours: Dim, theirs: Dim) -> int:
    """The most parts of `theirs` that have elements of one part of `ours`."""
    cuts, others = np.array(ours.cuts), np.unique(theirs.cuts)
    return int((others.searchsorted(cuts[1:]) - others.searchsorted(cuts[:-1], "right") + 1).max())
