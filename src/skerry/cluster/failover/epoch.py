"""What is known of the batches that a replacement would repeat. `cluster.history` keeps them."""

from array import array
from collections import deque
from collections.abc import Sequence

from skerry.cluster.messages import Done

# One rank in so many may have lost its log. A replacement needs only its own peers', and on
# hundreds of machines some disk is always slow.
_RANKS_FOR_A_LOST_LOG = 64


class Epoch:
    """An epoch begins with the workers' start, or else after the batch `before`. In that batch's
    place a replacement runs a prologue, which fetches the values that the workers then held."""

    def __init__(self, number: int, ranks: int, before: int = 0) -> None:
        self.number = number
        self.before = self.sent = self.finished = before
        self.is_whole = True  # The history and the workers' logs are, for all that is known.
        self.lost_logs: dict[int, str] = {}  # where and why, by rank
        self.awaits_verdict = False  # see `Note`
        self.users_batches: set[int] = set()  # finished ones that would run users' code again
        self.users_calls: set[int] = set()  # the calls that those make
        self._calls: dict[int, Sequence[int]] = {}  # the same, by unfinished batch
        self._logs_to_spare = ranks // _RANKS_FOR_A_LOST_LOG
        self._seconds = array("d", [0.0])  # that the workers had taken, by the end of each batch
        self._begun = deque[float]()  # the earliest that each unfinished batch may have

    def note_sent(self, now: float, number: int, calls: Sequence[int]) -> None:
        self._begun.append(now)
        self.sent, self._calls[number] = number, calls

    def note_done(self, now: float, done: Done) -> None:
        self._seconds.append(self._seconds[-1] + now - self._begun.popleft())
        if self._begun:
            self._begun[0] = now
        self.finished, notes = done.number, done.notes.values()
        self.awaits_verdict = any(note.awaits_verdict for note in notes)
        calls = self._calls.pop(done.number, ())
        if any(note.runs_users_code for note in notes):
            self.users_batches.add(done.number)
            self.users_calls.update(calls)
        self.lost_logs |= {rank: x.why_no_log for rank, x in done.notes.items() if x.why_no_log}
        self.is_whole &= sum(bool(note.why_no_log) for note in notes) <= self._logs_to_spare

    @property
    def allows_promotion(self) -> bool:
        return self.is_whole and not self.awaits_verdict

    def seconds_after(self, now: float, number: int) -> float:
        """Return the seconds that the workers have spent since that batch ended."""
        running = now - self._begun[0] if self._begun else 0.0
        return self._seconds[-1] - self._seconds[max(0, number - self.before)] + running
