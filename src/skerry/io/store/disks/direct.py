"""Reads and writes that pass the page cache by, where the file system allows that.

A large save would only push other things out of it, at ten times the cost in processor time.
"""

import contextlib
import errno
import fcntl
import os
from collections.abc import Callable

import numpy as np

from skerry.io.store.disks.stalls import advance
from skerry.io.store.format.shards import PAGE, Bytes
from skerry.units import MiB

_STEP = 2 * MiB  # is moved between one sign of progress and the next


def write(fd: int, start: int, data: Bytes) -> bool:
    """It returns whether the data went directly. Either way, it is safe only after a sync."""
    return _move(os.pwritev, fd, start, memoryview(data), True)[1]


def read(fd: int, start: int, into: memoryview, is_direct: bool) -> memoryview:
    return into[: _move(os.preadv, fd, start, into, is_direct)[0]]


def _move(
    call: Callable[..., int], fd: int, start: int, data: memoryview, is_direct: bool
) -> tuple[int, bool]:
    address, done = np.frombuffer(data, np.uint8).__array_interface__["data"][0], 0
    is_direct = is_direct and not (address | start | len(data)) % PAGE and _make_direct(fd, True)
    while done < len(data):
        try:
            count = call(fd, [data[done : done + _STEP]], start + done)
        except OSError as error:
            if not (is_direct and error.errno == errno.EINVAL):  # Its blocks may be larger.
                raise
            is_direct = _make_direct(fd, False)
            continue
        if not count:
            break
        done += count
        advance()
    return done, is_direct


def _make_direct(fd: int, is_direct: bool) -> bool:
    """Whether it is now."""
    with contextlib.suppress(OSError):
        flags = fcntl.fcntl(fd, fcntl.F_GETFL) & ~os.O_DIRECT
        fcntl.fcntl(fd, fcntl.F_SETFL, flags | os.O_DIRECT * is_direct)
        return is_direct
    return False
