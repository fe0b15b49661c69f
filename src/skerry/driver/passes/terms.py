"""A batch as the passes see it: a graph of terms, in which repeated work appears once."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Spec
from skerry.plan.exchange import Exchange
from skerry.plan.kernel import Pointwise
from skerry.plan.policy import Policy
from skerry.plan.stages import Access, Halo, Patches, access, is_view
from skerry.plan.steps import Compute, Step
from skerry.plan.views import Reshape

NARROW = 4  # a view with under this fraction of its operand's elements is a selection
_MOST_PATCHES = 1024  # in a view of views. Each shift of a shift may double them


class Call(NamedTuple):
    """One node of the pending graph, with nothing that differs between the turns of a loop."""

    step: Step | Spec  # a spec stands for a value that the workers hold
    operands: tuple[int, ...]  # earlier calls
    arguments: int  # equal arguments have equal numbers
    live: bool  # something outside the batch may yet need it
    seen: bool  # an earlier batch computed it and did not keep it
    passing: bool  # the running operation made it, so it may be only a step on the way


class Batch(NamedTuple):
    """All that a schedule depends on. It is hashable, so a loop is planned once."""

    calls: tuple[Call, ...]
    required: frozenset[int]  # calls that must be run, and kept if they have a result
    policy: Policy
    fuse: bool
    everything: bool  # compute all that is live, as `wait` does
    spare: int = 2**62  # bytes that may go to keeping what could be read again from files
    # What has been given up so that the schedule may fit.
    unkept: frozenset[int] = frozenset()  # live values that stay pending, or become so again
    recomputed: frozenset[int] = frozenset()  # values that each reader computes for itself
    roomy: bool = False  # tiles outgrow the cache, if a stencil can then write over its operand
    shares: bool = True  # repeated work is done once, which keeps its result for longer
    on_disk: frozenset[int] = frozenset()  # held values that were spilled by an earlier batch
    limit: int | None = None  # if given, values are spilled to keep the batch's own within it


@dataclass(eq=False)
class Pick(Step):
    """One result of a step that has several."""

    index: int
    results: tuple[Spec, ...]


@dataclass(eq=False)
class Standin(Step):
    """All that the passes need to know of a read or a write of a small window of a stored array.
    A loop over the rows of an array is then the same batch on every turn."""

    results: tuple[Spec, ...]
    scratch: int = 0
    onto: bool = False
    transposes: bool = False
    view: bool = False

    @staticmethod
    @lru_cache(maxsize=1024)
    def of(
        results: tuple[Spec, ...],
        scratch: int = 0,
        onto: bool = False,
        transposes: bool = False,
        view: bool = False,
    ) -> "Standin":
        return Standin(results, scratch, onto, transposes, view)

    @classmethod
    def for_window(cls, step: Exchange, are_stored: bool, tile: int) -> "Standin | None":
        window = step.sources[0].layout if step.onto else step.results[0].layout
        if (are_stored or step.onto) and window.largest <= tile and any(step.sources[0].maps):
            return cls.of(step.results, 1 << step.scratch.bit_length(), step.onto)
        return None

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        return donated.get(len(operands) - 1, 0) * (self.onto and operands[-1] == self.results[0])


class Kind(Enum):
    HELD = "the workers hold it"
    WHOLE = "it runs alone, on whole shards"
    VIEW = "a stage addresses it"
    KERNEL = "a stage computes it, a tile at a time"


class Term:
    """One value, or one step that has no result or several."""

    access: Access | None = None
    live = seen = passing = is_unread = goal = required = recomputed = False
    patches = 1  # at most how many strided boxes a worker needs to address it
    index = 0  # its place, in an order in which operands come first

    def __init__(
        self, step: Step | Spec, operands: Sequence["Term"], call: int, small: int
    ) -> None:
        self.call = call  # whose arguments and line it has
        self.readers: list[Term] = []
        self.become(step, operands, small)

    def become(self, step: Step | Spec, operands: Sequence["Term"], small: int) -> None:
        """A step on no more than `small` elements costs less alone than it would to plan."""
        self.operands, self.access = list(operands), None
        self.step = Step() if isinstance(step, Spec) else step
        self.results = (step,) if isinstance(step, Spec) else step.results
        self.elements = self.results[0].layout.largest if len(self.results) == 1 else 0
        self.kind = Kind.HELD if isinstance(step, Spec) else Kind.WHOLE
        if self.kind is Kind.HELD or max([self.elements, *(x.elements for x in operands)]) <= small:
            return
        if is_view(self.step):
            self.kind, self.patches = Kind.VIEW, _patches(self.step, operands)
        elif len(self.results) == 1 and type(step) is not Pick:
            self.access = access(self.step, tuple([x.spec for x in operands]))
            self.kind = Kind.KERNEL if self.access else Kind.WHOLE

    @property
    def spec(self) -> Spec:
        return self.results[0]

    @property
    def nbytes(self) -> int:
        return self.spec.shard_bytes if len(self.results) == 1 and not self.step.borrows else 0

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
    def is_selection(self) -> bool:
        sizes = [x.spec.layout.size for x in self.data]
        return self.kind is Kind.VIEW and NARROW * self.spec.layout.size <= max(sizes, default=0)

    @property
    def data(self) -> list["Term"]:
        """Its operands, but for a halo."""
        has_halo = type(self.step) is Patches and self.step.exchange.moved
        return self.operands[:-1] if has_halo else self.operands

    @property
    def base(self) -> "Term":
        """The deepest term of which strides alone can make this a view. It may be itself."""
        base, gaps, chain = self, False, []
        while base.kind is Kind.VIEW and base.operands:
            chain.append(base)
            base = base.operands[0]
        for view in reversed(chain):
            step = view.step
            if is_reshape(step) and (not gaps or is_relabelling(view)):
                continue
            gaps = step.exchange.view if type(step) is Patches else not is_reshape(step)
            base = base if gaps else view
        return base


def is_reshape(step: Step) -> bool:
    return type(step) is Compute and isinstance(step.kernel, Reshape)


def is_relabelling(view: Term) -> bool:
    """Whether it is a reshape that only adds or drops dimensions of length 1."""
    groups = Reshape.groups(view.operands[0].spec.shape, view.spec.shape)
    return all(len(old) == len(new) == 1 for old, new in groups)


def build(batch: Batch) -> list[Term]:
    """The term of each call."""
    terms: list[Term] = []
    known: dict[object, Term] = {}
    small = batch.policy.small
    for number, (step, places, arguments, live, seen, passing) in enumerate(batch.calls):
        operands, term = [terms[k] for k in places], None
        live = live and number not in batch.unkept
        required = number in batch.required
        if batch.fuse and batch.shares and not isinstance(step, Spec) and step.shareable:
            reduces = type(step) is Compute and step.kernel.reduces
            key = step.kernel if type(step) is Compute and reduces else step, *operands, arguments
            term = known.get(key)
            if term and term.spec != step.results[0]:  # the same reduction, but for `keepdims`
                if term.spec.dtype == step.results[0].dtype and term.spec.layout.size > 1:
                    step, operands = relabelled(step.results[0]), [term]
                term = None
            elif term and (live or required) and (term.live or term.required):
                term = None  # each must have memory of its own
            if term is None:
                term = new_term(step, operands, number, small)
                known.setdefault(key, term)
        term = term or new_term(step, operands, number, small)
        term.live, term.required = term.live or live, term.required or required
        term.seen, term.passing = term.seen or seen, passing if live else term.passing
        term.recomputed = term.recomputed or number in batch.recomputed
        terms.append(term)
    return terms


def new_term(step: Step | Spec, operands: list[Term], call: int, small: int) -> Term:
    """An exchange that leaves most elements where they are becomes a view, and perhaps a halo."""
    if type(step) is Exchange and step.is_mostly_local:
        large = max(step.results[0].layout.largest, *(x.elements for x in operands)) > small
        # An assignment of a stored value is best done on its own, as it writes only the window.
        if large and (not step.onto or operands[0].is_staged):
            halo, view = as_view(step)
            if step.onto and _window(operands[-1]) == step.sources[0].maps:
                operands = [operands[0], operands[-1].data[-1]]  # it hides all of that assignment
            fetched = [Term(halo, operands[: len(step.sources)], call, small)] if step.moved else []
            if (term := Term(view, operands + fetched, call, 0)).patches <= _MOST_PATCHES:
                return term
    return Term(step, operands, call, small)


def _patches(view: Step, operands: Sequence[Term]) -> int:
    if type(view) is not Patches:
        return operands[0].patches if operands else 1
    counts = *view.exchange.patches, *[1] * view.exchange.onto
    own = sum([count * x.patches for count, x in zip(counts, operands)])
    return own + bool(view.exchange.moved)  # and the halo


def _window(term: Term) -> object:
    """Where it was assigned to, if it is an assignment that is read as a view."""
    step = term.step
    if type(step) is Patches and step.exchange.onto and not term.live:
        return step.exchange.sources[0].maps
    return None


@lru_cache(maxsize=4096)
def as_view(step: Exchange) -> tuple[Halo, Patches]:
    return Halo(step), Patches(step)


@lru_cache(maxsize=1024)
def relabelled(spec: Spec) -> Compute:
    return Compute(Reshape(), (spec,))


def in_order(roots: Iterable[Term]) -> list[Term]:
    """All that `roots` are computed from, in the program's order, with their readers noted."""
    found: dict[Term, None] = {}
    for root in sorted(roots, key=lambda term: term.call):
        stack = [root]
        while stack:
            waiting = [x for x in stack[-1].operands if x not in found]
            if waiting:
                stack += reversed(waiting)
            else:
                found[stack.pop()] = None
    # A term that a pass has added has the call of the one that it serves, and comes just before it.
    latest: dict[Term, int] = {}
    for term in found:
        latest[term] = max([term.call, *(latest[x] for x in term.operands)])
    terms = sorted(found, key=latest.__getitem__)
    for index, term in enumerate(terms):
        term.index, term.readers = index, []
        for operand in dict.fromkeys(term.operands):
            operand.readers.append(term)
    return terms


def is_stretched(operand: Term, reader: Term) -> bool:
    """Whether the reader uses each of the operand's elements many times over, as in a broadcast."""
    repeats = reader.kind is Kind.KERNEL or (
        type(reader.step) is Compute and not is_reshape(reader.step)
    )
    return repeats and reader.is_staged and reader.elements >= 2 * operand.elements


def shares_needed(terms: Sequence[Term], roots: Iterable[Term]) -> dict[Term, float]:
    """About what fraction of each term the roots need. It is less than 1 beneath a selection."""
    shares = dict.fromkeys(roots, 1.0)
    for term in reversed(terms):
        if term in shares:
            share = min(shares[term], 1)
            if not term.is_staged or term.step.may_raise:
                share = shares[term] = 1
            for operand in dict.fromkeys(term.operands):
                part = share
                if share < 1 and is_stretched(operand, term):
                    part = 1
                elif term.kind is Kind.VIEW:
                    part *= min(1, term.spec.layout.size / max(1, operand.spec.layout.size))
                shares[operand] = shares.get(operand, 0) + part
    return shares
