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
from pathlib import Path
from unittest import mock

import numpy as np
import xarray as xr
import zarr
from xarray import save_mfdataset  # before xarray has met one of Skerry's arrays

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main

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
    here = Path.cwd()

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

    taken = {link.laddr.port for link in psutil.net_connections("tcp")}
    port = next(x for x in range(21000, 30000, 400) if taken.isdisjoint(range(x, x + 400)))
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
                psutil.wait_procs(family, 20)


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
    with sk.Mesh((2,), dry_run=True), contextlib.suppress(sk.PlanError):
        xr.open_zarr("in.zarr", **SKERRY).to_zarr("out.zarr", append_dim="time")
    found = stored("out.zarr").sst.values
    assert np.array_equal(found, old), f"its shape went from {old.shape} to {found.shape}"


# NetCDF, which is written as a draft and renamed


@known_bug
@case("lost", seconds=60)
def netcdf_mode_r_plus_keeps_the_other_variables():
    """`to_netcdf(path, mode="r+")` returns, and every other variable of the file is gone.

    xarray hands the mode to netCDF4, for which "r+" is the same as "a". With NumPy or Dask the
    variable is added. docs/data.md: "the old file stays until the new one is whole".

    Cause, confirmed by a trial fix: api/adapters/xarray_writers.py `_to_netcdf` and `_save_many`
    copy the old file only if the mode is exactly "a". netCDF4 makes a new file when "r+" finds
    none, and that is renamed over the old one. Fix: treat only "w" as replacing. Any other mode
    must see the old file, as "as" and "x" must, or be refused.
    """
    dataset(sst=noise(4, 5)).to_netcdf("ocean.nc")
    with sk.Mesh((2,)), contextlib.suppress(ValueError):
        dataset(salt=noise(4, 5)).chunk(**SKERRY).to_netcdf("ocean.nc", mode="r+")
    assert "sst" in (found := list(xr.load_dataset("ocean.nc"))), f"the file has only {found}"


@known_bug
@case("lost", seconds=60)
def netcdf_append_takes_no_file_from_a_program_that_is_writing_it():
    """Another program has the file open to append. All that it writes after our append is lost.

    Neither program gets an error. With NumPy or Dask, HDF5's lock refuses the second writer. The
    journal (readings-of-writers-and-store.md) has "mode='a' dropped another process's append" as
    mended, but only a change that falls within our own write is noticed.

    Cause, confirmed by a trial fix: io/formats/replacing.py `draft_of_file` copies the file and
    renames the copy over it without taking HDF5's `flock`. The other program goes on writing to a
    file that has no name. Fix: hold an exclusive `flock` on the old file from the copy to the
    rename, and refuse if a writer has it. Writers within this process count too.
    """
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


@known_bug
@case("lost", seconds=60)
def a_delayed_netcdf_write_spares_its_own_source():
    """`to_netcdf(source, compute=False).compute()` destroys the source, and then raises.

    docs/data.md: "A target may be its own source". `to_zarr(mode="w", compute=False)` is refused in
    the same position. Here the template is written over the file that has yet to be read. NetCDF 3
    has no lock to stop that, and NetCDF 4 has none once xarray has closed its handle.

    Cause, inferred from the code: `_to_netcdf` and `_save_many` in api/adapters/xarray_writers.py
    go straight to xarray if `compute` is false, and `NetcdfFile` has no `locations`, so nothing
    knows what is read from it. Fix: give NetCDF sources their locations, and refuse as for Zarr.
    """
    dataset(sst=(values := noise(40, 50))).to_netcdf("ocean.nc", format="NETCDF3_64BIT")
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        kelvin = xr.open_dataset("ocean.nc", chunks={}, **SKERRY) + 273
        kelvin.to_netcdf("ocean.nc", format="NETCDF3_64BIT", compute=False).compute()
    found = xr.load_dataset("ocean.nc").sst.values
    is_kept = np.array_equal(found, values) or np.array_equal(found, values + 273)
    assert is_kept, f"{np.isnan(found).mean():.0%} of the only copy is now NaN"


