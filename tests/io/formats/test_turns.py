"""NetCDF writes from several threads take turns, since HDF5 allows one thread at a time."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.io.formats.publishing import publish_steps

VALUES = np.arange(12.0).reshape(3, 4)


def write(path, mesh):
    xr.Dataset({"sst": (("y", "x"), sk.asarray(VALUES, device=mesh))}).to_netcdf(path)
    return path


def is_whole(path):
    return np.array_equal(xr.load_dataset(path).sst, VALUES)


@pytest.fixture
def held(tmp_path, monkeypatch):
    """A write that stays where xarray defines its variable, which it does without its lock."""
    prepare = xr.backends.NetCDF4DataStore.prepare_variable
    inside, go, intruders = threading.Event(), threading.Event(), []

    def prepare_slowly(*arguments, **options):
        if not inside.is_set():
            inside.set()
            assert go.wait(60)
        elif not go.is_set():
            intruders.append(threading.current_thread())
        return prepare(*arguments, **options)

    monkeypatch.setattr(xr.backends.NetCDF4DataStore, "prepare_variable", prepare_slowly)
    with sk.Mesh(1) as mesh, ThreadPoolExecutor(1) as thread:
        first = thread.submit(write, tmp_path / "first.nc", mesh)
        try:
            assert inside.wait(60)
            yield mesh, go, first
        finally:
            go.set()
        assert is_whole(first.result())
    assert not intruders, "two threads were in the library at once"


def once_waiting(monkeypatch, call):
    wait, calls = publish_steps.wait_for_claim, [call]

    def call_and_wait(seconds):
        if calls:
            calls.pop()()
        wait(seconds)

    monkeypatch.setattr(publish_steps, "wait_for_claim", call_and_wait)


def test_a_write_waits_for_another_threads(held, tmp_path, monkeypatch):
    mesh, go, _ = held
    once_waiting(monkeypatch, go.set)
    write(tmp_path / "second.nc", mesh)
    assert go.is_set(), "it did not wait"
    assert is_whole(tmp_path / "second.nc")


def test_ctrl_c_ends_the_wait_and_spares_the_other_write(held, tmp_path, monkeypatch):
    mesh, go, first = held
    once_waiting(monkeypatch, lambda: signal.default_int_handler(signal.SIGINT, None))
    with pytest.raises(KeyboardInterrupt):
        write(tmp_path / "second.nc", mesh)
    go.set()
    first.result()
    assert os.listdir(tmp_path) == ["first.nc"]
    with ThreadPoolExecutor(1) as thread:
        assert is_whole(thread.submit(write, tmp_path / "third.nc", mesh).result(60))


def test_a_dead_worker_ends_the_wait(held, tmp_path, monkeypatch):
    with sk.Mesh(1) as other:
        once_waiting(monkeypatch, lambda: os.kill(other.workers[0].pid, signal.SIGKILL))
        with pytest.raises(sk.MeshError):
            write(tmp_path / "second.nc", other)
        assert not held[2].done()


def test_a_write_waits_for_one_that_ctrl_c_has_left_running(mesh, tmp_path, monkeypatch):
    prepare, go, callers = xr.backends.NetCDF4DataStore.prepare_variable, threading.Event(), []

    def prepare_slowly(*arguments, **options):
        callers.append(go.is_set())
        if len(callers) == 1:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            assert go.wait(60)
        return prepare(*arguments, **options)

    monkeypatch.setattr(xr.backends.NetCDF4DataStore, "prepare_variable", prepare_slowly)
    monkeypatch.setattr(publish_steps, "_TO_STOP", 0)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            write(tmp_path / "first.nc", mesh)
        once_waiting(monkeypatch, go.set)
        write(tmp_path / "second.nc", mesh)
    finally:
        signal.signal(signal.SIGINT, earlier)
        go.set()
    assert callers == [False, True], "two threads were in the library at once"
    assert os.listdir(tmp_path) == ["second.nc"]
