"""A worker is lost after its blocks have written files of their own."""

import contextlib
import os
import signal
import time
from pathlib import Path

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def dying_once(use_files):
    def add(block, block_id=None):
        found = use_files(block_id[0])
        if TRIGGER and block_id[0] == 2 and not os.path.exists("struck"):
            Path("struck").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return block + found

    return sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, -1)), dtype=float)


def assert_outlives_a_worker(use_files):
    """Each way of reading has a folder of its own."""

    def saved(y):
        sk.to_zarr(y, "out.zarr")
        return sk.open_zarr("out.zarr").mean()

    def written(y):
        xr.DataArray(y, name="v").to_netcdf("out.nc")
        return xr.load_dataarray("out.nc").mean()

    def awaited(y):
        mesh.wait()
        return y.mean()

    with sk.Mesh(1, on_failure="recover", pure=False) as mesh:
        reads = lambda y: y.persist().mean(), np.mean, saved, written, awaited
        for turn, read in enumerate(reads, 1):
            os.mkdir(str(turn)), os.chdir(str(turn))
            assert read(dying_once(use_files)) == 1
            assert mesh.recoveries == TRIGGER * turn


@case("promise")
def function_that_writes_a_file_for_each_block_outlives_a_worker():
    def write(number):
        xr.Dataset({"v": 1.0}).to_netcdf(f"{number}.nc")
        return 1

    assert_outlives_a_worker(write)


@case("promise")
def function_that_deletes_its_old_file_first_outlives_a_worker():
    def write(number):
        Path(f"{number}.nc").unlink(missing_ok=True)
        xr.Dataset({"v": 1.0}).to_netcdf(f"{number}.nc")
        return 1

    assert_outlives_a_worker(write)


def mark_as_done(number):
    if not os.path.exists(f"{number}.done"):
        Path(f"{number}.done").touch()
    return 1


@case("promise")
def function_that_marks_its_blocks_as_done_outlives_a_worker():
    assert_outlives_a_worker(mark_as_done)


@case("promise")
def function_that_asks_for_an_absent_file_beside_its_own_outlives_a_worker():
    def note_unless_stopped(number):
        open(f"notes/{number}", "a").close()
        return not os.path.exists("notes/stop")

    os.mkdir("notes")
    with sk.Mesh(1, on_failure="recover", pure=False):
        assert dying_once(note_unless_stopped).mean() == 1


@case("wrong")
def file_that_the_script_deletes_after_the_call_is_still_seen():
    def note_and_ask(number):
        open(f"notes/{number}", "a").close()
        return os.path.exists("notes/stop")

    os.mkdir("notes"), Path("notes/stop").touch()
    with sk.Mesh(1, on_failure="recover", pure=False):
        y = dying_once(note_and_ask)
        os.remove("notes/stop")
        assert y.mean() == 1


@case("wrong")
def replay_is_held_to_the_first_results():
    """It gives them if the table is as it was, and otherwise raises."""
    Path("gain").write_text("1")
    with sk.Mesh(2, on_failure="recover", pure=False, audit=0) as mesh:
        ones = sk.ones((4000, 2000)).rechunk((100, -1))
        y = sk.map_blocks(lambda a: a * int(Path("gain").read_text()), ones, dtype=float)
        for gain in "1", "2":
            Path("gain").write_text(gain)
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            with contextlib.suppress(*[sk.MeshError, RuntimeError] * (gain == "2")):
                assert y.mean() == 1


def weights(_):
    if not os.path.exists("weights.npy"):
        np.save("weights.npy", 1.0)
    return np.load("weights.npy")


@case("promise")
def function_that_makes_a_cache_outlives_a_worker():
    assert_outlives_a_worker(weights)


def write_store(number):
    xr.Dataset({"v": ("x", [1.0])}).to_zarr(f"{number}.zarr", mode="w", consolidated=False)
    return 1


@case("promise")
def function_that_writes_a_store_for_each_block_outlives_a_worker():
    assert_outlives_a_worker(write_store)


def let_a_worker_die_unawaited():
    while TRIGGER and not os.path.exists("struck"):
        time.sleep(0.01)


@case("promise")
def writer_outlives_a_worker_that_is_lost_while_the_script_goes_on():
    with sk.Mesh(1, on_failure="recover", pure=False):
        y = dying_once(write_store)
        mean = y.mean()
        let_a_worker_die_unawaited()
        assert mean == 1


@case("promise")
def cache_outlives_a_worker_that_made_it_while_the_script_went_on():
    with sk.Mesh(1, on_failure="recover", pure=False):
        mean = dying_once(weights).mean()
        let_a_worker_die_unawaited()
        assert mean == 1


@case("wrong")
def table_that_the_script_rewrites_after_a_worker_is_lost_is_that_of_the_call():
    with sk.Mesh(1, on_failure="recover", audit=0, pure=False):
        Path("gain").write_text("1")
        mean = dying_once(lambda _: int(Path("gain").read_text() or 0)).mean()
        let_a_worker_die_unawaited()
        Path("gain").write_text("2")
        assert mean == 1


@case("wrong")
def table_that_is_rewritten_before_a_persist_is_that_of_the_call():
    with sk.Mesh(1, on_failure="recover", audit=0, pure=False):
        Path("gain").write_text("1")
        y = dying_once(lambda _: int(Path("gain").read_text()))
        Path("gain").write_text("2")
        assert y.persist().mean() == 1


def assert_keeps_the_table_of_its_call(use_files):
    with sk.Mesh(1, on_failure="recover", audit=0, pure=False) as mesh:
        Path("gain").write_text("1")
        y = dying_once(use_files)
        Path("gain").write_text("2")
        assert y.mean() == 1
        assert mesh.recoveries == TRIGGER


@case("wrong")
def cache_that_a_lost_worker_made_has_the_table_of_the_call():
    def cached(_):
        if not os.path.exists("gain.npy"):
            np.save("gain.npy", int(Path("gain").read_text()))
        return np.load("gain.npy")

    assert_keeps_the_table_of_its_call(cached)


@case("wrong")
def table_that_a_lost_worker_has_replaced_is_that_of_the_call():
    def tidied(_):
        Path("gain.new").write_text(text := Path("gain").read_text())
        os.replace("gain.new", "gain")
        return int(text)

    assert_keeps_the_table_of_its_call(tidied)


@case("wrong")
def flag_that_the_script_sets_after_a_loss_is_not_seen():
    def flagged(_):
        if is_set := os.path.exists("flag"):
            os.utime("flag")
        return is_set

    with sk.Mesh(1, on_failure="recover", audit=0, pure=False) as mesh:
        y = dying_once(flagged)
        Path("flag").touch()
        assert y.mean() == 0
        assert mesh.recoveries == TRIGGER


@case("wrong")
def table_that_a_lost_worker_has_added_to_is_that_of_the_call():
    def noted(_):
        with open("gain", "a") as file:
            file.write("\n")
        return int(Path("gain").read_text())

    assert_keeps_the_table_of_its_call(noted)


if __name__ == "__main__":
    main()
