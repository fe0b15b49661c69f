"""Making lost copies again, and clearing away what abandoned saves left."""

import contextlib
import logging
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from errno import EIO
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from skerry.errors import StoreError
from skerry.io.store import copies, inventory
from skerry.io.store.absences import MENDED, Absences
from skerry.io.store.access import nonce
from skerry.io.store.catalog import RENEWAL, Catalog
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.disks.disk import may_pass
from skerry.io.store.disks.spreading import UNCOUNTED, UNLISTED
from skerry.io.store.format import shards
from skerry.io.store.format.keys import (
    STAGED_WRITE,
    namespace_of,
    readers_key,
    split_version,
    version_folder,
)
from skerry.io.store.format.manifest import Index, Saved
from skerry.io.store.format.zarr3 import checks, metadata_files
from skerry.io.store.protocol import records
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.versions import Version, mend_manifest, unevenly_held
from skerry.system.threads import in_background
from skerry.system.watchdog import Timer

_timer = Timer("repair")
_log = logging.getLogger("skerry")

ABANDONED_AFTER = 60 * RENEWAL  # seconds of silence. Being wrong fails that save, and no more
PRESSING = 8 * RENEWAL  # the same, when another save needs the room
_INTERVAL = 2.0  # seconds between looks, at least
_DISKS_A_SECOND = 30  # a look asks every disk, so a large store is looked at less often
_SCRUB_INTERVAL = 24 * 3600.0  # seconds between readings of every chunk
_LONGEST_WAIT = 300.0  # seconds between passes that have no cause, however costly they are
_TROUBLES = "faults", "unfit"  # in a voter state. A change in them calls for a pass.
_LAST_WORDS = 10.0  # seconds that a closing mesh gives to a repair


Copy = tuple[str, Index]  # a disk, and one of an array's files


class Health(NamedTuple):
    """Counts of one version's chunks. A copy on a disk that did not answer is not counted."""

    chunks: int
    short: int  # with sound copies on too few machines
    lost: int  # with none
    copied: int = 0
    unheard: tuple[str, ...] = ()  # disks that may have some of those, and did not answer
    crowded: int = 0  # with several copies, which are all in one rack
    wanted: int = 2  # copies of each
    damaged: int = 0  # copies that were seen to be bad, and are still there

    @property
    def is_safe(self) -> bool:
        return not (self.short or self.crowded or self.damaged)


def inspect(
    catalog: Catalog,
    version: Version,
    *,
    deep: bool,
    fix: bool = False,
    known: inventory.Inventory | None = None,
) -> Health:
    """Count the copies, by their sizes or, if `deep`, their checksums. `fix` makes more first."""
    site, wanted, unheard = catalog.site(), catalog.copies_of(version), set[str]()
    counts, chunks, copied, crowded, damaged = list[int](), 0, 0, 0, 0
    for saved in version.arrays.values():
        held, bad, silent = _holders(catalog, version, saved, known or {}, deep, fix)
        holders = held.holders
        if fix:
            copied += copies.make(catalog, site, [held], set(catalog.answering())).total()
            bad = [(disk, index) for disk, index in bad if disk not in holders.get(index, ())]
            sound = holders if deep else _read_back(catalog, saved, holders, bad)
            spare = [x for x in bad if site.count_machines(sound.get(x[1], ())) >= wanted]
            bad = list(set(bad) - _remove_copies(catalog, saved, spare))
        damaged += len(bad)
        counts += map(site.count_machines, holders.values())
        crowded += sum(map(site.is_one_rack, holders.values()))
        chunks, unheard = chunks + math.prod(saved.grid), unheard | silent
    short = chunks - sum(count >= wanted for count in counts)
    away = tuple(sorted(unheard) * bool(short))
    return Health(chunks, short, chunks - len(counts), copied, away, crowded, wanted, damaged)


