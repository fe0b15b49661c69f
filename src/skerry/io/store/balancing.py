"""Sending fewer of a large save's second copies to the machines that are behind.

The slowest sender ends a save, and what a machine receives competes with what it sends. Its folder
shows how much it has done of both. See journal/bytes-of-a-save.md.
"""

import contextlib
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial

from skerry.io.store.format.grids import PEERS
from skerry.io.store.format.keys import STAGED_WRITE
from skerry.io.store.format.manifest import Index, Saved, file_name
from skerry.system.threads import in_parallel, on_a_kept_thread

Homes = tuple[str, ...]

FEWEST_FILES = 2 * PEERS  # of one worker. Fewer are mostly begun before anything is known.
_FIRST_NEWS = 2.0  # seconds, before which the folders show only who began first
_BLIND, _STAGGER = 4, 0.2  # files that are begun before then, and seconds between the next ones
_FRESH = 0.5  # seconds for which a listing serves, and for which one is awaited
_MARGIN = 1.05  # by which another disk must seem quicker than the planned one
_MOST = 1.5  # times its planned share, that a disk is given


class Balancer:
    """Chooses a worker's next file and its homes. Any number of threads may use it.

    A file gets the homes that were planned for one of the worker's files, so its copies are as far
    apart as the plan's.

    Args:
        sizes: Lists the array's folder on a disk.
        is_repeating: An earlier worker of this rank may have sent some of the files.
    """

    def __init__(
        self,
        saved: Saved,
        indices: Sequence[Index],
        sizes: Callable[[str], Mapping[str, int]],
        is_repeating: bool = False,
    ) -> None:
        self._sizes, self._is_repeating = sizes, is_repeating
        self._queues = defaultdict[Homes, deque[Index]](deque)
        self._left = {index: saved.homes[saved.block_of(index)] for index in indices}
        for index, homes in self._left.items():
            self._queues[homes].append(index)
        self._planned = Counter(disk for homes in self._left.values() for disk in homes[1:])
        firsts = {homes[0] for homes in self._queues}
        self._may_move = len(indices) >= FEWEST_FILES and len(firsts) == 1 < len(self._queues)
        everyones = saved.homes if self._may_move else ()
        self._own = Counter(homes[0] for homes in everyones)
        self._received = Counter(disk for homes in everyones for disk in homes[1:])
        self._given, self._count, self._lock = Counter[str](), 0, threading.Lock()
        self._began, self._asked, self._one_has_ended = time.monotonic(), 0.0, threading.Event()
        self._listings: dict[str, tuple[float, Mapping[str, int]]] = {}  # and when each came
        self._answered: dict[str, threading.Event] = {}
        self._earlier: dict[Index, Homes] = {}

    @contextlib.contextmanager
    def next_file(self) -> Iterator[tuple[Index, Homes]]:
        """Give a file that has yet to be written, and its homes. The block writes it."""
        with self._lock:
            if self._may_move and self._is_repeating and not self._count:
                self._find_earlier()
            elif self._may_move and not self._is_repeating and self._count >= _BLIND:
                start = self._began + _FIRST_NEWS + _STAGGER * (self._count - _BLIND)
                self._one_has_ended.wait(start - time.monotonic())
            index, homes = self._choose()
            self._queues[self._left.pop(index)].remove(index)
            self._given.update(homes[1:])
            self._count += 1
        try:
            yield index, homes
        finally:
            self._one_has_ended.set()

    def strays(self, index: Index, holders: Sequence[str]) -> list[tuple[str, str]]:
        """Return the other disks to which an earlier worker may send a file, each with its name."""
        disks = self._planned if self._may_move and self._is_repeating else ()
        return [(disk, file_name(index)) for disk in disks if disk not in holders]

    def _choose(self) -> tuple[Index, Homes]:
        index, homes = next(iter(self._left.items()))
        if self._is_repeating:
            return index, self._earlier.get(index, homes)
        if not self._may_move or time.monotonic() < self._began + _FIRST_NEWS:
            return index, homes
        self._refresh()
        ends = self._ends()
        end = {homes: max(ends[disk] for disk in homes[1:]) for homes in self._queues}
        waiting = [homes for homes, queue in self._queues.items() if queue]
        roomy = (x for x in end if all(self._given[k] < _MOST * self._planned[k] for k in x[1:]))
        best = min([*waiting, *roomy], key=lambda x: end[x] * (1 if x in waiting else _MARGIN))
        return self._queues[best if best in waiting else max(waiting, key=end.__getitem__)][0], best

    def _ends(self) -> dict[str, float]:
        """Return when each disk's machine would finish, if it got one more file from every sender.

        The unit is a file, and not a byte, since some machines' files compress far better.
        """
        listings, ends = self._listings.copy(), {}
        whole = max([1, *(size for _, sizes in listings.values() for size in sizes.values())])
        for disk, planned in self._planned.items():
            when, sizes = listings.get(disk, (time.monotonic(), {}))
            done = sum(n / whole if x.endswith(STAGED_WRITE) else 1 for x, n in sizes.items())
            work = self._own[disk] + self._received[disk] * (self._given[disk] + 1) / planned
            ends[disk] = (when - self._began) * work / max(1, done)
        return ends

    def _refresh(self) -> None:
        def ask(disk: str) -> None:
            with contextlib.suppress(OSError):
                sizes = self._sizes(disk)
                self._listings[disk] = time.monotonic(), sizes
            self._answered[disk].set()

        if time.monotonic() < self._asked + _FRESH:
            return
        disks = [x for x in self._planned if x not in self._answered or self._answered[x].is_set()]
        for disk in disks:
            self._answered[disk] = threading.Event()
            on_a_kept_thread(partial(ask, disk))
        until = time.monotonic() + _FRESH
        for disk in disks:
            self._answered[disk].wait(until - time.monotonic())
        self._asked = time.monotonic()

    def _find_earlier(self) -> None:
        """Give each file the homes that have most of its earlier copies."""
        found = zip(self._planned, in_parallel(self._sizes, self._planned))
        names = {disk: () if isinstance(sizes, OSError) else sizes for disk, sizes in found}
        for index, planned in self._left.items():
            holders = {disk for disk in names if file_name(index) in names[disk]}
            options = planned, *self._queues
            self._earlier[index] = max(options, key=lambda x: len(holders.intersection(x)))
