"""Zarr and NetCDF on disks, web servers and buckets that change, or answer badly."""

import base64
import contextlib
import ctypes
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import textwrap
import threading
import time
import urllib.request
import warnings
from pathlib import Path

import fsspec
import netCDF4
import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes.remote_files import DIMS, SKERRY, noise, web_server

warnings.simplefilter("ignore")


def until(is_so, seconds=60):
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            raise Skipped("the case was not set up: what it waits for never came")
        time.sleep(0.002)


@contextlib.contextmanager
def program(code, *before, **variables):
    """Another Python program, with pipes to and from it. It is killed as the block ends."""
    command = [*before, sys.executable, "-u", "-W", "ignore", "-c", textwrap.dedent(code)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=os.environ | variables, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def s3_server():
    """An imitation of S3 on the loopback, with a bucket "ocean"."""
    code = """
        import sys
        from moto.server import ThreadedMotoServer
        (server := ThreadedMotoServer("127.0.0.1", 0, False)).start()
        print(server.get_host_and_port()[1])
        sys.stdin.read()
        """
    with program(code) as server:
        if not (port := server.stdout.readline().strip()):
            raise Skipped("moto is not installed")
        url = f"http://127.0.0.1:{port}"
        urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT"))
        os.environ.update(AWS_ENDPOINT_URL=url, AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_SHARED_CREDENTIALS_FILE=os.devnull)
        yield


@case("lost", seconds=90)
def reading_back_from_a_zip_store_does_not_empty_it():
    """P191, P85. Plain use: make an array in `ZipStore(path, mode="w")`, and read it on a mesh
    before closing the store. zarr itself reads it. (`dask.array.from_zarr` has the same fault.)

    Expected: the values or a refusal, and in either case a sound zip file once it is closed. Got:
    `StoreError` says that the array "is gone", which is true: the read has emptied the file.
    `close()` then returns as usual, and nothing that was written before the read can be read again.

    Cause: io/formats/zarr/stores.py `portable_store` lets a `ZipStore` go to the workers with its
    mode. Unpickling opens it, so each worker opens the user's file with "w".

    Elsewhere: every other way by which a store that is open for writing is pickled to a reader.
    """
    data = noise(40, 1000)
    with sk.Mesh(2), zarr.storage.ZipStore("a.zip", mode="w") as store:
        stored = zarr.create_array(store, name="sst", data=data, chunks=(10, 1000))
        with contextlib.suppress(sk.StoreError, TypeError, ValueError):
            assert np.array_equal(sk.open_zarr(stored).to_numpy() if TRIGGER else stored[...], data)
    again = zarr.open_array(zarr.storage.ZipStore("a.zip"), path="sst", mode="r")
    assert np.array_equal(again[...], data)


@case("wrong", seconds=90)
def a_shard_that_arrives_empty_is_not_read_as_the_fill_value():
    """P8, P75. An ordinary fault: a server or proxy that ends its answers by closing the connection
    does so right after the headers of one shard. Its answer to HEAD is as it was.

    Expected: `StoreError`, as for a shard that is empty on a disk, or cut anywhere else. Its index
    has a checksum. Got: that shard is read as the fill value, with no error, as by zarr alone.

    Cause: `Watched.verify` in io/formats/reading/archives.py knows that "zarr would take an empty
    shard for an absent one", but goes by the version, which another request gives.
    `NotingMisses.get` in zarr/chunk_headers.py notes only `None`, and not an answer with no bytes.

    Elsewhere: any store whose shards are read by zarr's own pipeline.
    """
    zarr.create_array("a.zarr", data=np.ones((40, 4096)), chunks=(4, 4096), shards=(20, 4096))
    with web_server(is_cut=lambda path: TRIGGER and "/c/1/" in path) as url, sk.Mesh(2):
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            mean = sk.open_zarr(f"{url}/a.zarr").to_numpy().mean()
            assert mean == 1, f"the mean of an array of ones is {mean}"


@case("wrong", seconds=90)
def a_netcdf_file_that_is_copied_over_and_opened_again_gives_its_new_values():
    """P1, P53. Plain use: read a NetCDF 4 file, `cp` a newer one over it, and open it again.

    The variable must be one that the workers leave to the library. Here its last record has yet to
    be written. szip, bzip2 or Blosc does the same.

    Expected: the new values, 2. Got: the old ones, 1, with no error, though the first array had
    been deleted. If the chunks have moved, the sound new file is called damaged. A program that
    writes the file anew, in place of `cp`, gets `PermissionError` and leaves it with no bytes, as
    the workers still hold HDF5's lock.

    Cause: io/formats/reading/reader_process.py `_call` raises an error that is one of its own
    locals. That is a cycle, whose frames hold the `Unread` shard, and only `Unread.__del__` in
    reading/blocks.py closes the file. `hdf5_chunks.Index` now meets such an error for every
    variable that it cannot decode. So the reader process keeps the old handle until a collection,
    and HDF5, which knows a file by its inode, answers the new handle from the old one's caches. The
    version check passes, as it looks at the file and not at the handle.

    Elsewhere: any other error of the reader process, and anything else that keeps a shard alive.
    """

    def write(path, value):
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("time", None)
            file.createDimension("x", 5000)
            file.createVariable("time", "i4", "time")[:] = range(4)
            sst = file.createVariable("sst", "f8", DIMS, zlib=True, chunksizes=(4, 5000))
            sst[: 3 if TRIGGER else 4] = value

    with sk.Mesh(2):
        for turn in range(3):  # A collection may happen to come in time.
            write(path := f"latest-{turn}.nc", 1)
            write("newer.nc", 2)
            assert sk.open_netcdf(path, "sst")[:3].mean().item() == 1
            shutil.copy("newer.nc", path)
            mean = sk.open_netcdf(path, "sst")[:3].mean().item()
            assert mean == 2, f"the file has only twos, and their mean is {mean}"


@case("wrong", seconds=90)
def references_that_are_made_anew_do_not_give_new_values_the_old_dates():
    """P53, P115. Plain use: a dataset is opened from a file of Kerchunk's references, and that file
    is then made anew, as one for "the last four days" is each night. Kerchunk keeps small chunks in
    the references themselves.

    Expected: `StoreError`, or the values that were there at the opening, as with Dask. Got: days 1
    to 4 have the values of days 2 to 5.

    Cause: the store is pickled as the name of its references, so each worker reads them again.
    `FileVersions` in io/formats/zarr/stores.py gives that file no version: "a chunk that the
    references hold themselves has no file version".

    Elsewhere: any change to references that leaves each chunk's file version as it was.
    """

    def write(first):
        days = np.arange(first, first + 4.0)
        xr.Dataset({"level": ("time", days)}, {"time": days}).to_zarr("a", mode="w", zarr_format=2)
        paths = filter(Path.is_file, Path("a").rglob("*"))
        files = {str(x.relative_to("a")): x.read_bytes() for x in paths}
        references = {key: f"base64:{base64.b64encode(x).decode()}" for key, x in files.items()}
        Path("latest.json").write_text(json.dumps(references))

    write(1)
    with sk.Mesh(2):
        options = {"fo": os.path.abspath("latest.json")}
        ds = xr.open_zarr("reference://", storage_options=options, **SKERRY)
        if TRIGGER:
            write(2)
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            days, levels = ds.time.values, ds.level.values
            assert np.array_equal(days, levels), f"days {days} have the values of days {levels}"


@case("wrong", seconds=90)
def a_remote_netcdf_file_that_was_opened_with_a_token_is_watched():
    """P53, P115. Plain use: `fs.open(url, headers={"Authorization": ...})` is given to xarray, and
    the file is later replaced on its server, which sends an ETag.

    Expected: `StoreError`, or the old values, read at once. Got: the new values with the old dates.

    Cause: io/formats/zarr/stores.py `version_of_url` asks without the file's own options. The
    server says 401, which fsspec makes `FileNotFoundError`, and so the version is 0, then and
    always. integrations/xarray/layers.py `remote_version` takes that for a steady version of an
    open file.

    Elsewhere: any source that can be read though its version is 0.
    """

    def write(first):
        days = np.arange(first, first + 4.0)
        xr.Dataset({"level": ("time", days)}, {"time": days}).to_netcdf("latest.nc")

    write(1)
    with web_server(token="Bearer 1" if TRIGGER else None) as url, sk.Mesh(2):
        headers = {"Authorization": "Bearer 1"}
        file = fsspec.filesystem("http").open(f"{url}/latest.nc", headers=headers)
        with contextlib.suppress(sk.StoreError):
            with xr.open_dataset(file, engine="h5netcdf", chunks={}, **SKERRY) as ds:
                write(2)
                days, levels = ds.time.values, ds.level.values
            assert np.array_equal(days, levels), f"days {days} have the values of days {levels}"


@case("wrong", seconds=90)
def a_chunk_that_changes_behind_a_web_cache_is_not_mixed_with_old_ones():
    """P53. Plain use: Zarr from a web server behind a cache or a CDN, which is written anew after
    it was opened. Such caches keep one entry for each `Accept-Encoding`. fsspec asks about a file
    with "identity", and fetches it with "gzip, deflate".

    Expected: `StoreError`, since the new chunk comes with its new ETag. Got: one row of the array
    is old and the other new.

    Cause: `_Requests._get` in io/formats/zarr/fetching.py does not take the version from the answer
    that has the bytes, unless the store is obstore's. It asks again, and that is answered from the
    entry which the opening itself put in the cache.

    Elsewhere: every other read over HTTP whose version comes from a request of its own.
    """
    stored = zarr.create_array("a.zarr", data=np.ones((2, 100)), chunks=(1, 100))
    with web_server(cache={} if TRIGGER else None) as url, sk.Mesh(1):
        x = sk.open_zarr(f"{url}/a.zarr")
        first = x[0].mean().item()
        stored[:] = 2
        with contextlib.suppress(sk.StoreError):
            second = x[1].mean().item()
            assert first == second, f"one array has rows of {first} and of {second}"


@case("wrong", seconds=90)
def a_short_answer_for_a_remote_netcdf_file_is_not_read_as_data():
    """P8, P1. Rare: a server gives less than the range that was asked for, and says so in its
    `Content-Range`, as HTTP allows. The variable is not compressed.

    Expected: the values, or `StoreError`. Got: what did not arrive is read as whatever was in the
    buffer, with no error. xarray alone does that too. Nothing in the file is damaged.

    Cause: integrations/xarray/files.py `Wrapped` lets h5py read fsspec's file object directly. That
    returns the short answer, and h5py does not look at how much it has been given.
    """
    xr.Dataset({"sst": (DIMS, np.ones((2000, 1000)))}).to_netcdf("a.nc")
    with web_server(longest_range=2**20 if TRIGGER else 2**40) as url, sk.Mesh(2):
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            file = fsspec.open(f"{url}/a.nc").open()
            with xr.open_dataset(file, engine="h5netcdf", chunks={}, **SKERRY) as ds:
                mean = float(ds.sst.mean())
            assert mean == 1, f"the mean of an array of ones is {mean}"


@case("wrong", seconds=90)
def bounds_that_are_left_undecoded_keep_their_own_files_units():
    """P193. Rare: `decode_times={"time_bnds": False}`, for eight files or more that each count from
    a date of their own. The bounds have no units, and xarray gives them those of their time.

    Expected: xarray's dataset. Got: every file's bounds have the first file's units, so they all
    decode to its dates.

    Cause: integrations/xarray/alike.py `_is_understood` asks only whether each stored attribute is
    accounted for, and not whether the model has one that was not stored. `_copy_of` then copies it.
    """
    for k in range(10 if TRIGGER else 7):
        about = {"units": f"days since {2000 + k}-01-01", "bounds": "time_bnds"}
        bounds = {"time_bnds": (("time", "side"), [[0.0, 1.0]])}
        xr.Dataset(bounds, {"time": ("time", [0.5], about)}).to_netcdf(f"year-{k}.nc")
    how = {"decode_times": {"time_bnds": False}, "preprocess": xr.decode_cf}
    with xr.open_mfdataset("year-*.nc", **how) as plain:
        expected = plain.time_bnds.values
    with sk.Mesh(2):
        got = xr.open_mfdataset("year-*.nc", **how, **SKERRY).time_bnds.values
    assert np.array_equal(got, expected), f"{expected[-1, 0]} was read as {got[-1, 0]}"


@case("wrong", seconds=90)
def preprocess_changes_each_files_attributes_once():
    """P193, P41. Plain use, if uncommon: `preprocess=` changes an attribute that is an array, in
    place, in eight files or more. Here it converts `valid_range` to Celsius, and masks by it.

    Expected: xarray's dataset. Got: the range is converted once more for each file, so all the
    files but the first come out as NaN, with no error. Seven files are right.

    Cause: integrations/xarray/alike.py `_copy_of` gives each copy the model's own attribute values,
    and `Opening._consider` keeps only a shallow copy of the first dataset.

    Elsewhere: whatever else `_copy_of` passes on without copying it.
    """

    def to_celsius(ds):
        limits = ds.sst.attrs["valid_range"]
        limits -= 273.15
        sst = ds.sst - 273.15
        return ds.assign(sst=sst.where((limits[0] <= sst) & (sst <= limits[1])))

    for day in range(10 if TRIGGER else 7):
        sst = DIMS, 280 + noise(1, 50), {"valid_range": np.array([270.0, 310.0])}
        xr.Dataset({"sst": sst}, {"time": [day]}).to_netcdf(f"day-{day}.nc")
    with xr.open_mfdataset("day-*.nc", preprocess=to_celsius) as plain:
        expected = plain.sst.values
    with sk.Mesh(2):
        got = xr.open_mfdataset("day-*.nc", preprocess=to_celsius, **SKERRY).sst.values
    assert np.array_equal(got, expected), f"{np.isnan(got).sum()} of {got.size} values became NaN"


@case("wrong", seconds=90)
def an_unchanging_store_that_workers_cannot_see_is_not_read_as_the_fill_value():
    """P1, P191. Plain use: `unchanging=True`, which is true here, for a store in fsspec's memory.
    Skerry's own refusal of a large one says to pass that.

    Expected: the values, since "workers get a snapshot" of a store in memory, or an error. Got: the
    fill value everywhere, with no error.

    Cause: the store is pickled as its name, and a worker's memory has nothing under that. With
    `unchanging`, `Watched` in io/formats/reading/archives.py notes nothing at all, so no worker can
    tell a store that it does not see from one with no chunks. `stores.is_shared` knows the kind.

    Elsewhere: any other store that is not the same for the workers as for the script.
    """
    zarr.create_array("memory://a.zarr", data=np.ones((4, 100)), chunks=(1, 100))
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError, TypeError, ValueError] * TRIGGER):
        mean = sk.open_zarr("memory://a.zarr", unchanging=TRIGGER).mean().item()
        assert mean == 1, f"the mean of an array of ones is {mean}"


