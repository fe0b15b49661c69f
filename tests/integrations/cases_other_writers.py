"""Writes by zarr, netCDF4 and Dask that involve our arrays."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import warnings

import dask.array as da
import distributed
import netCDF4
import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


_COLLEAGUE = """
import skerry as sk, xarray as xr
with sk.Mesh(1):
    xr.Dataset({name: ("x", sk.full(8, 7.0)) for name in "uv"}).to_zarr("flow.zarr", mode="w")
"""


@case("hang")
def one_thread_may_assign_to_zarr_while_another_calls_to_zarr():
    """P7. Threads of a pool each do `z[year] = x`, and `sk.to_zarr` or `sk.open_zarr`."""

    class Output:
        def __fspath__(self):
            if TRIGGER and not other.ident:
                other.start()
                other.join(3)
            return "second.zarr"

    first = zarr.create_array("first.zarr", shape=(8,), chunks=(4,), dtype="f8")
    with sk.Mesh(2):
        other = threading.Thread(target=first.__setitem__, args=(..., x := sk.ones(8)))
        sk.to_zarr(x, Output())
        if not other.ident:
            other.start()
        other.join()
    assert first[...].all() and zarr.open_array("second.zarr")[...].all()


@case("hang")
def result_of_a_function_that_reads_zarr_can_be_assigned_to_zarr():
    """P7. Plain use, with no threads: `z[...] = x`, where a function that made `x` reads a grid."""
    zarr.create_array("area.zarr", data=np.arange(8.0))
    z = zarr.create_array("heat.zarr", shape=(8,), chunks=(2,), dtype="f8")
    with sk.Mesh(2, pure=False):
        heat = sk.ones(8).map_blocks(lambda x: x * zarr.open_array("area.zarr")[...], dtype="f8")
        z[...] = heat if TRIGGER else heat.to_numpy()
    np.testing.assert_array_equal(z[...], np.arange(8.0))


@case("promise")
def append_by_zarr_that_loses_a_worker_leaves_the_old_length():
    """P69. `z.append(x)` raises `MeshError`, and leaves the array longer, with zeros."""
    z = zarr.create_array("sst.zarr", data=np.ones(8), chunks=(4,))
    with sk.Mesh(2) as mesh, contextlib.suppress(sk.MeshError):
        new = sk.ones(8, placements=[sk.Shard(0)])
        if TRIGGER:
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
        z.append(new)
    assert z[...].all(), z[...]


@case("lost")
def netcdf_variable_can_be_stored_over_itself():
    """P55, P183. `dask.array.store(x[::-1], variable)`, where `x` was opened from that NetCDF 3
    variable and has over 64 MiB."""
    days = np.arange(20.0)
    values = np.broadcast_to(days[:, None], (20, 10**6 if TRIGGER else 10))
    xr.Dataset({"sst": (("time", "x"), values)}).to_netcdf("sst.nc", format="NETCDF3_64BIT")
    sk.compat.enable()
    with sk.Mesh(2), netCDF4.Dataset("sst.nc", "r+") as file:
        with contextlib.suppress(sk.StoreError, ValueError):
            da.store(sk.open_netcdf("sst.nc", "sst")[::-1], file["sst"])
        assert set(found := file["sst"][:, 0]) == set(days), found


@case("lost")
def dasks_part_of_a_delayed_write_spares_a_store_that_has_replaced_its_template():
    """P199. A colleague's Skerry replaces the store while Dask computes our second variable."""

    def slow(block):
        subprocess.run([sys.executable, "-c", _COLLEAGUE], check=True)
        return block

    with sk.Mesh(2), contextlib.suppress(sk.StoreError):
        v = da.ones(8).map_blocks(slow if TRIGGER else np.copy, meta=np.empty(0))
        flow = xr.Dataset({"u": ("x", sk.ones(8)), "v": ("x", v)})
        write = flow.to_zarr("flow.zarr", compute=False)
        if not TRIGGER:
            slow(None)
        write.compute()
    np.testing.assert_array_equal(xr.load_dataset("flow.zarr").to_dataarray(), 7)


@case("lost")
def dasks_variable_beside_ours_outlives_its_store_once_persisted_under_a_client():
    """P57, P114, P183: after a dataset's `persist()`, its files may be deleted."""
    xr.Dataset({"sst": ("x", np.arange(6.0))}).to_zarr("obs.zarr")
    one = {"n_workers": 1, "threads_per_worker": 1, "host": "127.0.0.1", "dashboard_address": None}
    with sk.Mesh(2), distributed.Client(**one) as client:
        begun, deleted = distributed.Event(), distributed.Event()
        busy = client.submit(lambda: (begun.set(), deleted.wait(5)))
        begun.wait()
        both = xr.open_zarr("obs.zarr").assign(model=("x", sk.ones(6))).persist()
        if TRIGGER:
            shutil.rmtree("obs.zarr")
        deleted.set()
        busy.result()
        np.testing.assert_array_equal(both.sst.values, np.arange(6.0))


@case("wrong")
def open_netcdf_goes_up_from_where_a_link_leads():
    """P1. `latest/../grid.nc`, where `latest` is a link to one experiment's run."""
    os.makedirs("experiment/run")
    os.symlink("experiment/run", "latest")
    for path, depth in ("grid.nc", 1.0), ("experiment/grid.nc", 2.0):
        xr.Dataset({"depth": ("x", np.full(4, depth))}).to_netcdf(path)
    with sk.Mesh(2):
        run = "latest" if TRIGGER else "experiment/run"
        assert (found := sk.open_netcdf(f"{run}/../grid.nc", "depth").max().item()) == 2, found


if __name__ == "__main__":
    main()
