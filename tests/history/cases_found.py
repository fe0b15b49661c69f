"""Bugs that `make history` found, each brought down to a script with no chance in it."""

import concurrent.futures
import contextlib
import functools
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import xarray as xr
import zarr

import skerry as sk
from tests.history import functions, world, writes
from tests.io.formats.cases_files import s3_server
from tests.support.cases import case, main
from tests.support.workloads import stop_the_pager

DIMS = "time", "x"
FILLS_A_REGION = """
import contextlib, skerry as sk, xarray as xr
with sk.Mesh(2, deadline=60), contextlib.suppress(sk.StoreError):
    ones = xr.Dataset({"sst": (("time", "x"), sk.ones((1000, 50)))})
    ones.to_zarr("ocean.zarr", region={"time": slice(0, 1000)})
"""
STOPS_AS_IT_PUBLISHES = f"""
import time
from skerry.io.formats.writing import publish_steps as errands
errands.begin_publishing = lambda: (print(flush=True), time.sleep(600))
{FILLS_A_REGION}
"""
WAITS_FOR_AN_ANSWER = """
import asyncio
from skerry.io.formats.zarr import stores as zarrs
zarrs.sync(zarrs.answered(asyncio.to_thread(input, "\\n"), "the store", seconds=10))
"""
LOADS_WHEN_TOLD = """
import skerry as sk
with sk.Mesh(1, store="s3://ocean/store"):
    sk.save(sk.ones(8), "ones")
    input("\\n")
    print(flush=True)
    assert float(sk.load("ones").sum()) == 8
"""


@case("hang", seconds=120)
def signal_on_a_busy_machine_leaves_no_netcdf_lock_held():
    """README: "Never hangs", and Ctrl-C "leaves the mesh usable".

    A signal lands as xarray lets go of its NetCDF lock, and the script loses its core for a moment
    just after it has started a thread. `to_netcdf` must still end, and so must the next one.
    """
    start, struck = threading.Thread.start, []

    def start_and_lose_the_core(thread):
        start(thread)
        time.sleep(0.1)

    def strike(frame, event, _):
        if event == "call" and frame.f_code.co_qualname == "CombinedLock.release" and not struck:
            sys.setprofile(None)
            threading.setprofile(None)
            struck.append(True)
            with mock.patch.object(threading.Thread, "start", start_and_lose_the_core):
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
                time.sleep(0.2)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh(2):
        dataset = xr.Dataset({"sst": (DIMS, sk.ones((40, 50)))})
        with contextlib.suppress(KeyboardInterrupt):
            sys.setprofile(strike)
            threading.setprofile(strike)
            dataset.to_netcdf("first.nc")
            sys.setprofile(None)
            time.sleep(5 * len(struck))  # The signal may have been put off until now.
        assert struck, "the case was not set up"
        dataset.to_netcdf("second.nc")
    assert (xr.load_dataset("second.nc").sst == 1).all()


@case("wrong", seconds=240)
def write_to_a_region_does_not_go_on_into_a_store_that_has_replaced_its_own():
    """One script is suspended as it fills a region. Another replaces the whole store, and the first
    then goes on. The region must hold one script's values, and not some of each."""

    def store_of(values):
        return xr.Dataset({"sst": (DIMS, values)})

    def has_begun():
        return sum(len(names) for _, _, names in os.walk(".")) > 20

    def replace():
        with contextlib.suppress(sk.StoreError):
            store_of(sk.full((1000, 50), 2.0)).to_zarr("ocean.zarr", mode="w", encoding=chunks)

    chunks = {"sst": {"chunks": (1, 50)}}
    store_of(np.full((1000, 50), np.nan)).to_zarr("ocean.zarr", encoding=chunks)
    words = sys.executable, "-c", FILLS_A_REGION
    with sk.Mesh(2), subprocess.Popen(words) as first:
        while first.poll() is None and not has_begun():
            time.sleep(0.002)
        for process in (family := world.family(first.pid) if first.poll() is None else []):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            second = threads.submit(replace)
            concurrent.futures.wait([second], 15)  # It may rightly wait for the first.
            for process in family:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.resume()
        second.result()
        first.wait()
    found = np.unique(xr.open_zarr("ocean.zarr", chunks=None).sst.values)
    assert found.tolist() in ([1], [2]), f"the store holds {found}"


