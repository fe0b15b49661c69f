"""Reducing an array before it is moved, so that only the totals move.

`x[::-1].mean(1)` has the bits of `x.mean(1)[::-1]`, since no line that is summed changes. Where the
lines do change, the rule has cut them into segments that do not; see `ops.origins`. Elementwise
work between the move and the reduction goes ahead of the move too.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.building import relabelled, unchanged
from skerry.driver.passes.halos import is_thin
from skerry.driver.passes.terms import Term
from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.ops.following import at_origin
from skerry.ops.origins import Origin, spans
from skerry.ops.reductions import Reduce
from skerry.ops.segments import SegmentReduce, Totalling
from skerry.plan.exchange import Exchange, Source
from skerry.plan.kernel import Pointwise
from skerry.plan.maps import Along
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Step
from skerry.plan.views import Reshape

_LONGEST_FORMULA = 64  # steps


def reduce_first(terms: Sequence[Term], outputs: list[Term], batch: Batch) -> bool:
    """Leave out the moves that only reductions read, and say whether there were any. The terms
    must then be put in order, from the `outputs` that remain. Earlier moves may go next."""
    spared = set[Term]()
    for term in terms:
        is_move = _is_large_move(term, batch.policy) and term not in spared
        if is_move and (move := _Move(term, batch)).is_avoidable():
            move.avoid()
            spared |= move.formula
    for term in spared:
        term.is_output = False
    outputs[:] = [x for x in outputs if x not in spared]
    return bool(spared)


def _is_large_move(term: Term, policy: Policy) -> bool:
    step = term.step
    if type(step) is not Exchange or not step.moved or term.nbytes <= policy.floor:
        return False
    layouts = [term.spec.layout, *(layout for layout, _ in step.sources)]
    is_whole = sum(x.size for x in layouts[1:]) == layouts[0].size
    return is_whole and not (step.onto or step.panel or any(x.partial for x in layouts))


class _Move:
    def __init__(self, term: Term, batch: Batch) -> None:
        assert term.exchange
        self._term, self._step, self._batch = term, term.exchange, batch
        self._origin = Origin(term.exchange.sources, term.spec.layout)
        self._moved = self._origin.moved
        # The move, any others like it, and what is computed from them element by element.
        self.formula = {term}
        self._reductions: list[Term] = []
        self._made: dict[tuple[Term, int], Term] = {}

    def is_avoidable(self) -> bool:
        left = [self._term]
        while left:
            if len(self.formula) > _LONGEST_FORMULA or self._must_be_stored(term := left.pop()):
                return False
            operands = () if self._is_alike(term) else term.operands
            for x in (*term.readers, *operands):
                if x in self.formula or x in self._reductions:
                    continue
                if self._is_elementwise(x) or (x in operands and self._is_alike(x)):
                    self.formula.add(x)
                    left.append(x)
                elif x in term.readers:
                    self._reductions.append(x)
        if not self._reductions or not all(map(self._goes_first, self._reductions)):
            return False
        if is_thin(self._term) and not any(map(self._homeward, self._reductions)):
            return False  # a halo costs less than another exchange of the totals
        return all(
            x not in self.formula
            if term.exchange
            else x in self.formula or self._can_follow(x, term)
            for term in self.formula
            for x in term.operands
        )

    def avoid(self) -> None:
        for term in self._reductions:
            if found := self._homeward(term):
                self._total_at_origin(term.operands[0], *found)
            else:
                self._reduce_at_origin(term)

    def _must_be_stored(self, term: Term) -> bool:
        """As a view would, an array that the program keeps beside its sources can stay pending."""
        is_wanted = term.required or term.seen or self._batch.everything
        is_view = self._is_alike(term) or type(_kernel(term)) is Reshape
        is_beside = is_view and all(x.base.live for x in self._term.operands)
        return term.is_output and (is_wanted or not is_beside)

    def _is_alike(self, term: Term) -> bool:
        is_move = _is_large_move(term, self._batch.policy) or term is self._term
        return is_move and Origin(term.step.sources, term.spec.layout) == self._origin  # type: ignore[attr-defined]

    def _is_elementwise(self, term: Term) -> bool:
        step = term.step
        if type(step) is not Compute or step.may_raise or step.foreign or len(step.results) > 1:
            return False
        is_same = type(step.kernel) is Reshape or step is unchanged(term.spec)
        if not (is_same or isinstance(step.kernel, Pointwise)) or term.spec.layout.partial:
            return False
        return all(map(self._spans, [term, *term.operands[:is_same]]))

    def _spans(self, term: Term) -> list[range]:
        return spans(term.spec.layout, self._origin.target)

    def _goes_first(self, term: Term) -> bool:
        if term.operands[0] not in self.formula or not self.formula.isdisjoint(term.operands[1:]):
            return False
        return bool(self._homeward(term) or self._without_moved(term))

    def _homeward(self, term: Term) -> tuple[Totalling, list[Term]] | None:
        """If a term begins to total this move's segments, the moves that take those totals back."""
        chain = [term]
        while not (totalling := _totalling(chain[-1])):
            if len(chain[-1].readers) != 1 or len(chain) > len(self._moved) + 2:
                return None
            chain += chain[-1].readers
        if totalling.origin != self._origin or len(chain) != totalling.steps:
            return None
        returns = chain[-1].readers
        is_whole = all(x.exchange for x in returns) and not any(x.is_output for x in chain)
        return (totalling, returns) if is_whole else None

    def _total_at_origin(self, terms: Term, totalling: Totalling, returns: list[Term]) -> None:
        for term in returns:
            assert term.exchange
            k = totalling.homeward.index(term.exchange.sources[0].maps)
            plan = totalling.plan(terms.spec.dtype, k, self._batch.policy.floor)
            made = self._included(plan, self._before(terms, k), term)
            term.become(made.step, made.operands, self._batch.policy.small)

    def _without_moved(self, term: Term) -> tuple[Step, dict[int, int]] | None:
        """If a term takes each index of the moved dimensions by itself, and is small: its step on
        the target's dimensions, and where the moved ones are in its result."""
        step, x, target = term.step, term.operands[0], self._origin.target
        if type(step) is not Compute or step.may_raise or step.foreign or not term.indexing:
            return None
        if 2 * term.spec.all_bytes > self._term.spec.all_bytes:
            return None
        if x.spec.layout is not target:
            return self._before_reshape(step, self._spans(x))
        indexing, places = term.map, {}
        others = {d for own in indexing.operands[1:] for x in own.relations for d in x.dims}
        for d in self._moved:
            relation = indexing.operands[0].relations[d]
            place = relation.dims[0] if relation.dims else indexing.ndim
            if relation != Along((place,)) or place >= indexing.ndim or indexing.grid:
                return None
            if place in others or place in indexing.whole:
                return None
            places[d] = place
        return (step, places) if self._has_own_axes(term.spec.layout, places) else None

    def _before_reshape(
        self, step: Compute, parts: list[range]
    ) -> tuple[Step, dict[int, int]] | None:
        """The same, for a plain reduction of dimensions that a reshape has left as they were."""
        if type(kernel := step.kernel) is not Reduce:
            return None
        axes = tuple(d for d, span in enumerate(parts) if len(span) == 1 and span[0] in kernel.axes)
        if len(axes) < len(kernel.axes) or not set(axes).isdisjoint(self._moved):
            return None
        ((layout, dtype),), target = step.results, self._origin.target
        dims = (Dim.whole(1) if d in axes else dim for d, dim in enumerate(target.dims))
        result = Spec(layout.with_dims(dims), dtype)
        return Compute(replace(kernel, axes=axes), (result,)), {d: d for d in self._moved}

    def _has_own_axes(self, result: Layout, places: dict[int, int]) -> bool:
        """Whether the mesh axes that split the sources' moved dimensions are free in a result."""
        free = {*result.replicas, *(a for d in places.values() for a in result.dims[d].axes)}
        return all(free.issuperset(x.dims[d].axes) for x, _ in self._step.sources for d in places)

    def _reduce_at_origin(self, term: Term) -> None:
        found = self._without_moved(term)
        assert found
        (step, places), sources, totals = found, [], []
        (result,) = step.results
        for k, (layout, maps) in enumerate(self._step.sources):
            dims, own = list(result.layout.dims), list[DimMap | None]([None] * len(result.shape))
            for d, place in places.items():
                dims[place], own[place] = layout.dims[d], maps[d]
            spec = Spec(result.layout.with_dims(dims), result.dtype)
            operands = [self._before(term.operands[0], k), *term.operands[1:]]
            totals.append(self._new(_resized(step, spec, operands), operands, term))
            sources.append(Source(spec.layout, tuple(own)))
        made = self._new(_moving(tuple(sources), result, self._step.floor), totals, term)
        if result != term.spec:
            made = self._new(relabelled(term.spec), [made], term)
        term.become(made.step, made.operands, self._batch.policy.small)

    def _can_follow(self, x: Term, reader: Term) -> bool:
        """Whether another operand of the formula can be had beside each source, at little cost."""
        if x.spec.layout.partial or not isinstance(_kernel(reader), Pointwise):
            return False
        sources, given = range(len(self._step.sources)), (x.spec, reader.spec.layout, self._origin)
        return x.step.uniform or all(at_origin(*given, k, self._step.floor) for k in sources)

    def _before(self, term: Term, k: int) -> Term:
        """A term of the formula, computed from one source alone, and lying as that does."""
        if term.exchange:
            return term.operands[k]
        if not isinstance(_kernel(term), Pointwise):
            return self._before(term.operands[0], k)
        if (term, k) not in self._made:
            operands = [
                self._before(x, k) if x in self.formula else self._beside(x, term, k)
                for x in term.operands
            ]
            spec = Spec(self._step.sources[k].layout, term.spec.dtype)
            self._made[term, k] = self._new(_resized(term.step, spec, operands), operands, term)
            self._made[term, k].rematerialised = term.rematerialised
        return self._made[term, k]

    def _beside(self, x: Term, reader: Term, k: int) -> Term:
        if x.step.uniform:
            spec = Spec(self._step.sources[k].layout, x.spec.dtype)
            return self._new(_resized(x.step, spec, []), [], x)
        plan = at_origin(x.spec, reader.spec.layout, self._origin, k, self._step.floor)
        assert plan
        return self._included(plan, x, self._term)

    def _included(self, plan: Plan, x: Term, served: Term) -> Term:
        made = [x]
        for step, slots in plan.calls:
            made.append(self._new(step, [made[slot] for slot in slots], served))
        return made[plan.results[0]]

    def _new(self, step: Step, operands: Sequence[Term], served: Term) -> Term:
        return Term(step, operands, served.call, self._batch.policy.small)


def _kernel(term: Term) -> object:
    return term.step.kernel if type(term.step) is Compute else None


def _totalling(term: Term) -> Totalling | None:
    kernel = _kernel(term)
    return kernel.totalling if type(kernel) is SegmentReduce else None


def _resized(step: Step, result: Spec, operands: Sequence[Term]) -> Step:
    resized = step.resized(result, [x.spec for x in operands])
    assert resized
    return resized


# Workers know a step again by its identity.
@lru_cache(maxsize=256)
def _moving(sources: tuple[Source, ...], result: Spec, floor: int) -> Exchange:
    return Exchange(sources, (result,), floor)
