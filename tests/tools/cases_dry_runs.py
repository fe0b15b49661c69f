"""A dry run destroys nothing, and says nothing false."""

import contextlib
import os
import re
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.sites import (
    SKERRY,
    last_line,
    need,
    python,
    run,
    script,
)
from tests.support.stores import begun


@case("lost", seconds=60)
def dry_runs_block_destroys_older_parquet_files():
    """Arrow would empty last week's files, and the job would then stop at its first read."""
    need("pandas", "pyarrow")
    import pandas as pd
    import pyarrow as pa
    import pyarrow.parquet as pq

    import skerry as sk

    os.environ["HOME"] = os.getcwd()
    frame = pd.DataFrame({"year": [1998, 1999], "mean": [14.1, 14.3]})
    table = pa.Table.from_pandas(frame)
    pq.write_table(table, "means.parquet")
    frame.to_parquet("by-year", partition_cols=["year"])

    def means():
        with pq.ParquetWriter("~/" * TRIGGER + "means.parquet", table.schema):
            float(sk.ones(10).mean())

    def by_year():
        options = {"existing_data_behavior": "delete_matching"} if TRIGGER else {}
        frame.assign(mean=0.0).to_parquet("by-year", partition_cols=["year"], **options)

    assert_sizing_spares(Path().rglob("*.parquet"), means, by_year)


@case("lost", seconds=60)
def dry_runs_block_replaces_a_table_through_pandas():
    """SQLite would drop the older table, and Arrow would write over the file at a URL."""
    need("pandas", "pyarrow")
    script(
        "job.py",
        """
        import contextlib, pathlib, sqlite3, pandas, pyarrow.parquet
        frame = pandas.DataFrame({"mean": [14.1, 14.3]})[: 0 if os.path.exists("means.db") else 2]
        with contextlib.closing(sqlite3.connect("means.db")) as base:
            frame.to_sql("means", base, if_exists="replace")
        url = pathlib.Path("means.parquet").absolute().as_uri()
        pyarrow.parquet.write_table(pyarrow.Table.from_pandas(frame), url)
        """,
    )
    assert_sizing_a_script_spares("means.*")


@case("lost", seconds=120)
def a_dry_run_keeps_the_geotiff_of_the_last_real_run():
    """GDAL puts a blank file in the old one's place before it asks for any values."""
    need("rioxarray")
    script(
        "job.py",
        """
        import rioxarray, xarray
        coords = {"y": 50 - np.arange(300) / 100, "x": np.arange(400) / 100}
        with sk.Mesh(2):
            depth = xarray.DataArray(sk.ones((300, 400), dtype="f4"), coords)
            depth.rio.write_crs(4326).rio.to_raster("result.tif")
        """,
    )
    assert_sizing_a_script_spares("result.tif")


def assert_sizing_a_script_spares(pattern):
    assert run(sys.executable, "job.py")[0] == 0
    before = {x: x.read_bytes() for x in Path().glob(pattern)}
    status, said = run(*SKERRY, "explain", "job.py", "--mesh=4x4")
    assert status == 0, said
    assert before == {x: x.read_bytes() for x in before}
    assert_sizing_spares(before, lambda: runpy.run_path("job.py", run_name="__main__"))


def assert_sizing_spares(paths, *jobs):
    """A bare block is refused, and in the sandbox each job runs."""
    import skerry as sk

    before = {x: x.read_bytes() for x in paths}
    for job in jobs:
        with contextlib.suppress(sk.PlanError), sk.Mesh(2, dry_run=True):
            job()
        assert not sk.explain(job, show=False).refused
    harmed = [str(x) for x in before if not (x.exists() and x.read_bytes() == before[x])]
    assert before and not harmed, f"the dry run has destroyed {len(harmed)} files: {harmed}"


