"""Dask's tasks use the mesh that is waiting for them."""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

MODEL = """
import threading, time
from concurrent.futures import ThreadPoolExecutor
def in_a_pool(block):
    return ThreadPoolExecutor(1).submit(shift, block).result(timeout=15)
def shift(block):
    X.mesh.wait()
    return block + float(X.sum())
def late(block, name):
    while not X._program.in_operation: time.sleep(0.01)
    return shift(block)
is_reading, is_asking = threading.Event(), threading.Event()
def job():
    is_reading.wait()
    is_asking.set()
    return float(X.sum())
def slow_read(block):
    is_reading.set()
    is_asking.wait()
    time.sleep(3)
    return block
"""


@known_bug
@case("promise")
def dask_array_that_holds_a_scalar_of_ours_can_be_moved():
    """data.md: a Dask array is read at once. `without_a_mesh` refuses its tasks the mesh, and no
    longer falls back on the caller's thread."""
    import dask.array as da

    with sk.Mesh(1):
        mean = sk.arange(6.0).mean()
        made = da.zeros(6, chunks=2).map_blocks(np.add, mean if TRIGGER else 2.5, dtype=float)
        assert sk.asarray(made).to_numpy().tolist() == [2.5] * 6


@case("hang", seconds=60, long=True)
def operand_whose_task_uses_the_mesh_ends_under_a_client_of_threads():
    """Nothing hangs. `computed_together` gives the graph to the client while it holds the mesh's
    lock, and that client's threads are in this process but lack the caller's context."""
    import dask.array as da
    import distributed

    Path("model.py").write_text("def shift(block):\n    return block + float(X.sum())")
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X = (sk if TRIGGER else np).ones(3)
        shifted = da.zeros(6, chunks=2).map_blocks(model.shift, meta=np.ones(0))
        with contextlib.suppress(RuntimeError):
            assert (sk.ones(6) + shifted).to_numpy().tolist() == [4] * 6


@case("hang")
def clients_threads_are_refused_the_mesh_only_while_it_waits_for_them():
    import dask.array as da
    import distributed

    Path("model.py").write_text(MODEL)
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X, zeros = sk.ones(3), da.zeros(3)
        for use in (model.X.__add__, sk.asarray):
            begun = zeros.map_blocks(model.late, use.__name__, meta=np.ones(0)).persist()
            with pytest.raises(RuntimeError, match="uses an array on a mesh"):
                use(begun)
        assert zeros.map_blocks(model.shift, meta=np.ones(0)).compute().tolist() == [3] * 3
        assert (model.X + zeros).to_numpy().tolist() == [1] * 3


@case("promise")
def unrelated_job_of_a_client_waits_its_turn():
    import dask.array as da
    import distributed

    Path("model.py").write_text(MODEL)
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=4, **where) as client:
        model.X = sk.ones(3)
        job, obs = client.submit(model.job), da.ones(3).map_blocks(model.slow_read, meta=np.ones(0))
        assert (model.X + obs).to_numpy().tolist() == [2] * 3
        assert job.result() == 3


@known_bug
@case("hang")
def task_that_uses_the_mesh_from_a_pool_ends():
    """The task's own thread is taken for one of the script's, and waits for its turn. Only the
    task's time limit ends that."""
    import dask.array as da
    import distributed

    Path("model.py").write_text(MODEL)
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X = sk.ones(3)
        obs = da.zeros(3).map_blocks(model.in_a_pool if TRIGGER else model.shift, meta=np.ones(0))
        with contextlib.suppress(RuntimeError):
            assert (model.X + obs).to_numpy().tolist() == [4] * 3


@case("hang")
def tasks_that_use_the_mesh_under_a_lock_end():
    """One of a client's threads waits for the mesh, and the other for the lock that it holds."""
    import threading

    import dask.array as da
    import distributed

    Path("locked.py").write_text("def shift(x):\n    with LOCK: return x + float(X.sum())")
    sys.path.insert(0, os.getcwd())
    import locked

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        locked.X = sk.ones(4)
        locked.LOCK = threading.Lock() if TRIGGER else contextlib.nullcontext()
        obs = da.zeros(4, chunks=2).map_blocks(locked.shift, meta=np.ones(0))
        try:
            assert (locked.X + obs).to_numpy().tolist() == [5] * 4
        except RuntimeError as error:
            assert "uses an array on a mesh" in str(error)


@known_bug
@case("promise")
def unrelated_job_waits_while_a_graph_is_prepared():
    import threading
    import time

    import dask
    import dask.array as da
    import distributed

    Path("model.py").write_text("def job():\n    go.wait()\n    return float(X.sum())")
    sys.path.insert(0, os.getcwd())
    import model

    def slowly(graph, keys, **_):
        model.go.set()
        end = time.monotonic() + 15 * TRIGGER
        while time.monotonic() < end and not job.done():
            time.sleep(0.1)
        return graph

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=4, **where) as client:
        model.X, model.go = sk.ones(3), threading.Event()
        job = client.submit(model.job)
        with dask.config.set(array_optimize=slowly):
            assert (model.X + da.ones(3)).to_numpy().tolist() == [2] * 3
        assert job.result() == 3


if __name__ == "__main__":
    main()
