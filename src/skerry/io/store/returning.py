"""What a disk's server catches up on when it is started again."""

import contextlib
import errno
from collections.abc import Sequence

from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.hurry import HURRIED
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import Document, Roster


def latest_readers(
    addresses: Sequence[DiskAddress], name: str, key: str, seat: Document
) -> Document:
    """By enough of the other voters to meet any majority that this disk was not part of."""
    roster = Roster.of(seat["roster"])
    others = [x for x in roster.members if x != name]
    needed = len(others) - roster.to_write + 1
    with contextlib.closing(Fleet(x for x in addresses if x.name in others)) as fleet:
        fleet.linger = HURRIED
        with fleet.hurrying("readers", lambda answers: len(answers) >= needed):
            lists: list[Document] = list(fleet.ask(others, "readers", key).values())
    if len(lists) < needed:
        raise OSError(errno.EAGAIN, "too few voting disks answer to say whether that is shared")
    return max(lists, key=lambda x: x["version"], default=NOTHING)
