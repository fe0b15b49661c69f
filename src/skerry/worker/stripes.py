"""Writing a shard straight into the driver's copy of its array, by a worker on the same machine.

The copy is in *stripes*, each a file with no name, since a file takes one writer at a time.
"""

import contextlib
import os
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

import google_crc32c
import numpy as np

from skerry.layout import Layout
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker.context import Worker
from skerry.worker.lazy import Local, read_contiguous
from skerry.worker.spill import spill

_PIECE = MiB  # which stays in the cache between its checksum and its write
TURN = 256 * MiB  # of each shard, for one question


class Stripe(NamedTuple):
    """Its file has the bytes from `start` to `stop` of the array, and then a random `token`."""

    path: str  # of the driver's descriptor
    identity: tuple[int, int]  # a device and an inode
    token: bytes
    start: int
    stop: int

    @contextlib.contextmanager
    def opened(self) -> Iterator[BinaryIO]:
        """On another machine, or once the driver has moved on, the path may lead to any file."""
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, held := os.open(self.path, os.O_PATH))
            if ((status := os.fstat(held)).st_dev, status.st_ino) != self.identity:
                raise FileNotFoundError(self.path)
            file = stack.enter_context(open(f"/proc/self/fd/{held}", "r+b"))
            if os.pread(file.fileno(), len(self.token), self.stop - self.start) != self.token:
                raise FileNotFoundError(self.path)
            yield file


def _write(
    worker: Worker, shards: list[Local], layout: Layout, stripes: list[Stripe], turn: int
) -> None:
    """It replies with the bounds and the checksum of each piece that it could write."""
    (shard,), (side,), checksums = shards, layout.box(worker.rank), {}
    first, end = (k * shard.dtype.itemsize for k in (side.start, side.stop))
    for stripe in stripes if layout.is_first_copy(worker.rank) else ():
        start = max(stripe.start, first + turn * TURN)
        if start >= (stop := min(stripe.stop, first + (turn + 1) * TURN, end)):
            continue
        with contextlib.suppress(OSError), stripe.opened() as file:
            file.seek(start - stripe.start)
            for at in range(start, stop, _PIECE):
                worker.cancellation_point()
                worker.note_work()
                spill.trim()
                bounds = at, min(at + _PIECE, stop)
                box = (slice(*((k - first) // shard.dtype.itemsize for k in bounds)),)
                piece = read_contiguous(shard, box).view(np.uint8)
                checksum = google_crc32c.value(piece)
                file.write(piece.data)
                file.flush()
                checksums[bounds] = checksum
    worker.reply = checksums


WRITE = Task(_write, scratch=_PIECE, replies=True, alone=True)
