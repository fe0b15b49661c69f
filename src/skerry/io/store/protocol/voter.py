"""One disk's side of the protocol. Each method runs under the disk's lock, and syncs its writes."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Protocol

from skerry.io.store.protocol.order import Seen
from skerry.io.store.protocol.terms import MOVED, Document, Membership

VOTER_STATE = "roster"
BLANK_VOTER_STATE: Document = {
    "roster": Membership(),
    "caught_up": False,  # it holds all that was committed before this epoch
    "promised": "",  # no proposal for the next membership below this is accepted
    "ballot": "",
    "next": None,  # once it has accepted a next membership, its records are frozen
    "places": [],  # where this disk has been, with the latest last; see copy_detection.py
    "company": {},  # where each voter was, when this disk last worked with it
}
_MOST_PLACES = 16
BLANK_ENTRY: Document = {
    "reserved": "",  # the highest commit ID that any save has taken
    "promised": "",  # no record below this is accepted
    "stamp": "",
    "record": None,
}
# A voter state keeps these through a change of membership.
_ITS_OWN = {"places", "places_since", "company", "met_from", "met_in"}


class Refused(OSError):
    """This disk has no right to answer."""


class Unread(OSError):
    """A record gives an error that may yet pass, so it must not be written over."""


class _Moved(Exception):
    pass


class Documents(Protocol):
    def get(self, key: str) -> Document | None:
        """Raises `Refused` if it is damaged, or `Unread`."""

    def put(self, key: str, document: Document) -> None: ...

    def put_all(self, entries: Mapping[str, Document]) -> None:
        """Put many entries, which share their syncs. A failure may leave any of them as before."""

    def names(self) -> Iterable[str]:
        """The keys of all entries."""


class Voter:
    READS = frozenset({"seat", "read", "entries", "contents"})
    WRITES = frozenset({"reserve", "promise", "accept", "prepare", "propose", "install", "resign"})
    WRITES |= {"note_place", "note_company"}

    def __init__(self, documents: Documents, each: Callable[..., Iterable[Any]] = map) -> None:
        """`each` is a `map`, by which all the entries are read."""
        self._documents, self._each = documents, each

    def answer(self, method: str, *arguments: Any) -> Any:
        try:
            return getattr(self, method)(*arguments)
        except _Moved:
            return MOVED

    def seat(self) -> Document:
        """With no membership, "records_of" has the identity of the store that its entries are
        of."""
        voter_state = self._intact(VOTER_STATE) or BLANK_VOTER_STATE
        if not Membership.of(voter_state["roster"]).epoch:
            for key in self._documents.names():
                if label := (self._intact(key) or {}).get("store"):
                    return voter_state | {"records_of": label[0]}
        return voter_state

    def read(self, membership: Sequence[Any], key: str) -> Document:
        return self._standing(membership) | {"entry": self._entry(key)}

    def entries(self, membership: Sequence[Any]) -> Document:
        reply: Document = self._standing(membership) | {"entries": {}, "damaged": []}
        keys, unread = sorted(self._documents.names()), dict[str, str | None]()

        def read(key: str) -> Document | None:
            try:
                return self._intact(key)
            except Unread as error:
                unread[key] = error.strerror
                return None

        for key, entry in zip(keys, self._each(read, keys)):
            if entry:
                reply["entries"][key] = entry
            else:
                reply["damaged"].append(key)
        return reply | ({"unread": unread} if unread else {})

    def reserve(
        self, membership: Sequence[Any], key: str, commit_id: str, seen: Sequence[Any] = ()
    ) -> Document:
        if seen and Seen(*seen).lacks(self._intact(key) or BLANK_ENTRY):
            return self._merge(membership, key)
        return self._merge(membership, key, reserved=commit_id)

    def promise(self, membership: Sequence[Any], key: str, commit_id: str) -> Document:
        self._entry(key)  # a damaged entry cannot say what it has accepted
        return self._merge(membership, key, promised=commit_id)

    def accept(
        self, membership: Sequence[Any], key: str, commit_id: str, record: Document
    ) -> Document:
        if commit_id < (self._intact(key) or BLANK_ENTRY)["promised"]:
            return self._merge(membership, key)
        return self._merge(membership, key, stamp=commit_id, record=record)

    def prepare(self, membership: Sequence[Any], ballot: str) -> Document:
        voter_state, asked = self.seat(), Membership.of(membership)
        if _epoch(voter_state, asked) < asked.epoch:
            if voter_state[
                "caught_up"
            ]:  # It would pass for an empty disk, and too few might be left.
                raise Refused("this disk has not caught up")
            voter_state = BLANK_VOTER_STATE | {"roster": asked}
        return self._put(
            VOTER_STATE, voter_state | {"promised": max(ballot, voter_state["promised"])}
        )

    def propose(self, membership: Sequence[Any], ballot: str, successor: Sequence[Any]) -> Document:
        voter_state, asked = self.seat(), Membership.of(membership)
        if _epoch(voter_state, asked) < asked.epoch:
            raise Refused("this disk has forgotten the proposal")
        if voter_state["promised"] > ballot:
            raise _Moved
        self._put(
            VOTER_STATE,
            voter_state | {"promised": ballot, "ballot": ballot, "next": Membership.of(successor)},
        )
        return {"caught_up": voter_state["caught_up"], "entries": self._entries()}

    def install(self, membership: Sequence[Any], entries: Mapping[str, Document]) -> bool:
        new = Membership.of(membership)
        if _epoch(voter_state := self.seat(), new) < new.epoch:
            changed = {}
            for key in sorted({*entries, *self._documents.names()}):
                old = self._intact(key)
                known = [x for x in (old, entries.get(key)) if x]
                if known and (both := merged(known) | {"store": new.label}) != old:
                    changed[key] = both
            self._documents.put_all(changed)
            kept = {field: voter_state[field] for field in voter_state.keys() & _ITS_OWN}
            self._put(VOTER_STATE, BLANK_VOTER_STATE | kept | {"roster": new, "caught_up": True})
        return True

    def note_place(self, place: str) -> bool:
        """A disk that was refilled has no places from before the epoch in "places_since"."""
        voter_state = self.seat()
        earlier = [x for x in voter_state.get("places", ()) if x != place]
        first = (
            {}
            if voter_state.get("places")
            else {"places_since": Membership.of(voter_state["roster"]).epoch}
        )
        return self._note(places=[*earlier, place][-_MOST_PLACES:], **first)

    def note_company(self, places: Mapping[str, str]) -> bool:
        """In "met_from" goes where this disk itself was, when it last worked with each, and in
        "met_in" its epoch then."""
        voter_state = self.seat()
        here = {disk: place for disk in places for place in voter_state.get("places", [])[-1:]}
        company, met_from = (
            voter_state.get("company", {}) | places,
            voter_state.get("met_from", {}) | here,
        )
        met_in = voter_state.get("met_in", {}) | dict.fromkeys(
            places, Membership.of(voter_state["roster"]).epoch
        )
        return self._note(company=company, met_from=met_from, met_in=met_in)

    def _note(self, **fields: Any) -> bool:
        if not (voter_state := self.seat())["caught_up"]:
            raise Refused("this disk has not caught up")
        if voter_state | fields != voter_state:  # A save and a repair may both ask.
            self._put(VOTER_STATE, voter_state | fields)
        return True

    def contents(self) -> Document:
        """Whatever is here, of whichever store; see salvaging.py."""
        return {"seat": self.seat(), "entries": self._entries()}

    def resign(self, membership: Sequence[Any]) -> bool:
        """Count as empty from now on, if it still has this membership. The records stay."""
        if Membership.of(self.seat()["roster"]) == Membership.of(membership):
            self._put(VOTER_STATE, BLANK_VOTER_STATE)
        return True

    def _is_current(self, membership: Sequence[Any]) -> bool:
        """False for a disk that has yet to hear of this epoch, and so has missed all of it."""
        return bool(self._standing(membership)["current"])

    def _standing(self, membership: Sequence[Any]) -> Document:
        """A reader must know of a next membership too; see handover.py."""
        voter_state, asked = self.seat(), Membership.of(membership)
        current = _epoch(voter_state, asked) == asked.epoch and voter_state["caught_up"]
        if not (current or is_behind(voter_state, asked)):
            raise Refused("this disk is empty, and has not caught up")
        if is_from_before_salvage(voter_state, asked):
            raise Refused("this disk is from before a salvage, and has not caught up")
        return {"current": current, "next": voter_state["next"]}

    def _merge(self, membership: Sequence[Any], key: str, **changes: Any) -> Document:
        if not self._is_current(membership):
            raise Refused("this disk has not caught up")
        if self.seat()["next"]:
            raise _Moved
        # Written even if unchanged: whoever wrote it may have died before it was synced.
        old = self._intact(key) or BLANK_ENTRY
        entry = merged([old, BLANK_ENTRY | changes])
        return self._put(key, entry | {"store": Membership.of(membership).label})

    def _entry(self, key: str) -> Document:
        return self._documents.get(key) or BLANK_ENTRY

    def _entries(self) -> dict[str, Document]:
        return {key: entry for key in self._documents.names() if (entry := self._intact(key))}

    def _intact(self, key: str) -> Document | None:
        try:
            return self._documents.get(key)
        except Refused:
            return None

    def _put(self, key: str, document: Document) -> Document:
        self._documents.put(key, document)
        return document


def _epoch(voter_state: Document, asked: Membership) -> int:
    """This disk's epoch, which must be the one asked about or lead up to it."""
    enrolled = Membership.of(voter_state["roster"])
    is_anothers = voter_state.get("records_of", asked.store) != asked.store
    if is_anothers or not asked.follows(enrolled) or is_sealed(voter_state, asked):
        raise _Moved
    return enrolled.epoch


