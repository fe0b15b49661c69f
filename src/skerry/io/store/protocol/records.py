"""Committing and finding the record of one name. The highest commit ID wins.

A record's `version` is the commit ID that its save took before writing any chunk. So once a record
is *settled*, on a majority, no version with a lower commit ID can ever be current, save its own.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from skerry.io.store.protocol import handover
from skerry.io.store.protocol.order import REMOVAL, Seen, Unseen
from skerry.io.store.protocol.terms import (
    Document,
    Membership,
    NoQuorum,
    Procedure,
    ask,
    commit_id,
    counter_of,
    just_above,
    next_after,
)
from skerry.io.store.protocol.voter import merged, merged_by_key

_REAFFIRMED = "f" * 8  # the nonce of a reservation under which nothing is ever written
NOTHING: Document = {"version": "", "arrays": None}  # the record of a name that was never saved


class Found(NamedTuple):
    commit_id: str
    record: Document
    settled: bool
    is_barred: bool = False  # It would have been settled, but for the disks' promises to a repair.

    def replaces(self, version: str) -> bool:
        """Whether its save began after that one."""
        return self.record["version"] > version

    def outdates(self, version: str) -> bool:
        """Whether that version's chunks can go."""
        return self.settled and version < self.commit_id and version != self.record["version"]


class Overtaken(Exception):
    """The save was taken for abandoned, and can never commit."""


class Barred(NoQuorum):
    """A repair began to give the save up, and has not finished. So the save cannot commit under
    this commit ID, and yet it may become current."""


def reserve(
    membership: Membership, key: str, clock: int, nonce: str, seen: Seen | None = None
) -> Procedure[str]:
    """A commit ID above that of every earlier save, finished or not. The clock only saves a round.

    Raises `Unseen` if any such save is not among those that have been `seen`.
    """

    def raised(bar: str) -> str:
        return commit_id(counter_of(bar) + 1, nonce)

    first = max(commit_id(clock, nonce), raised(seen.highest) if seen else "")
    return (yield from reserve_from(membership, key, first, raised, seen))


def reserve_from(
    membership: Membership, key: str, first: str, raised: Callable[[str], str], seen: Seen | None
) -> Procedure[str]:
    """The same with given commit IDs: `first`, or else one that is `raised` above another's. If
    that gives none, the save stays below. `first` must be above all that has been `seen`, as the
    disks that answer may not show it."""
    known = merged((yield from _take(membership, key, first, seen)))
    highest = max(known["reserved"], known["promised"], known["stamp"])
    if not (second := highest > first and raised(highest)):
        return first
    yield from _take(membership, key, second, seen)
    return second


def reserve_again(
    membership: Membership, key: str, earlier: str, clock: int, nonce: str, seen: Seen | None = None
) -> Procedure[str]:
    """A commit ID for another attempt at the save that took `earlier`. Raises `Unseen`.

    It is the very next commit ID, so a save that began in between still wins. But if one that began
    later has been abandoned, no record so low can ever be taken. This one then begins anew. Unless
    it is told what has been `seen`, it may pass the abandoned save, and no other.
    """
    if taken := next_after(earlier):
        known = merged((yield from _take(membership, key, taken)))
        bar = max(known["promised"], known["stamp"])
        if (known["record"] or NOTHING)["version"] > taken or bar < taken:
            return taken
        seen = seen or Seen(bar, own=nonce)
    return (yield from reserve(membership, key, clock, nonce, seen))


def reaffirm(membership: Membership, key: str, version: str, reserved: str) -> Procedure[str]:
    """Reserve a commit ID by which `version` counts as saved again. Raises `Unseen`."""
    seen = Seen(version, [reserved] if reserved.endswith(_REAFFIRMED) else [], _REAFFIRMED)
    return (yield from reserve(membership, key, 0, _REAFFIRMED, seen))


def _take(
    membership: Membership, key: str, taken: str, seen: Seen | None = None
) -> Procedure[list[Document]]:
    condition = [seen] if seen else []
    replies = yield from ask(membership.members, "reserve", membership, key, taken, *condition)
    _need(len(replies), max(membership.to_read, membership.to_write), membership)
    if seen and any(map(seen.lacks, replies.values())):  # The others may be out of date.
        raise Unseen(list(replies.values()))
    return list(replies.values())


def reserve_removal(membership: Membership, key: str, begun: Iterable[str]) -> Procedure[str]:
    """The first commit ID of the next counter above the record and the versions that have been
    `begun`.

    So a save that has only reserved its place is not outranked, and keeps its order among others.
    Two removals may take the same commit ID, but they have no chunks to mix up.
    """
    known = merged((yield from _read(membership, key)).values())
    taken = commit_id(counter_of(max(known["promised"], known["stamp"], *begun)) + 1, REMOVAL)
    replies = yield from ask(membership.members, "reserve", membership, key, taken)
    _need(len(replies), membership.to_write, membership)
    return taken


def commit(membership: Membership, key: str, record: Document, copies: int = 1) -> Procedure[Found]:
    """Settle `record`, or that of a save that began later and so replaces it.

    It must be on as many disks as its chunks have `copies`, which a majority of three is not.
    """
    least = max(copies, membership.to_write)
    current = yield from settle(membership, key, record["version"], record, least)
    if current.is_barred and current.commit_id == record["version"]:
        raise Barred("a repair has begun to give it up")
    if not current.settled:
        raise NoQuorum(f"fewer than {least} of {_listed(membership)} took the commit")
    if current.record["version"] != record["version"] and not current.replaces(record["version"]):
        raise Overtaken
    return current


