"""Admitting or refusing a write in place on its own line, while its array has the old elements.

Most work is refused only when its batch leaves. That is too late for a write, whose array has let
go of its old value by then. So a write is admitted only if the whole array could be made with every
other array dropped. A sum of sizes shows that for most writes, and the rest are planned.
"""

import contextlib
import math
import weakref
from collections.abc import Callable
from functools import lru_cache, partial

from skerry.driver.passes.batch import Batch, Call, Pick, Placeholder
from skerry.driver.passes.schedule import forget_stages, schedule
from skerry.driver.passes.spilling import NEGLIGIBLE, SLACK
from skerry.driver.program import residency
from skerry.driver.program.graph import Graph, Node, Value, ancestors, extract
from skerry.driver.program.program import Program
from skerry.errors import PlanError
from skerry.layout import Spec
from skerry.ops import reductions
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Exchange
from skerry.plan.policy import Policy
from skerry.plan.stages import map_of
from skerry.plan.steps import Compute, Step

# A write whose plan has more calls than this is started at once. Otherwise each turn of a loop
# would plan all the earlier turns again.
_LONG_PLAN = 64

_Repeatable = tuple[Step, tuple[int, ...]]  # with the serials of its other operands


def admit(old: Value, new: Value) -> None:
    """Raise `PlanError` unless an array can safely give up its `old` value for the `new`."""
    program, node = old.program, new.node
    if program.ledger.limit is None or node.name is not None or node.is_passed:
        return
    bound = _bounds.get(program)
    if bound is None or bound.next_name != program.next_name:
        bound = _bounds[program] = _UpperBound(program)
    try:
        bound.add(node)
    except BaseException:  # Ctrl-C may have left a value out of the sum.
        del _bounds[program]
        raise
    if bound.fits(program.ledger.disk):
        return
    try:
        _admit_by_plan(program, old.node, node)
    except PlanError as error:
        del _bounds[program]
        advice, cause, line = str(error).partition("\n  caused by ")
        spill = ", or let the mesh spill" if program.ledger.disk is None else ""
        raise PlanError(
            f"{advice}{spill}. The array has not been written to{cause}{line}"
        ) from None


class _UpperBound:
    """What the pending writes would take if every value on their way were stored and none freed.

    It lasts until the next batch leaves, so each write adds only the calls that are new.
    """

    def __init__(self, program: Program) -> None:
        self.next_name, self._policy = program.next_name, program.policy
        self._limit = residency.usable_limit(program.graph, program.ledger)
        self._total = self._unspillable = self._workspace = 0
        # Nodes are known by their serials, so that none is kept alive.
        self._pinned = {x.serial for x in program.graph.pinned}
        self._counted, self._overwritten = set(self._pinned), set[int]()
        for node in program.graph.pinned:
            self._count(node.spec)

    def add(self, result: Node) -> None:
        counted = self._counted
        for node in ancestors([result], lambda x: x.serial in counted or _is_given(x)):
            if node.serial in counted:
                continue
            counted.add(node.serial)
            if _is_given(node):
                self._count(node.spec)
            elif type(node.step) is not Pick:  # Its call has counted all of the results.
                self._add_call(node)

    def fits(self, disk: int | None) -> bool:
        # Steps that are fused have their workspaces at the same time.
        if self._total + 2 * self._workspace <= self._limit:
            return True
        in_memory = self._unspillable + self._workspace
        return disk is not None and self._total <= disk and in_memory <= max(self._limit, SLACK)

    def _add_call(self, node: Node) -> None:
        step, workspace = node.step, node.step.scratch
        for operand in node.operands:
            if operand.serial in self._overwritten:  # It is needed after all.
                self._overwritten.remove(operand.serial)
                self._count(operand.spec)
        if type(step) is Compute and not step.view:
            specs = tuple([x.spec for x in node.operands])
            workspace = _workspace(step, specs, self._policy, self._limit)
        self._workspace = max(self._workspace, workspace)
        if (target := _target_of(node)) and target.serial not in self._pinned:
            self._overwritten.add(target.serial)
        else:
            for spec in step.results:
                self._count(spec)

    def _count(self, spec: Spec) -> None:
        self._total += (nbytes := spec.shard_bytes)
        if nbytes * NEGLIGIBLE <= self._limit:
            self._unspillable += nbytes


_bounds: weakref.WeakKeyDictionary[Program, _UpperBound] = weakref.WeakKeyDictionary()
# Results of writes that are too large to keep, each with the elementwise calls that led up to it.
_streamed: weakref.WeakKeyDictionary[Node, frozenset[_Repeatable]] = weakref.WeakKeyDictionary()


def _is_given(node: Node) -> bool:
    """Whether a batch starts from it. After a cancellation, it may be fetched or made first."""
    return node.name is not None or node.is_truncated or bool(node.sources) or node.is_undone


def _target_of(node: Node) -> Node | None:
    """The operand that an assignment to a window is written over."""
    step = node.step
    if type(step) is not Exchange or not (step.onto and step.in_place):
        return None
    *others, target = node.operands
    return None if target.step.borrows or target.spec != node.spec or target in others else target


