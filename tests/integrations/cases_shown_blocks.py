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


if __name__ == "__main__":
    main()
