"""An allocation that is a Slurm job, or a step of the job that the driver is already in.

One `srun` beside the driver both submits the job and starts its pilots. A batch script would run on
the job's first node, and Slurm ends a job that loses that node, however many spares it has.
"""

import collections
import contextlib
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

from skerry.booting import python_command
from skerry.cluster.local import machine_memory
from skerry.cluster.remote import holder
from skerry.cluster.remote.protocol import Ended, Granted, Offer, Request, Waiting
from skerry.linux import end_with_parent, is_readable
from skerry.net import wire
from skerry.units import MiB, parse_bytes

_USABLE = 0.85  # of a job's memory; the rest is for Python, the agent and buffers
_PYTHON = 300 * MiB  # more for each slot, since a small job has as many processes as a large
_OURS = ("ntasks", "input", "output", "error", "pty", "label", "quiet", "multi-prog")
# Slurm starts a task for each slot. The first on each node becomes the pilot, with all its cores.
_FIRST_TASK = ("/bin/sh", "-c", '[ "$SLURM_LOCALID" = 0 ] || exit 0; exec "$@"', "skerry")
# The loss of one pilot or one node must not end the rest.
_STEP = ("--verbose", "--cpu-bind=none", "--no-kill", "--kill-on-bad-exit=0", "--wait=0")
_ANSWER = 3.0  # seconds for the controller to answer a question
_ASK_SOONEST, _ASK_LATEST = 1.0, 30.0  # seconds between questions about a job that waits
_FINISH = 2.0  # seconds for pilots to end, before the job is cancelled
_ORPHAN_CHECK, _ORPHANED = 15.0, 300.0
_ENDINGS = {
    "TIMEOUT": "ran out of time",
    "DEADLINE": "ran out of time",
    "PREEMPTED": "was pre-empted",
    "SUSPENDED": "was pre-empted, and suspended",
    "CANCELLED": "was cancelled",
    "NODE_FAIL": "lost a node",
    "OUT_OF_MEMORY": "ran out of memory",
}
_REASONS = {
    "Resources": "the nodes that it needs are busy",
    "Priority": "jobs of higher priority are ahead of it",
}


class Node(NamedTuple):
    cpus: int
    kind: str  # what Slurm knows of its processors


def job_options(job: Mapping[str, object]) -> tuple[tuple[str, str | None], ...]:
    """`job=` as a `Request` carries it."""
    options = {key.lstrip("-").replace("_", "-"): value for key, value in job.items()}
    if taken := [key for key in options if key in _OURS]:
        raise ValueError(f"job cannot set {taken[0]!r}, which Skerry sets itself")
    given = ((k, v) for k, v in options.items() if v is not None and v is not False)
    return tuple((key, None if value is True else str(value)) for key, value in given)


