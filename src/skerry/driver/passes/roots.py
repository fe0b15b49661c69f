"""Choosing the roots: the values that may have to be stored. Each gets a fusion group.

A root's group is the steps that lead to it, back to other roots. A view, or a step that is cheaper
to repeat than to store, is in every group that reads it. That is also how a selection reaches its
source within a stage: its group takes in the steps beneath it, of which the workers then compute
only the boxes that it needs.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from skerry.driver.passes import tiling
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.spilling import SLACK
from skerry.driver.passes.terms import NARROW, Kind, Term, shares_needed
from skerry.layout.tiles import TILE, extent
from skerry.layout.tiles import tiles as tiles_of
from skerry.plan.maps import Regrouped
from skerry.plan.stages import SlabExchange
from skerry.plan.steps import Reading
from skerry.units import MiB

_FEW_STEPS, _FEW_ARRAYS = 12, 2  # a formula of no more is computed again by each reader
_LITTLE = 0.5  # and so is any step of which no more than this share is needed
_MOST_SHOWN = 2.5  # computed elements that one view may keep alive, for each of its own
_MOST_PATCHES = 48
_MOST_REPEATS = 3  # that a value may be computed, to spare storing it
_MOST_UNSPILLED = 8  # or to spare spilling it, if none of its steps is costly
_SMALL_BUFFERS = 8 * MiB
_MOST_BUFFERS = 16  # a buffer of under this fraction of a stage's scratch is not to blame for it


class Group(NamedTuple):
    members: list[Term]  # in order; the last is the one that it is for
    inputs: list[Term]


class Groups(NamedTuple):
    stored: dict[Term, Group]  # by root
    lazy: dict[Term, Group]  # of operands that are computed as a whole step reads them


def group(terms: Sequence[Term], batch: Batch) -> Groups:
    forced = _piled_up(terms) | {x for x in terms if x.ends_block and not x.rematerialised}
    while True:
        roots = _Roots(terms, batch, forced).roots
        if totals := _running_totals(terms, roots) - forced:
            forced |= totals
            continue
        groups = _groups(terms, roots, batch.fuse)
        more = {x for root, own in groups.stored.items() for x in _to_store(root, own, batch)}
        for term, own in groups.lazy.items():
            is_suited = _suits_readers(term, own, batch)
            more.update(_to_store(term, own, batch) if is_suited else [_as_it_lies(term)])
        if more <= forced:
            return groups
        forced |= more


def _as_it_lies(term: Term) -> Term:
    """What to store for a view of all of an array. Maps that were stored as time series, one map at
    a time, would each touch every page."""
    base = term.base
    return base if base.is_staged and base.elements == term.elements else term


def _piled_up(terms: Sequence[Term]) -> set[Term]:
    """Views that show too much. A run of assignments would otherwise keep every value assigned."""
    too_high, piles = set[Term](), dict[Term, tuple[int, int]]()
    for term in terms:
        if term.kind is Kind.VIEW and not (term.is_output or term.ends_block):
            below = [
                piles.get(x, (x.elements * (x.kind is Kind.KERNEL and not x.rematerialised), 1))
                for x in term.data
            ]
            shown, patches = (sum(pile[k] for pile in below) for k in (0, 1))
            if len(below) > 1 and (shown > _MOST_SHOWN * term.elements or patches > _MOST_PATCHES):
                too_high.add(term)
            else:
                piles[term] = min(shown, term.elements) if len(below) == 1 else shown, patches
    return too_high


def _running_totals(terms: Sequence[Term], roots: set[Term]) -> set[Term]:
    """Formulas that would keep several temporaries waiting for yet another. A sum over the turns of
    a loop would otherwise be one formula at the end, which holds every turn's array."""
    formulas = [x for x in terms if x.is_staged and x not in roots]
    latest: dict[Term, int] = {}  # the place of the last stored value that each formula reads
    for term in formulas:
        latest[term] = max([0, *(latest.get(x, x.index) for x in term.operands)])
    totals, arrays = set[Term](), dict[Term, set[Term]]()  # the temporaries that each reads
    for term in formulas:
        large = [x for x in term.data if not (term.dwarfs(x) or x.is_output)]
        dying = [x for x in large if not (x.kind is Kind.HELD and x.live)]
        read = set[Term]().union(*(arrays.get(x, [x]) for x in dying))
        beside = (x for reader in term.readers if reader.is_staged for x in reader.operands)
        waits = any(latest.get(x, x.index) > term.index and not term.dwarfs(x) for x in beside)
        if (
            waits
            and len(read) > _FEW_ARRAYS
            and term.kind is Kind.KERNEL
            and not term.rematerialised
        ):
            totals.add(term)
        else:
            arrays[term] = read
    return totals


