"""A mesh that recovers by itself keeps its bits, and restarts no worker for a link that heals."""

import contextlib
import gc
import hashlib
import itertools
import math
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.cluster import session
from skerry.driver.recovery import intervals, policy
from skerry.io.store.catalog import Catalog
from skerry.system.watchdog import comes_true
from tests.support import network
from tests.support.stores import begun

ROWS = (sk.Shard(0),)


@pytest.fixture(autouse=True)
def replacements(monkeypatch, request):
    """They are tried first. `test_replacements` steers like blows, to see that they do take
    over."""
    monkeypatch.setattr(session, "HAS_REPLACEMENTS", getattr(request, "param", False))
    return session.HAS_REPLACEMENTS


both_ways = pytest.mark.parametrize("replacements", [False, True], indirect=True)
both_ways_if_thorough = pytest.mark.parametrize(
    "replacements", [False, pytest.param(True, marks=pytest.mark.long)], indirect=True
)


def start():
    data = np.random.default_rng(0).random((240, 500))
    return sk.asarray(data, placements=ROWS)


def stir(x, turns=1):
    """Halos, an all-to-all of several records, an all-reduce and a read."""
    for _ in range(turns):
        x = sk.sin(x + sk.roll(x, 1, axis=0)).redistribute((sk.Shard(1),)).redistribute(ROWS)
        x = x / x.std()
        float(x[0, 0])
    return x


def bits(x):
    return hashlib.sha256(x.to_numpy()).hexdigest()


def calm(turns, ranks=4):
    with sk.Mesh(ranks):
        return bits(stir(start(), turns))


def lose(mesh, machine, number=signal.SIGKILL):
    pid = next(worker.pid for worker in mesh.workers if worker.machine == machine)
    os.killpg(os.getpgid(pid), number)


def restarted(before, mesh):
    return sorted({old.machine for old, new in zip(before, mesh.workers) if old.pid != new.pid})


def assert_replaced(before, mesh, *lost):
    """Every machine, or with replacements perhaps only those that were `lost`."""
    every = sorted({worker.machine for worker in before})
    assert restarted(before, mesh) in (every, list(lost) if session.HAS_REPLACEMENTS else every)


def recovering(ranks=4, machines=4, **options):
    return sk.Mesh(ranks, machines=machines, on_failure="recover", **options)


@pytest.mark.parametrize(("ranks", "machines"), [(4, 4), (6, 3)])
@both_ways_if_thorough
def test_machines_are_lost_one_after_another(ranks, machines):
    with recovering(ranks, machines) as mesh:
        x = stir(start(), 2)
        for count, machine in enumerate((1, 0, 2), 1):
            before = mesh.workers
            lose(mesh, machine)
            x = stir(x, 2)
            assert_replaced(before, mesh, machine)
            assert mesh.recoveries == count
        found = bits(x)
    assert found == calm(8, ranks)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@both_ways_if_thorough
def test_a_machine_below_another_is_lost_and_then_one_above_others(monkeypatch, number):
    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering(deadline=3) as mesh:
        x, before = stir(start()), mesh.workers
        lose(mesh, 3, number)
        x = stir(x)
        assert_replaced(before, mesh, 3)
        lose(mesh, 0)
        found = bits(stir(x))
        assert_replaced(before, mesh, 0, 3)
        assert mesh.recoveries == 2
    assert found == calm(3)


