"""Users' own files: Zarr and NetCDF, read and written directly and through xarray.

Each case asserts what is right. One that may honestly be mended by a refusal accepts that too.
"""

import asyncio
import concurrent.futures
import contextlib
import errno
import json
import os
import re
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import xarray as xr
import zarr
from xarray import save_mfdataset  # before xarray has met one of Skerry's arrays

import skerry as sk
from skerry.system import syscalls
from tests.support.cases import Skipped, case, known_bug, main
from tests.support.clusters import free_ports
from tests.support.probes import probes_in
from tests.support.processes import wait_for_end
from tests.support.servers import Server
from tests.support.stores import begun

SKERRY = {"chunked_array_type": "skerry"}
DIMS = ("time", "x")
REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError, OSError
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


def noise(*shape):
    return np.random.default_rng(0).random(shape)


def dataset(**variables):
    return xr.Dataset({name: (DIMS, values) for name, values in variables.items()})


def archive(path, rows, **variables):
    """A Zarr store with `rows` rows to a chunk."""
    chunks = {name: {"chunks": (rows, x.shape[1])} for name, x in variables.items()}
    dataset(**variables).to_zarr(path, encoding=chunks)


def stored(path):
    """What a reader without Skerry finds."""
    return xr.open_zarr(path, chunks=None).load()


def until(is_so, seconds=60):
    end = time.monotonic() + seconds
    while not is_so():
        assert time.monotonic() < end, "the case was not set up: what it waits for never came"
        time.sleep(0.001)


def when(is_so, harm):
    """Do some harm from another thread. The event says whether it has been done."""
    done = threading.Event()
    threading.Thread(target=lambda: (until(is_so), harm(), done.set()), daemon=True).start()
    return done


def slow(variable):
    """The same values. The workers make the file "waiting", and compute until "go" exists."""
    here = probes_in()

    def wait(block):
        if block.size > 1:
            (here / "waiting").touch()
            while not (here / "go").exists():
                pass
        return block

    return xr.apply_ufunc(wait, variable, dask="parallelized", output_dtypes=[variable.dtype])


def on(mesh):
    return {**SKERRY, "from_array_kwargs": {"mesh": mesh}}


@contextlib.contextmanager
def s3_server():
    """An imitation of S3 on the loopback, with a bucket "ocean". It gives its process and URL."""
    script = (
        "import sys; from moto.server import ThreadedMotoServer as S; s = S('127.0.0.1', 0, False);"
        "s.start(); print(s.get_host_and_port()[1], flush=True); sys.stdin.read()"
    )
    with subprocess.Popen([sys.executable, "-c", script], **PIPES) as server:
        try:
            if not (port := server.stdout.readline().strip()):
                raise Skipped("moto is not installed")
            url = f"http://127.0.0.1:{port}"
            urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT"))
            os.environ.update(AWS_ENDPOINT_URL=url, AWS_REGION="us-east-1")
            os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
            yield server, url
        finally:
            server.kill()


