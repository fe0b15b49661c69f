"""Failures that are noticed late, signals, cancelling and recovery.

Some cases put a real signal at an exact moment, with `signal_at`. They use only the moments at
which Python 3.11 itself runs handlers: as a function begins, and just after a call into C.
"""

import contextlib
import ctypes
import glob
import itertools
import logging
import mmap
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import CancelledError
from pathlib import Path

import numpy as np
import psutil
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import Skipped, case, main, own_network
from tests.support.probes import go_among_probes, probes_in
from tests.support.processes import runs
from tests.support.stores import begun

ROWS = (sk.Shard(0),)
PROMISE = 30


def shared_store():
    return begun(Path("store").absolute().as_uri())


def by_rows(function, x):
    return sk.apply_gufunc(function, "(i)->(i)", x, output_dtypes=float)


def spin(seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


def ctrl_c_after(seconds):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Timer(seconds, os.kill, [os.getpid(), signal.SIGINT]).start()


def kill_a_worker(mesh):
    psutil.Process(mesh.workers[0].pid).kill()


def once_there_is(path, act):
    """The path may have wildcards."""

    def watch():
        while not glob.glob(str(path), recursive=True, include_hidden=True):
            time.sleep(0.01)
        time.sleep(0.2)
        act()

    threading.Thread(target=watch, daemon=True).start()


@contextlib.contextmanager
def one_machine():
    """A real `skerry node`. It gives the address, and a way to signal all of its processes."""
    own_network()
    os.environ["HOME"] = os.getcwd()
    command = [sys.executable, "-m", "skerry", "up", "--machines", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:

        def signal_all(number):
            """Children go first, so that no agent wakes to find its worker still stopped."""
            for process in psutil.Process(up.pid).children(recursive=True)[::-1]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)

        try:
            yield next(line for line in up.stdout if "Ready" in line).split('"')[1], signal_all
        finally:
            signal_all(signal.SIGCONT)
            up.terminate()


class Late(BaseException):
    pass


@contextlib.contextmanager
def within(seconds, complaint):
    def ring(*_):
        raise Late(complaint)

    signal.signal(signal.SIGALRM, ring)
    signal.alarm(seconds)
    try:
        yield
    finally:
        signal.alarm(0)


def ends_on_a_thread(seconds, work):
    (thread := threading.Thread(target=work, daemon=True)).start()
    thread.join(seconds)
    return not thread.is_alive()


@contextlib.contextmanager
def signal_at(is_moment, skip=0, number=signal.SIGINT):
    """Signal this thread at one of the moments that `is_moment(frame, event)` accepts.

    It yields a list, which is not empty if there was such a moment.
    """
    count, struck = itertools.count(), []

    def watch(frame, event, _):
        if event in ("call", "c_return") and is_moment(frame, event) and next(count) == skip:
            sys.setprofile(None)
            struck.append(f"{frame.f_code.co_qualname} in {Path(frame.f_code.co_filename).name}")
            signal.raise_signal(number)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    sys.setprofile(watch)
    try:
        yield struck
    finally:
        sys.setprofile(None)


def has_just_locked(frame, event):
    """Python code in the standard library has taken a lock, and has yet to return to its `with`."""
    name = frame.f_code.co_qualname
    return event == "c_return" and name in ("Condition.__enter__", "_AcquireFutures.__enter__")


# Lost data


@case("lost", seconds=180)
def machine_that_wakes_writes_over_a_finished_file():
    """The chunks that a paused worker had in hand do not land in a later array when it wakes."""
    how = {"chunks": (100, 1000), "compressors": zarr.codecs.ZstdCodec(level=15)}
    with one_machine() as (address, signal_all):
        with contextlib.suppress(sk.MeshError), sk.Mesh((1,), cluster=address, deadline=4):
            once_there_is(Path("out.zarr/**/c/0/0"), lambda: signal_all(signal.SIGSTOP))
            sk.to_zarr(sk.random.default_rng(0).integers(0, 999, (40_000, 1000)), "out.zarr", **how)
        with sk.Mesh((1,)):
            sk.to_zarr(sk.full((40_000, 1000), -1), "out.zarr", overwrite=True, **how)
        assert (zarr.open("out.zarr")[...] == -1).all()
        signal_all(signal.SIGCONT)
        time.sleep(6)
        changed = (zarr.open("out.zarr")[...] != -1).sum()
        assert not changed, f"{changed} elements changed after the write had returned"


# Wrong values


@case("wrong", seconds=60)
def sigterm_to_a_worker_becomes_a_wrong_value():
    """A worker that gets SIGTERM fails the mesh, though its function falls back on NaN for any
    `Exception`."""
    has_begun = probes_in() / "has-begun"

    def fit(row):
        try:
            if row[0] == 1500:
                has_begun.touch()
                spin(3)
            return row + 1
        except Exception:
            return row * np.nan

    with sk.Mesh((2,)) as mesh:
        worker = psutil.Process(mesh.workers[0].pid)
        x = sk.arange(6000.0).reshape(600, 10).redistribute(ROWS)
        once_there_is(has_begun, worker.terminate)
        with contextlib.suppress(sk.MeshError):
            y = sk.apply_gufunc(fit, "(i)->(i)", x, output_dtypes=float, vectorize=True).to_numpy()
            assert not np.isnan(y).any(), f"no error, and {np.isnan(y).sum()} elements are NaN"


def fit_into_a_file(row_that_is_slow, caught, harm):
    """Stream a function that falls back on NaN into an existing array, and `harm` it at one row."""
    has_begun = probes_in() / "has-begun"
    source = np.arange(8000.0)[:, None] + np.arange(2000) / 2048
    zarr.create_array("in.zarr", data=source, chunks=(100, 2000))
    old = xr.Dataset({"fit": (("t", "x"), np.zeros(source.shape))})
    old.to_zarr("out.zarr", encoding={"fit": {"chunks": (100, 2000)}}, consolidated=False)

    def fit(row):
        try:
            if row[0] == row_that_is_slow:
                has_begun.touch()
                spin(8)
            return row + 1
        except caught:
            return row * np.nan

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh((2,), memory_limit="32 MiB") as mesh:
        x = sk.open_zarr("in.zarr", placements=ROWS)
        y = sk.apply_gufunc(fit, "(i)->(i)", x, output_dtypes=float, vectorize=True)
        once_there_is(has_begun, lambda: harm(mesh))
        with contextlib.suppress(sk.MeshError, KeyboardInterrupt):
            xr.Dataset({"fit": (("t", "x"), y)}).to_zarr("out.zarr", mode="r+", consolidated=False)
    left = zarr.open("out.zarr")["fit"][...]
    wrong = (left != 0) & (left != source + 1)
    assert not wrong.any(), f"{wrong.sum()} elements of the file are neither old nor right"


@case("wrong", seconds=90)
def crash_elsewhere_puts_a_wrong_row_in_the_users_file():
    """When another rank is killed, such a function leaves each element of the file old or right."""
    fit_into_a_file(2750, Exception, lambda mesh: psutil.Process(mesh.workers[1].pid).kill())


@case("wrong", seconds=90)
def ctrl_c_puts_a_wrong_row_in_the_users_file():
    """A function with a bare `except:` catches a cancellation, and its NaN is never written."""
    fit_into_a_file(2799, BaseException, lambda _: os.kill(os.getpid(), signal.SIGINT))


@case("wrong", seconds=60)
def second_recovery_changes_an_array_that_was_read():
    """A result that was first made by a replay keeps its values through the next, or that
    refuses."""
    factor, bomb = Path("factor").absolute(), Path("bomb").absolute()
    factor.write_text("2")
    bomb.touch()

    def scale(rows):
        with contextlib.suppress(FileNotFoundError):
            bomb.unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        return rows * float(factor.read_text())

    with sk.Mesh((2,), on_failure="recover", pure=False) as mesh:
        y = by_rows(scale, sk.ones((2000, 2000), placements=ROWS)).persist()
        before = float(y.sum())
        assert mesh.recoveries == 1
        factor.write_text("3")
        kill_a_worker(mesh)
        with contextlib.suppress(sk.MeshError):
            after = float(y.sum())
            assert after == before, f"one array summed to {before:.0f}, and then to {after:.0f}"


@case("wrong", seconds=60)
def argument_from_another_mesh_swaps_answers_with_a_thread():
    """An argument on a second mesh is read rightly or refused, while a thread reads that mesh
    too."""
    with sk.Mesh((2,)) as first, sk.Mesh((2,)) as second:
        x = sk.arange(100.0, device=first)
        q, other = (sk.asarray(np.array(v), device=second).persist() for v in (0.5, 0.9))
        read, medians, is_over = set(), set(), threading.Event()

        def keep_reading():
            while not is_over.is_set():
                try:
                    read.add(float(other))
                except Exception as error:
                    read.add(repr(error))

        (thread := threading.Thread(target=keep_reading, daemon=True)).start()
        until = time.monotonic() + 5
        try:
            with contextlib.suppress(ValueError, TypeError):  # a refusal is honest
                while time.monotonic() < until and medians <= {49.5}:
                    medians.add(float(sk.quantile(x, q)))
        except sk.MeshError as error:
            medians.add(repr(error))
        is_over.set()
        thread.join(10)
        assert medians <= {49.5} and read <= {0.9}, f"medians {medians}, and for 0.9: {read}"


@case("wrong", seconds=40)
def function_sees_a_variable_that_was_unset():
    """A variable that was set for one function and then removed is gone for the next."""

    def scale(rows):
        return rows * float(os.environ.get("SCALE_BY", 1))

    with sk.Mesh((2,)):
        x = sk.ones((4, 4))
        os.environ["SCALE_BY"] = "3"
        assert float(by_rows(scale, x).sum()) == 48
        del os.environ["SCALE_BY"]
        got, want = float(by_rows(scale, x).sum()), scale(np.ones((4, 4))).sum()
        assert got == want, f"the workers gave {got}, and the driver gives {want}"


# Hangs, and errors that come after more than 30 s


@case("hang", seconds=90, measured=True)
def function_with_a_large_table_hangs_the_driver():
    """A pending function that holds more than the lineage's limit does not hang the next
    operation."""
    shape, chunks = (4_000_000, 2000), (250, 2000)
    zarr.create_array("sst.zarr", shape=shape, dtype="f8", chunks=chunks, fill_value=1)
    weights = np.ones(340 * 2**17)

    def regrid(row):
        return row * weights[0]

    with sk.Mesh((1,), memory_limit="1 GiB", spill=False):
        sst = sk.open_zarr("sst.zarr")
        y = sk.apply_gufunc(regrid, "(i)->(i)", sst, output_dtypes=float, vectorize=True)
        first = y[0].sum()
        assert float(first) == 2000
        with within(PROMISE, "adding 1 to a number had not ended after 30 s"):
            assert float(first + 1) == 2001


@case("hang", seconds=90, measured=True)
def close_from_a_signal_handler_deadlocks():
    """A signal's handler can close the mesh at each moment at which a read is in its session."""

    def is_in_session(frame, _):
        return frame.f_code.co_filename.endswith("cluster/session.py")

    for skip in range(40):
        mesh = sk.Mesh((1,))
        signal.signal(signal.SIGTERM, lambda *_, mesh=mesh: mesh.close())
        x = sk.ones(3).persist()
        with within(15, f"close() hung in a handler, at moment {skip} of a read"):
            with signal_at(is_in_session, skip, signal.SIGTERM) as struck:
                with contextlib.suppress(sk.MeshError, CancelledError):
                    float(x.sum())
            mesh.close()
        if not struck:
            break


@case("hang", seconds=120, measured=True)
def error_is_held_up_by_the_end_of_the_with_block():
    """The error from a paused machine leaves the `with` block within 30 s, though its disk is
    paused too."""
    paused = []
    try:
        with sk.Mesh((2,), machines=2, store=begun("store")) as mesh:
            sk.save(sk.arange(2e6), "inputs")
            x = (sk.load("inputs") + 1).persist()
            assert mesh.release()  # which makes a checkpoint, as a long job does by itself
            float(x.sum())
            worker, ours = psutil.Process(mesh.workers[0].pid), psutil.Process().children()
            disk = next(p for p in ours if "disks.server" in " ".join(p.cmdline()))
            paused += worker, worker.parent(), disk
            for process in paused:
                process.suspend()
            began = time.monotonic()
            float((x * 2).sum())
    except sk.MeshError:
        seconds = time.monotonic() - began
        assert seconds < PROMISE, f"the error left the block {seconds:.0f} s after the pause"
    else:
        raise AssertionError("there was no error")
    finally:
        for process in filter(runs, paused):
            process.kill()


@case("hang", seconds=400, measured=True)
def long_plan_hides_a_dead_worker():
    """A worker's death is reported within 30 s, while the driver plans for a minute."""
    zarr.create_array("sst.zarr", shape=(2000, 2000), dtype="f8", chunks=(100, 2000), fill_value=1)
    with sk.Mesh((2,), memory_limit="4 MiB") as mesh:
        worker, t = psutil.Process(mesh.workers[0].pid), sk.open_zarr("sst.zarr")
        for _ in range(8000):
            t = t + 0.1 * (sk.roll(t, 1, 0) + sk.roll(t, -1, 1) - 2 * t)
        threading.Timer(1, worker.kill).start()
        with within(1 + PROMISE, "no error 30 s after the worker was killed"):
            with contextlib.suppress(sk.MeshError):
                float(t.sum())


@case("hang", seconds=90, measured=True)
def hung_file_hides_a_dead_worker():
    """A worker's death is reported within 30 s, while `open_zarr` waits for a file that does not
    answer. A named pipe stands in for that."""
    zarr.create_array("sst.zarr", data=np.ones((20, 20)))
    os.unlink("sst.zarr/zarr.json")
    os.mkfifo("sst.zarr/zarr.json")
    with sk.Mesh((2,)) as mesh:
        threading.Timer(1, psutil.Process(mesh.workers[0].pid).kill).start()
        try:
            with within(1 + PROMISE, "no error 30 s after the worker was killed"):
                with contextlib.suppress(sk.MeshError, OSError):
                    sk.open_zarr("sst.zarr")
        finally:  # let the reader go, or the process could not end
            with contextlib.suppress(OSError):
                os.close(os.open("sst.zarr/zarr.json", os.O_WRONLY | os.O_NONBLOCK))


@case("hang", seconds=120, measured=True)
def crash_is_not_noticed_while_core_is_dumped():
    """A crash is reported within 30 s, however long its core takes to dump. A large mapping that is
    all but untouched makes the dump slow, and it takes about 300 MB of disk."""
    pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    if "/" in pattern or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY:
        raise Skipped("core dumps do not go to the working folder here")
    resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)

    def crash(comm):
        if comm.rank == 0:
            no_reserve = 0x4000
            pages = mmap.mmap(-1, 2**43, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | no_reserve)
            pages[0] = 1
            ctypes.string_at(0)

    with sk.Mesh((2,)), within(PROMISE + 1, "no error 30 s after the worker crashed"):
        with contextlib.suppress(sk.MeshError):
            sk.local_map(crash, placements=ROWS)


