"""Copying a batch's terms for each panel, and joining, totalling or writing the copies."""

import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.driver.passes.panels import totals
from skerry.driver.passes.terms import Term
from skerry.io.formats.writing.writers import TOKEN, Write
from skerry.layout import Dim, DimMap, Layout, Spec, chunks
from skerry.layout.overlap import within
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.maps import Along, Moved, Relation
from skerry.plan.movement import route
from skerry.plan.policy import Policy
from skerry.plan.steps import Allocate, Step
from skerry.worker.chunked import Read

_MOST_PANELS, _MOST_TERMS = 64, 8192  # since planning takes as much longer as there are copies
_FEW_SEGMENTS = 4  # of an exchange's map, each of which may become an operand of its own


class Side(NamedTuple):
    """The indices that a panel has of one dimension."""

    runs: tuple[range, ...]
    is_spread: bool  # evenly over the workers again, or else each element stays where it is
    edges: tuple[int, ...] = ()  # if given, the only places in the panel at which to spread it

    def dim(self, old: Dim, mesh: tuple[int, ...]) -> Dim:
        if not self.is_spread:
            starts, lengths = np.array([(x.start, len(x)) for x in self.runs]).T
            below = (old.cut_array[:, None] - starts).clip(0, lengths).sum(1)
            return Dim.cut(old.axes, below.tolist())
        if self.edges:
            even = Dim.balanced(len(self.edges) - 1, old.axes, mesh)
            return Dim.cut(old.axes, (self.edges[cut] for cut in even.cuts))
        return Dim.balanced(sum(map(len, self.runs)), old.axes, mesh)

    def pairs(self) -> Iterable[tuple[range, range]]:
        """Each run, and where it is in the panel."""
        ends = itertools.accumulate(map(len, self.runs), initial=0)
        return zip(self.runs, itertools.starmap(range, itertools.pairwise(ends)))


Panel = tuple[Side, ...]
Places = tuple[int | None, ...]  # where a term's map has each of the dimensions that the panels cut


class Division(NamedTuple):
    panels: list[Panel]
    places: Mapping[Term, Places]
    copied: list[Term]  # in order
    # Writes take their operands' panels in turn, and reductions along the cut combine their own.
    # Those of any other end are assigned to one array.
    ends: list[Term]
    is_streamed: bool = False  # what would not have been stored whole is not stored in part either
    shared: Collection[Term] = ()  # files of which the first panel comes from another reader's pass


class _Need(NamedTuple):
    """What the copy of a term reads of one operand."""

    operand: int
    places: Places
    panel: Panel
    mapping: DimMap | None = None  # from that to the copy, if an exchange shifts it along the cut


