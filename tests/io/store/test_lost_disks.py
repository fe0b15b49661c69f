"""Disks that are gone, empty, old, damaged or full."""

import contextlib
import os
import resource
import shutil
import subprocess
import threading

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.locations import StandIns
from skerry.io.store.saving import StagedWrite
from skerry.tools.cli import main
from tests.io.store.support import (
    chunk_files,
    eventually,
    field,
    is_whole,
    same_bits,
    version_folders,
)
from tests.support.lab import run_in_lab
from tests.support.stores import begun, checking_what_is_kept, kept_by


@pytest.fixture(scope="module")
def histories(tmp_path_factory):
    """For 2 and 3 machines, the store before and after "x" was replaced and "gone" removed."""
    found = {}
    for machines in (2, 3):
        old, new = (tmp_path_factory.mktemp(age) / "store" for age in ("old", "new"))
        with sk.Mesh(3, machines=machines, store=begun(new), shard_above=0):
            sk.save(sk.asarray(field(0)), "x")
            sk.save(sk.ones(3), "gone")
            shutil.copytree(new, old)
            sk.save(sk.asarray(field(1)), "x")
        assert main(["store", "rm", str(new), "gone"]) == 0
        found[machines] = old, new
    return found


@pytest.fixture(scope="module")
def workers():
    """One mesh that is given store after store, with no repair to hide what a load must bear."""
    with contextlib.closing(sk.Mesh((2, 2), machines=2, shard_above=0)) as mesh:

        @contextlib.contextmanager
        def using(root):
            with contextlib.closing(StandIns(str(root), 0)) as mesh._store, mesh.as_default():
                mesh._store.disk_of = lambda machine: None
                mesh._store._note_saves()  # as a mesh does when it opens
                yield

        yield using


