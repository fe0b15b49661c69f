"""Writes at which two things cross: other jobs, other machines, templates and odd stores."""

import contextlib
import fcntl
import os
import resource
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import numpy as np
import obstore
import pytest
import xarray as xr
import zarr
from fsspec import AbstractFileSystem
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.local import LocalFileSystem
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.driver.data import sinks
from skerry.integrations import writing
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.zarr.publish import disk_tree
from skerry.io.formats.zarr.publish.leases import LEASES
from skerry.io.formats.zarr.publish.object_tree import Objects
from skerry.system.watchdog import comes_true
from tests.io.formats.test_failed_writes import MAPS, SKERRY, damaged, overlapping  # noqa: F401
from tests.io.formats.test_publishing import OLD, archive, dataset, objects, ours  # noqa: F401
from tests.io.formats.test_replacing import files

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")
ENGINES = "netcdf4", "h5netcdf", "scipy"


class Partly:
    """A dataset of which only one variable goes to the mesh."""

    def __init__(self, ds, name):
        self.ds, self.name = ds, name

    def chunk(self, **_):
        return self.ds.assign({self.name: self.ds[self.name].variable.chunk(**SKERRY)})


def test_an_append_of_numpy_variables_is_not_lost_to_another(mesh, tmp_path, monkeypatch):
    target, mask = archive(tmp_path / "out"), ("x", np.ones(2))
    xr.Dataset({"mask": mask}).to_zarr(target, mode="a")
    months = [Partly(dataset(OLD + k, k).assign(mask=mask), "mask") for k in (5, 10)]
    with overlapping(monkeypatch) as start:
        first, second = (start(month, target, append_dim="time") for month in months)
        assert first() is None
        assert "another program" in str(second())
    assert_array_equal(zarr.open(target)["sst"], np.concatenate([OLD, OLD + 5]))


@pytest.mark.parametrize("second_start", [5, 50])
def test_jobs_may_lengthen_their_own_variables_only_for_the_same_dates(
    mesh, tmp_path, monkeypatch, second_start
):
    target, how = archive(tmp_path / "out"), {"append_dim": "time", "safe_chunks": False}
    with overlapping(monkeypatch) as start:
        first = start(dataset(OLD, 5)[["sst"]], target, **how)
        second = start(dataset(OLD, second_start)[["salt"]], target, **how)
        assert first() is None
        assert second() is None if second_start == 5 else "another program" in str(second())
    assert_array_equal(zarr.open(target)["time"], np.arange(10))


@pytest.mark.parametrize("other", [{"compressors": None}, {"fill_value": 1.0}])
def test_a_delayed_write_does_not_fill_an_array_that_is_encoded_otherwise(mesh, tmp_path, other):
    delayed = ours(np.nan * OLD).to_zarr(target := tmp_path / "out", mode="w", compute=False)
    encoding = {name: {"chunks": (2, 2), **other} for name in ("sst", "salt")}
    dataset(OLD).to_zarr(target, mode="w", encoding=encoding)
    with pytest.raises(sk.StoreError, match="another program"):
        delayed.compute()
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD))


def test_a_template_may_write_a_coordinate_again_as_it_is(mesh, tmp_path):
    names = np.array(["a", "bc"], object)
    whole = dataset(OLD).assign_coords(depth=0.5, lat=("x", [np.nan, 60]), sea=("x", names))
    whole[["sst"]].to_zarr(target := tmp_path / "out")
    lazily = SKERRY | {"from_array_kwargs": {"unchanging": True}}  # Or it is read at once.
    added = whole.assign(salt=whole.salt.variable.chunk().chunk(**lazily))[["salt"]]
    with pytest.raises(ValueError, match="compute=False would overwrite"):
        added.assign_coords(depth=1.5).to_zarr(target, mode="a", compute=False)
    added.to_zarr(target, mode="a", compute=False).compute()
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), whole)


