"""Zarr 2 and 3, through zarr-python, which is imported only once it is needed."""

import asyncio
import atexit
import base64
import contextlib
import copy
import dataclasses
import itertools
import json
import os
import posixpath
import struct
import sys
import threading
import time
import traceback
import zipfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import File, NoSuchVariable, absolute, opening
from skerry.io.formats.publishing.folders import NEW, OLD, PATIENCE, now
from skerry.io.formats.reading.packing import ATTRIBUTES, unpacking
from skerry.io.formats.versions import REPLACED, Changed
from skerry.io.formats.zarr import references
from skerry.system import nfs
from skerry.system.threads import current_frames, in_parallel
from skerry.system.watchdog import Watchdog

Options = Mapping[str, Any] | None
METADATA = ".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata"
DECODING = *ATTRIBUTES, "units", "calendar"
_AT_EXIT = 5.0  # seconds
_AT_ONCE = 32  # requests for the file versions of remote files
_STALE_CACHE = "the cache of {} has an old version of it. Clear the cache, or open it without one"
# By default obstore gives a whole download 30 s, however steadily it arrives.
_TIMEOUTS = {"timeout": "24h", "read_timeout": "30s"}
# These replace the user's options, in a process that is known to have no network.
overrides: dict[str, Any] = {}
_OBJECT_STORES = ("s3://", "gs://", "az://", "abfs://")


