"""Whether the Zarr metadata that was opened, perhaps through a cache, is still the store's."""

import contextlib
import itertools
import json
import os
import posixpath
import threading
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.versions import REPLACED, Changed
from skerry.io.formats.zarr.store_calls import sync
from skerry.io.formats.zarr.stores import (
    DECODING,
    dimensions_of,
    is_cached_by_fsspec,
    is_shared,
    kind_of,
    placed_at,
    portable_store,
    unwrapped,
    wrappers_of,
)

_STALE_CACHE = "the cache of {} has an old version of it. Clear the cache, or open it without one"


class Stored:
    """The metadata that a store has now, beneath any cache, to compare with what was opened."""

    def __init__(self, store: Any) -> None:
        self._given, self._beneath = store, _beneath_caches(store)
        self._store = store if self._beneath is None else self._beneath
        self._groups: dict[str, Any] = {}  # those with consolidated metadata, or else None
        self._lock = threading.Lock()

    def array(self, opened: Any) -> Any:
        return placed_at(opened, type(opened.store_path)(self._store, opened.path))

    def has(self, node: Any, exactly: bool = False) -> bool:
        """Whether an array's chunks still mean the same. Growing, as by an append, does no harm.
        With `exactly`, every attribute of the array or group must be the same too."""
        if _is_of_a_replaced_zip_file(self._store):
            return False
        if kind_of(self._store) and not is_shared(self._store):
            return True  # Workers get a copy of it.
        meaning, shape = _meaning(node, exactly), _shape_of(node)
        return any(
            _meaning(now, exactly) == meaning and np.all(np.less_equal(shape, _shape_of(now)))
            for now in self._now(node)
        )

    def has_grown(self, nodes: Mapping[str, Any]) -> bool:
        """Whether any of these arrays, by their paths, is longer, or any group has a new array."""
        return any(
            now.shape != node.shape
            if hasattr(node, "shape")
            else any(x.path not in nodes for x in now.array_values())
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
        return portable_store(unwrapped(store))
    return portable_store(store) if is_cached_by_fsspec(store) else None


def _is_of_a_replaced_zip_file(store: Any) -> bool:
    """Such a store goes on reading the file that it has open, but workers open it by its name."""
    inner = unwrapped(store)
    opened = getattr(getattr(inner, "_zf", None), "fp", None)
    if kind_of(store) != "ZipStore" or not opened or not os.path.exists(inner.path):
        return False
    return not os.path.samestat(os.fstat(opened.fileno()), os.stat(inner.path))
