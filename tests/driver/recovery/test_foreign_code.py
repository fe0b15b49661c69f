"""The driver leaves other people's code when it must, and that code cannot swallow the reason."""

import asyncio
import contextlib
import ctypes
import gc
import os
import signal
import subprocess
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.driver import current, foreign
from skerry.driver.recovery.replay import Replay
from skerry.system.threads import in_background
from tests.chaos.test_cancelling import cut_short
from tests.driver.recovery.test_caught_failures import Swallowing
from tests.support.probes import probes_in


def ctrl_c():
    signal.raise_signal(signal.SIGINT)


def bare(log):
    try:
        ctrl_c()
    except:  # noqa: E722
        log.append("fallback")
    finally:
        log.append("cleaned")


def nested(log):
    for _ in range(2):
        try:
            try:
                bare(log)
            except ValueError:
                raise
            except KeyboardInterrupt:
                log.append("fallback")
        except BaseException:
            log.append("fallback")


def in_a_manager(log):
    with contextlib.ExitStack() as stack, Swallowing():
        stack.callback(log.append, "cleaned")
        ctrl_c()
    log.append("fallback")


def in_a_manager_within_cleanups(log):
    with contextlib.ExitStack() as stack:
        try:
            with Swallowing():
                ctrl_c()
        finally:
            stack.callback(log.append, "cleaned")
    log.append("fallback")


def in_a_generator(log):
    def rows():
        try:
            yield bare(log)
        except BaseException:
            yield "fallback"

    log.extend(rows())


def by_returning(log):
    def load():
        try:
            ctrl_c()
        finally:
            log.append("cleaned")
            return "fallback"  # noqa: B012

    log.append(load())


def after_a_failed_cleanup(log):
    try:
        try:
            ctrl_c()
        finally:
            try:
                os.unlink("")
            except OSError:
                log.append("cleaned")
            os.unlink("")
    except Exception:
        log.append("fallback")


def raising_again(log):
    try:
        ctrl_c()
    except BaseException:
        log.append("cleaned")
        raise


@pytest.mark.parametrize(
    "function",
    [
        bare,
        nested,
        in_a_manager,
        in_a_manager_within_cleanups,
        in_a_generator,
        by_returning,
        after_a_failed_cleanup,
        raising_again,
    ],
)
def test_a_function_on_trial_cleans_up_after_ctrl_c_and_keeps_no_fallback(function):
    log, tracer = [], sys.gettrace()
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            foreign.watched(lambda: function(log), bool)
    finally:
        signal.signal(signal.SIGINT, before)
    assert log == ["cleaned"] and sys.gettrace() is tracer


