"""Finding the versions of a Zarr array's chunk files. See journal/late-listing.md.

A small array is listed as it is opened. A large one may be listed late: each chunk is looked at
when a read first needs it, and keeps that version from then on. Its date must then show that it has
not changed since the opening, or the read raises. A bucket dates no deletion, so an archive that
may be sparse is listed as it is opened, if that can be afforded.
"""

import collections
import contextlib
import itertools
import math
import operator
import os
import posixpath
import re
import stat
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from skerry.io.formats import versions
from skerry.io.formats.base import Listing
from skerry.io.formats.reading.timeouts import unless_silent
from skerry.io.formats.versions import STALE, UNDATED, NoVersion
from skerry.io.formats.zarr import clocks, stores
from skerry.system import nfs
from skerry.system.linux import has_lasting_inodes
from skerry.system.threads import in_parallel

PAGE = 1000  # names in one answer to a listing. An array with no more chunks is listed at once.
_MOST_PAGES = 16  # of one listing, which come one after another
_MOST_UNLISTED = 2**14  # chunks whose versions are asked for one by one as an array is opened
_NEVER = 2**63 - 1  # the date of what cannot be shown to be old
# Chunks in all the large arrays of one opening. Up to the first number a bucket's are listed,
# and up to the second if a sample of them has one that could not be dated later.
_CHEAP, _AFFORDABLE = 100 * PAGE, 10_000 * PAGE
_MOST_SAMPLED, _SAMPLE = 128, 32  # arrays, and chunks of one whose rows are too long to list
_unfinished = weakref.WeakSet["Late"]()  # those in folders
_opening = ContextVar[list["Late"] | None]("opening", default=None)
_Found = tuple[int, int]  # a version, and the date since which the file has had it
_Columns = tuple[np.ndarray, np.ndarray]  # the same, of many files


