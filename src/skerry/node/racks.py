"""Which rack this machine is in, by `--rack` or by Slurm's topology."""

import contextlib
import logging
import os
import socket
import subprocess
from pathlib import Path

from skerry.io.store.disks.volume import Folder

_log = logging.getLogger("skerry")

SLURM = "slurm"
_RACK_FILE = ".rack"
_PATIENCE = 20.0  # seconds for Slurm's controller to answer


def own_rack(given: str | None, data: Path | None = None) -> str:
    """It is empty if nothing says. To Slurm, a rack is the lowest switch or block above a node.

    The disk in `data` remembers what Slurm has said, for when its controller is down.
    """
    if given not in (None, SLURM):
        if not given or not given.isprintable() or given != given.strip():
            raise ValueError(f"--rack must be a name, such as r12, or else {SLURM}; got {given!r}")
        return given
    # srun gives these as in "spine.leaf.node" and "switch.switch.node".
    depth = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN", "").count(".")
    if above := [x for x in os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")[:depth] if x]:
        return above[-1]
    settings = Path(os.environ.get("SLURM_CONF") or "/etc/slurm/slurm.conf").parent
    if not (given or os.path.exists(settings / "topology.conf")):
        return ""
    try:
        rack = _ask_slurm()
    except ValueError as error:
        if data and (data / _RACK_FILE).exists():
            _log.warning("%s. Until then it keeps the one that it had", error)
            return (data / _RACK_FILE).read_text()
        if given:
            raise
        _log.warning("%s. Until then it counts as a rack of its own", error)
        return ""
    if data:
        with contextlib.suppress(OSError):  # A full disk is still served.
            Folder(data, is_private=True).replace(_RACK_FILE, rack.encode())
    return rack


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
