"""What a disk's server does for a person whose certificate it has checked.

Every key begins with its owner's hash, so a request shows by itself whose data it touches. Chunks
of another's save need a *ticket*, which a voting disk gives out with a record that is shared. No
disk has to ask another, and whatever is not listed here is refused.
"""

import errno
import hmac
import re
from collections.abc import Callable
from typing import Any

import msgspec

from skerry.io.store.disks.keys import (
    is_made_by,
    is_owned_by,
    key_of,
    pinned_version,
    readers_key,
    split_version,
    version_folder,
)
from skerry.io.store.format.schema import Record
from skerry.io.store.owners import EVERYONE, readers_in_force
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import MOVED, Document
from skerry.units import KiB

# Every listing reads every entry, so one must not be long but for its arrays, which `ls` shows.
_LONGEST_HEAD = 64 * KiB
_STAMP = re.compile(rf"[0-9a-f]{{16}}(-[0-9a-f]{{8}}){{1,{_LONGEST_HEAD // 9}}}")
_OF_ONE_PATH = {"put", "repair", "fetch", "is_sound", "sizes", "finish", "renew", "drop"}


class Guard:
    def __init__(self, call: Callable[..., Any], secret: bytes, person: str) -> None:
        self._call, self._secret, self._person = call, secret, person

    def call(self, method: str, *arguments: Any) -> Any:
        match method, *arguments:
            case ["seat" | "room" | "is_busy"]:
                pass
            case ["pin", dict(tickets)]:
                for pin, ticket in tickets.items():
                    may_read = self._may_read(pinned_version(pin), ticket)
                    self._need(may_read and is_made_by(pin, self._person))
            case ["unpin", list(pins)]:
                self._need(all(map(self._is_concerned, pins)))
            case ["versions" | "retired" | "pins", *_]:
                reply = self._call(method, *arguments)
                return {name: x for name, x in reply.items() if self._is_concerned(name)}
            case ["keys"]:  # "entries" shows them too, unless their records have been lost.
                return sorted({split_version(folder)[0] for folder in self._call("versions")})
            case ["read", roster, str(key)]:
                return self._read(roster, key)
            case ["entries", roster]:
                return self._entries(roster)
            case ["get", str(path), str(ticket)]:
                self._need(self._may_read(path.partition("/")[0], ticket))
            case ["reserve", _, str(key), str(stamp)]:
                self._need(self._owns(key) and _STAMP.fullmatch(stamp))
            case ["accept", roster, str(key), str(stamp), dict(record)]:
                self._need(self._owns(key) and _STAMP.fullmatch(stamp))
                self._need(record == NOTHING or self._is_proper(key, record))
                self._check_sharing(roster, key, stamp, record)
            case ["begin", dict(files)]:
                self._need(all(map(self._owns, files)))
            case [_, str(path), *_] if method in _OF_ONE_PATH:
                self._need(self._owns(path))
            case _:
                self._need(False)
        return self._call(method, *arguments)

    def _read(self, roster: Any, key: str) -> Any:
        reply = self._call("read", roster, key)
        if reply == MOVED or self._owns(key) or _is_common(key):
            return reply
        if (sharing := self._call("read", roster, readers_key(key))) == MOVED:
            return MOVED
        return reply | {"entry": self._shown(key, reply["entry"], sharing["entry"])}

    def _entries(self, roster: Any) -> Any:
        if (reply := self._call("entries", roster)) == MOVED:
            return MOVED
        every = reply["entries"]
        shown = {key: self._shown(key, x, every.get(readers_key(key))) for key, x in every.items()}
        return reply | {"entries": shown}

    def _owns(self, path: str) -> bool:
        return is_owned_by(path, self._person)

    def _may_read(self, version: str, ticket: str) -> bool:
        is_shared = hmac.compare_digest(ticket, self._ticket(version))
        return is_shared or self._owns(version) or _is_common(version)

    def _is_concerned(self, name: str) -> bool:
        """A pin concerns both the person who made it, and the owner of what it keeps."""
        return self._owns(name) or is_made_by(name, self._person)

    def _need(self, condition: object) -> None:
        if not condition:
            raise OSError(errno.EACCES, f"{self._person} is not allowed to do that")

    def _shown(self, key: str, entry: Document, sharing: Document | None) -> Document:
        """A record that is not shared looks removed. Its stamp stays, to outrank older ones."""
        record = entry["record"]
        if record is None or self._owns(key) or _is_common(key):
            return entry
        if {self._person, EVERYONE}.isdisjoint(readers_in_force(entry, sharing)):
            return entry | {"record": NOTHING}
        ticket = self._ticket(version_folder(key, record["version"]))
        return entry | {"record": record | {"ticket": ticket}}

    def _check_sharing(self, roster: Any, key: str, stamp: str, amended: Document) -> None:
        """An older release changes only the copy of the readers, and must not seem to succeed."""
        if amended["arrays"] is None or stamp == amended["version"]:
            return
        readers = amended.get("readers", [])
        replies = [self._call("read", roster, x) for x in (readers_key(key), key)]
        held = [None if reply == MOVED else reply["entry"]["record"] for reply in replies]
        if held[0] and all(readers != (record or {}).get("readers") for record in held):
            raise OSError(errno.EPROTO, "upgrade Skerry to change who may read this name")

    def _ticket(self, version: str) -> str:
        return hmac.digest(
            self._secret, f"ticket {version} {self._person}".encode(), "sha256"
        ).hex()

    def _is_proper(self, key: str, record: Document) -> bool:
        """Repair acts on records with every right, so one must speak only of its own version."""
        proposed = Record.of(record)
        folder = version_folder(key, proposed.version)
        if len(msgspec.msgpack.encode(record | {"arrays": None})) > _LONGEST_HEAD:
            raise OSError(errno.E2BIG, "the name, or the list of its readers, is too long")
        return (
            proposed.owner == self._person
            and key == key_of(proposed.name, self._person)
            and all(saved.folder.rpartition("/")[0] == folder for _, saved in proposed.arrays or ())
        )


def _is_common(path: str) -> bool:
    """It was saved before names had owners, when everybody could read it."""
    return len(path.partition("-")[0]) == 32
