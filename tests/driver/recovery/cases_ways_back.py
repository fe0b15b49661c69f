"""No array gives up its way back before it has another that fits the limit."""

import contextlib
import ctypes
import functools
import os
import shutil
import signal
import weakref

import numpy as np
import psutil
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, case, main
from tests.support.stores import begun

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}


def recovering(**options):
    store = begun(f"file://{os.getcwd()}/store")
    return sk.Mesh(2, store=store, on_failure="recover", **options)


def kill_a_worker(mesh):
    with contextlib.suppress(psutil.NoSuchProcess):
        (worker := psutil.Process(mesh.workers[0].pid)).kill()
        assert comes_true(lambda: worker.status() == psutil.STATUS_ZOMBIE, 60, 0.01)


def undo_everything(mesh):
    """Leave every array pending, as a cancellation does if the workers have to be replaced."""
    if TRIGGER:
        kill_a_worker(mesh)
        mesh.cancel()


def interrupt_the_sum_of(x):
    """Press Ctrl-C once the workers are well into the step, and have written over its operand."""
    if TRIGGER:
        session, worker = x.mesh._program.session.current, psutil.Process(x.mesh.workers[0].pid)

        def press():
            del session.wait
            began = worker.cpu_times().user
            comes_true(lambda: worker.cpu_times().user > began + 0.1, 10, 0.01)
            raise KeyboardInterrupt

        session.wait = press
        with pytest.raises(KeyboardInterrupt):
            float(x.sum())


@case("lost")
def template_over_its_own_source_outlasts_a_lost_worker():
    """P14, P55 and P76. The template deletes the files from which the new values came."""
    xr.Dataset({"v": (("t", "x"), np.ones((2000, 1000)))}).to_zarr("a.zarr")
    with recovering() as mesh:
        doubled = 2 * xr.open_zarr("a.zarr", **SKERRY)
        mesh.wait()
        write = doubled.to_zarr("a.zarr", mode="w", compute=False)
        if TRIGGER:
            kill_a_worker(mesh)
        write.compute()
    assert np.unique(zarr.open_array("a.zarr/v")[...]).tolist() == [2]


def rewrites_its_restart_file(path, write, side=800):
    """One variable changes, one is only copied, and a total is never written."""
    ones = ("y", "x"), np.ones((side, side))
    first = xr.Dataset({"u": ones, "mask": ones})
    first.to_zarr(path) if path.endswith("zarr") else first.to_netcdf(path)
    with recovering() as mesh:
        state = xr.open_dataset(path, **SKERRY)
        total = 10 * state.u
        mesh.wait()
        for _ in range(3):
            state["u"] = state.u + state.mask
            write(state, path)
            if TRIGGER:
                kill_a_worker(mesh)
        assert (float(state.u.mean()), float(total.mean())) == (4, 10)
    with xr.open_dataset(path) as last:
        assert np.unique(last.u).tolist() == [4]


@case("lost")
def loop_that_rewrites_its_zarr_restart_file_outlasts_lost_workers():
    rewrites_its_restart_file("a.zarr", lambda state, path: state.to_zarr(path, mode="r+"))


@case("lost")
def loop_that_rewrites_its_netcdf_restart_file_outlasts_lost_workers():
    rewrites_its_restart_file("a.nc", xr.Dataset.to_netcdf)


@case("lost")
def loop_that_rewrites_its_restart_file_by_save_mfdataset_outlasts_lost_workers():
    rewrites_its_restart_file("a.nc", lambda state, path: xr.save_mfdataset([state], [path]), 50)


@case("lost")
def arrays_outlast_every_other_write_over_their_source():
    def by_regions(x, path):
        for rows in slice(0, 20), slice(20, 40):
            xr.Dataset({"v": (("t", "x"), x[rows])}).to_zarr(
                path, region={"t": rows}, safe_chunks=False
            )

    writes = [
        by_regions,
        lambda x, path: xr.Dataset({"v": (("t", "x"), x)}).to_zarr(path, mode="w"),
        lambda x, path: sk.to_zarr(x, path, "v", overwrite=True),
        lambda x, path: zarr.open_array(f"{path}/v").__setitem__(..., x),
    ]
    with recovering() as mesh:
        for k, write in enumerate(writes):
            xr.Dataset({"v": (("t", "x"), np.ones((40, 30)))}).to_zarr(path := f"{k}.zarr")
            written, other = (sk.open_zarr(path, "v") * n for n in (2, 3))
            mesh.wait()
            write(written, path)
            if TRIGGER:
                kill_a_worker(mesh)
            assert (float(written.mean()), float(other.mean())) == (2, 3), k


