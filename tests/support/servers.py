"""Stand-ins for what fsspec makes of remote files, which workers can import."""

import os
import uuid
from datetime import UTC, datetime
from pathlib import Path

from fsspec import AbstractFileSystem
from fsspec.implementations.reference import LazyReferenceMapper


class Server(AbstractFileSystem):
    """It serves local files, and tells of each only its size and perhaps one `header`."""

    cachable = False

    def __init__(self, header=None, is_steady=True):
        super().__init__()
        self.header, self.is_steady = header, is_steady

    def info(self, path, **_):
        status = os.stat(path)
        mark = str(status.st_mtime_ns if self.is_steady else uuid.uuid4())
        entry = {"name": path, "type": "file", "size": status.st_size}
        return entry | ({self.header: mark} if self.header else {})

    def cat_file(self, path, start=None, end=None, **_):
        return Path(path).read_bytes()[start:end]


class WholeSeconds(Server):
    """Its `header` is "mtime", as over SFTP, or "modify", as over FTP, which may count only
    "minutes"."""

    def info(self, path, **_):
        date = datetime.fromtimestamp(int(os.stat(path).st_mtime), UTC)
        text = f"{date:%b %d %H:%M}" if self.header == "minutes" else f"{date:%Y%m%d%H%M%S}"
        marks = {"mtime": date} if self.header == "mtime" else {"modify": text}
        return super().info(path) | marks


class Listed(Server):
    """As over FTP, it describes a file from its folder's listing, which it keeps."""

    root_marker, cachable = "/", True

    def ls(self, path, detail=True, **_):
        if (entries := self.dircache.get(path)) is None:
            found = [(Server.info(self, str(x)), x.is_dir()) for x in Path(path).iterdir()]
            entries = [x | {"type": "directory"} if is_folder else x for x, is_folder in found]
            self.dircache[path] = entries
        return entries if detail else [x["name"] for x in entries]

    def info(self, path, **_):
        for entry in self.ls(self._parent(path)):
            if entry["name"] == path:
                return entry
        raise FileNotFoundError(path)

    def invalidate_cache(self, path=None):
        self.dircache.pop(path, None) if path else self.dircache.clear()


class LazyReferences(LazyReferenceMapper):
    """Kerchunk's references in Parquet. Given their folder, fsspec would need fastparquet."""

    def __init__(self, root):
        super().__init__(root, engine="pyarrow")

    def __reduce__(self):
        return type(self), (self.root,)