@contextlib.contextmanager
def cluster():
    """Two stand-in machines, which a driver cannot kill. It gives their address and their nodes."""
    import psutil

    port = free_ports(400)
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    command = [sys.executable, "-m", "skerry", "up", "--data=data", "--cores=1", f"--port={port}"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as short:  # for Ray's sockets
        settings = {"env": os.environ | {"TMPDIR": short}, "stderr": subprocess.STDOUT, **PIPES}
        with subprocess.Popen(command, **settings) as up:
            try:
                lines = (re.search('cluster="(.*)"', line) for line in up.stdout)
                if not (said := next(filter(None, lines), None)):
                    raise Skipped("`skerry up` did not start")
                yield said[1], psutil.Process(up.pid).children()
            finally:
                family = psutil.Process(up.pid).children(recursive=True)
                for process in family:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.resume()
                up.terminate()
                wait_for_end(family, 20)


# A plan that is only a plan


@case("lost", seconds=90)
def explaining_a_script_leaves_its_last_output_alone():
    """`skerry explain job.py` leaves the store that the job would replace as it is."""
    archive("in.zarr", 10, sst=(values := noise(40, 50)))
    Path("job.py").write_text(
        "import xarray as xr\n"
        "ds = xr.open_zarr('in.zarr', chunked_array_type='skerry')\n"
        "(ds + 1).to_zarr('out.zarr', mode='w')\n"
    )
    archive("out.zarr", 10, sst=values + 1)  # as the last real run left it
    command = [sys.executable, "-m", "skerry", "explain", "job.py", "--mesh", "2x2"]
    subprocess.run(command, timeout=80)
    found = stored("out.zarr").sst.values
    assert np.array_equal(found, values + 1), f"{np.isnan(found).mean():.0%} of it is now NaN"


@case("lost", seconds=60)
def a_dry_run_appends_nothing():
    """An append on `Mesh(dry_run=True)` does not lengthen the user's store."""
    archive("in.zarr", 10, sst=noise(40, 50))
    archive("out.zarr", 10, sst=(old := -noise(40, 50)))
    with sk.Mesh((2,), dry_run=True, sandbox=False), contextlib.suppress(sk.PlanError):
        xr.open_zarr("in.zarr", **SKERRY).to_zarr("out.zarr", append_dim="time")
    found = stored("out.zarr").sst.values
    assert np.array_equal(found, old), f"its shape went from {old.shape} to {found.shape}"


# NetCDF, which is written as a staged write and renamed


@case("lost", seconds=60)
def netcdf_mode_r_plus_keeps_the_other_variables():
    """`to_netcdf(path, mode="r+")` adds to the file, as "a" does."""
    dataset(sst=noise(4, 5)).to_netcdf("ocean.nc")
    with sk.Mesh((2,)), contextlib.suppress(ValueError):
        dataset(salt=noise(4, 5)).chunk(**SKERRY).to_netcdf("ocean.nc", mode="r+")
    assert "sst" in (found := list(xr.load_dataset("ocean.nc"))), f"the file has only {found}"


@case("lost", seconds=60)
def netcdf_append_takes_no_file_from_a_program_that_is_writing_it():
    """A program that has the file open to append loses nothing by our append."""
    dataset(sst=noise(4, 5)).to_netcdf("ocean.nc")
    other = (
        "import netCDF4\n"
        "with netCDF4.Dataset('ocean.nc', 'a') as file:\n"
        "    input('open\\n')\n"
        "    file.createVariable('rain', 'f8', ('time', 'x'))[:] = 7\n"
    )
    with sk.Mesh((2,)), subprocess.Popen([sys.executable, "-c", other], **PIPES) as model:
        assert model.stdout.readline() == "open\n"
        with contextlib.suppress(*REFUSALS):
            dataset(salt=noise(4, 5)).chunk(**SKERRY).to_netcdf("ocean.nc", mode="a")
        model.communicate("\n")
    assert model.returncode == 0
    assert "rain" in (found := list(xr.load_dataset("ocean.nc"))), f"the file has only {found}"


@case("lost", seconds=60)
def a_delayed_netcdf_write_spares_its_own_source():
    """`to_netcdf(source, compute=False)` puts no template over data that has yet to be read."""
    dataset(sst=(values := noise(40, 50))).to_netcdf("ocean.nc", format="NETCDF3_64BIT")
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        kelvin = xr.open_dataset("ocean.nc", chunks={}, **SKERRY) + 273
        kelvin.to_netcdf("ocean.nc", format="NETCDF3_64BIT", compute=False).compute()
    found = xr.load_dataset("ocean.nc").sst.values
    is_kept = np.array_equal(found, values) or np.array_equal(found, values + 273)
    assert is_kept, f"{np.isnan(found).mean():.0%} of the only copy is now NaN"


@case("lost", seconds=60)
def save_mfdataset_is_guarded_however_it_was_imported():
    """After `from xarray import save_mfdataset`, a failed write still leaves the old file."""
    archive("in.zarr", 10, sst=noise(40, 50))
    Path("in.zarr/sst/c/2/0").write_bytes(b"junk")
    with sk.Mesh((2,)):
        for name, save in ("control", lambda *x: xr.save_mfdataset(*x)), ("early", save_mfdataset):
            dataset(sst=(old := -noise(40, 50))).to_netcdf(f"{name}.nc")
            with contextlib.suppress(*REFUSALS):
                save([xr.open_zarr("in.zarr", **SKERRY)], [f"{name}.nc"])
            found = xr.load_dataset(f"{name}.nc").sst.values
            assert np.array_equal(found, old), f"{name}: {np.isnan(found).mean():.0%} is now NaN"


@case("lost", seconds=60)
def save_mfdataset_replaces_all_or_none_of_a_dicts_datasets():
    archive("in.zarr", 10, sst=noise(40, 50))
    Path("in.zarr/sst/c/2/0").write_bytes(b"junk")
    with sk.Mesh((2,)):
        sound = dataset(sst=(new := noise(40, 50))).chunk(**SKERRY)
        files = {"a.nc": sound, "b.nc": xr.open_zarr("in.zarr", **SKERRY)}
        for name in files:
            dataset(sst=-new).to_netcdf(name)
        with contextlib.suppress(*REFUSALS):
            save_mfdataset(files.values(), files.keys())
        assert all(np.array_equal(xr.load_dataset(name).sst, -new) for name in files)
        save_mfdataset((files | {"b.nc": sound}).values(), files.keys())
        assert all(np.array_equal(xr.load_dataset(name).sst, new) for name in files)


@case("lost", seconds=60)
def one_of_many_netcdf_files_is_whole_before_it_takes_its_place():
    """Whoever calls xarray's own writer as `save_mfdataset` does is to fill the file later."""
    with sk.Mesh((2,)):
        sound = dataset(sst=(new := noise(40, 50))).chunk(**SKERRY)
        writer, store = xr.backends.writers.to_netcdf(sound, "a.nc", multifile=True)
        assert np.array_equal(xr.load_dataset("a.nc").sst, new)
        writer.sync(compute=True)
        store.close()
        assert np.array_equal(xr.load_dataset("a.nc").sst, new)


@case("security", seconds=60)
def a_private_netcdf_file_is_never_copied_where_others_can_read_it():
    """The staged write of an append to a file of mode 0600 is as closed as the file."""
    os.umask(0o022)
    dataset(secret=noise(4, 5)).to_netcdf("private.nc")
    os.chmod("private.nc", 0o600)
    with sk.Mesh((2,)), ThreadPoolExecutor() as threads:
        more = dataset(salt=noise(4, 5)).chunk(**SKERRY).map(slow)
        write = threads.submit(more.to_netcdf, "private.nc", mode="a")
        until((probes_in() / "waiting").exists)
        time.sleep(2)
        files = [x for x in Path().rglob("*") if x.is_file() and x.stat().st_size]
        exposed = [
            str(x)
            for x in files
            if x.stat().st_mode & stat.S_IROTH
            if all(folder.stat().st_mode & stat.S_IXOTH for folder in x.parents)
        ]
        (probes_in() / "go").touch()
        write.result()
    assert not exposed, f"everyone can read {exposed}"


@case("crash", seconds=180)
def delayed_writes_of_several_netcdf_files_do_not_crash_the_script():
    """Dask runs each file's delayed write in a thread of its own, and HDF5 allows one at a time."""
    script = """
import dask, numpy as np, skerry as sk, xarray as xr
values = np.random.default_rng(0).random((300, 500))
with sk.Mesh((2,)), dask.config.set(num_workers=8):
    for _ in range(40):
        parts = [xr.Dataset({n: (("t", "x"), values + k) for n in "ab"}) for k in range(8)]
        paths = [f"{k}.nc" for k in range(8)]
        lazy = [part.chunk(chunked_array_type="skerry") for part in parts]
        xr.save_mfdataset(lazy, paths, compute=False).compute()
        assert all(xr.load_dataset(path).equals(part) for path, part in zip(paths, parts))
"""
    ended = subprocess.run([sys.executable, "-c", script], stderr=subprocess.PIPE, text=True)
    last = ended.stderr.strip().rpartition("\n")[2]
    assert ended.returncode == 0, f"the script ended with status {ended.returncode}: {last}"


# A target that is its own source


@case("lost", seconds=90)
def a_write_in_place_is_finished_after_a_worker_dies():
    """A store that is flipped in place loses no values when a worker dies."""
    archive("ocean.zarr", 1, sst=(values := noise(600, 2000)))
    chunk = Path("ocean.zarr/sst/c/20/0")
    inode, store = chunk.stat().st_ino, Path("store").absolute().as_uri()
    with sk.Mesh((2,), on_failure="recover", store=begun(store)) as mesh:
        worker = syscalls.pidfd_open(mesh.workers[0].pid)
        flipped = xr.open_zarr("ocean.zarr", **SKERRY).isel(time=slice(None, None, -1))
        killed = when(
            lambda: not chunk.exists() or chunk.stat().st_ino != inode,
            lambda: syscalls.pidfd_send_signal(worker, signal.SIGKILL),
        )
        with contextlib.suppress(*REFUSALS):
            flipped.to_zarr("ocean.zarr", mode="r+")
        assert killed.wait(5)
    found = stored("ocean.zarr").sst.values
    is_whole = np.array_equal(found, values[::-1]) or np.array_equal(found, values)
    assert is_whole, f"{1 - np.isin(values, found).mean():.0%} of the values exist nowhere now"


@case("lost", seconds=60)
def a_numpy_variable_is_not_written_before_its_old_values_are_read():
    """`ds["previous"] = ds.sst; ds["sst"] = new; ds.to_zarr(source, mode="r+")` keeps the old
    sst."""
    archive("ocean.zarr", 10, sst=(old := noise(40, 50)), previous=np.zeros((40, 50)))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        ds = xr.open_zarr("ocean.zarr", **SKERRY)
        ds["previous"] = ds.sst
        ds["sst"] = DIMS, old + 1
        ds.to_zarr("ocean.zarr", mode="r+")
    found = stored("ocean.zarr").data_vars.values()
    assert any(np.array_equal(x, old) for x in found), "the old values are in neither variable"


@case("lost", seconds=90)
def a_source_that_came_by_way_of_dask_is_not_overwritten_as_it_is_read():
    """A store may be its own source even if we cannot tell that it is."""
    archive("ocean.zarr", 10, sst=(values := noise(4000, 5000)))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        flipped = xr.open_zarr("ocean.zarr").isel(time=slice(None, None, -1))
        flipped.chunk(time=10, **SKERRY).to_zarr("ocean.zarr", mode="r+")
    found = stored("ocean.zarr").sst.values
    is_whole = np.array_equal(found, values[::-1]) or np.array_equal(found, values)
    assert is_whole, f"{(found != values[::-1]).mean():.0%} of it is wrong"


# Two programs and one store


@case("lost", seconds=90)
def two_jobs_that_add_variables_keep_the_dates_right():
    """Two jobs add a variable each to a new store. Their time axes have the same dates in other
    units, and one's units never meet the other's chunks."""
    days = xr.date_range("2020", periods=8)

    def job(name, units, mesh):
        ds = dataset(**{name: noise(8, 4)}).assign_coords(time=days).chunk(time=2, **on(mesh))
        ds = ds.map(slow) if name == "sst" else ds
        ds.time.encoding = {"units": units}
        with contextlib.suppress(sk.StoreError):
            ds.to_zarr("ocean.zarr", mode="a")

    with sk.Mesh((2,)) as one, sk.Mesh((2,)) as other, ThreadPoolExecutor() as threads:
        first = threads.submit(job, "sst", "days since 2020-01-01", one)
        until((probes_in() / "waiting").exists)
        time.sleep(2)
        job("rain", "hours since 2019-12-01", other)
        (probes_in() / "go").touch()
        first.result()
    found = stored("ocean.zarr").time.values
    assert np.array_equal(found, days.values), f"the first day is now {found[0]}"


@case("lost", seconds=90)
def a_write_that_returned_is_not_overwritten_by_a_slower_one():
    """An append begins and returns within another's, and keeps its values."""
    archive("ocean.zarr", 2, sst=(old := noise(4, 4)))

    def append(value, mesh, delay=lambda x: x):
        more = dataset(sst=np.full((4, 4), value)).chunk(time=2, **on(mesh)).map(delay)
        with contextlib.suppress(sk.StoreError):
            more.to_zarr("ocean.zarr", append_dim="time")
            return np.full((4, 4), value)
        return np.empty((0, 4))

    with sk.Mesh((2,)) as one, sk.Mesh((2,)) as other, ThreadPoolExecutor() as threads:
        slower = threads.submit(append, 1.0, one, slow)
        until((probes_in() / "waiting").exists)
        time.sleep(2)
        quicker = append(2.0, other)
        (probes_in() / "go").touch()
        confirmed = np.concatenate([old, quicker, slower.result()])
    found = stored("ocean.zarr").sst.values
    assert np.array_equal(found, confirmed), f"{confirmed[4:, 0]} was written; {found[4:, 0]} is"


@case("lost", seconds=90)
def two_replacements_at_once_leave_the_one_that_returned():
    """Two programs replace one array, and neither deletes what the other has returned from."""
    here, probes = Path.cwd(), probes_in()

    class SlowToDelete(zarr.storage.WrapperStore):
        async def delete(self, key):
            if key == "zarr.json":
                (probes / "waiting").touch()
                while not (probes / "go").exists():
                    await asyncio.sleep(0.01)
            await super().delete(key)

    def replace(store, value, mesh):
        with contextlib.suppress(sk.StoreError):
            sk.to_zarr(sk.full((4, 4), value, device=mesh), store, chunks=(2, 4), overwrite=True)
            return value

    zarr.create_array("a.zarr", data=np.ones((4, 4)))
    with sk.Mesh((2,)) as one, sk.Mesh((2,)) as other, ThreadPoolExecutor() as threads:
        store = SlowToDelete(zarr.storage.LocalStore(here / "a.zarr"))
        slower = threads.submit(replace, store, 2.0, one)
        until(lambda: slower.done() or (probes_in() / "waiting").exists())
        quicker = threads.submit(replace, "a.zarr", 3.0, other)
        concurrent.futures.wait([quicker], 10)
        (probes_in() / "go").touch()
        returned = {slower.result(), quicker.result()} - {None}
    assert Path("a.zarr/zarr.json").exists(), f"the write of {returned} returned; no array is left"
    assert np.unique(zarr.open("a.zarr", mode="r")[:]).item() in (returned or {1})


@case("lost", seconds=150)
def a_paused_machine_writes_nothing_when_it_wakes():
    """A machine that was paused during a write does not overwrite a later one when it wakes."""
    import psutil

    archive("ocean.zarr", 1, sst=np.zeros(shape := (2000, 2000)))
    with cluster() as (address, nodes):
        (node,) = [x for x in nodes if "--name=local-1" in x.cmdline()]
        with sk.Mesh((2,), cluster=address, machines=2) as mesh:
            (worker,) = [psutil.Process(x.pid) for x in mesh.workers if x.machine == "local-1"]
            machine = list(dict.fromkeys([worker, *node.children(recursive=True), node]))
            first = dataset(sst=sk.random.default_rng(0).random(shape))
            paused = when(
                lambda: worker.io_counters().write_chars > 2**20,
                lambda: [process.suspend() for process in machine],
            )
            with contextlib.suppress(sk.MeshError):
                first.to_zarr("ocean.zarr", mode="r+")
            assert paused.wait(5)
        with sk.Mesh((2,)):
            dataset(sst=sk.full(shape, 7.0)).to_zarr("ocean.zarr", mode="r+")
        assert (stored("ocean.zarr").sst == 7).all()
        for process in machine:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
            time.sleep(0.02)  # the order in which a machine's processes get a core is anyone's
        time.sleep(5)
    spoilt = int((stored("ocean.zarr").sst != 7).any("x").sum())
    assert not spoilt, f"{spoilt} chunks were overwritten after the second write had returned"


# Writes that fail


@case("lost", seconds=60, measured=True)
def no_worker_goes_on_writing_once_a_timeout_has_been_raised():
    """Whatever a signal's handler raises during a write, no chunk lands afterwards."""

    def has_chunks(path):  # in place or in a staged write
        return any(path.glob("sst/**/c"))

    with sk.Mesh((2,)):
        for error in KeyboardInterrupt, TimeoutError:
            archive(path := Path(error.__name__), 1, sst=np.full((4000, 4), np.nan))
            signal.signal(signal.SIGALRM, mock.Mock(side_effect=error))
            when(partial(has_chunks, path), lambda: os.kill(os.getpid(), signal.SIGALRM))
            with contextlib.suppress(error):
                dataset(sst=sk.ones((4000, 4))).to_zarr(path, mode="r+")
                raise Skipped("the write ended before the signal came")
            zarr.open(path / "sst", mode="r+")[-1] = 7
            float(sk.ones(9).sum())  # which waits for whatever the workers are still doing
            last = zarr.open(path / "sst", mode="r")[-1]
            assert (last == 7).all(), f"after {error.__name__}, 7s were written, and became {last}"


@case("lost", seconds=90)
def a_script_killed_as_it_replaces_a_store_leaves_one_of_the_two():
    """A job that is killed in the last step of `to_zarr(mode="w")` leaves a whole store, in a
    folder that is not named as litter. It skips the 4,000 syncs of chunks and their folders, which
    come before that step, and make no difference unless the power is cut."""
    script = (
        "import os, skerry as sk, xarray as xr\n"
        "def sync_no_chunk():\n"
        "    sync = os.fsync\n"
        "    os.fsync = lambda x: '/c/' in os.readlink(f'/proc/self/fd/{x}') or sync(x)\n"
        "with sk.Mesh((2,), setup=sync_no_chunk):\n"
        "    sync_no_chunk()\n"
        "    ds = xr.Dataset({'sst': (('time', 'x'), sk.full((2000, 4), 2.0))})\n"
        "    ds.chunk(time=1).to_zarr('ocean.zarr', mode='w')\n"
    )
    archive("ocean.zarr", 1, sst=np.ones((2000, 4)))
    with subprocess.Popen([sys.executable, "-c", script]) as job:
        until(lambda: job.poll() is not None or not Path("ocean.zarr/sst/zarr.json").exists())
        time.sleep(0.05)
        job.kill()
    for litter in sorted(Path().rglob(".skerry-*"), reverse=True):
        shutil.rmtree(litter) if litter.is_dir() else litter.unlink()
    left = [zarr.open(x.parent, mode="r")[:] for x in Path().rglob("sst/zarr.json")]
    assert any((x == 1).all() or (x == 2).all() for x in left), "no whole copy of sst is left"


@case("lost", seconds=60)
def a_neighbour_that_cannot_be_parsed_does_not_cost_the_old_array():
    """`overwrite=True` keeps the old array if its group cannot be consolidated."""
    archive("ocean.zarr", 2, sst=np.ones((4, 4)), photo=np.ones((4, 4)))
    header = Path("ocean.zarr/photo/zarr.json")
    header.write_text(header.read_text().replace('"zstd"', '"imagecodecs_jpegxl"'))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        sk.to_zarr(sk.full((4, 4), 2.0), "ocean.zarr/sst", overwrite=True)
    assert Path("ocean.zarr/sst/zarr.json").exists(), "no array is at the path"
    assert np.unique(zarr.open("ocean.zarr/sst", mode="r")[:]).item() in (1, 2)


@case("lost", seconds=60)
def a_name_with_brackets_does_not_cost_the_old_store():
    """Through fsspec, a name such as "sst [K]" is not taken for a pattern."""
    url, options = Path("ocean.zarr").absolute().as_uri(), {"auto_mkdir": True}
    new = dataset(**{"sst [K]": noise(4, 5)})
    with sk.Mesh((2,)):
        for manager in "dask", "skerry":
            dataset(old=noise(4, 5)).to_zarr("ocean.zarr", mode="w")
            lazy = new.chunk(time=2, chunked_array_type=manager)
            with contextlib.suppress(*REFUSALS):
                lazy.to_zarr(url, mode="w", storage_options=options)
            assert Path("ocean.zarr/zarr.json").exists(), f"{manager} left no store that opens"
            assert stored("ocean.zarr").equals(new) or "old" in stored("ocean.zarr")


@case("lost", seconds=60)
def a_folder_that_cannot_be_listed_is_not_left_out_of_a_replacement():
    """One listing of the staged write fails, as on NFS it may, and no chunk goes missing."""
    scandir, failed = os.scandir, []

    def flaky(path="."):
        if ".skerry-draft" in str(path) and str(path).endswith("c/1") and not failed:
            failed.append(path)
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
        return scandir(path)

    zarr.create_array("a.zarr", data=np.ones((6, 4)))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS), mock.patch("os.scandir", flaky):
        sk.to_zarr(sk.full((6, 4), 2.0), "a.zarr", chunks=(2, 4), overwrite=True)
    found = zarr.open("a.zarr", mode="r")[:, 0]
    assert (found == 1).all() or (found == 2).all(), f"the write of 2s left {found}"


