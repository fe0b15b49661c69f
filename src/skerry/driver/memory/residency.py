"""Making room for a batch among the values that the workers hold already.

The passes know only the batch. A stored value that it does not read can be evicted, if it can be
read again, or else moved to disk.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, TypeVar

from skerry.driver.ledger import Ledger
from skerry.driver.memory import unasked
from skerry.driver.passes.batch import UNLIMITED, Batch
from skerry.driver.passes.fitting import (
    FEW_PASSES,
    Planned,
    fit,
    fit_keeping_nothing,
    fit_without_spill,
    only_required,
)
from skerry.driver.passes.liveness import Schedule
from skerry.driver.passes.rematerialisation import LONGEST_RECIPE
from skerry.driver.passes.schedule import forget_stages, is_abandoned, schedule
from skerry.driver.passes.spilling import NEGLIGIBLE, SLACK
from skerry.driver.passes.terms import NARROW
from skerry.driver.program import interrupts, sites
from skerry.driver.program.graph import Graph, Node
from skerry.errors import PlanError
from skerry.system.threads import attended
from skerry.units import MiB, format_bytes

_T = TypeVar("_T")
Look = Callable[[], object]
_Fitted = tuple[Batch, Schedule, list[Node]]
_Resort = Callable[[Batch, int, set[int]], Planned]

_LONG = 256  # calls. A shorter batch is planned too quickly to be worth a thread
_FEW_STEPS = 16  # So many may be repeated, or their results spilled, to keep what was waited for.
_LARGE_SHARE = 32  # of the limit
_MOST_ANCESTORS = 512  # of any size, in a recipe


class _Miss(NamedTuple):
    """The schedule that came closest to fitting, and the bytes that would be held before it."""

    planned: Schedule
    held: int


def usable_limit(graph: Graph, ledger: Ledger) -> int:
    """What the workers' imports leave of the memory limit."""
    assert ledger.limit is not None
    return max(ledger.limit - sum(graph.libraries.values()), min(ledger.limit, MiB))


def with_resources(
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], has_files: bool
) -> Batch:
    if ledger.limit is None:
        return batch
    limit = usable_limit(graph, ledger)
    batch = batch._replace(limit=limit, may_spill=ledger.disk is not None)
    if graph.disk_bytes:
        batch = batch._replace(on_disk=frozenset(k for k, x in enumerate(nodes) if x.on_disk))
    if has_files:  # it is rounded, so that it seldom makes one turn of a loop differ from the last
        batch = batch._replace(spare=1 << ((limit - graph.nbytes) // 4).bit_length() >> 1)
    return batch


def make_room(
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], look: Look
) -> _Fitted | None:
    """The batch as it will run, its schedule, and the other stored nodes that must go to disk.
    None if a value has been given up, so that the batch must be made anew. Raises `PlanError` if
    nothing fits. During a long plan, `look` is called every second, and may raise to end it."""
    try:
        planned = _watched(look, schedule, batch)
        fits = graph.nbytes + planned.peak <= batch.limit
        if (fits and planned.passes <= FEW_PASSES) or not planned.instructions:
            return batch, planned, []
        return _fitted(graph, ledger, batch, nodes, look)
    finally:
        forget_stages()


def _watched(look: Look, plan: Callable[..., _T], batch: Batch, *arguments: Any) -> _T:
    """The passes are pure, so they can be left behind. They then stop after the present one."""
    if len(batch.calls) < _LONG:
        return plan(batch, *arguments)
    is_over = False

    def work() -> _T:
        is_abandoned.set(lambda: is_over)
        return plan(batch, *arguments)

    try:
        return attended(work, look)
    finally:
        is_over = True


def _wishes(batch: Batch) -> list[Batch]:
    """The ways to spill, best first. A step on its own needs the least scratch that there is. So
    that is the last resort, and what spills under one limit is not refused under a larger."""
    least = only_required(batch)
    has_functions = any(getattr(call.step, "foreign", False) for call in batch.calls)
    wishes = batch, least, least._replace(repeats=has_functions), least._replace(fuse=False)
    return list(dict.fromkeys(wishes))


def _fitted(
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], look: Look
) -> _Fitted | None:
    def fits(resort: _Resort, trial: Graph, anew: Batch, twins: list[Node]) -> bool:
        anew = with_resources(trial, ledger, anew, twins, has_files=batch.spare < UNLIMITED)
        return not isinstance(_attempt(trial, ledger, anew, twins, resort, look), _Miss)

    misses = list[_Miss]()
    for resort in (fit_without_spill, fit_keeping_nothing):
        if not isinstance(outcome := _attempt(graph, ledger, batch, nodes, resort, look), _Miss):
            return outcome
        misses.append(outcome)
        if _evict_behind_passed(graph, set(nodes), batch.policy.small):
            return None
        able = unasked.in_the_way(graph, outcome.planned.peak, ledger.peak)
        if unasked.make_way(graph, batch, nodes, able, partial(fits, resort), look):
            return None
    best, held = misses[0].planned, misses[0].held + sum(graph.libraries.values())
    node = nodes[best.fullest]
    error = ledger.refusal(node.step, held + best.peak, held, _has_others(graph, batch, nodes))
    raise PlanError(f"{error}{_advice_on_pins(graph)}\n  caused by {sites.describe(node.site)}")


