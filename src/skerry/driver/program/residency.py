"""Making room for a batch among the values that the workers hold already.

The passes know only the batch. A stored value that it does not read can be evicted, if it can be
read again, or else moved to disk.
"""

import logging
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from skerry.driver.ledger import Ledger
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.fitting import (
    FEW_PASSES,
    fit,
    fit_keeping_nothing,
    fit_without_spill,
    only_required,
    streamed,
)
from skerry.driver.passes.liveness import Schedule
from skerry.driver.passes.rematerialisation import LONGEST_RECIPE
from skerry.driver.passes.schedule import forget_stages, is_abandoned, known, schedule
from skerry.driver.passes.spilling import NEGLIGIBLE, SLACK
from skerry.driver.passes.terms import NARROW
from skerry.driver.program import sites
from skerry.driver.program.graph import Graph, Node, ancestors
from skerry.errors import PlanError
from skerry.io.formats.reading import blocks
from skerry.plan.exchange import Exchange
from skerry.system import signals
from skerry.system.threads import attended
from skerry.units import MiB, format_bytes
from skerry.worker.chunked import Read

if TYPE_CHECKING:
    from skerry.driver.program.program import Program

_T = TypeVar("_T")
Poll = Callable[[], object]

_LONG = 256  # calls. A shorter batch is planned too quickly to be worth a thread
_FEW_STEPS = 16  # So many may be repeated, or their results spilled, to keep what was waited for.
_LARGE_SHARE = 32  # of the limit
_MOST_ANCESTORS = 512  # of any size, in a recipe
_log = logging.getLogger("skerry")
# Each lets go of the values of a graph that it keeps only to save time, and says if there were any.
caches: list[Callable[[Graph], bool]] = []


def usable_limit(graph: Graph, ledger: Ledger) -> int:
    """What the workers' imports leave of the memory limit."""
    assert ledger.limit is not None
    return max(ledger.limit - sum(graph.libraries.values()), min(ledger.limit, MiB))


def with_resources(
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], has_files: bool
) -> Batch:
    batch = batch._replace(is_one_machine=ledger.is_one_machine)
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
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], poll: Poll
) -> tuple[Batch, Schedule, list[Node]] | None:
    """The batch as it will run, its schedule, and the other stored nodes that must go to disk.
    None if a value has been given up or the limit raised, so that the batch must be made anew.
    Raises `PlanError` if nothing fits. During a long plan, `poll` is called every second, and may
    raise to end it."""
    try:
        planned = _watched(poll, schedule, batch)
        fits = graph.nbytes + planned.peak <= batch.limit
        if (fits and planned.passes <= FEW_PASSES) or not planned.instructions:
            return *streamed(batch, planned, partial(_watched, poll, schedule)), []
        return _fitted(graph, ledger, batch, nodes, poll)
    finally:
        forget_stages()