@case("hang", seconds=150)
def a_loop_over_remote_netcdf_files_does_not_deadlock():
    """P7. Plain use: open one remote NetCDF file after another, as docs/packages.md says to, and
    leave each to be closed when it is dropped.

    Expected: the loop ends, as it does for thousands of files with Dask and no mesh. Got: it stops
    at about the 60th file, every time, and no error comes after 22 s.

    Cause: the opening's `Scope`, in integrations/xarray/records.py, holds the file and is kept in a
    context variable. asyncio copies that into each request's timer, and drops its cancelled timers
    by the hundred. So fsspec's own thread closes the earlier files, for which it needs h5py's lock,
    while the thread that has that lock waits for fsspec. `unless_silent` in
    io/formats/reading/timeouts.py does not end it, as fsspec's wait wakes each second, and so takes
    time on a processor.

    Elsewhere: any other call that makes requests while a `Scope` is set.
    """
    xr.Dataset({"sst": (DIMS, np.ones((20, 1000)))}).to_netcdf("a.nc")
    with web_server() as url:
        code = f"""
            import faulthandler, fsspec, os, skerry as sk, xarray as xr
            with sk.Mesh(2):
                for day in range(200):
                    faulthandler.dump_traceback_later(35, exit=True)
                    print(day)
                    file = fsspec.open("{url}/a.nc").open()
                    how = dict(engine="h5netcdf", chunks=dict(), chunked_array_type="skerry")
                    ds = xr.open_dataset(file, **how)
                    assert float(ds.sst.mean()) == 1
                    if not {TRIGGER}:
                        ds.close()
            print("end")
            os._exit(0)  # h5py may hang as Python ends, if a remote file is open.
            """
        with program(code) as script:
            last = script.stdout.read().split()[-1]
    assert last == "end", f"the script stood still for 35 s, or failed, at file {last}"


