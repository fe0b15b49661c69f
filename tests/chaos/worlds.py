"""Machines for a lane to break. It runs in namespaces of its own, which take everything with it."""

import contextlib
import itertools
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

from skerry.io.store.standalone import PORT
from tests.chaos.checker import History
from tests.chaos.record import Event, Reader
from tests.support import lab, network, slurm
from tests.support.clusters import family, has, wait_for
from tests.support.processes import is_alive

_CLI = sys.executable, "-m", "skerry"
_CORES = 6  # so that three machines can hold every mesh
_ROOM = f"--cores={_CORES}", "--memory=12GiB"
GRACE = 20  # seconds from a notice until its node ends
_S3_PORT = 5000
# One request at a time, since moto checks a write's condition and makes the write in two steps.
_S3_SERVER = f"""
import io, logging, threading, moto.server as moto, werkzeug.serving
logging.disable(logging.INFO)
app, lock = moto.create_backend_app("s3"), threading.Lock()
def alone(request, respond):
    body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    with lock:
        return app(request | {{"wsgi.input": io.BytesIO(body)}}, respond)
app.test_client().put("/ocean")
server = werkzeug.serving.make_server("127.0.0.1", {_S3_PORT}, alone, threaded=True)
print(flush=True)
server.serve_forever()
"""


class Disk:
    """A small file system of its own. The machine reaches it by a link, which can be moved."""

    def __init__(self, mount: Path, link: Path, size: str) -> None:
        self.mount, self.link, self._numbers = mount, link, itertools.count()
        mount.mkdir(parents=True)
        image = mount.with_suffix(".image")
        make = f"truncate -s {size} {image} && mkfs.ext4 -qm0 -i 8192 {image}"
        done = subprocess.run(
            f"{make} && mount -o loop,discard {image} {mount}", shell=True, capture_output=True
        )
        image.unlink(missing_ok=True)
        self.can_freeze = not done.returncode  # only root may mount an image
        if done.returncode:
            subprocess.run(["mount", "-t", "tmpfs", f"-osize={size}", "x", mount], check=True)
        self.old: Path | None = None
        self.become(self.blank())

    def blank(self) -> Path:
        (folder := self.mount / str(next(self._numbers))).mkdir()
        return folder

    def remember(self) -> None:
        if self.old:
            shutil.rmtree(self.old)
        self.old = self.blank()
        subprocess.run(["cp", "-a", f"{self.link}/.", self.old], capture_output=True)

    def become(self, folder: Path) -> None:
        before = self.link.resolve()
        (staged_write := self.link.with_name("draft")).symlink_to(folder)
        staged_write.replace(self.link)
        if before != self.link:
            shutil.rmtree(before, ignore_errors=True)


