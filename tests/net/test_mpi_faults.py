"""Promise 4 under MPI, which by itself would wait for ever or kill the survivors."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.cluster.remote import secret
from skerry.net.mpi.runtime import Runtime
from skerry.system import watchdog
from tests.support import faults, network
from tests.support.clusters import command, has, wait_for
from tests.support.faults import strike
from tests.support.processes import assert_all_end

BRIEF_WORK = """import os, time
parent = os.getppid()
while os.getppid() == parent:
    sum(range(300_000)), time.sleep(0.05)"""


@pytest.fixture
def options(thorough):
    return {"shard_above": 0, "transport": "mpi"} | ({} if thorough else {"deadline": 2})


def launcher_of(mesh):
    """The processes and the folder that MPI adds to a local mesh."""
    found = psutil.Process(mesh.workers[0].pid).children(recursive=True)
    return found, Path(found[0].environ()["SKERRY_MPI_FOLDER"])


def assert_survives(mesh, fault, load=faults.everything):
    x = faults.operand()
    want = faults.everything(x)
    message = strike(mesh, fault, load)
    mesh.recover()
    assert faults.everything(x) == want
    return message


@pytest.mark.parametrize(
    ("rank", "machines", "number", "words"),
    [
        (0, 1, signal.SIGKILL, "was killed by signal 9"),  # it started MPI's launcher
        (3, 2, signal.SIGKILL, "was killed by signal 9"),
        (1, 1, signal.SIGSTOP, "has been stopped"),
    ],
)
def test_a_lost_worker_is_named_and_replaced(options, rank, machines, number, words, monkeypatch):
    monkeypatch.delenv("HOME", raising=False)  # as in a system service
    with sk.Mesh((2, 2), machines=machines, **options) as mesh:
        earlier = launcher_of(mesh)
        message = assert_survives(mesh, lambda: os.kill(mesh.workers[rank].pid, number))
        later = launcher_of(mesh)
    assert message.startswith(f"rank {rank} on machine {rank * machines // 4} {words}")
    for processes, folder in (earlier, later):
        assert_all_end(processes)
        assert not folder.exists()


def test_the_folder_goes_even_if_the_launcher_and_its_guard_were_killed(options):
    with sk.Mesh(2, **options) as mesh:
        processes, folder = launcher_of(mesh)
        placeholder = next(x for x in processes if x.name() == "cat")
        os.killpg(os.getpgid(placeholder.ppid()), signal.SIGKILL)
    assert_all_end(processes)
    assert not folder.exists()


def cut_mpi_of(mesh):
    """Only MPI's own links to rank 3, as when a fabric fails and the Ethernet does not."""
    ours = {x.tcp[1] for host in mesh._program.session.agents for x in host.workers.values()}
    links = psutil.Process(mesh.workers[3].pid).net_connections()
    # MPI listens on IPv6 too, where ranks that start together may get their ports in another order.
    listening = (x for x in links if x.status == "LISTEN" and x.family == socket.AF_INET)
    (port,) = {link.laddr.port for link in listening} - ours
    for link in links:
        if link.raddr and ours.isdisjoint((link.laddr.port, link.raddr.port)):
            network.drop(f"ipproto tcp sport {link.laddr.port} dport {link.raddr.port}")
    network.drop(f"ipproto tcp dport {port}")


def cut_mpi_alone(options):
    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        message = strike(mesh, lambda: cut_mpi_of(mesh))
        assert "no rank has made progress" in message, message
        network.heal()
        mesh.recover()
        assert float(sk.ones((9, 9)).sum()) == 81


def cut_mpi_beside_a_long_computation(options):
    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        rows = faults.rows_that_are_slow_on(1)
        cut_mpi_of(mesh)
        start = time.monotonic()
        with pytest.raises(sk.MeshError, match=r"among these, .* may be cut: .*rank 3"):
            rows.redistribute((sk.Shard(0), sk.Replicate())).to_numpy()
        assert time.monotonic() - start < faults.PROMISE


def cut_mpi_of_a_rank_that_computes(options):
    """The cut comes when rank 2 has already waited a while for rank 3."""
    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        rows, cut = faults.rows_that_are_slow_on(3), []
        threading.Timer(3, lambda: (cut.append(time.monotonic()), cut_mpi_of(mesh))).start()
        with pytest.raises(sk.MeshError, match=r"may be cut: .*rank 3"):
            rows.redistribute((sk.Shard(0), sk.Replicate())).to_numpy()
        assert (took := time.monotonic() - cut[0]) < faults.PROMISE, took


def cut_mpi_of_a_rank_that_runs_no_python(options, how):
    """Rank 3 is in one call that never ends, in which it holds the GIL or uses no processor."""

    def stay(row):
        if row[0] == 13 and how == "gil":
            sum(range(2**62))
        elif row[0] == 13:
            subprocess.run([sys.executable, "-c", BRIEF_WORK])
        return row

    with sk.Mesh((2, 2), machines=2, **options) as mesh:
        rows = sk.asarray(np.arange(1.0, 17).reshape(4, 4), placements=(sk.Shard(0), sk.Shard(0)))
        cut = []
        threading.Timer(3, lambda: (cut.append(time.monotonic()), cut_mpi_of(mesh))).start()
        with pytest.raises(sk.MeshError, match=r"may be cut: .*no answer from rank 3"):
            sk.apply_along_axis(stay, 1, rows).redistribute(
                (sk.Shard(0), sk.Replicate())
            ).to_numpy()
        assert (took := time.monotonic() - cut[0]) < faults.PROMISE, took


