"""What `store=` means: one shared folder or bucket, or a disk on each machine."""

import contextlib
import logging
import math
import os
import re
import secrets
import shlex
import socket
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar
from urllib.parse import unquote

from skerry.cluster import helpers
from skerry.errors import StoreError
from skerry.io.store import kinds, links, owners
from skerry.io.store.access import Access, nonce
from skerry.io.store.catalog import Catalog, Interrupted
from skerry.io.store.disks import mounts
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import DiskAddress, Links
from skerry.io.store.disks.server import ServerSettings, Started
from skerry.io.store.disks.stalls import unless_hung
from skerry.io.store.disks.stragglers import HURRIED
from skerry.io.store.format.keys import BUCKETS, CHECKPOINTS, VERSION, split_version
from skerry.io.store.format.labels import Labels
from skerry.io.store.kinds import INSIDE, STAND_IN, Kind
from skerry.io.store.knowledge import Call, Forestalled, Knowledge
from skerry.io.store.owners import EVERYONE, Person, checked_user, current_user
from skerry.io.store.pins import Holder, Pin
from skerry.io.store.protocol.terms import Awaited, NoQuorum
from skerry.io.store.recollection import Recollection
from skerry.io.store.repair import Scrubber, advice_on_racks
from skerry.io.store.versions import MOST_COPIES, Label, Version
from skerry.net import rpc
from skerry.system import nfs, rights
from skerry.system.linux import allow_many_files
from skerry.system.threads import attended, in_background
from skerry.system.watchdog import Watchdog
from skerry.units import MiB

if TYPE_CHECKING:  # a disk server has a store too, and has no use for the workers' part
    from skerry.io.store.reading import Source
    from skerry.io.store.saving import Write
    from skerry.layout import Spec

_T = TypeVar("_T")

Check = Callable[[], object]
Machines = Mapping[int, int | str]  # of each rank

# For more than a crowd of ranks, the driver reads small arrays and sends them with its orders.
_CROWD, _SMALL, _MOST_CARRIED = 64, 1 * MiB, 16 * MiB
# A larger save does not wait while the version that it replaces goes. But it waits for every disk,
# as its load does: to do without one that is only late would cost far more.
_REMOVED_LATER = 64 * MiB
_LAST_CHANCE = 300.0  # seconds
_AT_OPENING = 4.0  # seconds that a new mesh waits for a store which is in trouble
_PATIENCE = 2.0  # seconds for killed servers to go
_log = logging.getLogger("skerry")


