"""What a job's results would cost, where a wait leaves them to whatever reads them.

A result that is too large to keep stays pending, along with all the work that leads to it. Nothing
reads it in a dry run, whose figures would then leave the whole job out.
"""

from collections.abc import Sequence

from skerry.driver.ledger import Ledger
from skerry.driver.program.graph import Node, Value, ancestors
from skerry.driver.program.program import Program
from skerry.io.formats.writing.writers import Write
from skerry.plan.exchange import Exchange
from skerry.worker.shards import CHECK


def results(program: Program) -> list[Node]:
    """The live arrays that take some work, and that nothing has computed or made use of."""
    graph = program.graph
    graph.collect()
    if not (left := [x for x in graph.pending if not (x.seen or x.refused or x.batch >= 0)]):
        return []
    lineage = ancestors([*graph.stored, *graph.pending], lambda _: False)
    used = {operand for node in lineage for operand in node.operands}
    return [x for x in left if x not in used and any(map(_is_work, ancestors([x], _is_stored)))]


def _is_stored(node: Node) -> bool:
    return node.name is not None


def _is_work(node: Node) -> bool:
    """A file that is only opened is no work, and nor is a constant or a view."""
    step = node.step
    is_free = step.is_file or step.stays_loaded or step.view or step.uniform
    return not (_is_stored(node) or is_free or (type(step) is Exchange and not step.moved))


def read_through(program: Program, nodes: Sequence[Node]) -> None:
    if nodes:
        plan_pass(program, [Value(program, x) for x in dict.fromkeys(nodes)])


def plan_pass(program: Program, values: Sequence[Value]) -> None:
    """Plan one pass over these, as writing them would. It raises if that cannot fit."""
    program.tell(Write(CHECK.function), values)


def cost(program: Program) -> Ledger:
    """That of a pass over the results. It is planned on a copy, since the job may yet write them,
    and they must not then be counted twice."""
    trial = Program(program.mesh, program.policy, program.ledger.blank(), program.fuse)
    if left := results(program):
        copies: dict[Node, Node] = {}
        trial.next_name, trial.has_deferred = program.next_name, program.has_deferred
        trial.graph.libraries, trial.ledger.bounds = program.graph.libraries, 1
        held = [Value(trial, copy_to(trial, x, copies)) for x in (*program.graph.stored, *left)]
        read_through(trial, [x.node for x in held[-len(left) :]])
    return trial.ledger


def copy_to(program: Program, root: Node, copies: dict[Node, Node]) -> Node:
    """Give a dry run's program a node like another's, with the pending steps that lead to it."""
    for node in ancestors([root], lambda x: _is_stored(x) or x in copies):
        if node not in copies:
            operands = () if _is_stored(node) else tuple(copies[x] for x in node.operands)
            own = copies[node] = Node(node.step, operands, node.arguments, node.site)
            own.seen, own.is_loaded = node.seen, node.rereadable and node.name is None
            if node.name is not None:
                # Without its lineage it could not be made again, so it must not give way.
                own.is_asked = node.is_asked or node.is_cut or bool(node.operands)
                program.graph.store(own, node.name)
                program.graph.place(own, node.on_disk)
    return copies[root]
