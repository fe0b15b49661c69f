"""Saves and loads go around a disk that is slow or full, and spread their copies evenly."""

import contextlib
import gc
import math
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.stalls import HUNG_AFTER
from skerry.io.store.format.grids import grid_for
from skerry.io.store.homes import Homes
from skerry.io.store.repair import repair
from skerry.io.store.saving import StagedWrite
from skerry.layout import Layout, Spec
from skerry.worker import memory
from tests.io.store.support import chunk_files, field, is_whole, same_bits, version_folders
from tests.support.lab import run_in_lab, script
from tests.support.stores import begun

LARGE = (1200, 1500)  # 14 MB


def test_a_save_goes_around_a_disk_that_takes_nothing_for_a_while(tmp_path, monkeypatch):
    begin, finish = StagedWrite.begin, StagedWrite.finish

    def begin_and_pause(staged_write, *arguments):
        begin(staged_write, *arguments)
        assert "machine-2" in staged_write.room, staged_write._catalog.disk_pool.troubles()
        server.send_signal(signal.SIGSTOP)

    def lose_and_finish(staged_write):
        staged_writes.append(staged_write)
        assert not chunk_files(tmp_path / "machine-2")
        assert any("machine-2" in homes for homes in staged_write.version.arrays[None].homes)
        server.kill()
        finish(staged_write)

    staged_writes = []
    (begun(tmp_path) / "machine-2").mkdir()
    with sk.Mesh(2, machines=2, store=tmp_path) as mesh:
        mesh._store._scrubber.stop()  # the save itself must make two copies
        server = mesh._store._servers["machine-2"]
        monkeypatch.setattr(StagedWrite, "begin", begin_and_pause)
        monkeypatch.setattr(StagedWrite, "finish", lose_and_finish)
        sk.save(sk.asarray(field(0, LARGE)), "x")
        (staged_write,) = staged_writes
        assert "machine-2" not in staged_write.version.disks
        assert is_whole(tmp_path)
    shutil.rmtree(tmp_path / "machine-0")
    with sk.Mesh(1, store=tmp_path):
        assert same_bits(sk.load("x"), field(0, LARGE))


def test_a_request_that_a_save_leaves_behind_does_not_keep_the_shard(tmp_path, monkeypatch):
    begin, finish = StagedWrite.begin, StagedWrite.finish

    def begin_and_pause(*arguments):
        begin(*arguments)
        server.send_signal(signal.SIGSTOP)

    def lose_and_finish(staged_write):
        server.kill()
        finish(staged_write)

    def held(_, block):
        return np.full_like(block, memory.usage.held)

    (begun(tmp_path) / "machine-2").mkdir()
    with sk.Mesh(2, machines=2, store=tmp_path, setup=gc.disable) as mesh:
        server = mesh._store._servers["machine-2"]
        monkeypatch.setattr(StagedWrite, "begin", begin_and_pause)
        monkeypatch.setattr(StagedWrite, "finish", lose_and_finish)
        sk.save(sk.asarray(field(0, LARGE)).compute(), "x")
        voter_states = sk.zeros(2, placements=(sk.Shard(0),))
        assert (
            sk.local_map(held, voter_states, placements=voter_states.placements).to_numpy().max()
            < 2**20
        )


def test_a_load_reads_the_other_copy_while_its_own_disk_gives_nothing(tmp_path):
    """Opening a pipe blocks, and a disk that is waited for is given up only after `HUNG_AFTER`."""
    with sk.Mesh(2, machines=2, store=begun(tmp_path)) as mesh:
        mesh._store._scrubber.stop()
        sk.save(sk.asarray(field(0, LARGE)), "x")
        for path in (pipes := chunk_files(tmp_path / "machine-0")):
            path.unlink()
            os.mkfifo(path)
        began = time.monotonic()
        assert same_bits(sk.load("x"), field(0, LARGE))
        assert pipes and time.monotonic() - began < HUNG_AFTER


def test_a_disk_that_is_lost_after_its_writes_costs_no_second_save(tmp_path, monkeypatch):
    finish, staged_writes = StagedWrite.finish, []

    def lose_and_finish(staged_write):
        staged_writes.append(staged_write)
        assert chunk_files(tmp_path / "machine-1")
        shutil.rmtree(tmp_path / "machine-1" / "versions")
        finish(staged_write)

    with sk.Mesh(3, machines=3, store=begun(tmp_path)) as mesh:
        mesh._store._scrubber.stop()
        monkeypatch.setattr(StagedWrite, "finish", lose_and_finish)
        sk.save(sk.asarray(field(0, LARGE)), "x")
        assert len(staged_writes) == 1 and is_whole(tmp_path)
        assert same_bits(sk.load("x"), field(0, LARGE))


@pytest.mark.parametrize("is_busy", [False, True])
def test_background_repair_takes_few_chunks_at_once_while_a_job_runs(
    tmp_path, monkeypatch, is_busy
):
    def calling(disk_pool, disk, method, *arguments, **more):
        if method == "is_busy" and not is_busy:
            return False  # other tests may be keeping this machine busy
        if method == "fetch":
            running.append(disk)
            most.append(len(running))
        try:
            return call(disk_pool, disk, method, *arguments, **more)
        finally:
            if method == "fetch":
                running.remove(disk)

    call, running, most = DiskPool.call, [], []
    with sk.Mesh(2, machines=2, store=begun(tmp_path)) as mesh:
        mesh._store._scrubber.stop()
        sk.save(sk.asarray(field(0, LARGE)), "x")
        shutil.rmtree(tmp_path / "machine-1/versions")
        monkeypatch.setattr(DiskPool, "call", calling)
        with mesh._store.catalog() as job, job.saving("other"), mesh._store.catalog() as catalog:
            catalog.gives_way = True
            repair(catalog, deep=False)
        assert is_whole(tmp_path) and (max(most) == 1) == is_busy


