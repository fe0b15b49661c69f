"""What a running step can see of its worker."""

from collections.abc import Sequence
from enum import IntEnum
from typing import Any

from skerry.transport.base import Message, OnWait, Tag, Transport


class State(IntEnum):
    IDLE = 0
    WORKING = 1
    WAITING = 2
    POLLING = 3  # waiting too, but in a way that uses a processor


class Slot(IntEnum):
    """The numbers that a worker keeps in memory shared with its host, who watches them."""

    STATE = 0
    BEATS = 1  # rises whenever the worker shows life, even while it waits
    PROGRESS = 2  # rises when it starts an instruction or finishes a transfer
    SITE = 3
    PEER = 4


class Worker:
    transport: Transport

    def __init__(self, rank: int, mesh: tuple[int, ...], board: memoryview) -> None:
        self.rank, self.mesh, self.board = rank, mesh, board
        self.sequence = self.fingerprint = 0  # of the running instruction
        self.bytes_moved = 0
        self.parcels: list[Any] = []  # what came with this batch for this rank alone
        self.reply: Any = None  # goes back to the driver when the batch ends
        self.on_wait: OnWait | None = None  # a step may set it, and raise from it to give up

    def transfer(self, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        if sends or receives:
            self.transport.transfer(Tag(self.sequence, self.fingerprint), sends, receives)
            self.bytes_moved += sum([data.nbytes for _, data in receives])
            self.note_work()

    def note_work(self) -> None:
        self.board[Slot.STATE] = State.WORKING
        self.board[Slot.PROGRESS] += 1

    def note_wait(self, peer: int, state: State = State.WAITING) -> None:
        board = self.board
        board[Slot.STATE], board[Slot.PEER] = state, peer
        board[Slot.BEATS] += 1
        if self.on_wait:
            self.on_wait(peer)