@pytest.mark.parametrize("seed", range(3))
@both_ways_if_thorough
def test_the_main_job_loses_a_worker_at_a_random_moment(tmp_path, seed, thorough):
    import reanalysis  # which a process in a network of its own would not find

    def job(mesh, timer=None):
        began = time.monotonic()
        if timer:
            timer.start()
        sk.save(reanalysis.run(sk, **sk.load("inputs")), "results")
        seconds = time.monotonic() - began
        if timer:
            timer.join()
        return {name: bits(x) for name, x in sk.load("results").items()}, seconds

    rng, options = np.random.default_rng(seed), {"store": begun(tmp_path), "shard_above": 0}
    with recovering((2, 2), **options) as mesh:
        inputs = reanalysis.inputs(sk, (6, 3, 96, 120), seed)
        sk.save(inputs | {"observed": inputs["observed"][:4]}, "inputs")
        want, seconds = job(mesh)
    for _ in range(10 if thorough else 1):
        with recovering((2, 2), **options) as mesh:
            before = mesh.workers
            victim = before[rng.integers(4)]
            timer = threading.Timer(rng.uniform(0, seconds), os.kill, (victim.pid, signal.SIGKILL))
            assert job(mesh, timer)[0] == want
            assert victim not in mesh.workers and mesh.recoveries == 1


@both_ways_if_thorough
def test_a_save_that_loses_a_machine_is_written_afresh(tmp_path):
    with recovering(store=begun(tmp_path)) as mesh:
        x, before = stir(start()), mesh.workers
        os.kill(before[2].pid, signal.SIGSTOP)
        threading.Timer(1, lose, (mesh, 2)).start()
        sk.save(x, "x")
        assert_replaced(before, mesh, 2)
        assert bits(sk.load("x")) == bits(x)


@both_ways_if_thorough
def test_a_finished_write_is_not_repeated(tmp_path):
    with recovering() as mesh:
        x, before = stir(start()), mesh.workers
        sk.to_zarr(x, tmp_path / "x.zarr", chunks=(60, 500))
        (chunk := tmp_path / "x.zarr/c/1/0").write_bytes(b"since changed")
        lose(mesh, 1)
        sk.to_zarr(stir(x), tmp_path / "y.zarr")
        assert_replaced(before, mesh, 1)
        assert chunk.read_bytes() == b"since changed"


@both_ways_if_thorough
def test_what_a_lost_worker_sent_in_place_of_a_failed_read_is_never_used(tmp_path):
    """Only the lost worker knew of the error, and the next read succeeds."""
    data = np.arange(1.0, 1 + 240 * 500).reshape(240, 500)
    with recovering() as mesh:
        sk.to_zarr(sk.asarray(data, placements=ROWS), tmp_path / "x.zarr", chunks=(60, 500))
        x, chunk = sk.open_zarr(tmp_path / "x.zarr"), tmp_path / "x.zarr/c/1"
        chunk.rename(tmp_path / "aside")
        everywhere = (x + 0).redistribute((sk.Replicate(),))
        mesh.wait()
        (tmp_path / "aside").rename(chunk)
        lose(mesh, 1)
        np.testing.assert_array_equal(everywhere.to_numpy(), data)


@both_ways
def test_a_mesh_still_recovers_after_a_cancellation():
    with recovering() as mesh:
        x = stir(start())
        mesh.cancel()
        x = stir(x)
        lose(mesh, 1)
        found = bits(stir(x))
    assert found == calm(3)


def cut_link(heals, replacements):
    session.HAS_REPLACEMENTS = replacements
    with recovering(deadline=2) as mesh:
        x, before = stir(start()), mesh.workers
        ends = [psutil.Process(worker.pid).net_connections() for worker in before[1:3]]
        (ports,) = {(c.laddr.port, c.raddr.port) for c in ends[0] if c.raddr} & {
            (c.raddr.port, c.laddr.port) for c in ends[1] if c.raddr
        }
        for source, target in (ports, ports[::-1]):
            network.drop(f"ipproto tcp sport {source} dport {target}")

        def heal_once_noticed():
            while not mesh._supervisor.current.failover.partitions.held:
                time.sleep(0.05)
            network.heal()

        if heals:
            threading.Thread(target=heal_once_noticed, daemon=True).start()
        found = bits(stir(x))
        while not mesh.recoveries:
            time.sleep(0.05)
        assert restarted(before, mesh) == ([] if heals else [0, 1, 2, 3])
        assert "the link from rank" in mesh._supervisor.last_cause
    assert found == calm(2)