@case("hang", seconds=120)
def a_script_ends_after_it_has_given_up_on_a_silent_web_server():
    """P7, P75. An ordinary fault: a server that sends no ETag or date stops answering, while the
    script reads an array from it at once.

    Expected: `StoreError` after 22 s, and the script ends. Got: the error is printed, and the
    script then stays until the request's own limit, which is five minutes for fsspec. A job keeps
    its node.

    Cause: io/formats/zarr/fetching.py `_threads` is a `ThreadPoolExecutor`, whose threads Python
    joins as it ends. `unless_silent` leaves behind only its own thread.

    Elsewhere: each other `ThreadPoolExecutor` in the driver that waits for a store.
    """
    zarr.create_array("a.zarr", data=np.ones((4, 100)), chunks=(1, 100))
    asked = []

    def stall(path):
        if TRIGGER and "/c/2/" in path:
            asked.append(path)
            time.sleep(200)

    with web_server(stall, tag=None) as url:
        code = f"""
            import contextlib, skerry as sk
            with sk.Mesh(1), contextlib.suppress(sk.StoreError):
                sk.open_zarr("{url}/a.zarr")
            print("the last line")
            """
        with program(code) as script:
            assert script.stdout.readline() == "the last line\n" and bool(asked) == TRIGGER
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(35)
            assert script.returncode == 0, "the script is still there, 35 s after its last line"