def test_half_swapped_variables_are_not_taken_for_sources(mesh, tmp_path, monkeypatch):
    def swap():
        ds = xr.open_zarr(target, **SKERRY).drop_vars("time")
        ds.rename(sst="salt", salt="sst").to_zarr(target, mode="r+")

    target = archive(tmp_path / "out")
    with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="not yet in place"):
        patch.setattr(disk_tree, "_move", None)
        swap()
    with pytest.raises(sk.StoreError, match="was cut off"):
        swap()


def test_a_write_to_a_region_of_nothing_makes_no_folder(mesh, tmp_path):
    with pytest.raises(FileNotFoundError, match="does not exist"):
        ours(OLD).to_zarr(tmp_path / "typo", region={"time": slice(5)})
    assert not os.listdir(tmp_path)


def test_a_store_that_cannot_copy_is_written(mesh, tmp_path, monkeypatch):
    """As fsspec's for SFTP and FTP cannot."""
    monkeypatch.setattr(LocalFileSystem, "cp_file", AbstractFileSystem.cp_file)
    options = {"asynchronous": True, "skip_instance_cache": True}
    remote = AsyncFileSystemWrapper(LocalFileSystem(auto_mkdir=True), **options)
    remote.protocol = "remote"  # so the driver uses it as it would an object store
    store = zarr.storage.FsspecStore(remote, path=str(archive(tmp_path / "out")))
    ours(OLD[:2]).to_zarr(store, mode="w")
    ours(OLD[2:], 2).to_zarr(store, append_dim="time")
    xr.testing.assert_identical(xr.open_zarr(store, chunks=None), dataset(OLD))


def test_many_jobs_all_get_the_claim_on_distant_objects():
    """Each is in the listing for so long that it is never alone there by luck."""
    store, inside, most = zarr.storage.ObjectStore(obstore.store.MemoryStore()), [], []
    give_up = time.monotonic() + 100

    class Distant(Objects):
        def keys(self, folder):
            assert time.monotonic() < give_up, f"only {len(most)} had their turn"
            time.sleep(0.15)
            return super().keys(folder)

        def write(self, key, content):
            super().write(key, content)
            time.sleep(0.15)

    def publish(_):
        with Distant(store).claimed("g"):
            inside.append(None)
            time.sleep(0.01)
            most.append(len(inside))
            inside.pop()
        if len(most) == 5:
            Distant.keys, Distant.write = Objects.keys, Objects.write

    with ThreadPoolExecutor(40) as threads:
        list(threads.map(publish, range(40)))
    assert most == [1] * 40


def test_a_lease_that_had_only_been_withdrawn_is_not_deleted_as_it_comes_back(monkeypatch):
    store, reads = zarr.storage.ObjectStore(obstore.store.MemoryStore()), []
    rival = f"{LEASES}/0"

    class Unlucky(Objects):
        def read(self, key):
            if reads.append(key) or len(reads) == 4:
                raise KeyboardInterrupt

    store.store.put(rival, b"")
    monkeypatch.setattr(folders, "PATIENCE", 0.01)
    with pytest.raises(KeyboardInterrupt), Unlucky(store).claimed(""):
        pass


def test_a_group_is_claimed_by_whichever_root_it_is_reached(mesh, objects, monkeypatch):  # noqa: F811
    """A job that opens the group as a store of its own knows nothing of the root above it."""
    archive(objects, group="g", mode="w")
    claims, claimed = [], Objects.claimed
    monkeypatch.setattr(Objects, "claimed", lambda *x: claims.append(x[1]) or claimed(*x))
    ours(OLD, 5).to_zarr(objects, group="g", append_dim="time", safe_chunks=False)
    assert claims == ["", "g"]


