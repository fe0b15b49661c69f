"""The time by the clock that dates a bucket's objects, which need not agree with ours."""

import contextlib
import email.utils
import posixpath
import re
import time
import urllib.request
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.io.formats.versions import SECOND
from skerry.io.formats.zarr import stores

_PATIENCE, _MOST_READINGS = 5.0, 12  # The first is in seconds.
_ABSENT = "skerry-clock/absent"


def date_now(store: Any) -> int:
    """Return a date that no earlier change to a bucket exceeds, and every later one will.
    Return 0 if its clock cannot be read."""
    with contextlib.suppress(Exception):  # Each client has errors of its own.
        return _of_bucket(stores.FileVersions(store))
    return 0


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
    client = inner.store.store
    return address_of(client)[0], (client.client_options or {}).get("proxy_url")


def address_of(client: Any) -> tuple[str, str]:
    """Return the server that a client of obstore's uses, and the path of its bucket there."""
    said = ""
    try:
        client.head(_ABSENT)
    except Exception as error:  # obstore tells the address nowhere else.
        said = str(error)
    server, path = re.findall(r"Error performing HEAD (https?://[^/\s]+)(\S*)", said)[0]
    key = posixpath.join(client.prefix or "", _ABSENT)
    return server, path.rsplit("/", key.count("/") + 1)[0]


def _before_next_tick(read: Callable[[], int]) -> int:
    first = read()
    for _ in range(_MOST_READINGS):
        time.sleep(0.25)
        if (now := read()) > first:
            return now - 1
    return 0
