"""Writes of Zarr and NetCDF that meet another scheduler, a signal, or a store that is slow."""

import contextlib
import gc
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import dask.array
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.integrations import writing
from skerry.io.formats.netcdf import contents
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish import leases, trees
from skerry.system.watchdog import comes_true
from tests.io.formats.cases_files import dataset, noise, s3_server, stored
from tests.support.cases import case, known_bug, main


@case("hang", seconds=90)
def a_future_that_is_dropped_during_a_delayed_netcdf_write_does_not_hang_it():
    """Any earlier result of the client's may be dropped just then."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        futures, special = [client.submit(int)], writing._write_special
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False)
        with mock.patch.object(
            writing, "_write_special", lambda *x: futures.clear() or special(*x)
        ):
            later.compute()
    assert (xr.load_dataset("ocean.nc").sst == 1).all()


@case("lost", seconds=120)
def the_old_file_comes_back_if_a_dask_clients_part_of_a_template_fails():
    """And a task that ends after that failure does not write in it."""
    from distributed import Client

    (old := dataset(sst=noise(4, 5))).to_netcdf("ocean.nc")

    def fail_or_be_late(block):
        time.sleep(2 if block.any() else 0.5)
        return block + 1 / int(block.any())

    rows = dask.array.from_array(np.arange(4.0).repeat(5).reshape(4, 5) // 2, chunks=(2, 5))
    failing = rows.map_blocks(fail_or_be_late, meta=np.ones((0, 0)))
    with Client(processes=False, threads_per_worker=2, dashboard_address=None), sk.Mesh(1):
        later = dataset(rain=sk.ones((4, 5)), sst=failing).to_netcdf("ocean.nc", compute=False)
        with pytest.raises(ZeroDivisionError):
            later.compute()
        time.sleep(2)
    assert xr.load_dataset("ocean.nc").equals(old), "the old file has gone"


@case("promise", seconds=60)
def ctrl_c_stops_a_netcdf_write_between_numpy_variables():
    """xarray writes them one after another, on a thread where no signal lands."""
    wrapper, written = xr.backends.netCDF4_.NetCDF4ArrayWrapper, []
    put = wrapper.__setitem__

    def interrupted(target, *arguments):
        if not written:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            time.sleep(2)
        written.append(target.variable_name)
        put(target, *arguments)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh(1), mock.patch.object(wrapper, "__setitem__", interrupted):
        whole = dataset(sst=sk.ones((4, 5)), **{f"v{k}": noise(4, 5) for k in range(5)})
        with contextlib.suppress(KeyboardInterrupt):
            whole.to_netcdf("ocean.nc", engine="netcdf4")
    assert len(written) == 1, f"it went on to write {written[1:]}"


@case("lost", seconds=60)
def a_delayed_write_does_not_fill_a_netcdf_file_that_was_written_over_its_template():
    """xarray's own writer empties the file and writes in it, which keeps its inode."""
    options = {"engine": "netcdf4", "format": "NETCDF3_64BIT"}
    with sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False, **options)
        dataset(sst=np.zeros((4, 5))).to_netcdf("ocean.nc", **options)
        with contextlib.suppress(sk.StoreError):
            later.compute()
    assert (xr.load_dataset("ocean.nc").sst == 0).all(), "the later write is lost"


def with_an_alarm(function):
    """It is called just after a time limit's signal has been sent."""

    def time_out(*_):
        raise TimeoutError("the time limit")

    def call(*arguments):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)
        time.sleep(1)
        return function(*arguments)

    signal.signal(signal.SIGALRM, time_out)
    return call


@case("lost", seconds=90)
def the_old_file_comes_back_if_a_write_times_out_as_it_checks_its_template():
    """Under a client, as no scheduler of Dask's own is then there to bring it back."""
    from distributed import Client

    (old := dataset(rain=noise(4, 5))).to_netcdf("ocean.nc")
    options = {"engine": "netcdf4", "format": "NETCDF3_64BIT", "compute": False}
    with Client(processes=False, dashboard_address=None), sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", **options)
        with mock.patch.object(contents, "digests", with_an_alarm(contents.digests)):
            with pytest.raises(TimeoutError):
                later.compute()
        assert comes_true(lambda: b"rain" in Path("ocean.nc").read_bytes(), within=10, pause=0.2)
    assert xr.load_dataset("ocean.nc").equals(old)


