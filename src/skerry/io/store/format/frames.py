"""Blosc's frames, written and read with one pass over the array; see journal/byte-planes.md.

    header | where the block starts | length, plane 0 | length, plane 1 | ...

A frame that a save writes is one block of byte planes. Each is compressed by LZ4, or is as it was,
and most of a float's are as they were. So the planes are split straight into the frame, and joined
straight from it. Any other frame is left to Blosc.
"""

import contextlib
import ctypes
import math
import struct
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from skerry.io.store.format.shards import Bytes
from skerry.layout.tiles import Box, inside, whole
from skerry.net import rooms
from skerry.worker.addresses import address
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


@cache
def _lz4() -> Any:
    """Return numcodecs's copy of the library, or None if this build hides it.

    Its own functions take three times as long to call, and pass Python's lock on each time.
    """
    from numcodecs import lz4

    with contextlib.suppress(OSError, AttributeError):
        library = ctypes.PyDLL(lz4.__file__)
        types: list[Any] = [*[ctypes.c_void_p] * 2, *[ctypes.c_int] * 3]
        library.LZ4_compress_fast.argtypes, library.LZ4_decompress_safe.argtypes = types, types[:4]
        return library
    return None


def _address(data: Bytes) -> int:
    return address(np.frombuffer(data, np.uint8))


def compress(chunk: np.ndarray, out: memoryview, shape: tuple[int, ...] = ()) -> int | None:
    """Write a frame of little-endian elements, padded with zeros to `shape`, and return its length,
    or None if they cannot be split into planes. `out` needs room for the elements, the header and a
    word for each plane."""
    count, itemsize = math.prod(shape := shape or chunk.shape), chunk.itemsize
    if count < _FEWEST or itemsize > _WIDEST:
        return None
    size, step, end = count * itemsize, _WORD.size + count, _FIRST
    starts = range(_FIRST + _WORD.size, _FIRST + itemsize * step, step)
    room = np.frombuffer(out, np.uint8, _FIRST + itemsize * step)
    if chunk.shape != shape:
        room[...] = 0
    places = [address(room) + start for start in starts]
    if not planes.move(chunk, places, shape) and not (
        planes.move(chunk := np.ascontiguousarray(chunk), places, shape)
    ):
        for k, start in enumerate(starts):
            plane = room[start : start + count].reshape(shape)
            plane[whole(chunk.shape)] = chunk[..., None].view(np.uint8)[..., k]
    shrunk = _shrunk(places, count, itemsize // 2 if chunk.dtype.kind == "c" else itemsize)
    for k, start in enumerate(starts):
        length = len(shrunk[k]) if k in shrunk else count
        _WORD.pack_into(out, end, length)
        if (end := end + _WORD.size) != start or k in shrunk:
            out[end : end + length] = shrunk.get(k) or out[start : start + count]
        end += length
    HEADER.pack_into(out, 0, *_VERSIONS, _SHUFFLED_LZ4, itemsize, size, size, end)
    _WORD.pack_into(out, HEADER.size, _FIRST)
    return end


def _shrunk(places: list[int], count: int, width: int) -> dict[int, Bytes]:
    """Compress the planes that gain by it, of numbers that have `width` bytes.

    A number's high bytes vary slowly, and its low ones may be zeros. What is between is noise, so
    the planes are tried from each end until one does not shrink.
    """

    def shrinks(k: int) -> bool:
        if len(packed := _packed(places[k], count)) * _WORTHWHILE_PLANE <= count:
            shrunk[k] = packed
        return k in shrunk

    shrunk: dict[int, Bytes] = {}
    for low in range(0, len(places), width):
        high = low + width - 1
        while high >= low and shrinks(high):
            high -= 1
        while low < high and shrinks(low):
            low += 1
    return shrunk


def _packed(place: int, count: int) -> Bytes:
    if library := _lz4():
        room = np.empty(most := count + count // 255 + 16, np.uint8)  # LZ4's bound
        length = library.LZ4_compress_fast(place, address(room), count, most, _ACCELERATION)
        return room.data[:length]
    from numcodecs import lz4

    return lz4.compress(ctypes.string_at(place, count), _ACCELERATION)[_WORD.size :]


class Planes(NamedTuple):
    """A chunk's elements, as byte planes of its shape."""

    places: list[int]  # their addresses
    shape: tuple[int, ...]
    dtype: np.dtype
    owners: tuple[Bytes, Bytes]  # of that memory


Decoded = np.ndarray | Planes


def decompress(frame: Bytes, shape: tuple[int, ...], dtype: np.dtype, spare: Any) -> Decoded:
    """Return a frame's elements, which lie in the frame or in `spare`.

    Anybody may have written it, so this raises `ValueError` if its lengths are not as they must be.
    """
    if len(frame) < HEADER.size:
        raise ValueError("it is too short")
    *versions, flags, itemsize, size, block, length = HEADER.unpack_from(frame)
    if (size, size, length) != (math.prod(shape) * dtype.itemsize, len(spare), len(frame)):
        raise ValueError("its header does not fit it")
    is_ours = (*versions, flags, itemsize, block) == (
        *_VERSIONS,
        _SHUFFLED_LZ4,
        dtype.itemsize,
        size,
    )
    try:
        if is_ours and size >= _FEWEST * itemsize and planes.can_join(itemsize) and _lz4():
            return Planes(_planes_in(frame, math.prod(shape), spare), shape, dtype, (frame, spare))
        if flags & _UNCOMPRESSED:
            return np.frombuffer(frame[HEADER.size :], dtype).reshape(shape)
        from numcodecs import blosc

        return np.frombuffer(blosc.decompress(frame, spare), dtype).reshape(shape)
    except (RuntimeError, struct.error) as error:
        raise ValueError(str(error)) from None


def _planes_in(frame: Bytes, count: int, spare: memoryview) -> list[int]:
    (end,), base, first = _WORD.unpack_from(frame, HEADER.size), _address(frame), _address(spare)
    places, unpack = [], _lz4().LZ4_decompress_safe
    for room in range(first, first + len(spare), count):
        start, (length,) = end + _WORD.size, _WORD.unpack_from(frame, end)
        if (end := start + length) > len(frame):
            raise ValueError("a plane reaches past its end")
        if length != count and unpack(base + start, room, length, count) != count:
            raise ValueError("a plane cannot be decompressed")
        places.append(base + start if length == count else room)
    return places


def place(chunk: Decoded, box: Box, out: np.ndarray) -> None:
    """Copy a box of a decoded chunk to `out`."""
    if isinstance(chunk, Planes) and out.dtype == chunk.dtype:
        sides = [range(length)[side] for length, side in zip(chunk.shape, box, strict=True)]
        skip = sum(x.start * step for x, step in zip(sides, planes.strides_of(chunk.shape)))
        fits = out.size and out.shape == tuple(map(len, sides))
        if fits and planes.move(out, [x + skip for x in chunk.places], chunk.shape, back=True):
            return
    out[...] = elements(chunk, box)


def elements(chunk: Decoded, box: Box) -> np.ndarray:
    """Return a box of a decoded chunk, as an array."""
    if not isinstance(chunk, Planes):
        return inside(chunk, box)
    room = rooms.take(math.prod(chunk.shape) * chunk.dtype.itemsize)
    joined = np.ndarray(chunk.shape, chunk.dtype, room)
    is_joined = planes.move(joined, chunk.places, chunk.shape, back=True)
    assert is_joined  # The loop was ready when these were decoded.
    return joined[box]