@case("lost")
def ctrl_c_as_a_save_frees_the_lineage_leaves_the_save_as_the_way_back():
    """P118, P14 and P28. The freeing of the lineage itself sends the signal."""
    with recovering() as mesh:
        sk.save(sk.zeros((1000, 1000)), "state")

        def step(block):
            return block + 1

        x = sk.map_blocks(step, sk.load("state"), dtype=float) + 1
        mesh.wait()
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell may have it ignored.
        # It runs no Python, so the signal is handled where one from the terminal would be.
        press = functools.partial(next, map(ctypes.CDLL(None).kill, [os.getpid()], [signal.SIGINT]))
        watch = weakref.ref(step, press) if TRIGGER else None
        with contextlib.suppress(KeyboardInterrupt):
            del step
            sk.save(x, "state")
        del watch
        mesh.cancel()
        kill_a_worker(mesh)
        assert float(x.mean()) == 2


@case("lost")
def total_of_uploads_comes_back_after_ctrl_c():
    """P26, P118 and P15. There is room for five of the twelve uploads."""
    rng, shape, turns = np.random.default_rng(0), (2500, 2500), 200
    wanted = np.zeros((3, shape[1]))
    with sk.Mesh(2, memory_limit="128 MiB", spill=False, on_failure="recover") as mesh:
        total = sk.zeros(shape)
        for _ in range(12):
            day = rng.integers(0, 9, shape).astype(float)
            wanted += day[:3]
            total += sk.asarray(day)
        mesh.wait()
        for _ in range(turns):
            total, wanted = (total * 3 + 1) % 1024, (wanted * 3 + 1) % 1024
        interrupt_the_sum_of(total)
        assert np.array_equal(total[:3].to_numpy(), wanted)
        undo_everything(mesh)
        assert np.array_equal(total[:3].to_numpy(), wanted)


def smoothed(x):
    return x + 0.1 * (np.roll(x, 1, 0) + np.roll(x, -1, 1) - 2 * x)


def stencil_loop():
    """Return its state, which takes 34 MiB on each worker, and the greatest value of each turn."""
    x, peaks = sk.random.default_rng(0).random((3000, 3000)), []
    for _ in range(20):
        x = smoothed(x)
        peaks.append(x.max())
        assert float(peaks[-1]) < 1
    return x, peaks


@case("lost")
def state_of_a_stencil_loop_comes_back_after_ctrl_c():
    """P26 and P15. Its turns fit one at a time, and not together."""
    with sk.Mesh(2, memory_limit="56 MiB", spill=False):
        x = stencil_loop()[0]
        wanted = x[0, :2].to_numpy()
        for _ in range(150):
            x, wanted = np.sin(x), np.sin(wanted)
        interrupt_the_sum_of(x)
        assert np.allclose(x[0, :2].to_numpy(), wanted, rtol=1e-12)


@case("lost")
def state_comes_back_though_the_undone_results_of_its_turns_hold_the_earlier_states():
    with sk.Mesh(2, memory_limit="56 MiB", spill=False, on_failure="recover") as mesh:
        x, peaks = stencil_loop()
        wanted = x[0, :2].to_numpy(), list(map(float, peaks))
        undo_everything(mesh)
        assert np.array_equal(x[0, :2].to_numpy(), wanted[0])
        assert list(map(float, peaks)) == wanted[1]


@case("lost")
def release_keeps_a_raster_whose_file_has_gone():
    """P31. Its reader has no version for the driver to compare."""
    rasterio, values = pytest.importorskip("rasterio"), np.arange(400_000, dtype="f4")
    how = {"width": 800, "height": 500, "count": 1, "dtype": "float32"}
    with rasterio.open("scene.tif", "w", "GTiff", **how) as file:
        file.write(values := values.reshape(1, 500, 800))
    with sk.Mesh(2, store=begun(f"file://{os.getcwd()}/store")) as mesh:
        scenes = [
            xr.open_dataset("scene.tif", **SKERRY, from_array_kwargs={"unchanging": word})
            for word in (False, True)
        ]
        for scene in scenes:
            scene.band_data.data.to_numpy()
        os.remove("scene.tif")
        assert mesh.release()
        for scene in scenes:
            assert np.array_equal(scene.band_data.data.to_numpy(), values)


