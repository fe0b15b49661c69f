"""Making links. Both ends prove who they are before anything else is read.

Nothing here blocks on one peer. So a stranger can make nobody wait, and can hold only a bounded
amount of memory.
"""

import contextlib
import errno
import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from typing import Generic, TypeVar

from skerry.net import tls, watchdog
from skerry.net.channel import Channel
from skerry.net.tls import Credentials
from skerry.net.watchdog import Ticker, Watchdog

_T = TypeVar("_T")

Address = tuple[str, int] | str  # TCP, or a Unix socket in the abstract namespace

# One end's part in opening a link. It writes to the socket itself, yields how many bytes it needs
# next and is sent exactly those. It returns the link, or raises `OSError`. The listener starts.
Handshake = Callable[[socket.socket], Generator[int, bytes, _T]]

# An acceptor that is being flooded drops its oldest callers, who see one of these and call again.
DROPPED = ConnectionResetError, BrokenPipeError

_MOST_PENDING = 512
_BACKLOG = 4096


def listen(host: str, ports: range | None = None) -> socket.socket:
    """A TCP listener on any free port of `ports`, or of the system's choice."""
    if not ports:
        return socket.create_server((host, 0), backlog=_BACKLOG)
    start = int.from_bytes(os.urandom(4))
    for step in range(len(ports)):
        with contextlib.suppress(OSError):
            port = ports[(start + step) % len(ports)]
            return socket.create_server((host, port), backlog=_BACKLOG)
    raise OSError(f"no port from {ports[0]} to {ports[-1]} is free on {host}")


def listen_locally() -> socket.socket:
    """A listener that only this machine can reach."""
    name = f"\0skerry-{os.urandom(12).hex()}"
    return socket.create_server(name, family=socket.AF_UNIX, backlog=_BACKLOG)


class _Opening(Generic[_T]):
    """A handshake that is under way."""

    def __init__(self, sock: socket.socket, handshake: Handshake[_T]) -> None:
        sock.setblocking(False)
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            watchdog.retry_often(sock)
        self.sock, self._steps, self._got = sock, handshake(sock), b""
        self._wanted = next(self._steps)

    def advance(self) -> _T | None:
        """Call it whenever `sock` is readable. It returns the link once both ends are proved."""
        while True:
            try:
                data = self.sock.recv(self._wanted - len(self._got))
            except BlockingIOError:
                return None
            if not data:
                raise ConnectionResetError("the other end hung up during authentication")
            self._got += data
            if len(self._got) == self._wanted:
                try:
                    self._wanted, self._got = self._steps.send(self._got), b""
                except StopIteration as end:
                    return end.value


class Connector(_Opening[_T]):
    """A connection that is being made."""

    def __init__(self, address: Address, handshake: Handshake[_T]) -> None:
        is_local = isinstance(address, str)
        super().__init__(socket.socket(socket.AF_UNIX if is_local else socket.AF_INET), handshake)
        while (code := self.sock.connect_ex(address)) == errno.EAGAIN and is_local:
            time.sleep(0.01)  # its queue is full; if it is also stopped, its agent will say so
        if code not in (0, errno.EINPROGRESS):
            self.sock.close()
            raise OSError(code, os.strerror(code))


