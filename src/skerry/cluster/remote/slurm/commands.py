"""Questions to Slurm, in the output formats that its manual pages define."""

import contextlib
import math
import os
import re
import subprocess
from collections.abc import Sequence
from typing import NamedTuple

from skerry.units import parse_bytes

_ANSWER = 3.0  # seconds for the controller to answer
# These say where the cluster is. Slurm's other variables would be taken for options.
_KEPT = ("SLURM_CONF", "SLURM_CONF_SERVER", "SLURM_CLUSTERS", "SLURM_JWT")
_PREFIXES = ("SLURM_", "SLURMD_", "SRUN_", "SQUEUE_", "SINFO_", "SCANCEL_", "SALLOC_CLUSTERS")


class Node(NamedTuple):
    cpus: int
    kind: str  # what Slurm knows of its processors


class JobStatus(NamedTuple):
    state: str
    start: str  # as 2030-01-31T23:59:00. For a job that is pending, it is an estimate
    end: str  # likewise. Only the controller moves it
    limit: float  # seconds
    time_left: float  # seconds, as `squeue` works them out by this machine's calendar
    nodes: str  # as n[1-4]
    reason: str


def environment() -> dict[str, str]:
    """Ours, as it would be outside any job."""
    return {k: v for k, v in os.environ.items() if k in _KEPT or not k.startswith(_PREFIXES)}


def use_clusters(names: str | None) -> None:
    """Send this process's later commands to these clusters, of a site that has several."""
    if names:
        os.environ["SLURM_CLUSTERS"] = os.environ["SBATCH_CLUSTERS"] = names


def has_one_cluster() -> bool:
    """Whether it is known where a job will go. Of several clusters, only `sbatch` says which."""
    return not re.search(",|^all$", os.environ.get("SLURM_CLUSTERS", ""))


def ask(*command: str, patience: float | None = _ANSWER) -> str:
    """What one of Slurm's commands prints, or nothing if it fails or the controller is away."""
    return _run(command, patience)[0]


def _run(command: Sequence[str], patience: float | None) -> tuple[str, str]:
    with contextlib.suppress(OSError, subprocess.SubprocessError):
        done = subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=patience,
            env=environment(),
        )
        return re.sub(r"(?m)^CLUSTER: .*\n", "", done.stdout).strip(), done.stderr
    return "", ""


def status_of(job: str, patience: float | None = _ANSWER) -> JobStatus | None:
    """None if the controller is away. The last task of a job array has the array's own number,
    for which Slurm lists all the other tasks too."""
    columns = "--format=%A|%T|%S|%e|%l|%L|%N|%r"
    command = "squeue", "--noheader", "--states=all", f"--jobs={job}", columns
    output, complaint = _run(command, patience)
    for line in output.splitlines():
        if len(fields := line.split("|", 7)) == 8 and fields[0] == job:
            state, start, end, limit, left, nodes, reason = fields[1:]
            return JobStatus(state, start, end, _seconds(limit), _seconds(left), nodes, reason)
    is_forgotten = "Invalid job id" in complaint
    return JobStatus("FORGOTTEN", "", "", 0.0, 0.0, "", "") if is_forgotten else None


def birth_of(job: str) -> tuple[str, ...]:
    """When the job was submitted, and its name with its comment. Empty if Slurm does not say."""
    command = "squeue", "--noheader", "--states=all", f"--jobs={job}", "--format=%V|%j %k"
    return tuple(said.split("|", 1)) if (said := ask(*command, patience=None)) else ()


def name_of(job: str) -> str:
    """Within a step, `SLURM_JOB_NAME` has the step's."""
    return ask("squeue", "-h", "--states=all", f"--jobs={job}", "--format=%j", patience=None).strip(
        "\n"
    )


def marked_job(mark: str, comment: str) -> str | None:
    """The number of our job that has this comment, with the mark in that or in its script, if the
    controller answers and there is one."""
    jobs = ask("squeue", "-h", "--all", f"--user={os.getuid()}", "--format=%A|%k", patience=None)
    rows = (line.partition("|") for line in jobs.splitlines())
    for number in (number for number, _, found in rows if found == comment):
        if mark == comment or mark in ask("scontrol", "write", "batch_script", number, "-"):
            return number
    return None


def _seconds(duration: str) -> float:
    """Slurm writes [[days-]hours:]minutes:seconds, "UNLIMITED", or "INVALID" past the limit."""
    if not duration[:1].isdigit():
        return 0.0 if duration == "INVALID" else math.inf
    parts = reversed(re.split("[-:]", duration))
    return float(sum(int(part) * unit for part, unit in zip(parts, (1, 60, 3600, 86400))))


def _description(job: str, patience: float | None) -> str:
    tasks = re.split(r"(?m)^(?=JobId=)", ask("scontrol", "show", "job", job, patience=patience))
    return next((task for task in tasks if task.startswith(f"JobId={job} ")), "")


def was_preempted(job: str) -> bool:
    return bool(re.search(r"\sPreemptTime=\d", _description(job, _ANSWER)))


def restarts_of(job: str, patience: float | None = _ANSWER) -> int:
    """How often it has been requeued, or 0 if the controller is away."""
    count = re.search(r"\sRestarts=(\d+)", _description(job, patience))
    return int(count[1]) if count else 0


def drained(nodes: str) -> tuple[str, ...]:
    """Those of these nodes, written as n[1-4], that Slurm has taken out of service."""
    listed = ask("sinfo", "-hN", "--all", "--states=drain", f"--nodes={nodes}", "-o%N")
    return tuple(dict.fromkeys(listed.split()))


def memory_of(job: str) -> tuple[int, bool] | None:
    """The job's bytes, and whether they are for each CPU or each node. None if it has no limit."""
    description = _description(job, patience=None)
    line = r"(?m)^ +MinCPUsNode=\S+ MinMemory(CPU|Node)=([\d.]+[KMGT])"
    if not (match := re.search(line, description)):
        return None
    return parse_bytes(match[2]), match[1] == "CPU"


def choice_of_nodes(job: str) -> tuple[str, bool]:
    """The job's partition, and whether it asked for nodes with certain features."""
    command = "squeue", "--noheader", f"--jobs={job}", "--format=%P|%f"
    partition, _, features = ask(*command, patience=None).partition("\n")[0].partition("|")
    return partition, features not in ("", "(null)")


def nodes_of(partition: str | None, patience: float | None = _ANSWER) -> dict[str, Node]:
    listing = ask("sinfo", "-hN", "--all", "-o%P|%N|%c|%z %f", patience=patience)
    rows = (line.split("|") for line in listing.splitlines())
    return {
        name: Node(int(cpus), kind)
        for listed, name, cpus, kind in (row for row in rows if len(row) == 4 and row[2].isdigit())
        if (listed.rstrip("*") in partition.split(",") if partition else listed.endswith("*"))
    }
