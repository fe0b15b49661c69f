"""Holding a mesh to its share of a machine's memory, when other meshes have the rest.

`memory_limit` cannot see what a user's function allocates. Control groups are seldom ours to make,
and a limit on address space would count pages that have been given back. So the host measures.
"""

import mmap
import os
import time
from collections.abc import Collection
from pathlib import Path

from skerry.cluster.messages import Failed
from skerry.cluster.watch import Watched
from skerry.units import GiB, MiB, format_bytes
from skerry.worker.context import Slot

_FASTEST = 8 * GiB  # a second: more than one core can fill
_SOONEST = 0.02  # seconds between looks
_SLACK, _EACH = 1.05, 64 * MiB  # a job at its `memory_limit` also has buffers, and Python's own


class Ration:
    """The next look comes before the workers could have used up what is left."""

    def __init__(self, share: int, workers: Collection[Watched]) -> None:
        self._share, self._workers = share, workers
        self._most = _SLACK * share + _EACH * len(workers)
        self._inherited = _private_bytes(os.getpid())  # shared with the host since the fork
        self._rate = _FASTEST * min(len(workers), os.cpu_count() or 1)
        self._due = 0.0

    def remaining(self) -> float:
        return max(0.0, self._due - time.monotonic())

    def look(self) -> Failed | None:
        if self.remaining():
            return None
        used = {w: max(0, _private_bytes(w.pid) - self._inherited) for w in self._workers}
        left = self._most - sum(used.values())
        self._due = time.monotonic() + max(_SOONEST, left / self._rate)
        if left >= 0:
            return None
        greediest = max(used, key=used.__getitem__)
        return Failed(
            f"{greediest.name} took {format_bytes(used[greediest])} of memory, and the mesh was "
            f"stopped: its share of that machine is {format_bytes(self._share)}, and it had "
            f"{format_bytes(sum(used.values()))}. A share goes with cores, so use more workers "
            f"or a lower workers_per_core, or allocate less in your own functions",
            greediest.board[Slot.SITE],
            lasting=True,
        )


def _private_bytes(pid: int) -> int:
    """Resident, without the pages of files, which the kernel can take back."""
    try:
        resident, of_files = Path(f"/proc/{pid}/statm").read_text().split()[1:3]
    except OSError:
        return 0
    return (int(resident) - int(of_files)) * mmap.PAGESIZE
