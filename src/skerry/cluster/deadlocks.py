"""Ranks that wait for one another in vain, while others on the mesh are busy.

MPI never says that a link is cut. But a rank that waits keeps MPI moving, so ranks that all wait
for each other, or for one that has finished, can only have lost a message. A wait for a
rank that is computing is judged by pings: see `net/mpi/pings.py`.
"""

from collections.abc import Sequence

from skerry.cluster.messages import Reading
from skerry.worker.context import State


class Deadlocks:
    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._still: dict[tuple[object, ...], float] = {}  # seconds, by all that work would change
        self._turns: dict[int, int] = {}
        self._unanswered: dict[tuple[int, int], float] = {}  # seconds, by rank and call

    def find_unanswered(self, readings: Sequence[Reading], elapsed: float) -> Reading | None:
        """A rank whose ping has long had no answer. Time counts only while both ends take turns,
        and from the second look, so that a wait cycle that began with the ping is found first."""
        turned = {own.rank for own in readings if own.turns != self._turns.get(own.rank, 0)}
        self._turns = {own.rank: own.turns for own in readings}
        calls = {(own.rank, own.call): own for own in readings if own.call}
        self._unanswered = {
            key: self._unanswered[key] + elapsed * ({own.rank, own.callee} <= turned)
            if key in self._unanswered
            else 0.0
            for key, own in calls.items()
        }
        return next((calls[key] for key in calls if self._unanswered[key] >= self._patience), None)

    def find(self, readings: Sequence[Reading], elapsed: float) -> list[Reading]:
        """The waiting ranks of one such cycle, if it has lasted long enough."""
        resting = {
            (own.rank, own.state, own.peer, own.position, own.busy): own
            for own in readings
            if own.state != State.WORKING
        }
        self._still = {key: self._still.get(key, -elapsed) + elapsed for key in resting}
        stuck = {
            own.rank: own for key, own in resting.items() if self._still[key] >= self._patience
        }
        for first in list(stuck):
            path: dict[int, Reading] = {}
            own = stuck.get(first)
            while own and own.state == State.WAITING:
                path[own.rank] = last = stuck.pop(own.rank)  # so that no rank is passed twice
                if own.peer in path:
                    return list(path.values())[list(path).index(own.peer) :]
                own = stuck.get(own.peer)
            if own and path and own.batch >= last.batch:
                return [last]
        return []
