"""Finding and listing what is saved, and saying why a name cannot be read."""

import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence
from functools import partial

from skerry.errors import NotSavedError, StoreError
from skerry.io.store.access import IN_DOUBT, INCOMPLETE, PROVISIONAL
from skerry.io.store.format.keys import (
    CHECKPOINTS,
    kept_key,
    kept_name,
    key_of,
    readers_key,
    readers_name,
    split_version,
    version_folder,
)
from skerry.io.store.format.schema import name_in_header
from skerry.io.store.owners import VARIABLE, Name, readers_in_force
from skerry.io.store.protocol import records
from skerry.io.store.protocol.records import Found
from skerry.io.store.protocol.terms import (
    Busy,
    Document,
    Membership,
    NoQuorum,
)
from skerry.io.store.retention import Retention
from skerry.io.store.versions import (
    NoManifest,
    Unreadable,
    Version,
    find_digest,
    in_batches,
    manifest_risk,
    read_manifest,
    read_manifests,
)
from skerry.system.threads import attended

_log = logging.getLogger("skerry")

RESTARTS = 20  # of a search for a version that keeps being saved over


class Lookup(Retention):
    def _is_provisional(self) -> bool:
        """Whether only checkpoints have been saved here. Nobody asked for those, so the folder may
        be mistyped or not mounted. Any other record, even a removal's, ends that."""
        if not self.store.identity.startswith(PROVISIONAL):
            return False
        entries = self._read("list the store", records.look_up_all).entries.values()
        names = filter(None, ((entry["record"] or {}).get("name") for entry in entries))
        return all(str(name).startswith(f"{CHECKPOINTS}/") for name in names)

    def entries_by_key(self) -> dict[str, list[Document]]:
        """Every name's entries. A bucket in which no store has been begun has none."""
        with contextlib.suppress(NoQuorum):
            if not self.view().membership.epoch:
                return {}
        return self._read("list the store", records.entries_by_key)

    def find(self, name: str) -> Version:
        def current() -> Version:
            resolved, record = self._resolve(doing, name)
            return Version.of(name, resolved.key, record)

        doing = f"load {name!r}"
        try:
            version = self.persist(doing, lambda: self._open_current(current(), current))
        except NotSavedError:
            if self._is_provisional():
                raise StoreError(f"cannot {doing}: {self._no_store()}") from None
            raise
        if self.recalled and version.disks - self.disk_pool.addresses.keys():
            self.widen()  # A machine may have been added, of which no voter knows yet.
        return version

    def open(self, version: Version) -> Version:
        """The version with its arrays. Raises `NoManifest`."""
        if not self._opened or self._opened._replace(arrays={}, labels=None) != version:
            view = self._view or (self._survey() if self.is_dry_run else self.view())
            self._opened = read_manifest(self.disk_pool, view, version)
        return self._opened

    def _open_current(self, version: Version, current: Callable[[], Version]) -> Version:
        """A manifest goes with its version, which may be replaced once its record has been read."""
        for _ in range(RESTARTS):
            try:
                return self.open(version)
            except NoManifest:
                if version.folder == (version := current()).folder:
                    raise
        raise Busy(f"it was saved over {RESTARTS} times while it was being found")

    def set_aside_from(self, version: Version) -> list[Version]:
        """The saves that had this version's name in stores which an earlier release has joined."""
        if version.is_set_aside or not (self._view and self._view.membership.ancestors):
            return []
        with contextlib.suppress(StoreError):  # No load should fail for want of this.
            key, kept = split_version(version.folder)[0], self.recorded()
            return [x for x in kept if x.is_set_aside and split_version(x.folder)[0] == key]
        return []

    def current_folder(self, name: str) -> str | None:
        """That of the version which a name has now, if it has any."""
        target = self.person.parse(name)
        record = self._record(f"look up {name!r}", target)
        return None if record["arrays"] is None else version_folder(target.key, record["version"])

    def versions(self) -> list[Version]:
        """Everybody's, unless the disks show a guest only some."""
        return [x for batch in in_batches(self.recorded()) for x in self.open_all(batch)]

    def open_all(self, batch: Sequence[Version]) -> list[Version]:
        """As `open_listed` would give them, but most take no request of their own."""
        closed = [version for version in batch if not version.arrays]
        view = self.reach()
        easy = read_manifests(self.disk_pool, view, closed) if closed else {}
        opened = (x if x.arrays else easy.get(x.folder) or self.open_listed(x) for x in batch)
        return list(filter(None, opened))

    def open_listed(self, version: Version) -> Version | None:
        """One that is `recorded`, or its successor. None if it has gone, or is `unreadable`."""

        def current() -> Version:
            record = self.disk_pool.run(records.look_up(self.view().membership, key)).record
            if record["arrays"] is None:
                raise NotSavedError
            return Version.of(version.name, key, record)

        def attempt() -> Version | None:
            try:
                return self._open_current(version, current)
            except NotSavedError:
                pass
            except NoManifest as error:
                self.unreadable[key] = str(error)
            except Unreadable as error:
                self.unreadable[key] = error.why
            return None

        key = split_version(version.folder)[0]
        return self.persist("reach the store", attempt)

    def recorded(self) -> list[Version]:
        """Like `versions`, but their manifests are yet to be read."""
        self.unreadable = {}
        census = self.census = self._read("list the store", records.look_up_all)
        self.unreadable = dict.fromkeys(census.ruined, "its record is damaged")
        return self._listed((key, entry["record"]) for key, entry in census.entries.items())

    def unrecorded(self, among: Container[str] | None = None) -> set[str]:
        """The keys that have chunks and no entry. Every save makes its entry first, so theirs
        have been lost, as when a scratch file system removes old files."""
        keys = self._keys_with_chunks(self.answering())
        keys = {key for key in keys if among is None or key in among}
        census = self._read("list the store", records.look_up_all) if keys else None
        return keys - census.entries.keys() if census else set()

    def ruins(self) -> dict[str, str]:
        """The keys that can be loaded no more, for want of a record, each with the reason."""
        self.versions()
        return self.ruins_met()

    def ruins_met(self) -> dict[str, str]:
        """The same, just after `versions`."""
        doubtful = self._keys_with_chunks(self.answering()) - self.census.entries.keys()
        missing = self.unrecorded(doubtful) if doubtful else ()
        return dict.fromkeys(missing, "its record is missing") | self.unreadable

    def name_in_chunks(self, key: str) -> str | None:
        """What a save was called, by the Zarr metadata beside its chunks. Anybody may have written
        that, so only a name which has this key is believed."""
        for disk, folders in self.disk_pool.ask(self.answering(), "versions").items():
            for folder in (x for x in folders if split_version(x)[0] == key):
                with contextlib.suppress(OSError, ValueError):
                    name = name_in_header(
                        self.disk_pool.call(disk, "get", f"{folder}/zarr.json", "")
                    )
                    parsed = self.person.parse(name)
                    if key == parsed.key or (name == parsed.text and key.endswith(key_of(name))):
                        return name
        return None

    def record_risk(self, version: Version) -> str:
        """Why a current version's record is not safe from the loss of a machine, if it is not."""
        (key, commit_id), disk_pool = split_version(version.folder), self.disk_pool
        key = kept_key(version.folder) if version.is_set_aside else key

        def attempt() -> str:
            membership, voter_states = self.view()
            held = disk_pool.run(records.versions_by_member(membership, key))
            if bad := [
                x
                for x in membership.members
                if x in voter_states.keys() - held.keys() - disk_pool.silent
            ]:
                return f"its record on {', '.join(bad)} is damaged or missing"
            lists = disk_pool.run(records.versions_by_member(membership, readers_key(key)))
            if bad := sorted(held.keys() - lists.keys() - disk_pool.silent):
                return f"its list of readers on {', '.join(bad)} is damaged"
            if self.copies == 1:
                return ""
            copies = self.copies_of(version)
            if (
                count := disk_pool.count_machines(x for x in held if held[x] >= commit_id)
            ) < copies:
                return f"its record is on {'two machines' if count > 1 else 'one machine'}"
            if (
                len(held) - max(Counter(map(disk_pool.machine_of, held)).values())
                < membership.to_read
            ):
                return "with one machine fewer, too few would be left to find its record"
            return manifest_risk(disk_pool, self.view(), version, copies)

        return self.persist("reach the store", attempt)

    def unsafe_removals(self) -> list[str]:
        """Just after `versions`, the keys whose removal could be undone by the loss of a machine.
        As in any read, it is first offered to the voters that have missed it."""
        unsafe = []
        for key in sorted(self.census.uneven - self.census.doubtful) if self.copies > 1 else ():
            record = self.census.entries[key]["record"]
            if record and record["version"] and record["arrays"] is None:
                self._read("list the store", partial(records.look_up, key=key))
                held = self._read("list the store", partial(records.versions_by_member, key=key))
                if sum(x >= record["version"] for x in held.values()) < self.copies:
                    unsafe.append(key)
        return unsafe

    def retired(self) -> list[tuple[Version, float]]:
        """The versions that only pins keep, each with the seconds since one was last renewed."""
        doing = "list the store"
        members = self.persist(doing, self.view).membership.members
        replies = self.disk_pool.ask(members, "retired")
        known = {folder: record for reply in replies.values() for folder, record in reply.items()}
        ages = self.persist(doing, self.pinned) if known or self.census.entries else {}
        known = {folder: record for folder, record in known.items() if folder in ages}
        # As with any record, whoever reads it brings it to the disks that lack it.
        self.disk_pool.each(
            [(d, "retire", *x) for x in known.items() for d in replies if x[0] not in replies[d]]
        )
        known |= {x: record for x in ages.keys() - known if (record := self._record_of_old(x))}
        versions = []
        for version in self._listed((_key_of(x, record), record) for x, record in known.items()):
            with contextlib.suppress(NoQuorum, Unreadable):  # It may have been let go just now.
                versions.append((self.open(version), ages[version.folder]))
        return versions

    def _record_of_old(self, folder: str) -> Document | None:
        """Made again from a replaced version's manifest. No disk has kept its record if all were
        full at the commit that replaced it, or lost their power just then."""
        (key, commit_id), entries = split_version(folder), self.census.entries
        heir = entries.get(key, {}).get("record") or records.NOTHING
        if (
            heir["version"] <= commit_id
            or heir.get("name", key) == key
            or kept_key(folder) in entries
        ):
            return None
        digest = find_digest(self.disk_pool, self.answering(), folder)
        return heir | {"version": commit_id} | digest.as_fields() if digest else None

    def _listed(self, entries: Iterable[tuple[str, Document | None]]) -> list[Version]:
        """One record that makes no sense must not hide the others."""
        versions = []
        for key, record in entries:
            try:
                if record and record["arrays"] is not None:
                    versions.append(Version.of(self.person.calls(key, record), key, record))
            except (StoreError, LookupError, TypeError, ValueError) as error:
                _log.info("skerry: the store's record %s is passed over: %s", key, error)
                self.unreadable[key] = getattr(error, "why", "its record makes no sense")
        return sorted(versions, key=lambda version: (version.name, version.folder))

    def _refuse_old_copy(self, doing: str, key: str) -> None:
        if self.is_dry_run or not (notes := self.store.notes):
            return
        versions = attended(lambda: set(notes.from_other_drives(key)), self.disk_pool.check)
        for noted, commit_id in versions:
            try:
                latest = self._read(doing, partial(records.look_up, key=noted))
            except StoreError:  # One damaged record must not stop other names.
                continue
            if latest.record["version"] < commit_id:
                raise StoreError(
                    f"cannot {doing}: {self.store.where} lacks a save that you have used there on "
                    f"another drive, so it is an old copy. Mount the right drive. If you have gone "
                    f"back on purpose, {self.store.how_to_begin()}"
                )

    def _has_met_damage(self) -> bool:
        return any(str(error).endswith("is damaged") for error in self.disk_pool.errors.values())

    def _record(self, doing: str, name: Name) -> Document:
        if self.person.is_nameless:
            self._refuse_nameless(doing)
        try:
            latest = self._read(doing, lambda membership: records.look_up(membership, name.key))
        except StoreError:
            if self.is_dry_run and (record := self._record_without_membership(name)):
                return record
            if not self.disk_pool.silent:
                self._refuse_if_ruined(doing, name)
            raise
        if not latest.commit_id:  # A disk that was refilled from a damaged one has no entry.
            self._refuse_if_ruined(doing, name)
            if self.reach().incomplete:
                raise StoreError(f"cannot {doing}: {INCOMPLETE}")
        return latest.record

    def _record_without_membership(self, name: Name) -> Document | None:
        """A store's only disk needs no membership to say what a real load would find."""
        disks = list(self.disk_pool.addresses) if self.copies == 1 else []
        for held in self.disk_pool.ask(disks, "contents").values():
            if not Membership.of(held["seat"]["roster"]).epoch:
                record: Document | None = held["entries"].get(name.key, {}).get("record")
                return record
        return None

    def _refuse_nameless(self, doing: str) -> None:
        """By its number it would find nothing saved, and save where its owner will never look."""
        entries = self._read(doing, records.look_up_all).entries.values()
        owners = {str((entry["record"] or {}).get("owner", "")) for entry in entries} - {""}
        some = ", ".join(f"{VARIABLE}={x}" for x in sorted(filter(str.isprintable, owners))[:8])
        raise StoreError(
            f"cannot {doing}: this machine has no name for the account {self.person.name}, so it "
            f"is not known which saves are yours. Set {VARIABLE} to your name, and open the mesh "
            f"again" + f". Those who have saved here include {some}" * bool(some)
        )

    def _refuse_if_ruined(self, doing: str, name: Name) -> None:
        if not self._has_met_damage():
            return
        if name.key in (census := self._read(doing, records.look_up_all)).ruined:
            advice = f". To use the name again, run `skerry store rm --force STORE {name.text}`"
            if self.persist(doing, self.view).absent:
                advice = " on the disks that answer"
            raise StoreError(
                f"cannot {doing}: its record is damaged{advice}{self.disk_pool.troubles()}"
            )
        if name.key in self.persist(doing, lambda: self.in_doubt(census)):
            raise StoreError(f"cannot {doing}: its record {IN_DOUBT}{self.disk_pool.troubles()}")

    def _resolve(self, doing: str, text: str) -> tuple[Name, Document]:
        name = self.person.parse(text)
        committed = self.store.committed.get(name.key, "")  # first, as another thread may be saving
        record = self._record(doing, name)
        self._refuse_old_copy(doing, name.key)
        is_behind = record["version"] < committed
        if name == (text, self.person.name):
            name, record = self._own_or_common(doing, name, record)
        is_anothers = record["arrays"] is not None and name.space != self.person.name
        if is_anothers and (readers := self._readers(doing, name)) is not None:
            record = record | {"readers": readers}
        if not record["version"] and self.unrecorded({self.person.parse(text).key, name.key}):
            raise StoreError(
                f"cannot {doing}: the disks have chunks that were saved under that name, but its "
                f"record is missing. `skerry store verify` says more"
            )
        if is_behind:
            raise StoreError(
                f"cannot {doing}: the disks that answer have gone back to before this mesh last "
                f"changed it. Start the others. If the store was restored, open the mesh again"
            )
        if record["arrays"] is None or not self.person.may_read(name, record):
            unless = ", or it is not shared with you" * (name.space not in ("", self.person.name))
            raise NotSavedError(f"nothing is saved as {text!r} in this store{unless}")
        return name, record

    def _own_or_common(self, doing: str, own: Name, record: Document) -> tuple[Name, Document]:
        """A name that this person has never used may be one from before names had owners. In a
        folder that was once served, earlier releases went on saving under such names."""
        if record["version"] and not self.store.was_served:
            return own, record
        other = self._record(doing, common := Name(own.text, ""))
        is_later = other["version"] > record["version"] and other["arrays"] is not None
        is_meant = not record["version"] or (is_later and other.get("owner") == own.space)
        return (common, other) if is_meant else (own, record)

    def _readers(self, doing: str, name: Name) -> list[str] | None:
        """None if they have no record of their own."""
        if not (sharing := self._sharing(doing, name)):
            return None
        save = self._read(doing, lambda membership: records.look_up(membership, name.key))
        if save.record["arrays"] is None:
            return list(sharing.record.get("readers", []))
        return readers_in_force(
            *({"stamp": x.commit_id, "record": x.record} for x in (save, sharing))
        )

    def _sharing(self, doing: str, name: Name) -> Found | None:
        if not name.space:
            return None
        key = Name(readers_name(name.key), name.space).key
        latest = self._read(doing, lambda membership: records.look_up(membership, key))
        return latest if latest.commit_id else None


def _key_of(folder: str, record: Document) -> str:
    key, commit_id = split_version(folder)
    return kept_key(folder) if record.get("name") == kept_name(commit_id) else key
