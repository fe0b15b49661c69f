"""The graph after a cancellation: what every rank still holds is stored, and the rest is pending.

The driver counts a value as stored when its batch leaves. So this is where it takes that back.
"""

import logging
from collections.abc import Sequence
from functools import partial

from skerry.driver.program import sites
from skerry.driver.program.graph import Node, Value, ancestors, next_serial
from skerry.driver.program.lineage import is_safe
from skerry.driver.program.program import Program
from skerry.driver.program.residency import note_gaps
from skerry.driver.recovery.replay import SourceGone, fetched
from skerry.errors import PlanError
from skerry.plan.instructions import Inventory
from skerry.system import signals
from skerry.worker.shards import CHECK

_FORGOTTEN = (
    "was saved over since, or outgrew the lineage that is kept (with store=, such arrays are "
    "checkpointed instead)"
)
_log = logging.getLogger("skerry")


def roll_back(program: Program, by_rank: list[Inventory]) -> None:
    """With no inventories, the workers are gone, and so is every value. It may be done twice."""
    graph, names = program.graph, [set(own.names.tolist()) for own in by_rank]
    intact = set.intersection(*names) if names else set()
    in_memory = set[int]().union(*(own.in_memory.tolist() for own in by_rank))
    with signals.held_back():
        graph.collect()
        for node in [node for node in graph.stored if node.name not in intact]:
            graph.evict(node)
        # The instruction that would have dropped an operand may never have started.
        for node in list(graph.pending):
            if node.last_name in intact and not node.step.borrows:
                graph.store(node, node.last_name)
        graph.collect()
        for node in graph.stored:  # a move to disk may have been cancelled too
            graph.place(node, bool(node.nbytes and node.name not in in_memory))
        graph.drops = list(set[int]().union(*names) - {node.name for node in graph.stored})
        graph.fresh, graph.cancelled_at = [], next_serial()
        program.forget_unfinished([own.digests for own in by_rank])
        note_gaps(program)


def leave_out(program: Program, nodes: Sequence[Node], why: str) -> None:
    """A recovery has made these pending, since their files have changed or gone, or spill failed.
    Each is tried again whenever it is needed, so a trouble that passes costs nothing."""
    for node in nodes:
        node.lacks_source = True
    if nodes:
        note_gaps(program)
        _log.warning(
            "skerry: the array made at %s cannot be recovered, %s\n  While that lasts it will "
            "raise if it is used, as will any other that has the same trouble",
            *(sites.describe(nodes[0].site), why),
        )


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


def unsure_origins(program: Program, unfinished: float) -> list[str]:
    """A line for each file or user's function that finished values depend on. New workers would
    need it again, and it may have changed by then. Names from `unfinished` on are unfinished."""
    graph = program.graph
    finished = [
        node
        for node in ancestors([*graph.stored, *graph.pending], is_safe)
        if 0 <= (node.last_name if node.name is None else node.name) < unfinished
        and not node.rereadable
    ]
    lines = dict[str, None]()
    for node in (x for x in ancestors(finished, is_safe) if not (is_safe(x) or x.pin)):
        if node.step.foreign or not node.is_array:
            lines[f"  the function at {sites.describe(node.site)}"] = None
        elif node.step.is_file or node.is_truncated:
            lines[f"  the file opened at {sites.describe(node.site)}"] = None
    return list(lines)[:5]


def fill_gaps(program: Program, required: list[Node], optional: list[Node]) -> list[Node]:
    """Fetch what these need from checkpoints, saves and the driver's copies, as a replay would.

    Returns the optional nodes that can be computed. Raises if a required one cannot.
    """
    program.graph.gaps = gaps = [x for x in program.graph.gaps if x.holds and x.name is None]
    if not gaps:
        if not program.job:  # A rerun may have new ones at any time.
            program.may_have_gaps = False
        return optional
    gone: dict[Node, str] = {}
    optional = _past_lost_sources(program, gaps, required, optional)

    def needed() -> list[Node]:
        return ancestors(
            required + optional, lambda x: x.name is not None or bool(x.sources and x not in gone)
        )

    tried = set[Node]()
    while wanted := [x for x in needed() if x.name is None and x.sources and x not in gone]:
        for node in wanted:
            if (
                node in tried and not node.is_truncated
            ):  # It gave way to another, so it can be computed.
                gone[node] = "had no room beside the others"
            elif reason := program.retrying(partial(_fetch, program, node)):
                gone[node] = reason
        tried.update(wanted)

    lost = _lost_among(needed())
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
                clone = fetched(source, program)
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