@case("promise", seconds=60)
def explained_job_loads_the_old_version_of_what_it_has_just_saved():
    """P42, and docs/explain.md: "A job can open what it has only planned to write if that is a
    save". Plain use: a job saves on one mesh, and loads on the next.

    If an older version is in the store, as from a small trial, the rest of the job is planned with
    that one's shape, and nothing says so. Expected: the real run's bytes moved and at least its
    peak. Got: nothing moved, and a lower peak. With no older version it raises `StoreError`.

    Cause: `_imagined` in driver/data/saving.py is kept by program, and not by the explanation and
    the store. Other writes that are only counted leave the old data in view too.
    """
    import skerry as sk

    store, peaks = "file://" + os.path.abspath("store"), []

    def job(side=4000):
        with sk.Mesh(4, store=begun(store)):
            sk.save(sk.random.default_rng(0).random((side, side)), "state")
        with sk.Mesh(2, store=store) as mesh:
            x = sk.load("state")
            sk.save(x + x.T, "symmetric")
            peaks.append(mesh.stats())

    job(4 if TRIGGER else 4000)
    plan = sk.explain(job, show=False)
    job()
    said, real = (plan.bytes_moved, plan.peak_bytes), peaks[-1][:2]
    assert said[0] == real[0] and said[1] >= real[1], f"moved and peak: said {said}, really {real}"


@case("promise", seconds=60)
def explain_exits_with_0_though_the_peak_is_over_the_limit():
    """P231: "The exit code is 1 if ... the peak is over `--memory-limit`". Plain use.

    The script opens its own mesh, as most of the manual's do. Expected: exit status 1, or a plan
    that keeps to the limit. Got: a peak of 7.5 GiB under `--memory-limit 1G`, and status 0.

    Cause: `main` in tools/cli/explain.py gives the limit only to its own default mesh, and returns
    `explanation.refused` without comparing the peak.
    """
    work = "y = sk.sort(sk.random.default_rng(0).random((40_000, 40_000)), axis=0); y.mesh.wait()"
    script("job.py", f"with sk.Mesh(2): {work}" if TRIGGER else work)
    status, said = run(*SKERRY, "explain", "job.py", "--mesh=2", "--memory-limit=1G")
    peak = re.search(r"a peak of ([\d.]+) GiB", said)
    assert status or not (peak and float(peak[1]) > 1), f"it says {peak[0]}, and exits with 0"


@case("promise", seconds=90)
def dry_run_gives_figures_as_exact_that_the_real_run_does_not_have():
    """P42: `bytes_moved` equals a real run's unless it is marked as an upper bound, and
    `peak_bytes` is never lower. Plain use.

    For `maximum_filter` of 72 MB of floats it says 108 MB moved, where 96 KB are. For `to_netcdf`
    of 115 MB it says that nothing moves, where 58 MB do, and gives too low a peak. Neither is
    marked.

    Cause: `has_gaps` in scipy/_samples.py, as scipy/_extremes.py calls it, takes a dry run's data
    to have NaN without counting a bound. `_count_pass` in integrations/xarray/dry_writing.py leaves
    out the move to the file's chunks. The other branches on `mesh.dry_run` deserve a look: those of
    `histogram` and `einsum` leave a few bytes out, and `apply_along_axis` takes a shape from
    made-up data.
    """
    need("scipy", "xarray", "netCDF4")
    import xarray as xr

    import skerry as sk
    from skerry.scipy import ndimage

    def smooth():
        function = ndimage.maximum_filter if TRIGGER else ndimage.median_filter
        return function(sk.random.default_rng(0).random((3000, 3000)), 3)

    def write():
        x = sk.random.default_rng(0).random((240, 200, 300))
        data = xr.Dataset({"sst": (("time", "y", "x"), x)})
        data.to_netcdf("out.nc") if TRIGGER else data.to_zarr("out.zarr", consolidated=False)

    def stats_of(job, **options):
        with sk.Mesh((2, 2), **options) as mesh:
            _kept = job()
            return mesh.stats()

    untrue = []
    for job in smooth, write:
        said, real = stats_of(job, dry_run=True, sandbox=False, past_writes=True), stats_of(job)
        is_bound = said.upper_bound and said.bytes_moved >= real.bytes_moved
        if not (is_bound or said.bytes_moved == real.bytes_moved) or said[1] < real[1]:
            untrue.append(f"{job.__name__}: said {said[:2]}, really {real[:2]}")
    assert not untrue, "; ".join(untrue)


