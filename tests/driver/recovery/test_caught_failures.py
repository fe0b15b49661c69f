"""A failure never becomes a value, whatever the user's code or ours catches."""

import math
import multiprocessing
import os
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from tests.chaos.test_cancelling import cut_short
from tests.support.probes import probes_in

ROWS = (sk.Shard(0),)


def test_a_bare_except_does_not_see_a_sigterm():
    def fit(rows):
        try:
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(5)
        except BaseException:
            return rows * np.nan

    with sk.Mesh(2), pytest.raises(sk.MeshError, match="told to stop"):
        sk.apply_gufunc(fit, "(i)->(i)", sk.ones((4, 4)), output_dtypes=float).to_numpy()


def test_a_process_that_a_function_forked_dies_of_sigterm_and_the_rank_does_not():
    def model(comm):
        context = multiprocessing.get_context("fork")
        has_begun = context.Event()
        child = context.Process(target=lambda: (has_begun.set(), time.sleep(60)))
        child.start()
        has_begun.wait()
        child.terminate()
        child.join()
        return np.array([child.exitcode])

    with sk.Mesh(1):
        assert sk.local_map(model, placements=ROWS).to_numpy() == [-signal.SIGTERM]


def test_any_error_halfway_through_a_collective_fails_the_mesh():
    """If the ranks went on, the second sum would take the first one's terms."""

    def model(comm):
        def short_of_memory(*_):
            del comm._fold
            raise MemoryError

        if comm.rank == 0:
            comm._fold = short_of_memory
        try:
            return comm.all_reduce(np.ones(1))
        except MemoryError:
            return comm.all_reduce(np.zeros(1))

    with sk.Mesh(2), pytest.raises(sk.MeshError, match=r"broke off(.|\n)*MemoryError"):
        sk.local_map(model, placements=ROWS)


def test_a_mistake_in_a_collectives_arguments_can_be_caught():
    def model(comm):
        try:
            return comm.all_reduce(np.ones(1), op="mode")
        except ValueError:
            return comm.all_reduce(np.ones(1))

    with sk.Mesh(2):
        assert sk.local_map(model, placements=ROWS).to_numpy().tolist() == [2, 2]


@pytest.mark.parametrize("read", [str, "{:.1f}".format, "{}".format])
def test_the_text_of_a_number_raises_once_its_mesh_has_closed(read):
    with sk.Mesh(1):
        total = sk.ones(3).sum()
    with pytest.raises(sk.MeshError, match="closed"):
        read(total)
    assert "closed" in repr(total) and "closed" in total._repr_html_()


