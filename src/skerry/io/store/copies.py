"""Having the disks copy files from one another, until each file has enough copies, far apart."""

import itertools
import logging
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterator, Mapping, Sequence, Set
from functools import partial
from typing import Any, NamedTuple, TypeVar

from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.format.zarr3 import metadata_files
from skerry.io.store.site import Site
from skerry.io.store.versions import Version
from skerry.system.threads import in_parallel
from skerry.system.watchdog import TICK, comes_true

_T = TypeVar("_T")
_log = logging.getLogger("skerry")

_LONGEST_REST = 5.0  # seconds
_MOST_REFUSALS = 3  # of one file
_MOST_THREADS = 256  # They only wait, as the data goes from disk to disk.


class Held(NamedTuple):
    """One array, and the disks that have each of its files."""

    version: Version
    saved: Saved
    holders: dict[Index, list[str]]
    uncounted: Mapping[Index, list[str]] = {}  # on sick drives, which are only sources
    unlisted: frozenset[str] = frozenset()  # No copy could be counted on these, so none goes there.

    def sources(self, index: Index) -> list[str]:
        return [*self.holders.get(index, ()), *self.uncounted.get(index, ())]


def make(
    catalog: Catalog, site: Site, arrays: Sequence[Held], disks: Collection[str]
) -> Counter[str]:
    """Have some of `disks` fetch the files that are not safe, and add them to the holders.

    It returns how many copies were made, by the version's folder.
    """

    def source_of(task: tuple[Held, Index]) -> str:
        return min(disk for disk in task[0].sources(task[1]) if disk in disks)

    disk_pool, made = catalog.disk_pool, Counter[str]()
    short = [
        (array, index)
        for array in arrays
        for wanted in [catalog.copies_of(array.version)]
        for index in {**array.holders, **array.uncounted}
        if any(disk in disks for disk in array.sources(index))
        and not site.is_safe(array.holders.get(index, ()), wanted)
    ]
    if not short:
        return made
    copier = _Copier(catalog, site, disks, disk_pool.ask(list(disks), "room"))
    takers = paced(catalog, lambda task: copier.spread(*task), short, source_of)
    places = list(copier.begun)
    answers = disk_pool.each([(disk, "finish", folder) for disk, folder in places])
    synced = {place for place, x in zip(places, answers) if not isinstance(x, OSError)}
    for (array, index), new in zip(short, takers):
        for disk in (x for x in new if (x, array.saved.folder) in synced):
            array.holders.setdefault(index, []).append(disk)
            made[array.version.folder] += 1
    return made


