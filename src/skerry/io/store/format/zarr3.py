"""All that is particular to Zarr. zarr-python makes the metadata and codes the chunks."""

import json
import re
from collections.abc import Iterable

import numpy as np
from zarr.buffer import default_buffer_prototype
from zarr.codecs import BytesCodec, Crc32cCodec
from zarr.core.array_spec import ArrayConfig
from zarr.core.group import GroupMetadata
from zarr.core.metadata import ArrayV3Metadata
from zarr.dtype import parse_data_type

from skerry.io.store.disks.volume import Bytes
from skerry.io.store.format.manifest import Saved

_BUFFERS = default_buffer_prototype()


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
    group = GroupMetadata(attributes={"skerry_name": name})
    files = {f"{version}/zarr.json": json.dumps(group.to_dict(), indent=2)}
    for saved in arrays:
        text = _metadata(saved).to_buffer_dict(_BUFFERS)["zarr.json"]
        files[f"{saved.folder}/zarr.json"] = text.to_bytes().decode()
    return files


class Codec:
    def __init__(self, saved: Saved) -> None:
        self._metadata, self._size = _metadata(saved), saved.file_size
        origin = (0,) * len(saved.shape)
        self._spec = self._metadata.get_chunk_spec(origin, ArrayConfig("C", True), _BUFFERS)

    def encode(self, chunk: np.ndarray) -> memoryview:
        data = _BUFFERS.nd_buffer.from_numpy_array(chunk)
        for codec in self._metadata.codecs:
            data = codec._encode_sync(data, self._spec)  # type: ignore[union-attr]
        return data.as_numpy_array().data

    def decode(self, encoded: Bytes) -> np.ndarray:
        """Raises `ValueError` for a damaged chunk."""
        if len(encoded) != self._size:
            raise ValueError(f"it has {len(encoded)} bytes instead of {self._size}")
        data = _BUFFERS.buffer.from_array_like(np.frombuffer(encoded, np.uint8))
        for codec in reversed(self._metadata.codecs):
            data = codec._decode_sync(data, self._spec)  # type: ignore[union-attr]
        return data.as_numpy_array()


def _metadata(saved: Saved) -> ArrayV3Metadata:
    dtype, member = parse_data_type(saved.dtype, zarr_format=3), saved.folder.rpartition("/")[2]
    return ArrayV3Metadata(
        shape=saved.shape,
        data_type=dtype,
        chunk_grid={"name": "regular", "configuration": {"chunk_shape": saved.chunk}},
        chunk_key_encoding={"name": "default", "configuration": {"separator": "."}},
        fill_value=dtype.default_scalar(),
        codecs=(BytesCodec(), Crc32cCodec()),
        attributes={},
        dimension_names=[f"{member}_{d}" for d in range(len(saved.shape))],  # xarray needs some
    )
