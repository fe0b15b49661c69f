"""How much of this computer a mesh may take, when other people use it too."""

import logging
import shutil
import subprocess

from skerry.cluster.local import is_in_job, machine_memory, usable_cores, usable_memory
from skerry.units import GiB, MiB, format_bytes

_LOGIN_CORES, _LOGIN_MEMORY, _LOGIN_SHARE = 2, 4 * GiB, 8
_ANSWER = 2.0  # seconds for a batch system, after which it is taken to be there
_LEAST_EACH = 512 * MiB  # With less, workers' own Pythons would take much of the memory.
# For each batch system's command: one that asks for its server, and how to get more from it.
_BATCH_SYSTEMS = {
    "sbatch": (["scontrol", "ping"], 'open sk.Mesh(shape, cluster="slurm") first'),
    "qsub": (["qstat", "-B"], "run this in a job, or give sk.Mesh a Dask client as its cluster"),
}
_log = logging.getLogger("skerry")


def unasked() -> tuple[int, int | None]:
    """The workers and the bytes for the mesh that the first array starts, if none is open.

    The bytes are None where the launcher's own default will do. The workers never depend on how
    busy the computer is, since a mesh's shape decides the last bits of its results.
    """
    cores = max(1, min(usable_cores(), usable_memory() // _LEAST_EACH))
    if is_in_job() or not (advice := _advice_on_a_login_node()):
        return cores, None
    cores = min(cores, _LOGIN_CORES)
    memory = min(_LOGIN_MEMORY, machine_memory() // _LOGIN_SHARE)
    _log.warning(
        "skerry: this looks like a login node, so the mesh takes only %d cores and %s. "
        "For more, %s",
        *(cores, format_bytes(memory), advice),
    )
    return cores, memory


def _advice_on_a_login_node() -> str | None:
    """A batch system may be installed and never set up, and then it has no server to report on."""
    for command, (question, advice) in _BATCH_SYSTEMS.items():
        if shutil.which(command):
            try:
                answer = subprocess.run(question, capture_output=True, timeout=_ANSWER)
            except (OSError, subprocess.TimeoutExpired):
                return advice
            if answer.stdout or not answer.returncode:
                return advice
    return None
