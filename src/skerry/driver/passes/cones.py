"""Cutting the graph into cones, the least pieces that a stage can be made of.

An *anchor* is a value that may have to be stored. Its cone is the steps that lead to it, back to
other anchors. A view, or a step that is cheaper to repeat than to store, is in every cone that
reads it. That is also how a selection reaches its source: its cone takes in the steps beneath it,
of which the workers then compute only the boxes that it needs.
"""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.driver.passes import tiling
from skerry.driver.passes.terms import (
    NARROW,
    Batch,
    Kind,
    Term,
    is_relabelling,
    is_reshape,
    is_stretched,
    shares_needed,
)

_FEW_STEPS, _FEW_ARRAYS = 12, 2  # a formula of no more is computed again by each reader
_MOST_SHOWN, _MOST_PATCHES = (
    2.5,
    48,
)  # of one view: computed elements for each of its own, and boxes
_LITTLE = 0.5  # so is any step of which no more is needed


class Cone(NamedTuple):
    members: list[Term]  # in order; the last is the one that it is for
    inputs: list[Term]


class Cones(NamedTuple):
    stored: dict[Term, Cone]
    lazy: dict[Term, Cone]  # of operands that are computed as a whole step reads them


def cut(terms: Sequence[Term], batch: Batch) -> Cones:
    forced = _piled_up(terms)
    while True:
        cones = _cones(terms, _anchors(terms, batch, forced), batch.fuse)
        # A file must be read in order, which not every cone allows.
        unreadable = {
            term
            for root, cone in (*cones.stored.items(), *cones.lazy.items())
            if (flows := [x for x in cone.members[:-1] if x.step.flows])
            and not _keeps_order(root, cone, root in cones.lazy, batch)
            for term in flows
        }
        unreadable.update(x for x, cone in cones.lazy.items() if _goes_across(x, cone, batch))
        if not unreadable:
            return cones
        forced |= unreadable


def _piled_up(terms: Sequence[Term]) -> set[Term]:
    """Views that show too much. A run of assignments would otherwise keep every value assigned."""
    found, piles = set[Term](), dict[Term, tuple[int, int]]()
    for term in terms:
        if term.kind is Kind.VIEW and not term.goal:
            own = [piles.get(x, (x.elements if x.kind is Kind.KERNEL else 0, 1)) for x in term.data]
            shown = sum(
                min(elements, term.elements) if len(own) == 1 else elements for elements, _ in own
            )
            patches = sum(count for _, count in own)
            if len(own) > 1 and (shown > _MOST_SHOWN * term.elements or patches > _MOST_PATCHES):
                found.add(term)
            else:
                piles[term] = shown, patches
    return found


def _goes_across(root: Term, cone: Cone, batch: Batch) -> bool:
    """Whether its tiles are columns, for the sake of their margins. A reader that goes by rows
    would then have each tile computed again for every row."""
    if not any(x.access and any(x.access.reach) for x in cone.members):
        return False
    found = tiling.choose(cone.members, [root], [], batch.policy)
    sides = [
        (dim.longest if k is None else found.extents[k], dim.longest)
        for dim, k in zip(root.spec.layout.dims, found.loops[root])
    ]
    long = next((d for d, (extent, _) in enumerate(sides) if extent > 1), len(sides))
    return any(extent < length for extent, length in sides[long + 1 :])


def _keeps_order(root: Term, cone: Cone, is_lazy: bool, batch: Batch) -> bool:
    in_c_order = not any(x.step.flow for x in cone.members)
    if is_lazy and not all(x.is_staged or (x.step.in_order and in_c_order) for x in root.readers):
        return False
    return tiling.choose(cone.members, [root], [root], batch.policy).in_order


def _anchors(terms: Sequence[Term], batch: Batch, forced: set[Term]) -> set[Term]:
    shares = shares_needed(terms, [term for term in terms if term.goal])
    cheap = _cheap(terms)
    anchors, forced = set[Term](), set(forced)
    owners: dict[Term, set[Term]] = {}  # up to two of the cones that it is in
    stretched: set[Term] = set()  # views of these are broadcast
    shifted: set[Term] = set()  # views of these are read at other places than their own
    for term in reversed(terms):
        if not term.is_staged:
            continue
        own: set[Term] = set()
        must_store = term.goal or term in forced
        for reader in term.readers:
            is_view = reader.kind is Kind.VIEW and reader not in anchors
            if len(own) < 2:
                own |= owners.get(reader) or {reader}
            if not reader.is_staged:
                must_store |= not _can_be_lazy(term, reader, forced, batch)
            elif is_stretched(term, reader) or (is_view and reader in stretched):
                stretched.add(term)
            elif (is_view and reader in shifted) or _shifts(reader):
                shifted.add(term)

        if term.kind is Kind.VIEW:
            # A selection of a computed array is small and its cone is not, unless it is only an
            # edge that a larger view takes in.
            is_edge = all(x.kind is Kind.VIEW and x.elements > term.elements for x in term.readers)
            is_anchor = must_store or (
                term.is_selection and not is_edge and any(not x.goal for x in _beneath(term))
            )
            is_anchor |= not batch.fuse and term.base is term
        elif must_store or term.step.may_raise or not batch.fuse or term in stretched:
            is_anchor = True
        elif term.recomputed or shares[term] <= _LITTLE or term in cheap:
            is_anchor = False
        else:
            is_anchor = len(own) > 1 or term in shifted
            is_anchor |= not term.is_pointwise and not term.step.produces
        if is_anchor:
            anchors.add(term)
        else:
            owners[term] = own
    return anchors


