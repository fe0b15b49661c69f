"""The driver never waits for ever, and leaves nothing running."""

import contextlib
import errno
import os
import queue
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import psutil
import pytest
import zarr

import skerry as sk
from skerry.api import handle
from skerry.driver.data import saving
from skerry.io.formats.reading import reader_process, timeouts
from skerry.net import connections
from skerry.system.watchdog import comes_true
from tests.support.processes import runs
from tests.support.stores import begun


@contextlib.contextmanager
def silent(path):
    """A named pipe stands in for a file on a stuck server."""
    os.mkfifo(path)
    try:
        yield path
    finally:  # Its reader must be let go, or the process could not end.
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK))


@pytest.mark.measured
def test_a_silent_zarr_array_is_given_up(tmp_path, monkeypatch):
    monkeypatch.setattr(timeouts, "PATIENCE", 3)
    zarr.create_array(tmp_path / "z", data=np.ones(3))
    (tmp_path / "z/zarr.json").unlink()
    with sk.Mesh(1), silent(tmp_path / "z/zarr.json"):
        with pytest.raises(sk.StoreError, match="has not answered"):
            sk.open_zarr(tmp_path / "z")
        assert float(sk.ones(3).sum()) == 3


@pytest.mark.measured
def test_a_silent_netcdf_file_is_given_up_and_does_not_hold_up_the_next(tmp_path, monkeypatch):
    netcdf = pytest.importorskip("netCDF4")
    with netcdf.Dataset(tmp_path / "good.nc", "w") as file:
        file.createDimension("x", 3)
        file.createVariable("v", "f8", ["x"])[:] = 1
    with sk.Mesh(1), silent(tmp_path / "stuck.nc") as stuck:
        with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="not answered"):
            patch.setattr(timeouts, "PATIENCE", 3)
            sk.open_netcdf(stuck, "v")
        assert float(sk.open_netcdf(tmp_path / "good.nc", "v").sum()) == 3


@pytest.mark.measured
@pytest.mark.parametrize("caught", [Exception, BaseException])
def test_a_long_trial_of_a_function_does_not_hide_a_dead_worker(caught):
    def fit(rows):
        os.kill(pid, signal.SIGKILL)
        with contextlib.suppress(caught):
            time.sleep(40)
        return rows

    with sk.Mesh(1) as mesh:
        pid, x, began = mesh.workers[0].pid, sk.ones((2, 2)), time.monotonic()
        with pytest.raises(sk.MeshError, match="killed"):
            sk.apply_gufunc(fit, "(i)->(i)", x)
        assert time.monotonic() - began < 30


@pytest.mark.parametrize("agent_is_killed", [False, True])
def test_what_a_function_started_ends_with_the_mesh(agent_is_killed):
    def start(comm):
        model = subprocess.Popen(["sleep", "120"], start_new_session=not agent_is_killed)
        return np.array([model.pid])

    def has_ended():
        return not runs(model)

    with sk.Mesh(1) as mesh:
        model = psutil.Process(int(sk.local_map(start, placements=(sk.Shard(0),))[0]))
        if agent_is_killed:
            psutil.Process(mesh.workers[0].pid).parent().kill()
    try:
        assert comes_true(has_ended, within=30)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            model.kill()


@pytest.mark.measured
def test_a_slow_file_that_keeps_answering_is_not_given_up(monkeypatch):
    """Each of its reads takes the sandbox far less than one of the kernel's ticks."""
    reader_process.call(exec, "")
    monkeypatch.setattr(timeouts, "PATIENCE", 3)
    reads = "import time\nfor _ in range(14): time.sleep(0.5)"
    timeouts.unless_silent("slow.nc", lambda: reader_process.call(exec, reads), bool)


@pytest.mark.measured
def test_a_file_is_not_given_up_while_its_reader_waits_for_a_core(monkeypatch):
    """Such a process is ready to run, and its clock stands still."""
    reader_process.call(exec, "")
    monkeypatch.setattr(reader_process, "work_done", lambda: 0)
    monkeypatch.setattr(timeouts, "PATIENCE", 1.5)
    spin = "from time import monotonic as now\nend = now() + 4\nwhile now() < end: pass"
    timeouts.unless_silent("slow.nc", lambda: reader_process.call(exec, spin, {}), bool)


def test_a_worker_whose_prints_nobody_reads_for_a_while_is_not_lost():
    script = """if True:
        import sys, skerry as sk
        with sk.Mesh(1, deadline=2):
            print("ready", flush=True)
            sk.local_map(lambda comm: print("x" * 2**20) and None, placements=(sk.Shard(0),))
    """
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as driver:
        driver.stdout.readline()
        time.sleep(10)
        _, printed = driver.communicate(timeout=120)
    assert driver.returncode == 0 and printed.count(b"x") == 2**20, printed[-500:]


@pytest.mark.measured
def test_asking_a_silent_store_for_room_does_not_hide_a_dead_worker(tmp_path):
    with sk.Mesh(2, machines=2, store=begun(tmp_path)) as mesh:
        sk.save(sk.ones(3), "x")
        disks = [x for x in psutil.Process().children() if "store.disks" in " ".join(x.cmdline())]
        psutil.Process(mesh.workers[0].pid).kill()
        try:
            for disk in disks:
                disk.suspend()
            with pytest.raises(sk.MeshError, match="killed"):
                saving.has_room(mesh._program, 1)
        finally:
            for disk in disks:
                disk.resume()


def test_a_view_has_its_flags_while_the_meshs_thread_makes_a_root_of_it(monkeypatch):
    def slowly(*arguments):
        monkeypatch.undo()
        roots.clear()
        time.sleep(1)
        return stand_in(*arguments)

    with sk.Mesh(1):
        roots, stand_in = [sk.ones((4, 6))], handle._stand_in
        view = roots[0][:, ::2]
        float(view.sum())
        monkeypatch.setattr(handle, "_stand_in", slowly)
        assert not view.flags.c_contiguous


def test_an_address_that_has_gone_is_not_reported_as_a_lack_of_ports():
    with pytest.raises(OSError) as raised:
        connections.listen("192.0.2.1", range(20000, 20010))
    assert raised.value.errno == errno.EADDRNOTAVAIL


def test_an_opening_that_was_given_up_cannot_take_the_reader_later():
    """If its file hung again there, every later opening would wait behind it."""

    def opening():
        is_left.wait()
        try:
            outcome.put(reader_process.call(abs, -1))
        except RuntimeError as error:
            outcome.put(str(error))

    is_left, outcome = threading.Event(), queue.SimpleQueue()
    (thread := threading.Thread(target=opening)).start()
    reader_process.give_up([thread])
    is_left.set()
    assert outcome.get(timeout=120) == "it has been given up"
    assert reader_process.call(abs, -2) == 2