def _read_back(
    catalog: Catalog, saved: Saved, holders: dict[Index, list[str]], bad: Sequence[Copy]
) -> dict[Index, list[str]]:
    """The sound holders of these files. A copy of the wrong size may have what the others lack."""
    others = [(disk, x) for x in {index for _, index in bad} for disk in holders.get(x, ())]
    sound = defaultdict[Index, list[str]](list)
    for disk, index in _sound_copies(catalog, saved, others, fix=False)[0]:
        sound[index].append(disk)
    return sound


def _remove_copies(catalog: Catalog, saved: Saved, bad: Sequence[Copy]) -> set[Copy]:
    """One that stayed would count as sound whenever only sizes are read. Returns those removed."""
    if catalog.excused - set(catalog.answering()):  # Their copies were counted, but not seen.
        return set()
    calls = [
        (disk, "finish", saved.folder, [saved.file(index).key.rpartition("/")[2]])
        for disk, index in bad
    ]
    return {
        x for x, done in zip(bad, catalog.disk_pool.each(calls)) if not isinstance(done, OSError)
    }


def at_a_glance(catalog: Catalog, versions: Sequence[Version]) -> dict[str, Health]:
    """The health, by folder, of the versions that `Catalog.versions` has just given, from a few
    requests for them all. Those that need a closer look are left out."""
    healths = {
        version.folder: inspect(catalog, version, deep=False, known=known)
        for batch, known in inventory.take(catalog, versions)
        for version in batch
    }
    if any(health.unheard for health in healths.values()) and catalog.await_silent():
        return {}
    unsafe = {folder for folder, health in healths.items() if not health.is_safe}
    sure = [  # They have not just been saved over, and the voters agree on that.
        version.folder
        for version in (catalog.recorded() if unsafe else ())
        if version.folder in unsafe
        and split_version(version.folder)[0] not in catalog.census.uneven
    ]
    whole = [x for x in versions if x.folder in healths and x.folder not in unsafe]
    return {folder: healths[folder] for folder in (*sure, *_well_recorded(catalog, whole))}


def _well_recorded(catalog: Catalog, versions: Sequence[Version]) -> list[str]:
    """The folders of those whose record, manifest and metadata are surely in order."""
    disk_pool, view = catalog.disk_pool, catalog.persist("list the store", catalog.view)
    odd = catalog.census.uneven | catalog.census.ruined
    doubtful = {version.folder for version in unevenly_held(disk_pool, view, versions)}
    headers = [item for version in versions for item in _headers(catalog, version).items()]
    asked = dict.fromkeys(view.voter_states if headers else (), tuple((key,) for key, _ in headers))
    for texts in disk_pool.ask_many("get", asked).values():
        bad = (key for (key, passes), text in zip(headers, texts) if not (text and passes(text)))
        doubtful.update(key.partition("/")[0] for key in bad)
    alike = [
        version
        for version in versions
        if not (version.is_set_aside or version.folder in doubtful)
        and odd.isdisjoint([key := split_version(version.folder)[0], readers_key(key)])
    ]
    # The same voters have each of these, so all are as safe as the one that needs most copies.
    neediest = max(alike, key=catalog.copies_of, default=None)
    return [x.folder for x in alike] if neediest and not catalog.record_risk(neediest) else []


def _headers(catalog: Catalog, version: Version) -> dict[str, Callable[[object], bool]]:
    """Each `zarr.json` that other programs would read, with the test of its text."""
    if not catalog.store.location(version.folder):
        return {}
    return checks(version.folder, list(version.arrays.values()), version.labels)


def bad_metadata(catalog: Catalog, version: Version) -> dict[str, object]:
    """Each unsound `zarr.json` that other programs would read, with its text or its error."""
    if not (described := _headers(catalog, version)):
        return {}
    catalog.disk_pool.ask(catalog.answering(), "uncache", list(described))
    calls = [(disk, "get", key) for disk in catalog.answering() for key in described]
    return {
        key: text
        for (_, _, key), text in zip(calls, catalog.disk_pool.each(calls))
        if isinstance(text, OSError) or not described[key](text)
    }


