"""Meshes on a real Dask cluster. Starting one is costly, so each test is a story in a lab."""

import contextlib
import math
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

import skerry as sk
from skerry.cluster.remote.dask import choosing
from skerry.cluster.remote.placement import shape_for
from skerry.cluster.remote.protocol import Request
from skerry.units import GiB
from tests.support.faults import PROMISE
from tests.support.lab import ALICE, CLI, LOGIN, Lab, run_in_lab, script
from tests.support.processes import is_alive
from tests.support.slurm import Notebook, Slurm, until

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
DASK, SCHEDULER = ["-m", "dask"], "tcp://10.88.0.1:8786"
BITS = """
def program():
    x = sk.reshape(sk.arange(300.0 * 201), (300, 201)) / 9999
    return sk.exp(sk.sin(x)) @ x.T
with sk.Mesh(2, shard_above=0):
    want = program().to_numpy().tobytes()
def is_right(x):
    return x.to_numpy().tobytes() == want
"""


def local_client(workers, threads, **options):
    from distributed import Client

    options |= {"n_workers": workers, "threads_per_worker": threads, "dashboard_address": None}
    return Client(**{"memory_limit": GiB} | options)


def pilots():
    """Every pilot in this lab, with all that it has started."""
    found = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if re.search(r"from skerry\.cluster\.\S+ import main", " ".join(process.cmdline())):
                found.append(process)
    return found


def tasks_of(client):
    return client.run_on_scheduler(lambda dask_scheduler: list(dask_scheduler.tasks))


def await_nothing_left(client):
    until(lambda: not pilots() and not tasks_of(client))
    until(lambda: not any(client.call_stack().values()))


def machines_of(mesh):
    return [worker.machine for worker in mesh.workers]


def total(mesh):
    return int(sk.arange(1000, device=mesh).sum())


def meshes_share_a_client():
    client = local_client(2, 2)
    first = sk.Mesh(3, cluster=client, shard_above=0)
    assert sorted(map(machines_of(first).count, client.nthreads())) == [1, 2]
    assert GiB // 4 < first.memory_limit < GiB // 2
    assert total(first) == 499500
    with pytest.raises(sk.MeshError, match=r"needs 2 cores, .* only 1 .* Other meshes have 3 more"):
        sk.Mesh(2, cluster=client, queue_timeout=5)
    with sk.Mesh(1, cluster=client) as second:
        assert (machines_of(first) + machines_of(second)).count(machines_of(second)[0]) == 2
    first.close()

    # They ask at the same time, and only one fits.
    running, most, ready = set(), [], threading.Barrier(2)

    def take_a_turn(name):
        ready.wait()
        with sk.Mesh(3, cluster=client) as mesh:
            running.add(name)
            most.append((total(mesh), len(running)))
            running.remove(name)

    with ThreadPoolExecutor() as threads:
        list(threads.map(take_a_turn, "ab"))
    assert most == [(499500, 1)] * 2
    await_nothing_left(client)

    code = f"""
        from distributed import Client
        mesh = sk.Mesh(2, cluster=Client({client.scheduler.address!r}), machines=2)
        print("open")
        while True:
            sk.ones((2000, 2000)).sum().to_numpy()
    """
    with subprocess.Popen([sys.executable, *script(code)], stdout=subprocess.PIPE) as killed:
        assert killed.stdout.readline() == b"open\n" and pilots()
        killed.kill()
    await_nothing_left(client)

    mesh = sk.Mesh(1, cluster=client, on_failure="recover")
    client.close()
    until(lambda: not pilots())
    with pytest.raises(sk.MeshError, match="Dask client"):
        total(mesh)


def adapt_grows_for_a_mesh_and_leaves_it_alone():
    client = local_client(0, 1, processes=False)
    adaptive = client.cluster.adapt(minimum=0, maximum=2, interval="100 ms", wait_count=1)
    with sk.Mesh(2, cluster=client, shard_above=0) as mesh:
        assert set(machines_of(mesh)) == set(client.nthreads())
        x = sk.arange(1000)
        assert client.submit(abs, -1).result(timeout=60) == 1  # Dask still has its threads.
        for _ in range(5):
            client.sync(adaptive.adapt)
        assert set(machines_of(mesh)) == set(client.nthreads()) and int(x.sum()) == 499500
    until(lambda: not client.nthreads())
    await_nothing_left(client)

    # A worker that is a thread has no process whose end its pilot could notice.
    adaptive.stop()
    client.cluster.scale(2)
    with sk.Mesh(1, cluster=client) as mesh:
        x = sk.arange(1000) + 1
        client.wait_for_workers(2)
        (lost,), worker = machines_of(mesh), psutil.Process(mesh.workers[0].pid)
        client.retire_workers([lost])
        until(lambda: not is_alive(worker.pid))
        with pytest.raises(sk.MeshError, match=re.escape(lost)):
            total(mesh)
        mesh.recover()
        assert machines_of(mesh) != [lost] and int(x.sum()) == 500500


