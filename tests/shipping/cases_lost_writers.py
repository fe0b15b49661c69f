"""A worker is lost after its blocks have written files of their own."""

import os
import signal

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def assert_outlives_a_worker(use_files):
    def add(block, block_id=None):
        found = use_files(block_id[0])
        if TRIGGER and block_id[0] == 2 and not os.path.exists("struck"):
            os.mkfifo("struck")  # It is no input, so only `use_files` is judged.
            os.kill(os.getpid(), signal.SIGKILL)
        return block + found

    with sk.Mesh(1, on_failure="recover") as mesh:
        blocks = sk.zeros((400, 1000)).rechunk((100, -1))
        assert sk.map_blocks(add, blocks, dtype=float).persist().mean() == 1
        assert mesh.recoveries == TRIGGER


@known_bug
@case("promise")
def function_that_writes_a_file_for_each_block_outlives_a_worker():
    def write(number):
        xr.Dataset({"v": 1.0}).to_netcdf(f"{number}.nc")
        return 1

    assert_outlives_a_worker(write)


@known_bug
@case("promise")
def function_that_makes_a_cache_outlives_a_worker():
    def weights(_):
        if not os.path.exists("weights.npy"):
            np.save("weights.npy", 1.0)
        return np.load("weights.npy")

    assert_outlives_a_worker(weights)


if __name__ == "__main__":
    main()
