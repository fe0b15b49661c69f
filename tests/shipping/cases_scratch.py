"""A file that a function writes for itself is no input."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from numpy.testing import assert_allclose

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("promise")
def function_may_write_its_scratch_file_on_a_thread():
    """It could at 444eece. Only the bytes of the block's own thread were counted."""

    def through_scratch(block):
        write, name = xr.DataArray(block, name="v").to_netcdf, f"scratch-{os.getpid()}"
        with ThreadPoolExecutor(1) as pool:
            list((pool.map if TRIGGER else map)(write, [name]))
        return xr.load_dataarray(name).values

    with sk.Mesh(2, pure=False):
        found = sk.map_blocks(through_scratch, sk.arange(160.0).rechunk(10), dtype=float)
        assert_allclose(found.to_numpy(), np.arange(160))


@case("promise")
def function_may_reach_its_scratch_file_by_a_link_or_in_a_new_folder():
    def through_scratch(block, is_linked):
        os.makedirs(folder := "disk" if is_linked else f"day-{block[0]}", exist_ok=True)
        xr.DataArray(block, name="v").to_netcdf(f"{folder}/scratch")
        return xr.load_dataarray("link" if is_linked else f"{folder}/scratch").values

    os.symlink("disk/scratch", "link")
    with sk.Mesh(1, audit=0, pure=False):
        for is_linked in True, False:
            x = sk.map_blocks(through_scratch, sk.arange(80.0).rechunk(10), is_linked, dtype=float)
            assert_allclose(x.persist().to_numpy(), np.arange(80))


def assert_refused(read, change):
    """The script makes the `change` while the second of four blocks waits, after its `read`."""

    def add(block, block_id=None):
        number = read()
        if block_id[0] == 1:
            os.write(os.open("asks", os.O_WRONLY), b".")
            os.read(os.open("answers", os.O_RDONLY), 1)
        return block + number

    def answer():
        os.read(asks, 1)
        before = os.stat("table").st_ctime_ns
        while TRIGGER and os.stat("table").st_ctime_ns == before:
            change()
        os.write(answers, b".")

    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(1, audit=0), contextlib.suppress(*[RuntimeError] * TRIGGER):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@case("wrong")
def file_that_is_mapped_for_writing_and_only_read_has_one_version():
    """P145. `np.memmap` asks to write by default, so any change passed for the function's own."""

    def change():
        with open("table", "r+b") as file:
            file.write(np.ones(1))

    np.zeros(1).tofile("table")
    assert_refused(lambda: float(np.memmap("table", float)[0]), change)


@case("wrong")
def file_that_another_edits_through_a_map_has_one_version():
    """P145."""
    np.zeros(1).tofile("table")
    assert_refused(
        lambda: float(np.memmap("table", float)[0]), lambda: np.memmap("table", float).fill(1)
    )


@case("wrong")
def cache_that_the_function_has_once_written_has_one_version():
    """P145. It was no longer watched."""

    def cached():
        if not os.path.exists("table"):
            np.zeros(1).tofile("table")
        return np.fromfile("table")

    assert_refused(cached, lambda: np.ones(1).tofile("table"))


@case("promise")
def workers_may_share_a_cache_and_an_output():
    def fill(block, block_id=None):
        if not os.path.exists("cache"):
            np.ones(2**20).tofile(own := f"cache-{os.getpid()}")
            os.replace(own, "cache")
        with open("out", "r+b") as file:
            os.pwrite(file.fileno(), np.ones(1), 8 * block_id[0])
        return block + np.fromfile("cache")[0]

    np.zeros(8).tofile("out")
    with sk.Mesh(2, pure=False):
        blocks = sk.zeros((800, 1000)).rechunk((100, 1000))
        assert sk.map_blocks(fill, blocks, dtype=float).persist().min() == 1
        assert np.fromfile("out").all()


@case("promise")
def workers_may_share_a_cache_and_a_mapped_output():
    def fill(block, block_id=None):
        if not os.path.exists("cache"):
            np.ones(2**18).tofile(own := f"cache-{os.getpid()}")
            os.replace(own, "cache")
        np.memmap("out", float)[block_id[0]] = 1
        return block + np.fromfile("cache")[0]

    np.zeros(8).tofile("out")
    with sk.Mesh(2, pure=False):
        x = sk.map_blocks(fill, sk.zeros((800, 1000)).rechunk((100, 1000)), dtype=float)
        assert x.persist().min() == 1 and np.fromfile("out").all()


if __name__ == "__main__":
    main()
