"""Launching agents on this computer. Several can stand in for several machines."""

import contextlib
import math
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from skerry.cluster import helpers, numerics
from skerry.cluster.agent_process import AgentProcess, take_early
from skerry.cluster.hosts import Hosts
from skerry.cluster.launcher import Launcher
from skerry.cluster.messages import AgentInfo, AgentKey, AgentSettings
from skerry.errors import MeshError, misuse
from skerry.shipping.current_folder import open_folders
from skerry.shipping.environment.surroundings import import_path
from skerry.system import control_groups
from skerry.system.signals import held_back
from skerry.system.threads import in_background
from skerry.units import KiB, MiB

_LEAST_SHARE = 8
_STEPS = 64  # Free memory is counted in coarse steps, so that the next run makes the same plans.
GRACE = 3.0  # seconds for an agent to end its workers
# The stand-ins that share a lost one's ranks. On one computer more than one gains nothing, so only
# tests raise it, to do as real spares do: see journal/successors.md.
SHARERS = 1


class _Arithmetic:
    """That of a mesh's first workers. Later ones are held to it, or refused."""

    def __init__(self) -> None:
        self._tuning, self._first = numerics.tuning(), dict[str, str]()

    def variables(self) -> dict[str, str]:
        others = {k: x for k, x in os.environ.items() if not k.startswith(numerics.TUNING)}
        return others | self._tuning

    def admit(self, processes: Sequence[AgentProcess]) -> list[AgentInfo]:
        installed = numerics.packages(("numpy", "scipy"))
        agents = [process.info(helpers.PATIENCE) for process in processes]
        self._first = first = self._first or installed | agents[0].sample
        for agent in agents:
            for name in numerics.difference(first, installed | agent.sample):
                raise misuse(
                    f"new workers give other bits for {name} than this mesh's first did. Undo the "
                    f"change to this machine's libraries and call recover(), or open a new sk.Mesh"
                    if name in agent.sample
                    else f"this mesh began with {name} {first[name]}, and another could give other "
                    f"bits. Install that again and call recover(), or open a new sk.Mesh"
                )
        return agents


