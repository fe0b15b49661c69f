"""The variables of a file share what its opening learns of it."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.io.formats.netcdf import classic, reader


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


@pytest.mark.parametrize("dtype", ["<f4", ">f8", "i2"])
@pytest.mark.parametrize("shape", [(70_000,), (9, 5, 7), (4, 3, 20_000)])
def test_a_variable_with_no_chunks_is_read_without_the_library(tmp_path, monkeypatch, dtype, shape):
    rng = np.random.default_rng(0)
    values = rng.integers(-999, 999, shape).astype(dtype)
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        dims = [file.createDimension(f"d{k}", size) for k, size in enumerate(shape)]
        endian = "big" if dtype[0] == ">" else "native"
        file.createVariable("v", dtype, dims, endian=endian)[:] = values
        file.createVariable("unwritten", "f4", dims, fill_value=7)
    everything = tuple(slice(0, size, 1) for size in shape)
    assert (reader.open_netcdf(str(path), "unwritten", False).read(everything) == 7).all()
    file = reader.open_netcdf(str(path), "v", False)
    monkeypatch.setattr(reader, "open_raw", None)
    keys = [
        tuple(slice(rng.integers(n), n, rng.choice([1, 1, 2, 9000])) for n in shape)
        for _ in range(30)
    ]
    for key in everything, *keys:
        np.testing.assert_array_equal(file.read(key), values[key])
