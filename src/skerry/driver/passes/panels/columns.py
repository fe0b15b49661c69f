"""Panels of a few columns of the files' chunks, which go through every pass before the next.

A statistic over time keeps a whole map of totals on every worker, and one of several passes reads
its archive once for each. But each place on the map is independent of the others. So the work is
copied for each panel of the map, and spread evenly over the workers again. A panel's totals are
small, and its part of the archive may even stay in memory from one pass to the next.
"""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.panels import copying
from skerry.driver.passes.panels.copying import Division, Panel, Side, is_independent, most_panels
from skerry.driver.passes.terms import NARROW, Term
from skerry.io.formats.writing.writers import Write
from skerry.layout import chunks
from skerry.plan.steps import Step

_SHARE = 0.6  # of the limit, that a panel of the files should fit in
_WIDE_SHARE = 0.75  # or this much, where it saves a pass and leaves room for the rest
_ROWS = 60  # into which a map that is one chunk is cut. Each panel takes a run of them
_SLIGHT = 64  # a value so many times smaller than that costs nothing to store


def are_possible(batch: Batch) -> bool:
    steps = (call.step for call in batch.calls if isinstance(call.step, Step))
    return batch.fuse and any(_columns(step, batch) for step in steps)


def choose(terms: Sequence[Term], batch: Batch) -> list[Division]:
    files = [x for x in terms if _columns(x.step, batch)]
    if not files:
        return []
    first = max(files, key=lambda x: x.nbytes)
    files = [x for x in files if x.spec.layout is first.spec.layout]
    columns, most = _columns(first.step, batch), min(batch.limit, first.nbytes // NARROW)
    # A sum over depth, say, ends the panels along depth while the values are still large.
    left = {d: _left_over(_follow(terms, files, (d,))) for d in columns}
    columns = {d: x for d, x in columns.items() if NARROW * (left[d] - min(left.values())) <= most}
    places = _follow(terms, files, tuple(columns))
    writes = [x for x in terms if _can_write_panels(x, places, list(columns.values()))]
    copied, joined = _copied(terms, places, writes, most)
    room = (_WIDE_SHARE if batch.wide else _SHARE) * max(1, batch.limit - first.step.scratch)
    wanted, most = max(2, sum(x.nbytes for x in files) / room), most_panels(len(copied))
    edges, shared, ends = list(columns.values()), [], [*joined, *writes]
    if batch.across_chunks:  # Each panel costs a pass, so they are even, and no more than wanted.
        wanted = count = max(1, min(math.ceil(wanted), most, _ROWS))
        edges = [[own[k * _ROWS // count] for k in range(count + 1)] for own in edges]
        shared = [x for x in files if x.rematerialised and not {*copied, *writes} >= {*x.readers}]
    panels = _panels(edges, wanted, most)
    return [Division(panels, places, copied, ends, shared=shared)] if panels[1:] and ends else []


def _columns(step: Step, batch: Batch) -> dict[int, list[int]]:
    """Where the chunks of a large file begin, along each dimension that every worker has whole."""
    if not (step.is_file and step.window) or step.results[0].shard_bytes <= _SHARE * batch.limit:
        return {}
    sides = zip(step.results[0].layout.dims, step.window, step.grain, strict=True)
    edges = {d: chunks.edges(own, side) for d, (dim, own, side) in enumerate(sides) if not dim.axes}
    columns = {d: own.tolist() for d, own in edges.items() if len(own) > 2 and d != step.flow}
    if not batch.across_chunks:
        return columns
    rows = (d for d, own in edges.items() if own[-1] >= _ROWS and d != step.flow and not columns)
    return {d: [k * edges[d][-1].item() // _ROWS for k in range(_ROWS + 1)] for d in [*rows][:1]}


def _follow(
    terms: Sequence[Term], files: list[Term], dims: tuple[int, ...]
) -> dict[Term, tuple[int, ...]]:
    """The terms of which a panel needs only the same panel of the files."""
    places = dict.fromkeys(files, dims)
    for term in terms:
        read = [(k, places[x]) for k, x in enumerate(term.operands) if x in places]
        if not read or term.digested or term.step.foreign or not term.indexing:
            continue
        relations = [x.relations for x in term.map.operands]
        after, *others = {
            tuple(k for d in own for k in relations[n][d].dims[:1]) for n, own in read
        }
        if len(after) != len(dims) or others:
            continue
        if all(is_independent(term, k) and copying.can_be_spread(term, k) for k in after):
            places[term] = after
    return places


def _left_over(places: Collection[Term]) -> int:
    """Return the bytes of the values at which panels would have to be joined."""
    readers = ((x, y) for x in places for y in x.readers if type(y.step) is not Write)
    return sum(x.nbytes for x in {x for x, reader in readers if reader not in places})


def _can_write_panels(
    term: Term, places: Mapping[Term, tuple[int, ...]], edges: list[list[int]]
) -> bool:
    """Each worker must still write whole chunks, so no dimension that is cut may be split."""
    if type(term.step) is not Write or not (term.step.grids and places.keys() >= {*term.operands}):
        return False
    return all(
        not x.spec.layout.dims[d].axes and term.step.edges(k, d).issuperset(own)
        for k, x in enumerate(term.operands)
        for d, own in zip(places[x], edges, strict=True)
    )


def _copied(
    terms: Sequence[Term], places: Collection[Term], writes: list[Term], most: int
) -> tuple[list[Term], list[Term]]:
    """The terms that each panel has a copy of, and the last of them, whose panels are joined."""
    copied, joined, unsplit = set(writes), list[Term](), set[Term]()
    for term in (x for x in reversed(terms) if x not in writes):
        if term.is_output or not unsplit.isdisjoint(term.readers):
            if term in places and _can_be_joined(term, most):
                joined.append(term)
                copied.add(term)
            else:
                unsplit.add(term)
        if not copied.isdisjoint(term.readers):
            (copied if term in places else unsplit).add(term)
    return [x for x in terms if x in copied and x not in writes], joined


def _can_be_joined(term: Term, most: int) -> bool:
    """It will be stored, so it must be small. If a move makes it larger, its operand is better."""
    grows = term.exchange is not None and term.nbytes > max(x.nbytes for x in term.operands)
    is_small = term.nbytes * (_SLIGHT if grows else 1) <= most
    return is_small and term.base is term and not term.spec.layout.partial


def _panels(edges: list[list[int]], wanted: float, most: int) -> list[Panel]:
    """At least as many as are `wanted`, if the chunks allow, and if that is not over the `most`."""
    sides = []
    for own in edges:
        width = max(
            1,
            math.floor(own[-1] / wanted / max(np.diff(own))),
            math.ceil((len(own) - 1) / max(1, most)),
        )
        cuts = [*own[:-1:width], own[-1]]
        sides.append([Side((range(*ends),), True) for ends in itertools.pairwise(cuts)])
        wanted, most = wanted * max(np.diff(cuts)) / own[-1], most // len(sides[-1])
    return list(itertools.product(*sides))
