"""From `job=`, the site's defaults and a mesh's size to the batch script that is submitted."""

import math
import os
import shlex
import sys
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from skerry.booting import python_command
from skerry.cluster.remote.protocol import Request
from skerry.cluster.remote.slurm.commands import Node
from skerry.units import MiB

USABLE = 0.85  # of a job's memory; the rest is for Python, the agent and buffers
# It holds a random word, which ends each line that a pilot means for its driver.
WATCHWORD_VARIABLE = "SKERRY_WATCHWORD"
DEFAULTS_VARIABLE = "SKERRY_SLURM_DEFAULTS"
_PYTHON = 300 * MiB  # more for each slot, since a small job has as many processes as a large
_SET_BY_US = ("ntasks", "input", "error", "array", "wait", "wrap", "parsable", "clusters", "quiet")
_NOT_SLURMS = ("interface", "ports", "prologue", "python", "output")
_VARIABLES = {"account": "ACCOUNT", "partition": "PARTITION", "qos": "QOS", "time": "TIMELIMIT"}

# Nothing that the mesh needs runs on the first node alone, so the pilots are not this script's own.
_SCRIPT = """\
#!/bin/bash
{directives}
trap '' USR1 USR2  # Slurm's warnings are for the driver.

start_pilot() {{
skerry_arguments=("$@")
set --  # A script that the prologue sources would take them for its own.
{{ :
{prologue}
}} >&2 </dev/null || exit
exec {pilot} "${{skerry_arguments[@]}}"
}}

if [ $# != 0 ]; then
    # The driver runs this part on every node, by `srun --jobid`.
    exec 3>&2 2>/dev/null  # This shell would say "Terminated" if Slurm ended its children first.
    say() {{ echo "skerry-pilot $SLURMD_NODENAME $1 ${watchword}"; }}
    while say starting; do sleep 2 >&- 2>&- 3>&-; done &
    ticker=$!
    start_pilot "$@" 2>&3 3>&- | {{ grep -m1 '^skerry-pilot' || say failed; kill $ticker; cat; }}
else
    # The job lasts until the driver hangs up, or is found to have no pilots in it.
    trap 'kill $!; exit 0' HUP
    ask() {{ squeue --all --noheader --jobs="$SLURM_JOB_ID" "$@"; }}  # in a hidden partition too
    # No pilot starts until the site's prolog has ended on every node.
    until reason=$(ask --format=%r) && [ "$reason" != Prolog ]; do sleep 10 & wait; done
    while sleep 120 & wait; do
        steps=$(ask --steps --format=%j) || continue
        grep -qx skerry <<<"$steps" || exit 0
    done
fi
"""


class Script(NamedTuple):
    text: str
    arguments: list[str]  # its directives again, since Slurm's variables would overrule those


def job_options(job: Mapping[str, object]) -> tuple[tuple[str, str | None], ...]:
    """`job=`, over the site's defaults and Slurm's variables, as a `Request` carries it."""
    options = _overruled(_defaults(), job)
    if taken := [key for key in options if key in _SET_BY_US]:
        raise ValueError(f"job cannot set {taken[0]!r}, which Skerry sets itself")
    if isinstance(lines := options.get("prologue"), list | tuple):
        options["prologue"] = "\n".join(lines)
    if isinstance(ports := options.get("ports"), range):
        options["ports"] = f"{ports.start}-{ports.stop - 1}"
    port_range(str(options.get("ports") or ""))
    given = ((k, v) for k, v in options.items() if v is not None and v is not False)
    return tuple((key, None if value is True else str(value)) for key, value in given)


def _overruled(options: dict[str, object], later: Mapping[str, object]) -> dict[str, object]:
    if {"mem", "mem-per-cpu"} & set(_normalised(later)):  # Slurm takes only one of the two
        options = options | {"mem": None, "mem-per-cpu": None}
    return options | _normalised(later)


def _normalised(job: Mapping[str, object]) -> dict[str, object]:
    return {key.lstrip("-").replace("_", "-"): value for key, value in job.items()}