@known_bug
@case("lost", seconds=60)
def save_mfdataset_is_guarded_however_it_was_imported():
    """After `from xarray import save_mfdataset`, a failed write leaves NaN in the old file's place.

    docs/data.md: a write that fails "leaves each element old or right, and no new file that opens.
    That holds for xarray's ... `save_mfdataset` too". It holds only for `xr.save_mfdataset`.

    Cause, confirmed by the control: the name was bound before the patches went in, so `_save_many`
    in api/adapters/xarray_writers.py never runs, and `_to_netcdf` steps aside for `multifile=True`.
    Fix: make the draft where every caller passes, in `_to_netcdf`, and rename it as the store that
    it returns is closed after a write that succeeded.
    """
    archive("in.zarr", 10, sst=noise(40, 50))
    Path("in.zarr/sst/c/2/0").write_bytes(b"junk")
    with sk.Mesh((2,)):
        for name, save in ("control", lambda *x: xr.save_mfdataset(*x)), ("early", save_mfdataset):
            dataset(sst=(old := -noise(40, 50))).to_netcdf(f"{name}.nc")
            with contextlib.suppress(*REFUSALS):
                save([xr.open_zarr("in.zarr", **SKERRY)], [f"{name}.nc"])
            found = xr.load_dataset(f"{name}.nc").sst.values
            assert np.array_equal(found, old), f"{name}: {np.isnan(found).mean():.0%} is now NaN"


@known_bug
@case("security", seconds=60)
def a_private_netcdf_file_is_never_copied_where_others_can_read_it():
    """An append to a file of mode 0600 puts a copy of mode 0644 beside it, in a folder of 0755.

    Anyone who can list the folder can read all of the private file while the write lasts, and for
    good if the script is killed. With NumPy or Dask the file is never readable by others.

    Cause, confirmed by a trial fix: io/formats/replacing.py `draft_of_file` makes the folder and
    the copy under the umask, and gives the draft the old file's mode only after the write. Fix:
    make the draft's folder 0700. The old file's ACL is not carried over either.
    """
    os.umask(0o022)
    dataset(secret=noise(4, 5)).to_netcdf("private.nc")
    os.chmod("private.nc", 0o600)
    with sk.Mesh((2,)), ThreadPoolExecutor() as threads:
        more = dataset(salt=noise(4, 5)).chunk(**SKERRY).map(slow)
        write = threads.submit(more.to_netcdf, "private.nc", mode="a")
        until(Path("waiting").exists)
        time.sleep(2)
        files = [x for x in Path().rglob("*") if x.is_file() and x.stat().st_size]
        exposed = [
            str(x)
            for x in files
            if x.stat().st_mode & stat.S_IROTH
            if all(folder.stat().st_mode & stat.S_IXOTH for folder in x.parents)
        ]
        Path("go").touch()
        write.result()
    assert not exposed, f"everyone can read {exposed}"


@known_bug
@case("crash", seconds=180)
def delayed_writes_of_several_netcdf_files_do_not_crash_the_script():
    """`save_mfdataset(..., compute=False).compute()` ends the user's process with a segfault.

    Or it raises "NetCDF: HDF error". It is xarray's own recipe for writing many files, and with
    Dask's arrays it is sound. docs/xarray.md: "Computing what it returns writes the rest". It needs
    variables of over 1 MiB. Most runs fail in their first round; the case does up to 40.

    Cause, confirmed by a trial fix: Dask runs each file's `DelayedWrite` in a thread of its own,
    and api/adapters/writing.py `_to_netcdf` calls HDF5 without xarray's lock:
    `variable.chunking()`, `variable[last]`, `store.close()` and `netcdf.extent`. HDF5 allows one
    thread at a time. Fix: hold xarray's lock round every one of those calls.
    """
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


@known_bug
@case("lost", seconds=90)
def a_write_in_place_is_finished_after_a_worker_dies():
    """A store is flipped in place on a mesh that recovers. A worker dies, and 40% of it is gone.

    README: with `on_failure="recover"` "the job carries on, and ends with the same bits".
    docs/data.md: "A target may be its own source". The mesh comes back, finds that the source has
    changed, which it did itself, and raises. The rows that were overwritten were only in the dead
    workers' memory. The mesh has a store. An append to its own source fails likewise, without loss.

    Cause, inferred from the code: driver/data/sinks.py `write` only has `confirm` compute the
    values, whose lineage still leads to the chunks that it then overwrites. Fix: write the new
    chunks to a draft and move them in once all are there, or checkpoint the values before the first
    is written.
    """
    archive("ocean.zarr", 1, sst=(values := noise(600, 2000)))
    chunk = Path("ocean.zarr/sst/c/20/0")
    inode, store = chunk.stat().st_ino, Path("store").absolute().as_uri()
    with sk.Mesh((2,), on_failure="recover", store=store) as mesh:
        worker = os.pidfd_open(mesh.workers[0].pid)
        flipped = xr.open_zarr("ocean.zarr", **SKERRY).isel(time=slice(None, None, -1))
        killed = when(
            lambda: not chunk.exists() or chunk.stat().st_ino != inode,
            lambda: signal.pidfd_send_signal(worker, signal.SIGKILL),
        )
        with contextlib.suppress(*REFUSALS):
            flipped.to_zarr("ocean.zarr", mode="r+")
        assert killed.wait(5)
    found = stored("ocean.zarr").sst.values
    is_whole = np.array_equal(found, values[::-1]) or np.array_equal(found, values)
    assert is_whole, f"{1 - np.isin(values, found).mean():.0%} of the values exist nowhere now"


