"""Queues, time limits and the guards between people, on Ray and Slurm. They need root."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from importlib.util import find_spec
from pathlib import Path

from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.scenes.sites import (
    SKERRY,
    await_nodes,
    isolated,
    last_line,
    need,
    python,
    run,
    script,
    start,
    start_node,
    text_of,
    until,
)


def start_python(name, code, **variables):
    """What it prints goes to NAME.log."""
    return start(f"{name}.log", sys.executable, "-u", script(f"{name}.py", code), **variables)


SLURM = """\
ClusterName=lab
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={top}/munge.socket
StateSaveLocation={top}/state
SlurmdSpoolDir={top}/spool
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=800
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
MailProg=/bin/true
NodeName=n1 NodeAddr=127.0.0.1 CPUs=4 RealMemory=8000
PartitionName=all Nodes=ALL Default=YES
"""


def slurm(*words):
    return subprocess.run(words, text=True, capture_output=True).stdout.strip()


def start_slurm(settings=""):
    """A real controller and one node, on this case's own loopback."""
    if not (shutil.which("slurmd") and shutil.which("munged")):
        raise Skipped("it needs Slurm and munge")
    (top := Path("slurm").absolute()).mkdir()
    # Slurm resolves no address at all unless the machine has one besides 127.0.0.1.
    subprocess.run("ip address add 127.0.0.2/8 dev lo", shell=True, check=True)
    host = socket.gethostname().partition(".")[0]
    (top / "slurm.conf").write_text(SLURM.format(top=top, host=host) + settings)
    os.environ["SLURM_CONF"] = str(top / "slurm.conf")
    (top / "munge.key").touch(0o600)
    (top / "munge.key").write_bytes(os.urandom(64))
    files = [f"--{kind}-file={top}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
    start("slurm.log", "munged", "--foreground", "--force", f"--socket={top}/munge.socket", *files)
    assert until((top / "munge.socket").exists, 10), "munge did not start"
    controller = start("slurm.log", "slurmctld", "-D")
    start("slurm.log", "slurmd", "-D", "-N", "n1")
    assert until(lambda: slurm("sinfo", "-ho%t") == "idle", 40), "Slurm did not start"
    return controller


# Queues


def opens(shape, **options):
    """The machines of a mesh's workers, or else why it has none."""
    code = f"""
        try:
            with sk.Mesh({shape}, cluster=HEAD, queue_timeout=10, **{options}) as mesh:
                print("on", *sorted({{x.machine for x in mesh.workers}}))
        except sk.MeshError as error:
            print(repr(error))
    """
    return last_line(python("opens.py", code))


@case("hang", seconds=120)
@isolated
def one_machine_with_little_memory_keeps_a_mesh_off_an_idle_cluster():
    """P7, P88 and P225. Plain use, on machines that differ in their memory for each core.

    One machine has 4 cores and 8 GiB, and runs a mesh of four workers of 1 GiB. Add a second, of 4
    cores and 1.5 GiB, and the same mesh queues for ever, though the cluster is idle. It is told
    that "it needs 12 cores". Expected: it starts on the first machine, as before.

    Cause: `_cores_per_slot` in cluster/remote/placement.py takes the most cores that a worker would
    need on any machine, and `shape_for` asks that of all. It never tries leaving a machine out.
    """
    start_node(0, "--cores=4", "--memory=8G")
    start_node(1, "--cores=4", "--memory=1500M" if TRIGGER else "--memory=8G")
    await_nodes(2)
    said = opens(4, memory_limit="1 GiB")
    assert said.startswith("on "), said.partition(" s: ")[2] or said


@case("hang", seconds=120, long=True)
@isolated
def machine_with_another_version_of_a_package_is_named():
    """A mesh that needs such a machine is refused, where it would otherwise wait for ever."""
    need("cftime")
    (info := Path("site-packages/cftime-1.5.0.dist-info")).mkdir(parents=True)
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: cftime\nVersion: 1.5.0\n")
    start_node(0, "--cores=1")
    start_node(1, "--cores=1", PYTHONPATH=str(info.parent.absolute()))
    await_nodes(2)
    said = last_line(python("job.py", "sk.Mesh(2, cluster=HEAD, machines=2)"))
    assert "MeshError" in said and "has cftime 1.5.0, and the script has" in said, said


@case("hang", seconds=120)
@isolated
def mesh_with_a_spare_queues_for_ever_on_idle_machines_of_unequal_size():
    """P7, P88 and P225. Plain use, on machines that differ in their cores.

    The machines have 4, 4 and 2 cores. Six workers fit on one large and the small one, with the
    other large one spare. Expected: that, or an error that says why not. Got: it queues for ever,
    and logs "it needs 9 cores, and 10 of 10 are free".

    Cause: `_bundles` in cluster/remote/placement.py falls back on even parts that it has just found
    not to fit, and the test for a shortage in `shape_for` compares only the totals.
    """
    for k, cores in enumerate([4, 4, 2 if TRIGGER else 3]):
        start_node(k, f"--cores={cores}")
    await_nodes(3)
    said = opens(6, spares=1)
    assert "10 of 10 are free" not in said and (TRIGGER or said.startswith("on ")), said[-80:]


@case("promise", seconds=120)
@isolated
def mesh_is_given_fewer_machines_than_it_asked_for():
    """P225: `machines=` is "the fewest machines to spread over". Plain use, on unequal machines.

    They have 4, 1 and 1 cores, and somebody is using a small one. A mesh of five
    with `machines=3` should wait. It starts on two machines, and says nothing.

    Cause: `_bundles` in cluster/remote/placement.py then asks Ray for "SPREAD", which is only a
    wish, and `_allocate` in cluster/remote/launcher.py does not count the machines that it gets.
    """
    start_node(0, "--cores=1")
    await_nodes(1)
    if TRIGGER:
        start_python("other", "mesh = sk.Mesh(1, cluster=HEAD); print('open'); time.sleep(100)")
        assert until(lambda: "open" in text_of("other.log"), 40), text_of("other.log")
    start_node(1, "--cores=1")
    start_node(2, "--cores=4")
    await_nodes(3)
    said = opens(5, machines=3)
    assert said == "on n0 n1 n2" or (TRIGGER and "gave up waiting" in said), f"it runs {said}"


@case("promise", seconds=150)
@isolated
def mesh_that_gave_way_comes_back_on_half_its_memory_and_fails():
    """P31 and P140: a mesh that gives way queues again, and carries on. Plain use of a busy
    cluster, with `spill=False`, or with work that cannot spill.

    A mesh of four has 512 MiB for each worker, and holds 305. It gives way. At its next operation
    another mesh has two of the four cores, for 15 s. Expected: it waits for them. Got: it takes the
    two idle cores after a second, and raises "the machines that are left have too little memory for
    this job; add a machine", which ends a script.

    Cause: `crowded` in cluster/remote/placement.py spares only a mesh that is recovering.
    `_allocate` in cluster/remote/launcher.py sends `memory_needed` only after a failure.
    """
    start_node(0, "--cores=4")
    await_nodes(1)
    code = f"""
        import threading
        sk.init_store("store")
        mesh = sk.Mesh(4, cluster=HEAD, store="file://" + os.path.abspath("store"), spill=False)
        x = (sk.arange(160_000_000) % 7).persist()
        total = int(x.sum())
        assert mesh.release()
        other = sk.Mesh({2 if TRIGGER else 4}, cluster=HEAD, lease=None)
        threading.Timer(15, other.close).start()
        try:
            print(int(x.sum()) == total)
        except sk.MeshError as error:
            print(repr(error))
    """
    said = last_line(python("job.py", code))
    assert said == "True", said


@case("promise", seconds=120)
@isolated
def mesh_that_gave_way_waits_five_times_its_queue_timeout():
    """P88: a mesh "raises `MeshError` at `queue_timeout`". Plain use of a busy cluster.

    A mesh with `queue_timeout=5` has given way, and the cores are taken. Expected: its next read
    raises after 5 s. Got: after 25 s. Each new attempt also gives up its place in the queue.

    Cause: `Supervisor._revive` in driver/recovery/supervisor.py takes the timeout that
    `_await_grant` in cluster/remote/launcher.py raises for a failed start, and makes five attempts.
    """
    start_node(0, "--cores=2")
    await_nodes(1)
    code = f"""
        sk.init_store("store")
        store = "file://" + os.path.abspath("store")
        mesh = sk.Mesh(2, cluster=HEAD, store=store, queue_timeout=5)
        x = sk.arange(1000).persist()
        assert mesh.release()
        other, began = sk.Mesh(2, cluster=HEAD, lease=None), time.monotonic()
        try:
            int(x.sum()) if {TRIGGER} else sk.Mesh(2, cluster=HEAD, queue_timeout=5)
        except sk.MeshError:
            print(time.monotonic() - began)
    """
    waited = float(last_line(python("job.py", code)))
    assert waited < 12, f"it raised after {waited:.0f} s"


@case("promise", seconds=90)
@isolated
def pool_of_a_killed_driver_keeps_its_checkpoints_in_the_store():
    """P23: when a driver dies, its pins and checkpoints are removed. An ordinary fault.

    The script has a `ProcessPoolExecutor`, and is killed. Python leaves such a pool's processes
    waiting for ever. The mesh's workers end, but its checkpoint stays for as long as those do.

    Cause: `Cleanup.arm` in driver/recovery/cleanup.py waits for a pipe to close, and forked
    children keep its other end. net/channel.py closes its own links in a child, and nothing closes
    this.
    """
    code = f"""
        from concurrent.futures import ProcessPoolExecutor
        from multiprocessing import get_context
        sk.init_store("store")
        mesh = sk.Mesh(2, store="file://" + os.path.abspath("store"))
        x = sk.random.default_rng(0).random((2000, 2000)).persist()
        assert mesh.release()
        if {TRIGGER}:
            pool = ProcessPoolExecutor(2, get_context("fork"))
            list(pool.map(abs, range(4)))
        print("ready")
        time.sleep(100)
    """
    driver = start_python("job", code)
    assert until(lambda: "ready" in text_of("job.log"), 40), text_of("job.log")

    def has_checkpoint():
        return "skerry-checkpoints/" in run(*SKERRY, "store", "ls", "store")[1]

    assert has_checkpoint(), "it made no checkpoint"
    driver.kill()
    driver.wait()
    assert until(lambda: not has_checkpoint(), 25), "its checkpoint is still there after 25 s"


@case("promise", seconds=60)
def skerry_run_exits_with_0_before_the_scripts_pool_has_written():
    """P230: `skerry run` runs a script on a mesh that ends with it. Plain use.

    The script hands its writes to a thread pool, and lets Python wait for that at exit. With
    `python job.py` all four stores are written. Expected: the same, or status 1. Got: the mesh is
    closed under the pool, most stores are missing, nothing is printed, and the status is 0.

    Cause: `main` in tools/cli/run.py leaves the mesh's block as soon as `runpy` returns, without
    waiting for the threads that Python would. `skerry explain` runs a script in the same way.
    """
    code = """
        from concurrent.futures import ThreadPoolExecutor
        x, writer = sk.ones(1000), ThreadPoolExecutor(1)
        for year in range(4):
            writer.submit(sk.to_zarr, x * year, f"{year}.zarr")
    """
    script("job.py", code + "    writer.shutdown()" * (not TRIGGER))
    status, _ = run(*SKERRY, "run", "job.py", "--mesh=1")
    written = len(list(Path().glob("*.zarr/zarr.json")))
    assert written == 4 or (status and TRIGGER), (
        f"it exits with {status}, and {written} of 4 stores"
    )


@known_bug
@case("promise", seconds=150)
@isolated
def mesh_that_is_queueing_fails_when_the_head_is_lost():
    """P88 and P139: a mesh waits until its `queue_timeout`, and one with no worker on a lost head
    goes on. An ordinary fault: the head's node is restarted while a mesh waits for cores.

    Expected: it joins the next head's queue, as a mesh that has given way does. Got: `MeshError` at
    once, so a restart of the head ends every script in the queue.

    Cause: `Allocation.hear` in cluster/remote/allocation.py seeks another holder only for a mesh
    that has been granted, and `Supervisor._first_start` tries again only under "recover".
    """
    head = start_node(0, "--cores=1")
    await_nodes(1)
    code = """
        with sk.Mesh(5, cluster=HEAD):
            print(float(sk.ones(5).sum()))
    """
    driver = start_python("job", code)
    assert until(lambda: "waiting for" in text_of("job.log"), 30), text_of("job.log")
    if TRIGGER:
        head.terminate()
        head.wait()
        start_node(0, "--cores=1")
    start_node(1, "--cores=4")
    driver.wait()
    assert (said := last_line(text_of("job.log"))) == "5.0", said[-150:]


def show_python_to_other_accounts():
    """If Python lies in a closed folder, this case's own mounts show only Python there."""
    places = sys.base_prefix, sys.prefix, find_spec("skerry").submodule_search_locations[0]
    held = {x: os.open(x, os.O_PATH) for x in sorted({Path(x).resolve() for x in places})}
    for path, descriptor in held.items():
        for above in reversed(path.parents):
            if above.exists() and not above.stat().st_mode & 1:
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "mode=755", "none", above], check=True
                )
        if not path.exists():
            path.mkdir(parents=True)
            source = f"/proc/{os.getpid()}/fd/{descriptor}"
            subprocess.run(["mount", "--no-canonicalize", "--bind", source, path], check=True)


