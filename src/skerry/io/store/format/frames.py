"""Blosc's frames, written and read with one pass over the array; see journal/byte-planes.md.

    header | where the block starts | length, plane 0 | length, plane 1 | ...

A frame that a save writes is one block of byte planes. Each is compressed by LZ4, or is as it was,
and most of a float's are as they were. So the planes are split straight into the frame, and joined
straight from it. Any other frame is left to Blosc.
"""

import struct
from typing import Any, NamedTuple

import numpy as np

from skerry.io.store.format.shards import Bytes
from skerry.layout.tiles import Box, inside
from skerry.net import rooms
from skerry.worker.loops import planes

# Two versions, flags, an element's size, and the lengths of the elements, of one block of them,
# and of the whole.
HEADER = struct.Struct("<BBBBIII")
_VERSIONS, _UNCOMPRESSED, _SHUFFLED_LZ4 = (2, 1), 0x02, 0x21
_WORD = struct.Struct("<I")
_FIRST = HEADER.size + _WORD.size  # where the block starts
_FEWEST, _WIDEST = 128, 16  # elements, and bytes in each, for which Blosc expects planes
_ACCELERATION = 5  # LZ4's, as at Blosc's level 5
_WORTHWHILE_PLANE = 1.03  # the least ratio that is worth decoding


def plain(out: memoryview, size: int, itemsize: int) -> memoryview:
    """Begin a frame that is not compressed, and return the room for its `size` bytes."""
    HEADER.pack_into(out, 0, *_VERSIONS, _UNCOMPRESSED, itemsize, size, size, HEADER.size + size)
    return out[HEADER.size : HEADER.size + size]


def compress(chunk: np.ndarray, out: memoryview) -> int | None:
    """Write a frame of little-endian elements, and return its length, or None if they cannot be
    split into planes. `out` needs room for the elements, the header and a word for each plane."""
    count, itemsize = chunk.size, chunk.itemsize
    if count < _FEWEST or itemsize > _WIDEST:
        return None
    starts = [_FIRST + _WORD.size + k * (_WORD.size + count) for k in range(itemsize)]
    _split(chunk, [np.ndarray(chunk.shape, np.uint8, out, start) for start in starts])
    parts, end = [out[start : start + count] for start in starts], _FIRST
    shrunk = _shrunk(parts, itemsize // 2 if chunk.dtype.kind == "c" else itemsize)
    for k, start in enumerate(starts):
        part = shrunk.get(k, parts[k])
        _WORD.pack_into(out, end, len(part))
        if (end := end + _WORD.size) != start or k in shrunk:
            out[end : end + len(part)] = part
        end += len(part)
    HEADER.pack_into(out, 0, *_VERSIONS, _SHUFFLED_LZ4, itemsize, chunk.nbytes, chunk.nbytes, end)
    _WORD.pack_into(out, HEADER.size, _FIRST)
    return end


def _split(chunk: np.ndarray, into: list[np.ndarray]) -> None:
    if not (planes.split(chunk, into) or planes.split(chunk := np.ascontiguousarray(chunk), into)):
        for k, plane in enumerate(into):
            plane[...] = chunk[..., None].view(np.uint8)[..., k]


def _shrunk(parts: list[memoryview], width: int) -> dict[int, memoryview]:
    """Compress the planes that gain by it, of numbers that have `width` bytes.

    A number's high bytes vary slowly, and its low ones may be zeros. What is between is noise, so
    the planes are tried from each end until one does not shrink.
    """
    from numcodecs import lz4

    def shrinks(k: int) -> bool:
        packed = memoryview(lz4.compress(parts[k], _ACCELERATION))[_WORD.size :]
        if len(packed) * _WORTHWHILE_PLANE <= len(parts[k]):
            shrunk[k] = packed
        return k in shrunk

    shrunk: dict[int, memoryview] = {}
    for low in range(0, len(parts), width):
        high = low + width - 1
        while high >= low and shrinks(high):
            high -= 1
        while low < high and shrinks(low):
            low += 1
    return shrunk


class Planes(NamedTuple):
    """A chunk's elements, as byte planes of its shape."""

    parts: list[np.ndarray]
    dtype: np.dtype


Decoded = np.ndarray | Planes


def decompress(frame: Bytes, shape: tuple[int, ...], dtype: np.dtype, spare: Any) -> Decoded:
    """Return a frame's elements, which lie in the frame or in `spare`.

    Anybody may have written it, so this raises `ValueError` if its lengths are not as they must be.
    """
    if len(frame) < HEADER.size:
        raise ValueError("it is too short")
    *versions, flags, itemsize, size, block, length = HEADER.unpack_from(frame)
    if (size, length) != (len(spare), len(frame)):
        raise ValueError("its header does not fit it")
    is_ours = (*versions, flags, itemsize, block) == (
        *_VERSIONS,
        _SHUFFLED_LZ4,
        dtype.itemsize,
        size,
    )
    try:
        if is_ours and size >= _FEWEST * itemsize and planes.can_join(itemsize):
            parts = _planes_in(frame, size // itemsize, spare)
            return Planes([np.ndarray(shape, np.uint8, part) for part in parts], dtype)
        if flags & _UNCOMPRESSED:
            return np.frombuffer(frame[HEADER.size :], dtype).reshape(shape)
        from numcodecs import blosc

        return np.frombuffer(blosc.decompress(frame, spare), dtype).reshape(shape)
    except (RuntimeError, struct.error) as error:
        raise ValueError(str(error)) from None


def _planes_in(frame: Bytes, count: int, spare: memoryview) -> list[Bytes]:
    from numcodecs import lz4

    (end,), parts = _WORD.unpack_from(frame, HEADER.size), []
    for place in range(0, len(spare), count):
        start = end + _WORD.size
        if (end := start + _WORD.unpack_from(frame, end)[0]) > len(frame):
            raise ValueError("a plane reaches past its end")
        if len(part := frame[start:end]) != count:
            lz4.decompress(_WORD.pack(count) + part, part := spare[place : place + count])
        parts.append(part)
    return parts


def place(chunk: Decoded, box: Box, out: np.ndarray) -> None:
    """Copy a box of a decoded chunk to `out`."""
    if isinstance(chunk, Planes):
        parts = [part[box] for part in chunk.parts]
        if out.dtype == chunk.dtype and planes.join(parts, out):
            return
    out[...] = elements(chunk, box)


def elements(chunk: Decoded, box: Box) -> np.ndarray:
    """Return a box of a decoded chunk, as an array."""
    if not isinstance(chunk, Planes):
        return inside(chunk, box)
    if 8 * (first := chunk.parts[0])[box].size < first.size:  # such as a thin edge
        return np.stack([part[box] for part in chunk.parts], -1).view(chunk.dtype)[..., 0]
    whole = np.ndarray(first.shape, chunk.dtype, rooms.take(first.size * chunk.dtype.itemsize))
    is_joined = planes.join(chunk.parts, whole)
    assert is_joined  # The loop was ready when these were decoded.
    return whole[box]