def look_up(membership: Membership, key: str) -> Procedure[Found]:
    """The current record. One that a crash left on few disks is spread, so that it stays."""
    entries = yield from _read(membership, key)
    newest = merged(entries.values())
    if any(entry["stamp"] < newest["stamp"] for entry in entries.values()):
        with contextlib.suppress(NoQuorum):  # a load needs no disk to be writable
            return (yield from settle(membership, key, newest["stamp"], newest["record"]))
    return Found(newest["stamp"], newest["record"] or NOTHING, settled=False)


def mend(membership: Membership, key: str) -> Procedure[None]:
    """Put the current record in the place of any damaged copies."""
    newest = merged((yield from _read(membership, key)).values())
    if newest["record"]:
        yield from settle(membership, key, newest["stamp"], newest["record"])


class Census(NamedTuple):
    entries: dict[str, Document]  # of every name
    uneven: set[str]  # some disk that answered has no sound record with the identity in it
    ruined: set[str]  # there are only damaged copies of the entry
    doubtful: set[str]  # there are too few sound ones for a read
    unread: Mapping[str, str] = {}  # the errors of copies that count as damaged, but may not be
    heard: frozenset[str] = frozenset()  # the disks that answered


def look_up_all(membership: Membership) -> Procedure[Census]:
    replies = yield from ask(membership.members, "entries", membership)
    yield from _check_read(membership, replies)
    tables = [reply["entries"] for reply in replies.values()]
    damaged = Counter(key for reply in replies.values() for key in reply["damaged"])
    entries = merged_by_key(tables)
    uneven = {
        key
        for key, entry in entries.items()
        if key in damaged
        or any(x.get(key, {}).get("stamp", "") < entry["stamp"] for x in tables)
        or (entry["record"] and any("store" not in x.get(key, ()) for x in tables))
    }
    doubtful = {key for key in entries if len(tables) - damaged[key] < membership.to_read}
    unread = {k: why for reply in replies.values() for k, why in reply.get("unread", {}).items()}
    ruined = damaged.keys() - entries.keys()
    return Census(entries, uneven, ruined, doubtful, unread, frozenset(replies))


def entries_by_key(membership: Membership) -> Procedure[dict[str, list[Document]]]:
    """Every name's entries, as each member that answers has them."""
    replies = yield from ask(membership.members, "entries", membership)
    yield from _check_read(membership, replies)
    tables = [reply["entries"] for reply in replies.values()]
    return {key: [x[key] for x in tables if key in x] for key in set[str]().union(*tables)}


def versions_by_member(membership: Membership, key: str) -> Procedure[dict[str, str]]:
    """The version that each member has for a name, if it can say. It changes nothing."""
    replies = yield from ask(membership.members, "read", membership, key)
    return {disk: (x["entry"]["record"] or NOTHING)["version"] for disk, x in replies.items()}


def settle(
    membership: Membership, key: str, at: str, record: Document, least: int = 0
) -> Procedure[Found]:
    """Offer a record to every member, and then any higher one that turns up."""
    least = max(least, membership.to_write)
    while True:
        replies = yield from ask(membership.members, "accept", membership, key, at, record)
        commit_ids = [entry["stamp"] for entry in replies.values()]
        settled = commit_ids.count(at) >= least
        if settled or max(commit_ids, default="") <= at:
            return Found(at, record, settled, is_barred=not settled and len(replies) >= least)
        newest = merged(replies.values())
        at, record = newest["stamp"], newest["record"]


def abandon(membership: Membership, key: str, version: str, nonce: str) -> Procedure[Found]:
    """Decide for good whether a silent save is current, by settling a record above its commit ID.

    Every member must promise, as a majority would leave no room for one that forgets.
    """
    known = merged((yield from _read(membership, key)).values())
    ballot = just_above(max(version, known["promised"]), nonce)
    # Promises from only some would leave the save unable to commit, or to learn that it has not.
    # So all must first show that they can write, by a request that binds nobody.
    for request, taken in ("reserve", version), ("promise", ballot):
        replies = yield from ask(membership.members, request, membership, key, taken)
        _need(len(replies), len(membership.members), membership)
    newest = merged(replies.values())
    return (
        yield from settle(
            membership, key, max(ballot, newest["stamp"]), newest["record"] or NOTHING
        )
    )


def _read(membership: Membership, key: str) -> Procedure[dict[str, Document]]:
    replies = yield from ask(membership.members, "read", membership, key)
    yield from _check_read(membership, replies)
    return {disk: reply["entry"] for disk, reply in replies.items()}


def _check_read(membership: Membership, replies: dict[str, Document]) -> Procedure[None]:
    current = any(reply["current"] for reply in replies.values())
    _need(len(replies) if current else 0, membership.to_read, membership)
    yield from handover.check_replies(membership, replies)


def _need(count: int, least: int, membership: Membership) -> None:
    if count < least:
        raise NoQuorum(f"{least} of {_listed(membership)} must answer, and {count} did")


def _listed(membership: Membership) -> str:
    return f"the store's {len(membership.members)} voting disks ({', '.join(membership.members)})"
