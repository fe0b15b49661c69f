"""The files that a user's function has read, so that a later read can tell if one has changed.

Repeating a block shows only the changes that matter to that block. Python's audit events show all
the files that are opened through Python, but none that are opened in C.
"""

import contextlib
import functools
import hashlib
import os
import stat
import sys
import threading
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from skerry.units import MiB

_MOST_APPLICATIONS, _MOST_FILES = 256, 256
_MOST_DIGESTED = MiB  # A larger file is known by its size and its time alone.
_NOT_DATA = ".py", ".pyc", ".nbi", ".nbc"  # Code is compared as it is sent. Numba caches it.
_MACHINES_OWN = "/proc/", "/sys/", "/dev/", "/etc/"


class _Stamp(NamedTuple):
    size: int
    time: int
    digest: bytes


# By application and path. A file that the function has ever written has no stamp, as it is a log or
# a cache, which the function changes on other workers too.
_stamps: OrderedDict[bytes, dict[str, _Stamp | None]] = OrderedDict()
_opened: dict[int, dict[str, bool]] = {}  # by the thread that is watched: were they only read?


def is_watched(application: bytes) -> bool:
    return application in _stamps


@contextlib.contextmanager
def watching(application: bytes) -> Iterator[None]:
    """Files are stamped afterwards, as the function may have had another program write them."""
    _listen()
    _opened[threading.get_ident()] = opened = dict[str, bool]()
    try:
        yield
    finally:
        _opened.pop(threading.get_ident(), None)
    stamps = _stamps.setdefault(application, {})
    for path, is_only_read in opened.items():
        if path in stamps and not stamps[path]:
            continue
        earlier = stamps.pop(path, None)
        if not is_only_read:
            if os.path.exists(path):  # Temporary files come and go without end.
                stamps[path] = None
                for unstamped in [x for x in stamps if not stamps[x]][:-_MOST_FILES]:
                    del stamps[unstamped]
        elif sum(map(bool, stamps.values())) < _MOST_FILES and (stamp := _stamp_of(path, earlier)):
            stamps[path] = stamp
    if len(_stamps) > _MOST_APPLICATIONS:
        _stamps.popitem(last=False)


def require_unchanged(application: bytes) -> None:
    for path, then in _stamps.get(application, {}).items():
        if not then:
            continue
        now = _stamp_of(path, None) or then  # The function itself will miss one that has gone.
        if now.digest != then.digest or (not now.digest and now != then):
            raise RuntimeError(
                f"a function has read {path}, which has changed since, so it could give two "
                f"different results for the same data. Apply it again, or call persist() on its "
                f"result before any read"
            )


def _stamp_of(path: str, earlier: _Stamp | None) -> _Stamp | None:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        if not stat.S_ISREG(status.st_mode):
            return None
        stamp = _Stamp(status.st_size, status.st_mtime_ns, b"")
        if stamp.size > _MOST_DIGESTED:
            return stamp
        if earlier and earlier[:2] == stamp[:2]:
            return earlier
        with open(path, "rb") as file:
            return stamp._replace(digest=hashlib.sha256(file.read()).digest())
    return None


@functools.cache
def _listen() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: Sequence[Any]) -> None:
    if event not in ("open", "os.rename") or (opened := _opened.get(threading.get_ident())) is None:
        return
    is_renamed = event == "os.rename"
    with contextlib.suppress(TypeError, OSError):  # It may be a descriptor.
        path = os.path.abspath(os.fsdecode(arguments[1 if is_renamed else 0]))
        if not (path.endswith(_NOT_DATA) or path.startswith(_MACHINES_OWN)):
            is_written = is_renamed or arguments[2] & (os.O_WRONLY | os.O_RDWR)
            opened[path] = opened.get(path, True) and not is_written
