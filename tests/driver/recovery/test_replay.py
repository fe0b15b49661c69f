"""After a failure, the live arrays come back with the same bits."""

import importlib
import itertools
import logging
import os
import random
import resource
import signal
import sys
import threading
import time

import numpy as np
import psutil
import pytest
import reanalysis

import skerry as sk
from skerry.cluster.local import LocalLauncher
from skerry.driver.program import lineage
from skerry.driver.recovery import supervisor
from tests.support.processes import wait_for_end
from tests.support.programs import assert_same_bits, generate, run

COPIED = (sk.Replicate(), sk.Replicate())


def kill(mesh, rank=0):
    os.kill(mesh.workers[rank].pid, signal.SIGKILL)


def noise(*shape):
    return np.random.default_rng(sum(shape)).standard_normal(shape)


def test_recover_brings_back_partials_views_uploads_and_faults():
    data = noise(300, 200)
    with sk.Mesh((2, 2), shard_above=0) as mesh:
        x = sk.asarray(data)
        gram, view, bad = x.mT @ x, x[3:, ::2], sk.linalg.inv(sk.zeros((1, 2, 2)))[0]
        mapped = sk.local_map(lambda comm, s: comm.all_reduce(s.sum()), x, placements=COPIED)
        x[5] = 7
        expected = [y.to_numpy() for y in (x, gram, view, mapped)]
        data[...] = 0  # the lineage has its own copy
        pids, before = {w.pid for w in mesh.workers}, mesh.stats()
        mesh.recover()
        assert {w.pid for w in mesh.workers} == pids, "nothing had failed"

        kill(mesh, 2)
        with pytest.raises(sk.MeshError, match="rank 2"):
            (x + 1).to_numpy()
        with pytest.raises(sk.MeshError):
            x * 2
        mesh.recover()
        assert mesh.recoveries == 1 and not pids & {w.pid for w in mesh.workers}
        assert not any(map(psutil.pid_exists, pids))
        after = mesh.stats()
        assert after.bytes_moved > before.bytes_moved and after.held_bytes == before.held_bytes
        for y, want in zip((x, gram, view, mapped), expected, strict=True):
            assert y.to_numpy().tobytes() == want.tobytes()
        with pytest.raises(np.linalg.LinAlgError):
            bad.to_numpy()


@pytest.mark.parametrize(
    "made",
    [lambda x: x.T.reshape(20, 15, 40), lambda x: sk.concat([x.T[:2], x.T[10:]])],
    ids=["reshape", "concat"],
)
def test_a_checkpoint_of_transposed_data_gives_the_same_products(made):
    with sk.Mesh(2, shard_above=0) as mesh:
        y = made(sk.asarray(noise(40, 300), placements=[sk.Shard(1)]))
        weights = sk.asarray(noise(40), placements=[sk.Replicate()])
        before = (y @ weights).to_numpy()
        assert mesh.release()
        assert (y @ weights).to_numpy().tobytes() == before.tobytes()


def test_replay_skips_dead_work_and_needs_no_more_memory(tmp_path):
    def noted(comm, shard, path):
        with path.open("a") as file:
            file.write(".")
        return shard

    with sk.Mesh((2,)) as mesh:
        x = sk.ones((1000, 1000))
        dead = sk.local_map(noted, x, tmp_path / "dead", placements=x.placements)
        for _ in range(20):
            x = sk.sin(x).redistribute((sk.Shard(1),)).mT + 1
        del dead
        expected, peak = x.to_numpy(), mesh.stats().peak_bytes
        kill(mesh)
        mesh.recover()
        assert mesh.stats().peak_bytes == peak
        assert np.array_equal(x.to_numpy(), expected)
        assert (tmp_path / "dead").read_text() == ".."


def test_random_programs_survive_kills_and_releases(meshes, thorough):
    rng = random.Random(1)

    def disturb(arrays):
        draw = rng.random()
        if draw < 0.03:
            mesh.wait()
            kill(mesh, rng.randrange(6))
        elif draw < 0.05:
            mesh.release()
        elif draw < 0.3 and arrays:
            rng.choice(list(arrays.values())).to_numpy()

    with sk.Mesh((2, 3), on_failure="recover") as mesh:
        for seed in range(1000 if thorough else 6):
            program = generate(seed, big=seed % 6 == 5)
            calm = run(program, meshes((2, 3)))
            assert_same_bits(calm, run(program, mesh, disturb), nan_payloads=True)
        assert mesh.recoveries


def main_job(mesh, size="tiny"):
    with mesh.as_default():
        results = reanalysis.run(sk, **reanalysis.inputs(sk, size, seed=3))
        return {name: x.to_numpy() for name, x in results.items()}


