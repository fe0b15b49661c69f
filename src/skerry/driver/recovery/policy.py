"""When to checkpoint: to bound the lineage or a replay, beside a save, and before a release."""

import contextlib
import logging
import math
import time
import traceback
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial

import numpy as np

from skerry.cluster.session import Session
from skerry.driver.program import lineage, sites
from skerry.driver.program.graph import Graph, Node, Value, ancestors
from skerry.driver.program.lineage import (
    Lineage,
    Source,
    heirs_among,
    is_safe,
    needs_nothing,
    reads_files,
)
from skerry.driver.program.program import Program
from skerry.driver.program.residency import has_outlived_a_file
from skerry.driver.recovery import checkpoint_store, copies
from skerry.driver.recovery.checkpoints import (
    WriteCheckpoint,
    checkpoint,
    count_for_store,
    is_small,
)
from skerry.driver.recovery.intervals import for_a_rerun
from skerry.driver.recovery.only_copies import OnlyCopies
from skerry.driver.recovery.resuming.job import Job
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import MeshError, NotSavedError, PlanError, StoreError
from skerry.plan.instructions import DeferredError
from skerry.system.watchdog import Timer
from skerry.units import MiB, format_bytes
from skerry.worker.shards import CHECK

_LEAST_COPIED = 2 * MiB  # of small arrays, which costs too little to think about
_LEAST_FREED = 16 * MiB  # in the store, for a checkpoint to be worth its time
_LONG = 256  # nodes; at a `wait`, a lineage that has grown by more is cut where that is cheap
_IDLE = 1.0  # seconds
_SMALL_CHECKPOINT_EVERY = 1.0  # seconds, at least
_SMALL_CHECKPOINT_SHARE = 0.02  # of the job's time, at most
_SMALL_CHECKPOINT_BYTES, _SMALL_CHECKPOINT_COUNT = 16 * MiB, 64  # so that no one pause is long
_LONG_LOOP, _LEEWAY = (
    4096,
    4,
)  # After so many nodes, a small checkpoint takes values so many times larger.
_SAVE_RATE, _SAVE_LATENCY = 80e6, 0.25  # for one worker, until a checkpoint has been timed
_ARRAY_LATENCY = 0.005  # seconds that each array adds, likewise
_REST = 10  # times as long as a checkpoint took to fail, before another is due
_timer = Timer("checkpoints")
_log = logging.getLogger("skerry")


