"""What other processes have moved over TCP, as sock_diag(7) tells it.

`/proc/<pid>/io` leaves out `recv` and `send`, and a slow download takes too little processor time
for the kernel's ticks to show it.
"""

import contextlib
import functools
import os
import socket
import struct
import time
from collections.abc import Iterable, Iterator

_NETLINK_SOCK_DIAG, _BY_FAMILY, _DUMP, _INFO = 4, 20, 0x301, 2
_CONNECTED = 1 << 1 | 1 << 8  # established, or closed only by the peer
_HEADER, _ATTRIBUTE = struct.Struct("=IH10x"), struct.Struct("=HH")  # each a length and a kind
_REQUEST = struct.Struct("=IHH8xBBBxI48x")
_SOCKET = struct.Struct("=56xI8xI")  # its unread bytes, and its inode
_COUNTS = struct.Struct("=120xQQ")  # of `tcp_info`: the bytes acknowledged, and those received
_FRESH = 0.25  # seconds for which one listing serves every process


def of(pids: Iterable[int]) -> dict[int, int]:
    """For each of their connections, the bytes that they have read or that the peer has accepted.

    What lies unread does not count, so a process that is stuck gains nothing by being sent more.
    """
    counts, inodes = _listing(time.monotonic() // _FRESH), set()
    for pid in pids:
        with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    if (target := os.readlink(entry)).startswith("socket:["):
                        inodes.add(int(target[8:-1]))
    return {inode: counts[inode] for inode in inodes if inode in counts}


@functools.lru_cache(maxsize=1)
def _listing(when: float) -> dict[int, int]:
    counts = {}
    for family in socket.AF_INET, socket.AF_INET6:
        with contextlib.suppress(OSError):  # A sandbox may not offer it.
            for message in _sockets(family):
                unread, inode = _SOCKET.unpack_from(message)
                for kind, info in _records(message[_SOCKET.size :], _ATTRIBUTE):
                    if kind == _INFO and len(info) >= _COUNTS.size:
                        counts[inode] = sum(_COUNTS.unpack_from(info)) - unread
    return counts


def _sockets(family: int) -> Iterator[bytes]:
    wanted = family, socket.IPPROTO_TCP, 1 << (_INFO - 1), _CONNECTED
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as link:
        link.settimeout(1)
        link.send(_REQUEST.pack(_REQUEST.size, _BY_FAMILY, _DUMP, *wanted))
        while True:
            for kind, message in _records(link.recv(2**16), _HEADER):
                if kind != _BY_FAMILY:  # the end, or an error
                    return
                yield message


def _records(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    start = 0
    while start < len(data):
        length, kind = header.unpack_from(data, start)
        yield kind, data[start + header.size : start + length]
        start += max(header.size, -(-length // 4) * 4)