def new_job(request: Request, nodes: Mapping[str, Node]) -> list[str]:
    """The options of `srun` that ask for a job. `nodes` are those of its partition, if known."""
    options: dict[str, object] = {"job-name": "skerry", **dict(request.job)}
    options.pop("interface", None)
    width = _count(options, "cpus-per-task")
    if request.memory and not {"mem", "mem-per-cpu"} & set(options):
        options["mem-per-cpu"] = f"{math.ceil((request.memory / _USABLE + _PYTHON) / width / MiB)}M"
    most = max(1, max((node.cpus for node in nodes.values()), default=request.slots) // width)
    count = max(request.machines, -(-request.slots // _count(options, "ntasks-per-node", most)))
    if request.spares or request.machines > 1 or {"nodes", "ntasks-per-node"} & set(options):
        count = _count(options, "nodes", count)
        options["nodes"] = count + request.spares
        options.setdefault("ntasks-per-node", -(-request.slots // count))
    else:
        options["ntasks"] = request.slots
    # Slurm takes minutes to notice a dead node, and would meanwhile hand it out again.
    avoid = [name for name in request.avoid if name in nodes]
    if avoid and len(nodes) - len(avoid) >= count + request.spares and "nodelist" not in options:
        options["exclude"] = ",".join(filter(None, [str(options.get("exclude", "")), *avoid]))
    return [f"--{key}" if value is None else f"--{key}={value}" for key, value in options.items()]


def _count(options: Mapping[str, object], key: str, default: int = 1) -> int:
    if not (text := str(options.get(key, default))).isdigit() or not int(text):
        raise ValueError(f"the job's {key!r} must be one whole number above 0; got {text!r}")
    return int(text)


def _expand(counts: str) -> list[int]:
    """Slurm writes [4, 4, 2] as "4(x2),2"."""
    found = re.findall(r"(\d+)(?:\(x(\d+)\))?", counts)
    return [int(count) for count, times in found for _ in range(int(times or 1))]


def _step_of_this_job(request: Request) -> list[str] | None:
    """The options of `srun` that use the driver's own allocation, if it is in one that will do."""
    if "SLURM_JOB_ID" not in os.environ:
        return None
    cpus = _expand(os.environ.get("SLURM_JOB_CPUS_PER_NODE", ""))
    working = cpus[: max(0, len(cpus) - request.spares)]
    if sum(working) >= request.slots and len(working) >= request.machines:
        count = len(cpus)
        return [f"--nodes={count}", f"--ntasks={count}", "--ntasks-per-node=1", "--whole"]
    if request.job:  # a notebook may itself be a small job
        return None
    raise ValueError(
        f"it needs {request.slots} cores on at least {request.machines} nodes, with "
        f"{request.spares} spare nodes, and this script is in Slurm job "
        f"{os.environ['SLURM_JOB_ID']}, which has {sum(cpus)} cores on {len(cpus)} nodes. Raise "
        f"workers_per_core, or pass job={{...}} to submit another job"
    )


def _ask(*command: str) -> str:
    """What one of Slurm's commands prints, or nothing if it fails or the controller is away."""
    with contextlib.suppress(OSError, subprocess.SubprocessError):
        return subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=_ANSWER
        ).stdout.strip()
    return ""


def _nodes_of(partition: str | None) -> dict[str, Node]:
    rows = (line.split("|") for line in _ask("sinfo", "-hN", "-o%P|%N|%c|%z %f").splitlines())
    return {
        name: Node(int(cpus), kind)
        for own, name, cpus, kind in (row for row in rows if len(row) == 4 and row[2].isdigit())
        if (own.rstrip("*") in partition.split(",") if partition else own.endswith("*"))
    }


class SlurmJob:
    def __init__(self, request: Request) -> None:
        if not shutil.which("srun"):
            raise ValueError("there is no `srun` here. Run this on a login node of the cluster")
        self._request, self._id = request, ""
        self._offers: dict[str, Offer] = {}
        self._launched: list[str] = []  # the nodes that srun has begun to start pilots on
        self._unreachable: dict[str, str] = {}  # those that it could not, and why
        self._said: collections.deque[str] = collections.deque(maxlen=4)  # the last complaints
        self._ending = ""  # Slurm's state for the job, once that is one of `_ENDINGS`
        self._state: Waiting | Granted | Ended = Waiting("Slurm has not answered yet")
        self._asked = self._submitted = self._heard = time.monotonic()
        self._is_mixed, job = False, dict(request.job)
        options = _step_of_this_job(request)
        self._is_ours = options is None
        if options is None:
            _forget_enclosing_job()
            nodes = _nodes_of(job.get("partition"))
            options = new_job(request, nodes)
            self._is_mixed = len(set(nodes.values())) > 1 and "constraint" not in job
        else:
            options.append("--overlap")  # the driver may itself be a step
        role = "own" if self._is_ours else "step"
        pilot = python_command(__name__, role, request.key.hex(), job.get("interface") or "")
        self._srun = subprocess.Popen(
            ["srun", "--export=ALL", *options, *_STEP, *_FIRST_TASK, *pilot],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            preexec_fn=partial(end_with_parent, signal.SIGTERM),
        )
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def poll(self) -> Waiting | Granted | Ended:
        if self._ending or not self._reader.is_alive():
            return self._ended()
        if isinstance(self._state, Waiting):
            self._state = self._starting() if self._launched else self._queueing(self._state)
        return self._state

    def confirm(self, diagnose: bool) -> None:
        if diagnose and self._id and not self._ending:
            self._ask_state()

    def is_wanted(self) -> bool:
        """Idle nodes are charged for, and a site may hide its queue."""
        return self._is_ours

    def release(self) -> None:
        """Pilots end when their input does, so that Slurm records the job as completed."""
        assert self._srun.stdin
        self._srun.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._srun.wait(_FINISH if self._launched else 0)
            return
        self._srun.terminate()
        if self._is_ours and self._id:
            subprocess.run(["scancel", "--quiet", self._id], capture_output=True)

    def _read(self) -> None:
        assert self._srun.stdout
        for line in self._srun.stdout:
            if found := re.search(r"skerry-pilot ([0-9a-f]+)$", line):
                offer = wire.parse(bytes.fromhex(found[1]), Offer)
                self._offers[offer.id], self._heard = offer, time.monotonic()
            elif found := re.match(r"srun: launching \D*(\d+)\.\d+ on host ([^,]+),", line):
                self._id, self._heard = found[1], time.monotonic()
                self._launched.append(found[2])
            elif found := re.match(r"srun: job (\d+) queued", line):
                self._id = found[1]
            elif found := re.search(r"\*\*\* STEP .* DUE TO (TIME LIMIT|PREEMPTION)", line):
                self._ending = "TIMEOUT" if found[1] == "TIME LIMIT" else "PREEMPTED"
            elif found := re.match(r"srun: error: Task launch .* failed on node ([^:]+):", line):
                self._unreachable[found[1]] = line.rpartition(": ")[2].strip()
            elif not line.startswith(("srun: ", "slurmstepd")):
                self._said.append(line.strip())
                print(line, end="", file=sys.stderr, flush=True)  # what a worker printed
            elif "error:" in line or "unrecognized option" in line:
                self._said.append(line.strip())

    def _queueing(self, state: Waiting) -> Waiting:
        """A job that has waited long is asked about seldom, to spare the controller."""
        now = time.monotonic()
        pause = min(max(_ASK_SOONEST, (now - self._submitted) / 10), _ASK_LATEST)
        if not self._id or now - self._asked < pause:
            return state
        self._asked, answer = now, _ask("squeue", "-h", f"--jobs={self._id}", "-o%T|%S|%r")
        if answer.count("|") < 2:
            return state
        name, start, reason = answer.split("|", 2)
        text = f"Slurm job {self._id} is {name.lower()}"
        text += f" ({reason})" * (reason != "None")
        text += f": {_REASONS[reason]}" if reason in _REASONS else ""
        # An estimate that has passed is moved on at every look, and would only fill the log.
        soon = time.strftime("%Y-%m-%dT%H:%M", time.localtime(time.time() + 60))
        is_later = start[:1].isdigit() and start[:16] > soon
        return Waiting(text + f". Slurm expects it to start at {start[:16]}" * is_later)

    def _starting(self) -> Waiting | Granted | Ended:
        request, quiet = self._request, time.monotonic() - self._heard
        missing = [name for name in self._launched if name not in self._offers]
        if not missing or (quiet > request.patience and len(missing) <= request.spares):
            offers = tuple(self._offers[name] for name in self._launched if name in self._offers)
            # The next job may get other processors, and must give the same bits.
            portable = ("x86-64-v3", "x86-64-v2") if self._is_mixed else ()
            return Granted(self._with_memory(offers), request.spares - len(missing), portable)
        if quiet > request.patience:
            reason = (
                f"machine {', '.join(missing[:4])} of Slurm job {self._id} did not start in "
                f"{request.patience:g} s: paused, cut off or lost"
            )
            return Ended(reason, suspects=tuple(missing))
        return Waiting(f"Slurm job {self._id} is starting", placed=True)

    def _with_memory(self, offers: tuple[Offer, ...]) -> tuple[Offer, ...]:
        """Slurm does not tell the tasks of `srun` how much memory their job has."""
        job = _ask("scontrol", "show", "job", self._id)
        if not (found := re.search(r"MinMemory(CPU|Node)=([\d.]+[KMGT])", job)):
            return offers
        each, is_per_cpu = _USABLE * parse_bytes(found[2]), found[1] == "CPU"
        return tuple(o._replace(memory=int(each * (o.cores if is_per_cpu else 1))) for o in offers)

    def _ask_state(self) -> None:
        """While a job is completing, Slurm does not say how it ended."""
        give_up, question = time.monotonic() + _FINISH, ("-h", "--states=all", "-o%T")
        while (state := _ask("squeue", *question, f"--jobs={self._id}")) == "COMPLETING":
            if self._ending or time.monotonic() > give_up:
                break
            time.sleep(0.2)
        if state in _ENDINGS:
            self._ending = self._ending or state

    def _ended(self) -> Ended:
        said = "".join(f"\n  {line}" for line in self._said)
        if not self._id and "contact slurm controller" in said:
            return Ended(f"Slurm's controller cannot be reached:{said}")
        if not self._id:
            return Ended(f"Slurm rejected the job:{said}", lasting=True)
        for name, why in self._unreachable.items():
            reason = f"Slurm job {self._id} could not be started on machine {name}: {why}"
            return Ended(reason, suspects=tuple(self._unreachable))
        self.confirm(diagnose=True)
        if self._ending:
            # Somebody chose to cancel it, so it should not be submitted again unasked.
            reason = f"Slurm job {self._id} {_ENDINGS[self._ending]}"
            return Ended(reason, lasting=self._ending == "CANCELLED")
        return Ended(f"Slurm job {self._id} has ended:{said}")


def _forget_enclosing_job() -> None:
    """`srun` would take these variables for options, and start a step in place of a job."""
    if "SLURM_JOB_ID" in os.environ:
        for name in list(os.environ):
            if name.startswith(("SLURM_", "SRUN_", "SLURMD_")) and "CONF" not in name:
                del os.environ[name]


def _run_pilot(role: str, key: str, interface: str) -> None:
    from skerry.cluster.remote.pilot import Pilot, address_of

    name, cores = os.environ["SLURMD_NODENAME"], int(os.environ["SLURM_CPUS_ON_NODE"])
    if interface and interface not in [own for _, own in socket.if_nameindex()]:
        sys.exit(f"machine {name} has no interface called {interface}")
    address = address_of(interface) if interface else _own_address()
    pilot = Pilot(bytes.fromhex(key), name, name, address, cores, _memory_by_cores(cores))
    print(f"skerry-pilot {wire.frame(pilot.offer).hex()}", flush=True)
    unanswered, gone = 0.0, False
    while not gone and not is_readable(sys.stdin, _ORPHAN_CHECK):
        error = _call_srun()
        unanswered = unanswered + _ORPHAN_CHECK if error else 0.0
        gone = isinstance(error, ConnectionRefusedError) or unanswered > _ORPHANED
    pilot.stop()
    # If `srun` was killed outright, or its machine lost, nobody else would give the nodes back.
    if role == "own" and (gone or isinstance(_call_srun(), ConnectionRefusedError)):
        _ask("scancel", os.environ["SLURM_JOB_ID"])


def _call_srun() -> OSError | None:
    place = os.environ["SLURM_LAUNCH_NODE_IPADDR"], int(os.environ["SLURM_SRUN_COMM_PORT"])
    try:
        socket.create_connection(place, _ANSWER).close()
    except OSError as error:
        return error
    return None


def _own_address() -> str:
    """The one that faces the driver or, on the driver's own node, the job's other nodes."""
    from skerry.cluster.remote.pilot import addresses_facing

    (address,) = addresses_facing([os.environ["SLURM_LAUNCH_NODE_IPADDR"]])
    if address.startswith("127."):
        others = addresses_facing(_ask("scontrol", "show", "hostnames").split()[:2])
        return next((other for other in others if not other.startswith("127.")), address)
    return address


def _memory_by_cores(cores: int) -> int:
    """What a job may take of this node, if Slurm does not count memory."""
    whole = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return int(_USABLE * min(whole * cores / (os.cpu_count() or 1), machine_memory()))


def main() -> None:
    """With no arguments this is the holder, beside the driver. With some, it is a pilot."""
    if sys.argv[1:]:
        _run_pilot(*sys.argv[1:])
    else:
        holder.serve_process(SlurmJob)
