"""Reaching a store: finding its disks and its roster, putting that right, and trying again."""

import contextlib
import errno
import logging
import math
import random
import secrets
import time
from collections.abc import Callable, Collection, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

from skerry.errors import StoreError
from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.keys import (
    GROUPS,
    split_version,
    version_folder,
)
from skerry.io.store.disks.volume import FULL
from skerry.io.store.owners import Person
from skerry.io.store.protocol import company, membership, records, salvaging
from skerry.io.store.protocol.membership import View
from skerry.io.store.protocol.succession import check_seats
from skerry.io.store.protocol.terms import (
    Awaited,
    Busy,
    NoQuorum,
    Procedure,
    Roster,
    Unfounded,
)
from skerry.io.store.protocol.voter import has_records_of, is_from_before_salvage
from skerry.io.store.recollection import Recollection
from skerry.io.store.site import GROUP, Groups, Site
from skerry.io.store.versions import (
    Version,
)
from skerry.system.watchdog import Watchdog

if TYPE_CHECKING:
    from skerry.io.store.places import Store

_log = logging.getLogger("skerry")

_T = TypeVar("_T")
_PATIENCE, WHILE_BUSY, _LONGEST_PAUSE = 0.5, 20.0, 2.0  # seconds
_UNWRITABLE = {*FULL, errno.EFBIG, errno.EROFS, errno.EACCES, errno.EPERM, errno.EIO}
_UNFIT_FOR = 30.0  # seconds until such a disk is offered its vote again
IN_DOUBT = (
    "is damaged, and the sound copies may be an earlier save's. Start any disk that is away. If "
    "that does not help, delete the damaged files, which gives up any later save"
)
INCOMPLETE = (
    "a record is missing from this copy of the store. If it is still being copied, wait, or else "
    "copy it again. To do without what it lacks, run `skerry store repair STORE`"
)
PROVISIONAL = "provisional-"  # This begins the identity of a store that a checkpoint has begun.
# Seconds of silence from a driver on another machine. It may only be suspended, and one that is
# killed has its pins removed at once, so this is only for those that die with their machine or job.
PIN_LAPSES = 7 * 24 * 3600.0


