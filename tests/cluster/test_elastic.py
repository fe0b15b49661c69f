"""Ranks crowd together when machines go, and spread out when they come, with the same bits."""

import contextlib
import signal
import threading
import time
from collections import Counter

import numpy as np
import pytest

import skerry as sk
from skerry.cluster.failover import state_machine
from skerry.cluster.remote import secret
from skerry.driver.recovery import moving
from tests.cluster.test_dask import local_client
from tests.cluster.test_ray import bits
from tests.cluster.test_slurm import CHECK, notebook
from tests.support.clusters import command, family, free_ports, has, wait_for
from tests.support.faults import signal_all
from tests.support.lab import run_in_lab
from tests.support.slurm import Slurm
from tests.support.stores import begun


class Nodes:
    """Commands of `skerry node`, with two cores each. The first is the head."""

    def __init__(self, stack, folder):
        self._stack, self._folder, self._port = stack, folder, free_ports(500)
        self.head, self.running, self._started = f"127.0.0.1:{self._port}", {}, 0

    def start(self, names):
        for name in names:
            first, self._started = self._port + 100 * self._started, self._started + 1
            words = "node", f"--head={self.head}", f"--name={name}", f"--data={self._folder / name}"
            room = f"--ports={first}-{first + 99}", "--cores=2", "--memory=600MiB"
            self.running[name] = self._stack.enter_context(command(*words, *room))
            wait_for(self.head, has(*self.running)) if name in ("a", names[-1]) else None

    def lose(self, name):
        processes = family(self.running.pop(name))
        signal_all(processes, signal.SIGSTOP)
        signal_all(processes, signal.SIGKILL)

    def mesh(self, shape, **options):
        store = begun(self._folder / "store")
        return sk.Mesh(shape, cluster=self.head, store=store, shard_above=0, **options)


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    monkeypatch.setattr(state_machine, "_REPLACEMENT_WAIT", 60)
    monkeypatch.setattr(moving, "_START", 0)
    with contextlib.ExitStack() as stack:
        yield Nodes(stack, tmp_path)


class Job:
    """A loop whose every turn depends on the last bits of a sum over the whole mesh."""

    def __init__(self, mesh):
        self.mesh, self.turns = mesh, 0
        self.x = sk.reshape(sk.arange(1200.0 * 1200, device=mesh), (1200, 1200)) / 7

    def run_until(self, is_done):
        while not is_done():
            self.x = sk.sin(sk.exp(sk.sin(sk.roll(self.x, 1, axis=0))) * float(self.x.mean()))
            self.turns += 1

    def run(self, turns):
        end = self.turns + turns
        self.run_until(lambda: self.turns == end)

    def check(self):
        with sk.Mesh(self.mesh.shape, shard_above=0) as local:
            (calm := Job(local)).run(self.turns)
            assert bits(calm.x) == bits(self.x)


def ranks(mesh):
    return Counter(worker.machine for worker in mesh.workers)


def test_survivors_take_a_lost_machines_ranks_until_another_comes(nodes):
    nodes.start("abc")
    with nodes.mesh((2, 3), machines=3, on_failure="recover") as mesh:
        (job := Job(mesh)).run(3)
        limit, before = mesh.memory_limit, mesh.workers
        nodes.lose("c")
        job.run(3)
        assert ranks(mesh) == {"a": 3, "b": 3} and mesh.workers[:4] == before[:4]
        assert mesh.memory_limit == pytest.approx(limit * 2 / 3, rel=0.01)
        nodes.start("d")
        job.run_until(lambda: ranks(mesh)["d"] == 2 and mesh.memory_limit > limit * 0.99)
        assert mesh.workers[:4] == before[:4] and mesh.recoveries == 1
        counts = mesh.recovery_counts
        assert (counts["crowded machines"], counts["moves"], counts["restarts"]) == (2, 2, 0)
        job.check()