class CheckpointPolicy:
    def __init__(
        self,
        program: Program,
        supervisor: Supervisor,
        write_checkpoint: WriteCheckpoint | None,
        has_room: Callable[[int], bool],
    ) -> None:
        self._has_room = has_room
        self._owes_a_discard = False  # A failure has cut one short, as it does during a replay.
        self._slowness = 1.0  # how many times its estimate the last periodic checkpoint took
        self._tried: tuple[Session, float] | None = None  # when, in that session's seconds of work
        self._not_before = 0.0  # by the monotonic clock, since a checkpoint has failed
        self._counted = 0, 0  # how many values were stored, and `count_in` then
        self._idle_at: tuple[Session, int] | None = None  # its batches, at the last idle look
        self._program, self._supervisor, self._write_checkpoint = (
            program,
            supervisor,
            write_checkpoint,
        )
        self.lineage = Lineage(program)
        self.only_copies = OnlyCopies(program, self.lineage)
        self.restartable = supervisor.restartable
        self._on_full = partial(self.restartable, self._bound)
        program.verdicts.on_keep = partial(self.note_batch, 0)
        supervisor.on_rest = self._small_checkpoint_if_due
        self._small_checkpoint_at = _timer.now() + _SMALL_CHECKPOINT_EVERY

    def note_batch(self, nodes: int, nbytes: int) -> None:
        self.lineage.length += nodes
        self.lineage.nbytes += nbytes
        if self.lineage.has_grown and self._on_full not in self._program.before_next:
            self._program.before_next.append(self._on_full)
        is_due = self._is_due(self._supervisor.current, self._program)
        if is_due and self._periodic not in self._program.before_next:
            self._program.before_next.append(self._periodic)
        if self._owes_a_discard and not self._supervisor.current.failure:
            self._owes_a_discard = False
            self._program.before_next.append(self._discard)

    def uploading(self, data: np.ndarray, put: Callable[[np.ndarray, Program], Value]) -> Value:
        """`put(data, program)`, keeping what is needed to do it again."""

        def attempt() -> Value:
            value, most = put(data, self._program), lineage.MOST_BYTES
            value.node.cut()  # Its step would only make room for the data.
            if job := self._program.job:
                job.note_upload(value.node, data)
            if data.nbytes <= min(most, 2 * most - self.lineage.nbytes):
                self.lineage.offer(value.node, copies.in_memory(data, put))
                self.note_batch(0, 0)
            elif self._write_checkpoint:
                self._discard_outlived()
                self._checkpoint([value.node])
            if not value.node.sources and (source := copies.on_disk(data, put, self._program.poll)):
                self.lineage.offer(value.node, source)
            if not value.node.sources:
                self.only_copies.pin([value.node])
            return value

        return self.restartable(attempt)

    def receiving(self, fill: Callable[[], Value]) -> Value:
        """`fill()`, whose data the driver never has whole. So it is copied from the workers."""

        def attempt() -> Value:
            value = fill()
            self._program.wait()
            value.node.cut()  # Its step would only make room for the data.
            if self._copy_persisted(value.node):
                self.only_copies.pin([value.node])
            return value

        return self.restartable(attempt)

    def check_room_to_persist(self, node: Node) -> None:
        """Refuse before a large file is read, if it is plain that no copy of it could be kept."""
        if is_small(node.spec):
            return
        try:
            copies.check_room(node.spec.nbytes)
        except OSError as error:
            if not self.restartable(partial(self._fits_store, node, 1)):
                raise _no_copy(node, error) from None

    def persisting(self, node: Node, must_copy: bool) -> None:
        """The files that this came from may now be deleted, so keep a copy of it. If there is no
        room for one, refuse, or pin it on the workers unless it `must_copy`."""
        if error := self.restartable(partial(self._copy_persisted, node)):
            if isinstance(error, StoreError) and error.is_of_spill:  # The array itself is damaged.
                raise error
            if must_copy or self._supervisor.automatic:
                raise _no_copy(node, error, is_optional=must_copy)
            self.only_copies.pin([node])

    def outlasting(self, at_risk: Callable[[], list[Node]]) -> None:
        """A write or a save is about to replace what these stored values came from, so copy them.
        It goes ahead though one has no room for a copy, as it may be what keeps the job's result.
        """

        def attempt() -> None:
            program = self._program
            values = [Value(program, node) for node in at_risk()]  # Another thread may drop one.
            try:
                if values:
                    self._discard_outlived()
                    room = self._write_checkpoint and self._has_room(2 * _bytes_of(values))
                    self._checkpoint([x.node for x in values], large=bool(room))
                for node in (x.node for x in values if not is_safe(x.node)):
                    if not self._has_deferred_error(node) and (error := self._copy_persisted(node)):
                        _log.warning("skerry: %s", _only_copy(node, error))
                        self.only_copies.pin([node])
            finally:
                values.clear()

        self.restartable(attempt)

    def _fits_store(self, node: Node, times: int) -> bool:
        is_tiny = is_small(node.spec)
        return bool(self._write_checkpoint) and (
            is_tiny or self._has_room(times * node.spec.nbytes)
        )

    def _copy_persisted(self, node: Node) -> Exception | None:
        """Returns why there is no copy, if there is none."""
        program = self._program
        if node.name is None:  # A recovery or a cancellation has come between.
            program.compute([Value(program, node)])
        self._discard_outlived()
        # The job's own save should still fit beside it, so a fuller store is the last choice.
        self._checkpoint([node], self._fits_store(node, 2))
        if is_safe(node):
            return None
        with program.aside():
            errors = checkpoint(program, self.lineage, [node], copies.write_checkpoint, math.inf)
        if errors and self._fits_store(node, 1):
            errors = self._checkpoint([node])
        return errors.get(node)

    def saving(self, name: str, values: list[Value], save: Callable[[bool], list[Source]]) -> None:
        """Do a save, and make it the point from which the job is redone.

        That takes more than the saved arrays: a diagnostic of a few numbers from each earlier step
        would bring back all those steps. So small arrays are copied to the driver now.
        """

        def attempt() -> list[Source]:
            saved = {value.node for value in values if not value.layout.partial}
            self._program.flush()
            self._outlast_save(name, saved)
            others = [x for x in self.lineage.stored() if x not in saved and not x.sources]
            budget = max(_LEAST_COPIED, sum(value.spec.nbytes for value in values) // 4)
            self._checkpoint(others, large=False, budget=budget)
            # A version that the lineage pins stays on the disks until the lineage lets go of it.
            nodes = self.lineage.nodes()
            pins = [x.pin for node in nodes for x in (node, *node.sources)]
            return save(any(pin and pin.version.name == name for pin in pins))

        self._program.approach([value.node for value in values])
        sources = self.restartable(attempt)
        self.lineage.withdraw(name)
        # A partial is saved reduced, so its save is not the same value.
        saved = {x.node: [y] for x, y in zip(values, sources, strict=True) if not x.layout.partial}
        self.lineage.give_up({x: own for x, own in saved.items() if x.name is not None})
        for node, (source,) in saved.items():
            if _is_view_of_stored(node) and reads_files(node):
                self.lineage.offer(node, source)
        if partials := [x.node for x in values if x.layout.partial and reads_files(x.node)]:
            self.restartable(partial(self._copy_terms, partials))
        self._measure()
        if all(is_small(x.spec) for x in self._unsourced()):
            self._supervisor.current.note_secured()

    def _outlast_save(self, name: str, saved: set[Node]) -> None:
        """A save is about to be replaced by one of the `saved` values. Copy the others that rest on
        it, if the files from which it came have gone."""
        program, own = self._program, self.lineage
        if not any(x.name == name and not x.pin for x in own.sources):
            return

        def has_way(node: Node) -> bool:
            return node in saved or is_safe(node)

        nodes = ancestors([*own.stored(), *program.graph.pending], has_way)
        old = (x for x in nodes if any(y.name == name for y in x.sources) and not has_way(x))
        if not (last := {x for x in old if has_outlived_a_file(program.graph, x, program.poll)}):
            return
        self._load([x for x in program.graph.pending if x in last and not x.is_passed])
        self.outlasting(lambda: heirs_among(own.stored(), last.__contains__, has_way))

    def _copy_terms(self, partials: list[Node]) -> None:
        """These have been saved, so their files may go. Their terms decide later results' bits."""
        if stored := [x for x in partials if x.name is not None]:
            self._checkpoint(stored, all(self._fits_store(x, 2 * len(stored)) for x in stored))

    def waited(self) -> None:
        """The workers have just caught up, so a few small reads cost little."""
        if self.lineage.growth > _LONG:
            self.restartable(self._truncate_small)

    def note_replaced(self, versions: dict[str, int]) -> None:
        """These versions, of so many bytes, have been saved over and stay only for our pins."""
        if sum(versions.values()) > _LEAST_FREED:
            let_go = partial(self._let_go, versions)
            self._program.before_next.append(partial(self.restartable, let_go))

    def release(self, keeps_machines: bool = False) -> bool:
        """End the workers, if every live value can then be had again."""
        self.restartable(lambda: self._load(self.unpinned()))
        self.restartable(self._forget_unreadable)
        if ready := self.secure():
            self._supervisor.release(keeps_machines)
        return ready

    def secure(self) -> bool:
        """Checkpoint the live values. Returns whether all can now be had, whatever others do."""

        def prepare() -> bool:
            if job := self._program.job:
                job.checkpoint()
            unsafe = [x for x in self.lineage.stored() if not is_safe(x) and not x.rereadable]
            errors = self._checkpoint(unsafe)
            self._measure()
            # A value that carries an error has no copy, and is worked out again.
            faulty = [x for x, error in errors.items() if self._needs_no_copy(x, error)]
            lost = (x for x in ancestors(faulty, is_safe) if x.is_truncated)
            return all(map(is_safe, {*unsafe, *lost} - {*faulty}))

        if is_secure := self.restartable(prepare):
            self._supervisor.current.note_secured()
        return is_secure

    def unpinned(self) -> list[Node]:
        """What a cancellation has left pending, and resting on a save that anyone can replace."""
        (graph := self._program.graph).collect()
        gaps = (x for x in graph.gaps if x in graph.pending)
        return [x for x in gaps if x.sources and not (is_safe(x) or x.is_passed)]

    def _load(self, pending: list[Node]) -> None:
        for node in pending:
            with contextlib.suppress(PlanError, StoreError), self._program.aside():
                self._program.compute([Value(self._program, node)], alone=True)

    def _forget_unreadable(self) -> None:
        """Read back what the store holds of the live values, while the workers have them too. It
        may have been damaged or purged since it was written, and must then be written again.
        Until it has been, the old copy is kept, since its disk may only be away for a while."""
        program = self._program

        def can_read(fetch: Callable[[Program], Value]) -> bool:
            try:
                with program.aside():
                    _check(fetch, program)
            except MeshError:
                raise
            except Exception as error:
                traceback.clear_frames(error.__traceback__)  # or the bad copy would stay live
                _log.warning("skerry: an array's stored copy cannot be read back: %s", str(error))
                return False
            return True

        for node in self.lineage.stored():
            for source in node.sources:
                if source.is_intact:
                    source.is_doubted = not source.is_intact(program)
                else:
                    source.is_doubted = bool(source.pin) and not can_read(source.fetch)
            if node.rereadable and not is_safe(node):
                loads = (x for x in ancestors([node], lambda _: False) if x.renew)
                node.is_loaded = all(
                    x.pin.is_held and can_read(partial(_loaded_again, x)) for x in loads
                )
                if node.is_loaded and has_outlived_a_file(program.graph, node, program.poll):
                    node.is_loaded = self._has_deferred_error(node)
        self.only_copies.pin(
            [x for x in self.lineage.stored() if x.is_truncated and not is_safe(x)]
        )

    def _needs_no_copy(self, node: Node, error: Exception) -> bool:
        """Whether a value whose checkpoint has failed loses nothing by being worked out again."""
        if isinstance(error, PlanError) and needs_nothing(node):
            return True
        if node.is_truncated or (isinstance(error, PlanError) and reads_files(node)):
            return False  # It has no lineage, or one whose files may have gone.
        return self._has_deferred_error(node) and not isinstance(error, StoreError)

    def _has_deferred_error(self, node: Node) -> bool:
        with self._program.aside():
            replies, _ = self._program.ask_with_errors(CHECK, [Value(self._program, node)], ())
        return DeferredError in map(type, replies.values())

    @property
    def keeps_progress(self) -> bool:
        """Whether deferred errors are known to recur, so that a replay should call
        `keep_progress`."""
        supervisor = self._supervisor
        return (
            bool(self._write_checkpoint) and supervisor.automatic and supervisor.uptimes.are_known
        )

    def keep_progress(self, runner: Program, clones: Mapping[Node, Node]) -> bool:
        """Checkpoint what a replay has made and still needs, if that is due. Returns whether any
        later replay can start from there."""
        session, made = self._supervisor.newest, list[Source]()
        runner.ask(CHECK)
        if not self._is_due(session, runner):
            return False
        nodes = {
            clone: node
            for node, clone in clones.items()
            if clone.name is not None and node.is_array and not clone.step.borrows
            if not (is_safe(node) or node.rereadable)
        }

        def use(clone: Node, source: Source) -> None:
            made.append(source)
            source.is_halfway = True
            self.lineage.offer(nodes[clone], source)

        def copy() -> bool:
            with runner.aside():
                errors = checkpoint(
                    runner, self.lineage, nodes, self._write_checkpoint, math.inf, use
                )
            _report(errors)
            return not errors and len(made) == len(nodes)

        if is_kept := bool(nodes) and self._timed(session, nodes, copy):
            session.note_secured()
            needed = set(ancestors([*self.lineage.stored(), *self._program.graph.pending], is_safe))
            passed = (x for x in self.lineage.nodes() if x.sources and x not in needed)
            left = {node: [x for x in node.sources if not x.is_halfway] for node in passed}
            self.lineage.give_up(left, keeps_operands=True)
            self._measure()
        return is_kept

    def seconds_for(self, graph: Graph) -> float:
        """What a checkpoint of all that it has stored would take, going by the last one."""
        return self._slowness * _estimate(graph.nbytes + graph.disk_bytes, self.count_in(graph))

    def count_in(self, graph: Graph) -> int:
        """About how many arrays that would save. Any thread may ask, and at every batch."""
        length, count = self._counted
        if abs(len(graph.stored) - length) > length / 8:
            self._counted = length, count = len(graph.stored), count_for_store([*graph.stored])
        return count

    def _is_due(self, session: Session, runner: Program) -> bool:
        if time.monotonic() < self._not_before:
            return False
        cost = self.seconds_for(runner.graph)
        uptimes, worked, since = (
            self._supervisor.uptimes,
            session.worked,
            self._since_tried(session),
        )
        job = runner.job
        is_allowed = since and job and job.may_checkpoint_unasked(worked)
        if job and is_allowed and since > for_a_rerun(self._cost_of(job), worked):
            return True
        at_risk = min(since, worked - session.secured)
        if at_risk > cost and session.time_to_checkpoint > cost:  # A machine has given notice.
            return True
        return self._supervisor.automatic and at_risk > uptimes.interval(cost, worked)

    def before_error(self) -> None:
        """An exception is about to close the mesh, so whatever is at risk will be done again."""
        job, session = self._program.job, self._supervisor.current
        if not job or session.failure or session.busy:
            return
        is_allowed = job.may_checkpoint_unasked(session.worked)
        if is_allowed and self._since_tried(session) > self._cost_of(job):
            _log.warning("skerry: checkpointing for the next run, before the error is raised")
            job.checkpoint()

    def _since_tried(self, session: Session) -> float:
        return session.worked - (self._tried[1] if self._tried and self._tried[0] is session else 0)

    def _cost_of(self, job: Job) -> float:
        return self._slowness * _estimate_for(job.worth_keeping())

    def when_idle(self) -> None:
        """A notebook's next operation may be long in coming. This is called from another thread."""
        program, session = self._program, self._supervisor.current
        is_idle = time.monotonic() - self._supervisor.last_used > _IDLE and not session.busy
        if program.job and is_idle and not session.failure and program.lock.acquire(blocking=False):
            try:
                if not program.is_cancelling and self._idle_at != (session, session.sent):
                    self._periodic()
                    self._idle_at = session, session.sent
            finally:
                program.lock.release()

    def _periodic(self) -> None:
        if not (self._write_checkpoint and self._is_due(self._supervisor.current, self._program)):
            return
        with self._program.aside():
            self._program.ask(CHECK)  # so that work which was under way is not timed
        unsafe = [x for x in self.lineage.stored() if not is_safe(x) and not x.rereadable]
        job = self._program.job
        nodes = {*unsafe, *(job.worth_keeping() if job else ())}
        is_for_a_rerun = job and not self._supervisor.automatic
        self._timed(
            self._supervisor.current,
            nodes,
            job.checkpoint if job and is_for_a_rerun else self.secure,
            job.bytes_read if job and job.may_checkpoint else 0,
        )

    def _timed(
        self, session: Session, nodes: Collection[Node], copy: Callable[[], bool], reads: int = 0
    ) -> bool:
        """Make a checkpoint that is due, if there is room, and learn what one costs. A named job's
        also holds what its script has read, which is `reads` bytes."""
        began, is_made = time.monotonic(), False
        # The job's own save, or the next checkpoint, must still fit beside this one.
        has_room = partial(self._has_room, 2 * (sum(x.spec.nbytes for x in nodes) + reads))
        if not self.restartable(has_room):
            _log.warning("skerry: the store has too little room for this job to checkpoint")
        elif (
            is_made := copy()
        ) and session is self._supervisor.newest:  # with no deferred error in it
            seconds = time.monotonic() - began
            self._slowness = seconds / _estimate_for(nodes)
            _log.info("skerry: the job's arrays were checkpointed in %.1f s", seconds)
        if not is_made and session is self._supervisor.newest:  # A store may be slow to refuse.
            self._not_before = (now := time.monotonic()) + _REST * (now - began)
        self._tried = self._supervisor.newest, self._supervisor.newest.worked
        return is_made

    def _small_checkpoint_if_due(self) -> None:
        if _timer.now() >= self._small_checkpoint_at and not self._supervisor.current.busy:
            self.restartable(self._small_checkpoint)

    def _small_checkpoint(self) -> None:
        """Copy small results to the driver, so that a replay can skip the work that made them."""
        began = _timer.now()
        smallest = sorted(self._unsourced(), key=lambda node: node.spec.nbytes)[
            :_SMALL_CHECKPOINT_COUNT
        ]
        leeway = _LEEWAY if self.lineage.growth > _LONG_LOOP else 1
        self._checkpoint(smallest, large=False, budget=_SMALL_CHECKPOINT_BYTES, leeway=leeway)
        spent = _timer.now() - began
        self._small_checkpoint_at = began + max(
            _SMALL_CHECKPOINT_EVERY, spent / _SMALL_CHECKPOINT_SHARE
        )

    def _truncate_small(self) -> None:
        smallest = sorted(self._unsourced(), key=lambda node: node.spec.nbytes)[
            :_SMALL_CHECKPOINT_COUNT
        ]
        self._checkpoint(smallest, large=False, budget=_LEAST_COPIED)
        self._measure()

    def _let_go(self, versions: dict[str, int]) -> None:
        """Checkpoint what was computed from old versions, if that frees much more than it takes."""

        def pinned_by(nodes: Iterable[Node]) -> set[str]:
            pins = (x.pin for node in nodes for x in (node, *node.sources) if x.pin)
            return versions.keys() & {pin.version.folder for pin in pins}

        stored, nodes, heirs = self.lineage.stored(), self.lineage.nodes(), set[Node]()
        for node in nodes:
            if pinned_by([node]) or not heirs.isdisjoint(node.operands):
                heirs.add(node)
        copied = {x for x in stored if x in heirs and not x.rereadable}
        others = ancestors([*stored, *self._program.graph.pending], copied.__contains__)
        freed = sum(map(versions.__getitem__, pinned_by(nodes) - pinned_by({*others} - copied)))
        if freed > max(_LEAST_FREED, 2 * sum(node.spec.nbytes for node in copied)):
            self._checkpoint(copied)
            self._measure()

    def _bound(self) -> None:
        own = self.lineage
        self._measure()
        if own.fullness > 0.75:  # the count that led here was an estimate, and a little too high
            self._truncate_small()
        if own.fullness <= 1:
            return
        # Small sources on the driver are checkpoints already, but there may be too many of them.
        elsewhere = [x for x in own.stored() if is_safe(x) and not _size(x)]
        self._checkpoint([x for x in own.stored() if x not in elsewhere and not x.rereadable])
        own.give_up({node: node.sources for node in elsewhere})
        self._measure()
        self._move_copies_to_disk()
        if own.fullness > 0.75:
            in_memory = [x for x in own.stored() if _size(x)]
            with self._program.aside():
                nodes = [*self._unsourced(), *in_memory]
                checkpoint(self._program, own, nodes, copies.write_checkpoint, math.inf)
            self._measure()
        if own.fullness > 0.75:
            _log.info("skerry: the lineage was too large to keep, so recover() may refuse")
            # A pending write was admitted on the understanding that its operand is not pinned.
            self._program.flush()
            self.only_copies.pin(self._unsourced(), forget_lineage=True)
            self._measure()
        for node in self._with_spare_copies():
            if own.nbytes > 0.75 * lineage.MOST_BYTES and node.name is not None:
                self.only_copies.pin([node])
                own.nbytes -= _size(node)
                own.give_up({node: []}, keeps_operands=True)

    def _move_copies_to_disk(self) -> None:
        own = self.lineage
        for node in self._with_spare_copies():
            for old in node.sources:
                is_full = own.nbytes > 0.75 * lineage.MOST_BYTES
                if is_full and old.move_to_disk and (new := old.move_to_disk()):
                    moved = [new if x is old else x for x in node.sources]
                    own.give_up({node: moved}, keeps_operands=True)
                    own.nbytes -= old.nbytes
        self._measure()

    def _with_spare_copies(self) -> list[Node]:
        """Largest first. A pending node's copy is not spare, as the workers have no other. Nor is
        a small checkpoint, which may be a persisted array's. Those have a bound of their own."""
        nodes, pending = self.lineage.nodes(), self._program.graph.pending
        given = (x for x in nodes if any(source.move_to_disk for source in x.sources))
        return sorted((x for x in given if x not in pending), key=_size, reverse=True)

    def _unsourced(self) -> list[Node]:
        return [x for x in self.lineage.stored() if not x.sources and not x.rereadable]

    def _checkpoint(
        self, nodes: Collection[Node], large: bool = True, budget: float = math.inf, leeway: int = 1
    ) -> dict[Node, Exception]:
        if not nodes:
            return {}
        write_checkpoint, own = self._write_checkpoint if large else None, self.lineage
        has_lots = write_checkpoint and own.has_checkpoints
        together = dict.fromkeys(
            [*nodes, *(checkpoint_store.stragglers(own.stored()) if has_lots else ())]
        )
        with self._program.aside():
            errors = checkpoint(
                self._program, own, together, write_checkpoint, budget, leeway=leeway
            )
        _report(errors)
        return {node: errors[node] for node in nodes if node in errors}

    def _measure(self) -> None:
        self.lineage.measure()
        self._discard()

    def _discard_outlived(self) -> None:
        """A loop that copies its state in every turn would otherwise fill the store."""
        if self.lineage.has_checkpoints:
            self._measure()

    def _discard(self) -> None:
        unused = self.lineage.unused
        try:
            while unused:
                with contextlib.suppress(NotSavedError):
                    unused[-1]()
                unused.pop()
        except MeshError:  # which is reported when the workers are next needed
            self._owes_a_discard = True
        except (StoreError, RuntimeError) as error:  # newer Pythons start no threads at exit
            _log.warning("skerry: an old checkpoint is still in the store: %s", str(error))


def _estimate(nbytes: int, count: int) -> float:
    """The seconds of a checkpoint of so many arrays, that takes so much from each worker."""
    return _SAVE_LATENCY + count * _ARRAY_LATENCY + nbytes / _SAVE_RATE


def _estimate_for(nodes: Collection[Node]) -> float:
    return _estimate(sum(x.nbytes for x in nodes), count_for_store(nodes))


def _report(errors: Mapping[Node, Exception]) -> None:
    for error in dict.fromkeys(errors.values()):
        level = logging.WARNING if isinstance(error, OSError) else logging.INFO
        _log.log(level, "skerry: an array could not be checkpointed: %s", str(error))


def _no_copy(node: Node, error: Exception, is_optional: bool = True) -> PlanError:
    other = "keep the files and call x.persist(copy=False)" if is_optional else "write elsewhere"
    return PlanError(
        f"no copy of this array ({format_bytes(node.spec.nbytes)}) could be kept, so it would not "
        f"outlast both its files and a worker: {getattr(error, 'strerror', None) or error}. It is "
        f"unharmed, and still needs its files. Give the mesh a store= that has room for it, or "
        f"{other}"
    )


def _is_view_of_stored(node: Node) -> bool:
    route = [x for x in ancestors([node], lambda x: x.name is not None) if x.name is None]
    return bool(route) and all(x.step.view for x in route)


def _only_copy(node: Node, error: Exception) -> str:
    return (
        f"this replaces the source of the array made at\n  {sites.describe(node.site)}\n"
        f"  and no copy of that could be kept ({error}), so it would not outlast a worker. Open "
        f"or load it again, or give the mesh a store= that has room for it"
    )


def _bytes_of(values: Iterable[Value]) -> int:
    return sum(x.spec.nbytes for x in values)


def _check(fetch: Callable[[Program], Value], program: Program) -> None:
    program.ask(CHECK, [fetch(program)])


def _loaded_again(load: Node, program: Program) -> Value:
    assert load.renew
    return program.emit(load.renew(program))[0]


def _size(node: Node) -> int:
    return sum(source.nbytes for source in node.sources)
