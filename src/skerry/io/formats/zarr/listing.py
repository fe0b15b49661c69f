"""Finding the versions of a Zarr array's chunk files. See journal/late-listing.md.

An array in a folder is listed as it is opened, since only a listing shows a move or a deletion. A
large one in a bucket may be listed late: each chunk is looked at when a read first needs it, and
keeps that version from then on. The bucket's own date must then show that it has not changed since
the opening, or the read raises. No date shows a deletion, or an older version that has come back,
so an archive that may be sparse or keeps old versions is listed at once, if that can be afforded.
"""

import collections
import contextlib
import itertools
import math
import operator
import os
import posixpath
import re
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from functools import partial
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import Listing
from skerry.io.formats.reading.timeouts import PATIENCE, unless_silent
from skerry.io.formats.versions import STALE, UNDATED, UNKNOWN, NoVersion
from skerry.io.formats.zarr import clocks, stores, versioning
from skerry.system import nfs
from skerry.system.beneath import closing
from skerry.system.linux import is_local
from skerry.system.threads import in_parallel
from skerry.system.watchdog import Watchdog

PAGE = 1000  # names in one answer to a listing. An array with no more chunks is listed at once.
_MOST_PAGES = 16  # of one listing, which come one after another
_MOST_UNLISTED = 2**14  # chunks whose versions are asked for one by one as an array is opened
_NEVER = 2**63 - 1  # the date of what cannot be shown to be old
# Chunks in all the large arrays of one opening. Up to the first number a bucket's are listed,
# and up to the second if a sample of them has one that could not be dated later.
_CHEAP, _AFFORDABLE = 100 * PAGE, 10_000 * PAGE
_MOST_SAMPLED, _SAMPLE = 128, 32  # arrays, and chunks of one whose rows are too long to list
_BATCH, _AT_ONCE = 64, 32  # files that a thread asks a file server about, and such threads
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
    """Return a late listing, if the array is large and is in a folder or a bucket."""
    store = stores.FileVersions(array.store)
    if math.prod(grid_of(array)) <= PAGE or stores.is_relative(array.store):
        return None
    if store.root:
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
    listings = sorted(listings, key=lambda x: x.finder.array.path)
    finder, count = listings[0].finder, sum(math.prod(x.finder.grid) for x in listings)
    date = 0
    if not isinstance(finder, _Bucket):
        for listing in listings:
            if count <= _CHEAP or not listing.is_vouched_for:
                listing.list_now()
    elif not (count <= _CHEAP and _list_together(listings)):
        date = clocks.date_now(finder.array.store) if finder.dates_every_write() else 0
        if _CHEAP < count <= _AFFORDABLE:
            sampled = [x.finder for x in listings[:_MOST_SAMPLED]]
            if not date or any(in_parallel(lambda x: x.has_undated_sample(date), sampled)):
                _list_together(listings)
    for listing in listings:
        listing.hold_to(date)


def _list_together(listings: list["Late"]) -> bool:
    """Return whether all could be listed. A failure is left for the reads to meet."""

    def is_listed(listing: Late) -> bool:
        with contextlib.suppress(Exception):  # Each client has errors of its own.
            listing.list_now()
            return True
        return False

    return all(in_parallel(is_listed, listings, 4))