class World:
    """Drivers with local meshes, on stand-in machines that share one store."""

    machines = 3
    shapes = (2, 2), (2, 3), (3, 1)
    is_cluster = False
    disk_size = "160M"
    upgrade_from = ""  # If this names a release's src folder, that release makes the first saves.

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.reader = folder, Reader(folder)
        (store := folder / "store").mkdir()
        self.disks = [
            Disk(folder / "disks" / str(k), store / f"machine-{k}", self.disk_size)
            for k in range(self.machines)
        ]
        self.mesh: dict[str, Any] = {"machines": self.machines, "store": str(store)}
        self.store_words = [str(store)]
        self.drivers: dict[str, subprocess.Popen[bytes]] = {}
        self._commands: dict[str, list[str]] = {}
        network.prepare()
        if not self.is_cluster:  # or the next mesh would take the very ports that are cut
            os.environ.update(OMPI_MCA_btl_tcp_port_min_v4="0")

    def add_driver(self, name: str, mesh: dict[str, Any], *words: str) -> None:
        command = [sys.executable, "-m", "tests.chaos.driver", str(self.folder), name, *words]
        command += [f"--mesh={json.dumps(self.mesh | mesh)}", f"--files={self.folder}/files"]
        if not self._commands:
            self._begin_store(command)
        self._commands[name] = command
        self.start_driver(name)

    def _begin_store(self, driver: list[str]) -> None:
        if self.upgrade_from and not self.is_cluster:
            earlier = os.environ | {"PYTHONPATH": f"{self.upgrade_from}:{os.environ['PYTHONPATH']}"}
            subprocess.run([*driver, "--only-save"], env=earlier, check=True)
        else:
            subprocess.run([*_CLI, "store", "init", *self.store_words], check=True)

    def start_driver(self, name: str) -> None:
        self.drivers[name] = subprocess.Popen(self._commands[name])

    def workers(self, driver: str, machine: int | None = None) -> list[psutil.Process]:
        events = reversed(self.reader.events())
        last = next(e for e in events if e["kind"] == "workers" and e["driver"] == driver)
        found = []
        for pid, name in last["workers"]:
            with contextlib.suppress(psutil.NoSuchProcess):
                is_there = machine is None or str(name).removeprefix("machine-") == str(machine)
                if is_there and is_alive(pid):
                    found.append(psutil.Process(pid))
        return found

    def last(self, driver: str) -> Event:
        return next(e for e in reversed(self.reader.events()) if e.get("driver") == driver)

    def processes(self, machine: int) -> list[psutil.Process]:
        found = {worker for name in self.drivers for worker in self.workers(name, machine)}
        for worker in list(found):
            with contextlib.suppress(psutil.NoSuchProcess):
                if (host := worker.parent()) and host.pid != 1:
                    found.add(host)
        return list(found)

    def disk_servers(self) -> list[psutil.Process]:
        """Nothing outside tells which stand-in disk a server has."""
        own = (p for driver in self.drivers.values() for p in family(driver))
        return [p for p in own if runs(p, "disks.server")]

    def cut(self, machine: int, directions: tuple[str, ...]) -> list[Any]:
        """Drop what the machine's sockets send ("out"), or are sent ("in"). Says which."""
        ports = set()
        for process in self.processes(machine):
            with contextlib.suppress(psutil.NoSuchProcess):
                ports |= {link.laddr.port for link in process.net_connections("tcp")}
        ends = [{"out": "sport", "in": "dport"}[direction] for direction in directions]
        rules = (f"rule add pref 10 {end} {port} lookup 9\n" for end in ends for port in ports)
        network.ip("".join(rules))
        return list(ports)

    def inside(self, machine: int) -> Sequence[str]:
        """The words that run a command in a machine's network."""
        return ()

    def cut_workers(self, driver: str, first: int, second: int) -> list[Any]:
        """Drop what one mesh's workers send from one machine to another, and nothing else."""

        def links(machine: int) -> set[tuple[str, ...]]:
            words = *self.inside(machine), "ss", "-Htnp", "state", "established"
            lines = subprocess.check_output(words, text=True).splitlines()
            marks = [f"pid={worker.pid}," for worker in self.workers(driver, machine)]
            return {tuple(x.split()[2:4]) for x in lines if any(mark in x for mark in marks)}

        shared = links(first) & {link[::-1] for link in links(second)}
        ports = [[end.rpartition(":")[2] for end in link] for link in shared]
        for near, far in ports:
            network.drop(f"sport {near} dport {far}", self.inside(first))
        return ports

    def heal(self) -> None:
        network.heal()

    def store_outlives(self, machine: int) -> bool:
        """Whether no load may be refused when it dies. Here every disk's server dies with it."""
        return False

    def must_queue(self, driver: str, lost: int) -> bool:
        return False

    def start(self, machine: int) -> None:
        """The next mesh starts a stand-in machine by itself."""

    def wait_until_whole(self) -> None:
        pass


class Spilling(World):
    """The same, with large arrays. The driver with least memory has a disk of its own for them."""

    disk_size = "2G"

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        self.spill = Disk(folder / "disks" / "spill", folder / "scratch", "6G")

    def add_driver(self, name: str, mesh: dict[str, Any], *words: str) -> None:
        more = {"spill": str(self.spill.link)} if name == "spill" else {"memory_limit": 48 * 2**20}
        super().add_driver(name, mesh | more, "--large", *words)


class Resuming(World):
    """The same, but each mesh has a name."""

    def add_driver(self, name: str, mesh: dict[str, Any], *words: str) -> None:
        super().add_driver(name, mesh | {"resume": name}, *words)


