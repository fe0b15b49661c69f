"""What a worker keeps of users' functions until the driver has judged them.

That is the checksums, the blocks for the audit, and which values came from each application. The
blocks go to a temporary file, so they take none of the memory that the plans count. Nothing is
forgotten before the verdict comes, since Ctrl-C may make the driver ask again.
"""

import contextlib
import os
import tempfile
import weakref
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import google_crc32c
import numpy as np

from skerry.net import values
from skerry.plan.instructions import DeferredError
from skerry.plan.steps import Task, acting
from skerry.shipping.checks import checksums
from skerry.units import MiB
from skerry.worker.context import Worker
from skerry.worker.spill import default_folder, spill

PAGE = 2 * MiB  # of the file of blocks, which the driver fetches one at a time
_MOST_UNMERGED = 2**18  # checksums
_PART_OVERHEAD = 32  # A pair of arrays takes as much memory as this many checksums.

Form = tuple[tuple[int, ...], np.dtype]


@values.record
class Sample(NamedTuple):
    """One real block. Its operands and then its results lie end to end in the worker's file."""

    offset: int
    operands: list[Form]
    results: list[Form]
    is_spare: bool  # it is beyond the budget, and was kept in case no worker has any other
    seconds: float  # that the function took over it
    checksums: list[int]  # of each operand and result


@values.record
class Testimony(NamedTuple):
    """What one worker tells the driver of one application."""

    checksums: list[tuple[np.ndarray, np.ndarray]]
    samples: list[Sample]
    seconds: float  # that the function has taken
    trouble: str  # why a block could not be kept, if one could not
    is_held: bool  # some value that came from it is still there
    is_shown: bool  # some value that came from it has been read or written


class BlockFile:
    def __init__(self) -> None:
        with tempfile.TemporaryFile(dir=_folder()) as file:
            self._descriptor, self.size = os.dup(file.fileno()), 0
        weakref.finalize(self, os.close, self._descriptor)

    def append(self, array: np.ndarray) -> int:
        """Returns its checksum."""
        data = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
        checksum: int = google_crc32c.value(data)
        while data.size:
            count = os.pwrite(self._descriptor, data.data, self.size)
            data, self.size = data[count:], self.size + count
        return checksum

    def page(self, number: int) -> bytes:
        with contextlib.suppress(OSError):  # The driver takes a short page for a damaged one.
            return os.pread(self._descriptor, PAGE, number * PAGE)
        return b""


def _folder() -> str | None:
    with contextlib.suppress(OSError):
        return spill.folder if os.access(spill.folder or "", os.W_OK) else default_folder()
    return None


@dataclass
class Evidence:
    """Of one application, since its last verdict."""

    credit: float  # the blocks that are due to the audit. One is kept at each whole number
    seconds: float = 0.0
    trouble: str = ""
    samples: list[Sample] = field(default_factory=list)
    checksums: list[tuple[np.ndarray, np.ndarray]] = field(default_factory=list)
    unmerged: int = 0
    file: BlockFile | None = None

    def add_checksums(self, keys: np.ndarray, sums: np.ndarray) -> None:
        self.checksums.append((keys, sums))
        self.unmerged += len(keys) + _PART_OVERHEAD
        if self.unmerged > _MOST_UNMERGED:
            self.merge_checksums()

    def merge_checksums(self) -> None:
        if self.unmerged:
            self.checksums, self.unmerged = [checksums.distinct(self.checksums)], 0

    def add_sample(
        self,
        operands: Sequence[np.ndarray],
        results: Sequence[np.ndarray],
        is_spare: bool,
        seconds: float,
    ) -> None:
        try:
            self.file = self.file or docket.file()
            offset = self.file.size
            sums = [self.file.append(array) for array in (*operands, *results)]
        except OSError as error:
            self.trouble = str(error)
            return
        given, made = ([(x.shape, x.dtype) for x in side] for side in (operands, results))
        self.samples.append(Sample(offset, given, made, is_spare, seconds, sums))


class Docket:
    """The applications that await a verdict on this worker, by their numbers."""

    def __init__(self) -> None:
        self.open(Worker(0, (1,), memoryview(b"")), {})

    def open(self, worker: Worker, deferred_errors: dict[int, DeferredError]) -> None:
        """`deferred_errors` are the executor's, by the names of the values that carry them."""
        self.worker, self._deferred_errors = worker, deferred_errors
        self.evidence: dict[int, Evidence] = {}
        self.origins: dict[int, frozenset[int]] = {}  # the applications that each value came from
        self._running: set[int] = set()  # in the current instruction
        self._shown: set[int] = set()
        self._file: BlockFile | None = None

    def running(self, application: int) -> Evidence:
        """Ranks begin with unlike credits, so that their samples are from unlike places."""
        self._running.add(application)
        if application not in self.evidence:
            self.evidence[application] = Evidence((0.5 + self.worker.rank * 0.618034) % 1)
        return self.evidence[application]

    def file(self) -> BlockFile:
        self._file = self._file or BlockFile()
        return self._file

    def origins_of(self, operands: Iterable[int]) -> frozenset[int]:
        return frozenset[int]().union(*(self.origins.get(name, ()) for name in operands))

    def note(self, results: Sequence[int], inherited: frozenset[int], is_shown: bool) -> None:
        """After an instruction, whose operands had the origins that are `inherited`."""
        if origins := inherited | self._running:
            self.origins.update(dict.fromkeys(results, origins))
            self._shown.update(origins if is_shown else ())
            self._running.clear()

    def forget_reads(self) -> None:
        """They were cancelled, so a verdict must not be blamed on the next."""
        self._shown.clear()

    def testimonies(self) -> dict[int, Testimony]:
        held = self.origins_of(self.origins)
        for own in self.evidence.values():
            own.merge_checksums()
        return {
            k: Testimony(x.checksums, x.samples, x.seconds, x.trouble, k in held, k in self._shown)
            for k, x in self.evidence.items()
        }

    def settle(self, verdicts: Mapping[int, DeferredError | None]) -> None:
        """Give each deferred error to the values that came from its application, and forget them
        all."""
        for name, origins in self.origins.items():
            for deferred_error in filter(None, map(verdicts.get, sorted(origins))):
                self._deferred_errors.setdefault(name, deferred_error)
        left = ((name, origins.difference(verdicts)) for name, origins in self.origins.items())
        self.origins = {name: origins for name, origins in left if origins}
        self.evidence = {k: x for k, x in self.evidence.items() if k not in verdicts}
        self._shown.difference_update(verdicts)
        self._file = None  # It is closed once no evidence refers to it.


docket = Docket()


def _testify(worker: Worker, shards: list[Any]) -> None:
    worker.reply = docket.testimonies()


@acting
def _send_page(worker: Worker, shards: list[Any], rank: int, application: int, page: int) -> None:
    if worker.rank == rank and (file := docket.evidence[application].file):
        worker.reply = file.page(page)


def _settle(
    worker: Worker, shards: list[Any], verdicts: Mapping[int, DeferredError | None]
) -> None:
    docket.settle(verdicts)


TESTIFY = Task(_testify, replies=True, alone=True)
SEND_PAGE = Task(_send_page, replies=True, alone=True)
SETTLE = Task(_settle, replies=True, alone=True)