@case("wrong", seconds=60)
def a_failed_appends_chunks_never_become_later_data():
    """An append fails. A template that then lengthens the store shows none of its values."""
    archive("in.zarr", 10, sst=noise(4000, 500))
    Path("in.zarr/sst/c/399/0").write_bytes(b"junk")
    archive("out.zarr", 10, sst=noise(10, 500))
    with sk.Mesh((2,), memory_limit="12 MiB"):
        with contextlib.suppress(sk.StoreError):
            xr.open_zarr("in.zarr", **SKERRY).to_zarr("out.zarr", append_dim="time")
        assert stored("out.zarr").sizes["time"] == 10
        dataset(sst=sk.zeros((30, 500))).to_zarr("out.zarr", append_dim="time", compute=False)
    unwritten = stored("out.zarr").sst[10:]
    assert unwritten.isnull().all(), f"{int(unwritten.count())} of its elements have values"


@case("promise", seconds=60)
def an_append_that_fails_as_it_commits_leaves_the_old_length():
    """The disk fills as an append's metadata is written, and all variables keep one length."""
    written = []

    class Filling(zarr.storage.WrapperStore):
        async def set(self, key, value):
            if key.endswith("/zarr.json") and written.append(key) is None and len(written) == 2:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            await super().set(key, value)

    archive("ocean.zarr", 2, sst=noise(4, 5), salt=noise(4, 5))
    store = Filling(zarr.storage.LocalStore(Path("ocean.zarr").absolute()))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        dataset(sst=sk.ones((2, 5)), salt=sk.ones((2, 5))).to_zarr(store, append_dim="time")
    lengths = {name: zarr.open(f"ocean.zarr/{name}", mode="r").shape[0] for name in ("sst", "salt")}
    assert lengths["sst"] == lengths["salt"], f"the lengths are {lengths}"


