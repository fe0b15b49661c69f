"""A head takes over the meshes that were running under an earlier one.

Each node brings its own pilots, so their cores are booked even if the driver is suspended. The
driver comes separately, to renew its lease.
"""

import math
from collections import Counter

from skerry.cluster.remote import holder, ray_group
from skerry.cluster.remote.node_pilots import STAY_LABEL, Tenure, tenure_of
from skerry.cluster.remote.protocol import Granted, Renew, Request, StartPilot, StopPilot
from skerry.net.channel import Channel
from skerry.system.linux import is_readable
from skerry.system.watchdog import TICK, Watchdog, keep_alive

_HOLDER_FIRST = 10.0  # seconds; if there is one, it ends a lease, since it can tell the driver why


def adopt(node: Channel, order: StartPilot) -> None:
    """Book the cores of the pilot that this order started, until its node hangs up."""
    tenure, overdue = tenure_of(order.title, order.lease), Watchdog(_HOLDER_FIRST)
    keep_alive(node.sock, on=True)
    with ray_group.booking(order.title, order.cores, {STAY_LABEL: order.stay}):
        while not is_readable(node.sock, TICK):
            is_in_the_way = tenure.has_lapsed() and ray_group.others_wait()
            if tenure.is_over or overdue.expired(alive=not is_in_the_way):
                node.put(StopPilot(), holder.PATIENCE)


class Adopted:
    """The allocation of a driver that has come from another holder."""

    def __init__(self, request: Request, grant: Granted) -> None:
        self._request, self._grant, self._tenure = request, grant, tenure_of(grant.title)

    def poll(self) -> Granted:
        return self._grant

    def confirm(self, renewal: Renew) -> None:
        self._tenure.renew(renewal.lease)

    def time_left(self) -> float:
        return math.inf

    def is_wanted(self) -> bool:
        return ray_group.others_wait()

    def idle_cores(self, lacking: int) -> dict[str, tuple[int, int]]:
        """The machines have new ids under a new head, so the grant's cores count as others'."""
        return ray_group.idle_cores(self._request, Granted(()), Counter())

    def disown(self) -> None:
        self._tenure = Tenure(self._grant.title, math.inf)  # which nobody shares

    def release(self) -> None:
        self._tenure.is_over = True
