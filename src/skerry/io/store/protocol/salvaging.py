"""Telling whose disks they are, once rosters have been lost.

A stamp comes from a clock that counts nanoseconds, so disks that know the same stamp of a name have
been in one store. Nothing shows the opposite, since a disk may only have missed every last save.
"""

from collections.abc import Iterable, Mapping, Sequence

from skerry.io.store.protocol import membership
from skerry.io.store.protocol.membership import LOST, View
from skerry.io.store.protocol.terms import (
    Busy,
    Document,
    NoQuorum,
    Procedure,
    Roster,
    ask,
    counter_of,
)
from skerry.io.store.protocol.voter import (
    BLANK_ENTRY,
    has_records_of,
    inherited,
    is_behind,
    is_blank,
    merged_by_key,
)

_Trace = tuple[str, int]  # a key, and the counter of one of its stamps


def salvage(view: View, members: Sequence[str], nonce: str) -> Procedure[None]:
    """Found a store again whose disks have all lost their roster, from the records on all of them.

    It is given an ancestor, as it may have been a joined store, with saves that were set aside.
    """
    _need_one_whole_store(contents := (yield from _contents(view.seats)), members)
    _need_the_latest_records(contents)
    yield from membership.change(View(Roster(f"{nonce}+{LOST}"), view.seats), members, nonce)


def give_up_roster(view: View, members: Sequence[str]) -> Procedure[None]:
    """If too few disks have the roster ever to be read, and a salvage would succeed, clear the way
    for one. That roster may be out of date, so it is not built upon. Every disk must be in `view`.
    """
    roster, seats = view
    if not roster.epoch or view.absent:
        return
    own = [seats[member] for member in roster.members]
    if sum(has_records_of(x, roster) or is_behind(x, roster) for x in own) >= roster.to_read:
        return
    try:
        _need_one_whole_store(contents := (yield from _contents(seats)), members)
    except Busy:
        raise
    except NoQuorum:
        return
    if _has_every_record(roster, contents):
        yield from _resign({disk: seat for disk, seat in seats.items() if _roster(seat).epoch})


def _has_every_record(roster: Roster, contents: Mapping[str, Document]) -> bool:
    """Whether as many voters know each name as a read needs. A former voter's records are old."""
    known = merged_by_key(x["entries"] for x in contents.values())
    begun = {key for x in contents.values() for key, _ in x.get("versions", ())}
    return all(
        sum(key in contents[member]["entries"] for member in roster.members) >= roster.to_read
        for key, entry in known.items()
        if entry["record"] or key in begun
    )


def salvaged_among(seats: Mapping[str, Document]) -> list[Roster]:
    """The stores to which another of these may only be the past. None once a join has begun."""
    stores = membership.stores_of(seats)
    if any(x.store in seat.get("sealed", ()) for x in stores for seat in seats.values()):
        return []
    return [store for store in stores if LOST in store.ancestors]


def drop_old_rosters(seats: Mapping[str, Document]) -> Procedure[None]:
    """A disk that is put back from before a salvage seems to be another store's. If it shares the
    salvaged store's history, and adds nothing to it, it is made to count as empty."""

    def holders(roster: Roster) -> list[str]:
        return [x for x in roster.members if x in seats and has_records_of(seats[x], roster)]

    if not (salvaged := salvaged_among(seats)):
        return
    store, contents = max(salvaged, key=lambda x: len(holders(x))), (yield from _contents(seats))
    known = merged_by_key(contents[disk]["entries"] for disk in holders(store))
    traces = {trace for disk in holders(store) for trace in _traces(contents[disk])}
    for other in membership.stores_of(seats):
        disks = [x for x in seats if other.follows(_roster(seats[x]))]
        disks = [x for x in disks if not store.follows(_roster(seats[x]))]
        entries = merged_by_key(contents[disk]["entries"] for disk in disks)
        if (
            len(holders(other)) < other.to_write  # or it may still be in use
            and any(traces & _traces(contents[disk]) for disk in disks)
            and all(x["stamp"] <= known.get(k, BLANK_ENTRY)["stamp"] for k, x in entries.items())
        ):
            yield from _resign({disk: seats[disk] for disk in disks})