def dask_in_a_lab():
    """A scheduler on machine 1, and a worker of one core on each of machines 1 to 3."""
    lab = Lab(nodes=False)
    lab.start(ALICE, [*DASK, "scheduler", "--host=10.88.0.1", "--no-dashboard"], 1)
    options = "--nthreads=1", "--memory-limit=1GiB", "--no-nanny", "--no-dashboard"
    workers = {k: lab.start(ALICE, [*DASK, "worker", SCHEDULER, *options], k) for k in (1, 2, 3)}
    own = Notebook(SimpleNamespace(lab=lab))
    own(f"from distributed import Client; client = Client({SCHEDULER!r}, timeout=100)")
    own("client.wait_for_workers(3)")
    return lab, workers, own


MAIN_JOB = f"""
sys.path.insert(0, {str(BENCHMARKS)!r})
import main_job, reanalysis
options = main_job.parse({{arguments}})
mesh = sk.Mesh((1, 2), cluster=client, store="saves", on_failure="recover", spares={{spares}})
inputs = sk.load(main_job.name_of(options, "inputs"))
mesh.wait()
results = reanalysis.run(sk, **inputs)
print(mesh.workers[1].machine)
"""
FINISH = """
sk.save(results, "again")
print(main_job.check(options, sk.load("again")), mesh.recoveries > 0)
mesh.close()
"""


def is_empty(lab, machine):
    """Whether no process of ours is left on that machine."""
    network = subprocess.check_output([*lab.inside(machine), "readlink", "/proc/self/ns/net"])
    with contextlib.suppress(OSError):  # One has just ended.
        return network.strip() not in [os.readlink(b"/proc/%d/ns/net" % x.pid) for x in pilots()]


def the_main_job_outlives_its_workers():
    lab, workers, own = dask_in_a_lab()
    assert "began" in (said := lab.run(ALICE, [*CLI, "store", "init", "saves"])), said
    arguments = ["--size=8x2x24x40", "--mesh=1x2", "--store=saves"]
    job = [str(BENCHMARKS / "main_job.py"), *arguments]
    checksum = re.search(r"with checksum \w+", said := lab.run(ALICE, job))
    assert checksum, said
    assert checksum[0] in (said := lab.run(ALICE, [*job, f"--cluster={SCHEDULER}"])), said
    for spares in 1, 0:  # The second time, the one machine that is left takes both ranks.
        said = own(MAIN_JOB.format(arguments=arguments, spares=spares))
        machine = int(re.findall(r"10\.88\.0\.(\d)", said)[-1])
        workers[machine].kill()
        until(partial(is_empty, lab, machine))
        assert f"{checksum[0]} True" in own(FINISH)
    until(lambda: not pilots())


def workers_that_the_script_cannot_reach_are_reported():
    lab, _, own = dask_in_a_lab()
    lab.tap = lambda x: x[:1] + bytes(39) if LOGIN in (x[15], x[19]) and 1 not in x[15:20:4] else x
    began = time.monotonic()
    said = own("sk.Mesh(3, cluster=client)")
    assert time.monotonic() - began < PROMISE
    assert re.search(r"MeshError: .* cannot reach it on port \d+ of 10\.88\.0\.[23]", said)
    until(lambda: not pilots())


JOBQUEUE = """
from dask_jobqueue import SLURMCluster
cluster = SLURMCluster(
    cores=2, processes=2, memory="1GiB", walltime="10:00", python=sys.executable,
    scheduler_options={"host": "10.88.0.9", "dashboard_address": None},
)
adaptive = cluster.adapt(minimum=0, maximum=4, interval="500 ms", wait_count=4)
client = cluster.get_client()
"""


