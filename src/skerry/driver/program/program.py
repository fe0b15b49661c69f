"""One mesh's program: calls go into the pending graph, and leave it in batches."""

import contextlib
import contextvars
import math
import os
import sys
import threading
import time
import traceback
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError
from typing import TYPE_CHECKING, Any, Protocol, TypeVar

from skerry.cluster.session import Payload
from skerry.driver import foreign, hooks
from skerry.driver.ledger import Ledger
from skerry.driver.passes import batch as passes
from skerry.driver.passes.liveness import Schedule
from skerry.driver.program import residency, sending, sites
from skerry.driver.program.graph import (
    Graph,
    Node,
    Value,
    ancestors,
    extract,
    next_serial,
    quietest_split,
)
from skerry.driver.program.halo_cache import HaloCache
from skerry.driver.program.windows import SMALL_WORK
from skerry.driver.verdicts import Verdicts
from skerry.errors import Cancelled, DiskAwayError, MeshError, PlanError, StoreError, Unwinding
from skerry.plan.instructions import Batch, DeferredError
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.stages import is_streamed
from skerry.plan.steps import Compute, Generate, Step
from skerry.system import signals
from skerry.system.watchdog import TICK
from skerry.units import format_bytes
from skerry.worker.shards import DIGESTS

if TYPE_CHECKING:
    from skerry.driver.mesh import Mesh
    from skerry.driver.recovery.policy import CheckpointPolicy
    from skerry.driver.recovery.resuming.job import Job
    from skerry.driver.recovery.supervisor import Supervisor
    from skerry.driver.recovery.time_limit import ShortBatches
    from skerry.io.store.locations import Store

_T = TypeVar("_T")
Replies = dict[int, Any]

# The more of the program a batch holds, the more of it can be fused, and the later it starts.
BATCH_LENGTH = 2048
# Small work takes less time than planning it does, so its batches are this many times shorter. All
# but the first few of a long loop's are then alike, and find their schedule ready.
_HASTE = 4
_ELBOW_ROOM = 2  # arrays that must fit beside all that a short batch leaves on the workers
# A run of so many calls, or of so many to users' functions, is cut short even if that means spill.
_SLOW_RUN, _SLOW_FOREIGN = 256, 8
_MOST_UNREAD = 64  # results of files that are kept in mind, to share a later pass
_on_move = hooks.on_move.get
TWO_MESHES = "these arrays belong to two different meshes; bring one over with x.to_device(mesh)"


class _Running(threading.local):
    program: "Program | None" = None  # of the operation that this thread is in


running = _Running()


class Workers(Protocol):
    """A session, or a supervisor that replaces one with the next."""

    last_site: int
    last_calls: Sequence[int]

    @property
    def failure(self) -> str | None: ...
    @property
    def agents(self) -> Sequence[Any]: ...
    def check(self) -> None: ...
    def poll(self) -> None: ...
    def wait_for_room(self) -> None: ...
    def submit(self, batch: bytes, payloads: Sequence[Payload] = ()) -> None: ...
    def wait(self) -> Replies: ...
    def fail(self, reason: str, lasting: bool = False) -> None: ...
    def close(self) -> None: ...


