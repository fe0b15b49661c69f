"""The pins on a store's disks, and removing the versions that neither they nor a record keep."""

import contextlib
import math
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence

from skerry.errors import StoreError
from skerry.io.store.access import PIN_LAPSES, Access
from skerry.io.store.disks.volume import FULL
from skerry.io.store.format import format2
from skerry.io.store.format.keys import (
    is_holder_alive,
    kept_key,
    key_of,
    notice_to,
    pinned_version,
    split_version,
    this_holder,
    version_folder,
)
from skerry.io.store.protocol import records
from skerry.io.store.protocol.records import Found
from skerry.io.store.protocol.terms import (
    Document,
    NoQuorum,
)
from skerry.io.store.versions import NoManifest, Unreadable, Version, read_manifest

_NOTICE = 24 * 3600.0  # seconds for which a pin stays once it has been found to have lapsed


class Retention(Access):
    def collect(self, key: str, latest: Found, held: dict[str, dict[str, float]]) -> None:
        """Remove those versions of one name that can never be current again, unless pinned."""
        outdated = [
            (disk, "drop", folder)
            for disk, folders in held.items()
            for folder in folders
            if split_version(folder)[0] == key and latest.outdates(split_version(folder)[1])
        ]
        # The pins must be read after the record was settled; see pins.py.
        pinned = self.pinned() if outdated else {}
        unused = {folder for _, _, folder in outdated if folder not in pinned}
        unused = {folder for folder in unused if not self._is_set_aside(folder)}
        # A link that could not be moved must not lead to a part of a version.
        if unused and self._is_whole(key, latest.record) and not self.publish(key, latest.record):
            self.disk_pool.each([call for call in outdated if call[2] in unused])

    def _is_whole(self, key: str, record: Document) -> bool:
        """Whether the disks show all of the version that a record names. In a copy of the store
        that was cut short they do not, and another version may be all that there is."""
        if (
            record["arrays"] is None or record["version"] in self.commit_ids
        ):  # We have just counted.
            return True
        try:
            version = read_manifest(self.disk_pool, self.view(), Version.of("", key, record))
        except (NoManifest, Unreadable):
            return False
        homes = sorted(self.vouched_for(version.disks))
        return self._has_all(version, homes) or self._has_all(version, self.answering())

    def _has_all(self, version: Version, disks: Sequence[str]) -> bool:
        for saved in version.arrays.values():
            found = {
                index
                for sizes in self.disk_pool.ask(disks, "sizes", saved.folder).values()
                for name, size in sizes.items()
                if (index := saved.index_of(name)) is not None and size == saved.file(index).size
            }
            if len(found) < math.prod(saved.grid):
                return False
        return True

    def publish(self, key: str, record: Document) -> OSError | None:
        """Anybody may have written the record, so only a name that has this key is believed."""
        with contextlib.suppress(ValueError):
            if key_of(name := str(record.get("name", ""))) == key:
                folder = version_folder(key, record["version"])
                return self.store.publish(name, None if record["arrays"] is None else folder)
        return None

    def _is_set_aside(self, folder: str) -> bool:
        if not (membership := self.view().membership).ancestors:
            return False
        latest = self.disk_pool.run(records.look_up(membership, key := kept_key(folder)))
        if latest.record["version"] == split_version(folder)[1]:
            return True
        # Its removal must be settled, as any other is, before the chunks go.
        return bool(latest.commit_id) and not (
            self.disk_pool.run(records.settle(membership, key, *latest[:2])).settled
        )

    def clear_replaced(self, key: str, latest: Found | None = None) -> None:
        """Remove what a name's current record has replaced. A guest can, only if it is theirs."""
        membership, voter_states = self.view()
        if not (latest := latest or self.disk_pool.run(records.look_up(membership, key))).settled:
            latest = self.disk_pool.run(records.settle(membership, key, *latest[:2]))
        held = self.disk_pool.ask(list(voter_states), "versions", key)
        if self.recalled:  # Repair removes the copies that are not where they were meant to go.
            old = {x for own in held.values() for x in own if latest.outdates(split_version(x)[1])}
            homes = {disk for folder in old for disk in self._homes_of(folder, held)}
            held |= self.disk_pool.ask(
                sorted(self.vouched_for(homes - held.keys())), "versions", key
            )
        self.collect(key, latest, held)

    def _homes_of(self, folder: str, held: Mapping[str, Container[str]]) -> Iterable[str]:
        """By its manifest, if that is short and at hand. Otherwise it may be on any disk."""
        voter = next(disk for disk in held if folder in held[disk])
        with contextlib.suppress(OSError, ValueError):
            arrays = format2.decode(
                self.disk_pool.call(voter, "get_manifest", folder, 0, ""), folder
            )
            return Version("", folder, arrays).disks
        return self.disk_pool.addresses

    def pin(self, tickets: Mapping[str, str]) -> bool:
        """Make or renew pins, each with its version's ticket. True if a majority took them."""
        membership = self.reach().membership
        takers = self.disk_pool.ask(membership.members, "pin", tickets)
        self.disk_pool.try_reading()
        if self.disk_pool.silent.issuperset(
            self.disk_pool.addresses
        ):  # or the workers would wait again
            raise StoreError(f"the store has stopped answering{self.disk_pool.troubles()}")
        if not takers and any(error.errno in FULL for error in self.disk_pool.errors.values()):
            raise StoreError(
                f"the store is too full to note that a version is being read, so making room "
                f"might destroy it. Make some room, then load again{self.disk_pool.troubles()}"
            )
        return len(takers) >= membership.to_write

    def unpin(self, wanted: Container[str]) -> bool:
        """Remove this process's other pins, and what only they kept. False if a disk was missed.

        The disks are asked what they have, so it does not matter how a pin came to be left there.
        """
        membership = self.view().membership
        replies = self.disk_pool.ask(membership.members, "pins", this_holder())
        names = sorted({pin for reply in replies.values() for pin in reply if pin not in wanted})
        reached = self.disk_pool.ask(list(replies), "unpin", names, True) if names else replies
        if names:  # A repair may have copied one just now; see `spread_pins`.
            self.disk_pool.ask(list(reached), "unpin", names)
        for key, commit_id in {split_version(pinned_version(name)) for name in names}:
            if (latest := self.disk_pool.run(records.look_up(membership, key))).record[
                "version"
            ] != commit_id:
                self.clear_replaced(key, latest)
        return len(reached) == len(membership.members)

    def pinned(self) -> dict[str, float]:
        """The versions that are being read, each with the seconds since a pin was last renewed.

        Pins that have lapsed are removed on the way.
        """
        membership, ages, versions = self.view().membership, dict[str, float](), dict[str, float]()
        replies = self.disk_pool.ask(membership.members, "pins")
        if len(replies) <= len(membership.members) - membership.to_write:
            raise NoQuorum("too few disks answered to tell which versions are being read")
        for name, age in (item for reply in replies.values() for item in reply.items()):
            ages[name] = min(age, ages.get(name, age))
        notices = {name: ages.pop(name) for name in list(ages) if name == notice_to(name)}
        alive = {name: is_holder_alive(name) for name in ages}
        silent = {name for name in ages if alive[name] is None and ages[name] >= self.pin_lapses}
        if self.pin_lapses == PIN_LAPSES:  # Otherwise a person has said when they lapse.
            silent = self._past_their_notice({x: ages[x] for x in silent}, notices, list(replies))
        lapsed = []
        for name in sorted(ages, key=ages.__getitem__):
            if alive[name] is False or name in silent:
                lapsed.append(name)
            else:
                versions.setdefault(pinned_version(name), ages[name])
        lapsed += notices.keys() - map(notice_to, ages.keys() - lapsed)
        if lapsed:
            self.disk_pool.ask(list(replies), "unpin", lapsed)
        return versions

    def _past_their_notice(
        self, silent: Mapping[str, float], notices: Mapping[str, float], disks: Sequence[str]
    ) -> set[str]:
        """Give notice to these pins, and return those whose notice has run out. Both come with
        their ages.

        A clock that jumps makes every pin look old, so one reading of it must remove none. A notice
        is a further pin in the holder's name, which a holder that is alive soon removes.
        """
        given = {  # One that is not far younger than its pin is from an earlier silence.
            name: notices[notice]
            for name, age in silent.items()
            if age - notices.get(notice := notice_to(name), math.inf) > _NOTICE
        }
        due = sorted({notice_to(name) for name in silent.keys() - given.keys()})
        if due and not self.person.is_guest:
            self.disk_pool.ask(disks, "pin", due)
        return self.store.surely_lapsed({name for name, age in given.items() if age >= _NOTICE})

    def doubtfully_pinned(self) -> dict[str, list[str]]:
        """The pins of each version that has only pins which a majority of the voters lack.

        Such a pin was most likely let go while its disk was away.
        """
        membership = self.view().membership
        replies = self.disk_pool.ask(membership.members, "pins")
        counts = Counter(name for reply in replies.values() for name in reply)
        sure = {pinned_version(x) for x in counts if len(replies) - counts[x] < membership.to_write}
        doubtful: dict[str, list[str]] = {}
        for name in (x for x in counts if pinned_version(x) not in sure):
            doubtful.setdefault(pinned_version(name), []).append(name)
        return doubtful

    def pinned_elsewhere(self) -> set[str]:
        """The versions whose pins all came with this copy. Their readers use the original."""
        membership, voter_states = self.view()
        copied, own = set[str](), set[str]()
        for disk, names in self.disk_pool.ask(membership.members, "pins").items():
            brought = set(voter_states.get(disk, {}).get("copied_pins", ()))
            copied.update(map(pinned_version, brought))
            own.update(map(pinned_version, names.keys() - brought))
        return copied - own

    def spread_pins(self, versions: Container[str]) -> None:
        """Bring these versions' pins to the voters that lack them, as their drivers may be asleep.

        The driver may also be removing it. So a copy is taken back if an original has gone by the
        time that it is made, and a driver removes each pin twice.
        """
        before = self.disk_pool.ask(self.view().membership.members, "pins")
        ages: dict[str, float] = {}
        for name, age in (item for reply in before.values() for item in reply.items()):
            if pinned_version(name) in versions:
                ages[name] = min(age, ages.get(name, age))
        lacking = {disk: sorted(ages.keys() - reply.keys()) for disk, reply in before.items()}
        if calls := [(d, "pin", x, [ages[name] for name in x]) for d, x in lacking.items() if x]:
            answers = (x for x in self.disk_pool.each(calls) if not isinstance(x, OSError))
            if let_go := sorted(set[str]().union(*answers)):
                self.disk_pool.ask(list(before), "unpin", let_go)
            after = self.disk_pool.ask(list(before), "pins")
            gone = {name for disk in after for name in before[disk].keys() - after[disk].keys()}
            taken_back = {disk: sorted(gone.intersection(x)) for disk, x in lacking.items()}
            self.disk_pool.each([(disk, "unpin", x) for disk, x in taken_back.items() if x])
