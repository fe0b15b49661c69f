"""Doing a batch one panel at a time: a few columns of its files' chunks, through every pass.

A statistic over time keeps a whole map of totals on every worker, and one of several passes reads
its archive once for each. But each place on the map is independent of the others. So the work is
copied for each panel of the map, and spread evenly over the workers again. A panel's totals are
small, and its part of the archive may even stay in memory from one pass to the next.
"""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache

import numpy as np

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.terms import NARROW, Term
from skerry.io.formats.writers import TOKEN, Write
from skerry.layout import Dim, DimMap, Layout, Spec, chunks
from skerry.layout.tiles import Box
from skerry.plan.exchange import Exchange, Source
from skerry.plan.maps import Along, Moved, Relation
from skerry.plan.policy import Policy
from skerry.plan.steps import Allocate, Step

_SHARE = 0.6  # of the limit, that a panel of the files should fit in
_SLIGHT = 64  # a value so many times smaller than that costs nothing to store
_MOST_PANELS, _MOST_TERMS = 64, 4096  # since planning takes as much longer as there are copies

Places = tuple[int | None, ...]  # where a term has each of the dimensions that the panels cut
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
    columns = _columns(first.step, batch.limit)
    places = _follow(terms, files, tuple(columns))
    writes = [x for x in terms if _can_write_panels(x, places, list(columns.values()))]
    copied, joined = _copied(terms, places, writes, min(batch.limit, first.nbytes // NARROW))
    most = min(_MOST_PANELS, _MOST_TERMS // max(1, len(copied)))
    wanted = sum(x.nbytes for x in files) / (_SHARE * max(1, batch.limit - first.step.scratch))
    panels = _panels(list(columns.values()), wanted, most)
    if len(panels) < 2 or not (joined or writes):
        return False

    small, floor, last = batch.policy.small, batch.policy.floor, max(x.position for x in terms)
    wholes = {x: Term(_allocated(x.spec), (), x.call, small) for x in joined}
    token = Spec(Layout.replicated(first.spec.layout.mesh, ()), TOKEN)
    wholes |= {x: Term(_allocated(token), (), x.call, small) for x in writes}
    for number, panel in enumerate(panels):
        copies: dict[Term, Term] = {}
        for term in copied:
            if term.step.is_file:  # each panel reads it for itself
                made = Term(term.step, (), term.call, small)
                copies[term] = _part_of(made, places[term], panel, batch.policy)
            else:
                made = copies[term] = _copy(term, copies, places[term], panel, batch.policy)
            made.position = last + 1 + number * len(terms) + term.index
        for term in joined:
            step: Step = _assignment(term.spec, places[term], panel, floor)
            wholes[term] = Term(step, [copies[term], wholes[term]], term.call, small)
        for term in writes:
            step = _write(term, places, panel, None if panel == panels[-1] else token)
            parts = map(copies.__getitem__, term.operands)
            wholes[term] = Term(step, [wholes[term], *parts], term.call, small)
    for term, whole in wholes.items():
        term.become(whole.step, whole.operands, small)
    return True


def _copy(
    term: Term, copies: dict[Term, Term], places: Places, panel: Panel, policy: Policy
) -> Term:
    operands = [
        copies.get(x)
        or _part_of(x, tuple(_source(own.relations, k) for k in places), panel, policy)
        for x, own in zip(term.operands, term.map.operands, strict=True)
    ]
    step = _resized(term.step, _narrowed(term.spec, places, panel), *(x.spec for x in operands))
    return Term(step, operands, term.call, policy.small)


def _write(term: Term, places: Mapping[Term, Places], panel: Panel, token: Spec | None) -> Step:
    assert type(term.step) is Write
    specs = [_narrowed(x.spec, places[x], panel) for x in term.operands]
    boxes = [_box(x.spec, places[x], panel) for x in term.operands]
    return term.step.of_panel(specs, boxes, token)


def _part_of(term: Term, places: Places, panel: Panel, policy: Policy) -> Term:
    if all(d is None for d in places):
        return term
    return Term(_slice(term.spec, places, panel, policy.floor), [term], term.call, policy.small)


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
        if len(after) == len(dims) and not others and all(_is_independent(term, k) for k in after):
            places[term] = after
    return places


def _is_independent(term: Term, k: int) -> bool:
    """Whether each index along one of a term's dimensions needs only that index of any operand."""
    indexing = term.map
    if k >= indexing.ndim or k in indexing.whole or not indexing.domain[k].plain:
        return False
    return all(
        dim.plain and relation in (Along((k,)), Moved((k,), None))
        for x in indexing.operands
        for dim, relation in zip(*x)
        if k in relation.dims
    )


def _source(relations: Sequence[Relation], k: int | None) -> int | None:
    return next((d for d, relation in enumerate(relations) if relation.dims == (k,)), None)


def _can_write_panels(
    term: Term, places: Mapping[Term, tuple[int, ...]], edges: list[list[int]]
) -> bool:
    """Each worker must still write whole chunks, so no dimension that is cut may be split."""
    if type(term.step) is not Write or not all(x in places for x in term.operands):
        return False
    return all(
        not x.spec.layout.dims[d].axes and term.step.can_be_cut(k, d, own)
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
        sides.append(list(itertools.starmap(range, itertools.pairwise(cuts))))
        wanted, most = wanted * max(map(len, sides[-1])) / own[-1], most // len(sides[-1])
    return list(itertools.product(*sides))


@lru_cache(maxsize=256)
def _allocated(spec: Spec) -> Allocate:
    return Allocate((spec,))


def _narrowed(spec: Spec, places: Places, panel: Panel) -> Spec:
    layout = spec.layout
    for d, side in zip(places, panel, strict=True):
        if d is not None:
            layout = layout.with_dim(d, Dim.balanced(len(side), layout.dims[d].axes, layout.mesh))
    return Spec(layout, spec.dtype)


def _box(spec: Spec, places: Places, panel: Panel) -> Box:
    sides = {d: slice(side.start, side.stop) for d, side in zip(places, panel, strict=True)}
    return tuple(sides.get(d, slice(0, size)) for d, size in enumerate(spec.shape))


@lru_cache(maxsize=4096)
def _resized(step: Step, result: Spec, *operands: Spec) -> Step:
    """Panels of one size share their steps."""
    resized = step.resized(result, operands)
    assert resized
    return resized


@lru_cache(maxsize=1024)
def _slice(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    maps = {d: DimMap([(side, range(len(side)))]) for d, side in zip(places, panel, strict=True)}
    source = Source(spec.layout, tuple(map(maps.get, range(len(spec.shape)))))
    return Exchange((source,), (_narrowed(spec, places, panel),), floor, in_place=True)


@lru_cache(maxsize=1024)
def _assignment(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    maps = {d: DimMap([(range(len(side)), side)]) for d, side in zip(places, panel, strict=True)}
    layout = _narrowed(spec, places, panel).layout
    source = Source(layout, tuple(map(maps.get, range(len(spec.shape)))))
    return Exchange((source,), (spec,), floor, onto=True)
