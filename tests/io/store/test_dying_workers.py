"""A worker that dies during a save or a load is reported in time, and the save stays whole."""

import os
import signal
import threading
import time
from pathlib import Path

import pytest

import skerry as sk
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.format.keys import key_of
from skerry.io.store.locations import Store
from skerry.io.store.saving import StagedWrite
from skerry.system.threads import in_parallel
from tests.io.store.test_waits import hang
from tests.support.stores import begun


@pytest.mark.parametrize("call", [sk.load, lambda name: sk.save(sk.ones(3), name)])
def test_a_crash_is_reported_while_the_driver_waits_for_a_hung_file(tmp_path, call):
    with sk.Mesh(2, store=begun(f"file://{tmp_path}")) as mesh:
        sk.save(sk.ones(3), "x")
        mesh._store.close()
        record = tmp_path / ".skerry" / "records" / key_of("x")
        record.unlink()
        os.mkfifo(record)
        threading.Timer(2, os.kill, (mesh.workers[1].pid, signal.SIGKILL)).start()
        began = time.monotonic()
        with pytest.raises(sk.MeshError, match=r"rank 1 .* was killed") as caught:
            call("x")
        assert time.monotonic() - began < 30
        assert f"noticed while running {__file__}" in str(caught.value)


def test_ctrl_c_is_not_lost_if_the_mesh_fails_while_a_save_clears_up(tmp_path, monkeypatch):
    call = DiskPool.call
    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        x, victims = sk.ones(10), [mesh.workers[1].pid]
        finish = StagedWrite.finish

        def interrupted(staged_write):
            monkeypatch.setattr(StagedWrite, "finish", finish)
            raise KeyboardInterrupt

        def slowly(disk_pool, disk, method, *arguments, **more):
            if method == "drop" and victims:
                os.kill(victims.pop(), signal.SIGKILL)
                time.sleep(3)
            return call(disk_pool, disk, method, *arguments, **more)

        monkeypatch.setattr(StagedWrite, "finish", interrupted)
        monkeypatch.setattr(DiskPool, "call", slowly)
        with pytest.raises(KeyboardInterrupt):
            sk.save(x, "x")
        assert not victims and float(x.sum()) == 10
        with pytest.raises(FileNotFoundError):
            sk.load("x")


def test_a_commit_is_seen_through_though_the_mesh_fails(tmp_path, monkeypatch):
    """It removes the version that `x` came from, so a recovery must know of the new one."""
    call = DiskPool.call
    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        sk.save(sk.ones(10**6), "x")
        x, victims = sk.load("x") + 1, [mesh.workers[1].pid]

        def slowly(disk_pool, disk, method, *arguments, **more):
            found = call(disk_pool, disk, method, *arguments, **more)
            if method == "drop" and victims:
                os.kill(victims.pop(), signal.SIGKILL)
                time.sleep(3)
            return found

        monkeypatch.setattr(DiskPool, "call", slowly)
        sk.save(x, "x")
        assert not victims and float(x.sum()) == 2 * 10**6


def test_a_crash_ends_a_long_copy_though_each_of_its_calls_is_quick():
    """A save that has lost a disk copies that disk's chunks again, and may take minutes."""

    def check():
        raise sk.MeshError

    with pytest.raises(sk.MeshError):
        in_parallel(time.sleep, [0.01] * 1000, 1, check)


def test_a_death_during_a_stuck_commit_is_reported_in_time(tmp_path, monkeypatch):
    commit, killed = Catalog._commit, []

    def harm_and_commit(*arguments):
        hang(tmp_path / ".skerry" / "records" / key_of("x"))
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        killed.append(time.monotonic())
        commit(*arguments)

    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        sk.save(sk.ones(3), "x")
        mesh._store.close()  # or its scrubber would hang too
        monkeypatch.setattr(Catalog, "_commit", harm_and_commit)
        with pytest.raises(sk.MeshError, match=r"rank 0 .* was killed"):
            sk.save(sk.zeros(3), "x")
        assert time.monotonic() - killed[0] < 30


def test_a_death_is_reported_while_an_old_checkpoints_record_hangs(tmp_path, monkeypatch):
    def harm_and_remove(store, name, check=bool):
        if not killed:
            hang(tmp_path / ".skerry" / "records" / key_of(name))
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            killed.append(time.monotonic())
        remove(store, name, check)

    remove, killed = Store.remove, []
    monkeypatch.setattr("skerry.driver.recovery.checkpoints._SMALL", 0)
    monkeypatch.setattr(Store, "remove", harm_and_remove)
    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        mesh._store._scrubber.stop()  # or it would hang too
        x = sk.arange(1000)
        with pytest.raises(sk.MeshError, match=r"rank 0 .* was killed"):
            for _ in range(5):
                x = x + 1
                mesh.wait()
                mesh._program.checkpoints.secure()
        assert time.monotonic() - killed[0] < 30
        for record in filter(Path.is_fifo, (tmp_path / ".skerry/records").iterdir()):
            record.unlink()
