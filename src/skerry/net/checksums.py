"""The header of every message that is parsed, as opposed to copied into an array.

TCP's own check has 16 bits, and a damaged pickle or record can mean anything. The header has a
checksum of its own, so a wrong length is neither waited for nor given memory.
"""

import struct
from typing import Any

import google_crc32c
import numpy as np

_FIELDS = struct.Struct("<QI")  # the body's length and checksum
HEADER = _FIELDS.size + 4


class Garbled(ConnectionError):
    """A message made no sense, so nothing more on its link can be trusted."""


def header_for(body: Any) -> bytes:
    fields = _FIELDS.pack(len(body), _checksum(body))
    return fields + _checksum(fields).to_bytes(4)


def length_in(header: bytes) -> int:
    if _checksum(header[: _FIELDS.size]).to_bytes(4) != header[_FIELDS.size :]:
        raise Garbled("a message's header was damaged")
    return _FIELDS.unpack_from(header)[0]


def verify(header: bytes, body: Any) -> None:
    if (len(body), _checksum(body)) != _FIELDS.unpack_from(header):
        raise Garbled("a message was damaged")


def _checksum(data: Any) -> int:
    # Older releases take no other kind of buffer.
    return google_crc32c.value(data if type(data) is bytes else np.frombuffer(data, np.uint8))
