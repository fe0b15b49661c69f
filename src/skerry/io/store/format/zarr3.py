"""A version's Zarr metadata. `codec` codes the chunks as it says.

It is written here, since importing zarr-python takes a fifth of a second. A test compares the two.
"""

import json
import re
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np

from skerry.io.store.format.labels import Labels
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import CHARACTER, is_header_of

_Document = dict[str, Any]
_FILL_VALUES = {"b": False, "f": 0.0, "c": [0.0, 0.0], "M": -(2**63), "m": -(2**63)}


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
    """Return the text of each `zarr.json` of a version, by its path."""
    group = {"attributes": {"skerry_name": name}, "zarr_format": 3, "node_type": "group"}
    files = {"zarr.json": group}
    for saved in arrays:
        member = saved.folder.rpartition("/")[2]
        files[f"{member}/zarr.json"] = _array(member, saved)
    own = _labelled_fields(name, labels) if labels else {}
    return {f"{version}/{k}": json.dumps(x | own.get(k, {}), indent=2) for k, x in files.items()}


def checks(
    version: str, arrays: Sequence[Saved], labels: Labels | None
) -> dict[str, Callable[[Any], bool]]:
    """Return a test for each `zarr.json` of a version, by its path: whether some bytes say all
    that it should. Earlier releases had Zarr write those of bare arrays, in forms of its own."""
    if labels:
        written = metadata_files("", version, arrays, labels)
        return {path: partial(_says_all_of, text) for path, text in written.items()}
    nodes = {version: None} | {saved.folder: saved for saved in arrays}
    return {f"{folder}/zarr.json": partial(is_header_of, saved) for folder, saved in nodes.items()}


def _says_all_of(written: str, header: Any) -> bool:
    """Its owner may have added attributes, and a version that was set aside has another name."""
    wanted = json.loads(written)
    wanted["attributes"].pop("skerry_name", None)
    try:
        found = json.loads(bytes(header))
        found["attributes"] = {key: found["attributes"][key] for key in wanted["attributes"]}
        found.pop("consolidated_metadata", None)
    except (ValueError, LookupError, TypeError, RecursionError):
        return False
    return json.dumps(found, sort_keys=True) == json.dumps(wanted, sort_keys=True)  # as NaN is


def _labelled_fields(name: str, labels: Labels) -> dict[str, dict[str, Any]]:
    """Return the fields that a dataset's labels replace, by their files."""
    fields = {"zarr.json": {"attributes": json.loads(labels.attributes) | {"skerry_name": name}}}
    for label, x in labels.variables.items():
        own = {"attributes": json.loads(x.attributes), "dimension_names": x.dims}
        text = {"data_type": CHARACTER, "fill_value": ""} if x.is_text else {}
        fields[f"{member_name(label)}/zarr.json"] = own | text
    return fields


def _array(member: str, saved: Saved) -> _Document:
    dtype = np.dtype(saved.times or saved.dtype)
    data_type: str | _Document = dtype.name
    if saved.times:
        unit, count = np.datetime_data(dtype)
        data_type = _named(f"numpy.{dtype.type.__name__}", unit=unit, scale_factor=count)
    dims = [f"{member}_{d}" for d in range(len(saved.shape))]  # xarray needs some
    return {
        "shape": saved.shape,
        "data_type": data_type,
        "chunk_grid": _named("regular", chunk_shape=saved.chunk),
        "chunk_key_encoding": _named("default", separator="."),
        "fill_value": _FILL_VALUES.get(dtype.kind, 0),
        "codecs": _codecs(saved),
        "attributes": {},
        **({"dimension_names": dims} if dims else {}),
        "zarr_format": 3,
        "node_type": "array",
        "storage_transformers": [],
    }


def _codecs(saved: Saved) -> list[_Document]:
    little, checksum = _named("bytes", endian="little"), _named("crc32c")
    codecs = [little if saved.itemsize > 1 else _named("bytes"), checksum]
    if saved.codec:
        name, level, shuffle = saved.codec
        way = ("noshuffle", "shuffle", "bitshuffle")[shuffle]
        settings = {"typesize": saved.itemsize, "cname": name, "clevel": level, "shuffle": way}
        codecs.insert(1, _named("blosc", **settings, blocksize=0))
    if saved.inner is None:
        return codecs
    index = {"index_codecs": [little, checksum], "index_location": "end"}
    return [_named("sharding_indexed", chunk_shape=saved.inner, codecs=codecs, **index)]


def _named(name: str, **configuration: object) -> _Document:
    return {"name": name, "configuration": configuration} if configuration else {"name": name}
