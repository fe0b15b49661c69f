"""What one worker has sent to other machines, kept so that a replacement can be sent it again."""

import struct
from array import array
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import google_crc32c
import numpy as np

from skerry.net.seal import RECORD
from skerry.net.transport import Tag
from skerry.system.log_file import LogFile

_HEADER = struct.Struct("<QQQ")  # sequence, fingerprint, size
_MOST_MESSAGES = 2**20  # each of which takes 12 bytes of memory


class Tally(NamedTuple):
    """The first so many messages from one rank to another."""

    messages: int = 0
    checksum: int = 0

    def after(self, data: np.ndarray) -> "Tally":
        return Tally(self.messages + 1, google_crc32c.extend(self.checksum, data))


class MessageLog:
    def __init__(self, file: LogFile) -> None:
        self.file, self._length = file, 0
        self._offsets: dict[int, array[int]] = defaultdict(lambda: array("q"))
        self._checksums: dict[int, array[int]] = defaultdict(lambda: array("I", [0]))

    def append(self, peer: int, tag: Tag, data: np.ndarray) -> None:
        """`data` is flat bytes. After an `OSError`, nothing more may be added."""
        offset, checksums, self._length = self.file.size, self._checksums[peer], self._length + 1
        if self._length > _MOST_MESSAGES:
            raise OSError("it has too many messages")
        self.file.append(_HEADER.pack(*tag, len(data)))
        self.file.append(data.data)
        checksums.append(google_crc32c.extend(checksums[-1], data))
        self._offsets[peer].append(offset)

    def count(self, peer: int) -> int:
        return len(self._offsets.get(peer, ()))

    def tally(self, peer: int, messages: int) -> Tally:
        return Tally(messages, self._checksums[peer][messages])

    def read(self, peer: int, number: int) -> tuple[Tag, int, Iterator[bytes]]:
        """A message's tag, its size, and its records."""
        offset = self._offsets[peer][number]
        *tag, size = _HEADER.unpack(self.file.read(offset, _HEADER.size))
        spans = ((offset + _HEADER.size + x, min(RECORD, size - x)) for x in range(0, size, RECORD))
        return Tag(*tag), size, (self.file.read(*span) for span in spans)
