"""Reaching a store: finding its disks and its membership, putting that right, and trying again."""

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
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.volume import FULL
from skerry.io.store.format.keys import (
    GROUPS,
    split_version,
    version_folder,
)
from skerry.io.store.owners import Person
from skerry.io.store.protocol import copy_detection, reconfiguration, records, salvaging
from skerry.io.store.protocol.handover import check_voter_states
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.protocol.terms import (
    Awaited,
    Busy,
    Membership,
    NoQuorum,
    Procedure,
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
    from skerry.io.store.locations import Store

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

    def __init__(self, disk_pool: DiskPool, copies: int, person: Person, store: "Store") -> None:
        self.disk_pool, self.copies, self.person, self.store = disk_pool, copies, person, store
        self.current: dict[str, str] = {}  # the folders that this operation's commits left current
        self.unreadable: dict[str, str] = {}  # the keys that `versions` passed over, and why
        self.commit_ids: list[
            str
        ] = []  # those of the attempts so far at the save that this is part of
        self.gives_way = False  # to jobs, as nobody is waiting for this operation
        # If it gives way to one mesh: those of some disks whose machines that needs just now.
        self.needed_among: Callable[[set[str]], set[str]] | None = None
        self.collects = True  # a commit removes the version that it replaces before it returns
        self.pin_lapses = PIN_LAPSES
        self.patience = 0.0  # seconds of silence to bear from a disk that cannot be done without
        self.founds = False  # a person has asked for a store to be begun here, if there is none
        self.is_dry_run = False  # so no lost membership is made again
        self.salvages = (
            False  # a person has asked for a repair, so lost memberships may be made again
        )
        self.excused = frozenset[str]()  # If these disks are away, their copies are not made again.
        self.unlisted = set[str]()  # These have failed to say which files they have.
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
        self.surveyed = Recollection({}, View(Membership(), {}))  # the latest look at all the disks
        self._opened: Version | None = None  # the last whose manifest was read

    def view(self) -> View:
        if self._view is None or not self.disk_pool.silent.isdisjoint(self._view.voter_states):
            view, disk_pool = self._survey(), self.disk_pool
            disk_pool.note_kernels(self.surveyed.view.voter_states)
            is_whole = (
                view.voter_states.keys() == disk_pool.addresses.keys() and not disk_pool.unlisted
            )
            if self.salvages and is_whole:
                members = View(Membership(), view.voter_states).wanted(
                    machine_of=disk_pool.machine_of
                )
                disk_pool.run(salvaging.give_up_membership(view, members))
            if not view.membership.epoch:
                self.store.check_kind(self.disk_pool)
            self.store.recognise(view.identity, self)
            if not view.membership.epoch:
                if view.identity or self._keys_with_chunks(list(view.voter_states)):
                    view = self._restore_membership(view)
                elif not (self.founds or self.store.is_begun_by_a_save):
                    raise self._no_store()
            self._view, voters = view, view.membership.members
            disk_pool.quorum = voters, max(self.copies, len(voters) - view.membership.spare)
        return self._view

    def _no_store(self) -> Unfounded:
        return Unfounded(
            f"there is no store at {self.store.where}. If there should be, check the spelling, and "
            f"that its disks are mounted and its machines are up. To begin a new one, "
            f"{self.store.how_to_begin()}"
        )

    def _restore_membership(self, view: View) -> View:
        """Found the store again, which keeps its records. An only disk has them all, but only a
        person can know that none of several disks has been left out."""
        if self.copies == 1:
            self._restore_only_membership(view)
        elif self.salvages:
            members = view.wanted(machine_of=self.disk_pool.machine_of)
            for pins in self.disk_pool.ask(
                sorted(view.voter_states.keys() - {*members}), "pins"
            ).values():
                if pins:  # That disk may have been a voter.
                    self.disk_pool.ask(members, "pin", list(pins), list(pins.values()))
            self.disk_pool.run(salvaging.salvage(view, members, nonce()))
        else:
            raise NoQuorum(
                "its disks hold chunks, but none has a sound membership. See that all its disks "
                "are there, and run `skerry store repair STORE`. To begin again, move them away"
            )
        _log.warning(
            "skerry: the store's membership was missing or damaged, and has been made again. If "
            "old files are purged there, run `skerry store verify` to see what else has gone"
        )
        if not (view := self._survey()).membership.epoch:
            raise Busy("the membership is being changed")
        return view

    def _restore_only_membership(self, view: View) -> None:
        refusal = NoQuorum(
            "it has no sound membership. `skerry store repair STORE` makes one, if whoever runs "
            "that may write there"
        )
        # Work in the background must not fight with `rm -r`.
        if self.is_dry_run or not self.patience:
            raise refusal
        held = self.disk_pool.ask(list(view.voter_states), "contents").values()
        if not (self.salvages or any(x["entries"] for x in held)):
            raise NoQuorum(  # A save that is cut off from its store leaves these under the mount.
                f"{self.store.where} has chunks, but no sound membership, and every record is "
                "missing. See that it is mounted. If they were deleted, run "
                "`skerry store repair STORE`"
            )
        if not (self.salvages or any(x["versions"] for x in held)):
            raise NoQuorum(INCOMPLETE)  # A copy that begins with the records looks so.
        try:
            self.disk_pool.run(
                salvaging.salvage(view, list(view.voter_states), nonce(), is_alone=True)
            )
        except Busy:
            raise
        except NoQuorum:
            raise refusal from None

    def _survey(self) -> View:
        disk_pool = self.disk_pool
        if self.recalled:
            with disk_pool.skipping_stragglers("seat", reconfiguration.can_spare_the_rest):
                if view := disk_pool.survey(reconfiguration.survey_again(self.recalled.view)):
                    self.surveyed = self.recalled
                    return view
            self.widen()
        with disk_pool.skipping_stragglers("seat", reconfiguration.can_spare_the_rest):
            view = disk_pool.survey(
                reconfiguration.survey(list(disk_pool.addresses), disk_pool.unlisted)
            )
        self.surveyed = Recollection(disk_pool.addresses, view)
        self.store.remember(
            self.surveyed if reconfiguration.can_spare_the_rest(view.voter_states) else None
        )
        return view

    def widen(self) -> bool:
        """Survey all the disks from now on. False if that was so already."""
        if not self.recalled:
            return False
        self.recalled = self._view = None
        self.store.locate(self.disk_pool, self.patience)
        return True

    def wait_for_stragglers(self) -> None:
        """Survey all the disks again, and give each its full time from now on."""
        self._view, self.disk_pool.linger = None, math.inf
        self.disk_pool.forgive_the_late()
        self.widen()

    def vouched_for(self, disks: Collection[str]) -> set[str]:
        """Those of these that may be written to. One that is only recalled must first show that it
        is awake, and has not been exchanged for a blank disk or another store's."""
        if not self.recalled:
            return set(disks) & {*self.surveyed.view.voter_states, *self._vouched}
        membership, earlier = self.recalled.view
        self._vouched.update(self._view.voter_states if self._view else ())
        with self.disk_pool.skipping_stragglers("seat", lambda _: True) as cutoff:
            voter_states = self.disk_pool.ask(
                sorted((earlier.keys() & disks) - self._vouched), "seat"
            )
        if cutoff.left:  # It may be the network that is slow, and then every disk would be left.
            self.disk_pool.linger *= 4
        for disk, voter_state in voter_states.items():
            if (voter_state["roster"][0], voter_state.get("rack")) == (
                membership.store,
                earlier[disk].get("rack"),
            ):
                self._vouched.add(disk)
            else:
                self.store.remember(None)
        return self._vouched.intersection(disks)

    def reach(self) -> View:
        """Like `view`, but it tries again, and raises only the library's own errors."""
        if self._view and self.disk_pool.silent.isdisjoint(self._view.voter_states):
            return self._view
        return self.persist("reach the store", self.view)

    def answering(self) -> list[str]:
        """All the disks that answer."""
        self.widen()
        return list(self.reach().voter_states)

    def uncache(self) -> None:
        """Have the memberships, records and manifests read from their drives again."""
        self.disk_pool.ask(self.answering(), "uncache")
        self._view = None

    def copies_of(self, version: Version) -> int:
        return max(self.copies, version.copies) if self.copies > 1 else 1

    def site(self) -> Site:
        """The machines, racks and groups of the disks that answer."""
        self.reach()
        view = self.surveyed.view
        if not self._site or self._site[0] is not view:
            racks = dict.fromkeys(view.voter_states, "") | view.racks
            self._site = view, Site(racks, self.disk_pool.machine_of, self.groups())
        return self._site[1]

    def groups(self) -> Groups:
        """As they are recorded. A small store is one group, and needs no record of that."""
        if (known := self.surveyed).groups is None and len(self.disk_pool.addresses) > GROUP:
            with contextlib.suppress(NoQuorum):  # Nothing fails for want of them.
                found = self.disk_pool.run(records.look_up(self.view().membership, GROUPS))
                known.groups = found.record.get("groups", [])
        return known.groups or []

    def record_groups(self) -> None:
        """Without a record they would shift whenever a disk was away. Any groups are safe, so it
        does not matter who wins if two record them at once."""
        if len(groups := self.site().groups) > 1 and groups != self.groups():
            membership = self.view().membership
            commit_id = self.disk_pool.run(
                records.reserve(membership, GROUPS, time.time_ns(), nonce())
            )
            record = {"version": commit_id, "arrays": None, "groups": groups}
            self.disk_pool.run(records.commit(membership, GROUPS, record))
            self.surveyed.groups = groups

    def persist(self, doing: str, attempt: Callable[[], _T]) -> _T:
        """Try a few times, since a refusal may only mean that the membership is being changed, that
        a disk has paused, or that a machine has yet to join."""
        waiting, pause = Watchdog(_PATIENCE, blocking=WHILE_BUSY), 0.01
        while True:
            began = time.monotonic()
            try:
                outcome = attempt()
                if not self.is_dry_run:  # whose sandbox may show the folder through an overlay
                    self.store.need_same_folder(self.disk_pool)
                return outcome
            except NoQuorum as error:
                # A rival's change takes as long as ours did, and a new ballot would undo it.
                rivals_turn = (time.monotonic() - began) * isinstance(error, Busy)
                self.wait_for_stragglers()
                waiting.limit = WHILE_BUSY if isinstance(error, Busy) else _PATIENCE
                if is_joining := isinstance(error, Awaited):
                    waiting.limit = self.patience
                may_wake = not isinstance(error, Busy) and self.disk_pool.ask_again(self.patience)
                may_wake = may_wake or self.disk_pool.may_restart(self.patience)
                if waiting.expired() and pause > 0.04 and not may_wake:
                    raise StoreError(
                        f"cannot {doing}: {error}{self.disk_pool.troubles()}"
                    ) from None
            self.disk_pool.check()
            pause = min(2 * pause, _LONGEST_PAUSE)
            time.sleep(max(random.uniform(0, pause), min(rivals_turn, _LONGEST_PAUSE)))
            if is_joining or self.store.has_lost_a_server():
                self.store.locate(self.disk_pool, self.patience)

    def await_silent(self) -> bool:
        """Give each silent disk the rest of `patience` to answer. False if none had any left."""
        has_waited = False
        while self.disk_pool.ask_again(self.patience):
            self._view, has_waited = None, True
            self.answering()
            time.sleep(0.1)  # A stuck disk's server refuses at once.
        return has_waited

    def ready(self, without: Sequence[str] = (), dead: Sequence[str] = ()) -> Membership:
        """The membership, once it has been founded, joined by new disks and put right if need be.

        A disk that answers, but cannot store the records, is left out as an absent one would be.
        So it is given no vote, and one that it has is taken if it is in `without`.
        """
        for attempt in range(4):
            view, unfit = self.view(), self.store.unfit
            if (count := self.disk_pool.count_machines(view.voter_states)) < self.copies:
                raise NoQuorum(
                    f"{spelt(self.copies)} copies need {spelt(self.copies)} machines' disks, and "
                    f"only {count} answered"
                    if self.copies > 1
                    else "the store cannot be reached"
                )
            now = time.monotonic()
            for disk in view.voter_states if attempt else ():
                error = self.disk_pool.errors.get(disk)
                if error and error.errno in _UNWRITABLE and not view.can_vote(disk):
                    unfit[disk] = now + _UNFIT_FOR
            left_out = [disk for disk, until in unfit.copy().items() if now < until]
            kept = set(view.membership.members).difference(without)
            left_out += [disk for disk in view.unfit if disk not in kept]
            members = view.wanted([*without, *dead], left_out, self.disk_pool.machine_of)
            if (view := self._with_late_news(view)).is_ready(members):
                self._enrol(view)
                self._note_company(view)
                return view.membership
            self._view = None
            if self.widen():
                continue
            if self.person.is_guest:
                self.delegate("convene")
                return self.view().membership
            if not view.membership.epoch:
                self.store.found(self.disk_pool)
                if self._is_checkpoint:
                    view = view._replace(membership=Membership(PROVISIONAL + nonce()))
            else:
                self._need_no_doubts(view.membership, dead)
            self.disk_pool.run(reconfiguration.change(view, members, nonce(), dead))
        raise NoQuorum("its disks could not all be brought up to date")

    def _with_late_news(self, view: View) -> View:
        """A voter may only have answered before another's change. If that led to a change too, two
        operations with one slow disk would take turns at it for ever."""
        behind = [
            x for x in view.membership.members if x in view.voter_states and not view.can_vote(x)
        ]
        again = View(view.membership, self.disk_pool.ask(behind, "seat") if behind else {})
        for disk, voter_state in again.voter_states.items():
            if again.can_vote(disk) and voter_state.get("at") == view.voter_states[disk].get("at"):
                self._view = view = view._replace(
                    voter_states=view.voter_states | {disk: voter_state}
                )
        return view

    def note_unfit(self) -> None:
        """Find the voters that answer, but have missed records since they can write none."""
        view = self.view()
        if (
            view.membership.spare
            and self.disk_pool.run(records.look_up_all(view.membership)).uneven
        ):
            voters = [
                x for x in view.membership.members if x in view.voter_states and view.can_vote(x)
            ]
            # The lowest ballot binds nobody, but is written.
            outcomes = self.disk_pool.each(
                [(disk, "prepare", view.membership, "") for disk in voters]
            )
            for disk, outcome in zip(voters, outcomes):
                if isinstance(outcome, OSError) and outcome.errno in _UNWRITABLE:
                    self.store.unfit[disk] = time.monotonic() + _UNFIT_FOR

    def _need_no_doubts(self, membership: Membership, dead: Sequence[str]) -> None:
        """A change of the membership writes over every damaged record."""
        try:
            census = self.disk_pool.run(records.look_up_all(membership))
        except NoQuorum:
            if set(dead).isdisjoint(membership.members):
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
        membership, voter_states = self.view()
        held = self.disk_pool.ask(list(voter_states), "versions")
        voters = [
            x
            for x in membership.members
            if x in voter_states and has_records_of(voter_states[x], membership)
        ]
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
        new = [
            disk
            for disk, voter_state in view.voter_states.items()
            if not Membership.of(voter_state["roster"]).epoch
        ]
        new += [
            disk
            for disk, x in view.voter_states.items()
            if is_from_before_salvage(x, view.membership)
        ]
        if new and not self.person.is_guest:
            self.disk_pool.ask(new, "install", view.membership, {})

    def _note_company(self, view: View) -> None:
        if copy_detection.is_noted(*view):
            return
        if self.person.is_guest:
            self.delegate("convene")
        elif self.disk_pool.run(copy_detection.note(*view)):
            self._view = None

    def delegate(self, method: str) -> Any:
        """Have one of the servers do what a guest may not. None if that could not be done."""
        disks = self.answering()
        for disk in random.sample(disks, min(2, len(disks))):
            for answer in self.disk_pool.ask([disk], method).values():
                self._view = None
                return answer
        return None

    def _keys_with_chunks(self, disks: Sequence[str]) -> set[str]:
        """Everybody's. A guest is shown no versions of other people's, and must ask for more."""
        held = self.disk_pool.ask(disks, "versions")
        others = self.disk_pool.ask(list(held), "keys").values() if self.person.is_guest else ()
        return {split_version(x)[0] for folders in held.values() for x in folders}.union(*others)

    def _read(self, doing: str, procedure: Callable[[Membership], Procedure[_T]]) -> _T:
        """Only a store that has shown its membership can say that nothing is saved."""

        def attempt() -> _T:
            membership, voter_states = self.view()
            check_voter_states(membership, voter_states)
            if not membership.epoch:
                raise self._no_store()
            return self.disk_pool.run(procedure(membership))

        return self.persist(doing, attempt)


def spelt(copies: int) -> str:
    return ("no", "one", "two", "three")[copies]


def nonce() -> str:
    return secrets.token_hex(4)
