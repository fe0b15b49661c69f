"""Both ends of every link prove that they hold the mesh's secret, before anything is parsed.

    listener: nonce        dialler: identity, nonce, proof        listener: proof

The secret is new for each mesh and epoch, so a process from an earlier one cannot join.
A stranger can hold only a fixed, small amount of memory, and can make nobody wait.
"""

import contextlib
import errno
import hmac
import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from skerry.net import watchdog

Address = tuple[str, int] | str  # TCP, or a Unix socket in the abstract namespace

_NONCE, _PROOF = 16, 32
_CLAIM = struct.Struct(f"<q{_NONCE}s{_PROOF}s")
_REFUSAL = b"that is not the secret".ljust(_PROOF)
_MOST_PENDING = 512
_BACKLOG = 4096


def listen(host: str, ports: range | None = None) -> socket.socket:
    """A TCP listener on any free port of `ports`, or of the system's choice."""
    start = int.from_bytes(os.urandom(4))
    for step in range(len(ports or ())):
        with contextlib.suppress(OSError):
            assert ports
            port = ports[(start + step) % len(ports)]
            return socket.create_server((host, port), backlog=_BACKLOG)
    if ports:
        raise OSError(f"no port from {ports[0]} to {ports[-1]} is free on {host}")
    return socket.create_server((host, 0), backlog=_BACKLOG)


def _proof(secret: bytes, role: bytes, dialler: int, listener: int, nonces: bytes) -> bytes:
    return hmac.digest(secret, role + struct.pack("<qq", dialler, listener) + nonces, "sha256")


def _prepared(sock: socket.socket) -> socket.socket:
    sock.setblocking(False)
    if sock.family != socket.AF_UNIX:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        watchdog.retry_often(sock)
    return sock


def _fill(sock: socket.socket, buffer: bytearray, size: int) -> bool:
    try:
        data = sock.recv(size - len(buffer))
    except BlockingIOError:
        return False
    if not data:
        raise ConnectionResetError("the other end hung up during authentication")
    buffer += data
    return len(buffer) == size


class Acceptor:
    """Accepts connections for `identity`. Poll it like a socket, then call `admit`."""

    def __init__(self, listeners: Sequence[socket.socket], secret: bytes, identity: int) -> None:
        self._secret, self._identity = secret, identity
        self._listeners = {sock.fileno(): sock for sock in listeners}
        self._pending: dict[int, tuple[socket.socket, bytes, bytearray]] = {}
        self._poller = select.epoll()
        for sock in listeners:
            sock.setblocking(False)
            self._poller.register(sock, select.EPOLLIN)

    def fileno(self) -> int:
        return self._poller.fileno()

    def admit(self) -> Iterator[tuple[int, socket.socket]]:
        """The identities and sockets of those who have just proved themselves."""
        for fd, _ in self._poller.poll(0):
            if fd in self._listeners:
                self._greet(self._listeners[fd])
            elif fd in self._pending:
                sock = self._pending[fd][0]
                try:
                    if (identity := self._check(*self._pending[fd])) is not None:
                        yield identity, self._forget(fd)
                except OSError:
                    self._forget(sock.fileno()).close()

    def attend(self, welcome: Callable[[int, socket.socket], None]) -> None:
        """Admit callers from a thread for the rest of this process's life.

        Otherwise strangers could fill the kernel's queue while the process is busy.
        """

        def attend() -> None:
            poller = select.poll()
            poller.register(self, select.POLLIN)
            while poller.poll():
                for identity, sock in self.admit():
                    welcome(identity, sock)

        threading.Thread(target=attend, name="skerry-door", daemon=True).start()

    def _greet(self, listener: socket.socket) -> None:
        for _ in range(64):
            try:
                sock = _prepared(listener.accept()[0])
                sock.send(nonce := os.urandom(_NONCE))
            except OSError:
                return
            if len(self._pending) >= _MOST_PENDING:
                self._forget(next(iter(self._pending))).close()  # a real peer will dial again
            self._pending[sock.fileno()] = sock, nonce, bytearray()
            self._poller.register(sock, select.EPOLLIN)

    def _check(self, sock: socket.socket, nonce: bytes, buffer: bytearray) -> int | None:
        if not _fill(sock, buffer, _CLAIM.size):
            return None
        identity, theirs, proof = _CLAIM.unpack(buffer)
        terms = identity, self._identity, nonce + theirs
        if not hmac.compare_digest(proof, _proof(self._secret, b"dial", *terms)):
            sock.send(_REFUSAL)
            raise PermissionError
        sock.send(_proof(self._secret, b"door", *terms))
        return int(identity)

    def _forget(self, fd: int) -> socket.socket:
        self._poller.unregister(fd)
        return self._pending.pop(fd)[0]


class Connector:
    """A connection being made. Call `advance` whenever `sock` is readable."""

    def __init__(self, address: Address, secret: bytes, identity: int, listener: int) -> None:
        self._secret, self._identities = secret, (identity, listener)
        self._buffer, self._expected = bytearray(), b""
        family = socket.AF_UNIX if isinstance(address, str) else socket.AF_INET
        self.sock = _prepared(socket.socket(family))
        while (code := self.sock.connect_ex(address)) == errno.EAGAIN and isinstance(address, str):
            time.sleep(0.01)  # its queue is full; if it is also stopped, its host will say so
        if code not in (0, errno.EINPROGRESS):
            self.sock.close()
            raise OSError(code, os.strerror(code))

    def advance(self) -> bool:
        """Whether both ends are now proved. Raises `OSError` if they never will be."""
        if not _fill(self.sock, self._buffer, _PROOF if self._expected else _NONCE):
            return False
        if self._expected:
            if self._buffer == _REFUSAL:
                raise PermissionError("the listener holds another secret")
            if not hmac.compare_digest(self._buffer, self._expected):
                raise ConnectionError("the listener did not prove that it holds the secret")
            return True
        own = os.urandom(_NONCE)
        terms = *self._identities, bytes(self._buffer) + own
        self.sock.send(_CLAIM.pack(terms[0], own, _proof(self._secret, b"dial", *terms)))
        self._buffer, self._expected = bytearray(), _proof(self._secret, b"door", *terms)
        return False


def call(
    address: Address, secret: bytes, identity: int, listener: int, patience: float
) -> socket.socket:
    """Connector and wait. The socket that is returned does not block."""
    give_up = time.monotonic() + patience
    while True:
        dial, poller = Connector(address, secret, identity, listener), select.poll()
        poller.register(dial.sock, select.POLLIN)
        try:
            while poller.poll(1000 * max(0.0, give_up - time.monotonic())):
                if dial.advance():
                    return dial.sock
            raise TimeoutError(f"no answer for {patience:g} s")
        except BaseException as error:
            dial.sock.close()
            # A door that is being flooded drops its oldest callers, who call again.
            if not isinstance(error, ConnectionResetError) or time.monotonic() > give_up:
                raise
            time.sleep(0.05)
