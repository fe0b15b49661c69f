"""Work leaves a machine that is really slow, with the same bits, and stays on one that is not."""

import contextlib
import hashlib
import os
import subprocess
import time

import numpy as np
import pytest

import skerry as sk
from skerry.cluster.remote import secret
from skerry.driver.live.snapshot import Snapshots
from skerry.driver.recovery import laggards
from skerry.worker.probe import PROBE
from tests.support import network
from tests.support.clusters import command, has, wait_for

PATIENCE = 240  # seconds


@contextlib.contextmanager
def starved(mesh, machine):
    """That machine's workers get about a tenth of one core, which another process has."""
    core = {max(os.sched_getaffinity(0))}
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as other:
        try:
            os.sched_setaffinity(other.pid, core)
            for worker in mesh.workers:
                if worker.machine == machine:
                    os.sched_setaffinity(worker.pid, core)
                    os.setpriority(os.PRIO_PROCESS, worker.pid, 10)
            yield
        finally:
            other.kill()


def start(rows=1200):
    x = sk.reshape(sk.arange(rows * 1200.0), (rows, 1200)) / 1e6
    return x.redistribute((sk.Shard(0),))


def stir(x):
    return sk.sin(sk.exp(sk.cos(x))) + sk.roll(x, 1, axis=0) / 2


def turn(x):
    return x.redistribute((sk.Shard(1),)).redistribute((sk.Shard(0),)) + 1


def bits(x):
    return hashlib.sha256(x.to_numpy()).hexdigest()


def repeat_until(done, x, step=stir):
    steps, give_up = 0, time.monotonic() + PATIENCE
    while not done():
        assert time.monotonic() < give_up
        x, steps = step(x), steps + 1
        float(x.sum())
    return x, steps


def undisturbed(steps, step=stir):
    with sk.Mesh(3):
        x = start()
        for _ in range(steps):
            x = step(x)
        return bits(x)


def test_a_move_checkpoints_what_a_users_function_made(tmp_path, caplog):
    def noise(comm, shard):
        return np.random.default_rng().random(shard.shape)  # a replay could not repeat it

    with sk.Mesh(3, machines=3, spares=1, store=tmp_path, on_failure="recover") as mesh:
        made = sk.local_map(noise, start(), placements=(sk.Shard(0),))
        before = bits(made)
        with starved(mesh, 1):
            x, steps = repeat_until(lambda: mesh.recoveries, start())
        assert "machine 1 (127.0.0.1, rank 1) is holding the mesh up: its processor" in caplog.text
        assert "so its ranks are being moved" in caplog.text
        assert bits(made) == before and bits(x) == undisturbed(steps) and mesh.recoveries == 1


def test_one_long_wait_is_cut_short_by_a_replay(caplog):
    def job():
        x = start(3600)
        for _ in range(30):
            x = sk.sin(sk.cumsum(x, axis=0))
        return bits(x)

    with sk.Mesh(3, machines=3, spares=1, on_failure="recover") as mesh:
        with starved(mesh, 2):
            os.setpriority(os.PRIO_PROCESS, mesh.workers[2].pid, 19)
            found = job()
        assert mesh.recoveries == 1 and "machine 2 (127.0.0.1, rank 2) is holding" in caplog.text
        assert found == job()


@pytest.mark.parametrize(
    "options",
    [
        {"spares": 1, "on_failure": "recover"},  # but with no store, the function's result is lost
        pytest.param({"spares": 1}, marks=pytest.mark.long),
        pytest.param({"on_failure": "recover"}, marks=pytest.mark.long),
    ],
)
def test_a_laggard_that_cannot_be_left_is_only_named(options):
    def has_cost_enough_to_move():
        said = page.take()["laggard"]
        return said and int(said.split()[-2]) >= 10

    with sk.Mesh(3, machines=3, **options) as mesh:
        x, page, workers = start(), Snapshots(mesh), mesh.workers
        if len(options) == 2:
            x = sk.local_map(lambda comm, shard: shard + 1, x, placements=x.placements)
        with starved(mesh, 0):
            repeat_until(has_cost_enough_to_move, x)
        assert page.take()["laggard"].startswith("machine 0 ")
        assert mesh.workers == workers and not mesh.recoveries


@pytest.mark.parametrize(("ranks", "machines"), [(2, 2), (4, 3), (4, 4)])
def test_a_probe_times_every_machine_and_counts_as_no_traffic(ranks, machines):
    with sk.Mesh(ranks, machines=machines) as mesh:
        watch = laggards._Watch(mesh._supervisor.current)
        with mesh._program.lock:
            speeds = watch.speeds(mesh._program.ask(PROBE, (), (watch.machines, 1.0)))
        assert len(speeds) == machines and all(min(own) > 0 for own in speeds.values())
        assert mesh.stats().bytes_moved == 0


def test_a_replay_is_priced_by_the_batches_that_it_repeats_even_of_earlier_workers():
    marks = [laggards._Mark(10, 50.0, 40.0), laggards._Mark(20, 80.0, 60.0)]
    with sk.Mesh(2, machines=2) as mesh:
        watch = laggards._Watch(mesh._supervisor.current, marks)
        watch.add(30)
    assert [watch.seconds_for(x, 0) for x in ([], [25], [11, 20], [3, 15])] == [0, 0, 30, 80]
    assert watch.seconds_for([3, 15], lost=70) == 60


def slow_links(folder):
    with network.machines(5) as machines, contextlib.ExitStack() as stack:
        head = machines[0][0]
        for name, (_, inside) in zip("abcde", machines):
            words = "node", f"--head={head}", f"--data={folder}/{name}", f"--name={name}"
            stack.enter_context(command(*words, "--cores=1", inside=inside))
        wait_for(head, has(*"abcde"))
        with sk.Mesh(4, cluster=head, spares=1, on_failure="recover") as mesh:
            x, steps = start(), 0
            for moves, left in ((1, 4), (2, 3)):  # to the spare, and then to the others
                slow = next(w.machine for w in mesh.workers if w.machine != "a")
                shape = "tc qdisc add dev eth0 root tbf rate 50mbit burst 128k latency 50ms"
                subprocess.run([*machines["abcde".index(slow)][1], *shape.split()], check=True)
                x, more = repeat_until(lambda moves=moves: mesh.recoveries == moves, x, turn)
                steps, used = steps + more, {w.machine for w in mesh.workers}
                assert slow not in used and len(used) == left
                cause = mesh._supervisor.last_cause
                assert cause.startswith(f"machine {slow} ") and "its link is" in cause, cause
            assert bits(x) == undisturbed(steps, turn)


@pytest.mark.long
def test_work_leaves_a_slow_link_for_a_spare_or_for_the_other_machines(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    network.run_isolated(slow_links, str(tmp_path))
