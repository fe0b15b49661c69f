"""Looking at a compressed chunk's header before its decompressor does.

Those believe it. Blosc reads past the end of a chunk that was cut short, and gives what it finds
there as data. Any of them asks for as much memory as the header names.
"""

import math
from dataclasses import dataclass, replace
from typing import Any

import numcodecs.abc
import numcodecs.compat
from zarr.abc.codec import BytesBytesCodec
from zarr.codecs import ShardingCodec

from skerry.units import KiB

_WIDER = 17  # a filter may store wider elements, and a shard has an index


def check(codec: str, encoded: Any, nbytes: int) -> None:
    """Raises `ValueError` unless `encoded` could be a chunk of `nbytes`."""
    data = numcodecs.compat.ensure_contiguous_ndarray(encoded).view("u1")
    head, claimed = data[:18].tobytes(), b""
    if codec == "blosc":
        if len(data) < max(16, int.from_bytes(head[12:16], "little")):
            raise ValueError("the chunk is cut short")
        claimed = head[4:8]
    elif codec == "lz4":
        claimed = head[:4]
    elif codec == "zstd" and len(head) > 4:  # RFC 8878, section 3.1.1.1
        is_single = head[4] >> 5 & 1
        start = 6 - is_single + (0, 1, 2, 4)[head[4] & 3]
        claimed = head[start:][: (is_single, 2, 4, 8)[head[4] >> 6]]
    if (size := int.from_bytes(claimed, "little")) > _WIDER * nbytes + 64 * KiB:
        raise ValueError(f"the chunk claims to hold {size} bytes, and not {nbytes}")


def guarded(metadata: Any, nbytes: int) -> Any:
    """The same metadata, for reading only, with a check before each decompressor."""
    if metadata.zarr_format == 3:
        return replace(metadata, codecs=_with_guards(metadata.codecs))
    compressor = metadata.compressor and _Guarded(metadata.compressor, nbytes)
    return replace(metadata, compressor=compressor)


def _with_guards(codecs: Any) -> list[Any]:
    found: list[Any] = []
    for codec in codecs:
        if isinstance(codec, ShardingCodec):
            codec = replace(codec, codecs=tuple(_with_guards(codec.codecs)))
        found.append(codec)
        if isinstance(codec, BytesBytesCodec):
            found.append(_Guard(str(codec.to_dict()["name"]).removeprefix("numcodecs.")))
    return found


@dataclass(frozen=True)
class _Guard(BytesBytesCodec):
    """For Zarr 3, which decodes from the last codec to the first."""

    name: str
    is_fixed_size = True

    async def _decode_single(self, chunk: Any, spec: Any) -> Any:
        nbytes = math.prod(spec.shape) * spec.dtype.to_native_dtype().itemsize
        check(self.name, chunk.as_numpy_array(), nbytes)
        return chunk

    def compute_encoded_size(self, size: int, _: Any) -> int:
        return size


class _Guarded(numcodecs.abc.Codec):  # type: ignore[misc]
    """For Zarr 2, which has one compressor."""

    codec_id = "guarded"

    def __init__(self, compressor: Any, nbytes: int) -> None:
        self._compressor, self._nbytes = compressor, nbytes

    def decode(self, buf: Any, out: Any = None) -> Any:
        check(self._compressor.codec_id, buf, self._nbytes)
        return self._compressor.decode(buf, out)

    def encode(self, buf: Any) -> Any:
        return self._compressor.encode(buf)
