"""Which files have `shields` while a step runs."""

import contextlib
import errno
import mmap
import os
import tempfile
import threading
from collections.abc import Iterable, Iterator

import numpy as np

from skerry.errors import Cancelled, DiskAwayError, StoreError
from skerry.system.linux import (
    map_over,
)
from skerry.units import MiB, format_bytes
from skerry.worker.spill.checksums import Checksums
from skerry.worker.spill.extents import (
    runs_of,
)
from skerry.worker.spill.files import (
    SpillFile,
    pages_of,
    spill_error,
    use_small_pages,
)
from skerry.worker.spill.shields import RUN, room_for_shields

SHIELD_MARGIN = 24 * MiB  # that shields must leave of a cap on memory, beyond the worker's limit
_MOVED = 4 * MiB  # at a time, from one file to another
_REMEDIES: dict[int | None, str] = {
    errno.ENOMEM: "Raise the workers' `ulimit -d`, or let their machines overcommit memory",
    errno.EMFILE: "Raise the workers' `ulimit -n`",
}


class Shielding(Checksums):
    _shields_new = False

    def mappable(self) -> int:
        """The bytes that this worker may yet map privately, for shields and all else."""
        return room_for_shields(int(os.pread(self._status, 256, 0).split()[5]) * mmap.PAGESIZE)

    @contextlib.contextmanager
    def shielding(self, arrays: Iterable[object], with_new: bool = True) -> Iterator[None]:
        """Within it, these arrays may be written in any order, and no damage to them is missed.
        They must be new or sealed. The same goes for any that are made meanwhile, `with_new`.

        What is written stays in memory until this thread next calls `trim`, so it must do that
        often, and never while another is writing. Nothing may write to them afterwards.
        """
        if self._writer:  # The outer one will do.
            yield
            return
        self._writer, self._shields_new = threading.get_ident(), with_new
        self._own, is_wanted = self._resident()[0], True
        try:
            for array in arrays:
                if isinstance(array, np.ndarray) and isinstance(file := pages_of(array), SpillFile):
                    others = np.ones(len(file.checksums), bool)
                    others[runs_of(file, [array])] = False  # The rest of it was never sealed.
                    file.checksums[others] = self._checksums(file, np.flatnonzero(others))
                    self._shield(file)
            yield
        except Cancelled:
            is_wanted = False  # Reading all of a large file would only hold up the cancellation.
            raise
        finally:
            self._writer, self._shields_new = 0, False
            for file in list(self._shielded):
                if is_wanted:
                    self._note(file.write_back)
                    self._note(file.damaged_runs)
                self._map(file, is_shielded=False)
                file.return_descriptor()
                file.finished = np.full(len(file.checksums), RUN, np.int32)

    @contextlib.contextmanager
    def unshielded(self) -> Iterator[None]:
        """For an array that other threads fill, or that one call fills much of."""
        before, self._shields_new = self._shields_new, False
        try:
            yield
        finally:
            self._shields_new = before

    def shield(self, sealed: np.ndarray) -> None:
        """An array that was made `unshielded` joins the others, if this thread is `shielding`."""
        if self._writer == threading.get_ident() and isinstance(
            file := pages_of(sealed), SpillFile
        ):
            self._shield(file)

    def settle(self, array: np.ndarray) -> None:
        """It will only be read from now on, perhaps in long calls, so its pages may be dropped."""
        if isinstance(file := pages_of(array), SpillFile) and file.is_shielded:
            array.flags.writeable = False
            self._note(file.write_back)
            file.is_settled = True

    def _shield(self, file: SpillFile) -> None:
        """If it can have no shield, the step still plays its part, but its results are refused."""
        if file.is_shielded:
            return
        try:
            if len(file) + self.limit + SHIELD_MARGIN > self.mappable():
                raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))
            if file.descriptor < 0:
                self._move_to_open_file(file)
            file.has_page_table = file.shows_private_pages()
        except OSError as error:
            self.error = self.error or self._uncheckable(len(file), error)
            file.return_descriptor()
        else:
            self._map(file, is_shielded=True)

    def _uncheckable(self, nbytes: int, cause: OSError) -> StoreError:
        """The workers drop what carries this error, so that its next use computes it again."""
        remedy = _REMEDIES.get(cause.errno, "Free some of that disk")
        return spill_error(
            f"{format_bytes(nbytes)} could not be spilled to {self.folder}, since damage to it "
            f"could not be checked for while it was written: {cause.strerror}. {remedy}, and use "
            f"the array again",
            DiskAwayError,
        )

    def _move_to_open_file(self, file: SpillFile) -> None:
        """A file with no name cannot be opened again. So its bytes go to a new one, at the same
        addresses and under the same checksums. Each piece gives up its room on the disk as it goes.
        If the disk fills even so, the array is still whole, partly in each file."""
        everything = np.frombuffer(file, np.uint8)
        with tempfile.TemporaryFile(dir=self.folder) as new:
            try:
                for start in range(0, len(file), _MOVED):
                    piece = everything[start : start + _MOVED]
                    os.posix_fallocate(new.fileno(), start, len(piece))
                    file.madvise(mmap.MADV_WILLNEED, start, len(piece))
                    new.write(piece.data)
                    new.flush()
                    with contextlib.suppress(OSError):  # a file system that has no holes
                        file.madvise(mmap.MADV_REMOVE, start, len(piece))
                    map_over(file.address + start, len(piece), new.fileno(), offset=start)
            finally:
                use_small_pages(file)
            file.descriptor, file.is_borrowing = os.dup(new.fileno()), True

    def _map(self, file: SpillFile, is_shielded: bool) -> None:
        file.note = self._note
        with self._dropping:
            map_over(file.address, len(file), file.descriptor, is_shielded)
            file.is_shielded, file.is_settled = is_shielded, False
        (self._shielded.add if is_shielded else self._shielded.discard)(file)
        use_small_pages(file)
        if self._is_strided:
            self._map_singly(file, True)