def test_the_main_job_ends_with_the_same_bits(meshes, thorough, caplog):
    def strike(victim, how):
        worker = psutil.Process(rng.choice(mesh.workers).pid)
        host = worker.parent()
        for process in [worker] if victim == "worker" else [*host.children(), host]:
            process.send_signal(how)

    rng, began = random.Random(2), time.monotonic()
    calm = main_job(meshes((2, 2)))
    seconds = time.monotonic() - began
    with sk.Mesh((2, 2), machines=2, shard_above=0, deadline=3, on_failure="recover") as mesh:
        faults = [*itertools.product(["worker", "machine"], [signal.SIGKILL, signal.SIGSTOP])]
        for count, fault in enumerate(faults * 20 if thorough else faults[1:3], 1):
            timer = threading.Timer(rng.uniform(0, 0.7 * seconds), strike, fault)
            timer.start()
            found = main_job(mesh)
            timer.join()
            mesh.wait()
            assert_same_bits(calm, found, nan_payloads=True)
            assert mesh.recoveries >= count
    assert any(r.levelno == logging.WARNING and "machine" in r.message for r in caplog.records)


def dying(comm, shard, path, on_calls):
    """Rank 1 is killed the first few times that it gets here."""
    if comm.rank == 1:
        with path.open("a") as file:
            file.write(".")
        if path.stat().st_size in on_calls:
            os.kill(os.getpid(), signal.SIGKILL)
    return shard + 1


def test_failures_within_an_operation_and_within_recovery(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "ATTEMPTS", 2)
    with sk.Mesh((2,), on_failure="recover") as mesh:
        x = sk.zeros(5, placements=(sk.Shard(0),))
        x = sk.local_map(dying, x, tmp_path / "a", {1, 2}, placements=x.placements)
        assert mesh.release(), "the logged failure must keep nothing of the call alive"
        assert (x.to_numpy().tolist(), mesh.recoveries) == ([1] * 5, 1)

        with pytest.raises(sk.MeshError, match="killed"):
            sk.local_map(dying, x, tmp_path / "b", range(100), placements=x.placements)
        assert (tmp_path / "b").stat().st_size == 1 + supervisor.ATTEMPTS
        mesh.recover()

        with pytest.raises(sk.MeshError, match="ZeroDivisionError"):
            sk.local_map(lambda _: 1 / 0, placements=x.placements)
        assert mesh.recoveries == 2, "the user's own error is not tried again"
        assert x.to_numpy().tolist() == [1] * 5


@pytest.mark.parametrize("direction", ["upload", "read"])
def test_a_failure_halfway_through_a_transfer(monkeypatch, direction):
    def killing(*args):
        calls.append(submit(*args))
        if len(calls) == 3:
            kill(mesh)

    data, calls = noise(2000, 1000), []
    with sk.Mesh((2,), on_failure="recover") as mesh:
        x = sk.asarray(data) if direction == "read" else None
        submit = mesh._program.session.submit
        monkeypatch.setattr(mesh._program.session, "submit", killing)
        x = sk.asarray(data) if x is None else x
        assert np.array_equal(x.to_numpy(), data) and mesh.recoveries == 1


def test_a_function_that_changes_its_answer_is_refused():
    with sk.Mesh((2,)) as mesh:
        kept = sk.arange(3)
        pids = sk.local_map(lambda _: np.array([os.getpid()]), placements=(sk.Shard(0),))
        kill(mesh)
        with pytest.raises(sk.MeshError, match="another result"):
            mesh.recover()
        with pytest.raises(sk.MeshError):
            pids.to_numpy()
        del pids
        mesh.recover()
        assert kept.to_numpy().tolist() == [0, 1, 2]


def test_with_no_store_the_lineage_is_bounded_and_then_refuses(monkeypatch):
    monkeypatch.setattr("skerry.driver.recovery.copies.MOST_ON_DISK", 0)  # nor room on the driver
    monkeypatch.setattr(lineage, "MOST_NODES", 400)
    monkeypatch.setattr("skerry.driver.program.program.BATCH_LENGTH", 512)
    with sk.Mesh((2,)) as mesh:
        small, large, kept = sk.zeros(10), sk.zeros(10**6), mesh._program.checkpoints.lineage
        for _ in range(3000):
            small = small + 1
            assert kept.length < 2000
        kill(mesh)
        del large
        mesh.recover()
        assert small.to_numpy().tolist() == [3000] * 10

        large = sk.zeros(600_000)
        for _ in range(1500):
            large = large + 1
            assert kept.length < 2000
        kill(mesh)
        with pytest.raises(sk.MeshError, match=r"(?s)large = large \+ 1.*outgrew the lineage"):
            mesh.recover()
        del large
        mesh.recover()
        assert small.to_numpy().tolist() == [3000] * 10


