"""Arrays that are still in their files.

Opening a file gives a *deferred* value, which the workers know nothing of. Slicing or transposing
it gives another. Its layout follows from the program alone, so plans and bits never depend on when
the bytes are read, or on whether they come from the file or from a part of it that is in memory.
"""

import math
import weakref
from collections.abc import Sequence
from dataclasses import dataclass

import cloudpickle
import numpy as np

from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.deferred import Deferred, Kept
from skerry.driver.program import Program
from skerry.driver.value import Value
from skerry.io.formats import blocks
from skerry.io.formats.base import File
from skerry.io.formats.joined import Joined
from skerry.layout import Dim, Layout, Placement, Shard, Spec, chunks
from skerry.layout.chunks import Positions, Window
from skerry.layout.defaults import default_layout
from skerry.ops import views
from skerry.plan.steps import Step, Task

_UNEVEN = 1.5  # how much larger than its share a shard may be, for the sake of whole chunks
_SHARED = 1.1  # how often a chunk may be decoded, on average, to save moving it
_PASSES = 2  # how often a file is decoded in passing before it is kept, if there is room


@dataclass(eq=False)
class Read(Task):
    lazy = flows = True


class Opened:
    """A file as it was when it was opened, and the windows of it that workers hold."""

    def __init__(self, program: Program, file: File, stamps: np.ndarray) -> None:
        self.program, self.file = program, file
        self.dtype = operations.checked_dtype(file.dtype)
        self.stamps, self.pickled = stamps, cloudpickle.dumps(file)
        self.held: weakref.WeakValueDictionary[Window, Value] = weakref.WeakValueDictionary()
        self.everything: Window = tuple(map(range, file.shape))
        self.decoded = 0  # chunks, so far
        self.kept: Value | None = None

    def count(self, window: Window) -> int:
        grain = self.file.grain
        return math.prod(len(chunks.edges(*side)) - 1 for side in zip(window, grain, strict=True))

    def holder(self, window: Window) -> tuple[Value, Window] | None:
        """A value in memory that has all of `window`, and the slice of it that does."""
        for outer, value in list(self.held.items()):
            key = tuple(map(chunks.within, window, outer))
            if None not in key:
                return value, key  # type: ignore[return-value]
        return None

    def read(self, window: Window, layout: Layout) -> Value:
        """A lazy value. Each worker will decode the chunks that its shard touches."""
        spec, file = Spec(layout, self.dtype), self.file
        self.decoded += self.count(window)
        parts = map(chunks.touched, window, file.part_shape)
        stamps = np.asarray(self.stamps[np.ix_(*parts)])
        # A block is there three times over: compressed, decoded and in its place.
        block = max(math.prod(file.grain) * self.dtype.itemsize, blocks.BLOCK)
        block = min(block, self.count(window) * math.prod(file.grain) * self.dtype.itemsize)
        step = Read(blocks.read_shard, (spec,), scratch=3 * block)
        return self.program.emit(step, (), (spec, self.pickled, window, stamps))[0]

    def has_room_for(self, layout: Layout) -> bool:
        ledger = self.program.ledger
        nbytes = layout.largest * self.dtype.itemsize
        return ledger.limit is None or ledger.held + 3 * nbytes <= ledger.limit

    def is_worn(self) -> bool:
        return self.decoded >= _PASSES * self.count(self.everything)