def _attempt(
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], resort: _Resort, look: Look
) -> _Fitted | _Miss:
    """With spill if that will do, and otherwise by the `resort`. A miss changes nothing."""
    inside, idle = set(nodes), list[Node]()
    spare = [x for x in graph.stored if x.rereadable and not x.on_disk and x not in inside]
    rereadable = _giving_way(graph, nodes, batch.limit)
    room = batch.limit - graph.nbytes + sum(node.nbytes for node in spare)
    closest: _Miss | None = None  # that spills
    for wished in _wishes(batch) if batch.may_spill else ():
        fitted, planned = _watched(look, fit, wished, room, rereadable)
        idle = _to_disk(graph, nodes, planned, planned.peak - room, batch.limit)
        moved = sum(node.nbytes for node in idle)
        has_disk = graph.disk_bytes + planned.disk + moved <= (ledger.disk or 0)
        if planned.peak - room - moved <= SLACK and has_disk:
            break
        closest = _Miss(planned, batch.limit - room - moved) if has_disk else None
    else:
        (fitted, planned), idle = _watched(look, resort, batch, room, rereadable), []
        if planned.peak > room and planned.instructions:
            # Where spill comes closer, the step that is to blame is the one that it cannot help.
            ways = [_Miss(planned, graph.nbytes), *filter(None, [closest])]
            return min(ways, key=lambda way: way.planned.peak + way.held)
    _evict_spare(graph, spare, batch.limit + sum(node.nbytes for node in idle) - planned.peak)
    return fitted, planned, [node for node in idle if node.name is not None]


def _giving_way(graph: Graph, nodes: list[Node], limit: int) -> set[int]:
    """The calls of a batch that are the first to be left pending, or made so again."""
    large = (x for x in nodes if x.name is not None and x.nbytes * _LARGE_SHARE >= limit)
    outgrown = {x for x in large if unasked.is_unasked(graph, x) and _is_outgrown(x, nodes)}
    return {k for k, node in enumerate(nodes) if node.rereadable or node in outgrown}


def _is_outgrown(node: Node, nodes: list[Node]) -> bool:
    """Whether a stored array was made from its indices, in fewer steps than a batch's `nodes`
    take from it. It is mostly a loop's first state, which the caller still holds. To keep it, the
    batch would have to spill or repeat more work than that, so it gives way as if it were loaded.
    """

    def is_large(x: Node) -> bool:
        return len(x.step.results) == 1 and NARROW * x.nbytes > node.nbytes and not x.step.view

    derived = {node}
    for x in nodes:
        derived.update([x] * (x.name is None and not derived.isdisjoint(x.operands)))
    if (steps := sum(map(is_large, derived))) <= _FEW_STEPS:
        return False
    recipe, left = {node}, [node]
    while left and len(recipe) <= _MOST_ANCESTORS:
        if (x := left.pop()) is not node and x.name is not None and not x.is_loaded:
            if is_large(x):
                return False
        elif x.step.foreign or x.step.is_file or x.sources or not x.step.shareable:
            return False
        else:
            left += (new := set(x.operands) - recipe)
            recipe |= new
    return not left and sum(map(is_large, recipe)) < min(steps, LONGEST_RECIPE)


def _advice_on_pins(graph: Graph) -> str:
    if not (nbytes := sum(x.nbytes for x in graph.pinned)):
        return ""
    return (
        f", or give the mesh a store= with room, since each worker keeps {format_bytes(nbytes)} "
        f"of arrays that have no other copy"
    )


def _evict_spare(graph: Graph, spare: list[Node], most: int) -> None:
    """Drop the largest of those that can be read again, until at `most` these bytes are held."""
    for node in sorted(spare, key=lambda node: -node.nbytes):
        if graph.nbytes > most:
            with interrupts.held_back():
                graph.evict(node)


def _has_others(graph: Graph, batch: Batch, nodes: list[Node]) -> bool:
    """Whether the program has a large array to drop, besides the one that it is reading."""
    inside = {node: call.live for node, call in zip(nodes, batch.calls, strict=True)}
    arrays = (x for x in {*graph.stored, *nodes} if len(x.step.results) == 1)
    live = [x for x in arrays if inside.get(x, True) and x.nbytes > batch.policy.small]
    return len(live) > 1 or any(x.name is not None for x in live)


def _evict_behind_passed(graph: Graph, inside: set[Node], small: int) -> bool:
    """Make pending again what is held only by calls that `resume=` has put off, and say if anything
    was. The earlier run had freed it by now."""
    uses = Counter(x for node in graph.pending if node.is_passed for x in node.operands)
    unused = (x for x in graph.stored if x.holds == uses[x] and x not in inside)
    large = [x for x in unused if x.is_array and x.spec.shard_bytes > small]
    if large:
        with interrupts.held_back():
            for node in large:
                graph.evict(node)
            graph.collect()
            graph.gaps = gaps_in(graph)
    return bool(large)


def gaps_in(graph: Graph) -> list[Node]:
    return [x for x in graph.pending if x.is_cut or x.sources or x.lacks_source]


def _to_disk(
    graph: Graph, nodes: list[Node], planned: Schedule, excess: int, limit: int
) -> list[Node]:
    """The largest values that the schedule does not read, until they make up the excess."""
    read, inside, chosen = {nodes[k] for k, _ in planned.held}, set(nodes), []
    for node in sorted(graph.stored, key=lambda node: -node.nbytes) if planned.instructions else ():
        is_idle = not (node.on_disk or node in read) and (node in inside or not node.rereadable)
        if excess > 0 and is_idle and node.nbytes * NEGLIGIBLE > limit:
            excess -= node.nbytes
            chosen.append(node)
    return chosen
