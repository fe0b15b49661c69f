"""Arrow opens and removes files in C, and dry runs must hear of that."""

import inspect
import os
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
    "pyarrow:create_memory_map",
    "pyarrow:OSFile",
    "pyarrow.csv:CSVWriter",
    always=True,
)
def _open(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    if isinstance(original, type):  # A compiled class has no signature.
        given = dict(zip(("path", "mode"), args, strict=False)) | kwargs
    else:
        given = inspect.signature(original).bind(*args, **kwargs).arguments
    if original.__name__ != "OSFile" or given.get("mode", "r") not in ("r", "rb", "a", "ab"):
        for name in given.keys() & {"sink", "output_file", "where", "source", "path"}:
            report_opening(local_path(given[name]), writes=True)
    return original(*args, **kwargs)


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
