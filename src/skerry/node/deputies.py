"""Which machine of a cluster repairs its store."""

import contextlib
import time
from collections.abc import Sequence

from skerry.cluster.remote.finding import ask_nodes, best_head
from skerry.cluster.remote.protocol import DISK_OFFSET, Machine, NodeCall, NodeStatus, Place
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import DiskAddress, disk_secret
from skerry.net.connections import address_of

_TURN = 3.0  # seconds between looks at the head's disk, for each machine that is earlier in line
_FIRST_LOOK = 10.0  # seconds, for a cluster to form


class Duty:
    """The head repairs. While its disk does not answer, so does the first by name that does.

    Each look fetches the list of all machines, so those that are later in line look less often.
    """

    def __init__(self, name: str, node: Place, key: bytes) -> None:
        self._name, self._node, self._key = name, node, key
        self._next_look = time.monotonic() + _FIRST_LOOK

    def is_ours(self) -> bool:
        answers = ask_nodes([self._node], self._key)
        if best_head(answers):
            return True
        if time.monotonic() < self._next_look:
            return False
        own = answers[self._node]
        earlier = self._earlier(own.heads) if isinstance(own, NodeStatus) else []
        if earlier and not any(map(self._answers, earlier)):
            return True
        self._next_look = time.monotonic() + (_TURN * len(earlier) or _FIRST_LOOK)
        return False

    def _earlier(self, heads: Sequence[Place]) -> list[Machine]:
        """The machines before this one in line, with the head first. None if there is no head."""
        if not (head := best_head(ask_nodes(heads, self._key, NodeCall(ask_machines=True)))):
            return []
        (host, port), status = head
        disk = address_of(host), port + DISK_OFFSET
        machines = sorted(x for x in status.machines if x.data and not x.silent)
        first = [x for x in machines if (x.address, x.disk_port) == disk]
        return first + [x for x in machines if x.name < self._name and x not in first]

    def _answers(self, machine: Machine) -> bool:
        server = machine.address, machine.disk_port
        address = DiskAddress(machine.name, "", server, disk_secret(self._key))
        with contextlib.closing(DiskPool([address])) as disk_pool:
            return bool(disk_pool.ask([machine.name], "seat"))