@pytest.mark.parametrize("how", ["gil", pytest.param("subprocess", marks=pytest.mark.long)])
def test_a_cut_that_only_mpi_sees_from_a_rank_that_runs_no_python(options, how):
    network.run_isolated(cut_mpi_of_a_rank_that_runs_no_python, options, how)


def test_a_cut_that_only_mpi_sees(options):
    with ThreadPoolExecutor() as pool:
        cuts = cut_mpi_alone, cut_mpi_beside_a_long_computation, cut_mpi_of_a_rank_that_computes
        list(pool.map(network.run_isolated, cuts, [options] * 3))


@pytest.mark.parametrize("calls", [1, 8, 400])
def test_a_rank_that_holds_the_gil_is_not_taken_for_cut_off(calls):
    """It runs no Python, or seldom, for longer than the driver's patience of 8 s."""

    def slowly(row):
        began = time.thread_time()
        sum(range(10**6))
        count, end = int(12e6 / calls / (time.thread_time() - began)), time.monotonic() + 12
        while row[0] == 3 and time.monotonic() < end:
            sum(range(count))
        return row

    with sk.Mesh(4, machines=2, shard_above=0, transport="mpi", deadline=2):
        rows = sk.asarray(np.arange(4.0).reshape(4, 1), placements=(sk.Shard(0),))
        rows = sk.apply_along_axis(slowly, 1, rows).redistribute((sk.Replicate(),))
        assert rows.to_numpy().sum() == 6


def test_pings_do_not_keep_a_stuck_rank_alive(options):
    """The agent counts any thread's processor time as work, so none may wake by the clock."""

    def wakings(row):
        before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
        time.sleep(1.5)
        return row * 0 + resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before

    def stick(row):
        if row[0] == 1:
            time.sleep(100)
        return row

    with sk.Mesh(2, machines=2, **options) as mesh:
        rows = sk.asarray(np.arange(2.0).reshape(2, 1), placements=(sk.Shard(0),))
        assert float(rows.sum()) == 1
        mesh.wait()
        time.sleep(3)  # for 2 s after a transfer, a thread does wake by the clock, to send receipts
        counts = sk.apply_gufunc(wakings, "(n)->(n)", rows, output_dtypes=float)
        assert counts.to_numpy().max() < 10
        start = time.monotonic()
        with pytest.raises(sk.MeshError, match=r"rank 1 .* neither computed nor done I/O"):
            sk.apply_along_axis(stick, 1, rows).redistribute((sk.Replicate(),)).to_numpy()
        assert time.monotonic() - start < faults.PROMISE


def probe_a_cut_port():
    network.drop("dport 999")
    probe = watchdog.Probe(("127.0.0.1", 999))
    assert not probe.is_answered()


def test_a_probe_that_has_just_dialled_has_not_been_answered():
    """The kernel gives a call up before the default deadline, and the count must go on."""
    network.run_isolated(probe_a_cut_port)


def on_ray(folder, options):
    os.environ[secret.VARIABLE] = f"{folder}/secret"
    with network.machines(3) as machines, contextlib.ExitStack() as stack:
        head = machines[0][0]
        for name, (_, inside) in zip("abc", machines):
            words = "node", f"--head={head}", f"--data={folder}/{name}", f"--name={name}"
            stack.enter_context(command(*words, "--cores=2", inside=inside))
        wait_for(head, has(*"abc"))
        with pytest.raises(sk.MeshError, match="a host name of its own"):
            sk.Mesh((3,), cluster=head, machines=2, **options)  # uneven, and namespaces share one
        with sk.Mesh((2, 3), cluster=head, **options) as mesh:
            cut = f"to {machines[1][0]}", machines[2][1]
            message = assert_survives(mesh, lambda: network.drop(*cut))
            assert "is cut" in message, message
            assert len({worker.machine for worker in mesh.workers}) == 2
        network.heal(machines[2][1])


@pytest.mark.long
def test_on_a_ray_cluster_with_a_cut_between_two_machines(tmp_path, options):
    network.run_isolated(on_ray, str(tmp_path), options)


def test_a_launcher_that_fails_is_quoted(monkeypatch):
    monkeypatch.setenv("PRTE_MCA_prte_if_include", "no-such-interface")
    start = time.monotonic()
    with pytest.raises(sk.MeshError, match=r"(?s)did not start the job.*network interfaces"):
        sk.Mesh(2, transport="mpi")
    assert time.monotonic() - start < faults.PROMISE


def test_a_launcher_that_ends_in_silence_is_run_again(tmp_path):
    script = f"[ -e {tmp_path}/ran ] && echo why; : >{tmp_path}/ran; exit 3"
    with pytest.raises(sk.MeshError, match=r"ended with code 3\. why"):
        Runtime("127.0.0.1", None, 20).join(script, [0], lambda: None)


def test_an_unknown_transport_is_refused():
    with pytest.raises(ValueError, match='"tcp" or "mpi"'):
        sk.Mesh(2, transport="rdma")


def test_workers_keep_their_own_temporary_folder(tmp_path, monkeypatch):
    """MPI's is in memory, and `spill="$TMPDIR"` must not go there."""

    def is_as_given(comm):
        return float(os.environ["TMPDIR"] == tempfile.gettempdir() == folder)

    monkeypatch.setenv("TMPDIR", folder := str(tmp_path))
    with sk.Mesh(2, transport="mpi", memory_limit="4 MiB", spill="$TMPDIR") as mesh:
        x = sk.ones((2**10, 2**11)).persist()
        assert x.sum() == x.size
        assert folder in Path(f"/proc/{mesh.workers[0].pid}/maps").read_text()
        assert sk.local_map(is_as_given, placements=(sk.Partial(),)) == 2
