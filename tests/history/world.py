"""Machines, disks and drivers. Each world runs in namespaces that take everything with them."""

import contextlib
import glob
import itertools
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import psutil

from tests.history.record import Record, read

SKERRY = sys.executable, "-m", "skerry"
DRIVERS = "10.7.0.100"
LONG = 36  # seconds: long enough to see whether the error comes within 30
ROLES = {
    "raise": {"on_failure": "raise"},
    "recover": {"on_failure": "recover"},
    "tight": {"on_failure": "raise", "memory_limit": "5 MiB"},
    "analyst": {"on_failure": "raise", "memory_limit": "8 MiB"},
    "recovering_analyst": {"on_failure": "recover"},
    "modeller": {"on_failure": "recover"},
    "sharer": {"on_failure": "raise"},
    "borrower": {"on_failure": "raise", "machines": 1},
    "resumer": {"on_failure": "raise"},
    "recovering_resumer": {"on_failure": "recover"},
    "tenant": {"on_failure": "recover", "min_cores": 3},
    "purist": {"on_failure": "recover", "pure": True},
    "librarian": {"on_failure": "recover"},
    "pure_resumer": {"on_failure": "raise", "pure": True},
    "writer": {"on_failure": "recover", "pure": True, "memory_limit": "60 MiB"},
}
PROGRAMS = dict.fromkeys(("analyst", "recovering_analyst"), "analyst")  # The rest are clients.
PROGRAMS |= dict.fromkeys(("modeller", "sharer", "borrower"), "modeller")
PROGRAMS |= dict.fromkeys(("resumer", "recovering_resumer"), "resumer")
PROGRAMS |= dict.fromkeys(("pure_resumer", "writer"), "scripts")
PROGRAMS |= {"tenant": "tenant", "purist": "tenant", "librarian": "librarian"}
NODES_WANTED = "nodes-wanted"  # A file that is there from a tenant's wish until its nodes are back.
SLURM = """\
ClusterName=history
SlurmctldHost={host}(10.7.0.1)
SlurmUser=root
AuthInfo=socket=/dev/shm/munge
StateSaveLocation={top}/state
SlurmdSpoolDir=/dev/shm/spool
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
SlurmdParameters=config_overrides
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
NodeName=n0 NodeAddr=10.7.0.1 CPUs=64 RealMemory=64000
"""
# The imitation of S3 takes one request at a time, or its conditional writes would not be atomic.
S3 = """
import io, logging, threading, moto.server, werkzeug.serving
logging.disable(logging.INFO)
bucket, turn = moto.server.create_backend_app("s3"), threading.Lock()
bucket.test_client().put("/ocean")
def serve(request, respond):
    body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    with turn:
        return bucket({**request, "wsgi.input": io.BytesIO(body)}, respond)
werkzeug.serving.run_simple("127.0.0.1", 9000, serve, threaded=True)
"""


def shell(command, inside=()):
    subprocess.run([*inside, "sh", "-ec", command], check=True)


