"""The usual ways in which other people's chunks are encoded, in Zarr and in HDF5 alike.

A *pipeline* is a list of these, in the order of encoding. Decoding believes no length in a chunk,
and raises `ValueError` for whatever is unusual, so that the format's own library can have its say.
"""

import contextlib
import sys
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import deflate
import numpy as np

from skerry.io.store.format import shards
from skerry.io.store.format.shards import CHECKSUM, Bytes
from skerry.layout.tiles import Box, extent, relative
from skerry.units import MiB

CHECKSUMS = "crc32c", "fletcher32"
COMPRESSORS = "blosc", "gzip", "zlib", "zstd"
_MARKS = 0xA5, 0x9A  # bytes with which numbers seldom end
_FLETCHER = 2**16 - 1
# Settings of zstd that are quicker than its default level of 3, with the quickest first. The last
# finds the short matches that are most of what shrinks singles, and which level 2 misses.
_QUICKER = {"level": 1}, {"level": 2}, {"level": 2, "min_match": 5, "window_log": 21}
_MOST_GROWTH, _LONGEST_TRIAL = 1.02, 4 * MiB  # The second is twice the default level's window.
_idle = threading.local()  # To make a decoder takes a tenth as long as to decode a small chunk.


class Codec(NamedTuple):
    name: str  # a checksum, a compressor, or "shuffle"
    setting: Any = None  # a level of deflation, the size of what is shuffled, or numcodecs' options


def is_usual(pipeline: Sequence[Codec]) -> bool:
    """Whether we know each codec, and can tell how long the result of each should be."""
    names = [codec.name for codec in pipeline]
    is_known = set(names) <= {"shuffle", *CHECKSUMS, *COMPRESSORS}
    return is_known and sum(name in COMPRESSORS for name in names) <= 1


def encode(pipeline: Sequence[Codec], chunk: np.ndarray) -> Bytes:
    data: Bytes = _bytes_of(np.ascontiguousarray(chunk))
    del chunk  # It may be a copy, which need not outlast the first codec.
    for name, setting in pipeline:
        if name == "shuffle":
            data = _shuffled(data, setting)
        elif name in CHECKSUMS:
            data = b"".join([data, _checksum(name, data)])
        elif name == "zlib":
            data = deflate.zlib_compress(data, setting)
        elif name == "gzip":
            data = deflate.gzip_compress(data, setting)
        elif name == "zstd" and "min_match" in setting:
            data = _finely_compressed(data, **setting)
        else:
            import numcodecs

            data = numcodecs.get_codec({"id": name, **setting}).encode(data)
    return data


def _finely_compressed(data: Bytes, level: int, checksum: bool = False, **more: int) -> bytes:
    """Compress by zstd, with parameters that numcodecs cannot give it."""
    import zstandard

    options = {"source_size": len(data), "write_checksum": checksum, **more}
    parameters = zstandard.ZstdCompressionParameters.from_level(level, **options)
    return zstandard.ZstdCompressor(compression_params=parameters).compress(data)


