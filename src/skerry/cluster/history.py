"""The batches that a replacement would have to repeat, as the driver keeps them in a file."""

import contextlib
from array import array
from typing import Any

from skerry.cluster.messages import Done, Work
from skerry.net import wire
from skerry.system.log_file import LogFile
from skerry.units import MiB
from skerry.worker.spill import default_folder

_MOST_BATCHES, _MOST_BYTES = 2**20, 512 * MiB  # Larger uploads are checkpointed in any case.


class History:
    """The batches of one `failover.epoch.Epoch`, after its `prologue` if it has one."""

    def __init__(self, prologue: Work | None = None) -> None:
        self.before = prologue.number if prologue else 0
        # What keeps each saved version that its batches read, by folder; see `saving.hold`.
        self.pins: dict[str, Any] = {}
        self._works, self._answers = array("q"), array("q")  # where each is in the file
        self._file: LogFile | None = None
        with contextlib.suppress(OSError):
            self._file = LogFile(default_folder())
        self.is_whole = bool(self._file)
        if prologue:
            self._append(prologue._replace(notes={}))

    def record(self, message: Work | Done) -> None:
        """Keep a batch that is being sent, or the notes on one that has been finished."""
        if isinstance(message, Done):
            notes = message._replace(replies={})
            self._answers.append(self._append(notes) if message.notes else -1)
        else:
            self._works.append(self._append(message))
            self.is_whole &= len(self._works) < _MOST_BATCHES and self._works[-1] < _MOST_BYTES

    def work(self, number: int) -> Work:
        """Read a batch back, with its notes if it is finished. Raises `OSError` if it is lost."""
        if number == self.before:
            return wire.parse(self._frame_at(0), Work)
        work = wire.parse(self._frame_at(self._works[k := number - self.before - 1]), Work)
        if k >= len(self._answers):
            return work
        offset = self._answers[k]
        notes = wire.parse(self._frame_at(offset), Done).notes if offset >= 0 else {}
        return work._replace(notes=notes)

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
