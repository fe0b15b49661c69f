"""Telling a store's own disks from those of a copy, which has the same identity.

Before anything is changed, each voter notes the places where it has been, and where the others are.
So a disk of a copy that has been used remembers the others at places where the real ones never
were. A store that has only been moved shows no such thing. A voter state's "at" is where its disk
is now.

A place stands for a path, and then, after a space, for the folder that is at that path. A copy
under the same path is another folder. But so is a restored backup, so most grounds go by the path.
"""

from collections.abc import Collection, Mapping, Sequence

from skerry.io.store.protocol.terms import Document, Membership, NoQuorum, Procedure, ask
from skerry.io.store.protocol.voter import merged_by_key

VoterStates = Mapping[str, Document]


def is_noted(membership: Membership, voter_states: VoterStates) -> bool:
    places = _places(membership, voter_states)
    return not (_moved(places, voter_states) or _unaware(places, voter_states))


def note(membership: Membership, voter_states: VoterStates) -> Procedure[bool]:
    """Whether any voter state has changed. No disk is told of a place that its holder has not
    noted."""
    places, has_changed = _places(membership, voter_states), False
    for disk in _moved(places, voter_states):
        if (yield from ask([disk], "note_place", places[disk])):
            has_changed = True
        else:
            del places[disk]
    return (
        bool((yield from ask(_unaware(places, voter_states), "note_company", places)))
        or has_changed
    )


def _places(membership: Membership, voter_states: VoterStates) -> dict[str, str]:
    voters = membership.members if len(membership.members) > 1 else ()
    return {disk: voter_states[disk]["at"] for disk in voters if "at" in voter_states.get(disk, ())}


def _moved(places: Mapping[str, str], voter_states: VoterStates) -> list[str]:
    return [disk for disk in places if voter_states[disk].get("places", [])[-1:] != [places[disk]]]


def _unaware(places: Mapping[str, str], voter_states: VoterStates) -> list[str]:
    return [x for x in places if not places.items() <= voter_states[x].get("company", {}).items()]


def need_no_copy(membership: Membership, voter_states: VoterStates) -> Procedure[None]:
    """A copy's disk is only out of date, unless it has a record that the others lack."""
    voter_states = {
        disk: voter_state
        for disk, voter_state in sorted(voter_states.items())
        if voter_state["caught_up"]
    }
    voters = [disk for disk in membership.members if disk in voter_states]
    suspects: dict[tuple[str, ...], list[str]] = {}
    for disk in voters:
        if witnesses := tuple(x for x in voter_states if _knew_a_double(disk, x, voter_states)):
            suspects.setdefault(witnesses, []).append(disk)
    for witnesses, disks in suspects.items():
        if (yield from _have_news(membership, disks, {*voters, *witnesses}.difference(disks))):
            fewer = disks if len(disks) < len(witnesses) else list(witnesses)
            raise NoQuorum(
                f"{', '.join(disks)} came from another folder than {', '.join(witnesses)}, and "
                f"with later changes. Either may be of the store, and the other of a copy of it. "
                f"Take away those of the copy that you do not want, and put empty disks in their "
                f"place. To keep the later change of each name instead, removals too, delete "
                f"records/roster on {', '.join(fewer)}, and run `skerry store repair` before "
                f"any job starts"
            )


def _knew_a_double(disk: str, witness: str, voter_states: VoterStates) -> bool:
    """Return whether `disk` and `witness` seem to come from different copies of the store.

    They do if the witness has worked with a disk of this name at a place where `disk` has never
    been, unless that was before `disk` was refilled. They also do if `disk` ran at a place unknown
    to the witness, beside another disk with the witness's name. If only that last part holds,
    the witness was replaced for a while.
    """
    own, other = voter_states[disk], voter_states[witness]
    if witness not in own.get("company", {}):
        return False
    has_changed_folder = own.get("met_from", {}).get(witness) not in own.get("places", [])[-1:]
    if has_changed_folder and _is_same(
        own["company"][witness], other.get("met_from", {}).get(disk)
    ):
        # It may have been restored since they met, and so have forgotten the folder that it was.
        # But if the witness too was another folder then, the two that met were a copy's.
        own, other = _by_paths(own), _by_paths(other)
    knows_of_refill = other.get("met_in", {}).get(disk, 0) >= own.get("places_since", 0)
    if knows_of_refill and other.get("company", {}).get(disk) not in (None, *own.get("places", ())):
        return True
    own, other = _by_paths(own), _by_paths(other)
    met, last = own["company"][witness], own["company"].get(disk)
    known = other.get("company", {}).get(disk)
    met_from, places = own.get("met_from", {}).get(witness, last), other.get("places", [])
    if met not in (other.get("at"), *places):
        # An earlier release noted no company. A disk that has just been refilled has an empty one.
        return "company" not in other or not (known is None or known == last == met_from)
    # The witness has moved on since they met, and beside another of this one's name.
    return met in places[:-1] and known not in (None, met_from)


def _is_same(earlier: str, later: str | None) -> bool:
    """An earlier release noted only the path, or nothing."""
    return later is None or earlier in (later, later.partition(" ")[0])


def _by_paths(voter_state: Document) -> Document:
    """Return a voter state in which each place is only its path."""

    def path(place: str) -> str:
        return place.partition(" ")[0]

    latest_first = dict.fromkeys(map(path, reversed(voter_state.get("places", ()))))
    fields: Document = {"at": path(voter_state.get("at", "")), "places": [*latest_first][::-1]}
    for field in voter_state.keys() & {"company", "met_from"}:
        fields[field] = {disk: path(place) for disk, place in voter_state[field].items()}
    return voter_state | fields


def _have_news(
    membership: Membership, disks: Sequence[str], others: Collection[str]
) -> Procedure[bool]:
    # They are asked first, or a save that is being committed would pass for theirs alone.
    theirs = yield from ask(disks, "entries", membership)
    rest = yield from ask(sorted(others), "entries", membership)
    if len(theirs) < len(disks) or not rest:
        raise NoQuorum(f"{', '.join(disks)} may be of a copy of it, and could not be compared")
    known = merged_by_key(reply["entries"] for reply in rest.values())
    ruined = {key for reply in rest.values() for key in reply["damaged"]} - known.keys()
    return any(
        key not in ruined and entry["stamp"] > known.get(key, {}).get("stamp", "")
        for key, entry in merged_by_key(reply["entries"] for reply in theirs.values()).items()
    )
