"""Making one store of several, when their disks meet.

Blank machines cannot always be told from a new cluster, so they may found a store while the disks
of an earlier one are off. Each store is first *sealed* on so many of its voters that it can never
commit again, and that all it has committed is known. A store that descends from them all is then
installed. Its roster follows from theirs, so two who join them at once usually do the same thing;
if they do not, what they have made is joined in turn.
"""

import hashlib
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from skerry.io.store.protocol.membership import View, named_by_store, stores_of
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import Document, NoQuorum, Procedure, Roster, ask, just_above
from skerry.io.store.protocol.voter import (
    BLANK_ENTRY,
    has_records_of,
    inherited,
    merged,
    merged_by_key,
)


class Keys(NamedTuple):
    """How the keys of records follow from one another, which is no part of the protocol."""

    # The key and the record under which a save is kept, once another store's has taken its name.
    set_aside: Callable[[str, Document], tuple[str, Document]]
    readers_of: Callable[[str], str]


def join(
    seats: dict[str, Document],
    keys: Keys,
    dead: Collection[str] = (),
    machine_of: Callable[[str], str] = str,
) -> Procedure[None]:
    """`seats` are those of a survey. Someone has sworn that the `dead` will never return."""
    stores, tables, dead = stores_of(seats), [], set(dead) - seats.keys()
    if len(stores) == 1 and not dead:
        raise NoQuorum(
            "it was being joined to another store, whose disks do not answer. Start them, or if "
            "they are gone for good, run `skerry store repair STORE --forget DISK`"
        )
    for roster in stores:  # A store that cannot be joined yet is left unsealed.
        _need_voters(roster, seats, dead, seats)
    for roster in stores:
        replies = yield from ask(_voters(roster, seats), "seal", roster)
        _need_voters(roster, {disk: x["seat"] for disk, x in replies.items()}, dead, seats)
        tables.append(merged_by_key(reply["entries"] for reply in replies.values()))
    voters = sorted({member for roster in stores for member in roster.members if member in seats})
    new = _descendant(stores, View(Roster(members=voters), seats).wanted(machine_of=machine_of))
    installed = yield from ask(new.members, "install", new, _joined(tables, keys))
    if installed and (others := sorted(seats.keys() - set(new.members))):
        yield from ask(others, "install", new, {})


def _rosters(roster: Roster, seats: Mapping[str, Document]) -> list[Roster]:
    """A store's roster, and any next one that may have been chosen and installed out of sight."""
    own = (seat for seat in seats.values() if Roster.of(seat["roster"]) == roster)
    return [roster, *{Roster.of(seat["next"]) for seat in own if seat["next"]}]


def _voters(roster: Roster, seats: Mapping[str, Document]) -> list[str]:
    return sorted({member for each in _rosters(roster, seats) for member in each.members})


def _need_voters(
    roster: Roster,
    heard: Mapping[str, Document],
    dead: Collection[str],
    surveyed: Mapping[str, Document],
) -> None:
    """All must be heard, or else so many that they have all the records, and that the rest could
    not commit even with one that forgets that it was sealed."""
    holders = {disk for disk, seat in heard.items() if has_records_of(seat, roster)}
    if not any(Roster.of(heard[x]["roster"]) == roster for x in holders & set(roster.members)):
        holders = set()
    for each in _rosters(roster, heard):
        unheard = [x for x in each.members if x not in heard and x not in dead]
        have_all = len(holders & set(each.members)) >= each.to_read
        if unheard and not (have_all and len(unheard) + 1 < each.to_write):
            raise NoQuorum(
                f"{named_by_store(surveyed)}. They will be joined once these have answered: "
                f"{', '.join(unheard)}. If one is gone for good, run `skerry store repair STORE "
                f"--forget {unheard[0]}`"
            )
    if not holders:
        raise NoQuorum(
            f"{named_by_store(surveyed)}. One of them has lost its records. Take its disks away, "
            f"but do not empty them"
        )


def _descendant(stores: Sequence[Roster], members: Sequence[str]) -> Roster:
    ancestors = sorted({x for store in stores for x in (*store.ancestors, store.as_ancestor)})
    name = hashlib.sha256(repr((ancestors, members)).encode()).hexdigest()[:16]
    return Roster("+".join([name, *ancestors]), max(x.epoch for x in stores) + 1, members)


def _joined(tables: Sequence[Mapping[str, Document]], keys: Keys) -> dict[str, Document]:
    """Of a name's saves, the one that began last keeps it, and the others are set aside.

    A removal in one store says nothing of a save in another, so any save outranks it, unless that
    store had inherited the same save. Nor do one store's readers get the other's save.
    """
    entries, first = merged_by_key(tables), {}
    for key, entry in list(entries.items()):
        rivals = [table for table in tables if key in table]
        ranked = sorted((table[key] for table in rivals), key=lambda x: x["stamp"])
        saves = {x["record"]["version"]: x["record"] for x in ranked if _is_a_save(x)}
        gone = {v for x in ranked for v in inherited(x) if v != (x["record"] or NOTHING)["version"]}
        saves = {version: record for version, record in saves.items() if version not in gone}
        if not saves:
            continue
        entries[key] = entry = entry | {"inherited": sorted({*inherited(entry), *saves})}
        if len(rivals) == 1:
            continue
        latest = saves.pop(version := max(saves))
        entries[key] = _overruled(entry, latest, version)
        for record in saves.values():
            place, kept = keys.set_aside(key, record)
            stamp = record["version"]
            aside = BLANK_ENTRY | {"stamp": stamp, "record": kept, "inherited": [stamp]}
            first[place] = merged([aside, entries.get(place, aside)])
        if (sharing := entries.get(place := keys.readers_of(key))) and sharing["record"]:
            homes = [x for x in rivals if (x[key]["record"] or NOTHING)["version"] == version]
            own = merged(table.get(place, BLANK_ENTRY) for table in homes)["record"] or latest
            record = sharing["record"] | {"readers": own.get("readers", [])}
            first[place] = _overruled(sharing, record, version)
    # A disk writes them in this order, and may lose its power before it has written them all.
    return first | {key: entry for key, entry in entries.items() if key not in first}


def _is_a_save(entry: Document) -> bool:
    return (entry["record"] or NOTHING)["arrays"] is not None


def _overruled(entry: Document, record: Document, version: str) -> Document:
    """The record must outrank whatever a disk that is away may bring back from either store."""
    highest = max(entry["stamp"], entry["reserved"], entry["promised"])
    return entry | {"stamp": just_above(highest, version.partition("-")[2]), "record": record}