def _mend_metadata(catalog: Catalog, version: Version) -> None:
    if not (bad := [key for key, x in bad_metadata(catalog, version).items() if not may_pass(x)]):
        return
    disk_pool, disks = catalog.disk_pool, catalog.answering()
    metadata = metadata_files(version.name, version.folder, version.arrays.values(), version.labels)
    disk_pool.ask(disks, "begin", {key: metadata[key] for key in bad})
    for key in bad:
        disk_pool.ask(disks, "finish", key.rpartition("/")[0])
    with contextlib.suppress(NoQuorum):  # They may have been missing as the version was going.
        catalog.clear_replaced(split_version(version.folder)[0])


def tidy(catalog: Catalog, abandoned_after: float = ABANDONED_AFTER) -> bool:
    """Spread records that some disk lacks, and remove the versions that can never be current.

    It returns whether there are staged writes left, whose saves seem to be running.
    """
    disk_pool, (membership, voter_states) = catalog.disk_pool, catalog.view()
    if not membership.epoch:
        return False
    held, pinned = disk_pool.ask(list(voter_states), "versions"), catalog.pinned()
    has_staged_writes = False
    census = disk_pool.run(records.look_up_all(membership))
    entries, uneven = census.entries, census.uneven
    ages: dict[str, dict[str, float]] = defaultdict(dict)
    for folders in held.values():
        for folder, age in folders.items():
            key, commit_id = split_version(folder)
            ages[key][commit_id] = min(age, ages[key].get(commit_id, math.inf))
    for key in sorted(({*uneven, *ages} & set(entries)) - catalog.in_doubt(census)):
        at, record = entries[key]["stamp"], entries[key]["record"] or records.NOTHING
        others = ages[key].keys() - {record["version"]}
        others = {commit_id for commit_id in others if version_folder(key, commit_id) not in pinned}
        with contextlib.suppress(NoQuorum):
            if others and max(others) > at and min(ages[key].values()) > abandoned_after:
                if key in uneven:  # A disk cannot promise until its damaged record is replaced.
                    disk_pool.run(records.settle(membership, key, at, record))
                latest = disk_pool.run(records.abandon(membership, key, max(others), nonce()))
            elif key in uneven or (others and min(others) < at):
                latest = disk_pool.run(records.settle(membership, key, at, record))
            else:
                has_staged_writes |= bool(others)
                continue
            catalog.collect(key, latest, held)
    # A saver that died just after its commit has left a lease on a version that stays.
    current = {version_folder(k, x["record"]["version"]) for k, x in entries.items() if x["record"]}
    disk_pool.each(
        [
            (disk, "drop", folder, True)
            for disk, folders in held.items()
            for folder, age in folders.items()
            if folder in current and abandoned_after < age < math.inf
        ]
    )
    return has_staged_writes


