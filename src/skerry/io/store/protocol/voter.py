"""One disk's side of the protocol. Each method runs under the disk's lock, and syncs its writes."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Protocol

from skerry.io.store.protocol.order import Seen
from skerry.io.store.protocol.terms import MOVED, Document, Roster

SEAT = "roster"
BLANK_SEAT: Document = {
    "roster": Roster(),
    "caught_up": False,  # it holds all that was committed before this epoch
    "promised": "",  # no proposal for the next roster below this is accepted
    "ballot": "",
    "next": None,  # once it has accepted a next roster, its records are frozen
    "places": [],  # where this disk has been, with the latest last; see company.py
    "company": {},  # where each voter was, when this disk last worked with it
}
_MOST_PLACES = 16
BLANK_ENTRY: Document = {
    "reserved": "",  # the highest stamp that any save has taken
    "promised": "",  # no record below this is accepted
    "stamp": "",
    "record": None,
}
_ITS_OWN = {"places", "company", "met_from"}  # A seat keeps these through a change of roster.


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

    def __init__(self, documents: Documents) -> None:
        self._documents = documents

    def answer(self, method: str, *arguments: Any) -> Any:
        try:
            return getattr(self, method)(*arguments)
        except _Moved:
            return MOVED

    def seat(self) -> Document:
        """With no roster, "records_of" has the identity of the store that its entries are of."""
        seat = self._intact(SEAT) or BLANK_SEAT
        if not Roster.of(seat["roster"]).epoch:
            for key in self._documents.names():
                if label := (self._intact(key) or {}).get("store"):
                    return seat | {"records_of": label[0]}
        return seat

    def read(self, roster: Sequence[Any], key: str) -> Document:
        return self._standing(roster) | {"entry": self._entry(key)}

    def entries(self, roster: Sequence[Any]) -> Document:
        reply: Document = self._standing(roster) | {"entries": {}, "damaged": []}
        for key in sorted(self._documents.names()):
            try:
                entry = self._intact(key)
            except Unread as error:
                entry, reply["unread"] = None, reply.get("unread", {}) | {key: error.strerror}
            if entry:
                reply["entries"][key] = entry
            else:
                reply["damaged"].append(key)
        return reply

    def reserve(
        self, roster: Sequence[Any], key: str, stamp: str, seen: Sequence[Any] = ()
    ) -> Document:
        if seen and Seen(*seen).lacks(self._intact(key) or BLANK_ENTRY):
            return self._merge(roster, key)
        return self._merge(roster, key, reserved=stamp)

    def promise(self, roster: Sequence[Any], key: str, stamp: str) -> Document:
        self._entry(key)  # a damaged entry cannot say what it has accepted
        return self._merge(roster, key, promised=stamp)

    def accept(self, roster: Sequence[Any], key: str, stamp: str, record: Document) -> Document:
        if stamp < (self._intact(key) or BLANK_ENTRY)["promised"]:
            return self._merge(roster, key)
        return self._merge(roster, key, stamp=stamp, record=record)

    def prepare(self, roster: Sequence[Any], ballot: str) -> Document:
        seat, asked = self.seat(), Roster.of(roster)
        if _epoch(seat, asked) < asked.epoch:
            if seat["caught_up"]:  # It would pass for an empty disk, and too few might be left.
                raise Refused("this disk has not caught up")
            seat = BLANK_SEAT | {"roster": asked}
        return self._put(SEAT, seat | {"promised": max(ballot, seat["promised"])})

    def propose(self, roster: Sequence[Any], ballot: str, successor: Sequence[Any]) -> Document:
        seat, asked = self.seat(), Roster.of(roster)
        if _epoch(seat, asked) < asked.epoch:
            raise Refused("this disk has forgotten the proposal")
        if seat["promised"] > ballot:
            raise _Moved
        self._put(SEAT, seat | {"promised": ballot, "ballot": ballot, "next": Roster.of(successor)})
        return {"caught_up": seat["caught_up"], "entries": self._entries()}

    def install(self, roster: Sequence[Any], entries: Mapping[str, Document]) -> bool:
        new = Roster.of(roster)
        if _epoch(seat := self.seat(), new) < new.epoch:
            changed = {}
            for key in sorted({*entries, *self._documents.names()}):
                old = self._intact(key)
                known = [x for x in (old, entries.get(key)) if x]
                if known and (both := merged(known) | {"store": new.label}) != old:
                    changed[key] = both
            self._documents.put_all(changed)
            kept = {field: seat[field] for field in seat.keys() & _ITS_OWN}
            self._put(SEAT, BLANK_SEAT | kept | {"roster": new, "caught_up": True})
        return True

    def note_place(self, place: str) -> bool:
        earlier = [x for x in self.seat().get("places", ()) if x != place]
        return self._note(places=[*earlier, place][-_MOST_PLACES:])

    def note_company(self, places: Mapping[str, str]) -> bool:
        """In "met_from" goes where this disk itself was, when it last worked with each."""
        seat = self.seat()
        here = {disk: place for disk in places for place in seat.get("places", [])[-1:]}
        company, met_from = seat.get("company", {}) | places, seat.get("met_from", {}) | here
        return self._note(company=company, met_from=met_from)

    def _note(self, **fields: Any) -> bool:
        if not (seat := self.seat())["caught_up"]:
            raise Refused("this disk has not caught up")
        if seat | fields != seat:  # A save and a repair may both ask.
            self._put(SEAT, seat | fields)
        return True

    def contents(self) -> Document:
        """Whatever is here, of whichever store; see salvaging.py."""
        return {"seat": self.seat(), "entries": self._entries()}

    def resign(self, roster: Sequence[Any]) -> bool:
        """Count as empty from now on, if it still has this roster. The records stay."""
        if Roster.of(self.seat()["roster"]) == Roster.of(roster):
            self._put(SEAT, BLANK_SEAT)
        return True

    def _is_current(self, roster: Sequence[Any]) -> bool:
        """False for a disk that has yet to hear of this epoch, and so has missed all of it."""
        return bool(self._standing(roster)["current"])

    def _standing(self, roster: Sequence[Any]) -> Document:
        """A reader must know of a next roster too; see succession.py."""
        seat, asked = self.seat(), Roster.of(roster)
        current = _epoch(seat, asked) == asked.epoch and seat["caught_up"]
        if not (current or is_behind(seat, asked)):
            raise Refused("this disk is empty, and has not caught up")
        if is_from_before_salvage(seat, asked):
            raise Refused("this disk is from before a salvage, and has not caught up")
        return {"current": current, "next": seat["next"]}

    def _merge(self, roster: Sequence[Any], key: str, **changes: Any) -> Document:
        if not self._is_current(roster):
            raise Refused("this disk has not caught up")
        if self.seat()["next"]:
            raise _Moved
        # Written even if unchanged: whoever wrote it may have died before it was synced.
        old = self._intact(key) or BLANK_ENTRY
        entry = merged([old, BLANK_ENTRY | changes])
        return self._put(key, entry | {"store": Roster.of(roster).label})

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


def _epoch(seat: Document, asked: Roster) -> int:
    """This disk's epoch, which must be the one asked about or lead up to it."""
    seated = Roster.of(seat["roster"])
    is_anothers = seat.get("records_of", asked.store) != asked.store
    if is_anothers or not asked.follows(seated) or is_sealed(seat, asked):
        raise _Moved
    return seated.epoch


def is_sealed(seat: Document, roster: Roster) -> bool:
    """Whether an earlier release has stopped this store, to join it to another."""
    return roster.store in seat.get("sealed", ())


def has_records_of(seat: Document, roster: Roster) -> bool:
    """They may be out of date. A disk that has been emptied since has none."""
    return bool(seat["caught_up"]) and roster.follows(Roster.of(seat["roster"]))


def is_blank(seat: Document) -> bool:
    return not Roster.of(seat["roster"]).epoch and not seat["promised"]


def is_behind(seat: Document, roster: Roster) -> bool:
    seated = Roster.of(seat["roster"])
    return not is_blank(seat) and seated.epoch < roster.epoch


def is_from_before_salvage(seat: Document, roster: Roster) -> bool:
    """No vote leads from its roster to this one, so its records may be of another history."""
    return bool(seat["caught_up"]) and Roster.of(seat["roster"]).generation < roster.generation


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
