"""Checkpoints in the store. The arrays of one checkpoint are one save, under a name of its own."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial

from skerry.driver.data import saving
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.program import Program
from skerry.driver.recovery.checkpoints import flat_spec
from skerry.driver.recovery.lineage import Source
from skerry.io.store.versions import Label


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


def shelve(
    new_name: Callable[[], str], program: Program, values: Mapping[Label, Value]
) -> list[Source]:
    """Save and pin some values. Returns their sources, in order."""
    name, store = new_name(), saving.store_of(program)
    main = program.owner._program  # which outlasts a replay's
    remove = partial(store.remove, name, saving._check(main))
    try:
        version = saving._commit(program, name, values)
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
    sources = [saving.stored(version, label, x.layout, pin) for label, x in values.items()]
    for label, source in zip(values, sources):
        source.discard = partial(save.discard, label)
    return sources


def stragglers(stored: Iterable[Node]) -> list[Node]:
    """Those of these values that are all that is left of checkpoints of over twice their size.

    The next checkpoint takes them too. Otherwise a loop that keeps one small result from each turn
    would keep every turn's state in the store.
    """
    left: dict[str, list[Node]] = {}
    sizes: dict[str, int] = {}
    for node in stored:
        for version in (x.pin.version for x in node.sources if x.discard and x.pin):
            if len(version.arrays) > 1:
                left.setdefault(version.folder, []).append(node)
                sizes[version.folder] = sizes.get(version.folder) or version.nbytes
    live = {k: sum(flat_spec(x.spec).nbytes for x in nodes) for k, nodes in left.items()}
    return [node for k, nodes in left.items() if 2 * live[k] < sizes[k] for node in nodes]
