"""A look may not write to remote storage through the usual clients, as that could not be undone."""

import contextlib
import re
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

from skerry.driver.look_files import beneath_arrows, refusal

_NEAR = {"file", "local", "memory"}  # protocols
_STORES_CHANGES = "set", "set_if_not_exists", "delete", "delete_dir", "clear"
_FILE_SYSTEMS_CHANGES = {
    *("_rm", "_rm_file", "_rmdir", "_mv_file", "_copy", "_cp_file", "_touch"),
    *("_pipe", "_pipe_file", "_put", "_put_file"),
}
_OBSTORES_CHANGES = "put", "delete", "copy", "rename", "open_writer"
# Those of fsspec's remote file systems that are not asynchronous, and so share no way of calling.
BLOCKING_SYSTEMS = [
    ("fsspec.implementations.ftp", "FTPFileSystem"),
    ("fsspec.implementations.sftp", "SFTPFileSystem"),
    ("fsspec.implementations.smb", "SMBFileSystem"),
    ("fsspec.implementations.webhdfs", "WebHDFS"),
    ("fsspec.implementations.arrow", "ArrowFSWrapper"),
]
_BLOCKING_CHANGES = "rm", "_rm", "rm_file", "rmdir", "mv", "copy", "cp_file", "put", "put_file"
_ARROWS_NEAR = "LocalFileSystem", "MemoryFileSystem", "_MockFileSystem"
_is_allowed: ContextVar[bool] = ContextVar("is_allowed", default=False)


@contextlib.contextmanager
def allowed() -> Iterator[None]:
    """For a write that is known to destroy nothing."""
    token = _is_allowed.set(True)
    try:
        yield
    finally:
        _is_allowed.reset(token)


def is_allowed() -> bool:
    return _is_allowed.get()


def _check(system: Any, place: object) -> None:
    """`system` is one of fsspec's or obstore's. Those that only pass work on have no say."""
    system = getattr(system, "sync_fs", None) or getattr(system, "fs", None) or system
    protocols = getattr(system, "protocol", type(system).__name__.removesuffix("Store").lower())
    is_remote = _NEAR.isdisjoint([protocols] if isinstance(protocols, str) else protocols)
    if is_remote and not _is_allowed.get():
        raise refusal(str(place))


def _check_store(store: Any, /, *args: Any, **kwargs: Any) -> None:
    _check(store.fs if hasattr(store, "fs") else store.store, store)


def _check_call(loop: Any, func: Any, *args: Any, **kwargs: Any) -> None:
    if getattr(func, "__name__", None) in _FILE_SYSTEMS_CHANGES and hasattr(func, "__self__"):
        _check(func.__self__, args[0] if args else func.__self__)


def _check_file(file: Any, fs: Any, path: Any, mode: str = "rb", *args: Any, **kw: Any) -> None:
    if "r" not in mode:
        _check(fs, path)


def _check_blocking(system: Any, *args: Any, **kwargs: Any) -> None:
    place = args[0] if args else system
    if type(getattr(system, "fs", None)).__module__.startswith("pyarrow."):
        check_arrow(system.fs, place)
    else:
        _check(system, place)


def _check_opening(system: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> None:
    if "r" not in mode or "+" in mode:
        _check_blocking(system, path)


def check_arrow(system: Any, place: object) -> None:
    """Arrow has clients of its own, and calls Python's on threads that belong to no look. So it is
    refused any file system but the plain local one, which `look_files` guards, or one in memory."""
    system, beneath = beneath_arrows(system, place)
    if system is None:
        url = re.match(r"([\w+.-]+)://", beneath) if isinstance(beneath, str) else None
        is_harmless = not url or url[1] in ("file", "memory", "fsspec+memory", "mock")
    else:
        is_harmless = type(system).__name__ in _ARROWS_NEAR
    if not (is_harmless or _is_allowed.get()):
        raise refusal(str(place))


def _check_obstore(store: Any, *args: Any, **kwargs: Any) -> None:
    """It is written in Rust, so not even its changes to local files would be seen."""
    if type(store).__name__ != "MemoryStore" and not _is_allowed.get():
        raise refusal(str(store))


def _check_boto(client: Any, operation_name: str, api_params: Any) -> None:
    service = client.meta.service_model
    is_read = operation_name.startswith(("Get", "Head", "List", "Select", "CreateSession"))
    if service.service_name == "s3" and not (is_read or _is_allowed.get()):
        raise refusal(f"s3://{api_params.get('Bucket', '')}/{api_params.get('Key', '')}")


# By module, class and name, each with what is called before it, with the same arguments.
CHECKED: list[tuple[str, str | None, str, Callable[..., None]]] = [
    *(("zarr.storage", "ObjectStore", name, _check_store) for name in _STORES_CHANGES),
    *(("zarr.storage", "FsspecStore", name, _check_store) for name in _STORES_CHANGES),
    *(
        ("obstore", None, x + end, _check_obstore)
        for x in _OBSTORES_CHANGES
        for end in ("", "_async")
    ),
    ("botocore.client", "BaseClient", "_make_api_call", _check_boto),
    ("aiobotocore.client", "AioBaseClient", "_make_api_call", _check_boto),
    *((*kind, name, _check_blocking) for kind in BLOCKING_SYSTEMS for name in _BLOCKING_CHANGES),
    *((*kind, "_open", _check_opening) for kind in BLOCKING_SYSTEMS),
    ("fsspec.asyn", None, "sync", _check_call),
    ("fsspec.spec", "AbstractBufferedFile", "__init__", _check_file),
]
