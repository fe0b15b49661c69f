"""Typed messages over a socket: sealed, or bare between processes of one machine."""

import contextlib
import os
import select
import socket
import weakref
from collections import deque
from collections.abc import Iterable
from typing import Any

from skerry.net import records, rooms, wire
from skerry.net.records import Records
from skerry.net.wire import Bytes, Garbled
from skerry.system.linux import is_readable
from skerry.system.watchdog import Watchdog
from skerry.units import KiB

_SHORT_READ = 64 * KiB  # a longer one costs more to allocate than a short message does to read
_LONG_READ = 256 * KiB


class Channel:
    """Raises `OSError` once the other end is gone or garbled.

    A loop that polls many sockets uses `send`, `flush` and `receive`, which block only if the
    socket does. A thread that has one uses `put` and `take`, which wait for a limited silence.
    """

    def __init__(self, sock: socket.socket, sealing: Records | None = None) -> None:
        self.sock, self._records = sock, sealing
        self.peer = sealing.peer if sealing else ""  # the name that the other end has proved
        self._queued: deque[memoryview] = deque()
        self._leaving = memoryview(b"")  # ready for the socket
        self._unread, self._read_size = bytearray(), _SHORT_READ
        self._sealed = bytearray()  # the start of a record that has yet to arrive whole
        self._garbled = ""
        self._arrived = 0  # bytes of the next message, when `is_streaming` was last asked
        _open.add(self)

    @property
    def unsent(self) -> bool:
        return bool(self._leaving or self._queued)

    def is_streaming(self) -> bool:
        """Whether a message that was arriving when this was last asked has grown since."""
        before, self._arrived = self._arrived, len(self._unread) + len(self._sealed)
        return 0 < before < self._arrived

    def send(self, framed: Bytes) -> None:
        """It takes a `wire.frame`, so that a message for many is encoded once."""
        self._queued.append(memoryview(framed))
        self.flush()

    def flush(self) -> None:
        while self._leaving or self._queued:
            if not self._leaving:
                self._leaving = self._next_piece()
            try:
                self._leaving = self._leaving[self.sock.send(self._leaving) :]
            except BlockingIOError:
                return
        self._leaving = memoryview(b"")  # an empty view would keep its message alive

    def receive(self, expected: Any) -> list[Any]:
        """Read once, and return the messages that are now whole. Each has an `expected` type."""
        self._read()
        messages = []
        while (message := self._next_message(expected)) is not None:
            messages.append(message)
        return messages

    def put(self, message: object, silence: float) -> None:
        self.put_frame(wire.frame(message), silence)

    def put_frame(
        self, framed: Bytes, silence: float, attached: Iterable[Bytes] = (), listening: bool = False
    ) -> None:
        """Send a message, and then raw bytes, whose length the message must give.

        With `listening`, the other end may take its time for as long as it says anything.
        """
        self._queued += [memoryview(part) for part in (framed, *attached) if len(part)]
        self.flush()
        while self.unsent:
            Watchdog(silence).wait(self.sock, select.POLLOUT | select.POLLIN * listening)
            if listening:
                self._read()
            self.flush()

    def next_length(self, silence: float) -> int:
        """Wait for the start of a message, and say how long it will be."""
        while len(self._unread) < wire.HEADER:
            self._await_more(silence)
        return wire.length_of(self._unread)

    def take(self, expected: Any, silence: float) -> Any:
        while (message := self._next_message(expected)) is None:
            self._await_more(silence)
        return message

    def take_attachment(self, into: Bytes, silence: float) -> None:
        rest = memoryview(into)
        while rest:
            if not self._unread and len(rest) > _SHORT_READ and not self._garbled:
                rest = self._open_into(rest, silence)
            if rest and not self._unread:
                self._await_more(silence)
            count = min(len(rest), len(self._unread))
            rest[:count] = memoryview(self._unread)[:count]
            del self._unread[:count]
            rest = rest[count:]

    def hang_up(self) -> None:
        """End the link, and wake any thread that is waiting on it. That thread should `close`."""
        with contextlib.suppress(OSError):
            self.sock.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.sock.close()

    def _await_more(self, silence: float) -> None:
        Watchdog(silence).wait(self.sock)
        self._read()

    def _open_into(self, rest: memoryview, silence: float) -> memoryview:
        """Open records straight into `rest`, for as long as they fit. Gives what is left of it."""
        if self._records is None:
            return rest
        room, held = rooms.take(records.LONGEST + records.HEADER), len(self._sealed)
        room[:held] = self._sealed
        try:
            while rest:
                held = self._fill(room[: records.HEADER], held, records.HEADER, silence)
                end, plain = records.lengths_of(room)
                if plain > len(rest):
                    break
                held = self._fill(room[: end + records.HEADER], held, end, silence)
                self._records.open(room[:end], rest[:plain])
                room[: held - end] = room[end:held]
                held, rest = held - end, rest[plain:]
        except OSError as error:  # Its place in the stream is lost.
            self._garbled = str(error)
            raise
        self._sealed[:] = room[:held]
        return rest

    def _fill(self, room: memoryview, held: int, least: int, silence: float) -> int:
        """Read until `room` holds so many bytes. Gives how many it does."""
        silent = Watchdog(silence)
        while held < least:
            try:
                if not (count := self.sock.recv_into(room[held:], 0, socket.MSG_DONTWAIT)):
                    raise ConnectionResetError("it closed the connection")
                held += count
                silent.feed()
            except BlockingIOError:
                if silent.expired():
                    raise silent.error() from None
                self._wait_for(least - held, silent.remaining())
        return held

    def _wait_for(self, count: int, within: float) -> None:
        """To be woken for each packet would cost more than all else on a slow link."""
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, count)
        try:
            is_readable(self.sock, within)
        finally:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)

    def _next_piece(self) -> memoryview:
        return self._records.seal(self._queued) if self._records else self._queued.popleft()

    def _read(self) -> None:
        if self._garbled:
            raise Garbled(self._garbled)
        try:
            data = self.sock.recv(self._read_size)
        except BlockingIOError:
            return
        if not data:
            raise ConnectionResetError("it closed the connection")
        self._read_size = _SHORT_READ if len(data) < _SHORT_READ else _LONG_READ
        if self._records is None:
            self._unread += data
            return
        self._sealed += data
        try:
            self._open_whole(self._records)
        except Garbled as error:
            self._garbled = str(error)
            raise

    def _open_whole(self, sealing: Records) -> None:
        sealed = self._sealed
        while len(sealed) >= records.HEADER:
            end, length = records.lengths_of(sealed)
            if len(sealed) < end:
                return
            sealing.open(memoryview(sealed)[:end], plain := bytearray(length))
            self._unread += plain
            del sealed[:end]

    def _next_message(self, expected: Any) -> Any:
        unread = self._unread
        try:
            if len(unread) < wire.HEADER or len(unread) < (end := wire.length_of(unread)):
                return None
            message = wire.parse(memoryview(unread)[:end], expected)
        except Garbled as error:
            self._garbled = str(error)
            raise
        del unread[:end]
        self._arrived = 0
        return message


def _close_copies() -> None:
    """A link closes when its process dies, and a forked child must not keep it open."""
    for channel in list(_open):
        channel.close()


_open: weakref.WeakSet[Channel] = weakref.WeakSet()
os.register_at_fork(after_in_child=_close_copies)
