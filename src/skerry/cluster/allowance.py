"""How much of this computer a mesh may take, when other people use it too."""

import logging
import shutil
import subprocess

from skerry.cluster.local import is_in_job, machine_memory, usable_cores
from skerry.units import GiB, format_bytes

_LOGIN_CORES, _LOGIN_MEMORY, _LOGIN_SHARE = 2, 4 * GiB, 8
_log = logging.getLogger("skerry")


def unasked() -> tuple[int, int | None]:
    """The cores and the bytes for the mesh that the first array starts, if none is open.

    The bytes are None where the launcher's own default will do.
    """
    if is_in_job() or not _is_login_node():
        return usable_cores(), None
    cores = min(usable_cores(), _LOGIN_CORES)
    memory = min(_LOGIN_MEMORY, machine_memory() // _LOGIN_SHARE)
    _log.warning(
        "skerry: this looks like a login node, so the mesh takes only %d cores and %s. "
        'For more, open sk.Mesh(shape, cluster="slurm") first',
        *(cores, format_bytes(memory)),
    )
    return cores, memory


def _is_login_node() -> bool:
    """Slurm may be installed and never set up, and then it has no controller to report on."""
    if not shutil.which("sbatch"):
        return False
    try:
        ping = subprocess.run(["scontrol", "ping"], capture_output=True, timeout=2)
    except (OSError, subprocess.TimeoutExpired):
        return True
    return bool(ping.stdout)