class Bucket(World):
    """The same, but the store is in S3."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        self.disks = []
        self.server = subprocess.Popen([sys.executable, "-c", _S3_SERVER], stdout=subprocess.PIPE)
        self.server.stdout.readline()
        os.environ |= dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), "test")
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{_S3_PORT}"
        self.mesh["store"] = "s3://ocean/chaos"
        self.store_words = [self.mesh["store"]]

    def cut_server(self, end: str) -> None:
        network.drop(f"{end} {_S3_PORT}")


class Cluster(World):
    """`skerry node` in network namespaces. The first two machines may be the head."""

    machines = 4
    shapes = (2, 2), (2, 3), (1, 3)
    is_cluster = True
    daemons: tuple[str, ...] = "gcs_server", "raylet", "node.run_"

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        os.environ["SKERRY_SECRET_FILE"] = str(folder / "secret")
        self._hosts = stack.enter_context(network.machines(self.machines))
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        self._configure()
        for machine in range(self.machines):
            self.start(machine)
        self.wait_until_whole()

    def _configure(self) -> None:
        self._heads = ",".join(address for address, _ in self._hosts[:2])
        self.mesh = {"cluster": self._heads, "machines": 3}
        self.store_words = ["--cluster", self._heads]

    def start(self, machine: int) -> None:
        words = f"--head={self._heads}", f"--data={self.disks[machine].link}", f"--name={machine}"
        self._nodes[machine] = self._on(machine, *_CLI, "node", *words, *_ROOM, f"--grace={GRACE}")

    def inside(self, machine: int) -> Sequence[str]:
        return self._hosts[machine][1]

    def address(self, machine: int) -> str:
        return self._hosts[machine][0]

    def _on(self, machine: int, *command: str) -> subprocess.Popen[bytes]:
        named = "unshare", "-u", "sh", "-c", f'hostname machine-{machine}; exec "$@"', "sh"
        return subprocess.Popen([*self._hosts[machine][1], *named, *command])

    def processes(self, machine: int) -> list[psutil.Process]:
        return family(self._nodes[machine])

    def disk_servers(self) -> list[psutil.Process]:
        return [p for k in self._nodes for p in self.processes(k) if runs(p, "run_disk")]

    def cut(self, machine: int, directions: tuple[str, ...]) -> list[Any]:
        address, inside = self._hosts[machine]
        others = [own for own in (*self._hosts, ("10.9.0.254", ())) if own[0] != address]
        for other, theirs in others:
            if "out" in directions:
                network.drop(f"to {other}", inside)
            if "in" in directions:
                network.drop(f"to {address}", theirs)
        return [address]

    def store_outlives(self, machine: int) -> bool:
        return machine >= 2  # with no head, the disks cannot be found

    def must_queue(self, driver: str, lost: int) -> bool:
        """Only a recovery makes do with fewer machines. So with one lost, and another filled by
        the meshes that have recovered, a mesh that starts or resumes has to wait."""
        call = [x for x in History(self.reader.events()).calls if x.begin["driver"] == driver][-1]
        waits = self.last(driver).get("message", "").startswith("waiting for a mesh")
        left = set(range(self.machines)) - {lost}
        free = (_CORES - sum(len(self.workers(x, k)) for x in self.drivers) for k in left)
        return waits and not call.noticed and sum(n >= 2 for n in free) < self.mesh["machines"]

    def head(self) -> int:
        host = wait_for(self._heads, lambda status: status.machines).head.partition(":")[0]
        return [address for address, _ in self._hosts].index(host)

    def cut_pair(self, a: int, b: int) -> None:
        network.drop(f"to {self._hosts[b][0]}", self._hosts[a][1])

    def cut_drivers(self) -> None:
        for address, inside in self._hosts:
            network.drop(f"to {address}")
            network.drop("to 10.9.0.254", inside)

    def heal(self) -> None:
        for inside in ((), *(inside for _, inside in self._hosts)):
            network.heal(inside)

    def wait_until_whole(self) -> None:
        wait_for(self._heads, has(*map(str, range(self.machines))))


class WithSpares(Cluster):
    def _configure(self) -> None:
        super()._configure()
        self.mesh["spares"] = 1


class Elastic(Cluster):
    """Meshes make do with the cores that there are, are scaled, and have no spare."""

    shapes = (2, 2), (2, 3), (3, 3)

    def _configure(self) -> None:
        super()._configure()
        self.mesh["min_cores"] = 2


class Slurm(Cluster):
    """A real Slurm, whose controller is beside the drivers, and `skerry store serve` on each node.

    The drivers are the store's guests. A node restarts its own daemons, as systemd would.
    """

    daemons = "slurmd -D", "slurmstepd", "store serve"
    _AGAIN = "sh", "-c", 'while :; do eval "$COMMAND"; sleep 1; done'

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.has_users = Path("/proc/self/uid_map").read_text().split()[2] != "1"
        if self.has_users:
            lab.share_python(folder.parent)
        super().__init__(folder, stack)

    def _configure(self) -> None:
        (folder := self.folder / "slurm").mkdir()
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
        os.environ["PATH"] += ":/usr/sbin"
        places = {f"machine-{k}": address for k, (address, _) in enumerate(self._hosts)}
        nodes = (f"NodeName={k} NodeAddr={x} CPUs=6 RealMemory=16000\n" for k, x in places.items())
        controller = f"{socket.gethostname().partition('.')[0]}(10.9.0.254)"
        config = slurm.CONFIG.format(controller=controller, folder=folder)
        (folder / "slurm.conf").write_text(f"{config}ReturnToService=2\n{''.join(nodes)}")
        subprocess.Popen(slurm.munge_command(folder))
        slurm.until((folder / "munge.socket").exists)
        subprocess.Popen(["slurmctld", "-D"])

        (secret := self.folder / "secret").touch(0o600)
        secret.write_text(secrets.token_hex(32))
        self._disks = ",".join(f"{name}={address}" for name, address in places.items())
        self.store_words = [f"disks://{self._disks}"]
        self.mesh = {"cluster": "slurm", "machines": 3, "store": self.store_words[0]}
        self._guest = self.folder / "credentials"
        self._guest.touch(0o600)
        self._guest.write_bytes(subprocess.check_output([*_CLI, "store", "admit", "ann"]))

    def store_outlives(self, machine: int) -> bool:
        return True

    def start_driver(self, name: str) -> None:
        guest = os.environ | {"SKERRY_STORE_CREDENTIALS": str(self._guest)}
        guest |= {"SBATCH_TIMELIMIT": "1"} if name == "recover" else {}  # so it moves on often
        self.drivers[name] = subprocess.Popen([*self._commands[name], "--near=10.9.0.1"], env=guest)

    def start(self, machine: int) -> None:
        name, data = f"machine-{machine}", self.disks[machine].link
        serve = f"{' '.join(_CLI)} store serve --disks={self._disks} --name={name} --data={data}"
        for command in serve, f"slurmd -D -N {name}":
            os.environ["COMMAND"] = command  # on the shell's own line, it would pass for the daemon
            self._on(machine, *self._AGAIN)

    def processes(self, machine: int) -> list[psutil.Process]:
        """Slurm's steps leave their parents, so a machine's processes are told by their network."""
        holder, found = int(self._hosts[machine][1][-1].removeprefix("-t")), []
        for process in psutil.process_iter():
            with contextlib.suppress(OSError):
                if os.path.samefile(f"/proc/{process.pid}/ns/net", f"/proc/{holder}/ns/net"):
                    found += [process] * (process.pid != holder)
        return found

    def disk_servers(self) -> list[psutil.Process]:
        return [p for p in psutil.process_iter() if runs(p, "store serve")]

    def wait_until_whole(self) -> None:
        def is_whole() -> bool:
            states = subprocess.run(["sinfo", "-hN", "-pall", "-o%t"], capture_output=True).stdout
            ready = [state for state in states.split() if state in (b"idle", b"mix", b"alloc")]
            with contextlib.suppress(OSError):
                for address, _ in self._hosts:
                    socket.create_connection((address, PORT), 1).close()
                return len(ready) == self.machines
            return False

        slurm.until(is_whole, 120)


def until(condition: Callable[[], object], seconds: float, pause: float = 0.1) -> bool:
    give_up = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < give_up:
        time.sleep(pause)
    return bool(met)


def runs(process: psutil.Process, text: str) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return text in " ".join(process.cmdline())
    return False
