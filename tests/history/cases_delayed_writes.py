"""A write with `compute=False` does not land after it has raised, or in another store."""

import contextlib
import functools
import shutil
import signal
import sys
import threading
import time
import traceback
from pathlib import Path
from unittest import mock

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.history import functions, world, writes
from tests.io.formats.cases_files import s3_server
from tests.support.cases import case, main
from tests.support.probes import probes_in

DIMS = "time", "x"


@case("lost", seconds=120)
def delayed_write_does_not_fill_a_store_that_replaced_its_template():
    """writing.md: "If one replaces a store, writes that had begun in the old one raise".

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
        if world.until(lambda: is_writing() and Path(paths["began"]).exists(), 30):
            time.sleep(0.5)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)

    def on_alarm(*_):
        raise TimeoutError

    paths = {name: str(probes_in() / name) for name in ("began", "go")}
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
        (probes_in() / "go").touch()
        mesh.wait()
        world.until(lambda: (zarr.open_array("ocean.zarr/sst")[...] != 2).any(), 3)
    assert (zarr.open_array("ocean.zarr/sst")[...] == 2).all(), "the write that raised came later"


@case("promise", seconds=120)
def delayed_netcdf_write_that_times_out_brings_the_old_file_back():
    """writing.md, of a template: "If filling it fails, the file that it replaced comes back"."""
    xr.Dataset({"sst": (DIMS, np.zeros((8, 6)))}).to_netcdf("ocean.nc")
    with sk.Mesh(2, shard_above=0):
        time_out_a_delayed_write(xr.Dataset.to_netcdf, path="ocean.nc")
        shutil.copyfile("ocean.nc", "seen.nc")
        (probes_in() / "go").touch()
    assert (xr.load_dataset("seen.nc").sst == 0).all(), "the blank template is still there"


@case("lost", seconds=120)
def delayed_write_does_not_go_on_beside_another_threads_dask_work():
    """A delayed write that times out must not land later, though another thread is using Dask."""
    import dask

    def other_work():
        has_begun.set()
        world.until((probes_in() / "go").exists, 60)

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
        (probes_in() / "go").touch()
        mesh.wait()
        world.until(lambda: (zarr.open_array("ocean.zarr/sst")[...] != 2).any(), 20)
    assert (zarr.open_array("ocean.zarr/sst")[...] == 2).all(), "the write that raised came later"


if __name__ == "__main__":
    main()