def _defaults() -> dict[str, object]:
    """Each of these overrules those before it."""
    options: dict[str, object] = {}
    personal = os.environ.get(DEFAULTS_VARIABLE) or Path.home() / ".config/skerry/slurm.toml"
    for path in map(
        Path, ("/etc/skerry/slurm.toml", f"{sys.prefix}/etc/skerry/slurm.toml", personal)
    ):
        try:
            if os.path.exists(path):
                options = _overruled(options, tomllib.loads(path.read_text("utf-8-sig")))
        except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
            raise ValueError(f"{path} cannot be read: {error}") from None
    if account := os.environ.get("SLURM_JOB_ACCOUNT"):  # of the job that the driver is in
        options.setdefault("account", account)
    for prefix in "SALLOC", "SLURM", "SBATCH":
        for key, name in _VARIABLES.items():
            if value := os.environ.get(f"{prefix}_{name}"):
                options[key] = value
    return options


def port_range(text: str) -> range | None:
    if not text:
        return None
    first, _, last = text.partition("-")
    if not (first.isdigit() and last.isdigit() and 0 < int(first) < int(last) < 2**16):
        raise ValueError(f"the job's 'ports' must be FIRST-LAST, as in 7400-7499; got {text!r}")
    return range(int(first), int(last) + 1)


def script_for(request: Request, nodes: Mapping[str, Node]) -> Script:
    """`nodes` are those of the job's partition, if they are known."""
    job, arguments = dict(request.job), new_job(request, nodes)
    pilot = shlex.join(python_command("skerry.cluster.remote.slurm.task"))
    if python := job.get("python"):  # it has a Skerry of its own, and may not see the driver's
        pilot = f"{python} -P -m skerry.cluster.remote.slurm.task"
    directives = "\n".join(f"#SBATCH {shlex.quote(argument)}" for argument in arguments)
    prologue = job.get("prologue") or ""
    text = _SCRIPT.format(
        directives=directives, prologue=prologue, pilot=pilot, watchword=WATCHWORD_VARIABLE
    )
    return Script(text, arguments)


def new_job(request: Request, nodes: Mapping[str, Node]) -> list[str]:
    """The options that ask for a job."""
    options: dict[str, object] = {"job-name": "skerry"}
    options |= {key: value for key, value in request.job if key not in _NOT_SLURMS}
    width = _count(options, "cpus-per-task")
    if request.memory and not {"mem", "mem-per-cpu"} & set(options):
        options["mem-per-cpu"] = f"{math.ceil((request.memory / USABLE + _PYTHON) / width / MiB)}M"
    most = max(1, max((node.cpus for node in nodes.values()), default=request.slots) // width)
    count = max(request.machines, -(-request.slots // _count(options, "ntasks-per-node", most)))
    is_spread = request.spares or request.machines > 1 or (request.least and count > 1)
    if is_spread or {"nodes", "ntasks-per-node"} & set(options):
        count = _count(options, "nodes", count)
        options["nodes"] = count + request.spares
        options.setdefault("ntasks-per-node", -(-request.slots // count))
        fewest = -(-request.least // _count(options, "ntasks-per-node")) + request.spares
        if request.least and fewest < count + request.spares:  # Slurm gives all that it can.
            options["nodes"] = f"{fewest}-{options['nodes']}"
    else:
        options["ntasks"] = request.slots
    # Slurm takes minutes to notice a dead node, and would meanwhile hand it out again.
    avoid = [name for name in request.avoid if name in nodes]
    if avoid and len(nodes) - len(avoid) >= count + request.spares and "nodelist" not in options:
        options["exclude"] = ",".join(filter(None, [str(options.get("exclude", "")), *avoid]))
    options["no-kill"] = None
    return [f"--{key}" if value is None else f"--{key}={value}" for key, value in options.items()]


def _count(options: Mapping[str, object], key: str, default: int = 1) -> int:
    if not (text := str(options.get(key, default))).isdigit() or not int(text):
        raise ValueError(f"the job's {key!r} must be one whole number above 0; got {text!r}")
    return int(text)
