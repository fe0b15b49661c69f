"""Power cuts, damaged spill, checkpoints that have gone, and a job that is run again.

Each case asserts what is right. The power cuts need root, a loop device and mkfs.ext4.
"""

import contextlib
import fcntl
import gc
import itertools
import os
import resource
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.request
import warnings
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group
from skerry.io.formats.publishing import publish_steps
from skerry.plan.steps import Task
from skerry.worker import shields
from skerry.worker.spill import Spill, pages_of
from skerry.worker.stages.guarding import Guard
from tests.io.formats.test_damaged_spill import assert_noticed, take_half_of_the_descriptors
from tests.io.formats.test_spill import status
from tests.support import workloads
from tests.support.cases import Skipped, case, main
from tests.support.probes import go_among_probes, probes_in
from tests.support.stores import begun

warnings.simplefilter("ignore")

_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)  # the ioctl of ext4 and XFS


def noise(*shape):
    return np.random.default_rng(0).random(shape)


def until(is_so, seconds=60):
    end = time.monotonic() + seconds
    while not is_so():
        assert time.monotonic() < end, "the case was not set up: what it waits for never came"
        time.sleep(0.001)


def store_command(*words):
    command = [sys.executable, "-m", "skerry", "store", *words]
    return subprocess.run(command, capture_output=True, text=True).stdout


def costly():
    """16 MiB, which is too large to be kept on the driver."""
    return sk.cumsum(sk.random.default_rng(0).random(2**21))


def can_read(x, total):
    try:
        return float(x.sum()) == total
    except (sk.MeshError, sk.StoreError):
        return False


@contextlib.contextmanager
def drive(options=""):
    """A small ext4 at "drive". It gives a function that cuts its power and mounts it again."""

    def run(command):
        return subprocess.run(command, shell=True).returncode

    def cut_power():
        with open("drive/log", "wb", buffering=0) as log:  # the journal commits, as it does in 5 s
            log.write(b"another program syncs a file of its own")
            os.fsync(log.fileno())
            fcntl.ioctl(log, _SHUTDOWN, _WITHOUT_FLUSHING)
        gc.collect()
        # A namespace that another test has made meanwhile keeps the dead file system alive, and
        # mounting the same image would give that one again.
        again = "umount drive && cp --sparse=always image copy && mount -o loop copy drive"
        assert not run(again), "the case was not set up"

    os.mkdir("drive")
    if run(f"truncate -s 200M image && mkfs.ext4 -qF image && mount -o loop{options} image drive"):
        raise Skipped("it needs root, a loop device and mkfs.ext4")
    try:
        yield cut_power
    finally:
        run("umount -l drive")


def settle():
    subprocess.run(["sync", "-f", "drive"], check=True)


def linked_folders():
    """Work in "home", where "latest/.." is "scratch" to the system, and "home" to xarray."""
    os.makedirs("scratch/run-7")
    os.mkdir("home")
    os.chdir("home")
    os.symlink("../scratch/run-7", "latest")


