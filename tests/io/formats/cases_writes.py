"""Writes of Zarr and NetCDF that meet another scheduler, a signal, or a store that is slow."""

import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import dask.array
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.api.adapters import writing
from skerry.io.formats import errands, folders, leases, trees, zarrs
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


@known_bug
@case("lost", seconds=60)
def a_delayed_write_does_not_fill_a_netcdf_file_that_was_written_over_its_template():
    """Cause: xarray's own writer empties the file and writes in it, which keeps its inode."""
    options = {"engine": "netcdf4", "format": "NETCDF3_64BIT"}
    with sk.Mesh(1):
        later = dataset(sst=sk.ones((4, 5))).to_netcdf("ocean.nc", compute=False, **options)
        dataset(sst=np.zeros((4, 5))).to_netcdf("ocean.nc", **options)
        with contextlib.suppress(sk.StoreError):
            later.compute()
    assert (xr.load_dataset("ocean.nc").sst == 0).all(), "the later write is lost"


@known_bug
@case("hang", seconds=60)
def a_write_to_a_file_that_hangs_in_a_folder_that_answers_raises():
    """As when one of Lustre's servers of data is down, and that of its metadata is not.

    Cause: nothing tells that from the sync of a large file, which may rightly take minutes.
    """
    thaw = threading.Event()
    with (
        sk.Mesh(1),
        mock.patch.object(errands, "PATIENCE", 1),
        mock.patch.object(folders, "sync", lambda _: thaw.wait()),
        ThreadPoolExecutor(1) as thread,
    ):
        try:
            write = thread.submit(dataset(sst=sk.ones((4, 5))).to_netcdf, "ocean.nc")
            assert isinstance(write.exception(6), sk.StoreError)
        finally:
            thaw.set()


def leave_lease(store, **told):
    content = json.dumps({"drafts": [], "is_final": False, "deleted": []} | told)
    trees.tree_of(store).write(f"{leases.LEASES}/0", content.encode())


@known_bug
@case("promise", seconds=90)
def a_script_that_was_killed_elsewhere_as_it_deleted_metadata_blocks_nobody():
    """Cause: it cannot be told from one that is paused, whose deletion would spoil any write."""
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = zarrs.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, is_final=True, process=["another machine"])
        dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w")


@known_bug
@case("lost", seconds=90)
def a_dead_scripts_deletion_that_the_store_is_slow_to_make_spoils_no_write():
    """Cause: its requests are taken to have landed once its lease has been silent for 20 s."""
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as script:
        process = leases._process(script.pid)
        script.communicate(b"\n")
    with s3_server(), sk.Mesh(1), mock.patch.object(folders, "PATIENCE", 0.3):
        store = zarrs.store_at("s3://ocean/sst", None, read_only=False)
        leave_lease(store, deleted=["sst/c/0/0"], process=process)
        with contextlib.suppress(sk.StoreError):
            dataset(sst=sk.ones((4, 5))).to_zarr(store, mode="w")
            store.store.delete("sst/c/0/0")
            assert (stored(store).sst == 1).all(), "a write that had returned has lost a chunk"


if __name__ == "__main__":
    main()
