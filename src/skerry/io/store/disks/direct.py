"""Reads and writes that pass the page cache by, where the file system allows that.

A large save would only push other things out of it, at several times the cost in processor time.
"""

import contextlib
import errno
import fcntl
import os
import secrets
from collections.abc import Callable

import numpy as np

from skerry.io.store.disks.stalls import advance
from skerry.io.store.disks.warm import OpenFile
from skerry.io.store.format.shards import PAGE, PIECE, Bytes

_CACHED_SHARE = 4


def write(file: OpenFile, start: int, data: Bytes, is_direct: bool) -> None:
    """Whether or not it went directly, it is safe only after a sync."""
    if _move(os.pwritev, file, start, memoryview(data), is_direct) < len(data):
        raise OSError(errno.EIO, "the disk took only a part of a write")


def read(file: OpenFile, start: int, into: memoryview, is_direct: bool) -> memoryview:
    return into[: _move(os.preadv, file, start, into, is_direct)]


def is_cached(file: OpenFile, start: int, length: int) -> bool:
    """Judged by one byte. Asking brings its page in, so it is another each time."""
    with contextlib.suppress(OSError):
        place = start + secrets.randbelow(max(1, length))
        return bool(os.preadv(file.fd, [bytearray(1)], place, os.RWF_NOWAIT))
    return False


def is_worth_caching(nbytes: int, cores: int) -> bool:
    """Whether a worker's shard is small beside its share of the machine's memory. A load that
    follows soon then goes at the memory's pace, and not the disk's."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return _CACHED_SHARE * nbytes <= memory * cores / (os.cpu_count() or 1)


def _move(
    call: Callable[..., int], file: OpenFile, start: int, data: memoryview, is_direct: bool
) -> int:
    address, done = np.frombuffer(data, np.uint8).__array_interface__["data"][0], 0
    is_direct = is_direct and not (address | start | len(data)) % PAGE
    if is_direct != file.is_direct:
        _make_direct(file, is_direct)
    while done < len(data):
        was_direct = file.is_direct
        try:
            count = call(file.fd, [data[done : done + PIECE]], start + done)
        except OSError as error:
            if not (was_direct and error.errno == errno.EINVAL):  # Its blocks may be larger.
                raise
            _make_direct(file, False)
            if file.is_direct:
                raise
            continue
        if not count:
            break
        done += count
        advance()
    return done


def _make_direct(file: OpenFile, is_direct: bool) -> None:
    with contextlib.suppress(OSError):
        flags = fcntl.fcntl(file.fd, fcntl.F_GETFL) & ~os.O_DIRECT
        fcntl.fcntl(file.fd, fcntl.F_SETFL, flags | os.O_DIRECT * is_direct)
        file.is_direct = is_direct
