"""The vocabulary of the instruction stream. A step is the same for every rank, and reusable."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from skerry.kernels.base import Kernel
from skerry.kernels.tiles import TILE
from skerry.kernels.views import Reshape, Transpose
from skerry.layout import Layout, Spec


class Step:
    """What the driver must know of any step to keep its books. Sizes are in bytes."""

    results: tuple[Spec, ...]
    moved = 0  # sent between workers, in all
    scratch = 0  # held by one worker while the step runs, results aside
    lag = 0  # how far its results may run ahead of the release of an operand that it spends
    lazy = False  # the result is not stored, and keeps the operands alive
    view = False  # the result shares the operands' memory
    keeps_dense = False  # that view is contiguous if the operand is
    needs_dense = False  # and is a copy after all if the operand is not
    permutes = False  # it reorders dimensions, as NumPy's transposes do
    sweep: Layout | None = None  # it only reduces a large array of this layout; see `sweeps`
    costly = False  # working the lazy result out takes longer than reading it would
    urgent = False  # working it out may raise, so it must be stored on its own line
    reads_lazy = False  # operands need not be stored first
    reads_patchwork = False  # it takes a patchwork's patches as they are; see `over_patchwork`
    flows = False  # the lazy result is cheap to read only in C order, and need never fit whole
    may_fault = False  # it is local, so an error in it can be carried by its results
    replies = False  # it is the last of its batch, and the driver waits for its answer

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
        self.lazy = self.kernel.lazy and self.results[0].layout.largest > TILE
        self.view, self.costly, self.urgent = (
            self.kernel.view,
            self.kernel.costly,
            self.kernel.may_raise,
        )
        self.reads_lazy = not self.view
        self.permutes = isinstance(self.kernel, Transpose)
        if isinstance(self.kernel, Reshape):
            self.keeps_dense, self.needs_dense = True, self.kernel.may_copy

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

    @property
    def name(self) -> str:
        """Its class's, if it has its own. Other tasks that move data route it between peers."""
        return super().name if type(self) is not Task or not self.moved else "all-to-all"


@dataclass(eq=False)
class Report(Step):
    """Reply with this worker's counters."""

    results = ()
    replies = True