@case("promise", seconds=60)
def a_time_limit_is_not_swallowed_as_many_templates_are_made():
    """They are read on the caller's thread, where a `TimeoutError` is one more `OSError`."""
    with sk.Mesh(1):
        for step in "_in_hdf5", "_checksum":
            slowed = mock.patch.object(contents, step, with_an_alarm(getattr(contents, step)))
            with slowed, pytest.raises(TimeoutError):
                xr.save_mfdataset([dataset(sst=sk.ones((4, 5)))], [f"{step}.nc"], compute=False)


@case("lost", seconds=60)
def every_old_file_comes_back_if_a_later_template_cannot_be_flushed():
    """By then the first belongs to a delayed write, which the error drops."""
    paths, limits = [Path("small.nc"), Path("large.nc")], resource.getrlimit(resource.RLIMIT_FSIZE)
    for path in paths:
        dataset(rain=noise(4, 5)).to_netcdf(path)
    before = [path.read_bytes() for path in paths]
    with sk.Mesh(1):
        ours = [dataset(**{f"v{k}": sk.ones((4, 5)) for k in range(n)}) for n in (1, 100)]
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, limits[1]))
        with pytest.raises((RuntimeError, OSError)):
            xr.save_mfdataset(ours, paths, engine="netcdf4", compute=False)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert [path.read_bytes() for path in paths] == before, "an old file has gone"


@case("lost", seconds=60)
def old_files_are_kept_if_putting_them_back_is_interrupted():
    paths, limits = [Path("small.nc"), Path("large.nc")], resource.getrlimit(resource.RLIMIT_FSIZE)
    for path in paths:
        dataset(rain=noise(4, 5)).to_netcdf(path)
    before = [path.read_bytes() for path in paths]

    def press(frame, event, _):
        if event == "call" and frame.f_code.co_name == "put_back":
            sys.setprofile(None)
            signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh(1):
        ours = [dataset(**{f"v{k}": sk.ones((4, 5)) for k in range(n)}) for n in (1, 100)]
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, limits[1]))
        sys.setprofile(press)
        with pytest.raises(KeyboardInterrupt):
            xr.save_mfdataset(ours, paths, engine="netcdf4", compute=False)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    gc.collect()
    left = [path.read_bytes() for path in Path().rglob("*.nc")]
    assert all(old in left for old in before), "an old file has gone"


@case("lost", seconds=60)
def a_file_that_has_no_name_is_written_through_its_descriptor():
    """Its link in /proc gives a name that ends in "(deleted)", which is not the place to write."""
    os.mkdir("scratch")
    with sk.Mesh(1):
        for compute in False, True:
            with tempfile.TemporaryFile(dir="scratch") as file:
                path, options = f"/dev/fd/{file.fileno()}", {"engine": "scipy", "compute": compute}
                dask.compute(dataset(sst=sk.ones((4, 5))).to_netcdf(path, **options))
                assert not os.listdir("scratch"), "it has written another file"
                assert (xr.load_dataset(path, engine="scipy").sst == 1).all()


@case("lost", seconds=60)
def a_link_to_a_file_that_has_no_name_is_refused():
    """The data went to a new file, whose name ended in "(deleted)"."""
    os.mkdir("scratch")
    with sk.Mesh(1), tempfile.TemporaryFile(dir="scratch") as file:
        os.symlink(f"/dev/fd/{file.fileno()}", "link.nc")
        for path in "link.nc", f"/proc/thread-self/fd/{file.fileno()}":
            for compute in False, True:
                with pytest.raises(sk.StoreError, match="has no name"):
                    dataset(sst=sk.ones((4, 5))).to_netcdf(path, engine="scipy", compute=compute)
    assert not os.listdir("scratch"), "it has written another file"


@case("promise", seconds=60)
def a_delayed_netcdf_write_can_be_explained_and_then_made():
    """P42. An explanation stops at the first value, which is no failure of the write."""
    with sk.Mesh(1):
        for engine in "netcdf4", "scipy":
            dataset(rain=noise(4, 5)).to_netcdf(engine, engine=engine)
            later = dataset(sst=sk.ones((4, 5))).to_netcdf(engine, engine=engine, compute=False)
            sk.explain(later.compute)
            later.compute()
            assert (xr.load_dataset(engine, engine=engine).sst == 1).all()


