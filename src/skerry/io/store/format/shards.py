"""A file of many chunks, as Zarr's `sharding_indexed` codec lays it out, and how it is checked.

    chunk, CRC | gap | chunk, CRC | gap | each chunk's CRC | index, CRC
                                          `---------- the tail ---------'

Zarr's index has only offsets and lengths, so its CRC is the same for many files. The chunks' CRCs
are therefore repeated before it, where other programs never look. A file's *mark* is the CRC of
both, and so leads from the manifest to every chunk.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

import google_crc32c
import numpy as np

from skerry.units import KiB, MiB

Bytes = Any  # anything with the buffer protocol

CHECKSUM = 4  # bytes after each chunk
PAGE = 4 * KiB  # Chunks begin at multiples of this, as direct I/O needs.
PIECE = 4 * MiB  # the most that is moved by one request, unless a single chunk is longer
LONGEST_READ = 8 * MiB  # that a disk will do
MOST_CHUNKS = 2**16  # in a file
_ABSENT = 2**64 - 1  # in the index, for a chunk that lies wholly beyond the array's edge
_RESIDUE = 0x48674BC7  # the CRC of any data followed by its own CRC
_POLYNOMIAL, _ONE = 0x82F63B78, 2**31  # CRC-32C's, with the highest power in the lowest bit


class Entry(NamedTuple):
    """Where a chunk lies in its file, its CRC included."""

    start: int
    stop: int
    checksum: int


class File(NamedTuple):
    """What a disk must be told, to check a file without the manifest."""

    key: str
    size: int
    mark: str
    chunks: int = 0  # how many, or 0 if it is one bare chunk, as earlier releases wrote


def crc(data: Bytes) -> int:
    checksum: int = google_crc32c.value(np.frombuffer(data, np.uint8))
    return checksum


def crc_of_piece(piece: Bytes, start: int, entries: Sequence[Entry]) -> int:
    """Return the CRC of the `piece` of a file from `start`, without reading its chunks again.

    Each of `entries` ends with its own CRC. So the piece's CRC also covers the time since each was
    encoded.
    """
    checksum, stops = 0, [entry.start for entry in entries[1:]] + [start + len(piece)]
    for entry, stop in zip(entries, stops):
        rest = np.frombuffer(piece[entry.stop - start : stop - start], np.uint8)
        earlier = checksum and _product(checksum, _shift(stop - entry.start))
        checksum = earlier ^ google_crc32c.extend(_RESIDUE, rest)
    return checksum if entries else crc(piece)


@cache
def _shift(length: int) -> int:
    """Return the factor by which `length` more bytes multiply a CRC."""
    if length == 1:
        return _ONE >> 8
    return _product(_shift(length // 2), _shift(length - length // 2))


def _product(a: int, b: int) -> int:
    """Multiply two polynomials, modulo the CRC's."""
    product = 0
    for bit in f"{a:032b}":
        product ^= b * (bit == "1")
        b = b >> 1 ^ _POLYNOMIAL * (b & 1)
    return product


def paged(size: int) -> int:
    return size + -size % PAGE


def tail_size(count: int) -> int:
    return count * (CHECKSUM + 16) + CHECKSUM


def tail_of(entries: Sequence[Entry | None]) -> bytes:
    table = np.array([x.checksum if x else 0 for x in entries], "<u4").tobytes()
    places = [(x.start, x.stop - x.start) if x else (_ABSENT, _ABSENT) for x in entries]
    index = np.array(places, "<u8").tobytes()
    return table + index + crc(index).to_bytes(CHECKSUM, "little")


def mark_of(tail: Bytes) -> str:
    return f"{crc(tail[:-CHECKSUM]):08x}"


def entries_in(tail: Bytes, count: int, mark: str) -> list[Entry | None]:
    """Raises `ValueError` for a damaged tail, or for one that no save could have written."""
    if len(tail) != tail_size(count) or crc(tail[count * CHECKSUM :]) != _RESIDUE:
        raise ValueError("its index fails its checksum")
    if not mark_of(tail).startswith(mark):
        raise ValueError("it is another file")
    table = np.frombuffer(tail, "<u4", count).tolist()
    index = np.frombuffer(tail, "<u8", 2 * count, count * CHECKSUM).reshape(-1, 2).tolist()
    entries, end = list[Entry | None](), 0
    for (start, length), checksum in zip(index, table):
        if start == length == _ABSENT:
            entries.append(None)
        elif start == paged(end) and CHECKSUM < length <= LONGEST_READ - PAGE:
            entries.append(Entry(start, end := start + length, checksum))
        else:
            raise ValueError("its index makes no sense")
    return entries


