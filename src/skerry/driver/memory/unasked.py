"""Giving up the values that were stored only because there was room.

Under a smaller limit they might have stayed pending, and more room must never be why a batch is
refused. So it is refused only if it does not fit with all of them pending, which is a state that
does not depend on the limit. That is tried on a copy of the graph, so a refusal costs no array.
"""

import copy
import logging
import math
from collections import deque
from collections.abc import Callable, Collection, Iterator
from functools import cache, partial
from typing import NamedTuple

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.rematerialisation import LONGEST_RECIPE
from skerry.driver.passes.spilling import NEGLIGIBLE
from skerry.driver.program import interrupts, sites
from skerry.driver.program.graph import Graph, Node, ancestors, extract
from skerry.io.formats.reading import blocks
from skerry.plan.steps import Allocate
from skerry.system.threads import attended
from skerry.worker.chunked import Read

_GROWTH = 1.5  # in how many have gone, from one plan to the next, so that hundreds take few plans
_log = logging.getLogger("skerry")


class Recipe(NamedTuple):
    """How a value would be made again from those that are stored."""

    files: frozenset[Node]  # reads of the user's files, and loads from the store
    depth: int  # its longest run of steps
    is_asked: bool  # Some step may have been persisted, after which the files may be removed.


def recipes(graph: Graph, stored: Collection[Node]) -> dict[Node, Recipe]:
    """Of those among some stored nodes that may be made pending again."""
    unasked = [x for x in stored if is_unasked(graph, x)]
    chosen, known = set(unasked), dict[Node, Recipe]()
    stays = cache(lambda x: x.name is not None and not x.rereadable)
    for node in ancestors(unasked, lambda x: x not in chosen and stays(x)):
        needed = [x for x in node.operands if not stays(x)]
        if _can_run_again(node) and all(x in known for x in needed):
            file = frozenset([node] * (node.step.is_file or node.step.stays_loaded))
            known[node] = Recipe(
                file.union(*(known[x].files for x in needed)),
                1 + max((known[x].depth for x in needed), default=0),
                node.is_asked or any(known[x].is_asked for x in needed),
            )
    known |= {x: Recipe(frozenset(), 0, False) for x in unasked if x.rereadable}
    return {x: own for x in unasked if (own := known.get(x)) and not (own.files and own.is_asked)}


def is_unasked(graph: Graph, node: Node) -> bool:
    return bool(node.nbytes) and not (node.is_asked or node.on_disk or node in graph.pinned)


def _can_run_again(node: Node) -> bool:
    """Every step of ours gives the same bits again, as a recovery needs. A user's function may not,
    and an upload is filled after its step has run."""
    step = node.step
    if node.is_cut or not node.is_array or (isinstance(step, Allocate) and node.is_asked):
        return False
    return not (step.foreign or step.acts or step.replies)


def in_the_way(graph: Graph, needed: int, peak: int) -> dict[Node, Recipe]:
    """Those that may go for a batch that has `needed` so many bytes. What the program has waited
    for stays if that is more than its `peak` so far, since any limit with so much room kept it."""
    large = (x for x in graph.stored if x.nbytes * NEGLIGIBLE > needed)
    return recipes(graph, [x for x in large if needed < peak or x.serial >= graph.waited_at])


def make_way(
    graph: Graph,
    batch: Batch,
    nodes: list[Node],
    able: dict[Node, Recipe],
    fits: Callable[[Graph, Batch, list[Node]], bool],
    look: Callable[[], object],
) -> bool:
    """Make enough pending again that a batch `fits`, and say so, or else change nothing."""
    if not able:
        return False
    trial, twins = _copied(graph, nodes)
    for going in _more_and_more(graph, able, look):
        for node in going:
            trial.evict(twins[node])
        if fits(trial, *_made_anew(batch, [twins[x] for x in nodes])):
            break
    else:
        return False
    for node in going:
        if not all(x.step.stays_loaded for x in able[node].files):
            _log.warning(
                "skerry: to make room, this array will be computed again from its files, so "
                "keep them, or persist() it:\n  %s",
                sites.describe(node.site),
            )
        with interrupts.held_back():
            graph.evict(node)
    return True


def _more_and_more(
    graph: Graph, able: dict[Node, Recipe], look: Callable[[], object]
) -> Iterator[list[Node]]:
    """Ever longer lists of values to give up. What takes many steps goes late. What comes from
    files goes last, and only if they can still be read as they were."""

    def readiness(x: Node) -> tuple[bool, bool, int, int]:
        return not able[x].files, able[x].depth <= LONGEST_RECIPE, x.nbytes, x.serial

    is_readable = cache(lambda x: attended(partial(_can_be_read_again, graph, x), look))
    going, tried = list[Node](), 0
    for node in sorted(able, key=readiness, reverse=True):
        going += [node] * all(map(is_readable, able[node].files))
        if len(going) > tried and len(going) >= int(_GROWTH * tried):
            tried = len(going)
            yield going
    if len(going) > tried:
        yield going


def _can_be_read_again(graph: Graph, file: Node) -> bool:
    if file.step.stays_loaded:
        return not file.pin or bool(file.pin.is_current())  # A dry run takes no pins.
    assert isinstance(file.step, Read)
    written = tuple(x for serial, own in list(graph.targets) if serial > file.serial for x in own)
    if written and not file.step.locations:
        return False
    is_target = any(x.startswith(written) for x in file.step.locations)
    return not is_target and blocks.is_unchanged(*file.arguments[1:3])


def _copied(graph: Graph, nodes: list[Node]) -> tuple[Graph, dict[Node, Node]]:
    """One in which values can be evicted, and each node's twin in it."""
    twins, trial = dict[Node, Node](), copy.copy(graph)
    for node in ancestors([*graph.stored, *nodes], lambda _: False):
        twins[node] = copy.copy(node)
        twins[node].operands = tuple([twins[x] for x in node.operands])
    trial.stored = {twins[x]: None for x in graph.stored}
    trial.pending, trial.unread_scalars, trial.drops, trial.released = {}, {}, [], deque()
    return trial, twins


def _made_anew(batch: Batch, nodes: list[Node]) -> tuple[Batch, list[Node]]:
    """With the steps that make again whichever of its `nodes` have been evicted."""
    transient = (x.serial for x, call in zip(nodes, batch.calls, strict=True) if call.transient)
    new, calls = extract(nodes, batch.policy.tile, min(transient, default=math.inf) - 1)
    required = frozenset(new.index(nodes[k]) for k in batch.required)
    return batch._replace(calls=calls, required=required, on_disk=frozenset()), new
