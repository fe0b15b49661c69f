"""Getting back pending values that cannot simply be computed, as a batch comes to need them.

Some are fetched from their sources. Those that a cancellation has undone are made again in the
batches that first made them, since all of those at once may need far more room than any did.
"""

from collections.abc import Callable, Sequence
from functools import partial

from skerry.driver.program import sites
from skerry.driver.program.graph import Node, Value, ancestors, by_batch, next_serial
from skerry.driver.program.program import Program
from skerry.driver.program.residency import note_gaps
from skerry.driver.recovery.replay import SourceGone, fetched
from skerry.errors import PlanError
from skerry.system import signals
from skerry.worker.shards import CHECK

_FORGOTTEN = (
    "was saved over since, or outgrew the lineage that is kept (with store=, such arrays are "
    "checkpointed instead)"
)
_NO_ROOM = "had no room beside the others"
_MOST_REFUSALS = 3  # of batches in a row. Each is left to the next, which takes longer to plan


class Gaps:
    def __init__(self, program: Program) -> None:
        self._program, self._graph = program, program.graph
        self._is_redoing = False

    def fill(self, required: list[Node], optional: list[Node]) -> list[Node]:
        """Fetch or make again what these need, as a replay would.

        Returns the optional nodes that can be computed. Raises if a required one cannot.
        """
        program, graph = self._program, self._graph
        if self._is_redoing:
            return _fetch_for(program, required, optional)
        graph.gaps = gaps = [x for x in graph.gaps if x.holds and x.name is None]
        if not gaps:
            if not program.job:  # A rerun may have new ones at any time.
                program.may_have_gaps = False
            return optional
        optional = _past_lost_sources(program, gaps, required, optional)
        # The last is left to this batch, which may need only a little of what that one made.
        earlier = _undone_behind(required + optional, _has_source)[:-1]
        if not self._redo(earlier, most_refusals=1):
            self._redo_through(earlier[-1])
        return _fetch_for(program, required, optional)

    def make_way(self, required: list[Node]) -> bool:
        """After a batch has been refused, make what it was left to. Return whether any was made."""
        # Any source that this batch could use has been fetched by now.
        if self._is_redoing or not (batches := _undone_behind(required, _has_only_sources)):
            return False
        if not self._redo(batches, most_refusals=1):
            self._redo_through(batches[-1])
        return any(not x.is_undone for batch in batches for x in batch)

    def _redo_through(self, last: list[Node]) -> None:
        """Follow the job's whole course up to a batch. Its other results, while they are pending,
        hold operands that the job had freed by then."""
        batches = _undone_behind([x for x in self._graph.pending if x.is_undone], _has_only_sources)
        self._redo([x for x in batches if x[0].batch <= last[0].batch], _MOST_REFUSALS)

    def _redo(self, batches: list[list[Node]], most_refusals: int) -> bool:
        """Send each in turn. Return False on giving up, after so many refusals in a row."""
        refusals = 0
        try:
            self._is_redoing = True
            for batch in batches:
                pending = [x for x in batch if x.name is None]
                for node in pending:  # An earlier wait is no reason to keep it in another's way.
                    node.remade_at = next_serial()
                try:
                    self._program.store_on_the_way(pending)
                    refusals = 0
                except PlanError:
                    if (refusals := refusals + 1) == most_refusals:
                        return False
        finally:
            self._is_redoing = False
        return True


def _has_source(node: Node) -> bool:
    return bool(node.sources)


def _has_only_sources(node: Node) -> bool:
    return node.is_truncated and bool(node.sources)


def _undone_behind(wanted: list[Node], is_fetched: Callable[[Node], bool]) -> list[list[Node]]:
    """By batch, the undone values that must be computed on the way to these, and can be."""
    nodes = ancestors(wanted, lambda x: x.name is not None or is_fetched(x))
    computed = [x for x in nodes if x.name is None and not is_fetched(x)]
    lost = _lost_among(computed)
    return by_batch(x for x in computed if x.is_undone and x not in lost)


def _past_lost_sources(
    program: Program, gaps: list[Node], required: list[Node], optional: list[Node]
) -> list[Node]:
    """Try again what a recovery has left out, if it is required. Returns the optional nodes but for
    the steps on the way to such a value, which would keep the same error."""
    if not (lacking := [node for node in gaps if node.lacks_source]):
        return optional
    for node in ancestors(required, lambda x: x.name is not None or bool(x.sources)):
        if node.lacks_source and node.name is None:
            _try_again(program, node)
    unsound = set(ancestors(lacking, lambda x: x.name is not None))
    return [node for node in optional if node not in unsound]


def _try_again(program: Program, node: Node) -> None:
    """Store it, or else raise and leave it pending, as a stored error would be there for good."""
    node.lacks_source, before = False, set(program.graph.stored)
    try:
        with program.aside():
            program.ask(CHECK, [Value(program, node)])
    except BaseException:
        with signals.held_back():
            node.lacks_source = True
            for spoilt in [x for x in program.graph.stored if x not in before]:
                program.graph.evict(spoilt)
                spoilt.last_name = -1  # or a cancellation would take it back, with its error
            note_gaps(program)
        raise


def _fetch_for(program: Program, required: list[Node], optional: list[Node]) -> list[Node]:
    """Fetch what these need from checkpoints, saves and the driver's copies. See `Gaps.fill`."""
    gone: dict[Node, str] = {}

    def needed(roots: list[Node]) -> list[Node]:
        return ancestors(roots, lambda x: x.name is not None or bool(x.sources and x not in gone))

    roots, tried = required + optional, set[Node]()
    while wanted := [x for x in needed(roots) if x.name is None and x.sources and x not in gone]:
        for node in wanted:
            if node in tried and not node.is_truncated:  # It gave way to another.
                gone[node] = _NO_ROOM
                continue
            try:
                if reason := program.retrying(partial(_fetch, program, node)):
                    gone[node] = reason
            except PlanError:  # To compute it may take less room.
                if node.is_truncated and node in needed(required):
                    raise
                gone[node] = _NO_ROOM
        tried.update(wanted)

    lost = _lost_among(needed(roots))
    for cause in (lost[node] for node in required if node in lost):
        raise PlanError(
            f"this array's computation was cancelled, and cannot be done again: it depends on the "
            f"array made at {sites.describe(cause.site)}\n  which {gone.get(cause, _FORGOTTEN)}. "
            f"The mesh and its other arrays are unharmed"
        )
    return [node for node in optional if node not in lost]


def _lost_among(nodes: Sequence[Node]) -> dict[Node, Node]:
    """Each with the node that cannot be had."""
    lost: dict[Node, Node] = {}
    for node in nodes:
        is_lost = node.is_truncated or node.lacks_source
        causes = [node] if is_lost else [lost[x] for x in node.operands if x in lost]
        if causes and node.name is None:
            lost[node] = causes[0]
    return lost


def _fetch(program: Program, node: Node) -> str | None:
    """Store a pending node from the first of its sources that works, or say why none does."""
    reason = None
    for source in node.sources:
        try:
            with program.aside():
                clone = fetched(source, program, node.nbytes * node.is_truncated)
                program.compute([clone])
        except SourceGone as error:
            reason = error.reason
        else:
            with signals.held_back():
                program.graph.hand_over(clone.node, node)
                source.is_doubted = False
                if node.is_passed and program.checkpoints:  # Nothing behind it was ever computed.
                    program.checkpoints.lineage.give_up({node: node.sources})
            return None
    return reason
