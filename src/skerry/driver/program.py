"""One mesh's instruction stream. Everything that the library does is a call to `emit`."""

import os
import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from skerry.cluster.session import Parcel, Session
from skerry.driver import deferred, hooks, sites
from skerry.driver.stream import fusion, interrupts, sweeps
from skerry.driver.stream.ledger import Ledger
from skerry.driver.stream.outbox import BATCH_LENGTH, Outbox, Pending
from skerry.driver.value import Value
from skerry.errors import MeshError, PlanError
from skerry.layout import Spec
from skerry.plan.instructions import Fault
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute, Generate, Step, Store

if TYPE_CHECKING:
    from skerry.driver.mesh import Mesh
    from skerry.driver.recovery.keeper import Keeper
    from skerry.driver.recovery.supervisor import Supervisor

_STORE = Store()
TWO_MESHES = (
    "these arrays belong to two different meshes; bring one over with "
    "sk.asarray(x.to_numpy(), device=mesh), or save and load it"
)


class Program:
    """The caller holds `lock`, and brackets each of the user's operations with `begin`.

    Batches leave only *before* an operation. By then the program has dropped whatever the last
    one made useless, as in `x = x.redistribute(...)`, so the workers can reuse that memory.
    """

    owner: "Mesh"  # which arrays give as their device

    def __init__(self, mesh: tuple[int, ...], policy: Policy, ledger: Ledger, fuse: bool) -> None:
        self.mesh, self.policy, self.ledger = mesh, policy, ledger
        self.session: Supervisor | Session | None = None  # a dry run has none
        self.keeper: Keeper | None = None  # is told where values came from, for recovery
        self.before_next: list[Callable[[], None]] = []  # must wait until no operation is running
        self.lock = threading.RLock()
        self.in_operation = False  # one of the user's is running
        self.site = 0
        self.closed = False
        self.has_deferred = False  # some value has been, so operands need a second look
        # Filled by finalisers, from any thread at any moment, and emptied under the lock.
        self.dropped: deque[list[int]] = deque()  # each value's name, and what it held
        self.chores: deque[Callable[[], None]] = deque()
        self._outbox = Outbox()
        self._fusion = fusion.Fusion(fuse)
        self._next_id = self._idle_at = 0
        self._mark = (0, 0, 0, 0)  # see `commit`
        self._pid = os.getpid()
        _programs.add(self)

    def begin(self, site: int) -> None:
        self.site = site
        if len(self._outbox.pending) >= BATCH_LENGTH and not self.closed:
            self.flush()
        self.check()
        while self.before_next:
            self.before_next.pop()()
        if self.chores:
            self._do_chores()
        self.commit()

    def commit(self) -> None:
        """Keep what has been issued so far, even if the operation goes on to raise."""
        self._mark = len(self._outbox.pending), self._next_id, self.ledger.moved, self.ledger.peak

    def abandon(self) -> None:
        """Take back the unsent part of an operation that raised, so that it never runs."""
        start, first_id, self.ledger.moved, self.ledger.peak = self._mark
        self._outbox.take_back(start, lambda p: p[0] is _STORE and p[2] < first_id)

    def check(self) -> None:
        if self.closed and self._pid != os.getpid():
            raise MeshError(
                "this mesh belongs to the process that this one was forked from; use threads, or "
                "open a new sk.Mesh here"
            )
        if self.closed:
            raise MeshError("this mesh is closed, and its arrays are gone; open a new sk.Mesh")
        if self.session is not None and self.session.failure is not None:
            self.session.check()

    def run(
        self, plan: Plan, operands: Sequence[Value], arguments: tuple[Any, ...] = ()
    ) -> list[Value]:
        """Carry out a plan. `arguments` go to its kernels."""
        if step := plan.only_step:
            return self.emit(step, operands, arguments)
        slots: list[Any] = list(operands)
        for (step, own, spends), finished in zip(plan.calls, plan.finished_after, strict=True):
            given = arguments if type(step) in (Compute, Generate) else ()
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
        if self.has_deferred:
            operands = deferred.ready(operands, step)
        if step.moved and (on_move := hooks.on_move.get()):
            on_move(self, step)
        first, names, plain = self._next_id, [], not (step.lazy or step.view)
        for operand in operands:
            if operand.program is not self:  # its name would mean another value here
                raise ValueError(TWO_MESHES)
            names.append(operand.id)
            plain = plain and not operand.lazy
        step = step if plain else fusion.form_for(step, operands)
        instruction = step, tuple(names), first, arguments, self.site
        holds = step.holds if plain else self._prepare(instruction, operands)
        taken, freed = sum(holds), operands[-1].holds if spends else 0
        reused = max(0, min(taken, freed) - step.lag) if freed else 0
        self._issue(instruction, step.results, taken - reused + step.scratch)
        if spends:
            operands[-1].holds = 0
        self.ledger.held += taken - freed
        self.ledger.moved += step.moved
        self.ledger.bounds += step.moved_is_bound
        results = []
        for spec, nbytes in zip(step.results, holds):
            self._next_id += 1  # first, or after a Ctrl-C two values could share a name
            results.append(Value(self, self._next_id - 1, spec, nbytes))
        if not plain:
            for result in results:
                result.derive(step, operands)
        return results

    def settle(self, value: Value) -> None:
        """`value` is about to be handed to the user."""
        for chosen in self._fusion.on_return(value):
            self.store(chosen, optional=chosen is not value)

    def store(self, value: Value, optional: bool = False) -> None:
        """Have the workers work out a lazy value, which frees whatever only it was keeping."""
        instruction, nbytes = (_STORE, (value.id,), value.id, (), self.site), value.spec.shard_bytes
        self._collect()
        lazy = value.lazy
        if not lazy or (optional and not self.ledger.fits(self.ledger.held + nbytes)):
            return
        lazy.public = False
        for part in value.pins:
            for chosen in fusion.read_again(part, instruction):
                self.store(chosen, optional=True)
        # If a reader has yet to be sent, storing ahead of it saves working the value out twice.
        place, level = self._outbox.find(lazy.first_reader)
        if level is not None and self.ledger.fits(level + nbytes):
            self._outbox.insert(place, instruction, nbytes)
            self.ledger.peak = max(self.ledger.peak, level + nbytes)
            self._mark = (self._mark[0] + (place <= self._mark[0]), *self._mark[1:])
        elif optional and not self.ledger.fits(self.ledger.held + nbytes):
            return
        else:
            self._issue(instruction, (value.spec,), nbytes)
        self.ledger.held += nbytes - value.holds
        value.holds, value.lazy, value.pins = nbytes, None, ()

    def store_all(self) -> None:
        """Store every lazy value that the user holds, as far as memory allows."""
        self._do_chores()
        for value in self._fusion.waiting():
            self.store(value, optional=True)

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
            first = replies[min(faults)[1]]
            raise sites.located(first.error, first.site)
        return replies

    def wait(self, parcels: Sequence[Parcel] = ()) -> dict[int, Any]:
        self.check()
        self.flush(parcels)
        return self.session.wait() if self.session else {}

    def flush(self, parcels: Sequence[Parcel] = ()) -> None:
        if not self.in_operation:
            self._do_chores()
        for value in self._fusion.before_sending():
            self.store(value, optional=True)
        self._collect()
        outbox, session = self._outbox, self.session
        if session is None:
            self.discard(outbox)
        elif outbox.pending or outbox.drops:
            session.wait_for_room()
            with interrupts.held_back():
                self._send(session, parcels)
        self.commit()

    def _send(self, session: "Supervisor | Session", parcels: Sequence[Parcel]) -> None:
        try:
            session.last_site = self.site
            self._gather_sweeps()
            session.submit(self._outbox.take(), parcels)
        except BaseException as error:  # the workers may now lack part of the stream
            session.fail(f"the driver was interrupted while sending instructions: {error!r}")
            raise
        self.commit()

    def discard(self, outbox: Outbox) -> None:
        """What a dry run does instead of sending."""
        self._gather_sweeps()
        self._outbox = Outbox()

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

    def _prepare(self, instruction: Pending, operands: Sequence[Value]) -> tuple[int, ...]:
        """Store the operands that should be, and give the memory that each result will take."""
        step, repeats = instruction[0], False
        for operand in operands:
            repeats = repeats or operand.repeats
            if operand.lazy and not fusion.can_stay_lazy(operand, step):
                self.store(operand)
            elif operand.lazy and not step.lazy:
                for chosen in fusion.read_again(operand, instruction):
                    self.store(chosen, optional=True)
        # It is refused now, on its own line, if it could never be stored and is meant to be.
        if step.lazy and not (repeats or (self.has_deferred and deferred.flows(step, operands))):
            self._make_room(step.results, step.results[0].shard_bytes)
        copies = step.needs_dense and not operands[0].dense
        return (step.results[0].shard_bytes,) if copies else step.holds

    def _issue(self, instruction: Pending, results: Sequence[Spec], extra: int) -> None:
        level = self._make_room(results, extra)
        self._outbox.pending.append(instruction)
        self._outbox.levels.append(level)
        if level > self.ledger.peak:
            self.ledger.peak = level

    def _make_room(self, results: Sequence[Spec], extra: int) -> int:
        """The memory needed with `extra` bytes more. Refuses if it cannot be made to fit."""
        self._collect()
        ledger = self.ledger
        if ledger.limit is not None and ledger.held + extra > ledger.limit:
            for value in filter(fusion.hoards, self._fusion.waiting()):
                self.store(value, optional=True)
            self._collect()
            if not ledger.fits(ledger.held + extra):
                raise ledger.refusal(results, extra)
        return ledger.held + extra

    def _gather_sweeps(self) -> None:
        outbox = self._outbox
        if sum([p[0].sweep is not None for p in outbox.pending]) > 1:
            order, sooner = sweeps.gathered(outbox.pending)
            if sooner and self.ledger.fits(level := max(outbox.levels) + sooner):
                outbox.pending, self.ledger.peak = order, max(self.ledger.peak, level)

    def _do_chores(self) -> None:
        while self.chores:
            self.chores.popleft()()

    def _collect(self) -> None:
        while self.dropped:
            name, nbytes = self.dropped.popleft()
            self._outbox.drops.add(name)
            self.ledger.held -= nbytes


_programs: weakref.WeakSet[Program] = weakref.WeakSet()


def _disown_all() -> None:
    """A forked child shares the driver's sockets, and would write into its parent's stream."""
    for program in _programs:
        program.closed, program.lock = True, threading.RLock()


os.register_at_fork(after_in_child=_disown_all)