@case("promise", seconds=60)
def a_coordinate_that_an_append_has_filled_does_not_stop_a_delayed_write():
    lat = noise(4, 5)
    with sk.Mesh(1):
        ours = dataset(sst=sk.ones((4, 5)), lat=sk.asarray(lat)).set_coords("lat")
        later = ours.to_netcdf("ocean.nc", compute=False)
        dataset(mask=noise(4, 5), lat=lat).set_coords("lat").to_netcdf("ocean.nc", mode="a")
        later.compute()
    assert (xr.load_dataset("ocean.nc").sst == 1).all()


@case("promise", seconds=90)
def a_template_that_is_being_looked_at_can_be_filled_under_a_client():
    """HDF5 will not write a file that it has open for reading."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None), sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False)
        with xr.open_dataset("ocean.nc"):
            later.compute()
    assert (xr.load_dataset("ocean.nc").sst == 1).all()


@case("wrong", seconds=60)
def scipys_engine_writes_no_scalar_over_a_record():
    """SciPy put a scalar after the first record, which is where the second begins."""
    values, options = noise(4, 5), {"engine": "scipy", "unlimited_dims": ["time"]}

    def level(sst):
        variables = {"sst": (("time", "x"), sst), "mean": ((), sst.max()), "flag": np.int8(3)}
        return xr.Dataset(variables, {"depth": 77.0, "time": np.arange(4.0)})

    with sk.Mesh(1):
        ours = level(sk.asarray(values))
        ours.to_netcdf("plain.nc", **options)
        ours.to_netcdf("delayed.nc", compute=False, **options).compute()
        Path("bytes.nc").write_bytes(ours.to_netcdf(**options))
        later = ours.to_netcdf("reopened.nc", compute=False, **options)
        with xr.set_options(file_cache_maxsize=1):
            mixed = ours.assign(sst=level(values).sst)  # Each file is closed before it is filled.
            xr.save_mfdataset([mixed, mixed], ["first.nc", "second.nc"], **options)
        later.compute()
        ours.drop_vars("mean").to_netcdf("added.nc", **options)
        ours[["mean"]].to_netcdf("added.nc", "a", engine="scipy")
    for name in ("plain", "delayed", "bytes", "first", "second", "reopened", "added"):
        for engine in ("scipy", "netcdf4"):
            xr.testing.assert_identical(xr.load_dataset(f"{name}.nc", engine=engine), level(values))


@case("lost", seconds=60)
def an_open_netcdf_4_template_does_not_damage_a_file_that_was_copied_over_it():
    """The copy ignores HDF5's lock, and HDF5 writes its first block again as it closes."""
    dataset(sst=np.zeros((4, 5))).to_netcdf("other.nc")
    with sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False)
        shutil.copyfile("other.nc", "ocean.nc")
        with pytest.raises(sk.StoreError, match="written over"):
            later.compute()
        del later
        gc.collect()
    assert Path("ocean.nc").read_bytes() == Path("other.nc").read_bytes(), "the copy is damaged"


@case("lost", seconds=120)
def dasks_workers_fill_their_own_netcdf_file_and_none_that_has_taken_its_name():
    """They are processes, which open it by name. That is swapped once our own part is written."""
    from distributed import Client

    def write_and_swap(*arguments, write=writing.write_into):
        write(*arguments)
        (file,) = Path("project").rglob("out.nc")
        file.unlink()
        file.symlink_to(os.path.abspath("other.nc"))

    os.mkdir("project")
    (other := dataset(sst=noise(4, 5))).to_netcdf("other.nc")
    with Client(n_workers=1, dashboard_address=None), sk.Mesh(1):
        mixed = dataset(rain=sk.ones((4, 5)), sst=dask.array.ones((4, 5), chunks=2))
        mixed.to_netcdf("now.nc")
        mixed.to_netcdf("later.nc", compute=False).compute()
        for name in "now.nc", "later.nc":
            assert (xr.load_dataset(name).to_array() == 1).all()
        for compute in True, False:
            swapping = mock.patch.object(writing, "write_into", write_and_swap)
            with swapping, contextlib.suppress(sk.StoreError, OSError):
                mixed.to_netcdf("project/out.nc", compute=compute).compute()
            assert xr.load_dataset("other.nc").equals(other), "they wrote through the link"