def harm(disk, old, how):
    if how in ("gone", "empty", "old"):
        shutil.rmtree(disk)
    if how == "empty":
        disk.mkdir()
    if how == "old":
        shutil.copytree(old / disk.name, disk)
    files = chunk_files(disk) if "chunks" in how else [x for x in disk.rglob("*") if x.is_file()]
    for path in files if how.startswith(("flipped", "cut")) else ():
        data = bytearray(path.read_bytes() or b"0")
        data[len(data) // 2] ^= 4
        path.write_bytes(data if "flipped" in how else data[: len(data) // 2])


HARMS = ["gone", "empty", "old", "flipped", "cut", "flipped chunks", "cut chunks"]


@pytest.mark.parametrize(
    ("machines", "how"),
    [
        pytest.param(machines, how, marks=[pytest.mark.long] * (k > 2 and (k + machines) % 2))
        for machines in (2, 3)
        for k, how in enumerate(HARMS)
    ],
)
def test_any_one_disk_can_fail_and_after_a_repair_another(
    histories, workers, tmp_path, machines, how, thorough
):
    old, new = histories[machines]
    for k in range(machines) if thorough else [HARMS.index(how) % machines]:
        root = shutil.copytree(new, tmp_path / str(k))
        harm(root / f"machine-{k}", old, how)
        for _ in range(1 if (machines, how) == (2, "gone") else 2):
            with workers(root):
                assert same_bits(sk.load("x"), field(1))
                with pytest.raises(sk.StoreError, match="nothing is saved"):
                    sk.load("gone")
            if len(list(root.iterdir())) == 1 or (root / "repaired").exists():
                break
            assert main(["store", "repair", str(root)]) == 0
            assert len(version_folders(root)) == 1 and is_whole(root)
            (root / "repaired").touch()
            harm(root / f"machine-{(k + 1) % machines}", old, "gone")


@pytest.mark.parametrize(
    ("machines", "harms"),
    [
        (2, ("empty", "gone")),
        (2, ("empty", "empty")),
        (2, ("flipped chunks", "cut chunks")),
        (2, ("flipped", "flipped")),
        (3, ("old", "gone", "gone")),
        (3, ("old", "empty", "empty")),
        (3, ("old", "gone", "")),
    ],
)
def test_beyond_one_failure_it_refuses(histories, workers, tmp_path, machines, harms):
    old, new = histories[machines]
    root = shutil.copytree(new, tmp_path / "store")
    for k, how in enumerate(harms):
        harm(root / f"machine-{k}", old, how)
    with workers(root), pytest.raises(sk.StoreError):
        sk.load("x").to_numpy()


@pytest.mark.parametrize("machines", [2, 3, 4])
def test_lost_copies_are_made_again_without_asking(histories, tmp_path, machines):
    root = shutil.copytree(histories[3][1], tmp_path / "store")
    shutil.rmtree(root / "machine-2")
    with sk.Mesh(machines, machines=machines, store=begun(root)):
        eventually(lambda: is_whole(root))
    shutil.rmtree(root / "machine-0")
    with sk.Mesh(1, store=root):
        assert same_bits(sk.load("x"), field(1))


def test_too_few_disks_refuse_to_save_until_the_lost_one_is_forgotten(
    histories, workers, tmp_path, capsys
):
    root = shutil.copytree(histories[2][1], tmp_path / "store")
    shutil.rmtree(root / "machine-1")
    with workers(root), pytest.raises(sk.StoreError, match="two copies need two machines"):
        sk.save(sk.ones(3), "x")
    assert main(["store", "verify", str(root)]) == 1 and "AT RISK" in capsys.readouterr().out
    (root / "machine-7").mkdir()  # a stranger: the lost disk may have met one too, beyond a cut
    with workers(root), pytest.raises(sk.StoreError, match="must agree"):
        sk.save(sk.ones(3), "x")
    assert main(["store", "repair", str(root), "--forget", "machine-1"]) == 0
    with workers(root):
        sk.save(sk.load("x"), "y")


def cut_short(histories, folder, monkeypatch):
    """A pair that was taking in a third disk, as it was just before the new membership's
    install."""

    def ask(self, disks, method, *arguments, real=DiskPool.ask):
        if method == "install":
            raise KeyboardInterrupt
        return real(self, disks, method, *arguments)

    root = shutil.copytree(histories[2][1], folder / "store")
    (root / "machine-2").mkdir()
    with contextlib.closing(StandIns(str(root), 0)) as store, monkeypatch.context() as patch:
        patch.setattr(DiskPool, "ask", ask)
        with pytest.raises(KeyboardInterrupt), store.catalog() as catalog:
            catalog.ready()
    return root


@pytest.mark.parametrize("how", ["gone", "empty"])
def test_a_disk_that_missed_the_end_of_a_change_does_not_answer_alone(
    histories, workers, tmp_path, monkeypatch, capsys, how
):
    root = cut_short(histories, tmp_path, monkeypatch)
    shutil.copytree(root / "machine-0", tmp_path / "crashed")
    assert main(["store", "repair", str(root)]) == 0
    shutil.rmtree(root / "machine-0")
    with workers(root):
        for name in "x", "new":
            sk.save(sk.asarray(field(2)), name)
    (tmp_path / "crashed").rename(root / "machine-0")
    (root / "machine-2").rename(tmp_path / "away")
    harm(root / "machine-1", None, how)
    before = version_folders(root)
    for command in "repair", "verify", "ls":
        assert main(["store", command, str(root)]) == 1
        assert "cut short" in capsys.readouterr().err
    for name in "x", "new":
        with workers(root), pytest.raises(sk.StoreError, match="cut short"):
            sk.load(name)
    assert version_folders(root) == before
    (tmp_path / "away").rename(root / "machine-2")
    with workers(root):
        assert same_bits(sk.load("x"), field(2)) and same_bits(sk.load("new"), field(2))


@pytest.mark.parametrize("lost", [["machine-1"], ["machine-2"], ["machine-1", "machine-2"]])
def test_a_change_that_was_cut_short_bears_one_loss_and_two_can_be_forgotten(
    histories, workers, tmp_path, monkeypatch, lost
):
    root = cut_short(histories, tmp_path, monkeypatch)
    for disk in lost:
        shutil.rmtree(root / disk)
    if len(lost) == 1:
        with workers(root):
            assert same_bits(sk.load("x"), field(1))
    (root / "machine-7").mkdir()
    assert main(["store", "repair", str(root), *(f"--forget={disk}" for disk in lost)]) == 0
    with workers(root):
        sk.save(sk.load("x"), "y")
        assert same_bits(sk.load("y"), field(1))


def test_a_founding_that_was_cut_short_says_how_to_begin_again(workers, tmp_path, monkeypatch):
    def ask(self, disks, method, *arguments, real=DiskPool.ask):
        if method == "install":
            raise KeyboardInterrupt
        return real(self, disks, method, *arguments)

    with contextlib.closing(StandIns(str(tmp_path), 3)) as store, monkeypatch.context() as patch:
        patch.setattr(DiskPool, "ask", ask)
        with pytest.raises(KeyboardInterrupt), store.catalog() as catalog:
            catalog.begin()
    for disk in "machine-1", "machine-2":
        harm(tmp_path / disk, None, "empty")
    with workers(tmp_path):
        with pytest.raises(sk.StoreError, match="delete records/roster"):
            sk.init_store(tmp_path)
        (tmp_path / "machine-0/records/roster").unlink()
        sk.init_store(tmp_path)
        sk.save(sk.ones(3), "x")
        assert sk.load("x").sum() == 3


def test_a_full_disk_is_gone_around_and_two_fail_the_save_and_lose_nothing(histories, tmp_path):
    def limit(k, most):
        for pid in mesh._store._servers[f"machine-{k}"].pid, mesh.workers[k].pid:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (most, resource.RLIM_INFINITY))

    root = shutil.copytree(histories[3][1], tmp_path / "store")
    with sk.Mesh(3, machines=3, store=begun(root), shard_above=0) as mesh:
        for seed, most in enumerate((100_000, 0)):  # room for records alone, and then for nothing
            limit(1, most)
            sk.save(sk.asarray(field(seed)), "x")
            # One that can write nothing loses its vote, at any moment.
            assert same_bits(sk.load("x"), field(seed)) and is_whole(root, "machine-1" * (not most))
        limit(2, 100_000)
        with pytest.raises(sk.StoreError, match=r"machine-2: .*too large"):
            sk.save(sk.asarray(field(2)), "x")
        assert same_bits(sk.load("x"), field(1))
        eventually(lambda: len(version_folders(root)) == 1)


def test_a_full_store_can_be_emptied():
    run_in_lab(empty_a_full_store)


def empty_a_full_store():
    def fill():
        with pytest.raises(OSError, match="No space"), open("disk/filler", "ab", 0) as filler:
            while True:
                filler.write(bytes(2**16))

    os.mkdir("disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", "disk"], check=True)
    with sk.Mesh(2, store=begun(f"file://{os.getcwd()}/disk/store")):
        for seed, name in enumerate("abc"):
            sk.save(sk.asarray(field(seed)), name)
        for name in "ab":
            fill()
            assert main(["store", "rm", "disk/store", name]) == 0
            assert shutil.disk_usage("disk").free > 0.9 * field(0).nbytes
        assert same_bits(sk.load("c"), field(2))


def test_two_drivers_saving_one_name_never_mix(tmp_path):
    def has_saved(mesh, x, number):
        try:
            with checking_what_is_kept(mesh, lambda kept: (kept["b"].to_numpy() == -number).all()):
                sk.save({"a": x, "b": -x}, "x")
        except sk.StoreError as error:
            assert kept_by(error), error
            return False
        return True

    def work(mesh, first):
        try:
            for number in range(first, first + 8):
                x = sk.full((301, 703), number, device=mesh)
                while not has_saved(mesh, x, number):
                    pass
                got = {key: y.to_numpy() for key, y in sk.load("x", device=mesh).items()}
                (value,) = {*got["a"].flat, *(-got["b"]).flat}
                assert value == number or value // 100 != first // 100
        except BaseException as error:
            errors.append(error)

    errors = []
    with contextlib.ExitStack() as stack:
        meshes = [
            stack.enter_context(sk.Mesh(shape, machines=3, store=begun(tmp_path), shard_above=0))
            for shape in (3, (2, 2))
        ]
        threads = [threading.Thread(target=work, args=job) for job in zip(meshes, (100, 200))]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        assert errors == []
        eventually(lambda: len(version_folders(tmp_path)) == 1)


@pytest.mark.parametrize("stage", ["begin", "finish"])
def test_a_disk_that_fails_during_a_save_only_costs_time(histories, tmp_path, monkeypatch, stage):
    def once(*arguments):
        monkeypatch.undo()
        server = mesh._store._servers["machine-1"]
        server.kill()
        server.wait()
        getattr(StagedWrite, stage)(*arguments)

    root = shutil.copytree(histories[3][1], tmp_path / "store")
    with sk.Mesh(3, machines=3, store=begun(root), shard_above=0) as mesh:
        monkeypatch.setattr(StagedWrite, stage, once)
        sk.save(sk.asarray(field(2)), "x")
        assert same_bits(sk.load("x"), field(2)) and is_whole(root)


def fall_silent_after(monkeypatch, last):
    """As when another thread's call times out just then, such as the one that renews a lease."""
    call = DiskPool.call

    def calling(disk_pool, disk, method, *arguments, **more):
        found = call(disk_pool, disk, method, *arguments, **more)
        if method == last:
            disk_pool.silent.add(disk)
        return found

    monkeypatch.setattr(DiskPool, "call", calling)


def test_an_only_disk_that_falls_silent_raises_no_error_of_the_protocols(
    tmp_path, monkeypatch, capsys
):
    with sk.Mesh(1, store=begun(f"file://{tmp_path}")):
        fall_silent_after(monkeypatch, "accept")
        sk.save(sk.asarray(field(0)), "x")  # it is committed, and only clearing up is left
        assert same_bits(sk.load("x"), field(0))
    fall_silent_after(monkeypatch, "entries")
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert "cannot reach the store" in capsys.readouterr().err


def test_an_odd_error_in_one_workers_read_does_not_fail_the_mesh(tmp_path):
    def run_out_of_threads(comm):
        def fail_once(*_):
            chunks.in_parallel = sound
            raise RuntimeError("can't start new thread")

        if comm.rank == 1:
            sound, chunks.in_parallel = chunks.in_parallel, fail_once
        return np.zeros(1)

    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), shard_above=0, deadline=2):
        sk.save(sk.asarray(field(0)), "x")
        sk.local_map(run_out_of_threads, placements=(sk.Replicate(),))
        with pytest.raises(sk.StoreError, match="start new thread"):
            sk.load("x", placements=(sk.Replicate(),)).to_numpy()
        assert same_bits(sk.load("x"), field(0))


@pytest.mark.parametrize("limit", [None, "8 MiB"], ids=["whole", "streamed"])
@pytest.mark.parametrize("away", [3, 2])
def test_what_met_absent_disks_can_be_read_once_they_are_back(tmp_path, away, limit):
    data = field(0, (1200, 1500))
    with sk.Mesh(3, machines=3, store=begun(tmp_path)) as mesh:
        sk.save(sk.asarray(data), "x")
    with sk.Mesh(2, store=tmp_path, memory_limit=limit) as mesh:
        store = mesh._store
        store._scrubber.stop()  # it would start the servers again
        given = sk.asarray(data[0])
        with mesh._program.lock:  # or the reading would begin in the background
            x = sk.load("x")
            for server in list(store._servers.values())[-away:]:
                server.kill()
                server.wait()
            columns = sk.roll(x, 700, axis=0).T
            y = (
                sk.apply_gufunc(lambda a: a.max(-1), "(i)->()", columns, output_dtypes=float)
                + given
            )
            del given, columns
            for _ in range(2):
                with pytest.raises(sk.StoreError):
                    y.to_numpy()
        store.addresses()
        assert same_bits(y, data.max(axis=0) + data[0]) and same_bits(x, data)
        assert not mesh.recoveries
