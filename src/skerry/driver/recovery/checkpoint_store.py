"""Checkpoints in the store. The arrays of one checkpoint are one save, under a name of its own."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np

from skerry.driver.data import saving
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.lineage import Source
from skerry.driver.program.program import Program
from skerry.driver.recovery.checkpoints import flat_spec
from skerry.io.store.pins import Pin
from skerry.io.store.versions import Label, Version
from skerry.layout import Dim, Layout, Spec
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker import shards

_JOINED, _SHARE = 32 * MiB, 16  # on one worker, at most, and one part in so many of its limit
_FEWEST = 8  # shards of a value's size must fit in that, or it is saved as it is


class _Joined(Mapping[Label, Value]):
    """Flat values, of which the small ones that lie alike are joined shard by shard. A folder and
    files for each would cost far more than its bytes. A join is a copy, so none is kept."""

    def __init__(self, program: Program, values: Mapping[Label, Value]) -> None:
        self._program, self._values = program, values
        self.specs = {label: x.spec for label, x in values.items()}
        self.members: dict[Label, list[Label]] = {}  # Each join has the label of its first.
        most = min(_JOINED, (program.ledger.limit or math.inf) / _SHARE)
        latest, room = dict[object, Label](), dict[Label, float]()
        for label, spec in self.specs.items():
            is_small = _FEWEST * spec.shard_bytes <= most
            kind = (spec.dtype, spec.layout.dims[0].axes) if is_small else label
            if kind not in latest or room[latest[kind]] < spec.shard_bytes:
                latest[kind], room[label] = label, most
            self.members.setdefault(latest[kind], []).append(label)
            room[latest[kind]] -= spec.shard_bytes

    def __getitem__(self, label: Label) -> Value:
        first, *others = parts = [self._values[x] for x in self.members[label]]
        if not others:
            return first
        dim = Dim.cut(first.layout.dims[0].axes, self._cuts(label).sum(axis=0).tolist())
        spec = Spec(Layout(first.layout.mesh, [dim]), first.dtype)
        return self._program.emit(Task(shards.joined, (spec,), alone=True), parts)[0]

    def __iter__(self) -> Iterator[Label]:
        return iter(self.members)

    def __len__(self) -> int:
        return len(self.members)

    def sources(self, version: Version, pin: Pin) -> Iterator[tuple[Label, Source]]:
        for label, members in self.members.items():
            lengths = np.diff(cuts := self._cuts(label))
            starts = cuts.sum(axis=0)[:-1] + lengths.cumsum(axis=0) - lengths
            for member, own in zip(members, starts):
                layout, where = self.specs[member].layout, own if members[1:] else None
                # A discard ends this pin, so an epoch that reads the version must take its own.
                source = saving.stored(version, label, layout, None, starts=where)
                source.pin = pin
                yield member, source

    def _cuts(self, label: Label) -> np.ndarray:
        return np.array([self.specs[x].layout.dims[0].cuts for x in self.members[label]])


@dataclass(eq=False)
class _Save:
    """It stays in the store until the last of its arrays has been discarded."""

    labels: set[Label]  # of those that have not
    remove: Callable[[], None]

    def discard(self, label: Label) -> None:
        """A second call does nothing, as the next checkpoint may have this one's name by then."""
        if self.labels == {label}:
            self.remove()
        self.labels.discard(label)


def write_checkpoint(
    new_name: Callable[[], str], program: Program, values: Mapping[Label, Value]
) -> list[Source]:
    """Save and pin some flat values. Returns their sources, in order."""
    name, store = new_name(), saving.store_of(program)
    main = program.owner._program  # which outlasts a replay's
    remove = partial(store.remove, name, saving._check(main))
    try:
        version = saving._commit(program, name, joined := _Joined(program, values))
        pin = store.pin(name, saving._check(program))  # or `skerry store rm` could take it
    except BaseException:  # it may have been committed all the same, if there is a store
        assert main.checkpoints
        if store.identity:
            main.checkpoints.lineage.unused.append(remove)
        raise

    def unpin_and_remove() -> None:
        release()
        remove()
        spare_names.append(name)

    release = partial(store.pins.unpin, pin.name, saving._check(main))
    spare_names, save = program.owner._cleanup.spare_names, _Save(set(values), unpin_and_remove)
    sources = dict(joined.sources(version, pin))
    for label, source in sources.items():
        source.discard = partial(save.discard, label)
    return [sources[label] for label in values]


def stragglers(stored: Iterable[Node]) -> list[Node]:
    """Those of these values that are all that is left of checkpoints of over twice their size.

    The next checkpoint takes them too. Otherwise a loop that keeps one small result from each turn
    would keep every turn's state in the store.
    """
    left: dict[str, list[Node]] = {}
    sizes: dict[str, int] = {}
    for node in stored:
        for version in (x.pin.version for x in node.sources if x.discard and x.pin):
            left.setdefault(version.folder, []).append(node)
            sizes[version.folder] = sizes.get(version.folder) or version.nbytes
    live = {k: sum(flat_spec(x.spec).nbytes for x in nodes) for k, nodes in left.items()}
    return [node for k, nodes in left.items() if 2 * live[k] < sizes[k] for node in nodes]
