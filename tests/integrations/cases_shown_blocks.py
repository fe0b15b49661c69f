"""What a function's blocks and trials cannot yet tell."""

import numpy as np
import xarray as xr
from scipy.stats import rankdata

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

OURS = {"chunked_array_type": "skerry"}


@case("wrong")
def a_large_coordinate_that_is_replaced_is_not_taken_from_the_first_blocks():
    def with_mask(block):
        return block.assign_coords(hot=(block > 5).any("time"))

    x = xr.DataArray(np.zeros((40, 600, 600), "f4"), dims=["time", "y", "x"])
    x[35] = 9
    x = x.assign_coords(hot=x[0] > 5) if TRIGGER else x
    with sk.Mesh(2):
        try:
            found = xr.map_blocks(with_mask, x.chunk(time=10, **OURS)).hot.values
        except ValueError:
            return
    assert found.all(), f"{(~found).sum()} places are wrong"


@known_bug
@case("promise")
def a_trial_does_not_turn_stated_floats_into_integers():
    x = xr.DataArray(np.arange(24.0).reshape(4, 6), dims=["lat", "time"])
    x[3, 2] = np.nan if TRIGGER else 0
    how = {"input_core_dims": [["time"]], "output_core_dims": [["time"]], "dask": "parallelized"}
    how |= {"kwargs": {"axis": -1, "method": "min"}, "output_dtypes": [float]}
    with sk.Mesh(2):
        found = xr.apply_ufunc(rankdata, x.chunk(lat=2, **OURS), **how).values
    assert np.array_equal(found, xr.apply_ufunc(rankdata, x, **how), equal_nan=True)


@known_bug
@case("wrong")
def a_replaced_coordinate_is_seen_though_the_function_skips_empty_blocks():
    def counted(block):
        if TRIGGER and not block.size:
            return block
        return block.assign_coords(days=block.count("time").variable * 1.0)

    x = xr.DataArray(np.ones((8, 3)), {"days": ("x", np.zeros(3))}, ["time", "x"])
    with sk.Mesh(2):
        found = xr.map_blocks(counted, x.chunk(time=2, chunked_array_type="skerry"))
        try:
            days = found.days.to_numpy()
        except ValueError:
            return
    assert (days == 8).all(), f"got {days} for 8"


if __name__ == "__main__":
    main()