@case("hang", seconds=60)
def dasks_threads_take_a_netcdf_files_locks_in_one_order():
    """Each task has a copy of them. Here each copy of the client's lock has the highest address."""
    from distributed import Client, Lock

    def note_order(target, *arguments, put=xr.backends.netCDF4_.NetCDF4ArrayWrapper.__setitem__):
        if target.variable_name == "sst":
            orders.append([isinstance(x, Lock) for x in target.datastore.lock.locks])
        put(target, *arguments)

    def address(x):
        return sys.maxsize if isinstance(x, Lock) else id(x)

    orders = []
    with (
        Client(processes=False, threads_per_worker=1, dashboard_address=None),
        sk.Mesh(1),
        mock.patch.object(xr.backends.locks, "id", address, create=True),
        mock.patch.object(xr.backends.netCDF4_.NetCDF4ArrayWrapper, "__setitem__", note_order),
    ):
        dataset(rain=sk.ones((4, 5)), sst=dask.array.ones((4, 5), chunks=2)).to_netcdf("ocean.nc")
    assert orders and all(order[0] for order in orders), "the order depends on the addresses"


@case("promise", seconds=90)
def a_delayed_write_under_a_client_frees_its_arrays_without_the_garbage_collector():
    """P102: "an array's memory is freed with its last reference"."""
    from distributed import Client

    def are_freed():
        return not any(type(x) is sk.Array for x in gc.get_objects())

    with Client(processes=False, dashboard_address=None), sk.Mesh(1):
        gc.disable()
        for write in xr.Dataset.to_zarr, xr.Dataset.to_netcdf:
            gc.collect()
            write(dataset(sst=sk.ones((4, 5))), write.__name__, compute=False).compute()
            assert comes_true(are_freed, within=10, pause=0.2), f"{write.__name__} keeps an array"


@case("hang", seconds=60)
def a_write_to_a_file_that_hangs_in_a_folder_that_answers_raises():
    """As when one of Lustre's servers of data is down, and that of its metadata is not."""
    thaw = threading.Event()
    with (
        sk.Mesh(1),
        mock.patch.object(publish_steps, "PATIENCE", 1),
        mock.patch.object(folders, "sync", lambda _: thaw.wait()),
        ThreadPoolExecutor(1) as thread,
    ):
        try:
            write = thread.submit(dataset(sst=sk.ones((4, 5))).to_netcdf, "ocean.nc")
            assert isinstance(write.exception(6), sk.StoreError)
        finally:
            thaw.set()


@case("promise", seconds=60)
def exactly_one_chunk_can_be_assigned_to_a_zarr_array():
    """zarr 3.1 hands such a value to its codecs as it is, and they need NumPy's."""
    array = zarr.create_array("ocean.zarr", data=np.ones((4, 5)), chunks=(2, 5))
    with sk.Mesh(1), contextlib.suppress(TypeError):
        array[:2] = sk.full((2, 5), 2.0)
    assert array[:, 0].tolist() == [2, 2, 1, 1], "the assignment raised TypeError"


def leave_lease(store, **told):
    content = json.dumps({"drafts": [], "is_final": False, "deleted": []} | told)
    trees.tree_of(store).write(f"{leases.LEASES}/0", content.encode())


@known_bug
@case("promise", seconds=90)
def a_script_that_was_killed_elsewhere_as_it_deleted_metadata_blocks_nobody():
    """Cause: where a store ignores conditions, a late deletion would spoil any write."""
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = stores.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, is_final=True, process=["another machine"])
        dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w")


def dead_process():
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as script:
        process = leases._process(script.pid)
        script.communicate(b"\n")
    return process


@case("lost", seconds=90)
def a_dead_scripts_deletion_that_the_store_is_slow_to_make_spoils_no_write():
    """Its request lands after its lease has been silent for 20 s, and has been taken over."""
    process = dead_process()
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = stores.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, deleted=["sst/c/0/0"], process=process)
        with contextlib.suppress(sk.StoreError):
            dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w")
            store.store.delete("sst/c/0/0")
            assert (stored(store).sst == 1).all(), "a write that had returned has lost a chunk"


@known_bug
@case("promise", seconds=90)
def a_delayed_write_that_was_killed_as_it_cleared_a_store_can_be_run_again():
    """Cause: its template deletes the very chunks that it then fills, so those are spared."""
    process = dead_process()
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = stores.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, deleted=["sst/c/0/0"], process=process)
        dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w", compute=False).compute()


