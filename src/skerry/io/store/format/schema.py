"""What a name's record may hold. Anybody may have written it, so nothing reads it unchecked."""

import json
import math
import re
from typing import Annotated, Any

import msgspec

from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.shards import LONGEST_READ, MOST_CHUNKS

FORMAT = 2  # It is written, and every earlier one is read too.
_LARGEST_ARRAY = 2**63 - 1  # bytes, as in NumPy
ITEM_SIZES = {"bool": 1} | {
    f"{kind}{8 * size}": size
    for kinds, sizes in (("int uint", (1, 2, 4, 8)), ("float", (2, 4, 8)), ("complex", (8, 16)))
    for kind in kinds.split()
    for size in sizes
}
# Zarr's type for the bytes of a dataset's strings.
CHARACTER = {"name": "null_terminated_bytes", "configuration": {"length_bytes": 1}}
_TIMES = re.compile(r"(datetime64|timedelta64)(?:\[([1-9]\d{0,9})?([YMWDh]|[munpfa]?s|m)\])?")


class TooNew(ValueError):
    """It names what a later release has used, and this one cannot read."""

    REMEDY = "it needs a later release of Skerry"


class Digest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a record knows of its manifest."""

    size: Annotated[int, msgspec.Meta(ge=1)]
    sha256: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]

    def as_fields(self) -> dict[str, Any]:
        return {"format": FORMAT, "arrays": msgspec.to_builtins(self)}


_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class Record(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    version: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}-[0-9a-f]{8}\Z")]
    # Format 1 lists the arrays here. It is None if the name has been removed.
    arrays: Digest | list[tuple[str | None, Saved]] | None
    format: int = 1
    owner: str = ""
    readers: list[str] = []
    ticket: str = ""  # a disk adds it for somebody with whom the name is shared
    waited: tuple[_Seconds, _Seconds] | None = None  # a disk takes it out

    @classmethod
    def of(cls, document: Any) -> "Record":
        """Raises `ValueError` for one that no save could have written."""
        match document:
            case {"format": int(number)} if number > FORMAT:
                raise TooNew(f"format {number}")
        try:
            return msgspec.convert(document, cls)
        except (
            msgspec.ValidationError
        ) as error:  # which older releases of msgspec do not count as one
            raise ValueError(str(error)) from None

    def __post_init__(self) -> None:
        for _, saved in self.arrays if isinstance(self.arrays, list) else ():
            check_array(saved)


def check_array(saved: Saved) -> None:
    if ITEM_SIZES.get(saved.dtype) != saved.itemsize:
        raise ValueError(f"no array is saved with the dtype {saved.dtype[:40]!r}")
    if saved.times is not None and not (saved.dtype == "int64" and _TIMES.fullmatch(saved.times)):
        raise ValueError(f"no array is saved with the dtype {saved.times[:40]!r}")
    if math.prod(filter(None, saved.shape)) * saved.itemsize > _LARGEST_ARRAY:
        raise ValueError("an array is larger than any can be")
    sides = zip(saved.shape, saved.chunk, saved.block, strict=True)
    blocks = math.prod(-(-size // (chunk * block)) for size, chunk, block in sides)
    if blocks != len(saved.homes) or saved.grain_bytes > LONGEST_READ // 2:
        raise ValueError("an array's chunks and blocks do not fit its shape")
    if saved.inner is None:
        if saved.codec or saved.sizes:
            raise ValueError("only sharded files are compressed")
        return
    divides = not any(whole % side for whole, side in zip(saved.chunk, saved.inner, strict=True))
    if (
        not divides
        or saved.chunks_in_file > MOST_CHUNKS
        or len(saved.sizes) != math.prod(saved.grid)
    ):
        raise ValueError("an array's inner chunks and sizes do not fit its files")


def name_in_header(header: Any) -> str:
    """The name in a version's `zarr.json`. Raises `ValueError` if it has none."""
    try:
        return str(json.loads(bytes(header))["attributes"]["skerry_name"])
    except (LookupError, TypeError, RecursionError) as error:
        raise ValueError("it is not the metadata of a save") from error


def is_header_of(saved: Saved | None, header: Any) -> bool:
    """Whether a `zarr.json` describes this array or, given None, a group.

    The rest of it differs between releases of Zarr, and its owner may have added attributes.
    """
    try:
        fields = json.loads(bytes(header))
        if saved is None:
            return (fields["zarr_format"], fields["node_type"]) == (3, "group")
        if not _has(fields, _layout(saved)):
            return False
        shape, chunk = fields["shape"], fields["chunk_grid"]["configuration"]["chunk_shape"]
        described = tuple(shape), tuple(chunk), fields["data_type"]
    except (ValueError, LookupError, TypeError, RecursionError):
        return False
    types = [_data_type(saved), *[CHARACTER] * (saved.dtype == "uint8")]
    return any(described == (saved.shape, saved.chunk, x) for x in types)


def _layout(saved: Saved) -> dict[str, Any]:
    """The fields that say where a reader finds each chunk, and how it decodes it."""

    def named(name: str, **settings: Any) -> dict[str, Any]:
        return {"name": name, "configuration": settings} if settings else {"name": name}

    little, checksum = named("bytes", endian="little"), named("crc32c")
    codecs = [little if saved.itemsize > 1 else named("bytes")]
    codecs += [named("blosc"), checksum] if saved.codec else [checksum]
    if saved.inner is not None:
        index = {"index_codecs": [little, checksum], "index_location": "end"}
        codecs = [named("sharding_indexed", chunk_shape=[*saved.inner], codecs=codecs, **index)]
    keys = named("default", separator=".")
    return {"zarr_format": 3, "node_type": "array", "chunk_key_encoding": keys, "codecs": codecs}


def _has(found: Any, wanted: Any) -> bool:
    """Whether they are equal, but for further keys."""
    if isinstance(wanted, dict):
        return all(_has(found[key], x) for key, x in wanted.items())
    if isinstance(wanted, list):
        return len(found) == len(wanted) and all(map(_has, found, wanted))
    return bool(found == wanted)


def _data_type(saved: Saved) -> Any:
    """As Zarr's metadata has it."""
    if not (times := _TIMES.fullmatch(saved.times or "")):
        return saved.dtype
    settings = {"unit": times[3] or "generic", "scale_factor": int(times[2] or 1)}
    return {"name": f"numpy.{times[1]}", "configuration": settings}
