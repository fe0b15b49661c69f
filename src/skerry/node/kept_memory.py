"""The memory that a node's workers have lately freed, kept from a virtual machine's host.

The host takes free pages back within seconds. The next mesh would pay for touching each of them,
and most of all on a busy host, for which every other machine then waits. See journal/long-tail.md.
"""

import contextlib
import resource
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from skerry.cluster.remote import ballast
from skerry.system.linux import private_bytes
from skerry.units import GiB

LEAST = GiB  # that is worth keeping, so that a job's own ups and downs are left alone
KEPT_FOR = 600.0  # seconds
_SELDOM = 0.25  # seconds between looks for new processes, and for freed memory


class KeptMemory:
    """What it keeps and what the workers have add up to the most that they have lately had.

    The kernel may take any of it whenever memory is short.
    """

    def __init__(self, offered: int) -> None:
        # It counts against `ulimit -d` and `-v`, under which the node must still start threads.
        caps = (resource.getrlimit(x)[0] for x in (resource.RLIMIT_DATA, resource.RLIMIT_AS))
        self._offered = min([offered, *(x // 2 for x in caps if x != resource.RLIM_INFINITY)])
        self._ballast = ballast.Ballast()
        self._most, self._since, self._is_growing = 0, 0.0, False

    @property
    def nbytes(self) -> int:
        return len(self._ballast.blocks) * ballast.BLOCK

    def follow(self, pilots: Callable[[], list[int]]) -> None:
        """Adjust it for ever to these processes and their descendants."""
        while True:
            pids, until = list(_with_descendants(pilots())), time.monotonic() + _SELDOM
            while (now := time.monotonic()) < until:
                if not self.adjust(now, sum(map(private_bytes, pids))):
                    time.sleep(ballast.GLANCE if pids and self.nbytes else _SELDOM)

    def adjust(self, now: float, used: int) -> bool:
        """Free all that the workers may soon need, or take a block. Return whether it took one."""
        if used >= self._most or now > self._since + KEPT_FOR:
            self._most, self._since = min(used, self._offered), now
        elif used + LEAST > self._most:
            self._since = now
        wanted = max(0, self._most - used - ballast.AHEAD * ballast.BLOCK)
        del self._ballast.blocks[wanted // ballast.BLOCK :]
        is_due = self._is_growing or wanted - self.nbytes >= LEAST
        self._is_growing = is_due and ballast.free_bytes() > 0 and self._ballast.grow(wanted)
        return self._is_growing


def _with_descendants(pids: Iterable[int]) -> Iterator[int]:
    for pid in pids:
        yield pid
        with contextlib.suppress(OSError):
            for listed in Path(f"/proc/{pid}/task").glob("*/children"):
                yield from _with_descendants(map(int, listed.read_text().split()))
