"""Each background chore takes its turn by `watchdog.Timer`, so a test decides when."""

import shutil
import time

import numpy as np
import pytest

import skerry as sk
from skerry.driver.recovery import policy
from skerry.io.store import repair
from tests.io.store.support import chunk_files
from tests.io.store.test_crashes import save, store_at
from tests.support.clock import FakeClock
from tests.support.stores import begun

pytestmark = pytest.mark.cores(2)


def test_a_lost_disks_files_are_copied_when_its_grace_ends_and_not_before(tmp_path, monkeypatch):
    clock = FakeClock(monkeypatch, "repair")
    save(store_at(tmp_path, "ABCDE"), 1)
    whole = chunk_files(tmp_path)
    lost = min(whole).parts[-5]
    scrubber = repair.Scrubber(store_at(tmp_path, "ABCDE").catalog, grace=3600)
    try:
        clock.step(10)
        shutil.rmtree(tmp_path / lost)
        (tmp_path / lost).touch()  # so that it cannot be refilled
        clock.step(3599)
        assert len(chunk_files(tmp_path)) < len(whole)
        clock.step(10)
        assert len(chunk_files(tmp_path)) == len(whole)
    finally:
        scrubber.stop()


def test_an_idle_mesh_starts_its_work_only_as_time_passes(monkeypatch):
    clock = FakeClock(monkeypatch, "idle")
    with sk.Mesh(2) as mesh:
        x, graph = sk.arange(10) + 1, mesh._program.graph
        time.sleep(0.5)
        assert graph.fresh
        clock.step(1), clock.step(1)  # The first turn sees that it has been used.
        assert not graph.fresh and x.to_numpy().sum() == 55


def test_small_results_are_checkpointed_once_their_time_has_come(monkeypatch):
    clock, turns = FakeClock(monkeypatch, "checkpoints"), []
    monkeypatch.setattr(policy, "_SMALL_CHECKPOINT_EVERY", 3600)
    monkeypatch.setattr(
        policy.CheckpointPolicy, "_small_checkpoint", lambda _: turns.append(clock.now())
    )
    with sk.Mesh(2, on_failure="recover"):
        for seconds in 3599, 1:
            clock.advance(seconds)
            assert [float(sk.sum(sk.ones(n))) for n in (8, 9)] == [8, 9]
    assert set(turns) == {3600}


@pytest.mark.filterwarnings("ignore:this store is one folder")
def test_a_save_begins_an_epoch_only_after_the_rest_that_follows_the_last(tmp_path, monkeypatch):
    def epochs_after_a_save(name):
        sk.save(sk.asarray(np.ones(9)) + 1, name)
        mesh.wait()
        sk.ones(9).sum().item()
        return mesh.recovery_counts["baselines"]

    clock = FakeClock(monkeypatch, "epochs")
    with sk.Mesh(2, machines=2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        assert [epochs_after_a_save(name) for name in "abc"] == [1, 1, 1]
        clock.advance(1)
        assert epochs_after_a_save("d") == 2