class FileVersions:
    """Zarr's own interface tells nothing of when a key was written, so each store is asked in
    its own way. One in memory has no file versions and needs none: workers get a copy of it."""

    def __init__(self, store: Any) -> None:
        self.store, self.kind = _unwrapped(store), _kind(store)
        # fsspec tells too little of a local file, which may be replaced by one with its old time.
        self.root = local_root(store) if self.kind != "ObjectStore" else None
        self._targets: dict[str, int] = {}  # the file versions of the files that references lead to

    @property
    def has_versions(self) -> bool:
        """A worker's copy of an Icechunk session stays at its snapshot, so it needs no others."""
        return bool(self.kind) or references.is_icechunks(self.store)

    @property
    def is_on_the_web(self) -> bool:
        """A web server's pages of links give no versions, and need not name every file."""
        return self.kind == "FsspecStore" and "http" in np.ravel(self.store.fs.protocol)

    @property
    def is_a_bucket(self) -> bool:
        """Its server dates each object itself, and can list those whose names have a prefix."""
        if self.kind == "ObjectStore":
            return type(self.store.store).__name__ in ("S3Store", "GCSStore", "AzureStore")
        return self.kind == "FsspecStore" and bool(
            {"s3", "gs"} & {*np.ravel(self.store.fs.protocol)}
        )

    @property
    def is_s3s(self) -> bool:
        if self.kind == "ObjectStore":
            return type(self.store.store).__name__ == "S3Store"
        return self.kind == "FsspecStore" and "s3" in np.ravel(self.store.fs.protocol)

    def path_of(self, key: str) -> str | None:
        """The local file that a key is read from, if that is opened by its name for each read."""
        if root := local_root(self.store):
            return os.path.join(root, key).rstrip("/")
        url = self._target_of(key)
        return path if (path := url.removeprefix("file://")) and "://" not in path else None

    def of(self, key: str, revalidated: set[str] | None = None) -> int:
        store = self.store
        if self.root:
            return versions.of_path(os.path.join(self.root, key), revalidated)
        if references.are_in(store):
            reference = references.at(store, key)
            return references.version_of(
                reference, self._of_target(references.target_of(reference))
            )
        if self.kind == "ObjectStore":
            return versions.asked_for(lambda: self._of_object(store.store.head(key)))
        if self.kind == "FsspecStore":
            path = posixpath.join(store.path.rstrip("/"), key)
            fresh = {} if self.is_on_the_web else {"refresh": True}  # That client has no cache.
            _forget_folder_of(store.fs, path)
            return versions.asked_for(
                lambda: versions.of_entry(sync(store.fs._info(path, **fresh)))
            )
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
            return versions.is_older_than_process(str(absolute(store.path)))
        try:
            if self.kind == "ObjectStore":
                return versions.is_entry_older_than_process(store.store.head(key))
            if self.kind == "FsspecStore":
                return self._is_old(key)
        except FileNotFoundError:
            return not self.of(key)
        return not self.kind and self.has_versions and store.read_only  # Icechunk's snapshot

    def _is_old(self, key: str) -> bool:
        from fsspec.core import split_protocol

        fs, url = self.store.fs, posixpath.join(self.store.path.rstrip("/"), key)
        if references.are_in(self.store):
            if not (url := self._target_of(key)):
                return True
            fs = fs.fss[split_protocol(url)[0]]
        if "file" in np.ravel((fs := getattr(fs, "sync_fs", fs)).protocol):
            return versions.is_older_than_process(fs._strip_protocol(url))
        return versions.is_entry_older_than_process(_entry_of(fs, url))

    def under(self, folder: str, prefix: str = "") -> Iterator[tuple[str, int]]:
        """The names and versions within a folder of a store that is not local. Only a bucket can
        be given a `prefix` for them."""
        store, skip = self.store, len(folder) + bool(folder)
        if self.kind == "ObjectStore":
            # obstore takes a prefix for a folder, but can start after any name.
            before = prefix and f"{prefix[:-1]}{chr(ord(prefix[-1]) - 1)}~"
            start = {"offset": posixpath.join(folder, before)} if prefix else {}
            pages = store.store.list(folder or None, chunk_size=1000, **start)
            for entry in itertools.chain.from_iterable(pages):
                if (name := entry["path"][skip:]).startswith(prefix):
                    yield name, self._of_object(entry)
                elif name > prefix:
                    return
        elif self.kind == "FsspecStore":
            top = store.fs._strip_protocol(posixpath.join(store.path.rstrip("/"), folder))
            top = top.rstrip("/")
            getattr(store.fs, "sync_fs", store.fs).invalidate_cache()
            only = {"prefix": prefix} if prefix else {}
            for path, entry in sync(store.fs._find(top, detail=True, **only)).items():
                yield path[len(top) :].lstrip("/"), versions.of_entry(entry)
        elif self.kind == "ZipStore":
            with zipfile.ZipFile(store.path) as archive:
                keys = [key for key in archive.namelist() if key[:skip] in ("", f"{folder}/")]
            yield from ((key[skip:], versions.of_path(store.path)) for key in keys)

    def of_references(self, keys: list[str]) -> list[int]:
        """It asks only once about each file that they lead to."""
        ask_together(self._of_target, set(map(self._target_of, keys)))
        return list(map(self.of, keys))

    def _of_object(self, entry: Mapping[str, Any]) -> int:
        if type(self.store.store).__name__ == "HTTPStore":  # Its ETag may be only its date.
            versions.let_second_pass(int(entry["last_modified"].timestamp()))
        return object_file_version(entry)

    def _target_of(self, key: str) -> str:
        """The file that holds a chunk, if the store is only references, as Kerchunk makes."""
        is_virtual = references.are_in(self.store)
        return references.target_of(references.at(self.store, key)) if is_virtual else ""

    def _of_target(self, url: str) -> int:
        from fsspec.core import split_protocol

        if url and url not in self._targets:
            fs = self.store.fs.fss[split_protocol(url)[0]]
            self._targets[url] = version_of_url(getattr(fs, "sync_fs", fs), url)
        return self._targets.get(url, 0)


def open_zarr(
    where: Any,
    variable: str | None,
    decode: bool,
    options: Options,
    file_of: Callable[[Any], File],
) -> File | dict[str, File]:
    """`file_of` chooses the reader for each array."""
    import zarr

    def describe(array: Any) -> File:
        file = file_of(array)
        if decode:
            file.dtype, file.decoders = unpacking(file.dtype, _attributes(array))
        return file

    if isinstance(where, (str, os.PathLike)):
        nfs.revalidate(os.path.join(os.path.expanduser(where), variable or ""))
    store = _harmless(store_at(where, options, read_only=True))
    store = portable_store(store) if is_cached_by_fsspec(store) else store  # as workers read it
    with opening(where), _with_word_of_a_copy(store, variable):
        node: Any = where
        if not isinstance(where, (zarr.Array, zarr.Group)):
            node = _root_of(store)
        if variable is not None:
            names = isinstance(node, zarr.Group)
            if not names or variable not in node:
                has = ", ".join(sorted(node.keys())) if names else "one array and no variables"
                raise NoSuchVariable(f"{where} has no {variable!r}; it has {has}")
            node = node[variable]
        if isinstance(node, zarr.Array):
            return describe(node)
        return {name: describe(array) for name, array in sorted(node.arrays())}


