"""Scaled floats are unpacked in the precision that xarray gives them."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("fill", [None, np.nan, -9])
@pytest.mark.parametrize("number", [0.1, np.float32(0.1)], ids=["double", "single"])
@pytest.mark.parametrize("name", ["scale_factor", "add_offset"])
def test_whatever_marks_their_gaps(mesh, tmp_path, dtype, fill, number, name):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 3)
        stored = file.createVariable("sst", dtype, "x", fill_value=fill)
        stored[:] = [1 / 3, -9, np.nan]
        stored.setncattr(name, number)
    expected = xr.load_dataarray(path).values
    assert_array_equal(sk.open_netcdf(path, "sst").to_numpy(), expected, strict=True)