def send(processes, number):
    """psutil checks that each number is still the same process's."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def family(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return [top := psutil.Process(pid), *top.children(recursive=True)]
    return []


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def until(condition, seconds):
    give_up = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < give_up:
        time.sleep(0.02)
    return met


class Folder:
    """Local meshes on stand-in machines, which share one folder as their store."""

    machines, has_network, hosts_workers = 0, False, False  # of the machines that have disks
    faults = ()  # If there are any, its machines meet only these.
    shapes, roles = [[2, 2], [1, 3], [3, 1], [2, 3]], tuple(ROLES)[:5]  # of meshes, and drivers
    racks = thrice = ()  # each rack's machines; and how the names begin that have three copies
    paths = ()  # of recovery, which a run must reach
    bucket = None  # If there is one, the analysts' Zarr stores are in it.
    has_disks = True  # False if the store is elsewhere than on the machines

    def __init__(self, folder, seed):
        self.folder, self.seed, self.record = Path(folder), seed, Record(folder)
        self.clients, self._lives, self.episodes = {}, itertools.count(1), []
        self.inherited = []  # These are the names that an earlier release saved.
        for name in "files", "store", "logs", "home":
            (self.folder / name).mkdir()
        shell("ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir /dev/shm/t")
        (secret := self.folder / "home/secret").touch(0o600)
        secret.write_text(secrets.token_hex(32))
        os.environ.update(HOME=str(secret.parent), SKERRY_SECRET_FILE=str(secret))
        os.environ.update(TMPDIR="/dev/shm/t", OPENBLAS_NUM_THREADS="1", TQDM_DISABLE="1")
        self.store = [f"file://{self.folder}/store"]
        self.mesh = {"machines": 3, "store": self.store[0]}

    def spawn(self, words, log):
        with open(self.folder / "logs" / log, "a") as file:
            streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
            return subprocess.Popen(words, start_new_session=True, **streams)

    def start_client(self, role, options=(), **more):
        life = next(self._lives)
        who, mesh = f"{role}-{life}", self.mesh | ROLES.get(role, {}) | {"shard_above": 4096}
        mesh.update(options)
        if role == "probe":
            mesh |= {"machines": 1, "queue_timeout": 30}
        settings = {"who": who, "role": role, "folder": str(self.folder), "mesh": mesh}
        settings |= {"seed": f"{self.seed} {who}", "first_number": life * 100_000}
        settings |= {"shapes": self.shapes, "store": self.store, **more}
        settings |= {"bucket": self.bucket, "episodes": self.episodes, "inherited": self.inherited}
        settings = {"thrice": self.thrice, "world_seed": self.seed} | settings
        least = {"min_cores": mesh["min_cores"], "width": self.width} if role == "tenant" else {}
        self.record.add("client", who=who, recovers=mesh.get("on_failure") == "recover", **least)
        module = f"tests.history.{PROGRAMS.get(role, 'client')}"
        words = sys.executable, "-m", module, json.dumps(settings)
        self.clients[role] = who, self.spawn(words, who)

    def serve_a_bucket(self):
        os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:9000", AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        self.spawn([sys.executable, "-c", S3], "s3")

    def tool(self, *words, **fields):
        """Runs `skerry store ...`, and records all that it prints. True if all is whole."""
        began, command = time.monotonic(), [*SKERRY, "store", *words, *self.store]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=240)
            status, output = done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            status, output = None, ""
        self.record.add("tool", tool=words[0], began=began, status=status, output=output, **fields)
        return status == 0 and "sound copy" not in output  # `ls` gives 0 whatever it lists

    def worker(self, machine, pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(pid)

    def name(self, k):
        return f"n{k}"

    def is_whole(self):
        return True

    def has_its_votes_back(self):
        """A rack that was long away has none. Until it has, to lose another is a second fault."""

        def is_content():
            done = subprocess.run([*SKERRY, "store", "ls", *self.store], capture_output=True)
            return not done.returncode and b"voting disks" not in done.stderr

        return not self.racks or until(is_content, 30)

    def begin_store(self):
        """Its machines or its bucket may still be starting."""
        disks = self.machines * self.has_disks or 1
        words = *SKERRY, "store", "init", *self.store, f"--machines={disks}"
        if not until(lambda: not subprocess.call(words), 180):
            raise TimeoutError("`skerry store init` never succeeded")

    def save_before_the_upgrade(self):
        """A release that has no `init` begins the store with its first save."""
        if not subprocess.call([*SKERRY, "store", "init", "--help"], stdout=subprocess.DEVNULL):
            Folder.begin_store(self)  # Racks are named only after the upgrade.
        names = [f"inherited/{k}" for k in range(8)]
        until(self.is_whole, 180)
        self.start_client("earlier_release", probe=[], saves=[*names, "hot", "warm-0"], thrice=[])
        who, process = self.clients.pop("earlier_release")
        self.record.add("exit", who=who, status=process.wait(300))
        if errors := [x for x in read(self.folder) if x["event"] == "error"]:
            raise RuntimeError(f"the earlier release could not save: {errors}")
        self.inherited = names

    def restart(self):
        """Of every machine that has a daemon."""

    def prepare_for_audit(self):
        pass


class Bucket(Folder):
    """The same, but the store and the analysts' Zarr stores are in an imitation of S3."""

    bucket = "s3://ocean/files"

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.serve_a_bucket()
        self.store = ["s3://ocean/store"]
        self.mesh = {"machines": 3, "store": self.store[0]}

    def is_whole(self):
        return not subprocess.call(["sh", "-c", "ss -Htln | grep -q :9000"])


