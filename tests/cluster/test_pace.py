"""Slow machines: when one is worth a trial, and that it is not taken for a stopped one."""

import mmap
import signal
import subprocess

import pytest

from skerry.cluster.failover.stragglers import Stragglers
from skerry.cluster.messages import AgentInfo, Reading
from skerry.cluster.monitor import WorkerMonitor
from skerry.system.linux import ProcessTree, stat_of
from skerry.system.watchdog import comes_true


@pytest.mark.parametrize(
    ("shares", "expected"),
    [([1.0], (0, 17)), ([1.0, 0.9], (0, 66)), ([0.38], None)],
    ids=["one is slow", "two are", "none is"],
)
def test_a_trial_begins_sooner_if_it_alone_would_mend_the_pace(shares, expected):
    """Each machine has loaded for 10 s, and then computes for its share of every second."""

    def poll(second):
        blank = Reading(*[0] * 16)._replace(read=10)
        readings = [blank._replace(rank=k, busy=10 + second * x) for k, x in enumerate(shares)]
        return stragglers.find(agents, readings)

    shares, stragglers = [*shares, *[0.3] * 6], Stragglers()
    agents = [AgentInfo(k, 0, "", {k: None}, "", {}) for k in range(len(shares))]
    assert next(((x.machine, k) for k in range(200) if (x := poll(k))), None) == expected


def test_a_worker_that_runs_between_short_stops_does_not_count_as_stopped():
    def set_stopped(is_to_stop):
        worker.send_signal(signal.SIGSTOP if is_to_stop else signal.SIGCONT)
        assert comes_true(lambda: stat_of(worker.pid)[0] == "ST"[is_to_stop], within=120)

    def seems_stopped():
        return monitor.poll(ProcessTree()).readings[0].stopped

    monitor = WorkerMonitor(0, "", 600, memoryview(mmap.mmap(-1, mmap.PAGESIZE)))
    with subprocess.Popen(["sleep", "600"]) as worker:
        try:
            monitor.pid = worker.pid
            set_stopped(True)
            assert seems_stopped()
            set_stopped(False), set_stopped(True)
            assert not seems_stopped() and comes_true(seems_stopped, within=120)
        finally:
            worker.kill()