class Source(Deferred):
    """A `window` of a file, lying as `box` says, with its dimensions arranged as `kept` says."""

    def __init__(
        self, opened: Opened, window: Window, kept: Kept, box: Layout, asked: bool
    ) -> None:
        self.opened, self.window, self.kept, self.box = opened, window, kept, box
        self.asked = asked  # the user chose the placements, and slices keep them
        self.layout = box.with_dims(Dim.whole(1) if d is None else box.dims[d] for d in kept)
        self._holder = opened.holder(window)  # kept alive, as a view would keep it
        self._value: Value | None = None
        self._stream: weakref.ref[Value] | None = None

    def stand_in(self) -> Value:
        found = self.value(self.opened.program, Spec(self.layout, self.opened.dtype))
        order = [d for d in self.kept if d is not None]
        found.dense = order == sorted(order)
        return found

    def arranged(self, kept: Kept) -> Value | None:
        own = tuple(None if d is None else self.kept[d] for d in kept)
        return self._derived(self.window, own)

    def selected(self, key: Sequence[Positions]) -> Value | None:
        window = list(self.window)
        for d, chosen in zip(self.kept, key, strict=True):
            if d is None and len(chosen) != 1:
                return None
            if d is not None and chosen != range(len(window[d])):
                window[d] = chunks.composed(window[d], chosen)
        if any(isinstance(p, tuple) and p[0] > p[-1] for p in window):
            return None
        return self._derived(tuple(window), self.kept)

    def joined(self, others: Sequence[Deferred | None], axis: int) -> Value | None:
        sources = [x for x in (self, *others) if isinstance(x, Source) and x._is_all_of_a_file()]
        files = [x.opened.file for x in sources]
        if len(files) <= len(others) or not Joined.can_join(files, axis):
            return None
        file = Joined(files, axis)
        stamps = file.stamps_from([x.opened.stamps for x in sources])
        return _whole(Opened(self.opened.program, file, stamps))

    def get(self, reader: Step) -> Value:
        if self._value is not None:
            return self._value
        opened, window, program = self.opened, self.window, self.opened.program
        self._holder = self._holder or opened.holder(window) or self._hold_everything()
        if self._holder:
            value = operations.align(_part_of(*self._holder), self.box)
        elif self._streams_to(reader):
            stream = (self._stream() if self._stream else None) or opened.read(window, self.box)
            self._stream = weakref.ref(stream)
            program.commit()
            return stream
        else:
            value = _load(opened, window, self.box)
        value = _arranged(value, self.kept, self.layout)
        program.commit()  # others will find these values, even if this operation goes on to raise
        self._value = value
        return value

    def _is_all_of_a_file(self) -> bool:
        return self.window == self.opened.everything and self.kept == tuple(range(len(self.window)))

    def _derived(self, window: Window, kept: Kept) -> Value:
        box, gone = self.box, set(range(len(window))) - set(kept)
        asked = self.asked and not any(box.dims[d].axes for d in gone)
        if window != self.window or any(box.dims[d].axes for d in gone):
            shape = tuple(map(len, window))
            box = Layout.of(box.mesh, shape, box.placements)
            box = box if asked else _chosen(self.opened, window, box)
        return Source(self.opened, window, kept, box, asked).stand_in()

    def _hold_everything(self) -> tuple[Value, Window] | None:
        """Many thin slices of thick chunks would decode each chunk many times."""
        opened = self.opened
        if opened.is_worn():
            layout = _chosen(opened, opened.everything, None)
            wasteful = 2 * self.box.size < opened.count(self.window) * math.prod(opened.file.grain)
            if wasteful and opened.has_room_for(layout):
                opened.kept = _load(opened, opened.everything, layout)
        return opened.holder(self.window)

    def _streams_to(self, reader: Step) -> bool:
        """Whether to pass the chunks through `reader` and keep none."""
        opened, box, grain = self.opened, self.box, self.opened.file.grain
        roomy = opened.has_room_for(box)
        small = box.largest * opened.dtype.itemsize <= opened.program.policy.large
        if not reader.in_order or not box.dims:
            return False
        if self._stream and self._stream():
            return True
        thick = np.diff(chunks.edges(self.window[0], grain[0])).max(initial=0)
        return (
            self.kept == tuple(range(len(grain)))
            and not (roomy and (small or opened.is_worn()))
            and _is_direct(box, self.window, grain)
            and 4 * thick <= box.dims[0].longest
        )


def open_file(program: Program, file: File, placements: Sequence[Placement] | None) -> Value:
    opened = Opened(program, file, file.survey())
    if placements is None:
        return _whole(opened)
    layout = Layout.of(program.mesh, file.shape, placements)
    return operations.redistribute(_whole(opened, layout.with_partial(())), layout)


def _whole(opened: Opened, asked: Layout | None = None) -> Value:
    window = opened.everything
    box = asked or _chosen(opened, window, None)
    return Source(opened, window, tuple(range(len(window))), box, bool(asked)).stand_in()


def _chosen(opened: Opened, window: Window, like: Layout | None) -> Layout:
    """Whole chunks if they can be shared out evenly, and otherwise as for any new array."""
    program, shape = opened.program, tuple(map(len, window))
    long = [d for d, size in enumerate(shape) if size != 1]  # the others may yet be dropped
    sizes, itemsize = tuple(shape[d] for d in long), opened.dtype.itemsize
    spread = default_layout(program.mesh, sizes, itemsize, program.policy.shard_above)
    dims = dict(zip(long, spread.dims, strict=True))
    even = Layout(program.mesh, (dims.get(d, Dim.whole(1)) for d in range(len(shape))))
    if even.largest == even.size:
        return even
    suits = like and all(isinstance(p, Shard) and p.dim in long for p in like.placements)
    whole = chunks.aligned(like if like and suits else even, window, opened.file.grain)
    return whole if whole.largest <= _UNEVEN * even.largest else even


def _is_direct(layout: Layout, window: Window, grain: Sequence[int]) -> bool:
    copies = math.prod(layout.mesh[axis] for axis in layout.replicas)
    return copies * chunks.visits(layout, window, grain) <= _SHARED


def _load(opened: Opened, window: Window, layout: Layout) -> Value:
    """Each chunk is decoded by one worker, and sent on to any others that need it."""
    program, grain, first = opened.program, opened.file.grain, layout
    if not _is_direct(layout, window, grain) and layout.size and layout.dims:
        first = chunks.owned(layout, window, grain)
    value = opened.read(window, first)
    program.store(value)
    value = operations.redistribute(value, layout)
    program.commit()
    opened.held[window] = value
    return value


def _part_of(value: Value, key: Window) -> Value:
    ranges = tuple(p if isinstance(p, range) else range(n) for p, n in zip(key, value.shape))
    if ranges != tuple(map(range, value.shape)):
        (value,) = operations.apply(views.slicing, [value], ranges)
    for d, positions in enumerate(key):
        if not isinstance(positions, range):
            value = transfers.take(value, (d,), [np.array(positions)], d)
    return value


def _arranged(value: Value, kept: Kept, layout: Layout) -> Value:
    order = tuple(d for d in kept if d is not None)
    order += tuple(d for d in range(len(value.shape)) if d not in order)
    if order != tuple(sorted(order)):
        (value,) = operations.apply(views.transpose, [value], order)
    places = tuple(None if d is None else order.index(d) for d in kept)
    if places != tuple(range(len(order))):
        (value,) = operations.apply(views.rearrange, [value], places)
    return operations.align(value, layout)
