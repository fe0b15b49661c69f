"""The pending graph. A call adds a node to it, and nothing else happens until a batch leaves.

A node keeps its operands after it has been computed, so the same graph is the lineage from which a
lost or evicted value is computed again. Whether the workers must keep a value is a separate matter,
and is counted here: it is *held* by the program's handle on it, and by each pending node that is
itself held and reads it.
"""

import itertools
import marshal
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache, partial
from operator import attrgetter
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.driver.passes.batch import Call, Pick, Placeholder
from skerry.driver.program.windows import Windows
from skerry.errors import MeshError
from skerry.layout import Layout, Spec
from skerry.plan.steps import Step

if TYPE_CHECKING:
    from skerry.driver.program.deferred import Deferred
    from skerry.driver.program.program import Program
    from skerry.ops.origins import Origin
    from skerry.plan.plans import Plan

_NUMBERS = frozenset({bool, int, float, complex, np.float64})
_COMPARED = 2**14  # bytes of an argument, beyond which it is taken to be unlike any other
_MOST_TARGETS = 1024  # Older writes are over, and have changed their files' stamps.
_serials = itertools.count()
next_serial = _serials.__next__
by_serial, _batch_of = attrgetter("serial"), attrgetter("batch")


class Node:
    """One value, or one call that has no result or several. Operands have lower serials."""

    name: int | None = None  # under which the workers hold it
    on_disk = False  # and whether it has been spilled
    last_name = -1  # under which they were last told to drop it
    batch = -1  # the first name of the batch that first stored it
    holds = 0
    seen = False  # it has been computed, and not kept
    is_asked = False  # it was required of a batch, and not stored only because there was room
    is_loaded = False  # it comes from the store or a file
    refused = False  # the program has been told that it does not fit
    is_array = True  # if not, it cannot be copied out of the workers
    is_local = False  # no collective is behind it, so each rank knows if its own shard is sound
    is_truncated = False  # its lineage has been forgotten
    came_from_files = False  # that lineage read files, and no copy has taken its place
    lacks_source = False  # a recovery has left it out, since a file has changed or gone
    remade_at = -1  # the serial at which it was made again on the way to another, once undone
    is_undone = False  # a cancellation has taken it from the workers, and it is not yet back
    digests: bytes | None = None  # of each rank's shard, if the user's own function made it
    sources: tuple[Any, ...] = ()  # other ways to get it; see `program.lineage`
    key = b""  # a digest of all that decides its bits, if it has one; see `recovery.resuming`
    is_passed = False  # an earlier run got past it, so it is computed only when it is needed
    element: bytes | None = None  # of a scalar that the driver knows; see `data.scalars`
    repeats: int | None = None  # in a replay, the serial of the node that it stands for
    pin: Any = None  # keeps what it reads in the store
    renew: "Callable[[Program], Step] | None" = None  # makes its step again, for new workers

    def __init__(
        self, step: Step, operands: tuple["Node", ...], arguments: tuple[Any, ...], site: int
    ) -> None:
        self.step, self.operands, self.arguments, self.site = step, operands, arguments, site
        self.serial = next_serial()

    @property
    def spec(self) -> Spec:
        return self.step.results[0]

    @property
    def nbytes(self) -> int:
        """What it takes on one worker."""
        return self.step.stored_bytes

    @property
    def rereadable(self) -> bool:
        """Whether it may be dropped to make room. A step on its way from the file may be stored by
        itself, and checkpointed at any time, after which the file can no longer be reached."""
        return self.is_loaded and not any(
            x.is_truncated for x in ancestors([self], lambda _: False)
        )

    def cut(self) -> None:
        assert self.name is not None
        self.is_truncated, self.operands, self.arguments = True, (), ()
        step = self.step  # later plans go by these of its traits, so they must outlast it
        self.step = Placeholder.of(step.results, transposes=step.transposes, view=step.view)
        self.pin = self.renew = None


