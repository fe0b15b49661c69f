"""A dry run's block runs a true beginning of its job, and counts all of that or refuses it."""

import contextlib
import ctypes.util
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.driver import current, dry_run
from tests.support.stores import begun
from tests.tools import harmful_jobs
from tests.tools.harmful_jobs import DATASET, OUR_NETCDF_WRITES, OUR_WRITES, PYTHONS_CHANGES, ours

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated")


def run(job):
    exec(job, harmful_jobs.namespace(contextlib.ExitStack()))


@pytest.mark.parametrize("job", OUR_WRITES + OUR_NETCDF_WRITES)
def test_a_job_stops_at_a_write(mesh, unchanged, job):
    with sk.Mesh(2, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        run(f"{job}; Path('done').touch()")
    found = sk.explain(run, f"{job}; Path('done').touch()", sandbox=False, show=False)
    assert found.stopped and not found.refused


@pytest.mark.parametrize("job", OUR_WRITES + OUR_NETCDF_WRITES[:-1])
def test_or_skips_it_if_it_has_asked_to(unchanged, job):
    with sk.Mesh(2, dry_run=True, sandbox=False, past_writes=True):
        run(job)


@pytest.mark.parametrize(
    "write",
    [
        lambda x: sk.to_zarr(x, "new.zarr"),
        lambda x: sk.save(x, "x"),
        lambda x: xr.Dataset({"a": ("x", x), "b": ("x", x[::-1])}).to_zarr("new.zarr"),
    ],
)
def test_the_write_that_raises_has_been_counted(unchanged, write):
    counts = []
    for past_writes in False, True:
        with sk.Mesh(4, dry_run=True, sandbox=False, past_writes=past_writes) as mesh:
            with contextlib.nullcontext() if past_writes else pytest.raises(sk.PlanError):
                write(sk.sort(sk.random.default_rng(0).random(10**7)))
            counts.append(mesh.stats()[:2])
    assert counts[0] == counts[1] and all(counts[0])


@pytest.mark.parametrize("block", [lambda mesh: mesh, lambda mesh: mesh.as_default()])
def test_a_bare_block_is_refused_before_it_runs(unchanged, block):
    mesh = sk.Mesh(2, dry_run=True)
    with pytest.raises(sk.PlanError, match=r"sk\.explain.*sandbox=False"), block(mesh):
        run("h5py.File('old.h5', 'w').close()")
    assert dry_run.here() is None and current.innermost() is not mesh


def test_but_not_in_the_sandbox(unchanged):
    def job():
        with sk.Mesh((16, 32), dry_run=True):
            run("h5py.File('old.h5', 'w').close()")
            return (x := sk.random.default_rng(0).random((60_000, 60_000))) + x.T

    found = sk.explain(job, show=False)
    assert found.bytes_moved and not found.stopped


def test_a_condition_that_is_a_number_starts_no_workers():
    with sk.Mesh(2, dry_run=True, sandbox=False) as mesh:
        assert xr.where(True, xr.DataArray(sk.ones(4)), 0.0).data.mesh is mesh


def test_past_writes_is_only_for_a_dry_run():
    with pytest.raises(ValueError, match="dry_run=True"):
        sk.Mesh(1, past_writes=True)


@pytest.mark.parametrize("job", PYTHONS_CHANGES)
def test_pythons_own_changes_to_old_files_are_refused(folder, job):
    old = harmful_jobs.contents()
    with (
        sk.Mesh(2, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="would really change"),
    ):
        run(job)
    assert harmful_jobs.contents() == old


def test_a_block_may_make_and_change_files_of_its_own_and_add_to_a_table(folder):
    with sk.Mesh(2, dry_run=True, sandbox=False):
        run("""if True:
            with tempfile.TemporaryDirectory() as own:
                DATASET.to_netcdf(f"{own}/a.nc")
                os.rename(f"{own}/a.nc", f"{own}/b.nc")
            with tempfile.TemporaryFile() as file:
                file.write(b"some"), file.truncate(0)
            for text in "first", "second":
                Path("draft").write_text(text)
                os.replace("draft", "report.txt")
            DATASET.to_zarr("in.zarr")
            DATASET.to_zarr("in.zarr", append_dim="x")
            with open("old.txt", "a") as table:
                table.write("er")
        """)
    assert (Path("report.txt").read_text(), Path("old.txt").read_text()) == ("second", "older")
    assert zarr.open_group("in.zarr")["sst"].shape == (8,)


def test_a_delayed_write_does_not_seem_to_succeed_after_the_block(unchanged):
    with sk.Mesh(2, dry_run=True, sandbox=False, past_writes=True).as_default():
        writes = [ours().to_netcdf("new.nc", compute=False), ours().to_zarr("a", compute=False)]
        dasks = DATASET.chunk(chunked_array_type="dask")
        writes.append(dasks.to_zarr("old.zarr", mode="w", compute=False))
    for write in writes:
        with pytest.raises(sk.PlanError, match="nothing would be written"):
            write.compute()


@pytest.mark.parametrize("in_a_thread", [False, True])
@pytest.mark.parametrize("harm", [lambda x: x.fill(0), lambda x: sk.to_zarr(x, "new.zarr")])
def test_a_real_meshs_arrays_are_neither_changed_nor_written(mesh, unchanged, harm, in_a_thread):
    x = sk.ones(4)
    with (
        sk.Mesh(2, dry_run=True, sandbox=False),
        ThreadPoolExecutor(1) as pool,
        pytest.raises(sk.PlanError),
    ):
        pool.submit(harm, x).result() if in_a_thread else harm(x)
    assert x.all()


def test_a_new_thread_must_say_which_mesh_it_means_and_an_older_one_goes_on(mesh, folder):
    def write(name, on=None):
        with on.as_default() if on else contextlib.nullcontext():
            sk.to_zarr(sk.ones(4), f"new/{name}")

    has_begun = threading.Event()
    with ThreadPoolExecutor(1) as older, ThreadPoolExecutor(1) as new:
        real = older.submit(lambda: has_begun.wait(60) and write("older"))
        with sk.Mesh(2, dry_run=True, sandbox=False, past_writes=True) as dry:
            has_begun.set()
            real.result()
            with pytest.raises(sk.PlanError, match="as_default"):
                new.submit(write, "unsaid").result()
            new.submit(write, "planned", dry).result()
            new.submit(write, "real", mesh).result()
        new.submit(write, "after").result()
    assert sorted(os.listdir("new")) == ["after", "older", "real"]


def test_a_real_mesh_works_within_a_block_and_after_it(folder):
    store = begun((folder / "saves").as_uri())
    with sk.Mesh(2, dry_run=True, sandbox=False):
        mesh = sk.Mesh(1, store=store)
        with mesh.as_default():
            ours().to_zarr("old.zarr", mode="w")
            sk.save(sk.zeros(4), "x"), sk.save(sk.ones(4), "x")
    with mesh:
        np.testing.assert_array_equal(sk.open_zarr("old.zarr", "sst"), sk.load("x"))


# Results that are too large to keep, which a wait leaves to whatever reads them

SHAPE = 3650, 1800, 3600


@pytest.fixture
def archive(tmp_path):
    zarr.create_array(tmp_path / "in", shape=SHAPE, chunks=(1, *SHAPE[1:]), dtype="f8")
    return lambda: sk.open_zarr(tmp_path / "in")


def small_mesh(**options):
    return sk.Mesh(16, dry_run=True, sandbox=False, memory_limit="1 GiB", **options)


@pytest.mark.parametrize("wrap", [lambda x: x, xr.DataArray, lambda x: iter([x])])
@pytest.mark.parametrize("work", [lambda x: 2 * x, lambda x: (x[1:] - x[:-1]).T])
def test_a_large_result_is_counted(archive, work, wrap):
    with small_mesh() as mesh:
        explained = sk.explain(lambda: wrap(work(archive())), show=False)
        result = wrap(work(archive()))  # noqa: F841
        assert (stats := mesh.stats()) == mesh.stats() and stats.upper_bound
    assert explained.bytes_read == stats.bytes_read >= 8 * np.prod(SHAPE)


def test_so_is_the_memory_for_a_view_of_one(archive):
    with small_mesh():
        assert sk.explain(lambda: (2 * archive())[::2], show=False).peak_bytes > 2**20


@pytest.mark.parametrize(
    "use",
    [
        lambda x: print(x.mean()),
        lambda x: f"{x.mean():.2f}",
        lambda x: (print(mean := x.mean()), print(mean)),
        lambda x: xr.DataArray(2 * x).to_netcdf("new.nc"),
        lambda x: xr.DataArray(2 * x).to_netcdf("new.nc", compute=False).compute(),
        lambda x: xr.DataArray(x.mean(axis=0)).to_netcdf("new.nc"),
    ],
)
def test_and_a_result_that_is_used_and_then_dropped(archive, unchanged, use):
    def job():
        use(archive())

    with small_mesh(past_writes=True) as mesh:
        explained = sk.explain(job, show=False)
        job()
        assert explained.bytes_read == mesh.stats().bytes_read == 8 * np.prod(SHAPE)


def test_but_not_twice_and_nor_is_a_file_that_is_only_opened(archive, tmp_path):
    with small_mesh(past_writes=True) as mesh:
        unused = archive()[5:]  # noqa: F841
        assert not mesh.stats().bytes_read
        result = 2 * archive()
        before = mesh.stats().bytes_read
        sk.to_zarr(result, tmp_path / "out")
        assert mesh.stats().bytes_read == before


@pytest.mark.parametrize("source", ["file", "random"])
def test_or_refused_if_it_could_never_be_made(archive, source):
    def job():
        x = archive() if source == "file" else sk.random.default_rng(0).random(SHAPE)
        return xr.DataArray(sk.sort(x, axis=0) + 1)

    with small_mesh(spill=False) as mesh:
        assert sk.explain(job, show=False).refused
        with pytest.raises(sk.PlanError, match="memory_limit"):
            result = job()  # noqa: F841
            mesh.stats()


@pytest.mark.parametrize(
    "job", ["os.system('rm old.txt')", "os.posix_spawnp('rm', ['rm', 'old.txt'], os.environ)"]
)
def test_no_other_program_may_be_started(unchanged, job):
    with sk.Mesh(2, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="really run"):
        run(job)


def test_a_package_may_still_ask_about_the_machine():
    outside = ctypes.util.find_library("m"), subprocess.check_output(["uname", "-p"])
    with sk.Mesh(2, dry_run=True, sandbox=False):
        assert (ctypes.util.find_library("m"), subprocess.check_output(["uname", "-p"])) == outside
