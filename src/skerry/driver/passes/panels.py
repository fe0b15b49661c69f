"""Doing a batch one panel at a time: a few columns of its files' chunks, through every pass.

A statistic over time keeps a whole map of totals on every worker, and one of several passes reads
its archive once for each. But each place on the map is independent of the others. So the work is
copied for each panel of the map, and `selections` then narrows each copy to its own. A panel's
totals are small, and its part of the archive may even stay in memory from one pass to the next.
"""

import itertools
import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.terms import NARROW, Term
from skerry.layout import DimMap, Spec, chunks
from skerry.plan.exchange import Exchange, Source
from skerry.plan.maps import Along, Moved
from skerry.plan.steps import Allocate, Step

_SHARE = 0.6  # of the limit, that a panel of the files should fit in
_SLIGHT = 64  # a value so many times smaller than that may as well be whole on every worker
_MOST_PANELS, _MOST_TERMS = 64, 4096  # since planning takes as much longer as there are copies

Places = tuple[int, ...]  # where a term has each of the dimensions that the panels cut
Panel = tuple[range, ...]


def are_possible(batch: Batch) -> bool:
    steps = (call.step for call in batch.calls if isinstance(call.step, Step))
    return batch.fuse and any(_columns(step, batch.limit) for step in steps)


def split(terms: Sequence[Term], batch: Batch) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    files = [x for x in terms if _columns(x.step, batch.limit)]
    if not files:
        return False
    first = max(files, key=lambda x: x.nbytes)
    files = [x for x in files if x.spec.layout is first.spec.layout]
    places = _follow(terms, files, tuple(_columns(first.step, batch.limit)))
    copied, joined = _copied(terms, places, min(batch.limit, first.nbytes // NARROW))
    most = min(_MOST_PANELS, _MOST_TERMS // max(1, len(copied)))
    wanted = sum(x.nbytes for x in files) / (_SHARE * max(1, batch.limit - first.step.scratch))
    panels = _panels(list(_columns(first.step, batch.limit).values()), wanted, most)
    if len(panels) < 2 or not joined:
        return False

    small, last = batch.policy.small, max(x.position for x in terms)
    wholes = {x: Term(_allocated(x.spec), (), x.call, small) for x in joined}
    for number, panel in enumerate(panels):
        copies: dict[Term, Term] = {}
        for term in copied:
            operands = [copies.get(x, x) for x in term.operands]
            copies[term] = Term(term.step, operands, term.call, small)
            copies[term].position = last + 1 + number * len(terms) + term.index
        for term in joined:
            step = _assignment(term.spec, places[term], panel, batch.policy.floor)
            wholes[term] = Term(step, [copies[term], wholes[term]], term.call, small)
    for term, whole in wholes.items():
        term.become(whole.step, whole.operands, small)
    return True


def _columns(step: Step, limit: int) -> dict[int, list[int]]:
    """Where the chunks of a large file begin, along each dimension that every worker has whole."""
    if not (step.is_file and step.window) or step.results[0].shard_bytes <= _SHARE * limit:
        return {}
    sides = zip(step.results[0].layout.dims, step.window, step.grain, strict=True)
    edges = {d: chunks.edges(own, side) for d, (dim, own, side) in enumerate(sides) if not dim.axes}
    return {d: own.tolist() for d, own in edges.items() if len(own) > 2 and d != step.flow}


def _follow(terms: Sequence[Term], files: list[Term], dims: Places) -> dict[Term, Places]:
    """The terms of which a panel needs only the same panel of the files."""
    places = dict.fromkeys(files, dims)
    for term in terms:
        read = [(k, places[x]) for k, x in enumerate(term.operands) if x in places]
        if not read or term.digested or term.step.foreign or not term.indexing:
            continue
        found = {tuple(_place(term, k, d) for d in before) for k, before in read}
        if len(found) == 1 and min(after := found.pop()) >= 0:
            places[term] = after
    return places


def _copied(
    terms: Sequence[Term], places: dict[Term, Places], most: int
) -> tuple[list[Term], list[Term]]:
    """The terms that each panel has a copy of, and the last of them, whose panels are joined again.
    Those are stored, so each has at `most` so many bytes, and comes before any all-gather."""
    copied, joined, unsplit = set[Term](), list[Term](), set[Term]()
    for term in reversed(terms):
        layout, is_needed = term.results and term.spec.layout, not unsplit.isdisjoint(term.readers)
        if term.is_output or is_needed:
            can_be_joined = term in places and layout and not layout.partial and term.base is term
            if (
                can_be_joined
                and term.nbytes * (_SLIGHT if term.spec.layout.replicas else 1) <= most
            ):
                joined.append(term)
                copied.add(term)
            else:
                unsplit.add(term)
        if not copied.isdisjoint(term.readers):
            (copied if term in places else unsplit).add(term)
    return [x for x in terms if x in copied], joined


def _place(term: Term, operand: int, d: int) -> int:
    """The result's dimension that has the same indices as an operand's, or -1."""
    indexing = term.map
    relation = indexing.operands[operand].relations[d]
    if not relation.dims or relation not in (Along(relation.dims[:1]), Moved((relation.dims[0],), None)):
        return -1
    (k,) = relation.dims
    return k if k < indexing.ndim and k not in indexing.whole and indexing.domain[k].plain else -1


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
        sides.append(list(itertools.starmap(range, itertools.pairwise(cuts))))
        wanted, most = wanted * max(map(len, sides[-1])) / own[-1], most // len(sides[-1])
    return list(itertools.product(*sides))


@lru_cache(maxsize=256)
def _allocated(spec: Spec) -> Allocate:
    return Allocate((spec,))


@lru_cache(maxsize=1024)
def _assignment(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    maps = {d: DimMap([(side, side)]) for d, side in zip(places, panel, strict=True)}
    source = Source(spec.layout, tuple(map(maps.get, range(len(spec.shape)))))
    return Exchange((source,), (spec,), floor, onto=True)
