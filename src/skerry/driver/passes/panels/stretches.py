"""Panels that are a stretch of every worker's part of a result that is being written.

A writer takes a formula as it is computed, but what comes through an exchange has to be stored. The
climatology that a daily anomaly subtracts is as large as the archive, once each day has its copy.
So the work before the write is copied for each stretch, back to where the values are small.
"""

import itertools
from bisect import bisect_left, bisect_right
from collections.abc import Collection, Sequence

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.panels.copying import (
    Division,
    Panel,
    Side,
    is_independent,
    most_panels,
    source,
)
from skerry.driver.passes.terms import Kind, Term
from skerry.io.formats.writing.writers import Write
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
    places = {x: _first_split(x) for x in write.operands if x.spec.shape}
    split = {x.spec.layout.dims[d] for x, d in places.items()}
    copied, whole = _follow(terms, places, write, batch.limit)
    if len(split) != 1 or not set(write.operands) <= set(copied):
        return None
    first, *rest = (write.step.edges(k, places[x]) for k, x in enumerate(write.operands))
    moved, parts = sum(x.nbytes for x in copied if x.step.moved), split.pop().parts
    # A stretch across a file's chunks would have all of it decoded for each.
    if not moved or any(x.step.is_file and x.step.flow != places[x] for x in copied):
        return None
    dims = {dim for x in copied if (dim := x.spec.layout.dims[places[x]]).parts == parts}
    count = min(most_panels(copied), -(-_SHARES * moved // batch.limit))
    panels = _stretches(dims, sorted(first.intersection(*rest)), count)
    for x in whole if panels else ():  # or else every stretch would compute all of it
        x.ends_block |= x.base.kind is Kind.KERNEL and not x.base.is_output
    return Division(panels, {x: (places[x],) for x in copied}, copied, [], [write], True)


def _first_split(term: Term) -> int:
    return next((d for d, dim in enumerate(term.spec.layout.dims) if dim.parts > 1), 0)


def _follow(
    terms: Sequence[Term], places: dict[Term, int], write: Term, limit: int
) -> tuple[list[Term], set[Term]]:
    """The terms of which a stretch needs only the same stretch. It adds them to `places`. With
    them comes what they need whole."""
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
    return copied[::-1], whole


def _can_be_copied(term: Term, d: int) -> bool:
    step = term.step
    by_position = step.produces and not (step.uniform or step.is_file)
    is_needed_whole = term.is_output or term.digested or step.foreign
    return bool(term.indexing) and not (by_position or is_needed_whole) and is_independent(term, d)


def _stretches(dims: Collection[Dim], edges: list[int], count: int) -> list[Panel]:
    """Runs of whole chunks of the target. A panel has only one for each worker, in any of the ways
    that `dims` are cut, as a file is decoded from the first row that is needed to the last."""
    cuts = list(zip(*(dim.cuts for dim in dims), strict=True))
    borders = [(bisect_right(edges, min(x)) - 1, bisect_left(edges, max(x))) for x in cuts]
    parts = [(a, b) for (_, a), (b, _) in itertools.pairwise(borders)]
    if any(a > b for a, b in parts):
        return []
    ends = [[a + k * (b - a) // count for a, b in parts] for k in range(count + 1)]
    panels = [*(list(zip(*x)) for x in itertools.pairwise(ends)), borders[::2], borders[1::2]]
    runs = (tuple(range(edges[a], edges[b]) for a, b in x if a < b) for x in panels)
    return [(Side(x, False),) for x in runs if x]