def test_threads_that_each_take_an_argument_from_the_others_mesh_do_not_wait_for_ever():
    with sk.Mesh(1) as first, sk.Mesh(1) as second:
        outcomes, until = [], time.monotonic() + 2

        def work(ours, theirs, fraction):
            x, q = sk.arange(101.0, device=ours), sk.asarray(fraction, device=theirs)
            while time.monotonic() < until:
                try:
                    outcomes.append(float(sk.quantile(x, q)) == 100 * fraction)
                except Exception as error:
                    outcomes.append("two different meshes" in str(error))

        pairs = (first, second, 0.5), (second, first, 0.25)
        threads = [threading.Thread(target=work, args=pair, daemon=True) for pair in pairs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(60)
        assert not any(thread.is_alive() for thread in threads)
        assert outcomes and all(outcomes)


class Swallowing:
    """Nothing in the code that uses it says that it will swallow every exception."""

    def __enter__(self):
        pass

    def __exit__(self, *_):
        return True


def fit_or_nan(row, folder, caught):
    try:
        (folder / "reached").touch()
        time.sleep(0 if (folder / "open").exists() else 0.3)
        return row + 1
    except:  # noqa: E722
        os.utime(caught, (0, 0))
        return row * np.nan


def fit_in_a_loop(rows, folder, caught):
    out = rows + 1
    for _ in rows:
        try:
            (folder / "reached").touch()
            time.sleep(0 if (folder / "open").exists() else 0.3)
        except:  # noqa: E722
            os.utime(caught, (0, 0))
    return out


@pytest.mark.parametrize("fit", [fit_or_nan, fit_in_a_loop])
def test_a_cancellation_waits_for_the_end_of_a_bare_try_and_no_longer(tmp_path, fit):
    tmp_path = probes_in(tmp_path)
    Path(caught := str(tmp_path / "caught")).touch()
    with sk.Mesh(1) as mesh:
        x = sk.ones((500, 2))
        workers, how = mesh.workers, {"output_dtypes": float, "vectorize": fit is fit_or_nan}
        y = sk.apply_gufunc(lambda x: fit(x, tmp_path, caught), "(i)->(i)", x, **how)
        with cut_short(tmp_path, mesh):
            float(y.sum())
        os.mkfifo(tmp_path / "open")
        assert float(y.sum()) == 2000
        assert mesh.workers == workers and os.path.getmtime(caught) > 0


def test_a_worker_whose_function_swallowed_a_cancellation_all_the_same_runs_no_more(tmp_path):
    tmp_path = probes_in(tmp_path)

    def scale(rows):
        cache = math.__dict__  # as any installed package's would be
        if "weight" not in cache:
            cache["weight"] = np.nan
            with Swallowing():
                (tmp_path / "reached").touch()
                while not (tmp_path / "open").exists():
                    time.sleep(0.01)
                cache["weight"] = 2.0
        return rows * cache["weight"]

    with sk.Mesh(1) as mesh:
        x = sk.ones((2, 2)).persist()
        y = sk.apply_gufunc(scale, "(i)->(i)", x, output_dtypes=float)
        with cut_short(tmp_path, mesh):
            float(y.sum())
        os.mkfifo(tmp_path / "open")
        with pytest.raises(RuntimeError, match="scale caught the cancellation"):
            float(y.sum())
        assert float(x.sum()) == 4
        assert mesh.release()
        assert float(y.sum()) == 8


def test_a_stand_in_for_a_cancelled_row_never_reaches_the_users_file(tmp_path):
    """The row is the last of its chunk, so nothing else is computed before that is written. The
    function runs the signal's handler itself, as if the next signal came a moment too late."""
    tmp_path = probes_in(tmp_path)
    source = np.arange(8000.0)[:, None] + np.zeros(2000)
    zarr.create_array(tmp_path / "in", data=source, chunks=(100, 2000))
    how = {"store": tmp_path / "out", "consolidated": False}
    old = xr.Dataset({"fit": (("t", "x"), np.zeros(source.shape))})
    old.to_zarr(**how, encoding={"fit": {"chunks": (100, 2000)}})

    def fit(row):
        if row[0] != 2799:
            return row + 1
        handler = signal.signal(signal.SIGURG, signal.SIG_IGN)
        with Swallowing():
            (tmp_path / "reached").touch()
            while True:
                time.sleep(0.01)
                handler(signal.SIGURG, sys._getframe())
        return row * np.nan

    with sk.Mesh(2, memory_limit="32 MiB") as mesh:
        x = sk.open_zarr(tmp_path / "in", placements=ROWS)
        y = sk.apply_gufunc(fit, "(i)->(i)", x, output_dtypes=float, vectorize=True)
        with cut_short(tmp_path, mesh):
            xr.Dataset({"fit": (("t", "x"), y)}).to_zarr(**how, mode="r+")
    left = zarr.open(tmp_path / "out")["fit"][...]
    assert ((left == 0) | (left == source + 1)).all()


def test_a_trial_is_not_broken_into_while_it_would_cache_a_fallback(tmp_path):
    tmp_path = probes_in(tmp_path)
    cache = {}

    def scale(rows):
        if not cache:
            try:
                os.kill(pid, signal.SIGKILL)
                time.sleep(3)
                cache["weight"] = 2.0
            except:  # noqa: E722
                cache["weight"] = np.nan
        (tmp_path / "weight").write_text(str(cache["weight"]))
        return rows * cache["weight"]

    with sk.Mesh(1) as mesh:
        pid = mesh.workers[0].pid
        with pytest.raises(sk.MeshError, match="killed"):
            float(sk.apply_gufunc(scale, "(i)->(i)", sk.ones((2, 2))).sum())
    assert (tmp_path / "weight").read_text() == "2.0" and not cache
