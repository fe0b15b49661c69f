"""A mesh's processes: how many can start, what they cost when idle, and when they end."""

import os
import signal
import time

import psutil
import pytest

import skerry as sk
from tests.support.processes import assert_all_end, script


def test_many_workers_start_answer_and_end(thorough):
    rows = 16 if thorough else 4
    with sk.Mesh((rows, 32), shard_above=0) as mesh:
        processes = [psutil.Process(worker.pid) for worker in mesh.workers]
        assert len({process.pid for process in processes}) == rows * 32
        assert int(sk.arange(1000).sum() + 1) == 499501
    assert_all_end(processes)


def test_idle_workers_sleep():
    with sk.Mesh((2, 2), machines=2, shard_above=0) as mesh:
        assert [worker.machine for worker in mesh.workers] == [0, 0, 1, 1]
        float(sk.ones(100).sum())
        workers = [psutil.Process(worker.pid) for worker in mesh.workers]
        processes = {*workers, *(worker.parent() for worker in workers)}

        def seconds():
            return sum(sum(process.cpu_times()[:2]) for process in processes)

        before = seconds()
        time.sleep(1.5)
        assert seconds() - before < 0.1


WHILE = {
    "idle": "",
    "busy": "x = sk.ones((1500, 1500))\nfor _ in range(60): x = x @ x / 1500",
    "one is frozen": f"os.kill(mesh.workers[0].pid, {signal.SIGSTOP:d})\nx = sk.ones(9).sum() + 1",
    "a fork lives on": "if not os.fork(): time.sleep(60); os._exit(0)",
}


@pytest.mark.parametrize("state", WHILE)
def test_no_worker_outlives_a_killed_driver(tmp_path, state):
    text = f"""
with sk.Mesh((2, 2), machines=2, shard_above=0) as mesh:
    print(*(worker.pid for worker in mesh.workers))
    exec({WHILE[state]!r})
    time.sleep(0.3)
    print("ready")
    time.sleep(100)
"""
    with script(tmp_path, text) as driver:
        workers = [psutil.Process(int(pid)) for pid in driver.stdout.readline().split()]
        ours = {*workers, *(worker.parent() for worker in workers)}
        assert driver.stdout.readline() == "ready\n"
        forks = set(psutil.Process(driver.pid).children()) - ours if "fork" in state else ()
        driver.kill()
        try:
            assert_all_end(ours)
        finally:
            for fork in forks:
                fork.kill()


def test_a_script_needs_no_guard_and_no_mesh(tmp_path):
    cores = sorted(os.sched_getaffinity(0))[:2]
    text = f"""
os.sched_setaffinity(0, {cores})
print("started")
x = sk.arange(10**6)
print(int(x.sum()), x.mesh.size)
"""
    with script(tmp_path, text) as driver:
        assert driver.stdout.read() == f"started\n499999500000 {len(cores)}\n"
        assert driver.wait() == 0


def test_a_forked_child_cannot_disturb_the_mesh(tmp_path):
    text = """
import signal
with sk.Mesh(2, shard_above=0):
    x = sk.arange(10)
    if not os.fork():
        signal.alarm(30)
        try:
            int((x * 2).sum())
        except sk.MeshError as error:
            print(error)
        os._exit(0)
    os.wait()
    print(int(x.sum()))
"""
    with script(tmp_path, text) as driver:
        refusal, total = driver.stdout.read().splitlines()
    assert "forked" in refusal and total == "45"
