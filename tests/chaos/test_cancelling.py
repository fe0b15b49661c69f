"""Ctrl-C and `mesh.cancel()` stop the work, and cost no array its values."""

import contextlib
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import CancelledError

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry import cli
from skerry.driver.program import lineage
from skerry.driver.recovery import supervisor
from tests.support.probes import probes_in
from tests.support.stores import begun

ROWS = (sk.Shard(0),)
DATA = np.arange(160_000.0).reshape(400, 400)


# An idle mesh would start the gated work, and the cancel would then come before the read.
_until_cut_short = contextlib.ExitStack()


@pytest.fixture
def tmp_path(tmp_path):
    return probes_in(tmp_path)


def gated(x, folder, stubborn=False):
    """`x + 1`, whose first block is not done while `folder` has nothing named "open"."""

    def function(block):
        if block[0, 0] == 0:
            if stubborn and not (folder / "open").exists():  # before anyone may cancel it
                signal.signal(signal.SIGURG, signal.SIG_IGN)  # as deaf as a loop in C
            (folder / "reached").touch()
            while not (folder / "open").exists():
                pass
        return block + 1

    _until_cut_short.enter_context(x._program.not_idle())
    return sk.apply_gufunc(function, "(i)->(i)", x, output_dtypes=float)


@contextlib.contextmanager
def cut_short(folder, mesh=None):
    """Cancel from another thread, or else press Ctrl-C, once a rank is at the gate."""

    def act():
        while not (folder / "reached").exists():
            time.sleep(0.01)
        (folder / "reached").unlink()
        with contextlib.suppress(sk.MeshError):
            mesh.cancel() if mesh else os.kill(os.getpid(), signal.SIGINT)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    thread = threading.Thread(target=act, daemon=True)
    try:
        with pytest.raises(CancelledError if mesh else KeyboardInterrupt):
            thread.start()
            yield
        thread.join()
    finally:
        signal.signal(signal.SIGINT, before)
        _until_cut_short.close()


def counted(x, folder):
    """A copy of `x` that leaves a file for each time that its first block is computed by a
    worker. The audit computes it once more, in this process."""
    script = os.getpid()

    def function(block):
        if block[0, 0] == 0 and os.getpid() != script:
            (folder / f"run-{time.time_ns()}").touch()
        return block

    return sk.apply_gufunc(function, "(i)->(i)", x, output_dtypes=float)


@pytest.mark.parametrize("by_thread", [False, True])
def test_an_endless_function_is_left_and_its_array_is_computed_when_needed(tmp_path, by_thread):
    with sk.Mesh((4,), machines=2, shard_above=0) as mesh:
        good = counted(sk.asarray(DATA, placements=ROWS), tmp_path)
        mesh.wait()
        workers = mesh.workers
        # The other ranks get as far as the transposition, and wait there.
        bad = gated(good * 2, tmp_path)
        bad = (bad.T + bad) * 3
        with cut_short(tmp_path, mesh if by_thread else None):
            float(bad.sum())
        mesh.wait()
        assert (good.to_numpy() == DATA).all() and mesh.workers == workers
        assert mesh.stats().held_bytes == DATA.nbytes // 4
        assert not (tmp_path / "reached").exists()
        os.mkfifo(tmp_path / "open")
        assert (bad.to_numpy() == (DATA.T * 2 + DATA * 2 + 2) * 3).all()
        assert len(list(tmp_path.glob("run-*"))) == 1


@pytest.mark.parametrize("origin", ["asarray", "load", "save", "local_map"])
def test_an_array_that_was_written_over_comes_back_from_where_it_began(tmp_path, origin):
    with sk.Mesh((4,), shard_above=0, store=begun(f"file://{tmp_path}/store")) as mesh:
        x = sk.asarray(DATA, placements=ROWS)
        if origin in ("load", "save"):
            sk.save(x, "x")
        if origin == "load":
            x = sk.load("x", placements=ROWS)
        if origin == "local_map":
            x = sk.local_map(lambda comm, own: own + 0, x, placements=ROWS)
        mesh.wait()
        x *= 2
        x = gated(x, tmp_path)
        x += 5
        with cut_short(tmp_path):
            mesh.wait()
        mesh.wait()  # or the function might see the gate open before it has been interrupted
        os.mkfifo(tmp_path / "open")
        assert float(x[-1, -1]) == DATA[-1, -1] * 2 + 6
        assert (x.to_numpy() == DATA * 2 + 6).all()