def test_uploads_that_nothing_needs_leave_the_lineage():
    with sk.Mesh((2,)) as mesh:
        first, kept = sk.asarray(noise(10**5)), mesh._program.checkpoints.lineage
        for _ in range(12):
            assert float(sk.asarray(np.ones(2 * 10**6))[-1]) == 1
            assert kept.nbytes < lineage.MOST_BYTES / 2
        kill(mesh)
        mesh.recover()
        assert np.array_equal(first.to_numpy(), noise(10**5))


def test_an_idle_mesh_gives_way_only_while_others_queue(monkeypatch):
    with sk.Mesh((2, 2), shard_above=0, lease=0.1) as mesh:
        x = sk.asarray(noise(50, 40))
        gram, pid = x.mT @ x, mesh.workers[0].pid
        expected = (gram @ gram).to_numpy()
        time.sleep(0.5)
        assert psutil.pid_exists(pid)
        worker = psutil.Process(pid)
        with monkeypatch.context() as patch:
            patch.setattr(LocalLauncher, "others_are_queueing", lambda _: True)
            wait_for_end([worker], 60)
        assert not psutil.pid_exists(pid)
        assert (gram @ gram).to_numpy().tobytes() == expected.tobytes()
        assert mesh.recoveries == 0

        large = sk.sin(sk.arange(10.0**6)) @ sk.ones((10**6, 1)) + sk.zeros((10**6, 1))
        assert not mesh.release(), "there is no store to keep it in"
        del large


def test_an_edited_function_never_changes_a_value(tmp_path, monkeypatch):
    """The same array summed to 8,000,000 before a recovery, and to 12,000,000 after it.

    A replay runs the code of the call, so only what that code reads can still change its result.
    """
    source, factor = tmp_path / "physics.py", tmp_path / "factor"
    factor.write_text("2")
    source.write_text(f"import numpy as np\ndef scale(a): return a * np.loadtxt({str(factor)!r})\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    physics = importlib.import_module("physics")
    with sk.Mesh((2,), on_failure="recover", pure=False) as mesh:
        x = sk.ones((2000, 2000), placements=(sk.Shard(0),))
        y = sk.apply_gufunc(physics.scale, "(i)->(i)", x, output_dtypes=float)
        assert float(y.sum()) == 8e6
        kill(mesh)
        assert float(y.sum()) == 8e6 and mesh.recoveries == 1
        source.write_text("def scale(a): return a * 3.0\n")
        kill(mesh)
        assert float(y.sum()) == 8e6 and mesh.recoveries == 2
        factor.write_text("3")
        kill(mesh)
        with pytest.raises(sk.MeshError, match="another result"):
            float(y.sum())
        del y
        mesh.recover()
        assert float(x.sum()) == 4e6


def test_a_replay_leaves_room_for_what_the_workers_import():
    with sk.Mesh(1, memory_limit="64 MiB", on_failure="recover") as mesh:
        mesh._program.count_import("a large library", 40 * 2**20)
        x = sk.sin(sk.arange(2.0**22)).persist()  # 32 MiB
        first = float(x[-1])
        kill(mesh)
        assert float(x[-1]) == first and mesh.stats().peak_bytes <= 24 * 2**20


@pytest.mark.parametrize("on_failure", ["raise", "recover"])
def test_a_replay_that_cannot_spill_says_so_and_works_once_it_can(
    tmp_path, monkeypatch, caplog, on_failure
):
    def run_with_full_disk(own, session):
        for endpoint in session.agents[0].workers.values():
            resource.prlimit(endpoint.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        replay(own, session)

    replay = supervisor.Replay.run
    with sk.Mesh(1, memory_limit="8 MiB", spill=tmp_path, on_failure=on_failure) as mesh:
        x = sk.arange(2.0**22).cumsum()
        first = float(x[-1])
        with monkeypatch.context() as patch:
            patch.setattr(supervisor.Replay, "run", run_with_full_disk)
            kill(mesh)
            with pytest.raises((sk.MeshError, sk.StoreError), match="could not be spilled") as told:
                mesh.recover()
                float(x[-1])
        said = caplog.text + str(told.value)
        assert "until it can spill" in said and "source" not in said.replace(str(tmp_path), "")
        for worker in mesh.workers if on_failure == "recover" else ():
            resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        mesh.recover()
        assert float(x[-1]) == first


def test_a_replay_still_fits_what_the_job_made_before_its_imports():
    with sk.Mesh(1, memory_limit="64 MiB", spill=False, on_failure="recover") as mesh:
        x = sk.sort(sk.sin(sk.arange(2.0**21)))[:: 2**10] + 1
        first = x.to_numpy()
        mesh._program.count_import("a large library", 60 * 2**20)
        kill(mesh)
        assert np.array_equal(x.to_numpy(), first)
