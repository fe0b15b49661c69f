"""A stage: a run of steps with no collective between them, which workers take a tile at a time."""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Spec
from skerry.plan.exchange import Exchange
from skerry.plan.kernel import Strided
from skerry.plan.steps import Compute, Step
from skerry.plan.views import Reshape


class Member(NamedTuple):
    step: Step
    operands: tuple[int, ...]  # slots: the stage's inputs, and then each member's one result


class Sink(NamedTuple):
    """A member of which the tiles cover every element just once."""

    slot: int
    loops: tuple[int | None, ...]  # the loop that cuts each dimension of its `Access`, if any


@dataclass(eq=False)
class Stage(Step):
    """The sinks say what a tile is. A worker derives from them the box that it needs of every other
    member, so a stage is right however its loops were chosen; they decide only what it costs."""

    inputs: tuple[Spec, ...]
    members: tuple[Member, ...]
    sinks: tuple[Sink, ...]  # the first are its results
    extents: tuple[int, ...]  # of a tile along each loop, outermost first
    over: tuple[int | None, ...]  # for each result, the input that it is written over
    scratch: int = 0
    lazy: bool = False  # its one result is not stored, but computed as the next step reads it
    any_tiles: bool = False  # then that step's own blocks would do as tiles

    may_fault = alone = True

    def __post_init__(self) -> None:
        self.decoded = sum(member.step.decoded for member in self.members)
        self.results = tuple(self.specs[sink.slot] for sink in self.sinks[: len(self.over)])
        if self.lazy:  # a reader runs one tile for each box, so no loop may cut a reduction
            assert len(self.sinks[0].loops) == len(self.results[0].shape)

    @property
    def specs(self) -> list[Spec]:
        return [*self.inputs, *(member.step.results[0] for member in self.members)]


class Access(NamedTuple):
    """How a step reads its operands. Its dimensions are its result's, and then those it reduces."""

    operands: tuple[tuple[int | None, ...], ...]  # for each of their dimensions: its own, or whole
    whole: tuple[int, ...] = ()  # dimensions of the result that cannot be cut
    reduced: tuple[int, ...] = ()  # dimensions of the first operand
    reach: tuple[int, ...] = ()  # for each of its own dimensions, how many more it reads


def is_view(step: Step) -> bool:
    """Whether a stage can treat the step as another way to address its operands."""
    if type(step) is Compute:
        return isinstance(step.kernel, (Strided, Reshape))
    return step.uniform or type(step) is Patches


def is_streamed(step: Step, operands: tuple[Spec, ...]) -> bool:
    """Whether its result can be read without ever being stored."""
    is_patches = type(step) is Exchange and step.is_mostly_local
    return is_patches or is_view(step) or access(step, operands) is not None


@lru_cache(maxsize=4096)
def access(step: Step, operands: tuple[Spec, ...]) -> Access | None:
    """None for a view, and for a step that cannot be a member of a stage."""
    if len(step.results) != 1 or is_view(step):
        return None
    if step.produces:
        return Access(tuple((None,) * len(x.shape) for x in operands))
    if type(step) is not Compute:
        return None
    if (found := step.kernel.footprint([x.shape for x in operands], step.results[0].shape)) is None:
        return None
    own = {label: d for d, label in enumerate(found.output) if label is not None}
    whole = tuple(d for d, label in enumerate(found.output) if label is None)
    first = found.inputs[0] if step.kernel.reduces else ()
    reduced = tuple(d for d, label in enumerate(first) if label is not None and label not in own)
    own |= {first[d]: k for k, d in enumerate(reduced, len(found.output))}
    reach = tuple(dict(found.reach).get(label, 0) for label in found.output) if found.reach else ()
    return Access(tuple(tuple(map(own.get, x)) for x in found.inputs), whole, reduced, reach)


@dataclass(eq=False)
class Patches(Step):
    """An exchange's result as a view: boxes of its operands, and of one more, the `Halo`."""

    exchange: Exchange

    view = True

    def __post_init__(self) -> None:
        self.results = self.exchange.results


@dataclass(eq=False)
class Halo(Step):
    """Fetches only those pieces of an exchange's result that lie elsewhere, end to end."""

    exchange: Exchange

    def __post_init__(self) -> None:
        ((layout, dtype),), exchange = self.exchange.results, self.exchange
        length = exchange.most_received // dtype.itemsize
        self.results = (Spec(layout.replicated(layout.mesh, (length,)), dtype),)
        self.reads_patches = exchange.reads_boxes
        self.moved, self.scratch = exchange.moved, min(exchange.scratch, 2 * exchange.most_received)

    @property
    def name(self) -> str:
        return self.exchange.name