def quickest_like(pipeline: Sequence[Codec], chunk: np.ndarray) -> tuple[Codec, ...]:
    """Return a pipeline whose chunks decode alike. If this one leaves zstd's level open, it has the
    quickest that makes `chunk` hardly larger. See journal/zstd-levels.md."""
    given, sample = tuple(pipeline), chunk[: max(1, _LONGEST_TRIAL * len(chunk) // chunk.nbytes)]
    # A chunk that is nearly constant, as one of land is, tells nothing of its neighbours.
    if any(map(_is_open, pipeline)) and (usual := len(encode(given, sample))) > sample.nbytes / 50:
        for quicker in _QUICKER:
            own = tuple(Codec(x.name, x.setting | quicker) if _is_open(x) else x for x in given)
            if len(encode(own, sample)) <= _MOST_GROWTH * usual:
                return own
    return given


def _is_open(codec: Codec) -> bool:
    return codec.name == "zstd" and not codec.setting.get("level")


def decode(pipeline: Sequence[Codec], data: Bytes, out: np.ndarray) -> None:
    """Fill `out`, which is contiguous, and as large as a chunk."""
    flat = _bytes_of(out)
    for k, (name, setting) in reversed(list(enumerate(pipeline))):
        size = flat.size + CHECKSUM * sum(codec.name in CHECKSUMS for codec in pipeline[:k])
        if name in CHECKSUMS:
            data, checksum = memoryview(data)[:-CHECKSUM], bytes(data[-CHECKSUM:])
            if _checksum(name, data) != checksum:
                raise ValueError("the chunk fails its checksum")
        elif name == "shuffle":
            data = _unshuffled(data, setting, np.empty(size, np.uint8) if k else flat)
        else:
            try:
                data = _decompressed(name, data, size, None if k else flat)
            except (RuntimeError, deflate.DeflateError) as error:
                raise ValueError(str(error)) from None
    if data is not flat:
        flat[...] = _exactly(data, flat.size)


def decode_part(
    pipeline: Sequence[Codec], data: Bytes, dtype: np.dtype, chunk: Box, part: Box, out: np.ndarray
) -> None:
    """Fill `out` with a `part` of a `chunk`. Both are boxes of one array."""
    if part == chunk and out.dtype == dtype and out.flags.c_contiguous:
        decode(pipeline, data, out)
    else:
        decode(pipeline, data, elements := np.empty(extent(chunk), dtype))
        out[...] = elements[relative(part, chunk)]


def _decompressed(name: str, data: Bytes, size: int, out: np.ndarray | None) -> Bytes:
    if name == "zlib":
        return deflate.zlib_decompress(data, size)
    if name == "gzip":
        return deflate.gzip_decompress(data, size)
    from numcodecs import blosc, zstd

    out = np.empty(size, np.uint8) if out is None else out
    if name == "blosc":  # It would read past the end of a chunk that was cut short.
        if np.frombuffer(data, "<u4", 4)[1::2].tolist() != [size, len(data)]:
            raise ValueError("the chunk's header does not fit it")
        blosc.decompress(data, out)
        return out
    if _decoded_as_one_frame(data, out):
        return out
    # A chunk that decodes to too little leaves the last byte as it was, whatever that is.
    for mark in _MARKS:
        out[-1] = mark
        zstd.decompress(data, out)
        if out[-1] != mark:
            return out
    raise ValueError("the chunk is too short")


def _decoded_as_one_frame(data: Bytes, out: np.ndarray) -> bool:
    """zstandard's build of zstd is faster than numcodecs'. But it would not notice that a checksum
    had been cut off, and it takes another copy for a frame that does not state its size."""
    import zstandard

    with contextlib.suppress(zstandard.ZstdError):
        frame = zstandard.get_frame_parameters(view := memoryview(data))
        if frame.content_size == out.size and not frame.has_checksum:
            decoder = vars(_idle).pop("decoder", None) or zstandard.ZstdDecompressor()
            with decoder.stream_reader(view, len(view), True) as reader:
                if reader.readinto(out.data) == out.size and not reader.read(1):
                    _idle.decoder = decoder
                    return True
    return False


def _shuffled(data: Bytes, width: int) -> np.ndarray:
    """The first byte of each element, then the second, and so on. Any odd bytes stay at the end."""
    given = np.frombuffer(data, np.uint8)
    out, end = np.empty_like(given), given.size - given.size % width
    planes, out[end:] = out[:end].reshape(width, -1), given[end:]
    if width not in (2, 4, 8) or sys.byteorder != "little" or not end:
        planes[...] = given[:end].reshape(-1, width).T
        return out
    for k, plane in enumerate(planes):  # NumPy narrows integers by vectors, but not a strided copy.
        plane[:-1] = given[k : end - width + k].view(f"u{width}")
    planes[:, -1] = given[end - width : end]
    return out


def _unshuffled(data: Bytes, width: int, out: np.ndarray) -> np.ndarray:
    given, end = _exactly(data, out.size), out.size - out.size % width
    planes = given[:end].reshape(width, -1)
    if is_widened := width in (2, 4, 8) and sys.byteorder == "little":  # by vectors
        out[:end].view(f"u{width}")[...] = planes[0]
    for k in range(is_widened, width):
        out[k:end:width] = planes[k]
    out[end:] = given[end:]
    return out


def _checksum(name: str, data: Bytes) -> bytes:
    return (shards.crc if name == "crc32c" else _fletcher32)(data).to_bytes(CHECKSUM, "little")


def _fletcher32(data: Bytes) -> int:
    """As HDF5 has it: of big-endian pairs of bytes, and a sum is 0 only if all of them are."""
    words, first, second = np.frombuffer(b"".join([data, bytes(len(data) % 2)]), ">u2"), 0, 0
    for start in range(0, words.size, _FLETCHER):
        sums = words[start : start + _FLETCHER].cumsum(dtype=np.int64)
        first, second = first + int(sums[-1]), second + first * sums.size + int(sums.sum())
    return first and ((second - 1) % _FLETCHER + 1) << 16 | (first - 1) % _FLETCHER + 1


def _bytes_of(array: np.ndarray) -> np.ndarray:
    return array.reshape(-1).view(np.uint8)


def _exactly(data: Bytes, size: int) -> np.ndarray:
    if len(data) != size:
        raise ValueError(f"the chunk has {len(data)} bytes, and not {size}")
    return np.frombuffer(data, np.uint8)