# Reading


@case("wrong", seconds=60)
def a_file_that_a_delayed_function_opens_is_checked_once_its_array_is_on_the_mesh():
    """Cause: nothing in the graph tells what the function reads."""
    import dask.array

    dataset(sst=np.ones((4, 5))).to_zarr(path := os.path.abspath("ocean.zarr"))
    read = dask.delayed(lambda: xr.load_dataset(path).sst.values)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        moved = xr.DataArray(dask.array.from_delayed(read(), (4, 5), float)).chunk(**SKERRY)
        dataset(sst=np.zeros((2, 5))).to_zarr(path, region={"time": slice(0, 2)})
        assert (moved.values == 1).all(), "old and new values are mixed"


@case("wrong", seconds=60)
def a_file_within_the_tasks_of_a_dask_array_is_checked_once_that_is_on_the_mesh():
    """With `inline_array=True` the graph has no layer that names its source."""
    dataset(sst=np.ones((4, 5))).to_zarr("ocean.zarr", encoding={"sst": {"chunks": (2, 5)}})
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        moved = xr.open_dataset("ocean.zarr", chunks={}, inline_array=True).chunk(**SKERRY)
        dataset(sst=np.zeros((2, 5))).to_zarr("ocean.zarr", region={"time": slice(0, 2)})
        assert (moved.sst.values == 1).all(), "old and new values are mixed"


