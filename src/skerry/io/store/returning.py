"""What a disk's server catches up on when it is started again."""

import contextlib
import errno
import logging
import random
import time
from collections.abc import Sequence

from skerry.io.store.disks.fleet import Fleet
from skerry.io.store.disks.hurry import HURRIED
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.server import DiskServer
from skerry.io.store.places import Store
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import Document, NoQuorum, Roster

_log = logging.getLogger("skerry")

_TRIES, _LONGEST_PAUSE = 20, 0.3  # Its rack's other server may be changing the roster too.


def take_back_vote(store: Store, name: str, server: DiskServer) -> None:
    """This comes before it listens, since the next rack may be switched off as soon as it does."""
    with contextlib.suppress(OSError):
        seat = server.call("seat")
        if seat["rack"] and name in Roster.of(seat["roster"]).members:
            _rejoin(store, name, server)


def _rejoin(store: Store, name: str, server: DiskServer) -> None:
    """If it fails, as when most are down, a repair gives the vote back later."""
    with store.catalog() as catalog:
        catalog.fleet.attach(name, server)
        for _ in range(_TRIES):
            try:
                if name not in catalog.view().roster.members:
                    catalog.ready()
                if name in (view := catalog.view()).roster.members or not view.absent:
                    return
            except NoQuorum as error:
                _log.debug("%s cannot have its vote back yet: %s", name, error)
            catalog.stop_hurrying()
            time.sleep(random.uniform(0, _LONGEST_PAUSE))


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
