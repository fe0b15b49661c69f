"""Writing one file of a save to all its disks at once, and going around those that fail or lag."""

import contextlib
import itertools
import math
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from skerry.io.store.disks.copying import Upload
from skerry.io.store.disks.hedged_client import HedgedClient
from skerry.io.store.format import shards
from skerry.io.store.format.codec import Encoder
from skerry.io.store.format.grids import Pace
from skerry.io.store.format.keys import staged_write_of
from skerry.io.store.format.manifest import Index, Saved, file_name
from skerry.layout.tiles import Box, intersect
from skerry.net import rooms

_PASSES = 3  # over one file, after which a slow disk is waited for


class Job(NamedTuple):
    """What all the files of one array on one worker have in common."""

    saved: Saved
    read: Callable[[Box], np.ndarray]  # a box of the array
    prepare: Callable[[str], None]  # sees that a disk has the array's folder
    sizes: Callable[[str], Mapping[str, int]]  # lists that folder on a disk
    hedged_client: HedgedClient
    operation: str
    pace: Pace
    is_cached: bool  # whether the copy that a load here would read stays in the page cache
    cores: threading.Semaphore  # More threads than these would only fight over Python's lock.
    check: Callable[[], None]  # may raise, to end the work
    is_atomic: bool = False  # Even a short file gets its name only when it is whole.
    former: str | None = None  # the disk that the driver took for this worker's own
    kept: list[str] | None = None  # see `Repeater.kept_copies`
    groups: tuple[tuple[str, ...], ...] = ()  # A copy that goes round a disk stays within its own.
    racks: Mapping[str, int] = {}  # and out of the rack of the file's other copy
    absent: frozenset[str] = frozenset()  # disks that are thought to be lost


