"""Shared memory through which a driver passes large tiles to and from workers on its machine.

It is only a short cut. A worker that cannot open it says so, and the bytes then go by the links.
"""

import contextlib
import mmap
import os
import secrets
from collections.abc import Callable, Iterator
from functools import partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from skerry.system import syscalls


class Slot(NamedTuple):
    """A place in a mailbox, as a worker is told of it."""

    path: str
    name: str
    offset: int

    def read(self, into: np.ndarray) -> bool:
        """Fill a contiguous array. Returns whether that could be done."""
        with contextlib.suppress(OSError), self.opened() as fd:
            target = into.reshape(-1, copy=False).view(np.uint8).data
            return os.preadv(fd, [target], self.offset) == into.nbytes
        return False

    def write(self, tile: np.ndarray) -> bool:
        """Through a mapping, since the system lets only one process at a time write to a file."""
        skipped, flags = self.offset % mmap.PAGESIZE, mmap.MAP_SHARED | mmap.MAP_POPULATE
        with contextlib.suppress(OSError), self.opened() as fd:
            with mmap.mmap(fd, skipped + tile.nbytes, flags, offset=self.offset - skipped) as pages:
                np.ndarray(tile.shape, tile.dtype, pages, skipped)[...] = tile
            return True
        return False

    @contextlib.contextmanager
    def opened(self) -> Iterator[int]:
        # On another machine, or once the driver has moved on, the path may lead to any file. So it
        # is held without being opened until its random name has been checked.
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, held := os.open(self.path, os.O_PATH))
            if os.readlink(link := f"/proc/self/fd/{held}") != f"/memfd:{self.name} (deleted)":
                raise FileNotFoundError(self.path)
            stack.callback(os.close, fd := os.open(link, os.O_RDWR))
            yield fd


class Mailbox:
    """Equal slots, for one transfer. Only those that are used cost memory."""

    def __init__(self, slots: int, slot_bytes: int) -> None:
        self._name, self._slot_bytes = f"skerry-{secrets.token_hex(16)}", slot_bytes
        self._fd = syscalls.memfd_create(self._name)
        self._close = partial(os.close, self._fd)
        os.ftruncate(self._fd, slots * slot_bytes)
        self._memory = mmap.mmap(self._fd, slots * slot_bytes)

    # A finaliser that ran any Python could be where Ctrl-C lands, and would swallow it.
    _close: Callable[[], object] = bool
    __del__ = property(attrgetter("_close"))

    def slot(self, number: int) -> Slot:
        return Slot(f"/proc/{os.getpid()}/fd/{self._fd}", self._name, number * self._slot_bytes)

    def array(self, number: int, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        return np.ndarray(shape, dtype, self._memory, number * self._slot_bytes)