@lru_cache(maxsize=1024)
def _workspace(step: Step, operands: tuple[Spec, ...], policy: Policy, limit: int) -> int:
    """The scratch of a kernel that runs by itself, with the buffers of its tiles."""
    calls = [Call(spec, (), 0, True) for spec in operands]
    calls.append(Call(step, tuple(range(len(operands))), 0, True))
    try:
        planned = schedule(Batch(tuple(calls), frozenset([len(operands)]), policy, limit=limit))
    finally:
        forget_stages()
    return max([step.scratch, *(x.step.scratch for x in planned.instructions)])


def _admit_by_plan(program: Program, old: Node, new: Node) -> None:
    """An array that was too large to keep already, as a file may be, need only stay readable."""
    if _is_given(old) or old not in _streamed:
        try:
            if _plan(program, new) > _LONG_PLAN:
                program.before_next.append(partial(_start, program, new))
            return
        except PlanError:
            if _can_be_kept(program, old):
                raise
    # An elementwise call that has been planned once in this run needs no more room the next time.
    call, earlier = _repeatable(old, new), _streamed.get(old, frozenset())
    if call in earlier:
        _streamed[new] = earlier
        return
    # Any slice of an assignment to a file is read from the file and from the new elements, so only
    # those are planned. A loop over its rows would otherwise plan every earlier row again.
    is_patch = _target_of(new) is old and any(x.step.is_file for x in ancestors([old], _is_given))
    for part in new.operands[:-1] if is_patch else [new]:
        if not (is_patch and _can_be_kept(program, part)):
            _plan(program, _sum_of(part, program.policy))
    _streamed[new] = earlier | {call} if call else frozenset()


def _repeatable(old: Node, new: Node) -> _Repeatable | None:
    """The call that makes `new`, if that takes each element of `old` to the same place."""
    step = new.step
    if type(step) is not Compute or step.foreign or step.may_raise or old not in new.operands:
        return None
    indexing = map_of(step, tuple(x.spec for x in new.operands))
    if not (indexing and indexing.is_local_in_space and new.spec == old.spec):
        return None
    return step, tuple(x.serial for x in new.operands if x is not old)


def _can_be_kept(program: Program, node: Node) -> bool:
    try:
        return _is_given(node) or bool(_plan(program, node))
    except PlanError:
        return False


def _start(program: Program, node: Node) -> None:
    with contextlib.suppress(PlanError):  # The program may yet drop the arrays that are in its way.
        program.store_on_the_way([node])


def _sum_of(node: Node, policy: Policy) -> Node:
    """A read of every element that need not store them. It does not join the graph."""
    axes, nodes = tuple(range(len(node.spec.shape))), [node]
    plan = plan_for(reductions.reduction, (node.spec,), policy, "sum", axes, False, node.spec.dtype)
    for step, places in plan.calls:
        nodes.append(Node(step, tuple(nodes[k] for k in places), (), node.site))
    return nodes[plan.results[0]]


def _plan(program: Program, result: Node) -> int:
    """The length of a batch that makes `result` and nothing else. Raises if that would be refused.

    As for a real batch, what was stored only because there was room is given up before a refusal.
    """
    graph = program.graph
    try:
        return _plan_from(program, result, _is_given)
    except PlanError:
        inputs = (x for x in ancestors([result], _is_given) if x.name is not None)
        if not (spare := {x for x in inputs if residency.may_give_way(graph, x)}):
            raise
    return _plan_from(program, result, lambda x: _is_given(x) and x not in spare)


def _plan_from(program: Program, result: Node, is_given: Callable[[Node], bool]) -> int:
    """The batch is fitted as a real one is, but in a graph of its own that has no other arrays."""
    graph, clones, pinned = Graph(), dict[Node, Node](), program.graph.pinned
    graph.libraries = program.graph.libraries
    for node in ancestors([result, *pinned], is_given):
        if is_given(node):
            clone = Node(Placeholder.of(node.step.results), (), (), node.site)
            clone.is_asked = True
            graph.store(clone, len(clones))
            graph.place(clone, node.on_disk)
            if node in pinned:
                graph.pin(clone)
            elif node.step.borrows:
                graph.hold(clone)
        else:
            operands = tuple([clones[x] for x in node.operands])
            clone = Node(node.step, operands, node.arguments, node.site)
            clone.digests = node.digests
        clones[node] = clone
    graph.hold(wanted := clones[result])
    nodes, calls = extract([wanted], program.policy.tile, math.inf)
    batch = Batch(calls, frozenset([nodes.index(wanted)]), program.policy, program.fuse)
    ledger = program.ledger.at_highest()  # The real batch will raise a lowered limit, if it must.
    batch = residency.with_resources(graph, ledger, batch, nodes, program.has_deferred)
    residency.make_room(graph, ledger, batch, nodes, program.poll)
    return len(calls)