class _StandIns(Hosts):
    def __init__(
        self,
        settings: Sequence[AgentSettings],
        processes: list[AgentProcess],
        arithmetic: _Arithmetic,
    ) -> None:
        """It adds to `processes`, which the launcher ends."""
        super().__init__(settings)
        self._processes, self._arithmetic = processes, arithmetic
        self._size = sum(len(own.ranks) for own in settings)
        self._by_key = {own.key: process for own, process in zip(settings, processes, strict=True)}
        self._reserve: AgentProcess | None = None

    def stand_by(self, nbytes: int) -> None:
        with held_back(), self._lock, contextlib.suppress(OSError):
            if not (self._reserve or self._is_closed):
                variables = self._arithmetic.variables()
                self._reserve = AgentProcess(self._for_a_reserve, variables=variables)
                self._processes.append(self._reserve)

    def close(self) -> None:
        with self._lock:
            super().close()
            if self._reserve:  # It may still be at its imports.
                self._reserve.kill()

    def dismiss(self, agent: AgentKey) -> None:
        with self._lock:
            if process := self._by_key.pop(agent, None):
                in_background(helpers.end, [process], GRACE)

    def _computer(self, agent: AgentKey) -> tuple[str, int]:
        return "", cores_for(1) or min(self._size, usable_cores())

    def _place(
        self, old: AgentSettings, generation: int, in_place: bool, *_: object
    ) -> list[AgentSettings]:
        if in_place:
            self.dismiss(old.key)
        count, parts = len(old.ranks), min(SHARERS, len(old.ranks))
        return self._split(old, generation, [(count + k) // parts for k in range(parts)])

    def _launch(self, settings: AgentSettings) -> AgentInfo:
        with self._lock:
            if self._is_closed:
                raise MeshError("the mesh has ended")
            process, self._reserve, variables = self._reserve, None, self._arithmetic.variables()
            if not (process and process.take_on(settings, variables)):
                self._processes.append(process := AgentProcess(settings, variables=variables))
            self._by_key[settings.key] = process
        return self._arithmetic.admit([process])[0]


class LocalLauncher(Launcher):
    def __init__(self, ranks: int, machines: int, instruction_set: str | None = None) -> None:
        self._shares = [
            tuple(range(k * ranks // machines, (k + 1) * ranks // machines))
            for k in range(machines)
        ]
        self._processes: list[AgentProcess] = []
        self._arithmetic = _Arithmetic()
        self.instruction_set, self._cores = instruction_set, cores_for(ranks)
        # The limit lasts, and a shortage may not, so a mesh always has a part of the whole.
        whole, free = usable_memory(), free_memory()
        free -= free % max(1, whole // _STEPS) * (free < whole)
        memory = min(whole, max(free, whole // _LEAST_SHARE))
        self.memory_per_worker = int(0.9 * memory / ranks)

    def start(self, secret: bytes, deadline: float) -> Sequence[AgentInfo]:
        settings = [
            AgentSettings(
                *(machine, ranks, "127.0.0.1", secret, deadline, import_path()),
                preload=self.preload,
                instruction_set=self.instruction_set,
                cores=self._cores,
                is_alone=len(self._shares) == 1,
                hash_seed=numerics.HASH_SEED,
                source=numerics.SOURCE,
                open_folders=open_folders(),
            )
            for machine, ranks in enumerate(self._shares)
        ]
        variables = self._arithmetic.variables()
        for own in settings:
            with held_back():  # so that `stop` knows of every process
                process = take_early(own, variables) or AgentProcess(own, variables=variables)
                process.check = self.poll
                self._processes.append(process)
        self.hosts = _StandIns(settings, self._processes, self._arithmetic)
        return self._arithmetic.admit(self._processes)

    def stop(self) -> None:
        self.hosts.close()
        helpers.end(self._processes, GRACE)
        self._processes = []


def _job_memory() -> float:
    """What the Slurm job that we are in has of this node. Not every site enforces that."""
    each = int(os.environ.get("SLURM_MEM_PER_CPU", 0)) * int(
        os.environ.get("SLURM_CPUS_ON_NODE", 0)
    )
    return (int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or each or math.inf) * MiB


def usable_memory() -> int:
    """The most that a local mesh could have, if nothing else ran here."""
    return int(min(machine_memory(), _job_memory()))


def cores_for(workers: int) -> int:
    """How many each worker of a local mesh has to itself. A login node's are not ours to take."""
    can_submit = shutil.which("sbatch") or shutil.which("qsub")
    return 0 if can_submit and not is_in_job() else usable_cores() // workers


def is_in_job() -> bool:
    """Whether this process is in a job of Slurm, PBS or Grid Engine, which also has a `qsub`."""
    return any(name in os.environ for name in ("SLURM_CPUS_ON_NODE", "PBS_JOBID", "NSLOTS"))


def usable_cores(root: Path = Path("/")) -> int:
    """Count the cores that this process may keep busy. Not every site binds a job to its own."""
    job = int(os.environ.get("SLURM_CPUS_ON_NODE") or 0) or _pbs_cores() or math.inf
    return math.ceil(min(len(os.sched_getaffinity(0)), job, control_groups.cores(root)))


def _pbs_cores() -> int:
    """PBS lists a host once for each of the job's processes, and gives the threads of each."""
    with contextlib.suppress(KeyError, OSError, ValueError, IndexError):
        hosts = Path(os.environ["PBS_NODEFILE"]).read_text().split()
        return hosts.count(hosts[0]) * int(os.environ.get("NCPUS", 1))
    return int(os.environ.get("NCPUS") or 0) if "PBS_JOBID" in os.environ else 0


def physical_memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def machine_memory(root: Path = Path("/")) -> int:
    """This machine's memory, or the lowest limit of its control groups."""
    return min([physical_memory(), *(limit for limit, _ in control_groups.memory(root))])


def free_memory(root: Path = Path("/")) -> int:
    """What other processes have left of `machine_memory`. The cache of files counts as free."""
    free = [limit - used for limit, used in control_groups.memory(root)]
    with contextlib.suppress(OSError, ValueError):
        fields = (root / "proc/meminfo").read_text().split()
        free.append(int(fields[fields.index("MemAvailable:") + 1]) * KiB)
    return max(0, min([physical_memory(), *free]))
