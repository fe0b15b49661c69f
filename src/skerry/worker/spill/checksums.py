"""Taking the checksums of a spill file's runs, and checking what is read against them."""

import math
from collections.abc import Sequence

import google_crc32c
import numpy as np
from numpy.lib.array_utils import byte_bounds

from skerry.errors import StoreError
from skerry.layout.tiles import TILE, inside, tiles
from skerry.worker.loops import bit_sums
from skerry.worker.spill.extents import runs_of, starts_of, stretches_of
from skerry.worker.spill.files import SpillFile, failure_of, major_faults, pages_of
from skerry.worker.spill.paging import Pager
from skerry.worker.spill.shields import RUN

_SHORT = 256  # bytes in a stretch, below which counting stretches takes longer than writing them
_AT_ONCE = 32 * RUN  # bytes that are summed between two trims


class Checksums(Pager):
    def finish(self, written: np.ndarray) -> None:
        """The running step will not write these elements again, and says so only once. Runs that
        are now whole get their checksums, while they are still in the system's cache."""
        if not (self.mapped and written.size and isinstance(file := pages_of(written), SpillFile)):
            return
        reach, repeats = stretches_of(written, 0)
        if file.is_shielded or (repeats and reach < _SHORT):
            return
        if file.finished is None:
            file.finished = np.zeros(len(file.checksums), np.int32)
        starts = starts_of(file, written, repeats).reshape(-1, 1)
        runs = starts // RUN + np.arange(reach // RUN + 2)
        shares = np.minimum(starts + reach, (runs + 1) * RUN) - np.maximum(starts, runs * RUN)
        runs, shares = runs[shares > 0], shares[shares > 0]
        np.add.at(file.finished, runs, shares.astype(np.int32))
        whole = np.unique(runs[file.finished[runs] == RUN])
        file.checksums[whole] = self._checksums(file, whole)

    def write(self, into: np.ndarray, data: np.ndarray) -> None:
        """Copy from memory to a contiguous part of a file that is new or sealed, and leave it
        sealed. No checksum is taken of anything that has been on the disk unchecked."""
        if not isinstance(file := pages_of(into), SpillFile):
            if not failure_of(into):
                into[...] = data
            return
        everything, source = np.frombuffer(file, np.uint8), data.ravel().view(np.uint8)
        first = byte_bounds(into)[0] - file.address
        for run in range(first // RUN, -(-(first + len(source)) // RUN)):
            place, offset = everything[run * RUN : (run + 1) * RUN], run * RUN - first
            new, error = source[max(0, offset) : offset + RUN], 0
            if len(new) < len(place):  # If the rest of it is damaged, the checksum stays wrong.
                error = google_crc32c.value(block := place.copy()) ^ int(file.checksums[run])
                block[max(0, -offset) :][: len(new)] = new
                new = block
            place[:], file.checksums[run] = new, google_crc32c.value(new) ^ error
            if run % 8 == 7:
                self.trim()
        file.expect_reading()

    def seal(self, written: np.ndarray) -> None:
        """Take the checksums of the runs that hold these elements, if they are on disk, but for
        those that have been taken by `finish`. The caller must then check their sum of bits."""
        if isinstance(file := pages_of(written), SpillFile):
            runs = file.end_writing(written)
            file.checksums[runs] = self._checksums(file, runs)
            file.faults = major_faults()

    def seal_now(self, result: np.ndarray) -> None:
        """For a result whose sum of bits is about to be checked, and which is then left alone."""
        if isinstance(file := pages_of(result), SpillFile) and not file.is_shielded:
            self.seal(result)
            file.finished = np.zeros(len(file.checksums), np.int32)
            file.finished[runs_of(file, [result])] = RUN

    def accept(self, result: np.ndarray) -> None:
        """For a result whose step has ended. No checksum is taken from the disk now, so whatever
        was written with neither a shield nor a sum of its bits fails the one that it had before."""
        if isinstance(file := pages_of(result), SpillFile):
            runs = file.end_writing(result)
            self.error = self.error or self._damage(file, runs)
            file.faults = major_faults()

    def damage(self, views: Sequence[np.ndarray]) -> StoreError | None:
        """What is wrong with the parts of one array that are about to be read, if it is on disk."""
        if not views or not isinstance(file := pages_of(views[0]), SpillFile):
            return None
        return self._damage(file, runs_of(file, views))

    def check_before_writing(self, view: np.ndarray, checked: set[int]) -> None:
        """Raise if an operand is damaged in the runs where a result is about to take its place.
        Those that have been `checked` may hold some of the result by now, and these are added."""
        if view.size and isinstance(file := pages_of(view), SpillFile):
            reach, repeats = stretches_of(view, RUN // 2)
            starts = starts_of(file, view, repeats).reshape(-1, 1)
            runs = starts // RUN + np.arange(reach // RUN + 2)
            new = set(runs[runs * RUN < starts + reach].tolist()) - checked
            checked |= new
            if error := self._damage(file, np.array(sorted(new), np.int64)):
                raise error

    def sum_of_bits(self, x: np.ndarray) -> int:
        """It is the same in any order."""
        total, is_scattered = 0, pages_of(x) is not None and not x.flags.c_contiguous
        for box in tiles(x.shape, TILE if is_scattered else _AT_ONCE // x.itemsize):
            self.trim(is_running=True)
            total += bit_sums.total(inside(x, box))
        return total

    def check_sum(self, out: np.ndarray, written: int) -> None:
        """For an array that was filled once, in parts whose `sum_of_bits` came to so much."""
        if self.sum_of_bits(out) != written:
            self.error = self.error or self.damaged("its elements are not those that were written")

    def check_again(self, operand: np.ndarray) -> None:
        """For one whose sum of bits has just been taken, since that would include any damage which
        has come since its first check. One that was made within this step may not be sealed."""
        if isinstance(file := pages_of(operand), SpillFile) and file.faults < math.inf:
            self.error = self.error or self.damage([operand])

    def _damage(self, file: SpillFile, runs: np.ndarray) -> StoreError | None:
        for run in runs[self._checksums(file, runs) != file.checksums[runs]]:
            return self.damaged(f"its block {run} fails its checksum")
        return None

    def _checksums(self, file: SpillFile, runs: np.ndarray) -> np.ndarray:
        everything, checksums = np.frombuffer(file, np.uint8), np.empty(len(runs), np.uint32)
        for k, start in enumerate((runs * RUN).tolist()):
            checksums[k] = google_crc32c.value(everything[start : start + RUN])
            if k % 32 == 31:
                self.trim()
        return checksums