class Value:
    """The program's handle on one immutable distributed value."""

    __slots__ = (
        *("__weakref__", "_drop", "deferred", "is_transposed"),
        *("node", "origin", "other_way", "program", "spec"),
    )

    def __init__(self, program: "Program", node: Node) -> None:
        graph = program.graph
        drop = partial(graph.released.append, node)  # first, since Ctrl-C may land as it returns
        graph.hold(node)
        self._drop = drop
        self.program, self.node, self.spec = program, node, node.step.results[0]
        self.deferred: Deferred | None = None
        self.origin: Origin | None = None  # where its elements lay, if a large move made it
        # A source, a plan that makes these elements of it in another layout, and the price.
        self.other_way: tuple[Value, Plan, int] | None = None
        # Whether the program made it by moving another's last dimension, stored since or not.
        self.is_transposed = node.step.transposes

    # A finaliser that ran any Python could be where Ctrl-C lands, and would swallow it.
    __del__ = property(attrgetter("_drop"))

    @property
    def layout(self) -> Layout:
        return self.spec.layout

    @property
    def dtype(self) -> np.dtype:
        return self.spec.dtype

    @property
    def shape(self) -> tuple[int, ...]:
        return self.spec.layout.shape

    @property
    def dense(self) -> bool:
        """Whether it has memory of its own, or will have. A window of a file counts as having it
        even while it is a view of a larger one, since that depends on what memory allowed."""
        return self.deferred is not None or not self.node.step.view

    def as_written(self) -> "Value":
        """The same elements, for a view that has been written to. Whether those come through a
        transpose or a move depends on when its base was collected, which must decide no bits."""
        if not (self.is_transposed or self.origin):
            return self
        clone = Value(self.program, self.node)
        clone.deferred, clone.other_way, clone.is_transposed = self.deferred, self.other_way, False
        return clone


