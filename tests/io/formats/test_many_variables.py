"""The variables of a file share what its opening learns of it."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.io.formats.netcdf import classic


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_64BIT"])
def test_a_file_is_inspected_once_and_every_variable_is_watched(mesh, tmp_path, monkeypatch, form):
    fields = xr.Dataset({f"v{k}": ("x", np.arange(6.0) + k) for k in range(5)})
    fields.to_netcdf(path := tmp_path / "a.nc", format=form, engine="netcdf4")
    checked, check = [], classic.check_length
    monkeypatch.setattr(classic, "check_length", lambda x: (checked.append(x), check(x)))
    with xr.open_dataset(path, chunks={}, chunked_array_type="skerry") as opened:
        assert len(checked) == 1
        xr.testing.assert_equal(opened.v1.compute(), fields.v1)
    with netCDF4.Dataset(path, "a") as file:
        file["v4"][0] = -1
    with pytest.raises(sk.StoreError, match="has changed since it was opened"):
        opened.v4.compute()
