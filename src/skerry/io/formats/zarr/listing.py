"""Finding the versions of a Zarr array's chunk files. See journal/late-listing.md.

A small array is listed as it is opened. A large one is listed late: each chunk is looked at when a
read first needs it, and keeps that version from then on. Its date must then show that it has not
changed since the opening.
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
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from skerry.io.formats import versions
from skerry.io.formats.base import Listing
from skerry.io.formats.versions import STALE, NoVersion
from skerry.io.formats.zarr import stores
from skerry.system import nfs
from skerry.system.linux import has_lasting_inodes, is_local

PAGE = 1000  # names in one answer to a listing. An array with no more chunks is listed at once.
_MOST_PAGES = 16  # of one listing, which come one after another
_MOST_UNLISTED = 2**14  # chunks whose versions are asked for one by one as an array is opened
_NEVER = 2**63 - 1  # the date of what cannot be shown to be old
_unfinished = weakref.WeakSet["Late"]()
_Found = tuple[int, int]  # a version, and the date since which the file has had it
_Columns = tuple[np.ndarray, np.ndarray]  # the same, of many files


def grid_of(array: Any) -> tuple[int, ...]:
    """Return the number of chunk files along each dimension."""
    sides = zip(array.shape, array.shards or array.chunks, strict=True)
    return tuple(-(-size // side) for size, side in sides)


def everything(array: Any) -> np.ndarray:
    """Return the version that each chunk file has now."""
    grid, store = grid_of(array), stores.Stamps(array.store)
    finder = _Folder(array) if store.root else _Bucket(array, _MOST_UNLISTED)
    return finder.find(np.arange(math.prod(grid)))[0].reshape(grid)


def late(array: Any) -> "Late | None":
    """Return a late listing, if the array is large and nobody can set the dates of its files."""
    store = stores.Stamps(array.store)
    if math.prod(grid_of(array)) <= PAGE or stores.is_relative(array.store):
        return None
    if store.root and has_lasting_inodes(store.root):
        finder: _Finder = _Folder(array)
    elif store.is_a_bucket:
        finder = _Bucket(array)
    else:
        return None
    opened_at = versions.once_an_opening(
        stores.location(type(array.store_path)(array.store)), finder.now
    )
    return Late(finder, opened_at) if opened_at else None


def finish(array: Any) -> None:
    """List the rest of each opening of an array that this process is about to write to. The write
    would otherwise cast doubt on its absent chunks. A failure is left for the reads to meet."""
    for opened in [x for x in list(_unfinished) if x.location == stores.location(array.store_path)]:
        with contextlib.suppress(Exception):
            opened.stamps(list(map(np.arange, opened.grid)))
            _unfinished.discard(opened)


class Late(Listing):
    _lock = threading.Lock()

    def __init__(self, finder: "_Finder", opened_at: int) -> None:
        self._finder, self._opened_at, self._identity = finder, opened_at, finder.identity()
        self._stamps, self._is_known = np.zeros(0, np.uint32), np.zeros(0, bool)
        self.grid, self.location = finder.grid, stores.location(finder.array.store_path)
        _unfinished.add(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        _unfinished.add(self)

    def stamps(self, parts: Sequence[np.ndarray]) -> np.ndarray:
        finder = self._finder
        wanted = np.ravel_multi_index(np.ix_(*parts), finder.grid)
        if not self._stamps.size:  # Most variables of a large archive are never read.
            self._stamps = np.zeros(math.prod(finder.grid), np.uint32)
            self._is_known = np.zeros(self._stamps.size, bool)
        if (new := wanted[~self._is_known[wanted]]).size:
            # A loop over many small reads would otherwise pay for a listing with each.
            self._note(np.flatnonzero(~self._is_known) if finder.has_paid_for_all else new)
        return self._stamps[wanted]

    def _note(self, new: np.ndarray) -> None:
        finder, opened_at = self._finder, self._opened_at
        stamps, dates = finder.find(new)
        is_absent = stamps == 0
        if is_absent.any() and not finder.dates_absences:
            dates[is_absent] = finder.date_of_metadata(finder.array.path)
        # A date proves nothing if the two clocks might differ by as much as it is old, and a bucket
        # keeps none for a deletion. But if all the chunks that earlier reads had are unchanged,
        # then they and the new ones are of one version, whichever that is.
        is_doubtful = dates > opened_at - versions.MOST_SKEW * versions.SECOND
        is_doubtful |= is_absent & (not finder.dates_absences)
        if is_doubtful.any() and (known := np.flatnonzero(self._is_known)).size:
            known = known[self._stamps[known] != STALE]
            versions_now, since = finder.find(known)
            is_dated_rightly = (since > opened_at) & finder.has_our_clock()
            if np.any((versions_now != self._stamps[known]) & ~is_dated_rightly):
                dates[is_doubtful] = _NEVER
        stamps[(dates > opened_at) | (finder.identity() != self._identity)] = STALE
        with self._lock:  # A listing that was left behind may end after the one that replaced it.
            is_new = ~self._is_known[new]
            self._stamps[new[is_new]], self._is_known[new] = stamps[is_new], True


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
        parts = np.transpose(np.unravel_index(numbers, self.grid)).tolist() if numbers.size else []
        return [self.array.metadata.encode_chunk_key(tuple(part)) for part in parts]

    def _among(self, numbers: np.ndarray, listed: Iterable[tuple[str, _Found]]) -> _Columns:
        """Pick these chunks out of a listing. Any that it lacks has a version and a date of 0."""
        stamps, dates = np.zeros(numbers.size, np.uint32), np.zeros(numbers.size, np.int64)
        for name, found in listed:
            part, number = tuple(map(int, re.findall(r"\d+", name))), 0
            inside = len(part) == len(self.grid) and all(map(operator.lt, part, self.grid))
            if inside and self.array.metadata.encode_chunk_key(part) == name:
                for k, size in zip(part, self.grid, strict=True):
                    number = number * size + k
                if (place := numbers.searchsorted(number)) < numbers.size and numbers[
                    place
                ] == number:
                    stamps[place], dates[place] = found
        return stamps, dates

    def _ask(self, key: str) -> _Found:
        raise NotImplementedError

    def identity(self) -> object:
        """Return what would differ if an older array had been moved into this one's place."""
        return None

    def has_our_clock(self) -> bool:
        """Return whether this machine's own clock dates the files."""
        return False

    def date_of_metadata(self, path: str, names: Sequence[str] = (".zarray",)) -> int:
        names = ["zarr.json"] if self.array.metadata.zarr_format == 3 else names
        found = (self._ask(posixpath.join(path, name)) for name in names)
        return next((date for version, date in found if version), _NEVER)

    def now(self) -> int:
        """Return a date that every later change will exceed, or 0 if the store has no dates. The
        store's own clock may be ahead of ours, which its newest metadata would show."""
        written = self.date_of_metadata("", (".zmetadata", ".zgroup", ".zarray"))
        if written == _NEVER:
            return 0
        now = time.time_ns()
        # A date with no fraction is of a store that counts whole seconds.
        versions.let_tick_pass(now if written % versions.SECOND else now - now % versions.SECOND)
        return max(now, written)