class StandIns(Folder):
    """As in `Folder`, but each stand-in machine has a disk. To be off is to have no such folder."""

    machines = 3

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.store = [f"{self.folder}/store"]
        self.mesh = {"machines": 3, "store": self.store[0]}

    def disk(self, k):
        return self.folder / "store" / f"machine-{k}"

    def snapshot(self, k):
        shutil.rmtree(old := self.folder / f"snapshot-{k}", ignore_errors=True)
        subprocess.run(["cp", "-a", self.disk(k), old], capture_output=True)

    def swap(self, k, for_a):
        """Puts in an "empty" disk or an "old" one. Says whether there was one to put in."""
        gone, new = self.folder / "gone", self.folder / f"snapshot-{k}"
        if for_a == "empty":
            (new := self.folder / "empty").mkdir(0o700)
        if not new.exists():
            return False
        shutil.rmtree(gone, ignore_errors=True)
        while new.exists():  # a server that is running may make the folder again
            with contextlib.suppress(OSError):
                shutil.rmtree(gone, ignore_errors=True)
                self.disk(k).rename(gone)
                new.rename(self.disk(k))
        return True

    def matching(self, k, pattern):
        """`Path.glob` raises if a folder goes meanwhile."""
        names = glob.glob(pattern, root_dir=self.disk(k), recursive=True, include_hidden=True)
        return [self.disk(k) / name for name in names]

    def damage(self, k, pattern):
        """Flips a bit in each such file. It gives what each then holds."""
        damaged = {}
        for path in self.matching(k, pattern):
            with contextlib.suppress(OSError, IndexError), open(path, "r+b") as file:
                if path.name != "roster":
                    data = bytearray(file.read())
                    data[len(data) // 2] ^= 1
                    os.pwrite(file.fileno(), data, 0)
                    damaged[path] = data
        return damaged

    def delete(self, k, pattern):
        """As `damage`, but each such file then holds nothing, as it is gone."""
        for path in (paths := self.matching(k, pattern)):
            path.unlink(missing_ok=True)
        return dict.fromkeys(paths)

    def mount_small_disk(self, k, keeps_data):
        """In place of the machine's own, which then counts as lost."""
        if keeps_data:
            self.snapshot(k)
        self.swap(k, "empty")
        shell(f"mount -t tmpfs -o size=256m,mode=700 small {self.disk(k)}")
        if keeps_data:
            subprocess.run(["cp", "-a", f"{self.folder}/snapshot-{k}/.", self.disk(k)])
        self.declare_new_drive(k)

    def declare_new_drive(self, k):
        """As store.md says. A server would take it for a drive that is not mounted."""
        if self.has_network:
            (self.disk(k) / "versions").mkdir(exist_ok=True)

    def fill(self, k):
        with contextlib.suppress(OSError), open(self.disk(k) / "filler", "ab", 0) as file:
            while True:
                file.write(bytes(2**20))

    def unmount_small_disk(self, k):
        shell(f"umount --lazy {self.disk(k)}")
        self.declare_new_drive(k)


class Crowd(StandIns):
    """So many disks that a worker sends to only some, and so many workers that they forward."""

    machines, shapes, roles = 10, [[7, 10], [10, 7]], ("recover",)

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.mesh["machines"] = self.machines

    def prepare_for_audit(self):
        self.shapes = [[2, 5], [5, 2]]  # It opens eleven meshes.


class Servers(StandIns):
    """`skerry store serve` on machines with their own network, host name and process numbers."""

    machines, has_network, newcomers = 3, True, 0  # A newcomer is off unless a fault starts it.

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.addresses = [f"10.7.0.{k + 1}" for k in range(self.machines + self.newcomers)]
        self._inside, self._daemons, self._names = {DRIVERS: ()}, {}, {}
        shell("ip link add wire type bridge")
        for k, address in enumerate(self.addresses):
            pid = self.spawn(["unshare", "-n", "sleep", "infinity"], "network").pid
            until(lambda pid=pid: psutil.Process(pid).name() == "sleep", 30)
            self._inside[address] = "nsenter", "-n", "-t", str(pid)
            shell(f"ip link add port{k} master wire up type veth peer name wire netns {pid}")
        for address, inside in self._inside.items():
            shell(f"ip addr add {address}/24 dev wire; ip link set wire up", inside)
            shell("ip link set lo up", inside)
        self.configure()
        for k in range(self.machines):
            self.power_on(k)

    def name(self, k):
        return self._names.get(k, f"n{k}")

    def rename(self, k):
        """Another machine takes this one's address. The digit in its name stays."""
        self._names[k] = f"n{k}r{next(self._lives)}"
        shutil.rmtree(self.folder / f"snapshot-{k}", ignore_errors=True)
        self.configure()

    def configure(self):
        disks = ",".join(f"{self.name(k)}={address}" for k, address in enumerate(self.addresses))
        self.command = "store", "serve", f"--disks={disks}"
        self.store = [f"disks://{disks}"]
        self.mesh = {"machines": 2, "store": self.store[0]}

    def power_on(self, k):
        apart = "unshare", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child"
        init = "sh", "-c", f'hostname {self.name(k)}; "$@"; exit $?', "init"
        own = f"--name={self.name(k)}", f"--data={self.disk(k)}", "--repair-after=20"
        words = *self._inside[self.addresses[k]], *apart, *init, *SKERRY, *self.command, *own
        self._daemons[k] = self.spawn([*words, *self.options_of(k)], f"n{k}")

    def options_of(self, k):
        return ()

    def power_off(self, k):
        processes = self.processes(k)
        send(processes[1:2], signal.SIGKILL)  # the machine's first process takes all the rest
        self._daemons[k].wait(60)
        del self._daemons[k]

    def restart(self):
        for k in (running := sorted(self._daemons)):  # An added one may be among them.
            self.power_off(k)
        for k in running:
            self.power_on(k)

    def processes(self, k):
        return family(self._daemons[k].pid) if k in self._daemons else []

    def drop(self, senders, receivers):
        """Their packets go to a hardware address that nobody has, and so vanish."""
        for a, b in itertools.product(senders, receivers):
            shell(f"ip neigh replace {b} lladdr 02:00:00:00:00:99 dev wire", self._inside[a])

    def heal(self):
        for inside in self._inside.values():
            shell("ip neigh flush dev wire nud all", inside)

    def is_whole(self):
        words = "sh", "-c", "ss -Htln | grep -q :7390"
        return not any(subprocess.call([*self._inside[x], *words]) for x in self.addresses)


class Pair(Servers):
    """Only two such machines. No save is promised while one is away, so it meets just one fault."""

    machines, faults = 2, ("replace_voter",)


class Racks(Servers):
    """Three racks of two. They are named at a restart, as in a store that had none before."""

    machines, racks, has_named_racks = 6, [[0, 1], [2, 3], [4, 5]], False
    roles, thrice = ("raise", "recover"), ("thrice/", "warm-1", "warm-2", "cold/recover")
    faults = "lose_rack", "lose_two", "lose_rack", "any", "any"
    paths = "lose_rack", "lose_two"

    def options_of(self, k):
        return [f"--rack=r{x[0]}" for x in self.racks if k in x and self.has_named_racks]

    def begin_store(self):
        super().begin_store()
        self.restart()

    def restart(self):
        self.has_named_racks = True
        super().restart()
        until(self.is_whole, 180)
        is_whole = until(lambda: self.tool("repair") and self.tool("verify"), 180)
        self.record.add("repaired", is_whole=is_whole)

    def holders(self):
        """Of each file, by its name's key and the rest of its path."""
        found = defaultdict(list)
        for k in range(self.machines):
            with contextlib.suppress(OSError):
                for path in self.disk(k).glob("versions/*/*/c*"):
                    key, _, rest = str(path.relative_to(path.parents[2])).partition("-")
                    found[key, rest].append(k)
        return found


class Hall(Racks):
    """Four racks of five, which make two groups. Most of the disks have no vote."""

    machines, racks = 20, [list(range(k, k + 5)) for k in range(0, 20, 5)]


class Cluster(Servers):
    """`skerry node` on four such machines, which run the workers too."""

    machines, hosts_workers, newcomers = 4, True, 1
    head_count = 3

    def configure(self):
        self.heads = ",".join(self.addresses[: self.head_count])
        self.command = "node", f"--head={self.heads}", "--cores=8", "--memory=8GiB"
        self.store = ["--cluster", self.heads]
        self.mesh = {"cluster": self.heads, "machines": 3, "queue_timeout": 90}

    def worker(self, machine, pid):
        for process in self.processes(int(machine[1])):
            with contextlib.suppress(OSError):
                status = Path(f"/proc/{process.pid}/status").read_text()
                if status.split("NSpid:")[1].split("\n")[0].split()[1:] == [str(pid)]:
                    return process

    def is_whole(self):
        words = *SKERRY, "status", self.heads
        lines = subprocess.run(words, capture_output=True, text=True).stdout.splitlines()
        return sum(line.split()[-1:] == ["up"] for line in lines) == len(self._daemons)


class Rivals(Cluster):
    """A cluster with only one head, so that two blank machines might found a second store."""

    machines, head_count, faults = 3, 1, ("second_store",)

    def configure(self):
        super().configure()
        self.mesh["machines"] = 2

    def prepare_for_audit(self):
        """That takes the head away too, so the machines are restarted with other heads listed."""
        self.head_count = self.machines
        self.configure()
        self.restart()


class Heads(Cluster):
    """The two that may be the head have one core each, so most meshes have no worker there."""

    machines, newcomers, head_count, shapes = 6, 0, 2, [[2, 3], [3, 2]]
    roles, faults = ("raise", "recover", "modeller"), ("lose_head", "rest", "rest", "rest")
    # A sleeper outlives its replacement only where what would end it can sleep too, as a node can.
    paths = "outlived a lost head", "successors", "woke beside its replacement", "reserves"

    def options_of(self, k):
        return ["--cores=1", "--memory=1GiB"] * (k < self.head_count)

    def start_client(self, role, **more):
        """One's replacements go to a spare, and the other's beside its other workers."""
        spare = {"spares": 1} if role == "modeller" else {}
        super().start_client(role, spare, **more)

    def head(self):
        words = *SKERRY, "status", self.heads
        said = until(lambda: subprocess.run(words, capture_output=True, text=True).stdout, 60)
        return self.addresses.index(said.split()[1].partition(":")[0])


class Queue(Cluster):
    """So few cores that meshes wait for them. Nothing here fails."""

    machines, newcomers, shapes, roles = 3, 0, [[1, 2], [2, 2]], ("borrower",)
    faults, paths = ("rest",), ("loan",)

    def options_of(self, k):
        return ["--cores=2"]

    def start_client(self, role, **more):
        super().start_client(role, {"machines": 1}, cores=2 * self.machines, **more)


class Models(StandIns):
    """Its drivers ask for most of their faults."""

    roles, shapes = ("modeller", "sharer"), [[2, 2], [2, 3], [3, 2]]
    paths = "successors", "baselines", "false alarms", "failed successors", "slow machines"
    paths += "restarts", "kill_again", "kill_sharer", "outlived a short pause"
    paths += "reserves", "kept copies"


class Reruns(Servers):
    """Its drivers are scripts that are run again and again."""

    roles, paths = ("resumer", "recovering_resumer"), ("resumed", "kill_script")


class Scripts(StandIns):
    """Its drivers use what their last run left."""

    roles, shapes = ("pure_resumer", "writer"), [[2, 2], [1, 2]]
    paths = "reused a pure function", "resumed write"

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.mesh["machines"] = 2


class Library(StandIns):
    """It has archives in a folder and in a bucket."""

    roles, shapes, bucket = ("librarian", "purist"), [[2, 2], [2, 3]], Bucket.bucket
    paths = "loaded a Dataset", "loaded a DataArray", "unlisted folder", "unlisted bucket"
    paths += "repeated a pure function", "kill_hosts", "lowered limits"
    is_whole = Bucket.is_whole

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.serve_a_bucket()


class Elastic(Cluster):
    """Spot machines of two cores, with a shared folder as store. Its driver asks for the faults."""

    machines, newcomers, has_disks, width, grace = 4, 0, False, 2, 20
    roles, shapes, faults = ("tenant",), [[2, 3], [3, 2]], ("rest",)
    paths = "shrank", "grew", "started small", "spread out", "notices", "lose_nodes"

    def configure(self):
        super().configure()
        self.store = [f"file://{self.folder}/files/store"]
        self.mesh = {"cluster": self.heads, "store": self.store[0], "queue_timeout": 150}

    def options_of(self, k):
        return [f"--cores={self.width}", f"--grace={self.grace}"]


class OnDask(Folder):
    """The machines are four workers of Dask's, and each driver has a `Client`."""

    machines, has_disks, scheduler = 4, False, "tcp://127.0.0.1:8786"
    roles, faults = ("raise", "recover"), ("lose_dask_worker",)
    paths = "lose_dask_worker", "successors"

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        words = "--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0"
        self.spawn([sys.executable, "-m", "dask", "scheduler", *words], "scheduler")
        self.mesh |= {"cluster": self.scheduler, "queue_timeout": 90}
        self.daemons = {}
        for k in range(self.machines):
            self.power_on(k)

    def power_on(self, k):
        words = f"--name=n{k}r{next(self._lives)}", "--nthreads=4", "--memory-limit=4GiB"
        words += "--no-nanny", "--no-dashboard", "--host=127.0.0.1"
        command = sys.executable, "-m", "dask", "worker", self.scheduler, *words
        self.daemons[k] = self.spawn(command, f"n{k}")

    def is_whole(self):
        import distributed

        with distributed.Client(self.scheduler, timeout=120) as client:
            return len(client.nthreads()) == self.machines


class Slurm(Folder):
    """Each mesh is a job of one minute on a real Slurm, which has one node."""

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        (top := self.folder / "slurm").mkdir()
        (top / "slurm.conf").write_text(SLURM.format(top=top, host=socket.gethostname()))
        (top / "munge.key").touch(0o600)
        (top / "munge.key").write_bytes(secrets.token_bytes(64))
        os.environ.update(SLURM_CONF=f"{top}/slurm.conf", PATH=f"{os.environ['PATH']}:/usr/sbin")
        shell("ip link add wire up type bridge; ip addr add 10.7.0.1/24 dev wire")
        own = [f"--{kind}-file={top}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
        self.spawn(["munged", "--foreground", "--force", "--socket=/dev/shm/munge", *own], "slurm")
        until(Path("/dev/shm/munge").exists, 30)
        self.spawn(["slurmctld", "-D"], "slurm")
        self.spawn(["slurmd", "-D", "-N", "n0"], "slurm")
        self.mesh = {"cluster": "slurm", "job": {"time": 1}, "store": self.store[0]}
        # Some others have a single step that is longer than a job, which may rightly be refused.
        self.episodes = ["chain_past_the_time_limit", "lost_worker_near_the_time_limit"]

    def is_whole(self):
        said = subprocess.run(["sinfo", "-h", "-o%t"], capture_output=True, text=True).stdout
        return said.strip() in ("idle", "mix", "alloc")


WORLDS = {"cluster": Cluster, "servers": Servers, "standins": StandIns, "folder": Folder}
WORLDS |= {"pair": Pair, "slurm": Slurm, "bucket": Bucket, "rivals": Rivals, "crowd": Crowd}
WORLDS |= {"models": Models, "reruns": Reruns, "racks": Racks, "hall": Hall}
WORLDS |= {"heads": Heads, "queue": Queue, "elastic": Elastic, "dask": OnDask}
WORLDS |= {"scripts": Scripts, "library": Library}
