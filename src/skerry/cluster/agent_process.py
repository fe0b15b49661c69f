"""An agent as its launcher sees it, and the one that starts while the driver is still importing.

An agent's imports take as long as the driver's, so the two run side by side. This module must
therefore be quick to import itself. See journal/starting-early.md.
"""

import atexit
import contextlib
import os
import signal
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from skerry.cluster import helpers, numerics
from skerry.errors import MeshError
from skerry.system.linux import is_stopped
from skerry.units import MiB

if TYPE_CHECKING:
    from skerry.cluster.messages import AgentInfo, AgentSettings

# One BLAS thread, since a worker has one core and the count changes bits. Fixed thresholds make
# the allocator return each shard to the system when it is freed, and keep tiles for reuse.
_ENVIRONMENT = {
    **dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1"),
    "MALLOC_MMAP_THRESHOLD_": str(1 * MiB),
    "MALLOC_TRIM_THRESHOLD_": str(4 * MiB),
}
EARLY_WAIT = 60.0  # seconds for which an early agent waits. It is used only in the first half
# The lines of a thread's status that a new process inherits.
_INHERITED = (
    *("Umask", "Uid", "Gid", "Groups", "THP_enabled", "SigBlk", "SigIgn", "Cap"),
    *("NoNewPrivs", "Seccomp", "Cpus_allowed", "Mems_allowed"),
)


class AgentProcess(helpers.Helper):
    def __init__(
        self,
        settings: "AgentSettings | None",
        variables: Mapping[str, str] = os.environ,
        preload: tuple[str, ...] = (),
    ) -> None:
        """With no `settings` it starts early: it imports `preload`, and waits for `take_on`."""
        self._settings, self._environment = settings, _environment(settings, variables)
        # This is called every second while it starts, and may raise to end the wait.
        self.check: Callable[[], object] = bool
        # Its own process group keeps Ctrl-C from it, and lets the kernel wake it if orphaned.
        super().__init__("skerry.cluster.agent", *preload, env=self._environment, process_group=0)
        if settings:
            self.tell(settings)

    def take_on(self, settings: "AgentSettings", variables: Mapping[str, str] = os.environ) -> bool:
        """Give a waiting agent its ranks, and say whether it has them. It is ended instead if it
        has been harmed, or if a new agent would have another session or environment."""
        is_alike = self._environment == _environment(settings, variables)
        with contextlib.suppress(OSError):  # It has ended just now.
            is_ours = not self._settings or settings.secret == self._settings.secret
            if is_alike and is_ours and not (self.has_ended() or is_stopped(self.pid)):
                self._settings = settings
                self.tell(settings)
                return True
        helpers.end([self], 0)
        return False

    def has_ended(self) -> bool:
        """An agent that was killed leaves behind what its workers had started. Its process group
        is ended before the agent is reaped, after which the number could be another's."""
        with contextlib.suppress(ChildProcessError, ProcessLookupError, PermissionError):
            if self.returncode is None:
                if not os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
                    return False
                os.killpg(self.pid, signal.SIGKILL)
        return super().has_ended()

    def info(self, patience: float, on_life: Callable[[], object] = bool) -> "AgentInfo":
        from skerry.cluster.messages import AgentInfo, Failed  # It is slow to import.

        try:
            answer = self.first_word(
                AgentInfo | Failed, patience, lambda: (self.check(), on_life())
            )
        except OSError as error:
            answer = Failed(str(error))
        if isinstance(answer, Failed):
            assert self._settings
            label, ranks = self._settings.label, self._settings.ranks
            name = f"{label} (rank {ranks[0]} to rank {ranks[-1]})"
            raise MeshError(f"{name} did not start its workers: {answer.reason}")
        return answer


def _environment(settings: "AgentSettings | None", variables: Mapping[str, str]) -> dict[str, str]:
    pins = numerics.environment(settings.instruction_set if settings else None)
    seed = settings.hash_seed if settings else numerics.HASH_SEED
    return {**variables} | _ENVIRONMENT | pins | {"PYTHONHASHSEED": str(seed)}


_early: list[tuple[AgentProcess, object, float]] = []  # one at most, what it inherited, and when


def modules_for_files() -> tuple[str, ...]:
    """Return those that reading and writing need, if the script's own imports make that likely."""
    ours = "skerry.io.formats.reading.blocks", "skerry.io.formats.writing.writers"
    return ("zarr", *ours) if "zarr" in sys.modules or "xarray" in sys.modules else ()


def start_early(*preload: str) -> None:
    """Start an agent for the first local mesh. It ends by itself if none opens soon."""
    with contextlib.suppress(OSError):  # The mesh will try again, and report it.
        inherited, preload = _inheritance(), preload + modules_for_files()
        _early.append((AgentProcess(None, preload=preload), inherited, time.monotonic()))
        atexit.register(end_early)


def take_early(settings: "AgentSettings", variables: Mapping[str, str]) -> AgentProcess | None:
    """Return the early agent with these settings, unless a new one would differ from it."""
    with contextlib.suppress(IndexError, OSError):
        process, inherited, began = _early[0]
        if time.monotonic() < began + EARLY_WAIT / 2 and inherited == _inheritance():
            _early.pop()
            return process if process.take_on(settings, variables) else None
    end_early()
    return None


def end_early() -> None:
    with contextlib.suppress(IndexError):
        helpers.end([_early.pop()[0]], 0)


def _inheritance() -> object:
    """Return what a process that this thread started now would get, besides its variables."""
    here = Path("/proc/thread-self")
    status = [x for x in (here / "status").read_text().splitlines() if x.startswith(_INHERITED)]
    places = [os.stat(x) for x in (".", "/", 2, *sorted((here / "ns").iterdir()))]  # type: ignore[arg-type]
    return (
        *(sys.executable, status, [(x.st_dev, x.st_ino) for x in places]),
        [(here / name).read_bytes() for name in ("limits", "cgroup")],
        (os.getpriority(os.PRIO_PROCESS, 0), os.sched_getscheduler(0)),
    )


def _disown() -> None:
    """In a forked child, the early agent is the parent's."""
    while _early:
        process = _early.pop()[0]
        process.channel.close()
        process.returncode = 0


os.register_at_fork(after_in_child=_disown)