def test_work_that_outgrows_crowded_machines_spills(nodes):
    nodes.start("ab")
    with nodes.mesh((2, 2), machines=2, on_failure="recover") as mesh:
        (job := Job(mesh)).run(1)
        count = 4 * mesh.memory_limit // 8 * 3 // 4  # This would have fitted.
        nodes.lose("b")
        job.run(1)
        held = [sk.arange(count // 8, dtype=np.float64).persist() + k for k in range(8)]
        mesh.wait()
        assert [float(x[5]) for x in held] == [5.0 + k for k in range(8)]
        stats = mesh.stats()
        assert stats.bytes_spilled and stats.peak_bytes < 1.1 * mesh.memory_limit
        assert not mesh.recovery_counts["restarts"]


def test_a_used_spare_is_replaced(nodes):
    nodes.start("abc")
    with nodes.mesh((2, 2), machines=2, spares=1, on_failure="recover") as mesh:
        (job := Job(mesh)).run(3)
        nodes.lose("b")
        nodes.start("d")
        job.run_until(lambda: mesh.recovery_counts["new spares"])
        assert ranks(mesh) == {"a": 2, "c": 2}
        nodes.lose("c")
        job.run(3)
        assert ranks(mesh) == {"a": 2, "d": 2} and not mesh.recovery_counts["restarts"]
        job.check()


def test_a_mesh_starts_on_what_there_is_and_is_scaled(nodes):
    nodes.start("ab")
    with nodes.mesh(1) as other, nodes.mesh((2, 3), machines=3, min_cores=2) as mesh:
        assert sorted(ranks(mesh).values()) == [2, 4]
        (job := Job(mesh)).run(3)
        other.close()
        nodes.start("c")
        job.run_until(lambda: ranks(mesh) == dict.fromkeys("abc", 2))
        assert mesh.recovery_counts["moves by restart"] and not mesh.recoveries
        assert mesh.scale(2) == 2
        with nodes.mesh(4, queue_timeout=60):
            before = mesh.workers
            assert mesh.scale(6) == 2 and mesh.workers == before
        assert mesh.scale(6) == 6 and ranks(mesh) == dict.fromkeys("abc", 2)
        job.run(3)
        job.check()


def test_a_mesh_waits_rather_than_go_below_min_cores(nodes):
    nodes.start("ab")
    with nodes.mesh((2, 2), machines=2, min_cores=3, on_failure="recover") as mesh:
        (job := Job(mesh)).run(3)
        nodes.lose("b")
        (starter := threading.Timer(3, nodes.start, ["c"])).start()
        job.run(3)
        starter.join()
        assert ranks(mesh) == {"a": 2, "c": 2} and not mesh.recovery_counts["crowded machines"]
        job.check()


def test_a_machine_that_ray_has_given_up_is_not_waited_for(nodes, caplog):
    def lose_it_once_placed():
        wait_for(nodes.head, lambda status: any(x.cores for x in status.meshes))
        nodes.lose("b")

    nodes.start("ab")
    nodes.running["b"].send_signal(signal.SIGSTOP)  # Its Ray still answers.
    (thread := threading.Thread(target=lose_it_once_placed)).start()
    with nodes.mesh((2, 2), min_cores=2, on_failure="recover", deadline=120) as mesh:
        assert ranks(mesh) == {"a": 4} and "was lost as it started" in caplog.text
    thread.join()


def test_a_scale_that_cannot_be_made_loses_nothing(nodes):
    nodes.start("ab")
    with nodes.mesh((2, 2), spill=False) as mesh:
        count = 4 * mesh.memory_limit // 8 // 2
        x = sk.arange(count, dtype=np.float64)
        mesh.wait()
        with pytest.raises(sk.MeshError, match="too little memory"):
            mesh.scale(1)
        assert float(x[-1]) == count - 1 and ranks(mesh) == {"a": 2, "b": 2}


@contextlib.contextmanager
def throttled(node):
    """Let a node's processes run for a fifth of the time."""

    def throttle():
        while not is_over.is_set():
            processes = family(node)
            for _ in range(10):
                signal_all(processes, signal.SIGSTOP)
                time.sleep(0.08)
                signal_all(processes, signal.SIGCONT)
                time.sleep(0.02)

    is_over = threading.Event()
    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@pytest.mark.cores(4)
def test_a_slow_machine_sheds_ranks(nodes):
    nodes.start("abc")
    with nodes.mesh((3, 4), machines=3, workers_per_core=2, on_failure="recover") as mesh:
        (job := Job(mesh)).run(3)
        with throttled(nodes.running["c"]):
            job.run_until(lambda: ranks(mesh)["c"] < 4)
        assert mesh.recovery_counts["moves by restart"] and not mesh.recoveries
        job.check()


@pytest.mark.parametrize("cores", [0, 5, -1])
def test_cores_that_make_no_sense_are_refused(cores):
    with pytest.raises(ValueError, match="min_cores must be from 1 to 4"):
        sk.Mesh(4, min_cores=cores)
    with sk.Mesh(4, dry_run=True, sandbox=False) as mesh:
        assert mesh.scale(2) == 2
        with pytest.raises(ValueError, match="cores must be from 1 to 4"):
            mesh.scale(cores)


def test_a_local_mesh_takes_min_cores_and_cannot_be_scaled():
    with sk.Mesh(3, min_cores=2) as mesh:
        with pytest.raises(ValueError, match="from 2, which is min_cores, to 3"):
            mesh.scale(1)
        with pytest.raises(ValueError, match="cluster="):
            mesh.scale(2)


def a_mesh_follows_dasks_workers():
    moving._START, client = 0, local_client(1, 2)
    with sk.Mesh((2, 2), cluster=client, min_cores=1, store=begun("saves"), shard_above=0) as mesh:
        (job := Job(mesh)).run(3)
        assert len(ranks(mesh)) == 1
        client.cluster.scale(2)
        job.run_until(lambda: [*ranks(mesh).values()] == [2, 2])
        assert mesh.scale(2) == 2 and mesh.scale(4) == 4
        job.check()
    client.close()


def a_mesh_is_scaled_by_another_slurm_job():
    own = notebook(Slurm(), "min_cores=1")
    assert own("machines()").endswith("n1 n1 n2 n2")
    assert own("print(mesh.scale(2))").endswith("2") and own("machines()").endswith("n1 n1 n1 n1")
    assert own("print(mesh.scale(4))").endswith("4") and own(CHECK).endswith("True")
    own("mesh.close()")


@pytest.mark.parametrize(
    "story", [a_mesh_follows_dasks_workers, a_mesh_is_scaled_by_another_slurm_job]
)
def test_other_engines(story):
    run_in_lab(story)
