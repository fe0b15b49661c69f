"""A delayed write to NetCDF must find its variables and their coordinates as it left them."""

import os
import posixpath
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.io.formats import contents

_pending: "weakref.WeakSet[PendingFill]" = weakref.WeakSet()


class PendingFill:
    """For xarray's `targets`, which are in the file at `path`. It has all of that written out."""

    def __init__(self, path: str, targets: Sequence[Any]) -> None:
        self._path, self._store = path, targets[0].datastore
        self._names = {
            posixpath.join("/", getattr(x.datastore, "_group", None) or "", x.variable_name)
            for x in targets
        }
        self._scipys: Any = None  # its open file
        if not getattr(self._store, "autoclose", False):  # or xarray has closed it
            self._flush()
        self._status, self._digests = os.stat(path), self._read()
        _pending.add(self)

    def _flush(self) -> None:
        """Only netCDF4's `sync` reaches the file. The others' stop at a buffer."""
        self._store.sync()
        file, kind = self._store.ds, type(self._store).__name__
        if kind == "H5NetCDFStore":
            with self._store.lock:
                file._h5group.file.flush()
        elif kind == "ScipyDataStore":
            for name in self._names if file.mode == "w" else ():
                variable = file.variables[name.lstrip("/")]  # Its stray bytes may look like data.
                blank = np.frombuffer(variable._get_encoded_fill_value(), variable.data.dtype)
                variable.data[...] = blank[0]
            file.sync()  # The first one also gives the wrong size for records that were missing.
            file.fp.flush()
            # Or it would write all of the template again as it closed, over whatever was there.
            self._scipys, vars(file)["mode"] = file, "r"  # To assign would add a global attribute.

    def _read(self) -> dict[str, Any]:
        with self._store.lock:  # HDF5 allows one thread at a time
            return contents.digests(self._path, self._names)

    def _is_in_place(self) -> bool:
        return os.path.exists(self._path) and os.path.samestat(os.stat(self._path), self._status)

    def is_written_over(self) -> bool:
        """`Template` sees to a file that has been replaced."""
        if not (self._digests and self._is_in_place()):
            return False
        return not self._digests.items() <= self._read().items()

    def begin(self) -> None:
        if self._is_in_place():
            self._expect_changes()
            self._reopen_if_appended_to()
        if self._scipys is not None:
            vars(self._scipys)["mode"] = "a"

    def _expect_changes(self) -> None:
        for pending in list(_pending):  # These variables are about to change, but not by another.
            if os.path.samestat(pending._status, self._status):
                pending._digests = {
                    name: x for name, x in pending._digests.items() if name not in self._names
                }

    def _reopen_if_appended_to(self) -> None:
        """That moves the variables of NetCDF 3, and an open file goes on using their old places."""
        before, now = ((x.st_size, x.st_mtime_ns) for x in (self._status, os.stat(self._path)))
        if now != before and contents.is_classic(self._path):
            self._store.close()
