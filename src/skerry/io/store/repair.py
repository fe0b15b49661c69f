"""Making lost copies again, and clearing away what abandoned saves left."""

import contextlib
import itertools
import logging
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

from skerry.errors import StoreError
from skerry.io.store.catalog import RENEWAL, Catalog, Version, nonce
from skerry.io.store.disks.disk import is_sound
from skerry.io.store.disks.keys import split_version, version_folder
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.protocol import records
from skerry.io.store.protocol.terms import NoQuorum
from skerry.net.threads import in_background, in_parallel

_log = logging.getLogger("skerry")

ABANDONED_AFTER = 60 * RENEWAL  # seconds of silence. Being wrong fails that save, and no more
PRESSING = 8 * RENEWAL  # the same, when another save needs the room
_INTERVAL = 2.0  # seconds between looks, at least
_DISKS_A_SECOND = 30  # a look asks every disk, so a large store is looked at less often
_SCRUB_INTERVAL = 24 * 3600.0  # seconds between readings of every chunk
_LONGEST_REST = 5.0  # seconds
_LAST_WORDS = 10.0  # seconds that a closing mesh gives to a repair


class Health(NamedTuple):
    """Counts of one version's chunks."""

    chunks: int
    short: int  # with too few sound copies
    lost: int  # with none
    copied: int = 0


def inspect(catalog: Catalog, version: Version, *, deep: bool, fix: bool = False) -> Health:
    """Count the copies, by their sizes or, if `deep`, their checksums. `fix` makes more first."""
    counts, chunks, copied = list[int](), 0, 0
    for saved in version.arrays.values():
        holders = _holders(catalog, saved, deep)
        if fix:
            copied += copy(catalog, version, saved, holders, catalog.answering())
        counts += map(len, holders.values())
        chunks += math.prod(saved.grid)
    whole = sum(count >= catalog.copies for count in counts)
    return Health(chunks, chunks - whole, chunks - len(counts), copied)


def tidy(catalog: Catalog, abandoned_after: float = ABANDONED_AFTER) -> bool:
    """Spread records that some disk lacks, and remove the versions that can never be current.

    It returns whether there are drafts left, whose saves seem to be running.
    """
    fleet, (roster, seats) = catalog.fleet, catalog.view()
    if not roster.epoch:
        return False
    held, pinned, has_drafts = fleet.ask(list(seats), "versions"), catalog.pinned(), False
    entries, uneven = fleet.run(records.look_up_all(roster))
    ages: dict[str, dict[str, float]] = defaultdict(dict)
    for folders in held.values():
        for folder, age in folders.items():
            key, stamp = split_version(folder)
            ages[key][stamp] = min(age, ages[key].get(stamp, math.inf))
    for key in sorted({*uneven, *ages} & set(entries)):
        at, record = entries[key]["stamp"], entries[key]["record"] or records.NOTHING
        others = ages[key].keys() - {record["version"]}
        others = {stamp for stamp in others if version_folder(key, stamp) not in pinned}
        with contextlib.suppress(NoQuorum):
            if others and max(others) > at and min(ages[key].values()) > abandoned_after:
                latest = fleet.run(records.abandon(roster, key, max(others), nonce()))
            elif key in uneven or (others and min(others) < at):
                latest = fleet.run(records.settle(roster, key, at, record))
            else:
                has_drafts |= bool(others)
                continue
            catalog.collect(key, latest, held)
    # A saver that died just after its commit has left a lease on a version that stays.
    current = {version_folder(k, x["record"]["version"]) for k, x in entries.items() if x["record"]}
    fleet.each(
        [
            (disk, "drop", folder, True)
            for disk, folders in held.items()
            for folder, age in folders.items()
            if folder in current and abandoned_after < age < math.inf
        ]
    )
    return has_drafts


def clear_drafts(catalog: Catalog) -> bool:
    """Tidy up for a save that is short of room."""
    return bool(catalog.delegate("tidy")) if catalog.person.is_guest else tidy(catalog, PRESSING)


def repair(
    catalog: Catalog,
    *,
    deep: bool,
    without: Sequence[str] = (),
    dead: Sequence[str] = (),
    abandoned_after: float = ABANDONED_AFTER,
) -> dict[str, Health]:
    """One whole pass. Absent members in `without` lose their votes, if a majority remains.

    It returns the health of each version, by its folder.
    """
    if not catalog.persist("repair the store", catalog.view).roster.epoch:
        return {}
    with contextlib.suppress(StoreError):  # chunks can be copied even so
        catalog.persist("change the roster", lambda: catalog.ready(without, dead))
    catalog.persist("repair the store", lambda: tidy(catalog, abandoned_after))
    healths = {}
    for version in (*catalog.versions(), *(old for old, _ in catalog.retired())):
        try:
            healths[version.folder] = health = inspect(catalog, version, deep=deep, fix=True)
        except StoreError:
            raise
        except Exception as error:  # such as a dtype that Zarr refuses, which its owner made up
            _log.warning("%r cannot be repaired: %r", version.name, error)
            continue
        if health.copied:
            _log.info("made %d lost copies of %r again", health.copied, version.name)
    return healths


