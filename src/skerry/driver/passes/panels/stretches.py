"""Panels that are a stretch of every worker's part of a result that is being written.

A writer takes a formula as it is computed, but what comes through an exchange has to be stored. The
climatology that a daily anomaly subtracts is as large as the archive, once each day has its copy.
So the work before the write is copied for each stretch, back to where the values are small.
"""

import itertools
from collections.abc import Sequence

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.panels.copying import (
    Division,
    Panel,
    Side,
    is_independent,
    most_panels,
    source,
)
from skerry.driver.passes.terms import Term
from skerry.io.formats.writers import Write
from skerry.layout import Dim
from skerry.plan.exchange import Exchange

_SHARES = 8  # of the limit. A value that takes more than one is large, and its stretch takes one


def are_possible(batch: Batch) -> bool:
    steps = [call.step for call in batch.calls]
    moved = (x.results[0].shard_bytes for x in steps if type(x) is Exchange and x.moved)
    is_written = any(type(x) is Write and x.grids for x in steps)
    return batch.fuse and is_written and _SHARES * max(moved, default=0) > batch.limit


def choose(terms: Sequence[Term], batch: Batch) -> Division | None:
    (write,) = [x for x in terms if type(x.step) is Write]
    assert type(write.step) is Write
    places, split, edges = dict[Term, int](), set[Dim](), list[set[int]]()
    for k, x in enumerate(write.operands):
        dims = x.spec.layout.dims
        if (d := next((d for d, dim in enumerate(dims) if dim.axes), None)) is None:
            return None
        places[x] = d
        split.add(dims[d])
        edges.append(write.step.edges(k, d))
    copied = _follow(terms, places, write, batch.limit)
    moved = sum(x.nbytes for x in copied if x.step.moved)
    # A stretch across a file's chunks would have all of it decoded for each.
    is_across = any(x.step.is_file and x.step.flow != places[x] for x in copied)
    if len(split) > 1 or is_across or not set(write.operands) <= set(copied):
        return None
    count = min(most_panels(copied), -(-_SHARES * moved // batch.limit))
    panels = _stretches(split.pop(), set.intersection(*edges), count)
    return Division(panels, {x: (places[x],) for x in copied}, copied, [], [write])


def _follow(terms: Sequence[Term], places: dict[Term, int], write: Term, limit: int) -> list[Term]:
    """The terms of which a stretch needs only the same stretch. It adds them to `places`."""
    copied, whole = list[Term](), set[Term]()
    for term in reversed(terms):
        if term not in places or term in whole or not _can_be_copied(term, places[term]):
            continue
        if _SHARES * term.nbytes > limit or write in term.readers:
            copied.append(term)
            for x, own in zip(term.operands, term.map.operands, strict=True):
                d = source(own.relations, places[term])
                if d is None or places.setdefault(x, d) != d:
                    whole.add(x)
    return copied[::-1]


def _can_be_copied(term: Term, d: int) -> bool:
    step = term.step
    by_position = step.produces and not (step.uniform or step.is_file)
    is_needed_whole = term.is_output or term.digested or step.foreign
    return bool(term.indexing) and not (by_position or is_needed_whole) and is_independent(term, d)


def _stretches(dim: Dim, edges: set[int], count: int) -> list[Panel]:
    """Each ends where a chunk of the target does."""
    parts = [
        sorted({a, b, *(x for x in edges if a < x < b)}) for a, b in itertools.pairwise(dim.cuts)
    ]
    count = min(count, max(map(len, parts)) - 1)
    ends = [[own[k * (len(own) - 1) // count] for own in parts] for k in range(count + 1) if count]
    return [(Side(tuple(map(range, a, b)), False),) for a, b in itertools.pairwise(ends)]
