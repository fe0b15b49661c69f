"""The graph after a cancellation: what every rank still holds is stored, and the rest is pending.

The driver counts a value as stored when its batch leaves. So this is where it takes that back.
"""

import logging
from collections.abc import Sequence

from skerry.driver.program import sites
from skerry.driver.program.graph import Node, ancestors, next_serial
from skerry.driver.program.lineage import is_safe
from skerry.driver.program.program import Program
from skerry.driver.program.residency import note_gaps
from skerry.plan.instructions import Inventory
from skerry.system import signals

_log = logging.getLogger("skerry")


def roll_back(program: Program, by_rank: list[Inventory]) -> None:
    """With no inventories, the workers are gone, and so is every value. It may be done twice."""
    graph, names = program.graph, [set(own.names.tolist()) for own in by_rank]
    intact = set.intersection(*names) if names else set()
    in_memory = set[int]().union(*(own.in_memory.tolist() for own in by_rank))
    with signals.held_back():
        graph.collect()
        was_pending = set(graph.pending)
        for node in [node for node in graph.stored if node.name not in intact]:
            graph.evict(node)
        # The instruction that would have dropped an operand may never have started.
        for node in list(graph.pending):
            if node.last_name in intact and not node.step.borrows:
                graph.store(node, node.last_name)
        graph.collect()
        for node in (x for x in graph.pending if x.batch >= 0 and x not in was_pending):
            node.is_undone = not node.rereadable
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