@known_bug
@case("lost", seconds=60)
def a_numpy_variable_is_not_written_before_its_old_values_are_read():
    """`ds["previous"] = ds.sst; ds["sst"] = new; ds.to_zarr(source, mode="r+")` loses the old sst.

    docs/data.md: "A target may be its own source. With mode="r+" or an append, the values are then
    worked out in full before any is written". The call raises `StoreError`, but too late.

    Cause, confirmed by a trial fix: xarray's `ArrayWriter.add` writes a NumPy variable at once, and
    `sinks.write` looks for sources among the targets only afterwards, and only among its own jobs.
    Fix: in api/adapters/xarray_writers.py `_to_zarr`, confirm every array that is read from the
    store before xarray is called, in all the modes that write in place.
    """
    archive("ocean.zarr", 10, sst=(old := noise(40, 50)), previous=np.zeros((40, 50)))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        ds = xr.open_zarr("ocean.zarr", **SKERRY)
        ds["previous"] = ds.sst
        ds["sst"] = DIMS, old + 1
        ds.to_zarr("ocean.zarr", mode="r+")
    found = stored("ocean.zarr").data_vars.values()
    assert any(np.array_equal(x, old) for x in found), "the old values are in neither variable"


@known_bug
@case("lost", seconds=90)
def a_source_that_came_by_way_of_dask_is_not_overwritten_as_it_is_read():
    """A store is opened with xarray's default, handed to Skerry by `.chunk`, and flipped in place.

    The write returns, and half of the store is wrong and its values gone. docs/data.md: "A write
    that returns is all there", and "A target may be its own source".

    Cause, inferred from the code: api/adapters/xarray_files.py `file_behind` wraps a Dask array as
    a `Wrapped` file with no `locations` and no stamps. So `sinks.is_read_from` says no, and the
    workers stream it while they overwrite it. Fix: take a source of unknown whereabouts to overlap
    any existing target, and work it out in full first; or refuse Dask's arrays in `from_array`.
    """
    archive("ocean.zarr", 10, sst=(values := noise(4000, 5000)))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        flipped = xr.open_zarr("ocean.zarr").isel(time=slice(None, None, -1))
        flipped.chunk(time=10, **SKERRY).to_zarr("ocean.zarr", mode="r+")
    found = stored("ocean.zarr").sst.values
    is_whole = np.array_equal(found, values[::-1]) or np.array_equal(found, values)
    assert is_whole, f"{(found != values[::-1]).mean():.0%} of it is wrong"


# Two programs and one store


@known_bug
@case("lost", seconds=90)
def two_jobs_that_add_variables_keep_the_dates_right():
    """Two jobs add a variable each to a new store. Both return, and 2020 has become 2022.

    docs/data.md: two programs "may add different variables". Their time axes have the same dates,
    but other units, as data from two sources has. With Dask the second job sees the first's axis
    and encodes its own to match, and the dates are right.

    Cause, confirmed by the control: io/formats/metadata_last.py `MetadataLast` hides the first
    job's axis, so the second writes its own chunks there. The first then commits its units over
    those chunks, as `_check_is_alone` compares only the shapes of shared arrays. Fix: commit a
    shared array's metadata with its chunks, at once; or refuse if what is stored differs from it.
    """
    days = xr.date_range("2020", periods=8)

    def job(name, units, mesh):
        ds = dataset(**{name: noise(8, 4)}).assign_coords(time=days).chunk(time=2, **on(mesh))
        ds = ds.map(slow) if name == "sst" else ds
        ds.time.encoding = {"units": units}
        with contextlib.suppress(sk.StoreError):
            ds.to_zarr("ocean.zarr", mode="a")

    with sk.Mesh((2,)) as one, sk.Mesh((2,)) as other, ThreadPoolExecutor() as threads:
        first = threads.submit(job, "sst", "days since 2020-01-01", one)
        until(Path("waiting").exists)
        time.sleep(2)
        job("rain", "hours since 2019-12-01", other)
        Path("go").touch()
        first.result()
    found = stored("ocean.zarr").time.values
    assert np.array_equal(found, days.values), f"the first day is now {found[0]}"