@case("promise", seconds=120)
def mesh_that_has_said_it_failed_returns_no_array():
    """failures.md: "The failed mesh returns no array until it has recovered."

    A worker dies just after Ctrl-C. The mesh may replace its workers and carry on, or it may fail.
    It must not raise the worker's death as its failure, and then carry on all the same.
    """
    mesh = sk.Mesh(2)
    with contextlib.closing(mesh):
        with mesh.as_default():
            x = sk.asarray(np.arange(100.0))
            mesh.wait()
        worker, program = psutil.Process(mesh.workers[0].pid), mesh._program
        with program.lock:  # This keeps the background thread from settling the cancellation first.
            worker.suspend()
            program.cancel()  # This is what Ctrl-C does.
            worker.kill()
            while program.session.failure is None:
                time.sleep(0.01)
            try:
                with mesh.as_default():
                    has_failed = False
            except sk.MeshError:
                has_failed = True
        try:
            values = np.asarray(x)
        except sk.MeshError:
            return
        assert not has_failed, "the mesh raised its failure, and then returned an array"
        assert (values == np.arange(100.0)).all()


@case("wrong", seconds=120)
def swap_that_is_cut_off_leaves_nothing_that_opens_with_blanks():
    """data.md: a `skerry-new-…` with metadata in it is "A whole replacement".

    The folder is copied before each rename of an overwrite, which gives what a kill there would
    leave. Whatever opens in it must be all of the old array or all of the new one.
    """
    zarr.create_array("sst.zarr", data=np.full(40, 1), chunks=(10,))
    rename, cuts = os.rename, []

    def copy_and_rename(*arguments, **options):
        cuts.append(shutil.copytree("sst.zarr", Path(f"cut-{len(cuts)}")))
        rename(*arguments, **options)

    with sk.Mesh(2), mock.patch.object(os, "rename", copy_and_rename):
        sk.to_zarr(sk.full((40,), 2), "sst.zarr", chunks=(10,), overwrite=True)
    assert cuts, "nothing was renamed"
    blank = []
    for place in (place for cut in cuts for place in (cut, *cut.glob("skerry-*"))):
        with contextlib.suppress(FileNotFoundError):
            if set(zarr.open_array(place, mode="r")[...].tolist()) not in ({1}, {2}):
                blank.append(str(place))
    assert not blank, f"these open, and are neither the old array nor the new: {blank}"


@case("promise", seconds=120)
def all_to_all_of_512_workers_sends_only_the_bytes_that_they_lack():
    """P62: "Between placements with no partial, each worker receives exactly the bytes that it
    lacks." A worker of 512 already has one part in 512 of its new shard."""
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((23_040,) * 2, placements=[sk.Shard(0)] * 2).persist()
        x = x.redistribute([sk.Shard(1)] * 2).persist()
        share = mesh.stats().bytes_moved / x.nbytes
    assert share == 511 / 512, f"it sends {share:.2f} times the array"


@case("hang", seconds=180)
def write_that_waits_for_another_writer_tells_of_a_dead_worker():
    """P6: after a crash, "every operation in flight fails on all ranks within 30 s".

    Another script is slow to publish, so this one's write waits for its claim. A worker then dies.
    """

    def write():
        twos = xr.Dataset({"sst": (DIMS, sk.full((1000, 50), 2.0, device=mesh))})
        twos.to_zarr("ocean.zarr", region={"time": slice(1000, 2000)})

    def is_waiting():
        frames = (x for top in sys._current_frames().values() for x, _ in traceback.walk_stack(top))
        return any(frame.f_code.co_name == "claimed" for frame in frames)

    chunks = {"sst": {"chunks": (500, 50)}}
    xr.Dataset({"sst": (DIMS, np.zeros((2000, 50)))}).to_zarr("ocean.zarr", encoding=chunks)
    words = sys.executable, "-c", STOPS_AS_IT_PUBLISHES
    with (
        contextlib.closing(sk.Mesh(2)) as mesh,
        concurrent.futures.ThreadPoolExecutor() as threads,
        subprocess.Popen(words, stdout=subprocess.PIPE) as first,
    ):
        try:
            assert first.stdout.readline(), "the case was not set up"
            second = threads.submit(write)
            assert world.until(is_waiting, 60), "the case was not set up"
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            assert concurrent.futures.wait([second], 30).done, "it still waited after 30 s"
            assert isinstance(second.exception(), (sk.MeshError, sk.StoreError))
        finally:
            first.kill()


