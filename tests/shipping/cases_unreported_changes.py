"""Telling a function's own changes from another's, where it touches or links its input."""

import contextlib
import os
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def assert_one_version_though_touched(change):
    def add(block, block_id=None):
        if TRIGGER:
            Path("table").touch()
        with open("log", "a") as log:
            log.write("a block was begun\n")
        number = np.fromfile("table")
        if block_id[0] == 1:
            os.write(os.open("asks", os.O_WRONLY), b".")
            os.read(os.open("answers", os.O_RDONLY), 1)
        return block + number

    def answer():
        os.read(asks, 1)
        change()
        os.write(answers, b".")

    np.zeros(1).tofile("table")
    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(1, audit=0), contextlib.suppress(RuntimeError):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@case("wrong")
def touched_input_that_is_linked_anew_has_one_version():
    """P145. The function touches its input and writes a log. Another process removes the input and
    links a new one there."""

    def link():
        os.unlink("table")
        os.link("newer", "table")

    np.ones(1).tofile("newer")
    assert_one_version_though_touched(link)


@case("wrong")
def touched_input_that_is_edited_through_a_map_has_one_version():
    """P145."""
    assert_one_version_though_touched(lambda: np.memmap("table", float).fill(1))


@case("promise")
def thread_may_write_scratch_in_two_folders():
    """P40."""
    import xarray as xr

    def through_scratch(block):
        for name in (f"a/first-{os.getpid()}", f"{'b' if TRIGGER else 'a'}/second-{os.getpid()}"):
            with ThreadPoolExecutor(1) as pool:
                pool.submit(xr.DataArray(block, name="v").to_netcdf, name).result()
            block = xr.load_dataarray(name).values
        return block

    os.mkdir("a")
    os.mkdir("b")
    with sk.Mesh(2, pure=False):
        found = sk.map_blocks(through_scratch, sk.arange(160.0).rechunk(10), dtype=float)
        assert np.array_equal(found.to_numpy(), np.arange(160))


def assert_one_version_behind(workers, link):
    """P145. The function links its input into a new folder for each block, and reads it there."""

    def add(block, block_id=None):
        with tempfile.TemporaryDirectory(dir=".") as run:
            link(os.path.abspath("table"), f"{run}/table")
            value = np.fromfile(f"{run}/table" if TRIGGER else "table")
        if block_id == (1, 0) and not value:
            os.write(os.open("asks", os.O_WRONLY), b".")
            os.read(os.open("answers", os.O_RDONLY), 1)
        return block + value

    def answer():
        os.read(asks, 1)
        np.ones(1).tofile("newer")
        os.replace("newer", "table")
        os.write(answers, b".")

    np.zeros(1).tofile("table")
    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(workers, audit=0), contextlib.suppress(RuntimeError):
        x = sk.map_blocks(add, sk.zeros((1600, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@case("wrong")
def symlinked_input_has_one_version_on_one_worker():
    assert_one_version_behind(1, os.symlink)


@case("wrong")
def symlinked_input_has_one_version_on_two_workers():
    assert_one_version_behind(2, os.symlink)


@case("wrong")
def input_behind_a_renamed_link_has_one_version():
    def link(target, name):
        os.symlink(target, name + ".new")
        os.replace(name + ".new", name)

    assert_one_version_behind(1, link)


@case("wrong")
def hard_linked_input_has_one_version():
    assert_one_version_behind(1, os.link)


@case("promise")
def function_may_read_and_write_through_links_of_its_own():
    def staged(block, block_id=None):
        with tempfile.TemporaryDirectory(dir=".") as run:
            for name in "table", "log", "scratch":
                os.symlink(f"../{name}", f"{run}/{name}")
            with open(f"{run}/log", "a") as log:
                log.write(".")
            (block + np.fromfile(f"{run}/table")[0]).tofile(f"{run}/new")
            os.replace(f"{run}/new", own := f"{run}/scratch/{os.getpid()}")
            return np.fromfile(own)

    np.ones(2**18).tofile("table")
    os.mkdir("scratch")
    with sk.Mesh(2, pure=False):
        found = sk.map_blocks(staged, sk.arange(160.0).rechunk(10), dtype=float)
        assert found[3] == 4 and np.array_equal(found.to_numpy(), np.arange(160) + 1)


if __name__ == "__main__":
    main()
