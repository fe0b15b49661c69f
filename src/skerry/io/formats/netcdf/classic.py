"""Where a NetCDF 3 file keeps its variables, and so how long it must be. The netCDF library reads
zeros past the end of a short one."""

import math
import os
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from skerry.io.formats.reading import packing

_ITEM_SIZES = dict(enumerate([1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8], 1))  # by a type's code
_LONGEST_NAME = 256
MEANING = (*packing.ATTRIBUTES, "units", "calendar")  # the attributes by which values are decoded
MAGICS = (b"CDF\1", b"CDF\2", b"CDF\5")


class Variable(NamedTuple):
    dimensions: tuple[str, ...]
    attributes: dict[str, bytes]  # only those of `MEANING`
    size: int  # in bytes, of each record if it has records
    starts: range  # the offset of each record, or of the whole


def variables_in(file: BinaryIO) -> dict[str, Variable]:
    header = _Header(file, file.read(4))
    header.end()
    variables = {}
    for name, (start, recorded) in header.starts.items():
        count, stride = (header.records, header.stride or 1) if recorded else (1, 1)
        variables[name] = Variable(
            *header.forms[name], range(start, start + count * stride, stride)
        )
    return variables


def place_of(path: str, variable: str) -> tuple[int, int | None]:
    """The offset of a variable, and the bytes from one record to the next if it has records."""
    with open(path, "rb") as file:
        header = _Header(file, file.read(4))
        header.end()
    start, recorded = header.starts[variable]
    return start, header.stride if recorded else None


def check_length(path: str) -> None:
    """Raises `ValueError` if the file has been cut short. Other formats pass."""
    with open(path, "rb") as file:
        magic, length = file.read(4), os.fstat(file.fileno()).st_size
        if magic in MAGICS and length < (end := _Header(file, magic).end()):
            raise ValueError(f"it is cut short: it has {length} bytes of {end}")


class _Header:
    def __init__(self, file: BinaryIO, magic: bytes) -> None:
        self._file = file
        self._count, self._offset = {1: (4, 4), 2: (4, 8), 5: (8, 8)}[magic[3]]  # their widths
        self.starts: dict[str, tuple[int, bool]] = {}  # and whether it has records; set by `end`
        self.forms: dict[str, tuple[tuple[str, ...], dict[str, bytes], int]] = {}  # see `Variable`
        self.stride = self.records = 0

    def end(self) -> int:
        """Of the last element of any variable."""
        records = self.records = self._number(self._count)
        dimensions = [(name, self._number(self._count)) for name in self._named_items()]
        self._attributes()
        ends, recorded = [0], []
        for name in self._named_items():
            rank = self._number(self._count)
            axes = [dimensions[self._number(self._count)] for _ in range(rank)]
            shape, attributes = [length for _, length in axes], self._attributes()
            size = _ITEM_SIZES[self._number(4)] * math.prod(filter(None, shape))
            self._number(self._count)  # its size too, but that overflows
            end = self._number(self._offset) + size
            self.starts[name] = end - size, 0 in shape
            self.forms[name] = tuple(axis for axis, _ in axes), attributes, size
            if 0 in shape:  # which marks the unlimited dimension
                recorded.append((end, size))
            else:
                ends.append(end)
        # Each record has a slab of every such variable, padded unless there is only one.
        self.stride = sum(_padded(size) if len(recorded) > 1 else size for _, size in recorded)
        return max(ends + [end + (records - 1) * self.stride for end, _ in recorded if records])

    def _named_items(self) -> Iterator[str]:
        self._number(4)  # the kind of list
        for _ in range(self._number(self._count)):
            length = self._number(self._count)
            name = self._file.read(min(length, _LONGEST_NAME))
            self._file.seek(_padded(length) - len(name), os.SEEK_CUR)
            yield name.decode(errors="replace")

    def _attributes(self) -> dict[str, bytes]:
        """It skips all but those that give the values their meaning."""
        attributes = {}
        for name in self._named_items():
            length = _ITEM_SIZES[self._number(4)] * self._number(self._count)
            end = self._file.tell() + _padded(length)
            if name in MEANING:
                attributes[name] = self._file.read(min(length, _LONGEST_NAME))
            self._file.seek(end)
        return attributes

    def _number(self, width: int) -> int:
        if len(data := self._file.read(width)) < width:
            raise ValueError("it is cut short within its header")
        return int.from_bytes(data)


def _padded(size: int) -> int:
    return size + -size % 4