@both_ways
@pytest.mark.parametrize("heals", [True, False])
def test_a_silent_link_costs_no_worker_unless_it_stays_silent(heals, replacements):
    network.run_isolated(cut_link, heals, replacements)


@both_ways_if_thorough
def test_a_long_job_checkpoints_by_itself_and_redoes_only_the_rest(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(intervals, "MEAN_UPTIME", 1.0)
    caplog.set_level("INFO", "skerry")
    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        x, turns = sk.ones((1500, 1500), placements=ROWS), 0
        while "were checkpointed in" not in caplog.text:
            x, turns = sk.cumsum(x, axis=0) * 0 + x + 1, turns + 1
            float(x[0, 0])
            if turns <= 3:  # A checkpoint this early, as on a busy machine, would show nothing.
                caplog.clear()
        lose(mesh, 0)
        assert float(x.min()) == float(x.max()) == turns + 1
    steps = int(caplog.text.rpartition(" arrays and ")[2].split()[0])
    assert mesh.recoveries == 1 and steps < 30 < turns * 10


@pytest.mark.long
@both_ways
def test_checkpoints_come_no_oftener_than_their_cost_allows(tmp_path, monkeypatch):
    """By the mesh's own count of its work, and the cost that it logged, so load does not matter."""

    def note(text, *figures):
        if "were checkpointed in" in text:
            made.append((mesh._supervisor.current.worked, *figures))

    made = []
    monkeypatch.setattr(intervals, "MEAN_UPTIME", 100.0)
    monkeypatch.setattr(policy._log, "info", note)
    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), on_failure="recover") as mesh:
        x = sk.ones((1500, 1500), placements=ROWS)
        while len(made) < 3:
            x = sk.cumsum(x, axis=0) * 0 + x + 1
            float(x[0, 0])
    for (earlier, cost), (later, _) in itertools.pairwise(made):
        assert later - earlier > 0.9 * min(math.sqrt(2 * cost * 100), 100 / 3), made


def test_work_before_a_move_counts_towards_the_uptime():
    moved, stayed = intervals.Uptimes(), intervals.Uptimes()
    for uptimes in moved, stayed, moved, stayed:
        uptimes.note(2)
    moved.note_release(50)
    assert moved.interval(1, 10) == stayed.interval(1, 60) > stayed.interval(1, 10)


@both_ways_if_thorough
def test_a_job_ends_though_no_workers_last_as_long_as_its_replay(tmp_path):
    """The first workers do 5 s of work. All later ones are killed after 3 s."""

    def slow(block):
        time.sleep(0.25)
        with open(tmp_path / str(os.getpid()), "ab", buffering=0) as turns:
            turns.write(b".")
            if turns.tell() > (12 if (tmp_path / "struck").exists() else 20):
                (tmp_path / "struck").touch()
                os.kill(os.getpid(), signal.SIGKILL)
        return block + 1

    store = tmp_path / "store"
    with sk.Mesh(
        1, store=begun(f"file://{store}"), on_failure="recover", audit=0, pure=False
    ) as mesh:
        x, most = sk.zeros((800, 800)), 0
        for turn in range(30):
            x = sk.map_blocks(slow, x, dtype=x.dtype).persist(copy=False)
            assert float(x.max()) == turn + 1
            most = max(most, len(list(store.glob(".skerry/versions/*"))))
        assert mesh.recoveries and (x == 30).all() and 1 <= most <= 3


def test_a_log_that_keeps_its_records_keeps_no_array(tmp_path, caplog):
    """An error among a record's arguments would hold the frames of the call that it ended."""

    def fatal_twice(block):
        if len(list(tmp_path.iterdir())) < 2:
            (tmp_path / str(os.getpid())).touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return block + 1

    with sk.Mesh(1, on_failure="recover", audit=0, pure=False) as mesh:
        x = sk.zeros((800, 800)).persist(copy=False)
        x = sk.map_blocks(fatal_twice, x, dtype=x.dtype).persist(copy=False)
        x = (x + 1).persist(copy=False)
        gc.collect()
        assert float(x.max()) == 2 and "trying again" in caplog.text
        assert len(mesh._program.checkpoints.lineage.stored()) == 1