def test_a_claim_holds_where_locks_reach_no_other_machine(tmp_path, monkeypatch):
    """As on Lustre with `localflock`, or NFS with `nolock`."""
    order, is_held, folder = [], threading.Event(), os.open(tmp_path, os.O_RDONLY)

    def elsewhere():
        with folders.claimed(folder):
            monkeypatch.setattr(folders, "_kernel", lambda: b"ours", raising=False)
            is_held.set()
            time.sleep(0.5)
            order.append("first")

    monkeypatch.setattr(fcntl, "flock", lambda *_: None)
    with folders.closing(folder), ThreadPoolExecutor(1) as thread:
        first = thread.submit(elsewhere)
        assert is_held.wait(60)
        with folders.claimed(folder):
            order.append("second")
        first.result()
    assert order == ["first", "second"]


@pytest.mark.parametrize("is_here", [True, False])
def test_a_dead_writers_claim_is_taken_over(tmp_path, monkeypatch, is_here):
    """At once if it ran on this machine, and otherwise once it has been silent for long enough."""
    script = (
        "import os; from skerry.io.formats.publishing import folders\n"
        "with folders.claimed(os.open('.', os.O_RDONLY)): os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    if is_here:
        monkeypatch.setattr(time, "sleep", None)
    else:
        (tmp_path / folders.CLAIM).write_text("another machine")
        monkeypatch.setattr(folders, "PATIENCE", 0.1)
    with folders.closing(os.open(tmp_path, os.O_RDONLY)) as folder, folders.claimed(folder):
        pass
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize("engine", ENGINES)
def test_a_delayed_netcdf_append_that_fails_leaves_the_old_file(damaged, tmp_path, engine):  # noqa: F811
    (folder := tmp_path / "out").mkdir()
    old = xr.load_dataset(tmp_path / "in", engine="zarr", drop_variables="sst")
    old["sst"] = damaged.sst.dims, -MAPS
    old.to_netcdf(path := folder / "a.nc", engine=engine)
    before, how = files(folder), {"mode": "a", "engine": engine, "compute": False}
    both = old.assign(sst=-old.sst, salt=damaged.sst).chunk(**SKERRY)
    with pytest.raises(sk.StoreError, match="cannot be read"):
        both.to_netcdf(path, **how).compute()
    assert files(folder) == before
    old.rename(sst="salt").chunk(**SKERRY).to_netcdf(path, **how).compute()
    xr.testing.assert_equal(xr.load_dataset(path, engine=engine), old.assign(salt=old.sst))
    assert os.listdir(folder) == ["a.nc"]


@pytest.mark.parametrize("engine", ENGINES[:2])
@pytest.mark.parametrize("modes", ["wa", "aa"])
def test_delayed_writes_of_two_groups_fill_one_file(mesh, tmp_path, engine, modes):
    dataset(OLD).to_netcdf(path := tmp_path / "a.nc", engine=engine)
    writes = [
        ours(OLD + k).to_netcdf(path, mode, group=f"g{k}", engine=engine, compute=False)
        for k, mode in enumerate(modes)
    ]
    dask.compute(writes)
    for k in 0, 1:
        assert_array_equal(xr.load_dataset(path, group=f"g{k}", engine=engine).sst, OLD + k)


def test_an_append_takes_no_netcdf_3_template_from_its_delayed_write(mesh, tmp_path):
    path, how = tmp_path / "a.nc", {"engine": "netcdf4", "format": "NETCDF3_64BIT"}
    delayed = ours(OLD)[["sst"]].to_netcdf(path, compute=False, **how)
    with pytest.raises(sk.StoreError, match="open for writing"):
        ours(OLD)[["salt"]].to_netcdf(path, mode="a", **how)
    delayed.compute()
    assert_array_equal(xr.load_dataset(path).sst, OLD)


def test_more_files_are_saved_at_once_than_the_soft_limit_has_descriptors_for(mesh, tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    in_use = len(os.listdir("/proc/self/fd"))
    paths = [tmp_path / f"{day}.nc" for day in range(60)]
    resource.setrlimit(resource.RLIMIT_NOFILE, (in_use + 100, limits[1]))
    try:
        xr.save_mfdataset([ours(OLD)] * len(paths), paths)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert sorted(tmp_path.iterdir()) == sorted(paths)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("has_begun", [False, True])
def test_a_coordinate_may_appear_just_before_we_make_it(
    mesh, tmp_path, monkeypatch, version, has_begun
):
    """Another job, which adds its own variable, publishes once xarray has seen what there is."""
    target, create = tmp_path / "out", xr.backends.ZarrStore._create_new_array
    xr.Dataset().to_zarr(target, zarr_format=version)
    if has_begun:
        (target / "time").mkdir()

    def overtaken(*arguments, **options):
        monkeypatch.undo()
        dataset(OLD)[["salt"]].to_zarr(target, mode="a")
        return create(*arguments, **options)

    monkeypatch.setattr(xr.backends.ZarrStore, "_create_new_array", overtaken)
    ours(OLD)[["sst"]].to_zarr(target, mode="a")
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None, consolidated=True), dataset(OLD))


