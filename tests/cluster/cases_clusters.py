"""Meshes on Slurm and on `skerry node`, the links between workers, and `local_map`.

Run it as root. A case that needs machines takes process, network and mount namespaces of its own,
and starts a real Slurm or real nodes there. Slurm's shortest time limit is a minute, and it looks
at limits only twice a minute, so the two cases about time limits take a minute and a half each.
"""

import contextlib
import ctypes
import functools
import os
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import textwrap
import threading
import time
import traceback
from importlib.util import find_spec
from pathlib import Path

from tests.support.cases import Skipped, case, main
from tests.support.stores import begun

SLURM = """\
ClusterName=lab
SlurmctldHost={host}(10.78.0.254)
SlurmUser=root
AuthInfo=socket={top}/munge.socket
StateSaveLocation={top}/state
SlurmdSpoolDir={top}/spool-%n
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
"""


def sh(line, inside=()):
    done = subprocess.run([*inside, "sh", "-c", line], check=True, text=True, stdout=-1)
    return done.stdout.strip()


def until(condition, patience):
    end = time.monotonic() + patience
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return found


def isolated(function):
    """Run a case with its own processes, network and mounts, so that nothing outlives it."""

    @functools.wraps(function)
    def run():
        if os.geteuid() or ctypes.CDLL(None).unshare(0x20000 | 0x20000000 | 0x40000000):
            raise Skipped("it needs root, for namespaces")
        if first := os.fork():
            os.waitpid(first, 0)
            if error := pickle.loads(Path("outcome").read_bytes()):
                raise error
            return
        if second := os.fork():  # The first process of a namespace must reap its orphans.
            while os.wait()[0] != second:
                pass
            os._exit(0)
        top, error = Path.cwd(), None
        try:
            os.environ["PATH"] += ":/usr/sbin"
            sh("mount --make-rprivate /; mount -t proc proc /proc; mount -t tmpfs none /dev/shm")
            sh("ip link set lo up")
            function()
        except BaseException as raised:
            traceback.print_exc()
            kind = Skipped if isinstance(raised, Skipped) else AssertionError
            error = kind(raised if type(raised) is kind else repr(raised))
        (top / "outcome").write_bytes(pickle.dumps(error))
        sys.stdout.flush()
        os._exit(0)

    return run


def machines(count):
    """Machine k is n<k>, at 10.78.0.<k>. Returns the words that run a command on each."""
    sh("ip link add hub type bridge; ip a add 10.78.0.254/24 dev hub; ip link set hub up")
    found = {}
    for k in range(1, count + 1):
        hold = f"echo n{k} >/proc/sys/kernel/hostname; echo; exec sleep 3600"
        holder = subprocess.Popen(["unshare", "-nu", "sh", "-c", hold], stdout=-1)
        holder.stdout.readline()
        found[k] = "nsenter", "-n", "-u", f"-t{holder.pid}"
        sh(f"ip link add m{k} master hub up type veth peer name eth0 netns {holder.pid}")
        sh(f"ip a add 10.78.0.{k}/24 dev eth0; ip l set eth0 up; ip l set lo up", found[k])
    return found


