"""Copying a batch's terms for each panel, and joining or writing what the copies give."""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes.terms import Term
from skerry.io.formats.writing.writers import TOKEN, Write
from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.maps import Along, Moved, Relation
from skerry.plan.policy import Policy
from skerry.plan.steps import Allocate, Step

_MOST_PANELS, _MOST_TERMS = 64, 4096  # since planning takes as much longer as there are copies


class Side(NamedTuple):
    """The indices that a panel has of one dimension."""

    runs: tuple[range, ...]
    is_spread: bool  # evenly over the workers again, or else each element stays where it is

    def dim(self, old: Dim, mesh: tuple[int, ...]) -> Dim:
        if self.is_spread:
            return Dim.balanced(sum(map(len, self.runs)), old.axes, mesh)
        below = (sum(len(range(x.start, min(x.stop, cut))) for x in self.runs) for cut in old.cuts)
        return Dim.cut(old.axes, below)

    def pairs(self) -> Iterable[tuple[range, range]]:
        """Each run, and where it is in the panel."""
        ends = itertools.accumulate(map(len, self.runs), initial=0)
        return zip(self.runs, itertools.starmap(range, itertools.pairwise(ends)))


Panel = tuple[Side, ...]
Places = tuple[int | None, ...]  # where a term has each of the dimensions that the panels cut


class Division(NamedTuple):
    panels: list[Panel]
    places: Mapping[Term, Places]
    copied: list[Term]  # in order
    joined: list[Term]  # those of them whose panels are assigned to one array
    writes: list[Term]  # which take the panels of their operands in turn
    is_streamed: bool = False  # what would not have been stored whole is not stored in part either


def most_panels(copied: Sequence[Term]) -> int:
    return min(_MOST_PANELS, _MOST_TERMS // max(1, len(copied)))


def is_independent(term: Term, k: int) -> bool:
    """Whether each index along one of a term's dimensions needs only that index of any operand."""
    indexing = term.map
    if k >= indexing.ndim or k in indexing.whole or not indexing.domain[k].plain:
        return False
    if indexing.grid and indexing.grid[k] > 1:
        return False
    return all(
        dim.plain and relation in (Along((k,)), Moved((k,), None))
        for x in indexing.operands
        for dim, relation in zip(*x)
        if k in relation.dims
    )


def source(relations: Sequence[Relation], k: int | None) -> int | None:
    """The dimension of an operand that becomes this one of the result."""
    return next((d for d, relation in enumerate(relations) if relation.dims == (k,)), None)


def divide(terms: Sequence[Term], division: Division | None, policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    if not division or len(division.panels) < 2 or not (division.joined or division.writes):
        return False
    panels, places, copied, joined, writes, is_streamed = division
    small, last = policy.small, max(x.position for x in terms)
    token = Spec(Layout.replicated(next(iter(places)).spec.layout.mesh, ()), TOKEN)
    wholes = {x: Term(_allocated(x.spec), (), x.call, small) for x in joined}
    wholes |= {x: Term(_allocated(token), (), x.call, small) for x in writes}
    for number, panel in enumerate(panels):
        copies: dict[Term, Term] = {}
        for term in copied:
            if term.step.is_file:  # each panel reads it for itself
                made = Term(term.step, (), term.call, small)
                copies[term] = _part_of(made, places[term], panel, policy)
            else:
                made = copies[term] = _copy(term, copies, places[term], panel, policy)
            copies[term].rematerialised = made.rematerialised = is_streamed and term.rematerialised
            made.position = last + 1 + number * len(terms) + term.index
        for term in joined:
            step: Step = _assignment(term.spec, places[term], panel, policy.floor)
            wholes[term] = Term(step, [copies[term], wholes[term]], term.call, small)
        for term in writes:
            step = _write(term, places, panel, None if panel is panels[-1] else token)
            parts = map(copies.__getitem__, term.operands)
            wholes[term] = Term(step, [wholes[term], *parts], term.call, small)
    for term, whole in wholes.items():
        term.become(whole.step, whole.operands, small)
    return True


def _copy(
    term: Term, copies: dict[Term, Term], places: Places, panel: Panel, policy: Policy
) -> Term:
    operands = [
        copies.get(x) or _part_of(x, tuple(source(own.relations, k) for k in places), panel, policy)
        for x, own in zip(term.operands, term.map.operands, strict=True)
    ]
    step = _resized(term.step, _narrowed(term.spec, places, panel), *(x.spec for x in operands))
    return Term(step, operands, term.call, policy.small)


def _write(term: Term, places: Mapping[Term, Places], panel: Panel, token: Spec | None) -> Step:
    assert type(term.step) is Write
    specs = [_narrowed(x.spec, places[x], panel) for x in term.operands]
    maps = [_maps(x.spec, places[x], panel) for x in term.operands]
    return term.step.of_panel(specs, maps, token)


def _part_of(term: Term, places: Places, panel: Panel, policy: Policy) -> Term:
    if all(d is None for d in places):
        return term
    return Term(_slice(term.spec, places, panel, policy.floor), [term], term.call, policy.small)


@lru_cache(maxsize=256)
def _allocated(spec: Spec) -> Allocate:
    return Allocate((spec,))


def _narrowed(spec: Spec, places: Places, panel: Panel) -> Spec:
    layout = spec.layout
    for d, side in zip(places, panel, strict=True):
        if d is not None:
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
def _slice(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    whole = Source(spec.layout, _maps(spec, places, panel))
    return Exchange((whole,), (_narrowed(spec, places, panel),), floor, in_place=True)


@lru_cache(maxsize=1024)
def _assignment(spec: Spec, places: Places, panel: Panel, floor: int) -> Exchange:
    part = Source(_narrowed(spec, places, panel).layout, _maps(spec, places, panel, True))
    return Exchange((part,), (spec,), floor, onto=True)
