"""Which of a step's arrays are made on disk, and making them."""

import contextlib
import mmap
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Collection, Iterator

from skerry.errors import StoreError
from skerry.system import log_file
from skerry.system.linux import (
    MAP_NORESERVE,
)
from skerry.units import MiB, format_bytes
from skerry.worker.spill.access import Access
from skerry.worker.spill.extents import (
    FEW,
)
from skerry.worker.spill.files import (
    Void,
    default_folder,
    map_file,
    prepare,
    spill_error,
)
from skerry.worker.spill.shielding import Shielding


class Spill(Shielding, Access):
    def __init__(self) -> None:
        super().__init__()
        self.nbytes = 0  # written so far
        self._sizes: Collection[int] = ()
        self._least = 0  # bytes of any other array that the running step makes on disk

    def open(self, folder: str) -> int:
        """Choose the folder, and return the bytes that are free there."""
        self._status = os.open("/proc/self/statm", os.O_RDONLY)
        self._at_start = sum(self._resident())
        try:
            self.folder = os.path.expanduser(folder) or default_folder()
            os.makedirs(self.folder, 0o700, exist_ok=True)
            return shutil.disk_usage(self.folder).free
        except OSError:
            return 0

    @contextlib.contextmanager
    def results_of(
        self,
        sizes: Collection[int],
        may_forget: bool,
        error: StoreError | None = None,
        with_buffers: bool = False,
    ) -> Iterator[None]:
        """Within it, arrays of these sizes are made on disk, as are any others nearly as large.
        `with_buffers` adds those that would take a good part of the limit.

        If the disk is full, a step that `may_forget` can lose what it has written and still end.
        It starts with an `error` if it is to write over an array that the disk had no room for.
        """
        self._sizes, self._may_forget, self.error = sizes, may_forget, error
        self._least = max(MiB, max(sizes, default=0) // 2)
        if with_buffers:
            self._least = min(self._least, max(FEW // 2, self.limit // 8))
        try:
            yield
        finally:
            if self.error:
                self._drop_pages(Void)
            self._sizes, self.error = (), None

    def takes(self, nbytes: int) -> bool:
        sizes = self._sizes
        return bool(sizes and nbytes) and (nbytes in sizes or nbytes >= self._least)

    @property
    def is_taking(self) -> bool:
        """Whether the running step makes its results on disk."""
        return bool(self._sizes)

    def allocate(self, nbytes: int) -> mmap.mmap:
        if not self._others:
            self._others = self._resident()[1]
            clock = time.pthread_getcpuclockid(threading.get_ident())
            threading.Thread(target=self._page_out, args=(clock,), daemon=True).start()
        pages: mmap.mmap
        shields = self._shields_new and self._writer == threading.get_ident()
        try:
            with tempfile.TemporaryFile(dir=self.folder) as file:
                held = (ref() for ref in list(self.mapped.values()))
                log_file.give_way(nbytes + sum(len(x) for x in held if x is not None))
                # Otherwise a full disk would be found by a write to memory, which is fatal.
                os.posix_fallocate(file.fileno(), 0, nbytes)
                prepare(file.fileno(), nbytes)
                pages = map_file(file.fileno(), nbytes)
                if shields and pages.descriptor < 0:
                    pages.descriptor, pages.is_borrowing = os.dup(file.fileno()), True
            if self._is_strided:
                self._map_singly(pages, True)
            if shields:
                self._shield(pages)
        except OSError as error:
            self.error = spill_error(
                f"{format_bytes(nbytes)} could not be spilled to {self.folder}: {error.strerror}. "
                f"Free some of that disk, or open the mesh with spill= on another"
            )
            pages = Void(-1, nbytes, flags=mmap.MAP_PRIVATE | MAP_NORESERVE)
            pages.error = self.error
        key, mapped = id(pages), self.mapped
        mapped[key] = weakref.ref(pages, lambda _: mapped.pop(key))
        self._wanted.set()
        return pages