@known_bug
@case("lost", seconds=90)
def a_write_that_returned_is_not_overwritten_by_a_slower_one():
    """An append begins and returns within another's. The slower raises, but its chunks are stored.

    The quicker one's days then hold the slower one's values, and nothing tells its user.
    docs/data.md: "A write that returns is all there". The page admits this, which does not mend it.

    Cause, inferred from the code: in io/formats/metadata_last.py a later writer takes over the
    claim, and the earlier learns of it only in `commit`, after its workers have written to the
    final keys. Fix: write chunks under a draft's keys and move them in under the claim; or refuse
    the later writer while the claim's owner is alive, which a renewed lease can show.
    """
    archive("ocean.zarr", 2, sst=(old := noise(4, 4)))

    def append(value, mesh, delay=lambda x: x):
        more = dataset(sst=np.full((4, 4), value)).chunk(time=2, **on(mesh)).map(delay)
        with contextlib.suppress(sk.StoreError):
            more.to_zarr("ocean.zarr", append_dim="time")
            return np.full((4, 4), value)
        return np.empty((0, 4))

    with sk.Mesh((2,)) as one, sk.Mesh((2,)) as other, ThreadPoolExecutor() as threads:
        slower = threads.submit(append, 1.0, one, slow)
        until(Path("waiting").exists)
        time.sleep(2)
        quicker = append(2.0, other)
        Path("go").touch()
        confirmed = np.concatenate([old, quicker, slower.result()])
    found = stored("ocean.zarr").sst.values
    assert np.array_equal(found, confirmed), f"{confirmed[4:, 0]} was written; {found[4:, 0]} is"


@known_bug
@case("lost", seconds=90)
def two_replacements_at_once_leave_the_one_that_returned():
    """Two programs replace one array. One returns, and then the other deletes what it wrote.

    The other raises, saying that its new array "is whole" in a draft that no longer exists. Nothing
    is left: not the old array, nor either new one. docs/data.md: "A write that returns is all
    there". Two plain processes with 3,000 chunks each did this in one try of three. Here a store
    that is slow to delete makes it certain. In an object store the swap can take minutes.

    Cause, inferred from the code: io/formats/replacing.py `swap_in` looks for its mark once, and
    then clears and copies with nothing to keep a second swap out. Fix: let only one swap run at a
    time, by a claim that is made exclusively, and look for the mark under that claim.
    """
    here = Path.cwd()

    class SlowToDelete(zarr.storage.WrapperStore):
        async def delete(self, key):
            if key == "zarr.json":
                (here / "waiting").touch()
                while not (here / "go").exists():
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
        until(lambda: slower.done() or Path("waiting").exists())
        quicker = threads.submit(replace, "a.zarr", 3.0, other)
        concurrent.futures.wait([quicker], 10)
        Path("go").touch()
        returned = {slower.result(), quicker.result()} - {None}
    assert Path("a.zarr/zarr.json").exists(), f"the write of {returned} returned; no array is left"
    assert np.unique(zarr.open("a.zarr", mode="r")[:]).item() in (returned or {1})


@known_bug
@case("lost", seconds=150)
def a_paused_machine_writes_nothing_when_it_wakes():
    """A machine is paused during a write. It wakes later, and overwrites a write that has returned.

    The first write raised `MeshError`. The user wrote other values from another mesh, and that
    returned. From 50 to 900 of its 2,000 chunks then changed, with no error anywhere. The brief:
    never "a wrong or partly updated array". docs/failures.md: "every worker has stopped by then",
    and of one that wakes, "nothing will listen to it". But the file system does.

    Cause, inferred from the code: after its vote, io/formats/writers.py `write_shards` goes on
    alone, and `ZarrTarget.write` puts each chunk under its final key with no sign that the write is
    still wanted. Fix: fence it. Write each chunk in a folder of that write's own, rename it from
    there, and have the driver remove the folder as it gives up. Where there is no rename, look for
    the probe before each chunk. `NetcdfTarget` needs the same when a recovery reuses the draft.
    """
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