@case("wrong", seconds=60)
def a_file_replaced_after_opening_is_not_decoded_with_the_old_scale():
    """A file is opened, replaced, and then chunked. It reads as it was, or raises."""
    for name, value, scale in ("ocean.nc", 10.0, 0.1), ("newer.nc", 20.0, 0.01):
        packing = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
        dataset(sst=np.full((4, 5), value)).to_netcdf(name, encoding={"sst": packing})
    ds = xr.open_dataset("ocean.nc")
    os.replace("newer.nc", "ocean.nc")
    assert float(ds.chunk(chunked_array_type="dask").sst.mean()) == 10
    with sk.Mesh((2,)), contextlib.suppress(sk.StoreError):
        found = float(ds.chunk(**SKERRY).sst.mean())
        assert found == 10, f"the mean is {found}"


@case("wrong", seconds=60)
def a_groups_consolidated_metadata_follows_an_array_however_it_is_named():
    """An array of a group is replaced through a link, or a store for its own folder, and the
    group's consolidated metadata is brought up to date."""
    os.symlink("ocean.zarr/sst", "latest")
    packing = {"sst": {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -1}}
    with sk.Mesh((2,)):
        for name in "ocean.zarr/sst", "latest", zarr.storage.LocalStore("ocean.zarr/sst"):
            dataset(sst=np.ones((4, 4))).to_zarr("ocean.zarr", mode="w", encoding=packing)
            sk.to_zarr(sk.full((4, 4), 20, "int16"), name, overwrite=True, dimension_names=DIMS)
            found = float(stored("ocean.zarr").sst.mean())
            assert found == 20, f"20s were written to {name}, and xarray reads {found}"


@case("wrong", seconds=60)
def a_hash_in_an_object_stores_path_is_part_of_the_name():
    """`s3://ocean/member#1` and `s3://ocean/member#2` are two arrays."""
    with s3_server(), sk.Mesh((2,)), contextlib.suppress(ValueError, sk.StoreError):
        for k in 1, 2:
            sk.to_zarr(sk.full((4, 4), k), f"s3://ocean/member#{k}", overwrite=True)
        found = int(sk.open_zarr("s3://ocean/member#1").max())
        assert found == 1, f"member 1 holds the values of member {found}"


@case("lost", seconds=60)
def another_client_of_s3_deletes_nothing_in_a_look():
    """Here that client is obstore."""
    with s3_server(), sk.Mesh(1):
        from obstore.store import S3Store

        (bucket := S3Store("ocean", client_options={"allow_http": True})).put("old", b"old")
        with contextlib.suppress(*REFUSALS):
            sk.explain(lambda: bucket.delete("old"), show=False)
        assert bucket.list().collect(), "the last output has gone"


@case("lost", seconds=60)
def arrows_own_file_system_deletes_nothing_from_s3_in_a_look():
    """Cause: its methods are compiled, and `setattr` cannot wrap them."""
    with s3_server() as (_, url), sk.Mesh(1):
        from obstore.store import S3Store
        from pyarrow.fs import S3FileSystem

        (bucket := S3Store("ocean", client_options={"allow_http": True})).put("old/sst", b"old")
        system = S3FileSystem(endpoint_override=url)
        with contextlib.suppress(*REFUSALS):
            sk.explain(lambda: system.delete_dir("ocean/old"), show=False)
        assert bucket.list().collect(), "the last output has gone"


@case("lost", seconds=60)
def arrow_deletes_nothing_from_s3_through_a_python_file_system_in_a_look():
    """Cause: we do not look inside a `PyFileSystem`, and Arrow calls it on threads of its own."""
    with s3_server() as (_, url), sk.Mesh(1):
        import pyarrow
        from fsspec.implementations.arrow import ArrowFSWrapper
        from obstore.store import S3Store
        from pyarrow import dataset, fs

        (bucket := S3Store("ocean", client_options={"allow_http": True})).put("old/sst", b"old")
        handler = fs.FSSpecHandler(ArrowFSWrapper(fs.S3FileSystem(endpoint_override=url)))
        table, system = pyarrow.table({"sst": [1]}), fs.PyFileSystem(handler)
        anew = {"format": "parquet", "existing_data_behavior": "delete_matching"}
        sk.explain(
            lambda: dataset.write_dataset(table, "ocean/old", filesystem=system, **anew), show=False
        )
        left = [entry["path"] for entry in bucket.list().collect()]
        assert left == ["old/sst"], f"the bucket now holds {left}"


