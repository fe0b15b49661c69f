"""The pilots on one machine. They outlive Ray and its head, and never share a core."""

import contextlib
import threading
from collections.abc import Callable, Iterator

from skerry.cluster import helpers
from skerry.cluster.local import GRACE
from skerry.cluster.messages import Failed, Notice
from skerry.cluster.remote.protocol import Full, Offer, Orphaned, StartPilot, StopPilot
from skerry.net.channel import Channel
from skerry.node.membership import Membership
from skerry.system.linux import is_readable
from skerry.system.watchdog import TICK, keep_alive

_SOON = 0.2  # seconds between looks at a pilot whose cores no head has booked


class Pilots:
    """Each has a thread, which keeps a link to whoever has booked its cores at the head."""

    def __init__(self, cores: int, membership: Callable[[], Membership | None]) -> None:
        self._free, self._membership = cores, membership
        self._freed, self._running = threading.Condition(), set[helpers.Helper]()
        self._told = set[helpers.Helper]()  # of a notice

    def pids(self) -> list[int]:
        return [pilot.pid for pilot in list(self._running)]

    def give_notice(self, seconds: float) -> bool:
        """Tell each pilot that has not heard how long this machine has left. Return whether any is
        still running, as each does until its last agent has ended."""
        for pilot in (running := self._running.copy()) - self._told:
            self._told.add(pilot)
            pilot.tell(Notice(seconds))
        return bool(running)

    def run(self, holder: Channel, order: StartPilot) -> None:
        """Keep one until the head says to stop it. If it loses its holder, until its mesh ends."""
        if not (membership := self._membership()) or order.stay != membership.stay:
            return
        with contextlib.ExitStack() as stack:
            if not stack.enter_context(self._taking(order.cores)):
                return holder.put(Full(), helpers.PATIENCE)

            def poll() -> None:
                if not membership.stay or is_readable(holder.sock, 0):
                    raise ConnectionAbortedError

            poll()
            try:
                stack.callback(helpers.end, [pilot := membership.new_pilot(order)], 2 * GRACE)
                answer = pilot.first_word(Offer | Failed, on_life=poll)
            except OSError as error:
                poll()
                answer = Failed(f"its pilot did not start: {error}")
            if isinstance(answer, Failed):
                return holder.put(answer, helpers.PATIENCE)
            self._running.add(pilot)
            stack.callback(self._running.discard, pilot)
            holder.put(answer, helpers.PATIENCE)
            if _outlasts(pilot, holder, membership):
                holder.hang_up()
                pilot.tell(Orphaned())
                self._have_adopted(pilot, order)

    @contextlib.contextmanager
    def _taking(self, cores: int) -> Iterator[bool]:
        """A new head may grant cores before it has heard that they are in use."""
        with self._freed:
            is_taken = self._freed.wait_for(lambda: self._free >= cores, TICK)
            self._free -= cores * is_taken
        try:
            yield is_taken
        finally:
            with self._freed:
                self._free += cores * is_taken
                self._freed.notify_all()

    def _have_adopted(self, pilot: helpers.Helper, order: StartPilot) -> None:
        while not pilot.has_ended():
            if (membership := self._membership()) and membership.ready:
                with contextlib.suppress(OSError), contextlib.closing(membership.gateway()) as head:
                    head.put(order._replace(stay=membership.stay), helpers.PATIENCE)
                    if not _outlasts(pilot, head, membership):
                        return
                is_readable(pilot.channel.sock, TICK)
            is_readable(pilot.channel.sock, _SOON)


def _outlasts(pilot: helpers.Helper, head: Channel, membership: Membership) -> bool:
    """Wait until the link or the stay is lost, or the pilot has ended or is to be stopped."""
    with contextlib.suppress(OSError):
        keep_alive(head.sock, on=True)  # or a firewall might forget the link, and drop its end
        while membership.stay:
            if pilot.has_ended() or (is_readable(head.sock, TICK) and head.receive(StopPilot)):
                return False
    return True
