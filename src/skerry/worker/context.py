"""What a running step can see of its worker."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

from skerry.errors import Cancelled
from skerry.net import values
from skerry.net.transport import Message, OnWait, Tag, Transport
from skerry.plan.instructions import Counters, DeferredError, Inventory
from skerry.worker.padding import without_padding

if TYPE_CHECKING:
    from skerry.worker.repeating import Repeater

# These are defined below `net`, so they cannot say for themselves that they may be replies.
values.record(Counters)
values.record(DeferredError)
values.record(Inventory)


class State(IntEnum):
    IDLE = 0
    WORKING = 1
    WAITING = 2
    POLLING = 3  # waiting too, but in a way that uses a processor


class Slot(IntEnum):
    """The numbers that a worker keeps in memory shared with its agent, who watches them."""

    STATE = 0
    BEATS = 1  # rises whenever the worker shows life, even while it waits
    PROGRESS = 2  # rises when it starts an instruction or finishes a transfer
    SITE = 3
    PEER = 4
    # These are only for people to look at.
    IDLED, WORKED, WAITED = 5, 6, 7  # nanoseconds in each state, up to SINCE
    SINCE = 8
    RECEIVED = 9  # array bytes
    BATCH, LENGTH, LEFT = 10, 11, 12  # its number, its instructions, and those yet to start
    FILED = 13  # bytes that this batch has saved or loaded
    # These are for the driver, under MPI. See `Pings`.
    TURNS, CALLEE, CALL = 14, 15, 16
    # These are for cancelling. The agent writes the first two. See `Executor`.
    CANCELLED = 17  # the last batch that has been
    LIMIT = 18  # the last collective that any rank has entered, or -1 until that is known
    ENTERED = 19  # the last that this one has
    ALONE = 20  # the batch of the running instruction, if no other rank takes part in that
    READ, WROTE = 21, 22  # nanoseconds of its work that went on loading, and on saving
    CUT = 23  # one more than a rank that cannot be reached; see `cluster.failover.partitions`
    DOUBTED = 24  # the same, if it is too soon to be sure
    SHARED = 25  # its share of the bytes that it holds with others; see `replicas`
    READING, WRITING = 26, 27  # since when, if it is now. That is not yet in READ or WROTE
    PAUSED = 28  # milliseconds, which the agent writes; see `cluster.messages.Paused`


_STATE, _SINCE, _IDLED, _WAITED = map(int, (Slot.STATE, Slot.SINCE, Slot.IDLED, Slot.WAITED))
_BATCH, _CANCELLED = int(Slot.BATCH), int(Slot.CANCELLED)


def enter(board: memoryview, state: State) -> None:
    if (old := board[_STATE]) != state:
        now, since = time.monotonic_ns(), board[_SINCE]
        board[_SINCE], board[_STATE] = now, state
        board[min(_IDLED + old, _WAITED)] += now - since


class Worker:
    transport: Transport
    fail: Callable[[BaseException], NoReturn]  # tells the agent, and ends the process
    tell_overdue: Callable[[BaseException], None]  # see `cluster.messages.Overdue`

    def __init__(self, rank: int, mesh: tuple[int, ...], board: memoryview) -> None:
        self.rank, self.mesh, self.board = rank, mesh, board
        self.cores = 1  # that it may keep busy
        self.time_to_doubt = 0.0  # see `cluster.failover.partitions`
        self.sequence = self.fingerprint = 0  # of the running instruction
        self.bytes_moved = self.bytes_read = 0
        self.rests = 0  # how often it has run out of batches
        self.digests: dict[int, bytes] = {}  # of what users' functions made, until the driver asks
        self.payloads: list[Any] = []  # what came with this batch for this rank alone
        self.reply: Any = None  # goes back to the driver when the batch ends; see `net.values`
        self.on_wait: OnWait | None = None  # a step may set it, and raise from it to give up
        self.spans: list[Any] | None = None  # see `timeline`
        self.deferred_error: DeferredError | None = (
            None  # that the running step's operands carry on this rank
        )
        self.has_abandoned = False  # some instruction, so nothing that it has made since is right
        self.is_overlapping = False  # Another thread transfers, so a wait in that is not ours.
        self.repeater: Repeater | None = None  # while a replacement could take this one's place
        # Only in a replacement: its machine's disk, or "". Its instructions may name another's.
        self.disk: str | None = None
        self.lost_disks: tuple[str, ...] = ()  # of the machines that were silent when it started

    def is_cancelled(self) -> bool:
        return 0 < self.board[_BATCH] <= self.board[_CANCELLED]

    def cancellation_point(self) -> None:
        """Raises `Cancelled`, unless other ranks would be left waiting. The step must then go on,
        but may leave its results unfinished."""
        if self.is_cancelled():
            self.has_abandoned = True
            if self.board[Slot.ALONE]:
                raise Cancelled
            self.last_collective()

    def go_on_alone(self) -> None:
        """For a step whose transfers are over, so that it may be cancelled without agreement."""
        self.board[Slot.ALONE] = self.board[_BATCH]
        self.cancellation_point()

    def last_collective(self) -> int:
        """Wait until all have agreed where to stop. None of them starts real work after that, so
        it no longer matters what they are sent."""
        while (limit := self.board[Slot.LIMIT]) < 0:
            self.board[Slot.BEATS] += 1
            time.sleep(0.001)
        return limit

    def transfer(self, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        if sends or receives:
            if self.repeater:  # A replacement must send the same bytes.
                sends = [(peer, without_padding(data)) for peer, data in sends]
            self.transport.transfer(Tag(self.sequence, self.fingerprint), sends, receives)
            self.bytes_moved += sum([data.nbytes for _, data in receives])
            self.board[Slot.RECEIVED] = self.bytes_moved
            self.board[Slot.PROGRESS] += 1
            if not self.is_overlapping:
                enter(self.board, State.WORKING)

    def offer(self, peer: int, data: np.ndarray) -> bool:
        data = without_padding(data) if self.repeater else data
        return self.transport.offer(Tag(self.sequence, self.fingerprint), peer, data)

    def declare(self, choice: np.ndarray, peers: Sequence[int], heard: Sequence[Message]) -> None:
        """Trade choices that depend on timing, one for each instruction at most. A step must keep
        to its `earlier_choice`, if there is one."""
        noting = self.repeater.declaring if self.repeater else contextlib.nullcontext
        with self.uncounted(), noting(choice.tobytes()):
            self.transfer([(peer, choice) for peer in peers], heard)

    def earlier_choice(self) -> bytes | None:
        """What an earlier worker of this rank declared in this instruction."""
        return self.repeater.earlier_choice() if self.repeater else None

    @contextlib.contextmanager
    def uncounted(self) -> Iterator[None]:
        """For counts, pivots and collective checks, which, like headers, are not array bytes."""
        moved = self.bytes_moved
        try:
            yield
        finally:
            self.bytes_moved = self.board[Slot.RECEIVED] = moved

    @contextlib.contextmanager
    def timing(self, slot: Slot) -> Iterator[None]:
        since = Slot.READING if slot == Slot.READ else Slot.WRITING
        began = self.board[since] = time.monotonic_ns()
        try:
            yield
        finally:
            self.board[since] = 0
            self.board[slot] += time.monotonic_ns() - began

    def seconds_at_work(self) -> float:
        """Waits for other ranks included."""
        board = self.board
        return (board[Slot.WORKED] + board[_WAITED] + time.monotonic_ns() - board[_SINCE]) / 1e9

    def note_work(self) -> None:
        enter(self.board, State.WORKING)
        self.board[Slot.PROGRESS] += 1

    def note_stall(self) -> None:
        """It has nothing to do but wait for the thread that transfers, which shows life itself."""
        enter(self.board, State.WAITING)

    def note_partition(self, peer: int | None, doubted: int | None) -> None:
        self.board[Slot.CUT] = 0 if peer is None else peer + 1
        self.board[Slot.DOUBTED] = 0 if doubted is None else doubted + 1

    def note_turn(self, callee: int, call: int) -> None:
        self.board[Slot.CALLEE], self.board[Slot.CALL] = callee, call
        self.board[Slot.TURNS] += 1

    def note_wait(self, peer: int, state: State = State.WAITING) -> None:
        board = self.board
        board[Slot.PEER] = peer
        if not self.is_overlapping:
            enter(board, state)
        board[Slot.BEATS] += 1
        if self.on_wait:
            self.on_wait(peer)