def jobqueue_gets_the_machines_from_slurm():
    slurm = Slurm()
    own = Notebook(slurm)
    own(BITS + JOBQUEUE)
    everything = "-N3", "--exclusive", "-o/dev/null", "--wrap=sleep 200"
    blocker = slurm.ask("sbatch", "--parsable", *everything)
    until(lambda: slurm.jobs("RUNNING"))
    options = "workers_per_core=2, shard_above=0, on_failure='recover'"
    own.begin(f"mesh = sk.Mesh(2, cluster=client, {options}); x = program()")
    assert own.line().startswith("waiting for a mesh of 2 workers on Dask")
    queued = until(lambda: slurm.jobs("PENDING"))
    time.sleep(5)  # `adapt` would by now have cancelled a job of which it wanted only a part.
    assert slurm.jobs("PENDING") == queued
    slurm.ask("scancel", blocker)
    own.finish()
    assert own("print(is_right(x))") == "True"

    # The job's other worker is idle, and to retire it would end both.
    ((job, *_),) = until(lambda: len(jobs := slurm.jobs()) == 1 and jobs)
    own("client.wait_for_workers(2)")
    own("for _ in range(12): time.sleep(0.3); client.sync(adaptive.adapt)")
    assert own("print(is_right(x), mesh.recoveries)") == "True 0"
    assert [x[0] for x in slurm.jobs()] == [job]

    slurm.ask("scancel", job)
    until(lambda: job not in [x[0] for x in slurm.jobs()])
    own("adaptive.stop(); cluster.scale(jobs=2)")
    assert own("print(is_right(x), mesh.recoveries > 0)").endswith("True True")
    own("mesh.close(); client.close(); cluster.close()")
    slurm.wait_until_idle()


@pytest.mark.parametrize(
    "story",
    [
        meshes_share_a_client,
        adapt_grows_for_a_mesh_and_leaves_it_alone,
        the_main_job_outlives_its_workers,
        workers_that_the_script_cannot_reach_are_reported,
        jobqueue_gets_the_machines_from_slurm,
    ],
)
def test_on_dask(story):
    run_in_lab(story)


def listed(threads, limit=4 * GiB, held=0, status="running"):
    metrics = {"managed_bytes": held}
    return {"nthreads": threads, "memory_limit": limit, "metrics": metrics, "status": status}


@pytest.mark.parametrize(
    ("slots", "more", "workers", "wanted"),
    [
        (5, {}, [listed(2), listed(4), listed(2)], [(1, 4), (0, 1)]),
        (2, {}, [listed(4, status="paused"), listed(2)], [(1, 2)]),
        (3, {"machines": 2}, [listed(2), listed(4)], [(1, 2), (0, 1)]),
        (3, {"spares": 1}, [listed(2), listed(1), listed(2)], [(0, 2), (1, 1), (2, 2)]),
        (2, {"memory": GiB}, [listed(4), listed(3)], [(0, 4)]),
        (1, {"memory": GiB}, [listed(2, held=3 * GiB)], [(0, 2)]),
        (2, {"memory": GiB}, [listed(2, limit=None)], [(0, 2)]),
    ],
)
def test_the_cores_that_are_taken(slots, more, workers, wanted):
    nodes = [choosing.free_part(str(k), worker, 0) for k, worker in enumerate(workers)]
    shape = shape_for(Request("me", slots, slots, b"", {}, **more), nodes, 0)
    assert [(int(x.id), cores) for x, cores in choosing.shares(shape, nodes).items()] == wanted


@pytest.mark.parametrize(
    ("missing", "threads", "per_job", "cores"),
    [
        (9, [], 1, 1),
        (9, [], 4, 4),
        (5, [4], 1, 12),
        (1, [2, 2], 2, 8),
        (0, [2], 2, 4),
        (0, [2], 1, 0),
    ],
)
def test_adapt_is_asked_for_whole_jobs(missing, threads, per_job, cores):
    assert math.ceil(choosing.waiting_tasks(missing, threads, per_job) / 10) == cores


def test_a_mesh_waits_for_memory_that_another_has():
    parts = (choosing.free_part("a", listed(4), taken, needed=GiB) for taken in (2, 3))
    assert [part.cores for part in parts] == [2, 0]


def test_only_other_meshes_tasks_book_cores():
    ours, theirs = (choosing.task_key("stay", 3, mark) for mark in ("a", "b"))
    assert choosing.booked([ours, theirs, ("sum", 0), "skerry_job-x", "inc-1-b"], but="a") == 3


def test_what_is_no_client_is_refused():
    with pytest.raises(TypeError, match=r"Dask Client; got a list.*get_client"):
        sk.Mesh(1, cluster=["alpha"])
