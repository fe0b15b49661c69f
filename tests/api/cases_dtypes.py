"""Byte orders, metadata, and operands that NumPy, pandas or SciPy treat in their own way."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("wrong")
def a_field_that_is_cast_to_big_endian_is_written_so_or_refused():
    """P8, P12, P41. This is how fields are made for MITgcm. The cast was ignored."""
    sst = xr.DataArray(np.random.default_rng(0).random((4, 6, 8)), dims=("time", "y", "x"))
    with sk.Mesh(2):
        ours = sst.chunk(time=2, chunked_array_type="skerry")
        (ours.astype(">f4").values if TRIGGER else ours.values.astype(">f4")).tofile("sst.bin")
    np.testing.assert_array_equal(np.fromfile("sst.bin", ">f4"), sst.values.astype("f4").ravel())


@case("wrong")
def select_does_not_wrap_a_choice_that_numpy_refuses():
    """P8."""
    small = np.ones(2, "u1")
    with sk.Mesh(1):
        conditions = [(sk if TRIGGER else np).arange(2) > 0]
        for choices in ([300], small), ([small], 300), ([-1], small):
            with pytest.raises((OverflowError, TypeError)):
                np.select(conditions, *choices)
        assert sk.select(conditions, [30], small).tolist() == [1, 30]


@case("wrong")
def integers_are_not_added_to_a_time_of_pandass():
    """P8. They counted in the time's own unit, where pandas raises."""
    with sk.Mesh(1):
        steps = (sk if TRIGGER else np).arange(3)
        for time in pd.Timestamp("2020-01-01"), pd.Timedelta("1D"):
            for line in "time + steps", "steps + time", "time - steps":
                with pytest.raises(TypeError):
                    eval(line, {"time": time, "steps": steps})
        assert np.array_equal(np.asarray(steps * time), np.arange(3) * time)


@case("wrong", seconds=60)
def compress_does_not_give_its_result_the_conditions_enumeration():
    """NumPy's results. `np.compress(mask, kinds)` has the mask's names in place of its own, and
    `to_netcdf` would store those.

    Cause: api/dtype_metadata.py `inherit` takes the first argument, which here is the condition.
    """
    mask = np.array([0, 1, 1], np.dtype("u1", metadata={"enum": {"land": 0, "sea": 1}}))
    kinds = np.array([1, 0, 1], np.dtype("u1", metadata={"enum": {"water": 0, "ice": 1}}))
    with sk.Mesh(2):
        found = np.compress(sk.asarray(mask if TRIGGER else mask == 1), sk.asarray(kinds))
        assert found.dtype.metadata in (None, kinds.dtype.metadata), found.dtype.metadata


@case("promise")
def a_regular_grid_interpolator_takes_a_map_that_is_on_the_mesh():
    """scipy.md: "Any other function of SciPy's reads its operands into the script". If latitudes
    fall, SciPy flips the array that it was given, and hands that to its compiled loop."""
    from scipy import interpolate

    sst, grid = np.random.default_rng(0).random((6, 8)), (np.arange(6.0)[::-1], np.arange(8.0))
    want = interpolate.RegularGridInterpolator(grid, sst)([[1.5, 2.5]])
    with sk.Mesh(2):
        from skerry.scipy import interpolate as ours

        field = sk.asarray(sst) if TRIGGER else sst
        np.testing.assert_allclose(ours.RegularGridInterpolator(grid, field)([[1.5, 2.5]]), want)
        sk.compat.enable()
        got = interpolate.RegularGridInterpolator(grid, values=field)([[1.5, 2.5]])
        np.testing.assert_allclose(got, want)


if __name__ == "__main__":
    main()
