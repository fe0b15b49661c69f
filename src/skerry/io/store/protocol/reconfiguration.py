"""Finding the membership, and changing it: one run of Paxos for each epoch.

Accepting a next membership freezes a disk's records, so the new members start from all that the old
ones committed. An empty disk may help to choose its own refilling, but nothing is read from it.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from typing import NamedTuple

from skerry.io.store.protocol import copy_detection, handover
from skerry.io.store.protocol.terms import (
    Awaited,
    Busy,
    Document,
    Membership,
    NoQuorum,
    Procedure,
    Unfounded,
    ask,
    commit_id,
    counter_of,
)
from skerry.io.store.protocol.voter import (
    is_behind,
    is_from_before_salvage,
    is_sealed,
    merged_by_key,
)

MOST_MEMBERS = 7  # any number of disks hold chunks, but only so many vote
_SPARED = 2  # of six members or seven


class View(NamedTuple):
    membership: Membership
    voter_states: dict[str, Document]  # of the disks that answered

    @property
    def identity(self) -> str:
        """The store's, by its membership or else by its records. It is empty if neither says."""
        return self.membership.store or min(_unenrolled(self.voter_states), default="")

    @property
    def absent(self) -> list[str]:
        return [member for member in self.membership.members if member not in self.voter_states]

    @property
    def incomplete(self) -> list[str]:
        """The disks that are copies, with fewer entries than their originals had."""
        return [
            disk
            for disk, voter_state in self.voter_states.items()
            if "lacks_records" in voter_state
        ]

    @property
    def unfit(self) -> list[str]:
        """The disks whose servers say that their records cannot be written or listed."""
        return [disk for disk, state in self.voter_states.items() if "unfit" in state]

    @property
    def ailing(self) -> list[str]:
        """The disks with a drive that is away or sick, whose copies do not count."""
        return [disk for disk, state in self.voter_states.items() if "lacks_a_drive" in state]

    @property
    def racks(self) -> dict[str, str]:
        """Of the disks whose servers name one with their voter state. No disk stores its own."""
        return {
            disk: voter_state["rack"]
            for disk, voter_state in self.voter_states.items()
            if voter_state.get("rack")
        }

    @property
    def vital_racks(self) -> dict[str, int]:
        """Those whose loss would leave too few members, with how many they have."""
        counts = Counter(filter(None, map(self.racks.get, self.membership.members)))
        return {
            rack: count for rack, count in sorted(counts.items()) if count > self.membership.spare
        }

    def wanted(
        self,
        without: Sequence[str] = (),
        unfit: Container[str] = (),
        machine_of: Callable[[str], str] = str,
    ) -> tuple[str, ...]:
        """The members there should be: one on each machine, and never fewer than two.

        Those in `without` are given up unless they answer, and the `unfit` even if they do.
        """
        members = [member for member in self.membership.members if member not in without]
        members.sort(key=lambda member: member not in self.voter_states)
        by_machine: dict[str, str] = {}
        others = sorted(x for x in self.voter_states if len(members) < 2 or self.is_listed(x))
        if self.racks:  # Racks are often given in order of name, and the votes must not run ahead.
            others.sort(key=lambda disk: zlib.crc32(disk.encode()))
        for disk in (*members, *others):
            if disk not in unfit:
                by_machine.setdefault(machine_of(disk), disk)
        if len(kept := list(by_machine.values())) < 2 and unfit:
            return self.wanted(without, (), machine_of)
        return tuple(
            sorted(self._spread(kept) if len(kept) > 1 else self.membership.members or kept)
        )

    def is_listed(self, disk: str) -> bool:
        """Whether a script would be told its address, whichever member's server it asked."""
        lists = (
            self.voter_states.get(member, {}).get("knows") for member in self.membership.members
        )
        return disk in self.membership.members or all(disk in names for names in lists if names)

    def _spread(self, disks: Sequence[str]) -> list[str]:
        """The racks take turns to give their first disks. Six members can spare as many as seven
        can, so a seventh is left out if it alone would be a rack's third, or make it a majority."""
        racks, members = self.racks, [disk for disk in disks if disk in self.membership.members]
        if (
            racks
            and len(members) >= MOST_MEMBERS - 1
            and not self.voter_states.keys() >= set(members)
        ):
            return members  # An absent member's rack is not known.
        counts, turns = Counter[str](), dict.fromkeys(disks, 1)
        for disk in filter(racks.__contains__, disks):
            counts[racks[disk]] += 1
            turns[disk] = counts[racks[disk]]
        *first, last = sorted(disks, key=turns.__getitem__)[:MOST_MEMBERS]
        is_odd = len(first) == MOST_MEMBERS - 1 and turns[first[-1]] < turns[last]
        return first if is_odd and _SPARED < turns[last] <= _SPARED + 2 else [*first, last]

    def without(self, disks: Container[str]) -> "View":
        return View(
            self.membership,
            {x: voter_state for x, voter_state in self.voter_states.items() if x not in disks},
        )

    def can_vote(self, disk: str) -> bool:
        voter_state = self.voter_states[disk]
        return (
            Membership.of(voter_state["roster"]) == self.membership
            and voter_state["caught_up"]
            and not voter_state["next"]
        )

    def is_ready(self, members: Sequence[str]) -> bool:
        """Whether the membership has these members, and all of them that answered can vote."""
        answering = [member for member in members if member in self.voter_states]
        return tuple(members) == self.membership.members and all(map(self.can_vote, answering))


