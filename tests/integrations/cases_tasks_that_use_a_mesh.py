"""Dask's tasks use the mesh that is waiting for them."""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main

MODEL = """
import threading, time
from concurrent.futures import ThreadPoolExecutor
def in_a_pool(block):
    return ThreadPoolExecutor(1).submit(shift, block).result(timeout=15)
def shift(block):
    X.mesh.wait()
    return block + float(X.sum())
is_wanted = threading.Event()
def late(block, name):
    is_wanted.wait()
    time.sleep(1)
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


@case("promise")
def dask_array_that_holds_a_scalar_of_ours_can_be_moved():
    """reading.md: a Dask array is read at once."""
    import dask.array as da

    with sk.Mesh(1):
        mean = sk.arange(6.0).mean()
        made = da.zeros(6, chunks=2).map_blocks(np.add, mean if TRIGGER else 2.5, dtype=float)
        assert sk.asarray(made).to_numpy().tolist() == [2.5] * 6


@case("hang", seconds=60, long=True)
def operand_whose_task_uses_the_mesh_ends_under_a_client_of_threads():
    """The client's threads are in this process, but lack the caller's context."""
    import dask.array as da
    import distributed

    Path("model.py").write_text("def shift(block):\n    return block + float(X.sum())")
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X = (sk if TRIGGER else np).ones(3)
        shifted = da.zeros(6, chunks=2).map_blocks(model.shift, meta=np.ones(0))
        assert (sk.ones(6) + shifted).to_numpy().tolist() == [4] * 6


@case("hang")
def clients_threads_may_use_the_mesh_that_waits_for_them():
    import dask.array as da
    import distributed

    Path("model.py").write_text(MODEL)
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X, zeros = sk.ones(3), da.zeros(3)
        for use, wanted in (model.X.__add__, 4), (sk.asarray, 3):
            model.is_wanted.clear()
            begun = zeros.map_blocks(model.late, use.__name__, meta=np.ones(0)).persist()
            model.is_wanted.set()
            assert use(begun).to_numpy().tolist() == [wanted] * 3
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


@case("hang")
def task_that_uses_the_mesh_from_a_pool_ends():
    """The task's own thread cannot be told from one of the script's."""
    import dask.array as da
    import distributed

    Path("model.py").write_text(MODEL)
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X = sk.ones(3)
        obs = da.zeros(3).map_blocks(model.in_a_pool if TRIGGER else model.shift, meta=np.ones(0))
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
        assert (locked.X + obs).to_numpy().tolist() == [5] * 4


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
        while time.monotonic() < end and not model.future.done():
            time.sleep(0.1)
        return graph

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=4, **where) as client:
        model.X, model.go = sk.ones(3), threading.Event()
        model.future = client.submit(model.job)  # `slowly` is pickled, and cannot hold it.
        with dask.config.set(array_optimize=slowly):
            assert (model.X + da.ones(3)).to_numpy().tolist() == [2] * 3
        assert model.future.result() == 3


if __name__ == "__main__":
    main()
