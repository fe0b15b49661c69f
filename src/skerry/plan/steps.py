"""The vocabulary of the instruction stream. A step is the same for every rank, and reusable."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import Enum
from functools import cached_property, lru_cache
from typing import Any, TypeVar

from skerry.layout import Spec
from skerry.layout.chunks import Window
from skerry.plan.kernel import Kernel
from skerry.plan.maps import IndexingMap, rearranging
from skerry.plan.views import Transpose
from skerry.units import MiB

_Function = TypeVar("_Function", bound=Callable[..., Any])

_RELEASE_LAG = 6 * MiB  # results grow by blocks and huge pages, ahead of what is freed
_SMALL_BUFFERS = 16 * MiB  # which stay in memory under any limit


class Reading(Enum):
    """How a step that runs alone reads its operands. Only the first needs them stored."""

    SHARDS = "each shard as one array"
    BOXES = "a box at a time, in any order"
    IN_ORDER = "a box at a time, once through in C order"
    EDGES = "a few boxes, which are a small part of the shard"


class Step:
    """What the driver must know of any step to plan it. Sizes are in bytes."""

    results: tuple[Spec, ...]

    # What it costs.
    moved = 0  # sent between workers, in all
    moved_is_bound = False  # the data decides what is sent, and `moved` is only the most
    scratch = 0  # held by one worker while the step runs, results aside
    spills_buffers = False  # if its results are on disk, so are its large buffers
    trims = False  # it writes little between calls of `spill.trim`, so its spill can be shielded
    decoded = 0  # read from files or the store, in all
    costly = False  # it takes much longer than reading its result would

    reading = Reading.SHARDS
    blocks: tuple[tuple[int, ...], ...] = ()  # the shape of each operand's boxes, if it is known

    # What its result is.
    view = False  # it need take no memory of its own
    transposes = False  # in which the last dimension has moved
    borrows = False  # it is the operand's own memory, and so keeps that alive and unchanged
    produces = False  # workers can make any box of it from its position alone
    uniform = False  # and all its elements are equal
    is_file = False  # or they decode it in chunks of shape `grain`, going forward along `flow`
    grain: tuple[int, ...] = ()
    flow = 0
    window: Window = ()  # its positions in that file
    stays_loaded = False  # it is a saved array, which is kept once it has been read through
    at_once: "Step | None" = None  # a quicker way to make all of it

    # Whether running it twice, or in part, would do.
    shareable = False  # two equal calls may be run as one
    may_raise = False  # the data may make it fail
    foreign = False  # it runs the user's own code
    checksummed = False  # that code may be run again for the same elements, and must repeat itself
    acts = False  # it is run for what it does outside, which a replacement must not do again
    alone = False  # no other rank takes part, so each may abandon it without agreement

    # What the driver hears of it.
    may_forget = False  # it can play its part in a collective even if its results are being lost
    may_defer_error = False  # it is local, so an error in it can be carried by its results
    replies = False  # the driver waits for its answer

    @cached_property
    def stored_bytes(self) -> int:
        """What its first result takes on one worker, once it is stored."""
        return 0 if self.borrows else self.results[0].shard_bytes

    @cached_property
    def holds(self) -> tuple[int, ...]:
        """The new memory that each result must keep on one worker."""
        return tuple(0 if self.view else x.shard_bytes for x in self.results)

    @property
    def name(self) -> str:
        return type(self).__name__.lower()

    @property
    def title(self) -> str:
        """In a printed schedule."""
        return self.name

    def scratch_when_spilled(self, limit: int) -> int:
        most = max(_SMALL_BUFFERS, limit // 2)
        return min(self.scratch, most) if self.spills_buffers else self.scratch

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap | None:
        """None if any part of a result needs all of every operand. Use `stages.map_of`."""
        return IndexingMap(self.results[0].layout.dims, ()) if self.produces else None

    def resized(self, result: Spec, operands: Sequence[Spec]) -> "Step | None":
        """The same work on arrays that have had indices left out or added, as its map allows.
        None if an element depends on its position."""
        return None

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
    checksummed: bool = False
    adds: bool = False  # its last operand is the total of earlier panels
    # The cells that get checksums. A step that is resized keeps those of the whole result.
    grid: tuple[int, ...] = ()

    may_defer_error = alone = True

    def __post_init__(self) -> None:
        kernel = self.kernel
        self.costly, self.scratch = kernel.costly, kernel.scratch_for(self.results)
        self.spills_buffers = kernel.spills_buffers
        if kernel.foreign and not self.grid:
            self.grid = kernel.grid(self.results[0])
        self.view, self.foreign, self.trims = kernel.view, kernel.foreign, not kernel.view
        if not kernel.view:
            self.reading = Reading.IN_ORDER if kernel.in_order else Reading.BOXES
        self.may_raise = kernel.may_raise and not kernel.view
        self.shareable = not self.may_raise
        self.transposes = isinstance(kernel, Transpose) and kernel.order[-1:] != (
            len(kernel.order) - 1,
        )

    @property
    def name(self) -> str:
        return type(self.kernel).__name__.lower()

    @property
    def title(self) -> str:
        function = getattr(self.kernel, "function", None)
        return (
            getattr(function, "__name__", None) or getattr(self.kernel, "monoid", None) or self.name
        )

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap | None:
        if len(self.results) != 1 or (self.adds and not self.kernel.moves_any):
            return None
        indexing = self.kernel.indexing(operands[: len(operands) - self.adds], *self.results)
        if indexing and self.adds:
            dims = self.results[0].layout.dims
            return replace(indexing, operands=(*indexing.operands, rearranging(dims, dims)))
        if indexing and max(self.grid, default=1) > 1:
            return replace(indexing, grid=self.grid)
        return indexing

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step:
        return replace(self, results=(result,))

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        if self.kernel.releases:
            made = sum(x.shard_bytes for x in self.results)
            return max(0, min(made, donated.get(0, 0)) - _RELEASE_LAG - self.scratch)
        k = len(operands) - 1 if self.kernel.accumulates else 0
        fits = (self.kernel.accumulates or self.kernel.overwrites) and k in donated
        return donated[k] if fits and operands[k] == self.results[0] else 0


@lru_cache(maxsize=256)
def checksummed(step: Step) -> Step:
    """For a step whose result is not kept whole, and so may be computed again by a later read. If a
    user's function draws random numbers, say, the two reads would differ, so that is refused."""
    if type(step) is Compute and step.foreign and not step.checksummed:
        return replace(step, checksummed=True)
    return step


