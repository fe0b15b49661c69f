"""Making lost copies again, and clearing away what abandoned saves left."""

import contextlib
import itertools
import logging
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence
from functools import partial
from typing import Any, NamedTuple

from skerry.errors import StoreError
from skerry.io.store.access import nonce
from skerry.io.store.catalog import RENEWAL, Catalog
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.disks.disk import may_pass
from skerry.io.store.disks.keys import DRAFT, namespace_of, split_version, version_folder
from skerry.io.store.format import shards
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.format.schema import is_header_of
from skerry.io.store.protocol import records
from skerry.io.store.protocol.membership import View
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Version, mend_manifest
from skerry.system.threads import in_background, in_parallel

_log = logging.getLogger("skerry")

ABANDONED_AFTER = 60 * RENEWAL  # seconds of silence. Being wrong fails that save, and no more
PRESSING = 8 * RENEWAL  # the same, when another save needs the room
_INTERVAL = 2.0  # seconds between looks, at least
_DISKS_A_SECOND = 30  # a look asks every disk, so a large store is looked at less often
_SCRUB_INTERVAL = 24 * 3600.0  # seconds between readings of every chunk
_LONGEST_WAIT = 300.0  # seconds between passes that have no cause, however costly they are
_LONGEST_REST = 5.0  # seconds
_LAST_WORDS = 10.0  # seconds that a closing mesh gives to a repair


class Health(NamedTuple):
    """Counts of one version's chunks. A copy on a disk that did not answer is not counted."""

    chunks: int
    short: int  # with sound copies on too few machines
    lost: int  # with none
    copied: int = 0
    unheard: tuple[str, ...] = ()  # disks that may have some of those, and did not answer


def inspect(catalog: Catalog, version: Version, *, deep: bool, fix: bool = False) -> Health:
    """Count the copies, by their sizes or, if `deep`, their checksums. `fix` makes more first."""
    counts, chunks, copied, unheard = list[int](), 0, 0, set[str]()
    for saved in version.arrays.values():
        holders, silent = _holders(catalog, saved, deep, fix)
        if fix:
            copied += copy(catalog, version, saved, holders, catalog.answering())
        counts += map(catalog.fleet.count_machines, holders.values())
        chunks, unheard = chunks + math.prod(saved.grid), unheard | silent
    short = chunks - sum(count >= catalog.copies for count in counts)
    return Health(chunks, short, chunks - len(counts), copied, tuple(sorted(unheard) * bool(short)))


def bad_metadata(catalog: Catalog, version: Version) -> dict[str, object]:
    """Each unsound `zarr.json` that other programs would read, with its text or its error."""
    if not catalog.store.location(version.folder):
        return {}
    nodes = {version.folder: None} | {saved.folder: saved for saved in version.arrays.values()}
    described = {f"{folder}/zarr.json": saved for folder, saved in nodes.items()}
    calls = [(disk, "get", key) for disk in catalog.answering() for key in described]
    return {
        key: text
        for (_, _, key), text in zip(calls, catalog.fleet.each(calls))
        if isinstance(text, OSError) or not is_header_of(described[key], text)
    }


def _mend_metadata(catalog: Catalog, version: Version) -> None:
    if not (bad := [key for key, x in bad_metadata(catalog, version).items() if not may_pass(x)]):
        return
    from skerry.io.store.format.zarr3 import metadata_files

    fleet, disks = catalog.fleet, catalog.answering()
    metadata = metadata_files(version.name, version.folder, version.arrays.values())
    fleet.ask(disks, "begin", {key: metadata[key] for key in bad})
    for key in bad:
        fleet.ask(disks, "finish", key.rpartition("/")[0])
    with contextlib.suppress(NoQuorum):  # They may have been missing as the version was going.
        catalog.clear_replaced(split_version(version.folder)[0])