@case("crash", seconds=120)
def deadline_of_a_request_to_an_object_store_stops_while_the_driver_is_suspended():
    """The answer comes just after it wakes, as when its whole machine was asleep."""
    words = sys.executable, "-c", WAITS_FOR_AN_ANSWER
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
        assert script.stdout.readline(), "the case was not set up"
        script.send_signal(signal.SIGSTOP)
        time.sleep(12)
        script.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        script.communicate(b"\n")
        assert script.returncode == 0, "the request was given up"


@case("crash", seconds=180)
def driver_that_is_suspended_in_a_request_to_s3_fails_nothing():
    """P21: "a suspended driver [...] fails nothing".

    The bucket takes two seconds over a request, and in that time the script is suspended for 25.
    """
    words = sys.executable, "-c", LOADS_WHEN_TOLD
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with s3_server() as (server, _), subprocess.Popen(words, **pipes) as script:
        assert script.stdout.readline(), "the case was not set up"
        server.send_signal(signal.SIGSTOP)
        os.write(script.stdin.fileno(), b"\n")
        script.stdout.readline()
        time.sleep(2)
        script.send_signal(signal.SIGSTOP)
        server.send_signal(signal.SIGCONT)
        time.sleep(25)
        script.send_signal(signal.SIGCONT)
        assert script.wait() == 0, "the load was refused"


@case("lost", seconds=120)
def delayed_write_does_not_fill_a_store_that_replaced_its_template():
    """data.md: "If one replaces a store, writes that had begun in the old one raise".

    One year's template is made with `compute=False`, and another year's store then takes its place.
    Computing the first write must raise, and leave the second year's values under its dates.
    """

    def year(number, values):
        dates = xr.date_range(str(number), periods=8)
        return xr.Dataset({"sst": (DIMS, values)}, {"time": dates})

    options = {"mode": "w", "encoding": {"sst": {"chunks": (2, 6)}}}
    with sk.Mesh(2):
        for path, xp in ("by-skerry.zarr", sk), ("by-numpy.zarr", np):
            delayed = year(2020, sk.full((8, 6), 20.0)).to_zarr(path, compute=False, **options)
            year(2021, xp.full((8, 6), 21.0)).to_zarr(path, **options)
            has_returned = False
            with contextlib.suppress(sk.StoreError):
                delayed.compute()
                has_returned = True
            found = xr.load_dataset(path, engine="zarr")
            assert found.equals(year(2021, np.full((8, 6), 21.0))), f"{path} has 2020's values"
            assert not has_returned, "a write that is not there returned"


@case("lost", seconds=120)
def delayed_write_does_not_fill_a_bucket_that_replaced_its_template():
    """The same in an object store, where the two have the same coordinates, here none."""

    def write(value, **options):
        dataset = xr.Dataset({"sst": (DIMS, sk.full((8, 6), value))})
        return dataset.to_zarr(store, mode="w", encoding={"sst": {"chunks": (2, 6)}}, **options)

    with s3_server(), sk.Mesh(2):
        store, has_returned = writes.store_at("s3://ocean/sst.zarr"), False
        delayed = write(20.0, compute=False)
        write(21.0)
        with contextlib.suppress(sk.StoreError):
            delayed.compute()
            has_returned = True
        assert (zarr.open_array(store, path="sst")[...] == 21).all(), "the later write is lost"
        assert not has_returned, "a write that is not there returned"


def time_out_a_delayed_write(write, **options):
    """A time limit's handler raises while the workers are held at a gate, which is left closed."""

    def is_writing():
        stacks = map(traceback.walk_stack, sys._current_frames().values())
        return any(frame.f_code.co_name == "write_into" for stack in stacks for frame, _ in stack)

    def ring():
        if world.until(lambda: is_writing() and Path("began").exists(), 30):
            time.sleep(0.5)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)

    def on_alarm(*_):
        raise TimeoutError

    paths = {name: os.path.abspath(name) for name in ("began", "go")}
    linger = functools.partial(functions.linger, **paths, until=time.monotonic() + 30)
    x = sk.apply_gufunc(linger, "(i)->(i)", sk.full((8, 6), 1.0), output_dtypes=float)
    delayed = write(xr.Dataset({"sst": (DIMS, x)}), compute=False, **options)
    signal.signal(signal.SIGALRM, on_alarm)
    threading.Thread(target=ring, daemon=True).start()
    with contextlib.suppress(TimeoutError):
        delayed.compute()
        raise AssertionError("the case was not set up")


