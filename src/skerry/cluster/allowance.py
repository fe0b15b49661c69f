"""How much of this computer a mesh may take, when other people use it too."""

import logging
import os
import shutil
import subprocess
from typing import NamedTuple

from skerry.cluster.local import machine_memory
from skerry.units import GiB, format_bytes

_LOGIN_CORES, _LOGIN_MEMORY, _LOGIN_SHARE = 2, 4 * GiB, 8
_log = logging.getLogger("skerry")


class Allowance(NamedTuple):
    cores: int
    memory: int | None  # bytes for all the workers, or None for the launcher's own default


def unasked() -> Allowance:
    """For the mesh that the first array starts, if none is open."""
    cores = len(os.sched_getaffinity(0))
    if granted := os.environ.get("SLURM_CPUS_ON_NODE"):  # Not every site binds a job to its cores.
        return Allowance(min(cores, int(granted)), None)
    if not _is_login_node():
        return Allowance(cores, None)
    cores, memory = min(cores, _LOGIN_CORES), min(_LOGIN_MEMORY, machine_memory() // _LOGIN_SHARE)
    _log.warning(
        "skerry: this looks like a login node, so the mesh takes only %d cores and %s. "
        'For more, open sk.Mesh(shape, cluster="slurm") first',
        *(cores, format_bytes(memory)),
    )
    return Allowance(cores, memory)


def _is_login_node() -> bool:
    """Slurm may be installed and never set up, and then it has no controller to report on."""
    if not shutil.which("sbatch"):
        return False
    try:
        ping = subprocess.run(["scontrol", "ping"], capture_output=True, timeout=2)
    except (OSError, subprocess.TimeoutExpired):
        return True
    return bool(ping.stdout)
