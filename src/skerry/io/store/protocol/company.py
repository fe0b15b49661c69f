"""Telling a store's own disks from those of a copy, which has the same identity.

Before anything is changed, each voter notes the places where it has been, and where the others are.
So a disk of a copy that has been used remembers the others at places where the real ones never
were. A store that has only been moved shows no such thing. A seat's "at" is where its disk is now.
"""

from collections.abc import Collection, Mapping, Sequence

from skerry.io.store.protocol.terms import Document, NoQuorum, Procedure, Roster, ask
from skerry.io.store.protocol.voter import merged_by_key

Seats = Mapping[str, Document]


def is_noted(roster: Roster, seats: Seats) -> bool:
    places = _places(roster, seats)
    return not (_moved(places, seats) or _unaware(places, seats))


def note(roster: Roster, seats: Seats) -> Procedure[bool]:
    """Whether any seat has changed. No disk is told of a place that its holder has not noted."""
    places, has_changed = _places(roster, seats), False
    for disk in _moved(places, seats):
        if (yield from ask([disk], "note_place", places[disk])):
            has_changed = True
        else:
            del places[disk]
    return bool((yield from ask(_unaware(places, seats), "note_company", places))) or has_changed


def _places(roster: Roster, seats: Seats) -> dict[str, str]:
    voters = roster.members if len(roster.members) > 1 else ()
    return {disk: seats[disk]["at"] for disk in voters if "at" in seats.get(disk, ())}


def _moved(places: Mapping[str, str], seats: Seats) -> list[str]:
    return [disk for disk in places if seats[disk].get("places", [])[-1:] != [places[disk]]]


def _unaware(places: Mapping[str, str], seats: Seats) -> list[str]:
    return [x for x in places if not places.items() <= seats[x].get("company", {}).items()]


def need_no_copy(roster: Roster, seats: Seats) -> Procedure[None]:
    """A copy's disk is only out of date, unless it has a record that the others lack."""
    seats = {disk: seat for disk, seat in sorted(seats.items()) if seat["caught_up"]}
    voters = [disk for disk in roster.members if disk in seats]
    suspects: dict[tuple[str, ...], list[str]] = {}
    for disk in voters:
        if witnesses := tuple(x for x in seats if _knew_a_double(disk, x, seats)):
            suspects.setdefault(witnesses, []).append(disk)
    for witnesses, disks in suspects.items():
        if (yield from _have_news(roster, disks, {*voters, *witnesses}.difference(disks))):
            fewer = disks if len(disks) < len(witnesses) else list(witnesses)
            raise NoQuorum(
                f"{', '.join(disks)} came from another folder than {', '.join(witnesses)}, and "
                f"with later changes. Either may be of the store, and the other of a copy of it. "
                f"Take away those of the copy that you do not want, and put empty disks in their "
                f"place. To keep the later change of each name instead, removals too, delete "
                f"records/roster on {', '.join(fewer)}, and run `skerry store repair` before "
                f"any job starts"
            )


def _knew_a_double(disk: str, witness: str, seats: Seats) -> bool:
    """Return whether `disk` and `witness` seem to come from different copies of the store.

    They do if the witness has worked with a disk of this name at a place where `disk` has never
    been. They also do if `disk` ran at a place unknown to the witness, beside another disk with the
    witness's name. If only that last part holds, the witness was replaced for a while.
    """
    own, other = seats[disk], seats[witness]
    if (met := own.get("company", {}).get(witness)) is None:
        return False
    last, known = own["company"].get(disk), other.get("company", {}).get(disk)
    if known not in (None, *own.get("places", ())):
        return True
    met_from, places = own.get("met_from", {}).get(witness, last), other.get("places", [])
    if met not in (other.get("at"), *places):
        # An earlier release noted no company. A disk that has just been refilled has an empty one.
        return "company" not in other or not (known is None or known == last == met_from)
    # The witness has moved on since they met, and beside another of this one's name.
    return met in places[:-1] and known not in (None, met_from)


def _have_news(roster: Roster, disks: Sequence[str], others: Collection[str]) -> Procedure[bool]:
    # They are asked first, or a save that is being committed would pass for theirs alone.
    theirs = yield from ask(disks, "entries", roster)
    rest = yield from ask(sorted(others), "entries", roster)
    if len(theirs) < len(disks) or not rest:
        raise NoQuorum(f"{', '.join(disks)} may be of a copy of it, and could not be compared")
    known = merged_by_key(reply["entries"] for reply in rest.values())
    ruined = {key for reply in rest.values() for key in reply["damaged"]} - known.keys()
    return any(
        key not in ruined and entry["stamp"] > known.get(key, {}).get("stamp", "")
        for key, entry in merged_by_key(reply["entries"] for reply in theirs.values()).items()
    )