def survey(disks: Sequence[str], unlisted: Sequence[str] = ()) -> Procedure[View]:
    """`unlisted` hosts belong to the store too, but their disks cannot be asked."""
    voter_states = yield from ask(disks, "seat")
    newest, *others = stores_of(voter_states) or [Membership()]
    if others or len({newest.store, *_unenrolled(voter_states)} - {""}) > 1:
        raise NoQuorum(
            f"{_named_by_store(voter_states)}. Take the strangers away, but do not empty them"
        )
    if any(is_sealed(voter_state, newest) for voter_state in voter_states.values()):
        raise NoQuorum(
            "an earlier release was joining it to another store, whose disks do not answer. Start "
            "them, or else delete records/roster on each disk and run `skerry store repair STORE`"
        )
    if not newest.epoch and (unheard := [*(x for x in disks if x not in voter_states), *unlisted]):
        raise (Awaited if unlisted else Unfounded)(
            f"no disk that answers has the store's records, and it cannot be called new until "
            f"these have answered too: {', '.join(unheard)}"
        )
    yield from _need_one_history(view := View(newest, voter_states))
    yield from copy_detection.need_no_copy(*view)
    return view


def survey_again(earlier: View) -> Procedure[View | None]:
    """A view of the members alone, if they are enough, and are just as they were in `earlier`."""
    voter_states = yield from ask(earlier.membership.members, "seat")
    is_same = all(
        voter_state == earlier.voter_states.get(disk) for disk, voter_state in voter_states.items()
    )
    return (
        View(earlier.membership, voter_states)
        if is_same and can_spare_the_rest(voter_states)
        else None
    )


def can_spare_the_rest(voter_states: dict[str, Document]) -> bool:
    """Whether these disks show a store with many members, of whom enough are here to save."""
    if (
        len(memberships := stores_of(voter_states)) != 1
        or (membership := memberships[0]).spare < _SPARED
    ):
        return False
    view = View(membership, voter_states)
    return (
        sum(not (x in voter_states and view.can_vote(x)) for x in membership.members)
        <= membership.spare
    )


def _need_one_history(view: View) -> Procedure[None]:
    """A salvage cannot stop the disks that it does not see, and those may have gone on saving.

    So they are only out of date if they are too few to commit, and have no record that is later.
    """
    earlier: dict[Membership, list[str]] = {}
    for disk, voter_state in sorted(view.voter_states.items()):
        if is_from_before_salvage(voter_state, view.membership):
            earlier.setdefault(Membership.of(voter_state["roster"]), []).append(disk)
    if not earlier:
        return
    own = yield from ask(view.membership.members, "entries", view.membership)
    known = {k: x["stamp"] for k, x in merged_by_key(x["entries"] for x in own.values()).items()}
    for membership, disks in earlier.items():
        replies = yield from ask(disks, "entries", membership)
        _need(len(replies), len(disks), disks)
        theirs = merged_by_key(reply["entries"] for reply in replies.values())
        can_commit = len(set(disks) & set(membership.members)) >= membership.to_write
        if can_commit or any(x["stamp"] > known.get(key, "") for key, x in theirs.items()):
            raise NoQuorum(
                f"the membership was made again without {', '.join(disks)}, so these disks and the "
                f"rest may be different stores, each with saves of its own. Take the strangers "
                f"away. Empty one only if you are sure that it is just an old backup"
            )


def _unenrolled(voter_states: Mapping[str, Document]) -> dict[str, list[str]]:
    """The disks that have records but no membership, by the identity in those records."""
    disks: dict[str, list[str]] = {}
    for disk, voter_state in sorted(voter_states.items()):
        if "records_of" in voter_state:
            disks.setdefault(voter_state["records_of"], []).append(disk)
    return disks


def stores_of(voter_states: Mapping[str, Document]) -> list[Membership]:
    """The latest membership of each store that these disks belong to."""
    memberships = {
        membership
        for voter_state in voter_states.values()
        if (membership := Membership.of(voter_state["roster"])).epoch
    }
    return sorted(
        x for x in memberships if not any(y.epoch > x.epoch and y.follows(x) for y in memberships)
    )


