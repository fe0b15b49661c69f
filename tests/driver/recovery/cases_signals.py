"""Ctrl-C and failures that come while the driver or a user's function is busy."""

import contextlib
import ctypes
import faulthandler
import importlib
import itertools
import os
import signal
import sys
import threading
import time
from concurrent.futures import CancelledError
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.driver.program import lineage
from skerry.driver.recovery import copies
from tests.chaos.test_cancelling import DATA, cut_short, gated
from tests.driver.recovery.cases_hangs import (
    by_rows,
    ends_on_a_thread,
    has_just_locked,
    kill_a_worker,
    once_there_is,
    shared_store,
    signal_at,
    within,
)
from tests.support.cases import case, known_bug, main
from tests.support.probes import go_among_probes, probes_in


def sweep(work, stride=1):
    """Interrupt it wherever it has just taken a lock. It must then run to its end."""
    work()
    for skip in itertools.count(0, stride):
        with contextlib.suppress(KeyboardInterrupt), signal_at(has_just_locked, skip) as struck:
            work()
        with within(60, f"it hung, after Ctrl-C in {struck}"):
            work()
        if not struck:
            return


@case("hang", seconds=240)
def ctrl_c_in_open_zarr_hangs_nothing_later():
    zarr.create_array("in.zarr", data=np.ones(5))
    with sk.Mesh(1):
        sweep(lambda: sk.open_zarr("in.zarr"))


@case("hang", seconds=240)
def ctrl_c_in_a_load_hangs_nothing_later():
    with sk.Mesh(1, store=shared_store()):
        sk.save(sk.ones(5), "x")
        sweep(lambda: sk.load("x").to_numpy())


@case("hang", seconds=240)
def ctrl_c_in_to_zarr_hangs_nothing_later():
    with sk.Mesh(1):
        x, names = sk.ones(5), itertools.count()
        sweep(lambda: sk.to_zarr(x, f"{next(names)}.zarr"))


@case("hang", seconds=240)
def ctrl_c_in_xarrays_to_zarr_hangs_nothing_later():
    with sk.Mesh(1):
        data, names = xr.Dataset({"v": ("x", sk.ones(5))}), itertools.count()
        sweep(lambda: data.to_zarr(f"{next(names)}.zarr", consolidated=False), stride=3)


@case("wrong", seconds=90)
def caught_cancellation_stays_in_a_modules_cache():
    """A failure never becomes a value, whatever the user's code catches.

    A package loads its weights once, and falls back on NaN under a bare `except:`. The load is
    cancelled. The package lives on in the worker, and its cache must not give NaN to the next call.
    """
    go_among_probes()
    flag = Path("has-begun").absolute()

    def scale(rows):
        cache = vars(sys.modules["math"])  # as any installed package's would be
        if "weight" not in cache:
            try:
                if not flag.exists():
                    flag.touch()
                    time.sleep(10)
                cache["weight"] = 2.0
            except BaseException:
                cache["weight"] = np.nan
        return rows * cache["weight"]

    with sk.Mesh(1) as mesh:
        y = by_rows(scale, sk.ones((2, 2)))
        once_there_is(flag, mesh.cancel)
        with contextlib.suppress(CancelledError):
            float(y.sum())
        assert float(y.sum()) == 8


@case("wrong", seconds=90)
def trial_that_was_broken_into_leaves_a_fallback_in_the_scripts_cache():
    """Nor may a cache in the script's own process, where a function is tried to learn its dtype.

    A worker dies during a long load, and the function would catch the driver's breaking in.
    """
    cache = {}

    def scale(rows):
        if not cache:
            try:
                if doomed:
                    os.kill(doomed.pop(), signal.SIGKILL)
                    time.sleep(20)
                cache["weight"] = 2.0
            except BaseException:
                cache["weight"] = np.nan
        return rows * cache["weight"]

    with sk.Mesh(1) as mesh:
        doomed, x = [mesh.workers[0].pid], sk.ones((2, 2))
        with contextlib.suppress(sk.MeshError):
            sk.apply_gufunc(scale, "(i)->(i)", x)
        doomed.clear()  # The trial had a copy.
        mesh.recover()
        total = float(sk.apply_gufunc(scale, "(i)->(i)", x).sum())
        assert total == 8, f"no error, and the sum is {total}"


