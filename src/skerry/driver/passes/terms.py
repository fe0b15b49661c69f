"""The one form that a batch has between passes: a graph of terms, which the passes edit."""

import math
from collections.abc import Callable, Iterable, Sequence
from enum import Enum
from functools import cached_property

from skerry.layout import Spec
from skerry.plan.exchange import Exchange
from skerry.plan.kernel import Pointwise
from skerry.plan.maps import IndexingMap, Regrouped
from skerry.plan.stages import Patches, is_tiled, is_view, map_of
from skerry.plan.steps import Compute, Step

NARROW = 4  # a value with under this fraction of another's elements is small beside it
_MOST_PATCHES = 1024  # in a view of views. Each shift of a shift may double them
_FEW_TERMS = 512
_HELD = Step()


class Kind(Enum):
    HELD = "the workers hold it"
    WHOLE = "it runs alone, on whole shards"
    VIEW = "a stage addresses it"
    KERNEL = "a stage computes it, a tile at a time"


class Term:
    """One value, or one step that has no result or several."""

    # What the program says of it; see `Call`.
    live = seen = transient = digested = required = False
    # What the passes have decided.
    is_output = False  # it must be stored
    rematerialised = False  # it had better not be
    is_next_state = False  # of a loop, and it takes the last one's place on the disk
    ends_block = False  # a chain of halos, or a panel, starts here, so it is stored if it can be
    is_deferred = False  # it waits for the next batch, or until its files are next read through
    panel = 0  # if it is a copy for one of several panels, which take turns in memory: which one

    patches = 1  # at most how many strided boxes a worker needs to address it
    index = 0  # its place, in an order in which operands come first

    def __init__(
        self, step: Step | Spec, operands: Sequence["Term"], call: int, small: int
    ) -> None:
        self.call = call  # whose arguments and line it has
        self.position = call  # in the program's order, unless an operand comes later
        self.readers: list[Term] = []
        self.become(step, operands, small)

    def become(self, step: Step | Spec, operands: Sequence["Term"], small: int) -> None:
        """A step on no more than `small` elements costs less alone than it would to plan. But
        `Patches` can run only within a stage, even if they are empty."""
        self.operands = list(operands)
        vars(self).pop("indexing", None)
        self.step = _HELD if isinstance(step, Spec) else step
        self.results = (step,) if isinstance(step, Spec) else step.results
        self.elements = self.results[0].layout.largest if len(self.results) == 1 else 0
        self.nbytes = self.spec.shard_bytes if self.elements and not self.step.borrows else 0
        self.kind = Kind.HELD if isinstance(step, Spec) else Kind.WHOLE
        is_small = max([self.elements, *(x.elements for x in operands)]) <= small
        if isinstance(step, Spec) or (is_small and type(step) is not Patches):
            return
        if is_view(step) or _leaves_in_place(step, operands):
            self.patches = _count_patches(step, operands)
            self.kind = Kind.VIEW
            if self.patches > _MOST_PATCHES and type(step) is Exchange:
                self.kind, self.patches = Kind.WHOLE, 1
        elif len(self.results) == 1 and is_tiled(step, self._operand_specs):
            self.kind = Kind.KERNEL

    @property
    def spec(self) -> Spec:
        return self.results[0]

    @cached_property
    def indexing(self) -> IndexingMap | None:
        return map_of(self.step, self._operand_specs) if len(self.results) == 1 else None

    @property
    def map(self) -> IndexingMap:
        """For a term that is known to have one, as all that are staged do."""
        assert self.indexing
        return self.indexing

    @property
    def _operand_specs(self) -> tuple[Spec, ...]:
        return tuple([x.results[0] for x in self.operands])

    @property
    def is_staged(self) -> bool:
        return self.kind is Kind.VIEW or self.kind is Kind.KERNEL

    @property
    def is_pointwise(self) -> bool:
        step = self.step
        return (
            self.kind is Kind.KERNEL
            and type(step) is Compute
            and isinstance(step.kernel, Pointwise)
        )

    @property
    def is_reduction(self) -> bool:
        return self.kind is Kind.KERNEL and bool(self.map.reduced)

    @property
    def is_long_reduction(self) -> bool:
        """Whether it must be carried from tile to tile. One tile can hold all the terms of a sum
        over levels, or of a coarser grid's cells."""
        if not self.is_reduction:
            return False
        terms = math.prod(dim.longest for dim in self.map.domain[self.map.ndim :])
        return terms > _FEW_TERMS or bool(self.spec.layout.partial or self.map.whole)

    @property
    def is_selection(self) -> bool:
        sizes = [x.spec.layout.size for x in self.data] if self.kind is Kind.VIEW else ()
        return bool(sizes) and NARROW * self.spec.layout.size <= max(sizes)

    @property
    def exchange(self) -> Exchange | None:
        step = self.step
        return step.exchange if type(step) is Patches else step if type(step) is Exchange else None

    @property
    def is_assignment(self) -> bool:
        return self.exchange is not None and self.exchange.onto

    @property
    def regroups(self) -> bool:
        """Whether it merges or splits dimensions, which strides can do only without gaps."""
        return self.kind is Kind.VIEW and any(
            type(relation) is Regrouped and len(relation.dims) + len(relation.before) > 2
            for x in self.map.operands
            for relation in x.relations
        )

    @property
    def data(self) -> list["Term"]:
        """Its operands, but for a halo."""
        has_halo = type(self.step) is Patches and self.step.exchange.moved
        return self.operands[:-1] if has_halo else self.operands

    @property
    def base(self) -> "Term":
        """The deepest term of which strides alone can make this a view. It may be itself."""
        base, has_gaps, chain = self, False, []
        while base.kind is Kind.VIEW and base.operands:
            chain.append(base)
            base = base.operands[0]
        for view in reversed(chain):
            exchange = view.exchange
            if (exchange and not exchange.view) or (has_gaps and view.regroups):
                base, has_gaps = view, False
            elif exchange or view.elements != view.operands[0].elements or _permutes(view):
                has_gaps = True
        return base

    def broadcasts(self, operand: "Term") -> bool:
        """Whether it uses each of the operand's elements many times over."""
        uses = max([self.elements, *(x.elements for x in self.operands if self.is_reduction)])
        return self.is_staged and not self.exchange and uses >= 2 * operand.elements

    def dwarfs(self, other: "Term") -> bool:
        return self.elements >= NARROW * other.elements


