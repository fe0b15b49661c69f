"""Putting a version's manifest on the voters, which must come before its record is offered.

A manifest never changes, and its record has its digest. So it needs no vote, and any one sound copy
is the right one.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

from skerry.io.store.protocol.terms import Membership, NoQuorum, Procedure, ask


def write(
    membership: Membership,
    version: str,
    parts: Sequence[Any],
    copies: int = 1,
    racks: Mapping[str, str] = {},
) -> Procedure[None]:
    """Every voter is given it. Only as many must take it as take a chunk: a full disk can vote."""
    takers = yield from copy_to(membership.members, membership, version, parts)
    if len(takers) < (needed := max(copies, min(2, membership.to_write))):
        raise NoQuorum(f"{needed} disks must take its manifest, and {len(takers)} did")
    if is_in_one_rack(takers, membership, racks):
        raise NoQuorum(f"only disks of rack {racks[takers[0]]} took its manifest")


def is_in_one_rack(
    holders: Collection[str], membership: Membership, racks: Mapping[str, str]
) -> bool:
    """Whether it is, though some voter is known to be in another."""
    held = set(map(racks.get, holders))
    others = set(map(racks.get, membership.members)) - held - {None}
    return len(held) == 1 and None not in held and bool(others)


def copy_to(
    disks: Sequence[str], membership: Membership, version: str, parts: Sequence[Any]
) -> Procedure[Sequence[str]]:
    """It returns the disks that took every part."""
    for number, part in enumerate(parts):
        disks = sorted(
            (yield from ask(disks, "put_manifest", version, membership.store, number, part))
        )
    return disks
