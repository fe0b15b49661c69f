"""Which rack this machine is in, by `--rack` or by Slurm's topology."""

import logging
import os
import socket
import subprocess
from pathlib import Path

_log = logging.getLogger("skerry")

SLURM = "slurm"
_PATIENCE = 20.0  # seconds for Slurm's controller to answer


def own_rack(given: str | None) -> str:
    """It is empty if nothing says. To Slurm, a rack is the lowest switch or block above a node."""
    if given not in (None, SLURM):
        if not given or not given.isprintable() or given != given.strip():
            raise ValueError(f"--rack must be a name, such as r12, or else {SLURM}; got {given!r}")
        return given
    # srun gives these as in "spine.leaf.node" and "switch.switch.node".
    depth = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN", "").count(".")
    if above := [x for x in os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")[:depth] if x]:
        return above[-1]
    settings = Path(os.environ.get("SLURM_CONF") or "/etc/slurm/slurm.conf").parent
    try:
        return _ask_slurm() if given or os.path.exists(settings / "topology.conf") else ""
    except ValueError as error:
        if given:
            raise
        _log.warning("%s. Until then it counts as a rack of its own", error)
        return ""


def _ask_slurm() -> str:
    node = os.environ.get("SLURMD_NODENAME") or socket.gethostname().partition(".")[0]
    command = "scontrol", "show", "topology", node
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=_PATIENCE)
        said = done.stdout + done.stderr
    except (OSError, subprocess.TimeoutExpired) as error:
        said = str(error)
    for line in said.splitlines():
        fields = dict(word.partition("=")[::2] for word in line.split())
        name = fields.get("SwitchName") if fields.get("Level") == "0" else fields.get("BlockName")
        if name:
            return name
    raise ValueError(
        f"`{' '.join(command)}` does not say which rack this machine is in ({said.strip()[:200]}); "
        f"give its name, as --rack"
    )
