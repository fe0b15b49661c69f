"""A real Slurm in a `Lab`: a controller on the login machine, and a slurmd on each other."""

import contextlib
import os
import secrets
import subprocess
import time
from pathlib import Path

import psutil

from tests.support.lab import ALICE, BOB, LOGIN, Lab, script

NODES, CORES, MEMORY = ("n1", "n2", "n3"), 2, 2000  # in MiB
CONFIG = """\
ClusterName=test
SlurmctldHost={controller}
SlurmUser=root
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
SlurmdParameters=config_overrides
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
EnforcePartLimits=ALL
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES MaxTime=60
PartitionName=urgent Nodes=ALL PriorityTier=2
PartitionName=own Nodes=ALL Hidden=YES
"""
BATCH_ONLY = """
function slurm_job_submit(job, partitions, uid)
    return (job.script == nil or job.script == "") and slurm.ERROR or slurm.SUCCESS
end
function slurm_job_modify(job, record, partitions, uid) return slurm.SUCCESS end
"""


def until(condition, patience=90):
    give_up = time.monotonic() + patience
    while not (found := condition()):
        assert time.monotonic() < give_up, "Slurm did not reach that state"
        time.sleep(0.1)
    return found


def munge_command(folder):
    """Makes a key for Slurm's authentication service, and says how to start that."""
    (folder / "munge.key").touch(0o600)
    (folder / "munge.key").write_bytes(secrets.token_bytes(128))
    files = (f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed", "log"))
    return "munged", "-F", "--force", f"--socket={folder}/munge.socket", *files


class Slurm:
    def __init__(self, batch_only=False, prolog=None, topology=None):
        self.lab, folder = Lab(nodes=False), Path("slurm").absolute()
        folder.mkdir()
        _add_users(folder)
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
        os.environ["PATH"] += ":/usr/sbin"
        nodes = (
            f"NodeName={name} NodeAddr=10.88.0.{k} CPUs={CORES} RealMemory={MEMORY}\n"
            for k, name in enumerate(NODES, 1)
        )
        config = CONFIG.format(controller=f"n{LOGIN}(10.88.0.{LOGIN})", folder=folder)
        if prolog:
            (folder / "prolog").write_text(f"#!/bin/sh\n{prolog}\n")
            (folder / "prolog").chmod(0o755)
            config += f"Prolog={folder}/prolog\nPrologFlags=Alloc\n"
        if topology:
            (folder / "topology.conf").write_text(topology)
            config += "TopologyPlugin=topology/tree\n"
        if batch_only:
            (folder / "job_submit.lua").write_text(BATCH_ONLY)
            config += "JobSubmitPlugins=lua\n"
        (folder / "slurm.conf").write_text(config + "".join(nodes))
        self._start(LOGIN, *munge_command(folder))
        until((folder / "munge.socket").exists)
        self.start_controller()
        self.daemons = {x: self._start(k, "slurmd", "-D", "-N", x) for k, x in enumerate(NODES, 1)}
        until(lambda: self.ask("sinfo", "-hN", "-pall", "-o%t").split() == ["idle"] * len(NODES))

    def start_controller(self):
        self.controller = self._start(LOGIN, "slurmctld", "-D")

    def ask(self, *words):
        """Run one of Slurm's commands as root."""
        return self._start(LOGIN, *words, stdout=subprocess.PIPE).communicate()[0].strip()

    def jobs(self, states="PENDING,RUNNING,COMPLETING"):
        """Each job's id, user and state, oldest first."""
        said = self.ask("squeue", "-h", f"--states={states}", "--sort=i", "-o%i %u %T")
        return [line.split() for line in said.splitlines()]

    def processes(self, node=None):
        """Whatever Slurm has started for a job, on that node or on any."""
        found = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if (own := process.environ().get("SLURMD_NODENAME")) and node in (None, own):
                    found.append(process)
        return found

    def wait_until_idle(self):
        until(lambda: not self.jobs() and not self.processes())

    def _start(self, machine, *words, **options):
        command = [*self.lab.inside(machine), *words]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, text=True, **options)


class Notebook:
    """A person's Python on the login machine, which runs one cell at a time."""

    _LOOP = """
        cells = {"sk": sk, "np": np, "os": os, "sys": sys, "time": time}
        for line in sys.stdin:
            try:
                exec(eval(line), cells)
            except (Exception, KeyboardInterrupt) as error:
                print(f"{type(error).__name__}: {error}")
            print("done.")
    """

    def __init__(self, slurm, user=ALICE):
        self.process = slurm.lab.start(user, script(self._LOOP))

    def begin(self, cell):
        print(repr(cell), file=self.process.stdin, flush=True)

    def line(self):
        print(line := self.process.stdout.readline(), end="")
        assert line, "the notebook has ended"
        return line.strip()

    def finish(self):
        return "\n".join(iter(self.line, "done."))

    def __call__(self, cell):
        """All that the cell prints, logs or raises."""
        self.begin(cell)
        return self.finish()


def _add_users(folder):
    """Slurm wants a name for each. The lab has its own mounts, so only it sees these."""
    for file, rest in ("passwd", ":{0}::/:/bin/sh"), ("group", ":"):
        people = {"alice": ALICE, "bob": BOB}.items()
        added = "".join(f"{name}:x:{uid}{rest.format(uid)}\n" for name, uid in people)
        (folder / file).write_text(Path("/etc", file).read_text() + added)
        subprocess.run(["mount", "--bind", folder / file, f"/etc/{file}"], check=True)
