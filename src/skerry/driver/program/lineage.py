"""What the program's values were computed from, and other ways to get some of them."""

import pickle
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from skerry.driver.program.graph import Node, Value, ancestors
from skerry.driver.program.program import Program
from skerry.driver.program.residency import note_gaps
from skerry.driver.program.sending import may_read_anything
from skerry.driver.verdicts import Application
from skerry.system import signals
from skerry.units import MiB
from skerry.worker.error_votes import runs_users_code

MOST_BYTES = 256 * MiB
MOST_NODES = 100_000

Fetch = Callable[[Program], Value]  # it raises if what it reads has gone or changed


@dataclass(eq=False)
class Source:
    """A way to get one value's shards, bit for bit, without working them out."""

    fetch: Fetch
    nbytes: int = 0  # that it keeps on the driver
    name: str | None = None  # of the saved array that it reads, which anyone may replace
    discard: Callable[[], None] | None = None  # frees what only it uses
    pin: Any = None  # keeps that saved array readable all the same
    is_doubted: bool = False  # it has not been read back, so another is wanted
    is_intact: Callable[[Program], bool] | None = None  # if it can tell without the workers
    is_halfway: bool = False  # a replay made it on its way, so its next copies replace it
    move_to_disk: "Callable[[], Source | None] | None" = None  # an equal one, that takes no memory
    shards: Any = None  # end to end, if it is a checkpoint in the driver's memory


def is_safe(node: Node) -> bool:
    """Whether it has a source that nobody can take away by saving over a name."""
    return any(map(_lasts, node.sources))


def _lasts(source: Source) -> bool:
    return bool(source.name is None or source.pin) and not source.is_doubted


def reads_files(node: Node, by_functions: bool = False) -> bool:
    """Whether it could be had again only from files or saves that nothing pins. If
    `by_functions`, any function of the user's is taken to read some."""
    return any(
        x.came_from_files
        or (x.step.is_file and not x.step.stays_loaded)
        or (x.pin is not None and not x.pin.is_held)
        or (by_functions and may_read_anything(x))
        for x in ancestors([node], is_safe)
        if not is_safe(x)
    )


def heirs_among(
    nodes: Sequence[Node],
    is_origin: Callable[[Node], bool],
    has_way: Callable[[Node], bool] = is_safe,
) -> list[Node]:
    """Those to copy, so that a recovery of these nodes need go back to no origin."""
    heirs, passing_on, wanted = set[Node](), set[Node](), set(nodes)
    for x in ancestors(nodes, has_way):
        if not has_way(x) and (is_origin(x) or not passing_on.isdisjoint(x.operands)):
            (heirs if x in wanted else passing_on).add(x)
    return [x for x in nodes if x in heirs]


def needs_nothing(node: Node) -> bool:
    """Whether our own steps made it from nothing: no file, save, copy or function of the user's."""
    return not any(
        x.is_truncated or x.step.is_file or x.renew or runs_users_code(x.step)
        for x in ancestors([node], lambda _: False)
    )


class Lineage:
    """It is the graph itself, which Python frees as it becomes unreachable. This only measures it,
    and remembers the checkpoints that must be removed from the store when they go."""

    def __init__(self, program: Program) -> None:
        self._program, self._graph = program, program.graph
        self.length = self.nbytes = 0  # at most; `measure` makes them exact
        self._measured = 0, 0
        self.offers = 0  # how many sources have been added so far
        self.sources = weakref.WeakSet[Source]()  # those of them that some node still has
        self._checkpoints: list[Source] = []
        self.unused: list[Callable[[], None]] = []  # the `discard` of each forgotten source

    @property
    def fullness(self) -> float:
        return max(self.nbytes / MOST_BYTES, self.length / MOST_NODES)

    @property
    def has_grown(self) -> bool:
        nbytes, length = self._measured
        return self.nbytes > max(MOST_BYTES / 4, 1.25 * nbytes) or self.length > max(
            MOST_NODES, 1.25 * length
        )

    @property
    def has_checkpoints(self) -> bool:
        """In the store."""
        return bool(self._checkpoints)

    @property
    def growth(self) -> int:
        """The nodes that have been added since it was last measured."""
        return self.length - self._measured[1]

    def offer(self, node: Node, source: Source) -> None:
        """Prefer `source` to the node's operands, which stay as a fallback."""
        node.sources = (source, *node.sources)
        self.nbytes += source.nbytes
        self.offers += 1
        self.sources.add(source)
        if source.discard:
            self._checkpoints.append(source)

    def give_up(self, ways: Mapping[Node, Sequence[Source]], keeps_operands: bool = False) -> None:
        """Leave each node with only these sources, and forget its operands unless told otherwise.

        Nothing else takes a way back from a value, and no signal comes between the steps of this.
        A node that would be left with no way that lasts gains the new sources, and loses nothing.
        So does one that has been evicted since it was copied, as it holds its operands again.
        """
        with signals.held_back():
            has_gaps = False
            for node, sources in ways.items():
                for source in (x for x in reversed(sources) if x not in node.sources):
                    self.offer(node, source)
                is_stored = node.name is not None
                has_way = any(map(_lasts, sources)) or (is_stored and node in self._graph.pinned)
                if keeps_operands:
                    if has_way or not node.is_truncated:
                        node.sources = tuple(sources)
                elif not is_stored:
                    has_gaps = True
                elif has_way:
                    node.sources = tuple(sources)
                    node.cut()
            if has_gaps:
                note_gaps(self._program)

    def withdraw(self, name: str) -> None:
        """A saved array has been replaced."""
        for node in self.nodes():
            node.sources = tuple(x for x in node.sources if x.pin or x.name != name)

    def stored(self) -> list[Node]:
        """The arrays that the workers hold for the program."""
        graph = self._graph
        graph.collect()
        arrays = (node for node in graph.stored if node.is_array and not node.step.borrows)
        return [node for node in arrays if not graph.is_only_pinned(node)]

    def nodes(self) -> list[Node]:
        return ancestors([*self.stored(), *self._graph.pending], lambda _: False)

    def measure(self) -> None:
        nodes = self.nodes()
        sources = {source for node in nodes for source in node.sources}
        self.unused += [x.discard for x in self._checkpoints if x.discard and x not in sources]
        self._checkpoints = [x for x in self._checkpoints if x in sources]
        # What a pending node has is needed to compute it at all, so no checkpoint could free that.
        pending = self._graph.pending
        past, tally = [node for node in nodes if node not in pending], _Tally()
        pickler = pickle.Pickler(tally, 5)  # It writes an object that both kinds share only once.
        pickler.dump([node.arguments for node in pending if node.arguments])
        tally.nbytes = 0
        pickler.dump([node.arguments for node in past if node.arguments])
        self.length = len(past)
        self.nbytes = tally.nbytes + sum(x.nbytes for x in {y for x in past for y in x.sources})
        applied = {x for node in past for x in node.arguments[:1] if type(x) is Application}
        self.nbytes += sum(x.nbytes for x in applied)
        self._measured = min(self.nbytes, MOST_BYTES), min(self.length, MOST_NODES)


class _Tally:
    """A file that only counts what is written to it."""

    nbytes = 0

    def write(self, data: Any) -> None:
        self.nbytes += memoryview(data).nbytes
