"""Ranks that wait for one another in vain, while others on the mesh are busy.

MPI never says that a link is cut. But a rank that waits keeps MPI moving, so ranks that all wait
for each other, or for one that has finished, can only have lost a message. A wait for a
rank that is computing is judged by pings: see `net/mpi/pings.py`.
"""

from collections.abc import Sequence

from skerry.cluster.messages import Failed, Reading
from skerry.worker.context import State


class Deadlocks:
    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._still: dict[tuple[object, ...], float] = {}  # seconds, by all that work would change
        self._turns: dict[int, int] = {}
        # By rank and call: the seconds for which both ends have listened, and the seconds in all.
        self._unanswered: dict[tuple[int, int], tuple[float, float]] = {}

    def poll(self, readings: Sequence[Reading], elapsed: float) -> Failed | None:
        if cycle := self.find(readings, elapsed):
            waits = "; ".join(f"rank {x.rank} waits for rank {x.peer}" for x in cycle[:4])
            reason = (
                f"no rank has made progress for {self._patience:.0f} s among these, so MPI's "
                f"links between them may be cut: {waits}"
            )
            return Failed(reason, cycle[0].site)
        if caller := self.find_unanswered(readings, elapsed):
            reason = (
                f"MPI's link between two ranks may be cut: rank {caller.rank} has had no answer "
                f"from rank {caller.callee} for {self._patience:.0f} s, though both are listening"
            )
            return Failed(reason, caller.site)
        return None

    def find_unanswered(self, readings: Sequence[Reading], elapsed: float) -> Reading | None:
        """A rank whose ping has long had no answer. Time counts only while both ends take turns,
        and from the second look, so that a wait cycle that began with the ping is found first."""
        turns = {x.rank: x.turns - self._turns.get(x.rank, 0) for x in readings}
        self._turns = {x.rank: x.turns for x in readings}
        calls = {(x.rank, x.call): x for x in readings if x.call}
        before, self._unanswered = self._unanswered, dict.fromkeys(calls, (0.0, 0.0))
        for key in calls.keys() & before.keys():
            # A busy rank has one turn a tick, by its agent's clock. So one of our looks may show
            # none and the next two, which then make up for it.
            both = min(turns[calls[key].rank], turns.get(calls[key].callee, 0), 2)
            listened, waited = before[key]
            self._unanswered[key] = (
                min(listened + both * elapsed, waited + elapsed),
                waited + elapsed,
            )
        overdue = (key for key in calls if self._unanswered[key][0] >= self._patience)
        return next(map(calls.__getitem__, overdue), None)

    def find(self, readings: Sequence[Reading], elapsed: float) -> list[Reading]:
        """The waiting ranks of one such cycle, if it has lasted long enough."""
        resting = {
            (x.rank, x.state, x.peer, x.position, x.busy): x
            for x in readings
            if x.state != State.WORKING
        }
        self._still = {key: self._still.get(key, -elapsed) + elapsed for key in resting}
        stuck = {x.rank: x for key, x in resting.items() if self._still[key] >= self._patience}
        for first in list(stuck):
            path: dict[int, Reading] = {}
            reading = stuck.get(first)
            while reading and reading.state == State.WAITING:
                path[reading.rank] = last = stuck.pop(reading.rank)  # so none is passed twice
                if reading.peer in path:
                    return list(path.values())[list(path).index(reading.peer) :]
                reading = stuck.get(reading.peer)
            if reading and path and reading.batch >= last.batch:
                return [last]
        return []
