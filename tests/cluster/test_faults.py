"""Promise 4 on one computer: real signals, and real cuts in a network namespace."""

import os
import signal
import threading
import time

import psutil
import pytest

import skerry as sk
from skerry.cluster import session
from skerry.cluster.local import AgentProcess, LocalLauncher
from tests.support import faults, network
from tests.support.faults import PROMISE, paused, signal_all, strike
from tests.support.processes import assert_all_end


def long(*cases):
    return [pytest.param(case, marks=pytest.mark.long) for case in cases]


def machine_of(mesh, rank):
    host = psutil.Process(mesh.workers[rank].pid).parent()
    return [host, *host.children()]


@pytest.mark.parametrize("load", faults.LOADS)
def test_a_killed_worker_is_named(options, load):
    with sk.Mesh((2, 3), machines=2, **options) as mesh:
        message = strike(mesh, lambda: os.kill(mesh.workers[4].pid, signal.SIGKILL), load)
    assert message.startswith("rank 4 on machine 1 was killed by signal 9")


def test_a_stopped_worker_is_named_and_never_wakes(options, thorough):
    for load in faults.LOADS if thorough else [faults.everything]:
        with sk.Mesh((2, 3), machines=2, **options) as mesh:
            message = strike(mesh, lambda: os.kill(mesh.workers[1].pid, signal.SIGSTOP), load)
        assert message.startswith("rank 1 on machine 0 has been stopped")
    with sk.Mesh((2, 2)):
        assert float(sk.ones(5).sum()) == 5


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_or_paused_machine_is_named(options, number):
    with sk.Mesh((3, 2), machines=3, **options) as mesh:
        victims = machine_of(mesh, 2)
        message = strike(mesh, lambda: signal_all(victims, number))
    assert message.startswith("machine 1 (127.0.0.1, rank 2 to rank 3)")


def test_hosts_below_a_paused_host_stop_by_themselves(options, monkeypatch):
    monkeypatch.setattr(session, "FAN_OUT", 1)
    with monkeypatch.context() as patch, sk.Mesh((3, 1), machines=3, **options) as mesh:
        patch.setattr(LocalLauncher, "stop", lambda self: None)  # as if it could not reach them
        victims = machine_of(mesh, 1)
        message = strike(mesh, lambda: signal_all(victims, signal.SIGSTOP), unreachable=victims)
    mesh._launcher.stop()
    assert message.startswith("machine 1 ")
    assert_all_end(victims)


@pytest.mark.parametrize("victim", [*long("worker", "host"), "host below a host"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_fault_during_start_up(options, monkeypatch, victim, number):
    real, started = AgentProcess.info, []

    def info(self, patience):
        found = real(self, patience)
        started.extend(psutil.Process(end.pid) for end in found.workers.values())
        if found.machine == 1:
            os.kill(found.workers[3].pid if victim == "worker" else found.pid, number)
        return found

    monkeypatch.setattr(AgentProcess, "info", info)
    monkeypatch.setattr(session, "FAN_OUT", 1 if "below" in victim else 2)
    began = time.monotonic()
    with pytest.raises(sk.MeshError, match=r"^(rank 3 on )?machine 1"):
        sk.Mesh((2, 2), machines=2, **options)
    assert_all_end(started)
    assert time.monotonic() - began < PROMISE


def cut_two_workers(options, way):
    """Rank 0 calls rank 3. Nothing else is touched, so every heartbeat still arrives."""
    with sk.Mesh((2, 2), machines=4, **options) as mesh:
        port = mesh._program.session.agents[3].workers[3].tcp[1]

        def cut():
            links = psutil.Process(mesh.workers[0].pid).net_connections()
            (own,) = (link.laddr.port for link in links if link.raddr and link.raddr.port == port)
            for a, b in {"out": [(own, port)], "in": [(port, own)]}.get(
                way, [(own, port), (port, own)]
            ):
                network.drop(f"ipproto tcp sport {a} dport {b}")

        if "before" not in way:
            message = strike(mesh, cut, faults.all_gather)
            assert "rank 0 on machine 0" in message and "rank 3 on machine 3" in message, message
        else:
            network.drop(f"ipproto tcp dport {port}")
            with pytest.raises(sk.MeshError) as caught:
                faults.all_gather(faults.operand())
            message = str(caught.value)
    assert "is cut" in message, message


@pytest.mark.parametrize("way", ["in", *long("out", "both", "before the first call")])
def test_a_cut_between_two_workers(options, way):
    network.run_isolated(cut_two_workers, options, way)


def cut_from_a_rank_that_has_yet_to_call(options):
    """Rank 3 waits for rank 2, which computes, and at first for longer than the deadline uncut."""
    with sk.Mesh((2, 2), machines=4, **options) as mesh:
        rows, cuts = faults.rows_that_are_slow_on(2), []

        def cut():
            cuts.append(time.monotonic())
            for host in mesh._program.session.agents[2:]:
                for endpoint in host.workers.values():
                    network.drop(f"ipproto tcp dport {endpoint.tcp[1]}")

        threading.Timer(options.get("deadline", 15) + 4, cut).start()
        with pytest.raises(sk.MeshError, match=r"rank 3 .* rank 2 on machine 2 is cut"):
            rows.redistribute((sk.Shard(0), sk.Replicate())).to_numpy()
        assert cuts and time.monotonic() - cuts[0] < PROMISE


def test_a_cut_before_there_is_a_link_while_the_peer_computes(options):
    network.run_isolated(cut_from_a_rank_that_has_yet_to_call, options)


def cut_from_driver(options, side):
    LocalLauncher.stop = lambda self: None  # the machine must stop by itself
    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        port = mesh._program.session.agents[1].address[1]
        message = strike(mesh, lambda: network.drop(f"ipproto tcp {side} {port}"))
    assert message.startswith("machine 1 "), message


@pytest.mark.parametrize("side", ["dport", *long("sport")])
def test_a_machine_cut_from_the_driver_one_way_stops_by_itself(options, side):
    network.run_isolated(cut_from_driver, options, side)


@pytest.mark.long
def test_a_failure_is_found_while_the_analyst_is_away(options):
    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        x, ours = sk.ones(9), faults.processes_of(mesh)
        mesh.wait()
        with paused([psutil.Process(mesh.workers[2].pid)]):
            assert_all_end(ours)
        with pytest.raises(sk.MeshError, match="rank 2 on machine 1"):
            x + 1


@pytest.mark.parametrize("pause", [0, 0.5])
def test_a_worker_killed_while_idle_is_not_blamed_on_a_finished_line(pause):
    with sk.Mesh(2) as mesh:
        x = sk.ones(5, placements=(sk.Shard(0),))
        assert float(x.sum()) == 5
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        time.sleep(pause)
        with pytest.raises(sk.MeshError, match=r"(?s)rank 1 .*while running .*x\.max") as caught:
            float(x.max())
        assert "x.sum" not in str(caught.value)
