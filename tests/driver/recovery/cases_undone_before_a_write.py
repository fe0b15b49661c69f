"""A write over a source spares the arrays that are undone or evicted at that moment."""

import os
import signal
import sys
import threading

import numpy as np
import psutil
import xarray as xr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.stores import begun


def press_ctrl_c_once_busy(mesh):
    worker = psutil.Process(mesh.workers[0].pid)
    began = worker.cpu_times().user

    def press():
        comes_true(lambda: worker.cpu_times().user > began + 0.2, 30, 0.01)
        os.kill(os.getpid(), signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=press, daemon=True).start()


@case("lost")
def array_that_ctrl_c_undid_outlasts_a_write_over_its_source():
    """P14, P26 and P118. No worker is lost. Without the Ctrl-C, the write copies `total` first."""
    xr.Dataset({"v": (("t", "x"), np.ones((2500, 2500)))}).to_netcdf("restart.nc")
    with sk.Mesh(2, store=begun(f"file://{os.getcwd()}/store"), on_failure="recover") as mesh:
        state = xr.open_dataset("restart.nc", chunks={}, chunked_array_type="skerry")
        total, state, wanted = 10 * state.v.data, state + 1, 10
        mesh.wait()
        for _ in range(200):
            total, wanted = (total * 3 + 1) % 1024, (wanted * 3 + 1) % 1024
        if TRIGGER:
            press_ctrl_c_once_busy(mesh)
        try:
            float(total.sum())
            assert not TRIGGER, "the sum ended before the Ctrl-C"
        except KeyboardInterrupt:
            pass
        state.to_netcdf("restart.nc")
        assert float(total.mean()) == wanted


@case("lost")
def array_that_gave_way_outlasts_a_write_over_its_source():
    """P14. There is no fault. It was evicted for an array that has since been dropped."""
    shape, store = (2048, 2048), begun(f"file://{os.getcwd()}/store")
    xr.Dataset({"v": (("t", "x"), np.ones(shape))}).to_zarr("a.zarr")
    with sk.Mesh(2, store=store, memory_limit="64 MiB", spill=False):
        total = 10 * xr.open_zarr("a.zarr", chunks={}, chunked_array_type="skerry").v.data
        assert float(total.mean()) == float(total.max()) == 10
        if TRIGGER:
            sk.random.default_rng(0).random((7168, 2048)).persist()
        xr.Dataset({"v": (("t", "x"), sk.zeros(shape))}).to_zarr("a.zarr", mode="r+")
        assert float(total.mean()) == 10


def never_converges(block):
    while block.size > 4:
        pass
    return block


@known_bug
@case("hang", seconds=25)
def write_does_not_run_a_stopped_function_that_only_the_traceback_holds():
    """P15. A notebook keeps its last error, whose frames hold an array that never got a name."""
    xr.Dataset({"v": (("t", "x"), np.ones((1024, 1024)))}).to_zarr("a.zarr")
    with sk.Mesh(2) as mesh:
        state = xr.open_zarr("a.zarr", chunks={}, chunked_array_type="skerry")
        later = (state + 1).persist()
        press_ctrl_c_once_busy(mesh)
        try:
            sk.apply_gufunc(
                never_converges, "(i)->(i)", state.v.data, output_dtypes=float
            ).persist().to_numpy()
        except KeyboardInterrupt as error:
            sys.last_value = error if TRIGGER else None
        assert float(later.v.mean()) == 2
        later.to_zarr("a.zarr", mode="r+")


if __name__ == "__main__":
    main()