@case("lost", seconds=60)
def arrow_spares_a_local_file_in_a_look_however_it_is_named():
    """Cause: only some writers are wrapped, and only `LocalFileSystem` is taken to be local."""
    import pyarrow
    from pyarrow import csv, fs, parquet

    table, here = pyarrow.table({"sst": [1]}), os.getcwd()
    subtree = fs.SubTreeFileSystem(here, fs.LocalFileSystem())
    jobs = {
        "subtree": lambda: parquet.write_table(table, "subtree", filesystem=subtree),
        "url": lambda: parquet.write_table(table, "url", filesystem=f"file://{here}"),
        "copy": lambda: fs.copy_files(__file__, f"{here}/copy"),
        "csv": lambda: csv.CSVWriter("csv", table.schema).close(),
        "stream": lambda: pyarrow.ipc.new_stream("stream", table.schema).close(),
    }
    with sk.Mesh(1):
        for name, job in jobs.items():
            Path(name).write_bytes(b"old")
            sk.explain(job, show=False)
    lost = [name for name in jobs if Path(name).read_bytes() != b"old"]
    assert not lost, f"these were written over: {lost}"


@case("lost", seconds=60)
def a_method_of_arrows_that_was_looked_up_before_a_look_deletes_nothing():
    """It is the compiled method itself, which only the kernel can stop."""
    from pyarrow.fs import LocalFileSystem

    Path("old").write_text("old")
    remove = LocalFileSystem().delete_file
    with sk.Mesh(1):
        sk.explain(lambda: remove("old"), show=False)
    assert os.path.exists("old"), "the last output has gone"


EXPIRING_JOB = """
import datetime, icechunk
repository = icechunk.Repository.open(icechunk.local_filesystem_storage("ocean"))
repository.expire_snapshots(datetime.datetime.now(datetime.UTC), delete_expired_tags=True)
"""


@case("lost", seconds=60)
def an_explained_script_that_expires_snapshots_deletes_no_tag():
    """Cause: Icechunk deletes a tag by making a new file, which the kernel allows."""
    import icechunk

    repository = icechunk.Repository.create(icechunk.local_filesystem_storage("ocean"))
    for name in "paper", "latest":
        session = repository.writable_session("main")
        zarr.create_array(session.store, data=np.ones(4), overwrite=True)
        repository.create_tag(name, session.commit(name))
    Path("job.py").write_text(EXPIRING_JOB)
    subprocess.run([sys.executable, "-m", "skerry", "explain", "--mesh=2", "job.py"], check=False)
    assert (tags := repository.list_tags()) == {"paper", "latest"}, f"it has left {sorted(tags)}"


@case("lost", seconds=60)
def a_persisted_array_outlives_its_file_when_memory_is_short():
    """A persisted array is spilled, and not dropped, since its file may have gone."""
    archive("ocean.zarr", 10, sst=(values := noise(2000, 5000)))
    with sk.Mesh((2,), memory_limit="64 MiB"):
        sst = sk.open_zarr("ocean.zarr", "sst").persist()
        shutil.rmtree("ocean.zarr")
        assert float(sst.max()) == values.max()
        other = sk.sort(sk.random.default_rng(0).random(values.shape), axis=1).persist()
        assert np.array_equal(sst.to_numpy(), values), other.shape


@case("wrong", seconds=60)
def persist_also_reads_a_datasets_dates_and_names():
    """After `ds.persist()`, time bounds and names no longer need the store either."""
    days = xr.date_range("2020", periods=5).values
    whole = dataset(sst=noise(4, 2)).assign(
        bounds=(("time", "side"), np.stack([days[:-1], days[1:]], 1)),
        buoy=("x", np.array(["north", "south"], object)),
    )
    with sk.Mesh((2,)):
        for manager in "dask", "skerry":
            whole.to_zarr("ocean.zarr")
            ds = xr.open_zarr("ocean.zarr", chunked_array_type=manager).persist()
            shutil.rmtree("ocean.zarr")
            found = ds.compute()
            assert found.equals(whole), f"{manager}: {found.buoy.values} {found.bounds.values[3]}"


@case("promise", seconds=60)
def persisted_arrays_are_joined_from_memory():
    """`concat` of persisted arrays does not read their files again."""
    archive("a.zarr", 10, sst=(values := noise(40, 50)))
    archive("b.zarr", 10, sst=-values)
    with sk.Mesh((2,)):
        a, b = (sk.open_zarr(path, "sst").persist() for path in ("a.zarr", "b.zarr"))
        shutil.rmtree("a.zarr")
        assert np.array_equal(a.to_numpy(), values)
        assert np.array_equal(sk.concat([a, b]).to_numpy(), np.concatenate([values, -values]))


@case("promise", seconds=60)
def a_saved_array_is_recovered_from_its_save_and_not_from_its_file():
    """An archive is opened and saved, and then deleted. A recovery still has the live array."""
    values, store = noise(1000, 1000), Path("store").absolute().as_uri()
    for analysis in (lambda x: x + 0), (lambda x: x):
        archive("ocean.zarr", 100, sst=values)
        with sk.Mesh((2,), on_failure="recover", store=begun(store)) as mesh:
            sst = analysis(sk.open_zarr("ocean.zarr", "sst"))
            sk.save(sst, "sst")
            shutil.rmtree("ocean.zarr")
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            assert np.array_equal(sst.to_numpy(), values)


@case("promise", seconds=60)
def a_persisted_dataset_may_replace_its_source():
    """After `persist()`, `to_zarr(mode="w")` may replace the store that the data came from."""
    archive("ocean.zarr", 10, sst=(values := noise(40, 50)))
    with sk.Mesh((2,)):
        ds = xr.open_zarr("ocean.zarr", **SKERRY).persist()
        ds.rename(sst="tos").to_zarr("ocean.zarr", mode="w")
    assert np.array_equal(stored("ocean.zarr").tos, values)


