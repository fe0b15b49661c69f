"""On real clusters: the main job finishes whatever is lost, and an idle mesh gives way."""

import contextlib
import random
import re
import shutil
import signal
import subprocess
import threading
import time

import pytest
import reanalysis

import skerry as sk
from skerry.cluster.remote import secret
from tests.support import network
from tests.support.clusters import command, family, free_ports, has, init_store, wait_for
from tests.support.faults import signal_all

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def own_secret(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    monkeypatch.setenv("PYTHONPATH", "benchmarks")


def main_job():
    sk.save(reanalysis.run(sk, **sk.load("inputs")), "results")
    return {name: x.to_numpy().tobytes() for name, x in sk.load("results").items()}


def losing_a_machine(folder, fault):
    with network.machines(4) as machines, contextlib.ExitStack() as stack:
        heads, nodes = ",".join(address for address, _ in machines[:2]), {}
        for name, (_, inside) in zip("abcd", machines):
            words = "node", f"--head={heads}", f"--data={folder}/{name}", f"--name={name}"
            nodes[name] = stack.enter_context(command(*words, "--cores=2", inside=inside)), inside
        wait_for(heads, has(*"abcd"))
        init_store(heads)

        def inject():
            name = "a" if "head" in fault else mesh.workers[-1].machine
            node, inside = nodes[name]
            if "cut" in fault:
                network.drop("to 10.9.0.0/24", inside)
            elif "paused" in fault:
                signal_all(family(node), signal.SIGSTOP)
            else:
                signal_all(family(node), signal.SIGKILL)
                shutil.rmtree(f"{folder}/{name}", ignore_errors=True)

        with sk.Mesh((2, 3), cluster=heads, on_failure="recover") as mesh:
            sk.save(reanalysis.inputs(sk, (6, 3, 150, 310), seed=1), "inputs")
            main_job()
            began = time.monotonic()
            calm = main_job()
            moment = random.uniform(0, time.monotonic() - began)
            print(f"{fault} after {moment:.2f} of {time.monotonic() - began:.2f} s")
            timer = threading.Timer(moment, inject)
            timer.start()
            assert main_job() == calm
            timer.join()
            while not mesh.recoveries:  # the fault may have come as the job ended
                assert time.monotonic() - began < 200
                mesh.wait()


@pytest.mark.parametrize("victim", ["machine", "head"])
@pytest.mark.parametrize("how", ["killed", "paused", "cut off"])
def test_the_main_job_finishes_with_the_same_bits(tmp_path, victim, how):
    network.run_isolated(losing_a_machine, str(tmp_path), f"{victim} {how}")


def test_an_idle_mesh_gives_way_to_one_that_queues(tmp_path):
    words = "up", "--machines=2", "--cores=2", f"--data={tmp_path}", f"--port={free_ports(400)}"
    with command(*words, stdout=subprocess.PIPE) as up:
        address = re.search(r'cluster="(.*)"', up.stdout.readline())[1]
        with sk.Mesh((2, 2), cluster=address, lease=1) as idle:
            x = sk.sin(sk.reshape(sk.arange(2e6), (2000, 1000)))
            gram = x.mT @ x
            want = (x @ gram).to_numpy()
            with sk.Mesh((4,), cluster=address, queue_timeout=120):
                assert float(sk.sum(sk.ones(5))) == 5 and not idle.workers
            assert (x @ gram).to_numpy().tobytes() == want.tobytes()
