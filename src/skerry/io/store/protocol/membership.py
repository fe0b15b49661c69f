"""Finding the roster, and changing it: one run of Paxos for each epoch.

Accepting a next roster freezes a disk's records, so the new members start from all that the old
ones committed. An empty disk may help to choose its own refilling, but nothing is read from it.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from typing import NamedTuple

from skerry.io.store.protocol import company, succession
from skerry.io.store.protocol.terms import (
    Awaited,
    Busy,
    Document,
    NoQuorum,
    Procedure,
    Roster,
    Unfounded,
    ask,
    counter_of,
    stamp,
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
    roster: Roster
    seats: dict[str, Document]  # of the disks that answered

    @property
    def identity(self) -> str:
        """The store's, by its roster or else by its records. It is empty if neither says."""
        return self.roster.store or min(_unseated(self.seats), default="")

    @property
    def absent(self) -> list[str]:
        return [member for member in self.roster.members if member not in self.seats]

    @property
    def incomplete(self) -> list[str]:
        """The disks that are copies, with fewer entries than their originals had."""
        return [disk for disk, seat in self.seats.items() if "lacks_records" in seat]

    @property
    def racks(self) -> dict[str, str]:
        """Of the disks whose servers name one with their seat. No disk stores its own."""
        return {disk: seat["rack"] for disk, seat in self.seats.items() if seat.get("rack")}

    @property
    def vital_racks(self) -> dict[str, int]:
        """Those whose loss would leave too few members, with how many they have."""
        counts = Counter(filter(None, map(self.racks.get, self.roster.members)))
        return {rack: count for rack, count in sorted(counts.items()) if count > self.roster.spare}

    def wanted(
        self,
        without: Sequence[str] = (),
        unfit: Container[str] = (),
        machine_of: Callable[[str], str] = str,
    ) -> tuple[str, ...]:
        """The members there should be: one on each machine, and never fewer than two.

        Those in `without` are given up unless they answer, and the `unfit` even if they do.
        """
        members = [member for member in self.roster.members if member not in without]
        members.sort(key=lambda member: member not in self.seats)
        by_machine: dict[str, str] = {}
        others = sorted(x for x in self.seats if len(members) < 2 or self.is_listed(x))
        if self.racks:  # Racks are often given in order of name, and the votes must not run ahead.
            others.sort(key=lambda disk: zlib.crc32(disk.encode()))
        for disk in (*members, *others):
            if disk not in unfit:
                by_machine.setdefault(machine_of(disk), disk)
        if len(kept := list(by_machine.values())) < 2 and unfit:
            return self.wanted(without, (), machine_of)
        return tuple(sorted(self._spread(kept) if len(kept) > 1 else self.roster.members or kept))

    def is_listed(self, disk: str) -> bool:
        """Whether a script would be told its address, whichever member's server it asked."""
        lists = (self.seats.get(member, {}).get("knows") for member in self.roster.members)
        return disk in self.roster.members or all(disk in names for names in lists if names)

    def _spread(self, disks: Sequence[str]) -> list[str]:
        """The racks take turns to give their first disks. Six members can spare as many as seven
        can, so a seventh is left out if it alone would be a rack's third, or make it a majority."""
        racks, members = self.racks, [disk for disk in disks if disk in self.roster.members]
        if racks and len(members) >= MOST_MEMBERS - 1 and not self.seats.keys() >= set(members):
            return members  # An absent member's rack is not known.
        counts, turns = Counter[str](), dict.fromkeys(disks, 1)
        for disk in filter(racks.__contains__, disks):
            counts[racks[disk]] += 1
            turns[disk] = counts[racks[disk]]
        *first, last = sorted(disks, key=turns.__getitem__)[:MOST_MEMBERS]
        is_odd = len(first) == MOST_MEMBERS - 1 and turns[first[-1]] < turns[last]
        return first if is_odd and _SPARED < turns[last] <= _SPARED + 2 else [*first, last]

    def without(self, disks: Container[str]) -> "View":
        return View(self.roster, {x: seat for x, seat in self.seats.items() if x not in disks})

    def can_vote(self, disk: str) -> bool:
        seat = self.seats[disk]
        return Roster.of(seat["roster"]) == self.roster and seat["caught_up"] and not seat["next"]

    def is_ready(self, members: Sequence[str]) -> bool:
        """Whether the roster has these members, and all of them that answered can vote."""
        answering = [member for member in members if member in self.seats]
        return tuple(members) == self.roster.members and all(map(self.can_vote, answering))


