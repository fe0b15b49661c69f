"""People who share a cluster, and misbehave."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.cluster import session
from skerry.cluster.remote import secret
from skerry.io.store.format.keys import CHECKPOINTS
from skerry.io.store.locations import open_store
from tests.support.clusters import command, family, free_ports, has, wait_for
from tests.support.faults import signal_all
from tests.support.processes import assert_all_end, script
from tests.support.stores import begun

SPLIT = (sk.Shard(0),)


@pytest.fixture(autouse=True)
def own_secret(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))


def checkpoints(store):
    with open_store(store).catalog() as catalog:
        return {v.name for v in catalog.versions() if v.name.startswith(CHECKPOINTS)}


def hoard(_, shard):
    """Far past its share, but not so far as to harm this computer if nothing stops it."""
    kept = [np.ones(2**20) for _ in range(100)]
    time.sleep(20)
    return shard + len(kept)


def test_a_runaway_and_a_sleeper_harm_nobody(tmp_path):
    first = free_ports(100)
    head, store = f"127.0.0.1:{first}", begun(f"file://{tmp_path}/store")
    words = f"--data={tmp_path}/disk", f"--ports={first}-{first + 99}", "--memory=400MiB"
    text = f"""
with sk.Mesh(1, cluster={head!r}, store={store!r}, lease=1, deadline=2) as mesh:
    x = sk.arange(1000) * 3
    print(int(x.sum()), mesh.workers[0].pid)
    os.kill(os.getpid(), {signal.SIGSTOP})
    print(int(x.sum()), mesh.recoveries)
"""
    with command("node", f"--head={head}", "--name=a", "--cores=2", *words):
        wait_for(head, has("a"))
        with sk.Mesh(1, cluster=head, lease=None), script(tmp_path, text) as sleeper:
            x = sk.arange(1000)
            total, pid = sleeper.stdout.readline().split()
            evicted = psutil.Process(int(pid))
            with sk.Mesh(1, cluster=head, queue_timeout=60, on_failure="recover") as greedy:
                assert_all_end([evicted])
                with pytest.raises(sk.MeshError, match=r"(?s)share of .* is 200.0 MiB.*local_map"):
                    sk.local_map(hoard, sk.zeros(4, placements=SPLIT), placements=SPLIT).to_numpy()
                assert not greedy.recoveries
            sleeper.send_signal(signal.SIGCONT)
            assert sleeper.stdout.readline().split() == [total, "0"]
            assert int(x.sum()) * 3 == int(total)


def test_a_small_mesh_only_borrows_the_cores_of_a_large_one_that_is_overdue(tmp_path):
    first = free_ports(100)
    head = f"127.0.0.1:{first}"
    words = f"--data={tmp_path}/disk", f"--ports={first}-{first + 99}", "--memory=400MiB"
    with command("node", f"--head={head}", "--name=a", "--cores=2", *words):
        wait_for(head, has("a"))
        with sk.Mesh(1, cluster=head), sk.Mesh(2, cluster=head, queue_timeout=90):  # on one core
            wait_for(head, lambda status: [x.cores for x in status.meshes] == [{"a": 1}] * 2)
        with ThreadPoolExecutor(2) as pool, sk.Mesh(1, cluster=head) as running:
            # It has one worker, but needs the memory of both cores.
            large = pool.submit(sk.Mesh, 1, cluster=head, memory_limit="300 MiB", queue_timeout=90)
            wait_for(head, lambda status: any(m.seconds > 10 for m in status.meshes if not m.cores))
            with pytest.raises(sk.MeshError, match="has waited longer goes first"):
                sk.Mesh(1, cluster=head, queue_timeout=2, lease=None)  # It would never give way.
            with sk.Mesh(
                1, cluster=head, store=begun(f"file://{tmp_path}/s"), queue_timeout=20
            ) as small:
                x = sk.arange(10**6)
                small.wait()
                running.close()
                with large.result():
                    assert not small.workers
                assert int(x.sum()) == 499_999_500_000 and not small.recoveries


def test_a_killed_driver_takes_its_own_checkpoints_with_it(tmp_path):
    store = begun(f"file://{tmp_path}/store")
    text = f"""
with sk.Mesh(1, store={store!r}) as mesh:
    x = sk.arange(10**6)
    print(mesh.release())
    time.sleep(100)
"""
    with sk.Mesh(1, store=store) as mesh:
        x = sk.arange(10**6)
        assert mesh.release()
        ours = checkpoints(store)
        with script(tmp_path, text) as driver:
            assert driver.stdout.readline() == "True\n"
            assert checkpoints(store) > ours
            janitors = psutil.Process(driver.pid).children()
        assert_all_end(janitors)
        assert checkpoints(store) == ours != set()
        assert np.array_equal(x.to_numpy(), np.arange(10**6))
    assert not checkpoints(store)


def test_a_mesh_that_recovers_also_survives_its_first_start(monkeypatch):
    real, spared = session.Relay.connect, []

    def connect(relay, start):
        if not spared:
            spared.append(True)
            os.kill(start.agents[0].workers[0].pid, signal.SIGKILL)
        return real(relay, start)

    monkeypatch.setattr(session.Relay, "connect", connect)
    with sk.Mesh(1, on_failure="recover"):
        assert int(sk.arange(5).sum()) == 10


@pytest.mark.long
def test_a_recovery_queues_for_the_memory_that_it_needs(tmp_path):
    first = free_ports(100)
    head = f"127.0.0.1:{first}"
    words = f"--data={tmp_path}/disk", f"--ports={first}-{first + 99}", "--memory=400MiB"
    with command("node", f"--head={head}", "--name=a", "--cores=2", *words):
        wait_for(head, has("a"))
        with sk.Mesh(2, cluster=head) as mesh:
            x = sk.arange(2**25)  # two shards of it are too much for one core's share
            mesh.wait()
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            with sk.Mesh(1, cluster=head) as other:
                threading.Timer(10, other.close).start()
                mesh.recover()
            assert int(x[-1]) == 2**25 - 1


@pytest.mark.long
def test_a_queueing_mesh_follows_the_cluster_to_its_next_head(tmp_path):
    first = free_ports(200)
    heads = f"127.0.0.1:{first},127.0.0.1:{first + 100}"
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        nodes = []
        for k, name in enumerate("ab"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            words = "node", f"--head={heads}", f"--name={name}", "--cores=1", *words
            nodes.append(stack.enter_context(command(*words)))
        wait_for(heads, has(*"ab"))
        with sk.Mesh(2, cluster=heads):
            queued = pool.submit(sk.Mesh, 1, cluster=heads, on_failure="recover", queue_timeout=90)
            wait_for(heads, lambda status: any(not mesh.cores for mesh in status.meshes))
            signal_all(family(nodes[0]), signal.SIGKILL)
            with queued.result() as mesh:
                assert mesh.workers[0].machine == "b"


@pytest.mark.long
def test_forty_drivers(tmp_path):
    words = "--machines=4", "--cores=3", f"--data={tmp_path}", f"--port={free_ports(800)}"
    with command("up", *words, stdout=subprocess.PIPE) as up:
        address = re.search(r'cluster="(.*)"', up.stdout.readline())[1]
        benchmark = Path(__file__).parents[2] / "benchmarks/cluster/forty_drivers.py"
        subprocess.run(
            [sys.executable, benchmark, address, "--seconds=60", "--steps=20"], check=True
        )
