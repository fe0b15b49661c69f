"""One machine's share of an MPI job's launcher, with no ssh and with no workers of its own.

`mpiexec` believes that it logs in to each machine and starts ranks there. What it is given for ssh
only writes down the command, and what it starts as a rank only writes down its environment and
waits. A worker that takes over that environment is then, to MPI, that rank.
"""

import contextlib
import importlib.util
import ipaddress
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from skerry.errors import MeshError, misuse
from skerry.net.connections import listen
from skerry.system.linux import interfaces
from skerry.system.watchdog import Watchdog

_AGENT = 'to="${0%/*}/$1"; shift; printf %s "$*" >"$to.part" && mv "$to.part" "$to.command"'
_PLACEHOLDER = (
    'to="$SKERRY_MPI_FOLDER/$PMIX_RANK"; env -0 >"$to.part" && mv "$to.part" "$to.env" '
    '&& exec cat "$SKERRY_MPI_FOLDER/alive"'
)
# The inputs of these two close when the worker ends, however that happens. They are apart because
# a launcher that aborts may kill its guard, and may be writing to the folder until it is killed.
_GUARD = '{ (eval "$1"); echo $? >"$0/ended"; } </dev/null & read _; kill -KILL 0'
_SWEEPER = 'read _; for s in 0.05 0.2 1 5; do rm -rf "$0"; sleep $s; [ -e "$0" ] || exit; done'
# A daemon must stay our child, and its machine's interface need not be named as the launcher's is.
_UNWANTED = re.compile(r'--daemonize|--prtemca "?prte_if_include"? \S+')
_TRIES = 4  # a launcher that fails may end before it has printed why
_INSTALL = 'transport="mpi" needs mpi4py and an MPI on every machine: pip install "skerry[mpi]"'


def find_mpiexec() -> str:
    """The one installed beside this Python, or else the site's. mpi4py looks in the same order."""
    places = os.pathsep.join([os.path.dirname(sys.executable), os.environ.get("PATH", "")])
    mpiexec = shutil.which("mpiexec", path=places)
    if not mpiexec or not importlib.util.find_spec("mpi4py"):
        raise misuse(_INSTALL)
    about = subprocess.run([mpiexec, "--version"], capture_output=True, text=True, timeout=20)
    if "Open MPI" not in about.stdout:
        raise misuse(f'transport="mpi" can start Open MPI 5 or later, which {mpiexec} is not')
    return mpiexec


def is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback


def interface_of(address: str) -> str:
    """The name of the network interface that has this address, or else the address as a network."""
    return next((name for name, its in interfaces().items() if its == address), f"{address}/32")


@contextlib.contextmanager
def _on_one_core() -> Iterator[None]:
    """There, the launcher's thread that prints errors did not lose its race with the exit."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


class Runtime:
    """It lasts as long as the process that made it."""

    def __init__(self, address: str, ports: range | None, patience: float) -> None:
        os.environ.setdefault("HOME", os.path.expanduser("~"))  # Open MPI will not start without it
        self._mpiexec, self._ports, self._patience = find_mpiexec(), ports, patience
        memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
        self.folder = Path(tempfile.mkdtemp(prefix="skerry-mpi-", dir=memory))
        self._guards: list[subprocess.Popen[bytes]] = []
        self._start(_SWEEPER, "", os.environ | {"SKERRY_MPI_FOLDER": str(self.folder)})
        os.mkfifo(self.folder / "alive")
        os.open(self.folder / "alive", os.O_RDWR)  # placeholders end when this closes
        self._environment = {
            "OMPI_ALLOW_RUN_AS_ROOT": "1",
            "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
            "PRTE_MCA_oob_tcp_disable_ipv6_family": "1",
        }
        if not is_loopback(address):  # which the launcher will not be confined to
            self._environment["PRTE_MCA_prte_if_include"] = interface_of(address)

    def launch(self, counts: Sequence[int], on_wait: Callable[[], None]) -> list[str]:
        """Start a job with so many ranks on each computer. Returns what each is to `join` with."""
        start = [
            *(self._mpiexec, "--map-by", "slot:oversubscribe", "--bind-to", "none"),
            *("--prtemca", "plm", "ssh", "--prtemca", "ras", "^slurm,pbs,lsf,gridengine"),
            *("--prtemca", "plm_ssh_agent", f"sh {self.folder}/agent"),
            *("--prtemca", "plm_ssh_no_tree_spawn", "1"),
            *("--prtemca", "plm_ssh_pass_environ_mca_params", "0"),
        ]
        ranks = ["-n", str(sum(counts)), "-wdir", "/", "/bin/sh", "-c", _PLACEHOLDER]
        if len(counts) == 1:
            return [shlex.join([*start, *ranks])]  # the launcher is its own daemon
        names = [f"skerry-machine-{k}" for k in range(len(counts))]
        (self.folder / "agent").write_text(_AGENT)
        hosts = ",".join(f"{name}:{count}" for name, count in zip(names, counts))
        launcher = shlex.join([*start, "--host", hosts, *ranks])
        commands = self._run(launcher, [f"{name}.command" for name in names], on_wait)
        return [_UNWANTED.sub("", command.decode()) for command in commands]

    def join(self, command: str, ranks: Sequence[int], on_wait: Callable[[], None]) -> list[bytes]:
        """Start this machine's daemon. Returns what `env -0` prints for each of `ranks`."""
        return self._run(command, [f"{rank}.env" for rank in ranks], on_wait)

    def _run(self, command: str, names: Sequence[str], on_wait: Callable[[], None]) -> list[bytes]:
        """Start a command, and return the files that it is expected to write."""
        ended, watchdog = self.folder / "ended", Watchdog(self._patience)
        for attempt in range(_TRIES):
            ended.unlink(missing_ok=True)
            with _on_one_core() if attempt else contextlib.nullcontext():
                self._start(_GUARD, command, self._environment | os.environ | self._new_settings())
            left = [self.folder / name for name in names]
            while not ended.exists() and not watchdog.expired():
                if not (left := [path for path in left if not path.exists()]):
                    return [(self.folder / name).read_bytes() for name in names]
                on_wait()
                time.sleep(0.005)
            time.sleep(0.1)  # for its last words
            said = (self.folder / "log").read_text(errors="replace")[-2000:].strip("-\n ")
            if said or not ended.exists():
                break
        how = f"within {self._patience:.0f} s"
        if ended.exists():
            how = f"and ended with code {ended.read_text().strip()}"
        raise MeshError(f"{self._mpiexec} did not start the job {how}. {said or 'It said nothing'}")

    def _new_settings(self) -> dict[str, str]:
        settings = {"TMPDIR": str(self.folder), "SKERRY_MPI_FOLDER": str(self.folder)}
        if self._ports:  # given a range, the launcher would take every port in it
            with listen("", self._ports) as free:
                settings["PRTE_MCA_oob_tcp_dynamic_ipv4_ports"] = str(free.getsockname()[1])
        return settings

    def _start(self, script: str, command: str, environment: Mapping[str, str]) -> None:
        with open(self.folder / "log", "ab") as log:
            guard = subprocess.Popen(
                ["/bin/sh", "-c", script, self.folder, command],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=environment,
                cwd=None if os.path.exists(os.readlink("/proc/self/cwd")) else "/",
                start_new_session=True,
            )
        self._guards.append(guard)
