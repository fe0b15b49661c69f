"""The life of a mesh's Slurm job, as its holder leads it: submitted, queued, started and ended."""

import contextlib
import math
import os
import re
import secrets
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import TextIO

from skerry.cluster.remote import holder
from skerry.cluster.remote.protocol import Ended, Granted, Renew, Request, Waiting
from skerry.cluster.remote.slurm import commands
from skerry.cluster.remote.slurm.commands import JobStatus
from skerry.cluster.remote.slurm.script import USABLE, Script, script_for
from skerry.cluster.remote.slurm.step import Step
from skerry.system.linux import end_with_parent
from skerry.system.threads import in_background
from skerry.system.watchdog import Watchdog, attempts

_ASK_SOONEST, _ASK_LATEST = 0.1, 30.0  # seconds between questions about the job
_COMPLETING = 2.0  # seconds to wait for a job that is ending to say how
_EPILOG = 120.0  # seconds to wait for that, if the job may have been cancelled
_LATE_ANSWER = 300.0  # seconds to look for a job whose submission timed out
_NOBODY = 65534  # who seems to own root's links, in a container and on some file servers
# What `sbatch` says of a link that broke, perhaps after the controller had taken the job.
_NO_ANSWER = "timed out", "Zero Bytes were", "Connection reset", "Broken pipe", "Communication "
_QUEUED = ("PENDING", "CONFIGURING")
_ALIVE = (*_QUEUED, "RUNNING", "RESIZING", "SIGNALING")
_UNENDED = (*_ALIVE, "SUSPENDED")
_ENDINGS = {
    "TIMEOUT": "ran out of time",
    "DEADLINE": "ran out of time",
    "PREEMPTED": "was pre-empted",
    "SUSPENDED": "was pre-empted, and suspended",
    "CANCELLED": "was cancelled",
    "NODE_FAIL": "lost a node",
    "OUT_OF_MEMORY": "ran out of memory",
}
# While a job is completing, Slurm hides how it ended, but these reasons give that away.
_ENDING_BY_REASON = {
    "TimeLimit": "TIMEOUT",
    "NodeDown": "NODE_FAIL",
    "OutOfMemory": "OUT_OF_MEMORY",
    "JobLaunchFailure": "FAILED",
    "NonZeroExitCode": "FAILED",
}
_REASONS = {
    "Resources": "the nodes that it needs are busy",
    "Priority": "jobs of higher priority are ahead of it",
}


def _is_enough(cpus: Sequence[int], spares: int, request: Request) -> bool:
    """Whether nodes of so many cores will do, with the last `spares` of them set aside."""
    working = cpus[: max(0, len(cpus) - spares)]
    if request.least and not spares:
        return sum(working) >= request.least
    return sum(working) >= request.slots and len(working) >= request.machines


def _fits_this_job(request: Request) -> bool:
    """Whether the driver is in a job already, and one that will do."""
    if "SLURM_JOB_ID" not in os.environ:
        return False
    # Slurm writes [4, 4, 2] as "4(x2),2".
    runs = re.findall(r"(\d+)(?:\(x(\d+)\))?", os.environ.get("SLURM_JOB_CPUS_PER_NODE", ""))
    cpus = [int(count) for count, times in runs for _ in range(int(times or 1))]
    if _is_enough(cpus, 0 if request.least else request.spares, request):
        return True
    if request.may_submit:  # A notebook may itself be a small job.
        return False
    raise ValueError(
        f"it needs {request.least or request.slots} cores on at least {request.machines} nodes, "
        f"with {request.spares} spare nodes, and this script is in Slurm job "
        f"{os.environ['SLURM_JOB_ID']}, which has {sum(cpus)} cores on {len(cpus)} nodes. Raise "
        f"workers_per_core, or pass job={{...}} to submit another job"
    )