def _named_by_store(voter_states: Mapping[str, Document]) -> str:
    enrolled = {
        disk: Membership.of(voter_state["roster"])
        for disk, voter_state in sorted(voter_states.items())
    }
    groups = [
        ", ".join(disk for disk, own in enrolled.items() if own.epoch and membership.follows(own))
        for membership in stores_of(voter_states)
    ]
    listed = "; ".join(sorted([*groups, *map(", ".join, _unenrolled(voter_states).values())]))
    return f"these disks belong to different stores ({listed}), and each may have saves"


def change(
    view: View, members: Sequence[str], nonce: str, dead: Sequence[str] = (), salvage_at: int = 0
) -> Procedure[None]:
    """Move to the next epoch: with `members`, unless another proposal got there first. A new
    member that cannot write is left out, if two remain. If the membership already has those
    members, and some have only missed the last change, they are brought up to date instead.

    Someone has sworn that the `dead` members will never return, so no quorum counts them. A salvage
    has no membership to start from, and gives the epoch that it will go on with.
    """
    old, present = view.membership, sorted(view.voter_states)
    handover.check_voter_states(
        old, view.voter_states, dead
    )  # An emptied disk must not get old records.
    behind = yield from _catch_up(view)
    if behind and not salvage_at and view.without(behind).is_ready(members):
        return  # Another epoch would make each save that waits for a refill begin one more.
    voters = [member for member in old.members if member not in dead] if old.epoch else present
    quorum = old._replace(members=voters)
    to_write, to_read = (quorum.to_write, quorum.to_read) if old.epoch else (len(voters), 0)

    highest = max(
        (voter_state["promised"] for voter_state in view.voter_states.values()), default=""
    )
    ballot = commit_id(counter_of(highest) + 1, nonce)
    voter_states = yield from ask(sorted({*present, *voters}), "prepare", old, ballot)
    promises = [voter_state for disk, voter_state in voter_states.items() if disk in voters]
    if any(voter_state["promised"] > ballot for voter_state in promises):
        raise Busy("the membership is being changed")
    _need(len(promises), max(1, to_write), voters)
    _need(sum(voter_state["caught_up"] for voter_state in promises), to_read, voters)
    earlier = max(promises, key=lambda voter_state: voter_state["ballot"])["next"]
    members = _without_blanks(members, {*voter_states, *old.members})
    new = Membership.of(earlier or (old.store or nonce, salvage_at or old.epoch + 1, members))

    replies = yield from ask(voters, "propose", old, ballot, new)
    tables = [reply["entries"] for reply in replies.values() if reply["caught_up"]]
    _need(len(replies), to_write, voters)
    _need(len(tables), to_read, voters)
    if salvage_at and len(members) > 1:
        tables = salvaged(replies, members)
    installed = yield from ask(new.members, "install", new, merged_by_key(tables))
    if installed and (others := [disk for disk in present if disk not in new.members]):
        yield from ask(others, "install", new, {})  # so that no old membership outlives this one


def _without_blanks(members: Sequence[str], marked: Container[str]) -> Sequence[str]:
    """A newcomer that stays blank could pass for one that took part, and was then emptied."""
    kept = [disk for disk in members if disk in marked]
    return kept if len(kept) > 1 else members


def salvaged(replies: Mapping[str, Document], members: Sequence[str]) -> list[Document]:
    """Nobody knows which disks voted, so as many must have records as could have."""
    tables = [reply["entries"] for reply in replies.values() if reply["entries"]]
    if len(tables) < max(2, len(members)):
        raise NoQuorum(
            f"no disk has a sound membership, and only {len(tables)} of {len(replies)} have "
            f"records, so a save might be missed. Restore each disk's records folder from a "
            "backup. To begin again, move their folders away"
        )
    return tables


def _catch_up(view: View) -> Procedure[list[str]]:
    """Finish the last change for the members that missed its end, and return their names."""
    membership, voter_states = view
    behind = [
        m
        for m in membership.members
        if m in voter_states and is_behind(voter_states[m], membership)
    ]
    if behind:
        replies = yield from ask(membership.members, "entries", membership)
        current = any(reply["current"] for reply in replies.values())
        _need(len(replies) if current else 0, membership.to_read, membership.members)
        entries = merged_by_key(reply["entries"] for reply in replies.values())
        yield from ask(behind, "install", membership, entries)
    return behind


def _need(count: int, least: int, voters: Sequence[str]) -> None:
    if count < least:
        raise NoQuorum(f"{least} of the disks {', '.join(voters)} must agree, and {count} could")
