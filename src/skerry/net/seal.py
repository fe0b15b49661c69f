"""Protecting the bytes that go from one machine to another.

TCP's own checksum has 16 bits, and lets through damage that would then be computed with and saved.
So a message is cut into *records*, each with an AES-GCM tag. Where the traffic is not encrypted the
tag is still made, over the plain bytes, which is as fast as a checksum and also stops forgery.

Links between workers do not begin with TLS, because a mesh may have one between every pair: see
journal/links.md.
"""

import hmac
import os
import socket
import struct
from collections.abc import Generator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.net.wire import Bytes, Garbled
from skerry.units import KiB

RECORD = 256 * KiB  # it stays in the cache between being sealed and being sent
TAG = 16
_SHORT = 2 * KiB  # a record up to this size is always encrypted, which makes it one buffer
_DAMAGED = "bytes were damaged on their way"

_NONCE, _PROOF = 16, 32
_CLAIM = struct.Struct(f"<q{_NONCE}s{_PROOF}s")
_REFUSAL = b"that is not the secret".ljust(_PROOF)


def records(data: np.ndarray, size: int = RECORD) -> list[np.ndarray]:
    """Views that cover a flat array of bytes."""
    if len(data) <= size:
        return [data]
    return [data[start : start + size] for start in range(0, len(data), size)]


class Seal:
    """One direction of one link. Both ends must pass the same records in the same order.

    A record's number is its nonce, so none can be dropped, repeated or moved. For the same reason,
    no two seals may ever be made from one key for one direction.
    """

    def __init__(self, key: bytes, sender: int, receiver: int, encrypt: bool) -> None:
        # It is slow to import, and a driver with only local workers never needs it.
        from cryptography.exceptions import InvalidTag
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM

        self._invalid = InvalidTag
        derived = hmac.digest(key, struct.pack("<qq", sender, receiver), "sha256")[:16]
        self._cipher, self._encrypt, self._number = AESGCM(derived), encrypt, 0

    def encrypt(self, plain: Bytes, into: Bytes) -> None:
        """`into` is longer by a tag."""
        self._cipher.encrypt_into(self._next_nonce(), plain, None, into)

    def decrypt(self, sealed: Bytes, into: Bytes) -> None:
        try:
            self._cipher.decrypt_into(self._next_nonce(), sealed, None, into)
        except self._invalid:
            raise Garbled(_DAMAGED) from None

    def wrap(self, record: np.ndarray) -> list[Any]:
        """The buffers to send for it."""
        if self._encrypt or len(record) <= _SHORT:
            sealed = np.empty(len(record) + TAG, np.uint8)
            self.encrypt(record.data, sealed.data)
            return [sealed]
        return [record, self._cipher.encrypt(self._next_nonce(), b"", record.data)]

    def rewind(self, count: int) -> None:
        """The last `count` records will be wrapped again, which gives the same bytes. The two
        wrappings share their nonces, so what was sent of the first must be left out of the second.
        """
        self._number -= count

    def rooms(self, record: np.ndarray) -> list[np.ndarray]:
        """Where to receive those buffers."""
        if self._encrypt or len(record) <= _SHORT:
            return [np.empty(len(record) + TAG, np.uint8)]
        return [record, np.empty(TAG, np.uint8)]

    def unwrap(self, rooms: Sequence[np.ndarray], record: np.ndarray) -> None:
        """Leave in `record` what was sent, or raise `Garbled`."""
        if len(rooms) == 1:
            self.decrypt(rooms[0].data, record.data)
            return
        try:
            self._cipher.decrypt(self._next_nonce(), rooms[1].data, record.data)
        except self._invalid:
            raise Garbled(_DAMAGED) from None

    def _next_nonce(self) -> bytes:
        self._number += 1
        return (self._number - 1).to_bytes(12)


class Opened(NamedTuple):
    """A link between two workers, each of which has proved that it holds the mesh's secret."""

    peer: int
    sock: socket.socket
    key: bytes  # for this link alone


# The handshake between workers. The secret is new at each start, so an old worker cannot join.
#
#     listener: nonce        caller: rank, nonce, proof        listener: proof


def accept(secret: bytes, rank: int, sock: socket.socket) -> Generator[int, bytes, Opened]:
    sock.sendall(nonce := os.urandom(_NONCE))
    peer, theirs, proof = _CLAIM.unpack((yield _CLAIM.size))
    terms = peer, rank, nonce + theirs
    if not hmac.compare_digest(proof, _derive(secret, b"caller", *terms)):
        sock.sendall(_REFUSAL)
        raise PermissionError
    sock.sendall(_derive(secret, b"listen", *terms))
    return Opened(peer, sock, _derive(secret, b"record", *terms))


def call(secret: bytes, rank: int, peer: int, sock: socket.socket) -> Generator[int, bytes, Opened]:
    nonce = os.urandom(_NONCE)
    terms = rank, peer, (yield _NONCE) + nonce
    sock.sendall(_CLAIM.pack(rank, nonce, _derive(secret, b"caller", *terms)))
    if (proof := (yield _PROOF)) == _REFUSAL:
        raise PermissionError("the listener holds another secret")
    if not hmac.compare_digest(proof, _derive(secret, b"listen", *terms)):
        raise ConnectionError("the listener did not prove that it holds the secret")
    return Opened(peer, sock, _derive(secret, b"record", *terms))


def _derive(secret: bytes, purpose: bytes, caller: int, listener: int, nonces: bytes) -> bytes:
    return hmac.digest(secret, purpose + struct.pack("<qq", caller, listener) + nonces, "sha256")