class Access:
    """It lasts for one operation. `copies` is how many disks each chunk must be on."""

    def __init__(self, fleet: Fleet, copies: int, person: Person, store: "Store") -> None:
        self.fleet, self.copies, self.person, self.store = fleet, copies, person, store
        self.current: dict[str, str] = {}  # the folders that this operation's commits left current
        self.unreadable: dict[str, str] = {}  # the keys that `versions` passed over, and why
        self.stamps: list[str] = []  # those of the attempts so far at the save that this is part of
        self.gives_way = False  # to jobs, as nobody is waiting for this operation
        self.collects = True  # a commit removes the version that it replaces before it returns
        self.pin_lapses = PIN_LAPSES
        self.patience = 0.0  # seconds of silence to bear from a disk that cannot be done without
        self.founds = False  # a person has asked for a store to be begun here, if there is none
        self.is_dry_run = False  # so no lost roster is made again
        self.salvages = False  # a person has asked for a repair, so lost rosters may be made again
        self.excused = frozenset[str]()  # If these disks are away, their copies are not made again.
        # These are away, and may have any file for which they are the first choice.
        self.awaited = frozenset[str]()
        self.awaited_if_gone = frozenset[str]()  # So are these, if they go during this operation.
        self.census = records.Census({}, set(), set(), set())  # that of the latest listing
        self._site: tuple[View, Site] | None = None
        # While it has this, only the voters are surveyed, and the view has no other disks.
        self.recalled: Recollection | None = None
        self._vouched = set[str]()
        self._is_checkpoint = False
        self._view: View | None = None
        self.surveyed = Recollection({}, View(Roster(), {}))  # the latest look at all the disks
        self._opened: Version | None = None  # the last whose manifest was read

    def view(self) -> View:
        if self._view is None or not self.fleet.silent.isdisjoint(self._view.seats):
            view, fleet = self._survey(), self.fleet
            fleet.note_kernels(self.surveyed.view.seats)
            is_whole = view.seats.keys() == fleet.addresses.keys() and not fleet.unlisted
            if self.salvages and is_whole:
                members = View(Roster(), view.seats).wanted(machine_of=fleet.machine_of)
                fleet.run(salvaging.give_up_roster(view, members))
            if not view.roster.epoch:
                self.store.check_kind(self.fleet)
            self.store.recognise(view.identity, self)
            if not view.roster.epoch:
                if view.identity or self._keys_with_chunks(list(view.seats)):
                    view = self._restore_roster(view)
                elif not (self.founds or self.store.is_begun_by_a_save):
                    raise self._no_store()
            self._view, voters = view, view.roster.members
            fleet.quorum = voters, max(self.copies, len(voters) - view.roster.spare)
        return self._view

    def _no_store(self) -> Unfounded:
        return Unfounded(
            f"there is no store at {self.store.where}. If there should be, check the spelling, and "
            f"that its disks are mounted and its machines are up. To begin a new one, "
            f"{self.store.how_to_begin()}"
        )

    def _restore_roster(self, view: View) -> View:
        """Found the store again, which keeps its records. An only disk has them all, but only a
        person can know that none of several disks has been left out."""
        if self.copies == 1:
            self._restore_only_roster(view)
        elif self.salvages:
            members = view.wanted(machine_of=self.fleet.machine_of)
            for pins in self.fleet.ask(sorted(view.seats.keys() - {*members}), "pins").values():
                if pins:  # That disk may have been a voter.
                    self.fleet.ask(members, "pin", list(pins), list(pins.values()))
            self.fleet.run(salvaging.salvage(view, members, nonce()))
        else:
            raise NoQuorum(
                "its disks hold chunks, but none has a sound roster. See that all its disks are "
                "there, and run `skerry store repair STORE`. To begin again, move them away"
            )
        _log.warning(
            "skerry: the store's roster was missing or damaged, and has been made again. If old "
            "files are purged there, run `skerry store verify` to see what else has gone"
        )
        if not (view := self._survey()).roster.epoch:
            raise Busy("the roster is being changed")
        return view

    def _restore_only_roster(self, view: View) -> None:
        refusal = NoQuorum(
            "it has no sound roster. `skerry store repair STORE` makes one, if whoever runs that "
            "may write there"
        )
        # Work in the background must not fight with `rm -r`.
        if self.is_dry_run or not self.patience:
            raise refusal
        held = self.fleet.ask(list(view.seats), "contents").values()
        if not (self.salvages or any(x["entries"] for x in held)):
            raise NoQuorum(  # A save that is cut off from its store leaves these under the mount.
                f"{self.store.where} has chunks, but no sound roster, and every record is missing. "
                f"See that it is mounted. If they were deleted, run `skerry store repair STORE`"
            )
        if not (self.salvages or any(x["versions"] for x in held)):
            raise NoQuorum(INCOMPLETE)  # A copy that begins with the records looks so.
        try:
            self.fleet.run(salvaging.salvage(view, list(view.seats), nonce(), is_alone=True))
        except Busy:
            raise
        except NoQuorum:
            raise refusal from None

    def _survey(self) -> View:
        fleet = self.fleet
        if self.recalled:
            with fleet.hurrying("seat", membership.can_spare_the_rest):
                if view := fleet.survey(membership.survey_again(self.recalled.view)):
                    self.surveyed = self.recalled
                    return view
            self.widen()
        with fleet.hurrying("seat", membership.can_spare_the_rest):
            view = fleet.survey(membership.survey(list(fleet.addresses), fleet.unlisted))
        self.surveyed = Recollection(fleet.addresses, view)
        self.store.remember(self.surveyed if membership.can_spare_the_rest(view.seats) else None)
        return view

    def widen(self) -> bool:
        """Survey all the disks from now on. False if that was so already."""
        if not self.recalled:
            return False
        self.recalled = self._view = None
        self.store.locate(self.fleet, self.patience)
        return True

    def stop_hurrying(self) -> None:
        """Survey all the disks again, and give each its full time from now on."""
        self._view, self.fleet.linger = None, math.inf
        self.fleet.forgive_the_late()
        self.widen()

    def vouched_for(self, disks: Collection[str]) -> set[str]:
        """Those of these that may be written to. One that is only recalled must first show that it
        is awake, and has not been exchanged for a blank disk or another store's."""
        if not self.recalled:
            return set(disks) & {*self.surveyed.view.seats, *self._vouched}
        roster, earlier = self.recalled.view
        self._vouched.update(self._view.seats if self._view else ())
        with self.fleet.hurrying("seat", lambda _: True) as hurry:
            seats = self.fleet.ask(sorted((earlier.keys() & disks) - self._vouched), "seat")
        if hurry.left:  # It may be the network that is slow, and then every disk would be left.
            self.fleet.linger *= 4
        for disk, seat in seats.items():
            if (seat["roster"][0], seat.get("rack")) == (roster.store, earlier[disk].get("rack")):
                self._vouched.add(disk)
            else:
                self.store.remember(None)
        return self._vouched.intersection(disks)

    def reach(self) -> View:
        """Like `view`, but it tries again, and raises only the library's own errors."""
        if self._view and self.fleet.silent.isdisjoint(self._view.seats):
            return self._view
        return self.persist("reach the store", self.view)

    def answering(self) -> list[str]:
        """All the disks that answer."""
        self.widen()
        return list(self.reach().seats)

    def uncache(self) -> None:
        """Have the rosters, records and manifests read from their drives again."""
        self.fleet.ask(self.answering(), "uncache")
        self._view = None

    def copies_of(self, version: Version) -> int:
        return max(self.copies, version.copies) if self.copies > 1 else 1

    def site(self) -> Site:
        """The machines, racks and groups of the disks that answer."""
        self.reach()
        view = self.surveyed.view
        if not self._site or self._site[0] is not view:
            racks = dict.fromkeys(view.seats, "") | view.racks
            self._site = view, Site(racks, self.fleet.machine_of, self.groups())
        return self._site[1]

    def groups(self) -> Groups:
        """As they are recorded. A small store is one group, and needs no record of that."""
        if (known := self.surveyed).groups is None and len(self.fleet.addresses) > GROUP:
            with contextlib.suppress(NoQuorum):  # Nothing fails for want of them.
                found = self.fleet.run(records.look_up(self.view().roster, GROUPS))
                known.groups = found.record.get("groups", [])
        return known.groups or []

    def record_groups(self) -> None:
        """Without a record they would shift whenever a disk was away. Any groups are safe, so it
        does not matter who wins if two record them at once."""
        if len(groups := self.site().groups) > 1 and groups != self.groups():
            roster = self.view().roster
            stamp = self.fleet.run(records.reserve(roster, GROUPS, time.time_ns(), nonce()))
            record = {"version": stamp, "arrays": None, "groups": groups}
            self.fleet.run(records.commit(roster, GROUPS, record))
            self.surveyed.groups = groups

    def persist(self, doing: str, attempt: Callable[[], _T]) -> _T:
        """Try a few times, since a refusal may only mean that the roster is being changed, that
        a disk has paused, or that a machine has yet to join."""
        waiting, pause = Watchdog(_PATIENCE, blocking=WHILE_BUSY), 0.01
        while True:
            began = time.monotonic()
            try:
                outcome = attempt()
                if not self.is_dry_run:  # whose sandbox may show the folder through an overlay
                    self.store.need_same_folder(self.fleet)
                return outcome
            except NoQuorum as error:
                # A rival's change takes as long as ours did, and a new ballot would undo it.
                rivals_turn = (time.monotonic() - began) * isinstance(error, Busy)
                self.stop_hurrying()
                waiting.limit = WHILE_BUSY if isinstance(error, Busy) else _PATIENCE
                if is_joining := isinstance(error, Awaited):
                    waiting.limit = self.patience
                may_wake = not isinstance(error, Busy) and self.fleet.ask_again(self.patience)
                may_wake = may_wake or self.fleet.may_restart(self.patience)
                if waiting.expired() and pause > 0.04 and not may_wake:
                    raise StoreError(f"cannot {doing}: {error}{self.fleet.troubles()}") from None
            self.fleet.check()
            pause = min(2 * pause, _LONGEST_PAUSE)
            time.sleep(max(random.uniform(0, pause), min(rivals_turn, _LONGEST_PAUSE)))
            if is_joining or self.store.has_lost_a_server():
                self.store.locate(self.fleet, self.patience)

    def await_silent(self) -> bool:
        """Give each silent disk the rest of `patience` to answer. False if none had any left."""
        has_waited = False
        while self.fleet.ask_again(self.patience):
            self._view, has_waited = None, True
            self.answering()
            time.sleep(0.1)  # A stuck disk's server refuses at once.
        return has_waited

    def ready(self, without: Sequence[str] = (), dead: Sequence[str] = ()) -> Roster:
        """The roster, once it has been founded, joined by new disks and put right if need be.

        A disk that answers, but cannot store the records, is left out as an absent one would be.
        """
        for attempt in range(4):
            view, unfit = self.view(), self.store.unfit
            if (count := self.fleet.count_machines(view.seats)) < self.copies:
                raise NoQuorum(
                    f"{spelt(self.copies)} copies need {spelt(self.copies)} machines' disks, and "
                    f"only {count} answered"
                    if self.copies > 1
                    else "the store cannot be reached"
                )
            now = time.monotonic()
            for disk in view.seats if attempt else ():
                error = self.fleet.errors.get(disk)
                if error and error.errno in _UNWRITABLE and not view.can_vote(disk):
                    unfit[disk] = now + _UNFIT_FOR
            left_out = [disk for disk, until in unfit.copy().items() if now < until]
            members = view.wanted([*without, *dead], left_out, self.fleet.machine_of)
            if (view := self._with_late_news(view)).is_ready(members):
                self._enrol(view)
                self._note_company(view)
                return view.roster
            self._view = None
            if self.widen():
                continue
            if self.person.is_guest:
                self.delegate("convene")
                return self.view().roster
            if not view.roster.epoch:
                self.store.found(self.fleet)
                if self._is_checkpoint:
                    view = view._replace(roster=Roster(PROVISIONAL + nonce()))
            else:
                self._need_no_doubts(view.roster, dead)
            self.fleet.run(membership.change(view, members, nonce(), dead))
        raise NoQuorum("its disks could not all be brought up to date")

    def _with_late_news(self, view: View) -> View:
        """A voter may only have answered before another's change. If that led to a change too, two
        operations with one slow disk would take turns at it for ever."""
        behind = [x for x in view.roster.members if x in view.seats and not view.can_vote(x)]
        again = View(view.roster, self.fleet.ask(behind, "seat") if behind else {})
        for disk, seat in again.seats.items():
            if again.can_vote(disk) and seat.get("at") == view.seats[disk].get("at"):
                self._view = view = view._replace(seats=view.seats | {disk: seat})
        return view

    def note_unfit(self) -> None:
        """Find the voters that answer, but have missed records since they can write none."""
        view = self.view()
        if view.roster.spare and self.fleet.run(records.look_up_all(view.roster)).uneven:
            voters = [x for x in view.roster.members if x in view.seats and view.can_vote(x)]
            # The lowest ballot binds nobody, but is written.
            outcomes = self.fleet.each([(disk, "prepare", view.roster, "") for disk in voters])
            for disk, outcome in zip(voters, outcomes):
                if isinstance(outcome, OSError) and outcome.errno in _UNWRITABLE:
                    self.store.unfit[disk] = time.monotonic() + _UNFIT_FOR

    def _need_no_doubts(self, roster: Roster, dead: Sequence[str]) -> None:
        """A change of the roster writes over every damaged record."""
        try:
            census = self.fleet.run(records.look_up_all(roster))
        except NoQuorum:
            if set(dead).isdisjoint(roster.members):
                raise  # The disk that has not shown its records might yet take part in the change.
            return  # The change needs fewer disks than a read, and says what it lacks.
        if keys := self.in_doubt(census):
            raise NoQuorum(f"records/{min(keys)} {IN_DOUBT}")

    def in_doubt(self, census: records.Census) -> set[str]:
        """The keys whose damaged record must not be mended yet. The few sound copies may be out of
        date, as there are chunks of a later save, or a voter has removed the version they name."""
        if not census.doubtful:
            return set()
        self.widen()
        roster, seats = self.view()
        held = self.fleet.ask(list(seats), "versions")
        voters = [x for x in roster.members if x in seats and has_records_of(seats[x], roster)]
        if not held.keys() >= {*voters, *census.heard}:  # One may have started since the survey.
            return census.doubtful
        versions = (split_version(folder) for folders in held.values() for folder in folders)
        keys = {k for k, at in versions if k in census.doubtful and at > census.entries[k]["stamp"]}
        for key in census.doubtful:
            record = census.entries[key]["record"] or records.NOTHING
            folder = version_folder(key, record["version"])
            # Since format 2, every voter is given a version's manifest.
            if isinstance(record["arrays"], dict) and any(folder not in held[x] for x in voters):
                keys.add(key)
        return keys

    def _enrol(self, view: View) -> None:
        """Tell new disks that have no vote whose they are, or another store would take their
        chunks for its own leavings. Those that missed a salvage are then compared no more."""
        new = [disk for disk, seat in view.seats.items() if not Roster.of(seat["roster"]).epoch]
        new += [disk for disk, x in view.seats.items() if is_from_before_salvage(x, view.roster)]
        if new and not self.person.is_guest:
            self.fleet.ask(new, "install", view.roster, {})

    def _note_company(self, view: View) -> None:
        if company.is_noted(*view):
            return
        if self.person.is_guest:
            self.delegate("convene")
        elif self.fleet.run(company.note(*view)):
            self._view = None

    def delegate(self, method: str) -> Any:
        """Have one of the servers do what a guest may not. None if that could not be done."""
        disks = self.answering()
        for disk in random.sample(disks, min(2, len(disks))):
            for answer in self.fleet.ask([disk], method).values():
                self._view = None
                return answer
        return None

    def _keys_with_chunks(self, disks: Sequence[str]) -> set[str]:
        """Everybody's. A guest is shown no versions of other people's, and must ask for more."""
        held = self.fleet.ask(disks, "versions")
        others = self.fleet.ask(list(held), "keys").values() if self.person.is_guest else ()
        return {split_version(x)[0] for folders in held.values() for x in folders}.union(*others)

    def _read(self, doing: str, procedure: Callable[[Roster], Procedure[_T]]) -> _T:
        """Only a store that has shown its roster can say that nothing is saved."""

        def attempt() -> _T:
            roster, seats = self.view()
            check_seats(roster, seats)
            if not roster.epoch:
                raise self._no_store()
            return self.fleet.run(procedure(roster))

        return self.persist(doing, attempt)


def spelt(copies: int) -> str:
    return ("no", "one", "two", "three")[copies]


def nonce() -> str:
    return secrets.token_hex(4)
