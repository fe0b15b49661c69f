"""All that is particular to Zarr. zarr-python makes the metadata and numcodecs codes the chunks."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np
import zarr
from numcodecs.checksum32 import CRC32C
from zarr.codecs import BytesCodec, Crc32cCodec
from zarr.storage import MemoryStore

from skerry.io.store.disks.volume import Bytes
from skerry.io.store.format.manifest import Saved


def member_name(label: str | None) -> str:
    """What a dict's entry is called in the group. An array saved alone is "data"."""
    if label is None:
        return "data"
    if not isinstance(label, str):
        raise TypeError(f"the keys of a saved dict must be strings; got {label!r}")
    name = re.sub(
        r"[^\w-]", lambda m: "".join(f"%{b:02X}" for b in m[0].encode()), label, flags=re.ASCII
    )
    if len(name) > 200:
        raise ValueError(f"the key {label!r} is too long to save")
    return name if name[:1].isalnum() else f"_{name}" if name[:1] != "_" else f"_%5F{name[1:]}"


def metadata_files(name: str, version: str, arrays: Iterable[Saved]) -> dict[str, str]:
    written: dict[str, Any] = {}
    group = zarr.create_group(MemoryStore(written), attributes={"skerry_name": name}, zarr_format=3)
    for saved in arrays:
        member = saved.folder.rpartition("/")[2]
        group.create_array(
            member,
            shape=saved.shape,
            dtype=saved.dtype,
            chunks=saved.chunk,
            chunk_key_encoding={"name": "default", "separator": "."},
            filters=(),
            serializer=BytesCodec(endian="little"),
            compressors=Crc32cCodec(),
            dimension_names=[f"{member}_{d}" for d in range(len(saved.shape))],  # xarray needs some
        )
    return {f"{version}/{key}": text.to_bytes().decode() for key, text in written.items()}


class Codec:
    """The two codecs that the metadata names: little-endian bytes in C order, then a CRC-32C."""

    def __init__(self, saved: Saved) -> None:
        self._shape, self._size = saved.chunk, saved.file_size
        self._dtype, self._checksum = np.dtype(saved.dtype).newbyteorder("<"), CRC32C()

    def encode(self, chunk: np.ndarray) -> memoryview:
        return self._checksum.encode(np.ascontiguousarray(chunk, self._dtype)).data

    def decode(self, encoded: Bytes) -> np.ndarray:
        """Raises `ValueError` for a damaged chunk."""
        if len(encoded) != self._size:
            raise ValueError(f"it has {len(encoded)} bytes instead of {self._size}")
        try:
            data = self._checksum.decode(np.frombuffer(encoded, np.uint8))
        except RuntimeError as error:
            raise ValueError(str(error)) from None
        return data.view(self._dtype).reshape(self._shape)
