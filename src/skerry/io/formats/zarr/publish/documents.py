"""Comparing and merging versions of a node's metadata, which other programs may change too."""

import json
import operator
import posixpath
from typing import Any

import zarr
from zarr.buffer import default_buffer_prototype

from skerry.errors import StoreError
from skerry.io.formats.zarr.publish.tree import Tree, join

OF_ARRAYS = ".zarray", "zarr.json"
OF_NODES = *OF_ARRAYS, ".zgroup"
COPIES = "consolidated_metadata"


def key_of(array: Any) -> str:
    return join(array.path, OF_ARRAYS[array.metadata.zarr_format - 2])


def shape_in(key: str, content: bytes | None) -> Any:
    """None unless this file of metadata is an array's."""
    if content is None or posixpath.basename(key) not in OF_ARRAYS:
        return None
    return json.loads(content).get("shape")


def layout_in(document: dict[str, Any], *but: str) -> dict[str, Any]:
    return {name: x for name, x in document.items() if name not in ("attributes", COPIES, *but)}


def are_same(one: Any, other: Any) -> bool:
    """As text, in which NaN is equal to itself."""
    return json.dumps(one, sort_keys=True) == json.dumps(other, sort_keys=True)


def has_only_grown(before: bytes | None, now: bytes | None) -> bool:
    if before is None or now is None:
        return False
    old, new = json.loads(before), json.loads(now)
    is_alike = are_same(layout_in(old, "shape"), layout_in(new, "shape"))
    return is_alike and all(a <= b for a, b in zip(old["shape"], new["shape"], strict=True))


def check_is_current(tree: Tree, array: Any, stored: bytes | None) -> None:
    """An array that was opened long ago, or through stale consolidated metadata, may have been
    replaced by one that its chunks would not suit."""
    if stored is not None:
        now = zarr.AsyncArray(json.loads(stored), array.store_path)
        fits = now.ndim == array.ndim and all(map(operator.le, array.shape, now.shape))
        if fits and are_same(_encoding(now), _encoding(array)):
            return
    raise overtaken(tree, array.path)


def _encoding(array: Any) -> dict[str, Any]:
    """All that says how its chunks are named and written."""
    files = array.metadata.to_buffer_dict(default_buffer_prototype())
    document = json.loads(files[posixpath.basename(key_of(array))].to_bytes())
    return layout_in(document, "shape", "dimension_names")


def merged_attributes(old: Any, theirs: Any, ours: Any) -> dict[str, Any]:
    def entry(attributes: Any, name: str) -> list[Any]:
        return [attributes[name]] if name in attributes else []

    merged = {}
    for name in theirs | ours:
        source = ours if are_same(entry(old, name), entry(theirs, name)) else theirs
        if name in source:
            merged[name] = source[name]
    return merged


def overtaken(tree: Tree, folder: str) -> StoreError:
    return StoreError(
        f"another program has changed {tree.name_of(folder)} meanwhile, so this write was given "
        f"up, and has changed nothing. Write again"
    )