@case("hang", seconds=120, measured=True)
def worker_that_sticks_between_batches_is_taken_for_idle():
    """A worker that sticks while it is idle is reported within 30 s of being sent work. A handler
    that sleeps stands in for a freezer."""

    def arm(comm):
        signal.signal(signal.SIGWINCH, lambda *_: time.sleep(1000))

    def slowly(rows):
        spin(40)
        return rows

    with sk.Mesh((2,)) as mesh:
        x = sk.ones((2, 10), placements=ROWS).persist()
        sk.local_map(arm, placements=ROWS)
        time.sleep(1)
        psutil.Process(mesh.workers[0].pid).send_signal(signal.SIGWINCH)
        with within(PROMISE + 1, "no error 30 s after the worker stuck"):
            with contextlib.suppress(sk.MeshError):
                float(by_rows(slowly, x).sum())


@case("hang", seconds=120, measured=True)
def ctrl_c_in_a_save_hangs_every_later_save():
    """Ctrl-C just as a save has taken one of the standard library's locks harms no later save."""
    with sk.Mesh((1,), store=shared_store()):
        x = sk.arange(5.0)
        sk.save(x, "x")
        for skip in range(100):
            with signal_at(has_just_locked, skip) as struck:
                with contextlib.suppress(KeyboardInterrupt):
                    sk.save(x, "x")
            with within(15, f"a save hung, after Ctrl-C in {struck}"):
                sk.save(x, "x")
            if not struck:
                break


