"""A real Slurm of several nodes on this computer, with all its files in one folder.

`make deploy` runs it in a network namespace that has only loopback, so its ports are its own.
"""

import contextlib
import os
import secrets
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil

NODES, CORES = ("n1", "n2", "n3"), 2
CONFIG = """\
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
MessageTimeout=60
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
"""


def until(condition, patience=180):
    give_up = time.monotonic() + patience
    while not (found := condition()):
        assert time.monotonic() < give_up, "Slurm did not reach that state"
        time.sleep(0.2)
    return found


class Slurm:
    def __init__(self, folder: Path):
        self.folder, self.daemons = folder, []
        self.env = os.environ | {
            "SLURM_CONF": str(folder / "slurm.conf"),
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin",
            "SKERRY_SECRET_FILE": str(folder / "secret"),
            "TMPDIR": str(folder),  # for what a killed node leaves
            "SKERRY_PORT_STEP": "1000",
        }

    def start(self):
        folder, host = self.folder, socket.gethostname().partition(".")[0]
        nodes = (
            f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={6820 + k} CPUs={CORES}\n"
            for k, name in enumerate(NODES)
        )
        (folder / "slurm.conf").write_text(CONFIG.format(host=host, folder=folder) + "".join(nodes))
        (folder / "munge.key").touch(0o600)
        (folder / "munge.key").write_bytes(secrets.token_bytes(128))
        files = (f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed", "log"))
        self._daemon("munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files)
        until((folder / "munge.socket").exists)
        self._daemon("slurmctld", "-D")
        for name in NODES:
            self._daemon("slurmd", "-D", "-N", name)
        until(lambda: self.ask("sinfo", "-hN", "-o%t").split() == ["idle"] * len(NODES))

    def stop(self):
        self.ask("scancel", "--partition=all")
        with contextlib.suppress(AssertionError):
            until(lambda: not self.ask("squeue", "-h"), patience=60)
        for daemon in reversed(self.daemons):
            daemon.terminate()
            try:
                daemon.wait(30)
            except subprocess.TimeoutExpired:
                daemon.kill()

    def ask(self, *words, **env):
        done = subprocess.run(words, env=self.env | env, stdout=subprocess.PIPE, text=True)
        return done.stdout.strip()

    def finish(self, job):
        """Wait for the job, and give its state."""
        until(lambda: not self.ask("squeue", "-h"))
        return self.ask("squeue", "-h", "--states=all", f"--jobs={job}", "-o%T")

    def processes(self, job):
        """Whatever was started under this job, by the name of its node."""
        found = {}
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                env = process.environ()
                if (env.get("SLURM_CONF"), env.get("SLURM_JOB_ID")) == (
                    self.env["SLURM_CONF"],
                    job,
                ):
                    found.setdefault(env.get("SLURMD_NODENAME"), []).append(process)
        return found

    def _daemon(self, *words):
        self.daemons.append(subprocess.Popen(words, env=self.env, stdin=subprocess.DEVNULL))
