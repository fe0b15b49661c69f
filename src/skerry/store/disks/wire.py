"""Messages on a link to a disk: a list in JSON, whose last item may follow it as raw bytes."""

import json
import socket
import struct
from collections.abc import Sequence
from typing import Any

from skerry.units import MiB

_HEADER = struct.Struct("<Ii")  # the lengths of the JSON and of the bytes, or -1 for none
_LONGEST_TEXT, _LONGEST_DATA = 1024 * MiB, 64 * MiB


def send(sock: socket.socket, items: Sequence[Any]) -> None:
    raw = bool(items) and isinstance(items[-1], (bytes, bytearray, memoryview))
    text = json.dumps(items[:-1] if raw else items).encode()
    _send_all(sock, _HEADER.pack(len(text), len(items[-1]) if raw else -1) + text)
    if raw:
        _send_all(sock, items[-1])


def receive(sock: socket.socket, into: memoryview | None = None) -> list[Any]:
    text_length, data_length = _HEADER.unpack(_filled(sock, bytearray(_HEADER.size)))
    if text_length > _LONGEST_TEXT or not -1 <= data_length <= _LONGEST_DATA:
        raise ConnectionError("a message was too long")
    try:
        items = json.loads(_filled(sock, bytearray(text_length)))
    except (ValueError, RecursionError):
        items = None
    if not isinstance(items, list):
        raise ConnectionError("a message was malformed")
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