@case("hang", seconds=90, measured=True)
def second_close_hangs_if_the_mesh_has_a_store():
    """Ctrl-C within `close()` does not hang the next, on a mesh with a store."""
    for skip in range(20):
        mesh = sk.Mesh((1,), store=shared_store())
        with signal_at(has_just_locked, skip) as struck, contextlib.suppress(KeyboardInterrupt):
            mesh.close()
        assert ends_on_a_thread(20, mesh.close), f"close() hung, after Ctrl-C in {struck}"
        if not struck:
            break


@case("hang", seconds=90, measured=True)
def ctrl_c_as_new_workers_are_ready_hangs_the_next_recovery():
    """Ctrl-C just after a recovery's workers have started does not hang the next recovery. A log
    handler sends the signal."""

    class Interrupting(logging.Handler):
        def emit(self, record):
            if "workers are ready" in record.getMessage():
                log.removeHandler(self)
                signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh((2,)) as mesh:
        x = sk.arange(10.0).persist()
        kill_a_worker(mesh)
        (log := logging.getLogger("skerry")).setLevel(logging.INFO)
        log.addHandler(Interrupting())
        with contextlib.suppress(KeyboardInterrupt):
            mesh.recover()
        with within(PROMISE, "the second recover() had not ended after 30 s"):
            mesh.recover()
            assert float(x.sum()) == 45