@case("hang", seconds=90, measured=True)
def trial_of_map_blocks_hides_a_dead_worker():
    """`map_blocks` tries its function before any operation has begun, and watches the mesh too."""

    def slowly(block):
        os.kill(pid, signal.SIGKILL)
        time.sleep(60)

    with sk.Mesh(1) as mesh, within(31, "no error 30 s after the worker was killed"):
        pid = mesh.workers[0].pid
        with contextlib.suppress(sk.MeshError):
            sk.map_blocks(slowly, sk.ones((4, 4)))


@case("hang", seconds=90, measured=True)
def trial_of_xarrays_map_blocks_hides_a_dead_worker():
    """xarray's `map_blocks` tries its function on empty arrays, and watches the mesh meanwhile."""

    def slowly(block):
        os.kill(pid, signal.SIGKILL)
        time.sleep(60)

    with sk.Mesh(1) as mesh, within(31, "no error 30 s after the worker was killed"):
        pid = mesh.workers[0].pid
        with contextlib.suppress(sk.MeshError):
            xr.map_blocks(slowly, xr.DataArray(sk.ones((4, 4))))


@case("hang", seconds=90, measured=True)
def xarrays_own_open_of_a_hung_file_hides_a_dead_worker():
    """A crash raises within 30 s, though xarray is waiting for a file that does not answer."""
    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr("in.zarr")
    os.unlink(stuck := "in.zarr/zarr.json")
    os.mkfifo(stuck)
    with sk.Mesh(1) as mesh:
        threading.Timer(1, kill_a_worker, [mesh]).start()
        try:
            with within(31, "no error 30 s after the worker was killed"):
                with contextlib.suppress(sk.MeshError, OSError):
                    xr.open_zarr("in.zarr", chunked_array_type="skerry")
        finally:  # Its reader must be let go, or the process could not end.
            with contextlib.suppress(OSError):
                os.close(os.open(stuck, os.O_WRONLY | os.O_NONBLOCK))


@case("hang", seconds=90, measured=True, long=True)
def xarrays_own_open_on_another_thread_hides_a_dead_worker():
    """A crash raises within 30 s, though xarray is opening a hung Zarr store on another thread."""

    def work():
        with contextlib.suppress(sk.MeshError, OSError, ValueError):
            xr.open_zarr("in.zarr", chunked_array_type="skerry")

    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr("in.zarr")
    os.unlink(stuck := "in.zarr/zarr.json")
    os.mkfifo(stuck)
    with sk.Mesh(1) as mesh:
        kill_a_worker(mesh)
        has_ended = ends_on_a_thread(31, work)
        pipe = os.open(stuck, os.O_RDWR)  # Its reader must be let go, or the process could not end.
        os.unlink(stuck)
        os.close(pipe)
        assert has_ended, "no error 30 s after the worker was killed"


@case("hang", seconds=90, measured=True, long=True)
def xarrays_own_open_of_netcdf_on_another_thread_hides_a_dead_worker():
    """A crash raises within 30 s, though that thread is in a system call that nothing can end."""

    def work():
        with contextlib.suppress(sk.MeshError, OSError, ValueError):
            xr.open_dataset("in.nc", chunks={}, chunked_array_type="skerry")

    os.mkfifo("in.nc")
    with sk.Mesh(1) as mesh:
        kill_a_worker(mesh)
        assert ends_on_a_thread(31, work), "no error 30 s after the worker was killed"


@case("hang", seconds=90, measured=True, long=True)
def trial_on_another_thread_hides_a_dead_worker():
    """A crash raises within 30 s, though a slow function is being tried on another thread."""

    def slowly(rows):
        os.kill(pid, signal.SIGKILL)
        time.sleep(60)

    def work():
        with contextlib.suppress(sk.MeshError):
            sk.apply_gufunc(slowly, "(i)->(i)", x)

    with sk.Mesh(1) as mesh:
        pid, x = mesh.workers[0].pid, sk.ones((4, 4))
        assert ends_on_a_thread(31, work), "no error 30 s after the worker was killed"


