"""Ordinary failures and sizes of a large lab, each held to an ambitious target.

    python hard_faults.py                 # all of them: under 10 minutes on 8 cores
    python hard_faults.py killed head     # those whose names contain these words

Each scenario prints `ok NAME figure` or `FAIL NAME figure`. A figure is a ratio to an undisturbed
run of the same invocation, and each docstring says why its target is physically possible. Most
targets go beyond what Skerry promises. Only `WRONG`, for other bits, is surely a broken promise.

It uses `sk`, the `skerry` command and signals, and signals only its own descendants. It needs
Linux, `skerry[ray]`, 8 GB of memory, 6 GB in $TMPDIR and the loopback ports 21000 to 21999.
Times are single runs, so on a busy computer repeat any figure that is near its target.
"""

import contextlib
import functools
import logging
import math
import os
import secrets
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import skerry as sk
from skerry.system import syscalls

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from reanalysis import analysis, diagnose, forecast, inputs

SIZE = 32, 8, 360, 720  # an ensemble of 531 MB
CYCLES = reanalysis.CYCLES = 20
SHAPE, MACHINES = (2, 3), 6
PORT = 21000
SKERRY = sys.executable, "-m", "skerry"
SCENARIOS = []
AT_END = contextlib.ExitStack()
now = time.perf_counter


def run(xp, *, ensemble, u, v, ocean, area, observed, precision, basis_y, basis_x, after):
    """The main job, with a call `after` each cycle."""
    history = []
    for cycle in range(observed.shape[0]):
        for _ in range(3):
            ensemble = forecast(xp, ensemble, u, v, ocean)
        ensemble = analysis(xp, ensemble, observed[cycle, ...], precision)
        history.append(diagnose(xp, ensemble, area, basis_y, basis_x))
        if not math.isfinite(float(history[-1]["spread"])):
            raise FloatingPointError(f"the filter diverged in cycle {cycle}")
        after(cycle + 1)
    results = {name: xp.stack([entry[name] for entry in history]) for name in history[0]}
    # Sorting along a split dimension needs whole rows: a real change of placement.
    results["zonal_ranks"] = xp.sort(xp.mean(ensemble, axis=0), axis=2)
    return results | {"ensemble": ensemble}


# Processes, meshes and clusters.


class Wrong(Exception):
    """Other bits than an undisturbed run gives."""


def scenario(target):
    """The function returns its ratio, which passes if it is at most `target`, and some words."""
    return lambda function: SCENARIOS.append((function, target)) or function


def folder(name):
    return Path(os.environ["HARD_FAULTS_FOLDER"], name)


def new_store(name):
    sk.init_store(folder(name))
    return folder(name)


def children(pid):
    found = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == pid:
                found.append(int(path.parent.name))
    return sorted(found)


def family(pid):
    return [pid, *(x for child in children(pid) for x in family(child))]


@contextlib.contextmanager
def signaller(pids):
    """Gives a function that signals these very processes, even if their numbers are reused."""
    handles = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            handles.append(syscalls.pidfd_open(pid))

    def send(number):
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):
                syscalls.pidfd_send_signal(handle, number)

    try:
        yield send
    finally:
        send(signal.SIGCONT)
        for handle in handles:
            os.close(handle)


def kill(pids):
    with signaller(pids) as send:
        send(signal.SIGSTOP)
        send(signal.SIGKILL)


def machine_of(mesh, rank):
    """The processes of a stand-in machine, which are one process group."""
    leader = os.getpgid(mesh.workers[rank].pid)
    assert leader in children(os.getpid())
    return family(leader)


def lose_disk(store, k):
    (store / f"machine-{k}").rename(gone := folder(f"gone-{secrets.token_hex(4)}"))
    return gone


def timed(function, *arguments):
    began = now()
    function(*arguments)
    return now() - began


def tool(*words):
    return subprocess.run([*SKERRY, *map(str, words)], capture_output=True, text=True, timeout=120)


def until(condition, seconds):
    give_up = now() + seconds
    while not (met := condition()) and now() < give_up:
        time.sleep(0.2)
    return met


def is_listening(port):
    with socket.socket() as sock:
        return not sock.connect_ex(("127.0.0.1", port))


