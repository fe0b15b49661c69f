"""The vocabulary of the instruction stream. A step is the same for every rank, and reusable."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from skerry.layout import Spec
from skerry.plan.kernel import Kernel
from skerry.plan.views import Transpose
from skerry.units import MiB

_RELEASE_LAG = 6 * MiB  # results grow by blocks and huge pages, ahead of what is freed


class Step:
    """What the driver must know of any step to plan it. Sizes are in bytes."""

    results: tuple[Spec, ...]

    # What it costs.
    moved = 0  # sent between workers, in all
    moved_is_bound = False  # the data decides what is sent, and `moved` is only the most
    scratch = 0  # held by one worker while the step runs, results aside
    decoded = 0  # read from files or the store, in all
    costly = False  # it takes much longer than reading its result would

    # How it reads its operands.
    reads_lazy = False  # by boxes, so they need not be stored first
    reads_patches = False  # it takes only a few boxes, which a view can give where they lie
    in_order = False  # it goes through them once, in C order

    # What its result is.
    view = False  # it need take no memory of its own
    transposes = False  # in which the last dimension has moved
    borrows = False  # it is the operand's own memory, and so keeps that alive and unchanged
    produces = False  # workers can make any box of it, from its position and whole operands
    uniform = False  # and all its elements are equal
    flows = False  # or they can do so cheaply only by going forward along one dimension
    flow = 0  # this one
    grain: tuple[int, ...] = ()  # and then hold it in chunks of this shape
    is_file = False  # it is read only when something needs it

    # Whether running it twice, or in part, would do.
    shareable = False  # two equal calls may be run as one
    may_raise = False  # the data may make it fail
    foreign = False  # it runs the user's own code
    alone = False  # no other rank takes part, so each may abandon it without agreement
    repeatable = False  # it has no results, and a lost worker's successor may run it again

    # What the driver hears of it.
    may_fault = False  # it is local, so an error in it can be carried by its results
    replies = False  # the driver waits for its answer

    @cached_property
    def holds(self) -> tuple[int, ...]:
        """The new memory that each result must keep on one worker."""
        return tuple(0 if self.view else x.shard_bytes for x in self.results)

    @property
    def name(self) -> str:
        return type(self).__name__.lower()

    def decoded_for(self, box: Sequence[slice]) -> int:
        """The bytes that it takes decoding to make a box of its result."""
        return 0

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        """How much of its results' memory comes from operands that are given up to it.

        `donated` has their bytes, by place. An operand is None if it is a view of what is given up.
        """
        return 0


@dataclass(eq=False)
class Compute(Step):
    """Run a kernel on the local shards, followed by the instruction's arguments."""

    kernel: Kernel
    results: tuple[Spec, ...]

    may_fault = alone = True

    def __post_init__(self) -> None:
        kernel = self.kernel
        self.costly, self.scratch, self.in_order = kernel.costly, kernel.scratch, kernel.in_order
        self.view, self.borrows, self.foreign = kernel.view, kernel.borrows, kernel.foreign
        self.reads_lazy = not (kernel.view or kernel.borrows)
        self.may_raise = kernel.may_raise and not kernel.view
        self.shareable = not self.may_raise
        self.transposes = isinstance(kernel, Transpose) and kernel.order[-1:] != (
            len(kernel.order) - 1,
        )

    @property
    def name(self) -> str:
        return type(self.kernel).__name__.lower()

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        if self.kernel.releases:
            made = sum(x.shard_bytes for x in self.results)
            return max(0, min(made, donated.get(0, 0)) - _RELEASE_LAG - self.scratch)
        k = len(operands) - 1 if self.kernel.accumulates else 0
        fits = (self.kernel.accumulates or self.kernel.overwrites) and k in donated
        return donated[k] if fits and operands[k] == self.results[0] else 0


@dataclass(eq=False)
class Generate(Step):
    """`function(positions, *arguments)` gives the elements at some global indices.

    `positions` has a range for each plain dimension, and an array for each factored one.
    """

    function: Callable[..., Any]
    results: tuple[Spec, ...]
    uniform: bool = False

    produces = may_fault = costly = alone = True

    def __post_init__(self) -> None:
        self.view = self.uniform


@dataclass(eq=False)
class Allocate(Step):
    """An array for `Upload` to fill."""

    results: tuple[Spec, ...]
    alone = True


@dataclass(eq=False)
class Upload(Step):
    """Write the payloads that came with this batch into the operand, which nothing has yet read."""

    results = ()
    alone = True


@dataclass(eq=False)
class Download(Step):
    """Reply with one of the operand's tiles, or with the error that it carries."""

    source: Spec
    tile: int  # elements
    results = ()
    replies = alone = repeatable = True


@dataclass(eq=False)
class Task(Step):
    """`function(worker, shards, *arguments)` returns the results' shards.

    This is the way in for what is not a kernel: it sees its rank, and may transfer or reply.
    If it transfers it cannot be `may_fault`, as an error would leave its peers waiting.
    """

    function: Callable[..., Any]
    results: tuple[Spec, ...] = ()
    moved: int = 0
    scratch: int = 0
    may_fault: bool = False
    replies: bool = False
    moved_is_bound: bool = False
    overwrites: bool = False  # its result can take the place of its first operand
    alone: bool = False
    lag: int | None = None  # it frees a donated first operand, this far behind its result

    @property
    def name(self) -> str:
        """Its class's, if it has its own. Other tasks that move data route it between peers."""
        return super().name if type(self) is not Task or not self.moved else "all-to-all"

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        lag = 0 if self.overwrites else self.lag
        if lag is None or (operands[0] is None and not self.overwrites):  # a view is not freed
            return 0
        return max(0, min(donated.get(0, 0), self.results[0].shard_bytes) - lag)


@dataclass(eq=False)
class Report(Step):
    """Reply with this worker's counters."""

    results = ()
    replies = alone = repeatable = True