class Store:
    """Machines' own disks, wherever they are served. Each chunk goes to two of them, or three."""

    copies = 2
    has_one_disk = False  # so the analyst is warned
    is_begun_by_a_save = True  # Otherwise it is begun on purpose; see `begin`.
    where = "STORE"  # as `skerry store` takes it
    is_repaired_by_daemons = False  # Otherwise each open mesh repairs it.
    is_a_daemons = False  # A daemon outlives a store that is wiped and begun again.
    was_served = False  # It is a folder of stand-in disks, which have been machines' own.
    notes: mounts.VersionNotes | None = None  # for a folder, except in a dry run
    _may_be_large = False
    deadline = 15.0  # seconds for which a machine may pause; a mesh puts its own here

    def __init__(self, addresses: Callable[[], Sequence[DiskAddress]]) -> None:
        self.addresses, self.person = addresses, Person(current_user())
        self._known: dict[str, DiskAddress] = {}  # every disk so far, as one may be back later
        self._absent = frozenset[str]()
        self.identity = ""  # of the store that was first found here
        self.is_seen_by_workers = False  # Every worker has read that identity; see `chunks.write`.
        self._compared = set[str]()  # names for which a save that was set aside has been sought
        self.unfit: dict[str, float] = {}  # disks that could not take the records, and until when
        self._groups: tuple[tuple[str, ...], ...] = ()  # of disks, at the latest load
        self.committed: dict[str, str] = {}  # by key, the latest version that was settled from here
        self.knowledge = Knowledge()
        self._advice = ""
        self._links = Links()
        self._recollection: Recollection | None = None
        self.pins = Holder(self)
        self._removals: list[threading.Thread] = []
        self._scrubber: Scrubber | None = None

    def how_to_begin(self) -> str:
        return f"run `skerry store init {shlex.quote(self.where)}`"

    def disk_of(self, machine: int | str) -> str | None:
        """The disk that is on one of the mesh's machines."""
        return None

    @contextlib.contextmanager
    def catalog(
        self,
        check: Check = bool,
        *,
        patient: bool = False,
        after: Catalog | None = None,
        linger: float = math.inf,
        is_brief: bool = False,
    ) -> Iterator[Catalog]:
        """`check` is called while a head or a disk is slow, and may raise to end the wait.

        A `patient` operation is one that a job depends on, so it waits for a machine that pauses.
        What an earlier attempt has waited counts too, if that is given as `after`.

        A large store of servers passes over a disk that is `linger` seconds behind the rest. For
        an operation that `is_brief`, it asks only the voters and the disks that are used.
        """
        with contextlib.closing(DiskPool([], check, self._links)) as disk_pool:
            disk_pool.linger = linger if self._may_be_large else math.inf
            if after and (since := after.disk_pool.still_silent()):
                disk_pool.pass_over(since, since)
            catalog = Catalog(disk_pool, self.copies, self.person, self)
            catalog.patience = self.deadline if patient else 0.0
            if is_brief and (known := self._recollection) and known.is_recent:
                catalog.recalled = known
                self.locate_again(disk_pool, catalog.patience)
                if disk_pool.addresses != known.addresses:
                    catalog.widen()
            else:
                self.locate(disk_pool, catalog.patience)
            self._known = self._known | disk_pool.addresses
            yield catalog
            self._known = self._known | disk_pool.addresses
            silent = disk_pool.silent - disk_pool.late
            self._absent = frozenset(self._known.keys() - disk_pool.addresses.keys() | silent)

    def locate(self, disk_pool: DiskPool, patience: float = 0.0) -> None:
        """Tell a disk pool where the disks are now."""
        disk_pool.relist(attended(self.addresses, disk_pool.check))

    def locate_again(self, disk_pool: DiskPool, patience: float) -> None:
        """The same, where the voters' voter states would show any change that this misses."""
        self.locate(disk_pool, patience)

    def remember(self, recollection: Recollection | None) -> None:
        self._recollection = recollection if self._may_be_large else None

    def known_disks(self) -> Mapping[str, DiskAddress]:
        """Those heard of so far, as pins are renewed too. It is replaced, and never changed."""
        return self._known

    def has_lost_a_server(self) -> bool:
        """Whether one that this store started has ended, which `locate` would start again."""
        return False

    def surely_lapsed(self, pins: set[str]) -> set[str]:
        """Of all those whose notice has run out, by their files' dates."""
        return pins

    def check_kind(self, disk_pool: DiskPool) -> None:
        """The disks may all be blank. Raise if that is because the store is of another kind now."""

    def recognise(self, identity: str, catalog: Access) -> None:
        """Raise if blank disks, or another store's, are in the place of the one that was here."""
        if self.identity not in ("", identity) and not self.is_a_daemons:
            raise Awaited(
                f"the store that this mesh has used is no longer at {self.where}. If it has been "
                f"unmounted or moved, put it back, and restart any servers. If its records were "
                f"deleted, run `skerry store repair`. If it is gone for good, open the mesh again"
            )
        self.identity = identity or self.identity

    def need_same_folder(self, disk_pool: DiskPool) -> None:
        """Raise if what has just answered is a copy, since a mount has come or gone."""

    def await_mount(self, catalog: Catalog, name: str) -> None:
        """A save's chunks are about to be counted. That must be done in the store itself, and not
        in what the save has made under its mount point."""

    def found(self, disk_pool: DiskPool) -> None:
        """The blank disks are about to be made a store."""

    def need_begun(self) -> None:
        """Raise if a glance shows that there is no store, and that a save would not begin one."""

    def begin(self) -> None:
        """Begin the store, unless there is one."""
        with self.catalog(patient=True) as catalog:
            catalog.begin()

    def check_privacy(self, catalog: Catalog) -> None:
        """The store has been founded. Raise if a save would be more open than its owner means."""

    def look_for_disks(self) -> None:
        """Learn of those that have come back or moved, for the sources that are made next."""
        with contextlib.suppress(StoreError):
            self._known = self._known | {disk.name: disk for disk in self.addresses()}

    def find(self, name: str, check: Check = bool, *, dry_run: bool = False) -> Version:
        with self.catalog(check, patient=True, linger=HURRIED, is_brief=True) as catalog:
            catalog.is_dry_run = dry_run
            return catalog.find(name)

    def pin(self, name: str, check: Check = bool) -> Pin:
        """Hold a name's current version, so that it stays readable."""
        with self.catalog(check, patient=True, linger=HURRIED, is_brief=True) as catalog:
            pin = self.pins.pin(catalog, name)
            if self._may_be_large and pin.version.nbytes > _REMOVED_LATER:
                catalog.wait_for_stragglers()
                catalog.reach()  # or each worker would have to find the silent disks for itself
            key, commit_id = split_version(pin.version.folder)
            if self.notes and not (pin.version.is_set_aside or name.startswith(CHECKPOINTS)):
                self.notes.note(key, commit_id, [key])
            self._groups = tuple(map(tuple, catalog.groups()))
            if name not in self._compared:
                self._compared.add(name)
                for other in catalog.set_aside_from(pin.version):
                    _log.warning(
                        "skerry: %r was saved in two stores, which have since been joined. The "
                        "earlier save is kept as %r",
                        *(name, other.name),
                    )
            return pin

    def source(
        self, version: Version, label: Label, machines: Machines, check: Check = bool
    ) -> "Source":
        """What `chunks.read_box` needs for one array of a version that this store has found."""
        from skerry.io.store import chunks, reading

        addresses = tuple(self._known[name] for name in sorted(self._known))
        own = self._own_disks(machines)
        disks = reading.Disks(
            addresses, own, nonce(), self._absent, crowd=len(machines), groups=self._groups
        )
        saved = version.arrays[label]
        if len(addresses) == 1:  # Only mending needs these, and a bucket may have millions.
            saved = saved._replace(sizes=())
        source = reading.Source(saved, disks, version.ticket)
        small = sum(x.nbytes for x in version.arrays.values() if x.nbytes <= _SMALL)
        if len(machines) > _CROWD and source.saved.nbytes <= _SMALL and small <= _MOST_CARRIED:
            return chunks.carried(source, check)
        return source

    def save(
        self,
        name: str,
        specs: Mapping[Label, "Spec"],
        machines: Machines,
        write: "Write",
        check: Check = bool,
        commit_ids: list[str] | None = None,
        call: Call | None = None,
        copies: int | None = None,
        labels: Labels | None = None,
        machines_now: Callable[[], Machines] | None = None,
    ) -> Version:
        """Save arrays that have no partials. If a disk is lost, `write` may be asked again.

        Whoever may start the save again passes one list of `commit_ids` each time, and so the save
        keeps its place among others of that name. Given its `call`, it replaces only what the mesh
        knew of then. If it is refused for that, it keeps the arrays under another name, and
        raises `Forestalled`; see `knowledge.telling_refusals`.
        `machines_now` shows which machines have lost their ranks, and perhaps their disks, since.
        """
        save = partial(self._save, specs, machines, machines_now, write, check, copies, labels)
        try:
            return save(name, [] if commit_ids is None else commit_ids, call)
        except Forestalled as refusal:
            kept = f"{name}-refused-{refusal.call.commit_id[-17:]}"
            try:
                save(kept, [], None)
            except StoreError as error:
                outcome = f"Nor could your arrays be kept under another name ({error})"
            else:
                outcome = f"Your arrays have been saved as {kept!r} instead"
            raise Forestalled(
                f"{refusal}. {outcome}. To use that name even so, save it again. Scripts that run "
                f"at once should each have names of their own",
                refusal.call,
            ) from None

    def _save(
        self,
        specs: Mapping[Label, "Spec"],
        machines: Machines,
        machines_now: Callable[[], Machines] | None,
        write: "Write",
        check: Check,
        copies: int | None,
        labels: Labels | None,
        name: str,
        commit_ids: list[str],
        call: Call | None,
    ) -> Version:
        from skerry.io.store import saving

        def deserted() -> set[str]:
            now = machines_now() if machines_now else machines
            return set() if now == machines else {*own.values()} - {*self._own_disks(now).values()}

        is_small = sum(spec.nbytes for spec in specs.values()) <= _REMOVED_LATER
        catalog, linger = None, HURRIED if is_small else math.inf
        for left in reversed(range(saving.ATTEMPTS)):
            with (
                contextlib.suppress(*[Interrupted] * bool(left)),
                self.catalog(
                    check,
                    patient=True,
                    after=catalog,
                    linger=linger,
                    is_brief=is_small and not catalog,
                ) as catalog,
            ):
                catalog.collects, catalog.commit_ids, catalog.call = is_small, commit_ids, call
                catalog.copies = self.checked_copies(copies)
                own = self._own_disks(machines)
                with contextlib.nullcontext() if is_small else catalog.disk_pool.doubting(deserted):
                    version = saving.attempt(catalog, name, specs, own, write, labels)
                self.pins.current[name] = catalog.current.get(name)
                self.knowledge.note_version(*split_version(version.folder))
                self._warn_of_racks(catalog)
                break
        if not is_small:
            removal = in_background(self._clear_replaced, name)
            self._removals = [*filter(threading.Thread.is_alive, self._removals), removal]
        return version

    def checked_copies(self, copies: int | None) -> int:
        """How many a save is to have, if it may have those that were asked for."""
        if copies in (None, self.copies):
            return self.copies
        if self.copies == 1:
            raise ValueError(
                f"copies={copies} needs a store on machines' own disks. {self.where} is one folder "
                f"or bucket, which is as safe as its owner keeps it; leave copies out"
            )
        if copies != MOST_COPIES:
            raise ValueError(f"copies must be 2 or 3 on machines' own disks; got {copies}")
        return MOST_COPIES

    def _warn_of_racks(self, catalog: Catalog) -> None:
        """Once. Whoever has only one rack knows what its loss would mean."""
        view = catalog.surveyed.view
        if len(set(view.racks.values())) > 1 and (advice := advice_on_racks(view)):
            if advice != self._advice:
                _log.warning("skerry: %s", advice)
            self._advice = advice

    def call(self, name: str) -> Call:
        """Note that a save of this name is being called now."""
        return self.knowledge.call(self.person.parse(name).key)

    def _clear_replaced(self, name: str) -> None:
        """Should it fail or be cut short, repair does it, or a save that needs the room."""
        with contextlib.suppress(OSError, NoQuorum, RuntimeError), self.catalog() as catalog:
            catalog.clear_replaced(self.person.parse(name).key)

    def remove(self, name: str, check: Check = bool) -> None:
        with self.catalog(check) as catalog:
            catalog.remove(name)
            self.pins.current.pop(name, None)

    def share(self, name: str, readers: Sequence[str]) -> None:
        with self.catalog(patient=True) as catalog:
            catalog.share(name, [x if x == EVERYONE else checked_user(x) for x in readers])

    def _own_disks(self, machines: Machines) -> dict[int, str]:
        return {rank: disk for rank, machine in machines.items() if (disk := self.disk_of(machine))}

    def publish(self, name: str, folder: str | None) -> OSError | None:
        """Show other programs which version is current, if this kind of store can. `folder` is the
        one that was, a moment ago. Returns the error that kept them from seeing it, if any."""
        return None

    def shows_another(self, version: Version) -> bool:
        """Whether other programs are shown another version of that name."""
        return False

    def location(self, folder: str) -> str | None:
        """Where a version can be opened as a Zarr group, if it is whole in one place."""
        return None

    def watch(self) -> None:
        """Note what is saved as a mesh opens, since its saves may replace that, and start on the
        work in the background. It never looks later, when it could not tell those saves from the
        ones that other scripts had made since."""
        try:
            self.need_begun()
        except StoreError as error:
            _log.warning("skerry: this mesh's saves and checkpoints will be refused: %s", error)
            self.knowledge.has_looked = False  # Its drive may yet be mounted.
        else:
            self.knowledge.has_looked = self._note_saves(_AT_OPENING)
        if not self.is_repaired_by_daemons:
            self._scrubber = Scrubber(self.catalog, grace=0.0)

    def look_again(self) -> None:
        """For a mesh that is still opening, and has outwaited a store that was in trouble."""
        self.knowledge.has_looked = self.knowledge.has_looked or self._note_saves(_AT_OPENING)

    def _note_saves(self, patience: float = 0.0) -> bool:
        """Returns False if the store is in trouble, which a save or a load will report."""
        with contextlib.suppress(OSError, RuntimeError), self.catalog(linger=HURRIED) as catalog:
            self.need_begun()
            catalog.patience = patience
            for key, entries in catalog.entries_by_key().items():
                self.knowledge.note(key, entries)
            return True
        return False

    def close(self) -> None:
        self.pins.close()
        for removal in self._removals:
            removal.join()  # it gives up by itself if a disk gets nowhere
        if self._scrubber:
            self._scrubber.stop()
        self._links.close()


