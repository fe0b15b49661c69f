"""Both ends of every link prove that they hold the mesh's secret, before anything is parsed.

    listener: nonce        dialler: identity, nonce, proof        listener: proof

The secret is new for each mesh and epoch, so a process from an earlier one cannot join.
Nothing here blocks, and a stranger can hold only a fixed, small amount of memory.
"""

import errno
import hmac
import os
import select
import socket
import struct
from collections.abc import Iterator, Sequence

Address = tuple[str, int] | str  # TCP, or a Unix socket in the abstract namespace

_NONCE, _PROOF = 16, 32
_CLAIM = struct.Struct(f"<q{_NONCE}s{_PROOF}s")
_MOST_PENDING = 2048


def _proof(secret: bytes, role: bytes, dialler: int, listener: int, nonces: bytes) -> bytes:
    return hmac.digest(secret, role + struct.pack("<qq", dialler, listener) + nonces, "sha256")


def _prepared(sock: socket.socket) -> socket.socket:
    sock.setblocking(False)
    if sock.family != socket.AF_UNIX:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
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


class Door:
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
            raise PermissionError
        sock.send(_proof(self._secret, b"door", *terms))
        return int(identity)

    def _forget(self, fd: int) -> socket.socket:
        self._poller.unregister(fd)
        return self._pending.pop(fd)[0]


class Dial:
    """A connection being made. Call `advance` whenever `sock` is readable."""

    def __init__(self, address: Address, secret: bytes, identity: int, listener: int) -> None:
        self._secret, self._identities = secret, (identity, listener)
        self._buffer, self._expected = bytearray(), b""
        family = socket.AF_UNIX if isinstance(address, str) else socket.AF_INET
        self.sock = _prepared(socket.socket(family))
        if (code := self.sock.connect_ex(address)) not in (0, errno.EINPROGRESS):
            self.sock.close()
            raise OSError(code, os.strerror(code))

    def advance(self) -> bool:
        """Whether both ends are now proved. Raises `OSError` if they never will be."""
        if not _fill(self.sock, self._buffer, _PROOF if self._expected else _NONCE):
            return False
        if self._expected:
            if not hmac.compare_digest(self._buffer, self._expected):
                raise PermissionError("the listener does not hold this mesh's secret")
            return True
        own = os.urandom(_NONCE)
        terms = *self._identities, bytes(self._buffer) + own
        self.sock.send(_CLAIM.pack(terms[0], own, _proof(self._secret, b"dial", *terms)))
        self._buffer, self._expected = bytearray(), _proof(self._secret, b"door", *terms)
        return False