def test_a_function_on_trial_on_another_thread_may_use_the_mesh_and_raise():
    def work(function):
        return sk.apply_gufunc(function, "(i)->(i)", x).to_numpy()

    with sk.Mesh(1), ThreadPoolExecutor(1) as pool:
        x = sk.ones((2, 2))
        assert (pool.submit(work, lambda rows: sk.exp(rows)).result(60) == np.exp(1)).all()
        with pytest.raises(ZeroDivisionError):
            pool.submit(work, lambda rows: 1 // 0).result(60)


@pytest.mark.parametrize("seconds_in_the_fallback", [0, 1])
def test_a_worker_whose_function_swallowed_a_failed_cleanup_runs_no_more(
    tmp_path, seconds_in_the_fallback
):
    """The cleanup makes no call, so no second signal can end the function before it has failed."""

    tmp_path = probes_in(tmp_path)

    def model(rows):
        try:
            try:
                (tmp_path / "reached").touch()
                while not (tmp_path / "open").exists():
                    time.sleep(0.01)
                table = rows
            finally:
                del table
        except NameError:
            time.sleep(seconds_in_the_fallback)
            return rows * np.nan
        return rows

    with sk.Mesh(1) as mesh:
        y = sk.apply_gufunc(model, "(i)->(i)", sk.ones((2, 2)), output_dtypes=float)
        with cut_short(tmp_path, mesh):
            float(y.sum())
        os.mkfifo(tmp_path / "open")
        with pytest.raises(RuntimeError, match="caught the cancellation"):
            float(y.sum())


class Stuck:
    """Such as an array of another library's, whose file server has gone."""

    def __init__(self, pid):
        self.pid = pid

    def wait(self, *_, **__):
        os.kill(self.pid, signal.SIGKILL)
        time.sleep(60)

    __array__ = __reduce__ = wait


@pytest.mark.measured
@pytest.mark.parametrize(
    "use",
    [
        sk.asarray,
        pytest.param(lambda stuck: sk.add(sk.ones(2), stuck), marks=pytest.mark.long),
        lambda stuck: sk.apply_gufunc(lambda x: stuck and x, "(i)->(i)", sk.ones(2)),
    ],
)
def test_an_argument_that_never_answers_does_not_hide_a_dead_worker(use):
    with sk.Mesh(1) as mesh:
        began = time.monotonic()
        with pytest.raises(sk.MeshError, match="killed"):
            use(Stuck(mesh.workers[0].pid))
        assert time.monotonic() - began < 30


def test_a_function_on_trial_on_another_thread_may_wait_and_ask_for_flags():
    def scaled(rows):
        if isinstance(own := sk.exp(np.zeros(2)), sk.Array):
            own.device.wait()
            assert own.flags.c_contiguous and np.may_share_memory(own, own[:1])
        return rows

    def work():
        totals.append(float(sk.apply_gufunc(scaled, "(i)->(i)", sk.ones((2, 2))).sum()))

    totals, mesh = [], sk.Mesh(1)
    in_background(work).join(60)
    assert totals == [4]
    mesh.close()


@pytest.mark.parametrize("way", ["a dry run", "from_array_kwargs"])
def test_a_slow_opening_for_one_mesh_does_not_get_the_error_of_another(tmp_path, monkeypatch, way):
    xr = pytest.importorskip("xarray")
    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr(tmp_path / "in")
    monkeypatch.setattr(foreign, "_FORBEARANCE", 1.0)
    load = xr.backends.ZarrStore.load
    monkeypatch.setattr(xr.backends.ZarrStore, "load", lambda own: time.sleep(4) or load(own))
    with contextlib.ExitStack() as stack:
        sound = stack.enter_context(contextlib.closing(sk.Mesh(1)))
        failed = stack.enter_context(contextlib.closing(sk.Mesh(1)))
        os.kill(failed.workers[0].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            failed.wait()
        if way == "a dry run":
            sound = stack.enter_context(sk.Mesh(1, dry_run=True, sandbox=False))
        options = {} if way == "a dry run" else {way: {"mesh": sound}}
        opened = xr.open_zarr(tmp_path / "in", chunked_array_type="skerry", **options)
        assert opened.v.data.device is sound


def test_a_dead_worker_ends_the_program_that_a_trial_waits_for_and_no_other(monkeypatch):
    def model(rows):
        ctypes.CDLL(None).system(f"kill -9 {pid}; sleep 45; true".encode())  # Python's is refused.

    monkeypatch.setattr(foreign, "_FORBEARANCE", 1.0)
    with sk.Mesh(1) as mesh, subprocess.Popen("cat", stdin=subprocess.PIPE) as other:
        pid, began = mesh.workers[0].pid, time.monotonic()
        with pytest.raises(sk.MeshError, match="killed"):
            sk.apply_gufunc(model, "(i)->(i)", sk.ones((4, 4)))
        assert time.monotonic() - began < 30 and other.poll() is None


def test_a_failure_is_not_raised_while_xarray_takes_one_of_its_locks(tmp_path, monkeypatch):
    """It would stay held, and every later use of HDF5 would hang."""
    xr = pytest.importorskip("xarray")

    def load(own):
        with both:
            time.sleep(60)

    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr(tmp_path)
    both = xr.backends.locks.CombinedLock([xr.backends.locks.SerializableLock() for _ in "ab"])
    first, second = both.locks
    monkeypatch.setattr(foreign, "_FORBEARANCE", 1.0)
    monkeypatch.setattr(xr.backends.ZarrStore, "load", load)
    with sk.Mesh(1) as mesh:
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        second.acquire()
        (timer := threading.Timer(4, second.release)).start()
        with pytest.raises(sk.MeshError, match="killed"):
            xr.open_zarr(tmp_path, chunked_array_type="skerry")
        timer.join()
    assert not (first.locked() or second.locked())


@pytest.mark.parametrize("meant", ["the only mesh", "the failed one", "another", "a dry run"])
def test_a_slow_opening_on_another_thread_gets_the_error_of_its_own_mesh_alone(
    tmp_path, monkeypatch, caplog, meant
):
    xr, sync = pytest.importorskip("xarray"), pytest.importorskip("zarr.core.sync").sync

    async def answer():
        while not is_back.is_set():
            await asyncio.sleep(0.01)

    def load_slowly(own):
        sync(answer())
        return load(own)

    def work():
        options = {"from_array_kwargs": {"mesh": failed}} if meant == "the failed one" else {}
        with sound.as_default() if is_spared else contextlib.nullcontext():
            return xr.open_zarr(tmp_path, chunked_array_type="skerry", **options).v.data.device

    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr(tmp_path)
    load, is_back = xr.backends.ZarrStore.load, threading.Event()
    is_spared = meant in ("another", "a dry run")
    monkeypatch.setattr(xr.backends.ZarrStore, "load", load_slowly)
    monkeypatch.setattr(foreign, "_FORBEARANCE", 0.5)
    monkeypatch.setattr(current, "_open", {})  # Other tests share meshes, which stay open.
    with contextlib.ExitStack() as stack:
        if meant != "the only mesh":
            sound = sk.Mesh(1, dry_run=meant == "a dry run", sandbox=False)
            stack.callback(sound.close)
        failed, pool = stack.enter_context(sk.Mesh(1)), stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_back.set)
        os.kill(failed.workers[0].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            failed.wait()
        opening = pool.submit(work)
        if is_spared:
            time.sleep(2)
            is_back.set()
            assert opening.result(60) is sound
        else:
            with pytest.raises(sk.MeshError, match="killed"):
                opening.result(60)
    sync(asyncio.sleep(0.1))
    assert "unexpected state" not in caplog.text


@pytest.mark.parametrize("opener", ["open_dataset", "open_mfdataset", "open_datatree"])
def test_a_hung_netcdf_opening_on_another_thread_is_left_and_goes_no_further(
    tmp_path, monkeypatch, opener
):
    """A newer mesh is open too, so only that thread can tell which one is meant."""
    xr = pytest.importorskip("xarray")

    def hang(*arguments, **options):
        threads.append(threading.current_thread())
        os.kill(failed.workers[0].pid, signal.SIGKILL)
        is_back.wait()
        return real(*arguments, **options)

    def work():
        with failed.as_default():
            getattr(xr, opener)(tmp_path / "in.nc", chunks={}, chunked_array_type="skerry")

    xr.Dataset({"v": ("x", np.ones(3))}).to_netcdf(tmp_path / "in.nc")
    real, is_back, threads = xr.backends.NetCDF4DataStore.open, threading.Event(), []
    monkeypatch.setattr(xr.backends.NetCDF4DataStore, "open", hang)
    monkeypatch.setattr(xr.backends.NetCDF4DataStore, "get_variables", described := mock.Mock())
    with sk.Mesh(1) as failed, sk.Mesh(1), ThreadPoolExecutor() as pool:
        try:
            with pytest.raises(sk.MeshError, match="killed"):
                pool.submit(work).result(60)
            failed.recover()
        finally:
            is_back.set()
        threads[0].join(60)
    assert not (threads[0].is_alive() or described.called)


def test_an_opening_on_another_thread_may_need_a_lock_that_it_holds(tmp_path, mesh):
    xr = pytest.importorskip("xarray")

    def work():
        with (lock := threading.RLock()), mesh.as_default():
            data = xr.open_dataset(path, chunks={}, chunked_array_type="skerry", lock=lock)
        opened.append(data.x.values.tolist())
        data.close()

    xr.Dataset({"v": ("x", np.ones(2))}, {"x": [3, 4]}).to_netcdf(path := tmp_path / "in.nc")
    opened = []
    in_background(work).join(60)
    assert opened == [[3, 4]]


def test_looking_at_the_threads_keeps_no_array_alive():
    """Or whether a job fits its memory would depend on when the garbage collector runs."""
    program = mock.Mock(raise_if_failed=mock.Mock(side_effect=sk.MeshError))
    poll = foreign.Interrupter(program).watch

    def hold_and_look():
        held = np.zeros(1)
        in_background(poll).join()
        return weakref.ref(held)

    gc.disable()
    try:
        assert hold_and_look()() is None
    finally:
        gc.enable()


COLLECTING = """
import gc, threading
from skerry.system.threads import current_frames
def look(depth): return look(depth - 1) if depth else len(current_frames())
for k in range(2000):
    gc.collect(0); gc.disable()
    cycle = [threading.local()]; cycle.append(cycle); del cycle
    gc.set_threshold(1 + k % 20); gc.enable()
    assert look(5) and gc.isenabled()
"""


def test_looking_at_the_threads_ends_though_a_collection_is_due():
    subprocess.run([sys.executable, "-c", COLLECTING], check=True, timeout=120)


def test_nothing_looks_at_the_stack_of_a_replay(monkeypatch):
    """Even a short look could keep a value from being freed in time."""
    run, watch, replaying, lookers = Replay.run, foreign.Interrupter.watch, [], []

    def noting(lookout):
        lookers.extend([lookout] * len(replaying))
        watch(lookout)

    def slowly(*arguments):
        time.sleep(0.5)  # for a look that has already begun
        replaying.append(True)
        time.sleep(1)
        run(*arguments)
        replaying.clear()

    monkeypatch.setattr(Replay, "run", slowly)
    monkeypatch.setattr(foreign.Interrupter, "watch", noting)  # before the mesh can bind it
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.arange(9.0).persist()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(x.sum()) == 36 and mesh.recoveries == 1
    assert mesh._interrupter not in lookers  # Other tests' meshes may be open, and have their own.


def test_opening_a_file_keeps_none_of_the_callers_arrays_alive(tmp_path):
    xr = pytest.importorskip("xarray")
    xr.Dataset({"sst": ("time", np.ones(4))}).to_netcdf(tmp_path / "sst.nc")

    def hold_and_open():
        held = np.zeros(1)
        xr.open_dataset(tmp_path / "sst.nc", chunks={}, chunked_array_type="skerry").close()
        return weakref.ref(held)

    with sk.Mesh(2):
        hold_and_open()  # An import that fails may keep its callers' frames.
        gc.disable()
        try:
            assert hold_and_open()() is None
        finally:
            gc.enable()