def _watched(poll: Poll, plan: Callable[..., _T], batch: Batch, *arguments: Any) -> _T:
    """The passes are pure, so they can be left behind. They then stop after the present one."""
    # To fit even a short batch can take minutes.
    if plan is schedule and (len(batch.calls) < _LONG or batch in known):
        return plan(batch, *arguments)
    is_over = False

    def work() -> _T:
        is_abandoned.set(lambda: is_over)
        return plan(batch, *arguments)

    try:
        return attended(work, poll)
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
    graph: Graph, ledger: Ledger, batch: Batch, nodes: list[Node], poll: Poll
) -> tuple[Batch, Schedule, list[Node]] | None:
    inside, idle = set(nodes), list[Node]()
    spare = [x for x in graph.stored if x.rereadable and not x.on_disk and x not in inside]
    rereadable = _giving_way(graph, nodes, batch.limit)
    room = batch.limit - graph.nbytes + sum(node.nbytes for node in spare)
    closest: tuple[Schedule, int] | None = None  # that spills, and what it leaves held beforehand
    for wished in _wishes(batch) if batch.may_spill else ():
        fitted, planned = _watched(poll, fit, wished, room, rereadable)
        idle = _to_disk(graph, nodes, planned, planned.peak - room, batch.limit)
        moved = sum(node.nbytes for node in idle)
        on_disk = graph.disk_bytes + planned.disk + moved
        if planned.peak - room - moved <= SLACK and on_disk <= (ledger.disk or 0):
            break
        closest = (planned, batch.limit - room - moved) if on_disk <= (ledger.disk or 0) else None
    else:
        (fitted, planned), idle = _watched(poll, fit_without_spill, batch, room, rereadable), []
        if planned.peak > room and planned.instructions:
            if _empty_caches(graph) or _evict_behind_passed(graph, inside, batch.policy.small):
                return None
            # Where spill comes closer, the step that is to blame is the one that it cannot help.
            ways = [(planned, graph.nbytes), *filter(None, [closest])]
            best, held = min(ways, key=lambda way: way[0].peak + way[1])
            lacking = best.peak + held - graph.nbytes - room - SLACK * batch.may_spill
            if _evict_unasked(graph, inside, planned.peak, lacking, poll):
                return None
            fitted, planned = _watched(poll, fit_keeping_nothing, batch, room, rereadable)
            if planned.peak > room:
                if ledger.raise_limit():
                    return None
                node, held = nodes[best.fullest], held + sum(graph.libraries.values())
                has_others = _has_others(graph, batch, nodes)
                error = ledger.refusal(node.step, held + best.peak, held, has_others)
                cause = f"\n  caused by {sites.describe(node.site)}"
                raise PlanError(f"{error}{_advice_on_pins(graph)}{cause}")
    _evict_spare(graph, spare, batch.limit + sum(node.nbytes for node in idle) - planned.peak)
    return fitted, planned, [node for node in idle if node.name is not None]


def _giving_way(graph: Graph, nodes: list[Node], limit: int) -> set[int]:
    """The calls of a batch that are the first to be left pending, or made so again."""
    large = (x for x in nodes if x.name is not None and x.nbytes * _LARGE_SHARE >= limit)
    outgrown = {x for x in large if _is_unasked(graph, x) and _is_outgrown(x, nodes)}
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
            with signals.held_back():
                graph.evict(node)


def _has_others(graph: Graph, batch: Batch, nodes: list[Node]) -> bool:
    """Whether the program has a large array to drop, besides the one that it is reading."""
    inside = {node: call.live for node, call in zip(nodes, batch.calls, strict=True)}
    arrays = (x for x in {*graph.stored, *nodes} if len(x.step.results) == 1)
    live = [x for x in arrays if inside.get(x, True) and x.nbytes > batch.policy.small]
    return len(live) > 1 or any(x.name is not None for x in live)


def _empty_caches(graph: Graph) -> bool:
    if not any(empty(graph) for empty in caches):
        return False
    with signals.held_back():
        graph.collect()
    return True


def _evict_behind_passed(graph: Graph, inside: set[Node], small: int) -> bool:
    """Make pending again what is held only by calls that `resume=` has put off, and say if anything
    was. The earlier run had freed it by now."""
    uses = Counter(x for node in graph.pending if node.is_passed for x in node.operands)
    unused = (x for x in graph.stored if x.holds == uses[x] and x not in inside)
    large = [x for x in unused if x.is_array and x.spec.shard_bytes > small]
    if large:
        with signals.held_back():
            for node in large:
                graph.evict(node)
            graph.collect()
            graph.gaps = _gaps_in(graph)
    return bool(large)


def note_gaps(program: "Program") -> None:
    """Have later batches look for pending values that cannot simply be computed."""
    program.graph.gaps = _gaps_in(program.graph)
    program.may_have_gaps = True


def _gaps_in(graph: Graph) -> list[Node]:
    pending = graph.pending
    return [x for x in pending if x.is_truncated or x.sources or x.lacks_source or x.is_undone]


