"""One mesh's instruction stream. Everything that the library does is a call to `emit`."""

import copy
import threading
from collections import deque
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from skerry.cluster.session import Parcel, Session
from skerry.driver import sites
from skerry.driver.ledger import Ledger
from skerry.driver.outbox import Outbox
from skerry.driver.value import Value
from skerry.errors import MeshError, PlanError
from skerry.kernels.views import Reshape, Transpose
from skerry.plan.instructions import Fault
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Step, Store
from skerry.units import MiB

if TYPE_CHECKING:
    from skerry.driver.recovery.keeper import Keeper
    from skerry.driver.recovery.supervisor import Supervisor

_STORE = Store()
_LONGEST_FORMULA = 48
_BATCH_LENGTH, _BATCH_BYTES = 256, 64 * MiB  # either is worth sending


class Program:
    """The caller holds `lock`, and brackets each of the user's operations with `begin`.

    Batches leave only *before* an operation. By then the program has dropped whatever the last
    one made useless, as in `x = x.redistribute(...)`, so the workers can reuse that memory.
    """

    def __init__(self, mesh: tuple[int, ...], policy: Policy, ledger: Ledger) -> None:
        self.mesh, self.policy, self.ledger = mesh, policy, ledger
        self.session: Supervisor | Session | None = None  # a dry run has none
        self.keeper: Keeper | None = None  # is told where values came from, for recovery
        self.before_next: list[Callable[[], None]] = []  # must wait until no operation is running
        self.owner: Any = None  # the Mesh, which arrays give as their device
        self.lock = threading.RLock()
        self.depth = 0  # of operations within operations
        self.site = 0
        self.closed = False
        # Filled by finalisers, from any thread at any moment, and emptied under the lock.
        self.dropped: deque[tuple[int, int]] = deque()
        self.chores: deque[Callable[[], None]] = deque()
        self._outbox = Outbox()
        self._next_id = self._unsent_bytes = self._idle_at = 0
        self._mark = (0, 0, 0, 0)

    def begin(self, site: int) -> None:
        self.site = site
        if len(self._outbox.pending) >= _BATCH_LENGTH or self._unsent_bytes >= _BATCH_BYTES:
            self.flush()
        self.check()
        while self.before_next:
            self.before_next.pop()()
        while self.chores:
            self.chores.popleft()()
        self.commit()

    def commit(self) -> None:
        """Keep what has been issued so far, even if the operation goes on to raise."""
        self._mark = len(self._outbox.pending), self._next_id, self.ledger.moved, self.ledger.peak

    def abandon(self) -> None:
        """Take back the unsent part of an operation that raised, so that it never runs."""
        start, first_id, self.ledger.moved, self.ledger.peak = self._mark
        pending = self._outbox.pending
        pending[start:] = [p for p in pending[start:] if p[0] is _STORE and p[2] < first_id]

    def check(self) -> None:
        if self.closed:
            raise MeshError("this mesh is closed, and its arrays are gone; open a new sk.Mesh")
        if self.session is not None and self.session.failure is not None:
            self.session.check()

    def run(
        self, plan: Plan, operands: Sequence[Value], arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        """Carry out a plan. `arguments` go to its kernels."""
        slots: list[Any] = list(operands)
        for (step, own, spends), finished in zip(plan.calls, plan.finished_after, strict=True):
            given = arguments if type(step) is Compute else ()
            slots += self.emit(step, [slots[slot] for slot in own], given, spends)
            for slot in finished:
                slots[slot] = None
        return [slots[slot] for slot in plan.results]

    def emit(
        self,
        step: Step,
        operands: Sequence[Value] = (),
        arguments: tuple[Any, ...] = (),
        spends: bool = False,
    ) -> list[Value]:
        """Issue one instruction. If it `spends`, its results take its last operand's memory."""
        permuted = False
        for operand in operands:
            if operand.lazy and not _can_stay_lazy(operand, step):
                self.store(operand)
            permuted = permuted or operand.permuted
        kernel = step.kernel if type(step) is Compute else None
        copies = type(kernel) is Reshape and kernel.may_copy and not operands[0].dense
        holds = (step.results[0].shard_bytes,) if copies else step.holds
        self._collect()
        ledger, freed, taken = self.ledger, operands[-1].holds if spends else 0, sum(holds)
        if step.lazy:
            ledger.admit(step.results, step.results[0].shard_bytes, for_now=False)
        ledger.admit(step.results, taken - max(0, min(taken, freed) - step.lag) + step.scratch)

        first, names = self._next_id, tuple([operand.id for operand in operands])
        self._next_id += step.outputs
        self._outbox.pending.append((step, names, first, arguments, self.site))
        results = [Value(self, first + i, spec, holds[i]) for i, spec in enumerate(step.results)]
        if spends:
            operands[-1].holds = 0
        ledger.held += taken - freed
        ledger.moved += step.moved
        self._unsent_bytes += taken
        if step.lazy:
            results[0].pins = tuple(operands)
            results[0].lazy = 1 + sum([operand.lazy for operand in operands])
        elif step.view and not copies:
            results[0].pins = tuple(x for v in operands for x in (v.pins if not v.holds else (v,)))
            results[0].dense = type(kernel) is Reshape and operands[0].dense
        if permuted or type(kernel) is Transpose:
            for result in results:
                result.permuted = type(kernel) is Transpose or not any(
                    x.shape == result.shape and not x.permuted for x in operands
                )
        return results

    def settle(self, value: Value) -> None:
        """`value` is about to be handed to the user."""
        self.store(value)

    def store(self, value: Value) -> None:
        """Have the workers work out a lazy value, which frees whatever only it was keeping."""
        if value.lazy:
            self._collect()
            nbytes = value.spec.shard_bytes
            self.ledger.admit((value.spec,), nbytes)
            self._outbox.pending.append((_STORE, (value.id,), value.id, (), self.site))
            self.ledger.held += nbytes - value.holds
            self._unsent_bytes += nbytes
            value.holds, value.lazy, value.pins = nbytes, 0, ()

    def ask(
        self, step: Step, operands: Sequence[Value] = (), arguments: tuple[Any, ...] = ()
    ) -> dict[int, Any]:
        """Run a step that replies, and return each rank's answer. Raises an operand's fault."""
        if self.session is None:
            raise PlanError("a dry run has no values to read; leave out dry_run=True to compute")
        self.emit(step, operands, arguments)
        replies = self.wait()
        faults = [(r.sequence, rank) for rank, r in replies.items() if isinstance(r, Fault)]
        if faults:
            raise _located(replies[min(faults)[1]])
        return replies

    def wait(self, parcels: Sequence[Parcel] = ()) -> dict[int, Any]:
        self.check()
        self.flush(parcels)
        return self.session.wait() if self.session else {}

    def flush(self, parcels: Sequence[Parcel] = ()) -> None:
        while self.chores and not self.depth:
            self.chores.popleft()()
        self._collect()
        outbox, session = self._outbox, self.session
        if session is None:
            self._outbox = Outbox()
        elif outbox.pending or outbox.drops:
            session.wait_for_room()
            try:
                session.last_site = self.site
                session.submit(outbox.take(), parcels)
            except BaseException as error:  # the workers may now lack part of the stream
                session.fail(f"the driver was interrupted while sending instructions: {error!r}")
                raise
        self._unsent_bytes = 0
        self.commit()

    def forget_steps(self) -> None:
        """The workers are new."""
        self._outbox.forget_steps()

    def flush_if_idle(self) -> None:
        """Called now and then from another thread, so that work starts without being waited for."""
        if self.lock.acquire(blocking=False):
            try:
                if self._idle_at == self._next_id:
                    self.flush()
                self._idle_at = self._next_id
            finally:
                self.lock.release()

    def _collect(self) -> None:
        while self.dropped:
            name, nbytes = self.dropped.popleft()
            self._outbox.drops.add(name)
            self.ledger.held -= nbytes


def _can_stay_lazy(operand: Value, step: Step) -> bool:
    """Whether `step` will work each of its elements out just once, and by a short formula."""
    if not step.reads_lazy or operand.lazy > _LONGEST_FORMULA:
        return False
    return not (step.lazy and step.results[0].layout.largest > operand.layout.largest)


def _located(fault: Fault) -> Exception:
    """The same kind of error, naming the line that caused it."""
    error, where = copy.copy(fault.error), f"caused by {sites.describe(fault.site)}"
    if len(error.args) == 1 and isinstance(error.args[0], str):
        error.args = (f"{error.args[0]}\n  {where}",)
    else:
        error.add_note(where)
    return error
