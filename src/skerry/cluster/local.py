"""Launching agents on this computer. Several can stand in for several machines."""

import contextlib
import math
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from skerry.booting import python_command
from skerry.cluster import numerics
from skerry.cluster.messages import AgentInfo, AgentSettings
from skerry.cluster.monitor import is_stopped
from skerry.errors import MeshError
from skerry.linux import is_readable
from skerry.net import wire
from skerry.net.watchdog import Watchdog
from skerry.units import MiB

# One BLAS thread, since a worker has one core and the count changes bits. Fixed thresholds make
# the allocator return each shard to the system when it is freed, and keep tiles for reuse.
_ENVIRONMENT = {
    **dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1"),
    "MALLOC_MMAP_THRESHOLD_": str(1 * MiB),
    "MALLOC_TRIM_THRESHOLD_": str(4 * MiB),
}
_PATIENCE = 22.0  # seconds for which an agent may be stopped as it starts, or take to end
COLD_START = 900.0  # seconds for Python to start, on a busy machine or from a cold file system


class AgentProcess:
    def __init__(self, settings: AgentSettings) -> None:
        self._name = f"{settings.label} (rank {settings.ranks[0]} to rank {settings.ranks[-1]})"
        # Its own process group keeps Ctrl-C from it, and lets the kernel wake it if orphaned.
        self._process = subprocess.Popen(
            python_command("skerry.cluster.agent"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | _ENVIRONMENT | numerics.environment(settings.instruction_set),
            process_group=0,
        )
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError):  # `info` reports it
            self._process.stdin.write(wire.frame(settings))
            self._process.stdin.flush()

    def info(self, patience: float, on_life: Callable[[], None] = lambda: None) -> AgentInfo:
        """It waits while the agent is not stopped, and calls `on_life` at each tick of that."""
        output, data = self._process.stdout, b""
        assert output
        stopped, starting = Watchdog(patience), Watchdog(COLD_START)
        while not starting.expired():
            if is_readable(output, stopped.remaining()):
                if not (more := os.read(output.fileno(), MiB)):
                    break
                data += more
            elif stopped.expired(alive := not is_stopped(self._process.pid)):
                break
            elif alive:
                on_life()
        try:
            info: AgentInfo = wire.parse(data, AgentInfo)
        except wire.Garbled:
            raise MeshError(f"{self._name} did not start its workers") from None
        return info

    def dismiss(self) -> None:
        assert self._process.stdin
        with contextlib.suppress(OSError):
            self._process.stdin.close()

    def stop(self, grace: float) -> None:
        process = self._process
        assert process.stdout
        self.dismiss()
        try:
            process.wait(0 if is_stopped(process.pid) else grace)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(_PATIENCE)
        process.stdout.close()


class LocalLauncher:
    preload: tuple[str, ...] = ()
    lease, memory_needed = math.inf, 0
    ends, can_renew, is_futile = math.inf, False, False

    def __init__(self, ranks: int, machines: int, instruction_set: str | None = None) -> None:
        self._shares = [
            tuple(range(k * ranks // machines, (k + 1) * ranks // machines))
            for k in range(machines)
        ]
        self._processes: list[AgentProcess] = []
        self.instruction_set, self._cores = instruction_set, cores_for(ranks)
        self.memory_per_worker = int(0.9 * min(machine_memory(), _job_memory()) / ranks)

    def start(self, secret: bytes, deadline: float) -> Sequence[AgentInfo]:
        settings = [
            AgentSettings(
                *(machine, ranks, "127.0.0.1", secret, deadline, tuple(sys.path)),
                preload=self.preload,
                instruction_set=self.instruction_set,
                cores=self._cores,
                is_alone=len(self._shares) == 1,
            )
            for machine, ranks in enumerate(self._shares)
        ]
        self._processes += map(AgentProcess, settings)
        return [process.info(_PATIENCE) for process in self._processes]

    def prefer(self, homes: object) -> bool:
        return False

    def others_are_queueing(self) -> bool:
        return False

    def was_evicted(self) -> bool:
        return False

    def trouble(self, elapsed: float) -> str | None:
        return None

    def diagnose(self) -> None:
        return None

    def close(self) -> None:
        """Nothing is kept for a recovery."""

    def note_failure(self, suspect: int | None) -> None:
        """A stand-in machine is only a process, and the next start makes a new one."""

    def stop(self) -> None:
        give_up = time.monotonic() + 3.0
        for process in self._processes:
            process.dismiss()
        while self._processes:
            self._processes.pop().stop(max(0.0, give_up - time.monotonic()))


def allow_many_files() -> None:
    with contextlib.suppress(ValueError, OSError):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _job_memory() -> float:
    """What the Slurm job that we are in has of this node. Not every site enforces that."""
    each = int(os.environ.get("SLURM_MEM_PER_CPU", 0)) * int(
        os.environ.get("SLURM_CPUS_ON_NODE", 0)
    )
    return (int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or each or math.inf) * MiB


def cores_for(workers: int) -> int:
    """How many each worker of a local mesh has to itself. A login node's are not ours to take."""
    cores = len(os.sched_getaffinity(0))
    if granted := os.environ.get("SLURM_CPUS_ON_NODE"):
        return min(cores, int(granted)) // workers
    return 0 if shutil.which("sbatch") else cores // workers


def machine_memory(root: Path = Path("/")) -> int:
    """This machine's memory, or the lowest limit of its control groups, of version 1 or 2."""
    limits, memberships = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")], []
    with contextlib.suppress(OSError):
        memberships = (root / "proc/self/cgroup").read_text().splitlines()
    for _, controllers, group in (line.split(":", 2) for line in memberships):
        if controllers and "memory" not in controllers.split(","):
            continue
        name = "memory.limit_in_bytes" if controllers else "memory.max"
        # In a container, the top folder is the container's own group, whatever its name.
        for folder in (own := Path(group.lstrip("/")), *own.parents):
            with contextlib.suppress(OSError, ValueError):  # no such group, or "max"
                path = root / "sys/fs/cgroup" / controllers / folder / name
                limits.append(int(path.read_text()))
    return min(limits)
