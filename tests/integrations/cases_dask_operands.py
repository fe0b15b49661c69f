"""Dask's arrays beside ours."""

import contextlib
import itertools
import os
import signal
import threading
import time
import warnings

import dask
import dask.array as da
import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")
SKERRY = {"chunked_array_type": "skerry"}


@case("hang")
def dask_operand_whose_tasks_read_a_mesh_scalar_does_not_deadlock():
    """P7, P183. A function of Dask's blocks uses `model.max()`, and its result meets our array."""
    with sk.Mesh(2):
        model = sk.arange(6.0)
        peak = model.max()
        obs = da.ones(6, chunks=3).map_blocks(lambda block: block * float(peak), dtype="f8")
        assert np.array_equal((model - obs).to_numpy(), np.arange(6.0) - 5)
        with dask.config.set(scheduler="sync"):
            error = model - obs
        assert np.array_equal(error.to_numpy(), np.arange(6.0) - 5)


@case("wrong")
def dask_operand_from_a_replaced_store_is_not_decoded_with_the_old_scale():
    """P53, and reading.md: a dataset that moves from Dask raises if its file has been replaced."""

    def publish(value, scale, start):
        sst = xr.DataArray(np.full(6, value), {"time": xr.date_range(start, periods=6)}, name="sst")
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -999, "chunks": (3,)}
        sst.to_zarr("obs.zarr", mode="w", encoding={"sst": packing})

    with sk.Mesh(2):
        publish(10.0, 0.01, "2001")
        obs = xr.open_zarr("obs.zarr").sst
        model = obs.copy(data=sk.zeros(6))
        if TRIGGER:
            publish(20.0, 0.1, "2002")
        ways = {
            "asarray": lambda: model + sk.asarray(obs.data),
            "+": lambda: model + obs,
            "where": lambda: model.where(model > 0, obs),
            "concat": lambda: xr.concat([model, obs], "source").sum("source"),
            "apply_ufunc": lambda: xr.apply_ufunc(np.add, model, obs, dask="parallelized"),
        }
        found = {}
        for name, way in ways.items():
            with contextlib.suppress(*[sk.StoreError] * TRIGGER):
                found[name] = way().mean().item()
    wrong = {name: x for name, x in found.items() if not np.isclose(x, 10)}
    assert not wrong, f"the store held 10 for these dates: {wrong}"


@case("crash")
def dask_operand_that_is_too_large_for_the_script_is_refused():
    """P19, and reading.md: a Dask array of over 40% of the free memory gives `PlanError`."""
    count, shape = itertools.count(1), (2000, 10**4, 10**4)

    def read(block):
        assert next(count) < 8, "the script is gathering 1.4 TiB"
        return block  # It is a broadcast, and takes no memory.

    level = da.from_array(np.ones(()), name=False) + 0  # which all the chunks share
    obs = da.broadcast_to(level, shape, (1, *shape[1:])).map_blocks(read, meta=np.empty((0, 0, 0)))
    with sk.Mesh(2), contextlib.suppress(sk.PlanError):
        model = xr.DataArray(sk.zeros(shape[0]), dims="time")
        model - xr.DataArray(obs if TRIGGER else sk.asarray(obs), dims=("time", "y", "x"))
        raise AssertionError("it was not refused")


@case("promise")
def dry_run_does_not_compute_a_dask_operand():
    """P42: a dry run computes nothing, and takes seconds for terabytes."""
    calls = []

    def read(block):
        calls.append(block.size)
        return block

    obs = da.ones(6, chunks=3).map_blocks(read, meta=np.empty(0))
    with sk.Mesh(2, dry_run=True, sandbox=False):
        sk.zeros(6) - (obs if TRIGGER else sk.asarray(obs))
    assert not calls, f"{len(calls)} chunks were computed"


@case("promise")
def dask_operands_from_files_that_have_not_changed_are_read():
    data = xr.Dataset({"v": ("x", np.arange(6.0))}, {"x": range(6)})
    data.to_netcdf("a.nc")
    data.to_zarr("a.zarr")
    with sk.Mesh(1):
        opened = [xr.open_dataset(name, chunks=4).v for name in ("a.nc", "a.zarr")]
        ours = data.v.copy(data=sk.zeros(6))
        for obs in opened:
            assert (ours + obs).sum() == 15 == (ours + obs.mean()).sum()
            assert (ours[1:3] + obs[1:3]).sum() == 3
            assert (ours.data + [obs.data, obs]).sum() == 30