def _root_of(store: Any) -> Any:
    """zarr asks for the metadata of both its formats. A bucket that allows no listing forbids what
    it lacks, and Zarr 3 needs only one file, which zarr would have preferred anyway."""
    import zarr

    try:
        return zarr.open(store, mode="r")
    except Exception:
        with contextlib.suppress(Exception):
            if FileVersions(store).of(".zarray") == versions.UNKNOWN:
                return zarr.open(store, mode="r", zarr_format=3)
        raise


@contextlib.contextmanager
def _with_word_of_a_copy(store: Any, variable: str | None) -> Iterator[None]:
    """A node that is absent may be one whose replacement was cut off."""
    try:
        yield
    except (FileNotFoundError, NoSuchVariable) as error:
        with contextlib.suppress(Exception):
            for folder in dict.fromkeys(["", variable or ""]):
                path = os.path.join(str(local_root(store)), folder)
                if copies := [x for x in sorted(os.listdir(path)) if x.startswith((NEW, OLD))]:
                    error.add_note(f"A write to {path} was cut off; see {', '.join(copies)} there")
        raise


class Stored:
    """The metadata that a store has now, beneath any cache, to compare with what was opened."""

    def __init__(self, store: Any) -> None:
        self._given, self._beneath = store, _beneath_caches(store)
        self._store = _harmless(store) if self._beneath is None else self._beneath
        self._groups: dict[str, Any] = {}  # those with consolidated metadata, or else None
        self._lock = threading.Lock()

    def array(self, opened: Any) -> Any:
        return placed_at(opened, type(opened.store_path)(self._store, opened.path))

    def has(self, node: Any, exactly: bool = False) -> bool:
        """Whether an array's chunks still mean the same. Growing, as by an append, does no harm.
        With `exactly`, every attribute of the array or group must be the same too."""
        if _is_of_a_replaced_zip_file(self._store):
            return False
        if (kind := _kind(self._store)) and kind != "MemoryStore" and not is_shared(self._store):
            return True  # Workers get a copy of it.
        meaning, shape = _meaning(node, exactly), _shape_of(node)
        return any(
            _meaning(now, exactly) == meaning and np.all(np.less_equal(shape, _shape_of(now)))
            for now in self._now(node)
        )

    def has_grown(self, nodes: Mapping[str, Any], others: Iterable[str]) -> bool:
        """Whether any of these arrays, by their paths, is longer, or any group has a new array.
        `others` are the paths of more arrays that were there."""
        known = {*nodes, *others}
        return any(
            now.shape != node.shape
            if hasattr(node, "shape")
            else any(x.path not in known for x in now.array_values())
            for node in nodes.values()
            for now in itertools.islice(self._now(node), 1)
        )

    def refusal(self) -> StoreError:
        return Changed((REPLACED if self._beneath is None else _STALE_CACHE).format(self._given))

    def _now(self, node: Any) -> Iterator[Any]:
        """A node as each group above it lists it, and then by its own metadata. Consolidated
        metadata may lag behind the node's own, and is what xarray goes by."""
        import zarr

        names = node.path.split("/") if node.path else []
        version = node.metadata.zarr_format

        def group_at(path: str, is_consolidated: bool) -> Any:
            place = zarr.storage.StorePath(self._store, path)
            return zarr.Group(sync(zarr.AsyncGroup.open(place, version, is_consolidated)))

        is_group = isinstance(node, zarr.Group)
        for depth in range(len(names) + is_group):
            top, rest = "/".join(names[:depth]), "/".join(names[depth:])
            with self._lock, contextlib.suppress(Exception):  # It may be absent or damaged.
                if top not in self._groups:
                    self._groups[top] = None
                    self._groups[top] = group_at(top, True)
            group = self._groups[top]
            if type(found := group.get(rest) if rest and group is not None else group) is type(
                node
            ):
                yield found
        with contextlib.suppress(Exception):  # It may be absent or damaged.
            if is_group:
                yield group_at(node.path, False)
            else:
                place = zarr.storage.StorePath(self._store, node.path)
                yield zarr.Array(sync(zarr.AsyncArray.open(place, version)))


