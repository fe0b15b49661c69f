"""File versions. A version is a number that changes when its file does, and is 0 if that is absent.

A source is read lazily only if it has a version, so that each later read can be checked against it.
Only a clear "not found" means absent. Any other failure to tell raises, or gives `UNKNOWN`.
"""

import contextlib
import email.utils
import os
import re
import sys
import time
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping
from datetime import datetime
from pathlib import Path
from stat import S_ISREG, S_IWUSR
from typing import Any, TypeVar

from skerry.errors import StoreError
from skerry.system import nfs
from skerry.system.linux import has_lasting_inodes

_T = TypeVar("_T")

EMPTY = 1  # the version of a file that is there, but has no bytes
UNKNOWN = 2  # that of a file about which its server will not tell. No read of it passes
STALE = 3  # that of a file which was first looked at after it had changed. No read of it passes
UNDATED = 4  # that of one which may have, for all that can be told. No read of it passes either
HEADERS = "ETag", "Last-Modified", "Content-MD5", "Digest"  # of HTTP's, that may give one
REPLACED = "{} has been replaced since it was opened; open it again"
_COARSE_CLOCK = 5  # Linux's CLOCK_REALTIME_COARSE, from which files get their times
SECOND, _JIFFIES = 10**9, 2 * 10**7  # The second is the most by which that clock lags.
_PAUSES = 0, 0.02, 0.1, 0.3  # seconds before each further attempt to open a file that has changed
# These are the names that fsspec's file systems have for an ETag, a date or a checksum.
_MARKS = (
    *("generation", "ETag", "etag", "e_tag", "mtime", "Last-Modified", "CRC", "modify"),
    *("modificationTime", "LastModified", "last_modified", "Content-MD5", "Digest"),
)
_DATES = "LastModified", "last_modified", "Last-Modified", "mtime"
MOST_SKEW = 900  # seconds by which a server's clock may lag. S3 refuses a signature beyond that.
_has_inodes: dict[int, bool] = {}  # by device
_first_opened: dict[tuple[int, int], int] = {}  # versions, by device and inode


class Changed(StoreError):
    """A source is no longer as it was described."""


class NoVersion(StoreError):
    """Nothing would tell if this source changed."""


class Told(int):
    """A version, with the marks that it came with. A server may give others with each answer."""

    marks: dict[str, int]  # what the version would be by each, with the best first
    date = 0  # in nanoseconds, if the server gave one
    is_numbered = False  # The server names this version, so it may keep others.

    @classmethod
    def by(cls, marks: dict[str, int]) -> "Told":
        version = cls(next(iter(marks.values())))
        version.marks = marks
        return version


def agree(one: int, other: int) -> bool:
    """Whether two versions are the same, by the best mark that both have."""
    ours, theirs = getattr(one, "marks", {}), getattr(other, "marks", {})
    return next((x == theirs[name] for name, x in ours.items() if name in theirs), one == other)


def version_of(size: int | None, mark: object) -> int:
    return EMPTY if size == 0 else max(UNDATED + 1, zlib.crc32(repr((size, mark)).encode()))


def of_path(path: str, revalidated: set[str] | None = None) -> int:
    """It is fresh even on NFS. `revalidated` is as for `nfs.stat`."""
    try:
        return _of_status(path, nfs.stat(path, revalidated))
    except (FileNotFoundError, NotADirectoryError):
        return 0


def _of_status(path: str, status: os.stat_result) -> int:
    let_tick_pass(status.st_ctime_ns)
    if status.st_dev not in _has_inodes:
        _has_inodes[status.st_dev] = has_lasting_inodes(path)
    # Programs that unpack archives set the time of modification, but cannot set that of change. Two
    # files that were made within one tick have the same times, and may take each other's place.
    inode = status.st_ino * _has_inodes[status.st_dev]
    return version_of(status.st_size, (status.st_mtime_ns, status.st_ctime_ns, inode))


def of_entry(entry: Mapping[str, Any]) -> int:
    """`in_entry`, once a further change would show. A web server's ETag may be only its date, and
    FTP and SFTP count whole seconds too."""
    if date := email.utils.parsedate_tz(entry.get("Last-Modified") or ""):
        let_second_pass(email.utils.mktime_tz(date))
    elif isinstance(when := entry.get("mtime"), datetime) and not when.microsecond:
        let_second_pass(int(when.timestamp()))
    elif text := str(entry.get("modify", "")):
        # Some of FTP's servers give only "Jan 9 16:17", in a zone that they do not name.
        days = (email.utils.formatdate(time.time() + 86400 * k).split() for k in (-1, 0, 1))
        if any(re.match(rf"{month} 0?{int(day)} \d+:", text) for _, day, month, *_ in days):
            raise NoVersion(f"{entry.get('name')} is new, and its server counts only minutes")
        with contextlib.suppress(ValueError):
            let_second_pass(int(datetime.fromisoformat(f"{text[:8]}T{text[8:]}Z").timestamp()))
    return in_entry(entry)


def in_entry(entry: Mapping[str, Any]) -> int:
    """The version in what a file system of fsspec's says about a file. A size alone is none."""
    marks = {x: str(entry[x]) for x in _MARKS if entry.get(x) not in (None, "")}
    if not marks:
        raise NoVersion(f"the server of {entry.get('name')} gives it no ETag or date")
    # A compressed answer tells no size, and its ETag may have been made weak or given a suffix.
    size, found = entry["size"], {}
    for name, text in marks.items():
        mark = text.removeprefix("W/").strip('"').removesuffix("-gzip")
        if size is not None:
            found[f"{name} and size"] = version_of(size, mark)
        found[name] = version_of(None, mark)
    version = Told.by(found)
    version.date = _date_in(entry)
    version.is_numbered = bool(entry.get("VersionId") or entry.get("version"))
    return version