def test_of_two_writes_that_both_found_no_store_one_is_refused(mesh, tmp_path, monkeypatch):
    """Or it would put its own dates on the variable of the one that has returned."""
    target, create = tmp_path / "out", xr.backends.ZarrStore._create_new_array

    def overtaken(*arguments, **options):
        monkeypatch.undo()
        ours(OLD, 50)[["salt"]].to_zarr(target)
        return create(*arguments, **options)

    monkeypatch.setattr(xr.backends.ZarrStore, "_create_new_array", overtaken)
    with pytest.raises(sk.StoreError, match="another program"):
        ours(OLD)[["sst"]].to_zarr(target)
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD, 50)[["salt"]])


def test_a_claim_that_is_taken_over_names_its_new_machine(tmp_path, monkeypatch):
    """Where locks reach no other machine, the next writer on the dead one's would otherwise find it
    free, and go in beside us."""
    (claim := tmp_path / folders.CLAIM).write_bytes(there := b"another machine")
    order, has_waited = [], threading.Event()

    def next_writer():
        try:
            with folders.claimed(folder):
                order.append("next")
        finally:
            has_waited.set()

    monkeypatch.setattr(fcntl, "flock", lambda *_: None)
    monkeypatch.setattr(folders, "PATIENCE", 0.1)
    with folders.closing(os.open(tmp_path, os.O_RDONLY)) as folder, ThreadPoolExecutor(1) as thread:
        with folders.claimed(folder):
            assert claim.read_bytes() == folders._kernel()
            monkeypatch.setattr(folders, "_kernel", lambda: there)
            monkeypatch.setattr(folders, "PATIENCE", 60)
            monkeypatch.setattr(time, "sleep", lambda _: has_waited.set())
            second = thread.submit(next_writer)
            assert has_waited.wait(60)
            order.append("ours")
        second.result()
    assert order == ["ours", "next"]


def test_a_file_that_was_linked_in_as_a_claim_is_not_written(tmp_path, monkeypatch):
    (notes := tmp_path / "notes").write_text("dear")
    os.link(notes, tmp_path / folders.CLAIM)
    monkeypatch.setattr(folders, "PATIENCE", 0.1)
    with folders.closing(os.open(tmp_path, os.O_RDONLY)) as folder, folders.claimed(folder):
        assert notes.read_text() == "dear"


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_delayed_appends_to_netcdf_3_must_take_turns(mesh, tmp_path, engine):
    """Each would keep its own idea of where the variables lie, and spoil the old ones too."""
    path, how = tmp_path / "a.nc", {"engine": engine, "format": "NETCDF3_64BIT"}
    dataset(OLD)[["sst"]].to_netcdf(path, **how)
    first = ours(OLD)[["salt"]].to_netcdf(path, "a", compute=False, **how)
    other = ours(OLD)[["sst"]].rename(sst="u")
    with pytest.raises(sk.StoreError, match="open for writing"):
        other.to_netcdf(path, "a", compute=False, **how)
    first.compute()
    other.to_netcdf(path, "a", compute=False, **how).compute()
    whole = dataset(OLD).assign(u=dataset(OLD).sst)
    xr.testing.assert_equal(xr.load_dataset(path, engine=engine), whole)