@case("crash", seconds=120)
def a_netcdf_3_file_that_is_rewritten_as_it_is_read_spares_the_mesh():
    """P53, P196. An ordinary fault: a file that was opened with `engine="scipy"` is copied over
    while the workers read it. xarray chooses that engine itself if netCDF4 is not installed.

    Expected: `StoreError`, and "the mesh and other arrays are unharmed". Got: a worker dies of
    SIGBUS, and every array of the mesh is lost.

    Cause: integrations/xarray/files.py `Wrapped.read` runs xarray's reader in the worker itself,
    and SciPy maps the file into memory. Emptying the file takes the mapped pages away.

    Elsewhere: any other read through SciPy's mapping, in a worker or in the script.
    """
    xr.Dataset({"sst": (DIMS, np.ones((400, 40_000)))}).to_netcdf("newer.nc", engine="scipy")
    shutil.copy("newer.nc", "latest.nc")
    with sk.Mesh(2) as mesh:
        other, has_read = sk.arange(10), threading.Event()

        def copy_once_it_is_open():
            folders = [f"/proc/{worker.pid}/fd/*" for worker in mesh.workers]
            while not has_read.is_set():
                links = (link for folder in folders for link in glob.glob(folder))
                if any(os.path.realpath(link).endswith("latest.nc") for link in links):
                    time.sleep(0.005)
                    return shutil.copy("newer.nc", "latest.nc" if TRIGGER else "another.nc")

        for _ in range(6):
            with xr.open_dataset("latest.nc", engine="scipy", chunks={}, **SKERRY) as ds:
                has_read.clear()
                (copying := threading.Thread(target=copy_once_it_is_open, daemon=True)).start()
                with contextlib.suppress(sk.StoreError):
                    assert float(ds.sst.mean()) == 1
                has_read.set()
                copying.join()
        assert other.sum().item() == 45