class SlurmJob:
    """A thread talks to Slurm, so that a slow controller never makes the holder seem lost."""

    def __init__(self, request: Request) -> None:
        if not shutil.which("srun"):
            raise ValueError("there is no `srun` here. Run this on a login node of the cluster")
        self._request, self._options = request, dict(request.job)
        self._is_ours = not _fits_this_job(request)
        self._id = "" if self._is_ours else os.environ["SLURM_JOB_ID"]
        if self._is_ours:  # Only `sbatch` reads this variable.
            commands.use_clusters(os.environ.get("SBATCH_CLUSTERS"))
        self._state: Waiting | Granted | Ended = Waiting("Slurm has not answered yet")
        self._completing: Waiting | None = None  # the job has ended, and Slurm has not said how
        self._restarts = 0  # how often it had been requeued when it was seen to start
        self._unanswered = ""  # the mark of a submission that may have been accepted late
        self._birth: tuple[str, ...] = ()
        self._step: Step | None = None
        self._salloc: subprocess.Popen[str] | None = None
        self._ends = math.inf  # by the monotonic clock
        self._end, self._lag = "", 0.0  # by the controller's, and how far ours has fallen behind it
        self._released = threading.Event()
        self._thread = in_background(self._live)

    def poll(self) -> Waiting | Granted | Ended:
        state = self._state
        return state if isinstance(state, Ended) else self._completing or state

    def confirm(self, renewal: Renew) -> None:
        if not (self._step and isinstance(self.poll(), Granted)):
            return
        if renewal.leaving:
            self._await_controller()
        elif renewal.unreachable and self._step.answering(renewal.unreachable):
            offer = self._step.offers[renewal.unreachable[0]]
            self._state = Ended(
                f"machine {offer.name} answers through Slurm, but not on port {offer.place[1]} of "
                f"{offer.place[0]}, so a firewall is in the way. Name ports that are open, as in "
                f"job={{'ports': '7400-7499'}}, or another 'interface', or run this in a batch job",
                lasting=True,
            )
        elif renewal.diagnose and (ended := self._ending(commands.status_of(self._id))):
            self._state = ended

    def is_wanted(self) -> bool:
        """Idle nodes are charged for, and a site may hide its queue."""
        return self._is_ours

    def idle_cores(self, lacking: int) -> dict[str, tuple[int, int]]:
        """A job cannot grow, and nothing tells how long another would queue."""
        return {}

    def time_left(self) -> float:
        return self._ends - time.monotonic()

    def release(self) -> None:
        self._released.set()
        self._thread.join()

    def _live(self) -> None:
        try:
            ended = self._follow()
            if self._completing:
                ended = self._final_ending(self._completing) or ended
        except Exception as error:  # A driver that was not told would wait for ever.
            ended = Ended(str(error), lasting=True)
        if not isinstance(self._state, Ended):
            self._state = ended
        self._give_back()

    def _follow(self) -> Ended:
        nodes = commands.nodes_of(self._options.get("partition")) if self._is_ours else {}
        script = script_for(self._request, nodes)
        if self._is_ours and (refusal := self._submit(script)):
            return refusal
        self._birth = commands.birth_of(self._id) if self._is_ours else ()
        if not (status := self._queue()):
            return Ended("the mesh was closed")
        if status.state not in _ALIVE:
            return self._ending(status) or Ended(f"Slurm job {self._id} ended before it started")
        self._note_time_left(status)
        self._state = Waiting(f"Slurm job {self._id} is starting", placed=True)
        self._restarts = commands.restarts_of(self._id, patience=None)
        names = commands.ask("scontrol", "show", "hostnames", status.nodes, patience=None).split()
        words = ["own" if self._is_ours else "step", self._request.key.hex()]
        words += [self._options.get(key) or "" for key in ("interface", "ports")]
        words.append(commands.name_of(self._id) if self._is_ours else "")
        step = self._step = Step(self._id, names, script.text, words, self._open_log(script))
        if isinstance(grant := self._await_pilots(step), Ended):
            return grant
        if self._may_get_other_processors(nodes):  # The next job must give the same bits.
            grant = grant._replace(instruction_sets=("x86-64-v3", "x86-64-v2"))
        self._state, unasked = grant, Watchdog(_ASK_LATEST)
        while not (step.has_ended or self._completing or self._released.wait(_ASK_SOONEST)):
            if unasked.expired():  # Its limit may have been changed.
                unasked.feed()
                status = commands.status_of(self._id)
                # A suspension is a pause like any other, so it is for the deadline to judge.
                is_paused = status and status.state == "SUSPENDED"
                if not is_paused and (ended := self._ending(status)):
                    return ended
                self._note_time_left(status)
        return Ended("the mesh was closed") if self._released.is_set() else self._obituary(step)

    def _may_get_other_processors(self, nodes: dict[str, commands.Node]) -> bool:
        """`nodes` are the partition's, if they are known. No answer is not taken for "no"."""
        partition, is_constrained = self._options.get("partition"), "constraint" in self._options
        if not self._is_ours:
            partition, is_constrained = commands.choice_of_nodes(self._id)
            partition = partition or os.environ.get("SLURM_JOB_PARTITION")
        if is_constrained:
            return False
        return len(set((nodes or commands.nodes_of(partition, patience=None)).values())) != 1

    def _submit(self, script: Script) -> Ended | None:
        """Slurm ends a batch job that loses its first node, however many spares it has.

        So a mesh with spares first asks for an allocation with no script, if the site allows that.
        """
        mark = f"skerry-{secrets.token_hex(8)}"  # A comment among the arguments overrules it.
        if self._request.spares and commands.has_one_cluster() and self._allocate(script, mark):
            return None
        options = "--parsable", "--no-requeue", "--output=/dev/null", f"--comment={mark}"
        command = "sbatch", *options, *script.arguments
        text, environment = f"{script.text}# {mark}\n", commands.environment()
        run = partial(subprocess.run, capture_output=True, text=True, env=environment)
        began = time.monotonic()
        while _is_queue_full(sent := run(command, input=text)):
            self._state = Waiting("Slurm's queue is full, so the job will be submitted again")
            if self._released.wait(_pause_since(began)):
                return Ended("the mesh was closed")
        if not sent.returncode and (job := re.search(r"(?m)^(\d+)(?:;(\S+))?", sent.stdout)):
            self._id = job[1]
            commands.use_clusters(job[2])
            return None
        said = _quoted(sent.stderr.splitlines())
        if is_unanswered := any(words in said for words in _NO_ANSWER):
            self._unanswered = mark
        if "contact slurm controller" in said or is_unanswered:
            return Ended(f"Slurm's controller cannot be reached:{said}")
        return Ended(f"Slurm rejected the job:{said}", lasting=True)

    def _allocate(self, script: Script, mark: str) -> bool:
        """The allocation lasts as long as `cat`, which ends when its input closes."""
        self._salloc = subprocess.Popen(
            ["salloc", "--no-bell", f"--comment={mark}", *script.arguments, "cat"],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=commands.environment(),
            preexec_fn=partial(end_with_parent, signal.SIGHUP),
        )
        assert self._salloc.stderr
        for line in self._salloc.stderr:
            if number := re.search(r"job allocation (\d+)", line):
                self._id = number[1]
                return True
        self._salloc = None
        return False

    def _queue(self) -> JobStatus | None:
        """Wait for the job to start. The longer that takes, the less often Slurm is asked."""
        began, pause = time.monotonic(), 0.0
        while not self._released.wait(pause):
            if status := commands.status_of(self._id, patience=None):
                # A site's own prolog may check the nodes' health for minutes. A job that is ended
                # meanwhile keeps that reason.
                is_in_prolog = status.reason == "Prolog" and status.state in _UNENDED
                if status.state not in _QUEUED and not is_in_prolog:
                    return status
                self._state = Waiting(_why_it_waits(self._id, status))
            pause = _pause_since(began)
        return None

    def _open_log(self, script: Script) -> TextIO | None:
        if not (pattern := self._options.get("output")):
            return None
        path = Path(pattern.replace("%j", self._id)).expanduser()
        path.parent.mkdir(parents=True, exist_ok=True)
        log = open(path, "a", opener=_through_own_link_only)  # noqa: SIM115
        print(f"Slurm job {self._id}: {' '.join(script.arguments)}", file=log, flush=True)
        return log

    def _await_pilots(self, step: Step) -> Granted | Ended:
        """A node that says that Python is still starting is waited for, unless a spare will do."""
        request, count = self._request, 0
        memory, quiet = commands.memory_of(self._id), Watchdog(request.patience)
        while missing := [name for name in step.nodes if name not in step.offers]:
            is_quiet, count = quiet.expired(alive=len(missing) != count), len(missing)
            if is_quiet and len(missing) <= request.spares:
                break
            if step.has_ended or len(step.failed) > request.spares:
                return self._obituary(step)
            if len(silent := step.silent(request.patience)) > request.spares:
                if ended := self._ending(commands.status_of(self._id)):  # `srun` may linger.
                    return ended
                reason = (
                    f"machine {', '.join(silent[:4])} of Slurm job {self._id} did not start in "
                    f"{request.patience:g} s: paused, cut off or lost"
                )
                if len(silent) == len(step.nodes):
                    reason += ". If it is sound, a firewall may keep it from the ports of `srun`"
                return Ended(reason + _quoted(step.said), suspects=tuple(silent))
            if self._released.wait(0.02):
                return Ended("the mesh was closed")
        offers = [step.offers[name] for name in step.nodes if name not in missing]
        if memory:
            each, is_per_cpu = USABLE * memory[0], memory[1]
            offers = [o._replace(memory=int(each * (o.cores if is_per_cpu else 1))) for o in offers]
        spares, cores = request.spares - len(missing), [offer.cores for offer in offers]
        # The driver's own job may have lost nodes since it began, and spares take their places.
        while spares and not self._is_ours and not _is_enough(cores, spares, request):
            spares -= 1
        return Granted(tuple(offers), spares, has_driver=not self._is_ours)

    def _note_time_left(self, status: JobStatus | None) -> None:
        """Past the limit Slurm says only that none is left, and the overtime must still count.

        If more seems to be left though the end has not moved, our calendar has been set back.
        """
        if not (status and status.state == "RUNNING"):
            return
        now, left = time.monotonic(), status.time_left
        if left and status.end != self._end:
            self._end, self._ends = status.end, now + min(left - self._lag, status.limit or left)
        self._ends = min(self._ends, now + left)
        if 0 < left < math.inf:
            self._lag = now + left - self._ends

    def _ending(self, status: JobStatus | None) -> Ended | None:
        """How the job ended. If Slurm will not say until its epilog is over, that is noted."""
        deadline = Watchdog(_COMPLETING)
        while status and status.state == "COMPLETING" and not deadline.expired():
            if status.reason in _ENDING_BY_REASON:
                status = status._replace(state=_ENDING_BY_REASON[status.reason])
            elif commands.was_preempted(self._id):
                status = status._replace(state="PREEMPTED")
            elif commands.restarts_of(self._id) > self._restarts:
                # Slurm requeues a job that it could not launch, even with `--no-requeue`.
                status = status._replace(state="REQUEUED")
            else:
                time.sleep(0.2)
                status = commands.status_of(self._id) or status
        if status and (failed := self._failed_prolog(status)):
            return failed
        if status and status.state == "COMPLETING":
            reason = f"Slurm job {self._id} was cancelled or has failed, and is still completing"
            self._completing = Waiting(reason, placed=True)
        if not status or status.state not in _ENDINGS:
            return None
        # Somebody chose to cancel it, so it should not be submitted again unasked.
        lasting, timed_out = status.state == "CANCELLED", status.state == "TIMEOUT"
        return Ended(f"Slurm job {self._id} {_ENDINGS[status.state]}", lasting, timed_out=timed_out)

    def _failed_prolog(self, status: JobStatus) -> Ended | None:
        """If the site's prolog fails on a node, Slurm drains that node and cancels the job."""
        is_starting = self._is_ours and isinstance(self._state, Waiting) and status.nodes
        if not (is_starting and status.state in ("COMPLETING", "CANCELLED")):
            return None
        if not (drained := commands.drained(status.nodes)):
            return None
        reason = f"Slurm drained machine {drained[0]} as job {self._id} started, and ended the job"
        return Ended(f"{reason}. `sinfo -R` says why", suspects=drained)

    def _await_controller(self) -> None:
        """No answer is not taken for "it was not cancelled"."""
        reason = f"Slurm job {self._id} has failed, and the controller has not said how"
        self._completing = self._completing or Waiting(reason, placed=True)

    def _final_ending(self, completing: Waiting) -> Ended | None:
        """Wait for the controller, and the epilog. A job that may have been cancelled is not to be
        replaced unasked."""
        deadline = Watchdog(_EPILOG, blocking=_ASK_LATEST)
        while not (deadline.expired() or self._released.is_set()):
            status = commands.status_of(self._id, _ASK_LATEST)
            if status and status.state != "COMPLETING":
                return self._ending(status)
            self._released.wait(_COMPLETING / 2)
        return Ended(completing.reason, lasting=True)

    def _obituary(self, step: Step) -> Ended:
        if ended := self._ending(status := commands.status_of(self._id)):
            return ended
        if not status:
            self._await_controller()
        if step.failed:
            reason = f"the prologue or Python failed on machine {step.failed[0]}"
            is_everywhere = not step.offers and len(step.failed) == len(step.nodes)
            return Ended(reason + _quoted(step.said), is_everywhere, tuple(step.failed))
        if silent := step.silent(self._request.patience / 4):
            reason = f"Slurm job {self._id} could not be started on machine {silent[0]}"
            return Ended(reason + _quoted(step.said), suspects=tuple(silent))
        return Ended(f"Slurm job {self._id} has ended" + _quoted(step.said))

    def _has_lost_its_number(self) -> bool:
        """A controller that starts without its state gives the numbers out again. A requeue changes
        only a job's time of submission, and its owner can change only the rest."""
        pairs = list(zip(self._birth, commands.birth_of(self._id) if self._birth else ()))
        return bool(pairs) and all(then != now for then, now in pairs)

    def _give_back(self) -> None:
        """A job whose script ends by itself is recorded as completed, and not as cancelled."""
        if self._step:
            self._step.stop()
        for _ in attempts(_LATE_ANSWER, _COMPLETING) if self._unanswered else ():
            comment = self._options.get("comment") or self._unanswered
            if number := commands.marked_job(self._unanswered, comment):
                self._id = number
                break
        if not (self._is_ours and self._id) or self._has_lost_its_number():
            return
        if self._step and self._step.offers:
            if self._salloc:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self._salloc.communicate(timeout=_COMPLETING)
            else:
                commands.ask("scancel", "--batch", "--signal=HUP", self._id)
            for _ in attempts(_COMPLETING, _ASK_SOONEST):
                if (status := commands.status_of(self._id)) and status.state not in _UNENDED:
                    return
        commands.ask("scancel", "--quiet", self._id, patience=None)