def most_panels(terms: int) -> int:
    """Return how many panels there may be, if each has so many terms."""
    return min(_MOST_PANELS, _MOST_TERMS // max(1, terms))


def is_independent(term: Term, k: int) -> bool:
    """Whether each index along one of a term's dimensions needs only that index of any operand."""
    return _relations(term, k) <= {Along((k,)), Moved((k,), None)}


def is_shifted(term: Term, k: int) -> bool:
    """Whether a run of indices along one of a term's dimensions needs only a few runs of each
    operand, as those of a window, a slice or a concatenation do."""

    def suits(relation: Relation | None) -> bool:
        if type(relation) is Moved:
            own = relation.mapping
            return not own or (len(own.segments) <= _FEW_SEGMENTS and own.fills_boxes)
        # The shards of a window's operand overlap, if they are split along it.
        is_window = type(relation) is Along and relation.dims[0] == k
        return relation == Along((k,)) or (is_window and term.map.domain[k].parts == 1)

    return all(map(suits, _relations(term, k)))


def can_be_spread(term: Term, k: int) -> bool:
    """Whether another worker could compute an index of one of a term's dimensions. It could not if
    each has a table of its own, as it has of the months in its part of a record."""
    axes = set(term.map.domain[k].axes)
    sides = (side for x in term.map.operands for side in zip(*x))
    others = (dim for dim, own in sides if type(own) is not Moved and k not in own.dims)
    return all(axes.isdisjoint(dim.axes) for dim in others)


def _relations(term: Term, k: int) -> set[Relation | None]:
    """Return those of a term's map that have one of its dimensions. None if that cannot be cut."""
    indexing = term.map
    if k >= indexing.ndim or k in indexing.whole or not indexing.domain[k].plain:
        return {None}
    if indexing.grid and indexing.grid[k] > 1:
        return {None}
    sides = (side for x in indexing.operands for side in zip(*x))
    return {own if dim.plain else None for dim, own in sides if k in own.dims}


def source(relations: Sequence[Relation], k: int | None) -> int | None:
    """The dimension of an operand that becomes this one of the result."""
    return next((d for d, relation in enumerate(relations) if relation.dims[:1] == (k,)), None)


def moved_to(term: Term, layout: Layout, policy: Policy) -> Term:
    for step in route(term.spec, layout, policy):
        term = Term(step, [term], term.call, policy.small)
    return term


def divide(terms: Sequence[Term], divisions: Iterable[Division], policy: Policy) -> None:
    """Edit the terms in place. They must then be put in order."""
    position = max((x.position for x in terms), default=0) + 1
    for division in divisions:
        parts: dict[Term, list[list[Term]]] = {x: [] for x in division.ends}
        for panel in division.panels:
            for end, own in _copies(division, panel, position, policy).items():
                parts[end].append(own)
            position += len(terms)
        for end, copies in parts.items():
            whole = _ended(end, copies, division, policy)
            end.become(whole.step, whole.operands, policy.small)
            end.panel = whole.panel


def parts_needed(division: Division, panel: Panel) -> dict[Term, dict[Panel, None]]:
    """Return the parts of each copied term that the ends need for one panel. A term that is read
    at two different shifts has a copy for each. It stops early if they are far too many."""
    places, count = division.places, 0
    asked: dict[Term, dict[Panel, None]] = {x: {} for x in division.copied}
    for end in division.ends:
        for x in end.operands if type(end.step) is Write else [end]:
            asked.setdefault(x, {})[panel] = None
    for term in sorted(asked, key=lambda x: -x.index):
        if (count := count + len(asked[term])) > _MOST_TERMS:
            break
        for need in (x for own in asked[term] for x in _needs(term, places[term], own)):
            asked.get(term.operands[need.operand], {})[need.panel] = None
    return asked


def _copies(
    division: Division, panel: Panel, position: int, policy: Policy
) -> dict[Term, list[Term]]:
    """Return one panel of each end, or for a write, of each of its operands."""
    copies: dict[tuple[Term, Panel], Term] = {}
    asked = parts_needed(division, panel)
    for term in sorted(asked, key=lambda x: x.index):
        for own in asked[term]:
            places = division.places[term]
            if term in division.shared and panel is division.panels[0]:
                made = copy = _part_of(term, places, own, policy)
            elif term.step.is_file:  # each panel reads it for itself
                made, copy = _read(term, places, own, policy)
            else:
                made = copy = _copy(term, copies, places, own, policy)
            copy.rematerialised = made.rematerialised = division.is_streamed and term.rematerialised
            made.position, copies[term, own] = position + term.index, copy
            made.panel = copy.panel = position
    return {
        end: [copies[x, panel] for x in (end.operands if type(end.step) is Write else [end])]
        for end in division.ends
    }


def _ended(end: Term, parts: list[list[Term]], division: Division, policy: Policy) -> Term:
    """Return the term that puts all the panels of an end together."""
    places, panels, small = division.places, division.panels, policy.small
    if type(end.step) is Write:
        token = Spec(Layout.replicated(end.operands[0].spec.layout.mesh, ()), TOKEN)
        whole = Term(_allocated(token), (), end.call, small)
        for panel, own in zip(panels, parts, strict=True):
            maps = [_maps(x.spec, places[x], panel) for x in end.operands]
            next_token = None if panel is panels[-1] else token
            step = end.step.of_panel([x.spec for x in own], maps, next_token)
            whole = Term(step, [whole, *own], end.call, small)
        return whole
    if any(k is not None and k >= end.map.ndim for k in places[end]):
        starts = [side.runs[0].start for (side,) in panels]
        return totals.combined(end, [x for (x,) in parts], starts, small)
    whole = Term(_allocated(end.spec), (), end.call, small)
    for panel, (part,) in zip(panels, parts, strict=True):
        assignment = _assignment(end.spec, places[end], panel, policy.floor)
        whole = Term(assignment, [part, whole], end.call, small)
    return whole


def _needs(term: Term, places: Places, panel: Panel) -> list[_Need]:
    needs = []
    for n, (_, relations) in enumerate(term.map.operands):
        own = tuple(source(relations, k) for k in places)
        relation = None if own[0] is None else relations[own[0]]
        run = panel[0].runs[0]  # Only a panel of one run is ever shifted.
        if type(relation) is Moved and relation.mapping:
            for taken, target in relation.mapping.segments:
                if inside := within(target, run.start, run.stop):
                    cut = slice(inside.start, inside.stop)
                    needs.append(_Need(n, own, *_shifted(taken[cut], target[cut], run)))
        elif type(relation) is Along and (relation.extra or relation.dims[1:]):
            extra = relation.extra + sum(term.map.domain[k].size - 1 for k in relation.dims[1:])
            needs.append(_Need(n, own, (Side((range(run.start, run.stop + extra),), True),)))
        else:
            needs.append(_Need(n, own, panel))
    return needs


def _shifted(taken: range, target: range, run: range) -> tuple[Panel, DimMap | None]:
    """Return the panel that has the indices `taken`, and how they go to `target` within `run`."""
    low, high = sorted((taken[0], taken[-1]))
    old = range(taken.start - low, taken.stop - low, taken.step)
    new = range(target.start - run.start, target.stop - run.start)
    mapping = None if old == new == range(len(run)) else DimMap([(old, new)])
    return (Side((range(low, high + 1),), True),), mapping


def _copy(
    term: Term,
    copies: Mapping[tuple[Term, Panel], Term],
    places: Places,
    panel: Panel,
    policy: Policy,
) -> Term:
    needs, step, result = (
        _needs(term, places, panel),
        term.step,
        _narrowed(term.spec, places, panel),
    )
    operands = [
        copies.get((x := term.operands[need.operand], need.panel))
        or _part_of(x, need.places, need.panel, policy)
        for need in needs
    ]
    if type(step) is not Exchange or all(k is None or is_independent(term, k) for k in places):
        step = _resized(step, result, *(x.spec for x in operands))
        return Term(step, operands, term.call, policy.small)
    sources = tuple(
        Source(x.spec.layout, _with(step.sources[need.operand].maps, places[0], need.mapping))
        for x, need in zip(operands, needs, strict=True)
        if need.operand < len(step.sources)
    )
    is_onto = step.onto and bool(sources)  # or else this panel has nothing of the assignment
    step = _exchange(step, sources or (Source.all_of(result.layout),), result, is_onto)
    return Term(step, operands, term.call, policy.small)


def _with(maps: Maps, place: int | None, mapping: DimMap | None) -> Maps:
    return tuple(mapping if d == place else x for d, x in enumerate(maps))


def _read(file: Term, places: Places, panel: Panel, policy: Policy) -> tuple[Term, Term]:
    """Return a new read of a file, and its panel. If that is a run of a split dimension, all the
    workers decode it, and not just the few that had it in their shards."""
    step, d, (side, *_) = file.step, places[0], panel
    if not (d is not None and side.is_spread and file.spec.layout.dims[d].parts > 1):
        made = Term(step, (), file.call, policy.small)
        return made, _part_of(made, places, panel, policy)
    assert type(step) is Read
    made = Term(_part_of_file(step, d, side.runs[0]), (), file.call, policy.small)
    return made, moved_to(made, _narrowed(file.spec, places, panel).layout, policy)


@lru_cache(maxsize=1024)
def _part_of_file(step: Read, d: int, run: range) -> Read:
    window = list(step.window)
    window[d] = window[d][run.start : run.stop]
    side = Side((run,), True, tuple(chunks.edges(window[d], step.grain[d]).tolist()))
    return step.part(_narrowed(step.results[0], (d,), (side,)), tuple(window))


def _part_of(term: Term, places: Places, panel: Panel, policy: Policy) -> Term:
    if all(d is None for d in places):
        return term
    return Term(_slice(term.spec, places, panel, policy.floor), [term], term.call, policy.small)


@lru_cache(maxsize=256)
def _allocated(spec: Spec) -> Allocate:
    return Allocate((spec,))


@lru_cache(maxsize=4096)
def _narrowed(spec: Spec, places: Places, panel: Panel) -> Spec:
    layout = spec.layout
    for d, side in zip(places, panel, strict=True):
        if d is not None and d < len(layout.dims):
            layout = layout.with_dim(d, side.dim(layout.dims[d], layout.mesh))
    return Spec(layout, spec.dtype)


def _maps(spec: Spec, places: Places, panel: Panel, backwards: bool = False) -> Maps:
    """From an array to its panel."""
    pairs = {d: side.pairs() for d, side in zip(places, panel, strict=True)}
    maps = {d: DimMap((b, a) if backwards else (a, b) for a, b in own) for d, own in pairs.items()}
    return tuple(map(maps.get, range(len(spec.shape))))


@lru_cache(maxsize=4096)
def _resized(step: Step, result: Spec, *operands: Spec) -> Step:
    """Panels of one size share their steps."""
    resized = step.resized(result, operands)
    assert resized
    return resized


@lru_cache(maxsize=1024)
def _exchange(like: Exchange, sources: tuple[Source, ...], result: Spec, onto: bool) -> Exchange:
    in_place = like.in_place or not onto
    return replace(like, sources=sources, results=(result,), onto=onto, in_place=in_place)


@lru_cache(maxsize=1024)
def _slice(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    whole = Source(spec.layout, _maps(spec, places, panel))
    return Exchange((whole,), (_narrowed(spec, places, panel),), floor, in_place=True)


@lru_cache(maxsize=1024)
def _assignment(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    part = Source(_narrowed(spec, places, panel).layout, _maps(spec, places, panel, True))
    return Exchange((part,), (spec,), floor, onto=True)
