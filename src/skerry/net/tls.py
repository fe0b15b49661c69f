"""Credentials, and TLS 1.3 from the standard library, with a certificate at both ends.

A secret stands for a certificate authority, whose key is derived from it. So those who share a
secret need exchange nothing else, and each can issue itself a certificate in any name. Someone who
is given only `Credentials` can prove one name, and no other.

TLS is used for the handshake alone. Its one message is a fresh key, for the link's `Records`.
"""

import datetime
import errno
import functools
import hmac
import os
import socket
import ssl
import threading
from collections.abc import Callable, Generator
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote, unquote

from skerry.net.records import Records
from skerry.net.wire import Garbled
from skerry.system import syscalls

_T = TypeVar("_T")

_GREETING = b"skerry/3"  # it also tells a caller, who polls only for input, that it is connected
_KEY = 32  # bytes
_RECORD_HEADER, _RECORD, _LONGEST_RECORD = 5, 2**14, 2**14 + 256
_SCHEME = "skerry:"


class Credentials(NamedTuple):
    authority: bytes  # the certificate that every peer's must be signed by, as PEM
    identity: bytes  # our own private key and certificate, as PEM

    def __repr__(self) -> str:
        return "Credentials(...)"


def _made_once(make: Callable[..., _T]) -> Callable[..., _T]:
    """A hundred threads may call at the same moment, and each would make its own."""
    cached, lock = functools.lru_cache(maxsize=16)(make), threading.RLock()

    @functools.wraps(make)
    def get(*arguments: Any) -> _T:
        with lock:
            return cached(*arguments)

    def forget_holder() -> None:
        nonlocal lock
        lock = threading.RLock()

    os.register_at_fork(after_in_child=forget_holder)
    return get


@_made_once
def issue(secret: bytes, name: str) -> Credentials:
    """Credentials that prove `name` to all who trust this secret.

    They never expire, so that a wrong clock cannot stop a job. To revoke them, change the secret.
    """
    # These take as long to import as a small mesh takes to run, and many processes never need them.
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.x509 import UniformResourceIdentifier

    root = Ed25519PrivateKey.from_private_bytes(hmac.digest(secret, b"authority", "sha256"))
    names = [UniformResourceIdentifier(_SCHEME + quote(name))]
    authority, key, certificate = certify(root, Ed25519PrivateKey.generate(), names)
    return Credentials(authority, key + certificate)


def certify(root: Any, member: Any, names: list[Any], digest: Any = None) -> tuple[bytes, ...]:
    """From two private keys: the authority's certificate, and a member's key and certificate."""
    from cryptography import x509
    from cryptography.hazmat.primitives import serialization as pem

    def certificate(key: Any, subject: str, serial: int) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=x509.Name.from_rfc4514_string("CN=Skerry authority"),
            subject_name=x509.Name.from_rfc4514_string(f"CN=Skerry {subject}"),
            public_key=key.public_key(),
            serial_number=serial,
            not_valid_before=datetime.datetime(1970, 1, 1),
            not_valid_after=datetime.datetime(9999, 12, 31),
        )
        builder = builder.add_extension(x509.BasicConstraints(key is root, None), critical=True)
        if key is member:
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.sign(root, digest).public_bytes(pem.Encoding.PEM)

    private = member.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption())
    signed = certificate(member, "member", x509.random_serial_number())
    return certificate(root, "authority", 1), private, signed


@_made_once
def _context(credentials: Credentials, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED  # names are not hosts'
    context.load_verify_locations(cadata=credentials.authority.decode())
    if is_server:
        context.num_tickets = 0
    # The library reads a key only from a file, and this one is never on a disk.
    with open(syscalls.memfd_create("skerry-key"), "wb", buffering=0) as file:
        file.write(credentials.identity)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


class _Tls:
    """One handshake. It never reads the socket, so a poll of the socket tells the whole truth."""

    def __init__(self, credentials: Credentials, is_server: bool) -> None:
        self._in, self._out = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._ssl = _context(credentials, is_server).wrap_bio(self._in, self._out, is_server)
        self.peer = ""  # the name that the other end has proved

    def encrypt(self, data: bytes) -> bytes:
        self._ssl.write(data)
        return self._out.read()

    def decrypt(self, record: bytes) -> bytes:
        self._in.write(record)
        try:
            return self._ssl.read(_RECORD)
        except ssl.SSLWantReadError:
            return b""
        except ssl.SSLError as error:
            raise Garbled(f"a message was damaged on its way ({error.reason})") from None

    def negotiate(self, sock: socket.socket, record: bytes) -> Generator[int, bytes, None]:
        while not self._advance(sock, record):
            record = yield from _record()
        certificate = self._ssl.getpeercert() or {}
        match certificate.get("subjectAltName"):
            case (("URI", str(address)),):
                self.peer = unquote(address.removeprefix(_SCHEME))

    def _advance(self, sock: socket.socket, record: bytes) -> bool:
        self._in.write(record)
        try:
            self._ssl.do_handshake()
        except ssl.SSLWantReadError:
            return False
        except ssl.SSLCertVerificationError:
            raise PermissionError("the other end holds another secret") from None
        except ssl.SSLError as error:
            raise Garbled(f"the TLS handshake failed ({error.reason})") from None
        finally:
            if self._out.pending:  # it is short and the socket is new, so this cannot block
                sock.sendall(self._out.read())
        return True


def accept(credentials: Credentials, sock: socket.socket) -> Generator[int, bytes, Records]:
    """The listener's side, as a `connections.Handshake`."""
    sock.sendall(_GREETING)
    record = yield from _record()  # a caller that says less than this is given no memory
    tls = _Tls(credentials, is_server=True)
    yield from tls.negotiate(sock, record)
    sock.sendall(tls.encrypt(key := os.urandom(_KEY)))  # It also tells the caller that it is in.
    return Records(key, is_server=True, peer=tls.peer)


def call(
    credentials: Credentials, name: str, sock: socket.socket
) -> Generator[int, bytes, Records]:
    """The caller's side. The listener must prove that it is `name`."""
    if (greeting := (yield len(_GREETING))) != _GREETING:
        if greeting[:-1] != _GREETING[:-1]:
            raise Garbled("what listens there is not Skerry")
        raise Garbled(
            errno.EPROTO,
            "what listens there is another release. Upgrade Skerry to one release everywhere, "
            "and restart the servers",
        )
    tls, key = _Tls(credentials, is_server=False), b""
    yield from tls.negotiate(sock, b"")
    if tls.peer != name:
        raise PermissionError(f"the listener is {tls.peer!r}, and not {name!r}")
    while len(key) < _KEY:
        key += tls.decrypt((yield from _record()))
    return Records(key, is_server=False, peer=tls.peer)


def _record() -> Generator[int, bytes, bytes]:
    """Exactly one record, so that whatever follows the handshake stays in the socket."""
    header = yield _RECORD_HEADER
    if header[1] != 3 or not 0 < (length := int.from_bytes(header[3:])) <= _LONGEST_RECORD:
        raise Garbled("the other end does not speak TLS")
    return header + (yield length)