@known_bug
@case("lost", seconds=60)
def no_worker_goes_on_writing_once_a_timeout_has_been_raised():
    """A signal's handler raises during a write, which then goes on unseen, over what comes next.

    The handler is the usual one for a time limit, and raises `TimeoutError`. The script then stores
    a fallback with plain zarr. That returns, and is overwritten. docs/data.md: "A write that
    returns is all there". The same fault was mended for Ctrl-C alone.

    Cause, confirmed by a trial fix: driver/data/sinks.py `_write` stops the writers only for
    `KeyboardInterrupt` and `Cancelled`. Fix: stop them whenever `ask` is left before the workers
    have answered, whatever was raised. `SystemExit` from a handler of SIGTERM is another.
    """
    with sk.Mesh((2,)):
        for error in KeyboardInterrupt, TimeoutError:
            archive(path := Path(error.__name__), 1, sst=np.full((4000, 4), np.nan))
            signal.signal(signal.SIGALRM, mock.Mock(side_effect=error))
            when((path / "sst/c").exists, lambda: os.kill(os.getpid(), signal.SIGALRM))
            with contextlib.suppress(error):
                dataset(sst=sk.ones((4000, 4))).to_zarr(path, mode="r+")
                raise Skipped("the write ended before the signal came")
            zarr.open(path / "sst", mode="r+")[-1] = 7
            float(sk.ones(9).sum())  # which waits for whatever the workers are still doing
            last = zarr.open(path / "sst", mode="r")[-1]
            assert (last == 7).all(), f"after {error.__name__}, 7s were written, and became {last}"