def spill_files(mesh):
    for worker in mesh.workers:
        for path in Path(f"/proc/{worker.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(path).startswith(os.path.abspath("spill")):
                    yield path


# Checkpoints


@case("lost", seconds=90)
def clearing_checkpoints_spares_a_released_mesh():
    """`skerry store rm` of a released mesh's checkpoints does not take its arrays."""
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        total = float((x := costly()).sum())
        mesh.release()
        listed = [line.split("\t")[0] for line in store_command("ls", "store").splitlines()]
        for name in listed:
            store_command("rm", "store", name)
        assert can_read(x, total), "`skerry store rm` took the only copy of a live array"


@case("lost", seconds=90)
def release_keeps_an_array_whose_checkpoint_is_damaged():
    """`release()` does not trust an old checkpoint that has been damaged since it was written."""
    for is_damaged in False, True:
        with sk.Mesh(2, store=begun(f"store-{is_damaged}")) as mesh:
            total = float((x := costly()).sum())
            mesh.release()
            assert can_read(x, total), "the case was not set up"
            for chunk in list(Path("store-True").glob(".skerry/versions/*/data/c*"))[:1]:
                with chunk.open("r+b") as file:
                    file.write(b"junk")
            with contextlib.suppress(sk.StoreError):
                mesh.release()
            assert can_read(x, total), f"the array was lost in a release; damaged: {is_damaged}"


# Power cuts


@case("lost", seconds=90)
def a_power_cut_after_an_overwrite_leaves_one_of_the_two_arrays():
    """The old array is not deleted in favour of one that has yet to reach the disk."""
    old = noise(1000, 500)
    with drive() as cut_power:
        with sk.Mesh(2):
            sk.to_zarr(sk.asarray(old), "drive/sst.zarr")
            settle()
            sk.to_zarr(sk.open_zarr("drive/sst.zarr") + 1, "drive/sst.zarr", overwrite=True)
        cut_power()
        found = []
        for folder in Path("drive/sst.zarr"), *Path("drive/sst.zarr").glob(".skerry-draft-*"):
            with contextlib.suppress(Exception):
                found.append(zarr.open_array(folder, mode="r")[...])
    is_whole = any(np.array_equal(x, want) for x in found for want in (old, old + 1))
    assert is_whole, "neither the old array nor the new one is on the disk"


@case("lost", seconds=90)
def a_power_cut_after_a_netcdf_append_spares_the_old_variables():
    """The old variables outlive a power cut that follows an append. `noauto_da_alloc` stops ext4
    from flushing a file that is renamed over another, as other file systems do not."""
    old = noise(1000, 500)
    with drive(",noauto_da_alloc") as cut_power:
        with sk.Mesh(2):
            for kind in np, sk:
                xr.Dataset({"old": (("y", "x"), old)}).to_netcdf(f"drive/{kind.__name__}.nc")
            settle()
            for kind in np, sk:
                more = xr.Dataset({"new": (("y", "x"), kind.asarray(old + 1))})
                more.to_netcdf(f"drive/{kind.__name__}.nc", mode="a")
        cut_power()
        assert np.array_equal(xr.load_dataset("drive/numpy.nc").old, old), "the control failed"
        assert os.path.getsize("drive/skerry.nc"), "the file is empty"
        assert np.array_equal(xr.load_dataset("drive/skerry.nc").old, old)


# Users' files


@case("lost")
def netcdf_write_goes_where_xarray_reads():
    """xarray takes `..` off the text of a path, for reading and for writing, and so must we."""
    linked_folders()

    def holding(value, kind=np):
        return xr.Dataset({"sst": ("x", kind.full(8, value))})

    with sk.Mesh(2):
        for kind in np, sk:
            holding(1.0).to_netcdf("sst.nc")
            holding(2.0).to_netcdf("../scratch/sst.nc")
            holding(3.0, kind).to_netcdf("latest/../sst.nc")
            paths = "latest/../sst.nc", "../scratch/sst.nc"
            found = [float(xr.load_dataset(path).sst[0]) for path in paths]
            assert found == [3, 2], f"{kind.__name__}: the path and the other file hold {found}"


@case("lost")
def zarr_overwrite_goes_where_the_system_says():
    """`sk.to_zarr(x, "latest/../sst.zarr")` follows the link first, as `ls` and zarr do."""
    linked_folders()
    zarr.save_array("sst.zarr", np.full(8, 1.0))
    zarr.save_array("../scratch/sst.zarr", np.full(8, 2.0))
    with sk.Mesh(2), contextlib.suppress(ValueError, sk.StoreError):
        sk.to_zarr(sk.full(8, 3.0), "latest/../sst.zarr", overwrite=True)
    assert zarr.open_array("sst.zarr")[0] == 1, "an array in another folder was replaced"


@case("lost")
def saving_a_dataset_keeps_its_coordinates_or_is_refused():
    """`sk.save(ds, name)` does not drop a dataset's coordinates in silence."""
    with sk.Mesh(2, store=begun("store")):
        depth = ("x", sk.arange(4.0) * 10)
        ds = xr.Dataset({"sst": ("x", sk.ones(4))}, {"x": [5.0, 6, 7, 8], "depth": depth})
        try:
            sk.save(ds, "ocean")
        except TypeError:
            return
        loaded = sk.load("ocean")
        assert "x" in loaded and "depth" in loaded, f"only {list(loaded)} was saved"


@case("lost", seconds=90)
def adding_a_variable_does_not_undo_another_jobs_attributes():
    """One job adds a variable, slowly. The attributes that another sets meanwhile stay."""

    def job(name, path, options, gate=None, **attributes):
        def wait(block):
            if block.size > 1:
                (gate / "waiting").touch()
                while not (gate / "go").exists():
                    pass
            return block

        x = xr.DataArray(np.ones((8, 4)), dims=("time", "x")).chunk(time=2, **options)
        x = xr.apply_ufunc(wait, x, dask="parallelized", output_dtypes=[x.dtype]) if gate else x
        xr.Dataset({name: x}, attrs=attributes).to_zarr(path, mode="a")

    def on(mesh):
        return {"chunked_array_type": "skerry", "from_array_kwargs": {"mesh": mesh}}

    with sk.Mesh(1) as one, sk.Mesh(1) as two, ThreadPoolExecutor() as threads:
        for kind, first, second in ("dask", {}, {}), ("skerry", on(one), on(two)):
            (gate := probes_in() / kind).mkdir()
            xr.Dataset({"old": (("time", "x"), np.ones((8, 4)))}).to_zarr(path := f"{kind}.zarr")
            slow = threads.submit(job, "sst", path, first, gate)
            try:
                until((gate / "waiting").exists)
                job("rain", path, second, history="rain is from ERA5")
            finally:
                (gate / "go").touch()
            with contextlib.suppress(sk.StoreError):
                slow.result()
            found = xr.open_zarr(path, chunks=None).attrs
            assert "history" in found, f"with {kind} the attributes are {found}"


# Wrong answers


@case("wrong", seconds=90)
def spill_that_is_damaged_as_it_is_written_is_noticed():
    """Damage to the start of a spill file, while its end is being computed, is not sealed in."""

    def damage(mesh, is_early):
        def files():
            return [x for x in spill_files(mesh) if os.path.getsize(x) == 2**28]

        until(files)
        with open(files()[0], "r+b", buffering=0) as file:
            until(lambda: any(os.pread(file.fileno(), 8, 2**25)))
            os.pwrite(file.fileno(), bytes(4096), 0)
            if is_early and any(os.pread(file.fileno(), 8, 2**28 - 8)):
                raise Skipped("the operation ended before the damage came")

    for is_early in False, True:
        with sk.Mesh(1, memory_limit="16 MiB", spill="spill") as mesh, ThreadPoolExecutor() as pool:
            harm = pool.submit(damage, mesh, True) if is_early else None
            with contextlib.suppress(sk.StoreError):
                x = sk.sort(sk.random.default_rng(0).gamma(2.0, size=(2**14, 2**11)) + 1, axis=1)
                x = x.persist()
                mesh.wait()
                harm.result() if harm else damage(mesh, False)
                least = float(x.min())
                assert least >= 1, f"the least of numbers above 1 is {least}; early: {is_early}"


_S3_WITH_A_SWAP = """
import os, sys, threading
from moto.moto_server.werkzeug_app import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server
from werkzeug.test import Client

s3, away = DomainDispatcherApplication(create_backend_app), []

def app(request, start):
    path = request["PATH_INFO"]
    if request["REQUEST_METHOD"] != "GET" or path[-4:] != "/c/1" or not os.path.exists("swap"):
        return s3(request, start)
    other = Client(s3)
    ask = dict(path=path, headers={"Authorization": request["HTTP_AUTHORIZATION"]})
    if not away:
        away.append(other.get(**ask).data)
        other.delete(**ask)
        return s3(request, start)
    answer = list(s3(request, start))
    other.put(data=away.pop(), **ask)
    os.remove("swap")
    return answer

server = make_server("127.0.0.1", 0, app, threaded=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(server.port, flush=True)
sys.stdin.read()
"""


@case("wrong", seconds=90)
def a_chunk_that_is_away_for_a_moment_is_not_the_fill_value():
    """A chunk in S3 that a read does not find is an error, though it is put back at once."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", _S3_WITH_A_SWAP], **pipes) as server:
        if not (port := server.stdout.readline().strip()):
            raise Skipped("moto is not installed")
        url = f"http://127.0.0.1:{port}"
        urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT"))
        os.environ.update(AWS_ENDPOINT_URL=url, AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        with sk.Mesh(1):
            want = noise(3000) + 1
            sk.to_zarr(sk.asarray(want), "s3://ocean/sst", chunks=(1000,))
            assert np.array_equal(sk.open_zarr("s3://ocean/sst").to_numpy(), want), "the control"
            Path("swap").touch()
            with contextlib.suppress(sk.StoreError):
                wrong = int((sk.open_zarr("s3://ocean/sst").to_numpy() != want).sum())
                assert not wrong, f"{wrong} elements are the fill value"


@case("promise", seconds=90)
def a_job_that_is_run_again_has_the_bits_of_one_that_never_stopped():
    """A state with uneven cuts is loaded with those cuts, so the job's later sums round alike."""

    def run(stop, is_even):
        x = sk.load("inputs")
        for step in range(4):
            if step == stop:
                sk.save(x, "progress")
                x = sk.load("progress", placements=x.placements)
            x = sk.concat([x[40:], x[:40] - x.mean(axis=0)])
            x = x.redistribute(x.placements) if is_even else x
        return x.to_numpy()

    with sk.Mesh((2, 2), store=begun("store")):
        sk.save(sk.random.default_rng(0).random((3000, 1000)), "inputs")
        for is_even in True, False:
            differ = int((run(2, is_even) != run(None, is_even)).sum())
            assert not differ, f"{differ} elements differ; cut evenly: {is_even}"


@case("security", seconds=60)
def a_save_does_not_undo_a_revocation():
    """Once `sk.share(name, [])` has returned, Bob cannot read the name, though a save was
    committing it. The case reaches inside to hit that moment."""
    from skerry.io.store.catalog import Catalog
    from skerry.io.store.owners import Person

    commit = Catalog._commit

    def after_revoking(*arguments):
        store.share("thesis", [])
        return commit(*arguments)

    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        store = mesh._store
        for is_racing in False, True:
            store.person = Person("ann", has_namespace=True)
            sk.save(sk.zeros(4), "thesis")
            sk.share("thesis", "bob")
            if not is_racing:
                sk.share("thesis", [])
            with mock.patch.object(Catalog, "_commit", after_revoking if is_racing else commit):
                sk.save(sk.ones(4), "thesis")
            store.person = Person("bob", has_namespace=True)
            with contextlib.suppress(FileNotFoundError):
                sk.load("~ann/thesis")
                raise AssertionError(f"Bob can still read it; in a race: {is_racing}")


@case("wrong", seconds=90)
def spill_that_is_damaged_while_it_is_written_over_is_noticed():
    """The end of a spilled array is damaged while a step writes its result over the start."""
    go_among_probes()
    with sk.Mesh(1, memory_limit="4 MiB", spill="spill") as mesh:
        x = sk.cumsum(sk.ones((2**11, 2**10)), axis=1).persist()
        (path,) = map(str, spill_files(mesh))

        def damage_the_end(block):
            if block.size > 1:
                with open(path, "r+b") as file:
                    file.seek(-8, os.SEEK_END)
                    file.write(bytes(8))
            return block

        with contextlib.suppress(sk.StoreError):
            y = sk.apply_gufunc(damage_the_end, "()->()", x, output_dtypes=float)
            del x
            least = float(y.persist().min())
            assert least == 1, f"the least of numbers from 1 up is {least}"


def _with_a_new_file_damaged(operation, least=0, most=2**63):
    """`operation` of the numbers from 1 up, unless it raises. The start of the first spill file
    of `least` to `most` bytes that it makes is zeroed once its middle has been written."""
    count = 2**23
    with sk.Mesh(2, memory_limit="16 MiB", spill="spill") as mesh, ThreadPoolExecutor() as pool:
        x = (sk.arange(count) * 7919 % count + 1.0).persist()
        old, has_ended = {os.stat(path).st_ino for path in spill_files(mesh)}, threading.Event()

        def damage():
            while not has_ended.is_set():
                for path in spill_files(mesh):
                    with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
                        status = os.fstat(descriptor := file.fileno())
                        is_begun = any(os.pread(descriptor, 8, status.st_size // 4))
                        if (
                            status.st_ino not in old
                            and is_begun
                            and least <= status.st_size <= most
                        ):
                            return os.pwrite(descriptor, bytes(4096), 0)
            return None

        harm = pool.submit(damage)
        try:
            return np.asarray(operation(x).persist())
        except sk.StoreError:
            return None
        finally:
            has_ended.set()
            harm.result()


@case("wrong", seconds=90)
def spill_that_is_damaged_during_a_sort_is_noticed():
    """A sort raises, or is right."""
    result = _with_a_new_file_damaged(sk.sort)
    assert result is None or (result == np.arange(1, 2**23 + 1)).all(), "its elements have changed"


@case("wrong", seconds=90)
def spill_that_is_damaged_during_unique_is_noticed():
    """So is `unique`."""
    result = _with_a_new_file_damaged(sk.unique_values)
    assert result is None or np.array_equal(result, np.arange(1, 2**23 + 1)), "values have changed"


@case("wrong", seconds=90)
def spill_that_is_damaged_during_a_selection_is_noticed():
    """So is indexing, by a mask or by numbers."""
    for select in (lambda x: x[x > 5], lambda x: x[x.astype(int) - 1]):
        result = _with_a_new_file_damaged(select)
        assert result is None or result.min() >= 1, "a zero has been selected"


@case("wrong", seconds=90)
def spill_that_is_damaged_while_counts_are_added_to_it_is_noticed():
    """A huge `bincount` raises, or is right."""
    result = _with_a_new_file_damaged(lambda x: sk.bincount(x.astype(int))[1:])
    assert result is None or result.min() == 1, "a number has not been counted"


@case("wrong", seconds=90)
def spill_that_is_damaged_while_it_is_assigned_to_is_noticed():
    """An assignment by integers raises, or is right, as does `bincount`, if its target is hit."""

    def assigned(x):
        (y := sk.zeros_like(x))[sk.arange(x.size) * 7919 % x.size] = x
        return y

    for operation in assigned, lambda x: sk.bincount((x - 1).astype(int)):
        result = _with_a_new_file_damaged(operation, least=2**25)
        assert result is None or result.min() == 1, "an element has not been assigned"


@case("wrong", seconds=90)
def spill_that_is_damaged_while_groups_are_added_up_is_noticed():
    """Huge totals of groups raise, or are right."""

    def totals(x):
        codes = ((x - 1) // 4).astype(int).persist()
        return reduce_by_group("sum", sk.ones_like(codes), codes, 2**21)

    for _ in range(12):
        result = _with_a_new_file_damaged(totals, least=2**24, most=2**24)
        assert result is None or result.min() == 4, "a term has been lost"


@case("wrong", seconds=90)
def spill_that_is_damaged_while_matrices_are_multiplied_is_noticed():
    """A product raises, or is right, whether or not it is one for BLAS, and so does `cov`."""

    def rows(x, terms, dtype=float):
        return (x[: 2800 * terms] * 0 + 1).astype(dtype).reshape(2800, terms).persist()

    operations = (
        lambda x: (a := rows(x, 256)) @ a.T,
        lambda x: (a := rows(x, 20, int)) @ a.T,
        lambda x: sk.cov((rows(x, 256) * sk.arange(256)).persist()),
    )
    for operation in operations:
        result = _with_a_new_file_damaged(operation, least=2**24)
        assert result is None or np.allclose(result, result.max()), "a sum has lost terms"


@case("wrong", seconds=90)
def spill_that_is_damaged_while_a_histogram_is_added_up_is_noticed():
    """A huge histogram raises, or is right."""
    for _ in range(12):  # Only some damage falls where it goes unnoticed.
        result = _with_a_new_file_damaged(lambda x: sk.histogram(x, 2**21, (1, 2**23 + 1))[0])
        assert result is None or result.min() == 4, "a number has not been counted"


@case("wrong", seconds=90)
def spill_that_is_damaged_during_the_scan_of_one_long_line_is_noticed():
    """The start of a result is damaged on disk while its end is being computed."""
    with sk.Mesh(1, memory_limit="16 MiB", spill="spill") as mesh, ThreadPoolExecutor() as pool:
        pid = mesh.workers[0].pid

        def damage():
            def files():
                return [x for x in spill_files(mesh) if os.path.getsize(x) == 2**28]

            until(files)
            with open(files()[0], "r+b", buffering=0) as file:
                until(lambda: np.frombuffer(os.pread(file.fileno(), 8, 2**23))[0] > 1)
                os.kill(pid, signal.SIGSTOP)
                is_late = np.frombuffer(os.pread(file.fileno(), 8, 2**28 - 8))[0] > 1
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.kill(pid, signal.SIGCONT)
            if is_late:
                raise Skipped("the operation ended before the damage came")

        harm = pool.submit(damage)
        with contextlib.suppress(sk.StoreError):
            x = sk.cumsum(sk.ones(2**25)).persist()
            harm.result()
            least = float(x.min())
            assert least == 1, f"the least of numbers from 1 up is {least}"


@case("hang", seconds=120)
def a_write_to_a_frozen_file_system_raises_within_30_s():
    """As one to a silent object store does."""
    with drive(), sk.Mesh((1,)), ThreadPoolExecutor() as threads:
        x = sk.ones(9)
        subprocess.run(["fsfreeze", "--freeze", "drive"], check=True)
        try:
            write = threads.submit(sk.to_zarr, x, "drive/a.zarr")
            assert isinstance(write.exception(32), (sk.MeshError, sk.StoreError))
        except TimeoutError:
            raise AssertionError("the write had neither returned nor raised after 32 s") from None
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", "drive"], check=True)


@contextlib.contextmanager
def thawed_at_the_end():
    """It gives a function that freezes the drive."""
    try:
        yield lambda: subprocess.run(["fsfreeze", "--freeze", "drive"], check=True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", "drive"])
        until(lambda: not any(Path("drive").rglob("*skerry*")))


def holding(value, kind=np):
    return xr.Dataset({"sst": ("x", kind.full(8, float(value)))})


WRITES = {
    "w.zarr": lambda path: holding(2, sk).to_zarr(path, mode="w"),
    "r+.zarr": lambda path: holding(2, sk).to_zarr(path, mode="r+"),
    "w.nc": lambda path: holding(2, sk).to_netcdf(path),
    "a.nc": lambda path: holding(2, sk).to_netcdf(path, mode="a"),
}


@case("hang", seconds=240)
def a_file_system_that_freezes_during_a_write_leaves_the_old_values_or_the_new():
    """It freezes just before the write would be published, or just after that has begun. The write
    raises, and says truly what will be there after the thaw."""
    publish_steps.PATIENCE, begin = 1.0, publish_steps.begin_publishing
    with drive(), sk.Mesh((1,)):
        for (name, write), is_late in itertools.product(WRITES.items(), (False, True)):
            path = f"drive/{is_late}-{name}"
            holding(1).to_zarr(path) if name.endswith("zarr") else holding(1).to_netcdf(path)
            with thawed_at_the_end() as freeze:

                def frozen(is_late=is_late, freeze=freeze):
                    if is_late:
                        begin()
                    freeze()
                    publish_steps.probe("drive")  # it stands for any call that changes a file
                    begin()

                with mock.patch.object(publish_steps, "begin_publishing", frozen):
                    try:
                        write(path)
                        raise AssertionError("the write returned")
                    except sk.StoreError as error:
                        assert ("will be finished" if is_late else "given up") in str(error)
            assert xr.load_dataset(path).equals(holding(1 + is_late)), path


@case("hang", seconds=120)
def a_file_system_that_freezes_as_netcdf_takes_the_values_is_given_up():
    """Those of a compressed variable go through the driver, on a thread of their own."""
    publish_steps.PATIENCE, wrapper = 1.0, xr.backends.netCDF4_.NetCDF4ArrayWrapper
    put = wrapper.__setitem__
    with drive(), sk.Mesh((1,)), ThreadPoolExecutor() as threads:
        holding(1).to_netcdf("drive/a.nc")
        with thawed_at_the_end() as freeze:

            def frozen(*arguments):
                freeze()
                put(*arguments)

            with mock.patch.object(wrapper, "__setitem__", frozen):
                how = {"encoding": {"sst": {"zlib": True}}}
                write = threads.submit(holding(2, sk).to_netcdf, "drive/a.nc", **how)
                wait([write], 30)
                assert write.done(), "it is still waiting after 30 s"
                assert "given up" in str(write.exception())
        assert xr.load_dataset("drive/a.nc").equals(holding(1))


@case("hang", seconds=120, measured=True)
def ctrl_c_ends_a_netcdf_write_to_a_frozen_file_system():
    """It freezes while xarray itself is using the file. The mesh can be used at once."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    store, pressed = xr.backends.NetCDF4DataStore.store, []
    with drive(), sk.Mesh((1,)):
        holding(1).to_netcdf("drive/a.nc")
        with thawed_at_the_end() as freeze:

            def frozen(*arguments, **options):
                freeze()
                threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
                (thaw := threading.Timer(20, os.system, ["fsfreeze -u drive"])).daemon = True
                thaw.start()
                pressed.append(time.monotonic())
                store(*arguments, **options)

            patch = mock.patch.object(xr.backends.NetCDF4DataStore, "store", frozen)
            with patch, contextlib.suppress(KeyboardInterrupt):
                holding(2, sk).to_netcdf("drive/a.nc")
            assert float(sk.ones(3).sum()) == 3
            assert (seconds := time.monotonic() - pressed[0]) < 15, f"it took {seconds:.0f} s"
        assert xr.load_dataset("drive/a.nc").equals(holding(1))


@case("lost", seconds=60)
def spill_keeps_what_a_step_has_written_though_no_descriptor_is_free():
    """A user's function may have taken the last."""
    (disk := Spill()).open("spill")
    line = np.ndarray(2**17, float, disk.allocate(2**20))
    allowed = resource.getrlimit(resource.RLIMIT_NOFILE)
    with disk.shielding([line]):
        line[:] = 1
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, allowed[1]))
    resource.setrlimit(resource.RLIMIT_NOFILE, allowed)
    assert disk.error is None, disk.error
    assert line.all()


@case("wrong", seconds=120)
def spill_that_is_damaged_is_noticed_without_a_page_table():
    """As in some sandboxes."""

    def hide(*_):
        shields._page_table = lambda _: -1

    with sk.Mesh(1, memory_limit="4 MiB", spill="spill") as mesh:
        workloads.stop_the_pager(mesh)
        mesh._program.tell(Task(hide))
        assert_noticed(mesh, workloads.noise(2**21).persist(), Path.cwd(), "gather")


@case("wrong", seconds=120)
def spill_that_is_damaged_in_place_is_noticed_with_few_descriptors():
    """The second of two scans writes over the result of the first, which has kept no descriptor."""
    with sk.Mesh(1, memory_limit="4 MiB", spill="spill") as mesh:
        take_half_of_the_descriptors(mesh)
        assert_noticed(mesh, workloads.noise(2**21).persist(), Path.cwd(), "scan")


@case("wrong", seconds=120)
def spill_that_is_damaged_between_two_tiles_is_noticed():
    """The last number that a tile has written changes, while the next has yet to end its run."""
    damage_the_first_tile(is_within=False)


@case("wrong", seconds=120)
def spill_that_is_damaged_within_a_tile_is_noticed():
    """The same, after the number is written and before its tile has been added up."""
    damage_the_first_tile(is_within=True)


@case("wrong", seconds=120)
def spill_that_is_damaged_is_noticed_under_a_tight_cap_on_data():
    """As `ulimit -d` sets. It has no room for a shield, which counts as all of its file."""
    with sk.Mesh(1, memory_limit="4 MiB", spill="spill") as mesh:
        workloads.stop_the_pager(mesh)
        sk.cumsum(x := workloads.noise(2**21).persist()).persist()
        cap = status(mesh, "VmData") + 48 * 2**20
        resource.prlimit(mesh.workers[0].pid, resource.RLIMIT_DATA, (cap, cap))
        assert_noticed(mesh, x, Path.cwd(), "one scan")


@case("wrong", seconds=120)
def spill_that_is_damaged_within_a_huge_tile_is_noticed():
    """A function takes whole rows of 20 MiB, under the least limit that allows them."""

    def arm(*_):
        def damaging(self, cell, count=Guard.count):
            if file := pages_of(cell):
                os.pwrite(file.descriptor, bytes(8), 0)
            count(self, cell)

        Guard.count = damaging

    with sk.Mesh(1, memory_limit="81 MiB", spill="spill") as mesh:
        mesh._program.tell(Task(arm))
        with contextlib.suppress(sk.StoreError):
            x = sk.ones((17, 20 * 2**17))
            y = sk.apply_gufunc(np.negative, "(n)->(n)", x, output_dtypes=float).persist()
            assert float(y.max()) == -1, "the damage became a value"


def damage_as_files_are_read(sides, limit):
    """Rows of 24 MiB, from a file for each side of a chunk. A block that is added up on the disk is
    damaged just before."""

    def arm(*_):
        def damaging(self, block, sum_of_bits=Spill.sum_of_bits):
            if (file := pages_of(block)) and block.nbytes < len(file):
                os.pwrite(file.descriptor, bytes(8), block.ctypes.data - file.address)
            return sum_of_bits(self, block)

        Spill.sum_of_bits = damaging

    for side in sides:
        zarr.create_array(f"{side}", shape=(2, 3 * 2**20), chunks=(1, side), dtype="f8")[:] = 1
    with sk.Mesh(1, memory_limit=limit, spill="spill") as mesh:
        mesh._program.tell(Task(arm))
        with contextlib.suppress(sk.StoreError):
            x = sk.concat([sk.open_zarr(f"{side}") for side in sides]).persist()
            assert float(x.min()) == 1, "the damage became a value"


@case("wrong", seconds=120)
def spill_that_is_damaged_within_a_huge_chunk_is_noticed():
    damage_as_files_are_read([3 * 2**20], "40 MiB")


@case("wrong", seconds=120)
def spill_that_is_damaged_within_a_huge_chunk_of_a_join_is_noticed():
    """Chunks of 8 and of 12 MiB end together only every 24, and no plan counts a buffer of that."""
    damage_as_files_are_read([2**20, 3 * 2**19], "16 MiB")


def damage_the_first_tile(is_within):
    def arm(*_):
        def damaging(self, cell, after=Guard.after):
            if not is_within:
                after(self, cell)
            if not is_done:
                is_done.append(True)
                os.pwrite(pages_of(cell).descriptor, bytes(8), cell.nbytes - 8)
            if is_within:
                after(self, cell)

        is_done, Guard.after = [], damaging

    with sk.Mesh(1, memory_limit="4 MiB", spill="spill") as mesh:
        x = sk.ones((2000, 1031)).persist()
        mesh._program.tell(Task(arm))
        with contextlib.suppress(sk.StoreError):
            assert (x + 1).persist().to_numpy().min() == 2, "the damage became a value"


if __name__ == "__main__":
    main()