def _to_store(root: Term, group: Group, batch: Batch) -> list[Term]:
    """The members that a group cannot compute for itself after all: a file that it would read out
    of order, a user's function that it would call again and again on each block, or the last value
    of which one tile would crowd the memory."""
    members = group.members[:-1]
    files = [x for x in members if x.step.is_file]
    if not (files or any(NARROW * x.nbytes > batch.limit for x in members)):
        return []
    tiles = tiling.choose(group.members, [root], [root], batch)
    if not tiles.in_order:
        return files
    repeated = [x for x in members if x in tiles.repeated]
    if repeated and batch.spills_functions:
        return repeated[-1:]
    # A tile's buffers may pass a small limit, as they do in any schedule.
    room = batch.limit * 3 // 4 + _SMALL_BUFFERS
    if tiles.scratch > batch.limit + SLACK:  # together they would be refused
        room = min(room, tiles.scratch // _MOST_BUFFERS)
    bulky = [x for x in members if tiles.buffers.get(x, 0) > room] or _in_one_tile(members, tiles)
    return ([x for x in bulky if x.kind is Kind.KERNEL] or bulky)[-1:]


def _in_one_tile(members: list[Term], tiles: tiling.Tiling) -> list[Term]:
    """Large formulas that are needed in two orders, and so all at once. To store one takes no more
    memory, and lets its reader work in small tiles, as no plan counts a kernel's temporaries."""
    formulas = (x for x in members if x.kind is Kind.KERNEL and x.is_pointwise)
    return [x for x in formulas if tiles.buffers.get(x, 0) >= x.nbytes > _SMALL_BUFFERS]


def _suits_readers(term: Term, group: Group, batch: Batch) -> bool:
    """Whether the whole steps that read a value can have it computed as they go, about once."""
    files = [x for x in group.members if x.step.is_file]
    kernels = [x.map for x in group.members if x.kind is Kind.KERNEL]
    is_cut_across = any(x.step.reading is Reading.BOXES for x in term.readers if not x.is_staged)
    may_store = kernels and not (batch.lean or term.rematerialised)
    if is_cut_across and may_store and any(map(_merges_long_rows, group.members)):
        return False
    has_lines = any(x.shifts or any(x.domain[d].size > 1 for d in x.whole) for x in kernels)
    if not (files or has_lines or (kernels and any(x.exchange for x in term.readers))):
        return True
    readers = (x for x in term.readers if not x.is_staged)
    return all(_suits_reader(group.members, reader, files, batch) for reader in readers)


def _merges_long_rows(term: Term) -> bool:
    """Whether it flattens maps of which one row each would fill a tile. A box that crosses from one
    row to the next needs both whole, so a product's blocks would compute them many times over."""
    return any(
        type(relation) is Regrouped
        and len(long := [x.dims[d].longest for d in relation.before if x.dims[d].longest > 1]) > 1
        and math.prod(dim.longest for dim in x.dims) > TILE * long[0]
        for x in term.map.operands
        for relation in x.relations
    )


def _suits_reader(members: list[Term], reader: Term, files: list[Term], batch: Batch) -> bool:
    term, step, tiles = members[-1], reader.step, tiling.choose_lazy(members, reader, batch)
    if files and not (tiles.in_order and step.reading is not Reading.BOXES):
        return False
    if reader.exchange:  # it takes tiles as they come, but a panel takes only those of its stretch
        is_free = tiles.is_free and not files
        return is_free or reader.exchange.panel_dim in (None, tiles.outermost(term))
    if step.reading not in (Reading.BOXES, Reading.IN_ORDER):
        return True
    rows = extent(next(tiles_of([dim.longest or 1 for dim in term.spec.layout.dims])))
    block = step.blocks[reader.operands.index(term)] if step.blocks else rows
    is_light = not any(x.step.foreign or (x.step.costly and not x.step.is_file) for x in members)
    most = _MOST_UNSPILLED if is_light and term.nbytes > batch.limit else _MOST_REPEATS
    return not any(x.step.flow for x in files) and tiles.repeats(term, block) <= most


class _Roots:
    """One walk, from the outputs back."""

    def __init__(self, terms: Sequence[Term], batch: Batch, forced: set[Term]) -> None:
        self._batch, self._forced, self._cheap = batch, set(forced), _cheap(terms, batch.limit)
        outputs = [term for term in terms if term.is_output]
        self._shares = shares_needed(terms, outputs, lambda x: x.is_staged and not x.step.may_raise)
        self.roots: set[Term] = set()
        self._owners: dict[Term, set[Term]] = {}  # up to two of the groups that each term is in
        self._broadcast: set[Term] = set()  # these, or views of them, are read many times over
        self._shifted: set[Term] = set()  # these are read at other places than their own
        for term in reversed(terms):
            if term.is_staged:
                self._visit(term)

    def _visit(self, term: Term) -> None:
        owners: set[Term] = set()
        must_store = term.is_output or term in self._forced
        for reader in term.readers:
            is_view = reader.kind is Kind.VIEW and reader not in self.roots
            if len(owners) < 2:
                owners |= self._owners.get(reader) or {reader}
            if not reader.is_staged:
                must_store |= not self._can_be_lazy(term, reader)
            elif reader.broadcasts(term) or (is_view and reader in self._broadcast):
                self._broadcast.add(term)
            elif (is_view and reader in self._shifted) or _shifts(reader):
                self._shifted.add(term)
        is_root = self._is_view_root if term.kind is Kind.VIEW else self._is_kernel_root
        if must_store or is_root(term, len(owners) > 1):
            self.roots.add(term)
        else:
            self._owners[term] = owners

    def _is_view_root(self, view: Term, is_shared: bool) -> bool:
        """A selection of a computed array is small and its group is not, unless it is only an edge
        that a larger view or formula takes in."""
        if not self._batch.fuse and view.base is view:
            return True
        if view.rematerialised or not view.is_selection:
            # Part of a file is decoded once, as all of it would be.
            return is_shared and not view.rematerialised and _is_part_of_file(view)
        is_edge = all(x.kind is Kind.VIEW and x.elements > view.elements for x in view.readers)
        return not is_edge and any(not x.is_output for x in _beneath(view))

    def _is_kernel_root(self, term: Term, is_shared: bool) -> bool:
        if term.rematerialised:
            return term in self._broadcast and term.nbytes <= self._batch.limit
        if term.step.may_raise or not self._batch.fuse or term in self._broadcast:
            return True
        if (self._shares[term] <= _LITTLE and not term.is_reduction) or term in self._cheap:
            return False
        return is_shared or term in self._shifted or not (term.is_pointwise or term.step.produces)

    def _can_be_lazy(self, term: Term, reader: Term) -> bool:
        """Whether a whole step can do without `term` being stored. A view's base then has to be."""
        reading = reader.step.reading
        if term.is_reduction:  # its boxes are finished only after several tiles
            return False
        if reading in (Reading.BOXES, Reading.IN_ORDER) and self._batch.fuse:
            return True
        is_panel = bool(reader.exchange and reader.exchange.panel)
        takes_boxes = SlabExchange.suits(reader.step) or (reading is Reading.EDGES and not is_panel)
        computed = _beneath(term)
        is_streamed = computed and all(x.rematerialised for x in computed)
        if takes_boxes and is_streamed and (term.rematerialised or not is_panel):
            return True
        if term.kind is not Kind.VIEW:
            return False
        if reading is Reading.EDGES:
            return self._shows_edges(term, computed, is_panel)
        base = term.base
        if base.is_staged and not base.step.uniform:
            if base is term or (base.dwarfs(term) and not base.is_output):
                return False
            self._forced.add(base)
        return True

    def _shows_edges(self, view: Term, computed: list[Term], is_panel: bool) -> bool:
        """Whether a halo can be taken through a view, from the `computed` values beneath it."""
        if any(x.dwarfs(view) and not x.is_output for x in computed if x.step.produces):
            return False  # it is a selection, and far smaller than what it is taken from
        self._forced.update(x for x in computed if is_panel or not x.rematerialised)
        return True


def _is_part_of_file(view: Term) -> bool:
    is_part = len(view.operands) == 1 and 2 * view.elements <= view.operands[0].elements
    return is_part and view.operands[0].step.is_file and not view.operands[0].is_output


def _beneath(view: Term) -> list[Term]:
    """The computed terms that a view shows."""
    reached, left = {view: None}, [view]
    while left:
        if (term := left.pop()).kind is Kind.VIEW and not (term.is_output or term.ends_block):
            left += (new := [x for x in term.data if x not in reached])
            reached.update(dict.fromkeys(new))
    return [term for term in reached if term.kind is Kind.KERNEL]


def _shifts(reader: Term) -> bool:
    return reader.map.shifts or reader.step.transposes


def _cheap(terms: Sequence[Term], limit: int) -> set[Term]:
    """Short formulas of a few arrays that are stored in any case. Where a long recipe has been cut,
    the arrays before the cut are not."""
    known: dict[Term, tuple[frozenset[Term], int]] = {}  # those arrays, and the steps from them
    for term in terms:
        is_formula = term.is_pointwise or (term.kind is Kind.KERNEL and term.step.produces)
        if not (term.kind is Kind.VIEW or (is_formula and not term.step.costly)):
            continue
        arrays, steps = frozenset[Term](), 1
        for x in term.data:
            if x in known and not x.is_output:
                arrays, steps = arrays | known[x][0], steps + known[x][1]
            elif not term.dwarfs(x):
                is_inlined = len(x.readers) == 1 and (x.is_pointwise or x.kind is Kind.VIEW)
                is_inlined |= x.rematerialised and term.nbytes > limit
                arrays = arrays | {x}
                steps = _FEW_STEPS + 1 if is_inlined and not x.is_output else steps
        if len(arrays) <= _FEW_ARRAYS and steps <= _FEW_STEPS:
            known[term] = arrays, steps
    return set(known)


def _groups(terms: Sequence[Term], roots: set[Term], fuse: bool) -> Groups:
    groups = Groups({}, {})
    broadcast_later: set[Term] = set()
    for term in reversed(terms):
        if term in roots:
            members, inputs = groups.stored[term] = _group(term, roots, broadcast_later)
            inside = set(members)
            broadcast_later.update(
                x
                for x in inputs
                if fuse and x in roots and any(y in inside and y.broadcasts(x) for y in x.readers)
            )
        elif term.is_staged and not all(reader.is_staged for reader in term.readers):
            groups.lazy[term] = _group(term, roots, set())
    # A selection that computes a root for itself may have been its only reader.
    used = {x for term in terms if not term.is_staged for x in term.operands}
    used.update(x for lazy in groups.lazy.values() for x in lazy.inputs)
    for term, (_, inputs) in list(groups.stored.items()):
        if term.is_output or term in used:
            used.update(inputs)
        else:
            del groups.stored[term]
    return groups


def _group(root: Term, roots: set[Term], broadcast_later: set[Term]) -> Group:
    """A selection computes its own part of a mean, say, that a later group broadcasts. If it waited
    for the whole, that group might have to wait for it, and so take a second pass."""
    members, inputs, is_selection = {root}, dict[Term, None](), root.is_selection
    left = [(root, 0)]  # and the size of the roots that may be computed again beneath it
    while left:
        term, again = left.pop()
        for x in term.operands:
            largest = x.elements if is_selection and x in broadcast_later else again
            repeats = x.elements <= largest and x.kind is Kind.KERNEL and not x.step.may_raise
            if not x.is_staged or (x in roots and not repeats):
                inputs[x] = None
            elif x not in members:
                members.add(x)
                left.append((x, largest))
    return Group(sorted(members, key=lambda x: x.index), [x for x in inputs if x not in members])
