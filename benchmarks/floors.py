"""What the machines of a mesh can do with no library in the way, all at the same time.

A network caps each flow and a page cache costs a core, so one peer and cached writes are several
times slower than the hardware: see journal/bulk-rpc.md.
"""

import contextlib
import fcntl
import mmap
import os
import socket
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

_PIECE = 8 * 2**20
_SENT = 2**20  # bytes in each call to a socket


def disk(comm: Any, folder: str, nbytes: int) -> tuple[float, float]:
    """Bytes a second written and synced, and then read back, both past the page cache."""
    piece, count = mmap.mmap(-1, _PIECE), max(1, nbytes // _PIECE)
    piece.write(np.random.default_rng().bytes(_PIECE))
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        with contextlib.suppress(OSError):  # Some file systems have no direct I/O.
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        began = _together(comm)
        for _ in range(count):
            file.write(piece)
        os.fsync(file.fileno())
        writing = time.perf_counter() - began
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.seek(0)
        began = _together(comm)
        while file.readinto(piece):
            pass
        reading = time.perf_counter() - began
    return count * _PIECE / writing, count * _PIECE / reading


def tcp(comm: Any, hosts: Sequence[str], seconds: float, peers: int, streams: int = 1) -> float:
    """Bytes a second received from so many ranks before this one, while each sends to those after.

    Every stream takes what it can for the whole time, so a slow path holds up no other.
    """

    def send(link: socket.socket, until: float) -> None:
        piece = bytes(_SENT)
        while time.perf_counter() < until:
            link.sendall(piece)
        link.shutdown(socket.SHUT_WR)

    def receive(link: socket.socket, until: float) -> int:
        room, total = bytearray(_SENT), 0
        while count := link.recv_into(room, 0, socket.MSG_WAITALL):
            total += count * (time.perf_counter() < until)
        return total

    steps = [*range(1, max(1, min(peers, comm.size - 1)) + 1)] * streams
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2 * len(steps)) as pool:
        listener = stack.enter_context(socket.create_server((hosts[comm.rank], 0)))
        ports = comm.all_gather(np.array([listener.getsockname()[1]]), axis=None).tolist()
        ranks = [(comm.rank + step) % comm.size for step in steps]
        outs = [stack.enter_context(socket.create_connection((hosts[r], ports[r]))) for r in ranks]
        ins = [stack.enter_context(listener.accept()[0]) for _ in steps]
        until = [_together(comm) + seconds] * len(steps)
        sending = pool.map(send, outs, until)
        received = sum(pool.map(receive, ins, until))
        list(sending)
    return received / seconds


def _together(comm: Any) -> float:
    comm.all_reduce(np.zeros(1), axis=None)
    return time.perf_counter()