def tidy(catalog: Catalog, abandoned_after: float = ABANDONED_AFTER) -> bool:
    """Spread records that some disk lacks, and remove the versions that can never be current.

    It returns whether there are drafts left, whose saves seem to be running.
    """
    fleet, (roster, seats) = catalog.fleet, catalog.view()
    if not roster.epoch:
        return False
    held, pinned, has_drafts = fleet.ask(list(seats), "versions"), catalog.pinned(), False
    census = fleet.run(records.look_up_all(roster))
    entries, uneven = census.entries, census.uneven
    ages: dict[str, dict[str, float]] = defaultdict(dict)
    for folders in held.values():
        for folder, age in folders.items():
            key, stamp = split_version(folder)
            ages[key][stamp] = min(age, ages[key].get(stamp, math.inf))
    for key in sorted(({*uneven, *ages} & set(entries)) - catalog.in_doubt(census)):
        at, record = entries[key]["stamp"], entries[key]["record"] or records.NOTHING
        others = ages[key].keys() - {record["version"]}
        others = {stamp for stamp in others if version_folder(key, stamp) not in pinned}
        with contextlib.suppress(NoQuorum):
            if others and max(others) > at and min(ages[key].values()) > abandoned_after:
                if key in uneven:  # A disk cannot promise until its damaged record is replaced.
                    fleet.run(records.settle(roster, key, at, record))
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
    with contextlib.suppress(StoreError):  # Chunks can be copied even so; see `advice`.
        catalog.persist("change the roster", lambda: catalog.ready(without, dead))
    catalog.persist("repair the store", lambda: tidy(catalog, abandoned_after))
    healths, current = {}, catalog.recorded()
    catalog.persist("repair the store", lambda: _mend_pins(catalog, current))
    catalog.store.mend_links(catalog, current)
    queue = _in_fair_order([*current, *(old for old, _ in catalog.retired())])
    for listed in queue:  # These go first, since the chunks may take hours.
        mend_manifest(catalog.fleet, catalog.persist("repair the store", catalog.view), listed)
    for listed in queue:
        if not (version := listed if listed.arrays else catalog.open_listed(listed)):
            continue
        try:
            healths[version.folder] = health = inspect(catalog, version, deep=deep, fix=True)
            if deep and not health.lost:
                _mend_metadata(catalog, version)
        except StoreError:
            raise
        except Exception as error:  # such as a dtype that Zarr refuses, which its owner made up
            _log.warning("%r cannot be repaired: %r", version.name, error)
            continue
        if health.copied:
            _log.info("made %d lost copies of %r again", health.copied, version.name)
    return healths


def _in_fair_order(versions: Sequence[Version]) -> list[Version]:
    """Those who have least go first, so that nobody waits for one person's costly repair.

    A manifest has a mark for each chunk, so its length tells the cost without its being read.
    """
    chunks = Counter[str]()
    for version in versions:
        counts = (1 + math.prod(saved.grid) for saved in version.arrays.values())
        chunks[namespace_of(version.folder)] += (
            version.manifest.size if version.manifest else sum(counts)
        )
    return sorted(versions, key=lambda version: chunks[namespace_of(version.folder)])


def advice(view: View) -> str:
    """What to do about voters that a repair has not been able to do without."""
    if not (absent := view.absent):
        return ""
    return (
        f"these voting disks do not answer: {', '.join(absent)}. Start each again, with an empty "
        f"disk under the same name if need be. If one is gone for good, add any machine and run "
        f"`skerry store repair STORE --forget {absent[0]}`"
    )


def _mend_pins(catalog: Catalog, current: Sequence[Version]) -> None:
    """Finish removing what was let go while a disk was away, and spread the other pins.

    A pin that most voters lack may only have been lost, so it stays while its version may be whole.
    """
    doubtful, readable = catalog.doubtfully_pinned(), {version.folder for version in current}
    for version, _ in catalog.retired():
        health = inspect(catalog, version, deep=False) if version.folder in doubtful else None
        if health and health.lost and not health.unheard:
            catalog.fleet.ask(catalog.view().roster.members, "unpin", doubtful[version.folder])
            catalog.clear_replaced(split_version(version.folder)[0])
        else:
            readable.add(version.folder)
    catalog.spread_pins(readable)