def ask_together(request: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    """Make a request to a store for each item, many at once."""
    answers = in_parallel(request, items, _AT_ONCE)
    if error := next((x for x in answers if isinstance(x, OSError)), None):
        raise error
    return answers


def _shape_of(node: Any) -> tuple[int, ...]:
    return getattr(node, "shape", ())


def _meaning(node: Any, with_every_attribute: bool) -> str:
    from zarr.buffer import default_buffer_prototype

    fields = {}
    if hasattr(node, "shape"):
        files = node.metadata.to_buffer_dict(default_buffer_prototype())
        fields = json.loads((files.get("zarr.json") or files[".zarray"]).to_bytes())
    attributes = {k: x for k, x in node.attrs.items() if with_every_attribute or k in DECODING}
    fields |= {"shape": len(_shape_of(node)), "attributes": attributes}
    return json.dumps(fields, sort_keys=True, default=repr)


def check_is_current(array: Any) -> None:
    """Raise if an array has since been replaced by one that is decoded otherwise."""
    if not (stored := Stored(array.store)).has(array):
        raise stored.refusal()


def check_cached_labels(array: Any) -> None:
    """xarray reads an array's coordinates through the driver's cache, which workers do not share.
    So new values would be given the labels of an old version."""
    import zarr

    from skerry.io.formats.zarr.cache_reads import OneAtATime

    if (beneath := _beneath_caches(array.store)) is None:
        return
    store = OneAtATime(array.store)
    names = [*dimensions_of(array), *str(array.attrs.get("coordinates", "")).split()]
    for name in filter(None, names):
        try:
            root = zarr.open_group(store, mode="r", zarr_format=array.metadata.zarr_format)
            cached: Any = root[posixpath.join(posixpath.dirname(array.path), name)]
            is_label = not cached.ndim or tuple(dimensions_of(cached)) == (name,)
            labels = np.asarray(cached[...]) if is_label else None
        except Exception:  # A dimension need not have a coordinate.
            continue
        stored = placed_at(cached, zarr.storage.StorePath(beneath, cached.path))
        with contextlib.suppress(StoreError):
            check_is_current(stored)
            if labels is None or np.array_equal(labels, stored[...], labels.dtype.kind in "fcmM"):
                continue
        raise StoreError(_STALE_CACHE.format(array.store))


def _beneath_caches(store: Any) -> Any:
    """None if it has no cache that we can go past. Another package's wrapper may change bytes."""
    kinds = [type(wrapper) for wrapper in wrappers_of(store)]
    are_zarrs = all(kind.__module__.startswith("zarr.") for kind in kinds)
    if are_zarrs and any(kind.__name__ == "CacheStore" for kind in kinds):
        return _harmless(portable_store(_unwrapped(store)))
    return portable_store(store) if is_cached_by_fsspec(store) else None


def _is_of_a_replaced_zip_file(store: Any) -> bool:
    """Such a store goes on reading the file that it has open, but workers open it by its name."""
    inner = _unwrapped(store)
    opened = getattr(getattr(inner, "_zf", None), "fp", None)
    if _kind(store) != "ZipStore" or not opened or not os.path.exists(inner.path):
        return False
    return not os.path.samestat(os.fstat(opened.fileno()), os.stat(inner.path))


def store_at(where: Any, options: Options, *, read_only: bool) -> Any:
    """A path or a URL as a Zarr store. A URL's credentials are found once, by the driver."""
    from zarr.storage import FsspecStore, LocalStore, ObjectStore, ZipStore

    if not isinstance(where, (str, os.PathLike)):
        return where
    where = os.fspath(where).removeprefix("file://")
    if where.startswith(_OBJECT_STORES):
        from obstore.store import from_url

        url = where.replace("%", "%25").replace("#", "%23").replace("?", "%3F")  # parts of a name
        given = _with_environment(url, options)
        given["client_options"] = _TIMEOUTS | (given.get("client_options") or {})
        return ObjectStore(from_url(url, **given | overrides), read_only=read_only)
    if "://" in where and "cache::" in where:
        # Each thread has a cache of its own, and zarr opens a URL on the thread of its loop.
        async def opened() -> Any:
            return FsspecStore.from_url(where, dict(options or {}), read_only)

        return sync(opened())
    if "://" in where:
        return FsspecStore.from_url(where, dict(options or {}), read_only)
    if read_only and os.path.isfile(where):
        with opening(where), zipfile.ZipFile(where) as archive:  # which would believe any size
            if sum(own.compress_size for own in archive.infolist()) > os.path.getsize(where):
                raise ValueError("its members are larger than it is")
        return ZipStore(Path(where).absolute())
    return LocalStore(absolute(os.path.expanduser(where)), read_only=read_only)


def client_like(client: Any, **changes: Any) -> Any:
    """One of obstore's stores, with some other arguments."""
    arguments, options = client.__getnewargs_ex__()
    return type(client)(*arguments, **options | changes)


def portable(array: Any) -> Any:
    """The same array, to be read in a way that depends on no working directory or cache."""
    from zarr.storage import StorePath

    store = _harmless(portable_store(_without_zarrs_caches(array.store)))
    if references.is_icechunks(inner := _unwrapped(store)):
        from skerry.io.formats.zarr.icechunk_copy import IcechunkCopy

        with contextlib.suppress(sys.modules["icechunk"].IcechunkError):
            # This reads only the snapshot, which a copy lacks if the repository is in memory.
            sync((clone := IcechunkCopy.of(inner)).exists("no such node/zarr.json"))
            store = wrapped_in(wrappers_of(store), clone)
    return placed_at(array, StorePath(store, array.path))


def _without_zarrs_caches(store: Any) -> Any:
    """A subclass of `CacheStore` is left in place, as it may do more than cache."""
    cache = getattr(sys.modules.get("zarr.experimental.cache_store"), "CacheStore", None)
    kept = [x for x in wrappers_of(store) if type(x) is not cache]
    return store if len(kept) == len(wrappers_of(store)) else wrapped_in(kept, _unwrapped(store))


def wrapped_in(wrappers: list[Any], store: Any) -> Any:
    """Copies of these wrappers, from the outermost inwards, round another store."""
    for outer in reversed(wrappers):
        old = _layers(outer)[1]
        store = altered(outer, **{name: store for name, x in vars(outer).items() if x is old})
    return store


def altered(original: Any, **attributes: Any) -> Any:
    """A shallow copy. `copy.copy` would open a store again, or give back the same file system."""
    clone = object.__new__(type(original))
    vars(clone).update(vars(original) | attributes)
    return clone


def _harmless(store: Any) -> Any:
    """A `ZipStore` opens its file anew as it is unpickled, or is read after it was closed. In the
    mode "w", that empties the file."""
    inner = _unwrapped(store)
    if _kind(store) != "ZipStore" or inner._zmode == "r" or _is_unfinished_zip(inner):
        return store
    reader = altered(inner, _zmode="r", _read_only=True)
    return wrapped_in(wrappers_of(store), copy.copy(reader))


def _is_unfinished_zip(store: Any) -> bool:
    """Its list of members is written only as it is closed."""
    archive = getattr(store, "_zf", None)
    return bool(archive and archive.fp and getattr(archive, "_didModify", archive.mode != "r"))


def can_be_sent(store: Any) -> bool:
    """False if we know that another process's copy of it would not have its contents."""
    inner, kind = _unwrapped(store), _kind(store)
    if references.is_icechunks(inner):
        from skerry.io.formats.zarr.icechunk_copy import IcechunkCopy

        return isinstance(inner, IcechunkCopy)
    if kind == "FsspecStore":
        fs = getattr(inner.fs, "sync_fs", inner.fs)
        protocols = np.ravel(fs.protocol)
        return "memory" not in protocols and not ("zip" in protocols and fs.mode != "r")
    return is_shared(store) if kind == "ObjectStore" else not _is_unfinished_zip(inner)


def portable_store(store: Any) -> Any:
    from zarr.storage import LocalStore

    if type(store) is LocalStore:
        return LocalStore(store.root.absolute(), read_only=store.read_only)
    if (cache := fsspecs_cache(store)) is not None:  # Each worker's would keep old chunks for ever.
        from skerry.io.formats.zarr.cache_reads import decompressing_as

        beneath = cache.fs.get_mapper(store.path)
        direct = type(store).from_mapper(beneath, store.read_only, store.allowed_exceptions)
        return decompressing_as(cache, portable_store(direct))
    if wrappers := wrappers_of(store):
        inner = portable_store(_unwrapped(store)) if _kind(store) == "FsspecStore" else None
        return store if inner is None or inner is _unwrapped(store) else wrapped_in(wrappers, inner)
    if _kind(store) == "FsspecStore" and (options := _options_to_send(store)):
        return altered(store, fs=altered(store.fs, storage_options=options))
    return store


def _options_to_send(store: Any) -> dict[str, Any] | None:
    """fsspec pickles a file system as its options. These are for one that takes more than those."""
    if references.are_in(store):
        return references.options_of(store.fs)
    if type(store.fs) is not getattr(sys.modules.get("s3fs"), "S3FileSystem", None):
        return None
    given, found = store.fs.storage_options, _with_environment("s3://", None)
    client = dict(given.get("client_kwargs") or {})
    names = {} if client.get("endpoint_url") else {"endpoint_url": "endpoint"}
    own = "anon", "key", "username", "profile", "session", "aws_access_key_id"
    if not any(map((given | client).get, own)):
        names |= {"key": "access_key_id", "secret": "secret_access_key", "token": "session_token"}
    added = {name: found[x] for name, x in names.items() if x in found and not given.get(name)}
    if "default_region" in found:
        added["client_kwargs"] = {"region_name": found["default_region"]} | client
    return given | added if added else None


def refuse_cached_target(store: Any) -> None:
    """Raise if a write would go through zarr's cache or one of fsspec's. We publish by moving
    files, of which a cache never hears. `Tree.refuse_a_cache` finds any other kind by a trial."""
    kind = getattr(sys.modules.get("zarr.experimental.cache_store"), "CacheStore", None)
    if is_cached_by_fsspec(store) or any(type(x) is kind for x in wrappers_of(store)):
        raise StoreError(
            f"nothing was written to {store}, since it is behind a cache, which would go on giving "
            f"the old values. Write to the store that it wraps, or to the URL without its "
            f"`...cache::`, and then clear the cache"
        )


def is_cached_by_fsspec(store: Any) -> bool:
    return fsspecs_cache(_unwrapped(store)) is not None


def fsspecs_cache(store: Any) -> Any:
    """The file system of a `simplecache::`, `filecache::` or `blockcache::` URL."""
    if type(store).__name__ != "FsspecStore":
        return None
    fs = vars(store.fs).get("sync_fs", store.fs)
    kinds = "SimpleCacheFileSystem", "WholeFileCacheFileSystem", "CachingFileSystem"
    return fs if type(fs).__name__ in kinds else None


def own_metadata(node: Any) -> Any:
    """That of an array, or that of a group without its members'."""
    if hasattr(node, "shape"):
        return node.metadata
    return dataclasses.replace(node.metadata, consolidated_metadata=None)


def node_with(metadata: Any, store: Any, path: str) -> Any:
    """An array or group that has this metadata, whatever the store says. Nothing is written."""
    import zarr

    place = zarr.storage.StorePath(store, path)
    if hasattr(metadata, "shape"):
        return zarr.Array(zarr.AsyncArray(metadata, place))
    return zarr.Group(zarr.AsyncGroup(metadata, place))


def placed_at(array: Any, place: Any) -> Any:
    """An array with the metadata of `array` and its chunks at `place`. Nothing is written."""
    import zarr

    return zarr.Array(zarr.AsyncArray(array.metadata, place, array.config))


def check_is_regular(array: Any) -> None:
    try:
        _ = array.chunks, array.shards
    except NotImplementedError:
        raise StoreError(
            f"{array.store_path} has chunks of several lengths, which Skerry does not read. Load "
            f"it with zarr or xarray alone, or write it again with chunks of one shape"
        ) from None


def dimensions_of(array: Any) -> Any:
    """Their names, where it has any."""
    names = getattr(array.metadata, "dimension_names", None)
    return names or array.attrs.get("_ARRAY_DIMENSIONS") or ()


def local_root(store: Any) -> str | None:
    """The store's folder, if it is on a file system."""
    inner, kind = _unwrapped(store), _kind(store)
    if kind == "LocalStore":
        root = inner.root
    elif kind == "FsspecStore" and "file" in np.ravel(inner.fs.protocol):
        root = inner.fs._strip_protocol(inner.path)
    elif kind == "ObjectStore" and type(inner.store).__name__ == "LocalStore":
        root = inner.store.prefix or "/"
    else:
        return None
    return str(Path(root).absolute())


def metadata_in_order(keys: Iterable[str]) -> list[str]:
    """For writing: a group comes after its members, and a node after its attributes."""
    names = {key: name for key in keys if (name := posixpath.basename(key)) in METADATA}
    return sorted(names, key=lambda key: (-key.count("/"), METADATA.index(names[key])))


async def delete_key(store: Any, key: str) -> None:
    """Zarr's own `delete` lets fsspec take a name with brackets for a pattern."""
    if _kind(store) != "FsspecStore":
        await store.delete(key)
        return
    inner = _unwrapped(store)
    with contextlib.suppress(FileNotFoundError):
        await inner.fs._rm_file(f"{inner.path}/{key}")


class Unanswered(StoreError):
    """The request may still land."""


class Suspended(StoreError):
    """A client's own timeout ran on while this process was suspended."""


async def answered(call: Any, store: Any, seconds: float = PATIENCE) -> Any:
    """A call to a remote store, with a deadline that does not run while we are suspended."""
    task, watchdog, began = asyncio.ensure_future(call), Watchdog(seconds), now()
    try:
        while not (await asyncio.wait([task], timeout=watchdog.remaining()))[0]:
            if watchdog.expired():
                return await asyncio.wait_for(task, 0)  # which cancels it, and waits for that
        has_slept = now() - began - watchdog.silence > PATIENCE / 2
        if has_slept and (error := task.exception()) and not isinstance(error, FileNotFoundError):
            raise Suspended(f"a request to {store} failed as this script was suspended: {error!r}")
        return task.result()
    except TimeoutError:
        raise Unanswered(f"{store} has not answered for {seconds:.0f} s") from None
    finally:
        task.cancel()


def location(place: Any) -> str:
    """A name for a folder in a store that does not depend on how it was reached. It ends in a
    slash, so one folder is within another if its location starts with the other's."""
    store, kind = _unwrapped(place.store), _kind(place.store)
    if kind == "LocalStore":
        root, is_local = str(store.root), True
    elif kind == "FsspecStore":
        root, is_local = store.fs._strip_protocol(store.path), "file" in np.ravel(store.fs.protocol)
    elif kind == "ObjectStore":
        config, prefix = getattr(store.store, "config", {}), getattr(store.store, "prefix", None)
        root = os.path.join(config.get("bucket") or config.get("container_name", ""), prefix or "")
        is_local = type(store.store).__name__ == "LocalStore"
    else:
        root, is_local = f"{type(store).__name__}-{id(store)}", False
    path = os.path.join(root, place.path)
    return os.path.join(os.path.realpath(path) if is_local else path, "")


def is_shared(store: Any) -> bool:
    """Whether what a worker writes to its copy of `store` is seen by everyone."""
    kind = _kind(store)
    if kind == "ObjectStore":
        return type(_unwrapped(store).store).__name__ != "MemoryStore"
    if kind == "FsspecStore":
        return not {"memory", "zip"} & set(np.ravel(_unwrapped(store).fs.protocol))
    return kind == "LocalStore"


# Those that mean the same on any machine. Of two variables for one option, the later here counts.
_S3_OPTIONS = (
    *("access_key_id", "secret_access_key", "session_token", "skip_signature", "request_payer"),
    *("region", "default_region", "endpoint", "virtual_hosted_style_request", "unsigned_payload"),
    *("server_side_encryption", "sse_kms_key_id", "sse_customer_key_base64", "checksum_algorithm"),
)
_S3_SYNONYMS = {"endpoint_url": "endpoint", "endpoint_url_s3": "endpoint"}


def _with_environment(url: str, options: Options) -> dict[str, Any]:
    """Workers on other machines do not have the analyst's environment."""
    if not url.startswith("s3://") or "config" in (options or {}):
        return dict(options or {})
    given = {_s3_option(name): value for name, value in (options or {}).items()}
    variables = [f"AWS_{name.upper()}" for name in (*_S3_OPTIONS, *_S3_SYNONYMS)]
    given = {_s3_option(x): os.environ[x] for x in variables if os.environ.get(x)} | given
    if given.get("endpoint", "").startswith("http://"):
        given["client_options"] = {"allow_http": True, **given.get("client_options", {})}
    return given


def _s3_option(spelling: str) -> str:
    """obstore takes an option under several names, but refuses to be given it twice."""
    name = spelling.lower().removeprefix("aws_")
    return _S3_SYNONYMS.get(name, name if name in _S3_OPTIONS else spelling)


def _attributes(array: Any) -> dict[str, Any]:
    """xarray keeps the fill value in the array's metadata in Zarr 2, and in base 64 in Zarr 3."""
    found = dict(array.attrs)
    if "_ARRAY_DIMENSIONS" in found and array.metadata.zarr_format == 2:
        found.setdefault("_FillValue", array.fill_value)
    if isinstance(fill := found.get("_FillValue"), str) and array.dtype.kind == "f":
        packed = len(fill) == 12 and fill.endswith("=")
        found["_FillValue"] = struct.unpack("<d", base64.b64decode(fill)) if packed else float(fill)
    return found


def is_relative(store: Any) -> bool:
    inner, kind = _unwrapped(store), _kind(store)
    if kind == "FsspecStore":
        protocols = set(np.ravel(inner.fs.protocol))
        return "reference" in protocols or ("file" in protocols and not os.path.isabs(inner.path))
    if kind in ("LocalStore", "ZipStore"):
        return not os.path.isabs(inner.root if kind == "LocalStore" else inner.path)
    return not kind  # a store of another package's may do anything


def may_rename(store: Any) -> bool:
    """Whether its keys have versions, but are read by a class that may give them other names."""
    packages = {type(layer).get.__module__.partition(".")[0] for layer in _layers(store)}
    return _kind(store) not in ("", "MemoryStore") and not packages <= {"zarr", "skerry"}


def wrappers_of(store: Any) -> list[Any]:
    """From the outermost inwards."""
    return _layers(store)[:-1]


def _unwrapped(store: Any) -> Any:
    return _layers(store)[-1]


def _layers(store: Any) -> list[Any]:
    """A wrapper has no public name for the store inside it."""
    from zarr.abc.store import Store
    from zarr.storage import WrapperStore

    if not isinstance(store, WrapperStore):
        return [store]
    return [store, *_layers(next(x for x in vars(store).values() if isinstance(x, Store)))]


def _kind(store: Any) -> str:
    classes = type(_unwrapped(store)).__mro__
    return next((c.__name__ for c in classes if c.__module__.startswith("zarr.storage")), "")


def object_file_version(entry: Mapping[str, Any]) -> int:
    """obstore gives the start of 1970 for a date that the server did not send."""
    date = entry["last_modified"]
    dated = {"name": entry["path"], "last_modified": date if date.timestamp() else None}
    return versions.of_entry({**entry, **dated})


def version_of_url(fs: Any, url: str, **options: Any) -> int:
    if "file" in np.ravel(fs.protocol):
        return versions.of_path(fs._strip_protocol(url))
    return versions.asked_for(lambda: versions.of_entry(_entry_of(fs, url, **options)))


def _forget_folder_of(fs: Any, path: str) -> None:
    """FTP's client describes a file from its folder's listing, which it keeps."""
    if not (fs := getattr(fs, "sync_fs", fs)).async_impl:
        with contextlib.suppress(KeyError):  # Another thread has just done so.
            fs.invalidate_cache(fs._parent(path))


def _entry_of(fs: Any, url: str, **options: Any) -> Any:
    """`options` are for the client of HTTP, which refuses one that it has already."""
    fs.invalidate_cache(url)
    _forget_folder_of(fs, url)
    if options:
        from fsspec.asyn import sync as on_its_loop

        on_its_loop(fs.loop, fs.set_session)
        return on_its_loop(fs.loop, altered(fs, kwargs=options)._info, url)
    return sync(fs._info(url)) if fs.async_impl and fs.asynchronous else fs.info(url)


def sync(coroutine: Any) -> Any:
    """Wait for a call to a store. zarr's own event loop is best, since a store may keep its
    connections there, but it is not public."""
    try:
        from zarr.core.sync import sync as on_zarrs_loop
    except ImportError:
        with ThreadPoolExecutor(1) as thread:  # a notebook's own thread is running a loop
            return thread.submit(asyncio.run, coroutine).result()
    return on_zarrs_loop(coroutine)


@atexit.register
def _let_clients_leave() -> None:
    """obstore's threads give up the interpreter's lock as they tell zarr's loop of an answer. One
    that asks for it again while Python is ending aborts the process."""

    def is_telling(frame: FrameType) -> bool:
        *_, (outermost, _) = traceback.walk_stack(frame)
        return outermost.f_code.co_name == "call_soon_threadsafe"

    end = time.monotonic() + _AT_EXIT
    while any(map(is_telling, current_frames().values())) and time.monotonic() < end:
        time.sleep(0.01)
