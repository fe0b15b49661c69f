"""A manifest's bytes, which list the arrays of one version; see docs/store-format.md."""

import hashlib
import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Any

import msgspec

from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import FORMAT, ITEM_SIZES, Digest, TooNew, check_array
from skerry.units import MiB

PART = 4 * MiB  # A manifest is sent and kept in parts, so that no message limits its length.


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


class _Head(msgspec.Struct):
    format: int
    # What a reader must know beyond the plain layout, such as "sharding". This one knows of none.
    features: list[str]


class _Manifest(_Head, forbid_unknown_fields=True):
    store: str
    version: str
    copies: int
    disks: list[str]
    arrays: list[_Array]


def encode(store: str, folder: str, copies: int, arrays: Mapping[str | None, Saved]) -> bytes:
    disks = sorted({disk for saved in arrays.values() for homes in saved.homes for disk in homes})
    numbers = {disk: number for number, disk in enumerate(disks)}

    def entry(label: str | None, x: Saved) -> _Array:
        homes = tuple(tuple(numbers[disk] for disk in homes) for homes in x.homes)
        member = x.folder.rpartition("/")[2]
        return _Array(label, member, x.shape, x.dtype, x.chunk, x.block, homes, x.marks, x.cuts)

    entries = [entry(label, saved) for label, saved in arrays.items()]
    return msgspec.json.encode(_Manifest(FORMAT, [], store, folder, copies, disks, entries))


def decode(text: bytes, folder: str) -> dict[str | None, Saved]:
    """Anybody may have written it. Raises `ValueError` if no save could have."""
    try:
        if features := msgspec.json.decode(text, type=_Head).features:
            raise TooNew(f"the feature {features[0][:40]!r}")
        manifest = msgspec.json.decode(text, type=_Manifest)
        if manifest.version != folder:
            raise ValueError("it is another version's")
        return {x.label: _saved(x, folder, manifest.disks) for x in manifest.arrays}
    except (msgspec.MsgspecError, IndexError, RecursionError) as error:
        raise ValueError(str(error)) from None


def _saved(x: _Array, folder: str, disks: Sequence[str]) -> Saved:
    homes = [[disks[number] for number in homes] for homes in x.homes]
    array = f"{folder}/{x.member}", x.shape, x.dtype, ITEM_SIZES.get(x.dtype, 0)
    check_array(saved := msgspec.convert((*array, x.chunk, x.block, homes, x.marks, x.cuts), Saved))
    if len(saved.marks) < math.prod(saved.grid):  # So its length bounds the cost of its repair.
        raise ValueError("some chunks have no mark")
    return saved


def digest_of(text: bytes) -> Digest:
    return Digest(len(text), hashlib.sha256(text).hexdigest())


def parts_of(text: bytes) -> list[bytes]:
    return [text[start : start + PART] for start in range(0, len(text), PART)]


def count_parts(digest: Digest) -> int:
    return -(-digest.size // PART)
