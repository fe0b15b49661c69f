"""Injecting a fault into a mesh under load, and holding it to the promise."""

import contextlib
import signal
import threading
import time

import numpy as np
import psutil
import pytest

import skerry as sk
from tests.support.processes import assert_all_end

PROMISE = 30.0


def computation(x):
    return float(sk.tanh(x * 1.5 + 1)[0, 0])


def all_to_all(x):
    return float(x.redistribute((sk.Shard(1), sk.Shard(0)))[0, 0])


def all_gather(x):
    return float(x.redistribute((sk.Replicate(), sk.Replicate()))[0, 0])


def all_reduce(x):
    return float(x.sum(0).redistribute((sk.Replicate(), sk.Replicate()))[0] + x.sum())


def reduce_scatter(x):
    return float(x.sum(0).redistribute((sk.Shard(0), sk.Replicate()))[0])


def everything(x):
    return sum(load(x) for load in LOADS)


LOADS = computation, all_to_all, all_gather, all_reduce, reduce_scatter


def processes_of(mesh):
    workers = [psutil.Process(worker.pid) for worker in mesh.workers]
    return {*workers, *(worker.parent() for worker in workers)}


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@contextlib.contextmanager
def paused(processes):
    signal_all(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(processes, signal.SIGCONT)


def operand():
    x = sk.reshape(sk.arange(500.0 * 403), (500, 403))
    return x.redistribute((sk.Shard(0), sk.Shard(1)))


def rows_that_are_slow_on(rank):
    """That rank computes for about a minute."""

    def slowly(row):
        for _ in range(1200 * int(row[0] == 1 + 4 * rank)):
            time.sleep(0.04)
            sum(range(300_000))
        return row

    rows = sk.asarray(np.arange(1.0, 17).reshape(4, 4), placements=(sk.Shard(0), sk.Shard(0)))
    return sk.apply_along_axis(slowly, 1, rows)


def strike(mesh, fault, load=everything, unreachable=()):
    """Run `load` until `fault`, which comes from another thread, ends it. Returns the message."""
    ours, struck = processes_of(mesh), []
    x = operand()
    want = load(x)
    timer = threading.Timer(0.1, lambda: (struck.append(time.monotonic()), fault()))
    timer.start()
    with pytest.raises(sk.MeshError) as caught:
        while not struck or time.monotonic() - struck[0] < PROMISE:
            assert load(x) == want
    timer.join()
    assert_all_end(ours - set(unreachable))
    assert time.monotonic() - struck[0] < PROMISE
    assert f"while running {__file__}:" in str(caught.value)
    with pytest.raises(sk.MeshError):
        x.to_numpy()
    return str(caught.value)