def _resign(seats: Mapping[str, Document]) -> Procedure[None]:
    """The oldest roster goes first, or it might be left to pass for the latest."""
    for disk in sorted(seats, key=lambda disk: (_roster(seats[disk]).epoch, disk)):
        if not (yield from ask([disk], "resign", _roster(seats[disk]))):
            raise NoQuorum(f"the roster on {disk} is of no more use, but could not be cleared")
    raise Busy("the roster is being changed")


def _contents(seats: Mapping[str, Document]) -> Procedure[dict[str, Document]]:
    """The seats are seen a second time, which shows that they were all so at one moment."""
    replies = yield from ask(sorted(seats), "contents")
    if unheard := sorted(seats.keys() - replies.keys()):
        raise NoQuorum(
            f"rosters have been lost, and these disks did not show their records: "
            f"{', '.join(unheard)}. If they run an earlier release, upgrade them"
        )
    if any(_state(replies[disk]["seat"]) != _state(seat) for disk, seat in seats.items()):
        raise Busy("the roster is being changed")
    return replies


def _need_one_whole_store(contents: Mapping[str, Document], members: Sequence[str]) -> None:
    membership.salvaged(contents, members)
    groups: list[tuple[list[str], set[_Trace]]] = []
    for disk in contents:
        disks, traces = [disk], _traces(contents[disk])
        for group in [group for group in groups if group[1] & traces]:
            groups.remove(group)
            disks, traces = disks + group[0], traces | group[1]
        groups += [(disks, traces)] * bool(traces)
    if len(groups) > 1:
        listed = "; ".join(sorted(", ".join(sorted(disks)) for disks, _ in groups))
        raise NoQuorum(
            f"no disk has a sound roster, and these have no save in common, so they may belong to "
            f"different stores ({listed}). Take the strangers away, but do not empty them. If you "
            f"are sure that a disk is only out of date, replace its records folder with a copy of "
            f"an up-to-date disk's"
        )


def _need_the_latest_records(contents: Mapping[str, Document]) -> None:
    """Chunks above a name's record are of a save that never returned, or of one whose records have
    gone. Nothing tells which, and they would be deleted after the salvage."""
    known = merged_by_key(x["entries"] for x in contents.values())
    for key, version in sorted(
        {tuple(v) for x in contents.values() for v in x.get("versions", ())}
    ):
        if key in known and version > known[key]["stamp"]:
            raise NoQuorum(
                f"no disk has a sound roster, and versions/{key}-{version} may be a save whose "
                f"records have gone. Mount every drive, or restore records/{key} from a backup "
                f"made after that save. If it never returned, or to give it up, delete that "
                f"folder on every disk"
            )


def _traces(contents: Document) -> set[_Trace]:
    """A disk that has no vote has no records, and is known by its chunks."""
    traces = {(key, counter_of(version)) for key, version in contents.get("versions", ())}
    for key, entry in contents["entries"].items():
        traces |= {(key, counter) for counter in _counters(entry)}
    return traces


def _counters(entry: Document) -> Iterable[int]:
    version = (record := entry["record"]) and record["version"]
    stamps = entry["reserved"], entry["promised"], entry["stamp"], version, *inherited(entry)
    yield from map(counter_of, filter(None, stamps))
    if version and record["arrays"] is None:  # See `records.reserve_removal`.
        yield counter_of(version) - 1


def _state(seat: Document) -> tuple[Roster, bool, bool]:
    return _roster(seat), seat["caught_up"], is_blank(seat)


def _roster(seat: Document) -> Roster:
    return Roster.of(seat["roster"])