@known_bug
@case("lost", seconds=90)
def a_script_killed_as_it_replaces_a_store_leaves_one_of_the_two():
    """A job is killed in the last step of `to_zarr(mode="w")`. Neither store is at the path.

    The old one has been deleted, and the only copy of the new one is in `.skerry-draft-...`.
    docs/data.md says of what a killed script leaves under such names: "They can be deleted". Doing
    so loses everything. The same page: a write that fails "leaves each element old or right". In an
    object store this step copies every chunk, so a batch job's time limit can well fall within it.

    Cause, inferred from the code: io/formats/replacing.py `swap_in` deletes the old node before the
    new one is in place. Fix: on a file system, move the old members aside and the new ones in by
    renames, or exchange the folders. Elsewhere, the draft must not be named as litter once it is
    the only copy. The case accepts a whole store in any folder that is not so named.
    """
    script = (
        "import skerry as sk, xarray as xr\n"
        "with sk.Mesh((2,)):\n"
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


@known_bug
@case("lost", seconds=60)
def a_neighbour_that_cannot_be_parsed_does_not_cost_the_old_array():
    """`overwrite=True` deletes the old array and then raises, if its group cannot be consolidated.

    Here another variable of the group has a codec that is not installed. A root that belongs to
    someone else should do too. Every retry fails alike, and the new array is left in a hidden
    draft. docs/data.md: "a write that fails leaves the old array as it was".

    Cause, confirmed by a trial fix: io/formats/replacing.py `_clear` deletes the old metadata, and
    only then calls `groups.refresh`, for the first time. Fix: refresh once before anything is
    deleted, and put the old node back if the swap fails.
    """
    archive("ocean.zarr", 2, sst=np.ones((4, 4)), photo=np.ones((4, 4)))
    header = Path("ocean.zarr/photo/zarr.json")
    header.write_text(header.read_text().replace('"zstd"', '"imagecodecs_jpegxl"'))
    with sk.Mesh((2,)), contextlib.suppress(*REFUSALS):
        sk.to_zarr(sk.full((4, 4), 2.0), "ocean.zarr/sst", overwrite=True)
    assert Path("ocean.zarr/sst/zarr.json").exists(), "no array is at the path"
    assert np.unique(zarr.open("ocean.zarr/sst", mode="r")[:]).item() in (1, 2)


@known_bug
@case("lost", seconds=60)
def a_name_with_brackets_does_not_cost_the_old_store():
    """Through fsspec, `mode="w"` of a variable "sst [K]" deletes the old store, and then raises.

    It does so every time, and also if the store's own path has brackets. Every URL that xarray is
    given goes through fsspec, "s3://" among them, where this was seen too. With Dask the write
    succeeds. docs/data.md: "`to_zarr(mode="w")` keeps the old store until the new one is whole".

    Cause, confirmed by a trial fix: io/formats/replacing.py `_copy` calls fsspec's `_copy`, which
    takes its source for a pattern. Fix: call `_cp_file`, which takes it as it is. zarr's `delete`
    takes patterns too, so `_delete` should call `_rm_file`.
    """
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


@known_bug
@case("lost", seconds=60)
def a_folder_that_cannot_be_listed_is_not_left_out_of_a_replacement():
    """One listing of the draft fails, as on NFS it may. The write returns, with chunks missing.

    They read as the fill value, and the draft that had them has been deleted. docs/data.md: "A
    write that returns is all there". The case reaches into `os.scandir`, to fail it just once.

    Cause, confirmed by a trial fix: io/formats/zarrs.py `Stamps.under` uses `os.walk`, which passes
    over a folder that it cannot list, and `swap_in` copies only the keys that it gives. Fix: raise
    from `onerror`, and likewise from fsspec's `_find`, unless the folder is simply absent.
    """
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


@known_bug
@case("wrong", seconds=60)
def a_failed_appends_chunks_never_become_later_data():
    """An append fails. A template then lengthens the store, which shows the failed one's values.

    They stand under other dates, where there should be NaN, so a job that fills what is missing
    passes them over. docs/data.md: a write that fails "leaves each element old or right".

    Cause, inferred from the code: io/formats/metadata_last.py `_abandon` removes the chunks of new
    arrays only, and leaves those beyond the end of a lengthened one. Fix: remove those too, and
    blank the tail of the last chunk. A kill leaves no chance to, so whoever lengthens an array must
    also clear what lies beyond its end.
    """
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


@known_bug
@case("promise", seconds=60)
def an_append_that_fails_as_it_commits_leaves_the_old_length():
    """The disk fills as an append's metadata is written. One variable is longer and the other not.

    docs/data.md: "A failed append leaves the old length". The store no longer opens without its
    consolidated metadata, and appending again makes it worse.

    Cause, inferred from the code: io/formats/metadata_last.py `commit` writes one file after
    another, and `_abandon` puts none back. Fix: keep the old contents, and restore them if a later
    one fails.
    """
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


@known_bug
@case("wrong", seconds=60)
def a_file_replaced_after_opening_is_not_decoded_with_the_old_scale():
    """A file is opened, replaced by a newer one, and then chunked. Its 10s or 20s read as 200.

    docs/data.md: if a file has been rewritten since it was opened, "whatever was computed from it
    raises `StoreError`". Dask reads the old file through the open handle, and gives 10. Opening
    without chunks, selecting, and then chunking is what xarray advises for large archives. Skerry's
    own `to_netcdf` replaces files in just this way.

    Cause, confirmed by the control: api/adapters/xarray_files.py `_backend_file` takes the packing
    from xarray's old handle, while `Watched` takes its stamp from the path, only now. Fix: when an
    array joins the mesh, check that the file at the path is the one that xarray described. For Zarr
    that means comparing the stored metadata, attributes included, with those in hand.
    """
    for name, value, scale in ("ocean.nc", 10.0, 0.1), ("newer.nc", 20.0, 0.01):
        packing = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
        dataset(sst=np.full((4, 5), value)).to_netcdf(name, encoding={"sst": packing})
    ds = xr.open_dataset("ocean.nc")
    os.replace("newer.nc", "ocean.nc")
    assert float(ds.chunk(chunked_array_type="dask").sst.mean()) == 10
    with sk.Mesh((2,)), contextlib.suppress(sk.StoreError):
        found = float(ds.chunk(**SKERRY).sst.mean())
        assert found == 10, f"the mean is {found}"


@known_bug
@case("wrong", seconds=60)
def a_groups_consolidated_metadata_follows_an_array_however_it_is_named():
    """An array of a group is replaced through a link. xarray then scales the new values as the old.

    A `LocalStore` for the array's own folder does the same. docs/data.md: "the group's consolidated
    metadata, if it has any, is then brought up to date".

    Cause, confirmed by the control: io/formats/groups.py `_folders_above` climbs only a path that
    was given as text, and does not resolve its links. Fix: climb from `zarrs.location`.
    """
    os.symlink("ocean.zarr/sst", "latest")
    packing = {"sst": {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -1}}
    with sk.Mesh((2,)):
        for name in "ocean.zarr/sst", "latest", zarr.storage.LocalStore("ocean.zarr/sst"):
            dataset(sst=np.ones((4, 4))).to_zarr("ocean.zarr", mode="w", encoding=packing)
            sk.to_zarr(sk.full((4, 4), 20, "int16"), name, overwrite=True, dimension_names=DIMS)
            found = float(stored("ocean.zarr").sst.mean())
            assert found == 20, f"20s were written to {name}, and xarray reads {found}"


@known_bug
@case("wrong", seconds=60)
def a_hash_in_an_object_stores_path_is_part_of_the_name():
    """`s3://ocean/member#1` and `s3://ocean/member#2` are one array, which is named "member".

    The second write replaces the first, and reading the first gives the second's values, with no
    error. A "?" does the same. S3 takes both as part of a name. docs/data.md:
    "A write that returns is all there".

    Cause, confirmed by a trial fix: io/formats/zarrs.py `store_at` gives the text to obstore's
    `from_url`, which drops a fragment and a query. Fix: quote the path, or refuse it.
    """
    with s3_server(), sk.Mesh((2,)), contextlib.suppress(ValueError, sk.StoreError):
        for k in 1, 2:
            sk.to_zarr(sk.full((4, 4), k), f"s3://ocean/member#{k}", overwrite=True)
        found = int(sk.open_zarr("s3://ocean/member#1").max())
        assert found == 1, f"member 1 holds the values of member {found}"


@known_bug
@case("lost", seconds=60)
def a_persisted_array_outlives_its_file_when_memory_is_short():
    """`persist()` returns, the file is deleted, and a later operation throws the only copy away.

    docs/xarray.md: "`.persist()` reads a file into the workers' memory". docs/from-dask.md: "an
    array that you hold is kept". README: what does not fit "is spilled to disk, or refused".

    Cause, confirmed by a trial fix: driver/graph.py `Node.rereadable` stays true after `persist`,
    so driver/residency.py `_fitted` evicts the array where it would spill any other. Fix: `persist`
    marks the node as no longer rereadable. `sk.to_zarr(overwrite=True)` onto its own source needs
    the same mark. That also lets `mode="w"` replace the source of a persisted array, and has
    checkpoints keep it.
    """
    archive("ocean.zarr", 10, sst=(values := noise(2000, 5000)))
    with sk.Mesh((2,), memory_limit="64 MiB"):
        sst = sk.open_zarr("ocean.zarr", "sst").persist()
        shutil.rmtree("ocean.zarr")
        assert float(sst.max()) == values.max()
        other = sk.sort(sk.random.default_rng(0).random(values.shape), axis=1).persist()
        assert np.array_equal(sst.to_numpy(), values), other.shape


@known_bug
@case("wrong", seconds=60)
def persist_also_reads_a_datasets_dates_and_names():
    """After `ds.persist()` the store is deleted. Time bounds then read as the epoch, names as "".

    There is no error, and they would be written so to the next file. Dask's `persist` keeps them.
    docs/xarray.md: "`.persist()` reads a file into the workers' memory". docs/data.md promises a
    `StoreError` for whatever comes from a chunk that was deleted or rewritten after opening.

    Cause, confirmed by the control: api/adapters/xarray_manager.py `from_array` hands strings and
    small arrays of dates back as xarray's own lazy arrays. `persist` never sees those, and no stamp
    guards them. Fix: load them in `persist`, and check their stamps as they are read.
    """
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


@known_bug
@case("promise", seconds=60)
def persisted_arrays_are_joined_from_memory():
    """`concat` of persisted arrays reads their files again, and raises if those have gone.

    docs/xarray.md: "`.persist()` reads a file into the workers' memory". docs/limits.md admits it.

    Cause, confirmed by a trial fix: driver/data/sources.py `joined` uses stored operands only if
    they have a formula, and each of those was itself computed. Fix: use whatever is in memory, for
    plain windows and for formulas of them too.
    """
    archive("a.zarr", 10, sst=(values := noise(40, 50)))
    archive("b.zarr", 10, sst=-values)
    with sk.Mesh((2,)):
        a, b = (sk.open_zarr(path, "sst").persist() for path in ("a.zarr", "b.zarr"))
        shutil.rmtree("a.zarr")
        assert np.array_equal(a.to_numpy(), values)
        assert np.array_equal(sk.concat([a, b]).to_numpy(), np.concatenate([values, -values]))


@known_bug
@case("promise", seconds=60)
def a_saved_array_is_recovered_from_its_save_and_not_from_its_file():
    """An archive is opened and saved, and then deleted. A recovery then loses the live array.

    docs/recovery.md: "A replay starts from the last loaded or saved version of each array", and it
    refuses only if "there is no other way to the array". The mesh says that it is back, and the
    next read raises `StoreError`. With `+ 0` after the opening, the save is used.

    Cause, confirmed by the control: driver/recovery/replay.py `Replay` leaves out every node that
    is `rereadable`, and evicts it, even if it has a saved version among its `sources`. Fix: fetch
    such a node from its save.
    """
    values, store = noise(1000, 1000), Path("store").absolute().as_uri()
    for analysis in (lambda x: x + 0), (lambda x: x):
        archive("ocean.zarr", 100, sst=values)
        with sk.Mesh((2,), on_failure="recover", store=store) as mesh:
            sst = analysis(sk.open_zarr("ocean.zarr", "sst"))
            sk.save(sst, "sst")
            shutil.rmtree("ocean.zarr")
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            assert np.array_equal(sst.to_numpy(), values)


@known_bug
@case("promise", seconds=60)
def a_persisted_dataset_may_replace_its_source():
    """`to_zarr(mode="w")` onto its own source is refused even after `persist()`.

    docs/data.md refuses it only "if the data has yet to be read from the store".

    Cause, confirmed by a trial fix: driver/data/sinks.py `is_read_from` goes on through any node
    that is `rereadable`. The mark that the eviction above needs would mend this too.
    """
    archive("ocean.zarr", 10, sst=(values := noise(40, 50)))
    with sk.Mesh((2,)):
        ds = xr.open_zarr("ocean.zarr", **SKERRY).persist()
        ds.rename(sst="tos").to_zarr("ocean.zarr", mode="w")
    assert np.array_equal(stored("ocean.zarr").tos, values)


@known_bug
@case("crash", seconds=60)
def a_damaged_netcdf_index_does_not_end_the_mesh():
    """Four zeroed bytes in a NetCDF 4 file's index of chunks kill the worker, and so every array.

    docs/data.md: a chunk that cannot be decoded raises `StoreError`, and "The mesh and other arrays
    are unharmed". The page admits this exception. The variable has checksums, whose filter takes
    four bytes from a size that is now 0. Of 1,995 random harms to such an index, 119 crashed.

    Cause, confirmed by the crash: io/formats/netcdf.py `NetcdfFile.read` calls HDF5 in the worker
    itself. Fix: read in a child process, through shared memory; or have the sandbox walk the index
    at opening, and refuse sizes and addresses that cannot be true.
    """
    encoding = {"sst": {"chunksizes": (4, 200), "fletcher32": True}}
    dataset(sst=noise(12, 600)).to_netcdf("ocean.nc", encoding=encoding)
    content = bytearray(Path("ocean.nc").read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    Path("ocean.nc").write_bytes(content)
    with sk.Mesh((2,)):
        other = sk.arange(10).persist()
        with contextlib.suppress(sk.StoreError):
            float(sk.open_netcdf("ocean.nc", "sst").sum())
        assert int(other.sum()) == 45


@known_bug
@case("promise", seconds=60)
def an_enormous_length_in_a_header_is_a_store_error():
    """A Zarr shape beyond any float raises `OverflowError`.

    docs/data.md: "Metadata that makes no sense raises `StoreError` at opening".

    Cause, confirmed by a trial fix: io/formats/base.py `File.check` would refuse the shape, but
    api/files.py `from_file` lays it out first. Fix: check the file before anything uses its shape.
    """
    zarr.create_array("a.zarr", data=noise(4, 5), chunks=(2, 5))
    header = Path("a.zarr/zarr.json")
    header.write_text(json.dumps(json.loads(header.read_text()) | {"shape": [10**400, 5]}))
    with sk.Mesh((2,)), contextlib.suppress(sk.StoreError):
        sk.open_zarr("a.zarr")
        raise AssertionError("it opened")


# A target that hangs


@known_bug
@case("hang", seconds=90, measured=True)
def a_write_to_a_silent_object_store_raises_within_30_s():
    """S3 stops answering during `sk.to_zarr`. The mesh fails at 16 s, and the user hears at 103 s.

    README: "Never hangs ... a long pause or a cut link raises within 30 s". On a frozen file
    system, the error came only with the thaw. A read from the same store does raise in time.

    Cause, confirmed by the driver's stack: with the `MeshError` in hand, the driver clears up in
    the same store with no deadline: io/formats/replacing.py `marked`, `unfinished` and `draft_for`,
    and `MetadataLast._abandon`. `swap_in` and `commit` wait likewise, with Ctrl-C held back. Fix:
    give every wait of the driver's on a user's store a deadline, and clear up only as time allows.
    """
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


if __name__ == "__main__":
    main()