def clear_staged_writes(catalog: Catalog) -> bool:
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
    """One whole pass. Absent members in `without` lose their votes, as do those that are unfit,
    if a majority remains.

    Missing copies are made first, and only then, if `deep`, is every copy read. It returns the
    health of each version, by its folder.
    """
    if not catalog.persist("repair the store", catalog.view).membership.epoch:
        return {}
    if deep:
        catalog.uncache()
    with contextlib.suppress(NoQuorum):
        catalog.note_unfit()
    if set((view := catalog.reach()).absent) <= {*without, *dead}:  # or the rest may be too few
        without = [*without, *view.unfit]
    with contextlib.suppress(StoreError):  # Chunks can be copied even so; see `advice`.
        catalog.persist("change the membership", lambda: catalog.ready(without, dead))
    catalog.persist("repair the store", lambda: tidy(catalog, abandoned_after))
    if catalog.salvages and (incomplete := catalog.reach().incomplete):
        _log.warning("skerry: this copy of the store lacked records, and will do without them")
        catalog.disk_pool.ask(incomplete, "recount")
        catalog.wait_for_stragglers()
    healths, current = dict[str, Health](), catalog.recorded()
    catalog.spread_readers({key: x["record"] for key, x in catalog.census.entries.items()})
    doubted = catalog.persist("repair the store", partial(catalog.in_doubt, catalog.census))
    catalog.persist("repair the store", lambda: _mend_pins(catalog, current))
    # To copy such a version back would hide that it may have been removed.
    current = [x for x in current if split_version(x.folder)[0] not in doubted]
    for version in current:  # A driver may have died just after its commit.
        catalog.store.publish(version.name, version.folder)
    queue = _in_fair_order([*current, *(old for old, _ in catalog.retired())])
    view = catalog.persist("repair the store", catalog.view)
    for listed in unevenly_held(catalog.disk_pool, view, queue):  # The chunks may take hours.
        mend_manifest(catalog.disk_pool, catalog.persist("repair the store", catalog.view), listed)
    with contextlib.suppress(NoQuorum, records.Overtaken):
        catalog.record_groups()
    for batch, known in inventory.take(catalog, queue):
        healths |= make_missing_copies(catalog, batch, known)
    for batch, known in inventory.take(catalog, queue if deep else ()):
        for version in batch:
            with _sparing_the_rest(version):
                health = inspect(catalog, version, deep=True, fix=True, known=known)
                before = healths.get(version.folder, Health(0, 0, 0)).copied
                healths[version.folder] = health._replace(copied=before + health.copied)
                if not health.lost:
                    _mend_metadata(catalog, version)
                _note_copies(version, health.copied)
    return healths


def make_missing_copies(
    catalog: Catalog, versions: Sequence[Version], known: inventory.Inventory
) -> dict[str, Health]:
    """Those of many versions are made together, so that all the disks are at work."""
    healths, arrays = {}, list[copies.Held]()
    for version in versions:
        with _sparing_the_rest(version):
            healths[version.folder] = health = inspect(catalog, version, deep=False, known=known)
            for saved in version.arrays.values():
                _clear_old_staged_writes(
                    catalog, saved, inventory.listing_of(catalog, saved, known)
                )
                if not health.is_safe:
                    arrays.append(_holders(catalog, version, saved, known)[0])
    made = copies.make(catalog, catalog.site(), arrays, set(catalog.answering()))
    bad = {folder for folder, health in healths.items() if health.damaged}
    for batch, after in inventory.take(
        catalog, [x for x in versions if made[x.folder] or x.folder in bad]
    ):
        for version in batch:
            health = inspect(catalog, version, deep=False, fix=version.folder in bad, known=after)
            healths[version.folder] = health._replace(copied=made[version.folder])
            _note_copies(version, made[version.folder])
    return healths


def _note_copies(version: Version, count: int) -> None:
    if count:
        _log.info("made %d lost copies of %r again", count, version.name)


@contextlib.contextmanager
def _sparing_the_rest(version: Version) -> Iterator[None]:
    """Its owner may have made its manifest up."""
    try:
        yield
    except StoreError:
        raise
    except Exception as error:
        _log.warning("%r cannot be repaired: %r", version.name, error)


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


def _warn_of_damage(catalog: Catalog, healths: Iterable[Health]) -> None:
    if count := sum(bool(x.damaged or (x.lost and not x.unheard)) for x in healths):
        _log.warning(
            "skerry: %d of the store's saves have damage that could not be mended. Run "
            "`skerry store verify %s` to see which, and restore them while your backups have them",
            *(count, catalog.store.where),
        )


def advice(view: View) -> str:
    """What to do about voters that a repair has not been able to do without."""
    if not (absent := view.absent):
        return ""
    return (
        f"these voting disks do not answer: {', '.join(absent)}. Start each again, with an empty "
        f"disk under the same name if need be. If one is gone for good, add any machine and run "
        f"`skerry store repair STORE --forget {absent[0]}`"
    )


def advice_on_drives(view: View) -> str:
    """What to do about the drives that their servers have found wanting."""
    unwritable = (x for x, state in view.voter_states.items() if "has_unwritable_drive" in state)
    if not (disks := sorted({*view.ailing, *view.unfit, *unwritable})):
        return ""
    return (
        f"these disks have a drive that is failing or not mounted: {', '.join(disks)}. Mount or "
        f"replace it, but keep it until `skerry store ls` shows that every save is ok"
    )


