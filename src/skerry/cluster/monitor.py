"""An agent's view of its workers: who is getting on, who is lost, and who takes too much memory.

A worker sends no heartbeats, since one long NumPy call would silence it and a thread could send
them for a stuck one. The agent reads the worker's board, and asks the kernel if it is being run.
"""

import contextlib
import mmap
import os
import time
from collections.abc import Collection
from pathlib import Path

from skerry.cluster.messages import Failed, Heartbeat, Reading
from skerry.system import traffic, watchdog
from skerry.system.linux import (
    ProcessTree,
    Semaphore,
    is_dumping_core,
    private_bytes,
    stat_of,
    waits_to_print,
)
from skerry.system.watchdog import TICK, Watchdog
from skerry.units import GiB, KiB, MiB, format_bytes
from skerry.worker.context import Slot, State

_FASTEST = 8 * GiB  # a second: more than one core can fill
_TRANSFER = 4 * KiB  # on one connection. Less might be only pings, which a stuck worker may answer
_SOONEST = 0.02  # seconds between looks at memory
_FILING = (Slot.READ, Slot.READING), (Slot.WROTE, Slot.WRITING)
_SLACK, _EACH = 1.05, 64 * MiB  # a job at its `memory_limit` also has buffers, and Python's own


class WorkerMonitor:
    def __init__(self, rank: int, machine: str, deadline: float, page: memoryview) -> None:
        """`page` is shared with the worker."""
        self.rank, self.pid = rank, 0
        self.name = f"rank {rank} on {machine}"
        self.board = page[: 8 * len(Slot)].cast("q")
        self.board[Slot.SINCE] = time.monotonic_ns()
        # Under MPI, this gives a busy worker a turn to answer pings.
        self.bell = Semaphore(0, page[len(page) // 2 :])
        self.passed_on = 0  # the last batch that it has been sent
        self._seen = (0, 0, 0)
        self._switches: list[str] | None = None  # at the last look, if it was stopped then
        self._delegated: int | None = None  # the work of its subprocesses, while it does none
        self._traffic: dict[int, int] | None = None  # when it was last seen to get on
        self._watchdog = Watchdog(deadline, slack=TICK)
        self._before, self._lately = (time.monotonic(), 0.0, 0.0, 0), 0.0

    def poll(self, processes: ProcessTree, stolen: float = 0.0) -> Heartbeat | Failed:
        board = self.board
        run_state, work, memory = _from_kernel(self.pid)
        seen = board[Slot.BEATS], board[Slot.PROGRESS], work
        beat, advanced, worked = (a != b for a, b in zip(seen, self._seen, strict=True))
        self._seen, state, stopped = seen, board[Slot.STATE], self._stays_stopped(run_state)
        running = worked or run_state == "R"  # on a crowded core, runnable is as good as running
        if running or stopped or advanced or state != State.WORKING:
            self._delegated = self._traffic = None
        else:
            running = self._waits_with_cause(processes)
        if state == State.WORKING and (running or advanced):
            self.bell.release()
        has_no_work = state == State.IDLE and board[Slot.BATCH] >= self.passed_on
        has_crashed = running and not (beat or advanced) and is_dumping_core(self.pid)
        alive = not (stopped or has_crashed) and (has_no_work or beat or advanced or running)
        if self._watchdog.expired(alive):
            how = _silence(stopped, has_crashed)
            return Failed(f"{self.name} {how} for {self._watchdog.limit:g} s", board[Slot.SITE])
        busy = state < State.WAITING or (state == State.WAITING and run_state == "R")
        return Heartbeat(advanced or (running and busy), (self._reading(stopped, memory, stolen),))

    def _stays_stopped(self, run_state: str) -> bool:
        """One that is throttled by short stops may be stopped at every look, and run in between."""
        before, self._switches = self._switches, None
        if run_state not in "Tt":
            return False
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/{self.pid}/status").read_text(errors="replace").splitlines()
            self._switches = [line for line in lines if "ctxt_switches" in line]
        return before in (None, self._switches)

    def _waits_with_cause(self, processes: ProcessTree) -> bool:
        is_held_up = self._subprocesses_run(processes) or waits_to_print(self.pid)
        return is_held_up or self._transfers(processes)

    def _subprocesses_run(self, processes: ProcessTree) -> bool:
        """A user's function may start a model as a program of its own, and wait for it."""
        children = [_from_kernel(pid) for pid in processes.descendants(self.pid)]
        before, self._delegated = self._delegated, sum(work for _, work, _ in children)
        return before not in (None, self._delegated) or any(child[0] == "R" for child in children)

    def _transfers(self, processes: ProcessTree) -> bool:
        """Whether a download or an upload is getting on, however slowly."""
        before, now = self._traffic, traffic.of([self.pid, *processes.descendants(self.pid)])
        has_moved = before is not None and any(now[x] - before.get(x, 0) >= _TRANSFER for x in now)
        if before is None or has_moved:
            self._traffic = now
        return has_moved

    def _reading(self, stopped: bool, memory: int, stolen: float) -> Reading:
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
        read, wrote = (board[a] / 1e9 + (board[b] and now - board[b] / 1e9) for a, b in _FILING)
        return Reading(
            *(self.rank, state, stopped, board[Slot.SITE], board[Slot.PEER]),
            *(batch - left, batch, board[Slot.FILED], memory),
            *totals[1:],
            *(min(busy, 1), min(waiting, 1), self._lately, receiving),
            *(board[Slot.TURNS], board[Slot.CALLEE], board[Slot.CALL]),
            *(read, wrote),
            *(board[Slot.CUT] - 1, board[Slot.DOUBTED] - 1),
            stolen,
        )


class MemoryMonitor:
    """Holds a mesh to its share of a machine's memory, when other meshes have the rest.

    `memory_limit` cannot see what a user's function allocates. Control groups are seldom ours to
    make, and a limit on address space would count pages that have been given back. So the agent
    measures, and its next look comes before the workers could have used up what is left.
    """

    def __init__(self, share: int, workers: Collection[WorkerMonitor]) -> None:
        self._share, self._workers = share, workers
        self._most = _SLACK * share + _EACH * len(workers)
        self._inherited = private_bytes(os.getpid())  # shared with the agent since the fork
        self._rate = _FASTEST * min(len(workers), os.cpu_count() or 1)
        self._due = 0.0

    def remaining(self) -> float:
        return max(0.0, self._due - watchdog.now())

    def poll(self) -> Failed | None:
        if self.remaining():
            return None
        used = {w: max(0, private_bytes(w.pid) - self._inherited) for w in self._workers}
        used = {w: own + w.board[Slot.SHARED] for w, own in used.items()}
        left = self._most - sum(used.values())
        self._due = watchdog.now() + max(_SOONEST, left / self._rate)
        if left >= 0:
            return None
        greediest = max(used, key=used.__getitem__)
        return Failed(
            f"{greediest.name} took {format_bytes(used[greediest])} of memory, and the mesh was "
            f"stopped: its share of that machine is {format_bytes(self._share)}, and it had "
            f"{format_bytes(sum(used.values()))}. Open the mesh with a higher memory_limit or "
            f"more workers, or allocate less in your own functions",
            greediest.board[Slot.SITE],
            lasting=True,
        )


def _silence(stopped: bool, has_crashed: bool) -> str:
    if has_crashed:
        return "has crashed, and has been dumping core"
    return "has been stopped" if stopped else "has neither computed nor done I/O"


def _from_kernel(pid: int) -> tuple[str, int, int]:
    """A process's run state, a number that rises as it computes or does I/O, and its memory."""
    try:
        fields = stat_of(pid)
    except OSError:
        return "X", 0, 0
    work = sum(map(int, fields[11:15]))  # processor time, with that of children that have ended
    if fields[0] == "D":
        with contextlib.suppress(OSError):
            work += sum(map(int, Path(f"/proc/{pid}/io").read_text().split()[1::2]))
    return fields[0], work, int(fields[21]) * mmap.PAGESIZE