class Graph:
    def __init__(self) -> None:
        self.fresh: list[Node] = []  # added since the last batch
        self.pending: dict[Node, None] = {}  # all that are held and not stored
        self.stored: dict[Node, None] = {}
        self.unread_scalars: dict[Node, None] = {}  # those of them that `data.scalars` may fetch
        self.nbytes = self.disk_bytes = 0  # of all of them, on one worker: in memory, and spilled
        self.pinned: dict[Node, None] = {}  # held for lack of a copy; see `recovery.only_copies`
        self.gaps: list[Node] = []  # pending ones that are fetched, or else cannot be computed
        self.drops: list[int] = []  # names that the workers have yet to be told to forget
        self.released: deque[Node] = deque()  # filled by finalisers, from any thread
        self.waited_at = -1  # a serial; the program has waited for all that is older
        self.cancelled_at = -1  # a serial; older nodes are computed only when they are needed
        # The places that the latest writes were about to change, each time with a serial.
        self.targets: deque[tuple[int, tuple[str, ...]]] = deque(maxlen=_MOST_TARGETS)
        self.libraries: dict[str, int] = {}  # that workers have imported, with their bytes

    def add(
        self, step: Step, operands: tuple[Node, ...], arguments: tuple[Any, ...], site: int
    ) -> list[Node]:
        """The nodes of a call's results."""
        nodes = [Node(step, operands, arguments, site)]
        self.fresh += nodes
        if len(step.results) > 1:
            nodes = [Node(_pick(k, x), (nodes[0],), (), site) for k, x in enumerate(step.results)]
            self.fresh += nodes
        return nodes

    def hold(self, node: Node) -> None:
        """Ctrl-C undoes it. Operands are counted first, so a second one never frees any."""
        if not node.holds and node.name is None:
            woken = [node]
            for x in node.operands:
                if not x.holds and x.name is None:
                    woken = ancestors(woken, lambda x: x.holds > 0 or x.name is not None)
                    break
            counted: list[Node] = []
            try:
                for own in woken:
                    if not own.holds and own.name is None:
                        for x in own.operands:
                            x.holds += 1
                            counted.append(x)
                        self.pending[own] = None
            except BaseException:
                for x in reversed(counted):
                    x.holds -= 1
                for own in (x for x in woken if not x.holds):
                    self.pending.pop(own, None)
                raise
        node.holds += 1

    def pin(self, node: Node) -> None:
        """Hold a stored node on behalf of the lineages that start from it."""
        if node not in self.pinned:
            self.hold(node)
            self.pinned[node] = None

    def unpin(self, node: Node) -> None:
        del self.pinned[node]
        self.released.append(node)

    def is_only_pinned(self, node: Node) -> bool:
        """Whether the program itself has no more use for a pinned node."""
        return node.holds == 1 and node in self.pinned

    def collect(self) -> None:
        """Act on the handles that have gone."""
        released = self.released
        while released:
            node = released.popleft()
            assert node.holds > 0, "a value was released more often than it was held"
            node.holds -= 1
            if node.holds:
                continue
            if node.name is None:
                self.pending.pop(node, None)
                released += node.operands
            else:
                self._forget(node)

    def store(self, node: Node, name: int, batch: int = -1) -> None:
        """The workers are about to compute it, and keep it."""
        if node.batch < 0:
            node.batch = batch
        elif node.is_undone:
            node.is_undone = False
        assert node.holds > 0 or not node.operands, "only a held value holds its operands"
        node.name, self.stored[node] = name, None
        self.nbytes += node.nbytes
        if not ((layout := node.spec.layout).dims or layout.partial):
            self.unread_scalars[node] = None
        self.pending.pop(node, None)
        if not node.step.borrows:
            self.released += node.operands

    def place(self, node: Node, on_disk: bool) -> None:
        """Note where a stored node is."""
        change = node.nbytes * (on_disk - node.on_disk)
        node.on_disk = on_disk
        self.nbytes, self.disk_bytes = self.nbytes - change, self.disk_bytes + change

    def evict(self, node: Node) -> None:
        """Make a stored node pending again."""
        if node.name is not None:
            self._forget(node)
            if node.holds:
                self.pending[node] = None
                for operand in node.operands:
                    self.hold(operand)

    def hand_over(self, clone: Node, node: Node) -> None:
        """Store a pending node under the name of an equal one, which is never used again."""
        assert clone.name is not None
        self.store(node, clone.name)
        self.place(node, clone.on_disk)
        self.place(clone, False)
        clone.name, clone.operands, self.nbytes = None, (), self.nbytes - clone.nbytes
        del self.stored[clone]
        self.unread_scalars.pop(clone, None)

    def _forget(self, node: Node) -> None:
        name, nbytes = node.name, node.nbytes
        assert name is not None
        if node.on_disk:
            self.place(node, False)
        self.unread_scalars.pop(node, None)
        node.name, node.last_name, self.nbytes = None, name, self.nbytes - nbytes
        del self.stored[node]
        self.drops.append(name)  # last, so that a Ctrl-C cannot leave a name that workers lack
        if node.step.borrows:
            self.released += node.operands


def ancestors(roots: Iterable[Node], is_given: Callable[[Node], bool]) -> list[Node]:
    """In the order in which they were made. The search stops at those that are given."""
    found = set(roots)
    left = list(found)
    while left:
        if not is_given(node := left.pop()):
            for operand in node.operands:
                if operand not in found:
                    found.add(operand)
                    left.append(operand)
    return sorted(found, key=by_serial)


def by_batch(nodes: Iterable[Node]) -> list[list[Node]]:
    """Group them by the batch that first stored them, in order. Leave out those that none did."""
    stored = sorted((x for x in nodes if x.batch >= 0), key=_batch_of)
    return [list(own) for _, own in itertools.groupby(stored, _batch_of)]


