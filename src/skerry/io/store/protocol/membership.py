"""Finding the roster, and changing it: one run of Paxos for each epoch.

Accepting a next roster freezes a disk's records, so the new members start from all that the old
ones committed. An empty disk may help to choose its own refilling, but nothing is read from it.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import NamedTuple

from skerry.io.store.protocol import succession
from skerry.io.store.protocol.terms import (
    Awaited,
    Busy,
    Divided,
    Document,
    NoQuorum,
    Procedure,
    Roster,
    Unfounded,
    ask,
    counter_of,
    stamp,
)
from skerry.io.store.protocol.voter import is_behind, is_sealed, merged, merged_by_key

MOST_MEMBERS = 7  # any number of disks hold chunks, but only so many vote
LOST = "lost.0"  # the ancestor of a store that has been salvaged


class View(NamedTuple):
    roster: Roster
    seats: dict[str, Document]  # of the disks that answered

    @property
    def absent(self) -> list[str]:
        return [member for member in self.roster.members if member not in self.seats]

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
        for disk in (*members, *sorted(self.seats)):
            if disk not in unfit:
                by_machine.setdefault(machine_of(disk), disk)
        if len(kept := list(by_machine.values())) < 2 and unfit:
            return self.wanted(without, (), machine_of)
        return tuple(sorted(kept[:MOST_MEMBERS] if len(kept) > 1 else self.roster.members or kept))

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
    if others or any(is_sealed(seat, newest) for seat in seats.values()):
        raise Divided(
            f"{named_by_store(seats)}. Take the strangers away, but do not empty them", seats
        )
    if not newest.epoch:
        _need_all_blank(seats, disks, list(unlisted))
    return View(newest, seats)


def _need_all_blank(seats: dict[str, Document], disks: Sequence[str], unlisted: list[str]) -> None:
    """A machine whose disk is blank may remember who voted before it was; see node/reminder.py."""
    advice = ""
    for disk, seat in sorted(seats.items()):
        former = seat.get("former", {"voters": ()})
        if away := [x for x in former["voters"] if x not in (*disks, *unlisted)]:
            unlisted += away
            advice = (
                f". {disk} remembers an earlier store. If that is gone for good, delete "
                f"{former['file']} there"
            )
    if unheard := [*(x for x in disks if x not in seats), *unlisted]:
        raise (Awaited if unlisted else Unfounded)(
            f"no disk that answers has the store's records, and it cannot be called new until "
            f"these have answered too: {', '.join(unheard)}{advice}"
        )


def stores_of(seats: Mapping[str, Document]) -> list[Roster]:
    """The latest roster of each store that these disks belong to."""
    rosters = {roster for seat in seats.values() if (roster := Roster.of(seat["roster"])).epoch}
    return sorted(
        x for x in rosters if not any(y.epoch > x.epoch and y.follows(x) for y in rosters)
    )


def named_by_store(seats: Mapping[str, Document]) -> str:
    seated = {disk: Roster.of(seat["roster"]) for disk, seat in sorted(seats.items())}
    groups = [
        ", ".join(disk for disk, own in seated.items() if own.epoch and roster.follows(own))
        for roster in stores_of(seats)
    ]
    listed = "; ".join(sorted(groups))
    return f"these disks belong to different stores ({listed}), and each may have saves"


def change(
    view: View, members: Sequence[str], nonce: str, dead: Sequence[str] = ()
) -> Procedure[None]:
    """Move to the next epoch: with `members`, unless another proposal got there first.

    Someone has sworn that the `dead` members will never return, so no quorum counts them.
    """
    old, present = view.roster, sorted(view.seats)
    succession.check_seats(old, view.seats, dead)  # An emptied disk must not get old records.
    yield from _catch_up(view)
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
    new = Roster.of(earlier or (old.store or nonce, old.epoch + 1, members))

    replies = yield from ask(voters, "propose", old, ballot, new)
    tables = [reply["entries"] for reply in replies.values() if reply["caught_up"]]
    _need(len(replies), to_write, voters)
    _need(len(tables), to_read, voters)
    if old.ancestors and not old.epoch:  # Only a salvage begins from such a roster.
        tables = [{k: _heir(x) for k, x in table.items()} for table in salvaged(replies, members)]
    installed = yield from ask(new.members, "install", new, merged_by_key(tables))
    if installed and (others := [disk for disk in present if disk not in new.members]):
        yield from ask(others, "install", new, {})  # so that no old roster outlives this one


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


def _heir(entry: Document) -> Document:
    """The save is remembered once it has been replaced, to know a disk from before the salvage."""
    if not entry["record"] or entry["record"]["arrays"] is None:
        return entry
    return merged([entry, entry | {"inherited": [entry["record"]["version"]]}])


def _catch_up(view: View) -> Procedure[None]:
    """Finish the last change, for members that missed its end."""
    roster, seats = view
    behind = [m for m in roster.members if m in seats and is_behind(seats[m], roster)]
    if behind:
        replies = yield from ask(roster.members, "entries", roster)
        current = any(reply["current"] for reply in replies.values())
        _need(len(replies) if current else 0, roster.to_read, roster.members)
        entries = merged_by_key(reply["entries"] for reply in replies.values())
        yield from ask(behind, "install", roster, entries)


def _need(count: int, least: int, voters: Sequence[str]) -> None:
    if count < least:
        raise NoQuorum(f"{least} of the disks {', '.join(voters)} must agree, and {count} could")
