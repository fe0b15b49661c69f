"""Whose a name is, and who else may read it.

On machines' own disks each person has a namespace: Bob's "x" is "~bob/x" to everybody else, and
"~/x" is one that was saved before names had owners. A folder or a bucket has a single namespace,
since other programs open its names as paths, and there a name belongs to whoever took it first.

These rules prevent accidents. `disks/guard.py` enforces them, where the disks know each person.
"""

import os
from typing import NamedTuple

from skerry.io.store.format.keys import key_of
from skerry.io.store.protocol.terms import Document
from skerry.system.linux import account_name

VARIABLE = "SKERRY_USER"
EVERYONE = "*"


class Name(NamedTuple):
    text: str  # without its owner
    space: str  # the person whose namespace it is in, or "" for the common one

    @property
    def key(self) -> str:
        return key_of(self.text, self.space)


class Person(NamedTuple):
    """Who is using a store, and on what terms."""

    name: str
    has_namespace: bool = False
    is_guest: bool = False  # the disks' servers do for a guest all that touches other people
    overrules: bool = False  # others' names may be removed
    is_nameless: bool = (
        False  # `name` is only an account's number, so no namespace is surely theirs
    )

    def parse(self, name: str) -> Name:
        key_of(name)
        if not self.has_namespace:
            return Name(name, "")
        space, is_divided, text = name[1:].partition("/")
        return Name(text, space) if name[0] == "~" and is_divided else Name(name, self.name)

    def calls(self, key: str, record: Document) -> str:
        """The name under which this person would ask for a record. Anybody may have written it."""
        name: str = record["name"]
        space = "" if key == key_of(name) else checked_user(record["owner"])
        if key != key_of(name, space):
            raise ValueError("it is not kept under its own name")
        return name if self.parse(name) == (name, space) else f"~{space}/{name}"

    def may_read(self, name: Name, record: Document) -> bool:
        readers = record.get("readers", ())
        is_shared = self.name in readers or EVERYONE in readers
        return name.space in ("", self.name) or is_shared or self.overrules


def current_user() -> str:
    return checked_user(os.environ.get(VARIABLE) or account_name())


def readers_in_force(save: Document, sharing: Document | None) -> list[str]:
    """Who may read a name, from the entries of its save and of its readers; see `Catalog.share`.

    The save's copy must agree if it may be the later word. It may if the save began later, as a
    disk can have missed a change, or if it was amended, as an older release changes nothing else.
    """
    record = save["record"]
    copied: list[str] = record.get("readers", [])
    if not (sharing and sharing["record"]):
        return copied
    own: list[str] = sharing["record"].get("readers", [])
    is_later = sharing["stamp"] < record["version"] or save["stamp"] != record["version"]
    if not is_later or EVERYONE in copied:
        return own
    return copied if EVERYONE in own else [reader for reader in own if reader in copied]


def checked_user(name: str) -> str:
    if not isinstance(name, str) or not name or not name.isprintable() or set(name) & set("/*"):
        raise ValueError(f"{name!r} cannot be a user's name")
    return name
