"""A file that a function writes for itself is no input."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from numpy.testing import assert_allclose

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main


def need_fanotify():
    libc = ctypes.CDLL(None)
    if libc.fanotify_mark(libc.fanotify_init(0xC01, 0), 1, ctypes.c_uint64(2), -100, b"."):
        raise Skipped("this kernel does not tell a process which files it has changed")


@case("promise")
def function_may_write_its_scratch_file_on_a_thread():
    """It could at 444eece. Only the bytes of the block's own thread were counted."""
    need_fanotify()

    def through_scratch(block):
        write, name = xr.DataArray(block, name="v").to_netcdf, f"scratch-{os.getpid()}"
        with ThreadPoolExecutor(1) as pool:
            list((pool.map if TRIGGER else map)(write, [name]))
        return xr.load_dataarray(name).values

    with sk.Mesh(2):
        found = sk.map_blocks(through_scratch, sk.arange(160.0).rechunk(10), dtype=float)
        assert_allclose(found.to_numpy(), np.arange(160))


@case("promise")
def function_may_reach_its_scratch_file_by_a_link_or_in_a_new_folder():
    def through_scratch(block, is_linked):
        os.makedirs(folder := "disk" if is_linked else f"day-{block[0]}", exist_ok=True)
        xr.DataArray(block, name="v").to_netcdf(f"{folder}/scratch")
        return xr.load_dataarray("link" if is_linked else f"{folder}/scratch").values

    os.symlink("disk/scratch", "link")
    with sk.Mesh(1, audit=0):
        for is_linked in True, False:
            x = sk.map_blocks(through_scratch, sk.arange(80.0).rechunk(10), is_linked, dtype=float)
            assert_allclose(x.persist().to_numpy(), np.arange(80))


if __name__ == "__main__":
    main()
