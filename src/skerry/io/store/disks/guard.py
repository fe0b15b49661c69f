"""What a disk's server does for a person whose certificate it has checked.

Every key begins with its owner's hash, so a request shows by itself whose data it touches. Chunks
of another's save need a *ticket*, which a voting disk gives out with a record that is shared. It
lapses on each disk that is given a later list of readers, if its holder is not among them. No
disk has to ask another, and whatever is not listed here is refused.
"""

import errno
import hmac
import re
from collections.abc import Callable
from typing import Any

import msgspec

from skerry.io.store.disks.link import MANY
from skerry.io.store.format import format2
from skerry.io.store.format.keys import (
    IN_VERSION,
    is_made_by,
    is_owned_by,
    key_of,
    pinned_version,
    readers_key,
    split_version,
    version_folder,
)
from skerry.io.store.format.schema import Digest, Record
from skerry.io.store.owners import EVERYONE, readers_in_force
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import MOVED, Document, Membership
from skerry.units import KiB, MiB

# Every listing reads every entry, so none may be long.
_LONGEST_HEAD = 64 * KiB
LONGEST_MANIFEST = 32 * MiB  # A server decodes it whole, to repair that version.
_COMMIT_ID = re.compile(rf"[0-9a-f]{{16}}(-[0-9a-f]{{8}}){{1,{_LONGEST_HEAD // 9}}}")
_OF_ONE_PATH = {"put", "repair", "fetch", "is_sound", "sizes", "finish", "renew", "drop"}
_OF_ONE_PATH |= {"append", "abandon"}


