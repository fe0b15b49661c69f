"""Which slices and assignments run by themselves, and reach the passes as placeholders.

The passes then see the same batch at every turn of a loop, wherever its windows lie. The price is a
copy of each window, which a stage would have read or written in place.
"""

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

from skerry.driver.passes.batch import Placeholder
from skerry.driver.passes.building import relabelled
from skerry.layout import Dim, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.steps import Compute, Step
from skerry.plan.views import Reshape
from skerry.units import MiB

if TYPE_CHECKING:
    from skerry.driver.program.graph import Node

# Where an array has room for so many windows, a loop over them is long. To copy one of a few tiles
# then takes less time than to plan a stage for it.
_MANY, _TILES_COPIED = 256, 4
_SEVERAL = 16  # likewise, for a loop that is long enough for its assignments to pile up
_EDGE = 8  # indices
_FEW_TURNS, _FEW_PEERS = 4, 64
SMALL_WORK = 8 * MiB  # A step on a shard of this size takes less time than planning it does.


class Windows:
    """It is shown the pending nodes of one batch in their order, but for those from files."""

    def __init__(self, tile: int, pending: Sequence["Node"]) -> None:
        self._tile, self._wandering = tile, _wandering(pending, tile)
        # Those that will be in memory whatever the passes decide, and whether each is dense.
        self._at_hand: dict[Node, bool] = {}
        self._last_break = -1  # the serial of the latest reduction or collective

    def step_of(self, node: "Node", are_stored: bool) -> Step:
        """Its own, or a placeholder. `are_stored` is said of its operands."""
        step, at_hand = node.step, self._at_hand
        if result := self._wandering.get(node):
            at_hand[node], self._last_break = True, node.serial if step.moved else self._last_break
            return Placeholder.of((result,), 1 << step.scratch.bit_length())
        if type(step) is Exchange:
            is_alone = self._runs_alone(node, step.template or step, are_stored)
            if step.moved and not step.is_mostly_local:
                self._last_break = node.serial
            if is_alone:
                at_hand[node] = True
                return Placeholder.of(step.results, 1 << step.scratch.bit_length(), step.onto)
        elif step.moved or (type(step) is Compute and step.kernel.reduces):
            self._last_break = node.serial
        if step.view and node.operands:
            base = node.operands[0]
            may_copy = type(step) is Compute and type(step.kernel) is Reshape  # if there are gaps
            if self._is_dense(base) or (base in at_hand and not may_copy):
                at_hand[node] = False
            if may_copy and base in self._wandering:  # Each worker's window has a plan of its own.
                return relabelled(node.spec)
        return step

    def _runs_alone(self, node: "Node", step: Exchange, are_stored: bool) -> bool:
        if not any(step.sources[0].maps):
            return False
        ends = step.sources[0].layout, step.results[0].layout
        window, whole = ends if step.onto else ends[::-1]
        if step.onto and step.in_place:  # an assignment, and not a step of some operation's own
            # It could share no stage with the last, so each later stage would have to repeat it.
            target = node.operands[-1]
            is_apart = self._is_dense(target) and target.serial < self._last_break
            if is_apart and _SEVERAL * window.size <= whole.size:
                return True
        elif not (are_stored or (step.is_selection and node.operands[0] in self._at_hand)):
            return False
        if window.largest <= self._tile:
            return True
        is_one_of_many = _MANY * window.size <= whole.size and _is_inland(node.step, whole.shape)
        return is_one_of_many and window.largest <= _TILES_COPIED * self._tile

    def _is_dense(self, node: "Node") -> bool:
        return node.name is not None or self._at_hand.get(node, False)


def _wandering(pending: Sequence["Node"], tile: int) -> "dict[Node, Spec]":
    """Find the windows that a loop takes of its small state, at a new place in each turn, and the
    moves that spread them. Give each a result that does not say which worker had the window."""
    alike: dict[object, list[Node]] = {}
    moves: dict[Node, Node] = {}
    for node in pending:
        if type(step := node.step) is Exchange and len(node.operands) == 1:
            ((whole, maps),), window = (step.template or step).sources, node.spec.layout
            if not any(maps):
                moves[node.operands[0]] = node
            elif window.largest <= tile and _SEVERAL * window.size <= whole.size:
                alike.setdefault((whole, window.shape), []).append(node)
    found = {}
    for nodes in (x for x in alike.values() if len(x) >= _FEW_TURNS):
        places, states = {x.step for x in nodes}, {x.operands[0] for x in nodes}
        is_small = nodes[0].operands[0].spec.shard_bytes <= SMALL_WORK
        if is_small and min(len(places), len(states)) >= max(_FEW_TURNS, len(nodes) // 2):
            for node in nodes:
                layout, dtype = found[node] = node.spec
                is_direct = math.prod(layout.mesh) <= _FEW_PEERS  # A placeholder is not forwarded.
                if is_direct and node.holds == 1 and (move := moves.get(node)):
                    dims = (Dim.whole(1) if dim.size == 1 else dim for dim in layout.dims)
                    found[node], found[move] = Spec(layout.with_dims(dims), dtype), move.spec
    return found


def _is_inland(step: Step, shape: tuple[int, ...]) -> bool:
    """A window near an edge is more often a stencil's boundary than one turn of a loop."""
    if type(step) is not Exchange or not step.template:
        return False
    sides = zip(step.template.sources[0].maps, step.offset, shape, strict=True)
    return any(_EDGE <= m.segments[0][step.onto][0] + k < n - _EDGE for m, k, n in sides if m and k)