@case("lost", seconds=120)
def delayed_write_does_not_go_on_once_a_timeout_has_been_raised():
    """P54: "A write that returns is all there".

    Computing a write with `compute=False` times out. Other values are then written, and must stay.
    """
    write_after_a_delayed_write_has_timed_out()


@case("lost", seconds=120)
def delayed_write_does_not_go_on_with_an_older_dask():
    """A Dask from before 2025.1 has no nodes of data, so the write is refused before it begins."""
    xr.Dataset({"sst": (DIMS, np.zeros((8, 6)))}).to_zarr("ocean.zarr")
    with sk.Mesh(2), mock.patch.dict(sys.modules, {"dask.task_spec": None}):
        with contextlib.suppress(sk.PlanError):
            xr.Dataset({"sst": (DIMS, sk.ones((8, 6)))}).to_zarr(
                "ocean.zarr", mode="w", compute=False
            )
            raise AssertionError("the write was not refused")
    assert (zarr.open_array("ocean.zarr/sst")[...] == 0).all(), "the old values are lost"


def write_after_a_delayed_write_has_timed_out():
    xr.Dataset({"sst": (DIMS, np.zeros((8, 6)))}).to_zarr("ocean.zarr")
    with sk.Mesh(2, shard_above=0) as mesh:
        time_out_a_delayed_write(xr.Dataset.to_zarr, store="ocean.zarr", mode="r+")
        xr.Dataset({"sst": (DIMS, np.full((8, 6), 2.0))}).to_zarr("ocean.zarr", mode="r+")
        Path("go").touch()
        mesh.wait()
        world.until(lambda: (zarr.open_array("ocean.zarr/sst")[...] != 2).any(), 3)
    assert (zarr.open_array("ocean.zarr/sst")[...] == 2).all(), "the write that raised came later"


@case("promise", seconds=120)
def delayed_netcdf_write_that_times_out_brings_the_old_file_back():
    """data.md, of a template: "If filling it fails, the file that it replaced comes back"."""
    xr.Dataset({"sst": (DIMS, np.zeros((8, 6)))}).to_netcdf("ocean.nc")
    with sk.Mesh(2, shard_above=0):
        time_out_a_delayed_write(xr.Dataset.to_netcdf, path="ocean.nc")
        shutil.copyfile("ocean.nc", "seen.nc")
        Path("go").touch()
    assert (xr.load_dataset("seen.nc").sst == 0).all(), "the blank template is still there"


@case("lost", seconds=120)
def delayed_write_does_not_go_on_beside_another_threads_dask_work():
    """A delayed write that times out must not land later, though another thread is using Dask."""
    import dask

    def other_work():
        has_begun.set()
        world.until(Path("go").exists, 60)

    def write(dataset, **options):
        delayed = dataset.to_zarr("ocean.zarr", mode="r+", **options)
        threading.Thread(target=dask.delayed(other_work)().compute, daemon=True).start()
        assert has_begun.wait(30), "the case was not set up"
        return delayed

    has_begun = threading.Event()
    xr.Dataset({"sst": (DIMS, np.zeros((8, 6)))}).to_zarr("ocean.zarr")
    with sk.Mesh(2, shard_above=0) as mesh:
        time_out_a_delayed_write(write)
        xr.Dataset({"sst": (DIMS, np.full((8, 6), 2.0))}).to_zarr("ocean.zarr", mode="r+")
        Path("go").touch()
        mesh.wait()
        world.until(lambda: (zarr.open_array("ocean.zarr/sst")[...] != 2).any(), 20)
    assert (zarr.open_array("ocean.zarr/sst")[...] == 2).all(), "the write that raised came later"