@case("crash", seconds=120)
def one_silent_file_among_many_spares_the_mesh():
    """P75. An ordinary fault: one file of an archive gives nothing, as if it were on tape, while
    `open_mfdataset` opens eight or more. fanotify holds its reads here, as such systems do.

    Expected: `StoreError` after 22 s, with the mesh unharmed, which is what seven files give. Got:
    `MeshError` after 15 s, which does not name the file, and every array of the mesh is lost.

    Cause: io/formats/netcdf/headers.py `_read_share` waits for the reader process without a limit,
    so the agent takes the worker for stuck. The driver's own opening has `unless_silent`.
    """
    for day in range(10 if TRIGGER else 7):
        xr.Dataset({"sst": (DIMS, noise(1, 50))}, {"time": [day]}).to_netcdf(f"day-{day}.nc")
    libc, content_and_cloexec, access_permission = ctypes.CDLL(None), 5, ctypes.c_uint64(0x20000)
    with sk.Mesh(2):
        other = sk.arange(10)
        holder = libc.fanotify_init(content_and_cloexec, os.O_RDONLY)
        if holder < 0 or libc.fanotify_mark(holder, 1, access_permission, -100, b"day-5.nc"):
            raise Skipped("it needs fanotify, and so root")
        try:
            with contextlib.suppress(sk.StoreError):
                xr.open_mfdataset("day-*.nc", **SKERRY)
        finally:
            os.close(holder)
        assert other.sum().item() == 45


@case("promise", seconds=90)
def zarr_opens_from_a_bucket_that_hides_which_keys_it_has():
    """P191 ("a bucket, listable or not"). Plain use: `sk.open_zarr` of a bucket with no listing.

    Amazon's S3 answers 403, and not 404, for an absent key if the caller may not list the bucket.
    So does CloudFront before it. The tests' server refuses the listing but still says 404.

    Expected: the values. xarray reads the same store, also for Skerry, if told its format. Got:
    `StoreError` for `.zattrs` or `.zarray`, which Zarr 3 does not have. No argument avoids it.

    Cause: io/formats/zarr/stores.py `open_zarr` calls `zarr.open`, which asks for the metadata of
    both formats at once, and raises if any request is refused.

    Elsewhere: an unwritten chunk is a 403 there too (`ZarrFile.file_version`), which is harder to
    mend, since a chunk that is forbidden must never read as the fill value.
    """
    xr.Dataset({"sst": (DIMS, data := noise(8, 100))}).to_zarr("ocean/a.zarr", zarr_format=3)
    with web_server(absent=403 if TRIGGER else 404) as url, sk.Mesh(2):
        options = {"endpoint": url, "region": "us-east-1", "skip_signature": True}
        sst = sk.open_zarr("s3://ocean/a.zarr", "sst", storage_options=options)
        assert np.array_equal(sst.to_numpy(), data)


@case("promise", seconds=90)
def the_scripts_aws_keys_reach_the_workers_through_xarray_too():
    """P191, and docs/reading.md: "the driver's `AWS_*` variables ... are passed on to the workers".
    Plain use: `xr.open_zarr("s3://...")`, as in docs/reading.md, with keys that the workers
    were not started with. Here they are set after the mesh has opened, as in a notebook.

    Expected: the values, which `sk.open_zarr` gives. Got: `NoCredentialsError` at the read.
    xarray's `to_zarr` fails alike. An endpoint is not passed on either, by the same cause.

    Cause: only `store_at` in io/formats/zarr/stores.py calls `_with_environment`. xarray makes a
    store of s3fs's, which is pickled with no keys, and each worker looks in its own environment.
    """
    with s3_server():
        xr.Dataset({"sst": (DIMS, data := noise(8, 100))}).to_zarr("s3://ocean/a.zarr")
        names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] * TRIGGER
        keys = {name: os.environ.pop(name) for name in names}
        with sk.Mesh(2):
            os.environ.update(keys)
            assert np.array_equal(sk.open_zarr("s3://ocean/a.zarr", "sst").to_numpy(), data)
            assert np.array_equal(xr.open_zarr("s3://ocean/a.zarr", **SKERRY).sst.values, data)


@case("promise", seconds=120)
def opening_many_files_with_long_coordinates_keeps_to_the_memory_limit():
    """P17, P192. Plain use: `open_mfdataset` of 30 days of a record at 10 Hz, with `memory_limit`.

    Expected: a worker grows by no more than its limit, 64 MB, and the 24 MiB of buffers. With seven
    files it grows by 1 MB. Got: 400 MB, twice the times of all its files. It may be given 256
    files, with 8 MiB for each coordinate, and so take 4 GiB or more just to open an archive.

    Cause: io/formats/netcdf/headers.py `_read_share` gathers every file's coordinates into one
    reply. `_LOT` in integrations/xarray/alike.py counts files, and the task declares no scratch.
    """
    length, units = 864_000, {"units": "milliseconds since 2020-01-01"}
    for day in range(30 if TRIGGER else 7):
        times = "time", 100 * np.arange(day * length, (day + 1) * length), units
        made = xr.Dataset({"flag": ("time", np.ones(length, "i1"))}, {"time": times})
        made.to_netcdf(f"day-{day:02}.nc", encoding={"time": {"zlib": True, "complevel": 1}})

    def peak():
        status = Path(f"/proc/{mesh.workers[0].pid}/status").read_text()
        return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])

    with sk.Mesh(1, memory_limit="64MB") as mesh:
        before = peak()
        xr.open_mfdataset("day-*.nc", combine="nested", concat_dim="time", **SKERRY)
        assert (added := peak() - before) < 64e6 + 24 * 2**20, f"it grew by {added / 1e6:.0f} MB"