class Late(Listing):
    """If the user vouches for a folder, each chunk is held only to how its first read finds it."""

    _lock = threading.Lock()

    def __init__(self, finder: "_Finder", unchanging: bool) -> None:
        self.finder, self.is_vouched_for, place = finder, unchanging, finder.array.store_path
        self.store = stores.location(type(place)(place.store))
        self._versions, self._is_known = np.zeros(0, np.uint32), np.zeros(0, bool)
        self._opened: int | None = None  # its date, or 0 if it has none, once the opening has ended

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self.hold_to(0)

    def hold_to(self, date: int) -> None:
        """End the opening, unless it has ended. Every later change has a later date than this."""
        self._opened = date if self._opened is None else self._opened

    def list_now(self) -> None:
        found = everything(self.finder.array).reshape(-1)
        with self._lock:
            if self._opened is not None:  # The opening has left this call behind.
                return
            if not self._versions.size:  # The pages of a sparse array then stay untouched.
                self._versions, self._is_known = found, np.ones(found.size, bool)
                return
        self._keep(np.arange(found.size), found)

    def file_versions(self, parts: Sequence[np.ndarray]) -> np.ndarray:
        finder = self.finder
        wanted = np.ravel_multi_index(np.ix_(*parts), finder.grid)
        self._make_room()
        if (new := wanted[~self._is_known[wanted]]).size:
            # A loop over many small reads would otherwise pay for a listing with each.
            new = np.flatnonzero(~self._is_known) if finder.has_paid_for_all else new
            found, dates = finder.find(new)
            if self._opened is not None and not self.is_vouched_for:
                found[found == 0] = UNDATED
                found[dates > self._opened] = STALE if self._opened else UNDATED
            self._keep(new, found)
        return self._versions[wanted]

    def _keep(self, numbers: np.ndarray, found: np.ndarray) -> None:
        """A chunk that its server forbids is asked about again, as credentials may be renewed."""
        with self._lock:  # A listing that was left behind may end after the one that replaced it.
            is_new = ~self._is_known[numbers]
            numbers, found = numbers[is_new], found[is_new]
            self._versions[numbers], self._is_known[numbers] = found, found != UNKNOWN

    def _make_room(self) -> None:
        with self._lock:
            if not self._versions.size:  # Most variables of a large archive are never read.
                self._versions = np.zeros(math.prod(self.finder.grid), np.uint32)
                self._is_known = np.zeros(self._versions.size, bool)


class _Finder:
    """It finds chunk files by their numbers in C order."""

    has_paid_for_all = False  # whether it has cost as much so far as finding every chunk would

    def __init__(self, array: Any) -> None:
        self.array, self.grid = array, grid_of(array)

    def find(self, numbers: np.ndarray) -> _Columns:
        """Return their versions and dates. The numbers rise."""
        raise NotImplementedError

    def _names(self, numbers: np.ndarray) -> list[str]:
        sides = np.unravel_index(numbers, self.grid) if numbers.size else ()
        return list(map(self.array.metadata.encode_chunk_key, zip(*(x.tolist() for x in sides))))

    def _places_of(self, names: Iterable[str], numbers: np.ndarray) -> np.ndarray:
        """Return where these names may be among the numbers. If the names are few, it is quicker to
        parse them than to make all the others."""
        parts = (tuple(map(int, re.findall(r"\d+", name))) for name in names)
        whole = (x for x in parts if len(x) == len(self.grid))
        inside = [x for x in whole if all(map(operator.lt, x, self.grid))]
        sides = np.array(inside, np.int64).reshape(-1, len(self.grid)).T
        named = np.unique(np.ravel_multi_index(tuple(sides), self.grid))
        places = numbers.searchsorted(named).clip(max=numbers.size - 1)
        return places[numbers[places] == named]


