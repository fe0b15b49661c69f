"""The files that a user's function has read, so that a later read can tell if one has changed.

Repeating a block shows only the changes that matter to that block. Python's audit events show the
files that are opened through Python. If the kernel says that the function keeps reading, some
blocks are also rehearsed, which shows those that are read in C.
"""

import contextlib
import functools
import hashlib
import os
import stat
import sys
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from skerry.ops.shipping import rehearsals
from skerry.ops.shipping.rehearsals import Act, Call, Verdict
from skerry.units import MiB

_MOST_APPLICATIONS, _MOST_FILES = 256, 256
_MOST_DIGESTED = MiB  # A larger file is known by its size and its time alone.
_PATIENCE, _LONGEST = 1, 10  # seconds, of a rehearsal
_REHEARSED_CALLS, _FOLLOWING = (2, 8, 64, 512), 4  # and so many after one that shows a new file
_NOT_DATA = ".py", ".pyc", ".nbi", ".nbc"  # Code is compared as it is sent. Numba caches it.
_MACHINES_OWN = "/proc/", "/sys/", "/dev/", "/etc/"


class _Stamp(NamedTuple):
    size: int
    time: int
    digest: bytes


# By application and path. A file that the function has ever written has no stamp, as it is a log or
# a cache, which the function changes on other workers too.
_stamps: OrderedDict[bytes, dict[str, _Stamp | None]] = OrderedDict()
# By application: how many of its calls have read anything, and up to which they are rehearsed.
_reading_calls: dict[bytes, tuple[int, int]] = {}
_opened: dict[int, dict[str, bool]] = {}  # by the thread that is watched: were they only read?


def is_watched(application: bytes) -> bool:
    return application in _stamps


@contextlib.contextmanager
def watching(application: bytes, again: Callable[[], object]) -> Iterator[None]:
    """Files are stamped afterwards, as the function may have had another program write them.
    `again` calls the function once more."""
    _listen()
    reads = _count_of_reads()
    _opened[threading.get_ident()] = opened = dict[str, bool]()
    try:
        yield
    finally:
        _opened.pop(threading.get_ident(), None)
    stamps = _stamps.setdefault(application, {})
    if _count_of_reads() > reads + 1:
        calls, last_due = _reading_calls.get(application, (0, 0))
        calls += 1
        # The first call may only have imported something. Other blocks may read other files.
        if calls <= last_due or calls in _REHEARSED_CALLS:
            seen = _rehearsed(again)
            is_new = any(os.path.isfile(x) for x in seen.keys() - opened.keys() - stamps.keys())
            last_due = calls + _FOLLOWING if is_new and len(stamps) < _MOST_FILES else last_due
            opened = seen | opened
        _reading_calls[application] = calls, last_due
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
        _reading_calls.pop(_stamps.popitem(last=False)[0], None)


def _count_of_reads() -> int:
    """This thread's, in any language. Asking is one more."""
    with contextlib.suppress(OSError, IndexError):
        descriptor = os.open("/proc/thread-self/io", os.O_RDONLY)
        try:
            return int(os.read(descriptor, 512).split()[5])
        finally:
            os.close(descriptor)
    return 0


def _rehearsed(run: Callable[[], object]) -> dict[str, bool]:
    """The files that it uses, and whether it only reads them. It is let change none."""
    opened: dict[str, bool] = {}

    def judge(call: Call, _: set[str]) -> Verdict:
        is_read, path = call.act in (Act.OPEN, Act.READ), os.path.normpath(call.path)
        if call.act is Act.RUN:
            return Verdict.STOP
        if path.startswith("/") and _is_data(path):
            opened[path] = opened.get(path, True) and is_read
        is_file = path.startswith("/") and not path.startswith("/dev/null")
        return Verdict.PREVENT if is_file and not is_read else Verdict.ALLOW

    rehearsals.rehearse(run, judge, _PATIENCE, with_reads=True, longest=_LONGEST)
    return opened


def _is_data(path: str) -> bool:
    return not (path.endswith(_NOT_DATA) or path.startswith(_MACHINES_OWN))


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
        if _is_data(path):
            is_written = is_renamed or arguments[2] & (os.O_WRONLY | os.O_RDWR)
            opened[path] = opened.get(path, True) and not is_written