def extract(roots: Iterable[Node], tile: int, began: float) -> tuple[list[Node], tuple[Call, ...]]:
    """The pending nodes that `roots` need, and the stored ones that those read, as calls.

    Nodes with serials above `began` belong to the running operation.
    """
    uses, left = dict.fromkeys(roots, 0), list[Node]()
    left += uses
    while left:
        if (node := left.pop()).name is None:
            if node.is_truncated:
                raise MeshError(
                    "this array was lost with the workers, and cannot be computed again"
                )
            for operand in node.operands:
                if operand in uses:
                    uses[operand] += 1
                else:
                    uses[operand] = 1
                    left.append(operand)

    # Stored nodes are numbered as they are first read, so that every turn of a loop looks alike.
    places: dict[Node, int] = {}
    calls: list[Any] = []
    classes: dict[object, int] = {}
    from_files: set[Node] = set()
    pending = sorted([x for x in uses if x.name is None], key=by_serial)
    windows = Windows(tile, pending)
    for node in pending:
        step, are_stored = node.step, True
        for x in node.operands:
            are_stored = are_stored and x.name is not None
            if x not in places:
                places[x] = len(calls)
                live = x.holds > uses[x] or x.step.borrows  # which is not its own to give up
                calls.append(_call(Call, (x.step.results[0], (), 0, live, False, False, False)))
        if step.is_file or not from_files.isdisjoint(node.operands):
            from_files.add(node)  # a placeholder has no map, so it would stop a selection here
        else:
            step = windows.step_of(node, are_stored)
        kind = classes.setdefault(_bits(node), len(classes) + 1) if node.arguments else 0
        operands = tuple([places[x] for x in node.operands])
        places[node] = len(calls)
        live, digested = node.holds > uses[node], node.digests is not None
        traits = live, node.seen, node.serial > began, digested
        calls.append(_call(Call, (step, operands, kind, *traits)))
    return list(places), tuple(calls)


def _bits(node: Node) -> object:
    """Equal for calls with the same arguments. Their bytes tell apart what `==` or `repr` would
    not: the signs of zero and of NaN."""
    arguments = node.arguments
    if _NUMBERS.issuperset(map(type, arguments)):
        return marshal.dumps(arguments, 2), *map(type, arguments)
    are_arrays = all(isinstance(x, (np.ndarray, np.generic)) for x in arguments)
    if are_arrays and all(x.nbytes <= _COMPARED and x.dtype.kind != "O" for x in arguments):
        return tuple([(type(x), x.dtype, x.shape, x.tobytes()) for x in arguments])
    return node


def quietest_split(nodes: Sequence[Node]) -> tuple[int, int]:
    """Where, in the middle half of a run of nodes, the fewest bytes are needed on both sides, and
    how many those are."""
    last, uses = dict[Node, int](), dict[Node, int]()
    for k, node in enumerate(nodes):
        for operand in node.operands:
            last[operand], uses[operand] = k, uses.get(operand, 0) + 1
    changes = [0] * (len(nodes) + 2)
    for k, node in enumerate(nodes):
        if len(node.step.results) == 1:
            end = len(nodes) if node.holds > uses.get(node, 0) else last.get(node, k)
            changes[k + 1] += (nbytes := node.step.stored_bytes)
            changes[end + 1] -= nbytes
    crossing = list(itertools.accumulate(changes))
    last_cut = len(nodes) * 3 // 4
    first_cut = max(len(nodes) // 4, min(1, last_cut))
    cut = min(reversed(range(first_cut, last_cut + 1)), key=crossing.__getitem__)
    # A call's results stay together, or each would come from another run of it.
    while cut < len(nodes) and type(nodes[cut].step) is Pick:
        cut += 1
    return cut, crossing[cut]


_call = tuple.__new__  # several times as quick as the class's own constructor


@lru_cache(maxsize=4096)
def _pick(index: int, spec: Spec) -> Pick:
    return Pick(index, (spec,))