@case("promise", seconds=120)
@isolated
def zarr_cannot_be_written_on_a_cluster_that_is_set_up_by_the_manual():
    """docs/clusters.md: "Your script stays the same", and P54. Plain use of
    deploy/skerry-node.service, whose workers run as `skerry` with systemd's umask of 022, while the
    script is the analyst's.

    The folder is open to a group that both are in. Expected: `to_zarr` writes there, as `sk.save`
    and `to_netcdf` do. Got: `StoreError`, whatever the analyst's umask. With 022 the workers cannot
    write in the staged write. With 002 the script cannot move the workers' folders out of it, and
    is left with files that it cannot delete. xarray's modes "w", "a", "r+" and appends all fail
    too.

    Cause: the staged writes of io/formats/zarr/publish, and the folders that the workers make in
    them, follow each process's own umask. The store has `rights.inherit` for this.
    """
    node, analyst, lab = 62100, 62101, 62110
    show_python_to_other_accounts()
    os.umask(0o022)
    os.mkdir("results")
    os.chown("results", 0, lab)
    os.chmod("results", 0o2775)
    os.chmod(".", 0o1777)
    os.environ["PYTHONDONTWRITEBYTECODE"], secret = "1", os.urandom(32).hex()

    def account(uid):
        (file := Path(f"home/{uid}/.skerry/secret").absolute()).parent.mkdir(
            parents=True, exist_ok=True
        )
        file.touch(0o600)
        file.write_text(secret)
        subprocess.run(["chown", "-R", f"{uid}:{uid}", f"home/{uid}"], check=True)
        variables = f"HOME={file.parents[1]}", f"USER=user{uid}", f"SKERRY_USER=user{uid}"
        return "setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={lab}", "env", *variables

    start_node(0, "--cores=2", before=account(node if TRIGGER else analyst))
    await_nodes(1)
    code = """
        os.umask(0o002)
        with sk.Mesh(2, cluster=HEAD):
            sk.to_zarr(sk.ones((1000, 1000)), "results/ones.zarr")
            print(float(sk.open_zarr("results/ones.zarr").mean()))
    """
    said = last_line(run(*account(analyst), sys.executable, script("job.py", code))[1])
    assert said == "1.0", said[-110:]