@case("crash", seconds=120)
def index_that_is_damaged_in_spill_as_it_is_read_fails_no_mesh():
    """P60: spill "raises `StoreError` for that one array if it is damaged".

    A bit changes in every 64 KiB of a spilled index, once the workers have begun to fetch by it.
    """
    from skerry.plan.steps import Task
    from skerry.worker.spill import Spill

    def arm(*_):
        def damaging(self, *arguments, **options):
            if sys._getframe(1).f_code.co_name == "rounds":
                Spill.trim = trim
                links = [x for x in Path("/proc/self/fd").iterdir() if x.exists()]
                for file in (int(x.name) for x in links if x.readlink().is_relative_to(folder)):
                    for place in range(5, os.fstat(file).st_size, 2**16):
                        os.pwrite(file, bytes([os.pread(file, 1, place)[0] ^ 16]), place)
            trim(self, *arguments, **options)

        trim, Spill.trim = Spill.trim, damaging
        return []

    size, folder = 2**21, Path("spill").absolute()
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder, shard_above=0) as mesh:
        stop_the_pager(mesh)
        x = sk.cumsum(sk.ones(size)).persist()
        index = np.arange(size) * 7919 % size
        mesh._program.ask(Task(arm, replies=True))
        try:
            x[index].to_numpy()
            raise AssertionError("the case was not set up")
        except sk.StoreError as error:
            assert "is damaged" in str(error)
        except sk.MeshError as error:
            raise AssertionError(f"the whole mesh failed: {error}") from None
        assert float(sk.ones(9).sum()) == 9


@case("wrong", seconds=120)
def totals_that_are_damaged_in_spill_as_they_are_taken_give_no_wrong_anomaly():
    """P60 and P1: damaged spill raises `StoreError`, and never becomes a value.

    The totals of the columns are taken in five strips. One bit of the first strip's changes on the
    first worker's disk, at a pause in a later strip.
    """
    from skerry.plan.steps import Task
    from skerry.worker.spill import Spill

    def arm(moment, worker, _):
        def damaging(self, *arguments, **options):
            links = [x for x in Path("/proc/self/fd").iterdir() if x.exists()]
            links = [x for x in links if x.readlink().is_relative_to(folder)]
            files = [int(x.name) for x in links if x.stat().st_size == 8 * columns]
            Spill.pauses += bool(files)
            for file in files if Spill.pauses == moment and not worker.rank else ():
                os.pwrite(file, bytes([os.pread(file, 1, 1577)[0] ^ 4]), 1577)
            Spill.sound_trim(self, *arguments, **options)

        Spill.sound_trim = getattr(Spill, "sound_trim", Spill.trim)
        Spill.trim, Spill.pauses = damaging, 0
        return []

    def anomaly(xp):
        x = xp.arange(rows * columns).reshape(rows, columns) * 7919 % 1_000_003
        x = xp.cumsum(x, axis=0) % 1_000_003
        y = x * 5 - xp.sum(x, axis=0)
        return y.to_numpy() if xp is sk else y

    rows, columns, folder = 2400, 1031, Path("spill").absolute()
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder, shard_above=0) as mesh:
        stop_the_pager(mesh)
        want, wrong = anomaly(np), []
        for moment in 16, 24, 32:
            mesh._program.ask(Task(functools.partial(arm, moment), replies=True))
            with contextlib.suppress(sk.StoreError):
                wrong += [moment] * (not np.array_equal(anomaly(sk), want))
    assert not wrong, f"damage went unnoticed at the pauses {wrong}"


@case("wrong", seconds=120)
def tile_that_is_damaged_in_spill_before_its_checksum_gives_no_wrong_value():
    """P60 and P1. A bit of a spill file changes in a tile that has only just been written."""
    from skerry.plan.steps import Task
    from skerry.worker.spill import pages_of
    from skerry.worker.stages.guarding import Guard

    def arm(*_):
        def damaging(self, cell):
            Guard.after, file = after, pages_of(cell)
            place = cell.ctypes.data - file.address
            os.pwrite(file.descriptor, bytes([os.pread(file.descriptor, 1, place)[0] ^ 4]), place)
            after(self, cell)

        after, Guard.after = Guard.after, damaging
        return []

    with sk.Mesh(2, memory_limit="4 MiB", spill=Path("spill").absolute()) as mesh:
        x = sk.asarray(values := np.arange(2**21)).persist()
        mesh._program.ask(Task(arm, replies=True))
        with contextlib.suppress(sk.StoreError):
            assert np.array_equal((x + 1).persist().to_numpy(), values + 1), "it went unnoticed"


if __name__ == "__main__":
    main()
