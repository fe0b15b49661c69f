"""The batches that a successor would have to repeat, as the driver keeps them."""

import contextlib
from array import array
from collections import deque
from collections.abc import Sequence
from typing import Any

from skerry.cluster.messages import Done, Work
from skerry.net import wire
from skerry.system import watchdog
from skerry.system.log_file import LogFile
from skerry.units import MiB
from skerry.worker.spill import default_folder

_MOST_BATCHES, _MOST_BYTES = 2**20, 512 * MiB  # Larger uploads are checkpointed in any case.
# One rank in so many may have lost its log. A successor needs only its own peers', and on hundreds
# of machines some disk is always slow.
_RANKS_FOR_A_LOST_LOG = 64


class History:
    """One epoch's. It begins with the workers' start, or else after the batch `before`, in whose
    place a successor runs a `prologue` that fetches the values which the workers then held."""

    def __init__(self, epoch: int, ranks: int, prologue: Work | None = None) -> None:
        self.epoch, self.before = epoch, prologue.number if prologue else 0
        self.sent = self.finished = self.before
        self._logs_to_spare = ranks // _RANKS_FOR_A_LOST_LOG
        self.awaits_verdict = self.runs_users_code = False  # see `Note`
        self.calls: dict[int, Sequence[int]] = {}  # to users' code, by unfinished batch
        self.users_calls: set[int] = set()  # in finished ones, that a successor would make again
        # What keeps each saved version that its batches read, by folder; see `saving.hold`.
        self.pins: dict[str, Any] = {}
        self._works, self._answers = array("q"), array("q")  # where each is in the file
        self._seconds = array("d", [0.0])  # that the workers had taken, by the end of each
        self._begun = deque[float]()  # the earliest that each unfinished batch may have
        self._file: LogFile | None = None
        with contextlib.suppress(OSError):
            self._file = LogFile(default_folder())
        self.is_whole = bool(self._file)  # and so are the workers' logs, for all that is known
        if prologue:
            self._append(prologue._replace(epoch=epoch, notes={}))

    def keep(self, work: Work) -> None:
        self._works.append(self._append(work))
        self._begun.append(watchdog.now())
        self.sent = work.number
        self.is_whole &= len(self._works) < _MOST_BATCHES and self._works[-1] < _MOST_BYTES

    def note(self, done: Done) -> None:
        now, notes = watchdog.now(), done.notes.values()
        self._answers.append(self._append(done._replace(replies={})) if notes else -1)
        self._seconds.append(self._seconds[-1] + now - self._begun.popleft())
        if self._begun:
            self._begun[0] = now
        self.finished = done.number
        self.awaits_verdict = any(note.awaits_verdict for note in notes)
        calls = self.calls.pop(done.number, ())
        if any(note.runs_users_code for note in notes):
            self.runs_users_code = True
            self.users_calls.update(calls)
        self.is_whole &= sum(note.has_lost_log for note in notes) <= self._logs_to_spare

    def work(self, number: int) -> Work:
        """A finished one comes with its notes. Raises `OSError` if it cannot be had."""
        if number == self.before:
            return wire.parse(self._frame_at(0), Work)
        work = wire.parse(self._frame_at(self._works[k := number - self.before - 1]), Work)
        if number > self.finished:
            return work
        offset = self._answers[k]
        notes = wire.parse(self._frame_at(offset), Done).notes if offset >= 0 else {}
        return work._replace(notes=notes)

    def seconds_after(self, number: int) -> float:
        """That the workers have spent since that batch ended."""
        running = watchdog.now() - self._begun[0] if self._begun else 0.0
        return self._seconds[-1] - self._seconds[max(0, number - self.before)] + running

    def close(self) -> None:
        if self._file:
            self._file.close()
        self._file, self.is_whole, self.pins = None, False, {}

    def _append(self, message: Work | Done) -> int:
        offset = self._file.size if self._file else 0
        try:
            if self._file:
                self._file.append(wire.frame(message))
        except OSError:
            self.close()
        return offset

    def _frame_at(self, offset: int) -> bytes:
        if not self._file:
            raise OSError("the driver has not been able to keep its batches")
        return self._file.read(offset, wire.length_of(self._file.read(offset, wire.HEADER)))