@case("promise", seconds=120)
@isolated
def what_one_function_has_printed_fails_other_peoples_meshes():
    """P33: one person's runaway function fails no other mesh. An ordinary mistake: a print in an
    inner loop, on a node whose temporary folder is small.

    That mesh fills the folder, fails, and is closed. Expected: the next person's mesh works. Got:
    the folder stays full until the node is restarted, and any function that prints raises
    `OSError`.

    Cause: `Membership.new_pilot` in node/membership.py appends every mesh's output to one
    `workers.log`, which has no bound and is never cleared.
    """
    subprocess.run("mkdir /mnt/n && mount -t tmpfs -o size=64m none /mnt/n", shell=True, check=True)
    start_node(0, "--cores=1", TMPDIR="/mnt/n")
    await_nodes(1)
    code = """
        def report(comm):
            for cell in range({}):
                print("cell", cell, "." * 80, flush=True)
            return np.ones(1)

        with sk.Mesh(1, cluster=HEAD):
            print(sk.local_map(report, placements=[sk.Replicate()]).to_numpy())
    """
    start_python("first", code.format(10**6 if TRIGGER else 1)).wait()
    assert last_line(python("second.py", code.format(100))) == "[1.]", "the next mesh fails too"


@case("security", seconds=90)
@isolated
def local_mesh_under_mpi_listens_on_every_interface():
    """K29. P64 and P68. Plain use of `transport="mpi"`.

    Expected: a local mesh listens on loopback alone. Got: ports on every address. The case only
    reads the kernel's table of listeners, in a network of its own.

    Cause: `Runtime` in net/mpi/runtime.py cannot confine Open MPI's launcher to loopback.
    """
    need("mpi4py", "psutil")
    import psutil

    code = f"""
        with sk.Mesh(2, transport="{"mpi" if TRIGGER else "tcp"}"):
            print("open")
            time.sleep(60)
    """
    start_python("job", code, PATH=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    assert until(lambda: "open\n" in text_of("job.log"), 45), text_of("job.log")
    listeners = [x.laddr for x in psutil.net_connections("tcp") if x.status == "LISTEN"]
    wide = sorted(x.ip for x in listeners if not x.ip.startswith(("127.", "::1")))
    assert not wide, f"it listens on {wide}"


def serve_disks(*people):
    """Three servers, and a certificate for each person. Returns the URL, and each one's
    variables."""
    disks = ",".join(f"127.0.0.{k}" for k in (1, 2, 3))
    os.mkdir("drives")
    subprocess.run("mount -t tmpfs -o size=1g none drives", shell=True, check=True)
    for name in disks.split(","):
        words = f"--disks={disks}", f"--name={name}", f"--data=drives/{name}"
        start(f"{name}.log", *SKERRY, "store", "serve", *words)
        assert until(lambda name=name: "is serving" in text_of(f"{name}.log"), 30), "no server"
    assert not run(*SKERRY, "store", "init", f"disks://{disks}")[0]
    own = {x: {"SKERRY_STORE_CREDENTIALS": os.path.abspath(f"{x}.certificate")} for x in people}
    for person, variables in own.items():
        paper = subprocess.check_output([*SKERRY, "store", "admit", person])
        subprocess.run([*SKERRY, "store", "join"], input=paper, env=os.environ | variables)
    return f"disks://{disks}", own


@case("security", seconds=120)
@isolated
def reader_goes_on_fetching_a_version_that_is_no_longer_shared():
    """K32. P67. Plain use.

    Bob loads Ann's array, but has no room to keep it, and reads nothing. She stops sharing it.
    Expected: the disks now refuse him. Got: he reads all of it from them.

    Cause: the tickets of `Guard._ticket` in io/store/disks/guard.py never lapse.
    """
    url, own = serve_disks("ann", "bob")
    as_ann = lambda code: python("ann.py", f"sk.Mesh(1, store={url!r}); {code}", **own["ann"])  # noqa: E731
    as_ann("sk.save(sk.ones(20_000_000), 'thesis'); sk.share('thesis', 'bob')")
    code = f"""
        sk.Mesh(1, store={url!r}, memory_limit="100 MiB", spill=False)
        x = sk.load("~ann/thesis")
        print("has read", x.mesh.stats().bytes_read)
        while not os.path.exists("withdrawn"):
            time.sleep(0.1)
        try:
            print(float((x if {TRIGGER} else sk.load("~ann/thesis")).sum()))
        except sk.StoreError:
            print("refused")
    """
    bob = start_python("bob", code, **own["bob"])
    assert until(lambda: "has read 0\n" in text_of("bob.log"), 30), text_of("bob.log")
    as_ann("sk.share('thesis', [])")
    Path("withdrawn").touch()
    bob.wait()
    assert (said := last_line(text_of("bob.log"))) == "refused", f"he reads its sum, {said}"


LIMITED = """
    sk.init_store("volume/store")
    store = "file://" + os.path.abspath("volume/store")
    mesh = sk.Mesh(2, cluster="slurm", job={"time": "1"}, store=store)
    sk.save(sk.ones(3), "inputs")
    x = sk.random.default_rng(0).random((2000, 2000)).persist()
    total = float(x.sum())
    print("ready")
    while not os.path.exists("later"):
        time.sleep(0.2)
    try:
        print(float(x.sum()) == total)
    except sk.MeshError as error:
        print(repr(error))
"""


def start_limited_job():
    start_slurm()
    os.mkdir("volume")
    subprocess.run("mount -t tmpfs -o size=200m none volume", shell=True, check=True)
    driver = start_python("job", LIMITED)
    assert until(lambda: "ready" in text_of("job.log"), 30), text_of("job.log")
    return driver


def assert_outlives_its_limit(driver):
    assert until(lambda: not slurm("squeue", "-h", "--states=RUNNING", "--jobs=1"), 120)
    Path("later").touch()
    driver.send_signal(signal.SIGCONT)
    driver.wait()
    print(text_of("job.log"))
    assert (said := last_line(text_of("job.log"))) == "True", said


@case("promise", seconds=200)
@isolated
def driver_suspended_past_its_time_limit_loses_its_mesh():
    """K57. P21 and P34. An ordinary fault: Ctrl-Z, for longer than the Slurm job has left.

    Expected: the next operation submits another job, as it does after a lease has run out. Got:
    `MeshError`, though the array could be computed again.

    Cause: `TimeLimit.poll` in driver/recovery/time_limit.py runs in the driver, and `was_evicted`
    in cluster/remote/launcher.py counts only a lease, and not a time limit.
    """
    driver = start_limited_job()
    if TRIGGER:
        driver.send_signal(signal.SIGSTOP)
    assert_outlives_its_limit(driver)


@case("promise", seconds=200)
@isolated
def checkpoint_before_a_time_limit_is_tried_only_once():
    """S24, its first half. P34. An ordinary fault: the store is full for a while.

    It has room again with more than 10 s of the job left, and the checkpoint takes under one.
    Expected: the mesh carries on in another job. Got: `MeshError`, as the job ran out of time.

    Cause: `TimeLimit._move_on` in driver/recovery/time_limit.py sets `_has_tried` after a failure
    too. A mesh whose borrowed cores are recalled goes through the same lines.
    """
    driver = start_limited_job()
    if TRIGGER:
        subprocess.run("cat /dev/zero >volume/others", shell=True)
        until(lambda: "checkpointed" in text_of("job.log"), 50)
        time.sleep(1)
        os.remove("volume/others")
    assert_outlives_its_limit(driver)


@case("crash", seconds=150)
@isolated
def mesh_whose_job_was_forgotten_cancels_the_users_next_job():
    """S24, its second half. P24. Rare: Slurm's controller starts again without its state, and gives
    the number of a mesh's job to another job of the same person's.

    Expected: that other job is left alone. Got: it is cancelled when the mesh ends.

    Cause: `_give_back` in cluster/remote/slurm/job.py knows its job by the number alone, though its
    comment has a random mark. So does `main` in task.py there.
    """
    controller = start_slurm()
    code = """
        with sk.Mesh(2, cluster="slurm"):
            print("ready")
            while not os.path.exists("later"):
                time.sleep(0.2)
    """
    driver = start_python("job", code)
    assert until(lambda: "ready" in text_of("job.log"), 30), text_of("job.log")
    controller.terminate()
    controller.wait()
    if TRIGGER:
        shutil.rmtree("slurm/state")
    start("slurm.log", "slurmctld", "-D")
    number = until(lambda: slurm("sbatch", "--parsable", "--begin=now+600", "--wrap=true"), 30)
    Path("later").touch()
    driver.wait()
    state = lambda: slurm("squeue", "-h", "--states=all", f"--jobs={number}", "-o%T")  # noqa: E731
    until(lambda: state() != "PENDING", 20)
    assert state() == "PENDING", f"job {number}, which is not the mesh's, is {state()}"


@known_bug
@case("promise", seconds=120)
@isolated
def failure_of_the_controllers_prolog_passes_for_a_cancellation():
    """K58. P99. An ordinary fault: the site's `PrologSlurmctld` fails once.

    Expected: under "recover" the job is replaced, as when a node's prolog fails. Got: "Slurm job 1
    was cancelled", though nobody cancelled it.

    Cause: `_failed_prolog` in cluster/remote/slurm/job.py goes only by drained nodes.
    """
    once = os.path.abspath("has-failed")
    Path("prolog").write_text(
        f"#!/bin/sh\n[ -e {once} ] && exit 0\n: >{once}\nexit {int(TRIGGER)}\n"
    )
    Path("prolog").chmod(0o755)
    start_slurm(f"PrologSlurmctld={os.path.abspath('prolog')}\n")
    code = """
        with sk.Mesh(2, cluster="slurm", on_failure="recover", queue_timeout=30):
            print(float(sk.ones(5).sum()))
    """
    assert (said := last_line(python("job.py", code))) == "5.0", said


if __name__ == "__main__":
    main()