class Served(Store):
    """Disks that daemons serve to many people, each of whom has a namespace."""

    # Blank machines may have started while those with the saves are off.
    is_begun_by_a_save = False
    is_repaired_by_daemons = True
    _may_be_large = True

    def __init__(self, addresses: Callable[[], Sequence[DiskAddress]]) -> None:
        allow_many_files()  # a save links the driver to every disk
        super().__init__(addresses)
        is_numbered = self.person.name == str(os.getuid()) and not os.environ.get(owners.VARIABLE)
        self.person = self.person._replace(has_namespace=True, is_nameless=is_numbered)
        self._lapsed_since: dict[str, float] = {}

    def surely_lapsed(self, pins: set[str]) -> set[str]:
        """The servers may have been down, or their clocks stepped, so each may yet be renewed."""
        now, before = time.monotonic(), self._lapsed_since
        self._lapsed_since = since = {pin: before.get(pin, now) for pin in pins}
        return {pin for pin in pins if now - since[pin] > _LAST_CHANCE}


class InFolder(Store):
    """Another mesh may make its folder the other kind of store, until this one has saved there."""

    def __init__(
        self, root: str, kind: Kind, addresses: Callable[[], Sequence[DiskAddress]]
    ) -> None:
        self._root, self._kind, self._is_bucket = root, kind, root.startswith(BUCKETS)
        self._has_its_kind = False
        self._sighting: mounts.Sighting | None = None
        self.where = root
        self.is_begun_by_a_save = self._is_bucket  # Any folder may be a bare mount point.
        super().__init__(addresses)
        if kind is Kind.STAND_INS and _in_time(kinds.has_been_served, root):
            self.was_served = True
            self.person = self.person._replace(has_namespace=True)

    def locate(self, disk_pool: DiskPool, patience: float = 0.0) -> None:
        if not self._has_its_kind:
            self.check_kind(disk_pool)
        super().locate(disk_pool)

    def check_kind(self, disk_pool: DiskPool) -> None:
        if not self._is_bucket:
            poll = partial(_in_time, kinds.check, self._root, self._kind)
            self._has_its_kind = attended(poll, disk_pool.check)

    def recognise(self, identity: str, catalog: Access) -> None:
        if not (self.identity or self._is_bucket or catalog.founds):
            check = partial(_in_time, mounts.check, self._root, identity, self.how_to_begin())
            attended(check, catalog.disk_pool.check)
        is_new = identity and not self.identity
        super().recognise(identity, catalog)
        if is_new and not (self._is_bucket or catalog.is_dry_run):
            attended(
                partial(_in_time, mounts.remember, self._root, identity), catalog.disk_pool.check
            )
            self.notes = _in_time(mounts.VersionNotes, self._root, identity)
        if not catalog.is_dry_run:
            self.need_same_folder(catalog.disk_pool)

    def need_same_folder(self, disk_pool: DiskPool) -> None:
        if self._is_bucket or not self.identity:
            return
        if attended(self._is_a_copy, disk_pool.check):
            raise Awaited(
                f"the store that this mesh has used is no longer at {self.where}. What is there "
                f"now is a copy on another mount, and may be out of date. Put the mount back as "
                f"it was. If you have moved the store on purpose, open the mesh again"
            )

    def _is_a_copy(self) -> bool:
        def poll() -> bool:
            if not (first := self._sighting) or first.folder != mounts.fingerprint(self._root):
                now = mounts.Sighting.of(self._root)
                if first and now.is_apart_from(first):
                    return True
                self._sighting = first or now
            return False

        with contextlib.suppress(OSError):  # Its disks will say what is wrong.
            return unless_hung(poll)
        return False

    def await_mount(self, catalog: Catalog, name: str) -> None:
        if not self._is_bucket:
            catalog.current_folder(name)  # Only the store's own disks can answer that.

    def found(self, disk_pool: DiskPool) -> None:
        if self._kind is Kind.STAND_INS:
            make = partial(_in_time, kinds.make_stand_ins, self._root, list(disk_pool.addresses))
            attended(make, disk_pool.check)
        elif not self._is_bucket:
            attended(partial(_in_time, kinds.make_plain, self._root), disk_pool.check)

    def need_begun(self) -> None:
        if self.identity or self._is_bucket:
            return
        if not _in_time(kinds.kind_of, self._root):
            _in_time(mounts.check, self._root, "", self.how_to_begin())
            raise StoreError(
                f"there is no store at {self.where}. If there should be, check the spelling, and "
                f"that its drive is mounted. To begin a new one, call "
                f"sk.init_store({self.where!r}), or {self.how_to_begin()}"
            )

    def begin(self) -> None:
        """A script may do this at every run, so it must not where a mount is known to be missing.
        Only the command overrules that."""
        try:
            if not self._is_bucket:
                self._check_mount()
            super().begin()
        except StoreError:  # Another script may have just begun one of the other kind.
            if self._is_bucket or _in_time(kinds.kind_of, self._root) in (None, self._kind):
                raise

    def _check_mount(self) -> None:
        if _in_time(kinds.kind_of, self._root):
            with contextlib.suppress(NoQuorum), self.catalog() as catalog:
                catalog.view()
        else:
            _in_time(mounts.check, self._root, "", self.how_to_begin())
            _in_time(mounts.check_mounted, self._root, self.how_to_begin())

    def check_privacy(self, catalog: Catalog) -> None:
        if not self._is_bucket:
            disks = [catalog.disk_pool.addresses[disk].where for disk in catalog.answering()]
            attended(partial(_in_time, _check_privacy, self._root, disks), catalog.disk_pool.check)


