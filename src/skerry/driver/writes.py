"""Refusing a write in place on its line, while its array still has the old elements.

Most work is refused only when its batch leaves. That is too late for a write, whose array has let
go of its old value by then. So where nothing can spill, a write to a large array is planned at
once. It is given all the room that the program could yet make, by dropping every other array.
"""

import math
from collections.abc import Iterator, Sequence

from skerry.driver import residency, sites
from skerry.driver.graph import Node, Value, extract
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fitting import fit_without_spill
from skerry.driver.passes.schedule import forget_stages
from skerry.driver.program import Program
from skerry.errors import PlanError
from skerry.ops import reductions, views
from skerry.plan.engine import plan_for
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy

_LARGE = 16  # An array is large if this many of it would pass the limit.
_MOST_CALLS = 64  # that are planned, or each turn of a loop would plan all the earlier ones again


def refuse_unreadable(old: Value, results: Sequence[Value]) -> None:
    """Raise `PlanError` if none of a write's `results` could be kept, summed or read at an end."""
    program, limit = old.program, old.program.ledger.limit
    if limit is None or program.ledger.disk is not None or old.spec.shard_bytes * _LARGE <= limit:
        return
    nodes = _few_behind([x.node for x in results])
    needed = sum(sum(x.shard_bytes for x in node.step.results) for node in nodes)
    needed += max((node.step.scratch for node in nodes if node.name is None), default=0)
    if needed <= limit or not _is_certain(nodes, old.node, program.policy):
        return
    refusals = []
    for read in (read for x in results for read in _reads(x.node, program.policy)):
        if not (refusal := _refusal(program, read, limit)):
            return
        refusals.append(refusal)
    raise PlanError(min(refusals)[1])


def _few_behind(roots: list[Node]) -> set[Node]:
    """The pending nodes that `roots` need and the stored ones that those read, or none if many."""
    reached, left = set(roots), list(roots)
    while left:
        if (node := left.pop()).name is None:
            left += (new := set(node.operands) - reached)
            reached |= new
        if len(reached) > _MOST_CALLS:
            return set()
    return reached


def _is_certain(nodes: set[Node], old: Node, policy: Policy) -> bool:
    """Whether a later batch must start from the same stored arrays. It need not if they can be read
    again, or made again in a few steps, and then the old elements are not the only copy either."""
    if any(x.is_loaded or x.step.is_file or (x.is_cut and x.name is None) for x in nodes):
        return False
    stored = [x for x in nodes if x.name is not None and x.nbytes > policy.small]
    # What has been asked for stays, unless a pending target is stored in its place meanwhile.
    stay = ((x.is_asked and old.name is not None) or not residency.has_recipe(x) for x in stored)
    return bool(stored) and all(stay)


def _reads(node: Node, policy: Policy) -> Iterator[Node]:
    """The value itself, and reads that may not have to store it. None of those joins the graph."""
    yield node
    shape, dtype = node.spec.layout.shape, node.spec.dtype
    axes = tuple(range(len(shape)))
    total = plan_for(reductions.reduction, (node.spec,), policy, "sum", axes, False, dtype)
    yield _end_of(total, node)
    for end in (slice(1), slice(-1, None)):
        key = tuple(range(n)[end] for n in shape)
        yield _end_of(plan_for(views.slicing, (node.spec,), policy, key), node)


def _end_of(plan: Plan, operand: Node) -> Node:
    nodes = [operand]
    for step, places in plan.calls:
        nodes.append(Node(step, tuple(nodes[k] for k in places), (), operand.site))
    return nodes[plan.results[0]]


def _refusal(program: Program, read: Node, limit: int) -> tuple[int, str] | None:
    """The bytes that it needs if nothing else is kept, and the error's text. None if it fits."""
    nodes, calls = extract([read], program.policy.tile, math.inf)
    calls = tuple(x._replace(live=node is read, seen=False) for node, x in zip(nodes, calls))
    required = frozenset([nodes.index(read)])
    batch = Batch(calls, required, program.policy, program.fuse, limit=limit)
    held = sum(x.nbytes for x in nodes if x.name is not None)
    try:
        _, planned = fit_without_spill(batch, limit - held, ())
    finally:
        forget_stages()
    if held + planned.peak <= limit or not planned.instructions:
        return None
    node, needed = nodes[planned.fullest], held + planned.peak
    error = program.ledger.refusal(node.step, needed, held, has_others=False)
    return needed, (
        f"{error}, or let the mesh spill. The array has not been written to\n"
        f"  caused by {sites.describe(node.site)}"
    )