@dataclass(eq=False)
class Generate(Step):
    """`function(positions, *arguments)` gives the elements at some global indices.

    `positions` has a range for each plain dimension, and an array for each factored one.
    """

    function: Callable[..., Any]
    results: tuple[Spec, ...]
    uniform: bool = False

    produces = may_defer_error = costly = alone = shareable = True

    def __post_init__(self) -> None:
        self.view = self.uniform

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step | None:
        return replace(self, results=(result,)) if self.uniform else None


@dataclass(eq=False)
class Allocate(Step):
    """An array for `Upload`, or for a run of assignments, to fill."""

    results: tuple[Spec, ...]
    alone = True

    def indexing(self, operands: Sequence[Spec]) -> IndexingMap:
        return IndexingMap(self.results[0].layout.dims, ())

    def resized(self, result: Spec, operands: Sequence[Spec]) -> Step:
        return Allocate((result,))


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
    replies = alone = acts = True


def acting(function: _Function) -> _Function:
    """Marks the function of a task that `acts`."""
    function.acts = True  # type: ignore[attr-defined]
    return function


@dataclass(eq=False)
class Task(Step):
    """`function(worker, shards, *arguments)` returns the results' shards.

    This is the way in for what is not a kernel: it sees its rank, and may transfer or reply.
    If it transfers it cannot be `may_defer_error`, as an error would leave its peers waiting.
    """

    function: Callable[..., Any]
    results: tuple[Spec, ...] = ()
    moved: int = 0
    scratch: int = 0
    may_defer_error: bool = False
    replies: bool = False
    moved_is_bound: bool = False
    overwrites: bool = False  # its result can take its first operand's place. It must trim
    alone: bool = False
    lag: int | None = None  # it frees a donated first operand, this far behind its result
    spills_buffers: bool = False

    @property
    def trims(self) -> bool:  # type: ignore[override]
        return self.overwrites or getattr(self.function, "trims", False)

    @property
    def acts(self) -> bool:  # type: ignore[override]
        return getattr(self.function, "acts", False)

    @property
    def may_forget(self) -> bool:  # type: ignore[override]
        return getattr(self.function, "may_forget", False)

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
    replies = alone = True