@pytest.mark.long
@both_ways
@pytest.mark.parametrize("seed", range(20))
def test_a_random_program_under_random_blows_equals_numpy(tmp_path, seed):
    """A machine that was paused past the deadline wakes again, beside the new workers."""
    steps = [
        lambda xp, x: xp.roll(x, 3, 0) + x * 3,
        lambda xp, x: x - xp.sum(x, axis=0),
        lambda xp, x: xp.cumsum(x, axis=0),
        lambda xp, x: xp.sort(x, axis=0) + x,
        lambda xp, x: xp.reshape(x.T, x.shape),
    ]

    def strike(rng):
        for _ in range(rng.randint(1, 3)):
            time.sleep(rng.uniform(0, 1.5))
            with contextlib.suppress(OSError, IndexError):  # the mesh may be starting again
                group = os.getpgid(pid := rng.choice(mesh.workers).pid)
                how = rng.choice(["worker", "machine", "pause"])
                if how == "worker":
                    os.kill(pid, signal.SIGKILL)
                    continue
                os.killpg(group, signal.SIGKILL if how == "machine" else signal.SIGSTOP)
                time.sleep(rng.uniform(3, 7) * (how == "pause"))
                os.killpg(group, signal.SIGCONT)

    rng, prime = random.Random(seed), 1_000_003
    shape, machines = rng.choice([((4,), 4), ((2, 3), 3), ((2, 2), 2)])
    options = {
        "store": begun(tmp_path),
        "memory_limit": rng.choice([None, "6 MiB"]),
        "shard_above": 0,
    }
    with recovering(shape, machines, deadline=4, **options) as mesh:
        x, want = (xp.reshape(xp.arange(990_000), (900, 1100)) * 7919 % prime for xp in (sk, np))
        blows = ThreadPoolExecutor(1).submit(strike, random.Random(seed))
        while not blows.done():
            step = rng.choice(steps)
            x, want = step(sk, x) % prime, step(np, want) % prime
            if rng.random() < 0.1:
                sk.save(x, "x")
                np.testing.assert_array_equal(sk.load("x").to_numpy(), want)
            elif rng.random() < 0.5:
                np.testing.assert_array_equal(x.to_numpy(), want)
        np.testing.assert_array_equal(x.to_numpy(), want)
        blows.result()


@both_ways_if_thorough
def test_a_loop_that_persists_a_function_keeps_only_its_last_copies(tmp_path):
    with sk.Mesh(1, store=begun(f"file://{tmp_path}")):
        x = sk.zeros((800, 800))
        for _ in range(8):
            x = sk.map_blocks(lambda block: block + 1, x, dtype=x.dtype).persist()
        assert comes_true(lambda: 1 <= len(list(tmp_path.glob(".skerry/versions/*"))) <= 2, 30)
        assert (x == 8).all()


def test_old_checkpoints_go_however_slow_the_thread_that_unpins_is(tmp_path, monkeypatch):
    ended, unpin = threading.Event(), Catalog.unpin
    monkeypatch.setattr(Catalog, "unpin", lambda *given: ended.wait(100) and unpin(*given))
    with sk.Mesh(1, store=begun(tmp_path.as_uri()), on_failure="recover") as mesh:
        x, counts = sk.zeros((800, 800)), []
        for _ in range(4):
            x = (x + 1).persist(copy=False)
            with mesh._program.lock:
                assert mesh._program.checkpoints.secure()
            counts.append(len(list(tmp_path.glob(".skerry/versions/*"))))
        ended.set()
    assert counts == [1, 1, 1, 1]
