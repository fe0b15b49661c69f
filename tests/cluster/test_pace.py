"""Slow machines: when one is worth a trial, and that it is not taken for a stopped one."""

import mmap
import signal
import subprocess

import pytest

from skerry.cluster.failover.stragglers import Starvation, Stragglers
from skerry.cluster.messages import AgentInfo, Reading
from skerry.cluster.monitor import WorkerMonitor
from skerry.system.linux import ProcessTree, StolenTime, stat_of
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


def starved_machines(shares, seconds=60):
    """Those that are found, each with its second, if busy machines lose these shares."""
    starvation, found = Starvation(), {}
    agents = [AgentInfo(k, 0, "", {k: None}, "", {}) for k in range(len(shares))]
    blank = Reading(*[0] * 16)._replace(busy_now=1.0)
    readings = [blank._replace(rank=k, stolen=x) for k, x in enumerate(shares)]
    for second in range(seconds):
        starvation.note(second, agents, readings)
        if key := starvation.find(second, found):
            found[key] = second
    return {machine: second for (machine, _), second in found.items()}


def test_machines_that_their_hosts_starve_are_found_early_and_together():
    assert starved_machines([0.6, 0.05, 0.5, 0.3, *[0.05] * 5]) == {0: 7, 2: 11}


def test_none_is_found_if_all_are_starved_alike():
    assert not starved_machines([0.5, 0.6, 0.4, 0.5, 0.55])


def test_stolen_time_is_a_share_of_what_the_machine_wanted_since_the_last_look(tmp_path):
    (statistics := tmp_path / "stat").write_text("cpu  100 0 50 9000 10 0 0 700 0 0\n")
    stolen = StolenTime(str(statistics))
    statistics.write_text("cpu  130 0 65 9500 90 0 5 750 0 0\n")
    assert (stolen.share(), stolen.share()) == (0.5, 0.0)
