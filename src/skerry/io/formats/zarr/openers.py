"""Opening a path or a URL as a Zarr store, and describing the arrays in it."""

import base64
import contextlib
import os
import struct
import zipfile
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

from skerry.io.formats.base import File, NoSuchVariable, opening
from skerry.io.formats.reading.packing import unpacking
from skerry.io.formats.writing.folders import NEW, OLD
from skerry.io.formats.zarr.store_calls import sync
from skerry.io.formats.zarr.stores import is_cached_by_fsspec, local_root, portable_store
from skerry.system import nfs

Options = Mapping[str, Any] | None
# By default obstore gives a whole download 30 s, however steadily it arrives.
_TIMEOUTS = {"timeout": "24h", "read_timeout": "30s"}
_OBJECT_STORES = ("s3://", "gs://", "az://", "abfs://")


def open_zarr(
    where: Any,
    variable: str | None,
    decode: bool,
    options: Options,
    file_of: Callable[[Any], File],
) -> File | dict[str, File]:
    """`file_of` chooses the reader for each array."""
    import zarr

    def describe(array: Any) -> File:
        file = file_of(array)
        if decode:
            file.dtype, file.decoders = unpacking(file.dtype, _attributes(array))
        return file

    if isinstance(where, (str, os.PathLike)):
        nfs.revalidate(os.path.join(os.path.expanduser(where), variable or ""))
    store = store_at(where, options, read_only=True)
    store = portable_store(store) if is_cached_by_fsspec(store) else store  # as workers read it
    with opening(where), _with_word_of_a_copy(store, variable):
        node: Any = where
        if not isinstance(where, (zarr.Array, zarr.Group)):
            node = zarr.open(store, mode="r")
        if variable is not None:
            names = isinstance(node, zarr.Group)
            if not names or variable not in node:
                has = ", ".join(sorted(node.keys())) if names else "one array and no variables"
                raise NoSuchVariable(f"{where} has no {variable!r}; it has {has}")
            node = node[variable]
        if isinstance(node, zarr.Array):
            return describe(node)
        return {name: describe(array) for name, array in sorted(node.arrays())}


@contextlib.contextmanager
def _with_word_of_a_copy(store: Any, variable: str | None) -> Iterator[None]:
    """A node that is absent may be one whose replacement was cut off."""
    try:
        yield
    except (FileNotFoundError, NoSuchVariable) as error:
        with contextlib.suppress(Exception):
            for folder in dict.fromkeys(["", variable or ""]):
                path = os.path.join(str(local_root(store)), folder)
                if copies := [x for x in sorted(os.listdir(path)) if x.startswith((NEW, OLD))]:
                    error.add_note(f"A write to {path} was cut off; see {', '.join(copies)} there")
        raise


def store_at(where: Any, options: Options, *, read_only: bool) -> Any:
    """A path or a URL as a Zarr store. A URL's credentials are found once, by the driver."""
    from zarr.storage import FsspecStore, LocalStore, ObjectStore, ZipStore

    if not isinstance(where, (str, os.PathLike)):
        return where
    where = os.fspath(where).removeprefix("file://")
    if where.startswith(_OBJECT_STORES):
        from obstore.store import from_url

        url = where.replace("#", "%23").replace("?", "%3F")  # they are parts of a name here
        given = _with_environment(url, options)
        given["client_options"] = _TIMEOUTS | (given.get("client_options") or {})
        return ObjectStore(from_url(url, **given), read_only=read_only)
    if "://" in where and "cache::" in where:
        # Each thread has a cache of its own, and zarr opens a URL on the thread of its loop.
        async def opened() -> Any:
            return FsspecStore.from_url(where, dict(options or {}), read_only)

        return sync(opened())
    if "://" in where:
        return FsspecStore.from_url(where, dict(options or {}), read_only)
    if read_only and os.path.isfile(where):
        with opening(where), zipfile.ZipFile(where) as archive:  # which would believe any size
            if sum(own.compress_size for own in archive.infolist()) > os.path.getsize(where):
                raise ValueError("its members are larger than it is")
        return ZipStore(Path(where).absolute())
    path = Path(where).expanduser().absolute()
    if ".." in path.parts:  # after a link, that is not the folder that the text suggests
        last = len(path.parts) - path.parts[::-1].index("..")
        path = Path(os.path.realpath(Path(*path.parts[:last])), *path.parts[last:])
    return LocalStore(path, read_only=read_only)


# Those that mean the same on any machine. Of two variables for one option, the later here counts.
_S3_OPTIONS = (
    *("access_key_id", "secret_access_key", "session_token", "skip_signature", "request_payer"),
    *("region", "default_region", "endpoint", "virtual_hosted_style_request", "unsigned_payload"),
    *("server_side_encryption", "sse_kms_key_id", "sse_customer_key_base64", "checksum_algorithm"),
)
_S3_SYNONYMS = {"endpoint_url": "endpoint", "endpoint_url_s3": "endpoint"}


def _with_environment(url: str, options: Options) -> dict[str, Any]:
    """Workers on other machines do not have the analyst's environment."""
    if not url.startswith("s3://") or "config" in (options or {}):
        return dict(options or {})
    given = {_s3_option(name): value for name, value in (options or {}).items()}
    variables = [f"AWS_{name.upper()}" for name in (*_S3_OPTIONS, *_S3_SYNONYMS)]
    given = {_s3_option(x): os.environ[x] for x in variables if os.environ.get(x)} | given
    if given.get("endpoint", "").startswith("http://"):
        given["client_options"] = {"allow_http": True, **given.get("client_options", {})}
    return given


def _s3_option(spelling: str) -> str:
    """obstore takes an option under several names, but refuses to be given it twice."""
    name = spelling.lower().removeprefix("aws_")
    return _S3_SYNONYMS.get(name, name if name in _S3_OPTIONS else spelling)


def _attributes(array: Any) -> dict[str, Any]:
    """xarray keeps the fill value in the array's metadata in Zarr 2, and in base 64 in Zarr 3."""
    found = dict(array.attrs)
    if "_ARRAY_DIMENSIONS" in found and array.metadata.zarr_format == 2:
        found.setdefault("_FillValue", array.fill_value)
    if isinstance(fill := found.get("_FillValue"), str) and array.dtype.kind == "f":
        packed = len(fill) == 12 and fill.endswith("=")
        found["_FillValue"] = struct.unpack("<d", base64.b64decode(fill)) if packed else float(fill)
    return found