@case("promise", seconds=60)
def explaining_a_job_uses_up_its_piped_input():
    """P116, and docs/explain.md: the job reaches no file or socket that was open before. Plain use:
    `ls *.nc | python job.py`, where the script explains its job and then runs it.

    Expected: the real job gets its three lines, as it does from a file. Got: none, so it does
    nothing and ends well.

    Cause: `_substitute` in tools/explaining/sandbox/inherited.py gives the sandbox descriptor 0
    itself, unless that is a regular file.
    """
    code = """
        def job():
            return [sk.ones(int(line)) for line in sys.stdin]

        with sk.Mesh(1):
            try:
                sk.explain(job, show=False)
            except sk.PlanError:
                pass
            print(len(job()))
    """
    Path("sizes").write_text("1\n2\n3\n")
    feed = "cat sizes |" if TRIGGER else "<sizes"
    said = last_line(
        run("sh", "-c", f'{feed} "$@"', "sh", sys.executable, script("job.py", code))[1]
    )
    assert said == "3", f"the real job got {said} of its 3 lines"


@case("lost", seconds=60)
def program_started_in_a_dry_runs_block_removes_the_old_result():
    """K10. P42 and P117. Plain use; docs/explain.md admits it as a limit.

    The job clears its last output with `rm`, and the block then stops at the write that would have
    made the next. Expected: the old output is still there. Got: there is neither.

    Cause: `EVENTS` in driver/old_files.py lacks those by which Python starts another program.
    """
    import skerry as sk

    with sk.Mesh(1):
        sk.to_zarr(sk.ones(10), "out.zarr")
    with contextlib.suppress(sk.PlanError), sk.Mesh(2, dry_run=True, sandbox=False):
        subprocess.run(["rm", "-r", "out.zarr"]) if TRIGGER else shutil.rmtree("out.zarr")
        sk.to_zarr(sk.ones(10), "out.zarr")
    assert Path("out.zarr/zarr.json").exists(), "the dry run has removed the old result"


@case("promise", seconds=120)
def a_groupby_is_explained_though_no_cache_can_be_written():
    """The environment and the user's cache are both outside the folders that the sandbox lends."""
    need("xarray", "flox")
    code = """
        def job():
            import xarray as xr
            days = {"time": xr.date_range("2001", periods=730)}
            with sk.Mesh((16, 32)):
                return xr.DataArray(sk.ones(730), days).groupby("time.month").mean()

        print(sk.explain(job, show=False).stopped)
    """
    os.environ.pop("NUMBA_CACHE_DIR", None)
    said = python("job.py", code, HOME=os.getcwd(), XDG_CACHE_HOME="/proc/cache")
    assert last_line(said) == "False", said


@case("promise", seconds=60)
def an_error_leaves_the_sandbox_though_the_job_has_changed_how_errors_are_pickled():
    """Dask's client does that as it is imported."""
    need("tblib")
    import skerry as sk

    def job():
        from tblib import pickling_support

        pickling_support.install()
        raise LookupError("no such year")

    with pytest.raises(LookupError, match="no such year"):
        sk.explain(job)


@case("promise", seconds=60)
def explaining_starts_no_workers():
    import skerry as sk
    from skerry.driver import current

    assert sk.explain(lambda: sk.ones(10**6).cumsum(), show=False).peak_bytes
    assert not current.all_open()


@case("promise", seconds=60)
def a_job_is_sized_without_linuxs_own_calls():
    """This only takes away names that macOS lacks."""
    import mmap
    import select
    import socket

    for module, names in {
        os: "O_PATH O_TMPFILE O_DIRECT sched_getaffinity memfd_create eventfd pidfd_open pipe2",
        select: "epoll POLLRDHUP",
        socket: "SO_PEERCRED TCP_KEEPIDLE TCP_USER_TIMEOUT TCP_INFO",
        mmap: "MADV_HUGEPAGE MADV_NOHUGEPAGE MADV_DONTFORK MADV_REMOVE MAP_POPULATE",
    }.items():
        for name in names.split():
            vars(module).pop(name, None)
    import skerry as sk

    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        mean = sk.random.default_rng(0).random((3650, 2700, 3600)).mean(0)
        assert mesh.stats().peak_bytes >= mean.nbytes / mesh.size


if __name__ == "__main__":
    main()
