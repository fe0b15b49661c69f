"""What a disk's server catches up on when it is started again."""

import contextlib
import errno
from collections.abc import Sequence

from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.stragglers import HURRIED
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import Document, Membership


def latest_readers(
    addresses: Sequence[DiskAddress], name: str, key: str, voter_state: Document
) -> Document:
    """By enough of the other voters to meet any majority that this disk was not part of."""
    membership = Membership.of(voter_state["roster"])
    others = [x for x in membership.members if x != name]
    needed = len(others) - membership.to_write + 1
    with contextlib.closing(DiskPool(x for x in addresses if x.name in others)) as disk_pool:
        disk_pool.linger = HURRIED
        with disk_pool.skipping_stragglers("readers", lambda answers: len(answers) >= needed):
            lists: list[Document] = list(disk_pool.ask(others, "readers", key).values())
    if len(lists) < needed:
        raise OSError(errno.EAGAIN, "too few voting disks answer to say whether that is shared")
    return max(lists, key=lambda x: x["version"], default=NOTHING)
