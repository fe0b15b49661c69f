"""Naming the ranks that keep a mesh waiting while they themselves wait for a disk."""

from collections.abc import Sequence

from skerry.cluster.messages import Reading
from skerry.worker.context import State

_LEAST = 10.0  # seconds. A store rides out shorter waits, whatever the mesh's deadline is.
_NAMED = 8  # ranks in one warning


class Holdups:
    """Such a rank counts as making progress, since its disks have limits of their own."""

    def __init__(self, deadline: float) -> None:
        self._limit = max(deadline, _LEAST)
        # By rank: how far it had got, and the seconds that it had then spent on reads and writes.
        self._last_moved: dict[int, tuple[tuple[float, int], float]] = {}

    def warning(self, readings: Sequence[Reading]) -> str | None:
        """Call it every tick. A rank is named once for each wait."""
        working, late = sum(x.state == State.WORKING for x in readings), []
        for x in readings:
            place, spent = (x.position, x.filed), x.read + x.wrote
            before, since = self._last_moved.get(x.rank, (None, 0.0))
            if place != before:
                self._last_moved[x.rank] = place, spent
            elif spent - since >= self._limit and 2 * working <= len(readings):
                self._last_moved[x.rank] = place, float("inf")
                late.append(f"rank {x.rank}")
        if not late:
            return None
        names = ", ".join(late[:_NAMED]) + f" and {len(late) - _NAMED} more" * (len(late) > _NAMED)
        return (
            f"the mesh is waiting for {names}, where a load or a save has got no further for "
            f"{self._limit:g} s. `skerry store ls` shows whether a disk is away"
        )
