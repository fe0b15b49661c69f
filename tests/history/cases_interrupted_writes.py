"""Writes to files that meet a signal, a kill or another writer."""

import concurrent.futures
import contextlib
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
from tests.history import world
from tests.support.cases import case, main

DIMS = "time", "x"
FILLS_A_REGION = """
import contextlib, skerry as sk, xarray as xr
with sk.Mesh(2, deadline=60), contextlib.suppress(sk.StoreError):
    ones = xr.Dataset({"sst": (("time", "x"), sk.ones((1000, 50)))})
    ones.to_zarr("ocean.zarr", region={"time": slice(0, 1000)})
"""
STOPS_AS_IT_PUBLISHES = f"""
import time
from skerry.io.formats.publishing import publish_steps as errands
errands.begin_publishing = lambda: (print(flush=True), time.sleep(600))
{FILLS_A_REGION}
"""


@case("hang", seconds=120)
def signal_on_a_busy_machine_leaves_no_netcdf_lock_held():
    """Guarantee 4, and Ctrl-C "leaves the mesh usable".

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


@case("wrong", seconds=120)
def swap_that_is_cut_off_leaves_nothing_that_opens_with_blanks():
    """writing.md: a `skerry-new-…` with metadata in it is "A whole replacement".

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


if __name__ == "__main__":
    main()