def grid_of(array: Any) -> tuple[int, ...]:
    """Return the number of chunk files along each dimension."""
    sides = zip(array.shape, array.shards or array.chunks, strict=True)
    return tuple(-(-size // side) for size, side in sides)


def everything(array: Any) -> np.ndarray:
    """Return the version that each chunk file has now."""
    grid, store = grid_of(array), stores.FileVersions(array.store)
    finder = _Folder(array) if store.root else _Bucket(array, _MOST_UNLISTED)
    return finder.find(np.arange(math.prod(grid)))[0].reshape(grid)


def late(array: Any, unchanging: bool) -> "Late | None":
    """Return a late listing, if the array is large and nobody can set the dates of its files."""
    store = stores.FileVersions(array.store)
    if math.prod(grid_of(array)) <= PAGE or stores.is_relative(array.store):
        return None
    if store.root and has_lasting_inodes(store.root):
        listing = Late(_Folder(array), unchanging)
    elif store.is_a_bucket:
        listing = Late(_Bucket(array), unchanging)
    else:
        return None
    if (others := _opening.get()) is None:
        _end_opening([listing])
    else:
        others.append(listing)
    return listing


@contextlib.contextmanager
def gathering(listings: list["Late"]) -> Iterator[None]:
    """Add those that a block makes to `listings`, which must later go to `one_opening`."""
    token = _opening.set(listings)
    try:
        yield
    finally:
        _opening.reset(token)


@contextlib.contextmanager
def one_opening(listings: list["Late"], poll: Callable[[], object]) -> Iterator[None]:
    """For a block that opens arrays. Their chunks are held to how they are as it ends, so their
    metadata must be checked after that. `poll` is as for `unless_silent`."""
    try:
        with gathering(listings):
            yield
        for store in dict.fromkeys(x.store for x in listings):
            own = [x for x in listings if x.store == store]
            unless_silent(store, partial(_end_opening, own), poll)
    finally:
        while listings:  # After a failure, no date is old enough.
            listings.pop().hold_to(0)


def _end_opening(listings: list["Late"]) -> None:
    """List some arrays of one store now, or note the date of their opening, or both."""
    finder, count = listings[0].finder, sum(math.prod(x.finder.grid) for x in listings)
    is_cheap = count <= _CHEAP and not finder.dates_absences
    date, is_exact = 0, False
    if not (is_cheap and _list_now(listings)):
        is_exact = bool(date := clocks.date_now(finder.array.store))
        date = date or time.time_ns() - listings[0].most_skew * versions.SECOND
        if count <= _AFFORDABLE and not (is_cheap or (is_exact and finder.dates_absences)):
            sampled = sorted(listings, key=lambda x: x.finder.array.path)[:_MOST_SAMPLED]
            if any(in_parallel(lambda x: x.finder.has_undated_sample(date), sampled)):
                _list_now(listings)
    for listing in listings:
        listing.hold_to(date, is_exact)


def _list_now(listings: list["Late"]) -> bool:
    """Return whether all could be listed. A failure is left for the reads to meet."""

    def is_listed(listing: Late) -> bool:
        with contextlib.suppress(Exception):  # Each client has errors of its own.
            found = everything(listing.finder.array).reshape(-1)
            listing.keep(np.arange(found.size), found)
            return True
        return False

    return all(in_parallel(is_listed, listings, 4))


def finish(array: Any) -> None:
    """List the rest of each opening of a folder that this process is about to write to. The write
    would otherwise cast doubt on its absent chunks. A failure is left for the reads to meet."""
    for opened in [x for x in list(_unfinished) if x.location == stores.location(array.store_path)]:
        with contextlib.suppress(Exception):
            opened.file_versions(list(map(np.arange, opened.finder.grid)))
            _unfinished.discard(opened)


class Late(Listing):
    _lock = threading.Lock()

    def __init__(self, finder: "_Finder", unchanging: bool) -> None:
        self.finder, self._identity, place = finder, finder.identity(), finder.array.store_path
        self.location, self.store = map(stores.location, (place, type(place)(place.store)))
        self.most_skew = 0 if unchanging else versions.MOST_SKEW
        self._versions, self._is_known = np.zeros(0, np.uint32), np.zeros(0, bool)
        # The date of the opening, and the version of a later chunk. It is None during the opening.
        self._limit: tuple[int, int] | None = None
        if finder.dates_absences:
            _unfinished.add(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self.hold_to(0)
        if self.finder.dates_absences:
            _unfinished.add(self)

    def hold_to(self, date: int, is_exact: bool = False) -> None:
        """End the opening, unless it has ended. Every later change has a later date than this."""
        self._limit = self._limit or (date, STALE if is_exact else UNDATED)

    def file_versions(self, parts: Sequence[np.ndarray]) -> np.ndarray:
        finder = self.finder
        wanted = np.ravel_multi_index(np.ix_(*parts), finder.grid)
        self._make_room()
        if (new := wanted[~self._is_known[wanted]]).size:
            # A loop over many small reads would otherwise pay for a listing with each.
            new = np.flatnonzero(~self._is_known) if finder.has_paid_for_all else new
            found, dates = finder.find(new)
            if limit := self._limit:
                found[(found == 0) & (not finder.dates_absences)] = UNDATED
                found[dates > limit[0]] = limit[1]
            if finder.identity() != self._identity:
                found[:] = STALE
            self.keep(new, found)
        return self._versions[wanted]

    def keep(self, numbers: np.ndarray, found: np.ndarray) -> None:
        self._make_room()
        with self._lock:  # A listing that was left behind may end after the one that replaced it.
            is_new = ~self._is_known[numbers]
            self._versions[numbers[is_new]], self._is_known[numbers] = found[is_new], True

    def _make_room(self) -> None:
        with self._lock:
            if not self._versions.size:  # Most variables of a large archive are never read.
                self._versions = np.zeros(math.prod(self.finder.grid), np.uint32)
                self._is_known = np.zeros(self._versions.size, bool)


class _Finder:
    """It finds chunk files by their numbers in C order."""

    dates_absences = False  # whether it can tell since when a chunk has been absent
    has_paid_for_all = False  # whether it has cost as much so far as finding every chunk would

    def __init__(self, array: Any) -> None:
        self.array, self.grid = array, grid_of(array)

    def find(self, numbers: np.ndarray) -> _Columns:
        """Return their versions and dates. The numbers rise."""
        raise NotImplementedError

    def _names(self, numbers: np.ndarray) -> list[str]:
        sides = np.unravel_index(numbers, self.grid) if numbers.size else ()
        return list(map(self.array.metadata.encode_chunk_key, zip(*(x.tolist() for x in sides))))

    def _among(self, numbers: np.ndarray, listed: Iterable[tuple[str, _Found]]) -> _Columns:
        """Pick these chunks out of a listing. Any that it lacks has a version and a date of 0."""
        by_name = dict(listed)
        if numbers.size > 2 * len(by_name):  # It is then quicker to parse names than to make them.
            parts = (tuple(map(int, re.findall(r"\d+", name))) for name in by_name)
            inside = [x for x in parts if len(x) == len(self.grid) and self._is_inside(x)]
            sides = np.array(inside, np.int64).reshape(-1, len(self.grid)).T
            places = np.flatnonzero(np.isin(numbers, np.ravel_multi_index(tuple(sides), self.grid)))
        else:
            places = np.arange(numbers.size)
        file_versions, dates = np.zeros(numbers.size, np.uint32), np.zeros(numbers.size, np.int64)
        found = [by_name.get(name, (0, 0)) for name in self._names(numbers[places])]
        file_versions[places], dates[places] = _columns(found)
        return file_versions, dates

    def _is_inside(self, part: Sequence[int]) -> bool:
        return all(map(operator.lt, part, self.grid))

    def identity(self) -> object:
        """Return what would differ if an older array had been moved into this one's place."""
        return None

    def has_undated_sample(self, date: int) -> bool:
        """Return whether a few chunks include one that a later look could not show to be as old as
        `date`. Each row has the same land, and an archive is filled from one end to the other."""
        count, row = math.prod(self.grid), math.prod(self.grid[1:])
        spread = _spread(count)
        numbers = np.r_[:row, count - row : count] if row <= PAGE else np.r_[spread, count - 1]
        with contextlib.suppress(Exception):  # The reads will meet it too.
            found, dates = self.find(np.unique(numbers))
            return bool(dates.max() > date or not (self.dates_absences or found.all()))
        return False


class _Folder(_Finder):
    dates_absences = True

    def __init__(self, array: Any) -> None:
        super().__init__(array)
        root, self._looks = str(stores.local_root(array.store)), 0
        self._top = os.path.join(root, array.path).rstrip("/")
        # An append changes both `c` and the folder above it, as a move of `c` would.
        self._inodes = {"c": _inode(f"{self._top}/c")}

    def identity(self) -> object:
        return _inode(self._top)

    def find(self, numbers: np.ndarray) -> _Columns:
        self._looks += numbers.size
        self.has_paid_for_all = self._looks >= math.prod(self.grid)
        # The folders are looked at afterwards, so that their dates cover what was just seen.
        revalidated, folders = set[str](), dict[str, tuple[int, int]]()
        is_most = numbers.size > max(_MOST_UNLISTED, math.prod(self.grid) // 4)
        is_walked = is_most and self._seems_sparse(numbers)
        names = list(self._walk(revalidated)) if is_walked else self._names(numbers)
        files = [versions.dated(f"{self._top}/{name}", revalidated) for name in names]
        found = list[_Found]()
        for name, (version, date, is_link) in zip(names, files, strict=True):
            moved, last = self._dates_of(name if is_link else name.rpartition("/")[0], folders)
            found.append((version, max(date, moved if version else last)))
        if not is_walked:
            return _columns(found)
        file_versions, since = self._among(numbers, zip(names, found, strict=True))
        changed = np.full(self.grid, self._dates_of("", folders)[1])
        for folder in sorted(folders, key=len):  # The deepest that is there tells of an absence.
            place = tuple(map(int, re.findall(r"\d+", folder)))
            first = self.array.metadata.encode_chunk_key((*place, 0))
            is_inside = len(place) < len(self.grid) and self._is_inside(place)
            if is_inside and first.startswith(f"{folder}/"):
                changed[place] = folders[folder][1]
        return file_versions, np.maximum(since, changed.reshape(-1)[numbers] * (file_versions == 0))

    def _seems_sparse(self, numbers: np.ndarray) -> bool:
        """If not, it is quicker to ask about each chunk than to walk. Both find the same."""
        names = self._names(numbers[_spread(numbers.size)])
        return 2 * sum(os.path.exists(f"{self._top}/{x}") for x in names) <= len(names)

    def _walk(self, revalidated: set[str]) -> Iterator[str]:
        """Yield the name of every file, which for a sparse array is far fewer than it could have.
        Each folder is named too, with a slash at its end."""
        nfs.revalidate(top := f"{self._top}/", revalidated)
        for folder, below, names in os.walk(top, followlinks=True):
            if (own := folder[len(top) :]).count("/") >= len(self.grid):
                below.clear()  # No chunk lies deeper, and a link may lead round in a loop.
            yield from map(posixpath.join(own, "").__add__, (*names, ""))

    def _dates_of(self, folder: str, known: dict[str, tuple[int, int]]) -> tuple[int, int]:
        """Return the latest that a folder can have been moved, and that a name can have left it.
        If it is absent, the folder above it tells. A move dates both the folder and the one that
        it enters, so the earlier of their dates bounds it. A link counts as a folder."""
        if folder in known:
            return known[folder]
        moved, changed = self._dates_of(folder.rpartition("/")[0], known) if folder else (0, _NEVER)
        try:
            status = os.lstat(path := os.path.join(self._top, folder))
            if stat.S_ISLNK(status.st_mode):
                moved = changed = max(moved, _rerouted(Path(path)))
                status = os.stat(path)
            if folder and status.st_ino != self._inodes.get(folder):
                moved = max(moved, min(status.st_ctime_ns, changed))
            changed = max(moved, status.st_ctime_ns)
        except (FileNotFoundError, NotADirectoryError):
            pass
        known[folder] = moved, changed
        return moved, changed


class _Bucket(_Finder):
    """Any store that is not a folder. It asks about at most `most_asked` chunks one by one."""

    def __init__(self, array: Any, most_asked: float = math.inf) -> None:
        super().__init__(array)
        self._most_asked, self._requests = most_asked, 0

    def _ask(self, key: str) -> _Found:
        return _dated(stores.FileVersions(self.array.store).of(key))

    def find(self, numbers: np.ndarray) -> _Columns:
        row_of = numbers // max(1, math.prod(self.grid[1:]))
        rows = {str(row): count for row, count in enumerate(np.bincount(row_of).tolist()) if count}
        cost, prefixes = self._cover(stores.FileVersions(self.array.store), rows)
        self._requests += cost
        try:
            listed = stores.ask_together(self._list, prefixes)
            self.has_paid_for_all = self._requests * PAGE >= math.prod(self.grid)
        except Exception:  # Each client has its own error for a listing that is not allowed.
            listed, prefixes = [], {}
        file_versions, dates = self._among(numbers, itertools.chain(*listed))
        is_left = ~np.isin(row_of, [int(row) for own in prefixes.values() for row in own])
        if (left := numbers[is_left]).size and self._most_asked < math.inf:
            self._check_can_ask(left)
        keys = [posixpath.join(self.array.path, name) for name in self._names(left)]
        file_versions[is_left], dates[is_left] = _columns(stores.ask_together(self._ask, keys))
        return file_versions, dates

    def _check_can_ask(self, numbers: np.ndarray) -> None:
        name = self.array.store_path
        first = posixpath.join(self.array.path, *self._names(numbers[:1]))
        if self._ask(first)[0] != self._ask(first)[0]:
            raise NoVersion(f"the server of {name} tells another version each time")
        if numbers.size > self._most_asked:
            raise NoVersion(f"{name} cannot be listed, and has too many chunks to ask about")

    def _list(self, prefix: str) -> list[tuple[str, _Found]]:
        listed = stores.FileVersions(self.array.store).under(self.array.path, prefix)
        return [(name, _dated(version)) for name, version in listed]

    def _cover(
        self, store: stores.FileVersions, rows: Mapping[str, int]
    ) -> tuple[int, dict[str, list[str]]]:
        """Return a number of requests, and the prefixes to list with the rows that each has. A
        row is the chunks with one first index, and `rows` says how many are wanted of each."""
        if store.is_on_the_web or not rows:
            return sum(rows.values()), {}
        keys = getattr(self.array.metadata, "chunk_key_encoding", None)
        is_usual = getattr(keys, "name", "v2") in ("default", "v2")
        if not (store.is_a_bucket and is_usual) or math.prod(self.grid) <= PAGE:
            return -(-math.prod(self.grid) // PAGE), {"": list(rows)}
        head, _, tail = self.array.metadata.encode_chunk_key((0,) * len(self.grid)).partition("0")
        # For one chunk, obstore would list a whole page, and fsspec would ask two or three times.
        is_asked = store.kind == "ObjectStore" and math.prod(self.grid[1:]) == 1
        cost, prefixes = _cheapest_cover("", rows, self.grid, "" if is_asked else tail[:1])
        return cost, {head + prefix: own for prefix, own in prefixes.items()}


def _cheapest_cover(
    digits: str, rows: Mapping[str, int], grid: Sequence[int], separator: str
) -> tuple[int, dict[str, list[str]]]:
    """`_Bucket._cover`, for rows whose numbers all start with `digits`. Those that it leaves out
    are cheaper to ask about chunk by chunk."""
    per_row, longer = math.prod(grid[1:]), collections.defaultdict[str, dict[str, int]](dict)
    pages = -(-_count_starting(digits, grid[0]) * per_row // PAGE)
    if pages == 1 and len(rows) > 1:
        return 1, {digits: list(rows)}
    cost, prefixes = 0, {}
    for row, wanted in rows.items():
        if row != digits:
            longer[row[: len(digits) + 1]][row] = wanted
        elif separator and (own := -(-per_row // PAGE)) <= wanted:
            cost, prefixes = own, {digits + separator: [row]}
        else:
            cost = wanted
    for more, own_rows in longer.items():
        more_cost, more_prefixes = _cheapest_cover(more, own_rows, grid, separator)
        cost, prefixes = cost + more_cost, prefixes | more_prefixes
    return (pages, {digits: list(rows)}) if pages < min(cost, _MOST_PAGES) else (cost, prefixes)


def _spread(count: int) -> np.ndarray:
    """Return a few numbers below `count`, in no step with any row."""
    return (np.arange(_SAMPLE) * 0.618034 % 1 * count).astype(int)


def _count_starting(digits: str, limit: int) -> int:
    """Return how many numbers below `limit` start with these digits."""
    if digits in ("", "0"):
        return 1 if digits else limit
    widths = (10**k for k in range(len(str(limit))))
    return sum(max(0, min(width, limit - int(digits) * width)) for width in widths)


def _rerouted(link: Path) -> int:
    """Return the latest that a link, or any step on the way to its target, can have changed."""
    home = here = link.parent.resolve()
    date = link.lstat().st_ctime_ns
    for name in link.readlink().parts:
        step = Path(os.path.normpath(here / name))
        if step.is_symlink():
            date, step = max(date, _rerouted(step)), step.resolve()
        elif not step.exists():
            return max(date, here.stat().st_ctime_ns) if here.exists() else date
        elif not home.is_relative_to(step):  # The link's own folders are checked as such.
            date = max(date, min(step.stat().st_ctime_ns, step.parent.stat().st_ctime_ns))
        here = step
    return date


def _inode(path: str) -> int | None:
    try:
        return nfs.stat(path).st_ino
    except (FileNotFoundError, NotADirectoryError):
        return None


def _columns(found: list[_Found]) -> _Columns:
    table = np.array(found, np.int64).reshape(-1, 2)
    return table[:, 0].astype(np.uint32), table[:, 1]


def _dated(version: int) -> _Found:
    """A chunk that the server forbids needs no date, as every read of it raises."""
    date = getattr(version, "date", None)
    return version, date or (0 if version in (0, versions.UNKNOWN) else _NEVER)
