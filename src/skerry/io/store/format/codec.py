"""A chunk's bytes, as the Zarr metadata names them: little-endian in C order, perhaps compressed
by Blosc, and then a CRC-32C.

Workers need nothing else of Zarr, so they are spared the time and memory of importing it.
"""

import struct
from typing import Any

import numpy as np

from skerry.io.store.format import shards
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.shards import CHECKSUM, Bytes, Entry
from skerry.net import rooms

# Blosc's header: two versions, flags, an element's size, and the lengths of the elements, of one
# block of them, and of the whole.
_HEADER = struct.Struct("<BBBBIII")
_VERSIONS, _UNCOMPRESSED = (2, 1), 0x02
_BLOCK = 2**13  # elements. With more, Blosc's buffers are fresh pages for every chunk
_WORTHWHILE = 1.1  # the least ratio that is worth decoding
_SKIPPED = 15  # chunks that are not tried, after one that did not shrink as much


def largest_chunk(saved: Saved) -> int:
    """The room that one takes in a file, at most."""
    return shards.paged(saved.grain_bytes + _HEADER.size + CHECKSUM)


class Encoder:
    """Turns one file's chunks, in order, into pieces of that file. The bytes depend on the
    elements alone, so a copy that is made later is the same."""

    def __init__(self, saved: Saved) -> None:
        self._saved, self._dtype = saved, np.dtype(saved.dtype).newbyteorder("<")
        self._entries: list[Entry | None] = []
        self._end = self._to_skip = 0
        self.size, self.mark = 0, ""  # of the pieces so far, and of the finished file

    def add(self, chunk: np.ndarray | None, room: memoryview) -> None:
        """`room` is for the piece, and `None` for a chunk beyond the array's edge."""
        if chunk is None:
            self._entries.append(None)
            return
        start = self._pad(room, shards.paged(self._end))
        length = self._encode(chunk, out := room[start - self.size :])
        checksum = shards.crc(out[:length])
        out[length : length + CHECKSUM] = checksum.to_bytes(CHECKSUM, "little")
        self._end = start + length + CHECKSUM
        self._entries.append(Entry(start, self._end, checksum))

    def has_room(self, room: memoryview) -> bool:
        """Whether one more chunk and the tail are sure to fit."""
        needed = shards.paged(self._end) - self.size + self.least_room(self._saved)
        return needed <= len(room)

    @staticmethod
    def least_room(saved: Saved) -> int:
        return largest_chunk(saved) + shards.paged(shards.tail_size(saved.chunks_in_file))

    def piece(self, room: memoryview) -> memoryview:
        """What has been added since the last. It is whole pages, but for a file of one chunk."""
        if len(self._entries) < self._saved.chunks_in_file:
            self._pad(room, shards.paged(self._end))
        else:
            tail = shards.tail_of(self._entries)
            if len(self._entries) > 1:
                self._pad(room, shards.paged(self._end + len(tail)) - len(tail))
            room[self._end - self.size :][: len(tail)] = tail
            self._end, self.mark = self._end + len(tail), shards.mark_of(tail)
        piece, self.size = room[: self._end - self.size], self._end
        return piece

    def _pad(self, room: memoryview, end: int) -> int:
        room[self._end - self.size : end - self.size] = bytes(end - self._end)
        self._end = end
        return end

    def _encode(self, chunk: np.ndarray, out: memoryview) -> int:
        saved, size = self._saved, self._saved.grain_bytes
        if not saved.codec:
            self._gather(chunk, np.frombuffer(out[:size], self._dtype))
            return size
        if self._to_skip:
            self._to_skip -= 1
        else:
            from numcodecs import blosc

            name, level, shuffle = saved.codec
            elements = self._gather(chunk, np.frombuffer(rooms.take(size), self._dtype))
            packed = blosc.compress(elements, name.encode(), level, shuffle, _BLOCK)
            if len(packed) * _WORTHWHILE <= size:
                out[: len(packed)] = packed
                return len(packed)
            self._to_skip = _SKIPPED
        length = _HEADER.size + size
        _HEADER.pack_into(out, 0, *_VERSIONS, _UNCOMPRESSED, saved.itemsize, size, size, length)
        self._gather(chunk, np.frombuffer(out[_HEADER.size : length], self._dtype))
        return length

    def _gather(self, chunk: np.ndarray, flat: np.ndarray) -> np.ndarray:
        """A chunk at the array's edge may be short, and is padded with zeros."""
        if chunk.shape != self._saved.grain:
            flat[...] = 0
        flat.reshape(self._saved.grain)[tuple(map(slice, chunk.shape))] = chunk
        return flat


def decode(saved: Saved, payload: Bytes, spare: Any) -> np.ndarray:
    """The elements of a chunk that has passed its checksum: in `payload`, or else in `spare`.

    Anybody may have written it, so this raises `ValueError` if its lengths are not as they must be.
    """
    size, dtype = saved.grain_bytes, np.dtype(saved.dtype).newbyteorder("<")
    if saved.codec:
        if len(payload) < _HEADER.size:
            raise ValueError("it is too short")
        _, _, flags, _, unpacked, _, packed = _HEADER.unpack_from(payload)
        if (unpacked, packed) != (size, len(payload)):
            raise ValueError("its header does not fit it")
        if flags & _UNCOMPRESSED:
            payload = payload[_HEADER.size :]
        else:
            from numcodecs import blosc

            try:
                payload = blosc.decompress(payload, spare[:size])
            except RuntimeError as error:
                raise ValueError(str(error)) from None
    return np.frombuffer(payload, dtype).reshape(saved.grain)