def checksum(x):
    """Of every bit and its position, worked out by the workers."""
    hashed = x.view(sk.uint64)
    for d, length in enumerate(x.shape):
        stride = np.uint64(math.prod(x.shape[d + 1 :]) * 0x9E3779B97F4A7C15 % 2**64)
        positions = np.arange(length, dtype=np.uint64) * stride
        hashed = hashed + sk.asarray(positions.reshape(-1, *[1] * (x.ndim - d - 1)))
    hashed = (hashed ^ (hashed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    return int(sk.sum(hashed ^ (hashed >> np.uint64(31))))


def job(options, fault=None, at=None, limit=120.0):
    """Load, run and save. `fault(mesh, ended)` begins in a thread after cycle `at`, or at "save".

    Returns the seconds in all, the seconds of the save, the recoveries and the bits.
    """
    ended, errors, reached = threading.Event(), [], [0]

    def strike():
        try:
            fault(mesh, ended)
        except Exception as error:
            errors.append(error)

    def after(stage):
        reached.append(stage)
        if stage == at:
            striker.start()

    with sk.Mesh(SHAPE, on_failure="recover", **options) as mesh:
        striker, guard = threading.Thread(target=strike), threading.Timer(limit, mesh.close)
        guard.start()
        began = now()
        try:
            after(0)
            results = run(sk, **sk.load("inputs"), after=after)
            saving = now()
            after("save")
            sk.save(results, "results")
            end = now()
        except (sk.MeshError, sk.StoreError, sk.PlanError) as error:
            how = "was stopped" if now() - began >= limit else "gave up"
            where = f"after {now() - began:.0f} s, at cycle {reached[-1]} of {CYCLES}"
            raise RuntimeError(f"{how} {where}: {error}") from None
        finally:
            guard.cancel()
            ended.set()
            if striker.ident:
                striker.join()
        if errors:
            raise errors[0]
        del results
        bits = {name: checksum(x) for name, x in sk.load("results").items()}
        return end - began, end - saving, mesh.recoveries, bits


class Site:
    """A place to run the job, with its inputs saved and its undisturbed time known."""

    def __init__(self, runs, **options):
        self.options = options
        with sk.Mesh(SHAPE, **options):
            sk.save(inputs(sk, SIZE, 0), "inputs")
            state = sk.load("inputs")  # Two cycles, so that no timed run has to compile.
            run(sk, **state | {"observed": state["observed"][:2]}, after=bool)
        calm = [job(options) for _ in range(runs)]
        self.seconds, self.save = (statistics.median(x[k] for x in calm) for k in (0, 1))
        self.bits = calm[0][3]
        if any(x[3] != self.bits for x in calm):
            raise Wrong("two undisturbed runs differ")
        print(f"# undisturbed: {', '.join(f'{x[0]:.1f} s' for x in calm)}", flush=True)

    def disturbed(self, fault, at, limit=5.0, **more):
        seconds, _, recoveries, bits = job(self.options | more, fault, at, limit * self.seconds)
        if bits != self.bits:
            raise Wrong("the results differ from the undisturbed run's")
        words = f"{seconds:.1f} s against {self.seconds:.1f}; recoveries: {recoveries}; same bits"
        return seconds / self.seconds, words


@functools.cache
def stand_ins():
    return Site(3, machines=MACHINES, store=new_store("job"))


class Daemons:
    """Commands of `skerry`, each of which stands in for a machine."""

    def __init__(self, commands):
        self.commands, self.running = commands, {}

    def start(self):
        for k in set(range(len(self.commands))) - set(self.running):
            quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
            words = *SKERRY, *self.commands[k]
            self.running[k] = subprocess.Popen(words, start_new_session=True, **quiet)

    def lose(self, k):
        kill(family((process := self.running.pop(k)).pid))
        process.wait()

    def close(self):
        for k in list(self.running):
            self.lose(k)


class Cluster(Daemons):
    """A head, n0, that is too small for the job's workers, and three machines of two cores."""

    def __init__(self):
        self.address = f"127.0.0.1:{PORT},127.0.0.1:{PORT + 200}"
        super().__init__([self.command(k, cores) for k, cores in enumerate((1, 2, 2, 2))])
        AT_END.callback(self.close)
        self.heal()
        assert until(lambda: not tool("store", "init", self.address).returncode, 30)
        self.site = Site(1, cluster=self.address, machines=3)

    def command(self, k, cores):
        first = PORT + 200 * k
        words = "node", f"--head={self.address}", f"--name=n{k}", f"--ports={first}-{first + 199}"
        return *words, f"--data={folder(f'n{k}')}", f"--cores={cores}", f"--memory={230 * cores}MiB"

    def heal(self):
        def is_whole():
            lines = tool("status", self.address).stdout.splitlines()
            return sum(line.endswith(" up") for line in lines) == len(self.commands)

        self.start()
        assert until(is_whole, 90), "the cluster did not form"
        return self


_cluster = functools.cache(Cluster)


def cluster():
    shutil.rmtree(folder("job"), ignore_errors=True)  # for the room
    stand_ins.cache_clear()
    return _cluster().heal()


@contextlib.contextmanager
def disk_servers(count, repair_after, racks=""):
    root = folder(f"servers-{secrets.token_hex(4)}")
    disks = ",".join(f"d{k}=127.0.0.1:{PORT + 900 + k}" for k in range(count))
    words = "store", "serve", f"--disks={disks}", f"--repair-after={repair_after}"
    servers = Daemons([(*words, f"--name=d{k}", f"--data={root}/d{k}") for k in range(count)])
    for k, rack in enumerate(racks):
        servers.commands[k] += (f"--rack={rack}",)
    with contextlib.closing(servers):
        servers.start()
        assert until(lambda: not tool("store", "init", f"disks://{disks}").returncode, 30)
        with sk.Mesh(2, store=f"disks://{disks}", deadline=5):
            sk.save(sk.ones(4), "first")
            yield servers, root
    shutil.rmtree(root)


def kill_a_worker(mesh, ended):
    kill([mesh.workers[3].pid])


# Faults in the main job.


@scenario(1.25)
def worker_killed_at_25():
    """If a neighbour holds a copy of each cycle's state, a fault costs one fork and one cycle."""
    return stand_ins().disturbed(kill_a_worker, at=5)


@scenario(1.25)
def worker_killed_at_50():
    """The same, halfway."""
    return stand_ins().disturbed(kill_a_worker, at=10)


@scenario(1.25)
def worker_killed_at_90():
    """The same, with two cycles left."""
    return stand_ins().disturbed(kill_a_worker, at=18)


@scenario(1.25)
def worker_killed_in_save():
    """The same, and only the lost worker's chunks need be written again."""

    def fault(mesh, ended):
        assert not ended.wait(0.3 * stand_ins().save), "the save ended before the fault"
        kill_a_worker(mesh, ended)

    return stand_ins().disturbed(fault, at="save")


@scenario(1.25)
def machine_paused():
    """It stays paused from halfway. The deadline, of 3 s, is taken off the time."""

    def fault(mesh, ended):
        with signaller(machine_of(mesh, 3)) as send:
            send(signal.SIGSTOP)
            ended.wait()

    ratio, words = stand_ins().disturbed(fault, at=10, deadline=3)
    return ratio - 3 / stand_ins().seconds, words


@scenario(1.25)
def machine_turns_slow():
    """From 25% on it runs for a third of the time. Two cycles show that, and its rank can move."""

    def fault(mesh, ended):
        with signaller(machine_of(mesh, 3)) as send:
            while not ended.wait(0.02):
                send(signal.SIGSTOP)
                time.sleep(0.04)
                send(signal.SIGCONT)

    return stand_ins().disturbed(fault, at=5)


@scenario(2.5)
def preemptible_machines(share=0.5):
    """A machine is taken twice in each job's length, in a recovery too, and its disk stays.

    If each fault costs a quarter of the job, the job takes twice as long.
    """

    def fault(mesh, ended):
        while not ended.wait(share * stand_ins().seconds):
            # `mesh.workers` lists no new workers until a recovery has ended.
            if machines := [x for x in map(family, children(os.getpid())) if x[1:]]:
                kill(machines[-1])

    return stand_ins().disturbed(fault, at=0, limit=4.0)


@scenario(1.25)
def rack_lost_job():
    """Three machines of six lose power halfway, and their disks stay. It is one fault's cost."""

    def fault(mesh, ended):
        kill([pid for rank in (0, 1, 2) for pid in machine_of(mesh, rank)])

    return stand_ins().disturbed(fault, at=10)


@scenario(0.5)
def driver_killed():
    """At 90%; the figure is the rerun's. Only two cycles and the save are left to do."""
    site = stand_ins()
    done = subprocess.run([sys.executable, __file__, "--doomed"], timeout=120)
    assert done.returncode == -signal.SIGKILL
    return site.disturbed(None, at=None, resume="job")


def doomed_driver():
    options = {"machines": MACHINES, "store": new_store("job"), "resume": "job"}
    job(options, lambda *_: os.kill(os.getpid(), signal.SIGKILL), at=18)


# A cluster of `skerry node`.


@scenario(3.0)
def small_job_beside_big():
    """Two workers add some numbers while the main job has the cores. Cores can be shared."""
    nodes, beside = cluster(), []
    script = f"import skerry as sk\nwith sk.Mesh(2, cluster={nodes.address!r}):\n"
    script += "    assert int(sk.arange(10**6).sum()) == 499999500000"

    def small():
        words = sys.executable, "-c", script
        subprocess.run(words, check=True, capture_output=True, timeout=120)

    alone = timed(small)
    waiter = threading.Thread(target=lambda: beside.append(timed(small)))
    with sk.Mesh(SHAPE, **nodes.site.options):
        waiter.start()
        end, state = now() + 4 * alone, sk.load("inputs")
        while waiter.is_alive() and now() < end:
            run(sk, **state | {"observed": state["observed"][:2]}, after=bool)
        words = "; it ran only once the big job had ended" * waiter.is_alive()
    waiter.join()
    return beside[0] / alone, f"{beside[0]:.1f} s against {alone:.1f}{words}"


@scenario(2.0)
def no_spare_no_memory():
    """One machine of three goes halfway, and the rest cannot hold the job's peak.

    They can spill. The target lets the second half take 2.5 times as long.
    """
    nodes = cluster()
    return nodes.site.disturbed(lambda *_: nodes.lose(3), at=10)


@scenario(1.25)
def head_lost():
    """It goes halfway. It has no worker, and the job's links do not pass through it."""
    nodes = cluster()

    def fault(mesh, ended):
        assert all(worker.machine != "n0" for worker in mesh.workers)
        nodes.lose(0)

    try:
        return nodes.site.disturbed(fault, at=10, limit=6.0)
    finally:
        nodes.close()
        for k in range(4):
            shutil.rmtree(folder(f"n{k}"))


# The store.


@scenario(0.0)
def rack_lost_saves(copies=3):
    """The share of saves lost with two disks of six. Three copies lose none."""
    store, lost, want = new_store(f"rack-{copies}"), 0, np.arange(1200 * 600.0).reshape(1200, 600)
    with sk.Mesh(SHAPE, machines=MACHINES, store=store):
        for k in range(20):
            sk.save(sk.asarray(want) + k, f"save-{k}", copies=copies)
    for k in 0, 1:
        lose_disk(store, k)
    with sk.Mesh(SHAPE, machines=MACHINES, store=store, deadline=2):
        for k in range(20):
            try:
                if not np.array_equal(sk.load(f"save-{k}").to_numpy(), want + k):
                    raise Wrong(f"save-{k} has other values")
            except FileNotFoundError:
                raise Wrong(f"save-{k} is said never to have been saved") from None
            except sk.StoreError:
                lost += 1
    return lost / 20, f"{lost} of 20 raise StoreError; the others have the same bits"


@scenario(0.0)
def rack_lost_saves_by_default():
    """The same with two copies, which promise only to outlive one disk. A 4+2 code loses none."""
    return rack_lost_saves(copies=2)


def small_save_and_load(name="small"):
    sk.save(sk.arange(1000), name)
    if int(sk.load(name).sum()) != 499500:
        raise Wrong("a small array came back changed")


@scenario(3.0)
def one_disk_hangs():
    """A mesh's first small save and load after a disk that has no vote has hung.

    Among 1,000 machines one is often hung, and nothing need wait for it.
    """
    with disk_servers(8, repair_after=60) as (servers, _):
        calm = statistics.median(timed(small_save_and_load, f"calm-{k}") for k in range(3))
        with signaller(family(servers.running[7].pid)) as send:
            send(signal.SIGSTOP)
            first, second = timed(small_save_and_load), timed(small_save_and_load)
    return first / calm, f"{first:.2f} s, and then {second:.2f}, against {calm:.2f}"


@scenario(3.0)
def rack_lost_voters(racks="aabbccc"):
    """A small save and load with three machines of seven off, which are one rack of three."""
    with disk_servers(7, repair_after=60, racks=racks) as (servers, _):
        calm = statistics.median(timed(small_save_and_load, f"calm-{k}") for k in range(3))
        for k in 4, 5, 6:
            servers.lose(k)
        seconds = timed(small_save_and_load)
    return seconds / calm, f"{seconds:.2f} s against {calm:.2f}"


@scenario(3.0)
def rack_lost_voters_by_default():
    """The same with no `--rack`. It is refused, since one of a bare majority may be out of date."""
    return rack_lost_voters(racks="")


@scenario(1.5)
def many_disks():
    """The driver's CPU time for a small save and load, on 32 disks against 8. Only seven vote."""

    def seconds(count):
        with disk_servers(count, repair_after=60):
            began = time.process_time()
            for k in range(4):
                small_save_and_load(f"save-{k}")
            return (time.process_time() - began) / 4

    few, many = seconds(8), seconds(32)
    return many / few, f"{many:.2f} s against {few:.2f}"


@scenario(2.0)
def repair_in_rolling_reboot():
    """A disk is lost while other machines restart in turn, each for less than `--repair-after`.

    The figure is the time until every chunk has two copies, against that with no restarts.
    """

    def repair_time(reboots, limit):
        with disk_servers(7, repair_after=8) as (servers, root):

            def chunks():
                files = (name for *_, names in os.walk(root) for name in names)
                return sum(x.startswith("c.") and not x.endswith("draft") for x in files)

            for k in range(20):
                sk.save(sk.arange(2**18) + k, f"save-{k}")
            whole, began, turn = chunks(), now(), 0
            servers.lose(6)
            servers.commands.pop()
            shutil.rmtree(root / "d6")
            assert chunks() < whole
            while chunks() < whole and now() < began + limit:
                if reboots:
                    servers.start()
                    assert until(functools.partial(is_listening, PORT + 901 + turn % 5), 10)
                    servers.lose(1 + (turn := turn + 1) % 5)
                until(lambda: chunks() >= whole, 3.0)
            return now() - began, whole - chunks()

    calm, missing = repair_time(False, 30)
    assert not missing, "an undisturbed repair did not end"
    seconds, missing = repair_time(True, 24)
    words = f"{missing} copies are missing after {seconds:.1f} s, against none after {calm:.1f}"
    return math.inf if missing > 0 else seconds / max(calm, 8), words


@scenario(1.0)
def repair_after_lost_disk():
    """`skerry store repair` after one disk of six is lost, against the save. It writes a sixth."""
    store = new_store("repair")
    with sk.Mesh(SHAPE, machines=MACHINES, store=store) as mesh:
        small_save_and_load()
        x = sk.random.default_rng(0).random((12000, 10000))
        want = checksum(x)
        mesh.wait()
        saving = timed(sk.save, x, "x")
    starting = timed(tool, "store", "ls", store)
    shutil.rmtree(lose_disk(store, 2))
    seconds = timed(lambda: tool("store", "repair", store).check_returncode()) - starting
    shutil.rmtree(lose_disk(store, 3))
    with sk.Mesh(SHAPE, machines=MACHINES, store=store):
        if checksum(sk.load("x")) != want:
            raise Wrong("the repaired array differs")
    shutil.rmtree(store)
    return seconds / saving, f"{seconds:.1f} s against {saving:.1f}; same bits"


@scenario(1.25)
def many_names():
    """`skerry store ls` of 100 names, against that of one. A disk can list all in one answer."""

    def listing(count):
        with sk.Mesh(2, machines=2, store=new_store("names")):
            for k in range(count):
                sk.save(sk.arange(10), f"user-{k % 40}/run-{k}")
        return min(timed(tool, "store", "ls", folder("names")) for _ in range(2))

    few, many = listing(1), listing(100)
    return many / few, f"{many:.2f} s against {few:.2f}"


# Length and width.


@scenario(1.25)
def long_loop():
    """100,000 operations with a worker killed at 90%. The state is 8 MB, so copies cost nothing."""

    def loop(kill_at):
        with sk.Mesh(SHAPE, machines=2, store=new_store("loop"), on_failure="recover") as mesh:
            x, marks = sk.random.default_rng(0).random((1000, 1000)), [now()]
            for step in range(1, 25_001):
                x = x + 0.1 * (sk.roll(x, 1, axis=0) - x)
                if step % 2500 == 0:
                    float(x.sum())
                    marks.append(now())
                if step == kill_at:
                    kill_a_worker(mesh, None)
            return np.diff(marks), checksum(x)

    (calm, want), (struck, got) = loop(None), loop(22_500)
    if got != want:
        raise Wrong("the loop's result differs")
    words = f"{struck.sum():.1f} s against {calm.sum():.1f}; same bits; undisturbed, late steps"
    words += f" took {calm[7:].sum() / calm[:3].sum():.2f} of the time of early ones"
    return struck.sum() / calm.sum(), words


@scenario(3.0)
def save_after_many_scalars():
    """A save of 1 MB beside 2,000 scalars that a loop has kept. They fit in one message."""

    def seconds(keeps):
        with sk.Mesh(2, machines=2, store=new_store("scalars")):
            small_save_and_load()
            x, history = sk.random.default_rng(0).random((400, 400)), []
            for _ in range(2000):
                x = x + 0.1 * (sk.roll(x, 1, axis=0) - x)
                history += [x.mean()] * keeps
            float(x.sum())
            return timed(sk.save, x, "x")

    alone, beside = seconds(False), seconds(True)
    return beside / alone, f"{beside:.1f} s against {alone:.2f}"


@scenario(4.0)
def transpose_on_256_workers():
    """Rows to columns of 8 MB on 256 workers, against 144. There are 3.2 times as many pairs."""

    def seconds(side):
        want = np.arange(2.0**20).reshape(1024, 1024)
        with sk.Mesh((side, side), machines=4) as mesh:
            rows = sk.asarray(want).redistribute((sk.Shard(0),) * 2)
            mesh.wait()
            began = now()
            columns = rows.redistribute((sk.Shard(1),) * 2)
            mesh.wait()
            taken = now() - began
            if not np.array_equal(columns.to_numpy(), want):
                raise Wrong("the array was changed by the move")
        return taken

    narrow, wide = seconds(12), seconds(16)
    return wide / narrow, f"{wide:.1f} s against {narrow:.1f}; same bits"


@scenario(8.0)
def plan_on_4096_workers():
    """A dry run of `x @ x`, with shards of 1 GiB, against one on 512. It may grow as ranks do."""

    def seconds(shape, more):
        with sk.Mesh(shape, dry_run=True, sandbox=False, memory_limit="7 GiB") as mesh:
            x = sk.zeros((math.isqrt(mesh.size * 2**27) + more,) * 2)
            began = time.process_time()
            x = x @ x
            mesh.wait()
            return time.process_time() - began

    # Plans are cached, so each try has another size.
    narrow, wide = min(seconds((16, 32), more) for more in (3, 5, 7, 9)), seconds((64, 64), 3)
    return wide / narrow, f"{wide:.2f} s against {narrow:.2f}"


def main(words):
    chosen = [x for x in SCENARIOS if not words or any(w in x[0].__name__ for w in words)]
    passed = 0
    with AT_END:
        root = AT_END.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        os.environ["HARD_FAULTS_FOLDER"] = root
        folder("secret").touch(0o600)
        folder("secret").write_text(secrets.token_hex(32))
        os.environ["SKERRY_SECRET_FILE"] = str(folder("secret"))
        os.environ.update(RAY_USAGE_STATS_ENABLED="0", AWS_EC2_METADATA_DISABLED="true")
        for function, target in chosen:
            began = now()
            try:
                ratio, said = function()
            except Exception as error:
                kind = "WRONG" if isinstance(error, Wrong) else type(error).__name__
                ratio, said = math.inf, f"{kind}: {' '.join(str(error).split())[:300]}"
            passed += (is_ok := bool(ratio <= target))
            figure = f"{ratio:.2f} (target {target:g}) {said} [{now() - began:.0f} s]"
            print("ok" if is_ok else "FAIL", function.__name__, figure, flush=True)
    print(f"{passed} of {len(chosen)} pass")
    return passed < len(chosen)


if __name__ == "__main__":
    logging.basicConfig(format="# %(relativeCreated)d ms: %(message).200s")
    logging.getLogger("skerry").setLevel(os.environ.get("HARD_FAULTS_LOG", "ERROR"))
    sys.exit(doomed_driver() if sys.argv[1:] == ["--doomed"] else main(sys.argv[1:]))