def _check_privacy(root: str, disks: Sequence[str]) -> None:
    for disk in disks:
        if entry := rights.overrider_of_umask(Path(disk)):
            raise StoreError(
                f"nothing was saved in {root}, as it could be more open than your umask allows: "
                f"another person made {entry}, in a place where anybody may. Give the store a "
                f"folder of your own. If you mean to share that one, give the path of a link of "
                f"your own to it, or call os.umask(0o022) first"
            )


class Shared(InFolder):
    """A folder or a bucket that every machine sees. Keeping it safe is its owner's business."""

    copies = 1

    def __init__(self, root: str, has_one_disk: bool) -> None:
        super().__init__(root, Kind.PLAIN, lambda: [DiskAddress("store", self._where)])
        self.has_one_disk = has_one_disk
        self._where = root if self._is_bucket else f"{root}/{INSIDE}"

    def _note_saves(self, patience: float = 0.0) -> bool:
        """Each of a bucket's records is a round trip, so they are only listed."""
        if not self._is_bucket:
            return super()._note_saves(patience)
        from skerry.io.store.disks.bucket import Bucket

        def poll() -> None:
            if patience and silence.expired():
                raise TimeoutError

        silence = Watchdog(_AT_OPENING)
        with contextlib.suppress(OSError, RuntimeError):
            bucket = Bucket(self._root, retrying=patience)
            leases = attended(partial(bucket.names, "leases"), poll)  # a short list
            tags, folders = bucket.tags("records"), bucket.names("versions")
            if not all(tags.values()):  # This imitation of S3 does not tag what it lists.
                return super()._note_saves(patience)
            begun = filter(VERSION.fullmatch, leases + folders)
            self.knowledge.note_listing(tags, map(split_version, begun))
            return True
        return False

    def shows_another(self, version: Version) -> bool:
        shown = "" if self._is_bucket else _in_time(links.shown, self._root, version.name) or ""
        return shown != version.folder and shown.startswith(split_version(version.folder)[0])

    def location(self, folder: str) -> str:
        return f"{self._where}/versions/{folder}"

    def publish(self, name: str, folder: str | None) -> OSError | None:
        """No load relies on the link. It never replaces anything else."""
        first, is_nested, _ = name.partition("/")
        if not (self._is_bucket or (is_nested and STAND_IN.fullmatch(first))):
            try:
                unless_hung(partial(links.publish, self._root, name, folder))
            except OSError as error:
                return error
        return None