def _holders(
    catalog: Catalog, saved: Saved, deep: bool, fix: bool
) -> tuple[dict[Index, list[str]], set[str]]:
    """Of the chunks that have any. So it takes memory for files, not for a number in a record.

    With them come the disks that did not say what they have.
    """
    fleet = catalog.fleet
    holders: dict[Index, list[str]] = defaultdict(list)
    listings = fleet.ask(catalog.answering(), "sizes", saved.folder)
    members = catalog.persist("reach the store", catalog.view).roster.members
    unheard = {*fleet.addresses, *members} - listings.keys()
    copies = [
        (disk, index)
        for disk, sizes in listings.items()
        for name in sizes
        if (index := saved.index_of(name)) is not None and sizes[name] == saved.file(index).size
    ]
    if fix and (untidy := [x for x in listings if any(y.endswith(DRAFT) for y in listings[x])]):
        fleet.ask(untidy, "finish", saved.folder)
    if deep:
        copies, silent = _sound_copies(catalog, saved, copies, fix)
        unheard |= silent
    for disk, index in copies:
        holders[index].append(disk)
    if len(holders) < math.prod(saved.grid):  # A cluster soon stops listing a machine that is off.
        unlisted = {disk for homes in saved.homes for disk in homes} - listings.keys()
        unheard.update(filter(str.isprintable, unlisted))  # Its owner may have made them up.
    return holders, unheard


def _sound_copies(
    catalog: Catalog, saved: Saved, copies: Sequence[tuple[str, Index]], fix: bool
) -> tuple[list[tuple[str, Index]], set[str]]:
    """With them come the disks that could not say."""
    calls = [(disk, "is_sound", *saved.file(index)) for disk, index in copies]
    verdicts = dict(zip(copies, _paced(catalog, lambda call: catalog.fleet.call(*call), calls)))
    sound = [copy for copy in copies if verdicts[copy] is True]
    safe, damaged = {index for _, index in sound}, defaultdict[Index, list[str]](list)
    for disk, index in copies:
        if verdicts[disk, index] is False and index not in safe:
            damaged[index].append(disk)
    for index, disks in damaged.items():
        if len(disks) > 1 and _make_one(catalog, saved, index, disks, fix):
            sound.append((disks[0], index))
    return sound, {disk for disk, index in copies if may_pass(verdicts[disk, index])}


def _make_one(catalog: Catalog, saved: Saved, index: Index, disks: list[str], fix: bool) -> bool:
    """Whether damaged copies have a whole file between them. `fix` puts that on the first."""
    file, calls = saved.file(index), [partial(catalog.fleet.call, disk) for disk in disks]
    with contextlib.suppress(OSError, ValueError):
        if fix:
            copy_file(file, calls, calls[0], most=1)
        else:
            gets = [partial(call, "get", file.key, "") for call in calls]
            for _ in shards.sound_pieces(file, gets, most=1):
                catalog.fleet.check()
        return True
    return False


