"""The files that a user's function has read, so that a later read can tell if one has changed.

Repeating a block shows only the changes that matter to that block. Python's audit events show the
files that are opened through Python. If the kernel says that the function keeps reading, some
blocks are also rehearsed, which shows those that are read in C. Whether a file is there at all
counts too, if code of the user's that makes no files has looked for it.
"""

import contextlib
import functools
import hashlib
import os
import re
import stat
import sys
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from types import CodeType, FrameType
from typing import Any, NamedTuple, NoReturn

from skerry.ops.shipping import rehearsals
from skerry.ops.shipping.owners import is_users, package_of
from skerry.ops.shipping.rehearsals import Act, Call, Verdict
from skerry.units import MiB

_MOST_APPLICATIONS, _MOST_FILES = 256, 256
_MOST_DIGESTED = MiB  # A larger file is known by its size and its time alone.
_PATIENCE, _LONGEST = 1, 10  # seconds, of a rehearsal
_REHEARSED_CALLS, _FOLLOWING = (2, 8, 64, 512), 4  # and so many after one that shows a new file
_NOT_DATA = ".py", ".pyc", ".nbi", ".nbc"  # Code is compared as it is sent. Numba caches it.
_MACHINES_OWN = "/proc/", "/sys/", "/dev/", "/etc/"
_ASKING = {
    *("socket.connect", "socket.sendto", "socket.sendmsg", "http.client.send", "sqlite3.connect"),
    *("subprocess.Popen", "os.system", "os.posix_spawn", "os.listdir", "os.scandir"),
}
_PASSING_ON = {"os", "genericpath", "posixpath", "pathlib", "glob", "gzip", "numpy"}
_MAKING_FILES = re.compile(
    r"save(z|z_compressed|txt|fig|mat)?|write(_text|_bytes)?|dump|to_(netcdf|zarr|csv|pickle|parquet)"
    r"|tofile|touch|mkdir|makedirs|copyfile|urlretrieve"
)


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
# By application and path: whether it was there. None is for one that the function makes or removes.
_presence: dict[bytes, dict[str, bool | None]] = {}
_sought: dict[int, dict[str, bool]] = {}  # the same, by the thread that is watched
_stat = os.stat
# How often this process has consulted something that has no stamp, such as a server or a listing.
questions = [0]


def is_watched(application: bytes) -> bool:
    return application in _stamps


@contextlib.contextmanager
def watching(application: bytes, again: Callable[[], object]) -> Iterator[None]:
    """Files are stamped afterwards, as the function may have had another program write them.
    `again` calls the function once more."""
    _listen()
    reads = _count_of_reads()
    _opened[threading.get_ident()] = opened = dict[str, bool]()
    _sought[threading.get_ident()] = sought = dict[str, bool]()
    try:
        with _noticing_stat():
            yield
    finally:
        _opened.pop(threading.get_ident(), None)
        _sought.pop(threading.get_ident(), None)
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
    _note_presence(_presence.setdefault(application, {}), sought, opened)
    if len(_stamps) > _MOST_APPLICATIONS:
        oldest, _ = _stamps.popitem(last=False)
        _reading_calls.pop(oldest, None)
        _presence.pop(oldest, None)


def _note_presence(
    known: dict[str, bool | None], sought: dict[str, bool], opened: dict[str, bool]
) -> None:
    for path, was_there in sought.items():
        if path in known or len(known) < _MOST_FILES:
            is_steady = known.get(path, was_there) == was_there == _is_there(path)
            known[path] = was_there if is_steady else None
    known |= {path: None for path in opened if path in known and not opened[path]}


def _is_there(path: str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return bool(_stat(path))
    return False


@contextlib.contextmanager
def _noticing_stat() -> Iterator[None]:
    """It has no audit event, and is how `os.path.exists` and `Path.is_file` find out."""
    original, os.stat = os.stat, _noticed_stat
    try:
        yield
    finally:
        os.stat = original


@functools.wraps(_stat)
def _noticed_stat(path: Any, **options: Any) -> os.stat_result:
    if options.get("dir_fd") is None:
        _note_search(path, sys._getframe(1))
    return _stat(path, **options)


def _note_search(path: Any, frame: FrameType | None) -> None:
    """Installed packages look for locks and caches, which come and go. So does the user's code
    that makes files, and it may have done so on another worker."""
    if (sought := _sought.get(threading.get_ident())) is None or len(sought) >= _MOST_FILES:
        return
    while frame and package_of(home := frame.f_globals.get("__name__")) in _PASSING_ON:
        frame = frame.f_back
    with contextlib.suppress(TypeError, OSError):  # It may be a descriptor.
        path = os.path.abspath(os.fsdecode(path))
        is_users_doing = frame and (home == "__main__" or is_users(home))
        if frame and is_users_doing and _is_data(path) and path not in sought:
            sought |= {} if _may_make_files(frame.f_code) else {path: _is_there(path)}


@functools.lru_cache(maxsize=256)
def _may_make_files(code: CodeType) -> bool:
    has_mode = any(type(x) is str and x in ("w", "wb", "a", "ab") for x in code.co_consts)
    opens_to_write = has_mode and not {"open", "Dataset", "File"}.isdisjoint(code.co_names)
    return opens_to_write or any(map(_MAKING_FILES.fullmatch, code.co_names))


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
    for path, was_there in _presence.get(application, {}).items():
        if was_there is not None and was_there != _is_there(path):
            _refuse(f"looked for {path}, which has {'gone' if was_there else 'been made'}")
    for path, then in _stamps.get(application, {}).items():
        if not then:
            continue
        now = _stamp_of(path, None) or then  # That it has gone counts only as above.
        if now.digest != then.digest or (not now.digest and now != then):
            _refuse(f"read {path}, which has changed")


def _refuse(change: str) -> NoReturn:
    raise RuntimeError(
        f"a function has {change} since, so it could give two different results for the same "
        f"data. Apply it again, or call persist() on its result before any read"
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
    for able in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
        able.add(_noticed_stat)


def _audit(event: str, arguments: Sequence[Any]) -> None:
    if event in _ASKING:
        questions[0] += 1
    if event not in ("open", "os.rename") or (opened := _opened.get(threading.get_ident())) is None:
        return
    is_renamed = event == "os.rename"
    with contextlib.suppress(TypeError, OSError):  # It may be a descriptor.
        path = os.path.abspath(os.fsdecode(arguments[1 if is_renamed else 0]))
        if _is_data(path):
            is_written = is_renamed or arguments[2] & (os.O_WRONLY | os.O_RDWR)
            opened[path] = opened.get(path, True) and not is_written
            if not is_written:
                _note_search(path, sys._getframe(1))