@case("hang", seconds=60, measured=True)
def ctrl_c_in_wait_leaves_the_meshs_lock_held():
    """Ctrl-C as `mesh.wait()` takes or leaves the mesh's lock does not leave it held, even while
    the traceback lives."""

    def is_at_the_edge(frame, _):
        return frame.f_code.co_qualname.startswith("_GeneratorContextManager.__e")

    with sk.Mesh((1,)) as mesh:
        for skip in range(100):
            kept = []  # as `sys.last_value` does
            try:  # The last such moment is the end of `signal_at` itself.
                with signal_at(is_at_the_edge, skip) as struck:
                    mesh.wait()
            except KeyboardInterrupt as error:
                kept.append(error)
            assert ends_on_a_thread(10, mesh.wait), f"a thread hung, after Ctrl-C in {struck}"
            if not struck:
                break


@case("hang", seconds=90, measured=True)
def close_does_not_end_a_replay():
    """Closing a mesh that is recovering ends the replay and its workers."""
    go_among_probes()
    is_replay, has_begun = Path("is-replay").absolute(), Path("has-begun").absolute()

    def model(rows):
        if is_replay.exists():
            has_begun.touch()
            spin(60)
        return rows

    mesh = sk.Mesh((1,), on_failure="recover")
    y = by_rows(model, sk.ones((1, 700_000))).persist(copy=False)
    is_replay.touch()
    kill_a_worker(mesh)

    def read():
        with contextlib.suppress(sk.MeshError, CancelledError):
            float(y.sum())

    (reader := threading.Thread(target=read, daemon=True)).start()
    while not has_begun.exists():
        time.sleep(0.05)
    mesh.close()
    reader.join(15)
    left = list(filter(runs, psutil.Process().children(recursive=True)))
    assert not (left or reader.is_alive()), f"15 s after close(), {len(left)} processes still run"