def small_disks(*megabytes):
    for k, size in enumerate(megabytes):
        os.makedirs(disk := f"store/machine-{k}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "none", disk], check=True)
    return Path("store").absolute()


def test_a_save_goes_around_a_full_disk():
    run_in_lab(save_beside_a_full_disk)


def save_beside_a_full_disk():
    root = small_disks(40, 8, 40)
    with sk.Mesh(3, machines=3, store=begun(root)) as mesh:
        mesh._store._scrubber.stop()
        sk.save(sk.asarray(field(0, LARGE)), "x")
        with contextlib.suppress(OSError):
            (root / "machine-1/filler").write_bytes(bytes(2**23))
        assert shutil.disk_usage(root / "machine-1").free == 0
        sk.save(sk.asarray(field(1, LARGE)), "y")
        with pytest.raises(sk.StoreError, match="No space"):
            sk.save(sk.asarray(field(2, LARGE)), "x")
        assert is_whole(root) and len(version_folders(root)) == 2
        assert same_bits(sk.load("x"), field(0, LARGE)) and same_bits(sk.load("y"), field(1, LARGE))


def test_a_save_that_cannot_fit_is_refused_before_it_writes():
    run_in_lab(save_too_much)


def save_too_much():
    """There is room for two copies in all, but only if one disk took both of some chunks."""
    root = small_disks(40, 6, 6)
    with sk.Mesh(3, machines=3, store=begun(root)):
        sk.save(sk.arange(5), "x")
        StagedWrite.begin = None
        with pytest.raises(sk.StoreError, match=r"No space. It needs 27\.\d MiB.* Nothing was"):
            sk.save(sk.asarray(field(0, LARGE)), "x")
        assert int(sk.load("x").sum()) == 10


def test_a_large_save_does_not_wait_for_the_old_version_to_go(tmp_path, monkeypatch):
    def held_up(disk_pool, disk, method, *arguments, **more):
        if method == "drop" and len(arguments) == 1:
            assert has_returned.wait(60)
        return call(disk_pool, disk, method, *arguments, **more)

    call, has_returned = DiskPool.call, threading.Event()
    monkeypatch.setattr("skerry.io.store.locations._REMOVED_LATER", 2**20)
    monkeypatch.setattr(DiskPool, "call", held_up)
    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        mesh._store._scrubber.stop()
        for seed in range(2):
            sk.save(sk.asarray(field(seed)), "x")
        assert len(version_folders(tmp_path)) == 2
        threading.Timer(0.5, has_returned.set).start()
    assert version_folders(tmp_path) == {(tmp_path / "x").resolve().name}


def test_what_a_killed_driver_left_makes_way_for_the_next_save():
    run_in_lab(save_after_an_abandoned_draft)


def save_after_an_abandoned_draft():
    root = small_disks(20, 20)
    code = f"""
        from skerry.io.store.saving import StagedWrite
        StagedWrite.finish = lambda _: os.kill(os.getpid(), 9)
        with sk.Mesh(2, machines=2, store={str(begun(root))!r}):
            sk.save(sk.random.default_rng(0).integers(-2**63, 2**63 - 1, {LARGE}), "abandoned")
        """
    assert subprocess.run([sys.executable, *script(code)]).returncode == -signal.SIGKILL
    assert shutil.disk_usage(root / "machine-0").free < field(0, LARGE).nbytes
    with sk.Mesh(2, machines=2, store=begun(root)):
        sk.save(sk.asarray(field(0, LARGE)), "x")
        assert same_bits(sk.load("x"), field(0, LARGE)) and is_whole(root)


@pytest.mark.parametrize(
    ("ranks", "machines", "disks"),
    [(32, 8, 8), (512, 512, 512), (512, 512, 560), (30, 3, 3), (16, 16, 19)],
)
@pytest.mark.parametrize("files", [1, 2])
def test_copies_are_spread_evenly(ranks, machines, disks, files):
    names = [f"disk-{k}" for k in range(disks)]
    own = {rank: names[rank * machines // ranks] for rank in range(ranks)}
    spec = Spec(Layout.of((ranks,), (ranks, files * 2**19), [sk.Shard(0)]), np.dtype(float))
    for turn in range(3):
        homes = Homes(dict.fromkeys(names, math.inf), own, 2, turn).place("x", spec).homes
        assert len(homes) == files * ranks
        assert all(first == own[k // files] != second for k, (first, second) in enumerate(homes))
        counts = Counter(disk for pair in homes for disk in pair)
        assert max(Counter(second for _, second in homes).values()) <= math.ceil(len(homes) / disks)
        mean = 2 * len(homes) / disks
        assert all(abs(counts[disk] - mean) <= files for disk in names)  # which is one shard


@pytest.mark.parametrize("shape", [(1000,), (40, 50), (16, 32, 3)])
def test_no_rank_hears_from_all_when_a_small_array_is_saved(shape):
    mesh, placements = ((1000,), [0]) if len(shape) == 1 else ((16, 32), [0, 1])
    layout = Layout.of(mesh, shape, [sk.Shard(d) for d in placements])
    grid = grid_for(Spec(layout, np.dtype(float)))
    assert grid.layout.largest <= 32 * layout.largest
