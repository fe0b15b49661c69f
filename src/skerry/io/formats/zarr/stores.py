"""What kind a Zarr store is, where it is and what wraps it. zarr is imported only when needed."""

import contextlib
import copy
import os
import posixpath
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

from skerry.io.formats.reading.packing import ATTRIBUTES

METADATA = ".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata"
DECODING = *ATTRIBUTES, "units", "calendar"


def client_like(client: Any, **changes: Any) -> Any:
    """One of obstore's stores, with some other arguments."""
    arguments, options = client.__getnewargs_ex__()
    return type(client)(*arguments, **options | changes)


def portable(array: Any) -> Any:
    """The same array, reached in a way that depends on no working directory or cache."""
    from zarr.storage import StorePath

    return placed_at(array, StorePath(portable_store(array.store), array.path))


def portable_store(store: Any) -> Any:
    from zarr.storage import LocalStore

    if type(store) is LocalStore:
        return LocalStore(store.root.absolute(), read_only=store.read_only)
    if (cache := fsspecs_cache(store)) is not None:  # Each worker's would keep old chunks for ever.
        from skerry.io.formats.zarr.cache_reads import decompressing_as

        beneath = cache.fs.get_mapper(store.path)
        direct = type(store).from_mapper(beneath, store.read_only, store.allowed_exceptions)
        return decompressing_as(cache, portable_store(direct))
    if is_cached_by_fsspec(store) and "_store" in vars(store):
        (outer := copy.copy(store))._store = portable_store(store._store)
        return outer
    return store


def is_cached_by_fsspec(store: Any) -> bool:
    return fsspecs_cache(unwrapped(store)) is not None


def fsspecs_cache(store: Any) -> Any:
    """The file system of a `simplecache::`, `filecache::` or `blockcache::` URL."""
    if type(store).__name__ != "FsspecStore":
        return None
    fs = vars(store.fs).get("sync_fs", store.fs)
    kinds = "SimpleCacheFileSystem", "WholeFileCacheFileSystem", "CachingFileSystem"
    return fs if type(fs).__name__ in kinds else None


def placed_at(array: Any, place: Any) -> Any:
    """An array with the metadata of `array` and its chunks at `place`. Nothing is written."""
    import zarr

    return zarr.Array(zarr.AsyncArray(array.metadata, place, array.config))


def dimensions_of(array: Any) -> Any:
    """Their names, where it has any."""
    names = getattr(array.metadata, "dimension_names", None)
    return names or array.attrs.get("_ARRAY_DIMENSIONS") or ()


def local_root(store: Any) -> str | None:
    """The store's folder, if it is on a file system."""
    inner, kind = unwrapped(store), kind_of(store)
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
    if kind_of(store) != "FsspecStore":
        await store.delete(key)
        return
    inner = unwrapped(store)
    with contextlib.suppress(FileNotFoundError):
        await inner.fs._rm_file(f"{inner.path}/{key}")


def location(place: Any) -> str:
    """A name for a folder in a store that does not depend on how it was reached. It ends in a
    slash, so one folder is within another if its location starts with the other's."""
    store, kind = unwrapped(place.store), kind_of(place.store)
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
    kind = kind_of(store)
    if kind == "ObjectStore":
        return type(unwrapped(store).store).__name__ != "MemoryStore"
    if kind == "FsspecStore":
        return not {"memory", "zip"} & set(np.ravel(unwrapped(store).fs.protocol))
    return kind == "LocalStore"


def is_relative(store: Any) -> bool:
    inner, kind = unwrapped(store), kind_of(store)
    if kind == "FsspecStore":
        protocols = set(np.ravel(inner.fs.protocol))
        return "reference" in protocols or ("file" in protocols and not os.path.isabs(inner.path))
    if kind in ("LocalStore", "ZipStore"):
        return not os.path.isabs(inner.root if kind == "LocalStore" else inner.path)
    return not kind  # a store of another package's may do anything


def wrappers_of(store: Any) -> list[Any]:
    """From the outermost inwards."""
    return _layers(store)[:-1]


def unwrapped(store: Any) -> Any:
    return _layers(store)[-1]


def _layers(store: Any) -> list[Any]:
    """A wrapper has no public name for the store inside it."""
    from zarr.abc.store import Store
    from zarr.storage import WrapperStore

    if not isinstance(store, WrapperStore):
        return [store]
    return [store, *_layers(next(x for x in vars(store).values() if isinstance(x, Store)))]


def kind_of(store: Any) -> str:
    classes = type(unwrapped(store)).__mro__
    return next((c.__name__ for c in classes if c.__module__.startswith("zarr.storage")), "")
