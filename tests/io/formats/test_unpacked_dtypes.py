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


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("fill", [None, np.nan, -9])
@pytest.mark.parametrize("name", ["scale_factor", "add_offset"])
def test_zarrs_numbers_have_no_precision_of_their_own(mesh, tmp_path, version, dtype, fill, name):
    values = np.r_[np.arange(100) / 3, -9, np.nan].astype(dtype)
    ds = xr.Dataset({"sst": ("x", values, {name: 273.15}, {"_FillValue": fill})})
    ds.to_zarr(tmp_path, zarr_format=version, consolidated=False)
    expected = xr.load_dataarray(tmp_path, engine="zarr", consolidated=False).values
    assert_array_equal(sk.open_zarr(tmp_path, "sst").to_numpy(), expected, strict=True)


@pytest.mark.parametrize("scale", [1, np.int16(10)])
def test_a_gap_under_an_integer_scale_is_never_a_number(mesh, tmp_path, scale):
    """xarray decodes to the scale's type, and then raises for any variable with a fill value."""
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 3)
        stored = file.createVariable("sst", "i2", "x", fill_value=-9)
        stored[:] = [1, 2, -9]
        stored.scale_factor = scale
    assert_array_equal(sk.open_netcdf(path, "sst").to_numpy(), [scale, 2 * scale, np.nan])
    ds = xr.open_dataset(path, chunks={}, chunked_array_type="skerry")
    with ds, pytest.raises(sk.StoreError, match="cannot hold its gaps"):
        ds.sst.to_numpy()


@pytest.mark.parametrize(
    ("dtype", "fill", "scale", "last", "lost"),
    [
        ("f4", 1e20, 1, 1e20, "gaps"),
        ("f4", -999.9, 1, -999.9, "gaps"),
        ("u2", 65535, np.int16(10), 65535, "gaps"),
        ("f4", 1e20, 1, 1.5, "values"),
        ("f4", 1e20, 1, 3, None),
    ],
)
def test_nor_is_what_the_scales_type_cannot_hold(mesh, tmp_path, dtype, fill, scale, last, lost):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 3)
        stored = file.createVariable("sst", dtype, "x", fill_value=fill)
        stored[:] = [1, 2, last]
        stored.scale_factor = scale
    with xr.open_dataset(path, chunks={}, chunked_array_type="skerry") as ds:
        if lost:
            with pytest.raises(sk.StoreError, match=f"cannot hold its {lost}"):
                ds.sst.to_numpy()
        else:
            assert_array_equal(ds.sst.to_numpy(), [1, 2, 3])