@known_bug
@case("hang", seconds=90, measured=True, long=True)
def trial_in_one_long_call_to_c_hides_a_dead_worker():
    """Cause: Python runs no handler until the call returns, and it may hold the interpreter's lock.

    Fix: make every trial in a process of its own.
    """

    def slowly(rows):
        os.kill(pid, signal.SIGKILL)
        libc, mutex = ctypes.PyDLL(None), ctypes.create_string_buffer(64)
        libc.pthread_mutex_lock(mutex)
        libc.pthread_mutex_timedlock(mutex, (ctypes.c_long * 2)(int(time.time()) + 35))
        return rows

    with sk.Mesh(1) as mesh:
        pid, began = mesh.workers[0].pid, time.monotonic()
        with contextlib.suppress(sk.MeshError):
            sk.apply_gufunc(slowly, "(i)->(i)", sk.ones((4, 4)))
        assert time.monotonic() - began < 31, "no error 30 s after the worker was killed"


@case("hang", seconds=90)
def stated_dtype_spares_the_script_a_long_call_to_c():
    """Python runs no handler until such a call returns, so no error could reach the script."""

    def for_ever(rows):
        libc, mutex = ctypes.PyDLL(None), ctypes.create_string_buffer(64)
        libc.pthread_mutex_lock(mutex)
        libc.pthread_mutex_lock(mutex)

    with sk.Mesh(1) as mesh, pytest.raises(sk.MeshError):
        y = sk.apply_gufunc(for_ever, "(i)->(i)", sk.ones((4, 4)), output_dtypes=float)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        y.to_numpy()


@case("hang", seconds=90, measured=True, long=True)
def trial_in_compiled_code_hides_a_dead_worker():
    """A crash raises within 30 s, though a function on trial is in a call that ignores signals."""

    def slowly(rows):
        ctypes.CDLL(None).system(f"kill -9 {pid}; sleep 40".encode())

    with sk.Mesh(1) as mesh:
        pid, began = mesh.workers[0].pid, time.monotonic()
        with contextlib.suppress(sk.MeshError):
            sk.apply_gufunc(slowly, "(i)->(i)", sk.ones((4, 4)))
        assert time.monotonic() - began < 31, "no error 30 s after the worker was killed"


@case("promise", seconds=90)
def ctrl_c_with_no_store_loses_an_array_whose_lineage_was_dropped():
    """An array that was cut short is computed when it is next needed, even late in a long job."""
    go_among_probes()
    lineage.MOST_NODES = 200
    with sk.Mesh(2):
        x = sk.asarray(np.tile(DATA, (8, 1)) * (np.arange(3200) > 0)[:, None])
        for _ in range(600):
            x = x * 1.0
            total = float(x.sum())
        x = gated(x, folder := Path.cwd())
        with cut_short(folder):
            float(x.sum())
        os.mkfifo(folder / "open")
        assert float(x.sum()) == total + x.size


@case("promise", seconds=90)
def cleanup_that_fails_after_ctrl_c_leaves_the_workers_usable():
    """Work that was cut short runs again, though the function's `finally` raised as it was left."""
    go_among_probes()
    folder = Path.cwd()

    def model(rows):
        try:
            (folder / "reached").touch()
            while not (folder / "open").exists():
                time.sleep(0.01)
            (folder / "scratch").touch()
            return rows + 1
        finally:
            (folder / "scratch").unlink()

    with sk.Mesh(1):
        y = sk.apply_gufunc(model, "(i)->(i)", sk.ones((2, 2)), output_dtypes=float)
        with cut_short(folder):
            float(y.sum())
        os.mkfifo(folder / "open")
        assert float(y.sum()) == 8