def _can_be_lazy(term: Term, reader: Term, forced: set[Term], batch: Batch) -> bool:
    """Whether a whole step can do without `term` being stored. A view's base then has to be."""
    if term.access and term.access.reduced:  # its boxes are finished only after several tiles
        return False
    if reader.step.reads_lazy and batch.fuse:
        # Reductions that are written together are stored, so that one stage can make them all.
        is_shared = len(reader.operands) > 1 and not reader.results
        return not (is_shared and term.access and term.access.reduced)
    if term.kind is not Kind.VIEW:
        return False
    if reader.step.reads_patches:
        forced.update(_beneath(term))
        return True
    base = term.base
    if base.is_staged and not base.step.uniform:
        if base is term or (NARROW * term.elements <= base.elements and not base.goal):
            return False
        forced.add(base)
    return True


def _beneath(view: Term) -> list[Term]:
    """The computed terms that a view shows."""
    found, left = {view: None}, [view]
    while left:
        if (term := left.pop()).kind is Kind.VIEW and not term.goal:
            left += (new := [x for x in term.data if x not in found])
            found.update(dict.fromkeys(new))
    return [term for term in found if term.kind is Kind.KERNEL]


def _shifts(reader: Term) -> bool:
    if reader.access:
        return any(reader.access.reach)
    return not (is_reshape(reader.step) and is_relabelling(reader))


def _cheap(terms: Sequence[Term]) -> set[Term]:
    """Short formulas of a few arrays that are stored in any case."""
    known: dict[Term, tuple[frozenset[Term], int]] = {}  # those arrays, and the steps from them
    for term in terms:
        is_formula = term.is_pointwise or (term.kind is Kind.KERNEL and term.step.produces)
        if not (term.kind is Kind.VIEW or (is_formula and not term.step.costly)):
            continue
        arrays, steps = frozenset[Term](), 1
        for x in term.data:
            if x in known and not x.goal:
                arrays, steps = arrays | known[x][0], steps + known[x][1]
            elif NARROW * x.elements > term.elements:
                is_stored = (
                    x.goal or len(x.readers) > 1 or not (x.is_pointwise or x.kind is Kind.VIEW)
                )
                arrays, steps = arrays | {x}, steps if is_stored else _FEW_STEPS + 1
        if len(arrays) <= _FEW_ARRAYS and steps <= _FEW_STEPS:
            known[term] = arrays, steps
    return set(known)


def _cones(terms: Sequence[Term], anchors: set[Term], fuse: bool) -> Cones:
    found = Cones({}, {})
    broadcast_later: set[Term] = set()
    for term in reversed(terms):
        if term in anchors:
            cone = found.stored[term] = _cone(term, anchors, broadcast_later if fuse else set())
            broadcast_later.update(
                x
                for x in cone.inputs
                if x in anchors and any(is_stretched(x, y) for y in x.readers if y in cone.members)
            )
        elif term.is_staged and not all(reader.is_staged for reader in term.readers):
            found.lazy[term] = _cone(term, anchors, set())
    # A selection that computes an anchor for itself may have been its only reader.
    used = {x for term in terms if not term.is_staged for x in term.operands}
    used.update(x for cone in found.lazy.values() for x in cone.inputs)
    for term, cone in list(found.stored.items()):
        if term.goal or term in used:
            used.update(cone.inputs)
        else:
            del found.stored[term]
    return found


def _cone(root: Term, anchors: set[Term], broadcast_later: set[Term]) -> Cone:
    """A selection computes its own part of a mean, say, that a later cone broadcasts. If it waited
    for the whole, that cone might have to wait for it, and so take a second pass."""
    members, inputs = {root}, dict[Term, None]()
    left = [(root, 0)]  # and the size of the anchors that may be computed again beneath it
    while left:
        term, again = left.pop()
        for x in term.operands:
            own = x.elements if root.is_selection and x in broadcast_later else again
            repeats = x.elements <= own and x.kind is Kind.KERNEL and not x.step.may_raise
            if not x.is_staged or (x in anchors and not repeats):
                inputs[x] = None
            elif x not in members:
                members.add(x)
                left.append((x, own))
    return Cone(sorted(members, key=lambda x: x.index), [x for x in inputs if x not in members])