def _date_in(entry: Mapping[str, Any]) -> int:
    date = next(filter(None, map(entry.get, _DATES)), None)
    if isinstance(date, str) and email.utils.parsedate_tz(date):
        date = email.utils.parsedate_to_datetime(date)
    return round(date.timestamp() * 10**6) * 1000 if isinstance(date, datetime) else 0


def of_answers(found: Collection[int]) -> int:
    """The version of a file that came in several answers. If they differ, it is none of theirs."""
    first = next(iter(found))
    return first if all(agree(first, x) for x in found) else version_of(None, sorted(found))


def asked_for(request: Callable[[], int]) -> int:
    """The version that a request to a server gives. fsspec's client for HTTP calls every failure
    "not found", and keeps the real one as its cause."""
    for pause in _PAUSES:
        time.sleep(pause)
        try:
            return request()
        except FileNotFoundError as error:
            name, cause = str(error), error.__cause__
        except Exception as error:
            if isinstance(error, PermissionError) or _is_obstores_refusal(error):
                return UNKNOWN
            raise
        failures = OSError, getattr(sys.modules.get("aiohttp"), "ClientError", OSError)
        is_failure = isinstance(cause, failures) and not isinstance(cause, FileNotFoundError)
        if not is_failure or (status := getattr(cause, "status", None)) in (404, 410):
            return 0
        if status in (401, 403):
            return UNKNOWN
    raise StoreError(f"the server of {name} does not say whether it has that: {cause}") from cause


def _is_obstores_refusal(error: Exception) -> bool:
    errors = getattr(sys.modules.get("obstore"), "exceptions", None)
    return isinstance(error, getattr(errors, "PermissionDeniedError", ()))


def let_tick_pass(changed: int) -> None:
    """Until the file system's clock has moved on, a further change would leave the same times.

    Some, such as Lustre, count in whole seconds. A time far ahead is from a clock that is wrong.
    """
    tick = 1 if changed % SECOND else SECOND
    while 0 < (left := changed + tick - time.clock_gettime_ns(_COARSE_CLOCK)) <= tick + _JIFFIES:
        time.sleep(max(left / SECOND, 0.001))


def let_second_pass(date: int) -> None:
    let_tick_pass(date * SECOND)


def until_steady(attempt: Callable[[], _T]) -> _T:
    """Open a source, and do so again if `attempt` finds that it changed meanwhile."""
    try:
        return attempt()
    except Changed as error:
        reason = str(error)
    for pause in _PAUSES:
        time.sleep(pause)
        try:
            return attempt()
        except (OSError, ValueError, KeyError) as error:  # Its replacement may be half written.
            if pause == _PAUSES[-1]:
                raise Changed(reason) from error
    raise AssertionError("the last attempt returns or raises")


def may_be_cached(path: str, version: int) -> bool:
    """Whether this process may still have an earlier version open, which was since written over.
    HDF5 would describe that one from its cache. Call this just before each opening of the file."""
    status = os.stat(path)
    if not any(os.path.samestat(status, other) for _, other in _open_files()):
        _first_opened[status.st_dev, status.st_ino] = version
    is_known = _first_opened.get((status.st_dev, status.st_ino)) == version
    return not is_known and not is_older_than_process(path)


def is_held_open(path: str) -> bool:
    """Whether this process has the file open, and has none open that lost this name to it."""
    status, held = os.stat(path), list(_open_files())
    unlinked = (link for link, other in held if not other.st_nlink)
    if f"{os.path.realpath(path)} (deleted)" in map(os.path.realpath, unlinked):
        return False
    return any(os.path.samestat(status, other) for _, other in held)


def being_written() -> set[tuple[int, int]]:
    """Return the devices and inodes of the files that this process has open for writing. A library
    may hold their latest contents in its cache, where no worker can read them."""
    found = set()
    for link, status in _open_files():
        with contextlib.suppress(OSError):  # It has just been closed.
            if S_ISREG(status.st_mode) and os.lstat(link).st_mode & S_IWUSR:
                found.add((status.st_dev, status.st_ino))
    return found


def is_among(path: str, files: Collection[tuple[int, int]]) -> bool:
    with contextlib.suppress(OSError):  # Its reader will say so.
        return bool(files) and ((status := os.stat(path)).st_dev, status.st_ino) in files
    return False


def _open_files() -> Iterator[tuple[str, os.stat_result]]:
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):  # It has just been closed.
            yield f"/proc/self/fd/{number}", os.fstat(int(number))


def is_older_than_process(path: str) -> bool:
    """Whether the file, and each link on the way to it, was last changed before this process began.
    Its version is then the one that it had whenever this process opened it."""
    began = _start_of_process()
    above = (x for own in (path, os.path.realpath(path)) for x in Path(own).absolute().parents[:-1])
    # A rename changes an entry and its folder, which is just what a new file in each would do.
    moves = (min(x.lstat().st_ctime, x.parent.stat().st_ctime) for x in above)
    return max(nfs.stat(path).st_ctime, os.lstat(path).st_ctime, *moves) <= began


def is_entry_older_than_process(entry: Mapping[str, Any]) -> bool:
    """The same for a remote file, by the date that its server gives."""
    return 0 < _date_in(entry) / SECOND < _start_of_process() - MOST_SKEW


def _start_of_process() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
