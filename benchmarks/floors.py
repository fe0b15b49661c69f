"""What the machines of a mesh can do with no library in the way, all at the same time."""

import os
import socket
import tempfile
import threading
import time
from collections.abc import Sequence
from typing import Any

import numpy as np

_PIECE = 4 * 2**20


def disk(comm: Any, folder: str, nbytes: int) -> tuple[float, float]:
    """Bytes a second written and synced, and then read back past the page cache."""
    piece, count = np.random.default_rng().bytes(_PIECE), max(1, nbytes // _PIECE)
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began = _together(comm)
        for k in range(count):
            file.write(piece)
            if k % 64 == 63:  # or dirty pages would fill a small machine's memory
                os.fsync(file.fileno())
        os.fsync(file.fileno())
        writing = time.perf_counter() - began
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.seek(0)
        room, began = bytearray(_PIECE), _together(comm)
        while file.readinto(room):
            pass
        reading = time.perf_counter() - began
    return count * _PIECE / writing, count * _PIECE / reading


def tcp(comm: Any, hosts: Sequence[str], nbytes: int) -> float:
    """Bytes a second received from the previous rank, while as many are sent to the next."""
    piece, count = bytes(_PIECE), max(1, nbytes // _PIECE)
    with socket.create_server((hosts[comm.rank], 0)) as listener:
        ports = comm.all_gather(np.array([listener.getsockname()[1]]), axis=None).tolist()
        after = (comm.rank + 1) % comm.size
        with socket.create_connection((hosts[after], ports[after])) as out:
            source, room = listener.accept()[0], bytearray(_PIECE)
            sender = threading.Thread(target=lambda: [out.sendall(piece) for _ in range(count)])
            left, began = count * _PIECE, _together(comm)
            sender.start()
            while left and (received := source.recv_into(room)):
                left -= received
            seconds = time.perf_counter() - began
            sender.join()
            source.close()
    return count * _PIECE / seconds


def _together(comm: Any) -> float:
    comm.all_reduce(np.zeros(1), axis=None)
    return time.perf_counter()
