"""The version of each key of a Zarr store, by which a change to it is noticed."""

import os
import posixpath
import sys
import zipfile
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from skerry.io.formats import versions
from skerry.io.formats.zarr.store_calls import AT_ONCE, sync
from skerry.io.formats.zarr.stores import kind_of, local_root, unwrapped
from skerry.system import nfs


class Stamps:
    """Zarr's own interface tells nothing of when a key was written, so each store is asked in
    its own way. One in memory has no stamps and needs none: workers get a copy of it."""

    def __init__(self, store: Any) -> None:
        self.store, self.kind = unwrapped(store), kind_of(store)
        # fsspec tells too little of a local file, which may be replaced by one with its old time.
        self._root = local_root(store) if self.kind != "ObjectStore" else None
        self._targets: dict[str, int] = {}  # the stamps of the files that references lead to

    @property
    def has_versions(self) -> bool:
        """A worker's copy of an Icechunk session stays at its snapshot, so it needs no others."""
        icechunk = sys.modules.get("icechunk")
        return bool(self.kind or (icechunk and isinstance(self.store, icechunk.IcechunkStore)))

    @property
    def is_on_the_web(self) -> bool:
        """A web server's pages of links give no versions, and need not name every file."""
        return self.kind == "FsspecStore" and "http" in np.ravel(self.store.fs.protocol)

    def path_of(self, key: str) -> str | None:
        """The local file that a key is read from, if that is opened by its name for each read."""
        if root := local_root(self.store):
            return os.path.join(root, key).rstrip("/")
        url = ""
        if self.kind == "FsspecStore":
            url = self._target_of(posixpath.join(self.store.path.rstrip("/"), key))
        return path if (path := url.removeprefix("file://")) and "://" not in path else None

    def of(self, key: str, revalidated: set[str] | None = None) -> int:
        store = self.store
        if self._root:
            return versions.of_path(os.path.join(self._root, key), revalidated)
        if self.kind == "ObjectStore":
            return object_stamp(store.store.head(key))
        if self.kind == "FsspecStore":
            path = posixpath.join(store.path.rstrip("/"), key)
            fresh = {} if self.is_on_the_web else {"refresh": True}  # That client has no cache.
            return self._of_entry(path, sync(store.fs._info(path, **fresh)))
        if self.kind == "ZipStore":
            return versions.of_path(store.path) if sync(store.exists(key)) else 0
        return 0

    def is_older_than_process(self, key: str) -> bool:
        """Whether a key has had its value, or has had none, since before this process began."""
        store = self.store
        if root := local_root(store):  # A folder's time tells of a deletion or a rename.
            paths = (os.path.join(root, x) for x in (Path(key), *Path(key).parents))
            return all(map(versions.is_older_than_process, filter(os.path.exists, paths)))
        if self.kind == "ZipStore":
            return versions.is_older_than_process(os.path.abspath(store.path))
        try:
            if self.kind == "ObjectStore":
                return versions.is_entry_older_than_process(store.store.head(key))
            if self.kind == "FsspecStore":
                return self._is_old(posixpath.join(store.path.rstrip("/"), key))
        except FileNotFoundError:
            return True
        return not self.kind and self.has_versions and store.read_only  # Icechunk's snapshot

    def _is_old(self, url: str) -> bool:
        from fsspec.core import split_protocol

        if "reference" in np.ravel((fs := self.store.fs).protocol):
            if not (url := self._target_of(url)):
                return True
            fs = fs.fss[split_protocol(url)[0]]
        if "file" in np.ravel((fs := getattr(fs, "sync_fs", fs)).protocol):
            return versions.is_older_than_process(fs._strip_protocol(url))
        return versions.is_entry_older_than_process(_entry_of(fs, url))

    def under(self, prefix: str) -> Iterator[tuple[str, int]]:
        store, skip = self.store, len(prefix) + bool(prefix)
        if self._root:
            top = os.path.join(self._root, prefix, "")
            nfs.revalidate(top, done := set[str]())
            for folder, below, names in os.walk(top, followlinks=True):
                below[:] = [name for name in below if not _is_loop(os.path.join(folder, name))]
                paths = (os.path.join(folder, name) for name in names)
                yield from ((path[len(top) :], versions.of_path(path, done)) for path in paths)
        elif self.kind == "ObjectStore":
            for page in store.store.list(prefix or None, chunk_size=1000):
                yield from ((entry["path"][skip:], object_stamp(entry)) for entry in page)
        elif self.kind == "FsspecStore":
            top = store.fs._strip_protocol(posixpath.join(store.path.rstrip("/"), prefix))
            top = top.rstrip("/")
            entries = sync(store.fs._find(top, detail=True))
            with ThreadPoolExecutor(AT_ONCE) as threads:
                list(threads.map(self._of_target, set(map(self._target_of, entries))))
            for path, entry in entries.items():
                yield path[len(top) :].lstrip("/"), self._of_entry(path, entry)
        elif self.kind == "ZipStore":
            with zipfile.ZipFile(store.path) as archive:
                keys = [key for key in archive.namelist() if key.startswith(prefix)]
            yield from ((key[skip:], versions.of_path(store.path)) for key in keys)

    def _of_entry(self, path: str, entry: Mapping[str, Any]) -> int:
        """A chunk that the references hold themselves has no stamp, and may not even be listed."""
        if "reference" not in np.ravel(self.store.fs.protocol):
            return versions.of_entry(entry)
        return self._of_target(self._target_of(path))

    def _target_of(self, path: str) -> str:
        """The file that holds a chunk, if the store is only references, as Kerchunk makes."""
        if "reference" not in np.ravel((fs := self.store.fs).protocol):
            return ""
        reference = fs.references.get(fs._strip_protocol(path))
        url = (reference[0] or fs.target) if isinstance(reference, (list, tuple)) else ""
        return url if isinstance(url, str) else ""  # An absent chunk's may be NaN, in Parquet.

    def _of_target(self, url: str) -> int:
        from fsspec.core import split_protocol

        if url and url not in self._targets:
            fs = self.store.fs.fss[split_protocol(url)[0]]
            self._targets[url] = version_of_url(getattr(fs, "sync_fs", fs), url)
        return self._targets.get(url, 0)


def _is_loop(path: str) -> bool:
    """Whether it is a link to a folder above it. Two of those would be followed for ever."""
    return os.path.islink(path) and any(above.samefile(path) for above in Path(path).parents)


def object_stamp(entry: Mapping[str, Any]) -> int:
    """obstore gives the start of 1970 for a date that the server did not send."""
    date = entry["last_modified"]
    dated = {"name": entry["path"], "last_modified": date if date.timestamp() else None}
    return versions.of_entry({**entry, **dated})


def version_of_url(fs: Any, url: str) -> int:
    if "file" in np.ravel(fs.protocol):
        return versions.of_path(fs._strip_protocol(url))
    try:
        return versions.of_entry(_entry_of(fs, url))
    except FileNotFoundError:
        return 0


def _entry_of(fs: Any, url: str) -> Any:
    fs.invalidate_cache(url)
    return sync(fs._info(url)) if fs.async_impl and fs.asynchronous else fs.info(url)
