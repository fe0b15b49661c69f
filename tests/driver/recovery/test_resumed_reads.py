"""A read that a failure interrupts must get its answer, wherever it stands in its batch."""

import os
import signal
import threading

import pytest

import skerry as sk


@pytest.mark.timeout(60)
def test_a_read_that_is_not_last_in_its_batch_is_asked_again():
    with sk.Mesh(2, shard_above=0, on_failure="recover") as mesh, mesh._program.lock:
        x, pid = sk.arange(100_000), mesh.workers[0].pid
        total = x.sum()
        mesh.wait()
        formula = x * 2 + 1
        assert formula._value.node.name is None  # so it leaves in the same batch as the read
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (pid, signal.SIGKILL)).start()
        assert int(total) == 4_999_950_000
        assert mesh.recoveries == 1 and int(formula[-1]) == 199_999


@pytest.mark.parametrize("left", [0, 10])
def test_a_chunk_that_was_damaged_all_along_costs_only_its_own_array(tmp_path, left):
    with sk.Mesh(2, shard_above=0, on_failure="recover") as mesh:
        good = sk.cumsum(sk.arange(1000))
        sk.to_zarr(good, tmp_path / "x.zarr", chunks=(500,))
        os.truncate(tmp_path / "x.zarr/c/1", left)
        bad = sk.cumsum(sk.open_zarr(tmp_path / "x.zarr"))
        mesh.wait()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert int(good[-1]) == 499_500 and mesh.recoveries == 1
        with pytest.raises(sk.StoreError, match="cannot be read"):
            bad.to_numpy()
