"""Cancelling and recovery cost no array its values, wherever those came from."""

import contextlib
import os
import threading
import time
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.driver import local_map
from skerry.driver.program import lineage
from skerry.driver.recovery import copies, supervisor
from skerry.system.watchdog import comes_true
from tests.chaos.test_cancelling import DATA, ROWS, cut_short, gated
from tests.support.probes import probes_in


def test_workers_are_replaced_only_on_request_if_a_function_made_a_finished_array(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(supervisor, "GRACE", 0.5)
    with sk.Mesh((2,), shard_above=0) as mesh:
        x = sk.asarray(DATA, placements=ROWS)
        fitted = sk.apply_gufunc(lambda rows: rows * 2, "(i)->(i)", x, output_dtypes=float)
        mesh.wait()
        workers, stuck = mesh.workers, gated(x, tmp_path, stubborn=True)
        with cut_short(tmp_path):
            float(stuck.sum())
        with pytest.raises(sk.MeshError, match=r"(?s)not yet left.*fitted = .*mesh\.recover"):
            fitted.to_numpy()
        assert mesh.workers == workers
        mesh.recover()
        assert (fitted.to_numpy() == DATA * 2).all() and mesh.workers != workers


@pytest.mark.parametrize("order", ["C", "F"])
def test_uploads_that_outgrow_the_drivers_memory_are_kept_on_its_disk(monkeypatch, order):
    monkeypatch.setattr(lineage, "MOST_BYTES", 8 * 2**20)
    data = np.asarray(np.arange(750_000.0).reshape(1000, 750), order=order)
    with sk.Mesh((2,)) as mesh:
        total = sum(sk.asarray(data + k) for k in range(4)) + sk.asarray(np.stack([data, data]))[0]
        mesh.wait()
        assert mesh._program.checkpoints.lineage.nbytes <= lineage.MOST_BYTES
        psutil.Process(mesh.workers[0].pid).kill()
        mesh.recover()
        assert (total.to_numpy() == 5 * data + 6).all()


def test_a_damaged_copy_on_the_drivers_disk_is_never_used():
    source = copies.on_disk(np.ones(2**20), lambda data, _: data)
    program = SimpleNamespace(poll=lambda: None)
    assert source.fetch(program).sum() == 2**20
    file = source.fetch.func.__self__
    file._data = np.zeros(2**20)
    with pytest.raises(sk.StoreError, match="damaged"):
        source.fetch(program)


@pytest.mark.parametrize("work", ["written", "read back"])
def test_a_dead_worker_is_noticed_while_a_large_copy_is_on_its_way(monkeypatch, work):
    """A copy may have a thousand gigabytes. This one has eight blocks, and stops after one."""

    def kill_and_count(content):
        blocks.append(content)
        if len(blocks) == 1:
            session = mesh._program.session.newest
            psutil.Process(session.agents[0].workers[0].pid).kill()
            assert comes_true(lambda: session.failure, 60)
        return checksum(content)

    monkeypatch.setattr(lineage, "MOST_BYTES", 2**20)
    monkeypatch.setattr(supervisor, "ATTEMPTS", 1)
    blocks, checksum, data = [], copies.google_crc32c.value, np.ones(2**23, np.int8)
    with sk.Mesh(1) as mesh:
        if work == "read back":
            x = sk.asarray(data)
            psutil.Process(mesh.workers[0].pid).kill()
        with monkeypatch.context() as patch, pytest.raises(sk.MeshError, match="killed"):
            patch.setattr(copies, "google_crc32c", SimpleNamespace(value=kill_and_count))
            mesh.recover()
            sk.asarray(data).sum().item()
        assert len(blocks) == 1
        mesh.recover()
        assert work == "written" or x.sum() == data.size


def test_a_long_loop_runs_a_function_of_two_results_once_for_each_call():
    def step(rows):
        noise = np.full_like(rows, time.perf_counter_ns() % 1000)
        return noise, -noise

    with sk.Mesh((2,)):
        x = sk.zeros((40, 40))
        for _ in range(400):
            u, v = sk.apply_gufunc(step, "(i)->(i),(i)", x, output_dtypes=[float, float])
            x = x + (u + v)
        assert not x.to_numpy().any()


def test_a_local_map_that_has_returned_is_not_run_again_after_a_cancellation(tmp_path, monkeypatch):
    """One rank is paused for a while as the results become arrays, and the other is not."""

    def with_a_pause(*arguments):
        (worker := psutil.Process(mesh.workers[0].pid)).suspend()
        threading.Timer(0.5, worker.resume).start()
        return adopted(*arguments)

    def model(comm):
        with open(tmp_path / f"runs-{comm.rank}", "a") as runs:
            runs.write("x")
        return np.array([os.getpid()])

    adopted = local_map._adopted
    with sk.Mesh((2,)) as mesh:
        for turn in range(20):
            with monkeypatch.context() as patch:
                patch.setattr(local_map, "_adopted", adopted if turn else with_a_pause)
                pids = sk.local_map(model, placements=ROWS)
            time.sleep(0 if turn else 0.2)
            mesh.cancel()
            assert pids.to_numpy().tolist() == [worker.pid for worker in mesh.workers]
        assert (tmp_path / "runs-0").read_text() == "x" * 20


def test_an_array_that_carries_an_oserror_does_not_keep_a_mesh_from_giving_way():
    with sk.Mesh((2,), pure=False) as mesh:
        good = sk.arange(10.0)
        bad = sk.apply_gufunc(lambda _: np.load("absent.npy"), "()->()", good, output_dtypes=float)
        assert mesh.release()
        assert float(good.sum()) == 45
        with pytest.raises(FileNotFoundError):
            bad.to_numpy()


def test_an_array_whose_error_does_not_come_again_costs_no_other_its_values(tmp_path):
    tmp_path = probes_in(tmp_path)

    def regrid(rows):
        os.stat(tmp_path / "ready")
        return rows * np.load(tmp_path / "weights.npy")

    np.save(tmp_path / "weights.npy", 2.0)
    with sk.Mesh((2,)) as mesh:
        good = sk.arange(10.0)
        bad = sk.apply_gufunc(regrid, "()->()", good, output_dtypes=float)
        with pytest.raises(FileNotFoundError):
            bad.to_numpy()
        os.mkfifo(tmp_path / "ready")
        assert mesh.release()
        assert float(good.sum()) == 45 and float(bad.sum()) == 90
        np.save(tmp_path / "weights.npy", 3.0)  # Now that it has been read, it may not change.
        psutil.Process(mesh.workers[0].pid).kill()
        with contextlib.suppress(sk.MeshError):
            mesh.recover()
            assert float(bad.sum()) == 90
