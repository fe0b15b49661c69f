"""Having the disks copy files from one another, until each file has enough copies, far apart."""

import itertools
import logging
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.format.zarr3 import metadata_files
from skerry.io.store.site import Site
from skerry.io.store.versions import Version
from skerry.system.threads import in_parallel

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


def make(
    catalog: Catalog, site: Site, arrays: Sequence[Held], disks: Collection[str]
) -> Counter[str]:
    """Have some of `disks` fetch the files that are not safe, and add them to the holders.

    It returns how many copies were made, by the version's folder.
    """
    fleet, made = catalog.fleet, Counter[str]()
    short = [
        (array, index)
        for array in arrays
        for wanted in [catalog.copies_of(array.version)]
        for index, holders in array.holders.items()
        if any(disk in disks for disk in holders) and not site.is_safe(holders, wanted)
    ]
    if not short:
        return made
    copier = _Copier(catalog, site, disks, fleet.ask(list(disks), "room"))
    sources = {disk for array, index in short for disk in array.holders[index] if disk in disks}
    short = by_turns(short, lambda task: min(sources.intersection(task[0].holders[task[1]])))
    takers = paced(catalog, lambda task: copier.spread(*task), short, sources)
    places = list(copier.begun)
    answers = fleet.each([(disk, "finish", folder) for disk, folder in places])
    synced = {place for place, x in zip(places, answers) if not isinstance(x, OSError)}
    for (array, index), new in zip(short, takers):
        for disk in (x for x in new if (x, array.saved.folder) in synced):
            array.holders[index].append(disk)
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
        holders, wanted = array.holders[index], self._catalog.copies_of(array.version)
        taken, refused = list(holders), set[str]()
        while not self._site.is_safe(taken, wanted) and len(refused) < _MOST_REFUSALS:
            if not (disk := self._choose(array.saved, index, taken, refused, wanted)):
                break
            try:
                self._begin(array, disk)
                self._fetch(array.saved, index, [x for x in holders if x in self._sources], disk)
            except OSError:
                refused.add(disk)
            else:
                taken.append(disk)
        return taken[len(holders) :]

    def _choose(
        self, saved: Saved, index: Index, taken: Sequence[str], refused: set[str], wanted: int
    ) -> str | None:
        near = {*saved.homes[saved.block_of(index)], *self._site.group_of(taken[0])}
        size, barred = saved.file(index).size, refused | self._catalog.fleet.silent
        gone = (
            x
            for x, e in self._catalog.fleet.errors.copy().items()
            if isinstance(e, ConnectionError)
        )
        awaited = self._catalog.awaited | self._catalog.awaited_if_gone.intersection(gone)
        near |= {x for x in awaited if not self._site.group_of(x)}  # A small store is one group.
        for disks in self._site.choices(taken, near, awaited.union(self._room), wanted):
            if fit := {x for x in disks if self._room.get(x, -1) >= size and x not in barred}:
                best = next(saved.preference(index, fit | awaited.intersection(disks)))
                return best if best in fit else None
        return None

    def _begin(self, array: Held, disk: str) -> None:
        with self._locks.setdefault(place := (disk, array.saved.folder), threading.Lock()):
            if place not in self.begun:
                if not (metadata := self._metadata_of(*array[:2])):
                    raise OSError("it cannot be described")
                self._catalog.fleet.call(disk, "begin", metadata)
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
        fleet, file = self._catalog.fleet, saved.file(index)
        addresses = filter(None, map(fleet.addresses.get, sources))
        if servers := {x.name: x.server for x in addresses if x.server}:
            fleet.call(disk, "fetch", *file, servers)
        else:
            copy_file(file, [partial(fleet.call, x) for x in sources], partial(fleet.call, disk))


def by_turns(items: Iterable[_T], disk_of: Callable[[_T], str]) -> list[_T]:
    """So that all disks read at once. A job waits for its busiest machine, and would otherwise wait
    for each in turn."""
    turns = defaultdict[str, Iterator[int]](itertools.count)
    return sorted(items, key=lambda item: next(turns[disk_of(item)]))


def paced(
    catalog: Catalog, function: Callable[[Any], Any], items: Sequence[Any], disks: Collection[str]
) -> list[Any]:
    """Work through files that are read from `disks`. In the background, and while jobs run, take
    few at once and rest."""
    fleet, results = catalog.fleet, list[Any]()
    while len(results) < len(items):
        is_busy = catalog.gives_way and any(fleet.ask(catalog.answering(), "is_busy").values())
        threads = min(_MOST_THREADS, max(1, len(disks) // 2) if is_busy else 4 * len(disks) + 1)
        count = 8 * threads if catalog.gives_way else len(items)
        began, some = time.monotonic(), items[len(results) : len(results) + count]
        results += in_parallel(function, some, threads, fleet.check)
        if is_busy:
            time.sleep(min(time.monotonic() - began, _LONGEST_REST))
    return results