def survey(disks: Sequence[str], unlisted: Sequence[str] = ()) -> Procedure[View]:
    """`unlisted` hosts belong to the store too, but their disks cannot be asked."""
    seats = yield from ask(disks, "seat")
    newest, *others = stores_of(seats) or [Roster()]
    if others or len({newest.store, *_unseated(seats)} - {""}) > 1:
        raise NoQuorum(f"{_named_by_store(seats)}. Take the strangers away, but do not empty them")
    if any(is_sealed(seat, newest) for seat in seats.values()):
        raise NoQuorum(
            "an earlier release was joining it to another store, whose disks do not answer. Start "
            "them, or else delete records/roster on each disk and run `skerry store repair STORE`"
        )
    if not newest.epoch and (unheard := [*(x for x in disks if x not in seats), *unlisted]):
        raise (Awaited if unlisted else Unfounded)(
            f"no disk that answers has the store's records, and it cannot be called new until "
            f"these have answered too: {', '.join(unheard)}"
        )
    yield from _need_one_history(view := View(newest, seats))
    yield from company.need_no_copy(*view)
    return view


def survey_again(earlier: View) -> Procedure[View | None]:
    """A view of the members alone, if they are enough, and are just as they were in `earlier`."""
    seats = yield from ask(earlier.roster.members, "seat")
    is_same = all(seat == earlier.seats.get(disk) for disk, seat in seats.items())
    return View(earlier.roster, seats) if is_same and can_spare_the_rest(seats) else None


def can_spare_the_rest(seats: dict[str, Document]) -> bool:
    """Whether these disks show a store with many members, of whom enough are here to save."""
    if len(rosters := stores_of(seats)) != 1 or (roster := rosters[0]).spare < _SPARED:
        return False
    view = View(roster, seats)
    return sum(not (x in seats and view.can_vote(x)) for x in roster.members) <= roster.spare


def _need_one_history(view: View) -> Procedure[None]:
    """A salvage cannot stop the disks that it does not see, and those may have gone on saving.

    So they are only out of date if they are too few to commit, and have no record that is later.
    """
    earlier: dict[Roster, list[str]] = {}
    for disk, seat in sorted(view.seats.items()):
        if is_from_before_salvage(seat, view.roster):
            earlier.setdefault(Roster.of(seat["roster"]), []).append(disk)
    if not earlier:
        return
    own = yield from ask(view.roster.members, "entries", view.roster)
    known = {k: x["stamp"] for k, x in merged_by_key(x["entries"] for x in own.values()).items()}
    for roster, disks in earlier.items():
        replies = yield from ask(disks, "entries", roster)
        _need(len(replies), len(disks), disks)
        theirs = merged_by_key(reply["entries"] for reply in replies.values())
        can_commit = len(set(disks) & set(roster.members)) >= roster.to_write
        if can_commit or any(x["stamp"] > known.get(key, "") for key, x in theirs.items()):
            raise NoQuorum(
                f"the roster was made again without {', '.join(disks)}, so these disks and the "
                f"rest may be different stores, each with saves of its own. Take the strangers "
                f"away. Empty one only if you are sure that it is just an old backup"
            )


def _unseated(seats: Mapping[str, Document]) -> dict[str, list[str]]:
    """The disks that have records but no roster, by the identity in those records."""
    disks: dict[str, list[str]] = {}
    for disk, seat in sorted(seats.items()):
        if "records_of" in seat:
            disks.setdefault(seat["records_of"], []).append(disk)
    return disks


def stores_of(seats: Mapping[str, Document]) -> list[Roster]:
    """The latest roster of each store that these disks belong to."""
    rosters = {roster for seat in seats.values() if (roster := Roster.of(seat["roster"])).epoch}
    return sorted(
        x for x in rosters if not any(y.epoch > x.epoch and y.follows(x) for y in rosters)
    )


