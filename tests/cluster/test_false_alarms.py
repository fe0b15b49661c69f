"""What is only slow, idle or interrupted must not fail a mesh."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.system.linux import ProcessTree
from tests.support import faults, network
from tests.support.processes import script

DEADLINE = 2


def test_one_rank_in_one_long_call(thorough):
    """Its neighbour waits for it in a collective all the while."""
    seconds = 150 if thorough else DEADLINE + 7

    def slowly(block):
        if block[0] == 0:
            end = time.monotonic() + seconds
            while time.monotonic() < end:  # a tenth of a core, so that the suite stays cheap
                sum(range(300_000))
                time.sleep(0.05)
        return block

    with sk.Mesh((2,), machines=2, shard_above=0, deadline=DEADLINE):
        x = sk.arange(2.0)
        y = sk.local_map(lambda comm, block: slowly(block), x, placements=x.placements)
        assert float(y.sum() + 1) == 2


def test_a_function_may_wait_for_its_child_while_that_computes(thorough):
    """The work is a grandchild's, and takes a tenth of a core. One that only sleeps is lost."""
    seconds = 40 if thorough else DEADLINE + 7
    work = f"""
import time
end = time.monotonic() + {seconds}
while time.monotonic() < end:
    sum(range(300_000)), time.sleep(0.05)
print(7)
"""

    def model(comm, code):
        command = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", code]
        return np.array([int(subprocess.run(command, capture_output=True).stdout)])

    with sk.Mesh((1,), deadline=DEADLINE):
        assert sk.local_map(model, work, placements=(sk.Shard(0),)).to_numpy().tolist() == [7]
        with pytest.raises(sk.MeshError, match="neither computed nor done I/O"):
            sk.local_map(model, "import time; time.sleep(15)", placements=(sk.Shard(0),))


def test_sixteen_workers_to_a_core(thorough):
    size = 4000 if thorough else 2000
    with sk.Mesh((4, 4), machines=2, shard_above=0, deadline=DEADLINE) as mesh:
        for process in faults.processes_of(mesh):
            process.cpu_affinity([max(os.sched_getaffinity(0))])
        x = sk.ones((size, size))
        for _ in range(40 if thorough else 4):
            x = x @ x / size
        assert float(x.sum()) == size * size


def test_pauses_just_short_of_the_deadline_do_not_add_up(thorough):
    deadline = 15 if thorough else 2.5
    with sk.Mesh((2, 2), machines=2, shard_above=0, deadline=deadline) as mesh:
        x, worker = faults.operand(), psutil.Process(mesh.workers[3].pid)
        want = x.to_numpy().sum()
        for victims in [worker], [worker.parent(), *worker.parent().children()], [worker]:
            with faults.paused(victims):
                total = x.sum() + 0
                time.sleep(deadline - 0.5)
            assert float(total) == want
            time.sleep(1.1)


def cut_for_less_than_the_deadline():
    for name in ("syn_retries", "syn_linear_timeouts", "retries2"):  # so that it is soon tempted
        if (setting := Path(f"/proc/sys/net/ipv4/tcp_{name}")).exists():
            setting.write_text("0" if "linear" in name else "1")
    network.ip("addr add 10.9.0.1/32 dev sink")  # a call into the void must come from somewhere
    with sk.Mesh((2,), machines=2, shard_above=0, deadline=30) as mesh:
        x, port = sk.arange(10), mesh._program.session.agents[1].workers[1].tcp[1]
        for _ in ("while the link is being made", "once it is there"):
            network.drop(f"dport {port}")
            network.drop(f"sport {port}")
            threading.Timer(4, network.heal).start()
            assert int(x.sum()) == 45


def test_an_agent_that_is_slow_to_import_is_waited_for(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import time; time.sleep(2)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setattr("skerry.cluster.helpers.PATIENCE", 0.5)
    with sk.Mesh(1):
        assert int(sk.arange(5).sum()) == 10


def test_the_kernel_does_not_give_up_on_a_link_before_we_do():
    network.run_isolated(cut_for_less_than_the_deadline)


def test_a_driver_that_is_idle_suspended_or_sees_the_clock_jump(tmp_path, thorough):
    text = f"""
with sk.Mesh((2, 2), machines=2, shard_above=0, deadline={DEADLINE}):
    x = sk.arange(10)
    print(int(x.sum()))
    time.time = lambda: 4e9
    os.kill(os.getpid(), {signal.SIGSTOP:d})
    print(int(x.sum()))
"""
    with script(tmp_path, text) as driver:
        assert driver.stdout.readline() == "45\n"
        time.sleep(120 if thorough else DEADLINE + 4)
        driver.send_signal(signal.SIGCONT)
        assert driver.stdout.readline() == "45\n"


def test_ctrl_c_leaves_the_mesh_right_or_clearly_failed(tmp_path):
    text = """
import shutil
import signal
from tests.support import faults
with sk.Mesh((2, 2), machines=2, shard_above=0) as mesh:
    x = faults.operand()
    want = faults.everything(x)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for k in range(60):
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.001 + 0.0003 * k, 0.5)
            while True:
                assert faults.everything(x) == want
        except KeyboardInterrupt:
            signal.setitimer(signal.ITIMER_REAL, 0)
        try:
            assert faults.everything(x) == want
        except sk.MeshError as error:
            assert "interrupted" in str(error), error
            break
    print("right")
with sk.Mesh((2, 2), machines=2, shard_above=0) as mesh:
    x = sk.ones((1500, 1500))
    for _ in range(2000):
        x = x @ x / 1500
        if _ == 5:
            signal.signal(signal.SIGINT, signal.default_int_handler)
            print("busy")
    mesh.wait()
"""
    with script(tmp_path, f"import sys; sys.path += {[os.getcwd()]}{text}") as driver:
        assert driver.stdout.readline() == "right\n"
        assert driver.stdout.readline() == "busy\n"
        time.sleep(0.2)
        driver.send_signal(signal.SIGINT)
        assert driver.wait(10) == -signal.SIGINT


def test_a_neighbour_whose_name_is_not_text_upsets_no_agent(tmp_path):
    """An agent lists every process, and on a shared node most are other people's."""
    (program := tmp_path / os.fsdecode(b"odd\xff")).symlink_to(shutil.which("cat"))
    with subprocess.Popen([program], stdin=subprocess.PIPE) as neighbour:
        assert neighbour.pid in ProcessTree().descendants(os.getpid())


def test_ctrl_c_within_a_weak_references_callback_is_not_lost(tmp_path):
    text = """
import signal, time, weakref
signal.signal(signal.SIGINT, signal.default_int_handler)
with sk.Mesh(2):
    try:
        thing = {2}
        watched = weakref.ref(thing, lambda _: signal.raise_signal(signal.SIGINT))
        del thing
        time.sleep(20)
    except KeyboardInterrupt:
        print("interrupted")
"""
    with script(tmp_path, text) as driver:
        assert driver.stdout.readline() == "interrupted\n"
