"""A file that a function writes for itself is no input."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from numpy.testing import assert_allclose

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


@known_bug
@case("promise")
def function_may_write_its_scratch_file_on_a_thread():
    """It could at 444eece. Cause: `may_have_made` in shipping/checks/opened_files.py counts only
    the bytes of the block's own thread."""

    def through_scratch(block):
        write, name = xr.DataArray(block, name="v").to_netcdf, f"scratch-{os.getpid()}"
        with ThreadPoolExecutor(1) as pool:
            list((pool.map if TRIGGER else map)(write, [name]))
        return xr.load_dataarray(name).values

    with sk.Mesh(2):
        found = sk.map_blocks(through_scratch, sk.arange(160.0).rechunk(10), dtype=float)
        assert_allclose(found.to_numpy(), np.arange(160))


if __name__ == "__main__":
    main()
