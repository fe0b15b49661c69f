"""Calls and answers over channels.

Arguments and results are MessagePack's own types. If the last argument or the result is a buffer,
such as a chunk, it follows its message as raw bytes, so that it is never copied whole.

A server says once a tick that it is still working. So a slow call is told from a lost server by
silence, and never by how long it takes.
"""

import contextlib
import errno
import socket
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, NamedTuple

from skerry.linux import is_readable
from skerry.net.channel import Channel
from skerry.net.connections import Address, acceptor, connect
from skerry.net.tls import Credentials
from skerry.net.watchdog import TICK
from skerry.net.wire import Bytes, Garbled
from skerry.units import MiB

SILENCE = 8.0  # seconds, after which a client gives a server up
_LONGEST_IDLE = 300.0  # and a server a client, who will call again if it needs to
_LONGEST_ATTACHMENT = 64 * MiB
_THREADS = 32


class Request(NamedTuple):
    method: str
    arguments: list[Any]
    attached: int | None = None  # bytes that follow, as one more argument


class Working(NamedTuple):
    pass


class Answer(NamedTuple):
    result: Any
    attached: int | None = None  # bytes that follow, which are the result


class Refusal(NamedTuple):
    code: int  # an errno, or 0
    reason: str


_FROM_A_SERVER = Working | Answer | Refusal


class Client:
    """Calls may come from several threads. Each borrows a connection."""

    def __init__(self, address: Address, credentials: Credentials, name: str) -> None:
        self._address, self._credentials, self._name = address, credentials, name
        self._idle: deque[Channel] = deque()

    def call(self, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        """Raises the `OSError` that the server's handler did. `into` is room for a buffer."""
        plain, attachment = list(arguments), None
        if plain and isinstance(plain[-1], Bytes):
            attachment = plain.pop()
        request = Request(method, plain, None if attachment is None else len(attachment))
        channel = self._borrow()
        try:
            channel.put(request, SILENCE, attachment or b"")
            while isinstance(reply := channel.take(_FROM_A_SERVER, SILENCE), Working):
                pass
            if isinstance(reply, Answer) and reply.attached is not None:
                reply = Answer(_attachment(channel, reply.attached, SILENCE, into))
        except BaseException:
            channel.close()
            raise
        self._idle.append(channel)
        if isinstance(reply, Refusal):
            raise OSError(reply.code, reply.reason) if reply.code else OSError(reply.reason)
        return reply.result

    def close(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def _borrow(self) -> Channel:
        while True:
            try:
                channel = self._idle.pop()
            except IndexError:
                return connect(self._address, self._credentials, self._name, SILENCE)
            if not is_readable(channel.sock, 0):
                return channel
            channel.close()  # the server has hung up since


class Server:
    """Answers calls on threads, from `start` until `close`.

    Args:
        handle: Is given the name that the caller has proved, the method and its arguments.
        check: Is called before each call and once a tick during it. If it raises `OSError`, the
            call is left behind.
    """

    def __init__(
        self,
        listener: socket.socket,
        credentials: Credentials,
        handle: Callable[..., Any],
        check: Callable[[], object] = lambda: None,
    ) -> None:
        self._acceptor = acceptor([listener], credentials)
        self._handle, self._check = handle, check
        self._pool = ThreadPoolExecutor(_THREADS, "skerry-call")
        self._channels: set[Channel] = set()

    def start(self) -> None:
        self._acceptor.attend(self._welcome)

    def close(self) -> None:
        self._acceptor.close()
        self._pool.shutdown(wait=False, cancel_futures=True)
        for channel in list(self._channels):
            with contextlib.suppress(OSError):
                channel.sock.shutdown(socket.SHUT_RDWR)

    def _welcome(self, channel: Channel) -> None:
        self._channels.add(channel)
        threading.Thread(target=self._serve, args=[channel], name="skerry-rpc", daemon=True).start()

    def _serve(self, channel: Channel) -> None:
        with contextlib.closing(channel), contextlib.suppress(OSError):
            while True:
                self._answer(channel, channel.take(Request, _LONGEST_IDLE))
        self._channels.discard(channel)

    def _answer(self, channel: Channel, request: Request) -> None:
        if request.attached is not None:
            request.arguments.append(_attachment(channel, request.attached, _LONGEST_IDLE))
        try:
            result = self._result(channel, request)
        except OSError as error:
            channel.put(Refusal(error.errno or 0, error.strerror or str(error)), _LONGEST_IDLE)
        except Exception as error:
            channel.put(Refusal(errno.EINVAL, f"a request was malformed: {error!r}"), _LONGEST_IDLE)
        else:
            if isinstance(result, Bytes):
                channel.put(Answer(None, len(result)), _LONGEST_IDLE, result)
            else:
                channel.put(Answer(result), _LONGEST_IDLE)

    def _result(self, channel: Channel, request: Request) -> Any:
        self._check()
        call = self._pool.submit(self._handle, channel.peer, request.method, *request.arguments)
        try:
            while not wait([call], TICK).done:
                self._check()
                channel.put(Working(), _LONGEST_IDLE)
            return call.result()
        finally:
            call.cancel()


def _attachment(
    channel: Channel, size: int, silence: float, into: memoryview | None = None
) -> Bytes:
    if not 0 <= size <= _LONGEST_ATTACHMENT:
        raise Garbled("a message was too long")
    room = into[:size] if into and len(into) >= size else bytearray(size)
    channel.take_attachment(room, silence)
    return room
