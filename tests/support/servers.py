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


class LazyReferences(LazyReferenceMapper):
    """Kerchunk's references in Parquet. Given their folder, fsspec would need fastparquet."""

    def __init__(self, root):
        super().__init__(root, engine="pyarrow")

    def __reduce__(self):
        return type(self), (self.root,)
