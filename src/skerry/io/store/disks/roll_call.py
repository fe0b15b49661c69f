"""Finding all the silent disks at once, by requests that hold no buffer.

See journal/lost-racks.md.
"""

import math
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from skerry.net import rpc
from skerry.net.tethers import Tether
from skerry.system.threads import on_a_kept_thread

_REMEMBERED = 10.0  # seconds for which a disk stays silent after its call has timed out
_SLOWER = 3  # times what the quickest disk took to answer, which the others are given besides


@dataclass
class _Call:
    began: float
    within: float  # seconds that the disk has to answer
    tether: Tether = field(default_factory=Tether)
    quickest: float = math.inf  # seconds in which another disk has answered, if asked no sooner
    is_missed: bool = False
    forgotten: float = math.inf  # when


class RollCall:
    """A disk is *silent* from when it has missed a call until it answers anything.

    It has missed one only if another disk has answered, and nothing at all has come from it for
    several times as long as that took. So a full link of our own makes no disk silent.

    Args:
        silence: Gives the seconds for which a disk's other requests have all been silent.
    """

    def __init__(self, links: Mapping[str, rpc.Client], silence: Callable[[str], float]) -> None:
        self._links, self._silence, self._lock = links, silence, threading.Lock()
        self._calls: dict[str, _Call] = {}

    def is_waiting_for(self, disk: str) -> bool:
        return (call := self._calls.get(disk)) is not None and time.monotonic() < call.forgotten

    def call(self, disks: Iterable[str], within: float) -> None:
        with self._lock:
            began = time.monotonic()
            for disk in disks:
                if disk in self._links and not self.is_waiting_for(disk):
                    self._calls[disk] = call = _Call(began, within)
                    on_a_kept_thread(partial(self._make, disk, call))

    def note_answer(self, disk: str) -> None:
        self._calls.pop(disk, None)

    def is_silent(self, disk: str) -> bool:
        if (call := self._calls.get(disk)) is None or time.monotonic() > call.forgotten:
            return False
        if not call.is_missed and call.quickest < math.inf:
            limit = call.within + _SLOWER * call.quickest
            silence = call.tether.silence() if call.forgotten == math.inf else math.inf
            call.is_missed = min(silence, self._silence(disk)) > limit
        return call.is_missed

    def _make(self, disk: str, call: _Call) -> None:
        try:
            with call.tether:
                self._links[disk].call("seat")
        except TimeoutError:
            call.forgotten = time.monotonic() + _REMEMBERED
        except OSError:  # A disk that refuses holds nobody up.
            self._calls.pop(disk, None)
        else:
            self.note_answer(disk)
            with self._lock:
                for other in self._calls.copy().values():
                    if other.began <= call.began:
                        other.quickest = min(other.quickest, time.monotonic() - call.began)