def _evict_unasked(graph: Graph, inside: set[Node], needed: int, lacking: int, poll: Poll) -> bool:
    """Make pending again what was stored only because there was room, and say if anything was.

    Under a smaller limit it might have stayed pending, and more room must never be why a batch is
    refused. But what the program has waited for stays, unless it is larger than the bytes that are
    `needed`: no limit that left it pending would have had room for more.

    What comes from files goes last, and only if they can still be read as they were. Nor does it go
    in vain: all that could go must make up what is `lacking`, unless it is `inside` the batch.
    """
    unasked = (x for x in graph.stored if _is_unasked(graph, x))
    unwanted = (x for x in unasked if x.nbytes > needed * _was_waited_for(graph, x))
    large = (x for x in unwanted if x.nbytes * NEGLIGIBLE > needed)
    able = {x: own for x in large if (own := [] if x.rereadable else _files_behind(x)) is not None}
    if sum(x.nbytes for x in able) < lacking:
        able = {x: files for x, files in able.items() if not files or x in inside}
    for node in sorted(able, key=lambda x: (not able[x], x.nbytes, x.serial), reverse=True):
        if all(attended(partial(_can_be_read_again, graph, x), poll) for x in able[node]):
            if not all(x.step.stays_loaded for x in able[node]):
                _log.warning(
                    "skerry: to make room, this array will be computed again from its files, so "
                    "keep them, or persist() it:\n  %s",
                    sites.describe(node.site),
                )
            with signals.held_back():
                graph.evict(node)
            return True
    return False


def has_outlived_a_file(graph: Graph, node: Node, poll: Poll) -> bool:
    reads = (x for x in ancestors([node], lambda _: False) if type(x.step) is Read)
    return not all(attended(partial(_can_be_read_again, graph, x), poll) for x in reads)


def _can_be_read_again(graph: Graph, file: Node) -> bool:
    if file.step.stays_loaded:
        return _is_pinned(file)
    assert isinstance(file.step, Read)
    written = tuple(x for serial, own in list(graph.targets) if serial > file.serial for x in own)
    if written and not file.step.locations:
        return False
    is_target = any(x.startswith(written) for x in file.step.locations)
    return not is_target and blocks.is_unchanged(*blocks.settle(file.arguments)[1:3])


def _is_pinned(load: Node) -> bool:
    """Only a pin makes a saved version last. A dry run takes none, and assumes that it could."""
    return not load.pin or bool(load.pin.is_held)


def _was_waited_for(graph: Graph, node: Node) -> bool:
    return max(node.serial, node.remade_at) < graph.waited_at


def _is_unasked(graph: Graph, node: Node) -> bool:
    return bool(node.nbytes) and not (node.is_asked or node.on_disk or node in graph.pinned)


def may_give_way(graph: Graph, node: Node) -> bool:
    """Whether a stored node would be made pending again before any batch was refused."""
    is_unwanted = _is_unasked(graph, node) and not _was_waited_for(graph, node)
    return is_unwanted and (node.rereadable or _files_behind(node) is not None)


def _files_behind(node: Node) -> list[Node] | None:
    """The reads from which a few steps would make it again, or None if they would not. Once
    any of those steps has been persisted, the user is free to remove the files."""
    reached, left, files = {node}, [node], list[Node]()
    while left and len(reached) <= LONGEST_RECIPE:
        step = (next_node := left.pop()).step
        is_assignment = type(step) is Exchange and step.onto
        if type(step) is Read or (step.stays_loaded and _is_pinned(next_node)):
            files.append(next_node)
        elif step.foreign or not (step.shareable or step.may_raise or is_assignment):
            return None
        left += (new := {x for x in next_node.operands if x.name is None or x.is_loaded} - reached)
        reached |= new
    return None if left or (files and any(x.is_asked for x in reached)) else files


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
