"""A dry run's block leaves nothing that a real run would take for its own work."""

import contextlib
import functools
import os
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import case, main
from tests.support.stores import begun

SKERRY = {"chunked_array_type": "skerry"}
REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


def store(name="saves"):
    return begun(f"file://{os.path.abspath(name)}")


@case("lost", seconds=60)
def a_dry_run_does_not_swallow_another_threads_save():
    """A real job's save is made or refused, while another thread is in a dry run's block."""
    sizing, returned = threading.Event(), threading.Event()

    def job():
        sizing.wait()
        with contextlib.suppress(*REFUSALS):
            sk.save(sk.ones(8), "result")
            returned.set()

    mesh = sk.Mesh(2, store=store())
    sk.save(sk.zeros(8), "result")
    (thread := threading.Thread(target=job)).start()
    with sk.Mesh((16, 32), dry_run=True, sandbox=False):
        sizing.set()
        thread.join()
    found = sk.load("result").to_numpy()
    mesh.close()
    assert not returned.is_set() or (found == 1).all(), "save returned, and nothing was saved"


@case("promise", seconds=60)
def a_dry_runs_block_does_not_run_the_job_for_real():
    """A dry run's block saves nothing, though the job's input was opened before it."""
    with sk.Mesh(2, store=store()):
        sst = sk.ones((40, 50))
        sk.save(sst, "result")
        with contextlib.suppress(*REFUSALS), sk.Mesh((16, 32), dry_run=True, sandbox=False):
            sk.save(sst + 1, "result")
        assert (sk.load("result").to_numpy() == 1).all(), "the dry run saved over the result"


@case("lost", seconds=60)
def a_block_leaves_no_new_note_that_planned_work_is_finished():
    """The write raises, so the note is never reached."""
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        Path("progress.json").write_text("[1998]")
    assert not os.path.exists("progress.json"), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_leaves_no_note_in_bytes_that_planned_work_is_finished():
    """The write raises, so the note is never reached."""
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        np.save("progress.npy", [1998])
    assert not os.path.exists("progress.npy"), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_adds_no_planned_year_to_a_list_that_was_open_before_it():
    """The write raises, so the note is never reached."""
    with (
        open("done.txt", "a") as done,
        sk.Mesh(1, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="past_writes"),
    ):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        print(1998, file=done)
    assert not Path("done.txt").read_text(), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_adds_no_planned_year_to_the_list_of_finished_ones():
    """The write raises, so the note is never reached."""
    Path("done.txt").write_text("1997\n")
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        with open("done.txt", "a") as done:
            print(1998, file=done)
    assert Path("done.txt").read_text() == "1997\n", "the real job will skip that year"


@case("crash", seconds=60)
def a_new_text_file_that_a_blocks_program_reads_is_there_for_the_real_run():
    """A block moves none of its files aside."""
    make = functools.cache(lambda: Path("grid.txt").write_text("grid"))
    with sk.Mesh(1, dry_run=True, sandbox=False, past_writes=True):
        sk.to_zarr(sk.ones(4), "planned.zarr")
        make()
        assert Path("grid.txt").read_text() == "grid"
    subprocess.run(["cat", "grid.txt"], capture_output=True, check=True)
    make()
    assert os.path.exists("grid.txt"), "the real run's program has no grid"


@case("promise", seconds=60)
def a_block_that_has_planned_to_replace_a_store_finds_the_new_one():
    """A block stops at the write, and `sk.explain`, which it advises, finds the new store."""

    def job():
        xr.Dataset({"salt": ("x", sk.ones(4))}).to_zarr("stage.zarr", mode="w")
        assert "salt" in xr.open_zarr("stage.zarr", **SKERRY), "it has found the old one"

    xr.Dataset({"sst": ("x", np.ones(4))}).to_zarr("stage.zarr")
    with sk.Mesh(1, dry_run=True, sandbox=False):
        with pytest.raises(sk.PlanError, match=r"sk\.explain"):
            job()
        assert not sk.explain(job, show=False).stopped


@case("promise", seconds=60)
def a_report_that_a_block_writes_replaces_the_last_one():
    """Nothing tells it from the job's output, so it is refused until the block has ended."""
    (report := Path("report.txt")).write_text("old")
    with (
        sk.Mesh(1, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="after the block"),
    ):
        report.write_text("new")
    assert report.read_text() == "old"
    report.write_text("new")
    assert report.read_text() == "new", "the report is the last one"


@case("promise", seconds=60)
def a_dry_run_counts_a_delayed_netcdf_write_or_stops_there():
    xr.Dataset({"sst": (("time", "x"), np.ones((400, 500)))}).to_zarr("in.zarr")
    with sk.Mesh(2, dry_run=True, sandbox=False) as mesh, contextlib.suppress(sk.PlanError):
        (xr.open_zarr("in.zarr", **SKERRY) + 1).to_netcdf("out.nc", compute=False).compute()
        assert mesh.stats().peak_bytes, "the write is said to take no memory"


if __name__ == "__main__":
    main()