@case("promise", seconds=90)
def shards_are_read_from_a_server_that_ignores_ranges():
    """P191. Plain use: a sharded array behind a server that answers a range with the whole file, as
    HTTP allows and `python -m http.server` does.

    Expected: the values, since zarr reads the whole array from there, or at least an error that
    speaks of ranges. Got: `DamagedFileError`, "checksum do not match", for a sound file.

    Cause: workers ask for parts of shards, and io/formats/zarr/chunk_headers.py `NotingMisses.get`
    passes on whatever comes back, without comparing its length with the range that was asked for.
    """
    data = noise(40, 64, 64)
    zarr.create_array("a.zarr", data=data, chunks=(4, 32, 32), shards=data.shape)
    with web_server(longest_range=0 if TRIGGER else 2**40) as url, sk.Mesh(2):
        assert np.array_equal(zarr.open_array(f"{url}/a.zarr", mode="r")[...], data)
        try:
            assert np.array_equal(sk.open_zarr(f"{url}/a.zarr").to_numpy(), data)
        except sk.StoreError as error:
            assert "range" in str(error).split("caused by")[0].lower(), error


@case("wrong", seconds=90)
def a_busy_web_server_is_not_taken_to_say_that_a_chunk_is_absent():
    """P53, P191. An ordinary fault for a false error, and rare for wrong values: a web server
    answers 503 or 429 for a moment, just as an array is opened.

    Opening returns, having noted those chunks as absent. Every read of them then says that the
    array "has changed since it was opened", though it has not. And if they are deleted later, as
    here, where the producer has begun to write the store anew, they are read as the fill value.

    Expected: `StoreError`, from the opening or from the read. Got: zeros among the ones.

    Cause: fsspec's `HTTPFileSystem._info` turns every failure into `FileNotFoundError`, and
    io/formats/zarr/arrays.py `ZarrFile.file_version` takes that for version 0, whatever its cause.

    Elsewhere: each other `except FileNotFoundError` around a request in io/formats/zarr/stores.py.
    """
    zarr.create_array("a.zarr", data=np.ones((4, 100)), chunks=(1, 100))
    is_busy = TRIGGER
    with web_server(lambda path: is_busy and "/c/2/" in path and 503) as url, sk.Mesh(2):
        with contextlib.suppress(sk.StoreError):
            x = sk.open_zarr(f"{url}/a.zarr")
            is_busy = False
            os.remove("a.zarr/c/2/0")
            assert (got := x.to_numpy()).all(), f"an array of ones was read as {got[:, 0]}"


@case("lost", seconds=90)
def a_netcdf_4_append_takes_no_file_from_a_writer_whose_lock_is_off():
    """K8. P122, P72. Rare: a model has the file open, with `HDF5_USE_FILE_LOCKING=FALSE`, as many
    clusters advise, while a script appends to it.

    It takes no second machine. It is enough that the file is another account's, since the kernel
    then says as little about its writers as it does on NFS.

    Expected: the append is refused, or what the model writes afterwards is in the file. Got: the
    append returns, and the model goes on in a file with no name.

    Cause: io/formats/netcdf/staged_writes.py `_refuse_if_writers_are_hidden` trusts a lock that the
    writer never took, and `_refuse_if_written` looks through other processes only for NetCDF 3.
    """
    if os.geteuid() or not shutil.which("setpriv"):
        raise Skipped("it needs root and setpriv, to give the file to another account")
    xr.Dataset({"sst": (DIMS, np.zeros((4, 100)))}).to_netcdf("run.nc")
    os.chown("run.nc", 12345, 12345)
    os.chmod("run.nc", 0o666)
    model = """
        import netCDF4
        with netCDF4.Dataset("run.nc", "a") as file:
            print("open"); input()
            file["sst"][:] = 1
        """
    append = """
        import contextlib, skerry as sk, xarray as xr
        with sk.Mesh(1), contextlib.suppress(sk.StoreError):
            xr.Dataset({"ice": (("time", "x"), sk.ones((4, 100)))}).to_netcdf("run.nc", mode="a")
        """
    with program(model, HDF5_USE_FILE_LOCKING="FALSE" if TRIGGER else "TRUE") as writer:
        assert writer.stdout.readline() == "open\n"
        with program(append, "setpriv", "--bounding-set=-lease") as script:  # as any but root is
            assert script.wait() == 0
        writer.communicate("\n")
        assert writer.returncode == 0
    assert (xr.load_dataset("run.nc").sst == 1).all(), "what the model wrote is not in the file"