@case("lost", seconds=90)
def a_dead_scripts_slow_deletion_of_metadata_spoils_no_write():
    """It could not be fenced, and lands after its lease has been silent for 20 s."""
    process = dead_process()
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = stores.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, is_final=True, process=process)
        with contextlib.suppress(sk.StoreError):
            dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w")
            store.store.delete("sst/zarr.json")
            assert "sst/zarr.json" in trees.tree_of(store).keys(""), "a variable has been lost"


@case("lost", seconds=90)
def a_delayed_write_that_fails_says_so_though_a_future_of_its_explanation_lives():
    """P54. The scheduler keeps the first result of each key."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        x = sk.apply_gufunc(lambda row: 1 // 0, "(i)->(i)", sk.ones((4, 5)), output_dtypes=float)
        later, futures = dataset(sst=x).to_zarr("ocean.zarr", compute=False), []

        def job():
            futures.append(client.compute(later))
            futures[-1].result()

        sk.explain(job, sandbox=False)
        with pytest.raises(ZeroDivisionError):
            job()


@case("lost", seconds=90)
def a_delayed_write_that_fails_says_so_though_a_future_of_its_success_lives():
    """P54."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False)
        (first := client.compute(later)).result()
        os.remove("ocean.nc")
        with pytest.raises(OSError):
            later.compute()
        first.release()


@case("promise", seconds=90)
def a_delayed_write_that_succeeds_does_not_raise_a_dry_runs_refusal_again():
    """P76. Without a future that is kept, that showed only by chance."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False)
        with pytest.raises(sk.PlanError), sk.Mesh(1, dry_run=True, sandbox=False):
            (refused := client.compute(later)).result()
        later.compute()
        refused.release()
    assert (xr.load_dataset("ocean.nc").sst == 1).all()


def a_full_disk_for(rows):
    """Writes fail if their arrays have so many rows."""
    write_into = writing.write_into

    def write(arrays, *others):
        if len(arrays[0]) == rows:
            raise OSError("the disk is full")
        write_into(arrays, *others)

    return mock.patch.object(writing, "write_into", write)


@case("lost", seconds=90)
def each_attempt_at_a_batch_of_delayed_writes_has_outcomes_of_its_own():
    """And a task that needs a write does not run on the strength of an earlier attempt."""
    from distributed import Client, wait

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        batch = [dataset(sst=sk.ones((n, 5))).to_zarr(f"{n}.zarr", compute=False) for n in (2, 3)]
        unrelated, attempts = dask.delayed(lambda: None)(), []  # Only cloudpickle can send it.
        for rows in 2, 3, None:
            mark = dask.delayed(lambda _, name: Path(name).touch())(batch[1], f"done-{rows}")
            with a_full_disk_for(rows):
                attempts.append(client.compute([unrelated, *batch, mark]))
            wait(attempts[-1])
        failures = [[bool(future.exception()) for future in futures] for futures in attempts]
    assert failures == [[0, 1, 0, 0], [0, 0, 1, 1], [0, 0, 0, 0]], failures
    assert sorted(map(str, Path().glob("done-*"))) == ["done-2", "done-None"]


@case("lost", seconds=90)
def a_delayed_write_that_fails_as_it_is_persisted_says_so_though_its_success_lives():
    from distributed import Client

    with Client(processes=False, dashboard_address=None), sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_zarr("ocean.zarr", compute=False)
        (first := later.persist()).compute()
        with a_full_disk_for(4), pytest.raises((OSError, TypeError)) as raised:
            later.persist().compute()
        assert "the disk is full" in f"{raised.value} {raised.value.__cause__}"
        first.compute()


@known_bug
@case("promise", seconds=90)
def a_delayed_write_that_succeeds_does_not_raise_the_error_of_a_persisted_one_again():
    """Cause: what `persist` returns has the write's own key, and brings the failure under it."""
    from distributed import Client

    with Client(processes=False, dashboard_address=None) as client, sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_zarr("ocean.zarr", compute=False)
        with a_full_disk_for(4), pytest.raises(OSError):
            (failed := client.compute(later.persist())).result()
        later.compute()
        failed.release()


@case("lost")
def zarr_array_can_be_assigned_its_own_flipped_values():
    """P55, and packages.md, which lists `z[...] = x` as a way to write."""
    values = np.arange(4000.0).reshape(40, 100)
    z = zarr.create_array("sst.zarr", data=values, chunks=(1, 100))
    with sk.Mesh(2):
        flipped = sk.open_zarr(z)[::-1]
        z[...] = flipped
    np.testing.assert_array_equal(z[...], values[::-1])


if __name__ == "__main__":
    main()
