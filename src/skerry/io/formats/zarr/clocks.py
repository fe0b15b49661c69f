"""The time by the clock that dates a Zarr store's files, which need not agree with ours."""

import contextlib
import email.utils
import os
import re
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from skerry.io.formats import versions
from skerry.io.formats.versions import SECOND
from skerry.io.formats.zarr import stores
from skerry.system.linux import is_local

_PATIENCE, _MOST_READINGS = 5.0, 12  # The first is in seconds.
_ABSENT = "skerry-clock/absent"


def date_now(store: Any) -> int:
    """Return a date that no earlier change to a folder or bucket exceeds, and every later one will.
    Return 0 if its clock cannot be read."""
    inner = stores.FileVersions(store)
    with contextlib.suppress(Exception):  # Each client has errors of its own.
        return _of_folder(inner.root) if inner.root else _of_bucket(inner)
    return 0


def _of_folder(root: str) -> int:
    """A file server tells its time only by dating a file, which is made outside the store."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, opened := os.open(root, os.O_PATH))
        status = os.fstat(opened)
        if is_local(opened):
            now = time.time_ns()  # A date with no fraction is of a disk that counts whole seconds.
            versions.let_tick_pass(now if status.st_ctime_ns % SECOND else now - now % SECOND)
            return now
    for folder in ".", os.path.expanduser("~"), *map(str, Path(root).resolve().parents):
        with contextlib.suppress(OSError):
            if os.stat(folder).st_dev == status.st_dev:
                with tempfile.TemporaryFile(prefix=".skerry-", dir=folder) as file:
                    return _before_next_tick(partial(_touched, file.fileno()))
    return 0


def _touched(file: int) -> int:
    os.utime(file)
    return os.fstat(file).st_ctime_ns


def _of_bucket(inner: stores.FileVersions) -> int:
    """Clients do not pass on the `Date` of an answer. So their server is asked about an absent
    name, with no credentials, and a refusal serves as well as anything."""
    url, proxy = _server_of(inner)
    request = urllib.request.Request(f"{url.rstrip('/')}/{_ABSENT}", method="HEAD")
    opener = urllib.request.OpenerDirector()  # which follows no redirection
    opener.add_handler(urllib.request.ProxyHandler(proxy and {"http": proxy, "https": proxy}))
    opener.add_handler(urllib.request.HTTPHandler())
    opener.add_handler(urllib.request.HTTPSHandler())

    def date() -> int:
        with opener.open(request, timeout=_PATIENCE) as answer:
            told = email.utils.parsedate_to_datetime(answer.headers["Date"])
        return int(told.timestamp()) * SECOND

    return _before_next_tick(date)


def _server_of(inner: stores.FileVersions) -> tuple[str, Any]:
    """Return the address that a bucket's client uses, and any proxy that it has been given."""
    if inner.kind == "FsspecStore":
        fs = inner.store.fs
        if "gs" in np.ravel(fs.protocol):
            return fs._location, fs.session_kwargs.get("proxy")
        url, proxies = fs.s3.meta.endpoint_url, fs.s3.meta.config.proxies or {}
        return url, proxies.get(url.partition(":")[0])
    client, said = inner.store.store, ""
    try:
        client.head(_ABSENT)
    except Exception as error:  # obstore tells the address nowhere else.
        said = str(error)
    url = re.findall(r"Error performing HEAD (https?://[^/\s]+)", said)[0]
    return url, (client.client_options or {}).get("proxy_url")


def _before_next_tick(read: Callable[[], int]) -> int:
    first = read()
    for _ in range(_MOST_READINGS):
        time.sleep(0.003 if first % SECOND else 0.25)
        if (now := read()) > first:
            return now - 1
    return 0
