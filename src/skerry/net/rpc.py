"""Calls and answers over channels.

Arguments and results are MessagePack's own types. If the last argument or the result is a buffer,
such as a chunk, it follows its message as raw bytes, so that it is never copied. A handler is given
it as a view of one of the `rooms`.

A server says once a tick that it is still working. So a slow call is told from a lost server by
silence, and never by how long it takes.
"""

import contextlib
import errno
import random
import socket
import time
from collections import deque
from collections.abc import Callable, Container, Sequence
from concurrent.futures import wait
from functools import partial
from typing import Any, NamedTuple

from skerry.net import rooms
from skerry.net.channel import Channel
from skerry.net.connections import DROPPED, Address, acceptor, connect
from skerry.net.quotas import Account, Limits
from skerry.net.tethers import waiting_on
from skerry.net.tls import Credentials
from skerry.net.wire import Bytes, Garbled, frame, parse
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Watchdog

SILENCE = 8.0  # seconds, after which a client gives a server up
_LONGEST_IDLE = 300.0  # and a server a client, who will call again if it needs to
_GREETING, _LONGEST_QUEUE = 0.03, 13.0  # seconds for a busy server to admit one client, and a crowd
_OBJECT = 80  # bytes of memory, for what a message can say in as little as one
_ASCII = bytes(range(128))  # in MessagePack, none of these starts an object of its own


class Pieces(NamedTuple):
    """Contiguous buffers that are sent from where they lie, and arrive as one."""

    buffers: Sequence[Bytes]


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


class _AlwaysDropped(ConnectionError, TimeoutError):
    """It has cost as long as a silence, and callers see to it that those do not add up."""


_FROM_A_SERVER = Working | Answer | Refusal


class Client:
    """Calls may come from several threads. Each borrows a connection.

    `crowd` is how many clients may call the server at the same moment. It greets them in turn, and
    those at the back of the queue hear nothing until then, so they allow for that. `patience` is
    for a server that cannot be done without, and counts if it is longer than `SILENCE`.
    """

    def __init__(
        self,
        address: Address,
        credentials: Credentials,
        name: str,
        crowd: int = 0,
        patience: float = 0.0,
    ) -> None:
        self._silence = max(SILENCE, patience)
        self._greeting = max(SILENCE + min(crowd * _GREETING, _LONGEST_QUEUE), patience)
        self._address, self._credentials, self._name = address, credentials, name
        self._idle: deque[Channel] = deque()

    def call(self, method: str, *arguments: Any, into: rooms.Room = None) -> Any:
        """Raises the `OSError` that the server's handler did. `into` is room for a buffer."""
        request, attached = Request(method, list(arguments)), list[memoryview]()
        if arguments and isinstance(arguments[-1], Bytes | Pieces):
            attached = _flat(request.arguments.pop())
            request = request._replace(attached=sum(map(len, attached)))
        channel, reply = self._send(frame(request), attached)
        try:
            with waiting_on(channel.sock):
                while isinstance(reply, Working):
                    reply = channel.take(_FROM_A_SERVER, self._silence)
                if isinstance(reply, Answer) and reply.attached is not None:
                    size, into = _checked(reply.attached, Limits().attachment), rooms.of(into)
                    room = into[:size] if into and len(into) >= size else bytearray(size)
                    channel.take_attachment(room, self._silence)
                    reply = Answer(room)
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

    def _send(self, framed: Bytes, attached: list[memoryview]) -> tuple[Channel, Any]:
        """A link that has taken a request, and the first word on it.

        A server hangs up on a caller's idle links, and on new ones, while that caller has too many.
        It has then done nothing. One that has died refuses the next link, which ends this.
        """
        waiting, pause = Watchdog(self._greeting, blocking=self._greeting), 0.01
        while True:
            channel = self._borrow()
            try:
                with waiting_on(channel.sock):
                    channel.put_frame(framed, self._silence, attached, listening=True)
                    return channel, channel.take(_FROM_A_SERVER, self._silence)
            except BaseException as error:
                channel.close()
                if not isinstance(error, DROPPED):
                    raise
                if waiting.expired():
                    raise _AlwaysDropped(f"it keeps hanging up: {error}") from None
            time.sleep(random.uniform(0, pause := min(2 * pause, TICK)))

    def _borrow(self) -> Channel:
        while True:
            try:
                channel = self._idle.pop()
            except IndexError:
                return connect(self._address, self._credentials, self._name, self._greeting)
            if not is_readable(channel.sock, 0):
                return channel
            channel.close()  # the server has hung up since


