"""Moving an array to whole lines once, in place of shifting it for each of many lags.

If time is split, each `(x[k:] * x[:-k]).mean(0)` moves most of `x`. Where time is whole, no shift
moves anything. The bits stay the same there, since the rows that each worker would have had are
reduced as one segment, and the segments' totals are folded in the order of `layout.folding`.
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import numpy as np

from skerry.driver.passes.building import relabelled
from skerry.driver.passes.relayout import before_moves
from skerry.driver.passes.terms import Kind, Term
from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import with_whole
from skerry.ops.reductions import Reduce
from skerry.ops.segments import FoldTotals, SegmentReduce, listing
from skerry.plan.exchange import AllReduce, Exchange, Source
from skerry.plan.kernel import Pointwise
from skerry.plan.movement import route
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Step

_SAVING = 1.5  # the arrays are moved only if that divides the bytes that are sent by this


def move_once(terms: Sequence[Term], policy: Policy) -> bool:
    """Edit the terms in place, and say whether any changed. They must then be put in order."""
    alike: dict[tuple[int, tuple[int, ...]], list[Term]] = {}
    for term in terms:
        if (kernel := _reduction(term)) and len(kernel.axes) == 1 and not kernel.neutral:
            (d,), (layout, _) = kernel.axes, term.operands[0].spec
            if term.operands[0].nbytes > policy.floor and layout.plain and not layout.partial:
                alike.setdefault((d, layout.shape[:d] + layout.shape[d + 1 :]), []).append(term)
    is_changed = False
    for (d, _), reductions in alike.items():
        layout = reductions[0].operands[0].spec.layout
        even = layout.with_dim(d, Dim.balanced(layout.shape[d], layout.dims[d].axes, layout.mesh))
        if whole := with_whole(even, [d]) if layout.dims[d].axes else layout:
            lines = _Lines(terms, reductions, d, whole.with_dim(d, Dim.whole(1)).dims, policy)
            for term in itertools.chain.from_iterable(lines.worth_moving()):
                lines.reduce(term)
                is_changed = True
    return is_changed


def _reduction(term: Term) -> Reduce | None:
    step = term.step
    return step.kernel if type(step) is Compute and type(step.kernel) is Reduce else None


class _Lines:
    """The formulas of some reductions along dimension `d`, computed where that is whole."""

    def __init__(
        self,
        terms: Sequence[Term],
        reductions: list[Term],
        d: int,
        dims: tuple[Dim, ...],
        policy: Policy,
    ) -> None:
        self._reductions, self._d, self._dims, self._policy = reductions, d, dims, policy
        self._made: dict[Term, Term] = {}
        shifted: dict[Term, None] = {}
        for term in terms:
            is_after = any(x in shifted for x in term.operands)
            if self._is_shift(term) or (is_after and self._is_elementwise(term)):
                shifted[term] = None
        # What is computed anew. Any other operand is moved, as it must be computed in any case.
        self._formula, spared = set[Term](), set(reductions)
        for term in reversed(shifted):
            if not term.is_output and spared.issuperset(term.readers):
                spared.add(term)
            if term in spared or (term.exchange and term.exchange.view):
                self._formula.add(term)

    def worth_moving(self) -> Iterator[list[Term]]:
        """Yield the reductions that share their arrays, if it is cheaper to move those."""
        groups: dict[frozenset[Term], list[Term]] = {}
        for term in (x for x in self._reductions if x.operands[0] in self._formula):
            leaves = (x for x in self._beneath(term.operands) if x not in self._formula)
            arrays = (x for x in leaves if not (x.step.uniform or term.operands[0].dwarfs(x)))
            groups.setdefault(frozenset(arrays), []).append(term)
        for group in groups.values():
            beneath = self._beneath(x.operands[0] for x in group)
            shifts = [x for x in beneath if x in self._formula]
            halos = [x.step.moved for x in shifts if x.kind is Kind.VIEW]  # One serves them all.
            price = max(halos, default=0) + sum(x.step.moved for x in shifts) - sum(halos)
            leaves = (x for x in beneath if x not in self._formula and x not in self._made)
            moves = (step for x in leaves if not x.step.uniform for step in self._route(x)[1])
            is_thick = 2 * price > group[0].operands[0].spec.nbytes  # or no route is priced
            if is_thick and _SAVING * sum(step.moved for step in moves) < price:
                yield group

    def reduce(self, term: Term) -> None:
        """Start a reduction from its segments' totals, and whatever folds it from their fold."""
        for x in (x for x in self._beneath(term.operands) if x not in self._made):
            self._made[x] = self._rebuilt(x)
        (terms,), d, dtype, kernel = term.operands, self._d, term.spec.dtype, _reduction(term)
        assert kernel
        home, lines = terms.spec.layout, self._made[terms].spec.layout
        is_filled = np.array(home.dims[d].lengths) > 0
        stops, count = np.array(home.dims[d].cuts[1:])[is_filled], int(is_filled.sum())
        listed = self._new(listing(home.mesh, stops, Dim.whole(count)), [], term)
        result = Spec(lines.with_dim(d, Dim.whole(count)), dtype)
        segments = Compute(SegmentReduce(kernel.monoid, d, count), (result,))
        totals = self._new(segments, [self._made[terms], listed], term)

        result = Spec(lines.with_dim(d, Dim.whole(1)), dtype)
        folding = Compute(FoldTotals.of(kernel.monoid, home, d), (result,))
        folded = self._new(folding, [totals], term)
        if len(term.spec.shape) < len(home.shape):
            without = lines.with_dims(lines.dims[:d] + lines.dims[d + 1 :])
            folded = self._new(relabelled(Spec(without, dtype)), [folded], term)
        for end in _folds(term) if term.spec.layout.partial else ():
            moves = route(folded.spec, end.spec.layout, self._policy, False)
            made = self._moved(folded, moves, end)
            end.become(made.step, made.operands, self._policy.small)

        one_each = Dim.cut(home.dims[d].axes, [0, *is_filled.cumsum().tolist()])
        moves = route(totals.spec, home.with_dim(d, one_each), self._policy, False)
        term.become(term.step, [self._moved(totals, moves, term)], self._policy.small)

    def _is_shift(self, term: Term) -> bool:
        """Whether it is an exchange that changes indices only along `d`, if at all."""
        step, d = term.step, self._d
        if type(step) is not Exchange or step.panel or not self._fits(term.spec.layout):
            return False
        return all(self._fits(x) and not any(maps[:d] + maps[d + 1 :]) for x, maps in step.sources)

    def _is_elementwise(self, term: Term) -> bool:
        step = term.step
        if type(step) is not Compute or step.may_raise or step.foreign or len(step.results) > 1:
            return False
        layouts = [x.spec.layout for x in term.operands]
        is_plain = all(x.plain and not x.partial for x in layouts)
        return isinstance(step.kernel, Pointwise) and is_plain and self._fits(term.spec.layout)

    def _fits(self, layout: Layout) -> bool:
        sides = zip(layout.shape, self._dims)
        is_alike = all(n == dim.size or k == self._d for k, (n, dim) in enumerate(sides))
        is_plain = layout.plain and not layout.partial
        return len(layout.dims) == len(self._dims) and is_alike and is_plain

    def _beneath(self, roots: Iterable[Term]) -> list[Term]:
        """List some terms, their formulas and those formulas' operands, with operands first."""
        left = list(found := set(roots))
        while left:
            if (term := left.pop()) in self._formula:
                left += (new := set(term.operands) - found)
                found |= new
        return sorted(found, key=lambda term: term.index)

    def _spec(self, term: Term) -> Spec:
        """Return a term's place beside the lines, to which it may be broadcast."""
        shape = term.spec.shape
        sides = zip(shape, self._dims[len(self._dims) - len(shape) :], strict=True)
        dims = (dim if n == dim.size else Dim.whole(n) for n, dim in sides)
        return Spec(Layout(term.spec.layout.mesh, dims), term.spec.dtype)

    def _route(self, term: Term) -> tuple[Term, Sequence[Step]]:
        source = before_moves(term, layout := self._spec(term).layout)
        return source, route(source.spec, layout, self._policy)

    def _rebuilt(self, term: Term) -> Term:
        if not (term in self._formula or term.step.uniform):
            return self._moved(*self._route(term), term)
        operands = [self._made[x] for x in term.operands]
        step = term.step.resized(self._spec(term), [x.spec for x in operands])
        assert step
        step = replace(step, in_place=True) if type(step) is Exchange else step
        return self._new(step, operands, term)

    def _moved(self, term: Term, steps: Sequence[Step], served: Term) -> Term:
        for step in steps:
            term = self._new(step, [term], served)
        return term

    def _new(self, step: Step, operands: Sequence[Term], served: Term) -> Term:
        return Term(step, operands, served.call, self._policy.small)


def _folds(partial: Term) -> Iterator[Term]:
    """Yield the moves that finish folding a partial, and do nothing else."""
    for term in partial.readers:
        step = term.step
        is_move = type(step) is Exchange and step.sources == (Source.all_of(partial.spec.layout),)
        if type(step) is AllReduce or (is_move and len(term.operands) == 1):
            if not term.spec.layout.partial:
                yield term
            elif term.spec.layout.monoid == partial.spec.layout.monoid:
                yield from _folds(term)