@case("lost")
def array_whose_file_has_gone_unseen_is_not_evicted():
    """xarray's own decoders read it, so only the workers see the versions of its chunks."""
    shape, attributes = (2048, 2048), {"_Unsigned": "true"}
    xr.Dataset({"v": (("t", "x"), np.ones(shape, "i1"), attributes)}).to_zarr("a.zarr")
    with sk.Mesh(2, memory_limit="64 MiB", spill=False) as mesh, mesh._program.lock:
        x = xr.open_zarr("a.zarr", **SKERRY).v.data * 2.0
        assert float(x.mean()) == float(x.max()) == 2 and x._get().node.name is not None
        if TRIGGER:
            shutil.rmtree("a.zarr")
        with contextlib.suppress(sk.PlanError):
            sk.random.default_rng(0).random((7168, 2048)).persist()
        assert float(x.mean()) == 2


def nearly_full():
    """Six arrays that leave less of the limit free than it takes to load one, and their sums."""
    fields = [sk.arange(2**22, dtype=float) * k for k in range(1, 7)]
    return fields, [float(x.sum()) for x in fields]


@case("crash")
def checkpoint_may_evict_one_of_its_own_arrays():
    """P30 and P14. Every array then comes back, though together they fill the limit."""
    with recovering(spill=False, memory_limit="98 MiB") as mesh:
        fields, totals = nearly_full()
        with mesh._program.lock:
            assert mesh._program.checkpoints.secure()
        for _ in range(2):
            assert [float(x.sum()) for x in fields] == totals
            kill_a_worker(mesh)
        assert [float(x.sum()) for x in fields] == totals


@case("lost")
def checkpoints_come_back_though_later_arrays_have_filled_the_limit():
    with recovering(spill=False, memory_limit="98 MiB") as mesh:
        fields = []
        for k in range(6):
            assert mesh.release()
            fields.append((sk.arange(2**22, dtype=float) % (k + 1)).persist())
        for lose in kill_a_worker, undo_everything:
            lose(mesh)
            assert [float(x.max()) for x in reversed(fields)] == [5, 4, 3, 2, 1, 0]


@case("lost")
def saved_view_outlasts_its_file_a_worker_and_then_its_save():
    zarr.create_array("a.zarr", data=np.ones((500, 2000)))
    with recovering() as mesh:
        sk.save(view := (sk.open_zarr("a.zarr") + 1)[1:].T, "result")
        shutil.rmtree("a.zarr")
        if TRIGGER:
            kill_a_worker(mesh)
            mesh.recover()
        sk.save(sk.zeros(3), "result")
        kill_a_worker(mesh)
        assert float(view.mean()) == 2


@case("lost")
def array_whose_file_has_gone_outlasts_the_replacement_of_its_save():
    zarr.create_array("a.zarr", data=np.ones((500, 2000)))
    with recovering() as mesh:
        sk.save(x := sk.open_zarr("a.zarr") + 1, "state")
        shutil.rmtree("a.zarr")
        anomaly, x = x - 5, x + 1
        if TRIGGER:
            sk.save(x, "state")
        kill_a_worker(mesh)
        assert (float(anomaly.mean()), float(x.mean())) == (-3, 3)


def plus_one(block):
    return block + 1


@case("promise")
def two_kills_do_not_lower_the_limit():
    """P312. A replacement that is given up, and not killed, does not count."""
    with sk.Mesh(2, machines=2, memory_limit="2 GiB", on_failure="recover") as mesh:
        x = sk.ones((6000, 6000)).rechunk((250, 6000))
        for _ in range(2):
            assert float(sk.map_blocks(plus_one, x, dtype=float).mean()) == 2
            if TRIGGER:
                kill_a_worker(mesh)
            assert float(x.mean()) == 1
        assert mesh.memory_limit == 2**31, f"two kills lowered the limit to {mesh.memory_limit}"


@case("promise")
def refused_work_leaves_a_lowered_limit_low():
    """P312 and P313. One is refused on its line, and one as it is read."""
    with sk.Mesh(2, memory_limit="600 MiB", on_failure="recover") as mesh:
        x = sk.ones((4, 9_000_011)) + sk.arange(4.0)[:, None]
        total = float(x.sum())
        for _ in range(3):
            kill_a_worker(mesh)
            assert float(x.sum()) == total
        assert (lowered := mesh.memory_limit) < 300 * 2**20, "the limit was not lowered at all"
        whole = functools.partial(sk.map_blocks, plus_one, dtype=float)
        refused = [
            lambda: sk.fft.fft(x, axis=1),
            lambda: whole(sk.arange(4e8).rechunk(-1)).max().item(),
        ]
        for work in refused:
            with pytest.raises(sk.PlanError):
                work()
            assert mesh.memory_limit == lowered


if __name__ == "__main__":
    main()