def advice_on_racks(view: View) -> str:
    """What to do if there are too few racks to keep the voters apart."""
    for rack, count in view.vital_racks.items():
        return (
            f"rack {rack} has {count} of the store's {len(view.membership.members)} voting disks, "
            f"so saves, and perhaps loads, stop while it is off. To outlive any rack, a store "
            f"needs two machines in each of three racks"
        )
    if view.racks and (unknown := sorted(view.voter_states.keys() - view.racks.keys())):
        return (
            f"these disks name no rack, so a rack that they are in may have every copy of a save: "
            f"{', '.join(unknown)}. Start each again with --rack"
        )
    return ""


def _mend_pins(catalog: Catalog, current: Sequence[Version]) -> None:
    """Finish removing what was let go while a disk was away, and spread the other pins.

    A pin that most voters lack may only have been lost, so it stays while its version may be whole.
    """
    doubtful, readable = catalog.doubtfully_pinned(), {version.folder for version in current}
    for version, _ in catalog.retired():
        health = inspect(catalog, version, deep=False) if version.folder in doubtful else None
        if health and health.lost and not health.unheard:
            catalog.disk_pool.ask(
                catalog.view().membership.members, "unpin", doubtful[version.folder]
            )
            catalog.clear_replaced(split_version(version.folder)[0])
        else:
            readable.add(version.folder)
    catalog.spread_pins(readable)


def _holders(
    catalog: Catalog,
    version: Version,
    saved: Saved,
    known: inventory.Inventory,
    deep: bool = False,
    fix: bool = False,
) -> tuple[copies.Held, list[Copy], set[str]]:
    """Of the chunks that have any. So it takes memory for files, not for a number in a record.

    With them come the bad copies, and the disks that did not say all that they have.
    """
    disk_pool = catalog.disk_pool
    holders: dict[Index, list[str]] = defaultdict(list)
    heard, listings = listing = inventory.listing_of(catalog, saved, known)
    members = catalog.reach().membership.members
    unheard = {*disk_pool.addresses, *members} - heard
    catalog.unlisted |= (unlisted := frozenset(unheard))
    found, bad, uncounted = _by_size(saved, listing)
    unheard.update(disk for disk, sizes in listings.items() if UNCOUNTED in sizes.values())
    if fix:
        _clear_old_staged_writes(catalog, saved, listing)
    if deep:
        found, unsound, silent = _sound_copies(catalog, saved, found, fix)
        bad, unheard = bad + unsound, unheard | silent
    for disk, index in found:
        holders[index].append(disk)
    if restarting := catalog.excused - heard:
        for index in holders:
            holders[index] += restarting.intersection(saved.homes[saved.block_of(index)])
    if len(holders) < math.prod(saved.grid):  # A cluster soon stops listing a machine that is off.
        others = {disk for homes in saved.homes for disk in homes} - heard
        unheard.update(catalog.reach().ailing)
        blind = [
            x for x in catalog.answering() if x not in heard or UNLISTED in listings.get(x, ())
        ]
        # A drive that lists nothing may yet give its files. The manifest has a size for each.
        for index in saved.indices() if blind and saved.sizes else ():
            if index not in holders:
                uncounted[index] += blind
        unheard.update(filter(str.isprintable, others))  # Its owner may have made them up.
    return copies.Held(version, saved, holders, uncounted, unlisted), bad, unheard


def _by_size(
    saved: Saved, listing: inventory.Listing
) -> tuple[list[Copy], list[Copy], dict[Index, list[str]]]:
    """Return the copies of the right size, those of another, and the disks of those that do not
    count."""
    right, wrong, uncounted = list[Copy](), list[Copy](), defaultdict[Index, list[str]](list)
    for disk, sizes in listing.sizes.items():
        for name, size in sizes.items():
            if (index := saved.index_of(name)) is None:
                continue
            if size == UNCOUNTED:
                uncounted[index].append(disk)
            else:
                (right if size == saved.file(index).size else wrong).append((disk, index))
    return right, wrong, uncounted


