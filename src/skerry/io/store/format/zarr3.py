"""A version's Zarr metadata, which zarr-python makes. `codec` codes the chunks as it says."""

import json
import re
from collections.abc import Iterable
from functools import partial
from typing import Any

import zarr
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec
from zarr.storage import MemoryStore

from skerry.io.store.format.labels import Labels
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import CHARACTER
from skerry.system.threads import attended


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


def metadata_files(
    name: str, version: str, arrays: Iterable[Saved], labels: Labels | None = None
) -> dict[str, str]:
    """It is made on a thread. Ctrl-C within a wait for zarr's loop could stop that for good."""
    files = attended(partial(_metadata_files, name, version, arrays), bool)
    for path, fields in _labelled_fields(name, labels).items() if labels else ():
        if text := files.get(key := f"{version}/{path}"):
            files[key] = json.dumps(json.loads(text) | fields, indent=2)
    return files


def _labelled_fields(name: str, labels: Labels) -> dict[str, dict[str, Any]]:
    """Return the fields that a dataset's labels replace, by their files."""
    fields = {"zarr.json": {"attributes": json.loads(labels.attributes) | {"skerry_name": name}}}
    for label, x in labels.variables.items():
        own = {"attributes": json.loads(x.attributes), "dimension_names": x.dims}
        text = {"data_type": CHARACTER, "fill_value": ""} if x.is_text else {}
        fields[f"{member_name(label)}/zarr.json"] = own | text
    return fields


def _metadata_files(name: str, version: str, arrays: Iterable[Saved]) -> dict[str, str]:
    written: dict[str, Any] = {}
    group = zarr.create_group(MemoryStore(written), attributes={"skerry_name": name}, zarr_format=3)
    for saved in arrays:
        member = saved.folder.rpartition("/")[2]
        group.create_array(
            member,
            shape=saved.shape,
            dtype=saved.times or saved.dtype,
            chunks=saved.grain,
            shards=None if saved.inner is None else saved.chunk,
            chunk_key_encoding={"name": "default", "separator": "."},
            filters=(),
            serializer=BytesCodec(endian="little"),
            compressors=[*_compressors(saved), Crc32cCodec()],
            dimension_names=[f"{member}_{d}" for d in range(len(saved.shape))],  # xarray needs some
        )
    return {f"{version}/{key}": text.to_bytes().decode() for key, text in written.items()}


def _compressors(saved: Saved) -> list[Any]:
    if not saved.codec:
        return []
    name: Any = saved.codec[0]
    shuffle: Any = ("noshuffle", "shuffle", "bitshuffle")[saved.codec[2]]
    return [BloscCodec(cname=name, clevel=saved.codec[1], shuffle=shuffle, typesize=saved.itemsize)]