class _Copier:
    """Any number of threads may use it."""

    def __init__(
        self, catalog: Catalog, site: Site, sources: Container[str], room: Mapping[str, float]
    ) -> None:
        self._catalog, self._site, self._sources, self._room = catalog, site, sources, room
        self.begun = set[tuple[str, str]]()  # disks, and the arrays' folders that they were given
        self._locks: dict[object, threading.Lock] = {}
        self._metadata: dict[str, Mapping[str, str]] = {}

    def spread(self, array: Held, index: Index) -> list[str]:
        """Copy one file as often as it needs, and return the disks that took it."""
        holders, wanted = array.holders.get(index, []), self._catalog.copies_of(array.version)
        taken, refused = list(holders), set[str]()
        while not self._site.is_safe(taken, wanted) and len(refused) < _MOST_REFUSALS:
            if not (
                disk := self._choose(array.saved, index, taken, refused | array.unlisted, wanted)
            ):
                break
            try:
                self._begin(array, disk)
                sources = array.sources(index)
                self._fetch(array.saved, index, [x for x in sources if x in self._sources], disk)
            except OSError:
                refused.add(disk)
            else:
                taken.append(disk)
        return taken[len(holders) :]

    def _choose(
        self, saved: Saved, index: Index, taken: Sequence[str], refused: Set[str], wanted: int
    ) -> str | None:
        homes = saved.homes[saved.block_of(index)]
        near = {*homes, *self._site.group_of((taken or homes)[0])}
        size, barred = saved.file(index).size, refused | self._catalog.disk_pool.silent
        errors = self._catalog.disk_pool.errors.copy()
        gone = (x for x, error in errors.items() if isinstance(error, ConnectionError))
        awaited = self._catalog.awaited | self._catalog.awaited_if_gone.intersection(gone)
        near |= {x for x in awaited if not self._site.group_of(x)}  # A small store is one group.
        for disks in self._site.choices(taken, near, awaited.union(self._room), wanted):
            if fit := {x for x in disks if self._room.get(x, -1) >= size and x not in barred}:
                if needed := self._catalog.needed_among:
                    fit = fit - needed(fit) or fit
                best = next(saved.preference(index, fit | awaited.intersection(disks)))
                return best if best in fit else None
        return None

    def _begin(self, array: Held, disk: str) -> None:
        with self._locks.setdefault(place := (disk, array.saved.folder), threading.Lock()):
            if place not in self.begun:
                if not (metadata := self._metadata_of(*array[:2])):
                    raise OSError("it cannot be described")
                self._catalog.disk_pool.call(disk, "begin", metadata)
                self.begun.add(place)

    def _metadata_of(self, version: Version, saved: Saved) -> Mapping[str, str]:
        with self._locks.setdefault(None, threading.Lock()):
            if saved.folder not in self._metadata:
                self._metadata[saved.folder] = {}
                alike = version.by_folded_case()[saved.folder.lower()]
                try:
                    self._metadata[saved.folder] = metadata_files(
                        version.name, version.folder, alike, version.labels
                    )
                except Exception as error:  # such as a dtype that its owner has made up
                    _log.warning("%r cannot be repaired: %r", version.name, error)
            return self._metadata[saved.folder]

    def _fetch(self, saved: Saved, index: Index, sources: Sequence[str], disk: str) -> None:
        disk_pool, file = self._catalog.disk_pool, saved.file(index)
        addresses = filter(None, map(disk_pool.addresses.get, sources))
        if servers := {x.name: x.server for x in addresses if x.server}:
            disk_pool.call(disk, "fetch", *file, servers)
        else:
            copy_file(
                file, [partial(disk_pool.call, x) for x in sources], partial(disk_pool.call, disk)
            )


def paced(
    catalog: Catalog,
    function: Callable[[_T], Any],
    items: Sequence[_T],
    disk_of: Callable[[_T], str],
) -> list[Any]:
    """Return what `function` gives for each item, which stands for a file on the disk `disk_of` it.

    All the disks read at once, since a job waits for its busiest machine, and would otherwise wait
    for each in turn. Those that a job needs come last, take few files at a time, and rest.
    """

    def attempt(k: int) -> None:
        if time.monotonic() < began + longest:
            try:
                results[k] = function(items[k])
            except OSError as error:
                results[k] = error

    disk_pool, results, disks = catalog.disk_pool, dict[int, Any](), list(map(disk_of, items))
    turns = defaultdict[str, Iterator[int]](itertools.count)
    left = sorted(range(len(items)), key=lambda k: next(turns[disks[k]]))
    longest = TICK if catalog.needed_among else _LONGEST_REST if catalog.gives_way else math.inf
    while left := [k for k in left if k not in results]:
        needed = _needed(catalog, sources := {disks[k] for k in left})
        if free := [k for k in left if disks[k] not in needed]:
            threads = (2 if catalog.needed_among else 4) * (len(sources) - len(needed)) + 1
        else:
            threads = len(sources) if catalog.needed_among else max(1, len(sources) // 2)
        began = time.monotonic()
        in_parallel(attempt, free or left, min(threads, _MOST_THREADS), disk_pool.check)
        if not free and len(results) < len(items):
            _rest(catalog, time.monotonic() - began, sources)
    return [results[k] for k in range(len(items))]


def _needed(catalog: Catalog, disks: set[str]) -> set[str]:
    """Return those of these disks whose machines a job needs just now."""
    if catalog.needed_among:
        return catalog.needed_among(disks)
    answers = catalog.disk_pool.ask(catalog.answering(), "is_busy") if catalog.gives_way else {}
    return disks if any(answers.values()) else set()


def _rest(catalog: Catalog, worked: float, disks: set[str]) -> None:
    """Wait, so that each disk works for a quarter of the time, or until the mesh can spare one."""
    if needed := catalog.needed_among:
        comes_true(lambda: needed(disks) != disks, min(3 * worked, _LONGEST_REST), TICK / 10)
    else:  # Only half of the disks have been at work.
        time.sleep(min(worked, _LONGEST_REST))
