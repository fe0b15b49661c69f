"""Zarr stores whose chunks refer to parts of other files, such as Kerchunk and Icechunk make."""

import sys
import zlib
from typing import Any

import numpy as np

from skerry.io.formats import versions

Reference = bytes | tuple[Any, ...]  # a chunk itself, or its file and perhaps its offset and length


def are_in(store: Any) -> bool:
    """Whether a store that has no wrappers is of Kerchunk's kind."""
    return "reference" in np.ravel(getattr(getattr(store, "fs", None), "protocol", ""))


def at(store: Any, key: str) -> Reference:
    """It is empty if the chunk is absent."""
    fs = store.fs
    found = fs.references.get(fs._strip_protocol(f"{store.path.rstrip('/')}/{key}".lstrip("/")))
    if isinstance(found, (list, tuple)):
        url = found[0] or fs.target  # An absent chunk's may be NaN, in Parquet.
        return (str(url), *map(int, found[1:])) if isinstance(url, str) else ()
    if hasattr(found, "to_bytes"):
        found = found.to_bytes()
    return found.encode() if isinstance(found, str) else found if isinstance(found, bytes) else ()


def target_of(reference: Reference) -> str:
    return reference[0] if reference and isinstance(reference, tuple) else ""


def version_of(reference: Reference, of_target: int) -> int:
    """Each worker reads the index for itself, so a chunk's version covers what that says of it."""
    if isinstance(reference, bytes):
        return versions.version_of(len(reference), zlib.crc32(reference))
    is_known = of_target > versions.UNKNOWN
    return versions.version_of(None, (reference, of_target)) if is_known else of_target


def options_of(fs: Any) -> dict[str, Any]:
    """Those to pickle it with. fsspec keeps a file system for each set of options, so a worker
    would otherwise go on with an index that the script has since read anew."""
    if not isinstance(fs.references, dict):
        return {**fs.storage_options, "skip_instance_cache": True}
    if not hasattr(fs, "skerry_edition"):
        fs.skerry_edition = zlib.crc32(repr(fs.references).encode())
    return {**fs.storage_options, "skerry_edition": fs.skerry_edition}


def is_icechunks(store: Any) -> bool:
    return isinstance(store, getattr(sys.modules.get("icechunk"), "IcechunkStore", ()))


async def has_virtual_chunks(store: Any, path: str) -> bool:
    """Of an array of Icechunk's. Their files are in no snapshot, and it tells neither which file a
    chunk is in, nor whether it has a checksum for that."""
    session = store.session
    if not session.config.virtual_chunk_containers:
        return False
    async for part in session.chunk_coordinates(f"/{path}"):
        if "virtual" in str(await session.chunk_type_async(f"/{path}", part)).lower():
            return True
    return False