def _holders(catalog: Catalog, saved: Saved, deep: bool) -> dict[Index, list[str]]:
    """Of the chunks that have any. So it takes memory for files, not for a number in a record."""
    fleet, size = catalog.fleet, saved.file_size
    holders: dict[Index, list[str]] = defaultdict(list)
    copies = [
        (disk, index)
        for disk, sizes in fleet.ask(catalog.answering(), "sizes", saved.folder).items()
        for name in sizes
        if sizes[name] == size and (index := saved.index_of(name)) is not None
    ]
    if deep:
        calls = [(disk, "is_sound", saved.key(i), size, saved.mark(i)) for disk, i in copies]
        sound = _paced(catalog, lambda call: fleet.call(*call), calls)
        copies = [copy for copy, verdict in zip(copies, sound) if verdict is True]
    for disk, index in copies:
        holders[index].append(disk)
    return holders


def copy(
    catalog: Catalog,
    version: Version,
    saved: Saved,
    holders: dict[Index, list[str]],
    disks: Collection[str],
) -> int:
    """Have some of `disks` fetch the chunks that are short, and add them to `holders`."""
    short = [index for index, homes in holders.items() if 0 < len(homes) < catalog.copies]
    if not short:
        return 0
    from skerry.io.store.format.zarr3 import metadata_files

    fleet = catalog.fleet
    metadata = metadata_files(version.name, version.folder, [saved])
    roomy = [d for d, room in fleet.ask(list(disks), "room").items() if room >= saved.file_size]
    disks = fleet.ask(roomy, "begin", metadata).keys()

    def fetch(index: Index) -> str | None:
        (source,) = holders[index]
        chunk = saved.key(index), saved.file_size, saved.mark(index)
        server = fleet.addresses[source].server
        for disk in itertools.islice(saved.preference(index, set(disks) - {source}), 3):
            with contextlib.suppress(OSError):
                if server:
                    fleet.call(disk, "fetch", *chunk, source, server)
                elif is_sound(data := fleet.call(source, "get", chunk[0]), *chunk[1:]):
                    fleet.call(disk, "repair", chunk[0], data)
                else:
                    break
                return disk
        return None

    takers = _paced(catalog, fetch, short)
    synced = fleet.ask(list(disks), "finish", saved.folder)
    copies = [(index, disk) for index, disk in zip(short, takers) if disk in synced]
    for index, disk in copies:
        holders[index].append(disk)
    return len(copies)


def _paced(catalog: Catalog, function: Callable[[Any], Any], items: Sequence[Any]) -> list[Any]:
    """Work through chunks. In the background, and while jobs run, take few at once and rest."""
    fleet, disks, results = catalog.fleet, catalog.answering(), list[Any]()
    while len(results) < len(items):
        is_busy = catalog.gives_way and any(fleet.ask(disks, "is_busy").values())
        threads = min(64, max(1, len(disks) // 2) if is_busy else 4 * len(disks) + 1)
        count = 8 * threads if catalog.gives_way else len(items)
        began, some = time.monotonic(), items[len(results) : len(results) + count]
        results += in_parallel(function, some, threads, fleet.check)
        if is_busy:
            time.sleep(min(time.monotonic() - began, _LONGEST_REST))
    return results


class Scrubber:
    """Repairs a store in the background. Any number may run at once.

    Args:
        grace: Seconds for which a member may be absent before its vote and chunks are moved.
        on_duty: Asked before each look, so that of many machines only one does the work.
    """

    def __init__(
        self,
        open_catalog: Callable[[], contextlib.AbstractContextManager[Catalog]],
        grace: float,
        on_duty: Callable[[], bool] = lambda: True,
    ) -> None:
        self._open_catalog, self._grace, self._on_duty = open_catalog, grace, on_duty
        self._last_seen: dict[str, float] = {}
        self._scrubbed = time.monotonic()
        self._stopping = threading.Event()
        self._thread = in_background(self._run)

    def stop(self) -> None:
        """Let a pass that has begun go on for a while, so that even a short job repairs."""
        self._stopping.set()
        self._thread.join(_LAST_WORDS)

    def _run(self) -> None:
        while True:
            start, pause = time.thread_time(), _INTERVAL
            try:
                if not self._on_duty():
                    self._last_seen = {}
                else:
                    with self._open_catalog() as catalog:
                        catalog.gives_way = True
                        self._look(catalog)
                        pause += len(catalog.fleet.addresses) / _DISKS_A_SECOND
            except (OSError, NoQuorum) as error:
                _log.info("the store cannot be repaired for now: %s", error)
            except Exception:
                _log.exception("repairing the store failed")
            if self._stopping.wait(max(pause, 100 * (time.thread_time() - start))):
                return

    def _look(self, catalog: Catalog) -> None:
        now, view = time.monotonic(), catalog.view()
        seen = self._last_seen = dict.fromkeys(view.absent, now) | self._last_seen
        seen |= dict.fromkeys(view.seats, now)
        if any(0 <= now - when < self._grace for d, when in seen.items() if d not in view.seats):
            return  # it may only be restarting
        deep = now - self._scrubbed > _SCRUB_INTERVAL
        repair(catalog, deep=deep, without=view.absent)
        if deep:
            self._scrubbed = now
