"""Encoding one file of a Zarr array from strips of it, so that it is never whole in memory."""

import math
import zlib
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any, BinaryIO

import google_crc32c
import numpy as np

from skerry.io.formats.base import Part, padded
from skerry.io.formats.narrowing import check_fits
from skerry.io.formats.zarr.encodings import Encoding, Strips
from skerry.io.store.format.shards import CHECKSUM
from skerry.layout.tiles import extent

_WINDOW_BITS = {"zlib": zlib.MAX_WBITS, "gzip": 16 + zlib.MAX_WBITS}


def unit_of(encoding: Encoding) -> Part | None:
    """The shape of the least that a strip may be. None if a codec needs all of the file at once."""
    if encoding.grid:
        return encoding.grain
    can_stream = all(name in ("zstd", "crc32c", *_WINDOW_BITS) for name, _ in encoding.pipeline)
    return (1,) * len(encoding.grain) if can_stream else None


def assign(array: Any, encoding: Encoding, index: Part, strips: Strips) -> None:
    """Write the file at that place in the grid of an array, in a `SyncedStore`. It raises
    `ValueError` if the array's dtype cannot hold a value."""

    def checked() -> Strips:
        for box, strip in strips:
            check_fits(strip, array.dtype, repr(array.name))
            yield box, strip

    fill = partial(_write, encoding, checked(), array.config.write_empty_chunks)
    array.store.put_stream((array.store_path / array.metadata.encode_chunk_key(index)).path, fill)


def _write(encoding: Encoding, strips: Strips, keeps_fill: bool, file: BinaryIO) -> bool:
    """Returns whether the file is to be kept."""
    if encoding.grid:
        file.writelines(encoding.pieces(strips, keeps_fill))
        return file.tell() > 0
    is_kept, fill = keeps_fill, encoding.fill

    def elements() -> Iterator[Any]:
        nonlocal is_kept
        for box, strip in strips:
            flat = padded(np.ascontiguousarray(strip, fill.dtype), extent(box), fill).reshape(-1)
            is_kept = is_kept or not encoding.is_fill(flat)
            yield flat.view(np.uint8)

    pieces, nbytes = elements(), math.prod(encoding.grain) * fill.itemsize
    for name, setting in encoding.pipeline:
        if name == "crc32c":
            pieces, nbytes = _with_checksum(pieces), nbytes + CHECKSUM
        else:
            pieces = _compressed(pieces, _compressor(name, setting, nbytes))
    file.writelines(pieces)
    return is_kept


def _with_checksum(pieces: Iterable[Any]) -> Iterator[Any]:
    checksum = 0
    for piece in pieces:
        checksum = google_crc32c.extend(checksum, np.frombuffer(piece, np.uint8))
        yield piece
    yield checksum.to_bytes(CHECKSUM, "little")


def _compressed(pieces: Iterable[Any], compressor: Any) -> Iterator[Any]:
    yield from map(compressor.compress, pieces)
    yield compressor.flush()


def _compressor(name: str, setting: Any, nbytes: int) -> Any:
    """Older readers of Zstandard need a single frame, which states its length."""
    if name in _WINDOW_BITS:
        return zlib.compressobj(setting, wbits=_WINDOW_BITS[name])
    import zstandard

    level, has_checksum = setting.get("level", 0), bool(setting.get("checksum"))
    return zstandard.ZstdCompressor(level, write_checksum=has_checksum).compressobj(nbytes)