def is_sealed(voter_state: Document, membership: Membership) -> bool:
    """Whether an earlier release has stopped this store, to join it to another."""
    return membership.store in voter_state.get("sealed", ())


def has_records_of(voter_state: Document, membership: Membership) -> bool:
    """They may be out of date. A disk that has been emptied since has none."""
    return bool(voter_state["caught_up"]) and membership.follows(
        Membership.of(voter_state["roster"])
    )


def is_blank(voter_state: Document) -> bool:
    return not Membership.of(voter_state["roster"]).epoch and not voter_state["promised"]


def is_behind(voter_state: Document, membership: Membership) -> bool:
    enrolled = Membership.of(voter_state["roster"])
    return not is_blank(voter_state) and enrolled.epoch < membership.epoch


def is_from_before_salvage(voter_state: Document, membership: Membership) -> bool:
    """No vote leads from its membership to this one, so its records may be of another history."""
    return (
        bool(voter_state["caught_up"])
        and Membership.of(voter_state["roster"]).generation < membership.generation
    )


def merged(entries: Iterable[Document]) -> Document:
    """All that several disks know of one name."""
    entries = list(entries)
    newest = max(entries, key=lambda entry: entry["stamp"])
    marks = {mark: max(e[mark] for e in entries) for mark in ("reserved", "promised")}
    return newest | marks


def merged_by_key(tables: Iterable[Mapping[str, Document]]) -> dict[str, Document]:
    tables = list(tables)
    keys = sorted({key for table in tables for key in table})
    return {key: merged(table[key] for table in tables if key in table) for key in keys}