def copy(
    catalog: Catalog,
    version: Version,
    saved: Saved,
    holders: dict[Index, list[str]],
    disks: Collection[str],
) -> int:
    """Have some of `disks` fetch the chunks that are short, and add them to `holders`."""
    fleet = catalog.fleet
    short = [x for x, homes in holders.items() if 0 < fleet.count_machines(homes) < catalog.copies]
    if not short:
        return 0
    from skerry.io.store.format.zarr3 import metadata_files

    alike = version.by_folded_case()[saved.folder.lower()]
    metadata = metadata_files(version.name, version.folder, alike)
    least = min(saved.file(index).size for index in short)
    roomy = [disk for disk, room in fleet.ask(list(disks), "room").items() if room >= least]
    disks = fleet.ask(roomy, "begin", metadata).keys()

    def fetch(index: Index) -> str | None:
        source = holders[index][0]
        elsewhere = {x for x in disks if fleet.machine_of(x) != fleet.machine_of(source)}
        file = saved.file(index)
        server = fleet.addresses[source].server
        for disk in itertools.islice(saved.preference(index, elsewhere), 3):
            with contextlib.suppress(OSError):
                if server:
                    fleet.call(disk, "fetch", *file, {source: server})
                else:
                    copy_file(file, [partial(fleet.call, source)], partial(fleet.call, disk))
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

    It looks at the disks every few seconds, which is cheap. A whole pass follows if one has gone,
    come or been emptied, and otherwise only so often that passes take a hundredth of a core.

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
        self._scrubbed = self._due = time.monotonic()
        self._has_scrubbed = False
        self._disks: object = None  # as they were before the last pass
        self._advice = ""
        self._stopping = threading.Event()
        self._thread = in_background(self._run)

    def stop(self) -> None:
        """Let a pass that has begun go on for a while, so that even a short job repairs."""
        self._stopping.set()
        self._thread.join(_LAST_WORDS)

    def _run(self) -> None:
        while True:
            pause = _INTERVAL
            try:
                if not self._on_duty():
                    self._last_seen, self._disks = {}, None
                else:
                    with self._open_catalog() as catalog:
                        catalog.gives_way = True
                        self._look(catalog)
                        pause += len(catalog.fleet.addresses) / _DISKS_A_SECOND
            except (OSError, NoQuorum) as error:
                _log.info("the store cannot be repaired for now: %s", error)
            except Exception:
                _log.exception("repairing the store failed")
            if self._stopping.wait(pause):
                return

    def _scrub(self, began: float) -> None:
        """Read every chunk. That may take hours, and a lost machine must not wait for it."""

        def check() -> None:
            if self._stopping.is_set():
                raise StoreError("it is being closed")

        scrubbed = began - _SCRUB_INTERVAL  # If it fails, it is due again after the next pass.
        try:
            with self._open_catalog() as catalog:
                catalog.gives_way, catalog.fleet.check = True, check
                repair(catalog, deep=True)
                if catalog.copies > 1:
                    catalog.fleet.ask(catalog.view().roster.members, "note_scrub")
            scrubbed, self._has_scrubbed = began, True
        except (OSError, NoQuorum) as error:
            _log.info("the store's chunks cannot be read for now: %s", error)
        finally:
            self._scrubbed = scrubbed

    def _since_scrub(self, catalog: Catalog, now: float) -> float:
        """The disks keep the time, since no one process may be on duty for a whole day.

        A folder or a bucket has no second copy to mend from, so it is not read at every job's cost.
        """
        if self._has_scrubbed and now - self._scrubbed < _SCRUB_INTERVAL:
            return now - self._scrubbed  # Whoever may only read cannot have told the disks.
        if catalog.copies > 1 and (members := catalog.view().roster.members):
            if ages := catalog.fleet.ask(members, "since_scrub").values():
                return min(map(abs, ages))
            catalog.fleet.ask(members, "note_scrub")
        return now - self._scrubbed

    def _look(self, catalog: Catalog) -> None:
        now, view = time.monotonic(), catalog.view()
        seen = self._last_seen = dict.fromkeys(view.absent, now) | self._last_seen
        seen |= dict.fromkeys(view.seats, now)
        if any(0 <= now - when < self._grace for d, when in seen.items() if d not in view.seats):
            return  # it may only be restarting
        held = catalog.fleet.ask(list(view.seats), "versions")
        disks = view.roster, {x: (view.can_vote(x), bool(held.get(x))) for x in view.seats}
        if disks == self._disks and now < self._due:
            return
        self._disks, start, longest = disks, time.thread_time(), 10 * _INTERVAL
        try:
            repair(catalog, deep=False, without=view.absent)
            longest = _LONGEST_WAIT  # A pass that has failed is tried again sooner.
        finally:
            self._due = time.monotonic() + min(100 * (time.thread_time() - start), longest)
        if self._scrubbed < math.inf and self._since_scrub(catalog, now) > _SCRUB_INTERVAL:
            self._scrubbed = math.inf
            in_background(self._scrub, now)
        said, self._advice = self._advice, advice(catalog.view())
        if self._advice not in (said, "") and catalog.person.has_namespace:
            _log.warning("saves are at risk, as %s", self._advice)