@case("wrong")
def task_that_catches_every_error_gets_a_mesh_scalar():
    def scaled(block):
        with contextlib.suppress(Exception):
            return block * float(peak)
        return block

    with sk.Mesh(1):
        peak = sk.arange(6.0).max()
        moved = sk.asarray(da.ones(6, chunks=3).map_blocks(scaled, dtype="f8"))
        assert moved.to_numpy().tolist() == [5] * 6


@case("lost")
def template_spares_a_store_that_dask_reads_however_it_was_opened():
    """P55. A template is refused if the data has yet to be read from what it replaces."""
    ways = {
        "inline": lambda path: xr.open_dataset(path, chunks={}, inline_array=True).sst.data,
        "from_zarr": lambda path: da.from_zarr(path, "sst"),
        "optimised": lambda path: dask.optimize(xr.open_zarr(path).sst.data + 0)[0],
    }
    usual, lost = {"usual": lambda path: xr.open_zarr(path).sst.data}, {}
    with sk.Mesh(2):
        for name, way in (ways if TRIGGER else usual).items():
            xr.Dataset({"sst": ("x", np.arange(6.0))}).to_zarr(path := f"{name}.zarr")
            both = xr.Dataset({"sst": ("x", way(path)), "model": ("x", sk.ones(6))})
            with contextlib.suppress(ValueError):
                both.to_zarr(path, mode="w", compute=False).compute()
            if not np.array_equal(found := xr.load_dataset(path).sst.values, np.arange(6.0)):
                lost[name] = found
    assert not lost, lost


@case("lost")
def delayed_write_gives_dasks_variable_the_old_values_of_one_that_we_replace():
    """P55, P183. One write corrects `sst`, and keeps its old values as `raw`, which Dask holds."""
    xr.Dataset({"sst": ("x", np.arange(6.0))}).to_zarr("obs.zarr")
    with sk.Mesh(2):
        raw = xr.open_zarr("obs.zarr").sst
        both = xr.Dataset({"sst": raw.clip(max=xr.DataArray(sk.ones(6), dims="x")), "raw": raw})
        try:
            write = both.to_zarr("obs.zarr", mode="a", compute=not TRIGGER)
        except ValueError:
            return
        if TRIGGER:
            write.compute()
    np.testing.assert_array_equal(xr.load_dataset("obs.zarr").raw, np.arange(6.0))


@case("wrong")
def dask_array_moves_to_the_mesh_without_threads_if_the_script_has_ruled_them_out():
    """P1. The script has set the synchronous scheduler, as its reader is not thread-safe."""
    (values := np.arange(16.0).reshape(4, 4)).tofile("days.bin")
    both = threading.Barrier(2)  # If the two reads can overlap, they do.

    def read(day):
        file.seek(32 * day)
        with contextlib.suppress(threading.BrokenBarrierError):
            both.wait(3)
        return np.frombuffer(file.read(32))

    settings = dask.config.set(scheduler="synchronous", num_workers=2)
    with open("days.bin", "rb") as file, settings, sk.Mesh(2):
        days = da.stack([da.from_delayed(dask.delayed(read)(k), (4,), "f8") for k in (0, 2)])
        moved = sk.asarray(days if TRIGGER else days.compute())
        np.testing.assert_array_equal(moved.to_numpy(), values[::2])


@case("hang", seconds=120, long=True)
def dead_worker_is_reported_while_a_dask_array_moves_to_the_mesh():
    """P6. A worker dies during `sk.asarray(x)`, for a Dask array that is slow to compute."""
    over = threading.Event()

    def read():
        os.kill(victim, signal.SIGKILL)
        over.wait(40 * TRIGGER)
        return np.ones(4)

    with sk.Mesh(2) as mesh:
        victim, start = mesh.workers[0].pid, time.monotonic()
        with contextlib.suppress(sk.MeshError):
            sk.asarray(da.from_delayed(dask.delayed(read)(), (4,), "f8")).sum().item()
        over.set()
        assert (waited := time.monotonic() - start) < 30, f"it took {waited:.0f} s"


@case("lost")
def template_spares_a_zarr_array_that_a_function_holds():
    xr.Dataset({"sst": ("x", np.arange(6.0))}).to_zarr("obs.zarr")
    held = zarr.open_array("obs.zarr/sst")
    with sk.Mesh(1), contextlib.suppress(ValueError):
        values = sk.zeros(6).map_blocks(lambda block: block + held[:], dtype="f8")
        xr.Dataset({"sst": ("x", values)}).to_zarr("obs.zarr", mode="w", compute=False).compute()
    np.testing.assert_array_equal(xr.load_dataset("obs.zarr").sst, np.arange(6.0))


if __name__ == "__main__":
    main()