class Server:
    """Answers calls on threads, until it is closed.

    Args:
        handle: Is given the name that the caller has proved, the method and its arguments.
        check: Is called before each call and once a tick during it. If it raises `OSError`, the
            call is left behind.
        limits: Says what the caller of that name may take, over all its links.
        relayed: The methods that call other servers. They have threads of their own, or two
            servers could each fill all their threads with calls that wait for the other.
    """

    def __init__(
        self,
        listener: socket.socket,
        credentials: Credentials,
        handle: Callable[..., Any],
        check: Callable[[], object] = lambda: None,
        limits: Callable[[str], Limits] = lambda _: Limits(),
        relayed: Container[str] = (),
    ) -> None:
        self._acceptor = acceptor([listener], credentials)
        self._handle, self._check, self._limits = handle, check, limits
        self._relayed = relayed
        self._accounts: dict[str, Account] = {}
        self._acceptor.attend(self._welcome)

    def close(self) -> None:
        self._acceptor.close()
        for account in self._accounts.values():
            for pool in account.pool, account.relays:
                pool.shutdown(wait=False, cancel_futures=True)
            for channel in list(account.links):
                channel.hang_up()

    def _welcome(self, channel: Channel) -> None:
        """A caller with too many links loses the one that has been idle longest, or this one."""
        if (account := self._accounts.get(channel.peer)) is None:
            account = self._accounts[channel.peer] = Account(self._limits(channel.peer))
        if len(account.links) >= account.limits.links:
            spare = next((x for x in list(account.idle) if account.idle.pop(x, False)), None)
            if spare is None:
                channel.close()
                return
            spare.hang_up()
        account.links.add(channel)
        in_background(self._serve, channel, account)

    def _serve(self, channel: Channel, account: Account) -> None:
        with contextlib.closing(channel), contextlib.suppress(OSError):
            while True:
                account.idle[channel] = True
                length = channel.next_length(_LONGEST_IDLE)
                if not account.idle.pop(channel, False):
                    break
                self._answer(channel, account, _checked(length, account.limits.message))
        account.idle.pop(channel, None)
        account.links.discard(channel)

    def _answer(self, channel: Channel, account: Account, length: int) -> None:
        """Each part of a call is paid for before it is taken in, and until it is let go."""
        limits = account.limits
        tick = partial(channel.put, Working(), limits.silence)
        with contextlib.ExitStack() as leaving:
            with contextlib.ExitStack() as working:
                working.enter_context(account.requests.spending(_OBJECT * length, tick))
                request = _request(channel, length, limits)
                if request.attached is not None:
                    size = _checked(request.attached, limits.attachment)
                    working.enter_context(account.requests.spending(size, tick))
                    request.arguments.append(rooms.take(size))
                    channel.take_attachment(request.arguments[-1], limits.silence)
                working.enter_context(account.calls.spending(1, tick))
                framed, data = self._reply(channel.peer, account, request, tick)
                del request
                size = len(framed) + sum(map(len, data))
                leaving.enter_context(account.answers.spending(size, tick))
            channel.put_frame(framed, limits.silence, data)

    def _reply(
        self, caller: str, account: Account, request: Request, tick: Callable[[], None]
    ) -> tuple[Bytes, list[memoryview]]:
        """A framed message, and the bytes that follow it."""
        try:
            self._check()
            pool = account.relays if request.method in self._relayed else account.pool
            call = pool.submit(self._handle, caller, request.method, *request.arguments)
            try:
                while not wait([call], TICK).done:
                    self._check()
                    try:
                        tick()
                    except OSError:  # a caller that hangs up still pays for what is running
                        if call.cancel():
                            raise
                result = call.result()
            finally:
                call.cancel()
            if isinstance(result, Bytes | Pieces):
                data = _flat(result)
                return frame(Answer(None, sum(map(len, data)))), data
        except OSError as error:
            return frame(Refusal(error.errno or 0, error.strerror or str(error))), []
        except Exception as error:
            return frame(Refusal(errno.EINVAL, f"a request was malformed: {error!r}")), []
        return frame(Answer(result)), []


def _request(channel: Channel, length: int, limits: Limits) -> Any:
    """One that would take far more memory when decoded than it does as bytes is refused."""
    channel.take_attachment(framed := bytearray(length), limits.silence)
    _checked(_swollen(framed), limits.memory)
    return parse(framed, Request)


def _swollen(framed: bytearray) -> int:
    return _OBJECT * len(framed.translate(None, _ASCII))


def _checked(size: int, most: float) -> int:
    if not 0 <= size <= most:
        raise Garbled("a message was too long")
    return size


def _flat(data: Bytes | Pieces) -> list[memoryview]:
    views = [memoryview(x) for x in (data.buffers if isinstance(data, Pieces) else [data])]
    return [view.cast("B") for view in views if view.nbytes]