@case("lost", seconds=120)
def the_next_writer_deletes_no_stranger_that_a_killed_one_swapped_away():
    """K9. P77. Rare: somebody gives another folder the store's name just before a write exchanges
    it, and the writer is killed just after. strace only makes those two moments longer.

    Expected: the other folder's file is still somewhere. Got: the next write deletes it.

    Cause: io/formats/zarr/publish/exchanging.py `Lobby.clear` empties the lobbies of earlier
    writers, which hold no note of which two folders may be in them.
    """
    if not shutil.which("strace"):
        raise Skipped("it needs strace")
    zarr.create_array("out.zarr", data=np.ones(3))
    os.mkdir("thesis", 0o700)
    Path("thesis/one.tex").write_text("text")
    code = """
        import os, skerry as sk
        sk.Mesh(1)
        print(os.getpid())
        sk.to_zarr(sk.zeros(3), "out.zarr", overwrite=True)
        """
    slowly = "strace -f --seccomp-bpf -o /dev/null -e trace=renameat2"
    slowly += " -e inject=renameat2:delay_enter=1500000:delay_exit=1500000"
    with program(code, *slowly.split()) as first:
        writer = int(first.stdout.readline())
        until(lambda: glob.glob(".skerry-swap-*/.*/zarr.json"))
        if TRIGGER:
            os.rename("out.zarr", "old.zarr")
            os.rename("thesis", "out.zarr")
        before = os.stat("out.zarr").st_ino
        until(lambda: os.stat("out.zarr").st_ino != before or first.poll() is not None)
        if first.poll() is None:
            os.kill(writer, signal.SIGKILL)
        first.wait()
    with sk.Mesh(1), contextlib.suppress(OSError):
        sk.to_zarr(sk.ones(3), "out.zarr", overwrite=True)
    assert any("one.tex" in files for _, _, files in os.walk(".")), "the other folder was deleted"


@case("wrong", seconds=90)
def a_second_change_within_one_tick_of_a_server_is_seen():
    """K23. P53. Rare: a chunk is written, the array is opened, and the chunk is written again at
    the same size, all within one second.

    It takes no NFS. nginx, for one, makes its ETag from the size and the time in whole seconds.

    Expected: `StoreError`, or the values that the array had when it was opened. Got: one part of
    the array has the old values and another the new.

    Cause: io/formats/versions.py `of_entry` lets the server's tick pass only if it goes by
    `Last-Modified`, and not if there is an ETag too.
    """
    stored = zarr.create_array("a.zarr", data=noise(2, 100), chunks=(1, 100), compressors=None)

    def tag(about):
        return f"{int(about.st_mtime):x}-{about.st_size:x}" if TRIGGER else about.st_mtime_ns

    with web_server(tag=tag) as url, sk.Mesh(1):
        for _ in range(6):
            time.sleep(1.02 - time.time() % 1)
            stored[:] = 1
            x = sk.open_zarr(f"{url}/a.zarr")
            first = x[0].mean().item()
            stored[:] = 2
            with contextlib.suppress(sk.StoreError):
                second = x[1].mean().item()
                assert first == second, f"one array has rows of {first} and of {second}"


@case("wrong", seconds=90)
def a_cache_store_on_a_shared_disk_gives_no_old_chunks():
    """K24. P201, P115. Plain use of zarr's `CacheStore`, with its cache in a folder: one row is
    read, the store is written anew, and it is opened again.

    Expected: the new values, or `StoreError`. Got: the row that was read before is old, and the
    rest are new.

    Cause: io/formats/zarr/stores.py `portable_store` goes past fsspec's caches but not zarr's,
    while `FileVersions` takes the versions from beneath both.
    """
    from zarr.experimental.cache_store import CacheStore
    from zarr.storage import LocalStore

    def opened():
        store = LocalStore(os.path.abspath("a.zarr"), read_only=True)
        cache = LocalStore(os.path.abspath("cache"))
        return sk.open_zarr(CacheStore(store, cache_store=cache) if TRIGGER else store)

    stored = zarr.create_array("a.zarr", data=np.ones((4, 100)), chunks=(1, 100))
    with sk.Mesh(2):
        assert opened()[0].mean().item() == 1
        stored[:] = 2
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            rows = opened().to_numpy()[:, 0]
            assert (rows == 2).all(), f"the store has only twos, and was read as {rows}"


@case("wrong", seconds=90)
def new_values_do_not_get_the_scalar_coordinate_that_xarray_has_cached():
    """S13. P115, P194. Plain use: open a Zarr store without chunks, look at a scalar coordinate,
    and chunk the dataset later, after its producer has written the next run there.

    Expected: `StoreError`, as the coordinates are not as they were, or one run's label with that
    run's values. Got: the label of run 1 with the values of run 2.

    Cause: the look leaves the scalar in xarray's cache, so integrations/xarray/on_driver.py
    `keep_scalars` passes over it. That read was made outside any `records.Scope`, so `_check_store`
    does not repeat it.

    Elsewhere: anything else that xarray has read and kept between the opening and the chunking.
    """

    def write(run):
        values = np.full((4, 100), float(run))
        xr.Dataset({"sst": (DIMS, values)}, {"run": run}).to_zarr("latest.zarr", mode="w")

    write(1)
    with sk.Mesh(2):
        ds = xr.open_dataset("latest.zarr", engine="zarr")
        if TRIGGER:
            assert ds.run.item() == 1
        write(2)
        with contextlib.suppress(sk.StoreError):
            ds = ds.chunk(**SKERRY)
            run, mean = ds.run.item(), float(ds.sst.mean())
            assert run == mean, f"the values of run {mean:g} are labelled as run {run}"


