"""How much work may pass between checkpoints, from the faults that this mesh has had."""

import math
from collections import deque

# The seconds between faults that checkpoints are planned for at first. It is pessimistic for a few
# machines, but then checkpoints are cheap, and their time grows only with the square root.
MEAN_UPTIME = 3600.0
_REMEMBERED = 8
_LEAST_GAIN, _MOST_REDONE = 4, 1 / 3


def for_a_rerun(cost: float, worked: float) -> float:
    """The interval under `resume=`. A script also ends by its own bugs, at any age. So a young job
    risks only a share of its work so far, if a checkpoint spares several times its own `cost`."""
    return max(_LEAST_GAIN * cost, min(_MOST_REDONE * worked, math.sqrt(2 * cost * MEAN_UPTIME)))


class Uptimes:
    """The seconds that each of the latest generations of workers had worked when it was lost."""

    def __init__(self) -> None:
        self._seconds: deque[float] = deque(maxlen=_REMEMBERED)
        self._spared = 0.0  # the work of those that have been released since the last fault

    def note(self, worked: float) -> None:
        self._seconds.append(self._spared + worked)
        self._spared = 0.0

    def note_release(self, worked: float) -> None:
        """A move to another allocation is no fault, so the uptime goes on."""
        self._spared += worked

    @property
    def are_known(self) -> bool:
        """One fault says little of the next, and a checkpoint could cost a job as much again."""
        return len(self._seconds) > 1

    def interval(self, cost: float, worked: float) -> float:
        """Young's, which makes the least of the time spent and the work that is lost. It is cut
        short so that a checkpoint ends before the next fault. `worked` is since the last one."""
        total = sum(self._seconds) + self._spared + worked
        mean = total / len(self._seconds) if self.are_known else MEAN_UPTIME
        return min(math.sqrt(2 * cost * mean), max(cost, mean / 3))