@pytest.mark.parametrize("copy", ["none", "damaged"])
def test_it_is_right_with_no_copy_and_raises_if_its_copy_is_damaged(tmp_path, monkeypatch, copy):
    def damaged(program):
        raise sk.StoreError("the driver's copy of it has been damaged on disk")

    if copy == "none":
        monkeypatch.setattr(lineage, "MOST_BYTES", DATA.nbytes // 2)
    with sk.Mesh((2,), shard_above=0, on_failure="recover") as mesh:
        lost, kept = (sk.asarray(DATA + k, placements=ROWS) for k in (0, 2))
        for source in lost._get().node.sources:
            source.fetch = damaged
        lost = gated(lost * 2, tmp_path)
        with cut_short(tmp_path):
            float(lost.sum())
        mesh.wait()
        os.mkfifo(tmp_path / "open")
        later = lost + 1
        assert (kept.to_numpy() == DATA + 2).all()
        for k, x in enumerate((lost, later), 1):
            if copy == "none":
                assert (x.to_numpy() == DATA * 2 + k).all()
                continue
            with pytest.raises(sk.PlanError, match=r"cancelled(.|\n)*sk\.asarray\(DATA \+ k"):
                x.to_numpy()
        mesh.wait()
        assert mesh.recoveries == 0


def test_an_operand_is_kept_if_its_last_use_never_began(tmp_path, monkeypatch):
    monkeypatch.setattr(lineage, "MOST_BYTES", DATA.nbytes // 2)
    with sk.Mesh((2,), shard_above=0) as mesh:
        first, x = sk.asarray(DATA, placements=ROWS), sk.asarray(DATA, placements=ROWS)
        x = x * gated(first, tmp_path).max()
        with cut_short(tmp_path):
            mesh.wait()
        mesh.wait()  # or the function might see the gate open before it has been interrupted
        os.mkfifo(tmp_path / "open")
        assert (x.to_numpy() == DATA * (DATA.max() + 1)).all()


def test_workers_that_will_not_stop_are_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "GRACE", 0.5)
    with sk.Mesh((2,), shard_above=0) as mesh:
        good = sk.asarray(DATA, placements=ROWS) * 2
        bad, workers = gated(good, tmp_path, stubborn=True), mesh.workers
        with cut_short(tmp_path, mesh):
            float(bad.sum())
        assert (good.to_numpy() == DATA * 2).all()
        assert not any(os.path.exists(f"/proc/{own.pid}") for own in workers)
        os.mkfifo(tmp_path / "open")
        assert (bad.to_numpy() == DATA * 2 + 1).all()


def test_workers_are_not_replaced_at_the_cost_of_a_finished_array(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "GRACE", 0.5)
    monkeypatch.setattr(lineage, "MOST_BYTES", DATA.nbytes // 2)
    with sk.Mesh((2,), shard_above=0):
        only_copy = sk.asarray(DATA, placements=ROWS)
        bad = gated(only_copy, tmp_path, stubborn=True)
        with cut_short(tmp_path):
            float(bad.sum())
        with pytest.raises(sk.MeshError, match=r"not yet left(.|\n)*only_copy = sk\.asarray"):
            only_copy.to_numpy()
        os.mkfifo(tmp_path / "open")
        for _ in range(600):
            with contextlib.suppress(sk.MeshError):
                assert (only_copy.to_numpy() == DATA).all()
                break
            time.sleep(0.05)
        assert (bad.to_numpy() == DATA + 1).all()


def test_a_cancelled_save_commits_nothing_and_a_file_gets_no_blanks(tmp_path):
    with sk.Mesh((4,), machines=2, shard_above=0, store=begun(tmp_path / "store")) as mesh:
        x = sk.asarray(DATA, placements=ROWS)
        sk.save({"a": x, "b": x}, "both")
        new = gated(x, tmp_path)
        new = new + new.T
        with cut_short(tmp_path, mesh):
            sk.save({"a": x + 7, "b": new}, "both")
        assert all((own.to_numpy() == DATA).all() for own in sk.load("both").values())
        with cut_short(tmp_path, mesh):
            sk.to_zarr(new, tmp_path / "z")
        assert not any(path.is_file() for path in tmp_path.glob("z/**/*"))
        os.mkfifo(tmp_path / "open")
        sk.save({"a": x + 7, "b": new}, "both")
        assert (sk.load("both")["b"].to_numpy() == DATA + DATA.T + 2).all()


def turn(xp, x, k):
    """Stages in place, halos, transpositions, reductions, and movement that the data decides."""
    x = (xp.roll(x, 1, axis=0) * 3 + xp.roll(x, -1, axis=1) + k) % 1009
    x += x.T % 7
    x[k % 50] = 5
    if k % 3 == 0:
        x = (x + xp.cumsum(x, axis=0) + x.max(axis=0)) % 1009
    if k % 5 == 0:
        x = x + xp.sort(x.reshape(-1)).reshape(x.shape) + xp.take(x, x[0] % len(x), axis=0)
    return x


@pytest.mark.parametrize("on_failure", ["raise", "recover"])
def test_cancelling_at_random_moments_changes_no_answer(tmp_path, on_failure, thorough):
    rng, data = random.Random(0), np.arange(360_000).reshape(600, 600) % 1009
    wanted = [data]
    for k in range(12):
        wanted.append(turn(np, wanted[-1], k))
    options = {"store": begun(tmp_path), "on_failure": on_failure, "machines": 2, "shard_above": 0}
    assert cli.main(["store", "init", str(tmp_path), "--machines=2"]) == 0
    with sk.Mesh((2, 2), **options) as mesh:
        workers, cuts = mesh.workers, 0
        for _ in range(200 if thorough else 15):
            x, kept, saved = sk.asarray(data), {}, rng.randrange(20)
            timer = threading.Timer(rng.uniform(0, 0.25), mesh.cancel)
            timer.start()
            try:
                for k in range(12):
                    x = turn(sk, x, k)
                    if rng.random() < 0.3 or k == 11:
                        kept[k + 1] = x
                    if k == saved:
                        sk.save({"x": x, "k": sk.asarray(k + 1)}, "state")
                mesh.wait()
            except CancelledError:
                cuts += 1
            timer.join()
            for k in rng.sample(list(kept), len(kept)):
                assert (kept[k].to_numpy() == wanted[k]).all()
            with contextlib.suppress(FileNotFoundError):
                state = sk.load("state")
                assert (state["x"].to_numpy() == wanted[int(state["k"])]).all()
            x = kept = state = None
            assert mesh.stats().held_bytes == 0
        assert cuts and mesh.workers == workers


def test_spilled_arrays_are_cancelled_at_random_moments_too(tmp_path, thorough):
    rng, data = random.Random(0), np.arange(4_000_000).reshape(2000, 2000)
    with sk.Mesh((2,), memory_limit="64 MiB", spill=tmp_path) as mesh:
        workers, first = mesh.workers, sk.arange(data.size).reshape(data.shape)
        for _ in range(40 if thorough else 3):
            kept, timer = [first], threading.Timer(rng.uniform(0, 0.4), mesh.cancel)
            timer.start()
            with contextlib.suppress(CancelledError):
                for k in range(6):
                    kept.append(kept[-1].T + 1)
                    if k % 2:
                        mesh.wait()
            timer.join()
            for k in rng.sample(range(len(kept)), len(kept)):
                assert (kept[k].to_numpy() == (data.T if k % 2 else data) + k).all()
            assert mesh.stats().held_bytes <= mesh.memory_limit
        assert mesh.stats().bytes_spilled and mesh.workers == workers


def test_an_array_that_only_some_workers_spilled_can_be_written_over(tmp_path):
    """The rank at the gate never starts the batch for which `x` had to go to disk."""
    (folder := tmp_path / "spill").mkdir()

    def has_spilled(worker):
        mappings = psutil.Process(worker.pid).memory_maps()
        return any(mapping.path.startswith(str(folder)) for mapping in mappings)

    with sk.Mesh((2,), memory_limit="48 MiB", spill=folder) as mesh:
        x, program = sk.arange(2**23, dtype=float).persist(), mesh._program
        (late, early), rows = mesh.workers, sk.asarray(DATA, placements=ROWS)
        with program.lock:
            program.compute([gated(rows, tmp_path)._get()])
            program.compute([(sk.arange(3 * 2**21, dtype=float) * 2)._get()])
        while not has_spilled(early):
            time.sleep(0.01)
        mesh.cancel()
        assert has_spilled(early) and not has_spilled(late)
        x += 1
        mesh.wait()
        assert (x.to_numpy() == np.arange(1, 2**23 + 1)).all()


def test_a_local_map_is_never_given_blanks(tmp_path):
    """It is run again after the first cancellation, behind a function that is cut short."""

    def function(comm, own):
        if not own.all():
            (tmp_path / "blank").touch()
        return own + 1

    with sk.Mesh((2,), shard_above=0) as mesh:
        workers, gate = mesh.workers, tmp_path / "open"
        gate.touch()
        x = sk.local_map(function, gated(sk.asarray(DATA), tmp_path), placements=ROWS)
        gate.unlink()
        (tmp_path / "reached").unlink()
        x = gated(x - 2, tmp_path)
        for _ in range(2):
            with cut_short(tmp_path, mesh):
                float(x.sum())
        gate.touch()
        assert (x.to_numpy() == DATA + 1).all()
        assert mesh.workers == workers and not (tmp_path / "blank").exists()


def test_cancelling_work_on_an_array_larger_than_the_machine_keeps_the_workers(tmp_path):
    """The late rank never makes that array, but must still take its part in the halo."""

    def late_on_one_rank(block):
        if block.size and block.flat[0] == 7:
            time.sleep(1)  # so that the other rank is in the halo
            (tmp_path / "reached").touch()
            time.sleep(2)
        return block

    with sk.Mesh((2,)) as mesh:
        kept = sk.asarray(np.arange(1e6) + 7)
        mesh.wait()
        workers = mesh.workers
        with cut_short(tmp_path):
            u = sk.apply_gufunc(late_on_one_rank, "()->()", kept, output_dtypes=float)[:, None]
            float(np.diff(sk.random.default_rng(0).random((10**6, 10**5)) * u, axis=0).max())
        del u
        assert float(kept[0]) == 7 and mesh.workers == workers
        assert mesh.stats().peak_bytes < 2**30


def test_a_cancel_leaves_no_package_half_imported_on_a_worker(tmp_path):
    """The signal lands beneath our own finder, as it does if the file system is slow to search."""

    def function(block):

        class SlowFinder:
            @staticmethod
            def find_spec(name, path, target=None):
                if name == "xml.dom.minidom" and not (tmp_path / "searched").exists():
                    (tmp_path / "reached").touch()
                    time.sleep(1)
                    (tmp_path / "searched").touch()

        sys.meta_path.insert(1, SlowFinder)
        try:
            __import__("xml.dom.minidom")
        finally:
            sys.meta_path.remove(SlowFinder)
        return block + 1

    with sk.Mesh(1) as mesh:
        x = sk.apply_gufunc(function, "(i)->(i)", sk.asarray(DATA), output_dtypes=float)
        with cut_short(tmp_path, mesh):
            float(x.sum())
        assert float(sk.arange(4).sum()) == 6
        assert (tmp_path / "searched").exists()
        assert (x.to_numpy() == DATA + 1).all()


@pytest.mark.parametrize("place", ["finaliser", "xarray's lock"])
def test_a_cancel_spares_code_that_would_leave_a_worker_unfit(tmp_path, place):
    def linger():
        if not (tmp_path / "left").exists():
            (tmp_path / "reached").touch()
            time.sleep(1)
            (tmp_path / "left").touch()

    class File:
        def __del__(self):
            try:
                linger()
            finally:
                self.is_closed = True

    class SlowLock:
        def acquire(self, blocking=True):
            return True

        def release(self):
            linger()

    def function(block):
        from xarray.backends.locks import CombinedLock

        if place == "finaliser":
            File()
        else:
            with CombinedLock([SlowLock()]):
                pass
        return block + 1

    with sk.Mesh(1) as mesh:
        x = sk.apply_gufunc(function, "(i)->(i)", sk.asarray(DATA), output_dtypes=float)
        with cut_short(tmp_path, mesh):
            float(x.sum())
        assert float(sk.arange(4).sum()) == 6
        assert (tmp_path / "left").exists()
        assert (x.to_numpy() == DATA + 1).all()


def test_a_cancel_waits_while_a_functions_surroundings_are_put_in_place(tmp_path):
    """Each would otherwise be left there for every later function, if the signal came just then."""

    def make_that_slow(comm):
        from skerry.shipping import snapshots

        def use_filters(*arguments, original=snapshots._use_filters):
            if not (tmp_path / "left").exists():
                (tmp_path / "reached").touch()
                time.sleep(1)
                (tmp_path / "left").touch()
            original(*arguments)

        snapshots._use_filters = use_filters
        return np.zeros(())

    with sk.Mesh(1) as mesh:
        sk.local_map(make_that_slow, placements=(sk.Replicate(),)).to_numpy()
        x = sk.apply_gufunc(lambda b: b + 1, "(i)->(i)", sk.asarray(DATA), output_dtypes=float)
        with cut_short(tmp_path, mesh):
            float(x.sum())
        assert float(sk.arange(4).sum()) == 6
        assert (tmp_path / "left").exists()
        assert (x.to_numpy() == DATA + 1).all()