def _permutes(view: Term) -> bool:
    order = [d for relation in view.map.operands[0].relations for d in relation.dims[:1]]
    return order != sorted(order)


def _leaves_in_place(step: Step, operands: Sequence[Term]) -> bool:
    """An assignment of a stored value is best done on its own, as it writes only the window."""
    is_local = type(step) is Exchange and step.is_mostly_local
    return is_local and (operands[0].is_staged or not getattr(step, "onto", False))


def _count_patches(view: Step, operands: Sequence[Term]) -> int:
    exchange = view.exchange if type(view) is Patches else view
    if type(exchange) is not Exchange:
        return operands[0].patches if operands else 1
    counts = *exchange.patches, *[1] * exchange.onto
    local = sum([count * x.patches for count, x in zip(counts, operands)])
    return local + bool(exchange.moved)  # and the halo


def in_order(roots: Iterable[Term]) -> list[Term]:
    """All that `roots` are computed from, in the program's order, with their readers noted."""
    reached: dict[Term, None] = {}
    for root in sorted(roots, key=lambda term: term.call):
        stack = [root]
        while stack:
            waiting = [x for x in stack[-1].operands if x not in reached]
            if waiting:
                stack += reversed(waiting)
            else:
                reached[stack.pop()] = None
    # A term that a pass has added has the call of the one that it serves, and comes just before it.
    latest: dict[Term, int] = {}
    for term in reached:
        latest[term] = max([term.position, *(latest[x] for x in term.operands)])
    terms = sorted(reached, key=latest.__getitem__)
    for index, term in enumerate(terms):
        term.index, term.readers = index, []
        for operand in dict.fromkeys(term.operands):
            operand.readers.append(term)
    return terms


def last_collectives(terms: Sequence[Term]) -> dict[Term, int]:
    """The place of the latest collective that each term must wait for, halos aside."""
    places: dict[Term, int] = {}
    for term in terms:
        is_collective = not term.is_staged and bool(term.step.moved)
        places[term] = max([term.index * is_collective, *(places[x] for x in term.operands)])
    return places


def shares_needed(
    terms: Sequence[Term],
    roots: Iterable[Term],
    is_partial: Callable[[Term], bool],
    at_most: bool = True,
) -> dict[Term, float]:
    """About what fraction of each term the roots need, if those that `is_partial` accepts are
    computed only in part. It is less than 1 beneath a selection. For the most that could be needed,
    a part of a result is taken to need all of a broadcast operand."""
    shares = dict.fromkeys(roots, 1.0)
    for term in reversed(terms):
        if term not in shares:
            continue
        if not is_partial(term):
            shares.update(dict.fromkeys([term, *term.operands], 1.0))
            continue
        share = min(shares[term], 1)
        for operand, part in dict(zip(term.operands, term.map.shares)).items():
            part *= 1 if at_most and share < 1 and term.broadcasts(operand) else share
            shares[operand] = shares.get(operand, 0) + part
    return shares