class _Folder(_Finder):
    """It gives no dates, as a file keeps its own when a folder or a link above it is moved."""

    def __init__(self, array: Any) -> None:
        super().__init__(array)
        root, self._looks = str(stores.local_root(array.store)), 0
        self._top = os.path.join(root, array.path).rstrip("/")

    def find(self, numbers: np.ndarray) -> _Columns:
        self._looks += numbers.size
        self.has_paid_for_all = self._looks >= math.prod(self.grid)
        revalidated, found = set[str](), np.zeros(numbers.size, np.uint32)
        is_most = numbers.size > max(_MOST_UNLISTED, math.prod(self.grid) // 4)
        if is_most and self._seems_sparse(numbers):
            places = self._places_of(self._walk(revalidated), numbers)
        else:
            places = np.arange(numbers.size)

        def ask(batch: np.ndarray) -> None:
            names = self._names(numbers[batch])
            found[batch] = [versions.of_path(f"{self._top}/{x}", revalidated) for x in names]

        batches = [places[k : k + _BATCH] for k in range(0, places.size, _BATCH)]
        if places.size > PAGE and self._is_on_a_server():
            self._ask_together(ask, batches)
        else:
            for batch in batches:
                ask(batch)
        return found, np.broadcast_to(np.int64(_NEVER), found.shape)

    def _is_on_a_server(self) -> bool:
        with contextlib.suppress(OSError), closing(os.open(self._top, os.O_PATH)) as folder:
            return not is_local(folder)
        return False

    def _ask_together(self, ask: Callable[[np.ndarray], None], batches: list[np.ndarray]) -> None:
        """Each look waits for the file server, so many are made at once."""
        watchdog, has_answered = Watchdog(PATIENCE), threading.Event()

        def check_is_alive() -> None:
            is_alive = has_answered.is_set()
            has_answered.clear()
            if watchdog.expired(alive=is_alive):
                raise StoreError(f"{self._top} has not answered for {PATIENCE:g} s")

        def answered(batch: np.ndarray) -> None:
            ask(batch)
            has_answered.set()

        for error in filter(None, in_parallel(answered, batches, _AT_ONCE, check_is_alive)):
            raise error

    def _seems_sparse(self, numbers: np.ndarray) -> bool:
        """If not, it is quicker to ask about each chunk than to walk. Both find the same."""
        names = self._names(numbers[_spread(numbers.size)])
        return 2 * sum(os.path.exists(f"{self._top}/{x}") for x in names) <= len(names)

    def _walk(self, revalidated: set[str]) -> Iterator[str]:
        """Yield the name of every file. A sparse array has far fewer than it could have."""
        nfs.revalidate(top := f"{self._top}/", revalidated)
        for folder, below, names in os.walk(top, followlinks=True):
            if (own := folder[len(top) :]).count("/") >= len(self.grid):
                below.clear()  # No chunk lies deeper, and a link may lead round in a loop.
            yield from map(posixpath.join(own, "").__add__, names)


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

    def dates_every_write(self) -> bool:
        """Return whether a chunk's date shows since when it has been the current one. If S3 keeps
        versions, a deletion of the latest brings back an earlier one, with its old date."""
        store = stores.FileVersions(self.array.store)
        if not store.is_s3s:
            return True
        if versioning.is_said_to_be_on(store):  # An object from before then may name no version.
            return False
        name = "zarr.json" if self.array.metadata.zarr_format == 3 else ".zarray"
        with contextlib.suppress(Exception):  # Each client has errors of its own.
            found = store.of(posixpath.join(self.array.path, name))
            return isinstance(found, versions.Told) and not found.is_numbered
        return False

    def has_undated_sample(self, date: int) -> bool:
        """Return whether a few chunks include one that a later look could not show to be as old as
        `date`. Each row has the same land, and an archive is filled from one end to the other."""
        count, row = math.prod(self.grid), math.prod(self.grid[1:])
        spread = _spread(count)
        numbers = np.r_[:row, count - row : count] if row <= PAGE else np.r_[spread, count - 1]
        with contextlib.suppress(Exception):  # The reads will meet it too.
            found, dates = self.find(np.unique(numbers))
            return bool(dates.max() > date or not found.all())
        return False

    def _among(self, numbers: np.ndarray, listed: Iterable[tuple[str, _Found]]) -> _Columns:
        """Pick these chunks out of a listing. Any that it lacks has a version and a date of 0."""
        by_name = dict(listed)
        is_sparse = numbers.size > 2 * len(by_name)
        places = self._places_of(by_name, numbers) if is_sparse else np.arange(numbers.size)
        file_versions, dates = np.zeros(numbers.size, np.uint32), np.zeros(numbers.size, np.int64)
        found = [by_name.get(name, (0, 0)) for name in self._names(numbers[places])]
        file_versions[places], dates[places] = _columns(found)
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


def _columns(found: list[_Found]) -> _Columns:
    table = np.array(found, np.int64).reshape(-1, 2)
    return table[:, 0].astype(np.uint32), table[:, 1]


def _dated(version: int) -> _Found:
    """A chunk that the server forbids needs no date, as every read of it raises."""
    date = getattr(version, "date", None)
    return version, date or (0 if version in (0, versions.UNKNOWN) else _NEVER)
