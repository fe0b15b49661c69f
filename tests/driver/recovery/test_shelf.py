"""The arrays of a checkpoint share one save, which stays for no longer than it is worth."""

import time
from types import SimpleNamespace as Stub

import numpy as np
import pytest

import skerry as sk
from skerry.driver.data import saving
from skerry.driver.recovery import baselines, checkpoint_store, checkpoints, policy
from skerry.driver.recovery.time_limit import TimeLimit
from skerry.io.store.protocol.terms import NoQuorum
from tests.driver.recovery.test_blows import lose
from tests.support.stores import begun

DATA = np.arange(1200.0).reshape(40, 30)


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "_SMALL", 0)  # The driver keeps none.
    with sk.Mesh(2, machines=2, store=begun(tmp_path / "store"), shard_above=0) as mesh:
        yield mesh


def start():
    return sk.reshape(sk.arange(1200.0), (40, 30))


def saves(mesh, measure=lambda version: version.nbytes // DATA.nbytes):
    """The size of each save of the store, in maps."""
    with mesh._store.catalog() as catalog:
        return sorted(measure(catalog.find(x.name)) for x in catalog.versions())


def count_arrays(version):
    return len(version.arrays)


def secure(mesh):
    mesh.wait()
    with mesh._program.lock:
        return mesh._program.checkpoints.secure()


def test_many_arrays_are_one_save_and_come_back(mesh):
    maps = [(start() + k).astype(["f8", "i4", "g"][k % 3]) for k in range(30)]
    assert mesh.release()
    assert saves(mesh) == [35] and saves(mesh, count_arrays) == [3]  # one for each dtype
    for k, x in enumerate(maps):
        np.testing.assert_array_equal(x.to_numpy(), DATA + k)


def unlike_arrays():
    """Uneven, empty and replicated shards, and the terms of a partial, each with its values."""
    x = start()
    cuts = [(slice(k, 40 - k), slice(k)) for k in range(1, 12)] + [(slice(3),), (slice(0),)]
    found = [(x[cut] * 2, DATA[cut] * 2) for cut in cuts]
    found += [((x + k).redistribute((sk.Replicate(),)), DATA + k) for k in range(4)]
    return found + [(sk.sum(x * k, axis=0), (DATA * k).sum(axis=0)) for k in range(4)]


@pytest.mark.parametrize("most", [2**25, 2**15])
def test_arrays_of_any_shape_are_joined_and_parted(mesh, monkeypatch, most):
    monkeypatch.setattr(checkpoint_store, "_JOINED", most)
    monkeypatch.setattr(checkpoints, "_ALONE", 1.0)
    pairs = unlike_arrays()
    assert mesh.release()
    assert sum(saves(mesh, count_arrays)) in ((1, 2) if most == 2**25 else range(3, 9))
    for x, want in pairs:
        np.testing.assert_array_equal(x.to_numpy(), want)


def test_a_replacement_reads_its_own_part_of_a_join(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "_SMALL", 0)
    monkeypatch.setattr(checkpoints, "_ALONE", 1.0)
    options = {"store": begun(tmp_path), "shard_above": 0, "on_failure": "recover"}
    with sk.Mesh(3, machines=3, **options) as mesh:
        pairs = unlike_arrays()
        assert secure(mesh)
        epochs = mesh.recovery_counts["baselines"]
        monkeypatch.setattr(baselines.Baselines, "_is_urgent", lambda _: True)
        while mesh.recovery_counts["baselines"] == epochs:
            float(sk.sum(pairs[0][0]))
        lose(mesh, 1)
        for x, want in pairs:
            np.testing.assert_array_equal((x + 1).to_numpy(), want + 1)
        assert mesh.recovery_counts["successors"] == 1 and not mesh.recovery_counts["restarts"]


def test_a_save_goes_with_the_last_of_its_arrays_and_a_large_one_goes_alone(mesh):
    maps, large = [start() + k for k in range(8)], sk.arange(10**5) * 2
    assert secure(mesh) and saves(mesh) == [8, 83]
    del large, maps[1:]
    assert mesh.release() and saves(mesh) == [8]
    np.testing.assert_array_equal(maps.pop().to_numpy(), DATA)
    assert secure(mesh) and saves(mesh) == []


def test_a_result_of_each_turn_does_not_keep_that_turns_state_in_the_store(mesh):
    state, kept = [start() + k for k in range(10)], []
    for turn in range(6):
        state = [x + 1 for x in state]
        kept.append(start() * turn)
        assert secure(mesh)
        assert sum(saves(mesh)) <= 2 * (len(state) + len(kept))
    assert mesh.release()
    np.testing.assert_array_equal(sk.stack(kept).to_numpy(), [DATA * k for k in range(6)])
    np.testing.assert_array_equal(state[9].to_numpy(), DATA + 15)


def test_an_array_that_carries_an_error_does_not_hold_back_the_others(mesh):
    maps, bad = [start() + k for k in range(8)], sk.linalg.inv(sk.zeros((2, 4, 4)))
    assert mesh.release() and sum(saves(mesh)) == 8
    np.testing.assert_array_equal(maps[7].to_numpy(), DATA + 7)
    with pytest.raises(np.linalg.LinAlgError):
        bad.to_numpy()


def test_a_store_with_no_quorum_is_asked_once_and_then_left_alone(mesh, monkeypatch, caplog):
    def refuse(*_):
        asked.append(time.monotonic())
        try:
            raise NoQuorum("only 1 of its 3 voters answered")
        except NoQuorum as error:
            raise sk.StoreError(f"cannot save: {error}") from None

    arrays, asked = [start() + k for k in range(8)] + [sk.arange(10**5) * 2], []
    mesh.wait()
    monkeypatch.setattr(saving, "_commit", refuse)
    monkeypatch.setattr(policy, "_REST", 1e9)
    monkeypatch.setattr(mesh._supervisor, "automatic", True)
    monkeypatch.setattr(mesh._supervisor.uptimes, "interval", lambda *_: -1.0)
    for _ in range(5):
        assert float((arrays[0] + 1).sum()) == (DATA + 1).sum()
    assert len(asked) == 1
    assert caplog.text.count("only 1 of its 3 voters answered") == 1


def test_the_margin_before_a_time_limit_counts_arrays_and_the_last_checkpoint(mesh):
    def margin():
        mesh.wait()
        program = mesh._program
        limit = TimeLimit(program, None, program.checkpoints, Stub(ends=3600.0))
        limit._ready = limit._longest_batch = 0.0
        return limit._margin()

    none = margin()
    maps = [sk.arange(4) + k for k in range(200)]
    assert (many := margin()) > none + 0.04 * len(maps)
    mesh._program.checkpoints._slowness = 100.0
    assert margin() > many + 100