class StandIns(InFolder):
    """Folders that stand in for machines' disks, each behind a server process of its own.

    One that is there is served even if this mesh has fewer machines, as a real one would be.
    """

    def __init__(self, root: str, machines: int, was_unused: bool = False) -> None:
        self._secret, self._lock = secrets.token_bytes(32), threading.Lock()
        self._needed = {f"machine-{k}" for k in range(machines)}
        self._servers: dict[str, helpers.Helper] = {}
        self._found: dict[str, DiskAddress] = {}
        self._starting, self._awaiting = list[helpers.Helper](), threading.Lock()
        self._replacing, self._was_unused = threading.Lock(), was_unused
        self._end = weakref.finalize(self, _end, self._servers, os.getpid())
        super().__init__(root, Kind.STAND_INS, self._running)
        self._start()

    def how_to_begin(self) -> str:
        machines = max(2, len(self._needed))
        return f"run `skerry store init {shlex.quote(self.where)} --machines={machines}`"

    def check_kind(self, disk_pool: DiskPool) -> None:
        if self._needed and not self.identity:
            attended(self._replace_unused, disk_pool.check)
        super().check_kind(disk_pool)

    def _replace_unused(self) -> None:
        """Whoever begins a store need not know how many machines its first mesh will have."""
        root = self._root
        with self._replacing:
            may_begin, self._was_unused = self._was_unused, False
            if _in_time(kinds.is_unused, root):
                try:
                    with Shared(root, False).catalog() as catalog:
                        may_begin = not catalog.view().incomplete
                except (NoQuorum, StoreError):  # Another mesh may be replacing it just now.
                    may_begin = not _in_time(kinds.is_unused, root)
                if may_begin:
                    _in_time(kinds.remove_unused, root, self._needed)
            if may_begin and _in_time(kinds.kind_of, root) is not Kind.PLAIN:
                _in_time(kinds.make_stand_ins, root, self._needed)
                InFolder(root, Kind.STAND_INS, partial(_unserved, root)).begin()

    def has_lost_a_server(self) -> bool:
        return any(server.has_ended() for server in list(self._servers.values()))

    def _running(self) -> list[DiskAddress]:
        """A server that is still starting is waited for, or it would be taken for silent."""
        addresses = self._start()
        with self._awaiting:
            while self._starting:
                with contextlib.suppress(OSError, ValueError):  # It has died, or been dismissed.
                    self._starting.pop().first_word(Started, rpc.SILENCE)
        return addresses

    def _start(self) -> list[DiskAddress]:
        """Folders come and go, as when a larger mesh uses the same store, and servers may die."""
        names = sorted({*self._needed, *_in_time(kinds.stand_ins, self._root)})
        with self._lock:
            if not self._end.alive:
                raise StoreError("this store has been closed")
            for name in names:
                if (server := self._servers.get(name)) and server.has_ended():
                    _log.info("skerry: the server of %s %s", name, helpers.fate(server.returncode))
                if not server or server.returncode is not None:
                    self._found[name] = self._serve(name)
            return [self._found[name] for name in names]

    def _serve(self, name: str) -> DiskAddress:
        folder, secret = f"{self._root}/{name}", self._secret
        try:  # workers may still have the address of a server that has died
            former = self._found[name].server or ("127.0.0.1", 0)
            listener = socket.create_server(former, backlog=4096)
        except (KeyError, OSError):
            listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        with listener:
            fd, module = listener.fileno(), "skerry.io.store.disks.server"
            self._servers[name] = helpers.Helper(module, pass_fds=[fd], process_group=0)
            self._servers[name].tell(ServerSettings(name, folder, secret, fd))
            self._starting.append(self._servers[name])
            return DiskAddress(name, folder, listener.getsockname(), secret)

    def disk_of(self, machine: int | str) -> str:
        return f"machine-{machine}"

    def close(self) -> None:
        super().close()
        with self._lock:
            self._end()


