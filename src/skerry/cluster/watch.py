"""A host's view of its workers: who is getting on, who is waiting and who is lost.

A worker sends no heartbeats, since one long NumPy call would silence it and a thread could beat
for a stuck one. The host reads the worker's board, and asks the kernel if it is being run.
"""

import contextlib
import mmap
import time
from pathlib import Path

from skerry.cluster.messages import Failed, Heartbeat, Reading
from skerry.linux import stat_of
from skerry.net import watchdog
from skerry.worker.context import Slot, State


class Watched:
    def __init__(self, rank: int, machine: str) -> None:
        self.rank, self.pid = rank, 0
        self.name = f"rank {rank} on {machine}"
        self.board = memoryview(mmap.mmap(-1, 8 * len(Slot))).cast("q")
        self.board[Slot.SINCE] = time.monotonic_ns()
        self._seen = (0, 0, 0)
        self._quiet = 0.0
        self._before, self._lately = (time.monotonic(), 0.0, 0.0, 0), 0.0

    def look(self, elapsed: float, deadline: float) -> Heartbeat | Failed:
        board = self.board
        run_state, work, memory = _from_kernel(self.pid)
        seen = board[Slot.BEATS], board[Slot.PROGRESS], work
        beat, advanced, worked = (a != b for a, b in zip(seen, self._seen, strict=True))
        self._seen, state, stopped = seen, board[Slot.STATE], run_state in "Tt"
        running = worked or run_state == "R"  # on a crowded core, runnable is as good as running
        alive = not stopped and (state == State.IDLE or beat or advanced or running)
        self._quiet = 0.0 if alive else self._quiet + elapsed
        if self._quiet >= deadline + watchdog.TICK:  # the first look came partway through a tick
            how = "has been stopped" if stopped else "has neither computed nor done I/O"
            return Failed(f"{self.name} {how} for {deadline:g} s", board[Slot.SITE])
        waits = [(self.rank, board[Slot.PEER], board[Slot.SITE])] if state >= State.WAITING else []
        busy = state < State.WAITING or (state == State.WAITING and run_state == "R")
        return Heartbeat(advanced or (running and busy), waits, (self._reading(stopped, memory),))

    def _reading(self, stopped: bool, memory: int) -> Reading:
        board, now = self.board.tolist(), time.monotonic()
        state = min(board[Slot.STATE], int(State.WAITING))
        batch, received = board[Slot.BATCH], board[Slot.RECEIVED]
        spent = [count / 1e9 for count in board[Slot.IDLED : Slot.WAITED + 1]]
        spent[state] += now - board[Slot.SINCE] / 1e9
        totals = now, spent[State.WORKING], spent[State.WAITING], received
        elapsed, *more = (max(0, a - b) for a, b in zip(totals, self._before, strict=True))
        busy, waiting, receiving = (amount / elapsed for amount in more)
        self._before, self._lately = totals, (2 * self._lately + min(busy, 1)) / 3
        left = min(1, (board[Slot.LEFT] + (state != State.IDLE)) / max(board[Slot.LENGTH], 1))
        return Reading(
            *(self.rank, state, stopped, board[Slot.SITE], board[Slot.PEER]),
            *(batch - left, batch, board[Slot.FILED], memory),
            *totals[1:],
            *(min(busy, 1), min(waiting, 1), self._lately, receiving),
            *(board[Slot.TURNS], board[Slot.CALLEE], board[Slot.CALL]),
        )


def is_stopped(pid: int) -> bool:
    """A stopped process cannot end by itself, so waiting for it would only delay a recovery."""
    return _from_kernel(pid)[0] in "Tt"


def _from_kernel(pid: int) -> tuple[str, int, int]:
    """A process's run state, a number that rises as it computes or does I/O, and its memory."""
    try:
        fields = stat_of(pid)
    except OSError:
        return "X", 0, 0
    work = int(fields[11]) + int(fields[12])
    if fields[0] == "D":
        with contextlib.suppress(OSError):
            work += sum(map(int, Path(f"/proc/{pid}/io").read_text().split()[1::2]))
    return fields[0], work, int(fields[21]) * mmap.PAGESIZE