class Acceptor(Generic[_T]):
    """Accepts connections. Poll it like a socket and then call `admit`, or else call `attend`."""

    def __init__(self, listeners: Sequence[socket.socket], handshake: Handshake[_T]) -> None:
        self._handshake = handshake
        self._listeners = {sock.fileno(): sock for sock in listeners}
        self._pending: dict[int, _Opening[_T]] = {}
        self._poller = select.epoll()
        self._attendant: tuple[threading.Thread, int] | None = None  # and a bell that ends it
        for sock in listeners:
            sock.setblocking(False)
            self._poller.register(sock, select.EPOLLIN)

    def fileno(self) -> int:
        return self._poller.fileno()

    def admit(self) -> Iterator[_T]:
        """The links of those who have just proved themselves."""
        for fd, _ in self._poller.poll(0):
            if fd in self._listeners:
                self._greet(self._listeners[fd])
            elif fd in self._pending:
                try:
                    link = self._pending[fd].advance()
                except OSError:
                    self._forget(fd).close()
                    continue
                if link is not None:
                    self._forget(fd)
                    yield link

    def attend(self, welcome: Callable[[_T], None]) -> None:
        """Admit callers from a thread, so that strangers cannot fill the kernel's queue."""

        def attend() -> None:
            poller = select.poll()
            poller.register(self, select.POLLIN)
            poller.register(bell, select.POLLIN)
            while bell not in dict(poller.poll()):
                for link in self.admit():
                    welcome(link)

        bell = os.eventfd(0)
        self._attendant = threading.Thread(target=attend, name="skerry-accept", daemon=True), bell
        self._attendant[0].start()

    def close(self) -> None:
        """Stop listening. Links that were admitted stay open."""
        if attendant := self._attendant:
            self._attendant, (thread, bell) = None, attendant
            os.eventfd_write(bell, 1)
            thread.join()
            os.close(bell)
        for sock in (*self._listeners.values(), *map(self._forget, list(self._pending))):
            sock.close()
        self._poller.close()

    def _greet(self, listener: socket.socket) -> None:
        for _ in range(64):
            try:
                opening = _Opening(listener.accept()[0], self._handshake)
            except OSError:
                return
            if len(self._pending) >= _MOST_PENDING:
                self._forget(next(iter(self._pending))).close()
            self._pending[opening.sock.fileno()] = opening
            self._poller.register(opening.sock, select.EPOLLIN)

    def _forget(self, fd: int) -> socket.socket:
        self._poller.unregister(fd)
        return self._pending.pop(fd).sock


def acceptor(listeners: Sequence[socket.socket], credentials: Credentials) -> Acceptor[Channel]:
    """Accepts channels from anyone whose credentials have the same authority."""

    def handshake(sock: socket.socket) -> Generator[int, bytes, Channel]:
        return Channel(sock, (yield from tls.accept(credentials, sock)))

    return Acceptor(listeners, handshake)


def calling(credentials: Credentials, name: str) -> Handshake[Channel]:
    """The caller's part in opening a channel to a listener that must prove to be `name`."""

    def handshake(sock: socket.socket) -> Generator[int, bytes, Channel]:
        return Channel(sock, (yield from tls.call(credentials, name, sock)))

    return handshake


def with_process(pid: int, name: str) -> Handshake[Channel]:
    """Either end's part on a Unix socket, where the kernel says who the other end is.

    Nothing on it leaves the machine, so it needs no TLS.
    """

    def handshake(sock: socket.socket) -> Generator[int, bytes, Channel]:
        if is_listener := bool(sock.getsockname()):
            sock.sendall(b"?")
        yield 1
        credentials = sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        if struct.unpack("iII", credentials)[0] != pid:
            raise PermissionError(f"the other end is not process {pid}")
        if not is_listener:
            sock.sendall(b"!")
        channel = Channel(sock)
        channel.peer = name
        return channel

    return handshake


def connect(address: Address, credentials: Credentials, name: str, patience: float) -> Channel:
    """Call one listener and wait. Raises `PermissionError` if it has another secret or name."""
    ((_, outcome),) = connect_each([(address, calling(credentials, name))], patience)
    if isinstance(outcome, OSError):
        raise outcome
    return outcome


def connect_each(
    calls: Sequence[tuple[Address, Handshake[_T]]],
    patience: float,
    on_tick: Callable[[], None] = lambda: None,
) -> Iterator[tuple[int, _T | OSError]]:
    """Make all the calls at once, and give each one's index and link. An error is the last."""
    ticker, deadline, poller = Ticker(), Watchdog(patience), select.poll()
    pending: dict[int, tuple[int, Connector[_T]]] = {}

    def start(index: int) -> None:
        connector = Connector(*calls[index])
        pending[connector.sock.fileno()] = index, connector
        poller.register(connector.sock, select.POLLIN)

    def finish(fd: int) -> socket.socket:
        poller.unregister(fd)
        return pending.pop(fd)[1].sock

    try:
        for index in range(len(calls)):
            start(index)
        while pending:
            for fd, _ in poller.poll(1000 * min(ticker.remaining(), deadline.remaining())):
                index, connector = pending[fd]
                try:
                    link = connector.advance()
                except DROPPED:
                    if deadline.expired():
                        raise
                    finish(fd).close()
                    time.sleep(0.01)
                    start(index)
                    continue
                if link is not None:
                    finish(fd)
                    yield index, link
            if ticker.tick():
                on_tick()
            if pending and deadline.expired():
                index, _ = next(iter(pending.values()))
                raise deadline.error()
    except OSError as error:
        yield index, error
    finally:
        for fd in list(pending):
            finish(fd).close()