@pytest.mark.parametrize("versions", [(2, 3), (3, 2)])
def test_two_writes_do_not_make_one_store_in_two_versions(mesh, tmp_path, monkeypatch, versions):
    """They share no file, and readers would see only one of them."""
    target = tmp_path / "out"
    with overlapping(monkeypatch) as start:
        first, second = (start(dataset(OLD + k), target, mode="a", zarr_format=k) for k in versions)
        assert first() is None
        assert "another program" in str(second())
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD + versions[0]))


@pytest.mark.parametrize("format", ["NETCDF3_64BIT", "NETCDF4"])
def test_an_append_takes_no_file_that_was_opened_while_it_ran(mesh, tmp_path, monkeypatch, format):
    """The other program takes no lock, and has yet to write."""
    dataset(OLD)[["sst"]].to_netcdf(path := tmp_path / "a.nc", format=format)
    script, write_into = "with open('a.nc', 'r+b'): input('open\\n')", writing.write_into
    with contextlib.ExitStack() as stack:

        def opened_meanwhile(*arguments):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": tmp_path}
            other = stack.enter_context(subprocess.Popen([sys.executable, "-c", script], **pipes))
            stack.callback(other.communicate, b"\n")
            other.stdout.readline()
            write_into(*arguments)

        monkeypatch.setattr(writing, "write_into", opened_meanwhile)
        with pytest.raises(sk.StoreError, match="open for writing"):
            ours(OLD)[["salt"]].to_netcdf(path, mode="a", format=format)


def packed(scale):
    how = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1, "chunks": (2, 2)}
    return {"encoding": {"sst": how, "salt": how}, "mode": "w"}


@pytest.mark.parametrize("version", [2, 3])
def test_a_delayed_write_does_not_fill_an_array_that_is_packed_otherwise(mesh, tmp_path, version):
    """Only an attribute tells the two apart, and every value would be twice too large."""
    target, how = tmp_path / "out", {"zarr_format": version}
    delayed = ours(OLD + 1).to_zarr(target, compute=False, **packed(0.25), **how)
    dataset(OLD + 2).to_zarr(target, **packed(0.5), **how)
    with pytest.raises(sk.StoreError, match="another program"):
        delayed.compute()
    xr.testing.assert_equal(xr.open_zarr(target, chunks=None), dataset(OLD + 2))


@pytest.mark.parametrize("version", [2, 3])
def test_a_region_is_not_filled_if_it_has_been_packed_otherwise_since_it_was_opened(
    mesh, tmp_path, monkeypatch, version
):
    """The store is replaced before we have a staged write in it, whose loss would tell us."""
    target, write_into = tmp_path / "out", writing.write_into

    def overtaken(*arguments):
        dataset(OLD + 2).to_zarr(target, **packed(0.5), zarr_format=version)
        write_into(*arguments)

    dataset(OLD + 1).to_zarr(target, **packed(0.25), zarr_format=version)
    monkeypatch.setattr(writing, "write_into", overtaken)
    with pytest.raises(sk.StoreError, match="another program"):
        ours(OLD[:2] + 1).drop_vars("time").to_zarr(target, region={"time": slice(2)})
    xr.testing.assert_equal(xr.open_zarr(target, chunks=None), dataset(OLD + 2))


@pytest.mark.parametrize("mode", ["w", "a"])
def test_ctrl_c_as_a_template_is_made_brings_the_old_file_back(mesh, tmp_path, monkeypatch, mode):
    """The caller gets nothing with which to fill it."""
    dataset(OLD)[["sst"]].to_netcdf(path := tmp_path / "a.nc")
    dump = xr.backends.writers.dump_to_store

    def interrupted(*arguments, **options):
        dump(*arguments, **options)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        assert comes_true(lambda: publish_steps._current.get()._is_given_up, 60)

    monkeypatch.setattr(xr.backends.writers, "dump_to_store", interrupted)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            ours(OLD + 1).to_netcdf(path, mode, compute=False)
    finally:
        signal.signal(signal.SIGINT, earlier)
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD)[["sst"]])