def _end(servers: Mapping[str, helpers.Helper], parent: int) -> None:
    if os.getpid() == parent:
        helpers.end(servers.values(), grace=0, patience=_PATIENCE)


def open_store(
    where: str | os.PathLike[str], machines: int = 1, *, local: bool = True, idle: bool = False
) -> Store:
    """The store at a path or URL. docs/saving.md says how its kind is told.

    Args:
        machines: How many stand-in machines a local mesh has.
        local: Whether the mesh is on this computer alone.
        idle: Start no process, as only records will be read.
    """
    text = os.fspath(where)
    scheme, is_url, rest = text.partition("://")
    if text.startswith(BUCKETS):
        if (path := re.split("[#?]", text)[0]) != text:
            raise ValueError(
                f"a URL's path ends at '#' or '?', so {text!r} would be the store at {path!r}, "
                f"where earlier releases saved. Give that, or write them as %23 and %3F"
            )
        return Shared(text.rstrip("/"), has_one_disk=False)
    if is_url and scheme != "file":
        raise ValueError(
            f"store must be a folder, or a file://, s3://, gs:// or disks:// URL; got {text!r}"
        )
    # Earlier releases took this for a relative folder, and may have saved there.
    if text.startswith(("s3:/", "gs:/", "disks:/", "file:/")) and not (
        is_url or os.path.isdir(text)
    ):
        raise ValueError(f"{text!r} is a URL that has lost a slash in a Path; give it as a string")
    if (host := rest.partition("/")[0]) not in ("", ".", "..") and not host.startswith("~"):
        raise ValueError(
            f"leave the host out of {text!r}, as in file:///path. If you mean the folder {host} "
            f"in this one, where earlier releases saved, give 'file://{os.path.abspath(rest)}'"
        )
    root = _absolute(os.path.expanduser(rest if is_url else text))
    _in_time(nfs.revalidate, root)
    if is_url and not _in_time(os.path.isdir, root):  # Earlier releases took escapes literally.
        root = unquote(root)
    is_own = local and not is_url
    new = Kind.STAND_INS if is_own and machines > 1 else Kind.PLAIN
    may_change = new is Kind.STAND_INS and not idle and _in_time(kinds.is_unused, root)
    if not may_change and (_in_time(kinds.kind_of, root) or new) is Kind.PLAIN:
        return Shared(root, has_one_disk=is_own)
    if idle or not local:  # Other machines could not reach servers on this one's loopback.
        return InFolder(root, Kind.STAND_INS, partial(_unserved, root))
    return StandIns(root, machines if machines > 1 else 0, may_change)


def _absolute(path: str) -> str:
    """Return the folder that the system would find at `path`, where `..` follows any link before
    it. Other links stay in the name, since a mount may come and go behind them."""
    parts, literal = Path(path).parts, os.path.abspath(path)
    if ".." not in parts:
        return literal
    split = len(parts) - parts[::-1].index("..")
    root = os.path.join(_in_time(os.path.realpath, os.path.join(*parts[:split])), *parts[split:])
    if _in_time(os.path.realpath, literal) == _in_time(os.path.realpath, root):
        return literal
    if _in_time(kinds.kind_of, literal):
        raise ValueError(
            f"{path!r} leads through a link to {root!r}, but earlier releases took it for the "
            f"store at {literal!r}. Give the one of those two that you mean"
        )
    return root


def _unserved(root: str) -> list[DiskAddress]:
    return [DiskAddress(name, f"{root}/{name}") for name in _in_time(kinds.stand_ins, root)]


def _in_time(function: Callable[..., _T], root: str, *arguments: object) -> _T:
    """Look at a store's folder, which may be on a file system that is stuck."""
    try:
        return unless_hung(partial(function, root, *arguments))
    except StoreError:
        raise
    except OSError as error:
        raise StoreError(f"cannot use the store at {root}: {error}") from None