@case("wrong", seconds=120)
def a_write_through_a_cache_gives_its_other_readers_no_blanks():
    """S9. P197, P8. Plain use: two programs share the folder of a `simplecache::`. One reads a
    variable with plain zarr, while a script writes another variable of that store.

    Expected: the reader always gets its variable, which nobody changes. Got: some chunks are zeros.

    A write deleted the cached file of every key of the store. One that vanishes just after fsspec
    has found it is an absent chunk to zarr. Such a write is now refused.
    """
    made = xr.Dataset({"depth": (DIMS, np.ones((100, 10), "i4")), "sst": (DIMS, noise(100, 10))})
    made.to_zarr("a.zarr", encoding={"depth": {"chunks": (1, 10)}})
    url = f"simplecache::file://{os.path.abspath('a.zarr')}"
    code = f"""
        import contextlib, select, sys, zarr
        options = {{"simplecache": {{"cache_storage": "cache"}}}}
        zarr.config.set({{"async.concurrency": 1}})
        depth = zarr.open_group("{url}", mode="r", storage_options=options)["depth"]
        print(lowest := depth[...].min())
        while lowest == 1 and not select.select([sys.stdin], [], [], 0)[0]:
            with contextlib.suppress(Exception):
                lowest = depth[...].min()
        print(lowest)
        """
    options = {"simplecache": {"cache_storage": "cache" if TRIGGER else "another cache"}}
    with sk.Mesh(1), program(code) as reader:
        assert reader.stdout.readline() == "1\n"
        new = xr.Dataset({"sst": (DIMS, sk.ones((100, 10)))})
        end = time.monotonic() + (80 if TRIGGER else 20)
        while reader.poll() is None and time.monotonic() < end:
            with contextlib.suppress(sk.StoreError):
                new.to_zarr(url, mode="r+", storage_options=options)
            time.sleep(0.1)  # for the reader to fill the cache again
        lowest = reader.communicate("\n")[0].strip()
    assert lowest == "1", f"a variable of ones, which nobody wrote, was read with {lowest} in it"


@case("promise", seconds=150)
def a_write_to_a_group_that_is_being_replaced_in_a_bucket_says_so():
    """K78. P56. Rare: one script writes into a group of a store in S3 while another is replacing
    it. The second is paused here for a few seconds, to make that moment longer.

    Expected: the write waits, or raises `StoreError`. Got: a bare `KeyError`.

    Cause: in io/formats/zarr/publish/replacing.py, `_copy_in` gives the group its own metadata back
    before it is on the consolidated list again. `refuse_if_half_replaced` then lets a write pass,
    and `_recover` waits for the claim only on a disk.
    """
    code = """
        import skerry as sk, xarray as xr
        with sk.Mesh(1):
            ds = xr.Dataset({"sst": (("time", "x"), sk.ones((40, 100)).rechunk((1, 100)))})
            ds.to_zarr("s3://ocean/a.zarr", group="run", mode="w")
        """

    def content(key):
        with contextlib.suppress(FileNotFoundError):
            return fsspec.filesystem("s3").cat_file(f"ocean/a.zarr/{key}")

    with s3_server(), sk.Mesh(1):
        xr.Dataset({"sst": (DIMS, noise(40, 100))}).to_zarr("s3://ocean/a.zarr", group="run")
        ours = xr.Dataset({"sst": (DIMS, sk.zeros((40, 100)))})
        with program(code) as other:
            if TRIGGER:
                until(lambda: b'"run"' not in content("zarr.json"))
                until(lambda: content("run/zarr.json"))
                other.send_signal(signal.SIGSTOP)
                threading.Timer(5, other.send_signal, [signal.SIGCONT]).start()
            else:
                other.wait()
            with contextlib.suppress(sk.StoreError):
                ours.to_zarr("s3://ocean/a.zarr", group="run", mode="r+")


@case("wrong", seconds=90)
def chunk_that_is_deleted_from_a_bucket_before_its_first_read_raises():
    """P53. Another program writes NaN over part of a large array, so zarr deletes those chunks.
    A bucket keeps no trace of a deletion, so only a listing at the opening can tell."""
    with s3_server(), sk.Mesh(2):
        options = {"shape": (2000, 4), "chunks": (1, 4), "dtype": "f8", "fill_value": np.nan}
        array = zarr.create_array("s3://ocean/a.zarr", **options)
        array[:10] = 1
        x = sk.open_zarr("s3://ocean/a.zarr")
        if TRIGGER:
            array[:5] = np.nan
        with contextlib.suppress(sk.StoreError):
            assert x[:10].sum() == 40, "the deleted chunks were read as the fill value"


if __name__ == "__main__":
    main()
