"""Recovery and the store: loads and saves are where a replay starts, and checkpoints cut it."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.driver.data import saving, transfers
from skerry.driver.program import lineage
from skerry.driver.recovery import baselines, checkpoints, policy
from skerry.io.store import locations
from skerry.system.watchdog import comes_true
from tests.support.clock import FakeClock
from tests.support.stores import begun, kept_by

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


def lose(mesh, machine=0, store=None):
    for worker in mesh.workers:
        if worker.machine == machine:
            os.kill(worker.pid, signal.SIGKILL)
    if store:
        shutil.rmtree(store / f"machine-{machine}", ignore_errors=True)


def names(mesh):
    with mesh._store.catalog() as catalog:
        return [version.name for version in catalog.versions()]


def step(x, log, ranks=(0,)):
    def counted(comm, shard):
        if comm.rank in ranks:
            with log.open("a") as file:
                file.write(str(comm.rank))
        return shard * 1.5

    return sk.local_map(counted, x, placements=x.placements) + sk.roll(x, 1, axis=0)


@pytest.mark.parametrize("on_failure", ["raise", "recover"])
def test_a_job_that_saves_as_it_goes_redoes_only_the_work_since(tmp_path, monkeypatch, on_failure):
    monkeypatch.setattr(baselines, "INTERVAL", np.inf)  # so that only the saves spare any work
    FakeClock(monkeypatch, "checkpoints", "epochs")  # Neither rest ever ends, as on a slow machine.
    data, log, store = np.random.default_rng(0).random((900, 700)), tmp_path / "log", tmp_path / "s"
    with sk.Mesh((3,), machines=3, store=begun(store), on_failure=on_failure) as mesh:
        sk.save(sk.asarray(data), "state")
        x, history = sk.load("state"), []
        for cycle in range(6):
            x = step(x, log, range(3))
            history.append(sk.sum(x, axis=0))  # partials, which are never saved
            if cycle in (1, 3):
                sk.save(x, "state")
        expected = [y.to_numpy() for y in (x, sk.exp(-sk.stack(history)))]
        lose(mesh, 1, store)
        if on_failure == "raise":
            mesh.recover()
        for y, want in zip((x, sk.exp(-sk.stack(history))), expected, strict=True):
            assert y.to_numpy().tobytes() == want.tobytes()
        calls = [log.read_text().count(rank) for rank in "012"]
        kinds = [mesh.recovery_counts[kind] for kind in ("successors", "restarts")]
        if on_failure == "raise":
            assert (calls, kinds) == ([6 + 2] * 3, [0, 1])
        else:
            assert (calls, kinds) == ([6, 6 + 2, 6], [1, 0])


def test_a_successor_reads_a_save_that_was_replaced_while_no_epoch_could_begin(tmp_path):
    with sk.Mesh(2, machines=2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        unsaved = sk.arange(9e6).persist()
        sk.save(sk.arange(1e6), "state")
        x = (sk.load("state") + 1).persist()
        sk.save(x, "state")
        mesh.wait()
        assert len(mesh._store.pins.replaced()) == 1
        lose(mesh, 1)
        assert (float(x.max()), float(unsaved.max())) == (1e6, 9e6 - 1)
        assert (mesh.recovery_counts["successors"], mesh.recovery_counts["restarts"]) == (1, 0)
        for _ in range(6):
            sk.save(x := sk.load("state") + 1, "state")
        mesh.wait()
        assert comes_true(lambda: not mesh._store.pins.replaced(), 60, 0.05)


def test_small_results_are_not_worked_out_again(tmp_path, monkeypatch):
    monkeypatch.setattr(policy, "_SMALL_CHECKPOINT_EVERY", 0)
    monkeypatch.setattr(policy, "_SMALL_CHECKPOINT_SHARE", np.inf)
    log = tmp_path / "log"
    with sk.Mesh((2,), on_failure="recover") as mesh:
        x, history = sk.reshape(sk.sin(sk.arange(63e4)), (900, 700)), []
        for _ in range(3):
            x = sk.cos(x)
            history.append(sk.sum(step(x, log), axis=0))  # partials
            mesh.wait()
        expected = [y.to_numpy() for y in (x, sk.stack(history))]
        lose(mesh)
        for y, want in zip((x, sk.stack(history)), expected, strict=True):
            assert y.to_numpy().tobytes() == want.tobytes()
        assert (mesh.recoveries, len(log.read_text())) == (1, 3)


def test_a_long_loops_state_is_copied_though_it_is_not_small(monkeypatch):
    monkeypatch.setattr(policy, "_SMALL_CHECKPOINT_EVERY", 0)
    monkeypatch.setattr(policy, "_SMALL_CHECKPOINT_SHARE", np.inf)
    monkeypatch.setattr(policy, "_LONG_LOOP", 20)
    with sk.Mesh((1,), on_failure="recover") as mesh, mesh._program.lock:
        x = sk.arange(2e6)
        for _ in range(30):
            x = x + 1
        float(x.persist().sum())
        sk.ones(1)
        assert x._get().node.is_truncated
        lose(mesh)
        np.testing.assert_array_equal(x.to_numpy(), np.arange(2e6) + 30)


def test_a_source_that_was_replaced_is_still_there_for_a_recovery(tmp_path):
    with sk.Mesh((2,), store=begun(tmp_path)) as mesh:
        computed = sk.sqrt(sk.arange(1e5))
        sk.save(computed, "computed")
        sk.save(sk.ones(10**5), "input")
        x = sk.load("input") * 2
        mesh.wait()
        with sk.Mesh((1,), store=tmp_path):
            sk.save(sk.zeros(10**5), "input")
            sk.save(sk.zeros(10**5), "computed")
        lose(mesh)
        mesh.recover()
        assert np.array_equal(x.to_numpy(), np.full(10**5, 2.0))
        assert np.array_equal(computed.to_numpy(), np.sqrt(np.arange(1e5)))


@pytest.mark.parametrize("moment", ["_aligned", "_commit"])  # before our commit, and just after it
def test_a_save_that_another_replaces_at_once_is_not_relied_on(tmp_path, monkeypatch, moment):
    def overtaken(*args):
        monkeypatch.undo()
        result = original(*args)
        with ThreadPoolExecutor(1) as elsewhere:
            assert kept_by(elsewhere.submit(sk.save, theirs, "state").exception())  # It is unseen.
            elsewhere.submit(sk.save, theirs, "state").result()
        return result

    original = getattr(saving, moment)
    with sk.Mesh(1, store=begun(tmp_path)):
        theirs = sk.zeros(10**6)
        with sk.Mesh(2, store=tmp_path, on_failure="recover") as mesh:
            sk.save(sk.arange(1e6), "state")
            x = sk.load("state") + 1
            monkeypatch.setattr(saving, moment, overtaken)
            sk.save(x, "state")
            lose(mesh)
            assert np.array_equal(x.to_numpy(), np.arange(1e6) + 1)
            assert mesh.recoveries == 1


def unwatched(monkeypatch, store, machines):
    """A mesh whose store is neither repaired nor looked at in the background."""
    monkeypatch.setattr(locations.StandIns, "watch", lambda _: None)
    return sk.Mesh(3, machines=machines, store=begun(store), on_failure="recover")


@pytest.mark.parametrize("looks_in_vain", [0, 1])
def test_a_recovery_outlasts_the_disks_servers(tmp_path, monkeypatch, looks_in_vain):
    data, poll = np.arange(1e6), locations.Store.look_for_disks
    with unwatched(monkeypatch, tmp_path, 3) as mesh:
        sk.save(sk.asarray(data), "state")
        saved = sk.load("state") + 1
        sk.save(saved, "state")
        loaded = sk.load("state") * 2
        mesh.wait()
        looks = iter([bool] * looks_in_vain)
        monkeypatch.setattr(locations.Store, "look_for_disks", lambda own: next(looks, poll)(own))
        for server in mesh._store._servers.values():
            server.kill()
            server.wait()
        lose(mesh, 1, tmp_path)
        assert np.array_equal(saved.to_numpy(), data + 1)
        assert np.array_equal(loaded.to_numpy(), 2 * data + 2)


def test_a_load_is_read_again_from_a_disk_that_was_away_at_first(tmp_path, monkeypatch):
    data, store, away = np.arange(1e6), tmp_path / "store", tmp_path / "away"
    with unwatched(monkeypatch, store, 3):
        sk.save(sk.asarray(data), "input")
    (store / "machine-2").rename(away)
    with unwatched(monkeypatch, store, 2) as mesh:
        x = sk.load("input")
        y = x * 2
        mesh.wait()
        away.rename(store / "machine-2")
        lose(mesh, 0, store)
        assert np.array_equal(y.to_numpy(), 2 * data)
        assert np.array_equal(x.to_numpy(), data)


def test_a_source_that_was_destroyed_is_refused(tmp_path):
    with sk.Mesh((2,), store=begun(tmp_path)) as mesh:
        kept = sk.sqrt(sk.arange(1e5))
        sk.save(sk.ones(10**5), "input")
        x = sk.load("input") * 2
        mesh.wait()
        for chunk in tmp_path.glob(".skerry/versions/*/data/c*"):
            chunk.unlink()
        lose(mesh)
        with pytest.raises(sk.MeshError, match=r"(?s)a source has gone.*sk.load\(\"input\"\)"):
            mesh.recover()
        with pytest.raises(sk.MeshError):
            x.to_numpy()
        del x
        mesh.recover()
        assert np.array_equal(kept.to_numpy(), np.sqrt(np.arange(1e5)))


def test_a_machine_lost_within_a_save_over_the_jobs_own_source(tmp_path, monkeypatch):
    def losing(*args):
        monkeypatch.undo()
        lose(mesh, 2, tmp_path)
        return write(*args)

    data = np.arange(7e5)
    with sk.Mesh((3,), machines=3, store=begun(tmp_path), on_failure="recover") as mesh:
        sk.save(sk.asarray(data), "a")
        sk.save(sk.asarray(-data), "b")
        a, b = sk.load("a"), sk.load("b")
        a, b = a + 2 * b, b - a
        sk.save(a, "a")  # b came from the old "a", so it must be kept some other way
        write = saving._aligned
        monkeypatch.setattr(saving, "_aligned", losing)
        sk.save(b, "b")
        assert mesh.recoveries == 1
        assert np.array_equal(sk.load("b").to_numpy(), -2 * data)
        assert np.array_equal(a.to_numpy(), -data)


def test_a_full_lineage_is_cut_by_a_checkpoint(tmp_path, monkeypatch):
    def job(mesh):
        x = sk.reshape(sk.sin(sk.arange(21.0 * 10, device=mesh)), (21, 10))[2:]
        gram, flat = x.mT @ x, sk.reshape(x.redistribute((sk.Shard(0), sk.Shard(1))), (-1,))
        bad = sk.linalg.inv(sk.zeros((1, 2, 2), device=mesh))[0]
        for _ in range(1200):
            x = sk.cos(x)
        return [x, gram, flat, sk.broadcast_to(flat, (3, 190))], bad

    monkeypatch.setattr(lineage, "MOST_NODES", 400)
    monkeypatch.setattr("skerry.driver.program.program.BATCH_LENGTH", 512)
    monkeypatch.setattr(checkpoints, "_SMALL", 0)
    with sk.Mesh((2, 2), store=begun(tmp_path), shard_above=0) as mesh:
        (arrays, bad), kept = job(mesh), mesh._program.checkpoints.lineage
        expected = [(x * x).to_numpy() for x in arrays]
        assert kept.length < 1000 and 0 < len(names(mesh)) < 8
        lose(mesh)
        mesh.recover()
        for x, want in zip(arrays, expected, strict=True):
            assert (x * x).to_numpy().tobytes() == want.tobytes()
        with pytest.raises(np.linalg.LinAlgError):
            bad.to_numpy()
    assert not names(mesh), "checkpoints go with their mesh"


def test_a_full_lineage_is_not_cut_to_a_save_that_may_be_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "_SMALL", 0)
    monkeypatch.setattr(lineage, "MOST_NODES", 100)
    with sk.Mesh(2, store=begun(tmp_path), on_failure="recover") as mesh:
        first = x = sk.arange(1e5) * 2
        mesh.wait()
        sk.save(first, "state")
        for _ in range(300):
            x = x + 1
        mesh.wait()
        sk.save(x, "state")
        lose(mesh)
        assert np.array_equal(first.to_numpy(), np.arange(1e5) * 2)


def test_an_upload_too_large_for_the_lineage_is_checkpointed(tmp_path, monkeypatch):
    monkeypatch.setattr(lineage, "MOST_BYTES", 2**20)
    data = np.arange(1e6)
    with sk.Mesh((2,), store=begun(tmp_path)) as mesh:
        x = sk.asarray(data)
        assert mesh._program.checkpoints.lineage.nbytes < 2**20
        lose(mesh)
        mesh.recover()
        assert np.array_equal(x.to_numpy(), data)


def test_a_released_mesh_depends_on_nothing_that_others_can_change(tmp_path):
    with sk.Mesh((2,), store=begun(tmp_path)) as mesh:
        sk.save(sk.arange(1e6), "input")
        x = sk.load("input")
        y = x * x
        assert mesh.release()
        with sk.Mesh((1,), store=tmp_path):
            sk.save(sk.zeros(3), "input")
        assert np.array_equal((y + x).to_numpy(), np.arange(1e6) ** 2 + np.arange(1e6))


def test_other_peoples_files_are_read_again_unless_they_have_changed(tmp_path):
    data = np.arange(6e4).reshape(300, 200)
    file = zarr.create_array(tmp_path / "in.zarr", data=data, chunks=(100, 200))
    with sk.Mesh((2,)) as mesh:
        x = sk.cumulative_sum(sk.open_zarr(tmp_path / "in.zarr"), axis=1)
        mesh.wait()
        lose(mesh)
        mesh.recover()
        assert np.array_equal(x.to_numpy(), data.cumsum(1))
        file[250] = -1
        lose(mesh)
        with pytest.raises(sk.MeshError, match="has changed since it was opened"):
            mesh.recover()


def test_a_checkpoint_changes_no_later_bit():
    """It forgot that the array was a view, so its copy still counted as transposed."""
    rng, found = np.random.default_rng(0), []
    data, weights = rng.standard_normal((2, 70, 3))
    with sk.Mesh(1) as mesh:
        for is_checkpointed in (False, True):
            turned = sk.asarray(data).T
            assert not is_checkpointed or mesh.release()
            found.append((turned.copy() @ sk.asarray(weights)).to_numpy().tobytes())
    assert found[0] == found[1]


def test_a_worker_lost_as_cancelled_work_is_fetched_again_is_recovered_from(monkeypatch):
    fill, data = transfers._fill, np.arange(1e5)

    def kill_and_fill(*arguments):
        monkeypatch.setattr(transfers, "_fill", fill)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        fill(*arguments)

    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.asarray(data)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        mesh.cancel()  # so the workers have nothing
        monkeypatch.setattr(transfers, "_fill", kill_and_fill)
        with mesh._program.lock:  # or the idle thread might meet the loss first
            y = x + 1
            mesh.wait()
        assert transfers._fill is fill and np.array_equal(y.to_numpy(), data + 1)


def test_checkpoints_that_come_and_go_do_not_each_leave_a_record(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "_SMALL", 0)
    with sk.Mesh(2, store=begun(tmp_path)) as mesh:
        x = sk.arange(1000)
        for _ in range(12):
            x = x + 1
            mesh.wait()
            assert mesh._program.checkpoints.secure() and names(mesh)
        assert len(os.listdir(tmp_path / ".skerry/records")) <= 4
        lose(mesh)
        mesh.recover()
        assert np.array_equal(x.to_numpy(), np.arange(1000) + 12)
