"""A manifest's bytes, which list the arrays of one version; see docs/store-format.md."""

import hashlib
import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Any

import msgspec

from skerry.io.store.format.labels import Labels
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import FORMAT, ITEM_SIZES, Digest, TooNew, check_array
from skerry.units import MiB

PART = 4 * MiB  # A manifest is sent and kept in parts, so that no message limits its length.
# Each has the field of an array that uses it.
_FEATURES = {"sharding": "inner", "blosc": "codec", "times": "times"}
_LABELS = "labels"  # the feature of a version that has them


class _Array(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The fields that `Saved` has too mean the same, and are checked there."""

    label: str | None
    member: Annotated[str, msgspec.Meta(pattern=r"^\w[\w.%-]*\Z")]  # its name in the Zarr group
    shape: tuple[int, ...]
    dtype: str
    chunk: tuple[int, ...]
    block: tuple[int, ...]
    homes: tuple[tuple[Annotated[int, msgspec.Meta(ge=0)], ...], ...]  # indices into `disks`
    marks: str
    cuts: Any = None
    inner: tuple[int, ...] | None = None
    codec: Any = None
    sizes: tuple[int, ...] = ()
    times: str | None = None


class _Head(msgspec.Struct):
    format: int
    features: list[str]  # what a reader must know, beyond files that are each one bare chunk


class _Manifest(_Head, forbid_unknown_fields=True, omit_defaults=True):
    store: str
    version: str
    copies: int
    disks: list[str]
    arrays: list[_Array]
    labels: Labels | None = None


class _Labelled(msgspec.Struct):
    labels: Labels | None = None


def encode(
    store: str,
    folder: str,
    copies: int,
    arrays: Mapping[str | None, Saved],
    labels: Labels | None = None,
) -> bytes:
    disks = sorted({disk for saved in arrays.values() for homes in saved.homes for disk in homes})
    numbers = {disk: number for number, disk in enumerate(disks)}

    def entry(label: str | None, x: Saved) -> _Array:
        homes = tuple(tuple(numbers[disk] for disk in homes) for homes in x.homes)
        member = x.folder.rpartition("/")[2]
        later = x.marks, x.cuts, x.inner, x.codec, x.sizes, x.times
        return _Array(label, member, x.shape, x.dtype, x.chunk, x.block, homes, *later)

    entries = [entry(label, saved) for label, saved in arrays.items()]
    used = [k for k, x in _FEATURES.items() if any(getattr(y, x) is not None for y in entries)]
    used += [_LABELS] if labels else []
    manifest = _Manifest(FORMAT, used, store, folder, copies, disks, entries, labels)
    return msgspec.json.encode(manifest)


def decode(text: bytes, folder: str) -> dict[str | None, Saved]:
    """Anybody may have written it. Raises `ValueError` if no save could have."""
    try:
        for feature in msgspec.json.decode(text, type=_Head).features:
            if feature not in (*_FEATURES, _LABELS):
                raise TooNew(f"the feature {feature[:40]!r}")
        manifest = msgspec.json.decode(text, type=_Manifest)
        if manifest.version != folder:
            raise ValueError("it is another version's")
        arrays = {x.label: _saved(x, folder, manifest.disks) for x in manifest.arrays}
        if manifest.labels:
            manifest.labels.check(arrays)
        return arrays
    except (msgspec.MsgspecError, IndexError, RecursionError) as error:
        raise ValueError(str(error)) from None


def labels_in(text: bytes) -> Labels | None:
    """Return the labels in a manifest that `decode` has accepted."""
    return msgspec.json.decode(text, type=_Labelled).labels


def _saved(x: _Array, folder: str, disks: Sequence[str]) -> Saved:
    homes = [[disks[number] for number in homes] for homes in x.homes]
    array = f"{folder}/{x.member}", x.shape, x.dtype, ITEM_SIZES.get(x.dtype, 0)
    later = x.marks, x.cuts, x.inner, x.codec, x.sizes, x.times
    check_array(saved := msgspec.convert((*array, x.chunk, x.block, homes, *later), Saved))
    if len(saved.marks) < math.prod(saved.grid):  # So its length bounds the cost of its repair.
        raise ValueError("some chunks have no mark")
    return saved


def digest_of(text: bytes) -> Digest:
    return Digest(len(text), hashlib.sha256(text).hexdigest())


def parts_of(text: bytes) -> list[bytes]:
    return [text[start : start + PART] for start in range(0, len(text), PART)]


def count_parts(digest: Digest) -> int:
    return -(-digest.size // PART)
