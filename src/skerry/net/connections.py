"""Making links. Both ends prove who they are before anything else is read.

Nothing here blocks on one peer. So a stranger can make nobody wait, and each handshake has a budget
of bytes, of steps and of time.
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
from functools import partial
from typing import Generic, TypeVar

from skerry.net import seal, tls
from skerry.net.channel import Channel
from skerry.net.records import Records
from skerry.net.tethers import waiting_on
from skerry.net.tls import Credentials
from skerry.net.wire import Garbled
from skerry.system import watchdog
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Ticker, Watchdog
from skerry.units import KiB

_T = TypeVar("_T")

Address = tuple[str, int] | str  # TCP, or a Unix socket in the abstract namespace

# Credentials, or else a secret that only the two ends have, which is far cheaper to prove.
Proof = Credentials | bytes

# One end's part in opening a link. It writes to the socket itself, yields how many bytes it needs
# next and is sent exactly those. It returns the link, or raises `OSError`. The listener starts.
Handshake = Callable[[socket.socket], Generator[int, bytes, _T]]

# An acceptor that is being flooded drops its oldest callers, who see one of these and call again.
DROPPED = ConnectionResetError, BrokenPipeError

_MOST_PENDING = 512
_BACKLOG = 4096
# A true handshake takes under 4 KiB, in about 20 steps. Each step costs far more than a byte does.
_MOST_BYTES, _MOST_STEPS = 32 * KiB, 64
_LONGEST_HANDSHAKE = 30.0  # seconds, after which the caller is dropped
_TURN = 32  # callers who are dealt with before an acceptor lets its thread do other work
_SLOWEST_HANDSHAKE = 3  # times a caller's patience
_ADDRESS_LASTS = 300.0  # seconds
_addresses: dict[str, tuple[str, float]] = {}


def listen(host: str, ports: range | None = None) -> socket.socket:
    """A TCP listener on any free port of `ports`, or of the system's choice."""
    if not ports:
        return socket.create_server((host, 0), backlog=_BACKLOG)
    start = int.from_bytes(os.urandom(4))
    for step in range(len(ports)):
        try:
            port = ports[(start + step) % len(ports)]
            return socket.create_server((host, port), backlog=_BACKLOG)
        except OSError as error:
            if error.errno not in (errno.EADDRINUSE, errno.EACCES):  # No other port would do.
                raise
    raise OSError(f"no port from {ports[0]} to {ports[-1]} is free on {host}")


def address_of(host: str) -> str:
    """A host's address, or its name if it has none. It is remembered, as a look-up may be slow."""
    now = time.monotonic()
    address, expires = _addresses.get(host, (host, now))
    if now >= expires:
        with contextlib.suppress(OSError, UnicodeError):
            address = socket.gethostbyname(host)
        _addresses[host] = address, now + _ADDRESS_LASTS
    return address


def needs_no_look_up(host: str) -> bool:
    """Whether `address_of` would answer at once."""
    is_numeric = host.count(".") == 3 and host.replace(".", "").isdigit()
    return is_numeric or time.monotonic() < _addresses.get(host, (host, 0.0))[1]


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
        self._bytes_left, self._steps_left = _MOST_BYTES, _MOST_STEPS
        self.watchdog = Watchdog(_LONGEST_HANDSHAKE)  # It is never fed.

    def advance(self) -> _T | None:
        """Call it whenever `sock` is readable. It returns the link once both ends are proved."""
        while True:
            if self._wanted > self._bytes_left or not self._steps_left:
                raise Garbled("the handshake is longer than any of ours")
            try:
                data = self.sock.recv(self._wanted - len(self._got))
            except BlockingIOError:
                return None
            if not data:
                raise ConnectionResetError("the other end hung up during authentication")
            self._got += data
            if len(self._got) == self._wanted:
                self._bytes_left -= self._wanted
                self._steps_left -= 1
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
        self._poller, self._is_open = select.epoll(), True
        self._attendant: threading.Thread | None = None
        self._ticker = Ticker()
        for sock in listeners:
            sock.setblocking(False)
            self._poller.register(sock, select.EPOLLIN)

    def fileno(self) -> int:
        return self._poller.fileno()

    def admit(self, within: float | None = 0) -> Iterator[_T]:
        """The links of those who have just proved themselves. It returns soon, whatever is sent."""
        if self._ticker.tick():
            for fd in [fd for fd, opening in self._pending.items() if opening.watchdog.expired()]:
                self._forget(fd).close()
        for fd, _ in self._poller.poll(within, _TURN):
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

    def attend(self, welcome: Callable[[_T], object]) -> None:
        """Admit callers from a thread, so that strangers cannot fill the kernel's queue."""

        def admit_until_closed() -> None:
            while self._is_open:
                for link in self.admit(within=TICK if self._pending else None):
                    with contextlib.suppress(RuntimeError):  # no thread can be started just now
                        welcome(link)

        self._attendant = in_background(admit_until_closed)

    def close(self) -> None:
        """Stop listening. Links that were admitted stay open."""
        self._is_open = False
        if attendant := self._attendant:
            for sock in self._listeners.values():
                sock.shutdown(socket.SHUT_RDWR)  # which wakes the thread
            attendant.join()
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


def acceptor(listeners: Sequence[socket.socket], proof: Proof) -> Acceptor[Channel]:
    """Accepts channels from anyone whose credentials have the same authority, or has the secret."""

    def handshake(sock: socket.socket) -> Generator[int, bytes, Channel]:
        if isinstance(proof, Credentials):
            return Channel(sock, (yield from tls.accept(proof, sock)))
        opened = yield from seal.accept(proof, 1, sock)
        return Channel(sock, Records(opened.key, is_server=True, peer=""))

    return Acceptor(listeners, handshake)


def serve_each(listener: socket.socket, proof: Proof, serve: Callable[[Channel], None]) -> None:
    """Give each caller a thread, which ends quietly if the link breaks."""

    def serve_and_close(channel: Channel) -> None:
        with channel.sock, contextlib.suppress(OSError):
            serve(channel)

    acceptor([listener], proof).attend(partial(in_background, serve_and_close))


def calling(proof: Proof, name: str) -> Handshake[Channel]:
    """The caller's part in opening a channel to a listener that must prove to be `name`."""

    def handshake(sock: socket.socket) -> Generator[int, bytes, Channel]:
        if isinstance(proof, Credentials):
            return Channel(sock, (yield from tls.call(proof, name, sock)))
        opened = yield from seal.call(proof, 0, 1, sock)
        return Channel(sock, Records(opened.key, is_server=False, peer=name))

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


def connect(address: Address, proof: Proof, name: str, patience: float) -> Channel:
    """Call one listener and wait. Raises `PermissionError` if it has another secret or name."""
    return dial(address, calling(proof, name), patience)


def dial(address: Address, handshake: Handshake[_T], patience: float) -> _T:
    """`patience` limits silence. A listener that a crowd is calling takes each step slowly, but
    it does take them, so the whole handshake may last several times as long."""
    deadline, in_all = Watchdog(patience), Watchdog(_SLOWEST_HANDSHAKE * patience)
    while True:
        connector, has_spoken = Connector(address, handshake), False
        try:
            with waiting_on(connector.sock):
                while (link := connector.advance()) is None:
                    if deadline.expired(alive=not in_all.expired() and has_spoken):
                        raise deadline.error()
                    has_spoken = is_readable(connector.sock, deadline.remaining())
            return link
        except BaseException as error:
            connector.sock.close()
            if not isinstance(error, DROPPED) or deadline.expired():
                raise
        time.sleep(0.01)