def _named_by_store(seats: Mapping[str, Document]) -> str:
    seated = {disk: Roster.of(seat["roster"]) for disk, seat in sorted(seats.items())}
    groups = [
        ", ".join(disk for disk, own in seated.items() if own.epoch and roster.follows(own))
        for roster in stores_of(seats)
    ]
    listed = "; ".join(sorted([*groups, *map(", ".join, _unseated(seats).values())]))
    return f"these disks belong to different stores ({listed}), and each may have saves"


def change(
    view: View, members: Sequence[str], nonce: str, dead: Sequence[str] = (), salvage_at: int = 0
) -> Procedure[None]:
    """Move to the next epoch: with `members`, unless another proposal got there first. A new
    member that cannot write is left out, if two remain. If the roster already has those members,
    and some have only missed the last change, they are brought up to date instead.

    Someone has sworn that the `dead` members will never return, so no quorum counts them. A salvage
    has no roster to start from, and gives the epoch that it will go on with.
    """
    old, present = view.roster, sorted(view.seats)
    succession.check_seats(old, view.seats, dead)  # An emptied disk must not get old records.
    behind = yield from _catch_up(view)
    if behind and not salvage_at and view.without(behind).is_ready(members):
        return  # Another epoch would make each save that waits for a refill begin one more.
    voters = [member for member in old.members if member not in dead] if old.epoch else present
    quorum = old._replace(members=voters)
    to_write, to_read = (quorum.to_write, quorum.to_read) if old.epoch else (len(voters), 0)

    highest = max((seat["promised"] for seat in view.seats.values()), default="")
    ballot = stamp(counter_of(highest) + 1, nonce)
    seats = yield from ask(sorted({*present, *voters}), "prepare", old, ballot)
    promises = [seat for disk, seat in seats.items() if disk in voters]
    if any(seat["promised"] > ballot for seat in promises):
        raise Busy("the roster is being changed")
    _need(len(promises), max(1, to_write), voters)
    _need(sum(seat["caught_up"] for seat in promises), to_read, voters)
    earlier = max(promises, key=lambda seat: seat["ballot"])["next"]
    members = _without_blanks(members, {*seats, *old.members})
    new = Roster.of(earlier or (old.store or nonce, salvage_at or old.epoch + 1, members))

    replies = yield from ask(voters, "propose", old, ballot, new)
    tables = [reply["entries"] for reply in replies.values() if reply["caught_up"]]
    _need(len(replies), to_write, voters)
    _need(len(tables), to_read, voters)
    if salvage_at and len(members) > 1:
        tables = salvaged(replies, members)
    installed = yield from ask(new.members, "install", new, merged_by_key(tables))
    if installed and (others := [disk for disk in present if disk not in new.members]):
        yield from ask(others, "install", new, {})  # so that no old roster outlives this one


def _without_blanks(members: Sequence[str], marked: Container[str]) -> Sequence[str]:
    """A newcomer that stays blank could pass for one that took part, and was then emptied."""
    kept = [disk for disk in members if disk in marked]
    return kept if len(kept) > 1 else members


def salvaged(replies: Mapping[str, Document], members: Sequence[str]) -> list[Document]:
    """Nobody knows which disks voted, so as many must have records as could have."""
    tables = [reply["entries"] for reply in replies.values() if reply["entries"]]
    if len(tables) < max(2, len(members)):
        raise NoQuorum(
            f"no disk has a sound roster, and only {len(tables)} of {len(replies)} have records, "
            f"so a save might be missed. Restore each disk's records folder from a backup. To "
            f"begin again, move their folders away"
        )
    return tables


def _catch_up(view: View) -> Procedure[list[str]]:
    """Finish the last change for the members that missed its end, and return their names."""
    roster, seats = view
    behind = [m for m in roster.members if m in seats and is_behind(seats[m], roster)]
    if behind:
        replies = yield from ask(roster.members, "entries", roster)
        current = any(reply["current"] for reply in replies.values())
        _need(len(replies) if current else 0, roster.to_read, roster.members)
        entries = merged_by_key(reply["entries"] for reply in replies.values())
        yield from ask(behind, "install", roster, entries)
    return behind


def _need(count: int, least: int, voters: Sequence[str]) -> None:
    if count < least:
        raise NoQuorum(f"{least} of the disks {', '.join(voters)} must agree, and {count} could")