def payload(stored: Bytes, checksum: int | None = None) -> Bytes:
    """A chunk without its CRC. Raises `ValueError` unless it has that, and the expected one."""
    data, own = stored[:-CHECKSUM], int.from_bytes(stored[-CHECKSUM:], "little")
    if not len(data) or crc(data) != own or checksum not in (own, None):
        raise ValueError("it fails its checksum")
    return data


def bare_payload(stored: Bytes, size: int, mark: str) -> Bytes:
    """The same for a file that is one bare chunk, whose mark is its last bytes."""
    if len(stored) != size:
        raise ValueError(f"it has {len(stored)} bytes instead of {size}")
    if not bytes(stored[-CHECKSUM:]).hex().startswith(mark):
        raise ValueError("it is another chunk")
    return payload(stored)


def runs(entries: Iterable[Entry], most: int) -> Iterator[list[Entry]]:
    """Chunks that follow one another in a file, and can be read as one piece of `most` bytes."""
    run: list[Entry] = []
    for entry in entries:
        if run and (entry.start != paged(run[-1].stop) or entry.stop - run[0].start > most):
            yield run
            run = []
        run.append(entry)
    if run:
        yield run


Get = Callable[..., Bytes]  # gives all of a file, or as many bytes from a start as it has


def sound_pieces(file: File, copies: Sequence[Get], most: int = PIECE) -> Iterator[Bytes]:
    """All of a file in order, each piece from the first copy in which it is sound.

    If some piece is sound in none, it raises the error of a copy that could not be read, or else
    `ValueError`.
    """

    def sound(check: Callable[[Bytes], object], *where: int) -> Bytes:
        failure: Exception = ValueError("it has no copy")
        for get in order.copy():
            try:
                check(data := memoryview(get(*where)))
            except OSError as error:
                order.sort(key=lambda x: x is get)  # Each piece must not wait for a silent one.
                failure = error
            except ValueError as error:
                failure = failure if isinstance(failure, OSError) else error
            else:
                return data
        raise failure

    def entries(tail: Bytes) -> list[Entry]:
        return list(filter(None, entries_in(tail, file.chunks, file.mark)))

    def check_whole(data: Bytes) -> None:
        if not file.chunks:
            bare_payload(data, file.size, file.mark)
        elif len(data) != file.size:
            raise ValueError(f"it has {len(data)} bytes instead of {file.size}")
        else:
            _check_run(data[:body], entries(data[body:]), 0, body)

    body, order = file.size - tail_size(file.chunks), list(copies)
    if not 0 <= file.chunks <= MOST_CHUNKS or (file.chunks and body < 0):
        raise ValueError("no file has that size")
    if not file.chunks or file.size <= most:
        yield sound(check_whole)
        return
    tail = bytes(sound(entries, body, tail_size(file.chunks) + 1))
    present, start = entries(tail), 0
    if not (present and 0 <= body - present[-1].stop < 2 * PAGE):
        raise ValueError("its index makes no sense")
    for run in runs(present, most):
        stop = min(paged(run[-1].stop), body)
        yield sound(lambda x: _check_run(x, run, start, stop), start, stop - start)  # noqa: B023
        start = stop
    yield bytes(sound(lambda x: _check_run(x, [], start, body), start, body - start)) + tail


def _check_run(data: Bytes, run: Sequence[Entry], start: int, stop: int) -> None:
    """The gaps are checked too, so that no change to a file goes unreported."""
    gaps, end = [], 0
    for entry in run:
        gaps.append(data[end : entry.start - start])
        payload(data[entry.start - start : (end := entry.stop - start)], entry.checksum)
    gaps.append(data[end:])
    if len(data) != stop - start or any(np.frombuffer(x, np.uint8).any() for x in gaps):
        raise ValueError("it has been changed between its chunks")


def is_sound(file: File, get: Get, advance: Callable[[], object] = bool) -> bool:
    try:
        for _ in sound_pieces(file, [get]):
            advance()
    except ValueError:
        return False
    return True