def slurm(count=2, settings=""):
    """A controller here, and so many nodes of two cores. Returns what `machines` does."""
    if not (shutil.which("slurmd") and shutil.which("munged")):
        raise Skipped("it needs Slurm and munge")
    nodes, top = machines(count), Path("slurm").absolute()
    top.mkdir()
    rows = [f"NodeName=n{k} NodeAddr=10.78.0.{k} CPUs=2 RealMemory=2000\n" for k in nodes]
    text = SLURM.format(top=top, host=socket.gethostname()) + "".join(rows) + settings
    (top / "slurm.conf").write_text(text)
    os.environ["SLURM_CONF"] = str(top / "slurm.conf")
    sh(f"umask 077; head -c 64 /dev/urandom >{top}/munge.key")
    files = [f"--{kind}-file={top}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
    start = functools.partial(subprocess.Popen, stderr=subprocess.DEVNULL)
    start(["munged", "--foreground", "--force", f"--socket={top}/munge.socket", *files])
    assert until((top / "munge.socket").exists, 10)
    start(["slurmctld", "-D"])
    for k, inside in nodes.items():
        start([*inside, "slurmd", "-D", "-N", f"n{k}"])
    is_idle = lambda: sh("sinfo -hN -pall -o%t || true").split() == ["idle"] * count  # noqa: E731
    assert until(is_idle, 40), "Slurm did not start"
    return nodes


def script(name, code):
    prelude = "import os, signal, sys, threading, time, numpy as np, skerry as sk\n"
    Path(name).write_text(prelude + textwrap.dedent(code))
    return f"{sys.executable} -u {name}"


def text_of(name):
    return Path(name).read_text() if Path(name).exists() else ""


def cut(nodes, a, b):
    """Packets from machine a to machine b vanish."""
    sh(f"ip neigh replace 10.78.0.{b} lladdr 02:00:00:00:00:99 dev eth0 nud permanent", nodes[a])


def heal(nodes, a, b):
    sh(f"ip neigh del 10.78.0.{b} dev eth0", nodes[a])


def spin(seconds):
    """It counts as computing, and leaves most of the core to others."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sum(range(2000))
        time.sleep(0.001)


def rows(sk, shape):
    return sk.ones(shape).redistribute((sk.Shard(0),))


# Wrong answers


@case("wrong", seconds=60)
def collectives_in_the_order_of_a_set_are_mixed_up_between_machines():
    """A loop over a set of names reduces the same field on every machine."""
    import numpy as np

    import skerry as sk

    os.environ.pop("PYTHONHASHSEED", None)
    names = ["temp", "salt", "u", "v", "w", "ssh", "ice", "oxygen"]

    def totals(comm):
        own = {name: 10.0**k for k, name in enumerate(names)}
        total = {name: comm.all_reduce(own[name], name=name) for name in set(own) - {"mask"}}
        return np.array([[total[name] for name in names]])

    for count in 1, 2:
        with sk.Mesh(2, machines=count):
            got = np.asarray(sk.local_map(totals, placements=(sk.Shard(0),)))
        assert (got == 2 * 10.0 ** np.arange(8)).all(), f"{count} machines give {got[0].tolist()}"


@case("wrong", seconds=60)
def rank_that_swaps_two_like_collectives_is_refused():
    """A rank that reduces its count before its sum, and the others after, is refused."""
    import numpy as np

    import skerry as sk

    def total(comm, values):
        return comm.all_reduce(values.sum())

    def count(comm, values):
        return comm.all_reduce(np.isfinite(values).sum(dtype=float))

    def mean(comm, values):
        order = (count, total) if comm.rank == 3 else (total, count)
        found = {part: part(comm, values) for part in order}
        return np.full(1, found[total] / found[count])

    with sk.Mesh(4), contextlib.suppress(sk.MeshError):
        got = np.asarray(sk.local_map(mean, 100 * rows(sk, 8), placements=(sk.Shard(0),)))
        assert (got == 100).all(), f"the mean of hundreds is {got.round(2).tolist()}"


@case("promise", seconds=60)
def ranks_may_take_turns_at_lines_with_two_collectives_each():
    import numpy as np

    import skerry as sk

    def mean(comm):
        total, count, zeros = np.full(1, 6.0), np.full(1, 2.0), np.zeros(1)
        for root in (0, 1):
            above, below = (root, "total"), (root, "count")
            if comm.rank == root:
                found = comm.all_reduce(total, name=above) / comm.all_reduce(count, name=below)
            else:
                found = comm.all_reduce(zeros, name=above) / comm.all_reduce(zeros, name=below)
        return found

    with sk.Mesh(2):
        assert sk.local_map(mean, placements=(sk.Shard(0),)).to_numpy().tolist() == [3, 3]


@case("wrong", seconds=150)
@isolated
def function_on_a_cluster_sees_a_variable_set_before_the_import():
    """Under `skerry node`, a function sees a variable that was set above `import skerry`."""
    if not find_spec("ray"):
        raise Skipped("it needs Ray")
    os.environ["HOME"] = os.getcwd()
    node = f"{sys.executable} -um skerry node --head 127.0.0.1 --data data --cores 2 >log 2>&1"
    subprocess.Popen(node, shell=True)
    assert until(lambda: "has joined" in text_of("log"), 90), text_of("log")
    code = """
        import os, sys
        os.environ["SCALE_BY"] = "3"
        import skerry as sk
        with sk.Mesh(2, cluster=sys.argv[1] or None):
            scale = lambda a: a * float(os.environ.get("SCALE_BY", 1))
            print(float(sk.apply_gufunc(scale, "()->()", sk.ones(16)).sum()))
    """
    Path("job.py").write_text(textwrap.dedent(code))
    assert sh(f"{sys.executable} job.py ''") == "48.0"
    said = sh(f"{sys.executable} job.py 127.0.0.1 2>&1 | tail -n 1")
    assert said == "48.0" or "SCALE_BY" in said, f"a local mesh gives 48.0, and the cluster {said}"


@case("wrong", seconds=150)
@isolated
def setup_is_run_by_the_workers_of_a_cluster():
    if not find_spec("ray"):
        raise Skipped("it needs Ray")
    os.environ["HOME"] = os.getcwd()
    node = f"{sys.executable} -um skerry node --head 127.0.0.1 --data data --cores 2 >log 2>&1"
    subprocess.Popen(node, shell=True)
    assert until(lambda: "has joined" in text_of("log"), 90), text_of("log")
    Path("sea.py").write_text("GAIN = 1\ndef scale(a): return a * GAIN")
    code = """
        import sea, skerry as sk
        (setup := lambda: setattr(sea, "GAIN", 3))()
        with sk.Mesh(2, cluster="127.0.0.1", imports=["sea"], setup=setup):
            print(float(sk.map_blocks(sea.scale, sk.ones(16)).sum()))
    """
    Path("job.py").write_text(textwrap.dedent(code))
    assert (said := sh(f"{sys.executable} job.py 2>&1 | tail -n 1")) == "48.0", said


@case("wrong", seconds=90)
@isolated
def machine_with_another_commit_of_skerry_is_refused():
    """A machine whose copy of Skerry differs by one line is refused, and is named."""
    import skerry as sk

    slurm(2)
    shutil.copytree(sk.__path__[0], "stale/skerry", ignore=shutil.ignore_patterns("__pycache__"))
    with open("stale/skerry/worker/spmd/comm.py", "a") as file:
        file.write("\n_sum = Comm.all_reduce\nComm.all_reduce = lambda c, a: _sum(c, a) + 1\n")
    ours, stale = Path(sk.__path__[0]).parent, Path("stale").absolute()
    choice = f"[ $SLURMD_NODENAME = n2 ] && export PYTHONPATH={stale} || export PYTHONPATH={ours}"
    try:
        sk.Mesh(4, cluster="slurm", job={"python": sys.executable, "prologue": [choice]})
    except sk.MeshError as error:
        assert "n2" in str(error) and "Skerry" in str(error), error
        return
    got = sk.local_map(lambda comm: comm.all_reduce([1.0]), placements=(sk.Shard(0),)).to_numpy()
    assert (got == 4).all(), f"four ones add up to {got.tolist()}"


@case("wrong", seconds=90)
@isolated
def machine_with_another_numpy_is_refused():
    """A machine whose NumPy has another version is refused, and is named."""
    import skerry as sk

    slurm(2)
    Path("other").mkdir()
    Path("other/sitecustomize.py").write_text("import numpy\nnumpy.__version__ = '2.4.0'")
    choice = f"if [ $SLURMD_NODENAME = n2 ]; then export PYTHONPATH={Path('other').absolute()}; fi"
    try:
        sk.Mesh(4, cluster="slurm", job={"python": sys.executable, "prologue": [choice]})
    except sk.MeshError as error:
        assert "n2" in str(error) and "has NumPy 2.4.0" in str(error), error
    else:
        raise AssertionError("the mesh started")


@case("wrong", seconds=90)
@isolated
def script_in_a_job_gives_the_bits_of_one_on_the_login_node():
    """On a mixed partition, a script in a job is held to the same instruction set as one that
    submits its own."""
    if "avx512f" not in text_of("/proc/cpuinfo"):
        raise Skipped("it needs a processor that goes beyond x86-64-v3")
    slurm(2)
    sh("for n in n1 n2; do scontrol update nodename=$n availablefeatures=kind-$n; done")
    code = """
        import zlib
        with sk.Mesh(2, cluster="slurm") as mesh:
            bits = np.exp(sk.linspace(0.1, 9, 100_000)).to_numpy()
            print(zlib.crc32(bits), "with", mesh.instruction_set)
    """
    line = script("job.py", code)
    outside, inside = sh(line), sh(f"srun -n1 -c2 {line}")
    assert outside.split()[0] == inside.split()[0], f"{outside}, but in a job {inside}"


# Hangs


@case("hang", seconds=90, measured=True)
def disagreement_fails_the_mesh_though_the_function_catches_it():
    """Ranks that disagree on a collective fail the mesh at once, whatever the function catches."""
    import skerry as sk

    def model(comm):
        for _ in range(45):
            spin(1)
            try:
                comm.all_reduce(1.0, op="max" if comm.rank == 3 else "sum")
            except Exception:
                continue

    with sk.Mesh(4):
        began = time.monotonic()
        with contextlib.suppress(sk.MeshError):
            sk.local_map(model, placements=(sk.Shard(0),))
        assert (took := time.monotonic() - began) < 30, f"the mesh went on for {took:.0f} s"


@case("hang", seconds=90, measured=True)
@isolated
def cancel_ends_a_wait_in_the_queue():
    """`cancel()` ends the wait of a released mesh that is queueing for its nodes."""
    import skerry as sk

    slurm(1)
    mesh = sk.Mesh(2, cluster="slurm", store=begun("saves"))
    x = rows(sk, 9)
    assert mesh.release()
    sh("sbatch -n2 -o /dev/null --wrap 'sleep 600'")
    assert until(lambda: sh("squeue -h -tR -o%j") == "wrap", 20)
    reader = threading.Thread(target=lambda: float(x.sum()), daemon=True)
    reader.start()
    assert until(lambda: sh("squeue -h -tPD -o%j") == "skerry", 20)
    threading.Thread(target=mesh.cancel, daemon=True).start()
    reader.join(30)
    assert not reader.is_alive(), "30 s after cancel(), the reader still waits"


# Sound meshes that fail


@case("crash", seconds=90)
@isolated
def last_task_of_a_job_array_can_open_a_mesh():
    """docs/slurm.md: "Inside a job, whether `sbatch`, `salloc`, `srun` or submitit started your
    script, the same call uses the nodes that you already have."
    """
    slurm(1)
    line = script("job.py", "with sk.Mesh(2, cluster='slurm'): print(float(sk.ones(9).sum()))")
    sh(f"sbatch --array=1-2 -n2 -o out-%a --wrap '{line}'")
    assert until(lambda: not sh("squeue -h"), 60)
    for task in 1, 2:
        last = text_of(f"out-{task}").strip().rpartition("\n")[2]
        assert last == "9.0", f"task {task}: {last}"


@case("promise", seconds=120)
@isolated
def next_mesh_in_a_job_that_has_lost_a_node_does_without_that_spare():
    """docs/deployment.md: "With `--no-kill`, that job outlives any node but the first"."""
    slurm(3)
    code = """
        def machines(workers, spares):
            with sk.Mesh(workers, cluster="slurm", spares=spares) as mesh:
                print(float(sk.ones(9).sum()), len({worker.machine for worker in mesh.workers}))
        os.system("scontrol update nodename=n3 state=down reason=lost")
        machines(4, spares=1)
        machines(2, spares=1)  # This mesh is small enough to keep its spare.
        os.system("scontrol update nodename=n2 state=down reason=lost")
        machines(2, spares=2)
    """
    sh(f"sbatch --wait -N3 --exclusive --no-kill -o out --wrap '{script('job.py', code)}' || true")
    said = [line for line in text_of("out").splitlines() if line.startswith("9.0")]
    assert said == ["9.0 2", "9.0 1", "9.0 1"], text_of("out")


@case("crash", seconds=120)
@isolated
def long_collective_in_local_map_is_not_taken_for_a_stuck_mesh():
    """One `comm.all_gather` may take 35 s on a slow link, as long as bytes flow."""
    import skerry as sk

    with sk.Mesh(2, machines=2) as mesh:
        x = rows(sk, (4000, 4000))
        mesh.wait()
        sh("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 30mbit burst 64k limit 256k")
        total = sk.local_map(lambda c, a: c.all_gather(a).sum(), x, placements=(sk.Replicate(),))
        assert float(total) == 16e6


@case("crash", seconds=120)
@isolated
def short_suspension_of_the_job_is_not_a_failure():
    """A job that Slurm suspends for 8 s at a time, as gang scheduling does, never fails its
    mesh."""
    import skerry as sk

    slurm(1)
    with sk.Mesh(2, cluster="slurm"):
        x = rows(sk, 8)
        for _ in range(5):
            sh("scontrol suspend 1; sleep 8; scontrol resume 1")
            assert float(x.sum()) == 8


@case("crash", seconds=240)
@isolated
def head_that_wakes_alone_gives_way_to_the_cluster():
    """A head that was paused until the others had re-formed wakes with no followers. It gives way,
    and their meshes go on."""
    import psutil

    import skerry as sk

    if not find_spec("ray"):
        raise Skipped("it needs Ray")
    os.environ["HOME"], heads, nodes = os.getcwd(), "10.78.0.1,10.78.0.2", {}
    for k, inside in machines(3).items():
        line = f"exec {sys.executable} -um skerry node --head {heads} --data d{k} --cores 1"
        nodes[k] = subprocess.Popen([*inside, "sh", "-c", f"{line} --name n{k} >log{k} 2>&1"])
        assert until(lambda k=k: "has joined 10.78.0.1" in text_of(f"log{k}"), 60)
    paused = [head := psutil.Process(nodes[1].pid), *head.children(recursive=True)]
    for process in paused:
        process.suspend()
    assert until(lambda: all("joined 10.78.0.2" in text_of(f"log{k}") for k in (2, 3)), 90)
    with sk.Mesh(2, cluster=heads):
        x = rows(sk, 9)
        for process in paused:
            process.resume()
        for _ in range(15):
            time.sleep(1)
            assert float(x.sum()) == 9


# Other promises


@case("promise", seconds=300)
@isolated
def chain_of_short_operations_outlives_the_time_limit():
    """A chain of 800 short operations, with one read at its end, outlives its job's time limit."""
    import skerry as sk

    def step(row):
        spin(0.25)
        return row + 1

    slurm(1)
    with sk.Mesh(2, cluster="slurm", job={"time": 1}, store=begun("saves")):
        x = rows(sk, (2, 8))
        for _ in range(400):
            x = sk.roll(sk.apply_gufunc(step, "(n)->(n)", x, output_dtypes=float), 1, axis=0)
        assert float(x.mean()) == 401


@case("promise", seconds=300, long=True)
@isolated
def chain_on_an_unread_file_outlives_the_time_limit():
    """So does a chain that begins with a large file, which nothing has read yet."""
    import zarr

    import skerry as sk

    def step(block):
        spin(0.25 * len(block) / 1000)
        return block + 1

    slurm(1)
    zarr.create_array("in.zarr", shape=(2000, 2000), dtype="f8", chunks=(100, 2000), fill_value=1)
    with sk.Mesh(2, cluster="slurm", job={"time": 1}, store=begun("saves")):
        x = sk.open_zarr("in.zarr", placements=(sk.Shard(0),))
        for _ in range(400):
            x = sk.apply_gufunc(step, "(n)->(n)", x, output_dtypes=float)
        assert float(x.mean()) == 401


@case("promise", seconds=300, long=True)
@isolated
def chain_that_fills_the_memory_outlives_the_time_limit():
    """So does a chain whose array takes over a third of `memory_limit`."""
    import skerry as sk

    def step(block):
        spin(0.25 * len(block) / 1000)
        return block + 1

    slurm(1)
    with sk.Mesh(2, cluster="slurm", job={"time": 1}, store=begun("saves"), memory_limit="40 MiB"):
        x = rows(sk, (2000, 2000)).persist()
        for _ in range(400):
            x = sk.apply_gufunc(step, "(n)->(n)", x, output_dtypes=float)
        assert float(x.mean()) == 401


@case("promise", seconds=300, long=True)
@isolated
def chain_that_suddenly_slows_outlives_the_time_limit():
    """A chain of short operations outlives its job's time limit, though many quick ones have made
    its batches long."""
    import skerry as sk

    def step(row):
        spin(0.25)
        return row + 1

    slurm(1)
    with sk.Mesh(2, cluster="slurm", job={"time": 1}, store=begun("saves")):
        x = rows(sk, (2, 8))
        for _ in range(5000):
            x = sk.roll(x, 1, axis=0)
        for _ in range(400):
            x = sk.apply_gufunc(step, "(n)->(n)", x, output_dtypes=float)
        assert float(x.mean()) == 401


@case("promise", seconds=400, long=True)
@isolated
def chain_of_long_operations_that_is_saved_outlives_the_time_limit():
    """So does one of a few operations that each take a seventh of the job, and ends in a save."""
    import skerry as sk

    def step(row):
        spin(8)
        return row + 1

    slurm(1)
    with sk.Mesh(
        2, cluster="slurm", job={"time": 1}, store=begun(Path("saves").absolute().as_uri())
    ):
        x = rows(sk, (2, 8))
        for _ in range(13):
            x = sk.apply_gufunc(step, "(n)->(n)", x, output_dtypes=float)
        sk.save(x, "x")
        assert float(sk.load("x").mean()) == 14


@case("promise", seconds=300)
@isolated
def recovery_late_in_a_job_does_not_make_the_next_job_futile():
    """docs/slurm.md: if Slurm ends the job, `on_failure="recover"` submits another by itself. It
    raises only if "the next would do no better".
    """
    import skerry as sk

    slurm(1)
    with sk.Mesh(
        2, cluster="slurm", job={"time": 1}, store=begun("saves"), on_failure="recover"
    ) as mesh:
        x = rows(sk, 8)
        time.sleep(mesh.time_left - 20)
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        y = sk.local_map(lambda comm, a: spin(54) or a, x, placements=x.placements)
        assert float(y.sum()) == 8


@case("promise", seconds=120)
@isolated
def cut_during_local_map_is_recovered_from():
    """A mesh that recovers by itself comes through a cut of 35 s while a `local_map` function
    runs."""
    import skerry as sk

    def share(comm, own):
        spin(4)
        return own / comm.all_reduce(own.sum())

    nodes = slurm(2)
    with sk.Mesh(4, cluster="slurm", on_failure="recover") as mesh:
        x = rows(sk, 8)
        mesh.wait()
        for pair in (1, 2), (2, 1):
            threading.Timer(2, cut, (nodes, *pair)).start()
            threading.Timer(37, heal, (nodes, *pair)).start()
        assert float(sk.local_map(share, x, placements=x.placements).sum()) == 1


@case("promise", seconds=200)
@isolated
def machine_that_no_other_can_reach_is_the_one_left_out():
    """When one machine of seven loses its links to all the others, recovery leaves that one out."""
    import skerry as sk

    nodes = slurm(8)
    options = {"machines": 7, "spares": 1, "on_failure": "recover", "deadline": 2}
    with sk.Mesh(7, cluster="slurm", **options) as mesh:
        x, faulty = rows(sk, (700, 700)), int(mesh.workers[0].machine[1:])
        mesh.wait()
        for other in nodes.keys() - {faulty}:
            cut(nodes, faulty, other)
            cut(nodes, other, faulty)
        assert float((x + x.T).sum()) == 2 * 700 * 700
        assert f"n{faulty}" not in {worker.machine for worker in mesh.workers}


@case("promise", seconds=200)
@isolated
def machine_that_is_cut_off_from_its_one_partner_is_left_out():
    """So it does on a mesh of two machines, where each start shows only one cut link."""
    import skerry as sk

    nodes = slurm(5)
    options = {"machines": 2, "spares": 3, "on_failure": "recover", "deadline": 2}
    with sk.Mesh(2, cluster="slurm", **options) as mesh:
        x, faulty = rows(sk, (700, 700)), int(mesh.workers[0].machine[1:])
        mesh.wait()
        for other in nodes.keys() - {faulty}:
            cut(nodes, faulty, other)
            cut(nodes, other, faulty)
        assert float((x + x.T).sum()) == 2 * 700 * 700
        left = {worker.machine for worker in mesh.workers}
        assert f"n{faulty}" not in left, f"n{faulty} is cut off, and the mesh is on {left}"


@case("promise", seconds=200)
@isolated
def recovery_by_hand_does_not_keep_the_machine_that_reports_each_cut():
    """So does `recover()`, by its second try, on a mesh that raises at the first cut link. The
    faulty machine loses its links while its partner computes, so it is the first to report."""
    import skerry as sk

    def count(comm):
        comm.all_reduce(1.0)
        if comm.rank == 0:
            for other in others:
                cut({faulty: ()}, faulty, other)
        spin(20 * comm.rank)
        return comm.all_reduce(1.0)

    nodes = slurm(4)
    with sk.Mesh(2, cluster="slurm", machines=2, spares=2, deadline=2) as mesh:
        faulty = int(mesh.workers[0].machine[1:])
        others = sorted(nodes.keys() - {faulty})
        for _ in range(2):
            with contextlib.suppress(sk.MeshError):
                sk.local_map(count, placements=(sk.Replicate(),))
            for other in others:
                heal(nodes, faulty, other)
            mesh.recover()
            if f"n{faulty}" not in (left := {worker.machine for worker in mesh.workers}):
                return
        raise AssertionError(f"n{faulty} was cut off twice, and the mesh is on {left}")


def slurm_with_an_epilog(seconds, settings=""):
    """While that runs, Slurm says of a job that has ended only that it is completing."""
    Path("epilog").write_text(f"#!/bin/sh\n/bin/sleep {seconds}\n")
    Path("epilog").chmod(0o755)
    slurm(2, f"Epilog={Path('epilog').absolute()}\n{settings}")


def error_of(work):
    import skerry as sk

    try:
        work()
    except sk.MeshError as error:
        return str(error)
    raise AssertionError(f"it carried on, and the jobs are {every_job()}")


def every_job():
    return sh("squeue -h --states=all --sort=i -o%i").split()


def keep_busy(x):
    for _ in range(80):
        assert float(x.sum()) == x.size
        time.sleep(0.25)


@case("promise", seconds=120)
@isolated
def cancelled_job_is_not_replaced_during_its_epilog():
    """docs/slurm.md: `on_failure="recover"` "raises first if the job was rejected or cancelled"."""
    import skerry as sk

    slurm_with_an_epilog(8)
    with sk.Mesh(2, cluster="slurm", on_failure="recover") as mesh:
        x = rows(sk, 8)
        sh("scancel 1")
        assert "Slurm job 1 was cancelled" in error_of(lambda: keep_busy(x))
        assert every_job() == ["1"]
        mesh.recover()
        assert float(x.sum()) == 8


@case("promise", seconds=120)
@isolated
def job_that_is_cancelled_as_it_starts_is_not_replaced_during_its_epilog():
    """The same holds before the mesh has any workers."""
    import skerry as sk

    slurm_with_an_epilog(8)
    job = {"prologue": "if [ $SLURM_JOB_ID = 1 ]; then scancel 1; sleep 60; fi"}
    said = error_of(lambda: sk.Mesh(2, cluster="slurm", on_failure="recover", job=job))
    assert "Slurm job 1 was cancelled" in said and every_job() == ["1"], said


def cancel_during_a_prolog(settings, has_begun):
    import skerry as sk

    Path("prolog").write_text("#!/bin/sh\n/bin/sleep 8\n")
    Path("prolog").chmod(0o755)
    slurm(2, f"Prolog={Path('prolog').absolute()}\n{settings}")
    threading.Thread(target=lambda: until(has_begun, 60) and sh("scancel 1")).start()
    said = error_of(lambda: sk.Mesh(2, cluster="slurm", on_failure="recover", queue_timeout=60))
    assert "Slurm job 1 was cancelled" in said and every_job() == ["1"], said


@case("hang", seconds=120)
@isolated
def job_that_is_cancelled_in_its_prolog_is_not_waited_for():
    """Slurm goes on giving "Prolog" as the reason of such a job."""
    cancel_during_a_prolog("PrologFlags=Alloc\n", lambda: sh("squeue -h -o%r") == "Prolog")


@case("promise", seconds=120)
@isolated
def job_that_is_cancelled_as_srun_starts_is_not_replaced():
    """`srun` then lingers for half a minute, so its pilots seem only to be silent."""
    cancel_during_a_prolog("", lambda: "skerry" in sh("squeue -hs -o%j"))


@case("promise", seconds=120)
@isolated
def error_says_how_the_job_ended_without_waiting_for_its_epilog():
    """Nor does `recover()` wait for that, since whoever calls it has heard the error."""
    import skerry as sk

    preemption = "PreemptType=preempt/partition_prio\nPreemptMode=CANCEL\n"
    slurm_with_an_epilog(600, f"{preemption}PartitionName=urgent Nodes=n2 PriorityTier=2\n")
    with sk.Mesh(2, cluster="slurm") as mesh:
        x = rows(sk, 8)
        sh("scancel 1")
        assert "Slurm job 1 was cancelled" in (said := error_of(lambda: keep_busy(x))), said
        mesh.recover()
        assert float(x.sum()) == 8
        sh("sbatch -p urgent --exclusive -o /dev/null --wrap true")
        assert "Slurm job 2 was pre-empted" in (said := error_of(lambda: keep_busy(x))), said


@case("promise", seconds=120)
@isolated
def job_that_ended_uncancelled_is_replaced_after_its_epilog():
    """Until then it looks just like one that was cancelled."""
    import skerry as sk

    slurm_with_an_epilog(8)
    with sk.Mesh(2, cluster="slurm", on_failure="recover") as mesh:
        x = rows(sk, 8)
        sh("scancel --batch --signal=HUP 1")  # Its script then ends as if the work were done.
        assert until(lambda: float(x.sum()) == 8 and mesh.recoveries, 60)


@case("promise", seconds=120)
@isolated
def job_that_slurm_cancels_for_a_failed_prolog_is_replaced():
    """A site's prolog checks each node's health. Nobody chose to end the job of one that fails."""
    import skerry as sk

    Path("prolog").write_text("#!/bin/sh\n[ $SLURMD_NODENAME != n1 ]\n")
    Path("prolog").chmod(0o755)
    slurm_with_an_epilog(8, f"Prolog={Path('prolog').absolute()}\n")
    with sk.Mesh(2, cluster="slurm", on_failure="recover") as mesh:
        assert float(rows(sk, 8).sum()) == 8 and mesh.workers[0].machine == "n2"
        assert every_job() == ["1", "2"]


@case("promise", seconds=120)
@isolated
def node_that_is_drained_outside_the_job_does_not_excuse_a_cancellation():
    """A large cluster always has some."""
    import skerry as sk

    slurm(2)
    sh("scontrol update nodename=n2 state=drain reason=repairs")
    job = {"prologue": "if [ $SLURM_JOB_ID = 1 ]; then scancel 1; sleep 60; fi"}
    said = error_of(lambda: sk.Mesh(2, cluster="slurm", on_failure="recover", job=job))
    assert "Slurm job 1 was cancelled" in said and every_job() == ["1"], said


@case("promise", seconds=120)
@isolated
def cancelled_job_is_not_replaced_if_the_controller_is_slow():
    """docs/slurm.md: `on_failure="recover"` "raises first if the job was rejected or cancelled"."""
    import skerry as sk

    slurm(2)
    slow = Path("slow").absolute()
    Path("squeue").write_text(
        f'#!/bin/sh\n[ -e {slow} ] && sleep 4\nexec {shutil.which("squeue")} "$@"\n'
    )
    Path("squeue").chmod(0o755)
    os.environ["PATH"] = f"{Path.cwd()}:{os.environ['PATH']}"
    with sk.Mesh(2, cluster="slurm", on_failure="recover"):
        x = rows(sk, 8)
        sh(f"touch {slow}; scancel 1")
        assert "Slurm job 1 was cancelled" in error_of(lambda: keep_busy(x))


@case("promise", seconds=90)
@isolated
def what_a_function_prints_reaches_the_log():
    """docs/slurm.md: `output` is "The job's log: all that the prologue, Slurm and your functions
    print. By default that goes to your script's standard error".
    """
    import skerry as sk

    os.environ.pop("PYTHONUNBUFFERED", None)
    slurm(1)
    with sk.Mesh(2, cluster="slurm", job={"output": "job.log"}):
        x = rows(sk, 8)
        sk.local_map(lambda comm, a: print("no convergence") or a, x, placements=x.placements)
    assert until(lambda: text_of("job.log").count("no convergence") == 2, 8), "it is not in the log"


@case("promise", seconds=120)
@isolated
def submission_that_timed_out_leaves_no_job():
    """docs/slurm.md: "The job ends when the mesh closes, when you interrupt the wait, or when your
    process dies."
    """
    import skerry as sk

    slurm(1)
    controller = int(text_of("slurm/slurmctld.pid"))
    os.kill(controller, signal.SIGSTOP)
    threading.Timer(20, os.kill, (controller, signal.SIGCONT)).start()
    with contextlib.suppress(sk.MeshError):
        sk.Mesh(2, cluster="slurm").close()
    assert until(lambda: sh("squeue -h -tall || true"), 30), "the job was never accepted"
    assert until(lambda: not sh("squeue -h"), 30), f"with no mesh: {sh('squeue -h -o%j,%T')}"


@case("promise", seconds=120)
@isolated
def submission_with_its_own_comment_that_timed_out_leaves_no_job():
    """So does one whose `job=` sets `comment`. Another job with the same comment is left alone."""
    import skerry as sk

    slurm(1)
    sh("sbatch --hold --job-name=skerry --comment=tides -o /dev/null --wrap true")
    controller = int(text_of("slurm/slurmctld.pid"))
    os.kill(controller, signal.SIGSTOP)
    threading.Timer(20, os.kill, (controller, signal.SIGCONT)).start()
    with contextlib.suppress(sk.MeshError):
        sk.Mesh(2, cluster="slurm", job={"comment": "tides"}).close()
    comments = lambda: sh("squeue -h -tall -o%k || true").split()  # noqa: E731
    assert until(lambda: comments() == ["tides"] * 2, 30), "the job was never accepted"
    assert until(lambda: sh("squeue -h -o%A") == "1", 30), f"left: {sh('squeue -h -o%A,%T')}"


@case("promise", seconds=120, long=True)
@isolated
def submission_with_a_comment_that_timed_out_leaves_no_job():
    """A submission that timed out leaves no job, though the user has given it a comment."""
    import skerry as sk

    slurm(1)
    controller = int(text_of("slurm/slurmctld.pid"))
    os.kill(controller, signal.SIGSTOP)
    threading.Timer(20, os.kill, (controller, signal.SIGCONT)).start()
    with contextlib.suppress(sk.MeshError):
        sk.Mesh(2, cluster="slurm", job={"comment": "tides"}).close()
    assert until(lambda: sh("squeue -h -tall || true"), 30), "the job was never accepted"
    assert until(lambda: not sh("squeue -h"), 30), f"with no mesh: {sh('squeue -h -o%j,%T')}"


@case("promise", seconds=120, long=True)
@isolated
def cut_during_local_map_with_a_short_timeout_is_recovered_from():
    """A cut is recovered from, though the function's `timeout` is shorter than the deadline."""
    import skerry as sk

    def share(comm, own):
        spin(4)
        return own / comm.all_reduce(own.sum())

    nodes = slurm(2)
    with sk.Mesh(4, cluster="slurm", on_failure="recover") as mesh:
        x = rows(sk, 8)
        mesh.wait()
        for pair in (1, 2), (2, 1):
            threading.Timer(2, cut, (nodes, *pair)).start()
            threading.Timer(37, heal, (nodes, *pair)).start()
        assert float(sk.local_map(share, x, placements=x.placements, timeout=3).sum()) == 1


@case("promise", seconds=200, long=True)
@isolated
def recovery_by_hand_leaves_out_the_machine_that_no_other_can_reach():
    """`mesh.recover()` leaves out a machine that has lost its links to all the others."""
    import skerry as sk

    nodes = slurm(8)
    with sk.Mesh(7, cluster="slurm", machines=7, spares=1, deadline=2) as mesh:
        x, faulty = rows(sk, (700, 700)), int(mesh.workers[0].machine[1:])
        mesh.wait()
        for other in nodes.keys() - {faulty}:
            cut(nodes, faulty, other)
            cut(nodes, other, faulty)
        with contextlib.suppress(sk.MeshError):
            float((x + x.T).sum())
        mesh.recover()
        assert f"n{faulty}" not in {worker.machine for worker in mesh.workers}


@case("promise", seconds=200)
@isolated
def machine_behind_a_firewall_that_rejects_is_left_out():
    """A firewall that refuses calls, where a cut would drop them, costs no more than a cut does."""
    import skerry as sk

    nodes = slurm(4)
    options = {"machines": 3, "spares": 1, "on_failure": "recover", "deadline": 2}
    with sk.Mesh(3, cluster="slurm", **options) as mesh:
        x, faulty = rows(sk, (300, 300)), int(mesh.workers[2].machine[1:])
        mesh.wait()
        for other in nodes.keys() - {faulty}:
            sh(f"ip a add 10.78.0.{faulty}/32 dev lo", nodes[other])  # where nothing listens
            sh(f"ip a add 10.78.0.{other}/32 dev lo", nodes[faulty])
        assert float((x + x.T).sum()) == 2 * 300 * 300
        assert f"n{faulty}" not in {worker.machine for worker in mesh.workers}


def plain_ray():
    """A cluster of Ray's own making, with two cores and a GPU. Returns its address."""
    if not find_spec("ray"):
        raise Skipped("it needs Ray")
    os.environ.update(RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=os.urandom(16).hex())
    os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0", RAY_TMPDIR="/dev/shm")
    words = "start --head --port=6390 --node-ip-address=127.0.0.1 --num-cpus=2 --num-gpus=1"
    words += " --include-dashboard=false --object-store-memory=80000000 --disable-usage-stats"
    subprocess.run([sys.executable, "-m", "ray.scripts.scripts", *words.split()], check=True)
    return "127.0.0.1:6390"


@case("crash", seconds=180)
@isolated
def mesh_queues_on_ray_beside_a_group_that_has_no_cores():
    """Somebody else holds the cluster's GPU, and for a while its cores."""
    address = plain_ray()
    import ray

    import skerry as sk

    ray.init(address, logging_level="ERROR")
    groups = [ray.util.placement_group([bundle]) for bundle in ({"GPU": 1}, {"CPU": 2})]
    assert all(group.wait(60) for group in groups)
    threading.Timer(15, ray.util.remove_placement_group, groups[1:]).start()
    with sk.Mesh(1, cluster=address):
        assert float(sk.ones(9).sum()) == 9


@case("hang", seconds=180)
@isolated
def script_that_uv_runs_opens_a_mesh_on_ray():
    """A shell stands in for `uv`. The script works beside the library, where its holder stays,
    since Ray would otherwise read every file of this machine if the test failed."""
    job = f"""
        os.chdir(os.path.dirname(sk.__path__[0]))
        with sk.Mesh(1, cluster={plain_ray()!r}):
            assert float(sk.ones(9).sum()) == 9
    """
    Path("run").write_text(f"{script('job.py', job)}\nexit $?\n")
    subprocess.run(["uv", "run", "job.py"], executable="/bin/sh", check=True, timeout=120)


if __name__ == "__main__":
    main()