class FileWriter:
    """Each piece is encoded once, and sent to every copy's disk. If a disk drops out on the way,
    the others go on, and the file is then encoded again for a new one."""

    def __init__(self, job: Job, index: Index, homes: tuple[str, ...]) -> None:
        self._job, self._index, self.homes = job, index, homes
        self.size, self.mark = 0, ""
        self.holders: list[str] = []  # these have synced it
        self.errors: dict[str, OSError] = {}
        self.strays: list[tuple[str, str]] = []  # disks, and the files that they may be left with
        self._stragglers = set[str]()

    def write(self) -> bool:
        """Whether it now has all its copies."""
        self.holders += (unchecked := self._earlier_copies())
        for turn in itertools.count(1):
            if len(self.holders) == len(self.homes):
                break
            # A missing folder means that the staged write has been cleared away.
            if not self._pass(turn < _PASSES) or FileNotFoundError in map(
                type, self.errors.values()
            ):
                return False
            while unchecked:
                assert self._job.kept is not None
                if self._is_sound(disk := unchecked.pop()):
                    self._job.kept.append(disk)
                else:
                    self.holders.remove(disk)
        self.strays = [x for x in self.strays if x[0] not in self.holders or x[1] != self._name]
        return True

    @property
    def _name(self) -> str:
        return file_name(self._index)

    def _earlier_copies(self) -> list[str]:
        """The peers that have a file of this name. The near copy is always written again, which
        costs no link, and gives the checksum that theirs must have."""
        job, found = self._job, []
        for disk in self.homes if job.kept is not None and job.former in self.homes else ():
            with contextlib.suppress(OSError):
                if disk != job.former and self._name in job.sizes(disk):
                    found.append(disk)
        return found

    def _is_sound(self, disk: str) -> bool:
        saved = self._job.saved
        count = 0 if saved.inner is None else saved.chunks_in_file
        file = shards.File(saved.key(self._index), self.size, self.mark, count)
        with contextlib.suppress(OSError):
            return (
                bool(self.mark)
                and self._job.hedged_client.links[disk].call("is_sound", *file) is True
            )
        return False

    def _candidates(self, uploads: Mapping[str, Upload]) -> Iterator[str]:
        """Those that were only slow come last, since they may be all that is left."""
        job, own = self._job, self._job.hedged_client.own
        disks = job.saved.preference(self._index, job.hedged_client.links, job.groups, self.homes)
        homes, last = list(itertools.islice(disks, len(self.homes))), []
        if job.former != own:  # A successor's disk takes the place of its lost machine's.
            others = [*homes, *disks]
            homes = [x for x in self.homes if x in others and not self._shares_rack(x, own)]
            homes = [x for x in dict.fromkeys([own, *homes]) if x in others and x != job.former]
            disks = (x for x in others if x not in homes and x != job.former)
            last = [x for x in others if x == job.former]
        for disk in itertools.chain(homes, self._apart(disks, homes, uploads), last):
            if not (disk in self.holders or disk in self.errors or disk in self._stragglers):
                yield disk
        yield from sorted(self._stragglers.difference(self.holders, self.errors))

    def _shares_rack(self, disk: str, other: str | None) -> bool:
        racks = self._job.racks
        return disk == other or (disk in racks and racks[disk] == racks.get(other or ""))

    def _apart(
        self, disks: Iterable[str], homes: list[str], uploads: Mapping[str, Upload]
    ) -> Iterator[str]:
        """The disks for a copy that goes round a home. The driver would have to make another copy
        of a file that was left in one rack, after all the workers had finished.

        A second rack comes first, then the group, and then a rack that has not been tried.
        """
        if not (racks := self._job.racks):
            yield from disks
            return
        left, tried = list(disks), Counter(map(racks.get, homes))
        group = next((x for x in self._job.groups if self.homes[0] in x), ())
        while left:
            takers = [*self.holders, *(x for x, upload in dict(uploads).items() if upload.size)]
            held = set(map(racks.get, takers or homes[:1]))
            disk = min(
                left, key=lambda x: ({racks.get(x)} == held, x not in group, tried[racks.get(x)])
            )
            left.remove(disk)
            tried[racks.get(disk)] += 1
            yield disk

    def _pass(self, may_drop: bool) -> bool:
        """Send the file to as many disks as still need it. False if too few would take it."""
        job, encoder, needed = (
            self._job,
            Encoder(self._job.saved),
            len(self.homes) - len(self.holders),
        )
        uploads: dict[str, Upload] = {}
        began, grace, disks = time.monotonic(), 0.0, self._candidates(uploads)
        for number, piece in enumerate(self._pieces(encoder)):
            sent = time.monotonic()
            request = self._request(uploads, piece, encoder.checksum, bool(encoder.mark))
            spare = (
                len(job.hedged_client.links)
                - len({*self.errors, *self._stragglers})
                - len(self.homes)
            )
            limit = None if not number else grace if may_drop and spare > 0 else math.inf
            done, errors, overdue = job.hedged_client.race(
                *(disks, request, needed, job.operation, job.absent),
                check=job.check,
                hedges=job.pace.streams,
                grace=limit,
            )
            self._note(uploads, errors, overdue)
            if len(done) < needed and not number:
                return False
            if not done:
                return True
            disks, needed, now = iter(list(done)), len(done), time.monotonic()
            # Starting again costs as much as has been spent, so a hiccup is borne for that long.
            grace += min(map(job.hedged_client.patience, done)) - (now - sent)
            grace = max(0.0, min(grace, now - began))
        if self.mark not in ("", encoder.mark):
            raise RuntimeError("an array gave other values when it was read again for a save")
        self.size, self.mark = encoder.size, encoder.mark
        self.holders += disks
        return True

    def _request(
        self, uploads: dict[str, Upload], piece: memoryview, checksum: int, is_last: bool
    ) -> Callable[[str], None]:
        def request(disk: str) -> None:
            if disk not in uploads:
                is_direct = disk in job.hedged_client.served or not job.is_cached
                uploads[disk] = Upload(
                    links[disk].call, job.saved.key(self._index), job.is_atomic, is_direct
                )
                if disk not in self.homes:
                    job.prepare(disk)
            uploads[disk].send(piece, checksum, is_last)

        job, links = self._job, self._job.hedged_client.links
        return request

    def _note(
        self, uploads: Mapping[str, Upload], errors: Mapping[str, Exception], overdue: list[str]
    ) -> None:
        for disk, error in errors.items():
            if not isinstance(error, OSError):
                raise error
            self.errors[disk] = error
        self._stragglers.update(overdue)
        for disk in {*errors, *overdue}:
            self.strays.append((disk, self._name))
            if upload := uploads.get(disk):
                self.strays.append((disk, staged_write_of(self._name, upload.nonce)))

    def _pieces(self, encoder: Encoder) -> Iterator[memoryview]:
        """Each has a room of its own, which a request that is left behind goes on holding."""
        saved, everything = self._job.saved, tuple(slice(0, n) for n in self._job.saved.shape)
        least = Encoder.least_room(saved)
        size = min(max(self._job.pace.piece, least), least * saved.chunks_in_file)
        boxes = deque(intersect(place, everything) for _, place in saved.chunks_of(self._index))
        while boxes:
            yield self._piece(encoder, boxes, size)

    def _piece(self, encoder: Encoder, boxes: deque[Box | None], size: int) -> memoryview:
        with self._job.cores:
            room = rooms.take(size)
            while boxes and (boxes[0] is None or encoder.has_room(room)):
                self._job.check()
                box = boxes.popleft()
                encoder.add(None if box is None else self._job.read(box), room)
            return encoder.piece(room)