# Crashes


@case("crash", seconds=60)
def loop_of_a_function_with_two_results_fails_the_mesh():
    """A function that gives two results can be applied 200 times with no read in between."""

    def step(rows):
        return rows + 1, rows * 0 + 1

    with sk.Mesh((2,)):
        x = sk.zeros((40, 40))
        for _ in range(200):
            u, v = sk.apply_gufunc(step, "(i)->(i),(i)", x, output_dtypes=[float, float])
            x = u + v
        assert float(x.mean()) == 400


@case("crash", seconds=90)
def function_with_two_results_cannot_be_recovered():
    """A mesh recovers when only the first of a function's two results has been saved."""

    def split(rows):
        return rows.mean(-1), rows - rows.mean(-1, keepdims=True)

    with sk.Mesh((2,), on_failure="recover", store=shared_store()) as mesh:
        x = sk.random.default_rng(0).random((5000, 400))
        mean, anomaly = sk.apply_gufunc(split, "(i)->(),(i)", x, output_dtypes=[float, float])
        before = anomaly.to_numpy()
        sk.save(mean, "mean")
        kill_a_worker(mesh)
        assert np.array_equal(anomaly.to_numpy(), before)


@case("hang")
def script_ends_though_an_unfinished_generator_holds_its_mesh():
    """Python closes the generator as it finalizes, when no thread can begin."""
    lines = [
        "import skerry as sk",
        "def totals():",
        "    with sk.Mesh(2, machines=2, store='store'):",
        "        yield float(sk.arange(9).sum())",
        "print(next(results := totals()))",
    ]
    ended = subprocess.run([sys.executable, "-c", "\n".join(lines)], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout) == (0, "36.0\n") and "Error" not in ended.stderr, ended


