"""Pinning the values of which the workers have the only copy.

Workers free an operand, or write over it, as its last reader begins. If Ctrl-C then cuts that
reader short, the operand is made again. So a value that cannot be made again is pinned: it stays on
the workers, in memory or spilled, for as long as any stored value has it in its lineage.
"""

import contextlib
from collections import Counter
from collections.abc import Collection

from skerry.driver.program.graph import Node, Value, ancestors, by_serial
from skerry.driver.program.lineage import Lineage, is_safe, reads_files
from skerry.driver.program.program import Program
from skerry.errors import MeshError, PlanError
from skerry.system import signals
from skerry.worker.shards import CHECK


class OnlyCopies:
    def __init__(self, program: Program, lineage: Lineage) -> None:
        self._program, self._graph, self._lineage = program, program.graph, lineage
        # The pinned values behind each stored one, at the last search. The next search stops at
        # these, unless a value has been pinned or has gained a source since.
        self._needs: dict[Node, frozenset[Node]] = {}
        self._offers = lineage.offers
        self._has_grown = False  # since the last review

    def pin(self, nodes: Collection[Node], forget_lineage: bool = False) -> None:
        """Wait for these stored values, since Ctrl-C drops what is unfinished, and pin them."""
        if not nodes:
            return
        program = self._program
        with program.aside():
            program.ask(CHECK)
        with signals.held_back():
            for node in (x for x in nodes if x.name is not None):
                self._graph.pin(node)
                if forget_lineage:
                    node.came_from_files = reads_files(node)
                    self._lineage.give_up({node: node.sources})
            self._needs, self._has_grown = {}, True
            self._review_later()

    def release_unneeded(self) -> None:
        """Unpin what has been copied or lost since, and what nothing needs any more."""
        graph = self._graph
        graph.collect()
        for node in [x for x in graph.pinned if x.name is None or is_safe(x)]:
            graph.unpin(node)
        graph.collect()
        dropped = [x for x in graph.pinned if graph.is_only_pinned(x)]
        self._needs = self._search() if dropped else {}
        for node in set(dropped).difference(*self._needs.values()):
            graph.unpin(node)
        graph.collect()

    def _search(self) -> dict[Node, frozenset[Node]]:
        graph, offers = self._graph, self._lineage.offers
        needs = dict(self._needs) if offers == self._offers else {}
        needs |= {x: frozenset([x]) for x in graph.pinned}
        live = [x for x in graph.stored if not graph.is_only_pinned(x)]
        for node in ancestors(live, lambda x: x in needs or is_safe(x)):
            if node not in needs:
                operands = () if is_safe(node) else node.operands
                needs[node] = frozenset[Node]().union(*(needs[x] for x in operands))
        self._offers = offers
        return {x: needs[x] for x in live}

    def _review_later(self) -> None:
        if self._graph.pinned and self._review not in self._program.before_next:
            self._program.before_next.append(self._review)

    def _review(self) -> None:
        """Runs before each operation, for as long as anything is pinned."""
        self._review_later()
        if self._has_grown:
            self._has_grown = False
            self._start_pending_results()
        self.release_unneeded()
        dropped = {x for x in self._graph.pinned if self._graph.is_only_pinned(x)}
        needy = (x for x, needs in self._needs.items() if not dropped.isdisjoint(needs))
        results = [x for x in needy if x.is_array and not x.step.borrows]
        if _may_replace(results, dropped) and self._are_sound(results):
            self.pin(results, forget_lineage=True)
            self.release_unneeded()

    def _start_pending_results(self) -> None:
        """When memory is short, a running total is left pending, and so holds all of its terms."""
        graph = self._graph
        graph.collect()
        uses = Counter(x for node in graph.pending for x in node.operands)
        dropped = {x for x in graph.pinned if uses[x] and x.holds == uses[x] + 1}
        reached = set(dropped)
        for node in sorted(graph.pending, key=by_serial):
            if not reached.isdisjoint(node.operands):
                reached.add(node)
        live = [x for x in reached - dropped if x.holds > uses[x] and len(x.step.results) == 1]
        is_cancelled = any(x.serial < graph.cancelled_at for x in reached - dropped)
        if len(dropped) > 1 and not is_cancelled and _may_replace(live, dropped):
            with contextlib.suppress(PlanError):
                self._program.store_on_the_way(sorted(live, key=by_serial))

    def _are_sound(self, nodes: list[Node]) -> bool:
        """A value that carries an error keeps its lineage, since the error may not come again."""
        program = self._program
        values = [Value(program, node) for node in nodes]
        try:
            with program.aside():
                program.ask(CHECK, values)
        except MeshError:
            raise
        except Exception:  # Whoever reads that value will hear of it.
            return False
        finally:
            values.clear()
        return True


def _may_replace(results: Collection[Node], dropped: Collection[Node]) -> bool:
    """Whether to pin these results in place of the values that they came from. A loop that adds up
    uploads, or takes the mean of each, must not keep every one of them."""
    return bool(results) and 2 * sum(x.nbytes for x in results) <= sum(x.nbytes for x in dropped)
