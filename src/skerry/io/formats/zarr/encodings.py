"""How a Zarr array's chunks lie in its files, if that is in one of the usual ways."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.io.formats import codecs
from skerry.io.formats.base import Part, chunks_in, padded
from skerry.io.formats.codecs import Codec
from skerry.io.store.format.shards import CHECKSUM, Bytes
from skerry.layout.tiles import Box, relative, whole

ABSENT = 2**64 - 1  # in a shard's index, for a chunk that has only the fill value
_SHUFFLES = {"noshuffle": 0, "shuffle": 1, "bitshuffle": 2}
# Boxes that cover a file in C order, each with the part of it that lies within the array.
Strips = Iterable[tuple[Box, np.ndarray]]


class Encoding(NamedTuple):
    grain: Part
    fill: np.ndarray  # It has the dtype of what is stored, in its byte order.
    pipeline: tuple[Codec, ...]
    grid: Part = ()  # of the chunks in a shard, if there are shards
    index_pipeline: tuple[Codec, ...] = ()

    @property
    def index_size(self) -> int:
        """It comes at the end of each shard."""
        return 16 * math.prod(self.grid) + CHECKSUM * len(self.index_pipeline)

    def index_in(self, tail: Bytes) -> np.ndarray:
        """Each chunk's start and length."""
        codecs.decode(self.index_pipeline, tail, index := np.empty((*self.grid, 2), "<u8"))
        return index

    def encode(self, block: np.ndarray, keeps_fill: bool) -> Bytes | None:
        """A whole file, from the part of it that lies within the array. None if it is not to be."""
        pieces = list(self.pieces([(whole(block.shape), block)], keeps_fill))
        return b"".join(pieces) if len(pieces) > 1 else next(iter(pieces), None)

    def tuned_to(self, block: np.ndarray) -> "Encoding":
        """Return one that is quicker for chunks like the first of a block, and no worse."""
        chunk = np.asarray(block[tuple(map(slice, self.grain))], self.fill.dtype)
        return self._replace(pipeline=codecs.quickest_like(self.pipeline, chunk))

    def pieces(self, strips: Strips, keeps_fill: bool) -> Iterator[Bytes]:
        """A file's chunks and then any index, given strips that are made of whole chunks."""
        index, end = np.full((*self.grid, 2), ABSENT, "<u8"), 0
        for strip, block in strips:
            for place, _, box in chunks_in(strip, self.grain):
                chunk = np.ascontiguousarray(block[relative(box, strip)], self.fill.dtype)
                if chunk.size and (keeps_fill or not self.is_fill(chunk.reshape(-1))):
                    piece = codecs.encode(self.pipeline, padded(chunk, self.grain, self.fill))
                    index[place if self.grid else ()], end = (end, len(piece)), end + len(piece)
                    yield piece
        if end and self.grid:
            yield codecs.encode(self.index_pipeline, index)

    def is_fill(self, flat: np.ndarray) -> bool:
        """Any NaN stands for another, but a zero keeps its sign. A sample settles most chunks."""

        def matches(elements: np.ndarray) -> bool:
            if flat.dtype.kind == "f" and np.isnan(self.fill):
                return bool(np.isnan(elements).all())
            return elements.tobytes() == self.fill.tobytes() * elements.size

        return matches(flat[::1021]) and matches(flat)


def encoding_of(array: Any) -> Encoding | None:
    metadata, dtype, sharding = array.metadata, np.dtype(array.dtype), tuple[Any, ...]()
    if not array.ndim or dtype.kind not in "biufc":
        return None
    if metadata.zarr_format == 2:
        if metadata.filters or metadata.order != "C":
            return None
        named = [metadata.compressor.get_config()] if metadata.compressor else []
        pipeline = tuple(_codec(x.pop("id"), {"typesize": dtype.itemsize}, x) for x in named)
    else:
        named = [codec.to_dict() for codec in metadata.codecs]
        if array.shards and len(named) == 1:
            options = named[0]["configuration"]
            named, (order, checks) = options["codecs"], _in_version_3(options["index_codecs"])
            is_last = options["index_location"] == "end"
            if not (is_last and order == "<" and checks in ((), (Codec("crc32c", {}),))):
                return None
            sharding = tuple(a // b for a, b in zip(array.shards, array.chunks)), checks
        order, pipeline = _in_version_3(named)
        if not order:
            return None
        dtype = dtype.newbyteorder(order)
    fill = np.array(0 if array.fill_value is None else array.fill_value, dtype)
    return Encoding(array.chunks, fill, pipeline, *sharding) if codecs.is_usual(pipeline) else None


def _in_version_3(named: Sequence[dict[str, Any]]) -> tuple[str, tuple[Codec, ...]]:
    """The byte order, which is empty unless the first codec only lays the elements out."""
    (first, layout), *rest = ((x["name"], x.get("configuration", {})) for x in named)
    order = ">" if layout.get("endian") == "big" else "<"
    return order * (first == "bytes"), tuple(_codec(name, {}, x) for name, x in rest)


def _codec(name: str, for_blosc: dict[str, Any], options: dict[str, Any]) -> Codec:
    if name in ("gzip", "zlib"):
        return Codec(name, options["level"])
    if name == "blosc":
        shuffle = _SHUFFLES.get(options["shuffle"], options["shuffle"])
        return Codec(name, for_blosc | options | {"shuffle": shuffle})
    # Version 2 has other codecs by the names of HDF5's, and a CRC that may come first.
    return Codec(name if name == "zstd" or (name, options) == ("crc32c", {}) else "", options)