@case("hang", seconds=60)
def script_ends_though_an_exit_function_has_left_a_mesh_open():
    """Nothing hangs. `atexit` never runs the close that such a mesh registers, so its first comes
    as Python finalizes. `Session.close` waited for a lock of the listener, which was dead."""
    lines = [
        "import atexit, skerry as sk",
        "def totals():",
        "    with sk.Mesh(1):",
        "        yield float(sk.arange(9).sum())",
        "list(totals())",
        "results = totals()",
        "atexit.register(next, results)",
    ]
    subprocess.run([sys.executable, "-c", "\n".join(lines)], check=True)


@case("crash", seconds=60, in_memory=True)
def cancel_after_local_map_makes_the_next_save_fail_the_mesh():
    """A cancellation just after a `local_map` has returned harms no later save."""
    with sk.Mesh((2,), store=shared_store()) as mesh:
        x = sk.arange(100.0).persist()
        for _ in range(20):
            y = sk.local_map(lambda comm, shard: shard + 1, x, placements=x.placements)
            mesh.cancel()
            sk.save(x, "x")
            assert float(y.sum()) == 5050


@case("crash", seconds=60)
def refusal_ends_the_thread_that_watches_the_lease():
    """A mesh gives way after its lease, though an array that did not fit was once refused. The case
    says that others are queueing, as only a cluster can."""
    with sk.Mesh((2,), memory_limit="6 MiB", spill=False, lease=1, store=shared_store()) as mesh:
        mesh._launcher.others_are_queueing = lambda: True
        x = sk.random.default_rng(0).random((1024, 1024)).persist()
        too_large = x.redistribute((sk.Shard(1),))
        time.sleep(4)
        del too_large
        until = time.monotonic() + 15
        while mesh.workers and time.monotonic() < until:
            time.sleep(0.2)
        assert not mesh.workers, "the mesh still has its workers, 15 s after a lease of 1 s"


@case("crash", seconds=150)
def slow_link_is_taken_for_a_mesh_that_is_stuck():
    """A function that holds 32 MB reaches two machines at 16 Mbit/s, with no false alarm."""
    slowly = "tc qdisc add dev lo root tbf rate 16mbit burst 64k limit 1m"
    own_network("ip link set lo mtu 1500", slowly)
    weights = np.ones(4_000_000)
    with sk.Mesh((2,), machines=2):
        assert float(by_rows(lambda rows: rows * weights[0], sk.ones((4, 4))).sum()) == 16


# Other promises


@case("promise", seconds=90)
def ctrl_c_replaces_workers_and_loses_a_finished_array():
    """Workers that are slow to stop are not replaced while a finished array's file is gone."""
    data = np.arange(4e6).reshape(2000, 2000)
    zarr.create_array("scratch.zarr", data=data, chunks=(250, 2000))
    with sk.Mesh((2,), store=shared_store()):
        finished = (sk.open_zarr("scratch.zarr") * 2).persist()
        shutil.rmtree("scratch.zarr")
        ctrl_c_after(1)
        with contextlib.suppress(KeyboardInterrupt):
            sk.local_map(lambda comm: spin(15), placements=ROWS)
        for _ in range(30):
            with contextlib.suppress(sk.MeshError):  # which may say to try again later
                assert np.array_equal(finished.to_numpy(), data * 2)
                return
            time.sleep(1)
        raise AssertionError("the array could not be read for 30 s")


@case("promise", seconds=60)
def release_drops_the_only_copy_of_a_persisted_array():
    """`release()` keeps a persisted array whose file has been written over."""
    data = np.arange(4e6).reshape(2000, 2000)
    zarr.create_array("sst.zarr", data=data, chunks=(250, 2000))
    with sk.Mesh((2,), store=shared_store()) as mesh:
        old = sk.open_zarr("sst.zarr").persist()
        sk.to_zarr(sk.round(old, -3), "sst.zarr", overwrite=True)
        assert np.array_equal(old.to_numpy(), data)
        mesh.release()
        assert np.array_equal(old.to_numpy(), data)


