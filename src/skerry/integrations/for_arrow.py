"""Arrow opens and removes files in C, and dry runs must hear of that."""

import inspect
import os
import sys
from pathlib import Path
from typing import Any

from skerry.integrations.wrapping import Function, report_opening, wraps


def local_path(where: Any, filesystem: Any = None) -> str | None:
    """The path on this machine that Arrow takes these for, if it is one."""
    from pyarrow import fs

    if not isinstance(where, (str, bytes, os.PathLike)):
        return None
    path = os.fsdecode(where)
    if isinstance(filesystem, str) and filesystem.startswith("file:"):
        return local_path(f"{filesystem}/{path}")
    if isinstance(filesystem, fs.SubTreeFileSystem):
        return local_path(filesystem.base_path + path, filesystem.base_fs)
    if not (filesystem is None or type(filesystem).__name__ == "LocalFileSystem"):  # or fsspec's
        return None
    return fs.FileSystem.from_uri(path)[1] if path.startswith("file:") else os.path.expanduser(path)


@wraps(
    "pyarrow.ipc:RecordBatchFileWriter.__init__",
    "pyarrow.ipc:RecordBatchStreamWriter.__init__",
    "pyarrow.csv:write_csv",
    "pyarrow.orc:ORCWriter.__init__",
    "pyarrow:output_stream",
    "pyarrow:MemoryMappedFile.create",
    "pyarrow:MemoryMappedFile._open",
    "pyarrow:Message.serialize_to",
    "pyarrow._parquet:FileMetaData.write_metadata_file",
    "pyarrow:CompressedOutputStream",
    "pyarrow:OSFile",
    "pyarrow.csv:CSVWriter",
    always=True,
)
def _open(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    if isinstance(original, type):  # A compiled class has no signature.
        given = dict(zip(("path", "mode"), args, strict=False)) | kwargs
    else:
        given = inspect.signature(original).bind(*args, **kwargs).arguments
    has_mode = original.__name__ in ("OSFile", "_open")
    if not has_mode or given.get("mode", "r") not in ("r", "rb", "a", "ab"):
        for name in given.keys() & {"sink", "output_file", "where", "source", "path", "stream"}:
            report_opening(local_path(given[name]), writes=True)
    return original(*args, **kwargs)


@wraps(
    "pyarrow.fs:FileSystem.open_output_stream",
    "pyarrow.fs:FileSystem.open_append_stream",
    "pyarrow.fs:FileSystem.copy_file",
    "pyarrow.fs:FileSystem.move",
    "pyarrow.fs:FileSystem.create_dir",
    "pyarrow.fs:FileSystem.delete_file",
    "pyarrow.fs:FileSystem.delete_dir",
    "pyarrow.fs:FileSystem.delete_dir_contents",
    always=True,
)
def _change(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    given = inspect.signature(original).bind(*args, **kwargs).arguments
    if path := local_path(given.get("path", given.get("dest")), given["self"]):
        match original.__name__:
            case "open_output_stream" | "copy_file":
                report_opening(path, writes=True)
            case "open_append_stream":
                sys.audit("open", path, None, os.O_WRONLY | os.O_APPEND)
            case "move":
                sys.audit("os.rename", local_path(given["src"], given["self"]), path, -1, -1)
            case "create_dir":
                for folder in Path(path), *Path(path).parents:
                    sys.audit("os.mkdir", folder, 0o777, -1)
            case "delete_dir_contents":
                for entry in Path(path).glob("*"):
                    sys.audit("os.remove", entry, -1)
            case _:
                sys.audit("os.remove", path, -1)
    return original(*args, **kwargs)


@wraps("pyarrow.fs:_copy_files", "pyarrow.fs:_copy_files_selector", always=True)
def _copy(original: Function, /, *args: Any) -> None:
    source_system, source, system, target = args[:4]
    targets = [target]
    if original.__name__ == "_copy_files_selector":
        entries = source_system.get_file_info(source) if local_path(target, system) else ()
        targets += (f"{target}/{os.path.relpath(x.path, source.base_dir or '.')}" for x in entries)
    for path in targets:
        report_opening(local_path(path, system), writes=True)
    original(*args)


@wraps("pyarrow.feather:write_feather", always=True, in_place=True)
def _write_feather(original: Function, df: Any, dest: Any, *args: Any, **kwargs: Any) -> None:
    report_opening(local_path(dest), writes=True)
    original(df, dest, *args, **kwargs)


@wraps("pyarrow.dataset:write_dataset", always=True, in_place=True)
def _write_dataset(original: Function, data: Any, base_dir: Any, **kwargs: Any) -> None:
    """Only the data says which partitions are written, so any may be."""
    folder = local_path(base_dir, kwargs.get("filesystem"))
    behaviour = kwargs.get("existing_data_behavior", "error")
    report_opening(folder, writes=True)
    if folder and behaviour != "error":
        names = (kwargs.get("basename_template") or "part-{i}.*").replace("{i}", "*")
        for path in Path(folder).rglob("*" if behaviour == "delete_matching" else names):
            report_opening(path, writes=True)
    original(data, base_dir, **kwargs)