def _clear_old_staged_writes(catalog: Catalog, saved: Saved, listing: inventory.Listing) -> None:
    if untidy := [
        x for x, names in listing.sizes.items() if any(y.endswith(STAGED_WRITE) for y in names)
    ]:
        catalog.disk_pool.ask(untidy, "finish", saved.folder)


def _sound_copies(
    catalog: Catalog, saved: Saved, found: Sequence[Copy], fix: bool
) -> tuple[list[Copy], list[Copy], set[str]]:
    """With them come the bad ones, as on a bad sector, and the disks that could not say."""
    calls = [(disk, "is_sound", *saved.file(index)) for disk, index in found]
    answers = copies.paced(
        catalog, lambda call: catalog.disk_pool.call(*call), calls, itemgetter(0)
    )
    verdicts = dict(zip(found, answers))
    sound = [copy for copy in found if verdicts[copy] is True]
    safe, damaged = {index for _, index in sound}, defaultdict[Index, list[str]](list)
    for disk, index in found:
        if verdicts[disk, index] is False and index not in safe:
            damaged[index].append(disk)
    for index, disks in damaged.items():
        if len(disks) > 1 and _make_one(catalog, saved, index, disks, fix):
            sound.append((disks[0], index))
    bad = [x for x in found if verdicts[x] is False or getattr(verdicts[x], "errno", 0) == EIO]
    return sound, bad, {disk for disk, index in found if may_pass(verdicts[disk, index])}


def _make_one(catalog: Catalog, saved: Saved, index: Index, disks: list[str], fix: bool) -> bool:
    """Whether damaged copies have a whole file between them. `fix` puts that on the first."""
    file, calls = saved.file(index), [partial(catalog.disk_pool.call, disk) for disk in disks]
    with contextlib.suppress(OSError, ValueError):
        if fix:
            copy_file(file, calls, calls[0], most=1)
        else:
            gets = [partial(call, "get", file.key, "") for call in calls]
            for _ in shards.sound_pieces(file, gets, most=1):
                catalog.disk_pool.check()
        return True
    return False