@case("promise", seconds=90)
def ctrl_c_loses_a_large_asarray():
    """`x = step(x)` can be interrupted, where `x` is a large `asarray` on a mesh with no store."""

    def step(rows):
        spin(0.02)
        return rows + 1

    with sk.Mesh((2,)):
        x = sk.asarray(np.ones((6000, 6000)))
        ctrl_c_after(0.7)
        with contextlib.suppress(KeyboardInterrupt):
            x = by_rows(step, x)
            float(x.sum())
            time.sleep(2)
        assert float(x.sum()) == 2 * 6000**2


@case("promise", seconds=90)
def cancelled_array_is_dropped_though_the_mesh_has_a_store():
    """The driver's copy of an `asarray` that a cancelled array needs outlasts later ones."""

    def step(rows):
        spin(0.02)
        return rows + 1

    with sk.Mesh((2,), store=shared_store()):
        x = sk.asarray(np.ones((5000, 5500)))
        ctrl_c_after(0.7)
        with contextlib.suppress(KeyboardInterrupt):
            x = by_rows(step, x)
            float(x.sum())
            time.sleep(2)
        assert float(sk.asarray(np.ones((3000, 3000))).sum()) == 3000**2
        assert float(x.sum()) == 2 * 5000 * 5500


@case("promise", seconds=60)
def array_that_carries_an_oserror_blocks_recovery():
    """A live array whose function raised an `OSError` does not keep the others from recovering."""

    def regrid(rows):
        return rows * np.load("no-such-weights.npy")

    with sk.Mesh((2,), on_failure="recover", pure=False) as mesh:
        good = (sk.arange(4e6).reshape(2000, 2000) + 1).persist()
        total, bad = float(good.sum()), by_rows(regrid, good)
        with contextlib.suppress(FileNotFoundError):
            bad.persist()
        kill_a_worker(mesh)
        assert float(good.sum()) == total


@case("promise", seconds=60)
def replay_is_refused_under_the_limit_that_the_job_kept():
    """A replay fits within the limit that the job itself kept."""
    data = np.random.default_rng(0).random((1024, 1024))
    with sk.Mesh((2,), memory_limit="14 MiB", spill=False) as mesh:
        x = sk.asarray(data, placements=ROWS)
        y = sk.cumsum(x, 0)
        noise = sk.random.default_rng(3).random((1024, 1024))
        y = sk.sort(y, 1)
        total = y.sum()
        before = float(total)
        mesh.wait()
        kill_a_worker(mesh)
        mesh.recover()
        assert float(total) == before and noise.shape == x.shape


@case("promise", seconds=60)
def program_that_a_function_started_outlives_the_mesh():
    """A program that a function started ends with the mesh."""
    number = Path("number").absolute()

    def run_model(comm):
        if comm.rank == 0:
            os.system(f"echo $$ > {number}.new; mv {number}.new {number}; exec sleep 50")
        else:
            while not number.exists():
                time.sleep(0.05)
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)

    found = []
    once_there_is(number, lambda: found.append(psutil.Process(int(number.read_text()))))
    with sk.Mesh((2,)), contextlib.suppress(sk.MeshError):
        sk.local_map(run_model, placements=ROWS)
    time.sleep(5)
    if is_left := runs(found[0]):
        found[0].kill()
    assert not is_left, "the model was still running 5 s after the mesh had closed"


@case("promise", seconds=60)
def replay_of_a_job_that_waited_between_steps_fits_its_limit():
    """A job that kept to `memory_limit` with no spill is recovered under that limit."""
    with sk.Mesh(2, memory_limit="12 MiB", spill=False) as mesh:
        a = sk.asarray(np.random.default_rng(0).random((1024, 1024)), placements=ROWS)
        c = sk.cumsum(a, 0)
        mesh.wait()
        a = sk.sort(c, 0)
        mesh.wait()
        a = a + a
        mesh.wait()
        c = a + a
        mesh.wait()
        a = a + c
        mesh.wait()
        kill_a_worker(mesh)
        mesh.recover()


if __name__ == "__main__":
    main()
