"""A worker is lost after its blocks have written files of their own."""

import contextlib
import os
import signal
import time
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def dying_once(use_files):
    def add(block, block_id=None):
        found = use_files(block_id[0])
        if TRIGGER and block_id[0] == 2 and not os.path.exists("struck"):
            os.mkfifo("struck")  # It is no input, so only `use_files` is judged.
            os.kill(os.getpid(), signal.SIGKILL)
        return block + found

    return sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, -1)), dtype=float)


def is_right_unless_refused(read, may_refuse):
    """What a lost worker has left cannot be told from what the script made after the call."""
    try:
        return bool(read() == 1)
    except RuntimeError as error:
        return may_refuse and TRIGGER and "a lost worker has left" in str(error)


def assert_outlives_a_worker(use_files, may_refuse=False):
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

    with sk.Mesh(1, on_failure="recover") as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read, however slow.
        reads = lambda y: y.persist().mean(), np.mean, saved, written, awaited
        for turn, read in enumerate(reads, 1):
            os.mkdir(str(turn)), os.chdir(str(turn))
            assert is_right_unless_refused(partial(read, dying_once(use_files)), may_refuse)
            assert mesh.recoveries == TRIGGER * turn


@case("promise")
def function_that_writes_a_file_for_each_block_outlives_a_worker():
    def write(number):
        xr.Dataset({"v": 1.0}).to_netcdf(f"{number}.nc")
        return 1

    assert_outlives_a_worker(write, may_refuse=True)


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
    """P20. Only its folder dates an absence, and the lost worker's file has changed that."""

    def note_unless_stopped(number):
        open(f"notes/{number}", "a").close()
        return not os.path.exists("notes/stop")

    os.mkdir("notes")
    with sk.Mesh(1, on_failure="recover") as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read, however slow.
        assert dying_once(note_unless_stopped).mean() == 1


@case("wrong")
def file_that_the_script_deletes_beside_a_lost_workers_is_missed():
    """It is deleted after the call: before any block has run, or as the worker is lost."""

    def note_and_ask(number):
        open(f"notes/{number}", "a").close()
        if number == 1 and os.path.exists("notes/stop"):
            os.kill(script, signal.SIGUSR1)
            while os.path.exists("notes/stop"):
                time.sleep(0.01)
        return number < 2 or os.path.exists("notes/stop")

    script = os.getpid()
    signal.signal(signal.SIGUSR1, lambda *_: os.remove("notes/stop"))
    with sk.Mesh(1, on_failure="recover") as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read, however slow.
        for is_early in True, False:
            os.makedirs(f"{is_early}/notes"), os.chdir(str(is_early)), Path("notes/stop").touch()
            y = dying_once(note_and_ask)
            if is_early:
                os.remove("notes/stop")
            with contextlib.suppress(RuntimeError):
                assert y.mean() == 1 or not TRIGGER


def weights(_):
    if not os.path.exists("weights.npy"):
        np.save("weights.npy", 1.0)
    return np.load("weights.npy")


@case("promise")
def function_that_makes_a_cache_outlives_a_worker():
    assert_outlives_a_worker(weights, may_refuse=True)


def write_store(number):
    xr.Dataset({"v": ("x", [1.0])}).to_zarr(f"{number}.zarr", mode="w", consolidated=False)
    return 1


@case("promise")
def function_that_writes_a_store_for_each_block_outlives_a_worker():
    assert_outlives_a_worker(write_store, may_refuse=True)


def let_a_worker_die_unawaited():
    while TRIGGER and not os.path.exists("struck"):
        time.sleep(0.01)


@case("promise")
def writer_outlives_a_worker_that_is_lost_while_the_script_goes_on():
    with sk.Mesh(1, on_failure="recover"):
        y = dying_once(write_store)
        mean = y.mean()
        let_a_worker_die_unawaited()
        assert is_right_unless_refused(mean.to_numpy, may_refuse=True)


@case("promise")
def cache_outlives_a_worker_that_made_it_while_the_script_went_on():
    with sk.Mesh(1, on_failure="recover"):
        mean = dying_once(weights).mean()
        let_a_worker_die_unawaited()
        assert is_right_unless_refused(mean.to_numpy, may_refuse=True)


@case("wrong")
def table_that_the_script_rewrites_while_a_worker_is_lost_is_refused():
    with sk.Mesh(1, on_failure="recover", audit=0):
        Path("gain").write_text("1")
        mean = dying_once(lambda _: int(Path("gain").read_text() or 0)).mean()
        let_a_worker_die_unawaited()
        Path("gain").write_text("2")
        with pytest.raises(RuntimeError, match="gain, which has changed"):
            float(mean)


@case("wrong")
def table_that_was_rewritten_before_a_worker_is_lost_in_a_read_is_refused():
    with sk.Mesh(1, on_failure="recover", audit=0):
        Path("gain").write_text("1")
        y = dying_once(lambda _: int(Path("gain").read_text()))
        Path("gain").write_text("2")
        with pytest.raises(RuntimeError, match="gain, which has changed"):
            y.persist()


def assert_refused_after_the_script_rewrites_its_table(use_files):
    """NumPy would give 1. The lost worker's own writes hide the script's from the replay."""
    with sk.Mesh(1, on_failure="recover", audit=0) as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read, however slow.
        Path("gain").write_text("1")
        y = dying_once(use_files)
        Path("gain").write_text("2")
        with pytest.raises(RuntimeError, match="which has changed"):
            print("it gave", float(y.mean()))
        assert mesh.recoveries == TRIGGER


@case("wrong")
def cache_that_a_lost_worker_made_of_a_rewritten_table_is_refused():
    def cached(_):
        if not os.path.exists("gain.npy"):
            np.save("gain.npy", int(Path("gain").read_text()))
        return np.load("gain.npy")

    assert_refused_after_the_script_rewrites_its_table(cached)


@case("wrong")
def rewritten_table_that_a_lost_worker_has_replaced_is_refused():
    def tidied(_):
        Path("gain.new").write_text(text := Path("gain").read_text())
        os.replace("gain.new", "gain")
        return int(text)

    assert_refused_after_the_script_rewrites_its_table(tidied)


@case("wrong")
def flag_that_the_script_set_late_and_a_lost_worker_has_touched_is_refused():
    def flagged(_):
        if is_set := os.path.exists("flag"):
            os.utime("flag")
        return is_set

    with sk.Mesh(1, on_failure="recover", audit=0) as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read, however slow.
        y = dying_once(flagged)
        Path("flag").touch()
        with pytest.raises(RuntimeError, match="flag, which has changed"):
            print("it gave", float(y.mean()))
        assert mesh.recoveries == TRIGGER


@case("wrong")
def rewritten_table_that_a_lost_worker_has_added_to_is_refused():
    def noted(_):
        with open("gain", "a") as file:
            file.write("\n")
        return int(Path("gain").read_text())

    assert_refused_after_the_script_rewrites_its_table(noted)


if __name__ == "__main__":
    main()