class Scrubber:
    """Repairs a store in the background. Any number may run at once.

    It looks at the disks every few seconds, which is cheap. A whole pass follows if one has gone,
    come or been emptied, and otherwise only so often that passes take a hundredth of a core.

    Args:
        grace: Seconds for which each disk may be absent before its vote and chunks are moved.
        on_duty: Asked before each look, so that of many machines only one does the work.
        own: The folder of this machine's disk. It keeps how long each other has been absent, so
            that a restart does not begin their `grace` again.
    """

    def __init__(
        self,
        open_catalog: Callable[[], contextlib.AbstractContextManager[Catalog]],
        grace: float,
        on_duty: Callable[[], bool] = lambda: True,
        own: Path | None = None,
    ) -> None:
        self._open_catalog, self._grace, self._on_duty = open_catalog, grace, on_duty
        self._absences = Absences(own)
        self._is_refilling = False
        self._scrubbed = self._due = _timer.now()
        self._has_scrubbed = False
        self._was_safe = False  # The last pass left no copy to be made.
        self._disks: dict[str, object] = {}  # as they were before the last pass
        self._missed = frozenset[str]()  # those that were restarting then
        self._unlisted = set[str]()  # those that did not list their files then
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
                    self._disks = {}
                    self._absences.forget()
                else:
                    with self._open_catalog() as catalog:
                        catalog.gives_way = True
                        self._look(catalog)
                        pause += len(catalog.disk_pool.addresses) / _DISKS_A_SECOND
            except (OSError, NoQuorum) as error:
                _log.info("the store cannot be repaired for now: %s", error)
            except Exception:
                _log.exception("repairing the store failed")
            if _timer.wait(self._stopping, pause):
                return

    def _scrub(self, began: float) -> None:
        """Read every chunk. That may take hours, and a lost machine must not wait for it."""

        def check() -> None:
            if self._stopping.is_set():
                raise StoreError("it is being closed")

        scrubbed = began - _SCRUB_INTERVAL  # If it fails, it is due again after the next pass.
        try:
            with self._open_catalog() as catalog:
                catalog.gives_way, catalog.disk_pool.check = True, check
                _warn_of_damage(catalog, repair(catalog, deep=True).values())
                if catalog.copies > 1:
                    catalog.disk_pool.ask(catalog.view().membership.members, "note_scrub")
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
        if catalog.copies > 1 and (members := catalog.view().membership.members):
            if ages := catalog.disk_pool.ask(members, "since_scrub").values():
                return min(map(abs, ages))
            catalog.disk_pool.ask(members, "note_scrub")
        return now - self._scrubbed

    def _count_absences(self, catalog: Catalog, view: View) -> tuple[frozenset[str], list[str]]:
        """The disks that are restarting, and the lost ones whose files are yet to be copied.

        One that answers, but does not list its files, is away too, so that its excuse expires.
        """
        present = view.voter_states.keys() - self._unlisted
        away = self._absences.count({*view.absent, *catalog.disk_pool.addresses}, present)
        self._absences.keep(away, self._grace)
        restarting = frozenset(disk for disk in away if away[disk] < self._grace)
        unmended = [disk for disk in away if self._grace <= away[disk] < MENDED]
        catalog.excused = restarting.union(present if self._grace else ()).difference(view.ailing)
        catalog.awaited = frozenset() if unmended else restarting
        if catalog.awaited and view.racks:  # One whose rack is not on record may be no choice.
            catalog.awaited &= {disk for group in catalog.groups() for disk in group}
        return restarting, unmended

    def _look(self, catalog: Catalog) -> None:
        now, view = _timer.now(), catalog.view()
        restarting, unmended = self._count_absences(catalog, view)
        held = catalog.disk_pool.ask(list(view.voter_states), "versions")
        held |= {x: {} for x in view.ailing}  # as if empty
        disks = {x: self._disks[x] for x in restarting & self._disks.keys()}
        disks |= {
            x: (view.membership, view.can_vote(x), bool(held.get(x)), *map(state.get, _TROUBLES))
            for x, state in view.voter_states.items()
        }
        has_cause = disks != self._disks or not self._missed <= restarting
        has_cause |= not restarting.isdisjoint(view.voter_states)  # It may list its files now.
        if not has_cause and (now < self._due or (restarting and self._was_safe)):
            return
        self._disks, self._missed = disks, restarting
        self._is_refilling = not all(held.values()) or (self._is_refilling and not self._was_safe)
        if self._is_refilling:  # What is missing may have been on a disk that is now empty.
            catalog.awaited = frozenset()
        elif not (unmended or view.racks):
            catalog.awaited_if_gone = catalog.excused
        start, longest = time.thread_time(), 10 * _INTERVAL
        try:
            self._was_safe, lost = False, [x for x in view.absent if x not in restarting]
            healths = repair(catalog, deep=False, without=lost).values()
            self._was_safe = not any(health.short for health in healths)
            if self._was_safe:
                self._absences.note_mended(unmended)
            longest = _LONGEST_WAIT  # A pass that has failed is tried again sooner.
        finally:
            self._unlisted = catalog.unlisted & view.voter_states.keys()
            self._due = _timer.now() + min(100 * (time.thread_time() - start), longest)
        if self._scrubbed < math.inf and self._since_scrub(catalog, now) > _SCRUB_INTERVAL:
            self._scrubbed = math.inf
            in_background(self._scrub, now)
        said, self._advice = (
            self._advice,
            (advice(view := catalog.view()) or advice_on_drives(view) or advice_on_racks(view)),
        )
        if self._advice not in (said, "") and catalog.person.has_namespace:
            _log.warning("saves are at risk, as %s", self._advice)
