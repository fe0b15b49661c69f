"""The vocabulary of the instruction stream. A step is the same for every rank, and reusable."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from skerry.layout import Layout, Spec
from skerry.layout.tiles import TILE
from skerry.plan.kernel import Kernel
from skerry.plan.views import Reshape


class Step:
    """What the driver must know of any step to keep its books. Sizes are in bytes."""

    results: tuple[Spec, ...]

    # What it costs.
    moved = 0  # sent between workers, in all
    moved_is_bound = False  # the data decides what is sent, and `moved` is only the most
    scratch = 0  # held by one worker while the step runs, results aside
    lag = 0  # how far its results may run ahead of the release of an operand that it spends

    # How it reads its operands.
    reads_lazy = False  # they need not be stored first
    reads_patchwork = False  # it takes a patchwork's patches as they are; see `over_patchwork`
    in_order = False  # it goes through them once, in C order, so they may be streams
    sweep: Layout | None = None  # it only reduces a large array of this layout; see `sweeps`

    # Its result is stored, unless it is a view...
    view = False  # it shares the operands' memory
    repeats = False  # it is sliding windows, which are never meant to be stored
    keeps_dense = False  # it is contiguous if the operand is
    needs_dense = False  # and is a copy after all if the operand is not

    # ...or lazy.
    lazy = False  # it is worked out by its readers, and keeps the operands alive
    costly = False  # that takes longer than reading it would
    urgent = False  # that may raise, so it must be stored on its own line
    flows = False  # it is a stream: cheap to read only in C order, and it need never fit whole

    # What the driver hears of it.
    may_fault = False  # it is local, so an error in it can be carried by its results
    replies = False  # the driver waits for its answer

    @cached_property
    def holds(self) -> tuple[int, ...]:
        """The new memory that each result keeps on one worker."""
        return tuple(0 if self.lazy or self.view else x.shard_bytes for x in self.results)

    @cached_property
    def outputs(self) -> int:
        return len(self.results)

    @property
    def name(self) -> str:
        return type(self).__name__.lower()


@dataclass(eq=False)
class Compute(Step):
    """Run a kernel on the local shards, followed by the instruction's arguments."""

    kernel: Kernel
    results: tuple[Spec, ...]
    sweep: Layout | None = None
    may_fault = True

    def __post_init__(self) -> None:
        kernel = self.kernel
        self.lazy = kernel.lazy and self.results[0].layout.largest > TILE
        self.costly, self.urgent, self.scratch = kernel.costly, kernel.may_raise, kernel.scratch
        self.view, self.reads_lazy, self.in_order = kernel.view, not kernel.view, kernel.in_order
        self.repeats = kernel.repeats
        if isinstance(kernel, Reshape):
            self.keeps_dense, self.needs_dense = True, kernel.may_copy

    @property
    def name(self) -> str:
        return type(self.kernel).__name__.lower()


@dataclass(eq=False)
class Generate(Step):
    """`function(positions, *arguments)` gives the elements at some global indices.

    `positions` has a range for each plain dimension, and an array for each factored one.
    """

    function: Callable[..., Any]
    results: tuple[Spec, ...]
    lazy = urgent = True


@dataclass(eq=False)
class Store(Step):
    """Work out a lazy value and keep it, under the same name."""

    results = ()
    reads_lazy = may_fault = True
    outputs = 1

    @property
    def name(self) -> str:
        return "fused formula"


@dataclass(eq=False)
class Allocate(Step):
    """An array for later steps to fill."""

    results: tuple[Spec, ...]


@dataclass(eq=False)
class Upload(Step):
    """Write the parcels that came with this batch into the operand."""

    results = ()


@dataclass(eq=False)
class Download(Step):
    """Reply with one of the operand's tiles, or with the error that it carries."""

    source: Spec
    tile: int  # elements
    results = ()
    replies = True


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

    @property
    def name(self) -> str:
        """Its class's, if it has its own. Other tasks that move data route it between peers."""
        return super().name if type(self) is not Task or not self.moved else "all-to-all"


@dataclass(eq=False)
class Report(Step):
    """Reply with this worker's counters."""

    results = ()
    replies = True