def test_netcdf_is_written_while_h5py_visits_a_file(tmp_path):
    """h5py holds its lock meanwhile, which no other thread could take."""
    script = """if True:
        import h5py, skerry as sk, xarray as xr
        with sk.Mesh(1), h5py.File("in.h5", "w") as file:
            file["a"] = [1.0, 2.0]
            convert = lambda x: xr.Dataset({"a": ("x", sk.asarray(x[:]))})
            file.visititems(lambda _, x: convert(x).to_netcdf("a.nc", engine="h5netcdf"))
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True, timeout=120)
    assert xr.load_dataset(tmp_path / "a.nc").a.values.tolist() == [1, 2]


@pytest.mark.parametrize("mode", ["a", "w-"])
def test_a_group_that_is_added_has_the_version_of_its_store(mesh, tmp_path, mode):
    target = archive(tmp_path / "out", 2)
    ours(OLD + 1).to_zarr(target, mode=mode, group="g/h")
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD))
    xr.testing.assert_identical(xr.open_zarr(target, "g/h", chunks=None), dataset(OLD + 1))


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to give a folder to another group")
@pytest.mark.parametrize("version", [2, 3])
def test_a_member_with_closed_files_is_not_dropped_from_its_groups_list(mesh, tmp_path, version):
    """Only the top was opened to a project, so new files below it are still the writer's alone."""
    earlier = os.umask(0o022)
    try:
        os.chown(target := archive(tmp_path / "out", version), 0, 54322)
        target.chmod(0o2775)
        os.umask(0o027)
        with pytest.raises(sk.StoreError, match="closed to others"):
            sk.to_zarr(sk.asarray(OLD + 1), target / "sst", overwrite=True)
        xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD))
        sk.to_zarr(sk.asarray(OLD + 1), target, "sst", overwrite=True)
    finally:
        os.umask(earlier)
    assert_array_equal(zarr.open_consolidated(target)["sst"][...], OLD + 1)


def test_ctrl_c_stops_dasks_part_of_a_netcdf_write(mesh, tmp_path, monkeypatch):
    others = xr.Dataset({f"v{k}": ("y", np.ones(2)) for k in range(5)})
    whole = ours(OLD).merge(others.chunk(chunked_array_type="dask"))
    wrapper, written = xr.backends.netCDF4_.NetCDF4ArrayWrapper, []
    put = wrapper.__setitem__

    def interrupted(target, *arguments):
        if target.variable_name in others:
            if not written:
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
                assert comes_true(lambda: publish_steps._current.get()._is_given_up, 60)
            written.append(target.variable_name)
        put(target, *arguments)

    monkeypatch.setattr(wrapper, "__setitem__", interrupted)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with dask.config.set(scheduler="synchronous"), pytest.raises(KeyboardInterrupt):
            whole.to_netcdf(tmp_path / "a.nc", engine="netcdf4")
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert comes_true(lambda: not os.listdir(tmp_path), 60)
    assert len(written) == 1


@pytest.mark.parametrize("old", [np.nan, 3.0], ids=["absent", "stored"])
@pytest.mark.parametrize("where", ["disk", "objects"])
def test_a_shared_chunk_may_change_and_change_back(
    mesh, tmp_path, request, monkeypatch, where, old
):
    """The workers read the chunk while its other row has a value that it then loses again."""
    target = tmp_path / "out" if where == "disk" else request.getfixturevalue("objects")
    array = zarr.create_array(target, data=np.full((2, 4), old), fill_value=np.nan)
    write = sinks.write

    def overlapped(*jobs):
        array[1] = 5
        write(*jobs)
        array[1] = old

    monkeypatch.setattr(sinks, "write", overlapped)
    writing.store(sk.ones((1, 4)), array, regions=(slice(1),))
    assert_array_equal(array[:, 0], [1, old])
