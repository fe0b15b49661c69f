"""Our scalars where another library expects NumPy's."""

import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("wrong")
def dasks_full_like_takes_a_mesh_scalar_or_raises():
    """P8, P183. Dask takes a `TypeError` for a missing argument, and gives its own functions."""
    with sk.Mesh(1):
        for dtype in "f8", "M8[s]":
            values = np.arange(6).astype(dtype)
            peak, obs = (sk if TRIGGER else np).asarray(values).max(), da.from_array(values, 3)
            found = xr.full_like(xr.DataArray(obs), peak).values
            assert np.array_equal(found, values[[5] * 6]), found
        np.copyto(counts := np.zeros(3, "u1"), 7, where=sk.arange(3) > 1)
        assert counts.tolist() == [0, 0, 7]
        with pytest.raises(sk.PlanError, match="to_numpy"):
            np.copyto(np.empty(2**24), sk.zeros(2**24))


@case("wrong")
def pandas_sees_a_gap_in_a_list_of_our_scalars():
    """P185. It makes an array of objects of the list, and knows no NaN but NumPy's and Python's."""
    with sk.Mesh(1):
        means = [x.mean() for x in (sk if TRIGGER else np).asarray([[1.0, np.nan], [1.0, 2.0]])]
        assert pd.isna(means).tolist() == [True, False]
        assert pd.notna([[*means, None, "a"]]).tolist() == [[False, True, False, True]]


if __name__ == "__main__":
    main()