class _Folder(_Finder):
    dates_absences = True

    def __init__(self, array: Any) -> None:
        super().__init__(array)
        self._root, self._looks = str(stores.local_root(array.store)), 0
        self._top = os.path.join(self._root, array.path).rstrip("/")

    def has_our_clock(self) -> bool:
        try:
            folder = os.open(self._top, os.O_PATH)
        except OSError:
            return False
        try:
            return is_local(folder)
        finally:
            os.close(folder)

    def identity(self) -> object:
        try:
            return nfs.stat(self._top).st_ino
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _ask(self, key: str) -> _Found:
        return versions.dated(os.path.join(self._root, key))

    def find(self, numbers: np.ndarray) -> _Columns:
        self._looks += numbers.size
        self.has_paid_for_all = self._looks >= math.prod(self.grid)
        # The folders are looked at afterwards, so that their dates cover what was just seen.
        revalidated, folders = set[str](), dict[str, tuple[int, int]]()
        is_most = numbers.size > max(_MOST_UNLISTED, math.prod(self.grid) // 4)
        names = list(self._walk(revalidated)) if is_most else self._names(numbers)
        files = [versions.dated(f"{self._top}/{name}", revalidated) for name in names]
        dates = (self._dates_of(name.rpartition("/")[0], folders) for name in names)
        found = [
            (version, max(date, moved if version else changed))
            for (version, date), (moved, changed) in zip(files, dates, strict=True)
        ]
        if not is_most:
            return _columns(found)
        stamps, since = self._among(numbers, zip(names, found, strict=True))
        changed = np.full(self.grid, self._dates_of("", folders)[1])
        for folder in sorted(folders, key=len):  # The deepest that is there tells of an absence.
            place = tuple(map(int, re.findall(r"\d+", folder)))
            first = self.array.metadata.encode_chunk_key((*place, 0))
            is_inside = len(place) < len(self.grid) and all(map(operator.lt, place, self.grid))
            if is_inside and first.startswith(f"{folder}/"):
                changed[place] = folders[folder][1]
        return stamps, np.where(stamps, since, changed.reshape(-1)[numbers])

    def _walk(self, revalidated: set[str]) -> Iterator[str]:
        """Yield the name of every file, which for a sparse array is far fewer than it could have.
        Each folder is named too, with a slash at its end."""
        nfs.revalidate(top := f"{self._top}/", revalidated)
        for folder, below, names in os.walk(top, followlinks=True):
            if (own := folder[len(top) :]).count("/") >= len(self.grid):
                below.clear()  # No chunk lies deeper, and a link may lead round in a loop.
            yield from (posixpath.join(own, name) for name in (*names, ""))

    def _dates_of(self, folder: str, known: dict[str, tuple[int, int]]) -> tuple[int, int]:
        """Return when a folder was last moved, and when a name last left it. If it is absent, the
        folder above it tells. A new entry, as from an append, moves nothing."""
        if folder in known:
            return known[folder]
        moved, changed = self._dates_of(folder.rpartition("/")[0], known) if folder else (0, _NEVER)
        try:
            status = os.lstat(path := os.path.join(self._top, folder))
            if stat.S_ISLNK(status.st_mode):
                moved, status = max(moved, status.st_ctime_ns), os.stat(path)
            if folder and status.st_ctime_ns != status.st_mtime_ns:
                moved = max(moved, status.st_ctime_ns)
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
        return _dated(stores.Stamps(self.array.store).of(key))

    def find(self, numbers: np.ndarray) -> _Columns:
        row_of = numbers // max(1, math.prod(self.grid[1:]))
        rows = {str(row): count for row, count in enumerate(np.bincount(row_of).tolist()) if count}
        cost, prefixes = self._cover(stores.Stamps(self.array.store), rows)
        self._requests += cost
        try:
            listed = stores.ask_together(self._list, prefixes)
            self.has_paid_for_all = self._requests * PAGE >= math.prod(self.grid)
        except Exception:  # Each client has its own error for a listing that is not allowed.
            listed, prefixes = [], {}
        stamps, dates = self._among(numbers, itertools.chain(*listed))
        is_left = ~np.isin(row_of, [int(row) for own in prefixes.values() for row in own])
        if (left := numbers[is_left]).size and self._most_asked < math.inf:
            self._check_can_ask(left)
        keys = [posixpath.join(self.array.path, name) for name in self._names(left)]
        stamps[is_left], dates[is_left] = _columns(stores.ask_together(self._ask, keys))
        return stamps, dates

    def _check_can_ask(self, numbers: np.ndarray) -> None:
        name = self.array.store_path
        first = posixpath.join(self.array.path, *self._names(numbers[:1]))
        if self._ask(first)[0] != self._ask(first)[0]:
            raise NoVersion(f"the server of {name} tells another version each time")
        if numbers.size > self._most_asked:
            raise NoVersion(f"{name} cannot be listed, and has too many chunks to ask about")

    def _list(self, prefix: str) -> list[tuple[str, _Found]]:
        listed = stores.Stamps(self.array.store).under(self.array.path, prefix)
        return [(name, _dated(version)) for name, version in listed]

    def _cover(
        self, store: stores.Stamps, rows: Mapping[str, int]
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
        cost, prefixes = _cheapest_cover("", rows, self.grid, tail[:1])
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


def _count_starting(digits: str, limit: int) -> int:
    """Return how many numbers below `limit` start with these digits."""
    if digits in ("", "0"):
        return 1 if digits else limit
    widths = (10**k for k in range(len(str(limit))))
    return sum(max(0, min(width, limit - int(digits) * width)) for width in widths)


def _columns(found: list[_Found]) -> _Columns:
    table = np.array(found, np.int64).reshape(-1, 2)
    return table[:, 0].astype(np.uint32), table[:, 1]


def _dated(version: int) -> _Found:
    """A chunk that the server forbids needs no date, as every read of it raises."""
    date = getattr(version, "date", None)
    return version, date or (0 if version in (0, versions.UNKNOWN) else _NEVER)