class Program:
    """The caller holds `lock`, and starts each of the user's operations with `begin`.

    An operation that raises needs no undoing: nothing holds its nodes, so they never run.
    """

    owner: "Mesh"  # which arrays give as their device

    failed_reads = 0  # how often `ask` has raised an error of a file's

    def __init__(self, mesh: tuple[int, ...], policy: Policy, ledger: Ledger, fuse: bool) -> None:
        self.mesh, self.policy, self.ledger, self.fuse = mesh, policy, ledger, fuse
        self.graph, self.halos = Graph(), HaloCache()
        self.session: Workers | None = None  # a dry run has none
        # The mesh gives it these, which belong to the layers above. A replay's program has none.
        self.supervisor: Supervisor | None = None  # which is then its session too
        self.checkpoints: CheckpointPolicy | None = None
        self.job: Job | None = None  # under `resume=`
        self.short_batches: ShortBatches | None = None  # under a time limit
        self.store: Store | None = None
        self.is_cancelling = False  # from `cancel` until `finish_cancelling`
        self.cancellations = 0  # by the user
        self.may_have_gaps = False  # pending nodes with no operands; see `recovery.gaps`
        self._disks_of_loads: object = {}
        self.most_fresh = math.inf  # calls that may wait to be sent, which `short_batches` sets
        self.before_next: list[Callable[[], None]] = []  # must wait until no operation is running
        self.callbacks: deque[Callable[[], None]] = deque()  # from finalisers, in any thread
        self.lock = threading.RLock()
        self.in_operation = False  # one of the user's is running
        self._visiting: Program | None = None  # whose lock that operation is waiting for
        self._visitor: Program | None = None  # whose operation that one is a part of
        self.serial = next_serial()  # Of two locks, the older program's is taken first.
        self.site = 0
        # The line that each caller was on as the mesh was opened; see `api.catching`.
        self.opened_at = {x.f_code: line for x, line in traceback.walk_stack(sys._getframe())}
        self.closed = False
        self.why_closed = "this mesh is closed, and its arrays are gone; open a new sk.Mesh"
        self.is_unanswered = False  # the last `ask` was left while the workers were at it
        self.has_deferred = False  # some value has been, so operands need a second look
        self.next_name = self.first_name = 0  # The second is that of the last batch.
        self._began = 0  # a serial from the start of the running operation
        self._unread: list[Node] = []
        self._haste = _HASTE
        self._unsplit = 0  # how many calls were waiting when there was no room for a short batch
        self.rest: Batch | None = None  # of the last batch, which waits until its read is answered
        self.step_keys: dict[Step, int] = {}
        self.verdicts = Verdicts(self._inquire, self._call_audited)
        self.is_auditing = False  # or its replay is
        self.undigested: dict[int, Node] = {}
        self._idle_at, self._aside = -1, False
        self._long_calls: set[object] = set()  # that are under way; see `not_idle`
        self._pid = os.getpid()
        _programs.add(self)

    def begin(self, site: int, cancellations: float = math.inf) -> None:
        """A caller that has had to wait for `lock` says how many `cancellations` came before."""
        self.site, self._aside = site, False  # Ctrl-C may have kept `aside` from ending.
        self.finish_cancelling()
        if self.cancellations > cancellations:
            raise Cancelled
        if self.closed or (self.session is not None and self.session.failure is not None):
            self.check()
        if self.before_next:
            self._run_deferred_tasks()
        if self.callbacks:
            self._run_callbacks()
        count = len(self.graph.fresh)
        if count * self._haste >= BATCH_LENGTH or count >= max(self.most_fresh, 2 * self._unsplit):
            self._send_older_half()
        self._began = next_serial()

    def _run_deferred_tasks(self) -> None:
        """One that its own batches ask for again waits for the next operation, so this ends."""
        done: list[Callable[[], None]] = []
        while left := [
            deferred_task for deferred_task in self.before_next if deferred_task not in done
        ]:
            self.before_next.remove(left[-1])
            done.append(left[-1])
            left[-1]()

    def visit(self, work: Callable[[], _T]) -> _T:
        """Do part of another mesh's operation, which has an argument on this one."""
        outer, is_locked = running.program, self.lock._is_owned  # type: ignore[attr-defined]
        assert outer
        was_locked, cancellations = is_locked(), self.cancellations
        visitor = self._visitor if was_locked else None
        try:
            outer._visiting = self
            while not (was_locked or self.lock.acquire(timeout=TICK)):
                outer.check()
                outer.raise_if_cancelled()
                if outer in self._awaited():  # Two threads would wait for each other for ever.
                    raise ValueError(TWO_MESHES)
            outer._visiting, running.program, self._visitor = None, self, outer
            if not was_locked:
                self.begin(outer.site, cancellations)
                self.in_operation = True
            return work()
        except BaseException as error:
            self.interrupted(error)
            raise
        finally:
            outer._visiting, running.program = None, outer
            if is_locked():
                self._visitor = visitor
                if not was_locked:
                    self.in_operation = False
                    self.lock.release()

    def poll_visitor(self) -> None:
        """During a wait for our workers. Another mesh's error must not be taken for ours."""
        try:
            if self._visitor:
                self._visitor.poll()
        except MeshError as error:
            raise Unwinding(error) from None

    def _awaited(self) -> "list[Program]":
        """The programs that this one's operation waits for, directly or through others."""
        chain = [self]
        while (other := chain[-1]._visiting) and other not in chain:
            chain.append(other)
        return chain

    def cancel(self) -> None:
        """Tell the workers to stop. It returns at once, and may be called from any thread."""
        if self.supervisor:
            self.supervisor.cancel()

    def finish_cancelling(self) -> None:
        """Wait for the workers to leave any work that has been cancelled."""
        if self.is_cancelling and self.supervisor and not self.closed:
            self.supervisor.settle()

    def retrying(self, question: Callable[[], _T]) -> _T:
        """Ask something of the workers, and if they are lost meanwhile, of the next."""
        return self.supervisor.retrying(question) if self.supervisor else question()

    def approach(self, wanted: Sequence[Node] | None) -> None:
        """Note that these nodes are about to be asked for. None means all that live."""
        if self.short_batches:
            self.short_batches.approach(wanted)

    def interrupted(self, error: BaseException) -> None:
        """To be called with whatever is about to leave the library. It may raise another."""
        if isinstance(error, Cancelled):
            raise CancelledError("this was cut short by mesh.cancel(), or by Ctrl-C") from None
        if isinstance(error, Unwinding) and error.args:
            raise error.args[0] from None
        # Ctrl-C can upset a lock in `threading`, whose complaint would then hide it.
        if type(error) is RuntimeError and type(error.__context__) is KeyboardInterrupt:
            self.cancel()
            raise error.__context__ from None
        self.cancellations += isinstance(error, KeyboardInterrupt)
        # Cancelling makes workers drop what a silent disk has spoilt, so that it is pending again.
        if isinstance(error, (KeyboardInterrupt, DiskAwayError)):
            self.cancel()

    @contextlib.contextmanager
    def interruptible(self) -> Iterator[None]:
        """For a call of the user's that is not an operation, which takes `lock` inside this.

        A lock that was taken in here would stay held if Ctrl-C left this generator suspended.
        """
        self.refuse_handlers()
        carriers = signals.carry_errors(self.lock)
        try:
            yield
        except BaseException as error:
            self.interrupted(error)
            raise
        finally:
            signals.stop_carrying(carriers)

    def refuse_handlers(self) -> None:
        """The lock is reentrant, so it would let a signal's handler in on a half-finished call."""
        if self.lock._is_owned():  # type: ignore[attr-defined]
            signals.refuse_handlers()

    def check(self) -> None:
        if self.closed and self._pid != os.getpid():
            raise MeshError(
                "this mesh belongs to the process that this one was forked from; use threads, or "
                "open a new sk.Mesh here"
            )
        if self.closed:
            raise MeshError(self.why_closed)
        if self.session is not None and self.session.failure is not None:
            self.session.check()

    def poll(self) -> None:
        """Raise if the mesh has failed or closed, or its work has been cancelled. Whatever keeps
        the driver busy for long runs on a thread, while this is called every second."""
        self.raise_if_cancelled()
        self.raise_if_failed()

    def raise_if_failed(self) -> None:
        if self.session:
            self.session.poll()

    def raise_if_cancelled(self) -> None:
        """Raise if the user has closed the mesh, or cancelled its work."""
        if self.closed:
            self.check()
        if self.is_cancelling:
            raise Cancelled

    def run(
        self, plan: Plan, operands: Sequence[Value], arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        """Add a plan's calls to the graph. `arguments` go to its kernels and generators."""
        nodes = [x.node for x in operands]
        if (limit := self.ledger.highest_limit) is not None and plan.least_memory[0] > limit:
            needed, step = plan.least_memory
            # A selection of what comes from a file may need only a little of the result.
            pending = (x for x in ancestors(nodes, _is_stored) if not _is_stored(x))
            can_spill = self.ledger.can_spill(step, self.policy.large)
            if not (can_spill or any(x.step.is_file for x in pending)):
                self.graph.collect()
                raise self.ledger.refusal(step, self.graph.nbytes + needed, self.graph.nbytes)
        for step, places in plan.calls:
            given = arguments if type(step) is Compute or type(step) is Generate else ()
            nodes += self._add(step, tuple([nodes[k] for k in places]), given)
        arity = plan.arity
        return [operands[k] if k < arity else Value(self, nodes[k]) for k in plan.results]

    def emit(
        self, step: Step, operands: Sequence[Value] = (), arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        """Add one call that has results."""
        return [Value(self, node) for node in self._add(step, self._nodes(operands), arguments)]

    def count_import(self, library: str, nbytes: int) -> None:
        """Workers are about to import a large library for a step of ours. It stays for good, so
        later batches are planned under a limit that is smaller by that much."""
        if library in self.graph.libraries:
            return
        if (limit := self.ledger.highest_limit) is not None and nbytes > limit:
            raise PlanError(
                f"for this, each worker must import {library}, which needs a memory_limit of "
                f"{format_bytes(nbytes)} or more, and it is {format_bytes(limit)}. Nothing has run"
            )
        while nbytes > (self.ledger.limit or math.inf):
            self.ledger.raise_limit()
        self.graph.libraries[library] = nbytes

    def compute(self, values: Sequence[Value], alone: bool = False) -> None:
        """Have the workers start on these now, and keep them. If `alone`, on nothing else."""
        self.approach([x.node for x in values])
        self._flush([x.node for x in values], [] if alone else None)

    def tell(
        self,
        step: Step,
        operands: Sequence[Value] = (),
        arguments: tuple[Any, ...] = (),
        payloads: Sequence[Payload] = (),
    ) -> None:
        """Send a step that is run for its effect."""
        for value in operands if payloads else ():  # Their keys know nothing of these.
            value.node.key, value.node.is_passed = b"", False
        self._call(step, operands, arguments, payloads)

    def ask(
        self, step: Step, operands: Sequence[Value] = (), arguments: tuple[Any, ...] = ()
    ) -> Replies:
        """Run a step that replies, and return each rank's answer. Raises an operand's deferred
        error."""
        return self.ask_and_keep(step, operands, arguments)[0]

    def ask_and_keep(
        self, step: Step, operands: Sequence[Value], arguments: tuple[Any, ...]
    ) -> tuple[Replies, list[Value]]:
        replies, results = self.ask_with_errors(step, operands, arguments)
        deferred_errors = [
            (r.sequence, rank) for rank, r in replies.items() if type(r) is DeferredError
        ]
        if deferred_errors:
            first = replies[min(deferred_errors)[1]]
            self.failed_reads += isinstance(first.error, OSError)
            raise sites.located(first.error, first.site)
        return replies, results

    def ask_with_errors(
        self, step: Step, operands: Sequence[Value], arguments: tuple[Any, ...]
    ) -> tuple[Replies, list[Value]]:
        """A deferred error is among the replies, and is not raised."""
        if self.session is None:
            raise PlanError("a dry run has no values to read; leave out dry_run=True to compute")

        def attempt() -> tuple[Replies, list[Value]]:
            self.is_unanswered = False
            self.check()
            results = self._call(step, operands, arguments)
            try:
                self.is_unanswered = True
                replies, self.is_unanswered = self.wait(), False
                if deferred_error := self.verdicts.reach(is_deferred_task=self._aside):
                    # A changed dataset that the function holds has an error that says more.
                    errors = (x.error for x in replies.values() if type(x) is DeferredError)
                    is_told = any(isinstance(x, StoreError) for x in errors)
                    return replies if is_told else replies | {-1: deferred_error}, []
                return replies, list(results)
            finally:  # a traceback must not keep them, or a recovery would compute them
                results.clear()

        self.approach(self._nodes(operands))
        return self.retrying(attempt)

    def wait(self) -> Replies:
        """The replies to the last batch. Nobody sees what a user's function made before the driver
        has its digests, so no recovery can change it unnoticed."""
        assert self.session
        replies = self.session.wait()
        sending.send_the_rest(self)
        if self.undigested:
            digests = self._inquire(DIGESTS, tuple(self.undigested))
            by_rank = [reply for _, reply in sorted(digests.items())]
            for name, node in self.undigested.items():
                node.digests = _joined([own[name] for own in by_rank])
            self.undigested = {}
        return replies

    def _inquire(self, step: Step, arguments: tuple[Any, ...]) -> Replies:
        """Ask the workers about what they have run, and start none of the user's work."""
        assert self.session
        self._flush([Node(step, (), arguments, self.site)], optional=[])
        return self.session.wait()

    def _call_audited(self, function: Callable[[], _T]) -> _T:
        """Run a user's function as no part of the current operation, and watch the mesh."""

        def unhooked() -> _T:
            hooks.around.set(None)
            return function()

        outer, main = running.program, self.owner._program
        try:
            running.program, main.is_auditing = None, True
            return foreign.watched(lambda: contextvars.copy_context().run(unhooked), self.poll)
        finally:
            running.program, main.is_auditing = outer, False

    def flush(self) -> None:
        """Start on whatever is worth starting without being asked."""
        self._flush([])

    def compute_all(self) -> None:
        """Start on every live array that fits. Raises if one could never be read."""
        self.approach(None)
        self.collect()
        self.graph.waited_at = next_serial()
        wanted = [node for node in self.graph.pending if node.serial > self.graph.cancelled_at]
        self._flush([], [node for node in wanted if not node.is_passed], everything=True)

    def flush_if_idle(self) -> None:
        """Called now and then from another thread, so that work starts without being waited for."""
        if self.lock.acquire(blocking=False):
            try:
                graph = self.graph
                if self.is_cancelling and not self.closed:
                    self.finish_cancelling()
                elif self._long_calls:
                    return
                elif self._idle_at == self._began and (
                    graph.fresh or graph.released or self.callbacks
                ):
                    self.flush()
                self._idle_at = self._began
            finally:
                self.lock.release()

    @contextlib.contextmanager
    def not_idle(self) -> Iterator[None]:
        """For a call of the user's that pauses between operations, as a write does to publish.
        What it has streamed to a file would otherwise be computed again, only to be dropped."""
        call = object()
        try:
            self._long_calls.add(call)
            yield
        finally:
            self._idle_at = -1
            self._long_calls.discard(call)

    @contextlib.contextmanager
    def aside(self) -> Iterator[None]:
        """For the library's own deferred tasks, whose batches start none of the user's work."""
        before, self._aside = self._aside, True
        try:
            yield
        finally:
            self._aside = before

    def forget_workers(self) -> None:
        """The workers are new, and know no steps."""
        self.step_keys, self.undigested, self.halos = {}, {}, self.halos.blank()
        self.rest = None

    def forget_unfinished(self, digests: list[dict[int, bytes]]) -> None:
        """After a cancellation, given each rank's digests. Some batches may never have left."""
        for name, node in self.undigested.items():
            if digests and all(name in own for own in digests):
                node.digests = _joined([own[name] for own in digests])
        self._unread = []
        self.verdicts.postpone()
        self.forget_workers()

    def _add(
        self, step: Step, operands: tuple[Node, ...], arguments: tuple[Any, ...]
    ) -> list[Node]:
        if step.moved:
            if on_move := _on_move():
                on_move(self, step)
            self.ledger.bounds += step.moved_is_bound
        if self.short_batches:
            self.short_batches.note(step)
        if not self.job or self._aside:
            return self.graph.add(step, operands, arguments, self.site)
        first = len(fresh := self.graph.fresh)
        results = self.graph.add(step, operands, arguments, self.site)
        fresh[first:] = self.job.note(fresh[first:])
        return results

    def _nodes(self, values: Sequence[Value]) -> tuple[Node, ...]:
        if any(x.program is not self for x in values):
            raise ValueError(TWO_MESHES)
        return tuple([x.node for x in values])

    def _call(
        self,
        step: Step,
        operands: Sequence[Value],
        arguments: tuple[Any, ...],
        payloads: Sequence[Payload] = (),
    ) -> list[Value]:
        node = Node(step, self._nodes(operands), arguments, self.site)
        self.graph.hold(node)
        try:
            self._flush([node], payloads=payloads)
            return [Value(self, node)] if step.results else []
        finally:
            self.graph.released.append(node)

    def _send_older_half(self) -> None:
        """A batch that ended at the newest call would store every temporary that is in scope."""
        self.collect()
        graph = self.graph
        graph.fresh = [node for node in graph.fresh if node.holds and node.name is None]
        self._haste = _HASTE if _largest(graph.fresh) <= SMALL_WORK else 1
        count, began = len(graph.fresh), time.monotonic()
        is_long = count * self._haste >= BATCH_LENGTH // 2
        if is_long or 2 * count >= self.most_fresh:
            cut, crossing = quietest_split(graph.fresh)
            if not (is_long or self.may_split(graph.fresh, cut, crossing)):
                self._unsplit = count
                return
            older, graph.fresh = graph.fresh[:cut], graph.fresh[cut:]
            self._flush([], older)
            if self.short_batches:
                self.short_batches.pace(time.monotonic() - began)

    def may_split(self, waiting: Sequence[Node], cut: int, crossing: int) -> bool:
        """Whether to send the first few of some calls alone, which leaves `crossing` bytes stored.

        A short run may have no quiet place, and a job that only just fits must still fit.
        """
        limit = self.ledger.limit or math.inf
        if self.graph.nbytes + crossing + _ELBOW_ROOM * _largest(waiting) <= limit:
            return True
        uses = Counter(x for node in waiting[:cut] for x in node.operands if x.name is not None)
        if crossing <= sum(x.nbytes for x, count in uses.items() if count == x.holds):
            return True  # It frees as much as it stores, as each link of a chain does.
        is_slow = len(waiting) >= _SLOW_RUN or sum(x.step.foreign for x in waiting) >= _SLOW_FOREIGN
        return is_slow and crossing <= min(limit, self.ledger.disk or 0)

    def store_on_the_way(self, nodes: list[Node]) -> None:
        """Send a batch that makes these alone. Nobody has asked for them, so they may give way."""
        self.graph.collect()
        values = [Value(self, x) for x in nodes if x.holds]  # The program may drop one meanwhile.
        began, unasked = time.monotonic(), [node for node in nodes if not node.is_asked]
        try:
            self._flush([x.node for x in values], [])
        finally:
            values.clear()
            for node in unasked:
                node.is_asked = False
        if self.short_batches:
            self.short_batches.pace(time.monotonic() - began)

    @property
    def settled_before(self) -> float:
        """Nodes with lower serials are those of operations that have ended. Deferred tasks have
        none."""
        return -1 if self._aside else self._began if self.in_operation else math.inf

    def _flush(
        self,
        required: list[Node],
        optional: list[Node] | None = None,
        everything: bool = False,
        payloads: Sequence[Payload] = (),
    ) -> None:
        self._refuse_strangers()
        self.collect()
        graph = self.graph
        disks = self.store.known_disks() if self.store else {}
        if disks != self._disks_of_loads:  # One is new, or has moved.
            self.renew_loads(self)
            self._disks_of_loads = disks
        # What the running operation has made so far may be only a step on its way.
        began = self.settled_before
        optional, later = self._candidates(required, optional, everything, began)
        for node in required:
            node.is_asked = True
        fitted, needed = None, self.ledger.needed
        while not fitted:
            required = [node for node in required if node.name is None]
            optional = [node for node in optional if node.holds and node.name is None]
            nodes, calls = extract(required + optional, self.policy.tile, began)
            places = frozenset(map(nodes.index, required))
            first = passes.Batch(calls, places, self.policy, self.fuse, everything)
            first = residency.with_resources(graph, self.ledger, first, nodes, self.has_deferred)
            try:
                fitted = residency.make_room(graph, self.ledger, first, nodes, self.poll)
            except PlanError:
                self.ledger.needed = needed  # A limit that was raised in vain comes down again.
                supervisor = self.supervisor if self.may_have_gaps else None
                if not (supervisor and supervisor.gaps.make_way(required)):
                    raise
                needed = self.ledger.needed
                self.collect()
        batch, planned, idle = fitted
        if planned.instructions or graph.drops:
            if self.session:
                sending.list_files(self, nodes, planned)
                self.session.wait_for_room()
            with signals.held_back():
                sending.send(self, nodes, planned, idle, payloads)
        graph.fresh, self._haste, self._unsplit = later, self._haste if later else _HASTE, 0
        unread = [nodes[k] for k in planned.deferred]
        self._unread = list(
            dict.fromkeys(x for x in self._unread + unread if x.holds and x.name is None)
        )[-_MOST_UNREAD:]
        if everything:
            self._report_unfit(nodes, first, batch)

    def renew_loads(self, runner: "Program") -> None:
        """Tell each load where the disks are now, and the ranks of the program that will run it."""
        for node in ancestors([*self.graph.stored, *self.graph.pending], lambda _: False):
            if node.renew:
                node.step = node.renew(runner)

    def _refuse_strangers(self) -> None:
        """Without our lock, another mesh's operation might take the replies meant for a thread."""
        outer, is_locked = running.program, self.lock._is_owned()  # type: ignore[attr-defined]
        if outer and self.session and outer.owner is not self.owner and not is_locked:
            raise ValueError(TWO_MESHES)

    def _candidates(
        self, required: list[Node], optional: list[Node] | None, everything: bool, began: float
    ) -> tuple[list[Node], list[Node]]:
        """The nodes that a batch may compute unasked, and the fresh ones that it must leave."""
        later = fresh = self.graph.fresh
        if optional is None or everything:
            later = [node for node in fresh if node.serial > began]
            unread = () if self._aside else self._unread  # One may need what is being fetched.
            optional = [*(optional or ()), *unread, *fresh[: len(fresh) - len(later)]]
        if self.may_have_gaps and self.supervisor:
            optional = self.supervisor.gaps.fill(required, [x for x in optional if x.holds])
            self.graph.collect()
        if self.job:
            self.job.send_ahead(required + optional, lambda nodes: self._flush([], nodes))
        return optional, later

    def _report_unfit(self, nodes: list[Node], wished: passes.Batch, run: passes.Batch) -> None:
        """An array that is too large to keep can still be read a tile at a time, unless it is the
        result of a collective or the like. The program hears of those once."""
        unfit = []
        for node in (nodes[k] for k in sorted(run.unkept - wished.unkept)):
            if len(node.step.results) == 1 and not (node.rereadable or node.refused):
                is_large = node.spec.layout.largest > self.policy.small
                if not (is_large and is_streamed(node.step, tuple(x.spec for x in node.operands))):
                    node.refused = True
                    unfit.append(node)
        for node in unfit:
            # The program may have dropped it since the batch was cut, or may do so at any moment.
            if node.holds:
                self.graph.hold(node)
                try:
                    self._flush([node], [])
                finally:
                    self.graph.released.append(node)

    def counted(self, nodes: list[Node], planned: Schedule) -> None:
        """Is shown each batch as it leaves, for `explain`."""

    def collect(self) -> None:
        if self.callbacks and not self.in_operation:
            self._run_callbacks()
        self.graph.collect()

    def _run_callbacks(self) -> None:
        while self.callbacks:
            self.callbacks.popleft()()


def _largest(nodes: Sequence[Node]) -> int:
    return max([x.step.stored_bytes for x in nodes if len(x.step.results) == 1], default=0)


def _is_stored(node: Node) -> bool:
    return node.name is not None


_programs: weakref.WeakSet[Program] = weakref.WeakSet()


def _disown_all() -> None:
    """A forked child shares the driver's sockets, and would write into its parent's stream."""
    for program in _programs:
        program.closed, program.lock = True, threading.RLock()


os.register_at_fork(after_in_child=_disown_all)


def _joined(digests: list[bytes]) -> bytes | None:
    """A rank gives none if the value has a deferred error, which may not come again."""
    return b"".join(digests) if all(digests) else None