class Guard:
    def __init__(self, call: Callable[..., Any], secret: bytes, person: str) -> None:
        self._call, self._secret, self._person = call, secret, person

    def call(self, method: str, *arguments: Any) -> Any:
        match method, *arguments:
            case ["seat" | "room" | "is_busy" | "uncache"]:
                pass
            case ["pin", dict(tickets)]:
                return self._call(method, self._admit_pins(tickets))
            case ["note_readers", dict(lists)]:
                self._admit_readers(lists)
            case ["unpin", list(pins), *_]:
                self._need(all(map(self._is_concerned, pins)))
            case ["versions" | "retired" | "pins", *_]:
                reply = self._call(method, *arguments)
                return {name: x for name, x in reply.items() if self._is_concerned(name)}
            case ["keys"]:  # "entries" shows them too, unless their records have been lost.
                return sorted({split_version(folder)[0] for folder in self._call("versions")})
            case ["read", membership, str(key)]:
                return self._read(membership, key)
            case ["entries", membership]:
                return self._entries(membership)
            case ["get", str(path), str(ticket), *_]:
                self._need(self._may_read(path.partition("/")[0], ticket))
            case ["reserve", _, str(key), str(commit_id), *_]:
                self._need(self._owns(key) and _COMMIT_ID.fullmatch(commit_id))
            case ["accept", membership, str(key), str(commit_id), dict(record)]:
                self._need(self._owns(key) and _COMMIT_ID.fullmatch(commit_id))
                self._need(record == NOTHING or self._is_proper(key, record))
                return self._call(
                    method, membership, key, commit_id, self._made_small(membership, key, record)
                )
            case ["get_manifest", str(version), int(), str(ticket)]:
                self._need(self._may_read(version, ticket))
            case ["put_manifest", str(version), str(), int(number), part]:
                self._need(self._owns(version) and len(part) <= format2.PART)
                self._need(0 <= number < LONGEST_MANIFEST // format2.PART)
            case ["hash_manifest", str(version), int()]:
                self._need(self._owns(version))
            case ["many", str(each), list(requests)]:
                self._admit_many(each, requests)
            case ["begin" | "finish_all", dict(files)]:
                self._need(all(map(self._owns, files)))
            case [_, str(path), *_] if method in _OF_ONE_PATH:
                self._need(self._owns(path))
            case _:
                self._need(False)
        return self._call(method, *arguments)

    def _admit_pins(self, tickets: dict[str, str]) -> list[str]:
        """One ticket that has lapsed must not stop the renewal of the other pins."""
        for pin, ticket in tickets.items():
            self._need(
                self._was_let_in(pinned_version(pin), ticket) and is_made_by(pin, self._person)
            )
        pins = [pin for pin in tickets if self._may_read(pinned_version(pin), tickets[pin])]
        self._need(pins)
        return pins

    def _admit_readers(self, lists: dict[str, Any]) -> None:
        self._need(len(msgspec.msgpack.encode(lists)) <= _LONGEST_HEAD)
        for key, (version, _) in msgspec.convert(lists, dict[str, tuple[str, list[str]]]).items():
            self._need(self._owns(key) and _COMMIT_ID.fullmatch(version))

    def _admit_many(self, method: str, requests: list[Any]) -> None:
        """The disk takes only methods that read, and whose first argument is a path."""
        self._need(len(requests) <= MANY)
        for path, *rest in requests:
            self._need(IN_VERSION.fullmatch(path))
            self._need(
                self._may_read(path, rest[1]) if method == "get_manifest" else self._owns(path)
            )

    def _read(self, membership: Any, key: str) -> Any:
        reply = self._call("read", membership, key)
        if reply == MOVED or self._owns(key) or _is_common(key):
            return reply
        if (sharing := self._call("read", membership, readers_key(key))) == MOVED:
            return MOVED
        return reply | {"entry": self._shown(key, reply["entry"], sharing["entry"])}

    def _entries(self, membership: Any) -> Any:
        if (reply := self._call("entries", membership)) == MOVED:
            return MOVED
        every = reply["entries"]
        shown = {key: self._shown(key, x, every.get(readers_key(key))) for key, x in every.items()}
        return reply | {"entries": shown}

    def _owns(self, path: str) -> bool:
        return is_owned_by(path, self._person)

    def _was_let_in(self, version: str, ticket: str) -> bool:
        is_shared = hmac.compare_digest(ticket, self._ticket(version, ticket.partition(" ")[0]))
        return is_shared or self._owns(version) or _is_common(version)

    def _may_read(self, version: str, ticket: str) -> bool:
        if self._owns(version) or _is_common(version):
            return True
        if not self._was_let_in(version, ticket):
            return False
        latest = self._call("readers", readers_key(split_version(version)[0]))
        is_later = latest["version"] > ticket.partition(" ")[0]
        return not (is_later and {self._person, EVERYONE}.isdisjoint(latest["readers"]))

    def _is_concerned(self, name: str) -> bool:
        """A pin concerns both the person who made it, and the owner of what it keeps."""
        return self._owns(name) or is_made_by(name, self._person)

    def _need(self, condition: object) -> None:
        if not condition:
            raise OSError(errno.EACCES, f"{self._person} is not allowed to do that")

    def _shown(self, key: str, entry: Document, sharing: Document | None) -> Document:
        """A record that is not shared looks removed. Its commit ID stays, to outrank older ones."""
        record = entry["record"]
        if record is None or self._owns(key) or _is_common(key):
            return entry
        if {self._person, EVERYONE}.isdisjoint(readers_in_force(entry, sharing)):
            return entry | {"record": NOTHING}
        since = ((sharing or {}).get("record") or NOTHING)["version"]
        ticket = self._ticket(version_folder(key, record["version"]), since)
        return entry | {"record": record | {"ticket": ticket}}

    def _made_small(self, membership: Any, key: str, record: Document) -> Document:
        """A record of format 1 is offered again when it is shared, or when a disk has missed it.
        If its list of arrays is long, that goes into a manifest, which no listing reads."""
        if len(msgspec.msgpack.encode(record)) <= _LONGEST_HEAD:
            return record
        parsed, store = Record.of(record), Membership.of(membership).store
        assert isinstance(parsed.arrays, list)
        arrays = {label: saved.with_recorded_cuts() for label, saved in parsed.arrays}
        text = format2.encode(store, folder := version_folder(key, parsed.version), 2, arrays)
        for number, part in enumerate(format2.parts_of(text)):
            self._call("put_manifest", folder, store, number, part)
        return record | format2.digest_of(text).as_fields()

    def _ticket(self, version: str, since: str) -> str:
        """`since` is the version of the list of readers by which it is given."""
        text = f"ticket {version} {since} {self._person}"
        return f"{since} {hmac.digest(self._secret, text.encode(), 'sha256').hex()}"

    def _is_proper(self, key: str, record: Document) -> bool:
        """Repair acts on records with every right, so one must speak only of its own version."""
        proposed = Record.of(record)
        folder = version_folder(key, proposed.version)
        if isinstance(proposed.arrays, Digest):
            self._need(proposed.arrays.size <= LONGEST_MANIFEST)
        listed = proposed.arrays if isinstance(proposed.arrays, list) else []
        head = record | {"arrays": None} if listed else record
        if len(msgspec.msgpack.encode(head)) > _LONGEST_HEAD:
            raise OSError(errno.E2BIG, "the name, or the list of its readers, is too long")
        return (
            proposed.owner == self._person
            and key == key_of(proposed.name, self._person)
            and all(saved.folder.rpartition("/")[0] == folder for _, saved in listed)
        )


def _is_common(path: str) -> bool:
    """It was saved before names had owners, when everybody could read it."""
    return len(path.partition("-")[0]) == 32
