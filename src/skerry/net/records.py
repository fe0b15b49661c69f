"""A channel's bytes as sealed records, under a key that its TLS handshake has agreed.

TLS's own records hold 16 KiB, and Python takes each through two more buffers. These are sealed from
the sender's memory and opened into the receiver's, with the GIL released: see journal/bulk-rpc.md.
"""

import struct
import zlib
from collections import deque

from skerry.net import rooms
from skerry.net.seal import RECORD, TAG, Seal
from skerry.net.wire import Bytes, Garbled
from skerry.units import KiB

_HEADER = struct.Struct("<II")  # the plain length, and its checksum: a wrong one is not waited for
HEADER = _HEADER.size
_BULK = 4 * RECORD  # of a long buffer, whose records cost more in Python than in the cache
LONGEST = HEADER + _BULK + TAG
_SHORT = 16 * KiB  # Up to this size, the allocator is quicker than a room.


class Records:
    """Both directions of one link. One thread may send while another receives."""

    def __init__(self, key: bytes, is_server: bool, peer: str) -> None:
        self.peer = peer  # the name that the other end has proved
        self._out = Seal(key, is_server, not is_server, encrypt=True)
        self._in = Seal(key, not is_server, is_server, encrypt=True)

    def seal(self, queued: deque[memoryview]) -> memoryview:
        """Take about one record's bytes off the queue. No record holds parts of two buffers."""
        lot, size = list[memoryview](), 0
        while queued and size < RECORD:
            most = _BULK if len(plain := queued.popleft()) > _BULK else RECORD
            if len(plain) > most:
                queued.appendleft(plain[most:])
            lot.append(plain := plain[:most])
            size += HEADER + len(plain) + TAG
        sealed = rest = rooms.take(size) if size > _SHORT else memoryview(bytearray(size))
        for plain in lot:
            end = HEADER + len(plain) + TAG
            _HEADER.pack_into(rest, 0, len(plain), _checksum(len(plain)))
            self._out.encrypt(plain, rest[HEADER:end])
            rest = rest[end:]
        return sealed

    def open(self, record: memoryview, into: Bytes) -> None:
        self._in.decrypt(record[HEADER:], into)


def lengths_of(start: Bytes) -> tuple[int, int]:
    """Of the record that starts with these bytes: its own length, and that of what it holds."""
    plain, checksum = _HEADER.unpack_from(start)
    if checksum != _checksum(plain) or plain > _BULK:
        raise Garbled("a message was damaged on its way")
    return HEADER + plain + TAG, plain


def _checksum(length: int) -> int:
    return zlib.crc32(length.to_bytes(4))
