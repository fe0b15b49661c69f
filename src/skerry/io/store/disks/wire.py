"""Messages on a link to a disk: a list in JSON, whose last item may follow it as raw bytes.

Those are a chunk, which has a checksum of its own.
"""

import json
import socket
import struct
from collections.abc import Sequence
from typing import Any

from skerry.net import checksums
from skerry.net.checksums import Garbled
from skerry.units import MiB

_DATA_LENGTH = struct.Struct("<i")  # comes before the JSON; -1 if there are no raw bytes
_LONGEST_TEXT, _LONGEST_DATA = 1024 * MiB, 64 * MiB


def send(sock: socket.socket, items: Sequence[Any]) -> None:
    raw = bool(items) and isinstance(items[-1], (bytes, bytearray, memoryview))
    text = _DATA_LENGTH.pack(len(items[-1]) if raw else -1)
    text += json.dumps(items[:-1] if raw else items).encode()
    _send_all(sock, checksums.header_for(text) + text)
    if raw:
        _send_all(sock, items[-1])


def receive(sock: socket.socket, into: memoryview | None = None) -> list[Any]:
    header = bytes(_filled(sock, bytearray(checksums.HEADER)))
    if (length := checksums.length_in(header)) > _LONGEST_TEXT:
        raise Garbled("a message was too long")
    checksums.verify(header, text := _filled(sock, bytearray(length)))
    try:
        (data_length,), items = (
            _DATA_LENGTH.unpack_from(text),
            json.loads(text[_DATA_LENGTH.size :]),
        )
    except (ValueError, RecursionError, struct.error):
        items = None
    if not isinstance(items, list) or not -1 <= data_length <= _LONGEST_DATA:
        raise Garbled("a message was malformed")
    if data_length < 0:
        return items
    room = into[:data_length] if into and len(into) >= data_length else bytearray(data_length)
    return [*items, _filled(sock, room)]


def _send_all(sock: socket.socket, data: Any) -> None:
    """Unlike `sendall`, this applies the socket's timeout to silence, and not to the whole."""
    rest = memoryview(data)
    while rest:
        rest = rest[sock.send(rest) :]


def _filled(sock: socket.socket, buffer: Any) -> Any:
    rest = memoryview(buffer)
    while rest:
        if not (count := sock.recv_into(rest)):
            raise ConnectionResetError("the other end hung up")
        rest = rest[count:]
    return buffer