@case("promise", seconds=90)
def ctrl_c_loses_an_asarray_that_the_driver_has_no_room_to_copy():
    """Workers usually free an operand as its last reader begins. This one has no other copy."""
    go_among_probes()
    lineage.MOST_BYTES, copies.MOST_ON_DISK = 2**20, 0
    with sk.Mesh(2):
        x = sk.asarray(data := np.tile(DATA, (8, 1)) * (np.arange(3200) > 0)[:, None])
        x = gated(x, folder := Path.cwd())
        with cut_short(folder):
            float(x.sum())
        os.mkfifo(folder / "open")
        assert np.array_equal(x.to_numpy(), data + 1)


@case("promise", seconds=60, measured=True)
def short_timeout_of_local_map_is_reported_in_time_on_a_mesh_that_recovers():
    """A rank that is at work is late, so the mesh need not take 6 s to rule out a cut link."""

    def late(comm):
        while comm.rank:
            pass
        return comm.all_reduce(np.ones(()))

    with sk.Mesh(2, machines=2, on_failure="recover"):
        began = time.monotonic()
        with contextlib.suppress(sk.MeshError):
            float(sk.local_map(late, placements=(sk.Replicate(),), timeout=0.5))
        assert time.monotonic() - began < 4


@case("promise", seconds=60)
def handler_that_a_c_library_has_put_in_front_of_the_scripts_stays():
    heard = []
    signal.signal(signal.SIGUSR1, lambda *_: heard.append(True))
    with open("stacks", "w") as stacks, sk.Mesh(1):
        faulthandler.register(signal.SIGUSR1, stacks, chain=True)
        assert float(sk.ones(3).sum()) == 3
        signal.raise_signal(signal.SIGUSR1)
        assert heard and "most recent call first" in Path("stacks").read_text()


def ctrl_c_stops_a_function_that_does(wait):
    """`wait` is given a file to make when it has begun, and never returns."""
    folder = probes_in()

    def function(block):
        if block[0, 0] == 0:
            wait(folder / "reached")
        return block

    with sk.Mesh(1) as mesh:
        x = sk.apply_gufunc(function, "(i)->(i)", sk.asarray(DATA), output_dtypes=float)
        before = mesh.workers[0].pid
        with cut_short(folder):
            float(x.sum())
        assert float(sk.ones(3).sum()) == 3
        assert mesh.workers[0].pid == before, (
            "the function did not stop, so its worker was replaced"
        )


@known_bug
@case("promise", seconds=90)
def ctrl_c_stops_a_function_that_waits_to_enter_a_with_block():
    """P15. Cause: nothing is raised in the frame of an `__enter__`, lest a lock be left held."""

    def wait(reached):
        class Turn:
            def __enter__(self):
                os.close(os.open(reached, os.O_CREAT))  # which, unlike `touch`, adds no frame
                while True:
                    time.sleep(0.01)

            def __exit__(self, *_):
                pass

        with Turn():
            pass

    ctrl_c_stops_a_function_that_does(wait)


@known_bug
@case("promise", seconds=90)
def ctrl_c_stops_a_function_that_waits_to_leave_a_with_block():
    """P15. Cause: the same, in an `__exit__`."""

    def wait(reached):
        class Turn(contextlib.AbstractContextManager):
            def __exit__(self, *_):
                reached.touch()
                while True:
                    time.sleep(0.01)

        with Turn():
            pass

    ctrl_c_stops_a_function_that_does(wait)


def keeps_trying(load):
    def wait(reached):
        class SlowFileSystem:
            """Without it, a signal would now and then land between two tries."""

            def find_spec(self, name, *_):
                if name == "not_installed":
                    reached.touch()
                    time.sleep(3)

        sys.meta_path.append(SlowFileSystem())
        while True:
            try:
                load("not_installed")
            except ImportError:
                continue

    return wait


@case("promise", seconds=90)
def ctrl_c_stops_a_function_that_keeps_trying_an_import_statement():
    """P15."""
    ctrl_c_stops_a_function_that_does(keeps_trying(lambda name: __import__(name)))


@case("promise", seconds=90)
def ctrl_c_stops_a_function_that_keeps_trying_an_import():
    """P15. Cause: nothing is raised within an import, and no signal lands between two of them."""
    ctrl_c_stops_a_function_that_does(keeps_trying(importlib.import_module))


if __name__ == "__main__":
    main()
