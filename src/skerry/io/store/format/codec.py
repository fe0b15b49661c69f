"""A chunk's bytes, as the Zarr metadata names them: little-endian in C order, perhaps compressed
by Blosc, and then a CRC-32C.

Workers need nothing else of Zarr, so they are spared the time and memory of importing it.
"""

from typing import Any

import numpy as np

from skerry.io.store.format import frames, shards
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.shards import CHECKSUM, Bytes, Entry
from skerry.net import rooms

_WORTHWHILE = 1.1  # the least ratio that is worth decoding
_SKIPPED = 15  # chunks that are not tried, after one that did not shrink as much


def largest_chunk(saved: Saved) -> int:
    """The room that one takes in a file, at most."""
    return shards.paged(saved.grain_bytes + frames.HEADER.size + CHECKSUM)


class Encoder:
    """Turns one file's chunks, in order, into pieces of that file. The bytes depend on the
    elements alone, so a copy that is made later is the same."""

    def __init__(self, saved: Saved) -> None:
        self._saved, self._dtype = saved, np.dtype(saved.dtype).newbyteorder("<")
        self._entries: list[Entry | None] = []
        self._end = self._to_skip = self._in_pieces = 0
        self.size, self.mark = 0, ""  # of the pieces so far, and of the finished file
        self.checksum = 0  # of the latest piece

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
        piece = room[: self._end - self.size]
        added = [x for x in self._entries[self._in_pieces :] if x]
        self.checksum = shards.crc_of_piece(piece, self.size, added)
        self.size, self._in_pieces = self._end, len(self._entries)
        return piece

    def _pad(self, room: memoryview, end: int) -> int:
        room[self._end - self.size : end - self.size] = bytes(end - self._end)
        self._end = end
        return end

    def _encode(self, chunk: np.ndarray, out: memoryview) -> int:
        saved, size = self._saved, self._saved.grain_bytes
        if not saved.codec:
            self._gather(chunk, out[:size])
            return size
        if self._to_skip:
            self._to_skip -= 1
        else:
            if chunk.dtype != self._dtype:
                chunk = self._gather(chunk, rooms.take(size))
            length = frames.compress(chunk, out, saved.grain)  # It may borrow from the tail's room.
            if length and length * _WORTHWHILE <= size:
                return length
            self._to_skip = _SKIPPED
        self._gather(chunk, frames.plain(out, size, saved.itemsize))
        return frames.HEADER.size + size

    def _gather(self, chunk: np.ndarray, room: memoryview) -> np.ndarray:
        """A chunk at the array's edge may be short, and is padded with zeros."""
        padded = np.frombuffer(room, self._dtype).reshape(self._saved.grain)
        if chunk.shape != padded.shape:
            padded[...] = 0
        padded[tuple(map(slice, chunk.shape))] = chunk
        return padded


def decode(saved: Saved, payload: Bytes, spare: Any) -> frames.Decoded:
    """The elements of a chunk that has passed its checksum: in `payload`, or else in `spare`.

    Anybody may have written it, so this raises `ValueError` if its lengths are not as they must be.
    """
    dtype = np.dtype(saved.dtype).newbyteorder("<")
    if saved.codec:
        return frames.decompress(payload, saved.grain, dtype, spare[: saved.grain_bytes])
    return np.frombuffer(payload, dtype).reshape(saved.grain)