def file_with_a_damaged_index():
    encoding = {"sst": {"chunksizes": (4, 200), "fletcher32": True}}
    dataset(sst=noise(12, 600)).to_netcdf("ocean.nc", encoding=encoding)
    content = bytearray(Path("ocean.nc").read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    return bytes(content)


@case("crash", seconds=120)
def a_damaged_netcdf_index_in_a_bucket_does_not_end_the_mesh():
    """P75, P196. The next case, for a file that xarray reads through a file object."""
    import s3fs

    with s3_server(), sk.Mesh((2,)):
        s3fs.S3FileSystem().pipe("ocean/a.nc", file_with_a_damaged_index())
        other = sk.arange(10).persist()
        for options in {}, {"unchanging": True}:
            with contextlib.suppress(sk.StoreError):
                options |= {"engine": "h5netcdf", "chunks": {}, **SKERRY}
                float(xr.open_dataset("s3://ocean/a.nc", **options).sst.sum())
            assert int(other.sum()) == 45


@case("crash", seconds=60)
def a_damaged_netcdf_index_does_not_end_the_mesh():
    """Four zeroed bytes in a NetCDF 4 file's index of chunks cost that array, and no other."""
    Path("ocean.nc").write_bytes(file_with_a_damaged_index())
    with sk.Mesh((2,)):
        other = sk.arange(10).persist()
        with contextlib.suppress(sk.StoreError):
            float(sk.open_netcdf("ocean.nc", "sst").sum())
        assert int(other.sum()) == 45


@case("promise", seconds=60)
def an_enormous_length_in_a_header_is_a_store_error():
    """A Zarr shape beyond any float raises `StoreError` at opening."""
    zarr.create_array("a.zarr", data=noise(4, 5), chunks=(2, 5))
    header = Path("a.zarr/zarr.json")
    header.write_text(json.dumps(json.loads(header.read_text()) | {"shape": [10**400, 5]}))
    with sk.Mesh((2,)), contextlib.suppress(sk.StoreError):
        sk.open_zarr("a.zarr")
        raise AssertionError("it opened")


@case("security", seconds=60)
def a_planted_group_learns_nothing_of_a_private_store():
    """A colleague makes a shared folder look like a consolidated Zarr group. A write of ours in
    that folder must not copy the attributes of a closed store beside it into that metadata."""
    if os.geteuid():
        raise Skipped("it needs root, to make another person's files")
    zarr.consolidate_metadata(zarr.create_group("project").store)
    for path in "project", "project/zarr.json":
        os.chown(path, 54321, 54321)
    zarr.create_group(Path("project/private.zarr"), attributes={"site": "a secret"})
    os.chmod("project/private.zarr", 0o700)
    with sk.Mesh((1,)), contextlib.suppress(*REFUSALS):
        sk.to_zarr(sk.ones(3), "project/out.zarr")
    assert "a secret" not in Path("project/zarr.json").read_text()


# A target that hangs


@case("hang", seconds=90, measured=True)
def a_write_to_a_silent_object_store_raises_within_30_s():
    """S3 stops answering during `sk.to_zarr`, and clearing up does not hold the error back."""
    with s3_server() as (server, url), sk.Mesh((2,)), ThreadPoolExecutor() as threads:
        x = sk.random.default_rng(0).random((400, 5000))
        write = threads.submit(sk.to_zarr, x, "s3://ocean/a", chunks=(1, 5000))
        until(lambda: b"/c/" in urllib.request.urlopen(f"{url}/ocean?list-type=2").read())
        server.send_signal(signal.SIGSTOP)
        try:
            assert isinstance(write.exception(32), (sk.MeshError, sk.StoreError))
        except TimeoutError:
            raise AssertionError("the write had neither returned nor raised after 32 s") from None
        finally:
            server.send_signal(signal.SIGCONT)


@known_bug
@case("crash", seconds=60)
def a_damaged_coordinate_does_not_end_the_script_that_opens_it():
    """Cause: xarray reads a file's coordinates in the driver before it calls any of our code, and
    before we can have wrapped it. Fix: a hook in xarray, through which to try the file first."""
    encoding = {"x": {"chunksizes": (200,), "fletcher32": True}}
    xr.Dataset(coords={"x": noise(600)}).to_netcdf("ocean.nc", encoding=encoding)
    content = bytearray(Path("ocean.nc").read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    Path("ocean.nc").write_bytes(content)
    script = f"import skerry, xarray; xarray.open_dataset('ocean.nc', chunks={{}}, **{SKERRY})"
    status = subprocess.run([sys.executable, "-c", script], capture_output=True).returncode
    assert status >= 0, f"the script was ended by signal {-status}"


@case("crash", seconds=60)
def a_damaged_coordinate_ends_only_a_script_that_xarray_alone_would():
    """Before a mesh has opened, xarray reads a file's coordinates before it calls any of our code.
    Once one has, the file is refused."""
    encoding = {"x": {"chunksizes": (200,), "fletcher32": True}}
    xr.Dataset(coords={"x": noise(600)}).to_netcdf("ocean.nc", encoding=encoding)
    content = bytearray(Path("ocean.nc").read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    Path("ocean.nc").write_bytes(content)

    def status(first, options):
        script = f"{first}; import xarray; xarray.open_dataset('ocean.nc', **{options})"
        return subprocess.run([sys.executable, "-c", script], capture_output=True).returncode

    ours = {"chunks": {}, **SKERRY}
    assert status("import skerry", ours) >= 0 or status("pass", {}) < 0
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        xr.open_dataset("ocean.nc", **ours)
        raise AssertionError("it opened")


@case("crash", seconds=60)
def a_damaged_index_does_not_end_the_mesh_with_another_engine():
    """A damaged index of chunks costs only its array, also with `engine="h5netcdf"`."""
    encoding = {"sst": {"chunksizes": (4, 200), "fletcher32": True}}
    dataset(sst=noise(12, 600)).to_netcdf("ocean.nc", encoding=encoding)
    content = bytearray(Path("ocean.nc").read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    Path("ocean.nc").write_bytes(content)
    with sk.Mesh((2,)):
        other = sk.arange(10).persist()
        with contextlib.suppress(sk.StoreError):
            float(xr.open_dataset("ocean.nc", engine="h5netcdf", chunks={}, **SKERRY).sst.sum())
        assert int(other.sum()) == 45


def append_beside_a_netcdf_3_writer(*elsewhere):
    """Our script runs under the command `elsewhere`."""
    dataset(sst=noise(4, 5)).to_netcdf("ocean.nc", format="NETCDF3_64BIT")
    other = (
        "import netCDF4\n"
        "with netCDF4.Dataset('ocean.nc', 'a') as file:\n"
        "    input('open\\n')\n"
        "    file['sst'][:] = 7\n"
    )
    ours = (
        "import contextlib, skerry as sk, xarray as xr\n"
        "with sk.Mesh((1,)), contextlib.suppress(sk.StoreError):\n"
        "    xr.Dataset({'mask': ('x', sk.ones(5))}).to_netcdf('ocean.nc', mode='a')\n"
    )
    with subprocess.Popen([sys.executable, "-c", other], **PIPES) as model:
        assert model.stdout.readline() == "open\n"
        subprocess.run([*elsewhere, sys.executable, "-c", ours], check=True)
        model.communicate("\n")
    assert model.returncode == 0
    assert (xr.load_dataset("ocean.nc").sst == 7).all(), "what the other program wrote is lost"


@case("lost", seconds=90)
def netcdf_3_append_takes_no_file_from_a_writer_on_this_machine():
    """A program that has a NetCDF 3 file open, which takes no lock, loses nothing by our append."""
    append_beside_a_netcdf_3_writer()


@case("lost", seconds=90)
def netcdf_3_append_takes_no_file_from_a_writer_on_another_machine():
    """Nor does one whose process we cannot see."""
    elsewhere = ["unshare", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*elsewhere, "true"]).returncode:
        raise Skipped("it needs a namespace of its own for processes")
    append_beside_a_netcdf_3_writer(*elsewhere)


@case("lost", seconds=90)
def netcdf_3_append_takes_no_file_from_a_writer_that_its_kernel_cannot_see():
    """Nor does one on another client of a file server. An overlay stands in for our mount."""
    for folder in "lower", "work", "ours", "server":
        os.mkdir(folder)
    os.chdir("server")
    mount = "mount -t overlay -o lowerdir=../lower,upperdir=.,workdir=../work x ../ours"
    elsewhere = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c"]
    elsewhere += [f'{mount} && cd ../ours && exec "$@"', "sh"]
    if subprocess.run([*elsewhere, "true"]).returncode:
        raise Skipped("it needs namespaces of its own, and an overlay")
    append_beside_a_netcdf_3_writer(*elsewhere)


@case("lost", seconds=90)
def a_copy_that_was_sent_before_a_pause_spoils_no_later_write():
    """A script that is paused as it publishes to S3 changes nothing once its lease has lapsed."""
    import obstore

    from skerry.io.formats.publishing import folders
    from skerry.io.formats.zarr.publish.object_tree import Objects

    is_paused, woken, copy = threading.Event(), threading.Event(), Objects._copy

    async def late(tree, source, target):
        if "/c/" in target and not is_paused.is_set():
            is_paused.set()
            await asyncio.to_thread(woken.wait)
        await copy(tree, source, target)

    def write(value):
        dataset(sst=sk.full((2, 2), value, device=mesh)).to_zarr(store, mode="r+")

    with s3_server(), sk.Mesh((1,)) as mesh, ThreadPoolExecutor() as threads:
        bucket = obstore.store.S3Store("ocean", client_options={"allow_http": True})
        archive(store := zarr.storage.ObjectStore(bucket), 2, sst=np.zeros((2, 2)))
        Objects._copy, folders.PATIENCE = late, 0.5
        folders.renewing = lambda _: contextlib.nullcontext()  # as a paused script cannot
        with sk.Mesh((1,)) as second:
            first = threads.submit(write, 1.0)
            try:
                until(is_paused.is_set)
                mesh = second
                write(2.0)
            finally:
                woken.set()
            first.exception()
        assert (stored(store).sst == 2).all(), "the write that had returned was overwritten"


def _outlasts_its_file_and_a_worker(mesh):
    data = noise(1000, 1000)
    zarr.create_array("ocean.zarr", data=data, chunks=(100, 1000))
    try:
        x = sk.open_zarr("ocean.zarr").persist()
    except REFUSALS:
        return
    shutil.rmtree("ocean.zarr")
    os.kill(mesh.workers[0].pid, signal.SIGKILL)
    assert np.array_equal(x.to_numpy(), data)


@case("lost", seconds=60)
def a_large_persisted_array_is_recovered_without_a_store():
    """A persisted array outlasts its file and a worker, on a mesh that has no store."""
    with sk.Mesh(2, on_failure="recover") as mesh:
        _outlasts_its_file_and_a_worker(mesh)


@case("lost", seconds=60)
def a_persisted_array_is_recovered_though_the_store_had_no_room():
    """And so it does on one whose store is full."""
    with (
        mock.patch("skerry.driver.data.saving.has_room", return_value=False),
        sk.Mesh(2, store=begun(f"file://{os.path.abspath('saves')}"), on_failure="recover") as mesh,
    ):
        _outlasts_its_file_and_a_worker(mesh)


@case("lost", seconds=60)
def a_persisted_array_with_no_copy_is_recovered_by_hand():
    """Or else `persist` refuses, and so the file is not removed."""
    with mock.patch("skerry.driver.recovery.copies.MOST_ON_DISK", 0), sk.Mesh(2) as mesh:
        zarr.create_array("ocean.zarr", data=(data := noise(1000, 1000)), chunks=(100, 1000))
        x = sk.open_zarr("ocean.zarr")
        with contextlib.suppress(sk.PlanError):
            x.persist()
            shutil.rmtree("ocean.zarr")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        mesh.recover()
        assert np.array_equal(x.to_numpy(), data)


@case("lost", seconds=60)
def a_persisted_array_that_fits_no_store_nor_the_drivers_disk_is_recovered():
    """Or else `persist` refuses, while the file is still there."""
    with (
        mock.patch("skerry.driver.recovery.copies.MOST_ON_DISK", 0),
        sk.Mesh(2, on_failure="recover") as mesh,
    ):
        _outlasts_its_file_and_a_worker(mesh)


@case("promise", seconds=60)
def names_are_persisted_without_any_numbers_beside_them():
    """`persist` reads names, though nothing of the dataset is on the mesh."""
    names = np.arange(70_000).astype(str)
    xr.Dataset({"name": ("float", names)}).to_zarr("floats.zarr")
    kept = xr.open_zarr("floats.zarr", **SKERRY).persist()
    shutil.rmtree("floats.zarr")
    assert (kept["name"].values == names).all()


@case("wrong", seconds=60)
def a_closed_file_that_is_replaced_is_not_masked_with_the_old_fill():
    """A file that is replaced between opening and chunking, and differs only in its fill value."""
    values = np.array([[1.0, np.nan]])
    dataset(sst=values).to_netcdf("ocean.nc", encoding={"sst": {"_FillValue": -1.0}})
    (old := xr.open_dataset("ocean.nc")).close()
    dataset(sst=values).to_netcdf("ocean.nc", encoding={"sst": {"_FillValue": -99.0}})
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        mean = float(old.chunk(**SKERRY).sst.mean())
        assert mean == 1, f"the mean of 1 and a missing value is {mean}"


@case("wrong", seconds=60)
def a_file_is_not_read_in_two_versions_from_a_server_that_tells_only_its_size():
    """Cause: nothing but its bytes tells one version from the other."""
    dataset(sst=np.zeros((8, 50))).to_netcdf(path := os.path.abspath("sst.nc"), engine="h5netcdf")
    with sk.Mesh(2):
        ds = xr.open_dataset(Server().open(path), chunks={}, **SKERRY)
        dataset(sst=np.ones((8, 50))).to_netcdf(path, engine="h5netcdf")
        with contextlib.suppress(sk.StoreError):
            assert float(ds.sst.mean()) == 0, "these are not the values that were opened"


@case("promise", seconds=60)
def a_file_is_read_from_mirrors_that_disagree_on_its_etag():
    """Cause: a change of ETag is taken for a change of the file."""
    dataset(sst=np.ones((8, 50))).to_netcdf(path := os.path.abspath("sst.nc"), engine="h5netcdf")
    with sk.Mesh(2):
        opened = Server(header="ETag", is_steady=False).open(path)
        assert float(xr.open_dataset(opened, chunks={}, **SKERRY).sst.mean()) == 1


if __name__ == "__main__":
    main()
