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
from skerry.driver.passes.panels.copying import Division, Panel, Side, is_independent, most_panels
from skerry.driver.passes.terms import NARROW, Term
from skerry.io.formats.writing.writers import Write
from skerry.layout import chunks
from skerry.plan.steps import Step

_SHARE = 0.6  # of the limit, that a panel of the files should fit in
_SLIGHT = 64  # a value so many times smaller than that costs nothing to store


def are_possible(batch: Batch) -> bool:
    steps = (call.step for call in batch.calls if isinstance(call.step, Step))
    return batch.fuse and any(_columns(step, batch.limit) for step in steps)


def choose(terms: Sequence[Term], batch: Batch) -> Division | None:
    files = [x for x in terms if _columns(x.step, batch.limit)]
    if not files:
        return None
    first = max(files, key=lambda x: x.nbytes)
    files = [x for x in files if x.spec.layout is first.spec.layout]
    columns = _columns(first.step, batch.limit)
    places = _follow(terms, files, tuple(columns))
    writes = [x for x in terms if _can_write_panels(x, places, list(columns.values()))]
    copied, joined = _copied(terms, places, writes, min(batch.limit, first.nbytes // NARROW))
    wanted = sum(x.nbytes for x in files) / (_SHARE * max(1, batch.limit - first.step.scratch))
    panels = _panels(list(columns.values()), wanted, most_panels(copied))
    return Division(panels, places, copied, joined, writes)


def _columns(step: Step, limit: int) -> dict[int, list[int]]:
    """Where the chunks of a large file begin, along each dimension that every worker has whole."""
    if not (step.is_file and step.window) or step.results[0].shard_bytes <= _SHARE * limit:
        return {}
    sides = zip(step.results[0].layout.dims, step.window, step.grain, strict=True)
    edges = {d: chunks.edges(own, side) for d, (dim, own, side) in enumerate(sides) if not dim.axes}
    return {d: own.tolist() for d, own in edges.items() if len(own) > 2 and d != step.flow}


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
        if len(after) == len(dims) and not others and all(is_independent(term, k) for k in after):
            places[term] = after
    return places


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
