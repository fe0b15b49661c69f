"""Keeping what a worker has sent, so that a lost peer's successor can be sent it all again.

This is sender-based message logging. A worker's messages follow from its instructions and from what
it receives, so a successor that is given both repeats them exactly. The others need not go back.
"""

import contextlib
import os
import select
import socket
import struct
import tempfile
import threading
from array import array

import google_crc32c
import numpy as np

from skerry.errors import MeshError
from skerry.net.link import RECORD_HEADER, RemoteLink
from skerry.net.seal import RECORD, Opened, Seal, Tally
from skerry.net.transport import Tag
from skerry.units import KiB

_CHECKSUM = struct.Struct("<I")
_LEAST_CHARGE = 4 * KiB  # for a record, which also takes a place in an index in memory
_REFUSED = Tally(-1)


class MessageLog:
    """One worker's records, in a file with no name. The caller holds `lock`."""

    def __init__(self, folder: str | None, budget: int) -> None:
        """With no folder it is empty, and cannot serve a successor."""
        self.lock = threading.RLock()
        self.is_whole = folder is not None  # it has everything that has been sent
        # While a step runs only for its effect, which no successor repeats: its batch. Otherwise 0.
        self.effect_of = 0
        self.readers, self._end, self._budget = 0, 0, budget
        if folder is not None:
            self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115

    def append(self, header: bytes, record: np.ndarray) -> int:
        """Returns where it is. Raises `OSError` if the disk is full."""
        checksum = _CHECKSUM.pack(google_crc32c.extend(google_crc32c.value(header), record))
        offset, size = self._end, _CHECKSUM.size + len(header) + len(record)
        if os.pwritev(self._file.fileno(), [checksum, header, record.data], offset) != size:
            raise OSError("the disk is full")
        self._end, self._budget = offset + size, self._budget - max(size, _LEAST_CHARGE)
        return offset

    @property
    def is_full(self) -> bool:
        return self._budget < 0

    def read(self, offset: int) -> tuple[bytes, np.ndarray]:
        front = os.pread(self._file.fileno(), _CHECKSUM.size + RECORD_HEADER.size, offset)
        header = front[_CHECKSUM.size :]
        size = min(RECORD, RECORD_HEADER.unpack(header)[-1])
        record = np.frombuffer(os.pread(self._file.fileno(), size, offset + len(front)), np.uint8)
        if _CHECKSUM.unpack_from(front)[0] != google_crc32c.extend(
            google_crc32c.value(header), record
        ):
            raise OSError("the log of messages is damaged")
        return header, record

    def discard(self) -> None:
        """Log nothing more, and free the disk once no successor is being served."""
        with self.lock:
            self.is_whole = False
            if not self.readers and self._end:
                self._file.truncate(0)
                self._end = 0


class LoggedLink(RemoteLink):
    """A link that can be opened again by the peer's successor, who starts from the beginning."""

    def __init__(self, rank: int, peer: int, encrypt: bool, log: MessageLog) -> None:
        super().__init__(rank, peer, encrypt)
        self._log, self._offsets, self._effects = log, array("q"), array("q")
        self._repeated_batch = 0  # the last that the peer repeats, if it is a successor
        self._received = Tally()
        self._was_opened = False
        self._resending: object | None = None  # while a thread has the sending side
        # In a successor: what the peer had from the lost worker, and how much has been made again.
        self._delivered = self._repeated = Tally()

    def hang_up(self, repeated: int) -> Tally:
        """A successor is calling. Returns what it need not send."""
        if self._was_opened and not self._log.is_whole:
            return _REFUSED
        self._repeated_batch = repeated
        self._unfilled.clear()
        self.sock = self.connector = None
        return self._received

    def open(self, opened: Opened) -> None:
        if opened.delivered == _REFUSED:
            raise MeshError(f"rank {self.peer} no longer has the messages that it sent")
        super().open(opened)
        self._delivered = opened.delivered
        if self._was_opened:
            self._outgoing.clear()
            self._unsealed.clear()
            self._log.readers += 1
            self._resending = self._out
            threading.Thread(target=self._resend, args=(opened, self._out), daemon=True).start()
        self._was_opened = True

    def offer(self, tag: Tag, data: np.ndarray) -> bool:
        """An offer may be taken back, and nothing can be taken back from a log."""
        is_plain = not (self._log.is_whole or self._resending) and self._repeated == self._delivered
        return is_plain and super().offer(tag, data)

    def send(self) -> None:
        while self._unsealed and self._repeated.records < self._delivered.records:
            self._repeated = self._repeated.after(self._unsealed.popleft()[1])
            # The lost worker may have sent stand-ins for values that it failed to compute.
            if self._repeated.records == self._delivered.records != 0 and (
                self._repeated != self._delivered
            ):
                raise MeshError(f"the lost worker had sent rank {self.peer} other values")
        super().send()

    def _queue(self, header: bytes, record: np.ndarray) -> None:
        if self._log.is_whole or self._resending:
            try:
                self._offsets.append(self._log.append(header, record))
                self._effects.append(self._log.effect_of)
            except OSError as error:
                if self._resending:
                    raise MeshError(f"a message could not be logged: {error}") from None
                self._log.discard()
            if self._log.is_full:
                self._log.discard()
        if not self._resending:
            super()._queue(header, record)

    def _arrived(self, record: np.ndarray) -> None:
        if not self._log.effect_of:
            self._received = self._received.after(record)

    def _resend(self, opened: Opened, seal: Seal) -> None:
        """The worker itself may be computing, or idle. It gets the link back at the log's end."""
        log, poller, sent = self._log, select.poll(), 0
        poller.register(opened.sock, select.POLLOUT)
        try:
            while (offset := self._next_offset(seal, sent)) is not None:
                sent += 1
                if 0 < self._effects[sent - 1] <= self._repeated_batch:
                    continue
                header, record = log.read(offset)
                for buffer in (header, *seal.wrap(record)):
                    rest = memoryview(buffer)
                    while rest and poller.poll():
                        with contextlib.suppress(BlockingIOError):
                            rest = rest[opened.sock.send(rest) :]
        except (OSError, struct.error):  # the successor sees its link end, and reports that
            with contextlib.suppress(OSError):
                opened.sock.shutdown(socket.SHUT_RDWR)
        finally:
            with log.lock:
                log.readers -= 1
                if not log.is_whole:
                    log.discard()

    def _next_offset(self, seal: Seal, sent: int) -> int | None:
        with self._log.lock:
            if self._resending is not seal:
                return None  # the successor has called again
            if sent < len(self._offsets):
                return self._offsets[sent]
            self._resending = None
            return None
