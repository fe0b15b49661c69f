"""What lasts on a worker: its filter, what unwatched code has left open, and its setups."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import warnings
from pathlib import Path

import fsspec
import joblib
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.cluster.cases_dask_waits import ending_all_that_is_started, local_client
from tests.support.cases import Skipped, case, known_bug, main, own_network
from tests.support.scenes.remote_files import web_server

# A filter for Zarr whose gain is a setting of its module, as a calibration may be.
CODEC = """
import numcodecs, numpy as np
GAIN = 1.0
class Gain(numcodecs.abc.Codec):
    codec_id = "lab.gain"
    def encode(self, data):
        return np.frombuffer(data, "f8") / GAIN
    def decode(self, data, out=None):
        return np.frombuffer(data, "f8") * GAIN
numcodecs.register_codec(Gain)
"""


def doubled():
    return float(sk.map_blocks(lambda a: 2 * a, sk.ones(4), dtype=float).max())


def module(name, text):
    Path(f"{name}.py").write_text(text)
    sys.path.insert(0, os.getcwd())
    return __import__(name)


@case("wrong")
def shell_script_of_a_local_map_sees_every_file_after_a_lazy_function():
    """The worker keeps its filter, and passes it on to the shell."""
    if not shutil.which("dash"):
        raise Skipped("it needs dash, which is /bin/sh on Debian and Ubuntu")
    os.mkdir("day")
    for k in range(200):
        Path(f"day/{k}.txt").write_text("1\n")

    def total(comm):
        loop = 'for f in day/*; do [ -f "$f" ] || continue; cat "$f" & done; wait'
        return np.array([len(subprocess.check_output(["dash", "-c", loop]).split())])

    with sk.Mesh(1):
        assert doubled() == 2
        assert sk.local_map(total, placements=[sk.Shard(0)]).to_numpy().tolist() == [200]
        assert doubled() == 2


@case("wrong")
def whatever_a_local_map_has_left_open_counts_as_a_touch_until_it_is_closed():
    np.save("table.npy", np.ones(4))
    with socket.create_server(("127.0.0.1", 0)) as server, sk.Mesh(2, machines=2):
        address = server.getsockname()
        openers = {
            "table.npy": lambda: open("table.npy", "rb"),
            "table.npy, which": lambda: np.load("table.npy", mmap_mode="r")._mmap,
            "a connection": lambda: socket.create_connection(address),
            "the process": lambda: subprocess.Popen("cat", stdin=subprocess.PIPE),
        }
        for name, opener in openers.items():

            def keep(comm, opener=opener):
                sys.kept = opener()
                comm.all_reduce(1.0)  # The workers' own link is no touch.

            sk.local_map(keep, placements=[])
            with pytest.raises(RuntimeError, match=f"{name}.*left open.*pure=False"):
                doubled()
            sk.local_map(lambda _: sys.kept.__exit__(None, None, None), placements=[])
            assert doubled() == 2


@case("wrong")
def pool_of_a_setup_counts_as_a_touch_but_its_log_does_not():
    def start_log():
        sys.log = open("log", "a")

    def start_pool():
        joblib.Parallel(2)(joblib.delayed(abs)(k) for k in range(2))

    with sk.Mesh(1, setup=start_log) as mesh:
        assert doubled() == 2
        mesh.add_imports(setup=start_pool)
        with pytest.raises(RuntimeError, match=r"the process.*pure=False"):
            doubled()


@case("promise")
def declared_module_that_has_loaded_its_table_and_only_computes_stays_lazy():
    np.save("table.npy", 3.0)
    text = "import numpy, warnings\nGAIN = numpy.load('table.npy')\n"
    tides = module("tides", text + "def f(a):\n warnings.warn('old')\n return a * GAIN")
    zarr.create_array("ones", data=np.ones((6000, 1000)), chunks=(100, 1000))
    with sk.Mesh(2, imports=["tides"]) as mesh:
        ones = sk.open_zarr("ones").rechunk((100, -1))
        assert sk.map_blocks(tides.f, ones, dtype=float)[700, 0] == 3
        assert mesh.stats().bytes_read == 100 * 1000 * 8


@case("wrong")
def workers_own_requests_are_not_the_functions_but_their_connection_is_a_touch():
    """A worker fetches its next chunks while a function runs, on threads that this could use."""

    def slow(block):
        time.sleep(0.01)
        return block + 1

    def asking(block):
        return block + float(fsspec.filesystem("http").cat_file(f"{url}/offset"))

    Path("offset").write_text("1")
    zarr.create_array("ones", data=np.ones((20_000, 500)), chunks=(100, 500))
    with web_server() as url, sk.Mesh(1, memory_limit="20 MiB", spill=False, audit=0):
        ones = sk.open_zarr(f"{url}/ones").rechunk((100, -1))
        assert sk.map_blocks(slow, ones, dtype=float).mean() == 2
        with pytest.raises(RuntimeError, match="pure=False"):
            float(sk.map_blocks(asking, ones, dtype=float).mean())


def assert_keeps_its_gain(machines, before_the_loss=lambda mesh: None):
    def calibrate():
        gains.GAIN = 4.0

    gains = module("gains", CODEC)
    calibrate()
    ones, filters = np.ones((400, 500)), [gains.Gain()]
    zarr.create_array("a.zarr", data=ones, chunks=(100, 500), zarr_format=2, filters=filters)
    with sk.Mesh(2, machines=machines, on_failure="recover") as mesh:
        mesh.add_imports("gains", setup=calibrate)
        assert float((sk.open_zarr("a.zarr") * 1).mean()) == 1
        before_the_loss(mesh)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        for _ in range(2):
            assert (mean := float((sk.open_zarr("a.zarr") * 1).mean())) == 1, f"it is now {mean}"
        return mesh.recovery_counts


@case("wrong")
def new_workers_run_the_setup_that_add_imports_was_given():
    assert assert_keeps_its_gain(1)["restarts"] == 1


@case("wrong")
def replacement_that_begins_from_a_baseline_runs_the_setup_of_add_imports():
    def await_a_baseline(mesh):
        def has_one():
            float(sk.sin(sk.arange(1e7)).sum())
            return mesh.recovery_counts["baselines"] > before

        before = mesh.recovery_counts["baselines"]
        assert comes_true(has_one, 90), "the case was not set up"

    assert assert_keeps_its_gain(2, await_a_baseline)["successors"] == 1


def assert_trial_makes_no_cache(write):
    def less_the_first(block):
        if not os.path.exists("first.nc"):
            write(float(block[0]))
        return block - xr.load_dataset("first.nc").first

    with sk.Mesh(1, pure=False), contextlib.suppress(sk.PlanError):
        assert sk.map_blocks(less_the_first, sk.full(4, 7.0)).max() == 0


@case("wrong")
def trial_makes_no_cache_through_xarray():
    assert_trial_makes_no_cache(lambda x: xr.Dataset(attrs={"first": x}).to_netcdf("first.nc"))
    assert not os.path.exists("first.nc")


@case("wrong")
def trial_makes_no_cache_through_a_library_in_c():
    def write(first):
        with netCDF4.Dataset("first.nc", "w") as file:
            file.first = first

    initialise = netCDF4.Dataset.__init__
    assert_trial_makes_no_cache(write)
    assert not os.path.exists("first.nc")
    assert netCDF4.Dataset.__init__ is initialise
    write(1.0)


@case("wrong")
def trial_makes_no_cache_through_a_library_that_it_is_the_first_to_import():
    def by_h5py(block):
        import h5py

        h5py.File("cache", "w").close()

    def by_arrow(block):
        import pyarrow.parquet

        pyarrow.parquet.write_table(pyarrow.table({"a": block}), "cache")

    with sk.Mesh(1, pure=False):
        for function in by_h5py, by_arrow:
            with pytest.raises(sk.PlanError, match="made-up data"):
                sk.map_blocks(function, sk.ones(4))
            assert not os.path.exists("cache")


@case("promise")
def trial_may_read_netcdf_and_write_it_in_memory():
    def through_memory(block):
        import h5py

        netCDF4.Dataset("scratch.nc", "w", diskless=True).close()
        h5py.File("scratch.h5", "w", driver="core", backing_store=False).close()
        with netCDF4.Dataset("table.nc") as file:
            return block * file.gain

    xr.Dataset(attrs={"gain": 2}).to_netcdf("table.nc")
    with sk.Mesh(1, pure=False):
        assert sk.map_blocks(through_memory, sk.ones(4)).max() == 2


@known_bug
@case("wrong")
def trial_makes_no_cache_through_any_other_compiled_code():
    def less_the_first(block):
        import pyarrow.feather

        if not os.path.exists("first"):
            pyarrow.feather.write_feather(pyarrow.table({"a": block}), "first")
        return block - pyarrow.feather.read_table("first")["a"][0].as_py()

    with sk.Mesh(1, pure=False), contextlib.suppress(sk.PlanError):
        assert sk.map_blocks(less_the_first, sk.full(4, 7.0)).max() == 0


@known_bug
@case("wrong")
def function_does_not_go_without_a_file_that_the_workers_folder_of_that_name_lacks():
    own_network()
    os.mkdir("home")
    Path("home/correction").touch()
    with ending_all_that_is_started():
        client = local_client(0)
        line = 'mount -n -t tmpfs none home; exec "$@"'
        worker = "-m", "dask", "worker", client.scheduler.address, "--nthreads=1", "--no-dashboard"
        subprocess.Popen(["unshare", "-m", "sh", "-ec", line, "sh", sys.executable, *worker])
        with sk.Mesh(1, cluster=client, queue_timeout=60, pure=False, audit=0):
            os.chdir("home")
            y = sk.map_blocks(lambda a: a + os.path.exists("correction"), sk.ones(4), dtype=float)
            with contextlib.suppress(RuntimeError):
                assert y.max() == 2


@known_bug
@case("wrong")
def change_to_a_declared_module_reaches_a_line_that_the_audit_leaves_out():
    tides = module("tides", "DATUM = 0\ndef height(a): return a - DATUM * (a[0] == 1235)")
    tides.DATUM = 1
    with sk.Mesh(2, imports=["tides"]), contextlib.suppress(RuntimeError):
        rows = sk.arange(4000.0)[:, None] + sk.zeros((4000, 1000))
        y = sk.apply_gufunc(tides.height, "(n)->(n)", rows, output_dtypes=float, vectorize=True)
        assert y.persist()[1235, 0] == 1234


@case("wrong")
def overflow_stops_a_script_that_turns_warnings_into_errors():
    with sk.Mesh(1), warnings.catch_warnings(action="error", category=RuntimeWarning):
        x = sk.full(4, 1e200)
        with pytest.raises((RuntimeWarning, sk.PlanError)):
            (x * x).to_numpy()


@known_bug
@case("wrong")
def overflow_within_a_longer_function_stops_such_a_script_too():
    with sk.Mesh(1), warnings.catch_warnings(action="error", category=RuntimeWarning):
        x = sk.full(4, 1e200)
        with pytest.raises((RuntimeWarning, sk.PlanError)):
            np.polyval([1.0, 0.0, 0.0], x).to_numpy()


if __name__ == "__main__":
    main()
