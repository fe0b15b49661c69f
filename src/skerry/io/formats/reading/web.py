"""What a web server says with each of its answers, which fsspec throws away.

A second request may be answered by another cache or mirror. So a version is taken from the answer
that has the bytes, which must also be the ones that were asked for.
"""

import asyncio
import contextlib
import re
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.reading import timeouts
from skerry.system.threads import attended
from skerry.system.watchdog import Watchdog

_WHOLE, _PART = 200, 206
_BUSY = 408, 425, 429, 500, 502, 503, 504


def is_client(fs: Any) -> bool:
    """Whether one of fsspec's file systems is its client for HTTP."""
    return "http" in np.ravel(fs.protocol) and hasattr(fs, "set_session")


def listening(options: Mapping[str, Any], note: Callable[[int], object]) -> dict[str, Any]:
    """These options for aiohttp, with others that check each answer and `note` its version."""
    waits = WeakKeyDictionary[Any, float]()  # fsspec tries a request again within the same task.

    async def hear(answer: Any) -> None:
        if answer.status in (_WHOLE, _PART):
            waits.pop(asyncio.current_task(), None)
            if (size := await _size_of_file(answer)) is not None:
                marks = {name: answer.headers.get(name) for name in versions.HEADERS}
                with contextlib.suppress(versions.NoVersion):
                    note(versions.in_entry({"size": size, **marks}))
        elif answer.ok:
            raise StoreError(f"{_name(answer)} was answered with status {answer.status}")
        elif answer.status in _BUSY and (wait := _wait_asked_by(answer)):
            task = asyncio.current_task()
            waits[task] = waits.get(task, 0) + wait
            if waits[task] > timeouts.PATIENCE:
                raise StoreError(f"the server of {_name(answer)} is busy; try again in {wait:g} s")

    # fsspec asks about a file in this encoding, and a cache has another version for each.
    headers = {**options.get("headers", {}), "Accept-Encoding": "identity"}
    return {**options, "headers": headers, "raise_for_status": hear}


def _wait_asked_by(answer: Any) -> float:
    """Newer releases of fsspec wait for as many seconds as they are told to, and ignore a date."""
    with contextlib.suppress(ValueError):
        return max(0, float(answer.headers.get("Retry-After", 0)))
    return 0


async def _size_of_file(answer: Any) -> int | None:
    """None if the answer does not tell. Raises unless it has the range that was asked for."""
    asked = re.fullmatch(r"bytes=(\d+)-(\d*)", answer.request_info.headers.get("Range", ""))
    given = re.fullmatch(r"bytes (\d+)-\d+/(\d+)", answer.headers.get("Content-Range", ""))
    if not asked:
        is_plain = answer.headers.get("Content-Encoding", "") in ("", "identity")
        return answer.content_length if is_plain and answer.status == _WHOLE else None
    start, end = int(asked[1]), int(asked[2]) + 1 if asked[2] else np.inf
    if given:
        length = min(end, size := int(given[2])) - start
        if int(given[1]) != start or len(await answer.read()) != length:
            raise StoreError(f"the server of {_name(answer)} gave another range than was asked for")
        return size
    if answer.status == _WHOLE and start and (answer.content_length or np.inf) > end - start:
        raise StoreError(
            f"the server of {_name(answer)} ignores requests for a range of a file; copy the data "
            f"from there, or serve it by one that does not"
        )
    return None


def _name(answer: Any) -> str:
    return str(answer.url.with_query(None).with_user(None))  # Either may be a secret.


@contextlib.contextmanager
def heard(file: Any, found: set[int] | None = None, afresh: bool = False) -> Iterator[None]:
    """For a block that reads a file object. If that is a remote one of fsspec's, the length of each
    answer is checked, which h5py does not do. `found` gains the versions that come with them.
    With `afresh`, the blocks that it has already are dropped, as nobody heard theirs."""
    spec = sys.modules.get("fsspec.spec")
    is_remote = spec and isinstance(file, spec.AbstractBufferedFile)
    cache: Any = getattr(file, "cache", None) if is_remote else None
    if not getattr(cache, "fetcher", None):
        yield
        return
    if afresh := afresh and hasattr(file, "async_fetch_range"):
        cache = file.cache = type(cache)(cache.blocksize, cache.fetcher, cache.size)
    note = (set[int]() if found is None else found).add
    own = cache.fetcher
    fetch = _fetcher_of(file, note) if hasattr(file, "async_fetch_range") else own
    loop = getattr(file.fs, "loop", None)

    def checked(start: int, end: int) -> Any:
        try:
            stored = _while_turning(loop, partial(fetch, start, end)) if loop else fetch(start, end)
        except TimeoutError as error:
            raise StoreError(f"{file.path} has not answered in time") from error
        if file.size and len(stored) < min(end, file.size) - start:
            raise versions.Changed(f"{file.path} is cut short, or has changed since it was opened")
        return stored

    cache.fetcher = checked
    try:
        if afresh:  # Only from its start can a file be had of a server that ignores ranges.
            cache._fetch(0, 1)
        yield
    finally:
        cache.fetcher = own


def _fetcher_of(file: Any, note: Callable[[int], object]) -> Any:
    """A thread that waits within h5py has its lock, and cannot be left behind. So the request
    itself is given up, unless the script has chosen a limit."""
    import aiohttp

    options, system = listening(file.kwargs, note), file.fs
    if "timeout" not in options | file.fs.client_kwargs:
        patience = timeouts.PATIENCE
        options["timeout"] = aiohttp.ClientTimeout(sock_connect=patience, sock_read=patience)
        # Newer releases of fsspec would wait that long three more times. A copy() is the same one.
        brief = aiohttp.ClientOSError, aiohttp.ClientPayloadError, aiohttp.ServerDisconnectedError
        vars(system := object.__new__(type(file.fs))).update(vars(file.fs))
        system.retry_exceptions = vars(system).get("retry_exceptions") or brief
    options |= {"size": file.size, "loop": file.loop, "cache_type": "none"}
    clone = type(file)(system, file.url, file.session, **options)
    return clone._fetch_range


def _while_turning(loop: asyncio.AbstractEventLoop, request: Callable[[], Any]) -> Any:
    """If the loop's thread collects one of h5py's objects, it waits for the lock that ours holds.
    It then keeps no time limit of its own."""
    watchdog, signs = Watchdog(timeouts.PATIENCE), list[bool]()

    def poll() -> None:
        if watchdog.expired(alive=bool(signs)):
            raise TimeoutError("fsspec's thread has stopped")
        signs.clear()
        loop.call_soon_threadsafe(signs.append, True)

    return attended(request, poll)
