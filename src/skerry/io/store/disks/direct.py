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
from skerry.io.store.format.shards import PAGE, PIECE
from skerry.system import syscalls

_CACHED_SHARE = 4


def write(file: OpenFile, start: int, data: memoryview, is_direct: bool) -> None:
    """Whether or not it went directly, it is safe only after a sync."""
    done = _directly(os.pwritev, file, start, data) if is_direct else None
    if done is None:
        _make_direct(file, False)
        done = _move(os.pwritev, file, start, data)
    if done < len(data):
        raise OSError(errno.EIO, "the disk took only a part of a write")


def read(file: OpenFile, start: int, into: memoryview, clone: OpenFile | None) -> memoryview:
    """It goes directly if it can, through `clone`, which is the same file opened again. Other
    threads are reading both, so neither may change its ways for this one."""
    done = _directly(os.preadv, clone, start, into) if clone else None
    return into[: _move(os.preadv, file, start, into) if done is None else done]


def is_cached(file: OpenFile, start: int, length: int) -> bool:
    """Judged by one byte. Asking brings its page in, so it is another each time."""
    with contextlib.suppress(OSError):
        place = start + secrets.randbelow(max(1, length))
        return bool(syscalls.read_cached_byte(file.fd, place))
    return False


def is_worth_caching(nbytes: int, cores: int) -> bool:
    """Whether a worker's shard is small beside its share of the machine's memory. A load that
    follows soon then goes at the memory's pace, and not the disk's."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return _CACHED_SHARE * nbytes <= memory * cores / (os.cpu_count() or 1)


def _directly(call: Callable[..., int], file: OpenFile, start: int, data: memoryview) -> int | None:
    """`None` if it must all be done again through the cache."""
    address = np.frombuffer(data, np.uint8).__array_interface__["data"][0]
    if (address | start | len(data)) % PAGE:
        return None
    with contextlib.suppress(OSError):  # The file system has no such thing.
        _make_direct(file, True)
    try:
        return _move(call, file, start, data)
    except OSError as error:
        if error.errno != errno.EINVAL:  # Its blocks may be larger.
            raise
        return None


def _move(call: Callable[..., int], file: OpenFile, start: int, data: memoryview) -> int:
    done = 0
    while done < len(data) and (count := call(file.fd, [data[done : done + PIECE]], start + done)):
        done += count
        advance()
    return done


def _make_direct(file: OpenFile, is_direct: bool) -> None:
    if file.is_direct != is_direct:
        flags = fcntl.fcntl(file.fd, fcntl.F_GETFL) & ~os.O_DIRECT
        fcntl.fcntl(file.fd, fcntl.F_SETFL, flags | os.O_DIRECT * is_direct)
        file.is_direct = is_direct