def _through_own_link_only(path: str, flags: int) -> int:
    """In a group's folder, a colleague can guess a job's number, and link its log to our files."""
    if not os.path.islink(path):
        return os.open(path, flags | os.O_NOFOLLOW, 0o666)
    if os.lstat(path).st_uid not in (0, _NOBODY, os.geteuid()):
        raise PermissionError(f"{path} is another person's link. Give the job another 'output'")
    return os.open(path, flags, 0o666)


def _pause_since(began: float) -> float:
    return min(max(_ASK_SOONEST, (time.monotonic() - began) / 10), _ASK_LATEST)


def _is_queue_full(sent: subprocess.CompletedProcess[str]) -> bool:
    """Only sbatch's last line counts, since it also reports the tries that it makes by itself."""
    last = sent.stderr.strip().rpartition("\n")[2]
    full = "Resource temporarily unavailable", "Unable to create job record"
    return bool(sent.returncode) and any(words in last for words in full)


def _why_it_waits(job: str, status: JobStatus) -> str:
    text = f"Slurm job {job} is {status.state.lower()}"
    text += f" ({status.reason})" * (status.reason != "None")
    text += f": {_REASONS[status.reason]}" if status.reason in _REASONS else ""
    # An estimate that has passed is moved on at every look, and would only fill the log.
    soon = time.strftime("%Y-%m-%dT%H:%M", time.localtime(time.time() + 60))
    is_later = status.start[:1].isdigit() and status.start[:16] > soon
    return text + f". Slurm expects it to start at {status.start[:16]}" * is_later


def _quoted(lines: Iterable[str]) -> str:
    return "".join(f"\n  {line}" for line in list(lines))


def main() -> None:
    holder.serve_process(SlurmJob)
