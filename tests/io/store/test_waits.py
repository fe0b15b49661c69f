"""A disk, a file or a bucket that hangs or falls silent is done without, or reported in time."""

import os
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import skerry as sk
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.volume import Conflict, Folder
from skerry.io.store.format.keys import key_of
from skerry.io.store.locations import Store
from skerry.io.store.saving import StagedWrite
from tests.io.store.conftest import s3_server
from tests.io.store.support import field, same_bits
from tests.support.faults import paused
from tests.support.stores import begun


@pytest.fixture
def in_memory():
    """A folder on no device, where others' writes cannot pass for a sign of life."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.mark.parametrize("machines", [1, 3])
def test_a_stuck_disk_is_done_without_or_refused_in_time(in_memory, monkeypatch, machines):
    """Opening a pipe that nobody reads blocks in the kernel, as a write to a stuck disk does."""
    begin, pipes = StagedWrite.begin, []
    disk = in_memory / ("machine-0" if machines > 1 else ".skerry")

    def begin_and_stick(staged_write, *arguments):
        begin(staged_write, *arguments)
        if not pipes:
            (saved,) = staged_write.version.arrays.values()
            pipes.extend(disk / "versions" / saved.key(index) for index in saved.indices())
            for path in pipes:
                os.mkfifo(path)

    monkeypatch.setattr(StagedWrite, "begin", begin_and_stick)
    store = in_memory if machines > 1 else f"file://{in_memory}"
    with sk.Mesh(3, machines=machines, store=begun(store), shard_above=0, deadline=5):
        began, x = time.monotonic(), sk.asarray(field(0))
        if machines == 1:
            with pytest.raises(sk.StoreError, match="stuck"):
                sk.save(x, "x")
        else:
            sk.save(x, "x")
        assert pipes and time.monotonic() - began < 30
        assert same_bits(sk.load("x") if machines > 1 else x, field(0))


def test_one_hung_file_in_a_shared_folder_is_not_waited_for_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.io.store.disks.stalls.HUNG_AFTER", 5)
    with sk.Mesh(1, store=begun(f"file://{tmp_path}")) as mesh:
        sk.save(sk.ones(3), "x")
        mesh._store.close()  # or its scrubber would hang too
        record = tmp_path / ".skerry" / "records" / key_of("x")
        record.unlink()
        os.mkfifo(record)
        with pytest.raises(sk.StoreError, match="stuck"):
            sk.load("x")


def test_a_load_that_is_always_saved_over_gives_up(tmp_path, monkeypatch):
    store, find = f"file://{tmp_path}", Catalog.find
    with sk.Mesh(1, store=begun(store)) as reader, sk.Mesh(1, store=store):
        x = sk.ones(3)

        def find_then_save(catalog, name):
            found = find(catalog, name)
            with ThreadPoolExecutor(1) as other:  # this thread is within the reader's operation
                other.submit(sk.save, x, name).result()
            return found

        sk.save(x, "x")
        monkeypatch.setattr(Catalog, "find", find_then_save)
        with pytest.raises(sk.StoreError, match="saved over"):
            sk.load("x", device=reader)


@pytest.mark.long
@pytest.mark.parametrize(
    "step", [(Catalog, "find"), (Store, "pin"), (StagedWrite, "begin")], ids=["pin", "load", "save"]
)
def test_a_bucket_that_falls_silent_halfway_is_waited_for_only_once(monkeypatch, step):
    original = getattr(*step)
    with s3_server() as (pid, variables):
        for name, value in variables.items():
            monkeypatch.setenv(name, value)

        def then_pause(*arguments):
            found = original(*arguments)
            os.kill(pid, signal.SIGSTOP)
            return found

        with sk.Mesh(2, store="s3://ocean/lab", shard_above=0):
            arrays = {name: sk.asarray(field(0)) for name in "abc"}
            sk.save(arrays, "x")
            monkeypatch.setattr(*step, then_pause)
            began = time.monotonic()
            with pytest.raises(sk.StoreError) as caught:
                sk.save(arrays, "x") if step[0] is StagedWrite else sk.load("x")["c"].to_numpy()
            assert time.monotonic() - began < 30
            assert "disk is lost" not in str(caught.value)
            os.kill(pid, signal.SIGCONT)
            monkeypatch.setattr(*step, original)
            assert same_bits(sk.load("x")["c"], field(0))


@pytest.mark.long
def test_workers_do_not_wait_for_a_silent_bucket_one_after_another(monkeypatch):
    """One worker has no chunk of the first array to read, and waits for those that have."""
    pin = Store.pin
    with s3_server() as (pid, variables):
        for name, value in variables.items():
            monkeypatch.setenv(name, value)

        def pin_then_pause(*arguments):
            found = pin(*arguments)
            os.kill(pid, signal.SIGSTOP)
            return found

        with sk.Mesh(3, store="s3://ocean/lab", shard_above=0):
            rows = sk.asarray(field(0, (2, 40_000)), placements=(sk.Shard(0),))
            sk.save({"two chunks": rows, "more": sk.asarray(field(1))}, "x")
            monkeypatch.setattr(Store, "pin", pin_then_pause)
            began = time.monotonic()
            for x in sk.load("x", placements={"two chunks": (sk.Shard(1),)}).values():
                with pytest.raises(sk.StoreError, match="stopped answering"):
                    x.to_numpy()
            assert time.monotonic() - began < 30
            os.kill(pid, signal.SIGCONT)
            monkeypatch.setattr(Store, "pin", pin)
            assert same_bits(sk.load("x")["more"], field(1))


def test_a_store_that_falls_silent_as_a_save_takes_its_lease_gives_our_error(tmp_path, monkeypatch):
    def timing_out(disk_pool, disks, method, *arguments):
        if method == "renew":
            disk_pool.silent.update(disks)
        return ask(disk_pool, disks, method, *arguments)

    ask = DiskPool.ask
    with sk.Mesh(1, store=begun(tmp_path.as_uri())):
        monkeypatch.setattr(DiskPool, "ask", timing_out)
        with pytest.raises(sk.StoreError):
            sk.save(sk.ones(3), "x")


def wait_for_many_loads(mesh, servers):
    """The servers fall silent after eight loads have been made, and before any has been read."""
    for k in range(8):
        sk.save(sk.asarray(field(k)), str(k))
    with mesh._program.lock:  # or the reading would begin in the background
        arrays = [sk.load(str(k)) for k in range(8)]
        with paused([psutil.Process(pid) for pid in servers]):
            began = time.monotonic()
            with pytest.raises(sk.StoreError):
                sum(arrays).to_numpy()
            assert time.monotonic() - began < 30
    assert same_bits(sk.load("7"), field(7))


@pytest.mark.long
def test_the_waits_of_many_loads_for_a_silent_bucket_do_not_add_up(monkeypatch):
    with s3_server() as (pid, variables):
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        with sk.Mesh(2, store="s3://ocean/lab", shard_above=0) as mesh:
            wait_for_many_loads(mesh, [pid])


@pytest.mark.long
def test_the_waits_of_many_loads_for_silent_disks_do_not_add_up(tmp_path):
    with sk.Mesh(3, machines=3, store=begun(tmp_path), shard_above=0) as mesh:
        servers = [server.pid for server in mesh._store._servers.values()]
        mesh._store.disk_of = lambda _: None  # as when the store's machines run no workers
        wait_for_many_loads(mesh, servers)


@pytest.mark.long
def test_no_worker_waits_for_a_silent_disk_to_time_out(tmp_path, monkeypatch):
    """One worker needs that disk for the first array, and two for the second."""
    arrays = {"four chunks": field(0, (4, 40_000)), "more": field(1, (800, 4000))}
    pin = Store.pin
    with sk.Mesh(4, machines=4, store=begun(tmp_path)):
        sk.save({k: sk.asarray(x, placements=(sk.Shard(0),)) for k, x in arrays.items()}, "x")
    with sk.Mesh(8, store=tmp_path) as mesh:
        mesh._store._scrubber.stop()  # it would call too
        # Workers read machine-0 if it has a copy, and else the first. Second copies fall by chance.
        homes = [saved.homes for saved in mesh._store.find("x").arrays.values()]
        disk = min(set.intersection(*({x[0] for x in h if "machine-0" not in x} for h in homes)))
        server, address = mesh._store._servers[disk], mesh._store._found[disk].server

        def pin_then_pause(*arguments):
            found = pin(*arguments)
            server.send_signal(signal.SIGSTOP)
            return found

        monkeypatch.setattr(Store, "pin", pin_then_pause)
        found = sk.load("x", placements={"four chunks": (sk.Shard(1),), "more": (sk.Shard(0),)})
        mesh.wait()
        unaccepted = [x for x in psutil.net_connections() if x.laddr == address and not x.pid]
        server.send_signal(signal.SIGCONT)
        # It was called, and nobody had yet hung up when the arrays were whole.
        assert {x.status for x in unaccepted} == {psutil.CONN_ESTABLISHED}
        assert all(same_bits(found[k], x) for k, x in arrays.items())


def test_closing_does_not_wait_for_a_server_that_a_stuck_disk_keeps_alive(tmp_path, monkeypatch):
    """In a write to a frozen file system, a process outlives SIGKILL. Only root can freeze one."""
    mesh = sk.Mesh(2, machines=2, store=begun(tmp_path))
    mesh._store._scrubber.stop()  # or closing would first give it ten seconds
    stuck, sound = mesh._store._servers.values()
    os.kill(stuck.pid, signal.SIGSTOP)
    monkeypatch.setattr(stuck, "kill", lambda: None)
    closing = threading.Thread(target=mesh.close)
    closing.start()
    try:
        closing.join(30)
        assert not closing.is_alive()
        assert sound.wait(30) is not None
    finally:
        os.kill(stuck.pid, signal.SIGKILL)
        closing.join()
        stuck.wait()


def test_a_save_does_not_wait_long_for_a_disk_whose_lock_a_stopped_process_holds(tmp_path):
    with sk.Mesh(3, machines=3, store=begun(tmp_path)):
        sk.save(sk.arange(5), "x")
        with pytest.raises(Conflict), Folder(tmp_path / "machine-1").locked():
            began = time.monotonic()
            sk.save(sk.arange(6), "x")
            assert time.monotonic() - began < 30
        assert int(sk.load("x").sum()) == 15


def hang(path):
    """From now on, opening this file blocks, as on a stuck file server."""
    path.unlink()
    os.mkfifo(path)


def test_a_load_that_meets_one_hung_chunk_raises_in_time(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path.as_uri()), shard_above=0):
        sk.save(sk.asarray(field(0)), "x")
        sk.save(sk.asarray(field(1)), "y")
        hang(min((tmp_path / "x/data").glob("c.*")))
        began = time.monotonic()
        with pytest.raises(sk.StoreError, match="stuck"):
            sk.load("x").to_numpy()
        assert time.monotonic() - began < 30
        assert same_bits(sk.load("y"), field(1))


def test_a_long_queue_of_commits_is_no_stuck_disk(in_memory):
    """The last waits for 20 s. The first comes again at once, and must then wait too."""

    def commit_twice(k):
        together.wait()
        for seconds in 2, 0:
            with folder.locked():
                order.append(k)
                time.sleep(seconds)

    folder, order, together = Folder(in_memory), [], threading.Barrier(11)
    with ThreadPoolExecutor(11) as pool:
        list(pool.map(commit_twice, range(11)))
    assert len(order) == 22 and order[0] != order[1]


def test_a_commit_behind_a_stuck_one_is_refused_and_leaves_the_queue(in_memory, monkeypatch):
    def commit():
        with folder.locked():
            folder.replace("record", b"new")

    monkeypatch.setattr("skerry.io.store.disks.stalls.STUCK_AFTER", 0.1)
    folder = Folder(in_memory)
    with ThreadPoolExecutor(1) as pool, folder.locked(), pytest.raises(OSError, match="stuck"):
        pool.submit(commit).result()
    commit()
    assert folder.read("record") == b"new"
